//! What the names in an expression can refer to.
//!
//! A name means a column of the innermost scope that has it. In the scope being bound, that is an
//! [`Expr::Column`]; in one further out, it is a [symbol](crate::symbol) that makes the query
//! correlated.

use std::collections::BTreeMap;

use pg_query::protobuf::Alias;
use weir_expr::{Expr, Resolver, Typed};
use weir_plan::{Column, Table};
use weir_types::{Error, Result, SqlState, Type};

use super::Binder;
use super::collation::Collation;
use super::domain::Declared;
use super::select::Target;
use crate::ast::{self, bail};
use crate::limits::{COMPARED_NAMES_PER_NODE, ROW_FIELD_NODES, STAR_FIELD_NODES};
use crate::symbol::Level;

/// A named column of the row being read.
#[derive(Clone, Debug)]
pub(super) struct Field {
    pub name: String,
    pub ty: Type,
    pub column: usize,
    pub collation: Collation,
    pub domain: Option<Declared>,
}

impl Field {
    pub fn new(name: impl Into<String>, ty: Type, column: usize) -> Field {
        Field { name: name.into(), ty, column, collation: Collation::default(), domain: None }
    }

    /// The `column` of a table that has this `definition`.
    pub fn of_table(column: usize, definition: &Column) -> Field {
        Field {
            collation: Collation::of_column(definition),
            domain: Some(definition.domain.map_or(Declared::Plain, Declared::As)),
            ..Field::new(&definition.name, definition.ty.clone(), column)
        }
    }
}

/// A table or the like, under the name that the query gave it.
#[derive(Clone, Debug, Default)]
pub(super) struct Relation {
    pub name: String,
    /// Its schema, if it is a table or a view with no alias.
    pub schema: String,
    pub fields: Vec<Field>,
    /// Columns that can be named, but that `*` leaves out.
    pub system_fields: Vec<Field>,
    /// Columns that determine all the others, if any are known.
    pub key: Vec<usize>,
    /// Whether it is a function's result, so that its name alone stands for its only value.
    pub scalar: bool,
    /// Whether it is the alias of a join, or of its `USING`.
    pub is_join: bool,
    /// Whether an outer join may put NULLs in place of its row.
    pub may_be_absent: bool,
    /// The place of a field that is NULL only then, if one is known.
    pub witness: Option<usize>,
    /// Or else a column of the row that is.
    pub marker: Option<usize>,
    /// Whether it has gained or renamed columns since the definition that is being bound was written.
    pub is_outdated: bool,
    /// A column that its whole row is to lack.
    pub masked: Option<String>,
    /// What a table or a view calls its columns, if an alias has renamed them. Its whole row keeps these names.
    pub declared: Vec<String>,
}

impl Relation {
    /// A relation whose columns are numbered from zero.
    pub fn new(name: &str, columns: impl IntoIterator<Item = (String, Type)>) -> Relation {
        let field = |(column, (name, ty))| Field::new(name, ty, column);
        let fields = columns.into_iter().enumerate().map(field).collect();
        Relation { name: name.to_owned(), fields, ..Relation::default() }
    }

    /// Gives their `collations` to the first fields.
    pub fn collated(mut self, collations: impl IntoIterator<Item = Collation>) -> Relation {
        self.fields
            .iter_mut()
            .zip(collations)
            .for_each(|(field, it)| field.collation = it.implicit());
        self
    }

    /// Gives their `domains` to the first fields.
    pub fn of_domains(mut self, domains: impl IntoIterator<Item = Option<Declared>>) -> Relation {
        self.fields.iter_mut().zip(domains).for_each(|(field, domain)| field.domain = domain);
        self
    }

    pub fn of_table(table: &Table) -> Relation {
        let fields = table.visible_columns().map(|(column, it)| Field::of_table(column, it));
        let name = table.name.clone();
        Relation { name, fields: fields.collect(), ..Relation::default() }
    }

    /// Like [`aliased`](Self::aliased), for a table or a view, whose rows have a type of their own.
    pub fn declared_as(mut self, alias: Option<&Alias>) -> Result<Relation> {
        if alias.is_some_and(|alias| !alias.colnames.is_empty()) {
            self.declared = self.fields.iter().map(|field| field.name.clone()).collect();
        }
        self.aliased(alias)
    }

    pub fn aliased(mut self, alias: Option<&Alias>) -> Result<Relation> {
        let Some(alias) = alias else { return Ok(self) };
        self.name.clone_from(&alias.aliasname);
        self.schema.clear();
        let (available, specified) = (self.fields.len(), alias.colnames.len());
        if specified > available {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "table \"{}\" has {available} columns available but {specified} columns specified",
                self.name
            );
        }
        for (field, name) in self.fields.iter_mut().zip(ast::names(&alias.colnames)?) {
            field.name = name.to_owned();
        }
        Ok(self)
    }
}

