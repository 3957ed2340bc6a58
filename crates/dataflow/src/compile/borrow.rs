//! Merges a whole view from the partitions of an earlier one, if those have all that it needs.
//!
//! Views with equal partitions are fed by one copy of them. So a view that is a filter, a projection
//! or a shorter list of another takes that one's partitions, and does the rest in its own merge. A
//! view that sends a few first rows never takes partitions that send all, which it would have to hold.

use std::sync::Arc;

use weir_expr::{Aggregate, AggregateFunction, Expr, SortKey};
use weir_plan::{Catalog, Cut, Flow, Join, JoinKind, KeyPart, Leaf, Operator, Reduce};
use weir_types::Type;

use super::build;

/// Beyond this, comparing a partition with every other could take long.
const MAX_OPERATORS: usize = 64;
/// Each map is tried both against one of the other's and without it, which doubles the work below.
const MAX_NESTED_MAPS: usize = 10;

/// The flow with these `partitions` and this `merge`, or one like it that is fed as another view is.
pub(super) fn flow(
    partitions: Vec<Arc<Operator>>,
    mut merge: Arc<Operator>,
    catalog: &Catalog,
) -> Flow {
    let flows = catalog.views().flat_map(|view| &view.readers).map(|reader| &reader.flow);
    let lists: Vec<_> = flows
        .filter_map(
            |flow| if let Flow::Whole { partitions, .. } = flow { Some(partitions) } else { None },
        )
        .collect();
    let is_small = partitions.iter().flat_map(|p| p.operators()).nth(MAX_OPERATORS).is_none();
    let borrow = |theirs: &Vec<Arc<Operator>>| {
        let stand_in = |(index, (own, have))| stand_in(own, have, index);
        // A partition of no use to this view would tie it to tables that it does not name.
        (theirs.len() == partitions.len()).then_some(())?;
        partitions.iter().zip(theirs).enumerate().map(stand_in).collect::<Option<Vec<_>>>()
    };
    if is_small
        && !partitions.is_empty()
        && !lists.contains(&&partitions)
        && let Some((theirs, stand_ins)) = lists.into_iter().find_map(|l| Some((l, borrow(l)?)))
    {
        connect(&mut merge, &stand_ins);
        return Flow::Whole { partitions: theirs.clone(), merge };
    }
    Flow::Whole { partitions, merge }
}

fn connect(operator: &mut Arc<Operator>, stand_ins: &[Arc<Operator>]) {
    match Arc::make_mut(operator) {
        Operator::Exchange(index) => *operator = stand_ins[*index].clone(),
        other => other.inputs_mut().into_iter().for_each(|input| connect(input, stand_ins)),
    }
}

/// What does for the exchange of the partition `wanted`, made from exchange `index`, that of `have`.
fn stand_in(wanted: &Arc<Operator>, have: &Arc<Operator>, index: usize) -> Option<Arc<Operator>> {
    let exchange = Arc::new(Operator::Exchange(index));
    if wanted == have {
        return Some(exchange);
    }
    let (wanted, have) = (unfold(wanted), unfold(have));
    (nested_maps(&wanted) <= MAX_NESTED_MAPS).then_some(())?;
    if let Some(derived) = Derived::of(&wanted, &have) {
        return Some(derived.over(exchange));
    }
    // The first rows of every shard include the first rows of all, which are all that a merge uses.
    let Operator::TopK { input, partition, cut } = &*wanted else { return None };
    let Operator::TopK { cut: Cut { limit, offset: 0, .. }, .. } = *have else { return None };
    (cut.limit? <= limit? && cut.offset == 0).then_some(())?;
    let (input, longer) = (input.clone(), Cut { limit, ..cut.clone() });
    let longer = Operator::TopK { input, partition: partition.clone(), cut: longer };
    let input = Derived::of(&longer, &have)?.over(exchange);
    Some(Arc::new(Operator::TopK { input, partition: partition.clone(), cut: cut.clone() }))
}

/// The most maps on any path from `operator` to a leaf.
fn nested_maps(operator: &Operator) -> usize {
    let below = operator.inputs().into_iter().map(|input| nested_maps(input)).max();
    below.unwrap_or(0) + usize::from(matches!(operator, Operator::Map { .. }))
}

