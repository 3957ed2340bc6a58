//! How statements take turns at memory. Only one that could not fit alone is told `53200`.
//!
//! A statement's needs are not known beforehand, so it simply runs. If it is refused memory it lets
//! go of all that it took, waits in line while four times as much is set aside for it, and runs
//! again. After a few such tries it has nearly the whole budget, and then it has only itself to blame,
//! unless other kinds of work have filled the pool. It gives those some seconds to finish.
//!
//! Its upqueries and its reads of the store have budgets of their own. If others have filled one of those, it lets go too,
//! and runs again after a pause. Such statements go one after another, so that they do not all fail again together.
//!
//! A write that holds nothing waits for as long as that takes. Any other statement gives up in the end with `57P03`:
//! whoever has the memory may be waiting for its locks or its memory, and no search for deadlocks sees such a wait.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use weir_exec::RowStream;
use weir_types::{Account, Budget, Error, Lease, Result, Row, Shortfall, SqlState};

/// How long a statement waits, if it cannot wait for ever.
const PATIENCE: Duration = Duration::from_secs(20);
/// How long the first in line gathers what others let go of, and how often it looks.
const GATHERING: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(2);
/// The longest that it then leaves the line to others, if an idle transaction is in its way.
const MAX_ABSENCE: Duration = Duration::from_secs(4);
/// How long it first leaves the process to shrink, or other work to finish, and how often that doubles.
const SETTLING: Duration = Duration::from_millis(250);
const MAX_SETTLINGS: u32 = 6;
/// The time between two statements that run again after they were crowded out of another budget.
const RETRY_SPACING: Duration = Duration::from_millis(10);
/// A query that has given out more than this is not run again.
const MAX_REPEATED_BYTES: usize = 64 << 10;

/// The memory of all statements, and their line for it. Clones share everything.
#[derive(Clone)]
pub struct MemoryGrants {
    pub(crate) budget: Budget,
    lines: Arc<Lines>,
}

#[derive(Default)]
struct Lines {
    for_reserve: Mutex<()>,
    for_retry: Mutex<()>,
}

impl MemoryGrants {
    pub(crate) fn new(budget: Budget) -> MemoryGrants {
        MemoryGrants { budget, lines: Arc::default() }
    }

    /// A grant that holds nothing yet.
    pub fn grant(&self) -> MemoryGrant {
        MemoryGrant { account: Account::new(&self.budget), lines: self.lines.clone() }
    }
}

/// One session's part of the [`MemoryGrants`]. Clones share everything.
#[derive(Clone)]
pub struct MemoryGrant {
    account: Account,
    lines: Arc<Lines>,
}

impl MemoryGrant {
    /// What the holder's rows are charged to.
    pub fn budget(&self) -> &Budget {
        self.account.budget()
    }

    /// The holder's place in the line.
    pub fn turn_to_write(&self) -> Turn {
        Turn { grant: self.clone(), is_unlocked: false, reserved: 0, deadline: None, settlings: 0 }
    }

    /// The same for a write that holds no lock of any kind while it waits.
    pub fn turn_without_locks(&self) -> Turn {
        let mut turn = self.turn_to_write();
        turn.is_unlocked = true;
        turn
    }

    /// The rows of a query, which `start` runs again for as long as few have been given out.
    pub fn stream(&self, start: impl Fn() -> RowStream + Send + 'static) -> RowStream {
        let (grant, start) = (self.clone(), Some(Box::new(start) as Start));
        let query = Query { grant, start, run: None, given: Digest::default(), given_bytes: 0 };
        stream::try_unfold(query, async |mut query| Ok(query.next().await?.map(|it| (it, query))))
            .boxed()
    }

    /// A lease of `bytes`, for which a read that is under way waits its turn.
    pub async fn charge_in_turn(&self, bytes: usize) -> Result<Lease> {
        let mut turn = self.turn_to_write();
        loop {
            match self.budget().charge(bytes) {
                Err(error) => turn.wait_after(error).await?,
                lease => return lease,
            }
        }
    }

    /// The error for work that cannot be run again: `57P03` if it was others who had the memory.
    pub fn excuse(&self, error: Error) -> Error {
        let is_crowded = |it: Shortfall| it.is_due_to_others(self.budget().limit());
        if self.shortfall(&error).is_some_and(is_crowded) || error.is_crowded_out() {
            crowded()
        } else {
            error
        }
    }

