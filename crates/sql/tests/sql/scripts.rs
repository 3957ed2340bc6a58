//! The statements in `answers/`, which hold no expected results: PostgreSQL supplies those.

use crate::oracle::Pair;

pub const SCHEMA: &str = include_str!("answers/schema.sql");

/// The statements of a script. Each ends a line with a semicolon.
pub fn statements(script: &str) -> impl Iterator<Item = &str> {
    script.split(";\n").map(str::trim).filter(|statement| !statement.is_empty())
}

macro_rules! scripts {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            let mut pair = Pair::start();
            pair.always_ordered = stringify!($name) == "sequence";
            let script = include_str!(concat!("answers/", stringify!($name), ".sql"));
            for statement in statements(SCHEMA).chain(statements(script)) {
                pair.compare(statement);
            }
            pair.assert_agreement();
        }
    )*};
}

scripts!(
    select,
    functions,
    joins,
    groups,
    subqueries,
    forum,
    writes,
    parameters,
    errors,
    catalog,
    sequence,
    guards,
    json,
    padding,
    ties,
    definitions
);
