//! Keeps a subscription's slot from filling the upstream's disk while Weir is stopped.
//!
//! `max_slot_wal_keep_size` does that, but it is off by default, takes a superuser, and binds other people's slots too.
//! Where it is off, Weir leaves a loop running in a session of the upstream. PostgreSQL notices that a client has gone
//! only when it has something to send, so the loop outlives its connection. It does not outlive a restart of the server.

use weir_types::Result;

use crate::catalog::{fill, literal};
use crate::term::Term;
use crate::wire::Connection;

/// Starts the watchdog of `slot`, if `connection` shows that it needs one and has none. The slot counts as used for as
/// long as the upstream has the process `copier`.
pub async fn ensure(
    term: &Term,
    connection: &mut Connection,
    slot: &str,
    copier: Option<u32>,
) -> Result<()> {
    let name = literal(&format!("watchdog of {slot}"));
    let is_needed = format!(
        "SELECT current_setting('max_slot_wal_keep_size') = '-1'
            AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = {name})
            AND EXISTS (SELECT FROM pg_language WHERE lanname = 'plpgsql' AND has_language_privilege(oid, 'USAGE'))"
    );
    if connection.values(&is_needed).await? == ["f"] {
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
