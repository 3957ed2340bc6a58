//! The outcome of a trial, and the verdict on whether its rate was held.
//!
//! A rate is held if the whole trial, and every 10 s window of it but the one in which the crash fell,
//! is within the latency bounds; nothing was wrong or stale; and the migration ended under load.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use serde::{Deserialize, Serialize};

use crate::record::{Record, Span};

pub(crate) const WINDOW_S: usize = 10;
const MOST_WINDOWS_SHOWN: usize = 18;
const WORST_VIEWS_SHOWN: usize = 10;
pub(crate) const READ_P99_MS: f64 = 10.0;
const READ_P999_MS: f64 = 100.0;
const WRITE_P99_MS: f64 = 50.0;

/// Something that was done to the system under load.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Incident {
    /// What, in a few words.
    pub what: String,
    /// When it began, in measured seconds.
    pub from_s: f64,
    /// When it was complete, or why it never was.
    pub until_s: Result<f64, String>,
}

/// One trial: what was asked for, and what came of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// What was measured, on which cores.
    pub system: String,
    /// The number of accounts, and of stories, at the start.
    pub accounts: u64,
    /// How many views were read from the start.
    pub views: usize,
    /// The views that were left out of the mix.
    pub unread: Vec<String>,
    /// Which parts of the load this covers, from 0.
    pub parts: Vec<u64>,
    /// How many parts the load had.
    pub of_parts: u64,
    /// Reads per second offered by all parts together. `None` in closed loop.
    pub rate: Option<f64>,
    /// How long it was measured.
    pub seconds: usize,
    /// The connections that carried reads.
    pub read_connections: usize,
    /// The processor time that making the load took, in cores.
    pub load_cores: f64,
    /// The workers' misses while it was measured, if their metrics were read.
    pub misses: Option<u64>,
    /// The view that was added.
    pub migration: Option<Incident>,
    /// The worker that was killed.
    pub crash: Option<Incident>,
    /// What a scene did.
    pub incidents: Vec<Incident>,
    /// What the clients saw.
    pub record: Record,
}

impl Report {
    /// Adds another part's report of the same trial.
    pub fn merge(&mut self, other: Report) -> Result<()> {
        let shape = |of: &Report| (of.accounts, of.of_parts, of.rate);
        ensure!(shape(self) == shape(&other), "the reports are of different trials");
        ensure!(!other.parts.iter().any(|part| self.parts.contains(part)), "a part comes twice");
        // Parts that were interrupted end at slightly different times.
        self.seconds = self.seconds.min(other.seconds);
        self.parts.extend(other.parts);
        self.read_connections += other.read_connections;
        self.load_cores += other.load_cores;
        self.misses = self.misses.or(other.misses);
        self.migration = self.migration.take().or(other.migration);
        self.crash = self.crash.take().or(other.crash);
        self.incidents.extend(other.incidents);
        self.record += &other.record;
        Ok(())
    }

    /// All the measured seconds.
    pub fn total(&self) -> Span {
        self.record.span(0..self.seconds)
    }

    /// Reads answered per second.
    pub fn read_rate(&self) -> f64 {
        self.total().answers as f64 / self.seconds as f64
    }

    /// Why the rate was not held. Empty if it was.
    pub fn breaches(&self) -> Vec<String> {
        let mut breaches = Vec::new();
        let mut breach =
            |broken: bool, what: &str| breaches.extend(broken.then(|| what.to_owned()));
        breach(self.rate.is_none(), "a closed loop hides queueing");
        breach(self.parts.len() as u64 != self.of_parts, "some parts are missing");
        breach(!self.unread.is_empty(), &format!("{} views were left unread", self.unread.len()));
        breach(!self.record.flaws.is_empty(), &self.record.flaws.to_string());
        breach(self.total().answers == 0, "no read was answered");
        breach(!within_bounds(&self.total()), "latency over the whole trial");
        let crash_window = self.crash.as_ref().map(|crash| crash.from_s as usize / WINDOW_S);
        for (window, (from, span)) in self.windows().enumerate() {
            let broken = Some(window) != crash_window && !within_bounds(&span);
            breach(broken, &format!("latency in the window from {from} s"));
        }
        for incident in self.migration.iter().chain(&self.crash) {
            let in_time =
                incident.until_s.as_ref().is_ok_and(|&until| until <= self.seconds as f64);
            breach(!in_time, &format!("{} was not done under load", incident.what));
        }
        breaches
    }

