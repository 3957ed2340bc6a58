//! The ends of the graph: answers ready to be served, and changes ready to be sent on.
//!
//! An answer is a shared, sorted slice. Changes to a long one wait in a backlog, and are merged in
//! when it is next read or when they are many: no change sorts it again, and few copy it.
//!
//! A key is *live*, with cells that keep it up to date, while it is costly to compute, or often read,
//! or read more often than it changes. Otherwise it is [frozen](crate::frozen), and only then evicted.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::SortKey;
use weir_plan::{Leaf, Operator, total_order};
use weir_types::{Key, Position, Result, Row};

use crate::cell::Cells;
use crate::computation::Computation;
use crate::delta::{Backlog, Delta, Update};
use crate::eviction::{Clock, Ghosts, Plea, Standing};
use crate::frozen::{self, Frozen};
use crate::map::{BLOCK_OVERHEAD, Weigh};
use crate::network::{Network, NodeId, Reader};
use crate::operators::Recipe;
use crate::roots::Roots;
use crate::routes::Tripwire;

/// A backlog is merged as soon as it has an entry for each this many rows of the answer.
const ROWS_PER_DEFERRED_CHANGE: usize = 8;

/// How many keys that were read only once stay live, even when there is memory for more.
const LIVE_ON_PROBATION: usize = 4096;

/// A key that consults more cells is dear to fill again, and likely to be changed if it is frozen.
const COSTLY_CELLS: usize = 256;
/// How many more turns of the clock such a key is given, each time that it falls idle.
const COSTLY_CREDIT: u8 = 8;

/// When memory is short, live keys get one part in this many of it.
const LIVE_SHARE: usize = 3;

/// Names an operator that was added to a graph. Never reused within it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct OutputId(u32);

impl Weigh for OutputId {}

/// What a key is, and over which positions that is known to be so.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The rows, in the reader's order with ties broken by the whole row; or why there are none.
    pub rows: Result<Arc<[Row]>>,
    /// The answer is true at this position.
    pub since: Position,
    /// And at every one up to this, the graph's own.
    pub upto: Position,
}

/// One output's part of what a graph holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holding {
    /// Its keys, live and frozen.
    pub keys: usize,
    /// Their memory. That of the operators is divided among the outputs by their live keys.
    pub bytes: usize,
}

/// What falls to `part` of `whole`, when `total` is divided in proportion.
pub(crate) fn share(total: usize, part: usize, whole: usize) -> usize {
    (total as u128 * part as u128).checked_div(whole as u128).unwrap_or(0) as usize
}

/// A key held for reading.
#[derive(Default)]
struct Sorted {
    rows: Arc<[Row]>,
    rows_weight: usize,
    backlog: Option<Box<Backlog>>,
    since: Position,
    pins: u32,
    credit: u8,
    /// Whether it has been given more time for its cost, since it was last read.
    was_spared: bool,
}

impl Sorted {
    fn add(&mut self, changes: Vec<(Row, i64)>, order: &[SortKey]) {
        let waiting = changes.len() + self.backlog.as_ref().map_or(0, |backlog| backlog.len());
        if waiting * ROWS_PER_DEFERRED_CHANGE >= self.rows.len() {
            self.merge(changes, order);
        } else {
            self.backlog.get_or_insert_default().add(Delta { rows: changes, errors: Vec::new() });
        }
    }

    /// Brings `rows` up to date with the backlog and with `changes`, which are consolidated.
    fn merge(&mut self, mut changes: Vec<(Row, i64)>, order: &[SortKey]) {
        if let Some(mut backlog) = self.backlog.take() {
            backlog.add(Delta { rows: changes, errors: Vec::new() });
            changes = backlog.take().rows;
        }
        changes.sort_unstable_by(|a, b| total_order(order, &a.0, &b.0));
        let mut merged = Vec::with_capacity(self.rows.len() + changes.len());
        let mut rest = &self.rows[..];
        for (row, diff) in changes {
            let before = rest.partition_point(|other| total_order(order, other, &row).is_lt());
            merged.extend_from_slice(&rest[..before]);
            rest = &rest[before..];
            let copies = diff.unsigned_abs() as usize;
            let weight = copies * (size_of::<Row>() + row.weight());
            if diff > 0 {
                self.rows_weight += weight;
                merged.extend(std::iter::repeat_n(row, copies));
            } else {
                assert_eq!(rest.get(copies - 1), Some(&row), "a retracted row is there");
                self.rows_weight -= copies * size_of::<Row>();
                self.rows_weight -= rest[..copies].iter().map(Row::weight).sum::<usize>();
                rest = &rest[copies..];
            }
        }
        merged.extend_from_slice(rest);
        self.rows = merged.into();
    }
}

