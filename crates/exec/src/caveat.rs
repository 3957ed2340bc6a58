//! The reasons why a miss would cost more than its answer, for `EXPLAIN` and for notices.
//!
//! They are read off the steps. How many rows a filter drops cannot be told from those, so that is no caveat.

use itertools::Itertools;
use weir_expr::Comparison::{Ge, Gt, Le, Lt};
use weir_expr::Expr;
use weir_plan::{Catalog, Derivation, JoinKind, Plan};
use weir_types::TableId;

use crate::planner::{Compiled, Planner, advised, pattern_of};
use crate::step::{Grouping, Method, Step};

/// What a miss does to more rows than it gives.
#[derive(Clone, Copy, PartialEq)]
enum Waste {
    Scans,
    Numbers,
    Aggregates,
    Sorts,
}

/// Why `read`, which reads views and is planned as `compiled`, would cost more than its answer.
pub(crate) fn caveats(read: &Plan, compiled: &Compiled, catalog: &Catalog) -> Vec<String> {
    let is_keyed = read.operators().any(|plan| match plan {
        Plan::Filter { input, predicate } if matches!(**input, Plan::View { .. }) => {
            predicate.conjuncts().iter().any(|test| test.as_equality().is_some())
        }
        _ => false,
    });
    let wastes = |compiled: &Compiled, catalog: &Catalog| {
        let found = Review::of(compiled, catalog, is_keyed).into_iter();
        found.map(|(waste, ..)| waste).collect_vec()
    };
    let found = Review::of(compiled, catalog, is_keyed);
    // A waste will pass if the read's pattern has it too, but would not once it had been learned.
    let pattern = pattern_of(read).filter(|_| !found.is_empty());
    let passing = pattern.and_then(|pattern| {
        let now = Planner::new(catalog, None).compile(pattern.clone(), &[]).ok()?;
        let (later, later_catalog) = advised(pattern, catalog).ok()?;
        let (mut passing, lasting) = (wastes(&now, catalog), wastes(&later, &later_catalog));
        passing.retain(|waste| !lasting.contains(waste));
        Some(passing)
    });
    let say = |(waste, tables, why): (Waste, String, &str)| {
        let what = match waste {
            Waste::Scans => "scans",
            Waste::Numbers => "numbers all the rows of a partition of",
            Waste::Aggregates => "aggregates rows of",
            Waste::Sorts => "sorts rows of",
        };
        match passing.iter().flatten().contains(&waste) {
            true => format!(
                "a miss {what} {tables} until Weir has built what spares that, which it does once a miss has read many"
            ),
            false => format!("a miss {what} {tables}, because {why}"),
        }
    };
    found.into_iter().map(say).unique().collect()
}

pub(crate) fn sorts_for_limit(step: &Step) -> bool {
    matches!(step, Step::Sort(sort) if sort.presorted == 0 && sort.limit.count.is_some())
}

/// Whether `input` gathers a list of which `exprs` take only some elements, as in `(array_agg(x ORDER BY at))[1]`.
fn picks_from_list(input: &Step, exprs: &[Expr]) -> bool {
    fn takes_all(expr: &Expr, list: &Expr) -> bool {
        match expr {
            Expr::Call(by, args) if by.name() == "array element" && args[0] == *list => false,
            _ => expr == list || expr.children().any(|part| takes_all(part, list)),
        }
    }
    let Step::Aggregate(grouping) = input else { return false };
    let lists = grouping.aggregates.iter().positions(|of| of.function.is_ordered());
    lists.map(|nth| Expr::Column(grouping.group.len() + nth)).any(|list| {
        exprs.iter().any(|it| it.contains(&|node| *node == list))
            && !exprs.iter().any(|it| takes_all(it, &list))
    })
}

/// A walk over the steps of one read.
struct Review<'a> {
    compiled: &'a Compiled,
    catalog: &'a Catalog,
    /// Each waste, with the tables whose rows it is of, and the reason.
    found: Vec<(Waste, String, &'static str)>,
}

