//! Reading dates, times and timestamps, as PostgreSQL does under `DateStyle = 'ISO, MDY'`.
//!
//! Each token fills some fields, and what a bare number means depends on which are already full.
//! A field that is filled twice is an error. Julian days and labelled fields (`y2020m1d2`) are refused.

use super::token::{
    Fault, Keyword, Token, clock, fraction, is_digit, take_number, take_while, tokens,
};
use super::{Civil, DAY, HOUR, MINUTE, SECOND, Zone, date, timestamp};
use crate::{Result, Type};

/// What PostgreSQL allows for the tokens of a date or a time, and for those of a timestamp.
const SHORT_ROOM: usize = 129;
const LONG_ROOM: usize = 153;

/// What a string has said so far.
#[derive(Default)]
struct Fields {
    /// Whether a time of day is wanted, so that a bare number is never part of a date.
    only_time: bool,
    year: Option<i64>,
    /// Whether the year had at most two digits, and so means one from 1970 to 2069.
    is_short_year: bool,
    month: Option<i64>,
    is_named_month: bool,
    day: Option<i64>,
    /// With it, `month` and `day` are filled too, by the first of January.
    day_of_year: Option<i64>,
    /// Hours, minutes and seconds.
    time: Option<[i64; 3]>,
    micros: i64,
    zone: Option<Zone>,
    meridiem: Option<i64>,
    before_christ: Option<bool>,
    weekday: Option<()>,
    /// Whether a `T` has promised that the next token is a time.
    time_follows: bool,
}

fn fill<T>(field: &mut Option<T>, value: T) -> Result<(), Fault> {
    if field.replace(value).is_some() { Err(Fault::Syntax) } else { Ok(()) }
}

impl Fields {
    fn read(tokens: &[Token], only_time: bool) -> Result<Self, Fault> {
        let mut fields = Self { only_time, ..Self::default() };
        let ends_in_compound = matches!(tokens, [_, .., Token::Compound(_)]);
        for (index, &token) in tokens.iter().enumerate() {
            let next = tokens.get(index + 1);
            let after_t = std::mem::take(&mut fields.time_follows);
            // Before a time of day a date must come first, and have a clock or a zone's name after it.
            let may_be_date = match token {
                Token::Compound(_) if only_time => {
                    index == 0 && (ends_in_compound || matches!(next, Some(Token::Clock(_))))
                }
                _ if only_time => index == 0 && ends_in_compound,
                Token::Compound(_) => fields.month.is_none() || fields.day.is_none(),
                _ => fields.year.or(fields.month).or(fields.day).is_none(),
            };
            match token {
                Token::Compound(text) if may_be_date && !after_t => fields.read_date(text)?,
                Token::Compound(text) if after_t && !text.starts_with(is_digit) => {
                    return Err(Fault::Unsupported);
                }
                Token::Compound(text) if text.starts_with(is_digit) => {
                    // A time without colons, and a negative offset: `040506-08`.
                    let (time, offset) = text
                        .split_once('-')
                        .filter(|_| fields.time.is_none())
                        .ok_or(Fault::Syntax)?;
                    let zone = Zone::fixed(-offset_of(offset)?);
                    fields.read_run(time, only_time)?;
                    fill(&mut fields.zone, zone)?;
                }
                Token::Compound(name) => fill(&mut fields.zone, Zone::of_place(name)?)?,
                Token::Clock(text) => {
                    let [hours, minutes, seconds, micros] = clock(text)?;
                    if hours > i32::MAX.into()
                        || !only_time && micros_of([hours, minutes, seconds]) + micros > DAY
                    {
                        return Err(Fault::Range);
                    }
                    fields.micros = micros;
                    fill(&mut fields.time, [hours, minutes, seconds])?;
                }
                Token::Signed(sign, text) => {
                    fill(&mut fields.zone, Zone::fixed(sign * offset_of(text)?))?
                }
                Token::Number(text) if after_t => {
                    take_number(&mut { text })
                        .filter(|&n| n <= i32::MAX.into())
                        .ok_or(Fault::Range)?;
                    fields.read_run(text, true)?;
                }
                Token::Number(text) => match text.find('.') {
                    Some(_) if may_be_date => fields.read_date(text)?,
                    Some(3..) => fields.read_run(text, only_time)?,
                    Some(_) if only_time => return Err(Fault::Syntax),
                    None if only_time && text.len() > 4 => fields.read_run(text, true)?,
                    _ if text.len() >= 6 && (fields.time.is_none() || may_be_date) => {
                        fields.read_run(text, false)?
                    }
                    _ => fields.read_number(text, only_time, fields.is_named_month)?,
                },
                Token::Word(word) => fields.read_word(word, next)?,
                Token::SignedWord(-1, "infinity") => return Err(Fault::Unsupported),
                Token::SignedWord(..) => return Err(Fault::Syntax),
            }
        }
        Ok(fields)
    }

