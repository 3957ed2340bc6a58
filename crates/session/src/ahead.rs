//! Reads that are under way: one that has had to wait, and those behind it in a pipeline, which are started before
//! their turn so that their waits overlap.
//!
//! Nothing rests on these being the reads that are really asked for. An answer is used only for the
//! same query and parameters, and only if it is true at or after the floor that holds when its turn comes.
//! So that it seldom is not, each is started with the floor that those before it are expected to leave.
//!
//! A read that is away at its home needs nothing done for it, so only the first in line is waited for, and the replies
//! to the others wake nobody. They are looked at now and then, in case their homes have failed them.

use std::collections::VecDeque;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::{AbortHandle, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use smallvec::SmallVec;
use tokio::time::{Instant, Sleep, sleep, timeout, timeout_at};
use weir_net::{Stage, Timing};
use weir_txn::statement::Prepared;
use weir_types::{Error, Lease, Position, Value};
use weir_views::{Answer, ReadError, ViewQuery, Views, Wait};

use super::{Company, Session};
use crate::settings::Consistency;

/// How many reads one connection may have started ahead, and how large the parameters of each may be.
const MAX_READS_AHEAD: usize = 256;
const MAX_PARAMS_BYTES: usize = 4 << 10;
/// A larger answer is fetched only when its turn comes, so a window's answers are bounded too.
const MAX_ANSWER_BYTES: usize = 128 << 10;
/// About what a read takes while it waits, apart from its parameters.
const READ_BYTES: usize = 1 << 10;
/// Reads are given up behind one that has waited this long. They may be as slow, and each holds one of its
/// view's places for fills, all of which a single connection could otherwise keep for ever.
const MAX_HOLDUP: Duration = Duration::from_secs(3);

type Begun = Result<Result<Answer, ReadError>, Wait>;

/// The reads that have been started, in the order of their turns.
#[derive(Default)]
pub(super) struct ReadsAhead {
    queue: VecDeque<Started>,
    /// How many have left the queue, and so the number of its first.
    served: usize,
    /// Those that are waiting, with their numbers. An answer wakes its own read, not the whole window.
    running: FuturesUnordered<BoxFuture<'static, (usize, State)>>,
    /// The latest position at which any of them is expected to be read.
    expected: Position,
    /// Whether the last to have its turn was shed.
    has_refused: bool,
    /// For the reads and their answers, from when the first is started.
    lease: Option<Lease>,
    /// When those that are away are next looked at, if it has had any.
    roll_call: Option<Pin<Box<Sleep>>>,
    /// Whether one has met with trouble since the last time. The others may share it.
    has_trouble: bool,
    /// Whether any has ever been started behind another. If so, more are likely to follow the first in line.
    has_pipelined: bool,
}

struct Started {
    query: Arc<ViewQuery>,
    params: SmallVec<[Value; 2]>,
    /// Whether it is a transaction of its own.
    is_alone: bool,
    state: State,
    /// What it has of the lease.
    bytes: usize,
    _behind: Timing,
}

impl Started {
    fn is_for(&self, query: &Arc<ViewQuery>, params: &[Value]) -> bool {
        (Arc::ptr_eq(&self.query, query) || self.query.program.has_answers_of(&query.program))
            && *self.params == *params
    }
}

enum State {
    /// At its home, with the floor that it was sent with.
    Away(Wait, Position),
    Waiting(AbortHandle),
    Done(Result<Answer, ReadError>),
    /// It was given up, or there was no room to keep its answer. It is to be asked for again in its turn.
    Dropped,
}

impl State {
    fn answer_bytes(&self) -> usize {
        match self {
            State::Done(Ok(Answer { rows: Ok(rows), .. })) => rows.heap_size(),
            _ => 0,
        }
    }

    fn is_waiting(&self) -> bool {
        matches!(self, State::Away(..) | State::Waiting(_))
    }

    fn is_behind(&self, floor: Position) -> bool {
        matches!(self, State::Done(Ok(answer)) if answer.upto < floor)
    }
}

impl Session {
    /// Starts a read that is expected to be run after those already started, [alone](Self::is_alone) or not.
    /// Says whether it did; if not, there is no use in offering the ones behind it.
    pub fn read_ahead(&mut self, statement: &Prepared, params: &[Value], is_alone: bool) -> bool {
        let binding = self.binding_at_hand(statement);
        let wanted = binding.whole().and_then(|binding| self.wanted(binding.form(is_alone)));
        let Some((query, floor)) = wanted else { return false };
        let has_room = self.enqueue(query, params, is_alone);
        if has_room {
            self.ahead.has_pipelined = true;
            let may_go_back = is_alone && self.settings.current.consistency == Consistency::Bounded;
            let floor = if may_go_back { floor } else { floor.max(self.ahead.expected) };
            self.ahead.start(self.ahead.queue.len() - 1, self.worker.views(), floor);
        }
        has_room
    }

    /// Gives a read the last place, if there is room.
    fn enqueue(&mut self, query: &Arc<ViewQuery>, params: &[Value], is_alone: bool) -> bool {
        let ahead = &mut self.ahead;
        let params_bytes = params.iter().map(Value::heap_size).sum::<usize>();
        let lease = ahead.lease.get_or_insert_with(|| self.worker.shares().reads_ahead.lease());
        if ahead.queue.len() == MAX_READS_AHEAD
            || params_bytes > MAX_PARAMS_BYTES
            || lease.grow(READ_BYTES + params_bytes).is_err()
        {
            return false;
        }
        if ahead.queue.is_empty() {
            ahead.expected = Position(0);
        }
        ahead.queue.push_back(Started {
            query: query.clone(),
            params: params.into(),
            is_alone,
            state: State::Dropped,
            bytes: READ_BYTES + params_bytes,
            _behind: Timing::default(),
        });
        true
    }

    /// The answer to the read whose turn it is, if that takes no waiting, and is true somewhere from `floor` to
    /// `ceiling`. Otherwise the read is left at the head of the queue, if there is room.
    #[inline]
    pub(super) fn answer_now(
        &mut self,
        (query, params): (&Arc<ViewQuery>, &[Value]),
        (floor, ceiling): (Position, Position),
        is_alone: bool,
    ) -> Option<Answer> {
        if !self.ahead.is_empty() {
            return self.ahead.ready(self.worker.views(), (query, params), (floor, ceiling));
        }
        match self.worker.views().begin_read(query, params, floor) {
            Ok(Ok(answer)) if answer.since <= ceiling && answer.rows.is_ok() => Some(answer),
            begun => {
                if self.enqueue(query, params, is_alone) {
                    self.ahead.go_on(0, begun, self.worker.views(), floor);
                }
                None
            }
        }
    }

    /// Whether the next read has been started, and has yet to be answered.
    pub fn is_read_waiting(&self) -> bool {
        self.ahead.queue.front().is_some_and(|next| next.state.is_waiting())
    }

    /// How long finished replies may wait for the reads that are under way. Those end one by one, and would each take a packet.
    pub fn reply_hold(&self) -> Duration {
        self.worker.views().reply_hold()
    }

    /// Begins to time the wait of those replies.
    pub fn begin_hold(&self) -> Timing {
        self.worker.host().waits().begin(Stage::Held)
    }

    /// The error for a read, if it is next and was shed. It costs about what a hit does.
    pub fn try_refuse(
        &mut self,
        statement: &Prepared,
        params: &[Value],
        company: Company,
    ) -> Option<Error> {
        matches!(self.ahead.queue.front()?.state, State::Done(Err(ReadError::Shed)))
            .then_some(())?;
        let binding = statement.binding.lock();
        let (query, _) = self.wanted(binding.whole()?.form(self.is_alone(company)))?;
        self.ahead.queue[0].is_for(query, params).then_some(())?;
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
        if self.is_read_waiting() {
            self.guard.deadline = self.settings.current.statement_timeout.map(|t| since + t);
            let outcome =
                self.guard.run(self.ahead.wait_for_next(self.worker.views()).map(Ok)).await;
            self.waited += since.elapsed();
            outcome?;
            self.worker.host().waits().note(Stage::Next, || since.elapsed());
        }
        Ok(())
    }

    /// Likewise for a read that has proved slow. Those behind it are given up if it takes much longer.
    pub async fn await_slow_read(&mut self, since: Instant) -> Result<(), Error> {
        if let Ok(result) = timeout_at(since + MAX_HOLDUP, self.await_next_read(since)).await {
            return result;
        }
        self.ahead.give_up_all_but_next();
        self.await_next_read(since).await
    }

    /// Awaits the sending of replies, and gives up the reads that were started ahead if the client is slow to take them.
    /// The stores are then asked to keep a snapshot for the batch.
    pub async fn await_client<T>(&mut self, sending: impl Future<Output = T>) -> T {
        let mut sending = pin!(sending);
        if !self.ahead.is_empty() || self.batch.is_some() {
            if let Ok(sent) = timeout(MAX_HOLDUP, &mut sending).await {
                return sent;
            }
            self.ahead.clear();
            self.fix_batch_snapshot();
        }
        sending.await
    }

    /// Like [`input_arrived`](Self::input_arrived), for input behind reads that have been started.
    /// They go on, since each answer is judged by the floor that holds when its turn comes.
    pub fn input_arrived_early(&mut self) {
        self.count_reads();
        self.proofs.end_turn();
    }
}

impl ReadsAhead {
    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub(super) fn clear(&mut self) {
        self.queue.clear();
        (self.lease, self.roll_call) = (None, None);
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
    fn ready(
        &mut self,
        views: &Views,
        (query, params): (&Arc<ViewQuery>, &[Value]),
        (floor, ceiling): (Position, Position),
    ) -> Option<Answer> {
        let next = self.queue.front_mut().filter(|next| next.is_for(query, params))?;
        // The schema has changed since it was started, but not its plan.
        if !Arc::ptr_eq(&next.query, query) {
            next.query = query.clone();
            if let State::Done(Err(ReadError::Outdated)) = next.state {
                self.start(0, views, floor);
            }
        }
        self.look_for(0, views, &mut Context::from_waker(Waker::noop()));
        self.keep_up_with(floor, views);
        let fits = |answer: &Answer| answer.rows.is_ok() && answer.since <= ceiling;
        if !matches!(&self.queue[0].state, State::Done(Ok(answer)) if fits(answer)) {
            return None;
        }
        self.pop()?.ok()
    }

    /// Asks again for the next read, if an earlier one has raised the floor past its answer. That is mostly a hit.
    /// If it must wait, all that have been overtaken do so together.
    fn keep_up_with(&mut self, floor: Position, views: &Views) {
        if !self.queue[0].state.is_behind(floor) {
            return;
        }
        for index in 0..self.queue.len() {
            self.look_for(index, views, &mut Context::from_waker(Waker::noop()));
            if self.queue[index].state.is_behind(floor) {
                views.note_overtaken();
                self.start(index, views, floor);
            }
            if !self.queue[0].state.is_waiting() {
                return;
            }
        }
    }

    /// Waits for the answer to this read, if it is next and its answer is not too large to be kept.
    pub(super) async fn take(
        &mut self,
        views: &Views,
        query: &Arc<ViewQuery>,
        params: &[Value],
        floor: Position,
    ) -> Option<Result<Answer, ReadError>> {
        if !self.queue.front().is_some_and(|next| next.is_for(query, params)) {
            self.clear();
            return None;
        }
        self.wait_for_next(views).await;
        self.keep_up_with(floor, views);
        self.wait_for_next(views).await;
        self.pop()
    }

    /// Starts the read at `index` of the queue, which is not running.
    fn start(&mut self, index: usize, views: &Views, floor: Position) {
        let Started { query, params, .. } = &self.queue[index];
        let begin = if index == 0 { Views::begin_read } else { Views::begin_read_ahead };
        self.go_on(index, begin(views, query, params, floor), views, floor);
    }

    /// Keeps the answer of the read at `index`, which has `begun`, or has it wait.
    fn go_on(&mut self, index: usize, begun: Begun, views: &Views, floor: Position) {
        let mut wait = match begun {
            Ok(outcome) => {
                self.expected = outcome.iter().fold(self.expected, |at, it| at.max(it.since));
                self.queue[index]._behind = views.waits().begin(Stage::Behind);
                return self.finish(index, State::Done(outcome));
            }
            Err(wait) => wait,
        };
        // The reads of a batch share a position, which must suit those that hit here too.
        if self.has_pipelined && self.queue[index].is_alone {
            views.set_back(&mut wait, floor);
        }
        self.expected = self.expected.max(wait.position());
        let Started { query, params, state, is_alone, .. } = &mut self.queue[index];
        // An answer from a home that is behind might share no position with the rest of its batch.
        let floor = if *is_alone { floor } else { wait.position() };
        let wait = views.send_off(query, params, floor, wait);
        if !wait.is_away() {
            return self.drive(index, wait, views, floor);
        }
        *state = State::Away(wait, floor);
        self.roll_call.get_or_insert_with(|| Box::pin(sleep(views.hedge_delay())));
    }

    /// Takes the answer of the read at `index`, if that was away and has one. It is driven if it has met with trouble.
    fn look_for(&mut self, index: usize, views: &Views, context: &mut Context) {
        let Started { query, params, state, .. } = &mut self.queue[index];
        let State::Away(wait, _) = state else { return };
        let Poll::Ready(answer) = views.poll_away(query, params, wait, context) else { return };
        match (answer, std::mem::replace(state, State::Dropped)) {
            (None, State::Away(wait, floor)) => {
                self.has_trouble = true;
                self.drive(index, wait, views, floor);
            }
            (answer, _) => {
                self.finish(index, answer.map_or(State::Dropped, |it| State::Done(Ok(it))))
            }
        }
    }

    /// Has the read at `index` go on beside the others, whenever the next is waited for.
    fn drive(&mut self, index: usize, wait: Wait, views: &Views, floor: Position) {
        let Started { query, params, state, .. } = &mut self.queue[index];
        let (views, query, params, number) =
            (views.clone(), query.clone(), params.clone(), self.served + index);
        let (read, handle) =
            abortable(async move { views.finish_read(&query, &params, floor, wait).await });
        *state = State::Waiting(handle);
        self.running
            .push(read.map(move |read| (number, read.map_or(State::Dropped, State::Done))).boxed());
    }

    /// Keeps what has come of the read at `index`, if there is room.
    fn finish(&mut self, index: usize, state: State) {
        let (started, bytes) = (&mut self.queue[index], state.answer_bytes());
        let lease = self.lease.as_mut().expect("a read has been started");
        if bytes <= MAX_ANSWER_BYTES && lease.grow(bytes).is_ok() {
            (started.state, started.bytes) = (state, started.bytes + bytes);
        } else {
            started.state = State::Dropped;
        }
    }

    fn give_up_all_but_next(&mut self) {
        for Started { state, .. } in self.queue.iter_mut().skip(1) {
            match state {
                State::Away(..) => *state = State::Dropped,
                State::Waiting(handle) => handle.abort(),
                State::Done(_) | State::Dropped => {}
            }
        }
    }

    /// Drives every read until the next is done.
    async fn wait_for_next(&mut self, views: &Views) {
        std::future::poll_fn(|context| {
            self.look_for(0, views, context);
            if self.queue[0].state.is_waiting()
                && (self.has_trouble || self.is_roll_call_due(context))
            {
                self.call_roll(views, context);
            }
            while let Poll::Ready(Some((number, state))) = self.running.poll_next_unpin(context) {
                self.finish(number - self.served, state);
            }
            if self.queue[0].state.is_waiting() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
    }

    fn is_roll_call_due(&mut self, context: &mut Context) -> bool {
        self.roll_call.as_mut().is_some_and(|timer| timer.poll_unpin(context).is_ready())
    }

    /// Looks at the reads that are away behind the next.
    fn call_roll(&mut self, views: &Views, context: &mut Context) {
        for index in 1..self.queue.len() {
            self.look_for(index, views, &mut Context::from_waker(Waker::noop()));
        }
        self.has_trouble = false;
        let is_any_away = self.queue.iter().skip(1).any(|it| matches!(it.state, State::Away(..)));
        self.roll_call = is_any_away.then(|| Box::pin(sleep(views.hedge_delay())));
        self.is_roll_call_due(context);
    }

    /// Takes the next read, which is done.
    fn pop(&mut self) -> Option<Result<Answer, ReadError>> {
        let Started { state, bytes, .. } = self.queue.pop_front()?;
        if let Some(lease) = &mut self.lease {
            lease.resize(lease.used() - bytes).expect("a lease can shrink");
        }
        self.served += 1;
        self.has_refused = matches!(state, State::Done(Err(ReadError::Shed)));
        if let State::Done(answer) = state { Some(answer) } else { None }
    }
}

#[cfg(test)]
fn any_query() -> Arc<ViewQuery> {
    use weir_txn::testing::NoSettings;

    let mut catalog = weir_plan::Catalog::default();
    let bound = |sql: &str, catalog: &weir_plan::Catalog| {
        weir_sql::bind(&weir_sql::parse(sql).unwrap()[0], catalog, &[], &NoSettings)
            .unwrap()
            .statement
    };
    if let weir_sql::Statement::Ddl(ddl) = bound("CREATE MATERIALIZED VIEW v AS SELECT 1", &catalog)
    {
        catalog = ddl.apply(&catalog, 0, weir_exec::advise).unwrap().catalog;
    }
    let weir_sql::Statement::Query { query, .. } = bound("TABLE v", &catalog) else {
        unreachable!()
    };
    Arc::new(ViewQuery::of(&query, &Arc::new(catalog)).unwrap())
}

#[test]
fn a_refusal_leaves_the_reads_behind_it_and_any_other_error_drops_them() {
    let (mut ahead, query) = (ReadsAhead::default(), any_query());
    for error in [ReadError::Shed, ReadError::Shed, ReadError::Outdated] {
        let state = State::Done(Err(error));
        ahead.queue.push_back(Started {
            query: query.clone(),
            params: SmallVec::new(),
            is_alone: true,
            state,
            bytes: 0,
            _behind: Timing::default(),
        });
    }
    ahead.pop();
    ahead.after_error();
    assert_eq!(ahead.queue.len(), 2);
    ahead.after_error();
    assert!(ahead.is_empty());
}

#[test]
fn answers_are_kept_only_while_there_is_room_which_each_gives_back_in_its_turn() {
    const ANSWERS: usize = 16;
    let budget = weir_types::Budget::new(4 * MAX_ANSWER_BYTES);
    let mut ahead = ReadsAhead { lease: Some(budget.lease()), ..ReadsAhead::default() };
    for index in 0..ANSWERS {
        let (query, params) = (any_query(), SmallVec::new());
        ahead.queue.push_back(Started {
            query,
            params,
            is_alone: true,
            state: State::Dropped,
            bytes: 0,
            _behind: Timing::default(),
        });
        let mut rows = weir_types::Packer::with_capacity(0);
        rows.push(&[0; MAX_ANSWER_BYTES / 2]);
        let answer = Answer { rows: Ok(rows.finish()), since: Position(1), upto: Position(1) };
        ahead.finish(index, State::Done(Ok(answer)));
    }
    let kept = (0..ANSWERS).filter_map(|_| ahead.pop()).count();
    assert!((1..=9).contains(&kept), "{kept}");
    assert_eq!(ahead.lease.as_ref().map(Lease::used), Some(0));
}
