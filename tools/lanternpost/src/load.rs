//! A load, and all that it knows about the site that it is changing.
//!
//! That knowledge starts from the initial data, so a load needs a site that no other has written to, or else the
//! file in which the last one has [saved](Load::save) what it knew.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use weir_harness::text_rows;

use crate::edits::PastEdits;
use crate::initial::InitialTallies;
use crate::ledger::{Ledger, MAX_STALENESS};
use crate::part::Part;
use crate::route::Route;
use crate::site::Site;
use crate::target::Target;
use crate::trial::join;
use crate::views::View;
use crate::writes::{PastWrites, Writes};

/// The connections that send the writes in doubt again. An overload leaves thousands.
const SETTLERS: usize = 32;

/// What a load asks for.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Mix {
    /// The ratio of reads to writes.
    #[arg(long, default_value_t = Mix::default().reads_per_write)]
    pub reads_per_write: f64,
    /// Sends each read to the home of its key, rather than to any worker.
    #[arg(long, value_enum, num_args = 0..=1, default_missing_value = "client")]
    pub route: Option<Route>,
    /// Sets `weir.consistency` to `bounded`, so that no read waits to be as new as the one before it.
    /// This asks less of Weir than the default: say so beside any figure.
    #[arg(long)]
    pub bounded: bool,
    /// Reads only the first view, at this many keys, so that every read is a hit.
    #[arg(skip)]
    pub held_keys: Option<u64>,
    /// Makes every write a vote on the hot story, for as long as some account has yet to vote on it.
    #[arg(skip)]
    pub hot_votes: bool,
}

impl Mix {
    /// A ratio at which no write ever falls due.
    pub const NO_WRITES: f64 = 1e12;
}

impl Default for Mix {
    fn default() -> Mix {
        Mix {
            reads_per_write: 40.0,
            route: None,
            bounded: false,
            held_keys: None,
            hot_votes: false,
        }
    }
}

/// One part's load on one target, over any number of trials.
pub struct Load {
    /// What its next trials ask for.
    pub mix: Mix,
    /// The views that its trials leave unread. No rate counts as held while there are any.
    pub(crate) unread: Vec<String>,
    pub(crate) site: Site,
    pub(crate) part: Part,
    pub(crate) target: Target,
    pub(crate) views: Vec<View>,
    pub(crate) migration: View,
    pub(crate) cold: View,
    pub(crate) ledger: Ledger,
    pub(crate) writes: Mutex<Writes>,
    /// How long its trials have run, which says where the hot set is.
    pub(crate) age: Duration,
    /// Its row in the site's table of loads. A part's next load takes the one that is as many further as there are parts.
    claim: u64,
}

/// What a load leaves to the next: its claim, its age, and its writes.
type Saved = (u64, Duration, PastWrites, PastEdits);

impl Load {
    /// Prepares a load on a site that [`Target::create_site`] has made, and marks the site as used.
    pub fn new(site: Site, part: Part, target: Target) -> Result<Load> {
        Load::claiming(site, part, target, part.index, InitialTallies::of(&site))
    }

    /// Goes on from the load that was [saved](Self::save) in `file`, which must have been this part's last on the site.
    /// With no such file it is the first.
    pub fn resume(site: Site, part: Part, target: Target, file: &Path) -> Result<Load> {
        let initial = InitialTallies::kept_beside(file, &site)?;
        if !file.exists() {
            return Load::claiming(site, part, target, part.index, initial);
        }
        let (claim, age, past, edits): Saved = postcard::from_bytes(&std::fs::read(file)?)?;
        let Part { index, count } = part;
        let last = format!("SELECT max(part) FROM loads WHERE part % {count} = {index}");
        let is_last = text_rows(&mut target.connect()?, &last)? == [[Some(claim.to_string())]];
        ensure!(is_last, "{} is not from this site's last run: load a new one", file.display());
        let mut load = Load::claiming(site, part, target, claim + count, initial)?;
        let long_ago = Instant::now() - MAX_STALENESS;
        for &event in &past.history {
            load.ledger.sending(event);
            load.ledger.acknowledged(event, long_ago);
        }
        let writes = load.writes.get_mut();
        (load.age, writes.past, writes.edits.past) = (age, past, edits);
        Ok(load)
    }

