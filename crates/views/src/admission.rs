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
use weir_types::{Row, Value};

use crate::limits::MAX_SCANNED_ANSWER_BYTES;
use crate::{ReadError, ViewQuery};

/// What the scans of a query have given. It only ever rises.
const UNTRIED: u8 = 0;
const SMALL: u8 = 1;
const LARGE: u8 = 2;

#[derive(Clone)]
pub(crate) struct Admission {
    scanned: Arc<AtomicU8>,
    only_looks_up: bool,
}

impl Admission {
    pub fn of(program: &Program) -> Admission {
        // No two runs that read the time have the same answer.
        let scanned = if program.calls_now() { LARGE } else { UNTRIED };
        Admission { scanned: Arc::new(scanned.into()), only_looks_up: program.only_looks_up() }
    }
}

impl ViewQuery {
    /// Whether a run with these parameters may be cached.
    pub(crate) fn is_admitted(&self, params: &[Value]) -> bool {
        let is_small = |admission: &Admission| admission.scanned.load(Relaxed) == SMALL;
        self.admission.as_ref().is_none_or(is_small) || !self.program.scans(params)
    }

    /// What a read is told whose fill has failed with `error`.
    pub(crate) fn after_failure(&self, error: ReadError, params: &[Value]) -> ReadError {
        let Some(admission) = &self.admission else { return error };
        if error == ReadError::TooLarge && self.program.scans(params) {
            admission.scanned.store(LARGE, Relaxed);
        }
        if error == ReadError::Outdated { error } else { ReadError::TooLarge }
    }

    /// Whether it costs a transaction about as little to compute it as to take its answer. One that takes an answer
    /// must compute it as well before it writes, to find out what that rests on.
    pub fn is_cheap(&self) -> bool {
        self.admission.as_ref().is_some_and(|admission| admission.only_looks_up)
    }

    /// Passes on the `rows` of a run on a snapshot, and takes note of how large they were.
    pub fn observe(&self, params: &[Value], mut rows: RowStream) -> RowStream {
        let is_untried =
            |it: &&Admission| it.scanned.load(Relaxed) == UNTRIED && self.program.scans(params);
        let Some(admission) = self.admission.as_ref().filter(is_untried) else { return rows };
        let (scanned, mut bytes) = (admission.scanned.clone(), 0);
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
