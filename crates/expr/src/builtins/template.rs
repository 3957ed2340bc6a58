//! The templates of `to_char`, `to_timestamp` and `to_date`, such as `YYYY-MM-DD HH24:MI`.

use weir_types::datetime::{
    self, Civil, FIRST_DATE, HOUR, MINUTE, MONTHS, SECOND, WEEKDAYS, is_finite, offset_text, split,
};
use weir_types::{Error, Result, SqlState, check_size};

/// Each comes before any that is a prefix of it.
#[rustfmt::skip]
const FIELDS: [&str; 37] = [
    "HH24", "HH12", "HH", "MI", "SSSSS", "SSSS", "SS", "MS", "US", "AM", "PM", "YYYY", "YYY", "YY", "Y", "IYYY",
    "IW", "ID", "MONTH", "MON", "MM", "DAY", "DY", "DDD", "DD", "D", "WW", "W", "Q", "CC", "J", "BC", "AD",
    "TZH", "TZM", "TZ", "OF",
];

enum Piece<'a> {
    Literal(&'a str),
    Field(Field<'a>),
}

struct Field<'a> {
    name: &'static str,
    /// As the template has it: its case is the case of the output.
    spelling: &'a str,
    /// Whether `FM` came before it.
    unpadded: bool,
    /// The `TH` after it, in either case.
    ordinal: Option<&'a str>,
}

fn pieces(mut rest: &str) -> impl Iterator<Item = Piece<'_>> {
    fn take<'a>(rest: &mut &'a str, word: &str) -> Option<&'a str> {
        let (taken, left) = rest
            .split_at_checked(word.len())
            .filter(|(taken, _)| taken.eq_ignore_ascii_case(word))?;
        *rest = left;
        Some(taken)
    }
    std::iter::from_fn(move || {
        let unpadded = take(&mut rest, "FM").is_some();
        if let Some((name, spelling)) =
            FIELDS.iter().find_map(|&name| Some((name, take(&mut rest, name)?)))
        {
            return Some(Piece::Field(Field {
                name,
                spelling,
                unpadded,
                ordinal: take(&mut rest, "TH"),
            }));
        }
        let literal;
        (literal, rest) = match rest.strip_prefix('"') {
            Some(quoted) => quoted.split_once('"').unwrap_or((quoted, "")),
            None => rest.split_at(rest.chars().next()?.len_utf8()),
        };
        Some(Piece::Literal(literal))
    })
}

impl Field<'_> {
    fn number(&self, number: i64, width: usize) -> String {
        let suffix = match (number / 10 % 10, number % 10) {
            _ if self.ordinal.is_none() => "",
            (1, _) | (_, 0 | 4..) => "th",
            (_, 1) => "st",
            (_, 2) => "nd",
            _ => "rd",
        };
        let text =
            format!("{number:0width$}{suffix}", width = if self.unpadded { 0 } else { width });
        if self.ordinal == Some("TH") { text.to_uppercase() } else { text }
    }

    fn word(&self, word: &str, width: usize) -> String {
        let word = format!("{word:width$}", width = if self.unpadded { 0 } else { width });
        match self.spelling {
            upper if upper == self.name => word.to_uppercase(),
            lower if lower.starts_with(char::is_lowercase) => word.to_lowercase(),
            _ => word,
        }
    }

    fn format(&self, civil: Civil, time: i64, zone: &str, offset: i64) -> String {
        let (month, weekday) =
            (MONTHS[civil.month as usize - 1], WEEKDAYS[civil.weekday() as usize % 7]);
        match self.name {
            "HH24" => self.number(time / HOUR, 2),
            "HH12" | "HH" => self.number((time / HOUR + 11) % 12 + 1, 2),
            "MI" => self.number(time % HOUR / MINUTE, 2),
            "SS" => self.number(time % MINUTE / SECOND, 2),
            "SSSS" | "SSSSS" => self.number(time / SECOND, 0),
            "MS" => format!("{:03}", time % SECOND / 1000),
            "US" => format!("{:06}", time % SECOND),
            "AM" | "PM" => self.word(if time < 12 * HOUR { "AM" } else { "PM" }, 0),
            "YYYY" => self.number(civil.year_of_era(), 4),
            "YYY" | "YY" | "Y" => self
                .number(civil.year_of_era() % 10_i64.pow(self.name.len() as u32), self.name.len()),
            "IYYY" => self.number(Civil { year: civil.iso_week().0, ..civil }.year_of_era(), 4),
            "IW" => self.number(civil.iso_week().1, 2),
            "ID" => self.number(civil.weekday(), 0),
            "MONTH" => self.word(month, 9),
            "MON" => self.word(&month[..3], 0),
            "MM" => self.number(civil.month, 2),
            "DAY" => self.word(weekday, 9),
            "DY" => self.word(&weekday[..3], 0),
            "DDD" => self.number(civil.day_of_year(), 3),
            "DD" => self.number(civil.day, 2),
            "D" => self.number(civil.weekday() % 7 + 1, 0),
            "WW" => self.number((civil.day_of_year() + 6) / 7, 2),
            "W" => self.number((civil.day + 6) / 7, 0),
            "Q" => self.number((civil.month + 2) / 3, 0),
            "CC" => self.number((civil.year + 99) / 100, 2),
            "J" => self.number(civil.days() - FIRST_DATE, 0),
            "BC" | "AD" => self.word(if civil.year > 0 { "AD" } else { "BC" }, 0),
            "TZ" => self.word(zone, 0),
            "TZH" => offset_text(offset)[..3].to_owned(),
            "TZM" => format!("{:02}", offset.abs() % HOUR / MINUTE),
            _ => offset_text(offset / MINUTE * MINUTE),
        }
    }
}

