//! Follows a ranking of counts by their differences alone, without the counts that it does not list.
//!
//! A group of a join may take a long upquery to count, and most that change are far from the top. But one that is *unlisted* has no
//! more than the last that is listed, and after some changes no more than that plus its gains. So the reserve keeps an upper *bound*
//! for the unlisted groups of each of some buckets, and lets go of its rows that a bound has reached. What is left is a true prefix.
//!
//! A bound that is too high only shortens the reserve. One that is too low is a wrong answer, so the head must be given every change
//! of its key, and the bounds begin again from the last row when the reserve is trimmed. See `journal/rankings-of-groups.md`.

use weir_plan::Prefix;
use weir_types::{HashMap, Key, PackedRow, Position, Value};

use super::Head;
use super::edits::Unknown;
use super::reserve::{Reserve, leading_key};
use crate::cache::hash_of;
use crate::keys::{CountRanking, Delta, Shape};
use crate::limits::{GROUP_LOOKUP_COST, LEAST_COUNT_GAP, MAX_BOUNDS};

/// The bound of the bucket of a `group`.
fn bound_of<'b>(bounds: &'b mut [i64], group: &Key) -> &'b mut i64 {
    &mut bounds[hash_of(group) as usize % bounds.len()]
}

impl Reserve {
    fn buckets(&self) -> usize {
        (4 * self.depth).min(MAX_BOUNDS)
    }

    /// Adds a `gain` to the bound of an unlisted `group`, and gives that.
    fn raise(&mut self, ranking: &CountRanking, group: &Key, gain: i64) -> Option<i64> {
        if self.bounds.is_none() {
            let last = ranking.count(self.rows().next_back()?);
            self.bounds = Some(vec![last; self.buckets()].into());
        }
        let bound = bound_of(self.bounds.as_mut()?, group);
        *bound += gain;
        Some(*bound)
    }

    /// Takes note that the group with this `row` is not listed.
    fn cover(&mut self, ranking: &CountRanking, row: &[u8]) {
        if let Some(bounds) = &mut self.bounds {
            let bound = bound_of(bounds, &leading_key(row, ranking.groups().key.len()));
            *bound = ranking.count(row).max(*bound);
        }
    }
}

impl Head {
    /// Whether a difference with this `gain` is likely to cost less than looking its group up would, if the head can tell. Each
    /// uses up some of the reserve, and computing that again has this `cost`.
    pub fn prefers_difference(&self, ranking: &CountRanking, gain: i64, cost: u64) -> Option<bool> {
        if self.depth() == usize::MAX {
            return Some(true);
        }
        let reserve = self.reserve.as_ref()?;
        let [first, last] = [reserve.rows().next(), reserve.rows().next_back()];
        let gap = first.zip(last).map_or(0, |(a, b)| ranking.count(a) - ranking.count(b));
        let lookups_saved = (gap as u64).saturating_mul(reserve.buckets() as u64);
        Some(gap >= LEAST_COUNT_GAP.max(2 * gain) && lookups_saved >= cost / GROUP_LOOKUP_COST)
    }

