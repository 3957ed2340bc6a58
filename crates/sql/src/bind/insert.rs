//! `INSERT`, which is bound to a plan of whole rows, defaults included.

use std::sync::Arc;

use pg_query::protobuf::{
    InsertStmt, MergeWhenClause, OnConflictAction, OnConflictClause, OverridingKind, SelectStmt,
};
use pg_query::{Node, NodeEnum};
use weir_expr::Expr;
use weir_plan::{
    Column, ConflictAction, Identity, Insert, OnConflict, Plan, Privilege, Returning, Table, Top,
};
use weir_types::{Error, Result, SqlState, Type};

use super::Binder;
use super::scope::{Field, Relation, Scope};
use super::update::{check_draws, read_draws_with};
use crate::algebra::{columns, extend};
use crate::ast::{bail, cast, refuse};
use crate::position;

/// The columns that an `INSERT` gives values for.
struct Destination<'a> {
    table: &'a Table,
    columns: Vec<usize>,
    /// Their list in the statement. Without one, it may give values for only the first few.
    listed: &'a [Node],
    overriding: OverridingKind,
}

impl Destination<'_> {
    /// Fails unless there are as many `values` as columns. `items` are their expressions.
    fn check_count(&self, values: usize, items: &[Node]) -> Result<()> {
        let (message, excess) = match self.listed.get(values) {
            _ if values > self.columns.len() => {
                ("INSERT has more expressions than target columns", items.get(self.columns.len()))
            }
            Some(column) => ("INSERT has more target columns than expressions", Some(column)),
            None => return Ok(()),
        };
        Err(position::mark(Error::new(SqlState::SYNTAX_ERROR, message), position::start(excess)))
    }

    /// Puts a value that the statement gave into `row`, as the column's identity allows.
    fn set(&self, row: &mut [Expr], column: usize, value: Expr) -> Result<()> {
        let Column { name, identity, generated, .. } = &self.table.columns[column];
        let refusal = || {
            let message = format!("cannot insert a non-DEFAULT value into column \"{name}\"");
            Error::new(SqlState::GENERATED_ALWAYS, message)
        };
        match (identity, self.overriding) {
            _ if generated.is_some() => {
                return Err(
                    refusal().with_detail(format!("Column \"{name}\" is a generated column."))
                );
            }
            (Some(_), OverridingKind::OverridingUserValue) => {}
            (Some(Identity::Always), OverridingKind::OverridingNotSet) => {
                return Err(refusal().with_hint("Use OVERRIDING SYSTEM VALUE to override."));
            }
            _ => row[column] = value,
        }
        Ok(())
    }
}

