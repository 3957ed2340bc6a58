//! The laws that keys, packed rows and the wire formats must obey for every value.

use std::cmp::Ordering;
use std::hash::BuildHasher;

use bytes::BytesMut;
use proptest::collection::vec;
use proptest::prelude::*;
use weir_types::datetime::{Civil, DAY, FIRST_DATE};
use weir_types::{
    FixedState, Interval, Json, Key, Numeric, PackedRow, Rounding, ShardId, Type, Value,
};

/// Drawn so that equal and nearly equal numbers are common.
fn numeric() -> impl Strategy<Value = Numeric> {
    let text = prop_oneof![
        "-?[019]{1,2}(\\.[01]{1,3})?",
        "-?[0-9]{1,30}\\.[0-9]{0,30}",
        "-?[1-9]e-?[0-9]{1,3}"
    ];
    text.prop_map(|text| text.parse().unwrap())
}

/// Two numbers of any of the lengths that keys treat differently. They start alike, and are often equal at different scales.
fn long_numerics() -> impl Strategy<Value = [Numeric; 2]> {
    let whole = prop_oneof!["0", "[0-9]{1,45}", "[1-9]0{0,200}", "[0-9]{150,160}", "[0-9]{300}"];
    let fraction = prop_oneof!["[0-9]{0,50}", "0{0,300}[09]{0,45}", "[0-9]{250,260}"];
    let ending = || ("[019]{0,2}", prop_oneof![0..3_usize, 200..400_usize]);
    ("-?", whole, fraction, [ending(), ending()]).prop_map(|(sign, whole, fraction, endings)| {
        endings.map(|(last, zeros)| {
            format!("{sign}{whole}.{fraction}{last}{}", "0".repeat(zeros)).parse().unwrap()
        })
    })
}

fn int() -> impl Strategy<Value = i64> {
    let near_a_length =
        (0..63_u32, -1..2_i64, any::<bool>()).prop_map(|(bit, by, minus): (u32, i64, bool)| {
            ((1_i64 << bit) + by) * if minus { -1 } else { 1 }
        });
    prop_oneof![-2..3_i64, any::<i64>(), near_a_length, Just(i64::MIN), Just(i64::MAX)]
}

fn json() -> impl Strategy<Value = Json> {
    let text = || "[a\u{1}\"é]{0,2}".prop_map(Into::into);
    let leaf = prop_oneof![
        Just(Json::Null),
        any::<bool>().prop_map(Json::Bool),
        numeric().prop_map(Json::Number),
        text().prop_map(Json::String)
    ];
    leaf.prop_recursive(3, 8, 3, move |inner| {
        prop_oneof![
            vec(inner.clone(), 0..3).prop_map(Json::Array),
            vec((text(), inner), 0..3).prop_map(Json::object)
        ]
    })
}

fn value(ty: &Type) -> BoxedStrategy<Value> {
    let special_floats = prop::sample::select(vec![
        0.0,
        -0.0,
        f64::NAN,
        -f64::NAN,
        f64::INFINITY,
        f64::NEG_INFINITY,
    ]);
    let special_numerics =
        prop::sample::select(vec![Numeric::NAN, Numeric::INFINITY, Numeric::NEGATIVE_INFINITY]);
    let present = match ty {
        Type::Bool => any::<bool>().prop_map(Value::from).boxed(),
        Type::Int8 => int().prop_map(Value::from).boxed(),
        Type::Float4 => prop_oneof![any::<f32>(), -1e7..1e7_f32, -1e-3..1e-3_f32]
            .prop_map(|float| f64::from(float).into())
            .boxed(),
        Type::Float8 => prop_oneof![any::<f64>(), -1e16..1e16, -1e-3..1e-3, special_floats]
            .prop_map(Value::from)
            .boxed(),
        Type::Numeric(_) => {
            prop_oneof![9 => numeric(), 1 => special_numerics].prop_map(Value::from).boxed()
        }
        Type::Text => {
            "[ab\u{1}\u{2} é\"\\\\{,]{0,4}|null|\\PC{20,40}".prop_map(Value::from).boxed()
        }
        Type::Bytea => vec(prop_oneof![0..3_u8, 253..=255_u8], 0..4).prop_map(Value::from).boxed(),
        Type::Uuid => any::<[u8; 16]>().prop_map(Value::Uuid).boxed(),
        Type::Date => prop_oneof![FIRST_DATE as i32..3_000_000, Just(i32::MIN), Just(i32::MAX)]
            .prop_map(Value::Date)
            .boxed(),
        Type::TimestampTz => prop_oneof![FIRST_DATE * DAY..0, 0..i64::MAX, Just(i64::MIN)]
            .prop_map(Value::Timestamp)
            .boxed(),
        Type::Interval => {
            let small = (-1..2, -1..2, -1..2_i64)
                .prop_map(|(months, days, micros)| (months, days * 30, micros * 30 * DAY));
            let fields = prop_oneof![small, (any::<i32>(), any::<i32>(), -1_i64 << 62..1 << 62)];
            fields
                .prop_map(|(months, days, micros)| Interval { months, days, micros }.into())
                .boxed()
        }
        Type::Jsonb => json().prop_map(Value::from).boxed(),
        _ => vec(value(ty.element().unwrap()), 0..3).prop_map(Value::from).boxed(),
    };
    prop_oneof![9 => present, 1 => Just(Value::Null)].boxed()
}

