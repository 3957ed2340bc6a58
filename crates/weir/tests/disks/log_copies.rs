//! Four workers, of which none has every shard, come back at different positions to a voter that has lost its log.

use std::fs;
use std::io::Write;
use std::process::Command;

use anyhow::ensure;
use weir_harness::{Cluster, Node, Options, text_rows, wait_for};

use crate::{NOTES, WEIR, assert_notes, insert, restore_folder};

fn with_notes() -> Cluster {
    let cluster = Cluster::start(Options { voters: 1, workers: 4, ..Options::new(WEIR) }).unwrap();
    cluster.await_newest_format().unwrap();
    let mut client = cluster.workers[3].connect().unwrap();
    client.batch_execute("ALTER SYSTEM SET weir.give_up_after = '1h'").unwrap();
    client.batch_execute(NOTES).unwrap();
    client.batch_execute("CREATE TABLE marks (id int PRIMARY KEY)").unwrap();
    client.batch_execute(&insert(1, 1000)).unwrap();
    cluster
}

fn position(cluster: &Cluster) -> f64 {
    cluster.status().unwrap()["cluster"]["position"].as_f64().unwrap()
}

pub fn await_metric(worker: &Node, name: &str, least: f64) {
    wait_for(name, || {
        ensure!(worker.metrics()?.get(name)? >= least);
        Ok(())
    })
    .unwrap();
}

fn stop(worker: &mut Node) {
    assert!(worker.stop().unwrap().success());
}

fn start_with_no_log(cluster: &mut Cluster) {
    cluster.voters[0].kill().unwrap();
    fs::remove_dir_all(cluster.voters[0].dir()).unwrap();
    cluster.workers.iter_mut().chain(&mut cluster.voters).for_each(|node| node.start().unwrap());
}

/// Has each worker `end` after a write that those before it lack.
fn end_at_different_writes(end: impl Fn(&mut Node)) {
    let (mut cluster, mut ids, mut acknowledged) = (with_notes(), 0.., Vec::new());
    let mut client = cluster.workers[3].connect().unwrap();
    for nth in 0..4 {
        // The last worker has only some of the shards.
        let write = || {
            let id: i32 = ids.next().unwrap();
            Ok(client.execute("INSERT INTO marks VALUES ($1)", &[&id]).map(|_| id)?)
        };
        acknowledged.push(wait_for("a write", write).unwrap());
        await_metric(&cluster.workers[nth], "weir_store_applied_position", position(&cluster));
        end(&mut cluster.workers[nth]);
    }
    start_with_no_log(&mut cluster);
    cluster.wait_healthy().unwrap();
    assert_eq!(cluster.status().unwrap()["cluster"]["warnings"].to_string(), "[]");
    for worker in &cluster.workers {
        assert_notes(worker, 1000);
        let read = || text_rows(&mut worker.connect()?, "TABLE marks");
        let marks = wait_for("the marks", read).unwrap();
        assert!(acknowledged.iter().all(|id| marks.contains(&vec![Some(id.to_string())])));
    }
}

#[test]
fn workers_that_stop_at_different_writes_restart_the_log() {
    end_at_different_writes(stop);
}

#[test]
fn workers_that_have_restarted_between_their_stops_restart_the_log() {
    end_at_different_writes(|worker| {
        stop(worker);
        worker.start().unwrap();
        let read =
            || text_rows(&mut worker.connect()?, "SET weir.consistency = 'strict'; SELECT 1");
        wait_for("word from the log", read).unwrap();
        stop(worker);
    });
}

#[test]
fn workers_that_crash_at_different_flushes_restart_the_log() {
    end_at_different_writes(|worker| {
        let applied = worker.metrics().unwrap().get("weir_store_applied_position").unwrap();
        await_metric(worker, "weir_store_durable_position", applied);
        worker.kill().unwrap();
    });
}

#[test]
fn workers_that_stop_during_a_backfill_finish_it() {
    let mut cluster = with_notes();
    let (mut client, mut maker) = [3, 3].map(|nth| cluster.workers[nth].connect().unwrap()).into();
    client.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 1").unwrap();
    let making = std::thread::spawn(move || maker.batch_execute("CREATE INDEX ON notes (body)"));
    wait_for("the backfill", || {
        ensure!(!text_rows(&mut client, "TABLE weir_migrations")?.is_empty());
        Ok(())
    })
    .unwrap();
    let begun = position(&cluster);
    for worker in &mut cluster.workers {
        await_metric(worker, "weir_store_applied_position", begun);
        stop(worker);
    }
    making.join().unwrap().unwrap_err();
    start_with_no_log(&mut cluster);
    assert_notes(&cluster.workers[0], 1000);

    let mut client = cluster.workers[0].connect().unwrap();
    wait_for("the index", || {
        client.batch_execute("ALTER SYSTEM RESET weir.max_backfill_rate")?;
        ensure!(text_rows(&mut client, "TABLE weir_migrations")?.is_empty());
        Ok(())
    })
    .unwrap();
    let by_index = "SELECT count(*) FROM generate_series(1, 1000) n
        WHERE n = (SELECT id FROM notes WHERE body = md5(n::text))";
    let found = wait_for("a count", || text_rows(&mut client, by_index)).unwrap();
    assert_eq!(found, [[Some("1000".into())]]);
}

fn count_marks(cluster: &Cluster) -> usize {
    wait_for("the marks", || text_rows(&mut cluster.workers[0].connect()?, "TABLE marks"))
        .unwrap()
        .len()
}

#[test]
fn old_workers_get_a_write_that_only_the_last_has() {
    let cluster = three_go_back_past(|client| {
        client.batch_execute("INSERT INTO marks SELECT generate_series(1, 1000)").unwrap();
    });
    assert_eq!(count_marks(&cluster), 1000);
}

