//! What an operator has for finding out why the cluster is slow, and what a monitor may see of it.

use std::process::{Child, Command, Stdio};

use anyhow::{Context, ensure};
use weir_harness::{Cluster, Options, Ports, http_get, wait_for};

use crate::browser::Browser;
use crate::{WEIR, code, connect_as, lines};

const DENIED: &str = "<insufficient privilege>";

fn start(workers: usize) -> Cluster {
    let cluster = Cluster::start(Options { voters: 1, workers, ..Options::new(WEIR) }).unwrap();
    cluster.await_newest_format().unwrap();
    cluster
}

/// `costly` needs a second copy of the table that is written most. The others cost a write little or nothing.
#[test]
fn a_planted_costly_view_tops_the_list() {
    let cluster = start(3);
    let mut client = cluster.workers[0].connect().unwrap();
    for sql in [
        "CREATE TABLE stories (id int PRIMARY KEY, author int, score int, title text)",
        "CREATE TABLE votes (story int, voter int, note text, PRIMARY KEY (story, voter))",
        "INSERT INTO stories SELECT n, n % 5, 0, 'title' FROM generate_series(1, 50) n",
        "INSERT INTO votes SELECT n % 50 + 1, n, md5(n::text) FROM generate_series(1, 20000) n",
        "CREATE MATERIALIZED VIEW story WITH (key = 'id') AS SELECT id, title FROM stories",
        "CREATE MATERIALIZED VIEW counts WITH (key = 'story') AS SELECT story, count(*) FROM votes GROUP BY story",
        "CREATE MATERIALIZED VIEW costly WITH (key = 'voter') AS SELECT voter, story, note FROM votes",
        "CREATE MATERIALIZED VIEW ranking AS SELECT * FROM counts ORDER BY count DESC, story LIMIT 3",
    ] {
        client.batch_execute(sql).unwrap();
    }
    let top = |column| {
        format!("SELECT name FROM weir_views WHERE {column} > 0 ORDER BY {column} DESC LIMIT 1")
    };
    let client = std::cell::RefCell::new(client);
    let busy = || {
        let client = &mut *client.borrow_mut();
        client.batch_execute("UPDATE votes SET note = md5(note) WHERE story = 7").unwrap();
        client
            .batch_execute("INSERT INTO votes SELECT 9, max(voter) + 1 FROM votes WHERE story = 9")
            .unwrap();
        for read in
            ["story WHERE id = 7", "counts WHERE story = 7", "costly WHERE voter = 6", "ranking"]
        {
            client.batch_execute(&format!("SELECT * FROM {read}")).unwrap();
        }
    };
    wait_for("the costs", || {
        busy();
        let client = &mut *client.borrow_mut();
        let found = ["write_cost", "index_bytes"].map(|it| lines(client, &top(it)));
        ensure!(found == [["costly"]; 2], "{found:?}");
        let others = "SELECT name, write_cost > 0, memory_bytes > bytes, index_bytes FROM weir_views WHERE name IN ('story', 'ranking') ORDER BY 1";
        let others = lines(client, others);
        ensure!(others == ["ranking t t 0", "story f f 0"], "{others:?}");
        Ok(())
    })
    .unwrap();

    let browser = Browser::start().unwrap();
    browser.open(&format!("http://{}/", cluster.voters[0].http()));
    browser.wait("#views th:nth-child(6)", |titles| titles == ["Write cost"]);
    // The first figures push the table down, and a click that met them would leave this page.
    browser.wait("#views td:first-child", |names| names.len() == 4);
    browser.click("#views th:nth-child(6) button");
    browser.wait("#views td:first-child", |names| {
        busy();
        names.first().is_some_and(|it| it == "costly") && names[3] == "story"
    });
    browser.wait("#hottest tr", |keys| {
        busy();
        keys.iter().any(|it| it.starts_with("6costly"))
    });
    assert_eq!(browser.errors(), serde_json::json!([]));
}

