//! The cells of an operator that has one input, with the same key as its own.
//!
//! Such an operator need only say how a change of rows changes its state. A cell is incomplete
//! while its input's is, and meanwhile is right about the rows that have come.

use weir_types::{Key, Row};

use crate::cell::{Cell, Cells};
use crate::delta::{Delta, Update};
use crate::map::Weigh;
use crate::network::{Inbox, Network, Node, NodeId, Port};

/// A function of a bag of rows that can be kept up to date.
pub(super) trait Fold: Send + 'static {
    /// What is kept for one key. The default is the state for no rows.
    type State: Weigh + Default + Send;

    /// Applies consolidated `changes` to `state`, and adds to `out` how the result changes.
    fn update(&self, state: &mut Self::State, changes: Vec<(Row, i64)>, out: &mut Delta);

    /// The result.
    fn result(&self, state: &Self::State) -> Delta;
}

pub(super) struct Unary<F: Fold> {
    input: NodeId,
    fold: F,
    cells: Cells<F::State>,
}

impl<F: Fold> Unary<F> {
    pub fn new(input: NodeId, fold: F) -> Self {
        Unary { input, fold, cells: Cells::Empty }
    }
}

fn change<F: Fold>(fold: &F, cell: &mut Cell<F::State>, mut update: Update) -> Update {
    let changes = update.take_rows();
    fold.update(&mut cell.state, changes, &mut update.delta);
    update
}

impl<F: Fold> Node for Unary<F> {
    fn hold(&mut self, key: &Key, network: &mut Network) -> Update {
        self.cells.update(key, |cell| {
            if !cell.hold() {
                return cell.contents(self.fold.result(&cell.state).rows);
            }
            let mut contents = Update::from(self.fold.result(&cell.state));
            contents.add(change(&self.fold, cell, network.hold(self.input, key)));
            cell.pass(contents)
        })
    }

    fn release(&mut self, key: &Key, network: &mut Network) {
        if self.cells.update(key, Cell::release) {
            network.release(self.input, key);
        }
    }

    fn contents(&self, key: &Key, _: &Network) -> Update {
        let cell = self.cells.get(key).expect("a held key");
        cell.contents(self.fold.result(&cell.state).rows)
    }

    fn consulted(&self, key: &Key, found: &mut Vec<(NodeId, Key)>) {
        found.push((self.input, key.clone()));
    }

    fn wants(&self, _: Port, key: &Key) -> Option<bool> {
        Some(self.cells.contains(key))
    }

    fn apply(&mut self, [input, ..]: Inbox, _: &mut Network) -> Vec<(Key, Update)> {
        let apply = |(key, update)| {
            let update = self.cells.update(&key, |cell| {
                let update = change(&self.fold, cell, update);
                cell.pass(update)
            });
            (key, update)
        };
        input.into_iter().map(apply).collect()
    }
}

impl<F: Fold> Weigh for Unary<F> {
    fn weight(&self) -> usize {
        self.cells.weight()
    }
}

/// Splits changes by a key that each row has, keeping their order within each part.
pub(crate) fn split_by<K: Ord>(
    changes: Vec<(Row, i64)>,
    mut key: impl FnMut(&Row) -> K,
) -> impl Iterator<Item = (K, Vec<(Row, i64)>)> {
    let mut keyed: Vec<_> = changes.into_iter().map(|change| (key(&change.0), change)).collect();
    keyed.sort_by(|a, b| a.0.cmp(&b.0));
    let mut keyed = keyed.into_iter().peekable();
    std::iter::from_fn(move || {
        let (key, first) = keyed.next()?;
        let mut part = vec![first];
        while let Some((_, change)) = keyed.next_if(|(next, _)| *next == key) {
            part.push(change);
        }
        Some((key, part))
    })
}
