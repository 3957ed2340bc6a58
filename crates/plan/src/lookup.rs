//! Lookups: what the store is asked, and how it boils rows down before it answers.
//!
//! A [`Selection`] gives the same [`Found`] however its rows are split into pages and in whatever
//! order they come, up to the order of rows and groups. Its expressions have no parameters, are not
//! volatile and do not read the clock: whoever asks puts literals in their place.

use std::cmp::Ordering;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::{Accumulator, Aggregate, Context, Expr, SortKey, compare_rows};
use weir_types::{Error, IndexId, Key, PackedRows, Result, Row, ShardId, Value, fuel};

use crate::Range;

/// A question for one shard of one index.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lookup {
    /// The index to read.
    pub index: IndexId,
    /// Which of its rows.
    pub target: Target,
    /// What to make of them.
    pub selection: Arc<Selection>,
}

/// The rows of an index that a [`Lookup`] reads.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Target {
    /// Those with these values in one or more leading columns. NULL matches NULL.
    Key(Key),
    /// Those whose first column [belongs](Key::shard) to this shard.
    Shard(ShardId),
    /// The first of a range that this shard holds, which come back packed. No selection applies.
    Range(ShardId, Box<Range>),
    /// Those with this key, which starts with NULL, that a shard holds. Only the store asks for it, of an index that
    /// spreads its NULLs.
    Within(ShardId, Key),
}

impl Target {
    /// The values of the leading columns that the rows share, if there are any.
    pub fn key(&self) -> Option<&Key> {
        let key = match self {
            Target::Key(key) | Target::Within(_, key) => key,
            Target::Range(_, range) => &range.key,
            Target::Shard(_) => return None,
        };
        (!key.is_empty()).then_some(key)
    }

    /// The shard, of `count`, that the rows belong to.
    pub fn shard(&self, count: u16) -> ShardId {
        match self {
            Target::Key(key) => key.shard(count),
            Target::Shard(shard) | Target::Range(shard, _) | Target::Within(shard, _) => *shard,
        }
    }
}

/// A filter, then a projection, then a reduction. The default keeps every row as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Selection {
    /// What must be true of a table's row.
    pub filter: Option<Expr>,
    /// The columns to compute from it, or `None` for the row itself.
    pub project: Option<Vec<Expr>>,
    /// What to do with the projected rows.
    pub reduce: Reduce,
}

/// What a [`Selection`] does with the rows that it has projected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reduce {
    /// Keeps them, in the order in which they came.
    #[default]
    Rows,
    /// Folds them into groups. No rows make no group, even when there are no group columns.
    Aggregate {
        /// The columns that the rows of a group share.
        group: Vec<usize>,
        /// What to compute.
        aggregates: Vec<Aggregate>,
    },
    /// Keeps the first of them, sorted by [`total_order`]. With no order, it may keep any.
    First {
        /// The order.
        order: Vec<SortKey>,
        /// How many to keep.
        limit: usize,
    },
    /// As [`Rows`](Reduce::Rows), but they come [packed](Found::packed).
    Packed,
}

/// The answer to a [`Lookup`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Found {
    /// The rows, unless they were aggregated.
    pub rows: Vec<Row>,
    /// The same, if they were to be packed.
    pub packed: Vec<PackedRows>,
    /// The groups, if they were aggregated.
    pub groups: Vec<Group>,
    /// Each way in which an expression failed, and for how many rows.
    pub errors: Vec<(Error, i64)>,
}

impl Found {
    /// The memory that its rows and groups take.
    pub fn heap_size(&self) -> usize {
        let rows = self.rows.iter().map(|row| size_of::<Row>() + row.heap_size());
        let rows = rows.chain(self.packed.iter().map(PackedRows::heap_size));
        rows.chain(self.groups.iter().map(|group| size_of::<Group>() + group.heap_size())).sum()
    }
}

/// The running aggregates of some rows that share their group columns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    /// The values of the group columns, as the first row had them.
    pub columns: Row,
    /// Other spellings of those, such as `1.00` for `1.0`, and how many rows have each. A group shows
    /// the least spelling that it has, so that its row does not depend on its history.
    pub spellings: Box<[(Row, i64)]>,
    /// How many rows there are.
    pub rows: i64,
    /// One for each aggregate.
    pub accumulators: Box<[Accumulator]>,
}

impl Group {
    /// A group of no rows.
    pub fn new(columns: Row, aggregates: &[Aggregate]) -> Group {
        Group {
            columns,
            spellings: Box::default(),
            rows: 0,
            accumulators: aggregates.iter().map(Aggregate::accumulator).collect(),
        }
    }

    /// A group of no rows, from which none will be taken away. A `min` or a `max` then keeps one value.
    pub fn insert_only(columns: Row, aggregates: &[Aggregate]) -> Group {
        let accumulators = aggregates.iter().map(Aggregate::insert_only_accumulator).collect();
        Group { accumulators, ..Group::new(columns, &[]) }
    }

    /// Adds `diff` copies of `row`, whose group columns are `by`, or takes them away. A row that makes
    /// an aggregate fail counts for the others, so that taking it away undoes what adding it did.
    pub fn update(
        &mut self,
        by: &[usize],
        aggregates: &[Aggregate],
        row: &[Value],
        diff: i64,
    ) -> Result<()> {
        self.spell(by.iter().map(|&column| &row[column]), diff);
        self.accumulate(aggregates, row, diff)
    }

    /// Like [`update`](Self::update), for a row whose group columns are given as `key`.
    pub fn update_spelled(
        &mut self,
        key: &[Value],
        aggregates: &[Aggregate],
        row: &[Value],
        diff: i64,
    ) -> Result<()> {
        self.spell(key.iter(), diff);
        self.accumulate(aggregates, row, diff)
    }

