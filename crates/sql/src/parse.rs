//! Text to syntax trees, by PostgreSQL's own parser.
//!
//! A tree that comes out of here is at most 100 nodes deep. The parser checks its own stack, and the
//! decoder of its output refuses anything deeper, so recursing over a tree is always safe.

use std::sync::Arc;

use pg_query::protobuf::TransactionStmtKind;
use pg_query::{NodeEnum, ParserOptions};
use weir_types::{Error, Result, SqlState};

/// A syntax tree takes a few hundred times the memory of its text, so the text is bounded.
const MAX_TEXT_BYTES: usize = 16 << 20;

/// One statement, parsed but not bound. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Parsed {
    pub(crate) node: Option<Arc<NodeEnum>>,
    text: Arc<str>,
}

impl Parsed {
    pub(crate) fn new(node: NodeEnum, text: &str) -> Parsed {
        Parsed { node: Some(Arc::new(node)), text: text.into() }
    }

    /// The statement as the client wrote it.
    pub fn text(&self) -> &str {
        &self.text
    }

    /// Whether it is one of the statements that a failed transaction still accepts.
    pub fn ends_failed_transaction(&self) -> bool {
        use TransactionStmtKind::{TransStmtCommit, TransStmtRollback, TransStmtRollbackTo};
        matches!(
            self.node.as_deref(),
            Some(NodeEnum::TransactionStmt(statement))
                if matches!(statement.kind(), TransStmtCommit | TransStmtRollback | TransStmtRollbackTo)
        )
    }
}

/// Parses any number of statements. `Parsed::default()` stands for none, and binds to `Empty`.
pub fn parse(text: &str) -> Result<Vec<Parsed>> {
    if text.len() > MAX_TEXT_BYTES {
        let message = format!("statement is longer than {} MiB", MAX_TEXT_BYTES >> 20);
        return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            .with_hint("Use parameters or COPY for bulk data."));
    }
    let tree =
        pg_query::parse(&crate::ddl::respell(text), ParserOptions::DEFAULT).map_err(refusal)?;
    let statements = tree.protobuf.stmts.into_iter().filter_map(|raw| {
        let rest = &text[raw.stmt_location as usize..];
        let own = if raw.stmt_len == 0 { rest } else { &rest[..raw.stmt_len as usize] };
        Some(Parsed::new(raw.stmt?.node?, own.trim()))
    });
    Ok(statements.collect())
}

/// The library reports only a message, so the code is recovered from that.
fn refusal(error: pg_query::Error) -> Error {
    match error {
        pg_query::Error::Conversion(_) => Error::new(
            SqlState::CHARACTER_NOT_IN_REPERTOIRE,
            "invalid byte sequence for encoding \"UTF8\": 0x00",
        ),
        pg_query::Error::Parse(message) if message.contains(" at or near ") => {
            Error::new(SqlState::SYNTAX_ERROR, message)
        }
        pg_query::Error::Parse(message) if message.starts_with("stack depth") => too_deep(),
        pg_query::Error::Parse(message) => {
            let unsupported = ["not supported", "not implemented", "not yet implemented"];
            let code = if unsupported.iter().any(|words| message.contains(words)) {
                SqlState::FEATURE_NOT_SUPPORTED
            } else if message.starts_with("invalid byte sequence") {
                SqlState::CHARACTER_NOT_IN_REPERTOIRE
            } else {
                SqlState::SYNTAX_ERROR
            };
            Error::new(code, message)
        }
        _ => too_deep(),
    }
}

fn too_deep() -> Error {
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is nested too deeply")
        .with_hint("Parentheses around groups of terms, joins or UNIONs shorten a long chain.")
}
