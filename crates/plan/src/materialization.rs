//! Materializations: tables that Weir derives from others, so that views need not compute them on every read.
//!
//! A materialization is hidden from SQL, and to the planner is a table like any other, with indexes. But it has no
//! rows in the store and no changes in the log. A key of it is computed when it is read, by an upquery along a
//! [route](crate::Route), and the dataflow keeps the keys that pay for themselves.

use serde::{Deserialize, Serialize};
use weir_expr::{Aggregate, AggregateFunction, Comparison, Context, Expr};
use weir_types::{Error, IndexId, Notice, Result, SqlState, TableId, Value};

use crate::{Object, Pairs};

/// How a materialization's rows follow from those of its sources, which may be materializations too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Derivation {
    /// A row for each group of one table's rows.
    Groups(Groups),
    /// A row for each row of one table, with what it refers to in others.
    Join(StoredJoin),
    /// A row for each two rows of two tables that agree on some columns.
    Pairs(Pairs),
}

/// A materialized aggregate. Its row is the key, then the value of each aggregate, and then the state from
/// which those values follow. Its primary key is the key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Groups {
    /// The table whose rows are grouped. Every expression here sees one of those.
    pub source: TableId,
    /// Which rows count, of those that are within the window.
    pub filter: Option<Expr>,
    /// Absent if rows count however old they are. With one, no aggregate is a `min` or a `max`.
    pub window: Option<Window>,
    /// What the rows of a group share. There is at least one, if only a constant.
    pub key: Vec<Expr>,
    /// Each is linear, or else the `min` or `max` of a column.
    pub aggregates: Vec<Aggregate>,
}

impl Groups {
    /// Whether `aggregate` is a `min` or a `max`. When its value is taken away, the next must be looked up.
    pub fn is_extreme(aggregate: &Aggregate) -> bool {
        matches!(aggregate.function, AggregateFunction::Min | AggregateFunction::Max)
    }

    /// The columns of the source that the key starts with.
    pub fn key_columns(&self) -> Vec<usize> {
        self.key.iter().map_while(Expr::as_column).collect()
    }
}

/// A test of a row against the time, such as `created_at > now() - interval '1 day'`.
///
/// Its `now()` is the cluster's *window time*, which follows the log's in steps. An edge need not always
/// rise with the time: a month before noon on 31 March is earlier than a month before the evening of the 30th.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// The column of the source that is tested.
    pub column: usize,
    /// What the column must pass. There is at least one.
    pub edges: Vec<Edge>,
}

/// One bound of a [`Window`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edge {
    /// How a value within the window compares with it: `<`, `<=`, `>` or `>=`.
    pub comparison: Comparison,
    /// Where it is. This reads the time and nothing else.
    pub value: Expr,
}

impl Edge {
    /// Where it is at `time`.
    pub fn at(&self, time: i64) -> Result<Value> {
        self.value.eval(&[], &Context::new(&[], time))
    }
}

impl Window {
    /// Where each edge is at `time`.
    pub fn edges_at(&self, time: i64) -> Result<Vec<Value>> {
        self.edges.iter().map(|edge| edge.at(time)).collect()
    }

    /// Whether a row with `value` in the column is within, when the edges are at `places`.
    pub fn contains(&self, value: &Value, places: &[Value]) -> bool {
        self.edges.iter().zip(places).all(|(edge, place)| {
            !value.is_null() && !place.is_null() && edge.comparison.holds(value.sql_cmp(place))
        })
    }

    /// The same, as a test of a row.
    pub fn test(&self, places: impl IntoIterator<Item = Expr>) -> Expr {
        let test = |(edge, place): (&Edge, Expr)| {
            Expr::Column(self.column).compare(edge.comparison, place)
        };
        Expr::and(self.edges.iter().zip(places).map(test))
    }
}

/// A materialized many-to-one join. Its row is the columns of each part in turn, and then the computed ones.
/// Its primary key is that of the root, whose columns start with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredJoin {
    /// The root, and then its partners. A partner that is missing leaves its columns NULL.
    pub parts: Vec<Part>,
    /// Expressions over the parts' columns, to be sorted by.
    pub computed: Vec<Expr>,
}

/// One table of a [`StoredJoin`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The table.
    pub table: TableId,
    /// For a partner, the earlier columns of the materialized row that hold its primary key.
    pub key: Vec<usize>,
    /// Whether a key with a NULL in it can have a partner.
    pub null_safe: bool,
    /// What must be true of the partner's row for it to count.
    pub filter: Option<Expr>,
    /// What is kept of its row. A partner's first is true, and so tells that it is there.
    pub columns: Vec<Expr>,
}

