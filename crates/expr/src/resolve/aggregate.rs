//! Chooses the overload of an aggregate function.

use std::sync::LazyLock;

use weir_types::{Error, Result, Type};

use super::overload::{self, Miss};
use super::{Resolver, Typed, types_of};
use crate::function::Signature;
use crate::{Aggregate, AggregateFunction};

pub(crate) static AGGREGATES: LazyLock<Vec<(Signature, AggregateFunction)>> = LazyLock::new(|| {
    use AggregateFunction::*;
    const NUMERIC: Type = Type::Numeric(None);
    let table = [
        ("count(T?) -> int8", Count),
        ("sum(int2) -> int8", Sum(Type::Int8)),
        ("sum(int4) -> int8", Sum(Type::Int8)),
        ("sum(int8) -> numeric", Sum(NUMERIC)),
        ("sum(numeric) -> numeric", Sum(NUMERIC)),
        ("sum(float4) -> float4", Sum(Type::Float4)),
        ("sum(float8) -> float8", Sum(Type::Float8)),
        ("sum(interval) -> interval", Sum(Type::Interval)),
        ("avg(int2) -> numeric", Avg(NUMERIC)),
        ("avg(int4) -> numeric", Avg(NUMERIC)),
        ("avg(int8) -> numeric", Avg(NUMERIC)),
        ("avg(numeric) -> numeric", Avg(NUMERIC)),
        ("avg(float8) -> float8", Avg(Type::Float8)),
        ("avg(interval) -> interval", Avg(Type::Interval)),
        ("min(T) -> T", Min),
        ("max(T) -> T", Max),
        ("bool_and(bool) -> bool", BoolAnd),
        ("every(bool) -> bool", BoolAnd),
        ("bool_or(bool) -> bool", BoolOr),
        ("bit_and(int2) -> int2", BitAnd),
        ("bit_and(int4) -> int4", BitAnd),
        ("bit_and(int8) -> int8", BitAnd),
        ("bit_or(int2) -> int2", BitOr),
        ("bit_or(int4) -> int4", BitOr),
        ("bit_or(int8) -> int8", BitOr),
        ("bit_xor(int2) -> int2", BitXor),
        ("bit_xor(int4) -> int4", BitXor),
        ("bit_xor(int8) -> int8", BitXor),
        ("string_agg(text, text) -> text", StringAgg),
        ("array_agg(T) -> T[]", ArrayAgg),
        ("json_agg(document) -> json", JsonAgg),
        ("jsonb_agg(document) -> jsonb", JsonbAgg),
        ("json_object_agg(document, document) -> json", JsonObjectAgg),
        ("jsonb_object_agg(document, document) -> jsonb", JsonbObjectAgg),
    ];
    table
        .into_iter()
        .map(|(declaration, function)| (Signature::parse(declaration), function))
        .collect()
});

impl Resolver {
    /// Whether a name is that of an aggregate function.
    pub fn is_aggregate(name: &str) -> bool {
        AGGREGATES.iter().any(|(signature, _)| signature.name == name)
    }

    /// A call of an aggregate function, and its type. `count(*)` has no arguments.
    pub fn aggregate(&mut self, name: &str, mut args: Vec<Typed>) -> Result<(Aggregate, Type)> {
        let types = types_of(&args);
        match (name, &types[..]) {
            ("array_agg", [Type::Unknown]) => return Err(Miss::Several.of_function(name, &types)),
            ("array_agg", [Type::Array(_)]) => {
                let (array, ty) = args.remove(0);
                return Ok((Aggregate::new(AggregateFunction::ArrayOfArrays, vec![array]), ty));
            }
            ("string_agg", [Type::Bytea, _] | [_, Type::Bytea]) => {
                return Err(Error::unsupported("string_agg of bytea"));
            }
            ("bit_and" | "bit_or" | "bit_xor", [Type::Bit(_) | Type::Varbit(_)]) => {
                return Err(Error::unsupported(format_args!("{name} of bit strings")));
            }
            (_, [Type::Void | Type::Int2Vector, ..]) if name != "count" => {
                return Err(Error::unsupported(format_args!("{name} of {}", types[0])));
            }
            _ => {}
        }
        let named = AGGREGATES.iter().filter(|(signature, _)| signature.name == name);
        let chosen =
            overload::choose(named.map(|(signature, function)| (signature, function)), &types);
        let (signature, function) = chosen.map_err(|miss| miss.of_function(name, &types))?;
        let (args, ty) = self.arguments(signature, args)?;
        let ty = match (function, ty) {
            (
                AggregateFunction::Min | AggregateFunction::Max,
                Type::Varchar(_) | Type::Name | Type::Char,
            ) => Type::Text,
            (
                AggregateFunction::Min | AggregateFunction::Max,
                Type::RegType | Type::RegClass | Type::RegNamespace,
            ) => Type::Oid,
            (
                AggregateFunction::Min | AggregateFunction::Max,
                Type::Bool
                | Type::Bytea
                | Type::Uuid
                | Type::Json
                | Type::Jsonb
                | Type::Record(_)
                | Type::Hstore
                | Type::Range(_)
                | Type::Bit(_)
                | Type::Varbit(_),
            ) => {
                return Err(Miss::None.of_function(name, &types));
            }
            (AggregateFunction::Min | AggregateFunction::Max, Type::Cidr) => Type::Inet,
            (_, ty) => ty,
        };
        let mut aggregate = Aggregate::new(function.clone(), args);
        if types.first().is_some_and(|ty| ty.element().is_some() || ty.has_record()) {
            aggregate.break_lines();
        }
        Ok((aggregate, ty))
    }
}
