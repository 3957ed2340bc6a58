//! Shortcut: feeds a top-k from the first few rows of a table, when joins lie between the two.
//!
//! A join may drop rows, so what comes of a prefix may be too little. It is enough if the prefix is
//! all there is, or if the rows that sort strictly before its last are as many as are needed: nothing
//! beyond the prefix can displace those. Otherwise the cell holds the full input and shows that.
//!
//! Which input is shown depends on the data alone. The full one is let go only once the short one has
//! rows to spare, so a key on the brink does not fill it again and again.

use std::cmp::Ordering;

use weir_types::{Key, Row};

use crate::cell::{Cell, Cells};
use crate::delta::Update;
use crate::map::Weigh;
use crate::network::{Inbox, Network, Node, NodeId, Port};

pub(super) struct Shortcut {
    paths: Paths,
    cells: Cells<Choice>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Choice {
    /// Holds and shows the short input.
    #[default]
    Short,
    /// Holds both, and shows the short one.
    Wary,
    /// Holds both, and shows the full one.
    Full,
}

struct Paths {
    spec: weir_plan::Shortcut,
    prefix: NodeId,
    short: NodeId,
    full: NodeId,
}

/// How many of `rows`, the short input's, nothing can displace. `None` if that is all there are.
pub(super) fn sure_rows(
    spec: &weir_plan::Shortcut,
    prefix: &[(Row, i64)],
    rows: &[(Row, i64)],
) -> Option<usize> {
    // A prefix lists its rows one by one, in order.
    let (last, _) = prefix.get(spec.length - 1)?;
    let is_before_last = |row: &Row| {
        let keys = spec.order.iter();
        let mut orders = keys.map(|(key, column)| key.compare(&row[*column], &last[key.column]));
        orders.find(|order| order.is_ne()) == Some(Ordering::Less)
    };
    Some(rows.iter().filter(|(row, _)| is_before_last(row)).map(|(_, n)| *n as usize).sum())
}

impl Paths {
    /// Makes the choice that the inputs now call for, and adds to `out` what that changes.
    fn choose(&self, key: &Key, choice: &mut Choice, out: &mut Update, network: &mut Network) {
        let short = network.contents(self.short, key);
        if short.holes > 0 {
            return;
        }
        let ample = self.spec.needed.midpoint(self.spec.length);
        let prefix = network.contents(self.prefix, key).delta.rows;
        let next = match sure_rows(&self.spec, &prefix, &short.delta.rows) {
            Some(sure) if sure < self.spec.needed => Choice::Full,
            Some(sure) if sure < ample && *choice != Choice::Short => Choice::Wary,
            _ => Choice::Short,
        };
        match (*choice, next) {
            (Choice::Short, Choice::Full) => {
                out.subtract(short);
                out.add(network.hold(self.full, key));
            }
            (Choice::Wary, Choice::Full) => {
                out.subtract(short);
                out.add(network.contents(self.full, key));
            }
            (Choice::Full, Choice::Short | Choice::Wary) => {
                out.subtract(network.contents(self.full, key));
                out.add(short);
            }
            _ => {}
        }
        if std::mem::replace(choice, next) != Choice::Short && next == Choice::Short {
            network.release(self.full, key);
        }
    }
}

impl Shortcut {
    pub fn new(spec: weir_plan::Shortcut, [prefix, short, full]: [NodeId; 3]) -> Shortcut {
        Shortcut { paths: Paths { spec, prefix, short, full }, cells: Cells::Empty }
    }
}

impl Node for Shortcut {
    fn hold(&mut self, key: &Key, network: &mut Network) -> Update {
        if !self.cells.update(key, Cell::hold) {
            return self.contents(key, network);
        }
        // Holding the short input holds the prefix that drives it.
        let mut contents = network.hold(self.paths.short, key);
        self.cells.update(key, |cell| {
            self.paths.choose(key, &mut cell.state, &mut contents, network);
            cell.pass(contents)
        })
    }

    fn release(&mut self, key: &Key, network: &mut Network) {
        if let Some(choice) = self.cells.update(key, |cell| cell.release().then_some(cell.state)) {
            network.release(self.paths.short, key);
            if choice != Choice::Short {
                network.release(self.paths.full, key);
            }
        }
    }

    fn contents(&self, key: &Key, network: &Network) -> Update {
        let cell = self.cells.get(key).expect("a held key");
        let shown = if cell.state == Choice::Full { self.paths.full } else { self.paths.short };
        cell.contents(network.contents(shown, key).delta.rows)
    }

    fn consulted(&self, key: &Key, found: &mut Vec<(NodeId, Key)>) {
        found.push((self.paths.short, key.clone()));
        if self.cells.get(key).expect("a held key").state == Choice::Full {
            found.push((self.paths.full, key.clone()));
        }
    }

    fn wants(&self, port: Port, key: &Key) -> Option<bool> {
        Some(self.cells.get(key).is_some_and(|cell| port < 2 || cell.state == Choice::Full))
    }

    fn apply(&mut self, inbox: Inbox, network: &mut Network) -> Vec<(Key, Update)> {
        let mut keys: Vec<_> = inbox.iter().flat_map(|batch| batch.keys().cloned()).collect();
        keys.sort_unstable();
        keys.dedup();
        let [_, mut short, mut full] = inbox;
        let apply = |key| {
            let out = self.cells.update(&key, |cell| {
                let shown = if cell.state == Choice::Full { &mut full } else { &mut short };
                let mut out = shown.remove(&key).unwrap_or_default();
                self.paths.choose(&key, &mut cell.state, &mut out, network);
                cell.pass(out)
            });
            (key, out)
        };
        keys.into_iter().map(apply).collect()
    }
}

impl Weigh for Shortcut {
    fn weight(&self) -> usize {
        self.cells.weight()
    }
}

impl Weigh for Choice {}
