//! A head against a model of its rows: it stays a true prefix, and its versions end when they must.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_expr::{Aggregate, Expr};
use weir_plan::{Catalog, Column, Derivation, Groups, Index, Table};
use weir_types::{IndexId, Packer, TableId, Type, Value};

use super::*;
use crate::cells::version::Versions;

/// The whole of a table of an id and a score, sorted by the score and then the id.
pub fn shape(part: Part) -> Shape {
    let columns = ["id", "score"].map(|name| Column::new(name, Type::Int8)).into();
    let (table, mut catalog) =
        (Table::new(TableId(1), "t", columns, IndexId(2)), Catalog::default());
    let [primary, index] = [0, 1].map(|it| Index::new(IndexId(2 + it as u32), table.id, vec![it]));
    catalog.apply(&[table.into(), primary.into(), index.clone().into()]);
    Shape::new(&index, 0, part, &catalog)
}

/// The counts of the rows of a materialization by their one column, from the greatest down.
pub fn ranking_of_counts() -> Shape {
    let (mut catalog, count) = (Catalog::default(), Aggregate::count_rows());
    for id in 0..3 {
        let columns = ["id", "count", "state"].map(|name| Column::new(name, Type::Int8)).into();
        let (key, aggregates) = (vec![Expr::Column(0)], vec![count.clone()]);
        let groups = |source| Groups { source, filter: None, window: None, key, aggregates };
        let derivation = (id > 0).then(|| Arc::new(Derivation::Groups(groups(TableId(id)))));
        let table = Table::new(TableId(id + 1), format!("t{id}"), columns, IndexId(id + 11));
        let primary = Index::new(table.primary, table.id, vec![0]);
        catalog.apply(&[Table { derivation, ..table }.into(), primary.into()]);
    }
    Shape::new(&Index::new(IndexId(20), TableId(3), vec![1]), 0, Part::Last, &catalog)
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

pub fn change(id: i64, before: Option<i64>, after: Option<i64>) -> Delta {
    Delta::Rows(before.map(|score| row(id, score)), after.map(|score| row(id, score)))
}

#[test]
fn a_head_and_its_reserve_are_always_a_true_prefix() {
    let versions = Arc::new(Versions::default());
    for seed in 0..400 {
        let (mut rng, mut table) = (StdRng::seed_from_u64(seed), BTreeMap::new());
        let shape = shape(if seed % 2 == 0 { Part::First } else { Part::Last });
        let (wanted, spare) = (rng.random_range(1..10), rng.random_range(0..8));
        let fetch = |table: &_, at| {
            let prefix = first(table, shape.part, wanted + spare);
            let head = Head::new(versions.begin(None), prefix, at, wanted);
            if seed % 4 < 2 { head } else { head.with_reserve(&shape.rank) }
        };
        let mut head = fetch(&table, Position(0));
        for at in (1..200).map(Position) {
            let deltas = Vec::from_iter((0..rng.random_range(1..4)).map(|_| {
                let (id, after) =
                    (rng.random_range(0..24), rng.random_bool(0.7).then(|| rng.random_range(0..6)));
                let before = after.map_or_else(|| table.remove(&id), |_| None);
                change(id, before.or_else(|| table.insert(id, after?)), after)
            }));
            let before = head.first();
            let effect = head.apply(&shape, deltas.iter(), (at..=at, Retention::default()));
            assert!(
                effect != Effect::Unseen || head.first().prefix == before.prefix,
                "seed {seed}"
            );
            if rng.random_bool(0.02) {
                head.widen(head.wanted() + 2);
            }
            let Some(shown) = head.read(at, wanted).filter(|_| effect != Effect::Lost) else {
                head = fetch(&table, at);
                continue;
            };
            for prefix in [shown.prefix, head.whole().0] {
                let truth = first(&table, shape.part, prefix.rows.len());
                assert_eq!(prefix.rows, truth.rows, "seed {seed}");
                assert!(truth.is_complete || !prefix.is_complete, "seed {seed}");
            }
        }
    }
}

#[test]
fn a_version_ends_only_when_what_is_shown_changes_or_is_evicted() {
    let (versions, shape) = (Arc::new(Versions::default()), shape(Part::First));
    let table = BTreeMap::from([(1, 10), (2, 20), (3, 30), (4, 40)]);
    let frontier = versions.frontier(None);
    let head =
        Head::new(versions.begin(frontier.as_ref()), first(&table, Part::First, 3), Position(5), 2);
    let mut head = head.with_reserve(&shape.rank);
    assert!(head.read(Position(4), 2).is_none() && head.read(Position(5), 3).is_none());
    let old = head.read(Position(5), 2).unwrap();
    let is_current =
        |it: &Version| versions.true_upto(&[it.dependency.unwrap()], Position(9)).is_some();

    head.apply(
        &shape,
        [change(3, Some(30), Some(25))].iter(),
        (Position(6)..=Position(6), Retention::default()),
    );
    assert!(is_current(&old));
    head.apply(
        &shape,
        [change(1, Some(10), None)].iter(),
        (Position(7)..=Position(7), Retention::default()),
    );
    assert!(!is_current(&old));

    let (prior, new) = (head.read(Position(6), 2).unwrap(), head.read(Position(7), 2).unwrap());
    assert!(prior.prefix == old.prefix && prior.dependency.is_none());
    assert_eq!(new.prefix.rows, first(&[(2, 20), (3, 25)].into(), Part::First, 2).rows);
    assert!(is_current(&new));
    drop(head);
    assert!(!is_current(&new));
}

#[test]
fn a_head_keeps_the_version_before_its_last_and_those_that_are_pinned() {
    let (versions, shape) = (Arc::new(Versions::default()), shape(Part::First));
    let mut head =
        Head::new(versions.begin(None), first(&BTreeMap::new(), Part::First, 9), Position(0), 9);
    for at in 1..=8 {
        head.apply(
            &shape,
            [change(at, None, Some(0))].iter(),
            (
                Position(at as u64)..=Position(at as u64),
                Retention { pinned: &[Position(3)], ..Retention::default() },
            ),
        );
    }
    let lengths = (0..=8).filter_map(|at| Some(head.read(Position(at), 9)?.prefix.rows.len()));
    assert_eq!(Vec::from_iter(lengths), [3, 7, 8]);
}

#[test]
fn a_head_that_lacks_some_rows_finds_those_that_it_has_and_cannot_tell_of_others() {
    let (table, shape) = (BTreeMap::from_iter((0..9).map(|id| (id, id))), shape(Part::First));
    let version = Arc::new(Versions::default()).begin(None);
    let mut head =
        Head::new(version, first(&table, shape.part, 4), Position(5), 2).with_reserve(&shape.rank);
    let mut found = |id, at| Some(head.find(&Key::of([Value::Int(id)]), Position(at))?.len());
    assert_eq!(
        [found(1, 5), found(3, 5), found(4, 5), found(1, 4)],
        [Some(1), Some(1), None, None]
    );
}
