//! What the dashboard asks for only while the page that shows it is open.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_net::{Address, CallError, Endpoint, Request};
use weir_sql::SystemTable;
use weir_txn::Gateway;
use weir_types::{Row, Value};

use super::history::{self, Point};

/// The most rows that one table of the dashboard is sent.
const MAX_ROWS: usize = 500;

/// One page of the dashboard.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Topic {
    /// The costliest of `weir_queries`.
    Queries,
    /// `pg_stat_activity` and `pg_locks`, those that work or wait first.
    Sessions,
    /// The last hour.
    History,
}

/// A row of a system view, as the text of each column that is not null.
pub type Fields = BTreeMap<String, String>;

/// What a page shows. The rest is empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Details {
    /// Rows of `weir_queries`.
    pub queries: Vec<Fields>,
    /// Rows of `pg_stat_activity`.
    pub sessions: Vec<Fields>,
    /// Rows of `pg_locks`, with each relation's name in place of its oid.
    pub locks: Vec<Fields>,
    /// The periods of the last hour.
    pub history: Vec<Point>,
}

impl Request for Topic {
    const METHOD: &'static str = "worker.details";
    type Reply = Details;
}

impl Details {
    /// Asks `worker` for them.
    pub async fn ask(
        endpoint: &Endpoint,
        worker: &Address,
        topic: Topic,
    ) -> Result<Details, CallError> {
        endpoint.call(worker, topic, super::CALL_TIMEOUT).await
    }

    pub(super) async fn gather(worker: Gateway, topic: Topic) -> Details {
        let (catalog, mut details) =
            (worker.stream().head().state.catalog.clone(), Details::default());
        match topic {
            Topic::Queries => {
                let rows = super::queries(&worker, &catalog).await;
                details.queries = listed("weir_queries", rows, ("query", Value::Null));
            }
            Topic::Sessions => {
                let activity = table("pg_stat_activity");
                let sessions = super::sessions(&worker, activity, &catalog).await;
                details.sessions = listed(activity.name(), sessions, ("state", "idle".into()));
                // Without a leader there are no row locks to show.
                let locks = crate::locks::rows(&worker).await.unwrap_or_default();
                details.locks = listed("pg_locks", locks, ("granted", true.into()));
                let tables = catalog.tables().map(|it| (it.oid().to_string(), &it.name));
                let views = catalog.views().map(|it| (it.id.0.to_string(), &it.name));
                let names = BTreeMap::from_iter(tables.chain(views));
                for relation in details.locks.iter_mut().filter_map(|it| it.get_mut("relation")) {
                    names.get(relation).into_iter().for_each(|name| relation.clone_from(name));
                }
            }
            Topic::History => details.history = history::points(&worker).await,
        }
        details
    }
}

fn table(name: &str) -> &'static SystemTable {
    SystemTable::all().find(|it| it.name() == name).expect("it is declared")
}

/// The first `rows` of a table, once those that have a value in a column have been put `last`.
pub(super) fn listed(name: &str, mut rows: Vec<Row>, last: (&str, Value)) -> Vec<Fields> {
    let table = table(name);
    let column = table.fields().position(|(name, _)| name == last.0).expect("it has the column");
    rows.sort_by_key(|row| row[column] == last.1);
    let fields = |row: &Row| {
        let known = table.fields().zip(row.iter()).filter(|(_, value)| !value.is_null());
        known.map(|((name, ty), value)| (name.to_owned(), value.to_text(ty))).collect()
    };
    rows.iter().take(MAX_ROWS).map(fields).collect()
}
