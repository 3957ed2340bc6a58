//! How a voter gets back the entries that it has lost, from the workers' [copies of the log](crate::log_copy) and their windows.
//!
//! It finds the [chains](chain) of those that lead beyond its log, and reads each to see [how far the stores can follow](replay).
//! Once [`Heads`](super::heads::Heads) has chosen a position, it reads the entries up to there again, and appends them.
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
use super::record::Record;
use super::types::{Checkpoint, RaftEntry, log_id, stamp};
use crate::protocol::{AskLoadedShards, CompareHead, Copied, CopyLog};

const COPY_TIMEOUT: Duration = Duration::from_secs(30);
/// A store may have to count all the staged rows of a load.
const QUESTION_TIMEOUT: Duration = Duration::from_secs(5);

fn failure(worker: &Address) -> String {
    format!("its log is behind worker {worker}, whose entries it could not read")
}

impl Shared {
    /// Finds out how far the log could go on, with what the workers offer now.
    pub(super) async fn examine_copies(&self) -> Result<(), String> {
        let own = self.storage.contents().extent();
        let unread = self.heads.lock().unread_chains(own, Instant::now());
        for chain in unread {
            let replay = self.read_replay(chain).await?;
            self.heads.lock().replays.push(replay);
        }
        let questions = self.heads.lock().questions_about_loads();
        let ask = async |(worker, question): (CompareHead, AskLoadedShards)| {
            let position = question.position;
            // One that does not answer counts as lacking the rows, and is asked again.
            if let Ok(shards) =
                self.endpoint.call(&worker.address, question, QUESTION_TIMEOUT).await
            {
                let replays = &mut self.heads.lock().replays;
                replays.iter_mut().for_each(|it| it.note_loaded(&worker, position, shards.clone()));
            }
        };
        join_all(questions.into_iter().map(ask)).await;
        Ok(())
    }

    async fn read_replay(&self, chain: Chain) -> Result<Replay, String> {
        let (worker, wanted) = (&chain.links[0].0, chain.start());
        let start = match chain.own {
            Some(_) => self.checkpoint_at(log_id(wanted)).await.ok_or("it cannot read its log")?,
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

    /// Appends the entries of `chain` up to `end`. The log must have the chain's start.
    pub(super) async fn append_chain(&self, chain: &Chain, end: Stamp) -> Result<(), String> {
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
    ) -> Result<Option<(&'a Address, Vec<RaftEntry>)>, String> {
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
pub(super) struct Resumption {
    pub end: Checkpoint,
    /// The entries that lead up to there, with the checkpoint at their start. With none, the log starts anew at the end.
    pub chain: Option<(Chain, Checkpoint)>,
}
