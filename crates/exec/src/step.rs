//! Physical plans: a [`Plan`](weir_plan::Plan) with its indexes and join methods chosen, and its
//! parameters written in. One lives for a single execution.
//!
//! A step runs under a *probe*: the batch of rows for which the nearest join above seeks partners.
//! [`Binding`]s say which values are wanted, and a step may leave out rows that no one wants. But it
//! decides by the bound columns alone, so a group or a partition is either whole or absent.

use std::sync::Arc;

use tokio::sync::OnceCell;
use weir_expr::{Aggregate, Expr};
use weir_plan::{Cut, Index, JoinKind, Selection, Table, TableFunction};
use weir_types::{Row, TableId, Value};

use crate::run::Partners;

pub(crate) enum Step {
    Scan(Scan),
    /// The rows of a system table.
    System(TableId),
    /// Rows that the caller supplied.
    Given(Arc<[Row]>),
    /// Rows written out, one after another.
    Values {
        exprs: Vec<Expr>,
        rows: usize,
    },
    Filter {
        input: Box<Step>,
        predicate: Expr,
    },
    Project {
        input: Box<Step>,
        exprs: Vec<Expr>,
    },
    /// Exactly the rows that are wanted.
    Restrict {
        input: Box<Step>,
        bindings: Vec<Binding>,
    },
    Join(Box<Join>),
    Aggregate {
        input: Box<Step>,
        group: Vec<usize>,
        aggregates: Vec<Aggregate>,
    },
    Top {
        input: Box<Step>,
        partition: Vec<usize>,
        cut: Cut,
    },
    /// Whichever rows come first.
    Take {
        input: Box<Step>,
        offset: usize,
        limit: usize,
    },
    Union(Vec<Step>),
    FlatMap {
        input: Box<Step>,
        function: TableFunction,
    },
}

/// Only rows with certain values in a column are wanted.
#[derive(Clone)]
pub(crate) struct Binding {
    pub column: usize,
    pub wanted: Wanted,
}

/// The values that are wanted of a column. NULL matches NULL.
#[derive(Clone)]
pub(crate) enum Wanted {
    Values(Arc<[Value]>),
    /// Those in this column of the probe.
    Probe(usize),
}

/// A read of one index.
pub(crate) struct Scan {
    pub table: Arc<Table>,
    /// How many of the table's columns the plan knows of.
    pub width: usize,
    pub index: Arc<Index>,
    /// The values of the index's leading columns. With none, every shard is read.
    pub key: Vec<Wanted>,
    /// What the store makes of the rows. It is `None` if the transaction has changed the table, and
    /// so must see whole rows to lay its own over them.
    pub selection: Option<Arc<Selection>>,
}

/// A join that streams one side, and finds partners on the other.
pub(crate) struct Join {
    pub kind: JoinKind,
    pub driver: Step,
    pub other: Step,
    pub method: Method,
    /// Whether the driver is the plan's right side.
    pub swapped: bool,
    /// If so, all of the left side. A failure on the right does not count if this has no row.
    pub whole_left: Option<Step>,
    pub driver_key: Vec<usize>,
    pub other_key: Vec<usize>,
    /// A row of the driver with NULL in one of these columns has no partner.
    pub not_null: Vec<usize>,
    pub residual: Option<Expr>,
    pub other_width: usize,
}

/// How a join gets the rows of its other side.
pub(crate) enum Method {
    /// For each batch of the driver, with that batch as the probe.
    Probe,
    /// Once for each probe of the join itself.
    Gather,
    /// Once, because they depend on no probe.
    Keep(OnceCell<Arc<Partners>>),
}
