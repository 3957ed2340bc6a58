//! Row locks, advisory locks and the levels of isolation, by scripts of interleaved sessions.
//!
//! ```text
//! a: BEGIN; UPDATE t SET n = 1 WHERE id = 1
//! b: UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n  => waits
//! a: COMMIT
//! b: => (2)
//! ```
//!
//! A line names a session, its SQL, and what it gets: an error's code, or else the rows or the tag of the last
//! statement. With no `=>` it must only succeed. With no SQL it is the reply that the session has been waiting for.
//! Sessions `a` and `c` are on one worker, `b` and `d` on another. `:a` stands for the pid of `a`.
//! A blank line starts afresh, with the [`TABLES`]. Most scripts are run on PostgreSQL too.

mod advisory;
mod crowds;
mod cursors;
mod failures;
mod isolation;
mod needed;
mod order;
mod queues;
mod rows;
mod sequences;
mod targets;
mod validation;

use std::net::SocketAddr;

use anyhow::ensure;
use weir_harness::{Cluster, Postgres, wait_for};

use crate::client::{Client, query};

const TABLES: &str = "
    DROP TABLE IF EXISTS child, t;
    CREATE TABLE t (id int PRIMARY KEY, n int, name text UNIQUE);
    CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t);
    CREATE INDEX ON child (parent);
    INSERT INTO t VALUES (1, 0, 'one'), (2, 0, 'two'), (3, 0, 'three')";

const READ_COMMITTED: &str = "read committed";
const SERIALIZABLE: &str = "serializable";

/// Weir must do at both its levels what PostgreSQL does at its default.
fn at_both_levels(scripts: &str) {
    like_postgresql(&[READ_COMMITTED, SERIALIZABLE], scripts);
}

fn like_postgresql(levels: &[&str], scripts: &str) {
    let postgres = Postgres::start().unwrap();
    play("PostgreSQL", [postgres.sql(); 2], READ_COMMITTED, scripts);
    on_weir(levels, scripts);
}

fn on_weir(levels: &[&str], scripts: &str) {
    let cluster = crate::cluster();
    levels.iter().for_each(|level| play("Weir", workers(&cluster), level, scripts));
}

fn play(server: &str, addresses: [SocketAddr; 2], level: &str, scripts: &str) {
    for script in scripts.split("\n\n") {
        let mut sessions = Sessions::open(server, addresses, level);
        sessions.play(script);
        sessions.close();
    }
}

fn workers(cluster: &Cluster) -> [SocketAddr; 2] {
    [0, 1].map(|at| cluster.workers[at].sql())
}

struct Sessions {
    label: String,
    clients: Vec<Client>,
    pids: Vec<String>,
    observer: Client,
}

impl Sessions {
    fn on(cluster: &Cluster, level: &str) -> Sessions {
        Sessions::open("Weir", workers(cluster), level)
    }

    fn open(server: &str, addresses: [SocketAddr; 2], level: &str) -> Sessions {
        let mut observer = Client::connect(addresses[1]);
        observer.must(TABLES);
        let mut clients = Vec::from_iter((0..4).map(|at| Client::connect(addresses[at % 2])));
        let prepare = |client: &mut Client| {
            client.must("SET weir.consistency = strict");
            client.must(&format!("SET default_transaction_isolation = '{level}'"));
            outcome(&client.ask("SELECT pg_backend_pid()"))
        };
        let pids = clients.iter_mut().map(prepare).collect();
        Sessions { label: format!("{server} at {level}"), clients, pids, observer }
    }

    fn play(&mut self, script: &str) {
        let lines = script.lines().map(str::trim);
        for line in lines.filter(|line| !line.is_empty() && !line.starts_with("--")) {
            let (name, rest) = line.split_once(':').unwrap();
            let (sql, expected) = rest.split_once("=>").unwrap_or((rest, ""));
            let (at, expected) = (usize::from(name.as_bytes()[0] - b'a'), expected.trim());
            let name_pid = |sql: String, (name, pid)| sql.replace(&format!(":{name} "), pid);
            let sql =
                ('a'..).zip(self.pids.iter().map(String::as_str)).fold(sql.to_owned(), name_pid);
            if !sql.trim().is_empty() {
                self.clients[at].send(&[query(&sql)]);
            }
            // Shown if the test fails.
            println!("{}: {line}", self.label);
            match expected {
                "waits" => self.see_wait(at),
                "" => {
                    let reply = self.clients[at].receive(1);
                    assert!(!reply.contains("ERROR") && !reply.contains("closed"), "{reply}");
                }
                _ => assert_eq!(outcome(&self.clients[at].receive(1)), expected),
            }
        }
    }

    fn see_wait(&mut self, at: usize) {
        let is_blocked = format!("SELECT cardinality(pg_blocking_pids{}) > 0", self.pids[at]);
        wait_for("a session to wait", || {
            let reply = self.observer.ask(&is_blocked);
            ensure!(outcome(&reply) == "(t)", "{reply}");
            Ok(())
        })
        .unwrap();
    }

    fn close(mut self) {
        for client in &mut self.clients {
            client.must("ROLLBACK");
            client.must("SELECT pg_advisory_unlock_all()");
        }
    }
}

fn outcome(reply: &str) -> String {
    let is_noise = |part: &&str| ["columns", "ready", "S "].iter().any(|it| part.starts_with(it));
    let mut parts = Vec::from_iter(reply.split("; ").filter(|part| !is_noise(part)));
    if let Some(failure) =
        parts.iter().find(|it| it.starts_with("ERROR") || it.starts_with("FATAL"))
    {
        return failure.trim_start_matches("ERROR ").to_owned();
    }
    let mut told = Vec::from_iter(parts.extract_if(.., |part| part.starts_with("WARNING")));
    let tag = parts.pop().unwrap_or_default();
    match parts.iter().rev().take_while(|part| part.starts_with('(')).count() {
        0 => told.push(tag),
        rows => told.extend(&parts[parts.len() - rows..]),
    }
    told.join(" ")
}
