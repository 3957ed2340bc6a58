//! What a transaction has read. It may say more than was read, which costs a retry, but never less.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use weir_plan::{Catalog, Index, KeyRange, Read, Redo, Revision};
use weir_types::{Budget, IndexId, Key, Lease, TableId};

/// Past this many keys, a query's reads are recorded as reads of whole tables.
const MAX_QUERY_KEYS: usize = 20_000;
/// So is a read of a larger key. A few such would take the memory that the next statement needs.
const MAX_QUERY_KEY_BYTES: usize = 64 << 10;
/// The most that one transaction may ask the leader to redo.
const MAX_REVISIONS: usize = 1024;

pub(crate) struct Reads {
    /// Each, with how often it was made.
    reads: BTreeMap<Read, u32>,
    /// Where `SKIP LOCKED` has found no more rows, and whether it has found any.
    searches: BTreeSet<Read>,
    pub has_picked: bool,
    query_keys: usize,
    /// For the keys. Without room for one, its whole table is recorded instead.
    lease: Lease,
    /// The statements that each account for one read of a row by its primary key.
    revisions: BTreeMap<(TableId, Key), Vec<Revision>>,
    revision_count: usize,
}

/// Whether `read` is of one of `tables`.
pub fn is_of(read: &Read, tables: &BTreeSet<TableId>, catalog: &Catalog) -> bool {
    match read {
        Read::Table(table) | Read::Schema(table) => tables.contains(table),
        Read::Key(index, _) | Read::Presence(index, _) | Read::Range(index, ..) => {
            catalog.index(*index).is_some_and(|index| tables.contains(&index.table))
        }
    }
}

/// About the memory that it takes to keep `read`.
fn bytes_of(read: &Read) -> usize {
    let keys = match read {
        Read::Key(_, key) | Read::Presence(_, key) => key.heap_size(),
        Read::Range(_, key, range) => key.as_bytes().len() + size_of::<KeyRange>() + range.size(),
        Read::Table(_) | Read::Schema(_) => 0,
    };
    // The nodes of a tree can be half empty.
    2 * size_of::<(Read, u32)>() + keys
}

impl Reads {
    pub fn new(budget: &Budget) -> Reads {
        let (reads, query_keys, revisions, revision_count) = Default::default();
        let (searches, has_picked) = Default::default();
        Reads {
            reads,
            searches,
            has_picked,
            query_keys,
            lease: budget.lease(),
            revisions,
            revision_count,
        }
    }

    pub fn table(&mut self, table: TableId) {
        self.reads.insert(Read::Table(table), 1);
    }

    /// Keys that a query looked up.
    pub fn keys(&mut self, index: &Index, keys: &[Key]) {
        let is_large = |key: &Key| key.heap_size() > MAX_QUERY_KEY_BYTES;
        if self.query_keys + keys.len() > MAX_QUERY_KEYS || keys.iter().any(is_large) {
            return self.table(index.table);
        }
        let before = self.reads.len();
        keys.iter().for_each(|key| self.key(index, key));
        self.query_keys += self.reads.len() - before;
    }

    /// A key that a constraint looked up. These are as few as the writes, and stay exact so that
    /// bulk loads into one table do not conflict with each other.
    pub fn key(&mut self, index: &Index, key: &Key) {
        self.add(index.table, Read::Key(index.id, key.clone()));
    }

    /// A part of the rows with `key` that a query read. It takes the place of an `earlier` part, which it covers.
    pub fn range(&mut self, index: &Index, key: &Key, range: KeyRange, earlier: Option<KeyRange>) {
        if self.query_keys >= MAX_QUERY_KEYS || range.size() > MAX_QUERY_KEY_BYTES {
            return self.table(index.table);
        }
        let read = |range| Read::Range(index.id, key.clone(), Box::new(range));
        let before = self.reads.len();
        if let Some(earlier) = earlier.map(read)
            && self.reads.remove(&earlier).is_some()
        {
            self.lease.resize(self.lease.used() - bytes_of(&earlier)).expect("a lease can shrink");
        }
        self.add(index.table, read(range));
        self.query_keys = self.query_keys + self.reads.len() - before;
    }

