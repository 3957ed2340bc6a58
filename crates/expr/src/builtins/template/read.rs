//! `to_timestamp` and `to_date`. Weeks, centuries and Julian days are refused.
//!
//! Unless the template says `FX`, reading is loose: space around a field is skipped, a separator
//! stands for any one separator or none, and other text stands for any text of its length.

use weir_types::datetime::{self, Civil, HOUR, MINUTE, MONTHS, SECOND, WEEKDAYS, Zone};
use weir_types::{Error, Result, SqlState, is_space};

use super::{Field, Piece, ROMAN_MONTHS, is_separator, pieces};
use crate::builtins::datetime::round_timestamp;

/// What the text has said. As in PostgreSQL, a field that is zero counts as not given.
#[derive(Default)]
struct Fields {
    year: i64,
    before_christ: i64,
    month: i64,
    day: i64,
    day_of_year: i64,
    weekday: i64,
    hour: i64,
    afternoon: i64,
    has_twelve_hours: bool,
    minute: i64,
    second: i64,
    second_of_day: i64,
    millis: i64,
    micros: i64,
    /// The `n` of `FFn`.
    precision: Option<u32>,
    zone_sign: i64,
    zone_hours: i64,
    zone_minutes: i64,
}

fn malformed(message: String) -> Error {
    Error::new(SqlState::INVALID_DATETIME_FORMAT, message)
}

/// Text that is being read for one field of a template.
struct Input<'a> {
    rest: &'a str,
    field: Field<'a>,
    /// Whether digits come next in the template, so that this field must have exactly its width.
    has_fixed_width: bool,
}

impl Input<'_> {
    fn invalid(&self) -> Error {
        malformed(format!("invalid value \"{:.9}\" for \"{}\"", self.rest, self.field.spelling))
    }

    fn set(&self, field: &mut i64, value: i64) -> Result<()> {
        if ![0, value].contains(&std::mem::replace(field, value)) {
            return Err(malformed(format!(
                "conflicting values for \"{}\" field in formatting string",
                self.field.spelling
            )));
        }
        Ok(())
    }

    /// Reads a number into a field, and gives how many characters that took.
    fn number(&mut self, field: &mut i64, width: usize) -> Result<usize> {
        let text = self.rest.trim_start_matches(is_space);
        let sign = usize::from(text.starts_with(['-', '+']));
        let mut length = sign + text[sign..].bytes().take_while(u8::is_ascii_digit).count();
        if self.has_fixed_width {
            length = if length < width { 0 } else { width };
        }
        if length <= sign {
            // PostgreSQL takes space alone for a zero here.
            let is_spaced = text.len() < self.rest.len();
            return Err(if is_spaced {
                Error::unsupported("space in place of a number")
            } else {
                self.invalid()
            });
        }
        let number: i32 = text[..length].parse().map_err(|_| {
            let message =
                format!("value for \"{}\" in source string is out of range", self.field.spelling);
            Error::new(SqlState::DATETIME_FIELD_OVERFLOW, message)
        })?;
        self.set(field, number.into())?;
        let taken = self.rest.len() - text.len() + length;
        let mut after = text[length..].chars();
        if self.field.ordinal.is_some() && !self.field.name.starts_with("TZ") {
            after.nth(1);
        }
        self.rest = after.as_str();
        Ok(taken)
    }

    /// Reads the longest of these words that comes next, and numbers it from `first`.
    fn word(&mut self, field: &mut i64, words: &[&str], first: i64) -> Result<()> {
        let is_next = |word: &str| {
            self.rest.get(..word.len()).is_some_and(|next| next.eq_ignore_ascii_case(word))
        };
        let found = words.iter().zip(first..).filter(|(word, _)| is_next(word));
        let (word, number) =
            found.max_by_key(|(word, _)| word.len()).ok_or_else(|| self.invalid())?;
        self.rest = &self.rest[word.len()..];
        self.set(field, number)
    }

    /// Reads digits that follow a point, into a field that counts in the last of `places` places.
    fn fraction(&mut self, field: &mut i64, width: usize, places: usize) -> Result<()> {
        let digits = self.number(field, width)?;
        *field *= 10_i64.pow(places.saturating_sub(digits) as u32);
        i32::try_from(*field).map(drop).map_err(|_| too_large())
    }
}

/// Where PostgreSQL's arithmetic wraps around.
fn too_large() -> Error {
    Error::unsupported("a number of this size in a date")
}

