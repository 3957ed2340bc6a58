//! Chooses which key to evict.
//!
//! A key starts on probation, and joins the established keys only if it is read again before its
//! turn comes. Established keys go round a clock, and are looked at only when few keys are on
//! probation. So a scan, which reads each key once, displaces little but itself.

use std::collections::VecDeque;

use weir_types::Key;

use crate::map::Weigh;
use crate::output::OutputId;

/// Keys on probation are evicted first while they are at least one in this many.
const PROBATION_SHARE: usize = 5;

/// How many turns of the clock a key can save up by being read.
pub(crate) const MAX_CREDIT: u8 = 3;

/// What a key has to say for itself when its turn comes.
pub(crate) enum Plea {
    /// It cannot go now.
    Pinned,
    /// It has been read lately, and has spent one credit to say so.
    Read,
    /// Nothing.
    Idle,
}

/// Every evictable key, exactly once.
#[derive(Default)]
pub(crate) struct Clock {
    probation: VecDeque<(OutputId, Key)>,
    established: VecDeque<(OutputId, Key)>,
    /// Keys that were pinned at their turn, set aside until the sweep ends.
    passed_over: Vec<(OutputId, Key)>,
    keys_weight: usize,
}

impl Clock {
    pub fn len(&self) -> usize {
        self.probation.len() + self.established.len() + self.passed_over.len()
    }

    pub fn admit(&mut self, output: OutputId, key: &Key) {
        let key = key.clone();
        self.keys_weight += key.weight();
        self.probation.push_back((output, key));
    }

    pub fn forget(&mut self, output: OutputId) {
        for queue in [&mut self.probation, &mut self.established] {
            queue.retain(|(owner, key)| {
                self.keys_weight -= if *owner == output { key.weight() } else { 0 };
                *owner != output
            });
        }
    }

    /// Takes out the next key to evict, or gives `None` if all are pinned.
    pub fn victim(
        &mut self,
        mut plea: impl FnMut(OutputId, &Key) -> Plea,
    ) -> Option<(OutputId, Key)> {
        loop {
            let queued = self.probation.len() + self.established.len();
            let (output, key) = match self.probation.len() * PROBATION_SHARE >= queued {
                true => self.probation.pop_front()?,
                false => self.established.pop_front()?,
            };
            match plea(output, &key) {
                Plea::Pinned => self.passed_over.push((output, key)),
                Plea::Read => self.established.push_back((output, key)),
                Plea::Idle => {
                    self.keys_weight -= key.weight();
                    return Some((output, key));
                }
            }
        }
    }

    /// Ends a run of calls to [`Clock::victim`].
    pub fn end_sweep(&mut self) {
        self.probation.extend(self.passed_over.drain(..));
        for queue in [&mut self.probation, &mut self.established] {
            if queue.len() * 4 <= queue.capacity() {
                queue.shrink_to(queue.len() * 2);
            }
        }
    }
}

impl Weigh for Clock {
    fn weight(&self) -> usize {
        // A queue is taken to be two thirds full.
        self.len() * size_of::<(OutputId, Key)>() * 3 / 2 + self.keys_weight
    }
}
