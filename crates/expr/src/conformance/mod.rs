//! Puts every function, operator, cast and aggregate to a real PostgreSQL, on generated arguments
//! and in several time zones. We must give the same type and text or the same SQLSTATE, or refuse.
//!
//! The cases come from the tables of functions and types, so a new one is tested once it is declared.
//! `WEIR_SEEDS` and `WEIR_FIRST_SEED` choose a longer run, as `make conformance` does.

mod aggregates;
mod allowed;
mod calls;
mod cases;
mod conversions;
mod functions;
mod spellings;
mod unicode;
mod values;

use weir_types::datetime::IntervalModifier;
use weir_types::{Precision, Type};

/// The types whose values need no catalog.
fn types() -> Vec<Type> {
    let scalars = Type::scalars().filter(|ty| *ty != Type::Unknown && !ty.names_object());
    let elements = [Type::Int4, Type::Int8, Type::Text, Type::Numeric(None), Type::TimestampTz];
    scalars.chain(elements.map(Type::array)).collect()
}

/// Those of them that tables have columns of, as against the system catalogs.
fn column_types() -> Vec<Type> {
    let is_of_catalogs = |ty: &Type| {
        matches!(ty, Type::Oid | Type::Char | Type::RegType | Type::Int2Vector | Type::Void)
    };
    types().into_iter().filter(|ty| !is_of_catalogs(ty)).chain(modified_types()).collect()
}

fn modified_types() -> [Type; 9] {
    let interval =
        |fields, digits| Type::IntervalOf(IntervalModifier::new(fields, digits).unwrap());
    let numeric = |precision, scale| Type::Numeric(Some(Precision { precision, scale }));
    [
        numeric(5, 2),
        numeric(2, -1),
        numeric(2, 4),
        Type::Varchar(Some(3)),
        Type::Bpchar(Some(3)),
        Type::Bit(Some(3)),
        Type::Varbit(Some(3)),
        interval(0x408, None),
        interval(0x7fff, Some(2)),
    ]
}
