//! Storm control where keys are filled: each view's misses wait in a line of their own. The gateway's
//! door guards the threads; these guard the store, and a home that many gateways fall on.
//!
//! A view has only so many fills in progress. While it stays under that it is *established*, and its
//! misses start at once. Beyond it the view is *cold*: its misses wait their turn, holding no state,
//! and rank below those of the others. When its line is both long and slow, more are refused at once.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

/// How many fills one view may have in progress in one lane.
const MAX_FILLS: usize = 64;
/// A line is long beyond what one connection can have read ahead.
const LONG: usize = 256;
const SLOW: Duration = Duration::from_millis(100);
/// How many reads of one view may wait in all, in its line or for its fills.
const MAX_READS: usize = 16_384;

/// What is to become of a miss.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Start,
    Wait,
    Shed,
}

/// What a read that has started counts for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    /// It started a fill.
    Leads,
    /// It waits for a fill that another started.
    Follows,
}

/// The lines of one lane: for each view `V`, of reads `T`.
pub struct Lines<V, T>(BTreeMap<V, Line<T>>);

struct Line<T> {
    fills: usize,
    started: usize,
    waiting: VecDeque<(Instant, T)>,
}

impl<V, T> Default for Lines<V, T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<V: Ord + Copy, T> Lines<V, T> {
    pub fn judge(&self, view: V, part: Part) -> Verdict {
        let Some(Line { fills, started, waiting }) = self.0.get(&view) else {
            return Verdict::Start;
        };
        if started + waiting.len() >= MAX_READS {
            Verdict::Shed
        } else if part == Part::Follows || (waiting.is_empty() && *fills < MAX_FILLS) {
            Verdict::Start
        } else if waiting.len() >= LONG && waiting[0].0.elapsed() > SLOW {
            Verdict::Shed
        } else {
            Verdict::Wait
        }
    }

    pub fn join(&mut self, view: V, read: T) {
        self.line(view).waiting.push_back((Instant::now(), read));
    }

    /// A read whose turn has come.
    pub fn next(&mut self) -> Option<T> {
        let mut with_room = self.0.values_mut().filter(|line| line.fills < MAX_FILLS);
        with_room.find_map(|line| line.waiting.pop_front()).map(|(_, read)| read)
    }

    pub fn start(&mut self, view: V, part: Part) {
        let line = self.line(view);
        line.started += 1;
        line.fills += usize::from(part == Part::Leads);
    }

    pub fn finish(&mut self, view: V, part: Part) {
        let line = self.line(view);
        line.started -= 1;
        line.fills -= usize::from(part == Part::Leads);
        if line.started == 0 && line.waiting.is_empty() {
            self.0.remove(&view);
        }
    }

    /// Forgets a view, and gives the reads in its line.
    pub fn remove(&mut self, view: V) -> impl Iterator<Item = T> + use<V, T> {
        self.0.remove(&view).into_iter().flat_map(|line| line.waiting).map(|(_, read)| read)
    }

    fn line(&mut self, view: V) -> &mut Line<T> {
        self.0.entry(view).or_insert(Line { fills: 0, started: 0, waiting: VecDeque::new() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STORM: u8 = 1;
    const CALM: u8 = 2;

    fn storm(waiting: usize) -> Lines<u8, usize> {
        let mut lines = Lines::default();
        for _ in 0..MAX_FILLS {
            assert_eq!(lines.judge(STORM, Part::Leads), Verdict::Start);
            lines.start(STORM, Part::Leads);
        }
        for read in 0..waiting {
            assert_eq!(lines.judge(STORM, Part::Leads), Verdict::Wait);
            lines.join(STORM, read);
        }
        lines
    }

    #[tokio::test(start_paused = true)]
    async fn a_storm_waits_its_turn_and_holds_up_no_other_view() {
        let mut lines = storm(2);
        assert_eq!(lines.judge(CALM, Part::Leads), Verdict::Start);
        assert_eq!(lines.judge(STORM, Part::Follows), Verdict::Start);
        assert_eq!(lines.next(), None);
        lines.finish(STORM, Part::Leads);
        assert_eq!(lines.judge(STORM, Part::Leads), Verdict::Wait, "nobody jumps the line");
        assert_eq!(lines.next(), Some(0));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_line_that_is_both_long_and_slow_sheds() {
        let (short, long) = (storm(LONG - 1), storm(2 * LONG));
        tokio::time::advance(SLOW * 2).await;
        assert_eq!(short.judge(STORM, Part::Leads), Verdict::Wait);
        assert_eq!(long.judge(STORM, Part::Leads), Verdict::Shed);
        assert_eq!(long.judge(CALM, Part::Leads), Verdict::Start);
    }

    #[test]
    fn the_readers_of_one_key_take_no_turns_but_are_bounded() {
        let mut lines = Lines::<u8, ()>::default();
        (1..MAX_READS).for_each(|_| lines.start(STORM, Part::Follows));
        assert_eq!(lines.judge(STORM, Part::Leads), Verdict::Start);
        lines.start(STORM, Part::Leads);
        assert_eq!(lines.judge(STORM, Part::Follows), Verdict::Shed);
    }
}
