//! Finds out from the store which plan of a [race](super::race) begins with few rows, before any has read many.
//!
//! A *scout* reads the head of a list, or a few rows of a range from two shards, among which rows are dealt by a hash. What it
//! reads only chooses the favourite, so it is not among a transaction's reads.

use std::sync::Arc;

use bytes::Bytes;
use weir_expr::{Comparison, Context, Expr};
use weir_plan::{Lookup, Prefix, Range, Reduce, Selection, Target};
use weir_types::{ShardId, Value, fuel};

use super::scan::{key_of, span_of};
use super::{Run, Ticket};
use crate::Page;
use crate::limits::{CHEAP_FUEL, SCOUTED_ROWS_OF_SHARD, SCOUTED_SHARDS};
use crate::scope::Scope;
use crate::step::{Access, Bounds, Start, Step};

/// The scouts of one plan, grouped as its [starts](Step::starts) are.
pub(super) struct Scouts(Vec<Vec<Scout>>);

enum Scout {
    /// About how many rows there are, unless they are many.
    Back(Option<usize>),
    InList(Ticket<Prefix>, usize),
    InRange(Ticket<Vec<Page>>),
}

fn length(head: &Prefix, most: usize) -> Option<usize> {
    Some(head.rows.len()).filter(|&rows| head.is_complete && rows <= most)
}

/// Any few rows whose `column` is within `bounds`.
fn few_within(column: usize, bounds: &Bounds, context: &Context) -> Option<Selection> {
    let mut tests = Vec::new();
    for (edge, by) in [(&bounds.least, Comparison::Ge), (&bounds.most, Comparison::Le)] {
        let Some((value, _)) = edge else { continue };
        let is_unknown = |it: &Expr| matches!(it, Expr::Param(it) if *it >= context.params.len());
        (!value.contains(&is_unknown)).then_some(())?;
        let value = value.eval(&[], context).ok().filter(|it| !it.is_null())?;
        tests.push(Expr::Column(column).compare(by, Expr::Literal(value)));
    }
    let reduce = Reduce::First { order: Vec::new(), limit: SCOUTED_ROWS_OF_SHARD };
    Some(Selection { filter: Some(Expr::and(tests)), project: Some(Vec::new()), reduce })
}

/// What to ask for the range of a `start` with no key, which is dealt among so many `shards`.
fn round_for(
    start: &Start,
    context: &Context,
    shards: u16,
) -> Option<Vec<(Lookup, Option<Bytes>)>> {
    let (columns, bounds, _) = start.edges?;
    let few = fuel::attempt(CHEAP_FUEL, || few_within(columns[0].column, bounds, context))??;
    let (index, selection) = (start.access.index, Arc::new(few));
    let of_shard = |shard| {
        (
            Lookup { index, target: Target::Shard(ShardId(shard)), selection: selection.clone() },
            None,
        )
    };
    Some((0..SCOUTED_SHARDS.min(shards)).map(of_shard).collect())
}

/// About how many rows that range has, unless they are many. With none in those `pages`, it may well have some elsewhere.
fn rows_in(pages: &[Page], shards: u16) -> Option<usize> {
    let rows = pages.iter().map(|page| {
        let rows = page.found.rows.len();
        (page.resume.is_none() && rows < SCOUTED_ROWS_OF_SHARD).then_some(rows)
    });
    rows.sum::<Option<usize>>().map(|rows| (rows + 1) * usize::from(shards) / pages.len())
}

impl Scout {
    /// There is none if its key or its bounds are costly to compute, or fail.
    fn send(start: &Start, (params, rows): (&[Value], usize), run: &mut Run) -> Option<Scout> {
        let (index, context) = (start.access.index, run.context(params));
        run.scope.is_none_or(|scope| scope.knows(start.access)).then_some(())?;
        let Some(key) = fuel::attempt(CHEAP_FUEL, || key_of(start.access, run, params))?.ok()?
        else {
            return Some(Scout::Back(Some(0)));
        };
        if key.is_empty() {
            let round = round_for(start, &context, run.snapshot.shard_count())?;
            return Some(Scout::InRange(run.request_pages(round)));
        }
        let mut range = Range::head(index, key, rows);
        if let Some(edges) = start.edges {
            let span = fuel::attempt(CHEAP_FUEL, || span_of(&range.key, edges, &context))?.ok()?;
            let Some(span) = span else { return Some(Scout::Back(Some(0))) };
            range.bounds = Some(Box::new(span));
        }
        Some(match run.at_hand(&range) {
            Some(head) => Scout::Back(length(&head, rows)),
            None => Scout::InList(run.request_range(range), rows),
        })
    }

    /// What it has found, if it is back.
    fn report(&self, run: &Run) -> Option<Option<usize>> {
        Some(match self {
            Scout::Back(rows) => *rows,
            Scout::InList(ticket, most) => length(ticket.get()?, *most),
            Scout::InRange(ticket) => rows_in(ticket.get()?, run.snapshot.shard_count()),
        })
    }
}

impl Scouts {
    /// Each reads up to so many `rows` of a list.
    pub fn send(plan: &Step, params: &[Value], rows: usize, run: &mut Run) -> Scouts {
        let Some(starts) = plan.starts() else { return Scouts(vec![Vec::new()]) };
        let mut send = |group: &Vec<Start>| {
            group.iter().filter_map(|start| Scout::send(start, (params, rows), run)).collect()
        };
        Scouts(starts.iter().map(&mut send).collect())
    }

    /// Whether the plan has a start that could be scouted.
    pub fn are_any(&self) -> bool {
        self.0.iter().any(|group| !group.is_empty())
    }

    /// Once all are back: about how many rows the plan begins with, unless those are many.
    pub fn report(&self, run: &Run) -> Option<Option<usize>> {
        let mut sum = Some(0);
        for group in &self.0 {
            let reports =
                group.iter().map(|scout| scout.report(run)).collect::<Option<Vec<_>>>()?;
            sum = sum.zip(reports.into_iter().flatten().min()).map(|(sum, rows)| sum + rows);
        }
        Some(sum)
    }
}

impl Scope {
    /// Whether `step` begins with a short range, whose edges `context` gives, and finds all its other rows by their keys.
    pub(crate) async fn is_led_by_short_range(&self, step: &Step, context: &Context<'_>) -> bool {
        let mut unkeyed = step.accesses().into_iter().filter(|access| access.key.is_empty());
        let starts = step.starts().unwrap_or_default();
        let is_only = |it: &&Start| {
            it.access.key.is_empty() && unkeyed.all(|other| other.index == it.access.index)
        };
        let ([group], snapshot) = (&starts[..], &self.shared.snapshot) else { return false };
        let start = group.first().filter(is_only).filter(|it| self.knows(it.access));
        let Some(round) = start.and_then(|it| round_for(it, context, snapshot.shard_count()))
        else {
            return false;
        };
        snapshot
            .pages(round)
            .await
            .is_ok_and(|pages| rows_in(&pages, snapshot.shard_count()).is_some())
    }

    /// The snapshot lacks the indexes of a table that its transaction has made.
    fn knows(&self, access: &Access) -> bool {
        self.shared.stored.index(access.index).is_some()
    }
}
