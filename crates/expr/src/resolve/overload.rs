//! Choosing among overloads, and finding the common type of several operands.
//!
//! These follow the steps in the "Type Conversion" chapter of PostgreSQL's manual, since a
//! different choice would be a different result type, and drivers depend on those.

use std::sync::LazyLock;

use weir_types::{Error, HashSet, SqlState, Type};

use crate::cast::number_rank;
use crate::function::{Signature, Slot};
use crate::{CastContext, Function};

/// Types of one category may have a common type.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Category {
    Number,
    String,
    Moment,
    Network,
    Bits,
    Range,
    Array,
    Polymorphic,
    /// Types that PostgreSQL has not classified.
    Other,
    /// A type that mixes with no other, by its oid.
    Alone(u32),
}

impl Category {
    pub fn of(ty: &Type) -> Self {
        match ty {
            Type::Oid | Type::RegClass | Type::RegNamespace | Type::RegType => Self::Number,
            Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => Self::Moment,
            Type::Inet | Type::Cidr => Self::Network,
            Type::Array(_) | Type::Int2Vector => Self::Array,
            Type::Bytea | Type::Uuid | Type::Json | Type::Jsonb | Type::Hstore => Self::Other,
            Type::Bit(_) | Type::Varbit(_) => Self::Bits,
            Type::Range(_) => Self::Range,
            _ if ty.is_collatable() && *ty != Type::Char => Self::String,
            _ if number_rank(ty).is_some() => Self::Number,
            _ => Self::Alone(ty.oid()),
        }
    }

    fn of_slot(slot: &Slot) -> Self {
        match slot {
            Slot::Exactly(ty) => Self::of(ty),
            Slot::Foreign => Self::Alone(0),
            _ => Self::Polymorphic,
        }
    }
}

fn is_preferred(ty: &Type) -> bool {
    matches!(
        ty,
        Type::Float8
            | Type::Oid
            | Type::Text
            | Type::TimestampTz
            | Type::Interval
            | Type::Bool
            | Type::Inet
            | Type::Varbit(_)
    )
}

fn takes_preferred(slot: &Slot) -> bool {
    matches!(slot, Slot::Exactly(ty) if is_preferred(ty))
}

fn coerces(from: &Type, to: &Type) -> bool {
    CastContext::required(from, to) == Some(CastContext::Implicit)
}

/// The type that all of these convert to, or two that cannot be matched.
pub(super) fn common_type<'a>(
    types: impl IntoIterator<Item = &'a Type>,
) -> Result<Type, (Type, Type)> {
    let types: Vec<_> = types.into_iter().collect();
    let mut known = types.iter().copied().filter(|ty| **ty != Type::Unknown);
    let Some(mut common) = known.next() else { return Ok(Type::Text) };
    for ty in known.clone() {
        if Category::of(ty) != Category::of(common) {
            return Err((common.clone(), ty.clone()));
        } else if coerces(common, ty) && !coerces(ty, common) {
            common = ty;
        }
    }
    if let Some(misfit) = known.find(|ty| !coerces(ty, common)) {
        return Err((common.clone(), misfit.clone()));
    }
    Ok(if types.iter().all(|ty| *ty == common) { common.clone() } else { common.base() })
}

/// Whether PostgreSQL has a function or operator of this name and we have none, so that a user is
/// told "not supported" rather than sent looking for a typing mistake. The names are those of
/// its `pg_proc` and `pg_operator`, with the extensions that we have.
pub(super) fn is_absent(name: &str) -> bool {
    static ABSENT: LazyLock<HashSet<&str>> =
        LazyLock::new(|| include_str!("absent.txt").split_whitespace().collect());
    ABSENT.contains(name)
}

const WHERE_LISTED: &str = "Weir's docs/functions.md lists its functions and operators.";

/// Why no overload was chosen.
pub(super) enum Miss {
    None,
    Several,
}

