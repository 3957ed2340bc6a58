//! What migrations have changed since an open transaction's snapshot, and when it should move on past them.
//!
//! A transaction keeps the schema of its snapshot for as long as its writes can be [carried over](crate::carry).
//! But a rename or a rival *fences* some tables: a write to one, by the older schema, may be refused. Such a migration
//! waits only for the transactions that could not move on past it. So the others must do so in time: before they use a
//! fenced table, and before they use anything else that has changed, which would *strand* them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_cluster::ClusterState;
use weir_exec::Transaction;
use weir_plan::{Catalog, Column, Object, ObjectId, Premise, Table};
use weir_types::{TableId, ViewId};

use crate::schema::footprint::Footprint;
use crate::schema::phases::{difference, written};
use crate::schema::writers::{Change, Usage};

/// All the migrations between two catalogs, as one.
pub struct Drift {
    change: Change,
    /// The tables that have been renamed, replaced, or read by a rival, or whose columns have.
    fenced: BTreeSet<TableId>,
    /// The columns that have given their names to others, as premises.
    replaced: BTreeSet<Premise>,
    /// Those that have other types.
    retyped: BTreeSet<Premise>,
    dropped: BTreeSet<TableId>,
    /// Those of them whose names other tables have.
    rebuilt: BTreeSet<TableId>,
    read: BTreeSet<TableId>,
    /// The views whose names no table or view has any more, with those names.
    gone: BTreeMap<ViewId, String>,
}

impl Drift {
    /// What has changed from the `known` catalog to that of `head`.
    pub fn between(known: &Catalog, head: &ClusterState) -> Drift {
        let (latest, read) = (&head.catalog, head.rivals.read_since(known.version()));
        let change = Change::between(known, latest);
        let mut fenced = BTreeSet::from_iter(change.earlier.keys().chain(&read).copied());
        let (mut replaced, mut dropped, mut rebuilt) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for table in known.tables().filter(|_| !change.altered.is_empty()) {
            dropped.extend(latest.table(table.id).is_none().then_some(table.id));
            // After a rebuild the old table or column is gone, and another has its name.
            let Some(successor) = latest.table_named(&table.name) else { continue };
            let columns = Vec::from_iter(replaced_columns(table, successor));
            if successor.id != table.id || !columns.is_empty() {
                fenced.insert(table.id);
            }
            rebuilt.extend((successor.id != table.id).then_some(table.id));
            replaced.extend(columns);
        }
        let is_relation = |it: &Object| matches!(it, Object::Table(_) | Object::View(_));
        let gone = known.views().filter(|view| !latest.named(&view.name).is_some_and(is_relation));
        let gone = gone.map(|view| (view.id, view.name.to_string())).collect();
        let retyped = known.tables().flat_map(|table| retyped_columns(table, latest)).collect();
        Drift { change, fenced, replaced, retyped, dropped, rebuilt, read, gone }
    }

    /// The views that are named among `premises`, and could not be found by those names now.
    pub fn gone(&self, premises: &BTreeSet<Premise>) -> impl Iterator<Item = (ViewId, &str)> {
        let gone = self.gone.iter().map(|(&id, name)| (id, name.as_str()));
        gone.filter(|&(id, _)| premises.contains(&Premise::Name(ObjectId::View(id))))
    }

    /// Whether anything has changed that SQL can see.
    pub fn is_visible(&self) -> bool {
        !self.change.altered.is_empty()
    }

    /// Whether statements with this `usage` would have meant something else by now.
    pub fn strands(&self, usage: &Usage) -> bool {
        self.change.strands(usage)
    }

    /// Whether this view or default has been [superseded](Premise::is_superseded).
    pub fn supersedes(&self, premise: &Premise) -> bool {
        self.change.superseded.contains(premise)
    }

    /// Whether any has.
    pub fn supersedes_any(&self) -> bool {
        !self.change.superseded.is_empty()
    }

    /// Whether this default or query has another in its place, or this view's name no longer means it.
    pub fn replaces(&self, premise: &Premise) -> bool {
        match premise {
            Premise::Default(..) => self.supersedes(premise),
            Premise::Name(ObjectId::View(_)) => self.change.altered.contains(premise),
            _ => self.change.replaced.contains(premise),
        }
    }

