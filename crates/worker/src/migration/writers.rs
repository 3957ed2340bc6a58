//! What this worker's open transactions rely on, so that a migration which would fail one can [wait](super::wait).
//!
//! A transaction says what a statement uses before it runs it. If that makes it matter to a migration that
//! is about to be published, it is stopped at a *gate* for a moment. Those that matter already are never
//! stopped, since the migration waits for them.
//!
//! No commit rests on any of this. One that slips through, as on a worker that was cut off, is refused
//! when it is [carried over](super::carry).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use weir_cluster::{Rival, SubmissionId};
use weir_plan::{Catalog, ObjectId, Premise, is_redefined, renamed_destinations};
use weir_sql::Statement;
use weir_types::TableId;

use crate::statement::Binding;

/// A transaction that could still come to be failed by a change is waited for this long after its last statement.
/// Most only read, and may stay open for hours.
const READER_GRACE: Duration = Duration::from_secs(5);

/// A new column's default is added to each row of a transaction that is carried over. If it is longer
/// than this, it could make that too large for the log.
const MAX_CARRIED_DEFAULT_BYTES: usize = 256;

/// That a new row of `table` gets whatever older rows do, in the columns that are added later.
fn later_columns(table: TableId) -> Premise {
    Premise::Default(table, usize::MAX)
}

/// What some statements rely on.
#[derive(Clone, Default)]
pub(crate) struct Usage {
    pub premises: BTreeSet<Premise>,
    pub written: BTreeSet<TableId>,
    pub changes_schema: bool,
    /// The catalog that the first of them to write was bound to.
    pub written_by: Option<Arc<Catalog>>,
}

impl Usage {
    pub fn of(binding: &Binding) -> Usage {
        let mut usage = Usage { premises: binding.premises.clone(), ..Usage::default() };
        usage.write(&binding.statement);
        usage.written_by = (!usage.written.is_empty()).then(|| binding.catalog.clone());
        usage
    }

    fn write(&mut self, statement: &Statement) {
        match statement {
            Statement::Insert(weir_plan::Insert { table, .. })
            | Statement::CopyIn(weir_plan::CopyIn { table, .. }) => {
                self.written.insert(*table);
                self.premises.insert(later_columns(*table));
            }
            Statement::Update(update) => _ = self.written.insert(update.table),
            Statement::Delete(delete) => _ = self.written.insert(delete.table),
            Statement::Truncate(tables) => self.written.extend(tables),
            Statement::Chain { steps, .. } => steps.iter().for_each(|step| self.write(step)),
            _ => {}
        }
    }

    fn add(&mut self, more: &Usage) {
        self.premises.extend(&more.premises);
        self.written.extend(&more.written);
        self.changes_schema |= more.changes_schema;
        self.written_by = self.written_by.take().or_else(|| more.written_by.clone());
    }

    fn names(&self, table: TableId) -> bool {
        self.premises.contains(&Premise::Name(ObjectId::Table(table)))
    }
}

/// What a migration does that an open transaction cannot be carried over.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Change {
    /// For each table, the premises of the writes that must come first, whatever it has read.
    earlier: BTreeMap<TableId, BTreeSet<Premise>>,
    altered: BTreeSet<Premise>,
    /// The tables that its own transaction has read.
    read: BTreeSet<TableId>,
    /// The relations that a transaction with DDL must not have used.
    redefined: BTreeSet<ObjectId>,
    /// Whether it has a transaction, which others may be waiting for.
    in_transaction: bool,
}

/// What a change would do to a transaction.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Harm {
    None,
    /// It would fail it after one more write to a table that it has named.
    Possible,
    Certain,
}

impl Change {
    pub fn between(old: &Catalog, new: &Catalog) -> Change {
        let mut change = Change { altered: Premise::altered(old, new), ..Change::default() };
        if change.altered.is_empty() {
            return change;
        }
        for table in old.tables() {
            let mut earlier = renamed_destinations(table, new);
            // Whoever took a renamed column's default is refused once its successor has come, which may be next.
            for (number, column) in table.visible_columns() {
                if column.default.is_some()
                    && earlier.contains(&Premise::Assigned(table.id, number))
                {
                    earlier.insert(Premise::Default(table.id, number));
                }
            }
            let added =
                new.table(table.id).map_or(&[][..], |it| &it.columns[table.columns.len()..]);
            if added.iter().any(|column| column.missing.heap_size() > MAX_CARRIED_DEFAULT_BYTES) {
                earlier.insert(Premise::Name(ObjectId::Table(table.id)));
            }
            change.earlier.extend((!earlier.is_empty()).then_some((table.id, earlier)));
            if Premise::of_later_columns(table, new).any(|it| change.altered.contains(&it)) {
                change.altered.insert(later_columns(table.id));
            }
        }
        // One that is dropped makes its writes invalid, and has an error of its own.
        let kept = old.objects().map(|object| object.id()).filter(|&id| new.object(id).is_some());
        change.redefined = kept.filter(|&id| is_redefined(id, old, new)).collect();
        change
    }

