//! Most rows have NULL in the first column of an index, which spreads those over its shards.

use std::sync::Arc;

use weir_expr::{Comparison, Expr, SortKey};
use weir_plan::{Lookup, Range, Reduce, Selection, Target};
use weir_store::Priority;
use weir_types::{Key, PackedRow, Position, ShardId, Value};

use crate::model::{BY_GROUP, Contents, SHARDS};
use crate::world::{World, sorted};
use crate::{SECOND, random_faults_in, seeds};

fn lookup(target: Target, selection: Selection) -> Lookup {
    Lookup { index: BY_GROUP, target, selection: Arc::new(selection) }
}

fn of_null(reduce: Reduce) -> Lookup {
    lookup(Target::Key(Key::null()), Selection { reduce, ..Selection::default() })
}

/// A position that worker 1 has reached, and the table there.
fn settled(world: &mut World) -> (Position, Contents) {
    let (at, contents) = world.model.borrow().latest().unwrap();
    world.on(1, async move |node| drop(node.stream.wait_for(at).await));
    (at, contents)
}

/// Reads the NULL key page by page, in both directions.
fn check_ranges(world: &mut World) {
    let (at, contents) = settled(world);
    let all = contents.expected(&of_null(Reduce::Rows));
    for (reverse, rows) in [(false, 7), (true, 300)] {
        let mut found = world.on(1, async move |node| {
            let state = node.stream.wait_for(at).await.state.clone();
            let mut range = Range { reverse, ..Range::head(BY_GROUP, Key::null(), rows) };
            let mut ids = Vec::new();
            loop {
                let page = node.shards.ranges((at, &state), &[range.clone()], Priority::Miss).await;
                let page = page.unwrap().remove(0);
                ids.extend(page.rows.iter().map(|row| PackedRow::value_of(row, 0).unwrap()));
                if page.is_complete {
                    return ids;
                }
                range = range.after(&Key::of([&Value::Null, ids.last().unwrap()]));
                range.rows *= 2;
            }
        });
        reverse.then(|| found.reverse());
        assert!(found.iter().eq(all.iter().map(|row| &row[0])), "reverse is {reverse}");
    }
}

#[test]
fn every_shard_has_its_share_and_readers_see_one_list() {
    let mut world = World::with_nulls(5, 60);
    // By now the index is resident.
    world.run_for(5 * SECOND);
    let (at, contents) = settled(&mut world);
    let all = contents.expected(&of_null(Reduce::Rows));
    assert!(all.len() > contents.rows.len() / 2);

    let mut read = |lookups: Vec<Lookup>| {
        world.on(1, async move |node| {
            let before = node.counter("store_shards_asked");
            let found = node.lookup(at, lookups, Priority::Miss).await.unwrap();
            (found, node.counter("store_shards_asked") - before)
        })
    };
    let part = |shard| lookup(Target::Within(ShardId(shard), Key::null()), Selection::default());
    let share = all.len() / usize::from(SHARDS);
    for found in read((0..SHARDS).map(part).collect()).0 {
        assert!((share / 3..2 * share).contains(&found.rows.len()), "{}", found.rows.len());
    }

    let order = vec![SortKey { column: 0, descending: true, nulls_first: false }];
    let one = Target::Key(Key::of([&Value::Null, &all[5][0]]));
    let (found, _) = read(vec![
        of_null(Reduce::Rows),
        of_null(Reduce::First { order, limit: 3 }),
        lookup(Target::Key(Key::of([Value::Int(7)])), Selection::default()),
        of_null(Reduce::Aggregate { group: vec![1], aggregates: vec![] }),
        lookup(one, Selection::default()),
    ]);
    assert!(sorted(found[0].clone()) == all);
    assert!(found[1].rows.iter().eq(all.iter().rev().take(3)));
    assert!(found[2].rows.iter().all(|row| row[1] == Value::Int(7)));
    assert!(found[3].groups.iter().map(|group| group.rows).eq([all.len() as i64]));
    assert_eq!(found[4].rows, all[5..6]);

    // Neither a scan that can keep no NULL nor a search for any one asks every shard.
    let filter = Some(Expr::Column(1).compare(Comparison::Gt, Expr::literal(0_i64)));
    let own = Target::Shard(Key::null().shard(SHARDS));
    let (_, asked) = read(vec![
        lookup(own, Selection { filter, ..Selection::default() }),
        of_null(Reduce::First { order: vec![], limit: 1 }),
    ]);
    assert!(asked < u64::from(SHARDS) / 2, "{asked}");
    check_ranges(&mut world);
    world.audit();
}

#[test]
fn they_are_whole_while_shards_are_being_divided() {
    let mut world = World::with_nulls(4, 61);
    (0..4).for_each(|worker| crate::splits::slow_down(&world, worker));
    world.split();
    world.run_for(SECOND / 2);
    assert!(crate::splits::is_dividing(&mut world, 1));
    check_ranges(&mut world);
    world.audit();
}

#[test]
fn replicas_equal_the_model_after_splits_among_random_faults() {
    for seed in seeds() {
        let mut rounds = seed..;
        random_faults_in(World::with_nulls, (seed, 100_000 * (seed % 3)), |world| {
            if rounds.next().unwrap() % 3 == 0 {
                world.split();
            }
        });
    }
}
