//! `ALTER COLUMN ... TYPE`. Unless every stored value is the same in the new type, the table is rewritten.
//!
//! Operators and casts are chosen by type, so everything that computes with the column is typed
//! again: its default, checks, index predicates and views. If any of them cannot be, nothing changes.

use std::sync::Arc;

use pg_query::protobuf::{ColumnDef, TypeName};
use pg_query::{Node, NodeEnum};
use weir_expr::Expr;
use weir_plan::{
    Catalog, Column, Definition, Foreign, Index, Object, ObjectId, Partial, Plan, Sieve, Table,
    View,
};
use weir_types::{Error, IndexId, Result, SqlState, TableId, Type, Value, fuel};

use super::constraint::check_comparable;
use super::dependents::{names_column, views_on_column};
use super::editor::Editor;
use super::index::check_key_types;
use crate::ast::{self, refuse};
use crate::bind::{self, Text, computed};

/// A time has this many digits after the point, unless its column says fewer.
const MAX_TIME_DIGITS: u8 = 6;

impl Editor {
    /// Changes the type of a column. `USING` sees the table as its statement found it, which is `original`.
    pub(super) fn change_column_type(
        &mut self,
        (table, original): (&Table, &Table),
        number: usize,
        definition: &ColumnDef,
    ) -> Result<()> {
        let old = &table.columns[number];
        let name = definition.type_name.as_ref().ok_or_else(ast::malformed)?;
        let mut typed = self.typed_column(name, definition.coll_clause.as_deref())?;
        self.collate_by_default(table, &mut typed, definition.coll_clause.as_deref());
        let Column { ty, precision, is_ascii, domain, foreign, .. } = typed;
        let first = &original.columns[number];
        refuse(
            (&old.ty, old.precision, old.domain) != (&first.ty, first.precision, first.domain),
            "changing a column's type twice in one statement",
        )?;
        let mut using = definition.raw_default.as_deref();
        if using.is_some() && old.generated.is_some() {
            let message = "cannot specify USING when altering type of generated column";
            return Err(Error::new(SqlState::INVALID_COLUMN_DEFINITION, message));
        }
        if using.map_or(Ok(false), |it| self.is_plain_conversion(it, &old.name, name))?
            && widens(&old.ty, &ty)
        {
            using = None;
        }
        let digits = |precision: Option<u8>| precision.unwrap_or(MAX_TIME_DIGITS);
        // What was computed from the column, or checked, went by its old collation.
        let reads_it = |expr: &Expr| expr.columns().contains(&number);
        let is_recollated = is_ascii != old.is_ascii
            && (table.checks.iter().any(|check| reads_it(&check.expr))
                || table.generated_columns().any(|(_, value)| reads_it(value))
                || self
                    .catalog
                    .indexes_of(table.id)
                    .iter()
                    .any(|it| it.written_condition().is_some())
                || self.catalog.views().any(|view| view.uses.contains(&ObjectId::Table(table.id))));
        let is_as_exact = digits(old.precision) <= digits(precision) && !is_recollated;
        if using.is_none() && widens(&old.ty, &ty) && is_as_exact {
            if self.rewrite.is_some() {
                // Of two changes of a column, only the last one's `USING` counts.
                self.rewrite_column((table.id, number), Expr::Column(number));
            }
            self.widen((table, original), number, ty)?;
            self.edit_table(table.id, |table| {
                (table.columns[number].precision, table.columns[number].is_ascii) =
                    (precision, is_ascii);
            });
        } else {
            if ty.base() != old.ty.base() {
                self.write_out_casts((table, original), number)?;
            }
            self.convert(
                (original, number),
                Column { ty, precision, is_ascii, ..old.clone() },
                using,
            )?;
        }
        self.edit_table(table.id, |table| table.columns[number].domain = domain);
        self.mark_column(table.id, number, foreign)?;
        self.retype_default_and_checks(table.id, number)?;
        self.retype_generated(table.id, number)?;
        self.retype_predicates(table.id, number)?;
        self.remake_foreign_keys(table.id, number)?;
        self.retype_identity(table.id, number)
    }

