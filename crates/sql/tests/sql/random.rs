//! Random queries, compared with PostgreSQL: a test of scoping, decorrelation and the optimizer.
//!
//! `WEIR_QUERIES` sets how many to try.

use weir_harness::RandomSql;
use weir_types::SqlState;

use crate::oracle::Pair;

#[test]
fn random_queries() {
    let count: u64 = std::env::var("WEIR_QUERIES").map_or(2000, |count| count.parse().unwrap());
    let mut pair = Pair::start();
    for statement in RandomSql::new(0).schema() {
        pair.compare(&statement);
    }
    let (mut refused, mut with_rows) = (0, 0);
    for seed in 0..count {
        let query = RandomSql::new(seed).top_query(3);
        if pair.weir.bind(&query).is_err_and(|error| error.code == SqlState::STATEMENT_TOO_COMPLEX)
        {
            refused += 1;
        } else if pair.compare(&query).expect("the query is valid") > 0 {
            with_rows += 1;
        }
    }
    println!("{count} queries: {with_rows} had rows, {refused} were refused as too complex");
    pair.assert_agreement();
    assert!(with_rows > count / 2 && refused <= count / 50);
}
