//! What a voter does when the log may have lost entries that were committed.
//!
//! That is whenever it recovers with no majority that has been running meanwhile: it is the only voter, or
//! most have restarted, or it was forced. Their disks may all be old, and only the workers can tell.
//!
//! **It asks the workers.** A worker's head is committed, so it is a log that may be more up to date than any
//! voter's. A store cannot go back, so if one is ahead, the log starts anew from there. That is done only at a
//! head where every shard is durable, since the log will have nothing from before it. Workers that are behind
//! [leap](super::levelling) there if they can, or else copy their shards, as after any long absence.
//!
//! **It waits for every member that it knows of,** since the one that is silent may be the only one that is ahead. Those are
//! the members at the position that it would go on from, but for any that had been drained or given up on.
//!
//! **It gives up nothing that it knows it has acknowledged.** If neither its log nor the workers reach its [watermark](super::watermark), it waits to be forced.
//! So it does if the furthest head lacks a shard. Not even by force does it go on from such a head, which would strand that shard for good.
//!
//! **It listens for the full time, whoever has spoken.** The log and any worker may be older than some of the members,
//! so no list of theirs shows that everyone has been heard. Only time does: a running worker speaks within [`LISTENING`](super::heads::LISTENING).
//! For those that are not running, see [`later_workers`](super::later_workers). For those that have crashed, see [`last_writes`](super::last_writes).
//!
//! **It begins an epoch** (see [`Lineage`](weir_cluster::Lineage)), by voting for itself in a term far ahead.
//! To Raft that is a candidate that failed, which is always safe. Every majority then includes a voter that has
//! done so, and so whatever is written from now on can be told from what an absent worker or voter may have.
//! Such a node has *diverged*. It takes no part, and its disk is left as it is.
//!
//! **It does not choose between epochs by the clock.** A diverged node may seem ahead because clocks were once. So a head
//! is taken only if it has been through the epochs of this log and of every worker that speaks. Otherwise the operator chooses.

use std::sync::{Arc, atomic::Ordering};
use std::time::Duration;

use tokio::time::Instant;
use weir_cluster::{Entry, Stamp, Term};
use weir_net::Address;

use super::heads::Start;
use super::ledger::proposal_of;
use super::record::Record;
use super::types::{Checkpoint, LogId, Vote, log_id, stamp, term};
use super::{Member, Shared};
use crate::protocol::{CompareHead, CopyHead};

const COPY_TIMEOUT: Duration = Duration::from_secs(30);

pub const TWO_HISTORIES: &str = "two histories";
pub const REPLACE_FOLDER: &str = "move its folder aside, and start it empty";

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
        let cut = self.storage.contents().purged.map_or(0, |id| id.index);
        self.heads.lock().cut = cut;
        self.level_workers(stamp(last)).await;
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
        let start = base.as_ref().map_or(last, |base| base.id);
        self.heads.lock().check_none_ahead_fell_silent(stamp(start))?;
        self.heads.lock().check_reach(start, acknowledged)?;
        self.vouch_for_last_writes(base.as_ref().unwrap_or(&end)).await?;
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
        self.level_workers(Stamp::default()).await;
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

    pub(super) async fn copy_head(
        &self,
        worker: &Address,
        wanted: Stamp,
    ) -> Result<Checkpoint, String> {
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