    /// Gives a column the `mark` of its new type and collation, unless a subscription keeps its marks.
    fn mark_column(
        &mut self,
        id: TableId,
        number: usize,
        mark: Option<Arc<Foreign>>,
    ) -> Result<()> {
        let mut table = Table::clone(&self.table(id));
        if table.followed.is_some() || table.columns[number].foreign == mark {
            return Ok(());
        }
        table.columns[number].foreign = mark;
        // A rewrite binds the views again by itself.
        if self.rewrite.is_some() {
            self.put(table);
            return Ok(());
        }
        self.remark(table)
    }

    /// Replaces a column of `table` by `new`, whose values are computed. Views are typed again with the rewrite.
    fn convert(
        &mut self,
        (table, number): (&Table, usize),
        new: Column,
        using: Option<&Node>,
    ) -> Result<()> {
        let value = match using {
            Some(node) => computed::conversion(
                Text::New(node, &self.zone, &self.path),
                (table, &new),
                &self.catalog,
            ),
            None => {
                let old = (Expr::Column(number), table.columns[number].ty.clone());
                computed::assigned(old, &new, &self.zone, &self.catalog)
            }
        };
        let Column { name, ty, .. } = &new;
        let value = value.map_err(|error| match error.code {
            SqlState::DATATYPE_MISMATCH => Error::new(
                error.code,
                format!("column \"{name}\" cannot be cast automatically to type {ty}"),
            )
            .with_hint(format!("You might need to specify \"USING {name}::{ty}\".")),
            _ => error,
        })?;
        match using.map(|node| Text::New(node, &self.zone, &self.path)) {
            Some(text) => {
                self.check_interval_style(text, crate::bind::Defined::Value(table, &new))?
            }
            None => self.refuse_restyled(value.prints_interval())?,
        }
        let is_indexed = |it: &&Arc<Index>| !it.implicit && it.columns.contains(&number);
        check_key_types(self.catalog.indexes_of(table.id).iter().filter(is_indexed).map(|_| ty))?;
        self.keep_type_of_default(&self.table(table.id), number)?;
        self.edit_table(table.id, |table| {
            (table.columns[number].ty, table.columns[number].precision) = (new.ty, new.precision);
            table.columns[number].is_ascii = new.is_ascii;
        });
        self.rewrite_column((table.id, number), value);
        Ok(())
    }

    /// Gives a column a type in which every stored value is the same.
    fn widen(
        &mut self,
        (table, original): (&Table, &Table),
        number: usize,
        to: Type,
    ) -> Result<()> {
        let from = &table.columns[number].ty;
        let (mut wider, mut after) = (table.clone(), self.catalog.clone());
        wider.columns[number].ty = to.clone();
        after.apply(&[wider.into()]);
        let views = views_on_column(&self.catalog, &after, table.id, number)?;
        // `a = '0.1'` would be another comparison, and sums and casts to text would have other digits.
        let changes_answers = (from, &to) == (&Type::Float4, &Type::Float8);
        refuse(changes_answers && !views.is_empty(), "widening a real column that a view uses")?;
        let may_change_padding = from.is_string() && from.base() != to.base();
        if changes_answers || may_change_padding {
            self.check_conditions_keep_meaning(table, &after)?;
        }
        if changes_answers {
            self.write_out_casts((table, original), number)?;
            self.keep_type_of_default(table, number)?;
        }
        self.change_beneath(&views, true, |editor| {
            editor.edit_table(table.id, |table| table.columns[number].ty = to);
            Ok(())
        })?;
        if may_change_padding {
            views.iter().try_for_each(|old| self.check_view_keeps_meaning(old))?;
        }
        Ok(())
    }

    /// Whether `using` only spells out what happens without it, as Django and Knex do: it is `column`, perhaps cast `to` its new type.
    fn is_plain_conversion(&self, using: &Node, column: &str, to: &TypeName) -> Result<bool> {
        let meaning = |name| self.typed_column(name, None);
        let operand = match ast::node(using)? {
            NodeEnum::TypeCast(cast) => {
                let name = cast.type_name.as_ref().ok_or_else(ast::malformed)?;
                if meaning(name)? != meaning(to)? {
                    return Ok(false);
                }
                ast::node(ast::required(&cast.arg)?)?
            }
            other => other,
        };
        Ok(matches!(operand, NodeEnum::ColumnRef(it)
            if ast::names(&it.fields).is_ok_and(|names| names == [column])))
    }

