//! `GROUP BY` and aggregates.
//!
//! A query's expressions are bound over its input rows like any others, and then rewritten here to be
//! over its groups. A column that is left over after that is an error, unless its table's primary key
//! is grouped by: then grouping by the column too changes nothing, and makes it available.
//!
//! Several grouping sets are a union of aggregates, so in a view each is kept like any other aggregate.

use weir_expr::{Aggregate, Expr};
use weir_plan::Plan;
use weir_types::{HashMap, Result};

use super::Binder;
use super::deferred::{Deferred, Kind, Stage};
use super::order::Order;
use crate::algebra::columns;
use crate::ast::bail;
use crate::limits::size;
use crate::symbol::as_deferred;

/// What the row for a group holds.
#[derive(Default)]
struct Grouping {
    keys: Vec<Expr>,
    /// If the query has grouping sets, those that it wrote, without their [labels](Binder::labelled).
    unlabelled: Vec<Expr>,
    /// For each grouping set, the keys that it leaves out.
    absent: Vec<Vec<usize>>,
    /// The deferred parts that are aggregates.
    aggregates: Vec<usize>,
    /// What each other deferred part has become. A volatile one must not become two.
    regrouped: HashMap<usize, Expr>,
}

impl Grouping {
    /// Whether every set has `key`.
    fn always_has(&self, key: &Expr) -> bool {
        let place = self.keys.iter().position(|other| other == key);
        place.is_some_and(|place| self.absent.iter().all(|absent| !absent.contains(&place)))
    }
}

