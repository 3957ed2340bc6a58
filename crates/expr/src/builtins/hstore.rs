//! The functions of the extension `hstore`. A value is held as a `jsonb` object, so many are those of `jsonb`.

use weir_types::array::{dimensions, flattened, is_nested, shaped};
use weir_types::{Error, Json, JsonText, Result, SqlState, Value};

use super::array::collect;
use super::{Args, ok};
use crate::function::{Builtin, lenient, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    lenient("hstore(text, text) -> hstore", |a| a.maybe_text(0).map_or(Ok(Value::Null), |_| Value::hstore([Ok((a.first(), a.values[1].clone()))]))),
    strict("hstore(text[]) -> hstore", |a| Value::hstore(pairs_in(a.array(0))?.into_iter().map(Ok))),
    lenient("hstore(text[], text[]) -> hstore", of_two_lists),
    strict("->(hstore, text) -> text", |a| Ok(value_of(a, &a.values[1]))),
    strict("->(hstore, text[]) -> text[]", values_of),
    strict("||(hstore, hstore) -> hstore", |a| a.call("||(jsonb, jsonb)", a.values)),
    strict("?(hstore, text) -> bool", exists),
    strict("exist(hstore, text) -> bool", exists),
    strict("defined(hstore, text) -> bool", |a| ok(!value_of(a, &a.values[1]).is_null())),
    strict("?|(hstore, text[]) -> bool", |a| a.call("?|(jsonb, text[])", a.values)),
    strict("?&(hstore, text[]) -> bool", |a| a.call("?&(jsonb, text[])", a.values)),
    strict("@>(hstore, hstore) -> bool", |a| a.call("@>(jsonb, jsonb)", a.values)),
    strict("<@(hstore, hstore) -> bool", |a| a.call("<@(jsonb, jsonb)", a.values)),
    strict("-(hstore, text) -> hstore", without_key),
    strict("-(hstore, text[]) -> hstore", without_keys),
    strict("-(hstore, hstore) -> hstore", without_pairs),
    strict("delete(hstore, text) -> hstore", without_key),
    strict("delete(hstore, text[]) -> hstore", without_keys),
    strict("delete(hstore, hstore) -> hstore", without_pairs),
    strict("slice(hstore, text[]) -> hstore", |a| without_pairs(Args { values: &[a.first(), without_keys(a)?], ..a })),
    strict("akeys(hstore) -> text[]", keys),
    strict("avals(hstore) -> text[]", values),
    strict("rows of skeys(hstore) -> text[]", keys),
    strict("rows of svals(hstore) -> text[]", values),
    strict("rows of each(hstore) -> text[]", |a| collect(pairs(a).map(|pair| Value::Record(pair.into())))),
    strict("hstore_to_array(hstore) -> text[]", |a| collect(pairs(a).flatten())),
    strict("hstore_to_matrix(hstore) -> text[]", |a| collect(pairs(a).map(|pair| Value::Array(pair.into())))),
    strict("hstore_to_json(hstore) -> json", |a| JsonText::into_value(a.json(0).to_string())),
    strict("hstore_to_jsonb(hstore) -> jsonb", |a| Ok(a.first())),
];

fn misshapen(message: &str) -> Error {
    Error::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
}

/// The keys and values of an array that has them by turns, or in two columns.
pub(crate) fn pairs_in(array: &[Value]) -> Result<Vec<(Value, Value)>> {
    match dimensions(array)[..] {
        [length] if length % 2 == 1 => Err(misshapen("array must have even number of elements")),
        [] | [_] | [_, 2] => {
            Ok(flattened(array).as_chunks::<2>().0.iter().cloned().map(Into::into).collect())
        }
        [_, _] => Err(misshapen("array must have two columns")),
        _ => Err(misshapen("wrong number of array subscripts")),
    }
}

/// The same, from an array of each.
pub(super) fn pairs_of(keys: &[Value], values: &[Value]) -> Result<Vec<(Value, Value)>> {
    if is_nested(keys) || is_nested(values) || keys.len() != values.len() {
        return Err(misshapen("arrays must have same bounds"));
    }
    Ok(keys.iter().cloned().zip(values.iter().cloned()).collect())
}

fn of_two_lists(a: Args) -> Result<Value> {
    let Some(keys) = a.values[0].as_array() else { return Ok(Value::Null) };
    let nulls = vec![Value::Null; keys.len()];
    Value::hstore(pairs_of(keys, a.values[1].as_array().unwrap_or(&nulls))?.into_iter().map(Ok))
}

fn pairs(a: Args<'_>) -> impl Iterator<Item = [Value; 2]> {
    a.json(0).members().iter().map(|(key, value)| [Value::Text(key.clone()), value.unquoted()])
}

fn keys(a: Args) -> Result<Value> {
    collect(pairs(a).map(|[key, _]| key))
}

fn values(a: Args) -> Result<Value> {
    collect(pairs(a).map(|[_, value]| value))
}

fn value_of(a: Args, key: &Value) -> Value {
    key.as_str().and_then(|key| a.json(0).member(key)).map(Json::unquoted).into()
}

fn values_of(a: Args) -> Result<Value> {
    let found = collect(flattened(a.array(1)).iter().map(|key| value_of(a, key)))?;
    ok(shaped(found.as_array().unwrap_or_default().to_vec(), &dimensions(a.array(1))))
}

fn exists(a: Args) -> Result<Value> {
    ok(a.json(0).member(a.text(1)).is_some())
}

fn without_key(a: Args) -> Result<Value> {
    a.call("-(jsonb, text)", a.values)
}

fn without_keys(a: Args) -> Result<Value> {
    a.call("-(jsonb, text[])", &[a.first(), weir_types::array::flatten(a.values[1].clone())])
}

fn without_pairs(a: Args) -> Result<Value> {
    let kept =
        a.json(0).members().iter().filter(|(key, value)| a.json(1).member(key) != Some(value));
    ok(Json::Object(kept.cloned().collect()))
}
