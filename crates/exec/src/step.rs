//! Physical plans: a [`Plan`](weir_plan::Plan) with its indexes, join orders and join methods chosen.
//!
//! A step does not depend on the values of parameters, so it can be run any number of times. The right
//! side of a join may be run once for each left row. It then sees that row's values as more parameters.

use std::hash::{Hash, Hasher};
use std::sync::atomic::{AtomicBool, AtomicU64};

use itertools::Itertools;
use weir_expr::{Aggregate, Expr, SortKey};
use weir_plan::{JoinKind, Numbering, Over, RowOrder, Sorting, TableFunction, WindowCall};
use weir_types::{CACHE_LINE, IndexId, TableId};

use crate::limits::{MAX_PREFETCHED_PLAN_LINES, MAX_RACED_PLANS, RACE_TURN_FUEL, RANGE_TURNS};

#[derive(Clone, Debug, Hash)]
pub(crate) enum Step {
    Scan(Box<Scan>),
    Pushdown(Box<Pushdown>),
    /// The rows of a system table.
    System(weir_plan::SystemRead),
    /// Rows written out, one after another.
    Values(Vec<Vec<Expr>>),
    /// The rows that pass each test. A test sees only rows that have passed those before it.
    Filter {
        input: Box<Step>,
        tests: Vec<Expr>,
    },
    Project {
        input: Box<Step>,
        exprs: Vec<Expr>,
    },
    Join(Box<Join>),
    Aggregate(Box<Grouping>),
    Sort(Box<Sort>),
    /// The first rows of each partition. Its input has each partition together, and in order.
    Limit {
        input: Box<Step>,
        limit: Box<Limit>,
    },
    /// The rows of all the inputs, merged if they come in an `order`.
    Union {
        inputs: Vec<Step>,
        order: Vec<SortKey>,
    },
    FlatMap {
        input: Box<Step>,
        function: TableFunction,
    },
    /// Appends the values of window functions. Its input has each partition together, and in order.
    Window {
        input: Box<Step>,
        over: Box<Over>,
    },
    Recursive(Box<Recursive>),
    /// Rows of this width, which lie side by side in the array that is this parameter.
    WorkingTable {
        param: usize,
        width: usize,
    },
    /// The rows of `eager`, which computes a subquery's value before it is known that any row needs it. If it
    /// fails on its data before it has given a row, then those of `lazy`, which is slower but waits for such a row.
    Fallback {
        eager: Box<Step>,
        lazy: Box<Step>,
    },
    Race(Box<Race>),
}

/// Plans for the same rows in the same order, of which only the data can tell the cheapest.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Race {
    /// The first is the planner's choice, and the only one whose errors count while it runs.
    pub plans: Vec<Step>,
    /// The fuel that one may spend before the others start.
    pub head_start: u64,
    pub record: Record,
}

/// How a [`Race`] has lately gone. It is no part of what the step means, so a copy starts afresh.
#[derive(Debug, Default)]
pub(crate) struct Record {
    /// The fuel that each plan has wasted.
    pub waste: [AtomicU64; MAX_RACED_PLANS],
    /// Whether the usual favourite has won with no waste, so that it needs no scouts.
    pub is_calm: AtomicBool,
}

/// A list or a range of a table's index, with which a plan begins.
pub(crate) struct Start<'s> {
    pub access: &'s Access,
    /// As [`Edges`], if its bounds have one.
    pub edges: Option<(&'s [SortKey], &'s Bounds, &'s Ties)>,
}

impl Clone for Record {
    fn clone(&self) -> Self {
        Record::default()
    }
}

impl Hash for Record {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// The rows of an index that have certain values in its leading columns.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Access {
    pub table: TableId,
    pub index: IndexId,
    /// Whether the table is a materialization.
    pub is_virtual: bool,
    /// The value of each leading column, and whether NULL matches NULL there. With none, all rows.
    pub key: Vec<(Expr, bool)>,
}

