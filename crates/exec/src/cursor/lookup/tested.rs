//! A join by lookups whose partners must also pass some tests.

use weir_plan::JoinKind;
use weir_types::{Result, Value};

use crate::cursor::batch::Field;
use crate::cursor::filter::Tests;
use crate::cursor::join::{Listing, Right};
use crate::cursor::{Batch, Cursor, Input, Next, Run, row};
use crate::step::Join;

/// Tests the candidates of a [`Lookup`](super::Lookup) that has one side.
pub(super) struct Tested<'a> {
    join: &'a Join,
    input: Input<'a>,
    right: Right<'a>,
    /// Those of the partner alone, and those of the joined row.
    tests: [Tests<'a>; 2],
    /// Whether the first depend on the left row.
    is_correlated: bool,
}

impl<'a> Tested<'a> {
    pub fn new(
        join: &'a Join,
        input: Input<'a>,
        (right, listing): (Right<'a>, Listing<'a>),
        run: &mut Run,
    ) -> Self {
        let tests = [Tests::new(listing.tests, run), Tests::new(&join.residual, run)];
        Tested { join, input, is_correlated: right.is_read_by(listing.tests), tests, right }
    }

    /// Whether the joined row `at` a place is a match, if that can be [computed](Run::compute).
    fn is_match(
        &self,
        out: &Batch,
        (at, width): (usize, usize),
        run: &mut Run,
    ) -> Result<Option<bool>> {
        if out.fields[at + width] == Field::NULL {
            return Ok(Some(false));
        }
        let (joined, right_width) = (out.tuple(at, width), self.join.right_width);
        let own = self.is_correlated.then(|| self.right.plain_params(joined));
        let params: &[Value] = own.as_ref().unwrap_or(&self.right.params);
        match self.tests[0].pass(out.tuple(at + width - right_width, right_width), params, run)? {
            Some(true) => self.tests[1].pass(joined, &self.right.params, run),
            other => Ok(other),
        }
    }
}

impl Cursor for Tested<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        let most = self.tests.iter().fold(most, |most, tests| tests.operands.batch(most));
        loop {
            let mark = out.mark();
            let rows = row!(self.input.pull(run, out, most));
            let (width, kind) = (rows.width - 1, self.join.kind);
            let (left_width, mut done, mut kept) = (width - self.join.right_width, 0, 0);
            let failure = loop {
                if done == rows.count || done > 0 && run.is_spent() {
                    break None;
                }
                let is_match = match self.is_match(out, (rows.at(done), width), run) {
                    Ok(Some(is_match)) => is_match,
                    other => break other.err(),
                };
                if kind == JoinKind::Left || is_match != (kind == JoinKind::Anti) {
                    let is_whole = is_match && kind.keeps_right();
                    out.repeat(rows.at(done), if is_whole { width } else { left_width });
                    out.push_nulls(if kind.keeps_right() && !is_match {
                        width - left_width
                    } else {
                        0
                    });
                    kept += 1;
                }
                done += 1;
            };
            self.input.take_back((out, rows.after(done)), failure);
            if kept > 0 {
                out.remove(rows.start..rows.end());
                return Ok(Next::Row(kept));
            }
            out.truncate(mark);
        }
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }
}
