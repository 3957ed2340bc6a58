//! The graph as its owner sees it: changes, replies and reads go in; answers and upqueries come out.
//!
//! Every call runs to the end, so between calls each complete key equals its query at the graph's
//! position. Calls that name an output that has been removed find nothing and do nothing.

use std::sync::Arc;

use weir_expr::SortKey;
use weir_plan::{Catalog, ChangedRows, Changes, Found, Operator};
use weir_types::{HashMap, Key, Position, Value};

use crate::computation::Computation;
use crate::delta::Delta;
use crate::fuse::Fuse;
use crate::map::Weigh;
use crate::network::{Network, NodeId, Reader};
use crate::operators::Leaf;
use crate::output::{Answer, Holding, OutputId, Outputs};
use crate::routes::{Fingerprint, key_of, matters, unpack};
use crate::upquery::{Upquery, UpqueryId};

/// How many live keys are moved to a new root with each entry. Each may cost a fill.
const STRAYS_PER_ENTRY: usize = 2;

/// Operators, the keys that they hold, and the one position that those are true at.
pub struct Graph {
    network: Network,
    outputs: Outputs,
    /// For each merge of a whole view, a key that is held for good to keep the merge computed.
    anchors: HashMap<OutputId, (NodeId, Key)>,
    fed: Vec<(usize, Delta)>,
    evictions: u64,
    overflowed: bool,
}

/// How big a [`Graph`] is, and how busy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// The memory that held keys take, in all operators. Shared rows count once for each holder.
    pub bytes: usize,
    /// The keys held for reading.
    pub held_keys: usize,
    /// Those of them that are frozen.
    pub frozen_keys: usize,
    /// The operators running. One that views share counts once.
    pub operators: usize,
    /// The keys ever evicted.
    pub evictions: u64,
    /// The upqueries ever handed out.
    pub upqueries: u64,
    /// Those of them not yet answered or retried.
    pub upqueries_outstanding: usize,
}

impl Graph {
    /// An empty graph at `position`, whose entry bears `time`, over a store of `shards` shards.
    pub fn new(position: Position, time: i64, shards: u16) -> Graph {
        let mut outputs = Outputs::default();
        outputs.position = position;
        let mut network = Network::default();
        network.set_time(time);
        network.shards = shards;
        Graph {
            network,
            outputs,
            anchors: HashMap::default(),
            fed: Vec::new(),
            evictions: 0,
            overflowed: false,
        }
    }

    /// Has the graph *overflow* if its operators make more than `bytes` of rows in any one call. It
    /// then drops all its state and outputs, and every key is complete and has an error for its answer.
    pub fn with_fuse(mut self, bytes: usize) -> Graph {
        self.network.fuse = Fuse::rated(bytes);
        self
    }

    /// Has it also overflow when the expressions of one entry, fill or reply spend more than `fuel`.
    #[must_use]
    pub fn with_fuel(mut self, fuel: u64) -> Graph {
        self.network.fuse = std::mem::take(&mut self.network.fuse).with_fuel(fuel);
        self
    }

    /// Whether it has overflowed, and not recovered.
    pub fn has_overflowed(&self) -> bool {
        self.overflowed
    }

    /// Says whether the graph has overflowed, and if so leaves it empty and fit for new outputs.
    pub fn recover(&mut self) -> bool {
        std::mem::take(&mut self.overflowed)
    }

    /// Ends a call that may have made rows.
    fn check_fuse(&mut self) {
        if self.network.fuse.reset() {
            self.network.clear();
            self.outputs.clear();
            self.anchors.clear();
            self.overflowed = true;
        }
    }

    /// The position of the last entry applied.
    pub fn position(&self) -> Position {
        self.outputs.position
    }

    /// The time that it bore.
    pub fn time(&self) -> i64 {
        self.network.time()
    }

