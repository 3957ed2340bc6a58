//! What this worker's open transactions rely on, so that a migration which would fail one can wait.
//!
//! A transaction that has used nothing which a migration changes can [move on](crate::schema::drift) past it, whatever it
//! does next. So a migration that could fail a write waits for the others, for as long as they are open.
//!
//! A transaction says what a statement uses before it runs it. If that makes it matter to a migration that
//! is about to be published, it is stopped at a *gate* for a moment. Those that matter already are never
//! stopped, since the migration waits for them.
//!
//! A change of a default, and the replacement, drop or rename of a view, also wait for the writers that have relied on the
//! old one. A row that was made by it would fit no order if it appeared afterwards. A writer that could not move on, and
//! may yet come to the old one, is waited for only if that would be valid: it is refused a view whose name has gone.
//! A *latecomer* is a transaction that will be one of those if it writes. It is waited for only for a while. So is one that
//! has read the system tables and nothing that the migration changes, if it may yet come to be in the way.
//!
//! No commit rests on any of this. One that slips through, as on a worker that was cut off, is refused
//! when it is [carried over](crate::carry).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use weir_cluster::{ClusterState, MigrationId, SubmissionId, WorkerId};
use weir_log::Step;
use weir_plan::{
    Catalog, Derivation, Object, ObjectId, Premise, Privilege, ReferentialAction, RoleId,
    changed_defaults, is_redefined, is_replaced, renamed_destinations,
};
use weir_sql::Statement;
use weir_sql::ddl::unused;
use weir_types::TableId;

use crate::pins::{Pin, Pins};
use crate::schema::draft::Draft;
use crate::schema::drift::Drift;
use crate::statement::Binding;

/// How long the first closed round lasts. A later one is at most twice as long as some transaction was seen to last.
pub const FIRST_ROUND: Duration = Duration::from_millis(250);
/// How long a change waits for transactions that have not written by what it supersedes, and may never.
pub const LATECOMER_PATIENCE: Duration = Duration::from_secs(2);

/// A new column's default is added to each row of a transaction that is carried over. If it is longer
/// than this, it could make that too large for the log.
const MAX_CARRIED_DEFAULT_BYTES: usize = 256;

/// How long after a gate has opened a late request is kept from closing it. One that is later still only delays writers.
const TURN_REMEMBERED: Duration = Duration::from_secs(10);

/// That a new row of `table` gets whatever older rows do, in the columns that are added later.
pub(crate) fn later_columns(table: TableId) -> Premise {
    Premise::Default(table, usize::MAX)
}

/// Whether a foreign key with this action writes its own table.
pub fn acts(action: ReferentialAction) -> bool {
    !matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict)
}

/// What some statements rely on.
#[derive(Clone, Default)]
pub struct Usage {
    /// The parts of the schema that are relied on.
    pub premises: BTreeSet<Premise>,
    /// The tables that are written.
    pub written: BTreeSet<TableId>,
    /// The tables that foreign keys may write on their behalf.
    pub reached: BTreeSet<TableId>,
    /// The objects that their transaction alters or drops, if it has DDL.
    pub edited: Option<BTreeSet<ObjectId>>,
    /// Their role, and the catalog of their transaction's snapshot, if it has one.
    pub snapshot: Option<(RoleId, Arc<Catalog>)>,
    /// The catalog that the first of them to write was bound to.
    pub written_by: Option<Arc<Catalog>>,
    /// That of their transaction's first snapshot.
    pub began_by: Option<Arc<Catalog>>,
    /// Whether they have read a system table. Until their transaction writes, it then keeps to the schema that it was shown.
    pub reads_schema: bool,
    /// The last step at which a survey found their transaction behind, but not stranded. The changes up to there have
    /// relied on its moving past them, so it must be able to move on that far, whatever comes later.
    pub waypoint: Option<Arc<(Arc<Step>, Pin)>>,
}

impl Usage {
    /// That of one statement.
    pub fn of(binding: &Binding) -> Usage {
        let mut usage = Usage { premises: binding.premises.clone(), ..Usage::default() };
        usage.write(&binding.statement, &binding.catalog);
        usage.reads_schema = binding.reads_schema();
        usage.written_by = (!usage.written.is_empty()).then(|| binding.catalog.clone());
        usage
    }

