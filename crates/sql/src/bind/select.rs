//! One `SELECT`, clause by clause in the order that they take effect.

use std::collections::BTreeSet;

use pg_query::protobuf::{SelectStmt, a_const};
use pg_query::{Node, NodeEnum};
use weir_expr::{Expr, Resolver, SortKey, Typed};
use weir_plan::{LockTarget, Plan, Top};
use weir_types::{HashMap, Result, Type};

use super::call::sort_key;
use super::collation::Collation;
use super::deferred::{Kind, Stage};
use super::domain::Declared;
use super::expr::star_qualifier;
use super::order::{Order, Origin};
use super::query::{Output, Rows};
use super::window::named_windows;
use super::{Binder, scope};
use crate::algebra::distinct;
use crate::ast::{self, bail, cast};
use crate::symbol::Symbol;

/// PostgreSQL's limit.
const MAX_TARGETS: usize = 1664;

/// A column that a `SELECT` or a `RETURNING` lists.
pub(super) struct Target {
    pub name: String,
    pub value: Typed,
    pub collation: Collation,
    pub domain: Option<Declared>,
}

/// What a `SELECT` computes: its visible columns, then whatever else it sorts or groups by.
pub(super) struct Targets {
    pub names: Vec<String>,
    pub values: Vec<Typed>,
    /// Those of its visible columns.
    collations: Vec<Collation>,
}

impl Targets {
    pub fn new(visible: Vec<(String, Typed)>, collations: Vec<Collation>) -> Targets {
        let (names, values) = visible.into_iter().unzip();
        Targets { names, values, collations }
    }

    fn place(&mut self, value: Typed) -> Result<usize> {
        if let Some(column) = self.values.iter().position(|(expr, _)| *expr == value.0) {
            return Ok(column);
        }
        self.values.push(value);
        check_count(self.values.len())?;
        Ok(self.values.len() - 1)
    }

    /// A target, made to differ from the earlier ones if it is volatile. Two like calls are not one key.
    fn set_apart(&mut self, column: usize) -> Typed {
        let (earlier, [(own, ty), ..]) = self.values.split_at_mut(column) else {
            unreachable!("it is one of the targets")
        };
        if own.is_volatile() && earlier.iter().any(|(other, _)| other == own) {
            let operands = [own.clone()].into_iter().chain(vec![Expr::NULL; column]);
            *own = Expr::Coalesce(operands.collect());
        }
        (own.clone(), ty.clone())
    }

    fn named(&self, name: &str, clause: &str) -> Result<Option<usize>> {
        let mut named = (0..self.names.len()).filter(|&column| self.names[column] == name);
        let Some(first) = named.next() else { return Ok(None) };
        if named.any(|other| self.values[other].0 != self.values[first].0) {
            bail!(AMBIGUOUS_COLUMN, "{clause} \"{name}\" is ambiguous");
        }
        Ok(Some(first))
    }
}

pub(super) fn check_count(targets: usize) -> Result<()> {
    if targets > MAX_TARGETS {
        bail!(TOO_MANY_COLUMNS, "target lists can have at most {MAX_TARGETS} entries");
    }
    Ok(())
}

enum Distinct {
    No,
    Rows,
    On(Vec<usize>),
}

