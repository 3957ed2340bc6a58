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

use super::pushdown::{PushdownCursor, Sent};
use super::{BoxCursor, Cursor, Next, Run, give, open, put_back};
use crate::limits::LEAST_GROUPS_SHARE;
use crate::step::{Grouping, Step};

pub(super) struct Groups<'a> {
    grouping: &'a Grouping,
    params: Row,
    /// Absent once it has ended.
    input: Option<Input<'a>>,
    groups: Vec<Group>,
    by_key: HashMap<Key, usize>,
    /// What the groups being gathered have in the columns by which the input is sorted.
    sorted_key: Option<Key>,
    /// Groups that are complete, and a row that came after them.
    complete: std::vec::IntoIter<Group>,
    held_back: Option<Row>,
    /// How many aggregates have taken in the next row, if it has been put back.
    updated: usize,
    lease: Option<Lease>,
    /// The hashes of the keys that this pass gathers, and the ranges that are left for later ones.
    hashes: RangeInclusive<u64>,
    later: Vec<RangeInclusive<u64>>,
}

const ALL_HASHES: RangeInclusive<u64> = 0..=u64::MAX;

enum Input<'a> {
    Rows(BoxCursor<'a>),
    /// With the groups of its last round that have yet to be merged.
    Partial(Box<PushdownCursor<'a>>, std::vec::IntoIter<Group>),
}

impl<'a> Input<'a> {
    fn open(grouping: &'a Grouping, params: &Row) -> Self {
        match &grouping.input {
            Step::Pushdown(pushdown) if grouping.is_partial => {
                let cursor = PushdownCursor::new(pushdown, Some(grouping), params.clone());
                Input::Partial(Box::new(cursor), Default::default())
            }
            input => Input::Rows(open(input, params)),
        }
    }
}

impl<'a> Groups<'a> {
    pub fn new(grouping: &'a Grouping, params: &Row) -> Self {
        let input = Some(Input::open(grouping, params));
        let (groups, by_key, sorted_key, complete, held_back, updated, lease) = Default::default();
        let params = params.clone();
        Groups {
            grouping,
            params,
            input,
            groups,
            by_key,
            sorted_key,
            complete,
            held_back,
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
            && is_large(lease.used(), &run.scope.shared.budget)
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
    fn update(&mut self, row: &Row, run: &Run) -> Result<bool> {
        let Grouping { group: by, aggregates, .. } = self.grouping;
        let key = row.key(by);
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
                run.scope.shared.keep_taken();
            }
            Ok(())
        })?;
        let is_done = self.updated == aggregates.len();
        if is_done {
            self.updated = 0;
            group.count_spelling(by, row);
        }
        let growth = size(group).saturating_sub(before);
        self.grow(growth, run).map(|()| is_done)
    }

    fn complete_all(&mut self) {
        self.by_key.clear();
        self.complete = std::mem::take(&mut self.groups).into_iter();
    }

    /// Takes in one more row or group, and says whether there was one at hand.
    fn take_in(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<bool> {
        let Grouping { group, aggregates, sorted_by, .. } = self.grouping;
        if self.updated == 0 {
            self.split_if_large(run)?;
        }
        let row = match (self.held_back.take(), self.input.as_mut().expect("it has not ended")) {
            (Some(row), _) => {
                self.lease = None;
                Next::Row(row)
            }
            (None, Input::Rows(input)) => input.next_row(run, out)?,
            (None, Input::Partial(input, groups)) => match groups.next() {
                Some(group) => return self.merge(group, run).map(|()| true),
                None => match input.next_found(run)? {
                    Sent::Some(found) => {
                        *groups = found.groups.into_iter();
                        return Ok(true);
                    }
                    Sent::End => Next::End,
                    Sent::Pending => Next::Pending,
                },
            },
        };
        match row {
            Next::Pending => return Ok(false),
            Next::End => {
                if group.is_empty() && self.groups.is_empty() {
                    self.groups.push(Group::insert_only(Row::default(), aggregates));
                }
                self.input = None;
                self.complete_all();
            }
            Next::Row(row) => {
                let key = row.key(sorted_by);
                if self.sorted_key.replace(key).is_some_and(|old| Some(old) != self.sorted_key) {
                    self.held_back = Some(row);
                    self.complete_all();
                } else if !self.update(&row, run)? {
                    let Some(Input::Rows(input)) = &mut self.input else {
                        unreachable!("it has given a row")
                    };
                    put_back(input, row);
                }
            }
        }
        Ok(true)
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
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        while !run.must_yield() {
            if let Some(group) = self.complete.next() {
                return group.finish(&self.grouping.aggregates).map(|row| give(&row, out));
            }
            if self.input.is_none() {
                let Some(hashes) = self.later.pop() else { return Ok(Next::End) };
                (self.hashes, self.complete, self.lease) = (hashes, Default::default(), None);
                self.input = Some(Input::open(self.grouping, &self.params));
            }
            if !self.take_in(run, out)? {
                break;
            }
        }
        Ok(Next::Pending)
    }
}
