//! The system under load, and the unhurried things done to it: running statements, and adding views.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result};
use postgres::Client;
use postgres::error::SqlState;
use weir_harness::{Cluster, Node, Postgres, wait_for};

use crate::loading::Loading;
use crate::login::Login;
use crate::views::{System, View};

/// Where the load goes.
#[derive(Clone, Debug)]
pub struct Target {
    /// What it is.
    pub system: System,
    /// How reports describe it. It should state the cores.
    pub label: String,
    /// The servers. Any one can take any statement.
    pub sql: Vec<SocketAddr>,
    /// Who connects to them.
    pub login: Login,
    /// The workers' HTTP ports, for the miss ratio. May be empty.
    pub http: Vec<SocketAddr>,
    /// Where reads look first, if anywhere.
    pub cache: Option<Cache>,
    /// How a site is created in it.
    pub loading: Loading,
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
            login: Login::default(),
            http: cluster.workers.iter().map(Node::http).collect(),
            cache: None,
            loading: Loading::default(),
        }
    }

    /// A local PostgreSQL.
    pub fn postgres(postgres: &Postgres) -> Target {
        let label = "PostgreSQL".to_owned();
        Target {
            system: System::Postgres,
            label,
            sql: vec![postgres.sql()],
            login: Login::default(),
            http: Vec::new(),
            cache: None,
            loading: Loading::default(),
        }
    }

    /// A connection to the next server in turn that is up.
    pub fn connect(&self) -> Result<Client> {
        static TURN: AtomicUsize = AtomicUsize::new(0);
        self.connect_from(TURN.fetch_add(1, Ordering::Relaxed))
    }

    /// A connection to the first server that is up, going round from the one with this number.
    pub(crate) fn connect_from(&self, server: usize) -> Result<Client> {
        let mut servers = self.sql.iter().cycle().skip(server % self.sql.len());
        wait_for("a server", || self.login.connect(*servers.next().expect("there is a server")))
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

/// The server's code for an error, if that is where it came from.
pub(crate) fn sqlstate(error: &anyhow::Error) -> Option<&SqlState> {
    error.downcast_ref::<postgres::Error>()?.code()
}

/// Whether the connection was lost, or the server said to try again.
pub(crate) fn is_transient(error: &postgres::Error) -> bool {
    error.code().is_none_or(|state| is_retryable(state.code()))
}

/// Whether a SQLSTATE means a conflict, an unknown outcome, or a server that cannot answer now.
pub(crate) fn is_retryable(code: &str) -> bool {
    code.starts_with("40") || code.starts_with("57P")
}
