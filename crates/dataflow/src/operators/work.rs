//! What one operator does within a [flow](super::flow).
//!
//! Its work is a list of tasks. One that lacks an answer asks for it, changes nothing, and is tried again later,
//! while the others go on.

use smallvec::SmallVec;
use weir_log::Step;
use weir_types::{Key, Position, fuel};

use super::arena::{Arena, RowRef, Stop};
use super::boundary::{Allowance, Kept};
use super::gate::Tester;
use super::graph::Graph;
use super::nodes::Kind;
use super::sieve::{Passed, Sieved};
use super::state::{Action, Facts, History, Phase, State, States, Task};
use crate::limits::{CHANGES_PER_COST, CHANGES_PER_TASK, COST_FUEL, SPARED_FLOW_SHARE};

/// A flow, while it works for one operator.
pub(super) struct Work<'a> {
    pub graph: &'a Graph,
    pub steps: &'a [std::sync::Arc<Step>],
    pub kept: &'a dyn Kept,
    pub allowance: Allowance,
    pub states: &'a mut States,
    pub arena: &'a mut Arena,
    pub facts: &'a mut Facts,
    pub tester: &'a mut Tester,
    pub sieved: &'a Sieved,
    pub cost: u64,
    pub bytes: usize,
}

impl<'a> Work<'a> {
    /// Works for one operator until it must wait, or has done about so `much`. Fails if it must give up.
    pub(super) fn run(&mut self, number: usize, much: u64) -> Result<(), Stop> {
        let (needs, end) = (&self.graph.uses[number].needs, self.cost + much);
        // A source that gives up has no rows to give either.
        if needs.iter().any(|&source| self.states.statuses[source as usize].is_lost) {
            return Err(Stop::Unknown);
        }
        while self.cost < end {
            if self.states[number].tasks.is_empty() {
                if !self.states[number].waiting.is_empty() || !self.begin_phase(number) {
                    break;
                }
                continue;
            }
            let task = self.states[number].tasks.pop_front().expect("there is one");
            let (before, held, meter) = (self.cost, self.bytes, fuel::Meter::start());
            let is_done = self.attempt(number, task)?;
            self.cost += u64::from(is_done) + meter.spent() / COST_FUEL / 4;
            let state = &mut self.states[number];
            (state.cost, state.bytes) =
                (state.cost + self.cost - before, state.bytes + self.bytes - held);
            state.paid += std::mem::take(&mut self.facts.paid);
            let Allowance { cost, bytes } = self.allowance;
            let is_full = self.bytes > bytes && state.bytes > bytes / SPARED_FLOW_SHARE;
            // Trying again is no fault of the operator's.
            self.cost += u64::from(self.cost == before);
            if is_full || state.cost.checked_sub(cost).is_some_and(|over| over > self.worth(number))
            {
                return Err(Stop::Unknown);
            }
        }
        Ok(())
    }

    /// The worth of an operator's cells, or of those of the dearest operator above it.
    pub(super) fn worth(&mut self, number: usize) -> u64 {
        self.states[number].worth.unwrap_or_else(|| {
            let status = self.states.statuses[number];
            let own = status.is_output.then(|| self.kept.worth(self.graph.nodes.table(number)));
            let above = self.graph.uses[number].consumers.iter().filter(|_| status.is_needed);
            let most = above.map(|&it| self.worth(it as usize)).chain(own).max();
            *self.states[number].worth.insert(most.unwrap_or(0))
        })
    }

