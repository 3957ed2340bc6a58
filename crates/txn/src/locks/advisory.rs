//! Advisory locks, and whatever else a running statement asks of the lock table.
//!
//! A session's locks are kept like a transaction's, and all its commits rely on them. If they are lost, the session
//! is ended, since that is the only way in which an application expects to lose one.
//!
//! A release cannot be taken back. So while work that was done under a lock may yet be run again, an unlock only
//! counts, and the session [releases](Locker::release_unlocked) the lock once that run is final.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use weir_exec::Locks;
use weir_expr::LockFunction;
use weir_format::Version;
use weir_log::locks::{
    Acquire, AdvisoryKey, Lock, OnConflict, Outcome, Purpose, Release, Resource,
};
use weir_plan::{KeyLock, LockStrength, NamespaceId, SharedMap};
use weir_types::{Notice, Position, Result, SqlState, Value};

use super::rows::too_many_locks;
use super::{Locker, State, Withdrawal};
use crate::Gateway;
use crate::interrupt::Guard;

/// How often a session held each of its locks at some point.
#[derive(Clone, Default)]
pub struct SessionLocks(SharedMap<Lock, u64>);

impl SessionLocks {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `lock` is among them.
    pub fn has(&self, lock: &Lock) -> bool {
        self.0.contains_key(lock)
    }
}

/// A [`Locker`], as one statement uses it.
pub struct StatementLocks {
    /// Its session's.
    pub locker: Locker,
    /// The worker that it runs on.
    pub gateway: Gateway,
    /// What can stop it.
    pub guard: Guard,
    /// Each database has advisory locks of its own.
    pub database: NamespaceId,
    /// Where it reads, or where the log was when it began, if that is later. `SKIP LOCKED` may pass over a row that has
    /// changed since, as its writer held it during the statement.
    pub snapshot: Position,
    /// Whether what it unlocks must stay held for now.
    pub defers_unlocks: bool,
    /// Whether it may be run again by itself, and so must hold that even while it waits.
    pub is_write: bool,
}

fn advisory(
    (database, arguments): (NamespaceId, &[i64]),
    is_shared: bool,
    purpose: Purpose,
) -> Lock {
    let key = match *arguments {
        [key] => AdvisoryKey::Single(key),
        [first, second] => AdvisoryKey::Pair(first as i32, second as i32),
        _ => unreachable!("{arguments:?} is no key of an advisory lock"),
    };
    let strength = if is_shared { LockStrength::Share } else { LockStrength::Update };
    Lock { resource: Resource::Advisory(database, key), strength, purpose }
}

#[async_trait]
impl Locks for StatementLocks {
    async fn call(&self, function: LockFunction, arguments: &[i64]) -> Result<Value> {
        let (key, void) = ((self.database, arguments), || Value::text(""));
        Ok(match function {
            LockFunction::Lock { is_shared, is_of_transaction, only_tries } => {
                let purpose =
                    if is_of_transaction { Purpose::Transaction } else { Purpose::Session };
                let is_taken = self.take(advisory(key, is_shared, purpose), only_tries).await?;
                if only_tries { is_taken.into() } else { void() }
            }
            LockFunction::Unlock { is_shared } => {
                let was_held = self.locker.unlock(advisory(key, is_shared, Purpose::Session));
                self.after_unlock().await;
                was_held.into()
            }
            LockFunction::UnlockAll => {
                self.locker.unlock_all();
                self.after_unlock().await;
                void()
            }
            LockFunction::BlockingPids => {
                let pid = arguments[0] as i32;
                let mut pids = super::blockers(self.gateway.stream(), pid).await?;
                pids.extend(crate::relation_locks::blockers(&self.gateway, pid).await);
                let pids = BTreeSet::from_iter(pids.into_iter().map(i64::from));
                Vec::from_iter(pids.into_iter().map(Value::Int)).into()
            }
        })
    }

    async fn pick(&self, candidates: &[KeyLock], width: usize, count: usize) -> Result<Vec<usize>> {
        self.locker.pick((candidates, width), (count, self.snapshot), &self.guard).await
    }
}

impl StatementLocks {
    async fn after_unlock(&self) {
        if self.is_write {
            return;
        }
        self.locker.offer_unlocked();
        if !self.defers_unlocks {
            self.locker.release_unlocked();
            self.locker.flush().await;
        }
    }

    /// Says whether it has got `lock`.
    async fn take(&self, lock: Lock, only_tries: bool) -> Result<bool> {
        let StatementLocks { locker, gateway, guard, .. } = self;
        locker.check_held()?;
        let has =
            |state: &State| state.held.contains_key(&lock) || state.of_session.contains_key(&lock);
        if !has(&locker.0.state.lock()) {
            let on_conflict = if only_tries { OnConflict::Fail } else { OnConflict::Wait };
            let request = Acquire { locks: vec![lock], on_conflict, ..Acquire::default() };
            let grant = match locker.acquire(request, guard).await? {
                Ok(grant) => grant,
                Err(Outcome::Busy(_)) => return Ok(false),
                Err(_) => return Err(too_many_locks()),
            };
            let withdrawal = Withdrawal(locker, locker.mark().0);
            // The session must see all that the last holder wrote. And it may act on the lock without ever
            // committing, so the leader that granted it must not have been replaced.
            let latest = guard.run(gateway.stream().latest()).await?;
            let step = guard.run(gateway.reach(latest.max(grant.floor))).await?;
            while gateway.stream().locks().confirmed().term < step.stamp().term {
                let _ = locker.acquire(Acquire::default(), guard).await?;
            }
            locker.check_held()?;
            std::mem::forget(withdrawal);
            locker.0.state.lock().floor = step.position;
        }
        let state = &mut *locker.0.state.lock();
        if lock.purpose == Purpose::Session {
            locker.set_count(state, lock, state.of_session.get(&lock).map_or(1, |count| count + 1));
        } else {
            state.note_asked(lock);
        }
        Ok(true)
    }
}

