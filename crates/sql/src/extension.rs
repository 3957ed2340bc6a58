//! The extensions that can be created. Their functions and types are built in, so creating one only gives them a schema.

use weir_types::Type;

/// What `pg_extension` says of one.
pub(crate) struct Extension {
    pub oid: u32,
    pub name: &'static str,
    pub version: &'static str,
    pub comment: &'static str,
    /// Whether a function is one of its own.
    pub has: fn(&str) -> bool,
}

/// The one that every database has, as in PostgreSQL. Weir runs nothing in its language.
pub(crate) const PLPGSQL: &str = "plpgsql";

/// A dump takes an extension with a low oid to be built in. These are above any that a catalog hands out.
const FIRST_OID: u32 = 3 << 29;

pub(crate) static EXTENSIONS: [Extension; 9] = [
    Extension {
        oid: 13500,
        name: PLPGSQL,
        version: "1.0",
        comment: "PL/pgSQL procedural language",
        has: |_| false,
    },
    Extension {
        oid: FIRST_OID,
        name: "pgcrypto",
        version: "1.3",
        comment: "cryptographic functions",
        has: |name| matches!(name, "crypt" | "digest" | "hmac" | "gen_salt" | "gen_random_bytes"),
    },
    Extension {
        oid: FIRST_OID + 1,
        name: "uuid-ossp",
        version: "1.1",
        comment: "generate universally unique identifiers (UUIDs)",
        has: |name| {
            ["uuid_generate_", "uuid_ns_", "uuid_nil"].iter().any(|it| name.starts_with(it))
        },
    },
    Extension {
        oid: FIRST_OID + 2,
        name: "pg_trgm",
        version: "1.6",
        comment: "text similarity measurement and index searching based on trigrams",
        has: |name| name == "similarity",
    },
    Extension {
        oid: FIRST_OID + 3,
        name: "btree_gin",
        version: "1.3",
        comment: "support for indexing common datatypes in GIN",
        has: |_| false,
    },
    Extension {
        oid: FIRST_OID + 4,
        name: "btree_gist",
        version: "1.7",
        comment: "support for indexing common datatypes in GiST",
        has: |_| false,
    },
    Extension {
        oid: FIRST_OID + 5,
        name: "citext",
        version: "1.6",
        comment: "data type for case-insensitive character strings",
        has: |name| name == "citext",
    },
    Extension {
        oid: FIRST_OID + 6,
        name: "hstore",
        version: "1.8",
        comment: "data type for storing sets of (key, value) pairs",
        has: |name| {
            name.starts_with("hstore_to_")
                || "hstore akeys avals skeys svals each exist defined delete slice"
                    .split(' ')
                    .any(|it| it == name)
        },
    },
    Extension {
        oid: FIRST_OID + 7,
        name: "pg_stat_statements",
        version: "1.10",
        comment: "track planning and execution statistics of all SQL statements executed",
        has: |name| name == "pg_stat_statements_reset",
    },
];

/// The extension that an operator class comes from, if it is not PostgreSQL's own.
pub(crate) fn of_class(class: &str) -> Option<&'static str> {
    class
        .ends_with("_trgm_ops")
        .then_some("pg_trgm")
        .or(class.starts_with("citext_").then_some("citext"))
}

/// Whether a built-in function may be written with a schema of the user's.
pub(crate) fn has_function(name: &str) -> bool {
    // PostgreSQL has this one in `pg_catalog` and in pgcrypto too.
    name == "gen_random_uuid" || EXTENSIONS.iter().any(|extension| (extension.has)(name))
}

/// Whether an extension may have its own version of one of PostgreSQL's functions or operators.
pub(crate) fn overloads(name: &str) -> bool {
    !name.starts_with(|c: char| c.is_alphanumeric() || c == '_')
        || matches!(name, "max" | "min" | "strpos" | "replace" | "split_part" | "translate")
        || name
            .strip_prefix("regexp_")
            .is_some_and(|it| ["match", "replace", "split_"].iter().any(|own| it.starts_with(own)))
}

/// The extension whose version of a function or an operator takes these `operands`.
pub(crate) fn of_overload<'t>(
    name: &str,
    operands: impl Iterator<Item = &'t Type>,
) -> Option<&'static str> {
    let types = Vec::from_iter(operands.map(Type::base));
    let extension = types.iter().find_map(Type::extension).filter(|_| overloads(name))?;
    let is_own =
        |ty: &Type| *ty == Type::Unknown || (ty.extension().is_some() && ty.element().is_none());
    let applies = match extension {
        "citext" if name == "||" => false,
        "citext" if name.contains('~') => is_own(&types[0]),
        "citext" => types.iter().take(2).all(is_own),
        _ => is_own(&types[0]),
    };
    applies.then_some(extension)
}
