//! What is kept from changing for a moment, so that a transaction that keeps losing can win: the rows that it read,
//! those that its changes to stored tables were derived from, and the definitions of its tables. If it has lost
//! the race for the catalog, so is the whole of that.
//!
//! So are the rows that a commit has read while it waits for a migration, until it has learned that someone wants them,
//! and those of a batch that has written, while it waits for its client.
//!
//! A reservation only ever delays a writer. No verdict rests on one, so they are not in the log and
//! a new leader starts with none. Each yields to those made before it, so no two wait for each other,
//! and none holds up a submission older than itself, so none is put off for ever. A waiting commit's does,
//! since that ends as soon as it has.

use std::{ops::Range, time::Duration};

use weir_cluster::{Command, Precedence, Submission, SubmissionId};
use weir_plan::{Catalog, Edit, Object, ObjectId, Question, Read};
use weir_types::{HashSet, Position, TableId};

use super::history::WINDOW_MICROS;
use super::span::{Span, Token};

const MAX_RESERVATIONS: usize = 256;
/// A commit that waits gets none once there are so many, since it may keep its own for hours.
const MAX_FOR_WAITING: usize = MAX_RESERVATIONS / 2;
/// Nor does a batch that waits for its client once there are so many, which leaves room for those commits.
const MAX_FOR_BATCHES: usize = MAX_FOR_WAITING / 2;
/// A transaction that has read more keys than this reserves their tables.
const MAX_KEYS: usize = 1024;

/// Oldest first.
#[derive(Default)]
pub struct Reservations(Vec<Reservation>);

struct Reservation {
    holder: SubmissionId,
    since: Position,
    /// Times on the wall clock. If that jumps either way, the reservation only ends early.
    valid: Range<i64>,
    rows: Rows,
    facts: Option<Facts>,
    /// Whether no other change of the catalog may be declared.
    has_catalog: bool,
    /// Whether it has held anyone up.
    has_deferred: bool,
    /// Whether it is of a batch that is waiting for its client.
    is_batch: bool,
    /// Whether it is of a commit that is waiting for a migration. That also holds up submissions which seem older,
    /// as those of a worker that lags do.
    is_commit: bool,
}

/// The rows that the holder's changes to stored tables were derived from. It may have no right to those at all, so
/// neither a renewal nor another loss has their writers wait for more than one term.
struct Facts {
    since: Position,
    until: i64,
    rows: Rows,
}

#[derive(Default)]
struct Rows {
    tables: HashSet<TableId>,
    keys: Vec<(TableId, Token)>,
    /// The tables in which no row may give up a unique key. That is all that a foreign key's checks need of them.
    parents: HashSet<TableId>,
    /// The tables of all those, the ones that the holder writes, and the views that it goes by.
    schemas: HashSet<ObjectId>,
}

impl Rows {
    fn of(asker: &Submission, precedence: Precedence, catalog: &Catalog) -> Rows {
        let (mut tables, mut keys) = (HashSet::default(), Vec::new());
        let mut parents = HashSet::default();
        // Writes that long ago are remembered only by their tables.
        let is_long = precedence.duration.as_micros() >= WINDOW_MICROS as u128;
        for read in &asker.reads {
            match read {
                Read::Schema(_) => {}
                Read::Table(table) => drop(tables.insert(*table)),
                Read::Key(index, key) | Read::Presence(index, key) | Read::Range(index, key, _) => {
                    match catalog.index(*index) {
                        Some(index)
                            if key.is_empty() || is_long || asker.reads.len() > MAX_KEYS =>
                        {
                            match read {
                                Read::Presence(..) if !key.is_empty() => {
                                    parents.insert(index.table)
                                }
                                _ => tables.insert(index.table),
                            };
                        }
                        Some(index) => {
                            keys.push((index.table, Token::of_read(read, index.id, key)))
                        }
                        None => {}
                    }
                }
            }
        }
        let mut rows = Rows::new(tables, keys, asker);
        rows.schemas.extend(parents.iter().copied().map(ObjectId::Table));
        Rows { parents, ..rows }
    }