/// Reads an index in order, a few rows at a time, and from this worker's cache if it can.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Scan {
    pub access: Access,
    pub order: RowOrder,
    pub reverse: bool,
    /// If there are any, they say in which order it gives its rows. The first is at the column after the key.
    pub turns: Vec<Turn>,
    /// What is known of the column after the key. It only saves reading rows that a filter would drop.
    pub bounds: Option<Bounds>,
    /// Where to start and to end among the rows that tie with an edge of those bounds, in the index's order.
    /// Each value is of one more column, and comes with whether the column may equal it.
    pub ties: Ties,
    /// The columns to give, in ascending order.
    pub columns: Vec<usize>,
    /// How many rows to ask for at first.
    pub first_rows: usize,
    /// Whether its key has at most one row.
    pub is_single: bool,
    /// Whether the step above is likely to stop before the last row.
    pub is_limited: bool,
    /// Whether any part of its list takes all of that to be computed, so that one long head is better than pages.
    pub is_computed_whole: bool,
    /// Whether each row is then looked up in the table, for columns that the index lacks.
    pub is_too_narrow: bool,
}

/// How a [`Scan`] reads the columns of its sort key, from one of them up to that of the next turn.
#[derive(Clone, Copy, Debug, Hash)]
pub(crate) struct Turn {
    pub place: usize,
    pub reverse: bool,
    /// Whether the NULLs of that one column go to its other end.
    pub moves_nulls: bool,
}

impl Turn {
    /// The order that `turns` make of a sort key with these `columns`.
    pub fn order(turns: &[Turn], columns: &[SortKey]) -> Vec<SortKey> {
        let turned = |(place, by): (usize, &SortKey)| {
            let Some(turn) = turns.iter().rfind(|turn| turn.place <= place) else { return *by };
            let is_moved = turn.moves_nulls && turn.place == place;
            let nulls_first = by.nulls_first ^ turn.reverse ^ is_moved;
            SortKey { descending: by.descending != turn.reverse, nulls_first, ..*by }
        };
        columns.iter().enumerate().map(turned).collect()
    }
}

/// See [`Scan::ties`].
pub(crate) type Ties = [Vec<(Expr, bool)>; 2];

/// A column is not NULL, and lies between these values. Each comes with whether the column may equal it. One that cannot
/// be computed is no bound.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Bounds {
    pub least: Option<(Expr, bool)>,
    pub most: Option<(Expr, bool)>,
}

impl Bounds {
    /// Whether a read that comes to the greatest values first, if it `is_descending`, must pass others before those within them.
    pub fn have_start(&self, is_descending: bool) -> bool {
        if is_descending { self.most.is_some() } else { self.least.is_some() }
    }

    /// Whether such a read has a constant start, and no end.
    pub fn are_threshold(&self, is_descending: bool) -> bool {
        let is_fixed = self.least.iter().chain(&self.most).all(|(it, _)| it.as_literal().is_some());
        is_fixed && self.have_start(is_descending) && !self.have_start(!is_descending)
    }
}

impl Scan {
    /// Whether its bounds begin somewhere after the first rows of its key.
    pub fn has_start(&self) -> bool {
        let is_descending = || self.order.columns[self.access.key.len()].descending != self.reverse;
        self.bounds.as_ref().is_some_and(|bounds| bounds.have_start(is_descending()))
    }
}

/// Reads an index in no order, and has the store filter, project and reduce its rows.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Pushdown {
    pub access: Access,
    /// Over the table's row, as for [`Step::Filter`].
    pub tests: Vec<Expr>,
    pub project: Vec<Expr>,
    /// Whether the step above keeps only the first rows in an order.
    pub first: Option<Limit>,
    /// What is known of the rows that will pass all tests, here and above. Only writes of those can matter.
    pub edges: Option<Edges>,
}

