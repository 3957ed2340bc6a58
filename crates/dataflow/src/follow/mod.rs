//! Applies the stream to the cells.
//!
//! The [follower] takes one batch of entries at a time, and publishes its position. [`upkeep`] takes the operators to the end of
//! that batch, and the [patcher] delivers the changes. [`rent`] evicts an operator that costs more than it saves.

mod follower;
mod lanes;
mod patcher;
mod rent;
mod upkeep;

pub use self::follower::Follower;
