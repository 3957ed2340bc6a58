//! A client workload, and a checker of Weir's promises that knows only what clients sent and got back.
//!
//! Clients play short *rounds*, each on a few rows of its own that they all fight over. A round is
//! small enough that the checker can search every order of its writes for one that explains every
//! answer, so the verdict is exact, and a run of any length needs the memory of a few rounds.
//!
//! The [`Workload`] takes time from `tokio::time`, randomness from a seed and sockets from a
//! [`Connect`], so it runs unchanged against real processes and in a simulator.

mod ballast;
mod causes;
mod client;
mod connection;
mod contests;
mod drill;
mod gauges;
mod history;
mod migrations;
mod model;
mod races;
mod recipes;
mod report;
mod script;
mod search;
mod sql;
mod tickets;
mod tide;
mod uncontended;
mod workload;

pub use crate::connection::Connect;
pub use crate::drill::{CHANGES, Change, Drill, Told};
pub use crate::report::{Counts, Kind, Report, Violation};
pub use crate::workload::{Config, Workload};
