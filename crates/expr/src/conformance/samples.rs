//! Values of every type, chosen to sit on the edges of what functions do.

use weir_types::Type;

use crate::Function;
use crate::cast::number_rank;
use crate::function::Slot;

/// The types under test.
#[rustfmt::skip]
pub const TYPES: [&str; 24] = [
    "unknown", "bool", "int2", "int4", "int8", "float4", "float8", "numeric", "text", "varchar", "bpchar", "name",
    "bytea", "uuid", "date", "time", "timestamp", "timestamptz", "interval", "json", "jsonb", "oid", "int4[]", "text[]",
];

/// Valid values of a type, in its text format.
#[rustfmt::skip]
pub fn values(ty: &Type) -> &'static [&'static str] {
    match ty {
        Type::Bool => &["t", "f"],
        Type::Int2 => &["0", "1", "-1", "7", "32767", "-32768"],
        Type::Int4 => &["0", "1", "-1", "2", "3", "-3", "12", "59", "2020", "2147483647", "-2147483648"],
        Type::Int8 => &["0", "-1", "7", "3000000000", "9223372036854775807", "-9223372036854775808"],
        Type::Oid => &["0", "23"],
        Type::Float4 => &["0", "1.5", "-0.1", "16777216", "3e38", "1e-38", "Infinity", "NaN"],
        Type::Float8 => &["0", "1", "2.5", "-0.5", "0.1", "3", "-7", "1234567.891", "1e15", "1e308", "1e-300", "-Infinity", "NaN"],
        Type::Numeric(_) => &[
            "0", "0.00", "1", "1.0", "2", "-3", "2.5", "-0.5", "1.05", "10", "0.0001234", "9999.9999", "12345.678",
            "9223372036854775807", "-123456789012345678901234567890.123456789", "1e-25", "Infinity", "-Infinity", "NaN",
        ],
        Type::Varchar(_) | Type::Bpchar(_) | Type::Name | Type::Unknown => &["", "a", "utf8", "1"],
        Type::Text => &["", "a", "b", "1", " Hello wORLD ", "a,b,,c", "naïve 日本", "it's \\ \"x\"", ","],
        Type::Bytea => &["", "\\x00ff5c41", "abc"],
        Type::Uuid => &["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"],
        Type::Date => &["2020-01-31", "2024-02-29", "1969-12-31", "2021-01-03", "0044-03-15 BC", "infinity", "-infinity"],
        Type::Time => &["00:00", "13:05:09.25", "23:59:59.999999"],
        Type::Timestamp | Type::TimestampTz => &[
            "2020-01-31 13:05:09.123456", "2024-02-29", "1969-12-31 23:59:59.5", "2000-12-31 12:00", "2021-03-14 02:30",
            "2021-11-07 01:30", "0044-03-15 12:00 BC", "infinity", "-infinity",
        ],
        Type::Interval => &[
            "0", "1 day", "24 hours", "1 mon", "15 min", "-1 year 2 mons -3 days 04:05:06.789", "35 days -27:00:01", "1234 years 11 mons",
        ],
        Type::Json => &["null", "1.50", "\"a\"", "[1, \"a\", [2]]", "{\"a\": {\"b\": 1}, \"b\": null}"],
        Type::Jsonb => &[
            "null", "true", "1.50", "\"a\"", "{}", "[1, \"a\", [2, null], {\"a\": null}]", "[1]", "[[2]]", "{\"a\": {\"b\": 1}}",
            "{\"bb\": \"x\\n\\u00e9\", \"a\": {\"b\": 1.0, \"c\": null}, \"1\": [0, 1e2], \"b\": null}",
        ],
        Type::Array(element) if element.is_integer() => &["{}", "{1}", "{3,1,2,1}", "{1,NULL}"],
        Type::Array(_) => &["{}", "{a}", "{a,b}", "{1,-1}", "{2,9}", "{\"a b\",\"\",NULL}"],
        _ => &[],
    }
}

