//! One batch of upqueries, as it follows a [`Route`]: what its operators share, and how they pass rows on.
//!
//! Each operator is opened with all its probes, and then asked for a round of rows at a time. So a level of a
//! route takes one round trip however many keys are wanted, and holds little however many rows those have.
//!
//! Every probe has an *owner*, the key of the batch that it is for. An owner that proves heavy, or for which an
//! expression fails, is given up alone. Operators then skip its probes, and whatever they have given for it means
//! nothing. A row that owners could give is an owner too, within that of its key.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use async_trait::async_trait;
use weir_exec::{Sources, Uncommitted};
use weir_expr::{Context, Expr};
use weir_plan::{Carried, Found, Reduce, Route, Selection, in_turn};
use weir_types::{Result, Row, Value, fuel};

use super::helpers::{Helpers, Portion};
use super::limits::{KEPT_ROW_FACTOR, LOOKUP_COST, ROW_FUEL, SLICE_ROWS};
use super::outcome::Outcome;

/// What the operators of one batch share.
pub(super) struct Replay<'a> {
    pub sources: Sources<'a>,
    /// The transaction whose writes are seen, and whose reads are recorded.
    pub transaction: Option<&'a Uncommitted>,
    /// Present if other workers can share the work.
    pub helpers: Option<&'a dyn Helpers>,
    max_cost: u64,
    owners: Arc<[Owner]>,
    /// The replay whose owners its own are within.
    outer: Option<&'a Replay<'a>>,
    rows_since_pause: AtomicUsize,
}

#[derive(Default)]
pub(super) struct Owner {
    outer: usize,
    cost: AtomicU64,
    is_heavy: AtomicBool,
    has_failed: AtomicBool,
}

/// One set of values for a route's pins.
#[derive(Clone)]
pub(super) struct Probe {
    pub owner: usize,
    pub values: Vec<Value>,
    pub portion: Portion,
}

/// From where a row that is wanted by its primary key may be taken, rather than computed.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Reuse {
    Nothing,
    Cells,
    /// Those, and for a heavy group its owners.
    Owners,
}

/// What a route's selection has made of some rows of one probe.
pub(super) struct Piece {
    pub probe: usize,
    pub found: Found,
    /// Where they came from, if that was an index.
    pub lane: Option<Lane>,
}

/// One lookup in an index, whose pages come in order.
#[derive(Clone, Copy)]
pub(super) struct Lane {
    pub id: usize,
    pub has_ended: bool,
    /// Whether its rows come in the index's order, which a transaction's own do not.
    pub is_sorted: bool,
}

/// An operator that gives what a route's selection makes of its rows.
#[async_trait]
pub(super) trait Pieces: Send + Sync {
    /// Some more, which may be none, unless it has ended.
    async fn next(&mut self, replay: &Replay) -> Result<Option<Vec<Piece>>>;
}

/// An operator that gives whole rows of a materialization, each with its probe. They may not have its values.
#[async_trait]
pub(super) trait Rows: Send + Sync {
    async fn next(&mut self, replay: &Replay) -> Result<Option<Vec<(usize, Row)>>>;
}

impl Probe {
    pub fn new(owner: usize, values: Vec<Value>) -> Probe {
        Probe { owner, values, portion: Portion::All }
    }

    /// The same for a route to a source.
    pub fn carried(&self, to: &Carried) -> Probe {
        let values = to.places.iter().map(|&at| self.values[at].clone()).collect();
        Probe { owner: self.owner, values, portion: self.portion.clone() }
    }
}

