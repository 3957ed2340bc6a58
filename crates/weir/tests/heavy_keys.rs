//! A key that is dear to compute is computed once: for all workers, through timeouts, and through the loss of any one.
//! A storm of upqueries stays within `--memory`.

#[path = "heavy_keys/extremes.rs"]
mod extremes;
#[path = "heavy_keys/owners.rs"]
mod owners;

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use postgres::Client;
use postgres::error::SqlState;
use weir_harness::{Cluster, Metrics, Options, text_rows, wait_for};

const WORKERS: usize = 5;
const COMPUTED: &str = "weir_heavy_keys_computed_total";
const PORTIONS: &str = "weir_upquery_portions_total";
const URGENT_PORTIONS: &str = "weir_upquery_urgent_portions_total";
const SLOW_HOMES: &str = "weir_key_fetches_hedged_total";
const ROWS_READ: &str = "weir_store_rows_scanned_total";
const HEDGES: &str = "weir_store_hedges_total";
const REMOTE_REQUESTS: &str = "weir_store_remote_requests_total";
/// The most that a request reads, and so a hedge; and that a worker does before it knows a key to be heavy.
const PAGE_ROWS: u64 = 16 << 10;
const TRIAL_ROWS: u64 = 2 * PAGE_ROWS;

const SCORES: &str = "
    SELECT s.id, s.topic, count(v.account) AS votes
    FROM stories s LEFT JOIN votes v ON v.story = s.id GROUP BY s.id, s.topic";
const BEST: &str = "ORDER BY votes DESC, id LIMIT 10";

/// A cluster with so many `stories` in so many `topics`, each with a few votes, and story 0 with `hot_votes` more.
fn start(sizes: (u64, u64), hot_votes: u64) -> (Cluster, Client) {
    // A segment knows the length of each list, so a count is heavy only in files.
    start_keeping(sizes, hot_votes, (hot_votes > 0).then_some("filed"))
}

