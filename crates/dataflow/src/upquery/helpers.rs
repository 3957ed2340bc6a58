//! What passes between a long upquery and the workers that compute its portions.

use std::sync::Arc;

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use weir_cluster::WorkerId;
use weir_plan::{Group, Range, Route};
use weir_types::{Key, PackedRows, ShardId, Value};

use super::limits::ROUTE_BYTES;
use super::outcome::Outcome;

/// The workers that an upquery can be scattered over.
pub trait Helpers: Send + Sync {
    /// Deals each shard to one of its replicas, or to none if all are down.
    fn deal(&self) -> Vec<(Option<WorkerId>, Vec<ShardId>)>;

    /// Has a worker, which may be this one, do a task. Gives nothing if it has not, for whatever reason.
    fn send(&self, worker: WorkerId, task: Task) -> BoxFuture<'static, Option<Outcome<Reduced>>>;

    /// The most that a key may cost before it is better asked of its owners.
    fn max_light_cost(&self) -> u64;

    /// If a test wants short lists scattered too: the rows in the first portions, and the most bytes that come back for one.
    fn forced_sizes(&self) -> Option<(usize, usize)>;
}

/// One portion of an upquery.
#[derive(Serialize, Deserialize)]
pub struct Task {
    pub(super) route: Arc<Route>,
    pub(super) values: Vec<Value>,
    pub(super) portion: Portion,
    /// Unless the route makes groups: the range whose first rows are wanted, and the sort key from which none is.
    pub(super) head: Option<(Range, Option<Key>)>,
    pub(super) max_bytes: usize,
}

/// What a portion comes to.
#[derive(Default, Serialize, Deserialize)]
pub struct Reduced {
    pub(super) groups: Vec<Group>,
    /// All its rows before the sort key `edge`, and how many it has in all.
    pub(super) rows: PackedRows,
    pub(super) edge: Option<Key>,
    pub(super) seen: usize,
}

/// Which of a probe's rows are wanted.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Portion {
    All,
    /// The share of a shard. Those of all shards add up to all rows.
    Shard(ShardId),
    /// Those that come from these rows of its [feed](super::feed). It is the only probe.
    Rows(PackedRows),
}

impl Portion {
    /// Whether it has the rows that are the share of `shard`.
    pub fn has(&self, shard: ShardId) -> bool {
        !matches!(self, Portion::Shard(own) if *own != shard)
    }
}

impl Task {
    /// The table or the materialization whose rows it reduces.
    pub fn table(&self) -> weir_types::TableId {
        self.route.table.id
    }

    /// A number that the tasks of one materialization share, whatever their keys.
    pub fn kind(&self) -> u64 {
        let Route { table, pins, selection, .. } = &*self.route;
        std::hash::BuildHasher::hash_one(
            &weir_types::FixedState::default(),
            (table.id, pins, selection),
        )
    }

    /// The values of the key that it is for.
    pub fn values(&self) -> &[Value] {
        &self.values
    }

    /// Whether it is of a whole shard, and so may be long.
    pub fn is_scan(&self) -> bool {
        matches!(self.portion, Portion::Shard(_))
    }

    /// About the memory that it takes.
    pub fn size(&self) -> usize {
        ROUTE_BYTES + if let Portion::Rows(rows) = &self.portion { rows.heap_size() } else { 0 }
    }
}
