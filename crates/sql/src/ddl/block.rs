//! The one form of `DO` that needs no PL/pgSQL to run: a change of the schema, and the errors of it to pass over.
//!
//! ```sql
//! DO $$ BEGIN CREATE TYPE mood AS ENUM ('ok'); EXCEPTION WHEN duplicate_object THEN NULL; END $$
//! ```
//!
//! Migrations write this wherever PostgreSQL has no `IF NOT EXISTS`.

use pg_query::protobuf::{DoStmt, Token};
use weir_types::datetime::Zone;
use weir_types::{Error, Result, SqlState};

use super::Ddl;
use crate::ast::{self, cast};
use crate::viewpoint::Viewpoint;

/// The conditions that the catalog alone decides. Those of rows arise only later, in the migration.
const CONDITIONS: [(&str, SqlState); 11] = [
    ("duplicate_column", SqlState::DUPLICATE_COLUMN),
    ("duplicate_function", SqlState::DUPLICATE_FUNCTION),
    ("duplicate_object", SqlState::DUPLICATE_OBJECT),
    ("duplicate_schema", SqlState::DUPLICATE_SCHEMA),
    ("duplicate_table", SqlState::DUPLICATE_TABLE),
    ("invalid_schema_name", SqlState::INVALID_SCHEMA_NAME),
    ("invalid_table_definition", SqlState::INVALID_TABLE_DEFINITION),
    ("undefined_column", SqlState::UNDEFINED_COLUMN),
    ("undefined_function", SqlState::UNDEFINED_FUNCTION),
    ("undefined_object", SqlState::UNDEFINED_OBJECT),
    ("undefined_table", SqlState::UNDEFINED_TABLE),
];

/// Far more than such a block needs. Its tokens are not counted in the statement's memory.
const MAX_BLOCK_BYTES: usize = 16 << 10;

impl Ddl {
    /// The statement in `block`.
    pub(crate) fn of_block(block: &DoStmt, zone: &Zone, viewpoint: &Viewpoint) -> Result<Ddl> {
        let refusal = || {
            Error::unsupported("PL/pgSQL").with_hint(
                "DO can hold one change of the schema, and EXCEPTION WHEN ... THEN NULL.",
            )
        };
        let mut code = String::new();
        for option in &block.args {
            let option = cast!(option, DefElem);
            match (&*option.defname, ast::option_text(option)?) {
                ("as", text) if text.len() <= MAX_BLOCK_BYTES => code = text,
                ("language", name) if name == "plpgsql" => {}
                _ => return Err(refusal()),
            }
        }
        let (text, tolerated) = take_apart(&code).ok_or_else(refusal)?;
        let parsed = crate::parse(text).ok().and_then(|mut all| all.pop()?.node);
        let ddl = parsed.and_then(|node| Ddl::new(&node, text, zone, viewpoint));
        let is_plain = |ddl: &Ddl| {
            !ddl.is_concurrent()
                && !ddl.is_restore()
                && !ddl.tag.ends_with("DATABASE")
                && ddl.tag != "CREATE TABLE AS"
        };
        Ok(Ddl { tolerated: Some(tolerated), ..ddl.filter(is_plain).ok_or_else(refusal)? })
    }
}

/// The statement in the `code` of a block, and the errors that its handlers pass over.
fn take_apart(code: &str) -> Option<(&str, Vec<SqlState>)> {
    let mut tokens = pg_query::scan_tokens(code).ok()?;
    tokens.retain(|it| !matches!(it.token(), Token::SqlComment | Token::CComment));
    let lowered = code.to_ascii_lowercase();
    let words =
        Vec::from_iter(tokens.iter().map(|it| &lowered[it.start as usize..it.end as usize]));
    let end = words.iter().position(|word| *word == ";").filter(|_| words[0] == "begin")?;
    let (mut rest, mut tolerated) = (&words[end + 1..], Vec::new());
    if let ["exception", handlers @ ..] = rest {
        rest = handlers;
        while let ["when" | "or", name, after @ ..] = rest {
            tolerated.push(CONDITIONS.iter().find(|(known, _)| known == name)?.1);
            rest = match after {
                ["or", ..] => after,
                _ => after.strip_prefix(&["then", "null", ";"])?,
            };
        }
    }
    let text = &code[tokens[1].start as usize..tokens[end].start as usize];
    matches!(rest, ["end"] | ["end", ";"]).then_some((text, tolerated))
}
