//! The versions of a head that have ended.
//!
//! A fill that has had to wait reads its cells at an earlier position than they have reached. Without that version it must
//! compute the key again, and the busier the worker is, the longer fills wait. So a head that is dear keeps many.

use std::collections::VecDeque;

use weir_plan::Prefix;
use weir_types::Position;

use crate::limits::MAX_PAST_POSITIONS;

pub struct Past {
    pub prefix: Prefix,
    pub positions: std::ops::Range<Position>,
}

/// Which are to be kept besides the last: those that are true at a `pinned` position, and so many `recent` ones
/// as fit in `bytes`.
#[derive(Clone, Copy, Default)]
pub struct Retention<'a> {
    pub pinned: &'a [Position],
    pub recent: usize,
    pub bytes: usize,
}

pub struct Pasts {
    last: Past,
    /// The oldest first, and what they take.
    earlier: VecDeque<Past>,
    bytes: usize,
}

/// Whether any of the `pinned` positions, which are in order, is among these.
pub fn is_any_within(pinned: &[Position], positions: &std::ops::Range<Position>) -> bool {
    pinned
        .get(pinned.partition_point(|&at| at < positions.start))
        .is_some_and(|&at| at < positions.end)
}

impl Pasts {
    pub fn new(last: Past) -> Pasts {
        Pasts { last, earlier: VecDeque::new(), bytes: 0 }
    }

    /// The one that is true `at` a position.
    pub fn at(&self, at: Position) -> Option<&Past> {
        let nth = self.earlier.partition_point(|past| past.positions.end <= at);
        Some(self.earlier.get(nth).unwrap_or(&self.last)).filter(|it| it.positions.contains(&at))
    }

    /// Adds the version that has just ended.
    pub fn push(&mut self, past: Past, Retention { pinned, recent, bytes: room }: Retention) {
        let (now, before) = (past.positions.end, std::mem::replace(&mut self.last, past));
        let is_pinned = |past: &Past| is_any_within(pinned, &past.positions);
        let is_old = |past: &Past| past.positions.end.0 + MAX_PAST_POSITIONS < now.0;
        if recent > 0 && !is_old(&before) || is_pinned(&before) {
            self.bytes += before.prefix.rows.heap_size();
            self.earlier.push_back(before);
        }
        let (mut spared, mut spared_bytes) = (0, 0);
        while let Some(past) = self.earlier.get(spared)
            && (is_old(past)
                || self.earlier.len() - spared > recent
                || self.bytes - spared_bytes > room)
        {
            let bytes = past.prefix.rows.heap_size();
            if is_pinned(past) {
                (spared, spared_bytes) = (spared + 1, spared_bytes + bytes);
            } else {
                self.bytes -= bytes;
                self.earlier.remove(spared);
            }
        }
        if 4 * self.earlier.len() < self.earlier.capacity() {
            self.earlier.shrink_to(2 * self.earlier.len());
        }
    }

    /// The bytes that it takes.
    pub fn size(&self) -> usize {
        let rows = self.bytes + self.last.prefix.rows.heap_size();
        size_of::<Pasts>() + self.earlier.capacity() * size_of::<Past>() + rows
    }
}

#[test]
fn it_keeps_the_last_the_pinned_and_so_many_recent_versions() {
    let past = |at| Past { prefix: Prefix::default(), positions: Position(at)..Position(at + 1) };
    let (mut pasts, retention) =
        (Pasts::new(past(0)), Retention { pinned: &[Position(7)], recent: 3, bytes: 1000 });
    let kept =
        |pasts: &Pasts| Vec::from_iter((0..9000).filter(|&at| pasts.at(Position(at)).is_some()));
    (1..100).for_each(|at| pasts.push(past(at), retention));
    assert_eq!(kept(&pasts), [7, 96, 97, 98, 99]);
    pasts.push(past(8000), retention);
    assert_eq!(kept(&pasts), [7, 8000]);
}
