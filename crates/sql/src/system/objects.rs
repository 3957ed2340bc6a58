//! One database as PostgreSQL would see it: relations and constraints, each with an oid.
//!
//! Only what a user made and can use is shown. A tool that compares schemas would otherwise try to
//! drop the indexes that Weir builds for itself.

use weir_expr::SortKey;
use weir_plan::{
    Belonging, Check, Column, ForeignKey, Index, IndexClauses, NamespaceId, Object, ObjectId,
    Partial, Sequence, Table, Timing, View,
};
use weir_types::Type;

use super::{INFORMATION_SCHEMA, SYSTEM_SCHEMAS, TABLES};
use crate::viewpoint::Viewpoint;

/// Constraints and defaults have no ids, so their oids are made up, from here on.
pub(super) const FIRST_PART_OID: u32 = 1 << 30;

/// Gives each part an oid that follows from its owner and its name, so that no other DDL hands it to another part.
#[derive(Default)]
pub(super) struct PartOids(weir_types::HashSet<u32>);

impl PartOids {
    /// How many oids there are for each kind of part.
    pub const COUNT: u32 = 1 << 28;

    /// The oid, counted from `first`, of the part `name` of the object whose oid is `owner`.
    pub fn of(&mut self, first: u32, owner: u32, name: &str) -> u32 {
        let hash = crc32fast::hash(&[&owner.to_le_bytes(), name.as_bytes()].concat());
        let mut oids = (hash % Self::COUNT..).map(|it| first + it % Self::COUNT);
        oids.find(|&oid| self.0.insert(oid)).expect("a catalog has fewer parts than that")
    }
}

/// A row of `pg_class`.
pub(crate) struct Relation<'a> {
    pub oid: u32,
    pub belongs: Belonging,
    pub name: &'a str,
    pub kind: Kind<'a>,
    pub comment: Option<&'a str>,
}

pub(crate) enum Kind<'a> {
    Table(&'a Table),
    View(&'a View),
    Index(Key<'a>),
    Sequence(&'a Sequence),
    System(&'static super::SystemTable),
}

/// An index of a table, or a reader that `CREATE INDEX` gave to a view.
pub(crate) struct Key<'a> {
    pub on: &'a Object,
    pub columns: &'a [usize],
    pub clauses: &'a IndexClauses,
    pub unique: bool,
    pub primary: bool,
    /// The `WHERE` of a partial index, and the table that it tests.
    pub partial: Option<(&'a Partial, &'a Table)>,
}

impl Key<'_> {
    /// Its own columns, and then those that it includes.
    pub fn all_columns(&self) -> Vec<usize> {
        [self.columns, &self.clauses.included].concat()
    }

    pub fn described(&self) -> Vec<Column> {
        let all = columns_of(self.on);
        let name =
            |column: &Column| if column.hidden { "expr".to_owned() } else { column.name.clone() };
        self.all_columns()
            .iter()
            .map(|&c| Column {
                is_ascii: all[c].is_ascii,
                ..Column::new(name(&all[c]), all[c].ty.clone())
            })
            .collect()
    }

    /// The `attnum` of a column of its relation, or zero for an expression.
    pub fn attnum(&self, column: usize) -> i64 {
        if let Object::Table(table) = self.on { table.attnum(column) } else { column as i64 + 1 }
    }

    /// The order that was asked for in one of its columns.
    pub fn order(&self, column: usize) -> SortKey {
        let asked = self.clauses.orders.iter().find(|order| order.column == column);
        asked.copied().unwrap_or(SortKey::ascending(column))
    }
}

fn columns_of(object: &Object) -> Vec<Column> {
    match object {
        Object::Table(table) => table.columns.clone(),
        Object::View(view) => view_columns(view),
        _ => Vec::new(),
    }
}

fn view_columns(view: &View) -> Vec<Column> {
    view.query
        .columns
        .iter()
        .map(|column| Column {
            comment: view.column_comments.get(&column.name).cloned(),
            is_ascii: column.is_ascii,
            ..Column::new(&column.name, column.ty.clone())
        })
        .collect()
}

impl Relation<'_> {
    /// What privileges on it are granted on, if it has any.
    pub fn id(&self) -> Option<ObjectId> {
        match self.kind {
            Kind::Table(table) => Some(ObjectId::Table(table.id)),
            Kind::View(view) => Some(ObjectId::View(view.id)),
            Kind::Sequence(sequence) => Some(ObjectId::Sequence(sequence.id)),
            Kind::Index(_) | Kind::System(_) => None,
        }
    }

    /// Its `relkind`.
    pub fn letter(&self) -> &'static str {
        match self.kind {
            Kind::View(view) if view.materialized => "m",
            Kind::View(_) => "v",
            Kind::System(_) if self.belongs.schema == INFORMATION_SCHEMA => "v",
            Kind::Table(_) | Kind::System(_) => "r",
            Kind::Index(_) => "i",
            Kind::Sequence(_) => "S",
        }
    }

    /// Its columns that have not been dropped, each with its `attnum`.
    pub fn columns(&self) -> impl Iterator<Item = (i64, Column)> + use<> {
        self.places().filter(|(_, column)| !column.dropped)
    }

    /// Those, and the dropped ones.
    pub fn places(&self) -> impl Iterator<Item = (i64, Column)> + use<> {
        let columns = match &self.kind {
            Kind::Table(table) => table.columns[..table.published_width()].to_vec(),
            Kind::View(view) => view_columns(view),
            Kind::Index(key) => key.described(),
            Kind::Sequence(_) => vec![Column::new("last_value", Type::Int8)],
            Kind::System(table) => {
                table.columns().map(|c| Column::new(c.name, c.ty.clone())).collect()
            }
        };
        (1..).zip(columns.into_iter().filter(|it| !it.hidden))
    }
}

