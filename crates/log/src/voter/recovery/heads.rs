//! Where a log that may have [gone back](super::rollback) is to go on from, by what the workers say. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use weir_cluster::{ClusterState, Placement, Stamp};
use weir_net::Address;
use weir_planted::Bug;

use super::obstacle::{Obstacle, Shortfall};
use crate::log_copy::{self, Extent};
use crate::protocol::{AskLoadedShards, CompareHead};
use crate::voter::restore::chain::Chain;
use crate::voter::restore::replay::Replay;
use crate::voter::types::{Checkpoint, LogId, stamp};

/// Every worker that is running speaks within this long of the first, and goes on doing so.
pub(super) const LISTENING: Duration = Duration::from_millis(1500);
/// If no copy of the log reaches them, workers that are ahead get this long to come to one position, and to flush their stores there.
const SETTLING: Duration = Duration::from_secs(30);

/// What the workers have told a voter that is recovering.
#[derive(Default)]
pub struct Heads {
    latest: BTreeMap<Address, (CompareHead, Instant)>,
    /// The furthest entry of each worker that has spoken at all, unless it had diverged.
    remembered: BTreeMap<Address, Option<Stamp>>,
    /// The members that an operator has said are gone for good, unless they have spoken since.
    pub(super) forgotten: BTreeSet<Address>,
    /// The workers whose cluster has been found to have other voters.
    pub(super) strays: BTreeSet<Address>,
    /// What the log has. It cannot bring a worker from before its start up to date.
    own: Option<Extent>,
    /// The chains of the workers' entries that have been read.
    pub replays: Vec<Replay>,
    /// The start of the present unbroken run of words.
    heard_since: Option<Instant>,
    /// When the voter started, and whether that was on a blank disk.
    started: Option<Instant>,
    was_blank: bool,
    /// What the log added up to when it was last read.
    pub end: Option<Checkpoint>,
    /// The last head of a worker that was looked at for a newer roster.
    pub(super) examined: Option<Stamp>,
    /// Whether it waits for workers that have not spoken, and whether it has been told not to.
    pub(super) is_stuck: bool,
    pub(super) is_forced: bool,
    /// The last position that it has acknowledged, if that is lost.
    lost_watermark: Option<u64>,
    /// What it last found of the furthest head, if that lacks a shard.
    pub shortfall: Option<Shortfall>,
    /// The members that a voter with no log waits for.
    silent_members: Vec<Address>,
    /// The last position that it has been told to give up.
    may_lose: Option<u64>,
    /// The last entry that the operator has been told is kept.
    pub promised: Option<LogId>,
}

/// Where the log is to go on from.
#[derive(Debug, PartialEq)]
pub enum Start {
    OwnEnd,
    /// It takes the entries up to there from workers, and the last of them from this one.
    Copied(Address, Stamp),
    /// It starts anew, with no entry from before that.
    HeadOf(Address, Stamp),
}

impl Start {
    pub fn worker_and_stamp(&self) -> Option<(&Address, Stamp)> {
        match self {
            Start::OwnEnd => None,
            Start::Copied(worker, stamp) | Start::HeadOf(worker, stamp) => Some((worker, *stamp)),
        }
    }

    fn stamp(&self) -> Option<Stamp> {
        Some(self.worker_and_stamp()?.1)
    }
}

