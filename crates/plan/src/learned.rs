//! The reads that a view has been provided for, beyond those of a key.

use serde::{Deserialize, Serialize};
use weir_expr::{Aggregate, Expr, SortKey};

use crate::{Plan, Top, View};

/// A way in which a view is read, beyond giving a key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LearnedRead {
    /// Tests, a limit or an aggregate over the view, with parameters for all values.
    pub pattern: Plan,
    /// Whether it needs more than an index for its key and order, because its tests drop most rows, or
    /// because it merges very many lists.
    pub is_thorough: bool,
}

impl LearnedRead {
    /// The same read of the view `new`, which replaces `old`, if that has the columns which it uses.
    pub fn carried_over(&self, old: &View, new: &View) -> Option<LearnedRead> {
        let place = |column: usize| {
            let wanted = old.query.columns.get(column)?;
            new.query.columns.iter().position(|it| (&it.name, &it.ty) == (&wanted.name, &wanted.ty))
        };
        let places = Vec::from_iter((0..old.query.plan.width()).map(place));
        let (pattern, _) = renumber(&self.pattern, &places, new.query.plan.width())?;
        Some(LearnedRead { pattern, ..*self })
    }
}

/// A `pattern` over a view of `width` whose columns have gone to `places`, and where its own have gone.
fn renumber(
    pattern: &Plan,
    places: &[Option<usize>],
    width: usize,
) -> Option<(Plan, Vec<Option<usize>>)> {
    let (input, places) = match (pattern, &pattern.children()[..]) {
        (&Plan::View { id, .. }, _) => return Some((Plan::View { id, width }, places.to_vec())),
        (_, [input]) => renumber(input, places, width)?,
        _ => return None,
    };
    let moved = |expr: &Expr| {
        let has_all = expr.columns().iter().all(|&column| places[column].is_some());
        has_all.then(|| expr.map_columns(|column| places[column].expect("it has a place")))
    };
    match pattern {
        Plan::Filter { predicate, .. } => Some((input.filter(moved(predicate)?), places)),
        Plan::TopK { top, .. } => {
            let key = |key: &SortKey| Some(SortKey { column: places[key.column]?, ..*key });
            let order = top.order.iter().map(key).collect::<Option<_>>()?;
            Some((input.top_k(Top { order, ..top.clone() }), places))
        }
        Plan::Aggregate { group, aggregates, .. } => {
            let aggregate = |it: &Aggregate| {
                Some(Aggregate {
                    args: it.args.iter().map(moved).collect::<Option<_>>()?,
                    ..it.clone()
                })
            };
            let group = group.iter().map(|&column| places[column]).collect::<Option<_>>()?;
            let plan =
                input.aggregate(group, aggregates.iter().map(aggregate).collect::<Option<_>>()?);
            Some((plan, (0..pattern.width()).map(Some).collect()))
        }
        _ => None,
    }
}
