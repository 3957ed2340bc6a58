//! The upquery of groups: the partial groups that their source's route makes, merged.
//!
//! A group is given as soon as it is known to be whole. From an index in the order of the key, that is when the next
//! begins, so any number of them take little memory. Otherwise all are held until the source ends. If they outgrow
//! the memory, those whose keys hash into the upper half of the present range are left to another pass.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;
use std::sync::Arc;

use async_trait::async_trait;
use weir_plan::{Derivation, Found, Group, Route, Way};
use weir_types::{Key, Lease, Result, Row, ShardId};

use super::helpers::Portion;
use super::limits::{BATCH_ROWS, LEAST_GROUPS_SHARE};
use super::replay::{Lane, Piece, Pieces, Probe, Replay, Rows};

const ALL_HASHES: RangeInclusive<u64> = 0..=u64::MAX;

pub(super) fn open(route: Arc<Route>, probes: Arc<[Probe]>, replay: &Replay) -> Box<dyn Rows> {
    let Way::Groups(source) = &route.way else { unreachable!("it makes groups") };
    let carried = probes.iter().map(|probe| probe.carried(source)).collect();
    let merged = Merging::new(source.route.clone(), carried, replay);
    Box::new(Grouping { route, probes, merged })
}

struct Grouping {
    route: Arc<Route>,
    probes: Arc<[Probe]>,
    merged: Merging,
}

#[async_trait]
impl Rows for Grouping {
    async fn next(&mut self, replay: &Replay) -> Result<Option<Vec<(usize, Row)>>> {
        let Some(whole) = self.merged.next(replay).await? else { return Ok(None) };
        let Some(Derivation::Groups(groups)) = self.route.table.derivation.as_deref() else {
            unreachable!("it makes groups")
        };
        let row = |(probe, group): (usize, Group)| {
            let row = groups.row_of_selected(group);
            Some((probe, row.inspect_err(|_| replay.fail(self.probes[probe].owner)).ok()?))
        };
        Ok(Some(whole.into_iter().filter_map(row).collect()))
    }
}

/// Gives each group of a route's selection once, whole.
pub(super) struct Merging {
    source: Arc<Route>,
    /// Absent once it has ended.
    input: Option<Box<dyn Pieces>>,
    /// What it has given, in pieces that are each quick to take in.
    waiting: VecDeque<Piece>,
    /// The probes that the input has, if it may be opened again, and which of all the probes each is.
    probes: Vec<Probe>,
    places: Vec<usize>,
    /// By lane if groups come in runs, and otherwise by probe. Each is with its probe.
    held: BTreeMap<(usize, Key), (usize, Group)>,
    lease: Lease,
    /// The hashes of the keys that this pass gathers, and the ranges that are left for later ones.
    hashes: RangeInclusive<u64>,
    later: Vec<RangeInclusive<u64>>,
}

/// The group columns by which the groups of `source` come in runs, if each is within one lane.
fn sorted_by(source: &Route) -> Option<&[usize]> {
    let Way::Index(access) = &source.way else { return None };
    access.sorted_by.as_deref()
}

impl Merging {
    pub fn new(source: Arc<Route>, mut probes: Vec<Probe>, replay: &Replay) -> Merging {
        let mut places = Vec::from_iter(0..probes.len());
        let input = if sorted_by(&source).is_some() {
            std::mem::take(&mut probes)
        } else {
            // A group may have rows in every shard, so all groups are the share of the first.
            let has_share = |probe: &Probe| probe.portion.has(ShardId(0));
            places.retain(|&at| has_share(&probes[at]));
            probes.retain(has_share);
            probes.iter_mut().for_each(|probe| probe.portion = Portion::All);
            probes.clone()
        };
        let (input, lease) = (Some(replay.open(&source, input)), replay.sources.budget.lease());
        let (waiting, held, later) = Default::default();
        Merging { source, input, waiting, probes, places, held, lease, hashes: ALL_HASHES, later }
    }

    /// Some more groups, each with its probe, unless all have been given.
    pub async fn next(&mut self, replay: &Replay<'_>) -> Result<Option<Vec<(usize, Group)>>> {
        let mut whole = Vec::new();
        while whole.is_empty() {
            if !self.waiting.is_empty() {
                let mut count = 0;
                while count < BATCH_ROWS
                    && let Some(piece) = self.waiting.pop_front()
                {
                    count += piece.found.groups.len();
                    self.take_in(piece, &mut whole, replay)?;
                }
                if !self.waiting.is_empty() {
                    replay.pace(count).await?;
                }
            } else if let Some(input) = &mut self.input {
                match input.next(replay).await? {
                    Some(pieces) => self.waiting = in_batches(pieces),
                    None => self.input = None,
                }
            } else if !self.held.is_empty() {
                let rest = std::iter::from_fn(|| self.held.pop_first());
                whole.extend(rest.take(BATCH_ROWS).map(|(_, group)| group));
                replay.pace(whole.len()).await?;
            } else {
                let Some(hashes) = self.later.pop() else { return Ok(None) };
                self.lease.resize(0)?;
                self.hashes = hashes;
                self.input = Some(replay.open(&self.source, self.probes.clone()));
            }
        }
        Ok(Some(whole))
    }

