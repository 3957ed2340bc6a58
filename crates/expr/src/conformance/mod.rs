//! Puts every function, operator, cast and aggregate to a real PostgreSQL, on generated arguments
//! and in several time zones. We must give the same type and text or the same SQLSTATE, or refuse.
//!
//! The cases come from the tables of functions and types, so a new one is tested once it is declared.
//! `WEIR_SEEDS` and `WEIR_FIRST_SEED` choose a longer run, as `make conformance` does.

mod allowed;
mod cases;
mod spellings;
mod values;

use std::collections::BTreeSet;

use bytes::BytesMut;
use postgres::types::FromSql;
use weir_harness::Postgres;
use weir_types::datetime::{IntervalModifier, Zone, midnight};
use weir_types::{Interval, Precision, Result, Type, Value};

use crate::cast::number_rank;
use crate::function::{Signature, Slot};
use crate::{CastContext, Context, Expr, Function, Resolver, SortKey, Typed};
use cases::{Cases, Operand, compare, spelled};
use values::Generator;

/// The functions that only the binder calls, with what it knows of the catalog. The scripts in
/// `crates/sql/tests/sql/answers` compare the statements that use them.
const INTERNAL: [&str; 24] = [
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
    "null fields",
    "sorted mode",
    "sorted percentile_cont",
    "sorted percentile_disc",
    "member as scalar",
    "member as scalars",
    "member as document",
    "member as documents",
];

/// The types whose values need no catalog.
fn types() -> Vec<Type> {
    let scalars = Type::scalars().filter(|ty| *ty != Type::Unknown && !ty.names_object());
    let elements = [Type::Int4, Type::Int8, Type::Text, Type::Numeric(None), Type::TimestampTz];
    scalars.chain(elements.map(Type::array)).collect()
}

/// Those of them that tables have columns of, as against the system catalogs.
fn column_types() -> Vec<Type> {
    let is_of_catalogs = |ty: &Type| {
        matches!(ty, Type::Oid | Type::Char | Type::RegType | Type::Int2Vector | Type::Void)
    };
    types().into_iter().filter(|ty| !is_of_catalogs(ty)).chain(modified_types()).collect()
}

fn modified_types() -> [Type; 7] {
    let interval =
        |fields, digits| Type::IntervalOf(IntervalModifier::new(fields, digits).unwrap());
    let numeric = |precision, scale| Type::Numeric(Some(Precision { precision, scale }));
    [
        numeric(5, 2),
        numeric(2, -1),
        numeric(2, 4),
        Type::Varchar(Some(3)),
        Type::Bpchar(Some(3)),
        interval(0x408, None),
        interval(0x7fff, Some(2)),
    ]
}

fn text(text: String) -> Operand {
    Operand::new(&Type::Text, text.into())
}

fn typed(operands: &[Operand]) -> Vec<Typed> {
    operands.iter().map(|operand| operand.typed.clone()).collect()
}

fn is_operator(name: &str) -> bool {
    !name.starts_with(char::is_alphabetic)
}

/// How SQL spells a call.
fn syntax(name: &str, operands: &[Operand]) -> String {
    let sql: Vec<_> = operands.iter().map(|operand| operand.sql.as_str()).collect();
    let list = sql.join(", ");
    match (name, sql.as_slice()) {
        (_, [only]) if is_operator(name) => format!("{name} {only}"),
        _ if is_operator(name) => sql.join(&format!(" {name} ")),
        ("array element", [array, indexes @ ..]) => format!("{array}[{}]", indexes.join("][")),
        ("array slice", [array, bounds @ ..]) => {
            let ranges =
                Vec::from_iter(bounds.as_chunks::<2>().0.iter().map(|pair| pair.join(":")));
            format!("{array}[{}]", ranges.join("]["))
        }
        ("array of arrays", _) => format!("array[{list}]"),
        ("nullif" | "greatest" | "least" | "coalesce", _) => format!("{name}({list})"),
        ("type name", _) => format!("format_type({list})"),
        ("size name", _) => format!("pg_size_pretty({list})"),
        _ if let Some(name) = name.strip_prefix("rows of ") => {
            format!("array(select {name}({list}))")
        }
        _ if name.contains(' ') => panic!("say here how SQL calls \"{name}\""),
        _ => format!("\"{name}\"({list})"),
    }
}

