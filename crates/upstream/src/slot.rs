//! Replication slots at the upstream.
//!
//! A slot's name has the term that made it. An applier touches only those of terms up to its own, so one that has been
//! replaced, and does not know it yet, cannot drop its successor's.

use tokio::time::{Instant, sleep};
use weir_cluster::{Lsn, Subscription, UpstreamPosition};
use weir_plan::SubscriptionId;
use weir_types::{Error, Result, SqlState};

use crate::apply::{EmptyCommits, Feed};
use crate::catalog::literal;
use crate::limits::{LOGIN_TIMEOUT, RETRY_PAUSE};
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

/// Stands for the timeline in a history that ends when the server stops. No real timeline has this number.
pub const UNTIL_RESTART: u32 = 0;

/// The server's system identifier and timeline, and the end of its log.
///
/// Only Weir's own logical messages show that a server which was put back has lost some DDL. So for a role that may emit
/// none, each start of the server begins another history.
pub async fn identify(
    replication: &mut Connection,
    connection: &mut Connection,
) -> Result<((u64, u32), Lsn)> {
    let sql = "SELECT bool_or(has_function_privilege(oid, 'EXECUTE')), (1e6 * extract(epoch FROM pg_postmaster_start_time()))::int8
               FROM pg_proc WHERE proname = 'pg_logical_emit_message' AND prosrc = 'pg_logical_emit_message_text'";
    let [may_emit, started] = connection.values(sql).await?;
    let [system, timeline, end, _] = replication.values("IDENTIFY_SYSTEM").await?;
    let history = match may_emit == "t" {
        true => (number(&system)?, number(&timeline)?),
        false => (number::<u64>(&system)? ^ number::<u64>(&started)?, UNTIL_RESTART),
    };
    Ok((history, parse_lsn(&end)?))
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
    let [name, start, snapshot, _] = replication.values(&command).await?;
    Ok(NewSlot { name, start: parse_lsn(&start)?, snapshot })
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

/// Why the subscription's slot cannot give every change after its position, if it has one that cannot.
pub async fn fault(
    term: &Term,
    subscription: &Subscription,
    (history, end): ((u64, u32), Lsn),
    connection: &mut Connection,
) -> Result<Option<&'static str>> {
    let Some(slot) = &subscription.slot else { return Ok(None) };
    let sql = format!(
        "SELECT confirmed_flush_lsn FROM pg_replication_slots \
         WHERE slot_name = {} AND database = current_database() AND plugin = 'pgoutput' AND wal_status <> 'lost'",
        literal(&slot.name)
    );
    let confirmed =
        connection.query(&sql).await?.concat().pop().map(|it| parse_lsn(&it)).transpose()?;
    Ok(match confirmed {
        _ if history != slot.history && [history.1, slot.history.1].contains(&UNTIL_RESTART) => {
            Some(
                "without the right to call pg_logical_emit_message, Weir could not check the upstream's history",
            )
        }
        _ if history != slot.history => {
            Some("the upstream is another server, or on a new timeline")
        }
        _ if end < subscription.position.lsn => Some("the upstream has gone back in time"),
        None => Some("the replication slot was lost"),
        Some(confirmed) if confirmed > subscription.position.lsn => {
            Some("the replication slot has skipped some changes")
        }
        Some(confirmed) => {
            // A server that is put back from a copy of its disk keeps its timeline, and its slot goes back no more than
            // a crash might take it. So what has been applied since the slot's position must be found there again.
            let start = UpstreamPosition { lsn: confirmed, changes: 0 };
            let replication = term.connect_for_replication().await?;
            let mut feed = Feed::start(term, replication, &slot.name, start).await?;
            feed.empty_commits = EmptyCommits::Only(subscription.last_commit);
            let found = feed.find_last_commit(subscription.position).await?;
            take_over(term, connection, Some(&slot.name)).await?;
            let applied = subscription.last_commit.filter(|it| it.lsn >= confirmed);
            (found != applied).then_some("the upstream has gone back in time")
        }
    })
}