fn start_keeping(
    (stories, topics): (u64, u64),
    hot_votes: u64,
    keeping: Option<&str>,
) -> (Cluster, Client) {
    let options = Options {
        workers: WORKERS,
        memory: "512MiB".into(),
        keeping: keeping.map(Into::into),
        ..Options::new(env!("CARGO_BIN_EXE_weir"))
    };
    let cluster = Cluster::start(options).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    for statement in [
        "SET weir.prepare_views = off",
        "CREATE TABLE stories (id bigint PRIMARY KEY, topic bigint NOT NULL)",
        "CREATE TABLE votes (story bigint, account bigint, PRIMARY KEY (story, account))",
        &format!("INSERT INTO stories SELECT n, n % {topics} FROM generate_series(0, {stories} - 1) n"),
        "INSERT INTO votes SELECT id, -n FROM stories, generate_series(1, 3) n WHERE id * 7919 % 1009 % 4 >= n",
        &format!("INSERT INTO votes SELECT 0, n FROM generate_series(1, {hot_votes}) n"),
        &format!("CREATE MATERIALIZED VIEW score WITH (key = 'id') AS {SCORES}"),
        &format!("CREATE MATERIALIZED VIEW front AS {SCORES} {BEST}"),
        &format!(
            "CREATE MATERIALIZED VIEW best WITH (key = 'topic') AS SELECT id, topic, votes FROM
             (SELECT *, row_number() OVER (PARTITION BY topic ORDER BY votes DESC, id) AS place FROM ({SCORES}) s) r
             WHERE place <= 10"
        ),
    ] {
        client.batch_execute(statement).unwrap();
    }
    (cluster, client)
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

fn until_all_upqueries_end(cluster: &Cluster) {
    wait_for("all upqueries to end", || {
        let pause = || std::thread::sleep(std::time::Duration::from_secs(1));
        anyhow::ensure!(cost(cluster, [ROWS_READ], pause) == [0]);
        Ok(())
    })
    .unwrap();
}

type Rows = Vec<Vec<Option<String>>>;

fn strict_read(cluster: &Cluster, worker: usize, sql: &str) -> Rows {
    wait_for("a read", || {
        let mut client = cluster.workers[worker % WORKERS].connect()?;
        client.batch_execute("SET weir.consistency = strict")?;
        text_rows(&mut client, sql)
    })
    .unwrap()
}

/// Makes all `reads` at once, each at the next worker.
fn read_together(cluster: &Cluster, reads: &[String]) -> Vec<Rows> {
    std::thread::scope(|scope| {
        let read = |(at, sql)| scope.spawn(move || strict_read(cluster, at, sql));
        let readers = Vec::from_iter(reads.iter().map(String::as_str).enumerate().map(read));
        readers.into_iter().map(|reader| reader.join().unwrap()).collect()
    })
}

/// The best stories of a topic or of all, worked out from the tables' rows.
fn expected_best(client: &mut Client, is_wanted: impl Fn(i64) -> bool) -> Rows {
    let mut votes = std::collections::BTreeMap::<i64, i64>::new();
    for row in client.query("SELECT story FROM votes", &[]).unwrap() {
        *votes.entry(row.get(0)).or_default() += 1;
    }
    let stories = client.query("SELECT id, topic FROM stories", &[]).unwrap().into_iter();
    let scored =
        stories.map(|it| [it.get(0), it.get(1), votes.get(&it.get(0)).copied().unwrap_or(0)]);
    let mut scored = Vec::from_iter(scored.filter(|&[_, topic, _]| is_wanted(topic)));
    scored.sort_by_key(|&[id, _, votes]| (-votes, id));
    scored.iter().take(10).map(|row| row.map(|it| Some(it.to_string())).into()).collect()
}

#[test]
fn a_long_list_is_counted_once_for_all_workers() {
    for votes in [40_000, 320_000] {
        let (cluster, mut client) = start((10, 1), votes);
        let reads = vec!["SELECT votes FROM score WHERE id = 0".to_owned(); WORKERS];
        let all_see = |votes: u64| {
            let answers = read_together(&cluster, &reads);
            assert_eq!(answers, vec![[[Some(votes.to_string())]]; WORKERS]);
        };
        let [computed, rows, hedges] =
            cost(&cluster, [COMPUTED, ROWS_READ, HEDGES], || all_see(votes));
        assert_eq!(computed, 1);
        assert!(
            rows <= votes + WORKERS as u64 * TRIAL_ROWS + hedges * PAGE_ROWS,
            "{rows} rows for {votes}"
        );

        let [computed, rows] = cost(&cluster, [COMPUTED, ROWS_READ], || {
            client.batch_execute("INSERT INTO votes VALUES (0, 0)").unwrap();
            all_see(votes + 1);
        });
        assert!(computed == 0 && rows < 20, "{computed} keys and {rows} rows after a vote");
    }
}

/// By default the list may be in memory or in files, and neither costs more.
#[test]
fn a_long_list_is_counted_once_at_most_wherever_it_is_kept() {
    const VOTES: u64 = 320_000;
    for keeping in [None, Some("mirrored")] {
        let (cluster, mut client) = start_keeping((10, 1), VOTES, keeping);
        let reads = vec!["SELECT votes FROM score WHERE id = 0".to_owned(); WORKERS];
        let [computed, rows, hedges] = cost(&cluster, [COMPUTED, ROWS_READ, HEDGES], || {
            for more in 0..20 {
                let expected = vec![[[Some((VOTES + more).to_string())]]; WORKERS];
                assert_eq!(read_together(&cluster, &reads), expected);
                client.batch_execute(&format!("INSERT INTO votes VALUES (0, -{more})")).unwrap();
            }
        });
        let most = VOTES + WORKERS as u64 * TRIAL_ROWS + hedges * PAGE_ROWS;
        assert!(computed <= 1 && rows <= most, "{computed} keys and {rows} rows, {keeping:?}");
    }
}

#[test]
fn a_computation_goes_on_when_its_readers_time_out() {
    let (cluster, mut client) = start((60_000, 1), 0);
    let (expected, read) = (
        expected_best(&mut client, |_| true),
        format!("SELECT * FROM best WHERE topic = 0 {BEST}"),
    );
    let [computed] = cost(&cluster, [COMPUTED], || {
        for timeout_ms in 1.. {
            let sql = format!("SET statement_timeout = {timeout_ms}");
            match client
                .batch_execute(&sql)
                .map_err(Into::into)
                .and_then(|()| text_rows(&mut client, &read))
            {
                Ok(rows) => return assert_eq!(rows, expected),
                Err(error) => {
                    let code = error.downcast_ref().and_then(postgres::Error::code);
                    assert_eq!(code, Some(&SqlState::QUERY_CANCELED), "{error:?}");
                }
            }
        }
    });
    assert_eq!(computed, 1);
}

#[test]
fn heavy_keys_survive_the_loss_of_each_worker_in_turn() {
    let (mut cluster, client) = start((6000, 1), 40_000);
    drop(client);
    let reads = [
        "SELECT * FROM score WHERE id = 0".into(),
        format!("SELECT * FROM best WHERE topic = 0 {BEST}"),
    ];
    let each = |cluster: &Cluster, metric| {
        let value = |worker: &weir_harness::Node| {
            Metrics::scrape([worker.http()]).and_then(|it| it.get(metric))
        };
        Vec::from_iter(cluster.workers.iter().map(|worker| value(worker).unwrap_or(0.0) as u64))
    };
    // Only one worker reads them, and it is lost first.
    reads.iter().for_each(|sql| drop(strict_read(&cluster, 0, sql)));
    wait_for("the second owners to have copies", || {
        let sent = total(&cluster, "weir_heavy_keys_backed_up_total");
        (sent == 2).then_some(()).ok_or_else(|| anyhow::anyhow!("{sent} have"))
    })
    .unwrap();
    let mut computed = each(&cluster, COMPUTED);
    for lost in 0..WORKERS {
        cluster.workers[lost].kill().unwrap();
        let vote = format!(
            "INSERT INTO votes VALUES (0, -10 - {lost}), (5, -10 - {lost}) ON CONFLICT DO NOTHING"
        );
        strict_read(&cluster, lost + 1, &vote);
        let survivor = Vec::from_iter(reads.iter().map(|sql| strict_read(&cluster, lost + 1, sql)));
        cluster.workers[lost].start().unwrap();
        cluster.wait_healthy().unwrap();
        let restarted = Vec::from_iter(reads.iter().map(|sql| strict_read(&cluster, lost, sql)));
        let expected = expected_best(&mut cluster.workers[lost].connect().unwrap(), |_| true);
        assert_eq!(survivor, [expected[..1].to_vec(), expected]);
        assert_eq!(restarted, survivor);
        computed[lost] = 0;
        assert_eq!(each(&cluster, COMPUTED), computed, "after the loss of worker {lost}");
    }
}

#[test]
fn a_new_view_has_its_heavy_keys_ready_when_its_statement_returns() {
    const VOTES: u64 = 300_000;
    let (cluster, mut client) = start((20_000, 1), VOTES);
    client
        .batch_execute("DROP MATERIALIZED VIEW score, front, best; RESET weir.prepare_views")
        .unwrap();
    let mut watcher = cluster.workers[0].connect().unwrap();
    let views = format!(
        "CREATE MATERIALIZED VIEW score WITH (key = 'id') AS {SCORES}; CREATE MATERIALIZED VIEW front AS {SCORES} {BEST};
         CREATE MATERIALIZED VIEW best WITH (key = 'topic') AS {SCORES} ORDER BY votes DESC, id"
    );
    let shown = std::thread::scope(|scope| {
        let (creating, mut shown) =
            (scope.spawn(|| client.batch_execute(&views).unwrap()), Vec::new());
        while !creating.is_finished() {
            shown.extend(
                text_rows(
                    &mut watcher,
                    "SELECT objects FROM weir_migrations WHERE phase = 'preparing'",
                )
                .unwrap(),
            );
        }
        shown
    });
    assert_eq!(shown.first(), Some(&vec![Some("score, front, best".to_owned())]));
    assert_eq!(total(&cluster, COMPUTED), 3);
    assert!(total(&cluster, PORTIONS) > 0 && total(&cluster, URGENT_PORTIONS) == 0);
    let best = expected_best(&mut client, |_| true);
    let reads = [
        "SELECT * FROM score WHERE id = 0".into(),
        format!("SELECT * FROM best WHERE topic = 0 {BEST}"),
        format!("SELECT * FROM front {BEST}"),
    ];
    let read = || {
        assert_eq!(
            read_together(&cluster, &reads),
            [best[..1].to_vec(), best.clone(), best.clone()]
        )
    };
    assert_eq!(cost(&cluster, [COMPUTED], read), [0]);
}

#[test]
fn the_groups_that_pass_a_threshold_are_prepared_and_kept() {
    let (cluster, mut client) = start_small(
        1,
        "CREATE TABLE taggings (id int PRIMARY KEY, tag int NOT NULL, tagger int NOT NULL);
         INSERT INTO taggings SELECT n, 0, n FROM generate_series(1, 70000) n;
         INSERT INTO taggings VALUES (-1, 0, 7), (-2, 0, 7), (-3, 0, 8);
         SET weir.prepare_views = on;
         CREATE MATERIALIZED VIEW curators WITH (key = 'tag') AS
             SELECT tag, tagger, count(*) AS added FROM taggings GROUP BY tag, tagger HAVING count(*) > 1",
    );
    let [computed, rows] = cost(&cluster, [COMPUTED, ROWS_READ], || {
        for (tagger, end) in [(9, "ORDER BY added DESC, tagger LIMIT 5"), (10, "")] {
            let write = format!("INSERT INTO taggings VALUES (-{tagger}, 0, {tagger})");
            client.batch_execute(&write).unwrap();
            let read = format!("SELECT tagger::int FROM curators WHERE tag = 0 {end}");
            let mut taggers = Vec::from_iter(
                client.query(&read, &[]).unwrap().iter().map(|row| row.get::<_, i32>(0)),
            );
            taggers.sort_unstable();
            assert_eq!(taggers, Vec::from_iter(7..=tagger));
        }
    });
    assert!(computed == 0 && rows < 10_000, "{computed} keys were computed, from {rows} rows");
}

#[test]
fn the_totals_of_a_whole_table_are_computed_once_however_many_workers_read_them() {
    const ROWS: u64 = 100_000;
    const TOPICS: u64 = 100;
    /// So many writes cost a worker more than its copy saves.
    const ADDED: u64 = 200;
    let (cluster, mut client) = start((ROWS, TOPICS), 0);
    let totals = "RESET weir.prepare_views;
        CREATE MATERIALIZED VIEW totals AS SELECT topic, count(*) FROM stories GROUP BY topic";
    let [prepared] = cost(&cluster, [COMPUTED], || client.batch_execute(totals).unwrap());
    for round in 0..4 {
        for id in round * ADDED + 1..=(round + 1) * ADDED {
            client.batch_execute(&format!("INSERT INTO stories VALUES (-{id}, 0)")).unwrap();
        }
        let count = |topic| ROWS / TOPICS + if topic == 0 { (round + 1) * ADDED } else { 0 };
        let row = |topic: u64| vec![Some(topic.to_string()), Some(count(topic).to_string())];
        let mut expected = Vec::from_iter((0..TOPICS).map(row));
        expected.sort();
        let [computed, rows] = cost(&cluster, [COMPUTED, ROWS_READ], || {
            for worker in 0..WORKERS {
                let mut rows = strict_read(&cluster, worker, "SELECT * FROM totals");
                rows.sort();
                assert_eq!(rows, expected);
            }
        });
        // At first each worker finds out that the key is heavy.
        assert!(round == 0 || computed == 0 && rows < ROWS / 100, "{computed} keys, {rows} rows");
    }
    assert_eq!(prepared, 1);
}

#[test]
fn an_order_that_is_learned_has_its_heavy_keys_computed_before_they_are_read() {
    const TOPICS: u64 = 4;
    let (cluster, mut client) = start((10_000 * TOPICS, TOPICS), 0);
    let listed = format!("CREATE MATERIALIZED VIEW listed WITH (key = 'topic') AS {SCORES}");
    client.batch_execute(&format!("DROP MATERIALIZED VIEW best, front; {listed}")).unwrap();
    let read = |topic| format!("SELECT * FROM listed WHERE topic = {topic} {BEST}");
    strict_read(&cluster, 0, &read(0));
    wait_for("all its keys to have two owners", || {
        let copies = total(&cluster, "weir_heavy_keys_saved");
        anyhow::ensure!(copies >= 2 * TOPICS, "{copies} copies are held");
        Ok(())
    })
    .unwrap();
    let expected = expected_best(&mut client, |topic| topic == 3);
    let read = || assert_eq!(strict_read(&cluster, 1, &read(3)), expected);
    assert_eq!(cost(&cluster, [COMPUTED], read), [0]);
}

#[test]
fn a_ranking_of_the_groups_of_a_join_is_followed_without_counting_those_that_it_does_not_list() {
    const TAGS: u64 = 2000;
    const WRITES: u64 = 300;
    // Tag 0 is on every story. Tag n is on one in n, so that even the rarest takes many lookups to count.
    let (cluster, mut client) = start_small(
        3,
        &format!(
            "CREATE TABLE taggings (story int, tag int, PRIMARY KEY (story, tag));
             INSERT INTO taggings SELECT story, 0 FROM generate_series(1, {TAGS} * 10) story;
             INSERT INTO taggings SELECT story, tag
                 FROM generate_series(10, {TAGS}) tag, generate_series(tag, {TAGS} * 10, tag) story;
             CREATE MATERIALIZED VIEW related WITH (key = 'tag') AS {RELATED}"
        ),
    );
    let page = "WHERE tag = 0 ORDER BY together DESC, other LIMIT 8";
    let read = |worker: usize| {
        let mut client = cluster.workers[worker % 3].connect().unwrap();
        client.batch_execute("SET weir.consistency = strict").unwrap();
        text_rows(&mut client, &format!("SELECT * FROM related {page}")).unwrap()
    };
    wait_for("the order to be learned", || {
        read(0);
        let plan = text_rows(&mut client, &format!("EXPLAIN SELECT * FROM related {page}"))?;
        let plan = format!("{plan:?}");
        anyhow::ensure!(plan.contains("Scan materialization") && !plan.contains("Sort"), "{plan}");
        Ok(())
    })
    .unwrap();
    wait_for("the ranking to have two owners", || {
        read(0);
        anyhow::ensure!(total(&cluster, "weir_heavy_keys_backed_up_total") > 0);
        Ok(())
    })
    .unwrap();
    // The plans that it had on the way there may have begun other heavy keys.
    until_all_upqueries_end(&cluster);
    let mut write = |sql: String| client.batch_execute(&sql).unwrap();
    let [computed, keys] = cost(&cluster, [COMPUTED, "weir_view_keys_computed_total"], || {
        for nth in 1..=WRITES {
            // Stories with a prime number beyond the tags have only tag 0.
            write(format!("INSERT INTO taggings VALUES (2003, {})", TAGS - 5 * nth));
            write(format!("DELETE FROM taggings WHERE (story, tag) = ({nth} * 10, 10)"));
        }
        (0..3).for_each(|worker| drop(read(worker)));
    });
    assert!(computed == 0 && keys < WRITES / 10, "{computed} heavy keys, and {keys} in all");
    // One of those comes to the top, in steps that the reserve can take and in one that it cannot.
    for stories in (0..20).map(|it| 10 * it + 1..=10 * it + 10).chain([201..=1900]) {
        let stories = format!("generate_series({}, {})", stories.start(), stories.end());
        write(format!("INSERT INTO taggings SELECT {stories}, {TAGS} ON CONFLICT DO NOTHING"));
    }
    let expected = text_rows(&mut client, &format!("SELECT * FROM ({RELATED}) r {page}")).unwrap();
    assert_eq!(expected[0][1], Some(TAGS.to_string()));
    (0..3).for_each(|worker| assert_eq!(read(worker), expected));
}

#[test]
fn a_long_answer_that_is_given_up_is_not_taken_for_a_wasteful_one() {
    const FOLLOWERS: u64 = 300_000;
    let (cluster, mut client) = start_small(
        1,
        "CREATE TABLE follows (follower int, followee int, PRIMARY KEY (follower, followee));
         CREATE MATERIALIZED VIEW fans WITH (key = 'account') AS
             SELECT followee AS account, follower FROM follows EXCEPT SELECT follower, followee FROM follows",
    );
    load(&mut client, "follows", (1..=FOLLOWERS).map(|follower| format!("{follower}\t0")));
    let read = "SELECT * FROM fans WHERE account = 0 ORDER BY follower";
    let attempt = |timeout_ms: u64| {
        client.batch_execute(&format!("SET statement_timeout = {timeout_ms}")).ok()?;
        text_rows(&mut client, read).ok()
    };
    let rows = (0..).map(|nth| 1 << nth).find_map(attempt).unwrap();
    assert_eq!(rows.len() as u64, FOLLOWERS);
    let [spent, wasted] = ["weir_view_fill_fuel_total", "weir_view_wasted_fuel_total"]
        .map(|metric| total(&cluster, metric));
    assert!(wasted < spent / 20, "{wasted} of {spent} is thought to be wasted");
}

const RELATED: &str = "
    SELECT a.tag, b.tag AS other, count(*) AS together
    FROM taggings a JOIN taggings b ON b.story = a.story AND b.tag <> a.tag GROUP BY a.tag, b.tag";

/// Waits until so many heavy keys are in the checkpoints of both their owners.
fn wait_for_checkpoints(cluster: &Cluster, keys: u64) {
    wait_for("the checkpoints", || {
        let saved = total(cluster, "weir_heavy_keys_saved");
        anyhow::ensure!(saved >= 2 * keys, "{saved} are saved");
        Ok(())
    })
    .unwrap();
}

/// Kills all workers at once, so that none can copy from another.
fn restart_all(cluster: &mut Cluster) {
    cluster.workers.iter_mut().for_each(|worker| worker.kill().unwrap());
    cluster.workers.iter_mut().for_each(|worker| worker.start().unwrap());
    cluster.wait_healthy().unwrap();
}

#[test]
fn heavy_keys_outlast_a_crash_of_all_workers_with_the_writes_since_their_checkpoint() {
    let (mut cluster, mut client) = start((20_000, 2), 40_000);
    let reads = [
        "SELECT * FROM score WHERE id = 0".into(),
        format!("SELECT * FROM best WHERE topic = 1 {BEST}"),
        format!("SELECT * FROM front {BEST}"),
    ];
    let check = |cluster: &Cluster| {
        let mut client = wait_for("a connection", || cluster.workers[0].connect()).unwrap();
        let answers = read_together(cluster, &reads);
        client.batch_execute("SET weir.consistency = strict").unwrap();
        let all = expected_best(&mut client, |_| true);
        let hot = Vec::from_iter(all.iter().filter(|row| row[0].as_deref() == Some("0")).cloned());
        assert_eq!(answers, [hot, expected_best(&mut client, |it| it == 1), all]);
    };
    check(&cluster);
    wait_for_checkpoints(&cluster, 3);
    for write in [
        "INSERT INTO votes SELECT story, n FROM generate_series(101, 140) story, generate_series(1, story % 9) n",
        "DELETE FROM votes WHERE story = 0 AND account % 100 = 1",
        "UPDATE stories SET topic = 1 - topic WHERE id IN (0, 107, 116)",
        "DELETE FROM stories WHERE id = 125",
        "DELETE FROM votes WHERE story = 107 AND account > 6",
    ] {
        client.batch_execute(write).unwrap();
    }
    restart_all(&mut cluster);
    check(&cluster);
    let [computed, restored] =
        [COMPUTED, "weir_heavy_keys_restored_total"].map(|it| total(&cluster, it));
    assert!(computed == 0 && restored >= 3, "{computed} computed, {restored} restored");

    // No entry tells which rows this takes away.
    wait_for_checkpoints(&cluster, 3);
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute("TRUNCATE votes").unwrap();
    client.batch_execute("INSERT INTO votes SELECT 0, generate_series(1, 20000)").unwrap();
    restart_all(&mut cluster);
    check(&cluster);
    assert_eq!(total(&cluster, "weir_heavy_keys_restored_total"), 0);
}

#[test]
fn the_heavy_keys_of_a_view_catch_up_together_with_the_writes_since_their_checkpoint() {
    const TOPICS: u64 = 60;
    const VOTES: u64 = 1800;
    /// About what it takes to find the topics of those votes once.
    const FLOW_COST: u64 = 32 * VOTES;
    let (mut cluster, mut client) = start_keeping((1500 * TOPICS, TOPICS), 0, Some("filed"));
    let totals =
        "SELECT topic, count(*) FROM stories s JOIN votes v ON v.story = s.id GROUP BY topic";
    let view = format!("CREATE MATERIALIZED VIEW totals WITH (key = 'topic') AS {totals}");
    client.batch_execute(&view).unwrap();
    let read_all = |cluster: &Cluster| {
        let read = |topic| format!("SELECT count FROM totals WHERE topic = {topic}");
        let count = |topic| strict_read(cluster, 0, &read(topic)).remove(0).remove(0).unwrap();
        Vec::from_iter((0..TOPICS).map(|topic| count(topic).parse::<u64>().unwrap()))
    };
    let expected = Vec::from_iter(read_all(&cluster).iter().map(|count| count + VOTES / TOPICS));
    wait_for_checkpoints(&cluster, TOPICS);
    let votes = format!("INSERT INTO votes SELECT n, 1 FROM generate_series(1, {VOTES}) n");
    client.batch_execute(&votes).unwrap();
    restart_all(&mut cluster);
    assert_eq!(read_all(&cluster), expected);
    let [computed, cost] =
        [COMPUTED, "weir_operator_private_cost_total"].map(|it| total(&cluster, it));
    assert!(
        computed == 0 && cost < TOPICS / 2 * FLOW_COST,
        "{computed} computed, and a cost of {cost}"
    );
}

#[test]
fn a_heavy_key_that_nobody_reads_stays_ready_while_it_is_written() {
    const VOTES: u64 = 20_000;
    let (cluster, mut client) = start((10, 1), VOTES);
    let read = || strict_read(&cluster, 0, "SELECT votes FROM score WHERE id = 0");
    assert_eq!(read(), [[Some(VOTES.to_string())]]);
    // Its owners look after it once a second, and following these votes costs three times what it did.
    let [computed, followed] = cost(&cluster, [COMPUTED, "weir_operator_cost_total"], || {
        for account in 1..=8000 {
            client.batch_execute(&format!("INSERT INTO votes VALUES (0, -{account})")).unwrap();
        }
        assert_eq!(read(), [[Some((VOTES + 8000).to_string())]]);
    });
    assert!(computed == 0 && followed > 2 * 2 * VOTES, "{computed} keys, and a cost of {followed}");
}

#[test]
fn a_whole_ranking_is_joined_where_its_shards_are() {
    for stories in [5000, 40_000] {
        let (cluster, mut client) = start((stories, 7), 0);
        let (expected, reads) = (
            expected_best(&mut client, |_| true),
            vec![format!("SELECT * FROM front {BEST}"); WORKERS],
        );
        let read = || assert!(read_together(&cluster, &reads).iter().all(|rows| *rows == expected));
        let [portions, urgent, computed, rows, hedges] =
            cost(&cluster, [PORTIONS, URGENT_PORTIONS, COMPUTED, ROWS_READ, HEDGES], read);
        assert!(urgent >= WORKERS as u64, "readers waited, and {urgent} portions were urgent");
        assert!(
            computed == 1 && portions >= WORKERS as u64,
            "{computed} times, in {portions} portions"
        );
        // A story has a vote and a half.
        let most = stories * 5 / 2 + WORKERS as u64 * TRIAL_ROWS + hedges * PAGE_ROWS;
        assert!(rows <= most, "{rows} rows for {stories}");
    }
}

#[test]
fn a_long_list_is_joined_where_its_partners_are() {
    const STORIES: u64 = 30_000;
    const TOPICS: i64 = 3;
    let (cluster, mut client) = start((STORIES * TOPICS as u64, TOPICS as u64), 0);
    let total = "CREATE MATERIALIZED VIEW total WITH (key = 'topic') AS
                 SELECT topic, count(*) FROM stories s JOIN votes v ON v.story = s.id GROUP BY topic";
    client.batch_execute(total).unwrap();
    let mut traffic = Vec::new();
    for topic in 0..TOPICS {
        let reads = [
            format!("SELECT * FROM best WHERE topic = {topic} {BEST}"),
            format!("SELECT count FROM total WHERE topic = {topic}"),
        ];
        let count = format!("SELECT count(*) FROM votes WHERE story % {TOPICS} = {topic}");
        let expected =
            [expected_best(&mut client, |it| it == topic), text_rows(&mut client, &count).unwrap()];
        let read = || assert_eq!(read_together(&cluster, &reads), expected);
        let [portions, requests, hedges] =
            cost(&cluster, [PORTIONS, REMOTE_REQUESTS, HEDGES], read);
        assert!(portions >= 2 * STORIES / 3000, "{portions} portions");
        traffic.push((requests, hedges));
    }
    // One worker would make a request for every few hundred stories. So does one whose own store has been slow.
    assert!(traffic.iter().any(|&(requests, hedges)| requests < 30 || hedges > 0), "{traffic:?}");
}

#[test]
fn a_medium_key_is_computed_once_for_all_workers() {
    [Some("filed"), None].into_iter().for_each(read_medium_keys_everywhere);
}

fn read_medium_keys_everywhere(keeping: Option<&str>) {
    const TOPICS: u64 = 30;
    const STORIES: u64 = 100;
    let (cluster, mut client) = start_keeping((2 * TOPICS * STORIES, 2 * TOPICS), 0, keeping);
    let mut answers = Vec::new();
    let mut read_everywhere = |topic| {
        let read = format!("SELECT * FROM best WHERE topic = {topic} {BEST}");
        answers.push(Vec::from_iter((0..WORKERS).map(|at| strict_read(&cluster, at, &read))));
    };
    // These show the workers what a key costs.
    (0..TOPICS).for_each(&mut read_everywhere);
    let counters = [ROWS_READ, "weir_store_lookups_served_total", HEDGES, SLOW_HOMES];
    let [rows, lookups, hedges, slow_homes] =
        cost(&cluster, counters, || (TOPICS..2 * TOPICS).for_each(read_everywhere));
    // Each worker for itself would take five times as much. It may do that only with what is in its own memory.
    let once = (TOPICS + hedges + slow_homes) * STORIES;
    let seen =
        format!("{rows} rows in {lookups} lookups, {hedges} hedges, {slow_homes} slow homes");
    assert!(lookups < 3 * once, "{seen}");
    // A story has a vote and a half.
    assert!(keeping.is_none() || rows < 3 * once * 5 / 2, "{seen}");
    for topic in [0, 37, 59] {
        assert_eq!(
            answers[topic],
            vec![expected_best(&mut client, |it| it == topic as i64); WORKERS]
        );
    }
}

#[test]
fn a_heavy_count_is_computed_once_for_all_the_keys_above_it() {
    [Some("filed"), None].into_iter().for_each(read_the_keys_above_a_heavy_count);
}

fn read_the_keys_above_a_heavy_count(keeping: Option<&str>) {
    const VOTES: u64 = 320_000;
    const READERS: u64 = 30;
    let (cluster, mut client) = start_keeping((100, 1), VOTES, keeping);
    for statement in [
        "CREATE TABLE bookmarks (reader bigint, story bigint, PRIMARY KEY (reader, story))",
        &format!(
            "INSERT INTO bookmarks SELECT n, n * m FROM generate_series(1, {READERS}) n, generate_series(0, 2) m"
        ),
        &format!(
            "CREATE MATERIALIZED VIEW saved WITH (key = 'reader') AS SELECT reader, id, votes
             FROM bookmarks JOIN ({SCORES}) s ON id = story ORDER BY votes DESC, id"
        ),
    ] {
        client.batch_execute(statement).unwrap();
    }
    let read = |reader| {
        format!("SELECT votes FROM saved WHERE reader = {reader} ORDER BY votes DESC, id LIMIT 1")
    };
    let plan = format!("{:?}", text_rows(&mut client, &format!("EXPLAIN {}", read(1))).unwrap());
    assert!(plan.contains("rows of bookmarks joined to"), "{plan}");
    let [rows, hedges] = cost(&cluster, [ROWS_READ, HEDGES], || {
        for reader in 1..=READERS {
            assert_eq!(
                strict_read(&cluster, reader as usize, &read(reader)),
                [[Some(VOTES.to_string())]]
            );
        }
    });
    assert!(rows <= 2 * VOTES + 2 * READERS * TRIAL_ROWS + hedges * PAGE_ROWS, "{rows} rows");
}

const SMALL_MEMORY_MIB: u64 = 256;

/// A cluster of so many small `workers`, on which a `script` has run.
fn start_small(workers: usize, script: &str) -> (Cluster, Client) {
    let (memory, usual) =
        (format!("{SMALL_MEMORY_MIB}MiB"), Options::new(env!("CARGO_BIN_EXE_weir")));
    let cluster =
        Cluster::start(Options { voters: 1, workers, threads: 1, memory, ..usual }).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    script.split(';').for_each(|statement| client.batch_execute(statement).unwrap());
    (cluster, client)
}

fn load(client: &mut Client, table: &str, lines: impl Iterator<Item = String>) {
    let mut copy = client.copy_in(&format!("COPY {table} FROM STDIN")).unwrap();
    lines.for_each(|line| writeln!(copy, "{line}").unwrap());
    copy.finish().unwrap();
}

/// Makes all `reads` at once at the first worker. Each is made again for as long as it is told to retry, and no other error will do.
fn crowd(cluster: &Cluster, reads: impl Iterator<Item = String>) -> Vec<Rows> {
    let readers = Vec::from_iter(reads.map(|sql| (cluster.workers[0].connect().unwrap(), sql)));
    let read = |(mut client, sql): (Client, String)| loop {
        match text_rows(&mut client, &sql) {
            Ok(rows) => return rows,
            Err(error) => {
                let code = error.downcast_ref().and_then(postgres::Error::code);
                assert_eq!(code, Some(&SqlState::CANNOT_CONNECT_NOW), "{error:?}");
            }
        }
    };
    std::thread::scope(|scope| {
        let readers = Vec::from_iter(readers.into_iter().map(|it| scope.spawn(|| read(it))));
        readers.into_iter().map(|reader| reader.join().unwrap()).collect()
    })
}

fn assert_within_small_memory(cluster: &Cluster) {
    for worker in &cluster.workers {
        let peak_mib = worker.peak_resident_bytes().unwrap() >> 20;
        println!("{} peaked at {peak_mib} MiB", worker.name());
        assert!(peak_mib < SMALL_MEMORY_MIB, "{} took {peak_mib} MiB", worker.name());
    }
}

#[test]
fn a_crowd_of_readers_of_cold_keys_beside_writers_is_answered_within_memory() {
    const STORIES: u64 = 400_000;
    const TOPICS: u64 = 40;
    const READERS: u64 = 200;
    let (cluster, mut client) = start_small(
        3,
        "CREATE TABLE stories (id int PRIMARY KEY, topic int NOT NULL);
         CREATE TABLE votes (id bigint PRIMARY KEY, story int NOT NULL);
         CREATE TABLE follows (account int, topic int, PRIMARY KEY (account, topic));
         CREATE MATERIALIZED VIEW topic_votes WITH (key = 'topic') AS
             SELECT topic, count(*) AS n FROM stories s JOIN votes v ON v.story = s.id GROUP BY topic;
         CREATE MATERIALIZED VIEW my_topics WITH (key = 'account') AS
             SELECT account, topic, n FROM follows JOIN topic_votes USING (topic)",
    );
    load(&mut client, "stories", (0..STORIES).map(|n| format!("{n}\t{}", n % TOPICS)));
    load(&mut client, "votes", (0..STORIES).map(|n| format!("{n}\t{n}")));
    let follow = |n| format!("{}\t{}", n / TOPICS, n % TOPICS);
    load(&mut client, "follows", (0..READERS * TOPICS).map(follow));
    let (is_reading, next_vote) = (Arc::new(()), &AtomicU64::new(STORIES));
    let read = |account| format!("SELECT n FROM my_topics WHERE account = {account}");
    let pages = std::thread::scope(|scope| {
        for worker in [1, 2, 1, 2] {
            let (mut writer, is_reading) =
                (cluster.workers[worker].connect().unwrap(), Arc::downgrade(&is_reading));
            scope.spawn(move || {
                // Each write has one vote for every topic.
                while is_reading.strong_count() > 0 {
                    let first = next_vote.fetch_add(TOPICS, Relaxed);
                    let ids = format!("generate_series({first}, {first} + {TOPICS} - 1) n");
                    writer
                        .batch_execute(&format!(
                            "INSERT INTO votes SELECT n, n % {STORIES} FROM {ids}"
                        ))
                        .unwrap();
                }
            });
        }
        let _is_reading = is_reading;
        crowd(&cluster, (0..READERS).map(read))
    });
    for page in pages {
        assert_eq!(page, vec![page[0].clone(); TOPICS as usize]);
    }
    let votes = (next_vote.load(Relaxed) / TOPICS).to_string();
    assert_eq!(strict_read(&cluster, 0, &read(0)), vec![[Some(votes)]; TOPICS as usize]);
    assert_within_small_memory(&cluster);
}

#[test]
fn a_change_that_would_take_many_heavy_lookups_costs_about_what_its_key_did() {
    let (cluster, mut client) = start_small(
        3,
        "CREATE TABLE stories (id int PRIMARY KEY);
         INSERT INTO stories SELECT generate_series(1, 90);
         CREATE TABLE comments (id int PRIMARY KEY, story int, author int);
         INSERT INTO comments SELECT n, nullif(n % 5, 0), n * 131 % 1499 FROM generate_series(1, 9000) n;
         CREATE MATERIALIZED VIEW authors WITH (key = 'story') AS SELECT s.id AS story, count(DISTINCT c.author)
             FROM comments c LEFT JOIN stories s ON s.id = c.story GROUP BY s.id",
    );
    let read = || strict_read(&cluster, 0, "SELECT count FROM authors WHERE story IS NULL");
    assert_eq!(read(), read());
    let [computed] = cost(&cluster, [COMPUTED], || {
        client.batch_execute("DELETE FROM stories WHERE id = 1").unwrap();
        let query = "SELECT count(DISTINCT author) FROM comments WHERE coalesce(story, 1) = 1";
        assert_eq!(read(), text_rows(&mut client, query).unwrap());
        until_all_upqueries_end(&cluster);
    });
    assert!(computed < 100, "{computed} heavy keys");
    assert_within_small_memory(&cluster);
}

#[test]
fn a_crowd_of_cold_feeds_of_long_rows_is_answered_within_memory() {
    const STORIES: u64 = 2000;
    const READERS: u64 = 240;
    let (cluster, mut client) = start_small(
        6,
        "CREATE TABLE comments (story int, id int, body text, PRIMARY KEY (story, id));
         CREATE TABLE follows (account int, story int, PRIMARY KEY (account, story));
         CREATE MATERIALIZED VIEW feed WITH (key = 'account') AS
             SELECT account, id, body FROM follows JOIN comments USING (story)",
    );
    let comment = |n| format!("{}\t{n}\t{}", n % STORIES, "word ".repeat(800));
    load(&mut client, "comments", (0..20 * STORIES).map(comment));
    let follow = |n: u64| format!("{}\t{}", n / 100, n * 769 % (STORIES - 1));
    load(&mut client, "follows", (0..100 * READERS).map(follow));
    let read = |it| format!("SELECT * FROM feed WHERE account = {it} ORDER BY id DESC LIMIT 20");
    assert!(crowd(&cluster, (0..READERS).map(read)).iter().all(|page| page.len() == 20));
    assert_within_small_memory(&cluster);
}

/// Runs `work` while a client of each of two workers repeats the `write`s for rising numbers.
fn beside_writes<T>(
    cluster: &Cluster,
    write: impl Fn(u64) -> String + Sync,
    work: impl FnOnce() -> T,
) -> T {
    let (is_working, numbers, write) = (Arc::new(()), &AtomicU64::new(0), &write);
    std::thread::scope(|scope| {
        for worker in &cluster.workers[1..] {
            let (mut writer, is_working) = (worker.connect().unwrap(), Arc::downgrade(&is_working));
            scope.spawn(move || {
                while is_working.strong_count() > 0 {
                    writer.batch_execute(&write(numbers.fetch_add(1, Relaxed))).unwrap();
                }
            });
        }
        let _is_working = is_working;
        work()
    })
}

#[test]
fn the_cold_keys_of_a_maximum_are_computed_about_once_beside_deletes() {
    const STORIES: u64 = 200_000;
    const TOPICS: u64 = 20;
    let (cluster, mut client) = start_small(
        3,
        "CREATE TABLE stories (id int PRIMARY KEY, topic int NOT NULL);
         CREATE TABLE votes (id int PRIMARY KEY, story int NOT NULL);
         CREATE MATERIALIZED VIEW latest WITH (key = 'topic') AS
             SELECT topic, max(v.id) FROM stories s JOIN votes v ON v.story = s.id GROUP BY topic",
    );
    load(&mut client, "stories", (0..STORIES).map(|n| format!("{n}\t{}", n % TOPICS)));
    load(&mut client, "votes", (0..STORIES).map(|n| format!("{n}\t{n}")));
    let delete = |n| format!("DELETE FROM votes WHERE id = {}", n % (STORIES / 2));
    let reads = (0..TOPICS).map(|topic| format!("SELECT max FROM latest WHERE topic = {topic}"));
    let [computed] = cost(&cluster, [COMPUTED], || {
        let expected = (STORIES - TOPICS..STORIES).map(|id| vec![vec![Some(id.to_string())]]);
        assert_eq!(
            beside_writes(&cluster, delete, || crowd(&cluster, reads)),
            Vec::from_iter(expected)
        );
    });
    assert!(computed <= TOPICS + TOPICS / 2, "{computed} were computed");
}

const LEAST_VOTES: &str = "SELECT min FROM least WHERE topic = 0";

/// A cluster with a view of the fewest votes that any of so many `stories` has. A quarter of them have none.
fn start_with_least(stories: u64) -> (Cluster, Client) {
    let (cluster, mut client) = start((stories, 1), 0);
    let view = format!(
        "CREATE MATERIALIZED VIEW least WITH (key = 'topic') AS
         SELECT topic, min(votes), sum(votes) FROM ({SCORES}) s GROUP BY topic"
    );
    client.batch_execute(&view).unwrap();
    (cluster, client)
}

#[test]
fn the_next_minimum_of_counts_is_found_in_their_ranking_however_many_share_it() {
    const STORIES: u64 = 60_000;
    let (cluster, mut client) = start_with_least(STORIES);
    let mut unvoted = (STORIES / 2..).filter(|id| (id * 7919 % 1009).is_multiple_of(4));
    let mut vote_and_read = || {
        let story = unvoted.next().unwrap();
        client.batch_execute(&format!("INSERT INTO votes VALUES ({story}, 1)")).unwrap();
        assert_eq!(strict_read(&cluster, 0, LEAST_VOTES), [[Some("0".to_owned())]]);
    };
    (0..3).for_each(|_| vote_and_read());
    until_all_upqueries_end(&cluster);
    let [rows] = cost(&cluster, [ROWS_READ], || (0..20).for_each(|_| vote_and_read()));
    assert!(rows < 10 * STORIES, "{rows} rows for 20 votes");
}

#[test]
fn a_heavy_key_whose_minimum_many_rows_share_is_kept_while_those_change() {
    const STORIES: u64 = 60_000;
    let (cluster, _) = start_with_least(STORIES);
    let vote =
        |n| format!("INSERT INTO votes VALUES ({}, {n})", STORIES / 2 + n * 7 % (STORIES / 4));
    let read =
        |worker| assert_eq!(strict_read(&cluster, worker, LEAST_VOTES), [[Some("0".to_owned())]]);
    let [computed] =
        cost(&cluster, [COMPUTED], || beside_writes(&cluster, vote, || (0..40).for_each(read)));
    assert!(computed < 20, "{computed} were computed for 40 reads");
}

#[test]
fn a_crowd_on_a_costly_view_is_refused_long_before_its_fills_are_too_many_and_its_first_are_answered()
 {
    const ROWS: u64 = 3000;
    /// A view may have more fills than this under way.
    const READERS: u64 = 250;
    let (cluster, mut client) = start_small(
        1,
        &format!(
            "CREATE TABLE t (id int PRIMARY KEY);
             INSERT INTO t SELECT generate_series(1, {ROWS});
             CREATE MATERIALIZED VIEW pairs WITH (key = 'id') AS
                 SELECT k.id, (SELECT count(*) FROM t a, t b WHERE (a.id + b.id + k.id) % 2 = 0) FROM t k"
        ),
    );
    let (refused, expected) = (&AtomicU64::new(0), vec![vec![Some((ROWS * ROWS / 2).to_string())]]);
    let read = |client: &mut Client, id| {
        text_rows(client, &format!("SELECT count FROM pairs WHERE id = {id}"))
    };
    std::thread::scope(|scope| {
        for id in (1..).take_while(|_| refused.load(Relaxed) == 0) {
            assert!(id < READERS, "none was refused");
            let (mut reader, expected) = (cluster.workers[0].connect().unwrap(), &expected);
            scope.spawn(move || match read(&mut reader, id) {
                Ok(rows) => assert_eq!(&rows, expected),
                Err(error) => {
                    let code = error.downcast_ref().and_then(postgres::Error::code);
                    assert!(id > 1 && code == Some(&SqlState::CANNOT_CONNECT_NOW), "{error:?}");
                    refused.fetch_add(1, Relaxed);
                }
            });
            std::thread::sleep(std::time::Duration::from_millis(40));
        }
    });
    assert_eq!(read(&mut client, ROWS).unwrap(), expected);
}
