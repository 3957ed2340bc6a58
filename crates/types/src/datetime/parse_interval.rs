//! Reading intervals: `1 year 2 mons 04:05:06`, `1-2 3 4:05:06`, `2 days ago` and `P1Y2M3DT4H5M6S`.

use std::str::FromStr;

use super::token::{Fault, Token, clock, fraction, is_digit, take_while, tokens};
use super::{DAY, HOUR, Interval, IntervalModifier, MINUTE, SECOND, Unit};
use crate::{Error, Result, Type};

/// What PostgreSQL allows for the tokens of an interval.
const ROOM: usize = 256;

/// The terms read so far. Years are apart from months, since each must fit by itself.
#[derive(Default)]
struct Sum {
    years: i32,
    months: i32,
    days: i32,
    micros: i64,
    /// Each unit may be given once.
    used: Vec<Unit>,
    modifier: IntervalModifier,
}

fn add_to<T: Copy + Into<i128> + TryFrom<i128>>(field: &mut T, amount: i128) -> Result<(), Fault> {
    T::try_from(amount).map_err(|_| Fault::Range)?;
    *field = T::try_from((*field).into() + amount).map_err(|_| Fault::Range)?;
    Ok(())
}

impl Sum {
    /// Adds a number of a unit. Its fraction is carried down, but from years only as far as months.
    fn add(&mut self, whole: i64, fraction: f64, unit: Unit) -> Result<(), Fault> {
        let times = |size: i64| i128::from(whole) * i128::from(size);
        let (days, micros) = match unit {
            Unit::Micros(size) => {
                (0.0, add_to(&mut self.micros, times(size)).map(|()| fraction * size as f64)?)
            }
            Unit::Days(size) => {
                (add_to(&mut self.days, times(size)).map(|()| fraction * size as f64)?, 0.0)
            }
            Unit::Months(1) => (add_to(&mut self.months, times(1)).map(|()| fraction * 30.0)?, 0.0),
            Unit::Months(size @ 12..) => {
                add_to(&mut self.years, times(size / 12))?;
                let months = fraction * (size / 12) as f64 * 12.0;
                return add_to(&mut self.months, months.round_ties_even() as i128);
            }
            Unit::Months(_) => return Err(Fault::Syntax),
        };
        add_to(&mut self.days, days as i128)?;
        let micros = micros + days.fract() * DAY as f64;
        // Half a microsecond goes toward zero.
        let rounding = if micros.fract().abs() > 0.5 { micros.signum() } else { 0.0 };
        add_to(&mut self.micros, micros as i128 + rounding as i128)
    }

    fn use_up(&mut self, sizes: impl IntoIterator<Item = Unit>) -> Result<(), Fault> {
        for unit in sizes {
            if self.used.contains(&unit) {
                return Err(Fault::Syntax);
            }
            self.used.push(unit);
        }
        Ok(())
    }

    fn add_clock(&mut self, sign: i64, text: &str) -> Result<(), Fault> {
        let mut fields = clock(text)?;
        if self.modifier.starts_at_minutes() && text.matches([':', '.']).count() == 1 {
            fields = clock(&format!("0:{text}"))?;
        }
        let fields = fields.into_iter().zip([HOUR, MINUTE, SECOND, 1]);
        // The sign counts from the start, so that the least interval reads back, as it does not in PostgreSQL.
        let mut micros = 0_i64;
        add_to(
            &mut micros,
            fields.map(|(count, size)| i128::from(sign * count) * i128::from(size)).sum(),
        )?;
        self.use_up([HOUR, MINUTE, SECOND, 1000, 1].map(Unit::Micros))?;
        // PostgreSQL loses the fraction of a day that is written after a clock.
        if self.micros != 0 {
            return Err(Fault::Unsupported);
        }
        self.micros = micros;
        Ok(())
    }

    /// Adds `1`, `1.5` or the years and months of `1-2`, and gives the unit that it was in.
    fn add_number(&mut self, sign: i64, mut text: &str, unit: Option<Unit>) -> Result<Unit, Fault> {
        let digits = take_while(&mut text, is_digit);
        let whole: i128 =
            if digits.is_empty() { 0 } else { digits.parse().map_err(|_| Fault::Range)? };
        let mut whole = i64::try_from(whole * i128::from(sign)).map_err(|_| Fault::Range)?;
        let (fraction, unit) = match text.strip_prefix('-') {
            Some(rest) if !rest.starts_with(is_digit) => return Err(Fault::Unsupported),
            Some(mut rest) => {
                let months = take_while(&mut rest, is_digit)
                    .parse::<i64>()
                    .ok()
                    .filter(|&months| months < 12);
                let months = months.ok_or(Fault::Range)?;
                if !rest.is_empty() {
                    return Err(Fault::Syntax);
                }
                whole = whole
                    .checked_mul(12)
                    .and_then(|all| all.checked_add(sign * months))
                    .ok_or(Fault::Range)?;
                (0.0, Unit::Months(1))
            }
            None => (fraction(text)? * sign as f64, unit.ok_or(Fault::Syntax)?),
        };
        self.add(whole, fraction, unit)?;
        if unit == Unit::Micros(SECOND) && fraction != 0.0 {
            self.use_up([1000, 1].map(Unit::Micros))?;
        }
        self.use_up([unit]).map(|()| unit)
    }

