//! The order that rows come in, where a query does not say or leaves ties.
//!
//! A plan yields a bag, but PostgreSQL passes rows along in sequence, and applications rely on it:
//! an array's elements stay in order, and two `array_agg`s of one query line up. So the binder keeps,
//! beside each plan, the columns that would sort its rows into that sequence: a table's primary key,
//! an element's position, a branch's number. Aggregates, windows, limits and the client's result
//! sort by them. They are ordinary columns, so a view stays a function of its tables, and the
//! optimizer prunes them wherever nothing asked.
//!
//! They also say which rows a top-k keeps. That is decided here, from the rows that it chooses among. So it is
//! the same for every copy of a subquery and in every statement, whichever columns those go on to read.

use weir_expr::{Aggregate, Expr, SortKey};
pub(super) use weir_plan::KeyOrigin as Origin;
use weir_plan::{Numbering, Plan, Sorting, Top, is_unique};
use weir_types::{HashSet, Result, Type};

use super::Binder;
use crate::algebra::extend;
use crate::optimize::with_join_keys;

/// Keys that leave no tie between rows that differ.
#[derive(Clone, Debug, Default)]
pub(super) struct Order {
    keys: Vec<(SortKey, Origin)>,
    /// The columns of some keys that are known not to be needed for that, as a user's id beside that of a post.
    spare: HashSet<usize>,
}

impl Order {
    fn of(keys: impl IntoIterator<Item = (SortKey, Origin)>) -> Order {
        Order { keys: keys.into_iter().collect(), spare: HashSet::default() }
    }

    pub fn new(keys: impl IntoIterator<Item = SortKey>, origin: Origin) -> Order {
        Order::default().then(Order::of(keys.into_iter().map(|key| (key, origin))))
    }

    /// The order that a plain view has stored.
    pub fn of_view(keys: &[SortKey], origins: &[Origin]) -> Order {
        assert_eq!(keys.len(), origins.len(), "each key has an origin");
        Order::of(keys.iter().copied().zip(origins.iter().copied()))
    }

    pub fn origins(&self) -> Vec<Origin> {
        self.keys.iter().map(|(_, origin)| *origin).collect()
    }

    pub fn position(column: usize) -> Order {
        Order::new([SortKey::ascending(column)], Origin::Position)
    }

    pub fn arbitrary(columns: impl IntoIterator<Item = usize>) -> Order {
        Order::new(columns.into_iter().map(SortKey::ascending), Origin::Arbitrary)
    }

    /// This order, with its ties broken by `next`.
    pub fn then(mut self, next: Order) -> Order {
        let mut seen: HashSet<usize> = self.keys.iter().map(|(k, _)| k.column).collect();
        self.keys.extend(next.keys.into_iter().filter(|(key, _)| seen.insert(key.column)));
        self.spare.extend(next.spare);
        self
    }

    /// The order of these rows once an `ORDER BY` has sorted them by `keys`.
    pub fn sorted_by(mut self, keys: &[SortKey]) -> Order {
        for (_, origin) in self.keys.iter_mut().filter(|_| !keys.is_empty()) {
            *origin = match *origin {
                Origin::Clause => Origin::EarlierClause,
                // Were it to break ties, a page in the view's reverse order could not be read backward.
                Origin::ViewClause => Origin::Arbitrary,
                other => other,
            };
        }
        Order::new(keys.iter().copied(), Origin::Clause).then(self)
    }

    /// The order of a join that takes each of these rows in turn, and finds its partners in `inner`.
    /// Unless the join is lateral, PostgreSQL may as well take them the other way about.
    pub fn joined(self, mut inner: Order, is_lateral: bool) -> Order {
        if !is_lateral && self.keys.last().is_some_and(|(_, origin)| *origin == Origin::Arbitrary) {
            inner.keys.iter_mut().for_each(|(_, origin)| *origin = Origin::Arbitrary);
        }
        self.then(inner)
    }

    /// The same order over renumbered columns.
    pub fn map_columns(mut self, mut f: impl FnMut(usize) -> usize) -> Order {
        let spare = std::mem::take(&mut self.spare);
        for (key, _) in &mut self.keys {
            let old = key.column;
            key.column = f(old);
            self.spare.extend(spare.contains(&old).then_some(key.column));
        }
        Order::default().then(self)
    }

