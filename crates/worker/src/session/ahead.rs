//! Pipelined reads that are started before their turn, so that their waits overlap.
//!
//! Nothing rests on these being the reads that are really asked for. An answer is used only for the
//! same reader, keys and page, and only if it is true at or after the floor that holds when its turn comes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;

use futures::{FutureExt, StreamExt};
use futures::{future::BoxFuture, stream::FuturesUnordered};
use tokio::time::Instant;
use weir_types::{Error, Position, ReaderId, Value};
use weir_views::{Answer, Portion, ReadError, Views};

use super::Session;
use super::read::Wanted;
use crate::access::{KeyList, ViewRead};
use crate::statement::Prepared;

/// How many keys one connection may have started ahead.
const MAX_KEYS_AHEAD: usize = 256;
/// A larger answer is fetched only when its turn comes, so a window's answers are bounded too.
pub(super) const MAX_ANSWER_BYTES: usize = 128 << 10;

/// The reads that have been started, in the order of their turns.
#[derive(Default)]
pub(super) struct ReadsAhead {
    queue: VecDeque<Started>,
    keys: usize,
    /// How many have left the queue, and so the number of its first.
    served: usize,
    /// Those that are waiting, with their numbers. An answer wakes its own read, not the whole window.
    running: FuturesUnordered<BoxFuture<'static, (usize, Result<Answer, ReadError>)>>,
    /// Whether the last to have its turn was shed.
    has_refused: bool,
}

struct Started {
    reader: ReaderId,
    keys: KeyList,
    portion: Portion,
    state: State,
}

impl Started {
    fn is_for(&self, read: &ViewRead, keys: &KeyList, params: &[Value]) -> bool {
        let has_page =
            |paging| read.page.as_ref().is_some_and(|page| page.is_within(paging, params));
        self.reader == read.reader
            && self.keys == *keys
            && self.portion.paging.as_ref().is_none_or(has_page)
    }
}

enum State {
    Waiting,
    Done(Result<Answer, ReadError>),
}

impl State {
    /// Keeps a result, unless it has too many rows of its own. Those that a view holds cost nothing.
    fn done(result: Result<Answer, ReadError>, portion: &Portion) -> State {
        State::Done(result.and_then(|answer| match &answer.rows {
            Ok(rows) if Arc::strong_count(rows) == 1 && !portion.has_room_for(rows) => {
                Err(ReadError::Bulky)
            }
            _ => Ok(answer),
        }))
    }

    fn is_behind(&self, floor: Position) -> bool {
        matches!(self, State::Done(Ok(answer)) if answer.upto < floor)
    }
}

impl Session {
    /// Starts a read that is expected to be run after those already started. Says whether it did;
    /// if not, there is no use in offering the ones behind it.
    pub fn read_ahead(&mut self, statement: &Prepared, params: &[Value]) -> bool {
        let binding = statement.binding.lock();
        let Some(Wanted { read, keys, floor }) = self.wanted(&binding, params) else {
            return false;
        };
        if keys.is_empty() || self.ahead.keys + keys.len() > MAX_KEYS_AHEAD {
            return false;
        }
        self.ahead.keys += keys.len();
        let portion = Portion { paging: read.paging(params), max_bytes: Some(MAX_ANSWER_BYTES) };
        let (ahead, state) = (&mut self.ahead, State::Waiting);
        ahead.queue.push_back(Started { reader: read.reader, keys, portion, state });
        ahead.start(ahead.queue.len() - 1, self.worker.views(), floor);
        true
    }

    /// The error for a read, if it is next and was shed. It costs about what a hit does.
    pub fn try_refuse(&mut self, statement: &Prepared, params: &[Value]) -> Option<Error> {
        matches!(self.ahead.queue.front()?.state, State::Done(Err(ReadError::Shed)))
            .then_some(())?;
        let binding = statement.binding.lock();
        let Wanted { read, keys, .. } = self.wanted(&binding, params)?;
        self.ahead.queue[0].is_for(read, &keys, params).then_some(())?;
        self.uncounted_reads += 1;
        self.ahead.pop()?.err()?.refusal()
    }

    /// How many reads that were started ahead are still to be run.
    pub fn reads_ahead(&self) -> usize {
        self.ahead.queue.len()
    }

    /// Drives those until the next, whose turn came at `since`, is done, or is stopped as any
    /// statement would be. Safe to cancel.
    pub async fn await_next_read(&mut self, since: Instant) -> Result<(), Error> {
        if matches!(self.ahead.queue.front(), Some(Started { state: State::Waiting, .. })) {
            self.guard.deadline = self.settings.current.statement_timeout.map(|t| since + t);
            self.guard.run(self.ahead.wait_for_next().map(Ok)).await?;
            self.worker.traffic().reads.record(since.elapsed());
        }
        Ok(())
    }

