//! A replica's watch on the writes that come while a load is inspected, and afterwards.
//!
//! A breach counts only in a shard that has every record, since a missing one may be the referent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use weir_cluster::{ClusterState, MigrationId};
use weir_plan::Changes;
use weir_types::{ShardId, fuel};

use super::checks::Checks;
use super::{Finding, Inspection, Manifest, Packed};
use crate::abandoned;
use crate::engine::{Engine, EngineError};

/// What this replica knows of the loads that it has been asked to inspect. Whatever might make an
/// inspection untrue voids it, and the gateway's next question begins another.
#[derive(Default)]
pub struct Inspections {
    loads: BTreeMap<MigrationId, Watch>,
    begun: u64,
}

struct Watch {
    number: u64,
    attempt: u32,
    manifest: Arc<Manifest>,
    checked: BTreeSet<ShardId>,
    checks: Arc<Mutex<Checks>>,
    stage: Stage,
}

enum Stage {
    Passing,
    /// The pass is over, and what it saw is durable.
    Ready(Packed),
    /// The disk had no room for the parcel, say.
    Failed,
}

impl Inspections {
    /// Starts to check writes against the records of a load, and numbers the `pass` that goes with that.
    pub fn begin(&mut self, pass: &mut Inspection, attempt: u32) {
        self.begun += 1;
        pass.number = self.begun;
        let watch = Watch {
            number: pass.number,
            attempt,
            manifest: pass.manifest.clone(),
            checked: pass.checked.clone(),
            checks: pass.checks.clone(),
            stage: Stage::Passing,
        };
        self.loads.insert(watch.manifest.load, watch);
    }

    pub fn is_wanted(&self, number: u64) -> bool {
        self.loads.values().any(|watch| watch.number == number)
    }

    /// Ends the pass with this number, which has failed unless it is given.
    pub fn end(&mut self, number: u64, pass: Option<Inspection>) {
        if let Some(watch) = self.loads.values_mut().find(|watch| watch.number == number) {
            watch.stage = pass.map_or(Stage::Failed, |pass| Stage::Ready(pass.packed()));
        }
    }

    /// What to tell a gateway, unless a pass must be begun for it. There are `held` shards here.
    pub(super) fn finding(&self, load: MigrationId, attempt: u32, held: usize) -> Option<Finding> {
        let watch = self.loads.get(&load)?;
        let complete: Vec<ShardId> = match &watch.stage {
            Stage::Passing => return Some(Finding::Pending),
            Stage::Ready(Packed { short, .. }) => {
                watch.checked.iter().copied().filter(|shard| !short.contains(shard)).collect()
            }
            Stage::Failed => Vec::new(),
        };
        if let Some(breach) =
            complete.iter().find_map(|shard| watch.checks.lock().breaches.get(shard).cloned())
        {
            return Some(Finding::Broken(breach));
        }
        (complete.len() == held || attempt <= watch.attempt).then_some(Finding::Vouched(complete))
    }

    /// Checks the changes that have just been written to `engine`.
    ///
    /// All tables wait for this, and the `WHERE` of a unique index may cost anything. So an inspection whose checks run out
    /// of fuel is void, and the next one sees those changes on the disk.
    pub fn follow(&mut self, changes: &Changes, engine: &dyn Engine) -> Result<(), EngineError> {
        let (mut snapshot, mut outcome) = (None, Ok(()));
        let mut check = |Watch { manifest, checked, checks, .. }: &Watch| {
            for slot in &manifest.slots {
                let has_fuel = |_: &_| fuel::spend(0).is_ok();
                let threats = changes.iter().take_while(has_fuel).filter_map(|it| slot.threat(&it));
                for key in threats.filter(|key| checked.contains(&key.shard(manifest.shard_count)))
                {
                    let disk = &**snapshot.get_or_insert_with(|| engine.snapshot());
                    checks.lock().threaten(slot, key, disk)?;
                }
            }
            Ok(())
        };
        let allowance = fuel::PAGE + abandoned::usual_fuel(changes);
        self.loads.retain(|_, watch| {
            let checked = fuel::within(allowance, || check(watch));
            checked.map(|it| outcome = outcome.clone().and(it)).is_some()
        });
        outcome
    }

    /// Gives up the rows of a load that is being added to its table, if they are ready. They are in no entry
    /// of the log, so the other loads that they could break must be inspected again.
    pub fn conclude(&mut self, manifest: &Manifest) -> Option<Packed> {
        let watch = self.loads.remove(&manifest.load);
        self.loads.retain(|_, other| !manifest.may_break(&other.manifest));
        let Stage::Ready(packed) = watch?.stage else { return None };
        Some(packed)
    }

    /// Whether the rows of a load have been packed, so that its records need not be read again.
    pub fn is_ready(&self, load: MigrationId) -> bool {
        self.loads.get(&load).is_some_and(|watch| matches!(watch.stage, Stage::Ready(_)))
    }

    pub fn forget_ended(&mut self, state: &ClusterState) {
        self.loads.retain(|load, _| state.migrations.contains_key(load));
    }

    pub fn void_all(&mut self) {
        self.loads.clear();
    }
}
