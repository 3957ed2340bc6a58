//! How a voter that has just started earns the right to take part.
//!
//! It cannot tell a restart from a disk that was rolled back or emptied, and Raft is safe only if
//! a voter keeps every promise that it made: each entry acknowledged, each vote given. So it stays
//! silent, surveys the others, and adopts the highest vote and the most up-to-date log that it
//! finds. It goes ahead on either of two kinds of survey, all of it made after it started.
//!
//! **Everyone answered.** Each old promise was made to one of them. An acknowledged entry is in the
//! log of the leader that asked, or of a later one, or was rightly overwritten; a vote is no higher
//! than the vote of the candidate that got it. And an entry that was committed is on a majority of
//! disks, so unless those all lost it, it is in the most up-to-date log. This is the way back from
//! a full power loss, and the only way with three voters or fewer.
//!
//! **A majority of caught-up voters answered, and the highest vote among them is for an elected
//! leader who is one of them.** Such a majority knows of every election ever won, so that leader is
//! the latest. Its log has everything that is committed, or that an earlier leader could still
//! commit, and everything that this voter acknowledged to it. A mere majority would not do: a leader
//! outside it might hold an old acknowledgement, and complete its count after the survey.
//!
//! A candidate outside the majority might likewise hold an old vote. But votes count only for
//! [`CANDIDACY_LIFETIME`], and this kind of survey is made only after waiting that out. By then the
//! candidate has lost, or has won with the vote of someone in the majority, who says so.
//!
//! Either way, what the earlier life promised is true again, or void, before the new one speaks.
//!
//! One of three that has stopped on purpose needs no survey if it can show that its disk is whole: see [`farewell`](super::farewell).
//!
//! All that holds while a majority keep their disks. Where the survey cannot show that they have, the
//! voter also guards against a [rollback](super::rollback).
//!
//! Whom to survey is itself in the log (see [`Roster`]). A voter that finds a better log with other
//! voters copies it and starts again. While a seat is vacant it cannot tell whether it made promises
//! to the old holder or to the heir, so its survey must be enough with either in the seat.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};
use weir_cluster::Roster;
use weir_net::Address;
use weir_planted::Bug;

use super::Shared;
use super::farewell::{self, Survey};
use super::peers::CANDIDACY_LIFETIME;
use super::record::Record;
use super::rollback::{REPLACE_FOLDER, TWO_HISTORIES};
use super::standing::Standing;
use super::types::{LogId, stamp};
use crate::protocol::{Copied, CopyLog};

/// With room for clocks that run at different rates.
const QUARANTINE: Duration = CANDIDACY_LIFETIME.saturating_add(Duration::from_millis(200));
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
const SURVEY_PAUSE: Duration = Duration::from_millis(50);
const COPY_TIMEOUT: Duration = Duration::from_secs(30);

/// Whether the answers of some of the others are enough for the holder of one of `seats`.
pub(super) fn suffices(answers: &[Standing], seats: &[Address], quarantined: bool) -> bool {
    let seated = || answers.iter().filter(|answer| seats.contains(&answer.address));
    let caught_up = || seated().filter(|answer| answer.applied.is_some());
    let highest =
        answers.iter().filter_map(|answer| answer.vote).reduce(|a, b| if a < b { b } else { a });
    let has_leader = highest.is_some_and(|vote| {
        let leader = seats.get(vote.leader_id.node_id as usize);
        vote.committed && caught_up().any(|a| Some(&a.address) == leader && a.vote == highest)
    });
    seated().count() + 1 == seats.len()
        || (quarantined && caught_up().count() > seats.len() / 2 && has_leader)
}

impl Shared {
    pub(super) fn serve_recovery(self: &Arc<Self>) {
        self.serve(|voter, request: CopyLog| async move { voter.copy_out(request).await });
    }