/// The names for one row.
#[derive(Clone, Debug, Default)]
pub(super) struct Scope {
    pub relations: Vec<Relation>,
    /// What `*` and unqualified names see. A join's `USING` makes this differ from the relations'.
    pub fields: Vec<Field>,
    /// Whether it belongs to an earlier item of the `FROM` being bound, and so is only for `LATERAL`.
    pub hidden: bool,
    /// Whether the clause being bound would see groups, if its query had any.
    pub may_be_grouped: bool,
    /// Whether that query has grouping sets.
    pub has_grouping_sets: bool,
    /// The tables behind the row, if its query locks any.
    pub origins: Vec<super::locking::Origin>,
}

impl Scope {
    /// The type of each column that has a name.
    pub fn types(&self) -> BTreeMap<usize, Type> {
        let fields = self.relations.iter().flat_map(|relation| &relation.fields);
        fields.chain(&self.fields).map(|field| (field.column, field.ty.clone())).collect()
    }

    pub fn of(relation: Relation) -> Scope {
        Scope { fields: relation.fields.clone(), relations: vec![relation], ..Scope::default() }
    }

    /// Renumbers every column.
    pub fn shifted(mut self, by: usize) -> Scope {
        self.origins.iter_mut().for_each(|origin| origin.shift(by));
        self.fields.iter_mut().for_each(|field| field.column += by);
        for relation in &mut self.relations {
            relation.fields.iter_mut().for_each(|field| field.column += by);
            relation.system_fields.iter_mut().for_each(|field| field.column += by);
            relation.key.iter_mut().chain(&mut relation.marker).for_each(|column| *column += by);
        }
        self
    }

    /// The names of both, whose columns are already numbered as one row.
    pub fn merged(mut self, other: Scope) -> Result<Scope> {
        self.origins.extend(other.origins);
        for relation in other.relations {
            let clashes = |it: &Relation| {
                it.schema == relation.schema || it.schema.is_empty() || relation.schema.is_empty()
            };
            if self.relations_named(&relation.name).any(clashes) {
                bail!(DUPLICATE_ALIAS, "table name \"{}\" specified more than once", relation.name);
            }
            self.relations.push(relation);
        }
        self.fields.extend(other.fields);
        Ok(self)
    }

    pub fn relation(&self, name: &str) -> Option<&Relation> {
        self.relations_named(name).next()
    }

    fn relations_named(&self, name: &str) -> impl Iterator<Item = &Relation> {
        self.relations.iter().filter(move |relation| !name.is_empty() && relation.name == name)
    }

    /// A column as an error message should name it.
    pub fn describe(&self, column: usize) -> String {
        let of = |fields: &[Field]| Some(fields.iter().find(|f| f.column == column)?.name.clone());
        let qualified = |r: &Relation| Some(format!("{}.{}", r.name, of(&r.fields)?));
        self.relations.iter().find_map(qualified).or_else(|| of(&self.fields)).unwrap_or_default()
    }
}

/// The one field called `name`, if there is any.
pub(super) fn find<'a>(fields: &'a [Field], name: &str) -> Result<Option<&'a Field>> {
    let mut named = fields.iter().filter(|field| field.name == name);
    let first = named.next();
    if named.next().is_some() {
        bail!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous");
    }
    Ok(first)
}

pub(super) fn unmarked_row() -> Error {
    Error::unsupported(
        "a whole row that a right or full join may lack, and that has no primary key,",
    )
    .with_hint("Name the columns, as in jsonb_build_object('id', t.id).")
}

/// These tell where and by whom PostgreSQL has stored a row.
fn refuse_system_column(name: &str) -> Result<()> {
    ast::refuse(
        matches!(name, "ctid" | "xmin" | "xmax" | "cmin" | "cmax" | "tableoid"),
        &format!("the system column {name}"),
    )
}

