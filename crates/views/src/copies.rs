//! Each thread's own copies of the answers that it gives again and again.
//!
//! A key is in one lane, behind one lock, and its rows have one reference count, so threads that read
//! a hot key would take turns at those. A copy is an answer like any other, true over its own
//! positions. All are dropped as soon as the lanes move on, so none is older than the lanes' own.
//!
//! A thread leases the most that its copies can take, once. If that is refused it does without.

use std::cell::RefCell;
use std::collections::hash_map::Entry;

use thread_local::ThreadLocal;
use weir_types::{Budget, HashMap, Key, Lease, Position, ReaderId, Row};

use crate::Answer;

/// The most for one thread.
const MAX_BYTES: usize = 1 << 20;
/// What a key takes in a table that has just doubled.
const SLOT_BYTES: usize = 5 * size_of::<((ReaderId, Key), Option<Answer>)>() / 2;
/// Sending more rows than this takes far longer than the lock does.
const MAX_ROWS: usize = 64;

pub struct Copies {
    own: ThreadLocal<Own>,
    budget: Budget,
    /// For one thread: half for its table, and half for what is in it.
    bytes_each: usize,
}

/// Aligned, so that no two threads write to one cache line.
#[repr(align(128))]
struct Own {
    recent: RefCell<Recent>,
    lease: Option<Lease>,
}

#[derive(Default)]
struct Recent {
    at: Position,
    /// The keys read since the lanes came there. Those read only once have no copy.
    answers: HashMap<(ReaderId, Key), Option<Answer>>,
    bytes: usize,
}

impl Copies {
    /// Copies for so many `threads`, which share `budget`.
    pub fn new(budget: Budget, threads: usize) -> Self {
        let bytes_each = (budget.limit() / threads).min(MAX_BYTES);
        Self { own: ThreadLocal::new(), budget, bytes_each }
    }

    /// The answer for `key` at or after `floor`, from a copy or else by `read`. The lanes are `at`.
    pub fn read(
        &self,
        (reader, key): (ReaderId, &Key),
        (floor, at): (Position, Position),
        read: impl FnOnce() -> Option<Answer>,
    ) -> Option<Answer> {
        let own = self.own.get_or(|| Own {
            recent: RefCell::default(),
            lease: self.budget.charge(self.bytes_each).ok(),
        });
        let (recent, half) =
            (&mut *own.recent.borrow_mut(), own.lease.as_ref().map_or(0, Lease::used) / 2);
        if std::mem::replace(&mut recent.at, at) != at {
            recent.answers.clear();
            recent.bytes = 0;
        }
        let has_room =
            recent.answers.len() < half / SLOT_BYTES && recent.bytes + key.heap_size() <= half;
        let copy = match recent.answers.entry((reader, key.clone())) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                if has_room {
                    recent.bytes += key.heap_size();
                    entry.insert(None);
                }
                return read();
            }
        };
        if let Some(copy) = copy.as_ref().filter(|copy| copy.upto >= floor) {
            return Some(copy.clone());
        }
        let answer = read()?;
        if let Ok(rows) = &answer.rows
            && (answer.upto >= at && rows.len() <= MAX_ROWS)
            && let bytes = rows.iter().map(|row| size_of::<Row>() + row.heap_size()).sum::<usize>()
            && recent.bytes + bytes <= half
        {
            recent.bytes += bytes;
            *copy = Some(Answer { rows: Ok(rows.iter().cloned().collect()), ..answer });
        }
        Some(answer)
    }
}

#[test]
fn a_copy_serves_until_the_lanes_move_or_the_floor_passes_it() {
    let copies = Copies::new(Budget::new(1 << 20), 1);
    let read = |floor, at, upto| {
        let answer = Answer { rows: Ok([].into()), since: Position(0), upto: Position(upto) };
        let key = (ReaderId(1), &Key::EMPTY);
        copies.read(key, (Position(floor), Position(at)), || Some(answer)).unwrap().upto.0
    };
    assert_eq!([read(0, 5, 5), read(0, 5, 6), read(0, 5, 7), read(7, 5, 8)], [5, 6, 6, 8]);
    assert_eq!([read(0, 9, 8), read(0, 9, 8), read(0, 9, 9), read(0, 9, 10)], [8, 8, 9, 9]);
}

#[test]
fn copies_are_leased_and_a_thread_that_is_refused_does_without() {
    let budget = Budget::new(1 << 20);
    let reads_of_three = |copies: &Copies| {
        let reads = std::cell::Cell::new(0);
        let read = || {
            reads.set(reads.get() + 1);
            Some(Answer { rows: Ok([].into()), since: Position(0), upto: Position(0) })
        };
        for _ in 0..3 {
            copies.read((ReaderId(1), &Key::EMPTY), (Position(0), Position(0)), read);
        }
        reads.get()
    };
    let [first, second] = [(); 2].map(|()| Copies::new(budget.clone(), 1));
    assert_eq!((reads_of_three(&first), budget.available()), (2, 0));
    assert_eq!(reads_of_three(&second), 3);
}
