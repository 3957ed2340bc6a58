//! The reads that a view has been provided for, beyond those of a key.

use serde::{Deserialize, Serialize};
use weir_expr::{Aggregate, Expr, SortKey, with_names};

use crate::{Plan, Top, View, WindowCall};

/// A way in which a view is read, beyond giving a key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LearnedRead {
    /// Tests, a limit or an aggregate over the view, with parameters for all values.
    pub pattern: Plan,
    /// Whether it needs more than an index for its key and order, because its tests drop most rows, or
    /// because it merges very many lists.
    pub is_thorough: bool,
    /// Whether even its usual miss is very long. Only then is a thorough read given materializations of which one write
    /// can change any number of keys.
    #[serde(default)]
    pub may_fan_out: bool,
}

/// The size of the page that a declared read asks for.
const PAGE_ROWS: i64 = 20;

impl LearnedRead {
    /// The page that an index of `view` on these `columns` is made for, if any. Its order starts at the first column
    /// with one of the `orders`, or else after the view's own key. The columns before that are given.
    pub fn declared(view: &View, columns: &[usize], orders: &[SortKey]) -> Option<LearnedRead> {
        let order_of = |column: &usize| orders.iter().find(|key| key.column == *column).copied();
        let own = view.readers.first().map(|reader| &reader.key).filter(|key| !key.is_empty());
        let after_key = own.filter(|key| columns.starts_with(key)).map(Vec::len);
        let directed = columns.iter().position(|column| order_of(column).is_some());
        let (given, sorted) = columns.split_at(after_key.into_iter().chain(directed).min()?);
        let pins = given.iter().enumerate().map(|(at, &c)| Expr::Column(c).equals(Expr::Param(at)));
        let order = sorted.iter().map(|c| order_of(c).unwrap_or(SortKey::ascending(*c))).collect();
        let top = Top { order, limit: Some(Expr::literal(PAGE_ROWS)), ..Top::default() };
        let rows = Plan::View { id: view.id, width: view.query.plan.width() };
        let rows = if given.is_empty() { rows } else { rows.filter(Expr::and(pins)) };
        (!sorted.is_empty()).then(|| LearnedRead {
            pattern: rows.top_k(top),
            is_thorough: false,
            may_fan_out: false,
        })
    }

    /// The read, much as SQL would have it. It is of `view`.
    pub fn describe(&self, view: &View) -> String {
        let columns = view.query.columns.iter();
        let mut names = Vec::from_iter(columns.map(|column| column.name.clone()));
        let (mut selected, mut clauses) = ("*".to_owned(), Vec::new());
        let list = |items: Vec<String>, names: &[String]| with_names(&items.join(", "), names);
        let mut last = "";
        for operator in Vec::from_iter(self.pattern.operators()).into_iter().rev() {
            match operator {
                Plan::Filter { predicate, .. } if *predicate != Expr::TRUE => {
                    last = match last {
                        "WHERE" | "HAVING" | "AND" => "AND",
                        "GROUP BY" => "HAVING",
                        _ => "WHERE",
                    };
                    clauses.push(format!(" {last} {}", with_names(&predicate.to_string(), &names)));
                }
                Plan::TopK { top, .. } if !top.order.is_empty() => {
                    let order = top.order.iter().map(SortKey::to_string).collect();
                    clauses.push(format!(" ORDER BY {} LIMIT n", list(order, &names)));
                }
                Plan::Aggregate { group, aggregates, .. } => {
                    let keys = group.iter().map(|&column| Expr::Column(column).to_string());
                    if !group.is_empty() {
                        clauses.push(format!(" GROUP BY {}", list(keys.clone().collect(), &names)));
                    }
                    let all = keys.chain(aggregates.iter().map(Aggregate::to_string));
                    names = all.map(|text| with_names(&text, &names)).collect();
                    (selected, last) = (names.join(", "), "GROUP BY");
                }
                Plan::Window { input, over } => {
                    names.resize(input.width(), String::new());
                    for call in &over.calls {
                        let WindowCall::Aggregate(total, _) = call else { continue };
                        let name = with_names(&format!("{total} OVER ()"), &names);
                        selected = format!("{selected}, {}", names.push_mut(name));
                    }
                }
                _ => {}
            }
        }
        format!("SELECT {selected} FROM {}{}", view.name, clauses.concat())
    }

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
