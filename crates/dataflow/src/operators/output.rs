//! From an operator's changed rows to the patches of its cells.
//!
//! The key of a row is worked out first, and if that is a hole, the rest of the row never is. A row that cannot be
//! worked out makes holes of the keys that it may belong to, and of no others.

use weir_types::{Key, PackedRow, Position};

use super::graph::Sketch;
use super::work::{Stop, Work, distinct, is_same};
use crate::shape::{Delta, Patch, Shape};

impl Work<'_> {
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
        if let Some(sketch) = &output.digests {
            let mut is_kept = false;
            for row in distinct(&self.sides(number, (at, key), sketch)?) {
                shapes().for_each(|(_, shape)| {
                    is_kept |= kept.may_have(shape, shape.digest_of(row), at)
                });
            }
            if !is_kept {
                return Ok(());
            }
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
