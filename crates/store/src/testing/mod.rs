//! Tests and measurements that need the store's private parts, for each engine's crate to run on its own engine.

pub mod deleted;
pub mod measurements;
pub mod ordered;
mod sweeps;

pub use crate::keys::{index_prefix, staging};
