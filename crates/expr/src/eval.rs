//! Evaluating an expression over a row. Bad data gives an error, never a panic.
//!
//! Every step spends [fuel](weir_types::fuel), and one row has only so much.

use std::borrow::Cow;
use std::cmp::Ordering;

use smallvec::SmallVec;
use weir_types::{Error, Result, Row, SequenceId, SqlState, Value, check_size, fuel, panics};

use crate::{Comparison, Expr};

/// What a row may take, together with the operands that are held while it is computed.
const MAX_HELD_BYTES: usize = 128 << 20;
/// The fuel for one node of an expression, apart from the size of its operands.
pub(crate) const NODE_FUEL: u64 = 8;
/// The fuel for an error that evaluation goes on from.
const ERROR_FUEL: u64 = 256;

/// Where volatile expressions get what a row cannot give them.
pub trait Effects: Send + Sync {
    /// Sixty-four random bits.
    fn random(&self) -> u64;
    /// The time at this moment, in microseconds since 1970.
    fn clock(&self) -> i64;
    /// The next value of a sequence.
    fn next_value(&self, sequence: SequenceId) -> Result<i64>;
    /// What the session last drew from a sequence, or from any.
    fn last_value(&self, sequence: Option<SequenceId>) -> Result<i64>;
    /// The result of a function that goes to the lock table.
    fn call(&self, function: crate::LockFunction, arguments: Vec<i64>) -> Result<Value>;
    /// The value of one of the statement's [subplans](Expr::subplan).
    fn subplan(&self, number: usize, arguments: &[Value]) -> Result<Value>;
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

/// The row that `exprs` compute from `input`.
pub fn evaluate(exprs: &[Expr], input: &[Value], context: &Context) -> Result<Row> {
    let (mut room, mut failure) = (Room::FULL, None);
    // Collecting from an iterator of known length allocates once, which `Result<Row>` would not.
    let values = exprs.iter().map(|expr| {
        if failure.is_some() {
            return Value::Null;
        }
        let value = expr.eval_in(input, context, room).and_then(|value| room.hold(value));
        value.unwrap_or_else(|error| {
            failure.get_or_insert(error);
            Value::Null
        })
    });
    let row = fuel::for_row(|| values.collect());
    failure.map_or(Ok(row), Err)
}

/// Like [`evaluate`], but appends the values to `out`. After an error, some of them may be there.
pub fn evaluate_into<'e>(
    exprs: impl IntoIterator<Item = &'e Expr>,
    input: &[Value],
    context: &Context,
    out: &mut Vec<Value>,
) -> Result<()> {
    let mut room = Room::FULL;
    fuel::for_row(|| {
        for expr in exprs {
            let value = match expr {
                Expr::Column(column) => {
                    fuel::count(NODE_FUEL);
                    input[*column].clone()
                }
                _ => expr.eval_in(input, context, room)?,
            };
            out.push(room.hold(value)?);
        }
        Ok(())
    })
}

/// The bytes that may still be held. Each value is limited, but a short query can ask for many at once.
#[derive(Clone, Copy)]
struct Room(usize);

impl Room {
    const FULL: Room = Room(MAX_HELD_BYTES);

    fn hold(&mut self, value: Value) -> Result<Value> {
        let bytes = value.heap_size();
        if bytes > 0 {
            self.0 = self.0.checked_sub(bytes).ok_or_else(too_much)?;
            // To measure an array or a document is to walk it.
            let is_walked = matches!(value, Value::Array(_) | Value::Json(_));
            fuel::spend(if is_walked { bytes as u64 / 8 } else { 0 })?;
            fuel::hold(MAX_HELD_BYTES - self.0)?;
        }
        Ok(value)
    }
}

impl Expr {
    /// The value for this row.
    pub fn eval(&self, row: &[Value], context: &Context) -> Result<Value> {
        fuel::for_row(|| self.eval_in(row, context, Room::FULL))
    }

