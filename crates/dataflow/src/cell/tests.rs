//! A cell against a model of its rows: it stays a true prefix, its versions end when they must, and it is given up unread.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_expr::SortKey;
use weir_types::{PackedRow, Value};

use super::*;
use crate::version::Versions;

/// Rows of an id and a score, sorted by the score and then the id.
fn order() -> RowOrder {
    RowOrder {
        columns: vec![SortKey::ascending(1), SortKey::ascending(0)],
        missing: vec![Value::Null; 2],
    }
}

fn row(id: i64, score: i64) -> PackedRow {
    PackedRow::pack(&[Value::Int(id), Value::Int(score)])
}

fn first(table: &BTreeMap<i64, i64>, part: Part, count: usize) -> Prefix {
    let mut rows = Vec::from_iter(table.iter().map(|(&id, &score)| (score, id)));
    rows.sort_unstable_by(|a, b| if part == Part::Last { b.cmp(a) } else { a.cmp(b) });
    let mut packer = Packer::default();
    rows.iter().take(count).for_each(|&(score, id)| packer.push(row(id, score).as_bytes()));
    Prefix { rows: packer.finish(), is_complete: rows.len() <= count }
}

fn apply(
    cell: &mut Cell,
    part: Part,
    (id, before, after): (i64, Option<i64>, Option<i64>),
    at: u64,
) -> bool {
    let [before, after] = [before, after].map(|score| score.map(|score| row(id, score)));
    let delta = (before.as_ref().map(PackedRow::as_bytes), after.as_ref().map(PackedRow::as_bytes));
    cell.apply((part, &order()), delta, Position(at), 4)
}

#[test]
fn a_cell_is_always_a_true_prefix() {
    let versions = Arc::new(Versions::default());
    for seed in 0..200 {
        let (mut rng, mut table) = (StdRng::seed_from_u64(seed), BTreeMap::new());
        let (part, wanted) =
            (if seed % 2 == 0 { Part::First } else { Part::Last }, rng.random_range(1..10));
        let mut cell =
            Cell::new(versions.begin(), first(&table, part, wanted), Position(0), wanted);
        for at in 1..200 {
            let (id, after) =
                (rng.random_range(0..16), rng.random_bool(0.7).then(|| rng.random_range(0..6)));
            let before = table.get(&id).copied();
            match after {
                Some(score) => table.insert(id, score),
                None => table.remove(&id),
            };
            let version = apply(&mut cell, part, (id, before, after), at)
                .then(|| cell.read(Position(at), wanted));
            let Some(Version { prefix, .. }) = version.flatten() else {
                cell =
                    Cell::new(versions.begin(), first(&table, part, wanted), Position(at), wanted);
                continue;
            };
            let truth = first(&table, part, prefix.rows.len());
            assert_eq!(prefix.rows, truth.rows, "seed {seed}");
            assert!(truth.is_complete || !prefix.is_complete, "seed {seed}");
        }
    }
}

#[test]
fn a_version_ends_only_when_the_head_changes_or_is_evicted() {
    let versions = Arc::new(Versions::default());
    let table = BTreeMap::from([(1, 10), (2, 20), (3, 30)]);
    let mut cell = Cell::new(versions.begin(), first(&table, Part::First, 2), Position(5), 2);
    assert!(cell.read(Position(4), 2).is_none() && cell.read(Position(5), 3).is_none());
    let old = cell.read(Position(5), 2).unwrap();
    let is_current = |version: &Version| versions.are_current(&[version.dependency.unwrap()]);

    apply(&mut cell, Part::First, (3, Some(30), Some(25)), 6);
    assert!(is_current(&old));
    apply(&mut cell, Part::First, (3, Some(25), Some(15)), 7);
    assert!(!is_current(&old));

    let (prior, new) = (cell.read(Position(6), 2).unwrap(), cell.read(Position(7), 2).unwrap());
    assert!(prior.prefix == old.prefix && prior.dependency.is_none() && new.prefix != old.prefix);
    assert!(is_current(&new));
    drop(cell);
    assert!(!is_current(&new));
}

/// Law 10: what is spent on a cell between two reads is bounded, however many changes come.
#[test]
fn a_cell_that_nobody_reads_is_given_up() {
    let versions = Arc::new(Versions::default());
    let mut cell =
        Cell::new(versions.begin(), first(&BTreeMap::new(), Part::First, 2), Position(0), 2);
    let insert = |cell: &mut Cell, at: u64| {
        apply(cell, Part::First, (at as i64, None, Some(-(at as i64))), at)
    };
    assert!((1..100).all(|at| insert(&mut cell, at) && cell.read(Position(at), 2).is_some()));
    assert_eq!((100..200).take_while(|&at| insert(&mut cell, at)).count(), 4);
}
