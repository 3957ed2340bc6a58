//! A trial: a warm-up and then a measured time of traffic, during which a view can be added and a
//! worker killed. The search for the held rate is a series of trials.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use weir_harness::Metrics;

use crate::crash::Crash;
use crate::driver::Driver;
use crate::load::Load;
use crate::record::Record;
use crate::report::{Incident, Report, WINDOW_S};
use crate::route::{Atlas, Route};
use crate::scene::{Scene, Surge};
use crate::views::{System, View};

/// Time for connections to open before the first request is due.
const LEAD_TIME: Duration = Duration::from_millis(300);
/// A worker's index that is none.
pub(crate) const NOBODY: usize = usize::MAX;
const MIGRATION_AT: Duration = Duration::from_secs(2);

/// The clients of one part.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Clients {
    /// Threads that make the load.
    #[arg(long, default_value_t = 2)]
    pub threads: usize,
    /// Connections that carry reads, spread over the servers.
    #[arg(long, default_value_t = 48)]
    pub readers: usize,
    /// Connections that carry writes.
    #[arg(long, default_value_t = 96)]
    pub writers: usize,
    /// The most requests in flight on one connection.
    #[arg(long, default_value_t = 32)]
    pub depth: usize,
    /// The least microseconds between two sends on a connection. More makes fewer packets, and the
    /// wait counts toward latency.
    #[arg(long, default_value_t = 200)]
    pub round_us: u64,
    /// How many reads that are due at once go in one pipeline, and so in one packet, as those of one page would.
    #[arg(long, default_value_t = 1)]
    pub together: usize,
}

/// What a trial does.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    /// Reads per second over all parts, in open loop. `None` goes as fast as the answers come.
    pub rate: Option<f64>,
    /// Seconds of traffic that are checked but not timed.
    pub warm_up_s: u64,
    /// Seconds that are measured.
    pub seconds: usize,
    /// Whether a view is added, two measured seconds in.
    pub migrate: bool,
    /// Whether whole views, such as the front page, are left unread.
    pub keyed_only: bool,
    /// Who sends the requests.
    pub clients: Clients,
}

impl Trial {
    fn reads(&self, view: &View) -> bool {
        view.is_keyed() || !self.keyed_only
    }
}

/// How a trial is going, for a display.
pub struct Progress<'a> {
    /// How many measured seconds have passed.
    pub seconds: usize,
    /// Adds up all that has been seen so far. That holds up the load, the more the longer it has run.
    pub record: &'a dyn Fn() -> Record,
    /// What has been done to the system so far.
    pub incidents: &'a [Incident],
}

/// What can happen around a trial. By default, nothing.
#[derive(Default)]
pub struct Hooks<'a> {
    /// Kills the busiest worker, just into the window that begins a third of the way through.
    pub crash: Option<&'a mut dyn Crash>,
    /// Is called every measured second.
    pub watch: Option<&'a mut dyn FnMut(Progress)>,
    /// Ends the trial early once it is set.
    pub interrupt: Option<&'a AtomicBool>,
}

/// What the threads of a running trial share.
pub(crate) struct Stage<'a> {
    pub load: &'a Load,
    pub trial: &'a Trial,
    /// The views that are read, ending with the migration's and then the cold one, and the running
    /// sums of the weights of all but that.
    pub views: Vec<&'a View>,
    pub weights: Vec<u32>,
    pub migrated: AtomicBool,
    pub start: Instant,
    pub measured_from: Instant,
    /// How many seconds are measured. A scene that ends early lowers it.
    pub seconds: AtomicUsize,
    /// The worker that a scene is harming.
    pub afflicted: AtomicUsize,
    pub has_scene: bool,
    /// What a scene offers on top of the trial's load.
    pub surge: Mutex<Option<Surge>>,
    /// How many keys of the cold view a storm has been through.
    pub swept: AtomicU64,
    /// If reads are routed.
    pub atlas: Option<Atlas>,
    interrupt: Option<&'a AtomicBool>,
    pub incidents: Mutex<Vec<Incident>>,
}

impl Load {
    /// Runs one trial. It leaves the migration's view in place, and the crashed worker down.
    pub fn run(&mut self, trial: &Trial, hooks: Hooks) -> Result<Report> {
        let report = Stage::new(self, trial, hooks.interrupt)?.run(hooks.crash, hooks.watch)?;
        self.age += Duration::from_secs(trial.warm_up_s + report.seconds as u64);
        Ok(report)
    }

    /// Runs `script` under the load of a trial, which ends when it does or after `trial.seconds`.
    pub fn play<T: Send>(
        &mut self,
        trial: &Trial,
        script: impl FnOnce(&Scene) -> Result<T> + Send,
    ) -> Result<(Report, T)> {
        self.play_until(None, trial, script)
    }

