//! Voters that restart, and what an operator does about a node that is gone for good.

use std::{fs, process::Command};

use anyhow::{Context, ensure};
use weir_harness::{Cluster, Node, Options, wait_for};

fn cluster_with_a_table() -> Cluster {
    let cluster = Cluster::start(Options::new(env!("CARGO_BIN_EXE_weir"))).unwrap();
    let create = "CREATE TABLE t (id int PRIMARY KEY)";
    cluster.workers[0].connect().unwrap().batch_execute(create).unwrap();
    write(&cluster, 1);
    cluster
}

/// Adds the row numbered `id`, and sees that every worker has it and all before it.
fn write(cluster: &Cluster, id: i64) {
    for worker in &cluster.workers {
        let count = wait_for("a write", || {
            let mut client = worker.connect()?;
            client.batch_execute(&format!("INSERT INTO t VALUES ({id}) ON CONFLICT DO NOTHING"))?;
            Ok(client.query_one("SELECT count(*) FROM t", &[])?.get::<_, i64>(0))
        });
        assert_eq!(count.unwrap(), id);
    }
}

/// Runs a command, and gives its complaint if it fails.
fn operate(cluster: &Cluster, subcommand: &str, arguments: &[&str]) -> Result<(), String> {
    let output = cluster.command(subcommand).args(arguments).output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
}

#[test]
fn with_one_voter_of_three_away_the_others_can_crash_in_turn() {
    let mut cluster = cluster_with_a_table();
    cluster.voters[0].power_off().unwrap();
    for (id, index) in [(2, 1), (3, 2)] {
        cluster.voters[index].kill().unwrap();
        cluster.voters[index].start().unwrap();
        write(&cluster, id);
    }
}

#[test]
fn voters_wait_for_a_worker_that_is_down_only_after_a_reboot_and_until_it_is_forgotten() {
    let mut cluster = cluster_with_a_table();
    let mut away = cluster.workers.pop().unwrap();
    away.kill().unwrap();
    cluster.voters.iter_mut().for_each(|voter| voter.kill().unwrap());
    cluster.voters.iter_mut().for_each(|voter| voter.start().unwrap());
    write(&cluster, 2);

    cluster.voters.iter_mut().for_each(|voter| voter.power_off().unwrap());
    cluster.voters.iter_mut().for_each(|voter| voter.start().unwrap());
    let away = away.listen().to_string();
    wait_for("every voter to name it", || {
        let status = cluster.status()?;
        let names_it =
            |index: usize| status["voters"][index]["awaited_workers"] == serde_json::json!([away]);
        ensure!((0..3).all(names_it), "{status}");
        status["advice"].to_string().find("weir forget").with_context(|| status.to_string())
    })
    .unwrap();
    let running = cluster.workers[0].listen().to_string();
    let refusal = operate(&cluster, "forget", &[&running]).unwrap_err();
    assert!(refusal.contains("is no worker that is down"), "{refusal}");
    operate(&cluster, "forget", &[&away]).unwrap();
    write(&cluster, 3);
}

#[test]
fn a_raised_bound_serves_though_a_worker_has_died_with_the_voters() {
    let mut cluster = cluster_with_a_table();
    cluster.wait_healthy().unwrap();
    let mut client = cluster.workers[1].connect().unwrap();
    client.batch_execute("SET weir.max_staleness = '1h'").unwrap();
    cluster.voters.iter_mut().chain(&mut cluster.workers[..1]).for_each(|it| it.kill().unwrap());
    let mut strict = cluster.workers[1].connect().unwrap();
    wait_for("its proofs to lapse", || strict.query("TABLE t", &[]).err().context("it answers"))
        .unwrap();
    assert_eq!(wait_for("a read", || Ok(client.query("TABLE t", &[])?)).unwrap().len(), 1);
}

#[test]
fn voters_are_replaced_at_other_addresses_and_nobody_else_is_told() {
    let mut cluster = cluster_with_a_table();
    let mut retired = Vec::new();
    for index in 0..2 {
        let mut voter = cluster.launch_heir(index).unwrap();
        let (old, new) = (voter.listen().to_string(), cluster.voters[index].listen().to_string());
        let refusal = operate(&cluster, "replace-voter", &[&old, &new]).unwrap_err();
        assert!(refusal.contains("stop it first"), "{refusal}");
        voter.kill().unwrap();
        cluster.leader().unwrap();
        operate(&cluster, "replace-voter", &[&old, &new]).unwrap();
        operate(&cluster, "replace-voter", &[&old, &new]).expect("it can be run again");
        cluster.wait_healthy().unwrap();
        voter.start().unwrap();
        wait_for("it to stand aside", || voter.log().find("replaced").context("not yet")).unwrap();
        retired.push(voter);
    }
    cluster.voters[2].kill().unwrap();
    write(&cluster, 2);

    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| drop(node.kill()));
    fs::remove_dir_all(cluster.voters[0].dir()).unwrap();
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| node.start().unwrap());
    cluster.wait_healthy().unwrap();
    write(&cluster, 3);
}

