//! Functions and operators, and the choice among their overloads.

use std::collections::BTreeSet;

use weir_harness::Postgres;
use weir_types::datetime::Zone;
use weir_types::{Type, Value};

use super::calls::{is_operator, text, typed};
use super::cases::{Operand, compare};
use super::values::Generator;
use super::{column_types, modified_types, types};
use crate::function::Slot;
use crate::{CastContext, Context, Expr, Function, Resolver};

/// The functions that only the binder calls, with what it knows of the catalog. The scripts in
/// `crates/sql/tests/sql/answers` compare the statements that use them.
const INTERNAL: [&str; 30] = [
    "with names",
    "types named",
    "iso intervals",
    "plain pattern",
    "privileges in",
    "with element",
    "with member",
    "bucket of",
    "is minus zero",
    "sum of copies",
    "sum of both",
    "exact value",
    "entry for",
    "name parts",
    "numbered elements",
    "vector subscripts",
    "type named",
    "json of row",
    "row of",
    "for elements",
    "field of",
    "run subplan",
    "null fields",
    "sorted mode",
    "sorted percentile_cont",
    "sorted percentile_disc",
    "member as scalar",
    "member as scalars",
    "member as document",
    "member as documents",
];

/// The overloads that SQL can name. A zoned one is reached through its twin, outside UTC.
fn functions() -> Vec<Function> {
    let is_named = |function: &Function| {
        let name = function.name();
        let is_twin =
            ["zoned ", "ascii ", "rounded ", "older "].iter().any(|it| name.starts_with(it));
        // The rows of `json_each` and its kin are records, which the binder gives a type.
        !is_twin && !name.contains("each") && name != "time rounded" && !INTERNAL.contains(&name)
    };
    let mut all: Vec<_> = Function::all().filter(|f| !f.is_volatile() && is_named(f)).collect();
    all.sort_by_key(|function| format!("{function:?}"));
    all
}

#[test]
fn functions_give_the_same_values() {
    let always_refused = compare(|cases| {
        for function in functions() {
            // Templates and patterns have far more ways to go wrong than numbers.
            let has_language =
                (0..2).any(|at| cases.argument(function.name(), at, false).is_some());
            for _ in 0..if has_language { 100 } else { 20 } {
                let operands = cases.arguments(function.signature());
                cases.call(function.name(), &operands);
            }
        }
    });
    assert_eq!(always_refused, [""; 0]);
}

/// Random text would hardly ever fit its template, so this starts from what `to_char` writes.
#[test]
fn templates_read_the_same_times() {
    compare(|cases| {
        for _ in 0..2000 {
            let template = text(cases.template());
            let args = typed(&[cases.operand(&Type::TimestampTz), template.clone()]);
            let zone = Zone::of_session("America/St_Johns").unwrap();
            let written = Resolver { zone, ..Resolver::default() }.function("to_char", args);
            let Ok((Expr::Literal(Value::Text(written)), _)) = written else { continue };
            let input = text(cases.damaged(written.into(), " ¦ ¦-¦+¦:¦0¦1¦9¦x¦é"));
            let name = cases.pick(&["to_timestamp", "to_timestamp", "to_date"]);
            cases.call(name, &[input, template]);
        }
    });
}

/// What has a syntax of its own, or needs particular arguments to do anything.
#[test]
fn special_forms_agree() {
    let postgres = Postgres::start().unwrap();
    let keywords =
        postgres.connect().unwrap().query("select word from pg_get_keywords()", &[]).unwrap();
    compare(|cases| {
        for keyword in &keywords {
            cases.call("quote_ident", &[text(keyword.get(0))]);
        }
        for _ in 0..300 {
            let operands = [text(cases.text()), text(cases.similar()), text(cases.word("#¦\\"))];
            let [subject, pattern, escape] = operands.each_ref().map(|operand| &operand.sql);
            cases.add("similar", format!("{subject} similar to {pattern} escape {escape}"), |r| {
                let regex = r.function("similar_to_escape", typed(&operands[1..]))?;
                r.operator("~", vec![operands[0].typed.clone(), regex])
            });

            let ty = cases.pick(&[Type::Int4, Type::Text, Type::Unknown, Type::Int2, Type::Int8]);
            let (document, index) = (cases.operand(&Type::Jsonb), cases.operand(&ty));
            cases.add("subscript", format!("{}[{}]", document.sql, index.sql), |resolver| {
                resolver.subscript(document.typed, index.typed)
            });

            let ty = cases.pick(&[Type::Time, Type::Timestamp, Type::TimestampTz]);
            let (time, digits) = (cases.operand(&ty), cases.between(0, 6) as u8);
            cases.add("precision", format!("{}::{}({digits})", time.sql, ty.name()), |_| {
                Ok((time.typed.0.rounded_time(digits), ty))
            });

            let ranges = [(-50, 2100), (1, 12), (1, 31), (0, 24), (0, 59)];
            let fields = ranges.map(|(low, high)| cases.between(low, high).into());
            let mut operands = fields.map(|field| Operand::new(&Type::Int4, field)).to_vec();
            operands.push(Operand::new(&Type::Float8, (cases.between(0, 420) as f64 / 7.0).into()));
            operands.extend(cases.argument("timezone", 0, false).map(text));
            operands.truncate(cases.pick(&[6, 7, 7]));
            cases.call("make_timestamptz", &operands);
        }
    });
}

