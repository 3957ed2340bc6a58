//! What the graph promises beyond right answers: how little it asks, holds and sends, and when.

use std::sync::Arc;

use weir_dataflow::shared_roots;
use weir_plan::{Flow, Operator, Target};
use weir_types::{Key, Row, ShardId, Value};

use crate::site::{BY_AUTHOR, NO_ROWS, STORY_VOTES, Site, WITH_KARMA, key, migrate, row};
use crate::store::SHARDS;

#[test]
fn a_miss_on_a_vote_count_asks_one_shard_once_and_gets_one_row() {
    let mut site = Site::new();
    let view = site.view("id", STORY_VOTES);
    site.put("stories", [[1, 7, 0]]);
    site.put("votes", (0..1000).map(|user| [user, 1]));

    site.graph.pin(view, &key(&[1]));
    let [upqueries] = &site.serve()[..] else { panic!("a miss takes one round trip") };
    assert_eq!(upqueries.len(), 2);
    for upquery in upqueries {
        assert_eq!(upquery.lookup.target, Target::Key(key(&[1])));
        let found = site.store.answer(upquery);
        assert_eq!(found.rows.len() + found.groups.len(), 1);
    }
    assert_eq!(site.hit(view, &[1]), [[1, 7, 1000]]);
}

#[test]
fn one_more_vote_on_a_held_story_asks_nothing_and_holds_nothing_more() {
    let mut site = Site::new();
    let view = site.view("id", STORY_VOTES);
    site.put("stories", [[1, 7, 0]]);
    site.put("votes", [[1, 1]]);
    site.read(view, &[1]);
    let before = site.graph.stats();

    site.put("votes", [[2, 1], [2, 9]]);
    assert_eq!(site.hit(view, &[1]), [[1, 7, 2]]);
    assert_eq!(site.graph.stats(), before);
}

#[test]
fn a_partition_of_the_front_page_sends_only_changes_to_its_own_first_rows() {
    let mut site = Site::new();
    let query = format!("SELECT id, votes FROM ({STORY_VOTES}) s ORDER BY votes DESC, id LIMIT 2");
    let Flow::Whole { partitions, .. } = site.reader("", &query).unwrap().flow else { panic!() };
    let (partition, shard) = (site.graph.add(&partitions[0], &[]), Flow::shard_key(ShardId(0)));
    let ids: Vec<_> = (0..60).filter(|&id| key(&[id]).shard(SHARDS) == ShardId(0)).collect();
    site.put("stories", ids.iter().map(|&id| [id, 7, 0]));
    site.put("votes", [[1, ids[0]], [2, ids[0]], [1, ids[1]]]);
    site.graph.watch(partition, &shard);
    site.serve();
    assert_eq!(site.graph.take_delta(partition, &shard).rows.len(), 2);

    site.put("votes", [[1, ids[5]]]);
    assert!(site.graph.take_delta(partition, &shard).is_empty());
    site.put("votes", [[2, ids[5]]]);
    let overtaken = [(row(&[ids[1], 1]), -1), (row(&[ids[5], 2]), 1)];
    assert_eq!(site.graph.take_delta(partition, &shard).rows, overtaken);

    site.graph.unwatch(partition, &shard);
    assert_eq!(site.graph.stats().bytes, 0);
}

#[test]
fn changes_under_a_key_with_many_rows_leave_its_answer_alone_until_it_is_read() {
    let mut site = Site::new();
    let view = site.view("author", "SELECT author, id FROM stories ORDER BY id DESC");
    site.put("stories", (0..100_000).map(|id| [2 * id, 7, 0]));
    site.read(view, &[7]);
    let rows = |site: &mut Site| site.graph.read(view, &key(&[7])).unwrap().rows.unwrap();
    let before: Arc<[Row]> = rows(&mut site);

    site.put("stories", [[199_997, 7, 0]]);
    site.delete("stories", [[199_998]]);
    assert_eq!(Arc::strong_count(&before), 2, "the graph still has the same slice");
    let after = rows(&mut site);
    assert_eq!(after[..2], [row(&[7, 199_997]), row(&[7, 199_996])]);
    assert_eq!(after[1..], before[1..]);
    assert!(Arc::ptr_eq(&after, &rows(&mut site)), "a hit copies nothing");
}

#[test]
fn rows_older_than_a_column_have_its_default() {
    let mut site = Site::new();
    site.put("users", [[1, 10], [2, 20]]);
    migrate(&mut site.store.catalog, "ALTER TABLE users ADD COLUMN level bigint DEFAULT 3")
        .unwrap();
    let view = site.view("level", "SELECT level, id FROM users");
    assert_eq!(site.read(view, &[3]), [[3, 1], [3, 2]]);
    site.put("users", [[1, 10, 4]]);
    assert_eq!(site.hit(view, &[3]), [[3, 2]]);
}

