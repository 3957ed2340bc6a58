//! Questions about the catalog: system tables, `pg_get_*` and their kin, and casts between oids and
//! names.
//!
//! A statement is bound to one version of the catalog. So a function of the catalog is lowered to a
//! search of a constant that holds all its answers, and stays a pure expression that may be folded,
//! repeated or sent to a shard like any other.

use pg_query::protobuf::RangeVar;
use weir_expr::{CastContext, Expr, Function, Typed, quote_ident};
use weir_plan::{Object, Plan};
use weir_types::{Error, Result, SqlState, Type, Value};

use super::Binder;
use super::from::Source;
use super::scope::{Relation, Scope};
use crate::system::objects::{Kind, constraints, relations};
use crate::system::{Schema, SystemTable, definitions};

/// Functions of things that Weir has none of, which queries of the empty catalogs still name.
const OF_NOTHING: [&str; 8] = [
    "pg_get_function_arguments",
    "pg_get_function_result",
    "pg_get_partkeydef",
    "pg_get_ruledef",
    "pg_get_statisticsobjdef_columns",
    "pg_get_triggerdef",
    "pg_tablespace_location",
    "shobj_description",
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
    let mut pairs: Vec<(Value, Value)> =
        answers.into_iter().map(|(key, answer)| (key.into(), answer.into())).collect();
    pairs.sort();
    let (keys, answers): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
    internal("entry for(T, T[], T[])", [key, Expr::literal(keys), Expr::literal(answers)])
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
    /// The system table that `relation` names, if it names one.
    pub(super) fn system_item(&mut self, relation: &RangeVar) -> Result<Option<Source>> {
        let name = &relation.relname;
        if relation.schemaname.is_empty()
            && self.named(name).is_some()
            && (!SystemTable::hides(name) || self.searches_public_first()?)
        {
            return Ok(None);
        }
        let table = SystemTable::named(&relation.schemaname, name);
        // These can show keys and other data. Nothing can be granted on them, so they take a superuser.
        let private = table.filter(|table| table.is_for_operators());
        self.uses.extend(private.map(|table| weir_plan::ObjectId::Table(table.id)));
        let (plan, columns): (_, Vec<_>) = match table {
            Some(table) => (
                Plan::Table { id: table.id, width: table.columns.len() },
                table.columns.iter().map(|c| (c.name.to_owned(), c.ty.clone())).collect(),
            ),
            None if name == "pg_settings" && matches!(&*relation.schemaname, "" | "pg_catalog") => {
                let settings = self.session()?.settings().into_iter();
                let rows = settings.map(|(n, value)| vec![Expr::literal(n), Expr::literal(value)]);
                let columns = ["name", "setting"].map(|name| (name.to_owned(), Type::Text));
                (Plan::Constant { rows: rows.collect(), width: 2 }, columns.into())
            }
            None => return Ok(None),
        };
        self.may_introspect(name)?;
        let plan = match table.filter(|table| table.lists_sessions()) {
            Some(table) => table.seen_by(self.session()?.role(), plan, self.catalog),
            None => plan,
        };
        let named = Relation::new(name, columns).declared_as(relation.alias.as_ref())?;
        Ok(Some(Source::new(plan, Scope::of(named))))
    }

    /// Whether the session's `search_path` has `pg_catalog` after `public`. Left out, it comes first.
    fn searches_public_first(&mut self) -> Result<bool> {
        if self.environment.is_none() {
            return Ok(false);
        }
        let path = self.session()?.setting("search_path").unwrap_or_default();
        let place = |name| path.split(',').position(|it| it.trim().trim_matches('"') == name);
        Ok(place("pg_catalog") > place("public"))
    }

    fn may_introspect(&self, name: &str) -> Result<()> {
        if self.environment.is_some() {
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
            ("obj_description", 1 | 2) => (&[Oid, Name], Text),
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
            ("to_regtype", 1) => (&[Text], Type::RegType),
            ("pg_table_is_visible" | "pg_relation_is_publishable", 1) => (&[Oid], Bool),
            ("pg_type_is_visible" | "pg_function_is_visible", 1) => (&[Oid], Bool),
            ("pg_collation_is_visible", 1) => (&[Oid], Bool),
            ("pg_table_size" | "pg_relation_size" | "pg_total_relation_size", 1) => {
                (&[Type::RegClass], Int8)
            }
            ("has_table_privilege", 2) => (&[Type::RegClass, Text], Bool),
            ("has_schema_privilege", 2) => (&[Type::RegNamespace, Text], Bool),
            ("has_database_privilege", 2) => (&[Text, Text], Bool),
            ("pg_database_size", 1) => (&[Text], Int8),
            (_, 1 | 2) if OF_NOTHING.contains(&name) => (&[Oid, Text], Text),
            _ => return Ok(None),
        };
        self.may_introspect(name)?;
        if name.ends_with("_privilege")
            && self.session()?.setting("is_superuser").is_some_and(|value| value == "off")
        {
            return Err(Error::unsupported(format!("{name} for other than a superuser")));
        }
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

    fn answer(&self, name: &str, args: Vec<Expr>, pretty: bool) -> Expr {
        let catalog = self.catalog;
        let all = relations(catalog);
        let first = args[0].clone();
        let second = args.get(1).cloned();
        // Printing a definition binds it, which is too costly to do for all if one is asked for.
        let asked = first.as_literal().cloned();
        let is_asked = |oid: u32| asked.as_ref().is_none_or(|asked| *asked == oid.into());
        match name {
            "format_type" => internal("type name(oid, int4)", args),
            // Expressions are held in the system tables as SQL already.
            "pg_get_expr" => first,
            "obj_description" => search(first, all.iter().map(|r| (r.oid, r.comment))),
            "col_description" => {
                let columns = all.iter().flat_map(|r| r.columns().map(|column| (r.oid, column)));
                let comments = columns.filter_map(|(oid, (n, c))| Some((part(oid, n), c.comment?)));
                search(part_of(first, args[1].clone()), comments)
            }
            "pg_get_constraintdef" => {
                let all = constraints(catalog).into_iter().filter(|it| is_asked(it.oid));
                search(first, all.map(|it| (it.oid, definitions::constraint(&it, catalog, pretty))))
            }
            "pg_get_viewdef" => {
                let views = catalog.views().filter(|view| is_asked(view.id.0));
                search(first, views.map(|view| (view.id.0, definitions::view(view, catalog))))
            }
            "pg_get_indexdef" => {
                let mut answers = Vec::new();
                for index in all.iter().filter(|index| is_asked(index.oid)) {
                    let Kind::Index(key) = &index.kind else { continue };
                    answers.push((
                        part(index.oid, 0),
                        definitions::index(index.name, key, catalog, pretty),
                    ));
                    let columns = index.columns();
                    answers.extend(
                        columns.map(|(n, c)| (part(index.oid, n), Some(quote_ident(&c.name)))),
                    );
                }
                search(part_of(first, second.unwrap_or(Expr::literal(0))), answers)
            }
            "pg_get_serial_sequence" => {
                let owned = catalog.sequences().filter_map(|sequence| {
                    let (table, column) = sequence.owner?;
                    let column = &catalog.table(table)?.columns.get(column)?.name;
                    let key = vec![table.0.into(), Value::text(column)];
                    Some((key, format!("public.{}", quote_ident(&sequence.name))))
                });
                let table = self.oid_named(first, &Type::RegClass);
                search(Expr::Array(vec![table, args[1].clone()]), owned)
            }
            "pg_get_userbyid" => only(name, first, (10, "weir")),
            "pg_encoding_to_char" => only(name, first, (6, "UTF8")),
            "to_regclass" => self.oid_named(first, &Type::RegClass),
            "to_regtype" => internal("type named(text)", args),
            "pg_table_is_visible" => {
                search(first, all.iter().map(|r| (r.oid, r.schema != Schema::Information)))
            }
            "pg_relation_is_publishable" => Expr::FALSE,
            _ if name.ends_with("_is_visible") => Expr::TRUE,
            // A superuser may do everything.
            _ if name.ends_with("_privilege") => Expr::TRUE,
            // No one node knows a table's size.
            _ => Expr::NULL,
        }
    }

    /// Each object that a value of `ty` can stand for: its oid, its schema if it has one, and its name.
    fn named_objects(&self, ty: &Type) -> Vec<(u32, Option<Schema>, &str)> {
        match ty {
            Type::RegClass => {
                let mut all = relations(self.catalog);
                all.retain(|r| self.vocabulary.is_none() || r.schema != Schema::Public);
                let known = self.vocabulary.into_iter().flatten();
                let known = known.map(|k| (k.of.oid(), Some(Schema::Public), &*k.relation));
                all.iter().map(|r| (r.oid, Some(r.schema), r.name)).chain(known).collect()
            }
            _ => Schema::ALL.iter().map(|schema| (schema.oid(), None, schema.name())).collect(),
        }
    }

    /// The oid of the object of this kind that a string such as `'public."Votes"'` names, or NULL.
    fn oid_named(&self, text: Expr, ty: &Type) -> Expr {
        let mut spellings = Vec::new();
        for (oid, schema, name) in self.named_objects(ty) {
            spellings.extend(schema.map(|schema| (vec![schema.name().into(), name.into()], oid)));
            let is_visible = match schema {
                Some(Schema::Information) => false,
                Some(Schema::Public) => !SystemTable::hides(name),
                Some(Schema::Catalog) => SystemTable::hides(name) || self.named(name).is_none(),
                None => true,
            };
            if is_visible {
                spellings.push((vec![Value::text(name)], oid));
            }
        }
        search(internal("name parts(text)", [text]), spellings)
    }

    /// What a `regclass` or a `regnamespace` is shown as.
    pub(super) fn name_of(&mut self, (oid, ty): Typed) -> Result<Expr> {
        self.may_introspect(&format!("the name of a {ty}"))?;
        let digits = (self.budget.repeat_expr(&oid)?, Type::Oid);
        let digits = self.resolver.cast(digits, &Type::Text, CastContext::Explicit)?;
        let names = self.named_objects(&ty).into_iter().map(|(oid, schema, name)| match schema {
            Some(schema @ Schema::Information) => (oid, format!("{}.{name}", schema.name())),
            _ => (oid, quote_ident(name)),
        });
        let name = search(oid, names);
        self.budget.charge_made(&name)?;
        Ok(Expr::Coalesce(vec![name, digits]))
    }

    /// Like [`Resolver::cast`](weir_expr::Resolver::cast), which cannot tell names from oids.
    pub(super) fn cast(&mut self, value: Typed, to: &Type, context: CastContext) -> Result<Expr> {
        let is_name = value.1.is_string() || value.1 == Type::Unknown;
        let is_digits = |text: &str| text.parse::<u32>().is_ok();
        if value.1.names_object() && to.is_string() {
            let name = self.name_of(value)?;
            return self.resolver.cast((name, Type::Text), to, context);
        }
        if !to.names_object()
            || !is_name
            || value.0.as_literal().and_then(Value::as_str).is_some_and(is_digits)
        {
            return self.resolver.cast(value, to, context);
        }
        // PostgreSQL looks such a name up each time, even a constant one. A definition would keep the object.
        // One that has come from an older backup has done so already, and must still be typed again.
        if value.1 != Type::Unknown && self.vocabulary.is_none() {
            self.may_introspect(&format!("a cast from text to {to}"))?;
        }
        let text = self.resolver.cast(value, &Type::Text, CastContext::Implicit)?;
        let (code, kind) = match to {
            Type::RegClass => (SqlState::UNDEFINED_TABLE, "relation"),
            _ => (SqlState::INVALID_SCHEMA_NAME, "schema"),
        };
        if let Some(name) = text.as_literal() {
            let oid = self.oid_named(text.clone(), to);
            let named = self.catalog.objects().map(Object::id);
            self.mentions.extend(named.filter(|id| oid == Expr::literal(i64::from(id.oid()))));
            return match name.as_str().filter(|_| oid == Expr::NULL) {
                Some(name) => Err(Error::new(code, format!("{kind} \"{name}\" does not exist"))),
                None => Ok(oid),
            };
        }
        self.may_introspect(&format!("a cast to {to}"))?;
        let missing = Expr::Fail(Error::new(code, format!("{kind} does not exist")));
        let missing = Expr::when(self.budget.repeat_expr(&text)?.is_null(), Expr::NULL, missing);
        let oid = self.oid_named(text, to);
        self.budget.charge_made(&oid)?;
        Ok(Expr::Coalesce(vec![oid, missing]))
    }
}
