//! The way of a read: one look among the answers, and if that misses, a fill there and then.
//!
//! Most fills find their cells at hand, and end before [`Views::begin_read`] returns. One that has to wait goes on in
//! a task of its own, a *flight*, and other reads of the same answer wait for that. Or the read is [forwarded](crate::home).
//!
//! A session never goes back, so an answer from a late position overtakes the reads that were started behind it, and
//! those must be made again. For a forwarded one that is a round trip. So a read that waits is still filled at the
//! position at which it began, its *ceiling*, while that is within [reach](crate::reach).

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::watch;
use tokio::time::timeout;
use weir_dataflow::ENTRY_BYTES;
use weir_net::{Stage, Waits};
use weir_types::{Position, Value};

use crate::answers::{Name, Verdict};
use crate::forward::{Forward, Route};
use crate::limits::{MAX_FLIGHTS, MAX_LAG, MAX_UNREAD_REFRESH};
use crate::obstacle::{Bounds, Obstacle};
use crate::outcome::{Answer, Outcome, ReadError, refusal};
use crate::parts::{Departure, Views};
use crate::query::ViewQuery;
use crate::scheduler;
use crate::scheduler::{Claim, Turn, Work};

/// What a read that has begun is waiting for. [`Views::finish_read`] goes on from it.
pub struct Wait {
    cause: Cause,
    position: Position,
}

impl Wait {
    /// The position that the read is expected to be answered at, at the latest. Its floor may be raised to that.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Whether the read has been [sent](Views::send_off) to its home, and so needs nothing done for it meanwhile.
    pub fn is_away(&self) -> bool {
        matches!(self.cause, Cause::Away(..))
    }
}

enum Cause {
    Here(Obstacle),
    Home(Route, Claim),
    Away(Box<Forward>, Claim),
}

const NO_CEILING: Position = Position(u64::MAX);

impl Views {
    /// The answer, if it is cached or can be computed without waiting.
    #[inline]
    pub fn begin_read(
        &self,
        query: &Arc<ViewQuery>,
        params: &[Value],
        floor: Position,
    ) -> Result<Outcome, Wait> {
        self.begin(query, params, floor, Claim::Wait)
    }

    /// Likewise, for a read that is behind another of its connection. Only these are lost in a [storm](crate::storm)
    /// of cheap fills, since a client that waits for each answer cannot make one.
    pub fn begin_read_ahead(
        &self,
        query: &Arc<ViewQuery>,
        params: &[Value],
        floor: Position,
    ) -> Result<Outcome, Wait> {
        self.begin(query, params, floor, Claim::Weak)
    }

    #[inline]
    fn begin(
        &self,
        query: &Arc<ViewQuery>,
        params: &[Value],
        floor: Position,
        claim: Claim,
    ) -> Result<Outcome, Wait> {
        let bounds = (floor, NO_CEILING);
        self.look_up(query, params, bounds).or_else(|name| {
            if let Some(route) = self.route(query, params, floor) {
                return Err(Wait { position: route.ceiling(), cause: Cause::Home(route, claim) });
            }
            self.miss(query, params, (name, bounds), claim).map_err(|obstacle| Wait {
                cause: Cause::Here(obstacle),
                position: self.0.cells.now().0.max(floor),
            })
        })
    }

    /// The answer, computed if need be.
    pub async fn read(&self, query: &Arc<ViewQuery>, params: &[Value], floor: Position) -> Outcome {
        match self.begin_read(query, params, floor) {
            Ok(outcome) => outcome,
            Err(wait) => self.finish_read(query, params, floor, wait).await,
        }
    }

    /// Has a read that is to go to its home be answered a little earlier, if its `floor` allows. Its position is the floor
    /// of the reads behind it in a pipeline, and their homes then seldom have to wait for that.
    pub fn set_back(&self, wait: &mut Wait, floor: Position) {
        if let Cause::Home(route, _) = &mut wait.cause {
            self.set_route_back(route, floor);
            wait.position = route.ceiling();
        }
    }

    /// Sends a read to its home, if that is what it waits for.
    pub fn send_off(
        &self,
        query: &ViewQuery,
        params: &[Value],
        floor: Position,
        wait: Wait,
    ) -> Wait {
        let Cause::Home(route, claim) = wait.cause else { return wait };
        self.0.homes.forwarded.inc();
        Wait { cause: Cause::Away(self.forward(route, query, params, floor).into(), claim), ..wait }
    }

    /// The answer to a read that [is away](Wait::is_away). `None` means that it is left to [`finish_read`](Self::finish_read).
    pub fn poll_away(
        &self,
        query: &ViewQuery,
        params: &[Value],
        wait: &mut Wait,
        context: &mut Context,
    ) -> Poll<Option<Answer>> {
        let Cause::Away(forward, _) = &mut wait.cause else { return Poll::Ready(None) };
        self.poll_forward(forward, query, params, context)
    }

    /// Counts a read that is begun again, because one before it in its pipeline was answered at a later position.
    pub fn note_overtaken(&self) {
        self.0.metrics.overtaken.inc();
    }

