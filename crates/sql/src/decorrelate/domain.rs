//! Detaches any subquery, by computing it for every outer value at once.
//!
//! The *domain* is the set of different values that the subquery takes from the outer rows. Each
//! operator is rewritten so that its rows start with the domain row that they belong to, and rows
//! of different domain rows never meet. This is the method of Neumann and Kemper's "Unnesting
//! Arbitrary Queries". Its cost is that the outer plan is computed twice.
//!
//! A domain may itself depend on a query further out. More rows in it do no harm, since they are joined to nothing. So it
//! is then *shared*: it gets the rows for all of that query's values, and its subquery is not computed again for each.

use weir_expr::{Aggregate, Expr, SortKey};
use weir_plan::{JoinKey, JoinKind, Plan, Recursion, Top, WindowCall};
use weir_types::{Error, Result};

use super::{Correlation, Detached, Spelling, fill_empty_groups};
use crate::algebra::{columns, distinct, product, same_prefix};
use crate::limits::{self, Budget};
use crate::symbol::{Level, innermost_level};

pub(super) fn detach(
    correlation: &mut Correlation,
    outer: &Plan,
    mut inner: Plan,
) -> Result<Detached> {
    let Correlation {
        level,
        columns: outer_columns,
        spellings,
        base,
        shares_domain,
        ref mut budget,
    } = *correlation;
    let values = level.used_by(&inner);
    let taken: Vec<usize> = values.iter().map(|&index| outer_columns[index]).collect();
    let base = base.filter(|base| taken.iter().all(|&column| column < base.width()));
    let mut keys: Vec<Expr> = values.iter().map(|&index| level.value(index)).collect();
    let mut rows = budget.repeat(base.unwrap_or(outer))?.select(taken);
    let mut exprs = columns(0..values.len());
    for Spelling { index, text } in spellings {
        let Ok(column) = values.binary_search(index) else { continue };
        keys.push(text.substitute(&[level.value(*index)]));
        exprs.push(text.map_columns(|_| column));
    }
    let width = keys.len();
    if width > values.len() {
        rows = rows.project(exprs);
    }
    let mut rows = distinct(rows);
    let recurs = rows.operators().any(|it| matches!(it, Plan::WorkingTable { .. }));
    if shares_domain && innermost_level(&rows).is_some() && !recurs && !budget.is_volatile(&inner) {
        rows = rows.filter(mark_of_sharing());
    }
    let mut domain = Domain { level, values: &values, width, rows, budget, recursions: Vec::new() };
    // In the condition of an outer join, the rows themselves use this level's number for the side that is kept.
    if !level.is_in_plan(&domain.rows) {
        domain.widen_shared(&mut inner)?;
    }
    let plan = domain.push_into(inner)?;
    limits::check(&plan)?;
    let same = |(column, key)| Expr::Column(column).not_distinct(key);
    let predicates = keys.into_iter().enumerate().map(same).collect();
    Ok(Detached { exprs: columns(width..plan.width()), plan, predicates })
}

/// A test that is true, and that no SQL is bound to. The optimizer drops it.
fn mark_of_sharing() -> Expr {
    Expr::Or(vec![Expr::TRUE])
}

/// Whether `plan` is a shared domain.
pub(crate) fn is_shared_domain(plan: &Plan) -> bool {
    matches!(plan, Plan::Filter { predicate, .. } if *predicate == mark_of_sharing())
}

struct Domain<'a> {
    level: Level,
    /// Which of the level's values each column holds, in order.
    values: &'a [usize],
    /// How many columns there are, with the spellings that follow the values.
    width: usize,
    rows: Plan,
    budget: &'a mut Budget,
    /// The recursions being rewritten, whose working tables have the domain's columns too.
    recursions: Vec<usize>,
}

