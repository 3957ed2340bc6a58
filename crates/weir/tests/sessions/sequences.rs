//! Ids rise with real time on every worker and through any change of leader, and none is given twice.

use std::collections::BTreeSet;

use weir_harness::{Cluster, Options, wait_for};

use crate::client::*;
use crate::guarantees::crowd;

fn number(reply: &str) -> anyhow::Result<u64> {
    Ok(reply.trim_start_matches('(').split(')').next().unwrap_or_default().parse()?)
}

fn next(client: &mut Client) -> u64 {
    wait_for("a value", || number(&client.ask("SELECT nextval('s')"))).unwrap()
}

#[test]
fn ids_rise_without_gaps_and_take_few_entries_of_the_log() {
    let cluster = crate::cluster();
    let mut pool = [0, 1].map(|index| Client::connect(cluster.workers[index].sql()));
    pool[0].must("CREATE TABLE t (id bigserial PRIMARY KEY); CREATE SEQUENCE s");
    for id in 1..=100 {
        let reply = pool[id % 2].ask("INSERT INTO t DEFAULT VALUES RETURNING id");
        assert_eq!(reply, format!("({id}); INSERT 0 1; ready I"));
    }
    let commit_requests =
        || cluster.voters[0].metrics().unwrap().get("weir_log_submissions_total").unwrap();
    let before = commit_requests();
    let drawn = crowd(&cluster, 8, |client| (0..250).map(|_| next(client).to_string()).collect());
    assert_eq!(BTreeSet::from_iter(drawn), (1..=2000).map(|n| n.to_string()).collect());
    assert!(commit_requests() - before < 100.0, "{}", commit_requests() - before);
    pool[0].must("SELECT setval('s', 7)");
    assert_eq!([next(&mut pool[1]), next(&mut pool[0])], [8, 9]);
}

#[test]
fn values_that_a_statement_reserved_and_did_not_use_go_to_no_later_one() {
    let cluster = crate::cluster();
    let [mut writer, mut other] = [0, 1].map(|index| Client::connect(cluster.workers[index].sql()));
    writer.must("CREATE SEQUENCE s; CREATE TABLE t (id bigint DEFAULT nextval('s'))");
    writer.must("BEGIN ISOLATION LEVEL READ COMMITTED");
    let spares = "SELECT coalesce(n, nextval('s')) FROM generate_series(1, 3) n";
    for earlier in [spares.to_owned(), format!("INSERT INTO t {spares}")] {
        for later in ["SELECT nextval('s')", "INSERT INTO t DEFAULT VALUES RETURNING id"] {
            writer.must(&earlier);
            let between = next(&mut other);
            assert!(number(&writer.ask(later)).unwrap() > between, "{earlier}; {later}");
        }
    }
}

#[test]
fn an_insert_that_is_run_again_keeps_its_id_unless_the_sequence_has_been_set_meanwhile() {
    let cluster = crate::cluster();
    let [mut holder, mut waiter, mut operator] =
        [0, 1, 0].map(|index| Client::connect(cluster.workers[index].sql()));
    holder.must("CREATE TABLE t (id serial PRIMARY KEY, name int UNIQUE)");
    for (name, meanwhile, id) in [(1, "", 1), (2, "SELECT setval('t_id_seq', 7)", 8)] {
        holder.must(&format!("BEGIN; INSERT INTO t VALUES (0, {name})"));
        waiter.send(&[query(&format!("INSERT INTO t (name) VALUES ({name}) RETURNING id"))]);
        wait_for("the insert to wait", || {
            let waiting =
                operator.ask("SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'");
            anyhow::ensure!(waiting.contains("SELECT 1"));
            Ok(())
        })
        .unwrap();
        operator.must(meanwhile);
        holder.must("ROLLBACK");
        let reply = waiter.receive(1);
        assert!(reply.ends_with(&format!("({id}); INSERT 0 1; ready I")), "{reply}");
    }
}

#[test]
fn with_a_cache_each_worker_has_values_of_its_own() {
    let cluster = crate::cluster();
    let mut pool = [0, 1].map(|index| Client::connect(cluster.workers[index].sql()));
    pool[0].must("CREATE SEQUENCE s CACHE 100");
    let drawn = Vec::from_iter((0..200).map(|nth| next(&mut pool[nth % 2])));
    assert!(!drawn.is_sorted());
    assert_eq!(BTreeSet::from_iter(drawn).len(), 200);
    pool[0].must("SELECT setval('s', 5000)");
    assert_eq!(next(&mut pool[1]), 5001);
}

#[test]
fn values_rise_through_pauses_and_crashes_of_the_leader() {
    let options = Options { voters: 3, workers: 2, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let mut cluster = Cluster::start(options).unwrap();
    let mut pool = [0, 1].map(|index| Client::connect(cluster.workers[index].sql()));
    pool[0].must("CREATE SEQUENCE s");
    let mut drawn = Vec::new();
    let mut draw = || drawn.extend((0..80).map(|nth| next(&mut pool[nth % 2])));
    for _ in 0..2 {
        draw();
        let leader = cluster.leader().unwrap();
        cluster.voters[leader].pause().unwrap();
        draw();
        cluster.voters[leader].resume().unwrap();
        draw();
        cluster.wait_healthy().unwrap();
        let leader = cluster.leader().unwrap();
        cluster.voters[leader].kill().unwrap();
        draw();
        cluster.voters[leader].start().unwrap();
        cluster.wait_healthy().unwrap();
    }
    cluster.voters.iter_mut().for_each(|voter| voter.kill().unwrap());
    cluster.voters.iter_mut().for_each(|voter| voter.start().unwrap());
    draw();
    assert!(drawn.is_sorted_by(|earlier, later| earlier < later), "{drawn:?}");
}
