//! The errors that PostgreSQL cannot be made to repeat. Each needs a cause in the history.

use std::ops::Range;
use std::time::Instant;

use itertools::Itertools;

use super::record::{Record, Transaction, are_linked, is_refused, is_view, overlap, words};
use super::reply::Reply;
use super::script::{Kind, is_load, locks_rows};
use super::session::Exchange;
use super::tally::{Failure, Tally};

/// The refusals with `57P03` that come of waiting too long.
const TIMEOUTS: [&str; 7] = [
    "cannot prove that its data is fresh",
    "is behind the log",
    "cannot reach the log",
    "no replica of a shard is answering",
    "too few replicas of a shard",
    "cannot read the view now",
    "snapshot too old",
];
/// What histories ask that `docs/sql.md` lists as not supported.
const UNSUPPORTED: [&str; 3] = [
    "SET DEFAULT to the default of a domain",
    "a statement after a COPY, UPDATE or DELETE too large for memory",
    "a change that rewrites a table",
];

impl Record {
    /// Counts the outcomes, and fails each refusal that had no cause. `was_starved` says whether the
    /// machine may have failed to keep up with the cluster at some time.
    pub fn check_refusals(
        &self,
        all: &[Transaction],
        was_starved: impl Fn(&Range<Instant>) -> bool,
        tally: &mut Tally,
    ) {
        for transaction in all {
            tally.commits += usize::from(transaction.is_writer());
            tally.read_committed +=
                usize::from(transaction.is_writer() && transaction.is_read_committed);
            tally.migrations += usize::from(transaction.is_committed && transaction.has(Kind::Ddl));
            for (at, statement) in transaction.statements.iter().enumerate() {
                let Reply::Failed { code, message } = &statement.reply else { continue };
                let is_unsupported =
                    code == "0A000" && is_refused(statement) && !statement.reply.is_outdated();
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
                            && !transaction.is_read_committed
                            && others.iter().any(|it| may_conflict(transaction, it, all))
                    }
                    "40P01" => {
                        others.iter().any(|it| may_deadlock((transaction, statement), it, all))
                    }
                    "57014" => {
                        let drops = |t: &&Transaction| t.texts().any(|sql| sql.starts_with("DROP"));
                        others.iter().any(drops)
                            || self.cancels.iter().any(|cancel| overlap(cancel, &time))
                    }
                    "57P03" => TIMEOUTS.iter().any(|it| message.contains(it)) && was_starved(&time),
                    "40003" => was_starved(&time),
                    "0A000" if statement.reply.is_outdated() => {
                        statement.prepared_since.is_some_and(|since| {
                            let time = since.min(time.start)..time.end;
                            all.iter().any(|it| it.has(Kind::Ddl) && overlap(&it.life(), &time))
                        })
                    }
                    "0A000" if is_unsupported => UNSUPPORTED.iter().any(|it| message.contains(it)),
                    _ => true,
                };
                if !has_cause {
                    let kind = format!("{code} without a cause");
                    tally.failures.push(Failure::new(&kind, transaction.transcript(at)));
                }
            }
        }
    }
}

/// Whether `other`, which ran at the same time, is a cause for a `40001`. A migration is none, except for another.
fn may_conflict(transaction: &Transaction, other: &Transaction, all: &[Transaction]) -> bool {
    let both_migrate = transaction.has(Kind::Ddl) && other.has(Kind::Ddl);
    other.is_committed
        && (both_migrate || other.may_keep_rows() && may_meet(transaction, other, all))
}

/// Whether `ours`, a statement of `transaction`, and one of `other` may have been in a cycle of waits that was
/// for `transaction` to break. A migration steps back before any writer, and unless it is a block it tries again.
fn may_deadlock(
    (transaction, ours): (&Transaction, &Exchange),
    other: &Transaction,
    all: &[Transaction],
) -> bool {
    let locks_tables = |sql: &str| {
        Kind::of(sql) == Kind::Ddl
            || is_load(sql)
            || matches!(words(sql).next(), Some("LOCK" | "TRUNCATE"))
    };
    let time = ours.sent..ours.answered;
    let mut waiting = other.statements.iter().filter(|it| overlap(&(it.sent..it.answered), &time));
    if transaction.is_block() && transaction.texts().any(locks_tables) {
        return !other.is_audit() && waiting.next().is_some();
    }
    locks_rows(&ours.sql)
        && waiting.any(|it| locks_rows(&it.sql))
        && may_meet(transaction, other, all)
}

/// Whether `transaction` may have used rows of `other`. Rows are told apart only by their tables, and not at all
/// where a view, a foreign key or a new name could link two tables.
fn may_meet(transaction: &Transaction, other: &Transaction, all: &[Transaction]) -> bool {
    let ours = transaction.relations();
    !ours.is_disjoint(&other.relations()) || ours.into_iter().any(is_view) || are_linked(all)
}