    /// The same, as part of a transaction, which is a `rival` if it has read rows.
    pub fn in_transaction(self, rival: Option<&Rival>) -> Change {
        let read = rival.into_iter().flat_map(|rival| &rival.read).map(|rows| rows.table).collect();
        Change { read, in_transaction: true, ..self }
    }

    pub fn is_harmless(&self) -> bool {
        self.altered.is_empty()
    }

    pub fn must_follow_writers(&self) -> bool {
        !self.earlier.is_empty()
    }

    /// Whether it could fail a transaction that has no DDL. Few changes can, and only those stop newcomers.
    pub fn is_severe(&self) -> bool {
        self.must_follow_writers() || !self.read.is_empty()
    }

    fn harm(&self, usage: &Usage) -> Harm {
        let through = |table: TableId, is_relied_on: bool| match usage.written.contains(&table) {
            true if is_relied_on => Harm::Certain,
            is_written if is_written || usage.names(table) => Harm::Possible,
            _ => Harm::None,
        };
        let writes = self.earlier.iter();
        let writes = writes.map(|(&table, it)| through(table, !it.is_disjoint(&usage.premises)));
        let is_altered = !self.altered.is_disjoint(&usage.premises);
        let rivalries = self.read.iter().filter(|_| is_altered).map(|&table| through(table, true));
        let is_outdated = usage.changes_schema && !usage.written.is_empty() && {
            let written = usage.written.iter().copied().map(ObjectId::Table);
            let mut used = usage.premises.iter().filter_map(|it| it.named()).chain(written);
            is_altered
                || used.any(|id| {
                    self.redefined.contains(&id)
                        || matches!(id, ObjectId::Table(table)
                            if self.altered.contains(&Premise::Referrers(table)))
                })
        };
        let least = if is_outdated { Harm::Certain } else { Harm::None };
        writes.chain(rivalries).fold(least, Harm::max)
    }
}

/// The open transactions of a worker that may write. Clones share everything.
#[derive(Clone, Default)]
pub(crate) struct Writers(Arc<(Mutex<Register>, Notify)>);

#[derive(Default)]
struct Register {
    /// By their numbers, which count up.
    open: BTreeMap<u64, Entry>,
    next: u64,
    /// For each migration that is stopping newcomers, until when.
    gates: BTreeMap<SubmissionId, (Change, Instant)>,
}

struct Entry {
    session: SubmissionId,
    usage: Usage,
    last_statement: Instant,
    /// Whether its commit may be waiting for a migration.
    may_wait: bool,
}

/// A transaction's place among the [`Writers`], until it is dropped.
pub(crate) struct Writer {
    writers: Writers,
    number: u64,
    session: SubmissionId,
}

impl Writers {
    /// A place for a transaction of `session`. That also names the gate of its own migrations, which lets it by.
    pub fn enroll(&self, session: SubmissionId) -> Writer {
        let mut register = self.0.0.lock();
        register.next += 1;
        Writer { writers: self.clone(), number: register.next, session }
    }

    /// The first and the last number of the transactions that `change` must wait for. While its gate
    /// is closed, no others come to be among them. That opens by itself, in case the worker that closed it dies.
    pub(super) fn survey(
        &self,
        gate: SubmissionId,
        change: Change,
        closed_for: Option<Duration>,
    ) -> Option<RangeInclusive<u64>> {
        let is_awaited = |entry: &Entry| match change.harm(&entry.usage) {
            _ if entry.session == gate => false,
            // Two transactions must not wait for each other. A lone statement has nothing to be waited for.
            _ if entry.may_wait && change.in_transaction => false,
            Harm::None => false,
            Harm::Possible => entry.last_statement.elapsed() < READER_GRACE,
            Harm::Certain => true,
        };
        let mut register = self.0.0.lock();
        let mut awaited = register.open.iter().filter(|(_, entry)| is_awaited(entry));
        let first = awaited.next().map(|(&number, _)| number);
        let last = awaited.next_back().map(|(&number, _)| number);
        let now = Instant::now();
        register.gates.retain(|_, (_, until)| *until > now);
        if let Some(lease) = closed_for {
            register.gates.insert(gate, (change, now + lease));
        } else if register.gates.remove(&gate).is_some() {
            self.0.1.notify_waiters();
        }
        first.map(|first| first..=last.unwrap_or(first))
    }

    /// The numbers of the transactions that have written what `is_older` says. If a transaction of `session`
    /// is to wait for them, that leaves out its own, and those that may be waiting for it.
    pub(super) fn older(
        &self,
        session: Option<SubmissionId>,
        is_older: impl Fn(&BTreeSet<TableId>, &Catalog) -> bool,
    ) -> BTreeSet<u64> {
        let is_awaited = |Entry { session: own, usage, may_wait, .. }: &Entry| {
            !session.is_some_and(|session| session == *own || *may_wait)
                && usage.written_by.as_ref().is_some_and(|known| is_older(&usage.written, known))
        };
        let register = self.0.0.lock();
        register.open.iter().filter(|(_, it)| is_awaited(it)).map(|(&number, _)| number).collect()
    }
}

