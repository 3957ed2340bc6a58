//! Keeps a worker's crowd of waiters from all doing the same work.
//!
//! Each request for a strong lock is copied to every node, and looked at for every entry. So only the first few who want a lock
//! at a worker have a *seat* in the log, and the others line up here. Of those who wait for the same weak locks or the same
//! migration, only one watches the stream.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};
use weir_cluster::{CommitRequestId, MigrationId};
use weir_plan::{LockMode, ObjectId, Relations};
use weir_types::Result;

/// How many of a worker's transactions may ask the log for one lock at a time.
pub(super) const SEATS: usize = 4;

type Locks = Vec<(ObjectId, LockMode)>;

/// What those in one line want.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LineName {
    locks: Locks,
    /// Whether the others who want those must wait for their own locks, so that they must not wait for the others.
    is_awaited: bool,
}

/// What can be waited for on the stream.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Event {
    /// That one who has `held` may take `wanted`. It is named if it has a request in the log.
    Shareable {
        wanted: Locks,
        held: Locks,
        owner: Option<CommitRequestId>,
    },
    EndOf(MigrationId),
}

#[derive(Default)]
pub(super) struct Lines {
    lines: Registry<LineName, Line>,
    /// The line in which each transaction is waiting.
    standing: Mutex<BTreeMap<CommitRequestId, Arc<Line>>>,
    watches: Registry<Event, OnceCell<Result<()>>>,
}

struct Line {
    seats: Arc<Semaphore>,
    seated: Mutex<Vec<CommitRequestId>>,
}

/// A transaction's seat, until it is dropped.
pub(super) struct Seat {
    line: Arc<Line>,
    id: CommitRequestId,
    _permit: OwnedSemaphorePermit,
}

/// Things that last for as long as somebody uses them.
struct Registry<K, T>(Mutex<(BTreeMap<K, Weak<T>>, usize)>);

impl<K, T> Default for Registry<K, T> {
    fn default() -> Self {
        Registry(Mutex::default())
    }
}

impl<K: Ord, T: Default> Registry<K, T> {
    fn get(&self, key: K, is_usable: impl Fn(&T) -> bool) -> Arc<T> {
        let (all, tidied_len) = &mut *self.0.lock();
        all.get(&key).and_then(Weak::upgrade).filter(|it| is_usable(it)).unwrap_or_else(|| {
            if all.len() > 2 * *tidied_len {
                all.retain(|_, it| it.strong_count() > 0);
                *tidied_len = all.len();
            }
            let new = Arc::default();
            all.insert(key, Arc::downgrade(&new));
            new
        })
    }
}

impl Default for Line {
    fn default() -> Self {
        Line { seats: Arc::new(Semaphore::new(SEATS)), seated: Mutex::default() }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.line.seated.lock().retain(|id| *id != self.id);
    }
}

impl LineName {
    /// The lines for `wanted`, in the order in which to take their seats. Whoever is ahead in one wants a lock that is in
    /// the way, or else the very same ones.
    pub fn all_for(wanted: &Relations, is_awaited: bool) -> Vec<LineName> {
        let exclusive = wanted.iter().filter(|(_, mode)| mode.rivals().any(|it| it == *mode));
        let mut lines = Vec::from_iter(exclusive.map(|lock| vec![lock]));
        if lines.is_empty() {
            lines.push(wanted.iter().collect());
        }
        lines.into_iter().map(|locks| LineName { locks, is_awaited }).collect()
    }
}

impl Lines {
    /// Waits for a seat. Safe to cancel.
    pub async fn sit(&self, name: LineName, id: CommitRequestId) -> Seat {
        struct Standing<'a>(&'a Lines, CommitRequestId);
        impl Drop for Standing<'_> {
            fn drop(&mut self) {
                self.0.standing.lock().remove(&self.1);
            }
        }
        let (line, _standing) = (self.lines.get(name, |_| true), Standing(self, id));
        self.standing.lock().insert(id, line.clone());
        let permit = line.seats.clone().acquire_owned().await.expect("it is never closed");
        line.seated.lock().push(id);
        Seat { line, id, _permit: permit }
    }

    /// Those who have the seats for which `id` is waiting.
    pub fn seated_before(&self, id: CommitRequestId) -> Vec<CommitRequestId> {
        self.standing.lock().get(&id).map(|line| line.seated.lock().clone()).unwrap_or_default()
    }

    /// Awaits `event`, which `watch` does too. Safe to cancel.
    pub async fn until<T>(
        &self,
        event: Event,
        watch: impl Future<Output = Result<T>>,
    ) -> Result<()> {
        let outcome = self.watches.get(event, |it| !it.initialized());
        outcome.get_or_init(async || watch.await.map(drop)).await.clone()
    }
}
