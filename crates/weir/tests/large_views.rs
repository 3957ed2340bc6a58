//! Long views are read by key and by page, and are kept up to date, whether or not their answers fit in
//! memory, and through the loss of a worker.

use std::collections::BTreeMap;

use postgres::Client;
use weir_harness::{Cluster, Options};

const ROWS: i64 = 6000;
const SCHEMA: &str = "
    CREATE TABLE items (id bigint PRIMARY KEY, score bigint NOT NULL);
    INSERT INTO items SELECT n, n * 7919 % 1000 FROM generate_series(1, 6000) n;
    CREATE MATERIALIZED VIEW listing AS SELECT id, score FROM items;
    CREATE MATERIALIZED VIEW banded WITH (key = 'band') AS
        SELECT score / 100 AS band, id, score FROM items;
    CREATE MATERIALIZED VIEW ranked AS
        SELECT id, dense_rank() OVER (ORDER BY score DESC) AS place FROM items;
    CREATE MATERIALIZED VIEW low AS
        SELECT id, score FROM items WHERE score < (SELECT avg(score) FROM items);
    CREATE MATERIALIZED VIEW pairs AS
        SELECT id / 2 AS pair, sum(score)::bigint AS total, max(score) AS best FROM items GROUP BY 1;
    CREATE MATERIALIZED VIEW best_pairs AS
        SELECT id / 2 AS pair, sum(score)::bigint AS total FROM items
        GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 8 OFFSET 3";

/// Each item's score.
type Items = BTreeMap<i64, i64>;

fn check(client: &mut Client, items: &Items, round: i64) {
    let mut assert = |sql: &str, expected: &mut dyn Iterator<Item = (i64, i64)>| {
        let rows = client.query(sql, &[]).unwrap();
        let rows = Vec::from_iter(rows.iter().map(|row| (row.get(0), row.get(1))));
        assert_eq!(rows, Vec::from_iter(expected), "{sql}");
    };
    let all = || items.iter().map(|(&id, &score)| (id, score));
    let mut best = Vec::from_iter(all());
    best.sort_by_key(|&(id, score)| (-score, id));

    let listing = "SELECT id, score FROM listing";
    assert(
        &format!("{listing} ORDER BY score DESC, id LIMIT 20"),
        &mut best.iter().copied().take(20),
    );
    assert(&format!("{listing} ORDER BY id LIMIT 5 OFFSET 10"), &mut all().skip(10).take(5));
    assert(&format!("{listing} ORDER BY id DESC LIMIT 3"), &mut all().rev().take(3));
    let (cursor, band) = (round * 170, round % 10);
    let after = format!("{listing} WHERE id > {cursor} ORDER BY id LIMIT 200");
    assert(&after, &mut all().filter(|&(id, _)| id > cursor).take(200));
    assert(&format!("{listing} ORDER BY id"), &mut all());

    let banded = format!("SELECT id, score FROM banded WHERE band = {band}");
    let is_in_band = |&(_, score): &(i64, i64)| score / 100 == band;
    assert(&format!("{banded} ORDER BY id"), &mut all().filter(is_in_band));
    let first = format!("{banded} ORDER BY score DESC, id LIMIT 7");
    assert(&first, &mut best.iter().copied().filter(is_in_band).take(7));

    let mut scores = Vec::from_iter(best.iter().map(|&(_, score)| score));
    scores.dedup();
    let place = |(id, score)| (id, scores.partition_point(|&other| other >= score) as i64);
    assert("SELECT id, place FROM ranked ORDER BY id LIMIT 50", &mut all().map(place).take(50));
    let (sum, count) = (items.values().sum::<i64>(), items.len() as i64);
    let low = "SELECT id, score FROM low ORDER BY id";
    assert(low, &mut all().filter(|&(_, score)| score * count < sum));

    let mut pairs = BTreeMap::<i64, Vec<i64>>::new();
    all().for_each(|(id, score)| pairs.entry(id / 2).or_default().push(score));
    let mut totals =
        Vec::from_iter(pairs.iter().map(|(&pair, both)| (pair, both.iter().sum::<i64>())));
    assert("SELECT pair, total FROM pairs ORDER BY pair", &mut totals.iter().copied());
    let mut bests = pairs.iter().map(|(&pair, both)| (pair, *both.iter().max().unwrap()));
    assert("SELECT pair, best FROM pairs ORDER BY pair", &mut bests);
    totals.sort_by_key(|&(pair, total)| (-total, pair));
    assert("SELECT * FROM best_pairs ORDER BY 2 DESC, 1", &mut totals.into_iter().skip(3).take(8));
}

fn play(view_memory: &str) {
    let (view_memory, binary) = (Some(view_memory.to_owned()), env!("CARGO_BIN_EXE_weir"));
    let options = Options { view_memory, voters: 1, workers: 3, ..Options::new(binary) };
    let mut cluster = Cluster::start(options).unwrap();
    let mut client = cluster.workers[2].connect().unwrap();
    SCHEMA.split(';').for_each(|statement| client.batch_execute(statement).unwrap());
    let mut items: Items = (1..=ROWS).map(|id| (id, id * 7919 % 1000)).collect();
    for round in 0..20 {
        if round == 10 {
            let metrics = cluster.workers[2].metrics().unwrap();
            assert_eq!(metrics.get("weir_one_off_reads_total").unwrap(), 0.0);
            cluster.workers[0].kill().unwrap();
        }
        // These take away more of the first pages than those have to spare.
        let (least, raised) = (950 - round * 10, round + 1);
        client.execute("DELETE FROM items WHERE score >= $1", &[&least]).unwrap();
        items.retain(|_, score| *score < least);
        client
            .execute("UPDATE items SET score = score + 9 WHERE id % 97 = $1", &[&raised])
            .unwrap();
        items.iter_mut().filter(|(id, _)| *id % 97 == raised).for_each(|(_, score)| *score += 9);
        check(&mut client, &items, round);
    }
}

#[test]
fn large_views_are_right_with_room_for_their_answers() {
    play("256MiB");
}

#[test]
fn large_views_are_right_with_almost_no_room() {
    play("64KiB");
}
