//! The first reads of a site that has just been loaded, one view at a time and each read timed alone.
//!
//! They compute the heavy keys, and teach Weir the orders in which the views are read. Their times say which views
//! have misses that grow with the site, which a pipelined trial cannot tell.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use weir_harness::text_rows;

use crate::site::{HOT_ID, Site};
use crate::target::{Target, sqlstate};
use crate::trial::join;
use crate::views::View;

const VIEWS_SHOWN: usize = 30;

/// How a site is warmed.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Warming {
    /// How many keys of each view are read, drawn as a trial draws them. The hot key is read last.
    #[arg(long, default_value_t = 100)]
    pub keys: usize,
    /// How many views are read at once.
    #[arg(long, default_value_t = 8)]
    pub readers: usize,
    /// The seconds after which a read is cancelled, and a view's other keys are skipped.
    #[arg(long, default_value_t = 10)]
    pub patience: u64,
}

/// How long the first reads of each view took. It displays as a table of the costliest.
pub struct FirstReads(Vec<Timed>);

struct Timed {
    view: &'static str,
    /// Of the site's reads.
    share: f64,
    /// Of the drawn keys, shortest first.
    times: Vec<Duration>,
    hot_key: Duration,
    /// The SQLSTATE of each read that failed.
    errors: Vec<String>,
}

impl Timed {
    fn mean(&self) -> Duration {
        self.times.iter().sum::<Duration>() / self.times.len() as u32
    }

    /// What it adds to the site's mean read.
    fn burden(&self) -> Duration {
        self.mean().mul_f64(self.share)
    }
}

impl Warming {
    /// Reads every view of `site`, the most read first. It writes nothing and checks nothing.
    pub fn run(&self, site: &Site, target: &Target) -> Result<FirstReads> {
        let mut views = View::of(site);
        views.sort_by_key(|view| std::cmp::Reverse(view.weight));
        let total_weight: u32 = views.iter().map(|view| view.weight).sum();
        let (queue, timed) = (Mutex::new(views.iter()), Mutex::new(Vec::new()));
        let read = || {
            std::iter::from_fn(|| queue.lock().next()).try_for_each(|view| {
                let share = f64::from(view.weight) / f64::from(total_weight);
                self.time(view, share, site, target).map(|view| timed.lock().push(view))
            })
        };
        std::thread::scope(|scope| {
            let readers = Vec::from_iter((0..self.readers).map(|_| scope.spawn(read)));
            readers.into_iter().try_for_each(join)
        })?;
        Ok(FirstReads(timed.into_inner()))
    }

    fn time(&self, view: &View, share: f64, site: &Site, target: &Target) -> Result<Timed> {
        let (mut client, mut errors) = (target.connect()?, Vec::new());
        client.batch_execute(&format!("SET statement_timeout = '{}s'", self.patience))?;
        let mut read = |key| {
            let began = Instant::now();
            if let Err(error) = text_rows(&mut client, &view.read_of(key)) {
                errors.push(sqlstate(&error).map(|it| it.code().to_owned()).ok_or(error)?);
            }
            anyhow::Ok(began.elapsed())
        };
        let (began, mut times) = (Instant::now(), Vec::new());
        while times.is_empty()
            || times.len() < self.keys && began.elapsed().as_secs() < self.patience
        {
            let key = view.draw_key(site, Duration::ZERO, &mut rand::rng());
            times.push(read(key.unwrap_or(HOT_ID))?);
        }
        times.sort_unstable();
        Ok(Timed { view: view.name, share, times, hot_key: read(HOT_ID)?, errors })
    }
}

impl fmt::Display for FirstReads {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut views = Vec::from_iter(&self.0);
        views.sort_by_key(|timed| std::cmp::Reverse(timed.burden()));
        writeln!(f, "{:<28} reads  median ms      mean   slowest   hot key", "view")?;
        let is_shown = |&(nth, it): &(usize, &&Timed)| nth < VIEWS_SHOWN || !it.errors.is_empty();
        for (_, timed) in views.iter().enumerate().filter(is_shown) {
            let Timed { view, share, times, hot_key, errors } = timed;
            write!(f, "{view:<28}{:5.2}% ", share * 100.0)?;
            for time in [times[times.len() / 2], timed.mean(), times[times.len() - 1], *hot_key] {
                write!(f, "{:10.1}", time.as_secs_f64() * 1e3)?;
            }
            match errors.first() {
                Some(code) => writeln!(f, "  {} failed, first with {code}", errors.len())?,
                None => writeln!(f)?,
            }
        }
        let mean: Duration = views.iter().map(|timed| timed.burden()).sum();
        let failed = views.iter().filter(|timed| !timed.errors.is_empty()).count();
        write!(f, "The mean read took {mean:.1?}. {failed} of {} views had errors", views.len())
    }
}
