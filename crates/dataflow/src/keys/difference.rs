//! What the changes of one entry add to one group.
//!
//! Counts and sums are linear: a group's new state is its old one plus the difference. A `min` or a `max` has no
//! state but its value, so when a row with that value goes, the next must be looked up.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use weir_expr::{Aggregate, AggregateFunction, Context};
use weir_plan::{Group, Groups};
use weir_planted::Bug;
use weir_types::{Key, Result, Row, Value};

/// The key of a group, and some values of one of its `min`s or `max`es that count so many times more than its rows have them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Amended {
    pub key: Key,
    pub values: Box<[(Value, i64)]>,
}

impl From<Key> for Amended {
    fn from(key: Key) -> Amended {
        Amended { key, values: Box::default() }
    }
}

#[derive(Clone, Debug)]
pub struct Difference {
    linear: Group,
    /// For each `min` or `max`, by its number, the values that have come or gone, and how often. One that has
    /// done both is not here.
    values: BTreeMap<(usize, Value), i64>,
    /// The values that some of those aggregates have afterwards, if they have been looked up.
    pub next_extremes: Vec<(usize, Value)>,
    /// Likewise for the values that they had before.
    pub former_extremes: Vec<(usize, Value)>,
    /// Whether it lacks a row, for which an expression failed.
    pub is_unknown: bool,
}

impl Difference {
    /// No change to the group with `key`, whose `linear` aggregates those are.
    pub fn new(key: Row, linear: &[Aggregate]) -> Difference {
        let (values, next_extremes, former_extremes, is_unknown) = Default::default();
        let linear = Group::new(key, linear);
        Difference { linear, values, next_extremes, former_extremes, is_unknown }
    }

    /// The values of the group's key.
    pub fn key(&self) -> &Row {
        &self.linear.columns
    }

    /// Adds `sign` copies of a `row` of the source, which spells the group's `key` in this way.
    pub fn add(
        &mut self,
        (groups, linear): (&Groups, &[Aggregate]),
        (key, row): (&[Value], &[Value]),
        sign: i64,
    ) -> Result<()> {
        self.linear.update_spelled(key, linear, row, sign)?;
        if linear.len() == groups.aggregates.len() {
            return Ok(());
        }
        for (nth, extreme) in extremes(groups) {
            let value = extreme.args[0].eval(row, &Context::default())?;
            match self.values.entry((nth, value)) {
                entry if entry.key().1.is_null() => {}
                Entry::Occupied(entry) if *entry.get() == -sign => _ = entry.remove(),
                entry => *entry.or_default() += sign,
            }
        }
        Ok(())
    }

    /// What it adds to the `nth` aggregate of `groups`, which is a count.
    pub fn count(&self, groups: &Groups, nth: usize) -> i64 {
        let linear = groups.aggregates[..nth].iter().filter(|it| !Groups::is_extreme(it)).count();
        let count = self.linear.accumulators[linear].finish(&groups.aggregates[nth]);
        count.ok().and_then(|it| it.as_int()).expect("it is a count")
    }

    /// Whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        !self.is_unknown && self.linear.is_empty() && self.values.is_empty()
    }

    /// Whether it takes away a value that may be a `min` or a `max`, and adds none that outdoes that.
    pub fn may_lose_extreme(&self, groups: &Groups) -> bool {
        !self.values.is_empty() && extremes(groups).any(|it| self.unmatched_loss(it).is_some())
    }

    /// Those values, each with the number of its aggregate.
    pub fn losses<'a>(&'a self, groups: &'a Groups) -> impl Iterator<Item = (usize, &'a Value)> {
        extremes(groups).filter_map(|it| Some((it.0, self.unmatched_loss(it)?)))
    }

    /// The best value for an `extreme` among those that it adds, or that it removes if `sign` is negative.
    fn best_of(&self, (nth, extreme): (usize, &Aggregate), sign: i64) -> &Value {
        let values = self.values.iter().filter(|((of, _), n)| *of == nth && n.signum() == sign);
        values.fold(&Value::Null, |a, ((_, b), _)| best(extreme, a, b))
    }

    /// The best that it removes, unless it adds a better one.
    fn unmatched_loss(&self, extreme: (usize, &Aggregate)) -> Option<&Value> {
        let (added, removed) = (self.best_of(extreme, 1), self.best_of(extreme, -1));
        (!removed.is_null() && best(extreme.1, added, removed) != added).then_some(removed)
    }

    /// The one that undoes it.
    pub fn negated(&self) -> Difference {
        let values = self.values.iter().map(|(value, count)| (value.clone(), -count)).collect();
        Difference {
            linear: self.linear.negated(),
            values,
            next_extremes: self.former_extremes.clone(),
            former_extremes: Vec::new(),
            is_unknown: self.is_unknown,
        }
    }

    /// The group with `key`, with what this does to the values of its `nth` aggregate.
    pub fn amend(&self, key: Key, nth: usize) -> Amended {
        let own = self.values.iter().filter(|((of, _), _)| *of == nth);
        Amended { key, values: own.map(|((_, value), count)| (value.clone(), *count)).collect() }
    }

    /// About the memory that it takes.
    pub fn size(&self) -> usize {
        let values = self
            .values
            .keys()
            .chain(&self.next_extremes)
            .chain(&self.former_extremes)
            .map(|it| 2 * size_of_val(it) + it.1.heap_size());
        size_of::<Difference>() + self.linear.heap_size() + values.sum::<usize>()
    }

    /// What becomes of the group's `old` row, unless that cannot be told. `next` is asked for the value of each
    /// aggregate whose own has gone, unless it has that.
    pub fn apply(
        &self,
        groups: &Groups,
        old: Option<&[Value]>,
        mut next: impl FnMut(usize) -> Option<Value>,
    ) -> Option<Option<Vec<Value>>> {
        let mut group = self.linear.clone();
        if let Some(old) = old {
            let added = std::mem::replace(&mut group, groups.group_of(old));
            group.merge(added);
        }
        if self.is_unknown || group.rows <= 0 {
            return (!self.is_unknown).then_some(None);
        }
        let value = |(nth, extreme): (usize, &Aggregate)| {
            let held = old.map_or(&Value::Null, |old| &old[groups.key.len() + nth]);
            let lost = self.unmatched_loss((nth, extreme));
            if lost.is_some_and(|lost| best(extreme, held, lost) == lost)
                && !Bug::KeepLostExtreme.is_planted()
            {
                let known = self.next_extremes.iter().find(|(of, _)| *of == nth);
                return known.map(|(_, value)| value.clone()).or_else(|| next(nth));
            }
            Some(best(extreme, held, self.best_of((nth, extreme), 1)).clone())
        };
        // All are asked for at once.
        let values = Vec::from_iter(extremes(groups).map(value));
        groups.values(&group, values.into_iter().collect::<Option<_>>()?).ok().map(Some)
    }
}

fn extremes(groups: &Groups) -> impl Iterator<Item = (usize, &Aggregate)> {
    groups.aggregates.iter().enumerate().filter(|(_, aggregate)| Groups::is_extreme(aggregate))
}

/// Whichever of two values a `min` or a `max` would choose. NULL is no value.
fn best<'a>(extreme: &Aggregate, a: &'a Value, b: &'a Value) -> &'a Value {
    let wants_greater = extreme.function == AggregateFunction::Max;
    if a.is_null() || (!b.is_null() && (b > a) == wants_greater) { b } else { a }
}
