//! Reads that are forwarded to their keys' homes share those caches, and keep every promise.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::ensure;
use weir_harness::{Cluster, Options, wait_for};

use crate::client::*;

const OWNERS: usize = 4000;
const FORWARDED: &str = "weir_view_reads_forwarded_total";
const HITS: &str = "weir_view_hits_total";
const MISSES: &str = "weir_view_misses_total";
const OVERTAKEN: &str = "weir_view_reads_overtaken_total";
const TICK: &str = "UPDATE clock SET tick = tick + 1 WHERE id = 0 RETURNING tick";

/// Each owner's page looks up eight items of its own, and shows the clock.
fn site(workers: usize, keeping: &str) -> Cluster {
    site_in_zones(workers, 1, keeping)
}

fn site_in_zones(workers: usize, zones: usize, keeping: &str) -> Cluster {
    let (options, keeping) = (Options::new(env!("CARGO_BIN_EXE_weir")), Some(keeping.to_owned()));
    let cluster =
        Cluster::start(Options { voters: 1, workers, zones, keeping, ..options }).unwrap();
    let mut client = Client::connect(cluster.workers[0].sql());
    for statement in [
        "CREATE TABLE clock (id int PRIMARY KEY, tick int)",
        "CREATE TABLE items (id int PRIMARY KEY, worth int, clock int)",
        "CREATE TABLE picks (owner int, item int, PRIMARY KEY (owner, item))",
        "INSERT INTO clock VALUES (0, 0)",
        &format!(
            "INSERT INTO items SELECT n, 2 * n, 0 FROM generate_series(0, 8 * {OWNERS} - 1) n"
        ),
        "INSERT INTO picks SELECT id / 8, id FROM items",
        "CREATE MATERIALIZED VIEW pages WITH (key = 'owner') AS SELECT owner, item, worth, tick
         FROM picks p JOIN items i ON i.id = p.item JOIN clock c ON c.id = i.clock",
        "CREATE MATERIALIZED VIEW clocks AS SELECT id, tick FROM clock ORDER BY id LIMIT 5",
    ] {
        client.must(statement);
    }
    cluster
}

fn connect(cluster: &Cluster, worker: usize) -> Client {
    let mut client = Client::connect(cluster.workers[worker].sql());
    client.must("SET weir.max_staleness = '1min'");
    let read = parse("read", "SELECT worth, tick FROM pages WHERE owner = $1 ORDER BY item");
    assert_eq!(client.exchange(&[read, sync()], 1), "1; ready I");
    client
}

/// The numbers in each row of a reply.
fn rows(reply: &str) -> Vec<Vec<usize>> {
    assert!(!reply.contains("ERROR"), "{reply}");
    let numbers = |row: &str| row.split(|c: char| !c.is_numeric()).flat_map(str::parse).collect();
    reply.split("; ").filter(|part| part.starts_with('(')).map(numbers).collect()
}

/// Reads so many pages in one pipeline, with a Sync after each `batch` of them. Gives the tick of each row.
fn read(client: &mut Client, (first, count): (usize, usize), batch: usize) -> Vec<usize> {
    let owners = Vec::from_iter((first..first + count).map(|owner| owner % OWNERS));
    let page = |owner: &usize| call("read", &[&owner.to_string()]);
    let frames = owners.chunks(batch).flat_map(|owners| owners.iter().map(page).chain([sync()]));
    let rows = rows(&client.exchange(&Vec::from_iter(frames), count / batch));
    let worths = owners.iter().flat_map(|owner| (0..8).map(move |nth| 2 * (8 * owner + nth)));
    assert!(rows.iter().map(|row| row[0]).eq(worths), "{rows:?}");
    rows.iter().map(|row| row[1]).collect()
}

fn total(cluster: &Cluster, metric: &str) -> f64 {
    cluster.metrics().unwrap().get(metric).unwrap()
}

#[test]
fn gateways_share_the_answers_of_cold_keys_and_keep_those_of_hot_ones() {
    // With its rows in memory, a gateway would have nothing to gain from a home.
    let cluster = site(7, "filed");
    let (mut clients, mut owners) = ([0, 1].map(|worker| connect(&cluster, worker)), 0..OWNERS);
    // Neither gateway reads a key twice, so each hit is thanks to the other.
    while total(&cluster, HITS) < 50.0 {
        assert!(owners.len() > 100, "no answers are shared");
        for owner in owners.by_ref().take(50) {
            clients.iter_mut().for_each(|client| _ = read(client, (owner, 1), 1));
        }
    }
    for owner in owners.take(5) {
        let before = total(&cluster, FORWARDED);
        (0..100).for_each(|_| _ = read(&mut clients[0], (owner, 1), 1));
        assert!(total(&cluster, FORWARDED) - before < 15.0);
    }
}