    fn write(&mut self, statement: &Statement, catalog: &Catalog) {
        match statement {
            Statement::Insert(weir_plan::Insert { table, .. })
            | Statement::CopyIn(weir_plan::CopyIn { table, .. }) => {
                self.written.insert(*table);
                self.premises.insert(later_columns(*table));
                if matches!(statement, Statement::Insert(it) if it.on_conflict.is_some()) {
                    self.reach_from(*table, false, catalog);
                }
            }
            Statement::Update(weir_plan::Update { table, .. })
            | Statement::Delete(weir_plan::Delete { table, .. }) => {
                self.written.insert(*table);
                self.reach_from(*table, matches!(statement, Statement::Delete(_)), catalog);
            }
            Statement::Truncate(tables) => self.written.extend(tables),
            Statement::Chain { steps, .. } => steps.iter().for_each(|it| self.write(it, catalog)),
            _ => {}
        }
    }

    /// Notes where the actions may lead that a delete or an update of `table` sets off.
    fn reach_from(&mut self, table: TableId, is_delete: bool, catalog: &Catalog) {
        let mut unique = catalog.indexes_of(table).iter().filter(|index| index.unique);
        let is_assigned =
            |&column: &usize| self.premises.contains(&Premise::Assigned(table, column));
        if !is_delete && !unique.any(|index| index.columns.iter().any(is_assigned)) {
            return;
        }
        let (mut seen, mut unvisited) = (BTreeSet::new(), vec![(table, is_delete)]);
        while let Some((parent, is_delete)) = unvisited.pop() {
            let keys = catalog.indexes_of(parent);
            for (child, key) in catalog.foreign_keys() {
                let action = if is_delete { key.on_delete } else { key.on_update };
                let next = (child.id, is_delete && action == ReferentialAction::Cascade);
                if acts(action)
                    && keys.iter().any(|it| it.id == key.references)
                    && seen.insert(next)
                {
                    self.reached.insert(child.id);
                    unvisited.push(next);
                }
            }
        }
    }

    fn add(&mut self, more: &Usage) {
        self.premises.extend(&more.premises);
        self.written.extend(&more.written);
        self.reached.extend(&more.reached);
        self.reads_schema |= more.reads_schema;
        if let Some(edited) = &more.edited {
            self.edited.get_or_insert_default().extend(edited);
        }
        self.snapshot = more.snapshot.clone().or(self.snapshot.take());
        self.began_by = self.began_by.take().or_else(|| Some(self.snapshot.as_ref()?.1.clone()));
        self.written_by = self.written_by.take().or_else(|| more.written_by.clone());
    }

    /// The same, if their transaction were to move on to its waypoint.
    fn at_waypoint(&self) -> Option<Usage> {
        let ((role, known), catalog) =
            (self.snapshot.as_ref()?, &self.waypoint.as_ref()?.0.state.catalog);
        let snapshot = Some((*role, catalog.clone()));
        (known.version() < catalog.version()).then(|| Usage { snapshot, ..self.clone() })
    }

    /// Whether they have named `table`, or may have written it.
    pub fn touches(&self, table: TableId) -> bool {
        self.writes(table) || self.premises.contains(&Premise::Name(ObjectId::Table(table)))
    }

    /// Whether they may have written `table`.
    pub fn writes(&self, table: TableId) -> bool {
        self.written.contains(&table) || self.reached.contains(&table)
    }

    /// Whether their transaction may come to write `table`. A role that can only read it holds up no change.
    pub fn may_write(&self, table: TableId) -> bool {
        use Privilege::{Delete, Insert, Truncate, Update};
        let may = |privilege| self.may(privilege, ObjectId::Table(table));
        self.writes(table) || [Insert, Update, Delete, Truncate].into_iter().any(may)
    }

    /// Whether their role has `privilege` on `object`, by their snapshot.
    fn may(&self, privilege: Privilege, object: ObjectId) -> bool {
        self.snapshot.as_ref().is_some_and(|(role, catalog)| {
            let roles = catalog.roles();
            roles.get(*role).is_some_and(|role| roles.allow(role, object, privilege))
        })
    }

    fn may_write_any(&self) -> bool {
        let mut tables = self.snapshot.iter().flat_map(|(_, catalog)| catalog.tables());
        tables.any(|table| self.may_write(table.id))
    }

    /// Whether their transaction may leave a row with an older default in the column `number` of `table`.
    fn may_take_default(&self, table: TableId, number: usize, is_stranded: bool) -> bool {
        let known = self.snapshot.as_ref().and_then(|(_, catalog)| catalog.table(table));
        let Some(known) = known else { return false };
        if known.columns.get(number).is_some_and(|column| !column.dropped) {
            return is_stranded && self.may_write(table);
        }
        // Only a new row takes the default of a column that its writer does not know.
        self.premises.contains(&later_columns(table))
            || (is_stranded && self.may(Privilege::Insert, ObjectId::Table(table)))
    }
}