    /// Makes `operator` readable, with its answers sorted by `order`. Any part of it that is running
    /// already is shared, state and all.
    pub fn add(&mut self, operator: &Arc<Operator>, order: &[SortKey]) -> OutputId {
        let id = self.outputs.next_id();
        let root = self.network.attach(operator, Reader::Output(id));
        self.outputs.add(operator, root, order.to_vec(), self.network.recipe(root));
        if operator.operators().any(|operator| matches!(operator, Operator::Exchange(_))) {
            // All keys of a merge are narrowed from the same one, so holding any will do.
            let anchor = match &**operator {
                Operator::Narrow(narrow) => Key::of(narrow.matches.iter().map(|_| Value::Null)),
                _ => Key::EMPTY,
            };
            self.network.hold(root, &anchor);
            self.anchors.insert(id, (root, anchor));
            self.check_fuse();
        }
        id
    }

    /// Has a keyed output computed by `operator`, which [`share`](crate::share) made of the one that
    /// it was added with. It keeps its keys: the live ones move over, a few with each entry.
    pub fn reroute(&mut self, output: OutputId, operator: &Arc<Operator>) {
        self.outputs.reroute(output, operator, &mut self.network);
    }

    /// Drops an output with its keys, pinned or not, and the operators that only it used.
    pub fn remove(&mut self, output: OutputId) {
        if let Some((root, anchor)) = self.anchors.remove(&output) {
            self.network.release(root, &anchor);
        }
        if let Some(root) = self.outputs.remove(output, &mut self.network) {
            self.network.detach(root, Reader::Output(output));
        }
    }

    /// Moves to `position`, whose entry bears `time`. `changes` are all those since the graph's own
    /// position, and `catalog` is the one in force after them.
    pub fn advance(&mut self, position: Position, time: i64, changes: &Changes, catalog: &Catalog) {
        assert!(position >= self.position(), "a graph never goes back");
        self.outputs.position = position;
        self.network.fuse.meter();
        self.network.set_time(time);

        let read = changes.by_table(catalog, |table| self.network.routes.reads(table));
        Vec::from_iter(read).into_iter().for_each(|rows| self.take_in(rows));
        for (exchange, delta) in self.fed.drain(..) {
            if let Some(id) = self.network.find(&Operator::Exchange(exchange)) {
                self.network.inbox(id, 0, &Key::EMPTY).delta.add(delta);
            }
        }
        self.network.settle(&mut self.outputs);
        self.check_fuse();
        for _ in 0..STRAYS_PER_ENTRY {
            self.outputs.move_stray(&mut self.network);
            self.check_fuse();
        }
    }

    /// Gives each row to the leaves that hold its keys, and trips the wires that it crosses.
    fn take_in(&mut self, rows: ChangedRows) {
        let (table, shards) = (rows.table, self.network.shards);
        let mut wanted = Vec::new();
        for by in self.network.routes.ways(table.id) {
            for (number, fingerprint) in
                Fingerprint::of_rows(rows, by, shards).into_iter().enumerate()
            {
                if self.network.fuse.is_blown() {
                    return;
                }
                if self.network.routes.is_held(fingerprint) {
                    wanted.push((
                        number,
                        fingerprint,
                        key_of(table, &rows.row(number).0, by, shards),
                    ));
                }
                self.outputs.trip(fingerprint.mark(), |leaf| {
                    leaf.table == table.id && matters(&rows.change(number), table, leaf, shards)
                });
            }
        }
        let mut leaves = Vec::new();
        for (number, fingerprint, key) in wanted {
            let (row, diff) = rows.row(number);
            let values = unpack(table, &row);
            leaves.extend(self.network.routes.holders(fingerprint));
            for id in leaves.drain(..) {
                if self.network.fuse.is_blown() {
                    return;
                }
                if let Some(outcome) = self.network.get::<Leaf>(id).select(&key, &values) {
                    if !self.network.fuse.allows_growth(&values, &outcome) {
                        return;
                    }
                    self.network.inbox(id, 0, &key).delta.push(outcome, diff);
                }
            }
        }
    }

    /// The answer for `key`, if it is held and complete.
    pub fn read(&mut self, output: OutputId, key: &Key) -> Option<Answer> {
        if self.overflowed {
            return Some(Answer {
                rows: Err(Fuse::error()),
                since: self.position(),
                upto: self.position(),
            });
        }
        let answer = self.outputs.read(output, key, &mut self.network);
        self.check_fuse();
        answer
    }

