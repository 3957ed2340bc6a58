//! Keys that are computed in place, against the model.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::IteratorRandom;
use weir_plan::{Heads, Index, Lent, Range};
use weir_types::{Budget, Key, TableId, Value};

use super::World;
use super::model::{RANKING, SENIORS, TALLIES};

impl World {
    /// Computes some keys of `index`, of which some rows beneath are at hand, and says how many had rows.
    fn check_in_place(&mut self, index: &Index, columns: usize) -> usize {
        let (catalog, database) = (self.catalog.clone(), self.latest().clone());
        let rng = &mut self.rng;
        let key = |_| match database.tables[&index.table].values().choose(rng) {
            Some(row) if rng.random_bool(0.8) => row.key(&index.columns[..columns]),
            _ => Key::of((0..columns).map(|_| match rng.random_range(0..6) {
                5 => Value::Null,
                number => Value::Int(number),
            })),
        };
        let keys = Vec::from_iter((0..40).map(key));
        let heads = Heads { reverse: rng.random(), ..Heads::new(index.id, &keys, 1) };
        let Some(shortcut) = self.upqueries.shortcut(&catalog, heads) else { return 0 };
        let max_cost = rng.random_range(8..200);
        let mut lend = |heads: Heads, take: &mut dyn FnMut(usize, Lent)| {
            let is_stored = catalog.is_on_disk(catalog.index(heads.index).unwrap());
            for nth in (0..heads.keys.len()).rev() {
                if rng.random_bool(if is_stored { 0.98 } else { 0.5 }) {
                    let range = Range { rows: heads.first_rows, ..heads.range(nth) };
                    take(nth, database.read(&range, &catalog).lent());
                }
            }
        };
        let ranges = Vec::from_iter((0..keys.len()).map(|nth| heads.range(nth)));
        let (sources, mut found) = ((&mut lend as _, &Budget::new(usize::MAX)), 0);
        shortcut.compute(sources, &Vec::from_iter(&ranges), max_cost, &mut |nth, head, cost| {
            let all = database.read(&Range { rows: 1000, ..ranges[nth].clone() }, &catalog).rows;
            assert!(head.rows.iter().eq(all.iter().take(head.rows.len())), "{:?}", ranges[nth]);
            assert_eq!(head.is_complete, head.rows.len() == all.len(), "{:?}", ranges[nth]);
            assert!(cost <= max_cost && head.rows.is_empty() == all.is_empty());
            found += usize::from(!all.is_empty());
        });
        found
    }
}

#[test]
fn a_key_that_is_computed_in_place_has_the_rows_of_the_model() {
    let mut computed = BTreeSet::<TableId>::new();
    for seed in 0..24 {
        let mut world = World::new(seed, if seed % 2 == 0 { 0.0 } else { 0.05 });
        (0..10 + 2 * seed).for_each(|_| world.write_at_random());
        let catalog = world.catalog.clone();
        for index in catalog.indexes().filter(|index| !catalog.is_on_disk(index)) {
            for columns in 1..=index.columns.len() - index.reordered.len() {
                computed.extend((world.check_in_place(index, columns) > 0).then_some(index.table));
            }
        }
    }
    // The others are windows, or lack an index to start from.
    assert!([TALLIES, RANKING, SENIORS].iter().all(|it| computed.contains(it)), "{computed:?}");
    assert!(computed.len() >= 19, "{computed:?}");
}
