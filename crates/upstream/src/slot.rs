//! Replication slots at the upstream.
//!
//! A slot's name has the term that made it. An applier touches only those of terms up to its own, so one that has been
//! replaced, and does not know it yet, cannot drop its successor's.

use std::convert::Infallible;

use tokio::time::{Instant, sleep};
use weir_cluster::{ApplierCommand, Lsn};
use weir_plan::SubscriptionId;
use weir_types::{Error, Result, SqlState};

use crate::catalog::literal;
use crate::limits::{LOGIN_TIMEOUT, RETRY_PAUSE, SLOT_WAIT_REPORTED};
use crate::term::Term;
use crate::wire::{Connection, malformed, number};

/// A slot that has just been made.
pub struct NewSlot {
    pub name: String,
    /// Its changes are those that commit from here on.
    pub start: Lsn,
    /// Names the snapshot that has all others, until the next command on the slot's connection.
    pub snapshot: String,
}

/// How long a slot lasts.
#[derive(Clone, Copy)]
pub enum Lifetime {
    Subscription,
    Connection,
}

/// What the names of all of a subscription's slots begin with.
pub fn prefix(id: SubscriptionId) -> String {
    format!("weir_{:016x}_", id.0)
}

pub fn parse_lsn(text: &str) -> Result<Lsn> {
    let half = |text| u32::from_str_radix(text, 16).map(u64::from).map_err(|_| malformed());
    let (high, low) = text.split_once('/').ok_or_else(malformed)?;
    Ok(Lsn(half(high)? << 32 | half(low)?))
}

/// Makes a slot. That waits for the transactions that are writing at the upstream.
pub async fn create(
    term: &Term,
    replication: &mut Connection,
    lifetime: Lifetime,
) -> Result<NewSlot> {
    let mut slot = format!("{}{}", prefix(term.id), term.number);
    if let Lifetime::Connection = lifetime {
        slot += &format!("_{:x} TEMPORARY", term.gateway.host().random() as u32);
    }
    let command = format!("CREATE_REPLICATION_SLOT {slot} LOGICAL pgoutput (SNAPSHOT 'export')");
    let ([pid], mut noted) = (replication.values("SELECT pg_backend_pid()").await?, None);
    let made = tokio::select! {
        biased;
        made = replication.values(&command) => made,
        Err(error) = explain_wait(term, number(&pid)?, &mut noted) => Err(error),
    };
    if noted.is_some() {
        term.record(ApplierCommand::NoteWait(None)).await?;
    }
    let [name, start, snapshot, _] = made?;
    Ok(NewSlot { name, start: parse_lsn(&start)?, snapshot })
}

/// Keeps the log told of the transaction that the upstream's process `pid` is waiting for, which is `noted` too.
async fn explain_wait(term: &Term, pid: u32, noted: &mut Option<String>) -> Result<Infallible> {
    let sql = format!(
        "SELECT CASE WHEN blocker = 0 THEN 'a prepared transaction'
                     ELSE concat('the transaction of process ', blocker, ' in database ' || quote_ident(datname)) END
         FROM unnest(pg_blocking_pids({pid})) blocker LEFT JOIN pg_stat_activity ON pid = blocker LIMIT 1"
    );
    loop {
        sleep(SLOT_WAIT_REPORTED).await;
        // A server that has no connection to spare can still be copied.
        let found = async { term.connect().await?.query(&sql).await }.await.unwrap_or_default();
        let awaited = found.concat().pop().map(|it| format!("{it} to end at the upstream"));
        if awaited.is_some() && awaited != *noted && term.has_format_5() {
            *noted = awaited;
            term.record(ApplierCommand::NoteWait(noted.as_deref().map(Into::into))).await?;
        }
    }
}

/// Takes the subscription's slots from any earlier applier that is still connected, and drops all but `kept`.
pub async fn take_over(term: &Term, connection: &mut Connection, kept: Option<&str>) -> Result<()> {
    let ours = format!(
        "FROM pg_replication_slots WHERE CASE WHEN starts_with(slot_name, '{}') THEN split_part(slot_name, '_', 3)::int8 <= {} END",
        prefix(term.id),
        term.number
    );
    let (evict, began) =
        (format!("SELECT pg_terminate_backend(active_pid) {ours} AND active"), Instant::now());
    while !connection.query(&evict).await?.is_empty() {
        if began.elapsed() > LOGIN_TIMEOUT {
            return Err(Error::new(
                SqlState::OBJECT_IN_USE,
                "the replication slot is still in use",
            ));
        }
        sleep(RETRY_PAUSE).await;
    }
    let kept = literal(kept.unwrap_or_default());
    connection
        .query(&format!(
            "SELECT pg_drop_replication_slot(slot_name) {ours} AND slot_name <> {kept}"
        ))
        .await?;
    Ok(())
}

/// Whether the server of `connection` has the slot `name`, and is streaming it.
pub async fn is_streamed(connection: &mut Connection, name: &str) -> Result<bool> {
    let sql =
        format!("SELECT FROM pg_replication_slots WHERE active AND slot_name = {}", literal(name));
    Ok(!connection.query(&sql).await?.is_empty())
}
