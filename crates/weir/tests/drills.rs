//! Each kind of migration, with real processes killed in the course of it; and many in a row.

use std::cell::Cell;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Error, Result, ensure};
use tokio::net::TcpStream;
use tokio::task::block_in_place;
use weir_checker::{CHANGES, Change, Connect, Drill};
use weir_harness::{Cluster, Node, Options, wait_for};

struct Workers(Vec<SocketAddr>);

impl Connect for Workers {
    type Stream = TcpStream;

    fn workers(&self) -> Vec<usize> {
        (0..self.0.len()).collect()
    }

    async fn connect(&self, worker: usize) -> std::io::Result<TcpStream> {
        TcpStream::connect(self.0[worker]).await
    }
}

/// From outside, a step can be seen only by polling. The simulator hits each of them exactly.
#[derive(Clone, Copy, Debug)]
enum Step {
    Sent,
    Running,
    Concluding,
}

#[derive(Clone, Copy, Debug)]
enum Victim {
    Leader,
    /// One of the three is the statement's, and one sees migrations through.
    Worker(usize),
    All,
}

fn cluster() -> Result<Cluster> {
    Cluster::start(Options { memory: "128MiB".into(), ..Options::new(env!("CARGO_BIN_EXE_weir")) })
}

fn victims(cluster: &mut Cluster, victim: Victim, leader: usize) -> Vec<&mut Node> {
    match victim {
        Victim::Leader => vec![&mut cluster.voters[leader]],
        Victim::Worker(number) => vec![&mut cluster.workers[number]],
        Victim::All => cluster.voters.iter_mut().chain(&mut cluster.workers).collect(),
    }
}

async fn drill(cluster: &mut Cluster, change: Change, step: Step, victim: Victim) -> Result<()> {
    let workers = Workers(cluster.workers.iter().map(Node::sql).collect());
    let drill = Drill::set_up(workers, change).await.map_err(Error::msg)?;
    let (leader, answered, healed) = (cluster.leader()?, Cell::new(false), Cell::new(false));
    let statement = async {
        let told = drill.attempt(1).await;
        answered.set(true);
        told
    };
    let kill = async {
        let mut phase = drill.phase().await.map_err(Error::msg)?;
        let is_due = |phase: &str| match step {
            Step::Sent => true,
            Step::Running => !phase.is_empty(),
            Step::Concluding => ["checking", "building"].contains(&phase),
        };
        while !is_due(&phase) && !answered.get() {
            phase = drill.phase().await.map_err(Error::msg)?;
        }
        victims(cluster, victim, leader).into_iter().try_for_each(Node::kill)?;
        tokio::time::sleep(Duration::from_millis(300)).await;
        victims(cluster, victim, leader).into_iter().try_for_each(Node::start)?;
        while !answered.get() || !drill.is_over().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        anyhow::Ok(phase)
    };
    let kill = async {
        let killed = tokio::time::timeout(Duration::from_secs(120), kill).await;
        healed.set(true);
        killed?
    };
    let (told, (), phase) = tokio::join!(statement, drill.write(|| healed.get()), kill);
    let phase = phase?;
    block_in_place(|| cluster.wait_healthy())?;
    // A declaration that was on its way when its worker died may have landed only now.
    while !drill.is_over().await {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let complete = drill.verify(&told).await.map_err(Error::msg)?;
    println!("  seen {phase:?}, told {told:?}, complete: {complete}");
    cluster.check_alive()
}

/// Each kind once, with the victim and the step taking turns. `WEIR_DRILLS=0..165` tries them all.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_migration_ends_complete_or_absent_whatever_is_killed() -> Result<()> {
    let chosen = std::env::var("WEIR_DRILLS").unwrap_or_else(|_| format!("0..{}", CHANGES.len()));
    let (from, to) = chosen.split_once("..").unwrap();
    let steps = [Step::Running, Step::Concluding, Step::Sent];
    let victims =
        [Victim::All, Victim::Leader, Victim::Worker(0), Victim::Worker(1), Victim::Worker(2)];
    let mut cluster = cluster()?;
    for number in from.parse::<usize>()?..to.parse()? {
        let (change, step) = (CHANGES[number % CHANGES.len()], steps[number % steps.len()]);
        let victim = victims[number % victims.len()];
        println!("{number}: {}, {victim:?} killed when {step:?}", change.name);
        drill(&mut cluster, change, step, victim).await.inspect_err(|_| cluster.print_logs())?;
    }
    Ok(())
}

