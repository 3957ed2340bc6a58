//! Making a subscription: who may, how it logs in, and what becomes of its password.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use weir_harness::{Ports, connect, http_get, wait_for};
use weir_net::Tls;

use crate::{Pair, WEIR, answer, small, start_postgres};

const PASSWORD: &str = "hunter2";

#[test]
fn a_subscription_that_cannot_work_leaves_nothing_behind() {
    let mut pair = Pair::apart(small(), "CREATE TABLE notes (id int PRIMARY KEY)");
    let create = &pair.subscription();
    pair.refused(create, "42704");
    pair.there("CREATE PUBLICATION site FOR ALL TABLES WITH (publish = 'insert')");
    pair.refused(create, "55000");
    pair.there("DROP PUBLICATION site; CREATE PUBLICATION site FOR ALL TABLES");
    pair.refused(&create.replace("/weir'", "/nowhere'"), "08006");
    pair.refused(&create.replace("/weir'", "/weir?sslmode=require'"), "08006");
    pair.refused(&create.replace("postgres://", ""), "42601");
    pair.refused(&format!("{create} WITH (copy_data = false)"), "0A000");
    pair.refused(&format!("SELECT 1; {create}"), "25001");
    pair.here("CREATE TABLE notes (id int); CREATE ROLE app CREATEDB");
    pair.refused(create, "42P07");
    pair.here("DROP TABLE notes; SET ROLE app");
    for sql in [create, "DROP SUBSCRIPTION site", "TABLE weir_subscriptions"] {
        pair.refused(sql, "42501");
    }
    pair.here("RESET ROLE");
    pair.there(
        "SELECT pg_create_physical_replication_slot('taken' || n) FROM generate_series(1, 10) n",
    );
    assert!(pair.refused(create, "55000").contains("slots"));
    assert_eq!(pair.here("SELECT name FROM weir_subscriptions UNION SELECT tablename FROM pg_tables WHERE schemaname = 'public'"), "");

    // A slot waits for open transactions, so this one is sure to be there to cancel.
    pair.there("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
    pair.there("BEGIN; INSERT INTO notes VALUES (1)");
    let mut maker = pair.cluster.workers[0].connect().unwrap();
    let (token, sql) = (maker.cancel_token(), create.clone());
    let making = std::thread::spawn(move || answer(&mut maker, &sql));
    pair.await_answer("SELECT state FROM weir_subscriptions", "copying");
    token.cancel_query(postgres::NoTls).unwrap();
    assert_eq!(making.join().unwrap().unwrap_err().code().code(), "57014");
    assert_eq!(
        pair.there("COMMIT; TABLE pg_replication_slots") + &pair.here("TABLE weir_subscriptions"),
        ""
    );

    pair.subscribe();
    pair.refused(create, "42710");
}

/// Makes two authorities, and has the upstream take the role `follower` only under a certificate of the first.
fn demand_tls(pair: &mut Pair, ours: &Path, others: &Path) {
    for certs in [ours, others] {
        assert!(
            Command::new(WEIR)
                .args(["certs", "127.0.0.1", "--dir"])
                .arg(certs)
                .output()
                .unwrap()
                .status
                .success()
        );
    }
    for (from, to) in [(Tls::CERTIFICATE, "server.crt"), (Tls::KEY, "server.key")] {
        pair.postgres
            .write_file(to, std::fs::read(ours.join("127.0.0.1").join(from)).unwrap())
            .unwrap();
    }
    pair.postgres
        .write_file(
            "pg_hba.conf",
            "host all weir all trust\nhostssl all follower all scram-sha-256\n",
        )
        .unwrap();
    pair.there("ALTER SYSTEM SET ssl = on");
    pair.postgres.crash();
    pair.postgres.restart().unwrap();
    pair.upstream = pair.postgres.connect().unwrap();
}

#[test]
fn it_logs_in_by_scram_under_tls_and_never_shows_its_password() {
    let mut pair = Pair::apart(
        small(),
        &format!(
            "CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1); CREATE PUBLICATION site FOR ALL TABLES;
             CREATE ROLE follower LOGIN REPLICATION PASSWORD '{PASSWORD}'; GRANT SELECT ON notes TO follower"
        ),
    );
    let dir = tempfile::tempdir().unwrap();
    let [ours, others] = ["ours", "others"].map(|name| dir.path().join(name));
    demand_tls(&mut pair, &ours, &others);

    let options =
        format!("/weir?sslmode=verify-full&sslrootcert={}'", ours.join(Tls::AUTHORITY).display());
    let create = pair
        .subscription()
        .replace("weir@", &format!("follower:{PASSWORD}@"))
        .replace("/weir'", &options);
    let mut shown = String::new();
    let mistakes = [
        ("/ours/", "/others/"),
        ("@127.0.0.1", "@localhost"),
        ("verify-full", "disable"),
        ("2@", "22@"),
    ];
    for (right, wrong) in mistakes {
        shown += &pair.refused(&create.replace(right, wrong), "08006");
    }
    shown += &pair.refused(&create.replace("CONNECTION", ""), "42601");
    let mut maker = pair.cluster.workers[0].connect().unwrap();
    answer(&mut maker, &create).unwrap();
    let role = "usename = 'follower'";
    pair.there(&format!("ALTER ROLE follower PASSWORD '{PASSWORD}b'"));
    pair.there(&format!("INSERT INTO notes VALUES (2); SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE {role}"));
    pair.await_answer(
        "SELECT last_error LIKE '%password authentication failed%' FROM weir_subscriptions",
        "t",
    );
    pair.here(
        &create.replace("CREATE", "ALTER").replace("2@", "2b@").replace("PUBLICATION site", ""),
    );
    pair.assert_same(&["notes"]);

    shown += &pair.here("TABLE weir_subscriptions; TABLE pg_stat_activity; TABLE weir_queries; TABLE pg_subscription");
    let worker = &pair.cluster.workers[0];
    shown += &(http_get(worker.http(), "/api/overview").unwrap()
        + &worker.log()
        + &pair.cluster.voters[0].log());
    assert!(shown.contains("CREATE SUBSCRIPTION site") && !shown.contains(PASSWORD), "{shown}");

    // The nodes keep it on disk, where only their own user can read it.
    let mut search = Command::new("grep");
    let found = search.args(["-rlF", PASSWORD]).args([worker.dir(), pair.cluster.voters[0].dir()]);
    let files = String::from_utf8(found.output().unwrap().stdout).unwrap();
    let modes =
        Vec::from_iter(files.lines().flat_map(std::fs::metadata).map(|it| it.mode() & 0o077));
    assert!(!files.is_empty() && modes.iter().all(|&mode| mode == 0), "{files}: {modes:?}");

    // A backup has the tables, and nothing of the subscription.
    let (restored, _) = pair.backed_up_and_restored();
    let sql = "INSERT INTO notes VALUES (3); TABLE notes; TABLE weir_subscriptions";
    assert_eq!(answer(&mut restored.workers[0].connect().unwrap(), sql).unwrap(), "1\n2\n3");
}

/// Stops `weir up`, even after a panic.
struct Up(Child);
impl Drop for Up {
    fn drop(&mut self) {
        let _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
        let _ = self.0.wait();
    }
}

#[test]
fn up_follows_a_database_with_no_superuser_and_breaks_none_of_its_writes() {
    let (mut postgres, dir, ports) =
        (start_postgres(), tempfile::tempdir().unwrap(), Ports::claim(21).unwrap());
    postgres.write_file("pg_hba.conf", "host all weir all trust\nhost all app all md5\n").unwrap();
    postgres.crash();
    postgres.restart().unwrap();
    let upstream = &mut postgres.connect().unwrap();
    let site = "SET password_encryption = md5; CREATE ROLE app LOGIN REPLICATION PASSWORD 'it''s a/b@c'; ALTER DATABASE weir OWNER TO app;
        SET ROLE app; CREATE TABLE tags (name text); INSERT INTO tags VALUES ('a'), ('b')";
    upstream.batch_execute(site).unwrap();

    let mut command = Command::new(WEIR);
    command
        .args(["up", "--workers", "1", "--log-nodes", "1", "--memory", "256MiB", "--dir"])
        .arg(dir.path());
    command.args([
        "--port",
        &ports.address(0).port().to_string(),
        "--follow",
        &format!("postgres://app@{}/weir", postgres.sql()),
    ]);
    command.env("PGPASSWORD", "it's a/b@c").stdout(Stdio::piped());
    for change in ["DELETE FROM tags WHERE name = 'a'", "UPDATE tags SET name = 'c'"] {
        let mut up = Up(command.spawn().unwrap());
        assert!(
            BufReader::new(up.0.stdout.take().unwrap())
                .lines()
                .any(|line| line.unwrap().starts_with("ready"))
        );
        let weir = &mut connect(ports.address(0)).unwrap();
        upstream.batch_execute(change).unwrap();
        assert_eq!(answer(weir, "TABLE tags"), answer(upstream, "TABLE tags"));
        if change.starts_with("UPDATE") {
            upstream
                .batch_execute("CREATE TABLE later (n int); INSERT INTO later VALUES (1), (2)")
                .unwrap();
            wait_for("the new table", || Ok(answer(weir, "TABLE later")?)).unwrap();
            upstream.batch_execute("DELETE FROM later WHERE n = 1").unwrap();
            answer(weir, "DROP SUBSCRIPTION upstream").unwrap();
            assert_eq!(answer(weir, "TABLE later").unwrap(), "2");
        }
    }
    // The same command line still starts it after the cutover.
    let mut up = Up(command.spawn().unwrap());
    assert!(
        BufReader::new(up.0.stdout.take().unwrap())
            .lines()
            .any(|line| line.unwrap().starts_with("ready"))
    );
    assert_eq!(answer(upstream, "TABLE pg_publication; TABLE pg_replication_slots").unwrap(), "");
}

#[test]
fn up_says_which_collation_it_lacks_until_it_is_asked_for_c() {
    let (postgres, dir, ports) =
        (start_postgres(), tempfile::tempdir().unwrap(), Ports::claim(21).unwrap());
    let tags =
        r#"CREATE TABLE tags (name text COLLATE "en-x-icu"); INSERT INTO tags VALUES ('a'), ('B')"#;
    postgres.connect().unwrap().batch_execute(tags).unwrap();
    for (flags, least) in [(&[][..], None), (&["--collation", "C"], Some("B")), (&[], Some("B"))] {
        let mut command = Command::new(WEIR);
        command
            .args(["up", "--workers", "1", "--log-nodes", "1", "--memory", "256MiB", "--dir"])
            .arg(dir.path());
        command.args(["--port", &ports.address(0).port().to_string()]).args(flags);
        command.args(["--follow", &format!("postgres://weir@{}/weir", postgres.sql())]);
        let mut up = Up(command.stdout(Stdio::piped()).spawn().unwrap());
        let lines = BufReader::new(up.0.stdout.take().unwrap()).lines().map(Result::unwrap);
        let said = String::from_iter(lines.take_while(|line| !line.starts_with("ready")));
        assert_eq!(
            said.contains("en-x-icu") && said.contains("--collation C"),
            least.is_none(),
            "{said}"
        );
        let found = answer(&mut connect(ports.address(0)).unwrap(), "SELECT min(name) FROM tags");
        assert_eq!(found.as_deref().map_err(|it| it.code().code()), least.ok_or("0A000"));
    }
}

#[test]
fn a_cancelled_subscription_leaves_no_table_though_some_were_whole() {
    let mut pair = Pair::apart(
        small(),
        "CREATE TABLE a AS SELECT 1 AS n; CREATE TABLE b AS TABLE a; CREATE PUBLICATION site FOR ALL TABLES",
    );
    let [mut first, mut second, mut third] = [(); 3].map(|()| pair.postgres.connect().unwrap());
    let begin = |client: &mut _| answer(client, "BEGIN; SELECT pg_current_xact_id()").unwrap();
    let awaited = "SELECT transactionid FROM pg_locks WHERE NOT granted";
    // A new slot waits for two generations of transactions. The third keeps its lock through the copy.
    let mut xid = begin(&mut first);
    let (mut maker, create) = (pair.cluster.workers[0].connect().unwrap(), pair.subscription());
    let (token, making) =
        (maker.cancel_token(), std::thread::spawn(move || answer(&mut maker, &create)));
    pair.await_there(awaited, &xid);
    xid = begin(&mut second);
    answer(&mut first, "COMMIT").unwrap();
    pair.await_there(awaited, &xid);
    answer(&mut third, "BEGIN; LOCK b").unwrap();
    answer(&mut second, "COMMIT").unwrap();
    pair.await_state("a", "following");
    token.cancel_query(postgres::NoTls).unwrap();
    assert_eq!(making.join().unwrap().unwrap_err().code().code(), "57014");
    pair.refused("TABLE a", "42P01");
}

#[test]
fn up_obeys_the_options_that_it_is_resumed_with() {
    let (postgres, dir, ports) =
        (start_postgres(), tempfile::tempdir().unwrap(), Ports::claim(21).unwrap());
    let mut upstream = postgres.connect().unwrap();
    upstream.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    for (options, flags, is_taken) in [
        ("", &[][..], true),
        ("?sslmode=verify-full", &[], false),
        ("", &["--publication", "other"], false),
        ("?application_name=anew", &[], true),
    ] {
        let mut command = Command::new(WEIR);
        command
            .args(["up", "--workers", "1", "--log-nodes", "1", "--memory", "256MiB", "--dir"])
            .arg(dir.path());
        command.args(["--port", &ports.address(0).port().to_string()]).args(flags);
        command.args(["--follow", &format!("postgres://weir@{}/weir{options}", postgres.sql())]);
        let mut up = Up(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(up.0.stdout.take().unwrap()).lines();
        assert_eq!(
            lines.any(|line| line.unwrap().starts_with("ready")),
            is_taken,
            "{options} {flags:?}"
        );
        if let Some((_, name)) = options.split_once("application_name=") {
            wait_for("the new connection", || {
                anyhow::ensure!(
                    answer(&mut upstream, "SELECT application_name FROM pg_stat_replication")?
                        == name
                );
                Ok(())
            })
            .unwrap();
        }
    }
}
