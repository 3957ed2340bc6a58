//! Groups: a row for each key of some aggregates.
//!
//! A change takes its old row from one group and adds its new row to another. That [difference](Difference) patches
//! the group's cell with no lookup, and is dropped if the group is a hole. The group's own row is looked up only for
//! a consumer, for a cell that is sorted by an aggregate and cannot do without, or when a `min` or a `max` may have gone.

use std::sync::Arc;

use smallvec::SmallVec;
use weir_plan::Groups;
use weir_planted::Bug;
use weir_types::{Key, Position, Value};

use super::arena::{Region, RowRef, Stop, evaluated, passes};
use super::boundary::{Fact, NextExtreme, Question};
use super::columns::Sketch;
use super::nodes::{GroupsPlan, Kind};
use super::sides::around;
use super::state::{History, State};
use super::work::Work;
use crate::keys::{Delta, Difference, Patch, Shape};

impl GroupsPlan {
    /// The key of the group that a row of the source would count for.
    #[inline]
    pub fn key_of(&self, row: &[Value]) -> Result<SmallVec<[Value; 4]>, Stop> {
        let mut key = SmallVec::new();
        for load in &self.key {
            key.push(load.value(row)?);
        }
        Ok(key)
    }
}

impl State {
    /// What the entry `at` a position adds to the group with `key`, so far. A new one adds to `bytes`.
    fn difference(
        &mut self,
        plan: &GroupsPlan,
        (key, at): (&[Value], Position),
        bytes: &mut usize,
    ) -> &mut Difference {
        let all = self.differences.entry(Key::of(key)).or_default();
        let nth = all.binary_search_by_key(&at, |(at, _)| *at).unwrap_or_else(|nth| {
            let difference = Difference::new(key.into(), &plan.linear);
            *bytes += 2 * difference.size();
            all.insert(nth, (at, Arc::new(difference)));
            nth
        });
        Arc::make_mut(&mut all[nth].1)
    }

    /// Notes which groups have changed, once all has been counted.
    pub(super) fn list_groups(&mut self) {
        self.touched.reserve(self.differences.len());
        for (key, differences) in &mut self.differences {
            differences.retain(|(_, difference)| !difference.is_empty());
            self.touched.extend(differences.iter().map(|(at, _)| (*at, key.clone())));
        }
    }
}

