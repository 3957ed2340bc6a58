//! Measures how idle a worker's machine is, for its [budget for bulk work](weir_net::Bulk).
//!
//! It goes by the kernel's counts for the cores that the process may use, so it sees other nodes, a network's tunnel, and
//! what a virtual machine's host takes. A core that waits for the disk is not idle, since bulk work needs the disk too.

use std::time::{Duration, Instant};

use weir_net::{Host, Load};

use crate::container::{self, Quota};

/// Counts that only rise.
struct Sample {
    at: Instant,
    /// How long the threads that run tasks have had work.
    serving: Duration,
    cores: Option<Ticks>,
    quotas: Vec<Quota>,
}

/// The time of some cores, in the kernel's unit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    idle: u64,
    all: u64,
}

impl Ticks {
    /// From the text of `/proc/stat`, for the cores that are `allowed`.
    fn parse(stat: &str, allowed: impl Fn(usize) -> bool) -> Ticks {
        let of_core = |line: &str| {
            let (core, counts) = line.strip_prefix("cpu")?.split_once(' ')?;
            core.parse().ok().filter(|&core| allowed(core))?;
            // The two after these are for guests, whose time is in the first two as well.
            let counts = Vec::from_iter(counts.split(' ').take(8).flat_map(str::parse::<u64>));
            Some(Ticks { idle: *counts.get(3)?, all: counts.iter().sum() })
        };
        let add = |a: Ticks, b: Ticks| Ticks { idle: a.idle + b.idle, all: a.all + b.all };
        stat.lines().filter_map(of_core).fold(Ticks::default(), add)
    }

    #[cfg(target_os = "linux")]
    fn read() -> Option<Ticks> {
        let (stat, allowed) =
            (std::fs::read_to_string("/proc/stat").ok()?, crate::cores::allowed()?);
        let is_allowed = |core| core < rustix::thread::CpuSet::MAX_CPU && allowed.is_set(core);
        Some(Ticks::parse(&stat, is_allowed))
    }

    #[cfg(not(target_os = "linux"))]
    fn read() -> Option<Ticks> {
        None
    }

    /// Some sandboxes count nothing, and a change of the allowed cores may take the counts back.
    fn idle_since(self, before: Ticks) -> Option<f32> {
        let all = self.all.checked_sub(before.all).filter(|&all| all > 0)?;
        Some(self.idle.checked_sub(before.idle)? as f32 / all as f32)
    }
}

impl Sample {
    async fn take(host: &Host) -> Sample {
        let (cores, quotas) = host.blocking(|| (Ticks::read(), container::quotas())).await;
        Sample { at: Instant::now(), serving: host.busy_time(), cores, quotas }
    }

    fn load_since(&self, before: &Sample) -> Load {
        let elapsed = self.at - before.at;
        let serving = self.serving.saturating_sub(before.serving).div_duration_f32(elapsed);
        let of_cores = self.cores.zip(before.cores).and_then(|(now, then)| now.idle_since(then));
        let of_quotas = self.quotas.iter().zip(&before.quotas).map(|(now, then)| {
            1.0 - now.used.saturating_sub(then.used).div_duration_f32(elapsed) / now.cores
        });
        Load { idle: of_quotas.fold(of_cores.unwrap_or(1.0 - serving), f32::min), serving }
    }
}

/// Starts to measure, for the life of a worker, and gives bulk work the threads with which to use idle time.
pub fn start(host: &Host) {
    #[cfg(target_os = "linux")]
    if crate::cores::allows_idle_threads() {
        host.bulk().use_idle_threads(crate::cores::start_idle_thread);
    }
    tokio::spawn(watch(host.clone()));
}

async fn watch(host: Host) {
    let mut before = Sample::take(&host).await;
    loop {
        // With no clients it sets no limit, and an idle node should seldom wake.
        let intervals = if host.bulk().has_clients() { 1 } else { 5 };
        tokio::time::sleep(Load::INTERVAL * intervals).await;
        let sample = Sample::take(&host).await;
        host.bulk().observe(sample.load_since(&before));
        before = sample;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_allowed_cores_count_and_what_the_host_or_the_disk_takes_is_not_idle() {
        let stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 0 0 0 100 0 0 0 0 0 0\n\
                    cpu1 30 0 10 20 5 0 5 30 7 0\ncpu2 60 0 0 40 0 0 0 0 0 0\nintr 5 5\n";
        assert_eq!(Ticks::parse(stat, |core| core > 0), Ticks { idle: 60, all: 200 });
    }

    #[test]
    fn a_quota_counts_if_less_is_left_of_it_and_the_threads_do_if_nothing_else_is_known() {
        let start = Instant::now();
        let sample = |seconds: u32, has_counts: bool, quota: Option<f32>| {
            let time = Duration::from_secs(seconds.into());
            let counted = u64::from(if has_counts { seconds } else { 0 });
            Sample {
                at: start + time,
                serving: time / 4,
                cores: Some(Ticks { idle: 50 * counted, all: 100 * counted }),
                quotas: Vec::from_iter(quota.map(|cores| Quota { cores, used: time * 3 })),
            }
        };
        let idle = [(true, None), (true, Some(12.0)), (true, Some(4.0)), (false, None)].map(
            |(counts, quota)| sample(2, counts, quota).load_since(&sample(1, counts, quota)).idle,
        );
        assert_eq!(idle, [0.5, 0.5, 0.25, 0.75]);
    }
}
