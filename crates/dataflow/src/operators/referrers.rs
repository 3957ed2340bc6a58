//! Finds the rows of a join that a change to a partner may touch.
//!
//! A partner is found through an earlier part, so its referrers are the rows of that part which hold its key,
//! and theirs in turn, as far as the root. They are a list of an index as it was before the flow's entries, and
//! the *newcomers*: rows that an earlier one of those entries has made refer to it.
//!
//! Such lists become cells, and their rows need no lookup of their own if the index has the columns that are read.
//! Where no index has them, as for an expression, the join's own rows with that key are
//! found by an upquery, just before the change.
//!
//! A row too many costs a needless comparison. A row too few is a wrong answer.

use smallvec::SmallVec;
use weir_plan::{Index, Range, StoredJoin};
use weir_planted::Bug;
use weir_types::{IndexId, Key, PackedRow, Position};

use super::arena::Region;
use super::flow::{Fact, Question};
use super::join::{Plan, part_with};
use super::nodes::{Kind, Nodes, Sketch};
use super::state::History;
use super::table::Columns;
use super::work::{Action, Stop, Task, Work};
use crate::limits::{CHANGES_PER_COST, CHANGES_PER_TASK, FIRST_LIST_ROWS, LOOKUP_COST};
use crate::planted;

/// The way from a partner's row to those of an earlier part.
pub(super) struct Link {
    /// The number of that part.
    part: usize,
    /// The columns of the partner's key by which its rows are found.
    key: SmallVec<[usize; 2]>,
    /// Whether those are all its columns, in order.
    is_whole: bool,
    /// Absent if those are its primary key.
    list: Option<Box<List>>,
    /// The columns of the partner's key that are the same for all referrers, and their values.
    fixed: Vec<(usize, Key)>,
}

struct List {
    index: IndexId,
    /// The earlier part's columns that the index starts with, and how to get them.
    columns: Vec<usize>,
    sketch: Sketch,
    /// The columns that its rows have, if they are a table's.
    held: Option<Columns>,
}

impl Link {
    /// The link of part `nth`, unless no index leads from it.
    pub fn of(join: &StoredJoin, nth: usize, sources: &[usize], nodes: &Nodes) -> Option<Link> {
        let key = &join.parts[nth].key;
        let given = |&column: &usize| {
            let part = part_with(join, column);
            (part, &join.parts[part].columns[column - join.start_of(part)])
        };
        let given = Vec::from_iter(key.iter().map(given));
        let fixed = given.iter().enumerate().filter(|(_, (part, _))| *part == 0);
        let fixed = fixed.filter_map(|(at, (_, expr))| Some((at, Key::of([expr.as_literal()?]))));
        // A part of the key may be that of very many rows.
        let is_enough = |places: &Vec<usize>| {
            let is_given = |at| places.contains(&at) || fixed.clone().any(|(it, _)| it == at);
            !places.is_empty() && (0..key.len()).all(is_given)
        };
        let link = |part, places: Vec<usize>, list| Link {
            part,
            is_whole: places.iter().copied().eq(0..key.len()),
            key: places.into(),
            list,
            fixed: fixed.clone().collect(),
        };
        let through = |part: usize| {
            let node = nodes.get(sources[part]);
            let place = |&column: &usize| {
                given.iter().position(|(of, expr)| *of == part && expr.as_column() == Some(column))
            };
            if let Some(key) = node.primary.iter().map(place).collect::<Option<Vec<_>>>() {
                return Some(link(part, key, None));
            }
            let lead = |index: &Index| Vec::from_iter(index.key_columns().iter().map_while(place));
            let indexes =
                nodes.catalog.indexes_of(node.table.id).iter().filter(|index| index.ready);
            let index = indexes.rev().max_by_key(|index| lead(index).len())?;
            let key = Some(lead(index)).filter(is_enough)?;
            let columns = index.columns[..key.len()].to_vec();
            let lacks = |it: &usize| {
                !nodes.catalog.holds(index, *it) && !planted::has(Bug::TakeNarrowRowAsWhole)
            };
            let held = matches!(node.kind, Kind::Table)
                .then(|| Columns::without(node.picker.columns.iter().copied().filter(lacks)));
            let list = List { index: index.id, sketch: node.sketch(&columns), columns, held };
            Some(link(part, key, Some(list.into())))
        };
        (0..nth).rev().filter_map(through).max_by_key(|link| (link.list.is_none(), link.key.len()))
    }

    /// Whether following it takes a lookup.
    pub fn is_list(&self) -> bool {
        self.list.is_some()
    }

    /// What the earlier part's rows have if they refer to the partner with `key`, unless none can.
    fn key_for(&self, key: Key) -> Option<Key> {
        if self.is_whole && self.fixed.is_empty() {
            return Some(key);
        }
        let column = |nth: usize| key.columns().nth(nth).expect("it is a partner's key");
        self.fixed.iter().all(|(nth, value)| column(*nth) == value.as_bytes()).then(|| {
            let mut held = Key::EMPTY;
            self.key.iter().for_each(|&nth| held.extend(&Key::from_bytes(column(nth))));
            held
        })
    }
}