#[test]
fn sizes_are_those_of_one_copy_and_add_up() {
    let cluster = start(4);
    let mut client = cluster.workers[0].connect().unwrap();
    // Random text takes about half its length on disk, or all of it.
    let fill = "CREATE TABLE t (id int PRIMARY KEY, body text); CREATE INDEX bodies ON t (body); CREATE TABLE none (); CREATE SEQUENCE s;
        INSERT INTO t SELECT n, (SELECT string_agg(md5(n || ' ' || part), '') FROM generate_series(1, 8) part) FROM generate_series(1, 10000) n;
        CREATE USER web";
    fill.split(';').for_each(|sql| client.batch_execute(sql).unwrap());
    let mut web = connect_as(&cluster.workers[1], "web");
    let sizes = "SELECT pg_table_size('t') BETWEEN 1.2e6 AND 3.5e6, pg_relation_size('t') = pg_table_size('t'::regclass::oid),
        pg_indexes_size('t') = pg_relation_size('bodies'), pg_indexes_size('t') > 1.2e6,
        pg_total_relation_size('t') = pg_table_size('t') + pg_indexes_size('t'),
        pg_database_size(current_database()) = (SELECT sum(pg_total_relation_size(oid)) FROM pg_class WHERE relkind = 'r'),
        pg_database_size('weir') = pg_tablespace_size('pg_default'),
        pg_total_relation_size('none'), pg_relation_size('s'), pg_relation_size('t', 'vm'), pg_relation_size(1), pg_relation_size(NULL)";
    wait_for("a flush", || {
        let found = lines(&mut web, sizes);
        ensure!(found == ["t t t t t t t 0 0 0 - -"], "{found:?}");
        Ok(())
    })
    .unwrap();
    let largest =
        "SELECT relname FROM pg_stat_user_tables ORDER BY pg_total_relation_size(relid) DESC";
    assert_eq!(lines(&mut web, largest), ["t", "none"]);
    let size: String =
        web.query_one("SELECT pg_size_pretty(pg_table_size($1::text))", &[&"t"]).unwrap().get(0);
    assert!(size.ends_with(" kB"), "{size}");
    assert_eq!(code(&mut web, "SELECT pg_table_size('missing')"), "42P01");
    assert_eq!(code(&mut client, "CREATE VIEW v AS SELECT pg_table_size('t')"), "0A000");
}

