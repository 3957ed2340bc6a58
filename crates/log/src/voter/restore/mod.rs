//! How a voter gets back the entries that it has lost, from the workers' [copies of the log](crate::log_copy) and their windows.
//!
//! It finds the [chains](chain) of those that lead beyond its log, and reads each to see [how far the stores can follow](replay).
//! Once [`Heads`](super::recovery::heads::Heads) has chosen a position, it reads the entries up to there again, and appends them.
//!
//! They are all committed, so a crash halfway leaves a log that is only more up to date.

pub mod chain;
pub mod replay;

use std::time::Duration;

use chain::Chain;
use futures::future::join_all;
use replay::Replay;
use tokio::time::Instant;
use weir_cluster::Stamp;
use weir_net::Address;

use super::Shared;
use super::ledger::proposal_of;
use super::record::Record;
use super::recovery::Obstacle;
use super::recovery::heads::Start;
use super::types::{Checkpoint, LogId, RaftEntry, log_id, stamp};
use crate::protocol::{AskLoadedShards, CompareHead, Copied, CopyHead, CopyLog};

const COPY_TIMEOUT: Duration = Duration::from_secs(30);
/// A store may have to count all the staged rows of a load.
const QUESTION_TIMEOUT: Duration = Duration::from_secs(5);

fn failure(worker: &Address) -> Obstacle {
    Obstacle::UnreadableEntries(worker.clone())
}

impl Shared {
    /// Finds out how far the log could go on, with what the workers offer now.
    pub(super) async fn examine_copies(&self) -> Result<(), Obstacle> {
        let own = self.storage.contents().extent();
        let unread = self.recovery.lock().heads.unread_chains(own, Instant::now());
        for chain in unread {
            let replay = self.read_replay(chain).await?;
            self.recovery.lock().heads.replays.push(replay);
        }
        let questions = self.recovery.lock().heads.questions_about_loads();
        let ask = async |(worker, question): (CompareHead, AskLoadedShards)| {
            let position = question.position;
            // One that does not answer counts as lacking the rows, and is asked again.
            if let Ok(shards) =
                self.endpoint.call(&worker.address, question, QUESTION_TIMEOUT).await
            {
                let replays = &mut self.recovery.lock().heads.replays;
                replays.iter_mut().for_each(|it| it.note_loaded(&worker, position, shards.clone()));
            }
        };
        join_all(questions.into_iter().map(ask)).await;
        Ok(())
    }

    async fn read_replay(&self, chain: Chain) -> Result<Replay, Obstacle> {
        let (worker, wanted) = (&chain.links[0].0, chain.start());
        let start = match chain.own {
            Some(_) => self.checkpoint_at(log_id(wanted)).await.ok_or(Obstacle::UnreadableLog)?,
            None => {
                let request = CopyLog { after: None, target: log_id(wanted) };
                match self.endpoint.call(worker, request, COPY_TIMEOUT).await {
                    Ok(Some(Copied::Base(base))) if stamp(base.id) == wanted => base,
                    _ => return Err(failure(worker)),
                }
            }
        };
        let mut replay = Replay::new(chain.clone(), start);
        while let Some((worker, entries)) = self.read_chain(&chain, stamp(replay.end.id)).await? {
            entries.into_iter().try_for_each(|it| replay.add(it)).ok_or_else(|| failure(worker))?;
        }
        Ok(replay)
    }

    /// What the workers have for a `start` that is beyond the log's end.
    pub(super) async fn look_up(&self, start: &Start) -> Result<Resumption, Obstacle> {
        let (worker, wanted) = start.worker_and_stamp().expect("it is beyond the log");
        let found = match start {
            Start::Copied(..) => self.recovery.lock().heads.replays.iter().find_map(|replay| {
                let end = replay.stops().find(|stop| stamp(stop.id) == wanted)?.clone();
                Some(Resumption { end, chain: Some((replay.chain.clone(), replay.start.clone())) })
            }),
            _ => {
                let reply = self.endpoint.call(worker, CopyHead, COPY_TIMEOUT).await;
                let (head, time, state) =
                    reply.map_err(|error| Obstacle::NoAnswer(worker.clone(), error.to_string()))?;
                let end = Checkpoint::of(head, time, state).filter(|_| head == wanted);
                end.map(|end| Resumption { end, chain: None })
            }
        };
        let ours = self.storage.contents().base.as_ref().map(|base| base.cluster);
        let found = found.filter(|it| ours.is_none_or(|cluster| cluster == it.end.cluster));
        found.ok_or_else(|| Obstacle::WorkerMovedOn(worker.clone()))
    }

    /// What the whole log adds up to, committed or not.
    pub(super) async fn end_of_log(&self) -> Option<Checkpoint> {
        let last = self.storage.contents().last()?;
        let end = self.checkpoint_at(last).await?;
        self.recovery.lock().heads.end = Some(end.clone());
        Some(end)
    }

    /// What it adds up to at one of its entries.
    pub(super) async fn checkpoint_at(&self, id: LogId) -> Option<Checkpoint> {
        if let Some(known) = self.recovery.lock().heads.end.clone().filter(|end| end.id == id) {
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

    /// Appends the entries of `chain` up to `end`. The log must have the chain's start.
    pub(super) async fn append_chain(&self, chain: &Chain, end: Stamp) -> Result<(), Obstacle> {
        let mut last = chain.start();
        self.storage.write(Record::Truncate(last.position.next().0));
        while last < end
            && let Some((_, entries)) = self.read_chain(chain, last).await?
        {
            for entry in entries.into_iter().take_while(|entry| stamp(entry.log_id) <= end) {
                last = stamp(entry.log_id);
                self.storage.write(Record::Entry(entry));
            }
            self.storage.flush().await;
        }
        Ok(())
    }

    /// The next entries of `chain`, at least one, and the worker that gave them. `None` at its end.
    async fn read_chain<'a>(
        &self,
        chain: &'a Chain,
        after: Stamp,
    ) -> Result<Option<(&'a Address, Vec<RaftEntry>)>, Obstacle> {
        let Some((worker, extent)) = chain.links.iter().find(|(_, it)| after < it.end()) else {
            return Ok(None);
        };
        let request = CopyLog { after: Some(log_id(after)), target: log_id(extent.end()) };
        let reply = self.endpoint.call(worker, request, COPY_TIMEOUT).await;
        let Ok(Some(Copied::Entries(mut entries))) = reply else { return Err(failure(worker)) };
        let follows = |(index, entry): &(u64, &RaftEntry)| {
            entry.log_id.index == *index && extent.has(stamp(entry.log_id))
        };
        entries.truncate((after.position.next().0..).zip(&entries).take_while(follows).count());
        if entries.is_empty() { Err(failure(worker)) } else { Ok(Some((worker, entries))) }
    }
}

/// Where a log that was behind the workers goes on from.
pub struct Resumption {
    pub end: Checkpoint,
    /// The entries that lead up to there, with the checkpoint at their start. With none, the log starts anew at the end.
    pub chain: Option<(Chain, Checkpoint)>,
}
