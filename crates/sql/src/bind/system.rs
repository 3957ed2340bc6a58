//! Items of `FROM` that are not stored: system tables, and sequences.

use std::iter::repeat;

use pg_query::protobuf::{Alias, SelectStmt, Token};
use pg_query::{Node, NodeEnum};
use weir_expr::{Expr, Typed};
use weir_plan::{ObjectId, Plan, Privilege, Sequence};
use weir_types::{Error, Result, Type, Value};

use super::Binder;
use super::domain::Declared;
use super::from::Source;
use super::scope::{Field, Relation, Scope};
use crate::algebra::{columns, filter};
use crate::ast::{self, bail, cast};
use crate::system::{PG_CATALOG, SystemTable};

impl Binder<'_> {
    pub(super) fn system_item(
        &mut self,
        table: &SystemTable,
        alias: Option<&Alias>,
    ) -> Result<Source> {
        let (name, width) = (table.name(), table.columns().count());
        // These can show keys and other data. Nothing can be granted on them, so they take a superuser or a monitor.
        self.uses.extend(table.is_for_operators().then_some(ObjectId::Table(table.id)));
        let oid = Expr::literal(table.id.0);
        let plan = self.system_rows(table)?.project([columns(0..width), vec![oid]].concat());
        let relation = Relation {
            schema: self.viewpoint.name_of(table.schema).to_owned(),
            system_fields: vec![Field::new("tableoid", Type::Oid, width)],
            ..Relation::new(name, table.columns().map(|it| (it.name.to_owned(), it.ty.clone())))
                .of_domains(repeat(Some(Declared::Plain)))
        };
        Ok(Source::new(plan, Scope::of(relation.declared_as(alias)?)))
    }

    fn system_rows(&mut self, table: &SystemTable) -> Result<Plan> {
        self.may_introspect(table.name())?;
        if table.name() == "pg_settings" {
            let settings = self.session()?.settings().into_iter();
            let rows = settings.map(|(name, value)| {
                table
                    .fill(vec![name.into(), value.into()])
                    .iter()
                    .cloned()
                    .map(Expr::Literal)
                    .collect()
            });
            return Ok(Plan::Constant { rows: rows.collect(), width: table.width() });
        }
        let width = table.width();
        let argument = table.argument(&self.viewpoint.path);
        let test = argument.map(|it| Expr::Column(width - 1).equals(Expr::Literal(it)));
        Ok(table.seen_from(&self.viewpoint, filter(Plan::Table { id: table.id, width }, test)))
    }

    /// The one row of a sequence, which is made of its row in `pg_sequences`.
    pub(super) fn sequence_item(
        &mut self,
        sequence: &Sequence,
        alias: Option<&Alias>,
    ) -> Result<Source> {
        let id = ObjectId::Sequence(sequence.id);
        self.viewpoint.needs.borrow_mut().add_privilege(id, Privilege::Select);
        let table = SystemTable::named(PG_CATALOG, "pg_sequences").expect("it is declared");
        let [oid, last, is_known, value] = [".oid", "last_value", ".is_known", ".value"]
            .map(|name| Expr::Column(table.place_of(name)));
        let refusal = Error::unsupported("reading a sequence that has been dropped");
        let known = |value| Expr::when(is_known.clone(), value, Expr::Fail(refusal.clone()));
        let plan = filter(self.system_rows(table)?, [oid.equals(Expr::literal(id.oid()))]);
        let plan = plan.project(vec![known(value), Expr::literal(0), known(!last.is_null())]);
        let columns =
            [("last_value", Type::Int8), ("log_cnt", Type::Int8), ("is_called", Type::Bool)];
        let relation =
            Relation::new(&sequence.name, columns.map(|(name, ty)| (name.to_owned(), ty)))
                .of_domains(repeat(Some(Declared::Plain)));
        Ok(Source::new(plan, Scope::of(relation.declared_as(alias)?)))
    }
}

/// The query that a `call` in `FROM` stands for, if its function is one of those that are built so.
pub(super) fn query_for(name: &str, call: &Node) -> Option<Result<SelectStmt>> {
    Some(match name {
        "pg_options_to_table" => options_query(call),
        "pg_show_all_settings" => crate::parse::query("TABLE pg_catalog.pg_settings"),
        "pg_available_extensions" => crate::parse::query(
            "SELECT name, default_version, comment FROM pg_catalog.pg_available_extensions",
        ),
        _ => return None,
    })
}

