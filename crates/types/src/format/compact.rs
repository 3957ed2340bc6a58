//! A backup's form for a value whose text is many times its size.
//!
//! A row is limited by what it takes to hold, but escapes within escapes make its text up to nine times that, and
//! long numbers and padding far more. Workers that accepted the row would have no room for such a line.
//! The form is the one that stores keep. It is checked only for its kind and depth, so only a superuser may send it.

use crate::{Error, Json, Result, SqlState, Type, Value, decode};

/// A row whose text is no longer than this is always written as text, which anything can read.
const MAX_PLAIN_ROW_BYTES: usize = 1 << 20;
/// So is a value whose text is within this of twice its size, as that of any `text` or `bytea` is.
const SLACK_BYTES: usize = 1 << 10;
/// The most that escapes add to one byte: a control character in a `jsonb[]` becomes `\\\\u0001`.
const ESCAPE_BYTES: usize = 8;

/// The row with the compact form, as [`Value::Bytes`], in place of each value that needs it. `None` if it is short.
pub fn compact_row<'a>(
    row: impl Iterator<Item = (&'a Value, &'a Type)> + Clone,
) -> Option<Vec<Value>> {
    let text_bytes = |(value, ty): (&Value, &Type)| match value {
        Value::Json(_) | Value::Array(_) => value.printed_size(ty) + ESCAPE_BYTES * escapes(value),
        _ => value.printed_size(ty),
    };
    let compact = |(value, ty): (&Value, &Type)| {
        if text_bytes((value, ty)) > 2 * value.heap_size() + SLACK_BYTES && is_of(value, ty) {
            Value::Bytes(postcard::to_stdvec(value).expect("values serialize").into())
        } else {
            value.clone()
        }
    };
    let is_long = row.clone().map(text_bytes).sum::<usize>() > MAX_PLAIN_ROW_BYTES;
    is_long.then(|| row.map(compact).collect())
}

impl Value {
    /// Reads a form that [`compact_row`] gave.
    pub fn parse_compact(ty: &Type, bytes: &[u8]) -> Result<Value> {
        let value = decode(bytes).ok().filter(|value| is_of(value, ty));
        value.ok_or_else(|| {
            Error::new(
                SqlState::BAD_COPY_FILE_FORMAT,
                format!("invalid compact value of type {ty}"),
            )
        })
    }
}

/// Whether `value` is of `ty`, and of a kind whose text can be long.
fn is_of(value: &Value, ty: &Type) -> bool {
    match (value, ty) {
        (Value::Array(all), Type::Array(ty)) => all.iter().all(|it| it.is_null() || is_of(it, ty)),
        (
            Value::Text(_),
            Type::Text | Type::Varchar(_) | Type::Bpchar(_) | Type::Name | Type::Json,
        )
        | (Value::Numeric(_), Type::Numeric(_)) => true,
        (Value::Json(json), Type::Jsonb) => json.depth() <= Json::MAX_DEPTH,
        _ => false,
    }
}

/// How many bytes of its strings may be escaped.
fn escapes(value: &Value) -> usize {
    fn of_text(text: &str) -> usize {
        text.bytes().filter(|byte| matches!(byte, ..b' ' | b'"' | b'\\')).count()
    }
    fn of_json(json: &Json) -> usize {
        match json {
            Json::String(text) => of_text(text),
            Json::Array(elements) => elements.iter().map(of_json).sum(),
            Json::Object(members) => members.iter().map(|m| of_text(&m.0) + of_json(&m.1)).sum(),
            _ => 0,
        }
    }
    match value {
        Value::Text(text) => of_text(text),
        Value::Json(json) => of_json(json),
        Value::Array(all) => all.iter().map(escapes).sum(),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Backups hold these bytes, so later releases must go on reading them.
    #[test]
    fn the_form_is_fixed_and_only_for_values_that_swell() {
        let ty = Type::Array(Type::Jsonb.into());
        let swollen =
            Value::parse_text(&ty, r#"{"{\"a\": [1e-16000, true, \"b\"]}",NULL}"#).unwrap();
        let long = Value::text("\\".repeat(MAX_PLAIN_ROW_BYTES));
        assert_eq!(compact_row([(&swollen, &ty)].into_iter()), None);
        let row = compact_row([(&swollen, &ty), (&long, &Type::Text)].into_iter()).unwrap();
        assert!(row[1] == long);
        let Value::Bytes(form) = &row[0] else { panic!("it is left as it was") };
        assert_eq!(**form, [12, 2, 11, 5, 1, 1, 97, 4, 3, 2, 0, 2, 128, 125, 3, 1, 1, 1, 98, 0]);
        assert!(Value::parse_compact(&ty, form).unwrap() == swollen);
        assert!(Value::parse_compact(&Type::Jsonb, form).is_err());
        assert!(Value::parse_compact(&ty, &form[..form.len() - 1]).is_err());
    }

    #[test]
    fn a_document_that_is_too_deep_is_refused() {
        let is_read = |depth| {
            let form = [&[11][..], &[4, 1].repeat(depth), &[0]].concat();
            let read = move || Value::parse_compact(&Type::Jsonb, &form).is_ok();
            std::thread::Builder::new().stack_size(64 << 20).spawn(read).unwrap().join().unwrap()
        };
        let depths = [Json::MAX_DEPTH, Json::MAX_DEPTH + 1, 10_000_000];
        assert_eq!(depths.map(is_read), [true, false, false]);
    }
}