/// What a migration does that an open transaction cannot be carried over.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Change {
    /// For each table, the premises of the writes that must come first, whatever it has read.
    pub earlier: BTreeMap<TableId, BTreeSet<Premise>>,
    /// The parts of the schema that it changes.
    pub altered: BTreeSet<Premise>,
    /// The defaults that it changes, and the views that it replaces, drops or renames.
    pub superseded: BTreeSet<Premise>,
    /// Those of the views that remain, with another query.
    pub replaced: BTreeSet<Premise>,
    /// The names that it gives to tables and views. An open transaction may still know a view by one of them.
    names: BTreeMap<String, ObjectId>,
    /// Whether it still waits for latecomers.
    pub is_patient: bool,
    /// The tables that its own transaction has read, and whether it has left any of those rows as they were.
    read: BTreeMap<TableId, bool>,
    /// The relations that it defines anew. A writer with DDL that has used one had better come first.
    redefined: BTreeSet<ObjectId>,
    /// The objects that it alters or drops. One whose DDL does so too must.
    edited: BTreeSet<ObjectId>,
    /// The views that lose a stored join. Without that, the log cannot tell which writes change what was read there.
    untraced: BTreeSet<Premise>,
    /// Whether it has a transaction, which others may be waiting for.
    pub in_transaction: bool,
    /// Its migration, if that has been declared.
    pub migration: Option<MigrationId>,
}

