//! A long trial's programme: a view over the votes is backfilled and opened cold, and nodes fail.
//!
//! Every part of a split load is given the same programme. They share nothing but the time at which
//! they start: the first makes the view, and the others see it appear.

use std::str::FromStr;
use std::sync::atomic::AtomicBool;
use std::thread;

use anyhow::{Context, Error, Result, ensure};
use weir_harness::text_rows;

use crate::crash::shell;
use crate::load::Load;
use crate::report::Report;
use crate::scene::{Scene, Surge};
use crate::trial::Trial;
use crate::views::View;

/// Both columns of the votes lead an index already, so no view of them would need a backfill by
/// itself. This asks for one of the same size, which crosses shards as a view's own would.
const NEW_INDEX: &str =
    "CREATE INDEX IF NOT EXISTS cold_votes_rows ON votes (story_id, account_id)";
const DROP_INDEX: &str = "DROP INDEX IF EXISTS cold_votes_rows";
const POLL_S: f64 = 0.5;

/// What happens in a trial, and when. Times are measured seconds.
#[derive(Clone, Debug, clap::Args)]
pub struct Programme {
    /// Backfills a new index of the votes from this second on, and then adds the cold view.
    #[arg(long, value_name = "SECOND")]
    backfill_at: Option<f64>,
    /// Opens the cold view at this second, or as soon after it as the view exists. With no backfill, it adds the view then.
    #[arg(long, value_name = "SECOND")]
    storm_at: Option<f64>,
    /// The storm's reads per second, over all parts. Nearly all are of keys never read before.
    #[arg(long, default_value_t = 100_000.0)]
    storm_rate: f64,
    /// How long the storm lasts.
    #[arg(long, default_value_t = 30.0)]
    storm_seconds: f64,
    /// From this second on, offers more of the usual reads for --overload-seconds. None of those is queued or sent again.
    #[arg(long, value_name = "SECOND")]
    overload_at: Option<f64>,
    /// Their number in a second, over all parts.
    #[arg(long, default_value_t = 100_000.0)]
    overload_rate: f64,
    /// How long the overload lasts.
    #[arg(long, default_value_t = 10.0)]
    overload_seconds: f64,
    /// Something that happens, as SECOND:WHAT. With :COMMAND after that, the first part runs the
    /// command; without, it is done from outside and only begins a phase of the report.
    #[arg(long = "event", value_name = "SECOND:WHAT[:COMMAND]")]
    events: Vec<Cue>,
}

#[derive(Clone, Debug)]
struct Cue {
    at_s: f64,
    what: String,
    command: Option<String>,
}

impl FromStr for Cue {
    type Err = Error;

    fn from_str(text: &str) -> Result<Cue> {
        let mut fields = text.splitn(3, ':');
        let at_s = fields.next().unwrap_or_default().parse::<u32>()?.into();
        let what = fields.next().context("an event is SECOND:WHAT[:COMMAND]")?.to_owned();
        Ok(Cue { at_s, what, command: fields.next().map(str::to_owned) })
    }
}

impl Programme {
    /// Whether nothing is to happen.
    pub fn is_empty(&self) -> bool {
        self.view_at().is_none() && self.overload_at.is_none() && self.events.is_empty()
    }

    fn view_at(&self) -> Option<f64> {
        self.backfill_at.or(self.storm_at)
    }

    /// Removes the view and the index that it will make, if an earlier run has left them.
    pub fn prepare(&self, load: &Load) -> Result<()> {
        if load.part.is_first() && self.view_at().is_some() {
            load.target.remove_view(&View::cold())?;
            load.target.execute_all(&[DROP_INDEX.to_owned()])?;
        }
        Ok(())
    }

    /// Runs the whole of `trial`. A step that fails is in the report, and the others go on.
    pub fn play(&self, load: &mut Load, trial: &Trial, interrupt: &AtomicBool) -> Result<Report> {
        let leads = load.part.is_first();
        let (report, ()) = load.play_until(Some(interrupt), trial, |scene| {
            thread::scope(|scope| {
                scope.spawn(|| self.open_view(scene, leads));
                scope.spawn(|| self.overload(scene, leads));
                for cue in self.events.iter().filter(|_| leads) {
                    let act = || cue.command.as_deref().map_or(Ok(()), shell);
                    scope.spawn(move || {
                        scene.wait_until(cue.at_s).then(|| scene.act(&cue.what, act))
                    });
                }
            });
            scene.wait_until(scene.end_s());
            Ok(())
        })?;
        Ok(report)
    }

    fn open_view(&self, scene: &Scene, leads: bool) -> Option<()> {
        let view = View::cold();
        scene.wait_until(self.view_at()?).then_some(())?;
        if leads {
            let index = self.backfill_at.map(|_| NEW_INDEX.to_owned());
            let add = || {
                scene.target().execute_all(index.as_slice())?;
                scene.target().create_view(&view)
            };
            scene.act(if index.is_some() { "backfill" } else { "new view" }, add).ok()?;
        }
        scene.wait_until(self.storm_at?).then_some(())?;
        // No story has the key 0, so asking for it warms nothing.
        let read = || text_rows(&mut scene.target().connect()?, &view.read_of(0));
        while read().is_err() {
            scene.wait_until(scene.now_s() + POLL_S).then_some(())?;
        }
        let storm = Surge { rate: self.storm_rate, cold: true };
        surge(scene, leads.then_some("storm"), storm, self.storm_seconds)
    }

    fn overload(&self, scene: &Scene, leads: bool) -> Option<()> {
        scene.wait_until(self.overload_at?).then_some(())?;
        let overload = Surge { rate: self.overload_rate, cold: false };
        surge(scene, leads.then_some("overload"), overload, self.overload_seconds)
    }
}

/// Offers a surge for some seconds, and notes it in the report if it has a `name`.
fn surge(scene: &Scene, name: Option<&str>, surge: Surge, seconds: f64) -> Option<()> {
    let offer = || {
        let seconds = seconds.min(scene.end_s() - scene.now_s());
        ensure!(seconds > 0.0, "the trial was over");
        scene.surge(surge, seconds);
        Ok(())
    };
    match name {
        Some(name) => scene.act(name, offer).ok().map(drop),
        None => offer().ok(),
    }
}