    fn shortfall(&self, error: &Error) -> Option<Shortfall> {
        self.account.take_shortfall().filter(|_| error.code == SqlState::OUT_OF_MEMORY)
    }
}

type Start = Box<dyn Fn() -> RowStream + Send>;

/// A query that is giving out its rows.
///
/// A further run takes over only if it begins with the very rows that have been given out. So the
/// answer is always that of one run, whatever the query leaves to chance.
struct Query {
    grant: MemoryGrant,
    /// `None` once it has given out too much to be run again.
    start: Option<Start>,
    run: Option<RowStream>,
    given: Digest,
    given_bytes: usize,
}

/// Stands for a sequence of rows.
#[derive(Default)]
struct Digest {
    rows: usize,
    hasher: DefaultHasher,
}

impl Digest {
    fn extend(&mut self, rows: &[Row]) {
        self.rows += rows.len();
        rows.iter().for_each(|row| row.hash(&mut self.hasher));
    }

    fn is_same(&self, other: &Digest) -> bool {
        self.rows == other.rows && self.hasher.finish() == other.hasher.finish()
    }
}

impl Query {
    /// The next batch. What has been set aside to get it goes back at once, since the client may be slow.
    async fn next(&mut self) -> Result<Option<Vec<Row>>> {
        let mut turn = self.grant.turn_to_write();
        let batch = loop {
            let next = match &mut self.run {
                Some(run) => run.try_next().await,
                None => self.begin().await,
            };
            match next {
                Ok(batch) => break batch,
                Err(error) if self.start.is_none() => return Err(self.grant.excuse(error)),
                Err(error) => {
                    self.run = None;
                    Box::pin(turn.wait_after(error)).await?;
                }
            }
        };
        if let (Some(rows), Some(_)) = (&batch, &self.start) {
            self.given_bytes +=
                rows.iter().map(|row| size_of::<Row>() + row.heap_size()).sum::<usize>();
            if self.given_bytes <= MAX_REPEATED_BYTES {
                self.given.extend(rows);
            } else {
                self.start = None;
            }
        }
        Ok(batch)
    }

    /// Begins a run, and gives its first batch after the rows that have been given out.
    async fn begin(&mut self) -> Result<Option<Vec<Row>>> {
        let run = self.run.insert(self.start.as_ref().expect("it may be run again")());
        let mut repeated = Digest::default();
        let mut rest = Vec::new();
        while repeated.rows < self.given.rows {
            rest = run.try_next().await?.ok_or_else(crowded)?;
            let count = rest.len().min(self.given.rows - repeated.rows);
            repeated.extend(rest.drain(..count).as_slice());
        }
        if !repeated.is_same(&self.given) {
            return Err(crowded());
        }
        if rest.is_empty() { run.try_next().await } else { Ok(Some(rest)) }
    }
}

/// One statement's tries. What has been set aside for it goes back when this is dropped.
pub struct Turn {
    grant: MemoryGrant,
    /// Whether it is of a write that holds no lock while it waits.
    is_unlocked: bool,
    reserved: usize,
    deadline: Option<Instant>,
    /// How often it has failed with all that can be reserved.
    settlings: u32,
}

impl Turn {
    /// Returns when the statement that failed with `error` should run again, or gives its last word.
    pub async fn wait_after(&mut self, error: Error) -> Result<()> {
        if error.is_crowded_out() {
            let lines = self.grant.lines.clone();
            let pause = async {
                let _first = lines.for_retry.lock().await;
                sleep(RETRY_SPACING).await;
            };
            return until(self.deadline(), pause).await;
        }
        let limit = self.grant.budget().limit();
        let most = limit / 8 * 7;
        let Some(Shortfall { needed, .. }) = self.grant.shortfall(&error) else {
            return Err(error);
        };
        let has_settled = self.settlings == MAX_SETTLINGS;
        if needed > limit || self.reserved == most && (needed > most || has_settled) {
            return Err(error);
        }
        let wanted = (4 * needed.max(self.reserved)).clamp(limit / 64, most);
        if self.reserved == most {
            // The budget had room, so it was the pool or the process that had none.
            self.reserved = self.grant.account.reserve(0);
            sleep(SETTLING * (1 << self.settlings)).await;
            self.settlings += 1;
        }
        until(self.deadline(), self.queue(needed, wanted)).await
    }

    /// When it gives up waiting, if it ever does.
    fn deadline(&mut self) -> Option<Instant> {
        let deadline = *self.deadline.get_or_insert_with(|| Instant::now() + PATIENCE);
        (!self.is_unlocked || self.grant.account.held() > 0).then_some(deadline)
    }

