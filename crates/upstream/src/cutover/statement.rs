//! `DROP SUBSCRIPTION`. Until it has found that nothing would be lost, the subscription goes on as before.

use std::collections::BTreeSet;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use weir_cluster::{FORMAT_AFTER_0_3, Obstacle, Subscription, SubscriptionCommand, Unreadable};
use weir_net::Request;
use weir_plan::{Followed, SubscriptionId};
use weir_txn::follow;
use weir_txn::followed::FollowedTables;
use weir_txn::interrupt::Guard;
use weir_types::{Error, Notice, Position, Result, SqlState};

use super::losses::{Kind, Loss, Waivers};
use super::sequences::{self, Positions};
use super::{inventory, rehearse, rules, tables_of};
use crate::catalog::{self, Defaults, Dependents, Shape};
use crate::driver::applier_at;
use crate::editor::Editor;
use crate::limits::{LOGIN_TIMEOUT, PROOF_PAUSE, READ_WAITS, RETRY_PAUSE};
use crate::statements::warning;
use crate::term::{Haste, Term, submit, superseded};
use crate::wire::{Connection, Server, lost};
use crate::{Freshness, POSTPONED, Upstreams, history, indexes, is_passing, slot, unfit, upgrade};

/// Asks the worker that has ended a subscription for the warnings.
#[derive(Serialize, Deserialize)]
struct CutoverWarnings(SubscriptionId);

impl Request for CutoverWarnings {
    const METHOD: &'static str = "upstream.warnings";
    type Reply = Option<Vec<String>>;
}

impl Upstreams {
    pub(crate) fn serve_warnings(&self) {
        let this = self.clone();
        self.0.gateway.endpoint().serve(move |CutoverWarnings(id)| {
            let last = this.0.warnings.lock().clone().filter(|(ended, _)| *ended == id);
            std::future::ready(last.map(|(_, warnings)| warnings))
        });
    }

    /// Ends a subscription once it has all that the upstream has committed, and returns when its tables can be written.
    pub async fn unsubscribe(
        &self,
        id: SubscriptionId,
        (cascade, waivers): (bool, Waivers),
        guard: &Guard,
    ) -> Result<(Position, Vec<Notice>)> {
        let (gateway, mut first_failure) = (&self.0.gateway, None);
        let (ended, mut notices) = loop {
            let (drops_unreadable, notices) = match guard
                .run(Box::pin(self.approve(id, cascade, &waivers)))
                .await
            {
                Ok(Some(approved)) => approved,
                Ok(None) => break (gateway.latest().await?.position, Vec::new()),
                Err(error) if !is_passing(&error) && error.code != POSTPONED => return Err(error),
                Err(error)
                    if first_failure.get_or_insert_with(Instant::now).elapsed() > READ_WAITS[1] =>
                {
                    return Err(unfit(format!(
                        "cannot drop the subscription yet: {}",
                        error.message
                    )));
                }
                Err(_) => {
                    sleep(RETRY_PAUSE).await;
                    continue;
                }
            };
            match submit(gateway, id, SubscriptionCommand::End { drops_unreadable }).await {
                Ok(position) => break (position, notices),
                Err(lost) if lost.code == SqlState::SERIALIZATION_FAILURE => {}
                Err(error) => return Err(error),
            }
        };
        // It can no longer be undone, so a client that stops waiting is told no more than that.
        let step =
            guard.run(self.until_removed(id, ended)).await.map_err(|_| follow::in_doubt())?;
        let warnings = match applier_at(&step) {
            Some(applier) => gateway
                .endpoint()
                .call(applier, CutoverWarnings(id), LOGIN_TIMEOUT)
                .await
                .ok()
                .flatten(),
            None => None,
        };
        let elsewhere = || {
            vec!["any warnings of the cutover are in the log of the worker that made it".to_owned()]
        };
        notices.extend(warnings.unwrap_or_else(elsewhere).into_iter().map(warning));
        Ok((step.position, notices))
    }

