//! Commits one transaction of a file so that it cannot take effect without its row of the history.

use std::ops::Range;

use futures::SinkExt;
use tokio_postgres::error::{Severity, SqlState};
use tokio_postgres::{Client, Error};
use weir_sql::script::{Entry, Kind};

use super::history::Record;

const COPY_MESSAGE_BYTES: usize = 64 << 10;
/// The file may have taken a role that has no rights to the history.
const AS_LOGGED_IN: &str = "SET LOCAL session_authorization TO DEFAULT; SET LOCAL role TO DEFAULT";
/// The errors of statements that cannot share a transaction, such as `CREATE INDEX CONCURRENTLY` or a very large `COPY`, and
/// of conflicts. If one ever came after the change's effect, the key of the history would refuse a second try.
const MAY_SUCCEED_ALONE: [SqlState; 8] = [
    SqlState::ACTIVE_SQL_TRANSACTION,
    SqlState::FEATURE_NOT_SUPPORTED,
    SqlState::OUT_OF_MEMORY,
    SqlState::PROGRAM_LIMIT_EXCEEDED,
    SqlState::READ_ONLY_SQL_TRANSACTION,
    SqlState::SNAPSHOT_TOO_OLD,
    SqlState::T_R_DEADLOCK_DETECTED,
    SqlState::T_R_SERIALIZATION_FAILURE,
];

/// For each statement, all the statements of its transaction, if that commits.
pub fn of_each(statements: &[Entry]) -> Vec<Option<Range<usize>>> {
    let (mut all, mut start) = (vec![None; statements.len()], None);
    for (at, statement) in statements.iter().enumerate() {
        match statement.kind {
            Kind::End { commits, chains } => {
                let start = std::mem::replace(&mut start, chains.then_some(at + 1));
                if let Some(start) = start.filter(|_| commits) {
                    all[start..=at].fill(Some(start..at + 1));
                }
            }
            Kind::Begin => start = start.or(Some(at)),
            _ if start.is_none() => all[at] = Some(at..at + 1),
            _ => {}
        }
    }
    all
}

/// Whether the text of any of `statements` says that it may change the database.
pub fn has_change(statements: &[Entry]) -> bool {
    statements.iter().any(|it| it.kind == Kind::Change)
}

/// Runs a `query` if it only reads, and says whether it did.
pub async fn run_if_read(
    client: &Client,
    query: &Entry<'_>,
    is_in_block: bool,
) -> Result<bool, Error> {
    let [begin, keep, undo] = match is_in_block {
        true => [
            "SAVEPOINT weir_read; SET TRANSACTION READ ONLY",
            "RELEASE weir_read",
            "ROLLBACK TO weir_read; RELEASE weir_read",
        ],
        false => ["BEGIN READ ONLY", "COMMIT", "ROLLBACK"],
    };
    client.batch_execute(begin).await?;
    match run(client, query).await {
        Ok(()) => client.batch_execute(keep).await.map(|()| true),
        Err(error) if error.code() == Some(&SqlState::READ_ONLY_SQL_TRANSACTION) => {
            client.batch_execute(undo).await.map(|()| false)
        }
        Err(error) => Err(error),
    }
}

/// Runs the last statement of `transaction`, and records it. `other` is a session that the file has no hold on.
pub async fn commit(
    client: &Client,
    other: &Client,
    transaction: &[Entry<'_>],
    record: &Record,
) -> Result<(), Error> {
    let (last, earlier) = transaction.split_last().expect("it has a change");
    if !earlier.is_empty() {
        return end_block(client, other, last.text, record).await;
    }
    if may_be_staged(last) {
        let block = async {
            client.batch_execute("BEGIN").await?;
            run(client, last).await?;
            end_block(client, other, "COMMIT", record).await
        };
        match block.await {
            Err(error) if may_succeed_alone(&error) => client.batch_execute("ROLLBACK").await?,
            outcome => return outcome,
        }
    }
    if last.data.is_none() {
        // The statements of one message are one transaction, which the server runs again if it conflicts.
        let both = format!("{}\n; {AS_LOGGED_IN}; {}", last.text, record.insert(true));
        match client.batch_execute(&both).await {
            Err(error) if may_succeed_alone(&error) => {}
            outcome => return outcome,
        }
    }
    if last.is_idempotent {
        run(client, last).await?;
        return other.batch_execute(&record.insert(true)).await;
    }
    record_around(run(client, last), other, record).await
}

/// Whether it may turn out so large that nothing can follow it. To undo it then would not undo its draws from sequences.
fn may_be_staged(statement: &Entry) -> bool {
    let verb = statement.tokens().next().map(|(_, word)| word.to_ascii_lowercase());
    matches!(verb.as_deref(), Some("copy" | "update" | "delete" | "with" | "execute"))
}

/// Ends the open transaction by `commit`, with its row if it can take one.
async fn end_block(
    client: &Client,
    other: &Client,
    commit: &str,
    record: &Record,
) -> Result<(), Error> {
    let insert = format!("SAVEPOINT unrecorded; {AS_LOGGED_IN}; {}", record.insert(true));
    match client.batch_execute(&insert).await {
        Ok(()) => client.batch_execute(commit).await,
        Err(error) if may_succeed_alone(&error) => {
            client.batch_execute("ROLLBACK TO unrecorded").await.or(Err(error))?;
            record_around(client.batch_execute(commit), other, record).await
        }
        failure => failure,
    }
}

/// Makes a `change` between the two halves of its record.
async fn record_around(
    change: impl Future<Output = Result<(), Error>>,
    other: &Client,
    record: &Record,
) -> Result<(), Error> {
    other.batch_execute(&record.insert(false)).await?;
    let outcome = change.await;
    match &outcome {
        Err(error) if !had_no_effect(error) => outcome,
        _ => {
            let settled = other.batch_execute(&record.settle(outcome.is_ok())).await;
            outcome.and(settled)
        }
    }
}

fn may_succeed_alone(error: &Error) -> bool {
    error.code().is_some_and(|code| MAY_SUCCEED_ALONE.contains(code))
}

fn had_no_effect(error: &Error) -> bool {
    error.as_db_error().is_some_and(|error| {
        error.parsed_severity() == Some(Severity::Error)
            && *error.code() != SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN
            && !matches!(&error.code().code()[..2], "08" | "XX")
    })
}

/// Runs a statement, and records nothing.
pub async fn run(client: &Client, statement: &Entry<'_>) -> Result<(), Error> {
    let Some(data) = statement.data else { return client.batch_execute(statement.text).await };
    let mut sink = std::pin::pin!(client.copy_in(statement.text).await?);
    let data = statement.data_charset.encode(data).expect("that was tried when the file was read");
    for piece in data.chunks(COPY_MESSAGE_BYTES) {
        sink.send(bytes::Bytes::copy_from_slice(piece)).await?;
    }
    sink.finish().await.map(drop)
}
