//! Keeps this worker's [copy of the log](crate::log_copy), and has its store's flushes wait for some copy.
//!
//! Entries come from the leader while this worker is a [holder](super::holding), and otherwise from the window, as the bytes that
//! arrived. Only those that have left it are fetched from a voter.
//!
//! A worker copies while it is a holder, or one of the [`copiers`]. So does any other for a while, if none of those has its position
//! when its store is to be flushed. So does every worker that stops, or sets its store aside.
//!
//! Nothing of a copy is removed unless the worker has caught up with a leader, or is fed by one. Until then it may be all that is left of the log.
//! Nor is one removed that has entries which the log has lost. The worker then [diverges](super::parting) as if its store had them.
//! If its store is of another history already, the copy alone is set aside.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use weir_cluster::{ClusterState, FORMAT_OF_HOLDERS, Stamp};
use weir_net::Address;
use weir_planted::Bug;
use weir_types::Position;

use super::holding::Inbox;
use super::{IN_TOUCH, Shared, Stream};
use crate::log_copy::policy::{
    Candidates, Coverage, Upkeep, copiers, may_grow_to, must_yield, restart_bytes,
};
use crate::log_copy::{Extent, FORMAT, LogCopy};
use crate::protocol::{AskCut, AwaitCopy, BATCH_BYTES, Copied, CopyLog};
use crate::voter::types::{Checkpoint, RaftEntry, log_id, size_of, stamp};

/// The least time between two appends, unless the leader or a flush waits, or a batch is full.
const SYNC_INTERVAL: Duration = Duration::from_millis(100);
/// How long a flush waits for the copiers, and then for a copy of its worker's own.
const COPY_WAIT: Duration = Duration::from_millis(500);
/// How long a worker goes on copying for its own sake. That covers its next flush.
const VOLUNTEERING: Duration = Duration::from_secs(20);
/// How long a worker that stops waits for its own copy.
const STOP_WAIT: Duration = Duration::from_millis(1500);
/// A new copy begins with at most this much of the window, which a disk takes well within that wait.
const FIRST_BYTES: usize = 32 << 20;
/// A copy that has not been appended to for this long does not hold up the voters' cut.
const STALLED: Duration = Duration::from_secs(5);

/// How often a worker with a copy asks where the voters' log starts, which is as often as that changes.
const CUT_INTERVAL: Duration = Duration::from_secs(5);
/// Long enough for a large entry.
const VOTER_TIMEOUT: Duration = Duration::from_secs(10);
const FAILURE_PAUSE: Duration = Duration::from_secs(1);

/// A worker's copy, and what the task that keeps it shares with others.
pub(super) struct Copying {
    pub copy: LogCopy,
    pub inbox: Inbox,
    status: watch::Sender<Status>,
    /// Whether the leader, or the last flush to ask, is still waiting.
    is_awaited: Notify,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Status {
    is_open: bool,
    /// Whether its disk is full or has failed.
    is_stuck: bool,
    appended_at: Option<Instant>,
}

#[derive(Default)]
struct Notes {
    /// The last position that a flush has asked this copy for.
    awaited: Position,
    /// The last entry that some copy is known to have.
    confirmed: Stamp,
    volunteers_until: Option<Instant>,
    is_stopping: bool,
    /// A voter's base or a little less, until the copy has been brought in line with it.
    cut: Option<Checkpoint>,
}

impl Copying {
    pub fn new(copy: LogCopy) -> Arc<Self> {
        let (inbox, status, is_awaited, notes) = Default::default();
        Arc::new(Self { copy, inbox, status, is_awaited, notes })
    }

    /// Waits until the disk has been read.
    pub async fn until_open(&self) {
        let _ = self.status.subscribe().wait_for(|status| status.is_open).await;
    }

    /// Wakes the task that keeps the copy, and waits until that `is_done`. Tells whether it is stuck instead.
    pub async fn hurry_until(&self, is_done: impl Fn() -> bool) -> bool {
        let mut status = self.status.subscribe();
        self.is_awaited.notify_one();
        status.wait_for(|it| it.is_stuck || is_done()).await.is_ok_and(|it| it.is_stuck)
    }