    /// The same order over a projection, which gains the columns that it lacks.
    pub fn through(self, exprs: &mut Vec<Expr>) -> Order {
        self.map_columns(|column| {
            exprs.iter().position(|expr| expr.as_column() == Some(column)).unwrap_or_else(|| {
                exprs.push(Expr::Column(column));
                exprs.len() - 1
            })
        })
    }

    /// Every key, for those who must agree with each other on one sequence.
    pub fn all(&self) -> Vec<SortKey> {
        self.up_to_last(|_| true)
    }

    fn columns(&self) -> Vec<usize> {
        self.keys.iter().map(|(key, _)| key.column).collect()
    }

    /// The columns that are enough to tell the rows apart.
    pub fn needed(&self) -> Vec<usize> {
        self.columns().into_iter().filter(|column| !self.spare.contains(column)).collect()
    }

    /// `aggregate`, taking rows in this order wherever its own leaves a choice.
    pub fn feed(&self, mut aggregate: Aggregate) -> Aggregate {
        // PostgreSQL sorts by the arguments to find the distinct ones.
        if aggregate.function.is_ordered() && !aggregate.distinct {
            aggregate.order = self.clone().sorted_by(&aggregate.order).all();
        }
        aggregate
    }

    /// The keys that a client could tell were not followed.
    pub fn expected(&self) -> Vec<SortKey> {
        self.up_to_last(|origin| origin != Origin::Arbitrary)
    }

    /// Those, and as many more as it takes to leave no tie.
    pub fn decisive(&self) -> Vec<SortKey> {
        let mut keys = self.expected();
        let rest = self.keys[keys.len()..].iter().map(|(key, _)| *key);
        keys.extend(rest.filter(|key| !self.spare.contains(&key.column)));
        keys
    }

    /// Whether positions alone tell the rows apart.
    pub fn is_by_position(&self) -> bool {
        let is_spare = |key: &SortKey| self.spare.contains(&key.column);
        self.keys.iter().all(|(key, origin)| *origin == Origin::Position || is_spare(key))
    }

    /// The same order, whose ties are to be broken by every key.
    pub fn in_full(self) -> Order {
        Order::of(self.keys)
    }

    /// The keys that some `ORDER BY` asked for.
    pub fn written(&self) -> Vec<SortKey> {
        self.up_to_last(|origin| !matches!(origin, Origin::Position | Origin::Arbitrary))
    }

    /// The keys of the latest `ORDER BY`.
    pub fn latest_clause(&self) -> Vec<SortKey> {
        self.up_to_last(|origin| origin == Origin::Clause)
    }

    /// The first keys, as far as some `ORDER BY` asked for them. Those of the latest are left out if it `is_dropped`.
    pub fn leading_clauses(&self, is_dropped: bool) -> Vec<SortKey> {
        let keys = self.keys.iter().skip_while(|it| is_dropped && it.1 == Origin::Clause);
        let is_written =
            |it: &&(SortKey, Origin)| matches!(it.1, Origin::Clause | Origin::EarlierClause);
        keys.take_while(is_written).map(|(key, _)| *key).collect()
    }

    fn up_to_last(&self, test: impl Fn(Origin) -> bool) -> Vec<SortKey> {
        let count =
            self.keys.iter().rposition(|(_, origin)| test(*origin)).map_or(0, |last| last + 1);
        self.keys[..count].iter().map(|(key, _)| *key).collect()
    }
}

/// The branches of a `UNION ALL`. Each row is the visible columns, the branch's number, and the
/// branch's own keys. Keys are only compared within a branch, so branches share their columns.
pub(super) struct Branches {
    /// Each is a projection.
    inputs: Vec<Plan>,
    order: Order,
}

impl Branches {
    pub fn new(width: usize) -> Branches {
        Branches { inputs: Vec::new(), order: Order::position(width) }
    }

    /// Takes apart what [`finish`](Self::finish) gave, so that a chain of unions is one operator.
    pub fn resume(plan: Plan, order: Order) -> Branches {
        let Plan::Union(inputs) = plan else { unreachable!("the branches were left as a union") };
        Branches { inputs, order }
    }

