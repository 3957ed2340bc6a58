//! Draws of sequences. Short of `setval`, no draw is handed out twice, by any worker in any life.
//!
//! A worker reserves blocks of draws through the log and hands them out from memory. Blocks grow
//! while they are used up quickly, so a busy sequence seldom waits and a quiet one leaves few gaps.
//!
//! With `CACHE 1` the draws are in the order of time. A block then has only what those who were already
//! waiting have asked for, and nobody who comes later takes from it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use weir_cluster::{ClusterState, Command, Submission};
use weir_log::Refusal;
use weir_types::{Error, HashMap, Position, Result, SequenceId, SqlState};

use crate::Gateway;

/// A block that lasts less than this is followed by one twice as large, up to `MAX_BLOCK`.
const BLOCK_LIFE: Duration = Duration::from_secs(2);
const MAX_BLOCK: u64 = 1 << 16;

/// This worker's block of each sequence that it has drawn from.
#[derive(Default)]
pub struct Sequences(Mutex<HashMap<SequenceId, Arc<Source>>>);

#[derive(Default)]
struct Source {
    /// How many draws have been asked for in all. That numbers the requests.
    asked: AtomicU64,
    block: tokio::sync::Mutex<Block>,
}

#[derive(Default)]
struct Block {
    unused: Range<u64>,
    size: u64,
    reserved: Option<Instant>,
    /// Where the log has the reservation.
    position: Position,
    /// How often the sequence had been restarted before the reservation.
    restarts: u64,
    /// How many draws had been asked for before the reservation.
    asked: u64,
}

impl Block {
    /// How many draws to reserve now, going by how long the last ones lasted.
    fn next_size(&mut self) -> u64 {
        let busy =
            self.reserved.replace(Instant::now()).is_some_and(|at| at.elapsed() < BLOCK_LIFE);
        self.size = if busy { self.size * 2 } else { self.size / 2 }.clamp(1, MAX_BLOCK);
        self.size
    }
}

impl Gateway {
    /// `count` draws of a sequence, in ascending order.
    pub(crate) async fn draw(&self, sequence: SequenceId, count: usize) -> Result<Vec<u64>> {
        let source = self.source(sequence);
        let first = source.asked.fetch_add(count as u64, SeqCst);
        let mut block = source.block.lock().await;
        // A worker that is cut off may not have heard of a `setval` that has returned.
        let head = self.announced().await?;
        check_known(sequence, &head.state)?;
        let is_ordered =
            head.state.catalog.sequence(sequence).is_some_and(|it| it.cache == Some(1));
        if block.restarts < head.state.restarts(sequence) || (is_ordered && block.asked <= first) {
            block.unused = 0..0;
        }
        let mut draws = Vec::with_capacity(count);
        loop {
            draws.extend(block.unused.by_ref().take(count - draws.len()));
            if draws.len() == count {
                return Ok(draws);
            }
            block.asked = source.asked.load(SeqCst);
            let size = match is_ordered {
                true => block.asked - first - draws.len() as u64,
                false => block.next_size().max((count - draws.len()) as u64),
            };
            self.reserve(sequence, &mut block, size).await?;
        }
    }

    /// Submits a [`Command::Restart`], and returns once no worker uses an older block.
    pub async fn restart_sequence(&self, submission: Submission) -> Result<()> {
        let stream = self.stream();
        let position = self.submit(submission).await?;
        stream.everywhere(position).await
    }

    fn source(&self, sequence: SequenceId) -> Arc<Source> {
        let mut blocks = self.sequences().0.lock();
        if !blocks.contains_key(&sequence) {
            let head = self.stream().head();
            blocks.retain(|&id, _| head.state.catalog.sequence(id).is_some());
        }
        blocks.entry(sequence).or_default().clone()
    }

    /// Tries once to renew an empty block. Losing to another worker leaves it empty.
    async fn reserve(&self, sequence: SequenceId, block: &mut Block, size: u64) -> Result<()> {
        let head = self.reach(block.position).await?;
        check_known(sequence, &head.state)?;
        let from = head.state.drawn(sequence);
        block.restarts = head.state.restarts(sequence);
        let to = from + size;
        let mut submission = Submission::new(self.stream().next_id(), head.position);
        submission.commands.push(Command::Reserve { sequence, from, to });
        match self.submit(submission).await {
            Ok(position) => (block.unused, block.position) = (from..to, position),
            Err(Refusal::Conflict { at }) => block.position = at,
            Err(Refusal::Rejected(error)) if error.code == SqlState::SERIALIZATION_FAILURE => {
                block.position = head.position.next();
            }
            // At worst some values are reserved and never drawn.
            Err(Refusal::Unknown) => return Err(Refusal::Unavailable.into()),
            Err(refusal) => return Err(refusal.into()),
        }
        Ok(())
    }
}

/// Fails if the sequence was dropped so long ago that nobody knows which values it has given.
fn check_known(sequence: SequenceId, state: &ClusterState) -> Result<()> {
    if state.knows_draws_of(sequence) {
        return Ok(());
    }
    Err(Error::new(SqlState::UNDEFINED_TABLE, "the sequence does not exist")
        .with_detail("It was dropped while this transaction was open."))
}
