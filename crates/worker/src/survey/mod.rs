//! What the cluster is doing, for people to watch. Nothing is gathered until somebody asks.
//!
//! Any worker can take a [`Survey`]: it has a tally brought up the fan-out tree, and puts the names of
//! its catalog to it. The dashboard, the system views and the cluster's metrics all show that.

mod details;
mod history;
mod queries;
mod sessions;
mod statements;
mod suggestion;
mod tables;
mod tally;
pub(crate) mod tree;
mod weights;

use std::time::Duration;

use futures::future::join;
use serde::{Deserialize, Serialize};
use weir_exec::{Vertex, diagram};
use weir_jobs::{MigrationFacts, progress};
use weir_log::Step;
use weir_net::{Address, CallError, Endpoint, Request};
use weir_plan::{Edit, Object, Reader, View};
use weir_txn::Gateway;
use weir_types::{Key, ReaderId};
use weir_views::Usage;

pub use self::details::{Details, Fields, Topic};
pub use self::history::Point;
pub(crate) use self::queries::queries;
pub(crate) use self::sessions::sessions;
pub(crate) use self::statements::{reset_statements, statements};
pub(crate) use self::tables::{advice, health, hot_keys, operators, views, worker_activity};
pub use self::tally::WorkerFacts;
pub use self::weights::Costs;
pub(crate) use self::weights::sizes;

const CALL_TIMEOUT: Duration = Duration::from_secs(4);
/// Twice the time after which an idle leader appends an entry.
const LONGEST_LULL_MICROS: i64 = 200_000;

/// The cluster's work, as one worker found it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    /// The workers that answered in time. The figures of the views leave out any others.
    pub workers: Vec<WorkerFacts>,
    /// Each materialized view, once for each of its keys.
    pub views: Vec<ViewFacts>,
    /// The migrations that are running.
    pub migrations: Vec<MigrationFacts>,
    /// The rows of `weir_subscriptions`.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub subscriptions: Vec<Fields>,
}

/// One way to read a view, over all workers. Rates are of the last few seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewFacts {
    /// Its reader.
    pub id: ReaderId,
    /// The view's name.
    pub name: String,
    /// The key's columns, if it has any.
    pub key: String,
    /// Whether it has no key.
    pub whole: bool,
    /// How it stands.
    pub condition: Condition,
    /// Keys read in a second.
    pub reads_per_second: f64,
    /// The part of those whose answers were cached.
    pub hit_ratio: Option<f64>,
    /// How far behind the log it is, where it is furthest.
    pub lag_ms: f64,
    /// The memory that it takes.
    pub bytes: u64,
    /// The keys that it holds, once for each worker that holds them.
    pub keys: u64,
    /// The keys that are read most, with their reads in a second.
    pub hot_keys: Vec<(String, f64)>,
    /// What it costs, unless some workers are of a release that cannot tell.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub costs: Option<Costs>,
}

/// Whether a view has all that Weir means to give it. It is read either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Condition {
    /// It has.
    Serving,
    /// Indexes are being made for it, for a read that has proved wasteful or for a new definition.
    Building,
}

/// What a view computes, and how.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Definition {
    /// Its query.
    pub sql: String,
    /// Its operators, each after its inputs.
    pub operators: Vec<Vertex>,
}

#[derive(Serialize, Deserialize)]
struct TakeSurvey;

impl Request for TakeSurvey {
    const METHOD: &'static str = "worker.survey";
    type Reply = Survey;
}

#[derive(Serialize, Deserialize)]
struct Define(ReaderId);

impl Request for Define {
    const METHOD: &'static str = "worker.define";
    type Reply = Option<Definition>;
}

impl Survey {
    /// Has `worker` take one.
    pub async fn ask(endpoint: &Endpoint, worker: &Address) -> Result<Survey, CallError> {
        endpoint.call(worker, TakeSurvey, CALL_TIMEOUT).await
    }

    async fn take(worker: &Gateway, step: &Step) -> Survey {
        // Views grow stale while the log stands still, though they have all of it.
        let now =
            worker.stream().head().entry.time.max(worker.stream().now() - LONGEST_LULL_MICROS);
        let mut tally = tree::gather(worker, tally::Count { now }).await;
        let views = readers(step).map(|(view, reader)| {
            ViewFacts::new(
                (view, reader),
                &step.state,
                tally.views.remove(&reader.id).unwrap_or_default(),
            )
        });
        let (views, migrations) = (views.collect(), progress(&step.state));
        Survey { views, workers: tally.workers, migrations, subscriptions: Vec::new() }
    }