#[test]
fn a_monitor_sees_every_statement_and_no_row_or_password() {
    let cluster = start(2);
    let mut root = cluster.workers[0].connect().unwrap();
    let schema = "CREATE EXTENSION pg_stat_statements; CREATE TABLE t (id text PRIMARY KEY);
        CREATE MATERIALIZED VIEW open WITH (key = 'id') AS TABLE t; CREATE MATERIALIZED VIEW closed WITH (key = 'id') AS TABLE t;
        CREATE USER web; CREATE USER other; CREATE ROLE staff IN ROLE pg_monitor; CREATE USER watcher; GRANT staff TO watcher;
        GRANT SELECT ON t TO web, other; GRANT SELECT ON open TO watcher";
    schema.split(';').for_each(|sql| root.batch_execute(sql).unwrap());
    let [mut web, mut other, mut watcher] =
        ["web", "other", "watcher"].map(|it| connect_as(&cluster.workers[1], it));
    for worker in &cluster.workers {
        connect_as(worker, "web").batch_execute("SELECT * FROM t WHERE id = 'a'").unwrap();
    }
    other.batch_execute("SELECT * FROM t WHERE id = 'b'").unwrap();
    let listed = "SELECT pg_get_userbyid(userid), query, queryid IS NULL, calls,
            min_exec_time <= mean_exec_time AND mean_exec_time <= max_exec_time
        FROM pg_stat_statements WHERE userid IN (SELECT oid FROM pg_roles WHERE rolname IN ('web', 'other'))
            AND query !~ 'pg_|weir_' ORDER BY 1";
    let shape = "SELECT * FROM t WHERE id = ?";
    let both = [format!("other {shape} f 1 t"), format!("web {shape} f 2 t")];
    assert_eq!(lines(&mut watcher, listed), both);
    assert_eq!(lines(&mut web, listed), [format!("other {DENIED} t 1 t"), both[1].clone()]);
    assert_eq!(
        lines(&mut watcher, &format!("SELECT calls FROM weir_queries WHERE query = '{shape}'")),
        ["3"]
    );

    let last = "SELECT query FROM pg_stat_activity WHERE usename = 'other'";
    assert_eq!(lines(&mut web, last), [DENIED]);
    other.batch_execute("ALTER ROLE other PASSWORD 'secret'").unwrap();
    assert_eq!(lines(&mut watcher, last), ["ALTER ROLE other PASSWORD"]);
    wait_for("hot keys", || {
        ["open", "closed"].iter().try_for_each(|it| {
            root.batch_execute(&format!("SELECT * FROM {it} WHERE id = 'key'"))
        })?;
        let found = lines(&mut watcher, "SELECT name, value FROM weir_hot_keys ORDER BY 1");
        ensure!(found == [format!("closed {DENIED}"), "open key".into()], "{found:?}");
        Ok(())
    })
    .unwrap();
    assert_eq!(lines(&mut watcher, "SELECT name FROM weir_hot_keys WHERE value = 'key'"), ["open"]);
    for table in
        ["views", "health", "workers", "migrations", "subscriptions", "operators", "advice"]
    {
        watcher.batch_execute(&format!("TABLE weir_{table}")).unwrap();
        assert_eq!(code(&mut web, &format!("TABLE weir_{table}")), "42501");
    }
    for sql in ["TABLE weir_backup", "TABLE t", "SELECT pg_stat_statements_reset()"] {
        assert_eq!(code(&mut watcher, sql), "42501", "{sql}");
    }
    let members = "SELECT pg_get_userbyid(member), pg_has_role('watcher', 'pg_monitor', 'member') FROM pg_auth_members WHERE roleid = 3373";
    assert_eq!(lines(&mut web, members), ["staff t"]);
    assert_eq!(code(&mut root, "GRANT SELECT ON t TO pg_monitor"), "0A000");

    root.batch_execute(
        "SELECT pg_stat_statements_reset(oid, 0, 0) FROM pg_roles WHERE rolname = 'web'",
    )
    .unwrap();
    let altered = "other ALTER ROLE other PASSWORD ? f 1 t";
    let others = lines(&mut watcher, &format!("{listed}, 2"));
    assert_eq!(others, [altered, &both[0]]);
    root.batch_execute("SELECT pg_stat_statements_reset()").unwrap();
    assert_eq!(lines(&mut watcher, listed), [""; 0]);
    root.batch_execute("REVOKE pg_monitor FROM staff").unwrap();
    assert_eq!(code(&mut watcher, "TABLE weir_views"), "42501");
}

#[test]
fn statements_of_every_kind_are_counted() {
    let cluster = start(1);
    let mut root = cluster.workers[0].connect().unwrap();
    for (sql, shape) in [
        ("CREATE TABLE t (id int PRIMARY KEY)", "CREATE TABLE t (id int PRIMARY KEY)"),
        ("SELECT pg_sleep(0) FROM t", "SELECT pg_sleep(?) FROM t"),
        ("SELECT pg_notify('c', 'x')", "SELECT pg_notify(?, ...)"),
        ("SELECT pg_advisory_lock(7)", "SELECT pg_advisory_lock(?)"),
        ("TRUNCATE t", "TRUNCATE t"),
        ("CREATE USER web PASSWORD 'secret'", "CREATE USER web PASSWORD ?"),
    ] {
        root.batch_execute(sql).unwrap();
        let calls = format!("SELECT calls FROM pg_stat_statements WHERE query = '{shape}'");
        assert_eq!(lines(&mut root, &calls), ["1"], "{sql}");
    }
}

