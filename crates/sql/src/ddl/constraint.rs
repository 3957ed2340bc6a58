//! Primary keys, unique constraints, checks and foreign keys, with the indexes that they need.

use std::collections::BTreeMap;
use std::sync::Arc;

use pg_query::Node;
use pg_query::protobuf::{ConstrType, Constraint};
use weir_expr::CastContext;
use weir_plan::{
    Check, Column, ForeignKey, Index, IndexClauses, NamespaceId, Object, ObjectId, Privilege,
    ReferentialAction, Table, Timing,
};
use weir_types::{Error, HashSet, IndexId, Notice, Result, SqlState, TableId, Type, fuel};

use super::editor::{Editor, choose_name, index_name_parts, name_parts, wrong_kind};
use super::index::check_key_types;
use super::storage;
use crate::ast::{self, bail, refuse};
use crate::bind::{self, Text};

/// A constraint as it was written, on a table or on one of its columns.
pub(super) struct Declared<'a> {
    node: &'a Constraint,
    /// Empty if it is to be given one.
    name: &'a str,
    column: Option<usize>,
    timing: Timing,
    not_valid: bool,
}

impl<'a> Declared<'a> {
    pub fn on_table(node: &'a Constraint) -> Self {
        let timing = timing(node.deferrable, node.initdeferred);
        Declared {
            node,
            name: &node.conname,
            column: None,
            timing,
            not_valid: node.skip_validation,
        }
    }

    /// The same, on a table that is being made. It is valid whatever it says.
    pub fn of_no_rows(self) -> Self {
        Declared { not_valid: false, ..self }
    }

    /// Its column and its expression, if it is the `GENERATED ALWAYS AS` of a column.
    pub fn generation(&self) -> Option<(usize, &'a Node)> {
        let expr = self.node.raw_expr.as_deref();
        self.column.zip(expr.filter(|_| self.node.contype() == ConstrType::ConstrGenerated))
    }

    pub fn on_column(node: &'a Constraint, column: usize) -> Self {
        Declared { column: Some(column), ..Declared::on_table(node) }
    }

    /// On a column, `DEFERRABLE` and `INITIALLY DEFERRED` are written as constraints of their own.
    pub fn defer(&mut self, timing: Timing) {
        if self.timing != Timing::InitiallyDeferred {
            self.timing = timing;
        }
    }

    /// The columns that it constrains: its own, or else those `listed`.
    fn columns(&self, table: &Table, listed: &[Node]) -> Result<Vec<usize>> {
        self.column.map_or_else(|| key_columns(table, listed), |column| Ok(vec![column]))
    }
}

pub(super) fn timing(is_deferrable: bool, is_deferred: bool) -> Timing {
    match (is_deferrable, is_deferred) {
        (_, true) => Timing::InitiallyDeferred,
        (true, false) => Timing::InitiallyImmediate,
        (false, false) => Timing::NotDeferrable,
    }
}

/// The constraints of a new table, less each `UNIQUE` that says what the primary key or an earlier one does.
/// As in PostgreSQL, that one takes its name if it has none.
pub(super) fn without_repeated_keys<'a>(
    table: &Table,
    mut all: Vec<Declared<'a>>,
) -> Result<Vec<Declared<'a>>> {
    all.sort_by_key(|declared| declared.node.contype() != ConstrType::ConstrPrimary);
    let (mut kept, mut places) = (Vec::<Declared>::new(), BTreeMap::new());
    for declared in all {
        fuel::check_stop()?;
        let node = declared.node;
        // What is refused must stay, to be refused.
        let is_plain = declared.timing == Timing::NotDeferrable
            && !(node.nulls_not_distinct || node.without_overlaps);
        let is_unique = node.contype() == ConstrType::ConstrUnique;
        if is_plain && (is_unique || node.contype() == ConstrType::ConstrPrimary) {
            let key = (declared.columns(table, &node.keys)?, key_columns(table, &node.including)?);
            let first = *places.entry(key).or_insert(kept.len());
            if let Some(first) = kept.get_mut(first).filter(|_| is_unique) {
                if first.name.is_empty() {
                    first.name = declared.name;
                }
                continue;
            }
        }
        kept.push(declared);
    }
    Ok(kept)
}