    /// Waits until the leader has sent entries that follow `end`.
    async fn until_sent_more(&self, end: Stamp) -> Vec<RaftEntry> {
        loop {
            match self.inbox.entries_after(end) {
                Some(entries) => return entries,
                None => self.is_awaited.notified().await,
            }
        }
    }

    fn set_stuck(&self, is_stuck: bool) -> bool {
        self.status.send_if_modified(|it| std::mem::replace(&mut it.is_stuck, is_stuck) != is_stuck)
    }
}

impl Stream {
    /// Waits, for a second at most, until some worker's copy of the log has the present head. Tells whether one has.
    ///
    /// A store that is flushed beyond every copy is of no use to voters that have lost their log.
    pub async fn await_copy(&self) -> bool {
        let (shared, head) = (&self.0, self.head());
        let Some(copying) = shared.copying.as_ref().filter(|_| head.state.placement.is_placed())
        else {
            return false;
        };
        let (wanted, placement) = (head.stamp(), head.state.placement.clone());
        drop(head);
        if copying.notes.lock().confirmed >= wanted {
            return true;
        }
        let ask = async |copier| match placement.address(copier) {
            own if own == shared.endpoint.address() => shared.until_copied_here(wanted).await,
            other => shared.endpoint.call(other, AwaitCopy(wanted), COPY_WAIT).await == Ok(true),
        };
        let asked = FuturesUnordered::from_iter(copiers(&placement).into_iter().map(ask));
        let mut is_copied = asked.any(std::future::ready).await;
        if !is_copied && !Bug::FlushPastEveryCopy.is_planted() {
            copying.notes.lock().volunteers_until = Some(Instant::now() + VOLUNTEERING);
            is_copied = shared.until_copied_here(wanted).await;
        }
        let confirmed = &mut copying.notes.lock().confirmed;
        *confirmed = if is_copied { wanted.max(*confirmed) } else { *confirmed };
        is_copied
    }

    /// Has this worker's own copy reach its head, before it stops. If it has none, that begins as early as the window allows.
    ///
    /// The copiers' disks may go back with the voters'. Only such copies can then bring the stores of the other workers level.
    pub async fn await_own_copy(&self) {
        let (shared, head) = (&self.0, self.head().outline());
        if let Some(copying) = shared.copying.as_ref().filter(|_| head.state.placement.is_placed())
        {
            copying.notes.lock().is_stopping = true;
            let _ = timeout(STOP_WAIT, shared.until_copied_or_stuck(head.stamp())).await;
        }
    }
}

impl Shared {
    pub(super) fn start_copying(self: &Arc<Self>) {
        let shared = self.clone();
        self.endpoint.serve(move |AwaitCopy(wanted)| {
            let shared = shared.clone();
            async move { shared.until_copied_here(wanted).await }
        });
        let shared = self.clone();
        self.endpoint.serve(move |request: CopyLog| {
            let shared = shared.clone();
            async move { shared.copy_out(request).await }
        });
        if let Some(copying) = self.copying.clone() {
            tokio::spawn(self.clone().watch_cut(copying.clone()));
            tokio::spawn(Copier::new(self.clone(), copying).run());
        }
    }

    /// What a voter can get from this worker: the extents of its copy and of its window.
    pub(super) fn extents(&self) -> Vec<Extent> {
        let window = self.window.extent().filter(|it| it.start() < it.end());
        self.copied().into_iter().chain(window).collect()
    }

    /// The end of its copy, while that is growing and the leader can be told so.
    pub(super) fn growing_copy(&self) -> Option<Position> {
        (self.window.head().state.format >= FORMAT).then_some(())?;
        let appended_at = self.copying.as_ref()?.status.borrow().appended_at?;
        Some(self.copied().filter(|_| appended_at.elapsed() < STALLED)?.end().position)
    }

    /// What its copy has, unless that and the store are of two histories, as after one of them has been restored.
    pub(super) fn copied(&self) -> Option<Extent> {
        let head = self.window.head();
        self.copied_along(head.position, &head.state)
    }