impl Binder<'_> {
    /// Runs `bind` with `scope` as the innermost.
    pub(super) fn within<T>(
        &mut self,
        scope: Scope,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.scopes.push(scope);
        let result = bind(self);
        self.scopes.pop();
        result
    }

    pub(super) fn scope(&self) -> &Scope {
        self.scopes.last().expect("expressions are bound within a scope")
    }

    /// The level of the innermost scope.
    pub(super) fn level(&self) -> Level {
        Level(self.scopes.len() - 1)
    }

    /// The column with this name, qualified or not.
    pub(super) fn column(&mut self, parts: &[&str]) -> Result<Typed> {
        let found = self.field(parts)?.map(|(level, it)| (self.reference(level, it), it.domain));
        self.last_domain = found.as_ref().and_then(|(_, domain)| *domain);
        found.map_or_else(|| self.relation_as_value(parts), |(value, _)| Ok(value))
    }

    /// Its field, unless the name is that of a whole relation.
    pub(super) fn field(&self, parts: &[&str]) -> Result<Option<(Level, &Field)>> {
        let (name, qualifier) = parts.split_last().ok_or_else(ast::malformed)?;
        if !qualifier.is_empty() {
            let (level, relation) = self.qualifier(qualifier)?;
            self.budget.charge(relation.fields.len() / COMPARED_NAMES_PER_NODE)?;
            let Some(field) =
                find(&relation.fields, name)?.or(find(&relation.system_fields, name)?)
            else {
                refuse_system_column(name)?;
                bail!(UNDEFINED_COLUMN, "column {}.{name} does not exist", relation.name);
            };
            return Ok(Some((level, field)));
        }
        for (level, scope) in self.visible_scopes() {
            self.budget.charge(scope.fields.len() / COMPARED_NAMES_PER_NODE)?;
            let mut system = scope.relations.iter().flat_map(|it| &it.system_fields);
            let found = find(&scope.fields, name)?;
            if let Some(field) = found.or_else(|| system.find(|it| it.name == *name)) {
                return Ok(Some((level, field)));
            }
        }
        if self.qualifier(parts).is_err() {
            refuse_system_column(name)?;
            bail!(UNDEFINED_COLUMN, "column \"{name}\" does not exist");
        }
        Ok(None)
    }

    /// What `t` or `t.*` is as one value: a record, or the result of a function that has only one column.
    pub(super) fn relation_as_value(&self, name: &[&str]) -> Result<Typed> {
        let (level, relation) = self.qualifier(name)?;
        if relation.scalar {
            return Ok(self.reference(level, &relation.fields[0]));
        }
        self.takes_whole_rows.set(true);
        // In PostgreSQL the record would follow the change, whereas `*` would not.
        if relation.is_outdated {
            return Err(Error::unsupported(
                "a change to the columns of a row that a view or a constraint takes whole",
            )
            .with_hint("Drop that first, or have it list its columns."));
        }
        let exists = match relation.witness {
            _ if !relation.may_be_absent => Expr::TRUE,
            Some(place) => !self.reference(level, &relation.fields[place]).0.is_null(),
            // A row id is no field.
            None if let Some(&column) = relation.key.first().or(relation.marker.as_ref()) => {
                let row_id = Field::new("", Type::Uuid, column);
                !self.reference(level, &row_id).0.is_null()
            }
            None => {
                return Err(unmarked_row());
            }
        };
        self.budget.charge(relation.fields.len() * ROW_FIELD_NODES)?;
        let mut fields = self.star(name)?;
        fields.iter_mut().zip(&relation.declared).for_each(|(field, own)| field.0.clone_from(own));
        fields.retain(|field| Some(&field.0) != relation.masked.as_ref());
        let (record, ty) = Resolver::record(fields)?;
        Ok((if exists == Expr::TRUE { record } else { Expr::when(exists, record, Expr::NULL) }, ty))
    }

    /// The columns of `*` or `qualifier.*`.
    pub(super) fn star(&self, qualifier: &[&str]) -> Result<Vec<(String, Typed)>> {
        Ok(self.star_targets(qualifier)?.into_iter().map(|it| (it.name, it.value)).collect())
    }

    /// Likewise, with their collations.
    pub(super) fn star_targets(&self, qualifier: &[&str]) -> Result<Vec<Target>> {
        let (level, fields) = if qualifier.is_empty() {
            if self.scope().relations.is_empty() {
                bail!(SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
            }
            (self.level(), &self.scope().fields)
        } else {
            let (level, relation) = self.qualifier(qualifier)?;
            (level, &relation.fields)
        };
        self.budget.charge(fields.len() * STAR_FIELD_NODES)?;
        let target = |field: &Field| Target {
            name: field.name.clone(),
            value: self.reference(level, field),
            collation: field.collation.clone(),
            domain: field.domain,
        };
        Ok(fields.iter().map(target).collect())
    }

    pub(super) fn qualifier(&self, parts: &[&str]) -> Result<(Level, &Relation)> {
        let written = crate::viewpoint::qualified_name(parts)?;
        let (schema, name) = (&written.schemaname, &written.relname);
        if !written.catalogname.is_empty() && self.vocabulary.is_none() {
            self.viewpoint.qualifier(&written)?;
        }
        let mut all = self.visible_scopes().flat_map(|(level, scope)| {
            let named = scope.relations_named(name);
            named.filter(|it| schema.is_empty() || it.schema == *schema).map(move |it| (level, it))
        });
        let found = all.next();
        if found.zip(all.next()).is_some_and(|(first, second)| first.0 == second.0) {
            bail!(AMBIGUOUS_ALIAS, "table reference \"{name}\" is ambiguous");
        }
        found.ok_or_else(|| {
            let hidden = self.scopes.iter().any(|scope| scope.relation(name).is_some());
            let problem = if hidden { "invalid reference to" } else { "missing" };
            let message = format!("{problem} FROM-clause entry for table \"{name}\"");
            Error::new(SqlState::UNDEFINED_TABLE, message)
        })
    }

    fn visible_scopes(&self) -> impl Iterator<Item = (Level, &Scope)> {
        let scopes = self.scopes.iter().enumerate().rev();
        scopes.filter(|(_, scope)| !scope.hidden).map(|(level, scope)| (Level(level), scope))
    }

    pub(super) fn reference(&self, level: Level, field: &Field) -> Typed {
        self.collations.meet(&field.collation, &field.ty);
        let own = level == self.level();
        let expr = if own { Expr::Column(field.column) } else { level.value(field.column) };
        (self.constant_argument(level, field.column).unwrap_or(expr), field.ty.clone())
    }
}
