//! The locks that a statement takes while it runs.

use async_trait::async_trait;
use weir_expr::LockFunction;
use weir_plan::KeyLock;
use weir_types::{Error, Result, Value};

/// The locks that a statement must have answers about while it runs.
#[async_trait]
pub trait Locks: Send + Sync {
    /// Carries out a function.
    async fn call(&self, function: LockFunction, arguments: &[i64]) -> Result<Value>;

    /// Locks the first `count` candidates that nobody has locked or changed, and gives their numbers. Each has
    /// `width` of `candidates`.
    async fn pick(&self, candidates: &[KeyLock], width: usize, count: usize) -> Result<Vec<usize>>;
}

/// The error of a statement that needs [`Locks`], and was run without.
pub fn needs_locks() -> Error {
    Error::unsupported("taking a lock in this place")
}

/// An advisory lock's function, with its arguments.
pub(crate) type Call = (LockFunction, Vec<i64>);
