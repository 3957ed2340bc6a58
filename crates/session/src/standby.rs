//! A database that follows an upstream looks like a standby of it, so that drivers and pools send their writes elsewhere.

use weir_cluster::{Lsn, Subscription};
use weir_log::Step;
use weir_plan::SubscriptionId;
use weir_sql::Recovery;
use weir_txn::statement::Binding;
use weir_types::{Error, Position, Result};

use crate::Session;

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
        let (mut lsn, mut time) = (first.as_of.map(|_| first.position.lsn.0), first.as_of);
        for other in all {
            (lsn, time) = (None, time.min(other.as_of));
        }
        Recovery::Standby { lsn, time }
    }

    /// Has the client told if its database has begun or ceased to follow.
    pub(crate) fn note_standby(&mut self) {
        let is_standby = self.own_subscriptions(&self.worker.stream().head()).next().is_some();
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
        self.settings.current.after_lsn.is_none_or(|lsn| weir_upstream::has_reached(step, id, lsn))
    }

    /// The first position from `floor` on that has what `weir.after_lsn` asks of the subscription `id`, or else what it asks.
    #[inline]
    pub(crate) fn after_lsn(&self, id: SubscriptionId, floor: Position) -> Result<Position, Lsn> {
        let Some(lsn) = self.settings.current.after_lsn else { return Ok(floor) };
        self.worker
            .stream()
            .first_where(floor, |step| weir_upstream::has_reached(step, id, lsn))
            .ok_or(lsn)
    }
}
