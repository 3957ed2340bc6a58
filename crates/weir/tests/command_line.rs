//! The command line, as scripts rely on it.

use std::fs::{File, Permissions};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use weir_harness::{Cluster, Options, Ports, connect, http_get, text_rows, wait_for};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const NOTE: &str = "CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (7)";

/// A `weir up` that has said that it is ready, and the nodes in its `cluster.json`.
struct Up {
    process: Child,
    nodes: Vec<Value>,
}

impl Up {
    fn start(dir: &Path, flags: &[&str]) -> Up {
        let mut command = Command::new(WEIR);
        command.args(["up", "--memory", "128MiB", "--dir"]).arg(dir).args(flags);
        let mut up = Up { process: command.stdout(Stdio::piped()).spawn().unwrap(), nodes: vec![] };
        let output = BufReader::new(up.process.stdout.take().unwrap());
        let line = std::thread::spawn(|| output.lines().next());
        wait_for("weir up", || line.is_finished().then_some(()).context("it is silent")).unwrap();
        assert!(line.join().unwrap().expect("weir up failed").unwrap().starts_with("ready"));
        let listing = std::fs::read(dir.join("cluster.json")).unwrap();
        let listing: Value = serde_json::from_slice(&listing).unwrap();
        up.nodes = listing["nodes"].as_array().unwrap().clone();
        up
    }

    fn with_role(&self, role: &str) -> Vec<&Value> {
        self.nodes.iter().filter(|node| node["role"] == role).collect()
    }

    fn any_node_listens(&self) -> bool {
        self.nodes.iter().any(|node| TcpStream::connect(address(&node["listen"])).is_ok())
    }

