//! A statement on its way from text to a plan: [`Source`], [`Binding`], [`Prepared`].
//!
//! Sources and their bindings are shared by all of a worker's sessions, so a client that sends the
//! same text again pays for neither parsing nor binding. A binding is used only with the very
//! catalog that it was made from, and by sessions with the same database, role and search path.

mod binding;
mod cache;
mod prepared;
mod source;
mod unverified;

pub use self::binding::{Binding, LastBinding, Outline, plan_of, query_of};
pub use self::cache::ScriptCache;
pub use self::prepared::{Prepared, Repetition, too_many_prepared};
pub use self::source::{Script, Source};
