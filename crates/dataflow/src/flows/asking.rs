//! Asks the gateways to follow the paths of this worker's gates, by a commit request that has nothing else.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};

use weir_cluster::CommitRequest;
use weir_log::{Step, Stream};

use crate::far::{FORMAT, FarKeys, note_of_wants};
use crate::limits::{LEAST_SCOUTED_WORKERS, WANT_REVIEW_MICROS};
use crate::operators::Graph;
use crate::tuning::Tuning;

#[derive(Default)]
pub struct Asking {
    /// The log's time when it last looked for paths to ask for.
    reviewed: AtomicI64,
    is_busy: Arc<AtomicBool>,
}

impl Asking {
    /// Asks for the paths of `graph` that are due at `step`, now and then.
    pub fn review(
        &self,
        (graph, far): (&Graph, &FarKeys),
        step: &Step,
        stream: &Stream,
        tuning: Tuning,
    ) {
        let (time, workers) = (step.entry.time, step.state.placement.workers.len());
        let is_worth_it = workers >= LEAST_SCOUTED_WORKERS
            && time.abs_diff(self.reviewed.load(Relaxed)) >= WANT_REVIEW_MICROS;
        if !is_worth_it && !tuning.is_churned
            || step.state.format < FORMAT
            || self.is_busy.load(Relaxed)
        {
            return;
        }
        self.reviewed.store(time, Relaxed);
        if !graph.paths.iter().any(|path| far.is_due(path, time)) {
            return;
        }
        let hints = note_of_wants(&graph.paths);
        let request =
            CommitRequest { hints, ..CommitRequest::new(stream.next_id(), step.position) };
        let (stream, is_busy) = (stream.clone(), self.is_busy.clone());
        is_busy.store(true, Relaxed);
        tokio::spawn(async move {
            // One that is lost is due again.
            if let Ok(position) = stream.submit(request).await {
                stream.wait_for(position).await;
            }
            is_busy.store(false, Relaxed);
        });
    }
}