#[test]
fn force_falls_back_on_the_position_before_a_staged_write_whose_rows_are_lost() {
    let cluster = three_go_back_past(|client| {
        client.batch_execute("INSERT INTO marks VALUES (0); SET weir.copy = 'staged'").unwrap();
        let mut copy = client.copy_in("COPY marks FROM STDIN").unwrap();
        (1..1000).for_each(|id| writeln!(copy, "{id}").unwrap());
        copy.finish().unwrap();
    });
    assert_eq!(count_marks(&cluster), 1);
}

/// Three workers return on copies from before `write`, and the last on its own folder.
fn three_go_back_past(write: impl FnOnce(&mut postgres::Client)) -> Cluster {
    let (mut cluster, mut copies) = (with_notes(), Vec::new());
    let written = position(&cluster);
    for nth in 0..3 {
        let worker = &mut cluster.workers[nth];
        await_metric(worker, "weir_store_applied_position", written);
        stop(worker);
        let copy = worker.dir().with_extension("old");
        assert!(
            Command::new("cp").arg("-a").args([worker.dir(), &copy]).status().unwrap().success()
        );
        copies.push(copy);
        worker.start().unwrap();
        cluster.wait_healthy().unwrap();
    }
    write(&mut cluster.workers[3].connect().unwrap());
    await_metric(&cluster.workers[3], "weir_store_applied_position", position(&cluster));
    cluster.workers.iter_mut().for_each(stop);
    cluster.workers.iter().zip(copies).for_each(|(worker, copy)| restore_folder(worker, &copy));
    start_with_no_log(&mut cluster);
    let voter = cluster.voters[0].listen().to_string();
    wait_for("a forced recovery", || {
        cluster.command("force-recovery").arg(&voter).output()?;
        let status = cluster.status()?;
        ensure!(!status["leader"].is_null(), "{status}");
        Ok(())
    })
    .unwrap();
    assert_notes(&cluster.workers[0], 1000);
    cluster
}

#[test]
fn workers_that_stop_many_megabytes_apart_restart_the_log() {
    let (mut cluster, mut ids, mut acknowledged) = (with_notes(), 0.., 0);
    let mut client = cluster.workers[3].connect().unwrap();
    client.batch_execute("CREATE TABLE large (id int PRIMARY KEY, body text)").unwrap();
    for nth in 0..3 {
        stop(&mut cluster.workers[nth]);
        let write = || {
            let id: i32 = ids.next().unwrap();
            Ok(client.execute("INSERT INTO large VALUES ($1, repeat('x', 9000000))", &[&id])?)
        };
        acknowledged += wait_for("a write", write).unwrap();
    }
    stop(&mut cluster.workers[3]);
    start_with_no_log(&mut cluster);
    cluster.wait_healthy().unwrap();
    let count = "SELECT count(*) FROM large WHERE length(body) = 9000000";
    for worker in &cluster.workers {
        assert_notes(worker, 1000);
        let found = wait_for("a count", || text_rows(&mut worker.connect()?, count)).unwrap();
        assert_eq!(found, [[Some(acknowledged.to_string())]]);
    }
}

/// Those that keep the copies may be gone before another has saved its store.
#[test]
fn workers_that_all_stop_at_once_beside_writes_restart_the_log() {
    let mut cluster = with_notes();
    let mut client = cluster.workers[3].connect().unwrap();
    let writer = std::thread::spawn(move || {
        (1001..).find(|&id| client.batch_execute(&insert(id, id)).is_err()).unwrap() - 1
    });
    await_metric(&cluster.workers[0], "weir_store_applied_position", position(&cluster) + 50.0);
    std::thread::scope(|scope| {
        cluster.workers.iter_mut().for_each(|worker| drop(scope.spawn(|| stop(worker))));
    });
    let acknowledged = writer.join().unwrap();
    start_with_no_log(&mut cluster);
    cluster.wait_healthy().unwrap();
    let unknown = format!("DELETE FROM notes WHERE id = {}", acknowledged + 1);
    cluster.workers[0].connect().unwrap().batch_execute(&unknown).unwrap();
    cluster.workers.iter().for_each(|worker| assert_notes(worker, acknowledged.into()));
}

#[test]
fn a_voter_with_no_log_names_a_silent_worker_and_does_not_wait_for_a_drained_one() {
    let mut cluster = with_notes();
    let drained = cluster.workers[3].listen().to_string();
    assert!(cluster.command("drain").arg(&drained).output().unwrap().status.success());
    cluster.workers[3].kill().unwrap();
    cluster.workers[..3].iter_mut().for_each(stop);
    cluster.voters[0].kill().unwrap();
    fs::remove_dir_all(cluster.voters[0].dir()).unwrap();
    cluster.workers[1..3].iter_mut().chain(&mut cluster.voters).for_each(|it| it.start().unwrap());
    let silent = format!("1 silent: {}", cluster.workers[0].listen());
    wait_for(&silent, || {
        let status = cluster.status()?;
        ensure!(status["problems"].to_string().contains(&silent), "{status}");
        Ok(())
    })
    .unwrap();
    cluster.workers[0].start().unwrap();
    assert_notes(&cluster.workers[0], 1000);
}

#[test]
fn the_tail_of_an_earlier_release_is_removed() {
    let mut cluster = with_notes();
    let worker = &mut cluster.workers[0];
    stop(worker);
    let tail = worker.dir().join("tail");
    fs::write(&tail, [7; 100]).unwrap();
    worker.start().unwrap();
    wait_for("its removal", || {
        ensure!(!tail.exists());
        Ok(())
    })
    .unwrap();
    assert_notes(worker, 1000);
}
