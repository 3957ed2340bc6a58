//! What the sessions sent and got, grouped into transactions.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Instant;

use itertools::Itertools;

use super::oracle::changes_beneath_views;
use super::reply::Reply;
use super::script::{BATCH, BEGIN_READ_COMMITTED, GUEST, Kind, SESSIONS, SET_READ_COMMITTED};
use super::session::{Exchange, Status};

#[derive(Default)]
pub struct Record {
    /// The exchanges of each session, and last those of the audits.
    pub sessions: Vec<Vec<Exchange>>,
    /// When something was being cancelled.
    pub cancels: Vec<Range<Instant>>,
}

/// A block with its `BEGIN` and its end, or a statement alone.
pub struct Transaction<'a> {
    pub session: usize,
    pub statements: &'a [Exchange],
    pub is_committed: bool,
    pub is_read_committed: bool,
}

impl Transaction<'_> {
    pub fn is_block(&self) -> bool {
        self.statements.len() > 1
    }

    pub fn is_guest(&self) -> bool {
        self.session == GUEST
    }

    pub fn is_audit(&self) -> bool {
        self.session == SESSIONS.len()
    }

    pub fn last(&self) -> &Exchange {
        self.statements.last().expect("a transaction has a statement")
    }

    pub fn life(&self) -> Range<Instant> {
        self.statements[0].sent..self.last().answered
    }

    /// Its statements, with each batch taken apart.
    pub fn texts(&self) -> impl Iterator<Item = &str> {
        self.statements.iter().flat_map(|statement| statement.sql.split(BATCH))
    }

    pub fn has(&self, kind: Kind) -> bool {
        self.texts().any(|sql| Kind::of(sql) == kind)
    }

    /// Whether it committed a write or a change of the schema. That may still have changed nothing.
    pub fn is_writer(&self) -> bool {
        self.is_committed && (self.has(Kind::Write) || self.has(Kind::Ddl))
    }

    /// Whether it committed a change of the schema, possibly during `time`.
    pub fn migrates_during(&self, time: &Range<Instant>) -> bool {
        self.is_committed
            && self.has(Kind::Ddl)
            && overlap(&(self.last().sent..self.last().answered), time)
    }

    /// Whether it is a guest's, and privileges were changed while it was open. `all` are the transactions of its history.
    pub fn outlives_its_privileges(&self, all: &[Transaction]) -> bool {
        let grants = |sql: &str| sql.starts_with("GRANT") || sql.starts_with("REVOKE");
        self.is_guest()
            && all.iter().any(|it| it.migrates_during(&self.life()) && it.texts().any(grants))
    }

    /// Whether it may have left any rows written. Only a plain statement's count tells that it has not.
    pub fn may_keep_rows(&self) -> bool {
        let is_counted = |sql: &str| {
            !sql.contains(BATCH) && !sql.starts_with("WITH") && !sql.starts_with("TRUNCATE")
        };
        self.statements.iter().enumerate().any(|(at, statement)| {
            let Reply::Done { count, .. } = statement.reply else { return false };
            statement.sql.split(BATCH).any(|sql| Kind::of(sql) == Kind::Write)
                && (count > 0 || !is_counted(&statement.sql))
                && self.undoing(at).is_none()
        })
    }

    /// The `ROLLBACK TO` that undoes the statement `at`. A block has one savepoint at a time.
    pub fn undoing(&self, at: usize) -> Option<usize> {
        let is_about_savepoint = |s: &Exchange| {
            matches!(s.kind(), Kind::Savepoint | Kind::RollbackTo) && s.reply.code().is_none()
        };
        let next = at + self.statements[at..].iter().position(is_about_savepoint)?;
        (self.statements[next].kind() == Kind::RollbackTo).then_some(next)
    }

    /// The tables and views that it names.
    pub fn relations(&self) -> BTreeSet<&str> {
        self.texts().flat_map(relations_in).collect()
    }

    /// Its session, and the first of its statements that could change anything.
    pub fn summary(&self) -> String {
        let first = self.texts().find(|sql| matches!(Kind::of(sql), Kind::Write | Kind::Ddl));
        format!("{}: {:.70}", SESSIONS[self.session], first.unwrap_or_default())
    }

    /// Its statements up to the one `at`, with Weir's replies.
    pub fn transcript(&self, at: usize) -> String {
        let Some(name) = SESSIONS.get(self.session) else {
            return format!("audit: {}", self.statements[at].sql);
        };
        let line = |s: &Exchange| format!("{name}: {}{}\n     => {}", s.manner, s.sql, s.reply);
        self.statements[..=at].iter().map(line).join("\n")
    }
}

pub fn words(sql: &str) -> impl Iterator<Item = &str> {
    sql.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty())
}

/// The tables and views that a statement names, in order.
fn relations_in(sql: &str) -> impl Iterator<Item = &str> {
    words(sql).filter(|word| word.len() == 2 && word.starts_with(['t', 'v', 'm']))
}

/// Whether a foreign key or a new name could link two tables in the history of `all`.
pub fn are_linked(all: &[Transaction]) -> bool {
    let links = |sql: &str| sql.contains(" REFERENCES ") || sql.contains(" RENAME TO t");
    all.iter().flat_map(Transaction::texts).any(links)
}

pub fn is_view(name: &str) -> bool {
    name.starts_with(['v', 'm'])
}

pub fn overlap(a: &Range<Instant>, b: &Range<Instant>) -> bool {
    a.start <= b.end && b.start <= a.end
}

/// Whether Weir declined to run a statement, which then has no counterpart in PostgreSQL.
pub fn is_refused(exchange: &Exchange) -> bool {
    match exchange.reply.code() {
        Some("40001" | "40P01" | "57014" | "57P03") => true,
        Some("0A000") if exchange.reply.is_outdated() => true,
        // PostgreSQL has errors with this code too, and those are compared.
        Some("0A000") => exchange.reply.to_string().contains(" not supported"),
        Some("2BP01" | "42P17") => exchange.sql.split(BATCH).any(changes_beneath_views),
        _ => false,
    }
}

impl Record {
    pub fn transactions(&self) -> Vec<Transaction<'_>> {
        let mut transactions = Vec::new();
        for (session, exchanges) in self.sessions.iter().enumerate() {
            let (mut status, mut first, mut is_default) = (Status::Idle, 0, false);
            for (at, exchange) in exchanges.iter().enumerate() {
                let is_committed = status != Status::Failed
                    && exchange.kind() != Kind::Rollback
                    && exchange.reply.code().is_none();
                status = status.after(exchange);
                if status == Status::Idle {
                    let statements = &exchanges[first..=at];
                    let is_read_committed = is_default || statements[0].sql == BEGIN_READ_COMMITTED;
                    transactions.push(Transaction {
                        session,
                        statements,
                        is_committed,
                        is_read_committed,
                    });
                    is_default |= is_committed && exchange.sql == SET_READ_COMMITTED;
                    first = at + 1;
                }
            }
        }
        transactions.sort_by_key(|transaction| transaction.life().end);
        transactions
    }
}
