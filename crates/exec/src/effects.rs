//! Random numbers and sequence values.
//!
//! An expression cannot wait, but a sequence may have to ask the log. So whoever is about to
//! evaluate expressions over some rows first stocks the values that they will draw. One that only some rows reach is
//! asked for [when it is](crate::calls), so that the sequence does not skip.
//!
//! A row that proves too costly is evaluated again, on the blocking pool. What it took the first time is put back, and it
//! takes the same again. Otherwise a sequence would skip, and chance would favour the cheap outcomes.
//! A batch whose client has seen some of its replies also takes the same again, from a [`Recording`].
//! So does an autocommit `INSERT` that is run again, or its ids would have gaps that its client has done nothing to cause.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use weir_expr::{Context, Effects, Expr, LockFunction};
use weir_plan::{Restart, Sequence, SequenceState};
use weir_types::{Error, Result, SequenceId, SqlState, Value, fuel};

use crate::calls::{Call, unanswered};
use crate::limits::MAX_RECORDED_DRAWS;
use crate::scope::{Scope, Shared};

/// A value of a sequence, or `None` if it had run out.
type Draw = Option<i64>;

/// Draws that are reserved but not yet used.
#[derive(Default)]
pub(crate) struct Stock {
    pub draws: BTreeMap<SequenceId, VecDeque<Draw>>,
    /// The state of each sequence that the transaction itself has created or restarted, and then used.
    pub private: BTreeMap<(SequenceId, Option<Restart>), SequenceState>,
    /// Sequences that were dropped after a statement that draws from them was bound.
    dropped: BTreeMap<SequenceId, Arc<Sequence>>,
    /// Random numbers that were put back, the next one last.
    randoms: Vec<u64>,
    /// What has been taken since the last [attempt](Shared::attempt) began.
    taken: Vec<Taken>,
}

/// How a row that waits for a subplan had left the sequences by then, and which draws it has put back.
pub(crate) struct Interrupted(Drawn, Vec<SequenceId>);

/// What draws change, besides the stock: the session's last values, and the transaction's own sequences.
pub(crate) struct Drawn(SavedValues, BTreeMap<(SequenceId, Option<Restart>), SequenceState>);

enum Taken {
    Random(u64),
    /// The draws of a subplan, with how this session's sequences were before them.
    Subplan(LastValues, Box<Drawn>),
    Draw {
        id: SequenceId,
        value: i64,
        /// If the sequence is the transaction's own, what it was before.
        private: Option<(Option<Restart>, SequenceState)>,
        session: LastValues,
        /// That session's `currval` of the sequence, and the sequence of its `lastval`.
        before: (Option<i64>, Option<SequenceId>),
    },
}

/// What one session has last drawn from each sequence. Clones share it, and no rollback undoes it.
#[derive(Clone, Default)]
pub struct LastValues(Arc<Mutex<Latest>>);

/// A copy of [`LastValues`], from which a statement that is run again starts.
#[derive(Clone, Default)]
pub struct SavedValues(Latest);

impl PartialEq for SavedValues {
    fn eq(&self, other: &Self) -> bool {
        self.0.values == other.0.values
    }
}

#[derive(Clone, Default)]
struct Latest {
    values: BTreeMap<SequenceId, i64>,
    sequence: Option<SequenceId>,
    tape: Weak<Mutex<Tape>>,
}

/// A session's values when a transaction began, and what it has drawn since. It must be dropped
/// once that transaction may have committed, or a draw could be used twice.
pub struct Recording {
    start: SavedValues,
    tape: Arc<Mutex<Tape>>,
}

/// The first draws from each sequence, and the first random numbers, which are under `None`.
#[derive(Default)]
struct Tape {
    /// Each with how many of them the present run has had.
    tracks: BTreeMap<Option<SequenceId>, (Vec<Draw>, usize)>,
    length: usize,
    /// If it is of one autocommit statement, how often sequences had been restarted when that last ran.
    restarts: Option<u64>,
}

impl Tape {
    /// Up to `count` of the draws that only an earlier run has had.
    fn replay(&mut self, source: Option<SequenceId>, count: usize) -> &[Draw] {
        let Some((draws, had)) = self.tracks.get_mut(&source) else { return &[] };
        let start = std::mem::replace(had, draws.len().min(*had + count));
        &draws[start..*had]
    }

    fn record(&mut self, source: Option<SequenceId>, new: &[Draw]) {
        let new = &new[..new.len().min(MAX_RECORDED_DRAWS - self.length)];
        let (draws, had) = self.tracks.entry(source).or_default();
        draws.extend(new);
        (*had, self.length) = (draws.len(), self.length + new.len());
    }
}

impl Recording {
    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        2 * self.tape.lock().length * size_of::<u64>()
    }
}