/// The same rows, with no reduction folded into a leaf and no shortcut taken.
fn unfold(operator: &Arc<Operator>) -> Arc<Operator> {
    let leaf = match &**operator {
        Operator::Leaf(leaf) => leaf,
        Operator::Shortcut(shortcut) => return unfold(&shortcut.full),
        other => {
            let mut copy = other.clone();
            copy.inputs_mut().into_iter().for_each(|input| *input = unfold(input));
            return Arc::new(copy);
        }
    };
    let table = Arc::new(Operator::Leaf(Leaf { selection: Arc::default(), ..leaf.clone() }));
    let project = leaf.selection.project.clone().expect("a compiled leaf lists its columns");
    let input =
        Arc::new(Operator::Map { input: table, filter: leaf.selection.filter.clone(), project });
    Arc::new(match leaf.selection.reduce.clone() {
        Reduce::Rows => return input,
        Reduce::Aggregate { group, aggregates } => Operator::Aggregate { input, group, aggregates },
        Reduce::First { order, limit } => {
            let cut = Cut { order, limit: Some(limit), ..Cut::default() };
            Operator::TopK { input, partition: Vec::new(), cut }
        }
    })
}

/// One operator's rows, in terms of another's.
struct Derived {
    /// What must be true of the other's row.
    tests: Vec<Expr>,
    /// `None` for the other's row as it is.
    columns: Option<Vec<Expr>>,
}

impl Derived {
    fn of(wanted: &Operator, have: &Operator) -> Option<Derived> {
        match (wanted, have) {
            _ if wanted == have => Some(Derived { tests: Vec::new(), columns: None }),
            (Operator::Map { input, filter, project }, Operator::Map { input: below, .. })
                if let Some(derived) = Derived::of(input, below) =>
            {
                derived.then(filter, project)?.through(have)
            }
            (Operator::Map { input, filter, project }, _) => {
                Derived::of(input, have)?.then(filter, project)
            }
            (_, Operator::Map { input, .. }) => Derived::of(wanted, input)?.through(have),
            (Operator::Join(wanted), Operator::Join(have)) => Derived::of_join(wanted, have),
            (
                Operator::Aggregate { input, group, aggregates },
                Operator::Aggregate { input: rows, group: by, aggregates: known },
            ) => Derived::of(input, rows)?.grouped((group, aggregates), (by, known)),
            (
                Operator::TopK { input, partition, cut },
                Operator::TopK { input: rows, partition: per, cut: known },
            ) if cut.numbering.is_none() => {
                let derived =
                    Derived::of(input, rows).filter(|derived| derived.tests.is_empty())?;
                let restate =
                    |key: &SortKey| Some(SortKey { column: derived.place(key.column)?, ..*key });
                let order = cut.order.iter().map(restate).collect::<Option<_>>()?;
                (derived.places(partition)? == *per && Cut { order, ..cut.clone() } == *known)
                    .then_some(derived)
            }
            _ => None,
        }
    }

    fn over(self, input: Arc<Operator>) -> Arc<Operator> {
        let filter = (!self.tests.is_empty()).then(|| Expr::and(self.tests));
        match self.columns {
            Some(project) => Arc::new(Operator::Map { input, filter, project }),
            None => input,
        }
    }

    fn restate(&self, expr: &Expr) -> Expr {
        self.columns.as_ref().map_or_else(|| expr.clone(), |columns| expr.substitute(columns))
    }

    /// Which of the other's columns `column` is, unless it is computed.
    fn place(&self, column: usize) -> Option<usize> {
        self.restate(&Expr::Column(column)).as_column()
    }

    fn places(&self, columns: &[usize]) -> Option<Vec<usize>> {
        columns.iter().map(|&column| self.place(column)).collect()
    }

    /// These rows, filtered and projected.
    fn then(mut self, filter: &Option<Expr>, project: &[Expr]) -> Option<Derived> {
        let columns = self.columns.as_deref().unwrap_or_default();
        if columns.iter().any(Expr::can_fail)
            || self.columns.is_some() && !build::is_cheap(columns, filter, project)
            || !self.tests.is_empty() && filter.iter().any(Expr::can_fail)
        {
            return None;
        }
        let tests = filter.iter().flat_map(|test| self.restate(test).into_conjuncts());
        self.tests.extend(Vec::from_iter(tests));
        self.columns = Some(project.iter().map(|expr| self.restate(expr)).collect());
        Some(self)
    }

    /// These rows, which are in terms of the input of `map`, in terms of its output.
    fn through(self, map: &Operator) -> Option<Derived> {
        let Operator::Map { filter, project, .. } = map else { unreachable!("a map") };
        let (columns, made) =
            (self.columns?, Vec::from_iter(filter.iter().flat_map(Expr::conjuncts)));
        // The other view's failures must not become this one's.
        let has_same_rows = self.tests.iter().all(|test| made.contains(&test));
        let is_harmless = |expr: &Expr| {
            !expr.can_fail() || has_same_rows && (columns.contains(expr) || made.contains(&expr))
        };
        let has_all_rows = made.iter().all(|test| self.tests.contains(test));
        (has_all_rows && project.iter().chain(made.iter().copied()).all(is_harmless))
            .then_some(())?;
        let tests = self.tests.iter().filter(|test| !made.contains(test));
        Some(Derived {
            tests: tests.map(|test| in_terms_of(test, project)).collect::<Option<_>>()?,
            columns: Some(
                columns.iter().map(|expr| in_terms_of(expr, project)).collect::<Option<_>>()?,
            ),
        })
    }

