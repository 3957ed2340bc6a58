//! The I/O of a voter's [recovery](super::recovery). It does what each state says, and decides nothing.

use std::sync::{Arc, atomic::Ordering};
use std::{collections::BTreeSet, time::Duration};

use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};
use weir_cluster::Roster;
use weir_net::Address;
use weir_planted::Bug;

use super::farewell::Survey;
use super::record::Record;
use super::recovery::rollback::{Epoch, Statement};
use super::recovery::survey::{Adoption, Answers};
use super::recovery::{Facts, Next, Obstacle, Recovery, State};
use super::restore::Resumption;
use super::standing::Standing;
use super::types::{LogId, Vote, stamp};
use super::{Member, Shared};
use crate::folder_mark::{AskLastContact, AskProvenance};
use crate::protocol::{CompareHead, CopyLog, OfferEntries, Parting};

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const SURVEY_PAUSE: Duration = Duration::from_millis(50);

impl Shared {
    pub(super) fn serve_recovery(self: &Arc<Self>) {
        self.serve(|voter, request: CopyLog| async move { voter.copy_out(request).await });
        self.serve(|voter, head: CompareHead| async move { voter.compare_head(head).await });
        self.serve(|voter, OfferEntries(head, extents)| async move {
            voter.compare_head(CompareHead { extents, ..head }).await
        });
    }

    async fn compare_head(&self, head: CompareHead) -> (Option<Parting>, Arc<Roster>) {
        if self.member.get().is_none() {
            self.recovery.lock().heads.hear(head, Instant::now());
            return (None, self.voters());
        }
        let parting = async { self.leadership()?.compare(head).await };
        (parting.await, self.voters())
    }

    /// Returns this voter's seat, once it may take part.
    pub(super) async fn recover(&self) -> u64 {
        if Bug::VoteAfterRollback.is_planted()
            && self.storage.contents().base.is_some()
            && let Some(seat) = self.voters().seat_of(self.endpoint.address())
        {
            return seat as u64;
        }
        let (mut state, life) = (State::Surveying, self.host.random());
        loop {
            if let State::Admitted(seat) = state {
                if self.storage.contents().farewell.is_some() {
                    self.storage.write(Record::Farewell(None));
                }
                return seat;
            }
            state = self.advance(state, life).await.unwrap_or_else(State::Waiting);
        }
    }

    async fn advance(&self, state: State, life: u64) -> Next {
        match state {
            State::Surveying => {
                let answers = self.survey(life).await;
                self.decide(|it, facts| it.surveyed(answers, facts))
            }
            State::Adopting(adoption) => {
                self.adopt(&adoption).await?;
                self.decide(|it, facts| it.adopted(adoption, facts))
            }
            State::Reading(seating) => {
                let end = self.end_of_log().await;
                self.decide(|it, _| it.read(seating, end))
            }
            State::Examining(goal) => {
                let outcome = self.examine_copies().await;
                self.decide(|it, facts| it.examined(goal, outcome, facts))
            }
            State::LookingUp(goal, start) => {
                let (worker, _) = start.worker_and_stamp().expect("it is beyond the log");
                let found = self.look_up(&start).await;
                self.decide(|it, facts| it.looked_up(goal, worker, found, facts))
            }
            State::Questioning(plan) => {
                let statements = join_all(plan.members.iter().map(|it| self.question(it)));
                let (statements, originals) = join(statements, self.count_originals()).await;
                self.decide(|it, facts| it.questioned(plan, &statements, originals, facts))
            }
            State::Restoring(resumption) => {
                // If this fails, the voter goes on like any whose log is short.
                self.resume(&resumption).await?;
                Err(Obstacle::LearnedVoters)
            }
            State::BeginningEpoch(epoch) => {
                self.begin_epoch(&epoch).await?;
                self.decide(|it, facts| it.begun(epoch, facts))
            }
            State::Waiting(obstacle @ Obstacle::Diverged { .. }) => {
                self.part(obstacle);
                std::future::pending().await
            }
            State::Waiting(obstacle) => {
                if std::mem::replace(&mut self.recovery.lock().obstacle, obstacle.clone())
                    != obstacle
                {
                    tracing::info!("this voter takes no part yet: {obstacle}");
                }
                sleep(SURVEY_PAUSE).await;
                Ok(State::Surveying)
            }
            State::Admitted(_) => Ok(state),
        }
    }

    fn decide(&self, step: impl FnOnce(&mut Recovery, &Facts) -> Next) -> Next {
        let (recovery, log) = (&mut *self.recovery.lock(), &*self.storage.contents());
        let facts = Facts {
            me: self.endpoint.address(),
            log,
            voters: log.voters().unwrap_or(&self.listed).clone(),
            acknowledged: self.storage.acknowledged(),
            is_original: self.mark.provenance().is_original,
            now: Instant::now(),
        };
        step(recovery, &facts)
    }

