//! The recent migrations that an open transaction cannot always be carried over.
//!
//! A transaction that relied on a part of the schema must come before the migration that changed it. A
//! migration whose own transaction read a row must come before whoever writes that row later. When
//! both hold, no order is left, and the writer fails as it would against any other transaction.
//! Such a migration waits for the writers that it knows of, so this is what becomes of those that it missed.
//!
//! The leader knows no premises. It refuses any write to a table that a rival has read since the
//! writer's snapshot, as it does for an altered table. The gateway then decides here, and tries again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_plan::{Premise, Premises, RowsRead};
use weir_types::TableId;

/// How many rivals are kept.
const REMEMBERED: usize = 256;
/// Of older ones, how many pairs of a table and a premise.
const MAX_FADED: usize = 4096;
/// Every node keeps the rivals. So one that read more keys than this, or a key of more bytes, is
/// taken to have read their whole tables.
const MAX_KEYS: usize = 64;
const MAX_KEY_BYTES: usize = 64;
/// Likewise, one with more premises than this is taken to have relied on the whole schema.
const MAX_PREMISES: usize = 256;

/// A transaction that changed the schema, and also read rows or relied on the schema.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rival {
    /// The premises that it changed.
    pub altered: BTreeSet<Premise>,
    /// The rows that it read.
    pub read: BTreeSet<RowsRead>,
    /// The premises that it relied on. Only a writer that changes the schema too can be at odds with those.
    pub used: BTreeSet<Premise>,
}

impl Rival {
    /// The record of a transaction, unless it altered nothing or went by nothing.
    pub fn new(
        altered: BTreeSet<Premise>,
        mut read: BTreeSet<RowsRead>,
        mut used: BTreeSet<Premise>,
    ) -> Option<Rival> {
        if used.len() > MAX_PREMISES {
            used = [Premise::Everything].into();
        }
        if read.len() > MAX_KEYS || read.iter().any(|it| it.key.as_bytes().len() > MAX_KEY_BYTES) {
            read = read.into_iter().map(|rows| RowsRead::all(rows.table)).collect();
        }
        let went_by_nothing = read.is_empty() && used.is_empty();
        (!altered.is_empty() && !went_by_nothing).then_some(Rival { altered, read, used })
    }
}

/// The latest of those transactions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rivals {
    /// Each with the version of the catalog that it made, newest first.
    recent: VecDeque<(u64, Arc<Rival>)>,
    /// What is left of older ones: for a table that one read and a premise that it changed, the latest such version.
    faded: Arc<BTreeMap<(TableId, Premise), u64>>,
    /// The version made by the newest one of which nothing is kept.
    forgotten: u64,
}

impl Rivals {
    pub(crate) fn add(&mut self, version: u64, rival: Rival) {
        self.recent.push_front((version, Arc::new(rival)));
        if self.recent.len() > REMEMBERED {
            let (made, oldest) = self.recent.pop_back().expect("there are many");
            self.fade(made, &oldest);
        }
    }

    fn fade(&mut self, made: u64, rival: &Rival) {
        let tables = BTreeSet::from_iter(rival.read.iter().map(|rows| rows.table));
        let faded = Arc::make_mut(&mut self.faded);
        let pairs =
            tables.iter().flat_map(|&table| rival.altered.iter().map(move |&it| (table, it)));
        faded.extend(pairs.take(MAX_FADED + 1).map(|pair| (pair, made)));
        if faded.len() > MAX_FADED {
            let mut versions = Vec::from_iter(faded.values().copied());
            let middle = versions.len() / 2;
            self.forgotten = *versions.select_nth_unstable(middle).1;
            faded.retain(|_, made| *made > self.forgotten);
        }
    }

    /// The tables that the rivals after `version` of the catalog have read.
    pub fn read_since(&self, version: u64) -> BTreeSet<TableId> {
        let later = self.recent.iter().take_while(|(made, _)| *made > version);
        let faded = self.faded.iter().filter(|(_, made)| **made > version);
        let read = later.flat_map(|(_, rival)| &rival.read).map(|rows| rows.table);
        read.chain(faded.map(|((table, _), _)| *table)).collect()
    }

    /// The premises that the rivals after `version` of the catalog have changed.
    pub fn altered_since(&self, version: u64) -> impl Iterator<Item = Premise> {
        let later = self.recent.iter().take_while(move |(made, _)| *made > version);
        let faded = self.faded.iter().filter(move |(_, made)| **made > version);
        later.flat_map(|(_, rival)| &rival.altered).chain(faded.map(|((_, it), _)| it)).copied()
    }

    /// Whether one of them has changed some of a transaction's `premises`, and relied on what that has `altered`.
    pub fn cross(&self, premises: &Premises, altered: &BTreeSet<Premise>) -> bool {
        let later = self.recent.iter().take_while(|(made, _)| *made > premises.version);
        later.clone().count() == REMEMBERED
            || later.map(|(_, rival)| rival).any(|rival| {
                !rival.altered.is_disjoint(&premises.used) && !rival.used.is_disjoint(altered)
            })
    }

    /// Whether a writer with these `premises` must not commit. `changes` says whether it changes any
    /// of some rows. One that is older than a forgotten rival is taken to have met it.
    pub fn forbid(&self, premises: &Premises, changes: impl Fn(&RowsRead) -> bool) -> bool {
        let Premises { version, used } = premises;
        let later = self.recent.iter().take_while(|(made, _)| made > version);
        let met = later.filter(|(_, rival)| !rival.altered.is_disjoint(used));
        let faded =
            self.faded.iter().filter(|((_, it), made)| *made > version && used.contains(it));
        *version < self.forgotten
            || met.flat_map(|(_, rival)| &rival.read).any(&changes)
            || faded.map(|((table, _), _)| RowsRead::all(*table)).any(|rows| changes(&rows))
    }
}

#[cfg(test)]
mod tests {
    use weir_types::ViewId;

    use super::*;

    #[test]
    fn a_rival_that_is_forgotten_still_forbids_what_it_did() {
        let rival = |id| Rival {
            altered: [Premise::View(ViewId(id))].into(),
            read: [RowsRead::all(TableId(id))].into(),
            used: BTreeSet::new(),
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
        assert!(!forbids(&rivals, 4, 2), "it forbids nothing else");
        for id in (1000..).take(REMEMBERED + MAX_FADED + 1) {
            rivals.add(id.into(), rival(id));
        }
        assert!(rivals.faded.len() <= MAX_FADED && forbids(&rivals, 4, 1));
    }
}
