//! The programs of the reads that other workers have forwarded to this one.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RwLock;
use weir_types::HashMap;

use crate::home::limits::*;
use crate::query::ViewQuery;

pub type Fingerprint = [u8; 16];

/// The programs of other workers' reads, each with the number of reviews since it was used.
pub struct GuestPlans {
    pub plans: RwLock<HashMap<Fingerprint, (Arc<ViewQuery>, AtomicU32)>>,
    pub most: usize,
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

    pub fn get(&self, fingerprint: &Fingerprint) -> Option<Arc<ViewQuery>> {
        let plans = self.plans.read();
        let (query, unused) = plans.get(fingerprint)?;
        unused.store(0, Relaxed);
        Some(query.clone())
    }
}
