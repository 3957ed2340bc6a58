//! The unpacked rows of one flow, side by side, so that a row takes no allocation and no count of references.
//!
//! A row of a table or a group is *kept* until the flow ends. One that is put together for a single change is *scratch*,
//! and the next change uses its memory again.

use std::ops::{Index, IndexMut};

use weir_expr::{Context, Expr};
use weir_types::{Key, Value, fuel};

use crate::limits::MAX_FOLLOWED_ROW_FUEL;

/// Why a row cannot be given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stop {
    /// A question has yet to be answered.
    Waiting,
    /// An expression fails, or a lookup has.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Region {
    Kept,
    Scratch,
}

/// A row in an [`Arena`]. Two that are equal are one row, which is more than having the same values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RowRef {
    start: u32,
    width: u16,
    region: Region,
}

#[derive(Default)]
pub(super) struct Arena([Vec<Value>; 2]);

impl Arena {
    /// The row of the values that `append` adds.
    #[inline]
    pub fn add(&mut self, region: Region, append: impl FnOnce(&mut Vec<Value>)) -> RowRef {
        let values = &mut self.0[region as usize];
        let start = values.len();
        append(values);
        let width = (values.len() - start).try_into().expect("a row has a bounded width");
        RowRef { start: start.try_into().expect("a flow has bounded memory"), width, region }
    }

    /// A scratch row of NULLs.
    #[inline]
    pub fn blank(&mut self, width: usize) -> RowRef {
        self.add(Region::Scratch, |all| all.resize_with(all.len() + width, || Value::Null))
    }

    /// A copy of a scratch row.
    #[inline]
    pub fn copy(&mut self, row: RowRef) -> RowRef {
        debug_assert_eq!(row.region, Region::Scratch);
        self.add(Region::Scratch, |all| all.extend_from_within(row.range()))
    }

    #[inline]
    pub fn clear_scratch(&mut self) {
        self.0[Region::Scratch as usize].clear();
    }

    /// Whether both are absent, or have the same values.
    #[inline]
    pub fn are_equal(&self, [old, new]: [Option<RowRef>; 2]) -> bool {
        old == new || old.zip(new).is_some_and(|(old, new)| self[old] == self[new])
    }

    /// The key made of some `columns` of a row.
    #[inline]
    pub fn key(&self, row: RowRef, columns: &[usize]) -> Key {
        let row = &self[row];
        Key::of(columns.iter().map(|&column| &row[column]))
    }

    /// About the memory that a kept row takes, with its share of the room for growth.
    pub fn size_of(&self, row: RowRef) -> usize {
        2 * size_of_val(&self[row]) + self[row].iter().map(Value::heap_size).sum::<usize>()
    }
}

impl RowRef {
    #[inline]
    fn range(self) -> std::ops::Range<usize> {
        self.start as usize..self.start as usize + usize::from(self.width)
    }
}

impl Index<RowRef> for Arena {
    type Output = [Value];

    #[inline]
    fn index(&self, row: RowRef) -> &[Value] {
        &self.0[row.region as usize][row.range()]
    }
}

impl IndexMut<RowRef> for Arena {
    #[inline]
    fn index_mut(&mut self, row: RowRef) -> &mut [Value] {
        &mut self.0[row.region as usize][row.range()]
    }
}

/// An expression, in a form that takes little memory if it is one of the commonest.
pub(super) enum Load {
    Column(usize),
    True,
    Other(Box<Expr>),
}

impl Load {
    pub fn of(expr: &Expr) -> Load {
        match expr {
            Expr::Column(column) => Load::Column(*column),
            Expr::Literal(Value::Bool(true)) => Load::True,
            _ => Load::Other(expr.clone().into()),
        }
    }

    /// Its value for a row.
    #[inline]
    pub fn value(&self, row: &[Value]) -> Result<Value, Stop> {
        match self {
            Load::Column(column) => Ok(match row[*column] {
                Value::Int(int) => Value::Int(int),
                ref value => value.clone(),
            }),
            Load::True => Ok(Value::Bool(true)),
            Load::Other(expr) => evaluated(|| expr.eval(row, &Context::default())),
        }
    }
}

/// What `work` makes of one row, unless that fails, or would hold up the others.
#[inline]
pub(super) fn evaluated<T>(work: impl FnOnce() -> weir_types::Result<T>) -> Result<T, Stop> {
    fuel::attempt(MAX_FOLLOWED_ROW_FUEL, work).and_then(Result::ok).ok_or(Stop::Unknown)
}

/// Whether a row passes a `filter`, if there is one.
#[inline]
pub(super) fn passes(filter: Option<&Expr>, row: &[Value]) -> Result<bool, Stop> {
    filter.map_or(Ok(true), |filter| evaluated(|| filter.holds(row, &Context::default())))
}