/// Orders entries by how up to date a log is that ends with them. The longest may be of a history that was given up.
fn rank(stamp: Stamp) -> Stamp {
    if Bug::ChooseLongestCopy.is_planted() {
        Stamp { term: Default::default(), ..stamp }
    } else {
        stamp
    }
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

    /// Whether some worker that speaks has a cluster, of which it may have every row. A few [strays](Self::strays) are not enough.
    pub fn show_a_cluster(&mut self, now: Instant) -> bool {
        self.forget_silent(now);
        let mut with_shards = self.latest.iter().filter(|(_, (head, _))| head.shards > 0);
        with_shards.clone().count() * 2 > self.latest.len()
            || with_shards.any(|(worker, _)| !self.strays.contains(worker))
    }

    /// Whether every running worker has had time to speak, and none has had shards.
    pub fn show_no_cluster(&mut self, now: Instant) -> bool {
        self.forget_silent(now);
        !self.has_just_started(now) && self.latest.values().all(|(head, _)| head.shards == 0)
    }

    /// What a voter with no log waits for.
    pub(super) fn obstacle_to_revival(&mut self, now: Instant) -> Obstacle {
        let (shortfall, silent) = (self.shortfall.clone(), self.silent_members.clone());
        if self.show_a_cluster(now) {
            Obstacle::LogIsGone { shortfall, silent }
        } else {
            Obstacle::NotCreated
        }
    }

    /// Whether a blank voter may found a cluster of so many `workers`. If they have one, that would shut them all out.
    pub fn allow_founding(&mut self, workers: usize, now: Instant) -> bool {
        !self.show_a_cluster(now) && (self.speakers() >= workers || !self.has_just_started(now))
    }

    pub fn hear(&mut self, head: CompareHead, now: Instant) {
        self.forget_silent(now);
        self.heard_since.get_or_insert(now);
        self.forgotten.retain(|it| it.id() != head.address.id());
        self.remembered.insert(head.address.clone(), (!head.has_diverged).then(|| head.furthest()));
        self.latest.insert(head.address.clone(), (head, now));
    }

    pub fn has_spoken(&self, worker: &Address) -> bool {
        self.speaker_for(worker).is_some()
    }

    /// The addresses at which to call the members of `placement` that are awaited.
    pub(super) fn whereabouts(&self, placement: &Placement) -> Vec<Address> {
        placement.awaited().map(|it| self.speaker_for(it).unwrap_or(it).clone()).collect()
    }

    /// Where the folder of `member` speaks from, or else an empty one that has its location. No move is recorded without a leader.
    fn speaker_for(&self, member: &Address) -> Option<&Address> {
        let mut empty = self.latest.iter().filter(|(_, (head, _))| head.shards == 0);
        (self.latest.get_key_value(member).map(|(speaker, _)| speaker))
            .or_else(|| self.latest.keys().find(|it| it.id() == member.id()))
            .or_else(|| Some(empty.find(|(it, _)| it.as_str() == member.as_str())?.0))
    }

    /// How many workers speak. Copies of one folder count once.
    fn speakers(&self) -> usize {
        BTreeSet::from_iter(self.latest.keys().map(Address::id)).len()
    }

    /// The words of the workers that are not known to have diverged.
    fn heads(&self) -> impl Iterator<Item = &CompareHead> + Clone {
        self.latest.values().map(|(head, _)| head).filter(|head| !head.has_diverged)
    }

    /// Where a log that ends at `last` would go on from, if it were forced now.
    pub fn start_if_forced(&mut self, last: Stamp, now: Instant) -> Option<Start> {
        self.forget_silent(now);
        self.best_beyond(last, self.heads().map(|head| head.shards).max()?)
    }

    /// The furthest position beyond `last` that can have all of so many `shards`.
    fn best_beyond(&self, last: Stamp, shards: usize) -> Option<Start> {
        let heads = Vec::from_iter(self.heads());
        let copied = self.replays.iter().filter_map(|replay| {
            let end = stamp(replay.furthest_whole(&heads)?.id);
            (end > last).then(|| Start::Copied(replay.chain.source().clone(), end))
        });
        let saved = furthest_whole(&self.ahead_of(last), shards);
        let saved = saved.map(|it| Start::HeadOf(it.address.clone(), it.head));
        let is_preferred =
            |start: &Start| matches!(start, Start::Copied(..)) == self.prefers_entries();
        saved.into_iter().chain(copied).max_by_key(|it| (it.stamp().map(rank), is_preferred(it)))
    }

    /// With the entries, workers that are behind need not copy their shards. But a voter of release 0.3 cannot read
    /// one that was made from the stream, so they are the last resort for as long as there may be such voters.
    fn prefers_entries(&self) -> bool {
        self.replays.iter().any(|replay| replay.end.state.format >= log_copy::FORMAT)
    }

    fn chains(&self) -> Vec<Chain> {
        let offers =
            self.heads().flat_map(|it| it.extents.iter().map(|extent| (&it.address, extent)));
        Chain::all(&Vec::from_iter(offers), self.own.as_ref())
    }

    fn is_read(&self, chain: &Chain) -> bool {
        self.replays.iter().any(|replay| replay.chain == *chain)
    }

    /// The chains beyond the `own` log that have yet to be read, once the running workers have all had time to speak.
    pub fn unread_chains(&mut self, own: Option<Extent>, now: Instant) -> Vec<Chain> {
        self.forget_silent(now);
        self.own = own;
        let mut chains = self.chains();
        self.replays.retain(|replay| chains.contains(&replay.chain));
        let has_listened = self.heard_since.is_some_and(|since| now - since >= LISTENING);
        chains.retain(|chain| has_listened && !self.is_read(chain));
        chains
    }

    /// What the workers have yet to say about the staged writes in those that have been read.
    pub fn questions_about_loads(&self) -> Vec<(CompareHead, AskLoadedShards)> {
        let pairs = self.replays.iter().flat_map(|replay| self.heads().map(move |it| (replay, it)));
        let questions = pairs.flat_map(|(replay, worker)| {
            replay.questions_for(worker).into_iter().map(|question| (worker.clone(), question))
        });
        questions.collect()
    }

    /// Whether all of so many `shards` are served by workers that are at `position` or later, in a log that holds what `has` says.
    fn are_served_from(&self, position: u64, has: impl Fn(Stamp) -> bool, shards: usize) -> bool {
        let within = self.heads().filter(|it| has(it.head) && it.head.position.0 >= position);
        let held = within.flat_map(|it| it.progress.heirs(&it.progress.serving, shards as u16));
        BTreeSet::from_iter(held).len() >= shards
    }

    /// The last position that it knows to be committed, and cannot go on from.
    pub fn known_loss(&self) -> Option<u64> {
        self.lost_watermark.max(self.shortfall.as_ref().map(|it| it.position))
    }

    /// The heads beyond `last`, furthest first.
    fn ahead_of(&self, last: Stamp) -> Vec<&CompareHead> {
        let mut ahead = Vec::from_iter(self.heads().filter(|it| it.head > last));
        ahead.sort_by_key(|head| std::cmp::Reverse(head.head));
        ahead
    }

    fn forget_silent(&mut self, now: Instant) {
        self.latest.retain(|_, (_, at)| now - *at < LISTENING);
        self.heard_since.take_if(|_| self.latest.is_empty());
    }

    /// An operator who forces past missing voters has not yet been told of missing workers, nor then of a loss.
    pub(super) fn force(&mut self) {
        self.is_forced |= self.is_stuck;
        self.may_lose = self.may_lose.max(self.known_loss());
    }

    /// Chooses, for a log that ends at `last`, has had `placement`, and holds the entries that `has` says.
    pub(super) fn choose(
        &mut self,
        (last, placement): (Stamp, &Placement),
        has: impl Fn(Stamp) -> bool,
        now: Instant,
    ) -> Result<Start, Obstacle> {
        self.forget_silent(now);
        self.shortfall = None;
        let listened = self.heard_since.map_or(Duration::ZERO, |since| now - since);
        let shards = self.heads().map(|it| it.shards).fold(placement.shards().count(), usize::max);
        if shards == 0 && !self.was_blank && self.has_just_started(now) {
            return Err(Obstacle::NoShardsYet);
        }
        let speakers = self.speakers();
        let is_whole_roll = self.heads().all(|head| head.members <= speakers);
        // With no shards anywhere the cluster is new: it has waited above, or in `allow_founding`.
        let has_listened = listened >= LISTENING || (shards == 0 && is_whole_roll);

        let (ahead, best) = (self.ahead_of(last), self.best_beyond(last, shards));
        let furthest =
            self.heads().max_by_key(|it| rank(it.furthest())).filter(|it| it.furthest() > last);
        let lost = furthest.filter(|it| best.as_ref().and_then(Start::stamp) < Some(it.furthest()));
        let is_level = ahead.iter().all(|head| head.head == ahead[0].head && is_saved(head));
        let is_copied =
            lost.is_none() && self.prefers_entries() && matches!(best, Some(Start::Copied(..)));
        let is_settled = ((is_level || is_copied) && has_listened) || listened >= SETTLING;
        if furthest.is_some() && !(is_settled && self.chains().iter().all(|it| self.is_read(it))) {
            return Err(Obstacle::WorkersAreSaving);
        }
        let is_served_from = |position| self.are_served_from(position, &has, shards);
        let is_served = is_served_from(0);
        if let Some(lost) = lost {
            let (position, cut) =
                (lost.furthest().position.0, self.own.as_ref().map(Extent::start));
            // If only a copy of the log is ahead, the log's own end strands no store.
            let has_fallback = best.is_some()
                || is_served_from(cut.unwrap_or_default().position.0)
                || (cut.is_some() && ahead.is_empty());
            if !has_fallback || self.may_lose < Some(position) {
                let shortfall = Shortfall { worker: lost.address.clone(), position, has_fallback };
                let heads = Vec::from_iter(
                    self.heads().map(|it| (&it.address, it.head, it.progress.durable, &it.extents)),
                );
                tracing::debug!(?heads, own = ?self.own, "{shortfall}");
                let are_silent = lost.members > speakers;
                (self.is_stuck, self.shortfall) = (true, Some(shortfall.clone()));
                return Err(Obstacle::UnevenWorkers { shortfall, are_silent });
            }
        }
        if let Some(best) = best {
            return Ok(best);
        }
        let has_all = is_whole_roll && self.heads().all(|head| has(head.head));
        self.check_all_spoke(placement)?;
        if ((has_all || is_served) && has_listened) || self.is_forced {
            return Ok(Start::OwnEnd);
        }
        self.is_stuck = true;
        Err(Obstacle::NeedsWorkers(Vec::new()))
    }

    /// Names the members of `placement` that are silent, if there are any and the operator has not said to go on.
    pub(super) fn check_all_spoke(&mut self, placement: &Placement) -> Result<(), Obstacle> {
        let silent = self.silent_members_of(placement);
        self.wait_for(silent).map_err(Obstacle::NeedsWorkers)
    }

    /// Likewise for the workers that were last heard to be ahead of `start`, members or not.
    pub(super) fn check_none_ahead_fell_silent(&mut self, start: Stamp) -> Result<(), Obstacle> {
        let ahead = self.remembered.iter().filter(|(_, head)| **head > Some(start));
        let silent = self.silent_among(ahead.map(|(worker, _)| worker));
        self.wait_for(silent).map_err(Obstacle::NeedsWorkersThatWereAhead)
    }

    fn wait_for(&mut self, silent: Vec<Address>) -> Result<(), Vec<Address>> {
        if silent.is_empty() || self.is_forced {
            return Ok(());
        }
        self.is_stuck = true;
        Err(silent)
    }

    fn silent_members_of(&self, placement: &Placement) -> Vec<Address> {
        self.silent_among(placement.awaited().filter(|it| !self.forgotten.contains(it)))
    }

    fn silent_among<'a>(&self, workers: impl Iterator<Item = &'a Address>) -> Vec<Address> {
        workers.filter(|it| !self.has_spoken(it)).cloned().collect()
    }

    /// Checks that a log that goes on from `start` has what the operator was promised.
    pub(super) fn check_promise(&self, start: LogId) -> Result<(), Obstacle> {
        if self.promised > Some(start) { Err(Obstacle::KeepsLessThanPromised) } else { Ok(()) }
    }

    /// The position of what was `acknowledged`, if that is beyond `start` and the operator has not given it up.
    pub(super) fn note_watermark(
        &mut self,
        start: LogId,
        acknowledged: Option<LogId>,
    ) -> Option<u64> {
        let lost = acknowledged.filter(|&id| id > start && self.may_lose < Some(id.index))?;
        self.lost_watermark = Some(lost.index);
        self.lost_watermark
    }

    /// Checks that the `state` of `worker` is later than a log that ends at `last`, and than every worker, whatever clocks have said.
    pub(super) fn check_descent(
        &mut self,
        worker: &Address,
        state: &ClusterState,
        last: Stamp,
    ) -> Result<(), Obstacle> {
        let is_apart = |stamp: Stamp| !state.has_epoch(stamp.term.epoch());
        let apart = self.heads().find(|it| is_apart(it.head) || is_apart(it.furthest()));
        let rival =
            if is_apart(last) { Some(None) } else { apart.map(|it| Some(it.address.clone())) };
        self.is_stuck |= rival.is_some();
        let fork = rival.map(|rival| Obstacle::ForkedFromWorker { worker: worker.clone(), rival });
        fork.filter(|_| !self.is_forced).map_or(Ok(()), Err)
    }

    /// Where a log which ends at `last` would go on from, if that is beyond its end and has not been examined.
    pub(super) fn unexamined_start(&mut self, last: Stamp, now: Instant) -> Option<Start> {
        let told = (self.is_stuck, self.shortfall.clone());
        let start = self.choose((last, &Placement::default()), |_| false, now);
        (self.is_stuck, self.shortfall) = told;
        start.ok().filter(|start| start.stamp().is_some_and(|it| self.examined != Some(it)))
    }

    /// Chooses for a voter that has no log.
    pub(super) fn choose_for_blank(&mut self, now: Instant) -> Option<Start> {
        let start = self.choose((Stamp::default(), &Placement::default()), |_| false, now);
        (self.is_stuck, self.silent_members) = (false, Vec::new());
        start.ok()
    }

    /// Whether such a voter may take a log that has this `placement`. That takes every member
    /// that is awaited, and most of them with their folders. Otherwise the operator may have meant to create a new cluster.
    pub(super) fn allow_revival(&mut self, placement: &Placement) -> bool {
        let with_shards = self.latest.iter().filter(|(_, (head, _))| head.shards > 0);
        let with_shards = BTreeSet::from_iter(with_shards.map(|(it, _)| it.id())).len();
        self.silent_members = self.silent_members_of(placement);
        self.silent_members.is_empty() && with_shards * 2 > placement.awaited().count()
    }
}

