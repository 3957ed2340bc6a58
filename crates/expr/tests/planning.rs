//! What planners and the binder rely on, beyond the values of expressions.

use proptest::collection::vec;
use proptest::prelude::*;
use weir_expr::{CastContext, Comparison, Context, Expr, Resolver, Typed};
use weir_types::{Error, Type, Value};

fn column(index: usize, ty: Type) -> Typed {
    (Expr::Column(index), ty)
}

#[test]
fn equalities_across_widths_stay_between_columns() {
    let pairs = [
        (Type::Int4, Type::Int8),
        (Type::Varchar(Some(9)), Type::Text),
        (Type::Timestamp, Type::TimestampTz),
    ];
    for (a, b) in pairs {
        let (expr, _) =
            Resolver::default().operator("=", vec![column(0, a), column(1, b)]).unwrap();
        assert_eq!(expr, Expr::Column(0).equals(Expr::Column(1)));
    }
}

#[test]
fn parameters_take_the_types_of_their_places() {
    let mut resolver = Resolver::new(vec![Type::Int8]);
    let [given, compared, listed, stored, added] =
        std::array::from_fn(|index| resolver.param(index));
    resolver.operator("=", vec![column(0, Type::Int4), given]).unwrap();
    resolver.operator("=", vec![column(0, Type::Varchar(Some(3))), compared]).unwrap();
    resolver.quantified("=", false, column(0, Type::Int4), listed).unwrap();
    let stored = resolver.cast(stored, &Type::Varchar(Some(3)), CastContext::Assignment).unwrap();
    resolver.operator("+", vec![column(0, Type::TimestampTz), added]).unwrap();
    assert_eq!(
        resolver.params,
        [Type::Int8, Type::Text, Type::array(Type::Int4), Type::Varchar(None), Type::Interval]
    );
    let too_long = stored.eval(&[], &Context::new(&vec!["four".into(); 4], 0));
    assert_eq!(too_long.unwrap_err().code.as_str(), "22001");
}

#[test]
fn not_in_is_unknown_beside_a_null() {
    let list = vec![(Expr::literal(1), Type::Int4), (Expr::NULL, Type::Unknown)];
    let not_in = !Resolver::default().in_list(column(0, Type::Int8), list).unwrap();
    let answers = [1, 2].map(|int| not_in.eval(&[int.into()], &Context::default()).unwrap());
    assert_eq!(answers, [false.into(), Value::Null]);
}

#[test]
fn calls_travel_by_signature() {
    let (call, _) = Resolver::default().function("lower", vec![column(0, Type::Text)]).unwrap();
    assert_eq!(postcard::from_bytes::<Expr>(&postcard::to_stdvec(&call).unwrap()).unwrap(), call);
}

#[test]
fn huge_results_are_refused_before_they_are_built() {
    let args = vec![(Expr::literal("abc"), Type::Text), (Expr::literal(i32::MAX), Type::Int4)];
    let (call, _) = Resolver::default().function("repeat", args).unwrap();
    assert_eq!(call.eval(&[], &Context::default()).unwrap_err().code.as_str(), "54000");
}

fn truth() -> impl Strategy<Value = Value> {
    any::<Option<bool>>().prop_map(Value::from)
}

/// Conditions over three boolean columns.
fn condition() -> impl Strategy<Value = Expr> {
    let leaf = prop_oneof![6 => (0..3_usize).prop_map(Expr::Column), 2 => truth().prop_map(Expr::Literal), 1 => Just(Expr::Fail(Error::division_by_zero()))];
    leaf.prop_recursive(3, 12, 3, |inner| {
        (0..9, inner.clone(), inner.clone(), vec(inner, 0..3)).prop_map(|(kind, a, b, all)| {
            match kind {
                0 => Expr::And(all),
                1 => Expr::Or(all),
                2 => !a,
                3 => a.is_null(),
                4 => a.compare(Comparison::Lt, b),
                5 => a.not_distinct(b),
                6 => a.equals_any(Expr::Array(all)),
                7 => Expr::when(a, b, Expr::NULL),
                _ => Expr::Coalesce(vec![a, b]),
            }
        })
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn analyses_and_folding_are_sound(expr in condition(), row in vec(truth(), 3)) {
        let (result, is_null) = (expr.eval(&row, &Context::default()), |column: usize| row[column].is_null());
        let mut folded = expr.clone();
        folded.fold();
        prop_assert_eq!(&folded.eval(&row, &Context::default()), &result);
        match result {
            Ok(value) => {
                prop_assert!(!expr.propagates_null(&is_null) || value.is_null());
                prop_assert!(!expr.is_null_rejecting(&is_null) || !value.is_true());
            }
            Err(_) => prop_assert!(expr.can_fail()),
        }
    }
}
