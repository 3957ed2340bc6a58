//! Aggregation: a row for each group that has any, or exactly one if there are no group columns.
//!
//! A group keeps retractable accumulators and not its rows, so a change costs the same however many
//! rows the group has. It goes when its last row does.

use weir_expr::Aggregate;
use weir_plan::Group;
use weir_types::{Key, Row};

use super::unary::{Fold, split_by};
use crate::delta::Delta;
use crate::map::{BLOCK_OVERHEAD, Map, Weigh};

pub(crate) type Groups = Map<Key, Option<Group>>;

pub(crate) struct Grouping {
    pub group: Vec<usize>,
    pub aggregates: Vec<Aggregate>,
}

impl Grouping {
    /// Adds `diff` copies of the row for a group, which may have no rows of its own.
    pub(super) fn emit(&self, group: Option<&Group>, diff: i64, out: &mut Delta) {
        match group {
            Some(group) => out.push(group.finish(&self.aggregates), diff),
            None if self.group.is_empty() => {
                self.emit(Some(&Group::new(Row::default(), &self.aggregates)), diff, out);
            }
            None => {}
        }
    }
}

impl Fold for Grouping {
    type State = Groups;

    fn update(&self, groups: &mut Groups, changes: Vec<(Row, i64)>, out: &mut Delta) {
        for (key, changes) in split_by(changes, |row| row.key(&self.group)) {
            groups.update(&key, |slot| {
                self.emit(slot.as_ref(), -1, out);
                let group = slot.get_or_insert_with(|| {
                    let columns = self.group.iter().map(|&column| changes[0].0[column].clone());
                    Group::new(columns.collect(), &self.aggregates)
                });
                for (row, diff) in &changes {
                    if let Err(error) = group.update(&self.group, &self.aggregates, row, *diff) {
                        out.errors.push((error, *diff));
                    }
                }
                assert!(group.rows >= 0, "a row was retracted from a group that never had it");
                slot.take_if(|group| group.rows == 0);
                self.emit(slot.as_ref(), 1, out);
            });
        }
    }

    fn result(&self, groups: &Groups) -> Delta {
        let mut out = Delta::default();
        if groups.is_empty() {
            self.emit(None, 1, &mut out);
        }
        groups.iter().for_each(|(_, group)| self.emit(group.as_ref(), 1, &mut out));
        out
    }
}

impl Weigh for Group {
    fn weight(&self) -> usize {
        self.heap_size() + 2 * BLOCK_OVERHEAD
    }
}
