//! `load`, `warm`, `run` and `merge`: the load on a system that somebody else has started.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use lanternpost::shapes::cpu_time;
use lanternpost::{
    Chart, Clients, Crash, Hooks, InitialTallies, Load, Loading, Login, Mix, Part, Phases,
    Programme, Progress, Report, Scripted, Site, System, Target, Trial, Warming,
};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::{Shape, conclude, create_site, print_report};

/// Which site, in which system.
#[derive(clap::Args)]
pub struct Where {
    /// The SQL addresses of the servers. A part of a split load may be given only some.
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1:5455")]
    sql: Vec<String>,
    /// The workers' HTTP addresses, for the miss ratio.
    #[arg(long, value_delimiter = ',')]
    http: Vec<String>,
    #[command(flatten)]
    login: Login,
    /// What the servers are. `postgres` is for any that speaks its protocol and has plain views. A password is taken from $PGPASSWORD.
    #[arg(long, value_enum, default_value = "weir")]
    system: System,
    /// How the report describes the servers. State their cores.
    #[arg(long)]
    label: Option<String>,
    #[command(flatten)]
    shape: Shape,
}

#[derive(clap::Args)]
pub struct Create {
    #[command(flatten)]
    place: Where,
    /// This machine's share of the rows, as i/n. Give every part all the servers. The first part
    /// makes the tables, and then the views once the other parts have ended.
    #[arg(long, default_value = "1/1")]
    part: Part,
    #[command(flatten)]
    loading: Loading,
    /// The --state of the runs to come. What they need to know of the initial data is worked out meanwhile, and left beside it.
    #[arg(long)]
    state: Option<PathBuf>,
}

impl Create {
    pub fn run(self) -> Result<()> {
        let target = Target { loading: self.loading, ..self.place.target()? };
        let site = self.place.site()?;
        let count = |state: &PathBuf| InitialTallies::kept_beside(state, &site).map(drop);
        std::thread::scope(|scope| {
            let counting = scope.spawn(|| self.state.iter().try_for_each(count));
            create_site(&target, &site, self.part)?;
            counting.join().expect("counting does not panic")
        })
    }
}

#[derive(clap::Args)]
pub struct Warm {
    #[command(flatten)]
    place: Where,
    #[command(flatten)]
    warming: Warming,
}

impl Warm {
    pub fn run(self) -> Result<()> {
        println!("{}", self.warming.run(&self.place.site()?, &self.place.target()?)?);
        Ok(())
    }
}

impl Where {
    fn site(&self) -> Result<Site> {
        self.shape.site()
    }

    fn target(&self) -> Result<Target> {
        let resolve = |name: &String| -> Result<SocketAddr> {
            let address = name.to_socket_addrs().ok().and_then(|mut found| found.next());
            address.with_context(|| format!("cannot resolve {name}"))
        };
        Ok(Target {
            loading: Loading::default(),
            login: self.login.clone(),
            system: self.system,
            label: self.label.clone().unwrap_or_else(|| format!("{:?}", self.system)),
            sql: self.sql.iter().map(resolve).collect::<Result<_>>()?,
            cache: None,
            http: self.http.iter().map(resolve).collect::<Result<_>>()?,
        })
    }
}

