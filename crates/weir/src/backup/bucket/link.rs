//! Repeats the requests that carry a backup's bytes, through an outage and on a link of any speed.
//!
//! The library does not say how far a request has come. So one that is late is given up, and the store is asked something small.
//! If it answers, the link is only slow, and all later requests get twice the time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Result, anyhow};
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{Error, ObjectStoreExt};
use tokio::time::{Instant, sleep, timeout};

use super::{LONGEST_PAUSE, OUTAGE};

const FIRST_LIMIT: Duration = Duration::from_secs(30);
/// So a piece may take an hour.
const MOST_DOUBLINGS: u32 = 7;

pub struct Link {
    /// It neither repeats a request nor gives one up.
    pub store: Arc<AmazonS3>,
    allowance: Allowance,
}

impl Link {
    pub fn new(store: Arc<AmazonS3>) -> Link {
        Link { store, allowance: Allowance { first: FIRST_LIMIT, doublings: AtomicU32::new(0) } }
    }

    /// Makes a `request` about `path` until it succeeds, is refused for good, or has failed for a whole outage.
    pub async fn persist<T, F>(&self, path: &Path, request: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let answers = || async {
            let reply = timeout(FIRST_LIMIT, self.store.head(path)).await;
            matches!(reply, Ok(Ok(_) | Err(Error::NotFound { .. })))
        };
        self.allowance.persist(request, answers).await
    }
}

/// Whether the same request would only be refused again.
pub fn is_final(error: &Error) -> bool {
    matches!(
        error,
        Error::PermissionDenied { .. }
            | Error::Unauthenticated { .. }
            | Error::NotImplemented { .. }
            | Error::NotFound { .. }
    )
}

/// How long a request may take.
struct Allowance {
    first: Duration,
    doublings: AtomicU32,
}

impl Allowance {
    async fn persist<T, F, A>(&self, request: impl Fn() -> F, answers: impl Fn() -> A) -> Result<T>
    where
        F: Future<Output = Result<T, Error>>,
        A: Future<Output = bool>,
    {
        let mut failing_since = None;
        loop {
            let doublings = self.doublings.load(Ordering::Relaxed);
            let limit = self.first * (1 << doublings);
            let error = match timeout(limit, request()).await {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(error)) if is_final(&error) => return Err(error.into()),
                Ok(Err(error)) => error.into(),
                Err(_) if doublings < MOST_DOUBLINGS && answers().await => {
                    self.doublings.fetch_max(doublings + 1, Ordering::Relaxed);
                    failing_since = None;
                    continue;
                }
                Err(_) => anyhow!("the S3 server did not answer within {} s", limit.as_secs()),
            };
            if failing_since.get_or_insert_with(Instant::now).elapsed() >= OUTAGE {
                return Err(error);
            }
            sleep(LONGEST_PAUSE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_slow_link_is_given_the_time_that_it_needs() {
        let allowance =
            Allowance { first: Duration::from_millis(10), doublings: AtomicU32::new(0) };
        let attempts = AtomicU32::new(0);
        let request = || async {
            if attempts.fetch_add(1, Ordering::Relaxed) < 3 {
                std::future::pending::<()>().await;
            }
            Ok(7)
        };
        assert_eq!(allowance.persist(request, || async { true }).await.unwrap(), 7);
        assert_eq!(allowance.doublings.into_inner(), 3);
    }
}
