//! From an operator's changed rows to the patches of its cells.
//!
//! The key of a row is worked out first, and if that is a hole, the rest of the row never is. A row that cannot be
//! worked out makes holes of the keys that it may belong to, and of no others.

use std::sync::Arc;

use weir_types::{Digest, Key, PackedRow, Position};

use super::graph::{Digester, Sketch};
use super::work::{Stop, Work, distinct, is_same};
use crate::shape::{Delta, Patch, Shape};

impl Work<'_> {
    /// Whether the row with `key`, as it is at either of two `positions`, may be in a cell of one of some `shapes`. It has
    /// changed `at` a position. Every shape is asked.
    pub(super) fn may_be_held(
        &mut self,
        shapes: &[Arc<Shape>],
        digests: &[Digester],
        (key, positions): (&Key, [Position; 2]),
        at: Position,
    ) -> Result<bool, Stop> {
        let (kept, mut is_held) = (self.kept, false);
        for (shape, digester) in shapes.iter().zip(digests) {
            match digester {
                Digester::Key(nth) => {
                    let column = key.columns().nth(*nth).expect("it is a primary key");
                    is_held |= kept.may_have(shape, Digest::of(column), at);
                }
                Digester::Column(node, column, sketch) => {
                    for row in distinct(&self.sketches(*node, (key, positions), sketch)?) {
                        is_held |= kept.may_have(shape, Key::of([&row[*column]]).digest(), at);
                    }
                }
            }
        }
        Ok(is_held)
    }

    /// Patches the cells that have the row with `key`, of the shapes that are `chosen`.
    pub(super) fn output_row(
        &mut self,
        number: usize,
        (at, key): (Position, &Key),
        chosen: impl Fn(&Shape) -> bool,
    ) -> Result<(), Stop> {
        let (output, kept) =
            (self.graph.uses[number].output.as_ref().expect("it has cells"), self.kept);
        let shapes = || output.shapes.iter().enumerate().filter(|(_, shape)| chosen(shape));
        if kept.is_rehearsal() {
            return self.sides(number, (at, key), &Sketch::Whole).map(drop);
        }
        if let Some(digests) = &output.digests
            && !self.may_be_held(&output.shapes, digests, (key, [Position(at.0 - 1), at]), at)?
        {
            return Ok(());
        }
        let (sides, is_known) = match self.sides(number, (at, key), &Sketch::Whole) {
            Ok([old, new]) if is_same(&old, &new) || old == new => return Ok(()),
            Err(Stop::Unknown) => (self.sides(number, (at, key), &output.keys)?, false),
            sides => (sides?, true),
        };
        let mut packed = [None, None];
        let mut pack = |side: usize| {
            Some(
                packed[side]
                    .get_or_insert_with(|| {
                        PackedRow::pack(sides[side].as_ref().expect("it has a key"))
                    })
                    .clone(),
            )
        };
        for (nth, shape) in shapes() {
            let [old, new] = sides.each_ref().map(|row| Some(shape.key_of(row.as_ref()?)));
            // The sides that each key has.
            let keys = if old == new {
                [(old, [true; 2]), (None, [false; 2])]
            } else {
                [(old, [true, false]), (new, [false, true])]
            };
            for (key, has) in keys {
                let Some(key) = key.filter(|key| kept.may_have(shape, key.digest(), at)) else {
                    continue;
                };
                let delta = match is_known {
                    true => Delta::Rows(
                        has[0].then(|| pack(0)).flatten(),
                        has[1].then(|| pack(1)).flatten(),
                    ),
                    false => Delta::Unknown,
                };
                self.bytes += delta.size();
                self.states[number].patches[nth].push(Patch { key, at, delta });
            }
        }
        Ok(())
    }
}
