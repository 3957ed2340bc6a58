//! `CREATE TABLE`, and the column definitions that it shares with `ALTER TABLE`.

use pg_query::NodeEnum;
use pg_query::protobuf::{ColumnDef, ConstrType, Constraint, CreateStmt, OnCommitAction, TypeName};
use weir_plan::{Column, Identity, Table, Timing};
use weir_types::{Error, IndexId, Result, SqlState, TableId, Type, fuel};

use super::constraint::{Declared, without_repeated_keys};
use super::editor::Editor;
use crate::ast::{self, bail, cast, refuse};
use crate::bind::{self, Text};
use crate::viewpoint::Viewpoint;

/// PostgreSQL's limit, which also counts dropped columns.
const MAX_COLUMNS: usize = 1600;

impl Editor {
    pub(super) fn create_table(&mut self, create: &CreateStmt) -> Result<()> {
        let (belongs, name) = self.new_name(create.relation.as_ref())?;
        refuse(create.partspec.is_some() || create.partbound.is_some(), "table partitioning")?;
        refuse(!create.inh_relations.is_empty(), "INHERITS")?;
        refuse(create.of_typename.is_some(), "a typed table")?;
        refuse(!create.options.is_empty(), "a storage parameter")?;
        refuse(create.oncommit() != OnCommitAction::OncommitNoop, "ON COMMIT")?;
        refuse(!create.tablespacename.is_empty(), "TABLESPACE")?;
        refuse(!create.access_method.is_empty(), "a table access method")?;
        if !self.claim(belongs.schema, name, create.if_not_exists)? {
            return Ok(());
        }
        let (id, primary) = (TableId(self.fresh_id()), IndexId(self.fresh_id()));
        self.put(Table {
            derivation: None,
            id,
            name: name.to_owned(),
            belongs,
            columns: Vec::new(),
            primary,
            checks: Vec::new(),
            foreign_keys: Vec::new(),
            comment: None,
        });
        let mut constraints = Vec::new();
        for element in &create.table_elts {
            fuel::check_stop()?;
            match ast::node(element)? {
                NodeEnum::ColumnDef(column) => {
                    let end = self.table(id).columns.len();
                    constraints.extend(self.add_column((id, end), column)?);
                    check_width(&self.table(id))?;
                }
                NodeEnum::Constraint(constraint) => {
                    constraints.push(Declared::on_table(constraint))
                }
                _ => return Err(Error::unsupported("CREATE TABLE ... LIKE")),
            }
        }
        self.add_constraints(id, without_repeated_keys(&self.table(id), constraints)?)?;
        if self.catalog.index(primary).is_none() {
            return Err(Error::unsupported("a table without a primary key").with_hint(
                "Rows are sharded by their primary key. Add a PRIMARY KEY constraint.",
            ));
        }
        Ok(())
    }

    /// Puts a column in the place `number`, which is free or the next, and returns those of its constraints that may name other columns.
    pub(super) fn add_column<'a>(
        &mut self,
        (id, number): (TableId, usize),
        definition: &'a ColumnDef,
    ) -> Result<Vec<Declared<'a>>> {
        let table = self.table(id);
        check_new_column(&table, definition)?;
        let type_name = definition.type_name.as_ref().ok_or_else(ast::malformed)?;
        let serial = serial_type(type_name)?;
        let ty = serial.clone().map_or_else(|| column_type(type_name, &self.viewpoint()), Ok)?;
        check_collation(definition, &ty)?;
        let mut column = Column::new(&definition.colname, ty);
        column.precision = bind::time_precision(type_name);
        if serial.is_some() {
            self.generate(&table, &mut column, &[])?;
        }
        let (mut others, mut nullable) = (Vec::<Declared>::new(), false);
        for constraint in &definition.constraints {
            let constraint: &Constraint = cast!(constraint, Constraint);
            match constraint.contype() {
                ConstrType::ConstrNull => nullable = true,
                ConstrType::ConstrNotnull => column.not_null = true,
                ConstrType::ConstrDefault | ConstrType::ConstrIdentity
                    if column.default.is_some() =>
                {
                    return Err(contradiction(
                        "multiple default values specified",
                        &table,
                        &column,
                    ));
                }
                ConstrType::ConstrDefault => {
                    let default = ast::required(&constraint.raw_expr)?;
                    let text = Text::New(default, &self.zone, &self.path);
                    column.set_default(Some(bind::default(text, &column, &self.catalog)?));
                }
                ConstrType::ConstrIdentity => {
                    self.generate(&table, &mut column, &constraint.options)?;
                    let always = constraint.generated_when == "a";
                    column.identity =
                        Some(if always { Identity::Always } else { Identity::ByDefault });
                }
                ConstrType::ConstrAttrDeferrable if let Some(last) = others.last_mut() => {
                    last.defer(Timing::InitiallyImmediate);
                }
                ConstrType::ConstrAttrDeferred if let Some(last) = others.last_mut() => {
                    last.defer(Timing::InitiallyDeferred);
                }
                _ => others.push(Declared::on_column(constraint, number)),
            }
        }
        if nullable && column.not_null {
            return Err(contradiction("conflicting NULL/NOT NULL declarations", &table, &column));
        }
        self.edit_table(id, |table| match table.columns.get_mut(number) {
            Some(free) => *free = column,
            None => table.columns.push(column),
        });
        Ok(others)
    }
}

