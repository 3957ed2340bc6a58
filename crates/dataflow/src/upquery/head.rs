//! The first rows of a key of a materialization's index.
//!
//! No index has them in order, so all the key's rows are computed and the best are kept. A head of `k` of `n` rows
//! gets `2k + √n`, so that it seldom runs short as it is followed (Yi and others, *Efficient maintenance of
//! materialized top-k views*). Where an index on disk does have the order, a long key is [walked](Walk) instead.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use weir_plan::{Catalog, Derivation, Prefix, Range, Route, RowOrder, Walk, Way};
use weir_planted::Bug;
use weir_types::{IndexId, Key, Lease, PackedRow, PackedRows, Packer, Result, Row};

use super::limits::{
    AVERAGED_KEYS, GUESSED_COST, LEAST_PAGE_ROWS, LEAST_WALKED_COST, LOOKUP_COST,
    MAX_AVERAGED_COST, MAX_COST_BEFORE_WALK, MAX_HEAD_BYTES, MAX_PAGE_BYTES, MAX_SPARE_ROWS,
    MAX_WALKED_ROWS, MAX_WHOLE_BYTES, MAX_WHOLE_ROWS, PAGE_SHARE, WALKED_COST_PER_ROW,
};
use super::replay::{Probe, Replay};
use super::scatter::{Gathered, Reduced, Scatter};
use super::{Outcome, Upquery};

/// How the keys of one length of one index are computed.
pub(super) struct Heads {
    pub route: Arc<Route>,
    pub order: RowOrder,
    /// Whether a key has one row at most.
    is_single: bool,
    /// Whether a head has all its key's rows if they fit. It is of groups of a join, and a change to one that it lacked would
    /// take an upquery for that group.
    keeps_all: bool,
    walk: Option<Walk>,
    /// A moving sum of what its keys have cost. Absent if a key is one lookup, which brings one row.
    costs: Option<AtomicU64>,
}

impl Heads {
    pub fn new(catalog: &Catalog, index: IndexId, columns: usize) -> Heads {
        let index = catalog.index(index).expect("a range is of an index");
        let route = Route::new(catalog, index.table, &index.columns[..columns]);
        let order = RowOrder::of(index, catalog);
        let walk = order.columns.get(columns).and_then(|&next| route.walk(next, catalog));
        let (is_single, is_one_list) =
            (columns == order.columns.len(), route.leaves(false).len() == 1);
        let is_short = is_one_list || is_single && matches!(route.way, Way::Join(_));
        let guess = if is_short { 0 } else { GUESSED_COST * AVERAGED_KEYS };
        let costs = (!is_single || !is_one_list).then(|| guess.into());
        let derivation = catalog.table(index.table).and_then(|it| it.derivation.as_deref());
        let keeps_all = derivation.and_then(Derivation::as_groups).is_some_and(|groups| {
            catalog.is_virtual(groups.source)
                && index.columns.iter().any(|&it| it >= groups.key.len())
        });
        Heads { route, keeps_all, is_single, order, walk, costs }
    }

    /// What its keys have lately cost, or nothing if no other worker could give one for less.
    pub fn usual_cost(&self) -> u64 {
        self.costs.as_ref().map_or(0, |sum| sum.load(Relaxed) / AVERAGED_KEYS)
    }

    /// Threads may lose each other's counts.
    pub fn note_cost(&self, outcome: &Outcome<Prefix>) {
        let cost = if let Outcome::Done { cost, .. } = outcome { *cost } else { u64::MAX };
        if let Some(sum) = &self.costs {
            let old = sum.load(Relaxed);
            sum.store(old - old / AVERAGED_KEYS + cost.min(MAX_AVERAGED_COST), Relaxed);
        }
    }

