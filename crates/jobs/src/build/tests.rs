//! A build's passes, on a database in memory that is written between any two of their pages.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use weir_exec::{Budget, MemorySnapshot, Snapshot, Transaction};
use weir_plan::{Catalog, Corrections, Edit, Index, ObjectId, Upkeep};
use weir_txn::testing::statements;
use weir_types::{Change, IndexId, PackedRow, Position, ShardId, TableId, Value};

use super::{PAUSES, Rebuilds};

const STORIES: i64 = 12;

/// `votes (id, story)`, with a vote for each story, and their counts, whose build has just begun.
struct Build {
    database: MemorySnapshot,
    votes: TableId,
    counts: TableId,
}

impl Build {
    fn new() -> Build {
        Build::of("SELECT story, count(*) FROM votes GROUP BY story")
    }

    fn of(query: &str) -> Build {
        let script = format!(
            "CREATE TABLE votes (id int PRIMARY KEY, story int);
             CREATE MATERIALIZED VIEW v WITH (key = 'story') AS {query}"
        );
        let mut catalog = Catalog::default();
        for ddl in statements(&script) {
            catalog = ddl.apply(&catalog, 0, weir_exec::advise).unwrap().catalog;
        }
        let votes = catalog.table_named(weir_plan::NamespaceId::PUBLIC, "votes").unwrap().id;
        let counts = catalog.derived_from(votes)[0];
        catalog.keep_up(counts, Upkeep::Rebuild);
        let mut build = Build { database: MemorySnapshot::default(), votes, counts };
        build.database.set_catalog(Arc::new(catalog));
        build.database.apply(&build.every_vote(true));
        build
    }

    fn every_vote(&self, is_insert: bool) -> Vec<Change> {
        let change = |story| {
            let row = Some(PackedRow::pack(&[story, story].map(Value::Int)));
            let (before, after) = if is_insert { (None, row) } else { (row, None) };
            Change { table: self.votes, before, after }
        };
        (0..STORIES).map(change).collect()
    }

    fn edit(&mut self, edit: Edit) {
        let mut catalog = Catalog::clone(self.database.catalog());
        catalog.apply(&[edit]);
        self.database.set_catalog(Arc::new(catalog));
    }

    /// Measures and corrects every shard, and calls `between` with the number of each page before it.
    async fn run(&mut self, mut between: impl AsyncFnMut(&mut Build, usize)) {
        let (table, mut pages) = (self.counts, 0..);
        for shard in (0..self.database.shard_count()).map(ShardId) {
            between(self, pages.next().unwrap()).await;
            let mut pass = self.database.begin().pass((table, shard), &[]).unwrap().within(0);
            while let Some(rows) = pass.next().await.unwrap() {
                between(self, pages.next().unwrap()).await;
                let (transaction, measured_at) = (self.database.begin(), Position(0));
                let wrong = Corrections { table, shard, began: 0, builder: 0, measured_at, rows };
                let consequences = transaction.consequences(&[], Some(wrong), &[]).await.unwrap();
                self.database.apply(&consequences.derived.changes);
            }
        }
    }

    /// How many counts a second build would find to be wrong.
    async fn errors(&self) -> usize {
        let mut errors = 0;
        for shard in (0..self.database.shard_count()).map(ShardId) {
            let mut pass = self.database.begin().pass((self.counts, shard), &[]).unwrap();
            while let Some(rows) = pass.next().await.unwrap() {
                errors += rows.len();
            }
        }
        errors
    }
}

#[tokio::test]
async fn a_group_whose_rows_are_deleted_during_a_build_is_corrected() {
    assert_eq!(Build::new().errors().await, STORIES as usize);
    for moment in 0..8 {
        let mut build = Build::new();
        let delete = async |build: &mut Build, page| {
            if page == moment {
                let (transaction, changes) = (build.database.begin(), build.every_vote(false));
                build.database.commit(&transaction, &changes).await.unwrap();
            }
        };
        build.run(delete).await;
        assert_eq!(build.errors().await, 0, "deleted before page {moment}");
    }
}

#[tokio::test]
async fn a_build_reads_each_row_of_its_source_once() {
    let build = Build::new();
    build.database.take_cost();
    assert_eq!(build.errors().await, STORIES as usize);
    assert_eq!(build.database.take_cost().1, STORIES as usize);
}

#[tokio::test]
async fn groups_by_an_expression_are_corrected_in_parts_if_they_do_not_fit_in_memory() {
    let mut build = Build::of("SELECT story % 3 AS story, count(*) FROM votes GROUP BY story % 3");
    let more = (STORIES..2000).map(|id| Some(PackedRow::pack(&[id, id].map(Value::Int))));
    let more = more.map(|after| Change { table: build.votes, before: None, after });
    build.database.apply(&Vec::from_iter(more));
    let mut parts = 0;
    build.run(async |_, page| parts = page).await;
    assert!(parts > usize::from(build.database.shard_count()) + 1, "{parts}");
    assert_eq!(build.errors().await, 0);
}

