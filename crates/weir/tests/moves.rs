//! A worker's folder is one member, at whatever address it is started.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use weir_harness::{Cluster, Node, Options, http_get, wait_for};

/// A cluster with a table, once every store has saved its shards.
fn cluster(workers: usize) -> Result<Cluster> {
    let cluster = Cluster::start(Options { workers, ..Options::new(env!("CARGO_BIN_EXE_weir")) })?;
    let fill = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)";
    cluster.workers[0].connect()?.batch_execute(fill)?;
    cluster.wait_healthy()?;
    Ok(cluster)
}

/// The id of the member that is up at the address of `worker`.
fn id_of(worker: &Node) -> Result<String> {
    let address = worker.listen();
    let text = format!("SELECT id::text FROM weir_workers WHERE up AND address = '{address}'");
    Ok(worker.connect()?.query_one(&text, &[])?.get(0))
}

/// Waits until `workers` are all the members, with these `ids`, and each serves every row.
fn await_members(workers: &[Node], ids: &[String]) -> Result<()> {
    let count = "SELECT count(*), (SELECT count(*) FROM weir_workers) FROM t";
    workers.iter().zip(ids).try_for_each(|(worker, id)| {
        wait_for("a worker to be a member", || {
            ensure!(id_of(worker)? == *id, "it is not member {id}");
            let mut client = worker.connect()?;
            client.batch_execute("SET weir.consistency = 'strict'")?;
            let row = client.query_one(count, &[])?;
            let counts: (i64, i64) = (row.get(0), row.get(1));
            ensure!(counts == (1000, ids.len() as i64), "the rows and the members are {counts:?}");
            Ok(())
        })
    })
}

fn restart_all(
    cluster: &mut Cluster,
    mut between: impl FnMut(&mut Node) -> Result<()>,
) -> Result<()> {
    cluster.workers.iter_mut().try_for_each(Node::kill)?;
    cluster.workers.iter_mut().try_for_each(&mut between)?;
    cluster.workers.iter_mut().try_for_each(Node::start)
}

#[test]
fn workers_that_all_move_and_crash_and_move_back_keep_their_shards() -> Result<()> {
    let mut cluster = cluster(4)?;
    let ids = cluster.workers.iter().map(id_of).collect::<Result<Vec<_>>>()?;
    restart_all(&mut cluster, Node::relocate)?;
    await_members(&cluster.workers, &ids)?;
    cluster.workers[0].connect()?.batch_execute("CREATE INDEX ON t ((id + 1))")?;

    restart_all(&mut cluster, Node::relocate_back)?;
    await_members(&cluster.workers, &ids)?;
    cluster.wait_healthy()?;
    assert_eq!(cluster.metrics()?.get("weir_store_rows_copied_total")?, 0.0);
    Ok(())
}

#[test]
fn workers_that_all_move_to_another_ip_of_their_machine_need_no_operator() -> Result<()> {
    let mut cluster = cluster(3)?;
    restart_all(&mut cluster, Node::relocate_to_other_ip)?;
    wait_for("a change of the schema through moved workers", || {
        let mut client = cluster.workers[0].connect()?;
        let moved = "SELECT FROM weir_workers WHERE address LIKE '127.0.0.2:%'";
        ensure!(client.query(moved, &[])?.len() == 3);
        Ok(client.batch_execute("CREATE TABLE IF NOT EXISTS u (id int PRIMARY KEY)")?)
    })
}

#[test]
fn the_schema_waits_for_an_operator_while_something_listens_where_most_workers_were() -> Result<()>
{
    let mut cluster = cluster(3)?;
    let ids = cluster.workers.iter().map(id_of).collect::<Result<Vec<_>>>()?;
    let mut former = Vec::new();
    restart_all(&mut cluster, |worker| {
        former.push(TcpListener::bind(worker.listen())?);
        worker.relocate()
    })?;
    await_members(&cluster.workers, &ids)?;
    let mut client = cluster.workers[0].connect()?;
    client.batch_execute("UPDATE t SET id = 0 WHERE id = 1")?;
    let refusal = client.batch_execute("CREATE TABLE u (id int PRIMARY KEY)").unwrap_err();
    assert_eq!(refusal.code().map(|code| code.code()), Some("57P03"));
    assert!(refusal.as_db_error().and_then(|it| it.hint()).unwrap().contains("forget --moved"));
    assert!(cluster.status()?["problems"].to_string().contains("weir forget --moved"));

    let output = cluster.command("forget").arg("--moved").output()?;
    assert_eq!(String::from_utf8(output.stdout)?.matches("is not waited for").count(), 3);
    cluster.wait_healthy()?;
    Ok(client.batch_execute("CREATE TABLE u (id int PRIMARY KEY)")?)
}

