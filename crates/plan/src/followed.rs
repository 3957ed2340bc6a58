//! The mark of a table whose rows come from a PostgreSQL server.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Table};

/// Names a subscription. It is drawn at random, so it also tells the replication slots of two clusters apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SubscriptionId(pub u64);

/// Says that only a subscription writes a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Followed {
    /// The subscription.
    pub subscription: SubscriptionId,
    /// The table's name with its schema, as SQL. Unlike its id, this outlives a rewrite.
    pub name: Arc<str>,
    /// The upstream table's columns and storage, as JSON that the crate `upstream` writes.
    pub shape: Arc<str>,
    /// Likewise its indexes, constraints, defaults and sequences.
    pub dependents: Arc<str>,
}

impl Catalog {
    /// The tables that a subscription writes, each with its mark.
    pub fn followed_by(
        &self,
        subscription: SubscriptionId,
    ) -> impl Iterator<Item = (&Arc<Table>, &Arc<Followed>)> {
        let marked = self.tables().filter_map(|table| Some((table, table.followed.as_ref()?)));
        marked.filter(move |(_, mark)| mark.subscription == subscription)
    }
}
