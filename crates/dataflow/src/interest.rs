//! Which changes can matter to some shards of a partition, told from its operators alone.
//!
//! A leaf that is only ever asked for values that belong to those shards has no use for the rows of
//! any other. That is so of the driving table, and of each partner that is joined to it on the column
//! that shards it. In a large cluster it leaves a worker a small part of the stream.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_plan::{Catalog, Join, JoinKind, KeyPart, Leaf, LeafKey, Operator, Reduce};
use weir_types::{IndexId, TableId};

/// All that can change some operators.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Interest {
    /// The tables that they read. With a column, only the rows whose value there is of their shards.
    pub tables: BTreeSet<(TableId, Option<usize>)>,
    /// The indexes that they read. Once one is gone, the stream no longer tells of all its rows.
    indexes: BTreeSet<IndexId>,
    /// Whether they change with the time.
    pub clock: bool,
}

/// What is known of the keys that an operator is asked for.
#[derive(Clone, Copy, PartialEq)]
enum Asked {
    /// Each is the number of one of the shards.
    Shard,
    /// This column of each has a value of one of the shards.
    Value(usize),
    Anything,
}

impl Interest {
    /// The interest of partitions, which are keyed by shard.
    pub fn of_partitions(partitions: &[Arc<Operator>]) -> Interest {
        let mut interest = Interest::default();
        partitions.iter().for_each(|partition| drop(interest.add(partition, Asked::Shard)));
        interest
    }

    /// The interest of the merge of a whole view, apart from its exchanges.
    pub fn of_merge(merge: &Operator) -> Interest {
        let mut interest = Interest::default();
        interest.add(merge, Asked::Anything);
        interest
    }

    /// The columns of a partition that have only values of the shard that they are given for.
    pub(crate) fn sharding_columns(partition: &Operator) -> Vec<usize> {
        Interest::default().add(partition, Asked::Shard)
    }

    /// Whether the operators may still follow the stream, where `catalog` is in force.
    pub fn holds_in(&self, catalog: &Catalog) -> bool {
        self.indexes.iter().all(|&index| catalog.index(index).is_some())
    }

    /// Gives the operator's columns that always have a value of one of the shards.
    fn add(&mut self, operator: &Operator, asked: Asked) -> Vec<usize> {
        match operator {
            Operator::Exchange(_) | Operator::Constant(_) => Vec::new(),
            Operator::Leaf(leaf) => self.add_leaf(leaf, asked),
            Operator::Join(join) => self.add_join(join, asked),
            Operator::Gather(input) => self.add(input, Asked::Anything),
            Operator::Map { input, project, .. } => {
                through(&self.add(input, asked), project.iter().map(|expr| expr.as_column()))
            }
            Operator::Aggregate { input, group, .. } => {
                through(&self.add(input, asked), group.iter().copied().map(Some))
            }
            Operator::FlatMap { input, .. } | Operator::TopK { input, .. } => {
                self.add(input, asked)
            }
            Operator::Window(window) => {
                self.clock = true;
                self.add(&window.input, asked)
            }
            Operator::Narrow(narrow) => {
                let own = narrow.coarse.iter().position(|&column| asked == Asked::Value(column));
                self.add(&narrow.input, own.map_or(Asked::Anything, Asked::Value))
            }
            Operator::Union(inputs) => self.add_all(inputs, asked),
            Operator::Shortcut(shortcut) => {
                self.add(&shortcut.prefix, asked);
                self.add_all([&shortcut.short, &shortcut.full], asked)
            }
        }
    }

    fn add_all<'a>(
        &mut self,
        inputs: impl IntoIterator<Item = &'a Arc<Operator>>,
        asked: Asked,
    ) -> Vec<usize> {
        let each = inputs.into_iter().map(|input| self.add(input, asked));
        each.reduce(|a, b| a.into_iter().filter(|c| b.contains(c)).collect()).unwrap_or_default()
    }

    fn add_leaf(&mut self, leaf: &Leaf, asked: Asked) -> Vec<usize> {
        let column = match (&leaf.by, asked) {
            (LeafKey::Shard(column), Asked::Shard) => Some(*column),
            (LeafKey::Columns(columns), Asked::Value(place)) => Some(columns[place]),
            _ => None,
        };
        self.tables.insert((leaf.table, column));
        self.indexes.insert(leaf.index);
        let mut own = Vec::from_iter(column);
        if let Some(project) = &leaf.selection.project {
            own = through(&own, project.iter().map(|expr| expr.as_column()));
        }
        match &leaf.selection.reduce {
            Reduce::Aggregate { group, .. } => through(&own, group.iter().copied().map(Some)),
            Reduce::Rows | Reduce::First { .. } => own,
        }
    }

    fn add_join(&mut self, join: &Join, asked: Asked) -> Vec<usize> {
        let mut own = self.add(&join.left, asked);
        let place = join.partner.iter().position(|part| match *part {
            KeyPart::Key(column) => asked == Asked::Value(column),
            KeyPart::Column(column) => own.contains(&column),
        });
        let right = self.add(&join.right, place.map_or(Asked::Anything, Asked::Value));
        if join.kind == JoinKind::Inner {
            own.extend(right.into_iter().map(|column| join.left_width + column));
        }
        own
    }
}

/// Which of some columns, each perhaps a copy of one of an input's, are copies of `own`.
fn through(own: &[usize], sources: impl Iterator<Item = Option<usize>>) -> Vec<usize> {
    let copies = sources.enumerate().filter(|(_, source)| source.is_some_and(|c| own.contains(&c)));
    copies.map(|(column, _)| column).collect()
}