    fn eval_in(&self, row: &[Value], context: &Context, mut room: Room) -> Result<Value> {
        let eval = move |expr: &Expr| expr.eval_in(row, context, room);
        fuel::count(NODE_FUEL);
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
                let a = a.held(row, context, &mut room)?;
                compare(*comparison, &a, &*b.held(row, context, &mut room)?)?.into()
            }
            Self::NotDistinct(a, b) => {
                let a = a.held(row, context, &mut room)?;
                order(&a, &*b.held(row, context, &mut room)?)?.is_eq().into()
            }
            Self::Any(comparison, value, array) => {
                let value = value.held(row, context, &mut room)?;
                let array = array.held(row, context, &mut room)?;
                let Some(elements) = array.as_array() else { return Ok(Value::Null) };
                let mut verdict = Some(false);
                for element in &*weir_types::array::flattened(elements) {
                    match compare(*comparison, &value, element)? {
                        Some(true) => return Ok(Value::Bool(true)),
                        Some(false) => {}
                        None => verdict = None,
                    }
                }
                verdict.into()
            }
            Self::IsNull(operand) => {
                Value::is_null(&*operand.held(row, context, &mut room)?).into()
            }
            Self::Not(operand) => match eval(operand)? {
                Value::Bool(bool) => Value::Bool(!bool),
                _ => Value::Null,
            },
            Self::And(all) => decide(false, all.iter().map(eval))?,
            Self::Or(all) => decide(true, all.iter().map(eval))?,
            Self::Case { branches, otherwise } => {
                for (when, then) in branches {
                    if eval(when)?.is_true() {
                        return eval(then);
                    }
                }
                eval(otherwise)?
            }
            Self::Coalesce(all) => {
                let mut values = all.iter().map(eval);
                values.find(|value| !matches!(value, Ok(Value::Null))).unwrap_or(Ok(Value::Null))?
            }
            Self::Array(all) => {
                let element =
                    |expr: &Expr| expr.eval_in(row, context, room).and_then(|v| room.hold(v));
                let array = Value::Array(all.iter().map(element).collect::<Result<_>>()?);
                check_size(array.heap_size())?;
                array
            }
            Self::Cast(cast, operand) => {
                let value = eval(operand)?;
                panics::contain(|| cast.apply(value))?
            }
            Self::Call(function, args) => {
                let mut values = SmallVec::<[Value; 3]>::new();
                for arg in args {
                    values.push(arg.held(row, context, &mut room)?.into_owned());
                }
                // A replica or an operator would otherwise meet the same panic after each restart.
                panics::contain(|| function.call(&values, context))?
            }
        })
    }

    /// Whether it is true for this row, as `WHERE` asks. To that a NULL is as good as false, so a conjunct that is
    /// NULL outweighs one that fails.
    pub fn holds(&self, row: &[Value], context: &Context) -> Result<bool> {
        match (self.eval(row, context), self) {
            (Err(error), Self::And(all)) if !self.is_volatile() => fuel::for_row(|| {
                fuel::spend(ERROR_FUEL)?;
                let is_null = |test: &Expr| test.eval(row, context) == Ok(Value::Null);
                if all.iter().any(is_null) { Ok(false) } else { Err(error) }
            }),
            (value, _) => Ok(value?.is_true()),
        }
    }

    /// The value, without a copy if it is already somewhere.
    pub(crate) fn operand<'a>(
        &'a self,
        row: &'a [Value],
        context: &Context,
    ) -> Result<Cow<'a, Value>> {
        fuel::for_row(|| self.held(row, context, &mut { Room::FULL }))
    }

    /// The same, taking `room` for a value that had to be computed.
    fn held<'a>(
        &'a self,
        row: &'a [Value],
        context: &Context,
        room: &mut Room,
    ) -> Result<Cow<'a, Value>> {
        match self {
            Self::Column(column) => Ok(Cow::Borrowed(&row[*column])),
            Self::Literal(value) => Ok(Cow::Borrowed(value)),
            Self::Param(_) => self.eval_in(row, context, *room).map(Cow::Owned),
            _ => {
                self.eval_in(row, context, *room).and_then(|value| room.hold(value)).map(Cow::Owned)
            }
        }
    }
}

fn too_much() -> Error {
    let message = format!("a row may be at most {} MiB", MAX_HELD_BYTES >> 20);
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        .with_detail("That includes the operands that are held while it is computed.")
}

fn compare(comparison: Comparison, a: &Value, b: &Value) -> Result<Option<bool>> {
    let order = order(a, b)?;
    Ok((!a.is_null() && !b.is_null()).then(|| comparison.holds(order)))
}

/// [`Value::sql_cmp`], paid for.
#[inline]
pub(crate) fn order(a: &Value, b: &Value) -> Result<Ordering> {
    let order = a.sql_cmp(b);
    fuel::spend(NODE_FUEL)?;
    Ok(order)
}

/// `OR` if `decisive` is true, and `AND` if it is false.
fn decide(decisive: bool, operands: impl Iterator<Item = Result<Value>>) -> Result<Value> {
    let mut otherwise = Ok(Value::Bool(!decisive));
    for operand in operands {
        match operand {
            Ok(Value::Bool(bool)) if bool == decisive => return operand,
            Ok(Value::Bool(_)) => {}
            // With no fuel left, the operands that follow cannot be trusted to be quick.
            Err(_) if let Err(exhausted) = fuel::spend(ERROR_FUEL) => return Err(exhausted),
            _ if otherwise.is_ok() => otherwise = operand,
            _ => {}
        }
    }
    otherwise
}

fn no_param(index: usize) -> Error {
    Error::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter ${}", index + 1))
}
