//! Answers reads of this worker's shards, its own and its peers' alike.
//!
//! Most reads are a few rows that are in memory, and cost less than a hop to another thread, so a
//! small urgent request starts on the thread that brought it. Whatever is left after a small
//! budget waits its turn for a blocking thread, as does a read that would wait for the disk.
//!
//! A request is one page, and a statement that has been cancelled asks for no more. If its last
//! request is still waiting for a thread, the asker withdraws it.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::oneshot;
use tokio::time::timeout;
use weir_net::{Begun, Host, Stage, ThreadGroup, Waits, Work};
use weir_plan::Target;
use weir_types::{Account, HashMap, Position, fuel};

use crate::admission::Admission;
use crate::backfill::{PAGE_BYTES, Pull, Rows};
use crate::engine::EngineError;
use crate::history::{Absent, History, Version};
use crate::large_pages::Allowance;
use crate::messages::{Answers, Ask, CopyPage, Declined, Question, RequestId, Run};
use crate::raw_page::RawPage;
use crate::read::{Budget, INLINE, Page, ReadError};
use crate::segments::{CopiedLists, CopyLists, Segments};
use crate::sorter::Part;
use crate::{ListSearch, LongLists, Priority, keys};

/// How long a read waits for the follower to reach its position.
const PATIENCE: Duration = Duration::from_millis(500);

/// About as long as [`INLINE`] takes in files.
const RESIDENT: Budget = Budget::new(8 << 10, 128 << 10, fuel::SLICE);
const QUEUED: Budget = Budget::new(16 << 10, 512 << 10, fuel::PAGE);

/// How many lookups may wait for the disk at once. It takes many to keep an SSD busy.
const DISK_THREADS: usize = 16;
/// How often such a lookup is first attempted again.
const COLD_RETRIES: usize = 2;
/// Background work is read from segments if they have half of so many of its first lookups.
const SAMPLED_QUESTIONS: usize = 16;

pub struct Server {
    pub history: Arc<History>,
    pub segments: Arc<Segments>,
    /// How many cores reads may keep busy.
    pub cores: usize,
    /// For reads that keep a core busy, and for lookups that wait for the disk.
    threads: Threads,
    disk_threads: Threads,
    /// For bulk work, which waits behind no client's read and holds none up. Nor does one kind wait behind another.
    bulk_lookups: Threads,
    bulk_scans: Threads,
    bulk_copies: Threads,
    /// For the large values that selections compute, and for the pages that this worker's calls gather.
    pub memory: weir_types::Budget,
    /// The peers' requests that are waiting. Dropping a sender ends its request.
    waiting: Mutex<HashMap<RequestId, oneshot::Sender<()>>>,
    /// The last sign of corruption, until the writer hears of it.
    corruption: Mutex<Option<EngineError>>,
    lookups: Counter,
    filed: Counter,
    rows_pulled: Counter,
    rows_sent: Counter,
    shed: Counter,
    waits: Waits,
}

/// Some blocking threads, and the queues for them.
struct Threads {
    runner: Runner,
    admission: Admission,
}

enum Runner {
    Group(ThreadGroup),
    Bulk(Host, Work),
}

impl Threads {
    fn new(host: &Host, at_once: usize) -> Self {
        let runner = Runner::Group(ThreadGroup::new(host, at_once));
        Self { runner, admission: Admission::new(at_once) }
    }

    fn bulk(host: &Host, work: Work, at_once: usize) -> Self {
        Self { runner: Runner::Bulk(host.clone(), work), admission: Admission::new(at_once) }
    }
}

impl Server {
    pub fn new(
        host: Host,
        (history, segments): (Arc<History>, Arc<Segments>),
        threads: usize,
        memory: weir_types::Budget,
    ) -> Self {
        Self {
            history,
            segments,
            cores: threads,
            threads: Threads::new(&host, threads + 1),
            disk_threads: Threads::new(&host, DISK_THREADS),
            bulk_lookups: Threads::bulk(&host, Work::Lookup, threads + 1),
            bulk_scans: Threads::bulk(&host, Work::Scan, threads + 1),
            bulk_copies: Threads::bulk(&host, Work::Copy, threads + 1),
            memory,
            waiting: Mutex::default(),
            waits: host.waits().clone(),
            corruption: Mutex::default(),
            lookups: host.metric("store_lookups_served", "Pages of lookups read on this worker"),
            filed: host.metric("store_lookups_from_files", "Those that no segment could answer"),
            rows_pulled: host.metric(
                "store_rows_scanned_for_backfills",
                "Rows read from this worker's shards for new indexes",
            ),
            rows_sent: host.metric(
                "store_rows_scanned_for_copies",
                "Rows read from this worker's shards for new replicas",
            ),
            shed: host
                .metric("store_requests_shed", "Requests refused because their queue was full"),
        }
    }

