//! Indexes: those that users ask for, and those that views and foreign keys need.
//!
//! An index changes hands rather than being built twice. Asking for one that Weir has made already
//! just names it, and dropping one that something relies on just takes its name away.

use std::collections::BTreeSet;

use pg_query::Node;
use pg_query::protobuf::{IndexElem, IndexStmt, SortByDir, SortByNulls};
use weir_expr::{Expr, SortKey};
use weir_plan::{
    Catalog, Definition, Index, IndexClauses, Object, ObjectId, Partial, Sieve, Table,
};
use weir_types::{Error, IndexId, Result, SqlState, TableId, Type, fuel};

use super::editor::{Editor, index_name_parts, wrong_kind};
use super::{method, storage};
use crate::ast::{cast, refuse};
use crate::bind::{self, Text, computed};
use crate::viewpoint::Viewpoint;

/// As in PostgreSQL.
const MAX_COLUMNS: usize = 32;

impl Editor {
    pub(super) fn create_index(&mut self, create: &IndexStmt) -> Result<()> {
        storage::check_place(&create.table_space, "")?;
        method::check(create)?;
        check_width(create.index_params.len() + create.index_including_params.len())?;
        let relation = self.subject(create.relation.as_ref())?;
        let elements = create.index_params.iter().map(|it| Ok(&**cast!(it, IndexElem)));
        let elements: Vec<&IndexElem> = elements.collect::<Result<_>>()?;
        let name_of =
            |it: &&IndexElem| it.expr.as_deref().map_or(it.name.clone(), computed::indexed_name);
        let columns = Vec::from_iter(elements.iter().map(name_of));
        let columns = Vec::from_iter(columns.iter().map(String::as_str));
        let included = included_names(&create.index_including_params)?;
        let parts = [&[relation.name()], &columns[..], &included].concat();
        let schema = self.catalog.belonging(&relation).schema;
        let name = match create.idxname.as_str() {
            "" => self.choose_name(schema, &index_name_parts(&parts), "idx"),
            name => name.to_owned(),
        };
        if !self.claim(schema, &name, create.if_not_exists)? {
            return Ok(());
        }
        self.notices.extend(method::caveat(&name, &create.access_method));
        match relation {
            Object::Table(table) => {
                let included = numbers(&included, |name| table.column_named(name))?;
                let predicate = create.where_clause.as_deref();
                let predicate = predicate.map(|node| {
                    bind::predicate(Text::New(node, &self.zone, &self.path), &table, &self.catalog)
                });
                let predicate = predicate.transpose()?;
                let condition = predicate.as_ref().map(|(condition, _)| condition);
                let keys = elements
                    .iter()
                    .map(|it| self.indexed_column(&table, it, create.unique, condition));
                let keys: Vec<usize> = keys.collect::<Result<_>>()?;
                let table = self.table(table.id);
                let typed = keys.iter().map(|&it| (it, &table.columns[it].ty));
                let clauses = clauses(create, included, typed, &self.viewpoint())?;
                let mut seen = BTreeSet::new();
                let columns = keys.into_iter().filter(|&it| seen.insert(it)).collect();
                self.index_table(&table, name, (columns, clauses), create.unique, predicate)
            }
            Object::View(view) if view.materialized => {
                refuse(create.where_clause.is_some(), "a partial index on a materialized view")?;
                refuse(create.nulls_not_distinct, "NULLS NOT DISTINCT on a materialized view")?;
                let has_expression = elements.iter().any(|it| it.expr.is_some());
                refuse(has_expression, "an index on an expression of a materialized view")?;
                self.index_view(&view, name, create, (&columns, &included))
            }
            other => Err(wrong_kind(other.name(), "table or materialized view")),
        }
    }

    /// The column of `table` that an element of an index names, or that holds its expression.
    fn indexed_column(
        &mut self,
        table: &Table,
        element: &IndexElem,
        unique: bool,
        predicate: Option<&Expr>,
    ) -> Result<usize> {
        let Some(expr) = element.expr.as_deref() else {
            return Ok(numbers(&[&element.name], |name| table.column_named(name))?[0]);
        };
        let (held, ty) =
            computed::indexed(Text::New(expr, &self.zone, &self.path), table, &self.catalog)?;
        // A cast that changes no value now still says what is unique once the column has another type.
        if unique && held.expr.as_column().is_some_and(|it| table.columns[it].ty != ty) {
            return self.add_holder(table.id, held, ty);
        }
        self.column_for(table.id, (held, ty), predicate)
    }

