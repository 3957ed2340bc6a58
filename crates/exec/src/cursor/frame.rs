//! A partition of a window, and which of its rows are in each row's frame.

use std::ops::Range;

use weir_expr::{Context, Expr, SortKey, compare_rows};
use weir_plan::{Frame, FrameDistance, FrameEdge, FrameOffset};
use weir_types::{Error, Result, Row, SqlState, Value};

/// The places of a frame's rows, in order. There are gaps between the three only where rows are excluded.
pub(super) type Spans = [Range<usize>; 3];

/// The rows of one partition, in order.
pub(super) struct Partition<'a> {
    /// The window's `ORDER BY`.
    order: &'a [SortKey],
    pub rows: Vec<Row>,
    /// The place of the first row of each group of peers.
    groups: Vec<usize>,
}

impl<'a> Partition<'a> {
    pub fn new(order: &'a [SortKey]) -> Self {
        Partition { order, rows: Vec::new(), groups: Vec::new() }
    }

    pub fn push(&mut self, row: Row) {
        if self.rows.last().is_none_or(|last| compare_rows(self.order, last, &row).is_ne()) {
            self.groups.push(self.rows.len());
        }
        self.rows.push(row);
    }

    /// The peers of the row `at`, itself included.
    pub fn peers(&self, at: usize) -> Range<usize> {
        let group = self.group_of(at);
        self.start_of(group)..self.start_of(group + 1)
    }

    fn group_of(&self, at: usize) -> usize {
        self.groups.partition_point(|&first| first <= at) - 1
    }

    fn start_of(&self, group: usize) -> usize {
        self.groups.get(group).copied().unwrap_or(self.rows.len())
    }

    /// The frame of the row `at`.
    pub fn frame(&self, frame: &Frame, at: usize, context: &Context) -> Result<Spans> {
        let start = self.edge(&frame.start, false, at, context)?;
        let end = self.edge(&frame.end, true, at, context)?.max(start);
        let within = |span: Range<usize>| span.start.clamp(start, end)..span.end.clamp(start, end);
        let (gap, own) = match (frame.excludes_ties, frame.excludes_self) {
            (false, false) => (end..end, end..end),
            (false, true) => (at..at + 1, at..at),
            (true, excludes_self) => (self.peers(at), at..at + usize::from(!excludes_self)),
        };
        let gap = within(gap);
        Ok([start..gap.start, within(own), gap.end..end])
    }

    /// The place of a frame's first row, or that after its last.
    fn edge(&self, edge: &FrameEdge, is_end: bool, at: usize, context: &Context) -> Result<usize> {
        let (row, past) = (&self.rows[at], usize::from(is_end));
        let offset = match edge {
            FrameEdge::Unbounded => return Ok(past * self.rows.len()),
            FrameEdge::Row => return Ok(at + past),
            FrameEdge::Peers => return Ok(self.start_of(self.group_of(at) + past)),
            FrameEdge::Offset(offset) => offset,
        };
        check(offset, is_end, row, context)?;
        let moved = |from: usize, count: &Expr| -> Result<usize> {
            let count = count.eval(row, context)?.as_int().unwrap_or(0) as isize;
            Ok(from.saturating_add_signed(if offset.is_preceding { -count } else { count }))
        };
        match &offset.distance {
            FrameDistance::Rows(count) => Ok(moved(at + past, count)?.min(self.rows.len())),
            FrameDistance::Groups(count) => {
                Ok(self.start_of(moved(self.group_of(at) + past, count)?))
            }
            FrameDistance::Range { key, edge } => {
                let (edge, order) =
                    ([edge.eval(row, context)?], [SortKey { column: 0, ..self.order[0] }]);
                let mut open = 0..self.rows.len();
                while !open.is_empty() {
                    let middle = open.start.midpoint(open.end);
                    let side =
                        compare_rows(&order, &[key.eval(&self.rows[middle], context)?], &edge);
                    let is_before = side.is_lt() || side.is_eq() && is_end;
                    open = if is_before { middle + 1..open.end } else { open.start..middle };
                }
                Ok(open.start)
            }
        }
    }
}

fn check(offset: &FrameOffset, is_end: bool, row: &[Value], context: &Context) -> Result<()> {
    let (code, fault) = match offset.is_negative.eval(row, context)? {
        Value::Bool(false) => return Ok(()),
        Value::Null => (SqlState::NULL_VALUE_NOT_ALLOWED, "null"),
        _ => (SqlState::INVALID_PRECEDING_OR_FOLLOWING_SIZE, "negative"),
    };
    let which = if is_end { "ending" } else { "starting" };
    Err(Error::new(code, format!("frame {which} offset must not be {fault}")))
}
