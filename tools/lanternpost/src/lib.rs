//! Lanternpost: a discussion site's data and traffic, which measures the held rate.
//!
//! A [`Target`] is given a [`Site`]. A [`Load`] then runs [`Trial`]s on it, each of which checks every
//! answer and ends in a [`Report`]. `docs/benchmark.md` describes the method. Nothing here shares code
//! with Weir, or knows more of it than any client does.

mod audit;
mod cache;
mod chart;
mod check;
mod crash;
mod driver;
mod edits;
mod event;
mod increments;
mod initial;
mod keys;
mod ledger;
mod load;
mod loading;
mod login;
mod part;
mod phases;
mod pool;
mod programme;
mod record;
mod redis;
mod report;
mod request;
mod route;
mod scene;
pub mod shapes;
mod site;
mod tables;
mod target;
mod timeline;
mod trial;
mod views;
mod warming;
mod wire;
mod writes;

pub use crate::chart::Chart;
pub use crate::crash::{Busiest, Crash, Scripted, busiest_worker};
pub use crate::event::TABLES;
pub use crate::increments::Increments;
pub use crate::initial::InitialTallies;
pub use crate::load::{Load, Mix};
pub use crate::loading::{Created, Loading};
pub use crate::login::Login;
pub use crate::part::Part;
pub use crate::phases::Phases;
pub use crate::programme::Programme;
pub use crate::record::{Flaws, Latencies, Record, Span, Tick};
pub use crate::report::{Incident, Report, TABLE_HEADING, table_row};
pub use crate::route::{Homes, Route};
pub use crate::scene::{Scene, Surge};
pub use crate::site::Site;
pub use crate::target::{Cache, Target};
pub use crate::timeline::Group;
pub use crate::trial::{Clients, Hooks, Progress, Trial};
pub use crate::views::{System, View};
pub use crate::warming::{FirstReads, Warming};