impl Miss {
    pub fn of_function(self, name: &str, types: &[Type]) -> Error {
        if is_absent(name) {
            return Error::unsupported(format_args!("the function {name}")).with_hint(WHERE_LISTED);
        }
        let types: Vec<_> = types.iter().map(Type::to_string).collect();
        let call = format!("function {name}({})", types.join(", "));
        self.error(format!("{call} does not exist"), format!("{call} is not unique"))
    }

    pub fn of_operator(self, symbol: &str, types: &[Type]) -> Error {
        if is_absent(symbol) {
            return Error::unsupported(format_args!("the operator {symbol}"))
                .with_hint(WHERE_LISTED);
        }
        let mut words: Vec<_> = types.iter().map(Type::to_string).collect();
        words.insert(words.len().saturating_sub(1), symbol.to_owned());
        let call = words.join(" ");
        self.error(
            format!("operator does not exist: {call}"),
            format!("operator is not unique: {call}"),
        )
    }

    fn error(self, none: String, several: String) -> Error {
        let error = match self {
            Self::None => Error::new(SqlState::UNDEFINED_FUNCTION, none),
            Self::Several => Error::new(SqlState::AMBIGUOUS_FUNCTION, several),
        };
        error.with_hint("You might need to add explicit type casts.")
    }
}

/// Whether its `T[]` is PostgreSQL's `anyarray`, to which no array is converted and which a literal
/// alone cannot be. The others, which add or look for an element, bring their arguments to one type.
pub(super) fn takes_arrays_as_they_are(signature: &Signature) -> bool {
    matches!(
        signature.name,
        "@>" | "<@"
            | "&&"
            | "cardinality"
            | "array_length"
            | "array_upper"
            | "array_lower"
            | "array_ndims"
            | "array_dims"
            | "trim_array"
            | "array_to_string"
            | "rows of generate_subscripts"
    )
}

/// What `T` stands for in a call, or `None` if the arguments do not fit the signature.
pub(super) fn element_type(signature: &Signature, types: &[Type]) -> Option<Type> {
    // In PostgreSQL these take `anyrange` and `anyelement`: a typed range must tell which, and nothing is converted.
    let is_range = |ty: &Type| matches!(ty, Type::Range(_));
    let takes_range = signature.exact_types().any(is_range) && !signature.name.is_empty();
    if takes_range && !types.iter().any(is_range) && types.iter().any(|ty| *ty != Type::Unknown) {
        return None;
    }
    let mut elements = Vec::new();
    for (index, ty) in types.iter().enumerate() {
        match (signature.param(index), ty) {
            (Slot::Exactly(wanted), _) if takes_range && ty != wanted && *ty != Type::Unknown => {
                return None;
            }
            (Slot::Exactly(wanted), _) if !coerces(ty, wanted) => return None,
            (Slot::Element, _) => elements.push(ty),
            (Slot::Array, Type::Array(element))
                if takes_arrays_as_they_are(signature)
                    && elements.iter().any(|other| *other != &**element) =>
            {
                return None;
            }
            (Slot::Array, Type::Array(element)) => elements.push(element),
            (Slot::Array, Type::Int2Vector) => elements.push(&Type::Int2),
            (_, Type::Unknown) | (Slot::PrintedArray, Type::Array(_)) => {}
            (Slot::Array | Slot::PrintedArray | Slot::Foreign, _)
            | (Slot::Stringified, Type::Array(_) | Type::Int2Vector) => return None,
            _ => {}
        }
    }
    common_type(elements).ok()
}

/// An operator first assumes that an open operand has the type of the other.
pub(super) fn choose_operator(symbol: &str, types: &[Type]) -> Result<Function, Miss> {
    let candidates = || Function::named(symbol).map(|function| (function.signature(), function));
    if let [Type::Unknown, known] | [known, Type::Unknown] = types {
        let exact = |slot: &Slot| match slot {
            Slot::Exactly(ty) => ty == known,
            _ => matches!(slot, Slot::Array) && known.element().is_some(),
        };
        if let Some((_, function)) =
            candidates().find(|(s, _)| s.takes(2) && exact(s.param(0)) && exact(s.param(1)))
        {
            return Ok(function);
        }
    }
    Ok(choose(candidates(), types)?.1)
}