    fn windows(&self) -> impl Iterator<Item = (usize, Span)> {
        let starts = (0..self.seconds).step_by(WINDOW_S);
        starts.map(|from| (from, self.record.span(from..from + WINDOW_S)))
    }

    /// Says when reads were slow, and of which views.
    fn explain_tail(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "  read p99 in each second:")?;
        for second in 0..self.seconds.min(MOST_WINDOWS_SHOWN * WINDOW_S) {
            write!(f, " {:.0}", self.record.span(second..second + 1).reads.p99_ms())?;
        }
        writeln!(f)?;
        worst_views(f, "ms of slow reads", &self.record.slow_ms)?;
        worst_views(f, "reads stalled a connection", &self.record.stalls)
    }

    /// Misses per answer. Hits are left out of it, since a worker may look at a held key twice.
    fn miss_ratio(&self) -> Option<f64> {
        let share_of_load = self.parts.len() as f64 / self.of_parts as f64;
        self.misses.map(|misses| share_of_load * per_answer(misses, &self.total()))
    }

    /// The report's fields, which can be read back and merged, a `summary`, and a `timeline` to plot.
    pub fn to_json(&self) -> serde_json::Value {
        let total = self.total();
        let mut json = serde_json::json!(self);
        json["summary"] = serde_json::json!({
            "held": self.breaches().is_empty(),
            "breaches": self.breaches(),
            "reads_per_s": self.read_rate(),
            "writes_per_s": total.writes.count() as f64 / self.seconds as f64,
            "read_p50_ms": total.reads.quantile_ms(0.5),
            "read_p99_ms": total.reads.quantile_ms(0.99),
            "read_p999_ms": total.reads.quantile_ms(0.999),
            "write_p99_ms": total.writes.quantile_ms(0.99),
            "pipelining_depth": per_answer(total.depth, &total),
            "rows_per_answer": per_answer(total.rows, &total),
            "miss_ratio": self.miss_ratio(),
        });
        json["timeline"] = self.record.timeline();
        json
    }
}

/// A line with the sum of `counts`, which are of `what`, and the views that have most.
fn worst_views(f: &mut fmt::Formatter, what: &str, counts: &BTreeMap<String, u64>) -> fmt::Result {
    if counts.is_empty() {
        return Ok(());
    }
    let mut views = Vec::from_iter(counts);
    views.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    write!(f, "  {} {what}:", counts.values().sum::<u64>())?;
    views
        .iter()
        .take(WORST_VIEWS_SHOWN)
        .try_for_each(|(view, count)| write!(f, " {view} {count}"))?;
    writeln!(f)
}

fn within_bounds(span: &Span) -> bool {
    span.reads.quantile_ms(0.99) <= READ_P99_MS
        && span.reads.quantile_ms(0.999) <= READ_P999_MS
        && span.writes.quantile_ms(0.99) <= WRITE_P99_MS
}

fn per_answer(sum: u64, span: &Span) -> f64 {
    sum as f64 / span.answers.max(1) as f64
}

/// The heading of the lines that [`table_row`] makes.
pub const TABLE_HEADING: &str =
    "             reads/s  writes/s   read p50      p99    p99.9  write p99  retries   failed";

