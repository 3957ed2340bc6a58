//! The leader's loop that turns queued submissions into entries, and entries into verdicts.
//!
//! Several entries are in flight at once, each checked on top of the last. Two fences keep a
//! checker from outliving what it assumes: Raft takes a proposal only in the term that it was made
//! in, and a proposal is void anywhere but at the position that it was checked for. After any
//! surprise the sequencer drops its tickets, which their workers send again, and starts afresh.

use std::{future::ready, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use openraft::impls::ProgressResponder;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};
use weir_commit::{Checker, Proposal};
use weir_types::Position;

use super::leadership::Leadership;
use super::lock_polls::{LockPolls, LockTicket};
use super::types::LogId;
use crate::encoded::{Encoded, process};
use crate::pace::MIN_INTERVAL;
use crate::protocol::{Refusal, Ticket, Verdict};

const ENTRIES_IN_FLIGHT: usize = 8;

/// While writes wait for the workers, this is how often to look whether they still must.
const PACE_INTERVAL: Duration = Duration::from_millis(10);

/// Keeps time moving for views, and shows the workers that the stream is alive.
const IDLE_INTERVAL: Duration = Duration::from_millis(100);

/// The submissions that wait for the sequencer.
pub struct Queues {
    /// Each gets an entry to itself, and none waits for slow workers: it may be what cures them.
    pub commands: mpsc::Receiver<Ticket>,
    pub writes: mpsc::Receiver<Ticket>,
    /// These are answered between entries, and wait for none.
    pub locks: mpsc::Receiver<LockTicket>,
}

pub struct Sequencer<'a> {
    leadership: &'a Leadership,
    checker: Arc<Mutex<Checker>>,
    /// Each gives out the verdicts of one entry, or `None` if it did not commit in its place.
    in_flight: FuturesOrdered<BoxFuture<'static, Option<()>>>,
    last_proposed: Instant,
    polls: LockPolls,
}

impl<'a> Sequencer<'a> {
    /// Waits until all that is in the log has been applied, and nothing more is on its way there.
    pub async fn start(leadership: &'a Leadership) -> Option<Self> {
        let (entry, nowhere) = (Encoded::default(), Position(0));
        let barrier = Proposal {
            position: nowhere,
            entry,
            refused: Vec::new(),
            floor: nowhere,
            voters: None,
            revokes_locks: false,
        };
        let id = send(leadership, barrier).await?.await?;
        let end = Some(leadership.member.ledger.applied()).filter(|applied| applied.id == id)?;
        leadership.start_clock(end.time).await;
        let checker = Arc::new(Mutex::new(Checker::new(end.position(), end.state)));
        Some(Self {
            leadership,
            checker,
            in_flight: FuturesOrdered::new(),
            last_proposed: Instant::now(),
            polls: LockPolls::default(),
        })
    }