pub(crate) fn schema_ids(at: &Viewpoint) -> impl Iterator<Item = NamespaceId> {
    SYSTEM_SCHEMAS.iter().map(|(id, _)| *id).chain(at.schemas().map(|schema| schema.id))
}

pub(crate) fn tables<'a>(at: &Viewpoint<'a>) -> impl Iterator<Item = &'a Table> {
    at.catalog.tables().map(|it| &**it).filter(|table| at.has(table.belongs.schema))
}

pub(crate) fn views<'a>(at: &Viewpoint<'a>) -> impl Iterator<Item = &'a View> {
    at.catalog.views().map(|it| &**it).filter(|view| at.has(view.belongs.schema))
}

pub(crate) fn sequences<'a>(at: &Viewpoint<'a>) -> impl Iterator<Item = &'a Sequence> {
    at.catalog.sequences().map(|it| &**it).filter(|sequence| at.has(sequence.belongs.schema))
}

/// Whether `pg_attrdef` has a row for `column`. It holds the expressions of generated columns too.
pub(crate) fn has_default(column: &Column) -> bool {
    column.generated.is_some() || column.default.is_some() && column.identity.is_none()
}

/// Each default that a user gave to a column: its oid, its table, and the column's `attnum`.
pub(crate) fn defaults<'a>(
    at: &Viewpoint<'a>,
) -> impl Iterator<Item = (u32, &'a Table, i64, &'a Column)> {
    let columns = tables(at).flat_map(|table| table.visible_columns().map(move |it| (table, it)));
    let filled = columns.filter(|(_, (_, it))| has_default(it));
    (FIRST_PART_OID..)
        .zip(filled)
        .map(|(oid, (table, (number, column)))| (oid, table, table.attnum(number), column))
}

