//! A nested-loop join, for any right side. While its rows are at hand it reads little further than it must. When a
//! probe has to wait, it starts those of the next left rows too, so that their requests share the round trip.

use std::collections::VecDeque;

use weir_types::Result;

use super::batch::Rows;
use super::filter::{Progress, Tests};
use super::join::{Right, give_alone, left_rows_for};
use super::{Batch, Cursor, Input, Next, Run, row};
use crate::limits::{BATCH_ROWS, FIRST_LOOKAHEAD, PULLED_ROWS};
use crate::step::Join;

pub(super) struct Probe<'a> {
    join: &'a Join,
    /// Its queue has the rows that are being joined.
    left: Input<'a>,
    right: Right<'a>,
    residual: Tests<'a>,
    /// Whether each left row gives at most one.
    is_narrowing: bool,
    /// The partners of the first left row, if it has been started, and those of the next few.
    current: Option<Input<'a>>,
    later: VecDeque<Input<'a>>,
    is_matched: bool,
    /// How many left rows are done with, and how many probes may be started together.
    seen: usize,
    lookahead: usize,
}

impl<'a> Probe<'a> {
    pub fn new(join: &'a Join, left: Input<'a>, right: Right<'a>, run: &mut Run) -> Self {
        Probe {
            join,
            left,
            right,
            residual: Tests::new(&join.residual, run),
            is_narrowing: !join.kind.keeps_right() || join.right.is_single(),
            current: None,
            later: VecDeque::new(),
            is_matched: false,
            seen: 0,
            lookahead: FIRST_LOOKAHEAD,
        }
    }

    /// Starts the probe of the next left row.
    fn start(&mut self, run: &mut Run, most: usize) -> Result<Next<()>> {
        if self.left.queued() == 0 {
            let needed = if self.is_narrowing { most } else { left_rows_for(most) };
            let ahead = run.ahead(needed, self.seen);
            let left = self.left.peek(run, ahead).map(|left| left.map(drop));
            if matches!(left, Ok(Next::Pending))
                && self.seen == 0
                && self.right.may_start_early(run)
            {
                if self.later.is_empty() {
                    self.later.push_back(super::open(&self.join.right, &self.right.params, run));
                }
                if self.later[0].queued() == 0 {
                    self.later[0].read_ahead(run, if self.is_narrowing { 1 } else { most });
                }
            }
            row!(left);
            if self.left.queued() > 1 {
                self.right.prefetch((0..self.left.queued()).map(|nth| self.left.get(nth)), run);
            }
        }
        self.current = self.later.pop_front().or_else(|| self.right.open(self.left.get(0), run));
        Ok(if self.current.is_some() { Next::Row(()) } else { Next::Pending })
    }

    /// Is done with the first left row, and says whether that has given one more row.
    fn end(&mut self, out: &mut Batch) -> bool {
        let is_matched = std::mem::take(&mut self.is_matched);
        let gives = give_alone(self.join, self.left.get(0), is_matched, out);
        // Whoever has used up all that was started ahead will probably want much more.
        if self.later.len() == 1 {
            self.lookahead = BATCH_ROWS.min(2 * self.lookahead);
        }
        self.left.pop();
        (self.current, self.seen) = (None, self.seen + 1);
        gives
    }

    /// Has the probes of the next left rows make their requests.
    fn look_ahead(&mut self, run: &mut Run) {
        let ((affordable, room), mut bytes) = (run.lookahead(), self.left.queued_bytes());
        let wanted = if self.join.kind.keeps_right() { FIRST_LOOKAHEAD } else { 1 };
        let count = self.lookahead.min(affordable);
        for nth in 1..count {
            if run.is_spent() {
                return;
            }
            if nth > self.later.len() {
                let before = self.left.queued_bytes();
                let has_row = |left: &mut Input, run: &mut Run| {
                    nth < left.queued() || left.read_ahead(run, PULLED_ROWS.min(count - nth)) > 0
                };
                if bytes >= room || !has_row(&mut self.left, run) {
                    return;
                }
                bytes += self.left.queued_bytes().saturating_sub(before);
                let Some(probe) = self.right.open(self.left.get(nth), run) else { return };
                self.later.push_back(probe);
            }
            let probe = &mut self.later[nth - 1];
            if probe.queued() == 0 {
                probe.read_ahead(run, wanted);
            }
            bytes += probe.held_bytes();
        }
    }

    /// Replaces the `partners` on `out` with the joined rows that pass, and says how many those are.
    fn meet(&mut self, partners: Rows, out: &mut Batch, run: &mut Run) -> usize {
        let (left, at) = (self.left.get(0), out.fields.len());
        out.push_tuple(left);
        let width = left.width() + partners.width;
        let joined = Rows { start: out.fields.len(), width, count: partners.count };
        for nth in 0..partners.count {
            out.repeat(at, left.width());
            out.repeat(partners.at(nth), partners.width);
        }
        let Progress { done, kept, failure } =
            self.residual.sift(out, joined, &self.right.params, run);
        let probe = self.current.as_mut().expect("it has given rows");
        probe.take_back((out, partners.after(done)), failure);
        out.fields.truncate(joined.at(kept));
        out.remove(partners.start..joined.start);
        kept
    }
}

impl Cursor for Probe<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        let keeps_right = self.join.kind.keeps_right();
        while !run.must_yield() {
            if self.current.is_none() {
                row!(self.start(run, most));
            }
            let (probe, mark) = (self.current.as_mut().expect("it was started"), out.mark());
            let wanted = if keeps_right { self.residual.operands.batch(most) } else { 1 };
            match probe.pull(run, out, wanted)? {
                Next::Row(partners) => {
                    let kept = self.meet(partners, out, run);
                    self.is_matched |= kept > 0;
                    if kept > 0 && keeps_right {
                        return Ok(Next::Row(kept));
                    }
                    out.truncate(mark);
                    if kept == 0 {
                        continue;
                    }
                }
                Next::End => {}
                Next::Pending if self.join.is_in_turn => break,
                Next::Pending => {
                    self.look_ahead(run);
                    break;
                }
            }
            if self.end(out) {
                return Ok(Next::Row(1));
            }
        }
        Ok(Next::Pending)
    }

    fn held_bytes(&self) -> usize {
        let probes = self.current.iter().chain(&self.later);
        let of_probes = probes.map(|probe| size_of::<Input>() + probe.held_bytes());
        self.left.held_bytes() + of_probes.sum::<usize>()
    }
}