impl LastValues {
    /// Notes all that is drawn from now on, for as long as the result is kept.
    pub fn record(&self) -> Recording {
        let tape = Arc::default();
        self.0.lock().tape = Arc::downgrade(&tape);
        Recording { start: self.save(), tape }
    }

    /// Likewise for one autocommit statement, each of whose runs must begin with [`start_run`](Self::start_run).
    pub fn record_statement(&self) -> Recording {
        let recording = self.record();
        recording.tape.lock().restarts = Some(0);
        recording
    }

    /// Begins a run of an autocommit statement, whose earlier runs have had no effect. If it is being recorded it gets
    /// their draws again, unless the cluster's count of `restarts` has changed: they might then be given out twice.
    pub fn start_run(&self, saved: &SavedValues, restarts: u64) {
        self.restore(saved);
        self.with_tape(|tape| match tape.restarts {
            Some(known) if known == restarts => {
                tape.tracks.values_mut().for_each(|(_, had)| *had = 0)
            }
            Some(_) => *tape = Tape { restarts: Some(restarts), ..Tape::default() },
            None => {}
        });
    }

    /// Goes back to the start of `recording`, for another run of a transaction that has had no effect.
    /// That is given the same draws and random numbers if it `replays`.
    pub fn rewind(&self, recording: &Recording, replays: bool) {
        self.restore(&recording.start);
        let tape = &mut *recording.tape.lock();
        match replays {
            true => tape.tracks.values_mut().for_each(|(_, had)| *had = 0),
            false => *tape = Tape::default(),
        }
    }

    fn with_tape<T>(&self, work: impl FnOnce(&mut Tape) -> T) -> Option<T> {
        let tape = self.0.lock().tape.upgrade()?;
        Some(work(&mut tape.lock()))
    }

    /// Makes `value` the sequence's `currval`.
    pub fn set(&self, sequence: SequenceId, value: i64) {
        self.0.lock().values.insert(sequence, value);
    }

    /// The values as they are now.
    pub fn save(&self) -> SavedValues {
        SavedValues(self.0.lock().clone())
    }

    /// Forgets the draws of an attempt that was thrown away, which no client has seen.
    pub fn restore(&self, saved: &SavedValues) {
        self.0.lock().clone_from(&saved.0);
    }

    /// Forgets everything.
    pub fn clear(&self) {
        *self.0.lock() = Latest::default();
    }
}

impl Shared {
    /// Runs `work`. If that gives nothing, puts back the random numbers and the draws that it took.
    #[inline]
    pub fn attempt<T>(&self, work: impl FnOnce() -> Option<T>) -> Option<T> {
        self.keep_taken();
        let outcome = work();
        if outcome.is_none() {
            self.stock.lock().put_back();
        }
        outcome
    }

    /// Sees that nothing which has been taken so far is put back.
    #[inline]
    pub fn keep_taken(&self) {
        if self.has_taken.load(Relaxed) {
            self.has_taken.store(false, Relaxed);
            self.stock.lock().taken.clear();
        }
    }
}

impl Stock {
    #[cold]
    pub fn put_back(&mut self) {
        for taken in self.taken.drain(..).rev() {
            match taken {
                Taken::Random(number) => self.randoms.push(number),
                Taken::Subplan(session, before) => {
                    session.restore(&before.0);
                    self.private = before.1;
                }
                Taken::Draw { id, value: drawn, private, session, before: (value, sequence) } => {
                    match private {
                        None => self.draws.entry(id).or_default().push_front(Some(drawn)),
                        Some((restart, state)) => _ = self.private.insert((id, restart), state),
                    }
                    let mut latest = session.0.lock();
                    latest.values.remove(&id);
                    latest.values.extend(value.map(|value| (id, value)));
                    latest.sequence = sequence;
                }
            }
        }
    }
}

