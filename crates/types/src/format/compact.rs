//! A backup's form for a value whose text is many times its size.
//!
//! A row is limited by what it takes to store, but escapes within escapes make its text up to nine times that, and
//! long numbers and padding far more. Workers that accepted the row would have no room for such a line.
//! The form is the one that stores keep. It is checked against its column's type, but not as strictly as text, so only a superuser may send it.

use postcard::experimental::serialized_size;

use crate::{Error, Json, JsonText, Result, SqlState, Type, Value, decode};

/// A row whose text is no longer than this is always written as text, which anything can read.
const MAX_PLAIN_ROW_BYTES: usize = 1 << 20;
/// So is a value whose text is within this of twice its stored size, as that of any `text` or `bytea` is.
const SLACK_BYTES: usize = 1 << 10;
/// The most that escapes add to one byte: a control character in a `jsonb[]` becomes `\\\\u0001`.
const ESCAPE_BYTES: usize = 8;

/// The row with the compact form, as [`Value::Bytes`], in place of each value that needs it. `None` if it is short.
pub fn compact_row<'a>(
    row: impl Iterator<Item = (&'a Value, &'a Type)> + Clone,
) -> Option<Vec<Value>> {
    let stored = |value: &Value| serialized_size(value).expect("values serialize");
    let added = |value: &Value, ty: &Type| match value {
        Value::Text(_) => value.padding(ty),
        _ => value.padding(ty) + swelling(value),
    };
    let compact = |(value, ty): (&Value, &Type)| {
        if added(value, ty) > stored(value) + SLACK_BYTES && is_of(value, ty) {
            Value::Bytes(postcard::to_stdvec(value).expect("values serialize").into())
        } else {
            value.clone()
        }
    };
    let text_bytes: usize = row.clone().map(|(value, ty)| stored(value) + added(value, ty)).sum();
    (text_bytes > MAX_PLAIN_ROW_BYTES).then(|| row.map(compact).collect())
}

impl Value {
    /// Reads a form that [`compact_row`] gave, perhaps for a column of a wider type than `ty`.
    pub fn parse_compact(ty: &Type, bytes: &[u8]) -> Result<Value> {
        let value = decode(bytes).ok().filter(|value| is_of(value, ty));
        let message = || format!("invalid compact value of type {ty}");
        as_if_read(&value.ok_or_else(|| Error::new(SqlState::BAD_COPY_FILE_FORMAT, message()))?, ty)
    }
}

/// What the text of `value`, which [is of](is_of) `ty`, would be read as.
fn as_if_read(value: &Value, ty: &Type) -> Result<Value> {
    match (value, ty) {
        (Value::Array(all), Type::Array(ty)) => {
            Ok(Value::Array(all.iter().map(|it| as_if_read(it, ty)).collect::<Result<_>>()?))
        }
        (Value::Text(text), Type::Json) => JsonText::new(text).map(|_| value.clone()),
        (Value::Float(_), Type::Float4) => Value::parse_text(ty, &value.to_text(&Type::Float8)),
        _ => value.clone().fit(ty, false),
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
        | (Value::Numeric(_), Type::Numeric(_))
        | (Value::Float(_), Type::Float4 | Type::Float8)
        | (Value::Uuid(_), Type::Uuid)
        | (Value::Timestamp(_), Type::Timestamp | Type::TimestampTz)
        | (Value::Interval(_), Type::Interval) => true,
        (Value::Json(json), Type::Jsonb) => json.depth() <= Json::MAX_DEPTH,
        _ => false,
    }
}

/// About the most that its text, as an element, adds to its stored size. Kinds that add little count for nothing.
fn swelling(value: &Value) -> usize {
    fn of_text(text: &str) -> usize {
        ESCAPE_BYTES * text.bytes().filter(|byte| matches!(byte, ..b' ' | b'"' | b'\\')).count()
    }
    fn of_json(json: &Json) -> usize {
        match json {
            Json::String(text) => of_text(text),
            Json::Number(number) => number.printed_size(),
            Json::Array(elements) => elements.iter().map(of_json).sum(),
            Json::Object(members) => members.iter().map(|m| of_text(&m.0) + of_json(&m.1)).sum(),
            _ => 0,
        }
    }
    match value {
        Value::Text(text) => of_text(text),
        Value::Json(json) => of_json(json),
        Value::Array(all) => all.iter().map(swelling).sum(),
        Value::Numeric(number) => number.printed_size(),
        Value::Float(_) | Value::Uuid(_) | Value::Timestamp(_) => 24,
        Value::Interval(_) => 48,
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
    fn so_are_the_forms_of_short_elements_that_swell() {
        let form_of = |ty: Type, text: &str| {
            let (element, ty) = (Value::parse_text(&ty, text).unwrap(), Type::Array(ty.into()));
            let array = Value::from(vec![element; 1 << 19]);
            let row = compact_row([(&array, &ty)].into_iter()).unwrap();
            let Value::Bytes(form) = &row[0] else { return None };
            assert!(Value::parse_compact(&ty, form).unwrap() == array);
            // The array's tag and length take four bytes.
            Some(form[4..][..(form.len() - 4) >> 19].to_vec())
        };
        assert_eq!(form_of(Type::Int8, "1000000"), None);
        assert_eq!(form_of(Type::Float8, "-0").unwrap(), [3, 0, 0, 0, 0, 0, 0, 0, 128]);
        assert_eq!(form_of(Type::Uuid, &"7".repeat(32)).unwrap(), [&[7][..], &[119; 16]].concat());
        assert_eq!(form_of(Type::Timestamp, "1970-01-01 00:00:00.000001").unwrap(), [9, 2]);
        assert_eq!(form_of(Type::Interval, "1 mon 2 days 0.000003 s").unwrap(), [10, 2, 4, 6]);
    }

    #[test]
    fn a_narrower_column_reads_the_form_as_it_would_the_text() {
        let narrow = |name| Type::spelled(name).unwrap();
        let numeric = narrow("numeric(5,2)");
        for (from, to, texts) in [
            (Type::Text, Type::Json, &["[1]", "a"][..]),
            (Type::Text, Type::Varchar(Some(2)), &["ab ", "abc"]),
            (Type::Text, narrow("name"), &[&"x".repeat(99)]),
            (Type::Numeric(None), numeric, &["1.234", "1e200"]),
            (Type::Float8, Type::Float4, &["0.1", "1e200", "-0", "NaN"]),
        ] {
            for text in texts {
                let array = Value::from(vec![Value::parse_text(&from, text).unwrap(), Value::Null]);
                let (form, to) = (postcard::to_stdvec(&array).unwrap(), Type::array(to.clone()));
                let expected = Value::parse_text(&to, &array.to_text(&Type::array(from.clone())));
                let [found, expected] =
                    [Value::parse_compact(&to, &form), expected].map(|it| it.map_err(|it| it.code));
                assert_eq!(found, expected, "{text} as {to}");
            }
        }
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
