//! `UPDATE`, `DELETE` and `TRUNCATE`, and the `RETURNING` of all writes.

use std::collections::BTreeSet;

use pg_query::protobuf::{DeleteStmt, RangeVar, ReturningClause, TruncateStmt, UpdateStmt};
use pg_query::{Node, NodeEnum};
use weir_expr::{Context, Expr, Typed};
use weir_plan::{
    Catalog, Column, Delete, Identity, ObjectId, Plan, Privilege, Returning, Table, Update,
};
use weir_types::{Result, TableId, Type};

use super::Binder;
use super::deferred::Stage;
use super::expr::MAX_SUBSCRIPTS;
use super::from::Source;
use super::insert::is_default;
use crate::algebra::columns;
use crate::ast::{self, bail, cast, refuse};
use crate::ddl::with_referrers;

/// How deep the expression may grow that sets several parts of one column.
const MAX_PARTS: usize = 128;

impl Binder<'_> {
    pub(super) fn update(&mut self, update: &UpdateStmt) -> Result<Update> {
        let table = self.target(update.relation.as_ref(), Some(Privilege::Update))?;
        let source = self.written_rows(table, update.relation.as_ref(), &update.from_clause)?;
        self.within(source.scope, |binder| {
            let mut stage = Stage::ordered(source.plan, source.order);
            binder.where_clause(&mut stage, update.where_clause.as_deref())?;
            let choice = Choice::of(&stage.plan);
            let mut returning = binder.returning(&update.returning_clause)?;
            let new = binder.assignments(table, &update.target_list)?;
            new.iter().try_for_each(|expr| binder.require_per_row(expr, "UPDATE"))?;
            let new = binder.realize_all(&mut stage, new)?;
            let filled = choice.filled_column(&new, table, binder.catalog);
            let copied = if choice.is_lookup { Vec::new() } else { copied_columns(&new) };
            let row = [columns(0..new.len()), new].concat();
            let source =
                binder.optimize(source_plan(stage.plan, row, table, returning.as_mut())?)?;
            Ok(Update { table: table.id, source, returning, filled, copied })
        })
    }

    pub(super) fn delete(&mut self, delete: &DeleteStmt) -> Result<Delete> {
        let table = self.target(delete.relation.as_ref(), Some(Privilege::Delete))?;
        let source = self.written_rows(table, delete.relation.as_ref(), &delete.using_clause)?;
        self.within(source.scope, |binder| {
            let mut stage = Stage::ordered(source.plan, source.order);
            binder.where_clause(&mut stage, delete.where_clause.as_deref())?;
            let mut returning = binder.returning(&delete.returning_clause)?;
            let row = columns(0..table.columns.len());
            let source =
                binder.optimize(source_plan(stage.plan, row, table, returning.as_mut())?)?;
            Ok(Delete { table: table.id, source, returning })
        })
    }

    fn written_rows(
        &mut self,
        table: &Table,
        relation: Option<&RangeVar>,
        others: &[Node],
    ) -> Result<Source> {
        let target = self.table_item(table, relation.ok_or_else(ast::malformed)?)?;
        self.product_of(Some(target), others)
    }

    /// `whole`, with `value` where the `subscripts` lead.
    fn assign_part(
        &mut self,
        (whole, column): (Expr, &Column),
        subscripts: &[Node],
        value: Typed,
    ) -> Result<Expr> {
        let earlier = std::iter::successors(Some(&whole), |it| it.children().next());
        if subscripts.len() > MAX_SUBSCRIPTS || earlier.count() > MAX_PARTS {
            return Err(crate::limits::too_complex());
        }
        let mut indexes = Vec::new();
        for subscript in subscripts {
            match ast::node(subscript)? {
                NodeEnum::AIndices(it) if !it.is_slice => {
                    indexes.push(self.expr(ast::required(&it.uidx)?)?)
                }
                _ => refuse(true, "assigning to a slice or a field")?,
            }
        }
        let (_, ty) = self
            .resolver
            .subscript((Expr::Column(0), column.ty.clone()), (Expr::literal(1), Type::Int4))?;
        let part = Column { ty: column.ty.element().cloned().unwrap_or(ty), ..column.clone() };
        let value = self.assign(value, &part)?;
        Ok(self.resolver.with_element((whole, column.ty.clone()), indexes, value)?.0)
    }

    /// The whole row that a `SET` list makes. The scope's first columns are the old row.
    pub(super) fn assignments(&mut self, table: &Table, list: &[Node]) -> Result<Vec<Expr>> {
        let mut row: Vec<Option<Expr>> = vec![None; table.columns.len()];
        let (mut several, mut in_parts) = (Vec::new(), BTreeSet::new());
        for assignment in list {
            let assignment = cast!(assignment, ResTarget);

            let (name, node) = (&assignment.name, ast::required(&assignment.val)?);
            let number = self
                .column_of(table, name)
                .map_err(|error| self.mark(assignment.location, error))?;
            let column = &table.columns[number];
            let value = match ast::node(node)? {
                NodeEnum::MultiAssignRef(part) => {
                    if part.colno == 1 {
                        several = self.assigned_row(ast::required(&part.source)?)?;
                    }
                    if several.len() != part.ncolumns as usize {
                        bail!(SYNTAX_ERROR, "number of columns does not match number of values");
                    }
                    several[part.colno as usize - 1].take()
                }
                _ => self.unless_default(node)?,
            };
            let is_part = !assignment.indirection.is_empty();
            let value = match value {
                None if is_part => {
                    bail!(FEATURE_NOT_SUPPORTED, "cannot set an array element to DEFAULT")
                }
                None => self.default_of(column)?,
                Some(_)
                    if column.identity == Some(Identity::Always) || column.generated.is_some() =>
                {
                    bail!(GENERATED_ALWAYS, "column \"{name}\" can only be updated to DEFAULT")
                }
                Some(value) if is_part => {
                    // Several parts of one column are set in turn.
                    let earlier = row[number].take_if(|_| in_parts.contains(&number));
                    in_parts.insert(number);
                    let whole = earlier.unwrap_or(Expr::Column(number));
                    self.assign_part((whole, column), &assignment.indirection, value)?
                }
                Some(value) => {
                    self.assign(value, column).map_err(|error| self.mark_at(Some(node), error))?
                }
            };
            // PostgreSQL converts a constant when it plans, and so fails even if no row is updated.
            if let Expr::Cast(_, operand) = &value
                && operand.as_literal().is_some()
            {
                value.eval(&[], &Context::default())?;
            }
            if row[number].replace(value).is_some() {
                bail!(SYNTAX_ERROR, "multiple assignments to same column \"{name}\"");
            }
        }
        let kept = |column: usize| match table.columns[column].is_vacant() {
            true => Expr::NULL,
            false => Expr::Column(column),
        };
        Ok(row.into_iter().enumerate().map(|(c, set)| set.unwrap_or_else(|| kept(c))).collect())
    }

    /// The right side of `SET (a, b) = ...`.
    fn assigned_row(&mut self, node: &Node) -> Result<Vec<Option<Typed>>> {
        match ast::node(node)? {
            NodeEnum::RowExpr(row) => row.args.iter().map(|arg| self.unless_default(arg)).collect(),
            _ => Ok(self.row_beside_row(node)?.into_iter().map(Some).collect()),
        }
    }

    fn unless_default(&mut self, node: &Node) -> Result<Option<Typed>> {
        (!is_default(node)).then(|| self.expr(node)).transpose()
    }

    pub(super) fn returning(
        &mut self,
        clause: &Option<ReturningClause>,
    ) -> Result<Option<Returning>> {
        let Some(clause) = clause else { return Ok(None) };
        refuse(!clause.options.is_empty(), "RETURNING WITH")?;
        let mut returning = Returning { exprs: Vec::new(), columns: Vec::new() };
        for super::select::Target { name, value, collation, .. } in
            self.target_list(&clause.exprs)?
        {
            let (expr, ty) = self.resolver.settle(value)?;
            self.require_simple(&expr, "RETURNING")?;
            returning.exprs.push(expr);
            returning.columns.push(self.collations.output(name, ty, &collation));
        }
        if returning.columns.is_empty() {
            bail!(SYNTAX_ERROR, "RETURNING must have at least one column");
        }
        Ok(Some(returning))
    }

    pub(super) fn truncate(&self, truncate: &TruncateStmt) -> Result<Vec<TableId>> {
        let mut tables = Vec::new();
        for relation in &truncate.relations {
            let table = self.target(Some(cast!(relation, RangeVar)), None)?.id;
            self.need_first(ObjectId::Table(table), Privilege::Truncate);
            if !tables.contains(&table) {
                tables.push(table);
            }
        }
        with_referrers(tables, truncate.behavior(), self.catalog)
    }
}

