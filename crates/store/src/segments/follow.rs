//! The one writer of segments. Whoever holds its lock sees them all at one position.
//!
//! The store's task takes every entry to them, beside the disk. Whoever needs a position sooner takes the entries up to it.
//!
//! A segment is true because each list was copied at a known position, not before that from which edits were gathered, and has had
//! every entry since. Whatever changes rows without an entry's changes saying so drops it: a load, another storage, a split, or a gap.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::MutexGuard;
use weir_cluster::{ClusterState, Command};
use weir_log::Step;
use weir_plan::ChangedRows;
use weir_planted::Bug;
use weir_types::{HashMap, IndexId, Position, ShardId, TableId};

use super::changes::{Changes, MAX_SEGMENTS, Sets, Table};
use super::copies::Stamps;
use super::edits::{Edits, key_and_value, parts};
use super::grouping::Grouping;
use super::held::Held;
use super::lists::Lists;
use super::{Directory, Gathered, Index, Segment, Segments, State};
use crate::layout::{Entry, Layout};

/// Entries with no more rows than this, and bytes, are applied on a thread that serves clients.
const LIGHT_ROWS: usize = 256;
const LIGHT_BYTES: usize = 256 << 10;
/// How long a reader waits for another thread, which is most likely applying the very entries that it needs.
const PATIENCE: Duration = Duration::from_micros(200);

pub struct Follower {
    /// The cluster at the position that has been applied.
    pub state: Arc<ClusterState>,
    /// The directory, by the tables that its indexes are made from.
    by_source: HashMap<TableId, Vec<Arc<Index>>>,
    /// The numbers of dropped segments, each with the last position that it was resident at.
    free_numbers: VecDeque<(u32, Position)>,
    loads: u64,
    /// What has been dropped. It takes long to free.
    pub dropped: Vec<State>,
    entries: [Entry; 2],
}

impl Follower {
    pub fn new(state: Arc<ClusterState>) -> Follower {
        let (by_source, free_numbers, loads, dropped, entries) = Default::default();
        Follower { state, by_source, free_numbers, loads, dropped, entries }
    }
}

/// The follower, locked.
pub struct Writing<'a> {
    segments: &'a Segments,
    pub follower: MutexGuard<'a, Follower>,
}

impl Segments {
    pub(super) fn write(&self) -> Writing<'_> {
        Writing { segments: self, follower: self.follower.lock() }
    }

    pub(super) fn try_write(&self) -> Option<Writing<'_>> {
        Some(Writing { segments: self, follower: self.follower.try_lock_for(PATIENCE)? })
    }

    /// Applies those of the stream's next `steps` that nobody else has. Safe to cancel.
    pub(crate) async fn follow(self: &Arc<Self>, steps: &[Arc<Step>]) {
        let is_due = || steps.last().is_some_and(|last| last.position > self.applied());
        if !is_due() {
            return;
        }
        let turn = self.turn.clone().lock_owned().await;
        if let Some(mut writing) = is_due().then(|| self.try_write()).flatten() {
            writing.apply_light(steps.iter().cloned());
        }
        if is_due() {
            let (segments, steps) = (self.clone(), steps.to_vec());
            let apply = move || {
                let _turn = turn;
                steps.iter().for_each(|step| segments.write().apply(step));
            };
            self.host.blocking(apply).await;
        }
    }

    /// Applies the stream up to `at`, once that has come, however large its entries and however far behind the disk is.
    /// It gives up at a gap, which the store's task deals with. Safe to cancel.
    pub async fn reach(self: &Arc<Self>, at: Position) {
        while let applied = self.applied()
            && applied < at
            && let Some(stream) = &self.stream
            && let Ok(mut steps) = stream.after(applied).await
        {
            steps.retain(|step| step.position <= at);
            self.follow(&steps).await;
        }
    }

    /// Goes on from `step`, without the entries before it.
    pub(crate) fn restart(&self, step: &Step) {
        let mut writing = self.write();
        if step.position > self.applied() {
            writing.keep_indexes(|_, index| {
                Bug::KeepSegmentOverGap.is_planted().then(|| index.clone())
            });
            writing.follower.state = step.state.clone();
            self.applied.store(step.position.0, Release);
        }
    }

    /// Applies the stream up to `at` now, if that has not been done and takes little. Says whether they are then that far.
    #[inline]
    pub fn catch_up(&self, at: Position) -> bool {
        self.applied() >= at || self.try_to_reach(at)
    }

    #[cold]
    fn try_to_reach(&self, at: Position) -> bool {
        if let Some(stream) = &self.stream
            && let Some(mut writing) = self.try_write()
        {
            // A step is sure to have its changes only while the one before it is held.
            let step = |before| {
                let step = stream.at(Position(before).next())?;
                stream.at(Position(before)).map(|_| step)
            };
            writing.apply_light((self.applied().0..at.0).map_while(step));
        }
        self.applied() >= at
    }
}

