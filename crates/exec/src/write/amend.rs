//! Tells which statements are [redos](weir_plan::Redo): those that change one row, named by
//! its primary key, in a way that depends on nothing else in it than their own expressions do.

use std::sync::Arc;

use weir_expr::{Context, Expr};
use weir_plan::{
    Catalog, ConflictAction, Insert, JoinKind, Lookup, Plan, Redo, Revision, Table, Target, Update,
};
use weir_types::{Key, Result, Row, fuel};

use crate::Transaction;
use crate::overlay::Version;
use crate::scope::Scope;

/// A statement that is about to run, and will be a redo if it reads its row just once.
pub(super) struct Candidate {
    key: Key,
    /// How often the key had been read before.
    reads: u32,
    filter: Expr,
    assignments: Vec<(usize, Expr)>,
    /// Whether it may fail to match for some reason other than its filter.
    has_other_conditions: bool,
}

/// The rows of a plan, in terms of those of the one table that they come from.
struct Traced {
    columns: Vec<Expr>,
    filter: Vec<Expr>,
    has_other_conditions: bool,
}

impl Candidate {
    /// What `find` finds, unless the statement's constants are too costly to compute twice.
    pub fn cheap(find: impl FnOnce() -> Option<Self>) -> Option<Self> {
        fuel::attempt(fuel::SLICE, find)?
    }

    pub fn update(
        scope: &Scope,
        table: &Table,
        update: &Update,
        context: &Context,
    ) -> Option<Self> {
        let traced =
            trace(&update.source, table, context).filter(|_| update.returning.is_none())?;
        let value_of = |&column: &usize| {
            traced.filter.iter().filter_map(Expr::as_equality).find_map(|(a, b)| {
                let (_, value) =
                    [(a, b), (b, a)].into_iter().find(|(c, _)| c.as_column() == Some(column))?;
                value.as_literal()
            })
        };
        let key = scope.catalog.primary_key(table).columns.iter().map(value_of);
        let key = Key::of(key.collect::<Option<Vec<_>>>()?);
        let new = traced.columns.into_iter().skip(table.columns.len());
        let candidate = Self::new(scope, table, key, Expr::and(traced.filter), new)?;
        Some(Self { has_other_conditions: traced.has_other_conditions, ..candidate })
    }

    /// For an `INSERT` of the one row `proposed`. It is a redo only if it finds the key taken.
    pub fn upsert(
        scope: &Scope,
        table: &Table,
        insert: &Insert,
        proposed: &Row,
        context: &Context,
    ) -> Option<Self> {
        let on_conflict = insert.on_conflict.as_ref().filter(|_| insert.returning.is_none())?;
        let ConflictAction::Update { row, filter } = &on_conflict.action else { return None };
        if on_conflict.arbiters != [table.primary] {
            return None;
        }
        let existing = (0..table.columns.len()).map(Expr::Column);
        let both = Vec::from_iter(existing.chain(proposed.iter().cloned().map(Expr::Literal)));
        let close = |expr: &Expr| expr.substitute(&both).bind(context);
        let key = proposed.key(&scope.catalog.primary_key(table).columns);
        Self::new(
            scope,
            table,
            key,
            filter.as_ref().map_or(Expr::TRUE, close),
            row.iter().map(close),
        )
    }

    fn new(
        scope: &Scope,
        table: &Table,
        key: Key,
        filter: Expr,
        new: impl Iterator<Item = Expr>,
    ) -> Option<Self> {
        // A column that is still being added looks like a dropped one, and may have a value by the commit.
        let is_assigned =
            |(c, expr): &(usize, Expr)| expr.as_column() != Some(*c) && !table.columns[*c].dropped;
        let assignments = Vec::from_iter(new.enumerate().filter(is_assigned));
        if assignments.iter().any(|&(column, _)| is_constrained(table, column, &scope.catalog)) {
            return None;
        }
        let reads = scope.shared.reads.lock().count(table.primary, &key);
        Some(Self { key, reads, filter, assignments, has_other_conditions: false })
    }

    /// Records the statement, which has succeeded, and has `matched` the row or not.
    pub fn conclude(self, scope: &Scope, table: &Table, matched: bool) {
        let revision =
            Revision { filter: self.filter, assignments: matched.then_some(self.assignments) };
        let mut reads = scope.shared.reads.lock();
        if (matched || !self.has_other_conditions)
            && reads.count(table.primary, &self.key) == self.reads + 1
            && revision.is_cheap(table)
        {
            reads.revise(table.id, self.key, revision);
        }
    }
}