/// `row` for each row of `plan`, followed by what `returning` reads of other tables. `returning` is
/// rewritten to be over that, where the table's own columns are the last copy of them in `row`.
fn source_plan(
    plan: Plan,
    mut row: Vec<Expr>,
    table: &Table,
    mut returning: Option<&mut Returning>,
) -> Result<Plan> {
    let width = table.columns.len();
    let latest = row.len() - width;
    for expr in returning.iter_mut().flat_map(|returning| &mut returning.exprs) {
        *expr = expr.map_columns(|column| {
            if column < width {
                return latest + column;
            }
            row.push(Expr::Column(column));
            row.len() - 1
        });
    }
    if let Some(returning) = returning.filter(|_| row.iter().any(Expr::draws)) {
        read_draws_with(&mut row, returning)?;
    }
    Ok(plan.project(row))
}

/// Moves each `currval` and `lastval` of `returning` to the end of `row`. `RETURNING` is computed once all rows
/// have been written, and would see only the last one's draws.
pub(super) fn read_draws_with(row: &mut Vec<Expr>, returning: &mut Returning) -> Result<()> {
    check_draws(&returning.exprs, &returning.exprs)?;
    for expr in &mut returning.exprs {
        expr.visit_mut(&mut |node| {
            if node.reads_last_draw() && node.children().all(Expr::is_constant) {
                row.push(std::mem::replace(node, Expr::Column(row.len())));
            }
        });
    }
    Ok(())
}

