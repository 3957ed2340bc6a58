//! Routes in two stages, where what the first finds is what the second looks for: the rows that refer to some
//! partners, and the rows of each value of an anchor.

use std::sync::Arc;

use async_trait::async_trait;
use weir_plan::{Derivation, Referring, Route, Way};
use weir_types::{Key, Result, Value};

use super::groups::Merging;
use super::limits::BATCH_ROWS;
use super::replay::{Piece, Pieces, Probe, Replay};

pub(super) fn open(route: Arc<Route>, probes: Vec<Probe>, replay: &Replay) -> Box<dyn Pieces> {
    let mut places = Vec::from_iter(0..probes.len());
    let (first, waiting, second) = match &route.way {
        Way::Referrers(referring) => {
            let Referring { partner, otherwise, .. } = &**referring;
            let is_null = |&at: &usize| {
                otherwise.is_some()
                    && partner.places.iter().all(|&it| probes[at].values[it].is_null())
            };
            let nulls = Vec::from_iter(places.extract_if(.., |at| is_null(at)));
            let second = otherwise.as_ref().filter(|_| !nulls.is_empty()).map(|route| {
                (replay.open(route, nulls.iter().map(|&at| probes[at].clone()).collect()), nulls)
            });
            let carried = places.iter().map(|&at| probes[at].carried(partner)).collect();
            (First::Partners(replay.open(&partner.route, carried)), Vec::new(), second)
        }
        Way::Each(anchor) => {
            let null = Key::of([Value::Null]).shard(replay.sources.snapshot.shard_count());
            let nulls = places.iter().filter(|&&at| probes[at].portion.has(null));
            let nulls = nulls.map(|&at| (at, anchored(&probes[at], Value::Null))).collect();
            let all =
                probes.iter().map(|probe| Probe { values: Vec::new(), ..probe.clone() }).collect();
            (First::Values(Box::new(Merging::new(anchor.values.clone(), all, replay))), nulls, None)
        }
        _ => unreachable!("it has two stages"),
    };
    Box::new(FanOut { route, probes, places, first, waiting, second })
}

/// The probe for the rows of `outer` whose anchor has `value`.
fn anchored(outer: &Probe, value: Value) -> Probe {
    Probe::new(outer.owner, [value].into_iter().chain(outer.values.iter().cloned()).collect())
}

struct FanOut {
    route: Arc<Route>,
    probes: Vec<Probe>,
    /// Which of those each probe of the first stage is.
    places: Vec<usize>,
    first: First,
    /// Probes for the second stage, each with its outer one.
    waiting: Vec<(usize, Probe)>,
    /// The second stage for a batch of those, and the outer probe of each.
    second: Option<(Box<dyn Pieces>, Vec<usize>)>,
}

enum First {
    Partners(Box<dyn Pieces>),
    Values(Box<Merging>),
}

/// The values of the probe for the rows of an `outer` one that refer to `partner`, unless none can.
pub(super) fn referring_values<'a>(
    route: &'a Route,
    outer: &'a [Value],
    partner: &'a [Value],
) -> Option<impl Iterator<Item = Value> + 'a> {
    let (Way::Referrers(referring), Some(Derivation::Join(join))) =
        (&route.way, route.table.derivation.as_deref())
    else {
        unreachable!("it looks for referrers")
    };
    let part = &join.parts[referring.nth];
    let (key, kept) = partner.split_at(part.key.len());
    (part.null_safe || !key.iter().any(Value::is_null)).then_some(())?;
    let (others, known) =
        (referring.others.iter().map(|&at| &outer[at]), &outer[route.pins.len()..]);
    Some(key.iter().chain(others).chain(known).chain(kept).cloned())
}

impl FanOut {
    /// Takes in what the first stage finds next, and says whether it had not ended.
    async fn find_more(&mut self, replay: &Replay<'_>) -> Result<bool> {
        match &mut self.first {
            First::Partners(partners) => {
                let Some(pieces) = partners.next(replay).await? else { return Ok(false) };
                for Piece { probe, found, .. } in pieces {
                    let at = self.places[probe];
                    for partner in &found.rows {
                        let Probe { owner, values, .. } = &self.probes[at];
                        let values = referring_values(&self.route, values, partner);
                        self.waiting
                            .extend(values.map(|it| (at, Probe::new(*owner, it.collect()))));
                    }
                }
            }
            First::Values(values) => {
                let Some(groups) = values.next(replay).await? else { return Ok(false) };
                for (at, group) in groups.into_iter().filter(|(_, it)| !it.columns[0].is_null()) {
                    self.waiting.push((at, anchored(&self.probes[at], group.columns[0].clone())));
                }
            }
        }
        Ok(true)
    }
}

#[async_trait]
impl Pieces for FanOut {
    async fn next(&mut self, replay: &Replay) -> Result<Option<Vec<Piece>>> {
        loop {
            if let Some((second, places)) = &mut self.second
                && let Some(pieces) = second.next(replay).await?
            {
                let outer = |it: Piece| Piece { probe: places[it.probe], lane: None, ..it };
                return Ok(Some(pieces.into_iter().map(outer).collect()));
            }
            self.second = None;
            while self.waiting.is_empty() {
                if !self.find_more(replay).await? {
                    return Ok(None);
                }
            }
            let batch = self.waiting.drain(self.waiting.len().saturating_sub(BATCH_ROWS)..);
            let (places, probes) = batch.filter(|(_, it)| replay.is_live(it.owner)).unzip();
            let then = match &self.route.way {
                Way::Referrers(referring) => &referring.then,
                Way::Each(anchor) => &anchor.then,
                _ => unreachable!("it has two stages"),
            };
            self.second = Some((replay.open(then, probes), places));
        }
    }
}