/// The [bounds](Scan::bounds) and [ties](Scan::ties) of a part of an index.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Edges {
    /// The columns of the sort key that follow the key.
    pub columns: Vec<SortKey>,
    pub bounds: Bounds,
    pub ties: Ties,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Join {
    pub kind: JoinKind,
    pub left: Step,
    pub right: Step,
    pub right_width: usize,
    pub method: Method,
    /// What else must be true of `left ++ right`, as for [`Step::Filter`].
    pub residual: Vec<Expr>,
    /// Whether it must be done with one left row before it reads the next, since that has effects.
    pub is_in_turn: bool,
}

/// How a join finds the partners of its left rows.
#[derive(Clone, Debug, Hash)]
pub(crate) enum Method {
    /// Runs the right side for each left row in turn, with these values of that row as parameters. The
    /// left side's order is kept.
    Probe(Vec<Expr>),
    /// Likewise for all left rows at once, and merges the results.
    Merge(Vec<Expr>, Lists),
    /// Runs the right side once, and holds its rows by their keys. The left side's order is kept.
    Hash(Vec<HashKey>, Option<Box<Seek>>),
}

/// The results that a join merges.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Lists {
    /// Each is in this order.
    pub order: Vec<SortKey>,
    /// Whether they are [of a scan](Step::as_list) whose rows are in that order even before they are tested.
    pub are_ordered_untested: bool,
}

/// One more part of a hash join's key, which is not matched by equality. It only spares trying pairs that
/// the residual would drop.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Seek {
    pub kind: SeekKind,
    /// Values of the left row, and of the right. A range has two of the left, one of which may be absent.
    pub left: Vec<Option<Expr>>,
    pub right: Vec<Expr>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub(crate) enum SeekKind {
    /// The right value lies between the left ones, or on the right side of the one that there is.
    Range,
    /// The right value is an element of the left array.
    InLeft,
    /// The left value is an element of the right array.
    InRight,
    /// Some left value equals the right one at the same place.
    AnyPair,
}

/// A value of the left row that must equal one of the right row.
#[derive(Clone, Debug, Hash)]
pub(crate) struct HashKey {
    pub left: Expr,
    pub right: Expr,
    pub null_safe: bool,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Grouping {
    /// Whether the input may be read several times, for a part of the groups each, if they do not fit in memory.
    /// That is for reads of views, which must serve at any size, even with no materialization.
    pub may_split: bool,
    pub input: Step,
    pub group: Vec<usize>,
    pub aggregates: Vec<Aggregate>,
    /// The group columns by which the input is ordered. Groups are given out whenever those change.
    pub sorted_by: Vec<SortKey>,
    /// Whether the input is a [`Pushdown`] that is to send partial groups.
    pub is_partial: bool,
    /// Whether it has no aggregates, and may give each group as soon as it meets it.
    pub is_streamed: bool,
}

/// As [`Plan::Recursive`](weir_plan::Plan::Recursive). Its rows come in the order of their depths.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Recursive {
    pub seed: Step,
    /// It has one more parameter, for a [`Step::WorkingTable`].
    pub step: Step,
    pub is_distinct: bool,
}

/// Sorts each partition. Ties break by the whole row.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Sort {
    pub input: Step,
    /// The partitions, the order, and which rows the step above will keep.
    pub limit: Limit,
    /// By how many keys of the order the input is sorted already. Only ties in those are held.
    pub presorted: usize,
}

/// As [`Top`](weir_plan::Top), with only the partition's columns that can differ.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Limit {
    pub partition: Vec<usize>,
    pub order: Vec<SortKey>,
    pub offset: Option<Expr>,
    /// How many rows to keep, or how many ranks if they are numbered by `dense_rank`.
    pub count: Option<Expr>,
    pub with_ties: bool,
    pub numbering: Option<Numbering>,
    pub sorting: Sorting,
}