impl Binder<'_> {
    pub(super) fn insert(
        &mut self,
        insert: &InsertStmt,
        later_rows: &[Arc<str>],
    ) -> Result<Insert> {
        let table = self.target(insert.relation.as_ref(), Some(Privilege::Insert))?;
        let destination = self.destination(table, &insert.cols, insert.r#override())?;
        let mut source = match insert.select_stmt.as_deref() {
            None => {
                Plan::Constant { rows: vec![self.defaults(table)?], width: table.columns.len() }
            }
            Some(select) => match cast!(select, SelectStmt) {
                values if is_plain_values(values) => {
                    let rows = &values.values_lists;
                    match self.within(Scope::default(), |it| {
                        it.given_rows(&destination, rows, later_rows)
                    }) {
                        // PostgreSQL takes a single row for a select list.
                        Err(error)
                            if rows.len() == 1
                                && error.message
                                    == "set-returning functions are not allowed in VALUES" =>
                        {
                            self.selected_row(&destination, &cast!(rows[0], List).items)?
                        }
                        given => given?,
                    }
                }
                select => self.selected_rows(&destination, select)?,
            },
        };
        let alias = insert.relation.as_ref().and_then(|relation| relation.alias.as_ref());
        let scope = Scope::of(self.table_relation(table).aliased(alias)?);
        let on_conflict = insert.on_conflict_clause.as_deref();
        let on_conflict = on_conflict.map(|clause| {
            self.on_conflict(table, &scope, clause)
                .map_err(|error| self.mark(clause.location, error))
        });
        let on_conflict = on_conflict.transpose()?;
        // Applications tell by this whether an upsert has updated. It is zero if it has inserted.
        let (mut scope, width) = (scope, table.columns.len());
        scope.relations[0].system_fields.push(Field::new("xmax", Type::Int8, width));
        let mut returning =
            self.within(scope, |binder| binder.returning(&insert.returning_clause))?;
        let reads_xmax =
            returning.iter().flat_map(|it| &it.exprs).any(|it| it.columns().contains(&width));
        if !matches!(&source, Plan::Constant { rows, .. } if rows.len() == 1) {
            source = keep_draws_with_rows(source, on_conflict.as_ref(), returning.as_mut())?;
        }
        refuse(reads_xmax && source.width() > width, "xmax beside currval or lastval")?;
        Ok(Insert { table: table.id, source, on_conflict, returning })
    }

    fn destination<'t>(
        &self,
        table: &'t Table,
        list: &'t [Node],
        overriding: OverridingKind,
    ) -> Result<Destination<'t>> {
        let mut names = Vec::new();
        for column in list {
            let column = cast!(column, ResTarget);
            refuse(!column.indirection.is_empty(), "assigning to part of a column")?;
            self.column_of(table, &column.name)
                .map_err(|error| self.mark(column.location, error))?;
            names.push(column.name.as_str());
        }
        let repeated = || {
            (0..names.len())
                .find(|&at| names[..at].contains(&names[at]))
                .and_then(|at| list.get(at))
        };
        let columns =
            self.listed_columns(table, &names).map_err(|error| self.mark_at(repeated(), error))?;
        Ok(Destination { table, columns, listed: list, overriding })
    }

    /// The whole row that a clause of a `MERGE` inserts.
    pub(super) fn merged_row(
        &mut self,
        table: &Table,
        clause: &MergeWhenClause,
    ) -> Result<Vec<Expr>> {
        let destination = self.destination(table, &clause.target_list, clause.r#override())?;
        destination.check_count(clause.values.len(), &clause.values)?;
        self.given_row(&destination, &clause.values, clause.values.len())
    }

    fn given_row(
        &mut self,
        destination: &Destination,
        items: &[Node],
        length: usize,
    ) -> Result<Vec<Expr>> {
        let table = destination.table;
        if items.len() != length {
            return Err(self.mark_at(
                items.first(),
                Error::new(SqlState::SYNTAX_ERROR, "VALUES lists must all be the same length"),
            ));
        }
        // Defaults take memory that the length of the text does not account for.
        self.budget.charge((table.columns.len() - length) / 4)?;
        let mut row = self.defaults(table)?;
        for (item, &column) in items.iter().zip(&destination.columns) {
            if !is_default(item) {
                let value = self.expr(item)?;
                let value = self
                    .assign(value, &table.columns[column])
                    .map_err(|error| self.blame(item, error))?;
                destination.set(&mut row, column, value)?;
            }
        }
        Ok(row)
    }

    fn given_rows(
        &mut self,
        destination: &Destination,
        lists: &[Node],
        later: &[Arc<str>],
    ) -> Result<Plan> {
        let length = cast!(lists[0], List).items.len();
        destination.check_count(length, &cast!(lists[0], List).items)?;
        let rows =
            lists.iter().map(|list| self.given_row(destination, &cast!(list, List).items, length));
        let mut rows = rows.collect::<Result<Vec<_>>>()?;
        for batch in later {
            for list in &crate::parse::query(batch)?.values_lists {
                rows.push(self.given_row(destination, &cast!(list, List).items, length)?);
            }
        }
        let width = destination.table.columns.len();
        let is_sensitive = |row: &Vec<Expr>| {
            row.iter().any(Expr::reads_last_draw) || row.iter().filter(|e| e.draws()).count() > 1
        };
        if rows.len() > 1 && rows.iter().any(is_sensitive) {
            // Of several rows, PostgreSQL computes what is given as it is written, and then the other defaults.
            let given = &destination.columns[..length];
            let rest = (0..width).filter(|column| !given.contains(column));
            let columns = Vec::from_iter(given.iter().copied().chain(rest));
            let reordered = |row: &Vec<Expr>| columns.iter().map(|&c| row[c].clone()).collect();
            let plan = self.constant(rows.iter().map(reordered).collect(), width)?;
            let mut places = Vec::from_iter(0..width);
            places.sort_by_key(|&place| columns[place]);
            return self.optimize(plan.select(places));
        }
        match self.constant(rows, width)? {
            plan @ Plan::Constant { .. } => Ok(plan),
            plan => self.optimize(plan),
        }
    }

    fn selected_row(&mut self, destination: &Destination, items: &[Node]) -> Result<Plan> {
        let given = destination.columns.iter().zip(items).filter(|(_, item)| !is_default(item));
        let target = |item: &Node| {
            let target = pg_query::protobuf::ResTarget {
                val: Some(Box::new(item.clone())),
                ..Default::default()
            };
            Node { node: Some(NodeEnum::ResTarget(Box::new(target))) }
        };
        let (columns, target_list) = given.map(|(&column, item)| (column, target(item))).unzip();
        self.selected_rows(
            &Destination { columns, ..*destination },
            &SelectStmt {
                target_list,
                op: pg_query::protobuf::SetOperation::SetopNone.into(),
                ..Default::default()
            },
        )
    }

    fn selected_rows(&mut self, destination: &Destination, select: &SelectStmt) -> Result<Plan> {
        let rows = self.query(select)?;
        let length = rows.columns.len();
        destination.check_count(length, &select.target_list)?;
        let mut row = self.defaults(destination.table)?;
        for (at, (value, &column)) in
            rows.values().into_iter().zip(&destination.columns).enumerate()
        {
            let value = self
                .assign(value, &destination.table.columns[column])
                .map_err(|error| self.mark_at(select.target_list.get(at), error))?;
            destination.set(&mut row, column, value)?;
        }
        // The order shows in the values of a serial column, in `RETURNING`, and in which row conflicts.
        self.optimize(self.in_order(rows.plan, &rows.order)?.project(row))
    }

    fn on_conflict(
        &mut self,
        table: &Table,
        scope: &Scope,
        clause: &OnConflictClause,
    ) -> Result<OnConflict> {
        let place = clause.infer.as_ref().map_or(clause.location, |it| it.location);
        let arbiters = self
            .arbiters(table, clause.infer.as_deref())
            .map_err(|error| self.mark(place, error))?;
        if clause.infer.is_some() {
            let (table, needed) =
                (weir_plan::ObjectId::Table(table.id), weir_plan::Privilege::Select);
            self.viewpoint.needs.borrow_mut().add_privilege(table, needed);
        }
        if clause.action() == OnConflictAction::OnconflictNothing {
            return Ok(OnConflict { arbiters, action: ConflictAction::Nothing });
        }
        if clause.infer.is_none() {
            bail!(
                SYNTAX_ERROR,
                "ON CONFLICT DO UPDATE requires inference specification or constraint name"
            );
        }
        let excluded = Relation { name: "excluded".to_owned(), ..Relation::of_table(table) };
        let scope = scope.clone().merged(Scope::of(excluded).shifted(table.columns.len()))?;
        self.within(scope, |binder| {
            let mut row = binder.assignments(table, &clause.target_list)?;
            let filter = clause.where_clause.as_deref();
            let mut filter = filter.map(|node| binder.condition(node, "WHERE")).transpose()?;
            let mut known = Default::default();
            for expr in row.iter_mut().chain(&mut filter) {
                binder.require_per_row(expr, "ON CONFLICT")?;
                binder.compute_apart(expr, &mut known)?;
                refuse(binder.has(expr, |_| true), "a correlated subquery in ON CONFLICT")?;
            }
            Ok(OnConflict { arbiters, action: ConflictAction::Update { row, filter } })
        })
    }

    /// The numbers of the columns in a list, or of all if it is empty.
    pub(super) fn listed_columns(&self, table: &Table, names: &[&str]) -> Result<Vec<usize>> {
        if names.is_empty() {
            return Ok(table.visible_columns().map(|(column, _)| column).collect());
        }
        let mut columns = Vec::new();
        for name in names {
            let column = self.column_of(table, name)?;
            if columns.contains(&column) {
                bail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once");
            }
            columns.push(column);
        }
        Ok(columns)
    }

    pub(super) fn column_of(&self, table: &Table, name: &str) -> Result<usize> {
        let Some(column) = table.column_named(name) else {
            let table = &table.name;
            bail!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{table}\" does not exist");
        };
        Ok(column)
    }

    /// The row that `DEFAULT VALUES` would add.
    pub(super) fn defaults(&mut self, table: &Table) -> Result<Vec<Expr>> {
        table.columns.iter().map(|column| self.default_of(column)).collect()
    }
}

