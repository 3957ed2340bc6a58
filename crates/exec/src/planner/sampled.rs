//! Orders the joins of a block that scans, by [samples](crate::sample) of its tables.
//!
//! Guesses tell a lookup from a scan, but not which table to scan, nor when hashing beats many lookups. Here each order of the
//! sources is given a cost in time, and the best few for each number of sources are extended by one more. The steps are
//! then made by [`join`](super::join), as for any other order.

use std::collections::BTreeMap;

use itertools::Itertools;
use weir_expr::Expr;
use weir_plan::{Index, JoinKind, Plan};
use weir_types::{Result, TableId, Value, fuel};

use super::Planner;
use super::block::{Block, Sources, Test, members};
use super::estimate::{FILTER_SHARE, KEY_ROWS, PAGE_ROWS, Planned, Want};
use super::facts::{as_equality, as_pin, bounds, equality};
use super::seek::whole_reads;
use super::variants::from_subqueries;
use crate::limits::{MAX_ORDERS_KEPT, MAX_SAMPLED_TABLES, PLANNED_NODE_FUEL};
use crate::sample::Samples;

/// What each kind of work adds to a query's time, in about a tenth of a microsecond. The replicas share a scan.
const SCANNED_ROW: f64 = 1.0;
const SENT_ROW: f64 = 1.5;
const HASHED_ROW: f64 = 3.0;
const PROBED_ROW: f64 = 1.0;
const LOOKUP: f64 = 25.0;
const LOOKED_UP_ROW: f64 = 4.0;
/// What a hashed row takes besides its values, and how much dearer those are that might not fit in memory.
const HASHED_ROW_BYTES: f64 = 100.0;
const OVERSIZE_FACTOR: f64 = 1000.0;

/// The sources of a block in the order in which to join them, and those that are hashed rather than looked up.
#[derive(Clone, Default)]
pub(super) struct JoinOrder {
    pub sources: Vec<usize>,
    pub hashed: Sources,
}

#[derive(Clone, Copy)]
struct Estimate {
    rows: f64,
    cost: f64,
    row_bytes: f64,
}

/// Some of a block's sources, joined.
#[derive(Clone)]
struct Partial {
    order: JoinOrder,
    joined: Sources,
    estimate: Estimate,
    /// Whether many rows are joined on no equality. Guesses know more ways to do that.
    is_doubtful: bool,
}

struct Estimator<'e, 'p> {
    planner: &'e Planner<'p>,
    samples: &'e Samples,
    estimates_left: usize,
}

/// A block whose orders are being compared.
struct Task<'t> {
    block: &'t Block<'t>,
    /// Its columns that have one value, which is not known.
    given: Vec<usize>,
    /// The estimate of each source, for each set of its columns that have been given.
    known: BTreeMap<(usize, Vec<usize>), Estimate>,
}

impl Planner<'_> {
    /// The plan that samples favour for a block, as it was `written` or in the form of the `guessed` plan, if that scans.
    pub(super) fn by_samples(
        &mut self,
        [written, chosen]: [&Block; 2],
        want: &Want,
        guessed: Planned,
    ) -> Result<Planned> {
        let is_open = self.is_run_once()
            && (2..=MAX_SAMPLED_TABLES).contains(&written.sources.len())
            && self.samples.is_some()
            && whole_reads(&guessed.step) > 0
            && !written.sources.iter().any(|source| self.is_volatile(&source.plan));
        let Some(samples) = self.samples.filter(|_| is_open) else { return Ok(guessed) };
        let mut estimator =
            Estimator { planner: self, samples, estimates_left: self.estimates_left };
        let block = &with_implied_tests(written.clone());
        let mut variants = from_subqueries(block);
        variants.extend(Some(chosen).filter(|it| it.sources.len() > block.sources.len()).cloned());
        let orders = [block].into_iter().chain(&variants).filter_map(|block| {
            Some((block, estimator.best(&mut Task::new(block, Vec::new()), None)?))
        });
        let best = orders
            .filter(|(_, it)| !it.is_doubtful)
            .min_by(|a, b| a.1.weight().total_cmp(&b.1.weight()));
        let walk = estimator.cost_of_walk(block, want, &guessed);
        self.estimates_left = estimator.estimates_left;
        let Some((block, best)) = best.filter(|(_, it)| walk.is_none_or(|walk| it.weight() < walk))
        else {
            return Ok(guessed);
        };
        let planned = self.arrange_in(block, want, Some(&best.order))?;
        // Those above compare guesses.
        Ok(Planned { rows: guessed.rows, cost: guessed.cost, startup: guessed.startup, ..planned })
    }
}