/// Whether a new value of `column` would have to be looked up elsewhere, or would change another column.
fn is_constrained(table: &Table, column: usize, catalog: &Catalog) -> bool {
    let mut indexes = catalog.indexes_of(table.id).iter();
    indexes.any(|index| index.reads(column) && (index.is_exclusive() || index.partial.is_some()))
        || table.foreign_keys.iter().any(|key| key.columns.contains(&column))
        || table
            .generated_columns()
            .any(|(own, expr)| own == column || expr.columns().contains(&column))
}

fn assigned(redo: &Redo) -> impl Iterator<Item = &(usize, Expr)> {
    redo.revisions.iter().flat_map(|revision| revision.assignments.iter().flatten())
}

impl Transaction {
    /// Those of its [redos](Self::redos) that can be redone on a later snapshot, which has `catalog`. Under any other
    /// than their own, the statements might mean something else.
    pub fn redos_valid_in(&self, catalog: &Catalog) -> Vec<Redo> {
        let is_valid = |redo: &Redo| {
            // Of one that matched nothing, it is not known whether it needs the row to be there.
            self.scope.overlay.get(&(redo.table, redo.key.clone())).is_some()
                && self.scope.catalog.version() == catalog.version()
        };
        self.redos().into_iter().filter(is_valid).collect()
    }

    /// After a [move](Self::move_to), redoes `redos` on the rows of the new snapshot. Says whether each
    /// statement ends as its client was told. Unless this returns `true`, the transaction must not commit.
    /// No savepoint may lie between two revisions of one row.
    pub async fn redo(&mut self, redos: Vec<Redo>) -> Result<bool> {
        for redo in redos {
            let (catalog, id) = (self.scope.catalog.clone(), (redo.table, redo.key.clone()));
            let table = catalog.table(redo.table).expect("the redo is valid");
            let (index, target) = (table.primary, Target::Key(redo.key.clone()));
            let lookups = vec![Lookup { index, target, selection: Default::default() }];
            let (mut pages, mut found) = (self.scope.shared.pager(lookups), None);
            while let Some(page) = pages.next().await? {
                found = found.or(page.rows.into_iter().next());
            }
            drop(pages);
            let Some(mut row) = found else { return Ok(false) };
            self.scope.fit(&mut row, table);
            let version = self.scope.overlay.get(&id).expect("it has written the row");
            if version.before.as_ref() != Some(&row) {
                let Some(after) = redo.redo(table, &row) else { return Ok(false) };
                self.lease.grow(row.heap_size() + after.heap_size())?;
                // It is no new write, so a rollback to an earlier savepoint undoes it and one to a later does not.
                let redone = Version { before: Some(row), after: Some(after), ..version.clone() };
                Arc::make_mut(&mut self.scope.overlay).set(&catalog, id, Some(redone));
            }
            if !assigned(&redo).any(|&(column, _)| is_constrained(table, column, &catalog)) {
                let Redo { table, key, revisions } = redo;
                let mut reads = self.scope.shared.reads.lock();
                revisions
                    .into_iter()
                    .for_each(|revision| reads.revise(table, key.clone(), revision));
            }
        }
        Ok(true)
    }
}

fn trace(plan: &Plan, table: &Table, context: &Context) -> Option<Traced> {
    // Substituting computed columns into one another could multiply the work without bound.
    let plain = |input| {
        trace(input, table, context)
            .filter(|traced| traced.columns.iter().all(|c| c.children().len() == 0))
    };
    match plan {
        &Plan::Table { id, width } if id == table.id && width == table.columns.len() => {
            let columns = (0..width).map(Expr::Column).collect();
            Some(Traced { columns, filter: Vec::new(), has_other_conditions: false })
        }
        Plan::Filter { input, predicate } => {
            let mut traced = plain(input)?;
            traced
                .filter
                .extend(predicate.substitute(&traced.columns).bind(context).into_conjuncts());
            Some(traced)
        }
        Plan::Project { input, exprs } => {
            let traced = plain(input)?;
            let columns = exprs.iter().map(|expr| expr.substitute(&traced.columns).bind(context));
            Some(Traced { columns: columns.collect(), ..traced })
        }
        // An `EXISTS` that does not mention the row. What it reads is checked as usual.
        Plan::Join { kind: JoinKind::Semi | JoinKind::Anti, left, on, residual: None, .. }
            if on.is_empty() =>
        {
            Some(Traced { has_other_conditions: true, ..trace(left, table, context)? })
        }
        _ => None,
    }
}
