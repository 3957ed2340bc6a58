//! Finds the groups beneath a join whose totals are only added up again, as each machine's sales are for its site.
//!
//! The upper sum needs only what a change adds to such a group, and whether the group is there before and after.
//! See [`stand_in`](super::stand_in).

use std::ops::Range;

use weir_expr::{Aggregate, AggregateFunction, Expr};
use weir_plan::{Catalog, Derivation, Groups, Index};
use weir_types::IndexId;

/// A part of the join beneath some groups, which is itself of groups whose counts and sums are only added up.
pub(super) struct SummedPart {
    /// Its number in the join, and its columns there.
    pub nth: usize,
    pub columns: Range<usize>,
    /// An index that lists the rows of each of its groups.
    pub index: IndexId,
}

impl SummedPart {
    /// All that `upper` has.
    pub fn all(upper: &Groups, catalog: &Catalog) -> Vec<SummedPart> {
        let derivation = |table| catalog.table(table)?.derivation.as_deref();
        let Some(Derivation::Join(join)) = derivation(upper.source) else { return Vec::new() };
        let of_part = |nth: usize| {
            let (part, columns) = (&join.parts[nth], join.start_of(nth)..join.start_of(nth + 1));
            let lower = derivation(part.table)?.as_groups()?;
            let reads_total = |expr: &Expr| expr.columns().iter().any(|&it| it >= lower.key.len());
            let mut totals = Vec::new();
            for (column, expr) in
                columns.clone().zip(&part.columns).filter(|(_, it)| reads_total(it))
            {
                let aggregate = lower.aggregates.get(expr.as_column()? - lower.key.len())?;
                totals.push(is_whole_number(aggregate, lower, catalog).then_some(column)?);
            }
            let is_bare_sum = |it: &Aggregate| {
                matches!(it.function, AggregateFunction::Sum(_))
                    && !it.distinct
                    && it.args[0].as_column().is_some()
            };
            let of_aggregates = upper.aggregates.iter().flat_map(|it| {
                it.exprs().filter(|&expr| !(is_bare_sum(it) && std::ptr::eq(expr, &it.args[0])))
            });
            let others =
                upper.filter.iter().chain(&upper.key).chain(&join.computed).chain(of_aggregates);
            let keys = join.parts.iter().flat_map(|it| it.key.iter().copied());
            let mut used = others
                .flat_map(Expr::columns)
                .chain(keys)
                .chain(upper.window.iter().map(|it| it.column));
            (!used.any(|it| totals.contains(&it)) && !part.filter.iter().any(reads_total))
                .then_some(())?;
            Some(SummedPart { nth, columns, index: listing_index(lower, catalog)? })
        };
        (0..join.parts.len()).filter_map(of_part).collect()
    }
}

/// Whether an aggregate is a whole number in each of the `groups` that has a row.
fn is_whole_number(aggregate: &Aggregate, groups: &Groups, catalog: &Catalog) -> bool {
    let column = || Some(&catalog.table(groups.source)?.columns[aggregate.args[0].as_column()?]);
    !aggregate.distinct
        && match aggregate.function {
            AggregateFunction::Count => true,
            AggregateFunction::Sum(_) => {
                aggregate.filter.is_none()
                    && column().is_some_and(|it| it.not_null && it.ty.is_integer())
            }
            _ => false,
        }
}

/// An index of a table that has the rows of each of some `groups` under its key, with all that those read.
fn listing_index(groups: &Groups, catalog: &Catalog) -> Option<IndexId> {
    let table = catalog.table(groups.source).filter(|it| it.derivation.is_none())?;
    // Some of a group's rows cannot tell how all spell its key, nor its extremes.
    let column_of = |it: &Expr| it.as_column().filter(|&it| !table.columns[it].ty.has_spellings());
    let key = groups.key.iter().map(column_of).collect::<Option<Vec<_>>>()?;
    (groups.window.is_none() && !groups.aggregates.iter().any(Groups::is_extreme)).then_some(())?;
    let read = Derivation::Groups(groups.clone()).columns_of(table.id);
    let fits = |index: &Index| {
        index.ready
            && index.key_columns().starts_with(&key)
            && read.iter().all(|&it| catalog.holds(index, it))
    };
    Some(catalog.indexes_of(table.id).iter().find(|index| fits(index))?.id)
}
