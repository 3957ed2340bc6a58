//! Sorting.
//!
//! Rows stay packed, and most comparisons look only at the first sixteen bytes of their sort keys. A sort under a
//! limit holds about twice that many rows of each partition, however many pass through it. One with a large limit or
//! none sorts short runs as they fill and merges them as they are read, so that it never works for long at a time.

use std::borrow::Cow;
use std::cmp::Ordering;

use weir_expr::SortKey;
use weir_plan::Numbering;
use weir_types::{HashMap, Key, Lease, Result, Row, fuel};

use super::batch::{Batch, Mark, Tuple};
use super::order::{Abbreviation, abbreviate, check_order, compare, heapify, sink, sort_key};
use super::{Cursor, Input, Next, Run, open, prefetch_all};
use crate::limits::{PASSED_ROW_FUEL, PULLED_ROWS, ROW_FUEL, SAMPLED_RUN_ROWS, SORTED_RUN_ROWS};
use crate::step::{Limit, Sort};

/// A row of a [`Stretch`].
#[derive(Clone, Copy)]
struct Entry {
    key: Abbreviation,
    at: usize,
}

/// Some rows, which are in the order of their entries.
#[derive(Default)]
struct Stretch {
    batch: Batch,
    width: usize,
    entries: Vec<Entry>,
}

/// An entry and its row.
type Ranked<'s> = (Abbreviation, Tuple<'s>);

fn total_order(a: Ranked, b: Ranked, order: &[SortKey]) -> Ordering {
    a.0.cmp(&b.0).then_with(|| a.1.total_order(b.1, order))
}

impl Stretch {
    fn get(&self, nth: usize) -> Ranked<'_> {
        let Entry { key, at } = self.entries[nth];
        (key, self.batch.tuple(at, self.width))
    }

    fn push(&mut self, (key, row): Ranked) {
        self.entries.push(Entry { key, at: self.batch.fields.len() });
        self.batch.push_tuple(row);
        self.width = row.width();
    }

    fn sort(&mut self, order: &[SortKey]) {
        fuel::count(self.entries.len() as u64 * ROW_FUEL / 2);
        let row = |entry: &Entry| self.batch.tuple(entry.at, self.width);
        self.entries.sort_unstable_by(|a, b| {
            a.key.cmp(&b.key).then_with(|| row(a).total_order(row(b), order))
        });
    }

    /// Keeps only its first `count` rows, and lays them out in order. They get room for so many `entries`, and for
    /// a batch up to `mark`.
    fn keep(&mut self, count: usize, (entries, mark): (usize, Mark)) {
        fuel::count(count as u64 * PASSED_ROW_FUEL);
        let (batch, entries) = (Batch::with_room_for(mark), Vec::with_capacity(entries));
        let old = std::mem::replace(self, Stretch { batch, width: self.width, entries });
        (0..count).for_each(|nth| self.push(old.get(nth)));
    }

    /// How many of its rows, which are sorted, can be kept by a `limit` whose last is no later than `bound`.
    fn count_within(&self, bound: Ranked, limit: &Limit) -> usize {
        self.entries.partition_point(|entry| {
            let row = self.batch.tuple(entry.at, self.width);
            match limit.with_ties {
                true => compare(&limit.order, row.columns(), bound.1.columns()).is_le(),
                false => total_order((entry.key, row), bound, &limit.order).is_le(),
            }
        })
    }

    fn heap_size(&self) -> usize {
        self.batch.heap_size() + self.entries.capacity() * size_of::<Entry>()
    }
}

#[derive(Default)]
struct Partition {
    unsorted: Stretch,
    runs: Vec<Stretch>,
    /// The bytes of those.
    run_bytes: usize,
    /// How many rows were left the last time that the hopeless ones were dropped, and the key of the last.
    kept: usize,
    bound: Option<Abbreviation>,
}

impl Partition {
    fn heap_size(&self) -> usize {
        self.unsorted.heap_size() + self.run_bytes
    }

    /// Takes in a row, unless it cannot be among the first `end`.
    fn add(&mut self, row: Tuple, limit: &Limit, end: Option<usize>) {
        let key = abbreviate(&limit.order, row.columns());
        if self.bound.is_some_and(|bound| key > bound) {
            return;
        }
        self.unsorted.push((key, row));
        let count = self.unsorted.entries.len();
        match end.filter(|&end| end < SORTED_RUN_ROWS / 2) {
            Some(1) if count == 1 => self.bound = Some(key),
            Some(end) if count / 2 > end.max(self.kept) => self.prune(limit, end),
            None if count == SORTED_RUN_ROWS => {
                let mut run = std::mem::take(&mut self.unsorted);
                run.sort(&limit.order);
                run.keep(count, (count, run.batch.mark()));
                self.run_bytes += run.heap_size();
                self.runs.push(run);
                end.inspect(|&end| self.prune_runs(limit, end));
            }
            _ => {}
        }
    }

