//! Relational plans: what a query computes, as a tree over bags of rows.
//!
//! The set of operators is small on purpose, because the optimizer and the planner must each
//! know them all. No operator is correlated: an expression sees one input row and the
//! statement's parameters, nothing else. Running a plan needs no types.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::{Aggregate, Expr, SortKey};
use weir_types::{TableId, Type, ViewId};

use crate::{Foreign, Over, Recursion, TableFunction, WindowCall};

/// A bag of rows, described by how to compute it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Plan {
    /// The rows of a table.
    Table {
        /// The table.
        id: TableId,
        /// How many columns it had at binding, dropped ones included. Later ones are left out.
        width: usize,
    },
    /// The rows of a materialized view.
    View {
        /// The view.
        id: ViewId,
        /// How many of its columns are read: the visible ones, and perhaps those it sorts by.
        width: usize,
    },
    /// Rows written out in the query.
    Constant {
        /// The rows. Their expressions name no columns.
        rows: Vec<Vec<Expr>>,
        /// The length of each row, known even if there is none.
        width: usize,
    },
    /// The rows for which `predicate` is true.
    Filter {
        /// The rows to test.
        input: Box<Plan>,
        /// The test.
        predicate: Expr,
    },
    /// One computed row for each input row.
    Project {
        /// The rows to compute from.
        input: Box<Plan>,
        /// One expression for each output column.
        exprs: Vec<Expr>,
    },
    /// Two inputs, matched on keys.
    Join {
        /// What comes out for matched and unmatched rows.
        kind: JoinKind,
        /// The side that outer, semi and anti joins preserve.
        left: Box<Plan>,
        /// The other side.
        right: Box<Plan>,
        /// Columns that must be equal for two rows to match. With none, all pairs are candidates.
        on: Vec<JoinKey>,
        /// What else must be true of `left ++ right` for two rows to match.
        residual: Option<Expr>,
    },
    /// A row for each group: the group's columns, then the aggregates. With no group columns there
    /// is exactly one row, even for no input.
    Aggregate {
        /// The rows to group.
        input: Box<Plan>,
        /// The columns that the rows of a group share. NULLs group together.
        group: Vec<usize>,
        /// What to compute over each group's input rows.
        aggregates: Vec<Aggregate>,
    },
    /// The first rows of each partition, in an order.
    TopK {
        /// The rows to choose from.
        input: Box<Plan>,
        /// Which of them to keep.
        top: Top,
    },
    /// The rows of all the inputs, duplicates kept. There is at least one input, and with just
    /// one it is a [barrier](Plan::raise_barriers).
    Union(Vec<Plan>),
    /// Each input row, followed by each row that a function yields for it.
    FlatMap {
        /// The rows to expand.
        input: Box<Plan>,
        /// The function, whose arguments see the input row.
        function: TableFunction,
    },
    /// Each input row, followed by the values of some window functions.
    Window {
        /// The rows to partition.
        input: Box<Plan>,
        /// The functions.
        over: Over,
    },
    /// The rows of `seed`, then what `step` makes of those, then what it makes of its own, and so on.
    /// Each is followed by its depth: a `bigint` that says how many steps it took.
    Recursive {
        /// The first rows.
        seed: Box<Plan>,
        /// The next rows, which are as wide.
        step: Box<Plan>,
        /// How it goes on.
        recursion: Recursion,
    },
    /// In the step of a recursion, the rows of the depth before.
    WorkingTable {
        /// The recursion's [`id`](Recursion::id).
        id: usize,
        /// The width of its seed.
        width: usize,
    },
    /// The rows of `input`. The binder puts this on top of a statement's optimized plan, and never in a view's.
    #[serde(skip)]
    WithSubplans {
        /// The rows.
        input: Box<Plan>,
        /// What the expressions of the statement may [call](Expr::subplan), and those of each subplan too.
        subplans: Vec<Subplan>,
    },
}

/// A subquery that is run only when an expression reaches it, since it would show if it were run too often.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Subplan {
    /// Rows of one column. The value is NULL if there is none, and an error if there are several.
    pub plan: Plan,
    /// Whether it is run for each row. Otherwise its value is kept, for calls by the same plan with the same arguments.
    pub is_correlated: bool,
    /// Whether its value is instead the `OR` of its rows, which are read only until one is true.
    pub is_any: bool,
}

