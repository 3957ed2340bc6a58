//! A trial cut into phases at its incidents, so that each can be compared with the calm before them.
//!
//! Every measured second is in exactly one phase. One that holds any part of an incident counts as
//! the incident's, so that none of its harm is booked to the calm.

use std::fmt;
use std::ops::Range;

use crate::record::Latencies;
use crate::report::{Report, WINDOW_S};
use crate::timeline::Group;

/// A report's phases, which display as a table.
pub struct Phases<'a> {
    report: &'a Report,
    pub(crate) phases: Vec<Phase>,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Phase {
    /// The incidents that are going on, if any.
    pub what: Vec<String>,
    pub seconds: Range<usize>,
}

impl Phases<'_> {
    /// An incident lasts at least one window, as long as a fault is allowed to be felt.
    pub fn of(report: &Report) -> Phases<'_> {
        let incidents = report.migration.iter().chain(&report.crash).chain(&report.incidents);
        let mut phases: Vec<Phase> = Vec::new();
        for second in 0..report.seconds {
            let going_on = incidents.clone().filter(|incident| {
                let from = incident.from_s as usize;
                let until = incident.until_s.as_ref().map_or(0, |until_s| until_s.ceil() as usize);
                (from..until.max(from + WINDOW_S)).contains(&second)
            });
            let what: Vec<_> = going_on.map(|incident| incident.what.clone()).collect();
            match phases.last_mut() {
                Some(last) if last.what == what => last.seconds.end += 1,
                _ => phases.push(Phase { what, seconds: second..second + 1 }),
            }
        }
        Phases { report, phases }
    }
}

impl fmt::Display for Phases<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let during = |phase: &Phase, group| {
            self.report.record.during(phase.seconds.start as f64..phase.seconds.end as f64, group)
        };
        let Some(normal) = self.phases.first().map(|first| during(first, Group::Rest)) else {
            return Ok(());
        };
        let p99 = |now: &Latencies, normal: &Latencies| {
            format!("{:.1} ({:.1}x)", now.p99_ms(), now.p99_ms() / normal.p99_ms())
        };
        writeln!(
            f,
            "  seconds  reads/s writes/s  read p50              p99    p99.9        write p99  retries  failed"
        )?;
        for phase in &self.phases {
            let (span, storm) = (during(phase, Group::Rest), during(phase, Group::Subject));
            let rate = |count: u64| count / phase.seconds.len() as u64;
            writeln!(
                f,
                "{:>9} {:>8} {:>8} {:>9.2} {:>16} {:>8.1} {:>16} {:>8} {:>7}  {}",
                format!("{}-{}", phase.seconds.start, phase.seconds.end),
                rate(span.answers),
                rate(span.writes.count()),
                span.reads.quantile_ms(0.5),
                p99(&span.reads, &normal.reads),
                span.reads.quantile_ms(0.999),
                p99(&span.writes, &normal.writes),
                span.retries,
                span.failed,
                phase.what.join(", "),
            )?;
            if storm.reads.count() + storm.shed.count() + storm.unsent > 0 {
                writeln!(
                    f,
                    "{:>9} {:>8} {:>8} {:>9.2} {:>16.1}   shed {}/s, unsent {}/s, failed {}",
                    "cold view",
                    rate(storm.answers),
                    "",
                    storm.reads.quantile_ms(0.5),
                    storm.reads.p99_ms(),
                    rate(storm.shed.count()),
                    rate(storm.unsent),
                    storm.failed,
                )?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::Incident;

    #[test]
    fn every_second_is_in_one_phase_with_all_that_went_on_in_it() {
        let incident = |what: &str, from_s, until_s| Incident {
            what: what.into(),
            from_s,
            until_s: Ok(until_s),
        };
        let incidents = vec![incident("backfill", 5.5, 24.2), incident("kill", 20.0, 20.0)];
        let report = Report { seconds: 40, incidents, ..Report::default() };
        let phases = Phases::of(&report).phases.into_iter();
        let phases = phases.map(|phase| format!("{:?} {}", phase.seconds, phase.what.join("+")));
        assert_eq!(
            Vec::from_iter(phases),
            ["0..5 ", "5..20 backfill", "20..25 backfill+kill", "25..30 kill", "30..40 "]
        );
    }
}
