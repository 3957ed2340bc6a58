//! Whether a catalog's indexes, constraints and plans can be relied on.

use super::Catalog;
use crate::Index;

/// Nodes may hold one version of the catalog with and without it, so it makes no two catalogs differ.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub(super) struct Doubt {
    is_unverified: bool,
}

impl PartialEq for Doubt {
    fn eq(&self, _: &Doubt) -> bool {
        true
    }
}

impl Catalog {
    /// Says whether the rows that release 0.2 has written are yet to be tested against their constraints.
    pub fn set_unverified(&mut self, is_unverified: bool) {
        self.doubt = Doubt { is_unverified };
    }

    /// Whether that is so, or its indexes may be wrong, or its views may still have the plans that it made.
    /// Only the verification itself may then read a table.
    pub fn is_unverified(&self) -> bool {
        self.doubt.is_unverified
    }

    /// Whether some rows may share a key of `index`, or have no value for its expression. They are stored by their primary key.
    pub fn may_be_broken(&self, index: &Index) -> bool {
        let is_secondary = || {
            self.table(index.table)
                .is_some_and(|it| it.primary != index.id && it.derivation.is_none())
        };
        index.clauses.is_broken || self.doubt.is_unverified && is_secondary()
    }
}
