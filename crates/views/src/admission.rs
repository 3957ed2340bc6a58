//! Decides which runs of a query of tables go through the caches.
//!
//! One that looks up keys always does. One that scans is first streamed from a snapshot, as if there were no caches,
//! and is cached from then on only if its answer was small. So an export, or a report that is run once, costs nothing
//! more and evicts nothing. And a query of tables is never refused for the caches' sake: it has the snapshot to go to.

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use futures::{StreamExt, stream};
use weir_exec::{Program, RowStream};
use weir_types::Row;

use crate::limits::MAX_SCANNED_ANSWER_BYTES;

/// What the scans of a query have given. It only ever rises.
const UNTRIED: u8 = 0;
const SMALL: u8 = 1;
const LARGE: u8 = 2;

#[derive(Clone)]
pub(crate) struct Admission {
    scanned: Arc<AtomicU8>,
    pub only_looks_up: bool,
}

impl Admission {
    pub fn of(program: &Program) -> Admission {
        // No two runs that read the time have the same answer.
        let scanned = if program.calls_now() { LARGE } else { UNTRIED };
        Admission { scanned: Arc::new(scanned.into()), only_looks_up: program.only_looks_up() }
    }

    /// Whether its scans have given only small answers.
    pub fn is_small(&self) -> bool {
        self.scanned.load(Relaxed) == SMALL
    }

    pub fn is_untried(&self) -> bool {
        self.scanned.load(Relaxed) == UNTRIED
    }

    pub fn note_too_large(&self) {
        self.scanned.store(LARGE, Relaxed);
    }

    /// Passes on the `rows` of a scan, and takes note of how large they were.
    pub fn observe(&self, mut rows: RowStream) -> RowStream {
        let (scanned, mut bytes) = (self.scanned.clone(), 0);
        let observed = stream::poll_fn(move |context| {
            let next = rows.poll_next_unpin(context);
            match &next {
                _ if bytes > MAX_SCANNED_ANSWER_BYTES => _ = scanned.fetch_max(LARGE, Relaxed),
                Poll::Ready(Some(Ok(batch))) => {
                    bytes +=
                        batch.iter().map(|row| size_of::<Row>() + row.heap_size()).sum::<usize>();
                }
                Poll::Ready(None) => _ = scanned.fetch_max(SMALL, Relaxed),
                _ => {}
            }
            next
        });
        observed.boxed()
    }
}