    /// Lists the tasks of an operator's next phase, unless it has none, or must wait for its sources.
    fn begin_phase(&mut self, number: usize) -> bool {
        let (uses, status) = (&self.graph.uses[number], self.states.statuses[number]);
        let sources = || uses.needs.iter().map(|&source| source as usize);
        let is_gathering = |source: usize| self.states.statuses[source].phase <= Phase::Gathering;
        let is_touched = |source: usize| !self.states[source].touched.is_empty();
        self.states.statuses[number].phase = match status.phase {
            Phase::Fresh if sources().any(is_gathering) => return false,
            Phase::Fresh
                if !uses.is_window && !uses.needs.is_empty() && !sources().any(is_touched) =>
            {
                Phase::Done
            }
            Phase::Fresh => {
                match &self.graph.node(number).kind {
                    Kind::Join(plan) if self.steps.len() > 2 => self.list_newcomers(number, plan),
                    Kind::Pairs(_) => self.list_paired_newcomers(number),
                    _ => {}
                }
                Phase::Preparing
            }
            Phase::Preparing => {
                self.list_changes(number);
                Phase::Gathering
            }
            Phase::Gathering => {
                let (kind, state) = (&self.graph.node(number).kind, &mut self.states[number]);
                match kind {
                    Kind::Table => {}
                    Kind::Groups(_) => state.list_groups(),
                    Kind::Join(_) | Kind::Pairs(_) => state.deduplicate(),
                }
                if status.is_output && !matches!(kind, Kind::Table) && !state.touched.is_empty() {
                    state.tasks.push_back(Task::Each(Action::Output, number, 0));
                }
                Phase::Patching
            }
            Phase::Patching => {
                // The next operator gets this memory while the processor's cache still has it.
                let State { tasks, touched, rows, differences, .. } = &mut self.states[number];
                *tasks = <_>::default();
                if !uses.is_consumed && rows.is_empty() {
                    (*touched, *differences) = Default::default();
                }
                Phase::Done
            }
            Phase::Done => return false,
        };
        true
    }

    /// Gives an operator its tasks for the changes of its sources. Those of a table it takes from the entries.
    fn list_changes(&mut self, number: usize) {
        let (node, steps, itself) = (self.graph.node(number), 1..self.steps.len(), [number]);
        let sources = if node.sources.is_empty() { &itself } else { &node.sources[..] };
        for (nth, &source) in sources.iter().enumerate() {
            if self.graph.uses[source].is_table {
                let table = self.graph.nodes.table(source);
                let has_rows = |&step: &usize| match self.passed((number, nth), step) {
                    Passed::Some(rows) => !rows.is_empty(),
                    _ => self.steps[step].entry.changes.tables().any(|it| it == table),
                };
                let tasks = steps.clone().filter(has_rows).map(|step| Task::Rows(nth, step, 0));
                let tasks = SmallVec::<[_; 4]>::from_iter(tasks);
                self.states[number].tasks.extend(tasks);
            } else if !self.states[source].touched.is_empty() {
                self.states[number].tasks.push_back(Task::Each(Action::Change(nth), source, 0));
            }
        }
        if self.graph.uses[number].is_window {
            let time = |step: usize| self.steps[step].window_time();
            let ticks = steps.filter(|&step| time(step - 1) != time(step));
            self.states[number].tasks.extend(ticks.map(Task::Tick));
        }
    }

