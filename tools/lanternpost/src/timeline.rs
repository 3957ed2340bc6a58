//! Questions about how a trial went over time. Times are measured seconds, to a tenth.

use std::ops::Range;

use serde_json::{Value, json};

use crate::record::{Latencies, Record, Span, TICKS_PER_SECOND};

/// A percentile of one tick is mostly chance, so recovery is judged over this many seconds.
const SMOOTHING_S: f64 = 0.5;

/// Which requests: see [`crate::Tick`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Group {
    /// Those that a scene is about.
    Subject,
    /// The bystanders.
    Rest,
    /// Both.
    All,
}

impl Record {
    /// The sum of the requests of `group` that were due in `time_s`.
    pub fn during(&self, time_s: Range<f64>, group: Group) -> Span {
        let tick = |time_s: f64| (time_s * TICKS_PER_SECOND as f64).round() as usize;
        let mut sum = Span::default();
        for tick in self.ticks.iter().take(tick(time_s.end)).skip(tick(time_s.start)) {
            if group != Group::Rest {
                sum += &tick.subject;
            }
            if group != Group::Subject {
                sum += &tick.rest;
            }
        }
        sum
    }

    /// How long after `from_s` read p99 came within `limit_ms` for two seconds on end, counted from
    /// its first excursion if there is one within two seconds. `None` if it never did.
    pub fn recovery_s(&self, from_s: f64, limit_ms: f64, group: Group) -> Option<f64> {
        let end_s = self.ticks.len() as f64 / TICKS_PER_SECOND as f64;
        let starts = (0..).map(|tick| from_s + f64::from(tick) / TICKS_PER_SECOND as f64);
        let mut calm_from_s = from_s;
        for start_s in starts.take_while(|start_s| start_s + SMOOTHING_S <= end_s) {
            if self.during(start_s..start_s + SMOOTHING_S, group).reads.p99_ms() > limit_ms {
                calm_from_s = start_s + 1.0 / TICKS_PER_SECOND as f64;
            } else if start_s + SMOOTHING_S >= calm_from_s + 2.0 {
                return Some(calm_from_s - from_s);
            }
        }
        None
    }

    /// In words, how the bystanders' p99 went from a `calm` time to another.
    pub fn compare_p99(&self, calm: Range<f64>, then: Range<f64>) -> String {
        let [calm, then] = [calm, then].map(|time| self.during(time, Group::Rest));
        let change =
            |from: &Latencies, to: &Latencies| format!("{:.1}->{:.1}", from.p99_ms(), to.p99_ms());
        format!(
            "read {}, write {} ms",
            change(&calm.reads, &then.reads),
            change(&calm.writes, &then.writes)
        )
    }

    /// The longest stretch of `time_s` in which no write was acknowledged to any client.
    pub fn longest_write_pause_ms(&self, time_s: Range<f64>) -> usize {
        let (mut longest, mut current) = (0, 0);
        for ms in (time_s.start * 1000.0) as usize..(time_s.end * 1000.0) as usize {
            current = if self.acknowledgements.get(ms) == Some(&true) { 0 } else { current + 1 };
            longest = longest.max(current);
        }
        longest
    }

    /// A point for every tick, to plot.
    pub(crate) fn timeline(&self) -> Value {
        let point = |span: &Span| {
            json!({
                "reads_per_s": span.answers * TICKS_PER_SECOND as u64,
                "writes_per_s": span.writes.count() * TICKS_PER_SECOND as u64,
                "read_p50_ms": span.reads.quantile_ms(0.5),
                "read_p99_ms": span.reads.p99_ms(),
                "write_p99_ms": span.writes.p99_ms(),
                "retries": span.retries,
                "failed": span.failed,
            })
        };
        let points = self.ticks.iter().enumerate().map(|(index, tick)| {
            let at_s = index as f64 / TICKS_PER_SECOND as f64;
            json!({ "at_s": at_s, "subject": point(&tick.subject), "rest": point(&tick.rest) })
        });
        points.collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_stall_shows_in_its_own_group_until_it_ends() {
        let mut record = Record::default();
        for ms in 0..10_000 {
            let (time, stalled) = (Duration::from_millis(ms), (3000..4200).contains(&ms));
            record.at(Some(time), false).reads.record(Duration::from_millis(1));
            let latency = Duration::from_millis(if stalled { 500 } else { 1 });
            record.at(Some(time), true).reads.record(latency);
            if !stalled {
                record.acknowledged(time);
            }
        }
        let recovery = |limit_ms, group| record.recovery_s(2.0, limit_ms, group);
        assert!((recovery(2.0, Group::All).unwrap() - 2.2).abs() < 0.01);
        assert_eq!((recovery(2.0, Group::Rest), recovery(0.5, Group::Rest)), (Some(0.0), None));
        assert_eq!(record.longest_write_pause_ms(0.0..10.0), 1200);
        assert_eq!(record.longest_write_pause_ms(9.0..12.0), 2000);
    }
}