fn any_type() -> impl Strategy<Value = Type> {
    let names = [
        "bool",
        "int8",
        "float4",
        "float8",
        "numeric",
        "text",
        "bytea",
        "uuid",
        "date",
        "timestamptz",
        "interval",
        "jsonb",
    ];
    let scalars = names.map(|name| Type::from_name(name).unwrap());
    prop::sample::select([scalars.clone(), scalars.clone(), scalars.map(Type::array)].concat())
}

fn typed_value() -> impl Strategy<Value = (Type, Value)> {
    any_type().prop_flat_map(|ty| (Just(ty.clone()), value(&ty)))
}

/// Two rows of the same types.
fn rows() -> impl Strategy<Value = (Vec<Value>, Vec<Value>)> {
    vec(any_type().prop_flat_map(|ty| (value(&ty), value(&ty))), 1..4)
        .prop_map(|pairs| pairs.into_iter().unzip())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn the_end_of_a_column_is_found_in_any_order((a, b) in rows(), descending: bool, nulls_first: bool) {
        let mut key = Key::EMPTY;
        key.push_sorted(&a[0], descending, nulls_first);
        let length = key.as_bytes().len();
        key.extend(&Key::of(&b));
        for cut in 0..=key.as_bytes().len() {
            let found = Key::column_length(&key.as_bytes()[..cut]);
            prop_assert_eq!(found, (cut >= length).then_some(length));
        }
    }

    #[test]
    fn keys_compare_as_sql_does((a, b) in rows()) {
        let order = a.iter().zip(&b).fold(Ordering::Equal, |order, (a, b)| order.then(a.sql_cmp(b)));
        prop_assert_eq!(Key::of(&a).cmp(&Key::of(&b)), order);
        let has_prefix = Key::of(&a).as_bytes().starts_with(Key::of(&b[..1]).as_bytes());
        prop_assert_eq!(has_prefix, a[0].sql_cmp(&b[0]).is_eq());
    }

    #[test]
    fn long_numbers_keep_their_order_and_identity_when_packed([a, b] in long_numerics(), [c, _] in long_numerics()) {
        let packed = |number: &Numeric| PackedRow::pack(&[number.clone().into()]);
        let unpacked = |number: &Numeric| packed(number).get(0).unwrap();
        for other in [&b, &c] {
            prop_assert_eq!(packed(&a).key(&[0]).cmp(&Key::of([Value::from(other.clone())])), a.sql_cmp(other));
            prop_assert_eq!(unpacked(&a).sql_cmp(&unpacked(other)), a.sql_cmp(other));
            let is_identical = a.to_string() == other.to_string();
            prop_assert_eq!(unpacked(&a) == unpacked(other), is_identical);
            prop_assert_eq!(packed(&a) == packed(other), is_identical);
        }
        let (value, hasher) = (Value::from(a.clone()), FixedState::default());
        prop_assert_eq!(unpacked(&a).to_text(&Type::Numeric(None)), value.to_text(&Type::Numeric(None)));
        prop_assert_eq!(hasher.hash_one(unpacked(&a)), hasher.hash_one(&value));
        prop_assert_eq!(PackedRow::pack(&[unpacked(&a)]), packed(&a));
        prop_assert!(packed(&a).key(&[0]).values()[0].sql_cmp(&value).is_eq());
    }

    #[test]
    fn keys_come_apart_by_column((row, _) in rows()) {
        let key = Key::of(&row);
        prop_assert_eq!(Key::of(key.values()), key.clone());
        prop_assert_eq!(key.has_null(), row.contains(&Value::Null));
        prop_assert_eq!(key.shard(64), Key::of(&row[..1]).shard(64));
        for count in 0..=row.len() {
            prop_assert_eq!(key.prefix(count), Key::of(&row[..count]));
        }
    }

    #[test]
    fn values_are_identical_when_they_print_alike((ty, a, b) in any_type().prop_flat_map(|ty| (Just(ty.clone()), value(&ty), value(&ty)))) {
        prop_assert_eq!(a == b, a.is_null() == b.is_null() && a.to_text(&ty) == b.to_text(&ty));
        prop_assert!(a.sql_cmp(&b).is_eq() || a.sql_cmp(&b) == a.cmp(&b));
        prop_assert!(a != b || FixedState::default().hash_one(&a) == FixedState::default().hash_one(&b));
    }

    #[test]
    fn packed_rows_unpack((row, _) in rows(), columns in vec(0..5_usize, 0..3)) {
        let packed = PackedRow::pack(&row);
        prop_assert_eq!(&*packed.unpack(), &row[..]);
        let mut reused = vec![Value::text("stale"); 2];
        PackedRow::unpack_into(packed.as_bytes(), &mut reused);
        prop_assert_eq!(&reused, &row);
        prop_assert_eq!(packed.key(&columns), Key::of(columns.iter().map(|&column| row.get(column).unwrap_or(&Value::Null))));
    }

    #[test]
    fn formats_read_back((ty, value) in typed_value().prop_filter("present", |(_, value)| !value.is_null())) {
        prop_assert_eq!(Value::parse_text(&ty, &value.to_text(&ty)), Ok(value.clone()));
        let mut binary = BytesMut::new();
        value.write_binary(&ty, &mut binary);
        prop_assert_eq!(Value::parse_binary(&ty, &binary), Ok(value));
    }

    #[test]
    fn damaged_input_gives_an_error_or_a_sound_value(
        (ty, value) in typed_value(),
        at in any::<prop::sample::Index>(),
        byte in any::<u8>(),
        junk in "[-+:.,/ 9eTé{}\"\\\\]{1,3}|9{9,20}",
    ) {
        let mut binary = BytesMut::new();
        value.write_binary(&ty, &mut binary);
        if !binary.is_empty() {
            *at.get_mut(&mut binary) = byte;
        }
        let mut text = value.to_text(&ty);
        text.insert_str(text.floor_char_boundary(at.index(text.len() + 1)), &junk);
        for read in [Value::parse_binary(&ty, &binary), Value::parse_text(&ty, &text)].into_iter().flatten() {
            read.write_binary(&ty, &mut binary);
            prop_assert_eq!(Value::parse_text(&ty, &read.to_text(&ty)), Ok(read));
        }
    }

    #[test]
    fn decimal_division_undoes_multiplication(a in numeric(), b in numeric().prop_filter("not zero", |b| b.signum() != 0)) {
        let quotient = a.divide_at(&b, 0, Rounding::Truncate).unwrap();
        prop_assert!(quotient.times(&b).plus(&a.remainder(&b).unwrap()).sql_cmp(&a).is_eq());
        prop_assert_eq!(a.times(&b).divide_at(&b, a.scale(), Rounding::Nearest), Ok(a));
    }

    #[test]
    fn floats_are_exact_as_decimals(float in any::<f64>()) {
        prop_assert_eq!(Numeric::from_f64_exact(float).to_f64(), float);
    }

    #[test]
    fn the_calendar_has_no_gaps(days in FIRST_DATE..100_000_000) {
        let Civil { year, month, day } = Civil::of(days);
        let next = Civil::new(year, month, day + 1).or(Civil::new(year, month + 1, 1)).or(Civil::new(year + 1, 1, 1));
        prop_assert_eq!(next.map(Civil::days), Some(days + 1));
    }
}

