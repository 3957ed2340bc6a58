//! `demo`: a local cluster goes on giving right answers while a view is added and a worker is killed.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use lanternpost::{Busiest, Clients, Hooks, Load, Part, Progress, Site, Target, Trial};
use lanternpost::{TABLE_HEADING, table_row};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use weir_harness::{Cluster, Options};

use crate::{conclude, create_site};

#[derive(clap::Args)]
pub struct Demo {
    /// The weir binary.
    #[arg(long, default_value = "target/release/weir")]
    weir: PathBuf,
    /// Scale 1 has 10,000 accounts and about 230,000 rows.
    #[arg(long, default_value_t = 0.5)]
    scale: f64,
    /// Reads per second. By default 500 for each core, up to 5,000.
    #[arg(long)]
    rate: Option<f64>,
    /// How long the traffic runs.
    #[arg(long, default_value_t = 20)]
    seconds: usize,
}

impl Demo {
    pub fn run(self) -> Result<()> {
        let interrupt = Arc::new(AtomicBool::new(false));
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, interrupt.clone())?;
        }
        println!("Starting 3 log nodes and 3 workers, each its own process");
        let mut cluster = Cluster::start(Options::new(&self.weir))?;
        let outcome = self.show(&mut cluster, &interrupt);
        ensure!(!interrupt.load(Ordering::Relaxed), "interrupted");
        outcome.inspect_err(|_| cluster.print_logs())?;

        if std::io::stdout().is_terminal() && std::io::stdin().is_terminal() {
            let worker = &cluster.workers[0];
            println!("\nThe cluster is yours until you press Ctrl-C.\n");
            println!("  psql -h 127.0.0.1 -p {} -U weir weir", worker.sql().port());
            println!("    SELECT * FROM front_page;");
            println!("    SELECT * FROM story_page WHERE id = 1;");
            println!("  dashboard: http://{}/", worker.http());
            while !interrupt.load(Ordering::Relaxed) {
                std::thread::sleep(Duration::from_millis(100));
            }
        }
        Ok(())
    }

    fn show(&self, cluster: &mut Cluster, interrupt: &AtomicBool) -> Result<()> {
        let (site, target) = (Site::new(1, self.scale)?, Target::weir(cluster));
        create_site(&target, &site, Part::WHOLE)?;
        let mut load = Load::new(site, Part::WHOLE, target)?;
        let cores = std::thread::available_parallelism()?.get();
        let trial = Trial {
            rate: Some(self.rate.unwrap_or(500.0 * cores.min(10) as f64)),
            warm_up_s: 2,
            seconds: self.seconds,
            migrate: true,
            keyed_only: false,
            clients: Clients {
                threads: 1,
                readers: 24,
                writers: 12,
                depth: 16,
                round_us: 200,
                together: 1,
            },
        };
        println!("Driving traffic, and checking every answer. Latencies are in milliseconds.\n");
        println!("{TABLE_HEADING}");
        let mut display = Display::new(self.seconds)?;
        let mut crash = Busiest::of(cluster);
        let hooks = Hooks {
            crash: Some(&mut crash),
            watch: Some(&mut |progress| display.update(progress)),
            interrupt: Some(interrupt),
        };
        let report = load.run(&trial, hooks)?;
        display.bar.finish_and_clear();
        ensure!(!interrupt.load(Ordering::Relaxed), "interrupted");
        println!("\n{report}\n\nStarting the killed worker again");
        let done = report.migration.iter().chain(&report.crash).all(|did| did.until_s.is_ok());
        ensure!(done && report.total().answers > 0, "the demonstration did not run its course");
        conclude(&[report], None)?;
        lanternpost::Crash::repair(&mut crash)?;
        println!(
            "The cluster is healthy, and {} answers equal their recomputation",
            load.verify(20)?
        );
        println!("Every checked answer was right.");
        Ok(())
    }
}

/// A line for every second, above a running count of the answers checked.
struct Display {
    bar: ProgressBar,
    incidents_shown: usize,
}

impl Display {
    fn new(seconds: usize) -> Result<Display> {
        let style = ProgressStyle::with_template("{bar:20} {msg}")?;
        Ok(Display { bar: ProgressBar::new(seconds as u64).with_style(style), incidents_shown: 0 })
    }

    fn update(&mut self, Progress { seconds, record, incidents }: Progress) {
        let record = record();
        let Some(last) = seconds.checked_sub(1) else { return };
        self.bar.suspend(|| {
            for incident in &incidents[self.incidents_shown..] {
                let outcome = incident.until_s.as_ref().map_or_else(String::as_str, |_| "done");
                println!("          >> {}: {outcome}", incident.what);
            }
            println!("{}", table_row(&format!("{seconds} s"), &record.span(last..seconds), 1));
        });
        self.incidents_shown = incidents.len();
        let checked = HumanCount(record.warm_up.answers + record.span(0..seconds).answers);
        let (wrong, stale) = (record.flaws.wrong, record.flaws.stale);
        self.bar.set_message(format!("{checked} answers checked: {wrong} wrong, {stale} stale"));
        self.bar.set_position(seconds as u64);
    }
}
