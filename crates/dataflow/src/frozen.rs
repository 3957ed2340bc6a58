//! Frozen keys: answers that are held without the cells that they were computed from.
//!
//! Most held keys are never changed while they are held, and their cells weigh many times what their
//! answers do. A frozen key keeps its rows, packed, and a *tripwire* on each leaf key that it
//! consulted. While no change crosses one, the answer is exact. The first that does makes it a hole,
//! and leaves a stub to say that this key, if it was being read, had better keep its cells next time.

use std::hash::BuildHasher;
use std::sync::Arc;

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use weir_types::{FixedState, HashMap, Key, PackedRow, Position, Row};

use crate::eviction::{Clock, Ghosts, Plea, Standing};
use crate::map::{Weigh, block_size};
use crate::output::{Holding, OutputId, share};
use crate::routes::Tripwire;
use crate::tripwires::Tripwires;

/// An index into the entries.
pub(crate) type Place = u32;

/// A key that is read this often between two changes is cheaper to keep up to date than to compute.
const READS_FOR_CELLS: u8 = 2;
/// Marks that share a stamp cost a key that is being computed only its first stay.
const STAMPS: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Frozen {
    entries: Vec<Entry>,
    vacancies: Vec<Place>,
    places: HashTable<Listing>,
    tripwires: Tripwires,
    clock: Clock<Place>,
    stubs: usize,
    records_weight: usize,
    /// The answers of each output that has entries, and the weight of its records.
    holdings: HashMap<OutputId, Holding>,
    /// For each mark, a position after which it has not been crossed. Empty until that is of use.
    stamps: Vec<Position>,
}

/// Has its key's hash with it, so that the table can grow without reading any entry.
#[derive(Clone, Copy, Debug)]
struct Listing {
    hash: u32,
    place: Place,
}

impl Listing {
    /// The table wants its hashes' highest bits as well as their lowest.
    fn widen(hash: u32) -> u64 {
        u64::from(hash) << 32 | u64::from(hash)
    }

    fn hash(&self) -> u64 {
        Listing::widen(self.hash)
    }
}

#[derive(Default)]
struct Entry {
    output: OutputId,
    credit: u8,
    /// How often it was read since it was frozen, modulo 256.
    reads: u8,
    is_stub: bool,
    /// A [`Record`], and then the packed rows.
    bytes: Box<[u8]>,
}

#[derive(Serialize, Deserialize)]
struct Record<'a> {
    key: &'a [u8],
    since: Position,
    tripwires: &'a [u8],
}

/// What reading a frozen key gives.
pub(crate) struct Unpacked {
    pub rows: Arc<[Row]>,
    pub since: Position,
    /// Whether unpacking it again and again has by now cost more than a fill would.
    pub is_hot: bool,
}

impl Entry {
    fn record(&self) -> (Record<'_>, &[u8]) {
        postcard::take_from_bytes(&self.bytes).expect("an entry starts with a record")
    }

    fn key(&self) -> &[u8] {
        postcard::from_bytes(&self.bytes).expect("a record starts with a key")
    }

    fn hash(&self) -> u64 {
        hash(self.output, self.key())
    }
}

/// Identifies a key among those of all outputs.
pub(crate) fn hash(output: OutputId, key: &[u8]) -> u64 {
    FixedState::default().hash_one((output, key))
}

fn encode(key: &[u8], since: Position, tripwires: &[Tripwire], rows: &[Row]) -> Box<[u8]> {
    let tripwires = &postcard::to_stdvec(tripwires).expect("tripwires serialize");
    let mut bytes =
        postcard::to_stdvec(&Record { key, since, tripwires }).expect("a record serializes");
    rows.iter().for_each(|row| PackedRow::append(row, &mut bytes));
    // An allocator may shrink a block without moving it, and so without freeing any of it.
    bytes.as_slice().into()
}

impl Frozen {
    /// How many keys have answers.
    pub fn len(&self) -> usize {
        self.places.len() - self.stubs
    }

    /// The keys of `output` that have answers, and its share of the weight.
    pub fn holding(&self, output: OutputId) -> Holding {
        let Holding { keys, bytes } = self.holdings.get(&output).copied().unwrap_or_default();
        Holding { keys, bytes: share(self.weight(), bytes, self.records_weight) }
    }

