//! What goes up the tree: requests for proofs with reports aboard, and commit requests.
//!
//! The periodic request for a proof doubles as the failure detector. The *parent* is whoever last
//! answered one with a proof; entries are fetched from it and commit requests sent to it. So a node is
//! left only once a better one is found, and a hiccup abandons no long transfer.

use std::{sync::Arc, time::Duration};

use futures::future::join;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, sleep_until};
use weir_cluster::Report;
use weir_net::{Address, CallError};

use super::quorum::Quorum;
use super::{IN_TOUCH, Shared};
use crate::freshness::{Moment, Proof};
use crate::pace;
use crate::protocol::{Beat, Confirm, Confirmed, HOLD, SUBMIT_TIMEOUT, Submit, Ticket};

/// Periodic requests, and a worker's own reports, are at least this far apart.
const MIN_INTERVAL: Duration = Duration::from_millis(50);
/// How long, for each level below it, a relay holds its next request back. Its children's reports then
/// go up in the same round of proofs, and do not grow a round older at every level.
const GATHERING: Duration = Duration::from_millis(12);
/// A proof costs several reads' time. So one that is demanded lets the tasks that are ready go first, at most so many
/// times, for as long as more of them demand it, and until so many have.
const GATHERING_ROUNDS: usize = 4;
const ENOUGH_DEMANDS: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(15);
/// Commit requests pause that long again for every so many of their bytes.
const RETRY_BYTES: usize = 4 << 20;

/// Bounds on the time allowed for a reply to travel, on top of [`HOLD`].
const MIN_SLACK: Duration = Duration::from_millis(100);
const MAX_SLACK: Duration = Duration::from_secs(2);

/// A live parent is left when proofs have stopped for this long. An election takes less, so it
/// does not send the whole tree to the voters.
pub(super) const STARVING: Duration = Duration::from_millis(650);

/// With this many calls awaiting verdicts, further commit requests gather into a batch.
const SUBMITS_IN_FLIGHT: usize = 8;
/// They gather for this long at most. An entry's verdicts end several calls together, so waiting for
/// one to end would add most of a commit at each level of the tree.
const SUBMIT_DELAY: Duration = Duration::from_millis(1);
/// Unless there are this many calls more, and the log is overloaded.
const SPARE_SUBMITS: usize = 24;

impl Shared {
    fn warn_of_early_move(&self) {
        let (address, head) = (self.endpoint.address(), self.window.head());
        if address.has_moved()
            && head.state.placement.is_placed()
            && !head.state.lets_workers_move()
        {
            let first = address.id();
            tracing::warn!("this worker takes no part until the format is 4, except at {first}");
        }
    }

    pub(super) async fn confirm_periodically(self: Arc<Self>) {
        self.warn_of_early_move();
        let mut slack = MIN_SLACK;
        loop {
            let peer = self.route.lock().choose(&self.window.head().state);
            let sent = Instant::now();
            let reply = self.confirm(&peer, false, HOLD + slack).await;
            let resume = match reply {
                Ok(Confirmed::Proof { waited, .. }) => {
                    slack = (sent.elapsed().saturating_sub(waited) * 2).clamp(MIN_SLACK, MAX_SLACK);
                    self.adopt(peer);
                    (sent + MIN_INTERVAL).max(Instant::now() + GATHERING * self.height())
                }
                Ok(Confirmed::Redirect(leader)) => {
                    self.route.lock().prefer(&leader);
                    continue;
                }
                Ok(Confirmed::Refer(relay)) => {
                    self.route.lock().refer(relay);
                    continue;
                }
                Ok(Confirmed::Pending) => {
                    let mut route = self.route.lock();
                    if route.is_voter(&peer) {
                        route.pass_over(&peer);
                    } else if !self.proofs.any_within(STARVING) {
                        route.shun(&peer);
                        // The next in line may be the very leader that died, so go on asking too.
                        self.proofs.demand();
                    }
                    sent + RETRY_PAUSE
                }
                Err(error) => {
                    if let CallError::Refused(reason) = &error {
                        self.complain(&peer, reason);
                    }
                    if error == CallError::TimedOut {
                        slack = (slack * 5 / 4).min(MAX_SLACK);
                    }
                    self.route.lock().shun(&peer);
                    sent + RETRY_PAUSE
                }
            };
            sleep_until(resume).await;
        }
    }

