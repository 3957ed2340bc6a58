//! COPY's three formats to rows. The rows do not depend on where the data is cut into messages.

use bytes::{Buf, BytesMut};
use weir_plan::{CopyEncoding, CopyFormat, OutputColumn};
use weir_session::{Gathered, Lease};
use weir_types::datetime::Zone;
use weir_types::fuel::{self, Meter};
use weir_types::{Error, Result, Row, SqlState, Value, utf8};

use super::{COMPACT_MARKER, SIGNATURE};

/// A line that ends the data.
const END_MARKER: &[u8] = b"\\.";
/// A value of up to this size is counted only with its row.
const SMALL_VALUE_BYTES: usize = 4 << 10;
/// A buffer of up to this size is kept for the lines to come.
const LONG_LINE_BYTES: usize = 1 << 20;

fn malformed(message: impl Into<String>) -> Error {
    Error::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}

pub(super) struct Decoder<'a> {
    format: &'a CopyFormat,
    columns: &'a [OutputColumn],
    zone: Zone,
    /// The data since the last whole record.
    pending: BytesMut,
    search: LineSearch,
    /// How many records have been taken, a header included.
    records: u64,
    /// Whether the end-of-data marker has been seen.
    ended: bool,
    is_paused: bool,
    rows: Vec<Row>,
    room: Room<'a>,
    pending_leased: usize,
    wire_bytes: usize,
}

/// The memory of a decoder.
struct Room<'a> {
    /// Covers what is `held`, and the record at hand.
    lease: &'a mut Lease,
    /// The rows, and the buffer of `pending`.
    held: usize,
    /// What the lease was to cover beyond that, when it was refused.
    lacking: Option<usize>,
}

impl Room<'_> {
    /// Has the lease cover at least `more` than is held.
    fn cover(&mut self, more: usize) -> Result<()> {
        let total = self.lease.used().max(self.held + more);
        self.lease.resize(total).inspect_err(|_| self.lacking = Some(more))
    }

    /// Counts a large value at once. It can be far larger than its field, and a row may have a thousand.
    fn cover_value(&mut self, value: Value, so_far: &mut usize) -> Result<Value> {
        let bytes = value.heap_size();
        if bytes > SMALL_VALUE_BYTES {
            *so_far += bytes;
            self.cover(*so_far)?;
        }
        Ok(value)
    }

    fn hold(&mut self, more: usize) -> Result<()> {
        self.cover(more)?;
        self.held += more;
        self.lease.resize(self.held)
    }
}

/// How far the end of a line has been looked for, so that a long line is gone over only once.
#[derive(Default)]
struct LineSearch {
    offset: usize,
    quoted: bool,
    escaped: bool,
    /// How the first line ended. As in PostgreSQL, all must end alike.
    ending: Option<&'static [u8]>,
}

