//! Calls that must wait: of [functions that go to the lock table](LockFunction), of [subplans](crate::subplans), and of
//! a `nextval` that only some rows reach.
//!
//! An expression cannot wait. So such a call fails its row, the evaluation makes the call with its other requests,
//! and the row is computed again and finds the answer. Each call is thus made once, in order, and only for the
//! rows that a query reaches.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use weir_types::{Error, Lease, Result, SequenceId, Value};

use crate::effects::{Drawn, Interrupted};
use crate::scope::Scope;

pub(crate) enum Call {
    Lock(crate::lock_calls::Call),
    Subplan(usize, Vec<Value>),
    /// For a draw that is not in stock. Its answer is that it is.
    Draw(SequenceId),
}

impl Call {
    fn repeats(&self, other: &Call) -> bool {
        match (self, other) {
            (Call::Lock(a), Call::Lock(b)) => a == b,
            (Call::Subplan(a, _), Call::Subplan(b, _)) => a == b,
            _ => false,
        }
    }
}

struct Answer {
    call: Call,
    value: Value,
    /// How a subplan has left the sequences.
    drawn: Option<Drawn>,
    _memory: Option<Lease>,
}

/// The calls of one plan, or of one row of an upsert.
#[derive(Default)]
pub(crate) struct Calls {
    /// Whether the row that is being computed has made any. It spares most rows the mutex.
    is_active: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    wanted: Option<Call>,
    interrupted: Option<Interrupted>,
    answers: Vec<Answer>,
    /// Those that the present row has used.
    taken: Vec<Answer>,
}

/// Only where nobody will make the call does the client see this.
pub(crate) fn unanswered() -> Error {
    Error::unsupported(
        "nextval, an advisory lock or a volatile subquery in this part of a statement",
    )
}

impl Calls {
    /// Has the row that is waiting ask for its call again.
    pub fn withdraw(&self) {
        self.state.lock().wanted = None;
    }

    /// Forgets what an earlier run of the plan has left, if that was cut short.
    pub fn clear(&self) {
        *self.state.lock() = State::default();
    }

    /// Whether the present row has come to a call that is yet to be made. `AND` and `OR` go on after that.
    pub fn is_waiting(&self) -> bool {
        self.is_active.load(Relaxed) && self.state.lock().wanted.is_some()
    }

    /// To be called after each attempt at a row, which says if it `has_ended` in a value or an error. Says whether
    /// it must wait for a call all the same.
    #[inline]
    fn must_wait(&self, has_ended: bool) -> bool {
        self.is_active.load(Relaxed) && self.end_row(has_ended)
    }

    #[cold]
    fn end_row(&self, has_ended: bool) -> bool {
        self.is_active.store(false, Relaxed);
        let State { wanted, answers, taken, .. } = &mut *self.state.lock();
        if !has_ended || wanted.is_some() {
            answers.splice(..0, taken.drain(..));
        }
        taken.clear();
        wanted.is_some()
    }
}

impl Scope {
    /// The same, for one who will make the calls that its rows wait for.
    pub fn with_own_calls(self) -> Scope {
        Scope { calls: Some(Default::default()), ..self }
    }

    /// The answer to `call`, if it has been made.
    pub fn answer(&self, call: Call) -> Result<Value> {
        let calls = self.calls.as_ref().ok_or_else(unanswered)?;
        calls.is_active.store(true, Relaxed);
        let State { wanted, answers, taken, .. } = &mut *calls.state.lock();
        if matches!(call, Call::Subplan(..))
            && let Some(earlier) = taken.iter().find(|it| call.repeats(&it.call))
        {
            return Ok(earlier.value.clone());
        }
        let Some(at) = answers.iter().position(|it| call.repeats(&it.call)) else {
            wanted.get_or_insert(call);
            return Err(unanswered());
        };
        let answer = taken.push_mut(answers.remove(at));
        answer.drawn.iter().for_each(|drawn| self.follow_subplan(drawn));
        Ok(answer.value.clone())
    }

    /// Makes one `attempt` at a row. Gives nothing if that does, or if the row must wait for a call, and then says
    /// which. Either way the next attempt takes the same draws and answers again.
    #[inline]
    pub fn attempt_row<T>(&self, attempt: impl FnOnce() -> Option<T>) -> (Option<T>, bool) {
        self.shared.keep_taken();
        let outcome = attempt();
        let must_wait = self.calls.as_ref().is_some_and(|it| it.must_wait(outcome.is_some()));
        if must_wait || outcome.is_none() {
            let interrupted = self.undo_row();
            if let Some(calls) = &self.calls {
                calls.state.lock().interrupted = interrupted;
            }
        }
        (outcome.filter(|_| !must_wait), must_wait)
    }

    /// Makes the call that a row is waiting for.
    pub async fn make_call(&self) -> Result<()> {
        let Some(calls) = &self.calls else { return Ok(()) };
        let Some(call) = calls.state.lock().wanted.take() else { return Ok(()) };
        let (value, drawn, _memory) = match &call {
            Call::Draw(id) => return self.stock_up(*id, self.in_stock(*id) + 1).await,
            Call::Lock(call) => {
                let locks = self.locks.as_ref().ok_or_else(crate::needs_locks)?;
                (locks.call(call).await?, None, None)
            }
            Call::Subplan(number, arguments) => {
                let row = calls.state.lock().interrupted.take().ok_or_else(unanswered)?;
                let (value, drawn) =
                    self.within_row(row, self.run_subplan(*number, arguments)).await?;
                let memory = self.shared.budget.charge(value.heap_size())?;
                (value, Some(drawn), Some(memory))
            }
        };
        calls.state.lock().answers.push(Answer { call, value, drawn, _memory });
        Ok(())
    }

    /// Runs `work`, which evaluates expressions for one row, with all the calls that those come to.
    pub async fn compute_row<T>(&self, work: impl Fn() -> Result<T>) -> Result<T> {
        loop {
            let attempt = || match self
                .attempt_row(|| Some(work()).filter(|_| weir_types::fuel::spend(0).is_ok()))
            {
                (None, false) => weir_types::fuel::spend(0).map(|()| None),
                (outcome, _) => outcome.transpose(),
            };
            if let (Some(value), _) = self.shared.compute(attempt).await? {
                return Ok(value);
            }
            self.make_call().await?;
        }
    }
}
