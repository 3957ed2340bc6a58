//! The first rows of one key of an index, kept exact as changes come.
//!
//! A head is always a true prefix of its key's rows. A change within it is patched in, and one beyond it is
//! ignored. So deletes shorten a head, and the next row is never guessed: one that has become too short for a
//! read is fetched again. A head that is dear to compute has a [reserve](Reserve) of further rows for that.
//!
//! Each state of a head is a [version](crate::cells::Versions). An answer holds a [`Dependency`] on each version that it
//! was computed from, and the head knows nothing of its answers. That is why a change costs the same however
//! many answers it affects.

mod edits;
mod pasts;
mod reserve;
mod unlisted;

use std::ops::RangeInclusive;

use smallvec::SmallVec;
use weir_plan::{Prefix, RowOrder};
use weir_planted::Bug;
use weir_types::{Key, PackedRow, PackedRows, Position, prefetch_all};

use self::edits::{Placed, Unknown};
use self::pasts::{Past, Pasts};
pub use self::pasts::{Retention, is_any_within};
use self::reserve::{Reserve, leading_key, pack};
use super::version::{Current, Dependency};
use crate::keys::{Delta, Part, Shape};
use crate::limits::{MAX_HEAD_BYTES, PREFETCHED_HEAD_BYTES};
use crate::planted;

/// Some rows, and the positions at which they are true.
pub struct Version<Rows = Prefix> {
    /// The rows.
    pub prefix: Rows,
    /// The first such position.
    pub since: Position,
    /// Absent if it has ended already.
    pub dependency: Option<Dependency>,
}

impl Version<&Prefix> {
    /// The same, with a share in its rows.
    #[inline]
    pub fn cloned(self) -> Version {
        Version { prefix: self.prefix.clone(), since: self.since, dependency: self.dependency }
    }
}

/// What some changes have done to a head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Nothing that a reader could see.
    Unseen,
    /// It has a new version.
    Changed,
    /// It can no longer be kept.
    Lost,
}

pub struct Head {
    prefix: Prefix,
    since: Position,
    pub version: Current,
    pasts: Option<Box<Pasts>>,
    reserve: Option<Box<Reserve>>,
    /// How many rows were asked for, and how many of those came.
    wanted: u32,
    fetched: u32,
}

impl Head {
    /// A head of what was fetched `at` a position, when so many rows were `wanted`.
    pub fn new(version: Current, prefix: Prefix, at: Position, wanted: usize) -> Head {
        let (wanted, fetched) = (wanted as u32, prefix.rows.len() as u32);
        Head { prefix, since: at, version, pasts: None, reserve: None, wanted, fetched }
    }

    /// The same, with the rows that were not wanted in reserve.
    pub fn with_reserve(mut self, rank: &RowOrder) -> Head {
        let wanted = self.wanted.max(1) as usize;
        if self.prefix.rows.len() > wanted {
            self.reserve = Some(Box::new(Reserve::new(&self.prefix, wanted, rank, self.since)));
            let rows = self.prefix.rows.iter().take(wanted).collect();
            (self.prefix, self.fetched) = (Prefix { rows, is_complete: false }, wanted as u32);
        }
        self
    }

    /// What it was `at` a position that it has reached, if that is known and will do for `rows` rows.
    #[inline]
    pub fn read(&self, at: Position, rows: usize) -> Option<Version> {
        self.lend(at, rows).map(Version::cloned)
    }

    /// Likewise, borrowed.
    #[inline]
    pub fn lend(&self, at: Position, rows: usize) -> Option<Version<&Prefix>> {
        let (prefix, since, dependency) = if self.since <= at {
            (&self.prefix, self.since, Some(self.version.dependency))
        } else {
            let past = self.pasts.as_ref()?.at(at)?;
            (&past.prefix, past.positions.start, None)
        };
        // A reader asks for some rows to spare, so it is given a head that has lost a few.
        let is_long =
            self.wanted as usize >= rows && prefix.rows.len() > rows.min(self.fetched as usize) / 2;
        (prefix.is_complete || is_long).then_some(Version { prefix, since, dependency })
    }

    /// Where its rows start in memory, if it has any.
    #[inline]
    pub fn address(&self) -> Option<usize> {
        self.prefix.rows.as_bytes().first().map(|byte| std::ptr::from_ref(byte).addr())
    }

    /// The version that it is made with.
    pub fn first(&self) -> Version {
        Version {
            prefix: self.prefix.clone(),
            since: self.since,
            dependency: Some(self.version.dependency),
        }
    }

