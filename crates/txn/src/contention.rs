//! What a writer does when the log refuses it: it waits for the locks in its way, or takes some for its next run.
//!
//! Running again is enough among equals. But a statement that reads a whole table loses to any write of it, and
//! under steady traffic would never commit. So one that keeps losing takes [read locks](Purpose::Read). The same
//! goes for a migration and a load, which also lock the catalog, from their first loss on.
//!
//! Read locks are shared. So a loser that writes what it reads first waits for its [turn](Purpose::Turn), or all the losers
//! would run again after each commit, and all but one in vain.
//!
//! No client may use that to stop others. The locks have a term, and it is short unless the role could write those
//! tables itself. A statement that is too slow for the term that it may have fails in the end.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use weir_cluster::{CommitRequest, LockHolder};
use weir_format::Version;
use weir_log::locks::{Lock, Purpose, Resource};
use weir_log::{Refusal, Stream};
use weir_plan::{Catalog, LockStrength, ObjectId, Privilege, Read, RoleId};
use weir_types::{Error, Position, Result, SqlState, TableId};

use crate::gateway::PROOF_PATIENCE;
use crate::interrupt::Guard;
use crate::locks::Locker;

/// How often a writer loses before it takes read locks, if it reads much and if it reads little.
const WIDE_LOSSES: u32 = 2;
/// See [`WIDE_LOSSES`].
pub const NARROW_LOSSES: u32 = 8;
const NARROW_READS: usize = 64;
/// It takes them sooner if its runs add up to this.
const MAX_WASTED: Duration = Duration::from_secs(6);
/// They last for twice its last run and this much more. That is also the longest term on a table that its role may not write.
pub const SHORT_TERM: Duration = Duration::from_secs(2);
/// The most that a batch's sleeps, and its waits for its client, add to the length of its run.
pub const MAX_IDLE: Duration = Duration::from_secs(1);
/// With more keys than this it locks their tables. So it does after so many losses in spite of its locks, since
/// the leader may know a large or an old write only by its table.
const MAX_READ_LOCKS: usize = 16 << 10;
const LOSSES_BY_KEY: u32 = 2;
/// With more keys than this, its turn is for their tables.
const MAX_TURN_KEYS: usize = 16;
/// An autocommit write that has found so many rows locked, one after another, takes row locks like a transaction.
const MAX_WAITS: u32 = 3;
/// A write that takes this long can be outrun each time that it is tried.
pub const LONG_RUN: Duration = Duration::from_millis(50);
/// How many runs may be too slow for their locks, and lose.
const MAX_FUTILE: u32 = 8;

/// Who runs a transaction again.
#[derive(Clone, Copy, PartialEq)]
pub enum Retry {
    /// This worker does, at once.
    Ours,
    /// The client may, when it likes. Rivals wait for that only if nothing else would do.
    Clients,
}

/// The refusals that a writer has had in a row.
#[derive(Default)]
pub struct Contention {
    /// A job gets one when it first needs it.
    locker: Option<Locker>,
    /// Whose rights bound its read locks. Weir's own jobs have none.
    pub role: Option<RoleId>,
    /// Whether it is at `READ COMMITTED`, where row locks are all that it takes to get through.
    pub is_read_committed: bool,
    record: Record,
}

#[derive(Default)]
struct Record {
    losses: u32,
    waits: u32,
    needs_row_locks: bool,
    has_catalog_lock: bool,
    /// How often it has taken read locks, and when the last ones end.
    read_locks: Option<(u32, Instant)>,
    /// The keys that a client's transaction last lost with.
    keys: BTreeSet<Lock>,
    /// When those on tables that its role may not write end. Further losses do not put that off, since a client
    /// can lose on purpose.
    short_until: Option<Instant>,
    /// See [`MAX_FUTILE`].
    futile: u32,
    /// What it has last taken a turn for.
    turn: BTreeSet<Resource>,
}

impl Contention {
    /// That of a writer whose commit requests come with the locks of `locker`.
    pub fn new(locker: Locker) -> Contention {
        Contention { locker: Some(locker), ..Contention::default() }
    }

    /// How many conflicts it has had.
    pub fn count(&self) -> u32 {
        self.record.losses
    }

    /// Whether it has taken read locks.
    pub fn has_read_locks(&self) -> bool {
        self.record.read_locks.is_some() || self.record.has_catalog_lock
    }

    /// Whether its commit requests must come from itself, and not along with those of others.
    pub fn has_locks(&self) -> bool {
        self.has_read_locks() || self.locker.as_ref().is_some_and(Locker::has_locks)
    }

    /// The row locks and advisory locks on which its commit will rely, if there are any.
    pub fn lasting_locks(&self) -> Option<LockHolder> {
        self.locker.as_ref()?.ticket(false).holder.filter(|holder| holder.has_locks)
    }

