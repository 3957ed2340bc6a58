//! A cached answer: the packed rows of one statement, and the [grounds](crate::grounds) that they rest on.
//!
//! Nothing is done to an answer when its rows change. It is checked when it is read, at most once for each
//! position, and computed again if it is out of date.

use weir_dataflow::Weigh;
use weir_types::{PackedRows, Position, ReaderId, Result};

use crate::grounds::{Grounds, Witnesses};
use crate::limits::REFRESH_MICROS;
use crate::outcome::Answer;

/// What [`Program::name`](weir_exec::Program::name) makes of a statement and its parameters.
pub type Name = Box<[u8]>;

pub struct Cached {
    /// Absent if they are too many to cache.
    pub rows: Option<Result<PackedRows>>,
    /// The positions at which they are known to be true.
    pub since: Position,
    pub upto: Position,
    /// They are true after that for as long as these last, unless they are outdated already.
    pub grounds: Grounds,
    pub is_outdated: bool,
    /// Whether it has been read again.
    pub has_served: bool,
    /// On the log's clock: when they were computed, and until when they are not computed again for a read
    /// whose floor they meet.
    pub computed_at: i64,
    pub grace_ends: i64,
    /// When a read last asked for them to be computed again in the background, or else `computed_at`.
    pub refreshed_at: i64,
    pub reader: ReaderId,
}

/// What a read makes of a cached answer.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    Hit(Answer),
    /// It will do, but should be computed again for later reads. Of many reads together, only one is told so.
    Aging(Answer),
    Miss,
    TooLarge,
}

impl Cached {
    /// Judges it for a read with this `floor`, when the cells have reached `position` at `time`.
    pub fn read(
        &mut self,
        floor: Position,
        (position, time): (Position, i64),
        witnesses: Witnesses,
    ) -> Verdict {
        if !std::mem::replace(&mut self.has_served, true) || self.upto < position {
            let upto = self.lasts_upto(position, witnesses);
            (self.upto, self.is_outdated) = (upto.unwrap_or(self.upto), upto.is_none());
            witnesses.versions.note_use(if self.is_outdated {
                &[]
            } else {
                &self.grounds.versions
            });
        }
        // The clock may have been set back since.
        let has_grace = (self.computed_at..self.grace_ends).contains(&time);
        let Some(answer) = self.answer() else {
            // Its rows may have become fewer, which is worth finding out now and then.
            let is_due = self.is_outdated && self.upto < position && !has_grace;
            return if is_due { Verdict::Miss } else { Verdict::TooLarge };
        };
        match self.upto {
            upto if upto < floor => Verdict::Miss,
            // An operator that is behind may yet find that nothing has changed.
            upto if upto >= position || !self.is_outdated => Verdict::Hit(answer),
            _ if !has_grace => Verdict::Miss,
            _ if time - self.refreshed_at > REFRESH_MICROS => {
                self.refreshed_at = time;
                Verdict::Aging(answer)
            }
            _ => Verdict::Hit(answer),
        }
    }

    /// The last position at which it is known to be true, when the cells have reached `position`.
    pub fn true_upto(&self, position: Position, witnesses: Witnesses) -> Position {
        self.lasts_upto(position, witnesses).unwrap_or(self.upto)
    }

    /// The same, unless its rows may have changed.
    fn lasts_upto(&self, position: Position, witnesses: Witnesses) -> Option<Position> {
        (!self.is_outdated).then(|| self.grounds.last_upto(self.upto, position, witnesses))?
    }

    pub fn answer(&self) -> Option<Answer> {
        Some(Answer { rows: self.rows.clone()?, since: self.since, upto: self.upto })
    }
}

impl Weigh for Cached {
    fn heap_size(&self) -> usize {
        let rows = match &self.rows {
            Some(Ok(rows)) => rows.heap_size(),
            Some(Err(error)) => error.message.len() + size_of::<[usize; 16]>(),
            None => 0,
        };
        rows + self.grounds.heap_size()
    }

    fn address(&self) -> Option<usize> {
        let rows = self.rows.as_ref()?.as_ref().ok()?;
        rows.as_bytes().first().map(|byte| std::ptr::from_ref(byte).addr())
    }
}

#[cfg(test)]
mod tests {
    use weir_dataflow::Versions;
    use weir_store::Segments;

    use super::*;

    /// What becomes of reads of an answer that was computed at position 5 and time 0, whose one cell
    /// changes at position 8. Each has a floor, and the position and the time of the cache.
    fn transcript(grace_ends: i64, reads: &[(u64, u64, i64)]) -> Vec<String> {
        let versions = std::sync::Arc::new(Versions::default());
        let frontier = versions.frontier(None);
        let mut version = Some(versions.begin(frontier.as_ref()));
        let grounds =
            Grounds { versions: version.iter().map(|it| it.dependency).collect(), keys: [].into() };
        let witnesses = Witnesses { versions: &versions, segments: &Segments::of_nothing() };
        let (rows, since, upto) = (Some(Ok(PackedRows::default())), Position(3), Position(5));
        let mut cached = Cached {
            rows,
            since,
            upto,
            grounds,
            computed_at: 0,
            refreshed_at: 0,
            grace_ends,
            is_outdated: false,
            has_served: false,
            reader: ReaderId(1),
        };
        let read = |&(floor, position, time): &(u64, u64, i64)| {
            version.take_if(|_| position >= 8);
            match cached.read(Position(floor), (Position(position), time), witnesses) {
                Verdict::Hit(answer) => format!("hit {}..{}", answer.since, answer.upto),
                Verdict::Aging(answer) => format!("aging {}..{}", answer.since, answer.upto),
                other => format!("{other:?}").to_lowercase(),
            }
        };
        reads.iter().map(read).collect()
    }

    #[test]
    fn an_answer_lasts_until_a_cell_changes() {
        let reads = [(5, 5, 0), (7, 6, 1), (7, 7, 2), (0, 9, 3)];
        assert_eq!(transcript(0, &reads), ["hit 3..5", "miss", "hit 3..7", "miss"]);
    }

    #[test]
    fn a_costly_answer_serves_on_but_never_below_a_floor() {
        let reads = [
            (7, 7, 2),
            (7, 9, 3),
            (8, 9, 3),
            (7, 20, REFRESH_MICROS + 1),
            (7, 30, 2 * REFRESH_MICROS),
        ];
        assert_eq!(
            transcript(2 * REFRESH_MICROS, &reads),
            ["hit 3..7", "hit 3..7", "miss", "aging 3..7", "miss"]
        );
    }

    /// Each that was told would queue for a turn, and a hot key would fill its view's queue.
    #[test]
    fn only_one_read_in_a_while_is_told_to_refresh_an_answer() {
        let times = [1, 1, 2, REFRESH_MICROS + 2].map(|late| (5, 9, REFRESH_MICROS + late));
        assert_eq!(
            transcript(3 * REFRESH_MICROS, &times),
            ["aging 3..5", "hit 3..5", "hit 3..5", "aging 3..5"]
        );
    }
}
