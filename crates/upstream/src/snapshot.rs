//! Reads the upstream as it was when a slot began, without getting in its way.
//!
//! Each query is a transaction of its own, so a connection that is idle holds no lock. No query stays in the queue of a
//! lock, and one that keeps another session waiting is ended. One more connection holds the snapshot and watches for
//! that. If this worker falls silent, the upstream's own timeouts end them all.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use weir_cluster::Lsn;
use weir_types::{Error, Result};

use crate::POSTPONED;
use crate::catalog::{Shape, literal};
use crate::limits::{MAX_OBSTRUCTION, MAX_STALL, WATCH_INTERVAL};
use crate::slot::{self, NewSlot};
use crate::term::Term;
use crate::wire::{Connection, lost, number};

/// Each reader's process at the upstream, with whether it has been ended for being in the way.
type Processes = Arc<Mutex<BTreeMap<u32, bool>>>;

/// The snapshot of a slot.
pub struct Snapshot {
    term: Term,
    /// It has the transactions that commit before this.
    pub end: Lsn,
    /// The upstream's process that holds it.
    pub holder: u32,
    name: String,
    idle: Mutex<Vec<Reader>>,
    processes: Processes,
    /// When it was last given a query.
    used: Arc<Mutex<Instant>>,
    _watcher: JoinSet<Result<Infallible>>,
}

/// A connection in a transaction at the snapshot. One that has met no error is to be [put back](Snapshot::put_back).
pub struct Reader {
    pub connection: Connection,
    pid: u32,
    processes: Processes,
}

const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

fn begin_at(snapshot: &str) -> String {
    format!("{BEGIN}; SET TRANSACTION SNAPSHOT {}", literal(snapshot))
}

impl Snapshot {
    /// Takes the snapshot of `slot` from the `replication` connection that has made it, which is then idle.
    pub async fn take_over(
        term: &Term,
        slot: &NewSlot,
        replication: &mut Connection,
    ) -> Result<Snapshot> {
        let mut holder = term.connect().await?;
        let export =
            format!("{}; SELECT pg_export_snapshot(), pg_backend_pid()", begin_at(&slot.snapshot));
        let [name, pid] = holder.values(&export).await.map_err(|it| lost(&it.message))?;
        replication.query("IDENTIFY_SYSTEM").await?;
        Ok(Snapshot::held_by((holder, number(&pid)?), term, name, slot.start))
    }

    /// Takes one of no slot through `holder`, and gives its `pg_snapshot` too. It may lack some commits before its `end`.
    pub async fn present(term: &Term, mut holder: Connection) -> Result<(Snapshot, String)> {
        let sql = "SELECT pg_export_snapshot(), pg_backend_pid(), pg_current_snapshot(), pg_current_wal_insert_lsn()";
        let [name, pid, xids, end] = holder.values(&format!("{BEGIN}; {sql}")).await?;
        Ok((Snapshot::held_by((holder, number(&pid)?), term, name, slot::parse_lsn(&end)?), xids))
    }

    fn held_by(
        (connection, holder): (Connection, u32),
        term: &Term,
        name: String,
        end: Lsn,
    ) -> Snapshot {
        let (idle, processes, mut watcher) =
            (Mutex::default(), Processes::default(), JoinSet::new());
        let used = Arc::new(Mutex::new(Instant::now()));
        watcher.spawn(watch(connection, processes.clone(), used.clone()));
        Snapshot { term: term.clone(), end, holder, name, idle, processes, used, _watcher: watcher }
    }

    pub async fn reader(&self) -> Result<Reader> {
        *self.used.lock() = Instant::now();
        let idle = self.idle.lock().pop();
        let mut reader = match idle {
            Some(reader) => reader,
            None => {
                let mut connection = self.term.connect_impatiently().await?;
                let sql = "SET max_parallel_workers_per_gather = 0; SET tcp_user_timeout = '30s'; SELECT pg_backend_pid()";
                let [pid] = connection.values(sql).await?;
                let (pid, processes) = (number(&pid)?, self.processes.clone());
                processes.lock().insert(pid, false);
                Reader { connection, pid, processes }
            }
        };
        // That fails only if the snapshot has gone with its connection.
        let begun = reader.connection.query(&begin_at(&self.name)).await;
        begun.map_err(|error| reader.explain(lost(&error.message)))?;
        Ok(reader)
    }

    /// Ends the transaction of `reader`, and so its locks.
    pub async fn put_back(&self, mut reader: Reader) {
        if reader.connection.query("ROLLBACK").await.is_ok() && !reader.has_given_way() {
            self.idle.lock().push(reader);
        }
    }

    /// Those of all the published tables.
    pub async fn shapes(&self) -> Result<Vec<Shape>> {
        let mut reader = self.reader().await?;
        let shapes = Shape::fetch_all(&mut reader.connection, &self.term.definition).await?;
        self.put_back(reader).await;
        Ok(shapes)
    }
}

impl Reader {
    fn has_given_way(&self) -> bool {
        self.processes.lock().get(&self.pid) == Some(&true)
    }

    /// What an `error` of its connection means.
    pub fn explain(&self, error: Error) -> Error {
        match self.has_given_way() {
            true => Error::new(POSTPONED, "its copy has given way to a statement of the upstream"),
            false => error,
        }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.processes.lock().remove(&self.pid);
    }
}

/// Ends the `processes` that keep others waiting for a table. Whoever waits only for a transaction to end, as
/// `CREATE INDEX CONCURRENTLY` does, has nobody queued behind it. The snapshot is given up for that only if it is not being `used`.
async fn watch(
    mut connection: Connection,
    processes: Processes,
    used: Arc<Mutex<Instant>>,
) -> Result<Infallible> {
    let mut obstacles = BTreeMap::<u32, Instant>::new();
    loop {
        sleep(WATCH_INTERVAL).await;
        let waiters = "SELECT 1 FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))";
        let is_stalled = used.lock().elapsed() >= MAX_STALL;
        if is_stalled && !connection.query(waiters).await?.is_empty() {
            return Err(lost("a copy that had stalled was in the way"));
        }
        let sql = "SELECT DISTINCT unnest(pg_blocking_pids(pid)) FROM pg_locks \
            WHERE NOT granted AND locktype = 'relation' AND mode = 'AccessExclusiveLock'";
        let pids: Vec<u32> =
            connection.query(sql).await?.iter().flatten().map(|it| number(it)).try_collect()?;
        let since = |pid| obstacles.get(&pid).copied().unwrap_or_else(Instant::now);
        obstacles = pids.into_iter().map(|pid| (pid, since(pid))).collect();
        for (pid, since) in &obstacles {
            if since.elapsed() >= MAX_OBSTRUCTION
                && processes.lock().get_mut(pid).map(|is_ended| *is_ended = true).is_some()
            {
                connection.query(&format!("SELECT pg_terminate_backend({pid})")).await?;
            }
        }
    }
}
