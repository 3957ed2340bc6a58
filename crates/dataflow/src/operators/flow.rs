//! The passage of some entries through the graph.
//!
//! Nearly every lookup is made at the position *before* the entries, where the cells still are, and the entries'
//! own changes are laid over it. So many entries share their rounds of lookups, and yet each gets its own
//! patches: a cell is exact at every position, and not only at the last.

use std::sync::Arc;

use smallvec::SmallVec;
use weir_log::Step;
use weir_plan::{Prefix, Range};
use weir_types::{Digest, IndexId, Key, PackedRows, Packer, Position, Row, TableId, Value};

use super::Graph;
use super::work::{Facts, History, Phase, State, States, Work};
use crate::shape::{Patch, Shape};

/// What a flow needs to know of the cells.
pub trait Kept {
    /// Whether a key of `shape` with this digest may have a cell. It has changed `at` a position.
    fn may_have(&self, shape: &Shape, digest: Digest, at: Position) -> bool;

    /// Whether it is one key that is being moved to another position. Its own groups are then not looked up for
    /// their extremes, which would take moving it.
    fn is_private(&self) -> bool {
        false
    }

    /// Whether only the lookups are wanted, and no patch.
    fn is_rehearsal(&self) -> bool {
        false
    }

    /// The first rows of a range `at` a position, if they can be had without waiting.
    fn at_hand(&self, range: &Range, at: Position) -> Option<Prefix>;
}

/// Something that must be looked up.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Question {
    /// The row that has a primary key, before the flow's entries.
    Row(Range),
    /// All the rows of a range at a position, unless they are more than so many.
    List(Range, Position, usize),
    /// That the first rows of a span be at hand, from before the flow's entries on. It has no answer.
    Ahead(Range),
    /// The primary keys of the rows of a join that have a key for the part with this number, at a position, unless
    /// they are more than so many.
    Referrers(TableId, usize, Key, Position, usize),
    /// The value of the `min` or `max` with this number, for a group at a position.
    Extreme(TableId, usize, Key, Position),
}

/// The answer to a [`Question`].
#[derive(Clone, Debug)]
pub enum Fact {
    /// The rows, in pages.
    Rows(SmallVec<[PackedRows; 1]>),
    Extreme(Value),
    /// There is none to be had.
    Unknown,
}

/// All that the entries mean for the cells of one table.
pub struct Finished {
    pub table: TableId,
    /// The patches of each shape. They are absent if it cannot be told which keys have changed.
    pub patches: Option<Vec<Vec<Patch>>>,
    /// What following the entries has cost.
    pub cost: u64,
}

pub struct Flow {
    graph: Arc<Graph>,
    /// The step before the entries, and then theirs.
    steps: Vec<Arc<Step>>,
    states: States,
    facts: Facts,
    /// The nodes that have work left, sources first.
    open: Vec<usize>,
    /// The outputs that have none, and have yet to be taken.
    finished: Vec<usize>,
    /// About the memory that it holds, and the most that it may.
    bytes: usize,
    max_bytes: usize,
}

impl Flow {
    /// A flow of the entries of `steps` but the first, whose catalog `graph` is of. The `outputs` are the tables
    /// whose patches are wanted, each with the most that following may cost it.
    pub fn new(
        graph: Arc<Graph>,
        steps: Vec<Arc<Step>>,
        outputs: impl IntoIterator<Item = (TableId, u64)>,
        max_bytes: usize,
    ) -> Flow {
        let outputs = std::collections::BTreeMap::from_iter(outputs);
        let mut flow =
            Flow::of_affected(graph, steps, |it| outputs.get(&it).copied(), None, max_bytes);
        let all =
            outputs.keys().map(|&it| flow.graph.nodes.number_of(it).expect("it is an output"));
        flow.finished.extend(all.filter(|&number| !flow.states[number].is_output));
        flow
    }

    /// Likewise, but only for the outputs that the entries may affect, which are asked for their `allowance`, if
    /// they are wanted. It costs nothing for the others, nor for groups none of whose keys are `kept`.
    pub fn of_affected(
        graph: Arc<Graph>,
        steps: Vec<Arc<Step>>,
        allowance: impl Fn(TableId) -> Option<u64>,
        kept: Option<&dyn Kept>,
        max_bytes: usize,
    ) -> Flow {
        let has_tick = steps.iter().any(|it| it.window_time() != steps[0].window_time());
        let changed = steps[1..].iter().flat_map(|step| step.entry.changes.tables());
        let changed = changed.filter_map(|table| graph.nodes.number_of(table));
        let windows = graph.windows.iter().copied().filter(|_| has_tick);
        let (mut open, mut is_affected) = (Vec::new(), vec![false; graph.uses.len()]);
        let mut unvisited = Vec::from_iter(changed.chain(windows));
        while let Some(number) = unvisited.pop() {
            let is_skipped = |kept| {
                !(has_tick && graph.uses[number].is_window)
                    && graph.drops_all(number, &steps[1..], kept)
            };
            if !std::mem::replace(&mut is_affected[number], true) && !kept.is_some_and(is_skipped) {
                unvisited.extend(graph.uses[number].consumers.iter().map(|&it| it as usize));
                open.push(number);
            }
        }
        // A source may cost what its dearest consumer may.
        open.sort_unstable_by(|a, b| b.cmp(a));
        let mut states = States::new(graph.uses.len(), 2 * open.len());
        open.retain(|&number| {
            let uses = &graph.uses[number];
            let own = uses.output.as_ref().and_then(|_| allowance(graph.nodes.table(number)));
            let others = uses.consumers.iter().map(|&it| states[it as usize].allowance);
            let Some(most) = own.into_iter().chain(others).max().filter(|&most| most > 0) else {
                return false;
            };
            let state = &mut states[number];
            (state.phase, state.is_output, state.allowance) = (Phase::Fresh, own.is_some(), most);
            true
        });
        open.reverse();
        let (facts, finished, bytes) = Default::default();
        Flow { graph, steps, states, facts, open, finished, bytes, max_bytes }
    }

