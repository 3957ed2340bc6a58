//! Random plans. Values come from a tiny range, so that keys collide, tie and empty often.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use weir_expr::{Aggregate, AggregateFunction, Comparison, Expr, SortKey};
use weir_plan::{JoinKey, JoinKind, Numbering, Plan, TableFunction, TableFunctionKind, Top};
use weir_types::{Error, SqlState, TableId, Type, Value};

/// The columns of each table, which are all `bigint`.
const WIDTH: usize = 4;
const MAX_WIDTH: usize = 9;
pub const VALUES: i64 = 4;

pub struct Generator {
    pub random: StdRng,
    pub tables: Vec<TableId>,
    /// Plans made so far. Using them again makes diamonds, self-joins and views that share.
    made: Vec<Plan>,
    /// Whether expressions may fail.
    pub fallible: bool,
    /// Whether a limit may fall among rows that its order ties.
    pub has_ties: bool,
}

impl Generator {
    pub fn new(mut random: StdRng, tables: Vec<TableId>) -> Generator {
        let (fallible, has_ties) = (random.random_bool(0.2), random.random_bool(0.4));
        Generator { fallible, has_ties, random, tables, made: Vec::new() }
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.random.random_range(0..bound)
    }

    pub fn one_in(&mut self, odds: usize) -> bool {
        self.below(odds) == 0
    }

    pub fn value(&mut self) -> Value {
        if self.one_in(7) { Value::Null } else { Value::Int(self.random.random_range(0..VALUES)) }
    }

    pub fn columns(&mut self, width: usize, at_most: usize) -> Vec<usize> {
        let count = if self.one_in(6) { 0 } else { 1 + self.below(at_most) };
        (0..count).map(|_| self.below(width)).collect()
    }

    pub fn order(&mut self, width: usize) -> Vec<SortKey> {
        let columns = self.columns(width, 2).into_iter();
        let key =
            |column| SortKey { column, descending: self.one_in(2), nulls_first: self.one_in(2) };
        columns.map(key).collect()
    }

    fn column(&mut self, width: usize) -> Expr {
        Expr::Column(self.below(width))
    }

    fn scalar(&mut self, width: usize) -> Expr {
        match self.below(10) {
            0 => Expr::Literal(self.value()),
            1 => self.column(width).minus(self.column(width)),
            2 => Expr::Coalesce(vec![self.column(width), Expr::literal(1)]),
            _ => self.column(width),
        }
    }

    /// `expr`, perhaps made to fail for some rows.
    fn fragile(&mut self, expr: Expr, width: usize) -> Expr {
        if !self.fallible || self.one_in(2) {
            return expr;
        }
        let error = Error::new(SqlState::DIVISION_BY_ZERO, format!("failure {}", self.below(3)));
        let unlucky = [(); 2].map(|()| self.column(width).equals(Expr::Literal(self.value())));
        Expr::when(Expr::and(unlucky), Expr::Fail(error), expr)
    }

    fn comparison(&mut self) -> Comparison {
        use Comparison::{Eq, Ge, Gt, Le, Lt, Ne};
        [Eq, Ge, Gt, Le, Lt, Ne, Ne, Ne][self.below(8)]
    }

    fn test(&mut self, width: usize) -> Expr {
        let test = match self.below(6) {
            0 => !self.column(width).is_null(),
            _ => self.column(width).compare(self.comparison(), self.scalar(width)),
        };
        self.fragile(test, width)
    }

    fn aggregate(&mut self, columns: std::ops::Range<usize>) -> Aggregate {
        use AggregateFunction::{Count, Max, Min, Sum};
        let width = columns.len();
        let function = [Count, Count, Sum(Type::Int8), Min, Max][self.below(5)].clone();
        let argument = self.scalar(width);
        let mut aggregate = match self.one_in(5) {
            true => Aggregate::count_rows(),
            false => Aggregate::new(function, vec![self.fragile(argument, width)]),
        };
        aggregate.distinct = !aggregate.args.is_empty() && self.one_in(8);
        aggregate.filter = self.one_in(6).then(|| self.test(width));
        aggregate.map_columns(|column| column + columns.start)
    }

    fn plan(&mut self, depth: usize) -> Plan {
        if depth == 0 || self.one_in(10) {
            return self.source();
        }
        let mut plan = self.operator(depth);
        if plan.width() > MAX_WIDTH {
            plan = self.resize(plan, WIDTH);
        }
        if plan.operators().count() <= 5 {
            self.made.push(plan.clone());
        }
        plan
    }

    /// A plan whose result nothing computes on, and so need not be all integers.
    pub fn view(&mut self) -> Plan {
        let depth = 1 + self.below(4);
        let plan = self.plan(depth);
        if !self.one_in(10) {
            return plan;
        }
        let mean = AggregateFunction::Avg(Type::Numeric(None));
        let mean = Aggregate::new(mean, vec![self.column(plan.width())]);
        let group = self.columns(plan.width(), 2);
        plan.aggregate(group, vec![mean])
    }

    /// `plan` with some filters added, and other columns, orders and aggregates here and there.
    pub fn sibling(&mut self, plan: &Plan) -> Plan {
        let mut plan = plan.clone();
        for input in plan.children_mut() {
            *input = self.sibling(input);
        }
        let width = plan.children().first().map_or(0, |input| input.width());
        let is_changed = self.one_in(3);
        match &mut plan {
            Plan::Table { .. } if is_changed => return plan.filter(self.test(WIDTH)),
            Plan::Project { exprs, .. } if is_changed => {
                *exprs.last_mut().unwrap() = self.scalar(width)
            }
            Plan::TopK { top, .. } if is_changed => top.order = self.order(width),
            Plan::Aggregate { aggregates, .. } if is_changed && !aggregates.is_empty() => {
                aggregates[0] = self.aggregate(0..width);
            }
            _ => {}
        }
        plan
    }

