//! What a voter does when the log may have lost entries that were committed.
//!
//! That is whenever it recovers with no majority that has been running meanwhile: it is the only voter, or
//! most have restarted, or it was forced. Their disks may all be old, and only the workers can tell.
//!
//! **It asks the workers.** A worker's head is committed, so it is a log that may be more up to date than any
//! voter's. A store cannot go back, so if one is ahead, the log starts anew from there. That is done only at a
//! head where every shard is durable, since the log will have nothing from before it. Workers that are behind
//! copy their shards, as after any long absence.
//!
//! **It waits for every member that it knows of,** since the one that is silent may be the only one that is ahead. Those are
//! the members at the position that it would go on from, but for any that had been drained or given up on. It also
//! waits rather than give up the furthest head, until all the members of that head have had their say.
//!
//! **It gives up nothing that it knows it has acknowledged.** If neither its log nor the workers reach its [watermark](super::watermark), it waits to be forced.
//!
//! **It listens for the full time, whoever has spoken.** The log and any worker may be older than some of the members,
//! so no list of theirs shows that everyone has been heard. Only time does: a running worker speaks within [`LISTENING`].
//! For those that are not running, see [`later_workers`](super::later_workers).
//!
//! **It begins an epoch** (see [`Lineage`](weir_cluster::Lineage)), by voting for itself in a term far ahead.
//! To Raft that is a candidate that failed, which is always safe. Every majority then includes a voter that has
//! done so, and so whatever is written from now on can be told from what an absent worker or voter may have.
//! Such a node has *diverged*. It takes no part, and its disk is left as it is.
//!
//! **It does not choose between epochs by the clock.** A diverged node may seem ahead because clocks were once. So a head
//! is taken only if it has been through the epochs of this log and of every worker that speaks. Otherwise the operator chooses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, atomic::Ordering};
use std::time::Duration;

use tokio::time::Instant;
use weir_cluster::{ClusterState, Entry, Placement, Stamp, Term};
use weir_net::Address;
use weir_types::ShardId;

use super::ledger::proposal_of;
use super::record::Record;
use super::types::{Checkpoint, LogId, Vote, log_id, stamp, term};
use super::{Member, Shared};
use crate::protocol::{CompareHead, CopyHead};

/// Every worker that is running speaks within this long of the first, and goes on doing so.
const LISTENING: Duration = Duration::from_millis(1500);
/// Workers that are ahead get this long to come to one position, and to flush their stores there.
const LEVELLING: Duration = Duration::from_secs(30);
const COPY_TIMEOUT: Duration = Duration::from_secs(30);

/// The most silent workers that a status names.
const MAX_NAMED: usize = 8;

pub const NEEDS_WORKERS: &str =
    "to be sure that the workers are not ahead of its log, it must hear from them";
pub const LOG_IS_GONE: &str = "it has no log, but the workers have a cluster";
pub const LOG_IS_SHORT: &str = "its log has lost acknowledged entries, which the workers lack too";
pub const TWO_HISTORIES: &str = "two histories";
pub const REPLACE_FOLDER: &str = "move its folder aside, and start it empty";

/// What the workers have told a voter that is recovering.
#[derive(Default)]
pub struct Heads {
    latest: BTreeMap<Address, (CompareHead, Instant)>,
    /// The start of the present unbroken run of words.
    heard_since: Option<Instant>,
    /// When the voter started, and whether that was on a blank disk.
    pub(super) started: Option<Instant>,
    was_blank: bool,
    /// What the log added up to when it was last read.
    end: Option<Checkpoint>,
    /// The last head of a worker that was looked at for a newer roster.
    examined: Option<Stamp>,
    /// Whether it waits for workers that have not spoken, and whether it has been told not to.
    pub(super) is_stuck: bool,
    pub(super) is_forced: bool,
    /// The last position that it knows to be lost, and whether it has been told to give that up.
    pub(super) known_loss: Option<u64>,
    may_lose: bool,
    /// The last entry that the operator has been told is kept.
    pub(super) promised: Option<LogId>,
}

