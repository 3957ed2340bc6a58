//! Looks for an order of the transactions in which PostgreSQL gives Weir's replies.
//!
//! This is Wing and Gong's search for a linearization, with PostgreSQL as the model. Each *item* has a
//! window of time, and may come next once every item that ended before it began has been placed.
//! Items that change nothing are placed as soon as they fit, which can do no harm. Writers are tried
//! in the order of their replies, and that is nearly always right. Going back means emptying
//! PostgreSQL and running the earlier writers again, so it is rationed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Instant;

use anyhow::Result;
use itertools::Itertools;

use super::catalog;
use super::connection::Reply;
use super::oracle::{Mismatch, Oracle, agree, extra_rows, is_left_to_commit, same_error};
use super::record::{Transaction, is_refused};
use super::script::Kind;
use super::session::Exchange;
use super::tally::{Failure, Tally, is_ignored};

/// How often PostgreSQL may be emptied for one history. Most need it once or not at all, but a
/// commit that takes effect long before its reply can take hundreds.
const MAX_RESTARTS: usize = 400;

struct Item {
    transaction: usize,
    role: Role,
    window: Range<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// It must give its replies, and its changes stay.
    Writer,
    /// It must give its replies, and is rolled back.
    Observer,
    /// The statement at this index failed, maybe for a change later than the transaction's snapshot.
    /// The error needs a place of its own.
    LateError(usize),
}

struct Search<'a> {
    oracle: &'a mut Oracle,
    transactions: &'a [Transaction<'a>],
    ignored: &'a [String],
    /// In the order of their windows' ends.
    items: Vec<Item>,
    /// The writers that PostgreSQL has committed, in order.
    applied: Vec<usize>,
    restarts: usize,
    /// For each item that has had a mismatch, the one that came latest in its transaction.
    mismatches: BTreeMap<usize, Mismatch>,
    /// The latest item that was ever the first without a place.
    furthest: usize,
    /// The writers that used an old schema, and whose rows the migration to the new one had missed.
    /// Those that Weir promises to refuse are left out.
    cyclic: BTreeSet<usize>,
}

/// Adds a failure to `tally` if there is no such order. It goes on past a read whose failure is `ignored`.
pub fn explain(
    oracle: &mut Oracle,
    transactions: &[Transaction],
    ignored: &[String],
    tally: &mut Tally,
) -> Result<()> {
    if transactions.iter().any(|transaction| transaction.last().reply.code() == Some("40003")) {
        *tally.undecided.entry("Weir did not know the outcome of a write".into()).or_default() += 1;
        return Ok(());
    }
    oracle.reset()?;
    let items = items(transactions);
    let placed = vec![false; items.len()];
    let (applied, mismatches) = (Vec::new(), BTreeMap::new());
    let mut search = Search {
        oracle,
        transactions,
        ignored,
        items,
        applied,
        restarts: 0,
        mismatches,
        furthest: 0,
        cyclic: BTreeSet::new(),
    };
    if search.extend(&[], placed)? {
        let ends = search.applied.iter().map(|&writer| transactions[writer].life().end);
        tally.reordered += ends.tuple_windows().filter(|(first, second)| first > second).count();
    } else {
        search.report(tally);
    }
    Ok(())
}

fn items(transactions: &[Transaction]) -> Vec<Item> {
    let mut items = Vec::new();
    for (index, transaction) in transactions.iter().enumerate() {
        let mut add = |role, window| items.push(Item { transaction: index, role, window });
        let (life, last) = (transaction.life(), transaction.last());
        if transaction.is_writer() {
            add(Role::Writer, last.sent..last.answered);
        } else {
            add(Role::Observer, life.clone());
        }
        for (at, statement) in transaction.statements.iter().enumerate() {
            if is_late_error(transactions, transaction, statement) {
                add(Role::LateError(at), life.start..statement.answered);
            }
        }
    }
    items.sort_by_key(|item| item.window.end);
    items
}