    /// Takes note of a read that failed.
    pub fn note(&self, error: EngineError) {
        match error {
            EngineError::Corrupt(_) => *self.corruption.lock() = Some(error),
            EngineError::Full(_) | EngineError::Failed(_) => {
                tracing::warn!(%error, "a read failed")
            }
        }
    }

    pub fn take_corruption(&self) -> Option<EngineError> {
        self.corruption.lock().take()
    }

    /// Answers from memory those of the first `questions` that it can, within one budget. The rest of those are `None`.
    pub fn answer_resident(&self, at: Position, questions: &[Question]) -> Vec<Option<Page>> {
        let mut budget = RESIDENT;
        self.segments.prefetch_questions(questions);
        let read = || {
            let page = |(lookup, resume): &Question| {
                let lookup = (lookup, resume.as_deref());
                (!budget.is_spent()).then(|| Some(self.segments.page(lookup, at, &mut budget)?.0))
            };
            Vec::from_iter(questions.iter().map_while(page))
        };
        let pages = fuel::attempt(2 * fuel::SLICE, read).unwrap_or_default();
        self.lookups.inc_by(pages.iter().flatten().count() as u64);
        self.segments.rows_scanned.inc_by(budget.scanned);
        pages
    }

    /// Answers the first few questions at once, if that is cheap. It may answer none.
    pub fn answer_inline(
        &self,
        version: (&Version, Position),
        priority: Priority,
        questions: &[Question],
        allowance: Allowance,
    ) -> Vec<Result<Page, Declined>> {
        if !are_small(priority, questions) {
            return Vec::new();
        }
        // The budget ends a page between rows. This ends it within a costly one, with no answer.
        let read = || self.read(version, false, questions, INLINE, allowance);
        fuel::attempt(2 * fuel::SLICE, read).unwrap_or_default()
    }

    /// Answers at least the first question.
    pub async fn answer(
        self: Arc<Self>,
        at: Position,
        priority: Priority,
        questions: Vec<Question>,
        allowance: Allowance,
    ) -> Answers {
        let version = match self.history.at(at) {
            Ok(version) => version,
            Err(_) => tokio::select! {
                biased;
                Some(answers) = Box::pin(self.answer_without_disk(at, priority, &questions, allowance)) => {
                    return Ok(answers);
                }
                version = self.version(at) => version?,
            },
        };
        let mut answers = self.answer_inline((&version, at), priority, &questions, allowance);
        let is_cold = || are_small(priority, &questions) && version.rows.waits_for_disk();
        // That has started the disk on the blocks. A busy thread has other work until they are here, and needs no hop.
        for _ in 0..COLD_RETRIES {
            if !answers.is_empty() || !is_cold() {
                break;
            }
            tokio::task::yield_now().await;
            answers = self.answer_inline((&version, at), priority, &questions, allowance);
        }
        if !answers.is_empty() {
            return Ok(answers);
        }
        // An idle thread must not take the segments' locks.
        let sample = &questions[..questions.len().min(SAMPLED_QUESTIONS)];
        let is_idle = priority == Priority::Backfill
            && 2 * sample.iter().filter(|it| self.is_resident(it)).count() < sample.len().max(1);
        if is_idle {
            questions.iter().for_each(|(lookup, _)| self.segments.note_miss(lookup));
        }
        let (threads, budget) = match is_idle {
            true => (&self.bulk_lookups, QUEUED),
            false if is_cold() => (&self.disk_threads, INLINE),
            false => (&self.threads, QUEUED),
        };
        // An idle thread must not be the one to release the snapshot.
        let _version = version.clone();
        let read = move |server: &Self| {
            server.on_lease(|| server.read((&version, at), is_idle, &questions, budget, allowance))
        };
        let _reading = (priority == Priority::Miss).then(|| self.waits.begin(Stage::ReplicaThread));
        let answers = self.in_turn((threads, priority), read).await??;
        // Only as the reply to a whole request does this tell the asker that there is progress.
        match answers.first() {
            Some(Err(Declined::Applying)) => Err(Declined::Applying),
            _ => Ok(answers),
        }
    }

