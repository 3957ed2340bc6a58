//! Sequences, and the arithmetic of their values.

use serde::{Deserialize, Serialize};
use weir_types::{Error, Result, SequenceId, SqlState, TableId, Type};

use crate::Belonging;

/// A source of distinct integers. Its next value is the cluster's state, not the catalog's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequence {
    /// Its identity.
    pub id: SequenceId,
    /// Its name.
    pub name: String,
    /// Its schema and its owner.
    #[serde(default)]
    pub belongs: Belonging,
    /// The integer type that it was declared with.
    pub ty: Type,
    /// Its first value.
    pub start: i64,
    /// The step between values, never zero.
    pub increment: i64,
    /// Its least value.
    pub min: i64,
    /// Its greatest value.
    pub max: i64,
    /// The serial or identity column that it is dropped along with.
    pub owner: Option<(TableId, usize)>,
    /// Its `CACHE`, if it was given one. Above 1, workers keep blocks of its values, which then do not rise with time.
    pub cache: Option<i64>,
    /// What `COMMENT ON` said of it.
    #[serde(default)]
    pub comment: Option<String>,
    /// Whether it starts again from one bound when it has passed the other.
    #[serde(default)]
    pub cycle: bool,
    /// Its latest `RESTART`. That takes effect when it gets into the cluster's catalog, and so can be rolled back.
    #[serde(default)]
    pub restart: Option<Restart>,
}

/// An `ALTER SEQUENCE ... RESTART`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Restart {
    /// Tells it from any other.
    pub id: u32,
    /// The value to be drawn next.
    pub value: i64,
}

/// How far a sequence has come, in PostgreSQL's terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SequenceState {
    /// The value that it gave last, or will give first.
    pub last_value: i64,
    /// Whether it has given that.
    pub is_called: bool,
}

impl Sequence {
    /// What `CREATE SEQUENCE` makes when it is given no option.
    pub fn new(id: SequenceId, name: impl Into<String>) -> Sequence {
        Sequence {
            comment: None,
            id,
            name: name.into(),
            belongs: Belonging::default(),
            ty: Type::Int8,
            start: 1,
            increment: 1,
            min: 1,
            max: i64::MAX,
            owner: None,
            cache: None,
            cycle: false,
            restart: None,
        }
    }

    /// Its state when it has just been made, or restarted.
    pub fn first_state(&self) -> SequenceState {
        SequenceState {
            last_value: self.restart.map_or(self.start, |it| it.value),
            is_called: false,
        }
    }

    /// Whether the two give the same values from any one state.
    pub fn steps_like(&self, other: &Sequence) -> bool {
        let steps = |it: &Sequence| (it.increment, it.min, it.max, it.cycle);
        steps(self) == steps(other)
    }

    /// Whether it goes on from the state of `old`, whose value its own bounds may exclude.
    pub fn narrows(&self, old: &Sequence) -> bool {
        self.restart == old.restart && (self.min > old.min || self.max < old.max)
    }

    /// Fails unless `value` is within its bounds. The error calls it the value of the option `what`.
    pub fn check_within(&self, what: &str, value: i64) -> Result<()> {
        let fault = match value {
            _ if value < self.min => format!("less than MINVALUE ({})", self.min),
            _ if value > self.max => format!("greater than MAXVALUE ({})", self.max),
            _ => return Ok(()),
        };
        let message = format!("{what} value ({value}) cannot be {fault}");
        Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message))
    }

    /// The bounds that it goes from and towards.
    fn ends(&self) -> [i128; 2] {
        if self.increment > 0 { [self.min, self.max] } else { [self.max, self.min] }.map(i128::from)
    }

    /// The value of the `nth` draw after `state`, counted from zero, unless it has run out by then.
    pub fn value(&self, state: SequenceState, nth: u64) -> Option<i64> {
        let ([first, end], step) = (self.ends(), i128::from(self.increment));
        let from = i128::from(state.last_value);
        let steps = i128::from(nth) + i128::from(state.is_called);
        let value = match steps - (end - from) / step {
            ..=0 => from + step * steps,
            beyond if self.cycle => first + step * ((beyond - 1) % ((end - first) / step + 1)),
            _ => return None,
        };
        i64::try_from(value).ok().filter(|value| (self.min..=self.max).contains(value))
    }

    /// What `count` draws make of `state`. Those that fail leave it as it is.
    pub fn advanced(&self, state: SequenceState, count: u64) -> SequenceState {
        let Some(last) = count.checked_sub(1) else { return state };
        let ([_, end], from) = (self.ends(), i128::from(state.last_value));
        let final_value = (end - (end - from) % i128::from(self.increment)) as i64;
        let last_value = self.value(state, last).unwrap_or(final_value.clamp(self.min, self.max));
        SequenceState { last_value, is_called: true }
    }

    /// The state that `setval` asks for.
    pub fn state_at(&self, value: i64, is_called: bool) -> Result<SequenceState> {
        let Sequence { name, min, max, .. } = self;
        if (min..=max).contains(&&value) {
            return Ok(SequenceState { last_value: value, is_called });
        }
        let message = format!(
            "setval: value {value} is out of bounds for sequence \"{name}\" ({min}..{max})"
        );
        Err(Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message))
    }

    /// The error of a draw once it has run out.
    pub fn exhausted(&self) -> Error {
        let (name, [_, limit]) = (&self.name, self.ends());
        let end = if self.increment > 0 { "maximum" } else { "minimum" };
        let message = format!("nextval: reached {end} value of sequence \"{name}\" ({limit})");
        Error::new(SqlState::SEQUENCE_GENERATOR_LIMIT_EXCEEDED, message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_draws_at_once_are_like_one_at_a_time() {
        for (increment, cycle) in
            [1, 3, -2, 20].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let plain = Sequence::new(SequenceId(1), "s");
            let sequence = Sequence { increment, cycle, min: -3, max: 8, ..plain };
            let (first, mut next, mut last) = (sequence.first_state(), Some(1), 1);
            for nth in 0..40 {
                last = next.unwrap_or(last);
                assert_eq!(sequence.value(first, nth), next);
                assert_eq!(sequence.advanced(first, nth + 1).last_value, last);
                let again = cycle.then_some(if increment > 0 { -3 } else { 8 });
                next = Some(last + increment).filter(|it| (-3..=8).contains(it)).or(again);
            }
        }
    }
}
