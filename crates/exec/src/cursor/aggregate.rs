//! Grouping, of rows or of the partial groups that the store has made. Groups come out in the order
//! in which they were first seen.
//!
//! If they outgrow half of the memory that the statement can have, and the input can be read again, those whose keys hash
//! into the upper half of the present range are dropped, and are left to a later pass over the input.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;

use weir_expr::Accumulator;
use weir_plan::Group;
use weir_types::{Budget, HashMap, Key, Lease, Result, Row, Value};

use super::batch::Tuple;
use super::pushdown::{PushdownCursor, Sent};
use super::{Batch, Cursor, Input, Next, Operands, Run, give, open, prefetch_all};
use crate::limits::{LEAST_GROUPS_SHARE, PASSED_ROW_FUEL, PULLED_ROWS};
use crate::step::{Grouping, Step};

pub(super) struct Groups<'a> {
    grouping: &'a Grouping,
    params: Row,
    /// Absent once it has ended.
    source: Option<Source<'a>>,
    operands: Option<Operands>,
    groups: Vec<Group>,
    by_key: HashMap<Key, usize>,
    /// What the groups being gathered have in the columns by which the input is sorted.
    sorted_key: Option<Key>,
    /// How many rows those have taken in.
    gathered: usize,
    /// Groups that are complete.
    complete: std::vec::IntoIter<Group>,
    /// How many aggregates have taken in the next row, if it has proved too costly.
    updated: usize,
    lease: Option<Lease>,
    /// The hashes of the keys that this pass gathers, and the ranges that are left for later ones.
    hashes: RangeInclusive<u64>,
    later: Vec<RangeInclusive<u64>>,
}

const ALL_HASHES: RangeInclusive<u64> = 0..=u64::MAX;

