//! The frame clause of a window: `ROWS`, `RANGE` or `GROUPS`, with `EXCLUDE`.

use pg_query::Node;
use pg_query::protobuf::WindowDef;
use weir_expr::{CastContext, Expr, SortKey, Typed};
use weir_plan::{Frame, FrameDistance, FrameEdge, FrameOffset};
use weir_types::{Result, Type};

use super::Binder;
use crate::ast::{self, bail, cast, refuse};

/// The bits of the parser's frame options. That for an end is the next above that for a start.
const GIVEN: i32 = 0x1;
const ROWS: i32 = 0x4;
const GROUPS: i32 = 0x8;
const START_CURRENT_ROW: i32 = 0x200;
const START_PRECEDING: i32 = 0x800;
const EXCLUDE_CURRENT_ROW: i32 = 0x8000;
const EXCLUDE_GROUP: i32 = 0x10000;
const EXCLUDE_TIES: i32 = 0x20000;

pub(super) fn is_given(window: &WindowDef) -> bool {
    window.frame_options & GIVEN != 0
}

/// Whether rows that are peers can have different frames.
pub(super) fn parts_peers(frame: &Frame) -> bool {
    let counts_rows = |edge: &FrameEdge| match edge {
        FrameEdge::Offset(offset) => matches!(offset.distance, FrameDistance::Rows(_)),
        edge => *edge == FrameEdge::Row,
    };
    counts_rows(&frame.start)
        || counts_rows(&frame.end)
        || frame.excludes_self != frame.excludes_ties
}

impl Binder<'_> {
    /// The frame of `window`, which sorts by `order`. Its column `i` is argument `i`, and `args` gains what it needs.
    pub(super) fn frame(
        &mut self,
        window: &WindowDef,
        order: &[SortKey],
        args: &mut Vec<Expr>,
    ) -> Result<Frame> {
        let has = |bits: i32| window.frame_options & bits != 0;
        if has(GROUPS) && order.is_empty() {
            bail!(WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
        }
        let mut edge = |offset: Option<&Node>, shift: u32| match offset {
            Some(offset) => {
                self.frame_offset(window, order, (offset, has(START_PRECEDING << shift)), args)
            }
            None if has(START_CURRENT_ROW << shift) && has(ROWS) => Ok(FrameEdge::Row),
            None if has(START_CURRENT_ROW << shift) && !order.is_empty() => Ok(FrameEdge::Peers),
            None => Ok(FrameEdge::Unbounded),
        };
        Ok(Frame {
            start: edge(window.start_offset.as_deref(), 0)?,
            end: edge(window.end_offset.as_deref(), 1)?,
            excludes_self: has(EXCLUDE_CURRENT_ROW | EXCLUDE_GROUP),
            excludes_ties: has(EXCLUDE_TIES | EXCLUDE_GROUP),
        })
    }

    fn frame_offset(
        &mut self,
        window: &WindowDef,
        order: &[SortKey],
        (offset, is_preceding): (&Node, bool),
        args: &mut Vec<Expr>,
    ) -> Result<FrameEdge> {
        let mode = match window.frame_options & (ROWS | GROUPS) {
            ROWS => "ROWS",
            GROUPS => "GROUPS",
            _ => "RANGE",
        };
        let mut offset = self.expr(offset)?;
        self.require_per_row(&offset.0, &format!("window {mode}"))?;
        if !offset.0.columns().is_empty() {
            bail!(INVALID_COLUMN_REFERENCE, "argument of {mode} must not contain variables");
        }
        refuse(offset.0.is_volatile(), "a volatile function in a window frame")?;
        let mut argument = |expr: Expr| {
            args.push(expr);
            Expr::Column(args.len() - 1)
        };
        let distance = if mode == "RANGE" {
            let key;
            (key, offset) = self.range_operands(window, offset)?;
            let symbol = if is_preceding == order[0].descending { "+" } else { "-" };
            let edge = self.resolver.operator(symbol, vec![key.clone(), offset.clone()])?;
            let key = self.cast(key, &edge.1, CastContext::Implicit)?;
            FrameDistance::Range { key: argument(key), edge: argument(edge.0) }
        } else {
            offset = (self.as_row_count(offset, mode)?, Type::Int8);
            let count = argument(offset.0.clone());
            if mode == "ROWS" { FrameDistance::Rows(count) } else { FrameDistance::Groups(count) }
        };
        let zero = (Expr::literal("0"), Type::Unknown);
        let is_negative = argument(self.resolver.operator("<", vec![offset, zero])?.0);
        Ok(FrameEdge::Offset(Box::new(FrameOffset { is_negative, is_preceding, distance })))
    }

    /// What `window` sorts by and its `offset`, in types that can be added without overflow.
    fn range_operands(&mut self, window: &WindowDef, offset: Typed) -> Result<(Typed, Typed)> {
        const CONSTRUCT: &str = "RANGE with offset PRECEDING/FOLLOWING";
        let [by] = &window.order_clause[..] else {
            bail!(WINDOWING_ERROR, "{CONSTRUCT} requires exactly one ORDER BY column");
        };
        let (key, _) = self.column_value(ast::required(&cast!(by, SortBy).node)?)?;
        refuse(key.0.is_volatile(), "a RANGE of a volatile function")?;
        let (key_type, offset_type) = match key.1.base() {
            Type::Int2 | Type::Int4 | Type::Int8 => (Type::Numeric(None), Type::Int8),
            Type::Float4 | Type::Float8 => (Type::Float8, Type::Float8),
            ty @ Type::Numeric(_) => (ty.clone(), ty),
            ty @ (Type::Date | Type::Timestamp | Type::TimestampTz) => (ty, Type::Interval),
            Type::Time | Type::Interval => (Type::Interval, Type::Interval),
            ty => bail!(FEATURE_NOT_SUPPORTED, "{CONSTRUCT} is not supported for column type {ty}"),
        };
        if CastContext::required(&offset.1, &offset_type) != Some(CastContext::Implicit) {
            let types = format!("column type {} and offset type {}", key.1, offset.1);
            bail!(FEATURE_NOT_SUPPORTED, "{CONSTRUCT} is not supported for {types}");
        }
        let key = self.cast(key, &key_type, CastContext::Explicit)?;
        let offset = self.cast(offset, &offset_type, CastContext::Implicit)?;
        Ok(((key, key_type), (offset, offset_type)))
    }
}