impl Change {
    /// That from one catalog to another.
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
            let added = new
                .table(table.id)
                .and_then(|it| it.columns.get(table.published_width()..it.published_width()));
            let added = added.unwrap_or_default();
            if added.iter().any(|column| column.missing.heap_size() > MAX_CARRIED_DEFAULT_BYTES) {
                earlier.insert(Premise::Name(ObjectId::Table(table.id)));
            }
            change.superseded.extend(changed_defaults(table, new));
            change.earlier.extend((!earlier.is_empty()).then_some((table.id, earlier)));
            if Premise::of_later_columns(table, new).any(|it| change.altered.contains(&it)) {
                change.altered.insert(later_columns(table.id));
            }
        }
        let views = old.views().map(|view| Premise::View(view.id));
        change.superseded.extend(views.filter(|view| view.is_superseded(old, new)));
        let replaced = old.views().filter(|it| new.view(it.id).is_some() && is_replaced(it, new));
        change.replaced = replaced.map(|view| Premise::View(view.id)).collect();
        let tables = new.tables().filter(|table| table.derivation.is_none());
        let relations = (tables.map(|table| (&table.name, ObjectId::Table(table.id))))
            .chain(new.views().map(|view| (&view.name, ObjectId::View(view.id))));
        let named = relations.filter(|(name, id)| old.named(name).is_none_or(|it| it.id() != *id));
        change.names = named.map(|(name, id)| (name.to_string(), id)).collect();
        // One that is dropped makes its writes invalid, and has an error of its own.
        let kept = old.objects().map(|object| object.id()).filter(|&id| new.object(id).is_some());
        change.redefined = kept.filter(|&id| is_redefined(id, old, new)).collect();
        change
    }

    /// That of `draft`, with what only the transactions that it waits for need know.
    pub fn of(draft: &Draft) -> Change {
        let (old, new) = (draft.base(), draft.catalog());
        let change = Change::between(old, new);
        if change.altered.is_empty() {
            return change;
        }
        let is_join = |id| {
            let derivation = old.table(id).and_then(|table| table.derivation.as_deref());
            matches!(derivation, Some(Derivation::Join(_)))
        };
        let unused = unused(new, |_| false);
        let is_lost = |table| {
            (new.table(table).is_none() || unused.contains(&ObjectId::Table(table)))
                && old.beneath(table).into_iter().any(is_join)
        };
        let untraced = old.views().filter(|view| {
            let indexes = view.readers.iter().flat_map(|reader| &reader.indexes);
            indexes.filter_map(|&id| old.index(id)).any(|index| is_lost(index.table))
        });
        let untraced = untraced.map(|view| Premise::View(view.id)).collect();
        Change { untraced, edited: draft.edited(), ..change }
    }

    /// The same, as part of a transaction that has `read` some tables.
    pub fn in_transaction(mut self, read: impl Iterator<Item = (TableId, bool)>) -> Change {
        read.for_each(|(table, is_exposed)| *self.read.entry(table).or_default() |= is_exposed);
        Change { in_transaction: true, ..self }
    }

    /// The part of it that takes effect when it is declared: from then on, other changes of its objects come second.
    pub fn at_declaration(self) -> Change {
        Change { edited: self.edited, in_transaction: self.in_transaction, ..Change::default() }
    }

    /// The part of it that must still be waited for when the cluster publishes it.
    pub fn at_publication(self) -> Change {
        if self.is_severe() {
            return self;
        }
        Change { names: self.names, in_transaction: self.in_transaction, ..Change::default() }
    }

    /// Whether no transaction can be in its way.
    pub fn is_harmless(&self) -> bool {
        self.altered.is_empty() && self.edited.is_empty() && self.names.is_empty()
    }

    /// Whether it may have to wait for a transaction because that could not move on.
    pub fn heeds_stranded(&self) -> bool {
        self.is_severe() || !self.names.is_empty()
    }

    /// Whether it may have to wait for a transaction that begins now and has no DDL. Few changes may, and only those stop newcomers.
    pub fn is_severe(&self) -> bool {
        !(self.earlier.is_empty()
            && self.superseded.is_empty()
            && self.read.is_empty()
            && self.untraced.is_empty())
    }

    /// Whether, if it is severe, that is only because of views.
    pub fn is_only_of_views(&self) -> bool {
        let is_of_view = |premise: &Premise| !matches!(premise, Premise::Default(..));
        self.earlier.is_empty()
            && self.read.is_empty()
            && self.untraced.is_empty()
            && self.superseded.iter().all(is_of_view)
    }

    /// Whether statements with this `usage` would have meant something else after it, so that their transaction
    /// cannot move on past it.
    pub fn strands(&self, usage: &Usage) -> bool {
        let is_early = |(&table, premises): (_, &BTreeSet<Premise>)| {
            usage.writes(table) && !premises.is_disjoint(&usage.premises)
        };
        !self.altered.is_disjoint(&usage.premises) || self.earlier.iter().any(is_early)
    }

    /// Whether it could fail a transaction or leave it no place in the order, now or after more statements.
    /// That `has_drifted` if other changes
    /// have stranded it already.
    fn could_fail(&self, usage: &Usage, has_drifted: bool) -> bool {
        let is_altered = !self.altered.is_disjoint(&usage.premises);
        let is_stranded = is_altered || has_drifted;
        // One that has used a renamed table could often move on, but not once its rows have been copied.
        let is_renamed =
            |&table: &TableId| usage.may_write(table) && (is_stranded || usage.touches(table));
        let is_rival = |(&table, &is_exposed): (&TableId, &bool)| match usage.writes(table) {
            true => is_altered,
            false => is_stranded && usage.may_write(table) && (is_exposed || usage.touches(table)),
        };
        let is_outdated = |edited: &BTreeSet<ObjectId>| {
            let written = usage.written.iter().copied().map(ObjectId::Table);
            let mut used = usage.premises.iter().filter_map(|it| it.named()).chain(written);
            is_altered
                || !edited.is_disjoint(&self.edited)
                || used.any(|id| self.redefined.contains(&id))
        };
        self.earlier.keys().any(is_renamed)
            || self.read.iter().any(is_rival)
            || (!usage.written.is_empty()
                && (usage.edited.as_ref().is_some_and(is_outdated)
                    || !self.superseded.is_disjoint(&usage.premises)
                    || self.may_be_outlived(usage, has_drifted)
                    || !self.untraced.is_disjoint(&usage.premises)))
    }

    /// Whether a transaction could not move on past it, and may yet write by an old default or a view's old query.
    fn may_be_outlived(&self, usage: &Usage, has_drifted: bool) -> bool {
        let is_stranded = has_drifted || !self.altered.is_disjoint(&usage.premises);
        let may_take = |premise: &Premise| match *premise {
            Premise::Default(table, number) => usage.may_take_default(table, number, is_stranded),
            _ => false,
        };
        self.superseded.iter().any(may_take)
            || (is_stranded && self.outdates_a_view_of(usage) && usage.may_write_any())
    }

    /// Whether a transaction has read a view that it supersedes, or could read one whose name then means something else.
    fn outdates_a_view_of(&self, usage: &Usage) -> bool {
        let Some((_, known)) = &usage.snapshot else { return false };
        let has_read = |it: &Premise| matches!(it, Premise::View(_)) && usage.premises.contains(it);
        let may_read = |view: ObjectId| usage.may(Privilege::Select, view);
        let is_taken = |(name, id): (&String, &ObjectId)| {
            let old = known.named(name).map(Object::id);
            old.is_some_and(|old| matches!(old, ObjectId::View(_)) && old != *id && may_read(old))
        };
        // A view can be read through one above it, without a grant of its own.
        let within_reach = || {
            let views = known.views().map(|view| ObjectId::View(view.id));
            Premise::of_views(&views.filter(|&view| may_read(view)).collect(), known)
        };
        self.superseded.iter().any(has_read)
            || self.names.iter().any(is_taken)
            || (!self.replaced.is_empty() && !self.replaced.is_disjoint(&within_reach()))
    }
}

