//! Which workers may have locks, and in which tables. The log carries that much, so that a new leader knows whom to wait for.
//!
//! A worker is granted a lock only once a committed entry has noted its *area*: the table, or advisory locks as a whole.
//! To a new leader, each worker in the last notes is *absent* until it has reclaimed its locks, has said that it has none, or
//! has been silent for a whole lease. Nothing is granted or written in an absent worker's areas, and all else goes on.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_cluster::Placement;
use weir_net::Address;
use weir_types::{Position, TableId};

use super::{Lock, Purpose, Resource};

/// The notes are restated this often, without the areas that have gone unused since the last time.
const RESTATEMENT_MICROS: i64 = 1_000_000;

/// Where a worker may have locks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Area {
    /// The log does not say.
    Anywhere,
    Advisory,
    Table(TableId),
}

impl Area {
    pub fn of(lock: &Lock) -> Option<Area> {
        match lock.resource {
            Resource::Rows(table, _) => Some(Area::Table(table)),
            Resource::Advisory(..) => Some(Area::Advisory),
            Resource::Catalog => None,
        }
    }

    /// The purpose and the area of `lock`, if that could be reclaimed.
    pub fn with_purpose(lock: &Lock) -> Option<(Purpose, Area)> {
        Some((lock.purpose, Area::of(lock).filter(|_| !lock.purpose.is_brief())?))
    }
}

pub(crate) type Areas = BTreeMap<Address, BTreeSet<Area>>;

/// What one entry says of where the workers may have locks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LockNote {
    /// Whether it replaces the earlier notes. Otherwise it adds to them.
    is_complete: bool,
    areas: Areas,
    /// The workers that can no longer reclaim a lock which was last confirmed before this entry.
    pub(crate) revoked: BTreeSet<Address>,
}

impl LockNote {
    /// Adds it to what is `known` from the earlier ones.
    pub(crate) fn apply(&self, known: &mut Option<Areas>) {
        if self.is_complete {
            *known = Some(self.areas.clone());
        } else if let Some(known) = known {
            for (worker, areas) in &self.areas {
                known.entry(worker.clone()).or_default().extend(areas);
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Holders {
    absent: Areas,
    present: BTreeMap<(Address, Area), Use>,
    /// Whether the cluster's format has notes.
    takes_notes: bool,
    has_unnoted: bool,
    /// When the notes are next to be restated.
    due: i64,
}

struct Use {
    /// The entry that has noted it, if one has.
    noted: Option<Position>,
    is_recent: bool,
}

impl Holders {
    /// Those of a new leader. With no notes, any worker that is up may have any lock. One that is down can commit nothing, but
    /// its sessions may still be acting on advisory locks.
    pub fn new(noted: Option<&Areas>, placement: &Placement) -> Holders {
        let guess = |is_up| BTreeSet::from([if is_up { Area::Anywhere } else { Area::Advisory }]);
        let members = placement.workers.values().map(|it| (it.address.clone(), guess(it.up)));
        Holders { absent: noted.cloned().unwrap_or_else(|| members.collect()), ..Self::default() }
    }

    pub fn is_any_absent(&self) -> bool {
        !self.absent.is_empty()
    }

    /// Whether an absent worker may have locks in `area`.
    pub fn is_reserved(&self, area: Area) -> bool {
        self.absent.keys().any(|worker| self.is_reserved_for(worker, area))
    }

    pub fn is_reserved_for(&self, worker: &Address, area: Area) -> bool {
        self.absent.get(worker).is_some_and(|it| it.contains(&area) || it.contains(&Area::Anywhere))
    }

    /// Stops waiting for the workers that `are_done`, and gives them.
    pub fn stop_awaiting(&mut self, are_done: impl Fn(&Address) -> bool) -> Vec<Address> {
        let done = self.absent.extract_if(.., |worker, _| are_done(worker));
        done.map(|(worker, _)| worker).inspect(|_| self.due = 0).collect()
    }

    /// Has the next entry drop the areas of `worker`, but for those that it still uses.
    pub fn retire(&mut self, worker: &Address) {
        for (_, used) in self.present.iter_mut().filter(|((of, _), _)| of == worker) {
            (used.is_recent, self.due) = (false, 0);
        }
    }

    /// Notes that `worker` uses `area`. Says whether the log has that, up to its `committed` position.
    pub fn note(&mut self, worker: &Address, area: Area, committed: Position) -> bool {
        let needs_entry = self.takes_notes && !self.is_reserved_for(worker, area);
        let new = Use { noted: (!needs_entry).then(Position::default), is_recent: true };
        let used = self.present.entry((worker.clone(), area)).or_insert(new);
        used.is_recent = true;
        self.has_unnoted |= used.noted.is_none();
        used.noted.is_some_and(|at| at <= committed)
    }

    pub fn needs_entry(&self) -> bool {
        self.has_unnoted
    }

    /// Whether the next entry restates the notes. All areas that are in use must be [noted](Self::note) again first.
    pub fn is_due(&self, now: i64, takes_notes: bool) -> bool {
        now >= self.due || takes_notes != self.takes_notes
    }

    /// The note of the entry at `position`, if it has one.
    pub fn next_note(
        &mut self,
        position: Position,
        now: i64,
        takes_notes: bool,
    ) -> Option<LockNote> {
        let is_complete = self.is_due(now, takes_notes);
        self.takes_notes = takes_notes;
        (std::mem::take(&mut self.has_unnoted) || is_complete).then_some(())?;
        let mut areas = Areas::new();
        if is_complete {
            self.present.retain(|_, used| std::mem::take(&mut used.is_recent));
            (self.due, areas) = (now + RESTATEMENT_MICROS, self.absent.clone());
        }
        for ((worker, area), used) in &mut self.present {
            if is_complete || used.noted.is_none() {
                areas.entry(worker.clone()).or_default().insert(*area);
                used.noted.get_or_insert(position);
            }
        }
        takes_notes.then_some(LockNote { is_complete, areas, ..LockNote::default() })
    }
}
