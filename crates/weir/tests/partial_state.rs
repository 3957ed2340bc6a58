//! Views hold only some of their keys, and the work for a miss or a write is as small as promised.

use std::io::Write;

use postgres::{Client, NoTls};
use weir_harness::{Cluster, Options, text_rows, wait_for};

const TABLES: &str = "
    CREATE TABLE stories (id bigint PRIMARY KEY, title text NOT NULL);
    CREATE TABLE votes (account_id bigint, story_id bigint, PRIMARY KEY (account_id, story_id))";
const VIEW: &str = "
    CREATE MATERIALIZED VIEW story_votes WITH (key = 'id') AS
    SELECT s.id, s.title, count(v.account_id) AS votes
    FROM stories s LEFT JOIN votes v ON v.story_id = s.id GROUP BY s.id, s.title";
const LOOKUPS: &str = "weir_store_shards_asked_total";
const ROWS_READ: &str = "weir_store_rows_scanned_total";
const HEDGES: &str = "weir_store_hedges_total";
const UPQUERIES: &str = "weir_upqueries_total";
const MISSES: &str = "weir_view_misses_total";
const SET_ASIDE: &str = "weir_set_aside_total";
const CELLS_SOUGHT: &str = "weir_view_cells_sought_total";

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

/// By default an index comes into memory by the clock, which changes what is counted. In files the counts are exact.
fn in_files_and_by_default() -> [Options; 2] {
    [Options { keeping: Some("filed".into()), ..options() }, options()]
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

/// How much each counter grows during `work`.
fn cost<const N: usize>(cluster: &Cluster, counters: [&str; N], work: impl FnOnce()) -> [u64; N] {
    let before = counters.map(|name| total(cluster, name));
    work();
    std::array::from_fn(|at| total(cluster, counters[at]) - before[at])
}

/// The rows that lookups of one row have read twice. The slower replica may read its own at any later time.
fn stray_rows(cluster: &Cluster) -> u64 {
    total(cluster, HEDGES)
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
        let misses = total(&cluster, MISSES);
        for id in 0..stories {
            assert_eq!(read(&mut client, id), (title(id), id % 7 + round));
            let vote = "INSERT INTO votes VALUES ($1, $2)";
            client.execute(vote, &[&(100 + round), &id]).unwrap();
            for _ in 0..2 {
                assert_eq!(read(&mut client, id), (title(id), id % 7 + round + 1));
            }
        }
        // Each key misses after its vote. At most a twentieth can be left from the round before.
        let missed = total(&cluster, MISSES) - misses - stories as u64;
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
fn a_miss_counts_votes_where_they_are_and_a_vote_on_a_held_story_reads_no_others() {
    // More workers than replicas, so that no one worker could stand in for all shards.
    let (cluster, mut client) = start(Options { workers: 5, ..options() });
    for (id, votes) in [(1, 50), (2, 5000)] {
        add_story(&mut client, id, "a story", votes);
        let counters = [UPQUERIES, LOOKUPS, ROWS_READ, HEDGES];
        let [upqueries, lookups, rows_read, hedges] =
            cost(&cluster, counters, || assert_eq!(read(&mut client, id).1, votes));
        // One upquery for the story and one for each page of its count. Each goes to one shard, and to a
        // second replica only if the first is slow.
        assert!(upqueries <= 2 + votes as u64 / 2000, "{upqueries} upqueries");
        assert!(lookups <= upqueries + 2 * hedges, "{lookups} lookups, {hedges} hedges");
        assert!(rows_read <= (1 + votes as u64) * (1 + stray_rows(&cluster)), "{rows_read} rows");

        let [rows_read] = cost(&cluster, [ROWS_READ], || {
            client.execute("INSERT INTO votes VALUES ($1, $2)", &[&votes, &id]).unwrap();
            assert_eq!(read(&mut client, id).1, votes + 1);
        });
        assert!(rows_read <= stray_rows(&cluster), "{rows_read} rows");
    }
}

#[test]
fn ten_thousand_reads_of_a_cold_key_cause_one_fill_per_worker_at_most() {
    const CONNECTIONS: usize = 50;
    const DEPTH: usize = 200;
    let (cluster, mut client) = start(Options { workers: 4, ..options() });
    add_story(&mut client, 1, "popular", 30_000);
    // The reads do the counting, so the fill takes every vote, and lasts while the reads arrive.
    let view = "CREATE MATERIALIZED VIEW ballots WITH (key = 'story_id') AS SELECT * FROM votes";
    client.batch_execute(view).unwrap();
    let before = total(&cluster, MISSES);

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let mut readers = Vec::new();
        for worker in cluster.workers.iter().cycle().take(CONNECTIONS) {
            let url = format!("postgresql://weir@{}/weir", worker.sql());
            let (client, connection) = tokio_postgres::connect(&url, NoTls).await.unwrap();
            tokio::spawn(connection);
            // The session's floor is then past the votes.
            client.batch_execute("DELETE FROM stories WHERE id = 0").await.unwrap();
            let read = client
                .prepare("SELECT count(*) FROM ballots WHERE story_id = 1 AND account_id % 2 = 0")
                .await
                .unwrap();
            readers.push((client, read));
        }
        let reads = readers
            .iter()
            .flat_map(|(client, read)| (0..DEPTH).map(move |_| client.query_one(read, &[])));
        let rows = futures::future::try_join_all(reads).await.unwrap();
        assert!(rows.iter().all(|row| row.get::<_, i64>(0) == 15_000));
    });
    let fills = total(&cluster, MISSES) - before;
    assert!((1..=cluster.workers.len() as u64).contains(&fills), "{fills} fills");
}

