//! The extensions that can be created. Their functions are built in, so creating one only gives them a schema.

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

pub(crate) static EXTENSIONS: [Extension; 6] = [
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
];

/// The extension that an operator class comes from, if it is not PostgreSQL's own.
pub(crate) fn of_class(class: &str) -> Option<&'static str> {
    class.ends_with("_trgm_ops").then_some("pg_trgm")
}

/// Whether a built-in function may be written with a schema of the user's.
pub(crate) fn has_function(name: &str) -> bool {
    // PostgreSQL has this one in `pg_catalog` and in pgcrypto too.
    name == "gen_random_uuid" || EXTENSIONS.iter().any(|extension| (extension.has)(name))
}
