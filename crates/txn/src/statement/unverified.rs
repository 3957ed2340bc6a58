//! No client reads or writes what release 0.2 has stored until that has been [verified](weir_plan::Catalog::is_unverified).
//!
//! The rule is applied as a statement is bound. A binding runs only on the very catalog that it was made from, and the
//! end of the verification makes a new one. So the rule holds on every path and at every snapshot, and costs a read nothing.

use weir_sql::Statement;
use weir_types::{Error, Result, SqlState};

use super::Binding;

/// Fails if `binding` could go by a wrong index or plan.
///
/// An operator can still read the system tables, change settings, cancel migrations, drop things and replace views, since
/// the verification may be waiting for any of those.
pub(super) fn check(binding: &Binding) -> Result<()> {
    let needs_no_rows = || match &binding.statement {
        Statement::Ddl(ddl) => {
            matches!(ddl.tag(), "CREATE VIEW" | "CREATE MATERIALIZED VIEW") || ddl.only_drops()
        }
        Statement::Subscription(_) => false,
        _ => binding.relations.is_empty(),
    };
    if !binding.catalog.is_unverified() || needs_no_rows() {
        return Ok(());
    }
    let message = "the cluster is starting, and has yet to verify its indexes and views";
    Err(Error::new(SqlState::CANNOT_CONNECT_NOW, message)
        .with_hint("`weir status` shows its progress. Try again later."))
}