/// A timestamp as a template lays it out. An infinity or an empty template gives nothing.
pub(super) fn format(
    micros: i64,
    template: &str,
    zone: &str,
    offset: i64,
) -> Result<Option<String>> {
    check_size(8 * template.len())?;
    let (civil, time) = split(micros);
    let text = pieces(template).map(|piece| match piece {
        Piece::Literal(text) => text.to_owned(),
        Piece::Field(field) => field.format(civil, time, zone, offset),
    });
    Ok((is_finite(micros) && !template.is_empty()).then(|| text.collect()))
}

/// Text that is being read by a template.
struct Input<'a>(&'a str);

impl Input<'_> {
    fn invalid(&self, field: &Field) -> Error {
        Error::new(
            SqlState::INVALID_DATETIME_FORMAT,
            format!("invalid value \"{:.9}\" for \"{}\"", self.0, field.spelling),
        )
    }

    /// A number of at most `width` digits, and how many it had.
    fn number(&mut self, field: &Field, width: usize) -> Result<(i64, u32)> {
        let digits = self.0.bytes().take(width).take_while(u8::is_ascii_digit).count();
        let number = self.0[..digits].parse().map_err(|_| self.invalid(field))?;
        self.0 = &self.0[digits..];
        Ok((number, digits as u32))
    }

    /// Which of these words comes next, comparing only their first `length` letters.
    fn word(&mut self, field: &Field, words: &[&str], length: usize) -> Result<i64> {
        let words = words.iter().map(|word| &word[..length.min(word.len())]);
        let found = words.zip(0..).find(|(word, _)| {
            self.0.get(..word.len()).is_some_and(|next| next.eq_ignore_ascii_case(word))
        });
        let (word, index) = found.ok_or_else(|| self.invalid(field))?;
        self.0 = &self.0[word.len()..];
        Ok(index)
    }
}

/// The timestamp in text that a template describes.
pub(super) fn parse(text: &str, template: &str) -> Result<i64> {
    let (mut year, mut month, mut day, mut hour, mut minute, mut second, mut micros) =
        (0, 1, 1, 0, 0, 0, 0);
    let mut afternoon = None;
    let mut input = Input(text);
    for piece in pieces(template) {
        let field = match piece {
            Piece::Field(field) => field,
            Piece::Literal(literal) => {
                for expected in literal.chars() {
                    input.0 = input
                        .0
                        .strip_prefix(|c: char| c == expected || !c.is_alphanumeric())
                        .unwrap_or(input.0);
                }
                continue;
            }
        };
        input.0 = input.0.trim_start();
        match field.name {
            _ if input.0.is_empty() => break,
            "YYYY" => year = input.number(&field, 4)?.0,
            "YY" => year = (input.number(&field, 2)?.0 + 30) % 100 + 1970,
            "MM" => month = input.number(&field, 2)?.0,
            "MONTH" => month = input.word(&field, &MONTHS, usize::MAX)? + 1,
            "MON" => month = input.word(&field, &MONTHS, 3)? + 1,
            "DD" => day = input.number(&field, 2)?.0,
            "DAY" | "DY" => drop(input.word(
                &field,
                &WEEKDAYS,
                if field.name == "DY" { 3 } else { usize::MAX },
            )?),
            "HH24" => hour = input.number(&field, 2)?.0,
            "HH12" | "HH" => {
                (hour, afternoon) = (input.number(&field, 2)?.0, afternoon.or(Some(0)))
            }
            "AM" | "PM" => afternoon = Some(input.word(&field, &["AM", "PM"], 2)?),
            "MI" => minute = input.number(&field, 2)?.0,
            "SS" => second = input.number(&field, 2)?.0,
            "MS" | "US" => {
                let (fraction, digits) =
                    input.number(&field, if field.name == "MS" { 3 } else { 6 })?;
                micros = fraction * 10_i64.pow(6 - digits);
            }
            name => {
                return Err(Error::unsupported(format_args!("reading the template field {name}")));
            }
        }
    }
    let valid = hour <= if afternoon.is_some() { 12 } else { 23 } && minute < 60 && second < 60;
    let civil = Civil::new(year, month, day).filter(|_| valid).ok_or_else(|| {
        Error::new(
            SqlState::DATETIME_FIELD_OVERFLOW,
            format!("date/time field value out of range: \"{text}\""),
        )
    })?;
    let hour = afternoon.map_or(hour, |afternoon| hour % 12 + 12 * afternoon);
    datetime::timestamp(civil.days(), hour * HOUR + minute * MINUTE + second * SECOND + micros)
}
