//! Finds the expressions of a query that are those of a materialization, but for their spelling or their parameters.
//!
//! `deleted = $2` is a materialization's `NOT deleted` whenever `$2` is false. To put one for the other is right
//! whatever the columns mean, so where those come from only says which replacements are worth trying.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use weir_expr::{Aggregate, Comparison, Expr};
use weir_plan::{Catalog, Derivation, Plan};
use weir_types::{TableId, Value};

use crate::limits::{MAX_MATERIALIZED_NODES, MAX_VARIANTS};
use crate::planner::facts::nodes;

/// The column of a table that each column is a copy of, if any.
type Origins = Vec<Option<(TableId, usize)>>;

/// An expression of a materialization.
struct Known {
    of: TableId,
    expr: Expr,
    origins: Origins,
}

/// What could stand in the place of one of the query's expressions.
#[derive(PartialEq)]
struct Spelling {
    /// The place of that expression among all, in the order in which they are visited.
    site: usize,
    expr: Expr,
    guards: Vec<(Expr, Value)>,
}

/// A spelling for each of some sites.
#[derive(Clone, PartialEq)]
pub(super) struct Choice(BTreeMap<usize, usize>);

impl Choice {
    /// Both, unless they disagree.
    pub fn with(&self, other: &Choice) -> Option<Choice> {
        let agrees = |(site, spelling)| self.0.get(site).is_none_or(|own| own == spelling);
        other
            .0
            .iter()
            .all(agrees)
            .then(|| Choice(self.0.iter().chain(&other.0).map(|(&a, &b)| (a, b)).collect()))
    }
}

#[derive(Default)]
pub(super) struct Sites {
    spellings: Vec<Spelling>,
    /// For each materialization, the spellings that it or those beneath it have.
    wanted: Vec<BTreeSet<usize>>,
}

impl Sites {
    pub fn of(plan: &Plan, materializations: &BTreeSet<TableId>, catalog: &Catalog) -> Sites {
        let known =
            materializations.iter().flat_map(|&id| expressions_of(id, catalog)).collect_vec();
        let (mut sites, mut own) = (Sites::default(), BTreeMap::<TableId, Vec<usize>>::new());
        if known.is_empty() {
            return sites;
        }
        visit(&mut plan.clone(), &mut 0, &mut |site, expr, origins| {
            let mut is_found = false;
            for known in &known {
                let Some((expr, guards)) = known.spelling_of(expr, origins) else { continue };
                let spelling = Spelling { site, expr, guards };
                let at = crate::planner::materialize::place(&mut sites.spellings, spelling);
                own.entry(known.of).or_default().push(at);
                is_found = true;
            }
            is_found
        });
        let wanted = |&id: &TableId| {
            catalog.beneath(id).iter().filter_map(|id| own.get(id)).flatten().copied().collect()
        };
        let wanted = materializations.iter().map(wanted).unique();
        sites.wanted = wanted.filter(|all: &BTreeSet<usize>| !all.is_empty()).collect();
        sites
    }

    /// Those that might let the query read some materialization, the likeliest last.
    pub fn choices(&self) -> Vec<Choice> {
        let mut choices = Vec::new();
        for wanted in &self.wanted {
            let by_site = wanted.iter().map(|&at| (self.spellings[at].site, at)).into_group_map();
            let by_site = by_site
                .into_iter()
                .sorted()
                .map(|(site, all)| all.into_iter().map(move |at| (site, at)));
            let all = by_site.multi_cartesian_product().take(MAX_VARIANTS * MAX_VARIANTS);
            // Two tests of one column are seldom both the same test.
            let repeats = |choice: &Vec<(usize, usize)>| {
                choice.iter().map(|&(_, at)| &self.spellings[at].expr).duplicates().count()
            };
            let likeliest = all.sorted_by_key(repeats).take(MAX_VARIANTS);
            choices.extend(
                likeliest.enumerate().map(|(rank, it)| (rank, Choice(it.into_iter().collect()))),
            );
        }
        choices.sort_by_key(|(rank, _)| *rank);
        choices.into_iter().rev().map(|(_, choice)| choice).collect()
    }

    /// What must hold for the query to mean the same with `choice`, unless that cannot.
    pub fn guards(&self, choice: &Choice) -> Option<Vec<(Expr, Value)>> {
        let guards = choice.0.values().flat_map(|&at| &self.spellings[at].guards);
        let guards = guards.unique().cloned().collect_vec();
        guards.iter().map(|(constant, _)| constant).all_unique().then_some(guards)
    }