#[test]
fn overloads_resolve_to_the_same_types() {
    let mut calls = BTreeSet::from([("=", 2), ("<", 2), ("coalesce", 2)]);
    for function in functions().into_iter().filter(|function| !function.name().contains(' ')) {
        let counts = (1..=4).filter(|&count| function.signature().takes(count));
        calls.extend(counts.map(|count| (function.name(), count)));
    }
    let types = column_types();
    compare(|cases| {
        for &(name, count) in &calls {
            for _ in 0..if is_operator(name) { 80 } else { 15 } {
                let null = |_| {
                    let ty = if cases.one_in(3) { Type::Unknown } else { cases.pick(&types) };
                    Operand::new(&ty, Value::Null)
                };
                let operands: Vec<_> = (0..count).map(null).collect();
                cases.call(name, &operands);
            }
        }
    });
}

/// Every pair of types that one converts to the other unasked, since those meet in operators.
#[test]
fn mixed_operands_agree() {
    let types = [types(), modified_types().into()].concat();
    compare(|cases| {
        for (a, b) in types.iter().flat_map(|a| types.iter().map(move |b| (a, b))) {
            if CastContext::required(a, b) != Some(CastContext::Implicit) {
                continue;
            }
            for name in "= <> < <= > >= + - * / % || nullif greatest least coalesce".split(' ') {
                let mut operands = [cases.operand(a), cases.operand(b)];
                if cases.one_in(8) {
                    operands[0] = operands[0].clone().untyped();
                }
                operands.rotate_left(cases.pick(&[0, 1]));
                cases.call(name, &operands);
            }

            if b.element().is_some() || matches!(b, Type::Void | Type::Int2Vector) {
                continue;
            }
            let (value, array) = (cases.operand(a), cases.operand(&Type::array(b.clone())));
            let (symbol, all) = (cases.pick(&["=", "<>", "<"]), cases.one_in(2));
            let sql =
                format!("{} {symbol} {} {}", value.sql, if all { "all" } else { "any" }, array.sql);
            cases.add("any", sql, |r| {
                Ok((r.quantified(symbol, all, value.typed, array.typed)?, Type::Bool))
            });

            let operands = [cases.operand(a), cases.operand(b), cases.operand(a)];
            let [value, first, second] = operands.each_ref().map(|operand| &operand.sql);
            cases.add("in", format!("{value} in ({first}, {second})"), |resolver| {
                Ok((
                    resolver.in_list(operands[0].typed.clone(), typed(&operands[1..]))?,
                    Type::Bool,
                ))
            });
        }
    });
}

/// PostgreSQL is not asked, since it takes seconds over some of these.
#[test]
fn the_largest_numerics_do_not_panic() {
    let extremes = ["9e131071", "-9e131071", "1e-16383", "5999", "1.00000000000000000001", "1e22"];
    let numeric = Type::Numeric(None);
    let extremes = extremes.map(|text| Value::parse_text(&numeric, text).unwrap());
    let mut generator = Generator::new(0);
    for function in functions() {
        let signature = function.signature();
        let Some(count) = (1..=2).rfind(|&count| signature.takes(count)) else { continue };
        for _ in 0..if *signature.param(0) == Slot::Exactly(numeric.clone()) { 20 } else { 0 } {
            let value = |index| match signature.param(index) {
                Slot::Exactly(Type::Int4) => generator.pick(&[1, i32::MAX, i32::MIN]).into(),
                Slot::Exactly(Type::Text) => "9.9".into(),
                Slot::Exactly(ty @ Type::Range(_)) => {
                    Value::parse_text(ty, "[1,9e131071]").unwrap()
                }
                _ => generator.pick(&extremes),
            };
            let _ = function.call(&(0..count).map(value).collect::<Vec<_>>(), &Context::default());
        }
    }
}