#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    place: Where,
    /// Reads per second over all parts, one trial for each. Without it, one trial in closed loop.
    #[arg(long, value_delimiter = ',')]
    rate: Vec<f64>,
    /// Looks for the held rate in this many trials, starting from --rate.
    #[arg(long, requires = "rate", conflicts_with_all = ["part", "start_at"])]
    search: Option<usize>,
    /// Measured seconds in each trial.
    #[arg(long, default_value_t = 30)]
    seconds: usize,
    /// Seconds of traffic before those.
    #[arg(long, default_value_t = 5)]
    warm_up: u64,
    /// Adds a view during each trial.
    #[arg(long)]
    migrate: bool,
    /// A shell command that kills the busiest worker, run during each trial.
    #[arg(long, requires = "repair")]
    kill: Option<String>,
    /// A shell command that starts it again and waits for the cluster to be healthy.
    #[arg(long, requires = "kill")]
    repair: Option<String>,
    #[command(flatten)]
    programme: Programme,
    /// Leaves the whole views, such as the front page, unread.
    #[arg(long)]
    keyed_only: bool,
    /// Leaves these views unread, to find out what the others cost. No rate then counts as held.
    #[arg(long, value_delimiter = ',')]
    without: Vec<String>,
    #[command(flatten)]
    clients: Clients,
    #[command(flatten)]
    mix: Mix,
    /// This machine's share of a split load, as i/n. The first part migrates and kills.
    #[arg(long, requires = "start_at")]
    part: Option<Part>,
    /// When the first trial starts, in seconds since 1970.
    #[arg(long)]
    start_at: Option<u64>,
    /// With --start-at, the seconds between trials, in which the cluster recovers.
    #[arg(long, default_value_t = 30)]
    rest: u64,
    /// Goes on from the run that wrote this file, if it exists, and then writes it for the next. Each part has its own.
    /// SIGINT or SIGTERM then ends the run early, and the file is still written.
    #[arg(long)]
    state: Option<PathBuf>,
    /// The servers' process ids, if they are on this machine. Their processor time for a read is then shown.
    #[arg(long, value_delimiter = ',')]
    pids: Vec<u32>,
    /// A shell command, such as a profiler, that is started with each trial's measured seconds.
    #[arg(long, conflicts_with = "search")]
    during: Option<String>,
    /// At the end, each view is compared with its query at so many keys.
    #[arg(long, default_value_t = 50)]
    verify: usize,
    /// Also writes the reports to this file.
    #[arg(long)]
    json: Option<PathBuf>,
}

impl Run {
    pub fn run(self) -> Result<()> {
        let part = self.part.unwrap_or(Part::WHOLE);
        let (site, target) = (self.place.site()?, self.place.target()?);
        let interrupt = Arc::new(AtomicBool::new(false));
        let mut load = match &self.state {
            Some(file) => {
                for signal in [SIGINT, SIGTERM] {
                    // A second signal ends the program at once.
                    signal_hook::flag::register_conditional_default(signal, interrupt.clone())?;
                    signal_hook::flag::register(signal, interrupt.clone())?;
                }
                Load::resume(site, part, target, file)?
            }
            None => Load::new(site, part, target)?,
        };
        let mut reports = Vec::new();
        let ran =
            self.trials(&mut load, &interrupt, |report| print_report(reports.push_mut(report)));
        if !part.is_whole() {
            reports.iter_mut().for_each(|report| report.record.coarsen());
        }
        let concluded = conclude(&reports, self.json.as_deref());
        // Whatever went wrong, the site is of no further use without this.
        self.state.iter().try_for_each(|file| load.save(file))?;
        ran.and(concluded)?;
        if self.verify == 0 || interrupt.load(Ordering::Relaxed) {
            return Ok(());
        }
        // Other parts may still be writing until the rest is over.
        self.wait_for_start(reports.len() as u64).unwrap_or_default();
        println!("{} answers equal their recomputation", load.verify(self.verify)?);
        Ok(())
    }