    /// Has the checks and the indexes that read a column keep the conversions that its present type calls for.
    fn write_out_casts(
        &mut self,
        (table, original): (&Table, &Table),
        number: usize,
    ) -> Result<()> {
        let (catalog, mut new) = (self.catalog.clone(), table.clone());
        let is_retyped = |&column: &usize| {
            let (from, to) = (&original.columns[column].ty, &table.columns[column].ty);
            from.base() != to.base() && (!widens(from, to) || *from == Type::Float4)
        };
        let retyped =
            Vec::from_iter((0..original.columns.len().min(table.columns.len())).filter(is_retyped));
        let written =
            |kept: &Definition| bind::with_casts_written(kept, (table, number), &retyped, &catalog);
        let checks =
            new.checks.iter_mut().filter(|it| it.domain.is_none()).map(|it| &mut it.definition);
        let held = new.columns.iter_mut().filter(|it| it.hidden).flat_map(|it| &mut it.generated);
        for kept in checks.chain(held.map(|it| &mut it.definition)) {
            *kept = written(kept)?;
        }
        self.put(new);
        for index in catalog.indexes_of(table.id) {
            let Some(old) = index.written_condition() else { continue };
            let partial = Partial { definition: written(&old.definition)?, ..old.clone() };
            if partial != *old {
                self.put(Index { partial: Some(partial), ..Index::clone(index) });
            }
        }
        Ok(())
    }

    /// PostgreSQL keeps the conversions that a column's old type called for: of a constant beside it to `real`,
    /// or of itself to `character`. Here the text would be read again in the catalog `after` the change, without them.
    fn check_conditions_keep_meaning(&self, table: &Table, after: &Catalog) -> Result<()> {
        let wider = after.table(table.id).expect("the table is in the catalog");
        let checks = table.own_checks().map(|check| (&check.name, &check.expr, &check.definition));
        let predicates = self.catalog.indexes_of(table.id).iter().filter_map(|index| {
            index.written_condition().map(|it| (&index.name, &it.predicate, &it.definition))
        });
        for (name, old, definition) in checks.chain(predicates) {
            let (new, _) = bind::check(Text::Kept(definition), wider, after)?;
            if converted_operands(old) != converted_operands(&new) {
                return Err(Error::unsupported(
                    "this widening of a column that a constraint compares",
                )
                .with_detail(format!("The condition of {name} would change."))
                .with_hint("Drop that first, or write out its casts."));
            }
        }
        Ok(())
    }

    /// Fails if the view that has replaced `old` heeds trailing spaces where that did not, or the reverse.
    fn check_view_keeps_meaning(&self, old: &View) -> Result<()> {
        let Some(Object::View(new)) = self.catalog.object(ObjectId::View(old.id)) else {
            unreachable!("a view that is rebuilt keeps its id");
        };
        let conversions = |view: &View| -> usize {
            let exprs = view.query.plan.operators().flat_map(Plan::exprs);
            exprs.map(|expr| converted_operands(expr).1).sum()
        };
        if conversions(old) == conversions(new) {
            return Ok(());
        }
        Err(Error::unsupported("this widening of a column that a view compares")
            .with_detail(format!("The rows of {} would change.", old.name))
            .with_hint("Drop that first, or write out its casts."))
    }

    /// Of a default, only a bare string takes the column's type. As in PostgreSQL, it keeps the present one.
    fn keep_type_of_default(&mut self, table: &Table, number: usize) -> Result<()> {
        if let Some(default) = &table.columns[number].default_definition
            && bind::is_untyped(default)?
        {
            let sql = format!("{}::{}", default.sql, table.columns[number].ty.in_cast());
            self.edit_table(table.id, |table| {
                table.columns[number].default_definition =
                    Some(Definition { sql, ..default.clone() });
            });
        }
        Ok(())
    }