    /// Which of a step's changed rows of its source `nth` a node gets.
    pub(super) fn passed(&self, (number, nth): (usize, usize), step: usize) -> Passed<'a> {
        let uses = &self.graph.uses[number];
        uses.gate(nth)
            .map_or(Passed::All, |_| self.sieved.passed(uses.first_input + nth as u32, step))
    }

    /// Does a task, or sets it aside until some answers have come. Says which.
    fn attempt(&mut self, number: usize, task: Task) -> Result<bool, Stop> {
        self.arena.clear_scratch();
        let outcome = match (&task, &self.graph.node(number).kind) {
            (&Task::Rows(nth, step, first), _) => self.take_rows(number, (nth, step, first)),
            (&Task::Each(action, of, first), _) => self.act_on_each(number, action, (of, first)),
            (Task::One(action, at, key), _) => self.act(number, *action, (*at, key)),
            (&Task::Tick(step), Kind::Groups(plan)) => self.count_crossing(number, plan, step),
            (Task::Crossing(place, key), Kind::Groups(plan)) => {
                self.follow_crossing(number, plan, *place, key)
            }
            _ => unreachable!("only groups have a window"),
        };
        if outcome == Err(Stop::Waiting) {
            self.states[number].waiting.push(task);
            return Ok(false);
        }
        outcome.map(|()| true).inspect_err(|_| {
            let operator = &self.graph.node(number).table.derivation;
            tracing::debug!(?task, ?operator, "a change cannot be followed");
        })
    }

    /// Acts on as many of the rows that node `of` has touched as make a task. The rest become the next.
    fn act_on_each(
        &mut self,
        number: usize,
        action: Action,
        (of, first): (usize, usize),
    ) -> Result<(), Stop> {
        let count = self.states[of].touched.len();
        let some = first..count.min(first + CHANGES_PER_TASK);
        if matches!(action, Action::Output) || self.graph.node(number).kind.is_groups() {
            self.prefetch_touched(of, some.clone());
        }
        let (queued, end) =
            (self.states[number].tasks.len(), self.cost + 4 * CHANGES_PER_TASK as u64);
        let (meter, mut next) = (fuel::Meter::start(), first);
        while next < some.end && self.cost < end && meter.spent() < fuel::SLICE {
            let (at, key) = self.states[of].touched[next].clone();
            self.act_or_wait(number, action, (at, key))?;
            next += 1;
        }
        self.prefetch_referrers(number, queued);
        if next < count {
            self.states[number].tasks.push_front(Task::Each(action, of, next));
        }
        self.cost += (next - first) as u64 / CHANGES_PER_COST;
        Ok(())
    }

    /// Acts on a row now, or else once some answers have come.
    #[inline]
    pub(super) fn act_or_wait(
        &mut self,
        number: usize,
        action: Action,
        (at, key): (Position, Key),
    ) -> Result<(), Stop> {
        self.arena.clear_scratch();
        let outcome = self.act(number, action, (at, &key));
        if outcome == Err(Stop::Waiting) {
            self.bytes += 2 * size_of::<Task>();
            self.states[number].waiting.push(Task::One(action, at, key));
            return Ok(());
        }
        outcome
    }

    fn act(
        &mut self,
        number: usize,
        action: Action,
        (at, key): (Position, &Key),
    ) -> Result<(), Stop> {
        match (action, &self.graph.node(number).kind) {
            (Action::Change(_), Kind::Groups(plan)) => self.count_change(number, plan, at, key),
            (Action::Change(nth), Kind::Join(plan)) => {
                self.join_change(number, plan, (nth, at, key))
            }
            (Action::Change(nth), Kind::Pairs(plan)) => {
                self.pair_change(number, plan, (nth, at, key))
            }
            (Action::Newcomer(nth), Kind::Join(plan)) => {
                self.note_newcomer(number, plan, (nth, at, key))
            }
            (Action::Newcomer(nth), Kind::Pairs(_)) => {
                self.note_paired_newcomer(number, (nth, at, key))
            }
            (Action::Referrers(nth), Kind::Join(plan)) => {
                self.reach_referrers(number, plan, (nth, at, key))
            }
            (Action::Output, Kind::Groups(_)) => self.output_group(number, at, key),
            (Action::Output, _) => self.output_row(number, (at, key), |_| true),
            _ => unreachable!("no such operator is given that task"),
        }
    }

    /// The position before the entries.
    #[inline]
    pub(super) fn start(&self) -> Position {
        self.steps[0].position
    }

    /// The step `at` one of its positions.
    pub(super) fn step(&self, at: Position) -> &'a Step {
        &self.steps[(at.0 - self.start().0) as usize]
    }

    /// Counts the memory of a key in some map and some lists, and that of its `row`.
    #[inline]
    pub(super) fn hold(&mut self, key: &Key, row: Option<RowRef>) {
        let row = row.map_or(0, |row| self.arena.size_of(row));
        self.bytes += size_of::<(Key, History, Task)>() + 3 * key.heap_size() + row;
    }
}