/// Where the log is to go on from.
#[derive(Debug, PartialEq)]
enum Start {
    OwnEnd,
    HeadOf(Address, Stamp),
}

fn is_saved(head: &CompareHead) -> bool {
    head.progress.durable >= head.head.position
}

/// The first of `heads` at whose position all of so many `shards` are durable.
fn furthest_whole<'a>(heads: &[&'a CompareHead], shards: usize) -> Option<&'a CompareHead> {
    heads.iter().copied().find(|at| {
        let level = heads.iter().filter(|head| head.head == at.head && is_saved(head));
        let held = level.flat_map(|it| it.progress.heirs(&it.progress.saved, shards as u16));
        BTreeSet::from_iter(held).len() >= shards
    })
}

impl Heads {
    pub fn new(started: Instant, was_blank: bool) -> Self {
        Self { started: Some(started), was_blank, ..Self::default() }
    }

    /// Whether running workers may have yet to notice that there is no leader, and to speak.
    fn has_just_started(&self, now: Instant) -> bool {
        self.started.is_some_and(|at| now - at < LISTENING)
    }

    /// Whether most of the workers that speak are of a cluster. A stray folder is not enough.
    pub fn show_a_cluster(&mut self, now: Instant) -> bool {
        self.forget_silent(now);
        self.latest.values().filter(|(head, _)| head.shards > 0).count() * 2 > self.latest.len()
    }

    /// Whether a blank voter may found a cluster of so many `workers`. If they have one, that would shut them all out.
    pub fn allow_founding(&mut self, workers: usize, now: Instant) -> bool {
        !self.show_a_cluster(now) && (self.latest.len() >= workers || !self.has_just_started(now))
    }

    fn hear(&mut self, head: CompareHead, now: Instant) {
        self.forget_silent(now);
        self.heard_since.get_or_insert(now);
        self.latest.insert(head.address.clone(), (head, now));
    }

    pub(super) fn has_spoken(&self, worker: &Address) -> bool {
        self.latest.contains_key(worker)
    }

    /// The worker that a log which ends at `last` would go on from, if it were forced now.
    pub(super) fn source_if_forced(&mut self, last: Stamp, now: Instant) -> Option<Address> {
        self.forget_silent(now);
        let ahead = self.ahead_of(last);
        let shards = ahead.iter().map(|head| head.shards).max()?;
        Some(furthest_whole(&ahead, shards).unwrap_or(ahead[0]).address.clone())
    }

    /// The heads beyond `last`, furthest first.
    fn ahead_of(&self, last: Stamp) -> Vec<&CompareHead> {
        let heads = self.latest.values().map(|(head, _)| head);
        let mut ahead = Vec::from_iter(heads.filter(|it| !it.has_diverged && it.head > last));
        ahead.sort_by_key(|head| std::cmp::Reverse(head.head));
        ahead
    }

    fn forget_silent(&mut self, now: Instant) {
        self.latest.retain(|_, (_, at)| now - *at < LISTENING);
        self.heard_since.take_if(|_| self.latest.is_empty());
    }

    /// An operator who forces past missing voters has not yet been told of missing workers, nor then of a loss.
    pub fn force(&mut self) {
        self.is_forced |= self.is_stuck;
        self.may_lose |= self.known_loss.is_some();
    }

