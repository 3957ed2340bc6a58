//! Which of PostgreSQL's settings could give a statement another meaning.
//!
//! A follower whose upstream has a value that Weir lacks refuses the statements that go by that setting. A style too many
//! costs a refusal. One too few is a wrong answer.

use std::ops::{BitOr, BitOrAssign};

use weir_types::{Type, Value};

use crate::{Expr, Function};

/// A set of things that settings decide.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Styles(u16);

impl Styles {
    /// Nothing.
    pub const NONE: Styles = Styles(0);
    const DATE_INPUT: Styles = Styles(1);
    const DATE_OUTPUT: Styles = Styles(1 << 1);
    const INTERVALS: Styles = Styles(1 << 2);
    const FLOAT_OUTPUT: Styles = Styles(1 << 3);
    const BYTEA_OUTPUT: Styles = Styles(1 << 4);
    const ZONE_NAMES: Styles = Styles(1 << 5);
    const MONTH_NAMES: Styles = Styles(1 << 6);
    const NUMBER_SIGNS: Styles = Styles(1 << 7);
    const ARRAY_NULLS: Styles = Styles(1 << 8);
    /// The session's time zone.
    pub const ZONE: Styles = Styles(1 << 9);
    /// What a backslash does in a string.
    pub const BACKSLASHES: Styles = Styles(1 << 10);
    /// What `= NULL` means.
    pub const NULL_EQUALS: Styles = Styles(1 << 11);
    /// The schema of a relation whose name has none.
    pub const SEARCH_PATH: Styles = Styles(1 << 12);
    /// What `current_setting` gives.
    pub const SHOWN: Styles = Styles(1 << 13);

    /// Whether the two have anything in common.
    pub fn meets(self, other: Styles) -> bool {
        self.0 & other.0 != 0
    }

    /// Itself if `is_so`, and otherwise nothing.
    #[must_use]
    pub fn when(self, is_so: bool) -> Styles {
        if is_so { self } else { Styles::NONE }
    }

    /// What the setting with this lower-case `name` decides, if it has this `value` or an unknown one in place of Weir's.
    pub fn of_setting(name: &str, value: Option<&str>) -> Styles {
        let is_iso = || value.is_some_and(|it| it.to_ascii_lowercase().contains("iso"));
        match name {
            "datestyle" => Styles::DATE_INPUT | Styles::DATE_OUTPUT.when(!is_iso()),
            "intervalstyle" => Styles::INTERVALS,
            "extra_float_digits" => Styles::FLOAT_OUTPUT,
            "bytea_output" => Styles::BYTEA_OUTPUT,
            "timezone_abbreviations" => Styles::ZONE_NAMES,
            "lc_time" => Styles::MONTH_NAMES,
            "lc_numeric" => Styles::NUMBER_SIGNS,
            "array_nulls" => Styles::ARRAY_NULLS,
            "timezone" => Styles::ZONE,
            "backslash_quote" | "standard_conforming_strings" => Styles::BACKSLASHES,
            "transform_null_equals" => Styles::NULL_EQUALS,
            "search_path" => Styles::SEARCH_PATH,
            _ if name.contains('.') => Styles::SHOWN,
            _ => Styles(u16::MAX),
        }
    }

    /// What decides the value of `ty` that this `text`, or any, stands for.
    pub fn of_input(ty: &Type, text: Option<&str>) -> Styles {
        let may = |test: fn(&str) -> bool| text.is_none_or(test);
        let has_word =
            |it: &str| it.as_bytes().windows(2).any(|it| it.iter().all(u8::is_ascii_alphabetic));
        let has_null = |it: &str| it.to_ascii_lowercase().contains("null");
        Styles::DATE_INPUT.when(has_date(ty) && may(has_open_order))
            | Styles::ZONE.when(ty.has_zone())
            | Styles::ZONE_NAMES.when(ty.has_zone() && may(has_word))
            | Styles::INTERVALS.when(ty.has_interval() && may(|it| it.contains('-')))
            | Styles::ARRAY_NULLS.when(matches!(ty, Type::Array(_)) && may(has_null))
    }

    /// What decides the text of a value of `ty`.
    pub fn of_output(ty: &Type) -> Styles {
        Styles::DATE_OUTPUT.when(has_date(ty)) | Styles::of_json(ty)
    }

    /// Likewise its JSON, whose dates have one style.
    fn of_json(ty: &Type) -> Styles {
        Styles::ZONE.when(ty.has_zone())
            | Styles::INTERVALS.when(ty.has_interval())
            | Styles::FLOAT_OUTPUT
                .when(ty.any_scalar(&|it| matches!(it, Type::Float4 | Type::Float8)))
            | Styles::BYTEA_OUTPUT.when(ty.any_scalar(&|it| *it == Type::Bytea))
    }

    pub(crate) fn of_conversion(from: &Type, to: &Type) -> Styles {
        match (from, to) {
            (Type::Array(from), Type::Array(to)) => Styles::of_conversion(from, to),
            (_, Type::Json | Type::Jsonb) => Styles::of_json(from),
            _ if to.is_collatable() => Styles::of_output(from),
            _ if from.is_collatable() => Styles::of_input(to, None),
            _ => Styles::NONE,
        }
    }

    pub(crate) fn of_call(function: Function, args: &[Expr]) -> Styles {
        let may_have = |parts: &[&str]| match args.get(1) {
            Some(Expr::Literal(Value::Text(picture))) => {
                let picture = picture.to_ascii_uppercase();
                parts.iter().any(|it| picture.contains(it))
            }
            other => other.is_some(),
        };
        let is_of_date = || matches!(function.signature().param(0), crate::function::Slot::Exactly(ty) if has_date(ty));
        match function.name().trim_start_matches("zoned ") {
            "to_char" if !is_of_date() => {
                Styles::NUMBER_SIGNS.when(may_have(&["G", "D", "S", "L"]))
            }
            "to_char" | "to_date" | "to_timestamp" => Styles::MONTH_NAMES.when(may_have(&["TM"])),
            "timezone" | "make_timestamptz" => Styles::ZONE_NAMES,
            "date_trunc" => Styles::ZONE_NAMES.when(args.len() > 2),
            _ => Styles::NONE,
        }
    }

    /// What decides the value of an expression that has been bound already, but for its constants and its zone.
    pub fn of_expr(expr: &Expr) -> Styles {
        let mut styles = Styles::NONE;
        expr.visit(&mut |part| match part {
            Expr::Cast(cast, _) => styles |= Styles::of_conversion(&cast.from, &cast.to),
            Expr::Call(function, args) => styles |= Styles::of_call(*function, args),
            _ => {}
        });
        styles
    }
}

fn has_date(ty: &Type) -> bool {
    ty.any_scalar(&|it| matches!(it, Type::Date | Type::Timestamp | Type::TimestampTz))
}

/// Whether `text` may have a date, alone or in an array or a range, that does not begin with its whole year.
fn has_open_order(text: &str) -> bool {
    text.split(',').any(|part| {
        let mut numbers = part.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty());
        let is_first =
            part.trim_start_matches(['{', '[', '(', '"', ' ']).starts_with(char::is_numeric);
        numbers.next().is_some_and(|first| first.len() != 4 || !is_first)
    })
}

impl BitOr for Styles {
    type Output = Styles;

    fn bitor(self, other: Styles) -> Styles {
        Styles(self.0 | other.0)
    }
}

impl BitOrAssign for Styles {
    fn bitor_assign(&mut self, other: Styles) {
        self.0 |= other.0;
    }
}
