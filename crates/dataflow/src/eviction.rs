//! Chooses which key gives up its memory.
//!
//! A key starts on probation, and joins the established keys only if it is read again before its
//! turn comes. Established keys go round a clock, and are looked at only when few keys are on
//! probation. So a scan, which reads each key once, displaces little but itself. A key that comes back
//! soon after failing probation is established at once, or a new hot set could never get in.

use std::collections::VecDeque;

use crate::map::Weigh;

/// Keys on probation go first while they are at least one in this many.
const PROBATION_SHARE: usize = 5;

/// How many turns of the clock a key can save up by being read.
const MAX_CREDIT: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    Probation,
    Established,
}

/// What a key has to say for itself when its turn comes.
pub(crate) enum Plea {
    /// It cannot go now.
    Pinned,
    /// It has been read lately, and has spent one credit to say so.
    Read,
    /// Nothing.
    Idle,
}

impl Plea {
    /// Credits a key with a read.
    pub fn earn(credit: &mut u8) {
        *credit += u8::from(*credit < MAX_CREDIT);
    }

    /// The plea of a key that is not pinned.
    pub fn spend(credit: &mut u8) -> Plea {
        let Some(left) = credit.checked_sub(1) else { return Plea::Idle };
        *credit = left;
        Plea::Read
    }
}

/// Hashes of keys lately evicted from probation. Each overwrites whichever had its slot.
#[derive(Default)]
pub(crate) struct Ghosts(Vec<u32>);

impl Ghosts {
    fn slot(&self, hash: u64) -> Option<usize> {
        (hash as u32 as usize).checked_rem(self.0.len())
    }

    pub fn add(&mut self, hash: u64) {
        if let Some(slot) = self.slot(hash) {
            self.0[slot] = (hash >> 32) as u32;
        }
    }

    pub fn contains(&self, hash: u64) -> bool {
        self.slot(hash).is_some_and(|slot| self.0[slot] == (hash >> 32) as u32)
    }

    /// Keeps about as many slots as there are held keys, forgetting everything if it must resize.
    pub fn fit(&mut self, keys: usize) {
        if !(keys / 2..=keys * 2).contains(&self.0.len()) {
            self.0 = vec![0; keys];
        }
    }
}

/// Some keys, each exactly once.
#[derive(Default)]
pub(crate) struct Clock<T> {
    probation: VecDeque<T>,
    established: VecDeque<T>,
    /// Keys that were pinned at their turn, set aside until the sweep ends.
    passed_over: Vec<T>,
    keys_weight: usize,
}

impl<T: Weigh> Clock<T> {
    pub fn len(&self) -> usize {
        self.probation.len() + self.established.len() + self.passed_over.len()
    }

    pub fn admit(&mut self, key: T, standing: Standing) {
        self.keys_weight += key.weight();
        match standing {
            Standing::Probation => self.probation.push_back(key),
            Standing::Established => self.established.push_back(key),
        }
    }

    /// Every key, for changes that leave its weight as it is.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.probation.iter_mut().chain(&mut self.established).chain(&mut self.passed_over)
    }

    /// Takes out the keys that are `unwanted`.
    pub fn extract(&mut self, unwanted: impl Fn(&T) -> bool) -> Vec<T> {
        let mut extracted = Vec::new();
        for queue in [&mut self.probation, &mut self.established] {
            let mut keys = Vec::from(std::mem::take(queue));
            extracted.extend(keys.extract_if(.., |key| unwanted(key)));
            *queue = keys.into();
        }
        self.keys_weight -= extracted.iter().map(T::weight).sum::<usize>();
        extracted
    }

    /// Takes out the next key to go, or gives `None` if all are pinned.
    pub fn victim(&mut self, mut plea: impl FnMut(&T) -> Plea) -> Option<(T, Standing)> {
        loop {
            let queued = self.probation.len() + self.established.len();
            let (key, standing) = match self.probation.len() * PROBATION_SHARE >= queued {
                true => (self.probation.pop_front()?, Standing::Probation),
                false => (self.established.pop_front()?, Standing::Established),
            };
            if let Some(key) = self.judge(key, &mut plea) {
                return Some((key, standing));
            }
        }
    }

    /// Takes out the next key to fail probation, as long as more than `room` are on it.
    pub fn overflow(&mut self, room: usize, mut plea: impl FnMut(&T) -> Plea) -> Option<T> {
        while self.probation.len() > room {
            let key = self.probation.pop_front()?;
            if let Some(key) = self.judge(key, &mut plea) {
                return Some(key);
            }
        }
        None
    }

    fn judge(&mut self, key: T, plea: impl FnOnce(&T) -> Plea) -> Option<T> {
        match plea(&key) {
            Plea::Pinned => self.passed_over.push(key),
            Plea::Read => self.established.push_back(key),
            Plea::Idle => {
                self.keys_weight -= key.weight();
                return Some(key);
            }
        }
        None
    }

    /// Ends a run of calls to [`Clock::victim`] and [`Clock::overflow`].
    pub fn end_sweep(&mut self) {
        self.probation.extend(self.passed_over.drain(..));
        for queue in [&mut self.probation, &mut self.established] {
            if queue.len() * 4 <= queue.capacity() {
                queue.shrink_to(queue.len() * 2);
            }
        }
    }
}

impl<T: Weigh> Weigh for Clock<T> {
    fn weight(&self) -> usize {
        // A queue is taken to be two thirds full, and each key to have a ghost.
        self.len() * (size_of::<T>() * 3 / 2 + size_of::<u32>()) + self.keys_weight
    }
}
