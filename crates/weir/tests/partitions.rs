//! What clients and operators see when the network fails between real processes.

use std::io::Write;
use std::net::SocketAddr;
use std::process::Command;

use anyhow::ensure;
use serde_json::{Value, json};
use weir_harness::{Cluster, Node, Options, http_get, wait_for};

/// Gives a cluster whose links can be cut. That adds a bridge to this process's network, so `test`
/// is run again in a network namespace of its own, and the caller out here gets `None` once that has passed.
fn cluster_in_namespaces(test: &str, workers: usize) -> Option<Cluster> {
    const INSIDE: &str = "WEIR_TEST_ISOLATED";
    if std::env::var_os(INSIDE).is_some() {
        let options = Options::new(env!("CARGO_BIN_EXE_weir"));
        return Some(Cluster::start(Options { workers, namespaces: true, ..options }).unwrap());
    }
    let mut trial = Command::new("unshare");
    trial.args(["--net", "sh", "-c", "ip link add trial type bridge && nft add table ip trial"]);
    if !trial.output().is_ok_and(|output| output.status.success()) {
        eprintln!("not run: partitions need root, iproute2 and nftables");
        return None;
    }
    let mut again = Command::new("unshare");
    again.arg("--net").arg(std::env::current_exe().unwrap()).args(["--exact", test]);
    let output = again.env(INSIDE, "1").output().unwrap();
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && printed.contains(" 1 passed"), "{printed}");
    None
}

fn addresses(nodes: &[Node]) -> Vec<SocketAddr> {
    nodes.iter().map(Node::listen).collect()
}

/// Waits until `weir status --json` finds these problems and no others, and gives all that it says.
fn wait_for_problems(cluster: &Cluster, problems: &[String]) -> Value {
    let status = wait_for("the status to name the problems", || {
        let status = cluster.status()?;
        ensure!(status["problems"] == json!(problems), "{status}");
        Ok(status)
    });
    status.inspect(|status| assert_eq!(status["healthy"], false)).unwrap()
}

#[test]
fn workers_that_cannot_reach_each_other_are_named() {
    let test = "workers_that_cannot_reach_each_other_are_named";
    let Some(cluster) = cluster_in_namespaces(test, 4) else { return };
    let (victim, others) = cluster.workers.split_first().unwrap();

    // It loses all other workers, and goes on reporting to the voters.
    victim.lose_packets_from(&addresses(others), 100).unwrap();
    let problem = format!("worker {} is cut off from the other workers", victim.listen());
    wait_for_problems(&cluster, std::slice::from_ref(&problem));
    let text = cluster.command("status").output().unwrap();
    assert!(!text.status.success() && String::from_utf8(text.stdout).unwrap().contains(&problem));
    assert!(format!("{:#}", http_get(victim.http(), "/ready").unwrap_err()).contains("503"));
    others.iter().for_each(|worker| worker.wait_ready().unwrap());
    victim.hear_everyone().unwrap();
    cluster.wait_healthy().unwrap();

    // In two halves no worker is alone, so all stay ready. The cluster is not healthy all the same.
    let (left, right) = cluster.workers.split_at(2);
    left.iter().for_each(|worker| worker.lose_packets_from(&addresses(right), 100).unwrap());
    wait_for("a broken link in each direction", || {
        let status = cluster.status()?;
        let names = |from: &[Node], to: &[Node]| {
            let link =
                |a: &Node, b: &Node| format!("{} cannot reach worker {}", a.listen(), b.listen());
            let problems = status["problems"].to_string();
            from.iter().any(|a| to.iter().any(|b| problems.contains(&link(a, b))))
        };
        ensure!(status["healthy"] == false && names(left, right) && names(right, left), "{status}");
        Ok(())
    })
    .unwrap();
    cluster.workers.iter().for_each(|worker| worker.wait_ready().unwrap());
    left.iter().for_each(|worker| worker.hear_everyone().unwrap());
    cluster.wait_healthy().unwrap();
}

