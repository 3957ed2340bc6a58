//! Follows PostgreSQL servers by logical replication.
//!
//! One worker is a subscription's *applier*. It makes the published tables, [copies](copy) them from the snapshot of a
//! replication slot, and then [applies](apply) the slot's changes. All that must outlive it is in the log: its
//! [term](term), the upstream's position, and the list of tables that are *unreadable*.
//!
//! **At every position of the log, the readable tables are as one prefix of the upstream's commits left them.**
//! Whatever cannot be done by one entry is done to a table while it is listed: a copy, a change of its columns, or a very
//! large transaction. [Readers](reads) wait until it is off the list.
//!
//! Each round first *probes* the upstream for the end of its log and a digest of its schema. That gives
//! freshness, strict reads, and the DDL that the stream lacks.

mod apply;
mod catalog;
mod copy;
mod cutover;
mod driver;
mod editor;
mod enums;
mod follow;
mod history;
mod indexes;
mod limits;
mod marks;
mod mirror;
mod pairing;
mod publication;
mod query;
mod reads;
mod recopy;
mod rows;
mod slot;
mod snapshot;
mod statements;
pub mod status;
mod term;
mod upgrade;
mod watchdog;
mod wire;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use weir_jobs::Migrations;
use weir_plan::SubscriptionId;
use weir_txn::Gateway;
use weir_types::{Error, Position, SqlState};

pub use self::catalog::{SessionDefault, SettingCheck, literal, session_defaults};
pub use self::cutover::{CUTOVER_WITHOUT, Waivers};
pub use self::reads::Freshness;
pub use self::wire::{ConnectionOptions, Server};

/// Is told a position that has all which the upstream had committed when it began to wait.
type Waiter = oneshot::Sender<Position>;

/// A worker's part in subscriptions. Clones share everything.
#[derive(Clone)]
pub struct Upstreams(Arc<Parts>);

struct Parts {
    gateway: Gateway,
    migrations: Migrations,
    check_setting: SettingCheck,
    /// The appliers that run here.
    appliers: Mutex<BTreeMap<SubscriptionId, mpsc::Sender<Waiter>>>,
    /// The reads here that will share the next call to an applier. There is an entry while any call is under way.
    readers: Mutex<BTreeMap<SubscriptionId, Vec<Waiter>>>,
    /// The warnings of the last cutover that ran here, for the statement that asked for it.
    warnings: Mutex<Option<(SubscriptionId, Vec<String>)>>,
}

impl Upstreams {
    /// Starts doing this worker's share of every subscription.
    pub fn start(
        gateway: &Gateway,
        migrations: &Migrations,
        check_setting: SettingCheck,
    ) -> Upstreams {
        let (appliers, readers, warnings) = Default::default();
        let (gateway, migrations) = (gateway.clone(), migrations.clone());
        let upstreams = Upstreams(Arc::new(Parts {
            gateway,
            migrations,
            check_setting,
            appliers,
            readers,
            warnings,
        }));
        upstreams.serve_barriers();
        upstreams.serve_warnings();
        tokio::spawn(upstreams.clone().drive());
        upstreams
    }
}

/// Whether `error` comes of a failure of some node or connection, and says nothing about any table.
fn is_passing(error: &Error) -> bool {
    matches!(
        error.code,
        SqlState::CONNECTION_FAILURE
            | SqlState::CANNOT_CONNECT_NOW
            | SqlState::OBJECT_IN_USE
            | SqlState::SERIALIZATION_FAILURE
            | SqlState::SNAPSHOT_TOO_OLD
            | SqlState::STATEMENT_COMPLETION_UNKNOWN
    )
}

/// Whether a step may have failed for no fault of its own: it was cancelled, or lacked memory, room or a lock.
fn is_interruption(error: &Error) -> bool {
    is_passing(error)
        || error.code == POSTPONED
        || matches!(&error.code.as_str()[..2], "40" | "53" | "57" | "58")
}

/// The code of an error which says that something is in the way of one table, and will not be for long.
const POSTPONED: SqlState = SqlState::LOCK_NOT_AVAILABLE;

/// The error for a table that is no longer defined as Weir last saw it.
fn altered() -> Error {
    Error::new(POSTPONED, "the upstream has altered it meanwhile")
}

/// The error for something that cannot be followed as it is.
fn unfit(message: impl Into<String>) -> Error {
    Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}
