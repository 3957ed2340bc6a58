//! Real processes for tests and tools: a Weir [`Cluster`], and a [`Postgres`] to compare it with.
//!
//! Any number of them can run at once, in one process or in many, and dropping one ends its
//! processes and removes its files. The harness knows Weir only by its public interface: the command
//! line, the SQL port and the HTTP port. Every call blocks.

mod cluster;
mod load;
mod metrics;
mod network;
mod node;
mod oracle;
mod ports;
mod random_ddl;
mod random_sql;
mod redis;
mod s3;

use std::net::SocketAddr;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

pub use crate::cluster::{Cluster, Options};
pub use crate::load::LoadWatch;
pub use crate::metrics::{Metrics, http_get};
pub use crate::node::Node;
pub use crate::oracle::Postgres;
pub use crate::ports::Ports;
pub use crate::random_ddl::random_ddl;
pub use crate::random_sql::RandomSql;
pub use crate::redis::Redis;
pub use crate::s3::S3;

/// How long [`wait_for`] waits: enough for a busy two-core machine, so that reaching it means "never".
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Tries `attempt` until it succeeds. After [`PATIENCE`], gives its last error.
pub fn wait_for<T>(what: &str, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let started = Instant::now();
    loop {
        match attempt() {
            Err(_) if started.elapsed() < PATIENCE => std::thread::sleep(Duration::from_millis(50)),
            outcome => return outcome.with_context(|| format!("gave up waiting for {what}")),
        }
    }
}

/// Connects as user `weir` to database `weir`, which both a worker and a [`Postgres`] accept.
pub fn connect(address: SocketAddr) -> Result<postgres::Client> {
    postgres::Config::new()
        .hostaddr(address.ip())
        .port(address.port())
        .user("weir")
        .dbname("weir")
        .connect_timeout(Duration::from_secs(5))
        .connect(postgres::NoTls)
        .with_context(|| format!("cannot connect to {address}"))
}

/// The rows of a query, as the server printed them. NULL is `None`.
pub fn text_rows(client: &mut postgres::Client, sql: &str) -> Result<Vec<Vec<Option<String>>>> {
    let messages = client.simple_query(sql).with_context(|| sql.to_owned())?;
    let rows = messages.iter().filter_map(|message| match message {
        postgres::SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|column| row.get(column).map(str::to_owned)).collect())
        }
        _ => None,
    });
    Ok(rows.collect())
}

/// A command for `program`, confined to `cores` (a list such as `0-3,8`) if there are any.
fn on_cores(program: &std::path::Path, cores: Option<&str>) -> Command {
    let Some(cores) = cores else { return Command::new(program) };
    let mut command = Command::new("taskset");
    command.args(["--cpu-list", cores]).arg(program);
    command
}