    fn derived_from(asker: &Submission, catalog: &Catalog) -> Rows {
        let (mut tables, mut keys, facts) = (HashSet::default(), Vec::new(), &asker.derived.facts);
        for (question, _) in facts {
            // What the other kinds rest on is among the reads.
            let Question::Row(table, key) = question else { continue };
            match catalog.table(*table) {
                Some(table) if facts.len() > MAX_KEYS => drop(tables.insert(table.id)),
                Some(table) => keys.push((table.id, Token::new(table.primary, key.as_bytes()))),
                None => {}
            }
        }
        Rows::new(tables, keys, asker)
    }

    fn new(tables: HashSet<TableId>, keys: Vec<(TableId, Token)>, asker: &Submission) -> Rows {
        let written = asker.changes.iter().map(|change| change.table);
        let read = tables.iter().chain(keys.iter().map(|(table, _)| table)).copied();
        let views = asker.relations.ids().filter(|id| matches!(id, ObjectId::View(_)));
        Rows {
            schemas: written.chain(read).map(ObjectId::Table).chain(views).collect(),
            tables,
            keys,
            parents: HashSet::default(),
        }
    }

    /// Whether they would be changed by the writes of `span`, or with the relations that are `redefined`.
    fn are_changed_by(&self, span: &Span, redefined: &[ObjectId]) -> bool {
        redefined.iter().any(|relation| self.schemas.contains(relation))
            || span.tables.keys().any(|table| self.tables.contains(table))
            || span.losses.keys().any(|table| self.parents.contains(table))
            || self.keys.iter().any(|&(table, token)| span.written(table, token).is_some())
    }
}

/// The relations that `commands` define anew, or whose rows they replace, or to which they begin to add a constraint.
fn redefined(commands: &[Command]) -> Vec<ObjectId> {
    let mut relations = Vec::new();
    for command in commands {
        let Command::Declare { edits, migration, .. } = command else { continue };
        relations.extend(edits.iter().filter_map(|edit| match edit {
            Edit::Put(object @ (Object::Table(_) | Object::View(_))) => Some(object.id()),
            Edit::Remove(id @ ObjectId::Table(_)) => Some(*id),
            _ => None,
        }));
        let constraints = migration.iter().flat_map(|it| &it.constraints);
        relations.extend(constraints.map(|it| ObjectId::Table(it.table())));
    }
    relations
}

fn writes_of(submission: &Submission, at: Position, catalog: &Catalog, max_tokens: usize) -> Span {
    let mut span = Span::new(at);
    let mut known = [&submission.changes[..], &submission.derived.changes].concat();
    // Commands may create the tables that come with them.
    known.retain(|change| catalog.table(change.table).is_some());
    span.write(&known, (catalog, &[]), max_tokens);
    span
}

fn term(now: i64, duration: Duration) -> Range<i64> {
    now..now + duration.min(Precedence::MAX_TERM).as_micros() as i64
}

impl Reservations {
    pub fn expire(&mut self, now: i64) {
        self.0.retain(|reservation| reservation.valid.contains(&now));
        for reservation in &mut self.0 {
            reservation.facts.take_if(|facts| facts.until <= now);
        }
    }

    /// Reserves what a submission went by, if it was not accepted at `position` and asks for that.
    /// A holder that comes again keeps its place.
    pub fn reserve(&mut self, asker: &Submission, catalog: &Catalog, position: Position, now: i64) {
        let Some(precedence @ Precedence { holder, duration }) = asker.precedence else { return };
        let (valid, rows) = (term(now, duration), Rows::of(asker, precedence, catalog));
        let has_catalog = asker.base().is_some_and(|base| base != catalog.version());
        let facts = precedence.covers_facts().then(|| Facts {
            since: position,
            until: term(now, Precedence::MAX_TERM).end,
            rows: Rows::derived_from(asker, catalog),
        });
        let (since, (has_deferred, is_batch, is_commit)) = (position, Default::default());
        let mut new = Reservation {
            holder,
            since,
            valid,
            rows,
            facts,
            has_catalog,
            has_deferred,
            is_batch,
            is_commit,
        };
        if let Some(old) = self.0.iter_mut().find(|old| old.holder == holder) {
            (new.since, new.is_commit) = (old.since, old.is_commit);
            if asker.is_interim() {
                (new.rows, new.facts) = (std::mem::take(&mut old.rows), old.facts.take());
            } else if let (Some(new), Some(old)) = (&mut new.facts, &old.facts) {
                (new.since, new.until) = (old.since, old.until);
            }
            *old = new;
        } else if self.0.len() < MAX_RESERVATIONS {
            self.0.push(new);
        }
    }

