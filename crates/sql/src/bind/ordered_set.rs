//! `WITHIN GROUP`: each aggregate is a function of the array of its group's values, in order.
//!
//! So several percentiles of one column share a sort, and nothing past the binder knows of them.

use pg_query::protobuf::{BoolExpr, BoolExprType, FuncCall, NullTest, NullTestType};
use pg_query::{Node, NodeEnum};
use weir_expr::{CastContext, Typed};
use weir_types::{Error, Result, Type};

use super::Binder;
use super::deferred::Kind;
use super::introspect::internal;
use crate::ast::{self, bail, cast, refuse};

pub(super) fn is_ordered_set(name: &str) -> bool {
    matches!(name, "percentile_cont" | "percentile_disc" | "mode")
}

/// `filter AND value IS NOT NULL`.
fn without_nulls(filter: Option<&Node>, value: &Node) -> Node {
    let (arg, nulltesttype) = (Some(Box::new(value.clone())), NullTestType::IsNotNull.into());
    let test = NodeEnum::NullTest(Box::new(NullTest {
        arg,
        nulltesttype,
        location: -1,
        ..NullTest::default()
    }));
    let args = filter.cloned().into_iter().chain([Node { node: Some(test) }]).collect();
    let all = BoolExpr {
        args,
        boolop: BoolExprType::AndExpr.into(),
        location: -1,
        ..BoolExpr::default()
    };
    Node { node: Some(NodeEnum::BoolExpr(Box::new(all))) }
}

impl Binder<'_> {
    pub(super) fn ordered_set(&mut self, name: &str, call: &FuncCall) -> Result<Typed> {
        if matches!(name, "rank" | "dense_rank" | "percent_rank" | "cume_dist") {
            return Err(Error::unsupported(format_args!("{name} WITHIN GROUP")));
        } else if !is_ordered_set(name) {
            bail!(
                UNDEFINED_FUNCTION,
                "{name} is not an ordered-set aggregate, so it cannot have WITHIN GROUP"
            );
        } else if !call.agg_within_group {
            bail!(WRONG_OBJECT_TYPE, "WITHIN GROUP is required for ordered-set aggregate {name}");
        }
        refuse(call.over.is_some(), "OVER for an ordered-set aggregate")?;
        let ([order], true) = (&call.agg_order[..], call.args.len() == usize::from(name != "mode"))
        else {
            bail!(UNDEFINED_FUNCTION, "function {name} does not take so many arguments");
        };
        let node = ast::required(&cast!(order, SortBy).node)?;
        let mut value = self.settled(node)?;
        refuse(
            value.1.element().is_some() || value.1.has_record(),
            "WITHIN GROUP of arrays or rows",
        )?;
        if name == "percentile_cont" {
            let fits =
                |to: &Type| CastContext::required(&value.1, to) == Some(CastContext::Implicit);
            let Some(ty) = [Type::Float8, Type::Interval].into_iter().find(fits) else {
                bail!(
                    UNDEFINED_FUNCTION,
                    "function {name}(double precision, {}) does not exist",
                    value.1
                );
            };
            value = (self.cast(value, &ty, CastContext::Implicit)?, ty);
        }
        let ty = if matches!(value.1, Type::Bpchar(_)) { value.1.clone() } else { value.1.base() };
        let agg_filter = Some(Box::new(without_nulls(call.agg_filter.as_deref(), node)));
        let (sorted, _) = self.aggregate_call(
            "array_agg",
            vec![value],
            &FuncCall { agg_filter, ..call.clone() },
        )?;
        let Some(fractions) = call.args.first() else {
            return Ok((internal("sorted mode(T[])", [sorted]), ty));
        };
        let fractions = self.expr(fractions)?;
        if self.has(&fractions.0, Kind::is_aggregate) {
            bail!(GROUPING_ERROR, "aggregate function calls cannot be nested");
        }
        let each = if fractions.1.element().is_some() { Type::array } else { |ty| ty };
        let fractions = self.cast(fractions, &each(Type::Float8), CastContext::Implicit)?;
        Ok((internal(&format!("sorted {name}(T[], T)"), [sorted, fractions]), each(ty)))
    }
}