    /// What its copy has, if that is of one history with the `state` at `position`.
    fn copied_along(&self, position: Position, state: &ClusterState) -> Option<Extent> {
        let (copy, other) =
            (&self.copying.as_ref()?.copy, Stamp { term: state.lineage.term(), position });
        let (extent, base) = (copy.extent()?, copy.base()?);
        let agrees = match position {
            at if at > extent.end().position => state.lineage.has(extent.end()),
            at if at < extent.start().position => base.state.lineage.has(other),
            _ => extent.has(other),
        };
        (agrees && state.id == Some(base.cluster)).then_some(extent)
    }

    /// Whether the head may go on to the `state` at `position`. After a crash the copy is ahead of the store, and the two
    /// must stay of one history, since its last entries are of no use without that store. That is unless the copy starts beyond the head.
    pub(super) async fn may_follow(&self, position: Position, state: &ClusterState) -> bool {
        let head = self.window.head().stamp();
        if let Some(copying) = &self.copying
            && state.lineage.term().epoch() != head.term.epoch()
        {
            copying.until_open().await;
        }
        self.copied().is_none_or(|it| it.end() <= head || it.start().position > head.position)
            || self.copied_along(position, state).is_some()
    }

    fn is_copying(&self, copying: &Copying) -> bool {
        let volunteers =
            copying.notes.lock().volunteers_until.is_some_and(|it| Instant::now() < it);
        volunteers || copying.inbox.is_fed() || self.is_copier()
    }

    fn is_copier(&self) -> bool {
        self.rank_as_copier().is_some()
    }

    /// A copy holds no write while it is being made again. So the first copier leaves that to the others, if there are any.
    fn may_backfill(&self) -> bool {
        let is_needed = self.window.head().state.requires_copies;
        self.rank_as_copier().is_some_and(|(nth, count)| nth > 0 || count == 1 || !is_needed)
    }

    /// Its place among the copiers, and how many they are.
    fn rank_as_copier(&self) -> Option<(usize, usize)> {
        let placement = self.window.head().state.placement.clone();
        let me = placement.worker_at(self.endpoint.address()).filter(|_| placement.is_placed())?;
        let all = copiers(&placement);
        Some((all.iter().position(|&it| it == me)?, all.len()))
    }

    async fn until_copied_here(&self, wanted: Stamp) -> bool {
        timeout(COPY_WAIT, self.until_copied_or_stuck(wanted)).await.unwrap_or(false)
    }

    async fn until_copied_or_stuck(&self, wanted: Stamp) -> bool {
        let Some(copying) = &self.copying else { return false };
        let has_it = || self.copied().is_some_and(|extent| extent.end() >= wanted);
        if !has_it() {
            let awaited = &mut copying.notes.lock().awaited;
            *awaited = wanted.position.max(*awaited);
        }
        copying.hurry_until(has_it).await;
        has_it()
    }

    async fn copy_out(&self, CopyLog { after, target }: CopyLog) -> Option<Copied> {
        let copy = self.copying.as_ref().map(|copying| &copying.copy);
        let Some(after) = after.map(stamp) else {
            let base = copy.and_then(LogCopy::base).filter(|base| base.id == target);
            return base.or_else(|| self.window.checkpoint_at(stamp(target))).map(Copied::Base);
        };
        let entries = match self.window.entries_after(after).filter(|it| !it.is_empty()) {
            Some(entries) => entries,
            None => copy?.hold(after)?.next().await?,
        };
        Some(Copied::Entries(entries))
    }

    /// Whether it has all that was committed before it started, and hears from the leader.
    fn has_caught_up(&self) -> bool {
        let first_proof = *self.first_proof.lock();
        self.proofs.any_within(IN_TOUCH)
            && first_proof.is_some_and(|proved| proved <= self.window.head().position)
    }

    /// Asks some voter for its base, or for the entries after a stamp. It gives only what leads to this worker's head.
    async fn ask_voter(&self, after: Option<Stamp>) -> Option<Copied> {
        let (head, voter) = (self.window.head().outline(), &self.any_voter()?);
        let request = CopyLog { after: after.map(log_id), target: log_id(head.stamp()) };
        match self.endpoint.call(voter, request, VOTER_TIMEOUT).await.ok()?? {
            // Later entries may not be committed.
            Copied::Entries(mut entries) => {
                entries.retain(|entry| entry.log_id.index <= head.position.0);
                Some(Copied::Entries(entries))
            }
            Copied::Base(base) => {
                let is_ours = head.state.lineage.has(stamp(base.id));
                (is_ours && base.position() <= head.position).then_some(Copied::Base(base))
            }
            Copied::Diverged(_) => None,
        }
    }

