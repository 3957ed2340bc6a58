//! Scalar expressions and aggregates, with PostgreSQL's meaning.
//!
//! An [`Expr`] is already typed: [`Resolver`] chose its overloads and casts, so evaluating it needs
//! only a row and a [`Context`]. Unless it [is volatile](Expr::is_volatile), the same row and
//! context give the same value or the same error on every node, which is what lets a view retract
//! exactly what it once added.
//!
//! An `Accumulator` is exact under retraction, merging and splitting.

mod accumulator;
mod aggregate;
mod builtins;
mod cast;
#[cfg(test)]
mod conformance;
mod display;
mod eval;
mod expr;
mod function;
mod resolve;
mod rewrite;
mod sort;
mod styles;
mod subplan;
mod sum;

pub use crate::display::with_names;
pub use accumulator::Accumulator;
pub use aggregate::{Aggregate, AggregateFunction, Split};
pub use builtins::{LockFunction, TextUse, quote_ident, small_letters};
pub use cast::{Cast, CastContext};
pub use eval::{Context, Effects, evaluate, evaluate_into};
pub use expr::{Comparison, Expr};
pub use function::Function;
pub use resolve::{Enums, Resolver, Typed};
pub use sort::{SortKey, compare_rows};
pub use styles::Styles;
pub use subplan::FIRST_SUBPLAN_ARGUMENT;

/// Reads a position in PostgreSQL's write-ahead log, such as `16/B374D848`.
pub fn parse_lsn(text: &str) -> weir_types::Result<u64> {
    let half = |digits: &str| {
        let is_hex = digits.len() <= 8 && digits.bytes().all(|it| it.is_ascii_hexdigit());
        u64::from_str_radix(digits, 16).ok().filter(|_| is_hex)
    };
    let number = text.split_once('/').and_then(|(high, low)| Some(half(high)? << 32 | half(low)?));
    number.ok_or_else(|| {
        let message = format!("invalid input syntax for type pg_lsn: \"{text}\"");
        weir_types::Error::new(weir_types::SqlState::INVALID_TEXT_REPRESENTATION, message)
    })
}
