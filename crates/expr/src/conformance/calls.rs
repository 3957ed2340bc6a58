//! Makes a case of a call or a cast: its arguments, its SQL, and what the resolver makes of it.

use weir_types::datetime::midnight;
use weir_types::{Type, Value};

use super::cases::{Cases, Operand, spelled};
use super::column_types;
use crate::cast::number_rank;
use crate::function::{Signature, Slot};
use crate::{CastContext, Expr, Typed};

pub(super) fn text(text: String) -> Operand {
    Operand::new(&Type::Text, text.into())
}

pub(super) fn typed(operands: &[Operand]) -> Vec<Typed> {
    operands.iter().map(|operand| operand.typed.clone()).collect()
}

pub(super) fn is_operator(name: &str) -> bool {
    !name.starts_with(char::is_alphabetic)
}

/// How SQL spells a call.
pub(super) fn syntax(name: &str, operands: &[Operand]) -> String {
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
    pub(super) fn call(&mut self, name: &str, operands: &[Operand]) {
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

    pub(super) fn cast(&mut self, subject: &str, operand: Operand, to: &Type) {
        self.add(subject, format!("{}::{}", operand.sql, spelled(to)), |resolver| {
            Ok((resolver.cast(operand.typed, to, CastContext::Explicit)?, to.clone()))
        });
    }

    /// The types of some call that fits a signature.
    pub(super) fn parameter_types(&mut self, signature: &Signature) -> Vec<Type> {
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

    pub(super) fn arguments(&mut self, signature: &Signature) -> Vec<Operand> {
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