/// What is done with the rows of a step.
#[derive(Clone, Copy)]
struct Above {
    /// Only those of one key are wanted.
    is_keyed: bool,
    /// Only some are kept, and not the first.
    is_picked: bool,
    /// Only the first are kept.
    is_cut: bool,
}

impl<'a> Review<'a> {
    fn of(
        compiled: &'a Compiled,
        catalog: &'a Catalog,
        is_keyed: bool,
    ) -> Vec<(Waste, String, &'static str)> {
        let mut review = Review { compiled, catalog, found: Vec::new() };
        review.visit(&compiled.step, Above { is_keyed, is_picked: false, is_cut: false });
        review.found
    }

    fn visit(&mut self, step: &Step, mut above: Above) {
        let earlier = self.found.len();
        match step {
            Step::Filter { .. } | Step::Aggregate(_) => above.is_picked = true,
            Step::Sort(_) => above.is_picked |= sorts_for_limit(step),
            Step::Limit { limit, .. } => {
                // The first rows of a whole table are as cheap as those of a key.
                let is_cut = limit.partition.is_empty() && limit.count.is_some();
                above.is_cut |= is_cut;
                above.is_keyed &= !(is_cut || limit.numbering.is_some()) || self.tests_key(step);
            }
            _ => {}
        }
        for (nth, input) in step.inputs().into_iter().enumerate() {
            // The right side of a hash join is read whole, however few rows are wanted.
            let is_held = nth == 1
                && matches!(step, Step::Join(join) if matches!(join.method, Method::Hash(..)));
            self.visit(
                input,
                Above { is_picked: above.is_picked || is_held && above.is_cut, ..above },
            );
        }
        // A sort above another waste is only its consequence.
        let has_other = self.found.len() > earlier;
        let found = match step {
            _ if step.access().is_some_and(|access| access.key.is_empty() && above.is_keyed) => {
                Some((Waste::Scans, "the key leads to no index of it"))
            }
            Step::Limit { input, limit }
                if limit.numbering.is_some() && limit.count.is_none() && above.is_picked =>
            {
                let why = "a row's number depends on all the rows before it";
                (!self.has_few(input, &[])).then_some((Waste::Numbers, why))
            }
            Step::Window { input, .. } if above.is_picked || above.is_cut => {
                let why = "a window function needs the whole partition, and a neighbour is looked up only for a page in an indexed order, if the window's order has no NULLs";
                (!self.has_few(input, &[])).then_some((Waste::Numbers, why))
            }
            Step::Aggregate(grouping) => {
                self.why_unmaterialized(grouping).map(|why| (Waste::Aggregates, why))
            }
            Step::Project { input, exprs } if picks_from_list(input, exprs) && !has_other => {
                let why = "all of a list is gathered for one of its elements, which DISTINCT ON or a subquery with LIMIT 1 would find by an index";
                Some((Waste::Aggregates, why))
            }
            _ if sorts_for_limit(step) && !has_other && !self.has_few(step, &[]) => {
                let why = "an index can hold an order only by a view's columns, and only if those come from one row of a table and what that refers to";
                Some((Waste::Sorts, why))
            }
            _ => None,
        };
        let tables = step.all().filter_map(|step| self.catalog.table(step.access()?.table));
        let tables = || tables.map(|table| &table.name).unique().join(", ");
        self.found.extend(found.map(|(waste, why)| (waste, tables(), why)));
    }

