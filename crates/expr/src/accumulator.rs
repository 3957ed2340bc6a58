//! The state of one aggregate for one group.
//!
//! Its value depends only on the multiset of rows that it holds: not on their order, on which have
//! come and gone, or on how they were divided before a merge. Updates commute, so a retraction may
//! even arrive before its row, as long as none is outstanding when the value is asked for.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::{Deserialize, Serialize};
use weir_types::{
    Error, Json, JsonText, Key, Result, Row, SqlState, Type, Value, check_size, fuel,
};

use crate::aggregate::division;
use crate::builtins::accumulate_arrays;
use crate::cast::{Method, convert};
use crate::sum::Sum;
use crate::{Aggregate, AggregateFunction, Context};

/// The state of one aggregate for one group. Every call must pass the aggregate that made it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accumulator(State);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    Count(i64),
    Sum(Sum),
    Bools {
        trues: i64,
        falses: i64,
    },
    /// The one value that a `min` or `max` needs if nothing is retracted.
    Extreme {
        best: Value,
        greatest: bool,
    },
    /// For `min`, `max`, and distinct sums.
    Values(Bag<Value>),
    /// For distinct counts.
    Keys(Bag<Key>),
    /// For ordered aggregates: the arguments, and then the columns to sort by.
    Rows(Bag<Row>),
}

/// A multiset in order, which knows its size.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Bag<T: Ord> {
    counts: BTreeMap<T, i64>,
    bytes: usize,
}

impl<T: Ord> Bag<T> {
    fn add(&mut self, item: T, diff: i64, heap_size: fn(&T) -> usize) {
        // A B-tree's nodes are about two thirds full.
        let bytes = size_of::<(T, i64)>() * 3 / 2 + heap_size(&item);
        match self.counts.entry(item) {
            Entry::Vacant(entry) => {
                entry.insert(diff);
                self.bytes += bytes;
            }
            Entry::Occupied(entry) if *entry.get() == -diff => {
                entry.remove();
                self.bytes = self.bytes.saturating_sub(bytes);
            }
            Entry::Occupied(mut entry) => *entry.get_mut() += diff,
        }
    }

    fn merge(&mut self, other: Self, heap_size: fn(&T) -> usize) {
        other.counts.into_iter().for_each(|(item, count)| self.add(item, count, heap_size));
    }
}

impl Aggregate {
    /// The state for no rows.
    pub fn accumulator(&self) -> Accumulator {
        use AggregateFunction::{Avg, BoolAnd, BoolOr, Count};
        Accumulator(match self.function {
            Count if self.distinct => State::Keys(Bag::default()),
            Count => State::Count(0),
            AggregateFunction::Sum(_) | Avg(_) if !self.distinct => State::Sum(Sum::default()),
            BoolAnd | BoolOr => State::Bools { trues: 0, falses: 0 },
            _ if self.function.is_ordered() => State::Rows(Bag::default()),
            _ => State::Values(Bag::default()),
        })
    }

    /// The state for no rows, for a caller that will never retract: `min` and `max` keep one value.
    pub fn insert_only_accumulator(&self) -> Accumulator {
        match self.function {
            AggregateFunction::Min => {
                Accumulator(State::Extreme { best: Value::Null, greatest: false })
            }
            AggregateFunction::Max => {
                Accumulator(State::Extreme { best: Value::Null, greatest: true })
            }
            _ => self.accumulator(),
        }
    }
}

/// Fails if an attempt ran out of fuel while it computed `value`. Its row will be added again, so it must not be now.
fn uncut<T>(value: T) -> Result<T> {
    if fuel::is_attempt() { fuel::spend(0).map(|()| value) } else { Ok(value) }
}

impl Accumulator {
    /// Adds `diff` copies of a row. If an argument or the filter fails, nothing changes.
    pub fn update(
        &mut self,
        aggregate: &Aggregate,
        row: &[Value],
        diff: i64,
        context: &Context,
    ) -> Result<()> {
        let passes = |filter: &crate::Expr| filter.holds(row, context).and_then(uncut);
        if diff == 0 || !aggregate.filter.as_ref().map_or(Ok(true), passes)? {
            return Ok(());
        }
        match (&mut self.0, aggregate.args.first()) {
            (State::Rows(rows), _) => {
                let args = aggregate.args.iter().map(|arg| arg.eval(row, context).and_then(uncut));
                let sorted_by = aggregate.order.iter().map(|key| Ok(row[key.column].clone()));
                rows.add(args.chain(sorted_by).collect::<Result<_>>()?, diff, Row::heap_size);
            }
            (_, Some(arg)) => {
                let value = uncut(arg.operand(row, context)?)?;
                // What adding costs depends on the other rows, so it must not make this one fail.
                fuel::exempt(|| self.add(&value, diff));
            }
            (_, None) => self.add(&Value::Bool(true), diff),
        }
        Ok(())
    }

