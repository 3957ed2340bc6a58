//! A drill: one schema change under writes, in the course of which nodes are killed.
//!
//! Whoever runs it does the killing, and the healing. The change must then be there in full or not at
//! all, as its client was told; every index and view must match its table; and no write may be lost.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::SinkExt;
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::Connect;

const ROWS: u64 = 600;
const GROUPS: u64 = 20;
/// Slow enough for a backfill to be caught in the middle.
const BACKFILL_RATE: u64 = 400;
const TIMEOUT: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(20);
/// Together, more than a small worker can hold for a statement.
const COPY_ROWS: usize = 1100;
const COPY_ROW_BYTES: usize = 16 << 10;

/// A kind of schema change.
#[derive(Clone, Copy, Debug)]
pub struct Change {
    /// What it is.
    pub name: &'static str,
    sql: &'static str,
    /// Queries that each give one answer before it and another after, unless it is bound to fail.
    signs: &'static [&'static str],
    /// Pairs of queries that agree once it is there.
    agreements: &'static [(&'static str, &'static str)],
}

const HAS_I: &str = "SELECT count(*) FROM pg_class WHERE relname = 'i'";
const INDEXES: &str = "SELECT count(*) FROM pg_index";
const BY_B: (&str, &str) = (
    "SELECT id, a FROM t WHERE b IN (SELECT b FROM t) ORDER BY id",
    "SELECT id, a FROM t ORDER BY id",
);
/// These agree whatever has happened.
const AGREEMENTS: &[(&str, &str)] = &[
    ("SELECT n FROM v WHERE a = 3", "SELECT count(*) FROM t WHERE a + 0 = 3"),
    ("SELECT n FROM u_count", "SELECT count(*) FROM u"),
    ("SELECT n FROM u_by_a WHERE a = 1", "SELECT count(*) FROM u WHERE a + 0 = 1 GROUP BY a"),
];

/// Every kind.
pub const CHANGES: &[Change] = &[
    Change { name: "index", sql: "CREATE INDEX i ON t (b)", signs: &[HAS_I], agreements: &[BY_B] },
    Change {
        name: "unique index",
        sql: "CREATE UNIQUE INDEX i ON t (b)",
        signs: &[HAS_I],
        agreements: &[BY_B],
    },
    Change {
        name: "unique index that fails",
        sql: "CREATE UNIQUE INDEX i ON t (a)",
        signs: &[HAS_I],
        agreements: &[(HAS_I, "SELECT 0")],
    },
    Change {
        name: "keyed view",
        sql: "CREATE MATERIALIZED VIEW w WITH (key = 'b') AS SELECT b, id FROM t",
        signs: &["SELECT count(*) FROM w WHERE b = 0"],
        agreements: &[BY_B, ("SELECT id FROM w WHERE b = 9", "SELECT id FROM t WHERE b + 0 = 9")],
    },
    Change {
        name: "whole view",
        sql: "CREATE MATERIALIZED VIEW w AS SELECT a, sum(b) AS s FROM t GROUP BY a",
        signs: &["SELECT count(*) FROM w"],
        agreements: &[(
            "SELECT * FROM w ORDER BY a",
            "SELECT a, sum(b) FROM t GROUP BY a ORDER BY a",
        )],
    },
    Change {
        name: "replaced view",
        sql: "CREATE OR REPLACE MATERIALIZED VIEW v WITH (key = 'a') AS
              SELECT t.a, count(*) AS n, sum(o.id) AS s FROM t JOIN t o ON o.b = t.id GROUP BY t.a",
        signs: &["SELECT count(s) FROM v WHERE a = 3"],
        agreements: &[("SELECT s FROM v WHERE a = 3", "SELECT sum(id) FROM t WHERE a + 0 = 3")],
    },
    Change {
        name: "several statements",
        sql: "ALTER TABLE t ADD c int NOT NULL DEFAULT 7 CHECK (c > 0); CREATE INDEX i ON t (c, b);
              ALTER TABLE u ADD FOREIGN KEY (a) REFERENCES t; CREATE TABLE w (id int PRIMARY KEY)",
        signs: &[HAS_I, "SELECT min(c) FROM t", "SELECT count(*) FROM w"],
        agreements: &[("SELECT count(*) FROM t WHERE c = 7", "SELECT count(*) FROM t")],
    },
    Change {
        name: "with rows",
        sql: "BEGIN; CREATE INDEX i ON t (b); INSERT INTO u VALUES (-1, 1); COMMIT",
        signs: &[HAS_I, "SELECT count(*) FROM u"],
        agreements: &[BY_B],
    },
    Change {
        name: "drop",
        sql: "DROP TABLE w0 CASCADE",
        signs: &["SELECT * FROM w0", "SELECT * FROM w0_count"],
        agreements: &[],
    },
    Change {
        name: "truncate",
        sql: "TRUNCATE u, w0",
        signs: &["SELECT count(*) FROM u", "SELECT * FROM w0_count"],
        agreements: &[("SELECT count(*) FROM u", "SELECT 0")],
    },
    Change {
        name: "large copy",
        sql: "COPY u FROM STDIN",
        signs: &["SELECT count(*) FROM u", "SELECT max(id) FROM u"],
        agreements: &[("SELECT count(*) FROM u", "SELECT 1150")],
    },
];