    /// Whether a statement with this `usage` would take another default by now, if only in a column that it does not know.
    pub fn changes_defaults_of(&self, usage: &Usage) -> bool {
        let mut altered = usage.premises.intersection(&self.change.altered);
        altered.any(|premise| matches!(premise, Premise::Default(..)))
    }

    /// Whether the rows that `transaction` has inserted would have taken other defaults in the columns that `latest` adds.
    pub fn changes_rows_of(&self, transaction: &Transaction, latest: &Catalog) -> bool {
        transaction.later_defaults(latest).iter().any(|it| self.change.altered.contains(it))
    }

    /// Whether a migration has read a table that `transaction` has written, so that it may have to come after that.
    pub fn has_rival_of(&self, transaction: &Transaction) -> bool {
        self.read.iter().any(|&table| transaction.has_written(table))
    }

    /// Whether a statement with this `usage` could not commit with `transaction` unless it is bound again.
    pub fn refuses(&self, usage: &Usage, transaction: &Transaction) -> bool {
        let is_written = |&table: &TableId| usage.writes(table) || transaction.has_written(table);
        let is_early = |(table, premises): (&TableId, &BTreeSet<Premise>)| {
            // What a foreign key will write shows only once the statement has run.
            usage.reached.contains(table)
                || (usage.written.contains(table) && !premises.is_disjoint(&usage.premises))
        };
        self.change.earlier.iter().any(is_early)
            || !self.replaced.is_disjoint(&usage.premises)
            || !self.rebuilt.is_disjoint(&usage.written)
            || !self.dropped.is_disjoint(&usage.reached)
            || (self.strands(usage) && self.read.iter().any(is_written))
    }

    /// Whether a statement with this `usage` had better be bound again, if it still makes sense.
    pub fn outdates(&self, usage: &Usage, transaction: &Transaction) -> bool {
        let is_altered = |premise: &Premise| self.change.altered.contains(premise);
        let is_outdated = |it: &Premise| self.supersedes(it) || self.retyped.contains(it);
        // One that was stranded now could no longer avoid what is fenced or superseded.
        // A move would have an open cursor conflict with every write of its tables.
        let has_new_default = !transaction.has_open_query()
            && self.change.altered.iter().any(|it| matches!(it, Premise::Default(..)));
        let must_stay_free = !self.fenced.is_empty() || self.supersedes_any() || has_new_default;
        let mut changed = usage.written.iter().chain(&usage.reached);
        usage.premises.iter().any(is_outdated)
            || self.changes_defaults_of(usage)
            || changed.any(|&table| is_altered(&Premise::Referrers(table)))
            || self.fenced.iter().any(|&table| usage.touches(table))
            || (must_stay_free && self.strands(usage))
    }
}

/// The assignments to the columns of `table` whose names other columns of its `successor` have.
fn replaced_columns(table: &Table, successor: &Table) -> impl Iterator<Item = Premise> {
    let is_replaced = |(number, old): &(usize, &Column)| {
        successor.column_named(&old.name).is_some_and(|other| other != *number)
    };
    table.visible_columns().filter(is_replaced).map(|(it, _)| Premise::Assigned(table.id, it))
}

/// The uses of the columns of `table` that mean something else, because they have other types in `latest`.
fn retyped_columns(table: &Table, latest: &Catalog) -> impl Iterator<Item = Premise> {
    let now = latest.table(table.id).map_or(&[][..], |it| &it.columns);
    let uses = move |(number, old): (usize, &Column)| {
        let new = now.get(number).filter(|new| !new.dropped && new.ty != old.ty)?;
        Some(Premise::of_reading(table.id, old, new).chain([Premise::Assigned(table.id, number)]))
    };
    table.visible_columns().filter_map(uses).flatten()
}

/// What the system tables show of a transaction's `catalog`, which its DDL has made of the one that it `moved` on to.
/// That is what they had `shown`, with its own changes. If those build on the changes of others, they show all.
pub(crate) fn shown_for(catalog: &Catalog, moved: &Catalog, shown: &Catalog) -> Arc<Catalog> {
    let own = written(moved, catalog);
    if !Footprint::can_follow(&own, &difference(moved, shown), moved) {
        return Arc::new(catalog.clone());
    }
    let mut shown = shown.clone();
    shown.apply(&own);
    Arc::new(shown)
}