/// `block`, with what each `OR` of several sources implies of one. Samples can tell how many rows that spares the join.
fn with_implied_tests(mut block: Block) -> Block {
    let spanning = block
        .tests
        .iter()
        .filter(|it| it.owner.is_none() && it.is_leakproof && it.after.count_ones() > 1);
    let implied = spanning
        .flat_map(|test| members(test.after).map(move |nth| (test, nth)))
        .filter_map(|(test, nth)| {
            let Expr::Or(branches) = &test.expr else { return None };
            let own = |branch: &Expr| {
                let own =
                    branch.conjuncts().into_iter().filter(|it| block.sources_of(it) == 1 << nth);
                Some(own.cloned().collect_vec()).filter(|own| !own.is_empty()).map(Expr::and)
            };
            let expr = Expr::or(branches.iter().map(own).collect::<Option<Vec<_>>>()?);
            Some(Test { expr, after: 1 << nth, ..*test })
        });
    let implied = implied.take(MAX_SAMPLED_TABLES).collect_vec();
    block.tests.extend(implied);
    block
}

impl<'t> Task<'t> {
    fn new(block: &'t Block<'t>, given: Vec<usize>) -> Self {
        Task { block, given, known: BTreeMap::new() }
    }

    /// The columns of source `nth` that are given, or that equal one of the sources which are `joined`.
    fn bound(&self, nth: usize, joined: Sources) -> Vec<usize> {
        let (block, own) = (self.block, &self.block.sources[nth].columns);
        let is_known =
            |it: usize| self.given.contains(&it) || joined >> block.source_of(it) & 1 == 1;
        let is_free = |&column: &usize| !block.is_fixed(&Expr::Column(column));
        let equal =
            own.clone().filter(is_free).filter(|&column| block.equals(column).any(is_known));
        let matched = self.keys(nth, joined).filter_map(Expr::as_column);
        equal.chain(matched).map(|column| column - own.start).sorted().dedup().collect()
    }

    /// The expressions of source `nth` that tests equate with those of the sources which are `joined`.
    fn keys(&self, nth: usize, joined: Sources) -> impl Iterator<Item = &Expr> {
        let tests = self
            .block
            .tests
            .iter()
            .filter(move |it| it.is_leakproof && it.owner.is_none_or(|it| it == nth));
        let sides =
            tests.filter_map(|test| as_equality(&test.expr)).flat_map(|(a, b, _)| [(a, b), (b, a)]);
        sides.filter_map(move |(ours, theirs)| {
            let others = self.block.sources_of(theirs);
            (self.block.sources_of(ours) == 1 << nth && others != 0 && others & !joined == 0)
                .then_some(ours)
        })
    }

    /// What source `nth` must pass by itself, over its own columns.
    fn own_tests(&self, nth: usize) -> Vec<Expr> {
        let (block, source) = (self.block, &self.block.sources[nth]);
        let owner = (source.kind != JoinKind::Inner).then_some(nth);
        let tests = block.tests.iter().filter(|test| test.owner == owner && test.after == 1 << nth);
        let pins = source.columns.clone().filter_map(|column| {
            let class = block.class_of(column)?;
            Some(equality(Expr::Column(column), class.value.clone()?, class.null_safe))
        });
        let all = pins.chain(tests.map(|test| test.expr.clone()));
        all.map(|test| test.map_columns(|column| column - source.columns.start)).collect()
    }
}

impl Partial {
    fn weight(&self) -> f64 {
        self.estimate.cost + PROBED_ROW * self.estimate.rows
    }
}

impl Estimator<'_, '_> {
    fn count_estimate(&mut self) -> Option<()> {
        self.estimates_left = self.estimates_left.checked_sub(1)?;
        fuel::foresee(PLANNED_NODE_FUEL).ok()
    }

    /// What the `guessed` plan costs if it gives its rows in the wanted order, and so stops after the first few.
    fn cost_of_walk(&mut self, block: &Block, want: &Want, guessed: &Planned) -> Option<f64> {
        let wanted = want.rows.filter(|_| guessed.ordered > 0 || want.order.is_empty())?;
        let walked = guessed.step.all().find_map(|step| step.access())?.table;
        let is_walked = |plan: &Plan| matches!(*plan, Plan::Table { id, .. } if id == walked);
        let first = block.sources.iter().position(|source| is_walked(&source.plan));
        let all = first.and_then(|first| self.best(&mut Task::new(block, Vec::new()), Some(first)));
        Some(all.map_or(0.0, |all| all.estimate.cost * (wanted / all.estimate.rows).min(1.0)))
    }

