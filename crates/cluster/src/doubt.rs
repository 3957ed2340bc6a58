//! Tells the catalog whether release 0.2 may have left rows that break its constraints, or wrong plans.
//!
//! That follows from the rest of the state, and so is in no format. It is worked out when the state is read, and whenever the
//! catalog is edited. So a doubt outlasts its cause until the next edit, which can only cost time.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use weir_plan::Catalog;

use crate::ClusterState;

impl ClusterState {
    /// Takes a `catalog` that was stored apart from the rest. Neither its doubt nor a raise of the format changes its version,
    /// so it may know of neither.
    pub fn adopt(&mut self, catalog: Arc<Catalog>) {
        self.catalog = catalog;
        if self.has_left_first_format() {
            Arc::make_mut(&mut self.catalog).raise_format();
        }
        self.settle_doubt();
    }

    pub(crate) fn settle_doubt(&mut self) {
        let is_of_0_2 = self.id.is_some() && !self.has_left_first_format();
        Arc::make_mut(&mut self.catalog).set_unverified(
            is_of_0_2 || self.has_outdated_plans || !self.unverified_tables.is_empty(),
        );
    }
}

impl Serialize for ClusterState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        ClusterState::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for ClusterState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut state = ClusterState::deserialize(deserializer)?;
        state.settle_doubt();
        Ok(state)
    }
}