pub(crate) fn relations<'a>(at: &Viewpoint<'a>) -> Vec<Relation<'a>> {
    let (catalog, mut relations) = (at.catalog, Vec::new());
    for object in catalog.objects().filter(|it| at.has(catalog.belonging(it).schema)) {
        let mut add = |oid, name, kind, comment| {
            relations.push(Relation {
                oid,
                belongs: catalog.belonging(object),
                name,
                kind,
                comment,
            });
        };
        let (oid, name) = (object.oid(), object.name());
        match object {
            Object::Table(table) if !table.is_visible() => {}
            Object::Table(table) => add(oid, name, Kind::Table(table), table.comment.as_deref()),
            Object::Enum(_) | Object::Routine(_) | Object::Domain(_) => {}
            Object::Sequence(sequence) => {
                add(oid, name, Kind::Sequence(sequence), sequence.comment.as_deref())
            }
            Object::Index(index) if index.ready && !index.implicit => {
                let on = catalog.object(weir_plan::ObjectId::Table(index.table));
                let on = on.expect("an index has a table");
                let primary = matches!(on, Object::Table(table) if table.primary == index.id);
                let partial =
                    index.partial.as_ref().zip(catalog.table(index.table).map(|it| &**it));
                let key = Key {
                    on,
                    clauses: &index.clauses,
                    columns: &index.columns,
                    unique: index.is_exclusive(),
                    primary,
                    partial,
                };
                add(oid, name, Kind::Index(key), index.clauses.comment.as_deref());
            }
            Object::View(view) => {
                add(oid, name, Kind::View(view), view.comment.as_deref());
                for reader in &view.readers {
                    let Some(name) = &reader.name else { continue };
                    let key = Key {
                        on: object,
                        columns: &reader.key,
                        clauses: &reader.clauses,
                        unique: reader.clauses.is_unique,
                        primary: false,
                        partial: None,
                    };
                    add(reader.oid(), name, Kind::Index(key), reader.clauses.comment.as_deref());
                }
            }
            Object::Index(_) => {}
        }
    }
    relations.extend(TABLES.iter().map(|table| Relation {
        oid: table.id.0,
        belongs: Belonging { schema: table.schema, ..Belonging::default() },
        name: table.name,
        kind: Kind::System(table),
        comment: None,
    }));
    relations
}

/// A row of `pg_constraint`.
pub(crate) struct Constraint<'a> {
    pub oid: u32,
    pub name: &'a str,
    pub table: &'a Table,
    pub rule: Rule<'a>,
}

pub(crate) enum Rule<'a> {
    Primary(&'a Index),
    Unique(&'a Index),
    Check(&'a Check),
    Foreign { key: &'a ForeignKey, parent: &'a Table, index: &'a Index },
}

impl Constraint<'_> {
    /// Whether every row is known to meet it.
    pub fn is_valid(&self) -> bool {
        !matches!(
            self.rule,
            Rule::Check(Check { not_valid: true, .. })
                | Rule::Foreign { key: ForeignKey { not_valid: true, .. }, .. }
        )
    }

    /// Whether it is deferrable, and whether it is initially deferred.
    pub fn deferral(&self) -> [bool; 2] {
        let timing = match self.rule {
            Rule::Foreign { key, .. } => key.timing,
            Rule::Unique(index) => index.clauses.timing,
            _ => Timing::NotDeferrable,
        };
        [timing != Timing::NotDeferrable, timing == Timing::InitiallyDeferred]
    }

    /// Its `contype`, and its kind in the standard's words.
    pub fn kind(&self) -> (&'static str, &'static str) {
        match self.rule {
            Rule::Primary(_) => ("p", "PRIMARY KEY"),
            Rule::Unique(_) => ("u", "UNIQUE"),
            Rule::Check(_) => ("c", "CHECK"),
            Rule::Foreign { .. } => ("f", "FOREIGN KEY"),
        }
    }

    /// The columns of its table that it constrains.
    pub fn columns(&self) -> Vec<usize> {
        match self.rule {
            Rule::Primary(index) | Rule::Unique(index) => index.columns.clone(),
            Rule::Check(check) => check.expr.columns().into_iter().collect(),
            Rule::Foreign { key, .. } => key.as_written(&key.columns),
        }
    }
}

pub(crate) fn constraints<'a>(at: &Viewpoint<'a>) -> Vec<Constraint<'a>> {
    let (catalog, mut constraints, mut oids) = (at.catalog, Vec::new(), PartOids::default());
    for table in tables(at) {
        let keys = catalog.indexes_of(table.id).iter().filter(|i| i.ready && i.constraint);
        let keys = keys.map(|index| match index.id == table.primary {
            true => (&index.name, Rule::Primary(index)),
            false => (&index.name, Rule::Unique(index)),
        });
        let checks = table.own_checks().map(|check| (&check.name, Rule::Check(check)));
        let foreign = table.foreign_keys.iter().filter_map(|key| {
            let index = catalog.index(key.references)?;
            Some((&key.name, Rule::Foreign { key, parent: catalog.table(index.table)?, index }))
        });
        for (name, rule) in keys.chain(checks).chain(foreign) {
            let oid = oids.of(FIRST_PART_OID, table.oid(), name);
            constraints.push(Constraint { oid, name, table, rule });
        }
    }
    constraints
}
