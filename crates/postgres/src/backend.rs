//! What the server sends.
//!
//! The messages that answer every read are written straight into the buffer, without allocating.
//! The rest go through `pgwire`'s encoders.

// `extend_from_slice` is used throughout because, unlike `put_*`, it is inlined.
use bytes::BytesMut;
use pgwire::messages::Message;
use pgwire::messages::data::ParameterDescription;
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use weir_plan::OutputColumn;
use weir_session::{Format, Formats, Prepared, Tag, TransactionStatus};
use weir_types::datetime::Zone;
use weir_types::{
    Error, Notice, PackedRow, PackedRows, PackedValue, Severity, Type, Value, short_digits,
};

/// Errors quote what the client sent, which may be huge.
const FIELD_BYTES: usize = 4096;
/// A packed row is written as it is read only if it prints to about this much or less.
const SHORT_ROW_BYTES: usize = 16 << 10;
/// A string of up to this length is copied as if it had just that.
const SHORT_TEXT_BYTES: usize = 64;

/// The messages that have no body.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum Signal {
    ParseComplete = b'1',
    BindComplete = b'2',
    CloseComplete = b'3',
    CopyDone = b'c',
    EmptyQuery = b'I',
    NoData = b'n',
    PortalSuspended = b's',
}

/// Encoded messages, in the order in which they are to be sent.
#[derive(Default)]
pub(crate) struct Output(pub BytesMut);

impl Output {
    /// Writes a message of any length. `pgwire`'s own framing has limits that the protocol has not, and
    /// a client can choose much of what is in a message.
    pub(crate) fn message<M: Message>(&mut self, message: M) {
        self.frame(M::message_type().expect("only a client's first packet has no tag"), |body| {
            message.encode_body(body).expect("a body is only appended to a buffer");
        });
    }

