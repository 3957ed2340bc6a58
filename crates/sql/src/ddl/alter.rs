//! `ALTER TABLE` and renaming.

use std::sync::Arc;

use pg_query::protobuf::{
    AlterTableCmd, AlterTableStmt, AlterTableType, ColumnDef, DropBehavior, ObjectType, RenameStmt,
};
use weir_expr::{Context, Expr};
use weir_plan::{Catalog, Column, Edit, Object, ObjectId, Table, View};
use weir_types::{Error, HashSet, MAX_MISSING_BYTES, Result, SqlState, TableId, Value, fuel};

use super::constraint::Declared;
use super::dependents::{index_names, names_column, views_above, views_on_column};
use super::drop::{Dependent, kind_named};
use super::editor::{Editor, column_of, kind_of, wrong_kind};
use super::table::check_width;
use crate::ast::{self, cast, refuse};
use crate::bind::{self, Text};

/// What arrays and documents may add to a table's older rows in memory: about 43,000 elements.
const MAX_DECODED_MISSING_BYTES: usize = 1 << 20;

/// As in PostgreSQL, the parts of one statement run in this order, and as written only within a pass.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    Drop,
    ChangeType,
    AddColumn,
    SetNotNull,
    Rest,
    Validate,
}

impl Pass {
    fn of(command: &AlterTableCmd) -> Pass {
        use AlterTableType::*;
        match command.subtype() {
            AtDropColumn | AtDropNotNull | AtDropConstraint | AtDropIdentity | AtDropExpression => {
                Pass::Drop
            }
            AtColumnDefault if command.def.is_none() => Pass::Drop,
            AtAlterColumnType => Pass::ChangeType,
            AtAddColumn => Pass::AddColumn,
            AtSetNotNull => Pass::SetNotNull,
            AtValidateConstraint | AtAlterConstraint | AtClusterOn | AtReplicaIdentity => {
                Pass::Validate
            }
            _ => Pass::Rest,
        }
    }
}

impl Editor {
    pub(super) fn alter_table(&mut self, alter: &AlterTableStmt) -> Result<()> {
        let kind = kind_named(alter.objtype())?;
        refuse(
            !matches!(kind, "table" | "index" | "materialized view"),
            &format!("this form of ALTER {}", kind.to_uppercase()),
        )?;
        if let Some((view, nth)) = self.subject_reader(alter.relation.as_ref(), kind)? {
            return self.alter_reader(view, nth, &alter.cmds);
        }
        let id = match self.subject(alter.relation.as_ref()) {
            Ok(Object::View(view)) if view.materialized && kind != "index" => {
                return self.alter_reader(View::clone(&view), 0, &alter.cmds);
            }
            Ok(Object::Table(table)) if kind == "table" => table.id,
            Ok(Object::Index(index)) if kind != "materialized view" => {
                return self.alter_index(&index, &alter.cmds);
            }
            Ok(other) => return Err(wrong_kind(other.name(), kind)),
            Err(missing) => return self.skip(alter.missing_ok, missing),
        };
        let mut commands = Vec::new();
        for command in &alter.cmds {
            commands.push(&**cast!(command, AlterTableCmd));
        }
        commands.sort_by_key(|command| Pass::of(command));
        // A constraint may name any of the new columns, and a foreign key any of the new keys.
        let (mut constraints, original) = (Vec::new(), self.table(id));
        for command in commands {
            fuel::check_stop()?;
            if Pass::of(command) == Pass::Validate {
                self.add_constraints(id, std::mem::take(&mut constraints))?;
            }
            self.alter((&self.table(id), &original), command, &mut constraints)?;
        }
        self.add_constraints(id, constraints)
    }

