//! Applies the stream to the cells.

mod follower;
mod lanes;
mod patcher;
mod rent;
mod upkeep;

pub use self::follower::Follower;
