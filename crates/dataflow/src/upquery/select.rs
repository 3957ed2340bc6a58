//! Does for a materialization's rows what a replica does for a table's: tests the pins and applies the selection.
//!
//! A row that is wanted by its primary key is taken from its cell or its mirror if it has one. That is how a ranking is computed
//! without scanning the lists behind its hottest counts. A group that has no cell and proves heavy is asked of its owners, so
//! it is computed once however many keys are above it.

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use smallvec::SmallVec;
use weir_expr::Expr;
use weir_plan::{Found, Heads, Range, Route, Selection, Way};
use weir_planted::Bug;
use weir_types::{Key, PackedRow, Result, Row, SqlState, blocking};

use super::allowance::Allowance;
use super::helpers::Portion;
use super::outcome::Outcome;
use super::replay::{
    Owner, Piece, Pieces, Probe, Replay, Reuse, Rows, pinned, select, selection_of,
};

/// Opens the operator that computes the rows.
pub(super) type Open = fn(Arc<Route>, Arc<[Probe]>, &Replay) -> Box<dyn Rows>;

pub(super) struct Selecting {
    route: Arc<Route>,
    selection: Arc<Selection>,
    /// The probes that are computed, and which of all the probes each is.
    probes: Arc<[Probe]>,
    places: Vec<usize>,
    computed: Box<dyn Rows>,
    /// Those of its rows that an earlier batch had no room for.
    waiting: std::vec::IntoIter<(usize, Row)>,
    /// The rows that cells had, each with its probe and the owner of that.
    cached: Vec<(usize, usize, Row)>,
    /// An owner for each computed probe, if owners could give their rows, and whether each has had its row.
    owners: Option<Arc<[Owner]>>,
    is_found: Vec<bool>,
}

impl Selecting {
    pub fn new(
        (route, open): (Arc<Route>, Open),
        probes: Vec<Probe>,
        reuse: Reuse,
        replay: &Replay,
    ) -> Selecting {
        let primary = replay.sources.catalog.primary_key(&route.table);
        let columns = primary.columns.iter().copied().map(Some);
        let uses_cells = reuse >= Reuse::Cells
            && replay.transaction.is_none()
            && route.pins.iter().map(Expr::as_column).eq(columns);
        let (mut missing, mut places, mut cached) = (Vec::new(), Vec::new(), Vec::new());
        let is_sought = |&at: &usize| uses_cells && matches!(probes[at].portion, Portion::All);
        let sought = SmallVec::<[usize; 8]>::from_iter((0..probes.len()).filter(is_sought));
        let keys = sought.iter().map(|&at| Key::of(&probes[at].values[..route.pins.len()]));
        let keys = SmallVec::<[Key; 8]>::from_iter(keys);
        let mut is_lent = SmallVec::<[bool; 32]>::from_elem(false, probes.len());
        replay.sources.snapshot.lend(Heads::new(primary.id, &keys, 1), &mut |nth, head| {
            let (at, owner) = (sought[nth], probes[sought[nth]].owner);
            if head.is_complete {
                is_lent[at] = true;
                replay.charge(owner, 1);
                cached.extend(
                    head.rows.iter().map(|row| (at, owner, PackedRow::values_of(row).collect())),
                );
            }
        });
        for (at, probe) in probes.into_iter().enumerate().filter(|(at, _)| !is_lent[*at]) {
            missing.push(probe);
            places.push(at);
        }
        let may_be_kept = uses_cells
            && reuse == Reuse::Owners
            && matches!(route.way, Way::Groups(_))
            && replay.helpers.is_some()
            && missing.iter().all(|probe| matches!(probe.portion, Portion::All));
        let owners = may_be_kept.then(|| Replay::divide(&mut missing));
        let is_found = vec![false; owners.as_ref().map_or(0, |it| it.len())];
        let (probes, selection) = (Arc::from(missing), selection_of(&route, replay.sources));
        let inner = owners.as_ref().map(|owners| replay.within(owners));
        let computed = open(route.clone(), Arc::clone(&probes), inner.as_ref().unwrap_or(replay));
        let waiting = Default::default();
        Selecting { route, selection, probes, places, computed, waiting, cached, owners, is_found }
    }

    /// Whether `row` has the values of `probe` in the pins that are columns.
    fn has_values(&self, probe: &Probe, row: &Row) -> bool {
        let mut pins = self.route.pins.iter().zip(&probe.values);
        pins.all(|(pin, value)| pin.as_column().is_none_or(|at| row[at].sql_cmp(value).is_eq()))
    }