#[test]
fn slow_statements_are_logged_without_their_passwords() {
    let cluster = start(1);
    let worker = &cluster.workers[0];
    let mut root = worker.connect().unwrap();
    root.batch_execute(
        "CREATE USER web; CREATE TABLE t (id int PRIMARY KEY); GRANT SELECT ON t TO web",
    )
    .unwrap();
    root.batch_execute("CREATE MATERIALIZED VIEW v WITH (key = 'id') AS TABLE t").unwrap();
    let mut web = connect_as(worker, "web");
    let logged = |words: &str| {
        worker.log().lines().filter(|it| it.contains("was slow") && it.contains(words)).count()
    };
    let awaited = |words, count| {
        wait_for(words, || (logged(words) == count).then_some(()).with_context(|| worker.log()))
            .unwrap()
    };
    for sql in ["SET", "ALTER ROLE web SET", "ALTER SYSTEM SET"] {
        assert_eq!(code(&mut web, &format!("{sql} log_min_duration_statement = -1")), "42501");
    }
    assert_eq!(code(&mut root, "ALTER SYSTEM SET log_min_duration_statement = 'soon'"), "22023");

    web.batch_execute("SELECT pg_sleep(0.11)").unwrap();
    root.batch_execute("ALTER SYSTEM SET log_min_duration_statement = 100").unwrap();
    assert_eq!(lines(&mut web, "SHOW log_min_duration_statement"), ["100ms"]);
    web.batch_execute("SELECT pg_sleep(0.12)").unwrap();
    awaited("role=\"web\" database=\"weir\" statement=\"SELECT pg_sleep(0.12)\"", 1);
    root.batch_execute("ALTER ROLE web SET log_min_duration_statement = '1h'").unwrap();
    for reset in ["RESET log_min_duration_statement", "SET log_min_duration_statement TO DEFAULT"] {
        assert_eq!(code(&mut web, &format!("ALTER ROLE web {reset}")), "42501");
    }
    web.batch_execute("ALTER ROLE web RESET ALL").unwrap();
    web.batch_execute("SELECT pg_sleep(0.13)").unwrap();

    root.batch_execute("SET log_min_duration_statement = 0").unwrap();
    let hit = root.prepare("SELECT * FROM v WHERE id = $1").unwrap();
    (0..5000).for_each(|_| drop(root.query(&hit, &[&7]).unwrap()));
    root.batch_execute("SELECT count(*) FROM t -- one\n/* two */ WHERE true").unwrap();
    root.batch_execute("ALTER ROLE web PASSWORD 'secret'").unwrap();
    awaited("ALTER ROLE web PASSWORD", 1);
    assert_eq!(["FROM v WHERE", "WHERE true", "0.11)", "0.13)"].map(logged), [5000, 1, 0, 0]);
    assert!(!worker.log().contains("secret"));
}

#[test]
fn a_monitor_sees_hot_keys_only_of_a_view_that_it_can_reach() {
    let cluster = start(1);
    let mut root = cluster.workers[0].connect().unwrap();
    root.batch_execute(
        "CREATE USER exporter IN ROLE pg_monitor; CREATE SCHEMA auth; CREATE TABLE auth.tokens (token text PRIMARY KEY);
        CREATE MATERIALIZED VIEW auth.sessions WITH (key = 'token') AS TABLE auth.tokens;
        GRANT SELECT ON auth.sessions TO PUBLIC",
    )
    .unwrap();
    let mut exporter = connect_as(&cluster.workers[0], "exporter");
    let hit = root.prepare("SELECT * FROM auth.sessions WHERE token = $1").unwrap();
    for expected in ["<insufficient privilege>", "secret"] {
        let shown = wait_for("a hot key", || {
            (0..200).try_for_each(|_| root.query(&hit, &[&"secret"]).map(drop))?;
            lines(&mut exporter, "SELECT value FROM weir_hot_keys").pop().context("there is none")
        });
        assert_eq!(shown.unwrap(), expected);
        root.batch_execute("GRANT USAGE ON SCHEMA auth TO PUBLIC").unwrap();
    }
}