    fn is_dated(&self) -> bool {
        self.year.and(self.month).and(self.day).is_some()
    }

    /// Reads a token that must complete the date, and come before all else but a zone.
    fn read_date(&mut self, mut text: &str) -> Result<(), Fault> {
        let mut parts = smallvec::SmallVec::<[&str; 3]>::new();
        while !text.is_empty() {
            text = text.trim_start_matches(|c: char| !c.is_ascii_alphanumeric());
            let is_number = is_digit(text.chars().next().ok_or(Fault::Syntax)?);
            parts.push(take_while(&mut text, |c| {
                c.is_ascii_alphanumeric() && is_digit(c) == is_number
            }));
            // Whatever character ends a part is taken for a separator.
            text = text.get(1..).unwrap_or("");
        }
        // A month's name decides what the numbers mean, so it is read first.
        let mut names_month = false;
        for word in parts.iter().filter(|part| !part.starts_with(is_digit)) {
            match Keyword::of(word) {
                Some(Keyword::Month(month)) => fill(&mut self.month, month)?,
                Some(Keyword::Noise) => return Err(Fault::Unsupported),
                _ => return Err(Fault::Syntax),
            }
            names_month = true;
        }
        for number in parts.iter().filter(|part| part.starts_with(is_digit)) {
            self.read_number(number, false, names_month)?;
        }
        let has_more = self.time.is_some()
            || self.meridiem.is_some()
            || self.before_christ.is_some()
            || self.weekday.is_some();
        if self.is_dated() && !has_more { Ok(()) } else { Err(Fault::Syntax) }
    }

    /// Reads one number, into the first field of the date that it can be.
    fn read_number(&mut self, text: &str, is_time: bool, names_month: bool) -> Result<(), Fault> {
        let mut rest = text;
        let number =
            take_number(&mut rest).filter(|&n| n <= i32::MAX.into()).ok_or(Fault::Range)?;
        if rest.len() == text.len() {
            return Err(Fault::Syntax);
        } else if is_time || self.is_dated() {
            return self.read_run(text, true);
        } else if !rest.is_empty() {
            return Err(Fault::Unsupported);
        }
        let is_long = text.len() >= 3;
        match (self.year, self.month, self.day) {
            (Some(_), None, None) if text.len() == 3 && (1..=366).contains(&number) => {
                (self.day_of_year, self.month, self.day) = (Some(number), Some(1), Some(1));
            }
            (None, month, day)
                if month.and(day).is_some()
                    || is_long && day.is_none() && (month.is_none() || names_month) =>
            {
                (self.year, self.is_short_year) = (Some(number), !is_long);
            }
            (Some(_), None, Some(_)) => return Err(Fault::Syntax),
            (_, None, _) => self.month = Some(number),
            _ => self.day = Some(number),
        }
        Ok(())
    }