impl Scope {
    /// The context for expressions whose parameters have been written in.
    pub fn context(&self) -> Context<'_> {
        Context { effects: Some(self), ..Context::default() }
    }

    /// Lets a statement that was bound to an older catalog draw from its `sequences`, even those that
    /// are gone by now. The log goes on counting the draws of a dropped sequence.
    pub fn keep_sequences(&self, sequences: &[Arc<Sequence>]) {
        let dropped = sequences.iter().filter(|old| self.catalog.sequence(old.id).is_none());
        self.shared.stock.lock().dropped.extend(dropped.map(|old| (old.id, old.clone())));
    }

    /// Whether a sequence's draws come from the log, as they do unless the transaction created or restarted it.
    pub fn is_shared(&self, id: SequenceId) -> bool {
        let own = self.catalog.sequence(id);
        self.shared
            .stored
            .sequence(id)
            .is_some_and(|it| own.is_none_or(|own| own.restart == it.restart))
            || self.shared.stock.lock().dropped.contains_key(&id)
    }

    /// The state of each sequence that is not [shared](Self::is_shared).
    pub fn own_sequences(&self) -> Vec<(SequenceId, SequenceState)> {
        if Arc::ptr_eq(&self.catalog, &self.shared.stored) {
            return Vec::new();
        }
        let state = |it: &Sequence| {
            let drawn = self.shared.stock.lock().private.get(&(it.id, it.restart)).copied();
            drawn.unwrap_or(it.first_state())
        };
        let own = self.catalog.sequences().filter(|it| !self.is_shared(it.id));
        own.map(|it| (it.id, state(it))).collect()
    }

    /// Makes sure that `exprs` can be evaluated for this many `rows`, by one who makes no calls.
    pub async fn stock(&self, exprs: &[Expr], rows: usize) -> Result<()> {
        for (id, each) in draws_of(exprs, self, true) {
            self.stock_up(id, each * rows).await?;
        }
        Ok(())
    }

    fn note(&self, stock: &mut Stock, taken: Taken) {
        // A row that makes a call is computed again, even on the blocking pool.
        if fuel::is_attempt() || self.calls.is_some() {
            stock.taken.push(taken);
            self.shared.has_taken.store(true, Relaxed);
        }
    }

    fn drawn(&self) -> Drawn {
        Drawn(self.last_values.save(), self.shared.stock.lock().private.clone())
    }

    /// Has the present row go on from how a subplan has left the sequences. That is put back with its own draws.
    pub fn follow_subplan(&self, drawn: &Drawn) {
        let before = Taken::Subplan(self.last_values.clone(), Box::new(self.drawn()));
        self.note(&mut self.shared.stock.lock(), before);
        self.set_drawn(drawn);
    }

    fn set_drawn(&self, Drawn(last_values, private): &Drawn) {
        self.last_values.restore(last_values);
        self.shared.stock.lock().private.clone_from(private);
    }

    /// Puts back all that the present row has taken.
    #[cold]
    pub fn undo_row(&self) -> Option<Interrupted> {
        let drawn = self.subplans.as_ref().map(|_| self.drawn());
        let stock = &mut *self.shared.stock.lock();
        let stocked = stock.taken.iter().filter_map(|taken| match taken {
            Taken::Draw { id, private: None, .. } => Some(*id),
            _ => None,
        });
        let interrupted = drawn.map(|drawn| Interrupted(drawn, stocked.collect()));
        stock.put_back();
        interrupted
    }

    /// Runs `work` as if a row that was [undone](Self::undo_row) had gone on to it, so that its draws follow that
    /// row's. Gives how it has left the sequences, for the row to [go on from](Self::follow_subplan).
    pub async fn within_row<T>(
        &self,
        Interrupted(reached, sequences): Interrupted,
        work: impl Future<Output = Result<T>>,
    ) -> Result<(T, Drawn)> {
        let start = self.drawn();
        self.set_drawn(&reached);
        let set_aside = |id| Some((id, self.shared.stock.lock().draws.get_mut(&id)?.pop_front()?));
        let own = Vec::from_iter(sequences.into_iter().filter_map(set_aside));
        let outcome = (work.await?, self.drawn());
        self.shared.keep_taken();
        self.set_drawn(&start);
        let draws = &mut self.shared.stock.lock().draws;
        own.into_iter().rev().for_each(|(id, draw)| draws.entry(id).or_default().push_front(draw));
        Ok(outcome)
    }

    /// Gives up the values that earlier statements reserved and did not use. Other sessions may have drawn later ones
    /// since, or set the sequence.
    pub fn drop_spare_draws(&self) {
        self.shared.stock.lock().draws.clear();
    }

    pub fn in_stock(&self, id: SequenceId) -> usize {
        self.shared.stock.lock().draws.get(&id).map_or(0, VecDeque::len)
    }

    /// Makes sure that `count` draws are in stock.
    pub async fn stock_up(&self, id: SequenceId, count: usize) -> Result<()> {
        let wanted = count.saturating_sub(self.in_stock(id));
        if wanted == 0 {
            return Ok(());
        }
        let replayed = self.last_values.with_tape(|tape| tape.replay(Some(id), wanted).to_vec());
        let mut draws = replayed.unwrap_or_default();
        if draws.len() < wanted {
            let mut new = self.shared.snapshot.draw(id, wanted - draws.len()).await?;
            self.last_values.with_tape(|tape| tape.record(Some(id), &new));
            draws.append(&mut new);
        }
        self.shared.stock.lock().draws.entry(id).or_default().extend(draws);
        Ok(())
    }

    fn next_random(&self) -> u64 {
        let new = self.shared.snapshot.random();
        let taped = |tape: &mut Tape| {
            let replayed = tape.replay(None, 1).first().and_then(|it| it.map(i64::cast_unsigned));
            if replayed.is_none() {
                tape.record(None, &[Some(new.cast_signed())]);
            }
            replayed
        };
        self.last_values.with_tape(taped).flatten().unwrap_or(new)
    }
}

