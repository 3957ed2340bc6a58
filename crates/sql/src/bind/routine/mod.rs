//! Calls of functions that are written in SQL. Each is replaced by the function's body.
//!
//! A body that is one expression becomes that expression, any other a subquery, and one in `FROM` a lateral subquery.
//! So a view that calls a function is kept just as if the body had been written out in it.

mod body;
mod choose;
mod defaults;

use pg_query::protobuf::{RangeFunction, SelectStmt};
use pg_query::{Node, NodeEnum};
use weir_expr::{Expr, Resolver, Typed};
use weir_plan::{
    Catalog, JoinKind, Numbering, ObjectId, Plan, Relations, Returns, Routine, TableFunctionKind,
    Top,
};
use weir_types::{Error, Result, TableId, Type};

pub(super) use self::body::Frame;
pub(crate) use self::body::{check_body, define_body, parse_body};
pub(crate) use self::choose::routine_of;
pub(super) use self::defaults::makers_viewpoint;
pub(crate) use self::defaults::{Lacking, carry_defaults, check_defaults};
use super::Binder;
use super::deferred::{Deferred, Kind, Stage};
use super::domain::Declared;
use super::from::Source;
use super::order::Order;
use super::query::{Output, Rows, cut_before_effects};
use super::scope::{Field, Relation, Scope};
use crate::algebra::{columns, filter};
use crate::ast::{self, refuse};
use crate::optimize::has_at_most_one_row;
use crate::symbol::as_deferred;
use crate::{Statement, limits};

/// A routine, and an argument of the right type for each input. None stands for the default.
pub(super) struct Call<'a> {
    routine: &'a Routine,
    args: Vec<Option<Expr>>,
}

impl<'a> Binder<'a> {
    /// The value of a call in an expression.
    pub(super) fn routine_value(&mut self, call: Call<'a>) -> Result<Typed> {
        let routine = call.routine;
        let ((mut value, ty), mut args) =
            self.in_body(call, |binder, select, args| {
                match binder.as_expression(routine, select, args)? {
                    Some(value) => Ok(value),
                    None => binder.as_subquery(routine, select, args.len()),
                }
            })?;
        if !matches!(routine.returns, Returns::Value(_)) {
            for mut field in self.result_fields(routine)? {
                // No string could be taken from a record that said so. Its strings get the default instead.
                field.collation.is_ascii = false;
                self.meet(&field.collation, &field.ty);
            }
        }
        let parts = self.deferred_in(&value, |_| true);
        // A volatile argument of a subquery is computed beneath it, where a lateral join would take it for a sample.
        self.volatile_calls += usize::from(!parts.is_empty() && args.iter().any(Expr::is_volatile));
        let mut read = value.columns();
        read.extend(parts.iter().flat_map(|&it| &self.deferred[it].args).flat_map(Expr::columns));
        args.push(self.tie_to_outer_rows(&args));
        self.substitute(&mut value, &args)?;
        limits::check_expr(&value)?;
        value.fold();
        // An aggregate that the body ignores still groups its query, and such a column must still be grouped by.
        let may_be_grouped = self.scopes.last().is_some_and(|scope| scope.may_be_grouped);
        let matters = |arg: &Expr| {
            self.has(arg, Kind::is_aggregate) || may_be_grouped && !arg.columns().is_empty()
        };
        let ignored = args.into_iter().enumerate().filter(|(nth, _)| !read.contains(nth));
        let ignored = Vec::from_iter(ignored.map(|(_, arg)| arg).filter(matters));
        if !ignored.is_empty() {
            value = self.defer(Kind::First, [vec![value], ignored].concat())?;
        }
        Ok((value, ty))
    }