    fn trials(
        &self,
        load: &mut Load,
        interrupt: &AtomicBool,
        mut reported: impl FnMut(Report),
    ) -> Result<()> {
        load.mix = self.mix;
        load.leave_unread(&self.without)?;
        let leads = self.part.is_none_or(|part| part.is_first());
        let scripts = self.kill.clone().zip(self.repair.clone()).filter(|_| leads);
        let mut scripted = scripts.map(|(kill, repair)| Scripted { kill, repair });
        let mut trial = Trial {
            rate: self.rate.first().copied(),
            warm_up_s: self.warm_up,
            seconds: self.seconds,
            migrate: self.migrate,
            keyed_only: self.keyed_only,
            clients: self.clients,
        };
        if let Some(trials) = self.search {
            ensure!(self.rate.len() == 1, "a search starts from one rate");
            match load.search(trial, trials, as_crash(&mut scripted), reported)? {
                Some(rate) => println!("\nThe highest rate held was {rate} reads/s"),
                None => println!("\nNo rate was held"),
            }
        } else if !self.programme.is_empty() {
            ensure!(
                self.rate.len() == 1 && scripted.is_none(),
                "a programme takes one --rate, and no --kill"
            );
            self.programme.prepare(load)?;
            self.wait_for_start(0)?;
            reported(self.programme.play(load, &trial, interrupt)?);
        } else {
            for nth in 0..self.rate.len().max(1) {
                trial.rate = self.rate.get(nth).copied();
                self.wait_for_start(nth as u64)?;
                let (report, cpu) =
                    self.measure(load, &trial, as_crash(&mut scripted), interrupt)?;
                let (rate, reads) = (report.read_rate(), report.total().answers as f64);
                reported(report);
                if !self.pids.is_empty() {
                    let each_us = cpu.as_secs_f64() * 1e6 / reads;
                    println!("  cost: {rate:.0} reads/s, cpu {each_us:.1} us a read");
                }
                if interrupt.load(Ordering::Relaxed) {
                    break;
                }
                load.recover(as_crash(&mut scripted))?;
            }
        }
        Ok(())
    }

    /// Runs one trial, and gives the processor time that the servers used in its measured seconds.
    fn measure(
        &self,
        load: &mut Load,
        trial: &Trial,
        crash: Option<&mut dyn Crash>,
        interrupt: &AtomicBool,
    ) -> Result<(Report, Duration)> {
        let (mut during, mut last, mut used) = (None, None, Duration::ZERO);
        let mut watch = |progress: Progress| {
            if let Some(command) = self.during.as_ref().filter(|_| progress.seconds == 0) {
                during = Some(Command::new("sh").args(["-c", command]).spawn());
            }
            // A worker that is killed takes its count along.
            let now = if self.pids.is_empty() { used } else { cpu_time(&self.pids, true) };
            used += now.saturating_sub(last.replace(now).unwrap_or(now));
        };
        let crash = crash.map(|crash| crash as &mut dyn Crash);
        let report =
            load.run(trial, Hooks { crash, watch: Some(&mut watch), interrupt: Some(interrupt) })?;
        during.map(|child| child?.wait()).transpose()?;
        Ok((report, used))
    }

    fn wait_for_start(&self, trial: u64) -> Result<()> {
        let Some(first) = self.start_at else { return Ok(()) };
        let start_s = first + trial * (self.warm_up + self.seconds as u64 + self.rest);
        sleep_until(start_s).context("too late for a trial: raise --start-at or --rest")
    }
}

/// Sleeps until a time in seconds since 1970, and fails if that has passed.
pub fn sleep_until(time_s: u64) -> Result<()> {
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(time_s);
    std::thread::sleep(time.duration_since(SystemTime::now())?);
    Ok(())
}

fn as_crash(scripted: &mut Option<Scripted>) -> Option<&mut dyn Crash> {
    scripted.as_mut().map(|scripted| scripted as _)
}

#[derive(clap::Args)]
pub struct Merge {
    /// One file from each part.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Draws the last trial's timeline in this file.
    #[arg(long)]
    svg: Option<PathBuf>,
    /// Also writes the combined reports to this file.
    #[arg(long)]
    json: Option<PathBuf>,
}

impl Merge {
    pub fn run(self) -> Result<()> {
        let read = |path: &PathBuf| -> Result<Vec<Report>> {
            let text = std::fs::read(path).with_context(|| path.display().to_string())?;
            Ok(serde_json::from_slice(&text)?)
        };
        let mut merged = read(&self.files[0])?;
        for path in &self.files[1..] {
            let reports = read(path)?;
            ensure!(reports.len() == merged.len(), "the parts ran different numbers of trials");
            merged.iter_mut().zip(reports).try_for_each(|(sum, report)| sum.merge(report))?;
        }
        for report in &merged {
            print_report(report);
            if !report.incidents.is_empty() {
                print!("\n{}", Phases::of(report));
            }
        }
        if let Some((path, report)) = self.svg.as_ref().zip(merged.last()) {
            std::fs::write(path, Chart(report).to_string())?;
        }
        conclude(&merged, self.json.as_deref())
    }
}
