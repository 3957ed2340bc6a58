//! What the counts in an answer may be, judged only by what was sent and what was acknowledged.
//!
//! An answer must include every write acknowledged more than [`MAX_STALENESS`] before the read was
//! sent, and may include any other write sent before the answer came back. That bounds each tally from
//! both sides, and the bounds meet on a key that nobody has written for a second. A write is entered
//! before it is sent and its acknowledgement after it arrives, so a delay in this program only ever
//! widens the bounds: a right answer is never called wrong.

use std::collections::VecDeque;
use std::ops::Add;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::event::Event;
use crate::initial::InitialTallies;
use crate::part::Part;
use crate::site::Site;

/// No answer may miss a write that was acknowledged this long before its read was sent.
pub(crate) const MAX_STALENESS: Duration = Duration::from_secs(1);
/// How long single acknowledgements are remembered: longer than any read is waited for.
const MEMORY: Duration = Duration::from_secs(30);
const LOCKS: usize = 1024;

/// A count that is kept for each story, account or topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Tally {
    StoryVotes,
    StoryComments,
    StoryReaders,
    Karma,
    Followers,
    Unread,
    AccountStories,
    AccountComments,
    TopicStories,
}

pub(crate) const TALLIES: usize = Tally::TopicStories as usize + 1;

/// What a number in an answer may be, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Bounds {
    /// Outside these it is wrong: no set of the writes sent so far explains it.
    pub ever: (i64, i64),
    /// Outside these it is stale: it lacks a write that it had to include.
    pub fresh: (i64, i64),
}

impl Bounds {
    /// Any count at all.
    pub(crate) const ANY: Bounds = Bounds { ever: (0, i64::MAX), fresh: (0, i64::MAX) };

    pub(crate) fn exactly(number: i64) -> Bounds {
        Bounds { ever: (number, number), fresh: (number, number) }
    }

    pub(crate) fn at_most(self, limit: i64) -> Bounds {
        let cap = |(low, high): (i64, i64)| (low.min(limit), high.min(limit));
        Bounds { ever: cap(self.ever), fresh: cap(self.fresh) }
    }
}

impl Add for Bounds {
    type Output = Bounds;

    fn add(self, other: Bounds) -> Bounds {
        let add = |a: (i64, i64), b: (i64, i64)| (a.0 + b.0, a.1.saturating_add(b.1));
        Bounds { ever: add(self.ever, other.ever), fresh: add(self.fresh, other.fresh) }
    }
}

/// Increases and decreases, summed apart because either may be seen without the other.
#[derive(Clone, Copy, Default)]
struct Moves {
    up: i64,
    down: i64,
}

impl Moves {
    fn and(self, change: i64) -> Moves {
        Moves { up: self.up + change.max(0), down: self.down - change.min(0) }
    }
}

/// The writes to one tally.
#[derive(Default)]
struct History {
    sent: Moves,
    /// All that had been acknowledged by each time, oldest first.
    acknowledged: VecDeque<(Instant, Moves)>,
}

impl History {
    fn acknowledge(&mut self, change: i64, at: Instant) {
        let (last, so_far) = self.acknowledged.back().copied().unwrap_or((at, Moves::default()));
        self.acknowledged.push_back((at.max(last), so_far.and(change)));
        while self.acknowledged.get(1).is_some_and(|&(time, _)| time + MEMORY < at) {
            self.acknowledged.pop_front();
        }
    }

    /// What a read that was sent at `sent` has to include.
    fn owed_to(&self, sent: Instant) -> Moves {
        let old = self.acknowledged.partition_point(|&(time, _)| time + MAX_STALENESS < sent);
        old.checked_sub(1).map_or(Moves::default(), |last| self.acknowledged[last].1)
    }
}

/// Every tally's initial value, and this part's writes to it since.
pub(crate) struct Ledger {
    site: Site,
    part: Part,
    initial: InitialTallies,
    written: Vec<Mutex<HashMap<(Tally, u64), History>>>,
}

impl Ledger {
    pub(crate) fn new(site: Site, part: Part, initial: InitialTallies) -> Ledger {
        Ledger { site, part, initial, written: (0..LOCKS).map(|_| Mutex::default()).collect() }
    }

    /// To be called before `event` is first sent.
    pub(crate) fn sending(&self, event: Event) {
        self.update(event, |history, change| history.sent = history.sent.and(change));
    }

    /// To be called once, with a time no earlier than the acknowledgement's arrival.
    pub(crate) fn acknowledged(&self, event: Event, at: Instant) {
        self.update(event, |history, change| history.acknowledge(change, at));
    }

    fn update(&self, event: Event, update: impl Fn(&mut History, i64)) {
        event.effects(&self.site, |tally, id, change| {
            update(
                self.written[id as usize % LOCKS].lock().entry((tally, id)).or_default(),
                change,
            );
        });
    }

    /// To be called after the answer has arrived, with a time no later than the read's sending.
    pub(crate) fn bounds(&self, tally: Tally, id: u64, read_sent: Instant) -> Bounds {
        let initial = self.initial.get(tally, id);
        let (sent, owed) = match self.written[id as usize % LOCKS].lock().get(&(tally, id)) {
            Some(history) => (history.sent, history.owed_to(read_sent)),
            None => Default::default(),
        };
        let (low, high) = (initial - sent.down, initial + sent.up);
        let seen = Bounds { ever: (low, high), fresh: (low + owed.up, high - owed.down) };
        seen + self.other_parts(tally, id, initial)
    }

    /// What the writes of other parts, which this one never hears of, may have added.
    fn other_parts(&self, tally: Tally, id: u64, initial: i64) -> Bounds {
        let any = |lowest| Bounds { ever: (lowest, i64::MAX), fresh: (lowest, i64::MAX) };
        match tally {
            _ if self.part.is_whole() => Bounds::exactly(0),
            Tally::Followers => Bounds::exactly(0),
            Tally::StoryVotes if self.part.owns(self.site.story_author(id)) => Bounds::exactly(0),
            Tally::Karma | Tally::Unread | Tally::AccountStories if self.part.owns(id) => {
                Bounds::exactly(0)
            }
            Tally::StoryVotes | Tally::Karma | Tally::Unread => any(-initial),
            _ => any(0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_optional_once_sent_and_owed_a_second_after_its_acknowledgement() {
        let site = Site::new(1, 0.01).unwrap();
        let ledger = Ledger::new(site, Part::WHOLE, InitialTallies::of(&site));
        let (start, votes) = (Instant::now(), site.initial_votes(1) as i64);
        let at = |ms| ledger.bounds(Tally::StoryVotes, 1, start + Duration::from_millis(ms));
        assert_eq!(at(0), Bounds::exactly(votes));

        let vote = Event::Vote { account: 2, story: 1 };
        ledger.sending(vote);
        assert_eq!(at(5000).fresh, (votes, votes + 1));
        ledger.acknowledged(vote, start);
        assert_eq!(at(1000).fresh, (votes, votes + 1));
        assert_eq!(at(1001), Bounds { ever: (votes, votes + 1), fresh: (votes + 1, votes + 1) });

        let unvote = Event::Unvote { account: 3, story: 1 };
        ledger.sending(unvote);
        ledger.acknowledged(unvote, start + Duration::from_secs(100));
        assert_eq!(at(100_500).fresh, (votes, votes + 1));
        assert_eq!(at(101_001).fresh, (votes, votes));
    }
}
