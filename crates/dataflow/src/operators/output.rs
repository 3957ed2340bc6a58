//! From an operator's changed rows to the patches of its cells.
//!
//! The key of a row is worked out first, and if that is a hole, the rest of the row never is. A row that cannot be
//! worked out makes holes of the keys that it may belong to, and of no others. A cell of a ranking has its rows only down
//! to a *floor*, and most changes lie below that both before and after. They make no patch.

use weir_planted::Bug;
use weir_types::{Key, PackedRow, Position, Value};

use super::arena::Stop;
use super::sides::{Sides, around};
use super::work::Work;
use crate::keys::{Delta, Patch, Shape};
use crate::limits::ROW_COST;

impl Work<'_> {
    /// Patches the cells that have the row with `key`, of the shapes that are `chosen`.
    pub(super) fn output_row(
        &mut self,
        number: usize,
        (at, key): (Position, &Key),
        chosen: impl Fn(&Shape) -> bool,
    ) -> Result<(), Stop> {
        let output = self.graph.uses[number].output.as_ref().expect("it has cells");
        // A ranking of all rows has no gate, but its one key needs no row to be tested.
        let mut is_wanted = |shape: &Shape| {
            shape.columns > 0 || self.tester.admits(self.kept, shape.probe, Key::EMPTY.digest())
        };
        if !output.shapes.iter().any(|shape| chosen(shape) && is_wanted(shape))
            || !self.may_pass(output.gate.as_ref(), (key, around(at)))?
        {
            return Ok(());
        }
        let cell_of = |shape: &Shape, row: &[Value]| Ok(chosen(shape).then(|| shape.key_of(row)));
        let sides = self.sides_for_cells((number, number), (at, key), &output.keys, cell_of);
        let (sides, is_known) = match sides {
            Err(Stop::Unknown) => (self.sides(number, (at, key), &output.keys)?, false),
            sides => (sides?, true),
        };
        self.cost += 1;
        if is_known && self.arena.are_equal(sides) {
            return Ok(());
        }
        for (nth, shape) in output.shapes.iter().enumerate().filter(|(_, shape)| chosen(shape)) {
            let [old, new] = sides.map(|row| Some(shape.key_of(&self.arena[row?])));
            let mut patch = |key: Option<Key>, sides: Sides| {
                let key =
                    key.filter(|key| self.tester.admits(self.kept, shape.probe, key.digest()))?;
                let delta = match is_known {
                    true if self.is_below_floor((number, nth), &key, sides) => return None,
                    true => {
                        let [old, new] = sides.map(|row| Some(PackedRow::pack(&self.arena[row?])));
                        Delta::Rows(old, new)
                    }
                    false => Delta::Unknown,
                };
                (self.cost, self.bytes) = (self.cost + ROW_COST - 1, self.bytes + delta.size());
                self.states[number].patches_of(nth).all.push(Patch { key, at, delta });
                Some(())
            };
            if old == new {
                patch(old, sides);
            } else {
                patch(old, [sides[0], None]);
                patch(new, [None, sides[1]]);
            }
        }
        Ok(())
    }

    /// Whether both `sides` of a row come after all that the cell with `key` has, in a node's shape `nth`. Counts it if so.
    fn is_below_floor(&mut self, (number, nth): (usize, usize), key: &Key, sides: Sides) -> bool {
        let (shape, state) = (&self.graph.shapes(number)[nth], &mut self.states[number]);
        // A ranking of counts has bounds on the rows below its floor, and so must hear of those too.
        if shape.is_single() || shape.ranking().is_some() {
            return false;
        }
        state.patches_of(nth);
        // A floor only ever rises, so the one from before the entries will do for all of them.
        let (floor, place) = state.floors.entry((nth, key.clone())).or_insert_with(|| {
            self.bytes += 2 * (4 * size_of::<Key>() + key.heap_size());
            (self.kept.floor(shape, key), None)
        });
        let mut rows =
            sides.into_iter().skip(Bug::IgnoreFallBelowFloor.is_planted().into()).flatten();
        if floor
            .as_ref()
            .is_none_or(|floor| rows.any(|row| shape.place_of(&self.arena[row]) <= *floor))
        {
            return false;
        }
        state.patches[nth].charge(key, place, ROW_COST);
        true
    }
}