    /// Fails if a cutover would lose what its user has not given up. Otherwise says whether it drops some tables, with
    /// its notices, unless it has begun already.
    async fn approve(
        &self,
        id: SubscriptionId,
        cascade: bool,
        waivers: &Waivers,
    ) -> Result<Option<(bool, Vec<Notice>)>> {
        // A worker of release 0.3 might be the one to make the cutover, and would lose the upstream's defaults.
        let state = self.0.gateway.latest().await?.state.clone();
        if state.format.0 < FORMAT_AFTER_0_3
            && (!waivers.has(Kind::Settings) || upgrade::pending(&state, id).next().is_some())
        {
            return Err(Error::new(POSTPONED, "some nodes have yet to be upgraded"));
        }
        self.await_comparisons(id).await;
        let Some((before, was_drained)) = self.settle(id, cascade).await? else { return Ok(None) };
        let term = Term::join(self, id, &before);
        let editor = term.editor().await?;
        let keeps_tables = editor
            .catalog()
            .followed_by(id)
            .any(|(_, it)| !before.unreadable.contains_key(&it.name));
        let may_lack_commits = !was_drained && (keeps_tables || before.as_of.is_some());
        let mut losses = Vec::from_iter(may_lack_commits.then(|| lost_commits(&before)));
        losses.extend(upgrade::unverified(&editor.draft().origin().state, id).map(doubtful_rows));
        let mut notices = Vec::from_iter(losses.iter().map(|it| warning(it.message.clone())));
        waivers.check(&losses)?;
        losses.extend(prepare(&term, &before, was_drained, &mut notices).await?);
        waivers.check(&losses)?;
        // That may have taken long.
        if was_drained {
            let after = self.settle(id, cascade).await?;
            let is_alike = |it: &Subscription| it.unreadable.keys().eq(before.unreadable.keys());
            after
                .filter(|(after, is_drained)| *is_drained && is_alike(after))
                .ok_or_else(superseded)?;
        }
        let doomed = before.unreadable.keys().join(", ");
        notices.extend(
            (!doomed.is_empty()).then(|| Notice::new(format!("drop cascades to {doomed}"))),
        );
        Ok(Some((!doomed.is_empty(), notices)))
    }

    /// Gives the applier some time to verify the tables of release 0.2, as long as it is running.
    async fn await_comparisons(&self, id: SubscriptionId) {
        let began = Instant::now();
        loop {
            let state = self.0.gateway.stream().head().state.clone();
            let is_running = state.subscriptions.get(id).is_some_and(|it| !it.is_failing);
            let is_coming =
                state.followed_tables(id).iter().any(|(_, it)| *it == Some(Obstacle::Unverified));
            if !is_coming
                || began.elapsed() >= READ_WAITS[2]
                || !is_running && !self.is_reachable(id).await
            {
                return;
            }
            sleep(PROOF_PAUSE.0).await;
        }
    }

    /// Waits for the commits and the copies that are coming. Gives the subscription, unless it is ending, and whether
    /// it has all commits. Fails if a table lacks rows, unless that is to be dropped.
    async fn settle(
        &self,
        id: SubscriptionId,
        cascade: bool,
    ) -> Result<Option<(Subscription, bool)>> {
        let left_out = self.publish_new_tables(id).await.unwrap_or_default();
        loop {
            let is_drained = self.drain(id, cascade).await?;
            let state = self.0.gateway.latest().await?.state.clone();
            let Some(subscription) = state.subscriptions.get(id).filter(|it| !it.is_ending) else {
                return Ok(None);
            };
            let unreadable = &subscription.unreadable;
            let is_coming = |state: &Unreadable| match state {
                Unreadable::CatchingUp { .. } => true,
                Unreadable::Copying => !cascade,
                Unreadable::Stopped(_) => false,
            };
            let busy = left_out.iter().find(|(_, error)| error.code == POSTPONED);
            if let Some((table, _)) = busy.filter(|_| !cascade && !unreadable.is_empty()) {
                return Err(Error::new(
                    POSTPONED,
                    format!("table {table} is in use, and has yet to be published"),
                ));
            } else if is_drained && unreadable.values().any(is_coming) {
                sleep(RETRY_PAUSE).await;
            } else if unreadable.is_empty() || cascade {
                return Ok(Some((subscription.clone(), is_drained)));
            } else {
                let list = unreadable.keys().join(", ");
                return Err(unfit(format!("cannot drop the subscription, because some tables lack rows: {list}"))
                    .with_hint("See weir_subscription_tables. DROP SUBSCRIPTION ... CASCADE drops those tables, and their views."));
            }
        }
    }

