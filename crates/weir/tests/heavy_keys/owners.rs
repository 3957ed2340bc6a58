//! A heavy key waits for no work that its reader does not need. The costly keys here would take hours.

use postgres::Client;
use postgres::error::SqlState;
use weir_harness::{Cluster, Node, Options, text_rows, wait_for};

use super::{COMPUTED, strict_read, total, wait_for_checkpoints};

const FILES: u32 = 20_000;
const BEGUN: &str = "weir_view_keys_computed_total";

/// A view of so many costly `folders`, whose first files are cheap.
fn start(folders: u32) -> (Cluster, Client) {
    let options = Options { voters: 1, workers: 1, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let cluster = Cluster::start(options).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    for statement in [
        "SET weir.prepare_views = off; SET statement_timeout = '100s'",
        "CREATE TABLE files (folder int, id int, size int NOT NULL, PRIMARY KEY (folder, id))",
        "CREATE MATERIALIZED VIEW digests WITH (key = 'folder') AS
         SELECT folder, count(*), sum(ascii(md5(repeat('x', size)))) FROM files GROUP BY folder",
        &format!(
            "INSERT INTO files SELECT folder, id, CASE WHEN id > {FILES} THEN 4000000 + id ELSE 1 END
             FROM generate_series(1, {folders}) folder, generate_series(1, 2 * {FILES}) id"
        ),
    ] {
        client.batch_execute(statement).unwrap();
    }
    // Other sessions' reads may be stale until the views have reached those rows.
    client.batch_execute("SELECT count FROM digests WHERE folder = -1").unwrap();
    (cluster, client)
}

fn count(client: &mut Client, folder: u32) -> Result<i64, postgres::Error> {
    let read = format!("SELECT count FROM digests WHERE folder = {folder}");
    client.query_one(&read, &[]).map(|row| row.get(0))
}

/// Has a reader wait for a costly `folder`, until its cluster stops.
fn keep_reading(cluster: &Cluster, folder: u32) {
    let (mut client, before) = (cluster.workers[0].connect().unwrap(), total(cluster, BEGUN));
    std::thread::spawn(move || count(&mut client, folder));
    wait_for("the read to begin", || {
        anyhow::ensure!(total(cluster, BEGUN) > before);
        Ok(())
    })
    .unwrap();
}

/// Reads a costly `folder` for long enough to have it computed, and gives up.
fn give_up(cluster: &Cluster, folder: u32) {
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute("SET statement_timeout = '2s'").unwrap();
    assert_eq!(count(&mut client, folder).unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
}

fn add_cheap_files(client: &mut Client, folder: u32) {
    let insert = format!("INSERT INTO files SELECT {folder}, generate_series(1, {FILES}), 1");
    client.batch_execute(&insert).unwrap();
}

#[test]
fn a_heavy_key_is_computed_while_costly_keys_have_all_the_places() {
    let (cluster, mut client) = start(5);
    (1..5).for_each(|folder| keep_reading(&cluster, folder));
    give_up(&cluster, 5);
    add_cheap_files(&mut client, 0);
    assert_eq!(count(&mut client, 0).unwrap(), i64::from(FILES));
}

#[test]
fn a_key_does_not_wait_for_rows_that_are_gone() {
    let (cluster, mut client) = start(2);
    give_up(&cluster, 1);
    client.batch_execute("DELETE FROM files WHERE folder = 1 AND id > 1").unwrap();
    assert_eq!(count(&mut client, 1).unwrap(), 1);

    give_up(&cluster, 2);
    client.batch_execute("TRUNCATE files").unwrap();
    add_cheap_files(&mut client, 2);
    assert_eq!(count(&mut client, 2).unwrap(), i64::from(FILES));
}

fn has_saved(cluster: &Cluster, worker: usize) -> bool {
    let metrics = cluster.workers[worker].metrics();
    metrics.and_then(|it| it.get("weir_heavy_keys_saved")).is_ok_and(|keys| keys > 0.0)
}

/// A cluster that serves reads without its voter, the two workers that have saved its heavy key, and a client of one that lacks that.
fn start_with_a_saved_key() -> (Cluster, Vec<usize>, Client) {
    let options = Options {
        voters: 1,
        workers: 5,
        keeping: Some("filed".into()),
        ..Options::new(env!("CARGO_BIN_EXE_weir"))
    };
    let cluster = Cluster::start(options).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    for statement in [
        "ALTER SYSTEM SET weir.max_staleness = '1h'",
        "CREATE TABLE files (id int PRIMARY KEY, folder int NOT NULL)",
        "CREATE MATERIALIZED VIEW digests WITH (key = 'folder') AS SELECT folder, count(*) FROM files GROUP BY folder",
        &format!("INSERT INTO files SELECT generate_series(1, {FILES}), 0"),
    ] {
        client.batch_execute(statement).unwrap();
    }
    assert_eq!(count(&mut client, 0).unwrap(), i64::from(FILES));
    wait_for_checkpoints(&cluster, 1);
    let (owners, others): (Vec<_>, Vec<_>) = (0..5).partition(|&nth| has_saved(&cluster, nth));
    // The first worker has the answer.
    let mut reader = cluster.workers[others[others.len() - 1]].connect().unwrap();
    reader.batch_execute("SET statement_timeout = '100s'; SELECT FROM files WHERE id = 1").unwrap();
    (cluster, owners, reader)
}

fn read_the_saved_key(reader: &mut Client) {
    let read = || text_rows(reader, "SELECT count FROM digests WHERE folder = 0");
    assert_eq!(wait_for("the key", read).unwrap(), [[Some(FILES.to_string())]]);
}

#[test]
fn a_saved_key_is_read_while_its_restarted_owners_wait_for_the_voters() {
    let (mut cluster, owners, mut reader) = start_with_a_saved_key();
    cluster.voters[0].kill().unwrap();
    owners.iter().for_each(|&nth| cluster.workers[nth].kill().unwrap());
    owners.iter().for_each(|&nth| cluster.workers[nth].start().unwrap());
    // An owner that does not serve yet would be passed over.
    wait_for("the owners to read their checkpoints", || {
        anyhow::ensure!(owners.iter().all(|&nth| has_saved(&cluster, nth)));
        Ok(())
    })
    .unwrap();
    read_the_saved_key(&mut reader);
}

#[test]
fn a_key_is_copied_from_owners_that_answer_although_they_are_called_down() {
    let (mut cluster, owners, mut reader) = start_with_a_saved_key();
    let computed = |cluster: &Cluster| {
        let of = |worker: &Node| worker.metrics().unwrap().get(COMPUTED).unwrap() as u64;
        cluster.workers.iter().map(of).sum::<u64>()
    };
    let before = computed(&cluster);
    owners.iter().for_each(|&nth| cluster.workers[nth].pause().unwrap());
    let are_down = || {
        anyhow::ensure!(cluster.status()?.to_string().matches(r#""up":false"#).count() == 2);
        Ok(())
    };
    wait_for("all others to know that the owners are down", || {
        are_down()?;
        for other in (0..5).filter(|nth| !owners.contains(nth)) {
            strict_read(&cluster, other, "SELECT id FROM files WHERE id = 1");
        }
        are_down()
    })
    .unwrap();
    // So nobody calls them up again.
    cluster.voters[0].kill().unwrap();
    owners.iter().for_each(|&nth| cluster.workers[nth].resume().unwrap());
    assert_eq!(computed(&cluster), before);
    read_the_saved_key(&mut reader);
    assert_eq!(computed(&cluster), before);
}
