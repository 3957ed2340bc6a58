//! The crash of the busiest worker, in a cluster on this machine or anywhere else.

use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use weir_harness::Cluster;

/// The time over which the workers are compared, to find the busiest.
const COMPARISON: Duration = Duration::from_millis(500);

/// A way to kill a worker, and to bring it back.
pub trait Crash: Send {
    /// Picks the worker, and names it.
    fn choose(&mut self) -> String;
    /// Kills it without warning.
    fn kill(&mut self) -> Result<()>;
    /// Starts it again, and returns once the cluster is healthy.
    fn repair(&mut self) -> Result<()>;
}

/// Kills the worker of a local cluster that is using the most processor time.
pub struct Busiest<'a> {
    cluster: &'a mut Cluster,
    victim: usize,
}

impl Busiest<'_> {
    /// A crash that has not happened yet.
    pub fn of(cluster: &mut Cluster) -> Busiest<'_> {
        Busiest { cluster, victim: 0 }
    }
}

/// The index of the worker that uses the most processor time in the next half second.
pub fn busiest_worker(cluster: &Cluster) -> usize {
    let workers = &cluster.workers;
    let ticks = || workers.iter().map(|worker| worker.cpu_ticks().unwrap_or(0)).collect();
    let before: Vec<_> = ticks();
    std::thread::sleep(COMPARISON);
    let after: Vec<_> = ticks();
    let used = |&worker: &usize| after[worker].saturating_sub(before[worker]);
    (0..workers.len()).max_by_key(used).expect("a cluster has a worker")
}

impl Crash for Busiest<'_> {
    fn choose(&mut self) -> String {
        self.victim = busiest_worker(self.cluster);
        format!("{}, the busiest", self.cluster.workers[self.victim].name())
    }

    fn kill(&mut self) -> Result<()> {
        self.cluster.workers[self.victim].kill()
    }

    fn repair(&mut self) -> Result<()> {
        self.cluster.check_alive()?;
        let victim = &mut self.cluster.workers[self.victim];
        if victim.pid().is_none() {
            victim.start()?;
        }
        self.cluster.wait_healthy()
    }
}

/// Leaves both the choice and the killing to shell commands.
pub struct Scripted {
    /// Kills the busiest worker.
    pub kill: String,
    /// Starts it again, and returns once the cluster is healthy.
    pub repair: String,
}

impl Crash for Scripted {
    fn choose(&mut self) -> String {
        format!("a worker with `{}`", self.kill)
    }

    fn kill(&mut self) -> Result<()> {
        shell(&self.kill)
    }

    fn repair(&mut self) -> Result<()> {
        shell(&self.repair)
    }
}

pub(crate) fn shell(command: &str) -> Result<()> {
    let status = Command::new("sh").args(["-c", command]).status()?;
    ensure!(status.success(), "`{command}` ended with {status}");
    Ok(())
}
