//! Calls of [functions that go to the lock table](LockFunction).
//!
//! An expression cannot wait. So such a call fails its row, the evaluation makes the call with its other requests,
//! and the row is computed again and finds the answer. Each call is thus made once, in order, and only for the
//! rows that a query reaches.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use parking_lot::Mutex;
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

type Call = (LockFunction, Vec<i64>);

/// One statement's calls.
pub(crate) struct LockCalls {
    pub locks: Box<dyn Locks>,
    /// Whether the row that is being computed has made any. It spares most rows the mutex.
    is_active: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    wanted: Option<Call>,
    answers: Vec<(Call, Value)>,
    /// Those that the present row has used.
    taken: Vec<(Call, Value)>,
}

impl LockCalls {
    pub fn new(locks: Box<dyn Locks>) -> Arc<LockCalls> {
        Arc::new(LockCalls { locks, is_active: AtomicBool::new(false), state: Mutex::default() })
    }

    /// The answer to `call`, if it has been made.
    pub fn answer(&self, call: Call) -> Result<Value> {
        self.is_active.store(true, Relaxed);
        let State { wanted, answers, taken } = &mut *self.state.lock();
        let Some(at) = answers.iter().position(|(made, _)| *made == call) else {
            wanted.get_or_insert(call);
            // Only where nobody will make the call does the client see this.
            return Err(Error::unsupported("an advisory lock in this part of a statement"));
        };
        Ok(taken.push_mut(answers.remove(at)).1.clone())
    }

    /// To be called after each attempt at a row, which says if it `has_ended` in a value or an error. Says whether
    /// it must wait for a call all the same.
    #[inline]
    pub fn must_wait(&self, has_ended: bool) -> bool {
        self.is_active.load(Relaxed) && self.end_row(has_ended)
    }

    #[cold]
    fn end_row(&self, has_ended: bool) -> bool {
        self.is_active.store(false, Relaxed);
        let State { wanted, answers, taken } = &mut *self.state.lock();
        if !has_ended || wanted.is_some() {
            answers.splice(..0, taken.drain(..));
        }
        taken.clear();
        wanted.is_some()
    }

    /// Makes the call that a row is waiting for.
    pub async fn make(&self) -> Result<()> {
        let Some(call) = self.state.lock().wanted.take() else { return Ok(()) };
        let answer = self.locks.call(call.0, &call.1).await?;
        self.state.lock().answers.push((call, answer));
        Ok(())
    }
}
