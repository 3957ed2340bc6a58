//! Window: the rows whose value compares in a given way with a bound that moves with the log's clock.
//!
//! A cell keeps all its input's rows, inside the window or not, and one sorted index of values spans
//! the cells. When the bound moves, only the rows that it has swept over are looked at. It may move
//! either way: `now() - interval '1 month'` steps back at the end of March.

use std::collections::BTreeSet;
use std::ops::Bound::{Included, Unbounded};

use weir_expr::Context;
use weir_types::{Key, Result, Row, Value};

use crate::cell::Cells;
use crate::delta::{Batch, Delta, Update};
use crate::map::{Bag, Map, Weigh};
use crate::network::{Inbox, Network, Node, NodeId, Port};

/// A value as an order-preserving key, or `None` for NULL, which is inside no window.
type Point = Option<Key>;

fn point(value: Result<Value>) -> Result<Point> {
    value.map(|value| (!value.is_null()).then(|| Key::of([value])))
}

/// A window's bound at `time`.
pub(crate) fn bound_at(spec: &weir_plan::Window, time: i64) -> Result<Point> {
    point(spec.bound.eval(&[], &Context::at(time)))
}

pub(crate) struct Window {
    input: NodeId,
    spec: weir_plan::Window,
    bound: Result<Point>,
    /// Each cell's rows, by value.
    cells: Cells<Map<Key, Bag<Row>>>,
    /// Each value that a cell has, and that cell's key.
    timeline: BTreeSet<(Key, Key)>,
}

impl Window {
    pub fn new(spec: weir_plan::Window, input: NodeId, time: i64) -> Window {
        let bound = bound_at(&spec, time);
        Window { input, spec, bound, cells: Cells::Empty, timeline: BTreeSet::new() }
    }

    /// The values of a held key's rows. Its contents change with the time only as the bound passes one.
    pub fn values(&self, key: &Key) -> impl Iterator<Item = &Key> {
        self.cells.get(key).expect("a held key").state.keys()
    }

    /// Emits rows of this value if `bound` lets them in.
    fn emit(
        &self,
        bound: &Result<Point>,
        value: &Key,
        rows: impl Iterator<Item = (Row, i64)>,
        out: &mut Delta,
    ) {
        match bound {
            Ok(Some(bound)) if self.spec.comparison.holds(value.cmp(bound)) => {
                out.rows.extend(rows)
            }
            Ok(_) => {}
            Err(error) => out.errors.extend(rows.map(|(_, diff)| (error.clone(), diff))),
        }
    }

    fn move_bound(&mut self, time: i64, batch: &mut Batch) {
        let bound = bound_at(&self.spec, time);
        let (from, to) = match (&self.bound, &bound) {
            (old, new) if old == new => return,
            (Ok(Some(old)), Ok(Some(new))) => {
                (Included((old.min(new).clone(), Key::EMPTY)), Some(old.max(new)))
            }
            _ => (Unbounded, None),
        };
        let later = self.timeline.range((from, Unbounded));
        for (value, key) in later.take_while(|(value, _)| to.is_none_or(|to| value <= to)) {
            let rows = self.cells.get(key).and_then(|cell| cell.state.get(value));
            let rows = rows.expect("a value on the timeline has rows");
            let out = &mut batch.entry(key.clone()).or_default().delta;
            self.emit(&self.bound, value, rows.counts().map(|(row, n)| (row, -n)), out);
            self.emit(&bound, value, rows.counts(), out);
        }
        self.bound = bound;
    }

    fn change(&mut self, key: &Key, mut update: Update) -> Update {
        for (row, diff) in update.take_rows() {
            match point(self.spec.value.eval(&row, &Context::default())) {
                Err(error) => update.delta.errors.push((error, diff)),
                Ok(None) => {}
                Ok(Some(value)) => {
                    let remains = self.cells.update(key, |cell| {
                        cell.state.update(&value, |rows| rows.add(&row, diff));
                        cell.state.contains(&value)
                    });
                    self.emit(&self.bound, &value, [(row, diff)].into_iter(), &mut update.delta);
                    let entry = (value, key.clone());
                    let _ = if remains {
                        self.timeline.insert(entry)
                    } else {
                        self.timeline.remove(&entry)
                    };
                }
            }
        }
        update
    }

    fn pass(&mut self, key: &Key, update: Update) -> Update {
        self.cells.update(key, |cell| cell.pass(update))
    }
}

impl Node for Window {
    fn hold(&mut self, key: &Key, network: &mut Network) -> Update {
        if !self.cells.update(key, |cell| cell.hold()) {
            return self.contents(key, network);
        }
        let contents = self.change(key, network.hold(self.input, key));
        self.pass(key, contents)
    }

    fn release(&mut self, key: &Key, network: &mut Network) {
        self.cells.update(key, |cell| {
            if cell.release() {
                for value in cell.state.keys() {
                    self.timeline.remove(&(value.clone(), key.clone()));
                }
                network.release(self.input, key);
            }
        });
    }

    fn contents(&self, key: &Key, _: &Network) -> Update {
        let cell = self.cells.get(key).expect("a held key");
        let mut out = Delta::default();
        for (value, rows) in cell.state.iter() {
            self.emit(&self.bound, value, rows.counts(), &mut out);
        }
        cell.contents(out.rows)
    }

    fn consulted(&self, key: &Key, found: &mut Vec<(NodeId, Key)>) {
        found.push((self.input, key.clone()));
    }

    fn wants(&self, _: Port, key: &Key) -> Option<bool> {
        Some(self.cells.contains(key))
    }

    fn apply(&mut self, [input, ..]: Inbox, network: &mut Network) -> Vec<(Key, Update)> {
        let mut batch = Batch::default();
        self.move_bound(network.time(), &mut batch);
        for (key, update) in input {
            let out = self.change(&key, update);
            batch.entry(key).or_default().add(out);
        }
        let pass = |(key, update)| {
            let update = self.pass(&key, update);
            (key, update)
        };
        batch.into_iter().map(pass).collect()
    }
}

impl Weigh for Window {
    fn weight(&self) -> usize {
        self.cells.weight() + self.timeline.len() * size_of::<(Key, Key)>() * 3 / 2
    }
}