impl Editor {
    pub(super) fn add_constraints(&mut self, id: TableId, mut all: Vec<Declared>) -> Result<()> {
        self.add_generated(id, &Vec::from_iter(all.iter().filter_map(Declared::generation)))?;
        // A foreign key may refer to a key of its own table that is written after it.
        all.sort_by_key(|declared| match declared.node.contype() {
            ConstrType::ConstrPrimary => 0,
            ConstrType::ConstrForeign => 2,
            _ => 1,
        });
        all.iter().try_for_each(|it| {
            self.add_constraint(&self.table(id), it)
                .map_err(|error| crate::position::mark(error, it.node.location))
        })
    }

    fn add_constraint(&mut self, table: &Table, declared: &Declared) -> Result<()> {
        use ConstrType::*;
        fuel::check_stop()?;
        let node = declared.node;
        let is_deferrable = declared.timing != Timing::NotDeferrable;
        refuse(
            is_deferrable && !matches!(node.contype(), ConstrForeign | ConstrUnique),
            "DEFERRABLE on other than a foreign key or a unique constraint",
        )?;
        let may_be_invalid = matches!(node.contype(), ConstrCheck | ConstrForeign);
        refuse(may_be_invalid && !node.is_enforced, "a constraint that is NOT ENFORCED")?;
        refuse(!may_be_invalid && node.skip_validation, "NOT VALID on this kind of constraint")?;
        match node.contype() {
            ConstrPrimary | ConstrUnique => self.add_key(table, declared),
            ConstrCheck => self.add_check(table, declared),
            ConstrForeign => self.add_foreign_key(table, declared),
            ConstrNotnull => {
                self.check_constraint_name(table, &node.conname)?;
                self.forbid_nulls(table.id, &declared.columns(table, &node.keys)?);
                Ok(())
            }
            ConstrAttrNotDeferrable | ConstrAttrImmediate | ConstrAttrEnforced => Ok(()),
            ConstrAttrDeferrable | ConstrAttrDeferred => {
                Err(Error::new(SqlState::SYNTAX_ERROR, "misplaced DEFERRABLE clause"))
            }
            ConstrAttrNotEnforced => Err(Error::unsupported("a constraint that is NOT ENFORCED")),
            ConstrGenerated => refuse(node.generated_kind != "s", "a virtual generated column"),
            ConstrExclusion => Err(Error::unsupported("an EXCLUDE constraint")),
            Undefined | ConstrNull | ConstrDefault | ConstrIdentity => Err(ast::malformed()),
        }
    }

    pub(super) fn forbid_nulls(&mut self, id: TableId, columns: &[usize]) {
        self.edit_table(id, |table| columns.iter().for_each(|&c| table.columns[c].not_null = true));
    }

    fn add_key(&mut self, table: &Table, declared: &Declared) -> Result<()> {
        let node = declared.node;
        refuse(
            declared.timing != Timing::NotDeferrable && !node.indexname.is_empty(),
            "DEFERRABLE with USING INDEX",
        )?;
        refuse(node.without_overlaps, "WITHOUT OVERLAPS")?;
        storage::check_place(&node.indexspace, "")?;
        let is_primary = node.contype() == ConstrType::ConstrPrimary;
        let id = if is_primary { self.primary_key_id(table)? } else { IndexId(self.fresh_id()) };
        let key = match node.indexname.as_str() {
            "" => self.new_key(id, table, declared)?,
            index => self.key_using(index, table, declared.name)?,
        };
        self.check_constraint_name(table, &key.name)?;
        self.put(key.clone());
        if is_primary {
            self.set_primary_key(&key);
        }
        Ok(())
    }

    /// An id for the primary key of `table`, unless it has one.
    pub(super) fn primary_key_id(&mut self, table: &Table) -> Result<IndexId> {
        match self.catalog.index(table.primary) {
            None => Ok(table.primary),
            Some(_) if table.row_id().is_some() => Ok(IndexId(self.fresh_id())),
            Some(_) => bail!(
                INVALID_TABLE_DEFINITION,
                "multiple primary keys for table \"{}\" are not allowed",
                table.name
            ),
        }
    }

