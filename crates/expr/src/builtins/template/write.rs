//! `to_char` of a timestamp.

use weir_types::datetime::{
    Civil, FIRST_DATE, HOUR, MINUTE, MONTHS, SECOND, WEEKDAYS, is_finite, split,
};
use weir_types::{Result, check_size};

use super::{Field, Piece, ROMAN_MONTHS, pieces};

impl Field<'_> {
    fn with_ordinal(&self, digits: String) -> String {
        let suffix = match (self.ordinal, digits.as_bytes()) {
            (None, _) => return digits,
            (_, [.., b'1', _]) => "th",
            (_, [.., b'1']) => "st",
            (_, [.., b'2']) => "nd",
            (_, [.., b'3']) => "rd",
            _ => "th",
        };
        if self.ordinal == Some("TH") { digits + &suffix.to_uppercase() } else { digits + suffix }
    }

    fn number(&self, number: i64, width: usize) -> String {
        let width = if self.unpadded { 0 } else { width + usize::from(number < 0) };
        self.with_ordinal(format!("{number:0width$}"))
    }

    fn word(&self, word: &str, width: usize) -> String {
        let word = format!("{word:width$}", width = if self.unpadded { 0 } else { width });
        match self.spelling {
            upper if upper == self.name => word.to_ascii_uppercase(),
            lower if lower.starts_with(char::is_lowercase) => word.to_ascii_lowercase(),
            _ => word,
        }
    }

    /// The last digits of a year, as many as the pattern has letters. Four letters mean all.
    fn year(&self, year: i64) -> String {
        let (year, width) = (Civil { year, month: 1, day: 1 }.year_of_era(), self.name.len());
        self.number(if width < 4 { year % 10_i64.pow(width as u32) } else { year }, width)
    }

    fn fraction(&self, time: i64, width: usize) -> String {
        self.with_ordinal(format!("{:06}", time % SECOND)[..width].to_owned())
    }

    fn write(&self, civil: Civil, time: i64, zone: &str, offset: i64) -> String {
        let (month, weekday) =
            (MONTHS[civil.month as usize - 1], WEEKDAYS[civil.weekday() as usize % 7]);
        let name_width = if self.translated { 0 } else { 9 };
        let sign = if offset < 0 { '-' } else { '+' };
        let (zone_hours, zone_minutes) = (offset.abs() / HOUR, offset.abs() % HOUR / MINUTE);
        match self.name {
            "HH24" => self.number(time / HOUR, 2),
            "HH12" | "HH" => self.number((time / HOUR + 11) % 12 + 1, 2),
            "MI" => self.number(time % HOUR / MINUTE, 2),
            "SS" => self.number(time % MINUTE / SECOND, 2),
            "SSSS" | "SSSSS" => self.number(time / SECOND, 0),
            "MS" => self.fraction(time, 3),
            "US" => self.fraction(time, 6),
            "FF1" | "FF2" | "FF3" | "FF4" | "FF5" | "FF6" => {
                self.fraction(time, usize::from(self.name.as_bytes()[2] - b'0'))
            }
            "AM" | "PM" => self.word(if time < 12 * HOUR { "AM" } else { "PM" }, 0),
            "A.M." | "P.M." => self.word(if time < 12 * HOUR { "A.M." } else { "P.M." }, 0),
            "BC" | "AD" => self.word(if civil.year > 0 { "AD" } else { "BC" }, 0),
            "B.C." | "A.D." => self.word(if civil.year > 0 { "A.D." } else { "B.C." }, 0),
            "Y,YYY" => self.with_ordinal(format!(
                "{},{:03}",
                civil.year_of_era() / 1000,
                civil.year_of_era() % 1000
            )),
            "YYYY" | "YYY" | "YY" | "Y" => self.year(civil.year),
            "IYYY" | "IYY" | "IY" | "I" => self.year(civil.iso_week().0),
            "IW" => self.number(civil.iso_week().1, 2),
            "ID" => self.number(civil.weekday(), 0),
            "IDDD" => self.number((civil.iso_week().1 - 1) * 7 + civil.weekday(), 3),
            "MONTH" => self.word(month, name_width),
            "MON" => self.word(&month[..3], 0),
            "MM" => self.number(civil.month, 2),
            "RM" => self.word(ROMAN_MONTHS[civil.month as usize - 1], 4),
            "DAY" => self.word(weekday, name_width),
            "DY" => self.word(&weekday[..3], 0),
            "DDD" => self.number(civil.day_of_year(), 3),
            "DD" => self.number(civil.day, 2),
            "D" => self.number(civil.weekday() % 7 + 1, 0),
            "WW" => self.number((civil.day_of_year() + 6) / 7, 2),
            "W" => self.number((civil.day + 6) / 7, 0),
            "Q" => self.number((civil.month + 2) / 3, 0),
            "CC" if civil.year > 0 => self.number((civil.year + 99) / 100, 2),
            "CC" => self.number(civil.year / 100 - 1, 2),
            "J" => self.number(civil.days() - FIRST_DATE, 0),
            "TZ" if self.spelling == "TZ" => zone.to_owned(),
            "TZ" => zone.to_ascii_lowercase(),
            "TZH" => format!("{sign}{zone_hours:02}"),
            "TZM" => format!("{zone_minutes:02}"),
            "OF" => {
                let hours = format!(
                    "{sign}{zone_hours:0width$}",
                    width = if self.unpadded { 0 } else { 2 }
                );
                if offset % HOUR == 0 { hours } else { format!("{hours}:{zone_minutes:02}") }
            }
            "FX" => String::new(),
            other => unreachable!("{other} is not a pattern"),
        }
    }
}

/// A local time as a template lays it out. An infinity or an empty template gives nothing.
pub fn write(micros: i64, template: &str, zone: &str, offset: i64) -> Result<Option<String>> {
    if !is_finite(micros) || template.is_empty() {
        return Ok(None);
    }
    let ((civil, time), mut text) = (split(micros), String::new());
    for piece in pieces(template) {
        match piece {
            Piece::Separator(c) | Piece::Literal(c) => text.push(c),
            Piece::Field(field) => text += &field.write(civil, time, zone, offset),
        }
        check_size(text.len())?;
    }
    Ok(Some(text))
}
