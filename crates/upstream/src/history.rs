//! Whether the server that a term has reached goes on from what the subscription has applied.
//!
//! If its slot does, the applier goes on. If only its history does, all tables are copied again. **If that lacks a write
//! which Weir has, or may, nothing is done,** since Weir may have the only copy, until an operator asks for a new one.

use std::convert::Infallible;

use tokio::time::sleep;
use weir_cluster::{
    ApplierCommand, Lsn, ReplicationSlot, Subscription, UpstreamCommit, UpstreamPosition,
};
use weir_expr::quote_ident;
use weir_types::{Error, Result};

use crate::apply::{EmptyCommits, Feed};
use crate::catalog::{Shape, literal};
use crate::limits::REDIAL_INTERVAL;
use crate::slot::{self, parse_lsn};
use crate::term::Term;
use crate::unfit;
use crate::wire::{Connection, History};

/// Release 0.4 recorded this timeline, and no identifier, for a role that could emit no logical message.
const UNKNOWN_TIMELINE: u32 = 0;
const LOSS: &str = "the upstream lacks commits that Weir has";
const GONE_BACK: &str = "the upstream has gone back in time";

/// Stands for the last write in a snapshot that has all which commit before `end`.
pub fn last_write_before(end: Lsn) -> UpstreamCommit {
    UpstreamCommit { lsn: Lsn(end.0.saturating_sub(1)), time: 0 }
}

/// The last commit that a `subscription` may have rows from. Before format 5 that was not recorded.
pub fn last_write(subscription: &Subscription) -> UpstreamCommit {
    let known = subscription.last_write.or(subscription.last_commit);
    known.unwrap_or_else(|| last_write_before(subscription.position.lsn))
}

/// Whether the last server that a `subscription` reached lacked one of its writes.
pub fn is_waiting_for_operator(subscription: &Subscription) -> bool {
    let error = subscription.last_error.as_ref().filter(|_| subscription.is_failing);
    error.is_some_and(|it| it.message.starts_with(LOSS))
}

fn loss(term: &Term, reason: &str) -> Error {
    unfit(format!("{LOSS}: {reason}")).with_hint(format!(
        "Weir keeps its rows until a server that has them is back. To give them up, run ALTER SUBSCRIPTION {} SET (copy_again).",
        quote_ident(&term.definition.name)
    ))
}

/// Fails if the server, which has `history`, is seen to lack a write without a look at its slot. Otherwise says why its
/// positions are not the subscription's, if they are not.
pub async fn check(
    term: &Term,
    subscription: &Subscription,
    history: History,
    replication: &mut Connection,
) -> Result<Option<&'static str>> {
    let Some(slot) = &subscription.slot else { return Ok(None) };
    let ((system, timeline), written) = (slot.history, last_write(subscription).lsn);
    let sql = "SELECT pg_current_wal_flush_lsn(), oid FROM pg_database WHERE datname = current_database()";
    let [end, database] = replication.values(sql).await?;
    let end = parse_lsn(&end)?;
    if subscription.position.lsn == Lsn(0) {
        Ok(Some("a new copy was asked for"))
    } else if timeline == UNKNOWN_TIMELINE {
        Ok(Some("an earlier release could not record the upstream's history"))
    } else if history.0 != system {
        Err(loss(term, "it is another server"))
    } else if !has_tables_from(term, &database).await? {
        Err(loss(term, "it is another database"))
    } else if history.1 != timeline {
        match fork(replication, timeline, history.1).await? {
            Some(fork) if fork > written => Ok(Some("the upstream is on a new timeline")),
            Some(fork) => Err(loss(
                term,
                &format!(
                    "its timeline {} began at {fork}, and Weir has rows from {written}",
                    history.1
                ),
            )),
            None => Err(loss(
                term,
                &format!("its timeline {} does not follow from timeline {timeline}", history.1),
            )),
        }
    } else if end <= written {
        Err(loss(term, GONE_BACK))
    } else {
        Ok((end < subscription.position.lsn).then_some(GONE_BACK))
    }
}

/// Whether any table that can be read comes from the database with this `oid`, or none is known not to.
async fn has_tables_from(term: &Term, oid: &str) -> Result<bool> {
    let state = term.gateway.latest().await?.state.clone();
    let is_listed =
        |name| state.subscriptions.get(term.id).is_some_and(|it| it.unreadable.contains_key(name));
    let whole = state.catalog.followed_by(term.id).find(|(_, it)| !is_listed(&it.name));
    let shape = whole.map(|(_, mark)| Shape::of(mark)).transpose()?;
    Ok(shape.is_none_or(|it| it.server.split_once('.').is_none_or(|(_, own)| own == oid)))
}