impl Cases {
    fn call(&mut self, name: &str, operands: &[Operand]) {
        // PostgreSQL's planner drops a call that has a NULL, before a cast by time zone can fail.
        let values = || operands.iter().filter_map(|operand| operand.typed.0.as_literal());
        let is_too_late =
            |value: &Value| matches!(value, Value::Date(date) if midnight(*date).is_err());
        if values().any(Value::is_null) && values().any(is_too_late) {
            return;
        }
        self.add(name, syntax(name, operands), |resolver| {
            let mut args = typed(operands);
            let call = match name {
                "array element" => resolver.element(args.remove(0), args),
                "array slice" => {
                    let bounds =
                        args[1..].as_chunks::<2>().0.iter().map(|pair| pair.clone().map(Some));
                    resolver.slice(args[0].clone(), bounds.collect())
                }
                "array of arrays" => resolver.array(args),
                _ if is_operator(name) => resolver.operator(name, args),
                _ => resolver.function(name, args),
            };
            Ok(match call? {
                (Expr::Literal(Value::Null), ty) if name.starts_with("rows of ") => {
                    (Expr::Array(Vec::new()), ty)
                }
                other => other,
            })
        });
    }

    fn cast(&mut self, subject: &str, operand: Operand, to: &Type) {
        self.add(subject, format!("{}::{}", operand.sql, spelled(to)), |resolver| {
            Ok((resolver.cast(operand.typed, to, CastContext::Explicit)?, to.clone()))
        });
    }

    /// The types of some call that fits a signature.
    fn parameter_types(&mut self, signature: &Signature) -> Vec<Type> {
        let most =
            if signature.takes(usize::MAX) { 5 - usize::from(signature.takes(4)) } else { 7 };
        let counts: Vec<_> = (0..=most).filter(|&count| signature.takes(count)).collect();
        let mut scalars = column_types();
        scalars.retain(|ty| ty.element().is_none());
        let element = if self.one_in(2) { Type::Int2 } else { self.pick(&scalars) };
        let indexes = 0..self.pick(&counts);
        let ty = |index| match signature.param(index) {
            // An argument that must be converted may well choose another overload.
            Slot::Exactly(ty) if self.one_in(4) => {
                let converts =
                    |from: &&Type| CastContext::required(from, ty) == Some(CastContext::Implicit);
                self.pick(&scalars.iter().filter(converts).chain([ty]).collect::<Vec<_>>()).clone()
            }
            Slot::Exactly(ty) => ty.clone(),
            Slot::Element => element.clone(),
            Slot::Array | Slot::PrintedArray => Type::array(element.clone()),
            Slot::Stringified => self.pick(&scalars),
            _ if self.one_in(2) => Type::Text,
            _ => self.pick(&column_types()),
        };
        indexes.map(ty).collect()
    }

    fn arguments(&mut self, signature: &Signature) -> Vec<Operand> {
        let types = self.parameter_types(signature);
        let of_number = types.first().and_then(number_rank).is_some();
        let operand = |(index, ty): (usize, &Type)| {
            let text = self.argument(signature.name, index, of_number).filter(|_| ty.is_string());
            let operand = match text.and_then(|text| Value::parse_text(ty, &text).ok()) {
                Some(value) => Operand::new(ty, value),
                None => self.operand(ty),
            };
            if self.one_in(12) { operand.untyped() } else { operand }
        };
        types.iter().enumerate().map(operand).collect()
    }
}