    /// Starts to load what patching it will read.
    pub fn prefetch(&self) {
        let rows = self.prefix.rows.as_bytes();
        prefetch_all(&rows[..rows.len().min(PREFETCHED_HEAD_BYTES)]);
        self.pasts.as_deref().inspect(|&pasts| prefetch_all(std::slice::from_ref(pasts)));
        self.reserve.as_deref().inspect(|&reserve| prefetch_all(std::slice::from_ref(reserve)));
        self.version.prefetch();
    }

    /// The row that starts with a `primary` key, as it is `at` a position that it has reached, if it has that row. If it has all
    /// rows, it can also tell that there is none.
    pub fn find(&mut self, primary: &Key, at: Position) -> Option<PackedRows> {
        let since = self.reserve.as_ref().map_or(self.since, |it| self.since.max(it.since));
        let has_all = self.depth() == usize::MAX || planted::has(Bug::TakeUnlistedGroupAsAbsent);
        (since <= at).then_some(())?;
        let is_overlooked = |row: &[u8], shown: &PackedRows| {
            Bug::OverlookListedGroup.is_planted() && shown.iter().any(|it| it == row)
        };
        let shown = self.prefix.rows.clone();
        let found = self.row_of(primary).filter(|row| !is_overlooked(row, &shown));
        (has_all || found.is_some()).then(|| found.into_iter().collect())
    }

    /// The row that starts with a `primary` key, if it has that.
    fn row_of(&mut self, primary: &Key) -> Option<&[u8]> {
        let length = primary.columns().count();
        let reserved = self.reserve.as_mut().and_then(|reserve| reserve.find(primary, length));
        reserved
            .or_else(|| self.prefix.rows.iter().find(|row| leading_key(row, length) == *primary))
    }

    /// The place of the last row that it has, unless it has all.
    pub fn floor(&self, rank: &RowOrder) -> Option<Key> {
        match &self.reserve {
            Some(reserve) => reserve.floor().cloned(),
            None if self.prefix.is_complete => None,
            None => self.prefix.rows.iter().last().map(|row| rank.key(row)),
        }
    }

    /// All the rows that it has, and the position from which they are true.
    pub fn whole(&self) -> (Prefix, Position) {
        let Some(reserve) = &self.reserve else { return (self.prefix.clone(), self.since) };
        let rows = self.prefix.rows.iter().chain(reserve.rows()).collect();
        (Prefix { rows, is_complete: reserve.is_complete() }, self.since.max(reserve.since))
    }

    /// How many rows it has, or the greatest number if it has all.
    pub fn depth(&self) -> usize {
        match &self.reserve {
            _ if self.prefix.is_complete => usize::MAX,
            Some(reserve) if reserve.is_complete() => usize::MAX,
            reserve => self.prefix.rows.len() + reserve.as_ref().map_or(0, |it| it.len()),
        }
    }

    /// How many rows readers have asked for.
    pub fn wanted(&self) -> usize {
        self.wanted as usize
    }

    /// Whether its reserve has just run low, which it tells once.
    pub fn take_shortage(&mut self) -> bool {
        self.reserve.as_mut().is_some_and(|reserve| reserve.take_shortage())
    }

    /// Shows readers `rows` rows, if its reserve has enough. The version goes on, since it ends whenever the
    /// shorter head would have.
    pub fn widen(&mut self, rows: usize) {
        let is_possible = self.wanted() < rows && self.depth() > rows / 2;
        let Some(reserve) = self.reserve.as_mut().filter(|_| is_possible) else { return };
        let prefix = reserve.settle(self.prefix.rows.iter().collect(), rows, None);
        (self.wanted, self.fetched) = (rows as u32, prefix.rows.len() as u32);
        (self.prefix, self.since) = (prefix, self.since.max(reserve.since));
    }

    /// Goes on with the version of a `former` head of its key, which it is to replace, if that version was true where this head begins and
    /// has no row that this lacks. The cache must have reached that position. So a list that is read further outdates no answer. Says whether it does.
    pub fn succeed(&mut self, former: &mut Head) -> bool {
        let (own, shown) = (&self.prefix, &former.prefix);
        let is_heir = former.since <= self.since
            && former.version.has_reached(self.since)
            && (own.is_complete || !shown.is_complete)
            && own.rows.as_bytes().starts_with(shown.rows.as_bytes());
        if is_heir {
            std::mem::swap(&mut self.version, &mut former.version);
        }
        is_heir
    }

