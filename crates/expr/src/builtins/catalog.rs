//! What the binder makes functions of the catalog from. None can be called from SQL, and none
//! knows a catalog: the binder passes in what they need of it.

use weir_types::datetime::IntervalModifier;
use weir_types::{Error, Precision, Result, Type, Value, check_size};

use super::{Args, ok};
use crate::cast::map_elements;
use crate::function::{Builtin, lenient, strict, volatile};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("entry for(T, T[], T[]) -> T", |a| ok(entry(&a.values[0], a.array(1), a.array(2)))),
    // These three give the same each time. Being volatile keeps them from other nodes, which lack them in release 0.3.
    volatile("with names(T, T, T[], T[]) -> T", |a| with_names(a.first(), &a.values[1], a.array(2), a.array(3))),
    volatile("types named(T[], T[], T[]) -> regtype[]", types_named),
    volatile("lsn number(text) -> numeric", lsn_number),
    strict("privileges in(text[], T[], T[]) -> T[]", privileges),
    strict("name parts(text) -> text[]", |a| name_parts(a.text(0))),
    strict("numbered elements(T[]) -> T[]", |a| ok(a.array(0).iter().zip(1_i64..).map(|(x, n)| Value::Record([x.clone(), n.into()].into())).collect::<Vec<Value>>())),
    strict("vector subscripts(int2vector, int4) -> int4[]", |a| ok((0..a.array(0).len() as i64).filter(|_| a.int(1) == 1).map(Value::Int).collect::<Vec<_>>())),
    strict("type named(text) -> regtype", type_named),
    lenient("type name(oid, int4) -> text", |a| ok(a.maybe_int(0).map(|oid| type_name(oid, a.maybe_int(1))).transpose()?)),
    strict("size name(int8) -> text", |a| ok(pretty_size(a.int(0)))),
    strict("size name(numeric) -> text", pretty_numeric_size),
];

/// A `pg_lsn`, of which Weir holds only the text, as a count of bytes.
fn lsn_number(a: Args) -> Result<Value> {
    let Some(text) = a.values[0].as_str() else { return Ok(Value::Null) };
    Value::parse_text(&Type::Numeric(None), &crate::parse_lsn(text)?.to_string())
}

/// The answer that goes with `key`, which is sought among the sorted `keys`.
fn entry(key: &Value, keys: &[Value], answers: &[Value]) -> Option<Value> {
    answers.get(keys.binary_search(key).ok()?).cloned()
}

/// `value`, with names for the oids in it. Its `shape` has the same fields, and in place of each oid that of its type.
fn with_names(value: Value, shape: &Value, oids: &[Value], names: &[Value]) -> Result<Value> {
    match (&value, shape) {
        (Value::Null, _) | (_, Value::Null) => Ok(value),
        (Value::Array(items), _) => map_elements(items, &|it| with_names(it, shape, oids, names)),
        (Value::Record(fields), Value::Record(shapes)) => {
            let fields = fields.iter().zip(shapes.iter());
            let fields = fields.map(|(it, shape)| with_names(it.clone(), shape, oids, names));
            Ok(Value::Record(fields.collect::<Result<_>>()?))
        }
        _ => Ok(entry(&value, oids, names).unwrap_or_else(|| {
            let ty = shape.as_int().and_then(|oid| Type::from_oid(oid as u32));
            value.to_text(&ty.unwrap_or(Type::Oid)).into()
        })),
    }
}

/// The oids of an array of types' names, given the spellings and the oids of those that are not built in.
fn types_named(a: Args) -> Result<Value> {
    let Some(names) = a.values[0].as_array() else { return Ok(Value::Null) };
    map_elements(names, &|name| {
        let Some(text) = name.as_str() else { return Ok(name) };
        let own = entry(&name_parts(text)?, a.array(1), a.array(2));
        own.map_or_else(|| Value::parse_text(&Type::RegType, text), Ok)
    })
}

/// The rows of `aclexplode` for items such as `web=ar/weir`, given what each role's name and each letter stands for.
fn privileges(a: Args) -> Result<Value> {
    let meaning = |list: usize, key: &str| {
        weir_types::fuel::count(a.array(list).len() as u64);
        a.array(list).iter().find_map(|it| match it {
            Value::Record(it) if it[0].as_str() == Some(key) => Some(it[1].clone()),
            _ => None,
        })
    };
    let items = a.array(0).iter().filter_map(|item| {
        let (grantee, rest) = item.as_str()?.split_once('=')?;
        let (letters, grantor) = rest.split_once('/')?;
        Some(([grantor, grantee].map(|name| meaning(1, name).unwrap_or(0.into())), letters))
    });
    super::array::collect(items.flat_map(|([grantor, grantee], letters)| {
        letters.chars().map(move |it| {
            Value::Record(
                [
                    grantor.clone(),
                    grantee.clone(),
                    meaning(2, &it.to_string()).into(),
                    false.into(),
                ]
                .into(),
            )
        })
    }))
}

