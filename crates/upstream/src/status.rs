//! The rows of `weir_subscriptions` and `weir_subscription_tables`, and the metrics. They come from the log alone.

use prometheus_client::metrics::gauge::Gauge;
use weir_cluster::{Obstacle, Subscription, Unreadable};
use weir_log::Step;
use weir_net::Host;
use weir_plan::SubscriptionId;
use weir_types::{Error, Row, Value};

use crate::marks;
use crate::statements::is_unpublished;
use crate::wire::Server;

const UNPUBLISHED: &str = "it is yet to be published, which takes a moment in which no long transaction is using it at the upstream.";

/// What is worth an alert, over all subscriptions.
pub(crate) struct Metrics {
    lag_ms: Gauge,
    stopped_tables: Gauge,
}

impl Metrics {
    pub fn new(host: &Host) -> Metrics {
        Metrics {
            lag_ms: host.metric(
                "subscription_lag_ms",
                "How far the slowest subscription may be behind its upstream",
            ),
            stopped_tables: host
                .metric("subscription_stopped_tables", "Tables that cannot be followed"),
        }
    }

    pub fn observe(&self, step: &Step) {
        let all = || step.state.subscriptions.iter().map(|(_, it)| it);
        let oldest = all().filter_map(|it| it.as_of).min().unwrap_or(step.entry.time);
        let tables =
            step.state.subscriptions.iter().flat_map(|(id, _)| step.state.followed_tables(id));
        let stopped = tables.filter(|(_, it)| matches!(it, Some(Obstacle::Stopped(_))));
        self.lag_ms.set((step.entry.time - oldest).max(0) / 1000);
        self.stopped_tables.set(stopped.count() as i64);
    }
}

/// A row for each subscription at `step`, when the time is `now`.
pub fn subscriptions(step: &Step, now: i64) -> Vec<Row> {
    let row = |(id, it): (SubscriptionId, &Subscription)| -> Row {
        let states = step.state.followed_tables(id);
        let stopped = states.iter().filter_map(|(name, obstacle)| match obstacle {
            Some(Obstacle::Stopped(error)) => {
                Some(format!("table {name} cannot be followed: {}", words(error)))
            }
            _ => None,
        });
        let (stopped, failure) = (Vec::from_iter(stopped), it.last_error.as_deref().map(words));
        let state = match () {
            () if it.is_ending => "ending",
            () if it.is_failing => "retrying",
            () if it.as_of.is_none()
                || it.unreadable.values().any(|it| *it == Unreadable::Copying) =>
            {
                "copying"
            }
            () => "following",
        };
        let definition = &it.definition;
        let tables = step.state.catalog.followed_by(id).map(|(table, _)| table);
        Row::from([
            Value::text(&definition.name),
            step.state
                .catalog
                .namespaces()
                .get(definition.database)
                .map(|it| Value::text(&it.name))
                .into(),
            Server::of(definition).ok().map(|server| server.to_string()).into(),
            Vec::from_iter(definition.publications.iter().map(Value::text)).into(),
            it.slot.as_ref().map(|slot| Value::text(&slot.name)).into(),
            state.into(),
            it.position.lsn.to_string().into(),
            it.as_of.map(|time| (now - time).max(0) as f64 / 1e3).into(),
            (states.len() as i64).into(),
            (stopped.len() as i64).into(),
            (it.copied_rows.0 as i64).into(),
            (it.copied_rows.1 as i64).into(),
            awaited(it)
                .or(stopped.into_iter().next().filter(|_| !it.is_failing))
                .or(failure)
                .into(),
            Vec::from_iter(marks::collations(tables).iter().map(Value::text)).into(),
        ])
    };
    step.state.subscriptions.iter().map(row).collect()
}

/// A row for each table of each subscription.
pub fn tables(step: &Step) -> Vec<Row> {
    let mut rows = Vec::new();
    for (id, it) in step.state.subscriptions.iter() {
        rows.extend(step.state.followed_tables(id).into_iter().map(|(name, obstacle)| {
            let (state, error) = match obstacle {
                None => ("following", None),
                Some(Obstacle::Copying) => {
                    let unpublished =
                        is_unpublished(step, id, name).then(|| UNPUBLISHED.to_owned());
                    ("copying", unpublished.or_else(|| awaited(it)))
                }
                Some(Obstacle::CatchingUp) => ("catching up", None),
                Some(Obstacle::Unverified) => ("verifying", None),
                Some(Obstacle::Stopped(error)) => ("stopped", Some(words(&error))),
            };
            Row::from([Value::text(&it.definition.name), name.into(), state.into(), error.into()])
        }));
    }
    rows
}

fn awaited(subscription: &Subscription) -> Option<String> {
    subscription.copy_awaits.as_ref().map(|what| format!("a copy waits for {what}."))
}

fn words(error: &Error) -> String {
    let more = error.detail.iter().chain(&error.hint);
    more.fold(format!("{}.", error.message), |text, sentence| format!("{text} {sentence}"))
}