    /// Why `grouping` reads many rows for each that it gives, if it does.
    fn why_unmaterialized(&self, grouping: &Grouping) -> Option<&'static str> {
        let Grouping { input, group, aggregates, .. } = grouping;
        // An array or a string is as large as the rows that it is made of.
        let lists = aggregates.iter().filter(|of| of.function.is_ordered() && of.filter.is_none());
        let listed = lists.clone().flat_map(|of| of.args[0].as_column());
        let told_apart = group.iter().copied().chain(listed).collect_vec();
        if { lists }.any(|of| !of.distinct) || self.has_few(input, &told_apart) {
            return None;
        }
        // Repeats that come in order, as from merged lists, are dropped as they come.
        if aggregates.is_empty() && !grouping.sorted_by.is_empty() {
            return None;
        }
        if input.all().filter_map(Step::access).any(|access| self.is_bucketed(access.table)) {
            return None;
        }
        let Compiled { params, constants, .. } = self.compiled;
        // The comparisons of order between a row's column and something that is no literal.
        let (mut ranges, filters) = (Vec::new(), aggregates.iter().flat_map(|of| &of.filter));
        for test in input.all().flat_map(tests_of).chain(filters).flat_map(Expr::conjuncts) {
            let is_range = |node: &Expr| matches!(node, Expr::Compare(Lt | Le | Gt | Ge, a, b) if a.as_literal().or(b.as_literal()).is_none() && !node.is_constant());
            ranges.extend(test.contains(&is_range).then_some(test));
        }
        let is_time = |node: &Expr| {
            let Expr::Param(number) = node else { return false };
            number
                .checked_sub(*params)
                .and_then(|at| constants.get(at))
                .is_some_and(|c| c.is_of_view)
        };
        let has = |is_meant: fn(&Step) -> bool| input.all().any(is_meant);
        Some(match () {
            () if ranges.iter().any(|test| test.contains(&is_time)) => {
                "which rows count depends on the time, and only counts and sums between bounds of one column are materialized, with no upper bound near now()"
            }
            () if !ranges.is_empty() => {
                "the rows that count are a range whose end is given by the read or by another row"
            }
            () if has(|step| matches!(step, Step::Aggregate(_))) => {
                "it depends on the values of an outer row, or on groups that are not materialized"
            }
            () if has(|step| matches!(step, Step::Limit { .. } | Step::FlatMap { .. })) => {
                "rows that come from a limit, a window or a function cannot be materialized"
            }
            () if has(|step| matches!(step, Step::Join(_))) => {
                "the join is many-to-many, so one write could change any number of materialized groups, or it repeats the rows that are aggregated"
            }
            () => {
                "only a view's own counts, sums and extremes are materialized, and a read's of plain columns"
            }
        })
    }

    /// Whether a parameter of the statement decides which rows `step` has.
    fn tests_key(&self, step: &Step) -> bool {
        let count = self.compiled.params + self.compiled.constants.len();
        let is_given = |node: &Expr| matches!(node, Expr::Param(number) if *number < count);
        let keys = step.all().filter_map(Step::access).flat_map(|access| &access.key);
        let mut exprs = step.all().flat_map(tests_of).chain(keys.map(|(value, _)| value));
        exprs.any(|expr| expr.contains(&is_given))
    }

    /// Whether a table is read by buckets of values, each of which has few rows.
    fn is_bucketed(&self, table: TableId) -> bool {
        self.catalog.beneath(table).into_iter().any(|id| {
            match self.catalog.table(id).and_then(|table| table.derivation.as_deref()) {
                Some(Derivation::Groups(groups)) => groups.key.iter().any(Expr::is_bucket),
                Some(Derivation::Join(join)) => join.computed.iter().any(Expr::is_bucket),
                Some(Derivation::Pairs(_)) | None => false,
            }
        })
    }

    /// Whether `step` has few rows with the same values in `columns`, however large the tables are.
    fn has_few(&self, step: &Step, columns: &[usize]) -> bool {
        let origins = |exprs: &[Expr]| {
            columns.iter().filter_map(|&c| exprs.get(c)?.as_column()).collect_vec()
        };
        let is_one_row = |access: &crate::step::Access, mut known: Vec<usize>| {
            let index = self.catalog.index(access.index).expect("it was planned with this");
            known.extend(&index.columns[..access.key.len()]);
            let mut indexes = self.catalog.indexes_of(access.table).iter();
            indexes.any(|index| index.unique && index.columns.iter().all(|c| known.contains(c)))
        };
        match step {
            Step::Scan(scan) => is_one_row(
                &scan.access,
                columns.iter().filter_map(|&c| scan.columns.get(c).copied()).collect(),
            ),
            Step::Pushdown(pushdown) => is_one_row(&pushdown.access, origins(&pushdown.project)),
            Step::System(_) | Step::Values(_) => true,
            Step::Recursive(_) | Step::WorkingTable { .. } => false,
            Step::Project { input, exprs } => self.has_few(input, &origins(exprs)),
            Step::Filter { input, .. } | Step::Fallback { eager: input, .. } => {
                self.has_few(input, columns)
            }
            Step::Race(race) => self.has_few(&race.plans[0], columns),
            Step::Sort(sort) => self.has_few(&sort.input, columns),
            Step::Union { inputs, .. } => inputs.iter().all(|input| self.has_few(input, columns)),
            Step::Limit { limit, .. } if limit.count.is_some() => {
                limit.partition.iter().all(|column| columns.contains(column))
            }
            Step::Limit { input, .. }
            | Step::Window { input, .. }
            | Step::FlatMap { input, .. } => {
                let own = columns.iter().copied().filter(|&column| column < input.width());
                self.has_few(input, &own.collect_vec())
            }
            Step::Aggregate(grouping) => {
                let known = columns.iter().filter_map(|&c| grouping.group.get(c).copied());
                (0..grouping.group.len()).all(|column| columns.contains(&column))
                    || self.has_few(&grouping.input, &known.collect_vec())
            }
            Step::Join(join) => {
                let width = join.left.width();
                let (mut left, right): (Vec<_>, Vec<_>) = columns.iter().partition(|&&c| c < width);
                let mut right = right.into_iter().map(|column| column - width).collect_vec();
                if let Method::Hash(keys, _) = &join.method {
                    right.extend(keys.iter().filter_map(|key| key.right.as_column()));
                }
                // A row that was looked up by one value has that value too.
                if let (Method::Probe(by), Step::Scan(scan), JoinKind::Inner) =
                    (&join.method, &join.right, join.kind)
                    && let ([by], [_]) = (&by[..], &scan.access.key[..])
                    && right
                        .iter()
                        .any(|&c| scan.columns.get(c) == Some(&scan.order.columns[0].column))
                {
                    left.extend(by.as_column());
                }
                self.has_few(&join.left, &left)
                    && (!join.kind.keeps_right() || self.has_few(&join.right, &right))
            }
        }
    }
}

