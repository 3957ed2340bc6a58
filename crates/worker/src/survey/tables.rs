//! A survey as the rows of system tables. Unlike all other rows, these are of the moment, not of a position.

use std::collections::BTreeSet;

use weir_log::Step;
use weir_txn::Gateway;
use weir_types::{Row, Value};

use super::{Survey, key_columns, readers};

pub(crate) async fn views(worker: &Gateway, step: &Step) -> Vec<Row> {
    let rows = Survey::take_in_full(worker, step).await.views.into_iter().map(|view| {
        Row::from([
            view.name.into(),
            view.key.into(),
            keeping(view.whole),
            format!("{:?}", view.condition).to_lowercase().into(),
            round(view.reads_per_second),
            view.hit_ratio.map_or(Value::Null, round),
            round(view.lag_ms),
            Value::Int(view.bytes as i64),
            Value::Int(view.keys as i64),
            view.costs.map(|it| round(it.write_cost)).into(),
            view.costs.map(|it| it.memory_bytes as i64).into(),
            view.costs.map(|it| it.index_bytes as i64).into(),
        ])
    });
    rows.collect()
}

pub(crate) async fn hot_keys(worker: &Gateway, step: &Step) -> Vec<Row> {
    let mut rows = Vec::new();
    for view in Survey::take(worker, step).await.views {
        let oid = step.state.catalog.reader(view.id).map(|(view, _)| view.id.0);
        rows.extend(view.hot_keys.into_iter().map(|(value, rate)| {
            let (name, key) = (Value::text(&view.name), Value::text(&view.key));
            Row::from([name, key, value.into(), round(rate), oid.into()])
        }));
    }
    rows
}

pub(crate) async fn worker_activity(worker: &Gateway, step: &Step) -> Vec<Row> {
    let rows = Survey::take(worker, step).await.workers.into_iter().map(|worker| {
        let [reads, writes, bytes] =
            [worker.reads, worker.writes, worker.view_bytes].map(|n| Value::Int(n as i64));
        Row::from([worker.address.to_string().into(), worker.fresh.into(), reads, writes, bytes])
    });
    rows.collect()
}

pub(crate) fn operators(step: &Step) -> Vec<Row> {
    let mut rows = Vec::new();
    for (view, reader) in readers(step) {
        let diagram = weir_exec::diagram(view, reader, &step.state.catalog).unwrap_or_default();
        rows.extend((0..).zip(diagram).map(|(id, vertex)| {
            Row::from([
                Value::text(&view.name),
                key_columns(view, reader).into(),
                Value::Int(id),
                array(vertex.inputs.into_iter().map(|input| input as i64)),
                vertex.title.into(),
                vertex.detail.into(),
                keeping(vertex.whole),
                array(vertex.shared_with),
            ])
        }));
    }
    rows
}

pub(crate) fn advice(step: &Step) -> Vec<Row> {
    let mut rows = Vec::new();
    for (view, reader) in readers(step) {
        // A read is listed twice once it has proved to need more.
        let reads = BTreeSet::from_iter(reader.learned.iter().map(|read| read.describe(view)));
        rows.extend(reads.into_iter().map(|read| {
            let (name, key) = (Value::text(&view.name), key_columns(view, reader));
            Row::from([name, key.into(), read.into(), reader.name.clone().into()])
        }));
    }
    rows
}

pub(crate) async fn health(worker: &Gateway, step: &Step) -> Vec<Row> {
    let status = weir_log::status(worker.endpoint(), step.state.voters.seats()).await;
    let mut plain_problems = status.problems.clone();
    let status = status.with_subscriptions();
    if status.problems.len() > plain_problems.len() {
        plain_problems.push("a subscription has a problem".to_owned());
    }
    let count = |n: usize| Value::Int(n as i64);
    let cluster = status.cluster.as_ref();
    vec![Row::from([
        status.healthy.into(),
        array(status.problems),
        array(status.advice),
        cluster.map(|cluster| count(cluster.replicas)).into(),
        cluster.map(|cluster| count(cluster.replicas_wanted)).into(),
        cluster.map(|cluster| count(cluster.moving_shards)).into(),
        array(
            cluster
                .map_or_else(|| step.state.catalog.warnings(), |cluster| cluster.warnings.clone()),
        ),
        array(plain_problems),
    ])]
}

fn keeping(whole: bool) -> Value {
    Value::text(if whole { "whole" } else { "partial" })
}

pub(super) fn round(number: f64) -> Value {
    Value::Float((number * 1e3).round() / 1e3)
}

fn array(items: impl IntoIterator<Item: Into<Value>>) -> Value {
    items.into_iter().map(Into::into).collect::<Vec<Value>>().into()
}
