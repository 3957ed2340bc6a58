//! The system under load, and the unhurried things done to it: creating the site, and adding views.

use std::io::Write;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use anyhow::{Context, Result};
use postgres::Client;
use postgres::error::SqlState;
use weir_harness::{Cluster, Node, Postgres, connect, wait_for};

use crate::event::TABLES;
use crate::site::Site;
use crate::tables::{DEFINITIONS, Table};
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
    /// Where reads look first, if anywhere.
    pub cache: Option<Cache>,
}

/// Redis servers that hold answers. A read that finds none asks the database, and leaves one.
#[derive(Clone, Debug)]
pub struct Cache {
    /// Each has its share of the keys.
    pub servers: Vec<SocketAddr>,
    /// Whether an entry goes just before it could be stale. If not, nothing may be written.
    pub expires: bool,
}

impl Target {
    /// A local cluster.
    pub fn weir(cluster: &Cluster) -> Target {
        Target {
            system: System::Weir,
            label: format!("Weir, {} workers", cluster.workers.len()),
            sql: cluster.workers.iter().map(Node::sql).collect(),
            http: cluster.workers.iter().map(Node::http).collect(),
            cache: None,
        }
    }

    /// A local PostgreSQL.
    pub fn postgres(postgres: &Postgres) -> Target {
        let label = "PostgreSQL".to_owned();
        Target {
            system: System::Postgres,
            label,
            sql: vec![postgres.sql()],
            http: Vec::new(),
            cache: None,
        }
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
        if site.is_large() {
            client.batch_execute(DEFINITIONS).context("cannot create the large site's tables")?;
        }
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
        View::of(site).iter().try_for_each(|view| self.create_view(view))?;
        if self.system == System::Postgres {
            let indexes = site.large_tables().iter().flat_map(Table::indexes);
            self.execute_all(&indexes.collect::<Vec<_>>())?;
            self.execute_all(&["VACUUM ANALYZE".to_owned(), "CHECKPOINT".to_owned()])?;
        }
        Ok(())
    }

    /// Drops a view, if it exists.
    pub fn remove_view(&self, view: &View) -> Result<()> {
        self.execute_all(&view.remove(self.system))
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

/// Loads the rows of some accounts and stories, and a like share of every other table.
fn copy_batch(client: &mut Client, site: &Site, ids: RangeInclusive<u64>) -> Result<()> {
    let mut tables: Vec<_> = site.tables().map(|_| String::new()).collect();
    let mut add = |table: usize, fields: &[Option<String>]| {
        let text = &mut tables[table];
        for field in fields {
            text.extend([field.as_deref().unwrap_or("\\N"), "\t"]);
        }
        text.pop();
        text.push('\n');
    };
    for id in ids.clone() {
        site.initial_rows(id, |event| {
            event.steps(site).iter().for_each(|insert| add(insert.statement.id, &insert.fields));
        });
    }
    for (index, table) in site.large_tables().iter().enumerate() {
        let share = |accounts| accounts * table.initial_rows(site) / site.accounts;
        for id in share(ids.start() - 1) + 1..=share(*ids.end()) {
            add(TABLES.len() + index, &table.row(site, id, None));
        }
    }
    for (table, rows) in site.tables().zip(tables).filter(|(_, rows)| !rows.is_empty()) {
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