#[test]
fn a_forced_recovery_loses_nothing_of_intact_disks_and_lets_the_lost_voter_be_replaced() {
    let mut cluster = cluster_with_a_table();
    cluster.voters.iter_mut().for_each(|voter| voter.power_off().unwrap());
    cluster.voters[1..].iter_mut().for_each(|voter| voter.start().unwrap());
    wait_for("the advice to force", || {
        let status = cluster.status()?;
        let is_recovering = |index: usize| status["voters"][index]["role"] == "recovering";
        ensure!(is_recovering(1) && is_recovering(2), "{status}");
        status["advice"].to_string().find("force-recovery").with_context(|| status.to_string())
    })
    .unwrap();
    for voter in &cluster.voters[1..] {
        operate(&cluster, "force-recovery", &[&voter.listen().to_string()]).unwrap();
    }
    write(&cluster, 2);

    let old = cluster.launch_heir(0).unwrap().listen().to_string();
    operate(&cluster, "replace-voter", &[&old, &cluster.voters[0].listen().to_string()]).unwrap();
    cluster.wait_healthy().unwrap();
    write(&cluster, 3);
}

#[test]
fn a_worker_with_rows_that_the_log_has_lost_sets_them_aside_and_starts_over() {
    let mut cluster = cluster_with_a_table();
    let mut diverged = cluster.workers.pop().unwrap();
    let old = |node: &Node| node.dir().with_extension("old");
    for node in cluster.voters.iter_mut().chain(&mut cluster.workers) {
        node.kill().unwrap();
        let copy = Command::new("cp").arg("-r").arg(node.dir()).arg(old(node)).status();
        assert!(copy.unwrap().success());
    }
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| node.start().unwrap());
    write(&cluster, 2);
    let written = cluster.status().unwrap()["cluster"]["position"].as_u64().unwrap();
    wait_for("every store to flush", || {
        let status = cluster.status()?;
        let workers = status["cluster"]["workers"].as_array().context("there is no leader")?;
        ensure!(workers.iter().all(|worker| worker["durable"].as_u64() >= Some(written)));
        Ok(())
    })
    .unwrap();

    diverged.kill().unwrap();
    for node in cluster.voters.iter_mut().chain(&mut cluster.workers) {
        node.kill().unwrap();
        fs::remove_dir_all(node.dir()).unwrap();
        fs::rename(old(node), node.dir()).unwrap();
    }
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| node.start().unwrap());
    cluster.force_past(&diverged).unwrap();
    write(&cluster, 1);
    diverged.start().unwrap();
    cluster.workers.push(diverged);
    cluster.wait_healthy().unwrap();
    write(&cluster, 1);
    let mut kept = fs::read_dir(cluster.workers[2].dir()).unwrap().flatten();
    assert!(kept.any(|file| file.file_name().to_string_lossy().starts_with("parted-at-")));
}

#[test]
fn five_voters_wait_for_one_that_is_away_once_two_more_have_rebooted_and_status_says_why() {
    let options = Options { voters: 5, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let mut cluster = Cluster::start(options).unwrap();
    let create = "CREATE TABLE t (id int PRIMARY KEY)";
    cluster.workers[0].connect().unwrap().batch_execute(create).unwrap();
    let has_role =
        |status: &serde_json::Value, index: usize, role| status["voters"][index]["role"] == role;

    // With one away, a single restart leaves three that take part, and that is enough for it.
    cluster.voters[..2].iter_mut().for_each(|voter| voter.power_off().unwrap());
    cluster.voters[1].start().unwrap();
    cluster.voters[1].wait_ready().unwrap();
    write(&cluster, 1);

    cluster.voters[1..3].iter_mut().for_each(|voter| voter.power_off().unwrap());
    cluster.voters[1..3].iter_mut().for_each(|voter| voter.start().unwrap());
    let why =
        format!("Only 2 of 5 take part, so the log waits for {}.", cluster.voters[0].listen());
    wait_for("the explanation", || {
        let status = cluster.status()?;
        ensure!(
            has_role(&status, 1, "recovering") && has_role(&status, 2, "recovering"),
            "{status}"
        );
        status["advice"].to_string().find(&why).with_context(|| status.to_string())
    })
    .unwrap();
    cluster.voters[0].start().unwrap();
    write(&cluster, 2);
}

#[test]
fn a_write_whose_outcome_was_called_unknown_is_not_admitted_afterwards() -> anyhow::Result<()> {
    let cluster =
        Cluster::start(Options { voters: 1, ..Options::new(env!("CARGO_BIN_EXE_weir")) })?;
    let mut client = cluster.workers[0].connect()?;
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)")?;
    wait_for("the newest format", || {
        ensure!(cluster.status()?["cluster"]["format"] != weir_format::Version::FIRST.0);
        Ok(())
    })?;
    client.batch_execute("BEGIN; INSERT INTO t VALUES (1)")?;
    cluster.voters[0].pause()?;
    let error = client.batch_execute("COMMIT").unwrap_err();
    assert_eq!(error.code().map(|code| code.code()), Some("40003"));
    cluster.voters[0].resume()?;
    wait_for("a later write", || {
        Ok(client.batch_execute("INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING")?)
    })?;
    assert!(client.query("SELECT FROM t WHERE id = 1", &[])?.is_empty());
    Ok(())
}
