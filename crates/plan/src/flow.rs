//! Flows: how a view is kept up to date.
//!
//! An [`Operator`] is a function from a key to a bag of rows. A flow names the indexes that it
//! reads and lives in the catalog, so every worker runs the same one. Operators that are equal
//! compute the same function, which is what lets views share them.
//!
//! No expression in a flow has parameters or is volatile, and only a [`Window`] reads the clock.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::{Aggregate, Comparison, Expr, SortKey};
use weir_types::{IndexId, Key, Row, ShardId, TableId, Value};

use crate::{JoinKind, Numbering, Selection, TableFunction};

/// How one reader of a view is maintained.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Flow {
    /// Each key is filled when it is read, and may be evicted.
    Keyed(Arc<Operator>),
    /// All of the view is kept.
    Whole {
        /// The work that is spread over the shards. Each is keyed by [`Flow::shard_key`].
        partitions: Vec<Arc<Operator>>,
        /// The rest, keyed like the reader. Its [`Operator::Exchange`] `i` is the sum over all
        /// shards of partition `i`. It reads a table only to find the partners of a few rows.
        merge: Arc<Operator>,
    },
}

impl Flow {
    /// The key under which a partition holds its share of `shard`.
    pub fn shard_key(shard: ShardId) -> Key {
        Key::of([Value::Int(shard.0.into())])
    }

    /// Every index that the flow reads.
    pub fn indexes(&self) -> BTreeSet<IndexId> {
        let (partitions, root) = match self {
            Flow::Keyed(root) => (&[][..], root),
            Flow::Whole { partitions, merge } => (&partitions[..], merge),
        };
        let operators = partitions.iter().chain([root]).flat_map(|root| root.operators());
        operators
            .filter_map(|op| if let Operator::Leaf(leaf) = op { Some(leaf.index) } else { None })
            .collect()
    }
}

/// A function from a key to a bag of rows. Unless it says otherwise, an operator passes its own key
/// to its inputs. In a key, NULL matches NULL.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operator {
    /// Rows of a table.
    Leaf(Leaf),
    /// What all shards of a partition have sent. Its key has no columns.
    Exchange(usize),
    /// What an operator that is keyed by shard has for all of them. Its key has no columns.
    Gather(Arc<Operator>),
    /// The same rows for every key.
    Constant(Vec<Row>),
    /// A filter and then a projection.
    Map {
        /// The rows to start from.
        input: Arc<Operator>,
        /// What must be true of a row.
        filter: Option<Expr>,
        /// The output's columns.
        project: Vec<Expr>,
    },
    /// Each input row, followed by each row that a function yields for it.
    FlatMap {
        /// The rows to expand.
        input: Arc<Operator>,
        /// The function.
        function: TableFunction,
    },
    /// The rows of all the inputs.
    Union(Vec<Arc<Operator>>),
    /// Rows, and the partners that they look up.
    Join(Join),
    /// A row for each group: its columns, then its aggregates. With no group columns, exactly one.
    Aggregate {
        /// The rows to group.
        input: Arc<Operator>,
        /// The columns that the rows of a group share.
        group: Vec<usize>,
        /// What to compute.
        aggregates: Vec<Aggregate>,
    },
    /// The first rows of each partition.
    TopK {
        /// The rows to choose from.
        input: Arc<Operator>,
        /// The columns that the rows of a partition share.
        partition: Vec<usize>,
        /// Which rows of a partition to keep.
        cut: Cut,
    },
    /// A finer key made from a coarser one.
    Narrow(Narrow),
    /// A filter that moves with the log's clock.
    Window(Window),
    /// Enough of an operator's rows to take the first few from.
    Shortcut(Shortcut),
}

/// Rows of a table, found through an index.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leaf {
    /// The table.
    pub table: TableId,
    /// The index that upqueries read.
    pub index: IndexId,
    /// What the key means.
    pub by: LeafKey,
    /// The columns of the key, in the order that the index has them.
    pub index_order: Vec<usize>,
    /// What becomes of a key's rows. A reduction yields rows as the operator of its kind would.
    pub selection: Arc<Selection>,
}

/// How a [`Leaf`] is keyed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LeafKey {
    /// By these columns of the table, which lead the index in some order.
    Columns(Vec<usize>),
    /// By the shard of this column of the table, the index's first.
    Shard(usize),
}

