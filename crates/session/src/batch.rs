//! The reads at the start of a batch: a transaction that has not yet had to choose its snapshot.
//!
//! Everything before one Sync is one transaction. But most such batches only read views, and must cost
//! no more than lone reads. So each of those reads is served as a lone one is, and the batch keeps the
//! range of positions at which all of its answers are true. If an answer is true only later, the views are
//! asked whether the earlier ones still hold. If not, that read is computed from the tables, at a
//! position in the range. Any other kind of statement turns the batch into an ordinary transaction,
//! with its snapshot at such a position. At `READ COMMITTED` each read has its own floor, and the range starts afresh
//! whenever it is short of that.
//!
//! A transaction has one `now()`. A view that reads the time answers by that of the batch's position, which
//! becomes the batch's if such a view is read first: the entry's time, or the window time if the view reads a stored
//! window. Otherwise the view is computed at the time when the batch began. So `now()` is never stored, but follows
//! from the clock that was read first and the position.

use std::sync::Arc;

use futures::future::join_all;
use weir_log::Step;
use weir_plan::{Catalog, Relations};
use weir_sql::Isolation;
use weir_txn::followed::FollowedTables;
use weir_txn::statement::Binding;
use weir_txn::workspace::{Purpose, Workspace};
use weir_types::{Position, Value};

use super::floor::Turn;
use super::view_reads::ViewReads;
use super::{Company, Session};

/// How many of its reads a batch may make again, in all, to learn that their answers still hold.
const MAX_REREADS: usize = 1024;

pub(super) struct ReadBatch {
    /// A step in its range, which has its catalog. The stream may let go of all those before a snapshot is needed.
    step: Arc<Step>,
    /// Every answer so far is true from `since` to `upto`. The catalog is in force at `since`.
    pub since: Position,
    pub upto: Position,
    /// The worker's time at its first read.
    pub began: i64,
    /// The turn of its first read.
    pub turn: Turn,
    pub is_read_committed: bool,
    /// See [`crate::lag`].
    pub lags: bool,
    clock: Clock,
    pub view_reads: ViewReads,
    /// The followed tables of those reads, which are readable at `step`. Elsewhere in the range, an answer may be true
    /// only because its table has fallen behind the upstream.
    followed: FollowedTables,
    rereads: usize,
    /// Once the range has been narrowed to one position, what was computed there.
    workspace: Option<Workspace>,
}

/// Whose clock the answers so far have gone by.
#[derive(Clone, Copy, PartialEq)]
enum Clock {
    Unread,
    Log,
    Windows,
    Worker,
}

impl ReadBatch {
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.step.state.catalog
    }

    /// Whether an answer has depended on the time, which is then settled.
    pub fn has_time(&self) -> bool {
        self.clock != Clock::Unread
    }

    pub fn has_snapshot(&self) -> bool {
        self.workspace.is_some()
    }

    /// Settles its `now()`, and gives it. It must have a snapshot.
    fn now(&mut self) -> i64 {
        let step = self.workspace.as_ref().expect("it has a snapshot").step();
        match self.clock {
            Clock::Log => step.entry.time,
            Clock::Windows => step.window_time(),
            Clock::Unread | Clock::Worker => {
                self.clock = Clock::Worker;
                self.began
            }
        }
    }
}

impl Clock {
    /// The clock after a view has answered `binding`, unless the batch would then have two.
    fn after_view(self, binding: &Binding) -> Option<Clock> {
        let wanted = match binding.view_read.as_ref().map(|read| &read.program) {
            Some(program) if program.reads_windows() => Clock::Windows,
            Some(program) if program.reads_clock() => Clock::Log,
            _ => return Some(self),
        };
        (self == Clock::Unread || self == wanted).then_some(wanted)
    }
}

impl Session {
    /// Whether a view may answer `binding`, as far as the batch that it is part of is concerned.
    pub(super) fn batch_admits(&self, binding: &Binding, company: Company) -> bool {
        match &self.batch {
            Some(batch) => {
                Arc::ptr_eq(batch.catalog(), &binding.catalog)
                    && batch.clock.after_view(binding).is_some()
            }
            None => company == Company::Alone || Clock::Unread.after_view(binding).is_some(),
        }
    }

