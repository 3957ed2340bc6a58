//! The passage of some entries through the graph.
//!
//! Nearly every lookup is made at the position *before* the entries, where the cells still are, and the entries'
//! own changes are laid over it. So many entries share their rounds of lookups, and yet each gets its own
//! patches: a cell is exact at every position, and not only at the last.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_log::Step;
use weir_planted::Bug;
use weir_types::{Key, PackedRows, Packer, Position, TableId, prefetch_all};

use super::accounts::Payer;
use super::arena::Arena;
use super::boundary::{Allowance, Fact, Finished, Kept, Question};
use super::gate::Tester;
use super::graph::{Graph, Outlets};
use super::sieve::Sieved;
use super::state::{Facts, History, Phase, State, States, Status};
use super::work::Work;
use crate::keys::FlowTests;
use crate::planted;

pub struct Flow {
    graph: Arc<Graph>,
    /// The step before the entries, and then theirs.
    steps: Vec<Arc<Step>>,
    allowance: Allowance,
    states: States,
    arena: Arena,
    facts: Facts,
    tester: Tester,
    sieved: Sieved,
    /// Whether the tester has been told the far keys.
    has_links: bool,

    /// The nodes that have work left, sources first.
    open: Vec<usize>,
    /// The least number among those whose turn has yet to come, in this round.
    turn: usize,
    /// The outputs that have none, and have yet to be taken. Unless it `tells_all`, those that had none to do are left out.
    finished: Vec<usize>,
    tells_all: bool,
    /// About the memory that it holds.
    bytes: usize,
}

impl Flow {
    /// A flow of the entries of `steps` but the first, whose catalog `graph` is of. The `outputs` are the tables
    /// whose patches are wanted.
    pub fn new(
        graph: Arc<Graph>,
        steps: Vec<Arc<Step>>,
        outputs: &[TableId],
        allowance: Allowance,
    ) -> Flow {
        Flow::sieved(graph, steps, outputs, None, allowance)
    }

    /// Likewise, but if it is told what is `kept`, it visits no operator whose gates refuse every change.
    pub fn sieved(
        graph: Arc<Graph>,
        steps: Vec<Arc<Step>>,
        outputs: &[TableId],
        kept: Option<&dyn Kept>,
        allowance: Allowance,
    ) -> Flow {
        let mut flow = Flow::of_affected(graph, steps, |it| outputs.contains(&it), kept, allowance);
        for &table in outputs {
            let number = flow.graph.nodes.number_of(table).expect("it is an output");
            let is_open = std::mem::replace(&mut flow.states.statuses[number].is_output, true);
            flow.finished.extend((!is_open).then_some(number));
        }
        flow.tell_all();
        flow
    }

    /// Likewise, but only for the outputs that the entries may affect, if they are wanted. It costs nothing for the others.
    pub fn of_affected(
        graph: Arc<Graph>,
        steps: Vec<Arc<Step>>,
        is_wanted: impl Fn(TableId) -> bool,
        kept: Option<&dyn Kept>,
        allowance: Allowance,
    ) -> Flow {
        let mut tester = Tester::new(steps[steps.len() - 1].position);
        let mut statuses = vec![Status::default(); graph.uses.len()];
        let sieved = kept.map_or_else(Sieved::default, |kept| {
            tester.links = graph.links(&steps, kept);
            Sieved::of(&graph, &steps, kept, &mut tester)
        });
        let mut open = affected(&graph, &steps, &sieved, &mut statuses);
        let is_output =
            |&it: &usize| graph.uses[it].output.is_some() && is_wanted(graph.nodes.table(it));
        let mut unvisited = Vec::from_iter(open.iter().copied().filter(is_output));
        unvisited.iter().for_each(|&number| statuses[number].is_output = true);
        while let Some(number) = unvisited.pop() {
            if !std::mem::replace(&mut statuses[number].is_needed, true) {
                unvisited.extend(graph.uses[number].needs.iter().map(|&it| it as usize));
            }
        }
        for number in open.extract_if(.., |&mut it| !statuses[it].is_needed).collect::<Vec<_>>() {
            statuses[number].phase = Phase::Done;
        }
        open.sort_unstable();
        graph.prefetch(&open);
        let states = States::new(statuses, open.len() + open.len() / 4);
        let (arena, facts, turn, finished, tells_all, bytes) = Default::default();
        Flow {
            graph,
            steps,
            allowance,
            states,
            arena,
            facts,
            tester,
            sieved,
            has_links: kept.is_some(),

            open,
            turn,
            finished,
            tells_all,
            bytes,
        }
    }