    /// Keeps only the first `end` rows and their ties, if those count.
    fn prune(&mut self, limit: &Limit, end: usize) {
        self.unsorted.sort(&limit.order);
        let last = self.unsorted.get(end.max(1) - 1);
        self.bound = Some(last.0);
        self.kept = if limit.with_ties { self.unsorted.count_within(last, limit) } else { end };
        let capacities = (self.unsorted.entries.len(), self.unsorted.batch.mark());
        self.unsorted.keep(self.kept, capacities);
    }

    /// Once the runs have twice the `end` rows that are wanted, drops most of those that cannot be among them.
    fn prune_runs(&mut self, limit: &Limit, end: usize) {
        let count = |runs: &[Stretch]| runs.iter().map(|run| run.entries.len()).sum::<usize>();
        if count(&self.runs) / 2 <= end.max(self.kept) {
            return;
        }
        // Each sample is the last of so many rows, so at least `end` rows come no later than the bound.
        let mut samples = Vec::from_iter(self.runs.iter().flat_map(|run| {
            let lasts = (SAMPLED_RUN_ROWS - 1..run.entries.len()).step_by(SAMPLED_RUN_ROWS);
            lasts.map(|nth| run.get(nth))
        }));
        let nth = end / SAMPLED_RUN_ROWS;
        if nth >= samples.len() {
            return;
        }
        fuel::count(samples.len() as u64 * ROW_FUEL);
        let bound =
            *samples.select_nth_unstable_by(nth, |a, b| total_order(*a, *b, &limit.order)).1;
        let counts = Vec::from_iter(self.runs.iter().map(|run| run.count_within(bound, limit)));
        self.bound = Some(bound.0);
        self.runs.iter_mut().zip(counts).for_each(|(run, count)| {
            run.keep(count, (count, Mark::default()));
            run.batch.shrink_to_fit();
        });
        self.runs.retain(|run| !run.entries.is_empty());
        self.kept = count(&self.runs);
        self.run_bytes = self.runs.iter().map(Stretch::heap_size).sum();
    }
}

/// The sorted runs of one partition, while their rows are given out.
#[derive(Default)]
struct Output {
    runs: Vec<Stretch>,
    /// The first is on top.
    heap: Vec<Front>,
}

/// The key of a run's next row, the run, and that row's number.
type Front = (Abbreviation, usize, usize);

impl Output {
    fn of(Partition { mut unsorted, mut runs, .. }: Partition, order: &[SortKey]) -> Output {
        unsorted.sort(order);
        runs.extend(Some(unsorted).filter(|run| !run.entries.is_empty()));
        let mut heap =
            Vec::from_iter(runs.iter().enumerate().map(|(at, run)| (run.entries[0].key, at, 0)));
        heapify(&mut heap, Self::is_before(&runs, order));
        Output { runs, heap }
    }

    fn is_before<'s>(
        runs: &'s [Stretch],
        order: &'s [SortKey],
    ) -> impl Fn(&Front, &Front) -> bool + 's {
        |a, b| {
            let in_full = || runs[a.1].get(a.2).1.total_order(runs[b.1].get(b.2).1, order);
            a.0.cmp(&b.0).then_with(in_full).is_lt()
        }
    }

    /// Pushes the next row, and says whether there was one.
    fn give(&mut self, order: &[SortKey], out: &mut Batch) -> bool {
        let Some(&(_, run, nth)) = self.heap.first() else { return false };
        out.push_tuple(self.runs[run].get(nth).1);
        match self.runs[run].entries.get(nth + 1) {
            Some(next) => self.heap[0] = (next.key, run, nth + 1),
            None => _ = self.heap.swap_remove(0),
        }
        fuel::count(PASSED_ROW_FUEL * u64::from(self.runs.len().ilog2()));
        sink(&mut self.heap, 0, &Self::is_before(&self.runs, order));
        true
    }
}

