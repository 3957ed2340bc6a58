//! Starts each probe from the shorter of two lists, as for the stories that have both a common tag and a rare one.
//!
//! Nobody knows the length of a list, so both are read side by side until one ends. That takes about twice the rows of
//! the shorter, which is little beside a lookup for each of them. Either route gives the same rows.

use std::collections::VecDeque;
use std::sync::Arc;

use async_trait::async_trait;
use weir_plan::{Range, Route, RowOrder};
use weir_types::Result;

use super::helpers::Portion;
use super::limits::{FIRST_RACED_ROWS, LOOKUP_COST, MAX_RACED_ROWS, RACED_ROWS_PER_ROUND};
use super::replay::{Piece, Pieces, Probe, Replay};

pub(super) fn open(routes: &[Arc<Route>; 2], probes: Vec<Probe>) -> Box<dyn Pieces> {
    Box::new(Either { routes: routes.clone(), undecided: probes, chosen: Vec::new() })
}

struct Either {
    routes: [Arc<Route>; 2],
    undecided: Vec<Probe>,
    /// Each route that has yet to end, and which of all the probes each of its own is.
    chosen: Vec<(Box<dyn Pieces>, Vec<usize>)>,
}

impl Either {
    /// The numbers of the probes for which each route has the shorter list.
    async fn race(&self, replay: &Replay<'_>) -> Result<[Vec<usize>; 2]> {
        let (drivers, catalog) =
            (self.routes.each_ref().map(|route| route.driver()), replay.sources.catalog);
        let orders = drivers.each_ref().map(|driver| {
            RowOrder::of(catalog.index(driver.access.index).expect("it is routed by"), catalog)
        });
        let (mut places, mut running) = ([Vec::new(), Vec::new()], VecDeque::new());
        for (at, probe) in self.undecided.iter().enumerate() {
            let heads = drivers.each_ref().map(|driver| {
                Range::head(driver.access.index, driver.key_for(&probe.values), FIRST_RACED_ROWS)
            });
            // The shares of all shards add up only if they are of one route.
            match probe.portion {
                Portion::All => running.push_back((at, heads)),
                _ => places[0].push(at),
            }
        }
        while let Some((_, [longest, _])) = running.back() {
            let count = running.len().min(RACED_ROWS_PER_ROUND / longest.rows);
            let mut round = Vec::from_iter(running.drain(..count));
            round.retain(|(at, _)| replay.may_go_on(self.undecided[*at].owner));
            let ranges = round.iter().flat_map(|(_, ranges)| ranges.clone()).collect();
            let prefixes = replay.sources.snapshot.ranges(ranges).await?;
            for ((at, mut ranges), both) in round.into_iter().zip(prefixes.chunks(2)) {
                let cost = both.iter().map(|prefix| LOOKUP_COST + prefix.rows.len() as u64).sum();
                replay.charge(self.undecided[at].owner, cost);
                let ended = (0..2).filter(|&nth| both[nth].is_complete);
                if let Some(nth) = ended.min_by_key(|&nth| both[nth].rows.len()) {
                    places[nth].push(at);
                    continue;
                }
                for ((range, prefix), order) in ranges.iter_mut().zip(both).zip(&orders) {
                    if let Some(last) = prefix.rows.iter().last() {
                        *range = range.after(&order.key(last));
                    }
                    range.rows = MAX_RACED_ROWS.min(4 * range.rows);
                }
                running.push_back((at, ranges));
            }
            replay.pace(prefixes.len()).await?;
        }
        Ok(places)
    }
}

#[async_trait]
impl Pieces for Either {
    async fn next(&mut self, replay: &Replay) -> Result<Option<Vec<Piece>>> {
        if !self.undecided.is_empty() {
            let (places, probes) = (self.race(replay).await?, std::mem::take(&mut self.undecided));
            for (route, places) in self.routes.iter().zip(places) {
                let probes = places.iter().map(|&at| probes[at].clone()).collect();
                self.chosen.push((replay.open_uncached(route, probes), places));
            }
        }
        while let Some((found, places)) = self.chosen.last_mut() {
            if let Some(pieces) = found.next(replay).await? {
                let outer = |it: Piece| Piece { probe: places[it.probe], lane: None, ..it };
                return Ok(Some(pieces.into_iter().map(outer).collect()));
            }
            self.chosen.pop();
        }
        Ok(None)
    }
}
