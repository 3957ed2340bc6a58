//! Answers reads of this worker's shards, its own and its peers' alike.
//!
//! Most reads are a few rows that are in memory, and cost less than a hop to another thread, so a
//! small urgent request starts on the thread that brought it. Whatever is left after a small
//! budget waits its turn for a blocking thread, as does everything while the disk is slow.
//!
//! A request is one page, and a statement that has been cancelled asks for no more. If its last
//! request is still waiting for a thread, the asker withdraws it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::oneshot;
use tokio::time::Instant;
use weir_net::{Host, ThreadGroup};
use weir_plan::Target;
use weir_types::{Account, HashMap, Position, fuel};

use crate::Priority;
use crate::admission::Admission;
use crate::backfill::{Pull, Rows};
use crate::engine::EngineError;
use crate::history::{Absent, History, Version};
use crate::large_pages::Allowance;
use crate::messages::{Answers, Ask, CopyPage, Declined, Question, RequestId, Run};
use crate::read::{Budget, Page, RawPage, ReadError};

/// How long a read waits for the follower to reach its position.
const PATIENCE: Duration = Duration::from_millis(500);

const INLINE: Budget = Budget::new(1024, 128 << 10, fuel::SLICE);
const QUEUED: Budget = Budget::new(16 << 10, 512 << 10, fuel::PAGE);
/// These pages hold up a follower while they are written.
pub const BACKGROUND: Budget = Budget::new(2048, 256 << 10, fuel::PAGE);

/// An inline read that takes longer has waited for the disk, or else for a busy processor. Sending
/// reads to other threads would only make that busier, so it takes two in close succession.
const SLOW_READ: Duration = Duration::from_millis(10);
const SUCCESSION: Duration = Duration::from_millis(50);
const SLOW_DISK_MEMORY: Duration = Duration::from_millis(500);

pub struct Server {
    threads: ThreadGroup,
    pub history: Arc<History>,
    admission: Admission,
    /// For the large values that selections compute, and for the pages that this worker's calls gather.
    pub memory: weir_types::Budget,
    /// The peers' requests that are waiting. Dropping a sender ends its request.
    waiting: Mutex<HashMap<RequestId, oneshot::Sender<()>>>,
    no_inline_until: Mutex<Instant>,
    last_slow_read: Mutex<Option<Instant>>,
    /// The last sign of corruption, until the writer hears of it.
    corruption: Mutex<Option<EngineError>>,
    lookups: Counter,
    rows_scanned: Counter,
    rows_pulled: Counter,
    shed: Counter,
}

