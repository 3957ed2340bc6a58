//! What becomes of a transaction that keeps losing: it asks the log to hold its rivals back.
//!
//! Running again is enough among equals. But a statement that reads a whole table loses to any
//! write of it, and under steady traffic would never commit.
//!
//! No client may use that to stop others. Its own pace adds little to their wait, and they wait long only
//! for a role that could write to those tables itself.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use weir_cluster::{Precedence, Submission, SubmissionId};
use weir_log::{Refusal, Stream};
use weir_plan::Read;
use weir_types::Position;

/// How often a transaction loses before it asks, if it reads much and if it reads little.
const WIDE_LOSSES: u32 = 2;
pub(crate) const NARROW_LOSSES: u32 = 8;
const NARROW_READS: usize = 64;
/// Rivals wait for twice the last run and this much more, for the round trips.
const SLACK: Duration = Duration::from_millis(100);
/// The longest that they wait for a client, who may never come back.
const MAX_FOR_CLIENTS: Duration = Duration::from_secs(2);
/// The most that a batch's sleeps, and its waits for its client, add to the length of its run.
pub(crate) const MAX_IDLE: Duration = Duration::from_secs(1);

/// Who runs a transaction again.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Retry {
    /// This worker does, at once.
    Ours,
    /// Likewise, but it is of use only if it is prompt. So rivals wait after its first loss.
    Urgent,
    /// The client may, when it likes. Rivals wait for that only if nothing else would do.
    Clients,
}

/// The conflicts that a writer has had in a row.
#[derive(Default)]
pub(crate) struct Losses {
    count: u32,
    /// Whether its latest run named a table that its role may only read. Rivals then wait no longer than for a client.
    pub only_reads_some: bool,
    /// Its first submission that asked for precedence, by which the log knows it.
    holder: Option<SubmissionId>,
    /// The task that keeps its precedence from lapsing during a long run. Dropping this ends it.
    renewal: Option<JoinSet<()>>,
}

impl Losses {
    /// Has `submit` take a transaction to the log, which took `run` to make. After a conflict, the head of
    /// `stream` is fit for running it again.
    pub async fn contend<F: Future<Output = Result<Position, Refusal>>>(
        &mut self,
        mut submission: Submission,
        (run, retry): (Duration, Retry),
        stream: &Stream,
        submit: impl FnOnce(Submission) -> F,
    ) -> Result<Position, Refusal> {
        self.plead(&mut submission, run, retry);
        let precedence = submission.precedence;
        let verdict = submit(submission).await;
        self.note(&verdict);
        if let Err(Refusal::Conflict { mut at }) = verdict {
            if let Some(precedence) = precedence {
                self.hold(precedence, stream);
                // Rivals that were on their way are not held back.
                at = stream.latest().await.unwrap_or(at);
            }
            let _ = tokio::time::timeout(crate::worker::PROOF_PATIENCE, stream.wait_for(at)).await;
        }
        verdict
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    /// Whether rivals may be waiting.
    pub fn has_asked(&self) -> bool {
        self.holder.is_some()
    }

    /// Has `submission`, which took `run` to make, ask for precedence if that is due.
    pub fn plead(&mut self, submission: &mut Submission, run: Duration, retry: Retry) {
        let is_wide = submission.reads.len() > NARROW_READS
            || submission.reads.iter().any(|read| match read {
                Read::Table(_) => true,
                Read::Key(_, key) => key.is_empty(),
                Read::Schema(_) | Read::Presence(..) => false,
            });
        let (due, longest) = match retry {
            Retry::Urgent => (0, Duration::MAX),
            Retry::Ours if run > Precedence::MAX_TERM => (0, Duration::MAX),
            Retry::Ours if is_wide => (WIDE_LOSSES, Duration::MAX),
            Retry::Ours => (NARROW_LOSSES, Duration::MAX),
            Retry::Clients if is_wide => (WIDE_LOSSES, MAX_FOR_CLIENTS),
            Retry::Clients => (u32::MAX, Duration::ZERO),
        };
        let longest = if self.only_reads_some { longest.min(MAX_FOR_CLIENTS) } else { longest };
        // No one waits for a run that they could not wait out.
        let duration = if run < longest { (2 * run + SLACK).min(longest) } else { Duration::ZERO };
        if self.has_asked() || self.count >= due {
            let holder = *self.holder.get_or_insert(submission.id);
            submission.precedence = Some(Precedence { holder, duration });
        }
    }

    /// Renews the precedence that a lost run asked for, if the next may outlast its first term.
    pub fn hold(&mut self, precedence: Precedence, stream: &Stream) {
        self.renewal = None;
        if precedence.duration <= Precedence::MAX_TERM {
            return;
        }
        let stream = stream.clone();
        let renew = async move {
            loop {
                sleep(Precedence::MAX_TERM / 3).await;
                let empty = Submission::new(stream.next_id(), stream.head().position);
                // If it has lapsed after all, the next loss asks for it anew.
                let _ = stream.submit(Submission { precedence: Some(precedence), ..empty }).await;
            }
        };
        self.renewal.insert(JoinSet::new()).spawn(async move {
            let _ = timeout(precedence.duration, renew).await;
        });
    }

    /// Takes note of the log's verdict.
    pub fn note(&mut self, verdict: &Result<Position, Refusal>) {
        match verdict {
            Err(Refusal::Conflict { .. }) => self.count += 1,
            _ => *self = Losses::default(),
        }
    }
}
