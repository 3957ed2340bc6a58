//! Sums that are exact, so that a retraction undoes an addition and order does not matter.
//!
//! Floats are added as the decimals that they exactly are, and rounded once, at the end. What no
//! addition can undo (an infinity, NaN, the greatest scale, the sign of zero) is counted instead.

use serde::{Deserialize, Serialize};
use weir_types::{Interval, Numeric, Result, Type, Value};

use crate::builtins::checked_float;
use crate::cast::{Method, convert};

/// A sum of numbers or of intervals.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sum {
    count: i64,
    /// The integers, or the microseconds of intervals.
    whole: i128,
    /// Absent from a sum of integers, which is the common kind.
    rest: Option<Box<Rest>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Rest {
    finite: Numeric,
    /// In order, how many terms have each mark: an infinity, NaN, or zero at the term's scale.
    /// A float that is `-0` has the mark [`minus_zero`].
    marks: Vec<(Numeric, i64)>,
    months: i128,
    days: i128,
}

/// The mark of `-0`, which no numeric can spell. It is not added to the sum, as the others are.
fn minus_zero() -> Numeric {
    (-1).into()
}

/// Whether a float is `-0`.
pub(crate) fn is_minus_zero(float: f64) -> bool {
    float == 0.0 && float.is_sign_negative()
}

/// The exact sum of so many copies of each of the `terms`, as a `numeric` or an `interval`.
pub(crate) fn exact(terms: &[Value], copies: i64) -> Result<Value> {
    let mut sum = Sum::default();
    terms.iter().for_each(|term| sum.add(term, copies));
    sum.total(&if matches!(terms[0], Value::Interval(_)) {
        Type::Interval
    } else {
        Type::Numeric(None)
    })
}

impl Rest {
    fn mark(&mut self, mark: Numeric, diff: i64) {
        match self.marks.binary_search_by(|(known, _)| known.cmp(&mark)) {
            Ok(index) if self.marks[index].1 == -diff => drop(self.marks.remove(index)),
            Ok(index) => self.marks[index].1 += diff,
            Err(index) => self.marks.insert(index, (mark, diff)),
        }
    }

    fn add(&mut self, term: &Numeric, diff: i64) {
        if term.is_finite() {
            self.finite =
                self.finite.plus(&if diff == 1 { term.clone() } else { term.times(&diff.into()) });
        } else {
            self.mark(term.clone(), diff);
        }
    }
}

impl Sum {
    pub fn add(&mut self, term: &Value, diff: i64) {
        self.count += diff;
        match term {
            Value::Int(int) => self.whole += i128::from(*int) * i128::from(diff),
            Value::Float(float) if is_minus_zero(*float) => self.rest().mark(minus_zero(), diff),
            Value::Float(float) => self.rest().add(&Numeric::from_f64_exact(*float), diff),
            Value::Numeric(number) => {
                self.rest().add(number, diff);
                self.rest().mark(Numeric::new(0, number.scale()), diff);
            }
            Value::Interval(interval) => {
                let [months, days, micros] =
                    interval.fields().map(|field| field * i128::from(diff));
                self.rest().months += months;
                self.rest().days += days;
                self.whole += micros;
            }
            _ => unreachable!("a sum of {term:?}"),
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.whole += other.whole;
        if let Some(other) = other.rest {
            let rest = self.rest();
            rest.add(&other.finite, 1);
            rest.months += other.months;
            rest.days += other.days;
            other.marks.into_iter().for_each(|(mark, count)| rest.mark(mark, count));
        }
    }

    /// The sum that undoes this one.
    pub fn negated(&self) -> Self {
        let rest = self.rest.as_deref().map(|rest| Rest {
            finite: rest.finite.times(&(-1).into()),
            marks: rest.marks.iter().map(|(mark, count)| (mark.clone(), -count)).collect(),
            months: -rest.months,
            days: -rest.days,
        });
        Self { count: -self.count, whole: -self.whole, rest: rest.map(Box::new) }
    }

    /// Whether adding it to another would change nothing.
    pub fn is_nothing(&self) -> bool {
        let is_nothing = |rest: &Rest| {
            rest.finite.signum() == 0 && rest.marks.is_empty() && (rest.months, rest.days) == (0, 0)
        };
        (self.count, self.whole) == (0, 0) && self.rest.as_deref().is_none_or(is_nothing)
    }

    pub fn count(&self) -> i64 {
        self.count
    }

    /// The sum as a value of this type; NULL if there are no terms.
    pub fn total(&self, ty: &Type) -> Result<Value> {
        let whole = Numeric::from_i128(self.whole, 0);
        let is_float = matches!(ty, Type::Float4 | Type::Float8);
        let exact = match &self.rest {
            _ if self.count == 0 => return Ok(Value::Null),
            None => whole,
            Some(rest) if *ty == Type::Interval => {
                return Ok(Interval::new(rest.months, rest.days, self.whole)?.into());
            }
            Some(rest) if rest.marks == [(minus_zero(), self.count)] && is_float => {
                return Ok(Value::Float(-0.0));
            }
            Some(rest) => {
                // Terms that have gone may have left the sum at a greater scale than those that remain.
                let finite = rest.finite.trimmed();
                rest.marks
                    .iter()
                    .filter(|(mark, _)| *mark != minus_zero())
                    .fold(whole.plus(&finite), |sum, (mark, _)| sum.plus(mark))
                    .bounded()?
            }
        };
        match ty {
            Type::Float8 if exact.is_finite() => checked_float(exact.to_f64(), &[], true),
            _ => convert(exact.into(), &Type::Numeric(None), ty, Method::Assign),
        }
    }

    pub fn heap_size(&self) -> usize {
        let size = |rest: &Rest| {
            size_of::<Rest>() + rest.finite.heap_size() + size_of_val(rest.marks.as_slice())
        };
        self.rest.as_deref().map_or(0, size)
    }

    fn rest(&mut self) -> &mut Rest {
        self.rest.get_or_insert_default()
    }
}
