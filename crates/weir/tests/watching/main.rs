//! What an operator sees of a real cluster: system views, metrics, logs, advice and the dashboard.

mod browser;
mod dashboard;
mod facts;
mod monitoring;
mod past;

use postgres::Client;
use weir_harness::{Node, text_rows};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");

/// Each row as one line.
fn lines(client: &mut Client, sql: &str) -> Vec<String> {
    let line = |row: Vec<Option<String>>| {
        row.into_iter().map(|value| value.unwrap_or("-".into())).collect::<Vec<_>>().join(" ")
    };
    text_rows(client, sql).unwrap().into_iter().map(line).collect()
}

/// The SQLSTATE that `sql` fails with.
#[track_caller]
fn code(client: &mut Client, sql: &str) -> String {
    client.batch_execute(sql).expect_err(sql).code().unwrap().code().to_owned()
}

/// A session of `user` at `worker`.
fn connect_as(worker: &Node, user: &str) -> Client {
    Client::connect(&format!("postgres://{user}@{}/weir", worker.sql()), postgres::NoTls).unwrap()
}
