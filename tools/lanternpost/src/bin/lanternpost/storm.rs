//! `storm`: a cold view is offered more and more misses, while a busy cluster writes its keys.
//!
//! Each step has a view made anew, and ends before its keys run out, so nearly every read is a fill.

use anyhow::Result;
use lanternpost::{Group, Load, Span, Surge, Target, Trial, View};

use crate::rig::Rig;

const CALM_S: f64 = 4.0;
const LONGEST_STEP_S: f64 = 5.0;
const MOST_DOUBLINGS: usize = 7;

#[derive(clap::Args)]
pub struct Storm {
    /// Misses per second in the first step. They double until the cluster falls behind.
    #[arg(long, default_value_t = 12_500.0)]
    first_step: f64,
    #[command(flatten)]
    rig: Rig,
}

impl Storm {
    pub fn run(mut self) -> Result<()> {
        let cluster = self.rig.start_weir()?;
        let mut load = self.rig.load(Target::weir(&cluster))?;
        let trial = self.rig.busy_trial(&mut load)?;
        let mut lines = vec![
            self.rig.describe(&trial),
            "offered/s fills/s p50, p99 ms | shed/s p99 ms | unsent/s failed | others' p99 [2x]"
                .into(),
        ];
        let outcome = self.climb(&mut load, &trial, &mut lines);
        let verified = outcome.and_then(|()| self.rig.verify(&load));
        lines.extend(verified.as_ref().inspect_err(|_| cluster.print_logs()).ok().cloned());
        self.rig.conclude(&lines).and(verified.map(drop))
    }

    fn climb(&mut self, load: &mut Load, trial: &Trial, lines: &mut Vec<String>) -> Result<()> {
        let (mut offered, mut peak) = (self.first_step, 1.0);
        for _ in 0..MOST_DOUBLINGS {
            let fills = self.step(load, trial, offered, lines)?;
            peak = fills.max(peak);
            if fills < 0.8 * offered {
                break;
            }
            offered *= 2.0;
        }
        let swamped = self.step(load, trial, 3.0 * peak, lines)?;
        lines.push(format!(
            "peak {peak:.0} fills/s, {:.0} per core [15000]; at 3x, {:.0}% of it [80%]",
            peak / self.rig.core_count() as f64,
            100.0 * swamped / peak,
        ));
        Ok(())
    }

    /// Offers `rate` misses per second, and gives the rate at which they were answered.
    fn step(
        &mut self,
        load: &mut Load,
        trial: &Trial,
        rate: f64,
        lines: &mut Vec<String>,
    ) -> Result<f64> {
        load.target().remove_view(&View::cold())?;
        load.target().create_view(&View::cold())?;
        let seconds = LONGEST_STEP_S.min(self.rig.shape.site()?.stories() as f64 / rate);
        let (record, time) = self.rig.play(load, trial, |scene| {
            scene.wait(CALM_S);
            Ok(scene.surge(Surge { rate, cold: true }, seconds))
        })?;
        load.settle()?;
        let Span { reads, shed, answers, unsent, failed, .. } =
            record.during(CALM_S..time.end + 1.0, Group::Subject);
        // What was queued when the storm ended was answered after it, so that time counts too.
        let last = record.during(time.end - 0.2..time.end + 1.0, Group::Subject);
        let fills = answers as f64 / (seconds + last.reads.p99_ms() / 1000.0);
        lines.push(format!(
            "{rate:>7.0} {fills:>7.0} {:.1}, {:.1} | {:.0} {:.1} | {:.0} {failed} | {}",
            reads.quantile_ms(0.5),
            reads.p99_ms(),
            shed.count() as f64 / seconds,
            shed.p99_ms(),
            unsent as f64 / seconds,
            record.compare_p99(0.0..CALM_S, time),
        ));
        Ok(fills)
    }
}
