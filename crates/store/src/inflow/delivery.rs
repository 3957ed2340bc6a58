//! Writes what an inflow has gathered: a little by batches, and more as a parcel.
//!
//! A parcel takes long to make, and the stream goes on meanwhile. A key that it writes after the parcel has passed
//! that key is *late*. The parcel then gets another layer, which has those keys as they now are.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_types::IndexId;

use super::{Gathered, Purpose};
use crate::backfill::Rest;
use crate::engine::{Batch, Engine, EngineError, Parcel, Write};
use crate::sorter::Part;
use crate::writer::Writer;
use crate::{Backfills, keys};

/// The rows in one batch, which holds up the stream for about a millisecond.
const BATCH_ROWS: usize = 1024;
/// A few milliseconds' work on a parcel, which holds up nothing.
const STEP_ROWS: usize = 16 << 10;
const STEP_BYTES: usize = 4 << 20;
/// So many late keys get a layer at once. The stream waits for the last layer, so that is to have few.
const MAX_LATE: usize = 16 << 10;
const FEW_LATE: usize = 256;
const MAX_CLOSING_LAYERS: usize = 4;

/// Says whether the rows have been stored, and their cursors moved.
pub async fn run(gathered: Gathered, purpose: &Purpose, pace: &Backfills, rest: &mut Rest) -> bool {
    if gathered.rows.bytes() <= pace.replica().engine.bulk_limits().batched_bytes {
        return by_batches(gathered, purpose, pace, rest).await;
    }
    let _storing = pace.begin_storing();
    let outcome = by_parcel(gathered, purpose.clone(), pace, rest).await;
    outcome.inspect_err(|error| tracing::warn!(%error, "could not store some rows")) == Ok(true)
}

async fn by_batches(
    mut gathered: Gathered,
    purpose: &Purpose,
    pace: &Backfills,
    rest: &mut Rest,
) -> bool {
    loop {
        let purpose = purpose.clone();
        let write =
            move |writer: &mut Writer| (write_batch(&mut gathered, &purpose, writer), gathered);
        let outcome;
        (outcome, gathered) = rest.write(pace, write).await;
        if let Some(is_done) = outcome {
            return is_done;
        }
    }
}

/// Gives the outcome, unless there are more rows.
fn write_batch(gathered: &mut Gathered, purpose: &Purpose, writer: &mut Writer) -> Option<bool> {
    if !gathered.overtaken.follow(writer, |_| false) {
        return Some(false);
    }
    let mut batch = Batch::default();
    while batch.len() < BATCH_ROWS {
        match gathered.rows.next() {
            Ok(Some((key, value))) => {
                if writer.has_index(keys::index_of(key)) && !gathered.overtaken.has(key) {
                    batch.push(Write::Put(key, value));
                }
            }
            Ok(None) => return Some(writer.settle(purpose, &gathered.cursors, batch, None)),
            Err(_) => return Some(false),
        }
    }
    (!writer.store(batch)).then_some(false)
}

struct Packing {
    gathered: Gathered,
    engine: Arc<dyn Engine>,
    parcel: Box<dyn Parcel>,
    parts: BTreeSet<Part>,
    late: BTreeSet<Vec<u8>>,
    /// The last key of the rows that it has put in.
    last_put: Vec<u8>,
}

async fn by_parcel(
    gathered: Gathered,
    purpose: Purpose,
    pace: &Backfills,
    rest: &mut Rest,
) -> Result<bool, EngineError> {
    let (replica, parts) = (pace.replica(), gathered.rows.parts().collect());
    let (engine, parcel) = (replica.engine.clone(), replica.engine.parcel());
    let (late, last_put) = Default::default();
    let mut packing = Packing { gathered, engine, parcel, parts, late, last_put };
    let mut has_more = true;
    while has_more {
        if !packing.follow(&*replica.writer.lock().await) || replica.is_short_of_room().await {
            return Ok(false);
        }
        let step = replica.host.blocking(move || packing.advance().map(|more| (more, packing)));
        (has_more, packing) = rest.after(pace, step).await?;
    }
    for _ in 0..MAX_CLOSING_LAYERS {
        packing = replica.host.blocking(move || packing.prepare().map(|()| packing)).await?;
        if !packing.follow(&*replica.writer.lock().await) {
            return Ok(false);
        } else if packing.late.len() <= FEW_LATE {
            break;
        }
    }
    rest.write(pace, move |writer| packing.deliver(&purpose, writer)).await
}

impl Packing {
    fn follow(&mut self, writer: &Writer) -> bool {
        let Self { gathered: Gathered { overtaken, rows, .. }, parts, late, .. } = self;
        overtaken.follow(writer, |key| {
            let is_ours = parts.contains(&keys::part_of(key));
            let is_late = is_ours && key <= rows.last_key();
            late.extend(is_late.then(|| key.to_vec()));
            is_late || !is_ours
        })
    }

    /// Adds some rows to the parcel, and says whether there may be more.
    fn advance(&mut self) -> Result<bool, EngineError> {
        if self.late.len() >= MAX_LATE {
            self.add_layer()?;
        }
        let (Gathered { rows, overtaken, .. }, mut bytes) = (&mut self.gathered, 0);
        for _ in 0..STEP_ROWS.min(self.engine.bulk_limits().memory_bytes / 1024) {
            let Some((key, value)) = rows.next()? else { return Ok(false) };
            // A page that a convoy has kept may start within the one before, so an entry can come twice.
            if !overtaken.has(key) && key != self.last_put {
                self.parcel.put(key, value)?;
                key.clone_into(&mut self.last_put);
            }
            bytes += value.len();
            if bytes >= STEP_BYTES {
                break;
            }
        }
        Ok(true)
    }

    /// A key that is written after the snapshot here will be late again.
    fn add_layer(&mut self) -> Result<(), EngineError> {
        self.parcel.seal()?;
        let disk = self.engine.snapshot();
        for key in std::mem::take(&mut self.late) {
            match disk.get(&key)? {
                Some(value) => self.parcel.put(&key, &value)?,
                None => self.parcel.delete(&key)?,
            }
        }
        self.parcel.seal()
    }

    fn prepare(&mut self) -> Result<(), EngineError> {
        if self.late.len() > FEW_LATE {
            self.add_layer()?;
        }
        self.parcel.prepare()
    }

    fn deliver(mut self, purpose: &Purpose, writer: &mut Writer) -> Result<bool, EngineError> {
        if !self.follow(writer) {
            return Ok(false);
        }
        self.add_layer()?;
        let indexes = BTreeSet::<IndexId>::from_iter(self.parts.iter().map(|(index, _)| *index));
        let mut batch = Batch::default();
        for dropped in indexes.into_iter().filter(|&index| !writer.has_index(index)) {
            batch.push(Write::DeletePrefix(&keys::index_prefix(dropped)));
        }
        Ok(writer.settle(purpose, &self.gathered.cursors, batch, Some(self.parcel)))
    }
}
