//! Cuts a span with many deleted keys into *slices*, so that a page can end among them.
//!
//! RocksDB can give up among deleted keys, but does not say where. So a read that has met many goes on with an upper bound, which is
//! found by bisecting RocksDB's estimates of sizes. A bad estimate costs time, and never a row.

use parking_lot::Mutex;
use rust_rocksdb::{DB, Range, SizeApproximationOptions};

use crate::gaps::Keys;

/// The most that a scan's first slice takes on disk. Each later one may be four times as large, up to the second size, which is about 50 ms of work.
pub const FIRST_SLICE_BYTES: u64 = 64 << 10;
pub const MAX_SLICE_BYTES: u64 = 1 << 20;
/// Each step of a bisection settles one bit of a key.
const MAX_STEPS: usize = 2048;
/// A snapshot remembers so many runs.
const MAX_STOPS: usize = 1024;

/// The first of some `keys` in the order of reading, with about what they take. That is at most `max_bytes`, unless no key divides them so.
pub fn first_slice(db: &DB, keys: &Keys, reverse: bool, max_bytes: u64) -> (Keys, u64) {
    let mut options = SizeApproximationOptions::new();
    options.set_include_memtables(true);
    let up_to = |key: &[u8]| {
        let (start, end) = if reverse { (key, &keys.end[..]) } else { (&keys.start[..], key) };
        let sizes = db.get_approximate_sizes_with_options(&options, &[Range::new(start, end)]);
        (start.to_vec()..end.to_vec(), sizes.map_or(0, |sizes| sizes[0]))
    };
    let (mut low, mut high) = (keys.start.clone(), keys.end.clone());
    let mut slice = up_to(if reverse { &low } else { &high });
    for _ in 0..MAX_STEPS {
        let Some(middle) = between(&low, &high).filter(|_| slice.1 > max_bytes) else { break };
        let shorter = up_to(&middle);
        let is_enough = shorter.1 >= max_bytes / 4;
        *if is_enough == reverse { &mut low } else { &mut high } = middle;
        if is_enough {
            slice = shorter;
        }
    }
    slice
}

/// A short key about halfway from `low` to `high`, and equal to neither.
fn between(low: &[u8], high: &[u8]) -> Option<Vec<u8>> {
    let byte = |key: &[u8], at: usize| key.get(at).copied().unwrap_or(0);
    // As fractions, they are added from the last byte, and halved from the first.
    let (mut key, mut carry) = (vec![0; low.len().max(high.len()) + 1], 0);
    for (at, digit) in key.iter_mut().enumerate().rev() {
        let sum = u16::from(byte(low, at)) + u16::from(byte(high, at)) + carry;
        (*digit, carry) = (sum as u8, sum >> 8);
    }
    for digit in &mut key {
        (*digit, carry) = ((carry << 7) as u8 | *digit >> 1, u16::from(*digit & 1));
    }
    let shared = (0..key.len()).find(|&at| key[at] != byte(low, at))?;
    key.truncate(shared + 2);
    Some(key)
}

/// The runs with no row at which reads of one snapshot have stopped. A snapshot never changes, so a read that is made again goes on
/// from there, whatever is written meanwhile.
#[derive(Default)]
pub struct Stops(Mutex<Vec<Keys>>);

impl Stops {
    /// Takes from the beginning of `keys`, in the order of reading, what is known to have no row.
    pub fn skip(&self, keys: &mut Keys, reverse: bool) {
        for run in &*self.0.lock() {
            if reverse && run.start < keys.end && keys.end <= run.end {
                keys.end.clone_from(&run.start);
            } else if !reverse && run.contains(&keys.start) {
                keys.start.clone_from(&run.end);
            }
        }
    }

    pub fn note(&self, mut run: Keys) {
        let mut runs = self.0.lock();
        let Keys { start, end } = run.clone();
        for other in runs.extract_if(.., |it| it.start <= end && start <= it.end) {
            run = run.start.min(other.start)..run.end.max(other.end);
        }
        if runs.len() == MAX_STOPS {
            runs.remove(0);
        }
        runs.push(run);
    }
}

#[test]
fn a_key_between_two_is_strictly_between_them() {
    let bytes = [0, 1, 2, 254, 255];
    let mut keys = vec![vec![]];
    for length in 0..3 {
        let shorter = Vec::from_iter(keys.iter().filter(|it| it.len() == length).cloned());
        keys.extend(shorter.iter().flat_map(|key| bytes.map(|byte| [&key[..], &[byte]].concat())));
    }
    for (low, high) in keys.iter().flat_map(|low| keys.iter().map(move |high| (low, high))) {
        let is_padded = high.strip_prefix(&low[..]).is_some_and(|it| it.iter().all(|&it| it == 0));
        match (low < high).then(|| between(low, high)) {
            Some(Some(key)) => assert!(*low < key && key < *high, "{low:?} {key:?} {high:?}"),
            Some(None) => assert!(is_padded, "{low:?} {high:?}"),
            None => {}
        }
    }
    assert_eq!(between(&[7, 4, 250], &[7, 5, 200]), Some(vec![7, 5, 97]));
}