    pub(super) async fn confirm_on_demand(self: Arc<Self>) {
        let (mut quorum, mut arrived) = (Quorum::default(), None);
        loop {
            let mut accept = || arrived.take().map(|(sent, proof)| self.accept_proof(sent, &proof));
            if self.proofs.demands() < ENOUGH_DEMANDS || self.has_reports_waiting() {
                accept();
                self.proofs.demanded().await;
                for _ in 0..GATHERING_ROUNDS {
                    let before = self.proofs.demands();
                    yield_now().await;
                    if !(before + 1..ENOUGH_DEMANDS).contains(&self.proofs.demands()) {
                        break;
                    }
                }
            }
            self.proofs.take_demands();
            self.urgent_proofs.inc();
            // The requests leave ahead of the reads that the last proof wakes, and travel while those are served.
            let ask = async {
                (!self.has_reports_waiting()).then_some(())?;
                self.ask_quorum(&mut quorum).await
            };
            (arrived, _) = join(ask, async { accept() }).await;
            if arrived.is_some() {
                continue;
            }
            let call = async |parent| self.confirm(&parent, true, HOLD + MAX_SLACK).await;
            // After any other failure, those who wait are served by the next periodic proof.
            if let Some(Ok(Confirmed::Pending)) = self.with_parent(call).await {
                self.proofs.demand();
            }
        }
    }

    async fn confirm(
        &self,
        peer: &Address,
        urgent: bool,
        timeout: Duration,
    ) -> Result<Confirmed, CallError> {
        let unreachable = self.route.lock().shunned();
        let placement = self.window.head().state.placement.clone();
        let from = placement.worker_at(self.endpoint.address());
        let is_to_parent = from.is_some_and(|me| match placement.parent(me) {
            Some(parent) => placement.address(parent) == peer,
            None => placement.is_up(me),
        });
        let request = Confirm { from, is_to_parent, urgent, beats: self.take_beats(), unreachable };
        let sent = Moment::now(&self.host);
        let reply = self.endpoint.call(peer, request, timeout).await?;
        self.accept_proof(sent, &reply);
        Ok(reply)
    }

    /// Takes in the `reply` to a request that was `sent` then, if it is a proof.
    pub(super) fn accept_proof(&self, sent: Moment, reply: &Confirmed) {
        let _same_epoch_throughout = self.moving_head.lock();
        // A node of another epoch may still be the parent whose entries lead there.
        if let Confirmed::Proof { epoch, position, waited, everywhere, complete, time, is_overdue } =
            *reply
            && epoch == self.epoch()
        {
            self.first_proof.lock().get_or_insert(position);
            let (as_of, arrival) = (sent.plus(waited), self.host.uptime());
            let proof = Proof { position, as_of, everywhere, complete, time, arrival, is_overdue };
            self.proofs.add(proof);
            // Voters listen for longer than this before they go on without a worker.
            self.endpoint.prove_epoch(as_of.uptime.min(arrival) + IN_TOUCH);
        }
    }

    /// Whether a change of the schema may be waiting for reports that have yet to go up.
    fn has_reports_waiting(&self) -> bool {
        let news = self.news.lock();
        news.last_sent.is_none() || !news.from_below.is_empty()
    }

    fn height(&self) -> u32 {
        let placement = &self.window.head().state.placement;
        placement.worker_at(self.endpoint.address()).map_or(0, |me| placement.height(me))
    }