impl Limit {
    /// Whether it passes on every row as it is.
    pub fn keeps_all(&self) -> bool {
        let skips_none = self.offset.as_ref().is_none_or(|it| *it == Expr::literal(0_i64));
        skips_none && self.count.is_none() && self.numbering.is_none()
    }
}

impl Step {
    /// The rows of `self` that pass each of `tests` in turn.
    pub fn filter(self, mut tests: Vec<Expr>) -> Step {
        match self {
            _ if tests.is_empty() => self,
            Step::Filter { input, tests: mut earlier } => {
                earlier.append(&mut tests);
                Step::Filter { input, tests: earlier }
            }
            input => Step::Filter { input: Box::new(input), tests },
        }
    }

    /// The rows of `self`, which have `width` columns, if some `tests` of the parameters alone pass.
    /// Otherwise it is not run.
    pub fn only_if(self, tests: Vec<Expr>, width: usize) -> Step {
        if tests.is_empty() {
            return self;
        }
        Step::Join(Box::new(Join {
            kind: JoinKind::Inner,
            left: Step::Values(vec![Vec::new()]).filter(tests),
            right: self,
            right_width: width,
            method: Method::Probe(Vec::new()),
            residual: Vec::new(),
            is_in_turn: false,
        }))
    }

    /// `exprs`, computed for each row of `self`, whose rows have `width` columns.
    pub fn project(self, width: usize, exprs: Vec<Expr>) -> Step {
        let are_columns = |exprs: &[Expr]| exprs.iter().all(|expr| expr.as_column().is_some());
        match self {
            _ if exprs.iter().map(Expr::as_column).eq((0..width).map(Some)) => self,
            Step::Project { input, exprs: below } if are_columns(&below) => {
                Step::Project { input, exprs: exprs.iter().map(|e| e.substitute(&below)).collect() }
            }
            input => Step::Project { input: Box::new(input), exprs },
        }
    }

    /// A race of `plans`, of which there is at least one.
    pub fn race(mut plans: Vec<Step>) -> Step {
        if plans.len() == 1 {
            return plans.remove(0);
        }
        plans.truncate(MAX_RACED_PLANS);
        let turns = |step: &Step| match step {
            Step::Pushdown(it) if it.access.key.is_empty() && it.edges.is_some() => RANGE_TURNS,
            _ => u64::from(step.access().is_some()),
        };
        let head_start = RACE_TURN_FUEL * plans[0].all().map(turns).sum::<u64>();
        Step::Race(Box::new(Race { plans, head_start, record: Record::default() }))
    }