    fn end(&mut self, signal: Signal) -> bool {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
        self.process.wait().unwrap().success()
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

fn address(text: &Value) -> SocketAddr {
    text.as_str().unwrap().parse().unwrap()
}

fn assert_has_note(sql: SocketAddr) {
    let mut client = connect(sql).unwrap();
    client.batch_execute("SET weir.consistency = 'strict'").unwrap();
    assert_eq!(text_rows(&mut client, "SELECT id FROM notes").unwrap(), [[Some("7".to_owned())]]);
}

/// What a command that has to fail prints.
fn refusal(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn up_serves_stops_everything_and_resumes() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::claim(21).unwrap());
    let sql = ports.address(0);
    let mut up = Up::start(dir.path(), &["--port", &sql.port().to_string()]);
    assert_eq!((up.with_role("log").len(), up.with_role("worker").len()), (3, 3));
    assert_eq!(address(&up.with_role("worker")[0]["sql"]), sql);
    connect(sql).unwrap().batch_execute(NOTE).unwrap();
    assert!(refusal(Command::new(WEIR).args(["up", "--dir"]).arg(dir.path())).contains("in use"));

    // A node that dies stays down until somebody runs its command.
    let worker = up.with_role("worker")[1];
    let pid = Pid::from_raw(worker["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(pid, Signal::KILL).unwrap();
    let argv: Vec<String> = serde_json::from_value(worker["command"].clone()).unwrap();
    let restarted = Command::new(&argv[0]).args(&argv[1..]).spawn().unwrap();
    let mut restarted = Up { process: restarted, nodes: Vec::new() };
    let lock = Path::new(worker["dir"].as_str().unwrap()).join("lock");
    wait_for("the restarted worker", || {
        ensure!(std::fs::read_to_string(&lock)? == restarted.process.id().to_string());
        http_get(address(&worker["http"]), "/ready")
    })
    .unwrap();
    assert_has_note(address(&worker["sql"]));

    assert!(up.end(Signal::TERM));
    assert!(restarted.process.wait().unwrap().success());
    assert!(!up.any_node_listens());

    let fewer = refusal(Command::new(WEIR).args(["up", "--workers", "2", "--dir"]).arg(dir.path()));
    assert!(fewer.contains("--workers 3"), "{fewer}");
    let mut up = Up::start(dir.path(), &["--workers", "4"]);
    assert_has_note(sql);
    assert_has_note(address(&up.with_role("worker")[3]["sql"]));

    up.end(Signal::KILL);
    wait_for("the orphans to exit", || {
        (!up.any_node_listens()).then_some(()).context("one is left")
    })
    .unwrap();
}

#[test]
fn sighup_ends_neither_up_nor_its_nodes() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::claim(21).unwrap());
    let (sql, port) = (ports.address(0), ports.address(0).port().to_string());
    let mut up = Up::start(dir.path(), &["--port", &port, "--workers", "1", "--log-nodes", "1"]);
    let mut client = connect(sql).unwrap();
    kill_process(Pid::from_child(&up.process), Signal::HUP).unwrap();
    for node in &up.nodes {
        let pid = Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap();
        kill_process(pid, Signal::HUP).unwrap();
        let log = format!("{}.log", node["dir"].as_str().unwrap());
        wait_for("the node's word", || {
            std::fs::read_to_string(&log)?.contains("SIGHUP").then_some(()).context("it is silent")
        })
        .unwrap();
    }
    client.batch_execute(NOTE).unwrap();
    assert!(up.end(Signal::TERM));
    assert!(!up.any_node_listens());
}

#[test]
fn a_url_is_refused_wherever_a_path_is_wanted() {
    let dir = tempfile::tempdir().unwrap();
    let run = |line: &str| refusal(Command::new(WEIR).current_dir(&dir).args(line.split(' ')));
    for line in [
        "backup gs://bucket/x",
        "backup s3:/bucket/x",
        "backup postgres://me:hunter2@127.0.0.1/weir",
        "backup x --certs gs://bucket",
        "restore --check file:///x",
        "migrate https://127.0.0.1/up.sql",
        "certs --dir s3://bucket",
        "up --dir=S3://bucket",
        "node --dir s3://bucket",
        "status --certs s3://bucket",
        "upgrade --old-binary https://127.0.0.1/weir",
        "upgrade --old-binary weir node --dir s3://bucket",
    ] {
        let said = run(line);
        assert!(said.contains("not a URL") && !said.contains("hunter2"), "{line}: {said}");
    }
    assert_eq!(std::fs::read_dir(&dir).unwrap().count(), 0);
    for path in ["./s3://bucket", "at-02:00/x"] {
        let mut certs = Command::new(WEIR);
        assert!(certs.current_dir(&dir).args(["certs", "--dir", path]).status().unwrap().success());
        assert!(dir.path().join(path).join("ca.crt").exists());
    }
}

#[test]
fn up_resumes_in_a_copy_of_its_folder() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::claim(21).unwrap());
    let (original, copy, sql) = (dir.path().join("a"), dir.path().join("b"), ports.address(0));
    let mut up = Up::start(&original, &["--port", &sql.port().to_string()]);
    connect(sql).unwrap().batch_execute(NOTE).unwrap();
    assert!(up.end(Signal::TERM));
    assert!(Command::new("cp").arg("-a").args([&original, &copy]).status().unwrap().success());
    let _up = Up::start(&copy, &[]);
    assert_has_note(sql);
}

#[test]
fn only_init_creates_a_cluster_and_only_once() {
    let mut cluster = Cluster::launch(Options::new(WEIR)).unwrap();
    let worker = cluster.workers[0].http();
    wait_for("the worker's port", || http_get(worker, "/metrics")).unwrap();
    assert!(http_get(worker, "/ready").is_err());
    assert_eq!(cluster.status().unwrap()["healthy"], false);

    assert!(cluster.command("init").args(["--workers", "3"]).status().unwrap().success());
    assert_eq!(cluster.status().unwrap()["healthy"], true);
    let overview = http_get(worker, "/api/overview").unwrap();
    assert!(overview.contains(&cluster.workers[2].listen().to_string()));
    cluster.workers[0].connect().unwrap().batch_execute(NOTE).unwrap();
    let id = |cluster: &Cluster| {
        wait_for("an id", || cluster.status()?["cluster"]["cluster"].as_u64().context("none"))
            .unwrap()
    };
    let first = id(&cluster);
    cluster.init().unwrap();
    assert_eq!(id(&cluster), first);
    assert_has_note(cluster.workers[1].sql());
}

