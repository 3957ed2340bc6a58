//! What the log carries, and what it adds up to.
//!
//! An [`Entry`] is one position of the log. [`ClusterState`] is the function of a prefix of the
//! log that every node computes alike: the catalog, the [`Placement`], migrations and sequences.
//! The [`Controller`] is the leader's policy: it turns the workers' [`Report`]s into commands.
//! Nothing here does I/O or reads a clock.
//!
//! The controller marks workers down and up, moves and splits shards, records whose disk is full, and says
//! how much of the log may go and when writers must wait. The fan-out tree enters each zone about once.

mod ailing;
mod arrivals;
mod controller;
mod course;
mod doubt;
mod entry;
mod followed;
mod grants;
mod homes;
mod layout;
mod lineage;
mod locks;
mod memberships;
mod migration;
mod news_quorum;
mod placement;
mod report;
mod retention;
mod roll;
mod roster;
mod spread;
mod state;
mod status;
mod subscription;
mod tree;

pub use arrivals::DOWN_BEFORE_MOVE;
pub use controller::{Controller, RELATION_LEASE};
pub use course::Course;
pub use entry::{
    Command, CommitRequest, CommitRequestId, Entry, LockHolder, LockOwner, Notification,
};
pub use followed::{FORMAT_AFTER_0_3, LackingDefault, Obstacle, Verification};
pub use grants::WeakLocks;
pub use lineage::{Lineage, Stamp, Term};
pub use locks::{LockRequest, StrongLocks};
pub use memberships::Memberships;
pub use migration::{
    Absorption, Backfill, Loaded, Migration, MigrationId, RunningMigration, Waiting,
    WaitingStatement, abridged,
};
pub use news_quorum::{NewsQuorum, ROLL_LIFETIME, SHORT_ROLL_LIFETIME};
pub use placement::{Adjustment, Member, Placement, Replica, WorkerId};
pub use report::{Connectivity, Progress, Report, Room};
pub use roll::Attendance;
pub use roster::Roster;
pub use state::{ClusterState, FORMAT_OF_HOLDERS, Setting, Settings};
pub use status::{Status, WorkerStatus};
pub use subscription::{
    ApplierCommand, ConnectionString, Lsn, ReplicationSlot, Subscription, SubscriptionCommand,
    SubscriptionDefinition, Subscriptions, Unreadable, UnreadableTables, UpstreamCommit,
    UpstreamPosition,
};
pub use tree::FANOUT;
