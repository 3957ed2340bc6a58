//! Puts a worker together: its gateway, its part in migrations, and what it tells of itself.
//!
//! That is gathered up the tree only when somebody asks. The dashboard, the `weir_` system views and
//! `/metrics/cluster` all show one `Survey`.

mod backup;
mod locks;
mod survey;
mod system;

use std::sync::Arc;

pub use survey::{
    Condition, Costs, Definition, Details, Fields, Point, Survey, Topic, ViewFacts, WorkerFacts,
};
pub use weir_jobs::MigrationFacts;
use weir_jobs::{Migrations, watch_clients};
use weir_net::{Endpoint, Host};
pub use weir_session::Worker;
pub use weir_sql::STACK_BYTES;
use weir_store::{Engine, EngineError};
pub use weir_txn::Config;
use weir_txn::Gateway;
pub use weir_txn::sessions::{DRAIN_GRACE, DRAIN_SETTLING};
pub use weir_views::Keeping;

/// Starts a worker on what `engine` holds. It joins its cluster in the background. If the engine is empty, it first
/// waits for the log's leader to tell it its id.
pub async fn start(
    host: Host,
    endpoint: Endpoint,
    engine: Arc<dyn Engine>,
    config: Config,
) -> Result<Worker, EngineError> {
    let preparations = weir_jobs::Preparations::default();
    let tables = Box::new(system::Tables(preparations.clone()));
    let gateway = Gateway::start(host, endpoint, engine, config, tables).await?;
    let migrations = Migrations::start(&gateway, preparations);
    migrations.learn_from(gateway.views());
    tokio::spawn(watch_clients(gateway.clone(), migrations.clone()));
    survey::serve(&gateway);
    let signalled = gateway.clone();
    gateway.endpoint().serve(move |signal| std::future::ready(signalled.deliver(signal)));
    let sessions = gateway.sessions().clone();
    gateway.endpoint().serve(move |request| {
        sessions.cancel(request);
        std::future::ready(())
    });
    let upstreams =
        weir_upstream::Upstreams::start(&gateway, &migrations, weir_session::settings::canonical);
    Ok(Worker::new(gateway, migrations, upstreams))
}
