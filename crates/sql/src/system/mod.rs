//! System tables: `pg_catalog`, `information_schema`, and Weir's own.
//!
//! None is stored. To a plan each is a table with an id that no catalog hands out, and its rows are
//! made when a one-off query reads it: from the catalog that the statement sees, or by the worker
//! that runs it. No definition may depend on one, since no change to one ever reaches the log.

mod activity;
pub(crate) mod definitions;
pub(crate) mod objects;
mod postgres;
mod standard;

use std::sync::LazyLock;

use weir_plan::Catalog;
use weir_types::{Row, TableId, Type, Value};

/// A schema. There are these three, and no way to make another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Schema {
    Catalog = 11,
    Public = 2200,
    Information = 13000,
}

impl Schema {
    pub const ALL: [Schema; 3] = [Schema::Catalog, Schema::Public, Schema::Information];

    pub fn name(self) -> &'static str {
        match self {
            Schema::Catalog => "pg_catalog",
            Schema::Public => "public",
            Schema::Information => "information_schema",
        }
    }

    pub fn oid(self) -> u32 {
        self as u32
    }
}

/// Where the rows of a system table come from.
#[derive(Clone, Copy)]
enum Source {
    /// Weir has none of what it lists.
    Empty,
    /// Each row has a value for each column that is not constant.
    Catalog(fn(&Catalog) -> Vec<Vec<Value>>),
    /// The worker that runs the query, which knows the table by its name.
    Worker,
}

/// A table's oid, name, columns and source. Each column is `name:type`, or `name:type=text` if it is
/// the same in all rows. `NULL` is NULL.
struct Declaration(u32, &'static str, &'static str, Source);

/// Weir's own, which are in `pg_catalog` so that they need no qualification.
static WEIR: &[Declaration] = &[
    Declaration(
        12500,
        "weir_workers",
        "id:int4 address:text zone:text up:bool draining:bool",
        Source::Worker,
    ),
    Declaration(
        12501,
        "weir_homes",
        "shard:int4 shards:int4 worker:int4 is_here:bool",
        Source::Worker,
    ),
    Declaration(
        12510,
        "weir_migrations",
        "id:int8 objects:text phase:text rows_done:int8 rows_expected:int8 rows_per_second:int8 seconds_left:int8",
        Source::Worker,
    ),
    Declaration(
        12511,
        "weir_views",
        "name:text key:text kept:text condition:text reads_per_second:float8 hit_ratio:float8 lag_ms:float8 bytes:int8 keys:int8",
        Source::Worker,
    ),
    Declaration(
        12512,
        "weir_hot_keys",
        "name:text key:text value:text reads_per_second:float8",
        Source::Worker,
    ),
    Declaration(
        12513,
        "weir_operators",
        "name:text key:text id:int4 inputs:int4[] operator:text detail:text kept:text shared_with:text[]",
        Source::Worker,
    ),
    Declaration(
        12514,
        "weir_worker_activity",
        "address:text fresh:bool reads:int8 writes:int8 view_bytes:int8",
        Source::Worker,
    ),
    Declaration(
        12515,
        "weir_health",
        "healthy:bool problems:text[] advice:text[] replicas:int4 replicas_wanted:int4 moving_shards:int4",
        Source::Worker,
    ),
    Declaration(
        12520,
        "weir_backup",
        "position:int8 image:text tables:text[] statements:text[]",
        Source::Worker,
    ),
];

/// Builds one row of a system table from values of any types.
macro_rules! row {
    ($($value:expr),* $(,)?) => { vec![$(weir_types::Value::from($value)),*] };
}
use row;

/// A table whose rows are computed rather than stored.
pub struct SystemTable {
    pub(crate) id: TableId,
    pub(crate) schema: Schema,
    name: &'static str,
    pub(crate) columns: Vec<SystemColumn>,
    source: Source,
}

pub(crate) struct SystemColumn {
    pub name: &'static str,
    pub ty: Type,
    constant: Option<Value>,
}

static TABLES: LazyLock<Vec<SystemTable>> = LazyLock::new(|| {
    let schemas = [
        (Schema::Catalog, postgres::TABLES),
        (Schema::Catalog, WEIR),
        (Schema::Catalog, activity::TABLES),
        (Schema::Information, standard::TABLES),
    ];
    let tables = schemas.into_iter().flat_map(|(schema, declarations)| {
        declarations.iter().map(move |&Declaration(oid, name, columns, source)| {
            let columns = columns.split_whitespace().map(SystemColumn::parse).collect();
            SystemTable { id: TableId(oid), schema, name, columns, source }
        })
    });
    tables.collect()
});

impl SystemColumn {
    fn parse(declaration: &'static str) -> SystemColumn {
        let (name, rest) = declaration.split_once(':').expect("a column has a type");
        let (ty, text) = rest.split_once('=').map_or((rest, None), |(ty, text)| (ty, Some(text)));
        let ty = Type::from_name(ty).expect("declarations name real types");
        let constant = text.map(|text| match text {
            "NULL" => Value::Null,
            text => Value::parse_text(&ty, text).expect("a constant suits its column"),
        });
        SystemColumn { name, ty, constant }
    }
}

impl SystemTable {
    /// The system table that a plan reads by this id.
    pub fn with_id(id: TableId) -> Option<&'static SystemTable> {
        TABLES.iter().find(|table| table.id == id)
    }

    /// The one that `schema.name` means. An empty schema is `pg_catalog`, which is always searched.
    pub(crate) fn named(schema: &str, name: &str) -> Option<&'static SystemTable> {
        let schema = if schema.is_empty() { Schema::Catalog.name() } else { schema };
        TABLES.iter().find(|table| table.name == name && table.schema.name() == schema)
    }

    /// Whether `name` alone means one of PostgreSQL's catalogs, even if a user's relation has it too.
    /// Weir's own tables give way instead, since an application cannot know to avoid their names.
    pub(crate) fn hides(name: &str) -> bool {
        name.starts_with("pg_") && (name == "pg_settings" || Self::named("", name).is_some())
    }

    /// Its name, without its schema.
    pub fn name(&self) -> &'static str {
        self.name
    }

    /// Whether it tells of the running cluster, rather than of the catalog. The map of replicas is
    /// for applications, and gives away no address.
    pub(crate) fn is_for_operators(&self) -> bool {
        matches!(self.source, Source::Worker) && self.name != "weir_homes" && !self.lists_sessions()
    }

    /// Its rows, unless only a worker knows them.
    pub fn rows(&self, catalog: &Catalog) -> Option<Vec<Row>> {
        match self.source {
            Source::Empty => Some(Vec::new()),
            Source::Catalog(rows) => {
                Some(rows(catalog).into_iter().map(|r| self.fill(r)).collect())
            }
            Source::Worker => None,
        }
    }

    /// A whole row, given the values of the columns that are not constant.
    pub fn fill(&self, values: Vec<Value>) -> Row {
        let mut values = values.into_iter();
        let value = |column: &SystemColumn| {
            column.constant.clone().or_else(|| values.next()).expect("a value for each column")
        };
        let row = self.columns.iter().map(value).collect();
        assert!(values.next().is_none(), "a row of {} is too long", self.name);
        row
    }
}
