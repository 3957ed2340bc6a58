//! Looks for an order of the transactions in which PostgreSQL gives Weir's replies.
//!
//! This is Wing and Gong's search for a linearization, with PostgreSQL as the model. Each *item* has a
//! window of time, and may come next once every item that ended before it began has been placed.
//! Items that change nothing are placed as soon as they fit, which can do no harm. Writers are tried
//! in the order of their replies, and that is nearly always right. Going back means emptying
//! PostgreSQL and running the earlier writers again, so it is rationed.
//!
//! An item is mostly a whole transaction. At `READ COMMITTED` each statement is one, and runs on a connection
//! that stands for its session. So PostgreSQL keeps the locks too: a statement does not fit where it would wait.
//! Before a history is called a failure it is searched again, and a statement may then [start](Role::Wait) at such a place.
//!
//! Weir runs a statement before it locks, so its reply may be that of a place where PostgreSQL would wait. No reply is
//! taken on trust for that: PostgreSQL must give the same there once the holders of the locks have been rolled back.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use anyhow::{Result, ensure};
use itertools::Itertools;

use super::catalog;
use super::oracle::{
    Mismatch, Oracle, WOULD_WAIT, agree, extra_rows, is_left_to_commit, same_error,
};
use super::record::{Transaction, are_linked, is_refused, overlap};
use super::reply::Reply;
use super::script::{BATCH, Kind, is_load, locks_rows};
use super::session::Exchange;
use super::tally::{Failure, Tally, is_ignored};

#[cfg(test)]
mod tests;

/// How often PostgreSQL may be emptied for one history. Most need it once or not at all, but a
/// commit that takes effect long before its reply can take hundreds.
const MAX_RESTARTS: usize = 400;
const DENIED: &str = "42501";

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
    /// The statement at this index failed, for a reason that no lock kept true. The error needs a place of its own.
    LateError(usize),
    /// The statement at this index must be allowed or denied as it was. A change of privileges waits for nobody.
    Privilege(usize),
    /// The statement at this index, at `READ COMMITTED`. Its changes and its locks stay.
    Statement(usize),
    /// The same, for a plain query.
    Query(usize),
    /// That statement reads its rows and then waits for a lock. It may do without this.
    Wait(usize),
}

struct Search<'a> {
    oracle: &'a mut Oracle,
    transactions: &'a [Transaction<'a>],
    ignored: &'a [String],
    /// In the order of their windows' ends.
    items: Vec<Item>,
    /// The lasting items that PostgreSQL has run, in order.
    applied: Vec<usize>,
    restarts: usize,
    /// For each item that has had a mismatch, the one that came latest in its transaction.
    mismatches: BTreeMap<usize, Mismatch>,
    /// For each item, the places at which it would wait for a lock, as the lasting items before it. Each has the verdict
    /// on its reply [without the locks](Self::mismatch_without_locks), once that has been asked for.
    waits: BTreeMap<usize, BTreeMap<Vec<usize>, Option<Option<Mismatch>>>>,
    /// The latest item that was ever the first without a place.
    furthest: usize,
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
    let mut search = Search::new(oracle, transactions, ignored, items(transactions));
    if search.run()? {
        let ends = search.applied.iter().map(|&item| search.items[item].window.end);
        tally.reordered += ends.tuple_windows().filter(|(first, second)| first > second).count();
        return Ok(());
    }
    let mut verdict = Tally::default();
    search.report(&mut verdict)?;
    let (mut items, waits) = (search.items, waits(transactions));
    if !waits.is_empty() {
        // An autocommit statement that is left waiting must be taken up again after each restart.
        let may_wait = |it: &&mut Item| waits.iter().any(|wait| wait.transaction == it.transaction);
        for item in items.iter_mut().filter(may_wait).filter(|it| it.role == Role::Observer) {
            item.role = Role::Writer;
        }
        items.extend(waits);
        items.sort_by_key(|item| item.window.end);
        let mut search = Search::new(oracle, transactions, ignored, items);
        if search.run()? {
            return Ok(());
        }
    }
    tally.add(verdict);
    Ok(())
}

