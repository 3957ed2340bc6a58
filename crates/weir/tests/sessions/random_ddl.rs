//! Whatever a plain role does to its schema, no node panics, and the result outlasts a restart and a restore.

use std::process::Command;

use weir_harness::{Cluster, random_ddl};

use crate::client::Client;

/// The definitions in a cluster, and the rows of its tables.
fn contents(cluster: &Cluster) -> Vec<String> {
    let mut client = Client::connect(cluster.workers[0].sql());
    let tables =
        ["public", "s"].map(|schema| ["t1", "t2", "t3"].map(|it| format!("{schema}.{it}")));
    let is_table = |name: &&String| {
        client
            .ask(&format!("SELECT relkind FROM pg_class WHERE oid = '{name}'::regclass"))
            .starts_with("(r)")
    };
    let tables = Vec::from_iter(tables.as_flattened().iter().filter(is_table).map(String::as_str));
    let all = tables.into_iter().chain(["pg_tables", "pg_views", "pg_matviews", "pg_indexes"]);
    all.map(|name| client.ask(&format!("SELECT r::text FROM {name} r ORDER BY 1"))).collect()
}

#[test]
fn random_changes_by_a_plain_role_outlast_a_restart_and_a_restore() {
    for seed in 0..std::env::var("WEIR_SEEDS").map_or(2, |count| count.parse().unwrap()) {
        let (mut source, copy) = (crate::cluster(), crate::cluster());
        Client::connect(source.workers[0].sql())
            .must("CREATE ROLE app LOGIN; ALTER DATABASE weir OWNER TO app");
        let mut app = Client::connect_as(source.workers[0].sql(), "app");
        app.must("SET search_path = public, s");
        for (nth, sql) in random_ddl(seed).take(1000).enumerate() {
            let reply = app.ask(&if nth % 3 == 0 { format!("{sql}; SELECT") } else { sql.clone() });
            let is_clean = !["XX000", "57P03", "40001"]
                .iter()
                .any(|code| reply.contains(&format!("ERROR {code}")));
            assert!(is_clean && reply.ends_with("ready I"), "seed {seed}: {sql}: {reply}");
        }
        let (expected, folder) = (contents(&source), tempfile::tempdir().unwrap());
        assert!(!expected.concat().contains("ERROR"), "seed {seed}: {expected:?}");
        source.workers[0].kill().and_then(|()| source.workers[0].start()).unwrap();
        source.workers[0].wait_ready().and_then(|()| source.wait_healthy()).unwrap();
        for (verb, cluster) in [("backup", &source), ("restore", &copy)] {
            let url = format!("--url=postgresql://weir@{}/weir", cluster.workers[0].sql());
            let mut command = Command::new(env!("CARGO_BIN_EXE_weir"));
            let output = command.args([verb, &url]).arg(folder.path()).output().unwrap();
            assert!(output.status.success(), "seed {seed}: {output:?}");
            assert_eq!(contents(cluster), expected, "seed {seed}: after the {verb}");
        }
    }
}
