//! Puts every function, operator, cast and aggregate to a real PostgreSQL, over edge values of
//! every type, and requires the same result type and text, or the same SQLSTATE.
//!
//! The cases come from the tables of functions, so a new function is tested once it is declared.

mod differences;
mod samples;

use std::collections::BTreeSet;

use bytes::BytesMut;
use postgres::types::FromSql;
use weir_harness::Postgres;
use weir_types::{Result, Type, Value};

use crate::function::Slot;
use crate::{CastContext, Context, Expr, Function, Resolver, Typed};

/// The most combinations of arguments that one overload is tried with.
const CASES_PER_OVERLOAD: usize = 250;

const PROBE: &str = "
    create function probe(query text) returns text language plpgsql as $$
    declare answer text;
    begin
        execute 'select pg_typeof(x) || '': '' || case when x is null then ''NULL'' else format(''%s'', x) end
                 from (select ' || query || ') t(x)' into answer;
        return answer;
    exception when others then return sqlstate;
    end $$";

/// An operand, as SQL and as we resolve it.
#[derive(Clone)]
struct Operand {
    sql: String,
    typed: Typed,
}

fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn named(name: &str) -> Type {
    Type::from_name(name).unwrap()
}

/// A type's name in a cast, where a bare `character` would mean `character(1)`.
fn spelled(ty: &Type) -> String {
    if *ty == Type::Bpchar(None) { "bpchar".to_owned() } else { ty.to_string() }
}

impl Operand {
    fn new(ty: &Type, text: Option<&str>) -> Self {
        let literal = text.map_or("NULL".to_owned(), quoted);
        let value = text.map_or(Value::Null, |text| Value::parse_text(ty, text).unwrap());
        let sql =
            if *ty == Type::Unknown { literal } else { format!("{literal}::{}", spelled(ty)) };
        Self { sql, typed: (Expr::Literal(value), ty.clone()) }
    }

    fn all(ty: &Type, texts: &[&str]) -> Vec<Self> {
        texts.iter().copied().map(Some).chain([None]).map(|text| Self::new(ty, text)).collect()
    }

    fn samples(ty: &Type) -> Vec<Self> {
        Self::all(ty, samples::values(ty))
    }
}

/// Expressions, and what we make of each.
#[derive(Default)]
struct Cases(Vec<(String, String)>);

impl Cases {
    fn add(&mut self, sql: String, typed: Result<Typed>) {
        let value = typed.and_then(|(expr, ty)| Ok((expr.eval(&[], &Context::default())?, ty)));
        let ours = match value {
            Ok((Value::Null, ty)) => format!("{}: NULL", ty.base()),
            Ok((value, ty)) => format!("{}: {}", ty.base(), value.to_text(&ty)),
            Err(error) => error.code.to_string(),
        };
        self.0.push((sql, ours));
    }

    fn call(&mut self, name: &str, operands: &[Operand]) {
        let sql: Vec<_> = operands.iter().map(|operand| format!("({})", operand.sql)).collect();
        let args = operands.iter().map(|operand| operand.typed.clone()).collect();
        let mut resolver = Resolver::default();
        let is_operator = !name.starts_with(char::is_alphabetic);
        let typed =
            if is_operator { resolver.operator(name, args) } else { resolver.function(name, args) };
        let typed = match typed {
            Ok((Expr::Literal(Value::Null), ty)) if name.starts_with("rows of ") => {
                Ok((Expr::Array(Vec::new()), ty))
            }
            other => other,
        };
        let sql = match (name, sql.as_slice()) {
            (_, [only]) if is_operator => format!("{name} {only}"),
            _ if is_operator => sql.join(&format!(" {name} ")),
            ("array element", [array, index]) => format!("{array}[{index}]"),
            ("array slice", [array, from, to]) => format!("{array}[{from}:{to}]"),
            ("nullif" | "greatest" | "least" | "coalesce", _) => {
                format!("{name}({})", sql.join(", "))
            }
            _ if let Some(name) = name.strip_prefix("rows of ") => {
                format!("array(select {name}({}))", sql.join(", "))
            }
            _ => format!("\"{name}\"({})", sql.join(", ")),
        };
        self.add(sql, typed);
    }

    /// Calls with every combination of operands, or an even spread of them.
    fn combinations(&mut self, name: &str, choices: &[Vec<Operand>], most: usize) {
        let total: usize = choices.iter().map(Vec::len).product();
        for case in 0..total.min(most) {
            // A prime stride visits each combination at most once.
            let mut rest = case * 1_000_003 % total;
            let pick = |choices: &Vec<Operand>| {
                let pick = choices[rest % choices.len()].clone();
                rest /= choices.len();
                pick
            };
            self.call(name, &choices.iter().map(pick).collect::<Vec<_>>());
        }
    }