fn is_late_error(all: &[Transaction], transaction: &Transaction, statement: &Exchange) -> bool {
    let Some(code) = statement.reply.code() else { return false };
    let is_commit = statement.kind() == Kind::Commit;
    let is_copy = |other: &Exchange| other.sql.starts_with("COPY");
    // A lone `COPY` keeps the names that it began with, and meets the constraints added since.
    let is_carried = transaction.is_block() || (is_copy(statement) && code.starts_with("23"));
    if !is_carried || is_refused(statement) || code == "25P02" {
        return false;
    } else if is_commit
        && (transaction.has(Kind::Ddl) || transaction.statements.iter().any(is_copy))
    {
        // New constraints and staged rows are checked against the rows as they are by then.
        return true;
    }
    let time = transaction.life().start..statement.answered;
    all.iter().any(|other| other.migrates_during(&time))
}

/// The kind of the failure, if PostgreSQL replies `theirs`.
fn kind_of(ours: &Exchange, theirs: &Reply) -> String {
    let verb = ours.sql.split(' ').next().unwrap_or_default();
    let outcome = |reply: &Reply| reply.code().unwrap_or("success").to_owned();
    match (outcome(&ours.reply), outcome(theirs)) {
        _ if catalog::COMPARED.contains(&ours.sql.as_str()) => "the catalog differs".into(),
        (ours, theirs) if ours == theirs => format!("{verb} gave other rows"),
        (ours, theirs) => format!("{verb} gave {ours} for {theirs}"),
    }
}