impl Work<'_> {
    /// Gives a join a task for each changed row that a later change may have to be followed to.
    pub(super) fn list_newcomers(&mut self, number: usize, plan: &Plan) {
        let mut latest = Position(0);
        for (nth, part) in plan.parts.iter().enumerate().skip(1).rev() {
            // A change to a later part may reach this one.
            let touched = self.states[part.source].touched.iter();
            latest = touched.fold(latest, |latest, (at, _)| latest.max(*at));
            if let Some(link) = part.link.as_ref().filter(|link| link.is_list())
                && let earlier = plan.parts[link.part].source
                && self.states[earlier].touched.iter().any(|(at, _)| *at < latest)
                && !Bug::MissNewReferrers.is_planted()
            {
                self.states[number].tasks.push_back(Task::Each(Action::Newcomer(nth), earlier, 0));
            }
        }
    }

    /// Notes which row of part `nth` the changed row with `key` now refers to.
    pub(super) fn note_newcomer(
        &mut self,
        number: usize,
        plan: &Plan,
        (nth, at, key): (usize, Position, &Key),
    ) -> Result<(), Stop> {
        let link = plan.parts[nth].link.as_ref().expect("it has a task");
        let List { columns, sketch, .. } = link.list.as_deref().expect("for a list");
        let source = self.graph.node(number).sources[link.part];
        if let [Some(row), _] = self.sketches(source, (key, [at; 2]), sketch)? {
            self.hold(key, None);
            let newcomers = self.states[number]
                .newcomers
                .entry((nth, self.arena.key(row, columns)))
                .or_default();
            newcomers.extend((newcomers.last() != Some(key)).then(|| key.clone()));
        }
        Ok(())
    }

    /// Notes that the rows of a join which have the row of part `nth` with `key` may have changed.
    pub(super) fn reach(
        &mut self,
        number: usize,
        plan: &Plan,
        (nth, at, key): (usize, Position, Key),
    ) {
        if nth == 0 {
            self.hold(&key, None);
            return self.states[number].touched.push((at, key));
        }
        let (part, has_null) = (&plan.parts[nth], key.has_null());
        if has_null && !part.null_safe {
            return;
        }
        if let Some(link) = part.link.as_ref().filter(|link| !link.is_list())
            && (link.part == 0 || !has_null)
        {
            return link
                .key_for(key)
                .map_or((), |key| self.reach(number, plan, (link.part, at, key)));
        }
        self.hold(&key, None);
        let state = &mut self.states[number];
        // A later part may reach a row again, and an entry may change a table's row many times.
        let is_only_time = nth + 1 == plan.parts.len() && !self.graph.uses[part.source].is_table;
        if is_only_time || state.reached.insert((nth, at, key.clone())) {
            state.tasks.push_back(Task::One(Action::Referrers(nth), at, key));
        }
    }

    /// Starts to load the lists that a join's tasks will read, but for the first that were `queued`.
    pub(super) fn prefetch_referrers(&self, number: usize, queued: usize) {
        let tasks = &self.states[number].tasks;
        if tasks.len() > queued + 1
            && let Task::One(Action::Referrers(nth), ..) = tasks[queued]
            && let Kind::Join(plan) = &self.graph.node(number).kind
            && let Some(Link { is_whole: true, list: Some(list), .. }) = &plan.parts[nth].link
        {
            let keys = tasks.range(queued..).take(CHANGES_PER_TASK).filter_map(|task| match task {
                Task::One(_, _, key) => Some(key),
                _ => None,
            });
            self.kept.prefetch(list.index, &SmallVec::<[_; CHANGES_PER_TASK]>::from_iter(keys));
        }
    }

    /// Reaches the rows that refer to the one of part `nth` with `key`.
    pub(super) fn reach_referrers(
        &mut self,
        number: usize,
        plan: &Plan,
        (nth, at, key): (usize, Position, &Key),
    ) -> Result<(), Stop> {
        // A NULL may also be that of a partner which is missing, and no index has those.
        let link = plan.parts[nth].link.as_ref().filter(|link| link.part == 0 || !key.has_null());
        let Some(link) = link else { return self.reach_by_upquery(number, plan, (nth, at, key)) };
        let list = link.list.as_deref().expect("no other link has a task");
        let Some(held) = link.key_for(key.clone()) else { return Ok(()) };
        let range = Range::head(list.index, held.clone(), FIRST_LIST_ROWS);
        let (pages, source) =
            (self.list(number, range, self.start())?, plan.parts[link.part].source);
        let node = self.graph.node(source);
        for packed in pages.iter().flat_map(|page| page.iter()) {
            let key = node.picker.key(packed, &node.primary);
            // A row that the entries change has a history already.
            if let Some(columns) =
                list.held.filter(|_| !self.states[source].rows.contains_key(&key))
            {
                let row = node.picker.unpack(packed, self.arena, Region::Kept);
                self.hold(&key, Some(row));
                self.states[source]
                    .rows
                    .insert(key.clone(), History { columns, ..History::new(Ok(Some(row))) });
            }
            self.reach(number, plan, (link.part, at, key));
        }
        let newcomers =
            self.states[number].newcomers.get(&(nth, held)).cloned().unwrap_or_default();
        let count = pages.iter().map(|page| page.len()).sum::<usize>() + newcomers.len();
        self.cost += 2 * count as u64 / CHANGES_PER_COST;
        newcomers.into_iter().for_each(|key| self.reach(number, plan, (link.part, at, key)));
        Ok(())
    }

    /// Likewise, with no link. A row that comes to refer to it `at` the same position is reached by its own change.
    fn reach_by_upquery(
        &mut self,
        number: usize,
        plan: &Plan,
        (nth, at, key): (usize, Position, &Key),
    ) -> Result<(), Stop> {
        let (node, most) = (self.graph.node(number), self.most_rows(number));
        let question =
            Question::Referrers(node.table.id, nth, key.clone(), Position(at.0 - 1), most);
        let Fact::Rows(pages) = self.ask(question)? else { return Err(Stop::Unknown) };
        for packed in pages.iter().flat_map(|page| page.iter()) {
            self.cost += LOOKUP_COST;
            self.reach(number, plan, (0, at, Key::of(PackedRow::values_of(packed))));
        }
        Ok(())
    }
}