    /// Like [`patched`](Self::patched), for `deltas` that may be differences.
    pub(super) fn patched_ranking<'d>(
        &mut self,
        (shape, ranking): (&Shape, &CountRanking),
        deltas: impl Iterator<Item = &'d Delta>,
        at: Position,
    ) -> Result<Option<Prefix>, Unknown> {
        let groups = ranking.groups();
        // The rows that the groups have come to, as far as those are known.
        let mut rows = HashMap::<Key, Option<PackedRow>>::default();
        let (mut changes, mut highest) = (Vec::new(), None);
        for delta in deltas {
            let (group, old, new) = match delta {
                Delta::Rows(old, new) => {
                    let Some(row) = new.as_ref().or(old.as_ref()) else { continue };
                    (leading_key(row.as_bytes(), groups.key.len()), old.clone(), new.clone())
                }
                Delta::Group(difference) if !difference.is_unknown => {
                    let group = Key::of(difference.key().iter());
                    let Some(old) = rows.get(&group).cloned().or_else(|| self.listed(&group))
                    else {
                        // With the same count it may still pass another, by a later column.
                        if let gain @ 0.. = ranking.gain(difference) {
                            let reserve = self.reserve.as_mut().ok_or(Unknown)?;
                            let bound = reserve.raise(ranking, &group, gain).ok_or(Unknown)?;
                            highest = highest.max(Some(bound));
                        }
                        continue;
                    };
                    let values =
                        old.as_ref().map(|it| Vec::from_iter(PackedRow::values_of(it.as_bytes())));
                    let new =
                        difference.apply(groups, values.as_deref(), |_| None).ok_or(Unknown)?;
                    (group, old, new.map(|row| PackedRow::pack(&row)))
                }
                Delta::Group(_) | Delta::Unknown => return Err(Unknown),
            };
            rows.insert(group, new.clone());
            changes.push(Delta::Rows(old, new));
        }
        if let Some((reserve, highest)) = self.reserve.as_mut().zip(highest) {
            let (mut place, by) = (Key::EMPTY, shape.rank.columns[0]);
            place.push_sorted(&Value::Int(highest), by.descending, by.nulls_first);
            for row in reserve.cut_from(&place, at).ok_or(Unknown)? {
                reserve.cover(ranking, &row);
            }
        }
        let patched = self.patched(shape, changes.iter(), at)?;
        if let Some(reserve) = &mut self.reserve {
            for row in rows.values().flatten().map(PackedRow::as_bytes) {
                if reserve.ends_before(&shape.rank.key(row)) {
                    reserve.cover(ranking, row);
                }
            }
        }
        Ok(patched)
    }

    /// The row of a `group`, or that it has none, unless it is unlisted.
    fn listed(&mut self, group: &Key) -> Option<Option<PackedRow>> {
        let has_all = self.depth() == usize::MAX;
        let row = self.row_of(group).map(|row| PackedRow::from_bytes(row.to_vec()));
        (has_all || row.is_some()).then_some(row)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use weir_expr::Aggregate;

    use super::super::tests::ranking_of_counts;
    use super::super::{Effect, Retention};
    use super::*;
    use crate::cells::Versions;
    use crate::keys::Difference;

    #[test]
    fn a_ranking_that_takes_differences_stays_a_true_prefix_and_seldom_runs_out() {
        let (shape, versions) = (ranking_of_counts(), Arc::new(Versions::default()));
        let (groups, linear) = (shape.ranking().unwrap().groups(), [Aggregate::count_rows()]);
        let difference = |group: i64, gain| {
            let (key, mut it) =
                ([Value::Int(group)], Difference::new([Value::Int(group)].into(), &linear));
            it.add((groups, &linear), (&key, &key), gain).unwrap();
            it
        };
        let row = |group, count| {
            let row = difference(group, count).apply(groups, None, |_| None).unwrap();
            row.map(|row| PackedRow::pack(&row))
        };
        let first = |counts: &BTreeMap<i64, i64>, rows: usize| {
            let mut all = Vec::from_iter(counts.iter().filter_map(|(&it, &count)| row(it, count)));
            all.sort_by_cached_key(|row| shape.rank.key(row.as_bytes()));
            let is_complete = all.len() <= rows;
            Prefix { rows: all.iter().take(rows).map(PackedRow::as_bytes).collect(), is_complete }
        };
        for seed in 0..60 {
            let mut rng = StdRng::seed_from_u64(seed);
            let (size, top) = ([20, 100][seed as usize % 2], [6, 60, 3000][seed as usize % 3]);
            let mut counts = BTreeMap::from_iter((1..=size).map(|group| (group, top / group)));
            let fetch = |counts: &_, at| {
                Head::new(versions.begin(None), first(counts, 24), at, 3).with_reserve(&shape.rank)
            };
            let (mut head, mut losses) = (fetch(&counts, Position(0)), 0);
            for at in (1..200).map(Position) {
                let deltas = Vec::from_iter((0..rng.random_range(1..5)).map(|_| {
                    // A few of the groups beneath the reserve keep rising.
                    let group = rng.random_range(
                        [1..=size, 22.min(size)..=28.min(size)][at.0 as usize % 2].clone(),
                    );
                    let old = counts[&group];
                    let new = (old + rng.random_range(-3..=5)).max(0);
                    counts.insert(group, new);
                    match rng.random_bool(0.15) {
                        true => Delta::Rows(row(group, old), row(group, new)),
                        false => Delta::Group(Arc::new(difference(group, new - old))),
                    }
                }));
                let retention = Retention::default();
                if head.apply(&shape, deltas.iter(), (at..=at, retention)) == Effect::Lost {
                    (head, losses) = (fetch(&counts, at), losses + 1);
                }
                let (listed, _) = head.whole();
                let truth = first(&counts, listed.rows.len());
                assert_eq!(listed.rows, truth.rows, "seed {seed}");
                assert!(truth.is_complete || !listed.is_complete, "seed {seed}");
            }
            assert!(top < 3000 || losses == 0, "{losses} losses with seed {seed}");
        }
    }
}