/// The identifiers in a qualified name, unquoted or folded.
fn name_parts(name: &str) -> Result<Value> {
    let (mut parts, mut part, mut quoted) = (Vec::new(), String::new(), false);
    let mut chars = name.trim_ascii().chars().peekable();
    while let Some(char) = chars.next() {
        match char {
            '"' if quoted && chars.next_if_eq(&'"').is_some() => part.push('"'),
            '"' => quoted = !quoted,
            '.' if !quoted => parts.push(std::mem::take(&mut part).into()),
            _ => part.push(if quoted { char } else { char.to_ascii_lowercase() }),
        }
        check_size(parts.len() * size_of::<Value>())?;
    }
    parts.push(Value::from(part));
    ok(parts)
}

/// `to_regtype`. Drivers ask it about types that may not exist, and expect NULL for those.
fn type_named(a: Args) -> Result<Value> {
    let name = a.text(0);
    let is_one_word = name.starts_with(|c: char| c == '"' || c.is_ascii_alphabetic())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || matches!(c, '_' | '.' | '"'));
    match Type::spelled(name) {
        Ok(ty) => ok(ty.oid()),
        Err(_) if is_one_word => ok(Type::from_name(&name.replace('"', "")).map(|ty| ty.oid())),
        Err(refusal) => Err(refusal),
    }
}

fn pretty_numeric_size(a: Args) -> Result<Value> {
    let bytes = a.numeric(0).to_i64().filter(|_| a.numeric(0).scale() == 0);
    ok(pretty_size(bytes.ok_or_else(|| Error::unsupported("a size that is not a bigint"))?))
}

/// `format_type`.
fn type_name(oid: i64, modifier: Option<i64>) -> Result<String> {
    let Some(ty) = u32::try_from(oid).ok().and_then(Type::from_oid) else {
        // This refuses the types that only PostgreSQL has.
        Value::int(Some(oid), &Type::RegType)?;
        return Ok(if oid == 0 { "-" } else { "???" }.to_owned());
    };
    let size = modifier.and_then(|modifier| u32::try_from(modifier - 4).ok());
    let length = size.filter(|&size| size > 0);
    let name = match (ty.element().unwrap_or(&ty), modifier) {
        (Type::Varchar(_), _) => Type::Varchar(length).to_string(),
        (Type::Bit(_), Some(..0)) => "\"bit\"".to_owned(),
        (bits @ (Type::Bit(_) | Type::Varbit(_)), Some(length @ 0..)) => {
            format!("{bits}({length})")
        }
        (Type::Bpchar(_), Some(..0)) => "bpchar".to_owned(),
        (Type::Bpchar(_), _) => Type::Bpchar(length).to_string(),
        (Type::Numeric(_), _) => {
            // The scale is in the low eleven bits, with its sign.
            let precision = |size: u32| Precision {
                precision: (size >> 16) as u16,
                scale: (size << 5) as i16 >> 5,
            };
            Type::Numeric(size.map(precision)).to_string()
        }
        (time @ (Type::Time | Type::Timestamp | Type::TimestampTz), Some(digits @ 0..)) => {
            time.to_string().replacen(' ', &format!("({digits}) "), 1)
        }
        (Type::Interval, Some(typmod))
            if let Some(of) = IntervalModifier::of_typmod(typmod as i32) =>
        {
            Type::IntervalOf(of).to_string()
        }
        (other, Some(0..)) => {
            return Err(Error::unsupported(format_args!("a modifier of the type {other}")));
        }
        (other, _) => other.to_string(),
    };
    Ok(if ty.element().is_some() { name + "[]" } else { name })
}

/// A size in the largest unit of which there are at least ten.
fn pretty_size(bytes: i64) -> String {
    let rounded = |power: u32| (bytes.unsigned_abs() + (1 << (10 * power) >> 1)) >> (10 * power);
    let power = (0..5).find(|&power| rounded(power) < 10 << 10).unwrap_or(5);
    let unit = ["bytes", "kB", "MB", "GB", "TB", "PB"][power as usize];
    format!("{}{} {unit}", if bytes < 0 { "-" } else { "" }, rounded(power))
}
