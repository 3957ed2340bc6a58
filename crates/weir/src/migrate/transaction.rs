//! Commits one transaction of a file so that it cannot take effect without its row of the history.

use std::ops::Range;

use futures::SinkExt;
use postgres_protocol::escape::escape_literal;
use tokio_postgres::error::{Severity, SqlState};
use tokio_postgres::{Client, Error};
use weir_sql::script::{Entry, Kind};

use super::history::Record;

const COPY_MESSAGE_BYTES: usize = 64 << 10;
/// The file may have taken a role that has no rights to the history.
const AS_LOGGED_IN: &str = "SET LOCAL session_authorization TO DEFAULT; SET LOCAL role TO DEFAULT";
/// The errors of statements that cannot share a transaction, such as `CREATE INDEX CONCURRENTLY` or a very large `COPY`.
const MAY_SUCCEED_ALONE: [SqlState; 7] = [
    SqlState::ACTIVE_SQL_TRANSACTION,
    SqlState::FEATURE_NOT_SUPPORTED,
    SqlState::OUT_OF_MEMORY,
    SqlState::PROGRAM_LIMIT_EXCEEDED,
    SqlState::READ_ONLY_SQL_TRANSACTION,
    SqlState::SNAPSHOT_TOO_OLD,
    SqlState::T_R_SERIALIZATION_FAILURE,
];

/// For each statement that commits a change, all the statements of its transaction.
pub fn committed_by_each(statements: &[Entry]) -> Vec<Option<Range<usize>>> {
    let (mut start, mut has_changes) = (None, false);
    let committed = |(at, statement): (usize, &Entry)| match statement.kind {
        Kind::End { commits, chains } => {
            let start = std::mem::replace(&mut start, chains.then_some(at + 1))?;
            (std::mem::take(&mut has_changes) && commits).then_some(start..at + 1)
        }
        Kind::Change if start.is_none() => Some(at..at + 1),
        kind => {
            start = start.or((kind == Kind::Begin).then_some(at));
            has_changes |= kind == Kind::Change;
            None
        }
    };
    statements.iter().enumerate().map(committed).collect()
}

/// Runs the last statement of `transaction`, and records it. `other` is a session that the file has no hold on.
pub async fn commit(
    client: &Client,
    other: &Client,
    transaction: &[Entry<'_>],
    record: &Record,
) -> Result<(), Error> {
    let (last, earlier) = transaction.split_last().expect("it has a change");
    let insert = format!("{AS_LOGGED_IN}; {}", record.insert(true));
    let may_succeed_alone =
        |error: &Error| error.code().is_some_and(|code| MAY_SUCCEED_ALONE.contains(code));
    if earlier.is_empty() {
        match run_together(client, last, &insert).await {
            Err(error) if may_succeed_alone(&error) => {}
            outcome => return outcome,
        }
        if last.is_idempotent {
            run(client, last).await?;
            return other.batch_execute(&record.insert(true)).await;
        }
    } else if !may_be_a_load(earlier) {
        match client.batch_execute(&insert).await {
            Ok(()) => return run(client, last).await,
            Err(error) if may_succeed_alone(&error) => {
                client.batch_execute("ROLLBACK AND CHAIN").await?
            }
            failure => return failure,
        }
        for statement in earlier {
            run(client, statement).await?;
        }
    }
    other.batch_execute(&record.insert(false)).await?;
    let outcome = run(client, last).await;
    match &outcome {
        Err(error) if !had_no_effect(error) => outcome,
        _ => {
            let settled = other.batch_execute(&record.settle(outcome.is_ok())).await;
            outcome.and(settled)
        }
    }
}

/// Nothing can follow a staged load, and to try would undo it. A second one would give its rows other serial numbers.
fn may_be_a_load(statements: &[Entry]) -> bool {
    let mut changes = statements.iter().filter(|it| it.kind == Kind::Change);
    changes.next().is_some_and(|it| it.data.is_some()) && changes.next().is_none()
}

fn had_no_effect(error: &Error) -> bool {
    error.as_db_error().is_some_and(|error| {
        error.parsed_severity() == Some(Severity::Error)
            && *error.code() != SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN
            && !matches!(&error.code().code()[..2], "08" | "XX")
    })
}

async fn run_together(client: &Client, statement: &Entry<'_>, insert: &str) -> Result<(), Error> {
    if statement.data.is_none() {
        // The statements of one message are one transaction, which the server runs again if it conflicts.
        return client.batch_execute(&format!("{}\n; {insert}", statement.text)).await;
    }
    // Nothing can follow a staged load. With the row first, the data is not staged.
    let roles = "SELECT pg_catalog.current_setting('session_authorization'), pg_catalog.current_setting('role')";
    let roles = client.query_typed(roles, &[]).await?;
    let [user, role] = [0, 1].map(|nth| escape_literal(roles[0].get(nth)));
    let copied = async {
        let as_before =
            format!("SET LOCAL session_authorization = {user}; SET LOCAL role = {role}");
        client.batch_execute(&format!("BEGIN; {insert}; {as_before}")).await?;
        run(client, statement).await
    };
    let copied = copied.await;
    let end = if copied.is_ok() { "COMMIT" } else { "ROLLBACK" };
    copied.and(client.batch_execute(end).await)
}

/// Runs a statement, and records nothing.
pub async fn run(client: &Client, statement: &Entry<'_>) -> Result<(), Error> {
    let Some(data) = statement.data else { return client.batch_execute(statement.text).await };
    let mut sink = std::pin::pin!(client.copy_in(statement.text).await?);
    for piece in data.as_bytes().chunks(COPY_MESSAGE_BYTES) {
        sink.send(bytes::Bytes::copy_from_slice(piece)).await?;
    }
    sink.finish().await.map(drop)
}
