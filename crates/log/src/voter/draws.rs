//! The leader's blocks of [draws](crate::draws). They end with its term, and what is left of them is a gap.
//!
//! A busy sequence's next block is reserved while half of the last is left, so its draws wait for no disk.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};
use weir_cluster::{Command, CommitRequest, CommitRequestId};
use weir_types::SequenceId;

use super::leadership::Leadership;
use crate::draws::{BlockSize, Draw, Drawn, MAX_DRAWS};
use crate::protocol::{Envelope, HOLD, Submit};

/// Smaller blocks are not renewed before they run out, which would only widen a quiet sequence's gaps.
const BUSY_BLOCK: u64 = 32;
const RETRY_PAUSE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Blocks {
    blocks: Mutex<BTreeMap<SequenceId, Block>>,
    wanted: Notify,
    renewed: Notify,
}

#[derive(Default)]
struct Block {
    unused: Drawn,
    size: BlockSize,
    /// How many draws those are waiting for who found too few.
    awaited: u64,
}

impl Block {
    /// `count` draws of a sequence that has been restarted so often. If there are too few, they are awaited.
    fn take(&mut self, count: u64, restarts: u64) -> Option<Drawn> {
        if self.unused.restarts < restarts {
            *self = Block { unused: Drawn { numbers: 0..0, restarts }, ..Block::default() };
        }
        let drawn = self.unused.take(count);
        if drawn.is_none() {
            self.awaited = self.awaited.saturating_add(count).min(MAX_DRAWS);
        }
        drawn
    }

    fn is_low(&self) -> bool {
        let size = self.size.last();
        self.awaited > 0 || size >= BUSY_BLOCK && self.unused.count() < size / 2
    }

    fn next_size(&mut self) -> u64 {
        self.size.choose().max(self.awaited.saturating_sub(self.unused.count()))
    }

    /// Takes in draws whose reservation has committed. Those who wait will ask again.
    fn extend(&mut self, mut reserved: Drawn) {
        let Drawn { numbers, restarts } = &self.unused;
        if (numbers.end, *restarts) == (reserved.numbers.start, reserved.restarts) {
            reserved.numbers.start = numbers.start;
        }
        if reserved.restarts >= *restarts {
            self.unused = reserved;
        }
        self.awaited = 0;
    }
}

impl Leadership {
    pub async fn draw(&self, Draw { after, counts }: Draw) -> Vec<Option<Drawn>> {
        let deadline = Instant::now() + HOLD;
        if timeout_at(deadline, self.await_lease()).await.is_err() {
            return Vec::new();
        }
        let draw = async |sequence, count| loop {
            let renewed = self.blocks.renewed.notified();
            let applied = self.member.ledger.applied();
            let is_current = applied.id.leader_id == self.id && applied.position() >= after;
            if !is_current || !applied.state.knows_draws_of(sequence) || count > MAX_DRAWS {
                return None;
            }
            if let Some(drawn) = self.blocks.take(sequence, count, applied.state.restarts(sequence))
            {
                return Some(drawn);
            }
            timeout_at(deadline, renewed).await.ok()?;
            timeout_at(deadline, self.await_lease()).await.ok()?;
        };
        join_all(counts.into_iter().map(|(sequence, count)| draw(sequence, count))).await
    }

    /// Renews the blocks that run low, for ever. All that do so at one time share an entry.
    pub(super) async fn renew_blocks(&self) {
        let Blocks { blocks, wanted, renewed } = &self.blocks;
        loop {
            wanted.notified().await;
            let applied = self.member.ledger.applied();
            let (state, mut planned) = (&applied.state, Vec::new());
            // One that was restarted is left alone until somebody draws, so that a backup has no gap there.
            blocks.lock().retain(|&id, block| {
                state.knows_draws_of(id)
                    && (block.awaited > 0 || block.unused.restarts == state.restarts(id))
            });
            for (&sequence, block) in blocks.lock().iter_mut().filter(|(_, block)| block.is_low()) {
                let (from, restarts) = (state.drawn(sequence), state.restarts(sequence));
                let numbers = from..from.saturating_add(block.next_size());
                planned.push((sequence, Drawn { numbers, restarts }));
            }
            if planned.is_empty() {
                continue;
            }
            let id = CommitRequestId { origin: self.host.random(), sequence: 0 };
            let mut commit_request = CommitRequest::new(id, applied.position());
            commit_request.commands.extend(planned.iter().map(
                |(sequence, Drawn { numbers, .. })| Command::Reserve {
                    sequence: *sequence,
                    from: numbers.start,
                    to: numbers.end,
                },
            ));
            let envelope = Envelope::new(&commit_request, commit_request.snapshot);
            if let [Some(Ok(_))] = self.submit(Submit(vec![envelope])).await[..] {
                let mut blocks = blocks.lock();
                for (sequence, reserved) in planned {
                    blocks.entry(sequence).or_default().extend(reserved);
                }
                renewed.notify_waiters();
            } else {
                sleep(RETRY_PAUSE).await;
                wanted.notify_one();
            }
        }
    }
}

impl Blocks {
    fn take(&self, sequence: SequenceId, count: u64, restarts: u64) -> Option<Drawn> {
        let mut blocks = self.blocks.lock();
        let block = blocks.entry(sequence).or_default();
        let drawn = block.take(count, restarts);
        if block.is_low() {
            self.wanted.notify_one();
        }
        drawn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_busy_sequence_has_no_gaps_and_soon_stops_waiting_for_the_log() {
        let (mut block, mut reserved, mut next) = (Block::default(), 0, 0);
        let (mut entries, mut last_wait) = (0, 0);
        while next < 1_000_000 {
            match block.take(3, 0) {
                Some(drawn) => {
                    assert_eq!(drawn.numbers.start, std::mem::replace(&mut next, drawn.numbers.end))
                }
                None => last_wait = next,
            }
            if block.is_low() {
                let numbers = reserved..reserved + block.next_size();
                (reserved, entries) = (numbers.end, entries + 1);
                block.extend(Drawn { numbers, restarts: 0 });
            }
        }
        assert!(last_wait < 2 * BUSY_BLOCK && entries < 40, "{last_wait}, {entries}");
    }

    #[test]
    fn a_restart_voids_the_block_and_any_that_was_being_reserved() {
        let mut block = Block::default();
        block.extend(Drawn { numbers: 0..8, restarts: 0 });
        assert_eq!(block.take(1, 1), None);
        block.extend(Drawn { numbers: 8..16, restarts: 0 });
        assert_eq!([block.take(1, 0), block.take(1, 1)], [None, None]);
        block.extend(Drawn { numbers: 4..6, restarts: 1 });
        assert_eq!(block.take(1, 1), Some(Drawn { numbers: 4..5, restarts: 1 }));
    }
}
