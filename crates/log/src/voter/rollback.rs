//! What a voter does when the log may have lost entries that were committed.
//!
//! That is whenever it recovers with no majority that has been running meanwhile: it is the only voter, or
//! most have restarted, or it was forced. Their disks may all be old, and only the workers can tell.
//!
//! **It asks the workers.** What a worker has is committed, so it may be more up to date than any voter's log. A store cannot
//! go back, so the log must reach the furthest. It [takes the entries](super::restore) from the workers' copies of the log and from their windows.
//! If those do not reach, it starts anew from a head at which every shard is durable, since it will have nothing from before
//! that. Workers that are behind then copy their shards, as after any long absence.
//!
//! **It waits for every member that it knows of,** since the one that is silent may be the only one that is ahead. Those are
//! the members at the position that it would go on from, but for any that had been drained or given up on.
//!
//! **It gives up nothing that it knows it has acknowledged.** If neither its log nor the workers reach its [watermark](super::watermark), it waits to be forced.
//! So it does if some shard cannot be brought to the furthest entry. Not even by force does it go on from there, which would strand that shard for good.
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
use weir_cluster::{Roster, Term};

use super::heads::Start;
use super::ledger::proposal_of;
use super::record::Record;
use super::restore::Resumption;
use super::types::{Checkpoint, LogId, Vote, log_id, stamp, term};
use super::{Member, Shared};
use crate::protocol::{CompareHead, CopyHead, OfferEntries, Parting};

const COPY_TIMEOUT: Duration = Duration::from_secs(30);

pub const TWO_HISTORIES: &str = "two histories";
pub const REPLACE_FOLDER: &str = "move its folder aside, and start it empty";

impl Shared {
    pub(super) fn serve_heads(self: &Arc<Self>) {
        self.serve(|voter, head: CompareHead| async move { voter.compare_head(head).await });
        self.serve(|voter, OfferEntries(head, extents)| async move {
            voter.compare_head(CompareHead { extents, ..head }).await
        });
    }

    async fn compare_head(&self, head: CompareHead) -> (Option<Parting>, Arc<Roster>) {
        if self.member.get().is_none() {
            self.heads.lock().hear(head, Instant::now());
            return (None, self.voters());
        }
        let parting = async { self.leadership()?.compare(head).await };
        (parting.await, self.voters())
    }

    /// Makes this log reach the workers, and begins an epoch. Or says what is in the way.
    pub(super) async fn guard_against_rollback(&self, seat: u64) -> Result<(), String> {
        let end = self.end_of_log().await.ok_or("it cannot read its log")?;
        // Until there are shards, no worker has anything to lose.
        let placement = Some(end.state.placement.clone()).filter(|it| it.is_placed());
        let (last, placement) = (end.id, placement.unwrap_or_default());
        self.examine_copies().await?;
        let has = |stamp| self.storage.contents().descends_from(log_id(stamp));
        let start = self.heads.lock().choose((stamp(last), &placement), has, Instant::now())?;
        let resumption = self.resumption(&start).await?;
        let base = resumption.as_ref().map(|it| it.end.clone());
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
        let voters = self.voters();
        if let Some(resumption) = resumption {
            self.begin_resuming(&resumption);
            self.finish_resuming(&resumption).await?;
        }
        self.storage.write(Record::Vote(Vote::new(number, seat)));
        self.storage.flush().await;
        if self.voters() == voters {
            Ok(())
        } else {
            Err("it has just learned who the voters are".into())
        }
    }

    /// Gives a blank voter, whose peers are all blank too, the log of workers that name it as theirs.
    pub(super) async fn revive(&self) -> Option<()> {
        self.examine_copies().await.ok()?;
        let start = self.heads.lock().choose_for_blank(Instant::now())?;
        let resumption = self.resumption(&start).await.ok()??;
        resumption.end.voters.seat_of(self.endpoint.address())?;
        let all_spoke = self.heads.lock().allow_revival(&resumption.end.state.placement);
        (all_spoke || self.is_forced()).then_some(())?;
        {
            let _one_at_a_time = self.founding.lock();
            let is_blank = self.storage.contents().base.is_none();
            is_blank.then(|| self.begin_resuming(&resumption))?;
        }
        // If this fails, the voter goes on like any whose log is short.
        let _ = self.finish_resuming(&resumption).await;
        Some(())
    }

