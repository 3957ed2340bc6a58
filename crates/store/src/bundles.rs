//! A cache of *bundles*: all the rows of an index that share its first column, where those are few.
//!
//! Every worker sees every change, so it can keep the bundles of any shard, its own or not, with no
//! word from anyone: a change drops the bundle that it is in. One that is here is therefore true
//! from the position at which it was read up to the writer's. Views that look up the same rows in
//! different ways share one read of the disk, or one round trip.
//!
//! Bundles are appended to the younger of two generations, and the older is dropped whole. One that
//! is used while old is copied, so what is in use stays.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use weir_types::{Digest, HashMap, IndexId, Key, Position};

const MAX_ROWS: usize = 64;
const MAX_BYTES: usize = 4 << 10;

/// Each has a lock, and tables small enough to grow without a pause.
const SECTIONS: usize = 64;
/// How many positions of latest changes a section has. Names that share one only lose some bundles.
const STAMPS: usize = 256;
/// What an entry of a generation's table takes, when that is half full.
const ENTRY_BYTES: usize = 18;

/// Some rows, each after the part of its key that follows the first column.
pub type Bundle = Bytes;

/// Gathers a [`Bundle`].
#[derive(Default)]
pub struct Bundler {
    bytes: Vec<u8>,
    rows: usize,
}

impl Bundler {
    /// Adds a row, and says whether they are still few.
    pub fn push(&mut self, rest_of_key: &[u8], row: &[u8]) -> bool {
        self.rows += 1;
        let fits =
            self.rows <= MAX_ROWS && self.bytes.len() + rest_of_key.len() + row.len() <= MAX_BYTES;
        if fits {
            put_part(&mut self.bytes, rest_of_key);
            put_part(&mut self.bytes, row);
        }
        fits
    }

    pub fn finish(self) -> Bundle {
        self.bytes.into()
    }
}

/// The rows of `bundle` whose keys go on as `rest_of_key` does.
pub fn rows<'a>(mut bundle: &'a [u8], rest_of_key: &[u8]) -> impl Iterator<Item = &'a [u8]> {
    let all = std::iter::from_fn(move || {
        (!bundle.is_empty()).then(|| (take_part(&mut bundle), take_part(&mut bundle)))
    });
    all.filter(move |(rest, _)| rest.starts_with(rest_of_key)).map(|(_, row)| row)
}

fn put_part(out: &mut Vec<u8>, part: &[u8]) {
    out.put_u16_le(part.len().try_into().expect("a bundle is small"));
    out.extend_from_slice(part);
}

fn take_part<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    let length = usize::from(bytes.get_u16_le());
    bytes.split_off(..length).expect("a whole part")
}

/// Which bundle.
#[derive(Clone, Copy)]
pub struct Name<'a> {
    pub index: IndexId,
    pub first_column: &'a [u8],
    pub digest: Digest,
}

impl<'a> Name<'a> {
    /// That of the bundle in which `index` has `key`, unless the key is too long to have one.
    pub fn of(index: IndexId, key: &'a Key) -> Option<Self> {
        let first_column = key.columns().next().filter(|column| column.len() < 255)?;
        Some(Name { index, first_column, digest: Digest::of(first_column) })
    }
}

/// What is known of a bundle.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Known {
    Few(Bundle),
    /// The rows were too many, when last seen. This is only a hint.
    Many,
}

pub struct Bundles {
    sections: Box<[Mutex<Section>]>,
    generation_bytes: usize,
}

struct Section {
    young: Generation,
    old: Generation,
    /// No bundle with this stamp has changed after its position.
    stamps: Box<[Position; STAMPS]>,
}

#[derive(Default)]
struct Generation {
    /// Of two names with one hash, only one is kept.
    places: HashMap<u32, Place>,
    /// For each bundle: its position, its index, its first column and its rows.
    records: Vec<u8>,
}

/// Where a record starts.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Place(u32);

impl Place {
    const MANY: Place = Place(u32::MAX);
}

impl Generation {
    fn bytes(&self) -> usize {
        self.records.len() + self.places.len() * ENTRY_BYTES
    }

    /// The position and the rows of the record at `place`, if it is that of `name`.
    fn record(&self, place: Place, name: Name) -> Option<(Position, Range<usize>)> {
        let mut rest = &self.records[place.0 as usize..];
        let (since, index) = (Position(rest.get_u64_le()), IndexId(rest.get_u32_le()));
        let (first_column, length) = (take_part(&mut rest), usize::from(rest.get_u16_le()));
        let start = self.records.len() - rest.len();
        (index == name.index && first_column == name.first_column)
            .then_some((since, start..start + length))
    }

    fn append(&mut self, name: Name, since: Position, bundle: &[u8]) -> Place {
        let place = Place(self.records.len().try_into().expect("a generation is under 4 GiB"));
        self.records.put_u64_le(since.0);
        self.records.put_u32_le(name.index.0);
        put_part(&mut self.records, name.first_column);
        put_part(&mut self.records, bundle);
        place
    }
}

