//! Leaves: a key's rows of one table, as a selection boils them down.
//!
//! A new cell is a hole until the store has answered. From the position at which it asks, it keeps
//! the changes to its key; the reply is true at that position, so reply and changes together are
//! true now. This is the only place where anything from another position enters the graph.

use std::sync::Arc;

use weir_plan::{Found, LeafKey, Lookup, Reduce, Selection, Target};
use weir_types::{Key, Position, Result, Row, ShardId, Value};

use super::aggregate::{Grouping, Groups};
use super::prefix::{First, Prefix};
use super::unary::Fold;
use crate::cell::{Cell, Cells, pick};
use crate::delta::{Backlog, Delta, Update};
use crate::map::{Bag, Weigh};
use crate::network::{Inbox, Network, Node, NodeId, Port};
use crate::upquery::{Upquery, UpqueryId};

pub(crate) struct Leaf {
    id: NodeId,
    spec: weir_plan::Leaf,
    /// What the store is asked, which for a prefix is more than is shown.
    question: Arc<Selection>,
    shape: Shape,
    cells: Cells<State>,
}

#[derive(Default)]
struct State {
    held: Held,
    /// Present from when an upquery is handed out until it is answered or given up.
    asked: Option<Box<Asked>>,
}

struct Asked {
    id: UpqueryId,
    /// The changes since the position at which it was asked.
    changes: Backlog,
    /// Whether the cell has a part of the reply, in place of what it had before.
    has_begun: bool,
}

/// How a leaf reduces its rows.
pub(crate) enum Shape {
    Rows,
    Groups(Grouping),
    Prefix(First),
}

/// What it has reduced them to.
#[derive(Default)]
pub(crate) enum Held {
    #[default]
    Nothing,
    Rows(Bag<Row>),
    Groups(Box<Groups>),
    Prefix(Prefix),
}

impl Shape {
    /// What a reply comes to. Its rows and failures are added to `out`.
    pub fn load(&self, found: Found, out: &mut Delta) -> Held {
        out.errors.extend(found.errors);
        let held = match self {
            Shape::Rows => {
                let mut rows = Bag::Empty;
                found.rows.iter().for_each(|row| rows.add(row, 1));
                Held::Rows(rows)
            }
            Shape::Groups(_) => {
                let mut groups = Groups::Empty;
                for group in found.groups {
                    groups.update(&group.key(), |slot| *slot = Some(group));
                }
                Held::Groups(Box::new(groups))
            }
            Shape::Prefix(first) => Held::Prefix(first.load(found.rows)),
        };
        out.add(self.result(&held));
        held
    }

    /// Adds a further part of a reply to what the earlier ones came to.
    fn load_more(&self, held: &mut Held, found: Found, out: &mut Delta) {
        match (held, self.load(found, out)) {
            (Held::Rows(rows), Held::Rows(more)) => {
                more.iter().for_each(|(row, count)| rows.add(row, *count));
            }
            (Held::Groups(groups), Held::Groups(mut more)) => {
                more.iter_mut()
                    .for_each(|(key, new)| groups.update(key, |slot| *slot = new.take()));
            }
            _ => unreachable!("a prefix comes whole"),
        }
    }

    fn result(&self, held: &Held) -> Delta {
        let rows = match (self, held) {
            (Shape::Groups(grouping), Held::Groups(groups)) => return grouping.result(groups),
            (Shape::Prefix(first), Held::Prefix(prefix)) => first.rows(prefix),
            (_, Held::Rows(rows)) => rows.counts().collect(),
            _ => Vec::new(),
        };
        Delta { rows, errors: Vec::new() }
    }

    /// Applies changes to the selected rows. The result has a hole if they leave too little known.
    pub fn update(&self, held: &mut Held, changes: Delta) -> Update {
        let mut out = Update::from(Delta { rows: Vec::new(), errors: changes.errors });
        match (self, held) {
            (Shape::Rows, Held::Rows(rows)) => {
                changes.rows.iter().for_each(|(row, diff)| rows.add(row, *diff));
                out.delta.rows = changes.rows;
            }
            (Shape::Groups(grouping), Held::Groups(groups)) => {
                grouping.update(groups, changes.rows, &mut out.delta);
            }
            (Shape::Prefix(first), Held::Prefix(prefix)) => {
                first.update(prefix, changes.rows, &mut out.delta);
                out.holes = i64::from(first.is_short(prefix));
            }
            _ => unreachable!("a complete cell has its leaf's shape"),
        }
        out
    }
}

impl Leaf {
    pub fn new(id: NodeId, spec: weir_plan::Leaf) -> Leaf {
        let mut question = spec.selection.clone();
        let shape = match spec.selection.reduce.clone() {
            Reduce::Rows => Shape::Rows,
            Reduce::Aggregate { group, aggregates } => {
                Shape::Groups(Grouping { group, aggregates })
            }
            Reduce::First { order, limit } => {
                let first = First { order: order.clone(), limit, spare: limit / 4 + 2 };
                Arc::make_mut(&mut question).reduce =
                    Reduce::First { order, limit: first.capacity() };
                Shape::Prefix(first)
            }
        };
        Leaf { id, spec, question, shape, cells: Cells::Empty }
    }

