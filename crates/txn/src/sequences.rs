//! Draws of sequences. Short of `setval`, no draw is handed out twice, by any worker in any life.
//!
//! Each comes from the leader's memory when it is asked for, so they rise with real time. A sequence with a
//! `CACHE` above 1 saves that round trip: a worker takes blocks of its draws, and hands them out itself.

use std::sync::Arc;

use parking_lot::Mutex;
use weir_cluster::CommitRequest;
use weir_log::{BlockSize, Drawn};
use weir_types::{HashMap, Result, SequenceId};

use crate::Gateway;

/// This worker's block of each sequence with a `CACHE` that it has drawn from.
#[derive(Default)]
pub struct Sequences(Mutex<HashMap<SequenceId, Arc<tokio::sync::Mutex<Block>>>>);

#[derive(Default)]
struct Block {
    unused: Drawn,
    size: BlockSize,
}

impl Gateway {
    /// `count` draws of a sequence, in ascending order.
    pub(crate) async fn draw(&self, sequence: SequenceId, count: usize) -> Result<Vec<u64>> {
        // A worker that is cut off may not have heard of a `setval` that has returned.
        let state = self.announced().await?.state.clone();
        if state.catalog.sequence(sequence).is_none_or(|it| it.cache <= Some(1)) {
            return Ok(self.stream().draw(sequence, count as u64).await?.numbers.collect());
        }
        let block = self.block(sequence);
        let mut block = block.lock().await;
        if block.unused.restarts < state.restarts(sequence) {
            block.unused = Drawn::default();
        }
        let mut draws = Vec::from_iter(block.unused.numbers.by_ref().take(count));
        let missing = count - draws.len();
        if missing > 0 {
            let size = block.size.choose().max(missing as u64);
            block.unused = self.stream().draw(sequence, size).await?;
            draws.extend(block.unused.numbers.by_ref().take(missing));
        }
        Ok(draws)
    }

    /// Submits a [restart](weir_cluster::Command::Restart), and returns once nobody uses an older block.
    pub async fn restart_sequence(&self, commit_request: CommitRequest) -> Result<()> {
        let stream = self.stream();
        let position = self.submit(commit_request).await?;
        stream.everywhere(position).await
    }

    fn block(&self, sequence: SequenceId) -> Arc<tokio::sync::Mutex<Block>> {
        let mut blocks = self.sequences().0.lock();
        if !blocks.contains_key(&sequence) {
            let head = self.stream().head();
            blocks.retain(|&id, _| head.state.catalog.sequence(id).is_some());
        }
        blocks.entry(sequence).or_default().clone()
    }
}