    /// How long a finished reply may wait for the reads behind it, so that they share a packet to their client.
    pub fn reply_hold(&self) -> Duration {
        self.0.shards.endpoint().reply_hold()
    }

    /// Where this worker's reads wait.
    #[inline]
    pub fn waits(&self) -> &Waits {
        self.0.shards.endpoint().host().waits()
    }

    /// About how soon a read that is away may need [`finish_read`](Self::finish_read).
    pub fn hedge_delay(&self) -> Duration {
        self.0.shards.endpoint().hedge_delay()
    }

    /// The answer to a read that has had to wait.
    pub async fn finish_read(
        &self,
        query: &Arc<ViewQuery>,
        params: &[Value],
        floor: Position,
        wait: Wait,
    ) -> Outcome {
        let Wait { cause, position } = self.send_off(query, params, floor, wait);
        let mut waiting = self.0.failures.wait(query.reader);
        let bounds = (floor, position.max(floor));
        let outcome = match cause {
            Cause::Here(obstacle) => self.overcome(query, params, bounds, obstacle).await,
            Cause::Home(..) => unreachable!("it has been sent off"),
            Cause::Away(forward, claim) => {
                let here = || self.read_here(query, params, bounds, claim);
                Box::pin(self.see_through(*forward, query, params, here)).await
            }
        };
        waiting.has_failed =
            Some(matches!(outcome, Err(ReadError::Shed | ReadError::Unavailable(_))));
        outcome.map_err(|error| query.after_failure(error, params))
    }

    /// The answer from this worker's own caches, unless it has to wait. It is true by the ceiling, if that is within reach.
    pub(crate) fn attempt_here(
        &self,
        query: &Arc<ViewQuery>,
        params: &[Value],
        bounds: Bounds,
    ) -> Result<Outcome, Obstacle> {
        self.attempt(query, params, bounds, Claim::Weak)
    }

    async fn read_here(
        &self,
        query: &Arc<ViewQuery>,
        params: &[Value],
        bounds: Bounds,
        claim: Claim,
    ) -> Outcome {
        match self.attempt(query, params, bounds, claim) {
            Ok(outcome) => outcome,
            Err(obstacle) => self.overcome(query, params, bounds, obstacle).await,
        }
    }

    /// Waits for the cells to reach `floor`, as long as a read does.
    pub async fn await_cells(&self, floor: Position) -> weir_types::Result<()> {
        let reached = timeout(MAX_LAG, self.0.cells.reach(floor)).await;
        reached.map(drop).map_err(|_| refusal("this worker is behind the log"))
    }

    /// Goes on with a read that has had to wait here.
    pub(crate) async fn overcome(
        &self,
        query: &Arc<ViewQuery>,
        params: &[Value],
        bounds: Bounds,
        mut obstacle: Obstacle,
    ) -> Outcome {
        let (mut claim, (floor, _)) = (Claim::Wait, bounds);
        loop {
            match obstacle {
                Obstacle::Lag => self.await_cells(floor).await.map_err(ReadError::Unavailable)?,
                Obstacle::Turn(turn) => {
                    self.await_turn(turn).await?;
                    claim = Claim::Turn;
                }
                Obstacle::Flight(mut flight) => {
                    let _filling = self.waits().begin(Stage::Fill);
                    let outcome =
                        flight.changed().await.ok().and_then(|()| flight.borrow().clone());
                    match outcome {
                        // Only a fill that had begun before the read can be too early.
                        Some(Ok(answer)) if answer.upto < floor => claim = Claim::Turn,
                        Some(outcome) => return outcome,
                        None => claim = Claim::Turn,
                    }
                }
            }
            obstacle = match self.attempt(query, params, bounds, claim) {
                Ok(outcome) => return outcome,
                Err(obstacle) => obstacle,
            };
        }
    }

    #[inline]
    fn attempt(
        &self,
        query: &Arc<ViewQuery>,
        params: &[Value],
        (floor, ceiling): Bounds,
        claim: Claim,
    ) -> Result<Outcome, Obstacle> {
        let is_covered = self.0.homes.reach.covers(ceiling, self.0.cells.now().0);
        let bounds = (floor, if is_covered { ceiling } else { NO_CEILING });
        let missed = self.look_up(query, params, bounds);
        missed.or_else(|name| self.miss(query, params, (name, bounds), claim))
    }

