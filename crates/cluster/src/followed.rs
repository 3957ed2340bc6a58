//! What keeps a followed table from being read. Reads, backups and the cluster's health all go by [`Obstacle`].

use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use weir_plan::{Followed, RoleId, SubscriptionId};
use weir_types::Error;

use crate::{ClusterState, Subscription, Unreadable};

/// The first format in which a follower's troubles count against its health, and its upstream's defaults are recorded.
pub const FORMAT_AFTER_0_3: u32 = 4;
/// A subscription that has not failed may lag by this much before that is a problem, even under a lower staleness bound.
const LAG_REPORTED: Duration = Duration::from_secs(5);
/// A problem names only so many tables.
const TABLES_SHOWN: usize = 5;
const UNBOUNDED_LOG: &str =
    "its upstream's disk can fill while Weir is stopped, until max_slot_wal_keep_size is set there";

/// Whether a followed table is known to have its upstream's rows. Release 0.2 could get them wrong.
#[derive(Clone, Debug, PartialEq)]
pub enum Verification {
    /// A later release has copied them, or has found them equal.
    Done,
    /// They have yet to be compared.
    Pending,
    /// The last comparison could not be made, for this reason. The table keeps its rows and takes changes, and is tried again.
    Failed(Error),
}

impl Verification {
    /// The first format in which no node of release 0.2 can have written the rows since they were verified.
    pub const FIRST_SOUND_FORMAT: u32 = 3;

    /// That of the table which has this `mark`.
    pub fn of(mark: &Followed) -> Verification {
        #[derive(Deserialize)]
        struct Dependents {
            comparison_failure: Option<Error>,
        }
        // Each new statement asks, and a shape can be long. So only this early field of it is parsed.
        let proved_in = mark.shape.split_once("\"proved_in\":").and_then(|(_, rest)| {
            u32::deserialize(&mut serde_json::Deserializer::from_str(rest)).ok()
        });
        if proved_in >= Some(Verification::FIRST_SOUND_FORMAT) {
            return Verification::Done;
        }
        let dependents = serde_json::from_str::<Dependents>(&mark.dependents).ok();
        dependents.and_then(|it| it.comparison_failure).map_or(Self::Pending, Self::Failed)
    }
}

/// Why a followed table cannot be read.
#[derive(Clone, Debug, PartialEq)]
pub enum Obstacle {
    /// See [`Unreadable::Copying`].
    Copying,
    /// See [`Unreadable::CatchingUp`].
    CatchingUp,
    /// See [`Verification::Pending`].
    Unverified,
    /// It cannot be followed, or cannot be verified, for this reason. Waiting may never help.
    Stopped(Error),
}

impl Obstacle {
    /// What follows "the table", without the reason for a stop.
    pub fn predicate(&self) -> &'static str {
        match self {
            Obstacle::Copying => "is being copied from its upstream",
            Obstacle::CatchingUp => "is catching up with its upstream",
            Obstacle::Unverified => "is yet to be compared with its upstream, after an upgrade",
            Obstacle::Stopped(_) => "has stopped following its upstream",
        }
    }
}

impl Subscription {
    /// What keeps its table `name` from being read, if that has this `verification`.
    pub fn obstacle(&self, name: &str, verification: Verification) -> Option<Obstacle> {
        match (self.unreadable.get(name), verification) {
            (Some(Unreadable::Stopped(error)), _) => Some(Obstacle::Stopped(error.clone())),
            (Some(Unreadable::Copying), _) => Some(Obstacle::Copying),
            (_, Verification::Failed(error)) => Some(Obstacle::Stopped(error)),
            (_, Verification::Pending) => Some(Obstacle::Unverified),
            (Some(Unreadable::CatchingUp { .. }), Verification::Done) => Some(Obstacle::CatchingUp),
            (None, Verification::Done) => None,
        }
    }
}

/// One of an upstream's [defaults](Subscription::defaults) that Weir's sessions cannot take.
#[derive(Serialize, Deserialize)]
pub struct LackingDefault {
    /// The role that has it, unless it is the database's.
    pub role: Option<String>,
    /// The setting, in lower case.
    pub name: String,
    /// Its value, unless Weir cannot see that.
    pub value: Option<String>,
}

