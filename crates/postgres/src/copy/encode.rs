//! Rows to COPY's three formats. Whatever is written here reads back as the same rows.

use bytes::{BufMut, BytesMut};
use weir_plan::{CopyEncoding, CopyFormat, OutputColumn};
use weir_types::datetime::Zone;
use weir_types::{Result, Type, Value, utf8};

use super::{COMPACT_MARKER, SIGNATURE};
use crate::backend::{Output, put_field};

pub(super) struct Encoder<'a> {
    format: &'a CopyFormat,
    columns: &'a [OutputColumn],
    zone: Zone,
    /// A field before it is escaped.
    scratch: BytesMut,
    /// Whether the binary format's header has been written.
    signed: bool,
}

impl<'a> Encoder<'a> {
    pub(super) fn new(format: &'a CopyFormat, columns: &'a [OutputColumn], zone: Zone) -> Self {
        Encoder { format, columns, zone, scratch: BytesMut::new(), signed: false }
    }

    /// The line of column names.
    pub(super) fn header(&self, out: &mut BytesMut) {
        for (index, column) in self.columns.iter().enumerate() {
            if index > 0 {
                out.put_u8(self.format.delimiter);
            }
            self.escape(column.name.as_bytes(), false, out);
        }
        out.put_u8(b'\n');
    }

    pub(super) fn row<'v>(&mut self, values: impl Iterator<Item = &'v Value>, out: &mut BytesMut) {
        let fields = values.zip(self.columns);
        if self.format.encoding == CopyEncoding::Binary {
            self.sign(out);
            out.put_i16(self.columns.len() as i16);
            fields.for_each(|(value, column)| {
                put_field(out, value, |value, out| value.write_binary(&column.ty, out))
            });
            return;
        }
        for (index, (value, column)) in fields.enumerate() {
            if index > 0 {
                out.extend_from_slice(&[self.format.delimiter]);
            }
            if value.is_null() {
                out.put_slice(self.format.null.as_bytes());
            } else if let Value::Bytes(form) = value
                && self.format.compact
                && !matches!(column.ty, Type::Bytea | Type::Inet | Type::Cidr)
            {
                out.put_slice(COMPACT_MARKER);
                self.escape(form, false, out);
            } else {
                self.scratch.clear();
                value.write_text_in(&column.ty, &self.zone, &mut self.scratch);
                self.escape(&self.scratch, self.format.force_quote.contains(&index), out);
            }
        }
        out.put_u8(b'\n');
    }

    /// Sends the line that `write` makes, in the encoding that was asked for.
    pub(super) fn send(
        &mut self,
        output: &mut Output,
        write: impl FnOnce(&mut Self, &mut BytesMut),
    ) -> Result<()> {
        if self.format.charset.is_utf8() {
            output.frame(b'd', |body| write(self, body));
            return Ok(());
        }
        let mut line = BytesMut::new();
        write(self, &mut line);
        let encoded = self.format.charset.encode(utf8(&line)?)?;
        output.frame(b'd', |body| body.put_slice(&encoded));
        Ok(())
    }

    pub(super) fn binary_trailer(&mut self, out: &mut BytesMut) {
        self.sign(out);
        out.put_i16(-1);
    }

    /// Drivers expect the header in the same message as what follows it.
    fn sign(&mut self, out: &mut BytesMut) {
        if !std::mem::replace(&mut self.signed, true) {
            out.put_slice(SIGNATURE);
            // No flags, and no extension.
            out.put_u64(0);
        }
    }

    fn escape(&self, field: &[u8], is_forced: bool, out: &mut BytesMut) {
        let delimiter = self.format.delimiter;
        let CopyEncoding::Csv { quote, escape } = self.format.encoding else {
            let is_special = |byte: u8| (byte < 0x0e) | (byte == b'\\') | (byte == delimiter);
            // With no way out of the loop, it looks at many bytes at once.
            if !field.iter().fold(false, |any, &byte| any | is_special(byte)) {
                return out.extend_from_slice(field);
            }
            for &byte in field {
                match byte {
                    0x08..=0x0d => out.put_slice(&[b'\\', b"btnvfr"[usize::from(byte - 0x08)]]),
                    _ if byte == b'\\' || byte == delimiter => out.put_slice(&[b'\\', byte]),
                    _ => out.put_u8(byte),
                }
            }
            return;
        };
        let ambiguous = field == self.format.null.as_bytes()
            || (self.columns.len() == 1 && field == b"\\.")
            || field.iter().any(|byte| [delimiter, quote, b'\n', b'\r'].contains(byte));
        if !ambiguous && !is_forced {
            return out.put_slice(field);
        }
        out.put_u8(quote);
        for &byte in field {
            if byte == quote || byte == escape {
                out.put_u8(escape);
            }
            out.put_u8(byte);
        }
        out.put_u8(quote);
    }
}
