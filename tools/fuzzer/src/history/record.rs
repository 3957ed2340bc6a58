//! What the sessions sent and got, grouped into transactions, and the rules for refusals.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Instant;

use itertools::Itertools;

use super::connection::Reply;
use super::oracle::changes_beneath_views;
use super::script::{BATCH, GUEST, Kind, SESSIONS};
use super::session::{Exchange, Status};
use super::tally::{Failure, Tally};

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
}

impl Transaction<'_> {
    pub fn is_block(&self) -> bool {
        self.statements.len() > 1
    }

    pub fn is_guest(&self) -> bool {
        self.session == GUEST
    }

    pub fn last(&self) -> &Exchange {
        self.statements.last().expect("a transaction has a statement")
    }

    pub fn life(&self) -> Range<Instant> {
        self.statements[0].sent..self.last().answered
    }

    /// Its statements, with each batch taken apart.
    fn texts(&self) -> impl Iterator<Item = &str> {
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

    pub fn drops_a_table(&self) -> bool {
        self.texts().any(|sql| sql.starts_with("DROP TABLE"))
    }

    pub fn drops_a_column(&self) -> bool {
        let is_column = |word: &str| word.starts_with(char::is_lowercase);
        self.texts().filter_map(|sql| sql.split_once(" DROP ")).any(|(_, rest)| is_column(rest))
    }

    /// Whether it drops a column that `copy` lists, and `copy` failed with the error that names it.
    pub fn drops_column_missed_by(&self, copy: &Exchange) -> bool {
        let Reply::Failed { code, message } = &copy.reply else { return false };
        let Some((_, column, _, table, _)) = message.split('"').collect_tuple() else {
            return false;
        };
        let words = |sql: &'_ str| sql.split([' ', ',', '(', ')']).map(str::to_owned).collect_vec();
        let drops = |sql: &str| {
            sql.starts_with(&format!("ALTER TABLE {table} "))
                && words(sql).windows(2).any(|pair| pair == ["DROP", column])
        };
        code == "42703"
            && copy.sql.starts_with(&format!("COPY {table} "))
            && words(&copy.sql).iter().any(|word| word == column)
            && self.texts().any(drops)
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
    fn relations(&self) -> BTreeSet<&str> {
        let words =
            self.statements.iter().flat_map(|s| s.sql.split(|c: char| !c.is_alphanumeric()));
        words.filter(|word| word.len() == 2 && word.starts_with(['t', 'v', 'm'])).collect()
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
        let line = |s: &Exchange| format!("{name}: {}\n     => {}", s.sql, s.reply);
        self.statements[..=at].iter().map(line).join("\n")
    }
}

fn overlap(a: &Range<Instant>, b: &Range<Instant>) -> bool {
    a.start <= b.end && b.start <= a.end
}

/// Whether Weir declined to run a statement, which then has no counterpart in PostgreSQL.
pub fn is_refused(exchange: &Exchange) -> bool {
    match exchange.reply.code() {
        Some("40001" | "57014" | "57P03") => true,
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
            let (mut status, mut first) = (Status::Idle, 0);
            for (at, exchange) in exchanges.iter().enumerate() {
                let is_committed = status != Status::Failed
                    && exchange.kind() != Kind::Rollback
                    && exchange.reply.code().is_none();
                status = status.after(exchange);
                if status == Status::Idle {
                    let statements = &exchanges[first..=at];
                    transactions.push(Transaction { session, statements, is_committed });
                    first = at + 1;
                }
            }
        }
        transactions.sort_by_key(|transaction| transaction.life().end);
        transactions
    }

    /// Counts the outcomes, and fails each `40001` and `57014` that had no cause.
    pub fn check_refusals(&self, all: &[Transaction], tally: &mut Tally) {
        for transaction in all.iter().filter(|t| t.session < SESSIONS.len()) {
            tally.commits += usize::from(transaction.is_writer());
            tally.migrations += usize::from(transaction.is_committed && transaction.has(Kind::Ddl));
            for (at, statement) in transaction.statements.iter().enumerate() {
                let Reply::Failed { code, message } = &statement.reply else { continue };
                let is_unsupported = code == "0A000" && is_refused(statement);
                let (counts, key) = match is_unsupported {
                    true => (&mut tally.refusals, message),
                    false => (&mut tally.errors, code),
                };
                *counts.entry(key.clone()).or_default() += 1;
                let time = transaction.life().start..statement.answered;
                let others = all.iter().filter(|other| {
                    other.session != transaction.session && overlap(&other.life(), &time)
                });
                let others = others.collect_vec();
                let has_cause = match code.as_str() {
                    "40001" => {
                        transaction.is_block()
                            && others.iter().any(|other| self.may_conflict(transaction, other))
                    }
                    "57014" => {
                        let drops = |t: &&Transaction| t.texts().any(|sql| sql.starts_with("DROP"));
                        others.iter().any(drops)
                            || self.cancels.iter().any(|cancel| overlap(cancel, &time))
                    }
                    _ => true,
                };
                if !has_cause {
                    let kind = format!("{code} without a cause");
                    tally.failures.push(Failure::new(&kind, transaction.transcript(at)));
                }
            }
        }
    }

    /// Whether `other`, which ran at the same time, excuses a `40001`. Rows are told apart only by
    /// their tables, and not at all where a view, a foreign key or a new name could link two tables.
    fn may_conflict(&self, transaction: &Transaction, other: &Transaction) -> bool {
        if transaction.has(Kind::Ddl) && other.has(Kind::Ddl) {
            return true;
        }
        let links = |s: &Exchange| s.sql.contains(" REFERENCES ") || s.sql.contains(" RENAME TO t");
        let ours = transaction.relations();
        other.is_committed
            && other.has(Kind::Write)
            && (!ours.is_disjoint(&other.relations())
                || ours.iter().any(|name| !name.starts_with('t'))
                || self.sessions.iter().flatten().any(links))
    }
}
