//! Views hold only some of their keys, and the work for a miss or a write is as small as promised.

use postgres::{Client, NoTls};
use weir_harness::{Cluster, Options, wait_for};

const TABLES: &str = "
    CREATE TABLE stories (id bigint PRIMARY KEY, title text NOT NULL);
    CREATE TABLE votes (account_id bigint, story_id bigint, PRIMARY KEY (account_id, story_id))";
const VIEW: &str = "
    CREATE MATERIALIZED VIEW story_votes WITH (key = 'id') AS
    SELECT s.id, s.title, count(v.account_id) AS votes
    FROM stories s LEFT JOIN votes v ON v.story_id = s.id GROUP BY s.id, s.title";
const LOOKUPS: &str = "weir_store_shards_asked_total";
const ROWS_READ: &str = "weir_store_rows_scanned_total";

fn start(options: Options) -> (Cluster, Client) {
    let cluster = Cluster::start(options).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(TABLES).unwrap();
    client.batch_execute(VIEW).unwrap();
    (cluster, client)
}

fn options() -> Options {
    Options::new(env!("CARGO_BIN_EXE_weir"))
}

/// Adds a story with votes from accounts 0 to `votes`, excluded.
fn add_story(client: &mut Client, id: i64, title: &str, votes: i64) {
    client.execute("INSERT INTO stories VALUES ($1, $2)", &[&id, &title]).unwrap();
    let sql = format!("INSERT INTO votes SELECT n, {id} FROM generate_series(0, {votes} - 1) n");
    client.batch_execute(&sql).unwrap();
}

fn read(client: &mut Client, id: i64) -> (String, i64) {
    let row =
        client.query_one("SELECT title, votes FROM story_votes WHERE id = $1", &[&id]).unwrap();
    (row.get(0), row.get(1))
}

fn total(cluster: &Cluster, metric: &str) -> u64 {
    cluster.metrics().unwrap().get(metric).unwrap() as u64
}

