//! Applies the stream to the cells.
//!
//! The [follower] takes one batch of entries at a time, and publishes its position. [`upkeep`] takes the operators to the end of
//! that batch, and the [patcher] delivers the changes. [`eviction`] drops the keys that cost more to follow than to compute again.

mod eviction;
mod follower;
mod lanes;
mod patcher;
mod upkeep;

pub use self::follower::Follower;