/// One line about a span of `seconds`. Latencies are in milliseconds.
pub fn table_row(label: &str, span: &Span, seconds: usize) -> String {
    let rate = |count: u64| HumanCount(count / seconds as u64).to_string();
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|share| span.reads.quantile_ms(share));
    format!(
        "{label:>9} {:>10} {:>9} {p50:>10.2} {p99:>8.2} {p999:>8.1} {:>10.1} {:>8} {:>8}",
        rate(span.answers),
        rate(span.writes.count()),
        span.writes.quantile_ms(0.99),
        span.retries,
        span.failed,
    )
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let pace = self.rate.map_or("closed loop".to_owned(), |rate| {
            format!("{} reads/s offered", HumanCount(rate as u64))
        });
        let accounts = HumanCount(self.accounts);
        writeln!(f, "{}: {} views, {accounts} accounts, {pace}", self.system, self.views)?;
        writeln!(f, "{TABLE_HEADING}")?;
        let few_windows = (WINDOW_S + 1..=MOST_WINDOWS_SHOWN * WINDOW_S).contains(&self.seconds);
        for (from, span) in self.windows().filter(|_| few_windows) {
            let seconds = WINDOW_S.min(self.seconds - from);
            writeln!(f, "{}", table_row(&format!("{from}-{} s", from + seconds), &span, seconds))?;
        }
        let total = self.total();
        writeln!(f, "{}", table_row("all", &total, self.seconds))?;
        let incidents = self.migration.iter().chain(&self.crash).chain(&self.incidents);
        for Incident { what, from_s, until_s } in incidents {
            match until_s {
                Ok(until) => writeln!(f, "  at {from_s:.1} s: {what}, in {:.1} s", until - from_s)?,
                Err(error) => writeln!(f, "  at {from_s:.1} s: {what} FAILED: {error}")?,
            }
        }
        writeln!(
            f,
            "  depth {:.1} on {} connections, {:.1} rows per answer, miss ratio {}, load made by {:.2} cores",
            per_answer(total.depth, &total),
            self.read_connections,
            per_answer(total.rows, &total),
            self.miss_ratio().map_or("n/a".to_owned(), |ratio| format!("{:.1}%", ratio * 100.0)),
            self.load_cores,
        )?;
        if self.rate.is_some() && !within_bounds(&total) {
            self.explain_tail(f)?;
        }
        if !self.record.refusals.is_empty() {
            let refusals =
                self.record.refusals.iter().map(|(why, count)| format!("{why}: {count}"));
            writeln!(f, "  sent again after {}", Vec::from_iter(refusals).join(", "))?;
        }
        let (flaws, checked) = (&self.record.flaws, total.answers + self.record.warm_up.answers);
        write!(f, "  {} answers checked: {} wrong, ", HumanCount(checked), flaws.wrong)?;
        write!(f, "{} stale; {} errors", flaws.stale, flaws.errors)?;
        flaws.examples.iter().try_for_each(|example| write!(f, "\n    {example}"))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Part 0 of 1: 30 s of 1,000 reads each, where 20 reads are slow in each of the `slow` seconds.
    fn report(slow: std::ops::Range<usize>, crash_s: f64) -> Report {
        let mut record = Record::default();
        for second in 0..30 {
            let span = record.at(Some(Duration::from_secs(second as u64)), false);
            span.answers = 1000;
            for read in 0..1000 {
                let ms = if read < 20 && slow.contains(&second) { 50 } else { 1 };
                span.reads.record(Duration::from_millis(ms));
            }
        }
        let crash = Some(Incident { what: "crash".into(), from_s: crash_s, until_s: Ok(crash_s) });
        let (parts, of_parts, rate, seconds) = (vec![0], 1, Some(1000.0), 30);
        Report { parts, of_parts, rate, seconds, crash, record, ..Report::default() }
    }

    #[test]
    fn only_the_window_of_the_crash_is_excused_and_only_if_the_whole_trial_holds() {
        assert_eq!(report(10..20, 10.5).breaches(), [""; 0]);
        assert_eq!(report(20..30, 10.5).breaches(), ["latency in the window from 20 s"]);
        assert_eq!(
            report(10..26, 10.5).breaches(),
            ["latency over the whole trial", "latency in the window from 20 s"]
        );
    }

    #[test]
    fn parts_merge_through_json() {
        let part = |index, slow| Report { parts: vec![index], of_parts: 2, ..report(slow, 10.5) };
        let mut merged = part(0, 0..0);
        assert_eq!(merged.breaches(), ["some parts are missing"]);
        merged.merge(serde_json::from_value(part(1, 0..30).to_json()).unwrap()).unwrap();
        assert_eq!(merged.read_rate(), 2000.0);
        assert!((50.0..51.0).contains(&merged.total().reads.quantile_ms(0.995)));
        assert!(merged.merge(part(1, 0..0)).is_err());
    }
}