    fn is_resident(&self, (lookup, _): &Question) -> bool {
        lookup.target.key().is_some_and(|key| self.segments.has(lookup.index, key))
    }

    /// Answers the first few questions at a position that the disk lacks, if all are resident. Segments get there sooner.
    async fn answer_without_disk(
        &self,
        at: Position,
        priority: Priority,
        questions: &[Question],
        allowance: Allowance,
    ) -> Option<Vec<Result<Page, Declined>>> {
        (are_small(priority, questions) && questions.iter().all(|it| self.is_resident(it)))
            .then_some(())?;
        self.segments.reach(at).await;
        let pages = self.answer_resident(at, questions).into_iter();
        let answers = Vec::from_iter(pages.map_while(|page| page.map(Ok)));
        let bytes = answers.iter().flatten().map(Page::heap_size).sum::<usize>();
        (!answers.is_empty() && bytes <= allowance.bytes.min(allowance.row_bytes))
            .then_some(answers)
    }

    /// Answers a peer's request, unless that is [withdrawn](Self::withdraw) first.
    pub fn answer_peer(self: &Arc<Self>, ask: Ask) -> Begun<Answers> {
        let Ask { id, at, priority, runs, allowance } = ask;
        let questions = runs.into_iter().flat_map(Run::unpack).collect();
        let answers = self.clone().answer(at, priority, questions, allowance);
        match id {
            None => Begun::run(answers),
            Some(id) => Begun::run(self.clone().unless_withdrawn(id, answers)),
        }
    }

    async fn unless_withdrawn(
        self: Arc<Self>,
        id: RequestId,
        answers: impl Future<Output = Answers>,
    ) -> Answers {
        let withdrawn = async {
            let (sender, receiver) = oneshot::channel();
            self.waiting.lock().insert(id, sender);
            receiver.await
        };
        let mut has_waited = false;
        // Most requests are answered when first polled, and so are never listed.
        let answers = tokio::select! {
            biased;
            answers = Box::pin(answers) => answers,
            _ = async { has_waited = true; withdrawn.await } => Err(Declined::Overloaded),
        };
        if has_waited {
            self.withdraw(id);
        }
        answers
    }

    /// Gives up a request's place in the queue. A page that is being read is finished.
    pub fn withdraw(&self, id: RequestId) {
        self.waiting.lock().remove(&id);
    }

    /// Runs a read whose large values need room. A refusal depends on this worker and not on the
    /// rows, so it must never pass for a part of the answer.
    fn on_lease<T>(&self, read: impl FnOnce() -> T) -> Result<T, Declined> {
        let account = Account::new(&self.memory);
        fuel::on_lease(account.budget(), read).map(|(answers, _)| answers).map_err(|_| {
            let needed = account.take_shortfall().map_or(0, |shortfall| shortfall.needed);
            if needed > self.memory.limit() / 2 { Declined::TooLarge } else { Declined::Overloaded }
        })
    }

    pub async fn copy_page(self: Arc<Self>, request: CopyPage) -> Result<RawPage, Declined> {
        let CopyPage { at, shard, from, full_bytes, max_bytes, since } = request;
        let version = self.version(at).await?;
        let read = move |version: &Version| version.raw_page(shard, &from, full_bytes);
        let mut page = match since {
            Some(_) => self.in_bulk(&self.bulk_copies, version, read).await?,
            // It is for a damaged store.
            None => {
                let page = self.in_turn((&self.threads, Priority::Miss), move |_| read(&version));
                page.await?.map_err(|error| self.decline(error))?
            }
        };
        if let Some(since) = since {
            self.skip_newer_rows(&self.bulk_copies, (since, at), &mut page.resume).await;
        }
        self.rows_sent.inc_by(page.rows());
        match max_bytes {
            Some(max) if page.bytes() > max => Err(Declined::NeedsRoom(page.bytes())),
            _ => Ok(page),
        }
    }

