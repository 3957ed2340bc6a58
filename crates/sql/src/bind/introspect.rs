//! Questions about the catalog: `pg_get_*`, `has_*_privilege` and their kin.
//!
//! A statement is bound to one version of the catalog. So a function of the catalog is lowered to a
//! search of a constant that holds all its answers, and stays a pure expression that may be folded,
//! repeated or sent to a shard like any other.

use itertools::Itertools;
use weir_expr::{CastContext, Expr, Function, Typed};
use weir_plan::{Privilege, Role, RoleId, Routine};
use weir_types::{Error, Result, SqlState, Type, Value};

use super::{Binder, Printed};
use crate::ast::bail;
use crate::system::objects::{Kind, constraints, relations, schema_ids, sequences, views};
use crate::system::{access, comments, definitions, routines};

/// Functions of things that Weir has none of, which queries of the empty catalogs still name.
const OF_NOTHING: [&str; 6] = [
    "pg_get_statisticsobjdef",
    "pg_get_partkeydef",
    "pg_get_ruledef",
    "pg_get_statisticsobjdef_columns",
    "pg_get_triggerdef",
    "pg_tablespace_location",
];

/// A call of a built-in that SQL cannot name.
pub(super) fn internal(signature: &str, args: impl Into<Vec<Expr>>) -> Expr {
    let mut call = Expr::Call(Function::find(signature).expect("it is built in"), args.into());
    call.fold();
    call
}

/// The answer that goes with `key`, or NULL.
pub(super) fn search<K: Into<Value>, A: Into<Value>>(
    key: Expr,
    answers: impl IntoIterator<Item = (K, A)>,
) -> Expr {
    let [keys, answers] = sorted_lists(answers);
    internal("entry for(T, T[], T[])", [key, keys, answers])
}

/// The keys of `answers` in order, and the answers in the same order.
pub(super) fn sorted_lists<K: Into<Value>, A: Into<Value>>(
    answers: impl IntoIterator<Item = (K, A)>,
) -> [Expr; 2] {
    let mut pairs: Vec<(Value, Value)> =
        answers.into_iter().map(|(key, answer)| (key.into(), answer.into())).collect();
    pairs.sort();
    let (keys, answers): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
    [keys, answers].map(Expr::literal)
}

/// The text that goes with `key`. One that was refused fails only the row that asks for it.
fn search_texts<K: Into<Value> + Copy>(
    key: Expr,
    texts: impl IntoIterator<Item = (K, Printed)>,
) -> Expr {
    let mut branches = Vec::new();
    let texts = texts.into_iter().map(|(own, text)| {
        if let Err(Some(error)) = &text {
            branches.push((search(key.clone(), [(own, true)]), Expr::Fail(error.clone())));
        }
        (own, text.ok())
    });
    let found = search(key.clone(), texts);
    if branches.is_empty() { found } else { Expr::Case { branches, otherwise: Box::new(found) } }
}

/// A function that has an answer for one key, and refuses the rest.
fn only(function: &str, key: Expr, (known, answer): (i32, &str)) -> Expr {
    let refusal = Expr::Fail(Error::unsupported(format!("{function} of other than {known}")));
    let answer = Expr::Coalesce(vec![search(key.clone(), [(known, answer)]), refusal]);
    Expr::when(key.is_null(), Expr::NULL, answer)
}

/// One key for an object and a number within it, in the form that [`part_of`] computes.
fn part(oid: u32, number: i64) -> i64 {
    i64::from(oid) << 32 | number
}

fn part_of(oid: Expr, number: Expr) -> Expr {
    internal("*(int8, int8)", [oid, Expr::literal(1_i64 << 32)]).plus(number)
}