    /// Reads from the end, since a unit follows its number. A last number is in the modifier's
    /// unit, and one before hours or a clock is days.
    fn of_words(text: &str, modifier: IntervalModifier) -> Result<Self, Fault> {
        let mut sum = Self { modifier, ..Self::default() };
        let (mut unit, mut is_ago) = (Some(modifier.unit()), false);
        for token in tokens(text, ROOM)?.into_iter().rev() {
            let (sign, text) = match token {
                Token::Word("ago") => {
                    (is_ago, unit) = (true, None);
                    continue;
                }
                Token::Word(word) => {
                    unit = Unit::named(word);
                    if unit.is_none() && Unit::of_zone(word).is_none() {
                        return Err(Fault::Syntax);
                    }
                    continue;
                }
                Token::SignedWord(..) => return Err(Fault::Syntax),
                Token::Signed(sign, text) => (sign, text),
                Token::Number(text) | Token::Compound(text) | Token::Clock(text) => (1, text),
            };
            let is_signed = matches!(token, Token::Signed(..));
            let read = if text.contains(':') && !matches!(token, Token::Compound(_)) {
                match sum.add_clock(sign, text) {
                    // A signed clock that cannot be read is then tried as a number.
                    Err(fault)
                        if is_signed && (matches!(fault, Fault::Range) || clock(text).is_err()) =>
                    {
                        sum.add_number(sign, text, unit)?
                    }
                    other => other.map(|()| Unit::Micros(HOUR))?,
                }
            } else {
                sum.add_number(sign, text, unit)?
            };
            unit = Some(if read == Unit::Micros(HOUR) { Unit::Days(1) } else { read });
        }
        if sum.used.is_empty() {
            return Err(Fault::Syntax);
        }
        if is_ago {
            let negated = |field: i32| field.checked_neg().ok_or(Fault::Range);
            (sum.years, sum.months, sum.days) =
                (negated(sum.years)?, negated(sum.months)?, negated(sum.days)?);
            sum.micros = sum.micros.checked_neg().ok_or(Fault::Range)?;
        }
        Ok(sum)
    }

    /// Reads what follows the `P` of ISO 8601. Its other form, `P0001-02-03T04:05:06`, is refused.
    fn of_iso(mut rest: &str) -> Result<Self, Fault> {
        let (mut sum, mut in_time) = (Self::default(), false);
        while !rest.is_empty() {
            if let Some(after) = rest.strip_prefix('T') {
                (rest, in_time) = (after, true);
                continue;
            }
            let number = take_while(&mut rest, |c| matches!(c, '0'..='9' | '.' | '-'));
            if number.is_empty() {
                return Err(Fault::Syntax);
            }
            let number: f64 = number.parse().map_err(|_| Fault::Unsupported)?;
            let unit = match (rest.chars().next(), in_time) {
                (Some('Y'), false) => Unit::Months(12),
                (Some('M'), false) => Unit::Months(1),
                (Some('W'), false) => Unit::Days(7),
                (Some('D'), false) => Unit::Days(1),
                (Some('H'), true) => Unit::Micros(HOUR),
                (Some('M'), true) => Unit::Micros(MINUTE),
                (Some('S'), true) => Unit::Micros(SECOND),
                _ => return Err(Fault::Unsupported),
            };
            rest = &rest[1..];
            sum.add(number as i64, number.fract(), unit)?;
        }
        Ok(sum)
    }
}

impl FromStr for Interval {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::parse_as(text, IntervalModifier::default())
    }
}

impl Interval {
    /// Reads the text of an interval whose type has this modifier, which is not yet applied.
    pub(crate) fn parse_as(text: &str, modifier: IntervalModifier) -> Result<Self> {
        let words = Sum::of_words(&text.to_ascii_lowercase(), modifier);
        let sum = match (words, text.strip_prefix('P')) {
            (Err(Fault::Syntax), Some(iso)) if !iso.is_empty() => Sum::of_iso(iso),
            (sum, _) => sum,
        };
        let sum = sum.map_err(|fault| fault.error(&Type::Interval, text))?;
        Self::new(i64::from(sum.years) * 12 + i64::from(sum.months), sum.days.into(), sum.micros)
    }
}