/// An item for each statement at `READ COMMITTED` that may have waited for a transaction, and then succeeded.
fn waits(all: &[Transaction]) -> Vec<Item> {
    let mut items = Vec::new();
    for (index, transaction) in all.iter().enumerate() {
        for (at, it) in transaction.statements.iter().enumerate() {
            let takes_locks = it.kind() == Kind::Write || locks_rows(&it.sql);
            let is_one_message = !it.sql.contains(BATCH) && !it.sql.starts_with("COPY");
            if transaction.is_read_committed
                && (takes_locks && is_one_message && it.reply.code().is_none())
                && all.iter().any(|other| ends_during(other, transaction, it))
            {
                let (role, window) = (Role::Wait(at), it.sent..it.answered);
                items.push(Item { transaction: index, role, window });
            }
        }
    }
    items
}

/// Whether `other` is a block that may have ended while a `statement` of `own` ran.
fn ends_during(other: &Transaction, own: &Transaction, statement: &Exchange) -> bool {
    other.session != own.session
        && other.is_block()
        && other.last().sent < statement.answered
        && statement.sent < other.last().answered
}

fn items(transactions: &[Transaction]) -> Vec<Item> {
    let mut items = Vec::new();
    for (index, transaction) in transactions.iter().enumerate() {
        let mut add = |role, window| items.push(Item { transaction: index, role, window });
        let (life, last) = (transaction.life(), transaction.last());
        if transaction.is_block() && transaction.is_read_committed {
            for (at, it) in transaction.statements.iter().enumerate() {
                let is_free = it.is_plain_query() && !meets_exclusive_lock(it, transactions);
                add(
                    if is_free { Role::Query(at) } else { Role::Statement(at) },
                    it.sent..it.answered,
                );
            }
            continue;
        } else if transaction.is_writer() {
            add(Role::Writer, last.sent..last.answered);
        } else {
            add(Role::Observer, life.clone());
        }
        for (at, statement) in transaction.statements.iter().enumerate() {
            if is_late_error(transactions, transaction, at) {
                add(Role::LateError(at), life.start..statement.answered);
            } else if transaction.outlives_its_privileges(transactions)
                && statement.needs_privileges()
            {
                add(Role::Privilege(at), life.start..statement.answered);
            }
        }
    }
    items.sort_by_key(|item| item.window.end);
    items
}

/// Whether `query` ran beside a statement that its lock on a relation would hold up, if it were placed first.
fn meets_exclusive_lock(query: &Exchange, all: &[Transaction]) -> bool {
    let excludes = |sql: &str| Kind::of(sql) == Kind::Ddl || sql.starts_with("TRUNCATE");
    let time = query.sent..query.answered;
    all.iter().any(|it| overlap(&it.life(), &time) && it.texts().any(excludes))
}

fn is_late_error(all: &[Transaction], transaction: &Transaction, at: usize) -> bool {
    let statement = &transaction.statements[at];
    let Some(code) = statement.reply.code() else { return false };
    if !transaction.is_block() || is_refused(statement) {
        return false;
    } else if statement.kind() == Kind::Commit {
        // New constraints and staged rows are checked against the rows as they are by then.
        let loads = transaction.statements.iter().any(|it| is_load(&it.sql));
        return transaction.has(Kind::Ddl) || loads;
    }
    // A statement that does not bind locks nothing, so a name that it missed may be there by the commit.
    let (is_unbound, life) = (code.starts_with("42") && code != DENIED, transaction.life());
    let migrates =
        |it: &Transaction| it.session != transaction.session && it.migrates_during(&life);
    is_unbound && transaction.undoing(at).is_some() && all.iter().any(migrates)
}

/// Whether `ON CONFLICT DO NOTHING` has left out one of its `VALUES`. Weir does so without waiting for a transaction
/// that is updating the row in its way and leaves it its key, as `docs/transactions.md` says.
fn skips_a_row(ours: &Exchange) -> bool {
    let Reply::Done { count, .. } = ours.reply else { return false };
    ours.sql.contains(" VALUES ")
        && ours.sql.contains(" DO NOTHING")
        && count as usize <= ours.sql.matches("), (").count()
}