    /// The index of `table` that is called `index`, as a constraint. That takes the `name`, if there is one.
    fn key_using(&mut self, index: &str, table: &Table, name: &str) -> Result<Index> {
        let Some(old) = self
            .catalog
            .index_named(table.belongs.schema, index)
            .filter(|it| !it.implicit)
            .cloned()
        else {
            bail!(UNDEFINED_OBJECT, "index \"{index}\" does not exist");
        };
        let (unfit, unready) =
            (SqlState::WRONG_OBJECT_TYPE, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE);
        let has_expression = old.columns.iter().any(|&it| self.table(old.table).columns[it].hidden);
        let is_reordered = !(old.clauses.orders.is_empty() && old.clauses.classes.is_empty());
        let foreign = format!("does not belong to table \"{}\"", table.name);
        let faults = [
            (old.constraint, unready, "is already associated with a constraint"),
            (old.table != table.id, unready, &foreign),
            (!old.is_exclusive(), unfit, "is not a unique index"),
            (has_expression, unfit, "contains expressions"),
            (old.partial.is_some(), unfit, "is a partial index"),
            (is_reordered, unfit, "does not have default sorting behavior"),
        ];
        if let Some((_, code, fault)) = faults.into_iter().find(|(applies, ..)| *applies) {
            let kind = if code == unready { "index " } else { "" };
            return Err(Error::new(code, format!("{kind}\"{index}\" {fault}")));
        }
        let name = if name.is_empty() { index } else { name };
        if name != index {
            self.claim(table.belongs.schema, name, false)?;
            self.notices.push(Notice::new(format!(
                "ALTER TABLE / ADD CONSTRAINT USING INDEX will rename index \"{index}\" to \"{name}\""
            )));
        }
        Ok(Index { name: name.to_owned(), constraint: true, ..Index::clone(&old) })
    }

    /// The index that enforces a primary key or a unique constraint.
    fn new_key(&mut self, id: IndexId, table: &Table, declared: &Declared) -> Result<Index> {
        let node = declared.node;
        let options = storage::set(&[], &node.options, storage::OF_INDEX)?;
        let included = key_columns(table, &node.including)?;
        let columns = declared.columns(table, &node.keys)?;
        super::index::check_width(columns.len() + included.len())?;
        check_key_types(columns.iter().map(|&column| &table.columns[column].ty))?;
        let (named_after, label) = match node.contype() {
            ConstrType::ConstrUnique => ([&columns[..], &included].concat(), "key"),
            _ => (Vec::new(), "pkey"),
        };
        let name = match declared.name {
            "" => {
                let is_constraint = self.any_table_has_constraint(table.belongs.schema);
                let is_taken =
                    |name: &str| self.is_taken(table.belongs.schema, name) || is_constraint(name);
                choose_name(&index_name_parts(&name_parts(table, &named_after)), label, is_taken)
            }
            name => name.to_owned(),
        };
        self.claim(table.belongs.schema, &name, false)?;
        let spare =
            self.spare_index(table.id, &columns, &Default::default(), node.nulls_not_distinct);
        let spare = spare.filter(|_| node.contype() == ConstrType::ConstrUnique);
        Ok(Index {
            name,
            unique: declared.timing == Timing::NotDeferrable,
            constraint: true,
            clauses: IndexClauses {
                equates_nulls: node.nulls_not_distinct,
                timing: declared.timing,
                included,
                options,
                ..IndexClauses::default()
            },
            ..spare.unwrap_or_else(|| Index::new(id, table.id, columns))
        })
    }

    fn add_check(&mut self, table: &Table, declared: &Declared) -> Result<()> {
        let Declared { node, not_valid, .. } = *declared;
        let text = Text::New(
            ast::required(&node.raw_expr)?,
            self.zone_of_check(&node.conname),
            &self.path,
        );
        let (expr, definition) = bind::check(text, table, &self.catalog)?;
        self.check_interval_style(text, bind::Defined::Check(table))?;
        check_draws_nothing(&expr)?;
        let columns: Vec<usize> = expr.columns().into_iter().collect();
        let named_after = if columns.len() == 1 { &columns[..] } else { &[] };
        let name = self.constraint_name(table, node, named_after, "check");
        self.check_constraint_name(table, &name)?;
        // PostgreSQL uses each writer's zone, so that a row can pass for one and fail for another.
        if definition.uses_zone {
            let zone = definition.zone.name();
            self.notices
                .push(Notice::new(format!("constraint {name} always uses time zone {zone}")));
        }
        self.edit_table(table.id, |table| {
            table.checks.push(Check {
                comment: None,
                domain: None,
                name,
                expr,
                definition,
                not_valid,
                is_broken: false,
            })
        });
        Ok(())
    }

