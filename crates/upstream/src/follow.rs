//! One term of an applier: it finds or makes the slot, copies the tables if the slot is new, and applies its changes.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use weir_cluster::{
    ApplierCommand, ReplicationSlot, Subscription, SubscriptionCommand, Unreadable,
    UnreadableTables, UpstreamPosition,
};
use weir_txn::follow::in_doubt;
use weir_types::Result;

use crate::apply::{Applier, Feed, Scope, Tables, UNDECODABLE};
use crate::catalog::{self, Defaults, Shape};
use crate::limits::NEW_SLOT_PAUSE;
use crate::recopy::Recopies;
use crate::slot::{self, Lifetime};
use crate::snapshot::Snapshot;
use crate::term::{self, Term};
use crate::upgrade::Comparisons;
use crate::wire::{Connection, History};
use crate::{Waiter, copy, history, indexes, publication, unfit, upgrade, watchdog};

/// A shorter sleep would take as long as this all the same.
const TIMER_TICK: Duration = Duration::from_millis(1);

/// Tells when a slot is to be given up, because it fails at the same place each time.
#[derive(Default)]
pub struct SlotFailures {
    /// Where the last term ended that the slot had failed.
    position: Option<UpstreamPosition>,
    /// When a slot was last given up, and how long the next one is kept at least.
    given_up: Option<(Instant, Duration)>,
}

impl SlotFailures {
    /// Notes a failure. If each new slot fails too, the upstream gets longer and longer rests from being copied.
    fn is_hopeless_at(&mut self, position: UpstreamPosition) -> bool {
        let is_repeated = self.position.replace(position) == Some(position);
        let pause = match self.given_up {
            _ if !is_repeated => return false,
            Some((at, pause)) if at.elapsed() < pause => return false,
            Some((at, pause)) if at.elapsed() < 2 * NEW_SLOT_PAUSE.1 => 2 * pause,
            _ => NEW_SLOT_PAUSE.0,
        };
        self.given_up = Some((Instant::now(), pause.min(NEW_SLOT_PAUSE.1)));
        true
    }
}

/// Follows the upstream until something fails. `subscription` is as it was when the term began, and `history` is its server's.
pub async fn follow(
    term: &Term,
    subscription: &Subscription,
    history: History,
    (waiters, failures): (&mut mpsc::Receiver<Waiter>, &mut SlotFailures),
) -> Result<Infallible> {
    let Err(error) =
        async { run(term, start(term, subscription, history).await?, waiters).await }.await;
    if error.code == UNDECODABLE {
        let state = term.gateway.latest().await?.state.clone();
        if state.subscriptions.get(term.id).is_some_and(|it| failures.is_hopeless_at(it.position)) {
            slot::take_over(term, &mut term.connect().await?, None).await?;
        }
    }
    Err(error)
}

async fn start(term: &Term, subscription: &Subscription, history: History) -> Result<Applier> {
    upgrade::doubt_keys(term).await?;
    let mut connection = term.connect().await?;
    catalog::check_server(&mut connection).await?;
    let mut replication = term.connect_for_replication().await?;
    let mut fault = history::check(term, subscription, history, &mut replication).await?;
    if term.definition.manages_publication {
        publication::extend(&mut term.connect_impatiently().await?, &term.definition).await?;
    }
    catalog::check_publications(&mut connection, &term.definition.publications).await?;
    let name = subscription.slot.as_ref().map(|slot| slot.name.as_str());
    slot::take_over(term, &mut connection, name).await?;
    if let Some(slot) = &subscription.slot {
        fault = history::check_slot(term, subscription, slot, (&mut connection, fault)).await?;
    }
    history::note_server(term).await?;
    // Once they are known, that is tried again beside the applier, and is no reason not to follow.
    let refreshed = Defaults::refresh(term, &mut connection).await;
    refreshed.err().filter(|_| subscription.defaults.is_none()).map_or(Ok(()), Err)?;
    if let Some(fault) = fault {
        tracing::warn!(
            subscription = term.definition.name,
            fault,
            "all tables are to be copied again"
        );
        let error = unfit(format!("{fault}, so all tables were copied again"));
        term::submit(&term.gateway, term.id, SubscriptionCommand::Fail(error)).await?;
        slot::take_over(term, &mut connection, None).await?;
    } else if let Some(name) = name {
        watchdog::ensure(term, &mut connection, name, None).await?;
    }
    drop(connection);
    let kept = name.filter(|_| fault.is_none());
    let (name, position, unreadable) = match kept {
        Some(name) => (name.to_owned(), subscription.position, resumed_states(subscription)),
        None => copy_all(term, &mut replication, history).await?,
    };
    let feed = Feed::start(term, replication, &name, position).await?;
    let mut applier =
        Applier::new(term, feed, position, Tables::new(Scope::AllBut(BTreeSet::new()), unreadable))
            .await?;
    if kept.is_some() {
        (applier.as_of, applier.last_write) =
            (subscription.as_of, history::last_write(subscription));
    }
    Ok(applier)
}