    /// Adds `diff` copies of the argument of an aggregate that is not [ordered](AggregateFunction::is_ordered).
    #[inline]
    pub fn add(&mut self, value: &Value, diff: i64) {
        match &mut self.0 {
            _ if value.is_null() => {}
            State::Count(count) => *count += diff,
            State::Sum(sum) => sum.add(value, diff),
            State::Bools { trues, falses } => {
                *(if value.is_true() { trues } else { falses }) += diff
            }
            State::Extreme { best, greatest } => {
                assert!(diff > 0, "a retraction from an insert-only accumulator");
                if best.is_null() || (*value > *best) == *greatest {
                    *best = value.clone();
                }
            }
            State::Values(values) => values.add(value.clone(), diff, Value::heap_size),
            State::Keys(keys) => keys.add(Key::of([value]), diff, Key::heap_size),
            State::Rows(_) => unreachable!("ordered aggregates take whole rows"),
        }
    }

    /// Adds the rows of another accumulator of the same aggregate.
    pub fn merge(&mut self, other: Self) {
        match (&mut self.0, other.0) {
            (State::Count(count), State::Count(more)) => *count += more,
            (State::Sum(sum), State::Sum(more)) => sum.merge(more),
            (
                State::Bools { trues, falses },
                State::Bools { trues: more_trues, falses: more_falses },
            ) => {
                *trues += more_trues;
                *falses += more_falses;
            }
            (State::Values(values), State::Values(more)) => values.merge(more, Value::heap_size),
            (State::Keys(keys), State::Keys(more)) => keys.merge(more, Key::heap_size),
            (State::Rows(rows), State::Rows(more)) => rows.merge(more, Row::heap_size),
            (State::Extreme { .. }, State::Values(more)) => {
                more.counts.keys().for_each(|value| self.add(value, 1))
            }
            (State::Extreme { .. } | State::Values(_), State::Extreme { best, .. }) => {
                self.add(&best, 1)
            }
            _ => panic!("accumulators of different aggregates"),
        }
    }

    /// The state that undoes this one, which is of a [linear](Aggregate::is_linear) aggregate.
    #[must_use]
    pub fn negated(&self) -> Self {
        Self(match &self.0 {
            State::Count(count) => State::Count(-count),
            State::Sum(sum) => State::Sum(sum.negated()),
            State::Bools { trues, falses } => State::Bools { trues: -trues, falses: -falses },
            _ => panic!("only a linear aggregate can be negated"),
        })
    }

    /// Whether it is the state of a linear aggregate for no rows.
    pub fn is_empty(&self) -> bool {
        match &self.0 {
            State::Sum(sum) => sum.is_nothing(),
            state => matches!(state, State::Count(0) | State::Bools { trues: 0, falses: 0 }),
        }
    }

    /// The aggregate's value.
    pub fn finish(&self, aggregate: &Aggregate) -> Result<Value> {
        Ok(match (&self.0, &aggregate.function) {
            (State::Count(count), _) => (*count).into(),
            (State::Keys(keys), _) => (keys.counts.len() as i64).into(),
            (State::Sum(sum), function) => finish_sum(sum, function)?,
            (State::Bools { trues: 0, falses: 0 }, _) => Value::Null,
            (State::Bools { falses, .. }, AggregateFunction::BoolAnd) => (*falses == 0).into(),
            (State::Bools { trues, .. }, _) => (*trues != 0).into(),
            (State::Extreme { best, .. }, _) => best.clone(),
            (State::Values(values), AggregateFunction::Min) => {
                values.counts.keys().next().cloned().into()
            }
            (State::Values(values), AggregateFunction::Max) => {
                values.counts.keys().next_back().cloned().into()
            }
            (State::Values(values), function) if function.is_bitwise() => {
                finish_bits(values, aggregate)
            }
            (State::Values(values), function) => {
                let mut distinct: Vec<_> = values.counts.keys().collect();
                distinct.dedup_by(|a, b| a.sql_cmp(b).is_eq());
                let mut sum = Sum::default();
                distinct.into_iter().for_each(|value| sum.add(value, 1));
                finish_sum(&sum, function)?
            }
            (State::Rows(rows), function) => finish_ordered(&in_order(rows, aggregate)?, function)?,
        })
    }

    /// The bytes held beyond its own size.
    #[inline]
    pub fn heap_size(&self) -> usize {
        match &self.0 {
            State::Count(_) | State::Bools { .. } => 0,
            State::Sum(sum) => sum.heap_size(),
            State::Extreme { best, .. } => best.heap_size(),
            State::Values(Bag { bytes, .. })
            | State::Keys(Bag { bytes, .. })
            | State::Rows(Bag { bytes, .. }) => *bytes,
        }
    }
}

