//! Heavy keys above a `min` or a `max` are amended by writes that no store has: a transaction's, and those since a checkpoint.

use weir_harness::{Cluster, Options, text_rows, wait_for};

use super::{COMPUTED, restart_all, total};

/// Each view's query, and the end of its read. The first has its extremes in the head of an index, and the second does not.
const VIEWS: [(&str, &str); 3] = [
    (
        "SELECT s.topic, d.* FROM stories s JOIN (SELECT story, count(*) AS n, max(id) AS last FROM comments GROUP BY story) d
         ON d.story = s.id WHERE true",
        "ORDER BY n DESC, story LIMIT 5",
    ),
    (
        "SELECT s.topic, d.* FROM stories s JOIN (SELECT story, sum(id % 2 + 1) AS n, min(story - id) AS last FROM comments GROUP BY story) d
         ON d.story = s.id WHERE true",
        "ORDER BY n DESC, story LIMIT 5",
    ),
    ("SELECT topic, min(id) AS first, sum(id % 7) AS n FROM stories WHERE true GROUP BY topic", ""),
];
/// They raise extremes and take them away, and also many values at once.
const WRITES: &str = "
    INSERT INTO comments SELECT 100000 + n, n % 3 + 50 FROM generate_series(1, 90) n;
    DELETE FROM comments WHERE id = 40003;
    UPDATE comments SET id = id + 200000 WHERE id = 40004;
    DELETE FROM stories WHERE id < 3";

#[test]
fn a_saved_key_catches_up_with_writes_that_move_its_extremes() {
    let options = Options {
        voters: 1,
        workers: 1,
        keeping: Some("filed".into()),
        ..Options::new(env!("CARGO_BIN_EXE_weir"))
    };
    let mut cluster = Cluster::start(options).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    for statement in [
        "CREATE TABLE stories (id int PRIMARY KEY, topic int NOT NULL)",
        "CREATE TABLE comments (id int PRIMARY KEY, story int NOT NULL)",
        "INSERT INTO stories SELECT generate_series(1, 20000), 0",
        "INSERT INTO comments SELECT n, n % 20000 FROM generate_series(1, 40006) n",
    ] {
        client.batch_execute(statement).unwrap();
    }
    for (nth, (query, order)) in VIEWS.iter().enumerate() {
        let create = format!("CREATE MATERIALIZED VIEW v{nth} WITH (key = 'topic') AS {query}");
        client.batch_execute(&create).unwrap();
        if !order.is_empty() {
            client
                .batch_execute(&format!("CREATE INDEX ON v{nth} (topic, n DESC, story)"))
                .unwrap();
        }
    }
    let check = |client: &mut postgres::Client| {
        for (nth, (query, order)) in VIEWS.iter().enumerate() {
            // A volatile call keeps the query from being taken for the view.
            let query = format!("({}) v", query.replace("WHERE true", "WHERE random() < 2"));
            let [kept, computed] = [format!("v{nth}"), query].map(|from| {
                text_rows(client, &format!("SELECT * FROM {from} WHERE topic = 0 {order}")).unwrap()
            });
            assert_eq!(kept, computed, "v{nth}");
        }
    };
    check(&mut client);
    client.batch_execute("BEGIN; DELETE FROM comments WHERE id IN (40001, 40002)").unwrap();
    client.batch_execute("UPDATE comments SET id = -id WHERE id IN (40003, 40005)").unwrap();
    check(&mut client);
    client.batch_execute("ROLLBACK").unwrap();
    wait_for("the checkpoint", || {
        anyhow::ensure!(total(&cluster, "weir_heavy_keys_saved") >= VIEWS.len() as u64);
        Ok(())
    })
    .unwrap();

    client.batch_execute(WRITES).unwrap();
    restart_all(&mut cluster);
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute("SET weir.consistency = strict").unwrap();
    check(&mut client);
    assert_eq!(total(&cluster, COMPUTED), 0);
}