impl Binder<'_> {
    /// Also gives what it locks, by the hidden columns of its rows.
    pub(super) fn select(&mut self, select: &SelectStmt) -> Result<(Rows, Vec<LockTarget>)> {
        let ctes = self.ctes.len();
        match self.select_once(select) {
            // Few queries need the marks, and the others' plans are better without.
            Err(error)
                if !self.marks_rows
                    && error.message == scope::unmarked_row().message
                    && self.self_references().next().is_none() =>
            {
                self.marks_rows = true;
                self.ctes.truncate(ctes);
                self.select_once(select)
            }
            bound => bound,
        }
    }

    fn select_once(&mut self, select: &SelectStmt) -> Result<(Rows, Vec<LockTarget>)> {
        let noted = std::mem::replace(&mut self.notes_origins, !select.locking_clause.is_empty());
        let source = self.product_of(None, &select.from_clause);
        self.notes_origins = noted;
        let source = source?;
        let mut locked = self.lock_targets(select, &source)?;
        let windows = named_windows(&select.window_clause, &self.budget)?;
        let outer = std::mem::replace(&mut self.windows, windows);
        let stage = Stage::ordered(source.plan, source.order);
        let has_grouping_sets =
            select.group_clause.iter().any(|it| matches!(it.node, Some(NodeEnum::GroupingSet(_))));
        let scope = super::scope::Scope { may_be_grouped: true, has_grouping_sets, ..source.scope };
        let first = self.places.len();
        let rows = self.within(scope, |binder| binder.clauses(select, stage, &mut locked));
        let rows = rows.map_err(|error| self.mark_misplaced(first, error));
        self.places.truncate(first);
        self.windows = outer;
        Ok((rows?, locked))
    }

    fn clauses(
        &mut self,
        select: &SelectStmt,
        mut stage: Stage,
        locked: &mut [LockTarget],
    ) -> Result<Rows> {
        let (targets, read) = self.reading(|binder| binder.target_list(&select.target_list))?;
        let domains = Vec::from_iter(targets.iter().map(|target| target.domain));
        let (visible, collations) =
            targets.into_iter().map(|it| ((it.name, it.value), it.collation)).unzip();
        let mut targets = Targets::new(visible, collations);
        let level = self.level().0;
        self.scopes[level].may_be_grouped = false;
        self.where_clause(&mut stage, select.where_clause.as_deref())?;
        self.scopes[level].may_be_grouped = true;
        self.steps_read.extend(read);
        let having = select.having_clause.as_deref();
        let having = having.map(|node| self.condition(node, "HAVING")).transpose()?;
        let repeated = std::mem::replace(&mut self.repeats_targets, true);
        let order = self.order_by(&select.sort_clause, &mut targets)?;
        let unlisted = order
            .iter()
            .position(|key| key.column >= targets.names.len())
            .and_then(|at| select.sort_clause.get(at));
        let place = select.distinct_clause.first().filter(|it| it.node.is_some()).or(unlisted);
        let distinct = self
            .distinct_clause(&select.distinct_clause, &mut targets, &order)
            .map_err(|error| self.mark_at(place, error))?;
        let group = self.grouping_sets(select, &mut targets)?;
        self.repeats_targets = repeated;

        let grouped = !select.group_clause.is_empty()
            || having.is_some()
            || targets.values.iter().any(|(expr, _)| self.has(expr, Kind::is_aggregate));
        let merges_rows = grouped
            || !matches!(distinct, Distinct::No)
            || targets.values.iter().any(|(expr, _)| self.has(expr, Kind::is_window));
        let locks = !select.locking_clause.is_empty();
        ast::refuse(
            locks && merges_rows,
            "FOR UPDATE or FOR SHARE with groups, DISTINCT or windows",
        )?;
        let output = |((name, (expr, ty)), (collation, domain)): ((String, &Typed), _)| Output {
            domain,
            name,
            collation,
            ty: ty.clone(),
            open: (*ty == Type::Unknown).then(|| expr.clone()),
        };
        let traits = targets.collations.into_iter().zip(domains);
        let columns =
            targets.names.into_iter().zip(&targets.values).zip(traits).map(output).collect();
        let mut exprs: Vec<Expr> = targets.values.into_iter().map(|(expr, _)| expr).collect();
        for column in locked.iter_mut().flat_map(|target| &mut target.key) {
            let place = exprs.len();
            exprs.push(Expr::Column(std::mem::replace(column, place)));
        }
        if grouped {
            let having = having.unwrap_or(Expr::TRUE);
            self.require_per_group(&having, "HAVING")?;
            exprs.push(having);
            self.reject_recursive_aggregates(&stage.plan, &exprs)?;
            stage = self.group(stage, group, &mut exprs)?;
            self.restrict(&mut stage, exprs.pop().expect("it was pushed above"))?;
        }
        let has_limit = select.limit_count.is_some() || select.limit_offset.is_some();
        let (plan, order) = self.project(stage, exprs, distinct, &order, has_limit)?;
        Ok(Rows { plan, order, columns })
    }

    pub(super) fn where_clause(&mut self, stage: &mut Stage, node: Option<&Node>) -> Result<()> {
        let Some(node) = node else { return Ok(()) };
        let first = self.places.len();
        let (predicate, read) = self.reading(|binder| binder.condition(node, "WHERE"))?;
        self.require_per_row(&predicate, "WHERE")
            .map_err(|error| self.mark_misplaced(first, error))?;
        self.places.truncate(first);
        // PostgreSQL tries a condition that takes nothing from the rows before it reads any.
        let is_tried_first = |test: &&Expr| {
            let parts = self.deferred_in(test, |_| true);
            let mut args = parts.iter().flat_map(|&part| &self.deferred[part].args);
            !parts.is_empty() && test.is_constant() && args.all(Expr::is_constant)
        };
        let is_first = !read.is_empty() && predicate.conjuncts().iter().any(is_tried_first);
        let at = if is_first { 0 } else { self.steps_read.len() };
        self.steps_read.splice(at..at, read);
        let takes_lock =
            |test: &Expr| test.has_effect() && !test.draws() || self.has_subquery_with_effect(test);
        if !takes_lock(&predicate) || stage.order.written().is_empty() {
            return self.restrict(stage, predicate);
        }
        // The rows of an ordered subquery take their advisory locks in that order, so that a limit can stop them.
        let (locks, others): (Vec<_>, Vec<_>) =
            predicate.into_conjuncts().into_iter().partition(takes_lock);
        self.restrict(stage, Expr::and(others))?;
        let order = stage.order.clone();
        stage.then(|plan| self.in_order(plan, &order))?;
        self.restrict(stage, Expr::and(locks))
    }

    /// The columns that a `SELECT` or a `RETURNING` lists.
    pub(super) fn target_list(&mut self, list: &[Node]) -> Result<Vec<Target>> {
        let mut targets = Vec::new();
        for target in list {
            let target = cast!(target, ResTarget);
            let node = ast::required(&target.val)?;
            if let NodeEnum::ColumnRef(reference) = ast::node(node)?
                && let Some(qualifier) = star_qualifier(reference)
            {
                let qualifier = ast::names(qualifier)?;
                targets.extend(
                    self.star_targets(&qualifier).map_err(|error| self.blame(node, error))?,
                );
                self.note_star(reference.location, &qualifier)?;
            } else if let Some(fields) = self.expanded_record(node)? {
                targets.extend(fields);
            } else {
                let (value, collation) = self.column_value(node)?;
                let name =
                    if target.name.is_empty() { self.headings.of(node) } else { &target.name };
                targets.push(Target {
                    name: name.to_owned(),
                    value,
                    collation,
                    domain: self.last_domain,
                });
            }
            check_count(targets.len())?;
        }
        Ok(targets)
    }

    /// Computes the targets, and drops duplicates. `sorted` is the `ORDER BY`, over the targets.
    fn project(
        &mut self,
        mut stage: Stage,
        exprs: Vec<Expr>,
        mut distinct: Distinct,
        sorted: &[SortKey],
        has_limit: bool,
    ) -> Result<(Plan, Order)> {
        // Windows see the rows before a set-returning function multiplies them.
        let mut all = Expr::Array(exprs);
        let windows = self.deferred_in(&all, Kind::is_window);
        // All the top-ks of one query break their ties alike.
        let follows_rows =
            |kind: &Kind| matches!(kind, Kind::Window { function, .. } if function.follows_rows());
        if self.has(&all, follows_rows) {
            stage.order = stage.order.in_full();
        } else if has_limit || !windows.is_empty() || matches!(distinct, Distinct::On(_)) {
            self.find_spare_keys(&stage.plan, &mut stage.order)?;
        }
        // Equal rows are so no longer once they have their numbers, or their neighbours' values.
        let has_equal_rows =
            !windows.is_empty() && self.may_have_equal_rows(&stage.plan, &stage.order);
        let mut places = Vec::new();
        for &window in &windows {
            let value = self.realize(&mut stage, Symbol::Deferred(window).expr())?;
            if matches!(&self.deferred[window].kind, Kind::Window { function, .. } if function.tells_place())
            {
                places.extend(value.as_column().filter(|_| has_equal_rows));
            }
        }
        stage.order = stage.order.then(Order::arbitrary(places));
        if let Expr::Array(exprs) = &mut all {
            stage.share_window_keys(exprs);
        }
        if sorted.is_empty() {
            self.leave_in_window_order(&mut stage, &windows)?;
        }
        if let (Distinct::On(on), Expr::Array(exprs)) = (&distinct, &mut all)
            && self.drop_duplicates_first(&mut stage, exprs, on, sorted)?
        {
            distinct = Distinct::No;
        }
        self.realize_in_step(&mut stage, &all)?;
        let Expr::Array(mut exprs) = self.realize(&mut stage, all)? else {
            unreachable!("realizing keeps an expression's shape")
        };
        if exprs.iter().any(Expr::has_effect)
            && !sorted.iter().any(|key| exprs[key.column].is_volatile())
        {
            // PostgreSQL draws from a sequence, or takes a lock, after it has sorted.
            let columns = stage.columns(sorted.iter().map(|k| exprs[k.column].clone()).collect());
            // The planner then sees that the rows are still in order, and sorts none that have been drawn for.
            sorted.iter().zip(&columns).for_each(|(key, &at)| exprs[key.column] = Expr::Column(at));
            let keys = sorted.iter().zip(columns).map(|(key, column)| SortKey { column, ..*key });
            let order = stage.order.clone().sorted_by(&Vec::from_iter(keys));
            stage.then(|plan| self.in_order(plan, &order))?;
        }
        let given = match distinct {
            Distinct::Rows => Order::arbitrary(0..exprs.len()),
            _ => stage.order.through(&mut exprs),
        };
        let has_new_keys = matches!(distinct, Distinct::Rows);
        let (plan, mut order) = distinct.apply(stage.plan.project(exprs), given, sorted);
        if has_new_keys && has_limit {
            self.find_spare_keys(&plan, &mut order)?;
        }
        Ok((plan, order))
    }

    /// After an `ORDER BY`, a set-returning function, or one with an effect, is called for the rows that `DISTINCT ON` has
    /// kept, unless it is one of their keys. If that is so here, keeps those rows and says so.
    fn drop_duplicates_first(
        &mut self,
        stage: &mut Stage,
        exprs: &mut [Expr],
        on: &[usize],
        sorted: &[SortKey],
    ) -> Result<bool> {
        let keys = Vec::from_iter(on.iter().copied().chain(sorted.iter().map(|key| key.column)));
        let yields_rows = |expr: &Expr| self.has(expr, Kind::is_set_function);
        let is_put_off = |(at, expr): (usize, &Expr)| {
            !keys.contains(&at) && (yields_rows(expr) || expr.has_effect())
        };
        if sorted.is_empty()
            || !exprs.iter().enumerate().any(is_put_off)
            || keys.iter().any(|&key| yields_rows(&exprs[key]))
        {
            return Ok(false);
        }
        let mut places = HashMap::default();
        for key in BTreeSet::from_iter(keys) {
            let value = self.realize(stage, exprs[key].clone())?;
            places.insert(key, stage.columns(vec![value])[0]);
            exprs[key] = Expr::Column(places[&key]);
        }
        let placed = |key: &SortKey| SortKey { column: places[&key.column], ..*key };
        let sorted = Vec::from_iter(sorted.iter().map(placed));
        let distinct = Distinct::On(on.iter().map(|key| places[key]).collect());
        let (plan, given) = (std::mem::replace(&mut stage.plan, Plan::unit()), stage.order.clone());
        (stage.plan, stage.order) = distinct.apply(plan, given, &sorted);
        Ok(true)
    }

    pub(super) fn order_by(
        &mut self,
        clause: &[Node],
        targets: &mut Targets,
    ) -> Result<Vec<SortKey>> {
        let mut order: Vec<SortKey> = Vec::new();
        for node in clause {
            let by = cast!(node, SortBy);
            let column = self
                .sort_target(ast::required(&by.node)?, "ORDER BY", targets)
                .map_err(|error| self.mark_at(Some(node), error))?;
            require_order(&targets.values[column].1)?;
            let key = sort_key(by, column)?;
            if order.iter().all(|earlier| earlier.column != column) {
                order.push(key);
            }
        }
        Ok(order)
    }

    fn distinct_clause(
        &mut self,
        clause: &[Node],
        targets: &mut Targets,
        order: &[SortKey],
    ) -> Result<Distinct> {
        match clause {
            [] => Ok(Distinct::No),
            [Node { node: None }] => {
                for (collation, (_, ty)) in targets.collations.iter().zip(&targets.values) {
                    self.require_known_equality(collation, ty)?;
                }
                for value in &mut targets.values[..targets.names.len()] {
                    *value = self.groupable(value.clone())?;
                }
                if targets.values.len() > targets.names.len() {
                    bail!(
                        INVALID_COLUMN_REFERENCE,
                        "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
                    );
                }
                Ok(Distinct::Rows)
            }
            _ => {
                let on = clause.iter().map(|node| self.sort_target(node, "DISTINCT ON", targets));
                let mut on = on.collect::<Result<Vec<_>>>()?;
                on.sort_unstable();
                on.dedup();
                if !order.iter().take(on.len()).all(|key| on.contains(&key.column)) {
                    bail!(
                        INVALID_COLUMN_REFERENCE,
                        "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
                    );
                }
                Ok(Distinct::On(on))
            }
        }
    }

    /// One expression of a `GROUP BY`.
    pub(super) fn group_key(&mut self, node: &Node, targets: &mut Targets) -> Result<Expr> {
        // Unlike in ORDER BY, an input column outranks an output column of the same name.
        let is_input = match bare_name(node) {
            Some(name) => scope::find(&self.scope().fields, name)?.is_some(),
            None => false,
        };
        let listed = if is_input {
            None
        } else {
            listed(node, "GROUP BY", targets).map_err(|error| self.blame(node, error))?
        };
        let value = match listed {
            Some(column) => {
                self.require_known_equality(
                    &targets.collations[column],
                    &targets.values[column].1,
                )?;
                targets.set_apart(column)
            }
            None => self.compared_value(node)?,
        };
        self.require_per_row(&value.0, "GROUP BY")?;
        let place = listed.or_else(|| targets.values.iter().position(|it| *it == value));
        let (key, ty) = self.groupable(value)?;
        // A set that leaves a constant out makes only its own target NULL. Two like targets are two keys.
        let is_apart = |&column: &usize| {
            key.as_literal().is_some() || targets.values[..column].iter().any(|it| it.0 == key)
        };
        let Some(column) = place.filter(|_| self.scope().has_grouping_sets).filter(is_apart) else {
            return Ok(key);
        };
        targets.values[column] = (self.labelled(key, column)?, ty);
        Ok(targets.values[column].0.clone())
    }

    /// The target that an item of `ORDER BY` or `DISTINCT ON` means, added if it is new.
    fn sort_target(&mut self, node: &Node, clause: &str, targets: &mut Targets) -> Result<usize> {
        let (column, collation) = match listed(node, clause, targets)? {
            Some(column) => (column, targets.collations[column].clone()),
            None => {
                let (value, collation) = self.column_value(node)?;
                (targets.place(value)?, collation)
            }
        };
        targets.values[column] = self.resolver.settle(targets.values[column].clone())?;
        let (value, ty) = targets.values[column].clone();
        let key = self.sort_value((value.clone(), ty.clone()), &collation)?;
        if key == value { Ok(column) } else { targets.place((key, ty)) }
    }

    /// What to sort by, for a `value` that has this `collation`.
    pub(super) fn sort_value(&mut self, value: Typed, collation: &Collation) -> Result<Expr> {
        let value = self.resolver.settle(value)?;
        if value.0.as_literal().is_none() {
            self.require_known_order(collation, &value.1)?;
        }
        self.sortable(value)
    }

    /// What to partition by, for `value`.
    pub(super) fn sortable(&mut self, value: Typed) -> Result<Expr> {
        let (value, ty) = self.resolver.settle(value)?;
        require_equality(&ty)?;
        self.resolver.compared((value, ty.clone()), &ty)
    }

    /// A value of which equal ones are to count once.
    fn groupable(&mut self, value: Typed) -> Result<Typed> {
        require_groupable(&value.1)?;
        self.resolver.settle(value)
    }
}