impl Writer {
    pub fn session(&self) -> SubmissionId {
        self.session
    }

    /// Notes what a statement is about to use, once no gate is in its way. If one was, it notes nothing and
    /// says `false`, since the statement may mean something else by now.
    pub async fn admit(&self, usage: &Usage) -> bool {
        let mut has_waited = false;
        loop {
            let opened = self.writers.0.1.notified();
            let until = {
                let mut register = self.writers.0.0.lock();
                let until = register.closed_until(self, usage);
                if until.is_none() && !has_waited {
                    register.entry(self).usage.add(usage);
                }
                until
            };
            let Some(until) = until else { return !has_waited };
            has_waited = true;
            let _ = timeout_at(until, opened).await;
        }
    }

    /// Notes what a statement has turned out to use.
    pub fn note(&self, usage: &Usage) {
        self.writers.0.0.lock().entry(self).usage.add(usage);
    }

    /// Notes that it may wait for a migration from now on.
    pub fn may_wait(&self) {
        self.writers.0.0.lock().entry(self).may_wait = true;
    }

    /// Takes back all that it has noted.
    pub fn withdraw(&self) {
        self.writers.0.0.lock().open.remove(&self.number);
    }
}

impl Register {
    fn entry(&mut self, &Writer { number, session, .. }: &Writer) -> &mut Entry {
        let last_statement = Instant::now();
        let new = || Entry { session, usage: Usage::default(), last_statement, may_wait: false };
        let entry = self.open.entry(number).or_insert_with(new);
        entry.last_statement = last_statement;
        entry
    }

    /// When the lease ends of a gate that keeps a transaction from using `more`.
    fn closed_until(&self, writer: &Writer, more: &Usage) -> Option<Instant> {
        let now = Instant::now();
        let others = self.gates.iter().filter(|(gate, _)| **gate != writer.session);
        let mut closed = others.map(|(_, gate)| gate).filter(|(_, until)| *until > now).peekable();
        closed.peek()?;
        let before =
            self.open.get(&writer.number).map(|entry| entry.usage.clone()).unwrap_or_default();
        let mut after = before.clone();
        after.add(more);
        let stops = |change: &Change| {
            change.harm(&before) == Harm::None && change.harm(&after) != Harm::None
        };
        closed.find(|(change, _)| stops(change)).map(|(_, until)| *until)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.withdraw();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const GATE: SubmissionId = SubmissionId { origin: 1, sequence: 1 };

    const OTHER: SubmissionId = SubmissionId { origin: 1, sequence: 2 };
    const LEASE: Duration = Duration::from_secs(3);

    fn name(table: u32) -> BTreeSet<Premise> {
        [Premise::Name(ObjectId::Table(TableId(table)))].into()
    }

    fn rename() -> Change {
        Change { earlier: [(TableId(1), name(1))].into(), altered: name(1), ..Change::default() }
    }

    fn write(table: u32) -> Usage {
        Usage { premises: name(table), written: [TableId(table)].into(), ..Usage::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn a_gate_stops_only_newcomers_to_its_table_and_opens_if_its_migration_dies() {
        let writers = Writers::default();
        let [old, new, elsewhere] = [(); 3].map(|()| writers.enroll(OTHER));
        assert!(old.admit(&write(1)).await);
        assert_eq!(writers.survey(GATE, rename(), Some(LEASE)), Some(1..=1));
        assert_eq!(old.admit(&write(1)).now_or_never(), Some(true));
        assert_eq!(elsewhere.admit(&write(2)).now_or_never(), Some(true));
        assert_eq!(writers.enroll(GATE).admit(&write(1)).now_or_never(), Some(true));
        let began = Instant::now();
        assert!(!new.admit(&write(1)).await);
        assert_eq!(began.elapsed(), LEASE);
        drop(old);
        let own = writers.enroll(GATE);
        own.note(&write(1));
        assert_eq!(writers.survey(GATE, rename(), None), None);
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_reader_is_waited_for_briefly_and_a_waiting_commit_only_by_a_lone_change() {
        let writers = Writers::default();
        let [reader, writer] = [(); 2].map(|()| writers.enroll(OTHER));
        reader.note(&Usage { premises: name(1), ..Usage::default() });
        writer.note(&write(1));
        assert_eq!(writers.survey(GATE, rename(), None), Some(1..=2));
        tokio::time::sleep(READER_GRACE).await;
        writer.may_wait();
        assert_eq!(writers.survey(GATE, rename(), None), Some(2..=2));
        assert_eq!(writers.survey(GATE, rename().in_transaction(None), None), None);
    }
}