    /// Reads fields that have no separators: `20200131`, `040506.7` or `0405`.
    fn read_run(&mut self, text: &str, is_time: bool) -> Result<(), Fault> {
        let (digits, after) = text.split_at(text.find('.').unwrap_or(text.len()));
        let (true, Ok(fraction)) = (digits.chars().all(is_digit), fraction(after)) else {
            return Err(Fault::Unsupported);
        };
        let pair = |at: usize| take_number(&mut digits.get(at..at + 2).unwrap_or("")).unwrap_or(0);
        if after.is_empty() && !is_time && !self.is_dated() && digits.len() >= 6 {
            let end = digits.len() - 4;
            let year: i32 = digits[..end].parse().map_err(|_| Fault::Unsupported)?;
            self.is_short_year = end == 2;
            fill(&mut self.year, year.into())?;
            fill(&mut self.month, pair(end))?;
            return fill(&mut self.day, pair(end + 2));
        } else if !matches!(digits.len(), 4 | 6) {
            return Err(Fault::Syntax);
        }
        self.micros = (fraction * 1e6).round_ties_even() as i64;
        fill(&mut self.time, [pair(0), pair(2), pair(4)])
    }

    fn read_word(&mut self, word: &str, next: Option<&Token>) -> Result<(), Fault> {
        match Keyword::of(word) {
            None => match Zone::of_abbreviation(word)?.or_else(|| Zone::of_place(word).ok()) {
                Some(zone) => fill(&mut self.zone, zone),
                None => Err(Fault::Syntax),
            },
            Some(Keyword::Noise) => Ok(()),
            Some(Keyword::Moment | Keyword::Label) => Err(Fault::Unsupported),
            Some(Keyword::Meridiem(hours)) => fill(&mut self.meridiem, hours),
            Some(Keyword::Era(is_before)) => fill(&mut self.before_christ, is_before),
            Some(Keyword::TimeFollows) => {
                self.time_follows = (self.only_time || self.is_dated())
                    && matches!(
                        next,
                        Some(Token::Number(_) | Token::Clock(_) | Token::Compound(_))
                    );
                if self.time_follows { Ok(()) } else { Err(Fault::Syntax) }
            }
            Some(_) if self.only_time => Err(Fault::Syntax),
            Some(Keyword::Weekday) => fill(&mut self.weekday, ()),
            Some(Keyword::Month(month)) => {
                // In `2 January` the number was taken for a month, and turns out to be the day.
                if !self.is_named_month && self.day.is_none() {
                    self.day = self.month.take_if(|number| (1..=31).contains(number));
                }
                self.is_named_month = true;
                fill(&mut self.month, month)
            }
        }
    }

    /// Checks the fields that are filled, and gives the date if it is whole.
    fn days(&self) -> Result<Option<i64>, Fault> {
        let year = self.year.map(|year| match year {
            1.. if self.before_christ == Some(true) => Some(1 - year),
            _ if self.before_christ == Some(true) => None,
            ..70 if self.is_short_year => Some(year + 2000),
            _ if self.is_short_year => Some(year + 1900),
            _ => Some(year).filter(|&year| year > 0),
        });
        let is_outside = |field: Option<i64>, last| field.is_some_and(|n| !(1..=last).contains(&n));
        if year == Some(None) || is_outside(self.month, 12) || is_outside(self.day, 31) {
            return Err(Fault::Range);
        }
        let (Some(Some(year)), Some(month), Some(day)) = (year, self.month, self.day) else {
            return Ok(None);
        };
        // PostgreSQL's count of days wraps around here.
        if self.day_of_year.is_some() && year.abs() > 5_000_000 {
            return Err(Fault::Unsupported);
        }
        let days = Civil::new(year, month, day).ok_or(Fault::Range)?.days();
        Ok(Some(days + self.day_of_year.map_or(0, |day| day - 1)))
    }

    /// The hours, minutes and seconds on a clock of 24 hours.
    fn clock(&self) -> Result<[i64; 3], Fault> {
        let [hours, minutes, seconds] = self.time.unwrap_or_default();
        match self.meridiem {
            Some(_) if hours > 12 => Err(Fault::Range),
            Some(added) => Ok([hours % 12 + added, minutes, seconds]),
            None => Ok([hours, minutes, seconds]),
        }
    }
}

