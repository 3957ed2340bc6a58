//! Giving tables new indexes by one small entry, so that all that was derived from their rows is
//! derived again. `TRUNCATE` leaves the new indexes empty.

use weir_cluster::MigrationId;
use weir_log::Step;
use weir_plan::Edit;
use weir_sql::ddl::OldRows;
use weir_txn::contention::Contention;
use weir_txn::interrupt::Guard;
use weir_txn::relation_locks::RelationLocks;
use weir_txn::schema::draft::Draft;
use weir_txn::schema::footprint::Footprint;
use weir_txn::schema::phases::{Phases, difference};
use weir_types::{Position, Result, TableId};

use crate::Migrations;
use crate::commit::Race;
use crate::wait::Wait;

/// A draft that gives some tables new indexes.
pub(crate) struct Renewal {
    pub draft: Draft,
    pub edits: Vec<Edit>,
    /// A running migration that must end first.
    pub blocker: Option<MigrationId>,
}

impl Migrations {
    /// Empties `tables`, as the catalog at `step` knows them and all that refers to them. Does nothing
    /// if that is not the latest catalog by the time that no migration is in the way, or if it first had to
    /// take its `locks`.
    pub async fn truncate(
        &self,
        tables: &[TableId],
        step: &Step,
        (locks, contention): (&mut RelationLocks, &mut Contention),
        guard: &Guard,
    ) -> Result<Option<Position>> {
        let Some(Renewal { draft, edits, blocker }) =
            self.renewal(tables, OldRows::Dropped).await?
        else {
            return Ok(None);
        };
        let (wanted, mut wait) = (draft.locks_to_publish(), Wait::new(self, locks));
        if blocker.is_some() || !wait.holds(&wanted)? {
            wait.locks.release();
            let waited = match blocker {
                Some(id) => wait.for_migration(&draft, id, guard).await,
                None => wait.for_locks(&draft, &wanted, guard).await,
            };
            wait.end().await;
            return waited.map(|()| None);
        } else if draft.origin().state.catalog.version() != step.state.catalog.version() {
            return Ok(None);
        }
        let mut commit_request = self.empty_commit_request(step.position);
        commit_request.commands.extend(locks.unlock());
        let declaration = Phases { edits, migration: None }.declaration(&draft);
        guard.interrupt.end_if_abandoned();
        let emptied = Race::new(contention, guard).run(self, declaration, commit_request).await?;
        if let Some(at) = emptied {
            self.announce(at).await?;
        }
        Ok(emptied)
    }

    /// The renewal of `tables` in the latest catalog. There is none if a table has been dropped.
    pub(crate) async fn renewal(
        &self,
        tables: &[TableId],
        rows: OldRows,
    ) -> Result<Option<Renewal>> {
        let mut draft = Draft::new(&self.latest().await?);
        if tables.iter().any(|&table| draft.base().table(table).is_none()) {
            return Ok(None);
        }
        draft.renew(tables, rows);
        let phases = Phases { edits: difference(draft.base(), draft.catalog()), migration: None };
        // Loads do not notice a renewal that keeps the rows.
        let blocker = match rows {
            OldRows::Dropped => Footprint::blocker(&draft, &phases),
            OldRows::Kept => Footprint::rival(&draft, &phases.edits),
        };
        Ok(Some(Renewal { draft, edits: phases.edits, blocker }))
    }
}