    /// Merges the groups of `piece`, and adds to `whole` those that can have no more rows.
    fn take_in(
        &mut self,
        piece: Piece,
        whole: &mut Vec<(usize, Group)>,
        replay: &Replay,
    ) -> Result<()> {
        let (probe, mut groups, source) =
            (self.places[piece.probe], piece.found.groups, self.source.clone());
        let (Some(lane), Some(sorted_by)) = (piece.lane, sorted_by(&source)) else {
            self.hold((probe, probe), groups)?;
            return self.split_if_large(replay);
        };
        let of_lane = (lane.id, Key::EMPTY)..(lane.id + 1, Key::EMPTY);
        if lane.has_ended && self.held.range(of_lane.clone()).next().is_none() {
            whole.extend(groups.into_iter().map(|group| (probe, group)));
            return Ok(());
        }
        let run = groups.last().map(|group| group.columns.key(sorted_by));
        if lane.is_sorted
            && !sorted_by.is_empty()
            && let Some(run) = &run
        {
            // Only the first run and the last can have rows in other pieces.
            let first = groups[0].columns.key(sorted_by);
            let start = groups.partition_point(|group| group.columns.key(sorted_by) == first);
            let end = groups.partition_point(|group| group.columns.key(sorted_by) != *run);
            whole.extend(groups.drain(start..end.max(start)).map(|group| (probe, group)));
        }
        self.hold((lane.id, probe), groups)?;
        if lane.has_ended || lane.is_sorted && !sorted_by.is_empty() && run.is_some() {
            let is_whole = |_: &_, (_, group): &mut (usize, Group)| {
                lane.has_ended || run != Some(group.columns.key(sorted_by))
            };
            let mut bytes = 0;
            for ((_, key), (probe, group)) in self.held.extract_if(of_lane, is_whole) {
                bytes += bytes_of(&key, &group);
                whole.push((probe, group));
            }
            self.lease.resize(self.lease.used().saturating_sub(bytes))?;
        }
        Ok(())
    }

    fn hold(&mut self, (under, probe): (usize, usize), groups: Vec<Group>) -> Result<()> {
        let mut bytes = 0;
        for group in groups {
            let key = group.key();
            if self.hashes != ALL_HASHES && !self.hashes.contains(&hash_of(&key)) {
                continue;
            }
            match self.held.entry((under, key)) {
                Entry::Occupied(mut known) => known.get_mut().1.merge(group),
                Entry::Vacant(entry) => {
                    bytes += bytes_of(&entry.key().1, &group);
                    entry.insert((probe, group));
                }
            }
        }
        self.lease.grow(bytes)
    }

    fn split_if_large(&mut self, replay: &Replay) -> Result<()> {
        let budget = replay.sources.budget;
        while self.lease.used() > budget.limit() / LEAST_GROUPS_SHARE
            && self.lease.used() > budget.available()
            && self.held.len() > self.probes.len()
            && self.hashes.start() < self.hashes.end()
        {
            let (start, end) = self.hashes.clone().into_inner();
            let middle = start.midpoint(end);
            self.hashes = start..=middle;
            self.later.push(middle + 1..=end);
            self.held.retain(|(_, key), _| hash_of(key) <= middle);
            let bytes = self.held.iter().map(|((_, key), (_, group))| bytes_of(key, group));
            self.lease.resize(bytes.sum::<usize>().min(self.lease.used()))?;
        }
        Ok(())
    }
}

/// The same pieces, with those that have very many groups divided.
fn in_batches(pieces: Vec<Piece>) -> VecDeque<Piece> {
    if pieces.iter().all(|piece| piece.found.groups.len() <= BATCH_ROWS) {
        return pieces.into();
    }
    let mut batches = VecDeque::new();
    for Piece { probe, found, lane } in pieces {
        let mut groups = found.groups.into_iter();
        for left in (0..groups.len().div_ceil(BATCH_ROWS).max(1)).rev() {
            let found =
                Found { groups: groups.by_ref().take(BATCH_ROWS).collect(), ..Found::default() };
            let lane = lane.map(|lane| Lane { has_ended: lane.has_ended && left == 0, ..lane });
            batches.push_back(Piece { probe, found, lane });
        }
    }
    batches
}

/// The nodes of a tree can be half empty.
fn bytes_of(key: &Key, group: &Group) -> usize {
    2 * size_of::<(usize, Key, usize, Group)>() + key.heap_size() + group.heap_size()
}

/// The same in every run, so that a simulation replays, and unrelated to the hash that chooses a shard.
fn hash_of(key: &Key) -> u64 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    hasher.finish()
}
