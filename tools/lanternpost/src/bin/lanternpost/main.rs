//! The load's command line. It exits with failure if any answer was wrong or stale.

mod bench;
mod demo;
mod faults;
mod host;
mod migrations;
mod one_offs;
mod probe;
mod queries;
mod rig;
mod rows;
mod run;
mod shapes;
mod storm;

use std::path::Path;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, bail};
use clap::Parser;
use indicatif::{ProgressBar, ProgressStyle};
use lanternpost::{Created, Part, Report, Site, Target};

const PROGRESS_LINE_S: u64 = 15;

/// A discussion site's data and traffic, for Weir or PostgreSQL. See docs/benchmark.md.
#[derive(Parser)]
#[command(args_override_self = true)]
enum Command {
    /// Starts a local cluster, and adds a view and kills a worker under traffic.
    Demo(demo::Demo),
    /// Measures a local cluster and a local PostgreSQL on the same cores.
    Bench(bench::Bench),
    /// Measures seven hard shapes of view, beside PostgreSQL denormalized by hand.
    Shapes(shapes::Shapes),
    /// Measures what clients feel of each kind of fault, at 70% of the peak.
    Faults(faults::Faults),
    /// Offers a cold view more and more misses, at 70% of the peak.
    Storm(storm::Storm),
    /// Measures single costs: of a hit, a write, a connection, an overload.
    Rows(rows::Rows),
    /// Measures backfills and other schema changes, idle and at 70% of the peak.
    Migrations(migrations::Migrations),
    /// Times queries that are not reads of one view, beside PostgreSQL.
    OneOffs(one_offs::OneOffs),
    /// Compares a view's query, sent against the tables, with reading the view.
    Queries(queries::Queries),
    /// Runs another program's load, on an empty system that has cores of its own.
    Host(host::Host),
    /// Creates the site in a system that is running.
    Load(run::Create),
    /// Reads each view of a loaded site at some keys, and lists the slowest.
    Warm(run::Warm),
    /// Drives a site that has been loaded.
    Run(Box<run::Run>),
    /// Combines what the parts of a split run wrote with --json.
    Merge(run::Merge),
    /// Measures the bare round trip between machines, at a given rate of messages.
    Probe(probe::Probe),
}

/// Which site.
#[derive(Clone, clap::Args)]
struct Shape {
    /// Scale 1 has 10,000 accounts and about 230,000 rows, or twice that with more than 14 views.
    #[arg(long, default_value_t = 5.0)]
    scale: f64,
    /// How many views: 14 is the small site, and 300 the whole of the large one.
    #[arg(long, default_value_t = Site::SMALL)]
    views: usize,
    /// With 300 views, leaves out the hard pages and the heavy tails. A smaller site never has them.
    #[arg(long)]
    easy: bool,
    /// How many keys enter the top of the ranking every second, and push the others down.
    #[arg(long, default_value_t = 10.0)]
    new_keys: f64,
    /// Decides all the data.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Shape {
    fn site(&self) -> Result<Site> {
        let site = Site::new(self.seed, self.scale)?.with_new_keys_per_s(self.new_keys);
        if self.views == Site::LARGE && !self.easy {
            Ok(site.hard())
        } else {
            site.with_views(self.views)
        }
    }
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Demo(demo) => demo.run(),
        Command::Bench(bench) => bench.run(),
        Command::Shapes(shapes) => shapes.run(),
        Command::Faults(faults) => faults.run(),
        Command::Storm(storm) => storm.run(),
        Command::Rows(rows) => rows.run(),
        Command::OneOffs(one_offs) => one_offs.run(),
        Command::Queries(queries) => queries.run(),
        Command::Host(host) => host.run(),
        Command::Load(create) => create.run(),
        Command::Migrations(migrations) => migrations.run(),
        Command::Warm(warm) => warm.run(),
        Command::Run(run) => run.run(),
        Command::Merge(merge) => merge.run(),
        Command::Probe(probe) => probe.run(),
    };
    // One line and no backtrace, which would push the summary off the screen.
    let outcome = outcome.inspect_err(|error| eprintln!("Error: {:.600}", format!("{error:#}")));
    if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Shows a bar on a terminal, and elsewhere a line now and then.
fn create_site(target: &Target, site: &Site, part: Part) -> Result<()> {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}%")?;
    let (bar, lines) = (ProgressBar::new(1).with_style(style), AtomicU64::new(0));
    target.create_site(site, part, |created| {
        let (what, done, all) = match created {
            Created::Rows(sent, all) => ("Loading the rows", sent, all.max(sent)),
            Created::Views(created, all) => ("Creating the views", created, all),
        };
        bar.set_message(what);
        bar.set_length(all);
        bar.set_position(done);
        let due = bar.elapsed().as_secs() / PROGRESS_LINE_S;
        let is_news = lines.fetch_max(due, Ordering::Relaxed) < due || done == 0;
        if bar.is_hidden() && is_news {
            println!("{:.1?}: {what}, {done} of {all}", bar.elapsed());
        }
    })?;
    bar.finish_and_clear();
    println!("Loaded Lanternpost into {} in {:.1?}", target.label, bar.elapsed());
    Ok(())
}

fn print_report(report: &Report) {
    println!("\n{report}");
    match report.breaches() {
        _ if report.rate.is_none() => {}
        breaches if breaches.is_empty() => {
            let spared = [("migration", &report.migration), ("crash", &report.crash)];
            let spared = spared.iter().filter(|(_, incident)| incident.is_none());
            let caveats: String = spared.map(|(what, _)| format!(", with no {what}")).collect();
            println!("  HELD{caveats}");
        }
        breaches => println!("  not held: {}", breaches.join("; ")),
    }
}

/// Writes the reports to `json`, and then fails if any of them has a flaw.
fn conclude(reports: &[Report], json: Option<&Path>) -> Result<()> {
    if let Some(path) = json {
        let reports: serde_json::Value = reports.iter().map(Report::to_json).collect();
        std::fs::write(path, reports.to_string())?;
    }
    match reports.iter().map(|report| &report.record.flaws).find(|flaws| !flaws.is_empty()) {
        Some(flaws) => bail!("a trial had {flaws}"),
        None => Ok(()),
    }
}
