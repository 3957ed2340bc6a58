//! The cutover's own queries of a subscription's tables.

use futures::TryStreamExt;
use weir_expr::Context;
use weir_plan::SearchPath;
use weir_txn::statement::Source;
use weir_txn::workspace::{Purpose, Workspace};
use weir_types::{Result, Row};

use crate::editor::path_of;
use crate::term::Term;

struct Owner(SearchPath);

impl weir_sql::Environment for Owner {
    fn setting(&self, _: &str) -> Option<String> {
        None
    }

    fn path(&self) -> SearchPath {
        self.0.clone()
    }
}

/// The rows of `sql`, as the subscription's owner gets them.
pub async fn rows(term: &Term, sql: &str) -> Result<Vec<Row>> {
    let (gateway, step) = (&term.gateway, term.gateway.latest().await?);
    let catalog = step.state.catalog.clone();
    let source = Source::new(weir_sql::parse(sql)?.pop().unwrap_or_default(), Vec::new());
    let binding =
        source.bind(catalog.clone(), step.position, &Owner(path_of(&term.definition, &catalog)))?;
    let mut workspace =
        Workspace::within(gateway.shares().migrations.grant(), gateway, step, Purpose::Reading);
    workspace.transaction.will_not_write();
    workspace.query(&binding, &Context::default()).await?.try_concat().await
}
