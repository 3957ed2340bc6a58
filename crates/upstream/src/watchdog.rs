//! Keeps a subscription's slot from filling the upstream's disk while Weir is stopped.
//!
//! `max_slot_wal_keep_size` does that, so a new subscription demands it. It may be off all the same: at a server that an
//! earlier release followed, after a failover, or once it has been reset. To stop following would only keep more of the log.
//! So the cluster is not healthy, and Weir leaves a loop running in a session of the upstream. PostgreSQL notices that a client
//! has gone only when it has something to send, so the loop outlives its connection. It does not outlive a restart of the server.

use weir_cluster::ApplierCommand;
use weir_types::Result;

use crate::catalog::{fill, literal};
use crate::term::Term;
use crate::unfit;
use crate::wire::Connection;

async fn is_log_unbounded(connection: &mut Connection) -> Result<bool> {
    Ok(connection.values("SHOW max_slot_wal_keep_size").await? == ["-1"])
}

/// Fails unless the server limits the log that it keeps for a slot.
pub async fn demand_bound(connection: &mut Connection) -> Result<()> {
    if !is_log_unbounded(connection).await? {
        return Ok(());
    }
    Err(unfit("the upstream must set max_slot_wal_keep_size, or its disk could fill while Weir is stopped")
        .with_hint("Run ALTER SYSTEM SET max_slot_wal_keep_size = '10GB' there, or as much as it can spare, and then SELECT pg_reload_conf()."))
}

/// Starts the watchdog of `slot`, if `connection` shows that it needs one and has none. The slot counts as used for as
/// long as the upstream has the process `copier`.
pub async fn ensure(
    term: &Term,
    connection: &mut Connection,
    slot: &str,
    copier: Option<u32>,
) -> Result<()> {
    let (is_unbounded, state) =
        (is_log_unbounded(connection).await?, term.gateway.stream().head().state.clone());
    if term.has_format_5()
        && state.subscriptions.get(term.id).is_some_and(|it| it.is_log_unbounded != is_unbounded)
    {
        term.record(ApplierCommand::NoteLogUnbounded(is_unbounded)).await?;
    }
    let name = literal(&format!("watchdog of {slot}"));
    let is_needed = format!(
        "SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = {name})
            AND EXISTS (SELECT FROM pg_language WHERE lanname = 'plpgsql' AND has_language_privilege(oid, 'USAGE'))"
    );
    if !is_unbounded || connection.values(&is_needed).await? == ["f"] {
        return Ok(());
    }
    // A server that has no connection to spare can still be followed.
    let Ok(mut session) = term.connect().await else { return Ok(()) };
    let settings = "SET client_min_messages = error; SET client_connection_check_interval = 0";
    session.query(&format!("{settings}; SET application_name = {name}")).await?;
    let (slot, copier) = (literal(slot), copier.unwrap_or(0).to_string());
    session
        .start(&fill(include_str!("watchdog.sql"), &[(":slot", &slot), (":copier", &copier)]))
        .await
}
