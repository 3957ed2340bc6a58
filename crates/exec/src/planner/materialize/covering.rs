//! Finds the materialized joins that have all that a query needs of one.
//!
//! A view's join has just the columns that the view reads, in the order in which it names its tables. A query may read
//! fewer, and name them in another order. Further partners do no harm, since a join has one row for each of its root's.

use weir_expr::Expr;
use weir_plan::{Derivation, Part, StoredJoin};

use super::{Mapped, is_same_filter};
use crate::planner::Planner;

impl Planner<'_> {
    /// The `columns` of the rows of `wanted` that pass `tests`, from each readable join that covers it.
    pub(super) fn covering(
        &self,
        wanted: &StoredJoin,
        tests: &[Expr],
        columns: &[Expr],
    ) -> Vec<Mapped> {
        let from = |&table| {
            let Derivation::Join(join) = self.catalog.table(table)?.derivation.as_deref()? else {
                return None;
            };
            let places = places_in(join, wanted).filter(|_| self.is_readable(table))?;
            let moved = |exprs: &[Expr]| {
                let moved = exprs.iter().map(|expr| {
                    let has_all = expr.columns().iter().all(|&column| places[column].is_some());
                    has_all.then(|| expr.map_columns(|column| places[column].expect("it is there")))
                });
                moved.collect::<Option<Vec<_>>>()
            };
            Some(Mapped { table, tests: moved(tests)?, columns: moved(columns)? })
        };
        self.catalog.derived_from(wanted.parts[0].table).iter().filter_map(from).collect()
    }
}

/// Where `join` has each column of the parts of `wanted`, if it has those parts.
fn places_in(join: &StoredJoin, wanted: &StoredJoin) -> Option<Vec<Option<usize>>> {
    let mut places = Vec::new();
    for (nth, part) in wanted.parts.iter().enumerate() {
        let is_same = |(at, other): &(usize, &Part)| {
            (nth == 0) == (*at == 0)
                && (other.table, other.null_safe) == (part.table, part.null_safe)
                && is_same_filter(&other.filter, &part.filter)
                && part.key.iter().map(|&column| places[column]).eq(other
                    .key
                    .iter()
                    .copied()
                    .map(Some))
        };
        let (at, other) = join.parts.iter().enumerate().find(is_same)?;
        let place =
            |expr| Some(join.start_of(at) + other.columns.iter().position(|it| it == expr)?);
        places.extend(part.columns.iter().map(place));
    }
    Some(places)
}
