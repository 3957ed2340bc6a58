//! Splits a partition into a reduction and, below that, an operator that is keyed by slice.

use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{Cut, Join, Leaf, LeafKey, Operator, Reduce, Selection};
use weir_types::IndexId;

use crate::operators::{First, Grouping, Shape};
use crate::routes::Fingerprint;

/// How to keep a partition as a [`Summary`](super::Summary).
pub struct Slicing {
    /// The rows of a slice.
    pub(super) slice: Arc<Operator>,
    /// Its leaves, each once.
    pub(super) leaves: Vec<Leaf>,
    /// What all slices' rows are reduced to.
    pub(super) shape: Shape,
    /// The index that has the driving rows, and what makes each the key of its slice.
    pub(super) index: IndexId,
    pub(super) keys: Arc<Selection>,
}

impl Slicing {
    /// A slicing, if `partition` ends in a reduction and would otherwise hold rows to compute it.
    ///
    /// First rows are kept with `spare` more. When deletes have used those up, a shard is scanned again.
    pub fn of(partition: &Operator, spare: usize) -> Option<Slicing> {
        let (mut slice, shape) = match partition.clone() {
            Operator::Aggregate { input, group, aggregates } => {
                (input, Shape::Groups(Grouping { group, aggregates }))
            }
            Operator::TopK {
                input,
                partition,
                cut: Cut { order, offset: 0, limit: Some(limit), with_ties: false, numbering: None },
            } if partition.is_empty() => (input, Shape::Prefix(First { order, limit, spare })),
            _ => return None,
        };
        let (index, column) = key_by_slice(&mut slice)?;
        let mut leaves = Vec::new();
        for operator in slice.operators() {
            match operator {
                // Time, or a change to a table that is read whole, touches every slice at once.
                Operator::Window(_) | Operator::Leaf(Leaf { by: LeafKey::Shard(_), .. }) => {
                    return None;
                }
                Operator::Leaf(leaf) if !leaves.contains(leaf) => leaves.push(leaf.clone()),
                _ => {}
            }
        }
        let keys = Selection { project: Some(vec![Expr::Column(column)]), ..Selection::default() };
        Some(Slicing { slice, leaves, shape, index, keys: keys.into() })
    }
}

/// Keys the leaf that drives `operator` by the column that shards it, and gives its index and that.
fn key_by_slice(operator: &mut Arc<Operator>) -> Option<(IndexId, usize)> {
    match Arc::make_mut(operator) {
        // A leaf that keeps only its first rows is small as it is.
        Operator::Leaf(leaf) if !matches!(leaf.selection.reduce, Reduce::First { .. }) => {
            let LeafKey::Shard(column) = leaf.by else { return None };
            (leaf.by, leaf.index_order) = (LeafKey::Columns(vec![column]), vec![0]);
            Some((leaf.index, column))
        }
        // Groups that are whole within each shard have the sharding column among their own.
        Operator::Aggregate { input, .. }
        | Operator::TopK { input, .. }
        | Operator::Map { input, .. }
        | Operator::FlatMap { input, .. }
        | Operator::Join(Join { left: input, .. }) => key_by_slice(input),
        _ => None,
    }
}

/// Stands for a key of the leaf at `place`.
pub(super) fn partner(place: usize, key: Fingerprint) -> u64 {
    key.and(place as u64).0
}
