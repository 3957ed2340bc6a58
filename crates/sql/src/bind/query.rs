//! Whole queries: set operations, `VALUES`, and the `ORDER BY` and `LIMIT` that end them.

use std::cmp::Ordering;

use pg_query::protobuf::{LimitOption, SelectStmt, SetOperation};
use pg_query::{Node, NodeEnum};
use weir_expr::{CastContext, Expr, Resolver, SortKey, Typed};
use weir_plan::{JoinKind, Numbering, Plan, Query, Top};
use weir_types::{Result, Type};

use super::Binder;
use super::collation::Collation;
use super::deferred::Stage;
use super::domain::Declared;
use super::order::{Branches, Order, Origin};
use super::scope::{Relation, Scope};
use super::select::{Targets, require_groupable};
use crate::algebra::{columns, distinct, same_prefix};
use crate::ast::{self, bail, cast, refuse};
use crate::limits;
use crate::optimize::{has_at_most_one_row, inline, optimize};
use crate::symbol::innermost_level;

/// The result of a query. Columns of the plan past the visible ones are there to be sorted by.
#[derive(Clone)]
pub(super) struct Rows {
    pub plan: Plan,
    pub order: Order,
    pub columns: Vec<Output>,
}

#[derive(Clone)]
pub(super) struct Output {
    pub name: String,
    pub ty: Type,
    /// The literal or parameter in this column, if its type is left to whatever uses the rows.
    pub open: Option<Expr>,
    pub collation: Collation,
    pub domain: Option<Declared>,
}

impl Rows {
    /// Rows in no particular order.
    pub fn new<'a>(plan: Plan, columns: impl IntoIterator<Item = (&'a str, Type)>) -> Rows {
        let output = |(name, ty): (&str, _)| Output {
            name: name.to_owned(),
            ty,
            open: None,
            domain: None,
            collation: Collation::default(),
        };
        let columns: Vec<Output> = columns.into_iter().map(output).collect();
        Rows { plan, order: Order::arbitrary(0..columns.len()), columns }
    }

    /// Gives their `collations` to its columns.
    pub fn collated(mut self, collations: impl IntoIterator<Item = Collation>) -> Rows {
        self.columns
            .iter_mut()
            .zip(collations)
            .for_each(|(column, it)| column.collation = it.implicit());
        self
    }

    /// Gives their `domains` to its columns.
    fn of_domains(mut self, domains: Vec<Option<Declared>>) -> Rows {
        self.columns.iter_mut().zip(domains).for_each(|(column, it)| column.domain = it);
        self
    }

    /// The collations of its columns.
    pub fn collations(&self) -> Vec<Collation> {
        self.columns.iter().map(|column| column.collation.clone()).collect()
    }

    /// Whether no visible column can differ from one row to the next.
    fn are_all_alike(&self) -> bool {
        matches!(&self.plan, Plan::Project { exprs, .. }
            if exprs[..self.columns.len()].iter().all(Expr::is_constant))
    }

    /// Each visible column, as an expression over the plan.
    pub fn values(&self) -> Vec<Typed> {
        let value = |(column, output): (usize, &Output)| {
            (output.open.clone().unwrap_or(Expr::Column(column)), output.ty.clone())
        };
        self.columns.iter().enumerate().map(value).collect()
    }
}

/// Which of the rows that tie in its `ORDER BY` a limit keeps.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ties {
    /// The same ones in every plan and every statement.
    Broken,
    /// Any, where the client could not tell or [cannot act on it](Binder::may_leave_ties). This is only for the
    /// last limit of a `SELECT`.
    Last,
}