impl Binder<'_> {
    /// Groups the rows of `stage` by each of `sets`, and rewrites `exprs` to be over the groups.
    pub(super) fn group(
        &mut self,
        mut stage: Stage,
        sets: Vec<Vec<Expr>>,
        exprs: &mut [Expr],
    ) -> Result<Stage> {
        let mut grouping = Grouping::default();
        sets.iter().flatten().for_each(|key| add(&mut grouping.keys, key.clone()));
        self.budget.charge((sets.len() - 1) * grouping.keys.len())?;
        let absent = |set: &Vec<Expr>| {
            (0..grouping.keys.len()).filter(|&key| !set.contains(&grouping.keys[key])).collect()
        };
        grouping.absent = sets.iter().map(absent).collect();
        if self.scope().has_grouping_sets {
            grouping.unlabelled = grouping.keys.iter().map(|key| self.unlabelled(key)).collect();
        }
        let folding = grouping
            .keys
            .iter()
            .filter(|key| matches!(key, Expr::Compare(..) | Expr::Not(_) | Expr::And(_)));
        for key in folding {
            self.budget.charge(exprs.iter().map(size).sum::<usize>() / 16)?;
            let negated = !key.clone();
            // With its operands grouped too, what was written can be computed as it stands, and may be NULL in other sets.
            if sets.len() > 1
                && key.children().all(|operand| self.is_computable(operand, &grouping))
            {
                continue;
            }
            exprs.iter_mut().for_each(|expr| unfold(expr, key, &negated, &grouping.keys));
        }
        exprs.iter().try_for_each(|expr| self.collect(expr, &mut grouping))?;
        exprs.iter_mut().try_for_each(|expr| self.regroup(expr, &mut grouping))?;

        // Keys and sort keys must be columns. They are all computed by one projection.
        let key_count = grouping.keys.len();
        let outputs = Vec::from_iter(grouping.absent.iter().map(|it| self.outputs(&grouping, it)));
        let mut needed = self.realize_all(&mut stage, grouping.keys)?;
        let mut aggregates: Vec<Aggregate> = Vec::new();
        for index in grouping.aggregates {
            let Deferred { mut args, kind: Kind::Aggregate(mut aggregate) } =
                self.deferred[index].clone()
            else {
                continue;
            };
            // The other arguments are computed only for the rows that pass the filter.
            let mut conditions = Vec::new();
            if let Some(filter) = aggregate.filter.as_ref().and_then(Expr::as_column) {
                self.realize_if(&mut stage, &mut args[filter], &mut conditions)?;
                conditions.push(args[filter].clone());
            }
            args.iter_mut()
                .try_for_each(|arg| self.realize_if(&mut stage, arg, &mut conditions))?;
            aggregate.exprs_mut().for_each(|expr| *expr = expr.substitute(&args));
            compute_effects_first(&mut stage, &mut aggregate);
            needed.extend(aggregate.order.iter().map(|key| args[key.column].clone()));
            aggregates.push(aggregate);
        }
        let mut places = stage.columns(needed);
        let sort_keys = aggregates.iter_mut().flat_map(|aggregate| &mut aggregate.order);
        sort_keys.zip(places.drain(key_count..)).for_each(|(key, column)| key.column = column);
        let aggregates = aggregates.into_iter().map(|aggregate| stage.order.feed(aggregate));
        let (aggregates, count) = (Vec::from_iter(aggregates), outputs.len());
        let mut branches = Vec::new();
        for (absent, mut outputs) in grouping.absent.iter().zip(outputs) {
            let input = match branches.len() + 1 == count {
                true => std::mem::replace(&mut stage.plan, Plan::unit()),
                false => self.budget.repeat(&stage.plan)?,
            };
            let present = (0..key_count).filter(|key| !absent.contains(key));
            let groups =
                input.aggregate(present.map(|key| places[key]).collect(), aggregates.clone());
            outputs.extend((count > 1).then(|| Expr::literal(branches.len() as i64)));
            let is_whole = outputs == columns(0..groups.width());
            branches.push(if is_whole { groups } else { groups.project(outputs) });
        }
        let set_number = (count > 1).then(|| branches[0].width() - 1);
        let groups = if count > 1 { Plan::Union(branches) } else { branches.remove(0) };
        Ok(Stage::ordered(groups, Order::arbitrary((0..key_count).chain(set_number))))
    }

    /// The row for a group of the set that leaves out the `absent` keys, over its keys and aggregates.
    fn outputs(&self, grouping: &Grouping, absent: &[usize]) -> Vec<Expr> {
        let mut columns = (0..).map(Expr::Column);
        let mut outputs = Vec::new();
        for key in 0..grouping.keys.len() {
            outputs.extend(if absent.contains(&key) { Some(Expr::NULL) } else { columns.next() });
        }
        let is_absent =
            |arg: &Expr| self.like_key(arg, grouping).is_some_and(|key| absent.contains(&key));
        for Deferred { args, kind } in grouping.aggregates.iter().map(|&at| &self.deferred[at]) {
            let bits = || args.iter().fold(0, |bits, arg| bits << 1 | i64::from(is_absent(arg)));
            outputs.extend(if *kind == Kind::Grouping {
                Some(Expr::literal(bits()))
            } else {
                columns.next()
            });
        }
        outputs
    }

    /// The key that is `expr`, or else one that differs from it only in its labels.
    fn like_key(&self, expr: &Expr, grouping: &Grouping) -> Option<usize> {
        grouping.keys.iter().position(|key| key == expr).or_else(|| {
            let bare = (!grouping.unlabelled.is_empty()).then(|| self.unlabelled(expr))?;
            grouping.unlabelled.iter().position(|key| *key == bare)
        })
    }

    /// The key that `expr` stands for. It takes one with other labels only if it could not be computed otherwise, as
    /// `lower(name)` takes `name::text` for the cast that it implies.
    fn key_for(&self, expr: &Expr, grouping: &Grouping) -> Option<usize> {
        let is_meant =
            |&key: &usize| grouping.keys[key] == *expr || !self.is_computable(expr, grouping);
        self.like_key(expr, grouping).filter(is_meant)
    }

    /// Whether `expr` reads columns only through aggregates, and keys that are written just as it has them.
    fn is_computable(&self, expr: &Expr, grouping: &Grouping) -> bool {
        let is_computable = |part| self.is_computable(part, grouping);
        grouping.keys.contains(expr)
            || match as_deferred(expr).map(|index| &self.deferred[index]) {
                Some(Deferred { args, kind }) => {
                    kind.is_aggregate() || args.iter().all(is_computable)
                }
                None => expr.as_column().is_none() && expr.children().all(is_computable),
            }
    }

    /// Adds to `grouping` what `expr` needs.
    fn collect(&mut self, expr: &Expr, grouping: &mut Grouping) -> Result<()> {
        self.budget.charge(grouping.keys.len() / 16)?;
        if self.key_for(expr, grouping).is_some() {
            return Ok(());
        }
        if let Some(index) = as_deferred(expr) {
            if self.deferred[index].kind.is_aggregate() {
                let Deferred { args, kind } = &self.deferred[index];
                if *kind == Kind::Grouping
                    && !args.iter().all(|arg| self.like_key(arg, grouping).is_some())
                {
                    bail!(
                        GROUPING_ERROR,
                        "arguments to GROUPING must be grouping expressions of the associated query level"
                    );
                }
                add(&mut grouping.aggregates, index);
                return Ok(());
            }
            let args = self.deferred[index].args.clone();
            self.budget.charge(args.len())?;
            return args.iter().try_for_each(|arg| self.collect(arg, grouping));
        }
        let Some(column) = expr.as_column() else {
            return expr.children().try_for_each(|child| self.collect(child, grouping));
        };
        let determined = self.scope().relations.iter().any(|relation| {
            relation.fields.iter().any(|field| field.column == column)
                && !relation.key.is_empty()
                && relation.key.iter().all(|&key| grouping.always_has(&Expr::Column(key)))
        });
        if !determined {
            bail!(
                GROUPING_ERROR,
                "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                self.scope().describe(column)
            );
        }
        grouping.keys.push(expr.clone());
        Ok(())
    }

    fn regroup(&mut self, expr: &mut Expr, grouping: &mut Grouping) -> Result<()> {
        if let Some(column) = self.key_for(expr, grouping) {
            *expr = Expr::Column(column);
        } else if let Some(index) = as_deferred(expr) {
            if let Some(position) = grouping.aggregates.iter().position(|&other| other == index) {
                *expr = Expr::Column(grouping.keys.len() + position);
            } else if let Some(known) = grouping.regrouped.get(&index) {
                *expr = known.clone();
            } else {
                let Deferred { mut args, kind } = self.deferred[index].clone();
                args.iter_mut().try_for_each(|arg| self.regroup(arg, grouping))?;
                *expr = self.defer(kind, args)?;
                grouping.regrouped.insert(index, expr.clone());
            }
        } else {
            expr.children_mut().try_for_each(|child| self.regroup(child, grouping))?;
        }
        Ok(())
    }
}