    /// Whether an autocommit write should be run as a transaction, which locks its rows.
    pub fn needs_row_locks(&self) -> bool {
        self.record.needs_row_locks
    }

    /// Whether it goes on losing though its locks should have ended that.
    pub fn is_overdue(&self) -> bool {
        self.record.futile > 0 || self.record.losses > 2 * NARROW_LOSSES
    }

    /// Fails if it is of no use to run the transaction again.
    pub fn check_hope(&self) -> Result<()> {
        if self.record.futile < MAX_FUTILE {
            return Ok(());
        }
        let message = "the rows that this write reads keep changing before it can commit";
        let hint = "Write in smaller parts, at READ COMMITTED, or as a role that may write the tables that it reads.";
        Err(Error::new(SqlState::CANNOT_CONNECT_NOW, message)
            .with_detail(
                "It takes longer than their writers may be kept waiting, and has had no effect.",
            )
            .with_hint(hint))
    }

    /// Lets its rivals go on at once, since the transaction will not be run again, or not yet.
    pub fn release(&mut self) {
        self.record = Record::default();
        self.locker.iter().for_each(Locker::release_brief);
    }

    fn locker(&mut self, stream: &Stream) -> &Locker {
        self.locker.get_or_insert_with(|| Locker::new(stream))
    }

    /// Like [`submit`](Self::submit), but if it finds rows locked, it waits for them and calls that a conflict.
    pub async fn contend<F: Future<Output = Result<Position, Refusal>>>(
        &mut self,
        commit_request: CommitRequest,
        run: (Duration, Retry),
        (stream, guard): (&Stream, &Guard),
        submit: impl FnOnce(CommitRequest) -> F,
    ) -> Result<Position, Refusal> {
        match self.submit(commit_request, run, (stream, guard), submit).await {
            Err(Refusal::Locked(locks)) => {
                let at = Box::pin(self.wait_for(locks, run.0, (stream, guard))).await;
                Err(at.map_or_else(Refusal::Rejected, |at| Refusal::Conflict { at }))
            }
            verdict => verdict,
        }
    }

    /// Has `submit` take a transaction to the log, which took `run` to make. After a conflict, the head of
    /// `stream` is fit for running it again.
    pub async fn submit<F: Future<Output = Result<Position, Refusal>>>(
        &mut self,
        mut commit_request: CommitRequest,
        (run, retry): (Duration, Retry),
        (stream, guard): (&Stream, &Guard),
        submit: impl FnOnce(CommitRequest) -> F,
    ) -> Result<Position, Refusal> {
        let ticket = self.locker.as_ref().map(|locker| locker.ticket(!commit_request.is_interim()));
        commit_request.holder =
            ticket.as_ref().and_then(|ticket| ticket.holder).or(commit_request.holder);
        let declares = commit_request.base().is_some();
        let reads =
            self.is_due(&commit_request, (run, retry)).then(|| commit_request.reads.clone());
        let mut written = BTreeSet::new();
        written.extend(
            commit_request.changes.iter().take_while(|_| reads.is_some()).map(|it| it.table),
        );
        let sent = Instant::now();
        let verdict = submit(commit_request).await;
        let at = match &verdict {
            Err(Refusal::Locked(_)) => return verdict,
            Err(Refusal::Conflict { at }) => *at,
            Err(Refusal::Rejected(lost))
                if declares && lost.code == SqlState::SERIALIZATION_FAILURE =>
            {
                Position::default()
            }
            _ => {
                if let (Ok(_), Some(locker), Some(ticket)) = (&verdict, &self.locker, ticket) {
                    locker.committed(ticket);
                }
                self.release();
                return verdict;
            }
        };
        self.record.losses += 1;
        let is_overtaken = matches!(verdict, Err(Refusal::Rejected(_)));
        if let Some(reads) = reads.filter(|reads| !reads.is_empty() || !declares) {
            if retry == Retry::Clients {
                self.note_keys(&reads, &stream.head().state.catalog);
            } else {
                let contested = self.contested((&reads, &written), &stream.head().state.catalog);
                let turn = self.take_turn(contested, 2 * run + SHORT_TERM, (stream, guard));
                Box::pin(turn).await.map_err(Refusal::Rejected)?;
            }
            let locked = self.lock_reads((&reads, declares), run, (stream, guard));
            Box::pin(locked).await.map_err(Refusal::Rejected)?;
        } else if is_overtaken || self.record.has_catalog_lock {
            let locked = self.lock_catalog((run, sent.elapsed()), (stream, guard));
            Box::pin(locked).await.map_err(Refusal::Rejected)?;
        }
        if retry == Retry::Clients {
            self.record.futile = 0;
        }
        let _ = timeout(PROOF_PATIENCE, stream.wait_for(at)).await;
        verdict
    }

