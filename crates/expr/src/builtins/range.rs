//! The functions of ranges, declared once for each range type.

use weir_types::{Bound, Error, Range, Result, SqlState, Type, Value};

use super::{Args, ok};
use crate::function::{Builtin, lenient, strict};

macro_rules! table {
    ($r:literal, $t:literal, $subtype:expr) => {
        &[
            lenient(concat!($r, "(", $t, ", ", $t, ", text?) -> ", $r), |a| {
                construct(a, &$subtype)
            }),
            strict(
                concat!("lower(", $r, ") -> ", $t),
                |a| ok(range(a, 0).map(|it| it.lower.value)),
            ),
            strict(
                concat!("upper(", $r, ") -> ", $t),
                |a| ok(range(a, 0).map(|it| it.upper.value)),
            ),
            strict(concat!("isempty(", $r, ") -> bool"), |a| ok(range(a, 0).is_none())),
            strict(concat!("lower_inc(", $r, ") -> bool"), |a| {
                ok(range(a, 0).is_some_and(|it| it.lower.is_inclusive))
            }),
            strict(concat!("upper_inc(", $r, ") -> bool"), |a| {
                ok(range(a, 0).is_some_and(|it| it.upper.is_inclusive))
            }),
            strict(concat!("lower_inf(", $r, ") -> bool"), |a| {
                ok(range(a, 0).is_some_and(|it| it.lower.value.is_null()))
            }),
            strict(concat!("upper_inf(", $r, ") -> bool"), |a| {
                ok(range(a, 0).is_some_and(|it| it.upper.value.is_null()))
            }),
            strict(concat!("@>(", $r, ", ", $t, ") -> bool"), |a| {
                contains(range(a, 0), Some(point(a, 1)))
            }),
            strict(concat!("<@(", $t, ", ", $r, ") -> bool"), |a| {
                contains(range(a, 1), Some(point(a, 0)))
            }),
            strict(concat!("@>(", $r, ", ", $r, ") -> bool"), |a| {
                contains(range(a, 0), range(a, 1))
            }),
            strict(concat!("<@(", $r, ", ", $r, ") -> bool"), |a| {
                contains(range(a, 1), range(a, 0))
            }),
            strict(concat!("&&(", $r, ", ", $r, ") -> bool"), |a| test(a, overlap)),
            strict(concat!("<<(", $r, ", ", $r, ") -> bool"), |a| test(a, precedes)),
            strict(concat!(">>(", $r, ", ", $r, ") -> bool"), |a| test(a, |a, b| precedes(b, a))),
            strict(concat!("&<(", $r, ", ", $r, ") -> bool"), |a| {
                test(a, |a, b| a.upper.compare(&b.upper).is_le())
            }),
            strict(concat!("&>(", $r, ", ", $r, ") -> bool"), |a| {
                test(a, |a, b| a.lower.compare(&b.lower).is_ge())
            }),
            strict(concat!("-|-(", $r, ", ", $r, ") -> bool"), |a| test(a, are_adjacent)),
            strict(concat!("+(", $r, ", ", $r, ") -> ", $r), union),
            strict(concat!("*(", $r, ", ", $r, ") -> ", $r), intersection),
            strict(concat!("-(", $r, ", ", $r, ") -> ", $r), difference),
            strict(concat!("range_merge(", $r, ", ", $r, ") -> ", $r), merge),
        ]
    };
}

pub(super) static TABLES: [&[Builtin]; 6] = [
    table!("int4range", "int4", Type::Int4),
    table!("int8range", "int8", Type::Int8),
    table!("numrange", "numeric", Type::Numeric(None)),
    table!("tsrange", "timestamp", Type::Timestamp),
    table!("tstzrange", "timestamptz", Type::TimestampTz),
    table!("daterange", "date", Type::Date),
];

/// An argument, unless it is empty.
fn range(a: Args, index: usize) -> Option<Range> {
    Range::of(a.array(index))
}

