//! Rewrites that make a plan cheaper without changing its rows.

use weir_plan::{Catalog, Plan};
use weir_types::Result;

/// `plan` with each materialized view replaced by its definition, optimized as a whole.
pub fn inline_views(_plan: &Plan, _catalog: &Catalog) -> Result<Plan> {
    todo!()
}
