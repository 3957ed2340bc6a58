//! Routes by an expression. No index of a table can look one up, but a [computed](crate::computed) index can.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_expr::Expr;

use super::{Access, Route, Way, finished};
use crate::{Catalog, Part, Selection, StoredJoin, Table};

/// Whether `pin` is computed from a table's row, and may have enough values to be worth an index.
pub(super) fn is_indexable(pin: &Expr) -> bool {
    let has_few_values = match pin {
        Expr::Call(_, args) => pin.is_bucket() && args[1] == Expr::literal(64),
        Expr::Case { branches, otherwise } => {
            branches.iter().all(|(_, then)| then.is_constant()) && otherwise.is_constant()
        }
        _ => pin.is_boolean(),
    };
    pin.as_column().is_none() && !pin.is_constant() && !has_few_values
}

/// The tests of the filter that a replica can apply once and for all. They may be what keeps a pin from failing.
fn steady_tests(selection: &Selection) -> impl Iterator<Item = &Expr> {
    selection.filter.iter().flat_map(Expr::conjuncts).filter(|test| !test.uses_now())
}

impl Route {
    /// A projection whose index could look up the expressions that this route has to test, if there are any. Also
    /// gives the columns of that index.
    pub fn wanted_projection(&self, catalog: &Catalog) -> Option<(StoredJoin, Vec<usize>)> {
        let Way::Index(access) = &self.way else { return None };
        let is_tested = access.untested.iter().any(|&pin| is_indexable(&self.pins[pin]));
        (is_tested && self.table.derivation.is_none() && !access.is_single_in(catalog))
            .then_some(())?;
        let Selection { filter, project, .. } = &*self.selection;
        let mut keyed = Vec::from_iter(
            self.pins.iter().filter(|pin| super::selectivity(catalog, &self.table, pin) > 0),
        );
        let read = self.pins.iter().chain(filter).chain(project.as_ref()?);
        let read = read.filter(|expr| !keyed.contains(expr)).flat_map(Expr::columns);
        let primary = catalog.primary_key(&self.table).columns.iter().copied();
        let mut columns = Vec::new();
        let mut place = |expr: Expr| {
            columns.iter().position(|known| *known == expr).unwrap_or_else(|| {
                columns.push(expr);
                columns.len() - 1
            })
        };
        primary.chain(BTreeSet::from_iter(read)).for_each(|column| _ = place(Expr::Column(column)));
        keyed.sort_by_key(|pin| pin.as_column().is_none());
        let key = keyed.into_iter().cloned().map(place).collect();
        let tests = Vec::from_iter(steady_tests(&self.selection).cloned());
        let filter = (!tests.is_empty()).then(|| Expr::and(tests));
        let root =
            Part { table: self.table.id, key: Vec::new(), null_safe: false, filter, columns };
        Some((StoredJoin { parts: vec![root], computed: Vec::new() }, key))
    }
}

/// The same rows of `table` from a computed index, if one can look up more of `pins` than the table's own `access`.
pub(super) fn through_projection(
    catalog: &Catalog,
    (table, access): (&Table, &Access),
    pins: &[Expr],
    selection: &Selection,
) -> Option<Arc<Route>> {
    (pins.iter().any(is_indexable) && !access.is_single_in(catalog)).then_some(())?;
    catalog.derived_from(table.id).iter().find_map(|&id| {
        let projection = catalog.table(id)?;
        let join = projection.projection()?;
        let root = &join.parts[0];
        let mut applied = root.filter.iter().flat_map(Expr::conjuncts);
        applied.all(|test| steady_tests(selection).any(|ours| ours == test)).then_some(())?;
        let computed = join.computed.iter().map(|expr| expr.substitute(&root.columns));
        let held = Vec::from_iter(root.columns.iter().cloned().chain(computed));
        let all =
            |exprs: &[Expr]| exprs.iter().map(|expr| over(expr, &held)).collect::<Option<Vec<_>>>();
        let (pins, project) = (all(pins)?, Some(all(selection.project.as_ref()?)?));
        let filter = all(selection.filter.as_slice())?.pop();
        let selection = Selection { filter, project, reduce: selection.reduce.clone() };
        let better = Access::on_disk(catalog, projection, &pins, &selection)?;
        (better.pins_in_key() > access.pins_in_key())
            .then(|| finished(projection.clone(), pins, Arc::new(selection), Way::Index(better)))
    })
}

/// `expr` over a row that has the values of `held`, if those are all that it needs.
fn over(expr: &Expr, held: &[Expr]) -> Option<Expr> {
    if let Some(at) = held.iter().position(|known| known == expr).filter(|_| !expr.is_constant()) {
        return Some(Expr::Column(at));
    }
    let mut expr = expr.as_column().is_none().then(|| expr.clone())?;
    expr.children_mut().try_for_each(|part| over(part, held).map(|new| *part = new))?;
    Some(expr)
}