    /// Chooses, for a log that ends at `last`, has had `placement`, and holds the entries that `has` says.
    fn choose(
        &mut self,
        (last, placement): (Stamp, &Placement),
        has: impl Fn(Stamp) -> bool,
        now: Instant,
    ) -> Result<Start, String> {
        self.forget_silent(now);
        let listened = self.heard_since.map_or(Duration::ZERO, |since| now - since);
        let heads = || self.latest.values().map(|(head, _)| head).filter(|head| !head.has_diverged);
        let shards = heads().map(|head| head.shards).fold(placement.shards().count(), usize::max);
        if shards == 0 && !self.was_blank && self.has_just_started(now) {
            return Err("its log has no shards yet, but the workers may know better".into());
        }
        let covers = |held: BTreeSet<ShardId>| held.len() >= shards;
        let is_whole_roll = heads().all(|head| head.members <= self.latest.len());
        // With no shards anywhere the cluster is new: it has waited above, or in `allow_founding`.
        let has_listened = listened >= LISTENING || (shards == 0 && is_whole_roll);

        let ahead = self.ahead_of(last);
        let is_level = ahead.iter().all(|head| head.head == ahead[0].head && is_saved(head));
        let is_settled = (is_level && has_listened) || listened >= LEVELLING;
        if !ahead.is_empty() && !is_settled {
            return Err("its log is behind the workers, which are saving what they have".into());
        }
        let best =
            furthest_whole(&ahead, shards).or(ahead.first().copied().filter(|_| self.is_forced));
        let given_up = ahead.first().filter(|it| best.is_none_or(|best| best.head < it.head));
        if given_up.is_some_and(|it| it.members > self.latest.len()) && !self.is_forced {
            self.is_stuck = true;
            return Err(NEEDS_WORKERS.into());
        }
        if let Some(best) = best {
            return Ok(Start::HeadOf(best.address.clone(), best.head));
        }
        let within = heads().filter(|head| has(head.head));
        let is_served = covers(
            within.flat_map(|it| it.progress.heirs(&it.progress.serving, shards as u16)).collect(),
        );
        let has_all = is_whole_roll && heads().all(|head| has(head.head));
        self.check_all_spoke(placement)?;
        if ((has_all || is_served) && has_listened) || self.is_forced {
            return Ok(Start::OwnEnd);
        }
        self.is_stuck = true;
        Err(NEEDS_WORKERS.into())
    }

    /// Names the members of `placement` that are silent, if there are any and the operator has not said to go on.
    fn check_all_spoke(&mut self, placement: &Placement) -> Result<(), String> {
        let silent = placement.awaited().filter(|it| !self.has_spoken(it));
        let silent = Vec::from_iter(silent.map(Address::to_string));
        if silent.is_empty() || self.is_forced {
            return Ok(());
        }
        self.is_stuck = true;
        let named = silent[..silent.len().min(MAX_NAMED)].join(", ");
        Err(format!("{NEEDS_WORKERS} ({} silent: {named})", silent.len()))
    }

    /// Checks that a log that goes on from `start` has what was promised, and what was `acknowledged` unless the operator has given that up.
    fn check_reach(&mut self, start: LogId, acknowledged: Option<LogId>) -> Result<(), String> {
        if self.promised > Some(start) {
            return Err("it can keep less than `weir force-recovery` said: run that again".into());
        }
        let Some(lost) = acknowledged.filter(|&id| id > start && !self.may_lose) else {
            return Ok(());
        };
        self.known_loss = Some(lost.index);
        Err(format!("{LOG_IS_SHORT} (after position {}, up to {})", start.index, lost.index))
    }

    /// Checks that `state` is later than a log that ends at `last`, and than every worker, whatever clocks have said.
    fn check_descent(&mut self, state: &ClusterState, last: Stamp) -> Result<(), String> {
        let is_apart = |stamp: Stamp| !state.has_epoch(stamp.term.epoch());
        let mut heads =
            self.latest.values().map(|(head, _)| head).filter(|head| !head.has_diverged);
        let worker =
            heads.find(|head| is_apart(head.head)).map(|head| format!("worker {}", head.address));
        let rival = is_apart(last).then(|| "its log".into()).or(worker);
        self.is_stuck |= rival.is_some();
        rival.filter(|_| !self.is_forced).map_or(Ok(()), Err)
    }

    /// The head that a log which ends at `last` would go on from, unless that has been examined.
    fn unexamined_head(&mut self, last: Stamp, now: Instant) -> Option<(Address, Stamp)> {
        let was_stuck = self.is_stuck;
        let start = self.choose((last, &Placement::default()), |_| false, now);
        self.is_stuck = was_stuck;
        let Ok(Start::HeadOf(worker, head)) = start else { return None };
        (self.examined != Some(head)).then_some((worker, head))
    }

