//! The upquery of a many-to-one join: a batch of the root's rows, and then their partners by primary key.
//!
//! Partners that do not depend on each other are looked up together, and each row of one only once for a batch.

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use weir_expr::{Context, evaluate_into};
use weir_plan::{Derivation, Joining, Route, StoredJoin, Way};
use weir_types::{HashMap, Key, Lease, Result, Row, Value, blocking, fuel};

use super::allowance::Allowance;
use super::limits::BATCH_ROWS;
use super::replay::{Pieces, Probe, Replay, Rows};

pub(super) fn open(route: Arc<Route>, probes: Arc<[Probe]>, replay: &Replay) -> Box<dyn Rows> {
    let root = &parts_of(&route).1.root;
    let roots = replay.open(&root.route, probes.iter().map(|probe| probe.carried(root)).collect());
    Box::new(Join { route, probes, roots, waiting: Vec::new().into_iter(), joined: None })
}

fn parts_of(route: &Route) -> (&StoredJoin, &Joining) {
    match (route.table.derivation.as_deref(), &route.way) {
        (Some(Derivation::Join(join)), Way::Join(joining)) => (join, joining),
        _ => unreachable!("it joins"),
    }
}

struct Join {
    route: Arc<Route>,
    probes: Arc<[Probe]>,
    roots: Box<dyn Pieces>,
    /// What is kept of the root's rows that have come, each with its probe.
    waiting: std::vec::IntoIter<(usize, Row)>,
    /// A batch that has its partners, and of which only some rows have been given.
    joined: Option<Batch>,
}

/// Some rows of the join, side by side, as their partners are filled in.
struct Batch {
    /// The probe of each, and the owner of that.
    probes: Vec<(usize, usize)>,
    values: Vec<Value>,
    width: usize,
    /// How many have been given.
    given: usize,
    partners: Vec<Partners>,
}

/// The rows that were found of one partner, and for each row of a batch, which of those it refers to.
struct Partners {
    rows: Vec<Option<Row>>,
    places: Vec<Option<usize>>,
    _lease: Lease,
}

impl Batch {
    fn row(&self, at: usize) -> &[Value] {
        &self.values[at * self.width..][..self.width]
    }

    async fn look_up(
        &self,
        (join, nth): (&StoredJoin, usize),
        route: &Arc<Route>,
        replay: &Replay<'_>,
    ) -> Result<Partners> {
        let (part, mut probes, mut known) = (&join.parts[nth], Vec::new(), HashMap::default());
        let place = |(at, &(_, owner)): (usize, &(usize, usize))| {
            let values = || part.key.iter().map(|&column| &self.row(at)[column]);
            (part.null_safe || !values().any(Value::is_null)).then_some(())?;
            Some(*known.entry((owner, Key::of(values()))).or_insert_with(|| {
                probes.push(Probe::new(owner, values().cloned().collect()));
                probes.len() - 1
            }))
        };
        let places = self.probes.iter().enumerate().map(place).collect();
        let (mut rows, mut lease) = (vec![None; probes.len()], replay.sources.budget.lease());
        let mut found = replay.open(route, probes);
        while let Some(pieces) = found.next(replay).await? {
            let mut bytes = 0;
            for mut piece in pieces {
                if let Some(row) = piece.found.rows.pop() {
                    bytes += row.heap_size();
                    rows[piece.probe] = Some(row);
                }
            }
            lease.grow(bytes)?;
        }
        Ok(Partners { rows, places, _lease: lease })
    }
}

impl Join {
    /// The next of the waiting rows, with NULL for each partner that does not come with its probe.
    fn batch(&mut self, replay: &Replay) -> Batch {
        let (join, joining) = parts_of(&self.route);
        let width = join.start_of(join.parts.len());
        let count = self.waiting.len().min(BATCH_ROWS);
        let (mut probes, mut values) =
            (Vec::with_capacity(count), Vec::with_capacity(count * width));
        for (probe, root) in self.waiting.by_ref().take(count) {
            let (Probe { owner, values: given, .. }, start) = (&self.probes[probe], values.len());
            if !replay.is_live(*owner) {
                continue;
            }
            probes.push((probe, *owner));
            values.extend_from_slice(&root);
            values.resize(start + width, Value::Null);
            let mut given = &given[self.route.pins.len()..];
            for &nth in &joining.known {
                let columns =
                    given.split_off(..join.parts[nth].columns.len()).expect("it is known");
                values[start + join.start_of(nth)..][..columns.len()].clone_from_slice(columns);
            }
        }
        Batch { probes, values, width, given: 0, partners: Vec::new() }
    }

    /// The next batch, with its partners.
    async fn join_more(&mut self, replay: &Replay<'_>) -> Result<Option<Batch>> {
        while self.waiting.len() == 0 {
            let Some(pieces) = self.roots.next(replay).await? else { return Ok(None) };
            let rows = pieces
                .into_iter()
                .flat_map(|piece| piece.found.rows.into_iter().map(move |row| (piece.probe, row)));
            self.waiting = Vec::from_iter(rows).into_iter();
        }
        let mut batch = self.batch(replay);
        let (join, joining) = parts_of(&self.route);
        for round in &joining.rounds {
            let mut lookups = Vec::new();
            for (nth, route) in round {
                lookups.push(batch.look_up((join, *nth), route, replay));
            }
            for ((nth, _), partners) in round.iter().zip(try_join_all(lookups).await?) {
                let start = join.start_of(*nth);
                for (row, place) in batch.values.chunks_mut(batch.width).zip(&partners.places) {
                    if let Some(partner) = place.and_then(|at| partners.rows[at].as_ref()) {
                        row[start..][..partner.len()].clone_from_slice(partner);
                    }
                }
                batch.partners.push(partners);
            }
        }
        Ok(Some(batch))
    }
}

#[async_trait]
impl Rows for Join {
    async fn next(&mut self, replay: &Replay) -> Result<Option<Vec<(usize, Row)>>> {
        if self.joined.is_none() {
            self.joined = self.join_more(replay).await?;
        }
        let Some(mut batch) = self.joined.take() else { return Ok(None) };
        let (join, _) = parts_of(&self.route);
        let finish = |columns: &[Value], computed: &mut Vec<Value>| {
            computed.clear();
            fuel::for_row(|| {
                evaluate_into(&join.computed, columns, &Context::default(), computed)
            })?;
            Ok(columns.iter().chain(&*computed).cloned().collect())
        };
        let (finished, allowance) = blocking::if_long(|| {
            let (mut computed, mut allowance) = (Vec::new(), Allowance::start());
            let rows = batch.values.chunks(batch.width).skip(batch.given);
            let rows = rows.take_while(|row| allowance.admits(row));
            (Vec::from_iter(rows.map(|row| finish(row, &mut computed))), allowance)
        })
        .await;
        let row = |(&(probe, owner), row): (&(usize, usize), Result<Row>)| {
            Some((probe, row.inspect_err(|_| replay.fail(owner)).ok()?))
        };
        let rows = Vec::from_iter(batch.probes[batch.given..].iter().zip(finished).filter_map(row));
        batch.given += allowance.rows;
        self.joined = allowance.is_spent.then_some(batch);
        replay.pace(allowance.paced_rows()).await.map(|()| Some(rows))
    }
}
