//! What one operator does within a [flow](super::flow), and how it asks its sources for rows.
//!
//! Its work is a list of tasks. One that lacks an answer asks for it, changes nothing, and is tried again later,
//! while the others go on.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};
use std::sync::{Arc, LazyLock};

use smallvec::SmallVec;
use weir_expr::{Context, Expr};
use weir_log::Step;
use weir_plan::Range;
use weir_types::{HashMap, HashSet, Key, PackedRows, Position, Row, Value, fuel};

use super::graph::{Graph, Kind, Sketch};
use super::{Difference, Fact, Kept, Question};
use crate::limits::{COST_FUEL, LOOKUP_COST, MAX_FOLLOWED_ROW_FUEL, SPARED_FLOW_SHARE, TASK_COST};
use crate::shape::Patch;

/// Why a row cannot be given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stop {
    /// A question has yet to be answered.
    Waiting,
    /// An expression fails, or a lookup has.
    Unknown,
}

pub(super) type Known = Result<Option<Row>, Stop>;

pub(super) type Pages = SmallVec<[PackedRows; 1]>;

/// A row at two positions.
pub(super) type Sides = [Option<Row>; 2];

/// Those, if both are known. What either lacks has been asked for.
pub(super) fn both(sides: [Known; 2]) -> Result<Sides, Stop> {
    match sides {
        [Ok(old), Ok(new)] => Ok([old, new]),
        [Err(Stop::Unknown), _] | [_, Err(Stop::Unknown)] => Err(Stop::Unknown),
        _ => Err(Stop::Waiting),
    }
}

/// Whether they are one row, which is more than being equal.
pub(super) fn is_same(a: &Option<Row>, b: &Option<Row>) -> bool {
    a.as_deref().map(<[_]>::as_ptr) == b.as_deref().map(<[_]>::as_ptr)
}

/// The rows that there are at either position, each once.
pub(super) fn distinct([old, new]: &Sides) -> impl Iterator<Item = &Row> {
    old.iter().chain(new.iter().filter(move |_| !is_same(old, new)))
}

/// One row, before the entries and after each of its changes that is known so far.
pub(super) struct History {
    pub first: Known,
    pub later: SmallVec<[(Position, Known); 1]>,
    /// For a group, it has all its changes up to here.
    pub known_upto: Position,
}

impl History {
    pub fn new(first: Known) -> History {
        History { first, later: SmallVec::new(), known_upto: Position(0) }
    }

    pub fn at(&self, position: Position) -> Known {
        let count = self.later.partition_point(|(at, _)| *at <= position);
        self.later[..count].last().map_or(&self.first, |(_, row)| row).clone()
    }
}

#[derive(Debug)]
pub(super) enum Task {
    /// Some of a table's changed rows: the number of a step, and that of the first.
    Rows(usize, usize),
    /// The move of the window time at the step with this number.
    Tick(usize),
    /// A row that may cross the edge of a window: the numbers of a step and a timeline, and its depth in that.
    Crossing((usize, usize, usize), Key),
    /// A row of the source with this number may have changed.
    Change(usize, Position, Key),
    /// A row that has changed may now refer to the part with this number.
    Newcomer(usize, Position, Key),
    /// The rows that refer to a row of the part with this number may have changed.
    Referrers(usize, Position, Key),
    /// One of its own rows may have changed, and its cells must be told.
    Output(Position, Key),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    Fresh,
    Preparing,
    Gathering,
    Patching,
    #[default]
    Done,
}

type Differences = SmallVec<[(Position, Arc<Difference>); 1]>;

/// What one operator has worked out so far.
#[derive(Default)]
pub(super) struct State {
    pub phase: Phase,
    /// Whether it has given up.
    pub is_lost: bool,
    /// Whether its patches are wanted, and have yet to be taken.
    pub is_output: bool,
    pub tasks: VecDeque<Task>,
    pub waiting: Vec<Task>,
    /// The rows that may have changed.
    pub touched: Vec<(Position, Key)>,
    pub rows: HashMap<Key, History>,
    /// For groups, what is added to each, by position.
    pub differences: HashMap<Key, Differences>,
    /// For a join, the rows of each part that are known to have changed.
    pub reached: HashSet<(usize, Position, Key)>,
    /// For a join, the rows that have come to refer to each key of each part.
    pub newcomers: HashMap<(usize, Key), Vec<Key>>,
    /// Those of each shape.
    pub patches: Vec<Vec<Patch>>,
    /// What it has cost, and what it may.
    pub cost: u64,
    pub allowance: u64,
    /// What the upqueries for its questions have cost besides.
    pub paid: u64,
    /// The memory that its tasks have taken.
    pub bytes: usize,
}

/// The state of each node. Most are untouched by any one entry, and take no room.
pub(super) struct States {
    /// For each node, one more than its place among `all`.
    places: Vec<u32>,
    all: Vec<State>,
}