    /// `plan` with `choice` made, and the expressions that were put in.
    pub fn respelled(&self, plan: &Plan, choice: &Choice) -> (Plan, Vec<Expr>) {
        let (mut plan, mut kept) = (plan.clone(), Vec::new());
        visit(&mut plan, &mut 0, &mut |site, expr, _| {
            if let Some(&at) = choice.0.get(&site) {
                *expr = kept.push_mut(self.spellings[at].expr.clone()).clone();
            }
            self.spellings.iter().any(|spelling| spelling.site == site)
        });
        (plan, kept)
    }
}

/// Shows `f` each test and each part of an expression, with its number, until it says that it has dealt with one.
/// Gives the origins of the plan's columns.
fn visit(
    plan: &mut Plan,
    next: &mut usize,
    f: &mut impl FnMut(usize, &mut Expr, &Origins) -> bool,
) -> Origins {
    let inputs = plan.children_mut().into_iter().map(|input| visit(input, next, f)).collect_vec();
    let read = inputs.concat();
    let mut origins = match &*plan {
        &Plan::Table { id, width } => (0..width).map(|column| Some((id, column))).collect(),
        Plan::Project { exprs, .. } => copied(exprs, &read),
        Plan::Aggregate { group, .. } => group.iter().map(|&column| read[column]).collect(),
        Plan::Union(_) | Plan::Recursive { .. } => inputs[0].clone(),
        _ => read.clone(),
    };
    origins.resize(plan.width(), None);
    let is_test = matches!(plan, Plan::Filter { .. } | Plan::Join { .. });
    let mut unvisited = Vec::new();
    match plan {
        Plan::Aggregate { aggregates, .. } => {
            for Aggregate { args, filter, .. } in aggregates {
                unvisited.extend(args.iter_mut().map(|arg| (arg, false)));
                unvisited.extend(filter.iter_mut().map(|test| (test, true)));
            }
        }
        _ => unvisited.extend(plan.exprs_mut().into_iter().map(|expr| (expr, is_test))),
    }
    while let Some((expr, is_test)) = unvisited.pop() {
        *next += 1;
        let is_conjunction = matches!(expr, Expr::And(_));
        let is_site = !is_conjunction && (is_test || expr.as_column().is_none());
        if !(is_site && f(*next, expr, &read)) {
            unvisited.extend(expr.children_mut().map(|part| (part, is_test && is_conjunction)));
        }
    }
    origins
}

fn copied(exprs: &[Expr], from: &Origins) -> Origins {
    exprs.iter().map(|expr| from[expr.as_column()?]).collect()
}

fn origins_of(id: TableId, catalog: &Catalog) -> Origins {
    let Some(table) = catalog.table(id) else { return Vec::new() };
    let mut origins = match table.derivation.as_deref() {
        None => (0..table.columns.len()).map(|column| Some((id, column))).collect(),
        Some(Derivation::Groups(groups)) => {
            copied(&groups.key, &origins_of(groups.source, catalog))
        }
        Some(Derivation::Join(join)) => {
            let parts = join.parts.iter();
            parts.flat_map(|part| copied(&part.columns, &origins_of(part.table, catalog))).collect()
        }
        Some(Derivation::Pairs(pairs)) => {
            let origin =
                |(nth, at): (usize, usize)| (pairs.sides[nth].table, pairs.sides[nth].columns[at]);
            pairs.layout().map(origin).map(Some).collect()
        }
    };
    origins.resize(table.columns.len(), None);
    origins
}