#[test]
fn a_leader_out_of_the_operators_reach_is_not_taken_for_none() {
    let test = "a_leader_out_of_the_operators_reach_is_not_taken_for_none";
    let Some(cluster) = cluster_in_namespaces(test, 3) else { return };
    let operator = cluster.workers[0].operator().unwrap();
    // On a busy machine the lead can pass to another voter meanwhile.
    wait_for("one leader to last", || {
        cluster.voters.iter().try_for_each(Node::hear_everyone)?;
        let index = cluster.leader()?;
        let (leader, heir) = (&cluster.voters[index], "heir.invalid:1");
        leader.lose_packets_from(&[operator], 100)?;
        let status = cluster.status()?;
        ensure!(status["voters"][index]["role"] == "unreachable", "{status}");
        assert!(
            status["healthy"] == false && !status.to_string().contains("no leader"),
            "{status}"
        );

        let mut replace = cluster.command("replace-voter");
        let output = replace.args([&leader.listen().to_string(), heir]).output()?;
        let complaint = String::from_utf8(output.stderr)?;
        ensure!(
            complaint.contains(&format!("{} is running and leads", leader.listen())),
            "{complaint}"
        );
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_staged_delete_that_passes_a_silent_load_leaves_no_orphans() -> anyhow::Result<()> {
    let test = "a_staged_delete_that_passes_a_silent_load_leaves_no_orphans";
    let Some(cluster) = cluster_in_namespaces(test, 3) else { return Ok(()) };
    let [mut watcher, mut deleter, mut loader] =
        [0, 1, 2].map(|n| cluster.workers[n].connect().unwrap());
    deleter.batch_execute(
        "CREATE TABLE stories (id int PRIMARY KEY); CREATE TABLE votes (story int REFERENCES stories)",
    )?;
    deleter.batch_execute("INSERT INTO stories SELECT generate_series(1, 101000)")?;
    loader.batch_execute("SET weir.copy = 'staged'; BEGIN")?;
    let mut copy = loader.copy_in("COPY votes FROM STDIN")?;
    (1..=100).try_for_each(|story| writeln!(copy, "{story}"))?;
    copy.finish()?;

    let deleting = std::thread::spawn(move || deleter.batch_execute("DELETE FROM stories"));
    let mut until = |query: &str| wait_for(query, || Ok(watcher.query_one(query, &[])?));
    until("SELECT FROM pg_locks WHERE locktype = 'relation' AND NOT granted")?;
    cluster.workers[2].lose_packets_from(&addresses(&cluster.workers[1..2]), 100)?;
    until("SELECT WHERE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")?;
    cluster.workers[2].hear_everyone()?;
    deleting.join().unwrap()?;
    assert!(loader.batch_execute("COMMIT").is_err());
    assert!(watcher.query("TABLE votes", &[])?.is_empty());
    Ok(())
}

#[test]
fn links_that_only_the_next_leader_would_need_are_tried() {
    let test = "links_that_only_the_next_leader_would_need_are_tried";
    let Some(cluster) = cluster_in_namespaces(test, 1) else { return };
    for kind in ["voter", "worker"] {
        cluster.wait_healthy().unwrap();
        let leader = cluster.leader().unwrap();
        let [victim, follower] = [1, 2].map(|nth| &cluster.voters[(leader + nth) % 3]);
        let other = if kind == "voter" { follower } else { &cluster.workers[0] };
        victim.lose_packets_from(&[other.listen()], 100).unwrap();
        let problem = format!("{kind} {} cannot reach voter {}", other.listen(), victim.listen());
        let status = cluster.status().unwrap();
        assert_eq!(status["healthy"], false, "{status}");
        wait_for("the link to be named", || {
            let status = cluster.status()?;
            ensure!(status["problems"].to_string().contains(&problem), "{status}");
            Ok(())
        })
        .unwrap();
        victim.hear_everyone().unwrap();
    }
}

#[test]
fn a_worker_that_is_cut_off_from_the_log_grants_no_lock_against_a_drain_that_it_has_answered()
-> anyhow::Result<()> {
    let test =
        "a_worker_that_is_cut_off_from_the_log_grants_no_lock_against_a_drain_that_it_has_answered";
    let Some(cluster) = cluster_in_namespaces(test, 3) else { return Ok(()) };
    let [mut closer, mut writer] = [0, 1].map(|n| cluster.workers[n].connect().unwrap());
    writer.batch_execute("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u ()")?;
    writer.batch_execute("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE u")?;
    cluster.workers[1].lose_packets_from(&addresses(&cluster.voters), 100)?;
    wait_for("it to be marked down", || {
        let problems = cluster.status()?["problems"].to_string();
        ensure!((2..60).any(|n| problems.contains(&format!("has not reported for {n} s"))));
        Ok(())
    })?;
    closer.batch_execute("SET lock_timeout = '60s'; BEGIN; LOCK t")?;
    let inserting = std::thread::spawn(move || writer.batch_execute("INSERT INTO t VALUES (1)"));
    // This only gives the insert its chance.
    std::thread::sleep(std::time::Duration::from_millis(300));
    cluster.workers[1].hear_everyone()?;
    wait_for("it to wait or end", || {
        ensure!(
            inserting.is_finished()
                || closer
                    .query_opt("SELECT FROM pg_locks WHERE NOT granted LIMIT 1", &[])?
                    .is_some()
        );
        Ok(())
    })?;
    assert!(!inserting.is_finished() || inserting.join().unwrap().is_err());
    Ok(())
}

#[test]
fn a_worker_that_is_cut_off_answers_no_question_by_its_old_schema() -> anyhow::Result<()> {
    let test = "a_worker_that_is_cut_off_answers_no_question_by_its_old_schema";
    let Some(cluster) = cluster_in_namespaces(test, 3) else { return Ok(()) };
    let (mut admin, away) = (cluster.workers[0].connect()?, &cluster.workers[2]);
    admin.batch_execute("CREATE TYPE mood AS ENUM ('sad')")?;
    let mut client = away.connect()?;
    let questions =
        ["SELECT to_regclass('new') IS NOT NULL", "SELECT cardinality(enum_range(NULL::mood)) = 2"];
    let questions = questions.map(|it| client.prepare(it).unwrap());
    client.batch_execute("SET weir.consistency = 'strict'; SET statement_timeout = '1s'")?;
    away.lose_packets_from(
        &[addresses(&cluster.voters), addresses(&cluster.workers[..2])].concat(),
        100,
    )?;
    admin.batch_execute("CREATE TABLE new ()")?;
    admin.batch_execute("ALTER TYPE mood ADD VALUE 'glad'")?;
    for question in &questions {
        // It may as well be refused.
        assert!(client.query_one(question, &[]).map_or(true, |row| row.get(0)));
    }
    Ok(())
}

#[test]
fn a_watch_on_a_worker_that_is_cut_off_from_its_rows_is_not_left_silent() {
    use postgres::fallible_iterator::FallibleIterator;

    let test = "a_watch_on_a_worker_that_is_cut_off_from_its_rows_is_not_left_silent";
    let Some(cluster) = cluster_in_namespaces(test, 6) else { return };
    let (victim, others) = cluster.workers.split_first().unwrap();
    let [mut watcher, mut writer] = [victim, &others[0]].map(|worker| worker.connect().unwrap());
    for sql in [
        "CREATE TABLE users (id int PRIMARY KEY, karma int)",
        "CREATE TABLE votes (story int, voter int, PRIMARY KEY (story, voter))",
        "INSERT INTO users SELECT i, 1 FROM generate_series(1, 200) i",
    ] {
        writer.batch_execute(sql).unwrap();
    }
    let query = "SELECT sum(karma) FROM votes JOIN users ON id = voter WHERE story = 7";
    watcher.batch_execute(&format!("LISTEN page; SELECT weir_watch('page', '{query}')")).unwrap();
    let mut next = || {
        let told = watcher.notifications().timeout_iter(weir_harness::PATIENCE).next().unwrap();
        told.expect("the watch is silent").payload().parse::<Value>().unwrap()
    };
    assert_eq!(next()["add"], json!([{"sum": null}]));

    victim.lose_packets_from(&addresses(others), 100).unwrap();
    let vote = "INSERT INTO votes SELECT 7, generate_series(1, 200) ON CONFLICT DO NOTHING";
    wait_for("the votes", || Ok(writer.batch_execute(vote)?)).unwrap();
    let told = next();
    assert!(told["error"]["code"] == "57P03" || told["add"] == json!([{"sum": 200}]), "{told}");
}
