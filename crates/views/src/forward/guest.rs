//! The home's side of a forwarded read. It is served as this worker's own reads are, in the same turns, but it is
//! never forwarded again. It is answered from after the gateway's position only once the cells no longer have their
//! versions there. Such a fill would fetch the busiest keys again, and so make the reads behind it later still.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use futures::FutureExt;
use tokio::time::timeout;
use weir_plan::{Catalog, Query};
use weir_types::blocking;

use super::messages::{ForwardedRead, HostedAnswer, Unhosted};
use crate::guest_plans::{Fingerprint, GuestPlans};
use crate::home::limits::*;
use crate::outcome::{Answer, ReadError};
use crate::parts::Views;
use crate::query::ViewQuery;

impl Views {
    pub(super) async fn host(self, read: ForwardedRead) -> Result<HostedAnswer, Unhosted> {
        self.0.homes.hosted.inc();
        let _place = self.0.homes.guests.try_acquire().map_err(|_| Unhosted::NotNow)?;
        timeout(HOME_PATIENCE, self.answer_guest(read)).await.unwrap_or(Err(Unhosted::NotNow))
    }

    async fn answer_guest(&self, read: ForwardedRead) -> Result<HostedAnswer, Unhosted> {
        let ForwardedRead { fingerprint, query, catalog_version, params, floor, ceiling } = read;
        let catalog = self.step_within(floor, ceiling).await.state.catalog.clone();
        if catalog.version() != catalog_version {
            return Err(Unhosted::NotNow);
        }
        let query = self.guest_plan(fingerprint, query, catalog).await?;
        match self.read_within(&query, &params, (floor, ceiling)).await {
            Ok(Answer { rows: Ok(rows), since, upto }) if rows.heap_size() <= MAX_REPLY_BYTES => {
                let reads_all_shards = query.homing.iter().any(|it| it.costs.reads_all_shards());
                Ok(HostedAnswer { rows, since, upto, fills: query.take_fills(), reads_all_shards })
            }
            Ok(_) | Err(ReadError::TooLarge) => Err(Unhosted::NotThisKey),
            Err(_) => Err(Unhosted::NotNow),
        }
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
