//! The workers' figures. A tally has one line for each view, however many workers it speaks for.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_net::Address;
use weir_txn::Gateway;
use weir_types::ReaderId;
use weir_views::Usage;

use super::tree::Question;

/// One worker, in its own words. The counts are since it started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerFacts {
    /// Where its peers reach it.
    pub address: Address,
    /// Whether it can serve reads within the staleness bound.
    pub fresh: bool,
    /// The queries that its clients have made.
    pub reads: u64,
    /// The writes that they have committed.
    pub writes: u64,
    /// The memory that its views take.
    pub view_bytes: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub workers: Vec<WorkerFacts>,
    pub views: BTreeMap<ReaderId, Usage>,
}

/// Asks for a tally.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Count {
    /// When the survey began, on the log's clock.
    pub now: i64,
}

impl Question for Count {
    const METHOD: &'static str = "worker.count";
    type Answer = Tally;

    async fn answer(self, worker: &Gateway) -> Tally {
        let views = worker.views().usage(self.now).await;
        let facts = WorkerFacts {
            address: worker.endpoint().address().clone(),
            fresh: worker.is_fresh(),
            reads: worker.metrics().reads.get(),
            writes: worker.metrics().writes.get(),
            view_bytes: views.values().map(|usage| usage.bytes).sum(),
        };
        Tally { workers: vec![facts], views }
    }

    fn merge(tally: &mut Tally, other: Tally) {
        tally.workers.extend(other.workers);
        for (reader, usage) in other.views {
            tally.views.entry(reader).or_default().add(usage);
        }
    }
}
