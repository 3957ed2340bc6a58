//! A rolling restart that goes by `/ready` alone, as an orchestrator's does.

use std::sync::RwLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;

use anyhow::{Context, Result, ensure};
use postgres::{Client, NoTls};
use weir_harness::{Cluster, Options};

const WORKERS: usize = 4;
const SITE: [&str; 3] = [
    "CREATE TABLE votes (id bigint PRIMARY KEY, story int NOT NULL)",
    "INSERT INTO votes SELECT -n, n % 1000 FROM generate_series(1, 20000) n",
    "CREATE MATERIALIZED VIEW scores WITH (key = 'story') AS SELECT story, count(*) FROM votes GROUP BY 1",
];

/// One of each kind of request. The scan needs every shard.
fn use_site(client: &mut Client, id: usize) -> Result<()> {
    for sql in [
        format!("INSERT INTO votes VALUES ({id}, {})", id % 1000),
        format!("SELECT * FROM scores WHERE story = {}", id * 7 % 1000),
        format!("BEGIN; UPDATE votes SET story = story + 1 WHERE id = {id}; COMMIT"),
        format!("SELECT 1 / count(*) FROM votes WHERE id + 0 = {id}"),
    ] {
        client.batch_execute(&sql).context(sql)?;
    }
    Ok(())
}

/// Restarts the nodes in this `order`, in which voters are numbered after the workers. No client retries.
fn roll(order: &[usize], is_crash: bool) -> Result<()> {
    let options =
        Options { voters: 3, workers: WORKERS, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let mut cluster = Cluster::start(options)?;
    let mut client = cluster.workers[0].connect()?;
    SITE.iter().try_for_each(|sql| client.batch_execute(sql))?;
    drop(client);
    // A worker's client is held back while that is out of the balancer, and then connects again.
    let lives = [(); WORKERS].map(|()| RwLock::new(0));
    let (ids, is_over) = (AtomicUsize::new(1), AtomicBool::new(false));
    let addresses = Vec::from_iter(cluster.workers.iter().map(|it| it.sql()));
    let load = |worker: usize| {
        let (mut client, at) = (None, addresses[worker]);
        while !is_over.load(SeqCst) {
            let life = lives[worker].read().unwrap();
            if client.as_ref().is_none_or(|(since, _)| *since != *life) {
                let settings = format!("host={} port={} user=weir", at.ip(), at.port());
                client = Some((*life, Client::connect(&settings, NoTls)?));
            }
            let (_, client) = client.as_mut().expect("it has connected");
            use_site(client, ids.fetch_add(1, SeqCst))
                .with_context(|| format!("at worker {worker}"))?;
        }
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let clients = [0, 1, 2, 3].map(|worker| scope.spawn(move || load(worker)));
        let rolled = order.iter().try_for_each(|&nth| {
            let mut life = lives.get(nth).map(|life| life.write().unwrap());
            life.iter_mut().for_each(|life| **life += 1);
            let node = cluster
                .workers
                .iter_mut()
                .chain(&mut cluster.voters)
                .nth(nth)
                .context("no such node")?;
            if is_crash {
                node.kill()?
            } else {
                ensure!(node.stop()?.success())
            }
            node.start()?;
            node.wait_ready()
        });
        is_over.store(true, SeqCst);
        clients
            .into_iter()
            .try_for_each(|client| client.join().expect("it does not panic"))
            .and(rolled)
    })?;
    cluster.wait_healthy()?;
    let written = ids.load(SeqCst) as i64 - 1;
    let count =
        cluster.workers[0].connect()?.query_one("SELECT count(*) FROM votes WHERE id > 0", &[])?;
    ensure!(written > 0 && count.get::<_, i64>(0) == written);
    Ok(())
}

#[test]
fn no_request_fails_elsewhere_if_each_node_is_restarted_as_soon_as_the_last_is_ready() -> Result<()>
{
    roll(&[4, 5, 6, 0, 1, 2, 3, 6, 5, 4, 3, 2, 1, 0, 4, 0, 5, 1, 6, 2], false)
}

#[test]
fn nor_does_one_if_they_are_killed() -> Result<()> {
    roll(&[0, 1, 2, 3, 4, 5, 6, 3, 2, 1, 0], true)
}
