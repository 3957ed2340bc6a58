//! Pipelined reads that are started before their turn, so that their waits overlap.
//!
//! Nothing rests on these being the reads that are really asked for. An answer is used only for the
//! same reader, keys and page, and only if it is true at or after the floor that holds when its turn comes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt;
use futures::future::BoxFuture;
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
const MAX_ANSWER_BYTES: usize = 128 << 10;

/// The reads that have been started, in the order of their turns.
#[derive(Default)]
pub(super) struct ReadsAhead {
    queue: VecDeque<Started>,
    keys: usize,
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
    Waiting(BoxFuture<'static, Result<Answer, ReadError>>),
    Done(Result<Answer, ReadError>),
}

impl State {
    fn start(
        views: &Views,
        reader: ReaderId,
        keys: &KeyList,
        portion: &Portion,
        floor: Position,
    ) -> State {
        if let [key] = keys.as_slice()
            && let Some(answer) = views.try_read(reader, key, floor)
        {
            return State::done(Ok(answer), portion);
        }
        let (views, keys, portion) = (views.clone(), keys.to_vec(), portion.clone());
        State::Waiting(async move { views.read(reader, keys, portion, floor).await }.boxed())
    }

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
        let state = State::start(self.worker.views(), read.reader, &keys, &portion, floor);
        self.ahead.queue.push_back(Started { reader: read.reader, keys, portion, state });
        true
    }

    /// How many reads that were started ahead are still to be run.
    pub fn reads_ahead(&self) -> usize {
        self.ahead.queue.len()
    }

    /// Drives those until the next, whose turn came at `since`, is done, or is stopped as any
    /// statement would be. Safe to cancel.
    pub async fn await_next_read(&mut self, since: Instant) -> Result<(), Error> {
        if matches!(self.ahead.queue.front(), Some(Started { state: State::Waiting(_), .. })) {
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
    }

    /// The answer to this read, if it is next and has come.
    pub(super) fn ready(
        &mut self,
        read: &ViewRead,
        keys: &KeyList,
        params: &[Value],
        floor: Position,
    ) -> Option<Answer> {
        let next = self.queue.front().filter(|next| next.is_for(read, keys, params))?;
        if !matches!(&next.state, State::Done(Ok(answer)) if answer.upto >= floor) {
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
            for read in self.queue.iter_mut().filter(|read| read.state.is_behind(floor)) {
                read.state = State::start(views, read.reader, &read.keys, &read.portion, floor);
            }
            self.wait_for_next().await;
        }
        self.pop().filter(|result| !matches!(result, Err(ReadError::Bulky)))
    }

    /// Drives every read until the next is done.
    async fn wait_for_next(&mut self) {
        std::future::poll_fn(|context| {
            for read in &mut self.queue {
                if let State::Waiting(answer) = &mut read.state
                    && let Poll::Ready(answer) = answer.poll_unpin(context)
                {
                    read.state = State::done(answer, &read.portion);
                }
            }
            if matches!(self.queue[0].state, State::Done(_)) {
                Poll::Ready(())
            } else {
                Poll::Pending
            }
        })
        .await;
    }

    fn pop(&mut self) -> Option<Result<Answer, ReadError>> {
        let Started { keys, state, .. } = self.queue.pop_front()?;
        self.keys -= keys.len();
        if let State::Done(answer) = state { Some(answer) } else { None }
    }
}
