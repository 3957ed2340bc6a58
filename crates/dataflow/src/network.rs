//! The running operators, and the order in which updates reach them.
//!
//! Equal operators are one node. In a round each node runs at most once, after all that feed it, on
//! the sum of what they sent. That is why diamonds and self-joins need no special care, and why a
//! node may hold or read any cell above it in mid-round: everything there has settled already.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_plan::{Leaf, Operator};
use weir_types::{HashMap, HashSet, Key};

use crate::delta::{Batch, Delta, Update};
use crate::fuse::Fuse;
use crate::map::Weigh;
use crate::operators::{self, Recipe};
use crate::output::{OutputId, Outputs};
use crate::routes::Routes;
use crate::upquery::Upqueries;

/// Never reused, and greater than the ids of the node's inputs, so it orders a round.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct NodeId(u32);

impl Weigh for NodeId {}

/// Which input of a node an update comes from. All inputs of a union count as its first, and so does
/// the world outside the graph, for a node that has none.
pub(crate) type Port = usize;

/// All that a node was sent in a round, by port. Every update is consolidated, and is wanted.
pub(crate) type Inbox = [Batch; 3];

/// A running operator.
pub(crate) trait Node: Weigh + Any + Send {
    /// Holds `key`, and gives its contents so far. Every later change to it will be sent on.
    fn hold(&mut self, key: &Key, network: &mut Network) -> Update;

    /// Undoes one [`Node::hold`].
    fn release(&mut self, key: &Key, network: &mut Network);

    /// The contents of a held key: the sum of what was given and sent for it.
    fn contents(&self, key: &Key, network: &Network) -> Update;

    /// Adds to `found` the keys of its inputs that a held key's contents depend on.
    fn consulted(&self, key: &Key, found: &mut Vec<(NodeId, Key)>);

    /// Whether an update to an input's `key` matters, or `None` if only the node's readers know.
    fn wants(&self, port: Port, key: &Key) -> Option<bool>;

    /// Takes in a round's updates, and says how the keys that it holds have changed.
    fn apply(&mut self, inbox: Inbox, network: &mut Network) -> Vec<(Key, Update)>;
}

/// Something that reads a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reader {
    Node(NodeId, Port),
    Output(OutputId),
}

struct Vertex {
    operator: Arc<Operator>,
    /// Absent while it runs.
    node: Option<Box<dyn Node>>,
    recipe: Option<Arc<Recipe>>,
    inputs: Vec<(NodeId, Port)>,
    readers: Vec<Reader>,
}

#[derive(Default)]
pub(crate) struct Network {
    vertices: Vec<Option<Box<Vertex>>>,
    by_operator: HashMap<Arc<Operator>, NodeId>,
    agenda: BTreeMap<NodeId, Inbox>,
    /// The nodes that must run whenever the time changes.
    windows: BTreeSet<NodeId>,
    nodes_weight: usize,
    /// The time of the entry at the graph's position.
    time: i64,
    /// How many shards the store has.
    pub shards: u16,
    pub fuse: Fuse,
    pub routes: Routes,
    pub upqueries: Upqueries,
}

impl Network {
    /// Has `reader` read `operator`, starting whatever part of it is not running yet.
    pub fn attach(&mut self, operator: &Arc<Operator>, reader: Reader) -> NodeId {
        let id = self.start(operator);
        self.vertex_mut(id).readers.push(reader);
        id
    }

    fn start(&mut self, operator: &Arc<Operator>) -> NodeId {
        if let Some(id) = self.find(operator) {
            return id;
        }
        let sources: Vec<_> = operator.inputs().into_iter().map(|op| self.start(op)).collect();
        let id = NodeId(self.vertices.len().try_into().expect("fewer than 2^32 operators"));
        let is_union = matches!(**operator, Operator::Union(_));
        let ports = (0..).map(|port| if is_union { 0 } else { port });
        let inputs: Vec<_> = sources.iter().copied().zip(ports).collect();
        match &**operator {
            Operator::Leaf(leaf) => self.routes.add(leaf),
            Operator::Window(_) => drop(self.windows.insert(id)),
            _ => {}
        }
        for &(input, port) in &inputs {
            self.vertex_mut(input).readers.push(Reader::Node(id, port));
        }
        let node = Some(operators::start(id, operator, &sources, self.time, self.shards));
        let recipes = sources.iter().map(|&input| self.recipe(input)).collect::<Option<_>>();
        let recipe = recipes.and_then(|inputs| Recipe::of(id, operator, inputs)).map(Arc::new);
        let vertex =
            Vertex { operator: operator.clone(), node, recipe, inputs, readers: Vec::new() };
        self.vertices.push(Some(Box::new(vertex)));
        self.by_operator.insert(operator.clone(), id);
        id
    }

