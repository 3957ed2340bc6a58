//! Divides the list that a route starts from into the portions of a [scatter](super::scatter).
//!
//! A row goes to the worker that holds the first thing which is looked up for it. That is only a matter of cost.
//! A list that proves short is one portion, which stays here.

use std::collections::VecDeque;
use std::sync::Arc;

use async_trait::async_trait;
use weir_expr::Expr;
use weir_plan::{Carried, Derivation, Found, Reduce, Route, Selection, Way};
use weir_types::{Key, Lease, PackedRow, PackedRows, Packer, Result, ShardId};

use super::helpers::{Helpers, Portion};
use super::limits::{
    LEAST_PORTION_BYTES, LEAST_SCATTERED_ROWS, MAX_PORTION_BYTES, PORTION_ROWS, SCATTER_SHARE,
    SCATTERED_ROWS_PER_WORKER,
};
use super::replay::{Piece, Pieces, Probe, Replay};

/// The number of no worker.
const HERE: usize = usize::MAX;

/// The route to a feed, its probe, and the column of its rows by which they are best dealt.
type Source = (Arc<Route>, Probe, Option<usize>);

pub(super) struct Feed {
    rows: Box<dyn Pieces>,
    column: Option<usize>,
    /// The rows so far, until there are enough to scatter.
    first: Option<Packer>,
    least_rows: usize,
    /// The worker of each shard, and the next portion of each worker.
    holders: Vec<usize>,
    portions: Vec<Packer>,
    /// The most rows and bytes in a portion, and how many have been filled.
    max_size: (usize, usize),
    filled: usize,
    lease: Lease,
}

/// The input of a join over whose rows it distributes, and the column of those that leads to a partner.
pub(super) fn first_input(route: &Route) -> Option<(&Carried, Option<usize>)> {
    match (&route.way, route.table.derivation.as_deref()) {
        (Way::Join(joining), Some(Derivation::Join(join))) => {
            let varies = |&column: &usize| {
                join.part_of(column) == 0 && !route.pins.contains(&Expr::Column(column))
            };
            let leads = joining.rounds.iter().flatten().filter_map(|(nth, partner)| {
                let column =
                    Some(join.parts[*nth].key[partner.driver().sharding_pin()?]).filter(varies)?;
                // A partner that is computed is dearer than a row.
                Some((matches!(partner.way, Way::Index(_)), column))
            });
            Some((&joining.root, leads.min().map(|(_, column)| column)))
        }
        (Way::Referrers(referring), Some(Derivation::Join(join))) => {
            let (pin, key) =
                (referring.then.driver().sharding_pin(), &join.parts[referring.nth].key);
            Some((&referring.partner, pin.filter(|&pin| pin < key.len())))
        }
        (Way::Pairs(pairing), Some(Derivation::Pairs(pairs))) => {
            let (Carried { places, route }, on) = (&pairing.second, &pairs.sides[pairing.nth].on);
            let joined = route.driver().sharding_pin().and_then(|it| it.checked_sub(places.len()));
            Some((&pairing.first, joined.map(|nth| on[nth])))
        }
        _ => None,
    }
}

impl Feed {
    /// The feed of a `probe` of `route`, if that is a join whose rows all come from one.
    pub fn source(route: &Arc<Route>, probe: &Probe) -> Option<Source> {
        first_input(route)?;
        let mut source = (route, probe.clone(), None);
        while let Some((input, column)) = first_input(source.0) {
            let probe = source.1.carried(input);
            // A probe for NULL also finds the rows that have no partner.
            let is_null = probe.values.iter().all(|value| value.is_null());
            (!is_null || !matches!(source.0.way, Way::Referrers(_))).then_some(())?;
            source = (&input.route, probe, column);
        }
        Some((source.0.clone(), source.1, source.2))
    }

