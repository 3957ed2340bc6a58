//! The whole cluster as seen from any node: the voters' word on its health, and a worker's on its work.

use std::fmt::Write;

use serde::Serialize;
use weir_log::LogStatus;
use weir_net::{Address, CallError};
use weir_types::ReaderId;
use weir_worker::{Condition, Definition, Details, Survey, Topic, ViewFacts};

use super::Pages;
use crate::node::Role;

/// How many workers a voter tries before it does without a survey.
const ATTEMPTS: usize = 2;

#[derive(Serialize)]
pub struct Overview {
    /// The node that is speaking.
    node: Address,
    status: LogStatus,
    /// Absent if no worker answers.
    survey: Option<Survey>,
}

impl Pages {
    pub(super) async fn overview(&self) -> Overview {
        let status = self.status().await;
        let mut survey = None;
        for worker in self.informants(&status) {
            survey = Survey::ask(&self.endpoint, worker).await.ok();
            if survey.is_some() {
                break;
            }
        }
        Overview { node: self.endpoint.address().clone(), status, survey }
    }

    pub(super) async fn definition(&self, id: ReaderId) -> Result<Option<Definition>, CallError> {
        Definition::ask(&self.endpoint, &self.informant().await?, id).await
    }

    pub(super) async fn details(&self, topic: Topic) -> Result<Details, CallError> {
        Details::ask(&self.endpoint, &self.informant().await?, topic).await
    }

    /// The voters of the command line may all have been replaced. A voter asks itself, and so learns of that.
    async fn status(&self) -> LogStatus {
        let mut voters = self.voters.clone();
        if let Some(Role::Worker(worker)) = self.role.get() {
            worker.stream().head().state.voters.amend(&mut voters);
        }
        weir_log::status(&self.endpoint, &voters).await.with_subscriptions()
    }

    async fn informant(&self) -> Result<Address, CallError> {
        if let Some(own) = self.own_worker() {
            return Ok(own.clone());
        }
        let status = self.status().await;
        let first = self.informants(&status).first().copied().cloned();
        first.ok_or_else(|| CallError::Unsent("no worker is up".into()))
    }

    fn own_worker(&self) -> Option<&Address> {
        matches!(self.role.get(), Some(Role::Worker(_))).then(|| self.endpoint.address())
    }

    /// The workers to ask, in order. A worker asks itself, which needs no leader.
    fn informants<'a>(&'a self, status: &'a LogStatus) -> Vec<&'a Address> {
        let members = status.cluster.iter().flat_map(|cluster| &cluster.workers);
        let up = members.filter(|worker| worker.up).map(|worker| &worker.address);
        self.own_worker().into_iter().chain(up).take(ATTEMPTS).collect()
    }
}

type ViewGauge = (&'static str, &'static str, fn(&ViewFacts) -> Option<f64>);

const VIEW_GAUGES: [ViewGauge; 10] = [
    ("reads_per_second", "Reads lately", |view| Some(view.reads_per_second)),
    ("hit_ratio", "The part of reads whose answer was cached", |view| view.hit_ratio),
    ("lag_seconds", "How far behind the log it is", |view| Some(view.lag_ms / 1e3)),
    ("bytes", "Memory held by its cached answers", |view| Some(view.bytes as f64)),
    ("write_cost", "Rows that writes work on for it in a second", |view| {
        Some(view.costs?.write_cost)
    }),
    ("memory_bytes", "Its share of all memory", |view| Some(view.costs?.memory_bytes as f64)),
    ("index_bytes", "Its share of one copy of the indexes", |view| {
        Some(view.costs?.index_bytes as f64)
    }),
    ("keys", "Answers cached", |view| Some(view.keys as f64)),
    ("serving", "0 while more indexes are being made for it", |view| {
        Some(u8::from(view.condition == Condition::Serving).into())
    }),
    ("hottest_key_reads_per_second", "Reads of its hottest key", |view| {
        view.hot_keys.first().map(|(_, rate)| *rate)
    }),
];

impl Overview {
    /// Its figures, in the OpenMetrics format. What could not be found out is left out.
    pub fn metrics(&self) -> String {
        let mut page = Exposition::default();
        page.gauge("healthy", "1 if nothing is wrong", usize::from(self.status.healthy));
        page.gauge("problems", "How many things are wrong", self.status.problems.len());
        if let Some(cluster) = &self.status.cluster {
            let up = cluster.workers.iter().filter(|worker| worker.up).count();
            page.gauge("workers", "Workers that are members", cluster.workers.len());
            page.gauge("workers_up", "Workers that are up", up);
            page.gauge("replicas", "Replicas that are up and durable", cluster.replicas);
            page.gauge("replicas_wanted", "Replicas that there should be", cluster.replicas_wanted);
            page.gauge("moving_shards", "Shards on their way elsewhere", cluster.moving_shards);
        }
        if let Some(survey) = &self.survey {
            page.survey(survey);
        }
        page.0 + "# EOF\n"
    }
}

#[derive(Default)]
struct Exposition(String);

impl Exposition {
    fn survey(&mut self, survey: &Survey) {
        self.gauge(
            "workers_surveyed",
            "Workers that the views' figures cover",
            survey.workers.len(),
        );
        self.gauge("migrations", "Migrations that are running", survey.migrations.len());
        let progress = survey.migrations.iter().filter_map(|migration| {
            let part = migration.rows_done? as f64 / migration.rows_expected?.max(1) as f64;
            Some((format!("{{id=\"{}\"}}", migration.id), part))
        });
        self.family("migration_progress", "The part of its rows that is backfilled", progress);
        for (name, help, value) in VIEW_GAUGES {
            let samples = survey.views.iter().filter_map(|view| {
                // A view and its replacement differ only in their ids.
                let (name, key, id) = (escape(&view.name), escape(&view.key), view.id.0);
                Some((format!("{{view=\"{name}\",key=\"{key}\",id=\"{id}\"}}"), value(view)?))
            });
            self.family(&format!("view_{name}"), help, samples);
        }
    }

    fn gauge(&mut self, name: &str, help: &str, value: usize) {
        self.family(name, help, [(String::new(), value as f64)]);
    }

    fn family(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (String, f64)>) {
        let name = format!("weir_cluster_{name}");
        let _ = writeln!(self.0, "# HELP {name} {help}.\n# TYPE {name} gauge");
        for (labels, value) in samples {
            let _ = writeln!(self.0, "{name}{labels} {value}");
        }
    }
}

fn escape(label: &str) -> String {
    label.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}
