//! Values of every type that a column can have: an ordinary one first, and then those at its edges.

#[rustfmt::skip]
pub const SAMPLES: [(&str, &[&str]); 20] = [
    ("bool", &["t", "f"]),
    ("int2", &["2", "-32768", "32767"]),
    ("int4", &["2", "0", "-1", "2147483647", "-2147483648"]),
    ("int8", &["2", "9223372036854775807", "-9223372036854775808"]),
    ("oid", &["23", "4294967295"]),
    ("float4", &["1.5", "3e38", "NaN"]),
    ("float8", &["2.5", "1.7e308", "5e-324", "-Infinity"]),
    ("numeric", &["12.50", "-123456789012345678901234567890.123456789", "9e999", "1e-999", "NaN"]),
    ("text", &["a,b c", "", "naïve 日本", "%_\\", "(a|b)*\\d{2}", "%2$s %I", "month", "Asia/Kolkata", "FM9,990.00", "YYYY-MM-DD HH24:MI:SS.US TZ"]),
    ("varchar", &["ab"]),
    ("bpchar", &["ab "]),
    ("name", &["ab"]),
    ("bytea", &["\\x00ff5c", "a\\101"]),
    ("uuid", &["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"]),
    ("date", &["2024-02-29", "4714-11-24 BC", "5874897-12-31", "infinity"]),
    ("time", &["13:05:09.25", "24:00:00"]),
    ("timestamp", &["2020-01-31 13:05:09.123456", "4714-11-24 BC", "294246-12-31 23:59:59", "-infinity"]),
    ("timestamptz", &["2021-03-14 02:30 America/New_York", "Jan 2, 2020 3:04 pm +05:30", "infinity"]),
    ("interval", &["1 mon 2 days 03:04:05", "P1Y2M3DT4H5M6.5S", "178000000 years", "-2147483648 days", "2562047788 hours", "0"]),
    ("jsonb", &["{\"a\": [1.5e2, null, \"\\u00e9\"], \"b\": {}}", "[[1]]", "\"a\""]),
];

/// The name of every type, with arrays of each, and its values as text.
pub fn typed() -> Vec<(String, Vec<String>)> {
    let json = ("json", SAMPLES[SAMPLES.len() - 1].1);
    let with_array = |(name, values): (&str, &[&str])| {
        let quoted = values[0].replace('\\', "\\\\").replace('"', "\\\"");
        let arrays = vec![format!("{{\"{quoted}\",NULL}}"), "{}".into()];
        let values = values.iter().map(|value| value.to_string()).collect();
        [(name.to_owned(), values), (format!("{name}[]"), arrays)]
    };
    SAMPLES.into_iter().chain([json]).flat_map(with_array).collect()
}

/// An ordinary value of the type with this name, as an expression.
pub fn literal(name: &str) -> Option<String> {
    let (_, values) = typed().into_iter().find(|(other, _)| other == name)?;
    Some(format!("'{}'::{name}", values[0]))
}