    pub async fn compute(
        &self,
        upquery: Upquery<'_>,
        ranges: Vec<&Range>,
        max_cost: Option<u64>,
    ) -> Result<Vec<Outcome<Prefix>>> {
        // A walk's reads are not recorded, and it sees no writes.
        let Some(walk) = self.walk.as_ref().filter(|_| upquery.transaction.is_none()) else {
            return self.sort(upquery, &ranges, max_cost).await;
        };
        let may_be_short = |range: &Range| !range.key.is_empty() && range.bounds.is_none();
        let short = Vec::from_iter(ranges.iter().copied().filter(|range| may_be_short(range)));
        let most = MAX_COST_BEFORE_WALK.min(max_cost.unwrap_or(u64::MAX));
        let mut sorted = self.sort(upquery, &short, Some(most)).await?.into_iter();
        let mut outcomes = Vec::new();
        for range in ranges {
            let sorted = may_be_short(range).then(|| sorted.next()).flatten();
            outcomes.push(async move {
                if let Some(outcome) = sorted.filter(|outcome| *outcome != Outcome::Heavy) {
                    return Ok(outcome);
                }
                // If the rows are rare, all workers find them sooner than one walks to them.
                let may_scatter =
                    upquery.helpers.is_some() && max_cost.is_none() && range.bounds.is_none();
                let patience =
                    WALKED_COST_PER_ROW.saturating_mul(range.rows as u64).max(LEAST_WALKED_COST);
                let most = if may_scatter { Some(patience) } else { max_cost };
                match self.walk(walk, upquery, range, most).await? {
                    Outcome::Heavy if may_scatter => {
                        Ok(self.sort(upquery, &[range], None).await?.remove(0))
                    }
                    outcome => Ok(outcome),
                }
            });
        }
        try_join_all(outcomes).await
    }

    async fn sort(
        &self,
        upquery: Upquery<'_>,
        ranges: &[&Range],
        max_cost: Option<u64>,
    ) -> Result<Vec<Outcome<Prefix>>> {
        let replay = upquery.replay(ranges.len(), max_cost);
        let probes =
            ranges.iter().enumerate().map(|(at, range)| Probe::new(at, range.key.values()));
        let probes = Vec::from_iter(probes);
        let mut heads = Vec::from_iter(
            ranges
                .iter()
                .map(|range| Best { keeps_all: self.keeps_all, ..Best::new(range, &replay) }),
        );
        if let Some(mut scatter) = Scatter::new(&self.route, &probes, &replay).map(Box::new) {
            let (head, order) = (&mut heads[0], &self.order);
            while let Some(gathered) = Box::pin(scatter.gather(Some(head), &replay)).await? {
                match gathered {
                    Gathered::Reduced(reduced) => head.merge(reduced, order)?,
                    Gathered::Pieces(pieces) => {
                        pieces.iter().try_for_each(|it| head.offer(&it.found.rows, Some(order)))?
                    }
                }
            }
        } else {
            self.gather((&self.route, probes), &mut heads, &replay).await?;
        }
        Ok(heads
            .into_iter()
            .enumerate()
            .map(|(at, it)| replay.outcome(at, it.finish(true)))
            .collect())
    }