    /// What a changed row of the table, whose key is `key`, means to this leaf, if anything.
    pub fn select(&self, key: &Key, row: &[Value]) -> Option<Result<Row>> {
        let cell = self.cells.get(key)?;
        // An upquery that has yet to be handed out will see the change for itself.
        let matters = cell.is_complete() || cell.state.asked.is_some();
        matters.then(|| self.spec.selection.select(row).transpose())?
    }

    /// The upquery for `key`, unless it no longer needs one.
    pub fn ask(&mut self, key: &Key, at: Position, network: &mut Network) -> Option<Upquery> {
        self.cells.get(key).filter(|cell| !cell.is_complete() && cell.state.asked.is_none())?;
        let id = network.upqueries.issue(self.id, key);
        let asked = Some(Box::new(Asked { id, changes: Backlog::default(), has_begun: false }));
        self.cells.update(key, |cell| cell.state.asked = asked);

        let target = match self.spec.by {
            LeafKey::Columns(_) => Target::Key(pick(key, self.spec.index_order.iter().copied())),
            LeafKey::Shard(_) => {
                let shard = key.values()[0].as_int().and_then(|shard| shard.try_into().ok());
                Target::Shard(ShardId(shard.expect("a partition is keyed by a shard's number")))
            }
        };
        let lookup = Lookup { index: self.spec.index, target, selection: self.question.clone() };
        Some(Upquery { id, at, lookup })
    }

    pub fn awaits(&self, key: &Key, id: UpqueryId) -> bool {
        self.cells.get(key).and_then(|cell| cell.state.asked.as_ref()).is_some_and(|a| a.id == id)
    }

    pub fn ask_again(&mut self, key: &Key, network: &mut Network) {
        self.cells.update(key, |cell| cell.state.asked = None);
        network.upqueries.enqueue(self.id, key);
    }

    /// Replaces what a waiting cell has with the store's reply, or a part of it. The last part is
    /// rolled forward, and closes the hole.
    pub fn fill(
        &mut self,
        key: &Key,
        found: Found,
        is_last: bool,
        network: &mut Network,
    ) -> Update {
        let mut out = Update::default();
        self.cells.update(key, |cell| {
            let mut asked = cell.state.asked.take().expect("a cell that asked");
            if std::mem::replace(&mut asked.has_begun, true) {
                self.shape.load_more(&mut cell.state.held, found, &mut out.delta);
            } else {
                out.subtract(cell.contents(self.shape.result(&cell.state.held).rows));
                cell.state.held = self.shape.load(found, &mut out.delta);
            }
            out.holes = -i64::from(is_last);
            if !is_last {
                cell.state.asked = Some(asked);
                return cell.pass(out);
            }
            out.add(self.shape.update(&mut cell.state.held, asked.changes.take()));
            let out = cell.pass(out);
            if !cell.is_complete() {
                network.upqueries.enqueue(self.id, key);
            }
            out
        })
    }
}

impl Node for Leaf {
    fn hold(&mut self, key: &Key, network: &mut Network) -> Update {
        self.cells.update(key, |cell| {
            if !cell.hold() {
                return cell.contents(self.shape.result(&cell.state.held).rows);
            }
            network.routes.record(self.id, &self.spec, key, 1);
            network.upqueries.enqueue(self.id, key);
            cell.pass(Update { holes: 1, ..Update::default() })
        })
    }

    fn release(&mut self, key: &Key, network: &mut Network) {
        if self.cells.update(key, Cell::release) {
            network.routes.record(self.id, &self.spec, key, -1);
        }
    }

    fn contents(&self, key: &Key, _: &Network) -> Update {
        let cell = self.cells.get(key).expect("a held key");
        cell.contents(self.shape.result(&cell.state.held).rows)
    }

    fn consulted(&self, _: &Key, _: &mut Vec<(NodeId, Key)>) {}

    fn wants(&self, _: Port, key: &Key) -> Option<bool> {
        Some(self.cells.contains(key))
    }

    fn apply(&mut self, [input, ..]: Inbox, network: &mut Network) -> Vec<(Key, Update)> {
        let apply = |(key, update): (Key, Update)| {
            let out = self.cells.update(&key, |cell| {
                if let Some(asked) = &mut cell.state.asked {
                    asked.changes.add(update.delta);
                    return Update::default();
                }
                let out = self.shape.update(&mut cell.state.held, update.delta);
                cell.pass(out)
            });
            if out.holes > 0 {
                network.upqueries.enqueue(self.id, &key);
            }
            (key, out)
        };
        input.into_iter().map(apply).collect()
    }
}

impl Weigh for Leaf {
    fn weight(&self) -> usize {
        self.cells.weight()
    }
}

impl Weigh for State {
    fn weight(&self) -> usize {
        self.held.weight() + self.asked.weight()
    }
}

impl Weigh for Held {
    fn weight(&self) -> usize {
        match self {
            Held::Nothing => 0,
            Held::Rows(rows) => rows.weight(),
            Held::Groups(groups) => groups.weight(),
            Held::Prefix(prefix) => prefix.weight(),
        }
    }
}

impl Weigh for Asked {
    fn weight(&self) -> usize {
        self.changes.weight()
    }
}