impl Search<'_> {
    /// Whether the items that are not yet `placed` can follow the writers in `order`.
    fn extend(&mut self, order: &[usize], mut placed: Vec<bool>) -> Result<bool> {
        let mut tried = placed.clone();
        let is_writer = |search: &Self, item: &usize| search.items[*item].role == Role::Writer;
        while let Some(item) =
            self.candidates(&placed).into_iter().find(|i| !tried[*i] && !is_writer(self, i))
        {
            tried[item] = true;
            placed[item] = self.observe(item)?;
        }
        let Some(first) = placed.iter().position(|is_placed| !is_placed) else { return Ok(true) };
        self.furthest = self.furthest.max(first);
        let mut writers = self.candidates(&placed);
        writers.retain(|item| is_writer(self, item));
        for item in writers {
            let mut placed = placed.clone();
            placed[item] = true;
            if self.place_writer(item, order, &placed)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The items that may come next.
    fn candidates(&self, placed: &[bool]) -> Vec<usize> {
        let mut left = placed.iter().positions(|is_placed| !is_placed).peekable();
        let Some(&first) = left.peek() else { return Vec::new() };
        left.filter(|&item| self.items[item].window.start <= self.items[first].window.end).collect()
    }

    /// Tries each place that a writer may take in `order`, and the rest of the search after it.
    fn place_writer(&mut self, item: usize, order: &[usize], placed: &[bool]) -> Result<bool> {
        let (writer, transactions) = (self.items[item].transaction, self.transactions);
        let life = transactions[writer].life();
        // At the end, or else before a migration that it was carried over.
        let carried = order.iter().positions(|&other| transactions[other].migrates_during(&life));
        let mut fits = false;
        for at in [order.len()].into_iter().chain(carried.rev()) {
            let longer = [&order[..at], &[writer], &order[at..]].concat();
            if self.apply(&longer, item)? {
                fits = true;
                if self.extend(&longer, placed.to_vec())? {
                    return Ok(true);
                }
            }
        }
        // If it changed nothing after all, it is as free as a reader.
        let since = order.iter().position(|&other| transactions[other].life().end > life.start);
        for at in since.filter(|_| !fits).map_or(0..0, |since| since..order.len()) {
            if self.apply(&order[..at], item)? && self.changes_nothing(writer)? {
                return Ok(self.apply(order, item)? && self.extend(order, placed.to_vec())?);
            }
        }
        Ok(false)
    }

    /// Makes PostgreSQL hold the writers in `order` and no others, for the sake of `item`.
    fn apply(&mut self, order: &[usize], item: usize) -> Result<bool> {
        if !order.starts_with(&self.applied) {
            if self.restarts == MAX_RESTARTS {
                return Ok(false);
            }
            self.restarts += 1;
            self.oracle.reset()?;
            self.applied.clear();
        }
        for &writer in &order[self.applied.len()..] {
            self.oracle.begin()?;
            let mismatch = self.compare(writer)?;
            self.oracle.end(mismatch.is_none())?;
            if let Some(mismatch) = mismatch {
                if writer == self.items[item].transaction {
                    self.remember(item, mismatch);
                } else {
                    let kind = self.transactions[writer].statements[mismatch.at].kind();
                    let has_rows = self.transactions[writer].has(Kind::Write);
                    // DDL is bound by ids, so it also outlasts a new name for what it altered.
                    let is_renamed = matches!(mismatch.theirs.code(), Some("42P01" | "42703"));
                    if (kind == Kind::Read || has_rows || is_renamed)
                        && self.needs_old_schema(item)
                        && (is_renamed || !self.are_rivals(item, writer))
                    {
                        self.cyclic.insert(item);
                    }
                }
                return Ok(false);
            }
            self.applied.push(writer);
        }
        Ok(true)
    }

    /// Whether a writer may have failed to fit at the end of the order only because of a migration.
    fn needs_old_schema(&self, item: usize) -> bool {
        let Some(Mismatch { at, theirs }) = self.mismatches.get(&item) else { return true };
        let ours = &self.transactions[self.items[item].transaction].statements[*at];
        let names_a_view =
            ours.sql.split(' ').any(|word| word.len() == 2 && catalog::is_of(word, "vm"));
        match (&ours.reply, theirs) {
            (Reply::Done { columns, .. }, Reply::Done { columns: new, .. }) => {
                // A name that a subquery's table has lost may be found in the outer one.
                columns != new || names_a_view || ours.sql.contains("(SELECT ")
            }
            _ => true,
        }
    }

    /// Whether Weir should have refused a writer whose rows change what `migration` read. That is
    /// so if the writer used a view or a default which the migration changed.
    fn are_rivals(&self, item: usize, migration: usize) -> bool {
        let all = self.transactions;
        let (writer, migration) = (&all[self.items[item].transaction], &all[migration]);
        // With nothing else to blame, a view that it read must be above one that was replaced.
        let is_sole_cause = migration.only_replaces_views()
            && migration.migrates_during(&writer.life())
            && all.iter().filter(|other| other.migrates_during(&writer.life())).count() == 1;
        // If it has changed the schema itself, that and not its rows may be what the migration missed.
        !writer.has(Kind::Ddl) && (is_sole_cause || writer.used_what_changed_in(migration))
    }

    fn remember(&mut self, item: usize, mismatch: Mismatch) {
        if self.mismatches.get(&item).is_none_or(|earlier| earlier.at < mismatch.at) {
            self.mismatches.insert(item, mismatch);
        }
    }

    fn changes_nothing(&mut self, writer: usize) -> Result<bool> {
        let before = self.oracle.digest()?;
        self.oracle.begin()?;
        let is_idle = self.compare(writer)?.is_none() && self.oracle.digest()? == before;
        self.oracle.end(false)?;
        Ok(is_idle)
    }

    /// Whether an item that changes nothing fits where PostgreSQL is now.
    fn observe(&mut self, item: usize) -> Result<bool> {
        let Item { transaction, role, .. } = self.items[item];
        self.oracle.begin()?;
        let mismatch = match role {
            Role::LateError(at) => self.repeat_error(transaction, at)?,
            _ => self.compare(transaction)?,
        };
        self.oracle.end(false)?;
        let Some(mismatch) = mismatch else { return Ok(true) };
        self.remember(item, mismatch);
        Ok(false)
    }

    fn compare(&mut self, index: usize) -> Result<Option<Mismatch>> {
        let (all, transaction) = (self.transactions, &self.transactions[index]);
        let statements = transaction.statements;
        let is_skipped =
            |at| is_refused(&statements[at]) || is_late_error(all, transaction, &statements[at]);
        let accepts = |ours: &Exchange, theirs: &Reply| {
            agree(ours, theirs)
                || (ours.kind() == Kind::Read && is_ignored(self.ignored, &kind_of(ours, theirs)))
        };
        let mismatch = self.oracle.run(transaction, statements.len(), is_skipped, accepts)?;
        Ok(mismatch.filter(|it| {
            transaction.is_committed || !is_left_to_commit(&statements[it.at], &it.theirs)
        }))
    }

    /// Looks for the error of the statement `at`: in the transaction so far, or else in the
    /// migrations that were made meanwhile, if those run after it.
    fn repeat_error(&mut self, index: usize, at: usize) -> Result<Option<Mismatch>> {
        let (all, transaction) = (self.transactions, &self.transactions[index]);
        let (statements, ours) = (transaction.statements, &transaction.statements[at]);
        let time = transaction.life().start..ours.answered;
        if ours.kind() == Kind::Commit && ours.reply.code() == Some("42703") {
            // A value was written to a column that is gone. One that was only renamed is no excuse.
            let is_excused = all.iter().any(|it| it.migrates_during(&time) && it.drops_a_column());
            return Ok((!is_excused).then_some(Mismatch { at, theirs: Reply::DONE }));
        }
        let is_dropper =
            |it: &Transaction| it.migrates_during(&time) && it.drops_column_missed_by(ours);
        // Its snapshot was taken by a statement after `BEGIN`.
        if at > 1 && all.iter().any(is_dropper) {
            // A staged `COPY` gets that error at once. Its block's earlier statements may not be
            // possible after the migration, so PostgreSQL cannot be asked.
            return Ok(None);
        }
        if ours.reply.code() == Some("42P01")
            && all.iter().any(|it| it.migrates_during(&time) && it.drops_a_table())
        {
            // PostgreSQL would find a new table of the same name.
            return Ok(None);
        }
        let succeeds = |_: &Exchange, theirs: &Reply| theirs.code().is_none();
        let has_failed = |other: usize| other < at && statements[other].reply.code().is_some();
        let mut error = self.oracle.run(transaction, at + 1, has_failed, succeeds)?;
        if error.as_ref().is_some_and(|it| is_left_to_commit(&statements[it.at], &it.theirs)) {
            return Ok(None);
        }
        for (other, migration) in all.iter().enumerate() {
            if error.is_none() && migration.migrates_during(&time) && !self.applied.contains(&other)
            {
                let statements = migration.statements;
                let has_failed = |at: usize| statements[at].reply.code().is_some();
                error = self.oracle.run(migration, statements.len(), has_failed, succeeds)?;
            }
        }
        let theirs = error.map_or(Reply::DONE, |error| error.theirs);
        let is_same =
            ours.reply.code().zip(theirs.code()).is_some_and(|(a, b)| same_error("", a, b));
        Ok((!is_same).then_some(Mismatch { at, theirs }))
    }

    /// Describes the item that the search could not get past.
    fn report(&self, tally: &mut Tally) {
        let transaction = &self.transactions[self.items[self.furthest].transaction];
        let Some(Mismatch { at, theirs }) = self.mismatches.get(&self.furthest) else {
            *tally.undecided.entry("the search gave up".into()).or_default() += 1;
            return;
        };
        let last_writer =
            self.items[..=self.furthest].iter().rposition(|it| it.role == Role::Writer);
        if last_writer.is_some_and(|item| self.cyclic.contains(&item)) {
            let why = "a transaction was carried over a migration that had read its rows";
            *tally.undecided.entry(why.into()).or_default() += 1;
            return;
        }
        let ours = &transaction.statements[*at];
        if let Reply::Failed { code, message } = theirs
            && matches!(code.as_str(), "0A000" | "55006")
        {
            let why = message.replace(char::is_numeric, "");
            *tally.undecided.entry(format!("PostgreSQL {why}")).or_default() += 1;
            return;
        }
        let mut detail = format!(
            "{}\nWeir:       {}\nPostgreSQL: {theirs}",
            transaction.transcript(*at),
            ours.reply
        );
        for (whose, a, b) in [("Weir", &ours.reply, theirs), ("PostgreSQL", theirs, &ours.reply)] {
            if !a.rows().is_empty() && !b.rows().is_empty() {
                detail +=
                    &format!("\nOnly in {whose}: {}", extra_rows(a, b).iter().take(8).join("  "));
            }
        }
        // A race may not recur, and then this is all that there is to go by.
        let mut commits =
            self.transactions.iter().filter(|other| other.is_writer()).map(Transaction::summary);
        detail += &format!("\nCommitted, in the order of the replies:\n  {}", commits.join("\n  "));
        if self.restarts == MAX_RESTARTS {
            detail += "\nThe search did not try every order.";
        }
        tally.failures.push(Failure::new(&kind_of(ours, theirs), detail));
    }
}