    /// The cheapest order. If one source is `walked`, that comes first, and the others are looked up if they can be.
    fn best(&mut self, task: &mut Task, walked: Option<usize>) -> Option<Partial> {
        let (block, estimate) = (task.block, Estimate { rows: 1.0, cost: 0.0, row_bytes: 0.0 });
        let mut kept =
            vec![Partial { order: JoinOrder::default(), joined: 0, estimate, is_doubtful: false }];
        for _ in &block.sources {
            let mut longer = Vec::new();
            for partial in &kept {
                let is_open = |&nth: &usize| match (partial.joined, block.sources[nth].kind) {
                    (0, kind) => kind == JoinKind::Inner && walked.is_none_or(|it| it == nth),
                    (joined, _) => block.prerequisites(nth) & !joined == 0,
                };
                for nth in members(block.all() & !partial.joined).filter(is_open) {
                    longer.push(self.extended(task, partial, nth, walked.is_some())?);
                }
            }
            longer.sort_by(|a, b| a.weight().total_cmp(&b.weight()));
            kept = longer.into_iter().unique_by(|it| it.joined).take(MAX_ORDERS_KEPT).collect();
        }
        kept.pop()
    }

    /// `partial`, joined to source `nth` in the cheaper way.
    fn extended(
        &mut self,
        task: &mut Task,
        partial: &Partial,
        nth: usize,
        is_walk: bool,
    ) -> Option<Partial> {
        self.count_estimate()?;
        let (block, left, own) = (task.block, partial.estimate, 1 << nth);
        let (given, bound) = (task.bound(nth, 0), task.bound(nth, partial.joined));
        let has_columns = bound != given;
        let has_key = has_columns || task.keys(nth, partial.joined).next().is_some();
        let (whole, each) = (self.source(task, nth, given)?, self.source(task, nth, bound)?);

        let room = self.planner.scope.map_or(0, |scope| scope.shared.budget.available() / 4) as f64;
        let fits = whole.rows * (HASHED_ROW_BYTES + whole.row_bytes) < room;
        let building = whole.rows * HASHED_ROW * if fits { 1.0 } else { OVERSIZE_FACTOR };
        let (hashing, looking) =
            (whole.cost + building + left.rows * PROBED_ROW, left.rows * each.cost);
        // A subquery should not begin to fail, for a row that nothing refers to, because a table has grown.
        let can_fail =
            || block.sources[nth].plan.operators().flat_map(Plan::exprs).any(Expr::can_fail);
        let is_indexed = has_columns && each.cost < (whole.cost - whole.rows * SENT_ROW) / 4.0;
        let is_hashed =
            partial.joined != 0 && (!is_indexed || hashing < looking && !is_walk && !can_fail());

        let tests = block
            .tests
            .iter()
            .filter(|it| it.after & own != 0 && it.after & !(partial.joined | own) == 0);
        let others = tests.filter(|it| it.after != own && as_equality(&it.expr).is_none()).count();
        let partners = if has_key && !has_columns { each.rows.min(1.0) } else { each.rows };
        let matches = partners * FILTER_SHARE.powi(others as i32);
        let rows = left.rows
            * match block.sources[nth].kind {
                JoinKind::Inner => matches,
                JoinKind::Left => matches.max(1.0),
                JoinKind::Semi => matches.min(1.0),
                JoinKind::Anti => FILTER_SHARE,
            };
        let pairs = if partial.joined == 0 { 0.0 } else { left.rows * partners * PROBED_ROW };
        let cost = left.cost + pairs + if is_hashed { hashing } else { looking };
        let mut order = partial.order.clone();
        order.sources.push(nth);
        order.hashed |= if is_hashed { own } else { 0 };
        Some(Partial {
            order,
            joined: partial.joined | own,
            estimate: Estimate { rows, cost, row_bytes: left.row_bytes + whole.row_bytes },
            is_doubtful: partial.is_doubtful
                || !has_key
                    && block.tests.iter().any(|it| it.after & own != 0 && it.after != own)
                    && left.rows.min(whole.rows) > 1.0
                    && left.rows.max(whole.rows) > KEY_ROWS,
        })
    }

    fn source(&mut self, task: &mut Task, nth: usize, given: Vec<usize>) -> Option<Estimate> {
        let question = (nth, given);
        if let Some(&known) = task.known.get(&question) {
            return Some(known);
        }
        let estimate =
            self.operator(&task.block.sources[nth].plan, &task.own_tests(nth), &question.1)?;
        Some(*task.known.entry(question).or_insert(estimate))
    }

