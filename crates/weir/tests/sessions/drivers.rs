//! What particular drivers and pools rely on.

use weir_harness::{Cluster, Options, wait_for};

use crate::client::*;

#[test]
fn a_cancel_request_works_at_any_worker_and_only_with_its_secret() {
    let cluster = crate::cluster();
    let [mut client, mut holder] = [0, 1].map(|n| Client::connect(cluster.workers[n].sql()));
    let (right, mut wrong) = (client.cancel_request(), client.cancel_request());
    *wrong.last_mut().unwrap() ^= 1;
    for (request, expected) in [(right, "ERROR 57014"), (wrong, "SELECT 1")] {
        holder.must("SELECT pg_advisory_lock(1)");
        client.send(&[query("SELECT pg_advisory_xact_lock(1)")]);
        wait_for("the statement to wait", || {
            anyhow::ensure!(holder.ask("SELECT FROM pg_locks WHERE NOT granted").starts_with("()"));
            Ok(())
        })
        .unwrap();
        let mut canceller = Client::open(cluster.workers[1].sql());
        assert_eq!(canceller.exchange(&[request], 1), "closed");
        if expected == "SELECT 1" {
            holder.must("SELECT pg_advisory_unlock_all()");
        }
        assert!(client.receive(1).contains(expected));
    }
}

#[test]
fn a_client_is_idle_in_a_transaction_only_between_its_batches() {
    let cluster = crate::cluster();
    let [mut client, mut other] = [0, 1].map(|n| Client::connect(cluster.workers[n].sql()));
    client.must("CREATE TABLE t AS SELECT generate_series(1, 2) AS id");
    client.must("SET idle_in_transaction_session_timeout = 10");
    client.send(&[parse("", "TABLE t"), bind("c", "", &[], 0), execute("c", 1), flush()]);
    client.receive_until(b"s", 1);
    other.must("SELECT pg_sleep(0.2)");
    assert!(client.exchange(&[execute("c", 0), sync()], 1).ends_with("SELECT 1; ready I"));
    client.must("BEGIN");
    assert_eq!(client.receive(1), "FATAL 25P03; closed");
}

#[test]
fn the_end_of_a_transaction_can_be_prepared_on_a_worker_that_is_full_of_statements() {
    let options = Options { voters: 1, workers: 1, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let cluster = Cluster::start(Options { memory: "128MiB".into(), ..options }).unwrap();
    let [mut client, mut hoarder] = [(); 2].map(|()| Client::connect(cluster.workers[0].sql()));
    let mut names = (0..).map(|number| format!("p{number}"));
    for columns in [300, 10, 0] {
        let text = |name: &str| match columns {
            0 => "BEGIN".to_owned(),
            _ => format!("SELECT '{name}'{}", ", 1".repeat(columns)),
        };
        let mut replies =
            names.by_ref().map(|it| hoarder.exchange(&[parse(&it, &text(&it)), sync()], 1));
        assert_eq!(replies.find(|it| it.contains("ERROR")).unwrap(), "ERROR 53200; ready I");
    }
    for end in ["ROLLBACK", "COMMIT"] {
        client.must("BEGIN");
        let reply = client.exchange(&[parse(end, end), call(end, &[]), sync()], 1);
        assert_eq!(reply, format!("1; 2; {end}; ready I"));
    }
}
