//! A DDL statement inside a transaction.
//!
//! It is bound once, to the transaction's catalog. The objects that it makes have their final ids from
//! the start, and a constraint that it adds is checked before it returns.

use weir_cluster::Command;
use weir_exec::Transaction;
use weir_plan::{Constraint, Edit, Ids, Relations};
use weir_txn::contention::Contention;
use weir_txn::follow::concurrent_change;
use weir_txn::follow::{MAX_ATTEMPTS, harmless};
use weir_txn::interrupt::Guard;
use weir_txn::pace;
use weir_txn::relation_locks::RelationLocks;
use weir_txn::schema::draft::{Draft, Request};
use weir_txn::schema::footprint::Footprint;
use weir_txn::schema::phases::{Phases, written};
use weir_types::{HashMap, HashSet, Notice, Result, SqlState, TableId};

use crate::Migrations;
use crate::commit::Race;
use crate::wait::Wait;

/// How many ids a transaction reserves beyond those that it needs, for its next statements.
const SPARE_IDS: u32 = 64;
/// About what it costs to check a constraint on an empty table.
const CHECK_FUEL: u64 = 8192;

/// The constraints that a transaction has added and left for its migration to check. No rollback
/// removes one, since the client has been told that it held.
#[derive(Default)]
pub struct Provisional(Vec<Claim>);

struct Claim {
    constraint: Constraint,
    tables: Vec<TableId>,
    /// Whether it holds on the snapshot, or the error for want of the memory to find out.
    checked: Result<()>,
    /// Whether its transaction's check is the only one, and not the migration's.
    is_settled: bool,
    /// Whether its tables may have changed between that check and the present snapshot.
    is_stale: bool,
}

impl Provisional {
    /// Whether no constraint has been checked on the snapshot without a record of the reads.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The tables that those checks have read.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.0.iter().flat_map(|claim| claim.tables.iter().copied())
    }

    /// The tables that must be unchanged for a refresh, since their checks will not be [repeated](Self::repeat).
    ///
    /// At `READ COMMITTED` a constraint that has been dropped or rolled back need not go on holding.
    pub fn tables_to_validate(
        &self,
        draft: Option<&Draft>,
        is_read_committed: bool,
    ) -> Vec<TableId> {
        if is_read_committed || self.is_empty() {
            return draft.map_or_else(Vec::new, |draft| draft.scanned.clone());
        }
        let kept = draft.map_or_else(Vec::new, Draft::unsettled_constraints);
        let kept = Constraint::requirements(&kept);
        let are_all_kept = self.0.iter().all(|it| kept.contains(&it.constraint.requirement()));
        self.tables().filter(|_| !are_all_kept).collect()
    }

    /// Notes that the transaction has a later snapshot, in which the `validated` tables are as they were.
    pub fn note_refresh(&mut self, validated: &[TableId]) {
        let validated = HashSet::from_iter(validated);
        for claim in &mut self.0 {
            claim.is_stale |= !claim.tables.iter().all(|table| validated.contains(table));
        }
    }

    /// Checks again those that `draft` has, and whose tables may have other rows by now.
    pub async fn repeat(
        &mut self,
        draft: &Draft,
        transaction: &Transaction,
        now: i64,
    ) -> Result<()> {
        if !self.0.iter().any(|claim| claim.is_stale) {
            return Ok(());
        }
        let kept = draft.unsettled_constraints();
        let kept = HashMap::from_iter(kept.iter().map(|it| (it.requirement(), it)));
        for claim in self.0.iter_mut().filter(|claim| claim.is_stale) {
            if let Some(&constraint) = kept.get(&claim.constraint.requirement()) {
                pace(CHECK_FUEL).await;
                claim.checked = transaction.blank().verify(constraint, now).await;
                if claim.checked.as_ref().is_err_and(|it| it.code != SqlState::OUT_OF_MEMORY) {
                    return Err(concurrent_change());
                }
                claim.is_stale = false;
            }
        }
        Ok(())
    }

    /// Called at the commit. No migration will check a constraint that has since been dropped or rolled
    /// back. So its statement must have checked it on the snapshot, and at `SERIALIZABLE` its tables count as read.
    pub fn account(
        &self,
        draft: Option<&Draft>,
        transaction: &Transaction,
        is_read_committed: bool,
    ) -> Result<()> {
        let kept = draft.map_or_else(Vec::new, Draft::unsettled_constraints);
        let added = draft.map_or_else(Vec::new, |it| Constraint::added(it.base(), it.catalog()));
        let (kept, added) = (Constraint::requirements(&kept), Constraint::requirements(&added));
        for Claim { constraint, tables, checked, is_settled, .. } in &self.0 {
            let kept = if *is_settled { &added } else { &kept };
            if !kept.contains(&constraint.requirement()) {
                checked.clone().map_err(|error| {
                    error.with_detail(
                        "A constraint that the transaction added and removed could not be checked.",
                    )
                })?;
                if !is_read_committed {
                    tables.iter().for_each(|&table| transaction.assume_read(table));
                }
            }
        }
        Ok(())
    }
}

impl Migrations {
    /// `draft` with one more statement, and that statement's notices. `draft` itself only gains ids.
    pub async fn extend(
        &self,
        draft: &mut Draft,
        request: &Request,
        now: i64,
        guard: &Guard,
    ) -> Result<(Draft, Vec<Notice>)> {
        loop {
            let mut next = draft.clone();
            let notices = guard.run_blocking(|| next.stage(&request.ddl, now)).await?;
            if next.has_reserved_its_ids() {
                next.remember(request.clone(), draft.catalog());
                return Ok((next, notices));
            }
            let count = next.catalog().ids().since(&draft.catalog().ids()) + SPARE_IDS;
            draft.use_ids(self.reserve_ids(count).await?, count);
        }
    }

