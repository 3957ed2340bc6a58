//! Follows the paths that workers want from the rows of a write, and gives the [notes](crate::far) that it is to carry.
//!
//! Nothing rests on the write itself: each note is a lookup at a real position. So the write may be of another snapshot, be redone by
//! the leader, or be refused. A note that is left out costs its followers a lookup, and nothing else.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use smallvec::SmallVec;
use tokio::time::{Instant, timeout_at};
use weir_log::Step;
use weir_plan::{Prefix, Range};
use weir_types::Change;

use crate::far::{FORMAT, Path, Scouting};
use crate::fill::Filler;
use crate::flows::Mode;
use crate::limits::MAX_SCOUTED_ROWS;
use crate::operators::Kept;

/// The hints for a write with these `changes`.
pub async fn hints_for(filler: &Arc<Filler>, changes: &[Change]) -> Bytes {
    let paths = wanted_paths(filler, changes);
    if paths.is_empty() {
        return Bytes::new();
    }
    let step = filler.cells.reached();
    if step.state.format < FORMAT {
        return Bytes::new();
    }
    let (mut scouting, mut deadline) = (Scouting::new(&step.state.catalog, &paths, changes), None);
    while let ranges = scouting.ranges()
        && !ranges.is_empty()
    {
        let prefixes = read(filler, &step, &ranges, &mut deadline).await;
        scouting.take(&ranges, &prefixes);
    }
    filler.flows.metrics.hints.inc_by(scouting.count() as u64);
    scouting.finish(step.position)
}

fn wanted_paths(filler: &Filler, changes: &[Change]) -> SmallVec<[Arc<[Path]>; 2]> {
    let (far, mut all) = (filler.flows.far.read(), SmallVec::<[Arc<[Path]>; 2]>::new());
    for change in changes.iter().filter(|_| changes.len() <= MAX_SCOUTED_ROWS) {
        if all.iter().all(|paths| paths[0].table != change.table) {
            all.extend(far.paths_from(change.table).cloned());
        }
    }
    all
}

/// The first rows of those `ranges` that can be had by a `deadline`, which is set when the write first has to wait.
async fn read(
    filler: &Arc<Filler>,
    step: &Arc<Step>,
    ranges: &[Range],
    deadline: &mut Option<Instant>,
) -> Vec<Option<Prefix>> {
    let (flows, mode) = (&filler.flows, Mode::new(None));
    let mut prefixes = Vec::from_iter(
        ranges.iter().map(|range| flows.demand(&mode).at_hand(range, step.position)),
    );
    let missing = ranges.iter().zip(&prefixes).filter(|(_, prefix)| prefix.is_none());
    let missing = Vec::from_iter(missing.map(|(range, _)| range.clone()));
    if missing.is_empty() {
        return prefixes;
    }
    flows.metrics.hint_lookups.inc_by(missing.len() as u64);
    let mut fetch = Box::pin(filler.fetch(step, &missing));
    let fetched = match fetch.as_mut().now_or_never() {
        Some(fetched) => Ok(fetched),
        None => {
            let (began, wait) =
                (Instant::now(), flows.lookup_patience.lock().rather_than_look_up());
            let fetched = timeout_at(*deadline.get_or_insert(began + wait), fetch).await;
            flows.lookup_patience.lock().note(began.elapsed());
            fetched
        }
    };
    match fetched {
        Ok(Ok(versions)) => {
            let gaps = prefixes.iter_mut().filter(|prefix| prefix.is_none());
            gaps.zip(versions).for_each(|(gap, version)| *gap = Some(version.prefix));
        }
        _ => _ = flows.metrics.late_hints.inc(),
    }
    prefixes
}
