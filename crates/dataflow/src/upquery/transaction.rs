//! Upqueries for a transaction that has written beneath a materialization, or must record what it reads.
//!
//! The log knows nothing of materializations, so what is recorded is always of tables. A light key is computed over
//! the transaction's own writes, and its reads are exact. A heavy key is taken from whoever keeps it, and amended by
//! those writes. Its reads are then all that its route could touch: the list that it starts from, and the whole of
//! every table that it goes on to.

use futures::future::join_all;
use weir_exec::Uncommitted;
use weir_plan::{Prefix, Range};
use weir_types::Result;

use super::Upquery;
use super::limits::{FEW_WRITES, MAX_COST_IN_TRANSACTION};
use super::outcome::Outcome;

impl<'a> Upquery<'a> {
    /// The first rows of each range, as `transaction` sees them.
    pub(super) async fn within(
        self,
        transaction: &'a Uncommitted,
        ranges: Vec<Range>,
    ) -> Result<Vec<Prefix>> {
        let own = Upquery { transaction: Some(transaction), ..self };
        let mut prefixes = vec![None; ranges.len()];
        let those = |places: &[usize]| Vec::from_iter(places.iter().map(|&at| ranges[at].clone()));
        let missing = |prefixes: &[Option<Prefix>]| {
            Vec::from_iter((0..ranges.len()).filter(|&at| prefixes[at].is_none()))
        };

        let light =
            Vec::from_iter((0..ranges.len()).filter(|&at| own.is_worth_computing(&ranges[at])));
        for (&at, outcome) in
            light.iter().zip(own.heads(&those(&light), Some(MAX_COST_IN_TRANSACTION)).await?)
        {
            if outcome != Outcome::Heavy {
                prefixes[at] = Some(outcome.into_result()?);
            }
        }
        let kept = missing(&prefixes);
        for (&at, prefix) in kept.iter().zip(self.amended(transaction, those(&kept)).await?) {
            prefixes[at] = prefix;
        }
        let rest = missing(&prefixes);
        for (&at, outcome) in rest.iter().zip(own.heads(&those(&rest), None).await?) {
            prefixes[at] = Some(outcome.into_result()?);
        }
        Ok(prefixes.into_iter().map(|prefix| prefix.expect("each has been computed")).collect())
    }

    /// Whether the transaction should try to compute `range` itself: to record less, or because it has written much.
    fn is_worth_computing(self, range: &Range) -> bool {
        let (transaction, route) =
            (self.transaction.expect("it is a transaction's"), &self.routes.heads(range).route);
        let is_narrower = transaction.records_reads() && route.leaves(true).len() > 1;
        let has_written_much = transaction.has_written_beneath(route.table.id)
            && transaction.rows_written() > FEW_WRITES;
        (is_narrower || has_written_much) && !route.driver().access.key.is_empty()
    }

    /// The first rows of each range as others see them, with the transaction's writes if those can be followed.
    async fn amended(
        self,
        transaction: &Uncommitted,
        ranges: Vec<Range>,
    ) -> Result<Vec<Option<Prefix>>> {
        let snapshot = self.sources.snapshot;
        let mut heads = Vec::from_iter(ranges.iter().map(|range| snapshot.at_hand(range)));
        let missing = ranges.iter().zip(&heads).filter(|(_, head)| head.is_none());
        let missing = Vec::from_iter(missing.map(|(range, _)| range.clone()));
        if !missing.is_empty() {
            let mut fetched = snapshot.ranges(missing).await?.into_iter();
            heads.iter_mut().filter(|head| head.is_none()).for_each(|head| *head = fetched.next());
        }
        let mut amended = Vec::new();
        for (range, head) in ranges.iter().zip(heads) {
            let route = self.routes.heads(range).route.clone();
            let (driver, table) = (route.driver(), route.table.id);
            transaction.record(driver.access.index, &driver.key_for(&range.key.values()));
            route.leaves(true)[1..].iter().for_each(|leaf| transaction.record_all(leaf.table.id));
            amended.push(async move {
                match transaction.has_written_beneath(table) {
                    true => {
                        snapshot.amend((range, head?), transaction.changes_beneath(table)).await
                    }
                    false => head,
                }
            });
        }
        Ok(join_all(amended).await)
    }
}
