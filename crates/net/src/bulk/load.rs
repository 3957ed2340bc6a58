//! How much bulk work may take, by how busy the machine and the worker are.

use std::time::Duration;

/// The part of the machine that stays idle, for the bursts of clients' work.
const RESERVE: f32 = 0.1;
/// The share for each part of the machine that is idle beyond that. Bulk work uses up the idle time that it is given for,
/// so it settles at about three quarters of what clients leave beyond the reserve, however many workers share the machine.
const GAIN: f32 = 3.0;
/// The weight of the latest interval. With more than `2 / (1 + GAIN)` the share would swing.
const WEIGHT: f32 = 0.2;
/// A worker whose threads have work for less of the time than this has time to spare.
const LIGHT_LOAD: f32 = 0.5;

/// How busy things are. Both are parts of 1.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// The idle time of the cores that the process may use, or the unused part of its quota if that is less. What other
    /// processes, the kernel or a virtual machine's host take is not idle.
    pub idle: f32,
    /// The time for which the threads that run tasks have had work, which includes their waits for a core.
    pub serving: f32,
}

impl Load {
    /// How often it is to be measured.
    pub const INTERVAL: Duration = Duration::from_millis(100);

    pub(super) const NONE: Load = Load { idle: 1.0, serving: 0.0 };

    pub(super) fn follow(&mut self, latest: Load) {
        self.idle += (latest.idle.clamp(0.0, 1.0) - self.idle) * WEIGHT;
        self.serving += (latest.serving.clamp(0.0, 1.0) - self.serving) * WEIGHT;
    }

    pub(super) fn has_idle_time(self) -> bool {
        self.idle > RESERVE
    }

    /// The part of the worker's threads for bulk work. It is over 1 on a machine with cores to spare.
    ///
    /// A machine may be busy with other programs while this worker's clients hardly wait. Bulk work then competes with
    /// those programs, and stops doing so as the worker's own threads fill up.
    pub(super) fn share(self) -> f32 {
        (GAIN * (self.idle - RESERVE)).max(1.0 - self.serving / LIGHT_LOAD).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percent of a machine that the bulk work of its `workers` settles at, if clients take `used` of it.
    fn settled_percent(workers: usize, used: f32) -> u32 {
        let (mut loads, mut taken) = (vec![Load::NONE; workers], 0.0);
        for interval in 0..600 {
            let before = taken;
            taken = loads.iter().map(|it| it.share() / workers as f32).sum::<f32>().min(1.0);
            assert!(interval < 40 || (taken - before).abs() < 0.01, "it swings");
            loads
                .iter_mut()
                .for_each(|it| it.follow(Load { idle: 1.0 - used - taken, serving: used }));
        }
        (taken * 100.0).round() as u32
    }

    #[test]
    fn bulk_work_takes_most_of_what_clients_leave_and_none_of_a_lasting_overload() {
        for workers in [1, 16] {
            let percents = [0.0, 0.5, 0.7, 0.9, 1.0].map(|used| settled_percent(workers, used));
            assert_eq!(percents, [100, 30, 15, 0, 0]);
        }
    }

    #[test]
    fn other_programs_do_not_starve_a_worker_whose_clients_hardly_wait() {
        assert_eq!(
            [0.0, 0.25, 0.5].map(|serving| Load { idle: 0.0, serving }.share()),
            [1.0, 0.5, 0.0]
        );
    }
}
