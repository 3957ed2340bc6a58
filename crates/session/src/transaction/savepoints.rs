//! Savepoints. A rollback to one undoes writes, DDL, settings, notifications and locks. What a serializable transaction
//! has learned of rows and constraints must stay true, so it keeps its weak locks.

use std::collections::BTreeSet;

use weir_plan::LockMode;
use weir_txn::locks::LockMark;
use weir_txn::relation_locks::Holdings;
use weir_txn::schema::draft::Draft;
use weir_types::{Error, Result, SqlState, TableId};

use super::Transaction;
use crate::Session;
use crate::settings::Settings;

const MAX_SAVEPOINTS: usize = 4096;
/// About what one takes, with two copies of settings that are too small to have leases.
const SAVEPOINT_BYTES: usize = 3 << 10;

pub(super) struct Savepoint {
    name: String,
    settings: Settings,
    read_only: bool,
    pub rows: Option<weir_exec::Savepoint>,
    pub draft: Option<Draft>,
    /// At `READ COMMITTED`, the tables that its DDL had read by then. It keeps no other reads.
    tables_read: Option<BTreeSet<TableId>>,
    loaded: bool,
    locks: Holdings,
    row_locks: LockMark,
    actions: usize,
    _lease: Option<weir_types::Lease>,
}

impl Session {
    pub(crate) fn savepoint(&mut self, name: &str) -> Result<()> {
        let (settings, locks) = (self.settings.clone(), self.relation_locks.savepoint());
        let row_locks = self.locks.locker.mark();
        let tables_read = self
            .is_read_committed()
            .then(|| self.executor().into_iter().flat_map(|it| it.tables_read()).collect());
        // The first few are free, so that they cannot fail while others have all the memory.
        let is_free = self.block("SAVEPOINT")?.depth() < 8;
        let _lease = (!is_free).then(|| self.budget().charge(SAVEPOINT_BYTES)).transpose()?;
        let open = self.block("SAVEPOINT")?;
        if open.savepoints.len() >= MAX_SAVEPOINTS {
            let message = format!("a transaction can have at most {MAX_SAVEPOINTS} savepoints");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        open.savepoints.push(Savepoint {
            name: name.to_owned(),
            _lease,
            row_locks,
            tables_read,
            actions: open.actions.mark(),
            settings,
            read_only: open.read_only,
            rows: open.data.as_ref().map(|data| data.workspace.transaction.savepoint()),
            draft: open.data.as_ref().and_then(|data| data.draft.clone()),
            loaded: open.data.as_ref().is_some_and(|data| data.load.is_some()),
            locks,
        });
        Ok(())
    }

    pub(crate) fn release(&mut self, name: &str) -> Result<()> {
        let open = self.block("RELEASE SAVEPOINT")?;
        let depth = open.find_savepoint(name)?;
        // Unlike a setting, `READ ONLY` ends with the savepoint that it was set in.
        open.read_only = open.savepoints[depth].read_only;
        open.savepoints.truncate(depth);
        self.portals.release_to(depth);
        Ok(())
    }

    /// At `SERIALIZABLE`, what was read after the savepoint stays read: the client has seen it.
    pub(crate) fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let open = self.block("ROLLBACK TO SAVEPOINT")?;
        let index = open.find_savepoint(name)?;
        open.savepoints.truncate(index + 1);
        let savepoint = &open.savepoints[index];
        if let Some(data) = &mut open.data {
            let restored = savepoint.draft.as_ref().map(Draft::without_spare_ids);
            let fills = restored.as_ref().map_or(0, |it| it.fills().count());
            let undone = std::mem::replace(&mut data.draft, restored);
            data.undone_drafts.extend(undone.filter(|it| it.fills().count() > fills));
            data.workspace.forget_locks_since(savepoint.row_locks);
            data.load.take_if(|_| !savepoint.loaded);
            data.workspace.transaction.roll_back(savepoint.rows.as_ref().unwrap_or(&data.origin));
            if let Some(earlier) = &savepoint.tables_read {
                let transaction = &data.workspace.transaction;
                transaction
                    .forget_reads(&(&BTreeSet::from_iter(transaction.tables_read()) - earlier));
            }
        }
        open.actions.roll_back_to(savepoint.actions);
        (open.failed, open.read_only) = (false, savepoint.read_only);
        self.settings = savepoint.settings.clone();
        self.release_since_savepoint();
        self.portals.close_from(index + 1);
        Ok(())
    }

    /// Gives up the locks that the block has taken since its last savepoint, or else all its row locks.
    pub(crate) fn release_since_savepoint(&mut self) {
        let last = self.transaction.as_ref().and_then(|open| open.savepoints.last());
        self.locks.locker.roll_back_to(last.map(|it| it.row_locks).unwrap_or_default());
        let Some(Savepoint { locks, .. }) = last else { return };
        let (held, is_serializable) =
            (self.relation_locks.strong().clone(), !self.is_read_committed());
        self.relation_locks.roll_back(locks);
        let mut released = held.without(self.relation_locks.strong());
        if !is_serializable {
            released.extend(self.relation_locks.roll_back_weak(locks).iter());
        }
        if self.executor().is_none() {
            return;
        }
        // Its commit must claim no lock that it has given up. But an undone `TRUNCATE` has still read its table.
        let undone = self.data().workspace.relations().intersection(&released);
        self.data().workspace.stop_using(&released);
        if is_serializable {
            let read = undone.ids().map(|id| (id, LockMode::AccessShare)).collect();
            self.relation_locks.try_share(&read);
            self.data().workspace.uses(&read);
        }
    }
}

impl Transaction {
    /// How many savepoints there are.
    pub(crate) fn depth(&self) -> usize {
        self.savepoints.len()
    }

    fn find_savepoint(&self, name: &str) -> Result<usize> {
        self.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(|| {
            let message = format!("savepoint \"{name}\" does not exist");
            Error::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, message)
        })
    }
}
