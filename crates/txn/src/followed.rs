//! The tables of a statement that subscriptions write, and the positions at which it may read them.
//!
//! Such a table is unreadable at some positions, and is only as fresh as its subscription says. A statement that uses
//! none has no [`FollowedTables`], and pays nothing for any of this.

use std::sync::Arc;

use weir_cluster::{Obstacle, Verification};
use weir_log::{Step, Stream};
use weir_plan::{Catalog, Followed, Object, Relations, SubscriptionId};
use weir_types::{Error, Position, Result, SqlState};

/// The followed tables that one statement uses, directly or through views.
#[derive(Default)]
pub struct FollowedTables {
    marks: Vec<Arc<Followed>>,
    /// Whether any had yet to be verified when the statement was bound. One that has been verified stays so.
    has_unverified: bool,
}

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
        let has_unverified = marks.iter().any(|it| Verification::of(it) != Verification::Done);
        (!marks.is_empty()).then(|| Arc::new(FollowedTables { marks, has_unverified }))
    }

    /// Those with these `names` of a `subscription`, which may have yet to make them.
    pub fn named(
        subscription: SubscriptionId,
        names: impl Iterator<Item = Arc<str>>,
    ) -> FollowedTables {
        let mark = |name| Followed { subscription, name, shape: "".into(), dependents: "".into() };
        FollowedTables { marks: names.map(mark).map(Arc::new).collect(), has_unverified: false }
    }

    /// The same for their subscription's own queries, which read rows in order to verify them.
    pub fn even_if_unverified(&self) -> Arc<FollowedTables> {
        Arc::new(FollowedTables { marks: self.marks.clone(), has_unverified: false })
    }

    /// Adds those of another statement.
    pub fn add(&mut self, other: &FollowedTables) {
        self.has_unverified |= other.has_unverified;
        for mark in &other.marks {
            if !self.marks.iter().any(|known| Arc::ptr_eq(known, mark)) {
                let place = self.marks.partition_point(|it| it.subscription <= mark.subscription);
                self.marks.insert(place, mark.clone());
            }
        }
    }

    /// Each of their subscriptions once.
    pub fn subscriptions(&self) -> impl Iterator<Item = SubscriptionId> {
        self.marks.chunk_by(|a, b| a.subscription == b.subscription).map(|run| run[0].subscription)
    }

    /// The name of one that is unreadable at `step`, and why. One that has stopped comes first.
    pub fn unreadable_at(&self, step: &Step) -> Option<(&str, Obstacle)> {
        let all = self.marks.iter().filter_map(|mark| {
            let subscription = step.state.subscriptions.get(mark.subscription)?;
            Some((&*mark.name, subscription.obstacle(&mark.name, self.verification(mark, step))?))
        });
        all.max_by_key(|(_, obstacle)| matches!(obstacle, Obstacle::Stopped(_)))
    }

    fn verification(&self, mark: &Followed, step: &Step) -> Verification {
        if !self.has_unverified {
            return Verification::Done;
        }
        // If it has been renamed or dropped, the statement is bound again before it reads at `step`.
        let mut marks = step.state.catalog.followed_by(mark.subscription);
        let present = marks.find(|(_, it)| it.name == mark.name);
        present.map_or(Verification::Done, |(_, it)| Verification::of(it))
    }

    /// Fails unless all are readable at `step`.
    pub fn check(&self, step: &Step) -> Result<()> {
        let Some((name, obstacle)) = self.unreadable_at(step) else { return Ok(()) };
        let (code, hint) = match obstacle {
            // The reason may quote a row that the reader could not see through its view.
            Obstacle::Stopped(_) => (
                SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                "weir_subscription_tables has the reason.",
            ),
            _ => (SqlState::CANNOT_CONNECT_NOW, "See weir_subscriptions, and try again."),
        };
        Err(Error::new(code, format!("table {name} {}", obstacle.predicate())).with_hint(hint))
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
            version_at(step) == version
                && time.is_none_or(|it| is_fresh(step, id, it))
                && (!self.has_unverified || self.unreadable_at(step).is_none())
        })
    }
}