impl States {
    pub fn new(nodes: usize, expected: usize) -> States {
        States { places: vec![0; nodes], all: Vec::with_capacity(expected) }
    }

    /// Those that have been touched, with their numbers.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &State)> {
        let places = self.places.iter().enumerate();
        places
            .filter_map(|(number, place)| Some((number, &self.all[place.checked_sub(1)? as usize])))
    }
}

impl Index<usize> for States {
    type Output = State;

    #[inline]
    fn index(&self, number: usize) -> &State {
        static UNTOUCHED: LazyLock<State> = LazyLock::new(State::default);
        self.places[number].checked_sub(1).map_or_else(|| &*UNTOUCHED, |it| &self.all[it as usize])
    }
}

impl IndexMut<usize> for States {
    #[inline]
    fn index_mut(&mut self, number: usize) -> &mut State {
        if self.places[number] == 0 {
            self.all.push(State::default());
            self.places[number] = self.all.len() as u32;
        }
        &mut self.all[self.places[number] as usize - 1]
    }
}

#[derive(Default)]
pub(super) struct Facts {
    pub known: HashMap<Question, Option<Fact>>,
    /// What some of them have cost, until an operator has paid that.
    pub bills: HashMap<Question, u64>,
    /// What the task at hand has paid of that.
    paid: u64,
    pub unasked: Vec<Question>,
    pub is_any_new: bool,
}

/// A flow, while it works for one operator.
pub(super) struct Work<'a> {
    pub graph: &'a Graph,
    pub steps: &'a [Arc<Step>],
    pub states: &'a mut States,
    pub kept: &'a dyn Kept,
    pub facts: &'a mut Facts,
    pub cost: u64,
    pub bytes: usize,
}

impl<'a> Work<'a> {
    /// Works for one operator until it must wait, or has done about so `much`. Fails if it must give up.
    pub(super) fn run(&mut self, number: usize, much: u64, max_bytes: usize) -> Result<(), Stop> {
        let (node, end) = (self.graph.node(number), self.cost + much);
        // A source that gives up has no rows to give either.
        if node.sources.iter().any(|&source| self.states[source].is_lost) {
            return Err(Stop::Unknown);
        }
        while self.cost < end {
            let Some(task) = self.states[number].tasks.pop_front() else {
                if !self.states[number].waiting.is_empty() || !self.begin_phase(number) {
                    break;
                }
                continue;
            };
            let (before, held, meter) = (self.cost, self.bytes, fuel::Meter::start());
            match self.perform(number, &task) {
                Err(Stop::Waiting) => self.states[number].waiting.push(task),
                Err(Stop::Unknown) => {
                    tracing::debug!(?task, operator = ?node.derivation(), "a change cannot be followed");
                    return Err(Stop::Unknown);
                }
                Ok(()) => {
                    self.cost += TASK_COST + meter.spent() / COST_FUEL / 4;
                }
            }
            let state = &mut self.states[number];
            (state.cost, state.bytes) =
                (state.cost + self.cost - before, state.bytes + self.bytes - held);
            state.paid += std::mem::take(&mut self.facts.paid);
            let is_full = self.bytes > max_bytes && state.bytes > max_bytes / SPARED_FLOW_SHARE;
            // Trying again is no fault of the operator's.
            self.cost += u64::from(self.cost == before);
            if state.cost > state.allowance || is_full {
                return Err(Stop::Unknown);
            }
        }
        Ok(())
    }

    /// Lists the tasks of an operator's next phase, unless it has none, or must wait for its sources.
    fn begin_phase(&mut self, number: usize) -> bool {
        let node = self.graph.node(number);
        let is_gathered = |&source: &usize| self.states[source].phase > Phase::Gathering;
        self.states[number].phase = match (self.states[number].phase, &node.kind) {
            (Phase::Fresh, _) if !node.sources.iter().all(is_gathered) => return false,
            (Phase::Fresh, _) if self.has_nothing_to_follow(number) => Phase::Done,
            (Phase::Fresh, kind) => {
                self.states[number].patches.resize_with(self.graph.shapes(number).len(), Vec::new);
                match kind {
                    Kind::Join(plan) => self.list_newcomers(number, plan),
                    Kind::Pairs(_) => self.list_paired_newcomers(number),
                    Kind::Table | Kind::Groups(_) => {}
                }
                Phase::Preparing
            }
            (Phase::Preparing, _) => {
                self.list_changes(number);
                Phase::Gathering
            }
            (Phase::Gathering, kind) => {
                if let Kind::Groups(_) = kind {
                    self.list_groups(number);
                }
                let State { tasks, touched, is_output, .. } = &mut self.states[number];
                if *is_output && !matches!(kind, Kind::Table) {
                    tasks.extend(touched.iter().map(|(at, key)| Task::Output(*at, key.clone())));
                }
                Phase::Patching
            }
            (Phase::Patching, _) => Phase::Done,
            (Phase::Done, _) => return false,
        };
        true
    }

