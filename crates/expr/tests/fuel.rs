//! No expression does unbounded work. These tests count fuel, and would not end without it.

use weir_expr::{Context, Expr, Function};
use weir_types::{Json, Result, SqlState, Value, fuel};

fn call(signature: &str, args: impl IntoIterator<Item = Expr>) -> Expr {
    Expr::Call(Function::find(signature).expect(signature), args.into_iter().collect())
}

fn text(text: impl AsRef<str>) -> Expr {
    Expr::literal(text.as_ref())
}

fn eval(expr: &Expr) -> Result<Value, SqlState> {
    expr.eval(&[], &Context::default()).map_err(|error| error.code)
}

fn like(subject: &str, pattern: &str) -> Result<Value, SqlState> {
    eval(&call("~~(text, text)", [text(subject), text(pattern)]))
}

const TOO_MUCH: Result<Value, SqlState> = Err(SqlState::PROGRAM_LIMIT_EXCEEDED);

#[test]
fn like_agrees_with_its_definition() {
    fn matches(text: &[char], pattern: &[char]) -> bool {
        match (text, pattern) {
            (_, ['%', rest @ ..]) => (0..=text.len()).any(|skip| matches(&text[skip..], rest)),
            ([_, text @ ..], ['_', rest @ ..]) => matches(text, rest),
            ([c, text @ ..], ['\\', wanted, rest @ ..] | [wanted, rest @ ..]) => {
                c == wanted && matches(text, rest)
            }
            _ => text.is_empty() && pattern.is_empty(),
        }
    }
    let words = |parts: &[&str], most: usize| {
        (0..most).fold(vec![String::new()], |words, _| {
            let longer = words.iter().flat_map(|word| parts.iter().map(move |p| word.clone() + p));
            longer.chain([String::new()]).collect()
        })
    };
    let chars = |text: &str| Vec::from_iter(text.chars());
    for pattern in words(&["a", "é", "%", "_", "\\%"], 5) {
        for subject in words(&["a", "é", "%"], 4) {
            let expected = matches(&chars(&subject), &chars(&pattern));
            assert_eq!(like(&subject, &pattern), Ok(expected.into()), "{subject} LIKE {pattern}");
        }
    }
}

#[test]
fn what_can_be_linear_is() {
    let (long, half) = ("a".repeat(2_000_000), "a".repeat(1_000_000));
    for (pattern, expected) in [("%@b", false), ("%@b%", false), ("%@", true), ("%@%@_", false)] {
        assert_eq!(like(&long, &pattern.replace('@', &half)), Ok(expected.into()), "{pattern}");
    }
    let trimmed = call("btrim(text, text?)", [text(&long), text("b".repeat(1_000_000) + "a")]);
    assert_eq!(eval(&trimmed), Ok("".into()));
    let words = call("regexp_count(text, text)", [text("a word ".repeat(100_000)), text(r"\s+")]);
    assert_eq!(eval(&words), Ok(200_000.into()));
    let strings = |name: &str| (0..100_000).map(|n| format!("{name}{n}")).collect::<Vec<_>>();
    let whole = Json::Array(strings("a").into_iter().map(|s| Json::String(s.into())).collect());
    let names = Vec::from_iter(strings("b").into_iter().map(Value::from));
    let args = [Expr::literal(whole.clone()), Expr::literal(names)];
    assert_eq!(eval(&call("?|(jsonb, text[])", args.clone())), Ok(false.into()));
    assert_eq!(eval(&call("-(jsonb, text[])", args)), Ok(whole.into()));
}

#[test]
fn what_cannot_runs_out_of_fuel() {
    let long = || text("a".repeat(2_000_000));
    let numbers = |count| (0..count).map(|n: i64| Json::Number(n.into()));
    let json = |elements: Vec<Json>| Expr::literal(Json::Array(elements));
    let number = |digits: &str| Expr::Literal(Value::Numeric(digits.parse().unwrap()));
    let many = |expr: Expr| Expr::Or(vec![expr.is_null(); 50_000]);
    let zeros = Expr::literal(vec![Value::Int(0); 1_000_000]);
    let costly = [
        call("~~(text, text)", [long(), text(format!("%{}b%", "a_".repeat(500_000)))]),
        call("regexp_count(text, text)", [long(), text(".*[^a]|a")]),
        call("regexp_substr(text, text)", [long(), text("(?:a{200}b?){20}.*$")]),
        call(
            "regexp_replace(text, text, text, text?)",
            [long(), text("a"), text(r"\9".repeat(100_000)), text("g")],
        ),
        many(call("~*(text, text)", [text("a"), text(r"[\x00-\U0010ffff]".repeat(3000))])),
        call(
            "@>(jsonb, jsonb)",
            [json(numbers(200_000).collect()), json(numbers(200_000).rev().collect())],
        ),
        call(
            "#>(json, text[])",
            [
                text("[".repeat(120) + &"1,".repeat(500_000) + "1" + &"]".repeat(120)),
                Expr::literal(vec![Value::from("-1"); 120]),
            ],
        ),
        many(call("exp(numeric)", [number("5999")])),
        many(call("^(numeric, numeric)", [number("9"), number("130000")])),
        many(call("md5(text)", [long()])),
        many(Expr::literal(1).equals_any(zeros)),
    ];
    for (index, expr) in costly.iter().enumerate() {
        assert_eq!(eval(expr), TOO_MUCH, "case {index}");
    }
}

#[test]
fn a_pattern_costs_a_row_the_same_whether_or_not_it_has_been_compiled() {
    let fits = |allowed: u64| {
        let test = call("~(text, text)", [text("a"), text("[ab]{200}")]);
        fuel::attempt(allowed, || eval(&test)).is_some()
    };
    assert_eq!([fits(fuel::PAGE), fits(fuel::PAGE), fits(10_000)], [true, true, false]);
}

#[test]
fn a_plan_keeps_no_constant_that_is_much_larger_than_its_text() {
    let repeat = |part, times| call("repeat(text, int4)", [part, Expr::literal(times)]);
    let mut expr = repeat(repeat(repeat(text("x"), 100), 100), 100);
    expr.fold();
    assert_eq!(expr, repeat(repeat(text("x".repeat(100)), 100), 100));
    assert_eq!(expr.bind(&Context::default()), text("x".repeat(1_000_000)));
}
