//! `WITH RECURSIVE`: a step that is repeated on its own last rows until it gives none.

use serde::{Deserialize, Serialize};

use crate::{JoinKind, Plan};

/// How a [`Plan::Recursive`] goes on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recursion {
    /// What its step calls the [working table](Plan::WorkingTable). An inner recursion may use the same.
    pub id: usize,
    /// Whether a row that has been given before is dropped.
    pub is_distinct: bool,
    /// The columns that each row inherits from its seed row. Rows that differ in them never meet, so
    /// a test of them need only be tried on the seed.
    pub partition: Vec<usize>,
}

impl Plan {
    /// Whether it reads the working table of the recursion `id` around it.
    pub fn reads_working_table(&self, id: usize) -> bool {
        match self {
            Plan::WorkingTable { id: own, .. } => *own == id,
            Plan::Recursive { seed, recursion, .. } if recursion.id == id => {
                seed.reads_working_table(id)
            }
            _ => self.children().into_iter().any(|input| input.reads_working_table(id)),
        }
    }

    /// The column of the working table `id` that `column` always equals, if rows of that table which differ
    /// there have no effect on each other on the way. It assumes that the query names the table once.
    pub fn inherited(&self, column: usize, id: usize) -> Option<usize> {
        let (input, column) = match self {
            Plan::WorkingTable { id: own, .. } => return (*own == id).then_some(column),
            Plan::Filter { input, .. } => (input, column),
            Plan::FlatMap { input, .. } if column < input.width() => (input, column),
            Plan::Project { input, exprs } => (input, exprs[column].as_column()?),
            Plan::Aggregate { input, group, .. } => (input, *group.get(column)?),
            Plan::TopK { input, top } if top.partition.contains(&column) => (input, column),
            Plan::Window { input, over } if over.partition.contains(&column) => (input, column),
            Plan::Union(inputs) => {
                let first = inputs[0].inherited(column, id);
                return first
                    .filter(|_| inputs[1..].iter().all(|it| it.inherited(column, id) == first));
            }
            Plan::Join { kind, left, right, on, .. } => {
                let mut keys = on.iter().filter(|_| *kind == JoinKind::Inner);
                match (left.reads_working_table(id), column.checked_sub(left.width())) {
                    (true, None) => (left, column),
                    (true, Some(column)) => (left, keys.find(|key| key.right == column)?.left),
                    (false, None) => (right, keys.find(|key| key.left == column)?.right),
                    (false, Some(column)) if *kind == JoinKind::Inner => (right, column),
                    (false, Some(_)) => return None,
                }
            }
            _ => return None,
        };
        input.inherited(column, id)
    }
}