    fn check(self) {
        let postgres = Postgres::start().unwrap();
        let mut client = postgres.connect().unwrap();
        client.batch_execute(PROBE).unwrap();
        let queries: Vec<_> = self.0.iter().map(|(sql, _)| sql).collect();
        let answers =
            client.query("select probe(query) from unnest($1::text[]) query", &[&queries]).unwrap();
        let mut wrong = 0;
        for ((sql, ours), answer) in self.0.iter().zip(&answers) {
            let theirs: &str = answer.get(0);
            if ours != theirs && !differences::is_known(sql, ours, theirs) {
                println!("{sql}\t{ours:.100}\tshould be\t{theirs:.100}");
                wrong += 1;
            }
        }
        println!("{} cases", answers.len());
        assert!(wrong == 0 && !answers.is_empty(), "{wrong} answers differ from PostgreSQL's");
    }
}

fn operands_for(function: Function, index: usize) -> Vec<Operand> {
    let of =
        |names: &[&str]| names.iter().flat_map(|name| Operand::samples(&named(name))).collect();
    match (function.signature().param(index), samples::words(function, index)) {
        (Slot::Exactly(ty), Some(words)) if ty.is_string() => Operand::all(ty, words),
        (Slot::Exactly(ty), _) => Operand::samples(ty),
        (Slot::Element, _) => of(&["int4"]),
        (Slot::Array, _) => of(&["int4[]"]),
        (Slot::PrintedArray, _) => of(&["int4[]", "text[]"]),
        (Slot::Stringified, _) => of(&["bool", "text", "float8", "date"]),
        (Slot::Printed | Slot::Document, _) => {
            of(&["bool", "text", "float8", "timestamptz", "int4[]", "interval"])
        }
    }
}

#[test]
fn functions_give_the_same_values() {
    let mut cases = Cases::default();
    // The rest of those that SQL cannot name are checked through the statements that lower to them.
    let has_syntax = |name: &str| {
        !name.contains(' ')
            || name.starts_with("array ")
            || name.starts_with("rows of ")
            || name.ends_with(" ANY")
            || name.ends_with(" ALL")
    };
    for function in Function::all().filter(|f| !f.is_volatile() && has_syntax(f.name())) {
        let signature = function.signature();
        for count in (0..=7)
            .filter(|&count| signature.takes(count) && (count <= 4 || !signature.takes(usize::MAX)))
        {
            let choices: Vec<_> = (0..count).map(|index| operands_for(function, index)).collect();
            cases.combinations(function.name(), &choices, CASES_PER_OVERLOAD);
        }
    }
    cases.check();
}

/// PostgreSQL is not asked, since it wraps around on many of these.
#[test]
fn extreme_arguments_do_not_panic() {
    let mut cases = Cases::default();
    let extremes = |ty: &Type| Operand::all(ty, samples::extremes(ty));
    for function in Function::all() {
        let choices =
            |index| match (function.signature().param(index), samples::words(function, index)) {
                (Slot::Exactly(ty), Some(_)) => {
                    [operands_for(function, index), extremes(ty)].concat()
                }
                (Slot::Exactly(ty), None) => extremes(ty),
                _ => operands_for(function, index),
            };
        if let Some(count) = (0..=7).rfind(|&count| function.signature().takes(count)) {
            cases.combinations(
                function.name(),
                &(0..count).map(choices).collect::<Vec<_>>(),
                CASES_PER_OVERLOAD,
            );
        }
    }
    for from in samples::TYPES.map(named) {
        for (operand, to) in
            extremes(&from).iter().flat_map(|operand| samples::TYPES.map(|to| (operand, named(to))))
        {
            let cast = Resolver::default().cast(operand.typed.clone(), &to, CastContext::Explicit);
            cases.add(operand.sql.clone(), cast.map(|expr| (expr, to)));
        }
    }
}

#[test]
fn overloads_resolve_to_the_same_types() {
    let nulls: Vec<_> =
        samples::TYPES.iter().map(|name| Operand::new(&named(name), None)).collect();
    let mut calls = BTreeSet::from([("=", 2), ("<", 2), ("coalesce", 2)]);
    for function in Function::all().filter(|function| !function.name().contains(' ')) {
        calls.extend(
            [1, 2]
                .into_iter()
                .filter(|&count| function.signature().takes(count))
                .map(|count| (function.name(), count)),
        );
    }
    let mut cases = Cases::default();
    for (name, count) in calls {
        let most =
            if name.starts_with(char::is_alphabetic) { CASES_PER_OVERLOAD / 2 } else { usize::MAX };
        cases.combinations(name, &vec![nulls.clone(); count], most);
    }
    cases.check();
}

