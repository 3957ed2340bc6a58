//! The system under load, and the unhurried things done to it: creating the site, and adding views.

use std::io::Write;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use anyhow::{Context, Result};
use postgres::Client;
use postgres::error::SqlState;
use weir_harness::{Cluster, Node, Postgres, connect, wait_for};

use crate::event::TABLES;
use crate::site::Site;
use crate::views::{System, View};

const LOADERS: usize = 8;
/// About 5,000 rows, in one COPY for each table.
const IDS_PER_BATCH: u64 = 200;

/// Where the load goes.
#[derive(Clone, Debug)]
pub struct Target {
    /// What it is.
    pub system: System,
    /// How reports describe it. It should state the cores.
    pub label: String,
    /// The servers. Any one can take any statement.
    pub sql: Vec<SocketAddr>,
    /// The workers' HTTP ports, for the miss ratio. May be empty.
    pub http: Vec<SocketAddr>,
}

impl Target {
    /// A local cluster.
    pub fn weir(cluster: &Cluster) -> Target {
        Target {
            system: System::Weir,
            label: format!("Weir, {} workers", cluster.workers.len()),
            sql: cluster.workers.iter().map(Node::sql).collect(),
            http: cluster.workers.iter().map(Node::http).collect(),
        }
    }

    /// A local PostgreSQL.
    pub fn postgres(postgres: &Postgres) -> Target {
        let label = "PostgreSQL".to_owned();
        Target { system: System::Postgres, label, sql: vec![postgres.sql()], http: Vec::new() }
    }

    /// A connection to the next server in turn that is up.
    pub fn connect(&self) -> Result<Client> {
        static TURN: AtomicUsize = AtomicUsize::new(0);
        let next = || self.sql[TURN.fetch_add(1, Ordering::Relaxed) % self.sql.len()];
        wait_for("a server", || connect(next()))
    }

    /// Runs statements that are harmless to repeat, trying each until it is acknowledged.
    pub fn execute_all(&self, statements: &[String]) -> Result<()> {
        let mut client = self.connect()?;
        statements.iter().try_for_each(|sql| {
            let outcome = wait_for("an acknowledgement", || match client.batch_execute(sql) {
                Err(error) if is_transient(&error) => {
                    client = self.connect()?;
                    Err(error.into())
                }
                outcome => Ok(outcome),
            });
            outcome?.with_context(|| sql.clone())
        })
    }

    /// Creates the tables, fills them, and creates the views. Reports how many ids are loaded.
    pub fn create_site(&self, site: &Site, progress: impl Fn(u64, u64) + Sync) -> Result<()> {
        let mut client = self.connect()?;
        client
            .batch_execute(include_str!("../sql/tables.sql"))
            .context("cannot create the tables")?;
        let next_id = AtomicU64::new(1);
        let load = || -> Result<()> {
            let mut client = self.connect()?;
            loop {
                let first = next_id.fetch_add(IDS_PER_BATCH, Ordering::Relaxed);
                if first > site.accounts {
                    return Ok(());
                }
                let last = site.accounts.min(first + IDS_PER_BATCH - 1);
                copy_batch(&mut client, site, first..=last)?;
                progress(last, site.accounts);
            }
        };
        std::thread::scope(|scope| {
            let loaders: Vec<_> = (0..LOADERS).map(|_| scope.spawn(load)).collect();
            loaders.into_iter().try_for_each(|loader| loader.join().expect("no loader panics"))
        })?;
        View::initial().iter().try_for_each(|view| self.create_view(view))?;
        if self.system == System::Postgres {
            self.execute_all(&["VACUUM ANALYZE".to_owned(), "CHECKPOINT".to_owned()])?;
        }
        Ok(())
    }

    /// Returns when the view can be read, even if the server that was asked for it dies meanwhile.
    pub fn create_view(&self, view: &View) -> Result<()> {
        let created = self.execute_all(&view.create(self.system));
        if created.as_ref().err().and_then(sqlstate) != Some(&SqlState::DUPLICATE_TABLE) {
            return created;
        }
        // An attempt whose outcome was unknown has taken the name, and its migration goes on.
        wait_for(view.name, || Ok(self.connect()?.batch_execute(&view.read_of(1))?))
    }
}

fn copy_batch(client: &mut Client, site: &Site, ids: impl Iterator<Item = u64>) -> Result<()> {
    let mut tables = TABLES.map(|_| String::new());
    for id in ids {
        site.initial_rows(id, |event| {
            let text = &mut tables[event.kind()];
            for field in event.fields(site) {
                text.extend([field.as_deref().unwrap_or("\\N"), "\t"]);
            }
            text.pop();
            text.push('\n');
        });
    }
    for (table, rows) in TABLES.iter().zip(tables).filter(|(_, rows)| !rows.is_empty()) {
        let mut writer = client.copy_in(&format!("COPY {table} FROM STDIN"))?;
        writer.write_all(rows.as_bytes())?;
        writer.finish().with_context(|| format!("cannot load {table}"))?;
    }
    Ok(())
}

/// The server's code for an error, if that is where it came from.
pub(crate) fn sqlstate(error: &anyhow::Error) -> Option<&SqlState> {
    error.downcast_ref::<postgres::Error>()?.code()
}

/// Whether the connection was lost, or the server said to try again.
fn is_transient(error: &postgres::Error) -> bool {
    error.code().is_none_or(|state| is_retryable(state.code()))
}

/// Whether a SQLSTATE means a conflict, an unknown outcome, or a server that cannot answer now.
pub(crate) fn is_retryable(code: &str) -> bool {
    code.starts_with("40") || code.starts_with("57P")
}