const FORTUNES: &str = "CREATE MATERIALIZED VIEW fortunes WITH (key = 'owner') AS
    SELECT owner, sum(worth) FROM picks p JOIN items i ON i.id = p.item GROUP BY owner";

/// No worker has the sums themselves, so their index does not show that.
#[test]
fn cold_keys_that_a_gateway_can_compute_from_its_memory_are_not_forwarded() {
    const READS: usize = 200;
    let cluster = site(7, "mirrored");
    let (mut client, mut owners) = (connect(&cluster, 0), 0..);
    client.must(FORTUNES);
    client.exchange(&[parse("sum", "SELECT sum FROM fortunes WHERE owner = $1"), sync()], 1);
    let round = || {
        let before = total(&cluster, FORWARDED);
        let owners = Vec::from_iter(owners.by_ref().take(READS));
        let reads = owners.iter().flat_map(|owner| [call("sum", &[&owner.to_string()]), sync()]);
        let sums = owners.iter().filter(|&&owner| owner < OWNERS).map(|owner| 128 * owner + 56);
        assert!(
            rows(&client.exchange(&Vec::from_iter(reads), READS)).concat().into_iter().eq(sums)
        );
        let forwarded = total(&cluster, FORWARDED) - before;
        ensure!(forwarded == 0.0, "{forwarded} were forwarded");
        Ok(())
    };
    wait_for("the gateway to fill them all", round).unwrap();
}

/// Ends a thread's loop when it is dropped, as by a panic.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn forwarded_reads_keep_their_order_while_homes_pause_and_die() {
    let (mut cluster, is_over) = (site(6, "forwarded"), AtomicBool::new(false));
    let (mut client, mut writer, mut first) = (connect(&cluster, 0), connect(&cluster, 1), 0);
    let mut check = |cluster: &Cluster| {
        let forwarded = || cluster.workers[0].metrics().unwrap().get(FORWARDED).unwrap();
        let before = forwarded();
        let round = || {
            let written = rows(&client.ask(TICK))[0][0];
            let alone = read(&mut client, (first, 60), 1);
            let together = read(&mut client, (first + 60, 60), 20);
            assert!([&[written][..], &alone, &together].concat().is_sorted(), "it went back");
            assert!(together.chunks(8 * 20).all(|batch| batch.first() == batch.last()));
            first += 120;
            ensure!(forwarded() > before + 500.0);
            Ok(())
        };
        wait_for("reads to be forwarded", round).unwrap();
    };
    thread::scope(|scope| {
        let _stop = Stop(&is_over);
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                writer.ask(TICK);
            }
        });
        check(&cluster);
        cluster.workers[2].pause().unwrap();
        check(&cluster);
        cluster.workers[2].resume().unwrap();
        cluster.wait_healthy().unwrap();
        cluster.workers[3].kill().unwrap();
        check(&cluster);
    });
}

/// Every page shows the clock, so an answer from after its read's position would outdate all those behind it.
#[test]
fn no_read_of_a_pipeline_is_made_twice_while_its_rows_keep_changing() {
    for (workers, keeping) in [(6, "forwarded"), (1, "usual")] {
        let (cluster, is_over) = (site(workers, keeping), AtomicBool::new(false));
        let (mut client, mut writer) = (connect(&cluster, 0), connect(&cluster, workers - 1));
        let counts = || [OVERTAKEN, HITS, MISSES].map(|metric| total(&cluster, metric));
        let round = || {
            let before = counts();
            let pipeline = |nth| read(&mut client, (200 * nth, 200), 1);
            let mut ticks = Vec::from_iter((0..OWNERS / 200).flat_map(pipeline));
            assert!(ticks.is_sorted(), "it went back");
            ticks.dedup();
            let [overtaken, hits, misses] = std::array::from_fn(|nth| counts()[nth] - before[nth]);
            ensure!(ticks.len() >= 10, "too few writes");
            ensure!(overtaken == 0.0 && hits + misses <= OWNERS as f64, "{overtaken} again");
            Ok(())
        };
        thread::scope(|scope| {
            let _stop = Stop(&is_over);
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    writer.ask(TICK);
                }
            });
            wait_for("each read to be made once", round).unwrap();
        });
    }
}