    /// The result over the columns of the arguments, if the body is one expression that can stand for the call.
    fn as_expression(
        &mut self,
        routine: &Routine,
        select: &SelectStmt,
        args: &[Expr],
    ) -> Result<Option<Typed>> {
        let (Returns::Value(ty), false, Some(node)) =
            (&routine.returns, routine.returns_set, only_expression(select))
        else {
            return Ok(None);
        };
        let (value, ty) = (self.expr(node)?, self.present_type(ty));
        let mut value = self.returned(value, &ty)?;
        let parts = self.deferred_in(&value, |_| true);
        let is_movable = |&part: &usize| match &self.deferred[part].kind {
            Kind::Subquery(query) => !self.budget.is_volatile(&query.plan),
            kind => matches!(kind, Kind::Field(_) | Kind::First),
        };
        if !parts.iter().all(is_movable) {
            return Ok(None);
        }
        let tests = self.strictness(routine, |nth| !value.propagates_null(&|column| column == nth));
        if !tests.is_empty() {
            value = Expr::when(Expr::and(tests), value, Expr::NULL);
        }
        // A volatile argument has one value, however often the body names it.
        let mut counts = vec![parts.len(); args.len()];
        value.visit(&mut |node| node.as_column().into_iter().for_each(|nth| counts[nth] += 1));
        let is_repeated =
            args.iter().zip(counts).any(|(arg, count)| count > 1 && arg.is_volatile());
        Ok((!is_repeated).then_some((value, ty)))
    }

    /// The result over the columns of `count` arguments, and one more that is true.
    fn as_subquery(
        &mut self,
        routine: &Routine,
        select: &SelectStmt,
        count: usize,
    ) -> Result<Typed> {
        let mut rows = self.body_rows(routine, select)?;
        let (value, ty) = match routine.returns {
            Returns::Value(_) => rows.values().remove(0),
            _ => {
                let names = rows.columns.iter().map(|column| column.name.clone());
                Resolver::record(names.zip(rows.values()).collect())?
            }
        };
        if !routine.returns_set && !has_at_most_one_row(&rows.plan, self.catalog) {
            self.find_spare_keys(&rows.plan, &mut rows.order)?;
            let (order, limit) = (rows.order.decisive(), Some(Expr::literal(1_i64)));
            rows.plan = cut_before_effects(rows.plan, Top { order, limit, ..Top::default() });
        }
        // Only a subquery that takes something from the row is run anew for each.
        if self.budget.is_volatile(&rows.plan) {
            rows.plan = rows.plan.filter(self.level().value(count));
            self.volatile_calls += 1;
        }
        if !routine.returns_set {
            return Ok((self.only_value(rows.plan.project(vec![value]))?, ty));
        }
        refuse(ty.element().is_some(), "a function that returns a set of arrays, outside FROM,")?;
        let mut exprs = vec![value];
        let order = rows.order.through(&mut exprs);
        let values = Rows { order, ..Rows::new(rows.plan.project(exprs), [("", ty.clone())]) };
        let (array, _) = self.array_of_rows(values)?;
        Ok((self.defer(Kind::SetFunction(TableFunctionKind::Unnest), vec![array])?, ty))
    }

    /// Puts `args` in place of the columns of `expr`, and of its deferred parts.
    fn substitute(&mut self, expr: &mut Expr, args: &[Expr]) -> Result<()> {
        if let Some(nth) = expr.as_column() {
            self.budget.charge_made(&args[nth])?;
            *expr = args[nth].clone();
        } else if let Some(part) = as_deferred(expr) {
            let Deferred { args: mut own, kind } = self.deferred[part].clone();
            own.iter_mut().try_for_each(|arg| self.substitute(arg, args))?;
            *expr = self.defer(kind, own)?;
        } else {
            expr.children_mut().try_for_each(|child| self.substitute(child, args))?;
        }
        Ok(())
    }

