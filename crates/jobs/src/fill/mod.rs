//! Gives a new table its rows: the rewrite of a table that is in use, and `CREATE TABLE AS`.
//!
//! The new table is declared as a [shadow], which SQL cannot see, and filled by small ordinary commits. A
//! rewrite [copies](copier) the old table in the order of its key, and repeats the [changes](backlog) that
//! writers make meanwhile. It locks them out only for the last few. The statement's transaction then moves to
//! a snapshot that has the whole shadow, and its commit drops the old table and names the new one.
//!
//! # Why no write is lost
//!
//! The shadow equals the old table at the position to which the transaction moves, and the transaction counts as
//! having read all of that table there. So the log refuses its commit if a write has passed the lock.
//!
//! A shadow belongs to a running migration, and is swept away if that ends without the commit. An autocommit
//! statement is kept in the log as text, so if the worker that runs it dies, another begins it again.

mod backlog;
mod copier;
mod rebase;
mod shadow;

use std::sync::Arc;

use futures::TryStreamExt;
use weir_cluster::MigrationId;
use weir_exec::Transaction;
use weir_expr::Context;
use weir_log::Step;
use weir_plan::{FillSource, LockMode, ObjectId, Relations};
use weir_txn::commit::Committing;
use weir_txn::contention::{Contention, Retry};
use weir_txn::follow::{concurrent_change, harmless};
use weir_txn::interrupt::Guard;
use weir_txn::relation_locks::{Patience, RelationLocks};
use weir_txn::schema::draft::{Draft, Request};
use weir_txn::workspace::{Purpose, Workspace};
use weir_types::Result;

use self::copier::Copier;
use self::shadow::Shadow;
use crate::wait::Wait;
use crate::{Migrations, Provisional};

/// A statement whose table is to be filled.
pub struct Filling<'a> {
    /// Its transaction's draft before it.
    pub before: &'a Draft,
    /// The same with the statement.
    pub after: &'a Draft,
    /// Its parameters and its time.
    pub context: &'a Context<'a>,
    /// What can stop it.
    pub guard: &'a Guard,
    /// The migration that stands for it, if it has been left to the cluster.
    pub statement: Option<MigrationId>,
    /// Whether it is all that its transaction does.
    pub is_alone: bool,
    /// How many copies it has lost.
    pub losses: u32,
}

/// After so many lost copies, a rewrite no longer steps back for a transaction, or it might never end.
const MAX_YIELDED_COPIES: u32 = 2;

/// What has come of a fill.
pub enum Copied {
    /// The table has all its rows.
    Whole(Box<Filled>),
    /// The copy is of no use. The statement must be staged again, after it has taken these locks.
    Lost(Relations),
}

/// Why a copy is of no use.
enum Loss {
    /// Another change has come first, and would have made it another.
    Overtaken,
    /// The writes to the old table were too many to follow.
    Outrun,
}

/// A table that has all its rows.
pub struct Filled {
    /// Where it has. The transaction must move there, and to no later step, before it is [adopted](Self::adopt).
    pub step: Arc<Step>,
    shadow: Shadow,
    /// A draft before the statement and the same after it, such that the statement does the same at that step.
    drafts: (Draft, Draft),
}

impl Filled {
    /// How many rows were copied.
    pub fn rows(&self) -> u64 {
        self.shadow.rows()
    }

    /// Adds the statement to `draft`, which has been moved along with `transaction`.
    pub async fn adopt(
        self,
        context: &Context<'_>,
        (draft, transaction): (&mut Draft, &mut Transaction),
        provisional: &mut Provisional,
    ) -> Result<()> {
        assert_eq!(draft.origin().position, self.step.position);
        let (before, after) = &self.drafts;
        let fill = after.fill().expect("the statement fills a table");
        let inherited = &fill.inherited;
        transaction.carry_deferred(fill, after.catalog()).await?;
        if let FillSource::Table(source) = fill.source
            && draft.base().table(source).is_some()
        {
            transaction.assume_read(source);
        }
        let migrations = self.shadow.migrations.clone();
        let next = draft.with_filled((before, after), self.shadow.into_lease(), inherited)?;
        migrations.stage((next, inherited), (draft, transaction), provisional, context.now).await
    }
}