    /// Reserves what a [waiting](Submission::is_waiting) commit has read, or renews that if `waiter` has no reads.
    /// Says whether it may go on waiting.
    pub fn keep(
        &mut self,
        waiter: &Submission,
        catalog: &Catalog,
        position: Position,
        now: i64,
    ) -> bool {
        let Some(precedence @ Precedence { holder, duration }) = waiter.precedence else {
            return false;
        };
        let (valid, is_batch) = (term(now, duration), !waiter.changes.is_empty());
        // Only such a commit asks for a whole term.
        let is_commit = duration >= Precedence::MAX_TERM;
        // It is carried over a change of the definitions.
        let rows = || Rows { schemas: HashSet::default(), ..Rows::of(waiter, precedence, catalog) };
        if let Some(old) = self.0.iter_mut().find(|old| old.holder == holder) {
            (old.valid, old.is_batch, old.is_commit) = (valid, is_batch, is_commit);
            if !waiter.reads.is_empty() {
                (old.rows, old.facts, old.has_catalog) = (rows(), None, false);
            }
            return !old.has_deferred;
        }
        let has_room = self.0.len() < if is_batch { MAX_FOR_BATCHES } else { MAX_FOR_WAITING };
        if has_room && !waiter.reads.is_empty() {
            let (since, rows, (facts, has_catalog, has_deferred)) =
                (position, rows(), Default::default());
            self.0.push(Reservation {
                holder,
                since,
                valid,
                rows,
                facts,
                has_catalog,
                has_deferred,
                is_batch,
                is_commit,
            });
        }
        has_room
    }

    /// Sends a batch to the back of the line if it has come to write what a later one keeps, whose client may have
    /// been told of that. One that has held anyone up keeps its place, since it may be the later one that is waiting.
    pub fn requeue(
        &mut self,
        submission: &Submission,
        position: Position,
        catalog: &Catalog,
        max_tokens: usize,
    ) {
        let Some(Precedence { holder, .. }) = submission.precedence else { return };
        let may_yield = |it: &Reservation| it.holder == holder && it.is_batch && !it.has_deferred;
        let Some(at) = self.0.iter().position(may_yield) else { return };
        let span = writes_of(submission, position, catalog, max_tokens);
        if self.0[at + 1..].iter().any(|it| it.is_batch && it.rows.are_changed_by(&span, &[])) {
            self.0[at].since = position;
            self.0[at..].rotate_left(1);
        }
    }

    /// Ends the reservation of a submission that has been accepted, unless its commit is yet to come.
    pub fn settle(&mut self, accepted: &Submission, now: i64) {
        let Some(Precedence { holder, duration }) = accepted.precedence else { return };
        let Some(at) = self.0.iter().position(|other| other.holder == holder) else { return };
        if accepted.is_interim() {
            self.0[at].valid = term(now, duration);
            // Other changes need not wait for the backfill of a migration that has been declared.
            self.0[at].has_catalog &= accepted.commands.is_empty();
        } else {
            self.0.remove(at);
        }
    }

    /// Whether a submission that was first sent after `born` would change what is reserved for another.
    pub fn obstruct(
        &mut self,
        submission: &Submission,
        born: Position,
        catalog: &Catalog,
        max_tokens: usize,
    ) -> bool {
        let holder = submission.precedence.map(|precedence| precedence.holder);
        let earlier = self.0.iter_mut().take_while(|other| Some(other.holder) != holder);
        let mut ahead = earlier.filter(|other| other.since <= born || other.is_commit).peekable();
        // All windows share the time, so nothing may hold up a move of it.
        if ahead.peek().is_none() || submission.derived.time.is_move() {
            return false;
        }
        let (declares, redefined) = (submission.base().is_some(), redefined(&submission.commands));
        let span = writes_of(submission, born, catalog, max_tokens);
        let mut is_deferred = false;
        for Reservation { rows, facts, has_catalog, has_deferred, .. } in ahead {
            let facts = facts.iter().filter(|facts| facts.since <= born).map(|facts| &facts.rows);
            let defers = (declares && *has_catalog)
                || facts.chain([&*rows]).any(|rows| rows.are_changed_by(&span, &redefined));
            *has_deferred |= defers;
            is_deferred |= defers;
        }
        is_deferred
    }
}