/// Where the server's `own` timeline left the `ancestor`, if it comes from that.
async fn fork(replication: &mut Connection, ancestor: u32, own: u32) -> Result<Option<Lsn>> {
    if own < ancestor {
        return Ok(None);
    }
    let [_, file] = replication.values(&format!("TIMELINE_HISTORY {own}")).await?;
    let mut lines = file.lines().map(str::split_whitespace);
    let fork = lines.find_map(|mut it| (it.next()?.parse() == Ok(ancestor)).then(|| it.next())?);
    fork.map(parse_lsn).transpose()
}

/// Why the `slot` cannot give every change after the subscription's position, if it cannot. Fails if it shows a lost write.
pub async fn check_slot(
    term: &Term,
    subscription: &Subscription,
    slot: &ReplicationSlot,
    (connection, fault): (&mut Connection, Option<&'static str>),
) -> Result<Option<&'static str>> {
    if fault.is_some_and(|it| it != GONE_BACK) {
        return Ok(fault);
    }
    let sql = format!(
        "SELECT coalesce(confirmed_flush_lsn, '0/0'), wal_status <> 'lost' FROM pg_replication_slots \
         WHERE slot_name = {} AND database = current_database() AND plugin = 'pgoutput'",
        literal(&slot.name)
    );
    let (confirmed, is_usable) = match &connection.query(&sql).await?.concat()[..] {
        [confirmed, is_usable] => (parse_lsn(confirmed)?, is_usable == "t"),
        _ => (Lsn(0), false),
    };
    let written = last_write(subscription);
    if !is_usable {
        // A server that has gone back passes the subscription's position in time, and its log then shows nothing.
        if confirmed <= written.lsn && may_have_gone_back(term, subscription) {
            return Err(loss(
                term,
                "it has restarted without Weir's slot, so it may have been restored, and has written on",
            ));
        }
        return Ok(fault.or(Some("the replication slot was lost")));
    }
    if confirmed > subscription.position.lsn {
        return Ok(Some("the replication slot has skipped some changes"));
    }
    // A server that is put back from a copy of its disk keeps its timeline, and its slot goes back no more than
    // a crash might take it. So what has been applied since the slot's position must be found there again.
    let mut ends_with = async |position, last: Option<UpstreamCommit>| -> Result<bool> {
        let start = UpstreamPosition { lsn: confirmed, changes: 0 };
        let replication = term.connect_for_replication().await?;
        let mut feed = Feed::start(term, replication, &slot.name, start).await?;
        feed.empty_commits = EmptyCommits::Only(last);
        let found = feed.find_last_commit(position).await?;
        slot::take_over(term, connection, Some(&slot.name)).await?;
        Ok(found == last.filter(|it| it.lsn >= confirmed))
    };
    if fault.is_none() && ends_with(subscription.position, subscription.last_commit).await? {
        return Ok(None);
    }
    let after = UpstreamPosition { lsn: written.lsn, changes: 1 };
    match written.lsn < confirmed || ends_with(after, Some(written)).await? {
        true => Ok(Some(GONE_BACK)),
        false => Err(loss(term, GONE_BACK)),
    }
}

/// When the server of `term` started.
fn server_start(term: &Term) -> &str {
    &term.choice.get().expect("an applier has chosen its server").started
}

/// Whether the server has started since it was last seen to have the writes of a `subscription`.
fn may_have_gone_back(term: &Term, subscription: &Subscription) -> bool {
    match &subscription.server_start {
        Some(known) => **known != *server_start(term),
        None => is_waiting_for_operator(subscription),
    }
}

/// Records that the server of `term` has every write that Weir is to keep.
pub async fn note_server(term: &Term) -> Result<()> {
    let (head, start) = (term.gateway.stream().head().outline(), server_start(term));
    let known = head.state.subscriptions.get(term.id).and_then(|it| it.server_start.as_deref());
    if term.has_format_5() && known != Some(start) {
        term.record(ApplierCommand::NoteServer(start.into())).await?;
    }
    Ok(())
}

/// Ends once the term's host leads to another server. Its open connections would stay with the old one.
pub async fn watch(term: Term) -> Result<Infallible> {
    loop {
        sleep(REDIAL_INTERVAL).await;
        // The format may have been raised.
        note_server(&term).await?;
        term.server()?.check_not_replaced(&term.gateway).await?;
    }
}
