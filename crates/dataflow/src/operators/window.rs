//! Windows of time: groups that count a row only while it is within edges which move with the time.
//!
//! The window time moves by a bare tick in the log. To its groups, a row that leaves a window then is a row that
//! is deleted. Those rows are a range of an index on the window's column, which is [read ahead](crate::upcoming). None is read while the edge stays
//! where it is, as that of `current_date` does all day.

use weir_expr::{Comparison, SortKey};
use weir_plan::{Catalog, Edge, Groups, Index, Range, RowOrder};
use weir_planted::Bug;
use weir_types::{HashSet, IndexId, Key, Position, Value};

use super::groups::Plan;
use super::work::{Stop, Work};
use crate::limits::{LIST_PAGE_ROWS, LOOKAHEAD_MICROS};

/// The index in which to find the rows that cross an edge of the window of `groups`, with the columns that are `read`.
pub(super) fn index_for(groups: &Groups, read: &[usize], catalog: &Catalog) -> Option<IndexId> {
    let by = SortKey::ascending(groups.window.as_ref()?.column);
    let mut indexes = catalog.indexes_of(groups.source).iter();
    let is_whole = |index: &Index| {
        let sorted = RowOrder::of(index, catalog).columns;
        let mut others = read.iter().filter(|&&column| sorted.iter().all(|by| by.column != column));
        index.held.as_ref().is_none_or(|held| others.all(|column| held.contains(column)))
    };
    let fits =
        |index: &Index| index.ready && index.sort_key(index.columns[0]) == by && is_whole(index);
    indexes.find(|index| fits(index)).map(|index| index.id)
}

/// The least sort key of a row that is on the upper side of an `edge`, when that is at `place`.
fn start_of(edge: &Edge, place: &Value) -> Result<Key, Stop> {
    let key = Key::of([Some(place).filter(|place| !place.is_null()).ok_or(Stop::Unknown)?]);
    Ok(if matches!(edge.comparison, Comparison::Ge | Comparison::Lt) { key } else { key.past() })
}

/// The rows of `index` from the least of some sort keys to the greatest.
fn span(index: IndexId, ends: &[Key]) -> Range {
    let bounds = ends.iter().min().cloned().zip(ends.iter().max().cloned()).map(Box::new);
    Range { bounds, ..Range::head(index, Key::EMPTY, LIST_PAGE_ROWS) }
}

impl Work<'_> {
    /// Whether `groups` count a row of their source `at` a position, where their `edges` may be known already.
    pub(super) fn is_within_window(
        &self,
        groups: &Groups,
        row: &[Value],
        at: Position,
        edges: &mut Option<Vec<Value>>,
    ) -> Result<bool, Stop> {
        let Some(window) = &groups.window else { return Ok(true) };
        if edges.is_none() {
            *edges = window.edges_at(self.step(at).window_time()).ok();
        }
        Ok(window.contains(&row[window.column], edges.as_ref().ok_or(Stop::Unknown)?))
    }

    /// Moves a window over the rows that its source had before the step with this number. That step's own changes
    /// count by the new edges.
    pub(super) fn count_crossing(
        &mut self,
        number: usize,
        plan: &Plan,
        step: usize,
    ) -> Result<(), Stop> {
        let window = self.groups(number).window.as_ref().expect("it has a tick");
        let (before, after) = (&self.steps[step - 1], &self.steps[step]);
        let [from, to] = [before, after].map(|step| window.edges_at(step.window_time()));
        let (from, to) = from.ok().zip(to.ok()).ok_or(Stop::Unknown)?;
        let (source, mut lists) = (self.graph.node(self.graph.node(number).sources[0]), Vec::new());
        for (nth, edge) in window.edges.iter().enumerate().filter(|&(nth, _)| from[nth] != to[nth])
        {
            let index = plan.by_time.ok_or(Stop::Unknown)?;
            let mut ends = vec![start_of(edge, &from[nth])?, start_of(edge, &to[nth])?];
            let crossing = self.kept.at_hand(&span(index, &ends), before.position);
            if let Some(prefix) = crossing.filter(|prefix| prefix.is_complete) {
                lists.push(Ok([prefix.rows].into()));
                continue;
            }
            // Of a table, the rows for the next moves are kept.
            let soon = edge.at(after.window_time().saturating_add(LOOKAHEAD_MICROS)).ok();
            let soon = soon.filter(|_| source.table.derivation.is_none());
            ends.extend(soon.and_then(|place| start_of(edge, &place).ok()));
            lists.push(self.list(number, span(index, &ends), before.position));
        }
        let lists = lists.into_iter().collect::<Result<Vec<_>, _>>()?;
        let primary = &source.primary;
        let (mut seen, mut row) = (HashSet::default(), Vec::new());
        for packed in lists.iter().flatten().flat_map(|page| page.iter()) {
            plan.picker.unpack(packed, &mut row);
            let is_within = |edges| i64::from(window.contains(&row[window.column], edges));
            let gain = is_within(&to) - is_within(&from);
            // A row may cross several edges.
            let is_new =
                lists.len() == 1 || seen.insert(Key::of(primary.iter().map(|&it| &row[it])));
            if gain != 0 && is_new && !Bug::KeepRowsThatLeaveWindow.is_planted() {
                self.count(number, plan, (&row, gain), after.position)?;
            }
        }
        Ok(())
    }
}