    /// Has each output that is unfinished tell when it has finished, even if it had nothing to do.
    pub fn tell_all(&mut self) {
        self.tells_all = true;
    }

    /// The step before its entries, and then theirs.
    pub fn steps(&self) -> &[Arc<Step>] {
        &self.steps
    }

    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    /// About the memory that it holds.
    pub fn size(&self) -> usize {
        self.bytes + size_of_val(&self.steps[..]) + self.sieved.size() + self.tester.links.size()
    }

    /// What its entries may cost an operator, beyond the worth of its cells.
    pub fn allowed_cost(&self) -> u64 {
        self.allowance.cost
    }

    /// Takes it to be full from now on, so that the operators which hold its memory give up.
    pub fn mark_full(&mut self) {
        self.allowance.bytes = self.allowance.bytes.min(self.bytes.saturating_sub(1));
    }

    /// Whether no operator has work left.
    pub fn is_done(&self) -> bool {
        self.open.is_empty()
    }

    /// Does about so `much` work, of which the operators get as much in turn. Says what that has cost, which is nothing once
    /// all must wait.
    pub fn advance(&mut self, kept: &dyn Kept, much: u64) -> u64 {
        let Flow { graph, steps, states, arena, facts, tester, sieved, .. } = self;
        if !std::mem::replace(&mut self.has_links, true) {
            tester.links = graph.links(steps, kept);
        }
        if std::mem::take(&mut facts.is_any_new) {
            for &number in &self.open {
                if !states[number].waiting.is_empty() {
                    let State { tasks, waiting, .. } = &mut states[number];
                    tasks.extend(waiting.drain(..));
                }
            }
        }
        let (allowance, bytes) = (self.allowance, self.bytes);
        let mut work = Work {
            graph,
            steps,
            kept,
            allowance,
            states,
            arena,
            facts,
            tester,
            sieved,
            cost: 0,
            bytes,
        };
        let first = std::mem::take(&mut self.turn);
        self.open.retain(|&number| {
            if work.cost >= much && self.turn == 0 {
                self.turn = number;
            }
            if number < first || self.turn > 0 {
                return true;
            }
            if work.run(number, much).is_err() {
                let (cost, status) = (work.states[number].cost, &mut work.states.statuses[number]);
                (status.is_lost, status.phase) = (true, Phase::Done);
                work.states[number] = State { cost, ..State::default() };
            }
            let Status { phase, is_output, is_lost, .. } = work.states.statuses[number];
            let is_told = || self.tells_all || is_lost || cost_of(graph, work.states, number) > 0;
            self.finished
                .extend((phase == Phase::Done && is_output && is_told()).then_some(number));
            phase != Phase::Done
        });
        self.bytes = work.bytes;
        let cost = work.cost.max((first > 0).into());
        let Facts { accounts, known, unasked, is_any_new, .. } = &mut self.facts;
        *is_any_new = cost == 0 && accounts.settle(known, unasked);
        cost.max((*is_any_new).into())
    }

    /// The tests that it has made since it was last asked, if any.
    pub fn take_tests(&mut self) -> Option<FlowTests> {
        let span = (self.steps[0].position, self.steps[self.steps.len() - 1].position);
        let fingerprints = self.tester.take();
        fingerprints
            .as_ref()
            .is_none_or(|it| !it.is_empty())
            .then_some(FlowTests { span, fingerprints })
    }

    /// How many paths of its sieved rows were unknown, if it has not been asked before.
    pub fn take_unknown_paths(&mut self) -> u64 {
        std::mem::take(&mut self.sieved.unknown)
    }

    /// The questions that it has not asked before.
    pub fn take_questions(&mut self) -> Vec<Question> {
        std::mem::take(&mut self.facts.unasked)
    }

    /// Has the operator that takes the answer to `question` pay the `cost` of computing it.
    pub fn bill(&mut self, question: Question, cost: u64) {
        self.facts.accounts.bill(&question, cost);
        self.facts.bills.insert(question, cost);
    }

    /// The key that pays for the upquery for a `question`, unless no one key does.
    pub fn payer_of(&self, question: &Question) -> Option<Payer> {
        self.facts.accounts.payer_of(question)
    }

    /// Its outputs whose rows come from those of `table`.
    pub fn outputs_above(&self, table: TableId) -> Vec<TableId> {
        let consumers = |number: usize| self.graph.uses[number].consumers.iter().copied();
        let mut unvisited =
            Vec::from_iter(self.graph.nodes.number_of(table).into_iter().flat_map(consumers));
        let mut above = BTreeSet::new();
        while let Some(number) = unvisited.pop().map(|it| it as usize) {
            if above.insert(number) {
                unvisited.extend(consumers(number));
            }
        }
        above.retain(|&number| self.states.statuses[number].is_output);
        above.into_iter().map(|number| self.graph.nodes.table(number)).collect()
    }