impl Writing<'_> {
    fn apply_light(&mut self, steps: impl Iterator<Item = Arc<Step>>) {
        let (mut rows, mut bytes) = (0, 0);
        for step in steps.filter(|step| step.position > self.segments.applied()) {
            let changes = &step.entry.changes;
            if changes.tables().any(|table| self.follower.by_source.contains_key(&table)) {
                (rows, bytes) = (rows + changes.len(), bytes + changes.size());
            }
            rows += 1;
            if rows > LIGHT_ROWS || bytes > LIGHT_BYTES {
                return;
            }
            self.apply(&step);
        }
    }

    /// Applies the next entry. One that has been applied is passed over.
    pub fn apply(&mut self, step: &Step) {
        let Step { position, entry, state } = step;
        if *position <= self.segments.applied() {
            return;
        }
        assert_eq!(*position, self.segments.applied().next(), "the stream skipped an entry");
        if !Arc::ptr_eq(&self.follower.state, state) {
            let old = std::mem::replace(&mut self.follower.state, state.clone());
            self.follow_state(&old, step);
        }
        let Segments { spare_bytes, overdraft_bytes, .. } = self.segments;
        let spare_bytes = spare_bytes.load(Relaxed).max(overdraft_bytes.load(Relaxed));
        let spare_bytes = spare_bytes.max(LIGHT_BYTES * 4);
        let by_source = std::mem::take(&mut self.follower.by_source);
        let changes = self.segments.changes.load();
        let mut edits = Edits::new(*position, &changes.latest);
        for rows in entry.changes.by_table(&state.catalog, |table| by_source.contains_key(&table)) {
            let indexes = &by_source[&rows.table.id];
            for index in indexes {
                match entry.changes.size() * indexes.len() <= spare_bytes {
                    true => self.patch(index, rows, &mut edits),
                    false => index.segments.iter().for_each(|segment| self.drop_segment(segment)),
                }
            }
        }
        edits.finish();
        self.follower.by_source = by_source;
        self.segments.applied.store(position.0, Release);
    }

    fn follow_state(&mut self, old: &ClusterState, Step { position, entry, state }: &Step) {
        let loaded = |command: &Command| match command {
            Command::Absorb(absorption) => old.loads().find(|(id, _)| *id == absorption.id),
            _ => None,
        };
        let loaded =
            Vec::from_iter(entry.commands.iter().filter_map(loaded).map(|(_, table)| table));
        let has_split = old.placement.shard_count() != state.placement.shard_count()
            && !Bug::KeepSegmentOverSplit.is_planted();
        if old.catalog.version() == state.catalog.version()
            && old.unverified_tables == state.unverified_tables
            && loaded.is_empty()
            && !has_split
        {
            return;
        }
        self.keep_indexes(|id, index| {
            let source = |it: &Arc<Grouping>| {
                it.is_of(state.catalog.index(id)?, &state.catalog).then_some(it.source)
            };
            let layout = layout_to_hold(index.grouping.as_ref().map_or(Some(id), source)?, state)?;
            let is_same =
                layout.index == index.layout.index && layout.columns == index.layout.columns;
            (is_same && !has_split && !loaded.contains(&layout.source)).then(|| {
                match layout == index.layout {
                    true => index.clone(),
                    false => Arc::new(Index {
                        layout,
                        grouping: index.grouping.clone(),
                        since: *position,
                        segments: index.segments.clone(),
                    }),
                }
            })
        });
    }

    fn patch<'i>(&mut self, index: &'i Index, rows: ChangedRows, edits: &mut Edits<'i>) {
        let digests = index.layout.shard_column.map(|column| rows.digests(column));
        let is_followed = |&row: &usize| {
            digests.is_none_or(|it| index.segment(it[row]).is_followed.load(Relaxed))
        };
        for change in rows.changes(rows.numbers().filter(is_followed)) {
            let sides =
                [&change.before, &change.after].map(|it| it.as_ref().map(|row| row.as_bytes()));
            let push = |key: &[u8], value: Option<&[u8]>| edits.push(index, key, value);
            if !index.edits(sides, &mut self.follower.entries, push) {
                return index.segments.iter().for_each(|segment| self.drop_segment(segment));
            }
        }
    }

    /// Replaces each index of the directory by what `keep` makes of it. If that is nothing, its segments are dropped.
    pub fn keep_indexes(&mut self, keep: impl Fn(IndexId, &Arc<Index>) -> Option<Arc<Index>>) {
        let mut directory = Directory::default();
        for (&id, index) in &**self.segments.directory.load() {
            match keep(id, index) {
                Some(kept) => _ = directory.insert(id, kept),
                None => index.segments.iter().for_each(|segment| self.drop_segment(segment)),
            }
        }
        self.publish(directory);
    }

    /// Adds to the directory those of some indexes that can be held, with no segment resident.
    pub fn add_indexes(&mut self, ids: impl IntoIterator<Item = IndexId>) {
        let (state, since) = (&self.follower.state, self.segments.applied());
        let count = state.placement.shard_count();
        let to_hold = |id| {
            let grouping = Grouping::of(state.catalog.index(id)?, &state.catalog).map(Arc::new);
            Some((
                id,
                layout_to_hold(grouping.as_ref().map_or(id, |it| it.source), state)?,
                grouping,
            ))
        };
        let mut added = ids.into_iter().filter_map(to_hold).peekable();
        if count > 0 && added.peek().is_some() {
            let mut directory = Directory::clone(&self.segments.directory.load());
            for (id, layout, grouping) in added {
                let segments: Arc<[_]> = (0..count).map(|_| Segment::default()).collect();
                // The lookup that asked for it was counted for no shard.
                segments[0].uses.store(1, Relaxed);
                directory.entry(id).or_insert(Arc::new(Index {
                    layout,
                    grouping,
                    since,
                    segments,
                }));
            }
            self.publish(directory);
        }
    }

    fn publish(&mut self, directory: Directory) {
        self.follower.by_source.clear();
        for index in directory.values() {
            self.follower.by_source.entry(index.layout.source).or_default().push(index.clone());
        }
        self.segments.directory.store(Arc::new(directory));
    }

    pub fn drop_segment(&mut self, segment: &Segment) {
        if !segment.is_followed.swap(false, Relaxed) {
            return;
        }
        let state = std::mem::take(&mut *segment.state.write());
        if let State::Resident(held) = &state {
            if !Bug::TrustDroppedSegment.is_planted() {
                self.segments.resident_since[held.number as usize].store(u64::MAX, Release);
            }
            self.follower.free_numbers.push_back((held.number, self.segments.applied()));
        }
        self.follower.dropped.push(state);
    }

    /// Begins to gather the edits of a segment that is absent. It is to be copied at the position that this gives, or as its stamps say.
    pub fn begin_load(&mut self, id: IndexId, shard: ShardId) -> Option<Load> {
        let index = self.segments.directory.load().get(&id)?.clone();
        let segment = index.segments.get(usize::from(shard.0))?;
        (!segment.is_followed.swap(true, Relaxed)).then_some(())?;
        self.follower.loads += 1;
        let (ticket, at) = (self.follower.loads, self.segments.applied());
        let gathered = Gathered { ticket, ..Gathered::default() };
        *segment.state.write() = State::Loading(Box::new(gathered));
        let (stamps, spare_bytes) = (Stamps::default(), self.segments.spare_bytes.clone());
        Some(Load { id, index, shard, ticket, at, stamps, spare_bytes })
    }

    /// Makes a segment resident, given its `lists` with all the edits that `load` has taken, unless that has been given up or is ahead.
    pub fn install(&mut self, load: &Load, mut lists: Lists) -> bool {
        let (applied, numbers) = (self.segments.applied(), &self.segments.resident_since);
        if load.stamps.last() > applied && !Bug::InstallCopyEarly.is_planted()
            || load.replay(&mut lists).is_none()
            || numbers.count() == MAX_SEGMENTS && self.follower.free_numbers.is_empty()
        {
            self.follower.dropped.push(State::Resident(Box::new(Held::new(lists, 0, applied))));
            return false;
        }
        // What was read under a number must be older than the next segment to have it.
        let free = self.follower.free_numbers.pop_front_if(|(_, last)| *last < applied);
        let number =
            free.map_or_else(|| numbers.push(AtomicU64::new(u64::MAX)), |(it, _)| it as usize);
        numbers[number].store(applied.0, Release);
        *load.segment().state.write() =
            State::Resident(Box::new(Held::new(lists, number as u32, applied)));
        true
    }

    pub fn give_up(&mut self, load: &Load) {
        if load.gathered(|_| ()).is_some() {
            self.drop_segment(load.segment());
        }
    }

    /// Records changes in new `sets` from now on. The table that they replace is kept, and the one before it is not.
    pub fn replace_table(&mut self, sets: Sets) -> Arc<Changes> {
        let (latest, earlier) = (
            Table::new(sets, self.segments.applied()),
            self.segments.changes.load().latest.clone(),
        );
        self.segments.changes.swap(Arc::new(Changes { latest, earlier: Some(earlier) }))
    }

    pub fn forget_earlier_table(&mut self) -> Arc<Changes> {
        let latest = self.segments.changes.load().latest.clone();
        self.segments.changes.swap(Arc::new(Changes { latest, earlier: None }))
    }
}