    /// Undoes [`Network::attach`], once `reader` holds nothing, and stops what nobody reads now.
    pub fn detach(&mut self, id: NodeId, reader: Reader) {
        let readers = &mut self.vertex_mut(id).readers;
        readers.remove(readers.iter().position(|r| *r == reader).expect("an attached reader"));
        if !readers.is_empty() {
            return;
        }
        let vertex = self.vertices[id.0 as usize].take().expect("a running node");
        self.by_operator.remove(&vertex.operator);
        self.windows.remove(&id);
        self.nodes_weight -= vertex.node.expect("an idle node").weight();
        if let Operator::Leaf(leaf) = &*vertex.operator {
            self.routes.remove(leaf);
        }
        for (input, port) in vertex.inputs {
            self.detach(input, Reader::Node(id, port));
        }
    }

    /// Stops every node, whatever state it is in.
    pub fn clear(&mut self) {
        let Network { time, shards, fuse, mut upqueries, .. } = std::mem::take(self);
        upqueries.clear();
        *self = Network { time, shards, fuse, upqueries, ..Network::default() };
    }

    pub fn time(&self) -> i64 {
        self.time
    }

    /// Sets the time for the next round.
    pub fn set_time(&mut self, time: i64) {
        self.time = time;
        for &window in &self.windows {
            self.agenda.entry(window).or_default();
        }
    }

    pub fn find(&self, operator: &Operator) -> Option<NodeId> {
        self.by_operator.get(operator).copied()
    }

    /// How to compute a key of node `id` without it, if only a change to a table can change its rows.
    pub fn recipe(&self, id: NodeId) -> Option<Arc<Recipe>> {
        self.vertex(id).recipe.clone()
    }

    pub fn is_running(&self, id: NodeId) -> bool {
        self.vertices[id.0 as usize].is_some()
    }

    pub fn len(&self) -> usize {
        self.by_operator.len()
    }

    /// See [`Node::hold`]. No count in the result is negative.
    pub fn hold(&mut self, id: NodeId, key: &Key) -> Update {
        let mut contents = self.run(id, |node, network| node.hold(key, network));
        if self.fuse.is_blown() {
            contents.delta = Delta::default();
        } else if contents.delta.rows.iter().any(|(_, diff)| *diff < 0) {
            contents.delta.consolidate();
        }
        contents
    }

    pub fn release(&mut self, id: NodeId, key: &Key) {
        self.run(id, |node, network| node.release(key, network));
    }

    pub fn contents(&self, id: NodeId, key: &Key) -> Update {
        self.node(id).contents(key, self)
    }

    /// The keys of leaves that a held key's contents depend on, each once.
    pub fn leaves_under(&self, id: NodeId, key: &Key) -> Vec<(&Leaf, Key)> {
        let (mut leaves, mut seen) = (Vec::new(), HashSet::default());
        let mut pending = vec![(id, key.clone())];
        while let Some((id, key)) = pending.pop() {
            if !seen.insert((id, key.clone())) {
                continue;
            }
            match &*self.vertex(id).operator {
                Operator::Leaf(leaf) => leaves.push((leaf, key)),
                _ => self.node(id).consulted(&key, &mut pending),
            }
        }
        leaves
    }

    /// Whether a held key's contents depend on more than `cells` others. It looks at no more.
    pub fn consults_more_than(&self, id: NodeId, key: &Key, cells: usize) -> bool {
        let (mut pending, mut seen) = (vec![(id, key.clone())], 0);
        while seen + pending.len() <= cells
            && let Some((id, key)) = pending.pop()
        {
            seen += 1;
            self.node(id).consulted(&key, &mut pending);
        }
        !pending.is_empty()
    }