    /// What it reads first, if it finds all else from there, and that is less than a whole index. It reads one
    /// of each group, whichever a race finds to be best.
    pub fn starts(&self) -> Option<Vec<Vec<Start<'_>>>> {
        let edges = match self {
            Step::Scan(scan) => {
                let columns = &scan.order.columns[scan.access.key.len()..];
                scan.bounds.as_ref().map(|bounds| (columns, bounds, &scan.ties))
            }
            Step::Pushdown(it) => {
                it.edges.as_ref().map(|it| (&it.columns[..], &it.bounds, &it.ties))
            }
            Step::Union { inputs, .. } => {
                let starts = inputs.iter().map(Step::starts).collect::<Option<Vec<_>>>()?;
                return Some(starts.into_iter().flatten().collect());
            }
            Step::Join(join) if matches!(join.method, Method::Hash(..)) => return None,
            Step::Race(race) => {
                let of_plans = race.plans.iter().filter_map(Step::starts);
                let any = of_plans.filter_map(|it| it.into_iter().exactly_one().ok()).concat();
                return (!any.is_empty()).then(|| vec![any]);
            }
            Step::Recursive(_) => return None,
            _ => return self.inputs().first()?.starts(),
        };
        let edges = edges.filter(|(_, bounds, _)| bounds.least.is_some() || bounds.most.is_some());
        let access = self.access().filter(|it| !it.is_virtual)?;
        (!access.key.is_empty() || edges.is_some()).then(|| vec![vec![Start { access, edges }]])
    }

    /// The plans of a race, or else itself.
    pub fn plans(&self) -> &[Step] {
        if let Step::Race(race) = self { &race.plans } else { std::slice::from_ref(self) }
    }

    /// The same, with a `change` made to each of its [plans](Self::plans).
    pub fn map_plans(self, mut change: impl FnMut(Step) -> Step) -> Step {
        let Step::Race(mut race) = self else { return change(self) };
        race.plans = race.plans.into_iter().map(change).collect();
        Step::Race(race)
    }

    /// The steps that may be run in place of its input.
    pub fn alternatives(&self) -> &[Step] {
        match self {
            Step::Fallback { lazy, .. } => std::slice::from_ref(lazy),
            _ => &self.plans()[1..],
        }
    }

    /// Its inputs, left to right, without their [alternatives](Self::alternatives).
    pub fn inputs(&self) -> Vec<&Step> {
        match self {
            Step::Scan(_)
            | Step::Pushdown(_)
            | Step::System(_)
            | Step::Values(_)
            | Step::WorkingTable { .. } => Vec::new(),
            Step::Recursive(recursive) => vec![&recursive.seed, &recursive.step],
            Step::Filter { input, .. }
            | Step::Project { input, .. }
            | Step::Limit { input, .. }
            | Step::Window { input, .. }
            | Step::FlatMap { input, .. }
            | Step::Fallback { eager: input, .. } => vec![input],
            Step::Race(race) => vec![&race.plans[0]],
            Step::Join(join) => vec![&join.left, &join.right],
            Step::Aggregate(grouping) => vec![&grouping.input],
            Step::Sort(sort) => vec![&sort.input],
            Step::Union { inputs, .. } => inputs.iter().collect(),
        }
    }

    /// Its own expressions that may be volatile, and not its inputs'.
    pub fn exprs(&self) -> Vec<&Expr> {
        match self {
            Step::Values(rows) => rows.iter().flatten().collect(),
            Step::Filter { tests: exprs, .. } | Step::Project { exprs, .. } => {
                exprs.iter().collect()
            }
            Step::Join(join) => {
                let matched = match &join.method {
                    Method::Probe(values) | Method::Merge(values, _) => values.iter().collect_vec(),
                    Method::Hash(keys, _) => {
                        keys.iter().flat_map(|it| [&it.left, &it.right]).collect()
                    }
                };
                matched.into_iter().chain(&join.residual).collect()
            }
            Step::Aggregate(it) => it.aggregates.iter().flat_map(Aggregate::exprs).collect(),
            Step::FlatMap { function, .. } => function.args.iter().collect(),
            Step::Window { over, .. } => over.calls.iter().flat_map(WindowCall::exprs).collect(),
            Step::Scan(_)
            | Step::Pushdown(_)
            | Step::System(_)
            | Step::Sort(_)
            | Step::Limit { .. }
            | Step::Union { .. }
            | Step::Recursive(_)
            | Step::WorkingTable { .. }
            | Step::Fallback { .. }
            | Step::Race(_) => Vec::new(),
        }
    }

    /// Whether running it may draw from a sequence or take a lock.
    pub fn has_effect(&self) -> bool {
        self.all().flat_map(Step::exprs).any(Expr::has_effect)
    }

    /// Whether its own expressions draw from a sequence that its inputs draw from too, or read its `currval`.
    pub fn sees_draws_beneath(&self) -> bool {
        let sees = |draw: &Expr| {
            let Expr::NextValue(id) = draw else { return false };
            let uses = |node: &Expr| match node {
                Expr::Call(function, args) if function.is_volatile() && node.reads_last_draw() => {
                    args.first().is_none_or(|oid| *oid == Expr::literal(id.0))
                }
                _ => node == draw,
            };
            self.exprs().iter().any(|expr| expr.contains(&uses))
        };
        self.all().skip(1).flat_map(Step::exprs).any(|expr| expr.contains(&sees))
    }

    /// Whether it gives at most one row, as far as is plain to see.
    pub fn is_single(&self) -> bool {
        match self {
            Step::Scan(scan) => scan.is_single,
            Step::Values(rows) => rows.len() <= 1,
            Step::Limit { limit, .. } => {
                let keeps_ties = limit.with_ties || limit.numbering == Some(Numbering::DenseRank);
                limit.count == Some(Expr::literal(1_i64))
                    && limit.partition.is_empty()
                    && !keeps_ties
            }
            Step::Filter { input, .. } | Step::Project { input, .. } => input.is_single(),
            Step::Aggregate(grouping) => grouping.group.is_empty() || grouping.input.is_single(),
            Step::Join(join) => join.left.is_single() && join.right.is_single(),
            _ => false,
        }
    }

    /// This step and all below it, parents first.
    pub fn all(&self) -> impl Iterator<Item = &Step> {
        let mut stack = vec![self];
        std::iter::from_fn(move || {
            let step = stack.pop()?;
            stack.extend(step.inputs().into_iter().rev());
            Some(step)
        })
    }

    /// All that it could read, by any alternative.
    pub fn accesses(&self) -> Vec<&Access> {
        let mut accesses = Vec::new();
        for step in self.all() {
            accesses.extend(step.access());
            accesses.extend(step.alternatives().iter().flat_map(Step::accesses));
        }
        accesses
    }

    /// The lines of memory that running it will read first, each once. It must not move after this.
    pub fn footprint(&self) -> Vec<usize> {
        fn of<T: ?Sized>(part: &T) -> std::ops::Range<usize> {
            let start = std::ptr::from_ref(part).addr();
            start..start + size_of_val(part)
        }
        let parts = self.all().flat_map(|step| {
            let others = match step {
                Step::Scan(scan) => {
                    vec![of(&**scan), of(&scan.access.key[..]), of(&scan.columns[..])]
                }
                Step::Filter { tests: exprs, .. } | Step::Project { exprs, .. } => {
                    let operands = exprs.iter().flat_map(Expr::children).map(of);
                    operands.chain([of(&exprs[..])]).collect()
                }
                Step::Join(join) => match &join.method {
                    Method::Probe(arguments) | Method::Merge(arguments, _) => {
                        vec![of(&**join), of(&arguments[..])]
                    }
                    Method::Hash(..) => vec![of(&**join)],
                },
                Step::Limit { limit, .. } => vec![of(&**limit)],
                _ => Vec::new(),
            };
            [of(step)].into_iter().chain(others).filter(|part| !part.is_empty())
        });
        let lines = parts.flat_map(|part| part.start / CACHE_LINE..part.end.div_ceil(CACHE_LINE));
        lines.unique().map(|line| line * CACHE_LINE).take(MAX_PREFETCHED_PLAN_LINES).collect()
    }

    /// Its scan, its tests and its limit, if it only takes the first rows of a scan that pass some tests.
    pub fn as_list(&self) -> Option<(&Scan, &[Expr], Option<&Limit>)> {
        let (step, limit) = match self {
            Step::Limit { input, limit } => (&**input, Some(&**limit)),
            step => (step, None),
        };
        let (step, tests) = match step {
            Step::Filter { input, tests } => (&**input, &tests[..]),
            step => (step, &[][..]),
        };
        let Step::Scan(scan) = step else { return None };
        scan.turns.is_empty().then_some((scan, tests, limit))
    }

    /// What it reads, if it reads an index.
    pub fn access(&self) -> Option<&Access> {
        match self {
            Step::Scan(scan) => Some(&scan.access),
            Step::Pushdown(pushdown) => Some(&pushdown.access),
            _ => None,
        }
    }
}
