//! Runs a [`Step`] as a stream of batches.
//!
//! Nothing is read until it is asked for, so dropping the stream stops the work. A step that holds
//! rows takes their memory from the budget, and one that makes many lets other tasks run between
//! batches.

mod aggregate;
mod join;
mod scan;
mod top;

use std::sync::Arc;

use futures::future::ready;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use weir_expr::{Context, Expr, evaluate};
use weir_plan::TableFunction;
use weir_types::{HashSet, Key, Lease, Result, Row};

pub(crate) use self::join::Partners;
pub(crate) use self::scan::pages;
pub(crate) use self::top::sorted;
use crate::scope::Scope;
use crate::step::{Binding, Step, Wanted};

/// The rows in a batch that is made here. The store's pages come as they are.
pub(crate) const BATCH_ROWS: usize = 1024;
/// A batch is charged for only once it is whole, so one of computed rows ends after this much.
const BATCH_BYTES: usize = 4 << 20;

pub(crate) type Batches<'a> = BoxStream<'a, Result<Vec<Row>>>;

/// The rows for which the nearest join above seeks partners, if there is one.
pub(crate) type Probe = Option<Arc<[Row]>>;

pub(crate) fn run<'a>(step: &'a Step, scope: &'a Scope, probe: Probe) -> Batches<'a> {
    match step {
        Step::Scan(scan) => scan::found(scan, scope, &probe).map_ok(|found| found.rows).boxed(),
        Step::System(table) => deferred(async move {
            let rows = scope.shared.snapshot.system_rows(*table, &scope.catalog).await?;
            Ok(batches(rows.into_iter().map(Ok)))
        }),
        Step::Given(rows) => batches(rows.iter().cloned().map(Ok)),
        Step::Values { exprs, rows } => deferred(async move {
            scope.stock(exprs, 1).await?;
            let width = exprs.len().checked_div(*rows).unwrap_or(0);
            let row = move |at| evaluate(&exprs[at * width..][..width], &[], &scope.context());
            Ok(batches((0..*rows).map(row)))
        }),
        Step::Filter { input, predicate } => {
            let filter = move |rows| ready(filter(predicate, rows, &scope.context()));
            run(input, scope, probe).and_then(filter).boxed()
        }
        Step::Project { input, exprs } => {
            let project = move |rows| project_in_parts(exprs, rows, scope);
            run(input, scope, probe).map_ok(project).try_flatten().boxed()
        }
        Step::Restrict { input, bindings } => {
            restrict(run(input, scope, probe.clone()), bindings, &probe)
        }
        Step::Join(join) => join::run(join, scope, probe),
        Step::Aggregate { input, group, aggregates } => {
            deferred(aggregate::run(input, group, aggregates, scope, probe))
        }
        Step::Top { input, partition, cut } => {
            deferred(top::run(run(input, scope, probe), partition, cut, scope))
        }
        Step::Take { input, offset, limit } => take(run(input, scope, probe), *offset, *limit),
        Step::Union(inputs) => {
            stream::iter(inputs).flat_map(move |input| run(input, scope, probe.clone())).boxed()
        }
        Step::FlatMap { input, function } => {
            let expand = move |rows| expand(function, rows, scope);
            run(input, scope, probe).map_ok(expand).try_flatten().boxed()
        }
    }
}

/// All of a stream's rows, whose memory goes on `lease`.
pub(crate) async fn collect(mut batches: Batches<'_>, lease: &mut Lease) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    while let Some(batch) = batches.try_next().await? {
        lease.hold(&batch)?;
        if rows.is_empty() { rows = batch } else { rows.extend(batch) }
    }
    Ok(rows)
}

pub(crate) async fn project(exprs: &[Expr], rows: &[Row], scope: &Scope) -> Result<Vec<Row>> {
    scope.stock(exprs, rows.len()).await?;
    rows.iter().map(|row| evaluate(exprs, row, &scope.context())).collect()
}

