//! The padding of `character`, which comparisons ignore and most else does not.
//!
//! A `character(n)` is held without its padding, so that it can be a key as it is; the type says how
//! much to put back. A `character` of no stated length, such as a choice between two lengths, holds
//! its padding, and is trimmed to be compared. Where one value must be both, as a group's key is,
//! only the first kind will do.

use weir_types::{Error, Result, Type, Value};

use super::{COMPARING, Resolver, Typed};
use crate::cast::Method;
use crate::function::{Signature, Slot};
use crate::{CastContext, Expr};

/// Functions that PostgreSQL has for `character` itself, and which see the padding.
const SEEING: [&str; 9] = ["~~", "!~~", "~~*", "!~~*", "~", "!~", "~*", "!~*", "octet_length"];

pub(super) fn scalar(ty: &Type) -> &Type {
    ty.element().unwrap_or(ty)
}

/// Whether a function sees the padding of a first argument of type `ty`.
pub(super) fn is_seen(signature: &Signature, ty: &Type) -> bool {
    let name = signature
        .name
        .trim_start_matches("ascii ")
        .trim_end_matches(" ANY")
        .trim_end_matches(" ALL");
    matches!(ty, Type::Bpchar(_)) && SEEING.contains(&name)
}

/// Whether the values that a function takes as `element` must be trimmed for it.
pub(super) fn is_ignored(signature: &Signature, element: &Type) -> Result<bool> {
    if *scalar(element) != Type::Bpchar(None) || !COMPARING.contains(&signature.name) {
        return Ok(false);
    }
    if matches!(signature.result, Slot::Element | Slot::Array) {
        Resolver::refuse_unknown_length(element)?;
    }
    Ok(true)
}

/// What `T` stands for in a call, with the length that the arguments agree on, if they do.
pub(super) fn element_type(element: Type, signature: &Signature, args: &[Typed]) -> Type {
    let elements =
        args.iter().enumerate().filter_map(|(at, (expr, ty))| match signature.param(at) {
            Slot::Element => Some((expr, ty)),
            Slot::Array => Some((if *expr == Expr::NULL { expr } else { &Expr::TRUE }, scalar(ty))),
            _ => None,
        });
    with_common_length(element, elements)
}

/// `common`, with a length if it is `character` and all of `values` have the same.
pub(super) fn with_common_length<'a>(
    common: Type,
    values: impl Iterator<Item = (&'a Expr, &'a Type)>,
) -> Type {
    if common != Type::Bpchar(None) {
        return common;
    }
    let mut lengths = values.filter(|(expr, _)| **expr != Expr::NULL).map(|value| match value {
        (_, Type::Bpchar(Some(length))) => Some(*length),
        (Expr::Literal(Value::Text(text)), _) => text.chars().count().try_into().ok(),
        _ => None,
    });
    let first = lengths.next().flatten().filter(|&length| length > 0);
    Type::Bpchar(first.filter(|_| lengths.all(|length| length == first)))
}

impl Resolver {
    /// `value` as `ty`, in the form in which that type's values compare.
    pub fn compared(&mut self, value: Typed, ty: &Type) -> Result<Expr> {
        if let (Type::Date, Type::Timestamp | Type::TimestampTz) = (&value.1, ty) {
            return Ok(self.convert(value, ty.clone(), Method::Compare));
        }
        if !matches!(scalar(ty), Type::Bpchar(_)) {
            return self.cast(value, ty, CastContext::Implicit);
        }
        if matches!(scalar(&value.1), Type::Bpchar(Some(_))) {
            return Ok(value.0);
        }
        let text = if ty.element().is_some() { Type::array(Type::Text) } else { Type::Text };
        let padded = self.cast(value, &ty.base(), CastContext::Implicit)?;
        self.cast((padded, ty.base()), &text, CastContext::Implicit)
    }

    /// Refuses a type whose values would have to be compared without padding, and kept with it.
    pub fn refuse_unknown_length(ty: &Type) -> Result<()> {
        if ty.any_scalar(&|ty| *ty == Type::Bpchar(None)) {
            return Err(Error::unsupported("telling apart character values of no one length")
                .with_hint("Cast them to text, or to one character(n)."));
        }
        Ok(())
    }
}