    /// A way to fill a hole that is cheaper than a pin, unless the key has shown that it needs cells.
    pub fn computation(&mut self, output: OutputId, key: &Key) -> Option<Computation> {
        self.outputs.computation(output, key)
    }

    /// Whether `computation` is of this graph, and its output is still there.
    pub fn owns(&self, computation: &Computation) -> bool {
        self.outputs.owns(computation)
    }

    /// The answer of a computation that is done, and that it [owns](Graph::owns). The key is held from
    /// now on unless it may have changed meanwhile. Then the answer ends where it was computed.
    pub fn conclude(&mut self, computation: Computation) -> Answer {
        assert!(self.owns(&computation), "a computation ends in the graph that began it");
        self.outputs.conclude(computation)
    }

    /// Keeps `key` from being evicted, and starts to fill it if it is a hole. Pins are counted.
    pub fn pin(&mut self, output: OutputId, key: &Key) {
        self.network.fuse.meter();
        self.outputs.pin(output, key, &mut self.network);
        self.check_fuse();
    }

    /// The keys that are held for reading.
    pub fn held_keys(&self, output: OutputId) -> Vec<Key> {
        self.outputs.keys(output)
    }

    /// Undoes one [`Graph::pin`]. The key stays held until it is evicted.
    pub fn unpin(&mut self, output: OutputId, key: &Key) {
        self.outputs.unpin(output, key);
    }

    /// Whether `key` is held or watched, and waits for nothing.
    pub fn is_complete(&self, output: OutputId, key: &Key) -> bool {
        self.overflowed || self.outputs.is_complete(output, key)
    }

    /// The pinned or watched keys that are complete now and, since the last call, have become so or
    /// were already so when pinned.
    pub fn take_completed(&mut self) -> Vec<(OutputId, Key)> {
        self.outputs.take_completed()
    }

    /// What to ask the store. More may be waiting for room, so call it again after any reply.
    pub fn take_upqueries(&mut self) -> Vec<Upquery> {
        let at = self.position();
        let mut upqueries = Vec::new();
        while let Some((leaf, key)) = self.network.upqueries.dequeue() {
            if self.network.is_running(leaf) {
                let ask = |leaf: &mut Leaf, network: &mut Network| leaf.ask(&key, at, network);
                upqueries.extend(self.network.with(leaf, ask));
            }
        }
        upqueries
    }

    /// Answers an upquery with what was true at exactly its position, however long ago that was.
    /// A second answer, or one for a key that has since been evicted, is ignored.
    pub fn reply(&mut self, id: UpqueryId, found: Found) {
        self.reply_all([(id, found)]);
    }

    /// Answers several upqueries in one round, so that a key waiting for many changes only once.
    pub fn reply_all(&mut self, replies: impl IntoIterator<Item = (UpqueryId, Found)>) {
        self.network.fuse.meter();
        for (id, found) in replies {
            let Some((leaf, key)) = self.asker(id) else { continue };
            let fill =
                |leaf: &mut Leaf, network: &mut Network| leaf.fill(&key, found, true, network);
            let update = self.network.with(leaf, fill);
            self.network.send(leaf, &key, update, &mut self.outputs);
        }
        self.network.settle(&mut self.outputs);
        self.check_fuse();
    }

    /// Takes some of the rows or groups that answer an upquery, so that a long reply need not keep the
    /// graph busy for long. Some must be left for [`Graph::reply`]. First rows cannot come in parts.
    pub fn reply_in_part(&mut self, id: UpqueryId, part: Found) {
        let asker = self.network.upqueries.asker(id);
        let Some((leaf, key)) = asker.filter(|asker| self.waits(asker, id)) else { return };
        self.network.fuse.meter();
        let fill = |leaf: &mut Leaf, network: &mut Network| leaf.fill(&key, part, false, network);
        let update = self.network.with(leaf, fill);
        self.network.send(leaf, &key, update, &mut self.outputs);
        self.network.settle(&mut self.outputs);
        self.check_fuse();
    }

    /// Gives up on an upquery. If its key is still wanted it is asked again, at the position then.
    pub fn retry(&mut self, id: UpqueryId) {
        if let Some((leaf, key)) = self.asker(id) {
            self.network.with(leaf, |leaf: &mut Leaf, network| leaf.ask_again(&key, network));
        }
    }

