//! `pg_catalog`: the tables that psql, ORMs and drivers read, with PostgreSQL's oids.
//!
//! A column that one version of PostgreSQL has and the next has renamed is here under both names,
//! since a client that is older than the server asks for the old one.

use std::collections::BTreeMap;

use weir_plan::{Catalog, Identity, Privilege, Role, RoleId};
use weir_types::{Type, Value};

use super::Source::{self, Empty};
use super::objects::{Kind, Rule, constraints, relations};
use super::{Declaration, Schema, definitions, row};

const PG_CLASS: u32 = 1259;
const HEAP: u32 = 2;
const BTREE: u32 = 403;
const HASH: u32 = 405;
const DEFAULT_COLLATION: u32 = 100;

#[rustfmt::skip]
pub(super) static TABLES: &[Declaration] = &[
    Declaration(PG_CLASS, "pg_class", "oid:oid relname:name relnamespace:oid reltype:oid=0 reloftype:oid=0
        relowner:oid=10 relam:oid relfilenode:oid=0 reltablespace:oid=0 relpages:int4=0 reltuples:float4=-1
        reltoastrelid:oid=0 relhasindex:bool relisshared:bool=f relpersistence:char=p relkind:char relnatts:int2
        relchecks:int2 relhasrules:bool=f relhastriggers:bool relhassubclass:bool=f relrowsecurity:bool=f
        relforcerowsecurity:bool=f relispopulated:bool=t relreplident:char=d relispartition:bool=f
        relacl:text[] reloptions:text[] relpartbound:text=NULL", Source::Catalog(classes)),
    Declaration(1249, "pg_attribute", "attrelid:oid attname:name atttypid:oid attstattarget:int4=-1 attlen:int2
        attnum:int2 attndims:int4 atttypmod:int4 attstorage:char attcompression:char= attnotnull:bool
        atthasdef:bool attidentity:char attgenerated:char= attisdropped:bool=f attislocal:bool=t
        attinhcount:int4=0 attcollation:oid attacl:text[]=NULL attoptions:text[]=NULL
        attfdwoptions:text[]=NULL", Source::Catalog(attributes)),
    Declaration(2604, "pg_attrdef", "adrelid:oid adnum:int2 adbin:text", Source::Catalog(defaults)),
    Declaration(2610, "pg_index", "indexrelid:oid indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool
        indnullsnotdistinct:bool=f indisprimary:bool indisexclusion:bool=f indimmediate:bool=t
        indisclustered:bool=f indisvalid:bool=t indisready:bool=t indislive:bool=t indisreplident:bool=f
        indkey:int2vector indcollation:oid[] indclass:oid[] indoption:int2vector indexprs:text=NULL
        indpred:text", Source::Catalog(indexes)),
    Declaration(2606, "pg_constraint", "oid:oid conname:name connamespace:oid=2200 contype:char
        condeferrable:bool condeferred:bool conenforced:bool=t convalidated:bool=t conrelid:oid
        contypid:oid=0 conindid:oid conparentid:oid=0 confrelid:oid confupdtype:char confdeltype:char
        confmatchtype:char conislocal:bool=t coninhcount:int4=0 connoinherit:bool=f conperiod:bool=f
        conkey:int2[] confkey:int2[] conbin:text", Source::Catalog(constraint_rows)),
    Declaration(1247, "pg_type", "oid:oid typname:name typnamespace:oid typowner:oid=10 typlen:int2
        typtype:char typcategory:char typisdefined:bool=t typdelim:char=, typrelid:oid=0 typelem:oid
        typarray:oid typinput:name typstorage:char typnotnull:bool=f typbasetype:oid=0 typtypmod:int4=-1
        typndims:int4=0 typcollation:oid typdefault:text=NULL typacl:text[]=NULL", Source::Catalog(types)),
    Declaration(2224, "pg_sequence", "seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8
        seqmin:int8 seqcache:int8 seqcycle:bool=f", Source::Catalog(sequences)),
    Declaration(2608, "pg_depend", "classid:oid=1259 objid:oid objsubid:int4=0 refclassid:oid=1259 refobjid:oid
        refobjsubid:int4 deptype:char", Source::Catalog(owned_sequences)),
    Declaration(2609, "pg_description", "objoid:oid classoid:oid=1259 objsubid:int4 description:text",
        Source::Catalog(comments)),
    Declaration(2615, "pg_namespace", "oid:oid nspname:name nspowner:oid=10 nspacl:text[]=NULL",
        Source::Catalog(|_| Schema::ALL.iter().map(|schema| row![schema.oid(), schema.name()]).collect())),
    Declaration(2601, "pg_am", "oid:oid amname:name amtype:char",
        Source::Catalog(|_| vec![row![HEAP, "heap", "t"], row![BTREE, "btree", "i"], row![HASH, "hash", "i"]])),
    Declaration(3456, "pg_collation", "oid:oid collname:name collnamespace:oid=11 collowner:oid=10",
        Source::Catalog(|_| vec![row![DEFAULT_COLLATION, "default"], row![950, "C"], row![951, "POSIX"]])),
    Declaration(1262, "pg_database", "oid:oid=1 datname:name=weir datdba:oid=10 encoding:int4=6
        datlocprovider:char=c datistemplate:bool=f datallowconn:bool=t datconnlimit:int4=-1
        dattablespace:oid=1663 datcollate:text=C datctype:text=C datlocale:text=NULL daticulocale:text=NULL
        daticurules:text=NULL datacl:text[]=NULL", ONE_ROW),
    Declaration(12000, "pg_roles", "rolname:name rolsuper:bool rolinherit:bool=t rolcreaterole:bool=f
        rolcreatedb:bool=f rolcanlogin:bool rolreplication:bool=f rolconnlimit:int4=-1
        rolvaliduntil:timestamptz=NULL rolbypassrls:bool=f oid:oid", Source::Catalog(roles)),
    Declaration(12001, "pg_user", "usename:name usesysid:oid usecreatedb:bool=f usesuper:bool", Source::Catalog(users)),
    Declaration(1213, "pg_tablespace", "oid:oid=1663 spcname:name=pg_default spcowner:oid=10", ONE_ROW),

    Declaration(12002, "pg_tables", "schemaname:name tablename:name tableowner:name=weir tablespace:name=NULL
        hasindexes:bool", Source::Catalog(table_names)),
    Declaration(12003, "pg_views", "schemaname:name=public viewname:name viewowner:name=weir definition:text",
        Source::Catalog(|catalog| views(catalog, false))),
    Declaration(12004, "pg_matviews", "schemaname:name=public matviewname:name matviewowner:name=weir
        tablespace:name=NULL ispopulated:bool=t definition:text", Source::Catalog(|catalog| views(catalog, true))),
    Declaration(12005, "pg_indexes", "schemaname:name=public tablename:name indexname:name tablespace:name=NULL
        indexdef:text", Source::Catalog(index_definitions)),
    Declaration(12006, "pg_sequences", "schemaname:name=public sequencename:name sequenceowner:name=weir
        data_type:regtype start_value:int8 min_value:int8 max_value:int8 increment_by:int8 cycle:bool=f",
        Source::Catalog(sequence_names)),

    Declaration(1261, "pg_auth_members", "roleid:oid member:oid grantor:oid admin_option:bool", Empty),
    Declaration(3501, "pg_enum", "oid:oid enumtypid:oid enumsortorder:float4 enumlabel:name", Source::Catalog(enum_labels)),
    Declaration(3079, "pg_extension", "oid:oid extname:name extowner:oid extnamespace:oid extversion:text", Empty),
    Declaration(3118, "pg_foreign_table", "ftrelid:oid ftserver:oid ftoptions:text[]", Empty),
    Declaration(2611, "pg_inherits", "inhrelid:oid inhparent:oid inhseqno:int4 inhdetachpending:bool", Empty),
    Declaration(2616, "pg_opclass", "oid:oid opcmethod:oid opcname:name opcnamespace:oid opcintype:oid
        opcdefault:bool", Empty),
    Declaration(3350, "pg_partitioned_table", "partrelid:oid partstrat:char partnatts:int2", Empty),
    Declaration(3256, "pg_policy", "oid:oid polname:name polrelid:oid polcmd:char polpermissive:bool
        polroles:oid[] polqual:text polwithcheck:text", Empty),
    Declaration(1255, "pg_proc", "oid:oid proname:name pronamespace:oid proowner:oid prokind:char
        prorettype:oid proargtypes:oid[] proallargtypes:oid[] proargmodes:char[] proargnames:text[]", Empty),
    Declaration(6104, "pg_publication", "oid:oid pubname:name puballtables:bool", Empty),
    Declaration(6237, "pg_publication_namespace", "oid:oid pnpubid:oid pnnspid:oid", Empty),
    Declaration(6106, "pg_publication_rel", "oid:oid prpubid:oid prrelid:oid prqual:text prattrs:int2vector", Empty),
    Declaration(3541, "pg_range", "rngtypid:oid rngsubtype:oid rngmultitypid:oid rngcollation:oid", Empty),
    Declaration(2618, "pg_rewrite", "oid:oid rulename:name ev_class:oid ev_type:char ev_enabled:char", Empty),
    Declaration(3381, "pg_statistic_ext", "oid:oid stxrelid:oid stxname:name stxnamespace:oid
        stxstattarget:int4 stxkeys:int2vector stxkind:char[]", Empty),
    Declaration(2620, "pg_trigger", "oid:oid tgrelid:oid tgparentid:oid tgname:name tgfoid:oid tgenabled:char
        tgisinternal:bool tgconstraint:oid", Empty),
];

const ONE_ROW: Source = Source::Catalog(|_| vec![Vec::new()]);

/// The `attnum` of each column.
fn roles(catalog: &Catalog) -> Vec<Vec<Value>> {
    let roles = catalog.roles().iter().filter(|role| role.id != RoleId::PUBLIC);
    roles.map(|role| row![role.name.clone(), role.superuser, role.login, role.id.0]).collect()
}

fn users(catalog: &Catalog) -> Vec<Vec<Value>> {
    let users = catalog.roles().iter().filter(|role| role.login);
    users.map(|role| row![role.name.clone(), role.id.0, role.superuser]).collect()
}

fn numbers(columns: &[usize]) -> Vec<Value> {
    columns.iter().map(|&column| Value::Int(column as i64 + 1)).collect()
}

fn classes(catalog: &Catalog) -> Vec<Vec<Value>> {
    let parents = catalog.foreign_keys().filter_map(|(_, key)| catalog.index(key.references));
    let parents: Vec<_> = parents.map(|index| index.table).collect();
    let (mut rows, mut access) = (Vec::new(), access_lists(catalog));
    for relation in relations(catalog) {
        let (mut indexed, mut checks, mut triggers, mut options) = (false, 0, false, None);
        let method = match relation.kind {
            Kind::Table(table) => {
                (indexed, checks) = (true, table.checks.len() as i64);
                // PostgreSQL enforces foreign keys by triggers, and psql looks for no key without.
                triggers = !table.foreign_keys.is_empty() || parents.contains(&table.id);
                HEAP
            }
            Kind::View(view) if view.materialized => {
                indexed = view.readers.iter().any(|reader| reader.name.is_some());
                let key = view.readers.iter().filter(|r| r.name.is_none()).flat_map(|r| &r.key);
                let key: Vec<_> = key.map(|&column| &*view.query.columns[column].name).collect();
                let key = (!key.is_empty()).then(|| format!("key={}", key.join(",")));
                let zone = view.fixed_zone().map(|zone| format!("timezone={}", zone.name()));
                let all: Vec<Value> = key.into_iter().chain(zone).map(Value::from).collect();
                options = (!all.is_empty()).then_some(all);
                HEAP
            }
            Kind::Index(ref key) if key.clauses.is_hash => HASH,
            Kind::Index(_) => BTREE,
            _ => 0,
        };
        let width = relation.columns().last().map_or(0, |(number, _)| number);
        let (oid, name, schema, kind) =
            (relation.oid, relation.name, relation.schema.oid(), relation.letter());
        let mut row = row![oid, name, schema, method, indexed, kind, width, checks, triggers];
        row.extend(row![access.remove(&oid), options]);
        rows.push(row);
    }
    rows
}

/// For each object on which something is granted, items such as `web=ar/weir`.
fn access_lists(catalog: &Catalog) -> BTreeMap<u32, Vec<Value>> {
    let mut lists = BTreeMap::<_, Vec<Value>>::new();
    for role in catalog.roles().iter() {
        let mut letters = BTreeMap::<u32, String>::new();
        for (object, privilege) in &role.grants {
            letters.entry(object.oid()).or_default().push(match privilege {
                Privilege::Select => 'r',
                Privilege::Insert => 'a',
                Privilege::Update => 'w',
                Privilege::Delete => 'd',
                Privilege::Truncate => 'D',
                Privilege::Usage => 'U',
            });
        }
        let grantee = if role.id == RoleId::PUBLIC { "" } else { &role.name };
        for (oid, letters) in letters {
            let item = format!("{grantee}={letters}/{}", Role::ROOT_NAME);
            lists.entry(oid).or_default().push(item.into());
        }
    }
    lists
}

fn storage(ty: &Type) -> &'static str {
    match ty {
        Type::Numeric(_) => "m",
        _ if ty.len() == -1 => "x",
        _ => "p",
    }
}

fn collation(ty: &Type) -> u32 {
    if ty.element().unwrap_or(ty).is_string() { DEFAULT_COLLATION } else { 0 }
}

fn attributes(catalog: &Catalog) -> Vec<Vec<Value>> {
    let mut rows = Vec::new();
    for relation in relations(catalog) {
        rows.extend(relation.columns().map(|(number, column)| {
            let identity = match column.identity {
                Some(Identity::Always) => "a",
                Some(Identity::ByDefault) => "d",
                None => "",
            };
            let ty = &column.ty;
            row![
                relation.oid,
                &*column.name,
                ty.oid(),
                i32::from(ty.len()),
                number,
                i32::from(ty.element().is_some()),
                column.precision.map_or(ty.typmod(), i32::from),
                storage(ty),
                column.not_null,
                column.default.is_some() && column.identity.is_none(),
                identity,
                collation(ty),
            ]
        }));
    }
    rows
}

fn defaults(catalog: &Catalog) -> Vec<Vec<Value>> {
    let columns = catalog.tables().flat_map(|t| t.visible_columns().map(move |c| (t.id.0, c)));
    let rows = columns.filter_map(|(table, (number, column))| {
        Some(row![table, number as i64 + 1, definitions::default(column, catalog)?])
    });
    rows.collect()
}

fn indexes(catalog: &Catalog) -> Vec<Vec<Value>> {
    let rows = relations(catalog).into_iter().filter_map(|relation| {
        let Kind::Index(key) = relation.kind else { return None };
        let (width, zeros) = (key.columns.len() as i64, vec![Value::Int(0); key.columns.len()]);
        let own = key.described().into_iter().take(key.columns.len());
        let collations = own.map(|column| collation(&column.ty).into());
        let options = key.columns.iter().map(|&column| key.order(column)).map(|order| {
            Value::Int(i64::from(order.descending) | i64::from(order.nulls_first) << 1)
        });
        let all = key.all_columns();
        Some(row![
            relation.oid,
            key.on.id().oid(),
            all.len() as i64,
            width,
            key.unique,
            key.primary,
            numbers(&all),
            collations.collect::<Vec<Value>>(),
            zeros,
            options.collect::<Vec<Value>>(),
            definitions::predicate(&key, catalog, false),
        ])
    });
    rows.collect()
}

fn constraint_rows(catalog: &Catalog) -> Vec<Vec<Value>> {
    let rows = constraints(catalog).into_iter().map(|constraint| {
        let table = constraint.table;
        let (mut index_oid, mut parent_oid, mut letters) = (0, 0, [" "; 3]);
        let (mut referenced, mut condition) = (None, None);
        match constraint.rule {
            Rule::Primary(index) | Rule::Unique(index) => index_oid = index.id.0,
            Rule::Check(check) => {
                condition =
                    definitions::condition((&check.expr, &check.definition), table, catalog, false);
            }
            Rule::Foreign { key, parent, index } => {
                (index_oid, parent_oid) = (index.id.0, parent.id.0);
                let letter = |action| definitions::action(action).0;
                letters = [letter(key.on_update), letter(key.on_delete), "s"];
                referenced = Some(numbers(&key.as_written(&index.columns)));
            }
        }
        let mut row = row![constraint.oid, constraint.name, constraint.kind().0];
        row.extend(constraint.deferral().map(Value::from));
        row.push(table.id.0.into());
        row.extend(row![index_oid, parent_oid, letters[0], letters[1], letters[2]]);
        row.extend(row![numbers(&constraint.columns()), referenced, condition]);
        row
    });
    rows.collect()
}

fn enum_labels(catalog: &Catalog) -> Vec<Vec<Value>> {
    let mut rows = Vec::new();
    for of in catalog.enums() {
        for (label, nth) in of.in_order().into_iter().zip(1_u32..) {
            rows.push(row![
                of.id.0.wrapping_shl(12) | (nth - 1),
                of.id.0,
                f64::from(nth),
                label.text.as_str()
            ]);
        }
    }
    rows
}

fn types(catalog: &Catalog) -> Vec<Vec<Value>> {
    let mut rows = Vec::new();
    for ty in Type::scalars().chain(catalog.enums().map(|of| of.ty())) {
        let schema = if ty.has_enum() { Schema::Public } else { Schema::Catalog }.oid();
        let (array, name) = (Type::array(ty.clone()), ty.name());
        let category = match ty {
            _ if array.oid() == 0 => "P",
            Type::Bool => "B",
            Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => "D",
            Type::Interval => "T",
            Type::Bytea | Type::Uuid | Type::Json | Type::Jsonb => "U",
            Type::Inet | Type::Cidr => "I",
            Type::Enum(_) => "E",
            Type::Int2Vector => "A",
            _ if ty.is_string() => "S",
            _ => "N",
        };
        let (kind, input) = match category {
            "E" => ("e", "enum_"),
            "P" => ("p", name),
            _ => ("b", name),
        };
        let mut scalar =
            row![ty.oid(), name, schema, i32::from(ty.len()), kind, category, 0, array.oid()];
        scalar.extend(row![format!("{input}in"), storage(&ty), collation(&ty)]);
        rows.push(scalar);
        if array.oid() != 0 {
            let (oid, name) = (array.oid(), format!("_{name}"));
            rows.push(row![
                oid,
                name,
                schema,
                -1,
                "b",
                "A",
                ty.oid(),
                0,
                "array_in",
                "x",
                collation(&ty)
            ]);
        }
    }
    rows
}

fn sequences(catalog: &Catalog) -> Vec<Vec<Value>> {
    catalog
        .sequences()
        .map(|s| row![s.id.0, s.ty.oid(), s.start, s.increment, s.max, s.min, s.cache.unwrap_or(1)])
        .collect()
}

fn sequence_names(catalog: &Catalog) -> Vec<Vec<Value>> {
    let all = catalog.sequences();
    all.map(|s| row![&*s.name, s.ty.oid(), s.start, s.min, s.max, s.increment]).collect()
}

fn owned_sequences(catalog: &Catalog) -> Vec<Vec<Value>> {
    let rows = catalog.sequences().filter_map(|sequence| {
        let (table, column) = sequence.owner?;
        let is_identity = catalog.table(table)?.columns.get(column)?.identity.is_some();
        Some(row![sequence.id.0, table.0, column as i64 + 1, if is_identity { "i" } else { "a" }])
    });
    rows.collect()
}

fn comments(catalog: &Catalog) -> Vec<Vec<Value>> {
    let mut rows = Vec::new();
    for relation in relations(catalog) {
        rows.extend(relation.comment.map(|text| row![relation.oid, 0, text]));
        let commented = relation.columns().filter_map(|(n, column)| Some((n, column.comment?)));
        rows.extend(commented.map(|(number, text)| row![relation.oid, number, text]));
    }
    rows
}

fn table_names(catalog: &Catalog) -> Vec<Vec<Value>> {
    let tables = relations(catalog).into_iter().filter(|relation| relation.letter() == "r");
    tables
        .map(|table| row![table.schema.name(), table.name, table.schema == Schema::Public])
        .collect()
}

fn views(catalog: &Catalog, materialized: bool) -> Vec<Vec<Value>> {
    let views = catalog.views().filter(|view| view.materialized == materialized);
    views.map(|view| row![&*view.name, definitions::view(view, catalog)]).collect()
}

fn index_definitions(catalog: &Catalog) -> Vec<Vec<Value>> {
    let rows = relations(catalog).into_iter().filter_map(|index| {
        let Kind::Index(key) = &index.kind else { return None };
        Some(row![key.on.name(), index.name, definitions::index(index.name, key, catalog, false)])
    });
    rows.collect()
}
