//! Serial and identity columns, which draw from sequences of their own.

use pg_query::Node;
use pg_query::protobuf::{Constraint, DefElem, RangeVar};
use weir_expr::Expr;
use weir_plan::{Column, Identity, Object, Sequence, Table};
use weir_types::{Error, Result, SequenceId, SqlState, TableId, Type};

use super::alter::column_error;
use super::editor::Editor;
use super::sequence::{Options, greatest_of};
use crate::ast::{self, bail, cast};
use crate::bind::computed;

impl Editor {
    /// Makes `column`, which is about to be put in this place, draw from a new sequence, which it gives.
    pub(super) fn generate(
        &mut self,
        owner: (TableId, usize),
        column: &mut Column,
        options: &[Node],
    ) -> Result<Sequence> {
        let (mut options, table) = (Options::new(options)?, self.table(owner.0));
        let schema = table.belongs.schema;
        let name = match options.take("sequence_name") {
            Some(option) => relation_in(option, 0)?.relname,
            None => self.choose_name(schema, &[table.name.as_str(), &column.name], "seq"),
        };
        self.claim(schema, &name, false)?;
        let id = SequenceId(self.fresh_id());
        let sequence = Sequence {
            owner: Some(owner),
            ..options.define(
                id,
                (table.belongs, name),
                identity_type(column)?,
                &self.viewpoint(),
            )?
        };
        (column.default, column.not_null) = (Some(self.draw_for(&sequence, column)?), true);
        self.put(sequence.clone());
        Ok(sequence)
    }

    /// The same, for the clause `GENERATED ... AS IDENTITY`.
    pub(super) fn make_identity(
        &mut self,
        owner: (TableId, usize),
        column: &mut Column,
        clause: &Constraint,
    ) -> Result<()> {
        column.identity = Some(identity(clause.generated_when == "a"));
        self.generate(owner, column, &clause.options).map(drop)
    }

    /// The default by which `column` draws from `sequence`. It has a cast only if a value might not fit.
    fn draw_for(&self, sequence: &Sequence, column: &Column) -> Result<Expr> {
        let draw = Expr::NextValue(sequence.id);
        match greatest_of(&column.ty) {
            Ok(greatest) if greatest_of(&sequence.ty)? <= greatest => Ok(draw),
            _ => computed::assigned((draw, Type::Int8), column, &self.zone, &self.catalog),
        }
    }

    /// The sequence of a column that Weir gave its default.
    fn sequence_of(&self, column: &Column) -> Option<Sequence> {
        let mut found = None;
        column.default.as_ref().filter(|_| column.default_definition.is_none())?.visit(
            &mut |node| {
                if let Expr::NextValue(id) = node {
                    found = self.catalog.sequence(*id);
                }
            },
        );
        found.map(|it| Sequence::clone(it))
    }

    /// The sequence of a column, if that is an identity column.
    pub(super) fn identity_sequence(&self, table: &Table, number: usize) -> Option<Sequence> {
        self.sequence_of(&table.columns[number])
            .filter(|_| table.columns[number].identity.is_some())
    }

    /// Puts a sequence whose type may have changed, and has the columns that draw from it follow.
    pub(super) fn put_sequence(&mut self, sequence: Sequence) -> Result<()> {
        for table in self.catalog.clone().tables() {
            for (number, column) in table.visible_columns() {
                if self.sequence_of(column).is_some_and(|it| it.id == sequence.id) {
                    let default = Some(self.draw_for(&sequence, column)?);
                    if default != column.default {
                        self.edit_table(table.id, |table| table.columns[number].default = default);
                    }
                }
            }
        }
        self.put(sequence);
        Ok(())
    }

    /// An identity column's sequence takes its new type. A serial column's does not, as in PostgreSQL.
    pub(super) fn retype_identity(&mut self, id: TableId, number: usize) -> Result<()> {
        let column = &self.table(id).columns[number];
        let Some(mut sequence) = self.sequence_of(column) else { return Ok(()) };
        if column.identity.is_some() {
            sequence =
                self.altered_sequence(&sequence, identity_type(column)?, Options::default())?;
        }
        self.put_sequence(sequence)
    }

    pub(super) fn add_identity(
        &mut self,
        table: &Table,
        number: usize,
        clause: &Constraint,
    ) -> Result<()> {
        let mut column = table.columns[number].clone();
        identity_type(&column)?;
        let faults = [
            (!column.not_null, "must be declared NOT NULL before identity can be added"),
            (column.identity.is_some(), "is already an identity column"),
            (column.default.is_some() || column.generated.is_some(), "already has a default value"),
        ];
        if let Some((_, fault)) = faults.into_iter().find(|(applies, _)| *applies) {
            return Err(unfit(table, number, fault));
        }
        self.make_identity((table.id, number), &mut column, clause)?;
        self.place_column((table.id, number), column);
        Ok(())
    }

    /// `SET GENERATED`, `RESTART`, and `SET` of a sequence's options.
    pub(super) fn set_identity(
        &mut self,
        table: &Table,
        number: usize,
        options: &[Node],
    ) -> Result<()> {
        let old =
            self.identity_sequence(table, number).ok_or_else(|| not_identity(table, number))?;
        let mut options = Options::new(options)?;
        if let Some(when) = options.take("generated") {
            let is_always = cast!(ast::required(&when.arg)?, Integer).ival == i32::from(b'a');
            self.edit_table(table.id, |table| {
                table.columns[number].identity = Some(identity(is_always))
            });
        }
        let new = self.altered_sequence(&old, old.ty.clone(), options)?;
        self.put_sequence(new)
    }

    pub(super) fn drop_identity(
        &mut self,
        table: &Table,
        number: usize,
        if_exists: bool,
    ) -> Result<()> {
        let Some(sequence) = self.identity_sequence(table, number) else {
            return self.skip(if_exists, not_identity(table, number));
        };
        let column = Column { identity: None, default: None, ..table.columns[number].clone() };
        self.place_column((table.id, number), column);
        self.drop_objects(&[Object::Sequence(sequence.into())], Default::default())
    }
}

/// The relation that an option names, once its last few parts have been `skipped`.
pub(super) fn relation_in(option: &DefElem, skipped: usize) -> Result<RangeVar> {
    let parts = ast::names(&cast!(ast::required(&option.arg)?, List).items)?;
    let mut parts = parts.into_iter().rev().skip(skipped).map(str::to_owned);
    let Some(relname) = parts.next() else { bail!(SYNTAX_ERROR, "invalid OWNED BY option") };
    let (schemaname, catalogname) =
        (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
    Ok(RangeVar { catalogname, schemaname, relname, ..RangeVar::default() })
}

fn identity(is_always: bool) -> Identity {
    if is_always { Identity::Always } else { Identity::ByDefault }
}

fn identity_type(column: &Column) -> Result<Type> {
    match greatest_of(&column.ty) {
        Ok(_) => Ok(column.ty.clone()),
        Err(_) => bail!(
            INVALID_PARAMETER_VALUE,
            "identity column type must be smallint, integer, or bigint"
        ),
    }
}

fn not_identity(table: &Table, number: usize) -> Error {
    unfit(table, number, "is not an identity column")
}

fn unfit(table: &Table, number: usize, fault: &str) -> Error {
    column_error(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, (table, &table.columns[number]), fault)
}
