//! Takes an entry's edits to their segments.
//!
//! An edit reads half a dozen places in memory, each found from the last, and the processor has seldom cached any. So edits are
//! made a few dozen at a time, of whatever indexes, and each of those places is loaded for all of them together.

use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;
use weir_planted::Bug;
use weir_types::{Digest, Position, prefetch_value};

use super::changes::{KeyHash, Table};
use super::held::Held;
use super::lists::Name;
use super::{Index, State};
use crate::engine::{Batch, Write};
use crate::keys;

/// So many wait at most, or so many bytes of them.
const MAX_EDITS: usize = 32;
const MAX_BYTES: usize = 16 << 10;

/// The edits of the entry at one position that have yet to be made. They are made in the order in which they came.
pub struct Edits<'a> {
    position: Position,
    changes: &'a Table,
    writes: Batch,
    /// The index of each, and the digest of its first column.
    places: SmallVec<[(&'a Index, Digest); MAX_EDITS]>,
}

impl<'a> Edits<'a> {
    /// The keys that they change are recorded in `changes`.
    pub fn new(position: Position, changes: &'a Table) -> Edits<'a> {
        Edits { position, changes, writes: Batch::default(), places: SmallVec::new() }
    }

    /// Adds one that [`Index::edits`] has given.
    pub fn push(&mut self, index: &'a Index, key: &[u8], value: Option<&[u8]>) {
        let digest = parts(key).0.digest;
        if index.segment(digest).is_followed.load(Relaxed) {
            self.writes.push(value.map_or(Write::Delete(key), |it| Write::Put(key, it)));
            self.places.push((index, digest));
            if self.places.len() == MAX_EDITS || self.writes.bytes() >= MAX_BYTES {
                self.make();
            }
        }
    }

    /// Makes those that are left.
    pub fn finish(mut self) {
        self.make();
    }

    fn make(&mut self) {
        self.prefetch();
        for (write, &(index, digest)) in self.writes.iter().zip(&self.places) {
            let (segment, (key, value)) = (index.segment(digest), key_and_value(write));
            match &mut *segment.state.write() {
                State::Absent => continue,
                State::Loading(_) if Bug::GatherNoEdits.is_planted() => {}
                State::Loading(gathered) => {
                    gathered.edits.push(write);
                    gathered.positions.push(self.position);
                }
                State::Resident(held) => {
                    if value.is_some() || !Bug::RecordOnlyNewKey.is_planted() {
                        self.changes.record(KeyHash::of(held.number, digest), self.position);
                    }
                    let (name, rest) = parts_with(key, digest);
                    let value = index.value_after(&held.lists, (name, rest), value);
                    held.edit(self.position, name, rest, value.as_deref());
                }
            }
            segment.edits.fetch_add(1, Relaxed);
        }
        self.writes.truncate(0);
        self.places.clear();
    }

    /// Each stage starts the loads that the next one waits for.
    fn prefetch(&self) {
        let states =
            self.writes.iter().zip(&self.places).filter_map(|(write, &(index, digest))| {
                let name = parts_with(key_and_value(write).0, digest).0;
                Some((index.segment(digest).state.try_read()?, name))
            });
        let states = SmallVec::<[_; MAX_EDITS]>::from_iter(states);
        let for_each = |stage: &dyn Fn(&Held, Name)| {
            for (state, name) in &states {
                if let State::Resident(held) = &**state {
                    stage(held, *name);
                }
            }
        };
        for_each(&|held, _| prefetch_value(held));
        for_each(&|held, name| {
            held.lists.prefetch_place(name.digest);
            held.prefetch_undos();
            self.changes.prefetch(KeyHash::of(held.number, name.digest));
        });
        for_each(&|held, name| held.lists.prefetch_page(name.digest));
        for_each(&|held, name| held.lists.prefetch_blocks(name));
    }
}

/// The key of an edit, and its value unless it deletes.
pub fn key_and_value(write: Write<'_>) -> (&[u8], Option<&[u8]>) {
    match write {
        Write::Put(key, value) => (key, Some(value)),
        Write::Delete(key) | Write::DeletePrefix(key) => (key, None),
    }
}

/// The first column of an entry's key, from after its index and its bucket, and the rest.
pub fn parts(key: &[u8]) -> (Name<'_>, &[u8]) {
    let column = keys::first_column(key);
    (Name::of(column), &key[1 + column.len()..])
}

/// Likewise, given the `digest` of that column.
fn parts_with(key: &[u8], digest: Digest) -> (Name<'_>, &[u8]) {
    let column = keys::first_column(key);
    (Name { column, digest }, &key[1 + column.len()..])
}
