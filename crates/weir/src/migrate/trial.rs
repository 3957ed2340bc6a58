//! Tries the queries that have been put among statements which have run. A read may be passed over, but a hidden change may not.

use anyhow::{Context, Result};
use tokio_postgres::error::SqlState;
use weir_sql::script::{Entry, Kind};

use super::transaction::{run, run_if_read};
use crate::client::{Gateway, explain};

/// The first of the `added` queries, which are indexes of `statements`, that does more than read.
/// They run in a session of their own, under the settings that the file has made by then.
pub async fn first_change(
    gateway: &Gateway<'_>,
    statements: &[Entry<'_>],
    added: &[usize],
    place: &dyn Fn(&Entry) -> String,
) -> Result<Option<usize>> {
    let Some(&last) = added.last() else { return Ok(None) };
    let client = gateway.connect().await?;
    let mut is_in_block = false;
    for (at, statement) in statements[..=last].iter().enumerate() {
        // Transactions and savepoints decide how long a setting lasts.
        match statement.kind {
            Kind::Begin => is_in_block = true,
            Kind::End { chains, .. } => is_in_block = chains,
            _ => {}
        }
        let is_added = added.contains(&at);
        if bounds_a_transaction(statement) {
            run(&client, statement).await.map_err(explain)?;
            continue;
        } else if !is_added && statement.kind != Kind::Session {
            continue;
        } else if !is_in_block && !statement.is_query {
            // If it fails, so does any query that needs it.
            let _ = run(&client, statement).await;
            continue;
        }
        // The file's own session may hold that advisory lock.
        let limit =
            format!("SET lock_timeout = {}", if statement.kind == Kind::Limit { 100 } else { 0 });
        client.batch_execute(&limit).await.map_err(explain)?;
        match run_if_read(&client, statement, is_in_block).await {
            Ok(false) if is_added => return Ok(Some(at)),
            Ok(_) => {}
            Err(error) if !is_added || error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
                let undo = if is_in_block { "ROLLBACK TO weir_read" } else { "ROLLBACK" };
                client.batch_execute(undo).await.map_err(explain)?
            }
            Err(error) => {
                return Err(explain(error)).with_context(|| {
                    format!(
                        "{}: this query has been put among statements that have run, and may do more than read",
                        place(statement)
                    )
                });
            }
        }
    }
    Ok(None)
}

fn bounds_a_transaction(statement: &Entry) -> bool {
    let verb = statement.tokens().next().map(|(_, word)| word.to_ascii_lowercase());
    matches!(statement.kind, Kind::Begin | Kind::End { .. } | Kind::Undo)
        || matches!(verb.as_deref(), Some("savepoint" | "release"))
}