    /// Like [`input_arrived`](Self::input_arrived), for input behind reads that have been started.
    /// They go on, since each answer is judged by the floor that holds when its turn comes.
    pub fn input_arrived_early(&mut self) {
        self.horizon = None;
    }
}

impl ReadsAhead {
    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub(super) fn clear(&mut self) {
        self.queue.clear();
        self.keys = 0;
        if !self.running.is_empty() {
            self.running.clear();
        }
    }

    /// A statement has failed. If it was only shed the reads behind it go on: under overload most are,
    /// and each would otherwise have the whole window start again.
    pub(super) fn after_error(&mut self) {
        if !std::mem::take(&mut self.has_refused) {
            self.clear();
        }
    }

    /// The answer to this read, if it is next, has come, and is true somewhere from `floor` to `ceiling`.
    pub(super) fn ready(
        &mut self,
        read: &ViewRead,
        keys: &KeyList,
        params: &[Value],
        (floor, ceiling): (Position, Position),
    ) -> Option<Answer> {
        let next = self.queue.front().filter(|next| next.is_for(read, keys, params))?;
        let fits = |answer: &Answer| answer.upto >= floor && answer.since <= ceiling;
        if !matches!(&next.state, State::Done(Ok(answer)) if fits(answer)) {
            return None;
        }
        self.pop()?.ok()
    }

    /// Waits for the answer to this read, if it is next and its answer is not too large to be kept.
    pub(super) async fn take(
        &mut self,
        views: &Views,
        read: &ViewRead,
        keys: &KeyList,
        params: &[Value],
        floor: Position,
    ) -> Option<Result<Answer, ReadError>> {
        if !self.queue.front().is_some_and(|next| next.is_for(read, keys, params)) {
            self.clear();
            return None;
        }
        self.wait_for_next().await;
        // An earlier read has raised the floor. All that it has overtaken are asked again together.
        if self.queue[0].state.is_behind(floor) {
            for index in 0..self.queue.len() {
                if self.queue[index].state.is_behind(floor) {
                    self.start(index, views, floor);
                }
            }
            self.wait_for_next().await;
        }
        self.pop().filter(|result| !matches!(result, Err(ReadError::Bulky)))
    }

    /// Starts the read at `index` of the queue, which is not running.
    fn start(&mut self, index: usize, views: &Views, floor: Position) {
        let Started { reader, keys, portion, state } = &mut self.queue[index];
        if let [key] = keys.as_slice()
            && let Some(answer) = views.try_read(*reader, key, floor)
        {
            *state = State::done(Ok(answer), portion);
            return;
        }
        *state = State::Waiting;
        let (views, reader, keys, portion) =
            (views.clone(), *reader, keys.to_vec(), portion.clone());
        let number = self.served + index;
        let read = async move { (number, views.read(reader, keys, portion, floor).await) };
        self.running.push(read.boxed());
    }

    /// Drives every read until the next is done.
    async fn wait_for_next(&mut self) {
        std::future::poll_fn(|context| {
            while let Poll::Ready(Some((number, result))) = self.running.poll_next_unpin(context) {
                let read = &mut self.queue[number - self.served];
                read.state = State::done(result, &read.portion);
            }
            match self.queue[0].state {
                State::Done(_) => Poll::Ready(()),
                State::Waiting => Poll::Pending,
            }
        })
        .await;
    }

    /// Takes the next read, which is done.
    fn pop(&mut self) -> Option<Result<Answer, ReadError>> {
        let Started { keys, state, .. } = self.queue.pop_front()?;
        self.keys -= keys.len();
        self.served += 1;
        self.has_refused = matches!(state, State::Done(Err(ReadError::Shed)));
        if let State::Done(answer) = state { Some(answer) } else { None }
    }
}

#[test]
fn a_refusal_leaves_the_reads_behind_it_and_any_other_error_drops_them() {
    let mut ahead = ReadsAhead::default();
    for error in [ReadError::Shed, ReadError::Shed, ReadError::Gone] {
        let (portion, state) = (Portion { paging: None, max_bytes: None }, State::Done(Err(error)));
        ahead.queue.push_back(Started {
            reader: ReaderId(1),
            keys: KeyList::new(),
            portion,
            state,
        });
    }
    ahead.pop();
    ahead.after_error();
    assert_eq!(ahead.queue.len(), 2);
    ahead.after_error();
    assert!(ahead.is_empty());
}
