//! PostgreSQL's text and binary formats.
//!
//! Whatever is written reads back as the identical value. Whatever a client sends gives either a
//! value that is valid for its type, modifier included, or an error.

mod array;
mod binary;
mod bits;
mod compact;
mod digits;
mod hstore;
mod iso_interval;
mod range;
mod text;

pub use self::compact::compact_row;
pub use self::digits::short_digits;
use crate::{Error, Result, SqlState, Type, Value};

/// The longest `name`.
const NAME_BYTES: usize = 63;

/// About what an element of an array or a document takes to print, if it is not a string or a long number.
pub(crate) const ELEMENT_BYTES: usize = 16;
/// The most that a table's row may take to print, apart from the defaults of added columns.
const MAX_STORED_ROW_BYTES: usize = 128 << 20;
/// What those defaults may add to the text of a table's older rows.
pub const MAX_MISSING_BYTES: usize = 32 << 20;

/// The [printed size](Value::printed_size) of a row, unless it is too large to be sent. No row of a table
/// is, or it could not be backed up.
pub fn printed_row_size<'a>(row: impl Iterator<Item = (&'a Value, &'a Type)>) -> Result<usize> {
    let bytes = row.map(|(value, ty)| value.printed_size(ty)).sum();
    check_row_size(bytes, MAX_STORED_ROW_BYTES + MAX_MISSING_BYTES).map(|()| bytes)
}

/// Fails if a row is too large for a table. Each value comes with the one that its column has in older
/// rows, and counts only for what it exceeds that by. So a row that has grown by an added column can
/// still be updated and restored.
pub fn check_stored_row<'a>(
    row: impl Iterator<Item = (&'a Value, &'a Value, &'a Type)>,
) -> Result<()> {
    let excess = |(value, missing, ty): (&Value, &Value, &Type)| match value.printed_size(ty) {
        0 => 0,
        bytes => bytes.saturating_sub(missing.printed_size(ty)),
    };
    check_row_size(row.map(excess).sum(), MAX_STORED_ROW_BYTES)
}

fn check_row_size(bytes: usize, limit: usize) -> Result<()> {
    if bytes <= limit {
        return Ok(());
    }
    let message = format!("a row may be at most {} MiB", limit >> 20);
    Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

impl Value {
    /// The value as a column of type `ty` holds it: in range, and rounded or trimmed to the type's
    /// modifier. A string that is too long is cut if `truncate`, and is otherwise an error.
    pub fn fit(self, ty: &Type, truncate: bool) -> Result<Value> {
        match (&self, ty) {
            (Self::Int(int), _) => Self::int(Some(*int), ty),
            (Self::Numeric(number), Type::Numeric(Some(precision))) => {
                Ok(number.fit(*precision)?.into())
            }
            (Self::Text(text), Type::Varchar(Some(_)) | Type::Bpchar(Some(_))) => {
                let mut kept = text.as_str();
                if let Type::Varchar(Some(length)) | Type::Bpchar(Some(length)) = ty
                    && let Some((end, _)) = text.char_indices().nth(*length as usize)
                {
                    if !truncate && text[end..].contains(|c| c != ' ') {
                        return Err(Error::new(
                            SqlState::STRING_DATA_RIGHT_TRUNCATION,
                            format!("value too long for type {ty}"),
                        ));
                    }
                    kept = &text[..end];
                }
                if matches!(ty, Type::Bpchar(_)) {
                    kept = kept.trim_end_matches(' ');
                }
                Ok(if kept.len() == text.len() { self } else { kept.into() })
            }
            (Self::Text(text), Type::Name) => {
                Ok(text[..text.floor_char_boundary(NAME_BYTES)].into())
            }
            (Self::Text(text), Type::Char) => match text.as_bytes() {
                [128..=255, ..] | [b'\\', b'0'..=b'9', _, _] => {
                    Err(Error::unsupported("a \"char\" beyond ASCII, or in octal,"))
                }
                _ => Ok(text[..text.len().min(1)].into()),
            },
            (Self::Interval(interval), Type::IntervalOf(modifier)) => {
                Ok(modifier.apply(*interval)?.into())
            }
            (Self::Text(text), Type::Bit(Some(length)) | Type::Varbit(Some(length))) => {
                bits::fit(text, (ty, *length as usize), truncate)
            }
            (Self::Text(_), Type::Void) => Ok("".into()),
            _ => Ok(self),
        }
    }

    /// About how many bytes its text format takes.
    pub fn printed_size(&self, ty: &Type) -> usize {
        self.unpadded_size() + self.padding(ty)
    }

    fn unpadded_size(&self) -> usize {
        match self {
            Self::Text(text) => text.len(),
            Self::Caseless(text) => text.len(),
            Self::Bytes(bytes) => bytes.len(),
            Self::Numeric(number) => number.printed_size(),
            Self::Json(json) => json.printed_size(),
            Self::Array(all) | Self::Record(all) => {
                all.iter().map(|it| ELEMENT_BYTES + it.unpadded_size()).sum()
            }
            _ => 0,
        }
    }

    /// About the work of printing it, which for a long number is far more than its size.
    pub fn printing_fuel(&self, ty: &Type) -> u64 {
        self.fuel() + self.padding(ty) as u64
    }

    /// The spaces that its formats may add: a `character(n)` is held without them.
    pub fn padding(&self, ty: &Type) -> usize {
        match (self, ty.element().unwrap_or(ty)) {
            (Self::Text(_), Type::Bpchar(Some(length))) => *length as usize,
            (Self::Array(all), Type::Bpchar(Some(_)) | Type::Record(_)) => {
                all.iter().map(|element| element.padding(ty)).sum()
            }
            (Self::Record(all), Type::Record(fields)) => {
                all.iter().zip(&**fields).map(|(field, (_, ty))| field.padding(ty)).sum()
            }
            _ => 0,
        }
    }

    /// An integer of type `ty`, from arithmetic that gave `None` if it overflowed.
    pub fn int(int: Option<i64>, ty: &Type) -> Result<Value> {
        // These are the oids of PostgreSQL's own types, which it would print by name.
        if let (Type::RegType, Some(oid @ 1..16_384)) = (ty, int)
            && Type::from_oid(oid as u32).is_none()
        {
            return Err(Error::unsupported(format_args!("the type with oid {oid}")));
        }
        let fits = |int: &i64| match ty {
            Type::Int2 => i16::try_from(*int).is_ok(),
            Type::Int4 => i32::try_from(*int).is_ok(),
            Type::Oid | Type::RegClass | Type::RegNamespace | Type::RegType => {
                u32::try_from(*int).is_ok()
            }
            _ => true,
        };
        let out_of_range =
            || Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, format!("{ty} out of range"));
        int.filter(fits).map(Self::Int).ok_or_else(out_of_range)
    }
}

/// Whether input may be padded with a character. Rust's own test leaves out the vertical tab.
pub fn is_space(c: char) -> bool {
    matches!(c, ' ' | '\t'..='\r')
}

/// Bytes from a client as a string, which PostgreSQL requires to be UTF-8 without NUL.
pub fn utf8(bytes: &[u8]) -> Result<&str> {
    let offending = match std::str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => return Ok(text),
        Ok(_) => 0,
        Err(error) => bytes[error.valid_up_to()],
    };
    let message = format!("invalid byte sequence for encoding \"UTF8\": 0x{offending:02x}");
    Err(Error::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message))
}

fn bounds_unsupported() -> Error {
    Error::unsupported("an array that is not indexed from one")
}