    /// Each worker holds some `shards`.
    pub fn new(
        (mut route, probe, column): Source,
        shards: &[Vec<ShardId>],
        helpers: &dyn Helpers,
        replay: &Replay,
    ) -> Feed {
        if let Way::Index(access) = &route.way {
            let packed = Selection { reduce: Reduce::Packed, ..Selection::clone(&route.selection) };
            let (table, pins, way) =
                (route.table.clone(), route.pins.clone(), Way::Index(access.clone()));
            route = Arc::new(Route { table, pins, selection: packed.into(), way, ..*route });
        }
        let mut holders = vec![0; replay.sources.snapshot.shard_count().into()];
        for (worker, shards) in shards.iter().enumerate() {
            shards.iter().for_each(|shard| holders[usize::from(shard.0)] = worker);
        }
        let (budget, forced) =
            (replay.sources.budget, helpers.forced_sizes().map(|(rows, _)| rows));
        let max_bytes = budget.limit() / SCATTER_SHARE / shards.len();
        let least_rows = LEAST_SCATTERED_ROWS.max(SCATTERED_ROWS_PER_WORKER * shards.len());
        Feed {
            rows: replay.open(&route, vec![probe]),
            column,
            first: Some(Packer::default()),
            least_rows: forced.unwrap_or(least_rows),
            holders,
            portions: shards.iter().map(|_| Packer::default()).collect(),
            max_size: (PORTION_ROWS, max_bytes.clamp(LEAST_PORTION_BYTES, MAX_PORTION_BYTES)),
            filled: 0,
            lease: budget.lease(),
        }
    }

    /// From now on a portion has at most so many `rows`.
    pub fn limit_portions(&mut self, rows: usize) {
        self.max_size.0 = self.max_size.0.min(rows);
    }

    /// Reads some more rows, and adds the portions that those fill to `ready`. Says whether there may be more.
    pub async fn deal(
        &mut self,
        ready: &mut VecDeque<(usize, Portion)>,
        replay: &Replay<'_>,
    ) -> Result<bool> {
        let Some(pieces) = self.rows.next(replay).await? else {
            let rest =
                self.portions.drain(..).enumerate().chain(self.first.take().map(|it| (HERE, it)));
            let rest = rest.filter(|(_, rows)| rows.size().0 > 0);
            ready.extend(rest.map(|(worker, rows)| (worker, Portion::Rows(rows.finish()))));
            return Ok(false);
        };
        for Piece { found: Found { rows, mut packed, .. }, .. } in pieces {
            let mut packer = Packer::default();
            rows.iter().for_each(|row| packer.pack(row));
            packed.push(packer.finish());
            packed.iter().flat_map(PackedRows::iter).for_each(|row| self.place(row, ready));
        }
        let held = self.portions.iter().chain(&self.first);
        self.lease.resize(held.map(|rows| rows.size().1).sum()).map(|()| true)
    }

    fn place(&mut self, row: &[u8], ready: &mut VecDeque<(usize, Portion)>) {
        if let Some(first) = &mut self.first {
            first.push(row);
            let (rows, bytes) = first.size();
            if rows > self.least_rows || bytes > self.max_size.1 * self.portions.len() {
                let first = self.first.take().expect("it has the row").finish();
                first.iter().for_each(|row| self.place(row, ready));
            }
            return;
        }
        let holder =
            self.column.and_then(|column| PackedRow::column_of(row, column)).map(|value| {
                let mut key = Key::EMPTY;
                key.push_packed(value);
                self.holders[usize::from(key.shard(self.holders.len() as u16).0)]
            });
        let worker = holder.unwrap_or(self.filled % self.portions.len());
        let portion = &mut self.portions[worker];
        portion.push(row);
        // Where a test has made the first portions tiny, they soon grow.
        let max_rows = self.max_size.0.min(self.least_rows << (self.filled / 8).min(16));
        if portion.size().0 >= max_rows || portion.size().1 >= self.max_size.1 {
            ready.push_back((worker, Portion::Rows(std::mem::take(portion).finish())));
            self.filled += 1;
        }
    }
}

/// Stands for the feed, where a portion of it is computed.
pub(super) struct Dealt(pub Option<PackedRows>);

#[async_trait]
impl Pieces for Dealt {
    async fn next(&mut self, _: &Replay) -> Result<Option<Vec<Piece>>> {
        Ok(self.0.take().map(|rows| {
            let rows = rows.iter().map(|row| PackedRow::values_of(row).collect()).collect();
            vec![Piece { probe: 0, found: Found { rows, ..Found::default() }, lane: None }]
        }))
    }
}
