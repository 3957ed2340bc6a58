//! Runs several plans for the same rows by turns, so that a query costs a small multiple of the cheapest: *competition*, as in
//! Antoshenkov, *Dynamic query optimization in Rdb/VMS*.
//!
//! The *favourite* is the plan that has lately wasted least. It runs alone for as long as it gives rows for its fuel, and only
//! then do the others get turns. A row is given when the first plan comes to it, and the race ends when any plan does.
//! Unless that has lately gone well, [scouts](super::scout) go first, and a plan that begins with few rows is the favourite.
//! Each plan gives a prefix of the same rows in the same order, so what is given is such a prefix too.

use std::sync::atomic::Ordering::Relaxed;

use weir_types::{HashMap, Result, Row};

use super::batch::{Queue, Rows};
use super::scout::Scouts;
use super::{Batch, Cursor, Input, Next, Run, open};
use crate::limits::{
    FAVOURITE_SHARE, LONG_RIVAL_HANDICAP_FUEL, MAX_HANDICAP_FUEL, MAX_RACED_BYTES, MAX_RACED_PLANS,
    RACE_TURN_FUEL, RACED_ROW_FUEL, RANGE_TURNS, SCOUTED_ROWS, SCOUTED_ROWS_OF_RIVAL,
};
use crate::step::{Race, Record, Step};

pub(super) struct Racing<'a> {
    race: &'a Race,
    params: Row,
    /// Those that are still in the race, the favourite first.
    runners: Vec<Runner<'a>>,
    given: Given,
    /// Present until the favourite is chosen. It has the scouts that have been sent, in the order of the runners.
    scouts: Option<Vec<Scouts>>,
}

struct Runner<'a> {
    plan: usize,
    /// Absent until its first turn.
    input: Option<Input<'a>>,
    /// What the favourite must waste before that turn.
    handicap: u64,
    /// What it may spend before that counts as waste.
    head_start: u64,
    /// Whether scouts have put another before it.
    is_passed_over: bool,
    fuel: u64,
    rows: usize,
}

/// The rows that have been given.
#[derive(Default)]
struct Given {
    count: usize,
    /// While all are of one plan: that, and copies of them.
    only_plan: usize,
    copies: Queue,
    /// From then on: how often each plan has come to each row, and the bytes of those.
    times: HashMap<Row, Times>,
    bytes: usize,
}

type Times = [usize; MAX_RACED_PLANS];

impl Runner<'_> {
    fn waste(&self) -> u64 {
        self.fuel.saturating_sub(self.head_start + RACED_ROW_FUEL * self.rows as u64)
    }
}

impl Given {
    fn heap_size(&self) -> usize {
        self.copies.batch.heap_size() + self.bytes
    }

    /// Counts a row of `plan`, and says whether it is yet to be given. It is remembered only if that `has_rivals`.
    fn is_new(&mut self, row: Row, plan: usize, has_rivals: bool) -> bool {
        if !self.times.contains_key(&row) {
            if !has_rivals {
                return true;
            }
            self.bytes += 2 * size_of::<(Row, Times)>() + row.heap_size();
        }
        let times = self.times.entry(row).or_default();
        let is_new = times.iter().all(|&other| other <= times[plan]);
        times[plan] += 1;
        is_new
    }

    /// Leaves on `out` those of the `rows` of `runner` that are yet to be given, and says how many those are.
    fn sift(
        &mut self,
        (out, rows): (&mut Batch, Rows),
        runner: &Runner,
        has_rivals: bool,
    ) -> usize {
        let is_ahead = runner.rows == self.count;
        if is_ahead && !has_rivals {
            *self = Given { count: self.count + rows.count, ..Given::default() };
            return rows.count;
        }
        if is_ahead && self.times.is_empty() {
            self.copies.extend(out, rows);
            (self.count, self.only_plan) = (self.count + rows.count, runner.plan);
            return rows.count;
        }
        let (copies, mut kept) = (std::mem::take(&mut self.copies), 0);
        for nth in 0..copies.len() {
            self.is_new(copies.get(nth).unpack(), self.only_plan, true);
        }
        for nth in 0..rows.count {
            if self.is_new(out.row(rows, nth).unpack(), runner.plan, has_rivals) {
                out.move_row(rows, nth, kept);
                kept += 1;
            }
        }
        out.fields.truncate(rows.at(kept));
        self.count += kept;
        kept
    }
}

impl<'a> Racing<'a> {
    pub fn new(race: &'a Race, params: &Row) -> Self {
        let runner = |plan: usize| {
            let handicap = race.record.waste[plan].load(Relaxed);
            Runner {
                plan,
                input: None,
                handicap,
                head_start: race.head_start,
                is_passed_over: false,
                fuel: 0,
                rows: 0,
            }
        };
        let mut runners = Vec::from_iter((0..race.plans.len()).map(runner));
        runners.sort_by_key(|runner| runner.handicap);
        // A scan begins with a few rows by itself, but the store's first page may have thousands.
        let first = race.plans[runners[0].plan].all().find(|step| step.access().is_some());
        let reads_page = matches!(first, Some(Step::Pushdown(it)) if !it.access.key.is_empty());
        let scouts = (reads_page || !race.record.is_calm.load(Relaxed)).then(Vec::new);
        let (params, given) = (params.clone(), Given::default());
        Racing { race, params, runners, given, scouts }
    }