    fn any_voter(&self) -> Option<Address> {
        let voters = self.window.head().state.voters.clone();
        let seats = voters.seats();
        Some(seats[(self.host.random() as usize).checked_rem(seats.len())?].clone())
    }

    async fn watch_cut(self: Arc<Self>, copying: Arc<Copying>) {
        let mut candidates = Candidates::default();
        loop {
            sleep(CUT_INTERVAL).await;
            match copying.copy.extent() {
                None => candidates = Candidates::default(),
                Some(copy) if self.has_caught_up() => {
                    if let Some(base) = self.find_cut(&copy, &mut candidates).await {
                        copying.notes.lock().cut = Some(base);
                    }
                }
                Some(_) => {}
            }
        }
    }

    /// A voter's base, or a checkpoint a little before it.
    async fn find_cut(&self, copy: &Extent, candidates: &mut Candidates) -> Option<Checkpoint> {
        let head = self.window.head().stamp();
        self.window.checkpoint_at(head).into_iter().for_each(|own| candidates.add(own));
        let cut = self.endpoint.call(&self.any_voter()?, AskCut, CUT_INTERVAL).await;
        let is_ours = |cut: &Stamp| self.window.head().state.lineage.has(*cut);
        if let Some(base) =
            cut.ok().flatten().filter(is_ours).and_then(|cut| candidates.choose(copy, cut))
        {
            return Some(base);
        }
        let Copied::Base(base) = self.ask_voter(None).await? else { return None };
        candidates.add(base.clone());
        Some(base)
    }
}

/// The one task that changes a copy.
struct Copier {
    stream: Arc<Shared>,
    copying: Arc<Copying>,
    coverage: Coverage,
    /// The latest that a voter has been seen to start from.
    last_cut: Stamp,
    /// A new copy starts no earlier, since there has been no room for what comes before.
    least_start: Position,
    /// The size of the last copy when it was begun.
    base_bytes: u64,
    /// Whether the note has been raised in this life.
    has_noted: bool,
    next_sync: Instant,
    position: Gauge,
    bytes: Gauge,
}

impl Copier {
    fn new(stream: Arc<Shared>, copying: Arc<Copying>) -> Self {
        let (host, now) = (&stream.host, Instant::now());
        Self {
            position: host
                .metric("log_copy_position", "The last position in this worker's copy of the log"),
            bytes: host.metric("log_copy_bytes", "The size of this worker's copy of the log"),
            coverage: Coverage::new(now),
            last_cut: Stamp::default(),
            least_start: Position(0),
            base_bytes: 0,
            has_noted: false,
            next_sync: now,
            stream,
            copying,
        }
    }

    async fn run(mut self) {
        loop {
            let opened = self.copying.copy.open().await;
            self.copying.status.send_modify(|status| status.is_open = true);
            if let Err(error) = opened {
                tracing::warn!(kind = %error.kind(), "the copy of the log is damaged, and counts as none");
            }
            let error = self.keep_up().await;
            if self.copying.set_stuck(true) {
                tracing::warn!(%error, "cannot keep the copy of the log; trying again");
            }
            sleep(FAILURE_PAUSE).await;
        }
    }

    /// Runs until the disk must be read again.
    async fn keep_up(&mut self) -> io::Error {
        let copy = self.copying.copy.clone();
        while copy.is_unreadable() && !self.stream.has_caught_up() {
            self.copying.set_stuck(true);
            sleep(SYNC_INTERVAL).await;
        }
        let mut outcome = if copy.is_unreadable() { self.discard().await } else { Ok(()) };
        while outcome.is_ok() && !copy.is_unreadable() {
            outcome = self.tidy().await;
            if outcome.is_ok() {
                outcome = self.extend().await;
            }
            self.position.set(copy.extent().map_or(0, |it| it.end().position.0 as i64));
            self.bytes.set(copy.bytes() as i64);
        }
        outcome.err().unwrap_or_else(|| io::Error::other("a read has failed"))
    }

