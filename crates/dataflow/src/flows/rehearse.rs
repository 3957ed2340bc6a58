//! A gateway finds a write's hints by taking it through its operators, as if it were the next entry.
//!
//! It goes by the keys that the gateway holds, since any that many workers hold will be among them. Operators that need
//! the same rows as others are mostly left out.
//!
//! Nothing is patched, and nothing rests on the write itself: each hint is a lookup at a real position. So the write
//! may be of another snapshot, be redone by the leader, or be refused.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use tokio::time::timeout;
use weir_types::{Change, Position};

use super::Flows;
use super::amend::step_after;
use super::demand::Mode;
use super::lookups::Lookups;
use super::run::Run;
use crate::hints::{Hint, can_be_hinted};
use crate::limits::{
    FULL_REHEARSAL_ODDS, HINT_BYTES_PER_ROW, LEAST_HINTED_WORKERS, MAX_HINT_BYTES,
    MAX_REHEARSED_BYTES, MAX_REHEARSED_ROWS, REHEARSAL_COST,
};
use crate::operators::{Allowance, Flow};

/// The hints for some `changes`, which were made at `snapshot`.
pub async fn hints_for(
    source: &Arc<impl Lookups>,
    changes: &[Change],
    snapshot: Position,
) -> Bytes {
    match begin_rehearsal(source, changes, snapshot) {
        Some(run) => Box::pin(rehearse(source.flows(), run)).await,
        None => Bytes::new(),
    }
}

fn begin_rehearsal<L: Lookups>(
    source: &Arc<L>,
    changes: &[Change],
    snapshot: Position,
) -> Option<Box<Run<L>>> {
    let flows = source.flows();
    (1..=MAX_REHEARSED_ROWS).contains(&changes.len()).then_some(())?;
    let graph = flows.cells.live.read().graph.clone()?;
    changes.iter().any(|change| graph.takes_lookups(change.table)).then_some(())?;
    let step = flows.cells.reached();
    let (catalog, placement) = (&step.state.catalog, &step.state.placement);
    let rows = changes.iter().flat_map(|change| change.before.iter().chain(&change.after));
    let is_worth_it = (placement.workers.len() >= LEAST_HINTED_WORKERS
        || flows.cells.tuning.is_churned)
        && rows.map(|row| row.as_bytes().len()).sum::<usize>() <= MAX_REHEARSED_BYTES
        && Arc::ptr_eq(catalog, &graph.nodes.catalog)
        && Arc::ptr_eq(catalog, &flows.stream.at(snapshot)?.state.catalog);
    is_worth_it.then_some(())?;
    let next = step_after(&step, changes.iter().cloned().collect());
    let mode = Mode::rehearsing(step.position);
    let demand = flows.demand(&mode);
    let cost = REHEARSAL_COST * (1 + changes.len() as u64 / 4);
    let allowance = Allowance { cost, bytes: flows.max_bytes };
    let is_full = step.position.0.is_multiple_of(FULL_REHEARSAL_ODDS);
    let is_wanted = |it| if is_full { graph.takes_lookups(it) } else { graph.adds_hints(it) };
    let flow =
        Flow::of_affected(graph.clone(), vec![step, next], is_wanted, Some(&demand), allowance);
    Some(Box::new(Run::with(source.clone(), flow, mode)))
}

async fn rehearse(flows: &Flows, mut run: Box<Run<impl Lookups>>) -> Bytes {
    // A write waits only so long for a slow replica. It then goes with the hints that it has.
    if run.finish().now_or_never().is_none() {
        let wait = flows.lookup_patience.lock().rather_than_look_up();
        if timeout(wait, run.finish()).await.is_err() {
            flows.metrics.late_hints.inc();
        }
    }
    run.flow.note_idle_outputs();
    let mut used = run.take_rehearsal().0.into_inner();
    let [step, next] = run.flow.steps() else { unreachable!("it has one entry") };
    {
        let table = flows.hints.read();
        let is_wanted = table.is_wanted(next);
        used.retain(|(range, _)| is_wanted(range) && can_be_hinted(range, &step.state.catalog));
    }
    used.sort_unstable_by(|(a, _), (b, _)| (a.index, &a.key).cmp(&(b.index, &b.key)));
    used.dedup_by(|(a, _), (b, _)| (a.index, &a.key) == (b.index, &b.key));
    let (room, mut hints) =
        (MAX_HINT_BYTES + HINT_BYTES_PER_ROW * next.entry.changes.len(), Vec::new());
    for (range, rows) in &used {
        let rows = run.flow.graph().nodes.narrowed(range.index, rows);
        if rows.heap_size() <= MAX_HINT_BYTES / 2
            && hints.len() + range.key.as_bytes().len() + rows.heap_size() <= room
        {
            let hint: Hint = (step.position, range.index, range.key.as_bytes(), rows);
            hints = postcard::to_extend(&hint, hints).expect("a hint can be encoded");
            flows.metrics.hints.inc();
        }
    }
    hints.into()
}
