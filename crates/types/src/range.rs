//! Ranges. Each is held as a record that sorts as PostgreSQL sorts the range, so keys and comparisons need no code of their own.
//!
//! An empty range has no fields. Any other has five: whether it has a lower bound, that bound, whether that is left out,
//! the upper bound, and whether that is included. A bound that is missing is NULL, which sorts last.

use std::cmp::Ordering;

use crate::{Error, Result, SqlState, Type, Value, datetime};

/// One end of a range.
#[derive(Clone, Debug)]
pub struct Bound {
    /// NULL if the range has no end on this side.
    pub value: Value,
    /// Whether the value is in the range.
    pub is_inclusive: bool,
    is_lower: bool,
}

impl Bound {
    /// A lower bound.
    pub fn lower(value: Value, is_inclusive: bool) -> Bound {
        Bound { is_inclusive: is_inclusive && !value.is_null(), value, is_lower: true }
    }

    /// An upper bound.
    pub fn upper(value: Value, is_inclusive: bool) -> Bound {
        Bound { is_lower: false, ..Bound::lower(value, is_inclusive) }
    }

    /// The bound of what lies on its other side.
    #[must_use]
    pub fn complement(&self) -> Bound {
        Bound {
            value: self.value.clone(),
            is_inclusive: !self.is_inclusive,
            is_lower: !self.is_lower,
        }
    }

    /// Orders bounds of either kind by the outermost points that they let in.
    pub fn compare(&self, other: &Bound) -> Ordering {
        let inward = |it: &Bound| if it.is_lower { 1 } else { -1 };
        let infinity = |it: &Bound| -inward(it) * i8::from(it.value.is_null());
        let nudge = |it: &Bound| inward(it) * i8::from(!it.is_inclusive);
        let by_value =
            infinity(self).cmp(&infinity(other)).then_with(|| self.value.sql_cmp(&other.value));
        by_value.then(nudge(self).cmp(&nudge(other)))
    }

    /// Over integers and dates, a lower bound is always inclusive and an upper one never.
    fn canonical(self, subtype: &Type) -> Result<Bound> {
        let value = match self.value {
            _ if self.is_inclusive == self.is_lower => return Ok(self),
            Value::Int(int) => Value::int(int.checked_add(1), subtype)?,
            Value::Date(days) if days != i32::MIN && days != i32::MAX => {
                Value::Date(datetime::date(i64::from(days) + 1)?)
            }
            _ => return Ok(self),
        };
        Ok(Bound { value, is_inclusive: self.is_lower, is_lower: self.is_lower })
    }
}

/// The bounds of a range.
#[derive(Clone, Debug)]
pub struct Range {
    /// Where it begins.
    pub lower: Bound,
    /// Where it ends.
    pub upper: Bound,
}

impl Range {
    /// The empty range.
    pub fn empty() -> Value {
        Value::Record([].into())
    }

    /// The bounds of the range that is held as `fields`, unless it is empty.
    pub fn of(fields: &[Value]) -> Option<Range> {
        let [_, lower, is_left_out, upper, is_included] = fields else { return None };
        Some(Range {
            lower: Bound::lower(lower.clone(), !is_left_out.is_true()),
            upper: Bound::upper(upper.clone(), is_included.is_true()),
        })
    }

    /// The value for bounds that a client gave.
    pub fn checked(self, subtype: &Type) -> Result<Value> {
        let Range { lower, upper } = self;
        if !lower.value.is_null() && lower.value.sql_cmp(&upper.value).is_gt() {
            let message = "range lower bound must be less than or equal to range upper bound";
            return Err(Error::new(SqlState::DATA_EXCEPTION, message));
        } else if lower.compare(&upper).is_gt() {
            return Ok(Range::empty());
        }
        Ok(Range { lower: lower.canonical(subtype)?, upper: upper.canonical(subtype)? }.into())
    }
}

/// The bounds must be canonical, as those of other ranges are. If they cross, the range is empty.
impl From<Range> for Value {
    fn from(Range { lower, upper }: Range) -> Value {
        if lower.compare(&upper).is_gt() {
            return Range::empty();
        }
        let [is_bounded, is_left_out, is_included] =
            [!lower.value.is_null(), !lower.is_inclusive, upper.is_inclusive].map(Value::Bool);
        Value::Record([is_bounded, lower.value, is_left_out, upper.value, is_included].into())
    }
}