/// The tests that `step` itself applies.
pub(crate) fn tests_of(step: &Step) -> &[Expr] {
    match step {
        Step::Filter { tests, .. } => tests,
        Step::Pushdown(pushdown) => &pushdown.tests,
        Step::Join(join) => &join.residual,
        _ => &[],
    }
}

impl Step {
    /// The number of columns in each row. A system table, and a list of no rows, count as having none.
    pub(crate) fn width(&self) -> usize {
        match self {
            Step::Scan(scan) => scan.columns.len(),
            Step::Pushdown(pushdown) => pushdown.project.len(),
            Step::System(_) => 0,
            Step::Window { input, over } => input.width() + over.calls.len(),
            Step::Recursive(recursive) => recursive.seed.width().max(recursive.step.width()) + 1,
            Step::WorkingTable { width, .. } => *width,
            Step::Values(rows) => rows.first().map_or(0, Vec::len),
            Step::Project { exprs, .. } => exprs.len(),
            Step::Filter { input, .. } | Step::Fallback { eager: input, .. } => input.width(),
            Step::Race(race) => race.plans[0].width(),
            Step::Sort(sort) => sort.input.width(),
            Step::Union { inputs, .. } => inputs.iter().map(Step::width).max().unwrap_or(0),
            Step::Limit { input, limit } => input.width() + usize::from(limit.numbering.is_some()),
            Step::FlatMap { input, function } => input.width() + function.width(),
            Step::Aggregate(grouping) => grouping.group.len() + grouping.aggregates.len(),
            Step::Join(join) if join.kind.keeps_right() => join.left.width() + join.right_width,
            Step::Join(join) => join.left.width(),
        }
    }
}
