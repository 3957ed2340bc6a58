//! What a script can do to a running trial. Its times are on the same axis as the trial's record.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Error, Result};

use crate::target::Target;
use crate::trial::{NOBODY, Stage};

/// Reads on top of a trial's own, on connections of their own. They are the
/// [`crate::Group::Subject`], and come from users who do not wait: none is queued or sent again.
#[derive(Clone, Copy, Debug)]
pub struct Surge {
    /// Reads per second, over all parts.
    pub rate: f64,
    /// Whether they sweep the keys of [`crate::View::cold`], rather than follow the usual mix.
    pub cold: bool,
}

/// A trial whose warm-up is over. The trial ends soon after this is dropped.
pub struct Scene<'a> {
    stage: &'a Stage<'a>,
}

impl<'a> Scene<'a> {
    pub(crate) fn open(stage: &'a Stage<'a>) -> Scene<'a> {
        stage.sleep_until(Duration::ZERO);
        Scene { stage }
    }

    /// The system under load.
    pub fn target(&self) -> &Target {
        &self.stage.load.target
    }

    /// The measured seconds so far.
    pub fn now_s(&self) -> f64 {
        self.stage.measured_from.elapsed().as_secs_f64()
    }

    /// Lets the load run, and says from when until when.
    pub fn wait(&self, seconds: f64) -> Range<f64> {
        let from_s = self.now_s();
        self.stage.sleep_until(Duration::from_secs_f64(from_s + seconds));
        from_s..self.now_s()
    }

    /// Lets the load run until `time_s`. False if the trial is over by then.
    pub fn wait_until(&self, time_s: f64) -> bool {
        self.stage.sleep_until(Duration::from_secs_f64(time_s.min(self.end_s())))
            && self.now_s() < self.end_s()
    }

    /// When the trial ends at the latest.
    pub fn end_s(&self) -> f64 {
        self.stage.trial.seconds as f64
    }

    /// Does something, notes it in the report, and says from when until when.
    pub fn act(&self, what: &str, act: impl FnOnce() -> Result<()>) -> Result<Range<f64>> {
        let incident = self.stage.incident(what.to_owned(), act);
        let until_s = incident.until_s.map_err(|why| Error::msg(why).context(incident.what))?;
        Ok(incident.from_s..until_s)
    }

    /// Offers a surge for some seconds, and says from when until when.
    pub fn surge(&self, surge: Surge, seconds: f64) -> Range<f64> {
        *self.stage.surge.lock() = Some(surge);
        let time = self.wait(seconds);
        *self.stage.surge.lock() = None;
        time
    }

    /// From now on the requests to this worker, and only to it, are the [`crate::Group::Subject`].
    pub fn afflict(&self, worker: Option<usize>) {
        self.stage.afflicted.store(worker.unwrap_or(NOBODY), Ordering::Relaxed);
    }
}

impl Drop for Scene<'_> {
    fn drop(&mut self) {
        self.stage.end_now();
    }
}
