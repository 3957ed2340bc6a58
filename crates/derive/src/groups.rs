//! Stored aggregates.
//!
//! A change adds its row to one group and takes it from another, and the group's stored state takes in
//! the difference. Differences commute, so while a table is being built, the error in each of its rows
//! stays the same whatever is written. A build corrects a row by adding that error, measured at any
//! snapshot.
//!
//! A `min` or a `max` has no state but its value. When a row with that value goes, the next is looked up.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use weir_expr::{Aggregate, AggregateFunction, Context, evaluate};
use weir_plan::{Fact, Group, Groups, Question, WindowTime};
use weir_types::{Change, Key, Result, Row, Value};

use crate::window::Edges;
use crate::{Delta, Operator, unpack};

/// What some changes do to one group.
struct Difference {
    linear: Group,
    /// For each aggregate that is a `min` or a `max`, the best value added and the best taken away.
    extremes: Vec<[Value; 2]>,
    /// Whether it is a build's, which does not trust the group's extremes.
    is_correction: bool,
}

impl Operator<'_, '_> {
    pub(crate) fn groups(
        &mut self,
        groups: &Groups,
        corrections: &[Change],
        time: &WindowTime,
    ) -> Option<BTreeMap<Key, Delta>> {
        let linear = groups.accumulated();
        let mut differences = BTreeMap::new();
        let nothing = |key: Row| Difference {
            linear: Group::new(key, &linear),
            extremes: vec![Default::default(); groups.aggregates.len()],
            is_correction: false,
        };
        let mut count = |row: &Row, diff: i64| -> Result<()> {
            let Some(key) = key_of(groups, row)? else { return Ok(()) };
            let difference =
                differences.entry(Key::of(key.iter())).or_insert_with(|| nothing(key.clone()));
            difference.add(groups, &linear, (&key, row), diff)
        };
        // First the window moves over the rows that the source had. Its changes then count by the new edge.
        let edges = groups.window.as_ref().map(|window| Edges::of(window, (time.from, time.to)));
        let edges = edges.transpose().ok()?;
        if let Some(edges) = &edges {
            let source = self.catalog.table(groups.source)?;
            for change in time.crossing.iter().filter(|change| change.table == source.id) {
                let (before, after) = unpack(source, change);
                for (row, diff) in sides(&before, &after) {
                    match edges.gain(&row[edges.column()]) {
                        0 => {}
                        gain => count(row, diff * gain).ok()?,
                    }
                }
            }
        }
        let derivation = self.table.derivation.as_ref()?;
        let read = LazyCell::new(|| derivation.columns_of(groups.source));
        for (_, (before, after)) in self.changes_of(groups.source) {
            if let (Some(before), Some(after)) = (before, after)
                && read.iter().all(|&column| before[column] == after[column])
            {
                continue;
            }
            for (row, diff) in sides(before, after) {
                if edges.as_ref().is_none_or(|edges| edges.ends_within(&row[edges.column()])) {
                    count(row, diff).ok()?;
                }
            }
        }
        for change in corrections {
            let (found, right) = unpack(self.table, change);
            let key: Row = found.as_ref().or(right.as_ref())?[..groups.key.len()].into();
            let mut difference = nothing(key.clone());
            difference.linear = error(groups, found.as_ref(), right.as_ref())?;
            difference.is_correction = true;
            differences.insert(Key::of(key.iter()), difference);
        }

        let mut changed = BTreeMap::new();
        for (key, difference) in differences {
            let Some(old) = self.old_row(self.table.id, &key) else {
                self.ask_ahead(&key);
                continue;
            };
            let new = self.apply(groups, &key, old.as_ref(), difference).ok()?;
            changed.insert(key, (old, new));
        }
        Some(changed)
    }

    /// What becomes of a group's `old` row.
    fn apply(
        &mut self,
        groups: &Groups,
        key: &Key,
        old: Option<&Row>,
        Difference { linear, extremes, is_correction }: Difference,
    ) -> Result<Option<Row>> {
        let mut group = match old {
            Some(old) => groups.group_of(old),
            None => Group::new(linear.columns.clone(), &groups.accumulated()),
        };
        group.merge(linear);
        let mut values = Vec::new();
        for (nth, aggregate) in groups.aggregates.iter().enumerate() {
            if !Groups::is_extreme(aggregate) {
                continue;
            }
            let held = old.map_or(&Value::Null, |old| &old[groups.key.len() + nth]);
            let [added, removed] = &extremes[nth];
            let known = match () {
                () if is_correction => None,
                () if removed.is_null() || best(aggregate, held, removed) != removed => {
                    Some(best(aggregate, held, added))
                }
                () => (best(aggregate, added, removed) == added).then_some(added),
            };
            values.push(known.cloned().unwrap_or_else(|| {
                match self.ask(&Question::Extreme(self.table.id, nth, key.clone())) {
                    Some(Fact::Extreme(next)) => next,
                    _ => Value::Null,
                }
            }));
        }
        (!group.is_empty()).then(|| groups.row(&group, values)).transpose()
    }
}

impl Difference {
    fn add(
        &mut self,
        groups: &Groups,
        linear: &[Aggregate],
        (key, row): (&Row, &Row),
        diff: i64,
    ) -> Result<()> {
        self.linear.update_spelled(key, linear, row, diff)?;
        for (aggregate, sides) in groups.aggregates.iter().zip(&mut self.extremes) {
            if Groups::is_extreme(aggregate) {
                let (side, value) = (&mut sides[usize::from(diff < 0)], &aggregate.args[0]);
                *side = best(aggregate, side, &value.eval(row, &Context::default())?).clone();
            }
        }
        Ok(())
    }
}

/// The rows of a change, with -1 for the one that goes and 1 for the one that comes.
fn sides<'r>(
    before: &'r Option<Row>,
    after: &'r Option<Row>,
) -> impl Iterator<Item = (&'r Row, i64)> {
    before.iter().map(|row| (row, -1)).chain(after.iter().map(|row| (row, 1)))
}

/// The key of the group that `row` counts for, if it counts.
fn key_of(groups: &Groups, row: &Row) -> Result<Option<Row>> {
    let context = Context::default();
    let counts = groups.filter.as_ref().map_or(Ok(true), |filter| filter.holds(row, &context))?;
    counts.then(|| evaluate(&groups.key, row, &context)).transpose()
}

/// Whichever of two values a `min` or a `max` would choose. NULL is no value.
fn best<'a>(extreme: &Aggregate, a: &'a Value, b: &'a Value) -> &'a Value {
    let wants_greater = extreme.function == AggregateFunction::Max;
    if a.is_null() || (!b.is_null() && (b > a) == wants_greater) { b } else { a }
}

/// What must be added to the group `found` to make it `right`, unless there is neither.
fn error(groups: &Groups, found: Option<&Row>, right: Option<&Row>) -> Option<Group> {
    let negated = found.map(|row| groups.group_of(row).negated());
    let both = right.map(|row| groups.group_of(row)).into_iter().chain(negated);
    both.reduce(|mut sum, group| {
        sum.merge(group);
        sum
    })
}

/// Whether two stored rows stand for the same rows of the source. Their states may be encoded differently.
pub fn is_same_group(groups: &Groups, a: &Row, b: &Row) -> bool {
    a[..a.len() - 1] == b[..b.len() - 1]
        && error(groups, Some(a), Some(b)).is_none_or(|error| error.is_empty())
}
