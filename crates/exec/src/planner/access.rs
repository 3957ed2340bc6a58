//! Choosing an index, and what to leave to the store.

use std::sync::Arc;

use weir_expr::{Comparison, Expr};
use weir_plan::{Index, Reduce, Selection};
use weir_types::{Result, TableId, Value};

use super::Planned;
use crate::scope::Scope;
use crate::step::{Binding, Scan, Step, Wanted};

/// The rows that a table is taken to have.
const TABLE_ROWS: f64 = 1e9;
/// The rows that are taken to share a value of an index's first column.
const ROWS_PER_VALUE: f64 = 100.0;
/// Lists of values multiply, so a further column is not used if it would make more keys than this.
const MAX_COMBINATIONS: usize = 4096;

/// The columns that `predicate` limits to known values.
pub(super) fn pins(predicate: &Expr) -> Vec<Binding> {
    let pin =
        |column, values: &[Value]| vec![Binding { column, wanted: Wanted::Values(values.into()) }];
    match predicate {
        Expr::And(all) => all.iter().flat_map(pins).collect(),
        Expr::Or(all) => all.iter().map(pins).reduce(either).unwrap_or_default(),
        Expr::IsNull(tested) if let Expr::Column(column) = **tested => pin(column, &[Value::Null]),
        Expr::Compare(Comparison::Eq, a, b) | Expr::NotDistinct(a, b) => match (&**a, &**b) {
            (&Expr::Column(column), Expr::Literal(value))
            | (Expr::Literal(value), &Expr::Column(column)) => {
                let never = value.is_null() && predicate.as_equality().is_some();
                pin(column, if never { &[] } else { std::slice::from_ref(value) })
            }
            _ => Vec::new(),
        },
        Expr::Any(Comparison::Eq, value, array) => match (&**value, &**array) {
            (&Expr::Column(column), Expr::Literal(array)) => {
                pin(column, array.as_array().unwrap_or_default())
            }
            _ => Vec::new(),
        },
        _ => Vec::new(),
    }
}

/// What is known if one of two sets of pins holds.
fn either(a: Vec<Binding>, b: Vec<Binding>) -> Vec<Binding> {
    let merge = |Binding { column, wanted }| match (
        wanted,
        &b.iter().find(|other| other.column == column)?.wanted,
    ) {
        (Wanted::Values(ours), Wanted::Values(theirs)) => {
            let values = ours.iter().chain(&**theirs).cloned().collect();
            Some(Binding { column, wanted: Wanted::Values(values) })
        }
        _ => None,
    };
    a.into_iter().filter_map(merge).collect()
}

pub(super) fn scan(
    scope: &Scope,
    id: TableId,
    width: usize,
    wanted: &[Binding],
) -> Result<Planned> {
    let table = scope.table(id)?.clone();
    let mut best = (scope.catalog.primary_key(&table), Vec::new(), TABLE_ROWS);
    for index in scope.catalog.indexes_of(id).iter().filter(|index| scope.is_complete(index)) {
        let (key, cost) = key_for(index, wanted);
        if cost < best.2 {
            best = (index, key, cost);
        }
    }
    let (index, key, cost) = best;
    let selection = scope.is_pristine(&table).then(|| {
        let project = (width < table.columns.len()).then(|| (0..width).map(Expr::Column).collect());
        Arc::new(Selection { project, ..Selection::default() })
    });
    let probed = key.iter().any(|part| matches!(part, Wanted::Probe(_)));
    let scan = Scan { table, width, index: index.clone(), key, selection };
    Ok(Planned { step: Step::Scan(scan), cost, probed })
}

/// The longest key of `index` that `wanted` gives, and the rows that it is taken to find.
fn key_for(index: &Index, wanted: &[Binding]) -> (Vec<Wanted>, f64) {
    let choices = |wanted: &&Wanted| match wanted {
        Wanted::Values(values) => values.len(),
        Wanted::Probe(_) => 1,
    };
    let (mut key, mut keys) = (Vec::new(), 1);
    for &column in &index.columns {
        let known = wanted.iter().filter(|binding| binding.column == column);
        let known = known.map(|binding| &binding.wanted);
        // A constant beats a probe, which would only look it up again for every batch.
        let best = known.min_by_key(|w| (choices(w), matches!(w, Wanted::Probe(_))));
        let Some(part) = best else { break };
        let probes = key.iter().chain([part]).any(|part| matches!(part, Wanted::Probe(_)));
        let most = if probes { MAX_COMBINATIONS / 64 } else { MAX_COMBINATIONS };
        if !key.is_empty() && choices(&part) > 1 && keys * choices(&part) > most {
            break;
        }
        keys *= choices(&part);
        key.push(part.clone());
    }
    let rows = match key.len() {
        0 => TABLE_ROWS,
        all if index.unique && all == index.columns.len() => 1.0,
        some => 1.0 + ROWS_PER_VALUE / some as f64,
    };
    (key, keys as f64 * rows)
}

/// The store's part of `step`, if `step` is only that and more can be added to it.
pub(super) fn pushable(step: &mut Step) -> Option<&mut Selection> {
    let Step::Scan(Scan { selection: Some(selection), .. }) = step else { return None };
    Some(Arc::make_mut(selection)).filter(|selection| selection.reduce == Reduce::Rows)
}

/// Whether `step` is a scan in which all the rows of one lookup agree on these output `columns`.
pub(super) fn keys_determine(step: &Step, columns: &[usize]) -> bool {
    let Step::Scan(Scan { index, key, selection: Some(selection), .. }) = step else {
        return false;
    };
    columns.iter().all(|&column| {
        let source = selection.project.as_ref().map_or(Some(column), |p| p[column].as_column());
        source.is_some_and(|source| index.columns[..key.len()].contains(&source))
    })
}