impl Weigh for Sorted {
    fn weight(&self) -> usize {
        2 * size_of::<usize>() + BLOCK_OVERHEAD + self.rows_weight + self.backlog.weight()
    }
}

struct Output {
    roots: Roots,
    /// The leaves that it would have if it shared none, which tell the changes that matter to it.
    leaves: Vec<Leaf>,
    order: Vec<SortKey>,
    /// Present if only a change to a table can change its rows, so that its keys can be frozen.
    recipe: Option<Arc<Recipe>>,
    answers: Cells<Sorted>,
    watches: Cells<Backlog>,
}

impl Output {
    /// Applies a change to a key's answer, and says whether that completed it for a waiting reader.
    fn change_answer(&mut self, key: &Key, mut update: Update, position: Position) -> bool {
        update.delta.consolidate();
        self.answers.update(key, |cell| {
            let mut update = cell.pass(update);
            if !update.is_empty() {
                cell.state.since = position;
            }
            if !update.delta.rows.is_empty() {
                cell.state.add(update.take_rows(), &self.order);
            }
            update.holes < 0 && cell.state.pins > 0
        })
    }

    /// Records a change to a watched key, and says whether that completed it.
    fn change_watch(&mut self, key: &Key, update: Update) -> bool {
        self.watches.update(key, |cell| {
            let update = cell.pass(update);
            cell.state.add(update.delta);
            update.holes < 0
        })
    }

    fn is_awaited(&self, key: &Key) -> bool {
        self.watches.contains(key) || self.answers.get(key).is_some_and(|cell| cell.state.pins > 0)
    }

    fn is_complete(&self, key: &Key) -> bool {
        let answer = self.answers.get(key).map(|cell| cell.is_complete());
        answer.or_else(|| self.watches.get(key).map(|cell| cell.is_complete())).unwrap_or(false)
    }
}

impl Weigh for Output {
    fn weight(&self) -> usize {
        self.answers.weight() + self.watches.weight()
    }
}

/// Every output of a graph. Calls that name one that was removed do nothing.
#[derive(Default)]
pub(crate) struct Outputs {
    outputs: Vec<Option<Box<Output>>>,
    /// The live keys.
    clock: Clock<(OutputId, Key)>,
    pub frozen: Frozen,
    ghosts: Ghosts,
    completed: BTreeSet<(OutputId, Key)>,
    /// The outputs that may have keys at a former root.
    moving: BTreeSet<OutputId>,
    outputs_weight: usize,
    /// The position that every complete key is true at.
    pub position: Position,
}

impl Outputs {
    pub fn next_id(&self) -> OutputId {
        OutputId(self.outputs.len().try_into().expect("fewer than 2^32 outputs"))
    }

    /// Adds an output that reads `operator`, which is running as `root`.
    pub fn add(
        &mut self,
        operator: &Operator,
        root: NodeId,
        order: Vec<SortKey>,
        recipe: Option<Arc<Recipe>>,
    ) {
        let leaves = operator.operators().filter_map(|operator| match operator {
            Operator::Leaf(leaf) if recipe.is_some() => Some(leaf.clone()),
            _ => None,
        });
        self.outputs.push(Some(Box::new(Output {
            roots: Roots::new(Reader::Output(self.next_id()), root),
            leaves: leaves.collect(),
            order,
            recipe,
            answers: Cells::Empty,
            watches: Cells::Empty,
        })));
    }

    /// Has new keys filled from `operator`, and the live ones moved to it by and by.
    pub fn reroute(&mut self, id: OutputId, operator: &Arc<Operator>, network: &mut Network) {
        let Some(output) = self.outputs[id.0 as usize].as_deref_mut() else { return };
        if network.find(operator) != Some(output.roots.current()) {
            let root = network.attach(operator, Reader::Output(id));
            output.roots.switch(root, output.answers.keys(), network);
            self.moving.insert(id);
        }
    }

    /// Moves a key from a former root to the current one, if there is any. It may have to be filled.
    pub fn move_stray(&mut self, network: &mut Network) {
        while let Some(&id) = self.moving.first() {
            let output = self.outputs[id.0 as usize].as_deref_mut();
            let Some((key, output)) = output.and_then(|o| Some((o.roots.any_stray()?, o))) else {
                self.moving.pop_first();
                continue;
            };
            let mut update = network.hold(output.roots.current(), &key);
            update.subtract(network.contents(output.roots.of(&key), &key));
            output.roots.release(&key, network);
            return self.apply(id, &key, update);
        }
    }

