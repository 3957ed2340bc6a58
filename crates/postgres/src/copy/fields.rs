//! Finds the lines and fields of COPY's text and CSV formats.

use weir_plan::{CopyEncoding, CopyFormat};
use weir_types::{Error, Result, SqlState};

pub(super) fn malformed(message: impl Into<String>) -> Error {
    Error::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}

/// How far the end of a line has been looked for, so that a long line is gone over only once.
#[derive(Default)]
pub(super) struct LineSearch {
    offset: usize,
    pub quoted: bool,
    escaped: bool,
    /// How the first line ended. As in PostgreSQL, all must end alike.
    pub ending: Option<&'static [u8]>,
}

impl LineSearch {
    /// The length of the first line of `data`, and how it ends. `is_all` says that no more will come.
    pub(super) fn find(
        &mut self,
        data: &[u8],
        encoding: CopyEncoding,
        is_all: bool,
    ) -> Option<(usize, &'static [u8])> {
        let marks = match encoding {
            CopyEncoding::Csv { quote, escape } => [b'\n', b'\r', quote, escape],
            _ => [b'\n', b'\r', b'\\', b'\\'],
        };
        let mut next = self.offset;
        while let offset = next + if self.escaped { 0 } else { plain_length(&data[next..], marks) }
            && let Some(&byte) = data.get(offset)
        {
            next = offset + 1;
            match encoding {
                _ if self.escaped => self.escaped = false,
                _ if matches!(byte, b'\n' | b'\r') && !self.quoted => {
                    let ending: &[u8] = match data[offset..] {
                        [b'\r'] if !is_all => {
                            self.offset = offset;
                            return None;
                        }
                        [b'\r', b'\n', ..] => b"\r\n",
                        [b'\r', ..] => b"\r",
                        _ => b"\n",
                    };
                    self.offset = 0;
                    return Some((offset, ending));
                }
                CopyEncoding::Csv { quote, .. } if byte == quote => self.quoted = !self.quoted,
                CopyEncoding::Csv { escape, .. } => self.escaped = self.quoted && byte == escape,
                CopyEncoding::Text | CopyEncoding::Binary => self.escaped = byte == b'\\',
            }
        }
        self.offset = data.len();
        None
    }
}

/// How many bytes `data` has before the first of `marks`. It looks at eight at a time.
#[inline]
fn plain_length<const N: usize>(data: &[u8], marks: [u8; N]) -> usize {
    const ONES: u64 = u64::MAX / 0xff;
    let (words, rest) = data.as_chunks();
    for (nth, &word) in words.iter().enumerate() {
        // The lowest bit that this sets is in the first byte that is zero.
        let zeros = |word: u64| word.wrapping_sub(ONES) & !word & ONES << 7;
        let differences = marks.map(|mark| u64::from_le_bytes(word) ^ (ONES * u64::from(mark)));
        let found = differences.into_iter().fold(0, |found, word| found | zeros(word));
        if found != 0 {
            return 8 * nth + found.trailing_zeros() as usize / 8;
        }
    }
    8 * words.len() + rest.iter().take_while(|byte| !marks.contains(byte)).count()
}

/// The field that `data` starts with, if it is written as it is, with no escape or quote.
#[inline]
pub(super) fn plain_field<'a>(data: &'a [u8], format: &CopyFormat) -> Option<&'a [u8]> {
    let mark = if let CopyEncoding::Csv { quote, .. } = format.encoding { quote } else { b'\\' };
    let (field, rest) = data.split_at(plain_length(data, [format.delimiter, mark]));
    (rest.first() != Some(&mark)).then_some(field)
}

/// Gives `put` each byte of the field that `data` starts with, and returns its length in `data`.
pub(super) fn unescape(data: &[u8], format: &CopyFormat, put: impl FnMut(u8)) -> Result<usize> {
    match format.encoding {
        CopyEncoding::Csv { quote, escape } => {
            Ok(csv_field(data, format.delimiter, quote, escape, put))
        }
        _ => text_field(data, format.delimiter, put),
    }
}

fn text_field(data: &[u8], delimiter: u8, mut put: impl FnMut(u8)) -> Result<usize> {
    let mut rest = data;
    loop {
        let (byte, length) = match *rest {
            [] | [b'\\'] => return Ok(data.len()),
            [byte, ..] if byte == delimiter => return Ok(data.len() - rest.len()),
            [b'\\', b'.', ..] => {
                return Err(malformed("end-of-copy marker is not alone on its line"));
            }
            [b'\\', b'0'..=b'7', ..] => numeric_escape(rest, 1, 8),
            [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => numeric_escape(rest, 2, 16),
            [b'\\', letter, ..] => {
                let control = b"btnvfr".iter().position(|&known| known == letter);
                (control.map_or(letter, |index| 0x08 + index as u8), 2)
            }
            [byte, ..] => (byte, 1),
        };
        put(byte);
        rest = &rest[length..];
    }
}

/// The byte and the length of `\123` or `\x53`, whose digits come after `prefix` bytes.
fn numeric_escape(data: &[u8], prefix: usize, radix: u32) -> (u8, usize) {
    let digits =
        data.iter().take(4).skip(prefix).map_while(|&byte| char::from(byte).to_digit(radix));
    let (value, length) =
        digits.fold((0, prefix), |(value, n), digit| (value * radix + digit, n + 1));
    (value as u8, length)
}

fn csv_field(data: &[u8], delimiter: u8, quote: u8, escape: u8, mut put: impl FnMut(u8)) -> usize {
    let (mut offset, mut quoted) = (0, false);
    loop {
        match data[offset..] {
            [] => return offset,
            [byte, ..] if byte == delimiter && !quoted => return offset,
            [byte, next, ..] if quoted && byte == escape && (next == quote || next == escape) => {
                put(next);
                offset += 1;
            }
            [byte, ..] if byte == quote => quoted = !quoted,
            [byte, ..] => put(byte),
        }
        offset += 1;
    }
}
