//! `CREATE` and `ALTER SUBSCRIPTION`. Each puts one command in the log and waits for the applier, so it
//! goes on if its client or its worker goes away.

use std::sync::Arc;

use tokio::time::{Instant, sleep};
use weir_cluster::{
    ApplierCommand, ClusterState, Command, ConnectionString, FORMAT_AFTER_0_3, Lsn,
    ReplicationSlot, SubscriptionCommand, SubscriptionDefinition, Unreadable, UnreadableTables,
};
use weir_log::Step;
use weir_plan::SubscriptionId;
use weir_txn::followed::FollowedTables;
use weir_txn::interrupt::{Guard, canceled};
use weir_txn::{Gateway, follow};
use weir_types::{Error, Notice, Position, Result, SqlState};

use crate::catalog::{self, Shape};
use crate::editor::Editor;
use crate::limits::{INDEX_INTERVAL, LOCK_WAIT};
use crate::term::{IMPATIENCE, Term, submit, superseded};
use crate::wire::{Connection, Server};
use crate::{
    Freshness, POSTPONED, Upstreams, cutover, is_passing, marks, mirror, publication, slot,
    upgrade, watchdog,
};

pub(crate) fn warning(message: String) -> Notice {
    Notice::warning(SqlState::WARNING, message)
}

impl Upstreams {
    /// Makes a subscription, and returns once its tables can be read. If it fails or is stopped before that, they are dropped again.
    pub async fn subscribe(
        &self,
        definition: SubscriptionDefinition,
        guard: &Guard,
    ) -> Result<(Position, Vec<Notice>)> {
        let (gateway, definition) = (&self.0.gateway, Arc::new(definition));
        let id = SubscriptionId(gateway.host().random());
        let mut notices = self.examine(id, &definition, guard).await?;
        let created = submit(gateway, id, SubscriptionCommand::Create(definition.clone())).await;
        if let Err(error) = &created
            && error.code != SqlState::STATEMENT_COMPLETION_UNKNOWN
            && definition.manages_publication
            && let Ok(mut connection) = Server::of(&definition)?.connect(gateway).await
        {
            let _ = publication::remove(&mut connection, &definition).await;
        }
        let created = created?;
        let step = match guard.run(self.until_copied(id, created)).await {
            Ok(step) => step,
            Err(error) if error.code == SqlState::STATEMENT_COMPLETION_UNKNOWN => {
                return Err(error);
            }
            Err(error) => {
                self.abandon(id).await.map_err(|_| follow::in_doubt())?;
                self.until_removed(id, created).await?;
                return Err(error);
            }
        };
        gateway.stream().everywhere(step.position).await?;
        // It has succeeded, whatever becomes of its notices.
        notices.extend(guard.run_blocking(|| describe(self, &step, id)).await.unwrap_or_default());
        Ok((step.position, notices))
    }

    /// Ends a new subscription, and has all of its tables dropped, even those that can be read by now.
    async fn abandon(&self, id: SubscriptionId) -> Result<()> {
        loop {
            let state = self.0.gateway.latest().await?.state.clone();
            let Some(subscription) = state.subscriptions.get(id).filter(|it| !it.is_ending) else {
                return Ok(());
            };
            let hide = subscription.slot.clone().map_or(ApplierCommand::Fence, |slot| {
                ApplierCommand::Restart(slot, subscription.position.lsn, all_listed(&state, id))
            });
            let end =
                Command::Subscription(id, SubscriptionCommand::End { drops_unreadable: true });
            match Term::join(self, id, subscription).submit(hide, vec![end]).await {
                Err(lost) if lost.code == SqlState::SERIALIZATION_FAILURE => {}
                outcome => return outcome,
            }
        }
    }

    /// Fails for whatever can be seen to be wrong before the log is told anything.
    async fn examine(
        &self,
        id: SubscriptionId,
        definition: &SubscriptionDefinition,
        guard: &Guard,
    ) -> Result<Vec<Notice>> {
        let step = self.0.gateway.latest().await?.outline();
        step.state.subscriptions.check_name_free(&definition.name)?;
        let mut connection =
            guard.run(self.try_out(Server::parse(&definition.connection)?)).await?;
        watchdog::demand_bound(&mut connection).await?;
        if definition.manages_publication
            && publication::exists(&mut connection, definition).await?
        {
            let message = format!(
                "publication \"{}\" already exists at the upstream",
                definition.publications[0]
            );
            return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
        }
        let editor = Editor::new(&step, definition);
        let examined =
            examine_tables(&mut connection, &self.0.gateway, &editor, id, definition).await;
        if examined.is_err() && definition.manages_publication {
            publication::remove(&mut connection, definition).await?;
        }
        examined
    }

    /// A connection to a server that can be followed by that role.
    pub(crate) async fn try_out(&self, server: Server) -> Result<Connection> {
        if server.has_several_hosts() {
            // A worker could still go back to release 0.3, which takes one.
            marks::await_format(&self.0.gateway, FORMAT_AFTER_0_3).await?;
        }
        let mut connection = server.connect(&self.0.gateway).await?;
        catalog::check_server(&mut connection).await.map(|()| connection)
    }