impl ClusterState {
    /// A warning for each of those in whose place no default has been chosen in Weir.
    pub(crate) fn lacking_defaults(&self) -> Vec<String> {
        #[derive(Deserialize)]
        struct Recorded {
            lacking: Vec<LackingDefault>,
        }
        let (roles, mut warnings) = (self.catalog.roles(), Vec::new());
        for (_, it) in self.subscriptions.iter() {
            let recorded = it.defaults.as_ref().and_then(|it| serde_json::from_str(it).ok());
            let Some(Recorded { lacking }) = recorded else { continue };
            for LackingDefault { role, name, value } in lacking {
                let own = role.as_ref().map_or(roles.get(RoleId::PUBLIC), |it| roles.named(it));
                if own.is_none_or(|own| {
                    roles.settings_of(own, it.definition.database).any(|it| *it.0 == name)
                }) {
                    continue;
                }
                let what = match (value, role) {
                    (None, _) => format!("Weir's role cannot see the upstream's {name}"),
                    (Some(value), None) => format!("Weir lacks the upstream's {name} = '{value}'"),
                    (Some(value), Some(role)) => {
                        format!("Weir lacks the {name} = '{value}' of role {role}")
                    }
                };
                warnings.push(format!(
                    "subscription {}: {what}, so reads that go by it are refused: choose a value by ALTER DATABASE ... SET {name}",
                    it.definition.name
                ));
            }
        }
        warnings
    }

    /// Each table of the subscription `id` in the order of their names, even one that has yet to be made, with any obstacle.
    pub fn followed_tables(&self, id: SubscriptionId) -> Vec<(&str, Option<Obstacle>)> {
        let Some(subscription) = self.subscriptions.get(id) else { return Vec::new() };
        let made = self.catalog.followed_by(id).map(|(_, it)| (&*it.name, Verification::of(it)));
        let listed = subscription.unreadable.keys().map(|name| (&**name, Verification::Done));
        let all = made.chain(listed).unique_by(|(name, _)| *name).sorted_by_key(|(name, _)| *name);
        all.map(|(name, verification)| (name, subscription.obstacle(name, verification))).collect()
    }

    /// See [`Status::subscription_problems`](crate::Status::subscription_problems). `time` is that of the last entry.
    pub fn subscription_problems(&self, time: i64) -> Vec<String> {
        let mut problems = Vec::new();
        for (id, it) in self.subscriptions.iter().filter(|_| self.format.0 >= FORMAT_AFTER_0_3) {
            let wait = it.copy_awaits.iter().map(|what| format!("a copy waits for {what}"));
            let log = it.is_log_unbounded.then(|| UNBOUNDED_LOG.to_owned());
            let all = self.trouble(it, time).into_iter().chain(wait).chain(log);
            let all = all.chain(self.table_troubles(id));
            problems.extend(all.map(|text| format!("subscription {}: {text}", it.definition.name)));
        }
        problems
    }

    /// What is wrong with a `subscription` as a whole.
    fn trouble(&self, subscription: &Subscription, time: i64) -> Option<String> {
        if let Some(error) = subscription.last_error.as_ref().filter(|_| subscription.is_failing) {
            return Some(format!("it has failed, and is being tried again: {}", error.message));
        } else if subscription.is_ending {
            return None;
        }
        let Some(as_of) = subscription.as_of else {
            return Some("it has yet to finish copying its tables".to_owned());
        };
        let lag = Duration::from_micros((time - as_of).max(0) as u64);
        (lag > self.settings.max_staleness.max(LAG_REPORTED))
            .then(|| format!("it is {} s behind its upstream", lag.as_secs()))
    }

    fn table_troubles(&self, id: SubscriptionId) -> Vec<String> {
        let tables = self.followed_tables(id).into_iter();
        let mut all = Vec::from_iter(tables.filter_map(|(name, it)| Some((name, it?))));
        all.sort_by_key(|(_, it)| !matches!(it, Obstacle::Stopped(_)));
        let shown = all.iter().take(TABLES_SHOWN).map(|(name, obstacle)| match obstacle {
            Obstacle::Stopped(error) => {
                format!("table {name} {}: {}", obstacle.predicate(), error.message)
            }
            _ => format!("table {name} {}", obstacle.predicate()),
        });
        let more = all.len().saturating_sub(TABLES_SHOWN);
        shown.chain((more > 0).then(|| format!("{more} more tables cannot be read"))).collect()
    }
}