fn both(a: Args) -> Option<(Range, Range)> {
    range(a, 0).zip(range(a, 1))
}

/// The range that has only this argument.
fn point(a: Args, index: usize) -> Range {
    let value = &a.values[index];
    Range { lower: Bound::lower(value.clone(), true), upper: Bound::upper(value.clone(), true) }
}

fn construct(a: Args, subtype: &Type) -> Result<Value> {
    let Some(brackets) = a.values.get(2).map_or(Some("[)"), Value::as_str) else {
        return Err(Error::new(
            SqlState::DATA_EXCEPTION,
            "range constructor flags argument must not be null",
        ));
    };
    let &[opening @ (b'[' | b'('), closing @ (b']' | b')')] = brackets.as_bytes() else {
        return Err(Error::new(SqlState::SYNTAX_ERROR, "invalid range bound flags")
            .with_hint("Valid values are \"[]\", \"[)\", \"(]\", and \"()\"."));
    };
    let upper = Bound::upper(a.values[1].clone(), closing == b']');
    Range { lower: Bound::lower(a.first(), opening == b'['), upper }.checked(subtype)
}

fn contains(outer: Option<Range>, inner: Option<Range>) -> Result<Value> {
    ok(inner.is_none_or(|inner| {
        outer.is_some_and(|it| {
            it.lower.compare(&inner.lower).is_le() && it.upper.compare(&inner.upper).is_ge()
        })
    }))
}

/// A relation that no empty range is in.
fn test(a: Args, holds: fn(&Range, &Range) -> bool) -> Result<Value> {
    ok(both(a).is_some_and(|(a, b)| holds(&a, &b)))
}

fn precedes(a: &Range, b: &Range) -> bool {
    a.upper.compare(&b.lower).is_lt()
}

fn overlap(a: &Range, b: &Range) -> bool {
    !precedes(a, b) && !precedes(b, a)
}

fn are_adjacent(a: &Range, b: &Range) -> bool {
    let meet = |end: &Bound, start: &Bound| {
        !end.value.is_null() && end.complement().compare(start).is_eq()
    };
    meet(&a.upper, &b.lower) || meet(&b.upper, &a.lower)
}

fn not_contiguous(operation: &str) -> Error {
    Error::new(
        SqlState::DATA_EXCEPTION,
        format!("result of range {operation} would not be contiguous"),
    )
}

fn merge(args: Args) -> Result<Value> {
    let Some((a, b)) = both(args) else {
        return Ok(args.values[usize::from(args.array(0).is_empty())].clone());
    };
    ok(Range {
        lower: if a.lower.compare(&b.lower).is_lt() { a.lower } else { b.lower },
        upper: if a.upper.compare(&b.upper).is_gt() { a.upper } else { b.upper },
    })
}

fn union(args: Args) -> Result<Value> {
    match both(args) {
        Some((a, b)) if !overlap(&a, &b) && !are_adjacent(&a, &b) => Err(not_contiguous("union")),
        _ => merge(args),
    }
}

fn intersection(args: Args) -> Result<Value> {
    let Some((a, b)) = both(args) else { return Ok(Range::empty()) };
    ok(Range {
        lower: if a.lower.compare(&b.lower).is_ge() { a.lower } else { b.lower },
        upper: if a.upper.compare(&b.upper).is_le() { a.upper } else { b.upper },
    })
}

fn difference(args: Args) -> Result<Value> {
    let Some((a, b)) = both(args).filter(|(a, b)| overlap(a, b)) else { return Ok(args.first()) };
    match (a.lower.compare(&b.lower).is_lt(), a.upper.compare(&b.upper).is_gt()) {
        (true, true) => Err(not_contiguous("difference")),
        (true, false) => ok(Range { upper: b.lower.complement(), ..a }),
        (false, true) => ok(Range { lower: b.upper.complement(), ..a }),
        (false, false) => Ok(Range::empty()),
    }
}