    /// Offers the rows of each probe to the head of its owner.
    async fn gather(
        &self,
        (route, probes): (&Arc<Route>, Vec<Probe>),
        heads: &mut [Best<'_>],
        replay: &Replay<'_>,
    ) -> Result<()> {
        let owners = Vec::from_iter(probes.iter().map(|probe| probe.owner));
        let mut found = replay.open_uncached(route, probes);
        while let Some(pieces) = found.next(replay).await? {
            for piece in pieces {
                let head = &mut heads[owners[piece.probe]];
                let order = (!self.is_single || head.range.bounds.is_some()).then_some(&self.order);
                head.offer(&piece.found.rows, order)?;
            }
        }
        Ok(())
    }

    /// Computes the rows of one value after another of the column that follows the key, until it has enough.
    async fn walk(
        &self,
        Walk { access, order, then }: &Walk,
        upquery: Upquery<'_>,
        range: &Range,
        max_cost: Option<u64>,
    ) -> Result<Outcome<Prefix>> {
        let (replay, values) = (upquery.replay(1, max_cost), range.key.values());
        let (key, mut head) = (access.key_for(&values), [Best::new(range, &replay)]);
        let bounds = range.bounds.as_deref().map(|(start, end)| {
            let (start, _) = moved(start, (&range.key, &key));
            let (end, is_cut) = moved(end, (&range.key, &key));
            Box::new((start, if is_cut { end.past() } else { end }))
        });
        let wanted = range.rows.saturating_mul(if bounds.is_some() { 1 } else { 2 }).max(1);
        let (columns, rows) = (access.key.len(), wanted.min(MAX_WALKED_ROWS));
        let mut walked = Range { index: access.index, key, reverse: range.reverse, bounds, rows };
        let shards = if columns == 0 { replay.sources.snapshot.shard_count().into() } else { 1 };
        let has_all = loop {
            let prefix = replay.sources.snapshot.ranges(vec![walked.clone()]).await?.swap_remove(0);
            replay.charge(0, shards * LOOKUP_COST + prefix.rows.len() as u64);
            let next =
                prefix.rows.iter().map(|row| order.value(row, order.columns[columns].column));
            let mut next = Vec::from_iter(next);
            next.dedup_by(|a, b| a.sql_cmp(b).is_eq());
            let probe = |value| Probe::new(0, values.iter().cloned().chain([value]).collect());
            self.gather((then, next.into_iter().map(probe).collect()), &mut head, &replay).await?;
            let Some(last) = prefix.rows.iter().last().filter(|_| !prefix.is_complete) else {
                break true;
            };
            if head[0].seen >= wanted || head[0].edge.is_some() || !replay.may_go_on(0) {
                break false;
            }
            walked = walked.after(&order.prefix(last, columns + 1));
            walked.rows = MAX_WALKED_ROWS.min(4 * walked.rows);
        };
        let [head] = head;
        Ok(replay.outcome(0, head.finish(has_all)))
    }
}

/// A bound within the key `from`, as one within the key `to` that goes no further than the next column. Also says
/// whether it has all of that column, and so may have been cut short.
fn moved(bound: &Key, (from, to): (&Key, &Key)) -> (Key, bool) {
    let rest = &bound.as_bytes()[from.as_bytes().len()..];
    let length = Key::column_length(rest);
    (
        Key::from_bytes(&[to.as_bytes(), &rest[..length.unwrap_or(rest.len())]].concat()),
        length.is_some(),
    )
}

/// The first of the rows that have been offered for a range.
pub(super) struct Best<'r> {
    range: &'r Range,
    /// Each with its sort key.
    rows: Vec<(Key, PackedRow)>,
    /// The sort key of the first row that has been dropped. None after it may be kept.
    edge: Option<Key>,
    pub seen: usize,
    /// Whether it keeps all rows if they fit.
    keeps_all: bool,
    bytes: usize,
    max_rows: usize,
    max_bytes: usize,
    lease: Lease,
}

impl<'r> Best<'r> {
    pub fn new(range: &'r Range, replay: &Replay) -> Best<'r> {
        let budget = replay.sources.budget;
        let (max_rows, max_bytes) = match (&range.bounds, range.rows) {
            (Some(_), LEAST_PAGE_ROWS..) => {
                (usize::MAX, (budget.limit() / PAGE_SHARE).clamp(MAX_HEAD_BYTES, MAX_PAGE_BYTES))
            }
            (None, MAX_WHOLE_ROWS..) => (MAX_WHOLE_ROWS, MAX_WHOLE_BYTES),
            (_, rows) => (rows.saturating_mul(2).saturating_add(MAX_SPARE_ROWS), MAX_HEAD_BYTES),
        };
        let (rows, edge, seen, keeps_all, bytes) = Default::default();
        Best {
            range,
            rows,
            edge,
            seen,
            keeps_all,
            bytes,
            max_rows,
            max_bytes,
            lease: budget.lease(),
        }
    }

    /// The same, keeping no row from `edge` on, and about so many bytes at most.
    pub fn within(self, edge: Option<Key>, max_bytes: usize) -> Best<'r> {
        Best { edge, max_bytes, ..self }
    }

