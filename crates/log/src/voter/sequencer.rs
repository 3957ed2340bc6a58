//! The leader's loop that turns queued commit requests into entries, and entries into verdicts.
//!
//! Several entries are in flight at once, each checked on top of the last. Two fences keep a
//! checker from outliving what it assumes: Raft takes a proposal only in the term that it was made
//! in, and a proposal is void anywhere but at the position that it was checked for. After any
//! surprise the sequencer drops its tickets, which their workers send again, and starts afresh.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use openraft::impls::ProgressResponder;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};
use weir_commit::{Checker, Proposal};
use weir_types::Position;

use super::idling::Idling;
use super::leadership::Leadership;
use super::lock_polls::{LockPolls, LockTicket};
use super::next_entry::NextEntry;
use super::types::LogId;
use super::verdicts::{Outbox, Verdicts};
use crate::encoded::{Encoded, process};
use crate::protocol::{Envelope, Lanes, Refusal, Ticket, Verdict};

const ENTRIES_IN_FLIGHT: usize = 8;
/// Commands are counted apart. They cannot share an entry, so on a slow log a few migrations would fill every place.
const COMMANDS_IN_FLIGHT: usize = 32;

/// An entry of so many bytes takes about as long to check as a turn at the locks.
const BYTES_PER_LOCK_TURN: usize = 16 << 10;

/// While writes wait for the workers, this is how often to look whether they still must.
const PACE_INTERVAL: Duration = Duration::from_millis(10);

/// While idle entries are put off, this is how often to look whether they still must be.
const IDLE_POLL: Duration = Duration::from_secs(1);

/// The commit requests that wait for the sequencer.
pub struct Queues {
    /// Each gets an entry to itself, and none waits for slow workers: it may be what cures them.
    pub commands: mpsc::Receiver<Ticket>,
    pub writes: Lanes<mpsc::Receiver<Ticket>>,
    /// Calls about locks, which are answered between entries. Those that only poll renew leases, and go before all else.
    pub locks: mpsc::Receiver<LockTicket>,
    pub polls: mpsc::Receiver<LockTicket>,
}

pub struct Sequencer<'a> {
    leadership: &'a Leadership,
    checker: Arc<Mutex<Checker>>,
    /// Each gives the verdicts of one entry, or `None` if it did not commit in its place.
    in_flight: FuturesOrdered<BoxFuture<'static, Option<Verdicts>>>,
    outbox: Outbox,
    /// Whether each of those is a command's.
    are_commands: VecDeque<bool>,
    last_proposed: Instant,
    idling: Idling,
    polls: LockPolls,
    /// How many turns the locks may have before the next entry.
    lock_turns: usize,
}

impl<'a> Sequencer<'a> {
    /// Waits until all that is in the log has been applied, and nothing more is on its way there.
    pub async fn start(leadership: &'a Leadership) -> Option<Self> {
        // It is void, since it is for no position.
        let barrier = Proposal::bare(Position(0), Encoded::default());
        let id = send(leadership, barrier).await?.await?;
        let end = Some(leadership.member.ledger.applied()).filter(|applied| applied.id == id)?;
        leadership.start_clock(end.time).await;
        let history = leadership.member.ledger.history().await;
        let checker = Arc::new(Mutex::new(Checker::new(end.position(), end.state, &history)));
        Some(Self {
            leadership,
            checker,
            in_flight: FuturesOrdered::new(),
            outbox: Outbox::default(),
            are_commands: VecDeque::new(),
            last_proposed: Instant::now(),
            idling: Idling::default(),
            polls: LockPolls::default(),
            lock_turns: 0,
        })
    }

