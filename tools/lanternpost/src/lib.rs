//! The Lanternpost load.
