//! Seven shapes of view that real sites find hard, each measured alone on a made-up video site.
//!
//! Weir is given each [`Shape`] in natural SQL. PostgreSQL is given what a good engineer would build
//! by hand: stored counts, an index for each page, and reads that use them. A [`Session`] loads the
//! [`Videos`] into either, runs [`Round`]s of traffic, and checks the answers. `docs/benchmark.md`
//! describes the method.

mod data;
mod model;
mod queries;
mod traffic;

use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use anyhow::Result;
use weir_harness::{Metrics, text_rows};

pub use self::data::Videos;
use self::model::Model;
pub use self::queries::Shape;
use self::traffic::{Answer, Written};
pub use self::traffic::{Outcome, Round, cpu_time};
use crate::ledger::MAX_STALENESS;
use crate::record::Flaws;
use crate::target::Target;
use crate::views::System;

/// The video site in one system, and all that has been written to it since it was loaded.
pub struct Session {
    videos: Videos,
    target: Target,
    /// The processes whose processor time counts as the system's, with their children.
    processes: Vec<u32>,
    next_id: AtomicU64,
    rounds: u64,
    /// The names of the shapes' views that exist, in the order of their creation.
    views: Vec<String>,
    writes: Vec<Written>,
    /// The sample of answers that has not been checked yet.
    answers: Vec<Answer>,
}

/// What [`Session::check`] found.
#[derive(Debug)]
pub struct Checked {
    /// How many answers that were given under load were checked.
    pub under_load: usize,
    /// How many were compared exactly, once nothing was being written.
    pub at_rest: usize,
    /// What was the matter with any of them.
    pub flaws: Flaws,
}

impl Session {
    /// Loads the site into an empty database.
    pub fn load(videos: Videos, target: Target, processes: Vec<u32>) -> Result<Session> {
        videos.load(&target)?;
        if target.system == System::Weir {
            target.connect()?.batch_execute(queries::BYSTANDER_VIEW)?;
        }
        let next_id = AtomicU64::new(data::FIRST_LIVE_ID);
        Ok(Session {
            videos,
            target,
            processes,
            next_id,
            rounds: 0,
            views: vec![],
            writes: vec![],
            answers: vec![],
        })
    }

    /// Creates those of a shape's views that do not exist yet, and says how long that took.
    pub fn create(&mut self, shape: Shape) -> Result<Duration> {
        let (mut client, began) = (self.target.connect()?, Instant::now());
        for view in shape.views(self.target.system) {
            if !self.views.contains(&view.name) {
                client.batch_execute(&view.create())?;
                self.views.push(view.name);
            }
        }
        Ok(began.elapsed())
    }

    /// Drops the views of earlier shapes, but for those that `shape` has too.
    pub fn clear_for(&mut self, shape: Shape) -> Result<()> {
        self.answers.clear();
        let needed = shape.views(self.target.system);
        let unneeded = self.views.extract_if(.., |name| needed.iter().all(|v| v.name != *name));
        let mut drops: Vec<_> =
            unneeded.map(|name| format!("DROP MATERIALIZED VIEW IF EXISTS {name}")).collect();
        drops.reverse();
        self.target.execute_all(&drops)
    }

    /// The memory that the cached answers and the cells take, if the system says.
    pub fn view_bytes(&self) -> Option<f64> {
        // Earlier versions of Weir have no cells.
        let cells = self.metric("weir_view_cell_bytes").unwrap_or(0.0);
        Some(self.number("SELECT sum(bytes) FROM weir_views")? + cells)
    }

    /// How many bytes one copy of the log has had so far, if the system says.
    pub fn log_bytes(&self) -> Option<f64> {
        match self.target.system {
            // Every worker receives all of it.
            System::Weir => {
                Some(self.metric("weir_stream_bytes_total")? / self.target.http.len() as f64)
            }
            System::Postgres => self.number("SELECT pg_current_wal_lsn() - '0/0'"),
        }
    }

    fn metric(&self, name: &str) -> Option<f64> {
        Metrics::scrape(self.target.http.iter().copied()).ok()?.get(name).ok()
    }

    fn number(&self, query: &str) -> Option<f64> {
        let rows = text_rows(&mut self.target.connect().ok()?, query).ok()?;
        rows.first()?.first()?.as_ref()?.parse().ok()
    }

    /// Reads some more with no writes, and then checks the sample of answers from all of the
    /// shape's rounds.
    pub fn check(&mut self, shape: Shape) -> Result<Checked> {
        let under_load = self.answers.len();
        // After this wait no write may be missing, so each read has only one right answer.
        std::thread::sleep(MAX_STALENESS);
        let mut flaws = self.run(shape, &Round::AT_REST)?.flaws;
        let answers = std::mem::take(&mut self.answers);
        let model = Model::new(self.videos, shape, &self.writes);
        answers.iter().for_each(|answer| model.judge(answer, &mut flaws));
        Ok(Checked { under_load, at_rest: answers.len() - under_load, flaws })
    }
}