#[cfg(test)]
mod tests {
    use weir_cluster::{Progress, Term};
    use weir_types::{Position, ShardId};

    use super::*;
    use crate::voter::types::log_id;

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
                    extents: Vec::new(),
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
            Start::Copied(_, head) | Start::HeadOf(_, head) => Some(head.position.0),
        }
    }

    #[test]
    fn a_blank_worker_that_speaks_first_is_no_sign_that_the_cluster_is_new() {
        let now = Instant::now();
        let mut heads = Heads::new(now, true);
        let (address, head, progress) = (Address::from("w0"), at(0), Progress::default());
        heads.hear(
            CompareHead {
                address,
                head,
                progress,
                members: 0,
                shards: 0,
                has_diverged: false,
                extents: Vec::new(),
            },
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
        assert_eq!((choice(&uneven, 2), choice(&uneven, 60)), (None, None));
        assert_eq!(choice(&[(30, 30, &[0]), (20, 20, &[1])], 60), None);
    }

    #[test]
    fn force_gives_up_a_head_only_for_a_position_at_which_every_shard_is_held() {
        let forced = |workers: &[(_, _, &[_])]| {
            let (mut heads, now) = heard(workers, 60);
            let log = (at(LOG_END), &Placement::default());
            heads.choose(log, |stamp| stamp <= at(LOG_END), now).unwrap_err();
            heads.force();
            heads.choose(log, |stamp| stamp <= at(LOG_END), now).ok()
        };
        let at_20 = Start::HeadOf("w1".into(), at(20));
        assert_eq!(forced(&[(30, 30, &[0]), (20, 20, &[0, 1])]), Some(at_20));
        assert_eq!(forced(&[(30, 30, &[0]), (9, 9, &[0, 1])]), Some(Start::OwnEnd));
        assert_eq!(forced(&[(30, 30, &[0]), (20, 20, &[1])]), None);
    }

    #[test]
    fn a_forced_log_keeps_no_less_than_the_operator_is_told() {
        let (mut heads, now) = heard(&[(30, 30, &[0]), (20, 20, &[0, 1])], 60);
        assert_eq!(
            heads.start_if_forced(at(LOG_END), now),
            Some(Start::HeadOf("w1".into(), at(20)))
        );
        heads.promised = Some(log_id(at(20)));
        let goes_on = [19, 20].map(|start| heads.check_promise(log_id(at(start))).is_ok());
        assert_eq!(goes_on, [false, true]);
    }

    #[test]
    fn no_head_is_given_up_while_a_member_that_could_complete_it_is_away() {
        assert_eq!(choice(&[(20, 20, &[0]), (9, 9, &[0, 1])], 60), None);
        assert_eq!(choice(&[(30, 30, &[0]), (20, 20, &[0, 1])], 60), None);
    }
}