/// Why the statement `at` of `transaction` may have its rows from a place where PostgreSQL waits.
fn why_it_need_not_wait(
    transaction: &Transaction,
    at: usize,
    all: &[Transaction],
) -> Option<&'static str> {
    let ours = &transaction.statements[at];
    // A foreign key's action may update rows too.
    let may_update = |other: &Transaction| {
        other.session != transaction.session
            && overlap(&other.life(), &(ours.sent..ours.answered))
            && (other.texts().any(|sql| sql.contains(" SET ")) || are_linked(all))
    };
    if skips_a_row(ours) && all.iter().any(may_update) {
        return Some("DO NOTHING skipped a row where PostgreSQL waits");
    }
    // It read its rows before the holder ended, and got its locks after.
    let has_waited =
        ours.kind() != Kind::Commit && all.iter().any(|it| ends_during(it, transaction, ours));
    has_waited.then_some("a statement gave the rows from before its wait")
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

impl<'a> Search<'a> {
    fn new(
        oracle: &'a mut Oracle,
        transactions: &'a [Transaction<'a>],
        ignored: &'a [String],
        items: Vec<Item>,
    ) -> Self {
        let (applied, restarts, mismatches, waits, furthest) = Default::default();
        Search {
            oracle,
            transactions,
            ignored,
            items,
            applied,
            restarts,
            mismatches,
            waits,
            furthest,
        }
    }

    /// Whether all the items have a place.
    fn run(&mut self) -> Result<bool> {
        self.oracle.reset()?;
        self.extend(&[], vec![false; self.items.len()])
    }

    /// Whether the items that are not yet `placed` can follow the writers in `order`.
    fn extend(&mut self, order: &[usize], mut placed: Vec<bool>) -> Result<bool> {
        let mut tried = placed.clone();
        let is_writer = |search: &Self, item: &usize| {
            matches!(search.items[*item].role, Role::Writer | Role::Statement(_) | Role::Wait(_))
        };
        while let Some(item) =
            self.candidates(&placed).into_iter().find(|i| !tried[*i] && !is_writer(self, i))
        {
            tried[item] = true;
            placed[item] = self.fits(item)?;
        }
        let Some(first) = placed.iter().position(|is_placed| !is_placed) else { return Ok(true) };
        self.furthest = self.furthest.max(first);
        let mut writers = self.candidates(&placed);
        writers.retain(|item| is_writer(self, item));
        for item in writers {
            let mut placed = placed.clone();
            placed[item] = true;
            let Item { transaction, role, .. } = self.items[item];
            let wait = Role::Wait(match role {
                Role::Statement(at) | Role::Wait(at) => at,
                _ => 0,
            });
            let is_its = |it: &Item| (it.transaction, it.role) == (transaction, wait);
            self.items.iter().positions(is_its).for_each(|wait| placed[wait] = true);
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

    /// Tries a writer after those in `order`, and the rest of the search after it.
    fn place_writer(&mut self, item: usize, order: &[usize], placed: &[bool]) -> Result<bool> {
        let longer = [order, &[item]].concat();
        if self.apply(&longer)? {
            return self.extend(&longer, placed.to_vec());
        } else if self.items[item].role != Role::Writer || self.is_left_waiting(item) {
            return Ok(false);
        }
        // If it changed nothing after all, it is as free as a reader.
        let writer = self.items[item].transaction;
        let began = self.transactions[writer].life().start;
        let since = order.iter().position(|&other| self.items[other].window.end > began);
        for at in since.unwrap_or(order.len())..order.len() {
            if self.apply(&order[..at])? && self.changes_nothing(writer)? {
                return Ok(self.apply(order)? && self.extend(order, placed.to_vec())?);
            }
        }
        Ok(false)
    }

    /// Makes PostgreSQL hold the items in `order` and no others. Says whether they gave their replies.
    fn apply(&mut self, order: &[usize]) -> Result<bool> {
        if !order.starts_with(&self.applied) {
            if self.restarts == MAX_RESTARTS {
                return Ok(false);
            }
            self.restarts += 1;
            self.restart()?;
        }
        for &item in &order[self.applied.len()..] {
            if !self.fits(item)? {
                return Ok(false);
            }
            self.applied.push(item);
        }
        Ok(true)
    }

    fn changes_nothing(&mut self, writer: usize) -> Result<bool> {
        let Some(before) = self.oracle.digest()? else { return Ok(false) };
        self.oracle.begin()?;
        let is_idle = self.compare(writer)?.is_none() && self.oracle.digest()? == Some(before);
        self.oracle.end(false)?;
        Ok(is_idle)
    }

    fn is_left_waiting(&self, item: usize) -> bool {
        self.oracle.has_left_waiting(self.transactions[self.items[item].transaction].session)
    }

    /// Runs an item where PostgreSQL is now. One that does not fit leaves no trace there.
    fn fits(&mut self, item: usize) -> Result<bool> {
        let Item { transaction, role, .. } = self.items[item];
        let transaction = &self.transactions[transaction];
        self.oracle.settle()?;
        if let Role::Wait(at) = role {
            return self.oracle.leave_waiting(transaction, at);
        }
        let Some(mut mismatch) = self.mismatch(item)? else { return Ok(true) };
        if mismatch.theirs.code() == Some(WOULD_WAIT) && !self.is_left_waiting(item) {
            let place = self.applied.clone();
            self.waits.entry(item).or_default().entry(place.clone()).or_default();
            // An error leaves no rows and no locks, so the search can go on from one that PostgreSQL has confirmed.
            if transaction.statements[mismatch.at].reply.code().is_some() && role != Role::Writer {
                let other = self.mismatch_without_locks(item, &place)?;
                match (other, role) {
                    _ if !self.apply(&place)? => return Ok(false),
                    (Some(other), _) => mismatch = other,
                    (None, Role::Statement(at)) => {
                        return self.oracle.end_step(transaction, at).map(|()| true);
                    }
                    (None, _) => return Ok(true),
                }
            }
        }
        if self.mismatches.get(&item).is_none_or(|earlier| earlier.at < mismatch.at) {
            self.mismatches.insert(item, mismatch);
        }
        Ok(false)
    }

    /// Runs an item where PostgreSQL is now, and keeps what it does unless its replies differ.
    fn mismatch(&mut self, item: usize) -> Result<Option<Mismatch>> {
        let Item { transaction, role, .. } = self.items[item];
        if let Role::Statement(at) | Role::Query(at) = role {
            return self.oracle.step(&self.transactions[transaction], at);
        } else if self.is_left_waiting(item) {
            return self.oracle.step(&self.transactions[transaction], 0);
        }
        self.oracle.begin()?;
        let mismatch = match role {
            Role::LateError(at) => self.repeat_error(transaction, at)?,
            Role::Privilege(at) => self.repeat_privilege(transaction, at)?,
            _ => self.compare(transaction)?,
        };
        self.oracle.end(role == Role::Writer && mismatch.is_none())?;
        Ok(mismatch)
    }

    /// Runs an item at a `place` where it would wait, but with all other open transactions rolled back. PostgreSQL is
    /// empty afterwards, unless the answer was known.
    fn mismatch_without_locks(&mut self, item: usize, place: &[usize]) -> Result<Option<Mismatch>> {
        if let Some(known) = &self.waits[&item][place] {
            return Ok(known.clone());
        }
        if self.applied != place {
            self.restart()?;
            ensure!(self.apply(place)?, "PostgreSQL did not repeat its replies");
        }
        let session = self.transactions[self.items[item].transaction].session;
        self.oracle.roll_back_all_but(Some(session))?;
        let mismatch = self.mismatch(item)?;
        self.restart()?;
        self.waits.entry(item).or_default().insert(place.to_vec(), Some(mismatch.clone()));
        Ok(mismatch)
    }

    /// Likewise at each place where it would wait, until one gives its replies.
    fn mismatch_at_every_wait(&mut self, item: usize) -> Result<Option<Mismatch>> {
        let mut first = None;
        for place in Vec::from_iter(self.waits[&item].keys().cloned()) {
            let Some(mismatch) = self.mismatch_without_locks(item, &place)? else {
                return Ok(None);
            };
            first.get_or_insert(mismatch);
        }
        Ok(first)
    }

    fn restart(&mut self) -> Result<()> {
        self.applied.clear();
        self.oracle.reset()
    }

    fn compare(&mut self, index: usize) -> Result<Option<Mismatch>> {
        let (all, transaction) = (self.transactions, &self.transactions[index]);
        let (statements, is_trusted) =
            (transaction.statements, transaction.outlives_its_privileges(all));
        if transaction.is_guest() && !is_trusted {
            self.oracle.become_guest()?;
        }
        let is_skipped = |at: usize| {
            is_refused(&statements[at])
                || is_late_error(all, transaction, at)
                || (is_trusted && statements[at].reply.code() == Some(DENIED))
        };
        let accepts = |ours: &Exchange, theirs: &Reply| {
            agree(ours, theirs)
                || (ours.kind() == Kind::Read && is_ignored(self.ignored, &kind_of(ours, theirs)))
        };
        let mismatch = self.oracle.run(transaction, statements.len(), is_skipped, accepts)?;
        Ok(mismatch.filter(|it| {
            transaction.is_committed || !is_left_to_commit(&statements[it.at], &it.theirs)
        }))
    }

    fn repeat_privilege(&mut self, index: usize, at: usize) -> Result<Option<Mismatch>> {
        let ours = &self.transactions[index].statements[at];
        self.oracle.become_guest()?;
        let theirs = self.oracle.ask(&ours.sql)?;
        let is_denied = |reply: &Reply| reply.code() == Some(DENIED);
        let is_same = is_denied(&ours.reply) == is_denied(&theirs) || agree(ours, &theirs);
        Ok((!is_same).then_some(Mismatch { at, theirs }))
    }

    /// Looks for the error of the statement `at` in the transaction so far.
    fn repeat_error(&mut self, index: usize, at: usize) -> Result<Option<Mismatch>> {
        let transaction = &self.transactions[index];
        let (statements, ours) = (transaction.statements, &transaction.statements[at]);
        let succeeds = |_: &Exchange, theirs: &Reply| theirs.code().is_none();
        let has_failed = |other: usize| other < at && statements[other].reply.code().is_some();
        let error = self.oracle.run(transaction, at + 1, has_failed, succeeds)?;
        if error.as_ref().is_some_and(|it| is_left_to_commit(&statements[it.at], &it.theirs)) {
            return Ok(None);
        }
        let theirs = error.map_or(Reply::DONE, |error| error.theirs);
        let is_same =
            ours.reply.code().zip(theirs.code()).is_some_and(|(a, b)| same_error("", a, b));
        Ok((!is_same).then_some(Mismatch { at, theirs }))
    }

    /// Describes the item that the search could not get past.
    fn report(&mut self, tally: &mut Tally) -> Result<()> {
        let mut give_up = |why: &str| {
            *tally.undecided.entry(why.into()).or_default() += 1;
            Ok(())
        };
        let (item, all) = (self.furthest, self.transactions);
        let transaction = &all[self.items[item].transaction];
        let Some(mut mismatch) = self.mismatches.get(&item).cloned() else {
            return give_up("the search gave up");
        };
        if let Reply::Failed { code, message } = &mismatch.theirs
            && matches!(code.as_str(), "0A000" | "55006")
        {
            return give_up(&format!("PostgreSQL {}", message.replace(char::is_numeric, "")));
        }
        if self.waits.contains_key(&item)
            && let Some(why) = why_it_need_not_wait(transaction, mismatch.at, all)
        {
            let Some(other) = self.mismatch_at_every_wait(item)? else { return give_up(why) };
            mismatch = other;
        }
        let Mismatch { at, theirs } = &mismatch;
        let ours = &transaction.statements[*at];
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
        Ok(())
    }
}