    /// Runs `command`, but for the `constraints` that it asks for. The statement found the table as `original`.
    fn alter<'a>(
        &mut self,
        (table, original): (&Table, &Table),
        command: &'a AlterTableCmd,
        constraints: &mut Vec<Declared<'a>>,
    ) -> Result<()> {
        use AlterTableType::*;
        let column = || column_of(table, &command.name);
        let definition = || ast::required(&command.def);
        match command.subtype() {
            AtAddColumn => {
                let column = cast!(definition()?, ColumnDef);
                constraints.extend(self.append(table, column, command.missing_ok)?);
            }
            AtDropColumn => match column() {
                Ok(column) => self.drop_column(table.id, column, command.behavior())?,
                Err(missing) => self.skip(command.missing_ok, missing)?,
            },
            AtColumnDefault => {
                let number = column()?;
                let column = &table.columns[number];
                check_not_identity(table, column)?;
                if column.generated.is_some() {
                    return Err(column_error(
                        SqlState::SYNTAX_ERROR,
                        (table, column),
                        "is a generated column",
                    ));
                }
                let bind = |node| {
                    bind::default(Text::New(node, &self.zone, &self.path), column, &self.catalog)
                };
                let default = command.def.as_deref().map(bind).transpose()?;
                self.edit_table(table.id, |table| table.columns[number].set_default(default));
            }
            AtSetNotNull => self.forbid_nulls(table.id, &[column()?]),
            AtDropNotNull => {
                let number = column()?;
                check_not_identity(table, &table.columns[number])?;
                if self.catalog.primary_key(table).columns.contains(&number) {
                    let message = format!("column \"{}\" is in a primary key", command.name);
                    return Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message));
                }
                self.edit_table(table.id, |table| table.columns[number].not_null = false);
            }
            AtAlterColumnType => self.change_column_type(
                (table, original),
                column()?,
                cast!(definition()?, ColumnDef),
            )?,
            AtAddConstraint => {
                constraints.push(Declared::on_table(cast!(definition()?, Constraint)));
            }
            AtChangeOwner => {
                self.give(Object::Table(self.table(table.id)), command.newowner.as_ref())?
            }
            AtDropConstraint => self.drop_constraint(table, command)?,
            AtValidateConstraint => self.validate_constraint(table, &command.name)?,
            AtAlterConstraint => {
                self.alter_constraint(table, cast!(definition()?, AtalterConstraint))?
            }
            AtAddIdentity => {
                self.add_identity(table, column()?, cast!(definition()?, Constraint))?
            }
            AtSetIdentity => {
                self.set_identity(table, column()?, &cast!(definition()?, List).items)?
            }
            AtDropIdentity => self.drop_identity(table, column()?, command.missing_ok)?,
            AtDropExpression => self.drop_expression(table, column()?, command.missing_ok)?,
            _ => self.alter_properties(table, command)?,
        }
        Ok(())
    }

    /// Adds a column to a table that may have rows. They read it as its default's present value, unless
    /// that differs for each and they must be rewritten. Gives the column's constraints, which are yet to be added.
    fn append<'a>(
        &mut self,
        table: &Table,
        column: &'a ColumnDef,
        if_not_exists: bool,
    ) -> Result<Vec<Declared<'a>>> {
        if let Err(taken) = check_free(table, &column.colname) {
            return self.skip(if_not_exists, taken).map(|()| Vec::new());
        }
        // A failed migration leaves its places behind. Were they not used again, retries would use up all.
        let number = table.published_width();
        let constraints = self.add_column((table.id, number), column)?;
        let wider = self.table(table.id);
        let source = self.catalog.default_source(&wider.columns[number]);
        if let Some(definition) = &source.default_definition {
            self.check_interval_style(Text::Kept(definition), bind::Defined::Value(table, source))?;
        }
        let default = source.default.clone();
        if let Some(default) = default.clone().filter(Expr::is_volatile) {
            self.rewrite_column((table.id, number), default);
        } else if let Some(default) = default {
            let missing = default.eval(&[], &Context { now: self.now, ..Context::default() })?;
            self.edit_table(table.id, |table| table.columns[number].missing = missing);
            check_missing_values(&self.table(table.id))?;
        }
        check_width(&self.table(table.id))?;
        if table.followed.is_some() {
            self.widen_whole_rows(&self.table(table.id), number)?;
        }
        self.check_whole_rows(table)?;
        Ok(constraints)
    }

    /// Gives the new column `number` to the views that take whole rows of `table`. Nobody can replace those along with the
    /// migration of an upstream.
    fn widen_whole_rows(&mut self, table: &Table, number: usize) -> Result<()> {
        let (mut stale, mut ids) = (Vec::new(), HashSet::default());
        for view in views_above(&self.catalog, ObjectId::Table(table.id))? {
            let is_outdated = view.definition.may_take_whole_rows()
                && bind::view(Text::Kept(&view.definition), view.materialized, &self.catalog)
                    .is_err();
            let widened = is_outdated
                .then(|| bind::following_new_column(&view, (table, number), &self.catalog));
            let view = match widened.flatten() {
                Some(definition) => Arc::new(View { definition, ..View::clone(&view) }),
                None if view.uses.iter().any(|it| ids.contains(it)) => view,
                None => continue,
            };
            // Those above may bind its text.
            self.put(View::clone(&view));
            ids.insert(ObjectId::View(view.id));
            stale.push(view);
        }
        self.change_beneath(&stale, true, |_| Ok(()))
    }

    /// Fails if a view or a constraint makes documents of whole rows of `table`, whose columns have just changed.
    fn check_whole_rows(&mut self, table: &Table) -> Result<()> {
        check_row_conditions(table.id, &self.catalog)?;
        // Binding is costly.
        let may_take_rows = |view: &&Arc<View>| {
            view.uses.contains(&ObjectId::Table(table.id)) && view.definition.may_take_whole_rows()
        };
        for view in Vec::from_iter(self.catalog.views().filter(may_take_rows).cloned()) {
            if let Err(error) =
                bind::view(Text::Kept(&view.definition), view.materialized, &self.catalog)
            {
                self.fail_or_invalidate(
                    &view,
                    error.with_detail(format!("View {} does.", view.name)),
                )?;
            }
        }
        Ok(())
    }

    pub(super) fn drop_column(
        &mut self,
        id: TableId,
        number: usize,
        mut behavior: DropBehavior,
    ) -> Result<()> {
        if self.is_subscriptions && behavior == DropBehavior::DropCascade {
            self.disable_views_on(id, number)?;
            behavior = DropBehavior::DropRestrict;
        }
        self.drop_generated_from(&self.table(id), number, behavior)?;
        if self.catalog.primary_key(&self.table(id)).names(number) {
            self.unset_primary_key(id)?;
        }
        let table = &self.table(id);
        let mut without = Table::clone(table);
        without.columns[number] = table.columns[number].placeholder();
        let mut after = self.catalog.clone();
        after.apply(&[without.into()]);
        check_row_conditions(table.id, &after)?;
        let views = views_on_column(&self.catalog, &after, table.id, number)?;
        let mut dependents = self.dependents_of_parts(table.id, Some(number))?;
        // The column's own default and foreign keys go with it anyway, even if they refer to it too.
        let own_keys = table.foreign_keys.iter().filter(|key| key.columns.contains(&number));
        let mut own = HashSet::from_iter(
            own_keys.map(|key| Dependent::ForeignKey(table.id, key.name.clone())),
        );
        own.insert(Dependent::Default(table.id, number));
        dependents.retain(|dependent| !own.contains(dependent));
        dependents.extend(views.iter().map(|view| Dependent::View(view.id)));
        let what = format!("column {} of table {}", table.columns[number].name, table.name);
        self.cascade(&what, dependents, behavior)?;
        let mut checks = table.checks.clone();
        checks
            .retain(|it| !names_column((&it.expr, &it.definition), (table, number), &self.catalog));
        self.edit_table(table.id, |table| {
            table.checks = checks;
            table.foreign_keys.retain(|key| !key.columns.contains(&number));
            table.columns[number] = table.columns[number].placeholder();
        });
        // An index that merely ends with the column may be all that a view or a foreign key has.
        let stored = self.stored_above(table.id, Some(number));
        let lost = |&index: &weir_types::IndexId| {
            let is_lost = |i: &Arc<weir_plan::Index>| {
                i.table == table.id && index_names(i, number, &self.catalog)
                    || stored.contains(&i.table)
            };
            let mut wider =
                self.catalog.indexes_of(table.id).iter().filter(|it| it.replaces.contains(&index));
            self.catalog.index(index).is_some_and(is_lost) || wider.any(is_lost)
        };
        let stranded = self
            .catalog
            .views()
            .filter(|view| view.readers.iter().any(|reader| reader.indexes.iter().any(lost)));
        let stranded: Vec<Arc<View>> = stranded.cloned().collect();
        self.change_beneath(&stranded, false, |editor| {
            editor.remove_parts(table.id, Some(number))
        })?;
        for key in &self.table(table.id).foreign_keys {
            self.index_references(table.id, &key.columns)?;
        }
        Ok(())
    }

    fn drop_constraint(&mut self, table: &Table, command: &AlterTableCmd) -> Result<()> {
        let name = &command.name;
        if let Some(index) = self.key_constraint(table, name) {
            let what = format!("constraint {name} on table {}", table.name);
            self.cascade(&what, self.foreign_keys_to(&index), command.behavior())?;
            if index.id == table.primary {
                self.unset_primary_key(table.id)?;
            }
            self.disown(&index);
            return Ok(());
        }
        if let Err(missing) = self.check_has_constraint(table, name) {
            return self.skip(command.missing_ok, missing);
        }
        self.edit_table(table.id, |table| {
            table.checks.retain(|check| check.name != *name);
            table.foreign_keys.retain(|key| key.name != *name);
        });
        Ok(())
    }

    pub(super) fn check_has_constraint(&self, table: &Table, name: &str) -> Result<()> {
        if self.has_constraint(table, name) {
            return Ok(());
        }
        let message =
            format!("constraint \"{name}\" of relation \"{}\" does not exist", table.name);
        Err(Error::new(SqlState::UNDEFINED_OBJECT, message))
    }

    pub(super) fn rename(&mut self, rename: &RenameStmt) -> Result<()> {
        refuse(rename.relation.is_none(), "renaming anything but a relation or a part of one")?;
        if let Ok(kind) = kind_named(rename.rename_type())
            && let Some((view, nth)) = self.subject_reader(rename.relation.as_ref(), kind)?
        {
            return self.rename_reader(view, nth, &rename.newname);
        }
        let object = match self.subject(rename.relation.as_ref()) {
            Ok(object) => object,
            Err(missing) => return self.skip(rename.missing_ok, missing),
        };
        let (old, new) = (&rename.subname, rename.newname.clone());
        match (rename.rename_type(), &object) {
            (ObjectType::ObjectColumn, Object::Table(table)) => {
                let number = column_of(table, old)?;
                check_free(table, &new)?;
                self.edit_table(table.id, |table| table.columns[number].name = new);
                self.check_whole_rows(table)
            }
            (ObjectType::ObjectColumn, Object::View(view)) => {
                self.rename_view_column(view, old, new)
            }
            (ObjectType::ObjectTabconstraint, Object::Table(table)) => {
                self.rename_constraint(table, old, new)
            }
            (ObjectType::ObjectColumn | ObjectType::ObjectTabconstraint, _) => {
                Err(Error::unsupported(format!("renaming a part of this {}", kind_of(&object))))
            }
            (kind, _) => match kind_named(kind)? {
                kind if kind == "table" || kind == kind_of(&object) => {
                    self.rename_relation(object, new)
                }
                kind => Err(wrong_kind(object.name(), kind)),
            },
        }
    }

    fn rename_constraint(&mut self, table: &Table, old: &str, new: String) -> Result<()> {
        self.check_has_constraint(table, old)?;
        if let Some(index) = self.key_constraint(table, old) {
            // The name of its index is taken first, and a relation that has it gives another error.
            self.claim(table.belongs.schema, &new, false)?;
            self.check_constraint_name(table, &new)?;
            return self.rename_relation(Object::Index(index), new);
        }
        self.check_constraint_name(table, &new)?;
        self.edit_table(table.id, |table| {
            let checks = table.checks.iter_mut().map(|check| &mut check.name);
            let names = checks.chain(table.foreign_keys.iter_mut().map(|key| &mut key.name));
            names.filter(|name| *name == old).for_each(|name| name.clone_from(&new));
        });
        Ok(())
    }

    fn rename_relation(&mut self, object: Object, name: String) -> Result<()> {
        self.claim(self.catalog.belonging(&object).schema, &name, false)?;
        self.put(Edit::Put(object.renamed(name)));
        Ok(())
    }
}

