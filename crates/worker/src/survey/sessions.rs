//! The rows of `pg_stat_activity`: the sessions of every worker that answers.

use serde::{Deserialize, Serialize};
use weir_plan::Catalog;
use weir_sql::SystemTable;
use weir_txn::Gateway;
use weir_txn::activity::{LockWait, State, Status};
use weir_types::{Row, Type, Value};

use super::tree::{self, Question};

/// The most that the statements of all the cluster's sessions take. With very many, each shows less of its own.
const TEXT_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ListSessions {
    /// For the statements of each worker.
    text_bytes: usize,
}

impl Question for ListSessions {
    const METHOD: &'static str = "worker.sessions";
    type Answer = Vec<Status>;

    async fn answer(self, worker: &Gateway) -> Vec<Status> {
        worker.sessions().statuses(self.text_bytes)
    }

    fn merge(answer: &mut Vec<Status>, other: Vec<Status>) {
        answer.extend(other);
    }
}

pub(crate) async fn sessions(worker: &Gateway, table: &SystemTable, catalog: &Catalog) -> Vec<Row> {
    let workers = worker.stream().head().state.placement.workers.len();
    let question = ListSessions { text_bytes: TEXT_BYTES / workers.max(1) };
    // This worker is in the tree only while it is up, and while the tree changes another may be in it twice.
    let mut statuses = question.answer(worker).await;
    statuses.extend(tree::gather(worker, question).await);
    statuses.sort_by_key(|status| status.pid);
    statuses.dedup_by_key(|status| status.pid);
    statuses.into_iter().map(|status| table.fill(values(status, catalog))).collect()
}

fn values(status: Status, catalog: &Catalog) -> Vec<Value> {
    let time = |micros: Option<i64>| micros.map_or(Value::Null, Value::Timestamp);
    let (wait_type, wait) = match (status.state, status.wait) {
        (State::Active, None) => None,
        (_, Some(LockWait::Relation)) => Some(("Lock", "relation")),
        (_, Some(LockWait::TransactionId)) => Some(("Lock", "transactionid")),
        (_, Some(LockWait::Advisory)) => Some(("Lock", "advisory")),
        (_, None) => Some(("Client", "ClientRead")),
    }
    .unzip();
    let state = match status.state {
        State::Active => "active",
        State::Idle => "idle",
        State::IdleInTransaction => "idle in transaction",
        State::IdleInFailedTransaction => "idle in transaction (aborted)",
    };
    let address = status.client.map(|client| client.ip().to_canonical().to_string());
    vec![
        status.database.map(|id| id.0).into(),
        status.database.and_then(|id| Some(catalog.namespaces().get(id)?.name.clone())).into(),
        status.pid.into(),
        status.role.map(|role| role.0).into(),
        status.role.and_then(|role| Some(catalog.roles().get(role)?.name.clone())).into(),
        status.application.into(),
        address.and_then(|text| Value::parse_text(&Type::Inet, &text).ok()).unwrap_or(Value::Null),
        status.client.map(|client| i32::from(client.port())).into(),
        Value::Timestamp(status.backend_start),
        time(status.xact_start),
        time(status.query_start),
        Value::Timestamp(status.state_change),
        wait_type.into(),
        wait.into(),
        state.into(),
        status.query.into(),
        "client backend".into(),
    ]
}
