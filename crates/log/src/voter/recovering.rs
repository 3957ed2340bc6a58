//! The I/O of a voter's [recovery](super::recovery). It does what each state says, and decides nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, atomic::Ordering};
use std::time::Duration;

use futures::future::{join, join_all, join3};
use tokio::time::{Instant, sleep};
use weir_cluster::Roster;
use weir_net::{Address, CallError};
use weir_planted::Bug;

use super::farewell::{Survey, VisitVoter};
use super::receipt::AskLastWrite;
use super::record::Record;
use super::recovery::rollback::{Epoch, Statement, VoterStatement, placement_of};
use super::recovery::survey::{Adoption, Answers};
use super::recovery::witnesses::{Testimony, VisitWorker};
use super::recovery::{Facts, Next, Obstacle, Recovery, State, go_betweens};
use super::restore::Resumption;
use super::stakes::{AskEnd, READ_TIMEOUT};
use super::standing::Standing;
use super::types::{Checkpoint, LogId, Vote, stamp};
use super::{Member, Shared};
use crate::folder_mark::{AskLastContact, AskProvenance};
use crate::freshness::Moment;
use crate::protocol::{AskCut, AskHeld, CompareHead, CopyLog, OfferEntries, Parting};

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
/// A voter that may go on by its receipt at first waits only this long for a node, which may be away.
const FIRST_ASK_TIMEOUT: Duration = Duration::from_millis(250);
const SURVEY_PAUSE: Duration = Duration::from_millis(50);

impl Shared {
    pub(super) fn serve_recovery(self: &Arc<Self>) {
        self.serve(|voter, request: CopyLog| async move { voter.copy_out(request).await });
        self.serve(|voter, AskCut| async move {
            voter.member().and(voter.storage.contents().base.as_ref()).map(|base| stamp(base.id))
        });
        self.serve(|voter, AskLastWrite| async move { voter.receipts.last_write() });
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
        let (mut state, mut said) = (State::Surveying, None);
        loop {
            if let State::Admitted(seat) | State::Resumed(seat) = state {
                let is_line_whole = matches!(state, State::Resumed(_));
                if is_line_whole {
                    tracing::info!("its receipt shows that this voter has lost nothing");
                }
                self.receipts.admit(is_line_whole);
                if self.storage.contents().farewell.is_some() {
                    self.storage.write(Record::Farewell(None));
                }
                return seat;
            }
            state = self.advance(state).await.unwrap_or_else(State::Waiting);
            let doubt = self.recovery.lock().doubt.take();
            if let Some(doubt) = doubt.filter(|it| said.as_ref() != Some(it)) {
                tracing::info!("this voter cannot go on by its receipt: {doubt}");
                said = Some(doubt);
            }
        }
    }