    /// Adds `exprs` of each row of `plan`, whose rows come in `order`.
    pub fn push(&mut self, plan: Plan, mut exprs: Vec<Expr>, order: Order) {
        let first = exprs.len();
        exprs.push(Expr::literal(self.inputs.len() as i64));
        for (key, origin) in order.keys {
            // The next column that sorts as this key does, or else a new one.
            let is_spare = order.spare.contains(&key.column);
            let wanted = |column| (SortKey { column, ..key }, origin);
            let fits = |at: usize| {
                let is_alike = |k| k == &wanted(at) && self.order.spare.contains(&at) == is_spare;
                self.order.keys.get(at - first).is_none_or(is_alike)
            };
            while !fits(exprs.len()) {
                exprs.push(Expr::NULL);
            }
            if exprs.len() == first + self.order.keys.len() {
                self.order.keys.push(wanted(exprs.len()));
                self.order.spare.extend(is_spare.then_some(exprs.len()));
            }
            exprs.push(Expr::Column(key.column));
        }
        self.inputs.push(plan.project(exprs));
        for input in &mut self.inputs {
            let Plan::Project { exprs, .. } = input else { unreachable!("a branch is projected") };
            exprs.resize(first + self.order.keys.len(), Expr::NULL);
        }
    }

    pub fn finish(self) -> (Plan, Order) {
        (Plan::Union(self.inputs), self.order)
    }
}

impl Binder<'_> {
    /// Finds the keys of `order` that the rows of `plan` can be told apart without. An index can then give the
    /// order of a top-k, though its rows are joined to others or are those of a view.
    pub(super) fn find_spare_keys(&mut self, plan: &Plan, order: &mut Order) -> Result<()> {
        let mut needed = order.needed();
        if needed.len() < 2 {
            return Ok(());
        }
        self.budget.charge(plan.operators().count() * needed.len() / 16)?;
        let plan = with_join_keys(plan);
        if !is_unique(&plan, &needed, self.catalog) {
            return Ok(());
        }
        for at in (0..needed.len()).rev() {
            let column = needed.remove(at);
            match is_unique(&plan, &needed, self.catalog) {
                true => _ = order.spare.insert(column),
                false => needed.insert(at, column),
            }
        }
        Ok(())
    }

    /// Breaks the ties of `order` by the values of these `columns`, as must be done for a materialized view. If
    /// rows could still tie, their text decides, since `1.0` equals `1.00`.
    pub(super) fn order_by_values(
        &mut self,
        plan: &mut Plan,
        order: &mut Order,
        columns: Vec<(usize, Type)>,
    ) -> Result<()> {
        *order = std::mem::take(order).then(Order::arbitrary(columns.iter().map(|(at, _)| *at)));
        let spellings = self.spellings(columns)?;
        if !spellings.is_empty() && !is_unique(plan, &order.columns(), self.catalog) {
            let texts = spellings.iter().map(|it| it.text.map_columns(|_| it.index));
            let (spelled, places) = extend(std::mem::replace(plan, Plan::unit()), texts);
            (*plan, *order) = (spelled, std::mem::take(order).then(Order::arbitrary(places)));
        }
        Ok(())
    }

    /// Whether rows of `plan` might tie in `order`. Only a materialized view or a recursion has rows that no key tells apart.
    pub(super) fn may_have_equal_rows(&self, plan: &Plan, order: &Order) -> bool {
        let recurs = |it: &Plan| matches!(it, Plan::Recursive { .. } | Plan::WorkingTable { .. });
        (self.reads_materialized_view(plan) || plan.operators().any(recurs))
            && !is_unique(&with_join_keys(plan), &order.columns(), self.catalog)
    }

    /// Numbers the rows of `plan` that tie in `order`, if any might, and says whether it did.
    pub(super) fn number_equal_rows(&self, plan: &mut Plan, order: &mut Order) -> bool {
        let (partition, may_tie) = (order.columns(), self.may_have_equal_rows(plan, order));
        if may_tie {
            *order = std::mem::take(order).in_full().then(Order::arbitrary([plan.width()]));
            let top = Top { partition, numbering: Some(Numbering::RowNumber), ..Top::default() };
            *plan = std::mem::replace(plan, Plan::unit()).top_k(top);
        }
        may_tie
    }

    pub(super) fn reads_materialized_view(&self, plan: &Plan) -> bool {
        let is_view = |plan: &Plan| matches!(plan, Plan::View { .. });
        plan.operators().any(|operator| {
            let Plan::View { id, .. } = operator else { return false };
            self.plain_views.get(id).is_none_or(|(query, _)| query.plan.operators().any(is_view))
        })
    }

    /// The keys that the rows of `plan` must be sorted by, to come in `order` when it is run once.
    /// There are none if they stream in that order anyway, as a series too long for memory must.
    pub(super) fn keys_to_sort(&self, plan: &Plan, order: &Order) -> Result<Vec<SortKey>> {
        let expected = order.expected();
        if expected.is_empty() || !order.written().is_empty() {
            return Ok(expected);
        }
        let keys = Vec::from_iter(order.keys.iter().map(|(key, origin)| (key.column, *origin)));
        let streams = streams_in_order(&self.optimize(plan.clone())?, &keys);
        Ok(if streams { Vec::new() } else { expected })
    }

    /// Why the rows of `plan` would be sorted by `order`, if that matters.
    pub(super) fn sorting_of(&self, plan: &Plan, order: &Order) -> Sorting {
        let matters = self.has_effect(plan) || self.reads_shared_effect(plan);
        match order.keys.first() {
            _ if self.subplans.is_none() || !matters => Sorting::Unknown,
            None | Some((_, Origin::Position | Origin::Arbitrary)) => Sorting::Implied,
            Some(_) => Sorting::Written,
        }
    }

    /// `plan`, made to yield its rows in `order` when it is run once.
    pub(super) fn in_order(&self, plan: Plan, order: &Order) -> Result<Plan> {
        // Ties are broken as a limit above will break them, so that it keeps the first rows.
        let is_sorted = !self.keys_to_sort(&plan, order)?.is_empty();
        let sorting = self.sorting_of(&plan, order);
        let order = if is_sorted { order.decisive() } else { Vec::new() };
        // The executor sorts for a top-k. The offset keeps the optimizer from dropping this one.
        let top = Top { order, sorting, ..Top::fence() };
        Ok(if top.order.is_empty() { plan } else { plan.top_k(top) })
    }
}