    /// The rows of an `item` of `FROM`, if its `node` calls a routine that returns a set.
    pub(super) fn routine_item(
        &mut self,
        node: &Node,
        item: &RangeFunction,
    ) -> Result<Option<Source>> {
        let NodeEnum::FuncCall(written) = ast::node(node)? else { return Ok(None) };
        let candidates = self.routines_called(written)?;
        if !candidates.iter().any(|routine| routine.returns_set) {
            return Ok(None);
        }
        let args = self.arguments(written)?;
        let call = self.choose_routine(&candidates, written, &args)?;
        let Some(call) = call.filter(|call| call.routine.returns_set) else { return Ok(None) };
        refuse(!item.coldeflist.is_empty(), "a column definition list for this function")?;
        for collation in self.collations.of_operands() {
            self.require_known_type(&collation, "computing with a value")?;
        }
        let (is_scalar, of_call) =
            (matches!(call.routine.returns, Returns::Value(_)), self.collations.of_call());
        let (Rows { mut plan, mut order, columns }, fixed_from) =
            self.once(|binder| binder.routine_rows(call))?;
        self.sharing.fix_from(fixed_from);

        let (name, alias) = (self.headings.of(node), item.alias.as_ref());
        let unnamed = alias.map_or(name, |alias| &alias.aliasname);
        let heading = |own: String| if own.is_empty() { unnamed.to_owned() } else { own };
        let collation = |it: &Output| if is_scalar { &of_call } else { &it.collation }.clone();
        let collations = Vec::from_iter(columns.iter().map(collation));
        let mut relation =
            Relation::new(name, columns.into_iter().map(|it| (heading(it.name), it.ty)))
                .collated(collations)
                .of_domains(std::iter::repeat(Some(Declared::Plain)));
        relation.scalar = is_scalar && !item.ordinality;
        if item.ordinality {
            let (name, column) = ("ordinality".to_owned(), plan.width());
            relation.fields.push(Field::new(name, Type::Int8, column));
            let numbering = Some(Numbering::RowNumber);
            plan = plan.top_k(Top { order: order.decisive(), numbering, ..Top::default() });
            order = Order::position(column);
        }
        Ok(Some(Source { plan, scope: Scope::of(relation.aliased(alias)?), order }))
    }

    /// The rows of a call whose arguments take nothing from the innermost scope.
    fn routine_rows(&mut self, call: Call<'a>) -> Result<Rows> {
        let (routine, level) = (call.routine, self.level());
        let (mut rows, mut args) =
            self.in_body(call, |binder, select, _| binder.body_rows(routine, select))?;
        args.iter().try_for_each(|arg| self.require_per_row(arg, "functions in FROM"))?;
        let tie = self.tie_to_outer_rows(&args);
        if self.budget.is_volatile(&rows.plan) && tie != Expr::TRUE {
            rows.plan = rows.plan.filter(level.value(args.len()));
            args.push(tie);
            self.volatile_calls += 1;
        }
        // What the body has not taken as a constant is computed once, as a row that it is joined to.
        if level.is_in_plan(&rows.plan) {
            let (mut stage, count) = (Stage::new(Plan::unit()), args.len());
            let args = self.realize_all(&mut stage, args)?;
            let spellings = self.spellings(routine.input_types().cloned().enumerate())?;
            let (given, own) = (stage.plan.project(args), count..count + rows.plan.width());
            rows.plan =
                self.lateral(JoinKind::Inner, level, given, rows.plan, &spellings)?.select(own);
        }
        Ok(rows)
    }

