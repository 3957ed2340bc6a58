//! An operator finds any worker's sessions and ends them, and a worker that stops leaves no outcome in doubt.

use std::collections::BTreeSet;
use std::thread;

use weir_harness::wait_for;

use crate::client::*;
use crate::guarantees::counters;

const ENDED: &str = "FATAL 57P01; closed";

fn pid(client: &Client) -> i32 {
    i32::from_be_bytes(*client.key.first_chunk().unwrap())
}

/// Waits until `viewer` is shown this `row` for the session `pid`.
fn await_shown(viewer: &mut Client, pid: i32, columns: &str, row: &str) {
    let query = format!("SELECT {columns} FROM pg_stat_activity WHERE pid = {pid}");
    wait_for(row, || {
        let reply = viewer.ask(&query);
        anyhow::ensure!(reply.starts_with(&format!("({row}); SELECT 1")), "{reply}");
        Ok(())
    })
    .unwrap();
}

#[test]
fn every_session_of_the_cluster_is_listed_with_what_it_is_doing() {
    let (cluster, mut a, mut b) = counters();
    let others = [0, 1, 0, 1].map(|index| Client::connect(cluster.workers[index].sql()));
    let pids = BTreeSet::from_iter(others.iter().chain([&a, &b]).map(pid));
    let listed = String::from_iter(pids.iter().map(|pid| format!("({pid}); ")));
    assert_eq!(a.ask("SELECT pid FROM pg_stat_activity ORDER BY 1"), listed + "SELECT 6; ready I");
    assert_eq!(b.ask("SELECT pg_backend_pid()"), format!("({}); SELECT 1; ready I", pid(&b)));

    b.must("SET application_name = 'web'");
    let who = "datname, usename, application_name, client_addr, backend_type, backend_start < query_start";
    await_shown(&mut a, pid(&b), who, "weir, weir, web, 127.0.0.1, client backend, t");
    await_shown(
        &mut a,
        pid(&b),
        "datid IN (SELECT oid FROM pg_database), usesysid IN (SELECT oid FROM pg_roles)",
        "t, t",
    );
    let what = "state, wait_event, xact_start < query_start, query";
    let hit = "SELECT n FROM total";
    for (text, state) in [
        (hit, "idle, ClientRead, NULL"),
        ("BEGIN", "idle in transaction, ClientRead, f"),
        ("SELECT 1", "idle in transaction, ClientRead, t"),
        ("SELECT nothing", "idle in transaction (aborted), ClientRead, t"),
        ("ROLLBACK", "idle, ClientRead, NULL"),
        (hit, "idle, ClientRead, NULL"),
    ] {
        b.ask(text);
        await_shown(&mut a, pid(&b), what, &format!("{state}, {text}"));
    }
    b.send(&[run("SELECT pg_sleep(600)"), sync()]);
    await_shown(&mut a, pid(&b), what, "active, NULL, f, SELECT pg_sleep(600)");
}

#[test]
fn a_session_of_another_worker_is_cancelled_or_terminated_wherever_it_waits() {
    let (cluster, mut a, mut b) = counters();
    b.send(&[query("SELECT pg_sleep(600)")]);
    await_shown(&mut a, pid(&b), "state", "active");
    let cancel =
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()";
    assert_eq!(a.ask(cancel), "(t); SELECT 1; ready I");
    assert_eq!(b.receive(1), "ERROR 57014; ready I");
    // A cancel that finds no statement is forgotten.
    a.must(cancel);
    b.must("TABLE counters");

    let endless = "SELECT repeat('x', 1000) FROM generate_series(1, 100000000)";
    for text in ["SELECT 1", "SELECT pg_sleep(600)", "COPY counters FROM STDIN", endless] {
        let mut victim = Client::connect(cluster.workers[1].sql());
        victim.must("BEGIN; UPDATE counters SET n = 9 WHERE id = 1");
        victim.send(&[query(text)]);
        await_shown(&mut a, pid(&victim), "length(query)", &text.len().to_string());
        let terminate = format!("SELECT pg_terminate_backend({}, 60000)", pid(&victim));
        assert_eq!(a.ask(&terminate), "(t); SELECT 1; ready I", "{text}");
        assert_eq!(a.ask(&terminate), "WARNING 01000; (f); SELECT 1; ready I");
        assert!(text == endless || victim.receive(usize::MAX).ends_with(ENDED), "{text}");
    }
    assert_eq!(a.ask("SELECT n FROM counters WHERE id = 1"), "(0); SELECT 1; ready I");
    assert_eq!(a.ask("SELECT pg_cancel_backend(NULL)"), "(NULL); SELECT 1; ready I");
    assert_eq!(a.ask("SELECT pg_terminate_backend(1, -1)"), "ERROR 22003; ready I");
    assert_eq!(a.ask("SELECT pg_cancel_backend(pg_backend_pid())"), "ERROR 57014; ready I");
    assert_eq!(a.ask("SELECT pg_terminate_backend(pg_backend_pid())"), ENDED);
}