    /// Applies the changes that were made at some `positions`, in order, as one. It has no version in between.
    pub fn apply<'d>(
        &mut self,
        shape: &Shape,
        deltas: impl Iterator<Item = &'d Delta>,
        (positions, retention): (RangeInclusive<Position>, Retention),
    ) -> Effect {
        let (first, at) = positions.into_inner();
        assert!(first >= self.since, "changes come in order");
        let patched = match (shape.part, shape.ranking()) {
            (Part::Any, _) => Ok(Some(Prefix { is_complete: true, ..Prefix::default() })),
            (_, Some(ranking)) => self.patched_ranking((shape, ranking), deltas, at),
            (_, None) => self.patched(shape, deltas, at),
        };
        let Ok(patched) = patched else { return Effect::Lost };
        let Some(prefix) = patched else { return Effect::Unseen };
        let old = std::mem::replace(&mut self.prefix, prefix);
        // Nobody can have read a version that began at the position which is still being applied.
        let end = if planted::has(Bug::StretchVersionOverBatch) { at } else { first };
        let positions = std::mem::replace(&mut self.since, at)..end;
        if positions.start < at {
            self.version.advance();
            let past = Past { prefix: old, positions };
            match &mut self.pasts {
                Some(pasts) => pasts.push(past, retention),
                None => self.pasts = Some(Box::new(Pasts::new(past))),
            }
        }
        let Prefix { rows, is_complete } = &self.prefix;
        let is_of_use = (*is_complete || !rows.is_empty()) && rows.heap_size() <= MAX_HEAD_BYTES;
        if is_of_use { Effect::Changed } else { Effect::Lost }
    }

    /// The rows that readers see after `deltas`, unless those all lie beyond them.
    fn patched<'d>(
        &mut self,
        shape: &Shape,
        deltas: impl Iterator<Item = &'d Delta>,
        at: Position,
    ) -> Result<Option<Prefix>, Unknown> {
        let (rank, mut placed) = (&shape.rank, Placed::of(shape, deltas)?);
        if let Some(reserve) = &self.reserve {
            placed.0.retain(|(place, _)| !reserve.ends_before(place));
        }
        if placed.0.is_empty() {
            return Ok(None);
        }
        let mut old = SmallVec::<[&[u8]; 64]>::with_capacity(self.prefix.rows.len());
        self.prefix.rows.iter().for_each(|row| old.push(row));
        let mut edits = placed.edits(shape, |place| {
            match old.binary_search_by(|row| rank.key(row).cmp(place)) {
                Ok(nth) => Some(Some(old[nth])),
                Err(nth) if nth < old.len() || self.prefix.is_complete => Some(None),
                Err(_) => self.reserve.as_ref()?.row_at(place),
            }
        })?;
        if !self.prefix.is_complete {
            let last = rank.key(old.last().expect("an empty head is complete"));
            let beyond = edits.drain(edits.partition_point(|(place, _)| *place <= last)..);
            if let Some(reserve) = &mut self.reserve {
                reserve.edit(beyond, at);
            }
        }
        if edits.is_empty() {
            return Ok(None);
        }
        let (mut rows, mut rest) = (Vec::with_capacity(old.len() + edits.len()), &old[..]);
        for (place, row) in &edits {
            let found = rest.binary_search_by(|row| rank.key(row).cmp(place));
            let (Ok(nth) | Err(nth)) = found;
            rows.extend(&rest[..nth]);
            rows.extend(row.as_ref().map(PackedRow::as_bytes));
            rest = &rest[nth + usize::from(found.is_ok())..];
        }
        rows.extend(rest);
        let most = self.wanted.max(self.fetched) as usize;
        Ok(Some(match &mut self.reserve {
            Some(reserve) => reserve.settle(rows, most, Some((rank, at))),
            None => {
                let is_complete = self.prefix.is_complete && rows.len() <= most;
                Prefix { rows: pack(&rows[..most.min(rows.len())]).finish(), is_complete }
            }
        }))
    }

    /// The bytes that it points to.
    pub fn heap_size(&self) -> usize {
        let pasts = self.pasts.as_ref().map_or(0, |pasts| pasts.size());
        let reserve = self.reserve.as_ref().map_or(0, |reserve| reserve.size());
        self.prefix.rows.heap_size() + pasts + reserve
    }
}

#[cfg(test)]
pub mod tests;
