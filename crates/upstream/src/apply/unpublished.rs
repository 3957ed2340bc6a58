//! New partitions that a managed publication cannot be given yet, because some transaction has locked them.
//!
//! The stream lacks their changes. Their table stays right for as long as they are empty, which each round checks.

use std::sync::Arc;

use itertools::Itertools;
use weir_cluster::Lsn;
use weir_types::Result;

use super::Applier;
use crate::POSTPONED;
use crate::catalog::Shape;
use crate::publication::{self, Extent};

/// Those of one table.
pub struct Unpublished {
    table: Arc<str>,
    /// Their oids, as SQL.
    partitions: String,
    /// Whether the last round found them free to be published.
    were_free: bool,
}

impl Unpublished {
    pub fn of(shape: &Shape) -> Option<Unpublished> {
        let parts = shape.parts.iter().filter(|it| it.is_unpublished);
        let (table, partitions) = (shape.name(), parts.map(|it| it.oid).join(", "));
        shape.is_unpublished.then_some(Unpublished { table, partitions, were_free: false })
    }
}

impl Applier {
    /// Makes sure that no transaction which the last probe has seen has written to any. A table is hidden while that cannot be told.
    /// Says whether it has tried to publish some.
    pub(super) async fn watch_unpublished(&mut self) -> Result<bool> {
        let mut has_tried = false;
        let (connection, tables) = (&mut self.prober.connection, &mut self.tables);
        self.unpublished.retain(|it| tables.is_followed(&it.table));
        tables.in_doubt.clear();
        for Unpublished { table, partitions, were_free } in &mut self.unpublished {
            // Even its size cannot be read under the strongest lock.
            let sql = format!(
                "SELECT count(*) = 0, CASE WHEN bool_or(mode = 'AccessExclusiveLock') THEN NULL
                     ELSE (SELECT sum(pg_relation_size(it)) FROM unnest(ARRAY[{partitions}]::oid[]) it) END
                 FROM pg_locks WHERE relation IN ({partitions}) AND mode NOT IN ('AccessShareLock', 'RowShareLock')"
            );
            let [are_free, bytes] = match connection.values(&sql).await {
                Err(error) if error.code == POSTPONED => Default::default(),
                outcome => outcome?,
            };
            if bytes.is_empty() {
                tables.hide_until(table, Lsn(0), None);
                tables.in_doubt.insert(table.clone());
            } else if bytes != "0" {
                tables.copy_again(table, "a partition was written to before it could be published");
            }
            if !std::mem::replace(were_free, are_free == "t") && *were_free {
                if self.term.definition.manages_publication {
                    publication::mend(connection, &self.term.definition, Extent::Urgent).await?;
                }
                (has_tried, self.digest) = (true, None);
            }
        }
        Ok(has_tried)
    }
}
