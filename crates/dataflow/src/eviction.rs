//! Chooses which key to evict.
//!
//! A key starts on probation, and joins the established keys only if it is read again before its
//! turn comes. Established keys go round a clock, and are looked at only when few keys are on
//! probation. So a scan, which reads each key once, displaces little but itself. A key that comes back
//! soon after failing probation is established at once, or a new hot set could never get in.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use weir_types::{FixedState, Key};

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
    ghosts: Ghosts,
    keys_weight: usize,
}

/// Hashes of keys lately evicted from probation. Each overwrites whichever had its slot.
#[derive(Default)]
struct Ghosts(Vec<u32>);

impl Ghosts {
    /// The key's slot, and the mark that it leaves there.
    fn slot(&mut self, output: OutputId, key: &Key) -> Option<(&mut u32, u32)> {
        let hash = FixedState::default().hash_one((output, key));
        let index = (hash as usize).checked_rem(self.0.len())?;
        Some((&mut self.0[index], (hash >> 32) as u32))
    }

    /// Keeps about as many slots as there are held keys, forgetting everything if it must resize.
    fn fit(&mut self, keys: usize) {
        if !(keys / 2..=keys * 2).contains(&self.0.len()) {
            self.0 = vec![0; keys];
        }
    }
}

impl Clock {
    pub fn len(&self) -> usize {
        self.probation.len() + self.established.len() + self.passed_over.len()
    }

    pub fn admit(&mut self, output: OutputId, key: &Key) {
        let key = key.clone();
        self.keys_weight += key.weight();
        match self.ghosts.slot(output, &key).is_some_and(|(slot, mark)| *slot == mark) {
            true => self.established.push_back((output, key)),
            false => self.probation.push_back((output, key)),
        }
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
            let on_probation = self.probation.len() * PROBATION_SHARE >= queued;
            let (output, key) = match on_probation {
                true => self.probation.pop_front()?,
                false => self.established.pop_front()?,
            };
            match plea(output, &key) {
                Plea::Pinned => self.passed_over.push((output, key)),
                Plea::Read => self.established.push_back((output, key)),
                Plea::Idle => {
                    if on_probation && let Some((slot, mark)) = self.ghosts.slot(output, &key) {
                        *slot = mark;
                    }
                    self.keys_weight -= key.weight();
                    return Some((output, key));
                }
            }
        }
    }

    /// Ends a run of calls to [`Clock::victim`].
    pub fn end_sweep(&mut self) {
        self.probation.extend(self.passed_over.drain(..));
        self.ghosts.fit(self.len());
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
        self.len() * (size_of::<(OutputId, Key)>() * 3 / 2 + size_of::<u32>()) + self.keys_weight
    }
}
