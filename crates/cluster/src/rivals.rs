//! The recent migrations that an open transaction cannot always be carried over.
//!
//! A transaction that relied on a part of the schema must come before the migration that changed it. A
//! migration whose own transaction read a row must come before whoever writes that row later. When
//! both hold, no order is left, and the writer fails as it would against any other transaction.
//!
//! The leader knows no premises. It refuses any write to a table that a rival has read since the
//! writer's snapshot, as it does for an altered table. The gateway then decides here, and tries again.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_plan::{Premise, Premises, RowsRead};

/// How many rivals are kept.
const REMEMBERED: usize = 256;
/// Every node keeps the rivals. So one that read more keys than this, or a key of more bytes, is
/// taken to have read their whole tables.
const MAX_KEYS: usize = 64;
const MAX_KEY_BYTES: usize = 64;

/// A transaction that both read rows and changed the schema.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rival {
    /// The premises that it changed.
    pub altered: BTreeSet<Premise>,
    /// The rows that it read.
    pub read: BTreeSet<RowsRead>,
}

impl Rival {
    /// The record of a transaction, unless it altered nothing or read nothing.
    pub fn new(altered: BTreeSet<Premise>, mut read: BTreeSet<RowsRead>) -> Option<Rival> {
        if read.len() > MAX_KEYS || read.iter().any(|it| it.key.as_bytes().len() > MAX_KEY_BYTES) {
            read = read.into_iter().map(|rows| RowsRead::all(rows.table)).collect();
        }
        (!altered.is_empty() && !read.is_empty()).then_some(Rival { altered, read })
    }
}

/// The latest of those transactions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rivals {
    /// Each with the version of the catalog that it made, newest first.
    recent: VecDeque<(u64, Arc<Rival>)>,
    /// The version made by the newest one that is no longer kept.
    forgotten: u64,
}

impl Rivals {
    pub(crate) fn add(&mut self, version: u64, rival: Rival) {
        self.recent.push_front((version, Arc::new(rival)));
        if self.recent.len() > REMEMBERED {
            self.forgotten = self.recent.pop_back().expect("there are many").0;
        }
    }

    /// Whether a writer with these `premises` must not commit. `changes` says whether it changes any
    /// of some rows. One that is older than a forgotten rival is taken to have met it.
    pub fn forbid(&self, premises: &Premises, changes: impl Fn(&RowsRead) -> bool) -> bool {
        let Premises { version, used } = premises;
        let later = self.recent.iter().take_while(|(made, _)| made > version);
        let met = later.filter(|(_, rival)| !rival.altered.is_disjoint(used));
        *version < self.forgotten || met.flat_map(|(_, rival)| &rival.read).any(changes)
    }
}

#[cfg(test)]
mod tests {
    use weir_types::{TableId, ViewId};

    use super::*;

    #[test]
    fn a_rival_that_is_forgotten_still_forbids_what_it_did() {
        let rival = |id| Rival {
            altered: [Premise::View(ViewId(id))].into(),
            read: [RowsRead::all(TableId(id))].into(),
        };
        let forbids = |rivals: &Rivals, version, table| {
            let premises = Premises { version, used: rival(1).altered };
            rivals.forbid(&premises, |rows| rows.table == TableId(table))
        };
        let mut rivals = Rivals::default();
        rivals.add(5, rival(1));
        assert!(forbids(&rivals, 4, 1) && !forbids(&rivals, 4, 2) && !forbids(&rivals, 5, 1));
        (6..).take(REMEMBERED).for_each(|version| rivals.add(version, rival(2)));
        assert_eq!(rivals.recent.len(), REMEMBERED);
        assert!(forbids(&rivals, 4, 1) && !forbids(&rivals, 5, 1) && !forbids(&rivals, 5, 2));
    }
}
