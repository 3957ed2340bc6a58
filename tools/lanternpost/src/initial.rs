//! The value of every tally in a site's initial data.
//!
//! They take 36 bytes an account, and minutes of processor time for 40 million accounts. So they can be
//! kept in a file, from which the next run reads them in seconds.

use std::path::Path;
use std::sync::atomic::{AtomicI32, Ordering};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::ledger::{TALLIES, Tally};
use crate::site::Site;

/// The lowest ids are the most popular. Each thread sums those apart, or all would fight over their cache lines.
const POPULAR_IDS: usize = 1 << 14;

/// The tallies of one site, before any load has written to it.
#[derive(Serialize, Deserialize)]
pub struct InitialTallies {
    of: DataId,
    counts: [Vec<i32>; TALLIES],
}

/// What decides a site's data: its seed, its accounts and whether it is hard.
type DataId = (u64, u64, bool);

fn data_id(site: &Site) -> DataId {
    (site.seed, site.accounts, site.is_hard)
}

impl InitialTallies {
    /// Goes through all the initial rows, on every core that it may use.
    pub(crate) fn of(site: &Site) -> InitialTallies {
        let zeros = || Vec::from_iter((0..=site.accounts).map(|_| AtomicI32::new(0)));
        let shared = [(); TALLIES].map(|()| zeros());
        let threads = std::thread::available_parallelism().map_or(1, usize::from) as u64;
        let count_share = |nth: u64| {
            let mut popular = vec![[0; TALLIES]; POPULAR_IDS];
            let mut add = |tally: Tally, id: u64, change: i64| {
                let (tally, id, change) = (tally as usize, id as usize, change as i32);
                match popular.get_mut(id) {
                    Some(counts) => counts[tally] += change,
                    None => _ = shared[tally][id].fetch_add(change, Ordering::Relaxed),
                }
            };
            for id in 1 + nth * site.accounts / threads..=(nth + 1) * site.accounts / threads {
                site.initial_rows(id, |event| event.effects(site, &mut add));
            }
            for (tally, sums) in shared.iter().enumerate() {
                for (sum, counts) in sums.iter().zip(&popular) {
                    sum.fetch_add(counts[tally], Ordering::Relaxed);
                }
            }
        };
        std::thread::scope(|scope| {
            for nth in 0..threads {
                scope.spawn(move || count_share(nth));
            }
        });
        let counts = shared.map(|sums| sums.into_iter().map(AtomicI32::into_inner).collect());
        InitialTallies { of: data_id(site), counts }
    }

    /// Reads them from beside the file of a load's `state`. If this site's are not there, it works them out and leaves them there.
    pub fn kept_beside(state: &Path, site: &Site) -> Result<InitialTallies> {
        let path = state.with_added_extension("initial");
        let kept = std::fs::read(&path).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
        if let Some(kept) = kept.filter(|kept: &InitialTallies| kept.of == data_id(site)) {
            return Ok(kept);
        }
        let tallies = InitialTallies::of(site);
        std::fs::write(&path, postcard::to_stdvec(&tallies)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(tallies)
    }

    /// Zero for an id that was made under load.
    pub(crate) fn get(&self, tally: Tally, id: u64) -> i64 {
        self.counts[tally as usize].get(id as usize).map_or(0, |&count| count.into())
    }
}