#[tokio::test]
async fn pipelined_writes_are_counted_though_they_commit_together() {
    let cluster = tokio::task::spawn_blocking(|| start(1)).await.unwrap();
    let url = format!("postgres://weir@{}/weir", cluster.workers[0].sql());
    let (client, connection) = tokio_postgres::connect(&url, postgres::NoTls).await.unwrap();
    tokio::spawn(connection);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    let (client, insert) = (&client, &client.prepare("INSERT INTO t VALUES ($1)").await.unwrap());
    let writes = (0..200).map(async |id: i32| client.execute(insert, &[&id]).await);
    futures::future::try_join_all(writes).await.unwrap();
    let calls =
        client.query_one("SELECT calls FROM pg_stat_statements WHERE query ~ '^INSERT'", &[]);
    assert_eq!(calls.await.unwrap().get::<_, i64>(0), 200);
}

struct Exporter(Child);

impl Drop for Exporter {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn postgres_exporter_scrapes_as_a_monitor_with_no_error() {
    let (cluster, ports) = (start(1), Ports::claim(1).unwrap());
    let schema = "CREATE USER exporter IN ROLE pg_monitor; CREATE TABLE t AS SELECT 1 AS id";
    cluster.workers[0].connect().unwrap().batch_execute(schema).unwrap();
    let mut command = Command::new("prometheus-postgres-exporter");
    let url = format!("postgresql://exporter@{}/weir?sslmode=disable", cluster.workers[0].sql());
    command.env("DATA_SOURCE_NAME", url).arg(format!("--web.listen-address={}", ports.address(0)));
    let mut exporter = Exporter(
        command.stderr(Stdio::piped()).spawn().expect("run `scripts/prerequisites monitoring`"),
    );
    let page = wait_for("the exporter", || http_get(ports.address(0), "/metrics")).unwrap();
    let log = exporter.0.stderr.take().unwrap();
    drop(exporter);
    let log = std::io::read_to_string(log).unwrap();
    assert!(!log.contains("err=") && !log.contains("level=error"), "{log}");
    for sample in [
        "pg_up 1",
        "pg_exporter_last_scrape_error 0",
        "pg_database_size_bytes{datname=\"weir\"",
        "pg_stat_activity_count{",
    ] {
        assert!(page.lines().any(|it| it.starts_with(sample)), "{sample}");
    }
    assert!(
        page.lines().all(|it| !it.starts_with("pg_scrape_collector_success") || it.ends_with(" 1"))
    );
}

#[test]
fn the_alerts_are_valid_and_name_only_metrics_that_there_are() {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/alerts.yml");
    let checked = Command::new("promtool").args(["check", "rules", file]).output();
    let checked = checked.expect("run `scripts/prerequisites monitoring`");
    assert!(checked.status.success(), "{checked:?}");

    let cluster = start(1);
    let (voter, worker) = (&cluster.voters[0], &cluster.workers[0]);
    worker.connect().unwrap().batch_execute("CREATE MATERIALIZED VIEW v AS SELECT 1").unwrap();
    let pages = [(voter, "/metrics"), (worker, "/metrics"), (voter, "/metrics/cluster")];
    let pages = pages.map(|(node, path)| http_get(node.http(), path).unwrap()).concat();
    let is_part = |it: char| it.is_ascii_alphanumeric() || it == '_';
    let alerts = std::fs::read_to_string(file).unwrap();
    let expressions = alerts.lines().filter(|it| it.trim().starts_with("expr:"));
    for name in
        expressions.flat_map(|it| it.split(|it| !is_part(it))).filter(|it| it.starts_with("weir_"))
    {
        assert!(pages.lines().any(|it| it.split(|it| !is_part(it)).next() == Some(name)), "{name}");
    }
    for node in [voter, worker] {
        let value = |name| node.metrics().unwrap().get(&format!("weir_{name}_bytes")).unwrap();
        assert!((1e6..value("memory_limit")).contains(&value("memory_resident")));
        assert!((1.0..value("disk_size")).contains(&value("disk_free")));
    }
}