    /// Waits for a reserve of `wanted` or, if that is slow to come, of clearly more than `needed`.
    async fn queue(&mut self, needed: usize, wanted: usize) {
        let mut absence = GATHERING;
        loop {
            self.reserved = self.grant.account.reserve(0);
            let first = self.grant.lines.for_reserve.lock().await;
            let until = Instant::now() + GATHERING;
            loop {
                self.reserved = self.grant.account.reserve(wanted);
                if self.reserved == wanted || Instant::now() >= until {
                    break;
                }
                sleep(POLL).await;
            }
            if self.reserved >= wanted.min(needed + needed / 4) {
                return;
            }
            self.reserved = self.grant.account.reserve(0);
            drop(first);
            sleep(absence).await;
            absence = (absence * 2).min(MAX_ABSENCE);
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if self.reserved > 0 {
            self.grant.account.reserve(0);
        }
    }
}

async fn until(deadline: Option<Instant>, wait: impl Future<Output = ()>) -> Result<()> {
    match deadline {
        Some(deadline) => return timeout_at(deadline, wait).await.map_err(|_| crowded()),
        None => wait.await,
    }
    Ok(())
}

const CROWDED: &str = "this worker has no memory free for the statement now";

/// Whether a statement has failed with `error` because others kept the memory that it waited for.
pub fn is_crowded(error: &Error) -> bool {
    error.message == CROWDED
}

pub(crate) fn crowded() -> Error {
    Error::new(SqlState::CANNOT_CONNECT_NOW, CROWDED)
        .with_hint("Retry, on another worker if possible.")
}

#[cfg(test)]
mod tests {
    use futures::future::{join, join_all};
    use weir_types::Value;

    use super::*;

    const MIB: usize = 1 << 20;

    fn grants() -> MemoryGrants {
        MemoryGrants::new(Budget::new(64 * MIB))
    }