#[test]
fn a_range_of_a_large_key_reads_only_its_own_rows() {
    // One worker, so that no lookup is hedged.
    let (cluster, mut client) = start(Options { workers: 1, ..options() });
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
fn a_page_asks_for_its_viewers_marks_as_one_list() {
    let (cluster, mut client) = start(options());
    client
        .batch_execute(
            "CREATE TABLE shelves (account_id bigint, story_id bigint, PRIMARY KEY (account_id, story_id));
             INSERT INTO shelves SELECT a, n * 10 FROM generate_series(1, 3) a, generate_series(1, 50) n;
             INSERT INTO votes SELECT 2, n * 4 FROM generate_series(1, 100) n;
             INSERT INTO votes SELECT 3, n FROM generate_series(1, 400) n;
             CREATE MATERIALIZED VIEW shelf WITH (key = 'account_id') AS
             SELECT s.account_id, s.story_id, v.story_id IS NOT NULL AS has_voted
             FROM shelves s LEFT JOIN votes v USING (account_id, story_id)",
        )
        .unwrap();
    let voted = |client: &mut Client, account: i64| {
        let rows = client.query("SELECT has_voted FROM shelf WHERE account_id = $1", &[&account]);
        rows.unwrap().iter().filter(|row| row.get(0)).count()
    };
    // The third has more votes than are read as a list, so half of its stories are looked up one by one.
    for (account, votes, most) in [(1, 0, 4), (2, 20, 4), (3, 40, 29)] {
        let [upqueries] =
            cost(&cluster, [UPQUERIES], || assert_eq!(voted(&mut client, account), votes));
        assert!(upqueries <= most, "{upqueries} upqueries for account {account}");
    }
    client.batch_execute("INSERT INTO votes VALUES (1, 300), (3, 500)").unwrap();
    assert_eq!([1, 3].map(|account| voted(&mut client, account)), [1, 41]);
}

/// Law 12.
#[test]
fn a_row_that_cannot_be_computed_in_a_slice_is_computed_on_the_blocking_pool() {
    let (cluster, mut client) = start(options());
    client
        .batch_execute(
            "INSERT INTO stories VALUES (1, 'a'), (8000000, 'a');
             CREATE MATERIALIZED VIEW echo WITH (key = 'id') AS
             SELECT id, length(repeat(title, id::int)) AS length FROM stories",
        )
        .unwrap();
    for (id, set_aside) in [(1_i64, false), (8_000_000, true)] {
        let read = || {
            let row = client.query_one("SELECT length FROM echo WHERE id = $1", &[&id]).unwrap();
            assert_eq!(i64::from(row.get::<_, i32>(0)), id);
        };
        assert_eq!(cost(&cluster, [SET_ASIDE], read) > [0], set_aside);
    }
}

/// Law 12.
#[test]
fn whatever_is_long_and_cannot_pause_is_done_on_the_blocking_pool_and_nothing_else_is() {
    let (cluster, mut client) = start(options());
    let mut uses_the_pool =
        |work: &dyn Fn(&mut Client)| cost(&cluster, [SET_ASIDE], || work(&mut client)) > [0];
    let doubled = |n| format!(", t{n} AS (SELECT * FROM t{0} UNION ALL SELECT * FROM t{0})", n - 1);
    let doubling =
        format!("WITH t0 AS (SELECT 1){} SELECT 1", String::from_iter((1..10).map(doubled)));
    for (sql, is_long) in [
        ("INSERT INTO stories VALUES (1, 'a'); SELECT * FROM story_votes WHERE id = 1", false),
        ("SELECT count(*) FROM generate_series(1, 5000)", false),
        ("SELECT count(*) FROM generate_series(1, 50000)", true),
        ("SELECT length(repeat('a', 300000))", true),
        ("UPDATE stories SET title = left(repeat(title, 300000), 1)", true),
        ("INSERT INTO votes SELECT n, 1 FROM generate_series(1, 600) n", false),
        ("INSERT INTO votes SELECT n, 2 FROM generate_series(1, 20000) n", true),
        (&doubling, true),
        (&format!("SELECT 1{}", " ".repeat(5000)), true),
        ("CREATE TABLE notes (id int PRIMARY KEY)", true),
    ] {
        assert_eq!(uses_the_pool(&|client| client.batch_execute(sql).unwrap()), is_long, "{sql}");
    }
    for (count, is_long) in [(100, false), (40_000, true)] {
        let text = "a".repeat(count);
        let select =
            |client: &mut Client| _ = client.query("SELECT $1::text IS NULL", &[&text]).unwrap();
        assert_eq!(uses_the_pool(&select), is_long);
    }
    assert!(uses_the_pool(&|client| {
        let mut copy = client.copy_in("COPY notes FROM STDIN").unwrap();
        copy.write_all(format!("{}1\n", "0".repeat(40_000)).as_bytes()).unwrap();
        copy.finish().unwrap();
    }));
    // A large transaction can be made of small statements.
    for end in ["ROLLBACK", "COMMIT"] {
        assert!(!uses_the_pool(&|client| {
            client.batch_execute("BEGIN").unwrap();
            for part in 1..100 {
                let sql = format!(
                    "INSERT INTO notes SELECT {part}000 + n FROM generate_series(1, 300) n"
                );
                client.batch_execute(&sql).unwrap();
            }
        }));
        assert!(uses_the_pool(&|client| client
            .batch_execute("SELECT * FROM notes LIMIT 1")
            .unwrap()));
        assert!(uses_the_pool(&|client| client.batch_execute(end).unwrap()), "{end}");
    }
}

#[test]
fn sibling_views_share_their_cells_and_outlive_each_other() {
    let (cluster, mut client) = start(options());
    add_story(&mut client, 1, "weirs", 3);
    add_story(&mut client, 2, "locks", 5);
    assert_eq!(read(&mut client, 1), ("weirs".to_owned(), 3));
    let sibling = "
        CREATE MATERIALIZED VIEW late_votes WITH (key = 'id') AS
        SELECT s.id, s.title, count(v.account_id) AS voters
        FROM stories s LEFT JOIN votes v ON v.story_id = s.id WHERE s.title LIKE 'l%' GROUP BY s.id";
    client.batch_execute(sibling).unwrap();
    let sharers =
        "SELECT name, shared_with[1] FROM weir_operators WHERE operator = 'Materialize' ORDER BY 1";
    let sharers = |client: &mut Client| -> Vec<(String, Option<String>)> {
        client.query(sharers, &[]).unwrap().iter().map(|row| (row.get(0), row.get(1))).collect()
    };
    let [first, second] = ["story_votes", "late_votes"].map(str::to_owned);
    let both = [(second.clone(), Some(first.clone())), (first.clone(), Some(second))];
    assert_eq!(sharers(&mut client), both);

    assert_eq!(read(&mut client, 2), ("locks".to_owned(), 5));
    let spent = cost(&cluster, [UPQUERIES, LOOKUPS], || {
        let late = client.query_one("SELECT voters FROM late_votes WHERE id = 2", &[]).unwrap();
        assert_eq!(late.get::<_, i64>(0), 5);
    });
    assert_eq!(spent, [0, 0]);

    client.batch_execute("DROP MATERIALIZED VIEW late_votes").unwrap();
    client.batch_execute("INSERT INTO votes VALUES (9, 1), (9, 2)").unwrap();
    assert_eq!([1, 2].map(|id| read(&mut client, id).1), [4, 6]);
    assert_eq!(sharers(&mut client), [(first, None)]);
}

#[test]
fn a_worker_that_returns_with_nothing_cached_reads_only_what_is_beneath_its_answers() {
    const STORIES: i64 = 50;
    let (mut cluster, mut client) = start(options());
    (0..STORIES).for_each(|id| add_story(&mut client, id, "a story", 200));
    cluster.workers[1].kill().unwrap();
    cluster.workers[1].start().unwrap();
    cluster.wait_healthy().unwrap();

    let mut client = cluster.workers[1].connect().unwrap();
    let [misses, rows_read] = cost(&cluster, [MISSES, ROWS_READ], || {
        (0..3 * STORIES).for_each(|n| assert_eq!(read(&mut client, n % STORIES).1, 200));
    });
    assert_eq!(misses, STORIES as u64);
    assert!(rows_read <= 201 * (misses + stray_rows(&cluster)), "{rows_read} rows");
}

/// Viewers who all follow the same few authors, on one worker. Each has read a page of their feed.
struct Audience {
    cluster: Cluster,
    client: Client,
    viewers: u64,
}

impl Audience {
    const PAGE: usize = 10;
    const BODY_BYTES: usize = 200;
    const AUTHORS: i64 = 5;
    const POSTS: i64 = 5000;

    fn of(viewers: u64, options: &Options) -> Audience {
        let cluster = Cluster::start(Options { voters: 1, workers: 1, ..options.clone() }).unwrap();
        let mut client = cluster.workers[0].connect().unwrap();
        let (authors, posts, bytes) = (Self::AUTHORS, Self::POSTS, Self::BODY_BYTES);
        let schema = format!(
            "CREATE TABLE follows (viewer bigint, author bigint, PRIMARY KEY (viewer, author));
             CREATE TABLE posts (id bigint PRIMARY KEY, author bigint NOT NULL, body text NOT NULL);
             INSERT INTO follows
                 SELECT v, a FROM generate_series(1, {viewers}) v, generate_series(1, {authors}) a;
             INSERT INTO posts
                 SELECT n, n % {authors} + 1, repeat('x', {bytes}) FROM generate_series(1, {posts}) n;
             CREATE MATERIALIZED VIEW feed WITH (key = 'viewer') AS
                 SELECT f.viewer, p.id, p.body FROM follows f JOIN posts p ON p.author = f.author
                 ORDER BY p.id DESC"
        );
        schema.split(';').for_each(|statement| client.batch_execute(statement).unwrap());
        let mut audience = Audience { cluster, client, viewers };
        (1..=viewers).for_each(|viewer| expect_feed(&mut audience.client, viewer, posts));
        audience
    }

    /// The bytes of all cached answers, and of all cells.
    fn bytes(&self) -> [u64; 2] {
        let measured = wait_for("every answer to be counted", || {
            anyhow::ensure!(total(&self.cluster, "weir_view_keys") == self.viewers);
            Ok(["weir_view_bytes", "weir_view_cell_bytes"].map(|name| total(&self.cluster, name)))
        });
        measured.unwrap()
    }
}

fn expect_feed(client: &mut Client, viewer: u64, newest: i64) {
    let page = Audience::PAGE;
    let sql = format!("SELECT id, body FROM feed WHERE viewer = $1 ORDER BY id DESC LIMIT {page}");
    let rows = client.query(&sql, &[&(viewer as i64)]).unwrap();
    let ids = Vec::from_iter(rows.iter().map(|row| row.get::<_, i64>(0)));
    assert_eq!(ids, Vec::from_iter((0..=newest).rev().take(page)));
}

/// Law 10.
#[test]
fn a_write_costs_the_same_however_many_cached_answers_it_changes() {
    const WRITES: i64 = 10;
    let cost_with = |viewers, options: &Options| {
        let audience = Audience::of(viewers, options);
        // This waits until all the answers are cached.
        audience.bytes();
        let Audience { cluster, mut client, .. } = audience;
        let newest = Audience::POSTS + WRITES;
        let spent = cost(&cluster, [CELLS_SOUGHT, MISSES, ROWS_READ], || {
            for id in Audience::POSTS + 1..=newest {
                client.execute("INSERT INTO posts VALUES ($1, 1, 'news')", &[&id]).unwrap();
            }
            // This read cannot be answered until the cells have had every write.
            expect_feed(&mut client, 1, newest);
        });
        // Every answer was changed, and each is put right from cells when it is next read.
        let later = cost(&cluster, [MISSES, UPQUERIES], || {
            (1..=viewers).for_each(|viewer| expect_feed(&mut client, viewer, newest));
        });
        assert_eq!(later, [viewers - 1, 0]);
        spent
    };
    let [in_files, by_default] = in_files_and_by_default();
    let [few, many] = [50, 1000].map(|viewers| cost_with(viewers, &in_files));
    assert_eq!(few, many);
    let [cells_sought, misses, _] = many;
    assert!((WRITES..=4 * WRITES).contains(&(cells_sought as i64)), "{cells_sought} were sought");
    assert_eq!(misses, 1);
    // The one miss counts the rows that it takes from a segment.
    let [sought, misses, rows] = cost_with(1000, &by_default);
    let is_flat =
        sought <= cells_sought && rows <= Audience::AUTHORS as u64 * (1 + Audience::PAGE as u64);
    assert!(is_flat && misses == 1, "{sought} cells, {misses} misses, {rows} rows");
}

/// Law 11.
#[test]
fn a_cached_answer_takes_about_its_rows_and_what_all_share_is_held_once() {
    in_files_and_by_default().iter().for_each(weigh_answers_and_cells);
}

fn weigh_answers_and_cells(options: &Options) {
    let page_bytes = (Audience::PAGE * Audience::BODY_BYTES) as u64;
    let [few, many] = [50, 1000].map(|viewers| {
        let [answers, cells] = Audience::of(viewers, options).bytes();
        let each = answers / viewers;
        assert!((page_bytes..page_bytes * 5 / 4).contains(&each), "{each} bytes for each answer");
        (viewers, cells)
    });
    // A viewer adds a list of five authors to the cells, and none of their posts. A list that is resident has no cell.
    let each = many.1.saturating_sub(few.1) / (many.0 - few.0);
    assert!(each < page_bytes / 4, "{each} bytes of cells for each viewer");
    // Of those, only the first few of each author are held.
    let (shared, all_posts) =
        (few.1.saturating_sub(each * few.0), Audience::POSTS as usize * Audience::BODY_BYTES);
    assert!(shared < all_posts as u64 / 10, "{shared} bytes of cells are shared");
}

#[test]
fn an_order_that_reads_keep_asking_for_gets_an_index() {
    const TOPICS: i64 = 4;
    const POSTS: i64 = 8000;
    let cluster = Cluster::start(options()).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    let schema = format!(
        "CREATE TABLE posts (id bigint PRIMARY KEY, topic bigint NOT NULL, score bigint NOT NULL);
         INSERT INTO posts SELECT n, n % {TOPICS}, n * 7919 % {POSTS} FROM generate_series(1, {POSTS}) n;
         CREATE MATERIALIZED VIEW by_topic WITH (key = 'topic') AS SELECT * FROM posts"
    );
    schema.split(';').for_each(|statement| client.batch_execute(statement).unwrap());
    let best = "SELECT score FROM by_topic WHERE topic = $1 ORDER BY score DESC LIMIT 5";
    let statement = client.prepare(best).unwrap();
    let rows_read_for = |client: &mut Client, topic: i64| {
        let posts = (1..=POSTS).filter(|n| n % TOPICS == topic);
        let mut scores = Vec::from_iter(posts.map(|n| n * 7919 % POSTS));
        scores.sort();
        cost(&cluster, [ROWS_READ], || {
            let rows = client.query(&statement, &[&topic]).unwrap();
            let found = rows.iter().map(|row| row.get::<_, i64>(0));
            assert!(found.eq(scores.into_iter().rev().take(5)));
        })[0]
    };
    assert!(rows_read_for(&mut client, 0) >= (POSTS / TOPICS) as u64);

    wait_for("a plan that does not sort", || {
        rows_read_for(&mut client, 0);
        let plan = text_rows(&mut client, &format!("EXPLAIN {}", best.replace("$1", "1")))?;
        anyhow::ensure!(!format!("{plan:?}").contains("Sort"), "{plan:?}");
        Ok(())
    })
    .unwrap();
    for topic in 1..TOPICS {
        let rows_read = rows_read_for(&mut client, topic);
        assert!((5..100).contains(&rows_read), "{rows_read} rows were read");
    }
}

#[test]
fn a_wasteful_read_is_learned_while_its_rows_are_written() {
    let (cluster, mut client) = start(options());
    let setup = "CREATE TABLE tags (tag int, story_id bigint, PRIMARY KEY (tag, story_id));
        INSERT INTO stories SELECT g, CASE WHEN g % 500 = 0 THEN 'rare' ELSE 'usual' END
            FROM generate_series(1, 2000) g;
        INSERT INTO tags SELECT t, id FROM stories, generate_series(1, 2) t";
    client.batch_execute(setup).unwrap();
    let view = "CREATE MATERIALIZED VIEW tagged WITH (key = 'tag') AS
        SELECT tag, s.* FROM tags JOIN story_votes s ON s.id = story_id";
    client.batch_execute(view).unwrap();
    let read = "SELECT id, votes FROM tagged WHERE tag = 2 AND title = 'rare' ORDER BY votes DESC, id LIMIT 3";

    std::thread::scope(|scope| {
        for (worker, nth) in cluster.workers.iter().zip(0..3) {
            scope.spawn(move || {
                let mut client = worker.connect().unwrap();
                for account in nth * 100..nth * 100 + 30 {
                    let story = if account % 3 == 0 { 500 } else { 1500 };
                    let vote = format!("INSERT INTO votes VALUES ({account}, {story})");
                    client.batch_execute(&vote).unwrap();
                    client.batch_execute(read).unwrap();
                }
            });
        }
    });
    wait_for("the read to need few rows", || {
        // This also makes the next read a miss, and puts it after every vote.
        client.batch_execute("INSERT INTO votes SELECT count(*), 7 FROM votes")?;
        client.batch_execute(read)?;
        let plan = format!("{:?}", text_rows(&mut client, &format!("EXPLAIN {read}"))?);
        anyhow::ensure!(plan.contains("(tag, title,") && !plan.contains("Sort"), "{plan}");
        Ok(())
    })
    .unwrap();
    let rows = client.query(read, &[]).unwrap();
    let rows = Vec::from_iter(rows.iter().map(|row| (row.get(0), row.get(1))));
    assert_eq!(rows, [(1500_i64, 60_i64), (500, 30), (1000, 0)]);
}

#[test]
fn a_read_that_calls_now_goes_by_its_own_time_and_is_learned() {
    let (_cluster, mut client) = start(options());
    let setup = "CREATE TABLE logins (id int PRIMARY KEY, site int, at timestamptz NOT NULL);
        INSERT INTO logins SELECT g, 1, now() - g * interval '1 hour' FROM generate_series(1, 2000) g;
        CREATE MATERIALIZED VIEW seen WITH (key = 'site') AS SELECT *, now() AS asked FROM logins";
    client.batch_execute(setup).unwrap();
    let read = "SELECT id, asked = now(), now()::text FROM seen
        WHERE site = 1 AND at < now() - interval '150 minutes' ORDER BY at DESC LIMIT 1";
    let (prepared, mut last) = (client.prepare(read).unwrap(), String::new());
    wait_for("the read to need no sort", || {
        for _ in 0..3 {
            let row = client.query_one(&prepared, &[])?;
            assert_eq!((row.get(0), row.get(1)), (3, true));
            assert_ne!(std::mem::replace(&mut last, row.get(2)), row.get::<_, &str>(2));
        }
        let plan = format!("{:?}", text_rows(&mut client, &format!("EXPLAIN {read}"))?);
        anyhow::ensure!(plan.contains("computed each time") && !plan.contains("Sort"), "{plan}");
        Ok(())
    })
    .unwrap();
}

/// As first planned, this read sorts 1.6 billion rows.
#[test]
fn a_read_that_would_never_end_is_learned_meanwhile_and_begins_again() {
    let (_cluster, mut client) = start(options());
    let setup = "CREATE TABLE t (id int PRIMARY KEY, k int, x int NOT NULL);
        INSERT INTO t SELECT g, 1, -g FROM generate_series(1, 40000) g;
        CREATE MATERIALIZED VIEW v WITH (key = 'k') AS SELECT a.k, a.x, b.id FROM t a JOIN t b ON b.k = a.k";
    client.batch_execute(setup).unwrap();
    let first = client.query_one("SELECT x FROM v WHERE k = 1 ORDER BY x LIMIT 1", &[]).unwrap();
    assert_eq!(first.get::<_, i32>(0), -40000);
}

fn run_each(client: &mut Client, script: &str) {
    script.split(';').for_each(|statement| client.batch_execute(statement).unwrap());
}

fn count(client: &mut Client, sql: &str) -> i64 {
    client.query_one(sql, &[]).unwrap().get("count")
}

/// Law 12.
#[test]
fn a_row_that_fails_one_view_does_not_fail_another_that_shares_its_index() {
    let (_cluster, mut client) = start(options());
    run_each(
        &mut client,
        "CREATE TABLE posts (id int PRIMARY KEY, parent int, likes int, views int);
         CREATE MATERIALIZED VIEW rates WITH (key = 'thread') AS
             SELECT coalesce(parent, id) AS thread, max(100 * likes / views) FROM posts GROUP BY 1;
         CREATE MATERIALIZED VIEW counts WITH (key = 'thread') AS
             SELECT coalesce(parent, id) AS thread, count(*) FROM posts GROUP BY 1",
    );
    for statement in
        ["INSERT INTO posts VALUES (1, NULL, 1, 10), (2, 1, 0, 0)", "DROP MATERIALIZED VIEW rates"]
    {
        run_each(&mut client, statement);
        for read in [
            "SELECT * FROM counts WHERE thread = 1",
            "SELECT * FROM counts",
            "SELECT coalesce(parent, id), count(*) FROM posts GROUP BY 1 ORDER BY 1 LIMIT 1",
        ] {
            assert_eq!(count(&mut client, read), 2, "{read}");
        }
    }
}

#[test]
fn a_row_whose_key_weir_refuses_to_compute_is_not_left_out() {
    let (_cluster, mut client) = start(options());
    run_each(
        &mut client,
        "CREATE TABLE events (id int PRIMARY KEY, at text);
         CREATE MATERIALIZED VIEW days WITH (key = 'day') AS SELECT at::timestamptz::date AS day, count(*) FROM events GROUP BY 1;
         INSERT INTO events VALUES (1, '2024-03-01 12:00 +03'), (2, '2024-03-01 12:00 MSK')",
    );
    let read = "SELECT count FROM days WHERE day = '2024-03-01'";
    let refusal = client.query(read, &[]).unwrap_err();
    assert_eq!(refusal.code(), Some(&postgres::error::SqlState::FEATURE_NOT_SUPPORTED));
    client.batch_execute("DELETE FROM events WHERE id = 2").unwrap();
    assert_eq!(count(&mut client, read), 1);
}

#[test]
fn a_row_that_is_too_costly_to_index_is_read_from_its_table() {
    let (_cluster, mut client) = start(options());
    let forums = Vec::from_iter((1..=300_000).rev().map(|it| it.to_string())).join(",");
    run_each(
        &mut client,
        &format!(
            "CREATE TABLE posts (id bigint PRIMARY KEY, parent bigint, forum int);
             INSERT INTO posts VALUES (7, NULL, 1);
             CREATE MATERIALIZED VIEW threads WITH (key = 'thread') AS
                 SELECT coalesce(parent, id) AS thread, id FROM posts WHERE forum = ANY ('{{{forums}}}')"
        ),
    );
    assert_eq!(count(&mut client, "SELECT id AS count FROM threads WHERE thread = 7"), 7);
}

#[test]
fn an_expression_that_was_typed_for_a_narrower_column_stops_no_store_and_no_operator() {
    let (_cluster, mut client) = start(options());
    run_each(
        &mut client,
        "CREATE TABLE passes (id int PRIMARY KEY, shop int, email text, day date, days int);
         INSERT INTO passes SELECT n, 1, 'a', '2020-01-01', 1 FROM generate_series(1, 500) n;
         CREATE MATERIALIZED VIEW ends WITH (key = 'email') AS
             SELECT lower(email) AS email, max(day + days) FROM passes GROUP BY 1;
         CREATE MATERIALIZED VIEW by_email WITH (key = 'email') AS
             SELECT lower(email) AS email, count(*) FROM passes GROUP BY 1;
         CREATE MATERIALIZED VIEW late WITH (key = 'shop') AS
             SELECT shop, count(*), count(*) FILTER (WHERE day + days::int > '2021-01-01') AS late FROM passes GROUP BY 1;
         CREATE MATERIALIZED VIEW by_shop WITH (key = 'shop') AS SELECT shop, count(*) FROM passes GROUP BY 1;
         DROP MATERIALIZED VIEW ends;
         ALTER TABLE passes ALTER days TYPE bigint",
    );
    let reads =
        ["SELECT * FROM by_email WHERE email = 'a'", "SELECT * FROM by_shop WHERE shop = 1"];
    assert_eq!(reads.map(|read| count(&mut client, read)), [500; 2]);
    run_each(
        &mut client,
        "INSERT INTO passes VALUES (0, 1, 'a', '2020-01-01', 9223372036854775807)",
    );
    assert_eq!(reads.map(|read| count(&mut client, read)), [501; 2]);
}
