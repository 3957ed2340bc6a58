//! A row before a change and after it.

use weir_types::Position;

use super::arena::{RowRef, Stop};

pub(super) type Known = Result<Option<RowRef>, Stop>;

/// A row at two positions.
pub(super) type Sides = [Option<RowRef>; 2];

/// Those, if both are known. What either lacks has been asked for.
#[inline]
pub(super) fn both(sides: [Known; 2]) -> Result<Sides, Stop> {
    match sides {
        [Ok(old), Ok(new)] => Ok([old, new]),
        [Err(Stop::Unknown), _] | [_, Err(Stop::Unknown)] => Err(Stop::Unknown),
        _ => Err(Stop::Waiting),
    }
}

/// The rows that there are at either position, each once.
#[inline]
pub(super) fn distinct([old, new]: Sides) -> impl Iterator<Item = RowRef> {
    old.into_iter().chain(new.filter(|_| new != old))
}

/// The positions before a change and after it.
#[inline]
pub(super) fn around(at: Position) -> [Position; 2] {
    [Position(at.0 - 1), at]
}
