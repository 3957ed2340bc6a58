//! The parents of deferred foreign keys are locked only when their checks are due, as in PostgreSQL. Otherwise two
//! transactions that each add a child, and then lock its parent `FOR UPDATE`, would deadlock.

use std::sync::Arc;

use weir_expr::Context;
use weir_plan::{ForeignKey, KeyLock, Timing, WaitPolicy};
use weir_types::Result;

use super::writer::{Need, Writer};
use crate::slices::pace;
use crate::{Due, Transaction, Written};

impl Transaction {
    /// Whether the parents of `key` are not locked yet. A transaction with DDL locks them at once, since a rewrite would
    /// take its rows out of the workspace.
    pub(crate) fn puts_off_lock(&self, key: &ForeignKey) -> bool {
        self.defers(key) && Arc::ptr_eq(&self.scope.catalog, &self.scope.shared.stored)
    }

    /// Whether [`want_parents`](Self::want_parents) must come before a check of references.
    pub fn has_unlocked_parents(&self) -> bool {
        self.has_unlocked_parents
    }

    /// Asks for the locks on the parents whose checks are `due`. Those that have gone become suspects.
    pub async fn want_parents(&mut self, due: Due) -> Result<()> {
        let (catalog, overlay) = (self.scope.catalog.clone(), self.scope.overlay.clone());
        let context = Context::default();
        for (table, key) in catalog.foreign_keys() {
            if key.timing == Timing::NotDeferrable || due == Due::Now && self.defers(key) {
                continue;
            }
            let changes =
                overlay.versions(table.id).map(|it| (it.before.as_ref(), it.after.as_ref()));
            let locks =
                Vec::from_iter(changes.filter_map(|it| KeyLock::of_parent((key, &catalog), it)));
            let mut writer = Writer::new(self, &context);
            writer.defers_nothing = true;
            writer
                .fetch_all(
                    locks.iter().map(|it| (&*it.index, it.key.clone(), Need::Presence)).collect(),
                )
                .await?;
            for (at, lock) in locks.into_iter().enumerate() {
                if !key.skips_checks && writer.holder(&lock.index, &lock.key).is_none() {
                    writer.transaction.suspect((table.id, key), lock.key.clone(), None)?;
                }
                writer.transaction.want(lock, WaitPolicy::Wait)?;
                pace(at).await;
            }
            writer.keep(Written::default());
        }
        Ok(())
    }
}