    /// Returns when an entry has gone astray.
    pub async fn run(mut self, queues: &mut Queues) -> Option<()> {
        // The time of the last entry may be from before an outage.
        self.propose(Vec::new(), self.leadership.policy().floor).await?;
        self.in_flight.next().await??;
        self.are_commands.clear();
        // Writes that wait for the disks. Other entries go on, since they may be what makes room.
        let mut held = Vec::new();
        let (mut next, mut last_paced) = (NextEntry::default(), Instant::now());
        let mut closed = None;
        loop {
            self.serve_locks(queues).await;
            let policy = self.leadership.policy();
            let commands = self.are_commands.iter().filter(|&&it| it).count();
            let has_room = self.in_flight.len() - commands < ENTRIES_IN_FLIGHT;
            if has_room && !held.is_empty() && self.leadership.can_store(&held) {
                self.propose(std::mem::take(&mut held), policy.floor).await?;
                continue;
            }
            let (closure, now) = (self.leadership.closure(), Instant::now());
            if let Some((closure, since)) = std::mem::replace(&mut closed, closure.zip(Some(now))) {
                self.leadership.count_closure(closure, now - since);
            }
            let is_admitted = held.is_empty() && closure.is_none_or(|it| it.is_for_bulk_only);
            let is_bulk_admitted = held.is_empty() && closure.is_none();
            let due = next.due(policy.interval, (self.last_proposed, self.has_answered_all()));
            let idle = self.idling.interval(&self.leadership.disks(), policy.floor);
            let idle = if self.checker.lock().needs_entry() { policy.interval } else { idle };
            let has_lock_work = self.checker.lock().has_lock_work();
            let tickets = tokio::select! {
                biased;
                given = self.outbox.give_next(&self.leadership.member.ledger) => {
                    next.expect(given, Instant::now());
                    continue;
                }
                Some(verdicts) = self.in_flight.next() => {
                    self.are_commands.pop_front();
                    let given = self.outbox.post(verdicts?, &self.leadership.member.ledger);
                    next.expect(given, Instant::now());
                    self.resume_locks().await;
                    continue;
                }
                ticket = queues.polls.recv() => {
                    self.take_poll(ticket?).await;
                    continue;
                }
                ticket = queues.commands.recv(), if commands < COMMANDS_IN_FLIGHT => vec![ticket?],
                ticket = queues.writes.small.recv(), if !next.is_full() => {
                    let has_lock_waiters = self.checker.lock().has_lock_waiters();
                    next.add(ticket?, has_lock_waiters);
                    while !next.is_full() && let Ok(ticket) = queues.writes.small.try_recv() {
                        next.add(ticket, has_lock_waiters);
                    }
                    continue;
                }
                ticket = queues.writes.bulk.recv(), if is_bulk_admitted && next.takes_bulk() => {
                    next.add(ticket?, self.checker.lock().has_lock_waiters());
                    continue;
                }
                () = until(due), if has_room && is_admitted => {
                    self.leadership.member.followers.note_interval(next.interval(policy.interval));
                    held = next.take();
                    continue;
                }
                () = sleep_until(self.last_proposed + idle), if has_room => Vec::new(),
                () = sleep(IDLE_POLL), if idle > IDLE_POLL => continue,
                () = sleep_until(last_paced + PACE_INTERVAL), if !is_bulk_admitted => {
                    last_paced = Instant::now();
                    self.leadership.take_pace();
                    continue;
                }
                () = std::future::ready(()), if has_lock_work => {
                    self.work_on_locks(None).await;
                    continue;
                }
                ticket = queues.locks.recv(), if !has_lock_work => {
                    self.work_on_locks(Some(ticket?)).await;
                    continue;
                }
            };
            self.propose(tickets, policy.floor).await?;
        }
    }

    fn has_answered_all(&self) -> bool {
        self.in_flight.is_empty() && self.outbox.is_empty()
    }

    /// Gives the locks their turns after an entry, so that a flood of commits cannot starve them.
    async fn serve_locks(&mut self, queues: &mut Queues) {
        let turns = std::mem::take(&mut self.lock_turns);
        for _ in 0..turns + if turns > 0 { queues.locks.len() } else { 0 } {
            let has_work = self.checker.lock().has_lock_work();
            let ticket = if has_work { None } else { queues.locks.try_recv().ok() };
            if !has_work && ticket.is_none() {
                break;
            }
            while let Ok(poll) = queues.polls.try_recv() {
                self.take_poll(poll).await;
            }
            self.work_on_locks(ticket).await;
        }
    }

