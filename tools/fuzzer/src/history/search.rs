//! Looks for an order of the transactions in which PostgreSQL gives Weir's replies.
//!
//! This is Wing and Gong's search for a linearization, with PostgreSQL as the model. Each *item* has a
//! window of time, and may come next once every item that ended before it began has been placed.
//! Items that change nothing are placed as soon as they fit, which can do no harm. Writers are tried
//! in the order of their replies, and that is nearly always right. Going back means emptying
//! PostgreSQL and running the earlier writers again, so it is rationed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use anyhow::Result;
use itertools::Itertools;

use super::catalog;
use super::oracle::{Mismatch, Oracle, agree, extra_rows, is_left_to_commit, same_error};
use super::record::{Transaction, are_linked, is_refused};
use super::reply::Reply;
use super::script::{Kind, SESSIONS, is_load};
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
    /// The items that PostgreSQL may be unable to run in their place, each with the reason. Mostly that
    /// is because it cannot bind a statement to one schema and run it under another.
    excused: BTreeMap<usize, &'static str>,
}

/// What came of running some writers in order.
enum Outcome {
    Fits,
    /// This transaction got another reply.
    Differs(usize, Mismatch),
    OutOfRestarts,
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
        excused: BTreeMap::new(),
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
            if is_late_error(transactions, transaction, at) {
                add(Role::LateError(at), life.start..statement.answered);
            }
        }
    }
    items.sort_by_key(|item| item.window.end);
    items
}

