//! The gateway's side of a forwarded read: which home, and what to do if that is slow.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout};
use weir_cluster::{Placement, WorkerId};
use weir_log::Step;
use weir_planted::Bug;
use weir_types::{Key, Position, Value};

use super::limits::{COPY_GRACE_MICROS, HOME_PATIENCE, MAX_PARAMS_BYTES};
use super::messages::{ForwardedRead, HostedAnswer, Unhosted};
use super::policy::Slot;
use crate::answers::Cached;
use crate::fill::Outcome;
use crate::{Answer, Keeping, ViewQuery, Views};

/// Where a read is to be forwarded.
pub struct Route {
    home: WorkerId,
    /// Where it would have been filled here. It has the query's catalog.
    step: Arc<Step>,
    /// That of its key, unless it reads all shards.
    slot: Option<Slot>,
    _place: OwnedSemaphorePermit,
}

impl Route {
    /// The position from which its answer will be true, at the latest.
    pub fn ceiling(&self) -> Position {
        self.step.position
    }
}

impl Views {
    /// Where a read that has missed is to go, unless it is to be filled here.
    pub(crate) fn route(
        &self,
        query: &Arc<ViewQuery>,
        params: &[Value],
        floor: Position,
    ) -> Option<Route> {
        let (homes, is_forced) = (&self.0.homes, self.0.config.keeping == Keeping::Forwarded);
        let remote_percent = homes.remote_percent.load(Relaxed);
        let homing = query.homing.as_ref().filter(|_| remote_percent > 0 || is_forced)?;
        if params.iter().map(Value::heap_size).sum::<usize>() > MAX_PARAMS_BYTES
            || query.program.scans(params)
            || homing.costs.take_rest()
        {
            return None;
        }
        let (key, reads_all_shards) = (homing.key(params), homing.costs.reads_all_shards());
        let of_view = || Key::of([Value::Int(query.reader.0.into())]);
        let key = key.or_else(|| (reads_all_shards || is_forced).then(of_view))?;
        if reads_all_shards {
            return self.route_to_home((query, params, floor), &key, None);
        }
        let slot = homes.tally.slot(query.reader, &key);
        let is_rented = is_forced || homes.tally.rent(slot, homing.costs.price(remote_percent));
        let route = is_rented.then(|| self.route_to_home((query, params, floor), &key, Some(slot)));
        route.flatten().or_else(|| {
            homes.tally.buy(slot, homing);
            None
        })
    }

    fn route_to_home(
        &self,
        (query, params, floor): (&Arc<ViewQuery>, &[Value], Position),
        key: &Key,
        slot: Option<Slot>,
    ) -> Option<Route> {
        let homes = &self.0.homes;
        let step = homes.stream.at(self.0.cells.now().0.max(floor))?.outline();
        Arc::ptr_eq(&step.state.catalog, query.program.catalog()).then_some(())?;
        let placement = &step.state.placement;
        let me = placement.worker_at(self.0.shards.endpoint().address())?;
        let candidates = homes_for(me, key, placement);
        // Another replica would be no nearer to the key's rows.
        let is_at_home = slot.is_some() && candidates.contains(&me);
        if is_at_home && self.0.config.keeping != Keeping::Forwarded {
            return None;
        }
        let route = |home| {
            let place = homes.away.clone().try_acquire_owned().ok()?;
            Some(Route { home, step: step.clone(), slot, _place: place })
        };
        for home in candidates.into_iter().take_while(|&home| home != me) {
            if !homes.promptness.shuns(&home) {
                return route(home);
            }
            if slot.is_some() && homes.promptness.is_due(&home) && homes.probes.lock().spend() {
                let (views, probe, query, params) =
                    (self.clone(), route(home)?, query.clone(), params.to_vec());
                let mut probe =
                    async move { views.ask_home(&probe, &query, &params, floor).await }.boxed();
                // It is timed from now, so that the next read does not probe as well.
                if (&mut probe).now_or_never().is_none() {
                    tokio::spawn(probe);
                }
            }
        }
        None
    }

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
        loop {
            let delay = hedging.lock().delay();
            match timeout(delay, &mut reply).await {
                Ok(Some(answer)) => return Ok(answer),
                Ok(None) => {
                    homes.declined.inc();
                    return Box::pin(here()).await;
                }
                Err(_) => {}
            }
            // The reads of a home that has fallen silent need no budget, since no more are sent to it.
            let is_silent = route.slot.is_some() && homes.promptness.is_silent(&route.home, delay);
            if is_silent || hedging.lock().is_due(sent.elapsed()) {
                break;
            }
        }
        homes.hedged.inc();
        tokio::select! {
            biased;
            Some(answer) = reply => Ok(answer),
            outcome = Box::pin(here()) => outcome,
        }
    }

    async fn ask_home(
        &self,
        route: &Route,
        query: &ViewQuery,
        params: &[Value],
        floor: Position,
    ) -> Option<Answer> {
        let (homes, homing) = (&self.0.homes, query.homing.as_ref().expect("it has a route"));
        let (state, ceiling) = (&route.step.state, route.ceiling());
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
        // This worker may know nothing yet of the positions after that.
        let upto = if is_careless { ceiling } else { upto.min(ceiling) };
        assert!(since.max(floor) <= upto, "a home answers from the floor to the ceiling");
        let answer = Answer { rows: Ok(rows), since, upto };
        if route.slot.is_none() {
            homing.costs.note_fill(0, reads_all_shards);
            self.keep_copy(query, params, &answer, route.step.entry.time);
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

/// The homes that the gateway `me` has for a key, best first. Each zone that has a replica pools its own caches.
fn homes_for(me: WorkerId, key: &Key, placement: &Placement) -> Vec<WorkerId> {
    let (mut homes, zone) = (placement.homes(key), &placement.workers[&me].zone);
    homes.sort_by_key(|home| placement.workers[home].zone != *zone);
    homes
}