fn check_new_column(table: &Table, definition: &ColumnDef) -> Result<()> {
    refuse(!definition.compression.is_empty(), "COMPRESSION")?;
    refuse(!definition.storage_name.is_empty(), "STORAGE")?;
    refuse(!definition.fdwoptions.is_empty(), "OPTIONS on a column")?;
    if table.column_named(&definition.colname).is_some() {
        return Err(duplicate_column(&definition.colname));
    }
    Ok(())
}

pub(super) fn check_width(table: &Table) -> Result<()> {
    if table.columns.len() > MAX_COLUMNS {
        let message = format!("tables can have at most {MAX_COLUMNS} columns");
        return Err(Error::new(SqlState::TOO_MANY_COLUMNS, message));
    }
    Ok(())
}

pub(super) fn check_collation(definition: &ColumnDef, ty: &Type) -> Result<()> {
    let Some(clause) = &definition.coll_clause else { return Ok(()) };
    let name = ast::builtin_name(&clause.collname)?;
    refuse(!matches!(name, "C" | "POSIX" | "default"), "a collation other than \"C\"")?;
    match ty.element().unwrap_or(ty) {
        Type::Text | Type::Varchar(_) | Type::Bpchar(_) | Type::Name => Ok(()),
        _ => bail!(DATATYPE_MISMATCH, "collations are not supported by type {}", ty.base()),
    }
}

pub(super) fn duplicate_column(name: &str) -> Error {
    Error::new(SqlState::DUPLICATE_COLUMN, format!("column \"{name}\" specified more than once"))
}

pub(super) fn column_type(name: &TypeName, viewpoint: &Viewpoint) -> Result<Type> {
    match bind::type_name(name, viewpoint)? {
        ty @ (Type::Unknown | Type::Void) => {
            let message = format!("a column cannot have pseudo-type {ty}");
            Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message))
        }
        // Its text is a name, which `COPY` could not read back from a backup.
        ty if ty.element().unwrap_or(&ty).names_object() => {
            Err(Error::unsupported(format!("a column of type {ty}")).with_hint("Use oid or text."))
        }
        ty => Ok(ty),
    }
}

/// The integer type behind `serial` and its kin.
fn serial_type(name: &TypeName) -> Result<Option<Type>> {
    let ty = match ast::names(&name.names)?[..] {
        ["smallserial" | "serial2"] => Type::Int2,
        ["serial" | "serial4"] => Type::Int4,
        ["bigserial" | "serial8"] => Type::Int8,
        _ => return Ok(None),
    };
    refuse(!name.array_bounds.is_empty(), "an array of serial")?;
    Ok(Some(ty))
}

fn contradiction(what: &str, table: &Table, column: &Column) -> Error {
    let message = format!("{what} for column \"{}\" of table \"{}\"", column.name, table.name);
    Error::new(SqlState::SYNTAX_ERROR, message)
}
