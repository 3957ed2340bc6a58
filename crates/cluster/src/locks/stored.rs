//! The strong locks as they are encoded.

use serde::{Deserialize, Serialize};

use super::LockRequest;

#[derive(Serialize, Deserialize)]
pub struct StrongLocks(Vec<LockRequest>);

impl From<StrongLocks> for super::StrongLocks {
    fn from(StrongLocks(requests): StrongLocks) -> Self {
        Self { requests: requests.into_iter().map(Into::into).collect(), ..Self::default() }
    }
}

impl From<super::StrongLocks> for StrongLocks {
    fn from(locks: super::StrongLocks) -> Self {
        StrongLocks(locks.requests.iter().map(|it| LockRequest::clone(it)).collect())
    }
}