/// What a join yields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JoinKind {
    /// `left ++ right` for each matching pair.
    Inner,
    /// The same, and each unmatched left row padded with NULLs.
    Left,
    /// Each left row that has a match, once.
    Semi,
    /// Each left row that has no match.
    Anti,
}

impl JoinKind {
    /// Whether the output has the right side's columns.
    pub fn keeps_right(self) -> bool {
        matches!(self, JoinKind::Inner | JoinKind::Left)
    }
}

/// A pair of columns that a join equates. They match when their key encodings are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JoinKey {
    /// A column of the left input.
    pub left: usize,
    /// A column of the right input, counted from that input's first.
    pub right: usize,
    /// Whether NULL matches NULL. Otherwise it matches nothing.
    pub null_safe: bool,
}

/// Which rows a [`Plan::TopK`] keeps. The default keeps all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Top {
    /// The columns that the rows of a partition share. With none, there is one partition.
    pub partition: Vec<usize>,
    /// The order within a partition. Ties break by the whole row, so everyone picks the same rows.
    pub order: Vec<SortKey>,
    /// How many rows to skip: a `bigint` that names no columns. NULL is none; below zero is 2201X.
    pub offset: Option<Expr>,
    /// How many rows to keep: a `bigint` that names no columns. NULL is all; below zero is 2201W.
    pub limit: Option<Expr>,
    /// Whether to keep, past the limit, the rows that `order` ties with the last one kept.
    pub with_ties: bool,
    /// A `bigint` column to append, counted from the partition's first row, before any offset.
    pub numbering: Option<Numbering>,
    /// Why it has that order.
    #[serde(skip)]
    pub sorting: Sorting,
}

impl Top {
    /// One that keeps all rows, but that no rewrite drops or carries a test beneath.
    pub fn fence() -> Top {
        Top { offset: Some(Expr::literal(0_i64)), ..Top::default() }
    }
}

/// Why rows are sorted, which says whether those that a limit drops may still draw from sequences and take locks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Sorting {
    /// Nothing is known. The binder tells only for rows that have such effects, and never in a plan that is stored.
    #[default]
    Unknown,
    /// An `ORDER BY` asks for it, so PostgreSQL may compute all the rows too.
    Written,
    /// It stands for the order in which PostgreSQL would come upon them.
    Implied,
}

/// A way to number the rows of a partition, from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Numbering {
    /// 1, 2, 3, 4, whatever the ties.
    RowNumber,
    /// 1, 2, 2, 4: tied rows share the first one's number.
    Rank,
    /// 1, 2, 2, 3: tied rows share a number, and none is skipped.
    DenseRank,
}

impl Plan {
    /// One row with no columns: what a `SELECT` without `FROM` reads.
    pub fn unit() -> Plan {
        Plan::Constant { rows: vec![Vec::new()], width: 0 }
    }

    /// The rows of `self` for which `predicate` is true.
    pub fn filter(self, predicate: Expr) -> Plan {
        Plan::Filter { input: Box::new(self), predicate }
    }

    /// `exprs`, computed for each row of `self`.
    pub fn project(self, exprs: Vec<Expr>) -> Plan {
        Plan::Project { input: Box::new(self), exprs }
    }

    /// The given columns of each row of `self`.
    pub fn select(self, columns: impl IntoIterator<Item = usize>) -> Plan {
        self.project(columns.into_iter().map(Expr::Column).collect())
    }

    /// `self` joined to `right`.
    pub fn join(
        self,
        kind: JoinKind,
        right: Plan,
        on: Vec<JoinKey>,
        residual: Option<Expr>,
    ) -> Plan {
        Plan::Join { kind, left: Box::new(self), right: Box::new(right), on, residual }
    }

    /// The groups of `self`, with their aggregates.
    pub fn aggregate(self, group: Vec<usize>, aggregates: Vec<Aggregate>) -> Plan {
        Plan::Aggregate { input: Box::new(self), group, aggregates }
    }

    /// The rows of `self` that `top` keeps.
    pub fn top_k(self, top: Top) -> Plan {
        Plan::TopK { input: Box::new(self), top }
    }

