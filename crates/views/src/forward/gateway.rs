//! The gateway's side of a forwarded read: the call, and what to do if the home is slow.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout};
use weir_planted::Bug;
use weir_types::{Position, Value};

use super::messages::{ForwardedRead, HasReached, HostedAnswer, Unhosted};
use super::route::Route;
use crate::answers::Cached;
use crate::home::{COPY_GRACE_MICROS, HOME_PATIENCE, WELL_HOME_FACTOR};
use crate::outcome::{Answer, Outcome};
use crate::parts::Views;
use crate::query::ViewQuery;

impl Views {
    /// The home's answer, or else that which is computed `here`. That is begun only if the home is slow, or has none.
    pub(crate) async fn forward<F: Future<Output = Outcome>>(
        &self,
        route: Route,
        (query, params, floor): (&Arc<ViewQuery>, &[Value], Position),
        here: impl FnOnce() -> F,
    ) -> Outcome {
        let (homes, sent) = (&self.0.homes, Instant::now());
        let hedging = &homes.hedging[usize::from(route.slot.is_none())];
        let mut reply = pin!(self.ask_home(&route, query, params, floor));
        homes.forwarded.inc();
        let is_slow = async {
            let delay = hedging.lock().delay();
            sleep(delay * 2 / 3).await;
            Box::pin(self.until_hedge(&route, (sent, delay))).await
        };
        tokio::select! {
            biased;
            answer = &mut reply => {
                if let Some(answer) = answer {
                    return Ok(answer);
                }
                homes.declined.inc();
                return Box::pin(here()).await;
            }
            () = is_slow => {}
        }
        homes.hedged.inc();
        tokio::select! {
            biased;
            Some(answer) = reply => Ok(answer),
            outcome = Box::pin(here()) => outcome,
        }
    }

    /// Waits until a read that was `sent` then is to be computed here too, which is after `delay` at the least.
    ///
    /// Most slow reads are costly ones, and would take longer still here. So a home that shows that it is well gets more time.
    async fn until_hedge(&self, route: &Route, (sent, mut delay): (Instant, Duration)) {
        let (homes, address) = (&self.0.homes, route.state.placement.address(route.home));
        let hedging = &homes.hedging[usize::from(route.slot.is_none())];
        let is_well =
            self.0.shards.endpoint().call(address, HasReached(route.ceiling()), delay / 2).await
                == Ok(true);
        delay = if is_well { (delay * WELL_HOME_FACTOR).min(HOME_PATIENCE / 2) } else { delay };
        sleep_until(sent + delay).await;
        // The reads of a home that has fallen silent need no budget, since no more are sent to it.
        let is_silent = || route.slot.is_some() && homes.promptness.is_silent(&route.home, delay);
        while !is_silent() && !hedging.lock().is_due(sent.elapsed()) {
            sleep(delay).await;
        }
    }

    pub(super) async fn ask_home(
        &self,
        route: &Route,
        query: &ViewQuery,
        params: &[Value],
        floor: Position,
    ) -> Option<Answer> {
        let (homes, homing) = (&self.0.homes, query.homing.as_ref().expect("it has a route"));
        let (state, ceiling) = (&route.state, route.ceiling());
        let is_careless = Bug::TakeAnyAnswerOfHome.is_planted();
        let (sent, stopwatch) =
            (Instant::now(), route.slot.map(|_| homes.promptness.time(route.home)));
        let mut needs_query = false;
        let reply = loop {
            let read = ForwardedRead {
                fingerprint: query.program.fingerprint(),
                query: needs_query.then(|| homing.query.clone()),
                catalog_version: state.catalog.version(),
                params: params.to_vec(),
                floor: if is_careless { Position(0) } else { floor },
                ceiling,
            };
            let address = state.placement.address(route.home);
            match self.0.shards.endpoint().call(address, read, HOME_PATIENCE).await {
                Ok(Err(Unhosted::Unplanned)) if !needs_query => needs_query = true,
                reply => break reply.unwrap_or(Err(Unhosted::NotNow)),
            }
        };
        if let Some(stopwatch) = stopwatch {
            stopwatch.stop(!matches!(reply, Err(Unhosted::NotNow)));
        }
        let HostedAnswer { rows, since, upto, fills, reads_all_shards } = reply
            .inspect_err(|why| match (why, route.slot) {
                (Unhosted::NotNow, _) => {}
                (Unhosted::NotThisKey, Some(slot)) => homes.tally.buy(slot, homing),
                _ => homing.costs.begin_rest(),
            })
            .ok()?;
        homes.hedging[usize::from(route.slot.is_none())].lock().answered(sent.elapsed());
        query.fills.add_all(fills);
        if since > ceiling {
            // As a fill here would, it leaves the session at a position that this worker has reached.
            Box::pin(timeout(HOME_PATIENCE, self.0.cells.reach(since))).await.ok()?;
            let step = homes.stream.at(since)?;
            Arc::ptr_eq(&step.state.catalog, &state.catalog).then_some(())?;
        }
        // This worker may know nothing yet of the positions after that.
        let ceiling = ceiling.max(since);
        let upto = if is_careless { ceiling } else { upto.min(ceiling) };
        assert!(since.max(floor) <= upto, "a home answers from the floor on");
        let answer = Answer { rows: Ok(rows), since, upto };
        if route.slot.is_none() {
            homing.costs.note_fill(0, reads_all_shards);
        }
        if reads_all_shards {
            self.keep_copy(query, params, &answer, route.time);
        }
        Some(answer)
    }

    /// Caches an answer that has no cells here, and so is known to be true only as far as it says.
    fn keep_copy(&self, query: &ViewQuery, params: &[Value], answer: &Answer, time: i64) {
        let mut name = Vec::new();
        query.name(params, &mut name);
        let copy = Cached {
            rows: Some(answer.rows.clone()),
            since: answer.since,
            upto: answer.upto,
            dependencies: Box::default(),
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