    /// Writes a message whose length is known only once `body` has written it.
    #[inline]
    pub(crate) fn frame(&mut self, tag: u8, body: impl FnOnce(&mut BytesMut)) {
        self.0.extend_from_slice(&[tag, 0, 0, 0, 0]);
        let start = self.0.len() - 4;
        body(&mut self.0);
        let length = (self.0.len() - start) as u32;
        self.0[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }

    pub(crate) fn signal(&mut self, signal: Signal) {
        self.0.extend_from_slice(&[signal as u8, 0, 0, 0, 4]);
    }

    pub(crate) fn ready(&mut self, status: TransactionStatus) {
        let status = match status {
            TransactionStatus::Idle => b'I',
            TransactionStatus::Open => b'T',
            TransactionStatus::Failed => b'E',
        };
        self.0.extend_from_slice(&[b'Z', 0, 0, 0, 5, status]);
    }

    #[inline]
    pub(crate) fn complete(&mut self, tag: Tag) {
        self.frame(b'C', |body| {
            body.extend_from_slice(tag.verb.as_bytes());
            if let Some(count) = tag.count {
                body.extend_from_slice(b" ");
                Value::Int(count as i64).write_text(&Type::Int8, body);
            }
            body.extend_from_slice(&[0]);
        });
    }

    pub(crate) fn describe_parameters(&mut self, types: &[Type]) {
        self.message(ParameterDescription::new(types.iter().map(Type::oid).collect()));
    }

    /// Says what rows a statement returns, if any. Some drivers ask before every read.
    pub(crate) fn describe_rows(&mut self, columns: Option<&[OutputColumn]>, formats: &Formats) {
        let Some(columns) = columns else { return self.signal(Signal::NoData) };
        self.frame(b'T', |body| {
            body.extend_from_slice(&(columns.len() as u16).to_be_bytes());
            for (index, OutputColumn { name, ty, source, .. }) in columns.iter().enumerate() {
                body.extend_from_slice(name.as_bytes());
                // The name's terminator; then the table and column that it came from.
                let mut rest = [0; 19];
                rest[1..5].copy_from_slice(&source.relation.to_be_bytes());
                rest[5..7].copy_from_slice(&source.number.to_be_bytes());
                rest[7..11].copy_from_slice(&ty.oid().to_be_bytes());
                rest[11..13].copy_from_slice(&ty.len().to_be_bytes());
                rest[13..17].copy_from_slice(&ty.typmod().to_be_bytes());
                rest[18] = formats.get(index) as u8;
                body.extend_from_slice(&rest);
            }
        });
    }

    pub(crate) fn row(
        &mut self,
        row: &[weir_types::Value],
        columns: &[OutputColumn],
        formats: &Formats,
        zone: &Zone,
    ) {
        self.frame(b'D', |body| {
            body.extend_from_slice(&(columns.len() as u16).to_be_bytes());
            for (index, column) in columns.iter().enumerate() {
                put_value(body, (&row[index], &column.ty), formats.get(index), zone);
            }
        });
    }

    /// Like [`row`](Self::row), but makes no value of a plain string or an integer. Most of a hit is spent
    /// here. If the row may be long it writes nothing, and says so.
    pub(crate) fn short_packed_row(
        &mut self,
        row: &[u8],
        columns: &[OutputColumn],
        formats: &Formats,
        zone: &Zone,
    ) -> bool {
        self.short_row_within((row.len(), row), columns, formats, zone)
    }

    /// Likewise for the row of `size` bytes that `row` starts with. Any that follow let it be read a word at a time.
    #[inline]
    fn short_row_within(
        &mut self,
        (mut size, row): (usize, &[u8]),
        columns: &[OutputColumn],
        formats: &Formats,
        zone: &Zone,
    ) -> bool {
        if size > SHORT_ROW_BYTES {
            return false;
        }
        let start = self.0.len();
        self.frame(b'D', |body| {
            body.extend_from_slice(&(columns.len() as u16).to_be_bytes());
            let fields = columns.iter().zip(PackedRow::columns_of(row)).enumerate();
            for (index, (OutputColumn { ty, .. }, field)) in fields {
                let format = formats.get(index);
                if put_plain(body, (field, ty), format).is_none() {
                    let value = field.unpack();
                    size += value.printing_fuel(ty) as usize;
                    if size > SHORT_ROW_BYTES {
                        return;
                    }
                    put_value(body, (&value, ty), format, zone);
                }
            }
        });
        if size > SHORT_ROW_BYTES {
            self.0.truncate(start);
        }
        size <= SHORT_ROW_BYTES
    }

    /// Writes all of a SELECT's `rows` and its tag, unless they print to more than one short row may. Says whether it did.
    pub(crate) fn short_answer(
        &mut self,
        rows: &PackedRows,
        columns: &[OutputColumn],
        formats: &Formats,
        zone: &Zone,
    ) -> bool {
        let (start, mut offset, bytes) = (self.0.len(), 0, rows.as_bytes());
        weir_types::prefetch_all(bytes);
        let is_short = (0..rows.len()).all(|_| {
            let size = rows.next_at(&mut offset).expect("the rows were counted").len();
            self.short_row_within((size, &bytes[offset - size..]), columns, formats, zone)
                && self.0.len() - start <= SHORT_ROW_BYTES
        });
        match is_short {
            true => self.complete(Tag::counted("SELECT", rows.len() as u64)),
            false => self.0.truncate(start),
        }
        is_short
    }

    pub(crate) fn error(&mut self, error: &Error) {
        self.message(ErrorResponse::new(error_fields("ERROR", error)));
    }

    /// An error after which the connection is closed.
    pub(crate) fn fatal(&mut self, error: &Error) {
        self.message(ErrorResponse::new(error_fields("FATAL", error)));
    }

    pub(crate) fn notice(&mut self, notice: Notice) {
        let severity = match notice.severity {
            Severity::Notice => "NOTICE",
            Severity::Warning => "WARNING",
        };
        let fields = error_fields(severity, &Error::new(notice.code, notice.message));
        self.message(NoticeResponse::new(fields));
    }
}

/// Writes a string or an integer after its length, unless it is of a kind that must be unpacked for that.
#[inline(always)]
fn put_plain(body: &mut BytesMut, (field, ty): (PackedValue, &Type), format: Format) -> Option<()> {
    match (ty, format) {
        (Type::Text | Type::Varchar(_), _) => {
            let (length, text) = field.as_text()?;
            match text.first_chunk::<SHORT_TEXT_BYTES>().filter(|_| length <= SHORT_TEXT_BYTES) {
                Some(chunk) => put_first(body, chunk, length),
                None => put_first(body, &text[..length], length),
            }
        }
        (Type::Int2 | Type::Int4 | Type::Int8, Format::Text) => {
            let (digits, count) = short_digits(field.as_int()?)?;
            put_first(body, &digits, count);
        }
        (Type::Int4, Format::Binary) => put_first(body, &(field.as_int()? as i32).to_be_bytes(), 4),
        (Type::Int8, Format::Binary) => put_first(body, &field.as_int()?.to_be_bytes(), 8),
        _ => return None,
    }
    Some(())
}

/// Writes the first `length` of some `bytes`, after that length. A copy of a fixed size takes no call and no branch.
#[inline(always)]
fn put_first(body: &mut BytesMut, bytes: &[u8], length: usize) {
    body.extend_from_slice(&(length as u32).to_be_bytes());
    let end = body.len() + length;
    body.extend_from_slice(bytes);
    body.truncate(end);
}

#[inline(always)]
fn put_value(body: &mut BytesMut, (value, ty): (&Value, &Type), format: Format, zone: &Zone) {
    put_field(body, value, |value, body| match format {
        Format::Text => value.write_text_in(ty, zone, body),
        Format::Binary => value.write_binary(ty, body),
    });
}

/// Writes a value after its length, which is -1 for NULL.
#[inline(always)]
pub(crate) fn put_field(
    body: &mut BytesMut,
    value: &Value,
    write: impl FnOnce(&Value, &mut BytesMut),
) {
    body.extend_from_slice(&(-1_i32).to_be_bytes());
    if value.is_null() {
        return;
    }
    let start = body.len();
    write(value, body);
    let length = (body.len() - start) as u32;
    body[start - 4..start].copy_from_slice(&length.to_be_bytes());
}

fn error_fields(severity: &str, error: &Error) -> Vec<(u8, String)> {
    let position = error.position.map(|position| position.to_string());
    // `0A000` has many causes. Drivers tell this one by the routine that PostgreSQL names for it, and only
    // then drop the statement from their caches.
    let routine = (*error == Prepared::outdated()).then_some("RevalidateCachedQuery");
    let fields = [
        (b'S', Some(severity)),
        (b'V', Some(severity)),
        (b'C', Some(error.code.as_str())),
        (b'M', Some(error.message.as_str())),
        (b'D', error.detail.as_deref()),
        (b'H', error.hint.as_deref()),
        (b'P', position.as_deref()),
        (b'W', error.context.as_deref()),
        (b't', error.table.as_deref()),
        (b'c', error.column.as_deref()),
        (b'n', error.constraint.as_deref()),
        (b'R', routine),
    ];
    let clip = |text: &str| text[..text.floor_char_boundary(FIELD_BYTES)].replace('\0', "\\0");
    fields.into_iter().filter_map(|(code, text)| Some((code, clip(text?)))).collect()
}