/// How often `exprs` may draw, for one row, from each sequence that is older than the transaction. Draws that depend on
/// a condition count only if it is to give the `most`. So do those of a row that may wait for a lock, which must come first.
pub(crate) fn draws_of(exprs: &[Expr], scope: &Scope, most: bool) -> BTreeMap<SequenceId, usize> {
    let mut wanted = BTreeMap::new();
    if !most && exprs.iter().any(|expr| expr.calls_locks() || expr.runs_subplan()) {
        return wanted;
    }
    let mut unvisited =
        Vec::from_iter(exprs.iter().filter(|e| !matches!(e, Expr::Column(_) | Expr::Literal(_))));
    while let Some(expr) = unvisited.pop() {
        match expr {
            Expr::NextValue(id) if scope.is_shared(*id) => *wanted.entry(*id).or_default() += 1,
            Expr::Case { .. } | Expr::Coalesce(_) | Expr::And(_) | Expr::Or(_) if !most => {
                unvisited.extend(expr.children().next());
            }
            _ => unvisited.extend(expr.children()),
        }
    }
    wanted
}

impl Effects for Scope {
    fn random(&self) -> u64 {
        let stock = &mut *self.shared.stock.lock();
        let number = stock.randoms.pop().unwrap_or_else(|| self.next_random());
        self.note(stock, Taken::Random(number));
        number
    }

    fn clock(&self) -> i64 {
        self.shared.snapshot.clock()
    }

    fn next_value(&self, id: SequenceId) -> Result<i64> {
        if self.calls.as_ref().is_some_and(|calls| calls.is_waiting()) {
            return Err(unanswered());
        }
        let is_shared = self.is_shared(id);
        if is_shared && self.in_stock(id) == 0 {
            return self.answer(Call::Draw(id)).and(Err(unanswered()));
        }
        let stock = &mut *self.shared.stock.lock();
        let sequence = self.catalog.sequence(id).or(stock.dropped.get(&id)).ok_or_else(|| {
            Error::new(SqlState::UNDEFINED_TABLE, "the sequence has been dropped")
        })?;
        let (draw, private) = if is_shared {
            // The log goes by the old definition until the transaction commits.
            let differs = |old: &Arc<Sequence>| {
                old.increment != sequence.increment
                    || (old.cycle || sequence.cycle) && !old.steps_like(sequence)
            };
            if self.shared.stored.sequence(id).is_some_and(differs) {
                let what = "nextval in the transaction that changes the increment or the cycle, without RESTART,";
                return Err(Error::unsupported(what));
            }
            let draw = stock.draws.get_mut(&id).and_then(VecDeque::pop_front);
            (draw.ok_or_else(unanswered)?, None)
        } else {
            let state =
                stock.private.entry((id, sequence.restart)).or_insert(sequence.first_state());
            let before = std::mem::replace(state, sequence.advanced(*state, 1));
            (sequence.value(before, 0), Some((sequence.restart, before)))
        };
        let value = draw.filter(|value| (sequence.min..=sequence.max).contains(value));
        let value = value.ok_or_else(|| sequence.exhausted())?;
        let mut latest = self.last_values.0.lock();
        let before = latest.values.insert(id, value);
        if before.is_none() {
            latest.values.retain(|&id, _| self.catalog.sequence(id).is_some());
        }
        let (before, session) = ((before, latest.sequence.replace(id)), self.last_values.clone());
        self.note(stock, Taken::Draw { id, value, private, session, before });
        Ok(value)
    }

    fn call(&self, function: LockFunction, arguments: Vec<i64>) -> Result<Value> {
        self.locks.as_ref().ok_or_else(crate::needs_locks)?;
        self.answer(Call::Lock((function, arguments)))
    }

    fn subplan(&self, number: usize, arguments: &[Value]) -> Result<Value> {
        self.answer(Call::Subplan(number, arguments.to_vec()))
    }

    fn last_value(&self, sequence: Option<SequenceId>) -> Result<i64> {
        let latest = self.last_values.0.lock();
        let last = latest.sequence.filter(|&id| self.catalog.sequence(id).is_some());
        sequence.or(last).and_then(|id| latest.values.get(&id).copied()).ok_or_else(|| {
            let what = match sequence.and_then(|id| self.catalog.sequence(id)) {
                Some(sequence) => format!("currval of sequence \"{}\"", sequence.name),
                None => "lastval".to_owned(),
            };
            Error::new(
                SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                format!("{what} is not yet defined in this session"),
            )
        })
    }
}
