//! Evaluating an expression over a row. Bad data gives an error, never a panic.

use std::borrow::Cow;

use smallvec::SmallVec;
use weir_types::{Error, Result, SequenceId, SqlState, Value};

use crate::{Comparison, Expr};

/// Where volatile expressions get what a row cannot give them.
pub trait Effects: Send + Sync {
    /// Sixty-four random bits.
    fn random(&self) -> u64;
    /// The next value of a sequence.
    fn next_value(&self, sequence: SequenceId) -> Result<i64>;
    /// What the session last drew from a sequence, or from any.
    fn last_value(&self, sequence: Option<SequenceId>) -> Result<i64>;
}

/// All that an expression may depend on besides its row.
#[derive(Clone, Copy, Default)]
pub struct Context<'a> {
    /// The statement's parameters.
    pub params: &'a [Value],
    /// The value of `now()`, in microseconds since 1970.
    pub now: i64,
    /// Absent where an expression must be a function of its row, as in a view.
    pub effects: Option<&'a dyn Effects>,
}

impl<'a> Context<'a> {
    /// A context in which volatile expressions fail.
    pub fn new(params: &'a [Value], now: i64) -> Self {
        Self { params, now, effects: None }
    }

    /// A context with only a time.
    pub fn at(now: i64) -> Self {
        Self::new(&[], now)
    }

    pub(crate) fn effects(&self) -> Result<&'a dyn Effects> {
        self.effects.ok_or_else(|| Error::unsupported("a volatile function in this place"))
    }
}

impl Expr {
    /// The value for this row.
    pub fn eval(&self, row: &[Value], context: &Context) -> Result<Value> {
        Ok(match self {
            Self::Column(column) => row[*column].clone(),
            Self::Literal(value) => value.clone(),
            Self::Param(index) => {
                context.params.get(*index).ok_or_else(|| no_param(*index))?.clone()
            }
            Self::Now => Value::Timestamp(context.now),
            Self::NextValue(sequence) => context.effects()?.next_value(*sequence)?.into(),
            Self::Fail(error) => return Err(error.clone()),
            Self::Compare(comparison, a, b) => {
                compare(*comparison, &*a.operand(row, context)?, &*b.operand(row, context)?).into()
            }
            Self::NotDistinct(a, b) => {
                a.operand(row, context)?.sql_cmp(&*b.operand(row, context)?).is_eq().into()
            }
            Self::Any(comparison, value, array) => {
                let (value, array) = (value.operand(row, context)?, array.operand(row, context)?);
                let Some(elements) = array.as_array() else { return Ok(Value::Null) };
                decide(true, elements.iter().map(|e| Ok(compare(*comparison, &value, e).into())))?
            }
            Self::IsNull(operand) => Value::is_null(&*operand.operand(row, context)?).into(),
            Self::Not(operand) => match operand.eval(row, context)? {
                Value::Bool(bool) => Value::Bool(!bool),
                _ => Value::Null,
            },
            Self::And(all) => decide(false, all.iter().map(|e| e.eval(row, context)))?,
            Self::Or(all) => decide(true, all.iter().map(|e| e.eval(row, context)))?,
            Self::Case { branches, otherwise } => {
                for (when, then) in branches {
                    if when.holds(row, context)? {
                        return then.eval(row, context);
                    }
                }
                otherwise.eval(row, context)?
            }
            Self::Coalesce(all) => {
                let mut values = all.iter().map(|e| e.eval(row, context));
                values.find(|value| !matches!(value, Ok(Value::Null))).unwrap_or(Ok(Value::Null))?
            }
            Self::Array(all) => {
                Value::Array(all.iter().map(|e| e.eval(row, context)).collect::<Result<_>>()?)
            }
            Self::Cast(cast, operand) => cast.apply(operand.eval(row, context)?)?,
            Self::Call(function, args) => {
                let mut values = SmallVec::<[Value; 3]>::new();
                for arg in args {
                    values.push(arg.eval(row, context)?);
                }
                function.call(&values, context)?
            }
        })
    }

    /// Whether it is true for this row, as `WHERE` asks.
    pub fn holds(&self, row: &[Value], context: &Context) -> Result<bool> {
        Ok(self.eval(row, context)?.is_true())
    }

    /// The value, without a copy if it is already somewhere.
    pub(crate) fn operand<'a>(
        &'a self,
        row: &'a [Value],
        context: &Context,
    ) -> Result<Cow<'a, Value>> {
        match self {
            Self::Column(column) => Ok(Cow::Borrowed(&row[*column])),
            Self::Literal(value) => Ok(Cow::Borrowed(value)),
            _ => self.eval(row, context).map(Cow::Owned),
        }
    }
}

fn compare(comparison: Comparison, a: &Value, b: &Value) -> Option<bool> {
    (!a.is_null() && !b.is_null()).then(|| comparison.holds(a.sql_cmp(b)))
}

/// `OR` if `decisive` is true, and `AND` if it is false.
pub(crate) fn decide(
    decisive: bool,
    operands: impl Iterator<Item = Result<Value>>,
) -> Result<Value> {
    let mut otherwise = Ok(Value::Bool(!decisive));
    for operand in operands {
        match operand {
            Ok(Value::Bool(bool)) if bool == decisive => return operand,
            Ok(Value::Bool(_)) => {}
            _ if otherwise.is_ok() => otherwise = operand,
            _ => {}
        }
    }
    otherwise
}

fn no_param(index: usize) -> Error {
    Error::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter ${}", index + 1))
}