fn folder_bytes(folder: &Path) -> u64 {
    let size = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => folder_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    std::fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

/// The most memory and disk that any worker uses, in MiB.
fn footprint(cluster: &Cluster) -> Result<(u64, u64)> {
    let mut most = (0, 0);
    for worker in &cluster.workers {
        let status = std::fs::read_to_string(format!("/proc/{}/status", worker.pid().unwrap()))?;
        let resident = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        let memory = resident.trim_end_matches("kB").trim().parse::<u64>()? >> 10;
        most = (most.0.max(memory), most.1.max(folder_bytes(worker.dir()) >> 20));
    }
    Ok(most)
}

/// Each round writes over half a megabyte to new indexes, so a leak of them would be plain.
/// The thousand that count come after 1,500 others, which fill the bounded caches.
#[test]
#[ignore = "takes minutes"]
fn a_thousand_migrations_under_writes_leak_nothing() -> Result<()> {
    let cluster = cluster()?;
    let (mut client, mut writer) = (cluster.workers[0].connect()?, cluster.workers[1].connect()?);
    // The history would keep the dropped indexes for longer than this runs.
    client.batch_execute("ALTER SYSTEM SET weir.history = 0")?;
    client.batch_execute("CREATE TABLE t (id bigint PRIMARY KEY, a bigint, b text)")?;
    client.batch_execute("INSERT INTO t SELECT g, g % 50, md5(g::text) || md5((-g)::text) FROM generate_series(1, 5000) g")?;
    let view = |what| {
        format!(
            "CREATE OR REPLACE MATERIALIZED VIEW v WITH (key = 'a') AS SELECT a, {what} AS n FROM t GROUP BY a"
        )
    };
    let round = [
        "CREATE UNIQUE INDEX i ON t (b)".to_owned(),
        view("count(*)"),
        view("max(b)"),
        "CREATE MATERIALIZED VIEW w AS SELECT count(*) FROM v".to_owned(),
        "ALTER TABLE t ADD CONSTRAINT c CHECK (a >= 0)".to_owned(),
        "ALTER TABLE t RENAME a TO z".to_owned(),
        "ALTER TABLE t RENAME z TO a".to_owned(),
        "ALTER TABLE t DROP CONSTRAINT c".to_owned(),
        "DROP MATERIALIZED VIEW v CASCADE".to_owned(),
        "DROP INDEX i".to_owned(),
    ];
    let migrate = |client: &mut postgres::Client| -> Result<Vec<(u64, u64)>> {
        let mut footprints = Vec::new();
        for rounds in 1..=250 {
            for sql in &round {
                client.batch_execute(sql)?;
                drop(client.batch_execute("SELECT n FROM v WHERE a IN (1, 2, 3, 4, 5, 6, 7, 8)"));
            }
            if [150, 250].contains(&rounds) {
                // The store keeps each position readable for half a minute, and its files with it.
                wait_for("old positions to expire", || {
                    let written =
                        cluster.workers[0].metrics()?.get("weir_store_applied_position")?;
                    std::thread::sleep(Duration::from_secs(45));
                    ensure!(
                        cluster.workers[0].metrics()?.get("weir_store_durable_position")? > written
                    );
                    Ok(())
                })?;
                footprints.push(footprint(&cluster)?);
            }
        }
        Ok(footprints)
    };
    let footprints = std::thread::scope(|scope| {
        let migrations = scope.spawn(|| migrate(&mut client));
        for id in (1..=5000).cycle().take_while(|_| !migrations.is_finished()) {
            writer.batch_execute(&format!(
                "UPDATE t SET b = md5(b) || md5(id::text) WHERE id = {id}"
            ))?;
        }
        migrations.join().unwrap()
    })?;
    println!("MiB of memory and of disk before and after: {footprints:?}");
    let (first, last) = (footprints[0], footprints[1]);
    assert!(last.0 <= first.0 + 10 && last.1 <= first.1 + 20);
    // No index has outlived its view, or a write would still have to keep it.
    let plan = weir_harness::text_rows(&mut client, &format!("EXPLAIN {}", view("count(*)")))?;
    let makes = |what| plan.iter().flatten().flatten().any(|line| line.starts_with(what));
    assert!(makes("Materialize materialization_") && makes("Index t (a)"), "{plan:?}");
    Ok(())
}