fn require_equality(ty: &Type) -> Result<()> {
    if ty.any_scalar(&|ty| *ty == Type::Json) {
        bail!(UNDEFINED_FUNCTION, "could not identify an equality operator for type {ty}");
    }
    Ok(())
}

/// Refuses a type whose values Weir keeps in another order than PostgreSQL's.
pub(super) fn require_order(ty: &Type) -> Result<()> {
    crate::ast::refuse(ty.any_scalar(&|ty| *ty == Type::Hstore), "ORDER BY an hstore")
}

/// Refuses a type whose equal values cannot be found by their keys.
pub(super) fn require_groupable(ty: &Type) -> Result<()> {
    require_equality(ty).and_then(|()| Resolver::refuse_unknown_length(ty))
}

impl Distinct {
    fn apply(self, plan: Plan, given: Order, sorted: &[SortKey]) -> (Plan, Order) {
        let order = given.sorted_by(sorted);
        match self {
            Distinct::No => (plan, order),
            Distinct::Rows => (distinct(plan), order),
            Distinct::On(partition) => {
                let mut within = order.decisive();
                within.retain(|key| !partition.contains(&key.column));
                // PostgreSQL sorts by the expressions to find the first row for each.
                let by_expressions = partition.iter().copied().map(SortKey::ascending);
                let order = Order::new(by_expressions, Origin::Position).sorted_by(sorted);
                let limit = Some(Expr::literal(1));
                (plan.top_k(Top { partition, order: within, limit, ..Top::default() }), order)
            }
        }
    }
}

/// The visible target that `node` names or numbers, if it does.
fn listed(node: &Node, clause: &str, targets: &Targets) -> Result<Option<usize>> {
    let NodeEnum::AConst(constant) = ast::node(node)? else {
        return bare_name(node).map_or(Ok(None), |name| targets.named(name, clause));
    };
    let Some(a_const::Val::Ival(position)) = &constant.val else {
        bail!(SYNTAX_ERROR, "non-integer constant in {clause}");
    };
    match usize::try_from(position.ival) {
        Ok(position @ 1..) if position <= targets.names.len() => Ok(Some(position - 1)),
        _ => bail!(
            INVALID_COLUMN_REFERENCE,
            "{clause} position {} is not in select list",
            position.ival
        ),
    }
}

fn bare_name(node: &Node) -> Option<&str> {
    let NodeEnum::ColumnRef(reference) = node.node.as_ref()? else { return None };
    let [Node { node: Some(NodeEnum::String(name)) }] = &reference.fields[..] else { return None };
    Some(&name.sval)
}
