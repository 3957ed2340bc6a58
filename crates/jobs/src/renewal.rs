//! Giving tables new indexes by one small entry, so that all that was derived from their rows is
//! derived again. `TRUNCATE` leaves the new indexes empty.

use tokio::time::Instant;
use weir_log::Step;
use weir_plan::Edit;
use weir_sql::ddl::OldRows;
use weir_txn::interrupt::Guard;
use weir_txn::losses::Losses;
use weir_txn::schema::draft::Draft;
use weir_txn::schema::footprint::Footprint;
use weir_txn::schema::phases::{Phases, difference};
use weir_txn::schema::writers::Writer;
use weir_types::{Position, Result, TableId};

use crate::Migrations;
use crate::commit::Race;

impl Migrations {
    /// Empties `tables`, as the catalog at `step` knows them and all that refers to them. Does nothing
    /// if that is not the latest catalog by the time that no migration is in the way.
    pub async fn truncate(
        &self,
        tables: &[TableId],
        step: &Step,
        guard: &Guard,
    ) -> Result<Option<Position>> {
        let Some((draft, edits)) = self.renewal(tables, OldRows::Dropped, None, guard).await?
        else {
            return Ok(None);
        };
        if draft.origin().state.catalog.version() != step.state.catalog.version() {
            return Ok(None);
        }
        let declaration = Phases { edits, migration: None }.declaration(&draft);
        let emptied = Race::new(&mut Losses::default(), guard)
            .run(self, declaration, self.empty_submission(step.position))
            .await?;
        if let Some(at) = emptied {
            self.announce(&draft, at, guard).await?;
        }
        Ok(emptied)
    }

    /// A draft that gives `tables` new indexes and meets no running migration, and its edits. Loads
    /// do not notice a renewal that keeps the rows. There is none if a table has been dropped.
    pub(crate) async fn renewal(
        &self,
        tables: &[TableId],
        rows: OldRows,
        writer: Option<&Writer>,
        guard: &Guard,
    ) -> Result<Option<(Draft, Vec<Edit>)>> {
        loop {
            let mut draft = Draft::new(&self.latest().await?);
            if tables.iter().any(|&table| draft.base().table(table).is_none()) {
                return Ok(None);
            }
            draft.renew(tables, rows);
            let phases =
                Phases { edits: difference(draft.base(), draft.catalog()), migration: None };
            let blocker = match rows {
                OldRows::Dropped => Footprint::blocker(&draft, &phases),
                OldRows::Kept => Footprint::rival(&draft, &phases.edits),
            };
            let Some(id) = blocker else { return Ok(Some((draft, phases.edits))) };
            writer.into_iter().for_each(Writer::may_wait);
            guard.wait(Instant::now(), self.outlast(id)).await?;
        }
    }
}