    /// Likewise, with the costs of the views and the subscriptions.
    async fn take_in_full(worker: &Gateway, step: &Step) -> Survey {
        if step.state.format.0 < weir_cluster::FORMAT_AFTER_0_3 {
            return Survey::take(worker, step).await;
        }
        let (mut survey, mut costs) =
            join(Survey::take(worker, step), weights::of_views(worker, step)).await;
        for view in &mut survey.views {
            view.costs.insert(costs.remove(&view.id).unwrap_or_default()).memory_bytes +=
                view.bytes;
        }
        let rows = weir_upstream::status::subscriptions(step, worker.now());
        survey.subscriptions =
            details::listed("weir_subscriptions", rows, ("state", "following".into()));
        survey
    }
}

impl Definition {
    /// Asks `worker` for that of a reader, which may have been dropped.
    pub async fn ask(
        endpoint: &Endpoint,
        worker: &Address,
        reader: ReaderId,
    ) -> Result<Option<Definition>, CallError> {
        endpoint.call(worker, Define(reader), CALL_TIMEOUT).await
    }
}

impl ViewFacts {
    fn new(
        (view, reader): (&View, &Reader),
        state: &weir_cluster::ClusterState,
        usage: Usage,
    ) -> ViewFacts {
        let mut pending = state.migrations.values().flat_map(|running| &running.migration.publish);
        let is_building =
            pending.any(|edit| matches!(edit, Edit::Put(Object::View(it)) if it.id == view.id));
        let show = |(key, rate): &(Key, f64)| (key_text(view, reader, key), *rate);
        ViewFacts {
            id: reader.id,
            name: view.name.clone(),
            key: key_columns(view, reader),
            whole: reader.key.is_empty(),
            condition: if is_building { Condition::Building } else { Condition::Serving },
            reads_per_second: usage.reads_per_second,
            hit_ratio: usage.hit_ratio(),
            lag_ms: usage.lag.as_secs_f64() * 1e3,
            bytes: usage.bytes,
            keys: usage.keys,
            hot_keys: usage.hot_keys.iter().map(show).collect(),
            costs: None,
        }
    }
}

/// Answers those who ask `worker` for a survey, or for its part in one.
pub(crate) fn serve(worker: &Gateway) {
    tree::serve::<tally::Count>(worker);
    tree::serve::<queries::ListQueries>(worker);
    tree::serve::<sessions::ListSessions>(worker);
    tree::serve::<history::Recall>(worker);
    tree::serve::<weights::Weigh>(worker);
    tree::serve::<statements::ListStatements>(worker);
    tree::serve::<weir_txn::queries::Reset>(worker);
    tokio::spawn(history::record(worker.clone()));
    let asked = worker.clone();
    worker.endpoint().serve(move |topic| Details::gather(asked.clone(), topic));
    let surveyor = worker.clone();
    worker.endpoint().serve(move |TakeSurvey| {
        let worker = surveyor.clone();
        async move { Survey::take_in_full(&worker, &worker.stream().head()).await }
    });
    let stream = worker.stream().clone();
    worker.endpoint().serve(move |Define(reader)| {
        let catalog = stream.head().state.catalog.clone();
        std::future::ready(catalog.reader(reader).map(|(view, reader)| Definition {
            sql: view.definition.sql.clone(),
            operators: diagram(view, reader, &catalog).unwrap_or_default(),
        }))
    });
}

fn readers(step: &Step) -> impl Iterator<Item = (&View, &Reader)> {
    let views = step.state.catalog.views();
    views.flat_map(|view| view.readers.iter().map(move |reader| (&**view, reader)))
}

fn key_columns(view: &View, reader: &Reader) -> String {
    let names = reader.key.iter().map(|&column| &*view.query.columns[column].name);
    names.collect::<Vec<_>>().join(", ")
}

fn key_text(view: &View, reader: &Reader, key: &Key) -> String {
    let types = reader.key.iter().map(|&column| &view.query.columns[column].ty);
    let texts = key.values().into_iter().zip(types).map(|(value, ty)| value.to_text(ty));
    texts.collect::<Vec<_>>().join(", ")
}
