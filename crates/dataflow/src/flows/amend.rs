//! A kept key as a transaction sees it, at the cost of the transaction's own writes.
//!
//! Those are taken through the operators as if they were the next entry of the log, in a flow that patches nothing but
//! a copy of the key's head.

use std::sync::Arc;

use weir_log::Step;
use weir_plan::{Changes, Prefix, Range};

use super::lookups::Lookups;
use super::run::Run;
use crate::keys::{Part, Shape};
use crate::operators::{Allowance, Flow};

/// What `changes` would make of the first rows of `range`, which are `prefix` at `step`. It may give fewer rows,
/// or fail to tell.
pub async fn amend_head(
    source: &Arc<impl Lookups>,
    step: &Arc<Step>,
    (range, prefix): (&Range, Prefix),
    changes: Changes,
) -> Option<Prefix> {
    let (flows, catalog) = (source.flows(), &step.state.catalog);
    let (index, columns) = (catalog.index(range.index)?, range.key.columns().count());
    let shape = Arc::new(Shape::new(index, columns, Part::of(range)?, catalog));
    let graph = flows.cells.live.read().private_graph(&shape, catalog);
    let steps = vec![step.clone(), step_after(step, changes)];
    let flow = Flow::new(
        graph,
        steps,
        &[shape.table],
        Allowance { cost: u64::MAX, bytes: flows.max_bytes },
    );
    let mut run = Run::new(source.clone(), flow, Some(range.key.digest())).up_to(step.position);
    run.finish().await;
    let mut patches = run.flow.take_finished().pop()?.patches?.pop().unwrap_or_default().all;
    patches.retain(|patch| patch.key == range.key);
    let wanted = range.rows.max(prefix.rows.len());
    flows.cells.patched(&shape, (prefix, wanted), &patches)
}

/// What the next step would be if it had these `changes`, and no time had passed.
fn step_after(step: &Step, changes: Changes) -> Arc<Step> {
    let mut next = Step {
        position: step.position.next(),
        entry: Default::default(),
        state: step.state.clone(),
    };
    (next.entry.time, next.entry.changes) = (step.entry.time, changes);
    Arc::new(next)
}