    /// Scouts for the favourite, and if that begins with many rows, for the others. Says whether the race can begin.
    fn scout(&mut self, run: &mut Run) -> bool {
        while let Some(sent) = &mut self.scouts {
            let reports = sent.iter().map(|scouts| scouts.report(run));
            let Some(reports) = reports.collect::<Option<Vec<_>>>() else { return false };
            let short = reports.iter().enumerate().filter_map(|(at, rows)| Some(((*rows)?, at)));
            if let Some((_, at)) = short.min() {
                self.runners[..at].iter_mut().for_each(|it| it.is_passed_over = true);
                self.runners[..=at].rotate_right(1);
                self.runners[0].head_start += RANGE_TURNS * RACE_TURN_FUEL;
                self.scouts = None;
            } else if sent.len() == self.runners.len() {
                for (rival, _) in
                    self.runners.iter_mut().zip(sent).skip(1).filter(|it| it.1.are_any())
                {
                    rival.handicap = rival.handicap.max(LONG_RIVAL_HANDICAP_FUEL);
                }
                self.scouts = None;
            } else {
                let (end, rows) = match sent.is_empty() {
                    true => (1, SCOUTED_ROWS),
                    false => (self.runners.len(), SCOUTED_ROWS_OF_RIVAL),
                };
                for runner in &self.runners[sent.len()..end] {
                    sent.push(Scouts::send(&self.race.plans[runner.plan], &self.params, rows, run));
                }
            }
        }
        true
    }

    /// The place of the runner that has had least of its share.
    fn whose_turn(&self) -> usize {
        let used = |&at: &usize| match &self.runners[at] {
            favourite if at == 0 => favourite.waste(),
            it => it.handicap.min(MAX_HANDICAP_FUEL) + FAVOURITE_SHARE * it.waste(),
        };
        (0..self.runners.len()).min_by_key(used).expect("the last runner stays")
    }

    /// The place of the runner that has come furthest.
    fn leader(&self) -> usize {
        let places = (0..self.runners.len()).rev();
        places.max_by_key(|&at| self.runners[at].rows).expect("the last runner stays")
    }

    /// Leaves only the runner at this place, and puts it ahead of those that it has beaten in later races.
    fn decide_for(&mut self, at: usize) {
        let winner = self.runners.swap_remove(at);
        let (waste, Record { waste: record, is_calm }) = (winner.waste(), &self.race.record);
        let was_calm = at == 0 && waste == 0;
        // All threads share the record, and it seldom changes.
        if !self.runners.is_empty() && is_calm.load(Relaxed) != was_calm {
            is_calm.store(was_calm, Relaxed);
        }
        if record[winner.plan].load(Relaxed) != waste {
            record[winner.plan].store(waste, Relaxed);
        }
        for loser in self.runners.drain(..).filter(|it| it.input.is_some() || it.is_passed_over) {
            record[loser.plan].fetch_max(waste + RACE_TURN_FUEL, Relaxed);
        }
        self.runners.push(winner);
    }

    /// Whether it would take too much memory to go on with several plans.
    fn must_decide(&self, run: &Run) -> bool {
        let is_contested = self.runners[1..].iter().any(|runner| runner.input.is_some());
        self.runners.len() > 1 && self.given.heap_size() > MAX_RACED_BYTES
            || is_contested && !run.is_plentiful(MAX_RACED_BYTES)
    }
}

impl Cursor for Racing<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        while self.scout(run) && !run.is_spent() {
            if self.must_decide(run) {
                self.decide_for(self.leader());
            }
            let (at, has_rivals, mark) = (self.whose_turn(), self.runners.len() > 1, out.mark());
            let (runner, before) = (&mut self.runners[at], run.work());
            let plan = &self.race.plans[runner.plan];
            let input = runner.input.get_or_insert_with(|| open(plan, &self.params, run));
            let turn = if has_rivals { RACE_TURN_FUEL } else { u64::MAX };
            let (said, is_over) = run.for_turn(turn, |run| input.pull(run, out, most));
            // One that has met a costly row must have the next turn too, in which that can be computed.
            runner.fuel += if run.is_stuck.get() { 0 } else { run.work() - before };
            match said {
                Ok(Next::Row(rows)) => {
                    let kept = self.given.sift((out, rows), runner, has_rivals);
                    runner.rows += rows.count;
                    if kept > 0 {
                        return Ok(Next::Row(kept));
                    }
                    out.truncate(mark);
                }
                Ok(Next::Pending) if is_over => {}
                Ok(Next::Pending) => break,
                Ok(Next::End) => {
                    self.decide_for(at);
                    return Ok(Next::End);
                }
                // It may have computed a row that the planner's choice never reaches.
                Err(_) if has_rivals && runner.plan > 0 => _ = self.runners.remove(at),
                Err(error) => return Err(error),
            }
        }
        Ok(Next::Pending)
    }

    fn held_bytes(&self) -> usize {
        let inputs = self.runners.iter().flat_map(|runner| &runner.input);
        self.given.heap_size() + inputs.map(Input::held_bytes).sum::<usize>()
    }
}

/// Under a limit, no plan comes to its end.
impl Drop for Racing<'_> {
    fn drop(&mut self) {
        if self.runners.len() > 1 && self.given.count > 0 {
            self.decide_for(self.leader());
        }
    }
}
