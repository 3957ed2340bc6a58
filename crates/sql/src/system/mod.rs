//! As much of `pg_catalog` and `information_schema` as psql and the usual ORMs ask about.
//!
//! Nothing is stored. A system table's rows are computed from the catalog when a statement is bound,
//! and become constants in its plan; a system view is SQL over those.

pub(crate) mod definition;
mod rows;

use weir_expr::Expr;
use weir_plan::{Catalog, Plan};
use weir_types::{Type, Value};

/// The oid of the one role, which owns everything.
const OWNER: u32 = 10;
const PG_CATALOG: u32 = 11;
const PUBLIC: u32 = 2200;
const BTREE: u32 = 403;

/// The columns of a row that differ from their defaults.
type Facts = Vec<(&'static str, Value)>;

pub(crate) struct SystemTable {
    pub name: &'static str,
    pub oid: u32,
    /// Groups of `type: name name ...`. A column that a row leaves out is false, zero or, for
    /// `char`, empty; otherwise NULL.
    columns: &'static str,
    rows: fn(&Catalog) -> Vec<Facts>,
}

const fn empty(name: &'static str, oid: u32, columns: &'static str) -> SystemTable {
    SystemTable { name, oid, columns, rows: |_| Vec::new() }
}

#[rustfmt::skip]
pub(crate) static TABLES: &[SystemTable] = &[
    SystemTable { name: "pg_am", oid: 2601, rows: rows::access_methods, columns:
        "oid: oid; name: amname; char: amtype" },
    SystemTable { name: "pg_attrdef", oid: 2604, rows: rows::defaults, columns:
        "oid: adrelid; int2: adnum; text: adbin" },
    SystemTable { name: "pg_attribute", oid: 1249, rows: rows::attributes, columns:
        "oid: attrelid atttypid attcollation; name: attname; int2: attnum attlen; int4: atttypmod;
         bool: attnotnull atthasdef attisdropped; char: attidentity attgenerated" },
    SystemTable { name: "pg_class", oid: 1259, rows: rows::classes, columns:
        "oid: oid relnamespace relowner relam reltype reloftype reltablespace reltoastrelid;
         name: relname; char: relkind relpersistence relreplident; int2: relnatts relchecks;
         bool: relhasindex relhasrules relhastriggers relhassubclass relrowsecurity
               relforcerowsecurity relispartition; text[]: reloptions; text: relpartbound" },
    SystemTable { name: "pg_constraint", oid: 2606, rows: rows::constraints, columns:
        "oid: oid connamespace conrelid contypid conindid conparentid confrelid; name: conname;
         char: contype; bool: condeferrable condeferred convalidated; int2[]: conkey confkey" },
    SystemTable { name: "pg_database", oid: 1262, rows: rows::databases, columns:
        "oid: oid datdba; name: datname; int4: encoding; char: datlocprovider; text[]: datacl;
         bool: datistemplate datallowconn; text: datcollate datctype daticulocale" },
    SystemTable { name: "pg_index", oid: 2610, rows: rows::indexes, columns:
        "oid: indexrelid indrelid; int2: indnatts indnkeyatts; int2[]: indkey; oid[]: indclass;
         bool: indisunique indisprimary indisvalid indimmediate indisclustered indisreplident
               indnullsnotdistinct; text: indoption indexprs indpred" },
    SystemTable { name: "pg_namespace", oid: 2615, rows: rows::namespaces, columns:
        "oid: oid nspowner; name: nspname" },
    SystemTable { name: "pg_roles", oid: 12000, rows: rows::roles, columns:
        "oid: oid; name: rolname; bool: rolsuper rolcanlogin" },
    SystemTable { name: "pg_sequence", oid: 2224, rows: rows::sequences, columns:
        "oid: seqrelid seqtypid; int8: seqstart seqincrement seqmin seqmax seqcache; bool: seqcycle" },
    SystemTable { name: "pg_type", oid: 1247, rows: rows::types, columns:
        "oid: oid typnamespace typelem typarray typbasetype typrelid typcollation; name: typname;
         int2: typlen; int4: typtypmod; char: typtype typdelim; bool: typnotnull; text: typdefault" },
    // What Weir has none of.
    empty("pg_collation", 3456, "oid: oid collnamespace; name: collname"),
    empty("pg_description", 2609, "oid: objoid classoid; int4: objsubid; text: description"),
    empty("pg_enum", 3501, "oid: oid enumtypid; float4: enumsortorder; name: enumlabel"),
    empty("pg_extension", 3079, "oid: oid extnamespace; name: extname; text: extversion"),
    empty("pg_inherits", 2611, "oid: inhrelid inhparent; int4: inhseqno; bool: inhdetachpending"),
    empty("pg_opclass", 2616, "oid: oid; name: opcname; bool: opcdefault"),
    empty("pg_partitioned_table", 3350, "oid: partrelid; char: partstrat"),
    empty("pg_policy", 3256, "oid: oid polrelid; name: polname; char: polcmd; bool: polpermissive;
                              oid[]: polroles; text: polqual polwithcheck"),
    empty("pg_publication", 6104, "oid: oid; name: pubname; bool: puballtables"),
    empty("pg_publication_namespace", 6237, "oid: oid pnpubid pnnspid"),
    empty("pg_publication_rel", 6106, "oid: oid prpubid prrelid; text: prqual; int2[]: prattrs"),
    empty("pg_range", 3541, "oid: rngtypid rngsubtype"),
    empty("pg_statistic_ext", 3381, "oid: oid stxrelid stxnamespace; name: stxname;
                                     int4: stxstattarget; char[]: stxkind"),
    empty("pg_tablespace", 1213, "oid: oid; name: spcname"),
    empty("pg_trigger", 2620, "oid: oid tgrelid tgparentid; name: tgname; char: tgenabled; bool: tgisinternal"),
];

impl SystemTable {
    pub fn named(name: &str) -> Option<&'static SystemTable> {
        TABLES.iter().find(|table| table.name == name)
    }

    pub fn columns(&self) -> Vec<(&'static str, Type)> {
        let group = |group: &'static str| {
            let (ty, names) = group.split_once(':').expect("a group starts with its type");
            let ty = Type::from_name(ty.trim()).expect("the type exists");
            names.split_whitespace().map(move |name| (name, ty.clone()))
        };
        self.columns.split(';').flat_map(group).collect()
    }

    pub fn plan(&self, catalog: &Catalog) -> Plan {
        let columns = self.columns();
        let blank = columns.iter().map(|(_, ty)| match ty {
            Type::Bool => Expr::FALSE,
            Type::Oid | Type::Int2 | Type::Int4 | Type::Int8 => Expr::literal(0),
            Type::Char => Expr::literal(""),
            _ => Expr::NULL,
        });
        let blank: Vec<Expr> = blank.collect();
        let row = |facts: Facts| {
            let mut row = blank.clone();
            for (name, value) in facts {
                let column = columns.iter().position(|(column, _)| *column == name);
                row[column.expect("a fact is about a column")] = Expr::Literal(value);
            }
            row
        };
        Plan::Constant {
            rows: (self.rows)(catalog).into_iter().map(row).collect(),
            width: blank.len(),
        }
    }
}

/// Every type, without modifiers.
pub(crate) fn types() -> impl Iterator<Item = Type> {
    const GREATEST_OID: u32 = 4095;
    (0..=GREATEST_OID).filter_map(Type::from_oid)
}

/// The query behind a system view.
pub(crate) fn view(schema: &str, name: &str) -> Option<&'static str> {
    Some(match (schema, name) {
        ("" | "pg_catalog", "pg_tables") => {
            "SELECT 'public'::name AS schemaname, relname AS tablename, 'weir'::name AS tableowner
             FROM pg_catalog.pg_class WHERE relkind = 'r'"
        }
        ("" | "pg_catalog", "pg_views") => {
            "SELECT 'public'::name AS schemaname, relname AS viewname, 'weir'::name AS viewowner,
                    pg_get_viewdef(oid) AS definition
             FROM pg_catalog.pg_class WHERE relkind = 'v'"
        }
        ("" | "pg_catalog", "pg_matviews") => {
            "SELECT 'public'::name AS schemaname, relname AS matviewname, 'weir'::name AS matviewowner,
                    true AS ispopulated, pg_get_viewdef(oid) AS definition
             FROM pg_catalog.pg_class WHERE relkind = 'm'"
        }
        ("" | "pg_catalog", "pg_indexes") => {
            "SELECT 'public'::name AS schemaname, t.relname AS tablename, i.relname AS indexname,
                    pg_get_indexdef(indexrelid) AS indexdef
             FROM pg_catalog.pg_index, pg_catalog.pg_class t, pg_catalog.pg_class i
             WHERE t.oid = indrelid AND i.oid = indexrelid"
        }
        ("information_schema", "schemata") => {
            "SELECT 'weir'::name AS catalog_name, nspname AS schema_name FROM pg_catalog.pg_namespace"
        }
        ("information_schema", "tables") => {
            "SELECT 'weir'::name AS table_catalog, 'public'::name AS table_schema, relname AS table_name,
                    CASE relkind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END::varchar AS table_type
             FROM pg_catalog.pg_class WHERE relkind IN ('r', 'v')"
        }
        ("information_schema", "columns") => {
            "SELECT 'weir'::name AS table_catalog, 'public'::name AS table_schema, relname AS table_name,
                    attname AS column_name, attnum::int AS ordinal_position,
                    adbin::varchar AS column_default,
                    CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END::varchar AS is_nullable,
                    CASE typelem WHEN 0 THEN format_type(atttypid, NULL) ELSE 'ARRAY' END::varchar AS data_type,
                    CASE WHEN typname IN ('varchar', 'bpchar') AND atttypmod > 0
                         THEN atttypmod - 4 END AS character_maximum_length,
                    typname AS udt_name
             FROM pg_catalog.pg_class c
             JOIN pg_catalog.pg_attribute ON attrelid = c.oid
             JOIN pg_catalog.pg_type t ON t.oid = atttypid
             LEFT JOIN pg_catalog.pg_attrdef ON adrelid = attrelid AND adnum = attnum
             WHERE relkind IN ('r', 'v')"
        }
        _ => return None,
    })
}
