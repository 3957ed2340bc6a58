//! Subscriptions, and the floor of a read of the tables that they write.
//!
//! A session's promises count from the upstream's commits. So the staleness bound applies to the subscription too, and a
//! read that is strict, or that `auto` makes so, waits for all that the upstream has committed.

use smallvec::SmallVec;
use weir_cluster::{ConnectionString, Settings, SubscriptionDefinition};
use weir_log::Step;
use weir_plan::SubscriptionId;
use weir_sql::SubscriptionStatement;
use weir_txn::followed::{FollowedTables, is_fresh};
use weir_txn::statement::Binding;
use weir_types::{Error, Notice, Position, Result, SqlState};
use weir_upstream::{CUTOVER_WITHOUT, Freshness, Waivers};

use crate::Session;
use crate::settings::Consistency;

impl Session {
    /// Runs `CREATE`, `ALTER` or `DROP SUBSCRIPTION`.
    pub(crate) async fn change_subscription(
        &mut self,
        statement: &SubscriptionStatement,
    ) -> Result<()> {
        self.check_writable(statement.tag())?;
        if self.transaction.is_some() {
            let message = format!("{} cannot run inside a transaction block", statement.tag());
            return Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        self.guard.activity.detach();
        let (upstreams, guard) = (self.worker.upstreams().clone(), self.guard.clone());
        let (position, notices) = match statement {
            SubscriptionStatement::Create {
                name,
                connection,
                publications,
                manages_publication,
                asks_for_c,
            } => {
                let definition = SubscriptionDefinition {
                    name: name.clone(),
                    database: self.path().database,
                    owner: self.role(),
                    connection: ConnectionString::new(connection),
                    publications: publications.clone(),
                    manages_publication: *manages_publication,
                    asks_for_c: *asks_for_c,
                };
                upstreams.subscribe(definition, &guard).await?
            }
            SubscriptionStatement::SetCollation { name, asks_for_c } => (
                upstreams.set_collation(upstreams.find(name).await?, *asks_for_c).await?,
                Vec::new(),
            ),
            SubscriptionStatement::CopyAgain { name } => {
                (upstreams.copy_again(upstreams.find(name).await?, &guard).await?, Vec::new())
            }
            SubscriptionStatement::Alter { name, connection } => {
                let connection = connection.as_deref().map(ConnectionString::new);
                (
                    upstreams.alter(upstreams.find(name).await?, connection, &guard).await?,
                    Vec::new(),
                )
            }
            SubscriptionStatement::Drop { name, if_exists, cascade } => {
                match upstreams.find(name).await {
                    Err(missing) if *if_exists && missing.code == SqlState::UNDEFINED_OBJECT => {
                        (self.floor, vec![Notice::new(format!("{}, skipping", missing.message))])
                    }
                    id => {
                        let waivers = Waivers::parse(
                            self.settings.current.get(CUTOVER_WITHOUT).unwrap_or_default(),
                        )?;
                        upstreams.unsubscribe(id?, (*cascade, waivers), &guard).await?
                    }
                }
            }
        };
        self.floor = self.floor.max(position);
        self.notices.extend(notices);
        Ok(())
    }

    /// What a read that was sent by `now` asks of the subscription `id`, and its floor so far.
    fn demand(
        &self,
        binding: &Binding,
        id: SubscriptionId,
        floor: Position,
        now: i64,
    ) -> (Freshness, Position) {
        let floor = match self.after_lsn(id, floor) {
            Ok(floor) => floor,
            Err(lsn) => return (Freshness::After(lsn), floor),
        };
        if let Some(barrier) = self.barrier(id) {
            return (Freshness::Proved, floor.max(barrier));
        }
        let (settings, usual) = (&self.settings.current, Settings::default().max_staleness);
        let bound = self.max_staleness(&self.worker.stream().head());
        // As in any transaction, it is the first read that is fresh.
        let sent = self.serial_batch().map_or(now, |batch| batch.began);
        let earliest = sent.saturating_sub(bound.as_micros().try_into().unwrap_or(i64::MAX));
        let is_strict_by_default = || {
            settings.max_staleness <= Some(usual)
                && settings.after_lsn.is_none()
                && (self.transaction.is_some() || self.is_strict(binding))
        };
        let freshness = match settings.consistency {
            Consistency::Strict => Freshness::Latest,
            Consistency::Auto if is_strict_by_default() && bound > usual => {
                Freshness::LatestOrAsOf(earliest)
            }
            Consistency::Auto if is_strict_by_default() => Freshness::Latest,
            _ => Freshness::AsOf(earliest),
        };
        (freshness, floor)
    }

    /// Raises the `floor` of a read of followed `tables`, if that takes no waiting.
    #[inline(never)]
    pub(crate) fn raise_for_upstream(
        &self,
        (binding, tables): (&Binding, &FollowedTables),
        floor: Position,
        now: i64,
    ) -> Option<Position> {
        // The statement may have been bound by another session.
        self.check_upstream_settings(binding).ok()?;
        tables.subscriptions().try_fold(floor, |floor, id| {
            self.settings.has_inherited(id).then_some(())?;
            let (time, floor) = match self.demand(binding, id, floor, now) {
                (Freshness::Proved, floor) => (None, floor),
                (Freshness::AsOf(time), floor) => (Some(time), floor),
                _ => return None,
            };
            tables.first_readable(self.worker.stream(), id, floor, time)
        })
    }

    /// Likewise, but waits. If `floor` `is_fresh` already, that is only for the tables to be readable.
    pub(crate) async fn await_upstream(
        &mut self,
        (binding, tables): (&Binding, &FollowedTables),
        mut floor: Position,
        is_fresh: bool,
    ) -> Result<Position> {
        let now = if self.is_read_committed() { self.worker.now() } else { self.now() };
        if let Some(at_hand) = self.raise_for_upstream((binding, tables), floor, now) {
            return Ok(at_hand);
        }
        self.check_upstream_settings(binding)?;
        for id in SmallVec::<[_; 2]>::from_iter(tables.subscriptions()) {
            floor = self.prove_lsn(id, floor).await?;
            let (freshness, least) = if is_fresh {
                (Freshness::Proved, floor)
            } else {
                self.demand(binding, id, floor, now)
            };
            floor = self.worker.upstreams().await_readable((tables, id), least, freshness).await?;
            if let Freshness::Latest | Freshness::LatestOrAsOf(_) = freshness {
                self.proofs.add_barrier(id, floor);
            }
        }
        Ok(floor)
    }

    /// Whether `tables` are known to be readable at `position`.
    #[inline(never)]
    pub(crate) fn are_readable_at(&self, tables: &FollowedTables, position: Position) -> bool {
        self.worker.stream().at(position).is_some_and(|step| tables.unreadable_at(&step).is_none())
    }

    /// Whether they have been so ever since `floor`.
    pub(crate) fn are_readable_from(&self, tables: &FollowedTables, floor: Position) -> bool {
        tables
            .subscriptions()
            .all(|id| tables.first_readable(self.worker.stream(), id, floor, None) == Some(floor))
    }

    /// Fails with `40001` if the open batch's snapshot is short of the `floor` of a read, and will not do either.
    pub(crate) fn check_upstream_of_batch(
        &mut self,
        read: (&Binding, &FollowedTables),
        floor: Position,
    ) -> Result<()> {
        let snapshot = self.batch_workspace().0.step().clone();
        if snapshot.position >= floor {
            Ok(())
        } else {
            self.check_upstream_at(read, &snapshot, self.now())
        }
    }

    /// Fails with `40001` unless a transaction that `began` then, and cannot leave its `snapshot`, may read `tables` there.
    pub(crate) fn check_upstream_at(
        &self,
        (binding, tables): (&Binding, &FollowedTables),
        snapshot: &Step,
        began: i64,
    ) -> Result<()> {
        let will_do = |id| match self.demand(binding, id, snapshot.position, began) {
            (Freshness::AsOf(time), _) => {
                is_fresh(snapshot, id, time) && self.has_lsn_at(snapshot, id)
            }
            (freshness, floor) => freshness == Freshness::Proved && floor == snapshot.position,
        };
        if !tables.subscriptions().all(will_do) {
            let message =
                "could not serialize access, since the snapshot lacks commits of the upstream";
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message)
                .with_hint("The transaction might succeed if retried."));
        }
        tables.check_snapshot(snapshot)
    }
}