    /// Waits for all that the upstream has committed, as long as the applier gets on. Says whether that has come.
    async fn drain(&self, id: SubscriptionId, cascade: bool) -> Result<bool> {
        let (stream, none) = (self.0.gateway.stream(), FollowedTables::default());
        let mut worked = Instant::now();
        // A copy of all tables is not waited for if it has yet to begin, or if they are to be dropped.
        let is_worthwhile = |it: &Subscription| it.as_of.is_some() || it.slot.is_some() && !cascade;
        while stream.head().state.subscriptions.get(id).is_some_and(is_worthwhile) {
            if self.await_readable((&none, id), Position(0), Freshness::Latest).await.is_ok() {
                return Ok(true);
            }
            let state = stream.head().state.clone();
            if state.subscriptions.get(id).is_some_and(|it| !it.is_failing) {
                worked = Instant::now();
            }
            if worked.elapsed() >= READ_WAITS[2] || !self.is_reachable(id).await {
                break;
            }
        }
        Ok(false)
    }

    /// Whether the applier's failure is one that is about to pass, since the upstream lets this worker in and is fit to be followed.
    async fn is_reachable(&self, id: SubscriptionId) -> bool {
        let state = self.0.gateway.stream().head().state.clone();
        let Some(Subscription { definition, .. }) =
            state.subscriptions.get(id).filter(|it| !history::is_waiting_for_operator(it))
        else {
            return false;
        };
        let Ok(server) = Server::of(definition) else { return false };
        let Ok(mut connection) = self.try_out(server).await else { return false };
        catalog::check_publications(&mut connection, &definition.publications).await.is_ok()
    }
}

fn lost_commits(subscription: &Subscription) -> Loss {
    let failure = subscription.last_error.as_ref().filter(|_| subscription.is_failing);
    Kind::Upstream.loss(format!(
        "the tables lack any of the upstream's commits after {}, and whatever else Weir cannot ask it for, such as sequences that no column uses: {}",
        subscription.position.lsn,
        failure.map_or("it does not answer", |it| &it.message)
    ))
}

fn doubtful_rows(mark: &Followed) -> Loss {
    Kind::Upstream.loss(format!(
        "table {} has not been compared with the upstream's, and has any rows that an earlier release left wrong",
        mark.name
    ))
}

