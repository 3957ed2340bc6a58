//! The home's side of a forwarded read. It is served as this worker's own reads are, in the same turns, but it is
//! never forwarded again. It is answered from after the gateway's position only once the cells no longer have their
//! versions there. Such a fill would fetch the busiest keys again, and so make the reads behind it later still.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use futures::FutureExt;
use tokio::time::timeout;
use weir_net::{Begun, Stage};
use weir_plan::{Catalog, Query};
use weir_types::{Value, blocking};

use super::messages::{ForwardedRead, HostedAnswer, Unhosted};
use crate::guest_plans::{Fingerprint, GuestPlans};
use crate::home::limits::*;
use crate::obstacle::{Bounds, Obstacle};
use crate::outcome::{Answer, Outcome, ReadError};
use crate::parts::Views;
use crate::query::ViewQuery;

type Hosted = Result<HostedAnswer, Unhosted>;

impl Views {
    /// Answers a read there and then, if its plan and its rows are at hand.
    pub(super) fn host(&self, read: ForwardedRead) -> Begun<Hosted> {
        self.0.homes.hosted.inc();
        self.0.homes.stream.note_asked_about(read.floor);
        let bounds = (read.floor, read.ceiling);
        let Some(query) = self.plan_at_hand(&read) else {
            return self.put_up(self.clone().answer_guest(read));
        };
        match self.attempt_here(&query, &read.params, bounds) {
            Ok(outcome) => Begun::Done(reply_of(&query, outcome)),
            Err(obstacle) => {
                let views = self.clone();
                self.put_up(async move {
                    views.finish_guest(&query, &read.params, bounds, obstacle).await
                })
            }
        }
    }

    /// The read's program, if that has been planned for its catalog, and the cells have reached its floor.
    fn plan_at_hand(&self, read: &ForwardedRead) -> Option<Arc<ViewQuery>> {
        let reached = Some(self.0.cells.now().0).filter(|&reached| reached >= read.floor)?;
        let step = self.0.homes.stream.at(reached.min(read.ceiling))?;
        let catalog =
            Some(&step.state.catalog).filter(|it| it.version() == read.catalog_version)?;
        self.0
            .guest_plans
            .get(&read.fingerprint)
            .filter(|it| Arc::ptr_eq(it.program.catalog(), catalog))
    }

    /// Lets a guest wait for its `reply`, if there is a place for it.
    fn put_up(&self, reply: impl Future<Output = Hosted> + Send + 'static) -> Begun<Hosted> {
        let Ok(place) = self.0.homes.guests.clone().try_acquire_owned() else {
            return Begun::Done(Err(Unhosted::NotNow));
        };
        Begun::Waiting(Box::pin(async move { (reply.await, drop(place)).0 }))
    }

    async fn answer_guest(self, read: ForwardedRead) -> Hosted {
        let ForwardedRead { fingerprint, query, catalog_version, params, floor, ceiling } = read;
        // The gateway is not behind, so it had better compute the answer itself.
        let patience = self.0.shards.endpoint().hedge_delay().max(LEAST_LAG_PATIENCE);
        let lagging = self.waits().begin(Stage::HomeStream);
        let step = timeout(patience, self.step_within(floor, ceiling)).await;
        drop(lagging);
        let catalog = step.map_err(|_| Unhosted::NotNow)?.state.catalog.clone();
        if catalog.version() != catalog_version {
            return Err(Unhosted::NotNow);
        }
        let (plan, bounds) = (self.guest_plan(fingerprint, query, catalog), (floor, ceiling));
        let query = timeout(HOME_PATIENCE, plan).await.map_err(|_| Unhosted::NotNow)??;
        match self.attempt_here(&query, &params, bounds) {
            Ok(outcome) => reply_of(&query, outcome),
            Err(obstacle) => Box::pin(self.finish_guest(&query, &params, bounds, obstacle)).await,
        }
    }

    async fn finish_guest(
        &self,
        query: &Arc<ViewQuery>,
        params: &[Value],
        bounds: Bounds,
        obstacle: Obstacle,
    ) -> Hosted {
        let _filling = self.waits().begin(Stage::HomeFill);
        let outcome = timeout(HOME_PATIENCE, self.overcome(query, params, bounds, obstacle)).await;
        reply_of(query, outcome.map_err(|_| Unhosted::NotNow)?)
    }

    /// The program with this `fingerprint`, for `catalog`.
    async fn guest_plan(
        &self,
        fingerprint: Fingerprint,
        query: Option<Arc<Query>>,
        catalog: Arc<Catalog>,
    ) -> Result<Arc<ViewQuery>, Unhosted> {
        let GuestPlans { plans, most } = &self.0.guest_plans;
        let carried = match self.0.guest_plans.get(&fingerprint) {
            Some(known) if Arc::ptr_eq(known.program.catalog(), &catalog) => return Ok(known),
            Some(known) => known.carried_to(&catalog),
            // To evict another would have both planned again and again.
            None if plans.read().len() >= *most => return Err(Unhosted::NotThisStatement),
            None => None,
        };
        let planned = match (carried, query) {
            (None, Some(query)) => {
                let plan = blocking::if_long(move || ViewQuery::of(&query, &catalog));
                self.0.config.blocking.movable(None, plan.boxed()).await
            }
            (None, None) => return Err(Unhosted::Unplanned),
            (carried, _) => carried,
        };
        let planned = planned.filter(|it| it.program.fingerprint() == fingerprint);
        let planned = Arc::new(planned.ok_or(Unhosted::NotThisStatement)?);
        plans.write().insert(fingerprint, (planned.clone(), AtomicU32::new(0)));
        Ok(planned)
    }
}

fn reply_of(query: &ViewQuery, outcome: Outcome) -> Hosted {
    match outcome {
        Ok(Answer { rows: Ok(rows), since, upto }) if rows.heap_size() <= MAX_REPLY_BYTES => {
            let reads_all_shards = query.homing.iter().any(|it| it.costs.reads_all_shards());
            Ok(HostedAnswer { rows, since, upto, fills: query.take_fills(), reads_all_shards })
        }
        Ok(_) | Err(ReadError::TooLarge) => Err(Unhosted::NotThisKey),
        Err(_) => Err(Unhosted::NotNow),
    }
}
