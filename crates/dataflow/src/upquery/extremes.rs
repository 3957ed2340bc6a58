//! Finds the next `min` or `max` of a group, when the row that had it has gone.
//!
//! It is looked for in the head of an index of the source, so the extreme of a count costs what a ranking by it does. A head
//! is believed only if it proves that no later row is better. The index lacks the groups' filter, so a longer head is tried
//! next, and stays as a cell. If that fails too, the whole group is computed.

use weir_exec::has_one_spelling;
use weir_expr::{AggregateFunction, Context};
use weir_plan::{Derivation, Groups, Prefix, Range, RowOrder};
use weir_planted::Bug;
use weir_types::{Key, Result, Row, SqlState, TableId, Value};

use super::Upquerier;
use super::limits::{EXTREME_ROWS, LOOKUP_COST};
use super::outcome::Outcome;
use crate::planted;

impl Upquerier<'_> {
    /// The value of aggregate `nth`, a `min` or a `max`, for each of some groups. It is NULL if there is none.
    pub async fn extremes(
        &self,
        table: TableId,
        nth: usize,
        keys: &[Key],
        max_cost: Option<u64>,
    ) -> Result<Vec<Outcome<Value>>> {
        let Some(Derivation::Groups(groups)) = self.derivation(table) else {
            unreachable!("it has groups")
        };
        let mut found = vec![None; keys.len()];
        for rows in EXTREME_ROWS {
            let unproven = Vec::from_iter((0..keys.len()).filter(|&at| found[at].is_none()));
            let sought = Vec::from_iter(unproven.iter().map(|&at| keys[at].clone()));
            if !sought.is_empty() {
                let values = self.extremes_in_heads(groups, nth, &sought, rows).await?;
                unproven.into_iter().zip(values).for_each(|(at, value)| found[at] = value);
            }
        }
        let unknown = keys.iter().zip(&found).filter(|(_, value)| value.is_none());
        let unknown = Vec::from_iter(unknown.map(|(key, _)| key.clone()));
        let mut rows = self.rows(table, &unknown, max_cost).await?.into_iter();
        let value_of =
            |row: Option<Row>| row.map_or(Value::Null, |row| row[groups.key.len() + nth].clone());
        let outcome = |value| match value {
            Some(value) => Outcome::Done { value, cost: LOOKUP_COST },
            None => rows.next().expect("each has been computed").map(value_of),
        };
        Ok(found.into_iter().map(outcome).collect())
    }

    /// The same, for each group whose head of so many `rows` proves it.
    async fn extremes_in_heads(
        &self,
        groups: &Groups,
        nth: usize,
        keys: &[Key],
        rows: usize,
    ) -> Result<Vec<Option<Value>>> {
        let catalog = self.sources.catalog;
        let (mut need, source) =
            (groups.need_of_extreme(nth, catalog), catalog.table(groups.source));
        let column = need.next;
        let is_trusted = need.next.take_if(|_| planted::has(Bug::TrustUnsortedHead)).is_some();
        let mut indexes = catalog.indexes_of(groups.source).iter().filter(|index| index.ready);
        let ranked = indexes.find_map(|index| Some((index, need.met_by(index, catalog)?)));
        let (Some((index, access)), Some(source), Some(column)) = (ranked, source, column) else {
            return Ok(vec![None; keys.len()]);
        };
        let is_max = groups.aggregates[nth].function == AggregateFunction::Max;
        let order = RowOrder::of(index, catalog);
        let is_sorted = is_trusted
            || order.columns.iter().take(access.key.len() + 1).any(|it| it.column == column);
        let reverse = order.columns.get(access.key.len()).is_some_and(|it| it.descending != is_max);
        let keys = Vec::from_iter(keys.iter().map(Key::values));
        let range = |key: &Vec<Value>| Range {
            reverse,
            ..Range::head(index.id, access.key_for(key), rows)
        };
        let heads = self.source_heads(keys.iter().map(range).collect()).await?;

        let (test, context) = (groups.test(), Context::at(self.sources.snapshot.window_time()));
        let proven = |(head, key): (Option<Prefix>, &Vec<Value>)| {
            let (head, mut counted, mut last) = (head?, Vec::new(), Value::Null);
            for row in head.rows.iter().map(|row| source.unpack(row)) {
                last = row[column].clone();
                // The key of groups that have an extreme is made of columns and constants.
                let mut pins = groups.key.iter().map(|pin| pin.as_column()).zip(key);
                if pins.all(|(at, value)| at.is_none_or(|at| row[at].sql_cmp(value).is_eq()))
                    && !last.is_null()
                    && test.as_ref().map_or(Ok(true), |test| test.holds(&row, &context)).ok()?
                {
                    counted.push(last.clone());
                }
            }
            let best = if is_max { counted.into_iter().max() } else { counted.into_iter().min() };
            if head.is_complete {
                return Some(best.unwrap_or(Value::Null));
            }
            // A tie that goes on past the head may have a better spelling there. A materialization's columns have no types.
            let has_spellings = source.columns[column].ty.has_spellings()
                && !has_one_spelling(&last)
                && !planted::has(Bug::CutTieShort);
            best.filter(|best| is_sorted && !(has_spellings && last.sql_cmp(best).is_eq()))
        };
        Ok(heads.into_iter().zip(&keys).map(proven).collect())
    }

    /// The first rows of each range, unless an expression fails for one that is not at hand.
    async fn source_heads(&self, ranges: Vec<Range>) -> Result<Vec<Option<Prefix>>> {
        let snapshot = self.sources.snapshot;
        let heads = Vec::from_iter(ranges.iter().map(|range| snapshot.at_hand(range)));
        let missing = ranges.into_iter().zip(&heads).filter(|(_, head)| head.is_none());
        let missing = Vec::from_iter(missing.map(|(range, _)| range));
        let mut fetched = match snapshot.ranges(missing).await {
            Err(error) if error.code == SqlState::UNFIT => return Ok(heads),
            fetched => fetched?.into_iter(),
        };
        Ok(heads.into_iter().map(|head| head.or_else(|| fetched.next())).collect())
    }
}
