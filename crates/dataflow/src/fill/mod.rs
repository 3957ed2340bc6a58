//! Fills holes.

mod fetch;
mod portions;
mod turns;

pub use self::fetch::{Had, Source};
pub use self::turns::{Turn, Turns};
