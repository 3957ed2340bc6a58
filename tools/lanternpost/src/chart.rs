//! A trial's timeline as an SVG picture: rates above, latencies below, a point for every second.
//!
//! Nothing is smoothed or clipped. The lower scale is logarithmic, and reaches the longest wait.

use std::fmt::{self, Formatter};

use indicatif::HumanCount;

use crate::phases::Phases;
use crate::record::{Span, Tick};
use crate::report::Report;
use crate::timeline::Group;

const LEFT: f64 = 80.0;
const WIDTH: f64 = 840.0;
const HEIGHT: f64 = 180.0;
const RATES_TOP: f64 = 80.0;
const LATENCIES_TOP: f64 = RATES_TOP + HEIGHT + 40.0;
const BOTTOM: f64 = LATENCIES_TOP + HEIGHT;
const COLOURS: [&str; 4] = ["#1f6fb2", "#c8501e", "#2e8b57", "#8a8a8a"];

/// A line's name, and its value in one second. It has a gap where there is none.
type Line = (&'static str, fn(&Tick) -> Option<f64>);

const RATES: [Line; 3] = [
    ("reads/s", |second| Some(second.rest.answers as f64)),
    ("writes/s", |second| Some(second.rest.writes.count() as f64)),
    ("cold reads/s", |second| has_reads(&second.subject).map(|span| span.answers as f64)),
];
const LATENCIES: [Line; 4] = [
    ("read p99", |second| Some(second.rest.reads.p99_ms())),
    ("write p99", |second| Some(second.rest.writes.p99_ms())),
    ("cold read p99", |second| has_reads(&second.subject).map(|span| span.reads.p99_ms())),
    ("read p50", |second| Some(second.rest.reads.quantile_ms(0.5))),
];

fn has_reads(span: &Span) -> Option<&Span> {
    (span.reads.count() > 0).then_some(span)
}

/// Displays as the picture's source.
pub struct Chart<'a>(pub &'a Report);

impl fmt::Display for Chart<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Chart(report) = self;
        let during =
            |from: usize, group| report.record.during(from as f64..from as f64 + 1.0, group);
        let second = |n| Tick { subject: during(n, Group::Subject), rest: during(n, Group::Rest) };
        let seconds: Vec<_> = (0..report.seconds).map(second).collect();

        let (width, height) = (LEFT + WIDTH + 20.0, BOTTOM + 30.0);
        writeln!(
            f,
            r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" font-family="sans-serif" font-size="12">"#
        )?;
        writeln!(f, r#"<rect width="100%" height="100%" fill="white"/>"#)?;
        let (accounts, flaws) = (HumanCount(report.accounts), &report.record.flaws);
        let title =
            format!("{}: {} views, {accounts} accounts; {flaws}", report.system, report.views);
        text(f, (LEFT, 18.0), "start", "black", &title)?;
        self.time_axis(f)?;

        let rates = seconds.iter().flat_map(|second| RATES.map(|(_, rate)| rate(second)));
        let highest = rates.flatten().fold(1.0, f64::max);
        let step = round_step(highest / 5.0);
        let steps = (highest / step).ceil();
        let marks = (0..=steps as u64).map(|n| HumanCount(n * step as u64).to_string());
        grid(f, RATES_TOP, &Vec::from_iter(marks))?;
        self.lines(f, RATES_TOP, &RATES, &seconds, |rate| rate / (steps * step))?;

        let marks = ["0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s"];
        grid(f, LATENCIES_TOP, &marks.map(str::to_owned))?;
        self.lines(f, LATENCIES_TOP, &LATENCIES, &seconds, |ms| (ms.max(0.1).log10() + 1.0) / 5.0)?;
        writeln!(f, "</svg>")
    }
}

impl Chart<'_> {
    fn x(&self, time_s: f64) -> f64 {
        LEFT + WIDTH * time_s / self.0.seconds as f64
    }

    fn time_axis(&self, f: &mut Formatter) -> fmt::Result {
        let phases = Phases::of(self.0).phases.into_iter().filter(|phase| !phase.what.is_empty());
        for (nth, phase) in phases.enumerate() {
            let (from, to) = (self.x(phase.seconds.start as f64), self.x(phase.seconds.end as f64));
            let (width, height) = (to - from, BOTTOM - RATES_TOP);
            writeln!(
                f,
                r##"<rect x="{from:.1}" y="{RATES_TOP}" width="{width:.1}" height="{height}" fill="#f3eedf" stroke="white"/>"##
            )?;
            let at = ((from + to) / 2.0, 32.0 + 13.0 * (nth % 3) as f64);
            text(f, at, "middle", "black", &phase.what.join(", "))?;
        }
        let step = round_step(self.0.seconds as f64 / 12.0) as usize;
        (0..=self.0.seconds).step_by(step).try_for_each(|second| {
            let at = (self.x(second as f64), BOTTOM + 18.0);
            text(f, at, "middle", "black", &format!("{second} s"))
        })
    }

    /// Draws `lines` and their legend. `share` says how far up the panel a value is.
    fn lines(
        &self,
        f: &mut Formatter,
        top: f64,
        lines: &[Line],
        seconds: &[Tick],
        share: impl Fn(f64) -> f64,
    ) -> fmt::Result {
        for (nth, ((name, value), colour)) in lines.iter().zip(COLOURS).enumerate() {
            text(f, (LEFT + 100.0 * nth as f64, top - 8.0), "start", colour, name)?;
            write!(f, r#"<path fill="none" stroke="{colour}" d=""#)?;
            let mut pen = 'M';
            for (second, value) in seconds.iter().map(value).enumerate() {
                if let Some(value) = value {
                    let y = top + HEIGHT * (1.0 - share(value));
                    write!(f, "{pen}{:.1} {y:.1}", self.x(second as f64 + 0.5))?;
                }
                pen = if value.is_some() { 'L' } else { 'M' };
            }
            writeln!(f, r#""/>"#)?;
        }
        Ok(())
    }
}

/// Evenly spaced rules with `marks`, from the bottom up.
fn grid(f: &mut Formatter, top: f64, marks: &[String]) -> fmt::Result {
    marks.iter().rev().enumerate().try_for_each(|(nth, mark)| {
        let y = top + HEIGHT * nth as f64 / (marks.len() - 1) as f64;
        writeln!(f, r##"<path stroke="#ddd" d="M{LEFT} {y:.1}h{WIDTH}"/>"##)?;
        text(f, (LEFT - 6.0, y + 4.0), "end", "black", mark)
    })
}

fn text(
    f: &mut Formatter,
    (x, y): (f64, f64),
    anchor: &str,
    fill: &str,
    text: &str,
) -> fmt::Result {
    let text = text.replace('&', "&amp;").replace('<', "&lt;");
    writeln!(f, r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}" fill="{fill}">{text}</text>"#)
}

/// The least of 1, 2, 5, 10, 20 and so on that is at least `least`.
fn round_step(least: f64) -> f64 {
    let steps = (0..).flat_map(|power| [1.0, 2.0, 5.0].map(|digit| digit * 10f64.powi(power)));
    steps.into_iter().find(|&step| step >= least).expect("the steps have no end")
}
