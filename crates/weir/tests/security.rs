//! Certificates, passwords, grants and limits, on real processes.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::Arc;

use base64::{Engine, prelude::BASE64_STANDARD};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit, setrlimit};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::{Client, Config, Error, NoTls};
use tokio_rustls::{TlsConnector, client::TlsStream};
use weir_harness::{Cluster, Options, wait_for};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const DENIED: &str = "42501";
const SITE: &str = "
    CREATE TABLE users (id serial PRIMARY KEY, name text, secret text);
    INSERT INTO users (name, secret) VALUES ('ada', 'hidden');
    CREATE MATERIALIZED VIEW names WITH (key = 'id') AS SELECT id, name FROM users;
    CREATE ROLE web LOGIN PASSWORD 'correct horse';
    GRANT SELECT ON names TO web";

/// What `weir certs` makes for nodes on loopback.
struct Certs(TempDir);

impl Certs {
    fn new() -> Certs {
        let dir = tempfile::tempdir().unwrap();
        // The second run must sign with the authority that the first one made.
        for hosts in [&[][..], &["127.0.0.1,localhost"]] {
            printed(Command::new(WEIR).args(["certs", "--dir"]).arg(dir.path()).args(hosts));
        }
        Certs(dir)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn cluster(&self) -> Cluster {
        Cluster::start(Options { certs: Some(self.path("127.0.0.1")), voters: 3, ..small() })
            .unwrap()
    }

    /// Runs `sql` by psql, which checks the server's certificate.
    fn psql(&self, address: SocketAddr, settings: &str, sql: &str) -> Command {
        let (port, authority) = (address.port(), self.path("ca.crt"));
        let mut psql = Command::new("psql");
        psql.args(["-XwAt", "-c", sql]).arg(format!(
            "host=localhost hostaddr=127.0.0.1 port={port} dbname=weir sslmode=verify-full \
             sslrootcert={} {settings}",
            authority.display()
        ));
        psql
    }

    /// The settings with which psql shows the operator's certificate.
    fn operator(&self) -> String {
        let (certificate, key) = (self.path("operator/weir.crt"), self.path("operator/weir.key"));
        format!("user=weir sslcert={} sslkey={}", certificate.display(), key.display())
    }

    /// A handshake that shows no certificate.
    async fn encrypt(&self, socket: TcpStream) -> TlsStream<TcpStream> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(self.path("ca.crt")).unwrap()).unwrap();
        #[expect(
            deprecated,
            reason = "ring has no post-quantum key exchange, but is easy to build"
        )]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let config = rustls::ClientConfig::builder_with_provider(provider);
        let config = config.with_safe_default_protocol_versions().unwrap();
        let config = config.with_root_certificates(roots).with_no_client_auth();
        let connector = TlsConnector::from(Arc::new(config));
        connector.connect("127.0.0.1".try_into().unwrap(), socket).await.unwrap()
    }

    async fn connect(&self, at: SocketAddr, user: &str, password: &str) -> Result<Client, Error> {
        let mut socket = TcpStream::connect(at).await.unwrap();
        socket.write_all(&[0, 0, 0, 8, 4, 210, 22, 47]).await.unwrap();
        assert_eq!(socket.read_u8().await.unwrap(), b'S');
        log_in(self.encrypt(socket).await, user, password).await
    }

    async fn https(&self, at: SocketAddr, path: &str, credentials: &str) -> String {
        http(self.encrypt(TcpStream::connect(at).await.unwrap()).await, path, credentials).await
    }
}

fn small() -> Options {
    Options { voters: 1, workers: 2, ..Options::new(WEIR) }
}