    pub async fn copy_lists(self: Arc<Self>, request: CopyLists) -> Result<CopiedLists, Declined> {
        let _ = timeout(PATIENCE, self.segments.reach(request.not_before)).await;
        // The mirror may be what ends an overload here.
        let copy = move |server: &Self| server.segments.copy_lists(&request, &server.memory);
        self.in_turn((&self.threads, Priority::Miss), copy).await?
    }

    /// Like [`copy_page`](Self::copy_page), of one `part` alone and for this worker, which has followed it `since`.
    pub async fn page_of_part(
        self: &Arc<Self>,
        part: Part,
        from: Bytes,
        (since, at): (Position, Position),
    ) -> Result<RawPage, Declined> {
        let version = self.version(at).await?;
        version.is_complete(part).then_some(()).ok_or(Declined::NotHeld)?;
        let read = move |version: &Version| Ok(RawPage::of(&*version.rows, part, &from)?);
        let mut page = self.in_bulk(&self.bulk_copies, version, read).await?;
        self.skip_newer_rows(&self.bulk_copies, (since, at), &mut page.resume).await;
        Ok(page)
    }

    /// A page of long lists, at any position from `at` on.
    pub async fn long_lists(
        self: &Arc<Self>,
        at: Position,
        search: ListSearch,
        resume: Option<Bytes>,
    ) -> Option<LongLists> {
        (self.history.wait_for(at, PATIENCE).await.err() != Some(Absent::Behind)).then_some(())?;
        let read = move |version: &Version| version.long_lists(search, resume.as_deref());
        self.in_bulk(&self.bulk_lookups, self.history.latest().1, read).await.ok()
    }

    /// Reads a page for a backfill at the last position: one of `shared_bytes` for every shard, or else one for the asker's.
    pub async fn rows_for(
        self: Arc<Self>,
        pull: Pull,
        shared_bytes: Option<usize>,
    ) -> Result<Rows, Declined> {
        if self.history.wait_for(pull.not_before, PATIENCE).await.err() == Some(Absent::Behind) {
            return Err(Declined::Behind);
        }
        let (since, (at, version)) = (pull.since, self.history.latest());
        let read = move |version: &Version| {
            let wanted =
                |shard| shared_bytes.is_some() || pull.shards.binary_search(&shard).is_ok();
            version.rows_for(at, &pull, shared_bytes.unwrap_or(PAGE_BYTES), wanted)
        };
        let mut rows = self.in_bulk(&self.bulk_scans, version, read).await?;
        rows.baseline = self
            .skip_newer_rows(&self.bulk_scans, (since, at), &mut rows.resume)
            .await
            .unwrap_or(at);
        self.rows_pulled.inc_by(rows.scanned);
        Ok(rows)
    }

    /// Moves `resume` on to the next row of a [baseline](History::baseline), and gives the position of that, if there is one.
    async fn skip_newer_rows(
        self: &Arc<Self>,
        threads: &Threads,
        positions: (Position, Position),
        resume: &mut Option<Bytes>,
    ) -> Option<Position> {
        let from = resume.clone()?;
        let part = keys::part_of(&from);
        let (position, baseline) = self.history.baseline(positions, |it| it.is_complete(part))?;
        let seek = move |baseline: &Version| {
            let header = &from[..keys::HEADER];
            let mut next = keys::past_part(header);
            let stop = baseline.rows.scan_page(header, &from, &mut 0, &mut |key, _| {
                next = key.to_vec();
                ControlFlow::Break(())
            })?;
            Ok(stop.unwrap_or(next))
        };
        *resume = Some(self.in_bulk(threads, baseline, seek).await.ok()?.into());
        Some(position)
    }

    /// `read` must not use the history, whose lock the stream takes.
    async fn in_bulk<T: Send + 'static>(
        self: &Arc<Self>,
        threads: &Threads,
        version: Arc<Version>,
        read: impl FnOnce(&Version) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Declined> {
        // To release a snapshot takes the engine's lock, so the version comes back.
        let read = move |_: &Self| (read(&version), version);
        let (outcome, _version) = self.in_turn((threads, Priority::Backfill), read).await?;
        outcome.map_err(|error| self.decline(error))
    }

    async fn version(&self, at: Position) -> Result<Arc<Version>, Declined> {
        let _lagging = self.waits.begin(Stage::ReplicaStream);
        self.history.wait_for(at, PATIENCE).await.map_err(|absent| match absent {
            Absent::Behind if self.history.is_applying() => Declined::Applying,
            Absent::Behind => Declined::Behind,
            Absent::Forgotten => Declined::Forgotten,
        })
    }