    /// The latest position from which an answer may be true, and still be of use.
    pub(super) fn ceiling(&self) -> Position {
        self.batch.as_ref().map_or(Position(u64::MAX), |batch| batch.upto)
    }

    /// The open batch, if all its reads must share a position.
    #[inline]
    pub(super) fn serial_batch(&self) -> Option<&ReadBatch> {
        self.batch.as_deref().filter(|batch| !batch.is_read_committed)
    }

    /// The earliest position that the batch, or the transaction that it has become, may have read at.
    pub(super) fn batch_position(&mut self) -> Position {
        self.batch.as_ref().map(|batch| batch.since).unwrap_or_else(|| self.snapshot())
    }

    /// Lets a batch at `READ COMMITTED` go on from the `floor` of its next read. The `step` meets that, and has its catalog.
    pub(super) fn renew_batch(&mut self, floor: Position, step: &Arc<Step>) {
        let Some(batch) = self.batch.as_ref().filter(|it| it.is_read_committed && floor > it.since)
        else {
            return;
        };
        if batch.has_time() {
            self.fix_batch_snapshot();
        }
        let batch = self.batch.as_mut().expect("a batch is open");
        if batch.has_time() {
            (batch.began, batch.clock) = (batch.now(), Clock::Worker);
        }
        (batch.step, batch.since, batch.upto) = (step.clone(), floor, Position(u64::MAX));
        (batch.view_reads, batch.followed, batch.workspace) = Default::default();
    }

    /// Tries to show that the batch's answers are still true at `position`, which is past its range.
    pub(super) async fn extend_batch(&mut self, position: Position) -> bool {
        let batch = self.batch.as_mut().expect("a batch is open");
        let Some(reads) = batch.view_reads.all() else { return false };
        batch.rereads += reads.len();
        if batch.workspace.is_some() || batch.rereads > MAX_REREADS {
            return false;
        }
        let (views, known) = (self.worker.views(), batch.upto);
        let rereads = reads.map(|(binding, params)| async move {
            let answer = views.read(binding.view_read.as_ref()?, params, position).await.ok()?;
            // An answer that was true already where the first one was is the same answer.
            (answer.since <= known).then_some(answer.upto)
        });
        let ends: Option<Vec<Position>> =
            join_all(Vec::from_iter(rereads)).await.into_iter().collect();
        let upto = ends.into_iter().flatten().min();
        batch.upto = upto.unwrap_or(known);
        upto.is_some()
    }

    /// Adds to the batch a view's answer that is true from `since` to `upto`. It has been
    /// accepted. Says whether it could be added, which takes a step at which the batch could go on.
    pub(super) fn note_view_read(
        &mut self,
        (binding, params): (&Arc<Binding>, &[Value]),
        (since, upto): (Position, Position),
    ) -> bool {
        let last = upto.min(self.ceiling());
        let is_readable = |step: &Step| {
            let earlier = self.batch.as_ref().map(|batch| &batch.followed);
            let mut all = earlier.into_iter().chain(binding.followed.as_deref());
            all.all(|tables| tables.unreadable_at(step).is_none())
        };
        let will_do = |step: &Step| (since..=last).contains(&step.position) && is_readable(step);
        if !self.batch.as_ref().is_some_and(|batch| will_do(&batch.step)) {
            let seen = &self.proofs.horizon.as_ref().expect("it has accepted the answer").step;
            let step = match seen.position <= last {
                true => Some(seen.clone()),
                false => self.worker.stream().at(last),
            };
            let Some(step) = step.filter(|step| is_readable(step)) else { return false };
            let now = self.worker.now().max(self.time_seen);
            self.open_batch(&step, since, now).step = step.clone();
        }
        let batch = self.batch.as_mut().expect("a batch is open");
        (batch.since, batch.upto) = (batch.since.max(since), batch.upto.min(upto));
        assert!(batch.since <= batch.upto, "a batch's answers share a position");
        batch.clock = batch.clock.after_view(binding).expect("the batch admitted it");
        batch.view_reads.push(binding, params);
        binding.followed.iter().for_each(|tables| batch.followed.add(tables));
        true
    }

