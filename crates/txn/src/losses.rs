//! What becomes of a transaction that keeps losing: it asks the log to hold its rivals back.
//!
//! Running again is enough among equals. But a statement that reads a whole table loses to any
//! write of it, and under steady traffic would never commit.
//!
//! The same goes for a migration, a load and a build, and whether they lose to a row, to a stored table or to a
//! change of the catalog. If stored tables defeat a write all the same, it suspends them.
//!
//! No client may use that to stop others. Its own pace adds little to their wait, and they wait long only
//! for a role that could write to those tables itself. A statement that is too slow for the wait that it
//! may ask for fails in the end.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::{Command, Precedence, Submission, SubmissionId};
use weir_log::{Refusal, Stream};
use weir_plan::{Catalog, Derived, Read, Upkeep};
use weir_types::{Error, HashSet, Position, Result, SqlState};

use crate::upkeep::suspend_if_outrun;

/// How often a transaction loses before it asks, if it reads much and if it reads little.
const WIDE_LOSSES: u32 = 2;
/// After so many losses, precedence is asked for more widely.
pub const NARROW_LOSSES: u32 = 8;
const NARROW_READS: usize = 64;
/// It asks sooner, with the run that brings the time of all its runs past this.
const MAX_WASTED: Duration = Precedence::MAX_TERM;
/// Rivals wait for twice the last run and this much more, for the round trips.
const SLACK: Duration = Duration::from_millis(100);
/// The longest that they wait for a client, who may never come back.
const MAX_FOR_CLIENTS: Duration = Duration::from_secs(2);
/// The most that a batch's sleeps, and its waits for its client, add to the length of its run.
pub const MAX_IDLE: Duration = Duration::from_secs(1);
/// How often a block is looked at, to renew its precedence if it is at work.
const CLIENT_RENEWAL: Duration = Duration::from_millis(250);
/// A write that takes this long can be outrun each time that it is tried.
pub const LONG_RUN: Duration = Duration::from_millis(50);
/// How often such a write loses to stored tables alone, in spite of its precedence, before it suspends them.
/// Holders that are ahead of it explain a few such losses, unless its precedence does not even cover those tables.
const MAX_OUTRUN: u32 = 8;
const OUTRUN_UNCOVERED: u32 = MAX_OUTRUN / 2;
/// How many runs may outlast their precedence and lose.
const MAX_FUTILE: u32 = 8;

/// Who runs a transaction again.
#[derive(Clone, Copy, PartialEq)]
pub enum Retry {
    /// This worker does, at once.
    Ours,
    /// Likewise, but it is of use only if it is prompt. So rivals wait after its first loss.
    Urgent,
    /// The client may, when it likes. Rivals wait for that only if nothing else would do.
    Clients,
}

