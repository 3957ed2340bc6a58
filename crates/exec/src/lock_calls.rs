//! The locks that a statement takes while it runs.

use std::sync::OnceLock;

use async_trait::async_trait;
use parking_lot::Mutex;
use weir_expr::LockFunction;
use weir_plan::KeyLock;
use weir_types::{Error, Result, SqlState, Value};

/// A query that has made more calls than this cannot be run again.
const MAX_RECORDED_CALLS: usize = 1024;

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

/// A statement's [`Locks`]. A query may be run again for lack of memory, but a call cannot be taken back. So the next
/// run gets the same answers, and makes only the calls that come after those.
pub(crate) struct RecordedLocks {
    pub locks: Box<dyn Locks>,
    tape: Mutex<Tape>,
}

#[derive(Default)]
struct Tape {
    /// The first calls, with their answers.
    answers: Vec<(Call, Value)>,
    /// How many have been begun in all, and how many of those the present run has come to.
    made: usize,
    passed: usize,
}

impl RecordedLocks {
    pub fn new(locks: Box<dyn Locks>) -> RecordedLocks {
        RecordedLocks { locks, tape: Mutex::default() }
    }

    /// Begins a run of a query. `start` has the number of calls that came before its first.
    pub fn begin_run(&self, start: &OnceLock<usize>) {
        let tape = &mut *self.tape.lock();
        tape.passed = *start.get_or_init(|| tape.made);
    }

    /// Fails if the present run has yet to come to some call of an earlier one. Its client would not learn of that lock.
    pub fn check_all_repeated(&self) -> Result<()> {
        let tape = self.tape.lock();
        if tape.passed < tape.made { Err(unrepeatable()) } else { Ok(()) }
    }

    pub async fn call(&self, call: &Call) -> Result<Value> {
        let number = {
            let tape = &mut *self.tape.lock();
            let number = tape.passed;
            tape.passed += 1;
            if number < tape.made {
                let answer = tape.answers.get(number).filter(|(earlier, _)| earlier == call);
                return answer.map(|(_, value)| value.clone()).ok_or_else(unrepeatable);
            }
            tape.made += 1;
            number
        };
        let value = self.locks.call(call.0, &call.1).await?;
        let answers = &mut self.tape.lock().answers;
        if answers.len() == number && number < MAX_RECORDED_CALLS {
            answers.push((call.clone(), value.clone()));
        }
        Ok(value)
    }
}

fn unrepeatable() -> Error {
    let message =
        "the statement was short of memory, and cannot repeat its calls of advisory locks";
    Error::new(SqlState::OUT_OF_MEMORY, message)
}