    /// Chooses for a voter that has no log. A stray folder or two must not keep a new cluster from being
    /// created, so that takes every member of the old one, unless it `is_forced`. A few may have lost their disks too.
    fn choose_for_blank(&mut self, is_forced: bool, now: Instant) -> Option<(Address, Stamp)> {
        let start = self.choose((Stamp::default(), &Placement::default()), |_| false, now);
        self.is_stuck = false;
        let Ok(Start::HeadOf(worker, head)) = start else { return None };
        let with_shards = self.latest.values().filter(|(head, _)| head.shards > 0).count();
        let members = self.latest[&worker].0.members;
        let all_spoke = with_shards * 2 > members && self.latest.len() >= members;
        (is_forced || all_spoke).then_some((worker, head))
    }
}

impl Shared {
    pub(super) fn serve_heads(self: &Arc<Self>) {
        self.serve(|voter, head: CompareHead| async move {
            if voter.member.get().is_none() {
                voter.heads.lock().hear(head, Instant::now());
                return (None, voter.voters());
            }
            let parting = async { voter.leadership()?.compare(head).await };
            (parting.await, voter.voters())
        });
    }

    /// Makes this log reach the workers, and begins an epoch. Or says what is in the way.
    pub(super) async fn guard_against_rollback(&self, seat: u64) -> Result<(), String> {
        let end = self.end_of_log().await.ok_or("it cannot read its log")?;
        // Until there are shards, no worker has anything to lose.
        let placement = Some(end.state.placement.clone()).filter(|it| it.is_placed());
        let (last, placement) = (end.id, placement.unwrap_or_default());
        let has = |stamp| self.storage.contents().descends_from(log_id(stamp));
        let start = self.heads.lock().choose((stamp(last), &placement), has, Instant::now())?;
        let base = match start {
            Start::OwnEnd => None,
            Start::HeadOf(worker, head) => Some(self.copy_head(&worker, head).await?),
        };
        if let Some(base) = &base {
            self.heads.lock().check_all_spoke(&base.state.placement)?;
        }
        let members = base.as_ref().map_or(&placement, |base| &base.state.placement);
        self.rule_out_later_workers(members).await?;
        let acknowledged = self.storage.acknowledged();
        self.heads.lock().check_reach(base.as_ref().map_or(last, |base| base.id), acknowledged)?;
        let vote = self.storage.contents().vote.map(|vote| vote.leader_id);
        let vote = vote.max(acknowledged.map(|id| id.leader_id)).map(term);
        let known = vote.max(base.as_ref().map(|base| stamp(base.id).term)).unwrap_or_default();
        let Term { number, .. } =
            known.in_new_epoch(self.host.wall_clock_micros(), self.host.random());
        self.storage.write(Record::Vote(Vote::new(number, seat)));
        let voters = self.voters();
        base.inspect(|base| self.go_on_from(base));
        self.storage.flush().await;
        if self.voters() == voters {
            Ok(())
        } else {
            Err("it has just learned who the voters are".into())
        }
    }

    /// Gives a blank voter, whose peers are all blank too, the head of workers that name it as theirs.
    pub(super) async fn revive(&self) -> Option<()> {
        let (worker, head) =
            self.heads.lock().choose_for_blank(self.is_forced(), Instant::now())?;
        let base = self.copy_head(&worker, head).await.ok()?;
        base.voters.seat_of(self.endpoint.address())?;
        let _one_at_a_time = self.founding.lock();
        let is_blank = self.storage.contents().base.is_none();
        is_blank.then(|| self.go_on_from(&base))
    }

