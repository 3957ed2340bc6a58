//! The gateway's side of a forwarded read: the call, and what to do if the home is slow.
//!
//! Nearly every home answers in time. Such a read is only a [`Forward`], which its session polls in its turn. It takes a
//! future to [see through](Views::see_through) any other.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::timeout;
use weir_net::{Call, CallError, Fate, Patience, Slow, Stage};
use weir_planted::Bug;
use weir_types::{Position, Value};

use super::messages::{ForwardedRead, HostedAnswer, Unhosted};
use super::route::Route;
use crate::answers::Cached;
use crate::home::limits::*;
use crate::outcome::{Answer, Outcome};
use crate::parts::Views;
use crate::query::ViewQuery;

type Response = Result<Result<HostedAnswer, Unhosted>, CallError>;

/// A read that has been sent to its home.
pub struct Forward {
    route: Route,
    floor: Position,
    call: Call<ForwardedRead>,
    /// A reply that has come, and is no answer that can be used at once.
    reply: Option<Box<Response>>,
}

impl Views {
    /// Sends a read on its `route`.
    pub(crate) fn forward(
        &self,
        route: Route,
        query: &ViewQuery,
        params: &[Value],
        floor: Position,
    ) -> Forward {
        let call = self.call_home(&route, (query, params, floor), false);
        Forward { route, floor, call, reply: None }
    }

    fn call_home(
        &self,
        route: &Route,
        (query, params, floor): (&ViewQuery, &[Value], Position),
        needs_query: bool,
    ) -> Call<ForwardedRead> {
        let read = ForwardedRead {
            fingerprint: query.program.fingerprint(),
            query: query.homing.as_ref().filter(|_| needs_query).map(|it| it.query.clone()),
            catalog_version: route.state.catalog.version(),
            params: params.to_vec(),
            floor: if Bug::TakeAnyAnswerOfHome.is_planted() { Position(0) } else { floor },
            ceiling: route.ceiling(),
        };
        // Most slow reads are costly ones, and would take longer still here.
        let slack = if route.slot.is_some() { Duration::ZERO } else { SCAN_SLACK };
        let (address, patience) = (
            route.state.placement.address(route.home),
            Patience { slack, factor: WELL_HOME_FACTOR },
        );
        self.0.shards.endpoint().ask(address, &read, patience, HOME_PATIENCE)
    }

    /// The home's answer, or `None` if the read has to be [seen through](Self::see_through).
    pub(crate) fn poll_forward(
        &self,
        forward: &mut Forward,
        query: &ViewQuery,
        params: &[Value],
        context: &mut Context,
    ) -> Poll<Option<Answer>> {
        Poll::Ready(match ready!(forward.call.poll_reply_or_slow(context)).transpose() {
            Some(Ok(Ok(answer))) if answer.since <= forward.route.ceiling() => {
                self.note_fate(forward, Fate::Answered);
                Some(self.accept(forward, query, params, answer))
            }
            reply => {
                forward.reply = reply.map(Box::new);
                None
            }
        })
    }

    /// The home's answer, or else that which is computed `here`. That is begun only if the home is slow, or has none.
    pub(crate) async fn see_through<F: Future<Output = Outcome>>(
        &self,
        mut forward: Forward,
        query: &ViewQuery,
        params: &[Value],
        here: impl FnOnce() -> F,
    ) -> Outcome {
        let homes = &self.0.homes;
        match self.hear_home(&mut forward, query, params).await {
            Some(Some(answer)) => return Ok(answer),
            Some(None) => {
                homes.declined.inc();
                return Box::pin(here()).await;
            }
            None => _ = homes.hedged.inc(),
        }
        let mut has_ended = false;
        let outcome = {
            let answer = pin!(async {
                let answer = self.await_home(&mut forward, query, params).await;
                has_ended = true;
                answer
            });
            tokio::select! {
                biased;
                Some(answer) = answer => Ok(answer),
                outcome = Box::pin(here()) => outcome,
            }
        };
        if !has_ended {
            self.note_fate(&forward, Fate::GivenUp);
        }
        outcome
    }

    /// Sends a read on its `route` only to time the answer.
    pub(super) fn probe(
        &self,
        route: Route,
        query: &Arc<ViewQuery>,
        params: &[Value],
        floor: Position,
    ) {
        let mut forward = self.forward(route, query, params, floor);
        let (views, query, params) = (self.clone(), query.clone(), params.to_vec());
        tokio::spawn(async move { views.await_home(&mut forward, &query, &params).await });
    }

    /// The home's answer, if it has one, however slow that is.
    async fn await_home(
        &self,
        forward: &mut Forward,
        query: &ViewQuery,
        params: &[Value],
    ) -> Option<Answer> {
        let mut is_planned = false;
        loop {
            let reply = (&mut forward.call).await;
            if !self.sends_query(forward, &reply, (query, params), &mut is_planned) {
                return self.take_reply(forward, query, params, reply).await;
            }
        }
    }

