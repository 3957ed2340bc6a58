//! Tells the writers that the copy of a column has missed.

use weir_cluster::{ClusterState, WorkerId};
use weir_plan::{Catalog, Novelty, Premise};
use weir_types::TableId;

use crate::schema::writers::Writer;

/// Whether a write that began by the catalog `known`, at the worker `member`, is among those that a copy's rival
/// refuses for this `novelty` of its `table`.
pub(crate) fn is_older(
    (table, novelty): (TableId, Novelty),
    (known, member): (&Catalog, Option<WorkerId>),
    state: &ClusterState,
) -> bool {
    match novelty {
        Novelty::Unasked => member.is_some_and(|it| !state.placement.workers.contains_key(&it)),
        _ => novelty.is_missing_from(known, table),
    }
}

/// Whether `writer`'s `COPY` into `table`, which began by the catalog `known`, has been missed by a column's copy since.
pub fn is_missed_by_a_copy(
    table: TableId,
    (known, writer): (&Catalog, Option<&Writer>),
    state: &ClusterState,
) -> bool {
    let began = (known, writer.and_then(|it| it.member));
    state.rivals.altered_since(known.version()).any(|premise| {
        matches!(premise, Premise::Uncopied(source, novelty)
            if source == table && is_older((table, novelty), began, state))
    })
}