/// Whether the executor yields the rows of `plan` in the order of these columns. Of an arbitrary key, it is enough that
/// equal values come together. The planner keeps to this (`exec/src/planner/sequence.rs`).
fn streams_in_order(plan: &Plan, keys: &[(usize, Origin)]) -> bool {
    let Some(last) = keys.iter().rposition(|(_, origin)| *origin == Origin::Position) else {
        return true;
    };
    let keys = &keys[..=last];
    match plan {
        Plan::Constant { .. } => true,
        Plan::Filter { input, .. } => streams_in_order(input, keys),
        Plan::Project { input, exprs } => {
            let varying = keys.iter().filter(|(column, _)| !exprs[*column].is_constant());
            let below = varying.map(|&(column, origin)| Some((exprs[column].as_column()?, origin)));
            below.collect::<Option<Vec<_>>>().is_some_and(|below| streams_in_order(input, &below))
        }
        // The branches come one after another, so the first key must be their number.
        Plan::Union(inputs) => {
            let filled = inputs
                .iter()
                .filter(|it| !matches!(it, Plan::Constant { rows, .. } if rows.is_empty()));
            let numbers = filled.map(|input| only_number(input, keys[0].0));
            numbers.is_sorted_by(|a, b| a.is_some() && a < b)
                && inputs.iter().all(|input| streams_in_order(input, keys))
        }
        Plan::FlatMap { input, function } => {
            let width = input.width();
            let (below, own) = keys.split_at(keys.iter().take_while(|it| it.0 < width).count());
            own.iter().all(|it| function.ordinality && it.0 + 1 == width + function.width())
                && streams_in_order(input, below)
        }
        // The planner takes the sources of joins in any order, outer ones too, and may add a list to start from.
        // So it is asked for the order, and sorts only as far as its choice makes that necessary.
        Plan::Join { .. } => false,
        Plan::Table { .. }
        | Plan::View { .. }
        | Plan::Aggregate { .. }
        | Plan::TopK { .. }
        | Plan::Window { .. }
        | Plan::Recursive { .. }
        | Plan::WorkingTable { .. }
        | Plan::WithSubplans { .. } => false,
    }
}

/// The integer that all the rows of `plan` have in `column`, if that is plain to see.
fn only_number(plan: &Plan, column: usize) -> Option<i64> {
    match plan {
        Plan::Filter { input, .. } => only_number(input, column),
        Plan::Project { input, exprs } => match &exprs[column] {
            Expr::Column(column) => only_number(input, *column),
            value => value.as_literal()?.as_int(),
        },
        Plan::Constant { rows, .. } if rows.len() == 1 => rows[0][column].as_literal()?.as_int(),
        _ => None,
    }
}