#[test]
fn the_keys_of_long_numbers_are_not_spelled_and_still_compare_as_sql_does() {
    // The last whole part that is spelled is one less than this.
    let edge = num_bigint::BigUint::from(1_u8) << 512_u32;
    let near = [&edge - 1_u8, edge.clone(), &edge + 1_u8, &edge + 46_u8, &edge << 7, &edge << 8];
    let mut wholes = Vec::from_iter(near.iter().map(ToString::to_string));
    wholes.extend(["0", "7"].map(String::from));
    wholes.extend([format!("1{}", "0".repeat(6000)), "9".repeat(6000), "9".repeat(4800)]);
    let long = format!(".{}1", "0".repeat(2000));
    let mut values = vec![Numeric::INFINITY, Numeric::NEGATIVE_INFINITY, Numeric::NAN];
    for whole in &wholes {
        for fraction in ["", ".000", ".05", ".5", ".500", ".999", &long] {
            values.extend(
                ["", "-"]
                    .map(|sign| format!("{sign}{whole}{fraction}").parse::<Numeric>().unwrap()),
            );
        }
    }
    let keys = Vec::from_iter(values.iter().map(|it| Key::of([it.clone().into(), Value::Null])));
    for (value, key) in values.iter().zip(&keys) {
        assert_eq!(Key::of(key.values()), *key);
        assert!(key.values()[0].sql_cmp(&value.clone().into()).is_eq());
        for (other, other_key) in values.iter().zip(&keys) {
            assert_eq!(key.cmp(other_key), value.sql_cmp(other));
        }
    }
    for (digits, bytes) in [(1000, 500), (4800, 2200), (131_072, 60_000)] {
        let number: Numeric = "7".repeat(digits).parse().unwrap();
        assert!(Key::of([Value::from(number)]).as_bytes().len() < bytes, "{digits}");
    }
}

