//! A statement that reads or writes much still commits while its table is being written.

use std::io::Write;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::thread;

use postgres::Client;
use postgres::error::SqlState;
use weir_harness::{Cluster, Options};

use crate::cluster;

const ROWS: i64 = 2000;
const WRITERS: i64 = 8;

/// Runs `work` while others increment rows of `t`. It says how much it added itself.
fn under_writes(cluster: &Cluster, work: impl FnOnce(&mut Client) -> i64 + Send) {
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute("CREATE TABLE t (id bigint PRIMARY KEY, n bigint)").unwrap();
    client
        .execute("INSERT INTO t SELECT g, 0 FROM generate_series(1, $1::int8) g", &[&ROWS])
        .unwrap();
    client.batch_execute("CREATE MATERIALIZED VIEW total AS SELECT sum(n)::int8 FROM t").unwrap();
    let (done, increments) = (&AtomicBool::new(false), &AtomicI64::new(0));
    let added = thread::scope(|scope| {
        for writer in 0..WRITERS {
            let mut rival = cluster.workers[writer as usize % 2].connect().unwrap();
            scope.spawn(move || {
                while !done.load(Ordering::Relaxed) {
                    let id = increments.fetch_add(1, Ordering::Relaxed) % ROWS + 1;
                    let update = "UPDATE t SET n = n + 1 WHERE id = $1";
                    assert_eq!(rival.execute(update, &[&id]).unwrap(), 1);
                }
            });
        }
        while increments.load(Ordering::Relaxed) < 10 * WRITERS {
            thread::yield_now();
        }
        let added = scope.spawn(|| work(&mut client)).join();
        done.store(true, Ordering::Relaxed);
        added.unwrap()
    });
    client.batch_execute("SET weir.consistency = strict").unwrap();
    for query in ["SELECT * FROM total", "SELECT sum(n)::int8 FROM t"] {
        let total: i64 = client.query_one(query, &[]).unwrap().get(0);
        assert_eq!(total, added + increments.load(Ordering::Relaxed), "{query}");
    }
}

#[test]
fn statements_batches_and_transactions_that_scan_a_busy_table_commit() {
    under_writes(&cluster(), |client| {
        let all = "UPDATE t SET n = n + 1";
        client.batch_execute("SET statement_timeout = '60s'").unwrap();
        client.batch_execute(all).unwrap();
        client.batch_execute("UPDATE t SET n = n + 1 WHERE id % 1000 = 0").unwrap();
        client.batch_execute("DELETE FROM t WHERE n < 0").unwrap();
        client.batch_execute(&format!("{all}; {all}")).unwrap();
        let commits = |_| match client.batch_execute(&format!("BEGIN; {all}; COMMIT")) {
            Err(error) if error.code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE) => false,
            result => result.map(|()| true).unwrap(),
        };
        assert!((0..20).any(commits));
        4 * ROWS + ROWS / 1000
    });
}

#[test]
fn a_copy_too_large_for_memory_loses_no_write_that_came_meanwhile() {
    const LINES: i64 = 80_000;
    let options = Options { memory: "128MiB".into(), ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    let cluster = Cluster::start(options).unwrap();
    let mut other = cluster.workers[1].connect().unwrap();
    under_writes(&cluster, |client| {
        let mut load_beside = |sql: &str| {
            let mut transaction = client.transaction().unwrap();
            let mut copy = transaction.copy_in("COPY t FROM STDIN").unwrap();
            (1..=LINES).for_each(|line| writeln!(copy, "{}\t1", ROWS + line).unwrap());
            copy.finish().unwrap();
            other.batch_execute(sql).unwrap();
            transaction.commit()
        };
        let clash = load_beside("INSERT INTO t VALUES (50000, 5)").unwrap_err();
        assert_eq!(clash.code(), Some(&SqlState::UNIQUE_VIOLATION));
        let mut other = cluster.workers[2].connect().unwrap();
        other.batch_execute("UPDATE t SET id = -1 WHERE id = 50000").unwrap();
        load_beside("DELETE FROM t WHERE id = -1; INSERT INTO t VALUES (-2, 7)").unwrap();
        LINES + 7
    });
}

#[test]
fn the_maximum_of_a_busy_group_is_built_and_can_be_deleted() {
    under_writes(&cluster(), |client| {
        for sql in [
            "SET statement_timeout = '60s'",
            "ALTER TABLE t ADD g int DEFAULT 0",
            "CREATE MATERIALIZED VIEW most WITH (key = 'g') AS SELECT g, max(n) FROM t GROUP BY g",
        ] {
            client.batch_execute(sql).unwrap();
        }
        // Nobody else touches this row, so only the search for the next maximum can conflict.
        for _ in 0..3 {
            client.batch_execute("INSERT INTO t VALUES (-1, 1000000000)").unwrap();
            client.batch_execute("BEGIN; DELETE FROM t WHERE id = -1; COMMIT").unwrap();
        }
        0
    });
}