pub(super) struct Sorter<'a> {
    sort: &'a Sort,
    params: Row,
    input: Input<'a>,
    /// The limit's end, once that has been computed.
    end: Option<Option<usize>>,
    /// The sort's own. But if it keeps all rows, its partitions are only the first columns of its order.
    limit: Cow<'a, Limit>,
    /// With their keys, and the place of each key if there are several.
    partitions: Vec<(Key, Partition)>,
    places: HashMap<Key, usize>,
    /// What the rows being gathered have in the columns by which the input is presorted, and how many they are.
    presorted_key: Option<Key>,
    gathered: usize,
    /// The partitions that are complete, and the one that is being given out.
    complete: Option<(std::vec::IntoIter<(Key, Partition)>, Output)>,
    /// The bytes of all its rows.
    lease: Option<Lease>,
}

impl<'a> Sorter<'a> {
    pub fn new(sort: &'a Sort, params: &Row, run: &mut Run) -> Self {
        let limit = match &sort.limit {
            Limit { partition, order, count: None, .. } if !partition.is_empty() => {
                let leading = partition.iter().copied().map(SortKey::ascending);
                Cow::Owned(Limit {
                    order: leading.chain(order.iter().copied()).collect(),
                    ..Limit::default()
                })
            }
            limit => Cow::Borrowed(limit),
        };
        let (end, partitions, places, presorted_key, gathered, complete, lease) =
            Default::default();
        let (input, params) = (open(&sort.input, params, run), params.clone());
        Sorter {
            sort,
            params,
            input,
            end,
            limit,
            partitions,
            places,
            presorted_key,
            gathered,
            complete,
            lease,
        }
    }

    /// Takes in the input's first row, unless that belongs after all that have been gathered.
    fn add(&mut self, run: &Run) -> Result<bool> {
        let (limit, row) = (&*self.limit, self.input.get(0));
        let key = sort_key(&limit.order[..self.sort.presorted], row.columns(), usize::MAX);
        if let Some(earlier) = self.presorted_key.take_if(|earlier| *earlier != key) {
            return check_order(&earlier, &key).map(|()| false);
        }
        self.presorted_key = Some(key);
        if self.end.is_none() {
            // A limit on dense ranks says nothing of how many rows are kept.
            let counts_rows = limit.numbering != Some(Numbering::DenseRank);
            self.end = Some(limit.end(&run.context(&self.params))?.filter(|_| counts_rows));
        }
        let (lease, mut added) = (self.lease.get_or_insert_with(|| run.lease()), 0);
        let key = row.key(limit.partition.iter().copied());
        let count = self.partitions.len();
        let place = match key.is_empty() {
            true => 0,
            false => *self.places.entry(key.clone()).or_insert(count),
        };
        if place == count {
            added = 2 * (size_of::<(Key, Partition, Key, usize)>() + key.heap_size());
            self.partitions.push((key, Partition::default()));
        }
        let partition = &mut self.partitions[place].1;
        let before = partition.heap_size();
        partition.add(row, limit, self.end.flatten());
        lease.resize(lease.used() + added + partition.heap_size() - before)?;
        self.input.pop();
        self.gathered += 1;
        Ok(true)
    }

    /// Starts to give out the rows that have been gathered.
    fn finish(&mut self) {
        fuel::count(self.partitions.len() as u64 * ROW_FUEL);
        self.partitions.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        self.places.clear();
        let partitions = std::mem::take(&mut self.partitions).into_iter();
        (self.complete, self.gathered) = (Some((partitions, Output::default())), 0);
    }
}

impl Cursor for Sorter<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        while !run.must_yield_after(2 * PASSED_ROW_FUEL) {
            if let Some((partitions, output)) = &mut self.complete {
                if output.give(&self.limit.order, out) {
                    return Ok(Next::Row(1));
                }
                match partitions.next() {
                    Some((_, partition)) => *output = Output::of(partition, &self.limit.order),
                    None => (self.complete, self.lease) = (None, None),
                }
                continue;
            }
            let ahead = match self.sort.presorted {
                0 => PULLED_ROWS,
                _ => run.ahead(most.saturating_sub(self.gathered) + 1, self.gathered),
            };
            let by = self.limit.partition.iter().copied();
            for &at in self.input.look_ahead((run, ahead), &self.places, by) {
                prefetch_all(&self.partitions[at..=at]);
            }
            match self.input.peek(run, ahead)? {
                Next::Pending => break,
                Next::End if self.partitions.is_empty() => return Ok(Next::End),
                Next::End => self.finish(),
                Next::Row(_) => {
                    if !self.add(run)? {
                        self.finish();
                    }
                }
            }
        }
        Ok(Next::Pending)
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }
}