impl Binder<'_> {
    pub(super) fn may_introspect(&self, name: &str) -> Result<()> {
        if self.environment.is_some() {
            self.reads_catalog.set(true);
            return Ok(());
        }
        Err(Error::unsupported(format!("{name} in a view, default or constraint"))
            .with_hint("Only one-off queries can read the system catalogs."))
    }

    /// A call of a function that describes the catalog, if `name` is one.
    pub(super) fn catalog_function(&mut self, name: &str, args: &[Typed]) -> Result<Option<Typed>> {
        use Type::{Bool, Int4, Int8, Name, Oid, Text};
        let (takes, yields): (&[Type], _) = match (name, args.len()) {
            ("format_type" | "col_description", 2) => (&[Oid, Int4], Text),
            ("obj_description", 1 | 2) | ("shobj_description", 2) => (&[Oid, Name], Text),
            ("pg_get_constraintdef", 1 | 2) => (&[Oid, Bool], Text),
            ("pg_get_viewdef", 1 | 2) => (&[Type::RegClass, Bool], Text),
            ("pg_get_indexdef", 1 | 3) => (&[Oid, Int4, Bool], Text),
            ("pg_get_expr", 2 | 3) => (&[Text, Oid, Bool], Text),
            ("pg_get_serial_sequence", 2) => (&[Text, Text], Text),
            ("pg_size_pretty", 1) => {
                return self.resolver.function("size name", args.to_vec()).map(Some);
            }
            ("pg_get_userbyid", 1) => (&[Oid], Name),
            ("pg_encoding_to_char", 1) => (&[Int4], Name),
            ("to_regclass", 1) => (&[Text], Type::RegClass),
            ("to_regnamespace", 1) => (&[Text], Type::RegNamespace),
            ("acldefault", 2) => (&[Type::Char, Oid], Type::array(Text)),
            ("to_regtype", 1) => (&[Text], Type::RegType),
            (
                "pg_table_is_visible" | "pg_relation_is_publishable" | "pg_is_other_temp_schema",
                1,
            ) => (&[Oid], Bool),
            ("pg_type_is_visible" | "pg_function_is_visible", 1) => (&[Oid], Bool),
            ("pg_collation_is_visible" | "pg_opclass_is_visible" | "pg_opfamily_is_visible", 1)
            | (
                "pg_operator_is_visible"
                | "pg_statistics_obj_is_visible"
                | "pg_ts_config_is_visible",
                1,
            ) => (&[Oid], Bool),
            (
                "has_table_privilege" | "has_any_column_privilege" | "has_sequence_privilege",
                2 | 3,
            )
            | ("has_schema_privilege" | "has_database_privilege" | "pg_has_role", 2 | 3) => {
                return self.privilege_function(name, args).map(Some);
            }
            (
                "pg_get_function_arguments"
                | "pg_get_function_identity_arguments"
                | "pg_get_function_result"
                | "pg_get_function_sqlbody"
                | "pg_get_functiondef",
                1,
            ) => (&[Oid], Text),
            ("oidvectortypes", 1) => (&[Type::Int2Vector], Text),
            ("pg_stat_get_live_tuples" | "pg_stat_get_dead_tuples", 1) => (&[Oid], Int8),
            ("pg_relation_is_updatable", 2) => (&[Type::RegClass, Bool], Int4),
            ("pg_column_is_updatable", 3) => (&[Type::RegClass, Type::Int2, Bool], Bool),
            // Nothing can be granted on a column alone.
            ("has_column_privilege", count @ (3 | 4)) => {
                let args = [&args[..count - 2], &args[count - 1..]].concat();
                return self.privilege_function("has_table_privilege", &args).map(Some);
            }
            (_, 1 | 2) if OF_NOTHING.contains(&name) => (&[Oid, Text], Text),
            _ => return Ok(None),
        };
        self.may_introspect(name)?;
        let mut exprs = Vec::new();
        for (arg, ty) in args.iter().zip(takes) {
            exprs.push(self.cast(arg.clone(), ty, CastContext::Assignment)?);
        }
        let answer = |pretty| self.answer(name, exprs.clone(), pretty);
        let answer = match exprs.last().filter(|_| takes[exprs.len() - 1] == Bool) {
            Some(Expr::Literal(pretty)) => answer(pretty.is_true()),
            Some(pretty) => Expr::when(pretty.clone(), answer(true), answer(false)),
            None => answer(false),
        };
        // The arguments may be in it twice, which nested calls would make exponential.
        self.budget.charge_made(&answer)?;
        Ok(Some((answer, yields)))
    }

    /// The sequence that a `column` of the table with this `name` owns. A script that misspells either must not go on to
    /// `setval(NULL, ...)`, so that is an error.
    fn serial_sequence(&self, name: Expr, column: Expr) -> Expr {
        let viewpoint = &self.viewpoint;
        let owned = sequences(viewpoint).filter_map(|sequence| {
            let (table, column) = sequence.owner?;
            let table = self.catalog.table(table)?;
            let key = vec![table.oid().into(), Value::text(&table.columns.get(column)?.name)];
            Some((key, viewpoint.full_name(sequence.belongs.schema, &sequence.name)))
        });
        let mut table = self.oid_named(name.clone(), &Type::RegClass);
        table.fold();
        let found = search(Expr::Array(vec![table.clone(), column.clone()]), owned);
        // A name from a row may be tried before the join that would have left that row out.
        if !name.is_constant() || !column.is_constant() {
            return found;
        }
        let oid = table.as_literal().and_then(Value::as_int);
        let (known, code, what) =
            match relations(viewpoint).iter().find(|it| Some(it.oid.into()) == oid) {
                Some(relation) => {
                    let names = relation.columns().map(|(_, it)| (Value::text(&it.name), true));
                    (search(column.clone(), names), SqlState::UNDEFINED_COLUMN, "column")
                }
                None => (table.clone(), SqlState::UNDEFINED_TABLE, "relation"),
            };
        let mut is_missing = Expr::and([known.is_null(), !name.is_null(), !column.is_null()]);
        is_missing.fold();
        let error = Expr::Fail(Error::new(code, format!("{what} does not exist")));
        // `nextval` takes only a literal.
        if is_missing == Expr::FALSE { found } else { Expr::when(is_missing, error, found) }
    }

    fn answer(&self, name: &str, args: Vec<Expr>, pretty: bool) -> Expr {
        let viewpoint = &self.viewpoint;
        let all = relations(viewpoint);
        let first = args[0].clone();
        let second = args.get(1).cloned();
        // Printing a definition binds it, which is too costly to do for all if one is asked for.
        let asked = first.as_literal().cloned();
        let is_asked = |oid: u32| asked.as_ref().is_none_or(|asked| *asked == oid.into());
        match name {
            "format_type" => internal("type name(oid, int4)", args),
            // Expressions are held in the system tables as SQL already.
            "pg_get_expr" => first,
            "obj_description" | "shobj_description" => {
                let whole = comments::all(viewpoint).into_iter().filter(|it| it.column == 0);
                search(first, whole.map(|it| (it.oid, it.text)))
            }
            "col_description" => {
                let columns = all.iter().flat_map(|r| r.columns().map(|column| (r.oid, column)));
                let comments = columns.filter_map(|(oid, (n, c))| Some((part(oid, n), c.comment?)));
                search(part_of(first, args[1].clone()), comments)
            }
            "pg_get_constraintdef" => {
                let all = constraints(viewpoint).into_iter().filter(|it| is_asked(it.oid));
                let of_tables =
                    all.map(|it| (it.oid, definitions::constraint(&it, viewpoint, pretty)));
                let of_domains =
                    crate::system::domains::checks(viewpoint).filter(|it| is_asked(it.0));
                let of_domains = of_domains.map(|(oid, domain, check)| {
                    (oid, definitions::domain_check(check, domain, viewpoint, pretty))
                });
                search_texts(first, of_tables.chain(of_domains))
            }
            "pg_get_viewdef" => {
                let views = views(viewpoint).filter(|view| is_asked(view.id.0));
                search_texts(
                    first,
                    views.map(|view| (view.id.0, definitions::view(view, viewpoint))),
                )
            }
            "pg_get_indexdef" => {
                let mut answers = Vec::new();
                for index in all.iter().filter(|index| is_asked(index.oid)) {
                    let Kind::Index(key) = &index.kind else { continue };
                    answers.push((
                        part(index.oid, 0),
                        definitions::index(index.name, key, viewpoint, pretty),
                    ));
                    let items =
                        definitions::index_items(key, viewpoint, pretty).into_iter().flatten();
                    answers
                        .extend((1..).zip(items).map(|(n, text)| (part(index.oid, n), Ok(text))));
                }
                search_texts(part_of(first, second.unwrap_or(Expr::literal(0))), answers)
            }
            "pg_get_serial_sequence" => self.serial_sequence(first, args[1].clone()),
            "pg_get_userbyid" => {
                search(first, access::role_ids(viewpoint).map(|id| (id.0, viewpoint.role_name(id))))
            }
            "acldefault" => search(Expr::Array(args), access::default_lists(viewpoint)),
            "to_regnamespace" => self.oid_named(first, &Type::RegNamespace),
            "pg_encoding_to_char" => only(name, first, (6, "UTF8")),
            "to_regclass" => self.oid_named(first, &Type::RegClass),
            "to_regtype" => internal("type named(text)", args),
            "pg_table_is_visible" => search(
                first,
                all.iter().map(|r| (r.oid, viewpoint.is_visible(r.belongs.schema, r.name))),
            ),

            "pg_is_other_temp_schema" => {
                let others = schema_ids(viewpoint).filter(|&it| viewpoint.is_others_temporary(it));
                !search(first, others.map(|it| (it.0, true))).is_null()
            }
            _ => self.answer_about_routines_or_types(name, first, &is_asked),
        }
    }

    fn answer_about_routines_or_types(
        &self,
        name: &str,
        first: Expr,
        is_asked: &dyn Fn(u32) -> bool,
    ) -> Expr {
        let viewpoint = &self.viewpoint;
        match name {
            _ if name.starts_with("pg_get_function") => {
                let all = viewpoint.routines().filter(|it| is_asked(it.id.0));
                search_texts(
                    first,
                    all.map(|it| (it.id.0, routines::describe(name, it, viewpoint))),
                )
            }
            "oidvectortypes" => {
                let types =
                    |it: &Routine| it.input_types().map(|ty| viewpoint.type_name(ty)).join(", ");
                search(first, viewpoint.routines().map(|it| (routines::input_oids(it), types(it))))
            }
            "pg_type_is_visible" => {
                let hidden = viewpoint.enums().filter(|of| !viewpoint.is_enum_visible(of));
                let domains = viewpoint.domains().filter(|it| !viewpoint.is_domain_visible(it));
                let hidden = hidden
                    .flat_map(|of| [of.id.0, of.id.array_oid()])
                    .chain(domains.map(|it| it.id.0));
                search(first, hidden.map(|oid| (oid, true))).is_null()
            }
            "pg_function_is_visible" => search(
                first,
                viewpoint.routines().map(|it| (it.id.0, viewpoint.is_routine_visible(it))),
            ),
            _ if name.ends_with("_is_visible") => Expr::TRUE,
            "pg_relation_is_publishable" => Expr::FALSE,
            _ if name.ends_with("_is_updatable") => {
                /// The bits for `UPDATE`, `INSERT` and `DELETE`.
                const ALL_WRITES: i32 = 28;
                let is_table = !search(
                    first,
                    crate::system::objects::tables(viewpoint).map(|it| (it.oid(), true)),
                )
                .is_null();
                if name == "pg_column_is_updatable" {
                    is_table
                } else {
                    Expr::when(is_table, Expr::literal(ALL_WRITES), Expr::literal(0))
                }
            }
            // Weir keeps no count of a table's rows.
            _ => Expr::NULL,
        }
    }

    /// The rows of `aclexplode(list)` as an array, and the type of each.
    pub(super) fn exploded_privileges(&mut self, list: Typed) -> Result<Typed> {
        self.may_introspect("aclexplode")?;
        let list = self.cast(list, &Type::array(Type::Text), CastContext::Implicit)?;
        let entry = |key: Value, value: Value| Value::Record([key, value].into());
        let roles = access::role_ids(&self.viewpoint)
            .map(|id| entry(access::listed_name(&self.viewpoint, id).into(), id.0.into()));
        let all =
            [Privilege::ON_RELATIONS, Privilege::ON_SCHEMAS, Privilege::ON_DATABASES].concat();
        let letters = all.iter().map(|it| {
            entry(it.spelling().1.to_string().into(), it.spelling().0.to_uppercase().into())
        });
        let known = [Vec::from_iter(roles), letters.collect()].map(Expr::literal);
        let fields = [
            ("grantor", Type::Oid),
            ("grantee", Type::Oid),
            ("privilege_type", Type::Text),
            ("is_grantable", Type::Bool),
        ];
        let rows = internal("privileges in(text[], T[], T[])", [&[list][..], &known].concat());
        self.budget.charge_made(&rows)?;
        Ok((rows, Type::Record(fields.map(|(name, ty)| (name.to_owned(), ty)).into())))
    }

    /// `has_table_privilege` and its kin, which take a role or none, an object, and a list of privileges.
    fn privilege_function(&mut self, name: &str, args: &[Typed]) -> Result<Typed> {
        self.may_introspect(name)?;
        let [role @ .., object, (words, _)] = args else { unreachable!("it has two or three") };
        let computed = || Error::unsupported(format!("{name} of a computed role or privilege"));
        let (catalog, roles) = (self.catalog, self.catalog.roles());
        let role = match role.first().map(|(role, _)| role.as_literal()) {
            None => roles.get(self.viewpoint.path.role),
            Some(Some(Value::Text(name))) if &**name == "public" => roles.get(RoleId::PUBLIC),
            Some(Some(Value::Text(name))) => roles.named(name),
            Some(Some(&Value::Int(oid))) => roles.get(RoleId(oid as u32)),
            Some(_) => return Err(computed()),
        };
        let Some(role): Option<&Role> = role.map(|it| &**it) else {
            bail!(UNDEFINED_OBJECT, "role does not exist")
        };
        let words = words.as_literal().and_then(Value::as_str).ok_or_else(computed)?;
        let asked = |among| -> Result<Vec<Privilege>> {
            let named = |word: &str| match Privilege::named(word.trim(), among) {
                Some(privilege) => Ok(privilege),
                None => bail!(INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"{word}\""),
            };
            words.split(',').map(named).collect()
        };
        // All but a relation are given by an oid, or by a name that is neither folded nor quoted.
        let by =
            if object.1.is_string() || object.1 == Type::Unknown { Type::Text } else { Type::Oid };
        let key =
            |oid: u32, name: &str| if by == Type::Oid { oid.into() } else { Value::text(name) };
        let (ty, answers): (_, Vec<(Value, bool)>) = match name {
            "pg_has_role" => {
                let all = roles.iter().map(|it| (it.id, &*it.name)).chain(RoleId::MONITORS);
                let own = roles.acted_for(role);
                let all =
                    all.map(|(id, name)| (key(id.0, name), role.superuser || own.contains(&id)));
                (by.clone(), all.collect())
            }
            "has_database_privilege" => {
                let (asked, all) =
                    (asked(Privilege::ON_DATABASES)?, catalog.namespaces().within(None));
                let may =
                    |it| asked.iter().any(|&privilege| catalog.allows_in(role, it, privilege));
                (by.clone(), all.map(|it| (key(it.id.0, &it.name), may(it))).collect())
            }
            "has_schema_privilege" => {
                let (asked, mut theirs) = (asked(Privilege::ON_SCHEMAS)?, self.viewpoint.clone());
                theirs.path.role = role.id;
                let may = |id| role.superuser || asked.iter().any(|&it| theirs.may(it, id));
                (
                    by.clone(),
                    schema_ids(&theirs)
                        .map(|id| (key(id.0, theirs.name_of(id)), may(id)))
                        .collect(),
                )
            }
            _ => {
                let is_sequence = name == "has_sequence_privilege";
                let asked = asked(if is_sequence {
                    Privilege::ON_SEQUENCES
                } else {
                    Privilege::ON_RELATIONS
                })?;
                let all = relations(&self.viewpoint).into_iter().map(|it| {
                    let may = |&privilege: &Privilege| match it.id() {
                        Some(id) => catalog.allows(role, id, privilege),
                        None => role.superuser || privilege == Privilege::Select,
                    };
                    (it.oid.into(), asked.iter().any(may))
                });
                (Type::RegClass, all.collect())
            }
        };
        let object = self.cast(object.clone(), &ty, CastContext::Assignment)?;
        let mut answer = search(self.budget.repeat_expr(&object)?, answers);
        if ty == Type::Text {
            answer = Expr::when(
                object.is_null(),
                Expr::NULL,
                Expr::Coalesce(vec![answer, Expr::Fail(unknown_object(name))]),
            );
        }
        self.budget.charge_made(&answer)?;
        Ok((answer, Type::Bool))
    }
}

/// The error of a privilege `function` that is given a name which nothing has.
fn unknown_object(function: &str) -> Error {
    match function {
        "pg_has_role" => Error::new(SqlState::UNDEFINED_OBJECT, "role does not exist"),
        "has_schema_privilege" => {
            Error::new(SqlState::INVALID_SCHEMA_NAME, "schema does not exist")
        }
        _ => Error::new(SqlState::INVALID_CATALOG_NAME, "database does not exist"),
    }
}