impl Server {
    pub fn new(
        host: Host,
        history: Arc<History>,
        threads: usize,
        memory: weir_types::Budget,
    ) -> Self {
        let admission = Admission::new(threads + 1);
        Self {
            history,
            threads: ThreadGroup::new(&host, admission.free_turns()),
            admission,
            memory,
            waiting: Mutex::default(),
            no_inline_until: Mutex::new(Instant::now()),
            last_slow_read: Mutex::default(),
            corruption: Mutex::default(),
            lookups: host
                .metric("store_lookups_served", "Pages of lookups read from this worker's shards"),
            rows_scanned: host.metric("store_rows_scanned", "Rows read from this worker's shards"),
            rows_pulled: host.metric(
                "store_rows_scanned_for_backfills",
                "Rows read from this worker's shards for new indexes",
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

    /// Answers the first few questions at once, if that is cheap. It may answer none.
    pub fn answer_inline(
        &self,
        version: &Version,
        priority: Priority,
        questions: &[Question],
        allowance: Allowance,
    ) -> Vec<Result<Page, Declined>> {
        let is_small = |(lookup, resume): &Question| match &lookup.target {
            Target::Key(_) => resume.is_none(),
            Target::Range(_, range) => !range.key.is_empty(),
            Target::Shard(_) => false,
        };
        if priority == Priority::Backfill
            || !INLINE.covers(questions.len())
            || !questions.iter().all(is_small)
        {
            return Vec::new();
        }
        // The budget ends a page between rows. This ends it within a costly one, with no answer.
        let read = || self.read(version, questions, INLINE, allowance);
        self.inline(|| fuel::attempt(2 * fuel::SLICE, read)).flatten().unwrap_or_default()
    }

    /// Does a small read on this thread, unless the disk has lately been slow.
    fn inline<T>(&self, read: impl FnOnce() -> T) -> Option<T> {
        let start = Instant::now();
        if start < *self.no_inline_until.lock() {
            return None;
        }
        let answers = read();
        let end = Instant::now();
        if end - start > SLOW_READ
            && self.last_slow_read.lock().replace(end).is_some_and(|last| start < last + SUCCESSION)
        {
            *self.no_inline_until.lock() = end + SLOW_DISK_MEMORY;
        }
        Some(answers)
    }

    /// Answers at least the first question.
    pub async fn answer(
        self: Arc<Self>,
        at: Position,
        priority: Priority,
        questions: Vec<Question>,
        allowance: Allowance,
    ) -> Answers {
        let version = self.version(at).await?;
        let answers = self.answer_inline(&version, priority, &questions, allowance);
        if !answers.is_empty() {
            return Ok(answers);
        }
        let budget = if priority == Priority::Backfill { BACKGROUND } else { QUEUED };
        let read = move |server: &Self| {
            server.on_lease(|| server.read(&version, &questions, budget, allowance))
        };
        self.in_turn(priority, read).await?
    }

    /// Answers a peer's request, unless that is [withdrawn](Self::withdraw) first.
    pub async fn answer_peer(self: Arc<Self>, ask: Ask) -> Answers {
        let Ask { id, at, priority, runs, allowance } = ask;
        let questions = runs.into_iter().flat_map(Run::unpack).collect();
        let withdrawn = async {
            let (sender, receiver) = oneshot::channel();
            self.waiting.lock().insert(id, sender);
            receiver.await
        };
        let mut has_waited = false;
        // Most requests are answered when first polled, and so are never listed.
        let answers = tokio::select! {
            biased;
            answers = self.clone().answer(at, priority, questions, allowance) => answers,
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
        let version = self.version(request.at).await?;
        let read = move |server: &Self| {
            let mut budget = BACKGROUND;
            let page = version.raw_page(request.shard, &request.from, &mut budget);
            server.rows_scanned.inc_by(budget.scanned);
            let page = page.map_err(|error| server.decline(error))?;
            match request.max_bytes {
                Some(max) if page.bytes() > max => Err(Declined::NeedsRoom(page.bytes())),
                _ => Ok(page),
            }
        };
        self.in_turn(Priority::Backfill, read).await?
    }

    /// Reads a page for a backfill at the last position: for every shard, or for the asker's.
    pub async fn rows_for(self: Arc<Self>, pull: Pull, for_all: bool) -> Result<Rows, Declined> {
        if self.history.wait_for(pull.not_before, PATIENCE).await.err() == Some(Absent::Behind) {
            return Err(Declined::Behind);
        }
        let read = move |server: &Self| {
            let (at, version) = server.history.latest();
            let wanted = |shard| for_all || pull.shards.binary_search(&shard).is_ok();
            let rows =
                version.rows_for(at, &pull, wanted).map_err(|error| server.decline(error))?;
            server.rows_pulled.inc_by(rows.scanned);
            Ok(rows)
        };
        self.in_turn(Priority::Backfill, read).await?
    }

    async fn version(&self, at: Position) -> Result<Arc<Version>, Declined> {
        self.history.wait_for(at, PATIENCE).await.map_err(|absent| match absent {
            Absent::Behind if self.history.is_applying() => Declined::Applying,
            Absent::Behind => Declined::Behind,
            Absent::Forgotten => Declined::Forgotten,
        })
    }

    async fn in_turn<T: Send + 'static>(
        self: Arc<Self>,
        priority: Priority,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, Declined> {
        let Some(turn) = self.admission.turn(priority).await else {
            self.shed.inc();
            return Err(Declined::Overloaded);
        };
        let threads = self.threads.clone();
        // The turn goes with the work, which runs on even if the caller stops waiting.
        let work = move || {
            let _turn = turn;
            work(&self)
        };
        Ok(threads.run(work).await)
    }

    fn read(
        &self,
        version: &Version,
        questions: &[Question],
        mut budget: Budget,
        allowance: Allowance,
    ) -> Vec<Result<Page, Declined>> {
        let mut answers = Vec::with_capacity(questions.len());
        for (lookup, resume) in questions {
            if budget.is_spent() {
                break;
            }
            let page = version.page(lookup, resume.as_deref(), &mut budget);
            answers.push(page.map_err(|error| self.decline(error)));
        }
        let bytes = answers.iter().flatten().map(Page::heap_size).sum::<usize>();
        if bytes > allowance.bytes || bytes.min(budget.largest_bytes) > allowance.row_bytes {
            // The other questions are asked again with the first.
            answers = vec![Err(Declined::NeedsRoom(bytes))];
        }
        self.lookups.inc_by(answers.iter().flatten().count() as u64);
        self.rows_scanned.inc_by(budget.scanned);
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
            ReadError::Engine(error) => {
                self.note(error);
                Declined::Unreadable
            }
        }
    }
}

#[tokio::test]
async fn a_request_that_is_withdrawn_stops_waiting() {
    use futures::FutureExt;
    let server = Arc::new(Server::new(Host::real(), Arc::default(), 1, weir_types::Budget::new(0)));
    let ask = |id| Ask {
        id,
        at: Position(9),
        priority: Priority::Scan,
        runs: Vec::new(),
        allowance: Allowance::NOTHING,
    };
    let [mut first, mut second] =
        [1, 2].map(|id| server.clone().answer_peer(ask(RequestId(id))).boxed());
    assert!((&mut first).now_or_never().is_none() && (&mut second).now_or_never().is_none());
    server.withdraw(RequestId(1));
    assert!(first.now_or_never().is_some() && (&mut second).now_or_never().is_none());
    assert!(matches!(second.await, Err(Declined::Behind)));
    assert!(server.waiting.lock().is_empty());
}
