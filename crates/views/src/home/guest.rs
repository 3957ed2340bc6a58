//! The home's side of a forwarded read. It is served as this worker's own reads are, in the same turns, but it is
//! never forwarded again. It is answered from after the gateway's position only once the cells no longer have their
//! versions there. Such a fill would fetch the busiest keys again, and so make the reads behind it later still.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use futures::FutureExt;
use parking_lot::RwLock;
use tokio::time::timeout;
use weir_plan::{Catalog, Query};
use weir_types::{HashMap, blocking};

use super::limits::*;
use super::messages::{ForwardedRead, HostedAnswer, Unhosted};
use crate::{Answer, ReadError, ViewQuery, Views};

type Fingerprint = [u8; 16];

/// The programs of other workers' reads, each with the number of reviews since it was used.
pub struct GuestPlans {
    plans: RwLock<HashMap<Fingerprint, (Arc<ViewQuery>, AtomicU32)>>,
    most: usize,
}

impl GuestPlans {
    /// For caches of this size.
    pub fn within(cache_bytes: usize) -> GuestPlans {
        let most = (cache_bytes / PLANS_SHARE / PLAN_BYTES).clamp(LEAST_PLANS, MAX_PLANS);
        GuestPlans { plans: RwLock::default(), most }
    }

    /// What they take beyond the few that there is always room for.
    pub fn bytes(&self) -> usize {
        self.plans.read().len().saturating_sub(LEAST_PLANS) * PLAN_BYTES
    }

    pub fn drop_unused(&self) {
        let mut plans = self.plans.write();
        plans.retain(|_, (_, unused)| unused.fetch_add(1, Relaxed) < MAX_UNUSED_REVIEWS);
    }

    fn get(&self, fingerprint: &Fingerprint) -> Option<Arc<ViewQuery>> {
        let plans = self.plans.read();
        let (query, unused) = plans.get(fingerprint)?;
        unused.store(0, Relaxed);
        Some(query.clone())
    }
}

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
        let GuestPlans { plans, most } = &self.0.homes.plans;
        let carried = match self.0.homes.plans.get(&fingerprint) {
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