impl Binder<'_> {
    pub(super) fn query(&mut self, select: &SelectStmt) -> Result<Rows> {
        self.query_with(select, Ties::Broken)
    }

    pub(super) fn query_with(&mut self, select: &SelectStmt, ties: Ties) -> Result<Rows> {
        crate::depth::check_stack()?;
        let bind = |binder: &mut Self| binder.reading(|binder| binder.query_body(select, ties));
        let calls = self.volatile_calls;
        let (rows, read) = self.apart(|it| it.for_outer_rows(bind, |(rows, _)| &rows.plan))?;
        if calls != self.volatile_calls && innermost_level(&rows.plan).is_none() {
            self.volatile_calls = calls;
        }
        self.steps_read.extend(read);
        Ok(rows)
    }

    fn query_body(&mut self, select: &SelectStmt, ties: Ties) -> Result<Rows> {
        refuse(select.into_clause.is_some(), "SELECT INTO")?;
        self.with(&select.with_clause, |binder| {
            let mut locked = Vec::new();
            let rows = if select.op() != SetOperation::SetopNone {
                refuse(
                    !select.locking_clause.is_empty(),
                    "FOR UPDATE or FOR SHARE on a set operation",
                )?;
                let rows = binder.set_operation(select)?;
                let (rows, sorts_by_expression) = binder.sort_result(rows, &select.sort_clause)?;
                if sorts_by_expression {
                    bail!(FEATURE_NOT_SUPPORTED, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause");
                }
                rows
            } else if !select.values_lists.is_empty() {
                let rows = binder.values(&select.values_lists)?;
                binder.sort_result(rows, &select.sort_clause)?.0
            } else {
                let rows;
                (rows, locked) = binder.select(select)?;
                rows
            };
            refuse(
                !select.locking_clause.is_empty() && !binder.frames.is_empty(),
                "FOR UPDATE or FOR SHARE in a function",
            )?;
            binder.locking |= !select.locking_clause.is_empty();
            let rows = match locked.is_empty() {
                true => binder.limit(rows, select, ties)?,
                false => binder.lock((rows, locked), select)?,
            };
            limits::check(&rows.plan)?;
            Ok(rows)
        })
    }

    /// Gives the type `text` to columns whose type is still open.
    pub(super) fn settle(&mut self, mut rows: Rows) -> Result<Rows> {
        for column in &mut rows.columns {
            if let Some(open) = column.open.take() {
                column.ty = self.resolver.settle((open, Type::Unknown))?.1;
            }
        }
        Ok(rows)
    }

    /// `rows` with each `regclass` as its name, which the protocol could not look up.
    pub(super) fn with_names_for_oids(&mut self, rows: Rows) -> Result<Rows> {
        self.with_columns_sent(rows, Self::as_sent)
    }

    /// `rows`, with what `send` makes of each column that is not sent as it is held.
    pub(super) fn with_columns_sent(
        &mut self,
        mut rows: Rows,
        send: fn(&mut Self, Typed) -> Result<Typed>,
    ) -> Result<Rows> {
        let width = rows.plan.width();
        let mut exprs = columns(0..width);
        for (at, column) in rows.columns.iter_mut().enumerate() {
            if !self.is_sent_as_text(&column.ty) {
                continue;
            }
            // The order is still that of the oids or the ranks.
            rows.order = rows.order.map_columns(|c| if c == at { exprs.len() } else { c });
            exprs.push(Expr::Column(at));
            (exprs[at], column.ty) = send(self, (Expr::Column(at), column.ty.clone()))?;
        }
        if exprs.len() > width {
            rows.plan = rows.plan.project(exprs);
        }
        Ok(rows)
    }

    /// The outermost query, ready to run.
    pub(super) fn finish(&mut self, mut rows: Rows) -> Result<Query> {
        super::select::check_count(rows.columns.len())?;
        let order = match &mut rows.plan {
            // A limit on rows that stream in order can stop early. A table's rows stream in any order.
            Plan::TopK { input, top }
                if top.partition.is_empty()
                    && top.order == rows.order.expected()
                    && (rows.order.is_by_position() || self.may_leave_ties(input)) =>
            {
                top.order = self.keys_to_sort(input, &rows.order)?;
                top.order.clone()
            }
            plan => self.keys_to_sort(plan, &rows.order)?,
        };
        self.sorted_query(rows, order)
    }

    /// `rows` with no hidden columns but those that `order` needs.
    pub(super) fn sorted_query(&mut self, rows: Rows, order: Vec<SortKey>) -> Result<Query> {
        let Rows { plan, columns: outputs, .. } = self.settle(rows)?;
        let mut exprs = columns(0..outputs.len());
        let order = Order::new(order, Origin::Clause).through(&mut exprs).all();
        let (plan, columns) = (plan.project(exprs), outputs);
        let columns =
            columns.into_iter().map(|it| self.collations.output(it.name, it.ty, &it.collation));
        Ok(Query { plan: self.optimize(plan)?, order, columns: columns.collect() })
    }

    /// A whole plan, optimized, and with the plain views that it reads inlined.
    pub(super) fn optimize(&self, plan: Plan) -> Result<Plan> {
        let definition = |id| Ok(self.plain_views.get(&id).map(|(query, _)| &query.plan));
        let mut plan = optimize(plan)?;
        plan.raise_barriers(self.catalog, &|id| self.plain_views.contains_key(&id));
        inline(plan, &definition)
    }

    fn set_operation(&mut self, select: &SelectStmt) -> Result<Rows> {
        let (construct, kind) = match select.op() {
            SetOperation::SetopIntersect => ("INTERSECT", Some(JoinKind::Semi)),
            SetOperation::SetopExcept => ("EXCEPT", Some(JoinKind::Anti)),
            _ => ("UNION", None),
        };
        let mut left = self.query(ast::required(&select.larg)?)?;
        let (mut right, recursion) = self.second_term(select, &mut left)?;
        let (width, items) = (left.columns.len(), &ast::required(&select.rarg)?.target_list);
        if right.columns.len() != width {
            let message = format!("each {construct} query must have the same number of columns");
            return Err(self.mark_at(
                items.first(),
                weir_types::Error::new(weir_types::SqlState::SYNTAX_ERROR, message),
            ));
        }
        let (mut of_left, mut of_right, mut types) = (Vec::new(), Vec::new(), Vec::new());
        for (a, b) in left.columns.iter().zip(&right.columns) {
            let is_null = |it: &Output| it.open == Some(Expr::NULL);
            let is_alike = a.collation.foreign == b.collation.foreign || is_null(a) || is_null(b);
            if kind.is_some() || !select.all || !is_alike {
                let what = format!("{construct} with a value");
                [a, b].iter().try_for_each(|it| self.require_known_type(&it.collation, &what))?;
            }
        }
        for (a, b) in left.values().into_iter().zip(right.values()) {
            let (mut both, ty) = self
                .resolver
                .unify(construct, vec![a, b])
                .map_err(|error| self.mark_at(items.get(types.len()), error))?;
            of_right.extend(both.pop());
            of_left.extend(both.pop());
            if kind.is_some() || !select.all {
                require_groupable(&ty).and_then(|()| self.require_known_citext(&ty))?;
            }
            types.push(ty);
        }
        let sides = left.columns.iter().zip(&right.columns).zip(&types);
        let common = |((a, b), ty): ((&Output, &Output), _)| {
            self.collations.common([&a.collation, &b.collation], ty)
        };
        let collations = Vec::from_iter(sides.map(common));
        if let Some(recursion) = recursion {
            self.check_recursive_collations(&left, &collations)?;
            return recursion.finish(select, left, right.plan.project(of_right), &types);
        }
        let outputs = left.columns.iter().map(|column| &*column.name).zip(types);
        let sides = left.columns.iter().zip(&right.columns);
        let domains = sides.map(|(a, b)| Declared::common(a.domain, b.domain)).collect();
        let rows_of = |plan| Rows::new(plan, outputs).collated(collations).of_domains(domains);
        let is_as_it_is = of_left == columns(0..width);
        if kind.is_none() && select.all {
            let mut branches = Branches::new(width);
            if is_as_it_is && is_bare_union_all(ast::required(&select.larg)?) {
                branches = Branches::resume(left.plan, left.order);
            } else {
                self.find_spare_keys(&left.plan, &mut left.order)?;
                branches.push(left.plan, of_left, left.order);
            }
            self.find_spare_keys(&right.plan, &mut right.order)?;
            branches.push(right.plan, of_right, right.order);
            let (plan, order) = branches.finish();
            return Ok(Rows { order, ..rows_of(plan) });
        }
        let is_as_it_is = is_as_it_is && left.plan.width() == width;
        let a = if is_as_it_is { left.plan } else { left.plan.project(of_left) };
        let b = right.plan.project(of_right);
        // PostgreSQL tries no outer test on the rows that `EXCEPT` takes away.
        let shielded = |plan: Plan| match kind {
            Some(JoinKind::Anti) => shield(plan),
            _ => plan,
        };
        let plan = match kind {
            None => distinct(union(with_duplicates(a), b)),
            // With its copies numbered, a bag is a set.
            Some(kind) if select.all => {
                let (a, b) = (number_copies(a), number_copies(b));
                let plan = shielded(a.join(kind, b, same_prefix(width + 1), None));
                return Ok(Rows { order: Order::arbitrary(0..=width), ..rows_of(plan) });
            }
            Some(kind) => shielded(distinct(a).join(kind, b, same_prefix(width), None)),
        };
        Ok(rows_of(plan))
    }

    fn values(&mut self, lists: &[Node]) -> Result<Rows> {
        let (mut rows, mut collations) = (Vec::<Vec<Typed>>::new(), Vec::new());
        let mut domains = Vec::new();
        for list in lists {
            let items = &cast!(list, List).items;
            refuse(items.iter().any(ends_in_star), "a star in VALUES")?;
            collations.resize(items.len(), Collation::default());
            let bind = |binder: &mut Self| {
                let value = |(nth, (item, so_far)): (usize, (_, &mut Collation))| {
                    let (value, own) = binder.column_value(item)?;
                    match domains.get_mut(nth) {
                        Some(domain) => *domain = Declared::common(*domain, binder.last_domain),
                        None => domains.push(binder.last_domain),
                    }
                    if lists.len() > 1 {
                        binder.require_known_type(&own, "VALUES with a value")?;
                    }
                    // A NULL has the type of the others.
                    if value.0 != Expr::NULL || value.1 != Type::Unknown {
                        *so_far = binder.collations.common([so_far, &own], &value.1);
                    }
                    Ok(value)
                };
                items.iter().zip(&mut collations).enumerate().map(value).collect()
            };
            rows.push(self.within(Scope::default(), bind)?);
        }
        let width = rows[0].len();
        if rows.iter().any(|row| row.len() != width) {
            bail!(SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        let common = |c: usize| Resolver::common_type("VALUES", rows.iter().map(|row| &row[c].1));
        let types = (0..width).map(common).collect::<Result<Vec<Type>>>()?;
        let mut converted = Vec::new();
        for (row, position) in rows.into_iter().zip(0_i64..) {
            let row = row.into_iter().zip(&types);
            let row = row.map(|(value, ty)| self.resolver.cast(value, ty, CastContext::Implicit));
            converted.push(row.chain([Ok(Expr::literal(position))]).collect::<Result<_>>()?);
        }
        let names: Vec<String> = (1..=width).map(|number| format!("column{number}")).collect();
        let order = if lists.len() > 1 { Order::position(width) } else { Order::default() };
        let plan = self.constant(converted, width + 1)?;
        let rows = Rows::new(plan, names.iter().map(|name| &**name).zip(types));
        Ok(Rows { order, ..rows.collated(collations).of_domains(domains) })
    }

    /// Rows that are written out, in that order, though they may hold subqueries.
    pub(super) fn constant(&mut self, rows: Vec<Vec<Expr>>, width: usize) -> Result<Plan> {
        let is_deferred = |node: &Expr| crate::symbol::as_deferred(node).is_some();
        if !rows.iter().flatten().any(|expr| expr.contains(&is_deferred)) {
            return Ok(Plan::Constant { rows, width });
        }
        let mut plans = Vec::new();
        for row in rows {
            row.iter().try_for_each(|expr| self.require_per_row(expr, "VALUES"))?;
            let mut stage = Stage::new(Plan::unit());
            let row = self.realize_all(&mut stage, row)?;
            plans.push(stage.plan.project(row));
        }
        Ok(if plans.len() == 1 { plans.remove(0) } else { Plan::Union(plans) })
    }

    /// The `ORDER BY` of a set operation or of `VALUES`, which sees only the result's columns.
    /// Also says whether it sorts by anything but those as they are.
    fn sort_result(&mut self, rows: Rows, clause: &[Node]) -> Result<(Rows, bool)> {
        if clause.is_empty() {
            return Ok((rows, false));
        }
        let names = rows.columns.iter().map(|column| column.name.clone());
        let types = rows.columns.iter().map(|column| column.ty.clone());
        let scope =
            Scope::of(Relation::new("", names.clone().zip(types)).collated(rows.collations()));
        let mut targets = Targets::new(names.zip(rows.values()).collect(), rows.collations());
        let order = self.within(scope, |binder| binder.order_by(clause, &mut targets))?;
        let mut exprs: Vec<Expr> = targets.values.into_iter().map(|(expr, _)| expr).collect();
        exprs.iter().try_for_each(|expr| self.require_simple(expr, "ORDER BY"))?;
        let is_computed = exprs.len() > rows.columns.len();
        let order = rows.order.through(&mut exprs).sorted_by(&order);
        Ok((Rows { plan: rows.plan.project(exprs), order, columns: rows.columns }, is_computed))
    }

    pub(super) fn limit(&mut self, rows: Rows, select: &SelectStmt, ties: Ties) -> Result<Rows> {
        let offset = self.row_count(select.limit_offset.as_deref(), "OFFSET")?;
        let limit = self.row_count(select.limit_count.as_deref(), "LIMIT")?;
        if offset.is_none() && limit.is_none() {
            // `OFFSET 0` is written to keep the tests of an outer query from the rows that this one drops.
            let is_barrier = select.limit_offset.is_some() && ties == Ties::Broken;
            let plan = if is_barrier { shield(rows.plan) } else { rows.plan };
            return Ok(Rows { plan, ..rows });
        }
        refuse(
            self.has_eager_effect
                && limit.is_some()
                && self.has_effect(&rows.plan)
                && !has_at_most_one_row(&rows.plan, self.catalog),
            "LIMIT above a LATERAL subquery of several rows that calls nextval or takes a lock",
        )?;
        let recurs_with_effect =
            |it: &Plan| matches!(it, Plan::Recursive { .. }) && self.has_effect(it);
        let order = match ties {
            // To break the ties within one depth would take a row of the next.
            _ if rows.plan.operators().any(recurs_with_effect) => rows.order.expected(),
            // A probe such as `SELECT 1` can stop at the first row of any index.
            Ties::Last if rows.are_all_alike() => rows.order.expected(),
            Ties::Last if self.may_leave_ties(&rows.plan) => {
                let written = Vec::from_iter(rows.order.written().iter().map(|key| key.column));
                self.has_left_ties = !weir_plan::is_unique(&rows.plan, &written, self.catalog);
                rows.order.expected()
            }
            Ties::Last | Ties::Broken => rows.order.decisive(),
        };
        let sorting = self.sorting_of(&rows.plan, &rows.order);
        let (mut plan, mut top) =
            (rows.plan, Top { order, offset, limit, sorting, ..Top::default() });
        if select.limit_option() == LimitOption::WithTies {
            // An offset skips a fixed number of rows, even where the limit after it keeps ties.
            let (limit, order) = (top.limit.take(), rows.order.latest_clause());
            plan = if top.offset.is_some() { plan.top_k(top) } else { plan };
            top = Top { order, limit, with_ties: true, sorting, ..Top::default() };
        }
        Ok(Rows { plan: cut_before_effects(plan, top), ..rows })
    }

    /// Whether `plan` may be answered from a materialized view's indexes, which give no more of an order than was
    /// asked for. Rows that are locked never are, nor those that another statement of their transaction may ask for.
    fn may_leave_ties(&self, plan: &Plan) -> bool {
        !self.locking && !self.breaks_ties && self.reads_materialized_view(plan)
    }

    pub(super) fn row_count(&mut self, node: Option<&Node>, clause: &str) -> Result<Option<Expr>> {
        let Some(node) = node else { return Ok(None) };
        let value = self.within(Scope::default(), |binder| binder.expr(node))?;
        self.require_simple(&value.0, clause)?;
        refuse(value.0.is_volatile(), &format!("a volatile function in {clause}"))?;
        let count =
            self.as_row_count(value, clause).map_err(|error| self.mark_at(Some(node), error))?;
        let idle = count == Expr::NULL || clause == "OFFSET" && count == Expr::literal(0);
        Ok((!idle).then_some(count))
    }

    pub(super) fn as_row_count(&mut self, value: Typed, clause: &str) -> Result<Expr> {
        if CastContext::required(&value.1, &Type::Int8).is_none_or(|c| c > CastContext::Assignment)
        {
            bail!(
                DATATYPE_MISMATCH,
                "argument of {clause} must be type bigint, not type {}",
                value.1
            );
        }
        self.resolver.cast(value, &Type::Int8, CastContext::Assignment)
    }
}

/// `plan` behind a barrier, unless it takes values from an outer query. Those could pass the barrier only by a copy
/// of that query, which may be volatile, and would double with each such subquery.
pub(super) fn shield(plan: Plan) -> Plan {
    if innermost_level(&plan).is_some() { plan } else { plan.behind_barrier() }
}

/// Whether nothing was done to the rows of `select` after they were put together by `UNION ALL`.
fn is_bare_union_all(select: &SelectStmt) -> bool {
    select.op() == SetOperation::SetopUnion
        && select.all
        && select.sort_clause.is_empty()
        && select.limit_count.is_none()
        && select.limit_offset.is_none()
}

/// Each row, followed by how many equal rows there are up to it.
fn number_copies(plan: Plan) -> Plan {
    let partition = (0..plan.width()).collect();
    plan.top_k(Top { partition, numbering: Some(Numbering::RowNumber), ..Top::default() })
}

/// A chain of unions is one operator, so that its length does not count as depth.
fn union(first: Plan, next: Plan) -> Plan {
    let mut inputs = if let Plan::Union(inputs) = first { inputs } else { vec![first] };
    inputs.push(next);
    Plan::Union(inputs)
}

/// The input of `plan`, if all that it does is to drop duplicates.
fn with_duplicates(plan: Plan) -> Plan {
    match plan {
        Plan::Aggregate { input, group, aggregates }
            if aggregates.is_empty()
                && !group.is_empty()
                && group.iter().copied().eq(0..input.width()) =>
        {
            *input
        }
        plan => plan,
    }
}

/// The rows of `plan` that `top` keeps. As in PostgreSQL, its select list draws from sequences and takes locks only for
/// the rows that `top` comes to.
pub(super) fn cut_before_effects(plan: Plan, top: Top) -> Plan {
    match (plan, rows_reached(&top)) {
        (Plan::Project { input, mut exprs }, limit @ Some(_))
            if exprs.iter().any(Expr::has_effect)
                && top.order.iter().all(|key| !exprs[key.column].is_volatile()) =>
        {
            let keys = top.order.iter().map(|key| exprs[key.column].clone());
            let (input, places) = crate::algebra::extend(*input, keys);
            let order = top.order.iter().zip(places).map(|(key, column)| {
                exprs[key.column] = Expr::Column(column);
                SortKey { column, ..*key }
            });
            let reached = Top { order: order.collect(), limit, offset: None, ..top.clone() };
            input.top_k(reached).project(exprs).top_k(top)
        }
        (plan, _) => plan.top_k(top),
    }
}

/// How many rows `top` comes to, with those that it skips, if it has a limit.
pub(super) fn rows_reached(top: &Top) -> Option<Expr> {
    let limit = top.limit.clone()?;
    let Some(offset) = top.offset.clone() else { return Some(limit) };
    let skipped = offset.extreme(Ordering::Greater, Expr::literal(0_i64));
    // Applications write the largest number for no limit.
    let most = Expr::literal(i64::MAX).minus(skipped.clone());
    Some(limit.extreme(Ordering::Less, most).plus(skipped))
}

/// Whether `node` stands for several columns, as `t.*` and `(value).*` do in a list.
fn ends_in_star(node: &Node) -> bool {
    let last = match &node.node {
        Some(NodeEnum::ColumnRef(reference)) => reference.fields.last(),
        Some(NodeEnum::AIndirection(path)) => path.indirection.last(),
        _ => None,
    };
    matches!(last, Some(Node { node: Some(NodeEnum::AStar(_)) }))
}
