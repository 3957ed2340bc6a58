//! Giving tables new indexes by one small entry, so that all that was derived from their rows is
//! derived again. `TRUNCATE` leaves the new indexes empty.

use weir_plan::Edit;
use weir_sql::ddl::OldRows;
use weir_types::{Position, Result, TableId};

use super::commit::{MAX_ATTEMPTS, Proposal, harmless};
use super::footprint::Footprint;
use super::phases::{Phases, difference};
use super::{Draft, Migrations, concurrent_change};
use crate::interrupt::Guard;

impl Migrations {
    /// Empties `tables`, to which no other table may refer.
    pub async fn truncate(&self, tables: &[TableId], guard: &Guard) -> Result<Position> {
        for _ in 0..MAX_ATTEMPTS {
            let (draft, edits) = self.renewal(tables, OldRows::Dropped, guard).await?;
            let base = draft.base();
            let emptied = |index| base.index(index).is_some_and(|i| tables.contains(&i.table));
            if base
                .foreign_keys()
                .any(|(t, key)| emptied(key.references) && !tables.contains(&t.id))
            {
                return Err(concurrent_change());
            }
            let proposal = Proposal::of_reads(Vec::new(), draft.origin().position);
            let declaration = Phases { edits, migration: None }.declaration(&draft);
            if let Some(at) = self.race(&proposal, vec![declaration], Vec::new()).await? {
                self.announce(&draft, at, guard).await;
                return Ok(at);
            }
        }
        Err(concurrent_change())
    }

    /// A draft that gives `tables` new indexes and meets no running migration, and its edits. Loads
    /// do not notice a renewal that keeps the rows.
    pub(super) async fn renewal(
        &self,
        tables: &[TableId],
        rows: OldRows,
        guard: &Guard,
    ) -> Result<(Draft, Vec<Edit>)> {
        loop {
            let mut draft = Draft::new(&self.latest().await?);
            if tables.iter().any(|&table| draft.base().table(table).is_none()) {
                return Err(concurrent_change());
            }
            draft.renew(tables, rows)?;
            let phases =
                Phases { edits: difference(draft.base(), draft.catalog()), migration: None };
            let blocker = match rows {
                OldRows::Dropped => Footprint::blocker(&draft, &phases),
                OldRows::Kept => Footprint::rival(&draft, &phases.edits),
            };
            let Some(id) = blocker else { return Ok((draft, phases.edits)) };
            guard.run(async { self.end_of(id).await.map_err(harmless) }).await?;
        }
    }
}