/// Makes columns of the operands of `aggregate` that draw or lock. A row that waits for those is begun again, and what
/// an aggregate has taken in cannot be.
fn compute_effects_first(stage: &mut Stage, aggregate: &mut Aggregate) {
    if !aggregate.exprs().any(Expr::has_effect) {
        return;
    }
    let mut column = |expr| Expr::Column(stage.columns(vec![expr])[0]);
    aggregate.filter = aggregate.filter.take().map(&mut column);
    let reached = aggregate.filter.clone();
    for arg in aggregate.args.iter_mut().filter(|arg| arg.has_effect()) {
        let guard = |arg, test: &Expr| Expr::when(test.clone(), arg, Expr::NULL);
        *arg = column(reached.iter().fold(arg.clone(), guard));
    }
}

/// Makes `key` appear again where building `expr` folded it into a `NOT` or an `AND` around it.
fn unfold(expr: &mut Expr, key: &Expr, negated: &Expr, keys: &[Expr]) {
    if keys.contains(expr) {
        return;
    }
    if expr == negated {
        *expr = Expr::Not(Box::new(key.clone()));
        return;
    }
    if let (Expr::And(all), Expr::And(own)) = (&mut *expr, key) {
        while let Some(start) = all.windows(own.len()).position(|some| some == own) {
            all.splice(start..start + own.len(), [key.clone()]);
        }
    }
    expr.children_mut().for_each(|child| unfold(child, key, negated, keys));
}

fn add<T: PartialEq>(set: &mut Vec<T>, item: T) {
    if !set.contains(&item) {
        set.push(item);
    }
}
