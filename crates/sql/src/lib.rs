//! SQL text to plans: [`parse`], then [`bind`], which also optimizes.
//!
//! The dialect, the types and the errors are PostgreSQL's. Every part of a statement is either
//! honoured or refused with `0A000`. No statement, however deep or large, yields a plan too deep to
//! recurse over.
//!
//! PostgreSQL's parser makes a tree. `bind` resolves names and types and lowers it to a `Plan`, with hidden
//! columns for the order of rows. `decorrelate` turns subqueries into joins. `optimize` prunes columns and
//! pushes predicates down, into a view only if they cannot fail. `ddl` turns one catalog into the next, and
//! `system` shows a catalog as `pg_catalog` and `information_schema`.
//!
//! The names in a view, a check or a default are resolved once, and kept in its `Definition`, which
//! `bind/restate.rs` prints in today's names. A `Viewpoint` says what a name means to one session.

mod algebra;
mod ast;
mod bind;
mod bulk;
pub mod ddl;
mod decorrelate;
mod depth;
mod effects;
mod extension;
mod footprint;
mod limits;
mod needs;
mod optimize;
mod parse;
mod position;
mod rescan;
pub mod script;
mod secrets;
mod shape;
mod statement;
mod subscription;
mod symbol;
mod system;
mod viewpoint;

pub use bind::{Arguments, Environment, Recovery, bind, unknown_setting};
pub use depth::STACK_BYTES;
pub use effects::Effects;
pub use footprint::footprint;
pub use needs::{Needs, usable_schemas};
pub use optimize::inline_views;
pub use parse::{Parsed, parse};
pub use secrets::before_secrets;
pub use shape::{shape_of, views_for};
pub use statement::{
    Bound, ChainKind, Effect, ExplainFormat, Isolation, Statement, TransactionModes,
};
pub use subscription::SubscriptionStatement;
pub use system::SystemTable;
pub use viewpoint::{ALL_DATABASES, BACKUP_SHARE, name_in_cluster};
