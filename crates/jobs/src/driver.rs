//! Which jobs a worker is to be doing, as a function of the cluster's state alone.
//!
//! No job is handed over. When the state gives it to another worker, one stops and the other starts
//! from what the log says. If both run for a moment, the log refuses the loser's commit request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use weir_cluster::{ClusterState, Command, CommitRequestId, MigrationId, WorkerId};
use weir_log::Refusal;
use weir_net::Address;
use weir_txn::follow::{concurrent_change, cut_off};
use weir_txn::relation_locks::{LEASE, LockTable};
use weir_txn::schema::footprint;
use weir_types::{IndexId, Result, TableId};

use crate::Migrations;
use crate::verify::next_to_verify;

const RETRY_AFTER: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    /// Records the progress of a backfill.
    Watch(IndexId),
    /// Runs the statements of a migration that has had to wait.
    Run(MigrationId),
    /// Checks and publishes a migration that is backfilled.
    Conclude(MigrationId),
    /// Aborts a migration whose transaction is gone.
    Abandon(MigrationId),
    /// Aborts a load or a transaction's migration, if its worker stays down. That may only have fallen behind.
    GiveUp { id: MigrationId, is_load: bool },
    /// Takes from a request for locks, at this turn, what its transaction has given up.
    Correct(CommitRequestId, u64),
    /// Ends the locks of a transaction whose worker is down.
    Expire(CommitRequestId),
    /// Frees the indexes that overlapping changes each left to the other, and those that a learned read
    /// has replaced, in this catalog version.
    Sweep(u64),
    /// Compares the indexes of a table with its rows, rebuilds those that differ, and marks the constraints that are false.
    Verify(TableId),
    /// Binds again what an earlier release has bound.
    Rebind,
}

impl Migrations {
    pub(crate) async fn drive(self) {
        let mut running: BTreeMap<Job, tokio::task::JoinHandle<()>> = BTreeMap::new();
        let mut step = self.0.stream.head();
        loop {
            let (address, locks) = (self.0.endpoint.address(), self.0.gateway.lock_table());
            let placement = &step.state.placement;
            locks.observe(placement);
            self.0.due_split.observe(placement.is_due_to_split().then(|| placement.shard_count()));
            let mut jobs = jobs(&step.state, address, &self.0.held.lock());
            jobs.extend(lock_jobs(&step.state, address, locks));
            running.extract_if(.., |job, _| !jobs.contains(job)).for_each(|(_, task)| task.abort());
            for job in jobs {
                running.entry(job).or_insert_with(|| self.spawn(self.clone().persist(job)));
            }
            // While any migration runs every entry counts, because a hold can end without one.
            let state = step.state.clone();
            loop {
                tokio::select! {
                    biased;
                    next = self.0.stream.wait_for(step.position.next()) => step = next,
                    () = locks.until_strong_released() => break,
                }
                let is_idle = state.migrations.is_empty() && state.locks.all().is_empty();
                if !Arc::ptr_eq(&state, &step.state) || !is_idle {
                    break;
                }
            }
        }
    }

    /// Tries a job until it is done, or is no longer this worker's.
    async fn persist(self, job: Job) {
        loop {
            let outcome = match job {
                Job::Watch(index) => self.watch_backfill(index).await,
                Job::Run(id) => {
                    // A worker that is marked down may only have fallen behind, and hours of its copy are at stake.
                    if self.other_filler(id, &self.0.stream.head().state).is_some() {
                        sleep(LEASE).await;
                    }
                    self.run_waiting(id).await
                }
                Job::Conclude(id) => self.conclude(id).await,
                Job::Abandon(id) => self.submit(Command::Abort(id, concurrent_change())).await,
                Job::GiveUp { id, is_load } => {
                    sleep(LEASE).await;
                    let reason = if is_load { cut_off() } else { Refusal::lost_locks().into() };
                    self.submit(Command::Abort(id, reason)).await
                }
                Job::Correct(owner, _) => self.correct_locks(owner).await,
                Job::Expire(owner) => self.expire_locks(owner).await,
                Job::Sweep(_) => self.sweep().await,
                Job::Verify(table) => self.verify(table).await,
                Job::Rebind => self.rebind_outdated().await,
            };
            let error = match outcome {
                Ok(()) => return,
                Err(error) => error,
            };
            tracing::debug!(?job, %error, "a step of a migration will be tried again");
            sleep(RETRY_AFTER).await;
        }
    }