    /// Takes the workers' log if that has newer voters, since those of this log may never answer again. Like any
    /// copy of a more up-to-date log that is safe at any time. The voter must still survey the voters that it then knows.
    pub(super) async fn learn_voters_from_workers(&self) -> Option<()> {
        let last = stamp(self.storage.contents().last()?);
        self.examine_copies().await.ok()?;
        let start = self.heads.lock().unexamined_start(last, Instant::now())?;
        let resumption = self.resumption(&start).await.ok()??;
        if resumption.end.voters.version() <= self.voters().version() {
            self.heads.lock().examined = Some(stamp(resumption.end.id));
            return None;
        }
        self.begin_resuming(&resumption);
        self.finish_resuming(&resumption).await.ok()
    }

    /// Writes what comes before the workers' entries.
    fn begin_resuming(&self, Resumption { end, chain }: &Resumption) {
        let last = self.storage.contents().last().map_or(0, |last| last.index);
        tracing::warn!(
            "the log ended at position {last}, and goes on from the workers' position {}: \
             only writes that were acknowledged after that, if any, are lost",
            end.position()
        );
        // No log may be ahead of its voter's vote.
        let vote = Vote::new(end.id.leader_id.term, end.id.leader_id.node_id);
        if self.storage.contents().vote < Some(vote) {
            self.storage.write(Record::Vote(vote));
        }
        match chain {
            None => self.storage.start_from(end),
            Some((chain, start)) if chain.own.is_none() => self.storage.start_from(start),
            Some(_) => {}
        }
    }

    async fn finish_resuming(&self, Resumption { end, chain }: &Resumption) -> Result<(), String> {
        match chain {
            Some((chain, _)) => self.append_chain(chain, stamp(end.id)).await,
            None => Ok(()),
        }
    }

    /// How the log gets to `start`, unless it is there already. It fails if that is of another history.
    async fn resumption(&self, start: &Start) -> Result<Option<Resumption>, String> {
        let Some((worker, _)) = start.worker_and_stamp() else { return Ok(None) };
        let resumption = self.look_up(start).await?;
        let last = self.storage.contents().last().map(stamp).unwrap_or_default();
        let descent = self.heads.lock().check_descent(&resumption.end.state, last);
        descent.map_err(|rival| format!("{rival} and worker {worker} have {TWO_HISTORIES}"))?;
        Ok(Some(resumption))
    }

    /// What the workers have for a `start` that is beyond the log's end.
    pub(super) async fn look_up(&self, start: &Start) -> Result<Resumption, String> {
        let (worker, wanted) = start.worker_and_stamp().ok_or("no worker is ahead")?;
        let found = match start {
            Start::Copied(..) => self.heads.lock().replays.iter().find_map(|replay| {
                let end = replay.stops().find(|stop| stamp(stop.id) == wanted)?.clone();
                Some(Resumption { end, chain: Some((replay.chain.clone(), replay.start.clone())) })
            }),
            _ => {
                let reply = self.endpoint.call(worker, CopyHead, COPY_TIMEOUT).await;
                let (head, time, state) =
                    reply.map_err(|error| format!("its log is behind worker {worker}: {error}"))?;
                let end = Checkpoint::of(head, time, state).filter(|_| head == wanted);
                end.map(|end| Resumption { end, chain: None })
            }
        };
        let ours = self.storage.contents().base.as_ref().map(|base| base.cluster);
        let found = found.filter(|it| ours.is_none_or(|cluster| cluster == it.end.cluster));
        found.ok_or_else(|| format!("worker {worker} has moved on"))
    }

    /// What the whole log adds up to, committed or not.
    pub(super) async fn end_of_log(&self) -> Option<Checkpoint> {
        let last = self.storage.contents().last()?;
        let end = self.checkpoint_at(last).await?;
        self.heads.lock().end = Some(end.clone());
        Some(end)
    }

    /// What it adds up to at one of its entries.
    pub(super) async fn checkpoint_at(&self, id: LogId) -> Option<Checkpoint> {
        if let Some(known) = self.heads.lock().end.clone().filter(|end| end.id == id) {
            return Some(known);
        }
        let mut reached = self.storage.contents().base.clone()?;
        while reached.id.index < id.index {
            let entries = self.storage.read(reached.id.index + 1..id.index + 1).await.ok()?;
            entries.first()?;
            for entry in entries {
                reached.advance(entry.log_id, proposal_of(entry).as_ref())?;
            }
        }
        (reached.id == id).then_some(reached)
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