    /// Makes holes of the frozen keys that have a tripwire on `mark`, if a change `matters` to them.
    pub fn trip(&mut self, mark: u32, matters: impl Fn(&Leaf) -> bool) {
        self.frozen.trip(mark, self.position, |id| {
            let output = self.outputs[id.0 as usize].as_ref().expect("an output with frozen keys");
            output.leaves.iter().any(&matters)
        });
    }

    /// Lets go of all the output's keys, and gives the node that it read.
    pub fn remove(&mut self, id: OutputId, network: &mut Network) -> Option<NodeId> {
        let mut output = *self.outputs[id.0 as usize].take()?;
        self.outputs_weight -= output.weight();
        self.clock.extract(|(owner, _)| *owner == id);
        self.frozen.forget(id);
        for key in output.answers.keys().chain(output.watches.keys()) {
            output.roots.release(key, network);
        }
        Some(output.roots.current())
    }

    pub fn root(&self, id: OutputId) -> Option<NodeId> {
        self.get(id).map(|output| output.roots.current())
    }

    /// Removes every output without a word to the network, which has been cleared.
    pub fn clear(&mut self) {
        let outputs = self.outputs.iter().map(|_| None).collect();
        *self = Outputs { outputs, position: self.position, ..Outputs::default() };
    }

    pub fn held_keys(&self) -> usize {
        self.clock.len() + self.frozen.len()
    }

    pub fn holding(&self, id: OutputId, network: &Network) -> Holding {
        let Some(output) = self.get(id) else { return Holding::default() };
        let (live, frozen) = (output.answers.len(), self.frozen.holding(id));
        let cells = share(network.weight() + self.clock.weight(), live, self.clock.len());
        Holding { keys: live + frozen.keys, bytes: output.weight() + cells + frozen.bytes }
    }

    pub fn keys(&self, id: OutputId) -> Vec<Key> {
        let live = self.get(id).into_iter().flat_map(|output| output.answers.keys());
        live.cloned().chain(self.frozen.keys_in_use(id)).collect()
    }

    pub fn read(&mut self, id: OutputId, key: &Key, network: &mut Network) -> Option<Answer> {
        if let Some(answer) = self.read_live(id, key) {
            return Some(answer);
        }
        let unpacked = self.frozen.read(id, key)?;
        if unpacked.is_hot {
            // The frozen copy serves until the fill is done.
            self.pin(id, key, network);
            self.unpin(id, key);
        }
        Some(Answer { rows: Ok(unpacked.rows), since: unpacked.since, upto: self.position })
    }

    fn read_live(&mut self, id: OutputId, key: &Key) -> Option<Answer> {
        let cell = self.outputs[id.0 as usize].as_mut()?.answers.get_mut(key)?;
        if !cell.is_complete() {
            return None;
        }
        if cell.state.backlog.is_some() {
            self.change(id, |output| {
                output.answers.update(key, |cell| cell.state.merge(Vec::new(), &output.order));
            });
            return self.read_live(id, key);
        }
        // The reads that waited for a fill are no sign that the key will be wanted again.
        if cell.state.pins == 0 {
            Plea::earn(&mut cell.state.credit);
            cell.state.was_spared = false;
        }
        let rows = cell.error().map_or_else(|| Ok(cell.state.rows.clone()), |e| Err(e.clone()));
        Some(Answer { rows, since: cell.state.since, upto: self.position })
    }

    pub fn computation(&mut self, id: OutputId, key: &Key) -> Option<Computation> {
        let output = self.get(id).filter(|output| !output.answers.contains(key))?;
        let recipe = output.recipe.clone().filter(|_| !self.frozen.needs_cells(id, key))?;
        self.frozen.watch_changes();
        Some(Computation::new(id, key.clone(), self.position, recipe))
    }

    pub fn owns(&self, computation: &Computation) -> bool {
        let output = self.outputs.get(computation.output.0 as usize).and_then(Option::as_ref);
        let recipe = output.and_then(|output| output.recipe.as_ref());
        recipe.is_some_and(|recipe| Arc::ptr_eq(recipe, &computation.recipe))
    }

