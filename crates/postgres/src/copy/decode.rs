//! COPY's three formats to rows. The rows do not depend on where the data is cut into messages.

use bytes::{Buf, BytesMut};
use weir_plan::{CopyEncoding, CopyFormat, OutputColumn};
use weir_session::{Gathered, Lease};
use weir_types::datetime::Zone;
use weir_types::fuel::{self, Meter};
use weir_types::{Error, Result, Row, Transcoder, Type, Value, utf8};

use super::blame::{Batch, at_line, showing};
use super::fields::{LineSearch, malformed, plain_field, unescape};
use super::{COMPACT_MARKER, SIGNATURE};

/// A line that ends the data.
const END_MARKER: &[u8] = b"\\.";
/// A value of up to this size is counted only with its row.
const SMALL_VALUE_BYTES: usize = 4 << 10;
/// A buffer of up to this size is kept for the lines to come.
const LONG_LINE_BYTES: usize = 1 << 20;

pub(super) struct Decoder<'a> {
    table: &'a str,
    format: &'a CopyFormat,
    columns: &'a [OutputColumn],
    zone: Zone,
    /// Present if the data is not in UTF-8.
    transcoder: Option<Transcoder>,
    /// Why nothing after `pending` could be converted.
    bad_character: Option<Error>,
    /// The data since the last whole record.
    pending: BytesMut,
    search: LineSearch,
    /// How many records have been taken, a header included.
    records: u64,
    /// How many lines have ended within quoted fields.
    quoted_lines: u64,
    /// Whether the end-of-data marker has been seen.
    ended: bool,
    is_paused: bool,
    rows: Vec<Row>,
    lines: Vec<u64>,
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

    /// Counts, beyond what is taken `so_far`, the value of a long field before it is made, if its type says how large that is.
    #[inline]
    fn cover_ahead(&mut self, ty: &Type, field: &[u8], so_far: usize) -> Result<()> {
        match ty {
            _ if field.len() <= LONG_LINE_BYTES => Ok(()),
            // A `bytea` in hexadecimal is half as long, and is built in a buffer first.
            Type::Text | Type::Varchar(_) | Type::Bpchar(_) | Type::Json | Type::Bytea => {
                self.cover(so_far + field.len())
            }
            _ => Ok(()),
        }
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

impl<'a> Decoder<'a> {
    pub(super) fn new(
        table: &'a str,
        format: &'a CopyFormat,
        columns: &'a [OutputColumn],
        zone: Zone,
        lease: &'a mut Lease,
    ) -> Self {
        Decoder {
            table,
            transcoder: (!format.charset.is_utf8()).then(|| format.charset.transcoder()),
            bad_character: None,
            quoted_lines: 0,
            lines: Vec::new(),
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
        self.receive(data, false);
        if let Some(growth) = self.pending.len().checked_sub(self.pending_leased) {
            self.room.cover(growth)?;
            self.room.held += growth;
            self.pending_leased += growth;
        }
        self.take_records(false)
    }

    /// Adds `data` to what is pending, as UTF-8.
    fn receive(&mut self, data: &[u8], is_last: bool) {
        let before = self.pending.len();
        match &mut self.transcoder {
            None => self.pending.extend_from_slice(data),
            Some(_) if self.bad_character.is_some() => {}
            Some(transcoder) => {
                let (text, outcome) = transcoder.convert(data, is_last);
                self.pending.extend_from_slice(text.as_bytes());
                self.bad_character = outcome.err();
            }
        }
        self.wire_bytes += self.pending.len() - before;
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
        if let Some(error) = self.bad_character.clone().filter(|_| !self.ended && !self.is_paused) {
            return Err(self.locate(error));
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

    /// Those rows.
    pub(super) fn rows(&self) -> &[Row] {
        &self.rows
    }

    /// The rows so far. The lease stays as large, for those that will take their place.
    pub(super) fn take(&mut self) -> Batch {
        self.room.lease.release(&self.rows);
        self.room.held -= Lease::weight(&self.rows);
        self.wire_bytes = 0;
        Batch {
            rows: std::mem::take(&mut self.rows).into(),
            lines: std::mem::take(&mut self.lines),
        }
    }

    pub(super) fn finish(mut self) -> Result<Batch> {
        self.receive(&[], true);
        self.take_records(true)?;
        if self.format.matches_header
            && self.records == 0
            && (self.ended || self.pending.is_empty())
        {
            self.line(b"").map_err(|error| self.locate(error))?;
        }
        if !self.ended {
            let rest = self.pending.split();
            let result = match self.format.encoding {
                CopyEncoding::Binary if self.records == 0 => Err(unsigned()),
                _ if rest.is_empty() => Ok(()),
                CopyEncoding::Binary => Err(malformed("unexpected EOF in COPY data")),
                _ if self.search.quoted => check_encoding(&rest).and(Err(showing(
                    malformed("unterminated CSV quoted field"),
                    None,
                    Some(&rest),
                ))),
                CopyEncoding::Text if rest == END_MARKER => Ok(()),
                _ => self.line(&rest),
            };
            result.map_err(|error| self.locate(error))?;
        }
        Ok(Batch { rows: self.rows.into(), lines: self.lines })
    }

    fn locate(&self, error: Error) -> Error {
        at_line(error, self.table, self.line_number())
    }

    /// The line that the record at hand starts on, counted from one.
    fn line_number(&self) -> u64 {
        self.records + self.quoted_lines + u64::from(self.format.encoding != CopyEncoding::Binary)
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
            check_encoding(&self.pending[..end])?;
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

    /// Decodes a record of text or CSV. As in PostgreSQL, one of several lines is known by its last.
    fn line(&mut self, line: &[u8]) -> Result<()> {
        let newline = self.search.ending.map_or(b'\n', |ending| ending[0]);
        let breaks = match self.format.encoding {
            CopyEncoding::Csv { .. } if line.contains(&newline) => {
                line.split(|&it| it == newline).count() - 1
            }
            _ => 0,
        };
        check_encoding(if self.format.compact { &[] } else { line })?;
        self.quoted_lines += breaks as u64;
        let decoded = match self.format.header && self.records == 0 {
            true if self.format.matches_header => self.match_header(line),
            true => Ok(()),
            false => self.values(line).and_then(|values| self.keep(values)),
        };
        // It will be decoded again.
        self.quoted_lines -= if self.lacks_room() { breaks as u64 } else { 0 };
        decoded.map_err(|error| match line.starts_with("\u{feff}".as_bytes()) {
            true => showing(error, None, Some(line))
                .with_hint("The data starts with a byte order mark. Save it without one."),
            false => showing(error, None, Some(line)),
        })
    }

    /// Gives `put` the bytes of the next field of a line, and returns the field as it was written.
    fn next_field<'l>(
        &self,
        rest: &mut Option<&'l [u8]>,
        put: impl FnMut(u8),
    ) -> Result<Option<&'l [u8]>> {
        let Some(data) = *rest else { return Ok(None) };
        let length = unescape(data, self.format, put)?;
        *rest = data.get(length + 1..);
        Ok(Some(&data[..length]))
    }

    fn count_fields(&self, line: &[u8]) -> Result<usize> {
        let (mut rest, mut count) = (Some(line), 0);
        while self.next_field(&mut rest, drop)?.is_some() {
            count += 1;
        }
        Ok(count)
    }

    fn match_header(&self, line: &[u8]) -> Result<()> {
        let (count, wanted) = (self.count_fields(line)?, self.columns.len());
        if count != wanted {
            return Err(malformed(format!(
                "wrong number of fields in header line: got {count}, expected {wanted}"
            )));
        }
        let mut rest = Some(line);
        for (nth, OutputColumn { name, .. }) in (1..).zip(self.columns) {
            let mut field = Vec::new();
            let put = |byte| field.extend((field.len() < SMALL_VALUE_BYTES).then_some(byte));
            let is_null = self.next_field(&mut rest, put)? == Some(self.format.null.as_bytes());
            let found = match is_null {
                true => format!("null value (\"{}\")", self.format.null),
                false if field == name.as_bytes() => continue,
                false => format!("\"{}\"", String::from_utf8_lossy(&field)),
            };
            return Err(malformed(format!(
                "column name mismatch in header line field {nth}: got {found}, expected \"{name}\""
            )));
        }
        Ok(())
    }

    fn values(&mut self, line: &[u8]) -> Result<Vec<Value>> {
        let extra = || malformed("extra data after last expected column");
        let mut values = Vec::with_capacity(self.columns.len());
        let (mut rest, mut unescaped, mut leased) = (Some(line), Vec::new(), 0);
        for (place, column) in self.columns.iter().enumerate() {
            let missing = || malformed(format!("missing data for column \"{}\"", column.name));
            let data = rest.ok_or_else(missing)?;
            let (written, field) = match plain_field(data, self.format) {
                Some(field) => (field, field),
                None => {
                    unescaped.clear();
                    if data.len() > LONG_LINE_BYTES {
                        let mut bytes = 0;
                        unescape(data, self.format, |_| bytes += 1)?;
                        unescaped = Vec::new();
                        self.room.cover(leased + bytes)?;
                        unescaped.reserve_exact(bytes);
                    }
                    let length = unescape(data, self.format, |byte| unescaped.push(byte))?;
                    (&data[..length], &unescaped[..])
                }
            };
            rest = data.get(written.len() + 1..);
            let copied = if field.len() == written.len() { 0 } else { field.len() };
            self.room.cover_ahead(&column.ty, field, leased + copied)?;
            match self.value(place, written, field) {
                Ok(value) => values.push(self.room.cover_value(value, &mut leased)?),
                // A stray delimiter is the likelier cause.
                Err(_) if self.count_fields(line)? > self.columns.len() => return Err(extra()),
                Err(error) => return Err(showing(error, Some(&column.name), Some(field))),
            }
        }
        // A row with no columns is an empty line.
        if rest.is_some() && !line.is_empty() { Err(extra()) } else { Ok(values) }
    }

    fn value(&self, place: usize, written: &[u8], field: &[u8]) -> Result<Value> {
        let (format, ty) = (self.format, &self.columns[place].ty);
        // The marker counts only as written, so quoting or escaping it gives the string.
        let is_null = match written == format.null.as_bytes() {
            true => !format.force_not_null.contains(&place),
            false => format.force_null.contains(&place) && field == format.null.as_bytes(),
        };
        match is_null {
            true => Ok(Value::Null),
            // The marker has been unescaped to one byte.
            false if format.compact && written.starts_with(COMPACT_MARKER) => {
                Value::parse_compact(ty, &field[1..])
            }
            false if format.compact => Value::parse_backed_up(ty, utf8(field)?),
            false => Value::parse_text_in(ty, utf8(field)?, &self.zone),
        }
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
            self.room.cover_ahead(&column.ty, field.unwrap_or_default(), leased)?;
            let value = field.map(|bytes| {
                Value::parse_binary(&column.ty, bytes)
                    .map_err(|error| showing(error, Some(&column.name), None))
            });
            self.room.cover_value(value.unwrap_or(Ok(Value::Null))?, &mut leased)
        });
        let values = values.collect::<Result<_>>()?;
        self.keep(values)?;
        Ok(Some(length))
    }

    fn keep(&mut self, values: Vec<Value>) -> Result<()> {
        let row = Row::from(values);
        self.room.hold(Lease::weight(std::slice::from_ref(&row)))?;
        self.rows.push(row);
        self.lines.push(self.line_number());
        Ok(())
    }
}

fn check_encoding(line: &[u8]) -> Result<()> {
    utf8(line).map(drop).map_err(|error| match line.contains(&0) {
        true => {
            error.with_hint("The data may be in UTF-16, which COPY cannot read. Save it as UTF-8.")
        }
        false => error
            .with_hint("If the data is not in UTF-8, name its encoding, as in ENCODING 'WIN1252'."),
    })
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

#[cfg(test)]
mod tests;