    /// With half of the reserve, a full worker can still copy a log that has only idle entries.
    fn room(&self) -> u64 {
        let room = self.stream.news.lock().own.room;
        room.for_rows.max(room.for_deletes / 2)
    }

    /// Removes what is no longer needed, or must make way.
    async fn tidy(&mut self) -> io::Result<()> {
        let (copy, cut) = (self.copying.copy.clone(), self.copying.notes.lock().cut.take());
        self.last_cut = cut.as_ref().map_or(self.last_cut, |it| stamp(it.id).max(self.last_cut));
        if !self.stream.has_caught_up() {
            return Ok(());
        }
        // The folder may be an old one, or have no note. The head is now past all that an earlier life was counted on for.
        if !self.has_noted || copy.noted().is_none() {
            self.note_all().await?;
        }
        if copy.bytes() == 0 {
            return Ok(());
        }
        // The copy of a holder may be in a term that its head has yet to reach.
        let (ours, state) = (self.stream.copied(), self.stream.window.head().state.clone());
        if let Some((extent, base)) = copy.extent().zip(copy.base()).filter(|_| ours.is_none())
            && (state.id != Some(base.cluster) || state.lineage.rules_out(extent.end()))
        {
            tracing::warn!("setting aside a copy of the log with entries that the log has lost");
            return copy.set_aside(extent.end()).await;
        }
        let Some(extent) = ours.filter(|_| !must_yield(copy.bytes(), self.room())) else {
            return self.discard().await;
        };
        let Some(base) = cut.filter(|base| !copy.is_held(stamp(base.id))) else { return Ok(()) };
        match self.coverage.judge(
            &extent,
            stamp(base.id),
            self.stream.may_backfill(),
            Instant::now(),
        ) {
            Upkeep::Keep => Ok(()),
            Upkeep::Cut => copy.cut(base).await,
            Upkeep::Discard => self.discard().await,
            Upkeep::Backfill if Bug::KeepShortCopy.is_planted() => Ok(()),
            Upkeep::Backfill => {
                self.discard().await?;
                self.begin(base).await
            }
        }
    }

    /// Raises the note to all that this worker has, in a cluster whose writes may wait for it.
    async fn note_all(&mut self) -> io::Result<()> {
        let (head, copy) = (self.stream.window.head().outline(), &self.copying.copy);
        if head.state.format < FORMAT_OF_HOLDERS && !self.copying.inbox.is_fed() {
            return Ok(());
        }
        let last = self.stream.copied().map_or(head.stamp(), |it| it.end().max(head.stamp()));
        match copy.note(last).await {
            // The first note needs room, which only the removal of the copy may make.
            Err(error) if error.kind() == io::ErrorKind::StorageFull && copy.noted().is_none() => {}
            noted => self.has_noted = noted.map(|()| true)?,
        }
        Ok(())
    }

    async fn discard(&mut self) -> io::Result<()> {
        self.note_all().await?;
        self.copying.copy.discard().await
    }

    async fn begin(&mut self, base: Checkpoint) -> io::Result<()> {
        self.copying.copy.begin(base).await?;
        self.base_bytes = self.copying.copy.bytes();
        self.note_append();
        Ok(())
    }

    /// Drops the copy of a holder that has no room for more `entries`. The next has only the latest, and starts after these if they are too large.
    async fn shorten(&mut self, entries: Vec<RaftEntry>) -> io::Result<()> {
        let bytes = entries.iter().map(size_of).sum::<usize>() + self.base_bytes as usize;
        let last = entries.last().map_or(Position(0), |it| stamp(it.log_id).position);
        drop(entries);
        self.discard().await?;
        let kept_bytes = restart_bytes(self.room());
        if bytes <= kept_bytes {
            self.least_start =
                self.stream.window.start_within(kept_bytes).unwrap_or_default().position;
            return Ok(());
        }
        self.least_start = last;
        self.note_no_room();
        if self.base_bytes as usize > kept_bytes {
            sleep(FAILURE_PAUSE).await;
        }
        Ok(())
    }

