//! A cluster of release 0.2 is stopped, and started on this build. The two share no cluster.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use weir_harness::{Cluster, Node, Options, http_get, wait_for};

use crate::{RELEASE_0_2, RELEASE_0_3, WEIR, code_of};

const REFUSED: &str = "is refused: it runs release 0.2";
const NOTES: &str =
    "CREATE TABLE notes (id int PRIMARY KEY, topic int); CREATE INDEX ON notes (topic);
    INSERT INTO notes SELECT n, 1 FROM generate_series(1, 100) n";

/// A cluster of release 0.2, with so many voters and as many workers, that has run `script`.
fn of_0_2(size: usize, script: &str) -> Result<Cluster> {
    let options = Options { voters: size, workers: size, ..Options::new(&*RELEASE_0_2) };
    let cluster = Cluster::start(options)?;
    cluster.workers[0].connect()?.batch_execute(script)?;
    Ok(cluster)
}

/// Kills every node, and then starts them all as `binary`.
fn restart_all(cluster: &mut Cluster, binary: impl AsRef<Path>) -> Result<()> {
    let mut nodes = Vec::from_iter(cluster.workers.iter_mut().chain(&mut cluster.voters));
    nodes.iter_mut().try_for_each(|node| node.kill())?;
    nodes.iter_mut().try_for_each(|node| node.start_as(binary.as_ref()))
}

fn replace(node: &mut Node, binary: impl AsRef<Path>) -> Result<()> {
    node.kill()?;
    node.start_as(binary.as_ref())
}

/// Waits until the `weir status --json` of this build has `words`.
fn until_status_has(cluster: &Cluster, words: &str) -> Result<()> {
    wait_for(words, || {
        let mut status = Command::new(WEIR);
        let said = status.args(cluster.command("status").get_args()).arg("--json").output()?;
        let said = serde_json::from_slice::<serde_json::Value>(&said.stdout)?.to_string();
        said.contains(words).then_some(()).context(said)
    })
}

fn notes_at(worker: &Node) -> Result<u64> {
    worker.wait_ready()?;
    Ok(worker.connect()?.execute("SELECT FROM notes WHERE topic = 1", &[])?)
}

