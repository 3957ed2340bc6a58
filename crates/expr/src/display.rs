//! Expressions as `EXPLAIN` shows them: close to SQL, with `#n` for column `n`.

use std::fmt::{self, Display, Formatter};

use crate::{Aggregate, Expr, SortKey};

/// `text`, which shows expressions, with each `#n` outside its strings replaced by the name of that column.
pub fn with_names(text: &str, names: &[impl Display]) -> String {
    let mut named = String::new();
    for (nth, stretch) in text.split_inclusive('\'').enumerate() {
        if nth % 2 == 1 {
            named += stretch;
            continue;
        }
        let mut parts = stretch.split('#');
        named.extend(parts.next());
        for part in parts {
            let rest = part.trim_start_matches(|c: char| c.is_ascii_digit());
            let column = part[..part.len() - rest.len()].parse::<usize>().ok();
            named += &match column.and_then(|column| names.get(column)) {
                Some(name) => format!("{name}{rest}"),
                None => format!("#{part}"),
            };
        }
    }
    named
}

fn list(
    f: &mut Formatter,
    open: &str,
    items: &[impl Display],
    between: &str,
    close: &str,
) -> fmt::Result {
    f.write_str(open)?;
    for (index, item) in items.iter().enumerate() {
        write!(f, "{}{item}", if index == 0 { "" } else { between })?;
    }
    f.write_str(close)
}

impl Display for Expr {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self {
            Self::Column(column) => write!(f, "#{column}"),
            Self::Literal(value) => value.fmt(f),
            Self::Param(index) => write!(f, "${}", index + 1),
            Self::Now => f.write_str("now()"),
            Self::NextValue(sequence) => write!(f, "nextval({sequence})"),
            Self::Fail(error) => write!(f, "fail({})", error.code),
            Self::Compare(comparison, a, b) => write!(f, "({a} {} {b})", comparison.symbol()),
            Self::NotDistinct(a, b) => write!(f, "({a} IS NOT DISTINCT FROM {b})"),
            Self::Any(comparison, value, array) => {
                write!(f, "({value} {} ANY ({array}))", comparison.symbol())
            }
            Self::IsNull(operand) => write!(f, "({operand} IS NULL)"),
            Self::Not(operand) => write!(f, "(NOT {operand})"),
            Self::And(all) => list(f, "(", all, " AND ", ")"),
            Self::Or(all) => list(f, "(", all, " OR ", ")"),
            Self::Case { branches, otherwise } => {
                f.write_str("CASE")?;
                branches
                    .iter()
                    .try_for_each(|(when, then)| write!(f, " WHEN {when} THEN {then}"))?;
                write!(f, " ELSE {otherwise} END")
            }
            Self::Coalesce(all) => list(f, "coalesce(", all, ", ", ")"),
            Self::Array(all) => list(f, "ARRAY[", all, ", ", "]"),
            Self::Cast(cast, operand) => write!(f, "{operand}::{}", cast.to),
            Self::Call(function, args) => match (function.name(), args.as_slice()) {
                (name, _) if name.starts_with(char::is_alphabetic) => {
                    f.write_str(name)?;
                    list(f, "(", args, ", ", ")")
                }
                (symbol, [only]) => write!(f, "({symbol}{only})"),
                (symbol, _) => list(f, "(", args, &format!(" {symbol} "), ")"),
            },
        }
    }
}

impl Display for Aggregate {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "{}({}", self.function.name(), if self.distinct { "DISTINCT " } else { "" })?;
        list(f, if self.args.is_empty() { "*" } else { "" }, &self.args, ", ", "")?;
        list(f, if self.order.is_empty() { "" } else { " ORDER BY " }, &self.order, ", ", ")")?;
        self.filter.iter().try_for_each(|filter| write!(f, " FILTER {filter}"))
    }
}

impl Display for SortKey {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let how = match (self.descending, self.nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, true) => " DESC",
            (true, false) => " DESC NULLS LAST",
        };
        write!(f, "#{}{how}", self.column)
    }
}