    pub fn conclude(&mut self, computation: Computation) -> Answer {
        let Computation { output: id, key, at, rows, mut tripwires, .. } = computation;
        tripwires.sort_unstable();
        tripwires.dedup();
        let (mut rows, output) = (rows.expect("it is done"), self.get(id).expect("it is owned"));
        rows.sort_unstable_by(|a, b| total_order(&output.order, a, b));
        let (standing, is_awaited) = (self.standing(id, &key), output.is_awaited(&key));
        let upto = if self.frozen.may_have_changed(&tripwires, at) {
            self.frozen.insert_stub((id, &key), standing);
            at
        } else {
            self.frozen.insert((id, &key), (&rows, at), &tripwires, standing);
            if is_awaited {
                self.completed.insert((id, key));
            }
            self.position
        };
        Answer { rows: Ok(rows.into()), since: at, upto }
    }

    /// That of a key which has just been filled.
    fn standing(&self, id: OutputId, key: &Key) -> Standing {
        let is_back =
            self.frozen.knows(id, key) || self.ghosts.contains(frozen::hash(id, key.as_bytes()));
        if is_back { Standing::Established } else { Standing::Probation }
    }

    pub fn pin(&mut self, id: OutputId, key: &Key, network: &mut Network) {
        let position = self.position;
        let is_new = self.change(id, |output| {
            let is_new = !output.answers.contains(key);
            output.answers.update(key, |cell| {
                cell.state.pins += 1;
                if is_new {
                    cell.hold();
                    cell.state.since = position;
                }
            });
            if is_new {
                output.change_answer(key, network.hold(output.roots.current(), key), position);
            }
            is_new
        });
        if is_new == Some(true) {
            self.clock.admit((id, key.clone()), self.standing(id, key));
        }
        self.announce_if_complete(id, key);
    }

    pub fn unpin(&mut self, id: OutputId, key: &Key) {
        if let Some(output) = &mut self.outputs[id.0 as usize] {
            let pins = &mut output.answers.get_mut(key).expect("a pinned key").state.pins;
            *pins = pins.checked_sub(1).expect("a pinned key");
            if !output.is_awaited(key) {
                self.completed.remove(&(id, key.clone()));
            }
        }
    }

    pub fn watch(&mut self, id: OutputId, key: &Key, network: &mut Network) {
        self.change(id, |output| {
            if !output.watches.contains(key) {
                output.watches.update(key, |cell| cell.hold());
                output.change_watch(key, network.hold(output.roots.current(), key));
            }
        });
        self.announce_if_complete(id, key);
    }

    pub fn unwatch(&mut self, id: OutputId, key: &Key, network: &mut Network) {
        self.change(id, |output| {
            if output.watches.contains(key) {
                output.watches.update(key, |cell| cell.release());
                output.roots.release(key, network);
            }
        });
    }

    pub fn take_delta(&mut self, id: OutputId, key: &Key) -> Delta {
        let take = |output: &mut Output| output.watches.update(key, |cell| cell.state.take());
        self.change(id, take).unwrap_or_default()
    }

    pub fn is_complete(&self, id: OutputId, key: &Key) -> bool {
        self.get(id).is_some_and(|output| output.is_complete(key)) || self.frozen.holds(id, key)
    }

    pub fn take_completed(&mut self) -> Vec<(OutputId, Key)> {
        let completed = std::mem::take(&mut self.completed).into_iter();
        let stands = |(id, key): &(OutputId, Key)| {
            self.get(*id).is_some_and(|output| output.is_awaited(key)) && self.is_complete(*id, key)
        };
        completed.filter(stands).collect()
    }

    pub fn wants(&self, id: OutputId, from: NodeId, key: &Key) -> bool {
        self.get(id).is_some_and(|output| {
            (output.answers.contains(key) || output.watches.contains(key))
                && output.roots.of(key) == from
        })
    }

    pub fn apply(&mut self, id: OutputId, key: &Key, update: Update) {
        let position = self.position;
        let completed = self.change(id, |output| {
            match (output.answers.contains(key), output.watches.contains(key)) {
                (true, false) => output.change_answer(key, update, position),
                (false, _) => output.change_watch(key, update),
                (true, true) => {
                    output.change_answer(key, update.clone(), position);
                    output.change_watch(key, update)
                }
            }
        });
        if completed == Some(true) {
            self.completed.insert((id, key.clone()));
        }
    }