/// Refuses a `currval` or a `lastval` among `later` that would see what `earlier` drew for another row.
pub(super) fn check_draws<'a>(
    earlier: impl IntoIterator<Item = &'a Expr>,
    later: impl IntoIterator<Item = &'a Expr>,
) -> Result<()> {
    let is_mixed =
        earlier.into_iter().any(Expr::draws) && later.into_iter().any(Expr::reads_last_draw);
    refuse(is_mixed, "currval or lastval in this part of a write that calls nextval")
}

/// How an `UPDATE` chooses its rows.
struct Choice {
    /// The table's columns that it tests, unless it joins the table with other rows.
    tested: Option<BTreeSet<usize>>,
    /// Whether it looks for a given value of a column.
    is_lookup: bool,
}

impl Choice {
    /// That of `plan`, which has had its `WHERE` and has not been optimized.
    fn of(plan: &Plan) -> Choice {
        let tests = || {
            plan.operators().flat_map(|operator| match operator {
                Plan::Filter { predicate, .. } => predicate.conjuncts(),
                _ => Vec::new(),
            })
        };
        let is_plain = |it: &Plan| matches!(it, Plan::Filter { .. } | Plan::Table { .. });
        let is_lookup = |test: &Expr| {
            test.as_equality().is_some_and(|(a, b)| a.is_constant() != b.is_constant())
        };
        let tested = || tests().flat_map(Expr::columns).collect();
        Choice {
            tested: plan.operators().all(is_plain).then(tested),
            is_lookup: tests().any(is_lookup),
        }
    }

    /// [`Update::filled`], if the `new` row of `table` is computed from columns of which the old row's come first.
    fn filled_column(&self, new: &[Expr], table: &Table, catalog: &Catalog) -> Option<usize> {
        // The primary key only names a row.
        let key = &catalog.primary_key(table).columns;
        let is_filled = |&number: &usize| {
            let is_chosen = self.tested.as_ref().is_none_or(|tested| {
                tested.iter().any(|other| *other != number && !key.contains(other))
            });
            !table.columns[number].dropped
                && new[number].as_column() != Some(number)
                && (is_chosen || new[number].columns().iter().any(|&other| other != number))
        };
        (0..new.len()).rfind(is_filled)
    }
}

/// [`Update::copied`], if the `new` row is computed from columns of which the old row's come first.
fn copied_columns(new: &[Expr]) -> Vec<usize> {
    let mut copied = BTreeSet::new();
    for (number, value) in new.iter().enumerate() {
        let sources = value.columns();
        if sources.iter().any(|&source| source != number) {
            copied.extend(sources.range(..new.len()).chain([&number]));
        }
    }
    Vec::from_iter(copied)
}
