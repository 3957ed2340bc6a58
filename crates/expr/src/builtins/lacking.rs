//! The overloads that PostgreSQL has, and we do not, of functions and operators that we have.
//!
//! They take part in the choice of an overload, so that a call is refused rather than given to
//! another overload, and is ambiguous where PostgreSQL finds it so.

use crate::function::{Builtin, refused};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    refused("~~(bytea, bytea) -> bool"),
    refused("!~~(bytea, bytea) -> bool"),
    refused("like_escape(bytea, bytea) -> bytea"),
    refused("btrim(bytea, bytea) -> bytea"),
    refused("ltrim(bytea, bytea) -> bytea"),
    refused("rtrim(bytea, bytea) -> bytea"),
    refused("overlay(bytea, bytea, int4, int4?) -> bytea"),
    refused("position(bytea, bytea) -> int4"),
    refused("length(bytea, name) -> int4"),
    refused("array_to_json(T[], bool) -> json"),
    refused("row_to_json(T, bool) -> json"),
    refused("array_fill(T, int4[], int4[]) -> T[]"),
    refused("quote_literal(T[]) -> text"),
    refused("quote_nullable(T[]) -> text"),
    refused("substring(text, text, text) -> text"),
    refused("regexp_count(text, text, int4, text?) -> int4"),
    refused("regexp_substr(text, text, int4, int4?, text?, int4?) -> text"),
    refused("regexp_replace(text, text, text, int4, int4?, text?) -> text"),
    refused("rows of generate_subscripts(T[], int4, bool) -> int4[]"),
    refused("timezone(interval, timestamp) -> timestamptz"),
    refused("timezone(interval, timestamptz) -> timestamp"),
    refused("timezone(interval, time) -> foreign"),
    refused("timezone(text, time) -> foreign"),
    refused("timestamp(date, time) -> timestamp"),
    refused("timestamptz(date, time) -> timestamptz"),
    refused("to_char(interval, text) -> text"),
    // The C library's last digit is often not the nearest, and Rust has its own function.
    refused("cbrt(float8) -> float8"),
    refused("trunc(foreign) -> foreign"),
    refused("?|(foreign, foreign) -> bool"),
    refused("&&(foreign, foreign) -> bool"),
    refused("<@(stringified, foreign) -> bool"),
    refused("@>(foreign, stringified) -> bool"),
];