    /// Like [`play`](Self::play), but the trial also ends once `interrupt` is set.
    pub(crate) fn play_until<T: Send>(
        &mut self,
        interrupt: Option<&AtomicBool>,
        trial: &Trial,
        script: impl FnOnce(&Scene) -> Result<T> + Send,
    ) -> Result<(Report, T)> {
        let stage = Stage { has_scene: true, ..Stage::new(self, trial, interrupt)? };
        let (report, outcome) = thread::scope(|scope| {
            let script = scope.spawn(|| script(&Scene::open(&stage)));
            (stage.run(None, None), join(script))
        });
        let report = Report { incidents: stage.incidents.into_inner(), ..report? };
        self.age += Duration::from_secs(trial.warm_up_s + report.seconds as u64);
        Ok((report, outcome?))
    }

    /// Undoes what a trial did to the system, so that another can follow.
    pub fn recover(&self, crash: Option<&mut (dyn Crash + '_)>) -> Result<()> {
        crash.map(Crash::repair).transpose()?;
        self.settle()?;
        if self.part.is_first() {
            self.target.remove_view(&self.migration)?;
        }
        Ok(())
    }

    /// Looks for the highest rate that is held, from `trial.rate` on, in so many `trials`.
    pub fn search(
        &mut self,
        mut trial: Trial,
        trials: usize,
        mut crash: Option<&mut (dyn Crash + '_)>,
        mut reported: impl FnMut(Report),
    ) -> Result<Option<f64>> {
        let mut search = Search::default();
        for _ in 0..trials {
            let crashes = crash.as_mut().map(|crash| &mut **crash as &mut dyn Crash);
            let report = self.run(&trial, Hooks { crash: crashes, ..Hooks::default() })?;
            trial.rate = trial.rate.map(|rate| search.next(rate, report.breaches().is_empty()));
            reported(report);
            self.recover(crash.as_deref_mut())?;
        }
        Ok(search.held)
    }
}

/// Doubles or halves the rate until one is held and one is not, then bisects.
#[derive(Default)]
struct Search {
    held: Option<f64>,
    lost: Option<f64>,
}

impl Search {
    fn next(&mut self, rate: f64, held: bool) -> f64 {
        *(if held { &mut self.held } else { &mut self.lost }) = Some(rate);
        let next = match (self.held, self.lost) {
            (Some(held), Some(lost)) => (held * lost).sqrt(),
            (Some(held), None) => held * 2.0,
            (None, _) => rate / 2.0,
        };
        next.ceil()
    }
}

impl<'a> Stage<'a> {
    fn new(
        load: &'a Load,
        trial: &'a Trial,
        interrupt: Option<&'a AtomicBool>,
    ) -> Result<Stage<'a>> {
        let Clients { threads, readers, writers, depth, .. } = trial.clients;
        ensure!(trial.seconds > 0 && trial.rate.is_none_or(|rate| rate >= 1.0), "nothing to do");
        ensure!(threads.min(depth) > 0, "the threads and the depth must be at least 1");
        ensure!(load.mix.reads_per_write > 0.0, "the ratio of reads to writes must be positive");
        let caches = load.target.cache.as_ref().map_or(0, |cache| cache.servers.len());
        ensure!(readers >= threads * caches, "each thread needs a reader for each cache");
        ensure!(readers.min(writers) >= threads, "each thread needs a reader and a writer");
        // A view keeps its place even if it is not read, since a cache knows it by that.
        let views: Vec<_> = load.views.iter().chain([&load.migration]).collect();
        let running_sum = |sum: &mut u32, view: &&View| {
            *sum += if trial.reads(view) && load.is_read(view) { view.weight } else { 0 };
            Some(*sum)
        };
        if load.mix.route == Some(Route::Front) {
            let is_enough = load.target.sql.len() >= 2 * threads;
            ensure!(is_enough, "with --route front, each thread needs two servers of its own");
        }
        let atlas = load.mix.route.map(|_| Atlas::survey(&load.target)).transpose()?;
        let start = Instant::now() + LEAD_TIME;
        let measured_from = start + Duration::from_secs(trial.warm_up_s);
        Ok(Stage {
            load,
            trial,
            weights: views.iter().scan(0, running_sum).collect(),
            views: views.into_iter().chain([&load.cold]).collect(),
            has_scene: false,
            surge: Mutex::default(),
            swept: AtomicU64::new(0),
            migrated: AtomicBool::new(false),
            start,
            measured_from,
            seconds: AtomicUsize::new(trial.seconds),
            afflicted: AtomicUsize::new(NOBODY),
            atlas,
            interrupt,
            incidents: Mutex::default(),
        })
    }

    fn seconds(&self) -> usize {
        self.seconds.load(Ordering::Relaxed)
    }

    /// Makes the present second the last.
    pub(crate) fn end_now(&self) {
        let seconds = self.measured_from.elapsed().as_secs() as usize + 1;
        self.seconds.fetch_min(seconds, Ordering::Relaxed);
    }

    pub(crate) fn end(&self) -> Instant {
        self.measured_from + Duration::from_secs(self.seconds() as u64)
    }

    pub(crate) fn is_afflicted(&self, server: usize) -> bool {
        self.afflicted.load(Ordering::Relaxed) == server
    }

    pub(crate) fn is_interrupted(&self) -> bool {
        self.interrupt.is_some_and(|flag| flag.load(Ordering::Relaxed))
    }

    fn run(
        &self,
        crash: Option<&mut (dyn Crash + '_)>,
        mut watch: Option<&mut (dyn FnMut(Progress) + '_)>,
    ) -> Result<Report> {
        let (load, trial) = (self.load, self.trial);
        let records: Vec<Mutex<Record>> =
            (0..trial.clients.threads).map(|_| <_>::default()).collect();
        let sum = || {
            let mut sum = Record::default();
            records.iter().for_each(|record| sum += &*record.lock());
            sum
        };
        thread::scope(|scope| {
            let drive = |(thread, record)| {
                scope.spawn(move || Driver::new(self, thread).run(record).map(|()| cpu_seconds()))
            };
            let drivers: Vec<_> = records.iter().enumerate().map(drive).collect();
            if let Some(atlas) = &self.atlas {
                scope.spawn(|| atlas.keep_fresh(self));
            }
            let migrates = trial.migrate && load.part.is_first();
            let migration = migrates.then(|| scope.spawn(|| self.migrate()));
            let crash = crash.map(|crash| scope.spawn(|| self.crash(crash)));
            let audits = load.site.is_large() && load.target.system == System::Weir;
            let audit = audits.then(|| scope.spawn(|| self.audit()));
            let count = |&address| scope.spawn(move || self.count_misses(address));
            let counters: Vec<_> = load.target.http.iter().map(count).collect();
            for seconds in 0..=trial.seconds {
                if let Some(watch) = &mut watch
                    && self.sleep_until(Duration::from_secs(seconds as u64))
                {
                    let incidents = self.incidents.lock().clone();
                    watch(Progress { seconds, record: &sum, incidents: &incidents });
                }
            }
            let scraped = !counters.is_empty();
            let cpu_s = drivers.into_iter().map(join).sum::<Result<f64>>()?;
            if self.is_interrupted() {
                self.end_now();
            }
            let mut record = sum();
            record += &audit.map(join).unwrap_or_default();
            Ok(Report {
                system: load.target.label.clone(),
                accounts: load.site.accounts,
                views: load.views_read().filter(|view| trial.reads(view)).count(),
                unread: load.unread.clone(),
                parts: vec![load.part.index],
                of_parts: load.part.count,
                rate: trial.rate,
                seconds: self.seconds(),
                read_connections: trial.clients.readers,
                load_cores: cpu_s / (self.end() - self.start).as_secs_f64(),
                misses: counters.into_iter().map(join).sum::<Option<_>>().filter(|_| scraped),
                migration: migration.and_then(join),
                crash: crash.and_then(join),
                incidents: Vec::new(),
                record,
            })
        })
    }

    /// Sleeps until `time` into the measurement. False if the trial was interrupted.
    pub(crate) fn sleep_until(&self, time: Duration) -> bool {
        while let Some(left) = (self.measured_from + time).checked_duration_since(Instant::now())
            && !self.is_interrupted()
        {
            thread::sleep(left.min(Duration::from_millis(100)));
        }
        !self.is_interrupted()
    }

    fn migrate(&self) -> Option<Incident> {
        self.sleep_until(MIGRATION_AT).then(|| {
            let view = &self.load.migration;
            self.incident(format!("adding the view {}", view.name), || {
                self.load.target.create_view(view)?;
                self.migrated.store(true, Ordering::Relaxed);
                Ok(())
            })
        })
    }

    fn crash(&self, crash: &mut (dyn Crash + '_)) -> Option<Incident> {
        let third = self.trial.seconds / 3;
        let second = if third < WINDOW_S { third } else { third - third % WINDOW_S };
        self.sleep_until(Duration::from_secs(second as u64)).then(|| {
            let victim = crash.choose();
            self.incident(format!("killing {victim}"), || crash.kill())
        })
    }

    pub(crate) fn incident(&self, what: String, act: impl FnOnce() -> Result<()>) -> Incident {
        let now_s = || self.measured_from.elapsed().as_secs_f64();
        let from_s = now_s();
        let until_s = act().map(|()| now_s()).map_err(|error| format!("{error:#}"));
        let incident = Incident { what, from_s, until_s };
        self.incidents.lock().push(incident.clone());
        incident
    }

    /// One worker's misses, read every second because it may be the one that is killed.
    fn count_misses(&self, worker: SocketAddr) -> Option<u64> {
        let read = |second: usize| {
            (second <= self.seconds()).then_some(())?;
            self.sleep_until(Duration::from_secs(second as u64)).then_some(())?;
            Metrics::scrape([worker]).ok()?.get("weir_view_misses_total").ok()
        };
        let samples: Vec<_> = (0..).map_while(read).collect();
        Some((samples.last()? - samples.first()?) as u64)
    }
}

pub(crate) fn join<T>(thread: thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// The processor time that this thread has used.
fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_closes_in_from_either_side() {
        for start in [1_000.0, 50_000.0] {
            let mut search = Search::default();
            (0..8).fold(start, |rate, _| search.next(rate, rate <= 7_000.0));
            assert!((6_500.0..=7_000.0).contains(&search.held.unwrap()), "from {start}");
        }
    }
}
