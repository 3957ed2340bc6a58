//! Grouping, of rows or of the partial groups that the store has made. Groups come out in the order
//! in which they were first seen.
//!
//! If they outgrow half of the memory that the statement can have, and the input can be read again, those whose keys hash
//! into the upper half of the present range are dropped, and are left to a later pass over the input.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;

use weir_plan::Group;
use weir_types::{Budget, Key, Lease, Result, Row, Value, fuel};

use super::batch::Tuple;
use super::groups::Groups;
use super::order::{check_order, sort_key};
use super::pushdown::{PushdownCursor, Sent};
use super::{Batch, Cursor, Input, Next, Operands, Run, open};
use crate::limits::{LEAST_GROUPS_SHARE, PASSED_ROW_FUEL, PULLED_ROWS};
use crate::step::{Grouping, Step};

pub(super) struct Aggregation<'a> {
    grouping: &'a Grouping,
    params: Row,
    /// Absent once it has ended.
    source: Option<Source<'a>>,
    operands: Option<Operands>,
    /// Whether each aggregate only takes in a column, so that nothing is computed and nothing can fail.
    is_plain: bool,
    groups: Groups,
    /// What the groups being gathered have in the columns by which the input is sorted.
    sorted_key: Option<Key>,
    /// How many rows those have taken in.
    gathered: usize,
    /// Once they are complete, how many have been given.
    given: Option<usize>,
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

impl<'a> Aggregation<'a> {
    pub fn new(grouping: &'a Grouping, params: &Row, run: &mut Run) -> Self {
        let is_plain = grouping.aggregates.iter().all(|of| {
            of.filter.is_none()
                && !of.function.is_ordered()
                && of.args.iter().all(|it| it.as_column().is_some())
        });
        Aggregation {
            grouping,
            params: params.clone(),
            source: Some(Source::open(grouping, params, run)),
            operands: None,
            is_plain,
            groups: Groups::default(),
            sorted_key: None,
            gathered: 0,
            given: None,
            updated: 0,
            lease: None,
            hashes: ALL_HASHES,
            later: Vec::new(),
        }
    }

    /// Has its lease cover the groups. If it may, it first leaves some to later passes until the rest fit.
    fn count_memory(&mut self, run: &Run) -> Result<()> {
        let lease = self.lease.get_or_insert_with(|| run.lease());
        while self.grouping.may_split
            && self.updated == 0
            && is_large(self.groups.heap_size(), lease.used(), run.budget)
            && self.groups.len() > 1
            && self.hashes.start() < self.hashes.end()
        {
            let (start, end) = self.hashes.clone().into_inner();
            let middle = start.midpoint(end);
            self.hashes = start..=middle;
            self.later.push(middle + 1..=end);
            self.groups.retain(|key| hash_of(key) <= middle);
        }
        lease.resize(self.groups.heap_size())
    }

    /// The number of the group that has these `columns`, unless that is left to another pass.
    fn number_of(&mut self, key: Key, columns: impl Iterator<Item = Value>) -> Option<usize> {
        let is_gathered = self.hashes == ALL_HASHES || self.hashes.contains(&hash_of(&key));
        is_gathered.then(|| self.groups.add(key, columns, &self.grouping.aggregates))
    }

    fn merge(&mut self, group: Group) {
        let Some(number) = self.number_of(group.key(), group.least_spelling().iter().cloned())
        else {
            return;
        };
        self.groups.update(number, |states| {
            states.iter_mut().zip(group.accumulators).for_each(|(state, more)| state.merge(more));
        });
    }

    /// Adds a row to a group, and says whether all of that could be [computed](Run::compute).
    #[inline]
    fn update(&mut self, number: usize, row: Tuple, run: &mut Run) -> Result<bool> {
        let aggregates = &self.grouping.aggregates;
        if self.is_plain {
            self.groups.update(number, |states| {
                for (state, of) in states.iter_mut().zip(aggregates) {
                    let column = of.args.first().and_then(|arg| arg.as_column());
                    let value =
                        column.map_or(Value::Bool(true), |column| row.get(column).to_value());
                    fuel::count(PASSED_ROW_FUEL + value.heap_size() as u64);
                    fuel::exempt(|| state.add(&value, 1));
                }
            });
            return Ok(true);
        }
        let operands = self.operands.get_or_insert_with(|| {
            let exprs = aggregates.iter().flat_map(|of| of.args.iter().chain(&of.filter));
            Operands::of(exprs, run)
                .with(aggregates.iter().flat_map(|of| &of.order).map(|by| by.column))
        });
        let (updated, params) = (&mut self.updated, &self.params);
        self.groups.update(number, |states| {
            run.compute_on(operands, row, |run, row| {
                let context = run.context(params);
                for (state, of) in states.iter_mut().zip(aggregates).skip(*updated) {
                    state.update(of, row, 1, &context)?;
                    // It stands, even if the next is cut short.
                    *updated += 1;
                    run.scope.inspect(|scope| scope.shared.keep_taken());
                }
                Ok(())
            })
        })?;
        let is_done = self.updated == aggregates.len();
        self.updated *= usize::from(!is_done);
        Ok(is_done)
    }