    fn find(&self, output: OutputId, key: &Key) -> Option<Place> {
        let is_it = |listing: &Listing| {
            let entry = &self.entries[listing.place as usize];
            entry.output == output && entry.key() == key.as_bytes()
        };
        let hash = Listing::widen(hash(output, key.as_bytes()) as u32);
        self.places.find(hash, is_it).map(|listing| listing.place)
    }

    /// Whether `key` has an answer.
    pub fn holds(&self, output: OutputId, key: &Key) -> bool {
        self.find(output, key).is_some_and(|place| !self.entries[place as usize].is_stub)
    }

    /// Whether `key` has an answer, or lately lost one to a change.
    pub fn knows(&self, output: OutputId, key: &Key) -> bool {
        self.find(output, key).is_some()
    }

    /// Whether `key` lost its answer to a change while it was in demand.
    pub fn needs_cells(&self, output: OutputId, key: &Key) -> bool {
        let entry = self.find(output, key).map(|place| &self.entries[place as usize]);
        entry.is_some_and(|entry| entry.reads >= READS_FOR_CELLS)
    }

    /// Makes [`Frozen::may_have_changed`] work for the present position and later ones.
    pub fn watch_changes(&mut self) {
        self.stamps.resize(STAMPS, Position(0));
    }

    /// Whether a change after `position` could have crossed one of `tripwires`.
    pub fn may_have_changed(&self, tripwires: &[Tripwire], position: Position) -> bool {
        tripwires.iter().any(|wire| self.stamps[wire.mark as usize % STAMPS] > position)
    }

    /// The keys of `output` that have been read lately.
    pub fn keys_in_use(&self, output: OutputId) -> impl Iterator<Item = Key> {
        let is_in_use = move |entry: &&Entry| entry.output == output && entry.credit > 0;
        self.entries.iter().filter(is_in_use).map(|entry| Key::from_bytes(entry.key()))
    }

    pub fn read(&mut self, output: OutputId, key: &Key) -> Option<Unpacked> {
        let place = self.find(output, key)?;
        let entry = Some(&mut self.entries[place as usize]).filter(|entry| !entry.is_stub)?;
        Plea::earn(&mut entry.credit);
        entry.reads = entry.reads.wrapping_add(1);
        let (record, mut rows) = entry.record();
        let rows = std::iter::from_fn(|| PackedRow::split_off(&mut rows)).collect();
        Some(Unpacked { rows, since: record.since, is_hot: entry.reads == 0 })
    }

    /// Holds an answer that is true now, until a change crosses one of `tripwires`.
    pub fn insert(
        &mut self,
        (output, key): (OutputId, &Key),
        (rows, since): (&[Row], Position),
        tripwires: &[Tripwire],
        standing: Standing,
    ) {
        let bytes = encode(key.as_bytes(), since, tripwires, rows);
        let entry = Entry { output, bytes, ..Entry::default() };
        let place = self.put(key, entry, standing);
        tripwires.iter().for_each(|&tripwire| self.tripwires.insert(tripwire, place));
    }

    /// Notes that a key changes too quickly to be held without cells.
    pub fn insert_stub(&mut self, (output, key): (OutputId, &Key), standing: Standing) {
        let bytes = encode(key.as_bytes(), Position(0), &[], &[]);
        let stub = Entry { output, credit: 0, reads: READS_FOR_CELLS, is_stub: true, bytes };
        self.put(key, stub, standing);
    }

    fn put(&mut self, key: &Key, mut entry: Entry, standing: Standing) -> Place {
        let Some(place) = self.find(entry.output, key) else { return self.push(entry, standing) };
        Plea::earn(&mut entry.credit);
        self.replace(place, entry);
        place
    }

    fn push(&mut self, entry: Entry, standing: Standing) -> Place {
        let place = self.vacancies.pop().unwrap_or_else(|| {
            let len = self.entries.len();
            if len == self.entries.capacity() {
                self.entries.reserve_exact(len / 8 + 4);
            }
            self.entries.push(Entry::default());
            len.try_into().expect("fewer than 2^32 keys")
        });
        let listing = Listing { hash: entry.hash() as u32, place };
        self.places.insert_unique(listing.hash(), listing, Listing::hash);
        self.replace(place, entry);
        self.clock.admit(place, standing);
        place
    }

