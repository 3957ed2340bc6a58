//! Random queries as keyed and as whole views on a real cluster, compared with PostgreSQL as random
//! writes and evictions go on. `WEIR_VIEWS` sets how many queries to try.

use std::ops::Range;

use postgres::Client;
use postgres::error::SqlState;
use weir_harness::{Cluster, Options, Postgres, RandomSql, text_rows};

const QUERIES_AT_ONCE: u64 = 20;
const ROUNDS: usize = 4;
const WRITES_A_ROUND: usize = 3;

#[test]
fn random_views_agree_with_postgres() {
    let count: u64 = std::env::var("WEIR_VIEWS").map_or(60, |count| count.parse().unwrap());
    let options = Options::new(env!("CARGO_BIN_EXE_weir"));
    let cluster =
        Cluster::start(Options { view_memory: Some("256KiB".into()), ..options }).unwrap();
    let postgres = Postgres::start_with(&["fsync=off", "jit=off"], None).unwrap();
    let mut both = Both {
        weir: cluster.workers[0].connect().unwrap(),
        postgres: postgres.connect().unwrap(),
        writes: RandomSql::new(0),
        refused: 0,
    };
    for statement in both.writes.schema() {
        both.execute(&statement);
    }
    for first in (0..count).step_by(QUERIES_AT_ONCE as usize) {
        both.try_queries(first..count.min(first + QUERIES_AT_ONCE));
    }
    println!("{count} queries, {} refused as too complex", both.refused);
    assert!(both.refused <= count / 20);
}

struct Both {
    weir: Client,
    postgres: Client,
    writes: RandomSql,
    refused: u64,
}

impl Both {
    fn execute(&mut self, statement: &str) {
        self.weir.batch_execute(statement).unwrap();
        self.postgres.batch_execute(statement).unwrap();
    }

    fn try_queries(&mut self, seeds: Range<u64>) {
        let mut views = Vec::new();
        for seed in seeds {
            let query = RandomSql::new(seed).top_query(2);
            let key = ["a", "b", "c"][seed as usize % 3];
            let create = format!(
                "CREATE MATERIALIZED VIEW keyed{seed} WITH (key = '{key}') AS {query};
                 CREATE MATERIALIZED VIEW whole{seed} AS {query}"
            );
            match self.weir.batch_execute(&create) {
                Ok(()) => views.push((seed, key, query)),
                Err(error) if error.code() == Some(&SqlState::STATEMENT_TOO_COMPLEX) => {
                    self.refused += 1
                }
                Err(error) => panic!("{error:?} from {create}"),
            }
        }
        for _ in 0..ROUNDS {
            for (seed, key, query) in &views {
                self.compare(&format!("whole{seed}"), query, "true");
                for value in 0..4 {
                    self.compare(&format!("keyed{seed}"), query, &format!("{key} = {value}"));
                }
            }
            for _ in 0..WRITES_A_ROUND {
                let write = self.writes.write();
                self.execute(&write);
            }
        }
        for (seed, ..) in views {
            let drop = format!("DROP MATERIALIZED VIEW keyed{seed}, whole{seed}");
            self.weir.batch_execute(&drop).unwrap();
        }
    }

    fn compare(&mut self, view: &str, query: &str, condition: &str) {
        let rows = |client: &mut Client, source: &str| {
            let mut rows = text_rows(client, &format!("SELECT * FROM {source} WHERE {condition}"));
            rows.iter_mut().for_each(|rows| rows.sort());
            rows.unwrap()
        };
        let expected = rows(&mut self.postgres, &format!("({query}) query"));
        assert_eq!(rows(&mut self.weir, view), expected, "{view} where {condition}: {query}");
    }
}
