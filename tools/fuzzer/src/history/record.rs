//! What the sessions sent and got, grouped into transactions, and the rules for refusals.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Instant;

use itertools::Itertools;

use super::oracle::changes_beneath_views;
use super::reply::Reply;
use super::script::{BATCH, GUEST, Kind, SESSIONS, is_load};
use super::session::{Exchange, Status};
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
const UNSUPPORTED: [&str; 2] =
    ["a statement after a COPY too large for memory", "a change that rewrites a table"];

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

    /// The view or table that its statement `at` did not find, and when the first statement that named it was answered.
    /// It must have written by then, or be writing, and that statement must name it, write or commit.
    pub fn name_missed_by_a_writer(&self, at: usize) -> Option<(&str, Instant)> {
        let (so_far, failed) = (&self.statements[..=at], &self.statements[at]);
        let Reply::Failed { code, message } = &failed.reply else { return None };
        let (_, name, _) = message.split('"').collect_tuple()?;
        let names = |it: &Exchange| relations_in(&it.sql).contains(&name);
        let writes = |it: &Exchange| matches!(it.kind(), Kind::Write | Kind::Ddl);
        let first_use = so_far.iter().find(|it| names(it))?;
        let is_due = names(failed) || writes(failed) || failed.kind() == Kind::Commit;
        (code == "42P01" && is_due && so_far.iter().any(writes))
            .then_some((name, first_use.answered))
    }

    /// Whether it may have dropped or renamed the relation `name`.
    pub fn may_remove(&self, name: &str) -> bool {
        self.lasting_texts().any(|sql| {
            let is_subject = relations_in(sql).next() == Some(name);
            (is_subject && (sql.starts_with("DROP") || sql.contains(" RENAME TO ")))
                || (sql.contains("DROP ") && sql.contains(" CASCADE"))
        })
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
            && self.lasting_texts().any(drops)
    }

    /// Whether it drops, by name, the constraint or the unique index that the error in `reply` names.
    pub fn drops_constraint_of(&self, reply: &Reply) -> bool {
        let Reply::Failed { code, message } = reply else { return false };
        let Some((_, name)) = message.split_once("constraint \"") else { return false };
        let drops = |sql| {
            words(sql).tuple_windows().any(|(verb, kind, dropped)| {
                (verb, name.split('"').next()) == ("DROP", Some(dropped))
                    && matches!(kind, "CONSTRAINT" | "INDEX")
            })
        };
        code.starts_with("23") && self.lasting_texts().any(drops)
    }

    /// Its statements that succeeded and were not rolled back, with each batch taken apart.
    fn lasting_texts(&self) -> impl Iterator<Item = &str> {
        let lasts =
            |(at, s): &(usize, &Exchange)| s.reply.code().is_none() && self.undoing(*at).is_none();
        self.statements.iter().enumerate().filter(lasts).flat_map(|(_, s)| s.sql.split(BATCH))
    }

    /// The views that it replaces or drops by name.
    fn replaced_views(&self) -> impl Iterator<Item = &str> {
        let replaces = |sql: &&str| sql.starts_with("CREATE OR REPLACE") || sql.starts_with("DROP");
        let subjects =
            self.lasting_texts().filter(replaces).filter_map(|sql| relations_in(sql).next());
        subjects.filter(|name| is_view(name))
    }

    /// The tables and columns whose defaults it sets or drops.
    fn changed_defaults(&self) -> impl Iterator<Item = (&str, &str)> {
        self.lasting_texts().flat_map(|sql| {
            let table = relations_in(sql).next().unwrap_or_default();
            words(sql).tuple_windows().filter_map(move |words| match words {
                ("ALTER", column, "SET" | "DROP", "DEFAULT") => Some((table, column)),
                _ => None,
            })
        })
    }

    /// Whether it certainly used a view or a default that `migration` changed.
    pub fn used_what_changed_in(&self, migration: &Transaction) -> bool {
        let omits = |sql: &str, (table, column): (&str, &str)| {
            let starts = [format!("INSERT INTO {table} ("), format!("COPY {table} (")];
            let list = starts.iter().find_map(|start| sql.strip_prefix(start)?.split(')').next());
            list.is_some_and(|list| words(list).all(|listed| listed != column))
        };
        self.lasting_texts().any(|sql| {
            relations_in(sql).any(|name| migration.replaced_views().contains(&name))
                || migration.changed_defaults().any(|default| omits(sql, default))
        })
    }

    /// Whether `migration` had to wait for it: before that was sent, it had written, and had used a view's query or a
    /// default that the migration replaced. `all` are the transactions of its history.
    pub fn was_awaited_by(&self, migration: &Transaction, all: &[Transaction]) -> bool {
        let in_time = self.statements.partition_point(|it| it.answered < migration.last().sent);
        let so_far = Transaction { statements: &self.statements[..in_time], ..*self };
        // A name may then have meant one thing to it, and another to the migration.
        let moves_names = |sql: &str| sql.starts_with("DROP") || sql.contains(" RENAME ");
        let changes_names = |other: &Transaction| {
            other.migrates_during(&self.life())
                && (other.drops_a_column() || other.texts().any(moves_names))
        };
        so_far.lasting_texts().any(|sql| Kind::of(sql) == Kind::Write)
            && so_far.used_what_changed_in(migration)
            && !all.iter().any(changes_names)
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

    /// Whether it commits a change of the schema that it has not rolled back.
    pub fn keeps_ddl(&self) -> bool {
        self.is_committed && self.lasting_texts().any(|sql| Kind::of(sql) == Kind::Ddl)
    }

    /// Whether it may have added a constraint.
    pub fn adds_a_constraint(&self) -> bool {
        self.lasting_texts().any(adds_a_constraint)
    }

    /// Whether the statement `at` is a `COPY` that is staged. `all` are the transactions of its history.
    pub fn is_staged(&self, at: usize, all: &[Transaction]) -> bool {
        let asks = |other: &Transaction| {
            other.session == self.session && other.last().sql == "SET weir.copy = 'staged'"
        };
        let has_changed = |(earlier, s): (usize, &Exchange)| {
            matches!(s.reply, Reply::Done { count, .. }
                if s.kind() == Kind::Ddl || (s.kind() == Kind::Write && count > 0))
                && self.undoing(earlier).is_none_or(|undone| undone > at)
        };
        is_load(&self.statements[at].sql)
            && all.iter().any(asks)
            && !self.statements[..at].iter().enumerate().any(has_changed)
    }

    /// Whether a statement before the one `at` has certainly taken its snapshot.
    pub fn has_snapshot(&self, at: usize) -> bool {
        let uses_data = |s: &Exchange| matches!(s.kind(), Kind::Read | Kind::Write | Kind::Ddl);
        self.statements[..at].iter().any(|s| uses_data(s) && s.reply.code().is_none())
    }

    /// Whether its statements may have relied on something that `migration` changed. Without
    /// `are_linked`, a statement touches only the relations that it names.
    pub fn may_rely_on(&self, migration: &Transaction, are_linked: bool) -> bool {
        let says = |text: &str| self.texts().any(|sql| sql.contains(text));
        let (ours, names) = (BTreeSet::from_iter(self.texts().flat_map(words)), self.relations());
        let has_star = says("SELECT *") || says("RETURNING *") || says(".*") || says(" TO STDOUT");
        let has_view = names.iter().any(|name| is_view(name));
        let inserts = says("INSERT") || says("FROM STDIN");
        let has_keys = says("ON CONFLICT") || says("TRUNCATE");
        let has_actions = are_linked && (says("DELETE") || says("UPDATE"));
        // An error that it got over may have been about any part of the schema.
        let (_, before_end) = self.statements.split_last().expect("it has a statement");
        let has_failed = before_end.iter().any(|s| s.reply.code().is_some());
        let changes = |sql: &str| {
            let subject = relations_in(sql).next().unwrap_or_default();
            let is_used = are_linked || names.contains(subject);
            let is_column = |word: &str| word.starts_with(char::is_lowercase);
            let action = |(verb, name, next, last): (&str, &str, &str, &str)| match verb {
                "RENAME" if name == "TO" => names.contains(subject) || says(next),
                "RENAME" if is_column(name) => {
                    is_used && (has_star || ours.contains(name) || ours.contains(last))
                }
                "ADD" | "DROP" if is_column(name) => is_used && (has_star || ours.contains(name)),
                "ALTER" if last == "DEFAULT" || (next, last) == ("TYPE", "numeric") => is_used,
                _ => false,
            };
            let drops = words(sql).contains(&"DROP");
            // The padding lets the last words of the statement begin a window too.
            words(sql).chain(["", ""]).tuple_windows().any(action)
                // Its new rows would get another time if they came after the column than if they came before.
                || (is_used && inserts && sql.contains(" ADD ") && sql.contains("DEFAULT now()"))
                || (has_view && sql.starts_with("CREATE OR REPLACE"))
                || (has_view && drops && (is_view(subject) || sql.ends_with(" CASCADE")))
                // That may take a key, or the default of a column.
                || (drops && (has_keys || has_actions || sql.starts_with("DROP SEQUENCE")))
                || (sql.contains(" REFERENCES ") && (says("TRUNCATE") || has_actions))
                || (self.is_guest() && sql.starts_with("REVOKE"))
        };
        let mut ddl = migration.lasting_texts().filter(|sql| Kind::of(sql) == Kind::Ddl);
        ddl.any(|sql| has_failed || self.has(Kind::Ddl) || changes(sql))
    }

    /// Whether it may have written to a table that `other` read.
    pub fn may_write_under(&self, other: &Transaction, are_linked: bool) -> bool {
        let writes = self.texts().filter(|sql| Kind::of(sql) == Kind::Write);
        let written = BTreeSet::from_iter(writes.flat_map(relations_in));
        let may_be_written = |name: &str| {
            !written.is_empty() && (are_linked || is_view(name) || written.contains(name))
        };
        let texts = other.texts().collect_vec();
        let reads = |(at, sql): &(usize, &&str)| match Kind::of(sql) {
            Kind::Read | Kind::Write => true,
            // Adding a constraint counts as a read if the constraint does not last.
            Kind::Ddl => {
                let later = &texts[at + 1..];
                let is_undone = |word| matches!(word, "DROP" | "ROLLBACK");
                // A new type makes a column's checks anew, and those do not outlast its next type.
                let is_retyped_again = sql.split_once(" TYPE ").is_some_and(|(column, _)| {
                    later.iter().any(|sql| sql.starts_with(&format!("{column} TYPE ")))
                });
                is_retyped_again
                    || adds_a_constraint(sql)
                        && later.iter().flat_map(|sql| words(sql)).any(is_undone)
            }
            _ => false,
        };
        let read = texts.iter().enumerate().filter(reads).flat_map(|(_, sql)| relations_in(sql));
        read.into_iter().any(may_be_written)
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

fn words(sql: &str) -> impl Iterator<Item = &str> {
    sql.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty())
}

/// The tables and views that a statement names, in order.
fn relations_in(sql: &str) -> impl Iterator<Item = &str> {
    words(sql).filter(|word| word.len() == 2 && word.starts_with(['t', 'v', 'm']))
}

fn adds_a_constraint(sql: &str) -> bool {
    Kind::of(sql) == Kind::Ddl
        && words(sql).any(|word| matches!(word, "CHECK" | "UNIQUE" | "REFERENCES" | "NULL"))
}

/// Whether a foreign key or a new name could link two tables in the history of `all`.
pub fn are_linked(all: &[Transaction]) -> bool {
    let links = |sql: &str| sql.contains(" REFERENCES ") || sql.contains(" RENAME TO t");
    all.iter().flat_map(Transaction::texts).any(links)
}

fn is_view(name: &str) -> bool {
    name.starts_with(['v', 'm'])
}

fn overlap(a: &Range<Instant>, b: &Range<Instant>) -> bool {
    a.start <= b.end && b.start <= a.end
}

/// Whether Weir declined to run a statement, which then has no counterpart in PostgreSQL.
pub fn is_refused(exchange: &Exchange) -> bool {
    match exchange.reply.code() {
        Some("40001" | "57014" | "57P03") => true,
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
                            && others.iter().any(|it| {
                                may_conflict(transaction, it, are_linked(all))
                                    || renews_its_index(transaction, it, all)
                            })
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

/// Whether `other` staged a load into, or truncated, the table of an index that `transaction` drops. That is a conflict
/// over a table, though `DROP INDEX` names none.
fn renews_its_index(transaction: &Transaction, other: &Transaction, all: &[Transaction]) -> bool {
    let is_staged = |sql: &str| {
        let mut same = other.statements.iter().positions(|statement| statement.sql == sql);
        same.any(|at| other.is_staged(at, all))
    };
    let renews = |&sql: &&str| sql.starts_with("TRUNCATE") || is_staged(sql);
    let renewed = BTreeSet::from_iter(other.lasting_texts().filter(renews).flat_map(relations_in));
    // Names are used again, so it is the last index of that name that was made before the drop.
    let table_of = |index: &str| {
        let earlier =
            all.iter().filter(|t| t.is_committed && t.life().start < transaction.life().end);
        let head = format!("INDEX {index} ON ");
        let made = earlier.flat_map(Transaction::lasting_texts).filter(|sql| sql.contains(&head));
        made.last().and_then(|sql| relations_in(sql).next())
    };
    let dropped = transaction.texts().filter(|sql| sql.starts_with("DROP INDEX")).flat_map(words);
    other.is_committed && dropped.filter_map(table_of).any(|table| renewed.contains(table))
}

/// Whether `other`, which ran at the same time, excuses a `40001`. Rows are told apart only by
/// their tables, and not at all where a view, a foreign key or a new name could link two tables.
fn may_conflict(transaction: &Transaction, other: &Transaction, are_linked: bool) -> bool {
    let both_migrate = transaction.has(Kind::Ddl) && other.has(Kind::Ddl);
    let ours = transaction.relations();
    let wrote_nearby = other.has(Kind::Write)
        && (!ours.is_disjoint(&other.relations()) || ours.into_iter().any(is_view) || are_linked);
    other.is_committed && (wrote_nearby || both_migrate)
}