impl StoredJoin {
    /// Where the columns of part `nth` start in the materialized row.
    pub fn start_of(&self, nth: usize) -> usize {
        self.parts[..nth].iter().map(|part| part.columns.len()).sum()
    }
}

impl Derivation {
    /// Its groups, unless it is a join.
    pub fn as_groups(&self) -> Option<&Groups> {
        if let Derivation::Groups(groups) = self { Some(groups) } else { None }
    }

    /// The tables that it reads, perhaps with repeats.
    pub fn sources(&self) -> Vec<TableId> {
        match self {
            Derivation::Groups(groups) => vec![groups.source],
            Derivation::Join(join) => join.parts.iter().map(|part| part.table).collect(),
            Derivation::Pairs(pairs) => pairs.sides.iter().map(|side| side.table).collect(),
        }
    }

    /// The columns of `source` that it reads, perhaps with repeats.
    pub fn columns_of(&self, source: TableId) -> Vec<usize> {
        let exprs: Vec<&Expr> = match self {
            Derivation::Groups(groups) if groups.source == source => {
                let arguments = groups.aggregates.iter().flat_map(Aggregate::exprs);
                groups.filter.iter().chain(&groups.key).chain(arguments).collect()
            }
            Derivation::Groups(_) => Vec::new(),
            Derivation::Join(join) => {
                let parts = join.parts.iter().filter(|part| part.table == source);
                parts.flat_map(|part| part.filter.iter().chain(&part.columns)).collect()
            }
            Derivation::Pairs(pairs) => {
                let sides = pairs.sides.iter().filter(|side| side.table == source);
                let tested = sides.clone().flat_map(|side| &side.filter).flat_map(Expr::columns);
                return tested.chain(sides.flat_map(|side| side.columns.iter().copied())).collect();
            }
        };
        let timed = self.window().filter(|(of, _)| *of == source).map(|(_, window)| window.column);
        exprs.into_iter().flat_map(Expr::columns).chain(timed).collect()
    }

    /// Whether a column that its rows could be sought by is an expression, and not a copy or a constant.
    pub fn computes_a_column(&self) -> bool {
        let is_computed = |expr: &Expr| expr.as_column().is_none() && !expr.is_constant();
        match self {
            Derivation::Groups(groups) => groups.key.iter().any(is_computed),
            Derivation::Join(join) => {
                join.parts.iter().flat_map(|it| &it.columns).chain(&join.computed).any(is_computed)
            }
            Derivation::Pairs(_) => false,
        }
    }

    /// Whether one of its expressions could fail for some row.
    pub fn can_fail(&self) -> bool {
        let mut exprs: Vec<Expr> = match self {
            Derivation::Groups(groups) => {
                let overflows = groups.aggregates.iter().any(|it| it.function.can_overflow());
                if overflows || !Aggregate::are_leakproof(&groups.aggregates) {
                    return true;
                }
                groups.filter.iter().chain(&groups.key).cloned().collect()
            }
            Derivation::Join(join) => {
                let kept = join.parts.iter().flat_map(|it| it.filter.iter().chain(&it.columns));
                kept.chain(&join.computed).cloned().collect()
            }
            Derivation::Pairs(pairs) => {
                pairs.sides.iter().flat_map(|it| it.filter.clone()).collect()
            }
        };
        exprs.retain(|expr| expr.as_column().is_none());
        !Expr::keep_leakproof(&mut exprs).is_empty()
    }

    /// Its window, if it has one, and the table whose rows that tests.
    pub fn window(&self) -> Option<(TableId, &Window)> {
        let Derivation::Groups(groups) = self else { return None };
        Some((groups.source, groups.window.as_ref()?))
    }
}

/// What one way of reading a view needs.
#[derive(Clone, Debug, Default)]
pub struct Advice {
    /// The materializations and the nameless indexes that must be made, in order.
    pub made: Vec<Object>,
    /// All the indexes that it needs, new or not.
    pub indexes: Vec<IndexId>,
    /// Why a read would still cost more than its answer, if it would.
    pub notices: Vec<Notice>,
}

/// The error of a key of a materialization for which an expression fails. The row at fault may be one that the
/// statement would never reach, or that a view hides, so the statement is then computed without materializations.
pub fn unfit() -> Error {
    Error::new(SqlState::UNFIT, "an expression of a materialized view has failed")
}
