//! A differential fuzzer: random schemas, views, keys and writes, put to a real Weir cluster and to
//! a real PostgreSQL, in which each materialized view is a plain one.
//!
//! There are six tests. That of [`history`] has many connections, and changes the schema under them.
//! That of [`ways`] sends rival transactions in every way that a driver can.
//! That of [`choices`] asks what has several right answers, that of [`growth`] how the work of joins grows with the rows,
//! and that of [`cost`] how many rows a statement reads.
//! The rest of this crate is the test of views, which has one writer and tries the whole language.
//!
//! A seed makes one *round*: three tables, a few dozen views over them and over each other, and
//! reads of the same keys between bursts of writes. A third of the views are siblings of another, and
//! some come and go in mid-round. Rows, their order where one is asked for, column
//! names and types, counts of rows written and SQLSTATEs must all be the same.
//!
//! Two things are tolerated, and counted in the [`Tally`]:
//!
//! - Weir may refuse to create a view, as unsupported (`0A000`) or as too complex (`54001`).
//! - If reading all of a view fails in PostgreSQL, which could then not have materialized it at all,
//!   Weir may fail with the same code on a read of any key of it, or on creating it.
//!
//! Nothing else is, so the generator asks only what has one right answer. Every `LIMIT` has a total
//! order; equal values are spelled alike wherever one may be chosen for the other; sums of floats
//! are exact; an expression that can fail stands only in a view's outermost select list; and a write
//! can break several constraints only with one row.

pub mod choices;
pub mod cost;
mod dice;
mod expression;
pub mod growth;
pub mod history;
mod pair;
mod query;
mod round;
mod schema;
mod shrink;
mod tally;
mod types;
mod view;
pub mod ways;

pub use crate::dice::{Dice, FIRST_SEED_OF_NULLS};
pub use crate::pair::Pair;
pub use crate::round::{VIEWS_PER_ROUND, play, schema_with_views};
pub use crate::tally::Tally;