impl Fields {
    fn read<'a>(mut rest: &'a str, template: &'a str) -> Result<Self> {
        let (mut fields, mut is_exact, mut is_first) = (Self::default(), false, true);
        // How many more characters have been skipped since the last field than the template had.
        let mut skipped = 0_i64;
        let skip_space = |rest: &mut &str| {
            let before = std::mem::replace(rest, rest.trim_start_matches(is_space));
            (before.len() - rest.len()) as i64
        };
        let (text, mut pieces) = (rest, pieces(template).peekable());
        while let Some(piece) = pieces.next().filter(|_| !rest.is_empty()) {
            let skips_space = match piece {
                Piece::Field(field) => field.name != "FX",
                _ => is_first,
            };
            is_first = false;
            if skips_space && !is_exact {
                skipped += skip_space(&mut rest);
            }
            match piece {
                Piece::Separator(_) if !is_exact => match rest.strip_prefix(is_separator) {
                    Some(after) => rest = after,
                    None => skipped -= 1,
                },
                Piece::Literal(_) if !is_exact && skipped > 0 => skipped -= 1,
                Piece::Separator(_) | Piece::Literal(_) => {
                    rest = rest
                        .strip_prefix(|_| true)
                        .ok_or_else(|| Error::unsupported("a date of only space"))?;
                }
                Piece::Field(Field { name: "FX", .. }) => is_exact = true,
                Piece::Field(field) => {
                    let before_digits = pieces.peek().is_some_and(starts_with_digit);
                    let has_fixed_width =
                        before_digits && !field.unpadded && field.ordinal.is_none();
                    let mut input = Input { rest, field, has_fixed_width };
                    // The minus of an offset may have been skipped as a separator.
                    let after_minus = skipped > 0 && text[..text.len() - rest.len()].ends_with('-');
                    fields.read_field(&mut input, after_minus)?;
                    rest = input.rest;
                    if !is_exact {
                        skipped = skip_space(&mut rest);
                    }
                }
            }
        }
        Ok(fields)
    }

    fn read_field(&mut self, input: &mut Input, after_minus: bool) -> Result<()> {
        let name = input.field.name;
        self.has_twelve_hours |= matches!(name, "HH" | "HH12" | "AM" | "PM" | "A.M." | "P.M.");
        let number = match name {
            "AM" | "PM" => return input.word(&mut self.afternoon, &["AM", "PM"], 0),
            "A.M." | "P.M." => return input.word(&mut self.afternoon, &["A.M.", "P.M."], 0),
            "AD" | "BC" => return input.word(&mut self.before_christ, &["AD", "BC"], 0),
            "A.D." | "B.C." => return input.word(&mut self.before_christ, &["A.D.", "B.C."], 0),
            "MONTH" => return input.word(&mut self.month, &MONTHS, 1),
            "MON" => return input.word(&mut self.month, &MONTHS.map(|name| &name[..3]), 1),
            "RM" => return input.word(&mut self.month, &ROMAN_MONTHS, 1),
            "DAY" | "DY" => {
                let names = WEEKDAYS.map(|day| if name == "DY" { &day[..3] } else { day });
                return input.word(&mut self.weekday, &names, 0).map(|()| self.weekday += 1);
            }
            "MS" => return input.fraction(&mut self.millis, 3, 3),
            "US" => return input.fraction(&mut self.micros, 6, 6),
            "FF1" | "FF2" | "FF3" | "FF4" | "FF5" | "FF6" => {
                let digits = name.as_bytes()[2] - b'0';
                self.precision = Some(digits.into());
                return input.fraction(&mut self.micros, digits.into(), 6);
            }
            "YYY" | "YY" | "Y" => {
                // A short year is the one nearest to 2020.
                if input.number(&mut self.year, name.len())? < 4 {
                    self.year += match self.year {
                        ..70 => 2000,
                        70..100 => 1900,
                        100..520 => 2000,
                        520..1000 => 1000,
                        _ => 0,
                    };
                }
                return Ok(());
            }
            "TZH" => {
                let signed = input.rest.strip_prefix(['+', '-', ' ']);
                let is_west =
                    if signed.is_some() { input.rest.starts_with('-') } else { after_minus };
                (self.zone_sign, input.rest) =
                    (if is_west { -1 } else { 1 }, signed.unwrap_or(input.rest));
                return input.number(&mut self.zone_hours, 2).map(drop);
            }
            "TZM" => {
                self.zone_sign |= 1;
                return input.number(&mut self.zone_minutes, 2).map(drop);
            }
            "HH24" | "HH12" | "HH" => return input.number(&mut self.hour, 2).map(drop),
            "YYYY" => &mut self.year,
            "MM" => &mut self.month,
            "DD" => &mut self.day,
            "DDD" => &mut self.day_of_year,
            "D" => &mut self.weekday,
            "MI" => &mut self.minute,
            "SS" => &mut self.second,
            "SSSS" | "SSSSS" => &mut self.second_of_day,
            // A quarter is read and ignored.
            "Q" => &mut 0,
            _ => return Err(Error::unsupported(format_args!("reading the template field {name}"))),
        };
        input.number(number, name.len()).map(drop)
    }

    /// The day, the time of day, and the offset from UTC if one was given.
    fn resolve(&self, text: &str) -> Result<(i64, i64, Option<i64>)> {
        let error = |code, what: &str| Error::new(code, format!("{what} out of range: \"{text}\""));
        let overflow = || error(SqlState::DATETIME_FIELD_OVERFLOW, "date/time field value");
        let or = |given: i64, otherwise: i64| if given == 0 { otherwise } else { given };

        let mut hour = or(self.hour, self.second_of_day / 3600);
        let minute = or(self.minute, self.second_of_day % 3600 / 60);
        let second = or(self.second, self.second_of_day % 60);
        let micros = self.millis * 1000 + self.micros;
        if self.has_twelve_hours {
            if !(1..=12).contains(&hour) {
                return Err(malformed(format!("hour \"{hour}\" is invalid for the 12-hour clock")));
            }
            hour = hour % 12 + 12 * self.afternoon;
        }
        if i32::try_from(micros).is_err() {
            return Err(too_large());
        }

        let year = if self.before_christ == 1 { -self.year } else { self.year };
        let mut civil = Civil {
            year: year + i64::from(year < 0),
            month: or(self.month, 1),
            day: or(self.day, 1),
        };
        if self.day_of_year != 0 && (civil.month <= 1 || civil.day <= 1) {
            if civil.year == 0 && self.before_christ == 0 {
                return Err(malformed(
                    "cannot calculate day of year without year information".into(),
                ));
            } else if self.month != 0 || self.day != 0 {
                return Err(Error::unsupported(
                    "a day of the year together with a month or its day",
                ));
            }
            let day = Civil::of(civil.days() + self.day_of_year - 1);
            civil = Some(day).filter(|day| day.year == civil.year).ok_or_else(overflow)?;
        }
        // Without a year, a day that its month lacks runs over into the next.
        let last_day = if self.year == 0 { 31 } else { civil.month_length() };
        let bounds = [
            (civil.month - 1, 12),
            (civil.day - 1, last_day),
            (hour, 24),
            (minute, 60),
            (second, 60),
            (micros, SECOND),
        ];
        if !bounds.iter().all(|(field, end)| (0..*end).contains(field)) {
            return Err(overflow());
        } else if !(0..16).contains(&self.zone_hours) || !(0..60).contains(&self.zone_minutes) {
            return Err(error(
                SqlState::INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                "time zone displacement",
            ));
        }
        let offset = self.zone_sign * (self.zone_hours * HOUR + self.zone_minutes * MINUTE);
        let time = hour * HOUR + minute * MINUTE + second * SECOND + micros;
        Ok((civil.days(), time, (self.zone_sign != 0).then_some(offset)))
    }
}

fn starts_with_digit(piece: &Piece) -> bool {
    const WORDS: [&str; 17] = [
        "AM", "PM", "A.M.", "P.M.", "AD", "BC", "A.D.", "B.C.", "MONTH", "MON", "RM", "DAY", "DY",
        "FX", "OF", "TZ", "TZH",
    ];
    match piece {
        Piece::Field(field) => !WORDS.contains(&field.name),
        Piece::Separator(c) | Piece::Literal(c) => c.is_ascii_digit(),
    }
}

/// The date in text that a template describes.
pub fn read_date(text: &str, template: &str) -> Result<i32> {
    datetime::date(Fields::read(text, template)?.resolve(text)?.0)
}

/// The instant in such text, which is in `zone` unless it has an offset.
pub fn read_timestamp(text: &str, template: &str, zone: &Zone) -> Result<i64> {
    let fields = Fields::read(text, template)?;
    let instant = match fields.resolve(text)? {
        (days, time, Some(offset)) => datetime::timestamp(days, time - offset)?,
        (days, time, None) => zone.to_utc(datetime::timestamp(days, time)?)?,
    };
    round_timestamp(instant, fields.precision.unwrap_or(6))
}
