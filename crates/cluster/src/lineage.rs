//! What makes a position name one history.
//!
//! Raft never commits two entries at one position, as long as a majority of the voters keep their disks.
//! When they do not, the log goes back, and fills the same positions again. But it does so in a new
//! *epoch*: a range of terms that no leader has had. A leader writes each position once, so a position
//! with its term, a [`Stamp`], names one entry and all that came before it, whatever the disks have done.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use weir_types::Position;

/// The low bits of a term count the elections of its epoch. Should they overflow, that is a needless epoch.
const ELECTION_BITS: u32 = 12;

/// An epoch is ahead of the clock, or of the last epoch, by a random number of milliseconds below this.
const EPOCH_SPREAD_MS: u64 = 1000;

/// How many terms a [`Lineage`] keeps.
const TERMS_REMEMBERED: usize = 128;

/// One leader's time in office.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term {
    /// Raft's term.
    pub number: u64,
    /// The leader's seat.
    pub seat: u64,
}

impl Term {
    /// Within one epoch, nothing that is committed is lost.
    pub fn epoch(self) -> u64 {
        self.number >> ELECTION_BITS
    }

    /// How many elections its epoch has had, which is what operators are shown.
    pub fn elections(self) -> u64 {
        self.number % (1 << ELECTION_BITS)
    }

    /// A number that no other term of its epoch has.
    pub fn within_epoch(self) -> u64 {
        self.seat << ELECTION_BITS | self.elections()
    }

    /// A term in an epoch after this one's, for a voter that may have forgotten later terms.
    ///
    /// The clock puts it after those too. If the clock is wrong, chance still keeps it apart from them.
    pub fn in_new_epoch(self, wall_clock_micros: i64, random: u64) -> Self {
        let now_ms = u64::try_from(wall_clock_micros / 1000).unwrap_or(0).min(1 << 50);
        let epoch = now_ms.max(self.epoch() + 1) + random % EPOCH_SPREAD_MS;
        Self { number: epoch << ELECTION_BITS, ..self }
    }
}

/// A position, and the term that it was written in. Of two logs, the one that ends in the greater is more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// Who wrote it.
    pub term: Term,
    /// Where it is.
    pub position: Position,
}

/// The latest terms of a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The first entry of each, newest first.
    starts: VecDeque<Stamp>,
}

impl Default for Lineage {
    fn default() -> Self {
        Self { starts: [Stamp::default()].into() }
    }
}

impl Lineage {
    /// The latest term.
    pub fn term(&self) -> Term {
        self.starts.front().map_or_else(Term::default, |start| start.term)
    }

    /// Whether this log is known to have the entry `stamp`, or would if its latest term went on that long.
    ///
    /// An entry from before the terms that are remembered is not. A history that has ended looks just the
    /// same from here, and to take its worker back would serve wrong rows, while to refuse one costs a copy.
    pub fn has(&self, stamp: Stamp) -> bool {
        self.stamp_at(stamp.position) == Some(stamp)
    }

    /// Whether this log is known not to have the entry `stamp`.
    pub fn rules_out(&self, stamp: Stamp) -> bool {
        match self.stamp_at(stamp.position) {
            Some(ours) => ours != stamp,
            None => self.starts.back().is_none_or(|oldest| stamp.term >= oldest.term),
        }
    }

    /// The stamp of its entry at `position`, if that term is remembered. Every log begins with the same one.
    pub fn stamp_at(&self, position: Position) -> Option<Stamp> {
        let start = self.starts.iter().find(|start| start.position <= position);
        let stamp = start.map(|start| Stamp { term: start.term, position });
        stamp.or((position == Position(0)).then(Stamp::default))
    }

    /// Whether a term of `epoch` is remembered.
    pub(crate) fn has_epoch(&self, epoch: u64) -> bool {
        epoch == 0 || self.starts.iter().any(|start| start.term.epoch() == epoch)
    }

    /// The first position that was written in an epoch after `epoch`, as far as is remembered.
    pub fn end_of(&self, epoch: u64) -> Option<Position> {
        let later = self.starts.iter().take_while(|start| start.term.epoch() > epoch);
        later.last().map(|start| start.position)
    }

    /// Adds a term, and gives the epoch whose last term that has pushed out, if any.
    pub(crate) fn begin(&mut self, start: Stamp) -> Option<u64> {
        self.starts.push_front(start);
        let oldest = self.starts.get(TERMS_REMEMBERED)?.term.epoch();
        self.starts.truncate(TERMS_REMEMBERED);
        Some(oldest).filter(|&epoch| !self.has_epoch(epoch))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stamp(number: u64, position: u64) -> Stamp {
        Stamp { term: Term { number, seat: 0 }, position: Position(position) }
    }

    #[test]
    fn an_entry_beyond_the_end_of_its_term_is_of_another_history() {
        let mut lineage = Lineage::default();
        [stamp(1, 1), stamp(9, 50)].into_iter().for_each(|start| _ = lineage.begin(start));
        assert!(
            [stamp(0, 0), stamp(1, 49), stamp(9, 50), stamp(9, 99)].iter().all(|&s| lineage.has(s))
        );
        assert!(![stamp(1, 50), stamp(2, 40), stamp(10, 99)].iter().any(|&s| lineage.has(s)));
    }

    #[test]
    fn nothing_but_the_beginning_is_vouched_for_once_it_is_forgotten() {
        let mut lineage = Lineage::default();
        let start = |epoch: u64| stamp(epoch << ELECTION_BITS, 10 * epoch);
        (1..=TERMS_REMEMBERED as u64 + 1).for_each(|epoch| _ = lineage.begin(start(epoch)));
        assert_eq!([0, 1, 2].map(|epoch| lineage.has(start(epoch))), [true, false, true]);
        assert_eq!([0, 1, 2].map(|epoch| lineage.has_epoch(epoch)), [true, false, true]);
        assert!(!lineage.rules_out(start(1)));
    }

    #[test]
    fn a_new_epoch_follows_the_last_whatever_the_clock_says() {
        let last = Term::default().in_new_epoch(1 << 50, 0);
        for clock in [i64::MIN, 0, 1 << 50, i64::MAX] {
            assert!(last.in_new_epoch(clock, 0).epoch() > last.epoch());
        }
    }
}
