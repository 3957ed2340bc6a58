//! Sends a long upquery to its data: other workers each follow its route for a *portion*, and send back only their first
//! rows or their partial groups.
//!
//! A route that reads every shard has a portion for each. One that starts from a long list, its *feed*, deals the rows of
//! that to the workers which hold their partners. Joins distribute over a union of their first input, so the portions add
//! up to the whole however they are dealt. All are computed at one position. One that does not come back goes to
//! another worker, one with too many groups is halved, and in the end either is computed here.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use async_trait::async_trait;
use tokio::task::JoinSet;
use weir_cluster::WorkerId;
use weir_plan::{Found, Group, Route, Way};
use weir_planted::Bug;
use weir_types::{HashMap, Key, Result};

use super::Upquerier;
use super::best::Best;
use super::feed::Feed;
use super::helpers::{Portion, Reduced, Task};
use super::limits::{
    LEAST_HALVED_ROWS, LEAST_REDUCED_BYTES, MAX_REDUCED_BYTES, PORTIONS_PER_WORKER, REDUCED_SHARE,
    SCATTER_SHARE,
};
use super::outcome::Outcome;
use super::replay::{Piece, Pieces, Probe, Replay};

pub(super) enum Gathered {
    /// Some of a portion that is being computed here.
    Pieces(Vec<Piece>),
    Reduced(Reduced),
}

pub(super) struct Scatter {
    route: Arc<Route>,
    probe: Probe,
    /// One that has failed is not asked again.
    workers: Vec<Option<WorkerId>>,
    feed: Option<Feed>,
    /// The portions that have yet to be sent, and those that have been. Each is with the number of its worker.
    ready: VecDeque<(usize, Portion)>,
    sent: JoinSet<(usize, Portion, Option<Outcome<Reduced>>)>,
    local: Option<Box<dyn Pieces>>,
}

impl Scatter {
    /// Begins to scatter `route`, if there is one probe, it may be long, and it can be divided.
    pub fn new(route: &Arc<Route>, probes: &[Probe], replay: &Replay) -> Option<Scatter> {
        let ([probe @ Probe { portion: Portion::All, .. }], Some(helpers)) =
            (probes, replay.helpers.filter(|_| replay.is_unlimited()))
        else {
            return None;
        };
        // Replicas reduce the rows of an index anyway, and a choice of routes is scattered once it has been made.
        (!matches!(route.way, Way::Index(_) | Way::Either(_))).then_some(())?;
        let is_scan = route.driver().access.key.is_empty();
        let source = if is_scan { None } else { Some(Feed::source(route, probe)?) };
        let (workers, shards): (Vec<_>, Vec<_>) = helpers.deal().into_iter().unzip();
        let feed = source.map(|source| Feed::new(source, &shards, helpers, replay));
        let mut ready = VecDeque::new();
        // Every worker gets its first shard before any gets its second.
        for round in 0..shards.iter().map(Vec::len).max().filter(|_| is_scan).unwrap_or(0) {
            let nth = shards.iter().enumerate().filter_map(|(at, it)| Some((at, *it.get(round)?)));
            ready.extend(nth.map(|(worker, shard)| (worker, Portion::Shard(shard))));
        }
        let (route, probe) = (route.clone(), probe.clone());
        Some(Scatter { route, probe, workers, feed, ready, sent: JoinSet::new(), local: None })
    }

    /// Some more of the rows, unless all have been given. They are groups, unless they are for a `head`.
    pub async fn gather(
        &mut self,
        head: Option<&Best<'_>>,
        replay: &Replay<'_>,
    ) -> Result<Option<Gathered>> {
        let (helpers, memory) =
            (replay.helpers.expect("it scatters"), replay.sources.budget.limit());
        let of_groups = (memory / REDUCED_SHARE).clamp(LEAST_REDUCED_BYTES, MAX_REDUCED_BYTES);
        let max_bytes = head.map_or(of_groups, Best::max_bytes);
        // Each page of a long read costs its whole key, so not even a test may make those short.
        let forced = helpers.forced_sizes().filter(|_| head.is_none_or(Best::is_first));
        let max_bytes = forced.map_or(max_bytes, |(_, bytes)| bytes);
        let at_once =
            (memory / SCATTER_SHARE / max_bytes).clamp(1, PORTIONS_PER_WORKER * self.workers.len());
        while replay.is_live(self.probe.owner) {
            if let Some(local) = &mut self.local {
                match local.next(replay).await? {
                    Some(pieces) => return Ok(Some(Gathered::Pieces(pieces))),
                    None => self.local = None,
                }
            } else if self.sent.len() < at_once
                && let Some((nth, portion)) = self.ready.pop_front()
            {
                let Some((nth, worker)) = self.stand_in(nth) else {
                    self.compute_here(portion, replay);
                    continue;
                };
                let (route, values) = (self.route.clone(), self.probe.values.clone());
                let head = head.map(Best::wanted);
                let task = Task { route, values, portion: portion.clone(), head, max_bytes };
                let reduced = helpers.send(worker, task);
                self.sent.spawn(async move { (nth, portion, reduced.await) });
            } else if self.sent.len() < at_once
                && let Some(feed) = &mut self.feed
            {
                if !feed.deal(&mut self.ready, replay).await? {
                    self.feed = None;
                }
            } else {
                let Some(done) = self.sent.join_next().await else { break };
                let (nth, portion, outcome) = match done {
                    Ok(done) => done,
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    // The node is stopping.
                    Err(_) => std::future::pending().await,
                };
                match outcome {
                    Some(Outcome::Done { value, cost }) => {
                        replay.charge(self.probe.owner, cost);
                        replay.pace(1 + value.rows.len() + value.groups.len()).await?;
                        return Ok(Some(Gathered::Reduced(value)));
                    }
                    Some(Outcome::Failed) => replay.fail(self.probe.owner),
                    _ if Bug::LosePortion.is_planted() => {}
                    Some(Outcome::Heavy) => self.halve(nth, portion),
                    None => {
                        self.workers[nth] = None;
                        self.ready.push_front((nth, portion));
                    }
                }
            }
        }
        Ok(None)
    }

