//! The functions that the binder builds out of others, compared with PostgreSQL on generated
//! arguments. `weir-expr` does the same for those in its tables.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_types::SqlState;

use crate::database::Database;
use crate::oracle::Pair;

/// Runs queries from as many seeds as `WEIR_SEEDS` says. We may refuse a few.
fn compare(query: impl Fn(&mut StdRng) -> String) {
    let count = 60 * std::env::var("WEIR_SEEDS").map_or(7, |count| count.parse().unwrap());
    let (mut pair, mut refused) = (Pair::start(), 0);
    for seed in 0..count {
        let query = query(&mut StdRng::seed_from_u64(seed));
        if pair.weir.run(&query).is_err_and(|error| error.code == SqlState::FEATURE_NOT_SUPPORTED) {
            refused += 1;
        } else {
            pair.compare(&query);
        }
    }
    pair.assert_agreement();
    assert!(refused < count / 4, "{refused} of {count} were refused");
}

fn pick<'a>(rng: &mut StdRng, choices: &'a str) -> &'a str {
    choices.split('|').collect::<Vec<_>>().choose(rng).unwrap()
}

/// Not of floats, where PostgreSQL's last digits depend on the order of the rows.
#[test]
fn spreads() {
    compare(|rng| {
        let name = pick(rng, "stddev|stddev_samp|stddev_pop|variance|var_samp|var_pop");
        let ty = pick(rng, "int2|int4|int8|numeric|numeric");
        let (rows, size) = (rng.random_range(1..6), rng.random_range(0..9));
        let row = |_| match rng.random_range(0..30) {
            0 => format!("(NULL::{ty})"),
            1 if ty == "numeric" => format!("('{}'::numeric)", pick(rng, "NaN|Infinity|-Infinity")),
            _ if ty == "numeric" => {
                format!("({}e{})", rng.random_range(-99..9999), rng.random_range(-size..=size))
            }
            _ => format!("({}::{ty})", rng.random_range(0..30_000) >> (2 * size)),
        };
        format!(
            "SELECT {name}(v) FROM (VALUES {}) t (v)",
            (0..rows).map(row).collect::<Vec<_>>().join(", ")
        )
    });
}

#[test]
fn series() {
    compare(|rng| {
        let args = if rng.random() {
            let near: i64 = *[0, 0, 2_147_483_627, i64::MAX - 20].choose(rng).unwrap();
            let mut bound =
                || format!("({}){}", near + rng.random_range(-20..=20), pick(rng, "|::int8"));
            format!("{}, {}{}", bound(), bound(), pick(rng, "|, 1|, 7|, -3|, 0|, NULL|, 2::int2"))
        } else {
            let mut bound = |types| {
                let (year, month) =
                    (rng.random_range(2019..2021), pick(rng, "01-31|02-28|03-01|12-31"));
                format!("'{year}-{month}'{}", pick(rng, types))
            };
            let (start, stop) = (
                bound("::date|::timestamp|::timestamptz"),
                bound("|::date|::timestamp|::timestamptz"),
            );
            let step = pick(
                rng,
                "1 mon|-1 mon|10 days|1 mon -1 day|1 mon -29 days|1000 hours|-1 year|0|1 day -24 hours",
            );
            format!("{start}, {stop}, '{step}'")
        };
        format!("SELECT * FROM generate_series({args}) WITH ORDINALITY")
    });
}

/// PostgreSQL answers each of these, and we would answer differently.
#[test]
fn what_would_differ_is_refused() {
    let mut weir = Database::default();
    weir.run("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    for sql in [
        "SELECT NULL::t",
        "CREATE TABLE u (id int PRIMARY KEY, t t)",
        "SELECT array_lower('1 2'::int2vector, 1)",
        "SELECT ('1 2'::int2vector::int2[])[0]",
        "SELECT to_date('2020 10', 'IYYY IW')",
        "SELECT to_char(interval '1 day', 'DD')",
        "SELECT regexp_match('abab', 'a.*?b.*')",
        "SELECT to_regtype('float(3)')",
        "SELECT pg_encoding_to_char(8)",
        "SELECT cbrt(97.7)",
    ] {
        let code = weir.run(sql).err().map(|error| error.code);
        assert_eq!(code, Some(SqlState::FEATURE_NOT_SUPPORTED), "{sql}");
    }
}
