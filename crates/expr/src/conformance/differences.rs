//! Where we knowingly answer otherwise than PostgreSQL 15. `docs/functions.md` explains each.

/// Regular expressions for an expression, for our answer and for PostgreSQL's.
#[rustfmt::skip]
const KNOWN: &[[&str; 3]] = &[
    // A call that is wrong, or too vague to resolve, is refused with another code or is resolved.
    ["", "^42...$", "^42...$"],
    [r"\(NULL\)|NULL::time without|(greatest|least).*json", "NULL$", "^42...$"],
    // Input that is wrong in two ways.
    [r#"^"array_position".*NULL.*NULL"#, "^22004$", "NULL$"],
    [r"^\('[^']*'\)::(smallint|date|time|interval)", "^22...$", "^22...$"],
    // PostgreSQL reads some odd times and intervals that we do not, and the other way about.
    [r"^\('[^']*'\)::time without", "^time", "^22007$"],
    [r"^\('(123456.7|100000)'\)::time without|^\('(.9|.1,?.?)'\)::interval", "^22007$", ""],
    // Overloads that we lack.
    [r"bytea|quote_.*\[\]|(timezone|isfinite|to_char).*(interval|time without)", "^42883$", "NULL$"],
    [r"^\(NULL\) \+ \(NULL::time without|^nullif.*date", "NULL$", "NULL$"],
    ["^array_agg.*\\[\\]", "^0A000$", ""],
    [r"to_char.*(Infinity|NaN)", "^0A000$", ""],
    // Of equal values, which one is kept.
    ["^(min|max).*(numeric|interval)", "^(numeric: [01]|interval: 1 day)$", r"^(numeric: [01]\.0+|interval: 24:00:00)$"],
    // `character` values of no one length cannot be told apart.
    ["bpchar", "^0A000$", ""],
    // PostgreSQL wraps around, overflows on the way, or computes with an infinity as a number.
    [r"'-\d+'::\w+\)::oid", "^22003$", ""],
    [r#"^"(make_interval|right|overlay)".*'-?214748364"#, "", ""],
    [r#"^"make_interval".*1e(15|308)"#, "^22008$", ""],
    [r#"^"to_char".*1e"#, r"#\.#", r"#\.$"],
    [r#"^"to_char".*'-0\.5'::double"#, "0$", "-0+$"],
    ["^avg.*1e308", "^double", "^22003$"],
    [r#"^"(age|timezone|extract|date_part|date_trunc)".*infinity"#, "^(22008|22023|0A000)$", ""],
    [r#"Infinity.*9223372036854775807|^"log".*Infinity"#, "Infinity$|^22012$", "Infinity$"],
    // Ours is correctly rounded.
    [r#"^"cbrt""#, "^double", "^double"],
];

pub fn is_known(sql: &str, ours: &str, theirs: &str) -> bool {
    static PATTERNS: std::sync::LazyLock<Vec<[regex::Regex; 3]>> = std::sync::LazyLock::new(|| {
        KNOWN
            .iter()
            .map(|patterns| patterns.map(|pattern| regex::Regex::new(pattern).unwrap()))
            .collect()
    });
    PATTERNS.iter().any(|patterns| {
        patterns.iter().zip([sql, ours, theirs]).all(|(pattern, text)| pattern.is_match(text))
    })
}