    /// The first worker that has not failed, from number `nth` on, unless that is the number of none.
    fn stand_in(&self, nth: usize) -> Option<(usize, WorkerId)> {
        self.workers.get(nth)?;
        (nth..self.workers.len()).chain(0..nth).find_map(|at| Some((at, self.workers[at]?)))
    }

    /// Has a portion that makes too many groups sent again in halves. If it cannot be, the rest is computed here.
    fn halve(&mut self, nth: usize, portion: Portion) {
        match portion {
            Portion::Rows(rows) if rows.len() >= LEAST_HALVED_ROWS => {
                let half = rows.len() / 2;
                self.feed.iter_mut().for_each(|feed| feed.limit_portions(half));
                let halves = [rows.iter().take(half).collect(), rows.iter().skip(half).collect()];
                self.ready.extend(halves.map(|rows| (nth, Portion::Rows(rows))));
            }
            whole => {
                self.workers.fill(None);
                self.ready.push_front((nth, whole));
            }
        }
    }

    fn compute_here(&mut self, portion: Portion, replay: &Replay) {
        let probe = Probe { portion, ..self.probe.clone() };
        self.local = Some(replay.open_uncached(&self.route, vec![probe]));
    }
}

#[async_trait]
impl Pieces for Scatter {
    async fn next(&mut self, replay: &Replay) -> Result<Option<Vec<Piece>>> {
        Ok(self.gather(None, replay).await?.map(|gathered| match gathered {
            Gathered::Pieces(pieces) => pieces,
            Gathered::Reduced(Reduced { groups, .. }) => {
                vec![Piece { probe: 0, found: Found { groups, ..Found::default() }, lane: None }]
            }
        }))
    }
}

impl Upquerier<'_> {
    /// Does a task. It is heavy if its groups are too many to send.
    pub async fn reduce(&self, task: Task) -> Result<Outcome<Reduced>> {
        let (Task { route, values, portion, head, max_bytes }, mut reduced) =
            (task, Reduced::default());
        let replay = self.upquery().replay(1, None);
        let mut found = replay.open_uncached(&route, vec![Probe { owner: 0, values, portion }]);
        if let Some((range, edge)) = head {
            let kind = self.routes.heads(&range);
            let mut best = Best::new(&range, replay.sources.budget).within(edge, max_bytes);
            while let Some(pieces) = found.next(&replay).await? {
                pieces.iter().try_for_each(|it| best.offer(&it.found.rows, Some(&kind.order)))?;
            }
            reduced.seen = best.seen;
            (reduced.rows, reduced.edge) = best.finish_at_edge();
        } else {
            let mut groups = HashMap::<Key, Group>::default();
            let (mut lease, mut bytes) = (self.sources.budget.lease(), 0);
            while let Some(pieces) = found.next(&replay).await? {
                for group in pieces.into_iter().flat_map(|piece| piece.found.groups) {
                    match groups.entry(group.key()) {
                        Entry::Occupied(known) => known.into_mut().merge(group),
                        Entry::Vacant(place) => {
                            bytes += size_of::<(Key, Group)>() + place.insert(group).heap_size()
                        }
                    }
                }
                if bytes > max_bytes {
                    return Ok(Outcome::Heavy);
                }
                lease.resize(bytes)?;
            }
            reduced.groups = groups.into_values().collect();
        }
        Ok(replay.outcome(0, reduced))
    }
}
