//! Text to syntax trees, by PostgreSQL's own parser.
//!
//! A tree that comes out of here is no deeper than [`depth`] allows, so recursing over it is safe.

use std::sync::Arc;

use pg_query::protobuf::{RawStmt, SelectStmt, TransactionStmtKind};
use pg_query::{NodeEnum, ParserOptions};
use weir_types::{Error, Result, SqlState};

use crate::position::{self, Origin};
use crate::{ast, bulk, depth, footprint, rescan};

/// One statement, parsed but not bound. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Parsed {
    pub(crate) node: Option<Arc<NodeEnum>>,
    text: Arc<str>,
    /// Its text is empty for a long `INSERT`, whose parts are parsed as texts of their own.
    pub(crate) origin: Origin,
    /// For a long `INSERT`, the rows that are missing from `node`, as `VALUES` statements.
    pub(crate) later_rows: Vec<Arc<str>>,
}

impl Parsed {
    pub(crate) fn new(node: NodeEnum, text: &str) -> Parsed {
        Parsed { node: Some(Arc::new(node)), text: text.into(), ..Parsed::default() }
    }

    /// The statement as the client wrote it.
    pub fn text(&self) -> &str {
        &self.text
    }

    /// Its text, if that is sure to [`parse`] to the same tree. The subject of a `PREPARE`, for one, has the text of the whole.
    pub fn own_text(&self) -> Option<&Arc<str>> {
        Some(&self.origin.text).filter(|text| !text.is_empty())
    }

    /// If it is a query with no clause but its select list, its number of items, and the query with only some of those.
    pub fn as_select_list(&self) -> Option<(usize, impl Fn(std::ops::Range<usize>) -> Parsed)> {
        let Some(NodeEnum::SelectStmt(select)) = self.node.as_deref() else { return None };
        let only = |items: &[pg_query::Node]| pg_query::protobuf::SelectStmt {
            target_list: items.to_vec(),
            op: select.op,
            limit_option: select.limit_option,
            ..Default::default()
        };
        let items = &select.target_list;
        let part = move |range| {
            Parsed::new(NodeEnum::SelectStmt(Box::new(only(&items[range]))), &self.text)
        };
        (only(items) == **select).then_some((items.len(), part))
    }

    /// The same query beneath a limit that it never reaches, which tells the planner that its reader may stop early.
    pub fn stoppable(&self) -> Option<Parsed> {
        let inner @ NodeEnum::SelectStmt(_) = self.node.as_deref()? else { return None };
        let mut outer = query(&format!("SELECT * FROM (SELECT) parts LIMIT {}", i64::MAX)).ok()?;
        let Some(NodeEnum::RangeSubselect(parts)) = &mut outer.from_clause[0].node else {
            return None;
        };
        parts.subquery = Some(Box::new(pg_query::Node { node: Some(inner.clone()) }));
        Some(Parsed::new(NodeEnum::SelectStmt(outer.into()), &self.text))
    }

    /// A query of only those of its subqueries that PostgreSQL never merges into it, since they are `MATERIALIZED` or have a
    /// limit or an offset.
    pub fn fenced_sources(&self) -> Option<Parsed> {
        let Some(NodeEnum::SelectStmt(select)) = self.node.as_deref() else { return None };
        let has_limit = |query: &Option<Box<pg_query::Node>>| matches!(query.as_ref().and_then(|it| it.node.as_ref()), Some(NodeEnum::SelectStmt(it)) if it.limit_count.is_some() || it.limit_offset.is_some());
        let is_fenced = |item: &pg_query::Node| match &item.node {
            Some(NodeEnum::RangeSubselect(it)) => has_limit(&it.subquery),
            Some(NodeEnum::CommonTableExpr(it)) => {
                it.ctematerialized() == pg_query::protobuf::CteMaterialize::Always
                    || has_limit(&it.ctequery)
            }
            _ => false,
        };
        let mut sources = query("SELECT").ok()?;
        (sources.from_clause, sources.with_clause) =
            (select.from_clause.clone(), select.with_clause.clone());
        sources.from_clause.retain(is_fenced);
        sources.with_clause.iter_mut().for_each(|it| it.ctes.retain(is_fenced));
        Some(Parsed::new(NodeEnum::SelectStmt(sources.into()), &self.text))
    }