    /// PostgreSQL makes the foreign keys from and to the column anew, so from now on they act last.
    fn remake_foreign_keys(&mut self, id: TableId, number: usize) -> Result<()> {
        let catalog = self.catalog.clone();
        let has_column = |table, columns: &[usize]| table == id && columns.contains(&number);
        let mut keys = Vec::from_iter(catalog.foreign_keys().filter(|(child, key)| {
            has_column(child.id, &key.columns)
                || catalog.index(key.references).is_some_and(|to| has_column(to.table, &to.columns))
        }));
        keys.sort_by_key(|(_, key)| key.ordinal);
        for (ordinal, (child, key)) in (catalog.next_key_ordinal()..).zip(keys) {
            fuel::check_stop()?;
            let index = catalog.index(key.references).expect("a foreign key has a referent");
            for (&ours, &theirs) in key.columns.iter().zip(&index.columns) {
                check_comparable(
                    &key.name,
                    &child.columns[ours],
                    &self.table(index.table).columns[theirs],
                )?;
            }
            self.edit_table(child.id, |child| {
                let same = child.foreign_keys.iter_mut().filter(|it| it.name == key.name);
                same.for_each(|key| key.ordinal = ordinal);
            });
        }
        Ok(())
    }

    /// A check that comes out differently is a new one to the migration, which tests the old rows.
    fn retype_default_and_checks(&mut self, id: TableId, number: usize) -> Result<()> {
        let old = self.table(id);
        let (mut new, column) = (Table::clone(&old), &old.columns[number]);
        if let Some(definition) = &column.default_definition {
            let default = bind::default(Text::Kept(definition), column, &self.catalog)?;
            new.columns[number].set_default(Some(default));
        }
        for check in new.checks.iter_mut().filter(|check| {
            check.domain.is_none()
                && names_column((&check.expr, &check.definition), (&old, number), &self.catalog)
        }) {
            let (expr, definition) =
                bind::check(Text::Kept(&check.definition), &old, &self.catalog)?;
            (check.expr, check.definition) = (expr.with_math_of(&check.expr), definition);
        }
        self.put(new);
        Ok(())
    }

    fn retype_predicates(&mut self, id: TableId, number: usize) -> Result<()> {
        let table = self.table(id);
        for index in self.catalog.indexes_of(id).to_vec() {
            let is_affected = |it: &&Partial| {
                index.reads(number)
                    || names_column(
                        (&it.predicate, &it.definition),
                        (&table, number),
                        &self.catalog,
                    )
            };
            let Some(old) = index.written_condition().filter(is_affected) else {
                continue;
            };
            let text = Text::Kept(&old.definition);
            let (predicate, definition) = bind::predicate(text, &table, &self.catalog)?;
            // Another predicate may cover other rows, and only a new index is tested for duplicates.
            let sieve = if old.sieve.is_open() { Sieve::default() } else { Sieve::of(&predicate) };
            let base = if old.unique && predicate != old.predicate || sieve != old.sieve {
                self.disown(&index);
                Index::new(IndexId(self.fresh_id()), id, index.columns.clone())
            } else {
                Index::clone(&index)
            };
            let partial = Some(Partial { predicate, definition, unique: old.unique, sieve });
            self.put(Index {
                name: index.name.clone(),
                partial,
                clauses: index.with_id(base.id).clauses,
                ..base
            });
        }
        Ok(())
    }
}

/// The constants of `expr`, and how many other values it rounds to `real` or strips of their padding.
fn converted_operands(expr: &Expr) -> (Vec<&Value>, usize) {
    let (mut constants, mut casts) = (Vec::new(), 0);
    expr.visit(&mut |node| match node {
        Expr::Literal(value) => constants.push(value),
        Expr::Cast(cast, _) if cast.to == Type::Float4 && cast.from != Type::Float8 => casts += 1,
        Expr::Cast(cast, _) if matches!(cast.from, Type::Bpchar(None)) => casts += 1,
        _ => {}
    });
    (constants, casts)
}

/// Whether every value of `from` is, as it is stored, the same value of `to`.
pub fn widens(from: &Type, to: &Type) -> bool {
    match (from, to) {
        (Type::Int2, Type::Int4 | Type::Int8)
        | (Type::Int4, Type::Int8)
        | (Type::Float4, Type::Float8)
        | (Type::Numeric(_), Type::Numeric(None))
        | (Type::Text | Type::Varchar(_), Type::Text | Type::Varchar(None)) => true,
        (Type::Varchar(Some(from)), Type::Varchar(Some(to))) => from <= to,
        (Type::Numeric(Some(from)), Type::Numeric(Some(to))) => {
            from.scale == to.scale && from.precision <= to.precision
        }
        _ => from == to,
    }
}
