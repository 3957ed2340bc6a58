//! The types, each with so few values that joins match and groups have ties.

use crate::dice::Dice;

/// A type, by its name in SQL.
pub type Type = &'static str;

pub const INT: Type = "int";
pub const BOOL: Type = "bool";

#[rustfmt::skip]
const VALUES: &[(Type, &[&str])] = &[
    (INT, &["0", "1", "1", "2", "2", "3", "-1"]),
    (BOOL, &["t", "f"]),
    ("int2", &["0", "1", "2", "-3"]),
    ("int8", &["0", "1", "2", "5000000000"]),
    ("float4", &["0", "1", "2.5", "-0.25"]),
    ("float8", &["0", "1", "2", "-1.5", "0.125", "NaN"]),
    ("numeric", &["0.00", "1.00", "2.00", "1.50", "-0.75", "12345678901234567890.10"]),
    ("text", &["", "a", "a", "B", "ab", "1", "é %"]),
    ("varchar", &["", "a", "b", "ab "]),
    ("bytea", &["", "\\x00", "\\x0001", "\\xff"]),
    ("uuid", &["00000000-0000-0000-0000-000000000000", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "ffffffff-0000-4000-8000-000000000001"]),
    ("date", &["1969-12-31", "2020-01-31", "2020-02-29", "2200-01-01"]),
    ("timestamp", &["2020-01-31 00:00:00", "2020-02-29 12:30:00.25", "1969-12-31 23:59:59"]),
    ("timestamptz", &["2020-01-31 00:00+00", "2020-01-31 02:00+02", "1999-12-31 23:59:59.5-08", "2200-01-01 00:00+00"]),
    ("interval", &["0", "1 day", "7.001 seconds", "-2 days", "3 days 1.003 seconds"]),
    ("jsonb", &["null", "1", "\"a\"", "[]", "[1, 2]", "{}", "{\"a\": 1, \"b\": [true]}", "{\"a\": {\"b\": null}}"]),
    ("inet", &["10.0.0.1", "10.0.0.1/8", "10.0.0.0/8", "9.0.0.1", "::1"]),
    ("mood", &["sad", "ok", "ok", "happy"]),
    ("int[]", &["{}", "{1}", "{1,2}", "{2,NULL,2}"]),
    ("text[]", &["{}", "{a}", "{a,\"b c\"}", "{NULL}"]),
];

/// Those of an extended schema. No `citext` is in lower case, which is all that its key has.
#[rustfmt::skip]
const FURTHER_VALUES: &[(Type, &[&str])] = &[
    ("citext", &["Ab", "Ab", "aC", "B", "É %"]),
    ("int4range", &["empty", "[1,3)", "[1,2]", "(,2)", "[3,)"]),
    ("numrange", &["empty", "[1.50,2.00)", "(1.50,2.00]", "[2.00,)"]),
    ("varbit", &["", "0", "1", "10"]),
];

/// Makes the enum `mood`, whose order is neither that of the alphabet nor that of its labels' ages.
pub const CREATE_ENUM: [&str; 2] =
    ["CREATE TYPE mood AS ENUM ('sad', 'happy')", "ALTER TYPE mood ADD VALUE 'ok' BEFORE 'happy'"];

/// A column of a table or a view, or anything else that an expression may mention.
#[derive(Clone)]
pub struct Column {
    pub name: String,
    pub ty: Type,
}

pub fn all() -> impl Iterator<Item = Type> {
    usual().chain(further())
}

pub fn usual() -> impl Iterator<Item = Type> {
    VALUES.iter().map(|(ty, _)| *ty)
}

pub fn further() -> impl Iterator<Item = Type> {
    FURTHER_VALUES.iter().map(|(ty, _)| *ty)
}

/// A value of `ty`, which may be NULL.
pub fn literal(dice: &Dice, ty: Type) -> String {
    let (_, values) =
        VALUES.iter().chain(FURTHER_VALUES).find(|(name, _)| *name == ty).expect("a known type");
    quote((!dice.gives_null(7)).then(|| dice.pick(values)), ty)
}

pub fn quote(text: Option<&str>, ty: Type) -> String {
    match text {
        Some(text) => format!("'{}'::{ty}", text.replace('\'', "''")),
        None => format!("NULL::{ty}"),
    }
}
