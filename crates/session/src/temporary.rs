//! The lifetime of temporary relations.
//!
//! A session's are in a schema whose name has its worker's id and a random number. The session *claims* that name
//! before the schema exists, and no name is claimed twice. So a schema of this worker's that nobody claims can be
//! dropped at any time, whether its session has ended, has discarded it, or died with an earlier process.
//!
//! A temporary table may hide a lasting one of the same name. So no session may outlive its schema.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;
use weir_cluster::{WaitingStatement, WorkerId};
use weir_expr::quote_ident;
use weir_jobs::Migrations;
use weir_log::Step;
use weir_plan::{Catalog, Namespace, OnCommit, Relations, RoleId, SearchPath, Table};
use weir_sql::ddl::Ddl;
use weir_txn::Gateway;
use weir_txn::interrupt::{Ending, Guard};
use weir_txn::schema::draft::Request;
use weir_types::datetime::Zone;
use weir_types::{Error, Result, SqlState};

use crate::Session;

/// How often a worker looks for the schemas that a crash has left, or that it has failed to drop.
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);

/// The names that one worker's sessions have claimed.
#[derive(Default)]
pub(crate) struct Claims {
    names: Mutex<BTreeSet<Arc<str>>>,
    released: Notify,
}

/// Keeps a temporary schema from being dropped.
pub(crate) struct Claim {
    pub name: Arc<str>,
    maker: WorkerId,
    /// How often that worker had moved.
    moves: u32,
    claims: Arc<Claims>,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.claims.names.lock().remove(&self.name);
        self.claims.released.notify_one();
    }
}

fn prefix_of(worker: WorkerId) -> String {
    format!("{}{}_", Namespace::TEMPORARY_PREFIX, worker.0)
}

/// A statement of Weir's own, which needs no privilege.
fn request(text: String, path: SearchPath, catalog: &Catalog) -> Result<Request> {
    let path = SearchPath { role: RoleId::ROOT, ..path };
    Request::of(&WaitingStatement { text, zone: Zone::default(), path }, catalog)
}

fn drop_request(schema: &Namespace, catalog: &Catalog) -> Result<Request> {
    let path =
        SearchPath { database: schema.database.expect("it is a schema"), ..Default::default() };
    request(format!("DROP SCHEMA IF EXISTS {} CASCADE", quote_ident(&schema.name)), path, catalog)
}

impl Claims {
    /// Starts dropping the schemas that are abandoned.
    pub fn start(gateway: &Gateway, migrations: &Migrations) -> Arc<Claims> {
        let claims = Arc::<Claims>::default();
        let task = Box::pin(sweep(Arc::downgrade(&claims), gateway.clone(), migrations.clone()));
        tokio::spawn(gateway.blocking_pool().movable(None, task));
        claims
    }

    /// The schemas that the worker `me` is to drop. Those of workers that have been removed fall to the first that is up.
    fn abandoned(&self, step: &Step, me: WorkerId) -> Vec<Arc<Namespace>> {
        let (all, placement) = (step.state.catalog.namespaces(), &step.state.placement);
        let is_abandoned = |schema: &&Arc<Namespace>| match placement
            .workers
            .keys()
            .find(|&&id| schema.name.starts_with(&prefix_of(id)))
        {
            Some(&maker) => maker == me && !self.names.lock().contains(&*schema.name),
            None => placement.up_workers().iter().min() == Some(&me),
        };
        let schemas = all.within(None).flat_map(|database| all.within(Some(database.id)));
        schemas.filter(|it| it.is_temporary()).filter(is_abandoned).cloned().collect()
    }
}

async fn sweep(claims: Weak<Claims>, gateway: Gateway, migrations: Migrations) {
    let mut sound_version = 0;
    while let Some(claims) = claims.upgrade() {
        let _ = timeout(SWEEP_INTERVAL, claims.released.notified()).await;
        let head = gateway.stream().head().outline();
        let Some(me) = head.state.placement.worker_at(gateway.endpoint().address()) else {
            continue;
        };
        for schema in claims.abandoned(&head, me) {
            let dropped = async {
                let request = drop_request(&schema, &head.state.catalog)?;
                migrations.run(request, Guard::default()).await
            };
            if let Err(error) = dropped.await {
                tracing::info!(schema = schema.name, %error, "a temporary schema is not dropped yet");
            }
        }
        crate::orphans::adopt(&gateway, &migrations, &mut sound_version).await;
    }
}