    /// Each row of `self`, with the values of the calls of `over`.
    pub fn window(self, over: Over) -> Plan {
        if over.calls.is_empty() { self } else { Plan::Window { input: Box::new(self), over } }
    }

    /// The recursion whose seed is `self`.
    pub fn recursive(self, step: Plan, recursion: Recursion) -> Plan {
        Plan::Recursive { seed: Box::new(self), step: Box::new(step), recursion }
    }

    /// The number of columns in each row.
    pub fn width(&self) -> usize {
        match self {
            Plan::Table { width, .. } | Plan::View { width, .. } | Plan::Constant { width, .. } => {
                *width
            }
            Plan::Filter { input, .. } | Plan::WithSubplans { input, .. } => input.width(),
            Plan::Project { exprs, .. } => exprs.len(),
            Plan::Join { kind, left, right, .. } => {
                left.width() + if kind.keeps_right() { right.width() } else { 0 }
            }
            Plan::Aggregate { group, aggregates, .. } => group.len() + aggregates.len(),
            Plan::TopK { input, top } => input.width() + usize::from(top.numbering.is_some()),
            Plan::Union(inputs) => inputs[0].width(),
            Plan::FlatMap { input, function } => input.width() + function.width(),
            Plan::Window { input, over } => input.width() + over.calls.len(),
            Plan::Recursive { seed, .. } => seed.width() + 1,
            Plan::WorkingTable { width, .. } => *width,
        }
    }

    /// The operator's inputs, left to right.
    pub fn children(&self) -> Vec<&Plan> {
        match self {
            Plan::Table { .. }
            | Plan::View { .. }
            | Plan::Constant { .. }
            | Plan::WorkingTable { .. } => Vec::new(),
            Plan::Recursive { seed, step, .. } => vec![seed, step],
            Plan::Filter { input, .. }
            | Plan::Project { input, .. }
            | Plan::Aggregate { input, .. }
            | Plan::Window { input, .. }
            | Plan::TopK { input, .. }
            | Plan::FlatMap { input, .. } => vec![input],
            Plan::Join { left, right, .. } => vec![left, right],
            Plan::Union(inputs) => inputs.iter().collect(),
            Plan::WithSubplans { input, subplans } => {
                [&**input].into_iter().chain(subplans.iter().map(|it| &it.plan)).collect()
            }
        }
    }

    /// The operator's inputs, left to right, for rewriting.
    pub fn children_mut(&mut self) -> Vec<&mut Plan> {
        match self {
            Plan::Table { .. }
            | Plan::View { .. }
            | Plan::Constant { .. }
            | Plan::WorkingTable { .. } => Vec::new(),
            Plan::Recursive { seed, step, .. } => vec![seed, step],
            Plan::Filter { input, .. }
            | Plan::Project { input, .. }
            | Plan::Aggregate { input, .. }
            | Plan::Window { input, .. }
            | Plan::TopK { input, .. }
            | Plan::FlatMap { input, .. } => vec![input],
            Plan::Join { left, right, .. } => vec![left, right],
            Plan::Union(inputs) => inputs.iter_mut().collect(),
            Plan::WithSubplans { input, subplans } => [&mut **input]
                .into_iter()
                .chain(subplans.iter_mut().map(|it| &mut it.plan))
                .collect(),
        }
    }

    /// This operator's own expressions, not its inputs'.
    pub fn exprs(&self) -> Vec<&Expr> {
        match self {
            Plan::Table { .. }
            | Plan::View { .. }
            | Plan::Union(_)
            | Plan::Recursive { .. }
            | Plan::WorkingTable { .. }
            | Plan::WithSubplans { .. } => Vec::new(),
            Plan::Constant { rows, .. } => rows.iter().flatten().collect(),
            Plan::Filter { predicate, .. } => vec![predicate],
            Plan::Project { exprs, .. } => exprs.iter().collect(),
            Plan::Join { residual, .. } => residual.iter().collect(),
            Plan::Aggregate { aggregates, .. } => {
                aggregates.iter().flat_map(Aggregate::exprs).collect()
            }
            Plan::TopK { top, .. } => top.offset.iter().chain(&top.limit).collect(),
            Plan::FlatMap { function, .. } => function.args.iter().collect(),
            Plan::Window { over, .. } => over.calls.iter().flat_map(WindowCall::exprs).collect(),
        }
    }