/// The tests and the computed values of a materialization.
fn expressions_of(id: TableId, catalog: &Catalog) -> Vec<Known> {
    let mut known = Vec::new();
    let mut add = |source, tests: Vec<&Expr>, values: Vec<&Expr>| {
        let mut tests = tests.into_iter().flat_map(Expr::conjuncts).collect_vec();
        // Tests that may fail are tried in turn, by a CASE.
        for test in tests.clone() {
            if let Expr::Case { branches, .. } = test {
                for (fails, _) in branches {
                    fails.visit(&mut |node| match node {
                        Expr::Coalesce(all) if all.last() == Some(&Expr::FALSE) => {
                            tests.push(&all[0])
                        }
                        _ => {}
                    });
                }
            }
        }
        let values = values.into_iter().flat_map(Expr::conjuncts);
        let all = tests.into_iter().chain(values.filter(|value| value.as_column().is_none()));
        let origins = origins_of(source, catalog);
        let is_of_table = |expr: &&Expr| expr.as_column().is_none_or(|c| origins[c].is_some());
        let all = all.filter(|expr| !expr.is_constant()).filter(is_of_table).unique();
        known.extend(all.map(|expr| Known {
            of: id,
            expr: expr.clone(),
            origins: origins.clone(),
        }));
    };
    match catalog.table(id).and_then(|table| table.derivation.as_deref()) {
        Some(Derivation::Groups(groups)) => {
            let tests =
                groups.filter.iter().chain(groups.aggregates.iter().flat_map(|it| &it.filter));
            let values =
                groups.key.iter().chain(groups.aggregates.iter().flat_map(Aggregate::exprs));
            add(groups.source, tests.collect(), values.collect());
        }
        Some(Derivation::Join(join)) => {
            for part in &join.parts {
                add(part.table, part.filter.iter().collect(), part.columns.iter().collect());
            }
            add(id, Vec::new(), join.computed.iter().collect());
        }
        Some(Derivation::Pairs(_)) | None => {}
    }
    known
}

/// One expression of a query, as it is being compared with a known one.
struct Match<'a> {
    known: &'a Origins,
    origins: &'a Origins,
    /// The query's column for each of the known expression's.
    columns: BTreeMap<usize, usize>,
    guards: Vec<(Expr, Value)>,
}

impl Known {
    /// This in terms of a query's columns, if it is the query's `expr` when some constants have certain values.
    fn spelling_of(&self, expr: &Expr, origins: &Origins) -> Option<(Expr, Vec<(Expr, Value)>)> {
        let (columns, guards) = Default::default();
        let mut found = Match { known: &self.origins, origins, columns, guards };
        let (own, known) = (as_comparison(expr), as_comparison(&self.expr));
        (found.unify(&own, &known) && nodes(expr) <= MAX_MATERIALIZED_NODES).then_some(())?;
        let spelling = self.expr.map_columns(|column| found.columns[&column]);
        // A constant that is written alike must still be kept from becoming a parameter.
        let has_literal = expr.contains(&|node| node.as_literal().is_some());
        (spelling != *expr || has_literal).then_some((spelling, found.guards))
    }
}

impl Match<'_> {
    fn unify(&mut self, own: &Expr, known: &Expr) -> bool {
        match (own, known) {
            (Expr::Literal(a), Expr::Literal(b)) => a == b,
            (_, Expr::Literal(value)) if own.is_constant() && !own.uses_now() => {
                self.guards.push((own.clone(), value.clone()));
                true
            }
            (&Expr::Column(own), &Expr::Column(known)) => {
                self.origins[own] == self.known[known]
                    && *self.columns.entry(known).or_insert(own) == own
            }
            _ if std::mem::discriminant(own) != std::mem::discriminant(known) => false,
            _ => {
                let mut operands = own.children().zip(known.children());
                own.children().len() == known.children().len()
                    && operands.all(|(own, known)| self.unify(&flipped(own), &flipped(known)))
                    && without_operands(own) == without_operands(known)
            }
        }
    }
}

fn without_operands(expr: &Expr) -> Expr {
    let mut bare = expr.clone();
    bare.children_mut().for_each(|operand| *operand = Expr::NULL);
    bare
}

/// `expr`, with a flag written as a comparison. Only a boolean column can stand where a known test does.
fn as_comparison(expr: &Expr) -> Cow<'_, Expr> {
    match expr {
        Expr::Column(_) => Cow::Owned(expr.clone().equals(Expr::TRUE)),
        Expr::Not(flag) if flag.as_column().is_some() => {
            Cow::Owned(Expr::clone(flag).equals(Expr::FALSE))
        }
        _ => flipped(expr),
    }
}

/// `expr`, with the constant of a comparison on the right.
fn flipped(expr: &Expr) -> Cow<'_, Expr> {
    match expr {
        Expr::Compare(comparison, a, b) if a.is_constant() && !b.is_constant() => {
            Cow::Owned(Expr::Compare(Comparison::flipped(*comparison), b.clone(), a.clone()))
        }
        _ => Cow::Borrowed(expr),
    }
}