    fn index_table(
        &mut self,
        table: &Table,
        name: String,
        (columns, clauses): (Vec<usize>, IndexClauses),
        unique: bool,
        predicate: Option<(Expr, Definition)>,
    ) -> Result<()> {
        check_key_types(columns.iter().map(|&column| &table.columns[column].ty))?;
        let sieve = predicate.as_ref().filter(|_| self.may_be_sparse).map(|(it, _)| Sieve::of(it));
        let sieve = sieve.unwrap_or_default();
        let twins = self.catalog.indexes_of(table.id).iter();
        let twins = twins.filter(|it| sieve.is_open() && !it.is_sparse());
        let twins =
            twins.filter(|it| it.implicit && it.columns == columns && it.reordered.is_empty());
        let (whole, narrow): (Vec<_>, Vec<_>) = twins.cloned().partition(|it| it.held.is_none());
        let twin = whole.first().filter(|it| !unique && self.may_adopt(it, clauses.equates_nulls));
        let twin = twin.map(|it| Index::clone(it));
        let index = match twin
            .or_else(|| self.spare_index(table.id, &columns, &sieve, clauses.equates_nulls))
        {
            Some(adopted) => adopted,
            None => Index {
                replaces: narrow
                    .iter()
                    .flat_map(|it| it.replaces.iter().chain([&it.id]))
                    .copied()
                    .collect(),
                ..Index::new(IndexId(self.fresh_id()), table.id, columns)
            },
        };
        self.put(Index {
            name,
            unique: unique && predicate.is_none(),
            implicit: false,
            clauses,
            partial: predicate.map(|(predicate, definition)| Partial {
                predicate,
                definition,
                unique,
                sieve,
            }),
            ..index
        });
        Ok(())
    }

    /// An index that starts with `columns`, made if there is none.
    pub(super) fn index_for(&mut self, table: TableId, columns: &[usize]) -> IndexId {
        let mut existing = self.catalog.indexes_of(table).iter();
        if let Some(index) = existing.find(|index| index.key_columns().starts_with(columns)) {
            return index.id;
        }
        let id = IndexId(self.fresh_id());
        self.disown(&Index::new(id, table, columns.to_vec()));
        id
    }

    /// Makes sure that the rows which refer to a key can be looked up.
    pub(super) fn index_references(&mut self, table: TableId, columns: &[usize]) -> Result<()> {
        fuel::check_stop()?;
        if !self.catalog.indexes_of(table).iter().any(|index| index.leads_with(columns)) {
            self.index_for(table, columns);
        }
        Ok(())
    }

    /// Leaves an index to whatever relies on it. If nothing does, it is among the [`unused`].
    pub(super) fn disown(&mut self, index: &Index) {
        let name = self.implicit_name(index);
        self.put(Index {
            name,
            unique: false,
            constraint: false,
            implicit: true,
            partial: index.partial_as_stored(),
            clauses: IndexClauses::default(),
            ..index.clone()
        });
    }
}

/// The materializations, shadows and implicit indexes that no view and no foreign key needs, apart from the
/// indexes that are `wanted`.
pub fn unused(catalog: &Catalog, wanted: impl Fn(IndexId) -> bool) -> Vec<ObjectId> {
    let readers = catalog.views().flat_map(|view| &view.readers);
    let mut needed: BTreeSet<IndexId> =
        readers.flat_map(|reader| &reader.indexes).copied().collect();
    for table in catalog.tables() {
        for key in &table.foreign_keys {
            needed.extend(catalog.index_for_key(table.id, key).map(|index| index.id));
        }
    }
    // The widest of each order comes last, and takes over from all the others.
    for index in catalog.indexes().filter(|index| index.ready) {
        if catalog.replaced_by(index).filter(|replaced| needed.remove(replaced)).count() > 0 {
            needed.insert(index.id);
        }
    }
    let is_unused = |index: &Index| {
        index.implicit && index.ready && !needed.contains(&index.id) && !wanted(index.id)
    };
    // Whoever needs any index of a materialization needs its primary key too.
    let tables = catalog
        .all_tables()
        .filter(|table| !table.is_visible())
        .filter(|table| catalog.indexes_of(table.id).iter().all(|index| is_unused(index)));
    let tables = BTreeSet::from_iter(tables.map(|table| table.id));
    let is_kept = |index: &Index| {
        catalog.table(index.table).is_some_and(|t| t.primary == index.id && !tables.contains(&t.id))
    };
    let indexes = catalog.indexes().filter(|index| is_unused(index) && !is_kept(index));
    indexes
        .map(|index| ObjectId::Index(index.id))
        .chain(tables.iter().copied().map(ObjectId::Table))
        .collect()
}

