//! `CREATE`, `ALTER` and `DROP SUBSCRIPTION`. Each puts one command in the log and waits for the applier, so it
//! goes on if its client or its worker goes away.

use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use weir_cluster::{
    ConnectionString, Subscription, SubscriptionCommand, SubscriptionDefinition, Unreadable,
};
use weir_log::Step;
use weir_net::Request;
use weir_plan::SubscriptionId;
use weir_txn::follow;
use weir_txn::followed::FollowedTables;
use weir_txn::interrupt::{Guard, canceled};
use weir_types::{Error, Notice, Position, Result, SqlState};

use crate::catalog::{self, Shape};
use crate::driver::applier_at;
use crate::editor::Editor;
use crate::limits::{LOGIN_TIMEOUT, READ_WAITS, RETRY_PAUSE};
use crate::losses::{Kind, Loss, Waivers};
use crate::term::{IMPATIENCE, submit, superseded};
use crate::wire::{Connection, Server};
use crate::{Freshness, Upstreams, cutover, is_passing, mirror, publication, unfit};

/// Asks the worker that has ended a subscription for the warnings.
#[derive(Serialize, Deserialize)]
struct CutoverWarnings(SubscriptionId);

impl Request for CutoverWarnings {
    const METHOD: &'static str = "upstream.warnings";
    type Reply = Option<Vec<String>>;
}

fn warning(message: String) -> Notice {
    Notice::warning(SqlState::WARNING, message)
}

impl Upstreams {
    pub(crate) fn serve_warnings(&self) {
        let this = self.clone();
        self.0.gateway.endpoint().serve(move |CutoverWarnings(id)| {
            let last = this.0.warnings.lock().clone().filter(|(ended, _)| *ended == id);
            std::future::ready(last.map(|(_, warnings)| warnings))
        });
    }

    /// Makes a subscription, and returns once its tables can be read. If it fails or is stopped before that, they are dropped again.
    pub async fn subscribe(
        &self,
        definition: SubscriptionDefinition,
        guard: &Guard,
    ) -> Result<(Position, Vec<Notice>)> {
        let (gateway, definition) = (&self.0.gateway, Arc::new(definition));
        let id = SubscriptionId(gateway.host().random());
        let mut notices = self.examine(id, &definition, guard).await?;
        let created = submit(gateway, id, SubscriptionCommand::Create(definition.clone())).await?;
        let step = match guard.run(self.until_copied(id, created)).await {
            Ok(step) => step,
            Err(error) if error.code == SqlState::STATEMENT_COMPLETION_UNKNOWN => {
                return Err(error);
            }
            Err(error) => {
                match submit(gateway, id, SubscriptionCommand::End { drops_unreadable: true }).await
                {
                    Err(failed) if failed.code != SqlState::SERIALIZATION_FAILURE => {
                        return Err(follow::in_doubt());
                    }
                    _ => self.until_removed(id, created).await?,
                };
                return Err(error);
            }
        };
        gateway.stream().everywhere(step.position).await?;
        // It has succeeded, whatever becomes of its notices.
        notices.extend(
            guard.run_blocking(|| describe(&step, id, &definition)).await.unwrap_or_default(),
        );
        Ok((step.position, notices))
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
        let mut connection = guard.run(self.try_out(&definition.connection)).await?;
        if definition.manages_publication
            && publication::exists(&mut connection, definition).await?
        {
            let message = format!(
                "publication \"{}\" already exists at the upstream",
                definition.publications[0]
            );
            return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
        }
        let examined =
            examine_tables(&mut connection, &Editor::new(&step, definition), id, definition).await;
        if examined.is_err() && definition.manages_publication {
            connection.query(&publication::removal(definition)).await?;
        }
        examined
    }

