//! The memory that statements may hold between them. One that would exceed it fails with `53200`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use weir_types::{Error, Result, Row, SqlState};

/// A pool of memory. Clones draw on the same pool.
#[derive(Clone, Debug)]
pub struct Budget {
    free: Arc<AtomicUsize>,
}

impl Budget {
    /// A pool of `bytes`.
    pub fn new(bytes: usize) -> Budget {
        Budget { free: Arc::new(AtomicUsize::new(bytes)) }
    }

    /// The bytes that nobody holds at this moment.
    pub fn available(&self) -> usize {
        self.free.load(Ordering::Relaxed)
    }

    /// A share of it, empty at first.
    pub fn lease(&self) -> Lease {
        Lease { budget: self.clone(), used: 0, taken: 0 }
    }
}

/// One holder's share of a [`Budget`], which goes back when it is dropped.
#[derive(Debug)]
pub struct Lease {
    budget: Budget,
    used: usize,
    taken: usize,
}

impl Lease {
    /// The pool is drawn on in steps of this size. The first is free, so that small statements
    /// neither contend for the pool nor fail while a large one has emptied it.
    const STEP: usize = 16 << 10;

    /// Takes `bytes` more, if the pool has them.
    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        let wanted = (self.used + bytes) / Self::STEP * Self::STEP;
        if wanted > self.taken {
            let take = |free: usize| free.checked_sub(wanted - self.taken);
            self.budget.free.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take).map_err(
                |_| {
                    Error::new(SqlState::OUT_OF_MEMORY, "out of memory")
                        .with_detail("The statement holds more rows than this worker has room for.")
                        .with_hint("Work on fewer rows at a time, or raise --memory.")
                },
            )?;
            self.taken = wanted;
        }
        self.used += bytes;
        Ok(())
    }

    /// Takes enough more for `rows`.
    pub fn hold(&mut self, rows: &[Row]) -> Result<()> {
        self.grow(weight(rows))
    }

    /// The bytes that it covers.
    pub fn used(&self) -> usize {
        self.used
    }

    /// Makes room for other rows in place of these.
    pub fn release(&mut self, rows: &[Row]) {
        self.used -= weight(rows);
    }

    /// Keeps the lease for as long as the rows that it covers are being read.
    pub fn guard<T>(self, items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        items.inspect(move |_| {
            let _captured = &self;
        })
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if self.taken > 0 {
            self.budget.free.fetch_add(self.taken, Ordering::Relaxed);
        }
    }
}

/// Each pointer counts twice, for the slack of whatever collection it is in.
fn weight(rows: &[Row]) -> usize {
    rows.iter().map(|row| 2 * size_of::<Row>() + row.heap_size()).sum()
}