    /// Settles its writes, and leaves in `file` what another load needs to [go on](Self::resume) from here.
    pub fn save(&self, file: &Path) -> Result<()> {
        self.settle()?;
        let writes = self.writes.lock();
        let saved = (self.claim, self.age, &writes.past, &writes.edits.past);
        Ok(std::fs::write(file, postcard::to_stdvec(&saved)?)?)
    }

    /// Has its trials leave these views unread, to find out what the others cost.
    pub fn leave_unread(&mut self, views: &[String]) -> Result<()> {
        for name in views {
            ensure!(self.views.iter().any(|view| view.name == name), "no view is called {name}");
        }
        self.unread = views.to_vec();
        ensure!(self.views_read().any(View::is_keyed), "some view with a key must be read");
        Ok(())
    }

    pub(crate) fn is_read(&self, view: &View) -> bool {
        !self.unread.iter().any(|name| name == view.name)
    }

    pub(crate) fn views_read(&self) -> impl Iterator<Item = &View> {
        self.views.iter().filter(|view| self.is_read(view))
    }

    fn claiming(
        site: Site,
        part: Part,
        target: Target,
        claim: u64,
        initial: InitialTallies,
    ) -> Result<Load> {
        let mut client = target.connect()?;
        let mut title = String::new();
        site.title(site.stories, &mut title);
        let last = format!("SELECT title FROM stories WHERE id = {}", site.stories);
        let beyond = format!("SELECT id FROM accounts WHERE id = {}", site.accounts + 1);
        ensure!(
            text_rows(&mut client, &last)? == [[Some(title)]]
                && text_rows(&mut client, &beyond)?.is_empty(),
            "the site was loaded with another seed or scale"
        );
        client
            .batch_execute(&format!("INSERT INTO loads VALUES ({claim})"))
            .context("a run has used this site: give its --state, or load a new one")?;
        Ok(Load {
            site,
            part,
            target,
            views: View::of(&site),
            unread: Vec::new(),
            cold: View::cold(),
            mix: Mix::default(),
            migration: View::migration(),
            ledger: Ledger::new(site, part, initial),
            writes: Mutex::new(Writes::new(site, part)),
            age: Duration::ZERO,
            claim,
        })
    }

    /// Speeds up the hard site's slow queries in PostgreSQL, by `sql/tuned.sql`.
    pub fn tune(&self) -> Result<()> {
        ensure!(self.site.is_hard, "only the hard site has been tuned");
        self.target.connect()?.batch_execute(include_str!("../sql/tuned.sql"))?;
        self.target.execute_all(&["VACUUM FULL", "VACUUM ANALYZE", "CHECKPOINT"].map(str::to_owned))
    }

    /// The system under load.
    pub fn target(&self) -> &Target {
        &self.target
    }

    /// Sends again the writes that were given up, so that every write so far is acknowledged.
    pub fn settle(&self) -> Result<()> {
        let mut writes = self.writes.lock();
        let in_doubt = std::mem::take(&mut writes.in_doubt);
        let statements: Vec<_> = in_doubt.iter().map(|event| event.sql(&self.site)).collect();
        std::thread::scope(|scope| {
            let shares = statements.chunks(statements.len().div_ceil(SETTLERS).max(SETTLERS));
            let settlers = shares.map(|share| scope.spawn(|| self.target.execute_all(share)));
            Vec::from_iter(settlers).into_iter().try_for_each(join)
        })?;
        for event in in_doubt {
            self.ledger.acknowledged(event, Instant::now());
            writes.acknowledged(event);
        }
        Ok(())
    }

    /// Makes every write so far on another copy of the site, which should then be equal to this one.
    pub fn replay(&self, copy: &Target) -> Result<()> {
        self.settle()?;
        let history = &self.writes.lock().past.history;
        copy.execute_all(&history.iter().map(|event| event.sql(&self.site)).collect::<Vec<_>>())
    }
}
