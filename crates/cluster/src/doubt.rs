//! Whether release 0.2 may have left wrong indexes, false constraints or wrong plans, which have yet to be verified.
//!
//! The catalog carries this doubt, so that a statement finds it at whichever position it runs. It follows from the rest of
//! the state, and so is in no format. It is worked out when the state is read, and after each command.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use weir_plan::Catalog;
use weir_types::TableId;

use crate::ClusterState;

impl ClusterState {
    /// Whether all that release 0.2 may have left wrong has been mended or marked. A new cluster begins in that release's
    /// format too, and is verified by its first raise. Once this holds, it holds for good.
    pub fn is_verified(&self) -> bool {
        self.has_left_first_format()
            && !self.has_outdated_plans
            && self.unverified_tables.is_empty()
    }

    /// How far the verification has come, if it keeps clients from anything.
    pub(crate) fn verification_left(&self) -> Option<String> {
        if self.is_verified() || self.catalog.object_count() == 0 {
            return None;
        }
        let all = self.tables_to_verify().count();
        let has_begun = self.has_left_first_format();
        let left = self.tables_to_verify().filter(|it| self.unverified_tables.contains(it));
        let done = if has_begun { all - left.count() } else { 0 };
        let views = if has_begun && !self.has_outdated_plans { "are" } else { "are not" };
        Some(format!(
            "clients wait until what release 0.2 stored has been verified: {done} of {all} tables \
             are done, and the views {views}; weir_migrations lists what is being rebuilt"
        ))
    }

    pub(crate) fn tables_to_verify(&self) -> impl Iterator<Item = TableId> {
        self.catalog.all_tables().filter(|it| it.derivation.is_none()).map(|it| it.id)
    }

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
        let is_unverified = self.id.is_some() && !self.is_verified();
        if self.catalog.is_unverified() != is_unverified {
            Arc::make_mut(&mut self.catalog).set_unverified(is_unverified);
        }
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
