//! System tables: `pg_catalog`, `information_schema`, and Weir's own.
//!
//! None is stored. To a plan each is a table with an id that no catalog hands out, and its rows are
//! made when a one-off query reads it: from the catalog that the statement sees, or by the worker
//! that runs it. No definition may depend on one, since no change to one ever reaches the log.

mod absent;
pub(crate) mod access;
mod classes;
pub(crate) mod comments;
pub(crate) mod definitions;
mod depend;
pub(crate) mod domains;
mod monitoring;
pub(crate) mod objects;
mod postgres;
pub(crate) mod routines;
mod standard;
mod statistics;

use std::sync::LazyLock;

use weir_plan::{Catalog, NamespaceId, ObjectId, Privilege, RoleId, SearchPath, SystemRead};
use weir_types::{Error, Row, SequenceId, TableId, Type, Value};

use crate::viewpoint::Viewpoint;

pub(crate) const PG_CATALOG: NamespaceId = NamespaceId(11);
const INFORMATION_SCHEMA: NamespaceId = NamespaceId(13000);
/// The schemas that every database has, and that no catalog holds.
pub(crate) const SYSTEM_SCHEMAS: [(NamespaceId, &str); 2] =
    [(PG_CATALOG, "pg_catalog"), (INFORMATION_SCHEMA, "information_schema")];

/// Each has a value for each column that is not constant.
type Rows = Vec<Vec<Value>>;

/// Gives the last value of a sequence and whether that was handed out, unless the sequence was dropped long ago.
type SequenceValues<'a> = &'a dyn Fn(SequenceId) -> Option<(i64, bool)>;

fn may_see_sequence(role: RoleId, id: SequenceId, catalog: &Catalog) -> bool {
    let may = |privilege| crate::needs::allows(role, ObjectId::Sequence(id), privilege, catalog);
    may(Privilege::Select) || may(Privilege::Usage)
}

/// Where the rows of a system table come from.
#[derive(Clone, Copy)]
enum Source {
    /// Weir has none of what it lists.
    Empty,
    /// The catalog, as the reader sees it. Such a table has a hidden last column, for the reader's search path.
    Catalog(fn(&Viewpoint) -> Rows),
    /// The same, and the values of sequences.
    Sequences(fn(&Viewpoint, SequenceValues) -> Rows),
    /// The worker that runs the query, which knows the table by its name.
    Worker,
}

/// A table's oid, name, columns and source. Each column is `name:type`, or `name:type=text` if it is
/// the same in all rows. `NULL` is NULL, and `@` the name of the database. SQL cannot see a name that starts with a dot.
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
        "shard:int4 shards:int4 worker:int4 is_here:bool is_home:bool",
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
        "name:text key:text kept:text condition:text reads_per_second:float8 hit_ratio:float8 lag_ms:float8 bytes:int8 keys:int8 write_cost:float8 memory_bytes:int8 index_bytes:int8",
        Source::Worker,
    ),
    Declaration(
        12512,
        "weir_hot_keys",
        "name:text key:text value:text reads_per_second:float8 .view:oid",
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
        "healthy:bool problems:text[] advice:text[] replicas:int4 replicas_wanted:int4 moving_shards:int4 warnings:text[] .plain_problems:text[]",
        Source::Worker,
    ),
    Declaration(
        12516,
        "weir_queries",
        "database:text query:text calls:int8 total_ms:float8 p99_ms:float8 hit_ratio:float8 view:text suggestion:text",
        Source::Worker,
    ),
    Declaration(12517, "weir_advice", "name:text key:text read:text index:text", Source::Worker),
    Declaration(
        12073,
        "pg_locks",
        "locktype:text database:oid relation:oid page:int4 tuple:int2 virtualxid:text transactionid:int8 classid:oid objid:oid objsubid:int2 virtualtransaction:text pid:int4 mode:text granted:bool fastpath:bool waitstart:timestamptz",
        Source::Worker,
    ),
    Declaration(
        12530,
        "weir_subscriptions",
        "name:text database:text upstream:text publications:text[] slot:text state:text lsn:text lag_ms:float8 tables:int8 tables_stopped:int8 rows_copied:int8 rows_expected:int8 last_error:text lacking_collations:text[]",
        Source::Worker,
    ),
    Declaration(
        12531,
        "weir_subscription_tables",
        "subscription:text name:text state:text error:text",
        Source::Worker,
    ),
    Declaration(
        12520,
        "weir_backup",
        "position:int8 image:text tables:text[] statements:text[] cluster:text left_out:text[] awaited:text time:int8 upstream_time:int8",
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
    pub(crate) schema: NamespaceId,
    name: &'static str,
    columns: Vec<SystemColumn>,
    source: Source,
}

pub(crate) struct SystemColumn {
    pub name: &'static str,
    pub ty: Type,
    constant: Option<Value>,
}