    /// The values, in each window, of the rows that a held key's contents depend on.
    pub fn moments_under(&self, id: NodeId, key: &Key) -> Vec<(&weir_plan::Window, Key)> {
        let (mut moments, mut seen) = (Vec::new(), HashSet::default());
        let mut pending = vec![(id, key.clone())];
        while let Some((id, key)) = pending.pop() {
            if !seen.insert((id, key.clone())) {
                continue;
            }
            if let Operator::Window(window) = &*self.vertex(id).operator {
                let values = self.get::<operators::Window>(id).values(&key);
                moments.extend(values.map(|value| (window, value.clone())));
            }
            self.node(id).consulted(&key, &mut pending);
        }
        moments
    }

    /// The node `id`, which the caller knows to be an `N`.
    pub fn get<N: Node>(&self, id: NodeId) -> &N {
        (self.node(id) as &dyn Any).downcast_ref().expect("a node of the expected kind")
    }

    /// Works on the node `id`, which the caller knows to be an `N`.
    pub fn with<N: Node, T>(&mut self, id: NodeId, f: impl FnOnce(&mut N, &mut Network) -> T) -> T {
        self.run(id, |node, network| {
            f((node as &mut dyn Any).downcast_mut().expect("a node of the expected kind"), network)
        })
    }

    /// The update that node `id` will get for `key` in this round, to be added to.
    pub fn inbox(&mut self, id: NodeId, port: Port, key: &Key) -> &mut Update {
        self.agenda.entry(id).or_default()[port].entry(key.clone()).or_default()
    }

    /// Runs a round: returns once every update has reached the outputs or come to nothing, or the
    /// fuse has blown.
    pub fn settle(&mut self, outputs: &mut Outputs) {
        while let Some((id, mut inbox)) = self.agenda.pop_first() {
            for batch in &mut inbox {
                batch.retain(|_, update| {
                    update.delta.consolidate();
                    !update.is_empty()
                });
            }
            let updates = self.run(id, |node, network| node.apply(inbox, network));
            if self.fuse.is_blown() {
                return;
            }
            for (key, update) in updates {
                self.send(id, &key, update, outputs);
            }
        }
    }

    /// Passes a change to node `id`'s `key` to the readers that hold it.
    pub fn send(&mut self, id: NodeId, key: &Key, mut update: Update, outputs: &mut Outputs) {
        if update.is_empty() {
            return;
        }
        let count = self.vertex(id).readers.len();
        for index in 0..count {
            let reader = self.vertex(id).readers[index];
            if !self.wanted(id, reader, key, outputs) {
                continue;
            }
            let update =
                if index + 1 == count { std::mem::take(&mut update) } else { update.clone() };
            match reader {
                Reader::Node(node, port) => self.inbox(node, port, key).add(update),
                Reader::Output(output) => outputs.apply(output, key, update),
            }
        }
    }

    fn wanted(&self, from: NodeId, reader: Reader, key: &Key, outputs: &Outputs) -> bool {
        match reader {
            Reader::Output(output) => outputs.wants(output, from, key),
            Reader::Node(id, port) => self.node(id).wants(port, key).unwrap_or_else(|| {
                self.vertex(id).readers.iter().any(|&next| self.wanted(id, next, key, outputs))
            }),
        }
    }

    /// Lends a node the rest of the network. It calls only on its inputs, so never on itself.
    fn run<T>(&mut self, id: NodeId, f: impl FnOnce(&mut dyn Node, &mut Network) -> T) -> T {
        let mut node = self.vertex_mut(id).node.take().expect("an idle node");
        let before = node.weight();
        let result = f(&mut *node, self);
        self.nodes_weight = self.nodes_weight + node.weight() - before;
        self.vertex_mut(id).node = Some(node);
        result
    }

    fn node(&self, id: NodeId) -> &dyn Node {
        self.vertex(id).node.as_deref().expect("an idle node")
    }

    fn vertex(&self, id: NodeId) -> &Vertex {
        self.vertices[id.0 as usize].as_ref().expect("a running node")
    }

    fn vertex_mut(&mut self, id: NodeId) -> &mut Vertex {
        self.vertices[id.0 as usize].as_mut().expect("a running node")
    }
}

impl Weigh for Network {
    fn weight(&self) -> usize {
        self.nodes_weight + self.routes.weight()
    }
}
