//! `pg_catalog`: the tables about relations and types, with PostgreSQL's oids.
//!
//! A column that one version of PostgreSQL has and the next has renamed is here under both names,
//! since a client that is older than the server asks for the old one.

use weir_plan::{Belonging, Identity, Object, RoleId, Table};
use weir_types::{Type, Value};

use super::objects::{self, Kind, Relation, Rule, constraints, relations};
use super::{Declaration, Rows, SequenceValues, Source, access, definitions, row};
use crate::viewpoint::Viewpoint;

const HEAP: u32 = 2;
pub(super) const METHODS: [(u32, &str); 6] =
    [(403, "btree"), (405, "hash"), (3580, "brin"), (2742, "gin"), (783, "gist"), (4000, "spgist")];
const DEFAULT_COLLATION: u32 = 100;
const C_COLLATION: u32 = 950;

#[rustfmt::skip]
pub(super) static TABLES: &[Declaration] = &[
    Declaration(1259, "pg_class", "oid:oid relname:name relnamespace:oid reltype:oid reloftype:oid=0
        relowner:oid relam:oid relfilenode:oid=0 reltablespace:oid=0 relpages:int4=0 reltuples:float4=-1
        reltoastrelid:oid=0 relhasindex:bool relisshared:bool=f relpersistence:char relkind:char relnatts:int2
        relchecks:int2 relhasrules:bool relhastriggers:bool relhassubclass:bool=f relrowsecurity:bool=f
        relforcerowsecurity:bool=f relispopulated:bool relreplident:char=d relispartition:bool=f
        relfrozenxid:oid=0 relminmxid:oid=0 relacl:text[] reloptions:text[] relpartbound:text=NULL
        relallvisible:int4=0 relrewrite:oid=0", Source::Catalog(classes)),
    Declaration(1249, "pg_attribute", "attrelid:oid attname:name atttypid:oid attstattarget:int4=-1 attlen:int2
        attnum:int2 attndims:int4 atttypmod:int4 attalign:char=i attstorage:char attcompression:char= attnotnull:bool
        atthasdef:bool atthasmissing:bool=f attidentity:char attgenerated:char attisdropped:bool attislocal:bool=t
        attinhcount:int4=0 attcollation:oid attacl:text[]=NULL attoptions:text[]=NULL
        attfdwoptions:text[]=NULL attmissingval:text[]=NULL", Source::Catalog(attributes)),
    Declaration(2604, "pg_attrdef", "oid:oid adrelid:oid adnum:int2 adbin:text", Source::Catalog(defaults)),
    Declaration(2610, "pg_index", "indexrelid:oid indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool
        indnullsnotdistinct:bool indisprimary:bool indisexclusion:bool=f indimmediate:bool
        indisclustered:bool=f indisvalid:bool indisready:bool=t indislive:bool=t indisreplident:bool=f
        indkey:int2vector indcollation:oid[] indclass:int2vector indoption:int2vector indexprs:text indcheckxmin:bool=f
        indpred:text", Source::Catalog(indexes)),
    Declaration(2606, "pg_constraint", "oid:oid conname:name connamespace:oid contype:char
        condeferrable:bool condeferred:bool conenforced:bool=t convalidated:bool conrelid:oid
        contypid:oid conindid:oid conparentid:oid=0 confrelid:oid confupdtype:char confdeltype:char
        confmatchtype:char conislocal:bool=t coninhcount:int4=0 connoinherit:bool=f conperiod:bool=f
        conkey:int2[] confkey:int2[] confdelsetcols:int2[]=NULL conexclop:oid[]=NULL
        conbin:text", Source::Catalog(constraint_rows)),
    Declaration(1247, "pg_type", "oid:oid typname:name typnamespace:oid typowner:oid typlen:int2
        typtype:char typcategory:char typisdefined:bool=t typdelim:char=, typrelid:oid=0 typelem:oid
        typarray:oid typinput:name typstorage:char typndims:int4=0 typcollation:oid
        typnotnull:bool typbasetype:oid typtypmod:int4 typdefaultbin:text typdefault:text
        typacl:text[]=NULL", Source::Catalog(types)),
    Declaration(2224, "pg_sequence", "seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8
        seqmin:int8 seqcache:int8 seqcycle:bool", Source::Catalog(sequences)),
    Declaration(2601, "pg_am", "oid:oid amname:name amhandler:name=- amtype:char",
        Source::Catalog(|_| [row![HEAP, "heap", "t"]].into_iter().chain(METHODS.map(|(oid, name)| row![oid, name, "i"])).collect())),
    Declaration(3456, "pg_collation", "oid:oid collname:name collnamespace:oid=11 collowner:oid=10
        collprovider:char=c collisdeterministic:bool=t collencoding:int4=-1 collcollate:text=C collctype:text=C
        colliculocale:text=NULL collversion:text=NULL",
        Source::Catalog(|_| vec![row![DEFAULT_COLLATION, "default"], row![C_COLLATION, "C"], row![951, "POSIX"]])),
    Declaration(1213, "pg_tablespace", "oid:oid=1663 spcname:name=pg_default spcowner:oid=10 spcacl:text[]=NULL
        spcoptions:text[]=NULL", ONE_ROW),

    Declaration(12002, "pg_tables", "schemaname:name tablename:name tableowner:name tablespace:name=NULL
        hasindexes:bool hasrules:bool=f hastriggers:bool=f rowsecurity:bool=f", Source::Catalog(table_names)),
    Declaration(12003, "pg_views", "schemaname:name viewname:name viewowner:name definition:text",
        Source::Catalog(|at| views(at, false))),
    Declaration(12004, "pg_matviews", "schemaname:name matviewname:name matviewowner:name tablespace:name=NULL
        hasindexes:bool ispopulated:bool definition:text", Source::Catalog(|at| views(at, true))),
    Declaration(12005, "pg_indexes", "schemaname:name tablename:name indexname:name tablespace:name=NULL
        indexdef:text", Source::Catalog(index_definitions)),
    Declaration(12006, "pg_sequences", "schemaname:name sequencename:name sequenceowner:name data_type:regtype
        start_value:int8 min_value:int8 max_value:int8 increment_by:int8 cycle:bool cache_size:int8
        last_value:int8 .oid:oid .is_known:bool .value:int8", Source::Sequences(sequence_values)),
    // The binder gives this the rows of its session.
    Declaration(12008, "pg_settings", "name:text setting:text unit:text=NULL category:text=NULL short_desc:text=NULL
        extra_desc:text=NULL context:text=NULL vartype:text=NULL source:text=NULL min_val:text=NULL max_val:text=NULL
        enumvals:text[]=NULL boot_val:text=NULL reset_val:text=NULL sourcefile:text=NULL sourceline:int4=NULL
        pending_restart:bool=f", Source::Empty),
    Declaration(3541, "pg_range", "rngtypid:oid rngsubtype:oid rngmultitypid:oid=0 rngcollation:oid=0", Source::Catalog(ranges)),
    Declaration(3501, "pg_enum", "oid:oid enumtypid:oid enumsortorder:float4 enumlabel:name", Source::Catalog(enum_labels)),
];

const ONE_ROW: Source = Source::Catalog(|_| vec![Vec::new()]);

/// The `attnum` of each column.
fn numbers(table: &Table, columns: &[usize]) -> Vec<Value> {
    columns.iter().map(|&column| Value::Int(table.attnum(column))).collect()
}

pub(super) fn method_oid(name: &str) -> u32 {
    METHODS.iter().find(|(_, own)| *own == name).expect("it is a method").0
}

/// `reloptions`.
fn listed(options: &[String]) -> Option<Vec<Value>> {
    (!options.is_empty()).then(|| options.iter().map(Value::text).collect())
}

fn has_indexes(relation: &Relation, at: &Viewpoint) -> bool {
    match relation.kind {
        Kind::Table(table) => {
            at.catalog.indexes_of(table.id).iter().any(|it| it.ready && !it.implicit)
        }
        Kind::View(view) => view.readers.iter().any(|reader| reader.name.is_some()),
        _ => false,
    }
}

fn classes(at: &Viewpoint) -> Rows {
    let catalog = at.catalog;
    let parents = catalog.foreign_keys().filter_map(|(_, key)| catalog.index(key.references));
    let parents: Vec<_> = parents.map(|index| index.table).collect();
    let mut rows = Vec::new();
    for relation in relations(at) {
        let (indexed, mut checks, mut triggers, mut options) =
            (has_indexes(&relation, at), 0, false, None);
        let method = match relation.kind {
            Kind::Table(table) => {
                (options, checks) = (listed(&table.options), table.own_checks().count() as i64);
                // PostgreSQL enforces foreign keys by triggers, and psql looks for no key without.
                triggers = !table.foreign_keys.is_empty() || parents.contains(&table.id);
                HEAP
            }
            Kind::View(view) if view.materialized => {
                let all = definitions::options(view).into_iter();
                let own = all.filter(|_| !definitions::is_portable(at));
                let own = own.map(|(name, value)| format!("{name}={value}"));
                let storage = view.readers.iter().take(1).flat_map(|it| &it.clauses.options);
                options = listed(&Vec::from_iter(own.chain(storage.cloned())));
                HEAP
            }
            Kind::Index(ref key) => {
                options = listed(&key.clauses.options);
                method_oid(key.clauses.method())
            }
            _ => 0,
        };
        let width = relation.places().last().map_or(0, |(number, _)| number);
        let (oid, name, belongs) = (relation.oid, relation.name, relation.belongs);
        let view = if let Kind::View(view) = relation.kind { Some(view) } else { None };
        let list = relation.id().and_then(|id| access::relation_list(at, id, belongs.owner));
        // Tools tell what has rows by its having a type. `pg_type` does not list those.
        let ty = if matches!(relation.kind, Kind::Index(_) | Kind::Sequence(_)) { 0 } else { oid };
        let mut row = row![oid, name, belongs.schema.0, ty, at.shown_role(belongs.owner).0, method];
        let persistence = if at.is_temporary(belongs.schema) { "t" } else { "p" };
        row.extend(row![
            indexed,
            persistence,
            relation.letter(),
            width,
            checks,
            view.is_some(),
            triggers
        ]);
        row.extend(row![view.is_none_or(|view| !view.is_unpopulated), list, options]);
        rows.push(row);
    }
    rows
}

pub(super) fn storage(ty: &Type) -> &'static str {
    match ty {
        Type::Numeric(_) => "m",
        _ if ty.len() == -1 => "x",
        _ => "p",
    }
}

fn collation(ty: &Type) -> u32 {
    if ty.element().unwrap_or(ty).is_collatable() { DEFAULT_COLLATION } else { 0 }
}

pub(super) fn collation_of(column: &weir_plan::Column) -> u32 {
    if column.is_ascii && collation(&column.ty) != 0 { C_COLLATION } else { collation(&column.ty) }
}

fn attributes(at: &Viewpoint) -> Rows {
    let mut rows = Vec::new();
    for relation in relations(at).into_iter().filter(|it| at.asks_for(it.oid)) {
        rows.extend(relation.places().map(|(number, column)| {
            let identity = match column.identity {
                Some(Identity::Always) => "a",
                Some(Identity::ByDefault) => "d",
                None => "",
            };
            let ty = &column.ty;
            row![
                relation.oid,
                if column.dropped {
                    format!("........pg.dropped.{number}........")
                } else {
                    column.name.clone()
                },
                if column.dropped { 0 } else { column.domain.map_or(ty.oid(), |it| it.0) },
                i32::from(ty.len()),
                number,
                i32::from(ty.element().is_some()),
                if column.domain.is_some() {
                    -1
                } else {
                    column.precision.map_or(ty.typmod(), i32::from)
                },
                storage(ty),
                column.not_null,
                objects::has_default(&column),
                identity,
                if column.generated.is_some() { "s" } else { "" },
                column.dropped,
                collation_of(&column),
            ]
        }));
    }
    rows
}

fn defaults(at: &Viewpoint) -> Rows {
    let all = objects::defaults(at).filter(|(_, table, ..)| at.asks_for(table.oid()));
    all.map(|(oid, table, number, it)| {
        row![
            oid,
            table.oid(),
            number,
            definitions::default(it, at)
                .or_else(|| definitions::generated(it, table, at, false).ok())
        ]
    })
    .collect()
}

fn indexes(at: &Viewpoint) -> Rows {
    let rows = relations(at).into_iter().filter_map(|relation| {
        let Kind::Index(key) = relation.kind else { return None };
        let width = key.columns.len() as i64;
        let classes = key
            .columns
            .iter()
            .zip(key.described())
            .map(|(&number, it)| super::classes::oid_of(key.clauses, number, &it.ty).into());
        let own = key.described().into_iter().take(key.columns.len());
        let collations = own.map(|column| collation_of(&column).into());
        let options = key.columns.iter().map(|&column| key.order(column)).map(|order| {
            Value::Int(i64::from(order.descending) | i64::from(order.nulls_first) << 1)
        });
        let all = key.all_columns();
        let expressions = Vec::from_iter(key.columns.iter().filter_map(|&number| {
            let Object::Table(table) = key.on else { return None };
            definitions::generated(
                table.columns.get(number).filter(|it| it.hidden)?,
                table,
                at,
                false,
            )
            .ok()
        }));
        Some(row![
            relation.oid,
            key.on.oid(),
            all.len() as i64,
            width,
            key.unique,
            key.clauses.equates_nulls,
            key.primary,
            key.clauses.timing == weir_plan::Timing::NotDeferrable,
            !key.clauses.is_broken,
            Vec::from_iter(all.iter().map(|&column| Value::Int(key.attnum(column)))),
            collations.collect::<Vec<Value>>(),
            classes.collect::<Vec<Value>>(),
            options.collect::<Vec<Value>>(),
            (!expressions.is_empty()).then(|| expressions.join(", ")),
            definitions::predicate(&key, at, false).ok(),
        ])
    });
    rows.collect()
}

fn constraint_rows(at: &Viewpoint) -> Rows {
    let rows = constraints(at).into_iter().map(|constraint| {
        let table = constraint.table;
        let (mut index_oid, mut parent_oid, mut letters) = (0, 0, [" "; 3]);
        let (mut referenced, mut condition) = (None, None);
        match constraint.rule {
            Rule::Primary(index) | Rule::Unique(index) => index_oid = index.oid(),
            Rule::Check(check) => {
                condition =
                    definitions::condition((&check.expr, &check.definition), table, at, false).ok();
            }
            Rule::Foreign { key, parent, index } => {
                (index_oid, parent_oid) = (index.oid(), parent.oid());
                let letter = |action| definitions::action(action).0;
                letters = [letter(key.on_update), letter(key.on_delete), "s"];
                referenced = Some(numbers(parent, &key.as_written(&index.columns)));
            }
        }
        let mut row =
            row![constraint.oid, constraint.name, table.belongs.schema.0, constraint.kind().0];
        row.extend(constraint.deferral().map(Value::from));
        row.extend(row![constraint.is_valid(), table.oid(), 0]);
        row.extend(row![index_oid, parent_oid, letters[0], letters[1], letters[2]]);
        row.extend(row![numbers(table, &constraint.columns()), referenced, condition]);
        row
    });
    rows.chain(super::domains::constraints(at)).collect()
}

fn ranges(_: &Viewpoint) -> Rows {
    let row =
        |ty: Type| if let Type::Range(of) = &ty { Some(row![ty.oid(), of.oid()]) } else { None };
    Type::scalars().filter_map(row).collect()
}

fn enum_labels(at: &Viewpoint) -> Rows {
    let mut rows = Vec::new();
    for of in at.enums() {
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

/// A type's `typcategory`.
pub(super) fn category(ty: &Type) -> &'static str {
    match ty {
        Type::Unknown | Type::Void => "P",
        Type::Bool => "B",
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => "D",
        Type::Interval => "T",
        Type::Bytea | Type::Uuid | Type::Json | Type::Jsonb | Type::Hstore => "U",
        Type::Range(_) => "R",
        Type::Bit(_) | Type::Varbit(_) => "V",
        Type::Inet | Type::Cidr => "I",
        Type::Enum(_) => "E",
        Type::Int2Vector | Type::Array(_) => "A",
        _ if ty.is_collatable() => "S",
        _ => "N",
    }
}

fn types(at: &Viewpoint) -> Rows {
    let mut rows = Vec::new();
    let built_in = Type::scalars().filter(|ty| ty.extension().is_none());
    for ty in built_in.chain(at.extension_types()).chain(at.enums().map(|of| of.ty())) {
        let schema = at.schema_of_type(&ty).0;
        let owner = at.enum_of(&ty).map_or(RoleId::ROOT, |of| at.shown_role(RoleId(of.owner))).0;
        let (array, name) = (Type::array(ty.clone()), ty.name());
        let (kind, input) = match category(&ty) {
            "E" => ("e", "enum_"),
            "P" => ("p", name),
            "R" => ("r", "range_"),
            _ => ("b", name),
        };
        let mut scalar = row![
            ty.oid(),
            name,
            schema,
            owner,
            i32::from(ty.len()),
            kind,
            category(&ty),
            0,
            array.oid()
        ];
        scalar.extend(row![format!("{input}in"), storage(&ty), collation(&ty)]);
        rows.push(scalar);
        if array.oid() != 0 {
            let (oid, name) = (array.oid(), format!("_{name}"));
            rows.push(row![
                oid,
                name,
                schema,
                owner,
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
    // None of those is a domain.
    rows.iter_mut().for_each(|row| row.extend(row![false, 0, -1, Value::Null, Value::Null]));
    rows.extend(super::domains::types(at));
    rows
}

fn sequences(at: &Viewpoint) -> Rows {
    objects::sequences(at)
        .map(|s| {
            row![
                s.id.0,
                s.ty.oid(),
                s.start,
                s.increment,
                s.max,
                s.min,
                s.cache.unwrap_or(1),
                s.cycle
            ]
        })
        .collect()
}

fn sequence_values(at: &Viewpoint, values: SequenceValues) -> Rows {
    let rows = objects::sequences(at).map(|it| {
        let (value, mut row) = (values(it.id), names(at, it.belongs, &it.name));
        let is_shown = super::may_see_sequence(at.path.role, it.id, at.catalog);
        let last = value.and_then(|(last, is_called)| (is_called && is_shown).then_some(last));
        row.extend(row![
            it.ty.oid(),
            it.start,
            it.min,
            it.max,
            it.increment,
            it.cycle,
            it.cache.unwrap_or(1)
        ]);
        row.extend(row![last, it.id.0, value.is_some(), value.map(|(value, _)| value)]);
        row
    });
    rows.collect()
}

/// The names of a relation's schema, of the relation, and of its owner.
fn names(at: &Viewpoint, belongs: Belonging, name: &str) -> Vec<Value> {
    row![at.name_of(belongs.schema), name, at.role_name(belongs.owner)]
}

fn table_names(at: &Viewpoint) -> Rows {
    let tables = relations(at).into_iter().filter(|relation| relation.letter() == "r");
    tables.map(|it| [names(at, it.belongs, it.name), row![has_indexes(&it, at)]].concat()).collect()
}

fn views(at: &Viewpoint, materialized: bool) -> Rows {
    let rows = objects::views(at).filter(|view| view.materialized == materialized).map(|view| {
        let mut row = names(at, view.belongs, &view.name);
        if materialized {
            row.extend(row![view.readers.iter().any(|it| it.name.is_some()), !view.is_unpopulated]);
        }
        row.push(definitions::view(view, at).ok().into());
        row
    });
    rows.collect()
}

fn index_definitions(at: &Viewpoint) -> Rows {
    let rows = relations(at).into_iter().filter_map(|index| {
        let Kind::Index(key) = &index.kind else { return None };
        let text = definitions::index(index.name, key, at, false).ok();
        Some(row![at.name_of(index.belongs.schema), key.on.name(), index.name, text])
    });
    rows.collect()
}