    /// Whether a node takes a table's changes from the entries, rather than from its sources.
    fn reads_entries(&self, number: usize) -> bool {
        let node = self.graph.node(number);
        match &node.kind {
            Kind::Table => self.graph.uses[number].is_consumed || self.states[number].is_output,
            Kind::Groups(_) => matches!(self.graph.node(node.sources[0]).kind, Kind::Table),
            Kind::Join(_) | Kind::Pairs(_) => false,
        }
    }

    fn has_nothing_to_follow(&self, number: usize) -> bool {
        let mut sources = self.graph.node(number).sources.iter();
        sources.all(|&source| self.states[source].touched.is_empty())
            && !self.graph.uses[number].is_window
            && !self.reads_entries(number)
    }

    /// Gives an operator a task for each change of its sources.
    fn list_changes(&mut self, number: usize) {
        let (node, mut tasks) = (self.graph.node(number), VecDeque::new());
        let steps = 1..self.steps.len();
        if self.reads_entries(number) {
            let table = node.sources.first().map_or(node, |&source| self.graph.node(source));
            let has_rows = |&step: &usize| self.changed_rows(step, table.table.id).is_some();
            tasks.extend(steps.clone().filter(has_rows).map(|step| Task::Rows(step, 0)));
        } else {
            for (nth, &source) in node.sources.iter().enumerate() {
                let touched = self.states[source].touched.iter();
                tasks.extend(touched.map(|(at, key)| Task::Change(nth, *at, key.clone())));
            }
        }
        if self.graph.uses[number].is_window {
            let time = |step: usize| self.steps[step].window_time();
            tasks.extend(steps.filter(|&step| time(step - 1) != time(step)).map(Task::Tick));
        }
        self.states[number].tasks = tasks;
    }

    fn perform(&mut self, number: usize, task: &Task) -> Result<(), Stop> {
        match (task, &self.graph.node(number).kind) {
            (&Task::Rows(step, first), Kind::Table) => self.gather_rows(number, step, first),
            (&Task::Rows(step, first), Kind::Groups(plan)) => {
                self.count_rows(number, plan, step, first)
            }
            (&Task::Tick(step), Kind::Groups(plan)) => self.count_crossing(number, plan, step),
            (Task::Crossing(place, key), Kind::Groups(plan)) => {
                self.follow_crossing(number, plan, *place, key)
            }
            (Task::Change(_, at, key), Kind::Groups(plan)) => {
                self.count_change(number, plan, *at, key)
            }
            (Task::Change(nth, at, key), Kind::Join(plan)) => {
                self.join_change(number, plan, (*nth, *at, key))
            }
            (Task::Newcomer(nth, at, key), Kind::Join(plan)) => {
                self.note_newcomer(number, plan, (*nth, *at, key))
            }
            (Task::Referrers(nth, at, key), Kind::Join(plan)) => {
                self.reach_referrers(number, plan, (*nth, *at, key))
            }
            (Task::Change(nth, at, key), Kind::Pairs(plan)) => {
                self.pair_change(number, plan, (*nth, *at, key))
            }
            (Task::Newcomer(nth, at, key), Kind::Pairs(_)) => {
                self.note_paired_newcomer(number, (*nth, *at, key))
            }
            (Task::Output(at, key), Kind::Groups(_)) => self.output_group(number, *at, key),
            (Task::Output(at, key), _) => self.output_row(number, (*at, key), |_| true),
            _ => unreachable!("no such operator is given that task"),
        }
    }

    /// The position before the entries.
    pub(super) fn start(&self) -> Position {
        self.steps[0].position
    }

