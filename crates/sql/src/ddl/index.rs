//! Indexes: those that users ask for, and those that views and foreign keys need.
//!
//! An index changes hands rather than being built twice. Asking for one that Weir has made already
//! just names it, and dropping one that something relies on just takes its name away.

use std::collections::BTreeSet;

use pg_query::protobuf::{IndexElem, IndexStmt, SortByDir, SortByNulls};
use pg_query::{Node, NodeEnum};
use weir_expr::{Expr, SortKey};
use weir_plan::{Catalog, Definition, Index, IndexClauses, Object, ObjectId, Partial, Table};
use weir_types::{Error, IndexId, Result, SqlState, TableId, Type, fuel};

use super::editor::{Editor, column_of, index_name_parts, wrong_kind};
use crate::ast::{self, bail, cast, refuse};
use crate::bind::{self, Text};

impl Editor {
    pub(super) fn create_index(&mut self, create: &IndexStmt) -> Result<()> {
        let method = &create.access_method;
        refuse(!matches!(method.as_str(), "btree" | "hash"), &format!("an index USING {method}"))?;
        refuse(create.nulls_not_distinct, "NULLS NOT DISTINCT")?;
        refuse(!create.options.is_empty(), "a storage parameter")?;
        refuse(!create.table_space.is_empty(), "TABLESPACE")?;
        check_method(create)?;
        let relation = self.subject(create.relation.as_ref())?;
        let columns = column_names(&create.index_params)?;
        check_classes(&create.index_params, &relation)?;
        let included = column_names(&create.index_including_params)?;
        let parts = [&[relation.name()], &columns[..], &included].concat();
        let schema = self.catalog.belonging(&relation).schema;
        let name = match create.idxname.as_str() {
            "" => self.choose_name(schema, &index_name_parts(&parts), "idx"),
            name => name.to_owned(),
        };
        if !self.claim(schema, &name, create.if_not_exists)? {
            return Ok(());
        }
        match relation {
            Object::Table(table) => {
                let included = numbers(&included, |name| table.column_named(name))?;
                let columns = numbers(&columns, |name| table.column_named(name))?;
                let predicate = create.where_clause.as_deref();
                let predicate = predicate.map(|node| {
                    bind::predicate(Text::New(node, &self.zone, &self.path), &table, &self.catalog)
                });
                let predicate = predicate.transpose()?;
                let clauses = clauses(create, included, |name| column_of(&table, name))?;
                self.index_table(&table, name, (columns, clauses), create.unique, predicate)
            }
            Object::View(view) if view.materialized => {
                refuse(create.unique, "a unique index on a materialized view")?;
                refuse(create.where_clause.is_some(), "a partial index on a materialized view")?;
                self.index_view(&view, name, create, (&columns, &included))
            }
            other => Err(wrong_kind(other.name(), "table or materialized view")),
        }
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
        let mut existing = self.catalog.indexes_of(table.id).iter();
        let adopted = existing.find(|index| {
            index.implicit && !unique && index.columns == columns && index.reordered.is_empty()
        });
        let index = match adopted {
            Some(adopted) => Index::clone(adopted),
            None => Index::new(IndexId(self.fresh_id()), table.id, columns),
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
            partial: None,
            clauses: IndexClauses::default(),
            ..index.clone()
        });
    }
}

/// The stored tables and the implicit indexes that no view and no foreign key needs, apart from the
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
    let is_unused = |index: &Index| {
        index.implicit && index.ready && !needed.contains(&index.id) && !wanted(index.id)
    };
    // Whoever needs any index of a stored table needs its primary key too.
    let tables = catalog
        .stored_tables()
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

/// Whether an index's column is given a direction or a place for NULL.
fn is_ordered(element: &Node) -> bool {
    matches!(&element.node, Some(NodeEnum::IndexElem(element))
        if element.ordering() != SortByDir::SortbyDefault
            || element.nulls_ordering() != SortByNulls::SortbyNullsDefault)
}

/// An ordered index does all that a hash index would. What that cannot do is refused all the same.
fn check_method(create: &IndexStmt) -> Result<()> {
    if create.index_including_params.iter().any(is_ordered) {
        bail!(INVALID_OBJECT_DEFINITION, "including column does not support ASC/DESC options");
    }
    let features = [
        (create.unique, "unique indexes"),
        (!create.index_including_params.is_empty(), "included columns"),
        (create.index_params.len() > 1, "multicolumn indexes"),
        (create.index_params.iter().any(is_ordered), "ASC/DESC options"),
    ];
    match features.iter().find(|(is_used, _)| *is_used && create.access_method == "hash") {
        Some((_, what)) => {
            bail!(FEATURE_NOT_SUPPORTED, "access method \"hash\" does not support {what}")
        }
        None => Ok(()),
    }
}

/// The only operator classes are those for patterns, which take text.
fn check_classes(elements: &[Node], relation: &Object) -> Result<()> {
    for element in elements {
        fuel::check_stop()?;
        let element: &IndexElem = cast!(element, IndexElem);
        let ty = match relation {
            Object::Table(table) => table.column_named(&element.name).map(|c| &table.columns[c].ty),
            Object::View(view) => {
                view.query.columns.iter().find(|it| it.name == element.name).map(|it| &it.ty)
            }
            Object::Index(_) | Object::Sequence(_) | Object::Enum(_) => None,
        };
        if let ([class], Some(ty)) = (&ast::names(&element.opclass)?[..], ty)
            && !matches!(ty, Type::Text | Type::Varchar(_))
        {
            let ty = ty.base();
            bail!(DATATYPE_MISMATCH, "operator class \"{class}\" does not accept data type {ty}");
        }
    }
    Ok(())
}

pub(super) fn clauses(
    create: &IndexStmt,
    included: Vec<usize>,
    find: impl Fn(&str) -> Result<usize>,
) -> Result<IndexClauses> {
    let is_hash = create.access_method == "hash";
    let mut clauses = IndexClauses { is_hash, included, ..IndexClauses::default() };
    for element in &create.index_params {
        fuel::check_stop()?;
        let element: &IndexElem = cast!(element, IndexElem);
        let column = find(&element.name)?;
        let descending = element.ordering() == SortByDir::SortbyDesc;
        let nulls_first = match element.nulls_ordering() {
            SortByNulls::SortbyNullsDefault => descending,
            place => place == SortByNulls::SortbyNullsFirst,
        };
        let order = SortKey { column, descending, nulls_first };
        clauses.orders.extend((descending || nulls_first).then_some(order));
        let classes = ast::names(&element.opclass)?.into_iter();
        clauses.classes.extend(classes.map(|class| (column, class.to_owned())));
    }
    Ok(clauses)
}

/// The columns of an index.
fn column_names(elements: &[Node]) -> Result<Vec<&str>> {
    let mut names = Vec::new();
    for element in elements {
        let element: &IndexElem = cast!(element, IndexElem);
        refuse(element.expr.is_some(), "an index on an expression")?;
        // Under collation C, the classes for patterns order text as the default one does.
        let class = ast::names(&element.opclass)?;
        let is_default = matches!(class[..], [] | ["text_pattern_ops" | "varchar_pattern_ops"]);
        refuse(!is_default, "an operator class")?;
        refuse(!element.collation.is_empty(), "COLLATE in an index")?;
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
