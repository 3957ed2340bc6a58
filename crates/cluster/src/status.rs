//! The cluster's health, in words that an operator can act on.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_net::Address;
use weir_types::{Position, ShardId};

use crate::report::Reports;
use crate::roll::heard_by_introduced;
use crate::{ClusterState, Connectivity, Member, Placement, Replica, Report, WorkerId};

/// What `weir status` shows of the workers and shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Every member is up, caught up, in touch with the others and able to write to its disk, and every
    /// shard is fully replicated: each replica has every index, and could come back from its disk.
    pub healthy: bool,
    /// Why the cluster is not healthy.
    pub problems: Vec<String>,
    /// The cluster's id, once it has been created.
    pub cluster: Option<u64>,
    /// The format that it has been raised to. No node can run a build from before that.
    pub format: u32,
    /// The last committed position.
    pub position: Position,
    /// How many shards have been placed.
    pub shards: usize,
    /// How many shards have a replica on its way to another worker.
    pub moving_shards: usize,
    /// How many of the wanted replicas are up and durable.
    pub replicas: usize,
    /// How many replicas there should be, of all shards.
    pub replicas_wanted: usize,
    /// The members.
    pub workers: Vec<WorkerStatus>,
    /// What an earlier release has left wrong, or a log that went back has lost, or may have. It is no reason to put off a restart.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub warnings: Vec<String>,
    /// Why some followed tables cannot be read, or are not current. No node is at fault, so `healthy` does not count these.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub subscription_problems: Vec<String>,
}

/// One member, as the leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// Where its peers reach it.
    pub address: Address,
    /// Its zone.
    pub zone: String,
    /// Whether it is reporting and keeping up with the log.
    pub up: bool,
    /// Whether its shards are to move elsewhere. It may be stopped once it has none.
    pub draining: bool,
    /// Whether its disk has only its reserve left, or not even that.
    pub disk_full: bool,
    /// Whether a flush of its store does not end.
    pub disk_stalled: bool,
    /// Whether its store is damaged or out of date, and has yet to be replaced.
    pub unsound: bool,
    /// How many of its shards still lack the older rows of an index.
    pub indexing: usize,
    /// Whether it reaches the voters, but few other workers or none.
    pub cut_off: bool,
    /// A worker that is up and does not answer it, unless one of the two is cut off.
    pub cannot_reach: Option<Address>,
    /// The last position that it said it had applied.
    pub applied: Position,
    /// The last position that it said was durable.
    pub durable: Position,
    /// How many shards it serves.
    pub serving: usize,
    /// How many shards it is copying.
    pub copying: usize,
    /// Whether an operator has said that its disk is gone for good.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub forgotten: bool,
}

impl WorkerStatus {
    /// What it has said is wrong with its machine or its network.
    fn faults(&self) -> impl Iterator<Item = String> {
        let faults = [
            self.disk_full.then(|| "has a full disk".to_owned()),
            (self.disk_stalled && !self.disk_full).then(|| "has a stalled disk".to_owned()),
            self.unsound.then(|| "has a damaged or outdated store".to_owned()),
            (self.indexing > 0).then(|| format!("lacks an index of {} shards", self.indexing)),
            self.cut_off.then(|| "is cut off from the other workers".to_owned()),
            self.cannot_reach.as_ref().map(|peer| format!("cannot reach worker {peer}")),
        ];
        faults.into_iter().flatten().map(|fault| format!("worker {} {fault}", self.address))
    }
}

impl Status {
    /// How the problem of a view whose reads are refused or time out begins.
    const FAILING_READS: &str = "reads keep failing for the view";

    /// Whether that is among its problems. A leader of release 0.3 has no other way to say so.
    pub fn has_failing_reads(&self) -> bool {
        self.problems.iter().any(|it| it.starts_with(Self::FAILING_READS))
    }

    /// Records something that is wrong.
    pub fn add_problem(&mut self, problem: impl Into<String>) {
        self.healthy = false;
        self.problems.push(problem.into());
    }