    /// All the rows of the body, with the columns that the caller knows the routine to return.
    pub(super) fn body_rows(&mut self, routine: &Routine, select: &SelectStmt) -> Result<Rows> {
        let (rows, declared) = (self.query(select)?, self.result_fields(routine)?);
        let mut values = rows.values();
        if let [record] = &values[..]
            && !matches!(routine.returns, Returns::Value(_))
            && let Some(fields) = super::record::fields(record)
        {
            values = fields.into_iter().map(|(_, value)| value).collect();
        }
        if values.len() != declared.len() {
            return Err(body::wrong_result("Final statement returns the wrong number of columns."));
        }
        let values = values.into_iter().zip(&declared);
        let values = values.map(|(value, field)| self.returned(value, &field.ty));
        let values = values.collect::<Result<Vec<_>>>()?;
        // A table may have gained or lost columns between the days when the caller and the body were written.
        let expected = self.innermost_call().expected.clone();
        let value = |wanted: &Field| match declared.iter().position(|it| it.column == wanted.column)
        {
            Some(nth) => values[nth].clone(),
            None => Expr::Fail(super::definition::lost_column(&routine.name, &wanted.name)),
        };
        let mut exprs = Vec::from_iter(expected.iter().map(value));
        let order = rows.order.through(&mut exprs);
        let tests = self.strictness(routine, |_| true);
        let mut plan = filter(
            rows.plan,
            tests.iter().map(|it| it.replace_columns(|nth| self.level().value(nth))),
        );
        if exprs != columns(0..plan.width()) {
            plan = plan.project(exprs);
        }
        let outputs = expected.iter().map(|field| (&*field.name, field.ty.clone()));
        let collations = expected.iter().map(|field| field.collation.clone());
        Ok(Rows { order, ..Rows::new(plan, outputs).collated(collations) })
    }

    /// What must hold of those arguments that `matter`, for the body of a strict routine to be run.
    fn strictness(&self, routine: &Routine, matter: impl Fn(usize) -> bool) -> Vec<Expr> {
        let args = self.innermost_call().constants.iter().enumerate();
        args.filter(|&(nth, _)| routine.is_strict && matter(nth))
            .map(|(nth, constant)| constant.clone().unwrap_or(Expr::Column(nth)))
            .filter(|arg| arg.as_literal().is_none_or(|value| value.is_null()))
            .map(|arg| !arg.is_null())
            .collect()
    }
}

/// The one expression that `select` lists, if it has no other clause.
fn only_expression(select: &SelectStmt) -> Option<&Node> {
    let [Node { node: Some(NodeEnum::ResTarget(target)) }] = &select.target_list[..] else {
        return None;
    };
    let node = target.val.as_deref()?;
    let last_step = match &node.node {
        Some(NodeEnum::ColumnRef(reference)) => reference.fields.last(),
        Some(NodeEnum::AIndirection(path)) => path.indirection.last(),
        _ => None,
    };
    let is_star = matches!(last_step, Some(Node { node: Some(NodeEnum::AStar(_)) }));
    let lists = [
        &select.from_clause,
        &select.group_clause,
        &select.distinct_clause,
        &select.sort_clause,
        &select.window_clause,
    ];
    let clauses =
        [&select.where_clause, &select.having_clause, &select.limit_count, &select.limit_offset];
    let is_bare = lists.iter().all(|it| it.is_empty()) && clauses.iter().all(|it| it.is_none());
    (is_bare && !is_star && select.with_clause.is_none()).then_some(node)
}

/// In PostgreSQL a volatile routine sees the rows that its statement has written so far. An inlined one cannot.
pub(super) fn check_volatile_reads(
    statement: &Statement,
    reads: &Relations,
    catalog: &Catalog,
) -> Result<()> {
    let table = match statement {
        _ if reads.is_empty() => return Ok(()),
        Statement::Chain { steps, .. } => {
            let mut written = steps.iter().filter_map(written_by);
            written.find(|&table| reads.names(ObjectId::Table(table)))
        }
        Statement::Insert(insert) if has_at_most_one_row(&insert.source, catalog) => None,
        other => written_by(other),
    };
    if table.is_some_and(|table| reads.names(ObjectId::Table(table))) {
        return Err(Error::unsupported(
            "a volatile function that reads a table which its statement writes",
        )
        .with_hint(
            "Declare it STABLE, if it need not see the rows that the statement has written.",
        ));
    }
    Ok(())
}

fn written_by(statement: &Statement) -> Option<TableId> {
    match statement {
        Statement::Insert(it) => Some(it.table),
        Statement::Update(it) => Some(it.table),
        Statement::Delete(it) => Some(it.table),
        _ => None,
    }
}