/// The open transactions of a worker that may write. Clones share everything.
#[derive(Clone, Default)]
pub struct Writers(Arc<(Mutex<Register>, Notify)>);

#[derive(Default)]
struct Register {
    /// By their numbers, which count up.
    open: BTreeMap<u64, Entry>,
    next: u64,
    /// For each migration that is stopping newcomers.
    gates: BTreeMap<SubmissionId, Gate>,
    /// For each gate, open or closed, the turn of the latest request, and until when that is remembered.
    turns: BTreeMap<SubmissionId, (u64, Instant)>,
    /// For the versions of the catalog that transactions have, what has changed by the version `drifted_to`.
    drifts: BTreeMap<u64, Arc<Drift>>,
    drifted_to: u64,
    /// The migrations that are waiting for transactions.
    waiting: BTreeSet<MigrationId>,
}

struct Gate {
    change: Change,
    until: Instant,
    /// The transactions that its last survey found. The change will ask again before it goes ahead.
    awaited: BTreeSet<u64>,
}

struct Entry {
    session: SubmissionId,
    usage: Usage,
    /// Whether its commit may be waiting for a migration.
    may_wait: bool,
    /// For which, if nothing can be waiting for the transaction in turn but a change that it is in the way of.
    awaits: Option<MigrationId>,
    /// Whether anybody has waited for it. Until then it is part of no deadlock, whomever it waits for.
    is_awaited: bool,
    /// Until when changes wait for it as a latecomer, once one has found it to be that.
    awaited_until: Option<Instant>,
    /// Until when gates may keep it from becoming a latecomer, once one has.
    stopped_until: Option<Instant>,
    /// The queries and defaults whose changes wait for it. If one is published all the same, it has been missed.
    held: BTreeSet<Premise>,
}

/// What a transaction is to a change.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Bystander,
    Latecomer,
    InTheWay,
}

/// A transaction's place among the [`Writers`], until it is dropped.
pub struct Writer {
    writers: Writers,
    number: u64,
    session: SubmissionId,
    /// Its worker's id when it began. Nobody asks for it while the cluster has given up on that.
    pub member: Option<WorkerId>,
}

impl Writers {
    /// A place for a transaction of `session`. That also names the gate of its own migrations, which lets it by.
    pub fn enroll(&self, session: SubmissionId) -> Writer {
        let mut register = self.0.0.lock();
        register.next += 1;
        Writer { writers: self.clone(), number: register.next, session, member: None }
    }

    /// What has changed between `known` and `head`.
    pub fn drift(&self, known: &Catalog, head: &ClusterState) -> Arc<Drift> {
        let (from, to) = (known.version(), head.catalog.version());
        let register = self.0.0.lock();
        if let Some(drift) = register.drifts.get(&from).filter(|_| register.drifted_to == to) {
            return drift.clone();
        }
        // That takes as long as the catalog is large, and every statement of a block takes the lock.
        drop(register);
        let drift = Arc::new(Drift::between(known, head));
        let mut register = self.0.0.lock();
        if register.drifted_to < to {
            (register.drifts, register.drifted_to) = (BTreeMap::new(), to);
        }
        if register.drifted_to == to {
            register.drifts.insert(from, drift.clone());
        }
        drift
    }

    /// Finds out what has changed by `step` for each transaction, so that a survey can tell which are stranded.
    /// For the others it may be a waypoint.
    pub fn catch_up(&self, step: &Arc<Step>, pins: &Pins) {
        let (mut register, head) = (self.0.0.lock(), &step.state);
        register.waiting =
            head.migrations.keys().copied().filter(|&id| head.is_waiting(id)).collect();
        let known = register.open.values().filter_map(|entry| entry.usage.snapshot.as_ref());
        let mut known = BTreeMap::from_iter(known.map(|(_, it)| (it.version(), it.clone())));
        drop(register);
        known.retain(|&version, _| version < head.catalog.version());
        let mut drifts =
            BTreeMap::from_iter(known.iter().map(|(at, it)| (at, self.drift(it, head))));
        drifts.retain(|_, drift| drift.is_visible());
        for Entry { usage, .. } in self.0.0.lock().open.values_mut() {
            let drift = usage.snapshot.as_ref().and_then(|(_, known)| drifts.get(&known.version()));
            let reached = usage.waypoint.as_ref().map(|it| it.0.state.catalog.version());
            if reached < Some(head.catalog.version()) && drift.is_some_and(|it| !it.strands(usage))
            {
                usage.waypoint = Some(Arc::new((step.outline(), pins.pin(step.position))));
            }
        }
    }

