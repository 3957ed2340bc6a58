//! Finds the next `min` or `max` of a group, when the row that had it has gone.
//!
//! It is looked for in the head of an index of the source, so the extreme of a count costs what a ranking by it does. A head
//! is believed only if it proves that no later row is better. The index lacks the groups' filter, so a longer head is tried
//! next, and stays as a cell. If that fails too, the whole group is computed.
//!
//! A group may be [amended](Amended) by changes that the snapshot lacks. Its values are then counted, since the best may be among
//! those that are gone.

use std::collections::BTreeMap;
use weir_exec::has_one_spelling;
use weir_expr::{Aggregate, AggregateFunction, Context, Expr};
use weir_plan::{Derivation, Groups, Prefix, Range, RowOrder};
use weir_planted::Bug;
use weir_types::{Result, Row, SqlState, TableId, Value, fuel};

use super::Upquerier;
use super::limits::{EXTREME_ROWS, LOOKUP_COST};
use super::outcome::Outcome;
use crate::keys::Amended;
use crate::limits::MAX_LIGHT_COST;
use crate::planted;

impl Upquerier<'_> {
    /// The value of aggregate `nth`, a `min` or a `max`, for each of some groups. It is NULL if there is none.
    pub(crate) async fn extremes(
        &self,
        table: TableId,
        nth: usize,
        keys: &[&Amended],
        max_cost: Option<u64>,
    ) -> Result<Vec<Outcome<Value>>> {
        let Some(Derivation::Groups(groups)) = self.derivation(table) else {
            unreachable!("it has groups")
        };
        let mut found = vec![None; keys.len()];
        for rows in EXTREME_ROWS {
            let unproven = Vec::from_iter((0..keys.len()).filter(|&at| found[at].is_none()));
            let sought = Vec::from_iter(unproven.iter().map(|&at| keys[at]));
            if !sought.is_empty() {
                let values = self.extremes_in_heads(groups, nth, &sought, rows).await?;
                unproven.into_iter().zip(values).for_each(|(at, value)| found[at] = value);
            }
        }
        let unknown = keys.iter().zip(&found).filter(|(_, value)| value.is_none());
        let (plain, amended): (Vec<_>, Vec<_>) =
            unknown.map(|(group, _)| *group).partition(|group| group.values.is_empty());
        let plain = Vec::from_iter(plain.iter().map(|group| group.key.clone()));
        let mut rows = self.rows(table, &plain, max_cost).await?.into_iter();
        let mut counted = self.extremes_of_rows(groups, nth, &amended, max_cost).await?.into_iter();
        let value_of =
            |row: Option<Row>| row.map_or(Value::Null, |row| row[groups.key.len() + nth].clone());
        let outcome = |(value, group): (_, &&Amended)| match value {
            Some(value) => Some(Outcome::Done { value, cost: LOOKUP_COST }),
            None if group.values.is_empty() => rows.next().map(|row| row.map(value_of)),
            None => counted.next(),
        };
        let outcomes = found.into_iter().zip(keys).map(outcome);
        Ok(outcomes.map(|it| it.expect("each has been computed")).collect())
    }

    /// The same, from all the rows of each group.
    async fn extremes_of_rows(
        &self,
        groups: &Groups,
        nth: usize,
        keys: &[&Amended],
        max_cost: Option<u64>,
    ) -> Result<Vec<Outcome<Value>>> {
        let columns = groups.key.iter().map(Expr::as_column).collect::<Option<Vec<_>>>();
        let Some(columns) = columns.filter(|_| !keys.is_empty()) else {
            return Ok(vec![Outcome::Heavy; keys.len()]);
        };
        let sought = Vec::from_iter(keys.iter().map(|group| group.key.clone()));
        // Their rows are held, so a heavy group is given up.
        let most = max_cost.map_or(MAX_LIGHT_COST, |it| it.min(MAX_LIGHT_COST));
        let found = self.find((groups.source, &columns), &sought, Some(most)).await?;
        let (test, context) = (groups.test(), Context::at(self.sources.snapshot.window_time()));
        let extreme = |rows: Vec<Row>, group: &Amended| {
            let mut counted = Vec::new();
            for row in rows {
                if test.as_ref().map_or(Ok(true), |test| test.holds(&row, &context)).ok()? {
                    counted.push(groups.aggregates[nth].args[0].eval(&row, &context).ok()?);
                }
            }
            let extreme = &groups.aggregates[nth];
            Some(with_added(extreme, best_of(extreme, left_of(counted, group)), group))
        };
        let outcome = |(rows, group): (Outcome<Vec<Row>>, &&Amended)| match rows {
            Outcome::Done { value, cost } => fuel::attempt(fuel::SLICE, || extreme(value, group))
                .flatten()
                .map_or(Outcome::Heavy, |value| Outcome::Done { value, cost }),
            Outcome::Heavy => Outcome::Heavy,
            Outcome::Failed => Outcome::Failed,
        };
        Ok(found.into_iter().zip(keys).map(outcome).collect())
    }

    /// The same, for each group whose head of so many `rows` proves it.
    async fn extremes_in_heads(
        &self,
        groups: &Groups,
        nth: usize,
        keys: &[&Amended],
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
        let range = |group: &&Amended| {
            let gone = group.values.iter().map(|(_, count)| -count.min(&0)).sum::<i64>() as usize;
            Range {
                reverse,
                ..Range::head(index.id, access.key_for(&group.key.values()), rows + gone)
            }
        };
        let heads = self.source_heads(keys.iter().map(range).collect()).await?;

        let (test, context) = (groups.test(), Context::at(self.sources.snapshot.window_time()));
        let proven = |(head, group): (Option<Prefix>, &&Amended)| {
            let key = &group.key.values();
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
            let best = best_of(&groups.aggregates[nth], left_of(counted, group));
            // A tie that goes on past the head may have a better spelling there. A materialization's columns have no types.
            let has_spellings = source.columns[column].ty.has_spellings()
                && !has_one_spelling(&last)
                && !planted::has(Bug::CutTieShort);
            let is_proven =
                || !best.is_null() && is_sorted && !(has_spellings && last.sql_cmp(&best).is_eq());
            (head.is_complete || is_proven())
                .then(|| with_added(&groups.aggregates[nth], best, group))
        };
        Ok(heads.into_iter().zip(keys).map(proven).collect())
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

/// Those of some `values` of a `group` that its amendments do not take away.
fn left_of(values: Vec<Value>, group: &Amended) -> impl Iterator<Item = Value> {
    let mut counts = BTreeMap::from_iter(group.values.iter().map(|(value, count)| (value, *count)));
    values
        .into_iter()
        .filter(move |value| counts.get_mut(value).is_none_or(|count| (*count += 1, *count > 0).1))
}

/// The `best` of those, or a better value that its amendments add.
fn with_added(extreme: &Aggregate, best: Value, group: &Amended) -> Value {
    let added = group.values.iter().filter(|(_, count)| *count > 0);
    best_of(extreme, added.map(|(value, _)| value.clone()).chain([best]))
}

/// Whichever of some `values` a `min` or a `max` would choose. NULL is no value.
fn best_of(extreme: &Aggregate, values: impl Iterator<Item = Value>) -> Value {
    let values = values.filter(|value| !value.is_null());
    let best = if extreme.function == AggregateFunction::Max { values.max() } else { values.min() };
    best.unwrap_or(Value::Null)
}
