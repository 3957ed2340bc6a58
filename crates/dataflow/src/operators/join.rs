//! A many-to-one join: a row for each row of a root, with what that refers to. A ranking is an index of one.
//!
//! A change to the root changes one row. A change to a partner changes the rows that [refer](super::referrers) to
//! it. Each such row is put together as it was before the entry and as it is after, from lookups at exactly those
//! positions. So it does not matter which sides change together, or whether a partner comes before its root.

use smallvec::SmallVec;
use weir_types::{Key, Position};

use super::arena::{Arena, Load, RowRef, Stop, passes};
use super::nodes::{JoinPlan, PartPlan};
use super::sides::{Sides, around, both};
use super::work::Work;

impl PartPlan {
    /// Those of two rows of its source that count. With `is_lenient`, one whose filter fails does.
    #[inline]
    fn counted(&self, arena: &Arena, [old, new]: Sides, is_lenient: bool) -> Result<Sides, Stop> {
        let Some(filter) = &self.filter else { return Ok([old, new]) };
        let counted = |row: Option<RowRef>| match row.map(|row| passes(Some(filter), &arena[row])) {
            Some(Ok(false)) => Ok(None),
            Some(Err(stop)) if !is_lenient => Err(stop),
            _ => Ok(row),
        };
        let first = counted(old)?;
        Ok([first, if old == new { first } else { counted(new)? }])
    }

    /// Writes what a join keeps of its source's `row` to `out`. For a sketch only some columns are `needed`.
    #[inline]
    fn write(
        &self,
        arena: &mut Arena,
        (row, out): (Option<RowRef>, RowRef),
        needed: Option<&[bool]>,
    ) -> Result<(), Stop> {
        row.map_or(Ok(()), |row| write(arena, (&self.columns, row), (out, self.start), needed))
    }

    /// Whether a join could tell two rows of its source apart, or with `visible`, whether those expressions could.
    fn differ(
        &self,
        arena: &mut Arena,
        sides: Sides,
        visible: Option<&[Load]>,
    ) -> Result<bool, Stop> {
        let rows = match self.counted(arena, sides, false)? {
            [Some(old), Some(new)] => [old, new],
            [old, new] => return Ok(old != new),
        };
        let [old, new] = rows.map(|row| {
            let out = arena.blank(self.columns.len());
            write(arena, (&self.columns, row), (out, 0), None).map(|()| out)
        });
        let (old, new) = (&arena[old?], &arena[new?]);
        let Some(visible) = visible.filter(|_| old != new) else { return Ok(old != new) };
        visible.iter().try_fold(false, |any, it| Ok(any || it.value(old)? != it.value(new)?))
    }
}

/// Writes the values of some `loads` for a `row` to the columns of `out` from `start` on, if they are `needed`.
#[inline]
fn write(
    arena: &mut Arena,
    (loads, row): (&[Load], RowRef),
    (out, start): (RowRef, usize),
    needed: Option<&[bool]>,
) -> Result<(), Stop> {
    for (column, load) in (start..).zip(loads) {
        if needed.is_none_or(|needed| needed[column]) {
            arena[out][column] = load.value(&arena[row])?;
        }
    }
    Ok(())
}

