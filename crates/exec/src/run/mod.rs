//! Runs a [`Step`] as a stream of batches.
//!
//! Nothing is read until it is asked for, so dropping the stream stops the work. A step that holds
//! rows takes their memory from the budget, and one that computes them does so in
//! [slices](crate::slices).

mod aggregate;
mod join;
mod scan;
mod top;

use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use weir_expr::{Expr, evaluate};
use weir_plan::TableFunction;
use weir_types::{HashSet, Key, Lease, Result, Row};

pub(crate) use self::join::Partners;
pub(crate) use self::scan::pages;
pub(crate) use self::top::sorted;
use crate::scope::Scope;
use crate::step::{Binding, Step, Wanted};

/// The rows in a batch that is made here. The store's pages come as they are.
pub(crate) const BATCH_ROWS: usize = 1024;

pub(crate) type Batches<'a> = BoxStream<'a, Result<Vec<Row>>>;

/// The rows for which the nearest join above seeks partners, if there is one.
pub(crate) type Probe = Option<Arc<[Row]>>;

pub(crate) fn run<'a>(step: &'a Step, scope: &'a Scope, probe: Probe) -> Batches<'a> {
    match step {
        Step::Scan(scan) => scan::found(scan, scope, &probe).map_ok(|found| found.rows).boxed(),
        Step::System(table) => deferred(async move {
            let rows = scope.shared.snapshot.system_rows(*table, &scope.catalog).await?;
            Ok(batches(rows.into_iter().map(Ok), scope))
        }),
        Step::Given(rows) => batches(rows.iter().cloned().map(Ok), scope),
        Step::Values { exprs, rows } => deferred(async move {
            scope.stock(exprs, 1).await?;
            let width = exprs.len().checked_div(*rows).unwrap_or(0);
            let row = move |at| evaluate(&exprs[at * width..][..width], &[], &scope.context());
            Ok(batches((0..*rows).map(row), scope))
        }),
        Step::Filter { input, predicate } => {
            let filter = move |rows| filter(predicate, rows, scope);
            run(input, scope, probe).map_ok(filter).try_flatten().boxed()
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

/// What `exprs` compute from each of `rows`. The new bytes go on `lease`.
pub(crate) async fn project(
    exprs: &[Expr],
    rows: &[Row],
    scope: &Scope,
    lease: &mut Lease,
) -> Result<Vec<Row>> {
    scope.stock(exprs, rows.len()).await?;
    let mut work = rows.iter().map(|row| evaluate(exprs, row, &scope.context()).map(Some));
    let mut projected = Vec::with_capacity(rows.len());
    while let Some((batch, made)) = scope.shared.batch(&mut work).await? {
        let bytes = made.used();
        drop(made);
        lease.grow(bytes)?;
        projected.extend(batch);
    }
    Ok(projected)
}

/// Like [`project`], in as many batches as the results need: a short row can make a very long one.
fn project_in_parts<'a>(
    exprs: &'a [Expr],
    rows: Vec<Row>,
    scope: &'a Scope,
) -> impl Stream<Item = Result<Vec<Row>>> + 'a {
    stream::try_unfold((rows.into_iter(), None), move |(mut rest, sent)| async move {
        drop::<Option<Lease>>(sent);
        if rest.len() == 0 {
            return Ok(None);
        }
        // Another step may have drawn on the stock since the last batch.
        scope.stock(exprs, rest.len()).await?;
        let mut work = rest.by_ref().map(|row| evaluate(exprs, &row, &scope.context()).map(Some));
        let batch = scope.shared.batch(&mut work).await?;
        Ok(batch.map(|(rows, lease)| (rows, (rest, Some(lease)))))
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

fn batches<'a>(
    rows: impl Iterator<Item = Result<Row>> + Send + 'a,
    scope: &'a Scope,
) -> Batches<'a> {
    sparse_batches(rows.map(|row| row.map(Some)), scope)
}

/// Batches from work that may come to nothing, which must not starve other tasks either.
fn sparse_batches<'a>(
    work: impl Iterator<Item = Result<Option<Row>>> + Send + 'a,
    scope: &'a Scope,
) -> Batches<'a> {
    let next = move |(mut work, sent): (std::iter::Fuse<_>, Option<Lease>)| async move {
        drop(sent);
        let batch = scope.shared.batch(&mut work).await?;
        Ok(batch.map(|(rows, lease)| (rows, (work, Some(lease)))))
    };
    stream::try_unfold((work.fuse(), None), next).boxed()
}

fn deferred<'a>(start: impl Future<Output = Result<Batches<'a>>> + Send + 'a) -> Batches<'a> {
    stream::once(start).try_flatten().boxed()
}

fn filter<'a>(predicate: &'a Expr, rows: Vec<Row>, scope: &'a Scope) -> Batches<'a> {
    let kept = |row: Row| predicate.holds(&row, &scope.context()).map(|holds| holds.then_some(row));
    sparse_batches(rows.into_iter().map(kept), scope)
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
    let steps = rows.into_iter().flat_map(move |row| {
        let (added, last) = match function.rows(&row, &scope.context()) {
            // A call is a step even if it yields no row, so that a slice can end after it.
            Ok(added) => (Some(added), Ok(None)),
            Err(error) => (None, Err(error)),
        };
        let append = move |values| Ok(Some(row.iter().cloned().chain(values).collect()));
        added.into_iter().flatten().map(append).chain([last])
    });
    sparse_batches(steps, scope)
}