    /// Returns when an entry has gone astray.
    pub async fn run(mut self, queues: &mut Queues) -> Option<()> {
        // The time of the last entry may be from before an outage.
        self.propose(Vec::new(), self.leadership.policy().floor).await?;
        self.in_flight.next().await??;
        // Writes that wait for the disks. Other entries go on, since they may be what makes room.
        let mut held = Vec::new();
        // The first write of the next entry. No timer runs until there is one.
        let mut first: Option<Ticket> = None;
        let (mut last_paced, mut is_awaited) = (Instant::now(), false);
        loop {
            let policy = self.leadership.policy();
            // A contested row takes one transaction for each entry.
            let interval =
                if is_awaited { MIN_INTERVAL } else { policy.interval.max(MIN_INTERVAL) };
            let next_due = self.last_proposed + interval;
            // A timer cannot wait less than the least interval, which would slow a lone client.
            let is_idle = self.in_flight.is_empty() && interval == MIN_INTERVAL;
            let is_due = is_idle || Instant::now() >= next_due;
            let has_room = self.in_flight.len() < ENTRIES_IN_FLIGHT;
            if has_room && !held.is_empty() && self.leadership.can_store(&held) {
                self.propose(std::mem::take(&mut held), policy.floor).await?;
                continue;
            }
            let is_admitted = held.is_empty()
                && !policy.slow_writers
                && self.leadership.admission.lock().has_room(Instant::now());
            let is_waiting = first.is_some() && has_room;
            let tickets = tokio::select! {
                biased;
                Some(settled) = self.in_flight.next() => { settled?; continue }
                ticket = queues.commands.recv(), if has_room => vec![ticket?],
                ticket = queues.writes.recv(), if first.is_none() => { first = Some(ticket?); continue }
                () = ready(()), if is_waiting && is_due && is_admitted => {
                    self.leadership.member.followers.note_interval(interval);
                    (held, is_awaited) = (first.take()?.gather(&mut queues.writes), false);
                    continue;
                }
                () = sleep_until(next_due), if is_waiting && !is_due => continue,
                () = self.leadership.holder_queued.notified(), if is_waiting && !is_due => {
                    is_awaited |= self.checker.lock().has_lock_waiters();
                    continue;
                }
                () = sleep_until(self.last_proposed + IDLE_INTERVAL), if has_room => Vec::new(),
                () = sleep_until(last_paced + PACE_INTERVAL), if !is_admitted => {
                    last_paced = Instant::now();
                    self.leadership.take_pace();
                    continue;
                }
                ticket = queues.locks.recv() => {
                    let history = self.leadership.member.ledger.history().await;
                    self.polls.receive(ticket?, &mut self.checker.lock(), &history);
                    continue;
                }
            };
            self.propose(tickets, policy.floor).await?;
        }
    }

    async fn propose(&mut self, tickets: Vec<Ticket>, floor: Position) -> Option<()> {
        let Leadership { host, member, .. } = self.leadership;
        self.last_proposed = Instant::now();
        let (envelopes, senders): (Vec<_>, Vec<oneshot::Sender<Verdict>>) =
            tickets.into_iter().map(|ticket| (ticket.envelope, ticket.verdict)).unzip();
        let bytes = envelopes.iter().map(|envelope| envelope.submission.size()).sum();
        let (checker, history) = (self.checker.clone(), member.ledger.history().await);
        let now = self.leadership.now();
        checker.lock().observe(self.leadership.rooms());
        checker.lock().await_claims(|| self.leadership.possible_lock_holders());
        let check = move || (checker.lock().propose(&history, envelopes, now, floor), history);
        let ((proposal, verdicts), history) = process(host, bytes, check).await;
        // Those who waited for these commits' locks can get ready while the entry is being written.
        self.polls.answer(&mut self.checker.lock(), &history);
        drop(history);

        let metrics = &member.metrics;
        let conflicts =
            proposal.refused.iter().filter(|(_, r)| matches!(r, Refusal::Conflict { .. }));
        metrics.conflicts.inc_by(conflicts.count() as u64);
        metrics.submissions.inc_by(verdicts.len() as u64);
        metrics.entries.inc();

        let position = proposal.position;
        let work = self.checker.lock().last_work().max(proposal.entry.size() as u64);
        self.leadership.admission.lock().propose(position, work, Instant::now());
        let committed = send(self.leadership, proposal).await?;
        let settle = async move {
            committed.await.filter(|id| id.index == position.0)?;
            for (sender, verdict) in senders.into_iter().zip(verdicts) {
                verdict.map(|verdict| sender.send(verdict));
            }
            Some(())
        };
        self.in_flight.push_back(settle.boxed());
        Some(())
    }
}

/// Hands `proposal` to Raft, behind all handed over before it. What comes back tells where it was
/// committed, once it has been applied.
async fn send(
    leadership: &Leadership,
    proposal: Proposal,
) -> Option<impl Future<Output = Option<LogId>> + use<>> {
    let (responder, outcome) = ProgressResponder::complete_only();
    let write = leadership.member.raft.write(proposal).with_leader(leadership.id);
    write.responder(responder).await.ok()?;
    Some(async { Some(outcome.await.ok()?.ok()?.log_id) })
}