/// A cluster that has run `script` as release 0.2, and is healthy again as this one.
fn upgraded(script: &str) -> Result<Cluster> {
    let mut cluster = of_0_2(1, script)?;
    restart_all(&mut cluster, WEIR)?;
    until_status_has(&cluster, r#""healthy":true,"leader""#)?;
    Ok(cluster)
}

#[test]
fn a_node_of_0_2_is_refused_by_name_and_nothing_is_lost_by_trying() -> Result<()> {
    let mut cluster = of_0_2(3, NOTES)?;
    until_status_has(&cluster, &format!("voter {} {REFUSED}", cluster.voters[0].listen()))?;
    for node in [&mut cluster.workers[2], &mut cluster.voters[2]] {
        replace(node, WEIR)?;
        wait_for("the refusal", || node.log().contains(REFUSED).then_some(()).context("none"))?;
    }
    wait_for("the others to go on", || {
        let insert = "INSERT INTO notes VALUES (101, 1) ON CONFLICT DO NOTHING";
        Ok(cluster.workers[0].connect()?.batch_execute(insert)?)
    })?;
    assert!(http_get(cluster.workers[2].http(), "/ready").is_err());

    restart_all(&mut cluster, WEIR)?;
    for worker in &cluster.workers {
        assert_eq!(notes_at(worker)?, 101);
    }
    Ok(())
}

#[test]
fn a_cluster_of_0_3_that_an_absent_worker_keeps_in_format_2_is_verified_without_it() -> Result<()> {
    let mut cluster = of_0_2(3, NOTES)?;
    let mut absent = cluster.workers.remove(2);
    restart_all(&mut cluster, &*RELEASE_0_3)?;
    assert_eq!(notes_at(&cluster.workers[1])?, 100);
    absent.kill()?;

    replace(&mut cluster.workers[0], WEIR)?;
    let mut client = wait_for("a session", || cluster.workers[0].connect())?;
    assert_eq!(code_of(&mut client, "TABLE notes").as_deref(), Some("57P03"));
    cluster.workers[1].connect()?.batch_execute("INSERT INTO notes VALUES (101, 1)")?;
    until_status_has(&cluster, r#""format":2"#)?;

    for voter in &mut cluster.voters {
        replace(voter, WEIR)?;
        voter.wait_ready()?;
    }
    assert_eq!(notes_at(&cluster.workers[0])?, 101);
    assert_eq!(code_of(&mut client, "TABLE notes"), None);
    absent.start()?;
    until_status_has(&cluster, &format!("worker {} {REFUSED}", absent.listen()))
}

#[test]
fn a_view_whose_new_plan_is_cancelled_is_refused_alone_until_it_is_replaced() -> Result<()> {
    let waves =
        "MATERIALIZED VIEW waves WITH (key = 'wave') AS SELECT sin(id) AS wave, id FROM notes";
    let more = "INSERT INTO notes SELECT n, 2 FROM generate_series(101, 20000) n";
    let mut cluster = of_0_2(1, &format!("{NOTES}; {more}"))?;
    for statement in [&format!("CREATE {waves}"), "ALTER SYSTEM SET weir.max_backfill_rate = 1"] {
        cluster.workers[0].connect()?.batch_execute(statement)?;
    }
    restart_all(&mut cluster, WEIR)?;
    let mut client = wait_for("a session", || cluster.workers[0].connect())?;
    let id: i64 = wait_for("the new plan's backfill", || {
        Ok(client.query_one("SELECT DISTINCT id FROM weir_migrations", &[])?.get(0))
    })?;
    let read = "SELECT FROM waves WHERE wave = sin(7)";
    assert_eq!(code_of(&mut client, read).as_deref(), Some("57P03"));

    client.batch_execute(&format!("CALL weir_cancel_migration({id})"))?;
    assert_eq!(notes_at(&cluster.workers[0])?, 100);
    assert_eq!(code_of(&mut client, read).as_deref(), Some("57014"));
    until_status_has(&cluster, "view public.waves cannot be read")?;
    client.batch_execute("ALTER SYSTEM SET weir.max_backfill_rate = 0")?;
    client.batch_execute(&format!("CREATE OR REPLACE {waves}"))?;
    ensure!(client.execute(read, &[])? == 1);
    Ok(())
}

#[test]
fn an_upgraded_cluster_is_healthy_only_once_its_views_have_their_new_plans() -> Result<()> {
    let cluster = upgraded(
        "CREATE VIEW v AS SELECT x::bigint AS wide, x FROM (VALUES (1)) one (x) GROUP BY ROLLUP (x::bigint, x)",
    )?;
    let subtotals = cluster.workers[0].connect()?.query("SELECT FROM v WHERE x IS NULL", &[])?;
    assert_eq!(subtotals.len(), 2);
    Ok(())
}

#[test]
fn what_release_0_2_has_computed_by_the_c_library_goes_on_working() -> Result<()> {
    let function = "CREATE OR REPLACE FUNCTION digits(x float8) RETURNS float8 LANGUAGE sql IMMUTABLE AS 'SELECT log10(x)'";
    let cluster = upgraded(&format!(
        "{function};
        CREATE TABLE posts (votes int PRIMARY KEY, rank float8 CHECK (rank = log10(votes)) CHECK (rank = digits(votes)));
        CREATE INDEX ON posts (digits(rank + 1)); CREATE INDEX ON posts (rank) WHERE digits(votes) > 1;
        CREATE TABLE same (n int, y float8 CHECK (y IS NOT DISTINCT FROM log10(n)));
        CREATE TABLE among (n int, y float8 CHECK (y = ANY (ARRAY[-1, log10(n)])));
        CREATE TABLE unless (n int, y float8 CHECK (nullif(y, log10(n)) IS NULL));
        INSERT INTO posts SELECT n, log10(n) FROM generate_series(1, 500) n"
    ))?;
    let mut client = cluster.workers[0].connect()?;
    for statement in [
        "INSERT INTO posts SELECT n, log10(n) FROM generate_series(501, 1000) n",
        "INSERT INTO same SELECT n, log10(n) FROM generate_series(1, 1000) n",
        "INSERT INTO among SELECT n, log10(n) FROM generate_series(1, 1000) n",
        "INSERT INTO unless SELECT n, log10(n) FROM generate_series(1, 1000) n",
        "UPDATE posts SET rank = digits(votes)",
        function,
        "ALTER TABLE posts ALTER votes TYPE bigint",
    ] {
        client.batch_execute(statement).context(statement)?;
    }
    let test = "WHERE rank = log10(votes)";
    let found = client.execute(&format!("SELECT FROM posts {test}"), &[])?;
    assert_eq!(client.execute(&format!("UPDATE posts SET rank = rank {test}"), &[])?, found);
    Ok(())
}

#[test]
fn a_view_of_0_3_that_would_print_a_type_as_its_oid_is_refused_until_it_is_replaced() -> Result<()>
{
    let views = ["VIEW plain", "MATERIALIZED VIEW kept"];
    let create = |view| format!("CREATE OR REPLACE {view} AS SELECT id, kind::text FROM kinds");
    let mut cluster =
        Cluster::start(Options { workers: 1, voters: 1, ..Options::new(&*RELEASE_0_3) })?;
    cluster.workers[0].connect()?.batch_execute(&format!(
        "CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE kinds (id int PRIMARY KEY, kind regtype);
        INSERT INTO kinds VALUES (1, 'int'), (2, 'mood'::regtype); {};
        CREATE VIEW above AS TABLE kept; CREATE VIEW known AS SELECT pg_typeof(id)::text FROM kinds",
        views.map(create).join("; ")
    ))?;
    restart_all(&mut cluster, WEIR)?;
    cluster.wait_healthy()?;
    let mut client = cluster.workers[0].connect()?;
    client.batch_execute("TABLE known")?;
    for is_replaced in [false, true] {
        for (view, id) in ["plain", "kept", "above"].into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
            let error =
                client.batch_execute(&format!("SELECT kind FROM {view} WHERE id = {id}")).err();
            let code = error.as_ref().and_then(|it| it.code()).map(|it| it.code());
            assert_eq!(code, (!is_replaced || id == 2).then_some("0A000"), "{view}, {id}");
        }
        views.into_iter().try_for_each(|view| client.batch_execute(&create(view)))?;
    }
    Ok(())
}

#[test]
fn a_check_of_0_3_that_would_test_a_type_by_its_oid_refuses_writes_until_it_is_replaced()
-> Result<()> {
    let check = "CONSTRAINT sad CHECK (kind::text <> 'mood')";
    let mut cluster =
        Cluster::start(Options { workers: 1, voters: 1, ..Options::new(&*RELEASE_0_3) })?;
    cluster.workers[0].connect()?.batch_execute(&format!(
        "CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE kinds (id int PRIMARY KEY, kind regtype, {check});
        INSERT INTO kinds VALUES (1, 'int'), (2, 'text')"
    ))?;
    restart_all(&mut cluster, WEIR)?;
    cluster.wait_healthy()?;
    let mut client = cluster.workers[0].connect()?;
    for write in [
        "INSERT INTO kinds VALUES (3, 'mood'::regtype)",
        "UPDATE kinds SET kind = 'mood'::regtype",
        "WITH new AS (INSERT INTO kinds VALUES (3, 'mood'::regtype) RETURNING id) TABLE new",
        "COPY kinds FROM STDIN",
    ] {
        let error = client.prepare(write).err().context(write)?;
        assert_eq!(error.code().map(|it| it.code()), Some("0A000"), "{write}");
    }
    client.batch_execute("DELETE FROM kinds WHERE id = 2")?;
    client.batch_execute(&format!("ALTER TABLE kinds DROP CONSTRAINT sad, ADD {check}"))?;
    client.batch_execute("INSERT INTO kinds VALUES (3, 'bool')")?;
    ensure!(client.batch_execute("INSERT INTO kinds VALUES (4, 'mood'::regtype)").is_err());
    Ok(())
}
