//! A semaphore for each kind of work, which exists only while it is in use.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub struct Semaphores<K>(Mutex<BTreeMap<K, Weak<Semaphore>>>);

impl<K> Default for Semaphores<K> {
    fn default() -> Self {
        Semaphores(Mutex::default())
    }
}

impl<K: Ord> Semaphores<K> {
    /// Waits for a permit of this `kind`. If none is taken, there will be this `count`.
    pub async fn acquire(&self, kind: K, count: usize) -> OwnedSemaphorePermit {
        self.of(kind, count).acquire_owned().await.expect("it is never closed")
    }

    /// Likewise, unless it would have to wait.
    pub fn try_acquire(&self, kind: K, count: usize) -> Option<OwnedSemaphorePermit> {
        self.of(kind, count).try_acquire_owned().ok()
    }

    fn of(&self, kind: K, count: usize) -> Arc<Semaphore> {
        let mut all = self.0.lock();
        all.retain(|_, it| it.strong_count() > 0);
        all.get(&kind).and_then(Weak::upgrade).unwrap_or_else(|| {
            let semaphore = Arc::new(Semaphore::new(count));
            all.insert(kind, Arc::downgrade(&semaphore));
            semaphore
        })
    }
}