#[test]
fn answers_are_right_with_twenty_times_more_data_than_view_memory() {
    const VIEW_MEMORY: usize = 64 << 10;
    const TITLE_BYTES: usize = 4096;
    let view_memory = Some(VIEW_MEMORY.to_string());
    let (cluster, mut client) = start(Options { view_memory, ..options() });
    let all_view_memory = VIEW_MEMORY * cluster.workers.len();
    let stories = (20 * all_view_memory / TITLE_BYTES) as i64;
    let title = |id: i64| format!("{id:->TITLE_BYTES$}");
    for id in 0..stories {
        add_story(&mut client, id, &title(id), id % 7);
    }

    for round in 0..2 {
        let misses = total(&cluster, "weir_view_misses_total");
        for id in 0..stories {
            assert_eq!(read(&mut client, id), (title(id), id % 7 + round));
            let vote = "INSERT INTO votes VALUES ($1, $2)";
            client.execute(vote, &[&(100 + round), &id]).unwrap();
            assert_eq!(read(&mut client, id), (title(id), id % 7 + round + 1));
        }
        // At most a twentieth of the keys can be left from the round before.
        let missed = total(&cluster, "weir_view_misses_total") - misses;
        assert!(missed >= stories as u64 * 19 / 20, "only {missed} of {stories} keys missed");
    }
    assert!(total(&cluster, "weir_view_hits_total") > 0);
    assert!(total(&cluster, "weir_view_evictions_total") >= stories as u64);
    weir_harness::wait_for("views to fit their memory", || {
        let bytes = total(&cluster, "weir_view_bytes");
        anyhow::ensure!((1..=all_view_memory as u64).contains(&bytes), "{bytes} bytes are held");
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_miss_asks_one_shard_and_a_vote_on_a_held_story_reads_no_other_votes() {
    // More workers than replicas, so that no one worker could stand in for all shards.
    let (cluster, mut client) = start(Options { workers: 5, ..options() });
    add_story(&mut client, 1, "popular", 5000);
    (2..20).for_each(|id| add_story(&mut client, id, "other", 10));
    let names = ["weir_upqueries_total", LOOKUPS, ROWS_READ, "weir_store_hedges_total"];
    let counts = || names.map(|name| total(&cluster, name));
    let since = |before: [u64; 4]| {
        let now = counts();
        [0, 1, 2, 3].map(|metric| now[metric] - before[metric])
    };

    let before = counts();
    assert_eq!(read(&mut client, 1).1, 5000);
    // One upquery for the story and one for its votes, after a try without cells that read the
    // story and gave up at the 65th vote. A lookup goes to one shard, and to a second replica only
    // if the first is slow.
    let [upqueries, lookups, rows_read, hedges] = since(before);
    assert_eq!(upqueries, 2);
    assert!((3..=3 + 2 * hedges).contains(&lookups), "{lookups} lookups, {hedges} hedges");
    let once = 1 + 65 + 5000;
    assert!((once..=once * (1 + hedges)).contains(&rows_read), "{rows_read} rows, {hedges} hedges");

    let before = counts();
    client.batch_execute("INSERT INTO votes VALUES (5000, 1)").unwrap();
    assert_eq!(read(&mut client, 1).1, 5001);
    let [upqueries, _, rows_read, _] = since(before);
    assert_eq!((upqueries, rows_read), (0, 0));
}

#[test]
fn ten_thousand_reads_of_a_cold_key_cause_one_fill_per_worker_at_most() {
    const CONNECTIONS: usize = 50;
    const DEPTH: usize = 200;
    let (cluster, mut client) = start(Options { workers: 4, ..options() });
    // Enough votes that the fill lasts while the reads arrive.
    add_story(&mut client, 1, "popular", 30_000);
    let before = total(&cluster, "weir_upqueries_total");

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let mut readers = Vec::new();
        for worker in cluster.workers.iter().cycle().take(CONNECTIONS) {
            let url = format!("postgresql://weir@{}/weir", worker.sql());
            let (client, connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
            tokio::spawn(connection);
            // The session's floor is then past the votes.
            client.batch_execute("DELETE FROM stories WHERE id = 0").await.unwrap();
            let read = client.prepare("SELECT votes FROM story_votes WHERE id = 1").await.unwrap();
            readers.push((client, read));
        }
        let reads = readers
            .iter()
            .flat_map(|(client, read)| (0..DEPTH).map(move |_| client.query_one(read, &[])));
        let rows = futures::future::try_join_all(reads).await.unwrap();
        assert!(rows.iter().all(|row| row.get::<_, i64>(0) == 30_000));
    });
    // A fill is one lookup for the story and one for its votes.
    let fills = (total(&cluster, "weir_upqueries_total") - before) / 2;
    assert!((1..=cluster.workers.len() as u64).contains(&fills), "{fills} fills");
}

#[test]
fn a_range_of_a_large_key_reads_only_its_own_rows() {
    let (cluster, mut client) = start(options());
    add_story(&mut client, 1, "popular", 5000);
    let rows = "FROM votes WHERE story_id = 1 AND account_id >";
    for sql in [
        format!("SELECT * {rows} 4990"),
        format!("SELECT * {rows} 10 ORDER BY account_id LIMIT 9"),
        format!("DELETE {rows} 100 AND account_id < 110"),
    ] {
        let before = total(&cluster, ROWS_READ);
        assert_eq!(client.execute(&sql, &[]).unwrap(), 9);
        let read = total(&cluster, ROWS_READ) - before;
        assert!(read < 100, "{read} rows for {sql}");
    }
}

#[test]
fn sibling_views_fill_each_other_and_outlive_each_other() {
    let (cluster, mut client) = start(options());
    add_story(&mut client, 1, "weirs", 3);
    add_story(&mut client, 2, "locks", 5);
    assert_eq!(read(&mut client, 1), ("weirs".to_owned(), 3));
    let operators = |cluster: &Cluster| total(cluster, "weir_view_operators");
    let alone = operators(&cluster);
    let sibling = "
        CREATE MATERIALIZED VIEW late_votes WITH (key = 'id') AS
        SELECT s.id, s.title, sum(v.account_id)::bigint AS voters
        FROM stories s LEFT JOIN votes v ON v.story_id = s.id WHERE s.title LIKE 'l%' GROUP BY s.id";
    client.batch_execute(sibling).unwrap();

    assert_eq!(read(&mut client, 2), ("locks".to_owned(), 5));
    let late = |client: &mut Client| -> i64 {
        client.query_one("SELECT voters FROM late_votes WHERE id = 2", &[]).unwrap().get(0)
    };
    let rows_read = total(&cluster, ROWS_READ);
    assert_eq!(late(&mut client), 10);
    assert_eq!(total(&cluster, ROWS_READ), rows_read);

    client.batch_execute("DROP MATERIALIZED VIEW late_votes").unwrap();
    client.batch_execute("INSERT INTO votes VALUES (9, 1), (9, 2)").unwrap();
    assert_eq!([1, 2].map(|id| read(&mut client, id).1), [4, 6]);
    wait_for("only the first view's operators to be left", || {
        anyhow::ensure!(operators(&cluster) == alone);
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_worker_that_returns_holds_the_keys_that_its_peers_are_using() {
    let (mut cluster, mut client) = start(options());
    for id in 0..50 {
        add_story(&mut client, id, "a story", 2);
        (0..3).for_each(|_| drop(read(&mut client, id)));
    }
    cluster.workers[1].kill().unwrap();
    cluster.workers[1].start().unwrap();
    cluster.wait_healthy().unwrap();

    let misses = total(&cluster, "weir_view_misses_total");
    let mut client = cluster.workers[1].connect().unwrap();
    (0..50).for_each(|id| assert_eq!(read(&mut client, id).1, 2));
    assert_eq!(total(&cluster, "weir_view_misses_total"), misses);
}