    /// Makes one append, or waits a moment.
    async fn extend(&mut self) -> io::Result<()> {
        let (stream, copying) = (self.stream.clone(), self.copying.clone());
        let (copy, is_stopping) = (&copying.copy, copying.notes.lock().is_stopping);
        let is_copying = is_stopping || (stream.is_copying(&copying) && !stream.has_diverged());
        let has_room = |more: usize| may_grow_to(copy.bytes() + more as u64, self.room());
        let is_fed = copying.inbox.is_fed();
        match copy.extent() {
            _ if !is_copying => {}
            extent if !has_room(1) && (extent.is_none() || !is_fed) => self.note_no_room(),
            None => {
                // Another copy leads up to the one, which is enough for a flush. No shard needs what is before the other.
                let is_for_flush = !is_stopping && !stream.is_copier();
                let confirmed = Some(copying.notes.lock().confirmed).filter(|_| is_for_flush);
                let wanted = confirmed.unwrap_or_default().max(self.last_cut);
                let start = match stream.window.extent() {
                    Some(window) if window.has(wanted) => Some(wanted),
                    _ => stream.window.start_within(FIRST_BYTES),
                };
                let start =
                    start.and_then(|it| stream.window.at(it.position.max(self.least_start)));
                if let Some(base) = start.and_then(|it| stream.window.checkpoint_at(it.stamp())) {
                    self.coverage = Coverage::new(Instant::now());
                    return self.begin(base).await;
                }
            }
            Some(extent) => match self.gather(extent.end()).await {
                Some(entries) if entries.is_empty() => return Ok(()),
                Some(entries) if !has_room(entries.iter().map(size_of).sum()) => {
                    if copying.inbox.is_fed() {
                        return self.shorten(entries).await;
                    }
                    self.note_no_room();
                    drop(entries);
                    sleep(FAILURE_PAUSE).await;
                }
                Some(entries) => {
                    self.next_sync = Instant::now() + SYNC_INTERVAL;
                    copy.append(entries).await?;
                    self.note_append();
                    return Ok(());
                }
                None => {}
            },
        }
        let _ = timeout(SYNC_INTERVAL, copying.is_awaited.notified()).await;
        Ok(())
    }

    fn note_append(&self) {
        let status = Status { is_open: true, is_stuck: false, appended_at: Some(Instant::now()) };
        self.copying.status.send_replace(status);
    }

    fn note_no_room(&self) {
        if self.copying.set_stuck(true) {
            tracing::warn!("the disk has too little room left to keep a copy of the log");
        }
    }

    /// The entries that follow `end`, once it is time to sync them. `None` if nobody gives them.
    async fn gather(&self, end: Stamp) -> Option<Vec<RaftEntry>> {
        let (stream, copying) = (&self.stream, &self.copying);
        let (mut entries, mut bytes, mut last) = (Vec::new(), 0, end);
        let idle_until = Instant::now() + SYNC_INTERVAL;
        while let Some(more) = stream.window.entries_after(last) {
            if let Some(sent) = copying.inbox.entries_after(last) {
                entries.extend(sent);
                return Some(entries);
            }
            bytes += more.iter().map(size_of).sum::<usize>();
            last = more.last().map_or(last, |entry| stamp(entry.log_id));
            entries.extend(more);
            let is_awaited = copying.notes.lock().awaited > end.position;
            let due = if entries.is_empty() { idle_until } else { self.next_sync };
            if bytes >= BATCH_BYTES || Instant::now() >= due || (is_awaited && last != end) {
                return Some(entries);
            }
            tokio::select! {
                biased;
                _ = timeout_at(due, stream.window.wait_for(last.position.next())) => {}
                () = copying.is_awaited.notified() => {}
            }
        }
        if entries.is_empty() {
            let ask = async {
                stream.proofs.any_within(IN_TOUCH).then_some(())?;
                stream.ask_voter(Some(end)).await
            };
            let copied = tokio::select! {
                biased;
                sent = copying.until_sent_more(end) => return Some(sent),
                copied = ask => copied?,
            };
            match copied {
                Copied::Entries(fetched) => entries = fetched,
                Copied::Base(base) => copying.notes.lock().cut = Some(base),
                Copied::Diverged(_) => {}
            }
        }
        Some(entries).filter(|entries| !entries.is_empty())
    }
}