    async fn advance(&self, state: State) -> Next {
        match state {
            State::Surveying => {
                let answers = self.survey().await;
                self.decide(|it, facts| it.surveyed(answers, facts))
            }
            State::VisitingWorkers(unspanned) => {
                let read = async |it: &Address| Some((it.clone(), self.end_of_log_at(it).await?));
                let ends = join_all(unspanned.logs.iter().map(read)).await;
                let ends = BTreeMap::from_iter(ends.into_iter().flatten());
                let placements = Vec::from_iter(ends.values().map(placement_of));
                let awaited = placements.iter().flat_map(|it| it.awaited());
                let go_betweens = ends.values().flat_map(|it| go_betweens::of(&it.state));
                let awaited = awaited.chain(go_betweens).collect();
                let workers = self.visit_workers(awaited, self.patience()).await;
                self.decide(|it, facts| it.visited(unspanned, &ends, &workers, facts))
            }
            State::UsingToken(answers) => {
                let end = self.end_of_log().await;
                let (began, resigned) =
                    join(self.start_of_farewell(), self.resigned_workers()).await;
                let go_betweens = end.iter().flat_map(|it| go_betweens::of(&it.state)).collect();
                let workers = self.visit_workers(go_betweens, ASK_TIMEOUT).await;
                self.decide(|it, facts| {
                    it.used_token(answers, (end, began), &workers, &resigned, facts)
                })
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
                let placement = placement_of(&plan.start);
                let visits = self.visit_workers(placement.awaited().collect(), ASK_TIMEOUT);
                let (statements, visited, voters) =
                    join3(statements, visits, self.question_voters()).await;
                self.decide(|it, facts| it.questioned(plan, &statements, &visited, &voters, facts))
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
            State::Admitted(_) | State::Resumed(_) => Ok(state),
        }
    }

    fn decide(&self, step: impl FnOnce(&mut Recovery, &Facts) -> Next) -> Next {
        let (recovery, log) = (&mut *self.recovery.lock(), &*self.storage.contents());
        let facts = Facts {
            me: self.endpoint.address(),
            visitor: self.receipts.visitor(),
            log,
            voters: log.voters().unwrap_or(&self.listed).clone(),
            acknowledged: self.storage.acknowledged(),
            is_original: self.mark.provenance().is_original,
            last_write: self.receipts.last_write(),
            testimony: self.receipts.testify(false),
            now: Instant::now(),
            moment: Moment::now(&self.host),
        };
        step(recovery, &facts)
    }

    async fn survey(&self) -> Answers {
        let (voters, asked, asked_at) = (self.voters(), Instant::now(), Moment::now(&self.host));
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
        let (line, patience) = (self.receipts.visitor().line, self.patience());
        let calls = known.into_iter().filter(|voter| *voter != me).map(async |voter| {
            let survey = || Survey { voter: me.clone(), life: self.receipts.life };
            let reply = match self.endpoint.call(voter, VisitVoter(survey(), line), patience).await
            {
                // A voter that is only starting refuses too, and takes a plain survey for the visit of a line of that life alone.
                // So it is, unless this one has a good receipt, and then no voter is of release 0.3.
                Err(CallError::Refused(_)) if !self.receipts.is_good() => {
                    self.endpoint.call(voter, survey(), ASK_TIMEOUT).await.map(|it| (it, None))
                }
                reply => reply.map(|(answer, testimony)| (answer, Some(testimony))),
            };
            match reply {
                Ok(((answer, token), testimony)) if answer.address == *voter && is_kin(&answer) => {
                    Ok((answer, token, testimony))
                }
                Ok(_) => Err(format!("{voter} (which lists other voters)")),
                Err(error) => Err(format!("{voter} ({error})")),
            }
        });
        let (mut standings, mut testimonies, mut missing) = (Vec::new(), Vec::new(), Vec::new());
        let (farewell, mut is_whole) = (self.storage.contents().farewell.clone(), false);
        for reply in join_all(calls).await {
            match reply {
                Ok((answer, token, testimony)) => {
                    is_whole |=
                        farewell.iter().any(|it| it.is_confirmed_by(&answer.address, token));
                    standings.push(answer);
                    testimonies.extend(testimony);
                }
                Err(name) => missing.push(name),
            }
        }
        Answers { voters, asked, asked_at, standings, testimonies, missing, is_whole }
    }

    fn patience(&self) -> Duration {
        match self.receipts.is_good() {
            true => {
                (self.recovery.lock().started.elapsed() / 2).clamp(FIRST_ASK_TIMEOUT, ASK_TIMEOUT)
            }
            false => ASK_TIMEOUT,
        }
    }

    async fn end_of_log_at(&self, voter: &Address) -> Option<Checkpoint> {
        match voter == self.endpoint.address() {
            true => self.end_of_log().await,
            false => self.endpoint.call(voter, AskEnd, READ_TIMEOUT).await.ok()?,
        }
    }

    /// Visits `members` at the addresses that a log has for them.
    async fn visit_workers(
        &self,
        members: BTreeSet<&Address>,
        patience: Duration,
    ) -> Vec<Testimony> {
        let me = self.receipts.visitor();
        let visit = async |worker: &Address| {
            let reply =
                self.endpoint.call(&worker.location(), VisitWorker(me.clone()), patience).await;
            reply.ok().filter(|it| it.node.as_str() == worker.as_str())
        };
        join_all(Vec::from_iter(members.into_iter().map(visit)))
            .await
            .into_iter()
            .flatten()
            .collect()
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
        let held = self.endpoint.call(worker, AskHeld, ASK_TIMEOUT);
        let (provenance, contact, held) = join3(provenance, contact, held).await;
        Statement { worker: worker.clone(), provenance, contact, held }
    }

    /// What the other voters say of their folders and their receipts.
    async fn question_voters(&self) -> Vec<VoterStatement> {
        let voters = self.voters();
        let others = voters.seats().iter().filter(|it| *it != self.endpoint.address());
        let ask = async |voter| {
            let mark = self.endpoint.call(voter, AskProvenance, ASK_TIMEOUT);
            let (mark, write) =
                join(mark, self.endpoint.call(voter, AskLastWrite, ASK_TIMEOUT)).await;
            let is_original = mark.is_ok_and(|it| it.is_original);
            VoterStatement { is_original, last_write: write.ok().flatten() }
        };
        join_all(Vec::from_iter(others.map(ask))).await
    }

    async fn begin_epoch(&self, epoch: &Epoch) -> Result<(), Obstacle> {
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
        self.receipts.renounce();
        self.recovery.lock().obstacle = obstacle;
    }
}