/// Whether an overload takes no type of an extension, or else an argument has it. If not, it gives way to any
/// other. So a call means the same whichever extensions there are.
fn is_called_for(signature: &Signature, types: &[Type]) -> bool {
    signature.exact_types().all(|ty| ty.extension().is_none() || types.contains(ty))
}

/// The candidate that suits arguments of these types best.
pub(super) fn choose<'a, T>(
    candidates: impl Iterator<Item = (&'a Signature, T)>,
    types: &[Type],
) -> Result<(&'a Signature, T), Miss> {
    let fits = |signature: &Signature| {
        signature.takes(types.len()) && element_type(signature, types).is_some()
    };
    let mut left: Vec<_> = candidates.filter(|(signature, _)| fits(signature)).collect();
    keep_best(&mut left, |signature| is_called_for(signature, types));
    let count = |signature: &Signature, test: &dyn Fn(&Type, &Type) -> bool| {
        let passes = |&(index, ty): &(usize, &Type)| matches!(signature.param(index), Slot::Exactly(to) if test(ty, to));
        types.iter().enumerate().filter(passes).count()
    };
    keep_best(&mut left, |signature| count(signature, &|ty, to| ty == to));
    keep_best(&mut left, |signature| {
        count(signature, &|ty, to| {
            ty == to || is_preferred(to) && Category::of(ty) == Category::of(to)
        })
    });
    // An open argument is a string if any candidate takes one there, and otherwise of the category
    // that they all take. If one of them is neither, this step decides nothing.
    let expected = |index: usize| {
        let slots = || left.iter().map(|(signature, _)| signature.param(index));
        let first = Category::of_slot(slots().next()?);
        let category = match slots().any(|slot| Category::of_slot(slot) == Category::String) {
            true => Category::String,
            false => {
                Some(first).filter(|_| slots().all(|slot| Category::of_slot(slot) == first))?
            }
        };
        let any_preferred =
            slots().any(|slot| Category::of_slot(slot) == category && takes_preferred(slot));
        Some((index, category, any_preferred))
    };
    let open = (0..types.len()).filter(|&index| types[index] == Type::Unknown);
    if let Some(expected) = open.map(expected).collect::<Option<Vec<_>>>() {
        keep_best(&mut left, |signature| {
            expected.iter().all(|&(index, category, any_preferred)| {
                let slot = signature.param(index);
                Category::of_slot(slot) == category && (!any_preferred || takes_preferred(slot))
            })
        });
    }
    let mut known = types.iter().filter(|ty| **ty != Type::Unknown);
    if let Some(first) = known.next()
        && known.all(|ty| ty == first)
    {
        keep_best(&mut left, |signature| {
            element_type(signature, &vec![first.clone(); types.len()]).is_some()
        });
    }
    match (left.pop(), left.is_empty()) {
        (Some(only), true) => Ok(only),
        (Some(_), false) => Err(Miss::Several),
        (None, _) => Err(Miss::None),
    }
}

fn keep_best<T, S: Ord>(candidates: &mut Vec<(&Signature, T)>, score: impl Fn(&Signature) -> S) {
    let best = candidates.iter().map(|(signature, _)| score(signature)).max();
    candidates.retain(|(signature, _)| Some(score(signature)) == best);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Resolver;

    /// The list is consulted first, so a name left in it would hide a new function.
    #[test]
    fn nothing_that_we_have_is_listed_as_absent() {
        let is_ours = |name: &&str| {
            Function::named(name).next().is_some()
                || Function::named(&format!("rows of {name}")).next().is_some()
                || Resolver::is_aggregate(name)
                || Type::from_name(name).is_some()
        };
        let names = include_str!("absent.txt").split_whitespace();
        assert_eq!(Vec::from_iter(names.filter(is_ours)), [""; 0]);
    }
}