    async fn in_turn<T: Send + 'static>(
        self: &Arc<Self>,
        (threads, priority): (&Threads, Priority),
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, Declined> {
        let Some(turn) = threads.admission.turn(priority).await else {
            self.shed.inc();
            return Err(Declined::Overloaded);
        };
        let server = self.clone();
        // The turn goes with the work, which runs on even if the caller stops waiting.
        let work = move || {
            let _turn = turn;
            work(&server)
        };
        Ok(match &threads.runner {
            Runner::Group(group) => group.run(work).await,
            Runner::Bulk(host, kind) => host.in_bulk(*kind, work).await,
        })
    }

    fn read(
        &self,
        (version, at): (&Version, Position),
        is_idle: bool,
        questions: &[Question],
        mut budget: Budget,
        allowance: Allowance,
    ) -> Vec<Result<Page, Declined>> {
        if !is_idle {
            self.segments.prefetch_questions(questions);
        }
        let from_memory = std::cell::Cell::new(0);
        let resident = |(lookup, resume): &Question, budget: &mut Budget| {
            (!is_idle).then_some(())?;
            let page = self.segments.page((lookup, resume.as_deref()), at, budget);
            match page {
                Some(_) => from_memory.update(|it| it + 1),
                None => self.segments.note_miss(lookup),
            }
            page.map(|(page, _)| page)
        };
        let pages = version.pages(questions, &mut budget, resident).into_iter();
        let mut answers = Vec::from_iter(pages.map(|it| it.map_err(|error| self.decline(error))));
        self.filed.inc_by((answers.len() - from_memory.get()) as u64);
        let bytes = answers.iter().flatten().map(Page::heap_size).sum::<usize>();
        if bytes > allowance.bytes || bytes.min(budget.largest_bytes) > allowance.row_bytes {
            // The other questions are asked again with the first.
            answers = vec![Err(Declined::NeedsRoom(bytes))];
        }
        self.lookups.inc_by(answers.iter().flatten().count() as u64);
        self.segments.rows_scanned.inc_by(budget.scanned);
        answers
    }

    fn decline(&self, error: ReadError) -> Declined {
        match error {
            ReadError::NotHeld => Declined::NotHeld,
            // This position will never do, but once the rows are here a later one will.
            ReadError::Incomplete(index, shard)
                if !self.history.latest().1.debts.lacks(index, shard) =>
            {
                Declined::Forgotten
            }
            ReadError::Incomplete(..) => Declined::NotHeld,
            ReadError::NoSuchIndex(index) => Declined::NoSuchIndex(index),
            ReadError::AmongDeleted => Declined::Applying,
            ReadError::Engine(error) => {
                self.note(error);
                Declined::Unreadable
            }
        }
    }
}

/// Whether a request is likely to read only a few rows.
fn are_small(priority: Priority, questions: &[Question]) -> bool {
    let is_small = |(lookup, resume): &Question| match &lookup.target {
        Target::Key(_) => resume.is_none(),
        Target::Within(_, key) => resume.is_none() && *key != weir_types::Key::null(),
        Target::Range(_, range) => !range.key.is_empty(),
        Target::Shard(_) => false,
    };
    priority != Priority::Backfill
        && INLINE.covers(questions.len())
        && questions.iter().all(is_small)
}

#[tokio::test]
async fn a_request_that_is_withdrawn_stops_waiting() {
    use futures::FutureExt;
    let rows = (Arc::default(), Arc::new(Segments::of_nothing()));
    let server = Arc::new(Server::new(Host::real(), rows, 1, weir_types::Budget::new(0)));
    let ask = |id| Ask {
        id: Some(id),
        at: Position(9),
        priority: Priority::Scan,
        runs: Vec::new(),
        allowance: Allowance::NOTHING,
    };
    let [Begun::Waiting(first), Begun::Waiting(mut second)] =
        [1, 2].map(|id| server.answer_peer(ask(RequestId(id))))
    else {
        panic!("they are for a position that it lacks")
    };
    server.withdraw(RequestId(1));
    assert!(first.now_or_never().is_some() && (&mut second).now_or_never().is_none());
    assert!(matches!(second.await, Err(Declined::Behind)));
    assert!(server.waiting.lock().is_empty());
}
