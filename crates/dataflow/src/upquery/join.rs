//! The upquery of a many-to-one join: a batch of the root's rows, and then their partners by primary key.
//!
//! Partners that do not depend on each other are looked up together, and each row of one only once for a batch.
//! Between rounds, it drops the rows that are already known to fail the route's pins or tests.
//! A partner that is at hand is copied straight into its place.

use std::mem::replace;
use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use smallvec::SmallVec;
use weir_expr::{Context, Expr, evaluate_into};
use weir_plan::{Derivation, Heads, Joining, Route, StoredJoin, Way};
use weir_types::{HashMap, Key, Lease, PackedRow, Result, Row, Value, blocking, fuel};

use super::allowance::Allowance;
use super::limits::{BATCH_ROWS, EARLY_TEST_FUEL, MAX_COPIED_PARTNER_BYTES};
use super::replay::{Pieces, Probe, Replay, Rows};

/// In place of the number of a row whose partner has been copied.
const COPIED: usize = usize::MAX;

pub(super) fn open(route: Arc<Route>, probes: Arc<[Probe]>, replay: &Replay) -> Box<dyn Rows> {
    let root = &parts_of(&route).1.root;
    let roots = replay.open(&root.route, probes.iter().map(|probe| probe.carried(root)).collect());
    Box::new(Join { route, probes, roots, waiting: Vec::new().into_iter(), begun: Vec::new() })
}

fn parts_of(route: &Route) -> (&StoredJoin, &Joining) {
    match (route.table.derivation.as_deref(), &route.way) {
        (Some(Derivation::Join(join)), Way::Join(joining)) => (join, joining),
        _ => unreachable!("it joins"),
    }
}

/// Puts the partners that are `known` to a probe, which has `given` them after its pins, in their places in a `row`.
pub(super) fn place_known(
    join: &StoredJoin,
    known: &[usize],
    mut given: &[Value],
    row: &mut [Value],
) {
    for &nth in known {
        let columns = given.split_off(..join.parts[nth].columns.len()).expect("it is known");
        row[join.start_of(nth)..][..columns.len()].clone_from_slice(columns);
    }
}

struct Join {
    route: Arc<Route>,
    probes: Arc<[Probe]>,
    roots: Box<dyn Pieces>,
    /// What is kept of the root's rows that have come, each with its probe.
    waiting: std::vec::IntoIter<(usize, Row)>,
    /// The batches that were too wide to be finished at once. The last comes first.
    begun: Vec<Batch>,
}

/// Some rows of the join, side by side, as their partners are filled in.
struct Batch {
    /// The probe of each, and the owner of that.
    probes: Vec<(usize, usize)>,
    values: Vec<Value>,
    width: usize,
    /// How many rounds of partners they have had, and how many of them have been given.
    rounds: usize,
    given: usize,
    partners: Vec<Partners>,
}

/// The rows that were found of one partner, and some rows of a batch, each with which of those it refers to.
struct Partners {
    nth: usize,
    rows: Vec<Option<Row>>,
    places: Vec<(usize, usize)>,
    _lease: Lease,
}

impl Batch {
    fn row(&self, at: usize) -> &[Value] {
        &self.values[at * self.width..][..self.width]
    }