impl LineSearch {
    /// The length of the first line of `data`, and how it ends. `is_all` says that no more will come.
    fn find(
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

impl<'a> Decoder<'a> {
    pub(super) fn new(
        format: &'a CopyFormat,
        columns: &'a [OutputColumn],
        zone: Zone,
        lease: &'a mut Lease,
    ) -> Self {
        Decoder {
            format,
            columns,
            zone,
            pending: BytesMut::new(),
            search: LineSearch::default(),
            records: 0,
            ended: false,
            is_paused: false,
            rows: Vec::new(),
            room: Room { held: lease.used(), lease, lacking: None },
            pending_leased: 0,
            wire_bytes: 0,
        }
    }

    /// Whether the last push left whole records for the next, since those that it took were much work.
    pub(super) fn is_paused(&self) -> bool {
        self.is_paused
    }

    /// Whether the last push failed only for lack of memory. It has then lost no data.
    pub(super) fn lacks_room(&self) -> bool {
        self.room.lacking.is_some()
    }

    /// Its lease, and what that must cover in all for an empty push to get further than the last did.
    pub(super) fn room_wanted(&mut self) -> (&mut Lease, usize) {
        let total = self.room.held + self.room.lacking.take().unwrap_or_default();
        (self.room.lease, total)
    }

    pub(super) fn push(&mut self, data: &[u8]) -> Result<()> {
        if self.ended {
            return self.check_after_end(data);
        }
        self.pending.extend_from_slice(data);
        self.wire_bytes += data.len();
        if let Some(growth) = self.pending.len().checked_sub(self.pending_leased) {
            self.room.cover(growth)?;
            self.room.held += growth;
            self.pending_leased += growth;
        }
        self.take_records(false)
    }

    fn take_records(&mut self, is_all: bool) -> Result<()> {
        let meter = Meter::start();
        self.is_paused = false;
        while !self.ended && self.take_record(is_all).map_err(|error| self.locate(error))? {
            self.records += 1;
            if !is_all && !self.ended && meter.spent() > fuel::LONG {
                self.is_paused = true;
                break;
            }
        }
        // The room of a very long line is needed for its row.
        if self.pending_leased > LONG_LINE_BYTES.max(4 * self.pending.len()) {
            self.pending = BytesMut::from(&self.pending[..]);
            let freed = std::mem::replace(&mut self.pending_leased, self.pending.len());
            self.room.held -= freed;
            self.room.hold(self.pending_leased)?;
        }
        if self.ended { self.check_after_end(&self.pending) } else { Ok(()) }
    }

    /// What follows the marker of text is meant to be left out. Binary data has no such use for its trailer.
    fn check_after_end(&self, data: &[u8]) -> Result<()> {
        if self.format.encoding == CopyEncoding::Binary && !data.is_empty() {
            return Err(malformed("received copy data after EOF marker"));
        }
        Ok(())
    }

    /// What has come since the rows were last taken.
    pub(super) fn gathered(&self) -> Gathered {
        Gathered {
            rows: self.rows.len(),
            memory_bytes: self.room.held,
            wire_bytes: self.wire_bytes,
        }
    }

    /// The rows so far. The lease stays as large, for those that will take their place.
    pub(super) fn take(&mut self) -> Vec<Row> {
        self.room.lease.release(&self.rows);
        self.room.held -= Lease::weight(&self.rows);
        self.wire_bytes = 0;
        std::mem::take(&mut self.rows)
    }

    pub(super) fn finish(mut self) -> Result<Vec<Row>> {
        self.take_records(true)?;
        if !self.ended {
            let rest = self.pending.split();
            let result = match self.format.encoding {
                CopyEncoding::Binary if self.records == 0 => Err(unsigned()),
                _ if rest.is_empty() => Ok(()),
                CopyEncoding::Binary => Err(malformed("unexpected EOF in COPY data")),
                _ if self.search.quoted => Err(malformed("unterminated CSV quoted field")),
                CopyEncoding::Text if rest == END_MARKER => Ok(()),
                _ => self.line(&rest),
            };
            result.map_err(|error| self.locate(error))?;
        }
        Ok(self.rows)
    }

    fn locate(&self, error: Error) -> Error {
        let binary = self.format.encoding == CopyEncoding::Binary;
        let place = format!("COPY data, line {}.", self.records + u64::from(!binary));
        let detail = error.detail.as_ref().map_or(place.clone(), |more| format!("{place} {more}"));
        error.with_detail(detail)
    }

    /// Takes one record from `pending`, if a whole one is there.
    fn take_record(&mut self, is_all: bool) -> Result<bool> {
        let length = if self.format.encoding != CopyEncoding::Binary {
            self.take_line(is_all)?
        } else if self.records == 0 {
            binary_header(&self.pending)?
        } else {
            self.tuple()?
        };
        Ok(length.inspect(|&length| self.pending.advance(length)).is_some())
    }

    /// Decodes a line of `pending`, if a whole one is there, and returns its length with its ending.
    fn take_line(&mut self, is_all: bool) -> Result<Option<usize>> {
        let Some((end, ending)) = self.search.find(&self.pending, self.format.encoding, is_all)
        else {
            return Ok(None);
        };
        // In CSV the marker could be a value, and since PostgreSQL 18 it is. But an older psql sends it as
        // the last line.
        let is_last = self.pending.len() == end + ending.len();
        if self.pending[..end] == *END_MARKER
            && (self.format.encoding == CopyEncoding::Text || is_last)
        {
            self.ended = is_all || self.format.encoding == CopyEncoding::Text;
            return Ok(None);
        }
        let usual = *self.search.ending.get_or_insert(ending);
        if ending != usual {
            let stray = if ending.starts_with(b"\r") && usual != b"\r" {
                "carriage return"
            } else {
                "newline"
            };
            return Err(malformed(format!("literal {stray} found in data"))
                .with_hint("All lines must end alike. Escape it, or in CSV quote it."));
        }
        let pending = std::mem::take(&mut self.pending);
        let decoded = self.line(&pending[..end]);
        self.pending = pending;
        decoded.map(|()| Some(end + ending.len()))
    }

    fn line(&mut self, line: &[u8]) -> Result<()> {
        if self.format.header && self.records == 0 {
            return Ok(());
        }
        let mut values = Vec::with_capacity(self.columns.len());
        let (mut field, mut leased) = (Vec::new(), 0);
        let mut rest = Some(line);
        for column in self.columns {
            let missing = || malformed(format!("missing data for column \"{}\"", column.name));
            let data = rest.ok_or_else(missing)?;
            field.clear();
            let length = match self.format.encoding {
                CopyEncoding::Csv { quote, escape } => {
                    csv_field(data, self.format.delimiter, quote, escape, &mut field)
                }
                _ => text_field(data, self.format.delimiter, &mut field)?,
            };
            // The marker counts only as written, so quoting or escaping it gives the string.
            let value = match &data[..length] == self.format.null.as_bytes() {
                true => Value::Null,
                // The marker has been unescaped to one byte.
                false if self.format.compact && data.starts_with(COMPACT_MARKER) => {
                    Value::parse_compact(&column.ty, &field[1..])?
                }
                false => Value::parse_text_in(&column.ty, utf8(&field)?, &self.zone)?,
            };
            values.push(self.room.cover_value(value, &mut leased)?);
            rest = data.get(length + 1..);
        }
        if rest.is_some() {
            return Err(malformed("extra data after last expected column"));
        }
        self.keep(values)
    }

    /// Decodes a binary tuple, if all of it is there, and returns its length.
    fn tuple(&mut self) -> Result<Option<usize>> {
        let mut data = &self.pending[..];
        let Ok(count) = data.try_get_i16() else { return Ok(None) };
        if count == -1 {
            self.ended = true;
            return Ok(Some(2));
        }
        if usize::try_from(count) != Ok(self.columns.len()) {
            let expected = self.columns.len();
            return Err(malformed(format!("row field count is {count}, expected {expected}")));
        }
        let mut fields = Vec::with_capacity(self.columns.len());
        for _ in self.columns {
            fields.push(match data.try_get_i32() {
                Ok(-1) => None,
                Ok(..-1) => return Err(malformed("invalid field size")),
                Ok(length) if length as usize <= data.len() => data.split_off(..length as usize),
                Ok(_) | Err(_) => return Ok(None),
            });
        }
        let (length, mut leased) = (self.pending.len() - data.len(), 0);
        let values = fields.into_iter().zip(self.columns).map(|(field, column)| {
            let value = field.map(|bytes| Value::parse_binary(&column.ty, bytes));
            self.room.cover_value(value.unwrap_or(Ok(Value::Null))?, &mut leased)
        });
        let values = values.collect::<Result<_>>()?;
        self.keep(values)?;
        Ok(Some(length))
    }

    fn keep(&mut self, values: Vec<Value>) -> Result<()> {
        let row: Row = values.into_iter().collect();
        self.room.hold(Lease::weight(std::slice::from_ref(&row)))?;
        self.rows.push(row);
        Ok(())
    }
}

fn unsigned() -> Error {
    malformed("COPY file signature not recognized")
}

/// The length of the binary format's header, if all of it is there.
fn binary_header(data: &[u8]) -> Result<Option<usize>> {
    let Some((signature, mut rest)) = data.split_first_chunk() else { return Ok(None) };
    if signature != SIGNATURE {
        return Err(unsigned());
    }
    let (Ok(flags), Ok(extension)) = (rest.try_get_u32(), rest.try_get_u32()) else {
        return Ok(None);
    };
    if flags >> 16 != 0 {
        return Err(malformed("unrecognized critical flags in COPY file header"));
    }
    let extension = extension as usize;
    Ok((rest.len() >= extension).then(|| data.len() - rest.len() + extension))
}

/// Unescapes the text field that `data` starts with into `field`, and returns its length in `data`.
fn text_field(data: &[u8], delimiter: u8, field: &mut Vec<u8>) -> Result<usize> {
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
fn csv_field(data: &[u8], delimiter: u8, quote: u8, escape: u8, field: &mut Vec<u8>) -> usize {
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

#[cfg(test)]
mod tests {
    use weir_types::Type;

    use super::super::encode::Encoder;
    use super::*;

    const CSV: CopyEncoding = CopyEncoding::Csv { quote: b'"', escape: b'"' };

    fn format(encoding: CopyEncoding) -> CopyFormat {
        let text = encoding == CopyEncoding::Text;
        let (delimiter, null) = if text { (b'\t', "\\N") } else { (b',', "") };
        CopyFormat { encoding, delimiter, null: null.to_owned(), header: false, compact: false }
    }

    fn columns() -> Vec<OutputColumn> {
        [("id", Type::Int8), ("body", Type::Text)]
            .map(|(name, ty)| OutputColumn { name: name.to_owned(), ty })
            .into()
    }

    fn decode(format: &CopyFormat, data: &[u8], piece: usize) -> Result<Vec<Row>> {
        let columns = columns();
        let mut lease = weir_session::Budget::new(1 << 16).lease();
        let mut decoder = Decoder::new(format, &columns, Zone::default(), &mut lease);
        data.chunks(piece).try_for_each(|piece| decoder.push(piece))?;
        decoder.finish()
    }

    fn row(id: i64, body: Option<&str>) -> Row {
        [Value::Int(id), body.map_or(Value::Null, Value::text)].into_iter().collect()
    }

    #[test]
    fn rows_read_back_however_the_data_is_cut() {
        let bodies = ["", "\\N", "\\.", "a,\"b\"\t\\", "two\nlines\r\n", "naïve\r", "\\\""];
        let rows: Vec<Row> =
            bodies.iter().map(|&body| row(1, Some(body))).chain([row(2, None)]).collect();
        let backslashed = CopyEncoding::Csv { quote: b'"', escape: b'\\' };
        for encoding in [CopyEncoding::Text, CSV, backslashed, CopyEncoding::Binary] {
            let (format, columns, mut data) = (format(encoding), columns(), BytesMut::new());
            let mut encoder = Encoder::new(&format, &columns, Zone::default());
            rows.iter().for_each(|row| encoder.row(row.iter(), &mut data));
            if encoding == CopyEncoding::Binary {
                encoder.binary_trailer(&mut data);
            }
            for piece in 1..=data.len() {
                assert_eq!(decode(&format, &data, piece).unwrap(), rows, "{encoding:?} by {piece}");
            }
        }
    }

    #[test]
    fn no_row_is_lost_or_doubled_when_memory_is_refused() {
        const BUDGET: usize = 1 << 20;
        let body = |id: i64| "a,\"\\\n".repeat(1_usize << id);
        let rows = Vec::from_iter((0..40).map(|id| row(id, Some(&body(id % 14)))));
        for encoding in [CopyEncoding::Text, CSV, CopyEncoding::Binary] {
            let (format, columns, mut data) = (format(encoding), columns(), BytesMut::new());
            let mut encoder = Encoder::new(&format, &columns, Zone::default());
            rows.iter().for_each(|row| encoder.row(row.iter(), &mut data));
            for piece in [100, 30_000, data.len()] {
                let budget = weir_session::Budget::new(BUDGET);
                let (mut lease, mut taken, mut refusals) = (budget.lease(), Vec::new(), 0);
                let mut decoder = Decoder::new(&format, &columns, Zone::default(), &mut lease);
                for mut piece in data.chunks(piece) {
                    // It gets nothing but what it has waited for.
                    while budget
                        .charge(budget.available())
                        .and_then(|_all| decoder.push(piece))
                        .is_err()
                    {
                        assert!(decoder.lacks_room());
                        taken.extend(decoder.take());
                        let (lease, bytes) = decoder.room_wanted();
                        lease.resize(bytes).unwrap();
                        (piece, refusals) = (&[], refusals + 1);
                    }
                }
                taken.extend(decoder.finish().unwrap());
                assert!(taken == rows && refusals > 0, "{encoding:?} by {piece}");
            }
        }
    }

    #[test]
    fn escapes_line_endings_headers_and_the_end_marker() {
        let rows = decode(&format(CopyEncoding::Text), b"1\t\\101\\x42\\q\r\n\\.\nignored", 3);
        assert_eq!(rows.unwrap(), [row(1, Some("ABq"))]);
        let headed = CopyFormat { header: true, ..format(CSV) };
        let rows = decode(&headed, b"id,body\n1,a\"b,\"c\n2,", 3);
        assert_eq!(rows.unwrap(), [row(1, Some("ab,c")), row(2, None)]);
    }

    #[test]
    fn no_line_is_dropped_or_run_together_with_another() {
        let (text, headed) =
            (format(CopyEncoding::Text), CopyFormat { header: true, ..format(CSV) });
        let cases: [(&CopyFormat, &[u8], Result<&str, &str>); 8] = [
            (&headed, b"id,body\r1,a\r2,b\r", Ok("a")),
            (&headed, b"id,body\r\n1,\"a\r\"\r\n2,b\r\n\\.\r\n", Ok("a\r")),
            (&text, b"1\ta\r2\tb", Ok("a")),
            (&text, b"1\ta\\\r\n2\tb\\", Ok("a\r")),
            (&text, b"1\ta\n2\tb\r3\tc\n", Err("22P04")),
            (&text, b"1\ta\r2\tb\n", Err("22P04")),
            // Since more follows, the marker is a value, and no integer.
            (&headed, b"id,body\n1,a\n\\.\n2,b\n", Err("22P02")),
            (
                &format(CopyEncoding::Binary),
                b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\xff\xffmore",
                Err("22P04"),
            ),
        ];
        for (format, data, expected) in cases {
            for piece in 1..=data.len() {
                let rows =
                    decode(format, data, piece).map_err(|error| error.code.as_str().to_owned());
                let expected = expected.map(|first| vec![row(1, Some(first)), row(2, Some("b"))]);
                assert_eq!(
                    rows,
                    expected.map_err(str::to_owned),
                    "{} by {piece}",
                    data.escape_ascii()
                );
            }
        }
    }

    #[test]
    fn bad_data_gets_its_code() {
        let long = [b'1'; 1 << 17];
        let cases: [(CopyEncoding, &[u8], &str); 9] = [
            (CopyEncoding::Text, b"1\n", "22P04"),
            (CopyEncoding::Text, b"1\ta\\.b\n", "22P04"),
            (CopyEncoding::Text, b"1\ta\tb\n", "22P04"),
            (CopyEncoding::Text, b"x\ta\n", "22P02"),
            (CopyEncoding::Text, b"1\t\\0\n", "22021"),
            (CopyEncoding::Text, &long, "53200"),
            (CSV, b"1,\"open\n", "22P04"),
            (CopyEncoding::Binary, b"not the signature", "22P04"),
            (CopyEncoding::Binary, b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x02\0\0", "22P04"),
        ];
        for (encoding, data, code) in cases {
            assert_eq!(decode(&format(encoding), data, 100).unwrap_err().code.as_str(), code);
        }
    }
}