/// Like [`project`], in as many batches as the results need: a short row can make a very long one.
fn project_in_parts<'a>(
    exprs: &'a [Expr],
    rows: Vec<Row>,
    scope: &'a Scope,
) -> impl Stream<Item = Result<Vec<Row>>> + 'a {
    stream::try_unfold((rows.into_iter(), None), move |(mut rest, sent)| async move {
        drop::<Option<Lease>>(sent);
        scope.stock(exprs, rest.len()).await?;
        let (mut part, mut bytes) = (Vec::with_capacity(rest.len()), 0);
        while bytes < BATCH_BYTES
            && let Some(row) = rest.next()
        {
            bytes += part.push_mut(evaluate(exprs, &row, &scope.context())?).heap_size();
        }
        // A huge row stays on a lease until the next is asked for, since its client may be slow.
        let lease =
            (bytes > 2 * BATCH_BYTES).then(|| scope.shared.budget.charge(bytes)).transpose()?;
        if rest.len() > 0 {
            tokio::task::yield_now().await;
        }
        Ok((!part.is_empty()).then_some((part, (rest, lease))))
    })
}

/// Lets other tasks run if `count` rows were enough work to hold them up.
pub(crate) async fn breathe(count: usize) {
    if count >= BATCH_ROWS / 4 {
        tokio::task::yield_now().await;
    }
}

/// Lets other tasks run now and then, in a loop that has come to its row number `at`.
pub(crate) async fn pace(at: usize) {
    if at % BATCH_ROWS == BATCH_ROWS - 1 {
        tokio::task::yield_now().await;
    }
}

fn batches<'a>(rows: impl Iterator<Item = Result<Row>> + Send + 'a) -> Batches<'a> {
    sparse_batches(rows.map(|row| row.map(Some)))
}

/// Batches from work that may come to nothing, which must not starve other tasks either.
fn sparse_batches<'a>(work: impl Iterator<Item = Result<Option<Row>>> + Send + 'a) -> Batches<'a> {
    let next = |mut work: std::iter::Fuse<_>| async move {
        let (mut rows, mut done) = (Vec::new(), 0);
        for row in Iterator::take(&mut work, BATCH_ROWS) {
            let row: Result<Option<Row>> = row;
            rows.extend(row?);
            done += 1;
        }
        breathe(done).await;
        Ok((done > 0).then_some((rows, work)))
    };
    stream::try_unfold(work.fuse(), next).boxed()
}

fn deferred<'a>(start: impl Future<Output = Result<Batches<'a>>> + Send + 'a) -> Batches<'a> {
    stream::once(start).try_flatten().boxed()
}

fn filter(predicate: &Expr, rows: Vec<Row>, context: &Context) -> Result<Vec<Row>> {
    let kept = |row: Row| predicate.holds(&row, context).map(|holds| holds.then_some(row));
    rows.into_iter().filter_map(|row| kept(row).transpose()).collect()
}

fn restrict<'a>(input: Batches<'a>, bindings: &[Binding], probe: &Probe) -> Batches<'a> {
    let mut tests: Vec<(Vec<usize>, HashSet<Key>)> = Vec::new();
    let (mut ours, mut theirs) = (Vec::new(), Vec::new());
    for Binding { column, wanted } in bindings {
        match wanted {
            Wanted::Values(values) => {
                tests.push((vec![*column], values.iter().map(|value| Key::of([value])).collect()));
            }
            Wanted::Probe(from) => {
                ours.push(*column);
                theirs.push(*from);
            }
        }
    }
    tests.extend(
        probe.iter().map(|rows| (ours.clone(), rows.iter().map(|r| r.key(&theirs)).collect())),
    );
    let restrict = move |mut rows: Vec<Row>| {
        rows.retain(|row| tests.iter().all(|(columns, keys)| keys.contains(&row.key(columns))));
        rows
    };
    input.map_ok(restrict).boxed()
}

fn take(input: Batches, offset: usize, limit: usize) -> Batches {
    stream::try_unfold((input, offset, limit), |(mut input, offset, limit)| async move {
        let batch = if limit == 0 { None } else { input.try_next().await? };
        Ok(batch.map(|mut rows| {
            let skipped = rows.drain(..offset.min(rows.len())).len();
            rows.truncate(limit);
            let rest = (input, offset - skipped, limit - rows.len());
            (rows, rest)
        }))
    })
    .boxed()
}

fn expand<'a>(function: &'a TableFunction, rows: Vec<Row>, scope: &'a Scope) -> Batches<'a> {
    batches(rows.into_iter().flat_map(move |row| {
        let (added, failure) = match function.rows(&row, &scope.context()) {
            Ok(added) => (Some(added), None),
            Err(error) => (None, Some(Err(error))),
        };
        let append = move |values| Ok(row.iter().cloned().chain(values).collect());
        added.into_iter().flatten().map(append).chain(failure)
    }))
}
