//! A Weir cluster and a PostgreSQL, which are given the same statements and must answer alike.

use std::path::Path;

use anyhow::{Context, Result};
use itertools::Itertools;
use postgres::{Client, SimpleQueryMessage};
use weir_harness::{Cluster, Options, Postgres, connect};

use crate::schema::TABLES;

/// A row as the server printed it.
pub type Row = Vec<Option<String>>;

/// One statement for both.
#[derive(Clone, Default)]
pub struct Step {
    pub sql: String,
    /// What PostgreSQL is given instead, if this creates a view.
    pub for_postgres: Option<String>,
    /// The view that it creates or reads.
    pub view: Option<String>,
    /// Which of Weir's workers is asked. All writes go to the first.
    pub worker: usize,
    pub is_ordered: bool,
    /// Whether the result's names and types are wanted, rather than its rows.
    pub describes: bool,
    /// A read of the whole view, whose failure in PostgreSQL excuses the same failure of this.
    pub may_fail_as: Option<String>,
}

impl Step {
    pub fn new(sql: impl Into<String>) -> Step {
        Step { sql: sql.into(), ..Step::default() }
    }
}

/// The rows of a statement and the count in its tag, or else its error.
type Reply = Result<(Vec<Row>, u64), Failure>;

/// An error. Only its code is compared.
#[derive(Debug)]
pub struct Failure {
    code: String,
    message: String,
}

impl PartialEq for Failure {
    fn eq(&self, other: &Failure) -> bool {
        self.code == other.code
    }
}

pub enum Verdict {
    Rows(Vec<Row>),
    SameError,
    /// Weir would not create the view, for this reason.
    Refused(String),
    /// Weir failed as the whole view does in PostgreSQL.
    FailedWithView,
    /// The two replies.
    Different(String),
}

/// The two databases.
pub struct Pair {
    workers: Vec<Client>,
    oracle: Client,
    cluster: Cluster,
    _postgres: Postgres,
}

/// A cluster with this `--view-memory`. A way of keeping keys may follow that, as in `16MiB/churned`.
pub(crate) fn start_cluster(weir: &Path, view_memory: &str) -> Result<Cluster> {
    let mut words = view_memory.split('/').map(str::to_owned);
    let (view_memory, keeping) = (words.next(), words.next());
    Cluster::start(Options { voters: 1, view_memory, keeping, ..Options::new(weir) })
}

impl Pair {
    /// Starts one voter and three workers of the binary `weir`, and a PostgreSQL.
    pub fn start(weir: &Path, view_memory: &str) -> Result<Pair> {
        let cluster = start_cluster(weir, view_memory)?;
        let postgres = Postgres::start_with(&["fsync=off", "jit=off"], None)?;
        let mut workers: Vec<_> =
            cluster.workers.iter().map(|node| connect(node.sql())).try_collect()?;
        for worker in &mut workers[1..] {
            worker.batch_execute("SET weir.consistency = strict")?;
        }
        Ok(Pair { workers, oracle: postgres.connect()?, cluster, _postgres: postgres })
    }

