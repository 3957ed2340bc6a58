//! The most recent steps of the stream, in bounded memory.
//!
//! Steps leave from the old end, whoever may still want them, with one exception: they wait for the
//! [`Follower`]. When it falls a whole window behind, the window is full and takes no more.

use std::{collections::VecDeque, sync::Arc};

use openraft::EntryPayload;
use tokio::sync::watch;
use weir_cluster::{ClusterState, Entry, Stamp};
use weir_commit::Proposal;
use weir_types::Position;

use crate::encoded::Encoded;
use crate::log_copy::Extent;
use crate::protocol::{BATCH_BYTES, Fetched};
use crate::voter::types::{Checkpoint, RaftEntry, log_id};

/// An entry is held both as it came and decoded, which takes about this many times its encoding.
const EXPANSION: usize = 2;
/// For the place and the digests that its readers work out for each change.
const CHANGE_OVERHEAD_BYTES: usize = 24;
const STEP_OVERHEAD_BYTES: usize = 512;
/// The most changes that an outline keeps.
const OUTLINE_BYTES: usize = 16 << 10;

/// One position of the log.
#[derive(Debug)]
pub struct Step {
    /// Where it is.
    pub position: Position,
    /// What happened there. It has only its time in the step that a stream starts or restarts from,
    /// and may lack its changes in the oldest step that is held.
    pub entry: Entry,
    /// The state after the entry.
    pub state: Arc<ClusterState>,
}

impl Step {
    /// The window time advances in units of this many microseconds, so that most entries leave windows alone.
    pub const WINDOW_TICK: i64 = 10_000;

    /// The `now()` for which materialized windows are exact here.
    pub fn window_time(&self) -> i64 {
        self.entry.time - self.entry.time.rem_euclid(Self::WINDOW_TICK)
    }

    /// Names this step, and the history that leads to it.
    pub fn stamp(&self) -> Stamp {
        Stamp { term: self.state.lineage.term(), position: self.position }
    }

    /// The same step, but without its notifications and successions, or its changes unless those are few. It is for whoever may keep it
    /// long, as an open transaction does its snapshot.
    pub fn outline(self: &Arc<Self>) -> Arc<Step> {
        let Step {
            position,
            entry: Entry { time, commands, changes, hints, ids, notifications, successions },
            state,
        } = &**self;
        if hints.len() + changes.size() <= OUTLINE_BYTES
            && notifications.is_empty()
            && successions.is_empty()
        {
            return self.clone();
        }
        let (time, commands, ids) = (*time, commands.clone(), ids.clone());
        let entry = Entry { time, commands, ids, ..Entry::default() };
        Arc::new(Step { position: *position, entry, state: state.clone() })
    }
}

/// The steps that were asked for are no longer held.
#[derive(Debug, thiserror::Error)]
#[error("the stream no longer holds the entries up to position {}", restart.position)]
pub struct Gap {
    /// The oldest step after which it can go on.
    pub restart: Arc<Step>,
}

/// A step, with its entry as it came.
pub(super) struct Slot {
    pub step: Arc<Step>,
    pub encoded: Encoded,
}

impl Slot {
    fn bytes(&self) -> usize {
        let Entry { changes, successions, .. } = &self.step.entry;
        let changes = changes.len() * CHANGE_OVERHEAD_BYTES + size_of_val(&successions[..]);
        let state = self.step.state.bytes_added_by(&self.step.entry);
        self.encoded.size() * EXPANSION + changes + state + STEP_OVERHEAD_BYTES
    }

    fn is_large(&self) -> bool {
        self.encoded.size() > BATCH_BYTES
    }

    /// An entry of which a voter makes this step again, from the one `before`.
    fn raft_entry(&self, before: &Step) -> RaftEntry {
        let (Step { position, state, .. }, stamp) = (&*self.step, self.step.stamp());
        let payload = match stamp.term == before.stamp().term {
            true => EntryPayload::Normal(Proposal {
                voters: (state.voters != before.state.voters).then(|| state.voters.clone()),
                is_from_stream: true,
                ..Proposal::bare(*position, self.encoded.clone())
            }),
            false => EntryPayload::Blank,
        };
        RaftEntry { log_id: log_id(stamp), payload }
    }

    /// Lets go of its changes, and gives them.
    fn empty(&mut self) -> Slot {
        let outline = Slot { step: self.step.outline(), encoded: Encoded::default() };
        std::mem::replace(self, outline)
    }
}

struct Steps {
    /// Consecutive and never empty. The first only marks where the window starts.
    slots: VecDeque<Slot>,
    /// The size of all but the first.
    bytes: usize,
}

impl Steps {
    fn starting_at(position: Position, time: i64, state: Arc<ClusterState>) -> Self {
        let step = Arc::new(Step { position, entry: Entry { time, ..Entry::default() }, state });
        Self { slots: [Slot { step, encoded: Encoded::default() }].into(), bytes: 0 }
    }

