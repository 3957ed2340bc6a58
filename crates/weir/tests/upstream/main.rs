//! Subscriptions, each against a real PostgreSQL.
//!
//! A read of tables waits for all that the upstream has committed. So these tests compare the first answer that Weir
//! gives, and try again only if it refuses.

#[path = "../releases/build.rs"]
mod build;
#[allow(dead_code, reason = "the tests of sessions use the rest")]
#[path = "../sessions/client.rs"]
mod client;
mod collations;
mod cutover;
mod defaults;
mod failures;
mod generated;
mod harm;
mod health;
mod history;
mod identity;
mod inventory;
mod link;
mod meaning;
mod migrations;
mod partitions;
mod reads;
mod replica_identities;
mod rows;
mod schema;
mod setup;
mod sizes;
mod standby;
mod tls;
mod upgrade;

use std::time::Instant;

use anyhow::ensure;
use postgres::Client;
use postgres::error::{DbError, SqlState};
use weir_harness::{Cluster, Options, PATIENCE, Postgres, text_rows, wait_for};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");

/// A PostgreSQL and a cluster, with a connection to each.
struct Pair {
    upstream: Client,
    weir: Client,
    cluster: Cluster,
    postgres: Postgres,
}

fn start_postgres() -> Postgres {
    let settings =
        ["fsync=off", "wal_level=logical", "autovacuum=off", "max_prepared_transactions=1"];
    let postgres = Postgres::start_with(&settings, None).unwrap();
    configure(&postgres, "max_slot_wal_keep_size", "10GB");
    postgres
}

/// Sets a setting of the server, and waits until new sessions have it.
fn configure(postgres: &Postgres, name: &str, value: &str) {
    let mut client = postgres.connect().unwrap();
    client.batch_execute(&format!("ALTER SYSTEM SET {name} = '{value}'")).unwrap();
    client.batch_execute("SELECT pg_reload_conf()").unwrap();
    wait_for(name, || {
        ensure!(answer(&mut client, &format!("SHOW {name}"))? == value);
        Ok(())
    })
    .unwrap();
}

fn small() -> Options {
    Options { voters: 1, workers: 1, ..Options::new(WEIR) }
}

impl Pair {
    /// The upstream has run `sql`, and nothing follows it yet.
    fn apart(options: Options, sql: &str) -> Pair {
        let (postgres, cluster) = std::thread::scope(|scope| {
            let cluster = scope.spawn(|| Cluster::start(options).unwrap());
            (start_postgres(), cluster.join().unwrap())
        });
        let (mut upstream, weir) =
            (postgres.connect().unwrap(), cluster.workers[0].connect().unwrap());
        upstream.batch_execute(sql).unwrap();
        Pair { upstream, weir, cluster, postgres }
    }

    /// A cluster that follows all the tables which `sql` makes, and any later ones.
    fn following(options: Options, sql: &str) -> Pair {
        let mut pair =
            Pair::apart(options, &format!("{sql}; CREATE PUBLICATION site FOR ALL TABLES"));
        pair.subscribe();
        pair
    }

    /// The same, through a publication that Weir manages.
    fn managing(sql: &str) -> Pair {
        let mut pair = Pair::apart(small(), sql);
        pair.here(&format!("{} WITH (manage_publication)", pair.subscription()));
        pair
    }

    /// The upstream is a database that has been made with these `options` and has run `sql`. Weir manages its publication.
    fn managing_database(options: &str, sql: &str) -> Pair {
        let mut pair =
            Pair::apart(small(), &format!("CREATE DATABASE site TEMPLATE template0 {options}"));
        let url = format!("postgres://weir@{}/site", pair.postgres.sql());
        pair.upstream = Client::connect(&url, postgres::NoTls).unwrap();
        pair.there(sql);
        pair.here(&format!(
            "CREATE SUBSCRIPTION site CONNECTION '{url}' PUBLICATION site WITH (manage_publication)"
        ));
        pair
    }

    /// Runs `act` while the only worker is dead, so that it finds all of that at once.
    fn while_away(&mut self, act: impl FnOnce(&mut Pair)) {
        self.cluster.workers[0].kill().unwrap();
        act(self);
        self.cluster.workers[0].start().unwrap();
        self.weir = wait_for("the worker", || self.cluster.workers[0].connect()).unwrap();
    }

    /// Asserts that each of `statements` gives the same rows, or the same code, in both.
    #[track_caller]
    fn assert_alike(&mut self, statements: &[&str]) {
        for sql in statements {
            let [ours, theirs] = [&mut self.weir, &mut self.upstream]
                .map(|it| answer(it, sql).map_err(|error| error.code().clone()));
            assert_eq!(ours, theirs, "{sql}\n{}", self.states());
        }
    }

    fn subscription(&self) -> String {
        format!(
            "CREATE SUBSCRIPTION site CONNECTION 'postgres://weir@{}/weir' PUBLICATION site",
            self.postgres.sql()
        )
    }

    fn subscribe(&mut self) {
        self.here(&self.subscription());
    }

