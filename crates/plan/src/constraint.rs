//! Constraints, apart from the catalog that declares them.
//!
//! A catalog's constraints are true of all its rows, unless they are `NOT VALID` or marked as broken. One that is still
//! being checked is a value of this type in its migration, where no statement can see it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::Expr;
use weir_types::{HashSet, IndexId, TableId};

use crate::{Catalog, Check, ForeignKey, Index, Table};

/// Something that must be true of all the rows of a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Constraint {
    /// This column has no NULL.
    NotNull(TableId, usize),
    /// No row fails the check.
    Check(TableId, Check),
    /// Every reference has its referent.
    ForeignKey(TableId, ForeignKey),
    /// No two rows share a key of this index.
    Unique(Arc<Index>),
}

/// What a [`Constraint`] asks of rows, without its name or its actions.
#[derive(PartialEq, Eq, Hash)]
pub enum Requirement<'a> {
    /// This column has no NULL.
    NotNull(TableId, usize),
    /// This is false for no row.
    Check(TableId, &'a Expr),
    /// These columns refer to a key of this index.
    ForeignKey(TableId, &'a [usize], IndexId),
    /// No two rows that meet the predicate share a key of this index.
    Unique(IndexId, Option<&'a Expr>),
}

impl Constraint {
    /// What `after` demands of the tables of `before` that `before` does not. That includes the foreign
    /// keys by which new tables refer to them.
    pub fn added(before: &Catalog, after: &Catalog) -> Vec<Constraint> {
        let mut added = Vec::new();
        for table in after.tables() {
            let Some(old) = before.table(table.id) else {
                let keys =
                    table.foreign_keys.iter().filter(|key| !key.not_valid && !key.has_skipped);
                let keys = keys.map(|key| Constraint::ForeignKey(table.id, key.clone()));
                added.extend(
                    keys.filter(|key| key.tables(after).any(|t| before.table(t).is_some())),
                );
                continue;
            };
            if old == table && before.indexes_of(table.id) == after.indexes_of(table.id) {
                continue;
            }
            let known = Constraint::of(old, before);
            let known = Constraint::requirements(&known);
            let is_new = |new: &Constraint| !known.contains(&new.requirement());
            added.extend(Constraint::of(table, after).into_iter().filter(is_new));
        }
        added
    }

    /// Those that hold of all the rows of `table`.
    pub fn of(table: &Table, catalog: &Catalog) -> Vec<Constraint> {
        let columns = (0..table.columns.len()).filter(|&column| table.columns[column].not_null);
        let unique = catalog.indexes_of(table.id).iter();
        let unique = unique.filter(|index| index.is_exclusive() && !index.clauses.is_broken);
        let checks = table.checks.iter().filter(|check| !check.not_valid);
        let keys = table.foreign_keys.iter().filter(|key| !key.not_valid && !key.has_skipped);
        (columns.map(|column| Constraint::NotNull(table.id, column)))
            .chain(checks.map(|check| Constraint::Check(table.id, check.clone())))
            .chain(keys.map(|k| Constraint::ForeignKey(table.id, k.clone())))
            .chain(unique.cloned().map(Constraint::Unique))
            .collect()
    }

    /// Equal for constraints that are met by the same rows, whatever they are called.
    pub fn requirement(&self) -> Requirement<'_> {
        match self {
            Constraint::NotNull(table, column) => Requirement::NotNull(*table, *column),
            Constraint::Check(table, check) => Requirement::Check(*table, &check.expr),
            Constraint::ForeignKey(table, key) => {
                Requirement::ForeignKey(*table, &key.columns, key.references)
            }
            Constraint::Unique(index) => Requirement::Unique(index.id, index.predicate()),
        }
    }

    /// The requirements of `all`. A table may have so many that a search among them for each would stall a node.
    pub fn requirements(all: &[Constraint]) -> HashSet<Requirement<'_>> {
        all.iter().map(Constraint::requirement).collect()
    }

    /// The table whose rows it constrains.
    pub fn table(&self) -> TableId {
        match self {
            Constraint::NotNull(table, _)
            | Constraint::Check(table, _)
            | Constraint::ForeignKey(table, _) => *table,
            Constraint::Unique(index) => index.table,
        }
    }

    /// The tables to which a write can break it: its own, and the one that it refers to.
    pub fn tables(&self, catalog: &Catalog) -> impl Iterator<Item = TableId> + use<> {
        let parent = match self {
            Constraint::ForeignKey(_, key) => catalog.index(key.references).map(|i| i.table),
            _ => None,
        };
        std::iter::once(self.table()).chain(parent)
    }

    /// The columns of its table that it is about.
    pub fn columns(&self) -> Vec<usize> {
        match self {
            Constraint::NotNull(_, column) => vec![*column],
            Constraint::Check(_, check) => check.expr.columns().into_iter().collect(),
            Constraint::ForeignKey(_, key) => key.columns.clone(),
            Constraint::Unique(index) => {
                let filtered = index.predicate().into_iter().flat_map(|p| p.columns());
                index.columns.iter().copied().chain(filtered).collect()
            }
        }
    }

    /// Whether the rows of `before` meet it because its table is new, or because of the value that a
    /// column of `after`, which they lack, has in all of them.
    pub fn holds_by_default(&self, before: &Catalog, after: &Catalog) -> bool {
        let (Some(old), Some(new)) = (before.table(self.table()), after.table(self.table())) else {
            return before.table(self.table()).is_none();
        };
        let is_null = |column: usize| {
            let is_added = old.columns.get(column).is_none_or(|old| old.dropped);
            is_added.then(|| new.columns[column].missing.is_null())
        };
        match self {
            Constraint::NotNull(_, column) => is_null(*column) == Some(false),
            Constraint::ForeignKey(_, key) => key.columns.iter().any(|&c| is_null(c) == Some(true)),
            Constraint::Check(..) | Constraint::Unique(_) => false,
        }
    }
}