    /// The worker that is filling the tables of a migration, unless that is this one.
    pub(crate) fn other_filler(&self, id: MigrationId, state: &ClusterState) -> Option<WorkerId> {
        let me = state.placement.worker_at(self.0.endpoint.address());
        state.migrations.get(&id)?.migration.filler.filter(|&it| Some(it) != me)
    }

    async fn correct_locks(&self, owner: CommitRequestId) -> Result<()> {
        let (head, table) = (self.0.stream.head(), self.0.gateway.lock_table());
        match head.state.locks.of(owner).and_then(|request| table.correction(request)) {
            Some(command) => self.submit(command).await,
            None => Err(concurrent_change()),
        }
    }

    /// Locks that are not firm can be taken again, so writers need not wait for their worker's lease.
    async fn expire_locks(&self, owner: CommitRequestId) -> Result<()> {
        if self.0.stream.head().state.locks.of(owner).is_some_and(|request| request.is_explicit) {
            sleep(LEASE).await;
        }
        self.submit(Command::Unlock(owner)).await?;
        // The worker may post its request again before the driver has seen it gone, so only the driver ends this job.
        Err(concurrent_change())
    }

    async fn sweep(&self) -> Result<()> {
        let state = self.0.stream.head().state.clone();
        let (base, edits) = (state.catalog.version(), footprint::sweep(&state.catalog, &state));
        if edits.is_empty() {
            return Ok(());
        }
        self.submit(Command::Declare { base, edits, migration: None }).await
    }
}

/// The jobs of the worker at `address`, whose open transactions hold the migrations `held`.
fn jobs(state: &ClusterState, address: &Address, held: &[MigrationId]) -> BTreeSet<Job> {
    let placement = &state.placement;
    let mut jobs = BTreeSet::new();
    let Some(me) = placement.worker_at(address) else { return jobs };
    let leads = placement.up_workers().iter().min() == Some(&me);
    jobs.extend(leads.then(|| Job::Sweep(state.catalog.version())));
    jobs.extend(leads.then(|| next_to_verify(state)).flatten().map(Job::Verify));
    jobs.extend((leads && state.has_outdated_plans).then_some(Job::Rebind));
    for (&id, running) in &state.migrations {
        let unfinished = running.backfills.iter().filter(|(_, backfill)| leads && !backfill.done);
        jobs.extend(unfinished.map(|(&index, _)| Job::Watch(index)));
        jobs.extend(match &running.migration.holder {
            None if running.migration.waits.is_some() => {
                // Another worker would begin the copy again.
                let filler = running.migration.filler;
                let is_free = filler.is_none_or(|it| !placement.is_up(it));
                (filler == Some(me) || leads && is_free).then_some(Job::Run(id))
            }
            None => (leads && running.is_backfilled()).then_some(Job::Conclude(id)),
            Some(holder) if holder == address => (!held.contains(&id)).then_some(Job::Abandon(id)),
            Some(holder) => {
                let is_up =
                    placement.worker_at(holder).is_some_and(|worker| placement.is_up(worker));
                let is_load = running.migration.loads.is_some();
                // The notice of a wait is simply given again.
                let is_notice = running.migration.waits.is_some() && !is_load;
                let job = if is_notice { Job::Abandon(id) } else { Job::GiveUp { id, is_load } };
                (leads && !is_up).then_some(job)
            }
        });
    }
    jobs
}

/// The jobs of the worker at `address` that end strong locks. `table` has its own transactions.
fn lock_jobs(state: &ClusterState, address: &Address, table: &LockTable) -> Vec<Job> {
    let placement = &state.placement;
    let jobs = state.locks.all().iter().filter_map(|request| {
        if request.worker == *address {
            return table.correction(request).map(|_| Job::Correct(request.owner, request.turn));
        }
        let is_up = placement.worker_at(&request.worker).is_some_and(|it| placement.is_up(it));
        let leads = || placement.up_workers().iter().min().copied() == placement.worker_at(address);
        (!is_up && leads()).then_some(Job::Expire(request.owner))
    });
    jobs.collect()
}