    /// The cluster, for its metrics and its logs.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// A connection to Weir and one to PostgreSQL, with their names.
    pub(crate) fn both(&mut self) -> [(&'static str, &mut Client); 2] {
        [("Weir", &mut self.workers[0]), ("PostgreSQL", &mut self.oracle)]
    }

    /// Empties both databases.
    pub(crate) fn reset(&mut self) -> Result<()> {
        for client in [&mut self.workers[0], &mut self.oracle] {
            client.batch_execute("ROLLBACK")?;
            let views = (0..crate::VIEWS_PER_ROUND).map(|index| format!("v{index}"));
            client.batch_execute(&format!("DROP TABLE IF EXISTS {} CASCADE", TABLES.join(", ")))?;
            client.batch_execute("DROP TYPE IF EXISTS mood CASCADE")?;
            // What is left reads no table, and may be a view of either kind.
            for view in views {
                let drop = |kind| format!("DROP {kind} IF EXISTS {view} CASCADE");
                (client.batch_execute(&drop("VIEW")))
                    .or_else(|_| client.batch_execute(&drop("MATERIALIZED VIEW")))?;
            }
        }
        Ok(())
    }

    /// How Weir would answer a read.
    pub(crate) fn explain(&mut self, sql: &str) -> Result<String> {
        let lines = weir_harness::text_rows(&mut self.workers[0], &format!("EXPLAIN {sql}"))?;
        Ok(lines.into_iter().flatten().flatten().join("\n"))
    }

    /// The rows that PostgreSQL handles for `sql`, in the steps of its plan that are `counted`.
    pub(crate) fn rows_in_plan(&mut self, sql: &str, counted: fn(&str) -> bool) -> Result<u64> {
        let explain = format!("EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF) {sql}");
        let plan = weir_harness::text_rows(&mut self.oracle, &explain)?;
        let (mut all, mut loops) = (0, 1);
        for line in plan.into_iter().flatten().flatten() {
            let number = |label: &str| -> Option<u64> {
                line.split_once(label)?
                    .1
                    .split(|it: char| !it.is_ascii_digit())
                    .next()?
                    .parse()
                    .ok()
            };
            loops = number("loops=").map_or(loops, |it| if counted(&line) { it } else { 0 });
            let removed = number("Filter: ").filter(|_| line.contains("Rows Removed"));
            all += loops * number("rows=").or(removed).map_or(0, |rows| rows.max(1));
        }
        Ok(all)
    }

    /// Runs a step on both. An error means that one of them could not be reached.
    pub(crate) fn run(&mut self, step: &Step) -> Result<Verdict> {
        let ours = ask(&mut self.workers[step.worker], &step.sql, step).context("Weir")?;
        if let (Some(_), Err(Failure { code, message })) = (&step.for_postgres, &ours)
            && matches!(code.as_str(), "0A000" | "54001")
        {
            return Ok(Verdict::Refused(message.clone()));
        }
        let sql = step.for_postgres.as_ref().unwrap_or(&step.sql);
        let theirs = ask(&mut self.oracle, sql, step).context("PostgreSQL")?;
        if ours == theirs {
            return Ok(ours.map_or(Verdict::SameError, |(rows, _)| Verdict::Rows(rows)));
        }
        if let (Some(all), Err(_)) = (&step.may_fail_as, &ours)
            && ask(&mut self.oracle, all, step)? == ours
        {
            return Ok(Verdict::FailedWithView);
        }
        Ok(Verdict::Different(format!(
            "-- Weir:       {}\n-- PostgreSQL: {}",
            show(&ours),
            show(&theirs)
        )))
    }
}

fn ask(client: &mut Client, sql: &str, step: &Step) -> Result<Reply> {
    let reply = if step.describes { describe(client, sql) } else { execute(client, sql) };
    match reply {
        Ok((mut rows, count)) => {
            if !step.is_ordered && !step.describes {
                rows.sort();
            }
            Ok(Ok((rows, count)))
        }
        Err(error) => match error.as_db_error() {
            Some(error) => Ok(Err(Failure {
                code: error.code().code().into(),
                message: error.message().into(),
            })),
            None => Err(error).with_context(|| sql.to_owned()),
        },
    }
}

fn describe(client: &mut Client, sql: &str) -> Result<(Vec<Row>, u64), postgres::Error> {
    let row = |c: &postgres::Column| vec![Some(c.name().to_owned()), Some(c.type_().to_string())];
    Ok((client.prepare(sql)?.columns().iter().map(row).collect(), 0))
}

fn execute(client: &mut Client, sql: &str) -> Result<(Vec<Row>, u64), postgres::Error> {
    let (mut rows, mut count) = (Vec::new(), 0);
    for message in client.simple_query(sql)? {
        match message {
            SimpleQueryMessage::Row(row) => {
                rows.push(
                    (0..row.len()).map(|column| row.get(column).map(str::to_owned)).collect(),
                );
            }
            SimpleQueryMessage::CommandComplete(tag) => count = tag,
            _ => {}
        }
    }
    Ok((rows, count))
}

fn show(reply: &Reply) -> String {
    let row = |row: &Row| row.iter().map(|value| value.as_deref().unwrap_or("NULL")).join("|");
    match reply {
        Ok((rows, count)) => format!("{count} rows: {}", rows.iter().take(20).map(row).join("  ")),
        Err(Failure { code, message }) => format!("{code} {message}"),
    }
}