    /// Takes the workers' head if that has newer voters, since those of this log may never answer again. Like any
    /// copy of a more up-to-date log that is safe at any time. The voter must still survey the voters that it then knows.
    pub(super) async fn learn_voters_from_workers(&self) -> Option<()> {
        let last = stamp(self.storage.contents().last()?);
        let (worker, head) = self.heads.lock().unexamined_head(last, Instant::now())?;
        let base = self.copy_head(&worker, head).await.ok()?;
        self.heads.lock().examined = Some(head);
        (base.voters.version() > self.voters().version()).then(|| self.go_on_from(&base))
    }

    fn go_on_from(&self, base: &Checkpoint) {
        let last = self.storage.contents().last().map_or(0, |last| last.index);
        tracing::warn!(
            "the log ended at position {last}, and goes on from the workers' position {}: \
             only writes that were acknowledged after that, if any, are lost",
            base.position()
        );
        // No log may be ahead of its voter's vote.
        let vote = Vote::new(base.id.leader_id.term, base.id.leader_id.node_id);
        if self.storage.contents().vote < Some(vote) {
            self.storage.write(Record::Vote(vote));
        }
        self.storage.start_from(base);
    }

    async fn copy_head(&self, worker: &Address, wanted: Stamp) -> Result<Checkpoint, String> {
        let reply = self.endpoint.call(worker, CopyHead, COPY_TIMEOUT).await;
        let (head, time, state) =
            reply.map_err(|error| format!("its log is behind worker {worker}: {error}"))?;
        let ours = self.storage.contents().base.as_ref().map(|base| base.cluster);
        let cluster = state.id.filter(|_| (ours.is_none() || state.id == ours) && head == wanted);
        let cluster = cluster.ok_or_else(|| format!("worker {worker} has moved on"))?;
        let last = self.storage.contents().last().map(stamp).unwrap_or_default();
        let descent = self.heads.lock().check_descent(&state, last);
        descent.map_err(|rival| format!("{rival} and worker {worker} have {TWO_HISTORIES}"))?;
        Ok(Checkpoint { cluster, voters: state.voters.clone(), id: log_id(head), time, state })
    }

    /// What the whole log adds up to, committed or not.
    pub(super) async fn end_of_log(&self) -> Option<Checkpoint> {
        let last = self.storage.contents().last()?;
        if let Some(known) = self.heads.lock().end.clone().filter(|end| end.id == last) {
            return Some(known);
        }
        let mut end = self.storage.contents().base.clone()?;
        while end.id.index < last.index {
            let entries = self.storage.read(end.id.index + 1..last.index + 1).await.ok()?;
            end.id = entries.last()?.log_id;
            for proposal in entries.into_iter().filter_map(proposal_of) {
                let entry: Entry = proposal.entry.decode()?;
                Arc::make_mut(&mut end.state).apply(&entry);
                end.time = end.time.max(entry.time);
            }
        }
        (end.id, end.voters) = (last, self.voters());
        self.heads.lock().end = Some(end.clone());
        Some(end)
    }

    /// This voter's parts, unless a message shows that it has diverged: `ids` are in the log of a later
    /// leader than any that it has applied, which would have all that is committed. Raft takes that for granted.
    pub(super) fn member_unless_diverged(
        &self,
        leader: Vote,
        ids: impl IntoIterator<Item = LogId>,
    ) -> Option<&Member> {
        let member = self.member()?;
        let applied = member.ledger.applied();
        if leader.leader_id > applied.id.leader_id
            && ids.into_iter().any(|id| applied.contradicts(stamp(id)))
        {
            member.raft.runtime_config().elect(false);
            self.part("restart it");
        }
        self.member()
    }

    /// Takes no part for the rest of this life, and says why.
    pub(super) fn part(&self, remedy: &str) -> String {
        let obstacle =
            format!("it has entries that the log has lost and gone on without: {remedy}");
        tracing::error!("this voter takes no part: {obstacle}");
        self.diverged.store(true, Ordering::Relaxed);
        self.obstacle.lock().clone_from(&obstacle);
        obstacle
    }
}

#[cfg(test)]
mod tests {
    use weir_cluster::Progress;
    use weir_types::Position;

    use super::*;

    const LOG_END: u64 = 10;

