//! Reads the cells of many keys together. They are all loaded from memory at the same time, and their rows are lent
//! under their sections' locks, so that no count of references is written.

use smallvec::SmallVec;
use weir_plan::{Heads, Prefix};
use weir_types::{IndexId, Key, Position, fuel};

use super::Cells;
use super::cell::CellId;
use super::head::Version;
use crate::cache::hash_of;
use crate::keys::Part;
use crate::limits::{PREFETCHED_CELL_FUEL, PREFETCHED_CELLS};

type Hashes = SmallVec<[u64; PREFETCHED_CELLS]>;

/// The hashes of the [`CellId`]s of some keys.
#[inline]
pub fn hashes_of<'k>(index: IndexId, keys: impl Iterator<Item = &'k Key>, part: Part) -> Hashes {
    let mut hashes = Hashes::new();
    for key in keys {
        hashes.push(hash_of(&(index, key, part)));
    }
    hashes
}

fn part_of(heads: Heads) -> Part {
    if heads.reverse { Part::Last } else { Part::First }
}

impl Cells {
    /// Starts to load the cells of the first few `heads`.
    pub fn prefetch(&self, heads: Heads) {
        let keys = heads.keys.iter().take(PREFETCHED_CELLS);
        self.cache.prefetch(&hashes_of(heads.index, keys, part_of(heads)));
    }

    /// Shows `take` each of `heads` that is cached, as it is `at` a position, with its number.
    #[inline]
    pub fn lend(&self, heads: Heads, at: Position, mut take: impl FnMut(usize, Version<&Prefix>)) {
        if at > self.now().0 {
            return;
        }
        fuel::count(PREFETCHED_CELL_FUEL * heads.keys.len() as u64);
        let (index, part) = (heads.index, part_of(heads));
        for (chunk, keys) in heads.keys.chunks(PREFETCHED_CELLS).enumerate() {
            let hashes = hashes_of(index, keys.iter(), part);
            self.cache.prefetch(&hashes);
            for (nth, (key, &hash)) in keys.iter().zip(&hashes).enumerate() {
                let section = self.cache.section_of(hash);
                let is_ours = |id: &CellId| (id.index, id.part) == (index, part) && id.key == *key;
                if let Some(version) =
                    section.find(hash, is_ours).and_then(|cell| cell.lend(at, heads.rows))
                {
                    take(chunk * PREFETCHED_CELLS + nth, version);
                }
            }
        }
    }
}

#[test]
fn the_hashes_are_those_of_the_ids() {
    let (index, key, part) = (IndexId(7), Key::of([weir_types::Value::Int(300)]), Part::Last);
    assert_eq!(
        hashes_of(index, [&key].into_iter(), part)[..],
        [hash_of(&CellId { index, key, part })]
    );
}
