//! Finds and rebuilds the indexes that release 0.2 has left wrong.
//!
//! That release could commit a change with a stale old row. The table was right afterwards, but an index could keep an entry
//! too many, or lack one. So after the upgrade each index is compared with its table at one position, by a checksum that does
//! not depend on the order of rows. One that differs is replaced by an ordinary migration. See `journal/verifying-indexes.md`.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use weir_cluster::{ClusterState, Command};
use weir_expr::Expr;
use weir_log::Step;
use weir_plan::{Catalog, Index, Lookup, Selection, Target};
use weir_sql::ddl::{OldRows, renew_indexes};
use weir_store::Priority;
use weir_txn::follow::concurrent_change;
use weir_txn::interrupt::Guard;
use weir_txn::schema::draft::Draft;
use weir_types::{IndexId, Result, Row, TableId};

use crate::Migrations;
use crate::check::passes;

/// A write by a worker of release 0.3 can read a wrong index and spoil another, so a table is compared again after a rebuild. But an index of a costly
/// expression may always differ, since it leaves out the rows that it could not compute.
const MAX_REBUILDS: usize = 3;
/// The pause after a rebuild has failed, as it does if it is cancelled or has no room.
pub(crate) const RETRY_AFTER: Duration = Duration::from_secs(60);

impl Migrations {
    /// Makes the indexes of `table` agree with its rows, marks the rules that those break, and records that this is done.
    pub(crate) async fn verify(&self, table: TableId) -> Result<()> {
        self.mend_indexes(table).await?;
        // A foreign key that was tested before this turn may have passed by a wrong index of this table.
        let state = self.latest().await?.state.clone();
        let done = state.catalog.tables().filter(|it| !state.unverified_tables.contains(&it.id));
        let children = done.filter(|it| parents(it.id, &state.catalog).any(|it| it == table));
        for table in Vec::from_iter(children.map(|it| it.id).chain([table])) {
            self.mark_broken_rules(table).await?;
        }
        self.submit(Command::Verified(table)).await
    }

    async fn mend_indexes(&self, table: TableId) -> Result<()> {
        for _ in 0..MAX_REBUILDS {
            let wrong = self.wrong_indexes(table, &self.latest().await?.outline()).await?;
            if wrong.is_empty() {
                break;
            }
            if let Err(error) = self.rebuild(table, &wrong).await {
                tracing::warn!(%error, "a wrong index has not been rebuilt, and will be later");
                sleep(RETRY_AFTER).await;
                return Err(error);
            }
        }
        Ok(())
    }

    /// The storage of each index of `table` that differs from it at `step`. A load changes an index's id, but not that.
    async fn wrong_indexes(&self, table: TableId, step: &Step) -> Result<BTreeSet<IndexId>> {
        let (catalog, mut wrong) = (&step.state.catalog, Vec::new());
        let Some(table) = catalog.table(table) else { return Ok(BTreeSet::new()) };
        // One that is still being built may have had a stale change too, and cannot be read yet.
        let is_building = catalog.indexes_fed_by(table.id).any(|index| !index.ready);
        // A constraint that is being added may pass by a wrong index, so it is tested again once it is there.
        let is_adding = step.state.pending_constraints().any(|(_, it)| it.table() == table.id);
        if table.is_shadow || is_building || is_adding {
            return Err(concurrent_change());
        }
        for index in catalog.indexes_fed_by(table.id).filter(|index| index.id != table.primary) {
            let [of_index, of_table] = held_columns(index, catalog);
            let found = self.checksum(step, index.id, of_index).await?;
            if found.is_none() || found != self.checksum(step, table.primary, of_table).await? {
                wrong.push(index);
            }
        }
        for Index { name: index, .. } in wrong.iter().map(|it| &***it) {
            let table = &table.name;
            tracing::warn!(table, index, "an index differs from its table, and is being rebuilt");
        }
        Ok(wrong.iter().map(|index| index.storage()).collect())
    }

    /// The sum of the hashes of the rows that a `selection` makes of an index at `step`, unless it can never be read.
    async fn checksum(
        &self,
        step: &Step,
        index: IndexId,
        selection: Selection,
    ) -> Result<Option<u64>> {
        let (shards, selection, mut sum) = (&self.0.shards, Arc::new(selection), 0);
        let hash = |row: &Row| BuildHasherDefault::<DefaultHasher>::default().hash_one(row);
        for (shard, _) in step.state.placement.shards() {
            let lookup =
                Lookup { index, target: Target::Shard(shard), selection: selection.clone() };
            let mut next = Some(None);
            while let Some(resume) = next {
                self.bulk().rest(weir_net::Work::Lookup).await;
                let at = (step.position, &*step.state);
                let read = shards.page(at, lookup.clone(), resume, Priority::Backfill);
                let page = match shards.keep_during(step.position, read).await {
                    Err(error) if !passes(&error) => return Ok(None),
                    page => page?,
                };
                sum = page.found.rows.iter().map(hash).fold(sum, u64::wrapping_add);
                next = page.resume.map(Some);
            }
        }
        Ok(Some(sum))
    }

    /// Replaces the indexes of `table` that have the `wrong` storage by new ones.
    pub(crate) async fn rebuild(&self, table: TableId, wrong: &BTreeSet<IndexId>) -> Result<()> {
        let stage = |draft: &mut Draft, _: &Step| {
            let indexes = draft.base().indexes_fed_by(table);
            let ids = indexes.filter(|it| wrong.contains(&it.storage())).map(|it| it.id).collect();
            draft.mend(renew_indexes(draft.base(), &ids, OldRows::Dropped));
            Ok(Vec::new())
        };
        self.run_alone(stage, None, &Guard::default()).await.map(drop)
    }
}

/// The table whose turn it is. Its foreign keys are tested through its parents' indexes, so those go first if they can.
pub(crate) fn next_to_verify(state: &ClusterState) -> Option<TableId> {
    let left = &state.unverified_tables;
    let is_due = |&&table: &&TableId| !parents(table, &state.catalog).any(|it| left.contains(&it));
    left.iter().find(is_due).or(left.first()).copied()
}

/// The other tables that `table` refers to.
fn parents(table: TableId, catalog: &Catalog) -> impl Iterator<Item = TableId> {
    let keys = catalog.table(table).into_iter().flat_map(|it| &it.foreign_keys);
    let parents = keys.filter_map(|key| Some(catalog.index(key.references)?.table));
    parents.filter(move |&parent| parent != table)
}

/// Selects the columns that `index` holds: from its own rows, and from those of the table that it is made from.
fn held_columns(index: &Index, catalog: &Catalog) -> [Selection; 2] {
    let columns = catalog.table(index.table).expect("an index has a table").columns.iter();
    let in_use = columns.enumerate().filter(|(_, column)| !column.dropped || column.hidden);
    let held = in_use.map(|(number, _)| number).filter(|&number| catalog.holds(index, number));
    let held = Vec::from_iter(held.map(Expr::Column));
    let select =
        |filter, project| Selection { filter, project: Some(project), ..Selection::default() };
    let of_table = match catalog.projected(index) {
        None => select(index.sieve().map(weir_plan::Sieve::test), held.clone()),
        Some((_, join)) => {
            let root = &join.parts[0];
            let computed = join.computed.iter().map(|expr| expr.substitute(&root.columns));
            let all = Vec::from_iter(root.columns.iter().cloned().chain(computed));
            select(root.filter.clone(), held.iter().map(|it| it.substitute(&all)).collect())
        }
    };
    [select(None, held), of_table]
}
