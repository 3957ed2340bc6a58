//! A kept key as a transaction sees it, at the cost of the transaction's own writes, and a key that catches up from long ago.
//!
//! Either's changes are taken through the operators as if they were the next entry of the log, in a flow that patches nothing but
//! a copy of the key's head.

use std::sync::Arc;

use weir_log::Step;
use weir_plan::{Changes, Prefix, Range};
use weir_types::Change;

use super::lookups::Lookups;
use super::run::Run;
use crate::keys::{Part, Patch, Shape};
use crate::operators::{Allowance, Flow};

/// What `changes` would make of the first rows of `range`, which are `prefix` at `step`. It may give fewer rows,
/// or fail to tell.
pub async fn amend_head(
    source: &Arc<impl Lookups>,
    step: &Arc<Step>,
    (range, prefix): (&Range, Prefix),
    changes: Changes,
) -> Option<Prefix> {
    let (shape, patches) =
        patches_between(source, [step.clone(), step_after(step, changes)], range, u64::MAX).await?;
    let wanted = range.rows.max(prefix.rows.len());
    source.flows().cells.patched(&shape, (prefix, wanted), &patches)
}

/// The first rows of `range` at `step`, given its `prefix` at an earlier time and all the `changes` since, unless telling that would
/// cost more than `allowance`.
///
/// The stores cannot be read as they were so long ago. So the changes are undone, as if by the next entry, with lookups at `step`.
/// The patches for that lead from the present to the past, and are applied in reverse.
pub async fn catch_up(
    source: &Arc<impl Lookups>,
    step: &Arc<Step>,
    (range, prefix): (&Range, Prefix),
    (changes, time): (Vec<Change>, i64),
    allowance: u64,
) -> Option<Prefix> {
    let undo = |Change { table, before, after }| Change { table, before: after, after: before };
    let mut past = step_after(step, changes.into_iter().rev().map(undo).collect());
    Arc::get_mut(&mut past).expect("it is new").entry.time = time;
    let (shape, undoing) = patches_between(source, [step.clone(), past], range, allowance).await?;
    let patches = Vec::from_iter(
        undoing.into_iter().rev().map(|it| Patch { delta: it.delta.inverse(), ..it }),
    );
    let wanted = range.rows.max(prefix.rows.len());
    source.flows().cells.patched(&shape, (prefix, wanted), &patches)
}

/// The shape of `range`, and its patches from a real step to one that is made up.
async fn patches_between(
    source: &Arc<impl Lookups>,
    steps: [Arc<Step>; 2],
    range: &Range,
    allowance: u64,
) -> Option<(Arc<Shape>, Vec<Patch>)> {
    let step = steps[0].clone();
    let (flows, catalog) = (source.flows(), &step.state.catalog);
    let (index, columns) = (catalog.index(range.index)?, range.key.columns().count());
    let shape = Arc::new(Shape::new(index, columns, Part::of(range)?, catalog));
    let graph = flows.cells.live.read().private_graph(&shape, catalog);
    let flow = Flow::new(
        graph,
        steps.into(),
        &[shape.table],
        Allowance { cost: allowance, bytes: flows.max_bytes },
    );
    let mut run = Run::new(source.clone(), flow, Some(range.key.digest())).up_to(step.position);
    run.finish().await;
    let mut patches = run.flow.take_finished().pop()?.patches?.pop().unwrap_or_default().all;
    patches.retain(|patch| patch.key == range.key);
    Some((shape, patches))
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
