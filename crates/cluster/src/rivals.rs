//! The recent migrations that an open transaction cannot always be carried over.
//!
//! A transaction that used a view or a default must come before the migration that changed it. A
//! migration whose own transaction read a table must come before whoever writes to that later. When
//! both hold, no order is left, and the writer fails as it would against any other transaction.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use weir_plan::{Premise, Premises};
use weir_types::TableId;

/// How many rivals are kept.
const REMEMBERED: usize = 256;

/// A transaction that both read rows and changed views or defaults.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rival {
    /// The definitions that it changed.
    pub altered: BTreeSet<Premise>,
    /// The tables of which it read any rows.
    pub read: BTreeSet<TableId>,
}

/// The latest of those transactions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rivals {
    /// Each with the version of the catalog that it made, newest first.
    recent: VecDeque<(u64, Rival)>,
    /// The version made by the newest one that is no longer kept.
    forgotten: u64,
}

impl Rivals {
    pub(crate) fn add(&mut self, version: u64, rival: Rival) {
        self.recent.push_front((version, rival));
        if self.recent.len() > REMEMBERED {
            self.forgotten = self.recent.pop_back().expect("there are many").0;
        }
    }

    /// Whether a transaction with these `premises` must not write to `tables`. One that is older than
    /// a forgotten rival is taken to have met it.
    pub fn forbid(&self, premises: &Premises, mut tables: impl Iterator<Item = TableId>) -> bool {
        let Premises { version, used } = premises;
        if used.is_empty() {
            return false;
        } else if *version < self.forgotten {
            return tables.next().is_some();
        }
        let later = self.recent.iter().take_while(|(made, _)| made > version);
        let met = Vec::from_iter(later.filter(|(_, rival)| !rival.altered.is_disjoint(used)));
        !met.is_empty() && tables.any(|table| met.iter().any(|(_, it)| it.read.contains(&table)))
    }
}

#[cfg(test)]
mod tests {
    use weir_types::ViewId;

    use super::*;

    #[test]
    fn a_rival_that_is_forgotten_still_forbids_what_it_did() {
        let rival =
            |id| Rival { altered: [Premise::View(ViewId(id))].into(), read: [TableId(id)].into() };
        let forbids = |rivals: &Rivals, version, table| {
            let premises = Premises { version, used: rival(1).altered };
            rivals.forbid(&premises, [TableId(table)].into_iter())
        };
        let mut rivals = Rivals::default();
        rivals.add(5, rival(1));
        assert!(forbids(&rivals, 4, 1) && !forbids(&rivals, 4, 2) && !forbids(&rivals, 5, 1));
        (6..).take(REMEMBERED).for_each(|version| rivals.add(version, rival(2)));
        assert_eq!(rivals.recent.len(), REMEMBERED);
        assert!(forbids(&rivals, 4, 1) && !forbids(&rivals, 5, 1) && !forbids(&rivals, 5, 2));
    }
}
