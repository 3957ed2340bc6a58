//! One life of one program: a tokio runtime that runs only when it is given time.
//!
//! A process that is given none is paused: its tasks stand still while its clock runs on, and it
//! finds out all at once when it next runs. Dropping a process is a crash.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::{io, time::Duration};

use async_trait::async_trait;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::runtime::{LocalOptions, LocalRuntime};
use tokio::task::JoinHandle;
use tokio::time::Instant;
use weir_net::{Address, Host, Listener, Machine, Socket};

use crate::network::{Millis, Name, Network};

/// The true wall clock starts on 2027-01-01.
const START_MICROS: i64 = 1_798_761_600_000_000;
const MILLISECOND: Duration = Duration::from_millis(1);

thread_local! {
    /// Who runs, and when, for the logs.
    pub static RUNNING: Cell<(Millis, Name)> = const { Cell::new((0, Name::Outside)) };
    /// Whether a task of the node that last ran has panicked.
    pub static PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// What is wrong with a machine, whatever runs on it.
#[derive(Default)]
pub struct Quirks {
    /// How far ahead its wall clock is.
    pub skew_ms: AtomicI64,
    /// How much its monotonic clock gains, in parts per million.
    pub drift_ppm: i64,
    /// For how long its kernel knows that it has been suspended.
    pub suspended_ms: AtomicU64,
    /// The longest that a piece of blocking work takes.
    pub blocking_ms: AtomicU64,
    /// Whether no such work ends at all.
    pub is_hung: AtomicBool,
}

pub struct Process {
    name: Name,
    runtime: LocalRuntime,
    host: Host,
    born: Millis,
    drift_ppm: i64,
    /// Its age by its own clock, when it last ran.
    age: Millis,
}

impl Process {
    pub fn new(name: Name, network: &Network, quirks: &Arc<Quirks>, seed: u64) -> Self {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build_local(LocalOptions::default());
        let runtime = runtime.expect("it needs no I/O");
        let random = Mutex::new(StdRng::seed_from_u64(!seed));
        let started = {
            let _inside = runtime.enter();
            Instant::now()
        };
        let booted =
            Duration::from_micros(network.now() * (1_000_000 + quirks.drift_ppm) as u64 / 1000);
        let machine = Simulated {
            name,
            network: network.clone(),
            quirks: quirks.clone(),
            random,
            started,
            booted,
        };
        let host = Host::seeded(machine, seed);
        Self { name, runtime, host, born: network.now(), drift_ppm: quirks.drift_ppm, age: 0 }
    }

    pub fn host(&self) -> &Host {
        &self.host
    }

    pub fn spawn<T: 'static>(&self, task: impl Future<Output = T> + 'static) -> JoinHandle<T> {
        self.runtime.spawn_local(task)
    }

    /// Calls `look` with this process's clock in force.
    pub fn inspect<T>(&self, look: impl FnOnce() -> T) -> T {
        let _inside = self.runtime.enter();
        look()
    }

    /// Has its timers miss this much time.
    pub fn hold_back(&mut self, duration: Millis) {
        self.born += duration;
    }

    /// Brings its clock to `now`, and runs every task until it has to wait.
    pub fn run(&mut self, now: Millis) {
        let age = (now - self.born) * (1_000_000 + self.drift_ppm) as u64 / 1_000_000;
        let Some(missed) = age.checked_sub(self.age + 1) else { return };
        self.age = age;
        RUNNING.set((now, self.name));
        self.runtime.block_on(async {
            if missed > 0 {
                tokio::time::advance(Duration::from_millis(missed)).await;
            }
            // A paused clock moves on only when no task can run.
            tokio::time::sleep(MILLISECOND).await;
        });
        RUNNING.set((now, Name::Outside));
    }
}

struct Simulated {
    name: Name,
    network: Network,
    quirks: Arc<Quirks>,
    random: Mutex<StdRng>,
    started: Instant,
    /// How long before that the machine was.
    booted: Duration,
}

#[async_trait]
impl Machine for Simulated {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.network.listen(self.name, address)
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Socket>> {
        self.network.connect(self.name, address).await
    }

    fn wall_clock_micros(&self) -> i64 {
        START_MICROS + (self.network.now() as i64 + self.quirks.skew_ms.load(Relaxed)) * 1000
    }

    fn uptime(&self) -> Option<Duration> {
        let suspended = Duration::from_millis(self.quirks.suspended_ms.load(Relaxed));
        Some(self.booted + self.started.elapsed() + suspended)
    }

    fn has_threads(&self) -> bool {
        false
    }

    async fn mimic_thread(&self) {
        while self.quirks.is_hung.load(Relaxed) {
            tokio::time::sleep(10 * MILLISECOND).await;
        }
        let delay_ms = self.random.lock().random_range(0..=self.quirks.blocking_ms.load(Relaxed));
        match delay_ms {
            0 => tokio::task::yield_now().await,
            _ => tokio::time::sleep(Duration::from_millis(delay_ms)).await,
        }
    }
}
