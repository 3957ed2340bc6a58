//! A backup is text, so whatever an expression can make must read back from its text.

use weir_types::{Type, Value};

use crate::database::Database;

/// The value of `expr` reads back as it prints. Returns whether it has one.
fn reads_back(expr: &str) -> bool {
    let Ok((outcome, _)) = Database::default().run(&format!("SELECT {expr}")) else { return false };
    let ty = Type::from_oid(outcome.columns[0].1).unwrap();
    let text = outcome.rows[0][0].as_deref().unwrap();
    let value =
        Value::parse_text(&ty, text).unwrap_or_else(|e| panic!("{expr}: {:.200}", e.message));
    assert!(value.to_text(&ty) == text, "{expr} reads back as another value");
    true
}

#[test]
fn values_at_their_limits_read_back() {
    let deep = "(repeat('[', 127) || repeat(']', 127))";
    for expr in [
        &*format!("json_build_array({deep}::json)"),
        &format!("jsonb_build_array({deep}::jsonb)"),
        "date '4714-11-25 BC' - 1",
        "date '5874897-12-30' + 1",
        "date '4714-11-24 BC'::timestamp",
        "date '4714-11-24 BC'::timestamptz",
        "timestamp '294246-12-31 23:59:59.999998' + interval '1 microsecond'",
        "time '24:00'",
        "interval '2147483647 months' + interval '2147483647 days'",
        "interval '-2147483647 months -2147483647 days' - interval '1 month 1 day'",
        "interval '2562047788 hours' + interval '54.775807 seconds'",
        "interval '-2562047788 hours' - interval '54.775807 seconds'",
        "1e131071 * 9",
        "1e-16383 + 1e131071",
        "1e-8000 * 1e-8000 * 1e-8000",
        "'5e-324'::float8",
        "'1e-45'::float4",
        "'1.7976931348623157e308'::float8",
        "'-0'::float8",
        "'3.4028235e38'::float4",
        "-9223372036854775807 - 1",
        "4294967295::oid",
        "ARRAY['', 'NULL', NULL, ' a', '\"\\', '{', E'\\x0b', E'a\\x0c']",
        "ARRAY['a'::char(3)]",
        "ARRAY[' [1] '::json]",
        "pg_typeof(now())",
        "pg_typeof(ARRAY['a'::varchar])",
        "pg_typeof('a'::\"char\")",
        "to_jsonb(E'\\x01\\x7f'::text)",
    ] {
        assert!(reads_back(expr), "{expr} has no value");
    }
}

#[test]
fn values_past_their_limits_are_refused_or_read_back() {
    let deep = "(repeat('[', 128) || repeat(']', 128))::json";
    for expr in [
        &*format!("json_build_array({deep})"),
        &format!("json_build_object('a', {deep})"),
        &format!("to_json(ARRAY[{deep}])"),
        &format!("json_agg({deep})"),
        &format!("row_to_json(r) FROM (SELECT {deep}) r"),
        "jsonb_agg(1e-16383) FROM generate_series(1, 4200)",
        "ARRAY[repeat('a', 34000000), repeat('b', 34000000)]",
        "interval '-2562047788 hours' - interval '54.775808 seconds'",
        "date '4714-11-24 BC' - 1",
        "date '5874897-12-31' + 1",
        "timestamp '4714-11-24 BC' - interval '1 microsecond'",
        "date_trunc('millennium', timestamp '4714-11-24 BC')",
        "date_trunc('week', timestamp '4714-11-24 BC')",
        "timestamp '4714-11-24 BC' AT TIME ZONE 'Asia/Tokyo'",
        "timestamp '294247-01-10 04:00:54.775806'::timestamp(0)",
        "to_timestamp(-1e12)",
        "make_date(-5000, 1, 1)",
        "round(1e131071 * 9.9, -131072)",
        "1e131071 * 9 + 1e131071",
    ] {
        reads_back(expr);
    }
}