impl<'a> Replay<'a> {
    pub fn new(
        sources: Sources<'a>,
        transaction: Option<&'a Uncommitted>,
        helpers: Option<&'a dyn Helpers>,
        owners: usize,
        max_cost: Option<u64>,
    ) -> Replay<'a> {
        let helpers = helpers.filter(|_| transaction.is_none());
        let owners = (0..owners).map(|_| Owner::default()).collect();
        let max_cost = max_cost.unwrap_or(u64::MAX);
        Replay {
            sources,
            transaction,
            helpers,
            max_cost,
            owners,
            outer: None,
            rows_since_pause: 0.into(),
        }
    }

    /// Makes each of some `probes` an owner of its own, in a replay [within](Self::within) this one.
    pub fn divide(probes: &mut [Probe]) -> Arc<[Owner]> {
        let own = |(at, probe): (usize, &mut Probe)| Owner {
            outer: std::mem::replace(&mut probe.owner, at),
            ..Owner::default()
        };
        probes.iter_mut().enumerate().map(own).collect()
    }

    /// A replay of `owners` that may each prove heavy by themselves. Those that do not are charged to the outer ones.
    pub fn within(&self, owners: &Arc<[Owner]>) -> Replay<'_> {
        let light = self.helpers.map_or(u64::MAX, |it| it.max_light_cost());
        let max_cost =
            light.saturating_mul(if self.max_cost > light { KEPT_ROW_FACTOR } else { 1 });
        let (owners, outer) = (owners.clone(), Some(self));
        Replay { max_cost, owners, outer, rows_since_pause: 0.into(), ..*self }
    }

    pub fn is_unlimited(&self) -> bool {
        self.max_cost == u64::MAX
    }

    /// The replay that it is within, and the owner there that `owner` is within.
    pub fn outer_of(&self, owner: usize) -> Option<(&Replay<'a>, usize)> {
        Some((self.outer?, self.owners[owner].outer))
    }

    pub fn charge(&self, owner: usize, cost: u64) {
        let account = &self.owners[owner];
        account.cost.fetch_add(cost, Relaxed);
        if let Some((outer, owner)) =
            self.outer_of(owner).filter(|_| !account.is_heavy.load(Relaxed))
        {
            outer.charge(owner, cost);
        }
    }

    /// Whether anything more may be looked up for `owner`. If that is because of its cost, it is heavy from now on.
    pub fn may_go_on(&self, owner: usize) -> bool {
        let (account, outer) = (&self.owners[owner], self.outer_of(owner));
        let cost = account.cost.load(Relaxed);
        if cost > self.max_cost
            && !account.is_heavy.swap(true, Relaxed)
            && let Some((outer, owner)) = outer
        {
            // All but a lookup is refunded.
            outer.charge(owner, LOOKUP_COST.wrapping_sub(cost));
        }
        self.is_live(owner) && outer.is_none_or(|(outer, owner)| outer.may_go_on(owner))
    }

    pub fn is_live(&self, owner: usize) -> bool {
        let Owner { is_heavy, has_failed, .. } = &self.owners[owner];
        !is_heavy.load(Relaxed)
            && !has_failed.load(Relaxed)
            && self.outer_of(owner).is_none_or(|(outer, owner)| outer.is_live(owner))
    }

    pub fn fail(&self, owner: usize) {
        self.owners[owner].has_failed.store(true, Relaxed);
        self.outer_of(owner).inspect(|(outer, owner)| outer.fail(*owner));
    }

    /// What has become of `owner`, which has come to `value` unless it was given up.
    pub fn outcome<T>(&self, owner: usize, value: T) -> Outcome<T> {
        let Owner { cost, is_heavy, has_failed, .. } = &self.owners[owner];
        match (has_failed.load(Relaxed), is_heavy.load(Relaxed)) {
            (true, _) => Outcome::Failed,
            (_, true) => Outcome::Heavy,
            _ => Outcome::Done { value, cost: cost.load(Relaxed) },
        }
    }

    /// Counts the handling of so many `rows`, and lets other work run now and then.
    pub async fn pace(&self, rows: usize) -> Result<()> {
        fuel::count(rows as u64 * ROW_FUEL);
        let outermost = std::iter::successors(Some(self), |it| it.outer).last().unwrap_or(self);
        if outermost.rows_since_pause.fetch_add(rows, Relaxed) + rows < SLICE_ROWS {
            return Ok(());
        }
        outermost.rows_since_pause.store(0, Relaxed);
        self.sources.snapshot.pause().await
    }
}

/// The selection of `route`, with the window time written in.
pub(super) fn selection_of(route: &Route, sources: Sources) -> Arc<Selection> {
    if !route.is_timed {
        return route.selection.clone();
    }
    let context = Context::at(sources.snapshot.window_time());
    let filter = route.selection.filter.as_ref().map(|filter| filter.bind(&context));
    Arc::new(Selection { filter, ..Selection::clone(&route.selection) })
}

/// `selection`, for only the rows at which each of some pins has its value. A row of another key cannot fail it.
pub(super) fn pinned<'p>(
    selection: &Arc<Selection>,
    pins: impl Iterator<Item = (&'p Expr, &'p Value)>,
) -> Arc<Selection> {
    let test =
        |(pin, value): (&Expr, &Value)| pin.clone().not_distinct(Expr::Literal(value.clone()));
    let mut tests = Vec::from_iter(pins.map(test));
    if tests.is_empty() {
        return selection.clone();
    }
    tests.sort_by_key(Expr::can_fail);
    // The filter may be what keeps a computed pin from failing.
    let guarded = tests.split_off(tests.partition_point(|test| !test.can_fail()));
    tests.extend(selection.filter.iter().cloned().chain(guarded));
    Arc::new(Selection { filter: in_turn(tests), ..Selection::clone(selection) })
}

/// What `selection` makes of `rows`, here rather than at a replica.
pub(super) fn select<'r>(selection: &Selection, rows: impl Iterator<Item = &'r Row>) -> Found {
    let mut rows = rows.peekable();
    let Some(first) = rows.next() else { return Found::default() };
    // A partner is one row, which is less work than a collector is to make.
    if selection.reduce == Reduce::Rows
        && rows.peek().is_none()
        && let Ok(row) = selection.select(first)
    {
        return Found { rows: row.map_or(Vec::new(), |row| vec![row]), ..Found::default() };
    }
    let mut collector = selection.collector();
    collector.push(first);
    rows.for_each(|row| collector.push(row));
    collector.finish()
}
