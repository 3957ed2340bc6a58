//! Takes a commit request to the leader, by as many copies as that needs, until it has a verdict or is in doubt.

use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::{ClusterState, Command, CommitRequest, CommitRequestId};
use weir_types::{Error, Position, Result, SqlState};

use super::{
    COPY_LIFETIME, EXPIRY_MARGIN, IN_TOUCH, MAX_DEFERRAL, MIN_DEFERRAL, PATIENCE, Shared, Stream,
    TYPICAL_ROW_BYTES,
};
use crate::encoded::process;
use crate::folder_mark::Commit;
use crate::protocol::{Envelope, Refusal, Ticket, Verdict};
use crate::size::CommitRequestSize;

impl Stream {
    /// Appends `commit_request` to the log at most once, through any change of leader, and gives its
    /// position. It waits for as long as there is a leader, however loaded.
    pub async fn submit(&self, commit_request: CommitRequest) -> Result<Position, Refusal> {
        self.submit_until(commit_request, std::future::pending()).await
    }

    /// Like [`submit`](Self::submit), but if `stop` ends before the commit request is sent, or while another's read lock holds it
    /// back, it is withdrawn. It is then rejected with that error, unless it has taken effect after all.
    pub async fn submit_until(
        &self,
        commit_request: CommitRequest,
        stop: impl Future<Output = Error>,
    ) -> Result<Position, Refusal> {
        let (shared, mut stop) = (&self.0, std::pin::pin!(stop));
        let ready = async {
            if !shared.proofs.any_within(IN_TOUCH) {
                timeout(PATIENCE, shared.proofs.next()).await.map_err(|_| Refusal::Unavailable)?;
            }
            let proved = shared.proofs.newest().map(|proof| proof.position);
            let head = self.head().stamp();
            let born = head.position.max(proved.unwrap_or_default());
            // It is better refused now than left in doubt afterwards.
            let commands = &commit_request.commands;
            if commands.iter().any(is_news) && !commands.iter().any(goes_on_with_migration) {
                let able = timeout(PATIENCE, Box::pin(shared.until_it_may_make_news(born))).await;
                let has_log = || shared.proofs.any_within(IN_TOUCH) && self.head().position >= born;
                able.map_err(|_| {
                    if has_log() {
                        too_few_workers(&self.head().state)
                    } else {
                        Refusal::Unavailable
                    }
                })?;
            }
            Ok::<_, Refusal>((head, born))
        };
        let (head, born) = tokio::select! {
            biased;
            ready = ready => ready?,
            error = &mut stop => return Err(Refusal::Rejected(error)),
        };
        let bytes = commit_request.changes.len() * TYPICAL_ROW_BYTES;
        let size = CommitRequestSize::counting(&commit_request);
        let (id, base) = (commit_request.id, commit_request.base());
        let envelope =
            process(&shared.host, bytes, move || Envelope::new(&commit_request, born)).await;
        let envelope = Envelope { head: Some(head), ..envelope };
        let size = CommitRequestSize { bytes: envelope.commit_request.size(), ..size };
        size.check(&self.head().state.placement).map_err(Refusal::Rejected)?;
        let lifetime = Mutex::new(COPY_LIFETIME);
        tokio::select! {
            biased;
            Some(()) = async { Box::pin(shared.overtaken(id, base?, head.position)).await } => {
                Err(Refusal::overtaken())
            }
            verdict = shared.insist(envelope, &lifetime, stop) => {
                verdict.inspect(|&position| shared.note_verdict(position))
            }
            () = shared.out_of_touch(&lifetime) => Err(Refusal::Unknown),
        }
    }

    /// The latest commit that it has been told of. Its head may have yet to get there.
    pub(crate) fn last_verdict(&self) -> Commit {
        *self.0.last_verdict.lock()
    }
}

impl Shared {
    fn note_verdict(&self, position: Position) {
        let commit = Commit { epoch: self.epoch(), position };
        let last = &mut *self.last_verdict.lock();
        *last = commit.max(*last);
    }

