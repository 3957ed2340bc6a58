//! `pg_stat_statements` and its reset. It has the counts of [`weir_queries`](super::queries), for each role apart.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_net::Address;
use weir_plan::{NamespaceId, RoleId};
use weir_sql::SystemTable;
use weir_txn::Gateway;
use weir_txn::latency::Latencies;
use weir_txn::queries::{Reset, id_of};
use weir_types::{Error, Result, Row, SqlState, Value};

use super::queries::MAX_SHAPES;
use super::tree::{self, Question};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ListStatements;

impl Question for ListStatements {
    const METHOD: &'static str = "worker.statements";
    type Answer = BTreeMap<(NamespaceId, RoleId, String), Latencies>;

    async fn answer(self, worker: &Gateway) -> Self::Answer {
        let all = worker.queries().all().into_iter();
        all.map(|((role, (database, text)), costs, _)| {
            ((database, role, text.to_string()), costs.times)
        })
        .collect()
    }

    fn merge(shapes: &mut Self::Answer, other: Self::Answer) {
        other.into_iter().for_each(|(shape, times)| shapes.entry(shape).or_default().add(&times));
        if shapes.len() > MAX_SHAPES {
            let mut all = Vec::from_iter(std::mem::take(shapes));
            all.sort_by_key(|(_, times)| (times.time, times.calls));
            shapes.extend(all.into_iter().rev().take(MAX_SHAPES));
        }
    }
}

impl Question for Reset {
    const METHOD: &'static str = "worker.reset_statements";
    type Answer = BTreeSet<Address>;

    async fn answer(self, worker: &Gateway) -> Self::Answer {
        worker.queries().reset(self);
        [worker.endpoint().address().clone()].into()
    }

    fn merge(done: &mut Self::Answer, other: Self::Answer) {
        done.extend(other);
    }
}

pub(crate) async fn statements(worker: &Gateway, table: &SystemTable) -> Vec<Row> {
    let shapes = tree::gather(worker, ListStatements).await.into_iter();
    let rows = shapes.map(|((database, role, text), times)| {
        let ms = |time: Duration| Value::Float(time.as_secs_f64() * 1e3);
        table.fill(vec![
            role.0.into(),
            database.0.into(),
            id_of(&text).into(),
            text.into(),
            Value::Int(times.calls as i64),
            ms(times.time),
            ms(times.least()),
            ms(times.percentile(100).unwrap_or_default()),
            ms(times.time.div_f64(times.calls.max(1) as f64)),
        ])
    });
    rows.collect()
}

pub(crate) async fn reset_statements(worker: &Gateway, which: Reset) -> Result<()> {
    let (done, head) = (tree::gather(worker, which).await, worker.stream().head());
    let placement = &head.state.placement;
    match placement
        .up_workers()
        .iter()
        .map(|&it| placement.address(it))
        .find(|it| !done.contains(it))
    {
        None => Ok(()),
        Some(silent) => {
            let message = format!("worker {silent} has not reset its statements");
            Err(Error::new(SqlState::CANNOT_CONNECT_NOW, message).with_hint("Try again."))
        }
    }
}