fn is_late_error(all: &[Transaction], transaction: &Transaction, at: usize) -> bool {
    let statement = &transaction.statements[at];
    let Some(code) = statement.reply.code() else { return false };
    let is_commit = statement.kind() == Kind::Commit;
    let is_copy = |other: &Exchange| is_load(&other.sql);
    // A lone `COPY` keeps the names that it began with, and meets the constraints added since.
    let is_carried = transaction.is_block() || (is_copy(statement) && code.starts_with("23"));
    // Only a staged `COPY` finds out before the commit that a column of its snapshot is gone.
    let is_too_early = code == "42703"
        && !is_commit
        && transaction.has_snapshot(at)
        && !transaction.is_staged(at, all);
    if !is_carried || is_too_early || is_refused(statement) || code == "25P02" {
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
        // At the end, or else before a migration that it was carried over. One with DDL is only if it wrote rows.
        let is_carried = !transactions[writer].keeps_ddl() || transactions[writer].may_keep_rows();
        let carried = order
            .iter()
            .positions(|&other| transactions[other].migrates_during(&life) && is_carried);
        let mut fits = false;
        // How the writer itself differed in the place after the one being tried.
        let mut later: Option<Mismatch> = None;
        let mut is_excusable = true;
        for at in [order.len()].into_iter().chain(carried.rev()) {
            let longer = [&order[..at], &[writer], &order[at..]].concat();
            let needed = later.take();
            match self.apply(&longer, item)? {
                Outcome::Fits => {
                    fits = true;
                    if self.extend(&longer, placed.to_vec())? {
                        return Ok(true);
                    }
                    // What a later write read need not show in its reply, but only in its rows.
                    for &reader in order[at..].iter().skip(1).filter(|_| is_excusable) {
                        if transactions[reader].has(Kind::Write) {
                            self.excuse_by_reader(item, order[at], reader);
                        }
                    }
                }
                Outcome::Differs(who, mismatch) if who == writer => later = Some(mismatch),
                // It changes what the migration itself read. If it also cannot follow that, Weir must
                // refuse it, whatever else was committed.
                Outcome::Differs(who, _) if order.get(at) == Some(&who) => {
                    if let Some(mismatch) = needed {
                        if self.broke_only_for_a_while(writer, who, &mismatch) {
                            self.excused
                                .insert(item, "a new constraint was checked only at COMMIT");
                        }
                        is_excusable = false;
                    }
                }
                // It fits before the migration, but changes what a later transaction read.
                Outcome::Differs(reader, _) if is_excusable && order[at..].contains(&reader) => {
                    self.excuse_by_reader(item, order[at], reader);
                }
                Outcome::Differs(..) | Outcome::OutOfRestarts => {}
            }
        }
        // If it changed nothing after all, it is as free as a reader.
        let since = order.iter().position(|&other| transactions[other].life().end > life.start);
        for at in since.filter(|_| !fits).map_or(0..0, |since| since..order.len()) {
            if self.fits(&order[..at], item)? && self.changes_nothing(writer)? {
                return Ok(self.fits(order, item)? && self.extend(order, placed.to_vec())?);
            }
        }
        Ok(false)
    }

    /// Excuses a writer that may have relied on what `migration` changed, if a later `reader` may have
    /// read its rows. There is no excuse if the migration had to wait for it, or if the reader changed what it relied on as well.
    fn excuse_by_reader(&mut self, item: usize, migration: usize, reader: usize) {
        let all = self.transactions;
        let (writer, are_linked) = (&all[self.items[item].transaction], are_linked(all));
        if writer.may_rely_on(&all[migration], are_linked)
            && writer.may_write_under(&all[reader], are_linked)
            && !writer.used_what_changed_in(&all[reader])
            && !writer.was_awaited_by(&all[migration], all)
        {
            let why = "one transaction changed a writer's schema, and another read its rows";
            self.excused.insert(item, why);
        }
    }

    /// Whether the `mismatch` of a writer is a constraint of `migration`, broken by a statement whose
    /// rows the writer went on to change or to roll back.
    fn broke_only_for_a_while(&self, writer: usize, migration: usize, mismatch: &Mismatch) -> bool {
        let (writer, at) = (&self.transactions[writer], mismatch.at);
        let writes_again = writer.statements[at + 1..].iter().any(|s| s.kind() == Kind::Write);
        mismatch.theirs.code().is_some_and(|code| same_error("", "23000", code))
            && self.transactions[migration].adds_a_constraint()
            && (writes_again || writer.undoing(at).is_some())
    }

    fn fits(&mut self, order: &[usize], item: usize) -> Result<bool> {
        Ok(matches!(self.apply(order, item)?, Outcome::Fits))
    }

    /// Makes PostgreSQL hold the writers in `order` and no others, for the sake of `item`.
    fn apply(&mut self, order: &[usize], item: usize) -> Result<Outcome> {
        if !order.starts_with(&self.applied) {
            if self.restarts == MAX_RESTARTS {
                return Ok(Outcome::OutOfRestarts);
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
                    self.remember(item, mismatch.clone());
                }
                return Ok(Outcome::Differs(writer, mismatch));
            }
            self.applied.push(writer);
        }
        Ok(Outcome::Fits)
    }

    /// Why an excused item may be what the search could not get past. Once an audit has found the
    /// tables right after an item, it excuses nothing more.
    fn excuse(&self) -> Option<&'static str> {
        let is_audit = |item: &&Item| {
            let transaction = &self.transactions[item.transaction];
            transaction.session == SESSIONS.len() && transaction.is_block()
        };
        let audited = self.items[..self.furthest].iter().rfind(is_audit).map(|it| it.window.start);
        let is_recent = |window: &Range<Instant>| {
            audited.is_none_or(|audited| audited < window.end)
                && window.start <= self.items[self.furthest].window.end
        };
        self.excused.iter().find(|(item, _)| is_recent(&self.items[**item].window)).map(|it| *it.1)
    }

    fn remember(&mut self, item: usize, mismatch: Mismatch) {
        // The item may fit later by chance, and then the search fails at some other item.
        if mismatch.theirs.code() == Some("55006") {
            self.excused
                .insert(item, "PostgreSQL cannot alter a table with pending trigger events");
        }
        let all = self.transactions;
        let transaction = &all[self.items[item].transaction];
        let ours = &transaction.statements[mismatch.at];
        let time = transaction.life().start..ours.answered;
        if ours.reply.code().is_none()
            && transaction.has_snapshot(mismatch.at)
            && transaction.is_staged(mismatch.at, all)
            && all
                .iter()
                .any(|it| it.migrates_during(&time) && it.drops_constraint_of(&mismatch.theirs))
        {
            self.excused
                .insert(item, "a staged COPY was not held to a constraint that had been dropped");
        }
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
        let is_skipped = |at| is_refused(&statements[at]) || is_late_error(all, transaction, at);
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
        if transaction.has_snapshot(at)
            && transaction.is_staged(at, all)
            && all.iter().any(is_dropper)
        {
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
        if let Some((name, first_use)) = transaction.name_missed_by_a_writer(at)
            && let Some(&last) = self.applied.iter().rfind(|&&it| all[it].may_remove(name))
            && all[last].migrates_during(&(time.start..first_use))
            && !self.oracle.has_relation(name)?
        {
            // Its block's earlier statements may not be possible once the name has gone, so PostgreSQL cannot run them.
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
        if let Some(why) = self.excuse() {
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