#[test]
fn a_role_sees_into_and_signals_only_its_own_sessions() {
    let (cluster, mut a, _) = counters();
    a.must("CREATE ROLE web LOGIN; CREATE ROLE other LOGIN");
    let [mut web, mut twin, mut other] = [(0, "web"), (1, "web"), (1, "other")]
        .map(|(index, role)| Client::connect_as(cluster.workers[index].sql(), role));
    twin.must("SELECT 1");
    other.must("SELECT 'secret'");
    let columns = "usename, state, query, client_port > 0";
    await_shown(&mut web, pid(&twin), columns, "web, idle, SELECT 1, t");
    await_shown(&mut web, pid(&other), columns, "other, NULL, <insufficient privilege>, NULL");
    let probe = "SELECT FROM pg_stat_activity WHERE usename = 'other' AND query LIKE '%secret%'";
    assert_eq!(web.ask(probe), "SELECT 0; ready I");
    for function in ["pg_cancel_backend", "pg_terminate_backend"] {
        let mut signal = |client| web.ask(&format!("SELECT {function}({})", pid(client)));
        assert_eq!([signal(&a), signal(&other)], ["ERROR 42501; ready I"; 2]);
        assert_eq!(signal(&twin), "(t); SELECT 1; ready I");
    }
    assert_eq!(twin.receive(1), ENDED);
    other.must("SELECT 1");
    a.must("GRANT other TO web");
    await_shown(&mut web, pid(&other), columns, "other, idle, SELECT 1, t");
    web.must(&format!("SELECT pg_terminate_backend({})", pid(&other)));
    assert_eq!(other.receive(1), ENDED);
}

#[test]
fn a_worker_that_stops_ends_idle_sessions_and_lets_the_others_finish() {
    let (mut cluster, mut a, mut idle) = counters();
    a.must("CREATE TABLE t (id int PRIMARY KEY)");
    let (sql, http) = (cluster.workers[1].sql(), cluster.workers[1].http());
    let [mut open, mut endless, mut writer] = [(); 3].map(|()| Client::connect(sql));
    open.must("BEGIN; UPDATE counters SET n = 1 WHERE id = 1");
    endless.send(&[query("UPDATE counters SET n = 1 WHERE id = 2; SELECT pg_sleep(600)")]);
    await_shown(&mut a, pid(&endless), "state", "active");
    let acknowledged = thread::scope(|scope| {
        let writes = scope.spawn(|| {
            let mut insert =
                |id| writer.exchange(&[run(&format!("INSERT INTO t VALUES ({id})")), sync()], 1);
            (0..).map(|id| (id, insert(id))).find(|(_, reply)| reply != "1; 2; INSERT 0 1; ready I")
        });
        let stop = scope.spawn(|| cluster.workers[1].stop());
        assert_eq!(idle.receive(1), ENDED);
        assert_eq!(open.ask("COMMIT"), "COMMIT; ready I");
        assert_eq!(open.receive(1), ENDED);
        assert!(
            format!("{:#}", weir_harness::http_get(http, "/ready").unwrap_err()).contains("503")
        );
        let greeting = Client::open(sql).exchange(&[startup(3 << 16, "user\0weir\0\0")], 1);
        assert!(greeting.ends_with("FATAL 57P03; closed"), "{greeting}");
        assert!(endless.receive(1).ends_with(ENDED));
        assert!(stop.join().unwrap().unwrap().success());
        let (acknowledged, last) = writes.join().unwrap().unwrap();
        assert_eq!(last, ENDED);
        acknowledged
    });
    assert_eq!(a.ask("SELECT count(*) FROM t"), format!("({acknowledged}); SELECT 1; ready I"));
    assert_eq!(a.ask("SELECT id FROM counters WHERE n = 1"), "(1); SELECT 1; ready I");
}
