//! Lookups that are swept together, against the same lookups one by one.

use std::sync::Arc;

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use weir_plan::{Found, Index, Lookup, Reduce, Selection, Target};
use weir_types::Row;

use crate::history::Version;
use crate::read::Budget;

/// The rows, or each group with its count.
fn contents(found: &Found) -> Vec<(Row, i64)> {
    let groups = found.groups.iter().map(|group| (group.columns.clone(), group.rows));
    found.rows.iter().map(|row| (row.clone(), 1)).chain(groups).collect()
}

/// Looks up the keys of some of `rows`, which need not exist, on budgets that end within lists.
pub fn compare(version: &Version, index: &Index, rows: &[Row], random: &mut StdRng) {
    let columns = &index.columns[..random.random_range(1..=index.key_columns().len())];
    let density = *[0.05, 0.3, 1.0].choose(random).unwrap();
    let mut keys = Vec::from_iter(
        rows.iter().filter(|_| random.random_bool(density)).map(|row| row.key(columns)),
    );
    keys.sort_by_key(|key| (key.shard(version.shard_count), key.stored_order().0, key.clone()));
    if random.random_bool(0.8) {
        keys.dedup();
    }
    let by = |group: &[usize]| Reduce::Aggregate { group: group.into(), aggregates: Vec::new() };
    let reduce = [Reduce::Rows, by(columns), by(&[2])].choose(random).unwrap().clone();
    let selection = Arc::new(Selection { reduce, ..Selection::default() });
    let lookup =
        |key| Lookup { index: index.id, target: Target::Key(key), selection: selection.clone() };
    let mut questions = Vec::from_iter(keys.into_iter().map(|key| (lookup(key), None)));
    let mut found = Found::default();
    while !questions.is_empty() {
        let mut budget = Budget::new(random.random_range(1..200), usize::MAX, u64::MAX);
        for page in
            version.pages(&questions, &mut budget, |_, _| None).into_iter().map(Result::unwrap)
        {
            selection.merge(&mut found, page.found);
            if page.resume.is_some() {
                questions[0].1 = page.resume;
                break;
            }
            let whole = Lookup { selection: Arc::default(), ..questions.remove(0).0 };
            let alone =
                version.page(&whole, None, &mut Budget::new(usize::MAX, usize::MAX, u64::MAX));
            let mut collector = selection.collector();
            alone.unwrap().found.rows.iter().for_each(|row| collector.push(row));
            assert!(
                contents(&std::mem::take(&mut found)) == contents(&collector.finish()),
                "{whole:?}"
            );
        }
    }
}