static TABLES: LazyLock<Vec<SystemTable>> = LazyLock::new(|| {
    let schemas = [
        (PG_CATALOG, postgres::TABLES),
        (PG_CATALOG, access::TABLES),
        (PG_CATALOG, comments::TABLES),
        (PG_CATALOG, depend::TABLES),
        (PG_CATALOG, classes::TABLES),
        (PG_CATALOG, routines::TABLES),
        (PG_CATALOG, absent::TABLES),
        (PG_CATALOG, statistics::TABLES),
        (PG_CATALOG, WEIR),
        (INFORMATION_SCHEMA, standard::TABLES),
        (PG_CATALOG, monitoring::TABLES),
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

    /// Every system table.
    pub fn all() -> impl Iterator<Item = &'static SystemTable> {
        TABLES.iter()
    }

    pub(crate) fn named(schema: NamespaceId, name: &str) -> Option<&'static SystemTable> {
        TABLES.iter().find(|table| table.name == name && table.schema == schema)
    }

    /// The error for a statement that would do more than read it.
    pub(crate) fn is_read_only(&self) -> Error {
        let name = self.name;
        Error::unsupported(format!("this use of the system table {name}")).with_hint(format!(
            "A relation of your own by that name needs its schema, as in public.{name}."
        ))
    }

    /// The columns that SQL can see, which come first.
    pub(crate) fn columns(&self) -> impl Iterator<Item = &SystemColumn> {
        self.columns.iter().take_while(|column| !column.name.starts_with('.'))
    }

    pub(crate) fn place_of(&self, name: &str) -> usize {
        self.columns.iter().position(|column| column.name == name).expect("it is declared")
    }

    fn has_argument(&self) -> bool {
        matches!(self.source, Source::Catalog(_) | Source::Sequences(_))
    }

    pub(crate) fn width(&self) -> usize {
        self.columns.len() + usize::from(self.has_argument())
    }

    /// What a reader with this `path` must have its last column equal, if its rows depend on the reader.
    pub(crate) fn argument(&self, path: &SearchPath) -> Option<Value> {
        let temporary = path.temporary.as_deref().unwrap_or_default();
        self.has_argument().then(|| {
            format!("{} {} {temporary} {}", path.database.0, path.role.0, path.setting).into()
        })
    }

    /// Whether its rows have the values of sequences.
    pub fn shows_sequences(&self) -> bool {
        matches!(self.source, Source::Sequences(_))
    }

    /// Its name, without its schema.
    pub fn name(&self) -> &'static str {
        self.name
    }

    /// The name and the type of each column.
    pub fn fields(&self) -> impl Iterator<Item = (&'static str, &Type)> {
        self.columns.iter().map(|column| (column.name, &column.ty))
    }

    /// Whether the role that makes `read` could see a sequence's value by the catalog `before`, and cannot by the `latest`.
    pub fn has_lost_sequence(
        read: &SystemRead,
        id: SequenceId,
        before: &Catalog,
        latest: &Catalog,
    ) -> bool {
        path_in(&read.argument).is_some_and(|SearchPath { role, .. }| {
            may_see_sequence(role, id, before) && !may_see_sequence(role, id, latest)
        })
    }

    /// Its rows, unless only a worker knows them.
    pub fn rows(
        &self,
        read: &SystemRead,
        catalog: &Catalog,
        values: SequenceValues,
    ) -> weir_types::Result<Option<Vec<Row>>> {
        if !self.has_argument() {
            return Ok(matches!(self.source, Source::Empty).then(Vec::new));
        }
        let path = path_in(&read.argument)
            .ok_or_else(|| weir_types::Error::unsupported("a system table in this place"))?;
        let mut viewpoint = Viewpoint::new(catalog, path);
        let is_relation =
            |column: usize| matches!(self.columns[column].name, "attrelid" | "adrelid");
        let mut given = read.given.iter().filter(|(column, _)| is_relation(*column));
        viewpoint.only_relation = given.find_map(|(_, oid)| oid.as_int());
        let rows = match self.source {
            Source::Catalog(rows) => rows(&viewpoint),
            Source::Sequences(rows) => rows(&viewpoint, values),
            _ => unreachable!("it has an argument"),
        };
        let database = Value::text(viewpoint.name_of(viewpoint.path.database));
        Ok(Some(
            rows.into_iter()
                .map(|row| {
                    self.fill_in(&database, row)
                        .into_iter()
                        .chain([read.argument.clone()])
                        .collect()
                })
                .collect(),
        ))
    }

    /// A whole row, given the values of the columns that are not constant.
    pub fn fill(&self, values: Vec<Value>) -> Row {
        self.fill_in(&Value::Null, values).into_iter().collect()
    }

    fn fill_in(&self, database: &Value, values: Vec<Value>) -> Vec<Value> {
        let mut values = values.into_iter();
        let value = |column: &SystemColumn| match &column.constant {
            Some(mark) if mark.as_str() == Some("@") => database.clone(),
            Some(constant) => constant.clone(),
            None => values.next().unwrap_or_else(|| panic!("a row of {} is too short", self.name)),
        };
        let row = self.columns.iter().map(value).collect();
        assert!(values.next().is_none(), "a row of {} is too long", self.name);
        row
    }
}

/// The path that [`SystemTable::argument`] was given.
fn path_in(argument: &Value) -> Option<SearchPath> {
    let mut parts = argument.as_str()?.splitn(4, ' ');
    let database = NamespaceId(parts.next()?.parse().ok()?);
    let role = RoleId(parts.next()?.parse().ok()?);
    let temporary = Some(parts.next()?).filter(|it| !it.is_empty()).map(From::from);
    Some(SearchPath {
        database,
        role,
        setting: parts.next()?.into(),
        crosses_databases: false,
        temporary,
    })
}

/// The oid of a table of `pg_catalog`, by which rows of the others say what kind of thing they are about.
fn class(name: &str) -> u32 {
    SystemTable::named(PG_CATALOG, name).expect("it is declared").id.0
}