/// Strings for a parameter that is written in a little language of its own.
#[rustfmt::skip]
pub fn words(function: Function, index: usize) -> Option<&'static [&'static str]> {
    let is_number = matches!(function.signature().param(0), Slot::Exactly(ty) if number_rank(ty).is_some());
    let function = function.name();
    let is_regex = function.contains("regexp") || matches!(function, "~" | "!~" | "~*" | "!~*" | "substring");
    Some(match (function, index) {
        ("extract" | "date_part" | "date_trunc", 0) => &[
            "microseconds", "milliseconds", "second", "minute", "HOUR", "day", "week", "month", "quarter", "year", "decade",
            "century", "millennium", "epoch", "dow", "isodow", "doy", "isoyear", "julian", "timezone", "nonsense",
        ],
        ("timezone", 0) | ("date_trunc", 2) | ("make_timestamptz", 6) => &["UTC", "America/New_York", "asia/kolkata", "PST", "utc+3", "Mars"],
        ("to_char", 1) if is_number => &["999", "000", "FM9,999,990.00", "9G999D99", "FM999.99", "$990.0%", "FM09"],
        ("to_char", 1) => &[
            "YYYY-MM-DD HH24:MI:SS.US", "FMDay, FMDDth FMMonth YYYY", "Day Month DY mon HH12:MI am", "IYYY-IW-ID DDD D WW W Q J",
            "YYYY-MM-DD\"T\"HH24:MI:SS.MS\"Z\" BC", "YY TZ OF SSSS", "",
        ],
        ("to_date" | "to_timestamp", 0) => &["2020-01-31 13:05:09", "2020-02-30", "1999/7/4", "x"],
        ("to_date" | "to_timestamp", 1) => &["YYYY-MM-DD HH24:MI:SS", "YYYY-MM-DD"],
        ("encode" | "decode", 1) => &["hex", "base64", "escape", "rot13"],
        ("decode", 0) => &["", "00ff", "YWJj", "a\\\\b\\001"],
        ("convert_to" | "convert_from", 1) => &["UTF8"],
        ("format", 0) => &["%s and %s", "%I.%L 100%%", "%2$s %1$s %s", "%z"],
        ("like_escape" | "similar_to_escape", 0) => &["a#%b\\_", "%(b|d)_.[a%]"],
        ("regexp_replace", 2) => &["", "<\\1|\\&>"],
        ("regexp_replace", 3) | ("regexp_like" | "regexp_match", 2) => &["", "i", "gi"],
        ("regexp_split_to_array" | "rows of regexp_split_to_table", 2) => &["i"],
        (_, 1) if is_regex => &["", ",", "^a", "l+", "(\\w)(\\d)?", "\\s+", "[[:upper:]]", "\\yw", "(", "h.l{2}"],
        ("~~" | "!~~" | "~~*" | "!~~*", 1) => &["", "%", "_", "a%", "%,_", "%l%o%d_", "%\\\\%", "na_ve __", "%_%_"],
        _ => return None,
    })
}

/// Text to be read as every type, most of it wrong for most of them.
#[rustfmt::skip]
pub const INPUTS: &[&str] = &[
    "", " ", "t", "YES", "of", "o", " 42 ", "+7", "-0", "1.", ".5", "1e3", "1e-400", "1e400", "1.5e", "--1", "32768", "2147483648",
    "9223372036854775808", "0.000012345", "0.0001", "-1.5e-5", "100000", "1e6", "1e14", "123456.7", "1234567", "123456789012345678", "1e200000", "nan", "-inf", "infinity", "epoch",
    "2020-01-02", "2020-1-2 3:04", "20200102", "1/2/2020", "2020/01/02", "Jan 2, 2020", "2 January 2020 3:04 pm", "2021-02-29",
    "2020-13-01", "2020-01-02T03:04:05Z", "2020-01-02 03:04:05.1234567+05:30", "2020-01-02 03:04:05-0800", "2020-01-02 +00",
    "2020-07-02 03:04:05 America/Los_Angeles", "2020-01-02 03:04:05 PST", "2020-01-02 24:00:00", "2020-01-02 25:00", "0001-01-01 BC",
    "12345-06-07", "Thu, 02 Jan 2020 03:04:05 GMT", "04:05:06.5", "-1:30", "100:00:00", "1 day", "2 days ago", "1.5 hours",
    "1.5 months", "1.25 years", "-1.5 weeks", "1h30m", "@ 1 minute", "3 4:05:06", "1-2", "P1Y2M3DT4H5M6.5S", "PT36H", "1 fortnight",
    "\\x0aFf", "\\x0", "a\\\\b\\101", "\\9", "A0EEBC999C0B4EF8BB6D6BB9BD380A11", "{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}",
    "{}", "{ 1 , 2 }", "{1,}", "{,}", "{1,null,\"NULL\"}", "{a b , \"c,\\\"d\" ,e\\,f}", "{\"a\"b}", "{1", "[1, 2,]", "[ ]", "01",
    "{\"b\":1,\"aa\":2,\"b\":3}", "\"\\ud83d\\ude00\\t\"", "\"\\x\"", "[-1.0e+2, true]", "nul", "[1] 2",
];

/// The largest and smallest values of a type, where arithmetic on them is most likely to overflow.
#[rustfmt::skip]
pub fn extremes(ty: &Type) -> &'static [&'static str] {
    match ty {
        Type::Int4 => &["1", "2147483647", "-2147483648"],
        Type::Float8 => &["1.7e308", "-1.7e308", "5e-324", "9.3e18", "1", "Infinity", "NaN"],
        Type::Numeric(_) => &["9e131071", "-9e131071", "1e-16383", "5999", "-5999.5", "1.00000000000000000001", "1e22", "-9223372036854775808"],
        Type::Date => &["4714-11-24 BC", "5874897-12-31"],
        Type::Time => &["24:00"],
        Type::Timestamp | Type::TimestampTz => &["4714-11-24 BC", "294247-01-10 04:00:54.775806"],
        Type::Interval => &[
            "2147483647 mons 2147483647 days 9223372036854775807 us", "-2147483648 mons -2147483648 days -9223372036854775808 us", "1 us",
        ],
        Type::Text => &["", "é", "\\", "%9é$", "(é", "FM", "\"é", "9é.9"],
        _ => values(ty),
    }
}