#[test]
fn rows_leave_a_window_as_the_logs_clock_passes_them() {
    const DAY: i64 = 86_400_000_000;
    let mut site = Site::new();
    let table = "CREATE TABLE visits (id bigint PRIMARY KEY, story_id bigint, at timestamptz)";
    migrate(&mut site.store.catalog, table).unwrap();
    let query =
        "SELECT story_id, count(*) FROM visits WHERE at > now() - interval '2 days' GROUP BY 1";
    let view = site.view("story_id", query);
    let visits = site.store.catalog.table_named("visits").unwrap().id;
    for day in 0..2 {
        site.store.put(visits, [day.into(), Value::Int(1), Value::Timestamp(day * DAY)].into());
    }
    let mut at = |time| {
        site.store.next.time = time;
        site.store.commit(&mut site.graph);
        site.read(view, &[1])
    };
    assert_eq!(at(2 * DAY - 1), [[1, 2]]);
    assert_eq!(at(2 * DAY), [[1, 1]]);
    assert_eq!(at(3 * DAY), NO_ROWS);
    assert_eq!(site.graph.stats().upqueries, 1);
}

#[test]
fn the_newest_stories_with_their_authors_hold_only_a_few() {
    let mut site = Site::new();
    let query = format!("{WITH_KARMA} ORDER BY s.id DESC LIMIT 1");
    let Flow::Whole { partitions, .. } = site.reader("", &query).unwrap().flow else { panic!() };
    let (partition, shard) = (site.graph.add(&partitions[0], &[]), Flow::shard_key(ShardId(0)));
    let ids: Vec<_> = (0..3000).filter(|&id| key(&[id]).shard(SHARDS) == ShardId(0)).collect();
    site.put("users", [[7, 70]]);
    site.put("stories", ids.iter().map(|&id| [id, 7, 0]));
    site.graph.watch(partition, &shard);
    let newest = |site: &mut Site| {
        site.serve();
        let mut rows = site.graph.take_delta(partition, &shard).rows;
        rows.retain(|(_, diff)| *diff > 0);
        (rows.remove(0).0, site.graph.stats().bytes < 10_000)
    };
    assert_eq!(newest(&mut site), (row(&[ids[ids.len() - 1], 70]), true));

    // When all but the oldest have no author, there is nothing for it but to hold them all.
    site.put("stories", ids[1..].iter().map(|&id| [id, 8, 0]));
    assert_eq!(newest(&mut site), (row(&[ids[0], 70]), false));
    site.put("users", [[8, 80]]);
    assert_eq!(newest(&mut site), (row(&[ids[ids.len() - 1], 80]), true));
}

#[test]
fn an_answer_dates_from_the_last_change_that_altered_it() {
    let mut site = Site::new();
    let view = site.view("author", BY_AUTHOR);
    site.read(view, &[7]);
    site.put("stories", [[1, 7, 0]]);
    let altered = site.store.position();
    site.put("stories", [[1, 7, 99], [2, 8, 0]]);

    let answer = site.graph.read(view, &Key::of([Value::Int(7)])).unwrap();
    assert_eq!((answer.since, answer.upto), (altered, altered.next()));
}

#[test]
fn siblings_fill_each_other_whichever_comes_first() {
    let joined = "FROM stories s JOIN users u ON u.id = s.author";
    let compared = |test| format!("SELECT s.id, s.score, u.karma {joined} WHERE {test}");
    let counted = |test| {
        format!("SELECT story_id AS id, count(*) FROM votes GROUP BY 1 HAVING count(*) {test}")
    };
    let outer = |test| {
        format!("SELECT s.id, u.karma FROM stories s LEFT JOIN users u ON u.id = s.author {test}")
    };
    let pairs = [
        [(compared("s.score < u.karma"), 1), (compared("s.score > u.karma"), 0)],
        [(counted("> 1"), 1), (counted("< 2"), 0)],
        [(outer("WHERE u.karma IS NULL"), 0), (outer("WHERE u.karma IS NULL OR u.karma > 1"), 1)],
        [(format!("{WITH_KARMA} ORDER BY karma"), 1), (format!("SELECT -karma, s.id {joined}"), 1)],
    ];
    for [(first, first_rows), (second, second_rows)] in
        pairs.into_iter().flat_map(|[a, b]| [[a.clone(), b.clone()], [b, a]])
    {
        let mut site = Site::new();
        let views = [&first, &second].map(|query| site.view("id", query));
        site.put("users", [[7, 70]]);
        site.put("stories", [[1, 7, 0]]);
        site.put("votes", [[1, 1], [2, 1]]);
        assert_eq!(site.read(views[0], &[1]).len(), first_rows, "{first}");
        site.graph.pin(views[1], &key(&[1]));
        assert!(site.serve().is_empty(), "{second}");
        assert_eq!(site.hit(views[1], &[1]).len(), second_rows, "{second}");

        let below_map = |root: Arc<Operator>| match &*root {
            Operator::Map { input, .. } => input.clone(),
            _ => root,
        };
        let kept: Vec<_> = shared_roots(&site.store.catalog).into_values().map(below_map).collect();
        assert_eq!(kept[0], kept[1], "{second}");
    }
}