    /// The step before its entries, and then theirs.
    pub fn steps(&self) -> &[Arc<Step>] {
        &self.steps
    }

    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    /// Whether no operator has work left.
    pub fn is_done(&self) -> bool {
        self.open.is_empty()
    }

    /// Gives each operator about so `much` work, if it has any that need not wait. Says what that has cost, which
    /// is nothing once all must wait.
    pub fn advance(&mut self, kept: &dyn Kept, much: u64) -> u64 {
        let Flow { graph, steps, states, facts, open, finished, bytes, max_bytes } = self;
        if std::mem::take(&mut facts.is_any_new) {
            for &number in open.iter() {
                let State { tasks, waiting, .. } = &mut states[number];
                tasks.extend(waiting.drain(..));
            }
        }
        let mut work = Work { graph, steps, states, kept, facts, cost: 0, bytes: *bytes };
        open.retain(|&number| {
            if work.run(number, much, *max_bytes).is_err() {
                let State { is_output, cost, .. } = work.states[number];
                work.states[number] = State { is_lost: true, is_output, cost, ..State::default() };
            }
            let State { phase, is_output, .. } = work.states[number];
            finished.extend((phase == Phase::Done && is_output).then_some(number));
            phase != Phase::Done
        });
        *bytes = work.bytes;
        work.cost
    }

    /// The questions that it has not asked before.
    pub fn take_questions(&mut self) -> Vec<Question> {
        std::mem::take(&mut self.facts.unasked)
    }

    /// Has the operator that takes the answer to `question` pay the `cost` of computing it.
    pub fn bill(&mut self, question: Question, cost: u64) {
        self.facts.bills.insert(question, cost);
    }

    pub fn answer(&mut self, question: Question, fact: Fact) {
        if let Fact::Rows(pages) = &fact {
            self.bytes += pages.iter().map(PackedRows::heap_size).sum::<usize>();
        }
        self.facts.known.insert(question, Some(fact));
        self.facts.is_any_new = true;
    }

    /// The outputs that have finished since it was last asked.
    pub fn take_finished(&mut self) -> Vec<Finished> {
        let take = |number: usize| {
            let state = &mut self.states[number];
            let patches = (!state.is_lost).then(|| std::mem::take(&mut state.patches));
            let shared = self.graph.node(number).sources.iter().map(|&it| self.states[it].cost);
            let cost = self.states[number].cost + self.states[number].paid + shared.sum::<u64>();
            Finished { table: self.graph.nodes.table(number), patches, cost }
        };
        self.finished.drain(..).map(take).collect()
    }

    /// The outputs that have not.
    pub fn unfinished(&self) -> impl Iterator<Item = TableId> {
        let open = self.open.iter().filter(|&&number| self.states[number].is_output);
        open.map(|&number| self.graph.nodes.table(number))
    }

    /// A group that has been looked up, as it is after the entries, if that is known.
    pub fn last_row(&self, table: TableId, key: &Key) -> Option<Option<Row>> {
        let number = self.graph.nodes.number_of(table)?;
        self.last_of(number, key, self.states[number].rows.get(key)?)
    }

    fn last_of(&self, number: usize, key: &Key, history: &History) -> Option<Option<Row>> {
        // An early test may have dropped some of its changes.
        self.graph.early_test(number).is_none().then_some(())?;
        let count = self.states[number].differences.get(key).map_or(0, |all| all.len());
        history.at(Position(u64::MAX)).ok().filter(|_| count == history.later.len())
    }

    /// Likewise, all that have changed, of the tables that are `wanted` by their primary key and its length.
    pub fn last_rows(
        &self,
        wanted: impl Fn(IndexId, usize) -> bool,
    ) -> Vec<(IndexId, Key, PackedRows)> {
        let mut all = Vec::new();
        for (number, state) in
            self.states.iter().filter(|(_, it)| !it.differences.is_empty() && !it.rows.is_empty())
        {
            let node = self.graph.node(number);
            if !wanted(node.table.primary, node.primary.len()) {
                continue;
            }
            for (key, history) in state.rows.iter().filter(|(_, it)| !it.later.is_empty()) {
                if let Some(row) = self.last_of(number, key, history) {
                    let mut packer = Packer::with_capacity(64);
                    row.inspect(|row| packer.pack(row));
                    all.push((node.table.primary, key.clone(), packer.finish()));
                }
            }
        }
        all
    }
}