/// A join in which each left row looks up its partners.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Join {
    /// What comes out for matched and unmatched rows.
    pub kind: JoinKind,
    /// The side that is given the join's key.
    pub left: Arc<Operator>,
    /// The side that is looked up.
    pub right: Arc<Operator>,
    /// The key to look up, column by column.
    pub partner: Vec<KeyPart>,
    /// A left row with NULL in one of these columns matches nothing, and looks nothing up.
    pub not_null: Vec<usize>,
    /// What else must be true of `left ++ right` for two rows to match.
    pub residual: Option<Expr>,
    /// How many columns a left row has.
    pub left_width: usize,
    /// How many a right row has.
    pub right_width: usize,
}

/// Where a column of a join partner's key comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum KeyPart {
    /// This column of the join's own key, which is known before any row is.
    Key(usize),
    /// This column of the left row.
    Column(usize),
}

/// Which rows of an ordered partition to keep.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cut {
    /// The order. Ties break by the whole row.
    pub order: Vec<SortKey>,
    /// How many rows to skip.
    pub offset: usize,
    /// How many rows to keep after those, if not all.
    pub limit: Option<usize>,
    /// Whether to keep, past the limit, the rows that `order` ties with the last one kept.
    pub with_ties: bool,
    /// A column to append.
    pub numbering: Option<Numbering>,
}

/// Asks its input for a part of the key, and keeps the rows that agree with the rest.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Narrow {
    /// The coarser operator.
    pub input: Arc<Operator>,
    /// The columns of the key that make up the input's key.
    pub coarse: Vec<usize>,
    /// Pairs of a column of the key, and the column of the row that must equal it.
    pub matches: Vec<(usize, usize)>,
}

/// The rows for which `value comparison bound` is true at the time of the graph's position.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Window {
    /// The rows to test.
    pub input: Arc<Operator>,
    /// A function of the row alone.
    pub value: Expr,
    /// How the two must compare.
    pub comparison: Comparison,
    /// A function of the time alone.
    pub bound: Expr,
}

/// The rows of `short` if they are sure to include the first `needed` of `full`; else all of `full`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shortcut {
    /// The first `length` rows of the leaf that drives `full`.
    pub prefix: Arc<Operator>,
    /// What `full` computes, from only those.
    pub short: Arc<Operator>,
    /// All the rows.
    pub full: Arc<Operator>,
    /// How many rows `prefix` has if its leaf has that many.
    pub length: usize,
    /// How many rows are needed.
    pub needed: usize,
    /// The order: each key for a row of `prefix`, and the column where the output has that value.
    pub order: Vec<(SortKey, usize)>,
}

impl Operator {
    /// The operator's inputs, left to right.
    pub fn inputs(&self) -> Vec<&Arc<Operator>> {
        match self {
            Operator::Leaf(_) | Operator::Exchange(_) | Operator::Constant(_) => Vec::new(),
            Operator::Gather(input)
            | Operator::Map { input, .. }
            | Operator::FlatMap { input, .. }
            | Operator::Aggregate { input, .. }
            | Operator::TopK { input, .. }
            | Operator::Narrow(Narrow { input, .. })
            | Operator::Window(Window { input, .. }) => vec![input],
            Operator::Union(inputs) => inputs.iter().collect(),
            Operator::Join(Join { left, right, .. }) => vec![left, right],
            Operator::Shortcut(Shortcut { prefix, short, full, .. }) => vec![prefix, short, full],
        }
    }

    /// The operator's inputs, left to right, for rewriting.
    pub fn inputs_mut(&mut self) -> Vec<&mut Arc<Operator>> {
        match self {
            Operator::Leaf(_) | Operator::Exchange(_) | Operator::Constant(_) => Vec::new(),
            Operator::Gather(input)
            | Operator::Map { input, .. }
            | Operator::FlatMap { input, .. }
            | Operator::Aggregate { input, .. }
            | Operator::TopK { input, .. }
            | Operator::Narrow(Narrow { input, .. })
            | Operator::Window(Window { input, .. }) => vec![input],
            Operator::Union(inputs) => inputs.iter_mut().collect(),
            Operator::Join(Join { left, right, .. }) => vec![left, right],
            Operator::Shortcut(Shortcut { prefix, short, full, .. }) => vec![prefix, short, full],
        }
    }

    /// This operator and all that feed it, readers first.
    pub fn operators(&self) -> impl Iterator<Item = &Operator> {
        let mut stack = vec![self];
        std::iter::from_fn(move || {
            let operator = stack.pop()?;
            stack.extend(operator.inputs().into_iter().rev().map(Arc::as_ref));
            Some(operator)
        })
    }
}