    fn add_foreign_key(&mut self, table: &Table, declared: &Declared) -> Result<()> {
        let node = declared.node;
        self.check_constraint_name(table, &node.conname)?;
        let written = declared.columns(table, &node.fk_attrs)?;
        refuse(node.fk_matchtype == "f" && written.len() > 1, "MATCH FULL")?;
        refuse(node.fk_with_period || node.pk_with_period, "PERIOD")?;
        refuse(!node.fk_del_set_cols.is_empty(), "a column list in ON DELETE SET")?;
        let parent = match self.relation(node.pktable.as_ref())? {
            Object::Table(parent) => parent,
            other => return Err(wrong_kind(other.name(), "table")),
        };
        self.require(Privilege::References, ObjectId::Table(parent.id))?;
        let (index, referenced) = self.referenced_key(&parent, &node.pk_attrs)?;
        if referenced.len() != written.len() {
            let message = "number of referencing and referenced columns for foreign key disagree";
            return Err(Error::new(SqlState::INVALID_FOREIGN_KEY, message));
        }
        let name = self.constraint_name(table, node, &written, "fkey");
        let place = |theirs: &usize| index.columns.iter().position(|column| column == theirs);
        let written_order = referenced.iter().filter_map(place).collect();
        let mut pairs: Vec<(usize, usize)> = written.into_iter().zip(referenced).collect();
        pairs.sort_by_key(|(_, theirs)| place(theirs));
        for &(ours, theirs) in &pairs {
            check_comparable(&name, &table.columns[ours], &parent.columns[theirs])?;
        }
        let columns: Vec<usize> = pairs.into_iter().map(|(ours, _)| ours).collect();
        self.index_references(table.id, &columns)?;
        let (on_delete, on_update) = (action(&node.fk_del_action), action(&node.fk_upd_action));
        let key = ForeignKey {
            comment: None,
            name,
            columns,
            written_order,
            references: index.id,
            on_delete,
            on_update,
            timing: declared.timing,
            skips_checks: false,
            skips_actions: false,
            has_skipped: false,
            ordinal: self.catalog.next_key_ordinal(),
            not_valid: declared.not_valid,
            is_broken: false,
        };
        self.edit_table(table.id, |table| table.foreign_keys.push(key));
        Ok(())
    }

    /// The unique index on the `listed` columns of `parent`, and those columns as they were listed.
    fn referenced_key(&self, parent: &Table, listed: &[Node]) -> Result<(Arc<Index>, Vec<usize>)> {
        let columns = match self.catalog.index(parent.primary).filter(|it| it.constraint) {
            _ if !listed.is_empty() => key_columns(parent, listed)?,
            Some(primary) => primary.columns.clone(),
            None => bail!(
                UNDEFINED_OBJECT,
                "there is no primary key for referenced table \"{}\"",
                parent.name
            ),
        };
        let fits = |it: &&Arc<Index>| it.columns.len() == columns.len() && it.leads_with(&columns);
        let fitting = || self.catalog.indexes_of(parent.id).iter().filter(fits);
        let index = fitting().find(|it| it.unique).ok_or_else(|| {
            if fitting().any(|it| it.is_deferrable()) {
                let message = format!(
                    "cannot use a deferrable unique constraint for referenced table \"{}\"",
                    parent.name
                );
                return Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
            }
            let message = format!(
                "there is no unique constraint matching given keys for referenced table \"{}\"",
                parent.name
            );
            Error::new(SqlState::INVALID_FOREIGN_KEY, message)
        })?;
        Ok((index.clone(), columns))
    }

    fn constraint_name(
        &self,
        table: &Table,
        node: &Constraint,
        columns: &[usize],
        label: &str,
    ) -> String {
        if !node.conname.is_empty() {
            return node.conname.clone();
        }
        choose_name(
            &name_parts(table, columns),
            label,
            self.any_table_has_constraint(table.belongs.schema),
        )
    }

    /// A test for names. Two tables may be told to use one name, but PostgreSQL never chooses such a one.
    fn any_table_has_constraint(&self, schema: NamespaceId) -> impl Fn(&str) -> bool {
        // As many names may be tried as there are constraints.
        let tables = self.catalog.tables().filter(|it| it.belongs.schema == schema);
        let names = HashSet::from_iter(tables.flat_map(|it| checks_and_foreign_keys(it)));
        move |name| {
            names.contains(name)
                || self.catalog.index_named(schema, name).is_some_and(|index| index.constraint)
        }
    }