    /// The cached answer, or else its name.
    #[inline]
    fn look_up(
        &self,
        query: &Arc<ViewQuery>,
        params: &[Value],
        (floor, ceiling): Bounds,
    ) -> Result<Outcome, Name> {
        thread_local!(static NAME: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        NAME.with_borrow_mut(|name| {
            name.clear();
            name.shrink_to(ENTRY_BYTES);
            query.name(params, name);
            let answer = match self.judge(name, floor) {
                Verdict::Miss => return Err(Name::from(&name[..])),
                Verdict::Hit(answer) | Verdict::Aging(answer) if answer.since > ceiling => {
                    return Err(Name::from(&name[..]));
                }
                Verdict::TooLarge => return Ok(Err(ReadError::TooLarge)),
                Verdict::Hit(answer) => answer,
                Verdict::Aging(answer) => {
                    self.refresh(query, params, name[..].into());
                    answer
                }
            };
            self.0.metrics.hits.inc();
            Ok(Ok(answer))
        })
    }

    fn miss(
        &self,
        query: &Arc<ViewQuery>,
        params: &[Value],
        (name, (floor, ceiling)): (Name, Bounds),
        claim: Claim,
    ) -> Result<Outcome, Obstacle> {
        match self.0.cells.now().0 < floor {
            _ if !query.is_admitted(params) => Ok(Err(ReadError::TooLarge)),
            true => Err(Obstacle::Lag),
            false => self.start_fill(query, params, (name, ceiling), claim),
        }
    }

    #[inline]
    fn judge(&self, name: &[u8], floor: Position) -> Verdict {
        let (now, mut section) = (self.0.cells.now(), self.0.answers.section(name));
        let cached = section.get_mut(name);
        cached.map_or(Verdict::Miss, |mut cached| cached.read(floor, now, self.witnesses()))
    }

    async fn await_turn(&self, turn: Turn) -> Result<(), ReadError> {
        let _queued = self.waits().begin(Stage::Turn);
        if scheduler::comes_in_time(turn, || self.0.shards.held_by_writes()).await {
            return Ok(());
        }
        self.0.metrics.shed.inc();
        Err(ReadError::Shed)
    }

    /// Computes an answer at the latest position of the cells up to `ceiling`, unless that is being done or must wait its turn.
    fn start_fill(
        &self,
        query: &Arc<ViewQuery>,
        params: &[Value],
        (name, ceiling): (Name, Position),
        claim: Claim,
    ) -> Result<Outcome, Obstacle> {
        if let Some(Departure(flight, _)) =
            self.0.flights.lock().get(&name).filter(|it| it.1 <= ceiling)
        {
            return Err(Obstacle::Flight(flight.subscribe()));
        }
        let (work, fuel) = (Work::Fill(query.reader), query.usual_fuel.load(Relaxed));
        let held_by_writes = || self.0.shards.held_by_writes();
        if self.0.scheduler.is_excess(query.reader, claim, held_by_writes) {
            self.0.metrics.shed.inc();
            return Ok(Err(ReadError::Shed));
        }
        if claim != Claim::Turn
            && let Some(turn) = self.0.scheduler.ask(work, fuel)
        {
            return Err(Obstacle::Turn(turn));
        }
        let fill = self.clone().fill(query.clone(), params.into(), name, ceiling).boxed();
        let mut fill = self.0.config.blocking.movable(Some(query.reader), fill);
        // If it must wait, its task polls it again.
        if let Poll::Ready(outcome) = fill.poll_unpin(&mut Context::from_waker(Waker::noop())) {
            return Ok(outcome.map_err(|error| query.after_failure(error, params)));
        }
        let mut name = Vec::new();
        query.name(params, &mut name);
        let ((sender, flight), views) = (watch::channel(None), self.clone());
        let departure = Departure(sender.clone(), self.0.cells.now().0.min(ceiling));
        self.0.flights.lock().insert(name[..].into(), departure);
        let in_flight = self.0.scheduler.begin_flight(query.reader);
        tokio::spawn(async move {
            let outcome = tokio::select! {
                biased;
                outcome = fill => Some(outcome),
                () = sender.closed() => None,
                () = in_flight.until_shed() => {
                    views.0.metrics.shed.inc();
                    Some(Err(ReadError::Shed))
                }
            };
            in_flight.end(!matches!(outcome, None | Some(Err(ReadError::Shed))));
            let mut flights = views.0.flights.lock();
            if flights.get(&name[..]).is_some_and(|listed| listed.0.same_channel(&sender)) {
                flights.remove(&name[..]);
            }
            if flights.is_empty() {
                flights.shrink_to(MAX_FLIGHTS);
            }
            drop(flights);
            sender.send_replace(outcome);
        });
        Err(Obstacle::Flight(flight))
    }

    /// Computes an answer again in the background, or joins the fill that does.
    ///
    /// No cancel or timeout reaches that, and a changed row may have made it endless. So it waits only for a while,
    /// and the fill lasts for as long as the answer keeps being read.
    #[cold]
    fn refresh(&self, query: &Arc<ViewQuery>, params: &[Value], name: Name) {
        let (views, query, params) = (self.clone(), query.clone(), params.to_vec());
        tokio::spawn(async move {
            let mut begun =
                views.start_fill(&query, &params, (name.clone(), NO_CEILING), Claim::Wait);
            if let Err(Obstacle::Turn(turn)) = begun {
                let Ok(()) = views.await_turn(turn).await else { return };
                begun = views.start_fill(&query, &params, (name, NO_CEILING), Claim::Turn);
            }
            if let Err(Obstacle::Flight(mut flight)) = begun {
                let _ = timeout(MAX_UNREAD_REFRESH, flight.changed()).await;
            }
        });
    }
}
