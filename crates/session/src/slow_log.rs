//! `log_min_duration_statement`: a line in the worker's log for each statement that takes that long.
//!
//! A hit reads no clock unless it is a sample. So a session learns of a new threshold at its next sample or other statement,
//! and then times every hit only if the threshold is short enough for one to reach it.

use std::sync::Arc;
use std::time::Duration;

use weir_plan::Catalog;

use crate::settings::{LOG_MIN_DURATION, parse_duration};
use crate::{Outcome, Session, Source};

/// No read that is answered at once takes longer.
const LONGEST_HIT: Duration = Duration::from_millis(2);
const MAX_TEXT_BYTES: usize = 8 << 10;

/// The threshold as a session last looked it up, and the version of the catalog then.
#[derive(Default)]
pub(crate) struct KnownThreshold {
    time: Option<Duration>,
    version: u64,
}

impl KnownThreshold {
    /// Whether it is so short that even a hit must be timed.
    pub fn times_hits(&self) -> bool {
        self.time.is_some_and(|it| it <= LONGEST_HIT)
    }

    /// Whether a read that has `waited` may have to be logged. Half of a large cluster's reads wait, and few of them for long.
    pub fn may_be_reached(&self, waited: Duration, catalog: &Catalog) -> bool {
        !waited.is_zero()
            && (catalog.version() > self.version || self.time.is_some_and(|it| waited >= it))
    }
}

impl Session {
    /// The session's own threshold, or else that of its role, its database or the cluster.
    pub(crate) fn log_threshold(&self) -> Option<Duration> {
        if let Some(own) = self.settings.current.assigned(LOG_MIN_DURATION) {
            return parse_duration(own);
        }
        let (head, user) = (self.worker.stream().head(), self.settings.initial().user());
        let roles = head.state.catalog.roles();
        let mut stored = roles.settings_of(roles.get(user)?, self.path().database);
        parse_duration(stored.find(|(name, _)| *name == LOG_MIN_DURATION)?.1)
    }

    /// Logs a statement that has taken `time`, or will have once the rows of its `outcome` have been computed.
    #[inline(never)]
    pub(crate) fn log_if_slow(
        &mut self,
        source: &Arc<Source>,
        time: Duration,
        outcome: Option<&mut Outcome>,
    ) {
        let version = self.worker.stream().head().state.catalog.version();
        let threshold = self.log_threshold();
        self.known_threshold = KnownThreshold { time: threshold, version };
        let Some(threshold) = threshold else { return };
        let (worker, source) = (self.worker.clone(), source.clone());
        let (pid, role, database) = (self.guard.activity.pid(), self.role(), self.path().database);
        let log = move |more: Duration| {
            if time + more >= threshold {
                let catalog = &worker.stream().head().state.catalog;
                let text = weir_sql::before_secrets(source.parsed.text());
                tracing::info!(
                    duration_ms = (time + more).as_micros() as f64 / 1e3,
                    pid,
                    role = catalog.roles().get(role).map(|it| &*it.name),
                    database = catalog.namespaces().get(database).map(|it| &*it.name),
                    statement = &text[..text.floor_char_boundary(MAX_TEXT_BYTES)],
                    "a statement was slow"
                );
            }
        };
        match outcome {
            Some(Outcome::Rows(rows)) => rows.when_done(log),
            Some(Outcome::CopyOut(copy)) => copy.rows.when_done(log),
            _ => log(Duration::ZERO),
        }
    }
}