    /// A worker that has not applied `expected` is behind. The log may be gone up to `cut`.
    pub(crate) fn new(
        state: &ClusterState,
        reports: &Reports,
        position: Position,
        expected: Position,
        cut: Position,
        now: Duration,
    ) -> Self {
        let placement = &*state.placement;
        let moving = placement.shards().filter(|(_, all)| all.iter().any(|r| r.leaving));
        let mut status = Self {
            healthy: true,
            problems: Vec::new(),
            cluster: state.id,
            format: state.format.0,
            position,
            shards: placement.shards().count(),
            moving_shards: moving.count(),
            replicas: 0,
            replicas_wanted: 0,
            workers: workers(placement, reports, now),
            warnings: state.catalog.warnings(),
            subscription_problems: Vec::new(),
        };
        status.warnings.extend(reports.with_stores_set_aside().map(|worker| {
            format!(
                "acknowledged writes may be lost: the log has gone on without entries that worker \
                 {worker} keeps in `parted-at-*`; recover them, or move that out of its folder"
            )
        }));
        status.warnings.extend(state.lacking_defaults());
        status.warnings.extend(crate::arrivals::refusals(state, reports, now));
        status.problems.extend(state.verification_left());
        if state.id.is_none() {
            status.add_problem("the cluster has not been created: run `weir init`");
        } else if !placement.is_placed() {
            let (up, wanted) = (placement.up_workers().len(), placement.initial_workers);
            status.add_problem(format!("waiting for workers: {up} of {wanted} are up"));
        }
        status.problems.extend(status.workers.iter().flat_map(WorkerStatus::faults));
        status.healthy = status.problems.is_empty();
        status.check_workers(placement, reports, expected, now);
        status.check_shards(placement, reports, cut, now);
        for Member { address, .. } in placement.workers.values() {
            let reader = reports.recent(address, now).and_then(|report| report.failing_reader);
            if let Some((view, _)) = reader.and_then(|reader| state.catalog.reader(reader)) {
                status.add_problem(format!(
                    "{} {} at worker {address}",
                    Self::FAILING_READS,
                    view.name
                ));
            }
        }
        let is_awaited = |it: &&Member| {
            it.is_introduced()
                || (placement.is_in_doubt()
                    && !it.draining
                    && reports.recent(&it.address, now).is_none())
        };
        if heard_by_introduced(placement, reports, now).next().is_none()
            && placement.up_workers().iter().any(|up| !placement.workers[up].is_introduced())
            && let Some(member) = placement.workers.values().find(is_awaited)
        {
            status.add_problem(format!(
                "changes of the schema wait for a worker that may be serving without the log, \
                 such as {}: start it, if need be with an empty folder",
                member.address
            ));
        }
        state.problem_with_news(reports, now).into_iter().for_each(|it| status.add_problem(it));
        let is_warming =
            |it: &&Member| reports.recent(&it.address, now).is_some_and(|it| it.warming);
        for Member { address, .. } in placement.workers.values().filter(is_warming) {
            status.add_problem(format!(
                "worker {address} has just started, and is warming its cache"
            ));
        }
        status
    }

    fn check_workers(
        &mut self,
        placement: &Placement,
        reports: &Reports,
        expected: Position,
        now: Duration,
    ) {
        for (&worker, member) in &placement.workers {
            let address = &member.address;
            match reports.recent(address, now).map(|report| (report, report.progress.applied)) {
                // It is a member only in case its sessions come back.
                None if member.draining
                    && reports.had_sessions(address)
                    && placement.shards_of(worker).next().is_none() => {}
                None if member.is_forgotten => {
                    self.add_problem(format!(
                        "worker {address} is forgotten, and has yet to be replaced"
                    ));
                }
                None => {
                    let seconds = reports.silence(address, now).as_secs();
                    self.add_problem(format!("worker {address} has not reported for {seconds} s"));
                }
                Some((report, applied)) if !keeps_up(member, report) || applied < expected => {
                    let behind = self.position.0.saturating_sub(applied.0);
                    self.add_problem(format!(
                        "worker {address} is catching up, {behind} entries behind"
                    ));
                }
                // An operator may stop the others as soon as all is healthy, and then nobody could introduce it.
                Some(_) if !member.is_introduced() => self.add_problem(format!(
                    "worker {address} changes no schema until another has heard that it is here"
                )),
                Some(_) => {}
            }
        }
    }