    /// Whether it is for the first rows of its key.
    pub fn is_first(&self) -> bool {
        self.range.bounds.is_none()
    }

    pub fn max_bytes(&self) -> usize {
        self.max_bytes
    }

    /// Its range, and the sort key from which it has no use for rows.
    pub fn wanted(&self) -> (Range, Option<Key>) {
        (self.range.clone(), self.edge.clone())
    }

    /// Takes in the first rows of a portion. It can then have none past the first that the portion has left out.
    fn merge(&mut self, portion: Reduced, order: &RowOrder) -> Result<()> {
        let precedes = |a: &Key, b: &Key| if self.range.reverse { a > b } else { a < b };
        if let Some(edge) = portion.edge.filter(|_| !Bug::OverlookEdgeOfPortion.is_planted())
            && self.edge.as_ref().is_none_or(|own| precedes(&edge, own))
        {
            self.rows.retain(|(key, _)| precedes(key, &edge));
            self.bytes = self.rows.iter().map(|(_, row)| row.as_bytes().len()).sum();
            self.edge = Some(edge);
        }
        let rows = portion.rows.iter().map(|row| PackedRow::values_of(row).collect());
        self.seen += portion.seen.saturating_sub(portion.rows.len());
        self.offer(&Vec::from_iter(rows), Some(order))
    }

    /// There is no `order` if it can be offered only one row.
    pub fn offer(&mut self, rows: &[Row], order: Option<&RowOrder>) -> Result<()> {
        for row in rows {
            let mut key = Key::EMPTY;
            for by in order.iter().flat_map(|order| &order.columns) {
                key.push_sorted(&row[by.column], by.descending, by.nulls_first);
            }
            if self.range.bounds.as_deref().is_some_and(|(start, end)| key < *start || key >= *end)
            {
                continue;
            }
            self.seen += 1;
            if self.edge.as_ref().is_some_and(|edge| (key > *edge) != self.range.reverse) {
                continue;
            }
            let row = PackedRow::pack(row);
            self.bytes += row.as_bytes().len();
            self.rows.push((key, row));
            if self.rows.len() / 2 > self.max_rows || self.bytes / 2 > self.max_bytes {
                self.keep_first(self.max_rows);
            }
        }
        // A row's sort key is no larger than itself.
        let bytes = 2 * self.bytes + size_of_val(&self.rows[..]);
        if bytes > self.lease.used() + MAX_HEAD_BYTES / 16 {
            self.lease.resize(bytes)
        } else {
            Ok(())
        }
    }

    fn keep_first(&mut self, most: usize) {
        let reverse = self.range.reverse;
        self.rows.sort_unstable_by(|(a, _), (b, _)| if reverse { b.cmp(a) } else { a.cmp(b) });
        let mut count = 0;
        self.bytes = 0;
        while count < self.rows.len().min(most.max(1)) && self.bytes < self.max_bytes {
            self.bytes += self.rows[count].1.as_bytes().len();
            count += 1;
        }
        if let Some((first_dropped, _)) = self.rows.drain(count..).next() {
            self.edge = Some(first_dropped);
        }
    }

    /// The head, which may be complete if it `has_all` been offered.
    pub fn finish(self, has_all: bool) -> Prefix {
        let (rows, edge) = self.finish_at_edge();
        Prefix { rows, is_complete: has_all && edge.is_none() }
    }

    /// The rows of the head, and the sort key of the first that it leaves out.
    pub fn finish_at_edge(mut self) -> (PackedRows, Option<Key>) {
        let depth = self.range.rows.saturating_mul(2).saturating_add(self.seen.isqrt());
        let is_short = self.keeps_all && self.edge.is_none() && self.rows.len() <= self.max_rows;
        self.keep_first(if is_short || self.max_rows == usize::MAX {
            usize::MAX
        } else {
            depth.min(self.max_rows)
        });
        let mut packer = Packer::with_capacity(self.bytes + 4 * self.rows.len());
        self.rows.iter().for_each(|(_, row)| packer.push(row.as_bytes()));
        (packer.finish(), self.edge)
    }
}