impl State {
    fn note_session_locks(&self) {
        let has_any = !self.of_session.is_empty();
        self.identity.iter().for_each(|it| it.flags.has_session_locks.store(has_any, Relaxed));
    }
}

impl Locker {
    fn set_count(&self, state: &mut State, lock: Lock, count: u64) {
        if count > 0 {
            state.of_session.insert(lock, count);
        } else if state.of_session.remove(&lock).is_some() {
            self.send_release(state, Release::Lock(lock));
        }
        state.note_session_locks();
    }

    /// Says whether the session had `lock`.
    fn unlock(&self, lock: Lock) -> bool {
        let state = &mut *self.0.state.lock();
        if let Some(count @ 1..) = state.of_session.get_mut(&lock) {
            *count -= 1;
            state.unlocked.extend((*count == 0).then_some(lock));
        } else if let Some(count @ 1..) = state.unlocked_earlier.get_mut(&lock) {
            *count -= 1;
        } else {
            let mode =
                if lock.strength == LockStrength::Share { "ShareLock" } else { "ExclusiveLock" };
            let message = format!("you don't own a lock of type {mode}");
            if state.notices.len() < MAX_NOTICES {
                state.notices.push(Notice::warning(SqlState::WARNING, message));
            }
            return false;
        }
        true
    }

    fn unlock_all(&self) {
        let state = &mut *self.0.state.lock();
        state.unlocked_earlier.clear();
        state.of_session = state.of_session.keys().map(|&lock| (lock, 0)).collect();
        state.unlocked.append(&mut state.of_session.keys().copied().collect());
    }

    /// Whether it may still hold a lock that has been unlocked.
    pub fn has_unlocked(&self) -> bool {
        let state = self.0.state.lock();
        !state.unlocked.is_empty() || !state.yieldable.is_empty()
    }

    /// Releases the locks that have been unlocked. Gives them, and those that it has yielded.
    pub fn release_unlocked(&self) -> Vec<Lock> {
        self.offer_unlocked();
        self.yield_unlocked();
        std::mem::take(&mut self.0.state.lock().yielded)
    }

    /// Has it release those that have been unlocked so far as soon as it must wait for a lock, whose holder may want them.
    pub fn offer_unlocked(&self) {
        let state = &mut *self.0.state.lock();
        state.yieldable.append(&mut state.unlocked);
    }

    pub(super) fn yield_unlocked(&self) {
        let state = &mut *self.0.state.lock();
        let yieldable = std::mem::take(&mut state.yieldable);
        if yieldable.len() > 1
            && self.0.stream.head().state.format >= Version(5)
            && state.of_session.keys().eq(&yieldable)
            && state.of_session.values().all(|&count| count == 0)
        {
            state.of_session.clear();
            state.yielded.extend(yieldable);
            self.send_release(state, Release::Session);
            return state.note_session_locks();
        }
        for lock in yieldable {
            if state.of_session.get(&lock) == Some(&0) {
                self.set_count(state, lock, 0);
                state.yielded.push(lock);
            }
        }
    }

    /// Whether it has released any of `saved` in that way.
    pub fn has_yielded(&self, saved: &SessionLocks) -> bool {
        self.0.state.lock().yielded.iter().any(|lock| saved.has(lock))
    }

    /// Whether the session has a lock that is not among `saved`.
    pub fn has_more_than(&self, saved: &SessionLocks) -> bool {
        let own = &self.0.state.lock().of_session;
        own.len() > saved.0.len() || !own.ptr_eq(&saved.0) && own.keys().any(|it| !saved.has(it))
    }

    /// The session's locks, for a statement that may have to be run again.
    pub fn session_locks(&self) -> SessionLocks {
        SessionLocks(self.0.state.lock().of_session.clone())
    }

    /// Undoes the calls that were made since `saved`. A lock that has been released is not taken back, but the same
    /// calls will again say that the session had it.
    pub fn rewind(&self, saved: &SessionLocks) {
        self.rewind_holding(saved);
        let state = &mut *self.0.state.lock();
        for lock in Vec::from_iter(state.yieldable.extract_if(.., |lock| !saved.has(lock))) {
            self.set_count(state, lock, 0);
        }
    }

    /// Likewise, but goes on holding the locks that those calls took, for another run to take again. They are released if
    /// that run must wait first, or ends without them.
    pub fn rewind_holding(&self, SessionLocks(saved): &SessionLocks) {
        let state = &mut *self.0.state.lock();
        state.unlocked_earlier.clone_from(saved);
        state.yieldable.retain(|lock| saved.get(lock) == Some(&0));
        let rewound = state.of_session.keys().map(|lock| {
            let earlier = state.unlocked_earlier.remove(lock);
            state.yieldable.extend(earlier.is_none().then_some(lock));
            (*lock, earlier.unwrap_or(0))
        });
        state.of_session = rewound.collect();
    }

    /// The warnings of its calls so far.
    pub fn take_notices(&self) -> Vec<Notice> {
        std::mem::take(&mut self.0.state.lock().notices)
    }

    /// Releases all but the session's locks, when nothing is left that could be run again.
    pub fn end_batch(&self) {
        // Clearing one that is empty would allocate.
        let mut state = self.0.state.lock();
        if !state.unlocked_earlier.is_empty() {
            state.unlocked_earlier.clear();
        }
        drop(state);
        self.release_unlocked();
        self.end_transaction();
    }
}

/// One statement can fail to unlock for any number of rows.
const MAX_NOTICES: usize = 100;
