//! All that the workers have seen, checked against what the log promises.

use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, sync::Arc, time::Duration};

use weir_cluster::{ClusterState, CommitRequestId};
use weir_log::{MarkFiles, Refusal, Step};
use weir_types::{PackedRow, Position, Value};

use crate::cluster::name;

#[derive(Default)]
pub struct Record {
    /// The one stream, from position 1.
    steps: Vec<Arc<Step>>,
    applied: BTreeMap<CommitRequestId, Position>,
    /// Each version of each counter.
    rows: BTreeMap<(i64, Position), PackedRow>,
    verdicts: Vec<(CommitRequestId, Result<Position, Refusal>)>,
    /// When a position was first acknowledged or received anywhere. Both ascend.
    seen: Vec<(Duration, Position)>,
    /// What each worker would find on its disk.
    pub saved: BTreeMap<String, (Position, i64, ClusterState)>,
    /// The marks of the workers that have ever been stopped. Any other disk passes for the original, whatever is put on it.
    pub marks: BTreeMap<String, MarkFiles>,
    /// A worker that has been told to stop, until it has.
    pub stopping: Option<String>,
    /// While this is set, the workers' streams are halted. They still get verdicts.
    pub are_halted: bool,
    pub writers: BTreeSet<String>,
    /// A worker whose troubles are not counted.
    pub excused: Option<String>,
    /// What each write adds to its row.
    pub padding: Option<Value>,
    /// The position that no worker's views get beyond.
    pub views_stuck_at: Option<Position>,
    /// If this is set, only that worker's views are stuck.
    pub only_stuck: Option<String>,
    /// A worker that also makes bulk writes, of a row of their own.
    pub bulk_writer: Option<String>,
    /// Whether strict reads follow each other closely.
    pub reads_strictly_often: bool,
    /// Whether each worker is asked about the latest position that any has, as a home is.
    pub are_homes: bool,
    pub strict_reads: usize,
    /// For each strict read, how many verdicts had been given when it began, and its position.
    pub checks: Vec<(usize, Position)>,
    pub acknowledged: usize,
    pub conflicts: usize,
    pub in_doubt: usize,
    pub unproved: usize,
    pub gaps: usize,
    pub longest_write: Duration,
    pub oldest_proof: Duration,
    /// The least by which the time that a fresh read must go by has been after that of its worker's head.
    pub least_lead_micros: Option<i64>,
}

pub fn now() -> Duration {
    turmoil::sim_elapsed().unwrap()
}

impl Record {
    pub fn start_measuring(&mut self) {
        (self.unproved, self.longest_write, self.oldest_proof) = Default::default();
        self.least_lead_micros = None;
    }

    pub fn counts(&self, worker: &str) -> bool {
        self.excused.as_deref() != Some(worker)
    }

    pub fn state(&self) -> Arc<ClusterState> {
        self.steps.last().unwrap().state.clone()
    }

    /// A worker with children.
    pub fn relay(&self) -> String {
        let placement = &self.state().placement;
        let last = *placement.up_workers().last().unwrap();
        name(placement.address(placement.parent(last).expect("the tree has two levels")))
    }

    pub fn received(&self) -> Position {
        Position(self.steps.len() as u64)
    }

    pub fn receive(&mut self, step: &Arc<Step>) {
        self.see(step.position);
        if step.position <= self.received() {
            let first = &self.steps[step.position.0 as usize - 1];
            assert_eq!(step.entry, first.entry, "two entries at {}", step.position);
            return;
        }
        assert_eq!(step.position, self.received().next());
        assert!(self.steps.last().is_none_or(|last| last.entry.time <= step.entry.time));
        for &id in &step.entry.ids {
            assert_eq!(self.applied.insert(id, step.position), None, "{id:?} was applied twice");
        }
        for change in step.entry.changes.iter() {
            let after = change.after.clone().unwrap();
            let counter = crate::worker::column(&after, 0);
            assert_eq!(change.before, self.row(counter, step.position), "an update was lost");
            self.rows.insert((counter, step.position), after);
        }
        self.steps.push(step.clone());
    }

    pub fn restart_at(&mut self, step: &Step) {
        let first = &self.steps[step.position.0 as usize - 1];
        assert_eq!((&step.state, step.entry.time), (&first.state, first.entry.time));
        self.gaps += 1;
    }

    pub fn row(&self, counter: i64, at: Position) -> Option<PackedRow> {
        self.rows
            .range((counter, Position(0))..=(counter, at))
            .next_back()
            .map(|(_, row)| row.clone())
    }

    pub fn verdict(&mut self, id: CommitRequestId, verdict: Result<Position, Refusal>) {
        match verdict {
            Ok(position) => {
                self.acknowledged += 1;
                self.see(position);
            }
            Err(Refusal::Conflict { .. }) => self.conflicts += 1,
            Err(_) => self.in_doubt += 1,
        }
        self.verdicts.push((id, verdict));
    }

    fn see(&mut self, position: Position) {
        if position > self.highest_seen() {
            self.seen.push((now(), position));
        }
    }

    pub fn highest_seen(&self) -> Position {
        self.seen_before(Duration::MAX)
    }

    pub fn seen_before(&self, time: Duration) -> Position {
        let earlier = &self.seen[..self.seen.partition_point(|(at, _)| *at < time)];
        earlier.last().map_or(Position(0), |(_, position)| *position)
    }

    pub fn verdict_count(&self) -> usize {
        self.verdicts.len()
    }

    /// Of the writes that committed with an unknown outcome, whether every later strict read saw each.
    pub fn unknown_commits_seen(&self) -> Vec<bool> {
        let unknown = self.verdicts.iter().enumerate().filter(|it| it.1.1 == Err(Refusal::Unknown));
        let commits = unknown.filter_map(|(nth, (id, _))| Some((nth, *self.applied.get(id)?)));
        let is_seen =
            |(nth, at)| self.checks.iter().all(|&(after, read)| after <= nth || read >= at);
        commits.map(is_seen).collect()
    }

    pub fn check_verdicts(&self) {
        for (id, verdict) in &self.verdicts {
            let applied = self.applied.get(id).copied();
            match verdict {
                Ok(position) if *position > self.received() => assert_eq!(applied, None),
                Ok(position) => assert_eq!(applied, Some(*position), "{id:?} was acknowledged"),
                Err(Refusal::Unknown) => {}
                Err(refusal) => assert_eq!(applied, None, "{id:?} was refused: {refusal:?}"),
            }
        }
    }
}

impl fmt::Debug for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            acknowledged, conflicts, in_doubt, unproved, longest_write, oldest_proof, ..
        } = self;
        write!(
            f,
            "{} entries, {acknowledged} acknowledged, {conflicts} conflicts, {in_doubt} in doubt, \
             {unproved} unproved, longest write {longest_write:?}, oldest proof {oldest_proof:?}",
            self.steps.len()
        )
    }
}
