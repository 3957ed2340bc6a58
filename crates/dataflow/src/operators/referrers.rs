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
use weir_plan::Range;
use weir_planted::Bug;
use weir_types::{Key, PackedRow, Position};

use super::arena::{Region, Stop};
use super::boundary::{Fact, Question};
use super::nodes::{JoinPlan, Kind, Link, LinkList};
use super::state::{Action, History, Task};
use super::work::Work;
use crate::limits::{CHANGES_PER_COST, CHANGES_PER_TASK, FIRST_LIST_ROWS, LOOKUP_COST};

impl Link {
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
    pub(super) fn list_newcomers(&mut self, number: usize, plan: &JoinPlan) {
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
        plan: &JoinPlan,
        (nth, at, key): (usize, Position, &Key),
    ) -> Result<(), Stop> {
        let link = plan.parts[nth].link.as_ref().expect("it has a task");
        let LinkList { columns, sketch, .. } = link.list.as_deref().expect("for a list");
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
        plan: &JoinPlan,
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
            self.kept
                .prefetch(list.index, &SmallVec::<[_; CHANGES_PER_TASK]>::from_iter(keys.cloned()));
        }
    }

    /// Reaches the rows that refer to the one of part `nth` with `key`.
    pub(super) fn reach_referrers(
        &mut self,
        number: usize,
        plan: &JoinPlan,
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
        plan: &JoinPlan,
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
