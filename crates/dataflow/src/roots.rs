//! The node that each key of an output is held at.
//!
//! That is one node, until another view comes or goes and the output is to be computed in a new way.
//! Moving all its keys at once would stall the graph and flood the store. So they stay where they are,
//! as *strays*, and are moved a few at a time. A former root is let go when its last stray has left.

use std::collections::BTreeMap;

use weir_types::Key;

use crate::network::{Network, NodeId, Reader};

pub(crate) struct Roots {
    reader: Reader,
    current: NodeId,
    strays: BTreeMap<Key, NodeId>,
    /// How many strays each former root has.
    former: BTreeMap<NodeId, usize>,
}

impl Roots {
    /// For a `reader` that is attached to `root`.
    pub fn new(reader: Reader, root: NodeId) -> Roots {
        Roots { reader, current: root, strays: BTreeMap::new(), former: BTreeMap::new() }
    }

    /// Where new keys are held.
    pub fn current(&self) -> NodeId {
        self.current
    }

    /// Where `key` is held, or would be.
    pub fn of(&self, key: &Key) -> NodeId {
        self.strays.get(key).copied().unwrap_or(self.current)
    }

    pub fn any_stray(&self) -> Option<Key> {
        self.strays.keys().next().cloned()
    }

    /// Makes `root`, which the reader has just been attached to, the place for keys other than `held`.
    pub fn switch<'a>(
        &mut self,
        root: NodeId,
        held: impl Iterator<Item = &'a Key>,
        network: &mut Network,
    ) {
        let (old, before) = (std::mem::replace(&mut self.current, root), self.strays.len());
        held.for_each(|key| _ = self.strays.entry(key.clone()).or_insert(old));
        match self.strays.len() - before {
            0 => network.detach(old, self.reader),
            count => _ = self.former.insert(old, count),
        }
        if self.former.remove(&root).is_some() {
            self.strays.retain(|_, at| *at != root);
            network.detach(root, self.reader);
        }
    }

    /// Lets go of `key`, wherever it is held.
    pub fn release(&mut self, key: &Key, network: &mut Network) {
        let Some(root) = self.strays.remove(key) else { return network.release(self.current, key) };
        network.release(root, key);
        let count = self.former.get_mut(&root).expect("a stray is at a former root");
        *count -= 1;
        if *count == 0 {
            self.former.remove(&root);
            network.detach(root, self.reader);
        }
    }
}
