//! Groups: a row for each key of some aggregates.
//!
//! A change takes its old row from one group and adds its new row to another. That [difference](Difference) patches
//! the group's cell with no lookup, and is dropped if the group is a hole. The group's own row is looked up only for
//! a consumer, for a cell that is sorted by an aggregate, or when a `min` or a `max` may have gone.

use std::sync::Arc;

use smallvec::SmallVec;
use weir_expr::{Aggregate, Context};
use weir_log::Step;
use weir_plan::{ChangedRows, Derivation, Groups};
use weir_planted::Bug;
use weir_types::{Key, Position, TableId, Value};

use super::graph::{Digester, Graph, Node, Nodes, Sketch};
use super::table::Picker;
use super::window::Timeline;
use super::work::{History, Stop, Work, evaluated, is_same, value_of};
use super::{Difference, Fact, Kept, Question};
use crate::limits::ROWS_PER_TASK;
use crate::shape::{Delta, Patch, Shape};

pub(super) struct Plan {
    linear: Vec<Aggregate>,
    pub picker: Picker,
    /// What tells the group of a source's row.
    key: Sketch,
    /// Where the rows are found that cross the edges of its window.
    pub timelines: Option<Vec<Timeline>>,
}

/// Tells that a row of the source is in no cell of its groups.
pub(super) struct EarlyTest {
    /// For each shape, the source's column that its keys begin with.
    firsts: SmallVec<[usize; 2]>,
    /// What tells those of another operator's row, if that is cheaper than the row.
    digests: Option<Vec<Digester>>,
    /// The source, if it is a table.
    table: Option<TableId>,
}

impl EarlyTest {
    pub fn of(
        groups: &Groups,
        (nodes, source): (&Nodes, usize),
        shapes: &[Arc<Shape>],
    ) -> Option<EarlyTest> {
        let first = |shape: &Arc<Shape>| groups.key.get(shape.first_column()?)?.as_column();
        let firsts = shapes.iter().map(first).collect::<Option<SmallVec<_>>>()?;
        let table = nodes.get(source).sources.is_empty().then_some(groups.source);
        Some(EarlyTest { digests: nodes.digesters(source, &firsts), firsts, table })
    }

    /// Whether one of a table's `rows`, which changed `at` a position, may be in a cell. Every shape is asked.
    #[inline]
    fn passes(
        &self,
        shapes: &[Arc<Shape>],
        (rows, nth): (ChangedRows, usize),
        at: Position,
        kept: &dyn Kept,
    ) -> bool {
        let tests = shapes.iter().zip(&self.firsts);
        tests.filter(|&(it, &first)| kept.may_have(it, rows.digests(first)[nth], at)).count() > 0
    }
}

impl Graph {
    /// Whether a node is of groups that have no use for the changes of some `steps`, as far as can be told at once.
    pub(super) fn drops_all(&self, number: usize, steps: &[Arc<Step>], kept: &dyn Kept) -> bool {
        let Some((early, table)) = self.early_test(number).and_then(|it| Some((it, it.table?)))
        else {
            return false;
        };
        steps.iter().all(|step| {
            step.entry.changes.by_table(&step.state.catalog, |id| id == table).all(|rows| {
                let passes =
                    |nth| early.passes(self.shapes(number), (rows, nth), step.position, kept);
                rows.numbers().len() <= ROWS_PER_TASK && !rows.numbers().any(passes)
            })
        })
    }
}

impl Plan {
    pub fn new(derivation: &Derivation, source: &Node, nodes: &Nodes) -> Plan {
        let groups = derivation.as_groups().expect("it is of groups");
        let of_key = Vec::from_iter(groups.key.iter().flat_map(|expr| expr.columns()));
        // A key's values need not be spelled as its row has them, which an expression might tell.
        let is_plain = groups.key.iter().all(|it| it.as_column().is_some() || it.is_constant());
        let read = derivation.columns_of(groups.source);
        Plan {
            linear: groups.accumulated().into_owned(),
            key: if is_plain { source.sketch(&of_key) } else { Sketch::Whole },
            timelines: Timeline::all(groups, &read, nodes),
            picker: Picker::new(
                &source.table,
                read.into_iter().chain(source.primary.iter().copied()),
            ),
        }
    }
}