    fn at(position: u64) -> Stamp {
        Stamp { term: Term::default(), position: Position(position) }
    }

    /// The heads and the time after `seconds` of words from some of four workers. Each has a head, a position that
    /// it has flushed, and some of two shards.
    fn heard(workers: &[(u64, u64, &[u16])], seconds: u64) -> (Heads, Instant) {
        let (mut heads, began) = (Heads::default(), Instant::now());
        for now in (0..=seconds).map(|second| began + Duration::from_secs(second)) {
            for (number, &(head, durable, shards)) in workers.iter().enumerate() {
                let saved = Vec::from_iter(shards.iter().copied().map(ShardId));
                let (durable, serving) = (Position(durable), saved.clone());
                let progress = Progress { durable, serving, saved, ..Progress::default() };
                let (address, head) = (format!("w{number}").into(), at(head));
                let word = CompareHead {
                    address,
                    head,
                    progress,
                    members: 4,
                    shards: 2,
                    has_diverged: false,
                };
                heads.hear(word, now);
            }
        }
        (heads, began + Duration::from_secs(seconds))
    }

    fn choice(workers: &[(u64, u64, &[u16])], seconds: u64) -> Option<u64> {
        let (mut heads, now) = heard(workers, seconds);
        let log = (at(LOG_END), &Placement::default());
        match heads.choose(log, |stamp| stamp <= at(LOG_END), now).ok()? {
            Start::OwnEnd => Some(LOG_END),
            Start::HeadOf(_, head) => Some(head.position.0),
        }
    }

    #[test]
    fn a_blank_worker_that_speaks_first_is_no_sign_that_the_cluster_is_new() {
        let now = Instant::now();
        let mut heads = Heads::new(now, true);
        let (address, head, progress) = (Address::from("w0"), at(0), Progress::default());
        heads.hear(
            CompareHead { address, head, progress, members: 0, shards: 0, has_diverged: false },
            now,
        );
        assert!(heads.allow_founding(1, now) && !heads.allow_founding(3, now));
        assert!(heads.allow_founding(3, now + LISTENING));
    }

    #[test]
    fn the_log_goes_on_only_from_a_position_at_which_every_shard_is_held() {
        assert_eq!(choice(&[(9, 9, &[0, 1])], 0), None, "another may be about to speak");
        assert_eq!(choice(&[(9, 9, &[0, 1])], 2), Some(LOG_END));
        assert_eq!(choice(&[(9, 9, &[0])], 60), None);
        assert_eq!(choice(&[(20, 15, &[0, 1])], 60), None, "a crash would leave it behind the log");
        assert_eq!(choice(&[(20, 20, &[0]), (20, 20, &[1]), (9, 9, &[0, 1])], 2), Some(20));
        let uneven: [(_, _, &[_]); 4] =
            [(30, 30, &[0]), (20, 20, &[0, 1]), (0, 0, &[]), (0, 0, &[])];
        assert_eq!((choice(&uneven, 2), choice(&uneven, 60)), (None, Some(20)));
        assert_eq!(choice(&[(30, 30, &[0]), (20, 20, &[1])], 60), None);
    }

    #[test]
    fn a_forced_log_keeps_no_less_than_the_operator_is_told() {
        let (mut heads, now) = heard(&[(30, 30, &[0]), (20, 20, &[0, 1])], 60);
        assert_eq!(heads.source_if_forced(at(LOG_END), now), Some("w1".into()));
        heads.promised = Some(log_id(at(20)));
        let goes_on = [19, 20].map(|start| heads.check_reach(log_id(at(start)), None).is_ok());
        assert_eq!(goes_on, [false, true]);
    }

    #[test]
    fn no_head_is_given_up_while_a_member_that_could_complete_it_is_away() {
        assert_eq!(choice(&[(20, 20, &[0]), (9, 9, &[0, 1])], 60), None);
        assert_eq!(choice(&[(30, 30, &[0]), (20, 20, &[0, 1])], 60), None);
    }
}