impl Work<'_> {
    /// Takes in a change to the row of part `nth` that has `key`.
    pub(super) fn join_change(
        &mut self,
        number: usize,
        plan: &JoinPlan,
        (nth, at, key): (usize, Position, &Key),
    ) -> Result<(), Stop> {
        let (part, uses) = (&plan.parts[nth], &self.graph.uses);
        // A table's row has passed the gate already. An operator's may have been wanted only by others.
        if !uses[part.source].is_table {
            match self.may_pass(uses[number].gate(nth), (key, around(at))) {
                Ok(false) => return Ok(()),
                Err(Stop::Waiting) => return Err(Stop::Waiting),
                Ok(true) | Err(Stop::Unknown) => {}
            }
        }
        if part.is_compared {
            let visible =
                part.visible.as_deref().filter(|_| self.graph.uses[number].output.is_none());
            match self.sides(part.source, (at, key), &part.sketch) {
                Err(Stop::Waiting) => return Err(Stop::Waiting),
                Ok(sides) if part.differ(self.arena, sides, visible) == Ok(false) => return Ok(()),
                _ => {}
            }
        }
        self.reach(number, plan, (nth, at, key.clone()));
        Ok(())
    }

    /// The row for the root with `key` as it is at two positions, or `only` some columns of some parts of it. The
    /// second is made only from where the two differ, so that a part which has not changed is looked at once.
    pub(super) fn join_rows(
        &mut self,
        plan: &JoinPlan,
        (key, mut positions): (&Key, [Position; 2]),
        only: Option<(&[bool], &[bool])>,
    ) -> Result<Sides, Stop> {
        let (needed, mut are_there) = (only.map(|(columns, _)| columns), [true; 2]);
        let (row, mut other) = (self.arena.blank(plan.width), None);
        // The parts that wait for a lookup. Those that do not depend on them ask for theirs in the same round.
        let mut waiting = SmallVec::<[usize; 4]>::new();
        for (nth, part) in plan.parts.iter().enumerate() {
            let found = match nth {
                0 => self.sketches(part.source, (key, positions), &part.sketch),
                _ if only.is_some_and(|(_, parts)| !parts[nth]) => continue,
                _ if waiting.iter().any(|earlier| part.after.contains(earlier)) => {
                    Err(Stop::Waiting)
                }
                _ => self.partners(part, (row, other), positions),
            };
            if found == Err(Stop::Waiting) {
                if nth == 0 {
                    self.arena[row].iter_mut().zip(key.values()).for_each(|(to, it)| *to = it);
                }
                waiting.push(nth);
                continue;
            }
            // A sketch may be given of a row that is not there, so it needs no verdict on its root.
            let mut sides = part.counted(self.arena, found?, nth == 0 && only.is_some())?;
            if nth == 0 && sides.contains(&None) {
                are_there = sides.map(|root| root.is_some());
                let Some(side) = sides.iter().position(Option::is_some) else { return Ok(sides) };
                (sides, positions) = ([sides[side]; 2], [positions[side]; 2]);
            }
            if other.is_none() && sides[0] != sides[1] {
                other = Some(self.arena.copy(row));
            }
            part.write(self.arena, (sides[0], row), needed)?;
            if let Some(other) = other {
                part.write(self.arena, (sides[1], other), needed)?;
            }
        }
        if !waiting.is_empty() {
            return Err(Stop::Waiting);
        }
        for row in [row].into_iter().chain(other) {
            write(
                self.arena,
                (&plan.computed, row),
                (row, plan.width - plan.computed.len()),
                needed,
            )?;
        }
        Ok([are_there[0].then_some(row), are_there[1].then_some(other.unwrap_or(row))])
    }

    /// The rows of a `part` that a join's `row` refers to at two positions. It may be an `other` at the second.
    #[inline]
    fn partners(
        &mut self,
        part: &PartPlan,
        (row, other): (RowRef, Option<RowRef>),
        positions: [Position; 2],
    ) -> Result<Sides, Stop> {
        let differs = |&other: &RowRef| {
            part.key.iter().any(|&it| self.arena[other][it] != self.arena[row][it])
        };
        let other = other.filter(differs);
        let mut find = |row: RowRef, positions| {
            if !part.null_safe && part.key.iter().any(|&column| self.arena[row][column].is_null()) {
                return Ok([None, None]);
            }
            self.sketches(part.source, (&self.arena.key(row, &part.key), positions), &part.sketch)
        };
        let Some(other) = other else { return find(row, positions) };
        let first = |found: Result<Sides, _>| found.map(|[row, _]| row);
        both([first(find(row, [positions[0]; 2])), first(find(other, [positions[1]; 2]))])
    }
}
