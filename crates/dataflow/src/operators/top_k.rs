//! Top-k: the rows of each partition that fall within a cut.
//!
//! A partition keeps all its rows in order, so a deleted row's successor is at hand. A change beyond
//! the cut costs one insertion and sends nothing; one within it costs a walk of the cut.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use weir_expr::compare_rows;
use weir_plan::{Cut, Numbering, total_order};
use weir_types::{Key, Row, Value};

use super::unary::{Fold, split_by};
use crate::delta::Delta;
use crate::map::{Map, Slot, Weigh};

pub(super) struct TopK {
    pub partition: Vec<usize>,
    pub cut: Arc<Cut>,
}

impl Fold for TopK {
    type State = Map<Key, Ranking>;

    fn update(&self, partitions: &mut Self::State, changes: Vec<(Row, i64)>, out: &mut Delta) {
        for (key, changes) in split_by(changes, |row| row.key(&self.partition)) {
            partitions.update(&key, |ranking| ranking.update(&self.cut, changes, out));
        }
    }

    fn result(&self, partitions: &Self::State) -> Delta {
        let rows = partitions.iter().flat_map(|(_, ranking)| ranking.kept(&self.cut).0);
        Delta { rows: rows.map(|row| (row, 1)).collect(), errors: Vec::new() }
    }
}

/// A row that compares in its cut's order.
struct Ranked {
    row: Row,
    cut: Arc<Cut>,
}

impl Ord for Ranked {
    fn cmp(&self, other: &Self) -> Ordering {
        total_order(&self.cut.order, &self.row, &other.row)
    }
}

impl PartialOrd for Ranked {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Ranked {
    fn eq(&self, other: &Self) -> bool {
        self.row == other.row
    }
}

impl Eq for Ranked {}

/// A sorted bag of rows.
#[derive(Default)]
pub(super) struct Ranking {
    copies: BTreeMap<Ranked, i64>,
    /// The row at the cut's limit, if there are enough to reach it.
    edge: Option<Row>,
    rows_weight: usize,
}

impl Ranking {
    /// Applies `changes`, and adds to `out` how the rows within the cut change.
    fn update(&mut self, cut: &Arc<Cut>, changes: Vec<(Row, i64)>, out: &mut Delta) {
        let reaches_cut = changes.iter().any(|(row, _)| match &self.edge {
            None => true,
            Some(edge) if cut.with_ties => compare_rows(&cut.order, row, edge).is_le(),
            Some(edge) => total_order(&cut.order, row, edge).is_le(),
        });
        let before = reaches_cut.then(|| self.kept(cut).0);
        changes.into_iter().for_each(|(row, diff)| self.add(cut, row, diff));
        let Some(before) = before else { return };

        let after;
        (after, self.edge) = self.kept(cut);
        let (mut before, mut after) = (&before[..], &after[..]);
        while let ([a, before_rest @ ..], [b, after_rest @ ..]) = (before, after)
            && a == b
        {
            (before, after) = (before_rest, after_rest);
        }
        out.rows.extend(before.iter().map(|row| (row.clone(), -1)));
        out.rows.extend(after.iter().map(|row| (row.clone(), 1)));
    }

    fn add(&mut self, cut: &Arc<Cut>, row: Row, diff: i64) {
        let mut entry = match self.copies.entry(Ranked { row, cut: cut.clone() }) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => {
                self.rows_weight += entry.key().row.weight();
                entry.insert_entry(0)
            }
        };
        *entry.get_mut() += diff;
        assert!(*entry.get() >= 0, "a row was retracted that was never ranked");
        if *entry.get() == 0 {
            self.rows_weight -= entry.remove_entry().0.row.weight();
        }
    }

    /// The rows within the cut, in order and numbered, and the row at its limit.
    fn kept(&self, cut: &Cut) -> (Vec<Row>, Option<Row>) {
        let end = cut.limit.map_or(usize::MAX, |limit| limit.saturating_add(cut.offset));
        let counts_ties = cut.with_ties || cut.numbering.is_some();
        let rows = self.copies.iter().flat_map(|(r, n)| std::iter::repeat_n(&r.row, *n as usize));
        let (mut kept, mut edge, mut previous) = (Vec::new(), None, None::<&Row>);
        let (mut rank, mut dense_rank) = (0, 0);
        for (index, row) in rows.enumerate() {
            let tied = counts_ties
                && previous.replace(row).is_some_and(|p| compare_rows(&cut.order, p, row).is_eq());
            if index >= end && !(tied && cut.with_ties && end > cut.offset) {
                break;
            }
            if !tied {
                (rank, dense_rank) = (index + 1, dense_rank + 1);
            }
            if index + 1 == end {
                edge = Some(row.clone());
            }
            let number = cut.numbering.map(|numbering| match numbering {
                Numbering::RowNumber => index + 1,
                Numbering::Rank => rank,
                Numbering::DenseRank => dense_rank,
            });
            match number {
                _ if index < cut.offset => {}
                None => kept.push(row.clone()),
                Some(n) => kept.push(row.iter().cloned().chain([Value::Int(n as i64)]).collect()),
            }
        }
        (kept, edge)
    }
}

impl Weigh for Ranking {
    fn weight(&self) -> usize {
        // A B-tree's nodes have room for eleven entries, and are taken to be two thirds full.
        let slots = if self.copies.is_empty() { 0 } else { (self.copies.len() * 3 / 2).max(12) };
        slots * size_of::<(Ranked, i64)>() + self.rows_weight
    }
}

impl Slot for Ranking {
    fn is_vacant(&self) -> bool {
        self.copies.is_empty()
    }
}