    /// The subscription with this name.
    pub async fn find(&self, name: &str) -> Result<SubscriptionId> {
        let missing = || {
            Error::new(
                SqlState::UNDEFINED_OBJECT,
                format!("subscription \"{name}\" does not exist"),
            )
        };
        self.0.gateway.latest().await?.state.subscriptions.named(name).ok_or_else(missing)
    }

    /// Gives a subscription a new `connection`. With none, waits for the tables that have just been published, which come by themselves.
    pub async fn alter(
        &self,
        id: SubscriptionId,
        connection: Option<ConnectionString>,
        guard: &Guard,
    ) -> Result<Position> {
        let Some(connection) = connection else {
            let refresh = async {
                // The lock that is in the way may be the applier's, which is publishing the same table.
                let (began, is_busy) =
                    (Instant::now(), |(_, it): &(_, Error)| it.code == POSTPONED);
                while self.publish_new_tables(id).await?.iter().any(is_busy)
                    && began.elapsed() < LOCK_WAIT
                {
                    sleep(INDEX_INTERVAL).await;
                }
                let barrier = self
                    .await_readable(
                        (&FollowedTables::default(), id),
                        Position(0),
                        Freshness::Latest,
                    )
                    .await?;
                Ok(self.until_copied(id, barrier).await.map_err(follow::harmless)?.position)
            };
            return guard.run(refresh).await;
        };
        let latest = self.0.gateway.latest().await?.outline();
        let subscription = latest.state.subscriptions.get(id).ok_or_else(superseded)?;
        if subscription.definition.connection == connection {
            return Ok(latest.position);
        }
        let mut trial = guard.run(self.try_out(Server::parse(&connection)?)).await?;
        catalog::check_publications(&mut trial, &subscription.definition.publications).await?;
        submit(&self.0.gateway, id, SubscriptionCommand::Reconnect(connection)).await
    }

    /// Gives up a subscription's rows and history, and returns once its tables have been copied from whichever primary answers.
    pub async fn copy_again(&self, id: SubscriptionId, guard: &Guard) -> Result<Position> {
        let gateway = &self.0.gateway;
        let restart = || async {
            let state = gateway.latest().await?.state.clone();
            let subscription = state.subscriptions.get(id).filter(|it| !it.is_ending);
            let subscription = subscription.ok_or_else(|| canceled("a DROP"))?;
            let history =
                Term::join(self, id, subscription).server()?.best_primary(gateway).await?.history;
            // An applier that is failing begins many terms.
            let state = gateway.latest().await?.state.clone();
            let term = Term::join(self, id, state.subscriptions.get(id).ok_or_else(superseded)?);
            let slot = ReplicationSlot { name: format!("{}0", slot::prefix(id)), history };
            let forget = ApplierCommand::Restart(slot.into(), Lsn(0), all_listed(&state, id));
            let end_term = SubscriptionCommand::Reconnect(term.definition.connection.clone());
            term.submit(forget, vec![Command::Subscription(id, end_term)]).await
        };
        while let Err(error) = guard.run(restart()).await {
            if error.code != SqlState::SERIALIZATION_FAILURE {
                return Err(error);
            }
        }
        let copied = self.until_copied(id, gateway.latest().await?.position);
        Ok(guard.run(copied).await.map_err(|_| follow::in_doubt())?.position)
    }

    /// Says whether a subscription's text goes by Weir's own collation, and returns once its tables and their views do.
    pub async fn set_collation(&self, id: SubscriptionId, asks_for_c: bool) -> Result<Position> {
        let gateway = &self.0.gateway;
        marks::await_format(gateway, FORMAT_AFTER_0_3).await?;
        submit(gateway, id, SubscriptionCommand::SetCollation(asks_for_c)).await?;
        // The applier may begin another term meanwhile.
        while let Err(error) = self.update_marks(id).await {
            if error.code != SqlState::SERIALIZATION_FAILURE {
                return Err(error);
            }
        }
        let position = gateway.latest().await?.position;
        gateway.stream().everywhere(position).await.map(|()| position)
    }

    /// Brings the [marks] of a subscription's tables up to date, beside its applier.
    pub(crate) async fn update_marks(&self, id: SubscriptionId) -> Result<()> {
        let state = self.0.gateway.latest().await?.state.clone();
        let Some(subscription) = state.subscriptions.get(id) else { return Ok(()) };
        let term = Term::join(self, id, subscription);
        upgrade::doubt_keys(&term).await?;
        marks::update(&term).await
    }