    /// Keeps as many rows as there is room for the keys of these `parts`, and gives the rest, if any.
    fn split_for<'a>(
        &mut self,
        parts: impl Iterator<Item = &'a Vec<usize>> + Clone,
    ) -> Option<Batch> {
        let mut allowance = Allowance::start();
        for row in self.values.chunks(self.width) {
            allowance.admits(parts.clone().flatten().map(|&column| &row[column]));
        }
        allowance.is_spent.then(|| Batch {
            probes: self.probes.split_off(allowance.rows),
            values: self.values.split_off(allowance.rows * self.width),
            partners: std::mem::take(&mut self.partners),
            ..*self
        })
    }

    /// Drops the rows that `route` would, of which that can be told from the parts that they have so far.
    fn sift(&mut self, route: &Route, probes: &[Probe]) {
        let (join, joining) = parts_of(route);
        let awaited = joining.rounds[self.rounds..].iter().flatten().map(|(nth, _)| nth);
        let is_there =
            |nth: &usize| *nth < join.parts.len() && !awaited.clone().any(|it| it == nth);
        let mut tests = join.early_tests(&route.selection);
        tests.retain(|(_, parts)| parts.iter().all(is_there));
        let pinned =
            route.pins.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_column()?)));
        let pinned = Vec::from_iter(pinned.filter(|(_, column)| is_there(&join.part_of(*column))));
        let mut kept = 0;
        for at in 0..self.probes.len() {
            let (row, wanted) = (self.row(at), &probes[self.probes[at].0].values);
            // A test that is too costly to make here is left to the selection.
            let fails = |test: &Expr| {
                fuel::attempt(EARLY_TEST_FUEL, || test.holds(row, &Context::default()))
                    .is_some_and(|holds| holds == Ok(false))
            };
            if pinned.iter().all(|&(pin, column)| row[column].sql_cmp(&wanted[pin]).is_eq())
                && !tests.iter().any(|(test, _)| fails(test))
            {
                self.probes.swap(kept, at);
                (0..self.width)
                    .for_each(|it| self.values.swap(kept * self.width + it, at * self.width + it));
                kept += 1;
            }
        }
        self.probes.truncate(kept);
        self.values.truncate(kept * self.width);
    }

    /// Fills in partner `nth`, to which `route` leads, of each row for which that is at hand. Gives the other rows.
    fn copy_partners(
        &mut self,
        (join, nth): (&StoredJoin, usize),
        route: &Route,
        replay: &Replay,
    ) -> Vec<usize> {
        let (part, primary) = (&join.parts[nth], replay.sources.catalog.primary_key(&route.table));
        let may_match =
            |&at: &usize| part.null_safe || !part.key.iter().any(|&it| self.row(at)[it].is_null());
        let mut open = Vec::from_iter((0..self.probes.len()).filter(may_match));
        let is_copy = |expr: &Expr| matches!(expr, Expr::Column(_) | Expr::Literal(_));
        if replay.transaction.is_some()
            || part.filter.is_some()
            || !part.columns.iter().all(is_copy)
        {
            return open;
        }
        // Each key, with where its run of rows starts among the open ones.
        let (mut keys, mut starts) = (SmallVec::<[Key; 16]>::new(), SmallVec::<[usize; 16]>::new());
        for (place, &at) in open.iter().enumerate() {
            let key = Key::of(part.key.iter().map(|&column| &self.row(at)[column]));
            if keys.last() != Some(&key) {
                keys.push(key);
                starts.push(place);
            }
        }
        starts.push(open.len());
        let start = join.start_of(nth);
        replay.sources.snapshot.lend(Heads::new(primary.id, &keys, 1), &mut |nth, head| {
            let partner = head.rows.iter().next();
            if !head.is_complete || partner.is_some_and(|it| it.len() > MAX_COPIED_PARTNER_BYTES) {
                return;
            }
            for at in open[starts[nth]..starts[nth + 1]].iter_mut().map(|at| replace(at, COPIED)) {
                replay.charge(self.probes[at].1, 1);
                let Some(partner) = partner else { continue };
                for (value, expr) in
                    self.values[at * self.width + start..].iter_mut().zip(&part.columns)
                {
                    *value = match expr {
                        &Expr::Column(column) => PackedRow::value_of(partner, column)
                            .unwrap_or_else(|| route.table.columns[column].missing.clone()),
                        literal => literal.as_literal().expect("it is a copy").clone(),
                    };
                }
            }
        });
        open.retain(|&at| at != COPIED);
        open
    }

    /// Finds partner `nth` of the `open` rows.
    async fn look_up(
        &self,
        (join, nth): (&StoredJoin, usize),
        (route, open): (&Arc<Route>, Vec<usize>),
        replay: &Replay<'_>,
    ) -> Result<Partners> {
        let (part, mut probes, mut known) = (&join.parts[nth], Vec::new(), HashMap::default());
        let place = |at: usize| {
            let (owner, values) =
                (self.probes[at].1, || part.key.iter().map(|&column| &self.row(at)[column]));
            let place = known.entry((owner, Key::of(values()))).or_insert_with(|| {
                probes.push(Probe::new(owner, values().cloned().collect()));
                probes.len() - 1
            });
            (at, *place)
        };
        let places = open.into_iter().map(place).collect();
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
        Ok(Partners { nth, rows, places, _lease: lease })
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
            place_known(
                join,
                &joining.known,
                &given[self.route.pins.len()..],
                &mut values[start..],
            );
        }
        Batch { probes, values, width, rounds: 0, given: 0, partners: Vec::new() }
    }

    /// The next batch, with its partners.
    async fn join_more(&mut self, replay: &Replay<'_>) -> Result<Option<Batch>> {
        while self.begun.is_empty() && self.waiting.len() == 0 {
            let Some(pieces) = self.roots.next(replay).await? else { return Ok(None) };
            let rows = pieces
                .into_iter()
                .flat_map(|piece| piece.found.rows.into_iter().map(move |row| (piece.probe, row)));
            self.waiting = Vec::from_iter(rows).into_iter();
        }
        let mut batch = self.begun.pop().unwrap_or_else(|| self.batch(replay));
        let (join, joining) = parts_of(&self.route);
        for round in &joining.rounds[batch.rounds..] {
            // The first part's own route has made its tests.
            if batch.rounds > 0 {
                batch.sift(&self.route, &self.probes);
            }
            self.begun.extend(batch.split_for(round.iter().map(|(nth, _)| &join.parts[*nth].key)));
            batch.rounds += 1;
            let mut rest = Vec::new();
            for (nth, route) in round {
                let open = batch.copy_partners((join, *nth), route, replay);
                rest.extend((!open.is_empty()).then_some((*nth, (route, open))));
            }
            let lookups =
                rest.into_iter().map(|(nth, open)| batch.look_up((join, nth), open, replay));
            for partners in try_join_all(Vec::from_iter(lookups)).await? {
                let start = join.start_of(partners.nth);
                for &(at, place) in &partners.places {
                    if let Some(partner) = &partners.rows[place] {
                        batch.values[at * batch.width + start..][..partner.len()]
                            .clone_from_slice(partner);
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
        let Some(mut batch) = self.join_more(replay).await? else { return Ok(None) };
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
            let rows = rows.take_while(|row| allowance.admits(row.iter()));
            (Vec::from_iter(rows.map(|row| finish(row, &mut computed))), allowance)
        })
        .await;
        let row = |(&(probe, owner), row): (&(usize, usize), Result<Row>)| {
            Some((probe, row.inspect_err(|_| replay.fail(owner)).ok()?))
        };
        let rows = Vec::from_iter(batch.probes[batch.given..].iter().zip(finished).filter_map(row));
        batch.given += allowance.rows;
        self.begun.extend(allowance.is_spent.then_some(batch));
        replay.pace(allowance.paced_rows()).await.map(|()| Some(rows))
    }
}
