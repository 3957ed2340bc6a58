//! What the store records about itself, in the same batches as the rows, so that the rows, their
//! position and the cluster's state there become durable together.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_cluster::ClusterState;
use weir_format::{Version, Versioned};
use weir_types::{Position, ShardId};

use crate::backfill::{Cursors, Debts, Intake};
use crate::engine::{Batch, EngineError, Snapshot, Write};
use crate::holdings::Holding;
use crate::keys;
use crate::segments::Usual;
use crate::split::Inheritance;

/// The version of the encoding of keys and rows. Each record has a [version](Versioned) of its own.
const FORMAT: u32 = 18;

/// Lies before the large records, and fills a block of the engine's files. Otherwise a file's last rows would share
/// their block with the catalog, which every scan that came to them would decompress.
const SPACER: &[u8] = &[0; 8 << 10];

/// The catalog and the placement are recorded apart from the rest of the state: they are large,
/// and the rest changes more often.
#[derive(Clone, Copy)]
enum Record {
    Format,
    Position,
    Holdings,
    Catalog,
    Placement,
    OtherState,
    Debts,
    Cursors,
    Inheritance,
    /// Releases 0.2 and 0.3 neither write nor read it.
    Worker,
    /// Nor this, which is only a forecast.
    Uses,
}

impl Record {
    fn key(self) -> Vec<u8> {
        match self {
            Self::Format => keys::FORMAT.to_vec(),
            _ => [keys::RECORDS, &[self as u8]].concat(),
        }
    }

    fn write(self, value: &impl Serialize, batch: &mut Batch) {
        let bytes = postcard::to_stdvec(&Versioned::of(value)).expect("records serialize");
        if bytes.len() > 4 * SPACER.len() {
            batch.push(Write::Put(&[Self::Holdings.key(), vec![0]].concat(), SPACER));
        }
        batch.push(Write::Put(&self.key(), &bytes));
    }

    fn read<T: DeserializeOwned>(self, snapshot: &dyn Snapshot) -> Result<T, EngineError> {
        let bytes = snapshot.get(&self.key())?.unwrap_or_default();
        // A later release's store is sound, and must not be replaced as a damaged one is.
        Version::check(&bytes).map_err(|error| EngineError::Failed(error.to_string()))?;
        weir_types::decode(&bytes)
            .map(|read: Versioned<T>| read.value)
            .map_err(|error| EngineError::Corrupt(format!("a record is unreadable: {error}")))
    }
}

#[cfg(test)]
pub fn worker_key() -> Vec<u8> {
    Record::Worker.key()
}

/// How far a store has come.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Reached {
    pub position: Position,
    /// The log's clock there.
    pub time: i64,
    /// Only release 0.3 used this. It stays because the format has it.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub quiet_entries: u64,
}

/// The records as they were last written.
#[derive(Clone, Default)]
pub struct Records {
    /// The [id](crate::owner) of the store's worker.
    pub worker: Option<String>,
    pub reached: Reached,
    pub state: Arc<ClusterState>,
    pub holdings: BTreeMap<ShardId, Holding>,
    pub debts: Arc<Debts>,
    pub inheritance: Arc<Inheritance>,
    /// As they were read.
    pub cursors: Cursors,
    pub uses: Vec<Usual>,
}

impl Records {
    /// `None` for an empty engine.
    pub fn read(snapshot: &dyn Snapshot) -> Result<Option<Self>, EngineError> {
        if snapshot.get(&Record::Format.key())?.is_none() {
            return Ok(None);
        }
        let format: u32 = Record::Format.read(snapshot)?;
        if format != FORMAT {
            let message = format!("it has format {format}, and this program knows only {FORMAT}");
            return Err(EngineError::Failed(message));
        }
        let mut state: ClusterState = Record::OtherState.read(snapshot)?;
        state.adopt(Record::Catalog.read(snapshot)?);
        state.placement = Record::Placement.read(snapshot)?;
        let has_worker = snapshot.get(&Record::Worker.key())?.is_some();
        Ok(Some(Self {
            worker: has_worker.then(|| Record::Worker.read(snapshot)).transpose()?,
            reached: Record::Position.read(snapshot)?,
            state: Arc::new(state),
            holdings: Record::Holdings.read(snapshot)?,
            debts: Record::Debts.read(snapshot)?,
            inheritance: Record::Inheritance.read(snapshot)?,
            cursors: Record::Cursors.read(snapshot)?,
            uses: Record::Uses.read(snapshot).unwrap_or_default(),
        }))
    }

    /// Adds to `batch` how far the backfills have come.
    pub fn note(cursors: &Cursors, batch: &mut Batch) {
        Record::Cursors.write(cursors, batch);
    }

    /// Likewise how the indexes are used.
    pub fn note_uses(uses: &[Usual], batch: &mut Batch) {
        Record::Uses.write(&uses, batch);
    }

    /// Adds to `batch` whatever differs from `written`, and makes that the new `written`.
    pub fn update(
        written: &mut Option<Self>,
        worker: &str,
        reached: Reached,
        state: &Arc<ClusterState>,
        holdings: &BTreeMap<ShardId, Holding>,
        (intake, inheritance): (&Intake, &Arc<Inheritance>),
        batch: &mut Batch,
    ) {
        let first = written.is_none();
        let old = written.get_or_insert_default();
        if first {
            Record::Format.write(&FORMAT, batch);
        }
        if old.worker.as_deref() != Some(worker) {
            Record::Worker.write(&worker, batch);
            old.worker = Some(worker.to_owned());
        }
        Record::Position.write(&reached, batch);
        old.reached = reached;
        if first || old.holdings != *holdings {
            Record::Holdings.write(holdings, batch);
            old.holdings.clone_from(holdings);
        }
        if first || !Arc::ptr_eq(&old.debts, intake.debts()) {
            Record::Debts.write(intake.debts(), batch);
            Self::note(intake.cursors(), batch);
            old.debts = intake.debts().clone();
        }
        if first || !Arc::ptr_eq(&old.inheritance, inheritance) {
            Record::Inheritance.write(inheritance, batch);
            old.inheritance = inheritance.clone();
        }
        if first || !Arc::ptr_eq(&old.state, state) {
            if first || old.state.catalog.version() != state.catalog.version() {
                Record::Catalog.write(&state.catalog, batch);
            }
            if first || old.state.placement.version != state.placement.version {
                Record::Placement.write(&state.placement, batch);
            }
            let mut other = ClusterState::clone(state);
            (other.catalog, other.placement) = Default::default();
            Record::OtherState.write(&other, batch);
            old.state = state.clone();
        }
    }
}