#[test]
fn comparisons_agree() {
    let mut cases = Cases::default();
    let families: [&[&str]; 9] = [
        &["int4", "int8", "float4", "float8", "numeric"],
        &["text", "varchar"],
        &["date", "timestamp", "timestamptz"],
        &["interval"],
        &["jsonb"],
        &["bytea"],
        &["bool"],
        &["int4[]"],
        &["text[]"],
    ];
    for family in families {
        let operands: Vec<_> =
            family.iter().flat_map(|name| Operand::samples(&named(name))).collect();
        for symbol in ["=", "<"] {
            cases.combinations(symbol, &[operands.clone(), operands.clone()], usize::MAX);
        }
    }
    cases.check();
}

#[test]
fn casts_and_input_agree() {
    let precision =
        |precision, scale| Type::Numeric(Some(weir_types::Precision { precision, scale }));
    let modified =
        [precision(5, 2), precision(2, -1), Type::Varchar(Some(3)), Type::Bpchar(Some(3))];
    let types = || samples::TYPES.into_iter().map(named);
    let mut operands: Vec<_> = types().flat_map(|ty| Operand::samples(&ty)).collect();
    operands.extend(Operand::all(&Type::Unknown, samples::INPUTS));
    let mut cases = Cases::default();
    for to in types().skip(1).chain(modified) {
        for Operand { sql, typed } in &operands {
            let cast = Resolver::default().cast(typed.clone(), &to, CastContext::Explicit);
            cases.add(format!("({sql})::{}", spelled(&to)), cast.map(|expr| (expr, to.clone())));
        }
    }
    cases.check();
}

#[test]
fn aggregates_agree() {
    let mut cases = Cases::default();
    for name in
        ["count", "sum", "avg", "min", "max", "bool_and", "bool_or", "array_agg", "jsonb_agg"]
    {
        for ty in samples::TYPES.into_iter().skip(1).map(named) {
            for window in Operand::samples(&ty).windows(3) {
                let resolved =
                    Resolver::default().aggregate(name, vec![(Expr::Column(0), ty.clone())]);
                let value = resolved.and_then(|(mut aggregate, result)| {
                    aggregate.order.push(crate::SortKey::ascending(1));
                    let (mut accumulator, context) = (aggregate.accumulator(), Context::default());
                    for (operand, number) in window.iter().zip(0..) {
                        let row = [operand.typed.0.eval(&[], &context)?, Value::Int(number)];
                        accumulator.update(&aggregate, &row, 1, &context)?;
                    }
                    Ok((Expr::Literal(accumulator.finish(&aggregate)?), result))
                });
                let rows: Vec<_> =
                    window.iter().map(|operand| format!("({})", operand.sql)).collect();
                cases.add(format!("{name}(v) from (values {}) t(v)", rows.join(", ")), value);
            }
        }
    }
    cases.check();
}

/// A value as the server sent it.
struct Binary(Vec<u8>);

impl FromSql<'_> for Binary {
    fn from_sql(
        _: &postgres::types::Type,
        raw: &[u8],
    ) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        Ok(Self(raw.to_vec()))
    }

    fn accepts(_: &postgres::types::Type) -> bool {
        true
    }
}

#[test]
fn binary_formats_agree() {
    let postgres = Postgres::start().unwrap();
    let mut client = postgres.connect().unwrap();
    for ty in samples::TYPES.into_iter().skip(1).map(named) {
        for text in samples::values(&ty) {
            let row = client
                .query_one(&format!("select {}", Operand::new(&ty, Some(text)).sql), &[])
                .unwrap();
            let (Binary(theirs), value) = (row.get(0), Value::parse_text(&ty, text).unwrap());
            let mut ours = BytesMut::new();
            value.write_binary(&ty, &mut ours);
            assert_eq!(row.columns()[0].type_().oid(), ty.oid());
            assert_eq!(Value::parse_binary(&ty, &theirs), Ok(value.clone()), "{text} as {ty}");
            // PostgreSQL gives the infinities of `numeric` a scale that means nothing.
            if !matches!(value, Value::Numeric(number) if !number.is_finite()) {
                assert_eq!(ours, theirs, "{text} as {ty}");
            }
        }
    }
}
