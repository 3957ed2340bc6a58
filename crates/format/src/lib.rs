//! How one build of Weir reads what another has written.
//!
//! Messages and records are [`Versioned`], and a backup's schema is [`tagged`]. The types of each version are
//! recorded in `tests/frozen`, and a test fails if they change. To change one after its release:
//!
//! 1. Raise [`Version::NEWEST`], once for each release. [`Version::OLDEST_PEER`] may follow, as far as what that was.
//! 2. Add fields with [`Since`], variants at the end, and requests under new names. Change nothing, and remove only a request that its sender can do without.
//! 3. Make no such value, and apply no entry in a new way, until the cluster's state has that version.
//! 4. Run `scripts/record-formats`.
//!
//! `scripts/build-release next` makes such a change to a copy of the sources, for `make audit` with `--newer`.
//!
//! Each message and record begins with the oldest version that can hold it. A release uses nothing of a new
//! version until the leader has raised the cluster to it (`log/src/voter/raise.rs`), so two releases can
//! share a cluster.

pub mod tagged;
mod version;

pub use version::{Since, TooNew, Version, Versioned};
