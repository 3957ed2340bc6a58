//! Which worker a store belongs to.
//!
//! The worker's [id](Address::id) is recorded in the same batch as the store's first shards, and never changes. The store
//! takes and drops shards by that id alone, so the entries that it replays mean the same at every address.

use std::collections::BTreeSet;

use weir_net::Address;
use weir_planted::Bug;

use crate::Store;
use crate::engine::EngineError;

impl Store {
    /// The id that it has recorded, once the cluster has shards.
    pub fn recorded_id(&self) -> Option<&str> {
        self.records().filter(|it| it.state.placement.is_placed())?.worker.as_deref()
    }

    /// The address of this store's worker, which is at `location` now. `None` means that the store is as good as empty.
    ///
    /// A store of release 0.2 or 0.3 has no id, and takes its location for that. This fails if the store shows that it is
    /// some other member's, since it would then be two replicas.
    pub fn address_at(&self, location: &Address) -> Result<Option<Address>, EngineError> {
        let Some(records) = self.records().filter(|it| it.state.placement.is_placed()) else {
            return Ok(None);
        };
        if Bug::TakeLocationForId.is_planted() {
            return Ok(Some(location.clone()));
        } else if let Some(id) = self.recorded_id() {
            return Ok(Some(location.with_id(id)));
        } else if records.holdings.is_empty() {
            return Ok(None);
        }
        let placement = &records.state.placement;
        let held = BTreeSet::from_iter(records.holdings.keys().copied());
        let has_just_those = |worker: &_| placement.shards_of(*worker).eq(held.iter().copied());
        let owners = Vec::from_iter(placement.workers.keys().copied().filter(has_just_those));
        // A store that an earlier release has run at two addresses may have shards left over, or lack some.
        let is_owner = |worker| owners.is_empty() || owners.contains(&worker);
        let has_all_of = |worker| {
            let assigned = BTreeSet::from_iter(placement.shards_of(worker));
            !assigned.is_empty() && assigned.is_subset(&held)
        };
        if placement.worker_at(location).is_some_and(|it| is_owner(it) || has_all_of(it)) {
            return Ok(Some(location.clone()));
        }
        let candidates = placement.workers.iter().filter(|(worker, _)| is_owner(**worker));
        Err(EngineError::Failed(format!(
            "its folder is of an earlier release, and is not that of a worker at {location}: start \
             it at its former address ({}), and move it once the upgrade has ended",
            Vec::from_iter(candidates.map(|(_, member)| member.address.as_str())).join(" or ")
        )))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use weir_cluster::{Adjustment, ClusterState, Command, Entry, Replica, WorkerId};
    use weir_types::Position;

    use super::*;
    use crate::engine::{Batch, Write};
    use crate::records::worker_key;
    use crate::writer::Writer;
    use crate::{Engine, MemoryEngine};

    /// The store of `a:1`, which has one shard. So has `b:1`, and `c:1` has the other.
    fn engine() -> Arc<MemoryEngine> {
        let replica =
            |id| Replica { worker: WorkerId(id), serving: true, leaving: false, since: 0 };
        let joins = ["a:1", "b:1", "c:1"].map(|it| Adjustment::Join(it.into(), String::new()));
        let place = Adjustment::Place(vec![vec![replica(0), replica(1)], vec![replica(2)]]);
        let commands = vec![
            Command::Init { id: 1, voters: vec![], workers: 3 },
            Command::Adjust { base: 1, adjustments: joins.into_iter().chain([place]).collect() },
        ];
        let (entry, mut state) = (Entry { commands, ..Entry::default() }, ClusterState::default());
        state.apply(&entry);
        let engine = Arc::new(MemoryEngine::default());
        let mut writer = Writer::new(
            crate::engine::DeferringEngine::new(engine.clone()),
            Arc::default(),
            "a:1".into(),
            None,
        );
        writer.apply(Position(1), &entry, &Arc::new(state));
        engine
    }

    fn address_at(engine: &Arc<MemoryEngine>, location: &str) -> Result<String, String> {
        let address = Store::open(engine.clone()).unwrap().address_at(&location.into());
        address.map(|it| format!("{:?}", it.unwrap())).map_err(|error| error.to_string())
    }

    #[test]
    fn a_store_has_its_id_at_any_location() {
        let addresses = ["a:1", "c:1", "d:1"].map(|it| address_at(&engine(), it).unwrap());
        assert_eq!(addresses, ["a:1", "a:1@c:1", "a:1@d:1"]);
    }

    #[test]
    fn one_with_no_id_opens_only_where_a_member_has_its_shards() {
        let engine = engine();
        engine.write(&Batch::from_iter([Write::Delete(&worker_key())])).unwrap();
        assert_eq!(address_at(&engine, "a:1").unwrap(), "a:1");
        for location in ["c:1", "d:1"] {
            assert!(address_at(&engine, location).unwrap_err().contains("(a:1 or b:1)"));
        }

        // Its first flush records the id, although no entry has come.
        let records = Store::open(engine.clone()).unwrap().records().cloned();
        let mut writer = Writer::new(
            crate::engine::DeferringEngine::new(engine.clone()),
            Arc::default(),
            "a:1".into(),
            records,
        );
        assert!(writer.begin_flush().is_some());
        assert_eq!(address_at(&engine, "d:1").unwrap(), "a:1@d:1");
    }
}
