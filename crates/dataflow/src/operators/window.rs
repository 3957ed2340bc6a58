//! Windows of time: groups that count a row only while it is within edges which move with the time.
//!
//! To its groups, a row that leaves a window is a row that is deleted. A move of the time costs only those rows.
//! They are a span of a table's index, which is [read ahead](crate::flows), so most moves cost no lookup. If the
//! source is a materialization, each such row is followed up to it from the table that is the value's [`Origin`](weir_plan::Origin).
//!
//! A value that has no origin, such as a time plus a partner's interval, is found by scanning the source.

use weir_expr::Comparison;
use weir_plan::{Edge, Groups, Range};
use weir_planted::Bug;
use weir_types::{HashSet, IndexId, Key, PackedRow, Position, Value};

use super::arena::{Region, RowRef, Stop};
use super::boundary::{Fact, Question};
use super::nodes::{GroupsPlan, Kind, Timeline};
use super::state::{Pages, Task};
use super::work::Work;
use crate::limits::{LIST_PAGE_ROWS, LOOKAHEAD_MICROS, STRETCH_ROWS};
use crate::planted;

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
        row: RowRef,
        at: Position,
        edges: &mut Option<Vec<Value>>,
    ) -> Result<bool, Stop> {
        let Some(window) = &groups.window else { return Ok(true) };
        if edges.is_none() {
            *edges = window.edges_at(self.step(at).window_time()).ok();
        }
        Ok(window.contains(&self.arena[row][window.column], edges.as_ref().ok_or(Stop::Unknown)?))
    }

    /// Moves a window over the rows that its source had before the step with this number. That step's own changes
    /// count by the new edges.
    pub(super) fn count_crossing(
        &mut self,
        number: usize,
        plan: &GroupsPlan,
        step: usize,
    ) -> Result<(), Stop> {
        let window = plan.groups.window.as_ref().expect("it has a tick");
        let (before, after) = (&self.steps[step - 1], &self.steps[step]);
        let [from, to] = [before, after].map(|step| window.edges_at(step.window_time()));
        let (from, to) = from.ok().zip(to.ok()).ok_or(Stop::Unknown)?;
        let moved = || window.edges.iter().enumerate().filter(|&(nth, _)| from[nth] != to[nth]);
        if moved().next().is_none() || Bug::KeepRowsThatLeaveWindow.is_planted() {
            return Ok(());
        }
        let (timelines, mut lists) = (plan.timelines.as_ref().ok_or(Stop::Unknown)?, Vec::new());
        for (nth, edge) in moved() {
            let ends = [start_of(edge, &from[nth])?, start_of(edge, &to[nth])?];
            for (line, Timeline { index, .. }) in timelines.iter().enumerate() {
                let pages = self.crossing(number, edge, span(*index, &ends), before.position);
                lists.push(pages.map(|pages| (line, pages)));
            }
        }
        let lists = lists.into_iter().collect::<Result<Vec<_>, _>>()?;
        let mut seen = HashSet::default();
        for (line, pages) in &lists {
            let Timeline { path, primary, picker, .. } = &timelines[*line];
            for packed in pages.iter().flat_map(|page| page.iter()) {
                let key = || picker.key(packed, primary);
                if !path.is_empty() {
                    self.climb(number, (step, *line, path.len()), key());
                } else if lists.len() == 1 || seen.insert(key()) {
                    // A row may cross several edges.
                    self.arena.clear_scratch();
                    let row = picker.unpack(packed, self.arena, Region::Scratch);
                    self.count_move(number, plan, row, [&from, &to], after.position)?;
                }
            }
        }
        Ok(())
    }

    /// The rows of a `range` that an `edge` has moved over, as they are `at` a position.
    fn crossing(
        &mut self,
        number: usize,
        edge: &Edge,
        range: Range,
        at: Position,
    ) -> Result<Pages, Stop> {
        if let Some(prefix) = self.kept.at_hand(&range, at).filter(|prefix| prefix.is_complete) {
            return Ok([prefix.rows].into());
        }
        let (catalog, last) = (&self.graph.nodes.catalog, &self.steps[self.steps.len() - 1]);
        let times =
            [self.steps[0].window_time(), last.window_time().saturating_add(LOOKAHEAD_MICROS)];
        if let [Some(start), Some(end)] = times.map(|it| start_of(edge, &edge.at(it).ok()?).ok())
            && catalog.index(range.index).is_some_and(|index| catalog.is_on_disk(index))
        {
            let ahead = Range { rows: STRETCH_ROWS, ..span(range.index, &[start, end]) };
            self.ask(Question::Ahead(ahead))?;
        }
        self.list(number, range, at)
    }

    /// Gives a window the task of following the row with `key`, which is at some depth of a timeline's path.
    fn climb(&mut self, number: usize, (step, line, depth): (usize, usize, usize), key: Key) {
        self.hold(&key, None);
        let (state, at) = (&mut self.states[number], self.steps[step].position);
        if depth > 0 || state.reached.insert((0, at, key.clone())) {
            state.tasks.push_back(Task::Crossing((step, line, depth), key));
        }
    }

    /// Follows such a row one node up, or counts it if it is the source's.
    pub(super) fn follow_crossing(
        &mut self,
        number: usize,
        plan: &GroupsPlan,
        (step, line, depth): (usize, usize, usize),
        key: &Key,
    ) -> Result<(), Stop> {
        let (before, after) = (&self.steps[step - 1], &self.steps[step]);
        let (path, then) =
            (&plan.timelines.as_ref().expect("it has one")[line].path, [before.position; 2]);
        let Some(&(above, nth)) = path[..depth].last() else {
            let source = self.graph.node(number).sources[0];
            if self.may_pass(self.graph.uses[number].gate(0), (key, then))?
                && let [Some(row), _] = self.rows(source, key, then)?
            {
                let window = plan.groups.window.as_ref().expect("it has a tick");
                let [from, to] = [before, after].map(|step| window.edges_at(step.window_time()));
                let (from, to) = from.ok().zip(to.ok()).ok_or(Stop::Unknown)?;
                self.count_move(number, plan, row, [&from, &to], after.position)?;
            }
            return Ok(());
        };
        let (node, next) = (self.graph.node(above), (step, line, depth - 1));
        match &node.kind {
            Kind::Groups(groups) => {
                if let [Some(row), _] = self.rows(node.sources[0], key, then)? {
                    self.climb(number, next, Key::of(groups.key_of(&self.arena[row])?));
                }
            }
            // Only a many-to-one join has a source whose key is its own.
            Kind::Join(_) if nth == 0 => self.climb(number, next, key.clone()),
            _ if nth == 0 && planted::has(Bug::TakeSideForPair) => {
                self.climb(number, next, key.clone())
            }
            _ if Bug::KeepRowsWhosePartnerLeaves.is_planted() => {}
            Kind::Table => unreachable!("a table has no source"),
            Kind::Join(_) | Kind::Pairs(_) => {
                let most = self.most_rows(number);
                let question = Question::Referrers(node.table.id, nth, key.clone(), then[0], most);
                let Fact::Rows(pages) = self.ask(question)? else { return Err(Stop::Unknown) };
                for packed in pages.iter().flat_map(|page| page.iter()) {
                    self.climb(number, next, Key::of(PackedRow::values_of(packed)));
                }
            }
        }
        Ok(())
    }

    /// Counts a `row` of the source in or out, if the `edges` have moved over it `at` a position.
    fn count_move(
        &mut self,
        number: usize,
        plan: &GroupsPlan,
        row: RowRef,
        edges: [&[Value]; 2],
        at: Position,
    ) -> Result<(), Stop> {
        let window = plan.groups.window.as_ref().expect("it has a tick");
        match edges.map(|edges| i64::from(window.contains(&self.arena[row][window.column], edges)))
        {
            [was, is] if was == is => Ok(()),
            [was, is] => self.count(number, plan, (row, is - was), at),
        }
    }
}
