//! Compares views with their queries, computed afresh: during a trial, and exactly once it is over.
//!
//! Under load a view and its query cannot be asked at one position. So the view is read between two
//! computations on one connection, which never goes back in time, and is judged only if those two
//! agree. A write and its undoing could still fall between them, so a difference counts only if it
//! shows [`CONFIRMATIONS`] times running, as damage to a held key would.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use postgres::Client;
use postgres::error::SqlState;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use crate::check::Checker;
use crate::ledger::MAX_STALENESS;
use crate::load::Load;
use crate::record::Record;
use crate::site::HOT_ID;
use crate::target::sqlstate;
use crate::trial::{Stage, join};
use crate::views::View;

const CONFIRMATIONS: usize = 5;
const VERIFIERS: usize = 6;
/// On a site with more accounts, a query may scan for hours, and is given up after this long.
const LARGE_ACCOUNTS: u64 = 500_000;
const RECOMPUTATION_LIMIT: &str = "SET statement_timeout = '5s'";
const PAUSE: Duration = Duration::from_millis(100);

impl Stage<'_> {
    /// Audits keys in use of random keyed views, one at a time, until the trial ends.
    pub(crate) fn audit(&self) -> Record {
        let (load, mut record) = (self.load, Record::default());
        let seed = load.age.as_secs() * load.part.count + load.part.index;
        let (mut rng, mut client) = (SmallRng::seed_from_u64(seed), None);
        while Instant::now() < self.end() && !self.is_interrupted() {
            std::thread::sleep(PAUSE * load.part.count as u32);
            let keyed = load.views_read().filter(|view| view.is_keyed());
            let view = keyed.choose(&mut rng).expect("the first view has a key");
            let key = view.draw_key(&load.site, self.age(Instant::now()), &mut rng);
            let key = key.expect("the view has a key");
            let Some(mut open) = client.take().or_else(|| load.connect_to_recompute().ok()) else {
                break;
            };
            // The traffic reports errors. Here one only means trying another server.
            let Ok(verdict) = audit(&mut open, view, key) else { continue };
            client = Some(open);
            record.audits += u64::from(verdict.is_some());
            if verdict == Some(false) {
                record.flaws.wrong += 1;
                record.flaws.describe(format!("{} of {key} differs from its query", view.name));
            }
        }
        record
    }
}

/// Whether the view is right at `key`, or `None` if the key changed too fast to tell.
fn audit(client: &mut Client, view: &View, key: u64) -> Result<Option<bool>> {
    let (read, recomputation) = (view.read_of(key), view.recomputation_of(key));
    let before = view.rows(client, &recomputation)?;
    for _ in 0..CONFIRMATIONS {
        if view.rows(client, &read)? == before {
            return Ok(Some(true));
        }
        if view.rows(client, &recomputation)? != before {
            return Ok(None);
        }
    }
    Ok(Some(false))
}

impl Load {
    /// Compares each view with its query, computed afresh, and with the ledger, at up to `keys` of
    /// the keys in use. Nobody may be writing. Gives the number of answers compared. Each part of a split load compares
    /// all views with its own ledger, and its share of them with their queries.
    pub fn verify(&self, keys: usize) -> Result<usize> {
        self.settle()?;
        std::thread::sleep(MAX_STALENESS);
        let verify = |first| {
            let views = self.views_read().zip(0..).skip(first).step_by(VERIFIERS);
            let is_ours = |nth| self.part.owns(nth / VERIFIERS as u64);
            views
                .map(|(view, nth)| self.verify_view(view, keys, is_ours(nth)))
                .sum::<Result<usize>>()
        };
        std::thread::scope(|scope| {
            let running: Vec<_> = (0..VERIFIERS).map(|n| scope.spawn(move || verify(n))).collect();
            running.into_iter().map(join).sum()
        })
    }

    fn connect_to_recompute(&self) -> Result<Client> {
        let mut client = self.target.connect()?;
        if self.site.accounts > LARGE_ACCOUNTS {
            client.batch_execute(RECOMPUTATION_LIMIT)?;
        }
        Ok(client)
    }

    fn verify_view(&self, view: &View, keys: usize, recomputes: bool) -> Result<usize> {
        let (site, ledger) = (&self.site, &self.ledger);
        let (mut rng, mut compared) = (SmallRng::seed_from_u64(site.seed), 0);
        let mut client = self.connect_to_recompute()?;
        let mut sample =
            Vec::from_iter((1..keys).filter_map(|_| view.draw_key(site, self.age, &mut rng)));
        sample.push(HOT_ID);
        // Low ids have the most rows, and the first query that is too slow is the last.
        sample.sort_unstable_by_key(|&key| std::cmp::Reverse(key));
        for key in sample {
            let (sent, read) = (Instant::now(), view.read_of(key));
            let rows = match view.rows(&mut client, &read) {
                Err(error) if sqlstate(&error) == Some(&SqlState::QUERY_CANCELED) => {
                    eprintln!("not compared further, as too slow to read: {read}");
                    break;
                }
                rows => rows?,
            };
            let cells = rows.iter().flatten().map(|cell| cell.as_deref().map(str::as_bytes));
            let checker = Checker { site, ledger, key, sent };
            checker.check(&view.rules, &cells.collect::<Vec<_>>()).context(read.clone())?;
            if !recomputes {
                continue;
            }
            let expected = match view.rows(&mut client, &view.recomputation_of(key)) {
                Err(error) if sqlstate(&error) == Some(&SqlState::OUT_OF_MEMORY) => {
                    eprintln!("not compared, as too large to compute afresh: {read}");
                    continue;
                }
                Err(error) if sqlstate(&error) == Some(&SqlState::QUERY_CANCELED) => {
                    eprintln!("not compared further, as too slow to compute afresh: {read}");
                    break;
                }
                expected => expected?,
            };
            ensure!(rows == expected, "{read} gave {rows:?}, but its query gives {expected:?}");
            compared += 1;
        }
        Ok(compared)
    }
}
