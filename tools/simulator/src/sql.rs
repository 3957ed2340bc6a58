//! The operator's own SQL, which the checker knows nothing of.

use std::{io, ops::Range, time::Duration};

use anyhow::Result;
use futures::SinkExt;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use tokio::task::JoinHandle;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls};

use crate::network::{Name, Network};
use crate::shape::one_of;

const TIMEOUT: Duration = Duration::from_secs(30);

/// The checker's tables: for each, a column that makes any two of the others unique.
const TABLES: [(&str, &str, &[&str]); 3] = [
    ("accounts", "id", &["round", "balance"]),
    ("posts", "id", &["round", "author", "slug", "score"]),
    ("votes", "post", &["round", "voter"]),
];

pub async fn connect(network: &Network, worker: Name) -> Result<Client> {
    connect_as(network, worker, "weir").await
}

pub async fn connect_as(network: &Network, worker: Name, role: &str) -> Result<Client> {
    Ok(connect_with_end(network, worker, role).await?.0)
}

/// Also gives how the connection ends. A client that is idle then gets the worker's last error in no other way.
pub async fn connect_with_end(
    network: &Network,
    worker: Name,
    role: &str,
) -> Result<(Client, JoinHandle<Result<(), tokio_postgres::Error>>)> {
    let socket = network.connect(Name::Outside, &worker.sql_address()).await?;
    let mut login = tokio_postgres::Config::new();
    let (client, driver) = login.user(role).dbname("weir").connect_raw(socket, NoTls).await?;
    Ok((client, tokio::spawn(driver)))
}

/// Runs `text` on a connection of its own.
pub async fn execute(network: Network, worker: Name, text: String) -> Result<()> {
    let call = async { Ok(connect(&network, worker).await?.batch_execute(&text).await?) };
    tokio::time::timeout(TIMEOUT, call).await.map_err(io::Error::from)?
}

/// Adds a row with `n` to the scenes' table `quiet` for each of `ids`, by a staged `COPY`.
pub async fn load(network: Network, worker: Name, ids: Range<usize>, n: usize) -> Result<()> {
    let client = connect(&network, worker).await?;
    client.batch_execute("SET weir.copy = 'staged'").await?;
    let mut rows = Box::pin(client.copy_in("COPY quiet FROM STDIN").await?);
    rows.send(io::Cursor::new(String::from_iter(ids.map(|id| format!("{id}\t{n}\n"))))).await?;
    Ok(rows.as_mut().finish().await.map(drop)?)
}

/// Whether faults excuse an error from [`execute`].
pub fn is_excused(error: &anyhow::Error) -> bool {
    const CODES: [SqlState; 3] = [
        SqlState::T_R_SERIALIZATION_FAILURE,
        SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN,
        SqlState::CANNOT_CONNECT_NOW,
    ];
    let code = error.downcast_ref().and_then(tokio_postgres::Error::code);
    code.is_none_or(|code| CODES.contains(code))
}

/// Creates an index that is never dropped, so that it can be compared with its table in the end.
pub fn create_index(random: &mut StdRng, number: u64) -> String {
    let (table, key, others) = one_of(random, &TABLES);
    let leading = Vec::from_iter(others.choose_multiple(random, 2).copied()).join(", ");
    let unique = if random.random() { "UNIQUE" } else { "" };
    let create = format!("CREATE {unique} INDEX lasting_{number} ON {table} ({leading}, {key})");
    if random.random() {
        return create;
    }
    // A transaction that also writes must hold its migration open, and may die doing so.
    let write =
        format!("CREATE TABLE note_{number} (id int PRIMARY KEY); INSERT INTO note_{number}");
    format!("BEGIN; {write} VALUES (1); {create}; COMMIT")
}
