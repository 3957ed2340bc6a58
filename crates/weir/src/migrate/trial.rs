//! Tries the queries that have been put among statements which have run. A read may be passed over, but a hidden change may not.

use anyhow::{Context, Result};
use tokio_postgres::error::SqlState;
use weir_sql::script::{Entry, Kind};

use super::transaction::run_if_read;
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
    client.batch_execute("BEGIN READ ONLY").await.map_err(explain)?;
    for (at, statement) in statements[..=last].iter().enumerate() {
        let (is_added, takes_lock) = (added.contains(&at), statement.kind == Kind::Limit);
        if !is_added && statement.kind != Kind::Session {
            continue;
        }
        // The file's own session may hold that advisory lock.
        let limit = format!("SET LOCAL lock_timeout = {}", if takes_lock { 100 } else { 0 });
        client.batch_execute(&limit).await.map_err(explain)?;
        match run_if_read(&client, statement, true).await {
            Ok(false) if is_added => return Ok(Some(at)),
            Ok(_) => {}
            Err(error) if !is_added || error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE) => {
                client.batch_execute("ROLLBACK TO weir_read").await.map_err(explain)?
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