    /// Some more computed rows, or at last those that have proved heavy, from their owners.
    async fn compute(&mut self, replay: &Replay<'_>) -> Result<Option<Vec<(usize, Row)>>> {
        if let Some(mut rows) = self.computed.next(replay).await? {
            if self.owners.is_some() {
                let is_whole = |at| replay.is_live(at) || Bug::TakePartOfHeavyRow.is_planted();
                rows.retain(|(at, row)| is_whole(*at) && self.has_values(&self.probes[*at], row));
                rows.iter().for_each(|(at, _)| self.is_found[*at] = true);
            }
            return Ok(Some(rows));
        }
        let is_found = std::mem::take(&mut self.is_found);
        let is_wanted = |&at: &usize| {
            !is_found[at]
                && replay.outcome(at, ()) == Outcome::Heavy
                && replay.outer_of(at).is_some_and(|(outer, owner)| outer.may_go_on(owner))
        };
        let heavy = Vec::from_iter((0..is_found.len()).filter(is_wanted));
        if heavy.is_empty() {
            return Ok(None);
        }
        let kept = Vec::from_iter(heavy.into_iter().map(|at| self.kept_row(at, replay)));
        Ok(Some(try_join_all(kept).await?.into_iter().flatten().collect()))
    }

    async fn kept_row(&self, at: usize, replay: &Replay<'_>) -> Result<Option<(usize, Row)>> {
        let key = Key::of(&self.probes[at].values[..self.route.pins.len()]);
        match replay
            .sources
            .snapshot
            .ranges(vec![Range::head(self.route.table.primary, key, 1)])
            .await
        {
            Ok(heads) => {
                Ok(heads[0].rows.iter().next().map(|row| (at, PackedRow::values_of(row).collect())))
            }
            Err(error) if error.code == SqlState::UNFIT => {
                replay.fail(at);
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// What becomes of some `rows` of one `probe`.
    fn select<'r>(&self, probe: &Probe, rows: impl Iterator<Item = &'r Row>) -> Found {
        let pins = || self.route.pins.iter().zip(&probe.values);
        let rows = rows.filter(|row| self.has_values(probe, row));
        let selection =
            pinned(&self.selection, pins().filter(|(pin, _)| pin.as_column().is_none()));
        match *selection == Selection::default() {
            true => Found { rows: rows.cloned().collect(), ..Found::default() },
            false => select(&selection, rows),
        }
    }
}

#[async_trait]
impl Pieces for Selecting {
    async fn next(&mut self, replay: &Replay) -> Result<Option<Vec<Piece>>> {
        let inner = self.owners.as_ref().map(|owners| replay.within(owners));
        let inner = inner.as_ref();
        let cached = std::mem::take(&mut self.cached);
        if self.waiting.len() == 0 {
            match self.compute(inner.unwrap_or(replay)).await? {
                None if cached.is_empty() => return Ok(None),
                computed => self.waiting = computed.unwrap_or_default().into_iter(),
            }
        }
        let this = &*self;
        let (selected, allowance) = blocking::if_long(|| {
            let mut selected = Vec::from_iter(cached.iter().map(|(probe, owner, row)| {
                (*probe, *owner, select(&this.selection, std::iter::once(row)))
            }));
            let mut allowance = Allowance::start();
            let mut runs = this.waiting.as_slice().chunk_by(|a, b| a.0 == b.0);
            while let Some(run) = runs.next().filter(|_| !allowance.is_spent) {
                let probe = &this.probes[run[0].0];
                let outer = inner.and_then(|it| it.outer_of(probe.owner));
                let owner = outer.map_or(probe.owner, |(_, owner)| owner);
                let rows =
                    run.iter().map(|(_, row)| row).take_while(|row| allowance.admits(row.iter()));
                selected.push((this.places[run[0].0], owner, this.select(probe, rows)));
            }
            (selected, allowance)
        })
        .await;
        self.waiting.by_ref().take(allowance.rows).for_each(drop);
        if allowance.is_spent {
            replay.pace(allowance.paced_rows()).await?;
        }
        let piece = |(probe, owner, found): (usize, usize, Found)| {
            if !found.errors.is_empty() {
                replay.fail(owner);
            }
            Piece { probe, found, lane: None }
        };
        Ok(Some(selected.into_iter().map(piece).collect()))
    }
}