    /// Gives back the entry that was at `place`, whose tripwires are gone.
    fn replace(&mut self, place: Place, new: Entry) -> Entry {
        self.records_weight += block_size(new.bytes.len());
        self.stubs += usize::from(new.is_stub);
        if !new.bytes.is_empty() {
            let holding = self.holdings.entry(new.output).or_default();
            holding.keys += usize::from(!new.is_stub);
            holding.bytes += block_size(new.bytes.len());
        }
        let old = std::mem::replace(&mut self.entries[place as usize], new);
        self.records_weight -= block_size(old.bytes.len());
        self.stubs -= usize::from(old.is_stub);
        if !old.bytes.is_empty() {
            let holding = self.holdings.entry(old.output).or_default();
            holding.keys -= usize::from(!old.is_stub);
            holding.bytes -= block_size(old.bytes.len());
            let tripwires: Vec<Tripwire> =
                postcard::from_bytes(old.record().0.tripwires).expect("a record has tripwires");
            tripwires.into_iter().for_each(|tripwire| self.tripwires.remove(tripwire, place));
        }
        old
    }

    /// Makes holes of the keys that have a tripwire on `mark` in an output that a change `matters` to.
    pub fn trip(&mut self, mark: u32, at: Position, matters: impl FnMut(OutputId) -> bool) {
        if let Some(stamp) = self.stamps.get_mut(mark as usize % STAMPS) {
            *stamp = at;
        }
        // A row may be under thousands of keys, so their other wires stay until their stubs go.
        for place in self.tripwires.cross(mark, matters) {
            let entry = &mut self.entries[place as usize];
            if !std::mem::replace(&mut entry.is_stub, true) {
                self.stubs += 1;
                self.holdings.entry(entry.output).or_default().keys -= 1;
            }
        }
    }

    /// Drops an entry, if there is any, and says whether it had an answer.
    pub fn evict(&mut self, ghosts: &mut Ghosts) -> Option<bool> {
        let plea = |&place: &Place| Plea::spend(&mut self.entries[place as usize].credit);
        let (place, standing) = self.clock.victim(plea)?;
        let entry = self.remove(place);
        if standing == Standing::Probation {
            ghosts.add(entry.hash());
        }
        self.compact();
        Some(!entry.is_stub)
    }

    /// Drops every entry of `output`.
    pub fn forget(&mut self, output: OutputId) {
        for place in self.clock.extract(|&place| self.entries[place as usize].output == output) {
            self.remove(place);
        }
        self.holdings.remove(&output);
        self.compact();
    }

    fn remove(&mut self, place: Place) -> Entry {
        let entry = self.replace(place, Entry::default());
        let found =
            self.places.find_entry(Listing::widen(entry.hash() as u32), |at| at.place == place);
        found.expect("an entry has a place").remove();
        self.vacancies.push(place);
        entry
    }

    /// Renumbers the entries, if most places are vacant.
    fn compact(&mut self) {
        if self.vacancies.len() * 2 <= self.entries.len() {
            return;
        }
        let mut old = std::mem::replace(&mut self.entries, Vec::with_capacity(self.places.len()));
        let mut moved_to = vec![0; old.len()];
        for place in self.clock.iter_mut() {
            let (entry, new) =
                (std::mem::take(&mut old[*place as usize]), self.entries.len() as Place);
            self.entries.push(entry);
            moved_to[std::mem::replace(place, new) as usize] = new;
        }
        self.places.iter_mut().for_each(|listing| listing.place = moved_to[listing.place as usize]);
        self.places.shrink_to_fit(Listing::hash);
        self.tripwires.renumber(&moved_to);
        self.vacancies = Vec::new();
        self.clock.end_sweep();
    }
}

impl Weigh for Frozen {
    fn weight(&self) -> usize {
        let places = self.places.allocation_size() + self.vacancies.capacity() * size_of::<Place>();
        let entries = self.entries.capacity() * size_of::<Entry>() + self.records_weight;
        self.tripwires.weight() + places + entries + self.clock.weight()
    }
}
