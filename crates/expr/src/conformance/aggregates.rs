//! The values and the types of aggregates.

use weir_types::{Interval, Result, Type, Value};

use super::calls::{syntax, typed};
use super::cases::{Operand, compare};
use super::types;
use crate::{Context, Expr, Resolver, SortKey, Typed};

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