#[test]
fn a_packed_row_has_the_keys_of_its_long_fractions_and_gives_the_same_numbers_back() {
    let mut values = Vec::new();
    for whole in ["0", "7", "1000", &"9".repeat(154), &"9".repeat(155), &"12".repeat(900)] {
        // Either side of where digits are paired, and of the scale from which a fraction is long.
        for count in [0, 1, 36, 37, 38, 39, 40, 41, 42, 43, 256, 257, 4800] {
            for (digit, zeros) in [("0", 0), ("0", 300), ("9", 0), ("9", 1), ("5", 300)] {
                let last = if count == 0 { "0" } else { "1" };
                let text = format!("{whole}.{}{last}{}", digit.repeat(count), "0".repeat(zeros));
                values.extend(["", "-"].map(|sign| format!("{sign}{text}").parse().unwrap()));
            }
        }
    }
    values.sort_by(Numeric::sql_cmp);
    let unpacked = |number: &Numeric| PackedRow::pack(&[number.clone().into()]).get(0).unwrap();
    for [a, b] in values.array_windows() {
        let (value, key) = (unpacked(a), Key::of([unpacked(a)]));
        assert_eq!(key.cmp(&Key::of([unpacked(b)])), a.sql_cmp(b), "{a} {b}");
        assert!(key.values()[0].sql_cmp(&value).is_eq(), "{a}");
        assert_eq!(value == unpacked(b), a.to_string() == b.to_string());
        let Value::Numeric(number) = value else { panic!("it was a number") };
        assert_eq!(number.plus(&Numeric::ZERO), a.to_string().parse().unwrap());
    }

    let long = Value::from(format!("7.{}", "3".repeat(4800)).parse::<Numeric>().unwrap());
    let (row, key) = (PackedRow::pack(std::slice::from_ref(&long)), Key::of([long]));
    let digits = &key.as_bytes()[16..key.as_bytes().len() - 1];
    assert!(row.as_bytes().ends_with(digits) && row.as_bytes().len() < 2500);
}

/// Stored rows are found by these bytes and shards, so they must survive every change to the code.
#[test]
fn the_key_encoding_is_stable() {
    let key = Key::of([
        Value::Int(-300),
        Value::text("a\u{1}"),
        Value::Null,
        Numeric::new(150, 2).into(),
    ]);
    assert_eq!(hex::encode(key.as_bytes()), "1efed33261010200fe31098001010101010131352e00");
    assert_eq!(
        [1, 2, 3].map(|int| Key::of([Value::Int(int)]).shard(1024)),
        [572, 455, 743].map(ShardId)
    );
}

#[test]
fn deep_documents_are_refused() {
    let nested = |depth| Value::parse_text(&Type::Jsonb, &("[".repeat(depth) + &"]".repeat(depth)));
    assert!(nested(Json::MAX_DEPTH).is_ok());
    assert_eq!(nested(1_000_000).unwrap_err().code.as_str(), "54001");
}