async fn log_in(
    socket: impl weir_net::Socket + 'static,
    user: &str,
    password: &str,
) -> Result<Client, Error> {
    let mut config = Config::new();
    config.user(user).password(password).dbname("weir");
    let (client, connection) = config.connect_raw(socket, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn connect(at: SocketAddr, user: &str, password: &str) -> Result<Client, Error> {
    log_in(TcpStream::connect(at).await.unwrap(), user, password).await
}

/// The status that a request gets.
async fn http(mut socket: impl weir_net::Socket, path: &str, credentials: &str) -> String {
    let basic = BASE64_STANDARD.encode(credentials);
    let request = format!("GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Basic {basic}\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut line = [0; 12];
    socket.read_exact(&mut line).await.unwrap();
    String::from_utf8_lossy(&line[9..]).into_owned()
}

fn code<T>(outcome: Result<T, Error>) -> String {
    let state = |error: Error| error.code().unwrap_or_else(|| panic!("{error:?}")).code().into();
    outcome.err().map_or("ok".into(), state)
}

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

fn printed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    text(&output)
}

#[track_caller]
fn assert_says(command: &mut Command, words: &str) {
    let said = text(&command.output().unwrap());
    assert!(said.contains(words), "{said}");
}

fn holds(folder: &Path, secret: &str) -> bool {
    std::fs::read_dir(folder).unwrap().flatten().any(|entry| match std::fs::read(entry.path()) {
        Ok(bytes) => bytes.windows(secret.len()).any(|window| window == secret.as_bytes()),
        Err(_) => entry.path().is_dir() && holds(&entry.path(), secret),
    })
}

#[test]
fn a_foreign_certificate_is_refused_and_so_is_none() {
    let (ours, theirs) = (Certs::new(), Certs::new());
    let cluster = ours.cluster();
    let status = |flag: &[&Path]| {
        let mut command = Command::new(WEIR);
        let voters: Vec<_> = cluster.voters.iter().map(|node| node.listen().to_string()).collect();
        command.args(["status", "--log", &voters.join(",")]);
        command.args(flag.iter().flat_map(|folder| [Path::new("--certs"), folder]));
        command
    };
    assert_says(&mut status(&[&ours.path("operator")]), "WORKER");
    assert_says(&mut status(&[]), "it demands a certificate");
    assert_says(&mut status(&[&theirs.path("operator")]), "has a foreign certificate");

    // An intruder can know our authority's certificate, and trust it.
    std::fs::copy(ours.path("ca.crt"), theirs.path("operator/ca.crt")).unwrap();
    assert_says(&mut status(&[&theirs.path("operator")]), "did not accept our certificate");
    let output = ours.psql(cluster.workers[0].sql(), &theirs.operator(), "SELECT 1").output();
    assert!(!output.unwrap().status.success());
    // The caller hears of it before the node has logged it.
    wait_for("the node's word", || {
        anyhow::ensure!(cluster.workers[0].log().contains("a caller has a foreign certificate"));
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_certificate_that_is_near_its_end_is_warned_of() {
    let ours = Certs::new();
    let cluster = ours.cluster();
    let warnings = || cluster.status().unwrap()["cluster"]["warnings"].to_string();
    assert_eq!(warnings(), "[]");
    let (worker, folder) = (&cluster.workers[0], ours.path("127.0.0.1"));

    let key = rcgen::KeyPair::generate().unwrap();
    let mut params = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    let (now, day) = (std::time::SystemTime::now(), std::time::Duration::from_secs(86_400));
    (params.not_before, params.not_after) = ((now - 90 * day).into(), (now + 7 * day / 2).into());
    let mut authority = rcgen::CertificateParams::default();
    authority.distinguished_name.push(rcgen::DnType::CommonName, "Weir cluster authority");
    let signer = rcgen::KeyPair::from_pem(&std::fs::read_to_string(ours.path("ca.key")).unwrap());
    let certificate =
        params.signed_by(&key, &rcgen::Issuer::new(authority, signer.unwrap())).unwrap();
    std::fs::write(folder.join("weir.crt"), certificate.pem()).unwrap();
    std::fs::write(folder.join("weir.key"), key.serialize_pem()).unwrap();
    kill_process(Pid::from_raw(worker.pid().unwrap() as i32).unwrap(), Signal::HUP).unwrap();
    wait_for("the warning", || {
        let expected = format!("node {} expires in 3 days", worker.listen());
        anyhow::ensure!(warnings().contains(&expected), "{}", warnings());
        Ok(())
    })
    .unwrap();
    assert_eq!(warnings().matches("of node").count(), 1);
}

#[tokio::test]
async fn sighup_reloads_the_certificates_unless_they_are_bad() {
    let (ours, theirs) = (Certs::new(), Certs::new());
    let (cluster, folder) = (ours.cluster(), ours.path("127.0.0.1"));
    let worker = &cluster.workers[0];
    let shown = async || {
        let socket = ours.encrypt(TcpStream::connect(worker.http()).await.unwrap()).await;
        socket.get_ref().1.peer_certificates().unwrap()[0].clone()
    };
    let hang_up = |words: &str| {
        let before = worker.log().matches(words).count();
        kill_process(Pid::from_raw(worker.pid().unwrap() as i32).unwrap(), Signal::HUP).unwrap();
        wait_for(words, || {
            anyhow::ensure!(worker.log().matches(words).count() > before, "{}", worker.log());
            Ok(())
        })
        .unwrap();
    };
    let first = shown().await;
    let issue =
        |hosts| printed(Command::new(WEIR).args(["certs", hosts, "--dir"]).arg(ours.0.path()));
    issue("other");
    let all = ["ca.crt", "weir.crt", "weir.key"];
    let [good, foreign, misnamed] =
        [ours.path("good"), theirs.path("127.0.0.1"), ours.path("other")];
    std::fs::rename(&folder, &good).unwrap();
    hang_up("keeping the old certificates");
    std::fs::create_dir(&folder).unwrap();
    for (bad, files) in [
        (&foreign, &all[..]),
        (&foreign, &all[..1]),
        (&misnamed, &all[1..]),
        (&misnamed, &all[2..]),
    ] {
        for name in all {
            let source = if files.contains(&name) { bad } else { &good };
            std::fs::copy(source.join(name), folder.join(name)).unwrap();
        }
        hang_up("keeping the old certificates");
        assert_eq!(shown().await, first);
    }
    std::fs::remove_dir_all(&folder).unwrap();
    issue("127.0.0.1,localhost");
    hang_up("have been reloaded");
    assert_eq!(shown().await, CertificateDer::from_pem_file(folder.join("weir.crt")).unwrap());
    printed(&mut ours.psql(worker.sql(), &ours.operator(), "CREATE TABLE t (id int)"));
}

#[test]
fn a_restored_cluster_has_the_same_passwords_and_grants() {
    let certs = Certs::new();
    let secure = || Cluster::start(Options { certs: Some(certs.path("127.0.0.1")), ..small() });
    let weir = |verb: &str, user: &str, cluster: &Cluster| {
        let (mut command, at) = (Command::new(WEIR), cluster.workers[0].sql());
        command.args([verb, "--url", &format!("postgresql://{user}@{at}/weir"), "--certs"]);
        command.args([certs.path("operator"), certs.path("backup")]);
        command
    };
    let source = secure().unwrap();
    printed(&mut certs.psql(source.workers[0].sql(), &certs.operator(), SITE));
    let mut as_web = weir("backup", "web", &source);
    assert_says(as_web.env("PGPASSWORD", "correct horse"), "permission denied");
    printed(&mut weir("backup", "weir", &source));
    drop(source);

    let target = secure().unwrap();
    printed(&mut weir("restore", "weir", &target));
    let at = target.workers[1].sql();
    let web = |password, sql| certs.psql(at, &format!("user=web password='{password}'"), sql);
    assert_eq!(printed(&mut web("correct horse", "SELECT name FROM names")), "ada\n");
    assert_says(&mut web("correct horse", "TABLE users"), "permission denied for table users");
    assert_says(&mut web("wrong", "SELECT 1"), "password authentication failed");
}

#[test]
fn commands_verify_the_worker_as_their_url_asks() {
    let (certs, foreign) = (Certs::new(), Certs::new());
    let cluster = Cluster::start(Options { certs: Some(certs.path("127.0.0.1")), ..small() });
    let (cluster, script) = (cluster.unwrap(), certs.path("script.sql"));
    std::fs::write(&script, "ALTER ROLE weir PASSWORD 'battery staple'").unwrap();
    let migrate = |options: &str| {
        let url = format!("postgresql://weir@{}/weir?{options}", cluster.workers[0].sql());
        let mut command = Command::new(WEIR);
        command.args(["migrate", "--url", &url]).arg(&script).env("PGPASSWORD", "battery staple");
        command
    };
    let trusting = |certs: &Certs| {
        let authority = certs.path("ca.crt");
        format!("sslmode=verify-full&application_name=a&sslrootcert={}", authority.display())
    };
    for mode in ["sslmode=verify-full", "sslmode=require"] {
        printed(migrate(mode).arg("--certs").arg(certs.path("operator")));
        assert_says(migrate(mode).arg("--certs").arg(foreign.path("operator")), "foreign");
        assert_says(&mut migrate(mode), "needs sslrootcert");
    }
    printed(&mut migrate(&trusting(&certs)));
    assert_says(migrate(&trusting(&certs)).env("PGPASSWORD", "wrong"), "authentication failed");
    assert_says(&mut migrate(&trusting(&foreign)), "cannot verify");
}

#[tokio::test]
async fn clients_need_tls_and_the_right_password() {
    let certs = Certs::new();
    let mut cluster = certs.cluster();
    let (first, second) = (cluster.workers[0].sql(), cluster.workers[1].sql());
    assert_eq!(code(certs.connect(first, "weir", "").await), "28P01");
    let script = certs.path("site.sql");
    std::fs::write(&script, format!("{SITE}; ALTER ROLE weir PASSWORD 'battery staple'")).unwrap();
    let mut migrate = Command::new(WEIR);
    migrate.args(["migrate", "--url", &format!("postgresql://weir@{first}/weir"), "--certs"]);
    assert!(!printed(migrate.arg(certs.path("operator")).arg(&script)).contains("horse"));
    let roles = "SELECT rolname, rolsuper FROM pg_roles WHERE rolname !~ '^pg_' ORDER BY 1";
    assert_eq!(printed(&mut certs.psql(first, &certs.operator(), roles)), "web|f\nweir|t\n");

    assert_says(&mut certs.psql(first, &certs.operator(), r"\dp names"), "web=r/weir");

    let web = |settings: &str, sql| certs.psql(second, &format!("user=web {settings}"), sql);
    let right = "password='correct horse'";
    assert_eq!(printed(&mut web(right, "SELECT name, user FROM names")), "ada|web\n");
    assert_says(&mut web(right, "TABLE users"), "permission denied for table users");
    assert_says(&mut web(right, "TABLE weir_hot_keys"), "permission denied");
    assert_says(&mut web("password=wrong", "SELECT 1"), "password authentication failed");
    assert_eq!(code(certs.connect(second, "nobody", "correct horse").await), "28P01");
    assert_eq!(code(connect(second, "web", "correct horse").await), "28000");

    // Far more than TLS buffers, in both directions and between the nodes.
    let root = certs.connect(second, "weir", "battery staple").await.unwrap();
    let long = "x".repeat(4 << 20);
    root.execute("UPDATE users SET secret = $1", &[&long]).await.unwrap();
    assert!(
        root.query_one("SELECT secret FROM users", &[]).await.unwrap().get::<_, &str>(0) == long
    );

    let monitor = "CREATE USER watcher PASSWORD 'tin' IN ROLE pg_monitor";
    printed(&mut certs.psql(cluster.workers[0].sql(), &certs.operator(), monitor));
    let port = cluster.workers[0].http();
    assert_eq!(http(TcpStream::connect(port).await.unwrap(), "/metrics", "").await, "403");
    for refused in ["", "weir:wrong", "web:correct horse"] {
        assert_eq!(certs.https(port, "/metrics", refused).await, "401");
    }
    for path in ["/", "/api/overview", "/metrics", "/metrics/cluster"] {
        assert_eq!(certs.https(port, path, "").await, "401");
        assert_eq!(certs.https(port, path, "weir:battery staple").await, "200");
        let for_monitors = if path.starts_with("/metrics") { "200" } else { "401" };
        assert_eq!(certs.https(port, path, "watcher:tin").await, for_monitors);
    }
    let port = cluster.voters[0].http();
    let operator = weir_net::Tls::load(&certs.path("operator")).unwrap();
    let socket = Box::new(TcpStream::connect(port).await.unwrap());
    let socket = operator.connect(socket, &port.to_string().into()).await.unwrap();
    assert_eq!(http(socket, "/metrics", "").await, "200");

    // As psql's \password does it: the client makes the verifier.
    let verifier = postgres_protocol::password::scram_sha_256("nëw".as_bytes());
    let web = certs.connect(first, "web", "correct horse").await.unwrap();
    web.batch_execute(&format!("ALTER USER web PASSWORD '{verifier}'")).await.unwrap();
    let leader = cluster.leader().unwrap();
    cluster.voters[leader].kill().unwrap();
    cluster.workers[1].kill().unwrap();
    cluster.workers[1].start().unwrap();
    cluster.workers[1].wait_ready().unwrap();
    assert_eq!(code(certs.connect(second, "web", "correct horse").await), "28P01");
    assert_eq!(code(certs.connect(second, "web", "nëw").await), "ok");

    let everything = cluster.voters[0].dir().parent().unwrap();
    assert!(holds(everything, "hidden") && !holds(everything, "correct horse"));
}

#[tokio::test]
async fn a_role_can_do_only_what_it_was_granted() {
    let cluster = Cluster::start(small()).unwrap();
    let root = connect(cluster.workers[0].sql(), "weir", "").await.unwrap();
    root.batch_execute(SITE).await.unwrap();
    assert_eq!(code(connect(cluster.workers[1].sql(), "web", "wrong").await), "28P01");
    let web = connect(cluster.workers[1].sql(), "web", "correct horse").await.unwrap();
    let neighbour = connect(cluster.workers[1].sql(), "weir", "").await.unwrap();
    web.batch_execute("SELECT * FROM weir_homes").await.unwrap();
    for sql in [
        "SELECT secret FROM users",
        "SELECT (SELECT max(secret) FROM users) FROM names WHERE id = 1",
        "WITH u AS (TABLE users) SELECT * FROM u",
        "SELECT set_config('a.b', secret, false) FROM users",
        "EXPLAIN SELECT * FROM users",
        "COPY users TO STDOUT",
        "COPY users FROM STDIN",
        "PREPARE p AS TABLE users",
        "DECLARE c CURSOR FOR TABLE users",
        "INSERT INTO users VALUES (9)",
        "UPDATE users SET name = ''",
        "DELETE FROM users",
        "TRUNCATE users",
        "SELECT nextval('users_id_seq')",
        "SELECT setval('users_id_seq', 5)",
        "SELECT * FROM weir_workers",
        "CREATE VIEW mine AS SELECT secret FROM users",
        "DROP MATERIALIZED VIEW names",
        "GRANT SELECT ON users TO web",
        "ALTER ROLE web SUPERUSER",
        "ALTER ROLE web PASSWORD 'x' SUPERUSER",
        "ALTER ROLE weir PASSWORD 'x'",
        "ALTER SYSTEM SET weir.max_staleness = '5s'",
        "CALL weir_cancel_migration(1)",
        "SELECT image FROM weir_backup",
        "CALL weir_finish_restore('')",
    ] {
        // Sessions share bindings, and a superuser's must not let anyone else through.
        neighbour.prepare(sql).await.unwrap();
        assert_eq!(code(web.batch_execute(sql).await), DENIED, "{sql}");
        assert_eq!(code(web.execute(sql, &[]).await), DENIED, "{sql}");
    }
    assert_eq!(code(web.batch_execute("SET SESSION AUTHORIZATION weir").await), DENIED);

    root.batch_execute("GRANT INSERT ON users TO PUBLIC").await.unwrap();
    let insert = "INSERT INTO users (name) VALUES ('bob')";
    web.batch_execute(insert).await.unwrap();
    for more in ["RETURNING secret", "ON CONFLICT (id) DO UPDATE SET name = ''"] {
        assert_eq!(code(web.batch_execute(&format!("{insert} {more}")).await), DENIED);
    }
    for sql in ["DROP ROLE weir", "ALTER ROLE weir NOLOGIN", "GRANT SELECT (id) ON users TO web"] {
        assert_ne!(code(root.batch_execute(sql).await), "ok", "{sql}");
    }
}

#[tokio::test]
async fn a_revoke_reaches_prepared_statements_and_open_transactions() {
    let cluster = Cluster::start(small()).unwrap();
    let root = connect(cluster.workers[0].sql(), "weir", "").await.unwrap();
    root.batch_execute(&format!("{SITE}; GRANT ALL ON users TO web")).await.unwrap();
    let web = async || connect(cluster.workers[1].sql(), "web", "correct horse").await.unwrap();
    let (web, in_block) = (web().await, web().await);
    let read = web.prepare("SELECT name FROM names WHERE id = $1").await.unwrap();
    let write = web.prepare("DELETE FROM users WHERE id = 7").await.unwrap();
    for _ in 0..20 {
        web.query_one(&read, &[&1]).await.unwrap();
    }
    in_block.batch_execute("BEGIN; TABLE users").await.unwrap();

    root.batch_execute("REVOKE ALL ON ALL TABLES IN SCHEMA public FROM web").await.unwrap();
    assert_eq!(code(web.query(&read, &[&1]).await), DENIED);
    assert_eq!(code(web.execute(&write, &[]).await), DENIED);
    assert_eq!(code(in_block.batch_execute("TABLE users").await), DENIED);

    // A grant is published with its migration, and outlasts a view's replacement.
    let replace = "CREATE OR REPLACE MATERIALIZED VIEW names WITH (key = 'id') AS
        SELECT id, upper(name) AS name FROM users";
    let grant = "CREATE INDEX ON users (name); GRANT SELECT ON names TO web";
    root.batch_execute(grant).await.unwrap();
    root.batch_execute(replace).await.unwrap();
    assert_eq!(web.query_one(&read, &[&1]).await.unwrap().get::<_, &str>(0), "ADA");

    root.batch_execute("ALTER ROLE web SUPERUSER").await.unwrap();
    let drop = web.prepare("DROP TABLE users CASCADE").await.unwrap();
    root.batch_execute("DROP ROLE web; CREATE ROLE web SUPERUSER").await.unwrap();
    assert_eq!(code(web.batch_execute("TABLE users").await), DENIED);
    assert_eq!(code(web.execute(&drop, &[]).await), DENIED);
    assert_eq!(code(connect(cluster.workers[1].sql(), "web", "").await), "28000");
}

#[tokio::test]
async fn errors_reveal_no_row_that_a_view_hides() {
    let cluster = Cluster::start(small()).unwrap();
    let root = connect(cluster.workers[0].sql(), "weir", "").await.unwrap();
    let site = "
        CREATE TABLE users (id int PRIMARY KEY, private bool);
        CREATE TABLE posts (id int PRIMARY KEY, author int, topic int, body text, shown bool);
        CREATE TABLE notes (id int PRIMARY KEY);
        INSERT INTO users VALUES (1, false), (2, true);
        INSERT INTO posts VALUES (1, 1, 7, '123', true), (2, 2, 7, 'x', false), (3, 2, 7, 'y', NULL);
        CREATE MATERIALIZED VIEW joined WITH (key = 'topic') AS
            SELECT p.id, topic, body FROM posts p JOIN users u ON u.id = author WHERE NOT private;
        CREATE MATERIALIZED VIEW every WITH (key = 'topic') AS SELECT * FROM posts;
        CREATE VIEW filtered AS SELECT id, topic, body FROM every WHERE shown;
        CREATE MATERIALIZED VIEW above_join WITH (key = 'topic') AS
            SELECT * FROM joined WHERE body::int > 0;
        CREATE MATERIALIZED VIEW above_filter AS SELECT * FROM filtered WHERE body::int > 0;
        CREATE ROLE web LOGIN;
        GRANT SELECT ON joined, filtered, above_join, above_filter TO web;
        GRANT INSERT ON notes TO web";
    root.batch_execute(site).await.unwrap();
    let web = connect(cluster.workers[0].sql(), "web", "").await.unwrap();
    web.batch_execute("SET weir.consistency = strict").await.unwrap();
    for start in ["", "BEGIN", "INSERT INTO notes SELECT id FROM joined WHERE body::int > 0"] {
        web.batch_execute(start).await.unwrap();
        for view in ["joined", "filtered", "above_join", "above_filter"] {
            for (columns, key) in [("id", "true"), ("id", "topic = 7"), ("min(id)", "topic = 7")] {
                let read = format!("SELECT {columns} FROM {view} WHERE body::int > 0 AND {key}");
                let row = web.query_one(&read, &[]).await;
                assert_eq!(row.expect(&read).get::<_, i32>(0), 1, "{read}");
            }
        }
    }

    // A key is still read as a key, even if computing it might fail.
    let explain = "EXPLAIN SELECT * FROM filtered WHERE topic = extract(day FROM now())::int";
    let plan = root.query(explain, &[]).await.unwrap();
    let plan = Vec::from_iter(plan.iter().map(|line| line.get::<_, &str>(0))).join("\n");
    assert!(plan.contains("Scan posts (topic) at "), "{plan}");
}

#[tokio::test]
async fn a_view_of_its_own_shows_a_reader_no_row_that_a_granted_view_hides() {
    let cluster = Cluster::start(small()).unwrap();
    let root = connect(cluster.workers[0].sql(), "weir", "").await.unwrap();
    let team =
        "SELECT s.id, salary FROM staff s JOIN departments d ON d.id = department WHERE d.open";
    let site = format!(
        "CREATE TABLE departments (id int PRIMARY KEY, open bool);
         CREATE TABLE staff (id int PRIMARY KEY, department int, salary int);
         INSERT INTO departments VALUES (1, true), (2, false);
         INSERT INTO staff VALUES (1, 1, 0), (2, 2, 73);
         CREATE VIEW plain AS {team};
         CREATE MATERIALIZED VIEW kept WITH (key = 'id') AS {team};
         CREATE ROLE web LOGIN;
         CREATE SCHEMA AUTHORIZATION web;
         GRANT SELECT ON plain, kept TO web"
    );
    root.batch_execute(&site).await.unwrap();
    let web = connect(cluster.workers[0].sql(), "web", "").await.unwrap();
    let own = "
        CREATE TABLE guess (n int PRIMARY KEY, word text);
        INSERT INTO guess SELECT n, 'salary ' || n FROM generate_series(1, 99) n;
        CREATE VIEW passed_on AS SELECT * FROM plain";
    web.batch_execute(own).await.unwrap();
    let kinds = [("VIEW", ""), ("MATERIALIZED VIEW", "WITH (key = 'id')")];
    let shapes = [("word", ""), ("max(word)", "GROUP BY id"), ("word", "ORDER BY word")];
    for granted in ["plain", "kept", "passed_on"] {
        for ((kind, key), (value, end)) in
            kinds.into_iter().flat_map(|it| shapes.map(|shape| (it, shape)))
        {
            let create = format!(
                "CREATE {kind} mine {key} AS
                 SELECT id, {value} FROM {granted} JOIN guess ON n = salary WHERE word::int > 0 {end}"
            );
            web.batch_execute(&create).await.unwrap();
            assert!(
                web.query("SELECT * FROM mine WHERE id = 2", &[]).await.expect(&create).is_empty()
            );
            web.batch_execute(&format!("DROP {kind} mine")).await.unwrap();
        }
    }
}

#[tokio::test]
async fn what_a_reader_puts_on_the_path_of_a_view_is_read_by_its_own_rights() {
    let cluster = Cluster::start(small()).unwrap();
    let root = connect(cluster.workers[0].sql(), "weir", "").await.unwrap();
    let site = "
        CREATE ROLE web LOGIN;
        CREATE SCHEMA ann; CREATE TABLE ann.notes AS SELECT 'of ann' AS body;
        CREATE SCHEMA web; CREATE TABLE web.notes AS SELECT 'of web' AS body;
        CREATE TABLE notes (body text);
        CREATE FUNCTION my_notes() RETURNS SETOF text LANGUAGE sql STABLE AS 'SELECT body FROM notes';
        CREATE VIEW mine AS SELECT * FROM my_notes();
        GRANT USAGE ON SCHEMA ann, web TO web;
        GRANT SELECT ON mine, web.notes TO web";
    root.batch_execute(site).await.unwrap();
    let web = connect(cluster.workers[0].sql(), "web", "").await.unwrap();
    assert_eq!(web.query_one("SELECT * FROM mine", &[]).await.unwrap().get::<_, &str>(0), "of web");
    web.batch_execute("SET search_path = ann, public").await.unwrap();
    let error = web.query("SELECT * FROM mine", &[]).await.unwrap_err();
    assert_eq!(error.code().unwrap().code(), "42501");
}

#[tokio::test]
async fn a_quoted_body_beneath_a_plain_view_has_its_readers_rights() {
    let cluster = Cluster::start(small()).unwrap();
    let root = connect(cluster.workers[0].sql(), "weir", "").await.unwrap();
    let function = "RETURNS SETOF text LANGUAGE sql STABLE";
    let site = format!(
        "CREATE ROLE web LOGIN;
         CREATE TABLE notes AS SELECT 'secret' AS body;
         CREATE FUNCTION by_path() {function} AS 'SELECT body FROM notes';
         CREATE FUNCTION qualified() {function} AS 'SELECT body FROM public.notes';
         CREATE FUNCTION standard() {function} BEGIN ATOMIC SELECT body FROM notes; END;
         CREATE FUNCTION indirect() {function} SET search_path = public AS 'SELECT * FROM standard()';
         CREATE FUNCTION own_path() {function} SET search_path = public AS 'SELECT body FROM notes'"
    );
    root.batch_execute(&site).await.unwrap();
    let web = connect(cluster.workers[0].sql(), "web", "").await.unwrap();
    for name in ["by_path", "qualified", "own_path", "indirect"] {
        let views = format!(
            "CREATE VIEW {name} AS SELECT * FROM {name}();
             CREATE VIEW above_{name} AS TABLE {name};
             CREATE MATERIALIZED VIEW kept_{name} AS TABLE {name};
             CREATE VIEW above_kept_{name} AS TABLE kept_{name};
             GRANT SELECT ON {name}, above_{name}, above_kept_{name} TO web"
        );
        root.batch_execute(&views).await.unwrap();
        let plain = [format!("TABLE {name}"), format!("TABLE above_{name}")];
        for read in &plain {
            let error = web.query(read, &[]).await.expect_err(read);
            assert_eq!(error.code().unwrap().code(), "42501");
        }
        web.query_one(&format!("TABLE above_kept_{name}"), &[]).await.unwrap();
        root.batch_execute("GRANT SELECT ON notes TO web").await.unwrap();
        for read in &plain {
            web.query_one(read, &[]).await.unwrap();
        }
        root.batch_execute("REVOKE SELECT ON notes FROM web").await.unwrap();
    }
}

/// Comparing long numbers is costly, and arrays are compared only as far as they agree.
#[tokio::test]
async fn the_cost_of_a_parameter_reveals_no_row_that_a_view_hides() {
    let cluster = Cluster::start(small()).unwrap();
    let client = connect(cluster.workers[0].sql(), "weir", "").await.unwrap();
    let site = "
        CREATE TABLE samples (id int PRIMARY KEY, readings numeric[]);
        CREATE TABLE released (id int PRIMARY KEY);
        INSERT INTO samples SELECT 1, array_agg(1::numeric) FROM generate_series(1, 200);
        INSERT INTO released VALUES (2);
        CREATE MATERIALIZED VIEW shown AS
            SELECT * FROM samples WHERE id NOT IN (SELECT id - 1 FROM released)";
    client.batch_execute(site).await.unwrap();
    let branches = "WHEN readings = $1 THEN id > 5 ".repeat(12);
    let read = format!("SELECT id FROM shown WHERE CASE {branches} ELSE false END");
    // Each of these conditions is cheap enough alone.
    let nested = (1..=20).fold("SELECT * FROM shown".to_owned(), |inner, level| {
        let test = format!("CASE {branches} ELSE id < {level} + 1 END");
        format!("SELECT s.* FROM (VALUES (1)) one (i) LEFT JOIN ({inner}) s ON id = i AND {test}")
    });
    let prepare =
        format!("PREPARE one (numeric[]) AS {read}; PREPARE many (numeric[]) AS {nested}");
    client.batch_execute(&prepare).await.unwrap();
    for (start, name, length) in [("", "one", 150), ("BEGIN", "one", 150), ("", "many", 9)] {
        let outcome = async |digit: u8| {
            let guess = vec![format!("{digit}.{}", "0".repeat(16383)); length].join(",");
            client.batch_execute(start).await.unwrap();
            let rows = client.simple_query(&format!("EXECUTE {name} ('{{{guess}}}')")).await;
            client.batch_execute("ROLLBACK").await.unwrap();
            rows.map(|rows| rows.len()).map_err(|error| error.as_db_error().unwrap().to_string())
        };
        assert_eq!(outcome(1).await, outcome(2).await, "{name}");
    }
}

#[tokio::test]
async fn explain_tells_nothing_of_the_rows_beneath_a_view() {
    let cluster = Cluster::start(small()).unwrap();
    let root = connect(cluster.workers[0].sql(), "weir", "").await.unwrap();
    let site = "
        CREATE TABLE votes (id int PRIMARY KEY, story int);
        CREATE MATERIALIZED VIEW popular WITH (key = 'story') AS
            SELECT story, count(*) FROM votes GROUP BY story HAVING count(*) > 9;
        CREATE ROLE web LOGIN;
        GRANT SELECT ON popular TO web";
    root.batch_execute(site).await.unwrap();
    let web = connect(cluster.workers[0].sql(), "web", "").await.unwrap();
    let plan = async || {
        let plan = web.query("EXPLAIN SELECT * FROM popular WHERE story = 1", &[]).await.unwrap();
        Vec::from_iter(plan.iter().map(|line| line.get::<_, String>(0)))
    };
    let of_no_rows = plan().await;
    root.batch_execute("INSERT INTO votes SELECT n, n % 99 FROM generate_series(1, 500) n")
        .await
        .unwrap();
    assert_eq!(plan().await, of_no_rows);
}

#[tokio::test]
async fn a_broken_constraint_shows_its_row_only_to_those_who_may_read_it() {
    let cluster = Cluster::start(small()).unwrap();
    let root = connect(cluster.workers[0].sql(), "weir", "").await.unwrap();
    let site = "
        CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE cards (number text PRIMARY KEY, owner int NOT NULL REFERENCES users ON DELETE SET NULL);
        INSERT INTO users VALUES (1);
        INSERT INTO cards VALUES ('hidden', 1);
        CREATE ROLE web LOGIN;
        GRANT ALL ON users TO web";
    root.batch_execute(site).await.unwrap();
    let web = connect(cluster.workers[0].sql(), "web", "").await.unwrap();
    let detail = async || {
        let error = web.batch_execute("DELETE FROM users").await.unwrap_err();
        error.as_db_error().unwrap().detail().map(str::to_owned)
    };
    assert_eq!(detail().await, None);
    root.batch_execute("GRANT SELECT ON cards TO web").await.unwrap();
    assert_eq!(detail().await.unwrap(), "Failing row contains (hidden, null).");
}

/// A page can point its own name at loopback, and a browser then lets it read what is served there.
#[test]
fn a_node_on_loopback_answers_no_page_of_another_site() {
    use std::io::{Read, Write};
    let cluster = Cluster::start(small()).unwrap();
    let at = cluster.workers[0].http();
    let status = |host: &str, path: &str| {
        let (mut socket, mut line) = (std::net::TcpStream::connect(at).unwrap(), [0; 12]);
        write!(socket, "GET {path} HTTP/1.1\r\nHost: {host}\r\n\r\n").unwrap();
        socket.read_exact(&mut line).unwrap();
        String::from_utf8_lossy(&line[9..]).into_owned()
    };
    for host in ["example.com", "localhost.example.com:80", "127.0.0.1.example.com"] {
        assert_eq!(status(host, "/metrics"), "403", "{host}");
        assert_ne!(status(host, "/ready"), "403", "{host}");
    }
    for host in [&at.to_string(), "localhost:80", "weir.localhost", "[::1]:80"] {
        assert_eq!(status(host, "/metrics"), "200", "{host}");
    }
}

#[test]
fn connections_and_idle_transactions_are_limited() {
    let options = Options { workers: 1, max_connections: Some(1), ..small() };
    let cluster = Cluster::start(options).unwrap();
    let mut only = cluster.workers[0].connect().unwrap();
    let refusal = cluster.workers[0].connect().err().unwrap();
    assert_eq!(code::<()>(Err(refusal.downcast().unwrap())), "53300");
    only.batch_execute("SET idle_in_transaction_session_timeout = '10ms'; BEGIN").unwrap();
    wait_for("the idle session to give up its place", || cluster.workers[0].connect()).unwrap();
    assert!(only.batch_execute("SELECT 1").is_err());
}

#[tokio::test]
async fn a_missing_privilege_is_reported_before_what_postgres_checks_later() {
    let cluster = Cluster::start(small()).unwrap();
    let admin = connect(cluster.workers[0].sql(), "weir", "").await.unwrap();
    admin.batch_execute(SITE).await.unwrap();
    admin
        .batch_execute("CREATE TABLE posts (id int PRIMARY KEY, author int REFERENCES users)")
        .await
        .unwrap();
    let web = connect(cluster.workers[0].sql(), "web", "correct horse").await.unwrap();
    for (sql, as_admin, as_web) in [
        ("TRUNCATE users", "0A000", DENIED),
        ("TRUNCATE posts, missing", "42P01", DENIED),
        ("TRUNCATE missing, posts", "42P01", "42P01"),
        ("TRUNCATE names", "42809", "42809"),
        ("DELETE FROM names", "42809", DENIED),
        ("COPY names FROM STDIN", "42809", DENIED),
        ("COPY users FROM STDIN (FORMAT nonsense)", "22023", DENIED),
        ("COPY users TO STDOUT (FORMAT nonsense)", "22023", DENIED),
        ("COPY users (missing) FROM STDIN", "42703", "42703"),
        ("SELECT missing FROM users", "42703", "42703"),
    ] {
        for (client, expected) in [(&admin, as_admin), (&web, as_web)] {
            let error = client.batch_execute(sql).await.unwrap_err();
            assert_eq!(error.code().unwrap().code(), expected, "{sql}");
        }
    }
}

#[tokio::test]
async fn strangers_hold_few_connections_of_any_port_and_others_are_served_meanwhile() {
    let certs = Certs::new();
    let (folder, memory) = (Some(certs.path("127.0.0.1")), "128MiB".to_owned());
    let usual = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: usual.maximum, ..usual }).unwrap();
    let cluster = Cluster::start(Options { certs: folder, memory, workers: 1, ..small() }).unwrap();
    let worker = &cluster.workers[0];
    let descriptors =
        || std::fs::read_dir(format!("/proc/{}/fd", worker.pid().unwrap())).unwrap().count();
    let (before, mut held) = (descriptors(), Vec::new());
    for (port, opening, count) in
        [(worker.http(), b"G", 400), (worker.sql(), b"\0", 1200), (worker.listen(), b"\x16", 400)]
    {
        for _ in 0..count {
            let mut socket = TcpStream::connect(port).await.unwrap();
            socket.write_all(opening).await.unwrap();
            held.push(socket);
        }
    }
    // Each of these is accepted after all the strangers of its port.
    assert_eq!(http(TcpStream::connect(worker.http()).await.unwrap(), "/ready", "").await, "200");
    assert_eq!(printed(&mut certs.psql(worker.sql(), &certs.operator(), "SELECT 1")), "1\n");
    let taken = descriptors().saturating_sub(before);
    assert!(taken < 1024 + 2 * 256 + 50, "{taken}");

    let mut socket = TcpStream::connect(worker.http()).await.unwrap();
    let endless = format!("GET /ready HTTP/1.1\r\nX: {}\r\n\r\n", "a".repeat(200_000));
    let (_, mut reply) = (socket.write_all(endless.as_bytes()).await, [0; 12]);
    assert!(socket.read_exact(&mut reply).await.is_err() || reply.ends_with(b"431"));
}

#[test]
fn a_voter_that_has_no_descriptor_left_waits_for_one() {
    let cluster = Cluster::start(Options { workers: 1, ..small() }).unwrap();
    let (voter, mut client) = (&cluster.voters[0], cluster.workers[0].connect().unwrap());
    let pid = Pid::from_raw(voter.pid().unwrap() as i32);
    let none = Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) };
    let usual = prlimit(pid, Resource::Nofile, none).unwrap();
    // Even an idle log is appended to.
    wait_for("the voter to run out", || {
        anyhow::ensure!(voter.log().contains("Too many open files"));
        Ok(())
    })
    .unwrap();
    prlimit(pid, Resource::Nofile, usual).unwrap();
    wait_for("a write", || Ok(client.batch_execute("CREATE SEQUENCE IF NOT EXISTS s")?)).unwrap();
}

#[test]
fn a_login_that_is_under_way_goes_by_what_its_role_has_become() {
    use std::io::{Read, Write};

    use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
    use postgres_protocol::message::frontend;

    let cluster = Cluster::start(small()).unwrap();
    let mut admin = cluster.workers[0].connect().unwrap();
    for (change, expected) in [
        ("SELECT", "v="),
        ("ALTER ROLE web PASSWORD 'new'", "C28P01"),
        ("ALTER ROLE web NOLOGIN", "C28000"),
        ("DROP ROLE web", "C28P01"),
    ] {
        admin.batch_execute("DROP ROLE IF EXISTS web; CREATE USER web PASSWORD 'old'").unwrap();
        let mut socket = std::net::TcpStream::connect(cluster.workers[0].sql()).unwrap();
        let mut ask = |message: &[u8]| {
            socket.write_all(message).unwrap();
            let mut head = [0; 5];
            socket.read_exact(&mut head).unwrap();
            let mut body = vec![0; u32::from_be_bytes(head[1..].try_into().unwrap()) as usize - 4];
            socket.read_exact(&mut body).unwrap();
            body
        };
        let mut scram = ScramSha256::new(b"old", ChannelBinding::unsupported());
        let [mut startup, mut opening, mut proof] = Default::default();
        frontend::startup_message([("user", "web"), ("database", "weir")], &mut startup).unwrap();
        ask(&startup);
        frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut opening).unwrap();
        scram.update(&ask(&opening)[4..]).unwrap();
        admin.batch_execute(change).unwrap();
        frontend::sasl_response(scram.message(), &mut proof).unwrap();
        socket.write_all(&proof).unwrap();
        let (mut replies, mut byte) = (Vec::new(), [0]);
        while !replies.ends_with(b"Z\0\0\0\x05I") && socket.read(&mut byte).unwrap() == 1 {
            replies.extend(byte);
        }
        let replies = String::from_utf8_lossy(&replies);
        assert!(replies.contains(expected), "{change}: {replies}");
        assert_eq!(replies.contains("server_version"), change == "SELECT", "{change}");
    }
}