    /// Closes an upquery, and finds the cell that still waits for it.
    fn asker(&mut self, id: UpqueryId) -> Option<(NodeId, Key)> {
        self.network.upqueries.close(id).filter(|asker| self.waits(asker, id))
    }

    fn waits(&self, (leaf, key): &(NodeId, Key), id: UpqueryId) -> bool {
        self.network.is_running(*leaf) && self.network.get::<Leaf>(*leaf).awaits(key, id)
    }

    /// Freezes and evicts keys until [`Stats::bytes`] is at most `bytes`, or none that is left may go.
    pub fn evict_to(&mut self, bytes: usize) {
        self.evictions += self.outputs.evict_to(bytes, &mut self.network);
    }

    /// Evicts the keys that wait for the store and are not pinned.
    pub fn evict_incomplete(&mut self) {
        self.evictions += self.outputs.evict_incomplete(&mut self.network);
    }

    /// Holds `key` until [`Graph::unwatch`], and records its changes for [`Graph::take_delta`].
    pub fn watch(&mut self, output: OutputId, key: &Key) {
        self.outputs.watch(output, key, &mut self.network);
        self.check_fuse();
    }

    /// Stops watching `key`, if it is watched.
    pub fn unwatch(&mut self, output: OutputId, key: &Key) {
        self.outputs.unwatch(output, key, &mut self.network);
    }

    /// How a watched key has changed since the last call, or since it was empty. The deltas taken
    /// add up to the key's query whenever the last was taken while [`Graph::is_complete`], unless
    /// the graph [has overflowed](Graph::has_overflowed).
    pub fn take_delta(&mut self, output: OutputId, key: &Key) -> Delta {
        self.outputs.take_delta(output, key)
    }

    /// Adds a partition's delta to an exchange, as part of the next [`Graph::advance`].
    pub fn feed(&mut self, exchange: usize, delta: Delta) {
        self.fed.push((exchange, delta));
    }

    pub(crate) fn shard_count(&self) -> u16 {
        self.network.shards
    }

    /// Fills keys of a leaf that wait for the store with what is known of them at the graph's position.
    pub(crate) fn supply(&mut self, leaf: &weir_plan::Leaf, known: Vec<(Key, Found)>) {
        let Some(id) = self.network.find(&Operator::Leaf(leaf.clone())) else { return };
        let at = self.position();
        let ask = |(key, found): (Key, Found)| {
            let ask = |leaf: &mut Leaf, network: &mut Network| leaf.ask(&key, at, network);
            Some((self.network.with(id, ask)?.id, found))
        };
        let replies = Vec::from_iter(known.into_iter().filter_map(ask));
        self.reply_all(replies);
    }

    /// The values, in each window, of the rows that a held or watched key depends on.
    pub(crate) fn moments_under(
        &self,
        output: OutputId,
        key: &Key,
    ) -> Vec<(&weir_plan::Window, Key)> {
        let root = self.outputs.root(output);
        root.map(|root| self.network.moments_under(root, key)).unwrap_or_default()
    }

    /// The keys of leaves that a held or watched key depends on.
    pub(crate) fn leaves_under(
        &self,
        output: OutputId,
        key: &Key,
    ) -> impl Iterator<Item = (&weir_plan::Leaf, Key)> {
        let leaves = self.outputs.root(output).map(|root| self.network.leaves_under(root, key));
        leaves.into_iter().flatten()
    }

    /// The part of [`Graph::stats`] that is due to `output`. Takes constant time.
    pub fn holding(&self, output: OutputId) -> Holding {
        self.outputs.holding(output, &self.network)
    }

    /// Its size and its counters. Takes constant time.
    pub fn stats(&self) -> Stats {
        Stats {
            bytes: self.network.weight() + self.outputs.weight(),
            held_keys: self.outputs.held_keys(),
            frozen_keys: self.outputs.frozen.len(),
            operators: self.network.len(),
            evictions: self.evictions,
            upqueries: self.network.upqueries.issued(),
            upqueries_outstanding: self.network.upqueries.outstanding(),
        }
    }
}