impl Work<'_> {
    /// Counts `sign` copies of a table's row, `at` a position where the window's `edges` may be known already.
    pub(super) fn count_packed(
        &mut self,
        number: usize,
        plan: &GroupsPlan,
        (packed, sign): (&[u8], i64),
        (at, edges): (Position, &mut Option<Vec<Value>>),
    ) -> Result<(), Stop> {
        self.arena.clear_scratch();
        let row = plan.picker.unpack(packed, self.arena, Region::Scratch);
        if self.is_within_window(&plan.groups, row, at, edges)? {
            self.count(number, plan, (row, sign), at)?;
        }
        Ok(())
    }

    /// Whether a whole `row` of the source passes the gate, if it took that to tell.
    fn may_count(&mut self, number: usize, row: RowRef) -> bool {
        self.graph.uses[number].gate(0).filter(|it| it.digesters.is_none()).is_none_or(|gate| {
            gate.branches.iter().any(|branch| {
                let value = self.arena.key(row, &[branch.way.column]);
                self.tester.admits_value(self.kept, branch, value.as_bytes())
            })
        })
    }

    /// Counts a change to the row of another operator that has `key`.
    pub(super) fn count_change(
        &mut self,
        number: usize,
        plan: &GroupsPlan,
        at: Position,
        key: &Key,
    ) -> Result<(), Stop> {
        let (uses, source) = (&self.graph.uses[number], self.graph.node(number).sources[0]);
        if !self.may_pass(uses.gate(0), (key, around(at)))? {
            return Ok(());
        }
        // A cell that is found by an aggregate cannot be told from here, and nor can a consumer's.
        let cell_of = |shape: &Shape, row: &[Value]| {
            let is_told = shape.key_columns().all(|it| it < plan.key.len());
            is_told.then(|| Ok(Some(shape.key_of(&plan.key_of(row)?)))).ok_or(Stop::Unknown)?
        };
        let sides = match self.sides_with_stand_in(plan, source, (at, key)) {
            Some(sides) => sides,
            None if uses.is_consumed => self.sides(source, (at, key), &Sketch::Whole),
            None => self.sides_for_cells((number, source), (at, key), &plan.sketch, cell_of),
        };
        match sides {
            Err(Stop::Waiting) => return Err(Stop::Waiting),
            Ok(sides) if self.arena.are_equal(sides) => self.cost += 1,
            Ok(sides) => {
                let mut edges = None;
                for (row, sign) in sides.into_iter().zip([-1, 1]) {
                    if let Some(row) = row
                        && self.may_count(number, row)
                        && self.is_within_window(&plan.groups, row, at, &mut edges)?
                    {
                        self.count(number, plan, (row, sign), at)?;
                    }
                }
            }
            Err(Stop::Unknown) => {
                for row in self.sides(source, (at, key), &plan.sketch)?.into_iter().flatten() {
                    let group = (&plan.key_of(&self.arena[row])?[..], at);
                    self.states[number].difference(plan, group, &mut self.bytes).is_unknown = true;
                }
            }
        }
        Ok(())
    }

    /// Adds `sign` copies of a row of the source to its group. Fails if it cannot be told which that is.
    pub(super) fn count(
        &mut self,
        number: usize,
        plan: &GroupsPlan,
        (row, sign): (RowRef, i64),
        at: Position,
    ) -> Result<(), Stop> {
        self.cost += 1;
        let row = &self.arena[row];
        let counts = passes(plan.groups.filter.as_ref(), row);
        if counts != Ok(false) {
            let key = plan.key_of(row)?;
            let difference = self.states[number].difference(plan, (&key, at), &mut self.bytes);
            let add = || difference.add((&plan.groups, &plan.linear), (&key, row), sign);
            let added = counts.and_then(|_| evaluated(add));
            difference.is_unknown |= added.is_err();
        }
        Ok(())
    }

    /// The history of the group with `key`, with all its changes up `to` a position.
    pub(super) fn group_history(
        &mut self,
        number: usize,
        plan: &GroupsPlan,
        key: &Key,
        to: Position,
    ) -> Result<&History, Stop> {
        if !self.states[number].rows.contains_key(key) {
            self.look_up(number, key)?;
        }
        // The values of the `min`s and `max`es that the next change takes away, once they have been asked for.
        let mut extremes = SmallVec::<[(usize, Option<Value>); 1]>::new();
        loop {
            let State { rows, differences, .. } = &mut self.states[number];
            let history = rows.get_mut(key).expect("it has been looked up");
            let next = differences.get(key).and_then(|all| all.get(history.later.len()));
            let Some(&(changed, ref difference)) = next.filter(|(changed, _)| *changed <= to)
            else {
                history.known_upto =
                    next.map_or(Position(u64::MAX), |(next, _)| Position(next.0 - 1));
                return Ok(&self.states[number].rows[key]);
            };
            let mut unasked = SmallVec::<[usize; 2]>::new();
            let next = |nth| match extremes.iter().find(|(of, _)| *of == nth) {
                Some((_, value)) => value.clone(),
                None => (unasked.push(nth), None).1,
            };
            let new = history.at(changed).and_then(|old| {
                let old = old.map(|old| &self.arena[old]);
                difference.apply(&plan.groups, old, next).ok_or(Stop::Unknown)
            });
            if unasked.is_empty() {
                let keep = |row| self.arena.add(Region::Kept, |all| all.extend::<Vec<_>>(row));
                let new = new.map(|row| row.map(keep));
                self.bytes += new.ok().flatten().map_or(0, |row| self.arena.size_of(row));
                self.cost += 1;
                history.later.push((changed, new));
                extremes.clear();
                continue;
            }
            let table = self.graph.nodes.table(number);
            let lost = difference.losses(&plan.groups).filter(|(nth, _)| unasked.contains(nth));
            let lost = Vec::from_iter(lost.map(|(nth, value)| (nth, value.clone())));
            let difference = difference.clone();
            self.ask_after_ties((number, &plan.groups), key, changed, &lost);
            let ask = |&nth| {
                // An entry that is made up is its flow's only one.
                let (group, at) = match self.kept.is_real(changed) {
                    true => (key.clone().into(), changed),
                    false => (difference.amend(key.clone(), nth), self.start()),
                };
                (nth, self.ask(Question::Extreme(table, nth, group, at)))
            };
            for (nth, fact) in Vec::from_iter(unasked.iter().map(ask)) {
                extremes
                    .push((nth, if let Fact::Extreme(value) = fact? { Some(value) } else { None }));
            }
        }
    }

    /// Asks for a group's extremes after each later change that takes away the same values as are `lost` at the position `changed`.
    /// Where many rows share an extreme, a round of lookups for each would never catch up.
    fn ask_after_ties(
        &mut self,
        (number, groups): (usize, &Groups),
        key: &Key,
        changed: Position,
        lost: &[(usize, Value)],
    ) {
        let table = self.graph.nodes.table(number);
        let question = |nth, at| Question::Extreme(table, nth, key.clone().into(), at);
        let is_asked =
            |(nth, _): &(usize, _)| self.facts.known.contains_key(&question(*nth, changed));
        if !are_ranked(groups) || lost.iter().all(is_asked) {
            return;
        }
        let mut questions = Vec::new();
        for (at, difference) in
            self.states[number].differences[key].iter().filter(|it| it.0 > changed)
        {
            let is_tie = |(nth, value): &(usize, &Value)| {
                lost.iter().any(|it| (it.0, &it.1) == (*nth, value))
            };
            questions.extend(
                difference.losses(groups).filter(is_tie).map(|(nth, _)| question(nth, *at)),
            );
        }
        questions.into_iter().for_each(|question| _ = self.ask(question));
    }

    /// The values that the group with `key` has `at` a position, for each extreme that a `difference` may lose.
    fn extremes_after(
        &mut self,
        (number, groups): (usize, &Groups),
        (at, key): (Position, &Key),
        difference: &Difference,
    ) -> Result<Vec<(usize, Value)>, Stop> {
        let (table, mut values) = (self.graph.nodes.table(number), Vec::new());
        let ask = |(nth, _)| (nth, self.ask(Question::Extreme(table, nth, key.clone().into(), at)));
        for (nth, fact) in Vec::from_iter(difference.losses(groups).map(ask)) {
            if let Fact::Extreme(value) = fact? {
                values.push((nth, value));
            }
        }
        self.bytes += difference.size();
        Ok(values)
    }

    /// Patches the cells that have the group with `key`.
    pub(super) fn output_group(
        &mut self,
        number: usize,
        at: Position,
        key: &Key,
    ) -> Result<(), Stop> {
        let all = &self.states[number].differences[key];
        let mut difference = all[all.partition_point(|(changed, _)| *changed < at)].1.clone();
        if difference.is_unknown && Bug::KeepKeyThatFailed.is_planted() {
            return Ok(());
        }
        let shapes = self.graph.shapes(number);
        let Kind::Groups(plan) = &self.graph.node(number).kind else {
            unreachable!("it has groups")
        };
        let seeks_extreme = difference.may_lose_extreme(&plan.groups) && !self.kept.is_private();
        // Cells come and go meanwhile, so each shape is asked about only once.
        let (mut by_row, mut lacks_extremes) = (SmallVec::<[_; 2]>::new(), false);
        for shape in shapes {
            let key = || shape.key_of(difference.key());
            let wants_row = match shape.ranking() {
                Some(ranking) => {
                    difference.may_lose_extreme(&plan.groups)
                        || !self.kept.prefers_difference(shape, &key(), ranking.gain(&difference))
                }
                None if !shape.takes_differences() => true,
                None if !seeks_extreme => false,
                None => match self.kept.next_extreme(shape, &key(), self.start()) {
                    NextExtreme::Unwanted => false,
                    NextExtreme::WithDifference if are_ranked(&plan.groups) => {
                        lacks_extremes |=
                            self.tester.admits(self.kept, shape.probe, key().digest());
                        false
                    }
                    NextExtreme::ByRow | NextExtreme::WithDifference => true,
                },
            };
            by_row.extend(wants_row.then(|| shape.id()));
        }
        let groups = (number, &plan.groups);
        if lacks_extremes && !difference.is_unknown {
            let values = self.extremes_after(groups, (at, key), &difference)?;
            Arc::make_mut(&mut difference).next_extremes = values;
        }
        let needs_row = |shape: &Shape| by_row.contains(&shape.id());
        let mut is_patched = |shape: &Shape| {
            let digest = shape.key_of(difference.key()).digest();
            !needs_row(shape) && self.tester.admits(self.kept, shape.probe, digest)
        };
        if self.kept.is_undoing()
            && are_ranked(&plan.groups)
            && shapes.iter().any(|shape| is_patched(shape))
        {
            let values = self.extremes_after(groups, (self.start(), key), &difference.negated())?;
            Arc::make_mut(&mut difference).former_extremes = values;
        }
        if !by_row.is_empty() {
            self.output_row(number, (at, key), needs_row)?;
        }
        for (nth, shape) in shapes.iter().enumerate().filter(|(_, shape)| !needs_row(shape)) {
            let key = shape.key_of(difference.key());
            if self.tester.admits(self.kept, shape.probe, key.digest()) {
                self.states[number].patches_of(nth).all.push(Patch {
                    key,
                    at,
                    delta: Delta::Group(difference.clone()),
                });
            }
        }
        Ok(())
    }
}

/// Whether an index of the source has each extreme of some `groups` in its head. Otherwise looking one up computes its whole group.
fn are_ranked(groups: &Groups) -> bool {
    let mut extremes = groups.aggregates.iter().filter(|it| Groups::is_extreme(it));
    extremes.all(|it| it.args[0].as_column().is_some())
}