    /// `plan`, in which only equal rows tie under a limit, unless it [may have ties](Self::has_ties).
    pub fn settled(&self, mut plan: Plan) -> Plan {
        for input in plan.children_mut() {
            *input = self.settled(input.clone());
        }
        if let Plan::TopK { input, top } = &mut plan
            && !self.has_ties
            && (top.offset.is_some() || !top.with_ties)
        {
            top.order.extend((0..input.width()).map(SortKey::ascending));
        }
        plan
    }

    fn source(&mut self) -> Plan {
        match self.below(15) {
            0 => {
                let row = |_| (0..2).map(|_| Expr::Literal(self.value())).collect();
                Plan::Constant { rows: (0..3).map(row).collect(), width: 2 }
            }
            1..4 if !self.made.is_empty() => self.made.choose(&mut self.random).unwrap().clone(),
            _ => Plan::Table { id: *self.tables.choose(&mut self.random).unwrap(), width: WIDTH },
        }
    }

    fn resize(&mut self, plan: Plan, width: usize) -> Plan {
        let exprs = (0..width).map(|_| self.scalar(plan.width())).collect();
        plan.project(exprs)
    }

    fn operator(&mut self, depth: usize) -> Plan {
        let input = self.plan(depth - 1);
        let width = input.width();
        match self.below(19) {
            0 | 1 => input.filter(self.test(width)),
            2 | 3 => {
                let width = 1 + self.below(WIDTH);
                self.resize(input, width)
            }
            4..9 => self.join(input, depth),
            9 | 10 => self.group(input, 0..width),
            11 => {
                let joined = self.join(input, depth);
                let is_one_side = joined.width() > width && !self.one_in(3);
                let read = if is_one_side { width..joined.width() } else { 0..width };
                self.group(joined, read)
            }
            12 | 13 => input.top_k(self.top(width)),
            14 => {
                let other = self.plan(depth - 1);
                let other = if other.width() == width { other } else { self.resize(other, width) };
                Plan::Union(vec![input, other])
            }
            15 | 16 => {
                // The first rows of a join, ordered by one side alone.
                let joined = self.join(input, 1);
                let start = if joined.width() > width && self.one_in(2) { width } else { 0 };
                let mut order = self.order(2);
                order.iter_mut().for_each(|key| key.column = (key.column + start) % joined.width());
                let partition = if self.one_in(3) { Vec::new() } else { vec![0] };
                let top = Top { partition, order, ..self.top(joined.width()) };
                joined.top_k(top)
            }
            17 => {
                let start = self.column(width);
                let args = vec![start.clone(), start.plus(Expr::literal(1)), Expr::literal(1)];
                let function =
                    TableFunction { kind: TableFunctionKind::Series, args, ordinality: false };
                Plan::FlatMap { input: Box::new(input), function }
            }
            _ => {
                // The clock counts microseconds from zero, so it passes through the rows' values.
                let moment = |value| Expr::Literal(Value::Timestamp(value * 3));
                let column = self.column(width);
                let branch = |value| (column.clone().equals(Expr::literal(value)), moment(value));
                let branches = (0..VALUES).map(branch).collect();
                let value = Expr::Case { branches, otherwise: Box::new(Expr::NULL) };
                input.filter(value.compare(self.comparison(), Expr::Now))
            }
        }
    }

    fn join(&mut self, left: Plan, depth: usize) -> Plan {
        use JoinKind::{Anti, Inner, Left, Semi};
        let depth = self.below(depth);
        let right = self.plan(depth);
        let count = if self.one_in(15) { 0 } else { 1 + usize::from(self.one_in(4)) };
        let key = |_| JoinKey {
            left: self.below(left.width()),
            right: self.below(right.width()),
            null_safe: self.one_in(5),
        };
        let on = (0..count).map(key).collect();
        let residual = self.one_in(5).then(|| self.test(left.width() + right.width()));
        left.join([Inner, Inner, Inner, Left, Left, Semi, Anti][self.below(7)], right, on, residual)
    }

    fn group(&mut self, input: Plan, read: std::ops::Range<usize>) -> Plan {
        let group = if self.one_in(3) { vec![0] } else { self.columns(input.width(), 2) };
        let count = self.below(3) + usize::from(group.is_empty());
        input.aggregate(group, (0..count).map(|_| self.aggregate(read.clone())).collect())
    }

    fn top(&mut self, width: usize) -> Top {
        let numbering = [Numbering::RowNumber, Numbering::Rank, Numbering::DenseRank];
        let numbering = numbering.get(self.below(10)).copied();
        // As in SQL, a rank is limited only with its ties, and a dense one not at all.
        let is_limited = numbering != Some(Numbering::DenseRank) && !self.one_in(8);
        Top {
            sorting: Default::default(),
            partition: self.columns(width, 2),
            order: self.order(width),
            offset: (numbering.is_none() && self.one_in(4))
                .then(|| Expr::literal(self.below(3) as i64)),
            limit: is_limited.then(|| Expr::literal(self.below(4) as i64)),
            with_ties: numbering.map_or(self.one_in(6), |by| by == Numbering::Rank && is_limited),
            numbering,
        }
    }
}
