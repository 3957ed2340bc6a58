//! The route from a partner's key to the rows of a join that refer to it.
//!
//! That key may come from two parts, as a tariff's does from a consult's clinic and its patient's insurer. Either list may be the
//! long one, so both are raced. The second route makes do with the indexes that there are, and tests what those lack.

use std::sync::Arc;

use weir_expr::Expr;
use weir_types::TableId;

use super::{Route, Router};
use crate::{Catalog, Derivation};

impl Route {
    /// The same rows as [`Route::new`], from whichever part of a join has the shorter list. No index is to be made for it.
    pub fn from_shorter_list(catalog: &Catalog, table: TableId, columns: &[usize]) -> Arc<Route> {
        let (router, usual) = (Router(catalog), Route::new(catalog, table, columns));
        let (table, pins) = (&usual.table, &usual.pins);
        let Some(Derivation::Join(join)) = table.derivation.as_deref() else { return usual };
        let first = router.first_part(table, join, pins);
        let part_of = |pin: &Expr| Some(join.carried(pin)?.0).filter(|&nth| nth != first);
        let from = |nth| router.join_from(nth, (table, join), pins.clone(), Arc::default(), &[]);
        let scans = |leaf: &&Route| leaf.driver().access.pins_in_key() == 0;
        let other =
            pins.iter().filter_map(part_of).map(from).find(|it| !it.leaves(true).iter().any(scans));
        other.map_or(usual.clone(), |other| router.either(usual.clone(), other))
    }
}