    /// The first and the last number of the transactions that `change` must wait for. While its gate
    /// is closed, no others come to be among them. That opens by itself, in case the worker that closed it dies.
    /// A session's changes share a gate, so a request of an earlier `turn` than has been served leaves it alone.
    pub fn survey(
        &self,
        (gate, turn): (SubmissionId, u64),
        change: Change,
        closed_for: Option<Duration>,
    ) -> Option<RangeInclusive<u64>> {
        let (mut register, now) = (self.0.0.lock(), Instant::now());
        let Register { open, drifts, waiting, .. } = &mut *register;
        let is_awaited = |entry: &mut Entry| {
            // Two transactions must not wait for each other. A lone statement has nothing to be waited for.
            // Of two migrations that may each be waiting for a commit that waits for the other, the older goes ahead.
            let will_end = |other: MigrationId| {
                change
                    .migration
                    .is_none_or(|own| other < own || (other > own && !waiting.contains(&other)))
            };
            let may_deadlock =
                entry.may_wait && change.in_transaction && !entry.awaits.is_some_and(will_end);
            let is_exempt = entry.session == gate || may_deadlock;
            !is_exempt
                && match standing(&entry.usage, &change, drifts) {
                    Standing::Bystander => false,
                    Standing::Latecomer => {
                        change.is_patient
                            && *entry.awaited_until.get_or_insert(now + LATECOMER_PATIENCE) > now
                    }
                    Standing::InTheWay => {
                        entry.is_awaited = true;
                        true
                    }
                }
        };
        let awaited = open.iter_mut().filter_map(|(&at, it)| is_awaited(it).then_some(at));
        let awaited = BTreeSet::from_iter(awaited);
        let found = awaited.first().zip(awaited.last()).map(|(&first, &last)| first..=last);
        register.gates.retain(|_, gate| gate.until > now);
        register.turns.retain(|_, (_, until)| *until > now);
        if register.turns.get(&gate).is_some_and(|&(latest, _)| latest > turn) {
            return found;
        }
        register.turns.insert(gate, (turn, now + closed_for.unwrap_or_default() + TURN_REMEMBERED));
        if let Some(lease) = closed_for {
            register.gates.insert(gate, Gate { change, until: now + lease, awaited });
        } else if register.gates.remove(&gate).is_some() {
            self.0.1.notify_waiters();
        }
        found
    }

    /// Shows each transaction's number, session and usage, and whether it may be waiting for another.
    /// `awaits` says whether somebody may wait for it without bound.
    pub fn for_each(&self, mut awaits: impl FnMut(u64, SubmissionId, &Usage, bool) -> bool) {
        for (&number, entry) in &mut self.0.0.lock().open {
            entry.is_awaited |= awaits(number, entry.session, &entry.usage, entry.may_wait);
        }
    }

    /// Whether anybody has waited for the transaction of `session`. Each transaction in a deadlock comes to be
    /// so, and then passes those that are waiting. So it must ask again in every round of its own wait.
    pub fn is_awaited(&self, session: SubmissionId) -> bool {
        self.0.0.lock().open.values().any(|entry| entry.session == session && entry.is_awaited)
    }
}

impl Writer {
    /// The session that it belongs to.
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

    /// Notes that a statement with this `usage` has been admitted and will be run, after the changes of `drift`.
    /// What those have superseded did not wait for it, and so cannot have missed it.
    pub fn hold(&self, usage: &Usage, drift: Option<&Drift>) {
        let mut register = self.writers.0.0.lock();
        let entry = register.entry(self);
        if entry.usage.written.is_empty() {
            return;
        }
        // A view that it read before its first write counts from that write on.
        let views = entry.usage.premises.iter().filter(|it| matches!(it, Premise::View(_)));
        let defaults = usage.premises.iter().filter(|it| matches!(it, Premise::Default(..)));
        let is_current = |premise: &&Premise| !drift.is_some_and(|it| it.supersedes(premise));
        entry.held.extend(views.chain(defaults).filter(is_current));
    }

