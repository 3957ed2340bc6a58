//! What a catalog knows of its materializations: their sources, their windows, and whether their rows can fail.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_expr::AggregateFunction;
use weir_types::{TableId, Type};

use crate::{Catalog, Derivation, Index, StoredJoin, Table, Window};

impl Catalog {
    /// Whether a table is a materialization whose rows are computed by upquery, and are not in the store.
    pub fn is_virtual(&self, table: TableId) -> bool {
        self.table(table).is_some_and(|table| table.derivation.is_some())
    }

    /// Whether computing the rows of a materialization could fail where a plan without it would not.
    pub fn can_be_unfit(&self, table: TableId) -> bool {
        let can_be_too_costly = |table: &Table| {
            let is_computed = |index: &Arc<Index>| self.projected(index).is_some();
            table.projection().is_some_and(StoredJoin::can_be_too_costly)
                && self.indexes_of(table.id).iter().any(is_computed)
        };
        self.rests_on(table, |it| self.raises(it) || can_be_too_costly(it))
    }

    /// Whether that could be for an error of an expression, and not only for its cost.
    pub fn can_raise(&self, table: TableId) -> bool {
        self.rests_on(table, |it| self.raises(it))
    }

    fn raises(&self, table: &Table) -> bool {
        table.derivation.as_ref().is_some_and(|it| it.can_fail() || self.sums_widened_column(it))
    }

    /// Whether computing the rows of a materialization may take those of one that `fails`.
    fn rests_on(&self, table: TableId, fails: impl Fn(&Table) -> bool) -> bool {
        let can_fail = |id| self.table(id).is_some_and(|it| fails(it));
        // An upquery looks an expression up in any computed index that has it, and that fails with any of its other columns.
        let has_unfit_index = |&id: &TableId| {
            let mut computed = self.indexes_fed_by(id).filter(|index| index.table != id);
            computed.any(|index| can_fail(index.table))
        };
        let has_expression = |&id: &TableId| {
            self.table(id)
                .and_then(|it| it.derivation.as_ref())
                .is_some_and(|it| it.computes_a_column())
        };
        if !self.is_virtual(table) {
            return false;
        }
        let beneath = self.beneath(table);
        beneath.iter().any(|&id| can_fail(id))
            || beneath.iter().any(has_expression) && beneath.iter().any(has_unfit_index)
    }

    /// Whether it has a sum that was made for a narrower type. Views that share its other columns keep it.
    fn sums_widened_column(&self, derivation: &Derivation) -> bool {
        let Derivation::Groups(groups) = derivation else { return false };
        let sums =
            groups.aggregates.iter().filter(|it| it.function == AggregateFunction::Sum(Type::Int8));
        let origins = sums.flat_map(|sum| crate::Origin::all(self, groups.source, &sum.args[0]));
        origins.flatten().any(|origin| {
            let columns = self.table(origin.table).map_or(&[][..], |table| &table.columns);
            may_be_bigint(&origin.value, columns)
        })
    }

    /// A table, and all that its rows are derived from.
    pub fn beneath(&self, table: TableId) -> BTreeSet<TableId> {
        let (mut found, mut unvisited) = (BTreeSet::new(), vec![table]);
        while let Some(id) = unvisited.pop() {
            if found.insert(id) {
                let derivation = self.table(id).and_then(|table| table.derivation.as_ref());
                unvisited.extend(derivation.into_iter().flat_map(|d| d.sources()));
            }
        }
        found
    }

    /// The materializations that read `table`, oldest first.
    pub fn derived_from(&self, table: TableId) -> &[TableId] {
        self.directory.derived.get(&table).map_or(&[], Arc::as_ref)
    }

    /// The materializations that have a window of time, each with its source.
    pub fn windows(&self) -> impl Iterator<Item = (TableId, TableId, &Window)> {
        self.directory.windows.iter().filter_map(|&id| {
            let (source, window) = self.table(id)?.derivation.as_ref()?.window()?;
            Some((id, source, window))
        })
    }

    /// Whether the rows of a table depend on the window time.
    pub fn is_windowed(&self, table: TableId) -> bool {
        let windows = &self.directory.windows;
        !windows.is_empty() && self.beneath(table).iter().any(|id| windows.contains(id))
    }
}

/// Whether `value` may be that of one of `columns` which is a `bigint`.
fn may_be_bigint(value: &weir_expr::Expr, columns: &[crate::Column]) -> bool {
    let mut values = crate::route::alternatives(value).into_iter().flatten();
    value.as_column().and_then(|it| columns.get(it)).is_some_and(|column| column.ty == Type::Int8)
        || values.any(|value| may_be_bigint(value, columns))
}