/// Fails if a check or an index's predicate takes the whole row of a table whose columns have changed.
fn check_row_conditions(id: TableId, catalog: &Catalog) -> Result<()> {
    let table = catalog.table(id).expect("the table is in the catalog");
    let checks = table.checks.iter().map(|check| (&check.name, &check.definition));
    let indexes = catalog.indexes_of(id).iter();
    let predicates = indexes.filter_map(|it| Some((&it.name, &it.written_condition()?.definition)));
    for (name, definition) in checks.chain(predicates).filter(|(_, it)| it.may_take_whole_rows()) {
        bind::check(Text::Kept(definition), table, catalog)
            .map_err(|error| error.with_detail(format!("The condition of {name} does.")))?;
    }
    Ok(())
}

/// Old rows grow by the values of added columns without being written. They must still fit in a message, and in
/// the memory of the smallest worker, where an array or a document takes many times what it does in the schema.
fn check_missing_values(table: &Table) -> Result<()> {
    let (mut printed, mut decoded) = (0, 0);
    for (_, Column { missing, ty, .. }) in table.visible_columns() {
        printed += missing.printed_size(ty);
        if matches!(missing, Value::Array(_) | Value::Json(_)) {
            decoded += missing.heap_size();
        }
    }
    let (what, limit) = if printed > MAX_MISSING_BYTES {
        ("defaults", MAX_MISSING_BYTES >> 20)
    } else if decoded > MAX_DECODED_MISSING_BYTES {
        ("arrays and documents that are defaults", MAX_DECODED_MISSING_BYTES >> 20)
    } else {
        return Ok(());
    };
    let message = format!("the {what} of a table's added columns may take at most {limit} MiB");
    Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message))
}

fn check_free(table: &Table, name: &str) -> Result<()> {
    if table.column_named(name).is_none() {
        return Ok(());
    }
    let message = format!("column \"{name}\" of relation \"{}\" already exists", table.name);
    Err(Error::new(SqlState::DUPLICATE_COLUMN, message))
}

fn check_not_identity(table: &Table, column: &Column) -> Result<()> {
    if column.identity.is_none() {
        return Ok(());
    }
    Err(column_error(SqlState::SYNTAX_ERROR, (table, column), "is an identity column"))
}

/// The error that a column of a table has some `fault`.
pub(super) fn column_error(
    code: SqlState,
    (table, column): (&Table, &Column),
    fault: &str,
) -> Error {
    Error::new(code, format!("column \"{}\" of relation \"{}\" {fault}", column.name, table.name))
}
