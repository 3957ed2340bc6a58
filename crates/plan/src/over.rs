//! Window functions: what each row is told of the other rows of its partition.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_expr::{Aggregate, Expr, SortKey};

/// The calls that share one `PARTITION BY` and `ORDER BY`. Its expressions read one input row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Over {
    /// The columns that the rows of a partition share.
    pub partition: Vec<usize>,
    /// The order within a partition: the `ORDER BY`, and then what breaks its ties.
    pub order: Vec<SortKey>,
    /// How many of those keys the `ORDER BY` has. Rows that tie in them are *peers*.
    pub peer_keys: usize,
    /// Each appends one column.
    pub calls: Vec<WindowCall>,
}

/// One call of a window function.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WindowCall {
    /// An aggregate of the frame.
    Aggregate(Aggregate, Frame),
    /// `first_value`, `nth_value` or `last_value`.
    Nth {
        /// What is taken from that row.
        value: Expr,
        /// Its place in the frame, from 1.
        nth: Expr,
        /// Whether places are counted from the frame's end.
        is_backward: bool,
        /// The rows to count.
        frame: Frame,
    },
    /// `lead` or `lag`.
    Neighbour {
        /// What is taken from that row.
        value: Expr,
        /// How many rows away it is.
        distance: Expr,
        /// Whether it comes before the current row.
        is_backward: bool,
        /// The result if there is no such row.
        default: Expr,
    },
    /// Which of so many equal parts of the partition has the row.
    Ntile(Expr),
    /// The share of the other rows that come before the row's peers.
    PercentRank,
    /// The share of the rows that come no later than the row's peers.
    CumeDist,
}

/// The rows of its partition that a call sees from the current row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Frame {
    /// Its first row.
    pub start: FrameEdge,
    /// Its last row.
    pub end: FrameEdge,
    /// Whether the current row is left out.
    pub excludes_self: bool,
    /// Whether the current row's other peers are left out.
    pub excludes_ties: bool,
}

/// Where a frame starts or ends.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameEdge {
    /// Where the partition does.
    Unbounded,
    /// At the current row.
    Row,
    /// Where the current row's peers do.
    Peers,
    /// Some way from the current row.
    Offset(Box<FrameOffset>),
}

/// `n PRECEDING` or `n FOLLOWING`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FrameOffset {
    /// Whether `n` is below zero. It is an error unless this is false.
    pub is_negative: Expr,
    /// Whether it goes back.
    pub is_preceding: bool,
    /// How far.
    pub distance: FrameDistance,
}

/// How far an edge of a frame is from the current row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameDistance {
    /// So many rows.
    Rows(Expr),
    /// So many groups of peers.
    Groups(Expr),
    /// As far as the rows whose `key` is the current row's `edge`.
    Range {
        /// The one value that the `ORDER BY` has, in the type of `edge`.
        key: Expr,
        /// That value, plus or minus `n`.
        edge: Expr,
    },
}

impl Frame {
    /// The whole partition.
    pub const WHOLE: Frame = Frame {
        start: FrameEdge::Unbounded,
        end: FrameEdge::Unbounded,
        excludes_self: false,
        excludes_ties: false,
    };
}

/// The expressions of a call, by shared or by mutable reference.
macro_rules! exprs_of {
    ($call:expr, $of_aggregate:ident $(, $mutable:tt)?) => {{
        let (mut exprs, frame) = match $call {
            WindowCall::Aggregate(aggregate, frame) => {
                (aggregate.$of_aggregate().collect(), Some(frame))
            }
            WindowCall::Nth { value, nth, frame, .. } => (vec![value, nth], Some(frame)),
            WindowCall::Neighbour { value, distance, default, .. } => {
                (vec![value, distance, default], None)
            }
            WindowCall::Ntile(parts) => (vec![parts], None),
            WindowCall::PercentRank | WindowCall::CumeDist => (Vec::new(), None),
        };
        for edge in frame.into_iter().flat_map(|Frame { start, end, .. }| [start, end]) {
            let FrameEdge::Offset(offset) = edge else { continue };
            let FrameOffset { is_negative, distance, .. } = &$($mutable)? **offset;
            exprs.push(is_negative);
            match distance {
                FrameDistance::Rows(count) | FrameDistance::Groups(count) => exprs.push(count),
                FrameDistance::Range { key, edge } => exprs.extend([key, edge]),
            }
        }
        exprs
    }};
}

impl WindowCall {
    /// All that it evaluates.
    pub fn exprs(&self) -> Vec<&Expr> {
        exprs_of!(self, exprs)
    }

    /// All that it evaluates, for rewriting.
    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        exprs_of!(self, exprs_mut, mut)
    }
}

impl Over {
    /// The input columns that it reads.
    pub fn columns(&self) -> BTreeSet<usize> {
        let mut columns = BTreeSet::new();
        self.map_columns(|column| {
            columns.insert(column);
            column
        });
        columns
    }

    /// The same over renumbered columns.
    pub fn map_columns(&self, mut place: impl FnMut(usize) -> usize) -> Over {
        let mut over = self.clone();
        over.partition.iter_mut().for_each(|column| *column = place(*column));
        over.order.iter_mut().for_each(|key| key.column = place(key.column));
        for call in &mut over.calls {
            call.exprs_mut().into_iter().for_each(|it| *it = it.map_columns(&mut place));
            if let WindowCall::Aggregate(aggregate, _) = call {
                aggregate.order.iter_mut().for_each(|key| key.column = place(key.column));
            }
        }
        over
    }
}