#[test]
fn a_pipeline_is_set_back_but_never_before_its_own_write_and_a_lone_read_is_not() {
    const SET_BACK: &str = "weir_view_forwards_set_back_total";
    let (cluster, is_over) = (site(4, "forwarded"), AtomicBool::new(false));
    let [mut client, mut writer] = [0, 1].map(|worker| connect(&cluster, worker));
    thread::scope(|scope| {
        let _stop = Stop(&is_over);
        scope.spawn(|| {
            for nth in (0..).take_while(|_| !is_over.load(Relaxed)) {
                writer.ask(TICK);
                if nth % 50 == 0 {
                    writer.ask(&format!("COMMENT ON TABLE items IS '{nth}'"));
                }
            }
        });
        (0..200).for_each(|owner| _ = read(&mut client, (owner, 1), 1));
        assert_eq!(total(&cluster, SET_BACK), 0.0);
        let mut firsts = (0..).step_by(8);
        let round = || {
            let mut ticks = vec![rows(&client.ask(TICK))[0][0]];
            firsts.by_ref().take(20).for_each(|at| ticks.extend(read(&mut client, (at, 8), 1)));
            assert!(ticks.is_sorted(), "it went back");
            ensure!(total(&cluster, SET_BACK) >= 20.0);
            Ok(())
        };
        wait_for("reads to be set back", round).unwrap();
    });
}

/// At how many workers a `counter` rises during `work`.
fn workers_that_count(cluster: &Cluster, counter: &str, work: impl FnOnce()) -> usize {
    let counts = || cluster.workers.iter().map(|it| it.metrics().unwrap().get(counter).unwrap());
    let before = Vec::from_iter(counts());
    work();
    counts().zip(before).filter(|(now, before)| now > before).count()
}

#[test]
fn a_replica_that_is_alone_in_its_zone_leaves_cold_keys_to_their_home() {
    let cluster = site_in_zones(4, 4, "forwarded");
    let mut clients = Vec::from_iter((0..4).map(|worker| connect(&cluster, worker)));
    let mut owners = 0..;
    let round = || {
        let owner = owners.next().unwrap();
        let work = || clients.iter_mut().for_each(|client| _ = read(client, (owner, 1), 1));
        let computing = workers_that_count(&cluster, MISSES, work);
        ensure!(computing == 1, "{computing} workers have computed it");
        Ok(())
    };
    wait_for("one worker to compute it", round).unwrap();
}

#[test]
fn a_read_of_all_shards_is_computed_by_one_worker() {
    let cluster = site(5, "fetched");
    let mut clients = Vec::from_iter((0..5).map(|worker| connect(&cluster, worker)));
    let write_and_read = |client: &mut Client| {
        let written = rows(&client.ask(TICK));
        assert_eq!(rows(&client.ask("SELECT tick FROM clocks")), written);
    };
    let round = || {
        let work = || clients.iter_mut().for_each(write_and_read);
        let computing = workers_that_count(&cluster, MISSES, work);
        ensure!(computing == 1, "{computing} workers have computed it");
        Ok(())
    };
    wait_for("one worker to compute it", round).unwrap();
}

#[test]
fn a_join_that_is_written_more_than_it_is_read_is_followed_by_one_worker_at_most() {
    let cluster = site(4, "usual");
    let mut clients = Vec::from_iter((0..4).map(|worker| connect(&cluster, worker)));
    clients[0].must(FORTUNES);
    let mut owners = (1..OWNERS).cycle();
    let mut write_and_read = |client: &mut Client| {
        let owner = owners.next().unwrap();
        let write = format!(
            "UPDATE items SET worth = worth + 1 FROM picks WHERE owner = {owner} AND id = item RETURNING worth"
        );
        client.must(&write);
        let sum: usize = rows(&client.ask(&write)).concat().iter().sum();
        let read = client.ask(&format!("SELECT sum FROM fortunes WHERE owner = {owner}"));
        assert_eq!(rows(&read), [[sum]]);
    };
    let round = || {
        for client in &mut clients {
            let hits = vec![[call("read", &["0"]), sync()].concat(); 100];
            (0..8).for_each(|_| _ = client.exchange(&hits, hits.len()));
        }
        let work = || clients.iter_mut().for_each(&mut write_and_read);
        let following = workers_that_count(&cluster, "weir_operator_cost_total", work);
        ensure!(following <= 1, "{following} workers have followed it");
        Ok(())
    };
    wait_for("one worker to follow it", round).unwrap();

    // A key has 16 rows. Its two writes read those, and its read does so twice at most. Following it at every worker would double that.
    const KEYS: usize = 100;
    let counters = ["weir_store_rows_scanned_total", "weir_store_hedges_total"];
    let before = counters.map(|it| total(&cluster, it));
    (0..KEYS).for_each(|nth| write_and_read(&mut clients[nth % 4]));
    let [rows, hedges] = std::array::from_fn(|nth| total(&cluster, counters[nth]) - before[nth]);
    assert!(rows <= 16.0 * (5.0 * KEYS as f64 + hedges), "{rows} rows, {hedges} hedges");
}