#[test]
fn status_is_unhealthy_while_any_node_is_down() {
    let mut cluster = Cluster::start(Options::new(WEIR)).unwrap();
    let leader = cluster.leader().unwrap();
    for voter in [true, false] {
        let node = if voter { &mut cluster.voters[leader] } else { &mut cluster.workers[1] };
        let listen = node.listen().to_string();
        assert!(node.stop().unwrap().success());
        wait_for("status to name the node", || {
            let status = cluster.status()?;
            ensure!(status["healthy"] == false && status["problems"].to_string().contains(&listen));
            Ok(())
        })
        .unwrap();
        (if voter { &mut cluster.voters[leader] } else { &mut cluster.workers[1] })
            .start()
            .unwrap();
        cluster.wait_healthy().unwrap();
    }
}

#[test]
fn status_does_not_trust_the_last_word_of_a_worker_that_has_just_died() {
    let mut cluster = Cluster::start(Options::new(WEIR)).unwrap();
    cluster.wait_healthy().unwrap();
    cluster.workers[1].kill().unwrap();
    assert_eq!(cluster.status().unwrap()["healthy"], false);
}

#[test]
fn a_command_runs_to_its_end_when_its_reader_has_left() {
    let exit_code = |command: &mut Command| {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        command.stdout(writer.try_clone().unwrap()).stderr(writer).status().unwrap().code()
    };
    // Nothing listens there, so the verdict is "not healthy", and JSON leaves it out of the exit code.
    let ports = Ports::claim(1).unwrap();
    let status = ["status", "--log", &ports.address(0).to_string()].map(str::to_owned);
    assert_eq!(exit_code(Command::new(WEIR).args(&status).arg("--json")), Some(0));
    let text = Command::new(WEIR).args(&status).stdout(File::create("/dev/full").unwrap()).output();
    assert!(String::from_utf8_lossy(&text.unwrap().stderr).contains("error: cannot write"));
    assert_eq!(exit_code(Command::new(WEIR).args(&status)), Some(1));

    let dir = tempfile::tempdir().unwrap();
    let mut certs = Command::new(WEIR);
    assert_eq!(exit_code(certs.args(["certs", "--dir"]).arg(dir.path()).arg("last")), Some(0));
    assert!(dir.path().join("last").exists());
}

#[test]
fn a_worker_joins_by_being_started_and_another_drains() {
    let mut cluster = Cluster::start(Options::new(WEIR)).unwrap();
    cluster.workers[0].connect().unwrap().batch_execute(NOTE).unwrap();
    cluster.add_worker().unwrap().wait_ready().unwrap();
    assert_has_note(cluster.workers[3].sql());

    let leaving = cluster.workers[0].listen().to_string();
    assert!(cluster.command("drain").arg(leaving).status().unwrap().success());
    // With the three first workers gone, the row can only come from the one that joined.
    cluster.workers[..3].iter_mut().for_each(|worker| worker.kill().unwrap());
    let mut client = cluster.workers[3].connect().unwrap();
    let rows = wait_for("a read", || text_rows(&mut client, "SELECT id FROM notes")).unwrap();
    assert_eq!(rows, [[Some("7".to_owned())]]);
}

#[test]
fn a_node_refuses_what_it_cannot_do_safely() {
    let dir = tempfile::tempdir().unwrap();
    let refusal = |flags: &str| {
        let mut node = Command::new(WEIR);
        node.args(["node", "--http", "127.0.0.1:3", "--log", "127.0.0.1:4", "--dir"])
            .arg(dir.path());
        refusal(node.args(flags.split(' ')))
    };
    assert!(refusal("--listen 127.0.0.1:1 --sql 0.0.0.0:2").contains("--insecure"));
    assert!(refusal("--listen 0.0.0.0:1 --sql 0.0.0.0:2 --insecure").contains("--advertise"));
    assert!(refusal("--listen 127.0.0.1:1 --sql 127.0.0.1:2 --memory 1MiB").contains("128MiB"));
    assert!(refusal("--listen nowhere --sql 127.0.0.1:2").contains("HOST:PORT"));
}

