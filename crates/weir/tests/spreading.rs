//! An answer is cached only where it is read or stored, and a client can read each key where its rows are.

use std::collections::BTreeMap;

use lanternpost::Homes;
use postgres::Client;
use weir_harness::{Cluster, Metrics, Node, Options, wait_for};

const WORKERS: usize = 9;
const REMOTE_REQUESTS: &str = "weir_store_remote_requests_total";
const FORWARDED: &str = "weir_view_reads_forwarded_total";
const MISSES: &str = "weir_view_misses_total";

/// A cluster with a new view, and a connection to each worker.
fn start() -> (Cluster, Vec<Client>) {
    let options =
        Options { workers: WORKERS, zones: 3, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let cluster = Cluster::start(options).unwrap();
    let mut clients: Vec<_> = cluster.workers.iter().map(|w| w.connect().unwrap()).collect();
    for statement in [
        "CREATE TABLE votes (story bigint, account bigint, PRIMARY KEY (story, account))",
        "INSERT INTO votes SELECT n * n * n, 1 FROM generate_series(0, 999) n",
        "CREATE MATERIALIZED VIEW tally WITH (key = 'story') AS
         SELECT story, count(*) FROM votes GROUP BY story",
    ] {
        clients[0].batch_execute(statement).unwrap();
    }
    (cluster, clients)
}

/// Their encodings have every length up to four bytes.
fn stories() -> impl Iterator<Item = u64> {
    (0..1000).map(|n| n * n * n)
}

fn read(client: &mut Client, story: u64) {
    let row = client.query_one("SELECT count FROM tally WHERE story = $1", &[&(story as i64)]);
    assert_eq!(row.unwrap().get::<_, i64>(0), 1);
}

fn each(cluster: &Cluster, metric: &str) -> Vec<u64> {
    let value = |worker: &Node| Metrics::scrape([worker.http()]).unwrap().get(metric).unwrap();
    cluster.workers.iter().map(|worker| value(worker) as u64).collect()
}

#[test]
fn a_client_that_follows_the_published_map_reads_from_local_replicas() {
    let (mut cluster, clients) = start();
    let identify = |mut client| (Homes::worker_of(&mut client).unwrap(), client);
    let mut clients: BTreeMap<i32, Client> = clients.into_iter().map(identify).collect();
    let homes = Homes::read(&mut cluster.workers[0].connect().unwrap()).unwrap();
    let before = each(&cluster, REMOTE_REQUESTS);
    for story in stories() {
        read(clients.get_mut(&homes.of(story).unwrap()).unwrap(), story);
    }
    assert_eq!(each(&cluster, REMOTE_REQUESTS), before);
    let misses = each(&cluster, MISSES);
    assert!(misses.iter().all(|misses| (50..200).contains(misses)), "uneven: {misses:?}");

    // Only the keys of a worker that dies move.
    let dead = Homes::worker_of(&mut cluster.workers[1].connect().unwrap()).unwrap();
    cluster.workers[1].kill().unwrap();
    let later = wait_for("a map without the worker", || {
        let later = Homes::read(&mut cluster.workers[0].connect()?)?;
        anyhow::ensure!(stories().all(|story| later.of(story) != Some(dead)));
        Ok(later)
    });
    let later = later.unwrap();
    assert!(stories().all(|id| homes.of(id) == later.of(id) || homes.of(id) == Some(dead)));
}

/// Repeats `reads` until each is a hit at the worker that it is sent to.
fn until_all_hit(cluster: &Cluster, mut reads: impl FnMut()) {
    let counts = || [MISSES, FORWARDED].map(|metric| each(cluster, metric));
    let round = || {
        let before = counts();
        reads();
        anyhow::ensure!(counts() == before);
        Ok(())
    };
    wait_for("every read to hit", round).unwrap();
}

#[test]
fn keys_that_are_read_at_one_worker_are_cached_only_there_and_at_their_replicas() {
    let (cluster, mut clients) = start();
    let homes = Homes::read(&mut clients[0]).unwrap();
    let ids = Vec::from_iter(clients.iter_mut().map(|client| Homes::worker_of(client).unwrap()));
    let replicas = stories().map(|id| homes.replicas(id)).find(|it| !it.contains(&ids[0])).unwrap();
    let theirs = Vec::from_iter(stories().filter(|&id| homes.replicas(id) == replicas));
    until_all_hit(&cluster, || theirs.iter().for_each(|&story| read(&mut clients[0], story)));
    let misses = each(&cluster, MISSES);
    assert!(misses[0] >= theirs.len() as u64, "{misses:?}");
    assert!((1..WORKERS).all(|n| misses[n] == 0 || replicas.contains(&ids[n])), "{misses:?}");
}

#[test]
fn a_hot_key_is_held_wherever_it_is_read() {
    let (cluster, mut clients) = start();
    let mut reads = || clients.iter_mut().for_each(|it| (0..200).for_each(|_| read(it, 1)));
    until_all_hit(&cluster, &mut reads);
    let [misses, forwarded] = [MISSES, FORWARDED].map(|metric| each(&cluster, metric));
    assert!(misses.iter().all(|&misses| misses > 0), "{misses:?}");
    assert!(forwarded.iter().all(|&forwarded| forwarded < 15), "{forwarded:?}");
}
