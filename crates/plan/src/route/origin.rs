//! Where the values of a materialization's column come from.
//!
//! Joins, the keys of groups, `min`, `max`, `coalesce` and `CASE` all pass values on unchanged. So what is true of
//! all the values in some tables is true of those above: a window has no row to lose while no table has one at its edge.

use std::sync::Arc;

use weir_expr::Expr;
use weir_types::TableId;

use super::{Need, Route, Router, kept};
use crate::{Catalog, Derivation, Groups};

/// Each level of materializations may double the ways down.
const MAX_STEPS: usize = 4096;

/// An expression over the rows of a table, whose values are passed on to a materialization.
#[derive(Clone, Debug)]
pub struct Origin {
    /// The table.
    pub table: TableId,
    /// The expression.
    pub value: Expr,
    /// For each materialization from the top down, which of its sources the value comes through.
    pub path: Vec<usize>,
    /// What the table's row must pass. It may be what keeps the expression from failing.
    filter: Option<Expr>,
}

impl Origin {
    /// Those of every value but NULL that `value` has over the rows of `table`. One is absent where a value is made
    /// on the way, as a sum is.
    pub fn all(catalog: &Catalog, table: TableId, value: &Expr) -> Vec<Option<Origin>> {
        let start = Origin { table, value: value.clone(), path: Vec::new(), filter: None };
        let (mut found, mut unvisited) = (Vec::new(), vec![start]);
        for _ in 0..MAX_STEPS {
            let Some(origin) = unvisited.pop() else { return found };
            match catalog.table(origin.table).and_then(|table| table.derivation.as_deref()) {
                None => found.push(Some(origin)),
                Some(derivation) => match origin.step_down(derivation) {
                    Some(lower) => unvisited.extend(lower),
                    None => found.push(None),
                },
            }
        }
        found.extend(unvisited.into_iter().map(|_| None));
        found
    }

    fn step_down(&self, derivation: &Derivation) -> Option<Vec<Origin>> {
        let beside = |value: &Expr| Origin { value: value.clone(), ..self.clone() };
        let beneath = |nth: usize, value: Expr, filter: &Option<Expr>| {
            let (table, path) = (derivation.sources()[nth], [&self.path[..], &[nth]].concat());
            Some(vec![Origin { table, value, path, filter: filter.clone() }])
        };
        match (&self.value, derivation) {
            (value, _) if *value == Expr::NULL => Some(Vec::new()),
            (value, _) if let Some(values) = alternatives(value) => {
                Some(values.into_iter().map(beside).collect())
            }
            (value, Derivation::Join(join)) => {
                let width = join.start_of(join.parts.len());
                if let Some(nth) = value.as_column().and_then(|column| column.checked_sub(width)) {
                    return Some(vec![beside(&join.computed[nth])]);
                }
                let (nth, value) = join.carried(value)?;
                beneath(nth, value, &join.parts[nth].filter)
            }
            (value, Derivation::Pairs(pairs)) => {
                let (nth, value) = pairs.carried(value)?;
                beneath(nth, value, &pairs.sides[nth].filter)
            }
            (value, Derivation::Groups(groups)) => {
                let value = match value.as_column()?.checked_sub(groups.key.len()) {
                    None => groups.carried(value)?,
                    Some(nth) => {
                        let extreme =
                            groups.aggregates.get(nth).filter(|it| Groups::is_extreme(it));
                        extreme?.args[0].clone()
                    }
                };
                beneath(0, value, &groups.filter)
            }
        }
    }

    /// The route to the primary keys of the table's rows that have a given value. It reads one index.
    pub fn route(&self, catalog: &Catalog) -> Arc<Route> {
        let router = Router(catalog);
        let primary = catalog.primary_key(&router.table(self.table)).columns.iter();
        let selection = kept(self.filter.clone(), primary.copied().map(Expr::Column).collect());
        router.route(self.table, vec![self.value.clone()], Arc::new(selection))
    }

    /// The index that has the values in order: the table's, or for an expression, that of its projection.
    pub fn need(&self, catalog: &Catalog) -> Option<Need> {
        let route = self.route(catalog);
        let column = route.pins[0].as_column()?;
        Some(Need::new(catalog, &route.table, Vec::new(), &kept(None, Vec::new()), Some(column)))
    }
}

impl Groups {
    /// Where the values that its window tests come from, if it has one and they all come from tables.
    pub fn origins_of_window(&self, catalog: &Catalog) -> Option<Vec<Origin>> {
        let value = Expr::Column(self.window.as_ref()?.column);
        Origin::all(catalog, self.source, &value).into_iter().collect()
    }
}

/// The expressions among which `value` chooses, if that is all it does.
pub(crate) fn alternatives(value: &Expr) -> Option<Vec<&Expr>> {
    match value {
        Expr::Coalesce(values) => Some(values.iter().collect()),
        Expr::Case { branches, otherwise } => {
            Some(branches.iter().map(|(_, then)| then).chain([&**otherwise]).collect())
        }
        _ => None,
    }
}