/// The clauses of an index whose elements stand for these `keys`, each a column and its type.
pub(super) fn clauses<'a>(
    create: &IndexStmt,
    included: Vec<usize>,
    keys: impl Iterator<Item = (usize, &'a Type)>,
    at: &Viewpoint,
) -> Result<IndexClauses> {
    let using = create.access_method.as_str();
    let is_hash = using == "hash";
    let other_method = (!is_hash && using != "btree").then(|| using.into());
    let options = storage::set(&[], &create.options, storage::OF_INDEX)?;
    let mut clauses = IndexClauses {
        equates_nulls: create.nulls_not_distinct,
        is_hash,
        other_method,
        included,
        options,
        ..IndexClauses::default()
    };
    for (element, (column, ty)) in create.index_params.iter().zip(keys) {
        fuel::check_stop()?;
        let element: &IndexElem = cast!(element, IndexElem);
        if !element.collation.is_empty() {
            crate::bind::collation::is_ascii(&element.collation, ty)?;
        }
        let descending = element.ordering() == SortByDir::SortbyDesc;
        let nulls_first = match element.nulls_ordering() {
            SortByNulls::SortbyNullsDefault => descending,
            place => place == SortByNulls::SortbyNullsFirst,
        };
        let order = SortKey { column, descending, nulls_first };
        clauses.orders.extend((descending || nulls_first).then_some(order));
        let class = method::operator_class(using, element, ty, at)?;
        // It would tell cases apart.
        let is_of_text = *ty == Type::Citext
            && !element.opclass.is_empty()
            && !crate::ast::names(&element.opclass)?.iter().any(|it| it.starts_with("citext"));
        refuse(
            create.unique && is_of_text,
            "a unique index of citext by an operator class of text",
        )?;
        clauses.classes.extend(class.map(|class| (column, class)));
    }
    Ok(clauses)
}

/// The columns of `INCLUDE`.
fn included_names(elements: &[Node]) -> Result<Vec<&str>> {
    let mut names = Vec::new();
    for element in elements {
        let element: &IndexElem = cast!(element, IndexElem);
        let is_plain =
            element.expr.is_none() && element.opclass.is_empty() && element.collation.is_empty();
        refuse(!is_plain, "anything but a column in INCLUDE")?;
        names.push(element.name.as_str());
    }
    Ok(names)
}

/// The number of each named column, once.
pub(super) fn numbers(names: &[&str], find: impl Fn(&str) -> Option<usize>) -> Result<Vec<usize>> {
    let mut numbers = Vec::new();
    for name in names {
        fuel::check_stop()?;
        let number = find(name).ok_or_else(|| {
            Error::new(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist"))
        })?;
        if !numbers.contains(&number) {
            numbers.push(number);
        }
    }
    Ok(numbers)
}

/// Fails if a new index would have so many `columns`, with those of `INCLUDE`. An older one may have more.
pub(super) fn check_width(columns: usize) -> Result<()> {
    if columns > MAX_COLUMNS {
        let message = format!("cannot use more than {MAX_COLUMNS} columns in an index");
        return Err(Error::new(SqlState::TOO_MANY_COLUMNS, message));
    }
    Ok(())
}

pub(super) fn check_key_types<'a>(types: impl Iterator<Item = &'a Type>) -> Result<()> {
    for ty in types {
        weir_expr::Resolver::refuse_unknown_length(ty)?;
        if *ty == Type::Json {
            let message =
                "data type json has no default operator class for access method \"btree\"";
            return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
        }
    }
    Ok(())
}