    /// The step `at` one of its positions.
    pub(super) fn step(&self, at: Position) -> &'a Step {
        &self.steps[(at.0 - self.start().0) as usize]
    }

    /// The row of a node that has a primary `key`, as it is at two positions, the earlier first.
    pub(super) fn rows(
        &mut self,
        number: usize,
        key: &Key,
        positions: [Position; 2],
    ) -> Result<Sides, Stop> {
        let history = match &self.graph.node(number).kind {
            _ if self.states[number].is_lost => return Err(Stop::Unknown),
            Kind::Table => match self.states[number].rows.get(key) {
                Some(history) => history,
                None => self.look_up(number, key)?,
            },
            Kind::Groups(_) => {
                let known = self.states[number].rows.get(key);
                match known.filter(|history| history.known_upto >= positions[1]) {
                    Some(history) => history,
                    None => self.group_history(number, key, positions[1])?,
                }
            }
            Kind::Join(plan) => return self.join_rows(number, plan, (key, positions), None),
            Kind::Pairs(_) => return self.pair_rows(number, key, positions),
        };
        both(positions.map(|at| history.at(at)))
    }

    /// Likewise, but they need have only the columns of a `sketch`.
    pub(super) fn sketches(
        &mut self,
        number: usize,
        (key, positions): (&Key, [Position; 2]),
        how: &Sketch,
    ) -> Result<Sides, Stop> {
        match (how, &self.graph.node(number).kind) {
            (Sketch::Key, _) => {
                let row = Some(Row::from(key.values()));
                Ok([row.clone(), row])
            }
            (Sketch::Parts(columns, parts), Kind::Join(plan)) => {
                self.join_rows(number, plan, (key, positions), Some((columns, parts)))
            }
            _ => self.rows(number, key, positions),
        }
    }

    /// Those before the change `at` a position, and after it.
    pub(super) fn sides(
        &mut self,
        number: usize,
        (at, key): (Position, &Key),
        how: &Sketch,
    ) -> Result<Sides, Stop> {
        self.sketches(number, (key, [Position(at.0 - 1), at]), how)
    }

    /// Begins the history of a row with what it was before the entries.
    pub(super) fn look_up(&mut self, number: usize, key: &Key) -> Result<&mut History, Stop> {
        let node = self.graph.node(number);
        let range = Range::head(node.table.primary, key.clone(), 1);
        let rows = match self.kept.at_hand(&range, self.start()) {
            Some(prefix) => Ok(prefix.rows),
            None => match self.ask(Question::Row(range)) {
                Ok(Fact::Rows(pages)) => Ok(pages.into_iter().next().unwrap_or_default()),
                Err(Stop::Waiting) => return Err(Stop::Waiting),
                _ => Err(Stop::Unknown),
            },
        };
        let first = rows.map(|rows| rows.iter().next().map(|row| node.picker.row(row)));
        self.hold(key, first.iter().flatten());
        self.cost += TASK_COST;
        let history = History::new(first);
        Ok(self.states[number].rows.entry(key.clone()).or_insert(history))
    }

    /// All the rows of a range `at` a position, unless following them would cost an operator more than it may spend.
    pub(super) fn list(
        &mut self,
        number: usize,
        range: Range,
        at: Position,
    ) -> Result<Pages, Stop> {
        if let Some(prefix) = self.kept.at_hand(&range, at).filter(|prefix| prefix.is_complete) {
            return Ok([prefix.rows].into());
        }
        match self.ask(Question::List(range, at, self.most_rows(number)))? {
            Fact::Rows(pages) => Ok(pages),
            _ => Err(Stop::Unknown),
        }
    }

    /// The most rows that an operator could follow. Those whose allowances are alike share their lookups.
    pub(super) fn most_rows(&self, number: usize) -> usize {
        1 << (self.states[number].allowance / (2 * TASK_COST)).max(1).ilog2()
    }

    pub(super) fn ask(&mut self, question: Question) -> Result<Fact, Stop> {
        if let Some(fact) = self.facts.known.get(&question) {
            if !self.facts.bills.is_empty() {
                let bill = self.facts.bills.remove(&question).unwrap_or(0);
                // A scan is worth giving up for. Any other answer has been had by now, and only adds to the rent.
                *if matches!(question, Question::List(..)) {
                    &mut self.cost
                } else {
                    &mut self.facts.paid
                } += bill;
            }
            return fact.clone().ok_or(Stop::Waiting);
        }
        (self.cost, self.bytes) = (self.cost + LOOKUP_COST, self.bytes + 3 * size_of::<Question>());
        self.facts.known.insert(question.clone(), None);
        self.facts.unasked.push(question);
        Err(Stop::Waiting)
    }

    /// Counts the memory of a key in some map and some lists, and that of its `rows`.
    pub(super) fn hold<'r>(&mut self, key: &Key, rows: impl IntoIterator<Item = &'r Row>) {
        let rows = rows.into_iter().map(Row::heap_size).sum::<usize>();
        self.bytes += size_of::<(Key, History, Task)>() + 3 * key.heap_size() + rows;
    }
}

/// What `work` makes of one row, unless that fails, or would hold up the others.
pub(super) fn evaluated<T>(work: impl FnOnce() -> weir_types::Result<T>) -> Result<T, Stop> {
    fuel::attempt(MAX_FOLLOWED_ROW_FUEL, work).and_then(Result::ok).ok_or(Stop::Unknown)
}

/// The value of an expression for a row.
#[inline]
pub(super) fn value_of(expr: &Expr, row: &[Value]) -> Result<Value, Stop> {
    match expr {
        Expr::Column(column) => Ok(row[*column].clone()),
        Expr::Literal(value) => Ok(value.clone()),
        _ => evaluated(|| expr.eval(row, &Context::default())),
    }
}
