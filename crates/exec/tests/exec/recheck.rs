//! Writes are checked against a constraint that is still being added, with indexes that are not complete.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::executor::block_on;
use weir_exec::{Budget, MemorySnapshot, Page, Recheck, Snapshot, Transaction};
use weir_plan::{Catalog, Constraint, Edit, Index, Lookup, ObjectId, Prefix, Range, Table};
use weir_types::{IndexId, Result, SequenceId};

use crate::database::Database;

/// A database in which one index has no rows yet.
struct Unfilled(MemorySnapshot, IndexId);

#[async_trait]
impl Snapshot for Unfilled {
    fn shard_count(&self) -> u16 {
        self.0.shard_count()
    }

    fn window_time(&self) -> i64 {
        0
    }

    async fn ranges(&self, ranges: Vec<Range>) -> Result<Vec<Prefix>> {
        let mut prefixes = self.0.ranges(ranges.clone()).await?;
        for (range, prefix) in ranges.iter().zip(&mut prefixes) {
            if range.index == self.1 {
                *prefix = Prefix { is_complete: true, ..Prefix::default() };
            }
        }
        Ok(prefixes)
    }

    async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
        let is_unfilled = lookups.iter().any(|(lookup, _)| lookup.index == self.1);
        let mut pages = self.0.pages(lookups).await?;
        if is_unfilled {
            pages.iter_mut().for_each(|page| page.found.rows.clear());
        }
        Ok(pages)
    }

    async fn draw(&self, sequence: SequenceId, count: usize) -> Result<Vec<Option<i64>>> {
        self.0.draw(sequence, count).await
    }

    fn clock(&self) -> i64 {
        0
    }

    fn random(&self) -> u64 {
        self.0.random()
    }
}

#[test]
fn another_migrations_index_hides_no_row_that_refers_to_a_deleted_one() {
    let database = Database::after(
        "CREATE TABLE parent (id int PRIMARY KEY);
         CREATE TABLE child (id int PRIMARY KEY, p int, q int);
         CREATE INDEX one ON child (p); CREATE INDEX other ON child (p, q);
         ALTER TABLE child ADD FOREIGN KEY (p) REFERENCES parent;
         INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1, 1, 1)",
    );
    let published = database.snapshot.catalog();
    let (child, key) = published.foreign_keys().next().unwrap();
    let constraint = Constraint::ForeignKey(child.id, key.clone());
    let indexes = ["one", "other"]
        .map(|name| published.index_named(weir_plan::NamespaceId::PUBLIC, name).unwrap());
    let mut pending = Catalog::clone(published);
    pending.apply(&[Table { foreign_keys: Vec::new(), ..Table::clone(child) }.into()]);
    pending.apply(&indexes.map(|index| Index { ready: false, ..Index::clone(index) }.into()));
    let pending = Arc::new(pending);
    for unfilled in indexes {
        let snapshot = Arc::new(Unfilled(database.snapshot.clone(), unfilled.id));
        let mut open = database.begin();
        open.transaction = Transaction::new(snapshot, pending.clone(), Budget::new(usize::MAX));
        open.catalog = pending.clone();
        open.run("DELETE FROM parent").unwrap();
        let outcome = block_on(open.transaction.recheck(&constraint, 0)).unwrap();
        assert!(matches!(outcome, Recheck::Broken(_)), "with {} empty", unfilled.name);
    }
}

#[test]
fn a_key_without_an_index_is_checked_by_a_scan() {
    let database = Database::after(
        "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int PRIMARY KEY, p int);
         CREATE INDEX by_p ON child (p); ALTER TABLE child ADD FOREIGN KEY (p) REFERENCES parent;
         INSERT INTO parent VALUES (1), (2); INSERT INTO child VALUES (1, 1)",
    );
    let published = database.snapshot.catalog();
    let (child, key) = published.foreign_keys().next().unwrap();
    let constraint = Constraint::ForeignKey(child.id, key.clone());
    let mut bare = Catalog::clone(published);
    bare.apply(&[Table { foreign_keys: Vec::new(), ..Table::clone(child) }.into()]);
    bare.apply(&[Edit::Remove(ObjectId::Index(
        published.index_named(weir_plan::NamespaceId::PUBLIC, "by_p").unwrap().id,
    ))]);
    let bare = Arc::new(bare);
    for (id, is_broken) in [(1, true), (2, false)] {
        let (snapshot, mut open) = (Arc::new(database.snapshot.clone()), database.begin());
        open.transaction = Transaction::new(snapshot, bare.clone(), Budget::new(usize::MAX));
        open.catalog = bare.clone();
        open.run(&format!("DELETE FROM parent WHERE id = {id}")).unwrap();
        let outcome = block_on(open.transaction.recheck(&constraint, 0)).unwrap();
        assert_eq!(matches!(outcome, Recheck::Broken(_)), is_broken);
    }
}