impl Domain<'_> {
    /// Gives each shared domain in `plan` the rows that it has for any row of this one.
    fn widen_shared(&mut self, plan: &mut Plan) -> Result<()> {
        plan.children_mut().into_iter().try_for_each(|input| self.widen_shared(input))?;
        if is_shared_domain(plan)
            && let Plan::Filter { input, .. } = plan
            && self.reaches(input)
        {
            let rows = self.push_into(std::mem::replace(input, Plan::unit()))?;
            let own = self.width..rows.width();
            **input = distinct(rows.select(own));
        }
        Ok(())
    }

    /// Each row of the domain, followed by each row that `plan` has for it.
    fn push_into(&mut self, plan: Plan) -> Result<Plan> {
        if !self.reaches(&plan) {
            return Ok(product(self.rows()?, plan));
        }
        Ok(match plan {
            Plan::Table { .. } | Plan::View { .. } => unreachable!("a leaf is not correlated"),
            Plan::WithSubplans { .. } => unreachable!("it is only above a whole statement"),
            Plan::Constant { rows, .. } => {
                let rows = rows.iter().map(|row| Ok(self.rows()?.project(self.projection(row))));
                Plan::Union(rows.collect::<Result<_>>()?)
            }
            Plan::Filter { input, predicate } => {
                let input = match self.lone_guard(&input) {
                    Some(column) => self.by_guard(*input, column)?,
                    None => self.push_into(*input)?,
                };
                input.filter(self.expr(&predicate))
            }
            Plan::Project { input, exprs } => {
                self.push_into(*input)?.project(self.projection(&exprs))
            }
            Plan::FlatMap { input, mut function } => {
                function.args.iter_mut().for_each(|arg| *arg = self.expr(arg));
                Plan::FlatMap { input: Box::new(self.push_into(*input)?), function }
            }
            Plan::Union(inputs) => {
                let inputs = inputs.into_iter().map(|input| self.push_into(input));
                Plan::Union(inputs.collect::<Result<_>>()?)
            }
            Plan::Join { kind, left, right, on, residual } => {
                self.join(kind, *left, *right, &on, residual)?
            }
            Plan::Aggregate { input, group, aggregates } => {
                self.aggregate(*input, &group, aggregates)?
            }
            Plan::Window { input, over } => {
                let mut over = over.map_columns(|column| self.width + column);
                over.partition.splice(..0, 0..self.width);
                over.calls
                    .iter_mut()
                    .flat_map(WindowCall::exprs_mut)
                    .for_each(|it| self.take_values(it));
                self.push_into(*input)?.window(over)
            }
            Plan::Recursive { seed, step, recursion } => self.recursive(*seed, *step, recursion)?,
            Plan::WorkingTable { id, width } => {
                Plan::WorkingTable { id, width: self.width + width }
            }
            Plan::TopK { input, top } => {
                if top.offset.iter().chain(&top.limit).any(|count| self.level.is_in(count)) {
                    return Err(Error::unsupported("a LIMIT or OFFSET taken from an outer query"));
                }
                let order = top.order.iter().map(|key| self.sort_key(key)).collect();
                let partition = self.prefixed(&top.partition);
                self.push_into(*input)?.top_k(Top { partition, order, ..top })
            }
        })
    }

    /// The one column of several that `plan` takes, if that is a condition, such as whether the subquery is reached at all.
    fn lone_guard(&self, plan: &Plan) -> Option<usize> {
        let [index] = self.level.used_by(plan)[..] else { return None };
        let is_guarded = |node: &Expr| matches!(node, Expr::Case { branches, .. } if branches.iter().any(|it| it.0 == self.level.value(index)));
        let is_fit = self.width > 1
            && self.recursions.is_empty()
            && plan.operators().flat_map(Plan::exprs).any(|expr| expr.contains(&is_guarded))
            && !plan.operators().flat_map(Plan::exprs).any(Expr::is_volatile);
        self.values.binary_search(&index).ok().filter(|_| is_fit)
    }

    /// Like [`push_into`](Self::push_into), but computes `plan` only once for each value of that `column`.
    fn by_guard(&mut self, plan: Plan, column: usize) -> Result<Plan> {
        let (level, values, rows) =
            (self.level, &self.values[column..=column], distinct(self.rows()?.select([column])));
        let plan =
            Domain { level, values, width: 1, rows, budget: self.budget, recursions: Vec::new() }
                .push_into(plan)?;
        let own = Vec::from_iter(1..plan.width());
        let on = vec![JoinKey { left: column, right: 0, null_safe: true }];
        Ok(self.rows()?.join(JoinKind::Inner, plan, on, None).select(self.prefixed(&own)))
    }

    /// Whether the rows of `plan` can differ from one row of the domain to another.
    fn reaches(&self, plan: &Plan) -> bool {
        self.level.is_in_plan(plan)
            || self.recursions.iter().any(|&id| plan.reads_working_table(id))
    }

    fn recursive(&mut self, seed: Plan, step: Plan, recursion: Recursion) -> Result<Plan> {
        let seed = self.push_into(seed)?;
        self.recursions.push(recursion.id);
        let mut step = self.push_into(step)?;
        self.recursions.pop();
        if (0..self.width).any(|column| step.inherited(column, recursion.id) != Some(column)) {
            // A step can make rows out of none, but is not taken for an outer value whose rows have run out.
            let working = Plan::WorkingTable { id: recursion.id, width: seed.width() };
            step = step.join(JoinKind::Semi, working, same_prefix(self.width), None);
        }
        let partition = self.prefixed(&recursion.partition);
        Ok(seed.recursive(step, Recursion { partition, ..recursion }))
    }

    fn join(
        &mut self,
        kind: JoinKind,
        left: Plan,
        right: Plan,
        on: &[JoinKey],
        residual: Option<Expr>,
    ) -> Result<Plan> {
        let (width, left_width, right_width) = (self.width, left.width(), right.width());
        let left = self.push_into(left)?;
        let (right, prefix) = match self.reaches(&right) {
            true => (self.push_into(right)?, width),
            false => (right, 0),
        };
        let mut keys = same_prefix(prefix);
        keys.extend(on.iter().map(|k| JoinKey {
            left: width + k.left,
            right: prefix + k.right,
            ..*k
        }));
        let skip_prefix = |column| if column < left_width { column } else { column + prefix };
        let residual = residual.map(|residual| self.expr(&residual.map_columns(skip_prefix)));
        let joined = left.join(kind, right, keys, residual);
        if !kind.keeps_right() {
            return Ok(joined);
        }
        let own: Vec<usize> = (0..left_width + right_width).map(skip_prefix).collect();
        Ok(joined.select(self.prefixed(&own)))
    }

    fn aggregate(
        &mut self,
        input: Plan,
        group: &[usize],
        mut aggregates: Vec<Aggregate>,
    ) -> Result<Plan> {
        for aggregate in &mut aggregates {
            aggregate.exprs_mut().for_each(|expr| *expr = self.expr(expr));
            aggregate.order.iter_mut().for_each(|key| *key = self.sort_key(key));
        }
        let groups = self.push_into(input)?.aggregate(self.prefixed(group), aggregates.clone());
        if !group.is_empty() {
            return Ok(groups);
        }
        let width = self.width;
        let joined = self.rows()?.join(JoinKind::Left, groups, same_prefix(width), None);
        let values = 2 * width..joined.width();
        Ok(fill_empty_groups(joined.select((0..width).chain(values)), width, &aggregates))
    }

    fn rows(&mut self) -> Result<Plan> {
        self.budget.copy(&self.rows)
    }

    /// `expr` over rows that start with the domain's columns.
    fn expr(&self, expr: &Expr) -> Expr {
        let mut expr = expr.map_columns(|column| self.width + column);
        self.take_values(&mut expr);
        expr
    }

    /// Has `expr` read the outer values from the domain's columns.
    fn take_values(&self, expr: &mut Expr) {
        let place = |index| self.values.binary_search(&index).expect("the domain has every value");
        self.level.replace(expr, &|index| Expr::Column(place(index)));
    }

    fn sort_key(&self, key: &SortKey) -> SortKey {
        SortKey { column: self.width + key.column, ..*key }
    }

    fn projection(&self, exprs: &[Expr]) -> Vec<Expr> {
        columns(0..self.width).into_iter().chain(exprs.iter().map(|e| self.expr(e))).collect()
    }

    /// The domain's columns, then `columns` of the rest.
    fn prefixed(&self, columns: &[usize]) -> Vec<usize> {
        (0..self.width).chain(columns.iter().map(|column| self.width + column)).collect()
    }
}