    /// Makes all state weigh at most `bytes`, unless only pinned keys remain. Counts the evictions.
    pub fn evict_to(&mut self, bytes: usize, network: &mut Network) -> u64 {
        while let Some((id, key)) =
            self.clock.overflow(LIVE_ON_PROBATION, |key| plea(&mut self.outputs, key))
        {
            match !self.spare(id, &key, network)
                && self.freeze(id, &key, Standing::Probation, network)
            {
                true => self.release(id, &key, network),
                false => self.clock.admit((id, key), Standing::Established),
            }
        }
        let mut evicted = 0;
        while let weight = self.weight() + network.weight()
            && weight > bytes
        {
            if weight - self.frozen.weight() > bytes / LIVE_SHARE
                && let Some(((id, key), standing)) =
                    self.clock.victim(|key| plea(&mut self.outputs, key))
            {
                if self.spare(id, &key, network) {
                    self.clock.admit((id, key), Standing::Established);
                    continue;
                }
                if !self.freeze(id, &key, standing, network) {
                    self.ghosts.add(frozen::hash(id, key.as_bytes()));
                    evicted += 1;
                }
                self.release(id, &key, network);
            } else if let Some(had_answer) = self.frozen.evict(&mut self.ghosts) {
                evicted += u64::from(had_answer);
            } else {
                break;
            }
        }
        self.clock.end_sweep();
        self.ghosts.fit(self.held_keys());
        evicted
    }

    pub fn evict_incomplete(&mut self, network: &mut Network) -> u64 {
        let keys = self.clock.extract(|(id, key)| {
            let output = self.outputs[id.0 as usize].as_ref().expect("a queued output");
            !output.is_complete(key) && !output.is_awaited(key)
        });
        keys.iter().for_each(|(id, key)| self.release(*id, key, network));
        keys.len() as u64
    }

    /// Gives an idle live key more time if it is costly, and says whether it did.
    fn spare(&mut self, id: OutputId, key: &Key, network: &Network) -> bool {
        let output = self.outputs[id.0 as usize].as_mut().expect("a queued output");
        let state = &mut output.answers.get_mut(key).expect("a queued key").state;
        let is_spared = !state.was_spared
            && network.consults_more_than(output.roots.of(key), key, COSTLY_CELLS);
        if is_spared {
            (state.was_spared, state.credit) = (true, COSTLY_CREDIT);
        }
        is_spared
    }

    /// Makes a frozen copy of a live key, if it can have one.
    fn freeze(&mut self, id: OutputId, key: &Key, standing: Standing, network: &Network) -> bool {
        let Some(root) = self
            .get(id)
            .filter(|output| output.recipe.is_some())
            .map(|output| output.roots.of(key))
        else {
            return false;
        };
        let Some(Answer { rows: Ok(rows), since, .. }) = self.read_live(id, key) else {
            return false;
        };
        let leaves = network.leaves_under(root, key).into_iter();
        let mut tripwires: Vec<_> =
            leaves.map(|(leaf, key)| Tripwire::on(id, leaf, &key)).collect();
        tripwires.sort_unstable();
        tripwires.dedup();
        self.frozen.insert((id, key), (&rows, since), &tripwires, standing);
        true
    }

    fn release(&mut self, id: OutputId, key: &Key, network: &mut Network) {
        self.change(id, |output| {
            output.answers.update(key, |cell| cell.release());
            output.roots.release(key, network);
        });
    }

    fn announce_if_complete(&mut self, id: OutputId, key: &Key) {
        if self.is_complete(id, key) {
            self.completed.insert((id, key.clone()));
        }
    }

    fn get(&self, id: OutputId) -> Option<&Output> {
        self.outputs[id.0 as usize].as_deref()
    }

    fn change<T>(&mut self, id: OutputId, change: impl FnOnce(&mut Output) -> T) -> Option<T> {
        let output = self.outputs[id.0 as usize].as_deref_mut()?;
        let before = output.weight();
        let result = change(output);
        self.outputs_weight = self.outputs_weight + output.weight() - before;
        Some(result)
    }
}

fn plea(outputs: &mut [Option<Box<Output>>], (id, key): &(OutputId, Key)) -> Plea {
    let output = outputs[id.0 as usize].as_mut().expect("a queued output");
    match &mut output.answers.get_mut(key).expect("a queued key").state {
        Sorted { pins: 1.., .. } => Plea::Pinned,
        Sorted { credit, .. } => Plea::spend(credit),
    }
}

impl Weigh for Outputs {
    fn weight(&self) -> usize {
        self.outputs_weight + self.clock.weight() + self.frozen.weight()
    }
}