/// What the client that asked for the change was told.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Told {
    /// That it is complete.
    Done,
    /// That it failed, with this code.
    Failed(String),
    /// Nothing, or that the outcome is unknown.
    Nothing,
}

/// One run of one change.
pub struct Drill<C> {
    cluster: C,
    change: Change,
    /// What the signs said before.
    before: Vec<String>,
    indexes_before: String,
    next_id: Cell<u64>,
    acknowledged: RefCell<BTreeSet<u64>>,
    /// Errors that a writer should never get.
    complaints: RefCell<Vec<String>>,
}

impl<C: Connect> Drill<C> {
    /// Makes the tables afresh, on a healthy cluster.
    pub async fn set_up(cluster: C, change: Change) -> Result<Self, String> {
        let client = connect(&cluster, 0).await?;
        let rate = format!("ALTER SYSTEM SET weir.max_backfill_rate = {BACKFILL_RATE}");
        let statements = [
            "DROP TABLE IF EXISTS t, u, w0 CASCADE; DROP TABLE IF EXISTS w",
            "CREATE TABLE t (id bigint PRIMARY KEY, a bigint, b bigint);
             CREATE TABLE u (id bigint PRIMARY KEY, a bigint, filler text);
             CREATE TABLE w0 (id int PRIMARY KEY);
             CREATE MATERIALIZED VIEW v WITH (key = 'a') AS SELECT a, count(*) AS n FROM t GROUP BY a;
             CREATE MATERIALIZED VIEW u_by_a WITH (key = 'a') AS SELECT a, count(*) AS n FROM u GROUP BY a;
             CREATE MATERIALIZED VIEW u_count AS SELECT count(*) AS n FROM u;
             CREATE MATERIALIZED VIEW w0_count AS SELECT count(*) AS n FROM w0",
            &format!("INSERT INTO t SELECT g, g % {GROUPS}, g FROM generate_series(0, {ROWS} - 1) g"),
            "INSERT INTO u SELECT g, 1 FROM generate_series(1, 50) g; INSERT INTO w0 VALUES (1)",
            &rate,
        ];
        for sql in statements {
            client.batch_execute(sql).await.map_err(|error| format!("{sql}: {error:?}"))?;
        }
        // This also has the views hold keys.
        agree(&client, AGREEMENTS).await?;
        let (acknowledged, complaints) = Default::default();
        let (before, indexes_before) =
            (answers(&client, change.signs).await?, answer(&client, INDEXES).await?);
        Ok(Self {
            cluster,
            change,
            before,
            indexes_before,
            next_id: ROWS.into(),
            acknowledged,
            complaints,
        })
    }

    /// Asks `worker` for the change, once.
    pub async fn attempt(&self, worker: usize) -> Told {
        let Ok(client) = connect(&self.cluster, worker).await else { return Told::Nothing };
        let copy = async {
            let mut sink = pin!(client.copy_in(self.change.sql).await?);
            let filler = "x".repeat(COPY_ROW_BYTES);
            for id in 0..COPY_ROWS {
                sink.feed(Bytes::from(format!("{}\t1\t{filler}\n", 100 + id))).await?;
            }
            sink.finish().await.map(drop)
        };
        let outcome = match self.change.sql.starts_with("COPY") {
            true => copy.await,
            false => client.batch_execute(self.change.sql).await,
        };
        match outcome.map_err(|error| error.code().map(|code| code.code().to_owned())) {
            Ok(()) => Told::Done,
            Err(Some(code)) if !["40003", "57P01"].contains(&code.as_str()) => Told::Failed(code),
            Err(_) => Told::Nothing,
        }
    }

    /// Inserts, moves and deletes rows until `stop` says so.
    pub async fn write(&self, stop: impl Fn() -> bool) {
        for worker in self.cluster.workers().into_iter().cycle().take_while(|_| !stop()) {
            sleep(PAUSE).await;
            let Ok(client) = connect(&self.cluster, worker).await else { continue };
            let id = self.next_id.replace(self.next_id.get() + 1);
            // The rows below this are referred to, or named by a sign.
            let old = GROUPS + id * 7919 % (ROWS - GROUPS - 1);
            let statements = [
                format!("INSERT INTO t VALUES ({id}, {id} % {GROUPS}, {id})"),
                format!("UPDATE t SET a = (a + 1) % {GROUPS} WHERE id = {old}"),
                format!("DELETE FROM t WHERE id = {old} + 1"),
            ];
            for sql in statements {
                match timeout(TIMEOUT, client.batch_execute(&sql)).await {
                    Ok(Ok(())) => _ = self.acknowledged.borrow_mut().insert(id),
                    Ok(Err(error))
                        if error
                            .code()
                            .is_some_and(|c| !["40003", "57P01", "57P03"].contains(&c.code())) =>
                    {
                        return self.complaints.borrow_mut().push(format!("{sql}: {error:?}"));
                    }
                    _ => break,
                }
            }
        }
    }

