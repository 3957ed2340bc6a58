//! Made-up histories, in which a statement waits and then gives a right or a wrong reply.

use std::time::{Duration, Instant};

use super::*;
use crate::history::record::Record;
use crate::history::script::{BEGIN_READ_COMMITTED, Manner, SET_READ_COMMITTED};

fn done(count: u64) -> Reply {
    Reply::Done { columns: Vec::new(), rows: Vec::new(), count }
}

fn duplicate() -> Reply {
    Reply::Failed { code: "23505".into(), message: "duplicate key".into() }
}

/// Whether the history is accepted in which a block locks both rows of a table and adds a third, and then `ends`
/// while another session's `sql` is waiting. That gets `reply`, and is in a block if it `is_in_block`.
fn accepts(oracle: &mut Oracle, ends: &str, is_in_block: bool, sql: &str, reply: Reply) -> bool {
    let start = Instant::now();
    let at = |tick: u64| start + Duration::from_millis(tick);
    let exchange = |sql: &str, reply, ticks: Range<u64>| Exchange {
        sql: sql.into(),
        manner: Manner::Simple,
        prepared_since: None,
        reply,
        sent: at(ticks.start),
        answered: at(ticks.end),
    };
    let holder = vec![
        exchange("CREATE TABLE t0 (id int PRIMARY KEY, i1 int)", done(0), 0..1),
        exchange("INSERT INTO t0 VALUES (1, 1), (2, 1)", done(2), 2..3),
        exchange(BEGIN_READ_COMMITTED, done(0), 4..5),
        exchange("UPDATE t0 SET i1 = i1", done(2), 6..7),
        exchange("INSERT INTO t0 VALUES (3, 1)", done(1), 8..9),
        exchange(ends, done(0), 14..15),
    ];
    let first = if is_in_block { BEGIN_READ_COMMITTED } else { SET_READ_COMMITTED };
    let mut waiter = vec![exchange(first, done(0), 10..11), exchange(sql, reply, 12..17)];
    waiter.extend(is_in_block.then(|| exchange("ROLLBACK", done(0), 18..19)));
    let (record, mut tally) =
        (Record { sessions: vec![holder, waiter], cancels: Vec::new() }, Tally::default());
    explain(oracle, &record.transactions(), &[], &mut tally).unwrap();
    assert!(tally.undecided.is_empty(), "{sql}: {tally}");
    tally.failures.is_empty()
}

#[test]
fn a_statement_that_waited_has_the_rows_from_before_or_after_and_no_others() {
    let oracle = &mut Oracle::start().unwrap();
    for is_in_block in [true, false] {
        let counts = (0..5)
            .filter(|&count| accepts(oracle, "COMMIT", is_in_block, "DELETE FROM t0", done(count)));
        assert_eq!(Vec::from_iter(counts), [2, 3]);
    }
}

#[test]
fn an_error_where_postgres_waits_must_be_true_without_the_holder_or_after_it() {
    let oracle = &mut Oracle::start().unwrap();
    for is_in_block in [true, false] {
        let mut fails = |ends, sql| accepts(oracle, ends, is_in_block, sql, duplicate());
        assert!(fails("COMMIT", "INSERT INTO t0 VALUES (3, 2)"));
        assert!(!fails("ROLLBACK", "INSERT INTO t0 VALUES (3, 2)"));
        assert!(fails("ROLLBACK", "INSERT INTO t0 VALUES (1, 2)"));
    }
}