impl Migrations {
    /// Fills the table of a statement, and takes the `locks` that keep it true.
    pub async fn fill(
        &self,
        filling: &Filling<'_>,
        transaction: &mut Transaction,
        locks: &mut RelationLocks,
    ) -> Result<Copied> {
        let Filling { before, after, context, guard, .. } = *filling;
        let fill = after.fill().expect("the statement fills a table");
        let unlocked = locks.savepoint();
        let work = async {
            let mut shadow = Shadow::declare(self, filling).await?;
            let step = match &fill.source {
                FillSource::Query(query) => {
                    // Nobody can have read the new table, so a statement that does nothing else takes its place in
                    // the order at its snapshot, and later changes to what it read do not matter.
                    let unrecorded = filling.is_alone.then(|| transaction.blank());
                    let mut batches =
                        unrecorded.as_ref().unwrap_or(transaction).query(query, context).await?;
                    transaction.set_catalog(after.catalog().clone());
                    while let Some(batch) = batches.try_next().await? {
                        let rows = transaction.rows_of_fill(fill, &batch, context).await?;
                        shadow.add(&rows, &[]).await?;
                        shadow.count(rows.len()).await;
                        shadow.pace(rows.len()).await;
                    }
                    Ok(self.latest().await?)
                }
                &FillSource::Table(source) => {
                    transaction.set_catalog(after.catalog().clone());
                    let copier = Copier::new(&mut shadow, source, filling, transaction);
                    let are_locked_out = locks.strong().covers(&after.locks_to_publish());
                    copier.run(self.lock_out_writers(filling, locks), are_locked_out).await?
                }
            };
            let drafts = match step {
                Ok(step) => self.rebase(filling, &shadow, &step).await?.map(|it| (step, it)),
                Err(Loss::Overtaken) => None,
                Err(Loss::Outrun) => return Ok(Copied::Lost(after.locks_to_publish())),
            };
            Ok(match drafts {
                Some((step, drafts)) => Copied::Whole(Box::new(Filled { step, shadow, drafts })),
                None => Copied::Lost(Relations::default()),
            })
        };
        let copied = guard.run(Box::pin(work)).await.map_err(harmless);
        transaction.set_catalog(before.catalog().clone());
        if let Ok(Copied::Lost(_)) = copied {
            locks.roll_back(&unlocked);
        }
        copied
    }

    async fn lock_out_writers(
        &self,
        filling: &Filling<'_>,
        locks: &mut RelationLocks,
    ) -> Result<()> {
        let Filling { after, guard, statement, .. } = *filling;
        let mut wanted = after.locks_to_publish();
        // The commit would otherwise ask for this while writers wait.
        wanted
            .extend(after.fill().map(|it| (ObjectId::Table(it.table), LockMode::AccessExclusive)));
        if filling.losses >= MAX_YIELDED_COPIES {
            // A lock that is asked for explicitly is firm.
            locks.lock(&locks.strong().clone(), true, Patience::Unlimited).await?;
        }
        let mut wait = Wait::new(self, locks);
        statement.into_iter().for_each(|id| wait.before_publishing(id));
        let locked = wait.for_locks(after, &wanted, guard).await;
        wait.end().await;
        locked
    }

    /// Runs an autocommit statement that fills a table, as a transaction. If it is waiting as the migration `id`, its commit ends that.
    pub async fn run_filling(&self, request: Request, id: Option<MigrationId>) -> Result<()> {
        let (gateway, guard) = (&self.0.gateway, &Guard::default());
        let mut locks = id.map_or_else(|| RelationLocks::new(gateway, 0), |id| self.locks_for(id));
        let context = &Context::at(self.0.stream.now());
        let (mut before, mut early) = (Draft::new(&self.0.stream.head()), Relations::default());
        let mut losses = 0;
        loop {
            let step = self.latest().await?;
            before = before.moved_to(&step).ok_or_else(concurrent_change)?;
            let (after, _) = self.extend(&mut before, &request, context.now, guard).await?;
            after.fill().ok_or_else(concurrent_change)?;
            let staged = after.locks_to_stage();
            early.extend(staged.strong().iter());
            if self.make_way((&after, &early), &mut locks, guard).await? {
                continue;
            }
            locks.share(&staged.weak()).await?;
            let filling = Filling {
                before: &before,
                after: &after,
                context,
                guard,
                statement: id,
                is_alone: true,
                losses,
            };
            let mut workspace =
                Workspace::within(self.0.grants.grant(), gateway, step, Purpose::Writing);
            let filled = match self.fill(&filling, &mut workspace.transaction, &mut locks).await? {
                Copied::Whole(filled) => filled,
                Copied::Lost(first) => {
                    (early, losses) = (first, losses + 1);
                    continue;
                }
            };
            let mut draft = before.moved_to(&filled.step).ok_or_else(concurrent_change)?;
            workspace.move_to(filled.step.clone(), draft.catalog().clone(), Vec::new()).await?;
            let mut provisional = Provisional::default();
            filled
                .adopt(context, (&mut draft, &mut workspace.transaction), &mut provisional)
                .await?;
            let mut committing = Committing::new(workspace, context.now, Retry::Ours);
            let held = (&mut locks, &mut Contention::default(), &mut Vec::new());
            return self.run_transaction(&draft, &mut committing, held, guard).await.map(drop);
        }
    }
}
