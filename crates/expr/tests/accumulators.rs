//! However rows reach an accumulator, it gives what computing afresh from those rows would.

use proptest::collection::vec;
use proptest::prelude::*;
use weir_expr::{Accumulator, Aggregate, AggregateFunction, Context, Expr, Resolver, SortKey};
use weir_types::{Result, Type, Value};

/// Columns of these types and values, which cancel, tie and overflow.
const COLUMNS: [(&str, &[&str]); 7] = [
    ("bool", &["t", "f"]),
    ("int4", &["0", "1", "-1", "2147483647"]),
    ("int8", &["1", "9223372036854775807", "-9223372036854775808"]),
    (
        "float8",
        &[
            "0",
            "-0",
            "0.1",
            "0.2",
            "1e300",
            "-1e300",
            "1.7e308",
            "1e-300",
            "NaN",
            "Infinity",
            "-Infinity",
        ],
    ),
    ("numeric", &["1", "1.0", "1.000", "-2.5", "1e30", "0.00", "NaN", "Infinity"]),
    ("text", &["", "a", "b"]),
    ("interval", &["1 day", "24 hours", "-1 mon", "1 us"]),
];

fn row() -> impl Strategy<Value = Vec<Value>> {
    COLUMNS
        .map(|(ty, texts)| {
            let values = texts
                .iter()
                .map(|text| Value::parse_text(&Type::from_name(ty).unwrap(), text).unwrap());
            prop::sample::select(values.chain([Value::Null]).collect::<Vec<_>>())
        })
        .to_vec()
}

fn aggregate() -> impl Strategy<Value = Aggregate> {
    let mut all = vec![Aggregate::count_rows()];
    for name in [
        "count",
        "sum",
        "avg",
        "min",
        "max",
        "bool_and",
        "bool_or",
        "string_agg",
        "array_agg",
        "jsonb_agg",
    ] {
        for (column, (ty, _)) in COLUMNS.iter().enumerate() {
            let args = vec![
                (Expr::Column(column), Type::from_name(ty).unwrap());
                1 + usize::from(name == "string_agg")
            ];
            all.extend(Resolver::default().aggregate(name, args).map(|(aggregate, _)| aggregate));
        }
    }
    (prop::sample::select(all), any::<[bool; 3]>()).prop_map(
        |(aggregate, [distinct, filtered, ordered])| Aggregate {
            distinct: distinct && !aggregate.args.is_empty(),
            filter: filtered.then_some(Expr::Column(0)),
            order: ordered.then_some(SortKey::descending(1)).into_iter().collect(),
            ..aggregate
        },
    )
}

fn fill(
    mut accumulator: Accumulator,
    aggregate: &Aggregate,
    rows: &[Vec<Value>],
    diff: i64,
) -> Accumulator {
    rows.iter()
        .for_each(|row| accumulator.update(aggregate, row, diff, &Context::default()).unwrap());
    accumulator
}

fn compute(aggregate: &Aggregate, rows: &[Vec<Value>]) -> Result<Value> {
    fill(aggregate.insert_only_accumulator(), aggregate, rows, 1).finish(aggregate)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 3000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn retraction_leaves_no_trace(aggregate in aggregate(), kept in vec(row(), 0..5), gone in vec(row(), 0..5), first in prop_oneof![Just(2), Just(-2)]) {
        let mut accumulator = aggregate.accumulator();
        for (rows, diff) in [(&gone, first), (&kept, 1), (&gone, -first / 2), (&gone, -first / 2)] {
            accumulator = fill(accumulator, &aggregate, rows, diff);
        }
        prop_assert_eq!(accumulator.finish(&aggregate), compute(&aggregate, &kept));
    }

    #[test]
    fn parts_merge_after_travelling(aggregate in aggregate(), parts in vec(vec(row(), 0..4), 0..4), insert_only in any::<bool>()) {
        let empty = if insert_only { aggregate.insert_only_accumulator() } else { aggregate.accumulator() };
        let mut merged = empty.clone();
        for part in parts.iter().rev() {
            let sent = postcard::to_stdvec(&fill(empty.clone(), &aggregate, part, 1)).unwrap();
            merged.merge(postcard::from_bytes(&sent).unwrap());
        }
        prop_assert_eq!(merged.finish(&aggregate), compute(&aggregate, &parts.concat()));
    }

    #[test]
    fn split_agrees_with_unsplit(aggregate in aggregate(), parts in vec(vec(row(), 0..4), 0..4)) {
        if let Some(split) = aggregate.split() {
            let stage = |aggregates: &[Aggregate], rows: &[_]| aggregates.iter().map(|a| compute(a, rows)).collect::<Result<Vec<_>>>();
            let partials: Vec<_> = parts.iter().map(|part| stage(&split.partial, part).unwrap()).collect();
            let result = stage(&split.merge, &partials).and_then(|merged| split.finish.eval(&merged, &Context::default()));
            prop_assert_eq!(result, compute(&aggregate, &parts.concat()));
        }
    }
}

#[test]
fn a_small_float_survives_a_large_one() {
    let sum = Aggregate::new(AggregateFunction::Sum(Type::Float8), vec![Expr::Column(0)]);
    assert_eq!(
        compute(&sum, &[1e300, 0.1, -1e300].map(|float| vec![float.into()])),
        Ok(0.1.into())
    );
}

#[test]
fn ordered_aggregates_follow_their_modifiers() {
    let rows =
        [("b", 1), ("a", 2), ("c", 3), ("a", 2)].map(|(text, rank)| vec![text.into(), rank.into()]);
    let mut joined =
        Aggregate::new(AggregateFunction::StringAgg, vec![Expr::Column(0), Expr::literal("-")]);
    joined.order = vec![SortKey::descending(1)];
    assert_eq!(compute(&joined, &rows), Ok("c-a-a-b".into()));
    joined.distinct = true;
    assert_eq!(compute(&joined, &rows), Ok("c-a-b".into()));
    joined.filter = Some(!Expr::Column(1).equals(Expr::literal(3)));
    assert_eq!(compute(&joined, &rows), Ok("a-b".into()));
}
