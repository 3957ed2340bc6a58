//! Passes a group's difference up through a join, without computing the group.
//!
//! If a group's totals are [only added up](super::summed), the group of its first few rows can *stand in* for it. The same differences
//! are applied to that. While it has a row, so has the real group, and the totals of both change by the same amounts. The upper sum
//! takes away the old joined row and adds the new, so the rest cancels out, provided that both rows count for the same upper group.
//! They do if nothing else in the joined row has changed. In any other case the real group is looked up.

use std::sync::Arc;

use weir_plan::Range;
use weir_types::{IndexId, Key, Position};

use super::arena::{Region, Stop, evaluated, passes};
use super::boundary::{Fact, Question};
use super::columns::Sketch;
use super::nodes::GroupsPlan;
use super::sides::Sides;
use super::work::Work;
use crate::keys::Difference;
use crate::limits::STAND_IN_ROWS;

impl Work<'_> {
    /// The row of the join `source` around a change, for groups with this `plan`. It has a stand-in for one of its parts.
    /// Absent if the real row is needed.
    pub(super) fn sides_with_stand_in(
        &mut self,
        plan: &GroupsPlan,
        source: usize,
        change: (Position, &Key),
    ) -> Option<Result<Sides, Stop>> {
        let sources = &self.graph.node(source).sources;
        let part =
            plan.summed_parts.iter().find(|it| !self.states[sources[it.nth]].touched.is_empty())?;
        // Only under one catalog are the columns that it sums sure to have no NULL.
        let catalog = &self.steps[self.steps.len() - 1].state.catalog;
        let is_alone = sources.iter().filter(|&&it| it == sources[part.nth]).count() == 1;
        (is_alone && !self.kept.is_private() && Arc::ptr_eq(catalog, &self.graph.nodes.catalog))
            .then_some(())?;
        // Another part may be made of the same groups, and must see them as they are.
        let is_derived = |&it: &usize| {
            it != sources[part.nth]
                && !self.graph.node(it).sources.is_empty()
                && !self.graph.node(it).kind.is_groups()
        };
        (!sources.iter().any(is_derived)).then_some(())?;
        self.facts.stand_in = Some((sources[part.nth], part.index));
        let sides = self.sides(source, change, &Sketch::Whole);
        let is_used = self.facts.stand_in.take().is_none();
        match sides {
            Ok([Some(old), Some(new)]) if is_used => {
                let others = |row| {
                    self.arena[row].iter().enumerate().filter(|(it, _)| !part.columns.contains(it))
                };
                others(old).eq(others(new)).then_some(sides)
            }
            Err(Stop::Waiting) if is_used => Some(sides),
            _ => None,
        }
    }

    /// A stand-in for the group with `key` at two positions, unless the real one is needed or at hand. It takes the wish for one.
    #[cold]
    pub(super) fn stand_in(
        &mut self,
        (number, plan, index): (usize, &GroupsPlan, IndexId),
        key: &Key,
        positions: [Position; 2],
    ) -> Option<Result<Sides, Stop>> {
        let differences = self.states[number].differences.get(key)?;
        let count = differences.iter().position(|(at, _)| *at == positions[1])? + 1;
        let real = Range::head(self.graph.node(number).primary_index, key.clone(), 1);
        (positions[0] < positions[1] && self.kept.at_hand(&real, self.start()).is_none())
            .then_some(())?;
        let range = Range::head(index, key.clone(), STAND_IN_ROWS);
        let rows = match self.kept.at_hand(&range, self.start()) {
            Some(prefix) => prefix.rows,
            None => match self.ask(Question::Row(range)) {
                Ok(Fact::Rows(pages)) => pages.into_iter().next()?,
                Err(Stop::Waiting) => {
                    return self.facts.stand_in.take().map(|_| Err(Stop::Waiting));
                }
                _ => return None,
            },
        };
        let values = key.values();
        let mut first = Difference::new(values.iter().cloned().collect(), &plan.linear);
        for packed in rows.iter().take(STAND_IN_ROWS) {
            let row = plan.picker.unpack(packed, self.arena, Region::Scratch);
            if passes(plan.groups.filter.as_ref(), &self.arena[row]).ok()? {
                evaluated(|| {
                    first.add((&plan.groups, &plan.linear), (&values, &self.arena[row]), 1)
                })
                .ok()?;
            }
        }
        let (mut old, mut new) = (Vec::new(), first.apply(&plan.groups, None, |_| None)??);
        for (_, difference) in &self.states[number].differences[key][..count] {
            let next = difference.apply(&plan.groups, Some(&new), |_| None)??;
            old = std::mem::replace(&mut new, next);
        }
        (self.cost, self.facts.stand_in) = (self.cost + (STAND_IN_ROWS + count) as u64 / 2, None);
        Some(Ok([old, new].map(|row| Some(self.arena.add(Region::Scratch, |all| all.extend(row))))))
    }
}
