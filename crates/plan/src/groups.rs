//! The row of a materialized group: its key, the value of each aggregate, and the state that those follow from.
//!
//! The state is all that it takes to add a difference to the group, so the row is all that is kept or sent.
//! A `min` or a `max` has no state but its value.

use std::borrow::Cow;

use weir_expr::{Accumulator, Aggregate, Expr};
use weir_types::{Result, Row, Value};

use crate::{Group, Groups, Reduce, Selection, in_turn};

/// The last column of the row: how many rows its group has, the accumulators of its linear aggregates, and the
/// ways in which its key is spelled, if there is more than one.
type State = (i64, Box<[Accumulator]>, Option<(Row, Box<[(Row, i64)]>)>);

impl Groups {
    /// The aggregates that a group has accumulators for.
    pub fn accumulated(&self) -> Cow<'_, [Aggregate]> {
        if !self.aggregates.iter().any(Groups::is_extreme) {
            return Cow::Borrowed(&self.aggregates);
        }
        self.aggregates.iter().filter(|aggregate| !Groups::is_extreme(aggregate)).cloned().collect()
    }

    /// The row of a `group` of the [`accumulated`](Self::accumulated) aggregates, whose others have the values
    /// `extremes`.
    pub fn row(&self, group: &Group, extremes: Vec<Value>) -> Result<Row> {
        self.values(group, extremes).map(Row::from)
    }

    /// The values of that row.
    pub fn values(&self, group: &Group, extremes: Vec<Value>) -> Result<Vec<Value>> {
        let (mut accumulators, mut extremes) = (group.accumulators.iter(), extremes.into_iter());
        let mut row = Vec::with_capacity(self.key.len() + self.aggregates.len() + 1);
        row.extend_from_slice(group.least_spelling());
        for aggregate in &self.aggregates {
            row.push(match Groups::is_extreme(aggregate) {
                true => extremes.next().expect("each extreme has a value"),
                false => accumulators.next().expect("and each other a state").finish(aggregate)?,
            });
        }
        let spellings = (!group.spellings.is_empty()).then_some((&group.columns, &group.spellings));
        let state = postcard::to_extend(
            &(group.rows, &group.accumulators, spellings),
            Vec::with_capacity(64),
        );
        row.push(Value::Bytes(state.expect("a group can be encoded").into()));
        Ok(row)
    }

    /// The row of a `group` that its [`selection`](Self::selection) has made, with all the aggregates.
    pub fn row_of_selected(&self, mut group: Group) -> Result<Row> {
        let mut extremes = Vec::new();
        if self.aggregates.iter().any(Groups::is_extreme) {
            let mut linear = Vec::new();
            for (accumulator, aggregate) in group.accumulators.into_iter().zip(&self.aggregates) {
                match Groups::is_extreme(aggregate) {
                    true => extremes.push(accumulator.finish(aggregate)?),
                    false => linear.push(accumulator),
                }
            }
            group.accumulators = linear.into();
        }
        self.row(&group, extremes)
    }

    /// The group, of the [`accumulated`](Self::accumulated) aggregates, that `row` was made of.
    pub fn group_of(&self, row: &[Value]) -> Group {
        let Some(Value::Bytes(state)) = row.last() else {
            unreachable!("a group ends with its state")
        };
        let (rows, accumulators, spellings): State =
            postcard::from_bytes(state).expect("it is whole");
        let (columns, spellings) =
            spellings.unwrap_or_else(|| (row[..self.key.len()].into(), Box::default()));
        Group { columns, spellings, rows, accumulators }
    }

    /// What must be true of a row of the source for it to count. The edges of a window read the time.
    pub fn test(&self) -> Option<Expr> {
        let within = self.window.iter().map(|it| it.test(it.edges.iter().map(|e| e.value.clone())));
        in_turn(within.chain(self.filter.clone()).collect())
    }

    /// Folds rows of the source into these groups. Its filter is the [`test`](Self::test).
    pub fn selection(&self) -> Selection {
        let mut read = Vec::from_iter(self.aggregates.iter().flat_map(Aggregate::columns));
        read.sort_unstable();
        read.dedup();
        let project = self.key.iter().cloned().chain(read.iter().copied().map(Expr::Column));
        let moved = |column| self.key.len() + read.partition_point(|&known| known < column);
        let aggregates = self.aggregates.iter().map(|it| it.map_columns(moved)).collect();
        let reduce = Reduce::Aggregate { group: (0..self.key.len()).collect(), aggregates };
        Selection { filter: self.test(), project: Some(project.collect()), reduce }
    }
}