    /// Notes and gives the defaults that its inserts into `tables` take, in the new columns of a `catalog` that it moves on to.
    pub fn hold_later<'a>(
        &self,
        tables: impl Iterator<Item = &'a Arc<weir_plan::Table>>,
        catalog: &Catalog,
    ) -> Vec<Premise> {
        let mut register = self.writers.0.0.lock();
        let held = &mut register.entry(self).held;
        let inserted = tables.filter(|it| held.contains(&later_columns(it.id)));
        let later = Vec::from_iter(inserted.flat_map(|it| Premise::of_later_columns(it, catalog)));
        held.extend(&later);
        later
    }

    /// The queries and defaults that must not have been superseded by its commit.
    pub fn held(&self) -> BTreeSet<Premise> {
        let register = self.writers.0.0.lock();
        register.open.get(&self.number).map(|entry| entry.held.clone()).unwrap_or_default()
    }

    /// The step to move on to if it cannot reach the latest.
    pub fn waypoint(&self) -> Option<Arc<Step>> {
        Some(self.writers.0.0.lock().open.get(&self.number)?.usage.waypoint.as_ref()?.0.clone())
    }

    /// Notes that it may wait for a migration from now on.
    pub fn may_wait(&self) {
        self.writers.0.0.lock().entry(self).may_wait = true;
    }

    /// Notes that a statement's wait is over, so that others may wait for it again.
    pub fn has_waited(&self) {
        self.writers.0.0.lock().entry(self).may_wait = false;
    }

    /// Notes that its commit, which changes no schema, is waiting for the migration `id`.
    pub fn awaits(&self, id: MigrationId) {
        self.writers.0.0.lock().entry(self).awaits = Some(id);
    }

    /// Takes back all that it has noted.
    pub fn withdraw(&self) {
        self.writers.0.0.lock().open.remove(&self.number);
    }
}

impl Register {
    fn entry(&mut self, &Writer { number, session, .. }: &Writer) -> &mut Entry {
        let new = || Entry {
            session,
            usage: Usage::default(),
            may_wait: false,
            awaits: None,
            is_awaited: false,
            awaited_until: None,
            stopped_until: None,
            held: BTreeSet::new(),
        };
        self.open.entry(number).or_insert_with(new)
    }

    /// Until when some gate keeps a transaction from using `more`.
    fn closed_until(&mut self, writer: &Writer, more: &Usage) -> Option<Instant> {
        let now = Instant::now();
        let others = self.gates.iter().filter(|(gate, _)| **gate != writer.session);
        let mut closed = others.map(|(_, gate)| gate).filter(|gate| gate.until > now).peekable();
        closed.peek()?;
        let entry = self.open.get(&writer.number);
        let before = entry.map(|entry| entry.usage.clone()).unwrap_or_default();
        let mut after = before.clone();
        after.add(more);
        let mut brief = None;
        for Gate { change, until, awaited, .. } in closed {
            match [&before, &after].map(|usage| standing(usage, change, &self.drifts)) {
                [Standing::InTheWay, _] => {}
                [Standing::Latecomer, _] if awaited.contains(&writer.number) => {}
                [_, Standing::InTheWay] => return Some(*until),
                [Standing::Bystander, Standing::Latecomer] => brief = Some(*until),
                _ => {}
            }
        }
        // A view must go on serving, however long the round or the publication takes.
        let until = brief?.min(*self.entry(writer).stopped_until.get_or_insert(now + FIRST_ROUND));
        (until > now).then_some(until)
    }
}