fn options_query(call: &Node) -> Result<SelectStmt> {
    let [options] = &cast!(call, FuncCall).args[..] else {
        bail!(UNDEFINED_FUNCTION, "pg_options_to_table takes one array");
    };
    let mut query = crate::parse::query(
        "SELECT split_part(o, '=', 1) AS option_name, \
         substr(o, nullif(strpos(o, '='), 0) + 1) AS option_value FROM unnest() AS o",
    )?;
    if let Some(NodeEnum::RangeFunction(item)) = &mut query.from_clause[0].node
        && let Some(NodeEnum::List(parts)) = &mut item.functions[0].node
        && let Some(NodeEnum::FuncCall(unnest)) = &mut parts.items[0].node
    {
        unnest.args.push(options.clone());
        return Ok(query);
    }
    Err(ast::malformed())
}

/// The subquery that a call of `name` stands for, if it is one of the functions that read a system table. Its names hide
/// none that the arguments may use.
pub(super) fn subquery_for(name: &str, args: &[Node]) -> Result<Option<Node>> {
    let sizes = |table: &str, value: &str| {
        format!(
            "SELECT {value}, c.oid FROM pg_catalog.{table} c LEFT JOIN pg_catalog.weir_sizes s ON s.oid = c.oid AND s.is_database = {}",
            table == "pg_database"
        )
    };
    let (own, indexes) = ("coalesce(s.table_bytes, 0)", "coalesce(s.index_bytes, 0)");
    let all = &format!("{own} + {indexes}");
    let rows = match (name, args.len()) {
        ("pg_sequence_last_value", 1) => "SELECT s.last_value, c.oid FROM pg_catalog.pg_sequences s
            JOIN pg_catalog.pg_namespace n ON n.nspname = s.schemaname
            JOIN pg_catalog.pg_class c ON c.relnamespace = n.oid AND c.relname = s.sequencename"
            .to_owned(),
        ("pg_table_size", 1) | ("pg_relation_size", 1 | 2) => sizes("pg_class", own),
        ("pg_indexes_size", 1) => sizes("pg_class", indexes),
        ("pg_total_relation_size", 1) => sizes("pg_class", all),
        ("pg_database_size", 1) => sizes("pg_database", &format!("{all}, c.datname")),
        ("pg_tablespace_size", 1) => format!(
            "SELECT (SELECT sum({all})::int8 FROM pg_catalog.weir_sizes s WHERE is_database AND c.spcname = 'pg_default'), c.spcname, c.oid
            FROM pg_catalog.pg_tablespace c"
        ),
        _ => return Ok(None),
    };
    let subject = super::write(&args[0])?;
    let (key, test) = match name {
        "pg_database_size" | "pg_tablespace_size" => {
            (r#"".name", ".id""#, format!(r#"({subject})::text IN (".name"::text, ".id"::text)"#))
        }
        _ => (r#"".id""#, format!(r#"".id" = ({subject})::regclass::oid"#)),
    };
    // All rows are in the main fork.
    let fork =
        args.get(1).map(|it| Ok(format!("* (({})::text = 'main')::int4", super::write(it)?)));
    let fork: Result<_> = fork.transpose();
    let mut query = crate::parse::query(&format!(
        r#"SELECT (SELECT ".value" {} FROM ({rows}) ".rows" (".value", {key}) WHERE {test})"#,
        fork?.unwrap_or_default()
    ))?;
    match query.target_list.pop().and_then(|it| it.node) {
        Some(NodeEnum::ResTarget(item)) => Ok(Some(ast::required(&item.val)?.clone())),
        _ => Err(ast::malformed()),
    }
}

/// The rows of `pg_get_keywords` as an array, and the type of each. The scanner's tokens are named after their words.
pub(super) fn keywords() -> Typed {
    const CATEGORIES: [[&str; 2]; 4] = [
        ["U", "unreserved"],
        ["C", "unreserved (cannot be function or type name)"],
        ["T", "reserved (can be function or type name)"],
        ["R", "reserved"],
    ];
    let row = |token: Token| {
        let word = token.as_str_name().trim_end_matches("_P").to_ascii_lowercase();
        let kind =
            usize::try_from(pg_query::scan_tokens(&word).ok()?.first()?.keyword_kind - 1).ok()?;
        let [code, description] = *CATEGORIES.get(kind)?;
        Some(Value::Record([&*word, code, description].map(Value::text).into()))
    };
    let rows = (0..=Token::Zone as i32).filter_map(|number| row(Token::try_from(number).ok()?));
    let fields = [("word", Type::Text), ("catcode", Type::Char), ("catdesc", Type::Text)];
    (
        Expr::literal(Vec::from_iter(rows)),
        Type::Record(fields.map(|(name, ty)| (name.to_owned(), ty)).into()),
    )
}