    async fn grow_to(mebibytes: usize, budget: Budget) -> Result<()> {
        let mut lease = budget.lease();
        for _ in 0..mebibytes {
            lease.grow(MIB)?;
            sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    }

    async fn write(grant: MemoryGrant, mebibytes: usize) -> Result<(), SqlState> {
        let mut turn = grant.turn_without_locks();
        while let Err(error) = grow_to(mebibytes, grant.budget().clone()).await {
            turn.wait_after(error).await.map_err(|error| error.code)?;
        }
        Ok(())
    }

    async fn read(grant: MemoryGrant, mebibytes: usize) -> Result<(), SqlState> {
        let budget = grant.budget().clone();
        let start = move || stream::once(grow_to(mebibytes, budget.clone())).map_ok(|()| vec![]);
        let mut rows = grant.stream(move || start().boxed());
        rows.try_next().await.map(drop).map_err(|error| error.code)
    }

    #[tokio::test(start_paused = true)]
    async fn a_lease_in_turn_outwaits_a_pool_that_is_full_for_a_moment() {
        let pool = weir_types::Memory::new(64 * MIB);
        let grant = MemoryGrants::new(pool.budget(32 * MIB)).grant();
        let others = pool.budget(64 * MIB).charge(60 * MIB).unwrap();
        let finish = async {
            sleep(Duration::from_secs(1)).await;
            drop(others);
        };
        assert!(join(grant.charge_in_turn(10 * MIB), finish).await.0.is_ok());
        assert!(grant.charge_in_turn(33 * MIB).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_statement_outwaits_other_work_that_fills_the_pool_but_not_for_ever() {
        let pool = weir_types::Memory::new(64 * MIB);
        let grants = MemoryGrants::new(pool.budget(32 * MIB));
        let others = pool.budget(64 * MIB).charge(60 * MIB).unwrap();
        assert_eq!(write(grants.grant(), 10).await, Err(SqlState::OUT_OF_MEMORY));
        let finish = async {
            sleep(Duration::from_secs(10)).await;
            drop(others);
        };
        assert_eq!(join(write(grants.grant(), 10), finish).await.0, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn in_a_crowd_only_what_could_not_fit_alone_fails() {
        let (grants, sizes) = (grants(), [1, 3, 20, 40, 55, 65, 500].repeat(4));
        let reads = join_all(sizes.iter().map(|&size| read(grants.grant(), size)));
        let writes = join_all(sizes.iter().map(|&size| write(grants.grant(), size)));
        let due = |&size: &usize| if size > 64 { Err(SqlState::OUT_OF_MEMORY) } else { Ok(()) };
        let due: Vec<_> = sizes.iter().map(due).collect();
        assert_eq!(join(reads, writes).await, (due.clone(), due));
        assert_eq!(grants.budget.available(), 64 * MIB);
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_that_is_crowded_out_of_another_budget_waits_and_is_then_shed() {
        let (grants, upqueries) = (grants(), Budget::new(16 * MIB));
        let read = async |mebibytes| {
            let budget = Account::unattended(&upqueries).budget().clone();
            let start =
                move || stream::once(grow_to(mebibytes, budget.clone())).map_ok(|()| vec![]);
            let mut rows = grants.grant().stream(move || start().boxed());
            rows.try_next().await.map(drop).map_err(|error| error.code)
        };
        assert_eq!(join_all([5; 100].map(&read)).await, [Ok(()); 100]);
        assert_eq!(read(17).await, Err(SqlState::OUT_OF_MEMORY));
        let _held = upqueries.charge(14 * MIB).unwrap();
        assert_eq!(read(5).await, Err(SqlState::CANNOT_CONNECT_NOW));
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_holder_delays_a_write_and_sheds_a_read_but_lets_the_small_pass() {
        let grants = grants();
        let held = grants.budget.charge(40 * MIB).unwrap();
        let others = async {
            assert_eq!(read(grants.grant(), 30).await, Err(SqlState::CANNOT_CONNECT_NOW));
            assert_eq!(read(grants.grant(), 10).await, Ok(()));
            sleep(PATIENCE * 10).await;
            drop(held);
        };
        assert_eq!(join(write(grants.grant(), 30), others).await.0, Ok(()));
    }

    /// The answer to a query that needs much memory only after its first batch, while another has that for a moment.
    /// Each of its runs has its own batches.
    async fn read_in_parts(runs: [Vec<Vec<i64>>; 2]) -> Result<Vec<Row>, SqlState> {
        let grants = grants();
        let (grant, held) = (grants.grant(), grants.budget.charge(60 * MIB).unwrap());
        let (budget, runs) = (grant.budget().clone(), parking_lot::Mutex::new(runs.into_iter()));
        let start = move || {
            let (budget, batches) = (budget.clone(), runs.lock().next().unwrap());
            let produce = move |(at, batch): (usize, Vec<i64>)| {
                budget.charge(if at == 0 { 0 } else { 10 * MIB }).map(|_| rows(&batch))
            };
            stream::iter(batches).enumerate().map(produce).boxed()
        };
        let finish = async {
            sleep(Duration::from_secs(3)).await;
            drop(held);
        };
        let answer = join(grant.stream(start).try_concat(), finish).await.0;
        assert_eq!(grants.budget.available(), 64 * MIB);
        answer.map_err(|error| error.code)
    }

    fn rows(numbers: &[i64]) -> Vec<Row> {
        numbers.iter().map(|&number| Row::from(vec![Value::Int(number)])).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_that_has_given_out_a_few_rows_waits_its_turn_and_goes_on_after_them() {
        for again in [
            vec![vec![1, 2], vec![3, 4]],
            vec![vec![1], vec![], vec![2, 3], vec![4]],
            vec![vec![1, 2, 3, 4]],
        ] {
            let answer = read_in_parts([vec![vec![1, 2], vec![3, 4]], again]).await;
            assert_eq!(answer, Ok(rows(&[1, 2, 3, 4])));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_is_shed_if_it_begins_otherwise_the_next_time_or_has_given_out_much() {
        let many = vec![vec![0; MAX_REPEATED_BYTES], vec![1]];
        for runs in [
            [vec![vec![1, 2], vec![3]], vec![vec![2, 1], vec![3]]],
            [vec![vec![1, 2], vec![3]], vec![vec![1]]],
            [many.clone(), many],
        ] {
            assert_eq!(read_in_parts(runs).await, Err(SqlState::CANNOT_CONNECT_NOW));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn two_that_hold_while_they_wait_do_not_wait_for_ever() {
        let grants = grants();
        let transaction = async |grant: MemoryGrant| {
            let _earlier = grant.budget().charge(25 * MIB).unwrap();
            tokio::task::yield_now().await;
            write(grant, 25).await
        };
        let (one, other) = join(transaction(grants.grant()), transaction(grants.grant())).await;
        assert_eq!(one.and(other), Err(SqlState::CANNOT_CONNECT_NOW));
    }
}
