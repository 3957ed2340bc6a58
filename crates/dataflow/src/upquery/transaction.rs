//! Upqueries for a transaction that has written beneath a materialization, or must record what it reads.
//!
//! The log knows nothing of materializations, so what is recorded is always of tables. A light key is computed over
//! the transaction's own writes, and its reads are exact. A heavy key is taken from whoever keeps it. Its reads are
//! then all that its route could touch: the list that it starts from, and the whole of every table that it goes on to.

use weir_exec::Uncommitted;
use weir_plan::{Prefix, Range};
use weir_types::Result;

use super::limits::MAX_COST_IN_TRANSACTION;
use super::{Outcome, Upquery};

impl<'a> Upquery<'a> {
    /// The first rows of each range, as `transaction` sees them.
    pub(super) async fn within(
        self,
        transaction: &'a Uncommitted,
        ranges: Vec<Range>,
    ) -> Result<Vec<Prefix>> {
        let (own, snapshot) =
            (Upquery { transaction: Some(transaction), ..self }, self.sources.snapshot);
        let route_of = |range: &Range| self.routes.heads(range).route.clone();
        let is_written = |range: &Range| transaction.has_written_beneath(route_of(range).table.id);
        // To compute it would record no less.
        let is_kept = |range: &Range| {
            let route = route_of(range);
            route.driver().access.key.is_empty()
                || route.leaves(true).len() == 1 && !is_written(range)
        };
        let mut prefixes = vec![None; ranges.len()];
        let those = |places: &[usize]| Vec::from_iter(places.iter().map(|&at| ranges[at].clone()));
        let light = Vec::from_iter((0..ranges.len()).filter(|&at| !is_kept(&ranges[at])));
        for (&at, outcome) in
            light.iter().zip(own.heads(&those(&light), Some(MAX_COST_IN_TRANSACTION)).await?)
        {
            if !matches!(outcome, Outcome::Heavy) {
                prefixes[at] = Some(outcome.into_result()?);
            }
        }
        let heavy = (0..ranges.len()).filter(|&at| prefixes[at].is_none());
        let (written, mut unwritten): (Vec<_>, Vec<_>) =
            heavy.partition(|&at| is_written(&ranges[at]));
        for range in written.iter().chain(&unwritten).map(|&at| &ranges[at]) {
            let route = route_of(range);
            let driver = route.driver();
            transaction.record(driver.access.index, &driver.key_for(&range.key.values()));
            route.leaves(true)[1..].iter().for_each(|leaf| transaction.record_all(leaf.table.id));
        }
        unwritten.retain(|&at| {
            prefixes[at] = snapshot.at_hand(&ranges[at]);
            prefixes[at].is_none()
        });
        if !unwritten.is_empty() {
            for (&at, prefix) in unwritten.iter().zip(snapshot.ranges(those(&unwritten)).await?) {
                prefixes[at] = Some(prefix);
            }
        }
        for (&at, outcome) in written.iter().zip(own.heads(&those(&written), None).await?) {
            prefixes[at] = Some(outcome.into_result()?);
        }
        Ok(prefixes.into_iter().map(|prefix| prefix.expect("each has been computed")).collect())
    }
}