    async fn survey(&self, life: u64) -> Answers {
        let (voters, asked) = (self.voters(), Instant::now());
        let me = self.endpoint.address();
        let is_blank = self.storage.contents().base.is_none();
        // An heir whose copy of the log is still short, or a voter with an old disk, may know the present
        // voters only by its list. They can bring it a better log, but only those with a seat make it sure.
        let listed = self.listed.seats().iter().filter(|voter| !voters.retired().contains(voter));
        let known: BTreeSet<_> = voters.seats().iter().chain(voters.heir()).chain(listed).collect();
        // A blank voter has no cluster to tell a stranger by, and only its list to go on.
        let is_kin = |answer: &Standing| match (is_blank, answer.cluster) {
            (false, Some(_)) => true,
            (true, Some(_)) => answer.voters.mentions(me),
            (_, None) => answer.voters == voters || voters.heir() == Some(&answer.address),
        };
        let calls = known.into_iter().filter(|voter| *voter != me).map(async |voter| {
            match self.endpoint.call(voter, Survey { voter: me.clone(), life }, ASK_TIMEOUT).await {
                Ok((answer, token)) if answer.address == *voter && is_kin(&answer) => {
                    Ok((answer, token))
                }
                Ok(_) => Err(format!("{voter} (which lists other voters)")),
                Err(error) => Err(format!("{voter} ({error})")),
            }
        });
        let (mut standings, mut missing) = (Vec::new(), Vec::new());
        let (farewell, mut is_whole) = (self.storage.contents().farewell.clone(), false);
        for reply in join_all(calls).await {
            match reply {
                Ok((answer, token)) => {
                    is_whole |=
                        farewell.iter().any(|it| it.is_confirmed_by(&answer.address, token));
                    standings.push(answer);
                }
                Err(name) => missing.push(name),
            }
        }
        Answers { voters, asked, standings, missing, is_whole }
    }

    async fn adopt(&self, Adoption { cluster, vote, log, .. }: &Adoption) -> Result<(), Obstacle> {
        vote.inspect(|&vote| self.storage.write(Record::Vote(vote)));
        if let Some(better) = log {
            self.copy_in(better).await?;
        }
        self.storage.flush().await;
        self.endpoint.join_cluster(*cluster);
        Ok(())
    }

    async fn question(&self, worker: &Address) -> Statement {
        let provenance = self.endpoint.call(worker, AskProvenance, ASK_TIMEOUT);
        let contact = self.endpoint.call(worker, AskLastContact, ASK_TIMEOUT);
        let (provenance, contact) = join(provenance, contact).await;
        Statement { worker: worker.clone(), provenance, contact }
    }

    /// How many other voters have their own folders. That matters only to one that has not.
    async fn count_originals(&self) -> usize {
        let (voters, matters) = (self.voters(), !self.mark.provenance().is_original);
        let others = voters.seats().iter().filter(|it| matters && *it != self.endpoint.address());
        let marks = join_all(others.map(|it| self.endpoint.call(it, AskProvenance, ASK_TIMEOUT)));
        marks.await.iter().flatten().filter(|mark| mark.is_original).count()
    }

    async fn begin_epoch(&self, epoch: &Epoch) -> Result<(), Obstacle> {
        if let Some(time) = epoch.possible_loss {
            tracing::warn!("the last writes may be lost");
            let recorded = self.mark.record_possible_loss(&self.host, time).await;
            recorded.map_err(|error| Obstacle::UnwritableFolder(error.to_string()))?;
        }
        if let Some(resumption) = &epoch.resumption {
            self.resume(resumption).await?;
        }
        let term = epoch.known.in_new_epoch(self.host.wall_clock_micros(), self.host.random());
        self.storage.write(Record::Vote(Vote::new(term.number, epoch.seat)));
        self.storage.flush().await;
        Ok(())
    }

    /// Makes the log end where the `resumption` does.
    async fn resume(&self, Resumption { end, chain }: &Resumption) -> Result<(), Obstacle> {
        {
            let _one_at_a_time = self.founding.lock();
            let ours = self.storage.contents().base.as_ref().map(|base| base.cluster);
            // `weir init` may have founded a cluster on a blank disk meanwhile.
            if ours.is_some_and(|ours| ours != end.cluster) {
                return Err(Obstacle::DifferentClusters);
            }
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
        match chain {
            Some((chain, _)) => self.append_chain(chain, stamp(end.id)).await,
            None => Ok(()),
        }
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
            self.part(Obstacle::Diverged { must_start_empty: false });
        }
        self.member()
    }

    /// Takes no part for the rest of this life.
    fn part(&self, obstacle: Obstacle) {
        tracing::error!("this voter takes no part: {obstacle}");
        self.diverged.store(true, Ordering::Relaxed);
        self.recovery.lock().obstacle = obstacle;
    }
}
