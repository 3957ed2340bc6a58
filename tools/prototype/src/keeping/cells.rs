//! A worker's cells: the heads of the lists that it has read, which the stream keeps exact.
//!
//! Every design has them, so that none keeps a key's ingredients for that key alone.

use std::rc::Rc;

use super::store::{Change, Index, List, Order, Store, WireRow};
use super::{Counts, PAGE};
use crate::cluster::{Cluster, Map, Set, decode, encode, map_bytes};
use crate::site::Text;

/// The position at which one version of a cell ended.
pub type Version = Rc<std::cell::Cell<u64>>;
const OPEN: u64 = u64::MAX;
const DROPPED: u64 = 0;

pub struct Row {
    pub order: Order,
    pub text: Option<Rc<Text>>,
}

impl From<&WireRow<'_>> for Row {
    fn from(row: &WireRow) -> Row {
        let text = row.text.map(|text| Rc::new(text.try_into().expect("texts have one length")));
        Row { order: row.order, text }
    }
}

pub struct Cell {
    pub list: List,
    pub rows: Vec<Row>,
    pub version: Version,
    pub since: u64,
    /// The patches since it was last read, and all those to its first page.
    unread: u32,
    pub page_patches: u32,
    /// The answers that changes are pushed to, each with its generation when it joined.
    pub dependents: Vec<(u32, u32)>,
}

pub struct Cells {
    pub all: Vec<Cell>,
    slots: Map<List, u32>,
    free: Vec<u32>,
    /// A cell without dependents is dropped after so many patches with no read.
    most_unread: u32,
    cluster: Cluster,
    me: usize,
    pub position: u64,
    pub counts: Counts,
    /// Only for the counts: the lists that have been dropped.
    dropped: Set<List>,
}

impl Cells {
    pub fn new(cluster: Cluster, me: usize, most_unread: u32) -> Cells {
        let (all, slots, free, counts, dropped) = Default::default();
        Cells { all, slots, free, most_unread, cluster, me, position: 0, counts, dropped }
    }

    /// Puts the slot of each list's cell in `slots`. Those that are missing are fetched in one round.
    pub fn find(&mut self, store: &Store, lists: &[List], slots: &mut Vec<u32>) {
        slots.clear();
        let mut missing = Vec::new();
        for &list in lists {
            let slot = match self.slots.get(&list) {
                Some(&slot) => slot,
                None => {
                    missing.push((self.cluster.nearest(self.me, list.key), list));
                    self.add(list)
                }
            };
            self.all[slot as usize].unread = 0;
            slots.push(slot);
        }
        self.counts.rounds += u64::from(!missing.is_empty());
        missing.sort_unstable();
        for batch in missing.chunk_by(|a, b| a.0 == b.0) {
            self.fetch(store, batch);
        }
    }

    fn add(&mut self, list: List) -> u32 {
        let (version, since) = (Rc::new(OPEN.into()), self.position);
        let (rows, dependents) = Default::default();
        let cell = Cell { list, rows, version, since, unread: 0, page_patches: 0, dependents };
        let slot = self.free.pop().unwrap_or(self.all.len() as u32);
        match self.all.get_mut(slot as usize) {
            Some(free) => *free = cell,
            None => self.all.push(cell),
        }
        self.slots.insert(list, slot);
        slot
    }

    /// Asks one replica for some heads. Its work is done here too, and so is timed with this worker's.
    fn fetch(&mut self, store: &Store, batch: &[(usize, List)]) {
        let (mut request, mut reply) = (Vec::new(), Vec::new());
        batch.iter().for_each(|(_, list)| encode(list, &mut request));
        decode(&request).for_each(|list| store.head(list, &mut reply));
        let mut rows = decode::<Option<WireRow>>(&reply);
        for (_, list) in batch {
            let head = &mut self.all[self.slots[list] as usize].rows;
            head.extend(rows.by_ref().map_while(|row| row.as_ref().map(Row::from)));
            head.shrink_to_fit();
        }
        self.counts.lookups += batch.len() as u64;
        if batch[0].0 != self.me {
            self.counts.packets += 2;
            for (_, list) in batch {
                self.counts.remote += 1;
                self.counts.remote_again += u64::from(self.dropped.contains(list));
                self.counts.remote_follows += u64::from(list.index == Index::Follows);
                self.counts.remote_texts += u64::from(list.index >= Index::Title);
            }
        }
    }

    /// Applies a change. Gives the cell's slot if the change is to be pushed to its dependents.
    pub fn patch(&mut self, change: &Change) -> Option<u32> {
        let slot = *self.slots.get(&change.list)?;
        let (cell, most) = (&mut self.all[slot as usize], change.list.index.head_rows());
        if cell.rows.len() == most && change.after.order < cell.rows[most - 1].order {
            return None;
        }
        assert!(change.before < Some(change.after.order), "rows only rise, so no head shrinks");
        if let Some(at) = cell.rows.iter().position(|row| Some(row.order) == change.before) {
            cell.rows.remove(at);
        }
        cell.rows.truncate(most - 1);
        let at = cell.rows.partition_point(|row| row.order > change.after.order);
        cell.rows.insert(at, Row::from(&change.after));
        if Rc::strong_count(&cell.version) > 1 {
            std::mem::replace(&mut cell.version, Rc::new(OPEN.into())).set(self.position);
        }
        let is_on_page = at < PAGE || change.list.index == Index::Follows;
        cell.since = self.position;
        cell.unread += 1;
        cell.page_patches += u32::from(is_on_page);
        self.counts.patches += 1;
        if cell.dependents.is_empty() && cell.unread > self.most_unread {
            cell.version.set(DROPPED);
            cell.rows = Vec::new();
            self.slots.remove(&change.list);
            self.dropped.insert(change.list);
            self.free.push(slot);
        }
        (is_on_page && !cell.dependents.is_empty()).then_some(slot)
    }

    /// The memory of the cells, and that of their lists of dependents.
    pub fn bytes(&self) -> (usize, usize) {
        let counted = size_of::<[usize; 2]>();
        let of_cell = |cell: &Cell| {
            let texts = cell.rows.iter().filter(|row| row.text.is_some()).count();
            let rows = cell.rows.capacity() * size_of::<Row>();
            size_of::<Cell>() + counted + 8 + rows + texts * (counted + size_of::<Text>())
        };
        let dependents = self.all.iter().map(|cell| 8 * cell.dependents.capacity()).sum();
        (map_bytes(&self.slots) + self.all.iter().map(of_cell).sum::<usize>(), dependents)
    }
}
