//! Each thread's own copies of the answers that it gives again and again.
//!
//! A key is in one lane, behind one lock, and its rows have one reference count, so threads that read
//! a hot key would take turns at those. A copy is an answer like any other, true over its own
//! positions. All are dropped as soon as the lanes move on, so none is older than the lanes' own.

use std::cell::RefCell;
use std::collections::hash_map::Entry;

use thread_local::ThreadLocal;
use weir_types::{HashMap, Key, Position, ReaderId, Row};

use crate::Answer;

const MAX_KEYS: usize = 3500;
const MAX_BYTES: usize = 512 << 10;
/// Sending more rows than this takes far longer than the lock does.
const MAX_ROWS: usize = 64;

#[derive(Default)]
pub struct Copies(ThreadLocal<Own>);

/// Aligned, so that no two threads write to one cache line.
#[derive(Default)]
#[repr(align(128))]
struct Own(RefCell<Recent>);

#[derive(Default)]
struct Recent {
    at: Position,
    /// The keys read since the lanes came there. Those read only once have no copy.
    answers: HashMap<(ReaderId, Key), Option<Answer>>,
    bytes: usize,
}

impl Copies {
    /// The answer for `key` at or after `floor`, from a copy or else by `read`. The lanes are `at`.
    pub fn read(
        &self,
        (reader, key): (ReaderId, &Key),
        (floor, at): (Position, Position),
        read: impl FnOnce() -> Option<Answer>,
    ) -> Option<Answer> {
        let recent = &mut *self.0.get_or_default().0.borrow_mut();
        if std::mem::replace(&mut recent.at, at) != at {
            recent.answers.clear();
            recent.bytes = 0;
        }
        let has_room = recent.answers.len() < MAX_KEYS && recent.bytes < MAX_BYTES;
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
            && (answer.upto >= at && rows.len() <= MAX_ROWS && recent.bytes < MAX_BYTES)
        {
            recent.bytes += rows.iter().map(Row::heap_size).sum::<usize>();
            *copy = Some(Answer { rows: Ok(rows.iter().cloned().collect()), ..answer });
        }
        Some(answer)
    }
}

#[test]
fn a_copy_serves_until_the_lanes_move_or_the_floor_passes_it() {
    let copies = Copies::default();
    let read = |floor, at, upto| {
        let answer = Answer { rows: Ok([].into()), since: Position(0), upto: Position(upto) };
        let key = (ReaderId(1), &Key::EMPTY);
        copies.read(key, (Position(floor), Position(at)), || Some(answer)).unwrap().upto.0
    };
    assert_eq!([read(0, 5, 5), read(0, 5, 6), read(0, 5, 7), read(7, 5, 8)], [5, 6, 6, 8]);
    assert_eq!([read(0, 9, 8), read(0, 9, 8), read(0, 9, 9), read(0, 9, 10)], [8, 8, 9, 9]);
}
