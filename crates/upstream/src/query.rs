//! A subscription's own queries of its tables. They run as its owner, in its upstream's time zone.

use futures::{Stream, TryStreamExt};
use weir_expr::Context;
use weir_plan::SearchPath;
use weir_txn::statement::Source;
use weir_txn::workspace::{Purpose, Workspace};
use weir_types::datetime::Zone;
use weir_types::{Result, Row};

use crate::catalog::Defaults;
use crate::editor::path_of;
use crate::term::Term;

struct Owner(SearchPath, Zone);

impl weir_sql::Environment for Owner {
    fn setting(&self, _: &str) -> Option<String> {
        None
    }

    fn wants_own_meaning(&self) -> bool {
        true
    }

    fn zone(&self) -> Zone {
        self.1.clone()
    }

    fn path(&self) -> SearchPath {
        self.0.clone()
    }
}

/// Weir's tables at one position.
pub struct LocalSnapshot {
    pub workspace: Workspace,
    owner: Owner,
}

impl LocalSnapshot {
    pub async fn latest(term: &Term) -> Result<LocalSnapshot> {
        let (gateway, step) = (&term.gateway, term.gateway.latest().await?);
        let zone = Defaults::of(&step.state, term.id).unwrap_or_default().zone();
        let owner = Owner(path_of(&term.definition, &step.state.catalog), zone);
        let mut workspace =
            Workspace::within(gateway.shares().migrations.grant(), gateway, step, Purpose::Reading);
        workspace.transaction.will_not_write();
        Ok(LocalSnapshot { workspace, owner })
    }

    pub async fn query(&self, sql: &str) -> Result<impl Stream<Item = Result<Vec<Row>>> + use<>> {
        let step = self.workspace.step();
        let source = Source::new(weir_sql::parse(sql)?.pop().unwrap_or_default(), Vec::new());
        let mut binding = source.bind(step.state.catalog.clone(), step.position, &self.owner)?;
        binding.outline.followed = binding.followed.as_ref().map(|it| it.even_if_unverified());
        self.workspace.query(&binding, &Context::default()).await
    }
}

/// The rows of `sql` at the latest position.
pub async fn rows(term: &Term, sql: &str) -> Result<Vec<Row>> {
    LocalSnapshot::latest(term).await?.query(sql).await?.try_concat().await
}