    /// The newest step stays however large it is, or every reader but the follower would miss it.
    fn is_over(&self, max_bytes: usize) -> bool {
        self.bytes > max_bytes && self.slots.len() > 2
    }

    /// While the follower is at one large entry and another waits for it, a third is not fetched.
    fn has_room(&self, max_bytes: usize, followed_to: Position) -> bool {
        let waits = |slot: &Slot| slot.is_large() && slot.step.position > followed_to;
        !self.is_over(max_bytes)
            && (self.bytes <= max_bytes || !self.slots.back().is_some_and(waits))
    }

    fn head(&self) -> &Arc<Step> {
        &self.slots.back().expect("a window is never empty").step
    }

    fn at(&self, position: Position) -> Option<&Arc<Step>> {
        let index = position.0.checked_sub(self.slots[0].step.position.0)?;
        Some(&self.slots.get(index as usize)?.step)
    }

    /// One batch of the slots after `position`.
    fn after(&self, position: Position) -> Result<impl Iterator<Item = &Slot>, Gap> {
        let first = &self.slots[0].step;
        let gap = || Gap { restart: first.clone() };
        let skipped = position.0.checked_sub(first.position.0).ok_or_else(gap)? as usize + 1;
        let mut bytes = 0;
        Ok(self.slots.range(skipped.min(self.slots.len())..).take_while(move |slot| {
            let fits = bytes < BATCH_BYTES * EXPANSION;
            bytes += slot.bytes();
            fits
        }))
    }
}

pub(super) struct Window {
    steps: watch::Sender<Steps>,
    /// The last position handed to the follower.
    followed: watch::Sender<Position>,
    max_bytes: usize,
}

impl Window {
    pub fn new(position: Position, time: i64, state: Arc<ClusterState>, max_bytes: usize) -> Self {
        let steps = watch::Sender::new(Steps::starting_at(position, time, state));
        Self { steps, followed: watch::Sender::new(position), max_bytes }
    }

    pub fn head(&self) -> Arc<Step> {
        self.steps.borrow().head().clone()
    }

    pub fn at(&self, position: Position) -> Option<Arc<Step>> {
        self.steps.borrow().at(position).cloned()
    }

    pub fn first_where(&self, start: Position, test: impl Fn(&Step) -> bool) -> Option<Position> {
        let steps = self.steps.borrow();
        test(steps.head()).then_some(())?;
        let first = steps.slots.partition_point(|it| it.step.position < start || !test(&it.step));
        Some(steps.slots.get(first).map_or(steps.head(), |it| &it.step).position.max(start))
    }

    pub async fn wait_for(&self, position: Position) -> Arc<Step> {
        let mut steps = self.steps.subscribe();
        let steps = steps.wait_for(|steps| steps.head().position >= position).await;
        steps.expect("the window holds the sender").head().clone()
    }

    pub async fn after(&self, position: Position) -> Result<Vec<Arc<Step>>, Gap> {
        self.wait_for(position.next()).await;
        Ok(self.steps.borrow().after(position)?.map(|slot| slot.step.clone()).collect())
    }

    /// What to tell a child that has everything up to `after`, and what it then has.
    pub fn relay(&self, after: Stamp) -> (Fetched, Stamp) {
        let (steps, position) = (self.steps.borrow(), after.position);
        let is_other = position <= steps.head().position && !steps.head().state.lineage.has(after);
        let Some(slots) = steps.after(position).ok().filter(|_| !is_other) else {
            return (Fetched::Forgotten, after);
        };
        let mut last = after;
        let slots = slots.inspect(|slot| last = slot.step.stamp());
        let entries = slots.map(|slot| slot.encoded.clone()).collect();
        (Fetched::Entries { after, entries, head: steps.head().position }, last)
    }

    /// What it holds, from where there is a cluster.
    pub fn extent(&self) -> Option<Extent> {
        let steps = self.steps.borrow();
        let first =
            steps.slots.get(steps.slots.partition_point(|it| it.step.state.id.is_none()))?;
        let term_at = |position| steps.at(position).expect("it is held").stamp().term;
        Some(Extent::new(first.step.position, steps.head().position, term_at))
    }

    /// The earliest stamp that is followed by at most so many `bytes` of entries, from where there is a cluster.
    pub fn start_within(&self, mut bytes: usize) -> Option<Stamp> {
        let steps = self.steps.borrow();
        let mut start = None;
        for slot in steps.slots.iter().rev().take_while(|it| it.step.state.id.is_some()) {
            start = Some(slot.step.stamp());
            let Some(left) = bytes.checked_sub(slot.encoded.size()) else { break };
            bytes = left;
        }
        start
    }

    /// What the log adds up to at `stamp`, if that is held.
    pub fn checkpoint_at(&self, stamp: Stamp) -> Option<Checkpoint> {
        let step = self.at(stamp.position).filter(|step| step.stamp() == stamp)?;
        Checkpoint::of(stamp, step.entry.time, step.state.clone())
    }