    /// Takes in the rows that `input` has queued, until one belongs after the groups that are being gathered, or must wait.
    fn take_rows(&mut self, input: &mut Input, run: &mut Run) -> Result<()> {
        let Grouping { group, sorted_by, .. } = self.grouping;
        let count = if sorted_by.is_empty() { input.queued() } else { 1 };
        let keys = Vec::from_iter((0..count).map(|nth| input.get(nth).key(group.iter().copied())));
        let numbers = self.groups.numbers.get_all(&keys);
        numbers.iter().flatten().for_each(|&number| self.groups.prefetch(number));
        for (key, known) in keys.into_iter().zip(numbers) {
            let row = input.get(0);
            if !sorted_by.is_empty() {
                let key = sort_key(sorted_by, row.columns(), usize::MAX);
                if let Some(earlier) = self.sorted_key.take_if(|earlier| *earlier != key) {
                    check_order(&earlier, &key)?;
                    self.given = Some(0);
                    break;
                }
                self.sorted_key = Some(key);
            }
            let columns = group.iter().map(|&column| row.get(column).to_value());
            known.inspect(|&number| self.groups.spell(number, columns.clone()));
            let number = known.or_else(|| self.number_of(key, columns));
            if !number.map_or(Ok(true), |number| self.update(number, row, run))? {
                break;
            }
            input.pop();
            self.gathered += 1;
            if run.must_yield_after(2 * PASSED_ROW_FUEL) {
                break;
            }
        }
        Ok(())
    }

    /// Takes in some more rows or groups of `source`.
    fn take_in(&mut self, source: &mut Source, run: &mut Run, most: usize) -> Result<Next<()>> {
        match source {
            Source::Rows(input) => {
                let is_sorted = !self.grouping.sorted_by.is_empty();
                let ahead = if is_sorted || run.is_volatile {
                    run.ahead(most, self.gathered)
                } else {
                    PULLED_ROWS
                };
                super::row!(input.peek(run, ahead));
                self.take_rows(input, run)?;
            }
            Source::Partial(input, groups) => match groups.next() {
                Some(group) => self.merge(group),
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
        self.count_memory(run).map(Next::Row)
    }
}

/// Whether groups of so many `bytes` have over half of what others, and the size of the process, leave of `budget`. So
/// many are `leased` already.
fn is_large(bytes: usize, leased: usize, budget: &Budget) -> bool {
    bytes > budget.limit() / LEAST_GROUPS_SHARE
        && 2 * bytes > budget.available().saturating_add(leased)
}

/// The same in every run, so that a simulation replays, and unrelated to the hash that chooses a shard.
fn hash_of(key: &Key) -> u64 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    hasher.finish()
}

impl Cursor for Aggregation<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        let Grouping { group, aggregates, .. } = self.grouping;
        while !run.must_yield_after(4 * PASSED_ROW_FUEL) {
            if let Some(given) = self.given.take() {
                if self.groups.give(given, aggregates, out)? {
                    self.given = Some(given + 1);
                    return Ok(Next::Row(1));
                }
                (self.groups, self.gathered, self.lease) = Default::default();
            }
            let Some(mut source) = self.source.take() else {
                let Some(hashes) = self.later.pop() else { return Ok(Next::End) };
                self.hashes = hashes;
                self.source = Some(Source::open(self.grouping, &self.params, run));
                continue;
            };
            let said = self.take_in(&mut source, run, most)?;
            if let Next::End = said {
                if group.is_empty() {
                    self.groups.add(Key::EMPTY, std::iter::empty(), aggregates);
                }
                self.given = Some(0);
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
