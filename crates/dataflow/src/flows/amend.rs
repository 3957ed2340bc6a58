//! A kept key as a transaction sees it, at the cost of the transaction's own writes, and keys that catch up from long ago.
//!
//! Either's changes are taken through the operators as if they were the next entry of the log, in a flow that patches nothing but
//! copies of the heads.

use std::sync::Arc;

use weir_log::Step;
use weir_plan::{Changes, Prefix, Range};
use weir_types::{Change, HashMap, Key};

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
    let steps = [step.clone(), step_after(step, changes)];
    let Found { shape, patches, .. } =
        patches_between(source, (steps, false), &[range], u64::MAX).await?;
    let patches = Vec::from_iter(patches?.into_iter().filter(|it| it.key == range.key));
    let wanted = range.rows.max(prefix.rows.len());
    source.flows().cells.patched(&shape, (prefix, wanted), &patches)
}

/// What has become of some keys that were to catch up.
#[derive(Default)]
pub struct CaughtUp {
    /// The first rows of those that have, each with its number.
    pub prefixes: Vec<(usize, Prefix)>,
    /// Whether the others might at another try.
    pub is_worth_retrying: bool,
}

/// The first rows of some ranges of one shape at `step`, given their prefixes at one earlier time and all the `changes` since, unless
/// telling that would cost more than `allowance`. Most of that is to find out which keys a change reaches, so they share one flow.
///
/// The stores cannot be read as they were so long ago. So the changes are undone, as if by the next entry, with lookups at `step`.
/// The patches for that lead from the present to the past, and are applied in reverse.
pub async fn catch_up(
    source: &Arc<impl Lookups>,
    step: &Arc<Step>,
    heads: &[(&Range, &Prefix)],
    (changes, time): (Vec<Change>, i64),
    allowance: u64,
) -> CaughtUp {
    let undo = |Change { table, before, after }| Change { table, before: after, after: before };
    let mut past = step_after(step, changes.into_iter().rev().map(undo).collect());
    Arc::get_mut(&mut past).expect("it is new").entry.time = time;
    let ranges = Vec::from_iter(heads.iter().map(|(range, _)| *range));
    let Some(Found { shape, patches, was_unlucky }) =
        patches_between(source, ([step.clone(), past], true), &ranges, allowance).await
    else {
        return CaughtUp::default();
    };
    let mut caught_up = CaughtUp { prefixes: Vec::new(), is_worth_retrying: was_unlucky };
    let Some(undoing) = patches else { return caught_up };
    let mut by_key = HashMap::<Key, Vec<Patch>>::default();
    for patch in undoing.into_iter().rev() {
        let patches = by_key.entry(patch.key.clone()).or_default();
        patches.push(Patch { delta: patch.delta.inverse(), ..patch });
    }
    for (nth, &(range, prefix)) in heads.iter().enumerate() {
        let head = (prefix.clone(), range.rows.max(prefix.rows.len()));
        let patches = by_key.get(&range.key).map_or(&[][..], Vec::as_slice);
        let prefix = source.flows().cells.patched(&shape, head, patches);
        caught_up.prefixes.extend(prefix.map(|it| (nth, it)));
        tokio::task::yield_now().await;
    }
    caught_up
}

/// What a flow has found for some keys of one shape.
struct Found {
    shape: Arc<Shape>,
    /// Absent if it has given up. Some may be of other keys.
    patches: Option<Vec<Patch>>,
    was_unlucky: bool,
}

/// The patches of some `ranges` of one shape, from a real step to one that is made up, and that perhaps `is_undoing` the log's.
async fn patches_between(
    source: &Arc<impl Lookups>,
    (steps, is_undoing): ([Arc<Step>; 2], bool),
    ranges: &[&Range],
    allowance: u64,
) -> Option<Found> {
    let (step, (range, others)) = (steps[0].clone(), ranges.split_first()?);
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
    let mut run = Run::new(source.clone(), flow, Some(range.key.digest()))
        .also_for(others.iter().map(|it| it.key.digest()))
        .up_to(step.position, is_undoing);
    run.finish().await;
    let patches = run.flow.take_finished().pop()?.patches;
    let patches = patches.map(|mut it| it.pop().unwrap_or_default().all);
    Some(Found { shape, patches, was_unlucky: run.was_unlucky() })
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
