//! The checked load, on a thread of its own so that injecting a fault never holds it up.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use weir_checker::{Config, Connect, Counts, Report, Workload};
use weir_harness::LoadWatch;

/// The SQL addresses of the cluster's members, which may change during the run.
#[derive(Clone)]
pub struct Workers(
    pub Arc<Mutex<BTreeMap<usize, SocketAddr>>>,
    /// While there is no fault, what would show that the machine cannot keep up.
    pub Arc<Mutex<Option<LoadWatch>>>,
);

impl Workers {
    pub fn new(addresses: impl IntoIterator<Item = SocketAddr>) -> Workers {
        Workers(Arc::new(Mutex::new(addresses.into_iter().enumerate().collect())), Arc::default())
    }
}

impl Connect for Workers {
    type Stream = TcpStream;

    fn workers(&self) -> Vec<usize> {
        self.0.lock().keys().copied().collect()
    }

    async fn connect(&self, worker: usize) -> io::Result<TcpStream> {
        let address = self.0.lock().get(&worker).copied().ok_or(io::ErrorKind::NotFound)?;
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        Ok(stream)
    }

    fn calm(&self) -> Option<Range<tokio::time::Instant>> {
        let Range { start, end } = self.1.lock().as_ref()?.calm()?;
        Some(start.into()..end.into())
    }
}

#[derive(Default)]
struct Shared {
    stop: AtomicBool,
    report: Mutex<Report>,
}

pub struct Clients {
    shared: Arc<Shared>,
    started: Instant,
    thread: JoinHandle<Result<Report>>,
}

impl Clients {
    /// Returns once the schema exists.
    pub fn start(workers: Workers, config: Config) -> Result<Clients> {
        let (shared, started) = (Arc::new(Shared::default()), Instant::now());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (set_up, is_set_up) = mpsc::channel();
        let inside = shared.clone();
        let play = async move || {
            let workload = Workload::new(workers, config);
            workload.set_up().await?;
            set_up.send(())?;
            let stop = || {
                *inside.report.lock() = workload.report();
                inside.stop.load(Ordering::Relaxed)
            };
            workload.run(stop).await;
            Ok(workload.settle().await)
        };
        let thread = std::thread::spawn(move || runtime.block_on(play()));
        // If setting up fails, the thread ends, and `finish` tells why.
        let _ = is_set_up.recv();
        Ok(Clients { shared, started, thread })
    }

    /// False once a promise has been broken.
    pub fn is_running(&self) -> bool {
        !self.thread.is_finished()
    }

    /// The time on the clock by which violations are reported.
    pub fn elapsed(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn counts(&self) -> Counts {
        self.shared.report.lock().counts
    }

    pub fn first_refusal(&self) -> Option<String> {
        self.shared.report.lock().first_refusal.clone()
    }

    /// How many statements have had no reply since before the cluster was calm.
    pub fn unanswered(&self) -> usize {
        self.shared.report.lock().unanswered
    }

    pub fn progress(&self) -> String {
        let Counts { reads, writes, transactions, unknown, refusals, .. } = self.counts();
        let (seconds, writes) = (self.elapsed().as_secs_f64(), writes + transactions);
        format!(
            "{seconds:7.1} s {reads:8} reads {writes:7} writes {unknown:5} unknown {refusals:6} refused"
        )
    }

    /// Stops the load, checks that the cluster has converged, and gives the verdict.
    pub fn finish(self, min_rounds: u64) -> Result<()> {
        self.shared.stop.store(true, Ordering::Relaxed);
        let report = self.thread.join().map_err(|_| anyhow!("the workload panicked"))??;
        for violation in report.violations.iter().skip(1) {
            eprintln!("Also {violation}");
        }
        println!("{:?}", report.counts);
        report.verdict(min_rounds)?;
        println!("no violation");
        Ok(())
    }
}
