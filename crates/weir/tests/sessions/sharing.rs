//! What sessions share without knowing it: cached plans, and a worker's blocks of a sequence.

use postgres::Client;
use weir_harness::text_rows;

use crate::cluster;

fn value(client: &mut Client, sql: &str) -> String {
    text_rows(client, sql).unwrap().remove(0).remove(0).unwrap()
}

#[test]
fn each_session_has_its_own_time_zone_and_a_materialized_view_keeps_its_makers() {
    let cluster = cluster();
    let [mut utc, mut tokyo] = [(); 2].map(|()| cluster.workers[0].connect().unwrap());
    tokyo
        .batch_execute(
            "SET TIME ZONE 'Asia/Tokyo';
             CREATE TABLE events (at timestamptz PRIMARY KEY);
             INSERT INTO events VALUES ('2024-01-02 03:00');
             CREATE MATERIALIZED VIEW days WITH (key = 'at') AS SELECT at, at::date AS day FROM events;
             CREATE VIEW local_days AS SELECT at::date FROM events",
        )
        .unwrap();
    for _ in 0..2 {
        assert_eq!(value(&mut utc, "SELECT at::date FROM events"), "2024-01-01");
        assert_eq!(value(&mut tokyo, "SELECT at::date FROM events"), "2024-01-02");
        assert_eq!(value(&mut utc, "TABLE local_days"), "2024-01-01");
        assert_eq!(value(&mut tokyo, "TABLE local_days"), "2024-01-02");
        let plan = value(&mut utc, "EXPLAIN SELECT day FROM days WHERE at = '2024-01-01 18:00'");
        let read = "Read view days by key (at) in time zone Asia/Tokyo";
        assert_eq!(plan, format!("{read}, cached until its rows change"));
        assert_eq!(
            value(&mut utc, "SELECT day FROM days WHERE at = '2024-01-01 18:00'"),
            "2024-01-02"
        );
        assert_eq!(
            value(&mut tokyo, "SELECT day FROM days WHERE at = '2024-01-02 03:00'"),
            "2024-01-02"
        );
    }
}

#[test]
fn setval_voids_the_blocks_of_other_workers_and_currval_is_each_sessions_own() {
    let cluster = cluster();
    let [mut near, mut far] = [0, 1].map(|worker| cluster.workers[worker].connect().unwrap());
    near.batch_execute("CREATE SEQUENCE ids").unwrap();
    // Quick draws make a block grow, so that some of it is left over.
    for _ in 0..20 {
        value(&mut far, "SELECT nextval('ids')");
    }
    assert_eq!(value(&mut near, "SELECT setval('ids', 1000)"), "1000");
    assert_eq!(value(&mut far, "SELECT currval('ids')"), "20");
    assert_eq!(value(&mut far, "SELECT nextval('ids')"), "1001");
    assert_eq!(value(&mut near, "SELECT currval('ids')"), "1000");
}

#[test]
fn statements_whose_constants_have_the_same_bytes_share_no_answer() {
    let cluster = cluster();
    let mut client = cluster.workers[0].connect().unwrap();
    client
        .batch_execute(
            "CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1);
             CREATE MATERIALIZED VIEW profiles WITH (key = 'id') AS SELECT * FROM users",
        )
        .unwrap();
    for (constant, text) in [
        ("0", "0"),
        ("''::bytea", "\\x"),
        ("'{}'::int[]", "{}"),
        ("timestamp 'epoch'", "1970-01-01 00:00:00"),
        ("4607182418800017408", "4607182418800017408"),
        ("1::float8", "1"),
    ] {
        let read = format!("SELECT {constant} FROM profiles WHERE id = 1");
        assert_eq!(value(&mut client, &read), text);
    }
}
