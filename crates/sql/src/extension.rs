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

pub(crate) static EXTENSIONS: [Extension; 3] = [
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
];

/// Whether a built-in function may be written with a schema of the user's.
pub(crate) fn has_function(name: &str) -> bool {
    // PostgreSQL has this one in `pg_catalog` and in pgcrypto too.
    name == "gen_random_uuid" || EXTENSIONS.iter().any(|extension| (extension.has)(name))
}
