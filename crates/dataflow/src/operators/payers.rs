//! Finds the key whose [account](super::accounts) is to pay for the lookups of a changed row.
//!
//! To refuse a lookup costs a cell, and never an answer: the row is [unknown](Stop::Unknown), as if the lookup had failed.

use smallvec::SmallVec;
use weir_types::{Key, Position, Value};

use super::accounts::ACCOUNT_BYTES;
use super::arena::Stop;
use super::boundary::Question;
use super::columns::Sketch;
use super::sides::{Sides, distinct};
use super::work::Work;
use crate::keys::Shape;
use crate::limits::LOOKUP_COST;

impl Work<'_> {
    /// The row of node `source` with `key`, before and after a change. It is wanted for the cells of node `number`, which
    /// pay for its lookups if `cell_of` can tell their keys from a `sketch` of it.
    #[inline]
    pub(super) fn sides_for_cells(
        &mut self,
        (number, source): (usize, usize),
        change: (Position, &Key),
        sketch: &Sketch,
        cell_of: impl Fn(&Shape, &[Value]) -> Result<Option<Key>, Stop>,
    ) -> Result<Sides, Stop> {
        let (asked, cost) = (self.facts.unasked.len(), self.cost);
        let sides = self.sides(source, change, &Sketch::Whole);
        let count = self.facts.unasked.len() - asked;
        if count == 0 || sides != Err(Stop::Waiting) {
            return sides;
        }
        let Some(payer) = self.payer((number, source), change, sketch, cell_of) else {
            return sides;
        };
        let questions = Vec::from_iter(self.facts.unasked.drain(asked..asked + count));
        self.cost = cost.max(self.cost - LOOKUP_COST * count as u64);
        let Some(payer) = payer else {
            questions.iter().for_each(|question| _ = self.facts.known.remove(question));
            return Err(Stop::Unknown);
        };
        let catalog = &self.graph.nodes.catalog;
        let is_upquery = |question: &Question| match question {
            Question::Row(range) | Question::List(range, ..) | Question::Ahead(range) => {
                catalog.index(range.index).is_some_and(|index| !catalog.is_on_disk(index))
            }
            Question::Referrers(..) | Question::Extreme(..) => true,
        };
        self.facts.accounts.hold(payer, questions.iter().map(|it| (it.clone(), is_upquery(it))));
        sides
    }

    /// The account with most left among the keys that a row belongs to, or none if all are spent. Absent if those keys cannot be
    /// told yet, or are followed at any cost.
    #[cold]
    fn payer(
        &mut self,
        (number, source): (usize, usize),
        change: (Position, &Key),
        sketch: &Sketch,
        cell_of: impl Fn(&Shape, &[Value]) -> Result<Option<Key>, Stop>,
    ) -> Option<Option<usize>> {
        let mut payers = SmallVec::<[usize; 4]>::new();
        for row in distinct(self.sides(source, change, sketch).ok()?) {
            for (nth, shape) in self.graph.shapes(number).iter().enumerate() {
                let Some(key) = cell_of(shape, &self.arena[row]).ok()? else { continue };
                let left = |key: &Key| {
                    self.bytes += ACCOUNT_BYTES + 2 * key.heap_size();
                    self.kept.upkeep_left(shape, key)
                };
                payers.push(self.facts.accounts.open((number, nth, key), left)?);
            }
        }
        Some(self.facts.accounts.richest(&payers))
    }
}