    /// Runs `sql` at the upstream.
    #[track_caller]
    fn there(&mut self, sql: &str) -> String {
        answer(&mut self.upstream, sql).unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    /// Runs `sql` on Weir.
    #[track_caller]
    fn here(&mut self, sql: &str) -> String {
        answer(&mut self.weir, sql)
            .unwrap_or_else(|error| panic!("{sql}: {error}\n{}", self.states()))
    }

    fn states(&mut self) -> String {
        format!(
            "{:?}",
            answer(&mut self.weir, "TABLE weir_subscriptions; TABLE weir_subscription_tables")
        )
    }

    /// What `weir_health` says is wrong.
    fn problems(&mut self) -> String {
        self.here("SELECT unnest(problems) FROM weir_health")
    }

    /// The error that Weir gives for `sql`, which must have this `code`.
    #[track_caller]
    fn refused(&mut self, sql: &str, code: &str) -> String {
        let error = answer(&mut self.weir, sql).expect_err(sql);
        assert_eq!(error.code().code(), code, "{sql}: {error}");
        error.to_string()
    }

    /// Asserts that each of `tables` has the same columns and rows in both.
    #[track_caller]
    fn assert_same(&mut self, tables: &[&str]) {
        for table in tables {
            let sql = format!("TABLE {table}");
            let (ours, theirs) = (self.here(&sql), self.there(&sql));
            assert!(
                ours == theirs,
                "{table} differs:\n{ours:.2000}\nbut the upstream has\n{theirs:.2000}"
            );
            let [ours, theirs] = [&mut self.weir, &mut self.upstream].map(|client| {
                let statement = wait_for("the columns", || Ok(client.prepare(&sql)?)).unwrap();
                Vec::from_iter(statement.columns().iter().map(|it| it.name().to_owned()))
            });
            assert_eq!(ours, theirs, "the columns of {table}");
        }
    }

    /// Waits until Weir answers `sql` with `expected`.
    #[track_caller]
    fn await_answer(&mut self, sql: &str, expected: &str) {
        let met = wait_for(sql, || {
            let found = answer(&mut self.weir, sql)?;
            ensure!(found == expected, "it is {found}");
            Ok(())
        });
        met.unwrap_or_else(|error| panic!("{error:#}\n{}", self.states()));
    }

    /// The same for the upstream.
    #[track_caller]
    fn await_there(&mut self, sql: &str, expected: &str) {
        wait_for(sql, || {
            let found = self.there(sql);
            ensure!(found == expected, "it is {found}");
            Ok(())
        })
        .unwrap();
    }

    #[track_caller]
    fn await_state(&mut self, table: &str, state: &str) {
        self.await_answer(
            &format!("SELECT state FROM weir_subscription_tables WHERE name = 'public.{table}'"),
            state,
        );
    }

    /// Waits until the subscription's last error has these `words`.
    #[track_caller]
    fn await_error(&mut self, words: &str) {
        self.await_answer(
            &format!("SELECT last_error LIKE '%{words}%' FROM weir_subscriptions"),
            "t",
        );
    }

    /// Has Weir give up the commits that its upstream has been found to lack.
    #[track_caller]
    fn accept_loss(&mut self) {
        self.await_error("lacks commits that Weir has");
        self.here("ALTER SUBSCRIPTION site SET (copy_again)");
    }

    /// A new cluster that has been restored from a backup of this one, and what the backup printed.
    fn backed_up_and_restored(&self) -> (Cluster, String) {
        self.backed_up_with(&[])
    }

    fn backed_up_with(&self, flags: &[&str]) -> (Cluster, String) {
        let (dir, restored) = (tempfile::tempdir().unwrap(), Cluster::start(small()).unwrap());
        let [printed, _] = [("backup", &self.cluster), ("restore", &restored)].map(|(verb, on)| {
            let url = format!("postgresql://weir@{}/weir", on.workers[0].sql());
            let mut command = std::process::Command::new(WEIR);
            command.args([verb, "--url", &url]).args(flags.iter().filter(|_| verb == "backup"));
            let output = command.arg(dir.path()).output().unwrap();
            assert!(output.status.success(), "{output:?}");
            String::from_utf8(output.stdout).unwrap()
        });
        (restored, printed)
    }

    /// How often some tables have been copied by themselves.
    fn recopies(&self) -> usize {
        self.cluster
            .workers
            .iter()
            .map(|worker| worker.log().matches("from a temporary slot").count())
            .sum()
    }
}

/// The rows of `sql`, sorted, a line each. A statement that had no effect and asks to be tried again is.
fn answer(client: &mut Client, sql: &str) -> Result<String, Box<DbError>> {
    let began = Instant::now();
    loop {
        let error = match text_rows(client, sql) {
            Ok(rows) => {
                let line = |row: Vec<Option<String>>| {
                    Vec::from_iter(row.iter().map(|it| it.as_deref().unwrap_or("NULL"))).join("|")
                };
                let mut lines = Vec::from_iter(rows.into_iter().map(line));
                lines.sort();
                return Ok(lines.join("\n"));
            }
            Err(error) => error,
        };
        let refusal =
            error.downcast_ref::<postgres::Error>().and_then(postgres::Error::as_db_error);
        let refusal = refusal.unwrap_or_else(|| panic!("{error:#}"));
        if *refusal.code() != SqlState::CANNOT_CONNECT_NOW || began.elapsed() > PATIENCE {
            return Err(Box::new(refusal.clone()));
        }
    }
}
