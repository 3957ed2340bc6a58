//! The figures are true of the whole cluster, and the advice works when it is followed.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use anyhow::ensure;
use weir_harness::{Cluster, Options, Ports, http_get, wait_for};

use crate::{WEIR, lines};

const SCHEMA: &str = r#"
    CREATE TABLE votes (voter int, story int, PRIMARY KEY (story, voter));
    INSERT INTO votes SELECT n, n % 50 FROM generate_series(1, 500) n;
    CREATE MATERIALIZED VIEW counts WITH (key = 'story') AS SELECT story, count(*) FROM votes GROUP BY story;
    CREATE MATERIALIZED VIEW "tw""in" WITH (key = 'story') AS SELECT story, count(*) FROM votes GROUP BY story;
    CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM votes"#;

/// Ten workers make a tree of two levels.
#[test]
fn system_views_and_metrics_add_up_every_worker() {
    let mut cluster = Cluster::start(Options { workers: 10, ..Options::new(WEIR) }).unwrap();
    let mut clients: Vec<_> = cluster.workers.iter().map(|node| node.connect().unwrap()).collect();
    clients[0].batch_execute(SCHEMA).unwrap();
    let views = "SELECT name, key, kept, condition, reads_per_second > 0, hit_ratio > 0.5, bytes > 0, \
        keys >= 11, lag_ms < 1000 FROM weir_views ORDER BY name";
    let expected = [
        "counts story partial serving t t t t t",
        "total  whole serving t t t f t",
        "tw\"in story partial serving f - f f t",
    ];
    // Each worker's own key is read more there than the key that is hottest over all.
    let hottest = "SELECT name, value FROM weir_hot_keys ORDER BY reads_per_second DESC LIMIT 1";
    wait_for("the figures", || {
        for (own, client) in clients.iter_mut().enumerate() {
            for story in [42, 42, own, own, own] {
                client.batch_execute("SELECT * FROM total")?;
                client.batch_execute(&format!("SELECT * FROM counts WHERE story = {story}"))?;
            }
        }
        let found = [views, hottest].map(|sql| lines(&mut clients[9], sql));
        ensure!(found[0] == expected && found[1] == ["counts 42"], "{found:?}");
        let heard =
            lines(&mut clients[3], "SELECT count(*) FROM weir_worker_activity WHERE reads > 0");
        ensure!(heard == ["10"], "{heard:?}");
        Ok(())
    })
    .unwrap();
    wait_for("the views' keys to add up to the workers'", || {
        let keys = lines(&mut clients[0], "SELECT sum(keys) FROM weir_views");
        ensure!(keys == [cluster.metrics()?.get("weir_view_keys")?.to_string()], "{keys:?}");
        Ok(())
    })
    .unwrap();

    let leaves = "SELECT name, operator, kept, shared_with[1] FROM weir_operators \
        WHERE cardinality(inputs) = 0 AND detail LIKE '%groups of votes%' ORDER BY name";
    let expected = [
        "counts Materialize whole tw\"in",
        "total Materialize whole -",
        "tw\"in Materialize whole counts",
    ];
    assert_eq!(lines(&mut clients[0], leaves), expected);
    let metrics = http_get(cluster.voters[0].http(), "/metrics/cluster").unwrap();
    assert!(metrics.contains(r#"weir_cluster_view_keys{view="tw\"in",key="story","#), "{metrics}");
    assert!(metrics.contains("\nweir_cluster_workers 10\n") && metrics.ends_with("\n# EOF\n"));

    // A worker that hangs costs its own figures, and not the survey.
    cluster.workers[9].pause().unwrap();
    let heard = lines(&mut clients[0], "SELECT address FROM weir_worker_activity");
    assert!(!heard.is_empty() && !heard.contains(&cluster.workers[9].listen().to_string()));
    let health = "SELECT healthy, replicas < replicas_wanted, advice[1] FROM weir_health";
    let advice = format!("f t Start worker {}", cluster.workers[9].listen());
    wait_for("advice", || {
        let found = lines(&mut clients[0], health);
        ensure!(found[0].starts_with(&advice), "{found:?}");
        Ok(())
    })
    .unwrap();
    cluster.check_alive().unwrap();
}

#[test]
fn status_advises_force_recovery_when_a_voter_is_gone_for_good_and_it_works() {
    let mut cluster = Cluster::start(Options::new(WEIR)).unwrap();
    cluster.workers[0].connect().unwrap().batch_execute(SCHEMA).unwrap();
    let restarted = cluster.voters[1].listen().to_string();
    cluster.voters[1..].iter_mut().for_each(|voter| voter.power_off().unwrap());
    cluster.voters[1].start().unwrap();
    wait_for("advice", || {
        let status = String::from_utf8(cluster.command("status").output()?.stdout)?;
        ensure!(status.contains(&format!("run `weir force-recovery` on {restarted}.")), "{status}");
        Ok(())
    })
    .unwrap();
    let succeeds =
        |flags: &[&str]| cluster.command("status").args(flags).output().unwrap().status.success();
    assert_eq!([succeeds(&[]), succeeds(&["--json"])], [false, true]);
    assert!(cluster.command("force-recovery").arg(&restarted).status().unwrap().success());
    let mut client = cluster.workers[0].connect().unwrap();
    let vote = "INSERT INTO votes VALUES (0, 0) ON CONFLICT DO NOTHING";
    wait_for("a write", || Ok(client.batch_execute(vote)?)).unwrap();
    assert_eq!(lines(&mut client, "SELECT count(*) FROM votes"), ["501"]);
}

#[test]
fn the_lag_of_a_view_grows_while_the_log_stands_still() {
    let cluster = Cluster::start(Options { voters: 1, workers: 1, ..Options::new(WEIR) }).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(SCHEMA).unwrap();
    assert_eq!(lines(&mut client, "TABLE total"), ["500"]);
    cluster.voters[0].pause().unwrap();
    wait_for("the alert", || {
        let page = http_get(cluster.workers[0].http(), "/metrics/cluster")?;
        let lags = page.lines().filter(|it| it.starts_with("weir_cluster_view_lag_seconds{"));
        let mut lags = lags.filter_map(|it| it.rsplit(' ').next()?.parse::<f64>().ok());
        ensure!(lags.any(|seconds| seconds > 0.5), "{page}");
        Ok(())
    })
    .unwrap();
}

#[test]
fn the_log_can_be_json() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), Ports::claim(3).unwrap());
    let [listen, sql, http] = [0, 1, 2].map(|offset| ports.address(offset).to_string());
    let mut node = Command::new(WEIR);
    node.args(["node", "--log", &listen, "--listen", &listen, "--sql", &sql, "--http", &http]);
    node.arg("--dir").arg(folder.path()).env("WEIR_LOG_FORMAT", "json").env("WEIR_LOG", "info");
    let mut node = node.stderr(Stdio::piped()).spawn().unwrap();
    let first = BufReader::new(node.stderr.take().unwrap()).lines().next();
    node.kill().and_then(|()| node.wait()).unwrap();
    let first: serde_json::Value = serde_json::from_str(&first.unwrap().unwrap()).unwrap();
    assert_eq!([&first["level"], &first["message"]], ["INFO", "starting a voter"]);
    assert_eq!(first["address"], listen);
}