#[test]
fn a_count_of_a_key_shares_its_table_with_a_count_of_rows() {
    let build = Build::of(
        "SELECT story, count(*) FROM votes GROUP BY story;
         CREATE MATERIALIZED VIEW w WITH (key = 'story') AS
         SELECT story, count(id) FROM votes GROUP BY story",
    );
    assert_eq!(build.database.catalog().stored_tables().count(), 1);
}

#[tokio::test]
async fn a_count_and_its_ranking_take_one_round_of_lookups() {
    let mut build = Build::of(
        "SELECT story, count(*) AS n FROM votes GROUP BY story;
         CREATE TABLE stories (id int PRIMARY KEY, topic int);
         CREATE MATERIALIZED VIEW best AS
         SELECT id, coalesce(n, 0) FROM stories LEFT JOIN v ON story = id ORDER BY 2 DESC LIMIT 3",
    );
    let insert = |table, values: [i64; 2]| {
        [Change { table, before: None, after: Some(PackedRow::pack(&values.map(Value::Int))) }]
    };
    build.database.apply(&insert(
        build.database.catalog().table_named(weir_plan::NamespaceId::PUBLIC, "stories").unwrap().id,
        [1, 1],
    ));
    build.database.build().await;
    build.database.take_cost();
    let (transaction, vote) = (build.database.begin(), insert(build.votes, [100, 1]));
    let derived = transaction.consequences(&vote, None, &[]).await.unwrap().derived;
    assert_eq!((derived.changes.len(), build.database.take_cost().0), (2, 1));
}

#[tokio::test]
async fn no_shard_is_left_out_if_the_index_of_the_source_goes_during_a_build() {
    for moment in 0..8 {
        let mut build = Build::new();
        let catalog = build.database.catalog();
        let by_story = catalog.index_leading_with(build.votes, &[1]).unwrap().id;
        let remove = async |build: &mut Build, page| {
            if page == moment {
                build.edit(Edit::Remove(ObjectId::Index(by_story)));
            }
        };
        build.run(remove).await;
        build.edit(Index::new(IndexId(30_000), build.votes, vec![1]).into());
        assert_eq!(build.errors().await, 0, "dropped before page {moment}");
    }
}

#[tokio::test]
async fn a_table_whose_next_extreme_cannot_be_computed_is_suspended() {
    let mut build = Build::of("SELECT story, min(id) FROM votes WHERE 1 / id >= 0 GROUP BY story");
    // Story 0 already has the vote for which the filter fails.
    let (table, row) = (build.votes, Some(PackedRow::pack(&[100, 0].map(Value::Int))));
    build.database.apply(&[Change { table, before: None, after: row.clone() }]);
    let (delete, transaction) =
        ([Change { table, before: row, after: None }], build.database.begin());
    assert_eq!(transaction.consequences(&delete, None, &[]).await.unwrap().unfit, [build.counts]);
}

#[tokio::test]
async fn a_write_leases_the_old_rows_that_it_looks_up_or_else_suspends_their_table() {
    let mut build = Build::new();
    let table = build.votes;
    let vote = |id: i64, story| {
        let after = Some(PackedRow::pack(&[id, story].map(Value::Int)));
        Change { table, before: None, after }
    };
    let (old, new): (Vec<_>, Vec<_>) = (100..5000).map(|n| (vote(n, n), vote(-n, n))).unzip();
    build.database.commit(&build.database.begin(), &old).await.unwrap();
    let within = async |budget: &Budget, changes| {
        let (snapshot, catalog) = (build.database.clone(), build.database.catalog().clone());
        let transaction = Transaction::new(Arc::new(snapshot), catalog, budget.clone());
        transaction.consequences(changes, None, &[]).await.unwrap()
    };
    let (plenty, none) = (Budget::new(64 << 20), Budget::new(0));
    let consequences = within(&plenty, &new).await;
    assert!(consequences.unfit.is_empty() && plenty.leased() > 100 * new.len());
    assert_eq!(within(&none, &new).await.unfit, [build.counts]);
    assert_eq!(within(&none, &new[..10]).await.unfit, []);
}

#[test]
fn the_pause_before_a_rebuild_grows_only_while_the_table_does_not_last() {
    let longest_pause = |served: Duration| {
        let (mut rebuilds, mut now) = (Rebuilds::default(), Instant::now());
        let pauses = (0..20).map(|_| {
            let pause = rebuilds.pause(TableId(1), now);
            rebuilds.note_built(TableId(1), now + pause);
            now += pause + served;
            pause
        });
        pauses.fold(Duration::ZERO, Duration::max)
    };
    assert_eq!(longest_pause(Duration::from_secs(5)), PAUSES.end);
    assert_eq!(longest_pause(Duration::from_secs(300)), PAUSES.start);
}
