//! `CREATE TABLE`, and the column definitions that it shares with `ALTER TABLE`.

use pg_query::protobuf::{
    CollateClause, ColumnDef, ConstrType, Constraint, CreateStmt, RangeVar, TypeName,
};
use pg_query::{Node, NodeEnum};
use weir_plan::{Column, Table, Timing};
use weir_types::{Error, IndexId, Result, SqlState, TableId, Type, fuel};

use super::constraint::{Declared, without_repeated_keys};
use super::editor::Editor;
use super::storage;
use crate::ast::{self, cast, refuse};
use crate::bind::{self, Text};
use crate::position;
use crate::viewpoint::Viewpoint;

/// PostgreSQL's limit, which also counts dropped columns.
const MAX_COLUMNS: usize = 1600;

impl Editor {
    pub(super) fn create_table(&mut self, create: &CreateStmt) -> Result<()> {
        refuse(create.partspec.is_some() || create.partbound.is_some(), "table partitioning")?;
        refuse(!create.inh_relations.is_empty(), "INHERITS")?;
        refuse(create.of_typename.is_some(), "a typed table")?;
        storage::check_place(&create.tablespacename, &create.access_method)?;
        let Some(id) =
            self.begin_table(create.relation.as_ref(), &create.options, create.if_not_exists)?
        else {
            return Ok(());
        };
        self.set_commit_action(id, create.oncommit())?;
        let (mut constraints, mut models) = (Vec::new(), Vec::new());
        for element in &create.table_elts {
            fuel::check_stop()?;
            match ast::node(element)? {
                NodeEnum::ColumnDef(column) => {
                    let end = self.table(id).columns.len();
                    constraints.extend(
                        self.add_column((id, end), column)
                            .map_err(|error| position::mark(error, column.location))?,
                    );
                    check_width(&self.table(id))?;
                }
                NodeEnum::Constraint(constraint) => {
                    constraints.push(Declared::on_table(constraint).of_no_rows())
                }
                NodeEnum::TableLikeClause(like) => models.extend(self.add_like(id, like)?),
                _ => return Err(ast::malformed()),
            }
        }
        models.into_iter().try_for_each(|model| self.add_indexes_like(model))?;
        self.add_constraints(id, without_repeated_keys(&self.table(id), constraints)?)?;
        let primary = self.table(id).primary;
        if self.catalog.index(primary).is_none() {
            self.add_row_id(id, primary)?;
        }
        Ok(())
    }

    /// Makes a table that has no columns yet, and only the id of its primary index, unless it is to be skipped.
    pub(super) fn begin_table(
        &mut self,
        relation: Option<&RangeVar>,
        options: &[Node],
        if_not_exists: bool,
    ) -> Result<Option<TableId>> {
        let (belongs, name) = self.new_name(relation)?;
        if !self.claim(belongs.schema, name, if_not_exists)? {
            return Ok(None);
        }
        let options = storage::set(&[], options, storage::OF_TABLE)?;
        let (id, primary) = (TableId(self.fresh_id()), IndexId(self.fresh_id()));
        let default_collation = self.inherited_collation(belongs.schema);
        self.put(Table {
            belongs,
            options,
            default_collation,
            ..Table::new(id, name, Vec::new(), primary)
        });
        Ok(Some(id))
    }

    /// A column that has only a type or a domain, and a collation.
    pub(super) fn typed_column(
        &self,
        name: &TypeName,
        collation: Option<&CollateClause>,
    ) -> Result<Column> {
        let at = self.viewpoint();
        let domain = at.domain_named(&ast::names(&name.names)?).filter(|_| bind::is_bare(name));
        let (ty, precision) = match domain {
            Some(domain) => (domain.base.ty.clone(), domain.base.precision),
            None => (column_type(name, &at)?, bind::time_precision(name)),
        };
        let is_ascii =
            is_ascii(collation, &ty)?.unwrap_or(domain.is_some_and(|it| it.base.is_ascii));
        Ok(Column { precision, is_ascii, domain: domain.map(|it| it.id), ..Column::new("", ty) })
    }

    /// Puts `column` in the place `number`, which is one that the table has or the next.
    pub(super) fn place_column(&mut self, (id, number): (TableId, usize), column: Column) {
        self.edit_table(id, |table| match table.columns.get_mut(number) {
            Some(place) => *place = column,
            None => table.columns.push(column),
        });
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
        let typed = match &serial {
            Some(ty) => is_ascii(definition.coll_clause.as_deref(), ty)
                .map(|_| Column::new("", ty.clone()))?,
            None => self.typed_column(type_name, definition.coll_clause.as_deref())?,
        };
        let mut column = Column { name: definition.colname.clone(), ..typed };
        self.collate_by_default(&table, &mut column, definition.coll_clause.as_deref());
        if serial.is_some() {
            self.generate((id, number), &mut column, &[])?;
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
                    column.set_default(Some(
                        bind::default(text, &column, &self.catalog).map_err(|error| {
                            position::mark(error, position::start(Some(default)))
                        })?,
                    ));
                }
                ConstrType::ConstrIdentity => {
                    self.make_identity((id, number), &mut column, constraint)?;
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
        let expressions = others.iter().filter_map(Declared::generation).count();
        if expressions + usize::from(column.default.is_some()) > 1 {
            return Err(contradiction(
                "both default and generation expression specified",
                &table,
                &column,
            ));
        }
        self.place_column((id, number), column);
        Ok(others)
    }
}

fn check_new_column(table: &Table, definition: &ColumnDef) -> Result<()> {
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

/// Whether the `collation` of a column of `ty` is `C`, if it is given one.
fn is_ascii(collation: Option<&CollateClause>, ty: &Type) -> Result<Option<bool>> {
    collation.map(|it| bind::collation::is_ascii(&it.collname, ty)).transpose()
}

pub(super) fn duplicate_column(name: &str) -> Error {
    Error::new(SqlState::DUPLICATE_COLUMN, format!("column \"{name}\" specified more than once"))
}

pub(super) fn column_type(name: &TypeName, viewpoint: &Viewpoint) -> Result<Type> {
    check_column_type(bind::type_name(name, viewpoint)?)
}

/// `ty`, if a column may have it.
pub(super) fn check_column_type(ty: Type) -> Result<Type> {
    match ty {
        ty @ (Type::Unknown | Type::Void) => {
            let message = format!("a column cannot have pseudo-type {ty}");
            Err(Error::new(SqlState::INVALID_TABLE_DEFINITION, message))
        }
        // No dump could declare such a column.
        ty if ty.has_record() => Err(Error::unsupported("a column of records")
            .with_hint("Select the fields as columns, or use to_jsonb.")),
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