    fn add(&mut self, table: TableId, read: Read) {
        if self.reads.contains_key(&Read::Table(table)) {
            return;
        }
        let bytes = bytes_of(&read);
        match self.reads.entry(read) {
            Entry::Occupied(mut count) => _ = count.insert(count.get().saturating_add(1)),
            Entry::Vacant(count) if self.lease.grow(bytes).is_ok() => _ = count.insert(1),
            Entry::Vacant(_) => self.table(table),
        }
    }

    /// A key that a foreign key's check found, and needs only to stay.
    pub fn presence(&mut self, index: IndexId, key: &Key) {
        self.reads.insert(Read::Presence(index, key.clone()), 1);
    }

    /// Gives all that has been read so far, and starts afresh within the same limits.
    pub fn set_aside(&mut self, budget: &Budget) -> Reads {
        let Reads { query_keys, revision_count, .. } = *self;
        std::mem::replace(self, Reads { query_keys, revision_count, ..Reads::new(budget) })
    }

    /// Adds what was read after these were [set aside](Self::set_aside).
    pub fn absorb(&mut self, later: Reads) {
        for (read, count) in later.reads {
            let sum = self.reads.entry(read).or_default();
            *sum = sum.saturating_add(count);
        }
        self.searches.extend(later.searches);
        self.has_picked |= later.has_picked;
        for (row, mut revisions) in later.revisions {
            self.revisions.entry(row).or_default().append(&mut revisions);
        }
        (self.query_keys, self.revision_count) = (later.query_keys, later.revision_count);
        let bytes = later.lease.used();
        drop(later.lease);
        // The reads must be kept, even if another has taken their room in this moment.
        let _ = self.lease.grow(bytes);
    }

    /// Adds `others`, which were counted apart from these.
    pub fn add_all(&mut self, mut others: Reads) {
        others.query_keys += self.query_keys;
        others.revision_count += self.revision_count;
        self.absorb(others);
    }

    /// Turns the reads of `table` into searches.
    pub fn only_search(&mut self, table: TableId, catalog: &Catalog) {
        let of_table = self.reads.extract_if(.., |read, _| read.table(catalog) == Some(table));
        self.searches.extend(of_table.map(|(read, _)| read));
    }

    pub fn searches(&self) -> Vec<Read> {
        self.searches.iter().cloned().collect()
    }

    /// Forgets the reads of some tables.
    pub fn forget(&mut self, tables: &BTreeSet<TableId>, catalog: &Catalog) {
        self.reads.retain(|read, _| !is_of(read, tables, catalog));
        self.searches.retain(|read| !is_of(read, tables, catalog));
    }

    pub fn list(&self) -> Vec<Read> {
        self.reads.keys().cloned().collect()
    }

    /// How often a key has been read.
    pub fn count(&self, index: IndexId, key: &Key) -> u32 {
        self.reads.get(&Read::Key(index, key.clone())).copied().unwrap_or(0)
    }

    pub fn revise(&mut self, table: TableId, key: Key, revision: Revision) {
        if self.revision_count < MAX_REVISIONS {
            self.revision_count += 1;
            self.revisions.entry((table, key)).or_default().push(revision);
        }
    }

    /// Leaves the reads that revisions accounted for as ordinary ones.
    pub fn forget_revisions(&mut self) {
        self.revisions.clear();
        self.revision_count = 0;
    }

    /// The rows that nothing but their revisions can have seen or changed.
    pub fn redos(&self, catalog: &Catalog) -> Vec<Redo> {
        if self.revisions.is_empty() {
            return Vec::new();
        }
        // The tables in which some read may have met a row without naming it.
        let searched = BTreeSet::from_iter(self.reads.keys().filter_map(|read| match read {
            Read::Table(table) => Some(*table),
            Read::Range(index, ..) => Some(catalog.index(*index)?.table),
            Read::Schema(_) | Read::Presence(..) => None,
            Read::Key(index, key) => {
                let index = catalog.index(*index)?;
                let names_a_row = catalog.table(index.table)?.primary == index.id
                    && key.columns().count() == index.columns.len();
                (!names_a_row).then_some(index.table)
            }
        }));
        let revisions = self.revisions.clone().into_iter();
        let redo = |((table, key), revisions): ((TableId, Key), Vec<Revision>)| {
            let reads = self.count(catalog.table(table)?.primary, &key) as usize;
            (reads == revisions.len() && !searched.contains(&table)).then_some(Redo {
                table,
                key,
                revisions,
            })
        };
        revisions.filter_map(redo).collect()
    }
}