/// The simulator's tests choose a planted bug by this variable, which any build with hooks must name.
#[test]
fn the_binary_has_no_planted_bug() {
    let binary = std::fs::read(WEIR).unwrap();
    let names = |variable: &[u8]| binary.windows(variable.len()).any(|bytes| bytes == variable);
    assert!(names(b"WEIR_LOG") && !names(b"WEIR_PLANTED_BUG"));
}

#[test]
fn a_nodes_folder_is_its_owners_alone_even_if_it_was_not() {
    let mut cluster =
        Cluster::start(Options { voters: 1, workers: 1, ..Options::new(WEIR) }).unwrap();
    for node in cluster.voters.iter_mut().chain(&mut cluster.workers) {
        let mode = |path: &Path| std::fs::metadata(path).unwrap().permissions().mode() & 0o777;
        assert_eq!(mode(node.dir()), 0o700);
        node.kill().unwrap();
        std::fs::set_permissions(node.dir(), Permissions::from_mode(0o755)).unwrap();
        node.start().unwrap();
        let is_private = || (mode(node.dir()) == 0o700).then_some(()).context("it is open");
        wait_for("the folder to be private", is_private).unwrap();
    }
}

#[test]
fn migrate_fails_if_it_cannot_tell_that_its_transaction_has_ended() {
    let cluster = Cluster::start(Options { voters: 1, workers: 1, ..Options::new(WEIR) }).unwrap();
    let (listener, worker) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster.workers[0].sql());
    let url = format!("--url=postgresql://weir@{}/weir", listener.local_addr().unwrap());
    // The connection is lost after the file's last statement.
    let relay = |mut from: TcpStream, mut to: TcpStream| {
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = from.read(&mut buffer)
            && !String::from_utf8_lossy(&buffer[..length]).contains("SAVEPOINT")
            && to.write_all(&buffer[..length]).is_ok()
        {}
        let _ = to.shutdown(Shutdown::Both);
    };
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let far = TcpStream::connect(worker).unwrap();
            for (from, to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                std::thread::spawn(move || relay(from, to));
            }
        }
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "BEGIN; CREATE TABLE t (id int PRIMARY KEY);").unwrap();
    let said = refusal(Command::new(WEIR).arg("migrate").arg(file.path()).arg(url));
    assert!(said.contains("cannot tell whether"), "{said}");
}

#[test]
fn a_drain_does_not_count_on_a_worker_that_is_down() -> anyhow::Result<()> {
    let mut cluster = Cluster::start(Options { voters: 1, workers: 4, ..Options::new(WEIR) })?;
    cluster.workers[3].kill()?;
    wait_for("it to be marked down", || {
        cluster.status()?["cluster"]["workers"]
            .to_string()
            .find(r#""up":false"#)
            .context("all are up")
    })?;
    let mut drain = cluster.command("drain");
    let mut drain =
        drain.arg(cluster.workers[0].listen().to_string()).stderr(Stdio::piped()).spawn()?;
    let ended = wait_for("the drain to end", || drain.try_wait()?.context("it waits"));
    drain.kill()?;
    let said = String::from_utf8(drain.wait_with_output()?.stderr)?;
    assert!(!ended?.success() && said.contains("only 2 workers are up"), "{said}");
    Ok(())
}

#[test]
fn a_dashboard_finds_the_voters_when_all_have_been_replaced() -> anyhow::Result<()> {
    let mut cluster = Cluster::start(Options { workers: 1, ..Options::new(WEIR) })?;
    // They keep their ports, since no address can be a voter's twice.
    let mut retired = Vec::new();
    for index in 0..3 {
        let mut old = cluster.launch_heir(index)?;
        old.kill()?;
        cluster.list_present_voters();
        cluster.leader()?;
        let both = [&old, &cluster.voters[index]].map(|it| it.listen().to_string());
        assert!(cluster.command("replace-voter").args(both).status()?.success());
        retired.push(old);
        cluster.wait_healthy()?;
    }
    wait_for("the dashboard to agree", || {
        let page = http_get(cluster.workers[0].http(), "/metrics/cluster")?;
        ensure!(page.contains("weir_cluster_healthy 1\n"), "{page}");
        Ok(())
    })
}