    /// Returns this voter's seat, once it may take part.
    pub(super) async fn recover(&self) -> u64 {
        if Bug::VoteAfterRollback.is_planted()
            && self.storage.contents().base.is_some()
            && let Ok(seat) = self.seat(&self.voters())
        {
            return seat;
        }
        let (started, life) = (Instant::now(), self.host.random());
        while !self.has_diverged() {
            match self.try_to_recover(life, started).await {
                Ok(seat) => {
                    if self.storage.contents().farewell.is_some() {
                        self.storage.write(Record::Farewell(None));
                    }
                    return seat;
                }
                Err(obstacle) if self.has_diverged() || *self.obstacle.lock() == obstacle => {}
                Err(obstacle) => {
                    tracing::info!("this voter takes no part yet: {obstacle}");
                    *self.obstacle.lock() = obstacle;
                }
            }
            sleep(SURVEY_PAUSE).await;
        }
        std::future::pending().await
    }

    async fn try_to_recover(&self, life: u64, started: Instant) -> Result<u64, String> {
        let (voters, quarantined) = (self.voters(), started.elapsed() >= QUARANTINE);
        let (answers, missing, is_whole) = self.survey(&voters, life).await;
        let enough = |seats: &[Address]| suffices(&answers, seats, quarantined);
        let is_enough = enough(voters.seats()) && enough(&voters.next_seats());
        if is_whole && !is_enough {
            return self.seat(&voters);
        }
        let is_sure = is_enough || self.is_forced();
        let ours = self.standing();
        let best = answers.iter().max_by_key(|answer| answer.last).filter(|b| b.last > ours.last);
        if !is_sure && best.is_none_or(|best| best.voters == voters) {
            self.seat(&voters)?;
            if self.learn_voters_from_workers().await.is_some() {
                return Err("it has just learned who the voters are".into());
            }
            let missing = missing.join(" or ");
            let is_original = self.mark.provenance().is_original;
            let folder = if is_original { "" } else { "; its folder is a copy, or was empty" };
            return Err(format!("to be sure that it has lost nothing, it needs {missing}{folder}"));
        }
        let mut clusters = answers.iter().chain([&ours]).filter_map(|answer| answer.cluster);
        let Some(cluster) = clusters.next() else {
            return Err(match self.revive().await {
                Some(()) => "it has just learned who the voters are".into(),
                None => (self.heads.lock().obstacle_to_revival(Instant::now()))
                    .unwrap_or_else(|| "the cluster has not been created: run `weir init`".into()),
            });
        };
        if clusters.any(|other| other != cluster) {
            return Err("the other voters belong to different clusters".into());
        }
        let members =
            answers.iter().filter(|a| a.applied.is_some() && voters.seats().contains(&a.address));
        let is_vouched_for = is_enough && members.clone().count() > voters.seats().len() / 2;
        // A majority that has kept its promises knows of every term in which anything was written.
        let known = members.filter_map(|member| member.vote).map(|vote| vote.leader_id).max();
        if is_vouched_for && ours.last.map(|last| last.leader_id) > known {
            return Err(self.part(REPLACE_FOLDER));
        }
        // The vote comes first: no log may be ahead of its voter's vote.
        for vote in answers.iter().filter_map(|answer| answer.vote) {
            if self.storage.contents().vote < Some(vote) {
                self.storage.write(Record::Vote(vote));
            }
        }
        if let Some(Standing { address: source, last: Some(last), .. }) = best {
            // Only a running majority can say that what was committed here has been given up.
            let kept = self.storage.contents().last_established().filter(|_| !is_vouched_for);
            self.copy_in(source, *last, kept).await?;
        }
        self.storage.flush().await;
        self.endpoint.join_cluster(cluster);
        if !is_sure || self.voters() != voters {
            return Err("it has just learned who the voters are".into());
        }
        let seat = self.seat(&voters)?;
        if !is_vouched_for {
            self.guard_against_rollback(seat).await?;
        }
        if !is_enough && voters.seats().len() == farewell::SEATS {
            let lapse = farewell::LAPSE;
            *self.obstacle.lock() =
                format!("it is forced, and goes ahead {lapse:?} after its start");
            sleep_until(started + lapse).await;
        }
        Ok(seat)
    }

    fn seat(&self, voters: &Roster) -> Result<u64, String> {
        let me = self.endpoint.address();
        match voters.seat_of(me) {
            Some(seat) => Ok(seat as u64),
            None if voters.retired().contains(me) => Err("it has been replaced: stop it".into()),
            None => Err(format!("its log gives it no seat among {:?}", voters.seats())),
        }
    }

