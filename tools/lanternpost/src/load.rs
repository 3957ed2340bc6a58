//! A load, and all that it knows about the site that it is changing.
//!
//! That knowledge starts from the initial data, so a load needs a site that no other has written to.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use postgres::error::SqlState;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use weir_harness::text_rows;

use crate::check::Checker;
use crate::ledger::{Ledger, MAX_STALENESS};
use crate::part::Part;
use crate::site::{HOT_ID, Site};
use crate::target::{Target, sqlstate};
use crate::views::View;
use crate::writes::Writes;

/// One part's load on one target, over any number of trials.
pub struct Load {
    pub(crate) site: Site,
    pub(crate) part: Part,
    pub(crate) target: Target,
    pub(crate) views: Vec<View>,
    pub(crate) migration: View,
    pub(crate) ledger: Ledger,
    pub(crate) writes: Mutex<Writes>,
    /// How long its trials have run, which says where the hot set is.
    pub(crate) age: Duration,
}

impl Load {
    /// Prepares a load on a site that [`Target::create_site`] has made, and marks the site as used.
    pub fn new(site: Site, part: Part, target: Target) -> Result<Load> {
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
        let claim = format!("INSERT INTO loads VALUES ({})", part.index);
        client.batch_execute(&claim).context("a site serves one run: load a new one")?;
        Ok(Load {
            site,
            part,
            target,
            views: View::initial(),
            migration: View::migration(),
            ledger: Ledger::new(site, part),
            writes: Mutex::new(Writes::new(site, part)),
            age: Duration::ZERO,
        })
    }

    /// Sends again the writes that were given up, so that every write so far is acknowledged.
    pub fn settle(&self) -> Result<()> {
        let mut writes = self.writes.lock();
        let in_doubt = std::mem::take(&mut writes.in_doubt);
        let statements: Vec<_> = in_doubt.iter().map(|event| event.sql(&self.site)).collect();
        self.target.execute_all(&statements)?;
        for event in in_doubt {
            self.ledger.acknowledged(event, Instant::now());
            writes.acknowledged(event);
        }
        Ok(())
    }

    /// Makes every write so far on another copy of the site, which should then be equal to this one.
    pub fn replay(&self, copy: &Target) -> Result<()> {
        self.settle()?;
        let history = &self.writes.lock().history;
        copy.execute_all(&history.iter().map(|event| event.sql(&self.site)).collect::<Vec<_>>())
    }

    /// Compares each view with its query, computed afresh, and with the ledger, at up to `keys` of
    /// the keys in use. Nobody may be writing. Gives the number of answers compared.
    pub fn verify(&self, keys: usize) -> Result<usize> {
        self.settle()?;
        std::thread::sleep(MAX_STALENESS);
        let (site, ledger) = (&self.site, &self.ledger);
        let (mut rng, mut compared) = (SmallRng::seed_from_u64(site.seed), 0);
        for view in &self.views {
            let mut client = self.target.connect()?;
            let mut sample = vec![HOT_ID];
            if let Some(domain) = view.key {
                sample.extend((1..keys).map(|_| domain.draw(site, self.age, &mut rng)));
            }
            for key in sample {
                let (sent, read) = (Instant::now(), view.read_of(key));
                let rows = text_rows(&mut client, &read)?;
                let cells = rows.iter().flatten().map(|cell| cell.as_deref().map(str::as_bytes));
                let checker = Checker { site, ledger, key, sent };
                checker.check(&view.rules, &cells.collect::<Vec<_>>()).context(read.clone())?;
                let expected = match text_rows(&mut client, &view.recomputation_of(key)) {
                    Err(error) if sqlstate(&error) == Some(&SqlState::OUT_OF_MEMORY) => {
                        eprintln!("not compared, as too large to compute afresh: {read}");
                        continue;
                    }
                    expected => expected?,
                };
                ensure!(rows == expected, "{read} gave {rows:?}, but its query gives {expected:?}");
                compared += 1;
            }
        }
        Ok(compared)
    }
}