    /// A client's transaction that has read other keys than its last one has not lost in spite of its locks.
    fn note_keys(&mut self, reads: &[Read], catalog: &Catalog) {
        let [keys, _] = self.read_locks(&reads[..reads.len().min(MAX_READ_LOCKS)], true, catalog);
        if let Some((times, _)) = &mut self.record.read_locks
            && !keys.is_subset(&self.record.keys)
        {
            *times = 0;
        }
        self.record.keys = keys;
    }

    /// Waits its turn for the `locks` that have stopped a write, which took `run` to make. Gives a position that
    /// has their holders' commits.
    pub async fn wait_for(
        &mut self,
        locks: Vec<Lock>,
        run: Duration,
        (stream, guard): (&Stream, &Guard),
    ) -> Result<Position> {
        self.record.waits += 1;
        self.record.needs_row_locks |= self.record.waits >= MAX_WAITS;
        let locker = self.locker(stream);
        locker.take_brief((locks, 2 * run + SHORT_TERM), Default::default(), guard).await?;
        let _ = timeout(PROOF_PATIENCE, stream.wait_for(locker.floor())).await;
        Ok(locker.floor())
    }

    /// Whether it is to take read locks if `commit_request` loses.
    fn is_due(&mut self, commit_request: &CommitRequest, (run, retry): (Duration, Retry)) -> bool {
        let is_wide = || commit_request.base().is_some() || are_wide(&commit_request.reads);
        let losses = self.record.losses;
        let is_due = match retry {
            Retry::Ours if losses >= NARROW_LOSSES || run * (losses + 1) > MAX_WASTED => true,
            _ if losses < WIDE_LOSSES => self.record.read_locks.is_some(),
            Retry::Ours | Retry::Clients => is_wide(),
        };
        if is_due && self.is_read_committed && !self.record.needs_row_locks {
            self.record.needs_row_locks = true;
            return false;
        }
        is_due
    }

    /// Takes or keeps its place among the changes of the schema, which go in the order of their first losses. The place
    /// must outlast its next `run`, and a wait for the log like the last one.
    async fn lock_catalog(
        &mut self,
        (run, waited): (Duration, Duration),
        (stream, guard): (&Stream, &Guard),
    ) -> Result<()> {
        self.record.has_catalog_lock = true;
        let lock = read_lock(Resource::Catalog, LockStrength::Share);
        let term = 2 * (run + waited.min(SHORT_TERM)) + SHORT_TERM;
        self.locker(stream)
            .take_brief((vec![lock], term), Default::default(), guard)
            .await
            .map(drop)
    }

    /// What a loser with these `reads` is to take a turn for: those in the tables that it has `written`. If it goes on losing
    /// in spite of its read locks, its rivals write other tables, and it takes all that its role may write.
    fn contested(
        &self,
        (reads, written): (&[Read], &BTreeSet<TableId>),
        catalog: &Catalog,
    ) -> BTreeSet<Resource> {
        let keeps_losing = self.record.read_locks.is_some_and(|(times, _)| times >= LOSSES_BY_KEY);
        let [locks, _] = self.read_locks(reads, reads.len() <= MAX_READ_LOCKS, catalog);
        let is_contested = |lock: &&Lock| match lock.resource {
            Resource::Rows(table, _) if lock.strength == LockStrength::Share => {
                written.contains(&table) || keeps_losing && self.may_write(table, catalog)
            }
            _ => false,
        };
        let all = BTreeSet::from_iter(locks.iter().filter(is_contested).map(|it| it.resource));
        let is_whole = |table: &Resource| all.len() > MAX_TURN_KEYS || all.contains(table);
        all.iter().map(|&it| it.parent().filter(is_whole).unwrap_or(it)).collect()
    }

    /// Waits until the older losers that contest any of these `resources` have committed, and the head of `stream` has that.
    async fn take_turn(
        &mut self,
        resources: BTreeSet<Resource>,
        term: Duration,
        (stream, guard): (&Stream, &Guard),
    ) -> Result<()> {
        if stream.head().state.format < Version(5) {
            return Ok(());
        }
        let turn =
            |&resource| Lock { resource, strength: LockStrength::Update, purpose: Purpose::Turn };
        let last = std::mem::replace(&mut self.record.turn, resources.clone());
        let locker = self.locker(stream);
        // It must hold no turn while it waits for another.
        if last != resources {
            last.iter().map(turn).for_each(|lock| locker.release_one_brief(lock));
        }
        if !resources.is_empty() {
            let locks = resources.iter().map(turn).collect();
            locker.take_brief((locks, term), Default::default(), guard).await?;
            let _ = timeout(PROOF_PATIENCE, stream.wait_for(locker.floor())).await;
        }
        Ok(())
    }