impl Session {
    /// Gives the session what it needs for any temporary relation that `ddl` makes.
    pub(crate) fn provide_for_temporary(&mut self, ddl: &Ddl) -> Result<()> {
        if ddl.acts_at_commit() {
            self.open_implicit();
        }
        if ddl.is_temporary() && self.path().temporary.is_none() {
            let head = self.worker.stream().head();
            let me = head.state.placement.worker_at(self.worker.endpoint().address());
            let me = me.ok_or_else(|| {
                Error::new(
                    SqlState::CANNOT_CONNECT_NOW,
                    "this worker is not a member of the cluster",
                )
            })?;
            let name: Arc<str> = format!("{}{}", prefix_of(me), self.worker.host().random()).into();
            let (claims, moves) =
                (self.worker.claims().clone(), head.state.placement.workers[&me].moves);
            claims.names.lock().insert(name.clone());
            self.settings.set_temporary(Some(Arc::new(Claim { name, maker: me, moves, claims })));
        }
        Ok(())
    }

    /// `DISCARD TEMP`. Until they are dropped, its relations would keep those that they use from being dropped.
    pub(crate) async fn discard_temporary(&mut self) -> Result<()> {
        let (catalog, path) = (self.catalog(), self.path());
        let named = |name: &Arc<str>| catalog.namespaces().named(Some(path.database), name);
        if let Some(schema) = path.temporary.as_ref().and_then(named) {
            let (request, notices) = (drop_request(schema, &catalog)?, self.notices.len());
            match &self.transaction {
                None => self.migrate(request).await?,
                // It can drop nothing itself, and they are swept once it has committed.
                Some(open) if open.read_only => {}
                Some(_) => _ = self.stage(request, (&Relations::default(), &[]), false).await?,
            }
            self.notices.truncate(notices);
        }
        self.settings.set_temporary(None);
        Ok(())
    }

    /// Ends the session if it has a schema, and its worker has been removed from the cluster or has moved since. Only that lets another
    /// process drop the schema, so any catalog that was taken before this succeeds still has it.
    pub(crate) fn check_temporary_schema(&self) -> Result<()> {
        let Some(claim) = &self.settings.current.temporary else { return Ok(()) };
        let head = self.worker.stream().head();
        if head.state.placement.workers.get(&claim.maker).is_some_and(|it| it.moves == claim.moves)
        {
            return Ok(());
        }
        self.interrupt().end(Ending::Now);
        let message = "the session's temporary tables were dropped while its worker was away";
        Err(Error::new(SqlState::ADMIN_SHUTDOWN, message))
    }

    /// The session's own tables that have this `action`.
    pub(crate) fn temporary_tables(&self, action: OnCommit) -> Vec<Arc<Table>> {
        let Some(name) = &self.path().temporary else { return Vec::new() };
        let catalog = self.catalog();
        // A schema that was discarded before its commit has such tables until it is swept.
        let own = catalog.namespaces().named(Some(self.path().database), name).map(|it| it.id);
        catalog
            .tables()
            .filter(|it| it.on_commit == action && own == Some(it.belongs.schema))
            .cloned()
            .collect()
    }

    /// Whether its writes must each end as a transaction does, for the sake of `ON COMMIT DELETE ROWS`.
    pub(crate) fn deletes_rows_at_commit(&self) -> bool {
        !self.temporary_tables(OnCommit::DeleteRows).is_empty()
    }

    /// Has the open transaction empty the tables that say `ON COMMIT DELETE ROWS`. So their rows never reach the log.
    pub(crate) async fn delete_rows_at_commit(&mut self) -> Result<()> {
        let tables =
            Vec::from_iter(self.temporary_tables(OnCommit::DeleteRows).iter().map(|it| it.id));
        if tables.is_empty() { Ok(()) } else { self.delete_all_rows(&tables).await }
    }

    /// Has it drop the tables that it made with `ON COMMIT DROP`.
    pub(crate) async fn drop_tables_at_commit(&mut self) -> Result<()> {
        let (catalog, doomed) = (self.catalog(), self.temporary_tables(OnCommit::Drop));
        let names =
            Vec::from_iter(doomed.iter().map(|it| format!("pg_temp.{}", quote_ident(&it.name))));
        if !names.is_empty() {
            let (text, notices) =
                (format!("DROP TABLE {} CASCADE", names.join(", ")), self.notices.len());
            let request = request(text, self.path().clone(), &catalog)?;
            self.stage(request, (&Relations::default(), &[]), false).await?;
            self.notices.truncate(notices);
        }
        Ok(())
    }
}