    /// That of the rows of `plan` which pass `tests`, and have one value in each column that is `given`.
    fn operator(&mut self, plan: &Plan, tests: &[Expr], given: &[usize]) -> Option<Estimate> {
        self.count_estimate()?;
        let within = |columns: &[usize]| {
            given.iter().copied().filter(|it| columns.contains(it)).collect_vec()
        };
        let (input, rows) = match plan {
            &Plan::Table { id, .. } => return self.table(id, tests, given),
            Plan::Filter { .. } | Plan::Project { .. } | Plan::Join { .. } => {
                let block = Block::of(plan, tests, &[], &self.planner.catalog).ok()??;
                let given = given.iter().flat_map(|&column| block.outputs[column].columns());
                let best = self.best(&mut Task::new(&block, given.collect()), None)?;
                return Some(best.estimate);
            }
            Plan::Constant { rows, .. } => {
                (Estimate { rows: rows.len() as f64, cost: 0.0, row_bytes: 0.0 }, rows.len() as f64)
            }
            Plan::Aggregate { input, group, .. } => {
                let gives_value = given.iter().any(|&column| column >= group.len());
                let given =
                    given.iter().filter_map(|&column| group.get(column).copied()).collect_vec();
                let (all, one) =
                    (self.operator(input, &[], &given)?, self.operator(input, &[], group)?);
                (
                    all,
                    if group.is_empty() || gives_value {
                        1.0
                    } else {
                        all.rows / one.rows.max(1.0)
                    },
                )
            }
            Plan::TopK { input, top } => {
                let all = self.operator(input, &[], &within(&top.partition))?;
                let one = self.operator(input, &[], &top.partition)?;
                let count = |it: &Expr| {
                    it.as_literal().and_then(Value::as_int).map_or(PAGE_ROWS, |n| n as f64)
                };
                let share = top.limit.as_ref().map_or(1.0, |it| (count(it) / one.rows).min(1.0));
                // Whether an index gives the first rows is for guesses to say.
                let kept = self.operator(input, &[], &within(&Vec::from_iter(0..input.width())))?;
                (share > FILTER_SHARE).then_some((all, kept.rows * share))?
            }
            Plan::Window { input, over } => {
                let all = self.operator(input, &[], &within(&over.partition))?;
                (all, self.operator(input, &[], &within(&Vec::from_iter(0..input.width())))?.rows)
            }
            Plan::Union(branches) => {
                let each = branches.iter().map(|branch| self.operator(branch, tests, given));
                let both = |a: Estimate, b: Estimate| Estimate {
                    rows: a.rows + b.rows,
                    cost: a.cost + b.cost,
                    ..a
                };
                return each.collect::<Option<Vec<_>>>()?.into_iter().reduce(both);
            }
            _ => return None,
        };
        let rows = rows * if tests.is_empty() { 1.0 } else { FILTER_SHARE.powi(3) };
        Some(Estimate { rows, cost: input.cost + input.rows * PROBED_ROW, ..input })
    }

    fn table(&self, id: TableId, tests: &[Expr], given: &[usize]) -> Option<Estimate> {
        let sample = self.samples.get(&id)?;
        let rows_with = |tests: &[Expr], given: &[usize]| {
            let values: f64 = given.iter().map(|&column| sample.values(column)).product();
            sample.share(tests) * (sample.total / values).max(1.0)
        };
        let rows = rows_with(tests, given);
        let is_pinned = |column| tests.iter().filter_map(as_pin).any(|pin| pin.column == column);
        let cost = |index: &Index| {
            let key = index
                .key_columns()
                .iter()
                .take_while(|&&it| given.contains(&it) || is_pinned(it))
                .count();
            let range = index.columns.get(key).and_then(|&next| bounds(tests, next));
            let has_range = range.is_some_and(|it| it.least.is_some() || it.most.is_some());
            let sought = &index.columns[..key + usize::from(has_range)];
            let narrows = |test: &&Expr| {
                !test.can_fail() && test.columns().iter().all(|it| sought.contains(it))
            };
            let given = given.iter().copied().filter(|it| sought[..key].contains(it)).collect_vec();
            let read = rows_with(&tests.iter().filter(narrows).cloned().collect_vec(), &given);
            if key == 0 {
                KEY_ROWS * LOOKUP + read * SCANNED_ROW + rows * SENT_ROW
            } else {
                LOOKUP + read * LOOKED_UP_ROW
            }
        };
        let indexes =
            self.planner.catalog.indexes_of(id).iter().filter(|it| self.planner.is_complete(it));
        let cost =
            indexes.filter(|it| !it.is_sparse()).map(|index| cost(index)).reduce(f64::min)?;
        Some(Estimate { rows, cost, row_bytes: sample.row_bytes() })
    }
}