enum Source<'a> {
    Rows(Input<'a>),
    /// With the groups of its last round that have yet to be merged.
    Partial(Box<PushdownCursor<'a>>, std::vec::IntoIter<Group>),
}

impl<'a> Source<'a> {
    fn open(grouping: &'a Grouping, params: &Row, run: &mut Run) -> Self {
        match &grouping.input {
            Step::Pushdown(pushdown) if grouping.is_partial => {
                let cursor = PushdownCursor::new(pushdown, Some(grouping), params.clone());
                Source::Partial(Box::new(cursor), Default::default())
            }
            input => Source::Rows(open(input, params, run)),
        }
    }
}

impl<'a> Groups<'a> {
    pub fn new(grouping: &'a Grouping, params: &Row, run: &mut Run) -> Self {
        let source = Some(Source::open(grouping, params, run));
        let (groups, by_key, sorted_key, complete, gathered, updated, lease) = Default::default();
        let params = params.clone();
        Groups {
            grouping,
            params,
            source,
            operands: None,
            groups,
            by_key,
            sorted_key,
            complete,
            gathered,
            updated,
            lease,
            hashes: ALL_HASHES,
            later: Vec::new(),
        }
    }

    fn is_gathered(&self, key: &Key) -> bool {
        self.hashes == ALL_HASHES || self.hashes.contains(&hash_of(key))
    }

    /// Leaves groups to later passes until the rest fit. No row may be half taken in.
    fn split_if_large(&mut self, run: &Run) -> Result<()> {
        while let Some(lease) = &mut self.lease
            && self.grouping.may_split
            && is_large(lease.used(), run.budget)
            && self.groups.len() > 1
            && self.hashes.start() < self.hashes.end()
        {
            let (start, end) = self.hashes.clone().into_inner();
            let middle = start.midpoint(end);
            self.hashes = start..=middle;
            self.later.push(middle + 1..=end);
            self.by_key.clear();
            let mut bytes = 0;
            self.groups.retain(|group| {
                let key = group.key();
                let stays = hash_of(&key) <= middle;
                if stays {
                    bytes += bytes_of(&key, group);
                    self.by_key.insert(key, self.by_key.len());
                }
                stays
            });
            lease.resize(bytes.min(lease.used()))?;
        }
        Ok(())
    }

    fn grow(&mut self, bytes: usize, run: &Run) -> Result<()> {
        self.lease.get_or_insert_with(|| run.lease()).grow(bytes)
    }

    fn add(&mut self, key: Key, group: Group, run: &Run) -> Result<usize> {
        self.grow(bytes_of(&key, &group), run)?;
        self.by_key.insert(key, self.groups.len());
        self.groups.push(group);
        Ok(self.groups.len() - 1)
    }

    fn merge(&mut self, group: Group, run: &Run) -> Result<()> {
        let key = group.key();
        match self.by_key.get(&key) {
            Some(&at) => self.groups[at].merge(group),
            None if !self.is_gathered(&key) => {}
            None => _ = self.add(key, group, run)?,
        }
        Ok(())
    }

    /// Adds a row to its group, and says whether all of that could be [computed](Run::compute).
    fn update(&mut self, key: Key, row: &[Value], run: &Run) -> Result<bool> {
        let Grouping { group: by, aggregates, .. } = self.grouping;
        let at = match self.by_key.get(&key) {
            Some(&at) => at,
            None if !self.is_gathered(&key) => return Ok(true),
            None => self.add(
                key,
                Group::insert_only(by.iter().map(|&c| row[c].clone()).collect(), aggregates),
                run,
            )?,
        };
        let (group, context) = (&mut self.groups[at], run.context(&self.params));
        let size =
            |group: &Group| group.accumulators.iter().map(Accumulator::heap_size).sum::<usize>();
        let before = size(group);
        run.compute(|| {
            for (state, of) in group.accumulators.iter_mut().zip(aggregates).skip(self.updated) {
                state.update(of, row, 1, &context)?;
                // It stands, even if the next is cut short.
                self.updated += 1;
                run.scope.inspect(|scope| scope.shared.keep_taken());
            }
            Ok(())
        })?;
        let is_done = self.updated == aggregates.len();
        if is_done {
            self.updated = 0;
            group.count_spelling(by, row);
        }
        let growth = size(group).saturating_sub(before);
        if growth > 0 {
            self.grow(growth, run)?;
        }
        Ok(is_done)
    }

    fn complete_all(&mut self) {
        self.by_key.clear();
        self.gathered = 0;
        self.complete = std::mem::take(&mut self.groups).into_iter();
    }

    /// Takes in a row, unless it belongs after the groups that are being gathered, or must wait. Says whether it did.
    fn take_row(&mut self, row: Tuple, run: &mut Run) -> Result<bool> {
        let Grouping { group, aggregates, sorted_by, .. } = self.grouping;
        if !sorted_by.is_empty() {
            let key = row.key(sorted_by.iter().copied());
            if self.sorted_key.take_if(|earlier| *earlier != key).is_some() {
                self.complete_all();
                return Ok(false);
            }
            self.sorted_key = Some(key);
            self.lease.take_if(|_| self.groups.is_empty());
        }
        let operands = self.operands.take().unwrap_or_else(|| {
            let exprs = aggregates.iter().flat_map(|of| of.args.iter().chain(&of.filter));
            let sorted_by = aggregates.iter().flat_map(|of| &of.order).map(|by| by.column);
            Operands::of(exprs, run).with(group.iter().copied().chain(sorted_by))
        });
        let key = row.key(group.iter().copied());
        let is_done = run.with_operands(&operands, row, |run, row| self.update(key, row, run))?;
        (self.operands, self.gathered) = (Some(operands), self.gathered + 1);
        Ok(is_done)
    }

    /// Takes in one more row or group of `source`.
    fn take_in(&mut self, source: &mut Source, run: &mut Run, most: usize) -> Result<Next<()>> {
        if self.updated == 0 {
            self.split_if_large(run)?;
        }
        match source {
            Source::Rows(input) => {
                let is_sorted = !self.grouping.sorted_by.is_empty();
                let ahead = if is_sorted || run.is_volatile {
                    run.ahead(most, self.gathered)
                } else {
                    PULLED_ROWS
                };
                let by = self.grouping.group.iter().copied();
                let places = input.look_ahead((run, ahead), &self.by_key, by);
                places.iter().for_each(|&&at| prefetch_all(&self.groups[at..=at]));
                for group in places.into_iter().map(|&at| &self.groups[at]) {
                    prefetch_all(&group.columns);
                    prefetch_all(&group.accumulators);
                }
                if self.take_row(super::row!(input.peek(run, ahead)), run)? {
                    input.pop();
                }
            }
            Source::Partial(input, groups) => match groups.next() {
                Some(group) => self.merge(group, run)?,
                None if !input.sends_groups() => {
                    if let Source::Partial(rows, _) =
                        std::mem::replace(source, Source::Rows(Input::default()))
                    {
                        *source = Source::Rows(Input::new(rows));
                    }
                }
                None => match input.next_found(run)? {
                    Sent::Some(found) => *groups = found.groups.into_iter(),
                    Sent::End => return Ok(Next::End),
                    Sent::Pending => return Ok(Next::Pending),
                },
            },
        }
        Ok(Next::Row(()))
    }
}

/// Whether groups of so many `bytes` have over half of what others, and the size of the process, leave of `budget`.
fn is_large(bytes: usize, budget: &Budget) -> bool {
    bytes > budget.limit() / LEAST_GROUPS_SHARE && bytes > budget.available()
}

fn bytes_of(key: &Key, group: &Group) -> usize {
    2 * size_of::<(Group, Key, usize)>() + key.heap_size() + group.heap_size()
}

/// The same in every run, so that a simulation replays, and unrelated to the hash that chooses a shard.
fn hash_of(key: &Key) -> u64 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    hasher.finish()
}

impl Cursor for Groups<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        let Grouping { group, aggregates, .. } = self.grouping;
        while !run.must_yield_after(4 * PASSED_ROW_FUEL) {
            if let Some(group) = self.complete.next() {
                return group.finish(aggregates).map(|row| give(&row, out));
            }
            let Some(mut source) = self.source.take() else {
                let Some(hashes) = self.later.pop() else { return Ok(Next::End) };
                (self.hashes, self.complete, self.lease) = (hashes, Default::default(), None);
                self.source = Some(Source::open(self.grouping, &self.params, run));
                continue;
            };
            let said = self.take_in(&mut source, run, most)?;
            if let Next::End = said {
                if group.is_empty() && self.groups.is_empty() {
                    self.groups.push(Group::insert_only(Row::default(), aggregates));
                }
                self.complete_all();
                continue;
            }
            self.source = Some(source);
            if let Next::Pending = said {
                break;
            }
        }
        Ok(Next::Pending)
    }

    fn held_bytes(&self) -> usize {
        match &self.source {
            Some(Source::Rows(input)) => input.held_bytes(),
            Some(Source::Partial(input, _)) => input.held_bytes(),
            None => 0,
        }
    }
}