/// `drifts` tell which transactions other changes have stranded.
fn standing(usage: &Usage, change: &Change, drifts: &BTreeMap<u64, Arc<Drift>>) -> Standing {
    let drift = usage.snapshot.as_ref().and_then(|(_, known)| drifts.get(&known.version()));
    let has_drifted = drift.is_some_and(|drift| drift.strands(usage));
    // Its next read may strand it, since it would not move on for that.
    let stays = usage.reads_schema && usage.written.is_empty();
    // It may yet move on to its waypoint, and find other tables and views there.
    if change.could_fail(usage, has_drifted)
        || (has_drifted && usage.at_waypoint().is_some_and(|it| change.could_fail(&it, true)))
    {
        Standing::InTheWay
    } else if change.may_be_outlived(usage, has_drifted || stays)
        || (stays && change.could_fail(usage, true))
    {
        Standing::Latecomer
    } else {
        Standing::Bystander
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
        assert_eq!(writers.survey((GATE, 0), rename(), Some(LEASE)), Some(1..=1));
        assert_eq!(old.admit(&write(1)).now_or_never(), Some(true));
        assert_eq!(elsewhere.admit(&write(2)).now_or_never(), Some(true));
        assert_eq!(writers.enroll(GATE).admit(&write(1)).now_or_never(), Some(true));
        let began = Instant::now();
        assert!(!new.admit(&write(1)).await);
        assert_eq!(began.elapsed(), LEASE);
        drop(old);
        let own = writers.enroll(GATE);
        own.note(&write(1));
        assert_eq!(writers.survey((GATE, 0), rename(), None), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_request_leaves_alone_the_gate_that_a_later_one_has_closed() {
        let writers = Writers::default();
        let new = writers.enroll(OTHER);
        writers.survey((GATE, 2), rename(), Some(LEASE));
        for closed_for in [None, Some(LEASE)] {
            writers.survey((GATE, 1), Change::default(), closed_for);
            assert_eq!(new.admit(&write(1)).now_or_never(), None);
        }
        writers.survey((GATE, 3), Change::default(), None);
        assert_eq!(new.admit(&write(1)).now_or_never(), Some(true));
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_request_does_not_close_the_gate_that_a_later_one_has_opened() {
        let writers = Writers::default();
        writers.survey((GATE, 2), Change::default(), None);
        writers.survey((GATE, 1), rename(), Some(LEASE));
        assert_eq!(writers.enroll(OTHER).admit(&write(1)).now_or_never(), Some(true));
        writers.survey((GATE, 3), rename(), Some(LEASE));
        assert_eq!(writers.enroll(OTHER).admit(&write(1)).now_or_never(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_of_a_replaced_view_is_waited_for_and_stopped_only_for_a_while() {
        let catalog = crate::schema::tests::some_catalog();
        let query = BTreeSet::from([Premise::View(weir_types::ViewId(7))]);
        let (superseded, altered) = (query.clone(), query.clone());
        let replace = Change { superseded, altered, is_patient: true, ..Change::default() };
        let read = |role| {
            let snapshot = Some((role, catalog.clone()));
            Usage { premises: query.clone(), snapshot, ..Usage::default() }
        };
        let writers = Writers::default();
        let [guest, idle, short, new] = [(); 4].map(|()| writers.enroll(OTHER));
        guest.note(&read(RoleId::PUBLIC));
        [&idle, &short].iter().for_each(|it| it.note(&read(RoleId::ROOT)));
        assert_eq!(writers.survey((GATE, 0), replace.clone(), Some(LEASE)), Some(2..=3));
        assert_eq!(short.admit(&write(1)).now_or_never(), Some(true));
        let began = Instant::now();
        assert!(!new.admit(&read(RoleId::ROOT)).await);
        assert_eq!(began.elapsed(), FIRST_ROUND);
        assert_eq!(new.admit(&read(RoleId::ROOT)).now_or_never(), Some(true));
        // The change does not know of it, and may be published at any moment.
        assert_eq!(new.admit(&write(1)).now_or_never(), None);
        // That another change knows of it is no help.
        let another = SubmissionId { origin: 2, sequence: 1 };
        assert_eq!(writers.survey((another, 0), replace.clone(), None), Some(2..=4));
        assert_eq!(new.admit(&write(1)).now_or_never(), None);
        drop(new);
        tokio::time::sleep(LATECOMER_PATIENCE).await;
        assert_eq!(writers.survey((GATE, 0), replace.clone(), Some(LEASE)), Some(3..=3));
        assert_eq!(idle.admit(&write(1)).now_or_never(), None);
        drop(short);
        assert_eq!(writers.survey((GATE, 0), replace, None), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_of_the_catalog_that_comes_to_a_renamed_table_in_time_is_waited_for() {
        let snapshot = Some((RoleId::ROOT, Arc::default()));
        let (writers, rename) = (Writers::default(), Change { is_patient: true, ..rename() });
        let [idle, short] = [(); 2].map(|()| writers.enroll(OTHER));
        let shown = Usage { reads_schema: true, snapshot, ..Usage::default() };
        [&idle, &short].iter().for_each(|it| it.note(&shown));
        assert_eq!(writers.survey((GATE, 0), rename.clone(), Some(LEASE)), Some(1..=2));
        let read = Usage { premises: name(1), ..Usage::default() };
        assert_eq!(short.admit(&read).now_or_never(), Some(true));
        tokio::time::sleep(LATECOMER_PATIENCE).await;
        assert_eq!(writers.survey((GATE, 0), rename, None), Some(2..=2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_is_waited_for_if_it_may_write_and_a_waiting_commit_only_by_a_lone_change() {
        let writers = Writers::default();
        let [guest, reader, writer] = [(); 3].map(|()| writers.enroll(OTHER));
        let read = |role| {
            let snapshot = Some((role, Arc::default()));
            Usage { premises: name(1), snapshot, ..Usage::default() }
        };
        guest.note(&read(RoleId::PUBLIC));
        reader.note(&read(RoleId::ROOT));
        writer.note(&write(1));
        tokio::time::sleep(Duration::from_secs(3600)).await;
        assert_eq!(writers.survey((GATE, 0), rename(), None), Some(2..=3));
        drop(reader);
        writer.may_wait();
        assert_eq!(writers.survey((GATE, 0), rename(), None), Some(3..=3));
        assert_eq!(writers.survey((GATE, 0), rename().in_transaction([].into_iter()), None), None);
    }
}