    pub fn answer(&mut self, question: Question, fact: Fact) {
        match &fact {
            Fact::Rows(pages) => {
                self.bytes += pages.iter().map(PackedRows::heap_size).sum::<usize>()
            }
            Fact::TooDear => self.facts.accounts.exhaust(&question),
            Fact::Extreme(_) | Fact::Unknown => {}
        }
        self.facts.accounts.note_answered(&question);
        match fact {
            Fact::TooDear => self.facts.known.remove(&question),
            fact => self.facts.known.insert(question, Some(fact)),
        };
        self.facts.is_any_new = true;
    }

    /// The outputs that have finished since it was last asked.
    pub fn take_finished(&mut self) -> Vec<Finished> {
        let take = |number: usize| {
            let mut patches = std::mem::take(&mut self.states[number].patches);
            let lookups = self.facts.accounts.close(number, &mut patches);
            let patches = (!self.states.statuses[number].is_lost).then_some(patches);
            let cost = lookups + cost_of(&self.graph, &self.states, number);
            Finished { table: self.graph.nodes.table(number), patches, cost }
        };
        self.finished.drain(..).map(take).collect()
    }

    /// The outputs that have not finished.
    pub fn unfinished(&self) -> impl Iterator<Item = TableId> {
        let open = self.open.iter().filter(|&&number| self.states.statuses[number].is_output);
        open.map(|&number| self.graph.nodes.table(number))
    }

    /// A group that has been looked up, as it is after the entries, if that is known.
    pub fn last_row(&self, table: TableId, key: &Key) -> Option<PackedRows> {
        let number = self.graph.nodes.number_of(table)?;
        let demand = self.graph.uses[number].gate(0).and(self.graph.demands[number].as_ref());
        let is_whole = demand.is_none_or(|tests| self.tester.has_admitted_all(tests, key));
        (is_whole || planted::has(Bug::LearnGroupBehindGate)).then_some(())?;
        self.last_of(number, key, self.states[number].rows.get(key)?)
    }

    fn last_of(&self, number: usize, key: &Key, history: &History) -> Option<PackedRows> {
        let count = self.states[number].differences.get(key).map_or(0, |all| all.len());
        let row = history.at(Position(u64::MAX)).ok().filter(|_| count == history.later.len())?;
        let mut packer = Packer::with_capacity(64);
        row.inspect(|&row| packer.pack(&self.arena[row]));
        Some(packer.finish())
    }
}

/// What following has cost an output, with its share of what its sources have.
fn cost_of(graph: &Graph, states: &States, number: usize) -> u64 {
    let share = |&source: &u32| {
        let (State { cost, paid, .. }, uses) =
            (&states[source as usize], &graph.uses[source as usize]);
        (cost + paid).div_ceil(uses.consumers.len() as u64)
    };
    states[number].cost
        + states[number].paid
        + graph.uses[number].needs.iter().map(share).sum::<u64>()
}

/// The nodes that the entries of `steps` may affect, which become fresh.
fn affected(
    graph: &Graph,
    steps: &[Arc<Step>],
    sieved: &Sieved,
    statuses: &mut [Status],
) -> Vec<usize> {
    let mut all = Vec::with_capacity(64);
    let mut add = |number: usize| {
        if std::mem::replace(&mut statuses[number].phase, Phase::Fresh) == Phase::Done {
            all.push(number);
            prefetch_all(&graph.uses[number..=number]);
        }
    };
    for (nth, step) in steps.iter().enumerate().skip(1) {
        for (number, _) in graph.changed_tables(step) {
            let Outlets { open, gated, .. } = &graph.outlets[number];
            let untested = if sieved.has(nth) { &[] } else { &gated[..] };
            add(number);
            open.iter().chain(untested).for_each(|&consumer| add(consumer as usize));
        }
    }
    sieved.inputs().for_each(|input| add(graph.inputs[input as usize] as usize));
    if steps.iter().any(|it| it.window_time() != steps[0].window_time()) {
        graph.windows.iter().copied().for_each(add);
    }
    let mut visited = 0;
    while let Some(uses) = all.get(visited).map(|&number| &graph.uses[number]) {
        for &consumer in uses.consumers.iter().filter(|_| !uses.is_table) {
            let before = std::mem::replace(&mut statuses[consumer as usize].phase, Phase::Fresh);
            all.extend((before == Phase::Done).then_some(consumer as usize));
        }
        visited += 1;
    }
    all
}