    /// Counts `row`, whose group columns are `by`, and leaves its aggregates to the caller.
    pub fn count_spelling(&mut self, by: &[usize], row: &[Value]) {
        self.spell(by.iter().map(|&column| &row[column]), 1);
        self.rows += 1;
    }

    fn accumulate(&mut self, aggregates: &[Aggregate], row: &[Value], diff: i64) -> Result<()> {
        self.rows += diff;
        let accumulators = self.accumulators.iter_mut().zip(aggregates);
        fuel::for_row(|| {
            let mut outcome = Ok(());
            for (accumulator, aggregate) in accumulators {
                outcome =
                    outcome.and(accumulator.update(aggregate, row, diff, &Context::default()));
            }
            outcome
        })
    }

    /// Adds the rows of `other`.
    pub fn merge(&mut self, other: Group) {
        other.spelled().for_each(|(spelling, rows)| self.spell(spelling.iter(), rows));
        self.rows += other.rows;
        for (accumulator, other) in self.accumulators.iter_mut().zip(other.accumulators) {
            accumulator.merge(other);
        }
    }

    /// The group columns, then the value of each aggregate.
    pub fn finish(&self, aggregates: &[Aggregate]) -> Result<Row> {
        let values = self.accumulators.iter().zip(aggregates).map(|(a, of)| a.finish(of));
        self.least_spelling().iter().cloned().map(Ok).chain(values).collect()
    }

    /// The values of the group columns, as they are shown.
    pub fn least_spelling(&self) -> &Row {
        self.spelled().map(|(spelling, _)| spelling).min().unwrap_or(&self.columns)
    }

    /// The group that undoes this one, whose aggregates are linear.
    #[must_use]
    pub fn negated(&self) -> Group {
        Group {
            columns: self.columns.clone(),
            spellings: self.spellings.iter().map(|(row, count)| (row.clone(), -count)).collect(),
            rows: -self.rows,
            accumulators: self.accumulators.iter().map(Accumulator::negated).collect(),
        }
    }

    /// Whether merging it into another would change nothing. Its aggregates are linear.
    pub fn is_empty(&self) -> bool {
        self.rows == 0
            && self.spellings.is_empty()
            && self.accumulators.iter().all(Accumulator::is_empty)
    }

    /// Each spelling of the group columns that some rows have, and how many.
    fn spelled(&self) -> impl Iterator<Item = (&Row, i64)> {
        let others = self.spellings.iter().map(|(spelling, rows)| (spelling, *rows));
        let rest = self.rows - others.clone().map(|(_, rows)| rows).sum::<i64>();
        others.chain((rest != 0).then_some((&self.columns, rest)))
    }

    fn spell<'a>(&mut self, spelling: impl Iterator<Item = &'a Value> + Clone, diff: i64) {
        if spelling.clone().eq(self.columns.iter()) {
            return;
        }
        let spelling: Row = spelling.cloned().collect();
        let mut spellings = std::mem::take(&mut self.spellings).into_vec();
        match spellings.iter_mut().find(|(known, _)| *known == spelling) {
            Some((_, rows)) => *rows += diff,
            None => spellings.push((spelling, diff)),
        }
        self.spellings = spellings.into_iter().filter(|(_, rows)| *rows != 0).collect();
    }

    /// The bytes that it holds beyond its own size.
    pub fn heap_size(&self) -> usize {
        let accumulators = self.accumulators.iter().map(|a| size_of_val(a) + a.heap_size());
        let spellings = self.spellings.iter().map(|entry| size_of_val(entry) + entry.0.heap_size());
        self.columns.heap_size() + accumulators.chain(spellings).sum::<usize>()
    }

    /// The key of the group columns.
    pub fn key(&self) -> Key {
        Key::of(self.columns.iter())
    }
}

/// Compares by `order` and then by the whole row, so that everyone breaks ties in the same way.
pub fn total_order(order: &[SortKey], a: &[Value], b: &[Value]) -> Ordering {
    compare_rows(order, a, b).then_with(|| a.cmp(b))
}

/// The row that `exprs` compute from `row`, or `None` if `filter` is not true of it.
pub fn filter_project(
    filter: Option<&Expr>,
    exprs: Option<&[Expr]>,
    row: &[Value],
) -> Result<Option<Row>> {
    let context = Context::default();
    if let Some(filter) = filter
        && !filter.holds(row, &context)?
    {
        return Ok(None);
    }
    let Some(exprs) = exprs else { return Ok(Some(row.into())) };
    weir_expr::evaluate(exprs, row, &context).map(Some)
}

impl Selection {
    /// What the filter and the projection make of a table's row.
    pub fn select(&self, row: &[Value]) -> Result<Option<Row>> {
        filter_project(self.filter.as_ref(), self.project.as_deref(), row)
    }
}

/// One condition that passes what each of `tests` does in turn. An earlier test may be a view's, so a
/// later one must not fail on a row that it drops, as it could under `AND` if the earlier were NULL.
pub fn in_turn(tests: Vec<Expr>) -> Option<Expr> {
    let mut plain = tests.clone();
    if tests.len() <= 1 || Expr::keep_leakproof(&mut plain).is_empty() {
        return (!tests.is_empty()).then(|| Expr::and(tests));
    }
    // As in a test of its own, a conjunct that is NULL outweighs one that fails.
    let holds = |test: Expr| Expr::and(test.into_conjuncts().into_iter().map(Expr::is_true));
    let branches = tests.into_iter().map(|test| (!holds(test), Expr::FALSE)).collect();
    // The store narrows its range by the conjuncts that it can see.
    plain.push(Expr::Case { branches, otherwise: Box::new(Expr::TRUE) });
    Some(Expr::and(plain))
}