    /// Has an open transaction wait for a running migration that its `draft` meets, or else take the strong locks
    /// `wanted`. Says whether it had to do either, and so should be refreshed and look again.
    pub async fn make_way(
        &self,
        (draft, wanted): (&Draft, &Relations),
        locks: &mut RelationLocks,
        guard: &Guard,
    ) -> Result<bool> {
        let mut wait = Wait::new(self, locks);
        let edits = Phases { edits: written(draft.base(), draft.catalog()), migration: None };
        let blocker = || Footprint::blocker(&Draft::new(&self.0.stream.head()), &edits);
        let before = wait.locks.savepoint();
        let outcome = match blocker() {
            Some(id) => wait.for_migration(draft, id, guard).await,
            None if wait.holds(wanted)? => return Ok(false),
            None => wait.for_locks(draft, wanted, guard).await,
        };
        // The last holder may have declared a migration, which will need those locks to be published.
        if blocker().is_some() {
            wait.locks.roll_back(&before);
        }
        wait.end().await;
        outcome.map(|()| true)
    }

    /// Replaces `draft` by `next`, which [extends](Self::extend) it, and has `transaction` see the result. After a
    /// failure the transaction must be rolled back. The constraints that are `inherited` need no check.
    pub async fn stage(
        &self,
        (next, inherited): (Draft, &[Constraint]),
        (draft, transaction): (&mut Draft, &mut Transaction),
        provisional: &mut Provisional,
        now: i64,
    ) -> Result<()> {
        transaction.make_room_in(next.catalog())?;
        let before = std::mem::replace(draft, next).catalog().clone();
        transaction.set_catalog(draft.catalog().clone());
        let in_all = Constraint::added(draft.base(), draft.catalog());
        let in_all = Constraint::requirements(&in_all);
        let mut added = Constraint::added(&before, draft.catalog());
        added.retain(|constraint| !inherited.contains(constraint));
        for constraint in added {
            // A check of no rows may have nothing to wait for.
            pace(CHECK_FUEL).await;
            // A column that an earlier statement added is still NULL in every row, unless the transaction has written.
            let is_vacuous = matches!(constraint, Constraint::ForeignKey(..))
                && !transaction.has_written(constraint.table())
                && draft.base().table(constraint.table()).is_some()
                && constraint.holds_by_default(draft.base(), draft.catalog());
            if !is_vacuous && !constraint.holds_by_default(&before, draft.catalog()) {
                let is_new = in_all.contains(&constraint.requirement());
                impose((constraint, is_new), draft, transaction, provisional, now).await?;
            }
        }
        Ok(())
    }

    /// Takes `count` ids that nobody else will use, and gives their source.
    pub(crate) async fn reserve_ids(&self, count: u32) -> Result<Ids> {
        let (mut contention, guard) = (Contention::default(), Guard::default());
        for _ in 0..MAX_ATTEMPTS {
            let race = Race::in_turn(self, &mut contention, &guard).await?;
            let step = self.latest().await?;
            let (base, ids) = (step.state.catalog.version(), step.state.catalog.ids());
            let take = Command::Declare {
                base,
                edits: vec![Edit::Take(ids.skip(count))],
                migration: None,
            };
            let taken = race.run(self, take, self.empty_commit_request(step.position)).await;
            if taken.map_err(harmless)?.is_some() {
                return Ok(ids);
            }
        }
        Err(concurrent_change())
    }
}

/// Fails if a row that the transaction sees breaks a constraint that it has just added.
///
/// If the transaction has not written to the tables, this look is only for the sake of an early error:
/// the migration checks them again while others go on writing. Otherwise nobody else can see what must
/// be checked, and the tables become part of what the transaction has read. It `is_new` unless the transaction has only put it back.
async fn impose(
    (constraint, is_new): (Constraint, bool),
    draft: &mut Draft,
    transaction: &Transaction,
    provisional: &mut Provisional,
    now: i64,
) -> Result<()> {
    let has_new_referent = matches!(&constraint, Constraint::ForeignKey(_, key)
        if draft.base().index(key.references).is_none());
    let is_written = constraint.tables(draft.catalog()).any(|table| transaction.has_written(table));
    if !is_written && !has_new_referent {
        match transaction.blank().verify(&constraint, now).await {
            // The error tells the client of a row, so the read that finds it must be on record.
            Err(error) if error.code != SqlState::OUT_OF_MEMORY => {}
            // Finding duplicates without an index takes memory, which the migration does not need.
            checked => {
                // Nobody else can write to a table that the transaction has made, or break a rule that only it has
                // dropped. If somebody else drops that too, the two changes of the table conflict.
                if draft.base().table(constraint.table()).is_some() && is_new {
                    let tables = constraint.tables(draft.catalog()).collect();
                    provisional.0.push(Claim {
                        constraint,
                        tables,
                        checked,
                        is_settled: false,
                        is_stale: false,
                    });
                }
                return Ok(());
            }
        }
    }
    // No migration can check a reference to a key that is new as well.
    let reader = transaction.blank();
    if !is_written && has_new_referent && reader.verify(&constraint, now).await.is_ok() {
        let tables = Vec::from_iter(reader.tables());
        draft.scanned.extend(&tables);
        let constraint = constraint.clone();
        provisional.0.push(Claim {
            constraint,
            tables,
            checked: Ok(()),
            is_settled: true,
            is_stale: false,
        });
    } else {
        transaction.verify(&constraint, now).await?;
    }
    draft.settle(constraint);
    Ok(())
}