    fn check_shards(
        &mut self,
        placement: &Placement,
        reports: &Reports,
        cut: Position,
        now: Duration,
    ) {
        let wanted = placement.replication();
        let mut by_copies: BTreeMap<usize, usize> = BTreeMap::new();
        for (shard, replicas) in placement.shards() {
            let sound = replicas.iter().filter(|replica| {
                let member = &placement.workers[&replica.worker];
                replica.serving
                    && reports.recent(&member.address, now).is_some_and(|report| {
                        keeps_up(member, report)
                            && report.can_stand_in((shard, placement.shard_count()), replica, cut)
                    })
            });
            *by_copies.entry(sound.count()).or_default() += 1;
        }
        let is_short = |&(shard, replicas): &(ShardId, &[Replica])| {
            let lacks = |it: &&Replica| {
                let progress = reports.last(placement.address(it.worker));
                progress.is_some_and(|it| it.lacking.binary_search(&shard).is_ok())
            };
            replicas.iter().filter(lacks).count() * 2 >= replicas.len()
        };
        if let Some((shard, _)) = placement.shards().find(is_short) {
            self.add_problem(format!(
                "the voters keep the whole log while most replicas of shard {shard} lack rows"
            ));
        }
        self.replicas_wanted = self.shards * wanted;
        self.replicas = by_copies.iter().map(|(&copies, shards)| copies.min(wanted) * shards).sum();
        for (copies, shards) in by_copies.range(..wanted) {
            self.add_problem(format!("{shards} shards have {copies} of their {wanted} replicas"));
        }
        if placement.shards().any(|(_, replicas)| replicas.iter().any(|it| it.leaving)) {
            let cramped = reports.cramped(placement, now).map(|it| &placement.workers[&it]);
            for Member { address, .. } in cramped.filter(|member| !member.disk_full) {
                self.add_problem(format!("worker {address} has too little room for more shards"));
            }
        }
    }
}

/// A worker that is cut off is down for that alone, which is a problem of its own.
fn keeps_up(member: &Member, report: &Report) -> bool {
    member.up || report.connectivity == Connectivity::CutOff
}

fn workers(placement: &Placement, reports: &Reports, now: Duration) -> Vec<WorkerStatus> {
    let mut counts: BTreeMap<(WorkerId, bool), usize> = BTreeMap::new();
    for replica in placement.shards().flat_map(|(_, replicas)| replicas) {
        *counts.entry((replica.worker, replica.serving)).or_default() += 1;
    }
    let count = |worker, serving| counts.get(&(worker, serving)).copied().unwrap_or(0);
    let connectivity = |address| reports.recent(address, now).map(|report| &report.connectivity);
    let statuses = placement.workers.iter().map(|(&worker, member)| {
        let (progress, recent) =
            (reports.last(&member.address), reports.recent(&member.address, now));
        // A peer that is silent or cut off is a problem of its own, and not of those that miss it.
        let cannot_reach = match connectivity(&member.address) {
            Some(Connectivity::Lost(peer))
                if connectivity(peer).is_some_and(|theirs| *theirs != Connectivity::CutOff) =>
            {
                Some(peer.clone())
            }
            _ => None,
        };
        WorkerStatus {
            address: member.address.clone(),
            zone: member.zone.clone(),
            up: member.up,
            draining: member.draining,
            disk_full: recent.is_some_and(|report| report.room.is_full()),
            disk_stalled: recent.is_some_and(|report| report.disk_stalled),
            unsound: recent.is_some_and(|report| report.progress.unsound),
            indexing: recent.map_or(0, |report| report.progress.lacking.len()),
            cut_off: connectivity(&member.address) == Some(&Connectivity::CutOff),
            cannot_reach,
            applied: progress.map_or(Position(0), |progress| progress.applied),
            durable: progress.map_or(Position(0), |progress| progress.durable),
            serving: count(worker, true),
            copying: count(worker, false),
            forgotten: member.is_forgotten,
        }
    });
    statuses.collect()
}