/// The conflicts that a writer has had in a row.
#[derive(Default)]
pub struct Losses {
    count: u32,
    /// Whether its latest run named a table that its role may only read. Rivals then wait no longer than for a client.
    pub only_reads_some: bool,
    /// When that wait ends. Further losses do not put it off, since a client can lose on purpose.
    brief_until: Option<Instant>,
    /// How much of its latest run was the work of its statements, if it is a block.
    pub worked: Duration,
    /// Its first submission that asked for precedence, by which the log knows it.
    holder: Option<SubmissionId>,
    /// When it last lost with a request for precedence, and for how long that was.
    held: Option<(Instant, Duration)>,
    /// The task that keeps its precedence from lapsing during a long run. Dropping this ends it.
    renewal: Option<JoinSet<()>>,
    /// Has clones while a statement or a commit is running.
    at_work: Arc<()>,
    /// See [`MAX_OUTRUN`].
    outrun: u32,
    /// See [`MAX_FUTILE`].
    futile: u32,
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
        suspend_if_outrun(&mut submission, (self, run), &stream.head().state.catalog);
        if self.outrun >= MAX_OUTRUN && !submission.changes.is_empty() {
            suspend_all(&mut submission, &stream.head().state.catalog);
        }
        let asked = self.plead(&mut submission, run, retry);
        let (is_interim, declares) = (submission.is_interim(), submission.base().is_some());
        let may_suspend = run >= LONG_RUN
            && !submission.changes.is_empty()
            && !submission.derived.facts.is_empty();
        let validation = (asked.is_some() && may_suspend).then(|| Submission {
            reads: submission.reads.clone(),
            reads_any_schema: true,
            ..Submission::new(stream.next_id(), submission.snapshot)
        });
        let is_late = |&(since, duration): &(Instant, Duration)| {
            retry == Retry::Ours && since.elapsed() > duration.max(MAX_FOR_CLIENTS)
        };
        self.futile += u32::from(self.held.as_ref().is_some_and(is_late));
        let covers_facts = submission.precedence.is_some_and(|it| it.covers_facts());
        let verdict = submit(submission).await;
        match &verdict {
            Err(Refusal::Conflict { .. }) => {}
            Err(Refusal::Rejected(lost))
                if declares && lost.code == SqlState::SERIALIZATION_FAILURE => {}
            Ok(_) if is_interim && declares => return verdict,
            _ => {
                *self = Losses::default();
                return verdict;
            }
        }
        self.count += 1;
        if let Some(precedence) = asked {
            self.hold(precedence, retry, stream);
            // The verdict does not say what it lost to. If its reads still hold, it was not to those.
            if let Some(validation) = validation
                && stream.submit(validation).await.is_ok()
            {
                self.outrun += if covers_facts { 1 } else { OUTRUN_UNCOVERED };
            }
        }
        if let Err(Refusal::Conflict { mut at }) = verdict {
            if asked.is_some() {
                // Rivals that were on their way are not held back.
                at = stream.latest().await.unwrap_or(at);
            }
            let _ = timeout(crate::gateway::PROOF_PATIENCE, stream.wait_for(at)).await;
        }
        verdict
    }

    /// How many there have been.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// Whether rivals may be waiting.
    pub fn has_asked(&self) -> bool {
        self.holder.is_some()
    }

    /// The precedence by which a batch keeps its rows while its client reads its replies. Its commit ends that.
    pub fn while_idle(&mut self, stream: &Stream) -> Precedence {
        let holder = *self.holder.get_or_insert_with(|| stream.next_id());
        Precedence { holder, duration: MAX_IDLE }
    }

    /// While this is kept, the transaction is not waiting for its client.
    pub fn at_work(&self) -> Arc<()> {
        self.at_work.clone()
    }

    /// Whether it goes on losing though it has had the precedence that should have ended that.
    pub fn is_overdue(&self) -> bool {
        self.futile > 0 || self.count > 2 * NARROW_LOSSES
    }

    /// Fails if it is of no use to run the transaction again.
    pub fn check_hope(&self) -> Result<()> {
        if self.futile < MAX_FUTILE {
            return Ok(());
        }
        let message = "the rows that this write reads keep changing before it can commit";
        let hint = "Write in smaller parts, without pauses, or as a role that may write the tables that it reads.";
        Err(Error::new(SqlState::CANNOT_CONNECT_NOW, message)
            .with_detail(
                "It takes longer than their writers may be kept waiting, and has had no effect.",
            )
            .with_hint(hint))
    }

    /// Has `submission`, which took `run` to make, ask for precedence if that is due. Gives all that it may have.
    fn plead(
        &mut self,
        submission: &mut Submission,
        run: Duration,
        retry: Retry,
    ) -> Option<Precedence> {
        let declares = submission.base().is_some();
        let is_wide = declares || are_wide(&submission.reads);
        let has_many_facts = submission.derived.facts.len() > NARROW_READS;
        let (due, longest) = match retry {
            Retry::Urgent => (0, Duration::MAX),
            Retry::Ours if run * (self.count + 1) > MAX_WASTED => (0, Duration::MAX),
            Retry::Ours if is_wide || has_many_facts => (WIDE_LOSSES, Duration::MAX),
            Retry::Ours => (NARROW_LOSSES, Duration::MAX),
            Retry::Clients if is_wide && run < self.worked + MAX_FOR_CLIENTS => {
                (WIDE_LOSSES, MAX_FOR_CLIENTS + 2 * self.worked)
            }
            Retry::Clients if is_wide => (WIDE_LOSSES, Duration::ZERO),
            Retry::Clients => (u32::MAX, Duration::ZERO),
        };
        if !self.has_asked() && self.count < due {
            return None;
        }
        let now = Instant::now();
        if self.only_reads_some {
            self.brief_until.get_or_insert(now + MAX_FOR_CLIENTS);
        }
        let longest = self.brief_until.map_or(longest, |until| longest.min(until - now));
        // No one waits for a run that they could not wait out.
        let mut duration =
            if run < longest { (2 * run + SLACK).min(longest) } else { Duration::ZERO };
        let mut term =
            if retry == Retry::Clients { duration.min(MAX_FOR_CLIENTS) } else { duration };
        // The race for the catalog is only a part of a run, whose rows must stay reserved.
        if let Some((since, whole)) = self.held.filter(|_| declares) {
            duration = duration.max(whole.saturating_sub(since.elapsed()));
            term = term.max(duration.min(Precedence::MAX_TERM));
        }
        // A loss then costs it its place, so the next one puts it behind all who have waited.
        if duration.is_zero() {
            self.brief_until = None;
        }
        let holder = *self.holder.get_or_insert(submission.id);
        submission.precedence = Some(Precedence { holder, duration: term });
        Some(Precedence { holder, duration })
    }

    /// Renews the precedence that a lost run asked for, if the next may outlast its first term. A block's is
    /// renewed only while it is at work.
    fn hold(&mut self, whole: Precedence, retry: Retry, stream: &Stream) {
        (self.renewal, self.held) = (None, Some((Instant::now(), whole.duration)));
        let (term, interval) = match retry {
            Retry::Clients => (MAX_FOR_CLIENTS, CLIENT_RENEWAL),
            Retry::Ours | Retry::Urgent => (Precedence::MAX_TERM, Precedence::MAX_TERM / 3),
        };
        if whole.duration <= term {
            return;
        }
        let (stream, at_work) = (stream.clone(), Arc::downgrade(&self.at_work));
        let renew = async move {
            loop {
                sleep(interval).await;
                if retry != Retry::Clients || at_work.strong_count() > 1 {
                    // If it has lapsed after all, the next loss asks for it anew.
                    renew(Precedence { duration: term, ..whole }, &stream).await;
                }
            }
        };
        self.renewal.insert(JoinSet::new()).spawn(async move {
            let _ = timeout(whole.duration, renew).await;
        });
    }

    /// Lets the rivals go on at once, since the transaction will not be run again, or not yet.
    pub fn release(&mut self, stream: &Stream) {
        if let Some(holder) = std::mem::take(self).holder {
            let (ended, stream) = (Precedence { holder, duration: Duration::ZERO }, stream.clone());
            tokio::spawn(async move { renew(ended, &stream).await });
        }
    }

    #[cfg(test)]
    pub(crate) fn after(count: u32) -> Losses {
        Losses { count, ..Losses::default() }
    }
}

/// Whether nearly any write of some table would conflict with `reads`.
pub fn are_wide(reads: &[Read]) -> bool {
    reads.len() > NARROW_READS
        || reads.iter().any(|read| match read {
            Read::Table(_) => true,
            Read::Key(_, key) | Read::Range(_, key, _) => key.is_empty(),
            Read::Schema(_) | Read::Presence(..) => false,
        })
}

async fn renew(precedence: Precedence, stream: &Stream) {
    let empty = Submission::new(stream.next_id(), stream.head().position);
    let _ = stream.submit(Submission { precedence: Some(precedence), ..empty }).await;
}

/// Has `submission` suspend the stored tables above its writes, rather than keep them.
fn suspend_all(submission: &mut Submission, catalog: &Catalog) {
    let mut written = HashSet::default();
    let tables = submission.changes.iter().map(|change| change.table);
    let above = tables.filter(|&id| written.insert(id)).flat_map(|id| catalog.derived_from(id));
    let suspensions = Vec::from_iter(above.map(|&id| Command::KeepUp(id, Upkeep::Suspend)));
    submission.commands.extend(suspensions);
    submission.derived = Derived::default();
}