    async fn until_copied(&self, id: SubscriptionId, created: Position) -> Result<Arc<Step>> {
        let outcome = |step: &Step| {
            let Some(it) = step.state.subscriptions.get(id).filter(|it| !it.is_ending) else {
                return Some(Err(canceled("a DROP")));
            };
            let failure = it
                .last_error
                .as_deref()
                .filter(|error| it.is_failing && it.slot.is_none() && !is_passing(error));
            let is_copied = it.as_of.is_some()
                && it.unreadable.iter().all(|(name, state)| {
                    *state != Unreadable::Copying || is_unpublished(step, id, name)
                });
            failure.cloned().map(Err).or(is_copied.then_some(Ok(())))
        };
        follow::reach(self.0.gateway.stream(), created).await?;
        let step = follow::until(self.0.gateway.stream(), |step| outcome(step).is_some()).await?;
        outcome(&step).expect("it has one").map(|()| step.outline())
    }

    pub(crate) async fn until_removed(
        &self,
        id: SubscriptionId,
        after: Position,
    ) -> Result<Arc<Step>> {
        let stream = self.0.gateway.stream();
        follow::reach(stream, after).await?;
        let step = follow::until(stream, |step| step.state.subscriptions.get(id).is_none())
            .await?
            .outline();
        stream.everywhere(step.position).await.map(|()| step)
    }

    /// Extends a managed publication now, which the applier would do only in a moment.
    pub(crate) async fn publish_new_tables(
        &self,
        id: SubscriptionId,
    ) -> Result<Vec<(String, Error)>> {
        let state = self.0.gateway.stream().head().state.clone();
        let managed = state
            .subscriptions
            .get(id)
            .filter(|it| it.definition.manages_publication && !it.is_ending);
        let Some(subscription) = managed else { return Ok(Vec::new()) };
        let mut connection = Term::join(self, id, subscription).connect_impatiently().await?;
        publication::mend(&mut connection, &subscription.definition, publication::Extent::Urgent)
            .await
    }
}

/// All the tables of the subscription `id`, as being copied.
fn all_listed(state: &ClusterState, id: SubscriptionId) -> Arc<UnreadableTables> {
    let names = state.followed_tables(id).into_iter().map(|(name, _)| name.into());
    Arc::new(names.map(|name| (name, Unreadable::Copying)).collect())
}

/// Whether the table `name` has never been published, since it has been in use at the upstream.
pub(crate) fn is_unpublished(step: &Step, id: SubscriptionId, name: &str) -> bool {
    let mark = step.state.catalog.followed_by(id).find(|(_, mark)| *mark.name == *name);
    mark.is_some_and(|(_, mark)| Shape::of(mark).is_ok_and(|it| it.is_unpublished))
}

async fn examine_tables(
    connection: &mut Connection,
    gateway: &Gateway,
    editor: &Editor,
    id: SubscriptionId,
    definition: &SubscriptionDefinition,
) -> Result<Vec<Notice>> {
    let mut left_out = Vec::new();
    if definition.manages_publication {
        connection.query(IMPATIENCE).await?;
        left_out = publication::extend(connection, definition).await?;
    }
    let shapes = Shape::fetch_all(connection, definition).await?;
    shapes.iter().try_for_each(|shape| mirror::check_name(editor, shape, id))?;
    let formats = shapes.iter().filter_map(marks::format_for);
    if let Some(format) = formats.chain(definition.asks_for_c.then_some(FORMAT_AFTER_0_3)).max() {
        marks::await_format(gateway, format).await?;
    }
    let notice = |(table, error): (String, Error)| {
        warning(format!("table {table} is not published yet: {}", error.message))
    };
    let mut notices = Vec::from_iter(left_out.into_iter().map(notice));
    let unfollowed = cutover::unfollowed(connection, definition, &shapes).await?;
    notices.extend(unfollowed.into_iter().map(Notice::new));
    Ok(notices)
}

/// What its maker should know of a new subscription.
fn describe(upstreams: &Upstreams, step: &Arc<Step>, id: SubscriptionId) -> Result<Vec<Notice>> {
    let term = Term::join(upstreams, id, step.state.subscriptions.get(id).ok_or_else(superseded)?);
    let mut notices = Vec::new();
    for (name, state) in
        step.state.subscriptions.get(id).into_iter().flat_map(|it| it.unreadable.iter())
    {
        if let Unreadable::Stopped(error) = state {
            notices.push(warning(format!("table {name} cannot be followed: {}", error.message)));
        }
    }
    for (_, mark) in step.state.catalog.followed_by(id) {
        for column in Shape::of(mark)?.columns.iter().filter(|column| column.becomes_text()) {
            let (table, name, ty) = (&mark.name, &column.name, &column.type_name);
            notices.push(Notice::new(format!(
                "column \"{name}\" of table {table} is text, since Weir lacks type {ty}. A query can return it, and can compare it once it is cast to text"
            )));
        }
    }
    for name in marks::collations(step.state.catalog.followed_by(id).map(|(table, _)| table)) {
        notices.push(Notice::new(format!(
            "Weir lacks collation {name}, so a query that orders such text is refused unless it says COLLATE \"C\". \
             To order it by code point everywhere, run ALTER SUBSCRIPTION {} SET (collation = 'C')",
            weir_expr::quote_ident(&term.definition.name)
        )));
    }
    notices.extend(
        cutover::foresee(Editor::new(step, &term.definition), &term)?.into_iter().map(Notice::new),
    );
    Ok(notices)
}