/// The `source` of an `INSERT` of several rows, with what `returning` reads of each one's draws. All rows are
/// computed before any conflict is settled, and all are written before any is returned.
fn keep_draws_with_rows(
    source: Plan,
    on_conflict: Option<&OnConflict>,
    returning: Option<&mut Returning>,
) -> Result<Plan> {
    let updating = match on_conflict.map(|clause| &clause.action) {
        Some(ConflictAction::Update { row, filter }) => Vec::from_iter(row.iter().chain(filter)),
        _ => Vec::new(),
    };
    let computed = Vec::from_iter(source.operators().flat_map(Plan::exprs));
    check_draws(computed.iter().copied(), updating.iter().copied())?;
    let Some(returning) = returning else { return Ok(source) };
    check_draws(updating, &returning.exprs)?;
    if !computed.into_iter().any(Expr::draws) {
        return Ok(source);
    }
    let width = source.width();
    let mut row = columns(0..width);
    read_draws_with(&mut row, returning)?;
    Ok(if row.len() == width { source } else { read_after_draws(source, row.split_off(width)) })
}

/// `plan` with more columns, which `reads` compute as soon as a row's draws have been made. A sort or a limit above those
/// would first take later rows.
fn read_after_draws(plan: Plan, reads: Vec<Expr>) -> Plan {
    match plan {
        // A projection that draws gathers its input, unless it also reads what was drawn.
        Plan::Project { input, exprs } if exprs.iter().any(Expr::draws) => {
            input.project([exprs, reads].concat())
        }
        Plan::Project { input, exprs } => {
            let added = columns(input.width()..input.width() + reads.len());
            read_after_draws(*input, reads).project([exprs, added].concat())
        }
        Plan::Filter { input, predicate } if !predicate.draws() => {
            read_after_draws(*input, reads).filter(predicate)
        }
        Plan::TopK { input, top }
            if top.numbering.is_none() && !is_sorted_by_draw(&input, &top) =>
        {
            read_after_draws(*input, reads).top_k(top)
        }
        plan => extend(plan, reads).0,
    }
}

/// Whether `top` sorts by a volatile value, so that in PostgreSQL too all rows are drawn for first.
fn is_sorted_by_draw(input: &Plan, top: &Top) -> bool {
    fn is_volatile(plan: &Plan, column: usize) -> bool {
        match plan {
            Plan::Project { input, exprs } => {
                exprs[column].is_volatile()
                    || exprs[column].as_column().is_some_and(|it| is_volatile(input, it))
            }
            Plan::Filter { input, .. } | Plan::TopK { input, .. } => {
                column < input.width() && is_volatile(input, column)
            }
            _ => false,
        }
    }
    top.order.iter().any(|key| is_volatile(input, key.column))
}

pub(super) fn is_default(node: &Node) -> bool {
    matches!(node.node, Some(NodeEnum::SetToDefault(_)))
}

/// Only a bare `VALUES` may say `DEFAULT`, and takes its types from the table.
fn is_plain_values(select: &SelectStmt) -> bool {
    !select.values_lists.is_empty()
        && select.sort_clause.is_empty()
        && select.limit_count.is_none()
        && select.limit_offset.is_none()
        && select.locking_clause.is_empty()
        && select.with_clause.is_none()
}
