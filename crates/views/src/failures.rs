//! Which views' reads are failing: refused, or given up after a long wait.
//!
//! A view is failing once that has happened in each of a few seconds in a row, so a short burst is no alarm.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::time::Instant;
use weir_types::ReaderId;

use crate::limits::{FAILING_AFTER, FAILURE_GAP, LONG_WAIT};

/// For each reader, the first and the last failure of its latest run of them.
#[derive(Default)]
pub(crate) struct Failures(Mutex<BTreeMap<ReaderId, Run>>);

struct Run {
    first: Instant,
    last: Instant,
    /// It has ended unless another comes by then. A client that retries a long read fails only that often.
    ends: Instant,
}

/// A read that is waiting. It has failed if it is dropped after long, as by a timeout.
pub(crate) struct Waiting<'a> {
    failures: &'a Failures,
    reader: ReaderId,
    began: Instant,
    pub has_failed: Option<bool>,
}

impl Failures {
    pub fn wait(&self, reader: ReaderId) -> Waiting<'_> {
        Waiting { failures: self, reader, began: Instant::now(), has_failed: None }
    }

    pub fn failing(&self) -> Option<ReaderId> {
        let (mut runs, now) = (self.0.lock(), Instant::now());
        runs.retain(|_, run| now < run.ends);
        runs.iter().find(|(_, run)| run.last - run.first >= FAILING_AFTER).map(|(&id, _)| id)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if self.has_failed.unwrap_or_else(|| self.began.elapsed() >= LONG_WAIT) {
            let (mut runs, now) = (self.failures.0.lock(), Instant::now());
            let first =
                runs.get(&self.reader).filter(|it| now < it.ends).map_or(now, |it| it.first);
            let ends = now + FAILURE_GAP + (now - self.began).min(10 * FAILURE_GAP);
            runs.insert(self.reader, Run { first, last: now, ends });
        }
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn only_failures_that_go_on_make_a_view_failing() {
    let failures = Failures::default();
    let after = async |has_failed, times| {
        for _ in 0..times {
            failures.wait(ReaderId(1)).has_failed = has_failed;
            tokio::time::sleep(FAILURE_GAP / 2).await;
        }
        failures.failing()
    };
    assert_eq!([after(None, 10).await, after(Some(true), 2).await], [None, None]);
    assert_eq!(
        [after(Some(true), 8).await, after(Some(false), 2).await],
        [Some(ReaderId(1)), None]
    );
}