/// Reads the definitions of an upstream whose commits have all come. Gives the data that it has beside the followed tables.
async fn examine(
    term: &Term,
    subscription: &Subscription,
    connection: &mut Connection,
) -> Result<Vec<Loss>> {
    // A copy of the server's disk has its history too.
    let slot = subscription.slot.as_ref().ok_or_else(superseded)?;
    if !slot::is_streamed(connection, &slot.name).await? {
        return Err(lost("the server that answers is not the one that sends Weir its commits"));
    }
    if let Some((table, mut error)) = indexes::refresh(term, connection).await?.pop() {
        error.message =
            format!("the constraints of table {table} cannot be read: {}", error.message);
        return Err(error);
    }
    Defaults::refresh(term, connection).await?;
    let published = Shape::fetch_all(connection, &term.definition).await?;
    let catalog = term.editor().await?.catalog().clone();
    let known = BTreeSet::from_iter(
        catalog.followed_by(term.id).map(|(_, it)| &it.name).chain(subscription.unreadable.keys()),
    );
    if published.iter().any(|it| !known.contains(&it.name())) {
        return Err(Error::new(POSTPONED, "the upstream has just been given a new table"));
    }
    let mut losses = inventory::losses(connection, &term.definition, &published).await?;
    losses.extend(inventory::undecided(connection).await?);
    losses.extend(term.server()?.rival(&term.gateway).await.map(|rival| {
        Kind::Upstream.loss(format!(
            "the tables lack any commits of {}, which has been promoted beside the server that Weir follows",
            rival.address()
        ))
    }));
    Ok(losses)
}

/// Has the log keep all that the cutover needs of the upstream, which may be gone by then. Gives what it would lose.
/// Those which the cutover itself will not name again are added to `notices`.
async fn prepare(
    term: &Term,
    subscription: &Subscription,
    is_drained: bool,
    notices: &mut Vec<Notice>,
) -> Result<Vec<Loss>> {
    let kept = |editor: &mut Editor| {
        for (shape, _) in tables_of(editor, term.id)? {
            if subscription.unreadable.contains_key(&shape.name()) {
                editor.run(&format!("DROP TABLE {} CASCADE", shape.name()))?;
            }
        }
        tables_of(editor, term.id)
    };
    let mut losses = Vec::new();
    let ask = async {
        // The upstream's tables may be locked, to keep writers out.
        let mut connection = term.connect_impatiently().await?;
        // Otherwise its definitions may not be those of the rows that are here.
        if is_drained {
            losses = examine(term, subscription, &mut connection).await?;
        }
        let mut editor = term.editor().await?;
        let tables = Guard::default().run_blocking(|| kept(&mut editor)).await?;
        if tables.is_empty() {
            // A subscription that leaves no table takes over from nothing.
            losses.clear();
        }
        sequences::read(&mut connection, &tables).await
    };
    let positions =
        ask.await.or_else(|error| if is_drained { Err(error) } else { Ok(Positions::new()) })?;
    notices.extend(losses.iter().map(|it| warning(it.message.clone())));
    let known = Vec::from_iter(
        positions.iter().filter_map(|(it, position)| Some((it.clone(), (*position)?))),
    );
    let note = |editor: &mut Editor| {
        let (mut known, mut tables) = (known.clone(), tables_of(editor, term.id)?);
        tables.retain(|(shape, _)| !subscription.unreadable.contains_key(&shape.name()));
        for (shape, dependents) in tables {
            let positions = std::mem::take(&mut known);
            let has_last_commits = is_drained && !positions.is_empty();
            let dependents = Dependents { positions, has_last_commits, ..dependents }.encode();
            let table = editor.table(&shape)?;
            if let Some(mark) = table.followed.as_deref().filter(|it| it.dependents != dependents) {
                editor.mark(&table, Some(Followed { dependents, ..mark.clone() }));
            }
        }
        Ok(())
    };
    term.alter(Haste::MayWait, note).await?;

    let mut editor = term.editor().await?;
    let tables = Guard::default().run_blocking(|| kept(&mut editor)).await?;
    let unread = if is_drained { Kind::Sequences } else { Kind::Upstream };
    let (drawn, unknown) = sequences::survey(term, &tables, positions, unread).await?;
    losses.extend(unknown);
    losses.extend(
        Guard::default().run_blocking(|| rehearse(editor.clone(), term, &tables, &drawn)).await?,
    );
    // A rule that Weir cannot have would be named twice.
    if losses.iter().all(|it| it.kind != Some(Kind::Constraints)) {
        losses.extend(rules::broken(term, &tables).await?);
    }
    Ok(losses)
}