    /// The same, or `None` as soon as the home proves slow.
    async fn hear_home(
        &self,
        forward: &mut Forward,
        query: &ViewQuery,
        params: &[Value],
    ) -> Option<Option<Answer>> {
        let mut is_planned = false;
        loop {
            let reply = match forward.reply.take() {
                Some(reply) => Some(*reply),
                None if forward.call.slow().is_some() => None,
                None => forward.call.reply_or_slow().await.transpose(),
            };
            let Some(reply) = reply else {
                if forward.call.slow() == Some(Slow::Silent) {
                    self.note_fate(forward, Fate::Failed);
                }
                return None;
            };
            if !self.sends_query(forward, &reply, (query, params), &mut is_planned) {
                return Some(self.take_reply(forward, query, params, reply).await);
            }
        }
    }

    /// Sends the read again with its query, if the `reply` asks for that and it has not been sent.
    fn sends_query(
        &self,
        forward: &mut Forward,
        reply: &Response,
        (query, params): (&ViewQuery, &[Value]),
        is_sent: &mut bool,
    ) -> bool {
        let needs_query =
            matches!(reply, Ok(Err(Unhosted::Unplanned))) && !std::mem::replace(is_sent, true);
        if needs_query {
            forward.call = self.call_home(&forward.route, (query, params, forward.floor), true);
        }
        needs_query
    }

    /// The answer in a home's last `reply`, if it has one.
    async fn take_reply(
        &self,
        forward: &Forward,
        query: &ViewQuery,
        params: &[Value],
        reply: Response,
    ) -> Option<Answer> {
        let (homes, route) = (&self.0.homes, &forward.route);
        let homing = query.homing.as_ref().expect("it has a route");
        let has_failed = match &reply {
            // One that has waited in vain to catch up is slow, which many may be for a moment.
            Ok(Err(Unhosted::NotNow)) => forward.call.took() < LEAST_LAG_PATIENCE,
            reply => reply.is_err(),
        };
        self.note_fate(forward, if has_failed { Fate::Failed } else { Fate::Answered });
        let answer = reply
            .ok()?
            .inspect_err(|why| match (why, route.slot) {
                (Unhosted::NotNow, _) => {}
                (Unhosted::NotThisKey, Some(slot)) => homes.tally.buy(slot, homing),
                _ => homing.costs.begin_rest(),
            })
            .ok()?;
        if answer.since > route.ceiling() {
            // As a fill here would, it leaves the session at a position that this worker has reached.
            Box::pin(timeout(HOME_PATIENCE, self.0.cells.reach(answer.since))).await.ok()?;
            let step = homes.stream.at(answer.since)?;
            Arc::ptr_eq(&step.state.catalog, &route.state.catalog).then_some(())?;
        }
        Some(self.accept(forward, query, params, answer))
    }

    fn note_fate(&self, Forward { route, call, .. }: &Forward, fate: Fate) {
        self.waits().note(Stage::Forward, || call.took());
        if route.slot.is_some() {
            self.0.homes.promptness.note(route.home, call.sent(), call.took(), fate);
        }
    }

    /// Takes a home's `answer`, from whose first position on this worker has the catalog of the read.
    fn accept(
        &self,
        forward: &Forward,
        query: &ViewQuery,
        params: &[Value],
        answer: HostedAnswer,
    ) -> Answer {
        let (route, HostedAnswer { rows, since, upto, fills, reads_all_shards }) =
            (&forward.route, answer);
        query.fills.add_all(fills);
        // This worker may know nothing yet of the positions after that.
        let ceiling = route.ceiling().max(since);
        let upto = if Bug::TakeAnyAnswerOfHome.is_planted() { ceiling } else { upto.min(ceiling) };
        assert!(since.max(forward.floor) <= upto, "a home answers from the floor on");
        let answer = Answer { rows: Ok(rows), since, upto };
        if let (None, Some(homing)) = (route.slot, &query.homing) {
            homing.costs.note_fill(0, reads_all_shards);
        }
        if reads_all_shards {
            self.keep_copy(query, params, &answer, route.time);
        }
        answer
    }

    /// Caches an answer that has no cells here, and so is known to be true only as far as it says.
    fn keep_copy(&self, query: &ViewQuery, params: &[Value], answer: &Answer, time: i64) {
        let mut name = Vec::new();
        query.name(params, &mut name);
        let copy = Cached {
            rows: Some(answer.rows.clone()),
            since: answer.since,
            upto: answer.upto,
            grounds: Default::default(),
            is_outdated: true,
            has_served: false,
            computed_at: time,
            refreshed_at: time,
            grace_ends: time.saturating_add(COPY_GRACE_MICROS),
            reader: query.reader,
        };
        self.keep(name.into(), copy);
    }
}
