//! Finds the lines and fields of COPY's text and CSV formats.

use weir_plan::CopyEncoding;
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
        for (offset, &byte) in data.iter().enumerate().skip(self.offset) {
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

/// Unescapes the text field that `data` starts with into `field`, and returns its length in `data`.
pub(super) fn text_field(data: &[u8], delimiter: u8, field: &mut Vec<u8>) -> Result<usize> {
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
        field.push(byte);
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

/// Unquotes the CSV field that `data` starts with into `field`, and returns its length in `data`.
pub(super) fn csv_field(
    data: &[u8],
    delimiter: u8,
    quote: u8,
    escape: u8,
    field: &mut Vec<u8>,
) -> usize {
    let (mut offset, mut quoted) = (0, false);
    loop {
        match data[offset..] {
            [] => return offset,
            [byte, ..] if byte == delimiter && !quoted => return offset,
            [byte, next, ..] if quoted && byte == escape && (next == quote || next == escape) => {
                field.push(next);
                offset += 1;
            }
            [byte, ..] if byte == quote => quoted = !quoted,
            [byte, ..] => field.push(byte),
        }
        offset += 1;
    }
}
