//! Makes the rows of a store [resident](crate::resident) as it opens, if there is room for most of them.
//!
//! Lookups would do so too, but each with a seek of its own, and while a client waits. See `journal/warming-a-worker.md`.

use std::ops::ControlFlow;
use std::sync::Arc;

use weir_store::engine::{RECORDS, Snapshot};

use crate::end_of;
use crate::files::Files;
use crate::generations::Generation;
use crate::resident::header_of;
use crate::snapshot::RocksSnapshot;

/// What one call loads, and what one snapshot does. A chunk is not kept if its keys have been written since that.
const STEP_BYTES: usize = 4 << 20;
const SNAPSHOT_BYTES: usize = 256 << 10;
/// What beginning a scan counts for in those.
const SEEK_BYTES: usize = 4 << 10;

/// The key to go on from, unless the one pass has ended.
pub struct Preload(Option<Vec<u8>>);

impl Default for Preload {
    fn default() -> Self {
        Preload(Some(Vec::new()))
    }
}

impl Preload {
    /// Goes a little further, and says whether it did.
    pub fn advance(&mut self, generation: &Arc<Generation>) -> bool {
        let (resident, mut bytes) = (&generation.resident, 0);
        while bytes < STEP_BYTES
            && resident.admission.invites_preloading(resident.bytes())
            && let Some(from) = self.0.take()
        {
            self.0 = load_from(generation, &from, &mut bytes);
        }
        bytes > 0
    }
}

/// Loads some rows of the first segment that has any `from` a key on, and adds to `bytes`. Gives the key to go on from.
fn load_from(generation: &Arc<Generation>, from: &[u8], bytes: &mut usize) -> Option<Vec<u8>> {
    let mut first = None;
    let mut note = |key: &[u8], _: &[u8]| {
        first = Some(key.to_vec());
        ControlFlow::Break(())
    };
    // Damage is for the scrub to find.
    Files::of(generation.clone()).forwards((from, RECORDS), &mut note).ok()?;
    let (first, most_bytes) = (first?, *bytes + SNAPSHOT_BYTES);
    let header = header_of(&first)?;
    *bytes += SEEK_BYTES;
    if generation.huge_indexes.read().contains(&header[..4]) {
        return Some(end_of(&header[..4]));
    }
    let mut next = end_of(&header);
    let mut count = |key: &[u8], value: &[u8]| {
        if *bytes >= most_bytes {
            key.clone_into(&mut next);
            return ControlFlow::Break(());
        }
        *bytes += key.len() + value.len();
        ControlFlow::Continue(())
    };
    RocksSnapshot::of(generation.clone()).scan(&header, from.max(&header), &mut count).ok()?;
    Some(next)
}
