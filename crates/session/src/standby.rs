//! A database that follows an upstream looks like a standby of it, so that drivers and pools send their writes elsewhere.

use weir_cluster::{Lsn, Subscription};
use weir_log::Step;
use weir_plan::SubscriptionId;
use weir_sql::Recovery;
use weir_txn::followed::FollowedTables;
use weir_txn::statement::Binding;
use weir_types::{Error, Position, Result};
use weir_upstream::Freshness;

use crate::Session;
use crate::settings::{USER, canonical};

/// A position that has all of an upstream's commits before some place in its log.
#[derive(Clone, Copy)]
pub(crate) struct LsnProof {
    subscription: SubscriptionId,
    lsn: Lsn,
    position: Position,
}

impl Session {
    fn own_subscriptions<'a>(
        &self,
        step: &'a Step,
    ) -> impl Iterator<Item = &'a Subscription> + use<'a> {
        let (all, database) =
            (step.state.subscriptions.iter().map(|it| it.1), self.path().database);
        all.filter(move |it| it.definition.database == database)
    }

    pub(crate) fn recovery(&self, step: &Step) -> Recovery {
        let mut all = self.own_subscriptions(step);
        let Some(first) = all.next() else { return Recovery::Primary(step.position.0) };
        let replayed = first.replayed.unwrap_or(first.position.lsn);
        let (mut lsn, mut time) = (first.as_of.map(|_| replayed.0), first.as_of);
        for other in all {
            (lsn, time) = (None, time.min(other.as_of));
        }
        Recovery::Standby { lsn, time }
    }

    /// Has the client told if its database has begun or ceased to follow, and takes the settings of any new upstream.
    pub(crate) fn note_standby(&mut self) {
        let head = self.worker.stream().head();
        let is_standby = self.own_subscriptions(&head).next().is_some();
        // A backup names its own formats, and reads every database.
        let may_inherit = is_standby && !self.path().crosses_databases;
        for (id, it) in head.state.subscriptions.iter().filter(|_| may_inherit) {
            let values = &self.settings.current;
            if it.definition.database == values.path.database
                && !self.settings.has_inherited(id)
                && let Some(defaults) = weir_upstream::session_defaults(
                    it,
                    values.get(USER).unwrap_or_default(),
                    canonical,
                )
            {
                self.settings.inherit(id, defaults);
            }
        }
        if is_standby != self.settings.current.is_standby {
            self.settings.set_standby(is_standby);
        }
    }

    /// A client that may have been told how far its upstream has been followed reads nothing older afterwards.
    pub(crate) fn note_replay_shown(&mut self, binding: &Binding) {
        if binding.reads_settings() && self.settings.current.is_standby {
            self.floor = self.floor.max(self.worker.stream().head().position);
        }
    }

    /// Makes ready for a new `weir.after_lsn`.
    pub(crate) fn expect_lsn(&mut self) -> Result<()> {
        match self.own_subscriptions(&self.worker.stream().head()).count() {
            0 | 1 => Ok(()),
            _ => Err(Error::unsupported("weir.after_lsn in a database with several subscriptions")),
        }
    }

    /// Whether `step` has what `weir.after_lsn` asks of the subscription `id`.
    pub(crate) fn has_lsn_at(&self, step: &Step, id: SubscriptionId) -> bool {
        self.after_lsn(id, step.position) == Ok(step.position)
    }

    /// The first position from `floor` on that has what `weir.after_lsn` asks of the subscription `id`, or else what it asks.
    ///
    /// That Weir has passed that place proves nothing, since it may be one of a later timeline, or the end of a migration
    /// that was not yet visible. So each new value is [proved](Self::prove_lsn) once.
    #[inline]
    pub(crate) fn after_lsn(&self, id: SubscriptionId, floor: Position) -> Result<Position, Lsn> {
        let Some(lsn) = self.settings.current.after_lsn else { return Ok(floor) };
        let proof = self.proofs.lsn.filter(|it| (it.subscription, it.lsn) == (id, lsn));
        proof.map(|it| floor.max(it.position)).ok_or(lsn)
    }

    /// The same, but waits.
    pub(crate) async fn prove_lsn(
        &mut self,
        id: SubscriptionId,
        floor: Position,
    ) -> Result<Position> {
        let lsn = match self.after_lsn(id, floor) {
            Ok(floor) => return Ok(floor),
            Err(lsn) => lsn,
        };
        let (upstreams, none) = (self.worker.upstreams(), FollowedTables::default());
        let position =
            upstreams.await_readable((&none, id), Position(0), Freshness::After(lsn)).await?;
        self.proofs.lsn = Some(LsnProof { subscription: id, lsn, position });
        self.proofs.add_barrier(id, position);
        Ok(floor.max(position))
    }
}