    /// The answers of the other voters, and the names of those that gave none and why, and whether one has
    /// confirmed this disk's farewell.
    async fn survey(&self, voters: &Roster, life: u64) -> (Vec<Standing>, Vec<String>, bool) {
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
            (_, None) => *answer.voters == *voters || voters.heir() == Some(&answer.address),
        };
        let calls = known.into_iter().filter(|voter| *voter != me).map(async |voter| {
            match self
                .endpoint
                .call(voter, Survey { voter: me.clone(), life }, SURVEY_TIMEOUT)
                .await
            {
                Ok((answer, token)) if answer.address == *voter && is_kin(&answer) => {
                    Ok((answer, token))
                }
                Ok(_) => Err(format!("{voter} (which lists other voters)")),
                Err(error) => Err(format!("{voter} ({error})")),
            }
        });
        let (mut answers, mut missing) = (Vec::new(), Vec::new());
        let (farewell, mut is_whole) = (self.storage.contents().farewell.clone(), false);
        for reply in join_all(calls).await {
            match reply {
                Ok((answer, token)) => {
                    is_whole |=
                        farewell.iter().any(|it| it.is_confirmed_by(&answer.address, token));
                    answers.push(answer);
                }
                Err(name) => missing.push(name),
            }
        }
        (answers, missing, is_whole)
    }

    /// Makes this log a copy of the one at `source`, at least up to `target`.
    ///
    /// The source may restart on an old disk at any moment, so each reply vouches anew that its log has
    /// `target`. The entries taken back on the way then conflict with a more up-to-date log, so they were
    /// never committed, and a crash halfway loses nothing.
    ///
    /// That fails if the log has gone back, when the source may be ahead only by the clock of an epoch that has
    /// ended. So nothing is copied from one that lacks the entry `kept`.
    async fn copy_in(
        &self,
        source: &Address,
        target: LogId,
        kept: Option<LogId>,
    ) -> Result<(), String> {
        let failure = || format!("could not copy the log from {source}");
        let fork = || format!("its log and that of {source} are {TWO_HISTORIES}");
        let mut after = self.storage.contents().last();
        while after < Some(target) {
            let request = CopyLog { after, target };
            let reply = self.endpoint.call(source, request, COPY_TIMEOUT).await;
            after = match reply.ok().flatten().ok_or_else(failure)? {
                Copied::Diverged(theirs) => {
                    let common = self.storage.contents().at_most(theirs);
                    if common < kept {
                        return Err(fork());
                    }
                    // Otherwise the logs differ before this one's base, which was committed.
                    Some(common.ok_or_else(|| self.part(REPLACE_FOLDER))?)
                }
                Copied::Base(base) if kept.is_some_and(|id| !base.state.lineage.has(stamp(id))) => {
                    return Err(fork());
                }
                Copied::Base(base) => {
                    self.storage.start_from(&base);
                    self.storage.contents().last()
                }
                Copied::Entries(mut entries) => {
                    *self.obstacle.lock() = format!("it is copying the log from {source}");
                    let last = entries.last().ok_or_else(failure)?.log_id;
                    entries.retain(|entry| !self.storage.contents().covers(entry.log_id));
                    if let Some(first) = entries.first() {
                        self.storage.write(Record::Truncate(first.log_id.index));
                    }
                    entries.into_iter().for_each(|entry| self.storage.write(Record::Entry(entry)));
                    Some(last)
                }
            };
            self.storage.flush().await;
        }
        Ok(())
    }

    async fn copy_out(&self, CopyLog { after, target }: CopyLog) -> Option<Copied> {
        let has_target = || !self.has_diverged() && self.storage.contents().covers(target);
        has_target().then_some(())?;
        let nearest = || after.and_then(|after| self.storage.contents().at_most(after));
        let Some(id) = nearest() else {
            return self.storage.contents().base.clone().map(Copied::Base);
        };
        if Some(id) != after {
            return Some(Copied::Diverged(id));
        }
        let entries = self.storage.read_to_send(id.index + 1..u64::MAX).await.ok()?;
        // The log may have been truncated meanwhile, from either end.
        let last = entries.last()?.log_id;
        let unchanged = nearest() == after && self.storage.contents().at_most(last) == Some(last);
        (unchanged && has_target()).then_some(Copied::Entries(entries))
    }
}