    /// One batch of the entries that follow `after`, as a voter keeps them. There are none yet if that is past the head.
    /// `None` if they have left the window, or it has another history.
    pub fn entries_after(&self, after: Stamp) -> Option<Vec<RaftEntry>> {
        let steps = self.steps.borrow();
        if after.position > steps.head().position {
            return Some(Vec::new());
        }
        let mut before: &Step = steps.at(after.position).filter(|step| step.stamp() == after)?;
        let slots = steps.after(after.position).ok()?;
        Some(slots.map(|it| it.raft_entry(std::mem::replace(&mut before, &it.step))).collect())
    }

    /// Drops old steps until the window is within its bound, waiting for the follower if need be.
    pub async fn make_room(&self) {
        let mut followed = self.followed.subscribe();
        loop {
            let followed_to = *followed.borrow_and_update();
            let mut dropped = Vec::new();
            self.steps.send_if_modified(|steps| {
                while steps.is_over(self.max_bytes) && steps.slots[0].step.position < followed_to {
                    let oldest = steps.slots.pop_front();
                    steps.bytes -= steps.slots[0].bytes();
                    dropped.push((oldest, steps.slots[0].empty()));
                }
                false
            });
            drop(dropped);
            if self.steps.borrow().has_room(self.max_bytes, followed_to) {
                return;
            }
            let _ = followed.changed().await;
        }
    }

    /// Adds the slots that are new. They must follow some position that was once the head.
    pub fn extend(&self, mut slots: Vec<Slot>) {
        self.steps.send_modify(|steps| {
            slots.retain(|slot| slot.step.position > steps.head().position);
            steps.bytes += slots.iter().map(Slot::bytes).sum::<usize>();
            steps.slots.extend(slots);
        });
    }

    /// Jumps forward, over entries that no one has any more.
    pub fn restart(&self, position: Position, time: i64, state: Arc<ClusterState>) {
        self.steps.send_modify(|steps| {
            if position > steps.head().position {
                *steps = Steps::starting_at(position, time, state);
            }
        });
    }
}

/// The one reader that the stream waits for. Dropping it lets the stream run free.
pub struct Follower(pub(super) Arc<Window>);

impl Follower {
    /// The next steps, at least one. Safe to cancel.
    ///
    /// There is a gap only when the voters themselves have dropped the entries. The next call then
    /// goes on after [`Gap::restart`].
    pub async fn next(&mut self) -> Result<Vec<Arc<Step>>, Gap> {
        let position = *self.0.followed.borrow();
        let steps = self.0.after(position).await;
        self.0.followed.send_replace(match &steps {
            Ok(steps) => steps.last().map_or(position, |step| step.position),
            Err(gap) => gap.restart.position,
        });
        steps
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.0.followed.send_replace(Position(u64::MAX));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use weir_cluster::Command;
    use weir_plan::{Edit, RoleId};
    use weir_types::{Change, PackedRow, TableId};

    use super::*;

    #[tokio::test]
    async fn the_states_that_steps_keep_count_toward_the_bound() {
        let window = Arc::new(Window::new(Position(0), 0, Arc::default(), 1 << 20));
        drop(Follower(window.clone()));
        let edits = vec![Edit::RemoveRole(RoleId(20_000))];
        let commands = vec![Command::Declare { base: 0, edits, migration: None }];
        let entry = Entry { commands, ..Entry::default() };
        for position in (1..=200).map(Position) {
            let step = Arc::new(Step { position, entry: entry.clone(), state: Arc::default() });
            window.extend(vec![Slot { step, encoded: Encoded::of(&entry) }]);
            window.make_room().await;
        }
        assert!(window.at(Position(100)).is_none() && window.at(Position(150)).is_some());
    }

    #[tokio::test]
    async fn at_most_two_large_entries_are_held() {
        let window = Arc::new(Window::new(Position(0), 0, Arc::default(), 1 << 20));
        let mut follower = Follower(window.clone());
        let after = Some(PackedRow::from_bytes(vec![0; 2 * BATCH_BYTES]));
        let changes = [Change { table: TableId(1), before: None, after }].into_iter().collect();
        let entry = Entry { changes, ..Entry::default() };
        let add = |position| {
            let step = Arc::new(Step { position, entry: entry.clone(), state: Arc::default() });
            window.extend(vec![Slot { step, encoded: Encoded::of(&entry) }]);
        };
        add(Position(1));
        let (snapshot, applying) =
            (window.head().outline(), follower.next().await.unwrap().remove(0));
        assert!(snapshot.entry.changes.is_empty() && applying.entry.changes.len() == 1);
        assert!(window.make_room().now_or_never().is_some());
        add(Position(2));
        assert!(window.make_room().now_or_never().is_none(), "a third must wait");
        assert_eq!(Arc::strong_count(&applying), 1, "only the follower has the first");
        follower.next().await.unwrap();
        assert!(window.make_room().now_or_never().is_some());
    }
}