/// The overloads that SQL can name. A zoned one is reached through its twin, outside UTC.
fn functions() -> Vec<Function> {
    let is_named = |function: &Function| {
        let name = function.name();
        let is_twin = name.starts_with("zoned ") || name.starts_with("ascii ");
        // The rows of `json_each` and its kin are records, which the binder gives a type.
        !is_twin && !name.contains("_each") && name != "time rounded" && !INTERNAL.contains(&name)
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

#[test]
fn casts_agree() {
    let types = [types(), modified_types().into()].concat();
    compare(|cases| {
        for from in &types {
            for to in &types {
                for _ in 0..if CastContext::required(from, to).is_some() { 8 } else { 1 } {
                    let operand = cases.operand(from);
                    cases.cast(&format!("{from} to {to}"), operand, to);
                }
            }
        }
    });
}

#[test]
fn input_agrees() {
    let always_refused = compare(|cases| {
        for ty in types() {
            let is_time = matches!(
                ty,
                Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval
            );
            for _ in 0..if is_time { 800 } else { 100 } {
                let literal = Operand::new(&Type::Unknown, cases.input(&ty).into());
                cases.cast(&ty.to_string(), literal, &ty);
            }
        }
    });
    assert_eq!(always_refused, [""; 0]);
}

#[test]
fn intervals_with_fields_agree() {
    let modifier = |(fields, digits)| IntervalModifier::new(fields, digits);
    let rounded = [(0x7fff, Some(0)), (0x1000, Some(3)), (0x1800, Some(1))];
    let all =
        Vec::from_iter((0..0x2000).map(|mask| (mask, None)).chain(rounded).filter_map(modifier));
    compare(|cases| {
        for ty in all.iter().copied().map(Type::IntervalOf) {
            for _ in 0..40 {
                let text = match cases.one_in(2) {
                    true => cases.word("1¦-1.55555¦1 2¦1-2¦1:2¦-1:2¦61:2¦1 2:3¦1:2:3.45¦1:2.5¦14 mons 3¦P1Y2M3DT4H5M6.7S"),
                    false => cases.input(&Type::Interval),
                };
                cases.cast(&ty.to_string(), Operand::new(&Type::Unknown, text.into()), &ty);
            }
        }
    });
}

/// Each version of Unicode adds characters, so these are from blocks that have long been complete.
#[test]
fn cases_and_classes_agree() {
    let blocks = [
        '\u{1}'..='\u{17f}',
        'Ǆ'..='ǲ',
        'Ά'..='ӿ',
        '؟'..='٩',
        'ᾀ'..='\u{2064}',
        'Ⅰ'..='ⅿ',
        '\u{3000}'..='ん',
        '😀'..='😏',
    ];
    let chars = Vec::from_iter(blocks.into_iter().flatten());
    let classes =
        "alnum alpha ascii blank cntrl digit graph lower print punct space upper xdigit word";
    let classes = classes.split(' ').map(|class| format!("[[:{class}:]]"));
    let others = [r"\w", r"\S", "(?i)[à-öα-ω]", "(?i)Ж"].map(String::from);
    let patterns = Vec::from_iter(classes.chain(others));
    compare(|cases| {
        for part in chars.chunks(16).map(|part| text(String::from_iter(part))) {
            for name in ["lower", "upper", "initcap"] {
                cases.call(name, std::slice::from_ref(&part));
            }
            for pattern in &patterns {
                let rest = [pattern.as_str(), "_", "g"].map(|it| text(it.into()));
                cases.call("regexp_replace", &[std::slice::from_ref(&part), &rest].concat());
            }
        }
    });
}

/// Combining marks, joiners and connectors are no part of a word, and a match never starts inside a character.
#[test]
fn edges_of_words_agree() {
    const EDGES: &str = r"\y¦\y¦\m¦\M¦\Y¦¦¦";
    compare(|cases| {
        for _ in 0..1500 {
            let letters =
                cases.pick(&["a¦b¦ab¦ ¦ ¦_¦-", "a¦b¦ ¦—¦😀", "a¦b¦é¦é¦ ¦ ¦\u{301}¦\u{200d}¦‿¦²¦٣"]);
            let subject = Vec::from_iter((0..cases.between(0, 7)).map(|_| cases.word(letters)));
            let is_greedy = !cases.one_in(5);
            let atoms = match is_greedy {
                false => r"a¦é¦.¦\w¦(.+?)¦(\w*?)¦(\W??)",
                true => {
                    r"a¦é¦.¦\w¦(.*)¦(\w+)¦(\W*)¦(a|ab)¦(a|aé|é)¦(.|..)¦(.\y|..)¦(\m\w+ ?)¦(?:a|.\Y)"
                }
            };
            let mut pattern = cases.word(EDGES);
            for _ in 0..cases.between(0, 3) {
                pattern += &cases.word(atoms);
                if is_greedy && cases.one_in(3) {
                    pattern += &cases.word("?¦*¦+¦{2}");
                }
                pattern += &cases.word(EDGES);
            }
            let operands =
                [&subject.concat(), &pattern, r"<\&|\1|\2>", "g"].map(|it| text(it.into()));
            for name in ["~", "regexp_match", "substring", "regexp_split_to_array"] {
                cases.call(name, &operands[..2]);
            }
            cases.call("regexp_replace", &operands);
        }
    });
}

/// An aggregate's value over rows, each of which ends with its place in the order.
fn aggregate(
    resolver: &mut Resolver,
    name: &str,
    types: &[Type],
    rows: &[Vec<Operand>],
    distinct: bool,
) -> Result<Typed> {
    let columns = types.iter().enumerate().map(|(at, ty)| (Expr::Column(at), ty.clone()));
    let (mut aggregate, result) = resolver.aggregate(name, columns.collect())?;
    aggregate.distinct = distinct;
    aggregate.order.push(SortKey::ascending(types.len()));
    let (mut accumulator, context) = (aggregate.accumulator(), Context::default());
    for row in rows {
        let row = row.iter().map(|operand| operand.typed.0.eval(&[], &context));
        accumulator.update(&aggregate, &row.collect::<Result<Vec<_>>>()?, 1, &context)?;
    }
    Ok((Expr::Literal(accumulator.finish(&aggregate)?), result))
}

/// Where PostgreSQL's own answer depends on the order in which its plan meets the rows, there is
/// nothing to compare. So floats are eighths, which add without rounding, intervals are too short to overflow on the way,
/// and values that are equal
/// also print alike.
#[test]
fn aggregates_agree() {
    let always_refused = compare(|cases| {
        for (signature, function) in crate::resolve::AGGREGATES.iter() {
            for _ in 0..50 {
                let (name, types) = (signature.name, cases.parameter_types(signature));
                let adds = matches!(name, "sum" | "avg");
                let mut rows: Vec<Vec<Operand>> = Vec::new();
                for place in 0..cases.between(1, 5) {
                    let operand = |ty: &Type| match ty {
                        Type::Float4 | Type::Float8 if adds && !cases.one_in(20) => {
                            Operand::new(ty, (cases.between(-9999, 9999) as f64 / 8.0).into())
                        }
                        Type::Float4 | Type::Float8 if adds => {
                            Operand::new(ty, cases.pick(&[f64::NAN, f64::INFINITY]).into())
                        }
                        Type::Interval | Type::IntervalOf(_) if adds => {
                            let [months, days, micros] =
                                [300, 400, 1 << 40].map(|most| cases.between(-most, most));
                            let interval =
                                Value::from(Interval::new(months, days, micros).unwrap());
                            Operand::new(ty, interval.fit(ty, false).unwrap())
                        }
                        _ => cases.operand(ty),
                    };
                    let mut row: Vec<_> = types.iter().map(operand).collect();
                    row.push(Operand::new(&Type::Int8, place.into()));
                    let is_twin = |other: &Vec<Operand>| match (&row[0].typed.0, &other[0].typed.0)
                    {
                        (Expr::Literal(a), Expr::Literal(b)) => a != b && a.sql_cmp(b).is_eq(),
                        _ => false,
                    };
                    if !rows.iter().any(is_twin) {
                        rows.push(row);
                    }
                }
                let may_be_distinct = matches!(&types[..], [only] if only.has_equality() && Resolver::refuse_unknown_length(only).is_ok());
                let distinct = may_be_distinct && !function.is_ordered() && cases.one_in(3);
                let row = |row: &Vec<Operand>| {
                    format!(
                        "({})",
                        row.iter().map(|o| o.sql.as_str()).collect::<Vec<_>>().join(", ")
                    )
                };
                let sql = format!(
                    "{name}({}{}) from (values {}) t",
                    if distinct { "distinct " } else { "" },
                    ["*", "column1", "column1, column2"][types.len()],
                    rows.iter().map(row).collect::<Vec<_>>().join(", "),
                );
                cases.add(name, sql, |resolver| aggregate(resolver, name, &types, &rows, distinct));
            }
        }
    });
    assert_eq!(always_refused, [""; 0]);
}

#[test]
fn aggregates_resolve_to_the_same_types() {
    let types = [types(), vec![Type::Unknown]].concat();
    compare(|cases| {
        for (signature, _) in crate::resolve::AGGREGATES.iter() {
            for ty in &types {
                let second = cases.pick(&[ty, &Type::Unknown]);
                let nulls = [ty, second].map(|ty| Operand::new(ty, Value::Null));
                let (name, operands) =
                    (signature.name, &nulls[..if signature.takes(1) { 1 } else { 2 }]);
                cases.add(name, format!("{} where false", syntax(name, operands)), |resolver| {
                    let (aggregate, result) = resolver.aggregate(name, typed(operands))?;
                    Ok((Expr::Literal(aggregate.accumulator().finish(&aggregate)?), result))
                });
            }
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
                _ => generator.pick(&extremes),
            };
            let _ = function.call(&(0..count).map(value).collect::<Vec<_>>(), &Context::default());
        }
    }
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
    for seed in cases::seeds() {
        let mut generator = Generator::new(seed);
        for ty in std::iter::repeat_n(column_types(), 5).flatten() {
            let Operand { sql, typed: (Expr::Literal(value), _) } = generator.operand(&ty) else {
                unreachable!("operands are literals")
            };
            let row = client.query_one(&format!("select {sql}"), &[]).unwrap();
            let Some(Binary(theirs)) = row.get(0) else { continue };
            let mut ours = BytesMut::new();
            value.write_binary(&ty, &mut ours);
            assert_eq!(row.columns()[0].type_().oid(), ty.oid());
            assert_eq!(Value::parse_binary(&ty, &theirs), Ok(value), "{sql}");
            // PostgreSQL gives the infinities of `numeric` a scale that means nothing.
            if !(ty.name() == "numeric" && sql.contains("Infinity")) {
                assert_eq!(ours, theirs, "{sql}");
            }
        }
    }
}
