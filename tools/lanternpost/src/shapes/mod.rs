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
use weir_harness::text_rows;

pub use self::data::Videos;
use self::model::Model;
pub use self::queries::Shape;
use self::traffic::{Answer, Written};
pub use self::traffic::{Outcome, Round};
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
            writes: vec![],
            answers: vec![],
        })
    }

    /// Creates a shape's views, one after another, and says how long that took.
    pub fn create(&self, shape: Shape) -> Result<Duration> {
        let (mut client, began) = (self.target.connect()?, Instant::now());
        for view in shape.views(self.target.system) {
            client.batch_execute(&view.create())?;
        }
        Ok(began.elapsed())
    }

    /// Drops those of a shape's views that exist.
    pub fn remove(&mut self, shape: Shape) -> Result<()> {
        self.answers.clear();
        let views = shape.views(self.target.system).into_iter().rev();
        let drop = views.map(|view| format!("DROP MATERIALIZED VIEW IF EXISTS {}", view.name));
        self.target.execute_all(&drop.collect::<Vec<_>>())
    }

    /// The memory that the views take, if the system says.
    pub fn view_bytes(&self) -> Option<u64> {
        let mut client = self.target.connect().ok()?;
        let rows = text_rows(&mut client, "SELECT sum(bytes) FROM weir_views").ok()?;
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