    /// Visits every node of its expressions and of its inputs', as [`Expr::visit_mut`] does.
    pub fn visit_exprs_mut(&mut self, visit: &mut impl FnMut(&mut Expr)) {
        self.exprs_mut().into_iter().for_each(|expr| expr.visit_mut(visit));
        self.children_mut().into_iter().for_each(|input| input.visit_exprs_mut(visit));
    }

    /// This operator's own expressions, for rewriting.
    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Plan::Table { .. }
            | Plan::View { .. }
            | Plan::Union(_)
            | Plan::Recursive { .. }
            | Plan::WorkingTable { .. }
            | Plan::WithSubplans { .. } => Vec::new(),
            Plan::Constant { rows, .. } => rows.iter_mut().flatten().collect(),
            Plan::Filter { predicate, .. } => vec![predicate],
            Plan::Project { exprs, .. } => exprs.iter_mut().collect(),
            Plan::Join { residual, .. } => residual.iter_mut().collect(),
            Plan::Aggregate { aggregates, .. } => {
                aggregates.iter_mut().flat_map(Aggregate::exprs_mut).collect()
            }
            Plan::TopK { top, .. } => top.offset.iter_mut().chain(&mut top.limit).collect(),
            Plan::FlatMap { function, .. } => function.args.iter_mut().collect(),
            Plan::Window { over, .. } => {
                over.calls.iter_mut().flat_map(WindowCall::exprs_mut).collect()
            }
        }
    }

    /// Whether it may draw from a sequence or take a lock, apart from what its views do.
    pub fn has_effect(&self) -> bool {
        self.operators().flat_map(Plan::exprs).any(Expr::has_effect)
    }

    /// This operator and all below it, parents first.
    pub fn operators(&self) -> impl Iterator<Item = &Plan> {
        let mut stack = vec![self];
        std::iter::from_fn(move || {
            let plan = stack.pop()?;
            stack.extend(plan.children().into_iter().rev());
            Some(plan)
        })
    }
}

/// A plan whose rows are to be shown to a client, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// The rows. Columns past the visible ones exist only to be sorted by.
    pub plan: Plan,
    /// How to sort them. Empty means any order.
    pub order: Vec<SortKey>,
    /// The visible columns, a prefix of the plan's.
    pub columns: Vec<OutputColumn>,
}

/// Why a key is part of the order that rows come in, which says how much sorting it is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyOrigin {
    /// The latest `ORDER BY`.
    Clause,
    /// An `ORDER BY` whose rows another has sorted since.
    EarlierClause,
    /// The `ORDER BY` of a materialized view.
    ViewClause,
    /// A place in an array, a series, `VALUES` or `UNION ALL`, or in a sort that the query implies.
    Position,
    /// PostgreSQL's order is arbitrary here, as in a table. The key only makes everyone see the same.
    Arbitrary,
}

/// A column of a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputColumn {
    /// Its heading, which need not be unique.
    pub name: String,
    /// Its type.
    pub ty: Type,
    /// Whether it has collation `C`.
    #[serde(default)]
    pub is_ascii: bool,
    /// The collation or the type that it has at an upstream, if Weir lacks that.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub foreign: Option<Arc<Foreign>>,
    /// The column of a relation that it shows, if that has been traced.
    #[serde(skip)]
    pub source: SourceColumn,
}

/// A column of a table or a view, as a client is told of it. Zeros stand for none.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct SourceColumn {
    /// The relation's oid.
    pub relation: u32,
    /// The column's `attnum`.
    pub number: i16,
}

/// It makes no difference to a result: a prepared statement outlives the rewriting of its table.
impl PartialEq for SourceColumn {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl OutputColumn {
    /// One with the default collation.
    pub fn new(name: impl Into<String>, ty: Type) -> OutputColumn {
        let (is_ascii, foreign, source) = Default::default();
        OutputColumn { name: name.into(), ty, is_ascii, foreign, source }
    }
}
