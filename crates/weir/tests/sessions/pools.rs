//! By default a pool reads its own writes from tables, and reads of materialized views wait for no other node.

use weir_harness::{Cluster, wait_for};

use crate::client::*;
use crate::guarantees::counters;

const TABLE: &str = "SELECT n FROM counters WHERE id = 1";
const VIEW: &str = "SELECT n FROM counter WHERE id = 1";

fn proofs(cluster: &Cluster) -> usize {
    cluster.workers[1].metrics().unwrap().get("weir_stream_urgent_proofs_total").unwrap() as usize
}

#[test]
fn a_table_shows_another_connections_write_even_behind_a_view_in_one_batch() {
    let (_cluster, mut a, mut b) = counters();
    assert_eq!(b.ask("SHOW weir.consistency"), "(auto); SHOW; ready I");
    a.must("CREATE VIEW plain AS SELECT n FROM counters WHERE id = 1");
    let batches = [&[TABLE][..], &["TABLE plain"], &[VIEW, TABLE], &[TABLE, VIEW]];
    for (n, batch) in (1..=400).zip(batches.iter().cycle()) {
        let frames = Vec::from_iter(batch.iter().map(|text| run(text)).chain([sync()]));
        a.must("UPDATE counters SET n = n + 1 WHERE id = 1");
        let expected = format!("1; 2; ({n}); SELECT 1; ").repeat(batch.len()) + "ready I";
        assert_eq!(b.exchange(&frames, 1), expected, "{batch:?}");
    }
}

#[test]
fn only_reads_of_tables_ask_for_proofs_and_those_that_arrive_together_share_one() {
    let (cluster, _, mut b) = counters();
    let mut asked_for = |frames: &[Frame], readies, times| {
        let before = proofs(&cluster);
        (0..times).for_each(|_| assert!(!b.exchange(frames, readies).contains("ERROR")));
        proofs(&cluster) - before
    };
    assert!(asked_for(&[query(TABLE)], 1, 100) > 50);
    assert!(asked_for(&[query(VIEW)], 1, 100) < 20);
    assert!(asked_for(&vec![query(TABLE); 100], 100, 1) < 20);
    for setting in ["weir.consistency = session", "weir.max_staleness = '1h'"] {
        asked_for(&[query(&format!("RESET ALL; SET {setting}"))], 1, 1);
        assert!(asked_for(&[query(TABLE)], 1, 100) < 20, "{setting}");
    }
}

#[test]
fn a_bound_that_is_raised_for_the_cluster_keeps_tables_readable_without_the_log() {
    let (cluster, mut a, mut b) = counters();
    a.must("ALTER SYSTEM SET weir.max_staleness = '1h'");
    a.must("SET weir.max_staleness = '1s'");
    cluster.voters[0].pause().unwrap();
    wait_for("a refusal", || {
        anyhow::ensure!(a.ask(TABLE) == "ERROR 57P03; ready I");
        Ok(())
    })
    .unwrap();
    assert_eq!(b.ask(TABLE), "(0); SELECT 1; ready I");
}