    fn take_beats(&self) -> Vec<Beat> {
        let head = self.window.head();
        let (received, placement) = (head.stamp(), &head.state.placement);
        let mut news = self.news.lock();
        // What is replayed after a restart may be about an earlier life.
        news.own.drained |=
            self.proofs.newest().is_some_and(|proof| proof.position <= head.position)
                && placement
                    .worker_at(self.endpoint.address())
                    .is_some_and(|me| placement.workers[&me].draining);
        let mut beats: Vec<Beat> = std::mem::take(&mut news.from_below).into_values().collect();
        if news.last_sent.is_none_or(|sent| sent.elapsed() >= MIN_INTERVAL) {
            news.last_sent = Some(Instant::now());
            let busy = news.meter.read(self.host.busy_time());
            self.endpoint.note_load(busy, placement.up_workers().len().saturating_sub(1));
            news.own.log_copied = self.growing_copy();
            let applied = news.own.progress.applied.min(news.views_applied);
            let (report, has_locks) = (Report::clone(&news.own), self.locks.has_any());
            // A leader of release 0.3 would take a moved folder for a second replica.
            if !report.address.has_moved() || head.state.lets_workers_move() {
                beats.push(Beat { report, received, applied, busy, has_locks });
            }
        }
        beats
    }

    fn adopt(&self, peer: Address) {
        if self.parent.borrow().as_ref() != Some(&peer) {
            tracing::debug!(parent = %peer, "following the log through a new node");
            self.parent_changes.inc();
            self.parent.send_replace(Some(peer));
        }
    }

    /// Says, once, why a node turned this one away: it may well belong to another cluster.
    fn complain(&self, peer: &Address, reason: &str) {
        if self.complaints.lock().insert(peer.clone(), reason.into()).as_deref() != Some(reason) {
            tracing::warn!("{peer} refuses this worker: {reason}");
        }
    }

    /// Sends commit requests on, once each. Only the worker that made one sends it again.
    pub(super) async fn forward_commit_requests(
        self: Arc<Self>,
        mut queue: mpsc::Receiver<Ticket>,
    ) {
        let [slots, spares] =
            [SUBMITS_IN_FLIGHT, SPARE_SUBMITS].map(|n| Arc::new(Semaphore::new(n)));
        let mut last_sent = Instant::now();
        loop {
            let spare = async {
                sleep(SUBMIT_DELAY).await;
                spares.clone().acquire_owned().await
            };
            let slot = tokio::select! {
                biased;
                slot = slots.clone().acquire_owned() => slot,
                slot = spare => slot,
            };
            let Some(first) = queue.recv().await else { return };
            let due = last_sent + pace::submit_interval(self.news.lock().meter.share());
            if Instant::now() < due {
                sleep_until(due).await;
            } else {
                // Sessions that are ready to run may as well share the message.
                yield_now().await;
            }
            last_sent = Instant::now();
            let batch = first.gather(&mut queue).into_iter().map(|t| (t.envelope, t.verdict));
            let (envelopes, senders): (Vec<_>, Vec<_>) = batch.unzip();
            let bytes: usize =
                envelopes.iter().map(|envelope| envelope.commit_request.size()).sum();
            let shared = self.clone();
            tokio::spawn(async move {
                let endpoint = &shared.endpoint;
                let call =
                    async |parent| endpoint.call(&parent, Submit(envelopes), SUBMIT_TIMEOUT).await;
                let verdicts =
                    shared.with_parent(call).await.and_then(Result::ok).unwrap_or_default();
                if verdicts.iter().all(Option::is_none) {
                    // A large one that is turned away has cost its receiver memory and time.
                    sleep(RETRY_PAUSE * (1 + bytes / RETRY_BYTES) as u32).await;
                }
                for (sender, verdict) in senders.into_iter().zip(verdicts) {
                    verdict.map(|verdict| sender.send(verdict));
                }
                drop(slot);
            });
        }
    }

    /// Runs `call` against the parent, once there is one, unless another takes its place first.
    pub(super) async fn with_parent<T>(&self, call: impl AsyncFnOnce(Address) -> T) -> Option<T> {
        let mut parents = self.parent.subscribe();
        let parent = parents.wait_for(Option::is_some).await.ok()?.clone()?;
        tokio::select! {
            biased;
            outcome = call(parent) => Some(outcome),
            _ = parents.changed() => None,
        }
    }
}