    /// An aggregate of these rows, in terms of one of the other's rows by the same columns.
    fn grouped(
        self,
        (group, aggregates): (&[usize], &[Aggregate]),
        (by, known): (&[usize], &[Aggregate]),
    ) -> Option<Derived> {
        let has_tests = !self.tests.is_empty();
        (self.places(group)? == by && !(has_tests && by.is_empty())).then_some(())?;
        let place = |aggregate: &Aggregate| {
            let sorted = Vec::from_iter(aggregate.order.iter().map(|key| key.column));
            let mut aggregate = aggregate.clone();
            aggregate
                .order
                .iter_mut()
                .zip(self.places(&sorted)?)
                .for_each(|(key, c)| key.column = c);
            aggregate.exprs_mut().for_each(|expr| *expr = self.restate(expr));
            known.iter().position(|known| *known == aggregate)
        };
        let places: Vec<_> = aggregates.iter().map(place).collect::<Option<_>>()?;
        let is_harmless = |(n, other)| !can_fail(other) || !has_tests && places.contains(&n);
        (known.iter().enumerate().all(is_harmless) && !self.tests.iter().any(Expr::can_fail))
            .then_some(())?;
        let groups = Vec::from_iter(by.iter().copied().map(Expr::Column));
        let columns = (0..by.len()).chain(places.iter().map(|place| by.len() + place));
        Some(Derived {
            tests: self
                .tests
                .iter()
                .map(|test| in_terms_of(test, &groups))
                .collect::<Option<_>>()?,
            columns: Some(columns.map(Expr::Column).collect()),
        })
    }

    fn of_join(wanted: &Join, have: &Join) -> Option<Derived> {
        let (left, right) =
            (Derived::of(&wanted.left, &have.left)?, Derived::of(&wanted.right, &have.right)?);
        let shifted = right.places(&Vec::from_iter(0..wanted.right_width))?.into_iter();
        let mut columns = left.places(&Vec::from_iter(0..wanted.left_width))?;
        columns.extend(shifted.map(|column| column + have.left_width));
        let part = |part: &KeyPart| match *part {
            KeyPart::Column(column) => KeyPart::Column(columns[column]),
            key => key,
        };
        let is_same = wanted.kind == have.kind
            && wanted.partner.iter().map(part).eq(have.partner.iter().copied())
            && left.places(&wanted.not_null)? == have.not_null
            && wanted.residual.as_ref().map(|test| test.map_columns(|c| columns[c]))
                == have.residual
            && (right.tests.is_empty() || wanted.kind == JoinKind::Inner);
        let of_right = right.tests.iter().map(|test| test.map_columns(|c| c + have.left_width));
        let tests: Vec<_> = left.tests.into_iter().chain(of_right).collect();
        let sees_more = !tests.is_empty() && have.residual.iter().any(Expr::can_fail);
        (is_same && !sees_more).then_some(())?;
        if !wanted.kind.keeps_right() {
            columns.truncate(wanted.left_width);
        }
        Some(Derived { tests, columns: Some(columns.into_iter().map(Expr::Column).collect()) })
    }
}

/// `expr` over a row of `columns`, which are in the same terms as it is, if they suffice.
fn in_terms_of(expr: &Expr, columns: &[Expr]) -> Option<Expr> {
    if let Some(column) = columns.iter().position(|column| column == expr) {
        return Some(Expr::Column(column));
    }
    let mut expr = Some(expr.clone()).filter(|expr| expr.as_column().is_none())?;
    for child in expr.children_mut() {
        *child = in_terms_of(child, columns)?;
    }
    Some(expr)
}

fn can_fail(aggregate: &Aggregate) -> bool {
    use AggregateFunction::{Avg, BoolAnd, BoolOr, Count, Max, Min, Sum};
    let is_safe = matches!(
        aggregate.function,
        Count
            | Min
            | Max
            | BoolAnd
            | BoolOr
            | Sum(Type::Int8 | Type::Numeric(_))
            | Avg(Type::Numeric(_))
    );
    !is_safe || aggregate.exprs().any(Expr::can_fail)
}