impl Section {
    fn add(&mut self, hash: u32, name: Name, since: Position, known: &Known, room: usize) {
        if self.young.bytes() >= room {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.places.clear();
            self.young.records.clear();
        }
        if self.young.records.capacity() == 0 {
            self.young.records.reserve_exact(room + 2 * MAX_BYTES);
        }
        let place = match known {
            Known::Few(bundle) => self.young.append(name, since, bundle),
            Known::Many => Place::MANY,
        };
        self.young.places.insert(hash, place);
    }
}

impl Bundles {
    /// A cache of about `bytes`.
    pub fn new(bytes: usize) -> Self {
        let section = |_| {
            let (young, old) = Default::default();
            Mutex::new(Section { young, old, stamps: Box::new([Position(0); STAMPS]) })
        };
        let generation_bytes = (bytes / SECTIONS / 2).min(1 << 30);
        Self { sections: (0..SECTIONS).map(section).collect(), generation_bytes }
    }

    /// The section, the stamp and the hash of a name.
    fn locate(&self, index: IndexId, digest: Digest) -> (&Mutex<Section>, usize, u32) {
        let hash = (digest.0 ^ u64::from(index.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let high = (hash >> 40) as usize;
        (&self.sections[high % SECTIONS], high / SECTIONS % STAMPS, (hash >> 8) as u32)
    }

    /// A bundle as it is at `at`, a position that the writer has reached.
    pub fn get(&self, name: Name, at: Position) -> Option<Known> {
        let (section, _, hash) = self.locate(name.index, name.digest);
        let section = &mut *section.lock();
        let (generation, place, is_old) = match section.young.places.get(&hash) {
            Some(&place) => (&section.young, place, false),
            None => (&section.old, *section.old.places.get(&hash)?, true),
        };
        if place == Place::MANY {
            return Some(Known::Many);
        }
        let (since, rows) = generation.record(place, name).filter(|(since, _)| *since <= at)?;
        let known = Known::Few(Bytes::copy_from_slice(&generation.records[rows]));
        if is_old {
            section.add(hash, name, since, &known, self.generation_bytes);
        }
        Some(known)
    }

    /// Keeps what was read at `at`, unless it may have changed since.
    pub fn put(&self, name: Name, at: Position, known: &Known) {
        let (section, stamp, hash) = self.locate(name.index, name.digest);
        let section = &mut *section.lock();
        if section.stamps[stamp] <= at || *known == Known::Many {
            section.add(hash, name, at, known, self.generation_bytes);
        }
    }

    /// Drops the bundles that change at `at`. The writer does so before it shows that position.
    pub fn change(&self, index: IndexId, first_columns: &[Digest], at: Position) {
        for &digest in first_columns {
            let (section, stamp, hash) = self.locate(index, digest);
            let section = &mut *section.lock();
            section.stamps[stamp] = at;
            for generation in [&mut section.young, &mut section.old] {
                if generation.places.get(&hash).is_some_and(|&place| place != Place::MANY) {
                    generation.places.remove(&hash);
                }
            }
        }
    }

    /// Drops everything, because the changes up to `at` are not all known.
    pub fn clear(&self, at: Position) {
        for section in &self.sections {
            let section = &mut *section.lock();
            (section.young, section.old) = Default::default();
            section.stamps.fill(at);
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_types::Value;

    use super::*;

    const INDEX: IndexId = IndexId(7);

    fn key(n: i64) -> Key {
        Key::of([Value::Int(n)])
    }

    fn few(row: &[u8]) -> Known {
        let mut bundler = Bundler::default();
        assert!(bundler.push(b"", row));
        Known::Few(bundler.finish())
    }

    #[test]
    fn a_bundle_is_known_from_its_position_until_it_changes() {
        let (bundles, key) = (Bundles::new(1 << 20), key(1));
        let name = Name::of(INDEX, &key).unwrap();
        bundles.put(name, Position(5), &few(b"row"));
        assert_eq!(bundles.get(name, Position(4)), None);
        assert_eq!(bundles.get(name, Position(8)), Some(few(b"row")));
        assert_eq!(bundles.get(Name { index: IndexId(8), ..name }, Position(8)), None);

        bundles.change(INDEX, &[name.digest], Position(9));
        assert_eq!(bundles.get(name, Position(9)), None);
        bundles.put(name, Position(8), &few(b"a reply that the change overtook"));
        assert_eq!(bundles.get(name, Position(9)), None);
    }

    #[test]
    fn what_is_in_use_outlasts_a_scan_that_does_not_fit() {
        let (bundles, hot) = (Bundles::new(1 << 20), key(-1));
        let hot = Name::of(INDEX, &hot).unwrap();
        bundles.put(hot, Position(1), &few(b"hot"));
        for n in 0..100_000 {
            bundles.put(Name::of(INDEX, &key(n)).unwrap(), Position(1), &few(&[0; 100]));
            assert!(n % 1000 != 0 || bundles.get(hot, Position(1)).is_some());
        }
        assert_eq!(bundles.get(Name::of(INDEX, &key(0)).unwrap(), Position(1)), None);
        let held = |section: &Mutex<Section>| {
            let section = section.lock();
            section.young.bytes() + section.old.bytes()
        };
        assert!(bundles.sections.iter().map(held).sum::<usize>() < 1100 << 10);
    }
}
