//! Rows that need no upquery: constants, and what has been fed to an exchange.
//!
//! A source holds all its rows whether or not anyone holds it, so it is never a hole.

use weir_types::{Key, Row};

use crate::cell::Cell;
use crate::delta::Update;
use crate::map::{Bag, Weigh};
use crate::network::{Inbox, Network, Node, NodeId, Port};

#[derive(Default)]
pub(super) struct Source {
    cell: Cell<Bag<Row>>,
    /// The weight of the rows that are part of the flow, and so no part of its state.
    constant_weight: usize,
}

impl Source {
    pub fn constant(rows: &[Row]) -> Source {
        let mut source = Source::default();
        rows.iter().for_each(|row| source.cell.state.add(row, 1));
        source.constant_weight = source.cell.weight();
        source
    }
}

impl Node for Source {
    fn hold(&mut self, key: &Key, network: &mut Network) -> Update {
        self.contents(key, network)
    }

    fn release(&mut self, _: &Key, _: &mut Network) {}

    fn contents(&self, _: &Key, _: &Network) -> Update {
        self.cell.contents(self.cell.state.counts().collect())
    }

    fn consulted(&self, _: &Key, _: &mut Vec<(NodeId, Key)>) {}

    fn wants(&self, _: Port, _: &Key) -> Option<bool> {
        Some(true)
    }

    fn apply(&mut self, [input, ..]: Inbox, _: &mut Network) -> Vec<(Key, Update)> {
        let apply = |(key, update): (Key, Update)| {
            update.delta.rows.iter().for_each(|(row, diff)| self.cell.state.add(row, *diff));
            (key, self.cell.pass(update))
        };
        input.into_iter().map(apply).collect()
    }
}

impl Weigh for Source {
    fn weight(&self) -> usize {
        self.cell.weight() - self.constant_weight
    }
}
