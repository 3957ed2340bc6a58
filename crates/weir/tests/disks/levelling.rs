//! Four workers, of which none has every shard, come back at different positions to a voter that has lost its log.

use std::fs;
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

fn await_metric(worker: &Node, name: &str, least: f64) {
    wait_for(name, || {
        ensure!(worker.metrics()?.get(name)? >= least);
        Ok(())
    })
    .unwrap();
}

fn stop(worker: &mut Node) {
    assert!(worker.stop().unwrap().success());
}

/// Without these they can only leap.
fn remove_tails(cluster: &Cluster) {
    cluster.workers.iter().for_each(|worker| drop(fs::remove_file(worker.dir().join("tail"))));
}

fn start_with_no_log(cluster: &mut Cluster) {
    cluster.voters[0].kill().unwrap();
    fs::remove_dir_all(cluster.voters[0].dir()).unwrap();
    cluster.workers.iter_mut().chain(&mut cluster.voters).for_each(|node| node.start().unwrap());
}

/// Has each worker `end` after a write that those before it lack. If that `is_crash`, the voter must be forced.
fn end_at_different_writes(is_crash: bool, end: impl Fn(&mut Node)) {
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
    if is_crash {
        cluster.await_doubt_of_last_writes().and_then(|()| cluster.force_most_voters()).unwrap();
    }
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
    end_at_different_writes(false, stop);
}

#[test]
fn a_restart_does_not_empty_a_workers_tail() {
    end_at_different_writes(false, |worker| {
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
    end_at_different_writes(true, |worker| {
        let applied = worker.metrics().unwrap().get("weir_store_applied_position").unwrap();
        await_metric(worker, "weir_store_durable_position", applied);
        let tail = || fs::read(worker.dir().join("tail")).ok();
        let earlier = tail();
        wait_for("the tail", || {
            ensure!(tail() != earlier);
            Ok(())
        })
        .unwrap();
        worker.kill().unwrap();
    });
}

#[test]
fn workers_that_stop_during_a_backfill_leap_and_finish_it() {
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
    remove_tails(&cluster);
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

#[test]
fn force_falls_back_on_a_position_that_the_other_workers_leap_to() {
    force_past_a_write_of_the_last("INSERT INTO marks VALUES (1)", remove_tails);
}

#[test]
fn no_tail_takes_the_shards_of_the_position_to_fall_back_on() {
    let staged = "SET weir.copy = 'staged'; UPDATE notes SET body = ''";
    force_past_a_write_of_the_last(staged, |_| {});
}

/// Three workers return on copies from before `write`, and the last on its own folder.
fn force_past_a_write_of_the_last(write: &str, prepare: fn(&Cluster)) {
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
    let mut client = cluster.workers[3].connect().unwrap();
    write.split(';').for_each(|statement| client.batch_execute(statement).unwrap());
    drop(client);
    await_metric(&cluster.workers[3], "weir_store_applied_position", position(&cluster));
    cluster.workers.iter_mut().for_each(stop);
    cluster.workers.iter().zip(copies).for_each(|(worker, copy)| restore_folder(worker, &copy));
    prepare(&cluster);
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
}
