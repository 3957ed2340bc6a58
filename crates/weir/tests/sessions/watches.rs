//! A client that applies a watch's notifications in order has the query's answer at each of their positions.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use postgres::fallible_iterator::FallibleIterator;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use weir_harness::{Cluster, Node, Options, text_rows};

const SITE: &str = "
    CREATE TABLE stories (id int PRIMARY KEY, topic int NOT NULL, title text);
    CREATE TABLE votes (id int PRIMARY KEY, story int NOT NULL);
    INSERT INTO stories SELECT n, n % 2, 'story ' || n FROM generate_series(1, 10) n;
    INSERT INTO votes SELECT n, 1 + n % 10 FROM generate_series(1, 100) n;
    CREATE MATERIALIZED VIEW scores WITH (key = 'id') AS
      SELECT s.id, s.topic, count(v.id) AS votes
      FROM stories s LEFT JOIN votes v ON v.story = s.id GROUP BY s.id";

fn site(change: impl FnOnce(&mut Options)) -> (Cluster, postgres::Client) {
    let mut options = Options { voters: 1, workers: 2, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    change(&mut options);
    let cluster = Cluster::start(options).unwrap();
    let mut writer = cluster.workers[1].connect().unwrap();
    SITE.split(';').for_each(|statement| writer.batch_execute(statement).unwrap());
    (cluster, writer)
}

/// A connection that keeps a copy of each answer that it watches, with its position.
struct Watcher {
    client: postgres::Client,
    copies: BTreeMap<i64, (u64, Vec<Value>)>,
}

impl Watcher {
    fn at(worker: &Node) -> Watcher {
        let mut client = worker.connect().unwrap();
        client.batch_execute("LISTEN page").unwrap();
        Watcher { client, copies: BTreeMap::new() }
    }

    fn watch(&mut self, query: &str) -> i64 {
        self.client.query_one("SELECT weir_watch('page', $1)", &[&query]).unwrap().get(0)
    }

    /// Applies the next notification, and gives it without its position.
    fn next(&mut self) -> Value {
        let mut notifications = self.client.notifications();
        let next = notifications.timeout_iter(Duration::from_secs(120)).next().unwrap();
        let mut news: Value = next.expect("no notification came").payload().parse().unwrap();
        let (position, rows) = self.copies.entry(news["watch"].as_i64().unwrap()).or_default();
        let at = news.as_object_mut().unwrap().remove("position").unwrap().as_u64().unwrap();
        assert!(std::mem::replace(position, at) < at, "{news}");
        for row in news["remove"].as_array().into_iter().flatten() {
            rows.remove(rows.iter().position(|held| held == row).expect("it was never added"));
        }
        rows.extend(news["add"].as_array().into_iter().flatten().cloned());
        rows.sort_by_key(Value::to_string);
        news
    }

    fn has(&self, watch: i64, rows: &[Value]) -> bool {
        self.copies.get(&watch).is_some_and(|(_, copy)| copy == rows)
    }
}

fn answer(client: &mut postgres::Client, query: &str) -> Vec<Value> {
    let rows = text_rows(client, &format!("SELECT row_to_json(q) FROM ({query}) q")).unwrap();
    let mut rows = Vec::from_iter(rows.iter().map(|row| row[0].as_ref().unwrap().parse().unwrap()));
    rows.sort_by_key(Value::to_string);
    rows
}

/// Votes only move, so every state of the scores adds up to 100.
fn copies_follow_moving_votes(change: impl FnOnce(&mut Options)) {
    let (cluster, mut writer) = site(change);
    let mut watcher = Watcher::at(&cluster.workers[0]);
    let queries = [
        "SELECT * FROM scores",
        "SELECT * FROM scores WHERE id = 7",
        "SELECT * FROM scores WHERE id = 8",
        "SELECT id, votes FROM scores ORDER BY votes DESC, id LIMIT 3",
        "SELECT story FROM votes WHERE id < 20",
        "SELECT topic, count(*) FROM votes v JOIN stories s ON s.id = v.story GROUP BY topic",
    ];
    let ids = queries.map(|query| watcher.watch(query));
    let answers = thread::spawn(move || {
        let mut random = StdRng::seed_from_u64(1);
        for turn in 0..200 {
            let (story, id) = (random.random_range(1..=10), random.random_range(1..=97));
            let moved = "UPDATE votes SET story = $1 WHERE id BETWEEN $2 AND $2 + 3";
            writer.execute(moved, &[&story, &id]).unwrap();
            if turn == 100 {
                writer.batch_execute("CREATE INDEX ON stories (topic)").unwrap();
            }
        }
        writer.batch_execute("INSERT INTO stories VALUES (11, 0, 'the end')").unwrap();
        queries.map(|query| answer(&mut writer, query))
    });
    let apply = |watcher: &mut Watcher| {
        watcher.next();
        let Some((_, scores)) = watcher.copies.get(&ids[0]) else { return 0 };
        assert_eq!(scores.iter().map(|row| row["votes"].as_i64().unwrap()).sum::<i64>(), 100);
        scores.len()
    };
    while apply(&mut watcher) < 11 {}
    let answers = answers.join().unwrap();
    while !ids.iter().zip(&answers).all(|(&id, rows)| watcher.has(id, rows)) {
        apply(&mut watcher);
    }
}

#[test]
fn a_copy_is_always_some_state_of_the_answer_and_ends_as_the_last() {
    copies_follow_moving_votes(|_| {});
}

#[test]
fn so_it_is_while_cells_and_operators_are_evicted() {
    copies_follow_moving_votes(|options| options.view_memory = Some("64KiB".into()));
    copies_follow_moving_votes(|options| options.keeping = Some("churned".into()));
}

#[test]
fn watchers_of_one_key_share_a_fill_and_other_keys_cost_none() {
    let (cluster, mut writer) = site(|_| {});
    let mut watchers = [0; 3].map(|_| Watcher::at(&cluster.workers[0]));
    for watcher in &mut watchers {
        let all = "SELECT weir_watch('page', 'SELECT story FROM votes WHERE id = ' || n)
            FROM generate_series(1, 100) n";
        watcher.client.batch_execute(all).unwrap();
        (0..100).for_each(|_| drop(watcher.next()));
    }
    let fills = || cluster.workers[0].metrics().unwrap().get("weir_view_misses_total").unwrap();
    let before = fills();
    for story in 21..=40 {
        writer.execute("UPDATE votes SET story = $1 WHERE id = 5", &[&story]).unwrap();
        for watcher in &mut watchers {
            assert_eq!(watcher.next()["add"], json!([{ "story": story }]));
        }
    }
    // A fill is repeated if it begins before the whole of its entry has been applied.
    assert!((20.0..=40.0).contains(&(fills() - before)), "{}", fills() - before);
}

#[test]
fn a_slow_client_is_sent_its_changes_merged() {
    let (cluster, mut writer) = site(|_| {});
    let [mut slow, mut quick] = [0; 2].map(|_| Watcher::at(&cluster.workers[0]));
    for watcher in [&mut slow, &mut quick] {
        watcher.watch("SELECT votes FROM scores WHERE id = 1");
        assert_eq!(watcher.next(), json!({ "watch": 1, "remove": [], "add": [{ "votes": 10 }] }));
    }
    slow.client.batch_execute("BEGIN").unwrap();
    for id in 101..=105 {
        writer.execute("INSERT INTO votes VALUES ($1, 1)", &[&id]).unwrap();
        assert_eq!(quick.next()["add"], json!([{ "votes": id - 90 }]));
    }
    slow.client.batch_execute("COMMIT").unwrap();
    let merged = json!({ "watch": 1, "remove": [{ "votes": 10 }], "add": [{ "votes": 15 }] });
    assert_eq!(slow.next(), merged);
}

#[test]
fn a_watch_follows_migrations_and_ends_with_the_error_that_its_query_would_get() {
    let (cluster, mut writer) = site(|_| {});
    let mut run = |statement| writer.batch_execute(statement).unwrap();
    run("CREATE ROLE reader; GRANT SELECT ON stories, scores TO reader");
    run("CREATE TYPE mood AS ENUM ('calm', 'cross')");
    let mut watcher = Watcher::at(&cluster.workers[0]);
    watcher.client.batch_execute("SET ROLE reader; SET TIME ZONE 'Asia/Tokyo'").unwrap();
    let story = watcher.watch("SELECT * FROM stories WHERE id = 1");
    watcher.next();
    run("ALTER TABLE stories ADD mood mood DEFAULT 'cross',
        ADD at timestamptz DEFAULT '2020-01-01 00:00Z'");
    let row = json!({ "id": 1, "topic": 1, "title": "story 1", "mood": "cross", "at": "2020-01-01T09:00:00+09:00" });
    assert_eq!(watcher.next()["add"], json!([row]));
    run("UPDATE stories SET title = E'\"],\\n\\\\' WHERE id = 1");
    assert_eq!(watcher.next()["add"][0]["title"], "\"],\n\\");
    run("REVOKE SELECT ON stories FROM reader; UPDATE stories SET title = 'secret'");
    let news = watcher.next();
    assert_eq!((&news["watch"], &news["error"]["code"]), (&json!(story), &json!("42501")));

    for (query, change, code) in [
        ("SELECT 10 / votes FROM scores WHERE id = 2", "TRUNCATE votes", "22012"),
        ("SELECT votes FROM scores WHERE id = 2", "DROP MATERIALIZED VIEW scores", "42P01"),
    ] {
        watcher.watch(query);
        assert_eq!(watcher.next()["add"].as_array().unwrap().len(), 1);
        run(change);
        assert_eq!(watcher.next()["error"]["code"], code);
    }
}

#[test]
fn a_watch_ends_when_its_worker_cannot_prove_the_bound_and_can_be_made_again() {
    let (cluster, mut writer) = site(|_| {});
    let (mut watcher, query) = (Watcher::at(&cluster.workers[0]), "TABLE scores");
    let first = watcher.watch(query);
    watcher.next();
    // The error is of the last position that the worker has, which must be a later one.
    writer.batch_execute("UPDATE stories SET title = NULL").unwrap();
    watcher.client.batch_execute("SET weir.consistency = 'strict'; TABLE stories").unwrap();
    cluster.voters[0].pause().unwrap();
    let last = watcher.next();
    assert_eq!((&last["watch"], &last["error"]["code"]), (&json!(first), &json!("57P03")));

    cluster.voters[0].resume().unwrap();
    cluster.wait_healthy().unwrap();
    writer.batch_execute("DELETE FROM votes WHERE id < 50").unwrap();
    let second = watcher.watch(query);
    assert_eq!(watcher.next()["watch"], second);
    assert!(watcher.has(second, &answer(&mut writer, query)));
}

#[test]
fn a_watch_goes_by_its_sessions_bound_and_style_of_intervals() {
    let (cluster, mut writer) = site(|_| {});
    let query = "SELECT count(*) * interval '1 day 2 hours' AS length FROM votes";
    let [mut usual, mut own] = [(); 2].map(|()| Watcher::at(&cluster.workers[0]));
    let settings = "SET weir.max_staleness = '10min'; SET IntervalStyle = iso_8601";
    own.client.batch_execute(settings).unwrap();
    for watcher in [&mut usual, &mut own] {
        let id = watcher.watch(query);
        watcher.next();
        let rows = answer(&mut watcher.client, query);
        assert!(watcher.has(id, &rows), "{rows:?}");
    }
    writer.batch_execute("UPDATE stories SET title = NULL").unwrap();
    usual.client.batch_execute("TABLE stories").unwrap();
    cluster.voters[0].pause().unwrap();
    assert_eq!(usual.next()["error"]["code"], "57P03");
    cluster.voters[0].resume().unwrap();
    cluster.wait_healthy().unwrap();
    writer.batch_execute("DELETE FROM votes WHERE id > 1").unwrap();
    assert_eq!(own.next()["add"], json!([{"length": "P1DT2H"}]));
}

#[test]
fn rows_that_leave_a_window_of_time_are_removed() {
    let (cluster, mut writer) = site(|_| {});
    let mut run = |statement| writer.batch_execute(statement).unwrap();
    run("CREATE TABLE visits (id serial PRIMARY KEY, story int, at timestamptz)");
    run("CREATE MATERIALIZED VIEW recent WITH (key = 'story') AS SELECT story, count(*)
        FROM visits WHERE at > now() - interval '1 hour' GROUP BY story");
    run("INSERT INTO visits (story, at) VALUES (1, now())");
    let mut watcher = Watcher::at(&cluster.workers[0]);
    watcher.watch("SELECT count FROM recent WHERE story = 1");
    assert_eq!(watcher.next()["add"], json!([{ "count": 1 }]));
    run("UPDATE visits SET at = now() - interval '59 minutes 59 seconds'");
    assert_eq!(watcher.next(), json!({ "watch": 1, "remove": [{ "count": 1 }], "add": [] }));
}

#[test]
fn a_watch_begins_and_ends_with_a_commit_and_only_of_a_query_that_can_be_followed() {
    let (cluster, mut writer) = site(|_| {});
    let mut watcher = Watcher::at(&cluster.workers[0]);
    for (query, code) in [
        ("SELECT * FROM nowhere WHERE id = 1", "42P01"),
        ("SELECT * FROM votes WHERE id = 'x'", "22P02"),
        ("SELECT * FROM votes WHERE id = $1", "42P02"),
        ("TABLE votes; DROP TABLE votes", "42601"),
        ("DELETE FROM votes RETURNING *", "0A000"),
        ("SELECT * FROM votes FOR UPDATE", "0A000"),
        ("SELECT random() FROM votes", "0A000"),
        ("SELECT now() FROM votes", "0A000"),
        ("TABLE pg_stat_activity", "0A000"),
        ("", "0A000"),
        (&" ".repeat(20_000), "54000"),
    ] {
        let error = watcher.client.execute("SELECT weir_watch('page', $1)", &[&query]).unwrap_err();
        assert_eq!(error.code().unwrap().code(), code, "{query}");
    }
    let query = "SELECT story FROM votes WHERE id = 1";
    watcher.client.batch_execute("BEGIN; SAVEPOINT s").unwrap();
    watcher.watch("TABLE stories");
    watcher.client.batch_execute("ROLLBACK TO s; UPDATE votes SET story = 9 WHERE id = 1").unwrap();
    let first = watcher.watch(query);
    watcher.client.batch_execute("COMMIT").unwrap();
    assert_eq!(watcher.next()["add"], json!([{ "story": 9 }]));

    let mut unwatch = || watcher.client.query_one("SELECT weir_unwatch($1)", &[&first]).unwrap();
    assert_eq!([unwatch().get::<_, bool>(0), unwatch().get(0)], [true, false]);
    watcher.watch(query);
    watcher.next();
    watcher.client.batch_execute("UNLISTEN *").unwrap();
    writer.batch_execute("UPDATE votes SET story = 8 WHERE id = 1").unwrap();
    let last = watcher.watch(query);
    watcher.client.batch_execute("LISTEN page").unwrap();
    assert_eq!(watcher.next(), json!({ "watch": last, "remove": [], "add": [{ "story": 8 }] }));
}

#[test]
fn a_watch_has_its_own_settings_even_if_its_view_comes_to_read_them_later() {
    let (cluster, mut writer) = site(|_| {});
    writer.batch_execute("CREATE VIEW mine AS SELECT id FROM stories WHERE id = 9").unwrap();
    let watcher = |tenant: i32| {
        let mut watcher = Watcher::at(&cluster.workers[0]);
        watcher.client.batch_execute(&format!("SET app.tenant = {tenant}")).unwrap();
        watcher.watch("TABLE mine");
        watcher.client.batch_execute("SET app.tenant = 8").unwrap();
        (watcher.next()["add"].clone(), watcher)
    };
    let earlier = [1, 2].map(|tenant| (tenant, watcher(tenant).1));
    let filtered = "SELECT id FROM stories WHERE id::text = current_setting('app.tenant')";
    writer.batch_execute(&format!("CREATE OR REPLACE VIEW mine AS {filtered}")).unwrap();
    assert_eq!(watcher(3).0, json!([{"id": 3}]));
    for (tenant, mut watcher) in earlier {
        assert_eq!(
            watcher.next(),
            json!({"watch": 1, "remove": [{"id": 9}], "add": [{"id": tenant}]})
        );
    }
}

#[test]
fn a_watch_ends_with_its_users_right_to_its_role_and_that_of_another_user_goes_on() {
    let (cluster, mut writer) = site(|_| {});
    writer.batch_execute("CREATE ROLE staff; GRANT SELECT ON scores TO staff").unwrap();
    let [mut ann, mut bob, mut cy] = ["ann", "bob", "cy"].map(|user| {
        writer.batch_execute(&format!("CREATE ROLE {user} IN ROLE staff")).unwrap();
        let mut watcher = Watcher::at(&cluster.workers[0]);
        watcher
            .client
            .batch_execute(&format!("SET SESSION AUTHORIZATION {user}; SET ROLE staff"))
            .unwrap();
        watcher.watch("SELECT votes FROM scores WHERE id = 1");
        watcher.next();
        watcher
    });
    writer
        .batch_execute("DROP ROLE ann; REVOKE staff FROM bob; INSERT INTO votes VALUES (0, 1)")
        .unwrap();
    assert_eq!([&ann.next()["error"]["code"], &bob.next()["error"]["code"]], ["42501"; 2]);
    assert_eq!(cy.next()["add"], json!([{"votes": 11}]));
}

#[test]
fn a_watch_outlives_the_renaming_of_what_it_names() {
    let (cluster, mut writer) = site(|_| {});
    let mut watcher = Watcher::at(&cluster.workers[0]);
    watcher.watch("SELECT story FROM votes WHERE id = 1");
    watcher.next();
    let changes = [
        ("ALTER TABLE votes RENAME id TO key", "votes"),
        ("ALTER TABLE votes RENAME TO likes", "likes"),
        ("ALTER TABLE likes ADD n serial", "likes"),
        ("ALTER SCHEMA public RENAME TO site", "site.likes"),
        ("CREATE SCHEMA old; ALTER TABLE site.likes SET SCHEMA old", "old.likes"),
    ];
    for (story, (change, table)) in (20..).zip(changes) {
        writer.batch_execute(change).unwrap();
        writer.batch_execute(&format!("UPDATE {table} SET story = {story}")).unwrap();
        assert_eq!(watcher.next()["add"], json!([{"story": story}]), "{change}");
    }
    writer.batch_execute("DROP TABLE old.likes CASCADE").unwrap();
    assert_eq!(watcher.next()["error"]["code"], "42P01");
}

#[test]
fn a_watch_takes_no_other_column_for_one_that_a_rebuilt_table_lacks() {
    let (cluster, mut writer) = site(|_| {});
    let mut run = |sql| writer.batch_execute(sql).unwrap();
    run(
        "CREATE TABLE goods (id int PRIMARY KEY, price int, cost int); INSERT INTO goods VALUES (1, 100, 7)",
    );
    let mut watcher = Watcher::at(&cluster.workers[0]);
    watcher.watch("SELECT price FROM goods WHERE id = 1");
    watcher.next();
    run("CREATE TABLE rebuilt (id int PRIMARY KEY, cost int); INSERT INTO rebuilt SELECT id, cost FROM goods;
         DROP TABLE goods; ALTER TABLE rebuilt RENAME TO goods");
    assert_eq!(watcher.next()["error"]["code"], "42703");
}

#[test]
fn a_watch_of_the_statements_time_is_refused_like_one_of_now() {
    let (_cluster, mut client) = site(|_| {});
    for time in ["now()", "statement_timestamp()"] {
        let watch =
            format!("SELECT weir_watch('page', 'SELECT story, {time} FROM votes WHERE id = 1')");
        assert_eq!(
            client.batch_execute(&watch).unwrap_err().code().unwrap().code(),
            "0A000",
            "{time}"
        );
    }
}