    async fn take_poll(&mut self, ticket: LockTicket) {
        let history = self.leadership.member.ledger.history().await;
        self.polls.receive(ticket, &mut self.checker.lock(), &history);
    }

    /// Takes one turn at the locks, for a new call or for earlier ones, and then lets Raft have the thread.
    async fn work_on_locks(&mut self, ticket: Option<LockTicket>) {
        {
            let history = self.leadership.member.ledger.history().await;
            let mut checker = self.checker.lock();
            match ticket {
                Some(ticket) => self.polls.receive(ticket, &mut checker, &history),
                None => checker.work_on_locks(&history),
            }
            self.polls.answer(&mut checker, &history);
        }
        tokio::task::yield_now().await;
    }

    async fn resume_locks(&mut self) {
        if self.checker.lock().has_postponed_locks() {
            let history = self.leadership.member.ledger.history().await;
            let mut checker = self.checker.lock();
            checker.resume_locks(&history);
            self.polls.answer(&mut checker, &history);
        }
    }

    async fn propose(&mut self, tickets: Vec<Ticket>, floor: Position) -> Option<()> {
        let Leadership { host, member, .. } = self.leadership;
        self.last_proposed = Instant::now();
        self.idling.note_entry(floor);
        let (envelopes, senders): (Vec<_>, Vec<oneshot::Sender<Verdict>>) =
            tickets.into_iter().map(|ticket| (ticket.envelope, ticket.verdict)).unzip();
        let has_commands = envelopes.iter().any(|envelope| envelope.has_commands);
        self.are_commands.push_back(has_commands);
        let size = |envelope: &Envelope| envelope.commit_request.size();
        let bytes: usize = envelopes.iter().map(size).sum();
        let bulk_bytes: usize = envelopes.iter().filter(|it| it.is_bulk()).map(size).sum();
        self.lock_turns = 1 + bytes / BYTES_PER_LOCK_TURN;
        let (checker, history) = (self.checker.clone(), member.ledger.history().await);
        let position = checker.lock().next_position();
        let now = self.leadership.begin_entry(position, &envelopes);
        checker.lock().observe(self.leadership.rooms());
        checker.lock().refuse_rows(self.leadership.holders.refusal());
        checker.lock().stop_awaiting(|worker, start| self.leadership.has_no_locks(worker, start));
        let check = move || (checker.lock().propose(&history, envelopes, now, floor), history);
        let ((proposal, verdicts), history) = process(host, bytes, check).await;
        // Autocommit statements that waited for these commits' locks can get ready while the entry is being written.
        self.polls.answer(&mut self.checker.lock(), &history);
        drop(history);

        let metrics = &member.metrics;
        let conflicts =
            proposal.refused.iter().filter(|(_, r)| matches!(r, Refusal::Conflict { .. }));
        metrics.conflicts.inc_by(conflicts.count() as u64);
        metrics.commit_requests.inc_by(verdicts.len() as u64);
        metrics.entries.inc();

        let work = self.checker.lock().last_work().max(proposal.entry.size() as u64);
        let bulk_work = (work as f64 * bulk_bytes as f64 / bytes.max(1) as f64) as u64;
        self.leadership.admission.lock().propose(position, work, bulk_work, Instant::now());
        let held = member.ledger.gate().held();
        let committed = send(self.leadership, Proposal { held, ..proposal }).await?;
        let settle = async move {
            committed.await.filter(|id| id.index == position.0)?;
            Some(Verdicts {
                position,
                has_commands,
                all: senders.into_iter().zip(verdicts).collect(),
            })
        };
        self.in_flight.push_back(settle.boxed());
        Some(())
    }
}

/// Waits until `due`. A timer would wait for its next tick, even if that has passed.
async fn until(due: Option<Instant>) {
    match due {
        Some(due) if due <= Instant::now() => {}
        Some(due) => sleep_until(due).await,
        None => std::future::pending().await,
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
