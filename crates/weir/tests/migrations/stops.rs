//! A change that is stopped while it is being bound ends there, and has no effect.
//!
//! Each would take far longer than its timeout on any machine.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use postgres::{Client, NoTls};

use crate::{cluster, code, connect, number};

const PATIENCE: Duration = Duration::from_secs(30);

/// It has billions of steps.
fn endless_grant() -> String {
    let list = |name| vec![name; 30_000].join(",");
    format!("GRANT ALL ON {} TO {}", list("t"), list("r"))
}

/// Runs `sql`, and calls `meanwhile` until it has ended.
fn ending(mut client: Client, sql: String, meanwhile: impl Fn()) -> Result<(Client, String)> {
    let (sender, ended) = mpsc::channel();
    thread::spawn(move || {
        let outcome = code(client.batch_execute(&sql));
        _ = sender.send((client, outcome));
    });
    let pause = Duration::from_millis(500);
    let outcome = (0..PATIENCE.div_duration_f32(pause) as u32)
        .find_map(|_| ended.recv_timeout(pause).inspect_err(|_| meanwhile()).ok());
    outcome.context("it was not stopped")
}

#[test]
fn a_change_is_stopped_while_it_is_bound() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE r")?;
    let checks = vec!["CHECK (id > 0)"; 10_000];
    let create = format!("CREATE TABLE u (id int PRIMARY KEY, {})", checks.join(","));
    let alter = format!("ALTER TABLE t ADD {}", checks.join(", ADD "));
    for (before, sql) in [("", create), ("", endless_grant()), ("BEGIN", alter)] {
        client.batch_execute("SET statement_timeout = 1000")?;
        client.batch_execute(before)?;
        let outcome;
        (client, outcome) = ending(client, sql, || ())?;
        assert_eq!(outcome, "57014");
        client.batch_execute("ROLLBACK; RESET statement_timeout")?;
    }
    let token = client.cancel_token();
    let (_, outcome) = ending(client, endless_grant(), || token.cancel_query(NoTls).unwrap())?;
    assert_eq!(outcome, "57014");

    // Nothing is left, and the worker's next change need not wait for its turn.
    let mut client = connect(&cluster, 0)?;
    assert_eq!(number(&mut client, "SELECT count(*) FROM pg_constraint WHERE contype = 'c'")?, 0);
    assert_eq!(code(client.batch_execute("CREATE TABLE u (id int PRIMARY KEY)")), "ok");
    Ok(())
}

#[test]
fn a_change_that_times_out_between_its_binding_and_the_log_is_not_sent() -> Result<()> {
    let cluster = cluster()?;
    let mut client = connect(&cluster, 0)?;
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)")?;
    client.batch_execute("SET statement_timeout = 50")?;
    // A rename asks every worker for its writers, and waits longer than that for one that is silent.
    cluster.workers[2].pause()?;
    let outcome = code(client.batch_execute("ALTER TABLE t RENAME TO u"));
    cluster.workers[2].resume()?;
    assert_eq!(outcome, "57014");
    assert_eq!(code(connect(&cluster, 1)?.batch_execute("TABLE t")), "ok");
    Ok(())
}
