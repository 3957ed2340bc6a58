//! Does for a materialization's rows what a replica does for a table's: tests the pins and applies the selection.
//!
//! A row that is wanted by its primary key is taken from its cell if it has one. That is how a ranking is computed
//! without scanning the lists behind its hottest counts.

use std::sync::Arc;

use async_trait::async_trait;
use weir_expr::Expr;
use weir_plan::{Found, Range, Route, Selection};
use weir_types::{Key, PackedRow, Result, Row, aside};

use super::replay::{Piece, Pieces, Portion, Probe, Replay, Rows, pinned, select, selection_of};

/// Opens the operator that computes the rows.
pub(super) type Open = fn(Arc<Route>, Arc<[Probe]>, &Replay) -> Box<dyn Rows>;

pub(super) struct Selecting {
    route: Arc<Route>,
    selection: Arc<Selection>,
    /// The probes that are computed, and which of all the probes each is.
    probes: Arc<[Probe]>,
    places: Vec<usize>,
    computed: Box<dyn Rows>,
    /// The rows that cells had, each with its probe and the owner of that.
    cached: Vec<(usize, usize, Row)>,
}

impl Selecting {
    pub fn new(
        (route, open): (Arc<Route>, Open),
        probes: Vec<Probe>,
        uses_cells: bool,
        replay: &Replay,
    ) -> Selecting {
        let primary = replay.sources.catalog.primary_key(&route.table);
        let columns = primary.columns.iter().copied().map(Some);
        let uses_cells = uses_cells && route.pins.iter().map(Expr::as_column).eq(columns);
        let (mut missing, mut places, mut cached) = (Vec::new(), Vec::new(), Vec::new());
        for (at, probe) in probes.into_iter().enumerate() {
            let range = || Range::head(primary.id, Key::of(&probe.values[..route.pins.len()]), 1);
            let uses_cells = uses_cells && matches!(probe.portion, Portion::All);
            let cell = uses_cells.then(|| replay.sources.snapshot.at_hand(&range())).flatten();
            let Some(head) = cell.filter(|head| head.is_complete) else {
                missing.push(probe);
                places.push(at);
                continue;
            };
            replay.charge(probe.owner, 1);
            let rows = head.rows.iter().map(|row| PackedRow::values_of(row).collect());
            cached.extend(rows.map(|row| (at, probe.owner, row)));
        }
        let (probes, selection) = (Arc::from(missing), selection_of(&route, replay.sources));
        let computed = open(route.clone(), Arc::clone(&probes), replay);
        Selecting { route, selection, probes, places, computed, cached }
    }

    /// What becomes of some `rows` of one `probe`.
    fn select(&self, probe: &Probe, rows: &[(usize, Row)]) -> Found {
        let pins = || self.route.pins.iter().zip(&probe.values);
        let has_values = |row: &&Row| {
            let mut columns = pins().filter_map(|(pin, value)| Some((pin.as_column()?, value)));
            columns.all(|(column, value)| row[column].sql_cmp(value).is_eq())
        };
        let rows = rows.iter().map(|(_, row)| row).filter(has_values);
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
        let (computed, cached) =
            (self.computed.next(replay).await?, std::mem::take(&mut self.cached));
        if computed.is_none() && cached.is_empty() {
            return Ok(None);
        }
        let (computed, this) = (computed.unwrap_or_default(), &*self);
        let selected = aside::if_long(|| {
            let cached = cached.iter().map(|(probe, owner, row)| {
                (*probe, *owner, select(&this.selection, std::iter::once(row)))
            });
            let computed = computed.chunk_by(|a, b| a.0 == b.0).map(|rows| {
                let probe = &this.probes[rows[0].0];
                (this.places[rows[0].0], probe.owner, this.select(probe, rows))
            });
            Vec::from_iter(cached.chain(computed))
        });
        let piece = |(probe, owner, found): (usize, usize, Found)| {
            if !found.errors.is_empty() {
                replay.fail(owner);
            }
            Piece { probe, found, lane: None }
        };
        Ok(Some(selected.await.into_iter().map(piece).collect()))
    }
}