    async fn insist(
        &self,
        mut envelope: Envelope,
        lifetime: &Mutex<Duration>,
        stop: impl Future<Output = Error>,
    ) -> Verdict {
        let (mut pause, mut stop, mut reason) = (MIN_DEFERRAL, std::pin::pin!(stop), None);
        let queue = self.commit_requests.of(&envelope);
        loop {
            let (sent_after, sent) = (self.window.head().position, Instant::now());
            let proof = self.proofs.newest();
            envelope.expires = proof.map(|it| it.time + lifetime.lock().as_micros() as i64);
            // This follows the choice of its expiry, so that no pause gives a new lifetime to a request that is not wanted.
            reason = reason.or_else(|| stop.as_mut().now_or_never());
            envelope.is_withdrawn = reason.is_some();
            match Ticket::take(envelope.clone(), queue).await.await {
                Ok(Err(Refusal::Deferred)) => {
                    envelope.unjudged = envelope.unjudged.max(sent_after);
                    // A slow link or a long queue must not outlast every copy.
                    let longest = (COPY_LIFETIME + sent.elapsed()).max(*lifetime.lock());
                    *lifetime.lock() = longest;
                    match reason {
                        None => reason = timeout(pause, &mut stop).await.ok(),
                        Some(_) => sleep(pause).await,
                    }
                    pause = (pause * 2).min(MAX_DEFERRAL);
                }
                Ok(Err(refusal)) if refusal == Refusal::withdrawn() => {
                    return Err(reason.map_or(refusal, Refusal::Rejected));
                }
                Ok(verdict) => return verdict,
                Err(_) if queue.is_closed() => return Err(Refusal::Unknown),
                Err(_) => {}
            }
        }
    }

    /// Gives `Some` once the stream shows that another entry has ended the catalog's version `base`. The declaration `id`,
    /// which was first sent after `position`, can then never take effect. Its refusal would take one more commit to come.
    async fn overtaken(&self, id: CommitRequestId, base: u64, position: Position) -> Option<()> {
        let mut step = self.window.at(position)?;
        while step.state.catalog.version() <= base {
            self.window.wait_for(step.position.next()).await;
            let next = self.window.at(step.position.next())?;
            // A step from which the window has started over has no entry.
            self.window.at(step.position)?;
            step = next;
        }
        (!step.entry.ids.contains(&id)).then_some(())
    }

    /// Ends when there has been no leader for so long that no copy with this `lifetime` could still be admitted.
    async fn out_of_touch(&self, lifetime: &Mutex<Duration>) {
        let patience = || *lifetime.lock() + EXPIRY_MARGIN;
        sleep(patience()).await;
        while self.proofs.any_within(patience()) {
            sleep(IN_TOUCH).await;
        }
    }
}

fn too_few_workers(state: &ClusterState) -> Refusal {
    let message = "no schema, setting or sequence is changed until enough workers can hear of it";
    let error = Error::new(SqlState::CANNOT_CONNECT_NOW, message);
    Refusal::Rejected(error.with_hint(match state.former_addresses().next() {
        Some(_) => "Workers have moved. If they have stopped at their former addresses, run `weir forget --moved`.",
        None => "That takes half of them, and a member as the gateway. See `weir status`.",
    }))
}

/// A migration that is in the log is in doubt already. If it were held back until the workers return, it could come after a later one.
fn goes_on_with_migration(command: &Command) -> bool {
    match command {
        Command::Declare { migration, .. } => migration.iter().any(|it| it.succeeds.is_some()),
        other => matches!(other, Command::Publish(_)),
    }
}

/// Whether `command` begins something that must be in force [everywhere](Stream::everywhere) when it ends.
fn is_news(command: &Command) -> bool {
    matches!(command, Command::Declare { .. } | Command::Set(_) | Command::Restart { .. })
}
