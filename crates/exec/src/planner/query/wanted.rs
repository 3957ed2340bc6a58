//! Says what a statement of tables lacks, by planning it as if any index or materialization could be had.

use weir_plan::{Catalog, Index, Plan};
use weir_types::Result;

use super::materializations_read;
use crate::planner::Planner;
use crate::planner::advice::with_advisor;

/// What would make a statement cheaper.
pub struct Wanted {
    /// Whether it may read as many rows as a table has, as things are.
    pub scans: bool,
    /// Whether it would read a materialization that does not exist.
    pub materializes: bool,
    /// The new indexes that it would read if it could have no materialization.
    pub indexes: Vec<Index>,
}

impl Wanted {
    /// What is wanted by a statement that starts from the rows of `plan`.
    pub fn by(plan: &Plan, catalog: &Catalog) -> Result<Wanted> {
        let mut planner = Planner { is_query: true, ..Planner::new(catalog, None) };
        planner.compile(plan.clone(), &[])?;
        let advised = |uses_materialized| {
            with_advisor(catalog, false, |mut planner| {
                (planner.is_query, planner.uses_materialized) = (true, uses_materialized);
                Ok((planner.compile(plan.clone(), &[])?, planner.catalog))
            })
        };
        let (best, with) = advised(true)?;
        let materializes =
            materializations_read(&best, &with).into_iter().any(|id| catalog.table(id).is_none());
        let (plain, with) = advised(false)?;
        let mut read = Vec::from_iter(plain.step.accesses().into_iter().map(|access| access.index));
        read.retain(|&id| catalog.index(id).is_none());
        read.sort();
        read.dedup();
        let indexes =
            read.into_iter().filter_map(|id| with.index(id)).map(|it| Index::clone(it)).collect();
        Ok(Wanted { scans: !planner.is_keyed, materializes, indexes })
    }
}
