//! Fills holes.

mod fetch;
mod keep;
mod limits;
mod lookups;
mod portions;
mod rent;
mod source;
mod turns;

pub use self::source::Source;
pub use self::turns::{Turn, Turns};