#[test]
fn restarted_voters_find_workers_that_have_swapped_folders_and_one_is_drained() -> Result<()> {
    let mut cluster = cluster(4)?;
    let mut ids = cluster.workers.iter().map(id_of).collect::<Result<Vec<_>>>()?;
    cluster.voters.iter_mut().chain(&mut cluster.workers).try_for_each(Node::kill)?;
    let [first, second] = [0, 1].map(|it| cluster.workers[it].dir().to_owned());
    let aside = first.with_extension("aside");
    [(&first, &aside), (&second, &first), (&aside, &second)]
        .into_iter()
        .try_for_each(|(from, to)| fs::rename(from, to))?;
    cluster.voters.iter_mut().chain(&mut cluster.workers).try_for_each(Node::start)?;
    ids.swap(0, 1);
    await_members(&cluster.workers, &ids)?;
    cluster.wait_healthy()?;

    let drained = cluster.workers[0].listen().to_string();
    ensure!(cluster.command("drain").arg(&drained).output()?.status.success());
    let mut client = cluster.workers[2].connect()?;
    client.batch_execute("SET weir.consistency = 'strict'")?;
    let row = client.query_one("SELECT id::text, address FROM weir_workers WHERE draining", &[])?;
    assert_eq!((row.get(0), row.get(1)), (&*ids[0], &*drained));
    let status = cluster.status()?;
    let mut members = status["cluster"]["workers"].as_array().context("there is no leader")?.iter();
    assert!(members.any(|it| it["address"] == *drained && it["serving"] == 0), "{status}");
    Ok(())
}

#[test]
fn a_copy_of_a_folder_is_let_in_only_once_its_original_has_stopped() -> Result<()> {
    let mut cluster = cluster(3)?;
    let ids = cluster.workers.iter().map(id_of).collect::<Result<Vec<_>>>()?;
    // The next worker's folder is beside the others, under its name.
    let original = &mut cluster.workers[0];
    original.stop()?;
    let copy = original.dir().with_file_name("worker-3");
    ensure!(Command::new("cp").arg("-a").arg(original.dir()).arg(copy).status()?.success());
    original.start()?;
    cluster.wait_healthy()?;

    cluster.add_worker()?;
    wait_for("a warning of the copy", || {
        let status = cluster.status()?;
        ensure!(
            status["cluster"]["warnings"].to_string().contains("copies of one member"),
            "{status}"
        );
        Ok(())
    })?;
    await_members(&cluster.workers[..3], &ids)?;
    assert!(http_get(cluster.workers[3].http(), "/ready").is_err());

    cluster.workers.swap_remove(0).kill()?;
    await_members(&cluster.workers, &ids)?;
    cluster.wait_healthy()
}

#[test]
fn an_empty_worker_that_reaches_no_voter_tells_its_clients_so() -> Result<()> {
    let mut cluster =
        Cluster::launch(Options { workers: 0, ..Options::new(env!("CARGO_BIN_EXE_weir")) })?;
    cluster.voters.iter_mut().try_for_each(Node::kill)?;
    let worker = cluster.add_worker()?;
    wait_for("a refusal", || {
        let error = worker.connect().err().context("it serves")?;
        let code = error.downcast_ref().and_then(postgres::Error::code);
        ensure!(code == Some(&postgres::error::SqlState::CANNOT_CONNECT_NOW), "{error:?}");
        Ok(())
    })?;
    cluster.voters.iter_mut().try_for_each(Node::start)?;
    cluster.init()
}