    pub(super) fn check_constraint_name(&self, table: &Table, name: &str) -> Result<()> {
        if self.has_constraint(table, name) {
            let message =
                format!("constraint \"{name}\" for relation \"{}\" already exists", table.name);
            return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
        }
        Ok(())
    }

    pub(super) fn has_constraint(&self, table: &Table, name: &str) -> bool {
        checks_and_foreign_keys(table).any(|it| it == name)
            || self.key_constraint(table, name).is_some()
    }

    /// The index behind a primary key or a unique constraint.
    pub(super) fn key_constraint(&self, table: &Table, name: &str) -> Option<Arc<Index>> {
        self.catalog
            .index_named(table.belongs.schema, name)
            .filter(|index| index.constraint && index.table == table.id)
            .cloned()
    }
}

/// Their names.
/// No write could evaluate a check that draws from a sequence.
pub(super) fn check_draws_nothing(check: &weir_expr::Expr) -> Result<()> {
    ast::refuse(!super::sequence::drawn_by(check).is_empty(), "nextval in a check constraint")
}

fn checks_and_foreign_keys(table: &Table) -> impl Iterator<Item = &str> {
    let checks = table.own_checks().map(|check| check.name.as_str());
    checks.chain(table.foreign_keys.iter().map(|key| key.name.as_str()))
}

fn key_columns(table: &Table, listed: &[Node]) -> Result<Vec<usize>> {
    let mut columns = Vec::new();
    for name in ast::names(listed)? {
        let column = table.column_named(name).ok_or_else(|| {
            let message = format!("column \"{name}\" named in key does not exist");
            Error::new(SqlState::UNDEFINED_COLUMN, message)
        })?;
        if columns.contains(&column) {
            let message = format!("column \"{name}\" appears twice in key");
            return Err(Error::new(SqlState::DUPLICATE_COLUMN, message));
        }
        columns.push(column);
    }
    Ok(columns)
}

/// Fails unless the foreign key called `name` can refer from one column to the other.
pub(super) fn check_comparable(name: &str, ours: &Column, theirs: &Column) -> Result<()> {
    weir_expr::Resolver::refuse_unknown_length(&ours.ty)?;
    if !share_keys(&ours.ty, &theirs.ty) {
        if postgres_compares(&ours.ty, &theirs.ty) {
            let what = format!("a foreign key from {} to {}", ours.ty, theirs.ty);
            return Err(Error::unsupported(what).with_hint("Give both columns one type."));
        }
        let message = format!("foreign key constraint \"{name}\" cannot be implemented");
        return Err(Error::new(SqlState::DATATYPE_MISMATCH, message).with_detail(format!(
            "Key columns \"{}\" and \"{}\" are of incompatible types: {} and {}.",
            ours.name, theirs.name, ours.ty, theirs.ty
        )));
    }
    Ok(())
}

/// Whether equal values of the two types have equal keys. A `character(n)` is held without its padding.
fn share_keys(a: &Type, b: &Type) -> bool {
    let is_text = |ty: &Type| matches!(ty, Type::Text | Type::Varchar(_) | Type::Bpchar(Some(_)));
    a.base() == b.base() || (a.is_integer() && b.is_integer()) || (is_text(a) && is_text(b))
}

/// Whether PostgreSQL has a foreign key compare the two: by an implicit cast, or within one family of operators.
fn postgres_compares(child: &Type, parent: &Type) -> bool {
    use Type::{Date, Float4, Float8, Timestamp, TimestampTz};
    let is_implicit = CastContext::required(child, parent) == Some(CastContext::Implicit);
    (is_implicit && child.element().is_none())
        || matches!(
            (child, parent),
            (Float8, Float4)
                | (Timestamp | TimestampTz, Date | Timestamp)
                | (Type::Name | Type::Char, Type::Varchar(_))
        )
}

fn action(code: &str) -> ReferentialAction {
    match code {
        "r" => ReferentialAction::Restrict,
        "c" => ReferentialAction::Cascade,
        "n" => ReferentialAction::SetNull,
        "d" => ReferentialAction::SetDefault,
        _ => ReferentialAction::NoAction,
    }
}