    /// The batch, which starts with a read at `since` if there is none yet.
    pub(super) fn open_batch(
        &mut self,
        step: &Arc<Step>,
        since: Position,
        now: i64,
    ) -> &mut ReadBatch {
        let is_read_committed = self.batch.is_none() && self.is_read_committed();
        self.batch.get_or_insert_with(|| {
            Box::new(ReadBatch {
                step: step.clone(),
                since,
                upto: Position(u64::MAX),
                began: now,
                turn: self.proofs.turn(),
                is_read_committed,
                lags: !is_read_committed && self.proofs.latest().is_none(),
                clock: Clock::Unread,
                view_reads: ViewReads::default(),
                followed: FollowedTables::default(),
                rereads: 0,
                workspace: None,
            })
        })
    }

    /// Where the open batch computes a read from the tables, and at what time.
    pub(super) fn batch_workspace(&mut self) -> (&Workspace, i64) {
        self.fix_batch_snapshot();
        let (locks, records_queries) =
            (self.statement_locks(self.ceiling()), !self.is_read_committed());
        let batch = self.batch.as_mut().expect("a batch is open");
        let now = batch.now();
        let workspace = batch.workspace.as_mut().expect("it has a snapshot");
        workspace.transaction.lock_by(locks);
        workspace.transaction.record_queries(records_queries);
        (workspace, now)
    }

    /// The relations that the open batch has read.
    pub(super) fn batch_relations(&self) -> Option<Relations> {
        let ReadBatch { view_reads, workspace, .. } = &**self.batch.as_ref()?;
        let mut all = view_reads.relations();
        workspace.iter().for_each(|workspace| all.extend(workspace.relations().iter()));
        Some(all)
    }

    /// The executor's side of the open batch, if that has a snapshot.
    pub(super) fn batch_executor(&self) -> Option<&weir_exec::Transaction> {
        Some(&self.batch.as_ref()?.workspace.as_ref()?.transaction)
    }

    /// Narrows the range of the batch, if there is one, to one position, and has the stores keep that.
    pub(super) fn fix_batch_snapshot(&mut self) {
        let Some(batch) = self.batch.as_ref().filter(|batch| batch.workspace.is_none()) else {
            return;
        };
        // The later the snapshot, the fewer writes a commit can conflict with.
        let stream = self.worker.stream();
        let latest = stream.at(batch.upto.min(stream.head().position));
        let latest = latest.filter(|step| {
            Arc::ptr_eq(&step.state.catalog, batch.catalog())
                && batch.followed.unreadable_at(step).is_none()
        });
        let step = latest.unwrap_or_else(|| batch.step.clone());
        assert!((batch.since..=batch.upto).contains(&step.position), "its answers are true there");
        let workspace = self.workspace(step.clone(), Purpose::Reading);
        self.floor = self.floor.max(step.position);
        let batch = self.batch.as_mut().expect("a batch is open");
        (batch.since, batch.upto) = (step.position, step.position);
        (batch.step, batch.workspace) = (step, Some(workspace));
    }

    /// Turns the batch, if there is one, into an implicit transaction that has made its reads.
    pub(super) fn promote_batch(&mut self) {
        self.fix_batch_snapshot();
        if let Some(mut batch) = self.batch.take() {
            assert!(self.transaction.is_none(), "a batch of reads is its only transaction");
            let now = batch.now();
            let ReadBatch { view_reads, workspace, is_read_committed, lags, .. } = *batch;
            let open = self.open_implicit();
            open.lags = lags;
            open.isolation = match is_read_committed {
                true => Isolation::ReadCommitted,
                false => Isolation::Serializable,
            };
            self.resume(workspace.expect("it has a snapshot"), view_reads, now);
        }
    }

    /// Ends a batch that has only read, and so has nothing to commit.
    pub(super) fn end_reads(&mut self) {
        self.batch = None;
    }
}