    /// Locks `reads`, and the catalog if it `declares`, for another run like one that took `run`. Returns when the
    /// head of `stream` has all the writes that those locks came too late for.
    pub async fn lock_reads(
        &mut self,
        (reads, declares): (&[Read], bool),
        run: Duration,
        (stream, guard): (&Stream, &Guard),
    ) -> Result<()> {
        let (now, mut term) = (Instant::now(), 2 * run + SHORT_TERM);
        let (times, until) = self.record.read_locks.unwrap_or((0, now));
        let is_by_key = reads.len() <= MAX_READ_LOCKS && (times < LOSSES_BY_KEY || run < LONG_RUN);
        let [mut locks, mut short] =
            self.read_locks(reads, is_by_key, &stream.head().state.catalog);
        locks.extend(declares.then(|| read_lock(Resource::Catalog, LockStrength::Share)));
        self.record.futile += u32::from(until < now || (!short.is_empty() && run >= SHORT_TERM));
        if !short.is_empty() {
            let left = *self.record.short_until.get_or_insert(now + SHORT_TERM) - now;
            if run < left {
                term = left;
                locks.append(&mut short);
            } else {
                // It loses its place, and all who have waited go first.
                self.record.short_until = None;
                self.locker(stream).release_brief();
            }
        }
        self.record.read_locks = Some((times + 1, now + term.max(SHORT_TERM)));
        let locker = self.locker(stream);
        locker.take_brief((locks.into_iter().collect(), term), Default::default(), guard).await?;
        let at = stream.latest().await.unwrap_or_default().max(locker.floor());
        let _ = timeout(PROOF_PATIENCE, stream.wait_for(at)).await;
        Ok(())
    }

    /// The read locks for `reads`: those that its role may have for any term, and the others.
    pub fn read_locks(
        &self,
        reads: &[Read],
        is_by_key: bool,
        catalog: &Catalog,
    ) -> [BTreeSet<Lock>; 2] {
        let mut locks = [BTreeSet::new(), BTreeSet::new()];
        for reads in reads.chunk_by(|a, b| a.table(catalog) == b.table(catalog)) {
            let Some(table) = reads[0].table(catalog) else { continue };
            let may_write = self.may_write(table, catalog);
            for read in reads.iter().filter(|read| !matches!(read, Read::Schema(_))) {
                let is_presence = matches!(read, Read::Presence(..));
                let strength =
                    if is_presence { LockStrength::KeyShare } else { LockStrength::Share };
                let (resource, is_for_constraint) = match read {
                    Read::Key(index, key)
                    | Read::Presence(index, key)
                    | Read::Range(index, key, _)
                        if is_by_key && !key.is_empty() =>
                    {
                        let index = catalog.index(*index).expect("it has a table");
                        let columns = &index.columns[..key.columns().count()];
                        (
                            Resource::key(index, key),
                            is_presence || self.refers_by(table, columns, catalog),
                        )
                    }
                    _ => (Resource::table(table), false),
                };
                locks[usize::from(!may_write && !is_for_constraint)]
                    .insert(read_lock(resource, strength));
            }
        }
        locks
    }

    /// Whether these `columns` of `table` refer to a table that its role may write. Its row locks there would
    /// hold up the same writers.
    fn refers_by(&self, table: TableId, columns: &[usize], catalog: &Catalog) -> bool {
        let keys = catalog.table(table).into_iter().flat_map(|table| &table.foreign_keys);
        let mut parents = keys
            .filter(|key| key.columns == columns)
            .filter_map(|key| catalog.index(key.references));
        parents.any(|parent| self.may_write(parent.table, catalog))
    }

    /// Whether its role may write `table`.
    fn may_write(&self, table: TableId, catalog: &Catalog) -> bool {
        let Some(role) = self.role else { return true };
        let writes = [Privilege::Insert, Privilege::Update, Privilege::Delete];
        let allows =
            |role| writes.into_iter().any(|it| catalog.allows(role, ObjectId::Table(table), it));
        catalog.roles().get(role).is_some_and(|role| allows(role))
    }
}

fn read_lock(resource: Resource, strength: LockStrength) -> Lock {
    Lock { resource, strength, purpose: Purpose::Read }
}

/// Whether nearly any write of some table would conflict with `reads`.
pub fn are_wide(reads: &[Read]) -> bool {
    reads.len() > NARROW_READS
        || reads.iter().any(|read| match read {
            Read::Table(_) => true,
            Read::Key(_, key) | Read::Range(_, key, _) => key.is_empty(),
            _ => false,
        })
}