impl<'a> Work<'a> {
    pub(super) fn groups(&self, number: usize) -> &'a Groups {
        self.graph.node(number).derivation().as_groups().expect("it is an operator of groups")
    }

    /// Counts some changed rows of a table.
    pub(super) fn count_rows(
        &mut self,
        number: usize,
        plan: &Plan,
        step: usize,
        first: usize,
    ) -> Result<(), Stop> {
        let (groups, at) = (self.groups(number), self.steps[step].position);
        let (rows, numbers) = self.some_rows(number, groups.source, (step, first));
        let (shapes, early) = (self.graph.shapes(number), self.graph.early_test(number));
        let (mut edges, mut row) = (None, Vec::new());
        for nth in numbers {
            if early.is_some_and(|early| !early.passes(shapes, (rows, nth), at, self.kept)) {
                continue;
            }
            plan.picker.unpack(rows.bytes(nth), &mut row);
            if self.is_within_window(groups, &row, at, &mut edges)? {
                self.count(number, plan, (&row, rows.sign(nth)), at)?;
            }
        }
        Ok(())
    }

    /// Whether a change `at` a position may be in a cell, if it is to the source's row with `key` at two `positions`.
    pub(super) fn may_count(
        &mut self,
        number: usize,
        (key, positions): (&Key, [Position; 2]),
        at: Position,
    ) -> Result<bool, Stop> {
        match self.graph.early_test(number).and_then(|early| early.digests.as_ref()) {
            Some(digests) => {
                self.may_be_held(self.graph.shapes(number), digests, (key, positions), at)
            }
            None => Ok(true),
        }
    }

    /// Likewise for a whole `row`, if it took that to tell.
    fn may_count_row(&self, number: usize, row: &[Value], at: Position) -> bool {
        self.graph.early_test(number).filter(|early| early.digests.is_none()).is_none_or(|early| {
            let tests = self.graph.shapes(number).iter().zip(&early.firsts);
            tests
                .filter(|&(it, &first)| self.kept.may_have(it, Key::of([&row[first]]).digest(), at))
                .count()
                > 0
        })
    }

    /// Counts a change to the row of another operator that has `key`.
    pub(super) fn count_change(
        &mut self,
        number: usize,
        plan: &Plan,
        at: Position,
        key: &Key,
    ) -> Result<(), Stop> {
        let (node, groups) = (self.graph.node(number), self.groups(number));
        let source = node.sources[0];
        let is_placed = || self.graph.shapes(number).iter().all(|shape| shape.groups().is_some());
        if self.kept.is_rehearsal() && !self.graph.uses[number].is_consumed && is_placed() {
            return self.sides(source, (at, key), &Sketch::Whole).map(drop);
        }
        if !self.may_count(number, (key, [Position(at.0 - 1), at]), at)? {
            return Ok(());
        }
        match self.sides(source, (at, key), &Sketch::Whole) {
            Ok([old, new]) if is_same(&old, &new) || old == new => {}
            Ok(sides) => {
                let mut edges = None;
                for (row, sign) in sides.iter().zip([-1, 1]) {
                    if let Some(row) = row
                        && self.may_count_row(number, row, at)
                        && self.is_within_window(groups, row, at, &mut edges)?
                    {
                        self.count(number, plan, (row, sign), at)?;
                    }
                }
            }
            Err(Stop::Unknown) => {
                for row in self.sides(source, (at, key), &plan.key)?.iter().flatten() {
                    self.difference(number, plan, &key_of(groups, row)?, at).is_unknown = true;
                }
            }
            Err(Stop::Waiting) => return Err(Stop::Waiting),
        }
        Ok(())
    }

    /// Adds `sign` copies of a row of the source to its group. Fails if it cannot be told which that is.
    pub(super) fn count(
        &mut self,
        number: usize,
        plan: &Plan,
        (row, sign): (&[Value], i64),
        at: Position,
    ) -> Result<(), Stop> {
        let groups = self.groups(number);
        self.cost += 1;
        let counts = match &groups.filter {
            Some(filter) => evaluated(|| filter.holds(row, &Context::default())),
            None => Ok(true),
        };
        if counts != Ok(false) {
            let key = key_of(groups, row)?;
            let difference = self.difference(number, plan, &key, at);
            let add = || difference.add((groups, &plan.linear), (&key, row), sign);
            let added = counts.and_then(|_| evaluated(add));
            difference.is_unknown |= added.is_err();
        }
        Ok(())
    }

    /// What the entry `at` a position adds to the group with `key`, so far.
    fn difference(
        &mut self,
        number: usize,
        plan: &Plan,
        key: &[Value],
        at: Position,
    ) -> &mut Difference {
        let all = self.states[number].differences.entry(Key::of(key)).or_default();
        let nth = all.binary_search_by_key(&at, |(at, _)| *at).unwrap_or_else(|nth| {
            let difference = Difference::new(key.into(), &plan.linear);
            self.bytes += 2 * difference.size();
            all.insert(nth, (at, Arc::new(difference)));
            nth
        });
        Arc::make_mut(&mut all[nth].1)
    }

    /// Notes which groups have changed, once all has been counted.
    pub(super) fn list_groups(&mut self, number: usize) {
        let state = &mut self.states[number];
        for (key, differences) in &mut state.differences {
            differences.retain(|(_, difference)| !difference.is_empty());
            state.touched.extend(differences.iter().map(|(at, _)| (*at, key.clone())));
        }
    }

    /// The history of the group with `key`, with all its changes up `to` a position.
    pub(super) fn group_history(
        &mut self,
        number: usize,
        key: &Key,
        to: Position,
    ) -> Result<&History, Stop> {
        let (table, groups) = (self.graph.node(number).table.id, self.groups(number));
        if !self.states[number].rows.contains_key(key) {
            self.look_up(number, key)?;
        }
        loop {
            let state = &self.states[number];
            let history = &state.rows[key];
            let next = state.differences.get(key).and_then(|all| all.get(history.later.len()));
            let Some((changed, difference)) = next.filter(|(changed, _)| *changed <= to).cloned()
            else {
                let known_upto = next.map_or(Position(u64::MAX), |(next, _)| Position(next.0 - 1));
                let history = self.states[number].rows.get_mut(key).expect("it is there");
                history.known_upto = known_upto;
                return Ok(history);
            };
            let (old, mut stop) = (history.at(changed), Stop::Unknown);
            let next = |nth| match self.ask(Question::Extreme(table, nth, key.clone(), changed)) {
                Ok(Fact::Extreme(value)) => Some(value),
                Ok(_) => None,
                Err(waiting) => (stop = waiting, None).1,
            };
            let new = old.map(|old| difference.apply(groups, old.as_ref(), next));
            let new = new.and_then(|new| new.ok_or(stop));
            if new == Err(Stop::Waiting) {
                return Err(Stop::Waiting);
            }
            self.bytes += new.iter().flatten().map(|row| row.heap_size()).sum::<usize>();
            self.states[number].rows.get_mut(key).expect("it is there").later.push((changed, new));
        }
    }

    /// Patches the cells that have the group with `key`.
    pub(super) fn output_group(
        &mut self,
        number: usize,
        at: Position,
        key: &Key,
    ) -> Result<(), Stop> {
        let all = &self.states[number].differences[key];
        let difference = all[all.partition_point(|(changed, _)| *changed < at)].1.clone();
        if difference.is_unknown && Bug::KeepKeyThatFailed.is_planted() {
            return Ok(());
        }
        let shapes = self.graph.shapes(number);
        let seeks_extreme = difference.may_lose_extreme() && !self.kept.is_private();
        let needs_row = |shape: &Shape| shape.groups().is_none() || seeks_extreme;
        if shapes.iter().any(|shape| needs_row(shape)) {
            self.output_row(number, (at, key), needs_row)?;
        }
        for (shape, patches) in shapes.iter().zip(&mut self.states[number].patches) {
            if !needs_row(shape) && self.kept.may_have(shape, shape.digest_of(difference.key()), at)
            {
                let delta = Delta::Group(difference.clone());
                patches.push(Patch { key: shape.key_of(difference.key()), at, delta });
            }
        }
        Ok(())
    }
}

/// The key of the group that a row of the source would count for.
pub(super) fn key_of(groups: &Groups, row: &[Value]) -> Result<SmallVec<[Value; 4]>, Stop> {
    groups.key.iter().map(|expr| value_of(expr, row)).collect()
}