fn finish_bits(values: &Bag<Value>, aggregate: &Aggregate) -> Value {
    let counted = values.counts.iter().filter_map(|(value, count)| Some((value.as_int()?, count)));
    let all = counted.clone().map(|(bits, _)| bits);
    match aggregate.function {
        AggregateFunction::BitAnd => all.reduce(|a, b| a & b).into(),
        AggregateFunction::BitOr => all.reduce(|a, b| a | b).into(),
        _ if aggregate.distinct => all.reduce(|a, b| a ^ b).into(),
        _ => counted.map(|(bits, count)| bits * (count & 1)).reduce(|a, b| a ^ b).into(),
    }
}

fn finish_sum(sum: &Sum, function: &AggregateFunction) -> Result<Value> {
    match function {
        AggregateFunction::Sum(ty) => sum.total(ty),
        AggregateFunction::Avg(ty) => {
            let (divide, count_type) = division(ty);
            let count = convert(sum.count().into(), &Type::Int8, &count_type, Method::Assign)?;
            // PostgreSQL begins an average at `0`, so one of floats is never `-0`.
            let total = match sum.total(ty)? {
                Value::Float(total) => Value::Float(total + 0.0),
                total => total,
            };
            divide.call(&[total, count], &Context::default())
        }
        _ => unreachable!("{function:?} is not a sum"),
    }
}

/// The arguments of each row that counts, in the aggregate's order.
fn in_order<'a>(rows: &'a Bag<Row>, aggregate: &Aggregate) -> Result<Vec<&'a [Value]>> {
    let arity = aggregate.args.len();
    let mut rows: Vec<_> =
        rows.counts.iter().map(|(row, &count)| (row, count.max(0) as usize)).collect();
    if aggregate.distinct {
        // Texts of `json` do not compare as the values that they were made of, which it sorts by.
        let by_order =
            aggregate.function == AggregateFunction::JsonAgg && !aggregate.order.is_empty();
        let key = |row: &Row| Key::of(if by_order { &row[arity..] } else { &row[..arity] });
        rows.sort_by_cached_key(|(row, _)| key(row));
        rows.dedup_by_key(|(row, _)| key(row));
        rows.iter_mut().for_each(|(_, count)| *count = 1);
    }
    rows.sort_by(|(a, _), (b, _)| {
        let mut orders =
            aggregate.order.iter().zip(arity..).map(|(key, at)| key.compare(&a[at], &b[at]));
        orders.find(|order| order.is_ne()).unwrap_or(std::cmp::Ordering::Equal)
    });
    let size = |row: &Row| {
        row[..arity].iter().map(|value| size_of_val(value) + value.heap_size()).sum::<usize>()
    };
    check_size(
        rows.iter().fold(0, |sum: usize, (row, count)| {
            sum.saturating_add(size(row).saturating_mul(*count))
        }),
    )?;
    Ok(rows
        .into_iter()
        .flat_map(|(row, count)| std::iter::repeat_n(&row[..arity], count))
        .collect())
}

fn finish_ordered(rows: &[&[Value]], function: &AggregateFunction) -> Result<Value> {
    let document = |value: &Value| value.as_json().cloned().unwrap_or(Json::Null);
    let documents = || Json::Array(rows.iter().map(|row| document(&row[0])).collect());
    let unnamed = || Error::new(SqlState::INVALID_PARAMETER_VALUE, "field name must not be null");
    match function {
        _ if rows.is_empty() => Ok(Value::Null),
        AggregateFunction::StringAgg => {
            let parts = rows
                .iter()
                .filter_map(|row| Some([row[1].as_str().unwrap_or(""), row[0].as_str()?]));
            let parts: Vec<_> = parts.flatten().skip(1).collect();
            Ok((!parts.is_empty()).then(|| parts.concat()).into())
        }
        AggregateFunction::JsonAgg => {
            let mut text = String::from("[");
            for (index, row) in rows.iter().enumerate() {
                if index > 0 {
                    text.push_str(", ");
                    text.extend(row[0].as_str().and(row.get(1)).and_then(Value::as_str));
                }
                text.push_str(row[0].as_str().unwrap_or("null"));
            }
            JsonText::into_value(text + "]")
        }
        AggregateFunction::JsonObjectAgg => {
            let member = |row: &&[Value]| {
                let name = Json::String(row[0].as_str()?.into());
                Some(format!("{name} : {}", row[1].as_str().unwrap_or("null")))
            };
            let members: Option<Vec<_>> = rows.iter().map(member).collect();
            JsonText::into_value(format!("{{ {} }}", members.ok_or_else(unnamed)?.join(", ")))
        }
        AggregateFunction::ArrayOfArrays => {
            accumulate_arrays(&Vec::from_iter(rows.iter().map(|row| row[0].clone())))
        }
        AggregateFunction::JsonbAgg => documents().into_value(),
        AggregateFunction::JsonbObjectAgg => {
            let members: Option<Vec<_>> =
                rows.iter().map(|row| Some((row[0].as_str()?.into(), document(&row[1])))).collect();
            Json::object(members.ok_or_else(unnamed)?).into_value()
        }
        _ => Ok(Value::Array(rows.iter().map(|row| row[0].clone()).collect())),
    }
}