    /// A connection to a server that can be followed by that role.
    async fn try_out(&self, connection: &ConnectionString) -> Result<Connection> {
        let (gateway, server) = (&self.0.gateway, Server::parse(connection)?);
        let mut connection = server.connect(gateway).await?;
        catalog::check_server(&mut connection).await?;
        server.connect_for_replication(gateway).await.map(|_| connection)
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
                self.publish_new_tables(id).await?;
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
        let mut trial = guard.run(self.try_out(&connection)).await?;
        let definition = self
            .0
            .gateway
            .stream()
            .head()
            .state
            .subscriptions
            .get(id)
            .map(|it| it.definition.clone());
        // A string that names the wrong database would cost the subscription all its tables.
        catalog::check_publications(&mut trial, &definition.ok_or_else(superseded)?.publications)
            .await?;
        submit(&self.0.gateway, id, SubscriptionCommand::Reconnect(connection)).await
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
            let is_copied =
                it.as_of.is_some() && !it.unreadable.values().contains(&Unreadable::Copying);
            failure.cloned().map(Err).or(is_copied.then_some(Ok(())))
        };
        follow::reach(self.0.gateway.stream(), created).await?;
        let step = follow::until(self.0.gateway.stream(), |step| outcome(step).is_some()).await?;
        outcome(&step).expect("it has one").map(|()| step.outline())
    }

    async fn until_removed(&self, id: SubscriptionId, after: Position) -> Result<Arc<Step>> {
        let stream = self.0.gateway.stream();
        follow::reach(stream, after).await?;
        let step = follow::until(stream, |step| step.state.subscriptions.get(id).is_none())
            .await?
            .outline();
        stream.everywhere(step.position).await.map(|()| step)
    }

    /// Ends a subscription once it has all that the upstream has committed, and returns when its tables can be written.
    pub async fn unsubscribe(
        &self,
        id: SubscriptionId,
        (cascade, waivers): (bool, Waivers),
        guard: &Guard,
    ) -> Result<(Position, Vec<Notice>)> {
        let gateway = &self.0.gateway;
        let left_out =
            guard.run(async { Ok(self.publish_new_tables(id).await.unwrap_or_default()) }).await?;
        let (ended, mut notices) = loop {
            let is_drained = guard.run(self.drain(id, cascade)).await?;
            let step = gateway.latest().await?.outline();
            let Some(subscription) = step.state.subscriptions.get(id).filter(|it| !it.is_ending)
            else {
                break (step.position, Vec::new());
            };
            let unreadable = &subscription.unreadable;
            let list = unreadable.keys().sorted().join(", ");
            let is_coming = |state: &Unreadable| match state {
                Unreadable::CatchingUp { .. } => true,
                Unreadable::Copying => !cascade,
                Unreadable::Stopped(_) => false,
            };
            if is_drained && unreadable.values().any(is_coming) {
                tokio::time::sleep(RETRY_PAUSE).await;
                continue;
            } else if !unreadable.is_empty() && !cascade {
                return Err(unfit(format!("cannot drop the subscription, because some tables lack rows: {list}"))
                    .with_hint("See weir_subscription_tables. DROP SUBSCRIPTION ... CASCADE drops those tables, and their views."));
            }
            let has_rest = step
                .state
                .catalog
                .followed_by(id)
                .any(|(_, it)| !unreadable.contains_key(&it.name));
            let may_lack_commits = !is_drained && (has_rest || subscription.as_of.is_some());
            let losses = Vec::from_iter(may_lack_commits.then(|| lost_commits(subscription)));
            waivers.check(&losses)?;
            let mut notices = Vec::from_iter(losses.into_iter().map(|it| warning(it.message)));
            notices.extend(
                (!list.is_empty()).then(|| Notice::new(format!("drop cascades to {list}"))),
            );
            match submit(
                gateway,
                id,
                SubscriptionCommand::End { drops_unreadable: !list.is_empty() },
            )
            .await
            {
                Ok(position) => break (position, notices),
                Err(lost) if lost.code == SqlState::SERIALIZATION_FAILURE => {}
                Err(error) => return Err(error),
            }
        };
        notices.extend(left_out.iter().map(|(table, error)| {
            warning(format!("table {table} was never followed: {}", error.message))
        }));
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

    /// Extends a managed publication now, which the applier would do only in a moment.
    async fn publish_new_tables(&self, id: SubscriptionId) -> Result<Vec<(String, Error)>> {
        let state = self.0.gateway.stream().head().state.clone();
        let managed = state
            .subscriptions
            .get(id)
            .filter(|it| it.definition.manages_publication && !it.is_ending);
        let Some(Subscription { definition, .. }) = managed else { return Ok(Vec::new()) };
        let mut connection =
            Server::parse(&definition.connection)?.connect(&self.0.gateway).await?;
        connection.query(IMPATIENCE).await?;
        publication::add_tables(&mut connection, definition).await
    }

    /// Waits for all that the upstream has committed, as long as the applier gets on. Says whether that has come.
    async fn drain(&self, id: SubscriptionId, cascade: bool) -> Result<bool> {
        let (stream, none) = (self.0.gateway.stream(), FollowedTables::default());
        let mut worked = tokio::time::Instant::now();
        // A copy of all tables is not waited for if it has yet to begin, or if they are to be dropped.
        let is_worthwhile = |it: &Subscription| it.as_of.is_some() || it.slot.is_some() && !cascade;
        while stream.head().state.subscriptions.get(id).is_some_and(is_worthwhile) {
            if self.await_readable((&none, id), Position(0), Freshness::Latest).await.is_ok() {
                return Ok(true);
            }
            if stream.head().state.subscriptions.get(id).is_some_and(|it| !it.is_failing) {
                worked = tokio::time::Instant::now();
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
        let Some(Subscription { definition, .. }) = state.subscriptions.get(id) else {
            return false;
        };
        let Ok(mut connection) = self.try_out(&definition.connection).await else { return false };
        catalog::check_publications(&mut connection, &definition.publications).await.is_ok()
    }
}

fn lost_commits(subscription: &Subscription) -> Loss {
    let failure = subscription.last_error.as_ref().filter(|_| subscription.is_failing);
    Kind::Upstream.loss(format!(
        "the tables lack any of the upstream's commits after {}: {}",
        subscription.position.lsn,
        failure.map_or("it does not answer", |it| &it.message)
    ))
}

async fn examine_tables(
    connection: &mut Connection,
    editor: &Editor,
    id: SubscriptionId,
    definition: &SubscriptionDefinition,
) -> Result<Vec<Notice>> {
    let mut left_out = Vec::new();
    if definition.manages_publication {
        connection.query(IMPATIENCE).await?;
        left_out = publication::extend(connection, definition).await?;
    }
    for shape in Shape::fetch_all(connection, &definition.publications).await? {
        mirror::check_name(editor, &shape, id)?;
    }
    let notice = |(table, error): (String, Error)| {
        warning(format!("table {table} is not published yet: {}", error.message))
    };
    let mut notices = Vec::from_iter(left_out.into_iter().map(notice));
    if connection.values("SHOW max_slot_wal_keep_size").await? == ["-1"] {
        notices.push(Notice::new(
            "until DROP SUBSCRIPTION, the upstream keeps all of its log that Weir has not read. Set max_slot_wal_keep_size there to bound that",
        ));
    }
    Ok(notices)
}

/// What its maker should know of a new subscription.
fn describe(
    step: &Arc<Step>,
    id: SubscriptionId,
    definition: &SubscriptionDefinition,
) -> Result<Vec<Notice>> {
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
                "column \"{name}\" of table {table} is text, since Weir lacks type {ty}"
            )));
        }
    }
    notices.extend(cutover::rehearse(step, id, definition)?.into_iter().map(Notice::new));
    Ok(notices)
}
