//! The tables of a statement that subscriptions write, and the positions at which it may read them.
//!
//! Such a table is unreadable at some positions, and is only as fresh as its subscription says. A statement that uses
//! none has no [`FollowedTables`], and pays nothing for any of this.

use std::sync::Arc;

use weir_cluster::Unreadable;
use weir_log::{Step, Stream};
use weir_plan::{Catalog, Followed, Object, Relations, SubscriptionId};
use weir_types::{Error, Position, Result, SqlState};

/// The followed tables that one statement uses, directly or through views.
#[derive(Default)]
pub struct FollowedTables(Vec<Arc<Followed>>);

/// Whether the subscription `id` has, at `step`, all that its upstream had committed by `time`. One that has ended always does.
pub fn is_fresh(step: &Step, id: SubscriptionId, time: i64) -> bool {
    // When the cluster's clock has been set back, a time from before that proves nothing.
    let is_recent = |as_of: i64| (time..=step.entry.time).contains(&as_of);
    step.state
        .subscriptions
        .get(id)
        .is_none_or(|it| it.is_ending || it.as_of.is_some_and(is_recent))
}

impl FollowedTables {
    /// Those among `relations`, if there are any.
    pub fn of(relations: &Relations, catalog: &Catalog) -> Option<Arc<FollowedTables>> {
        let marks = relations.ids().filter_map(|id| match catalog.object(id)? {
            Object::Table(table) => table.followed.clone(),
            _ => None,
        });
        let mut marks = Vec::from_iter(marks);
        marks.sort_by_key(|mark| mark.subscription);
        (!marks.is_empty()).then(|| Arc::new(FollowedTables(marks)))
    }

    /// Adds those of another statement.
    pub fn add(&mut self, other: &FollowedTables) {
        for mark in &other.0 {
            if !self.0.iter().any(|known| Arc::ptr_eq(known, mark)) {
                let place = self.0.partition_point(|it| it.subscription <= mark.subscription);
                self.0.insert(place, mark.clone());
            }
        }
    }

    /// Each of their subscriptions once.
    pub fn subscriptions(&self) -> impl Iterator<Item = SubscriptionId> {
        self.0.chunk_by(|a, b| a.subscription == b.subscription).map(|run| run[0].subscription)
    }

    /// The name and the state of one that is unreadable at `step`. One that has stopped comes first.
    pub fn unreadable_at<'a>(&'a self, step: &'a Step) -> Option<(&'a str, &'a Unreadable)> {
        let all = self.0.iter().filter_map(|mark| {
            Some((
                &*mark.name,
                step.state.subscriptions.get(mark.subscription)?.unreadable.get(&mark.name)?,
            ))
        });
        all.max_by_key(|(_, state)| matches!(state, Unreadable::Stopped(_)))
    }

    /// Fails unless all are readable at `step`.
    pub fn check(&self, step: &Step) -> Result<()> {
        let Some((name, state)) = self.unreadable_at(step) else { return Ok(()) };
        let not_now = |what| {
            Error::new(SqlState::CANNOT_CONNECT_NOW, format!("table {name} is {what} its upstream"))
                .with_hint("See weir_subscriptions, and try again.")
        };
        Err(match state {
            Unreadable::Copying => not_now("being copied from"),
            Unreadable::CatchingUp { .. } => not_now("catching up with"),
            // The reason may quote a row that the reader could not see through its view.
            Unreadable::Stopped(_) => {
                let message = format!("table {name} has stopped following its upstream");
                Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                    .with_hint("weir_subscription_tables has the reason.")
            }
        })
    }

    /// The same for a snapshot that has been chosen already. Its transaction may fare better with another.
    pub fn check_snapshot(&self, step: &Step) -> Result<()> {
        self.check(step).map_err(|mut error| {
            if error.code == SqlState::CANNOT_CONNECT_NOW {
                error.code = SqlState::SERIALIZATION_FAILURE;
            }
            error
        })
    }

    /// Fails with `40001` unless a transaction that has read them may be refreshed to `step`. The upstream's changes to an
    /// unreadable table are not applied, so no validation of its rows would notice them.
    pub fn check_refresh(&self, step: &Step) -> Result<()> {
        self.check(step).map_err(|mut error| {
            error.code = SqlState::SERIALIZATION_FAILURE;
            error
        })
    }

    /// The first position from `floor` on, since which those of the subscription `id` have been readable, and at which
    /// they are [fresh](is_fresh) for `time`.
    pub fn first_readable(
        &self,
        stream: &Stream,
        id: SubscriptionId,
        floor: Position,
        time: Option<i64>,
    ) -> Option<Position> {
        let version_at =
            |step: &Step| step.state.subscriptions.get(id).map(|it| it.unreadable_version);
        let head = stream.head();
        let version = self.unreadable_at(&head).is_none().then(|| version_at(&head))?;
        stream.first_where(floor, |step| {
            version_at(step) == version && time.is_none_or(|it| is_fresh(step, id, it))
        })
    }
}
