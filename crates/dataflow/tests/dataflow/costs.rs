//! What a held key costs. The times are measured only on request:
//! `cargo test --release -p weir-dataflow costs -- --include-ignored --nocapture`.

use std::time::Instant;

use weir_dataflow::{Leaders, OutputId, Stats};
use weir_plan::Target;
use weir_types::{Change, PackedRow, Position, Row, Value};

use crate::site::{STORY_VOTES, Site, key, row};

const VIEWS: [(&str, &str, &str); 3] = [
    ("count", "story_id", "SELECT story_id, count(*) FROM votes GROUP BY story_id"),
    ("row", "id", "SELECT * FROM stories"),
    ("row with count", "id", STORY_VOTES),
];

/// What a typical allocator adds to each block.
const OVERHEAD: i64 = 16;

/// Fills keys from a made-up store in which every story exists and has one vote.
fn fill(site: &mut Site, view: OutputId, keys: i64) {
    let stories = site.store.catalog.table_named("stories").unwrap().primary;
    for id in 0..keys {
        site.graph.pin(view, &key(&[id]));
        for upquery in site.graph.take_upqueries() {
            assert_eq!(upquery.lookup.target, Target::Key(key(&[id])));
            let mut collector = upquery.lookup.selection.collector();
            collector.push(&row(&if upquery.lookup.index == stories {
                [id, 7, 0]
            } else {
                [0, id, 0]
            }));
            site.graph.reply(upquery.id, collector.finish());
        }
        assert_eq!(site.graph.take_completed().len(), 1);
        site.graph.unpin(view, &key(&[id]));
        site.graph.evict_to(usize::MAX);
    }
}

#[test]
fn the_bytes_reported_are_close_to_the_bytes_allocated_and_are_given_back() {
    for (name, key, query) in VIEWS {
        // Hash tables are nearly full at the first size, and have just doubled at the second.
        for keys in [3500, 3750] {
            let mut site = Site::new();
            let view = site.view(key, query);
            let filled = allocation_counter::measure(|| fill(&mut site, view, keys));
            let allocated = filled.bytes_current + OVERHEAD * filled.count_current;
            let reported = site.graph.stats().bytes as i64;
            println!(
                "{name}: {} bytes a key allocated, {} reported",
                allocated / keys,
                reported / keys
            );
            assert!(allocated < reported * 11 / 10 && reported < allocated * 3 / 2);

            let evicted = allocation_counter::measure(|| site.graph.evict_to(0));
            assert!(filled.bytes_current + evicted.bytes_current < 4096);
        }
    }
}

#[test]
fn a_held_key_of_a_count_takes_at_most_150_bytes_and_frozen_keys_are_weighed_fairly() {
    const KEYS: i64 = 100_000;
    for (name, key, query) in VIEWS {
        let mut site = Site::new();
        let view = site.view(key, query);
        let filled = allocation_counter::measure(|| fill(&mut site, view, KEYS));
        let allocated = filled.bytes_current + OVERHEAD * filled.count_current;
        let Stats { bytes, held_keys, .. } = site.graph.stats();
        let reported = bytes as i64;
        println!(
            "{name}: {} bytes a key allocated, {} reported",
            allocated / KEYS,
            reported / KEYS
        );
        assert_eq!(held_keys, KEYS as usize);
        assert!(allocated < reported * 23 / 20 && reported < allocated * 23 / 20);
        assert!(name != "count" || allocated <= 150 * KEYS);

        let evicted = allocation_counter::measure(|| site.graph.evict_to(0));
        assert!(filled.bytes_current + evicted.bytes_current < 4096);
    }
}

#[test]
fn a_hit_on_a_live_key_allocates_nothing() {
    let mut site = Site::new();
    let view = site.view("id", STORY_VOTES);
    fill(&mut site, view, 10);
    let key = key(&[3]);
    let hit = allocation_counter::measure(|| assert!(site.graph.read(view, &key).is_some()));
    assert_eq!(hit.count_total, 0);
}

#[test]
#[ignore = "measures, and asserts nothing about speed"]
fn times() {
    const KEYS: i64 = 100_000;
    let (name, key_columns, query) = VIEWS[2];
    let mut site = Site::new();
    let view = site.view(key_columns, query);
    let timed = |what: &str, work: &mut dyn FnMut()| {
        let start = Instant::now();
        work();
        println!("{name}: {what}: {:?}", start.elapsed() / KEYS as u32);
    };
    let scattered = |n: i64| n * 7919 % KEYS;

    timed("a fill", &mut || fill(&mut site, view, KEYS));
    let keys: Vec<_> = (0..KEYS).map(|n| key(&[scattered(n)])).collect();
    timed("a hit", &mut || assert!(keys.iter().all(|key| site.graph.read(view, key).is_some())));
    let table = site.store.catalog.table_named("votes").unwrap().id;
    for (what, first) in [("a vote on a frozen story", 0), ("a vote on a hole", KEYS)] {
        let vote = |n| Some(PackedRow::pack(&row(&[1, first + scattered(n)])));
        let votes: Vec<_> =
            (0..KEYS).map(|n| Change { table, before: None, after: vote(n) }).collect();
        let entries: Vec<_> =
            votes.chunks(100).map(|votes| votes.iter().cloned().collect()).collect();
        timed(what, &mut || {
            for entry in &entries {
                let next = Position::next(site.graph.position());
                site.graph.advance(next, 0, entry, &site.store.catalog);
            }
        });
    }
    timed("an eviction", &mut || site.graph.evict_to(0));
}

#[test]
fn the_copies_of_a_row_cost_no_more_than_a_prefix_holds() {
    const COPIES: i64 = 1 << 40;
    let row = |n| Row::from_iter([Value::Int(n)]);
    let mut leaders = Leaders::new(Vec::new(), 2, 1);
    assert!(leaders.update(vec![(row(1), 1), (row(9), 1)]));
    assert!(leaders.update(vec![(row(1), -1), (row(5), COPIES)]));
    assert_eq!(leaders.rows(), [row(5), row(5)]);
    assert!(
        !leaders.update(vec![(row(5), -COPIES)]),
        "the last row was dropped, and is not guessed"
    );
}