/// A segment whose edits are being gathered.
pub struct Load {
    pub id: IndexId,
    pub index: Arc<Index>,
    pub shard: ShardId,
    ticket: u64,
    /// They are those after this.
    pub at: Position,
    /// Which of them its copy has already.
    pub stamps: Stamps,
    /// What all segments may still grow by.
    pub spare_bytes: Arc<AtomicUsize>,
}

impl Load {
    pub fn segment(&self) -> &Segment {
        &self.index.segments[usize::from(self.shard.0)]
    }

    /// Does something with them, unless the segment has been dropped meanwhile.
    pub fn gathered<T>(&self, work: impl FnOnce(&mut Gathered) -> T) -> Option<T> {
        match &mut *self.segment().state.write() {
            State::Loading(gathered) if gathered.ticket == self.ticket => Some(work(gathered)),
            _ => None,
        }
    }

    /// Moves them into `lists`, which have been copied whole, and says how many there were.
    pub fn replay(&self, lists: &mut Lists) -> Option<usize> {
        let (edits, positions) =
            self.gathered(|it| (std::mem::take(&mut it.edits), std::mem::take(&mut it.positions)))?;
        for (write, position) in edits.iter().zip(positions) {
            let (key, value) = key_and_value(write);
            let (name, rest) = parts(key);
            if !self.stamps.cover(name, position) || Bug::ReplayCopiedEdits.is_planted() {
                let value = self.index.value_after(lists, (name, rest), value);
                lists.edit(name, rest, value.as_deref());
            }
        }
        Some(edits.len())
    }
}

/// How an index is stored, if every replica that is whole has the same entries of it, and those follow from the stream's changes.
fn layout_to_hold(id: IndexId, state: &ClusterState) -> Option<Layout> {
    let index = state.catalog.index(id).filter(|index| state.catalog.is_on_disk(index))?;
    let layout = Layout::of(index, state);
    let is_sure =
        !state.is_backfilling(layout.index) && !state.unverified_tables.contains(&layout.source);
    (is_sure && !layout.can_fail()).then_some(layout)
}