/// The states that a new term takes the unreadable tables to be in.
///
/// The upstream's history has been checked only as far as the subscription's position. A table whose copy or definition
/// is ahead of that may have what the upstream has since lost, and its former shapes have gone with the last applier.
/// So it is copied again, as is one that had stopped. One that only waits for the rest of a transaction goes on.
fn resumed_states(subscription: &Subscription) -> UnreadableTables {
    let mut states = UnreadableTables::clone(&subscription.unreadable);
    for state in states.values_mut() {
        let goes_on = matches!(state, Unreadable::CatchingUp { until, rewritten_by: None, .. }
            if until.0 <= subscription.position.lsn.0 + 1);
        if !goes_on {
            *state = Unreadable::Copying;
        }
    }
    states
}

/// Makes a slot and copies every table from its snapshot. Gives its name and its start, and the states of the tables.
async fn copy_all(
    term: &Term,
    replication: &mut Connection,
    history: History,
) -> Result<(String, UpstreamPosition, UnreadableTables)> {
    let new = slot::create(term, replication, Lifetime::Subscription).await?;
    let snapshot = Snapshot::take_over(term, &new, replication).await?;
    watchdog::ensure(term, &mut term.connect().await?, &new.name, Some(snapshot.holder)).await?;
    let shapes = snapshot.shapes().await?;
    let catalog = term.gateway.latest().await?.state.catalog.clone();
    let names = catalog
        .followed_by(term.id)
        .map(|(_, mark)| mark.name.clone())
        .chain(shapes.iter().map(Shape::name));
    let mut unreadable = UnreadableTables::from_iter(names.map(|name| (name, Unreadable::Copying)));
    let slot = Arc::new(ReplicationSlot { name: new.name.clone(), history });
    term.record(ApplierCommand::Restart(slot, new.start, Arc::new(unreadable.clone()))).await?;
    unreadable.extend(copy::copy(term, snapshot, shapes, &unreadable).await?);
    Ok((new.name, UpstreamPosition { lsn: new.start, changes: 0 }, unreadable))
}

async fn run(
    term: &Term,
    mut applier: Applier,
    inbox: &mut mpsc::Receiver<Waiter>,
) -> Result<Infallible> {
    let (mut recopies, mut tasks, mut waiters) = (Recopies::new(term), JoinSet::new(), Vec::new());
    term.spawn(&mut tasks, indexes::follow(term.clone()));
    term.spawn(&mut tasks, history::watch(term.clone()));
    let mut comparisons = Comparisons::start(term, &mut tasks);
    loop {
        let began = Instant::now();
        waiters.extend(std::iter::from_fn(|| inbox.try_recv().ok()));
        applier.round(std::mem::take(&mut waiters)).await?;
        recopies.attend(&mut applier).await?;
        comparisons.attend(&mut applier).await?;
        if let Some(ended) = tasks.try_join_next() {
            return ended.map_err(|_| in_doubt())?;
        }

        let (urgent, usual) = applier.intervals();
        let due = async {
            pause_until(began + usual).await;
            applier.until_needed().await
        };
        tokio::select! {
            biased;
            Some(waiter) = inbox.recv() => waiters.push(waiter),
            due = due => due?,
        }
        pause_until(began + urgent).await;
    }
}

async fn pause_until(due: Instant) {
    if due > Instant::now() + TIMER_TICK {
        sleep_until(due).await;
    }
}
