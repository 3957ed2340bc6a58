//! Casts, and the text and binary formats.

use bytes::BytesMut;
use postgres::types::FromSql;
use weir_harness::Postgres;
use weir_types::datetime::IntervalModifier;
use weir_types::{Type, Value};

use super::cases::{self, Operand, compare};
use super::values::Generator;
use super::{column_types, modified_types, types};
use crate::{CastContext, Expr};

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
    client.batch_execute("create extension citext; create extension hstore").unwrap();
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
            assert!(row.columns()[0].type_().oid() == ty.oid() || ty.extension().is_some());
            assert_eq!(Value::parse_binary(&ty, &theirs), Ok(value), "{sql}");
            // PostgreSQL gives the infinities of `numeric` a scale that means nothing.
            if !(ty.name().starts_with("num") && sql.contains("Infinity")) {
                assert_eq!(ours, theirs, "{sql}");
            }
        }
    }
}