    /// A query of only `pg_settings`, if that is an item of its `FROM`. PostgreSQL reads all of it before it gives any row.
    pub fn listed_settings(&self) -> Option<Parsed> {
        let Some(NodeEnum::SelectStmt(select)) = self.node.as_deref() else { return None };
        let is_it = |item: &&pg_query::Node| matches!(&item.node, Some(NodeEnum::RangeVar(it)) if it.relname == "pg_settings");
        let mut settings = query("SELECT").ok()?;
        settings.from_clause.push(select.from_clause.iter().find(is_it)?.clone());
        select
            .with_clause
            .is_none()
            .then(|| Parsed::new(NodeEnum::SelectStmt(settings.into()), &self.text))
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
    rescan::check(text)?;
    let has_many_rows = footprint::check(text)?;
    let (shown, hidden) = bulk::hide_rows(text, has_many_rows)?;
    let mut hidden = hidden.into_iter().peekable();
    let (mut bytes_before, mut chars_before) = (0, 0);
    let statements = trees(&crate::ddl::respell(&shown))?.into_iter().filter_map(|raw| {
        let start = raw.stmt_location as usize;
        let end = if raw.stmt_len == 0 { text.len() } else { start + raw.stmt_len as usize };
        // Any other kind of space is a letter to the scanner.
        let own = text[start..end].trim_matches(|it| matches!(it, ' ' | '\t'..='\r'));
        let mut parsed = Parsed::new(raw.stmt?.node?, own);
        while let Some(batch) = hidden.next_if(|batch| batch.start <= end) {
            parsed.later_rows.push(format!("VALUES {}", &text[batch][1..]).into());
        }
        let at = own.as_ptr().addr() - text.as_ptr().addr();
        chars_before += text[std::mem::replace(&mut bytes_before, at)..at].chars().count();
        let text = if parsed.later_rows.is_empty() { parsed.text.clone() } else { Arc::default() };
        parsed.origin = Origin { text, bytes_before, chars_before };
        Some(parsed)
    });
    let statements = Vec::from_iter(statements);
    // No statement of a text may run if a later one is misspelt. Splitting parses, but hands back no tree.
    for batch in statements.iter().flat_map(|parsed| &parsed.later_rows) {
        if pg_query::split_with_parser(batch).is_err() {
            query(batch)?;
        }
    }
    Ok(statements)
}

/// The tree of a text that is known to be one query, of no great length.
pub(crate) fn query(text: &str) -> Result<SelectStmt> {
    let elsewhere = |mut error: Error| {
        error.position = None;
        error
    };
    match trees(text).map_err(elsewhere)?.pop().and_then(|raw| raw.stmt?.node) {
        Some(NodeEnum::SelectStmt(select)) => Ok(*select),
        _ => Err(ast::malformed()),
    }
}

fn trees(text: &str) -> Result<Vec<RawStmt>> {
    let located = |error| {
        let mut error = refusal(error);
        error.position = position::of_syntax_error(text, &error.message);
        if let Some(end) = error.message.find(" at or near ")
            && crate::before_secrets(text).len() < text.len()
        {
            error.message.truncate(end);
        }
        error
    };
    let trees = pg_query::parse(text, ParserOptions::DEFAULT).map_err(located)?.protobuf.stmts;
    if depth::is_excessive(text, &trees) { Err(too_deep()) } else { Ok(trees) }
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
        pg_query::Error::Parse(message)
            if message.starts_with("stack depth") || message.contains("nested too deeply") =>
        {
            too_deep()
        }
        pg_query::Error::Parse(message) => {
            let unsupported = ["not supported", "not implemented", "not yet implemented"];
            let code = if unsupported.iter().any(|words| message.contains(words)) {
                SqlState::FEATURE_NOT_SUPPORTED
            } else if message.starts_with("frame ") {
                SqlState::WINDOWING_ERROR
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

#[test]
fn the_text_of_a_statement_keeps_a_space_that_is_part_of_a_name() {
    let parsed = parse("\x0b DROP TABLE t\u{a0}\n; DROP TABLE t\u{3000}").unwrap();
    assert_eq!(parsed[0].text(), "DROP TABLE t\u{a0}");
    assert_eq!(parsed[1].text(), "DROP TABLE t\u{3000}");
}

#[test]
fn a_syntax_error_among_many_rows_refuses_the_whole_text() {
    for rows in [1000, 10_000] {
        let text = format!("DELETE FROM t; INSERT INTO t VALUES {}(1,,2)", "(1, 2), ".repeat(rows));
        assert_eq!(parse(&text).err().map(|error| error.code), Some(SqlState::SYNTAX_ERROR));
    }
}
