//! What a program allocates when its cells are at hand, how they are asked for when they are not, and what a join
//! holds while it waits.

use std::sync::Arc;

use allocation_counter::measure;
use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use weir_exec::{Budget, MemorySnapshot, Page, Program, Snapshot, Transaction};
use weir_expr::Context;
use weir_plan::{Lookup, Prefix, Range};
use weir_types::{HashMap, Result};

use crate::blocking::block_on;
use crate::database::Database;
use crate::learned::query;

/// Has at hand whatever it has once been asked for, if it `keeps` that.
struct Cached {
    snapshot: MemorySnapshot,
    keeps: bool,
    heads: Mutex<HashMap<Range, Prefix>>,
}

impl Cached {
    fn of(database: &Database, keeps: bool) -> Arc<Cached> {
        Arc::new(Cached { snapshot: database.snapshot.clone(), keeps, heads: Mutex::default() })
    }
}

#[async_trait]
impl Snapshot for Cached {
    fn shard_count(&self) -> u16 {
        self.snapshot.shard_count()
    }

    fn window_time(&self) -> i64 {
        0
    }

    fn at_hand(&self, range: &Range) -> Option<Prefix> {
        self.heads.lock().get(range).cloned()
    }

    async fn ranges(&self, ranges: Vec<Range>) -> Result<Vec<Prefix>> {
        let heads = self.snapshot.ranges(ranges.clone()).await?;
        self.heads.lock().extend(ranges.into_iter().zip(heads.clone()).filter(|_| self.keeps));
        Ok(heads)
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        self.snapshot.pages(lookups).await
    }

    fn clock(&self) -> i64 {
        0
    }

    fn random(&self) -> u64 {
        0
    }
}

fn site() -> Database {
    Database::after(
        "CREATE TABLE accounts (id int PRIMARY KEY, name text);
         CREATE TABLE stories (id int PRIMARY KEY, author int, topic int, title text);
         CREATE TABLE counts (story int PRIMARY KEY, votes int);
         CREATE TABLE follows (follower int, author int, PRIMARY KEY (follower, author));
         INSERT INTO accounts SELECT g, 'The account that is numbered ' || g FROM generate_series(0, 99) g;
         INSERT INTO stories SELECT g, g % 100, g / 100, 'The story that is numbered ' || g FROM generate_series(0, 999) g;
         INSERT INTO counts SELECT 2 * g, g FROM generate_series(0, 499) g;
         INSERT INTO follows SELECT 1, 3 * g FROM generate_series(1, 30) g;
         CREATE MATERIALIZED VIEW story WITH (key = 'id') AS SELECT s.*, name, coalesce(votes, 0) AS votes
             FROM stories s JOIN accounts a ON a.id = author LEFT JOIN counts ON story = s.id;
         CREATE MATERIALIZED VIEW page WITH (key = 'topic') AS SELECT * FROM story ORDER BY id DESC;
         CREATE MATERIALIZED VIEW feed WITH (key = 'follower') AS
             SELECT follower, s.* FROM follows f JOIN story s USING (author) ORDER BY id DESC",
    )
}

#[test]
fn a_warm_fill_never_waits_and_allocates_nothing_for_a_row_or_a_cell() {
    let (database, budget) = (site(), Budget::new(usize::MAX));
    for (read, rows, rounds, most_allocations) in [
        ("story WHERE id = 7", 1, 2, 11),
        ("page WHERE topic = 3 ORDER BY id DESC LIMIT 20", 20, 2, 12),
        ("feed WHERE follower = 1 ORDER BY id DESC LIMIT 20", 20, 3, 17),
    ] {
        let query = query(&database, &format!("SELECT id, title, name, votes FROM {read}"));
        let program = Program::of(&query, database.snapshot.catalog()).unwrap();
        let (snapshot, context) = (Cached::of(&database, true), Context::default());
        let fill = || program.run(snapshot.clone(), (&budget, usize::MAX), &context);
        database.snapshot.take_cost();
        let cold = block_on(fill()).unwrap().unwrap();
        assert_eq!((cold.len(), database.snapshot.take_cost().0), (rows, rounds), "{read}");
        let mut warm = None;
        let allocations = measure(|| warm = fill().now_or_never()).count_total;
        assert_eq!(warm, Some(Ok(Some(cold))), "{read}");
        assert!(allocations <= most_allocations, "{allocations} for {read}");
    }
}

#[test]
fn a_join_that_rules_out_most_rows_spares_the_lookups_of_the_next() {
    let mut database = site();
    database.run("DELETE FROM accounts WHERE id > 0").unwrap();
    database.run("INSERT INTO counts SELECT 2 * g + 1, g FROM generate_series(0, 499) g").unwrap();
    database.snapshot.take_cost();
    let sql = "SELECT id, name, votes FROM page WHERE topic = 3 ORDER BY id DESC LIMIT 1";
    assert_eq!(database.run(sql).unwrap(), ["300|The account that is numbered 0|150"]);
    // Only the last of the topic's hundred stories has an author, and each has a count.
    let (_, rows) = database.snapshot.take_cost();
    database.run(&sql.replace("id, name, votes", "id, name")).unwrap();
    let (_, without_counts) = database.snapshot.take_cost();
    assert!(rows <= without_counts + 5, "{rows} against {without_counts}");
}

/// Each row is costly, so a batch ends before it has used up what was fetched.
#[test]
fn what_an_open_join_has_fetched_ahead_is_on_a_lease() {
    const FREE_BYTES: usize = 48 << 10;
    let database = Database::after(
        "CREATE TABLE t (id int PRIMARY KEY, body text);
         CREATE TABLE lists (k int, n int, body text, PRIMARY KEY (k, n));
         INSERT INTO t SELECT g, repeat('x', 15000) FROM generate_series(1, 200) g;
         INSERT INTO lists SELECT g / 10, g, repeat('x', 1200) FROM generate_series(10, 2009) g",
    );
    for (join, order) in
        [("t ON id = g", ""), ("lists ON k = g", ""), ("lists ON k = g", "ORDER BY n LIMIT 500")]
    {
        let sql = format!(
            "SELECT length(repeat(body, 200)) FROM generate_series(1, 200) g JOIN {join} {order}"
        );
        let (query, budget) = (query(&database, &sql), Budget::new(usize::MAX));
        let catalog = database.snapshot.catalog().clone();
        let transaction = Transaction::new(Cached::of(&database, false), catalog, budget.clone());
        let start = || block_on(transaction.query(&query, &Context::default())).unwrap();
        // The snapshot sorts an index when it is first read.
        block_on(start().try_next()).unwrap();
        let mut batches = start();
        let held = measure(|| _ = block_on(batches.try_next()).unwrap()).bytes_current as usize;
        assert!(held > 2 * FREE_BYTES, "{held} bytes for {sql}");
        assert!(
            held <= budget.leased() + FREE_BYTES,
            "{held} bytes, {} leased for {sql}",
            budget.leased()
        );
    }
}
