//! Chooses the home for a read that has missed, if it is to have one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::OwnedSemaphorePermit;
use weir_cluster::{ClusterState, Placement, WorkerId};
use weir_types::{Key, PackedRows, Position, Value};
use xxhash_rust::xxh3::xxh3_64;

use crate::home::limits::{MAX_REPLY_BYTES, MAX_SET_BACK_MICROS, SET_BACK_ENTRIES};
use crate::home::{FORWARD_FUEL, MAX_PARAMS_BYTES, Slot};
use crate::keeping::Keeping;
use crate::parts::Views;
use crate::query::ViewQuery;

/// A query, its parameters and its floor.
type Read<'a> = (&'a Arc<ViewQuery>, &'a [Value], Position);

/// Where a read is to be forwarded.
pub struct Route {
    pub(super) home: WorkerId,
    /// Where it would have been filled here, unless it was [set back](Views::set_route_back), with the time and the state there. That has the query's catalog.
    ceiling: Position,
    pub(super) time: i64,
    pub(super) state: Arc<ClusterState>,
    /// That of its key, if the home is that key's own. Only such reads are alike enough to compare homes by.
    pub(super) slot: Option<Slot>,
    _place: OwnedSemaphorePermit,
}

impl Route {
    /// The position from which its answer will be true, at the latest.
    pub fn ceiling(&self) -> Position {
        self.ceiling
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
        let (read, remote_percent) = ((query, params, floor), homes.remote_percent.load(Relaxed));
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
        let slot = homes.tally.slot(query.reader, &key);
        if reads_all_shards {
            return self.route_to_home(read, &key, None);
        }
        let is_cheap = !is_forced && query.usual_fuel.load(Relaxed) <= FORWARD_FUEL;
        if is_cheap && homing.is_resident(&key, self.0.shards.segments()) {
            return None;
        }
        let is_ventured = is_cheap && homing.costs.ventures();
        let is_rented =
            is_forced || !is_ventured && homes.tally.rent(slot, homing.costs.price(remote_percent));
        let route = is_rented.then(|| self.route_to_home(read, &key, Some(slot)));
        route.flatten().or_else(|| {
            homes.tally.buy(slot, homing);
            None
        })
    }

    /// Lowers a route's ceiling to a position that most homes have reached, as far as `floor` and its catalog allow.
    pub(crate) fn set_route_back(&self, route: &mut Route, floor: Position) {
        let earlier = Position(route.ceiling.0.saturating_sub(SET_BACK_ENTRIES)).max(floor);
        // The answer to a read of all shards is copied, and had better be new.
        if route.slot.is_some()
            && earlier < route.ceiling
            && let Some(step) = self.0.homes.stream.at(earlier)
            && route.time - step.entry.time <= MAX_SET_BACK_MICROS
            && Arc::ptr_eq(&step.state.catalog, &route.state.catalog)
        {
            (route.ceiling, route.time) = (earlier, step.entry.time);
            self.0.homes.set_back.inc();
        }
    }

    /// Notes that a fill here has had to fetch something for these `rows`. If a home could have given them, it is asked next time.
    pub(crate) fn note_fetching_fill(
        &self,
        query: &ViewQuery,
        params: &[Value],
        rows: &PackedRows,
    ) {
        let homing = query.homing.as_ref().filter(|_| rows.heap_size() <= MAX_REPLY_BYTES);
        if let Some((homing, key)) = homing.and_then(|it| Some((it, it.key(params)?))) {
            self.0.homes.tally.sell(self.0.homes.tally.slot(query.reader, &key), homing);
        }
    }

    /// To the first of a key's homes that is warm and prompt, unless this worker comes before it.
    fn route_to_home(
        &self,
        (query, params, floor): Read,
        key: &Key,
        slot: Option<Slot>,
    ) -> Option<Route> {
        let (homes, hash) = (&self.0.homes, xxh3_64(key.as_bytes()));
        let step = homes.stream.at(self.0.cells.now().0.max(floor))?;
        Arc::ptr_eq(&step.state.catalog, query.program.catalog()).then_some(())?;
        let me = step.state.placement.worker_at(self.0.shards.endpoint().address())?;
        let route = |home| {
            let place = homes.away.clone().try_acquire_owned().ok()?;
            let (ceiling, time, state) = (step.position, step.entry.time, step.state.clone());
            Some(Route { home, ceiling, time, state, slot, _place: place })
        };
        let replicas =
            replicas_for(me, key, &step.state.placement, homes.shares_zone.load(Relaxed));
        let others = replicas.into_iter().take_while(|&it| it != me);
        for home in others.filter(|&home| !homes.newcomers.is_spared(home, hash)) {
            if !homes.promptness.spares(&home, hash) {
                return route(home);
            }
            if slot.is_some() && homes.promptness.claim_probe(&home) {
                self.probe(route(home)?, query, params, floor);
            }
        }
        None
    }
}

/// The homes that the gateway `me` has for a key, best first. Each zone that has a replica pools its own caches.
/// A worker that `shares_zone` with no other has nothing to pool, and would read its files for what the home has in memory.
fn replicas_for(
    me: WorkerId,
    key: &Key,
    placement: &Placement,
    shares_zone: bool,
) -> Vec<WorkerId> {
    let (mut homes, zone) = (placement.homes(key), &placement.workers[&me].zone);
    if shares_zone {
        homes.sort_by_key(|home| placement.workers[home].zone != *zone);
    }
    homes
}
