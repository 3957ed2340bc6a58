//! The pictures of `to_char` for numbers, such as `FM9,990.00`.

use weir_types::{Error, Numeric, Result, Rounding, Value};

use super::ok;

const MAX_LENGTH: usize = 1000;

/// A picture made of `FM`, then text, then digits with separators and a point, then text.
struct Picture<'a> {
    /// Whether `FM` drops the padding.
    compact: bool,
    before: &'a str,
    whole: &'a str,
    fraction: Option<&'a str>,
    after: &'a str,
}

impl<'a> Picture<'a> {
    fn parse(text: &'a str) -> Result<Self> {
        let compact = text.strip_prefix("FM").or(text.strip_prefix("fm"));
        let rest = compact.unwrap_or(text);
        let is_place = |c| matches!(c, '9' | '0' | ',' | 'G' | '.' | 'D');
        let (before, rest) = rest.split_at(rest.find(is_place).unwrap_or(rest.len()));
        let (places, after) = rest.split_at(rest.find(|c| !is_place(c)).unwrap_or(rest.len()));
        let (whole, fraction) =
            places.split_once(['.', 'D']).map_or((places, None), |(a, b)| (a, Some(b)));
        let is_plain = |text: &str| {
            !text.contains(|c: char| c.is_alphanumeric() || is_place(c) || matches!(c, '"' | '\\'))
        };
        let only_digits =
            fraction.is_none_or(|fraction| fraction.chars().all(|c| matches!(c, '9' | '0')));
        if text.len() > MAX_LENGTH
            || !whole.starts_with(['9', '0'])
            || !only_digits
            || fraction == Some("") && !after.is_empty()
            || !is_plain(before)
            || !is_plain(after)
        {
            return Err(Error::unsupported(format_args!("the number picture \"{text}\"")));
        }
        Ok(Self { compact: compact.is_some(), before, whole, fraction, after })
    }

    fn scale(&self) -> usize {
        self.fraction.map_or(0, str::len)
    }

    /// Lays out a number that is already at the picture's scale.
    fn fill(&self, number: &Numeric, is_negative: bool) -> Result<Value> {
        if !number.is_finite() {
            return Err(Error::unsupported(format_args!("to_char of {number}")));
        }
        let digits = number.abs().to_string();
        let (whole, fraction) = digits.split_once('.').unwrap_or((&digits, ""));
        let places = self.whole.matches(['9', '0']).count();
        let overflows = whole.len() > places;
        let whole = if whole == "0" && self.scale() > 0 { "" } else { whole };
        let mut digits = if overflows { "#".repeat(places) } else { format!("{whole:>places$}") }
            .into_bytes()
            .into_iter();
        let mut shown = String::new();
        for place in self.whole.chars() {
            let digit =
                if matches!(place, '9' | '0') { digits.next().map(char::from) } else { None };
            match digit {
                Some(' ') | None if shown.is_empty() && place != '0' => {}
                Some(' ') => shown.push('0'),
                _ => shown.push(digit.unwrap_or(',')),
            }
        }
        let sign = if is_negative { "-" } else { "" };
        let width = if self.compact { 0 } else { self.whole.len() + 1 };
        let kept = match self.fraction {
            Some(places) if self.compact => {
                fraction.trim_end_matches('0').len().max(places.trim_end_matches('9').len())
            }
            _ => fraction.len(),
        };
        let fraction =
            if overflows { "#".repeat(self.scale()) } else { fraction[..kept].to_owned() };
        if shown.is_empty() && fraction.is_empty() {
            shown.push('0');
        }
        // A point that has no places after it is dropped.
        let point = if self.scale() > 0 || overflows && self.fraction.is_some() { "." } else { "" };
        ok(format!(
            "{}{:>width$}{point}{fraction}{}",
            self.before,
            format!("{sign}{shown}"),
            self.after
        ))
    }
}

pub(super) fn format(number: &Numeric, picture: &str) -> Result<Value> {
    let picture = Picture::parse(picture)?;
    let number = number.round(picture.scale() as i64, Rounding::Nearest);
    picture.fill(&number, number.signum() < 0)
}

/// A float rounds its halves to even, where a decimal rounds them away from zero, and keeps its
/// sign when it rounds to zero.
pub(super) fn format_float(float: f64, significant: u32, picture: &str) -> Result<Value> {
    let mut picture = Picture::parse(picture)?;
    // Places after the point are dropped where the type has no more digits.
    let room = (significant as usize).saturating_sub(format!("{:.0}", float.abs()).len());
    if room < picture.scale() {
        let keeps_zeros =
            picture.compact && picture.fraction.is_some_and(|places| places.contains('0'));
        if room == 0 || keeps_zeros || !picture.after.is_empty() {
            return Err(Error::unsupported(
                "this picture, with more places than the float has digits,",
            ));
        }
        picture.fraction = picture.fraction.map(|places| &places[..room]);
    }
    picture.fill(&format!("{float:.*}", picture.scale()).parse()?, float.is_sign_negative())
}