fn micros_of([hours, minutes, seconds]: [i64; 3]) -> i64 {
    hours * HOUR + minutes * MINUTE + seconds * SECOND
}

/// The microseconds in an offset after its sign: `h`, `hhmm`, `h:m` or `h:m:s`.
pub(super) fn offset_of(text: &str) -> Result<i64, Fault> {
    let (mut rest, mut parts) = (text, [0; 3]);
    for (index, part) in parts.iter_mut().enumerate() {
        let Some(mut digits) = rest.strip_prefix(if index == 0 { "" } else { ":" }) else { break };
        if digits.starts_with(['-', '+', ' ']) {
            return Err(Fault::Unsupported);
        }
        *part = take_number(&mut digits).ok_or(Fault::Offset)?;
        rest = digits;
    }
    if text.len() > 2 && text.chars().all(is_digit) {
        parts = [parts[0] / 100, parts[0] % 100, 0];
    }
    match parts {
        [..=15, ..=59, ..=59] if rest.is_empty() => Ok(micros_of(parts)),
        [..=15, ..=59, ..=59] => Err(Fault::Syntax),
        _ => Err(Fault::Offset),
    }
}

/// What the text of a date or a timestamp says.
enum Moment {
    /// Whether it is the positive one.
    Infinity(bool),
    Finite {
        days: i64,
        micros: i64,
        zone: Option<Zone>,
    },
}

fn read_moment(ty: &Type, text: &str) -> Result<Moment> {
    let read = |text: &str| {
        let tokens = tokens(text, if *ty == Type::Date { SHORT_ROOM } else { LONG_ROOM })?;
        Ok(match tokens[..] {
            [Token::Word("infinity")] => Moment::Infinity(true),
            [Token::SignedWord(-1, "infinity")] => Moment::Infinity(false),
            [Token::Word("epoch")] => {
                Moment::Finite { days: 0, micros: 0, zone: Some(Zone::default()) }
            }
            _ => {
                let fields = Fields::read(&tokens, false)?;
                let (days, micros) = (fields.days()?, micros_of(fields.clock()?) + fields.micros);
                Moment::Finite { days: days.ok_or(Fault::Syntax)?, micros, zone: fields.zone }
            }
        })
    };
    read(&text.to_ascii_lowercase()).map_err(|fault: Fault| fault.error(ty, text))
}

pub(crate) fn parse_date(text: &str) -> Result<i32> {
    match read_moment(&Type::Date, text)? {
        Moment::Infinity(positive) => Ok(if positive { i32::MAX } else { i32::MIN }),
        Moment::Finite { days, .. } => date(days),
    }
}

pub(crate) fn parse_time(text: &str) -> Result<i64> {
    let read = |text: &str| {
        let fields = Fields::read(&tokens(text, SHORT_ROOM)?, true)?;
        let (days, clock @ [_, minutes, seconds]) = (fields.days()?, fields.clock()?);
        let micros = micros_of(clock) + fields.micros;
        if minutes > 59 || seconds > 60 || micros > DAY {
            return Err(Fault::Range);
        }
        // The zone is ignored, but must have an offset, which for most places takes a date.
        let lacks_date = days.is_none() && fields.zone.is_some_and(|zone| !zone.is_fixed());
        if fields.time.is_none() || lacks_date { Err(Fault::Syntax) } else { Ok(micros) }
    };
    read(&text.to_ascii_lowercase()).map_err(|fault| fault.error(&Type::Time, text))
}

/// A `timestamp` without zone ignores any zone in its text. A `timestamptz` without one is in `local`.
pub(crate) fn parse_timestamp(ty: &Type, text: &str, local: Option<&Zone>) -> Result<i64> {
    match read_moment(ty, text)? {
        Moment::Infinity(positive) => Ok(if positive { i64::MAX } else { i64::MIN }),
        Moment::Finite { days, micros, zone } => match zone.as_ref().or(local) {
            Some(zone) if *ty == Type::TimestampTz => zone.instant(days, micros),
            _ => timestamp(days, micros),
        },
    }
}