    /// Whether no migration is running.
    pub async fn is_over(&self) -> bool {
        self.phase().await.is_ok_and(|phase| phase.is_empty())
    }

    /// The phase of the running migration, or nothing.
    pub async fn phase(&self) -> Result<String, String> {
        answer(&connect(&self.cluster, 0).await?, "SELECT phase FROM weir_migrations").await
    }

    /// Checks every worker's answers, once the cluster is healthy, the migration over and nobody
    /// writing. Says whether the change is there.
    pub async fn verify(&self, told: &Told) -> Result<bool, String> {
        if let Some(complaint) = self.complaints.borrow().first() {
            return Err(format!("a write failed: {complaint}"));
        }
        let workers = self.cluster.workers().into_iter().map(|worker| self.inspect(worker));
        let seen: BTreeSet<bool> = try_join_all(workers).await?.into_iter().flatten().collect();
        match (Vec::from_iter(seen).as_slice(), told) {
            ([true], Told::Done | Told::Nothing) => Ok(true),
            ([false], Told::Nothing) => Ok(false),
            ([false], Told::Failed(code))
                if ["23505", "40001", "57P03"].contains(&code.as_str()) =>
            {
                Ok(false)
            }
            (there, _) => {
                Err(format!("the client was told {told:?}, and the change is there: {there:?}"))
            }
        }
    }

    /// Checks one worker, and says of each sign whether it shows the change.
    async fn inspect(&self, worker: usize) -> Result<Vec<bool>, String> {
        let client = connect(&self.cluster, worker).await?;
        let signs = answers(&client, self.change.signs).await?;
        let seen: Vec<bool> =
            signs.iter().zip(&self.before).map(|(now, before)| now != before).collect();
        agree(&client, AGREEMENTS).await?;
        if seen.contains(&true) {
            agree(&client, self.change.agreements).await?;
        } else if answer(&client, INDEXES).await? != self.indexes_before {
            return Err("an index was left behind".into());
        }
        let ids = answer(&client, &format!("SELECT id FROM t WHERE id >= {ROWS}")).await?;
        let ids: BTreeSet<u64> = ids.split_whitespace().flat_map(str::parse).collect();
        if let Some(lost) = self.acknowledged.borrow().difference(&ids).next() {
            return Err(format!("the row {lost} was lost"));
        }
        Ok(seen)
    }
}

async fn connect(cluster: &impl Connect, worker: usize) -> Result<Client, String> {
    let handshake = async {
        let stream = cluster.connect(worker).await.ok()?;
        let mut config = tokio_postgres::Config::new();
        config.user("weir").dbname("weir").options("-c weir.consistency=strict");
        config.connect_raw(stream, NoTls).await.ok()
    };
    let connected = timeout(TIMEOUT, handshake).await.ok().flatten();
    let (client, socket) = connected.ok_or_else(|| format!("cannot connect to worker {worker}"))?;
    tokio::spawn(socket);
    Ok(client)
}

/// A query's values, or the code for a name that does not exist. A refusal is tried again.
async fn answer(client: &Client, sql: &str) -> Result<String, String> {
    let ask = async {
        loop {
            match client.simple_query(sql).await {
                Err(error) if error.code().is_some_and(|code| code.code() == "57P03") => {
                    sleep(PAUSE).await
                }
                outcome => return outcome,
            }
        }
    };
    let messages = match timeout(TIMEOUT, ask).await.map_err(|_| format!("{sql}: no answer"))? {
        Ok(messages) => messages,
        Err(error) => {
            let missing = error
                .code()
                .map(|code| code.code())
                .filter(|code| ["42P01", "42703"].contains(code));
            return missing.map(str::to_owned).ok_or_else(|| format!("{sql}: {error:?}"));
        }
    };
    let rows = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|column| row.get(column).unwrap_or("NULL")))
        }
        _ => None,
    });
    Ok(rows.flatten().collect::<Vec<_>>().join(" "))
}

async fn answers(client: &Client, queries: &[&str]) -> Result<Vec<String>, String> {
    try_join_all(queries.iter().map(|sql| answer(client, sql))).await
}

async fn agree(client: &Client, pairs: &[(&str, &str)]) -> Result<(), String> {
    for (first, second) in pairs {
        let (a, b) = (answer(client, first).await?, answer(client, second).await?);
        if a != b {
            return Err(format!("{first} gives {a:.200}, but {second} gives {b:.200}"));
        }
    }
    Ok(())
}
