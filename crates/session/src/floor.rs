//! The floor of a read outside a transaction: the earliest position that it accepts.
//!
//! That is the latest of what a *proof* demands, what the session has seen (unless it is `bounded`), and where its batch
//! stands. A proof is a position that was fresh enough when it was asked for, so it serves only statements that had been
//! sent by then. The session therefore counts *turns*. A turn ends when more input arrives, and after any statement that
//! may have waited for others or changed the session. Each proof belongs to the turn in which it was asked for.
//!
//! A serializable batch reads at one position, so its reads all count as sent in its first turn. If that position is
//! fresh only within the staleness bound, the batch [lags](crate::lag). A lock has a floor of its own, which
//! [joins the session's](Session::note_locks) or [moves its transaction](Session::renew_snapshot).

use std::sync::Arc;

use weir_log::Step;
use weir_plan::{Catalog, SubscriptionId};
use weir_planted::Bug;
use weir_txn::statement::Outline;
use weir_types::{Position, Result};

use crate::Session;
use crate::settings::Consistency;

/// The number of a turn.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) struct Turn(u64);

/// A position at or after which answers are fresh enough.
#[derive(Clone, Copy)]
pub(crate) struct Proof {
    pub position: Position,
    /// Whether it has all that was acknowledged before it was asked for, and not only what the staleness bound demands.
    pub is_latest: bool,
}

/// What is known about the log in the present turn.
pub(crate) struct Horizon {
    pub proof: Proof,
    /// The latest step seen, which tells the catalog in force up to there.
    pub step: Arc<Step>,
}

impl Horizon {
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.step.state.catalog
    }
}

/// A position that has all which an upstream had committed when it was asked for.
struct Barrier {
    subscription: SubscriptionId,
    turn: Turn,
    position: Position,
}

/// A session's proofs.
#[derive(Default)]
pub(crate) struct Proofs {
    turn: Turn,
    pub horizon: Option<Horizon>,
    /// The last for each subscription.
    barriers: Vec<Barrier>,
    /// That of the last `weir.after_lsn`. It holds in every turn.
    pub lsn: Option<crate::standby::LsnProof>,
}

impl Proofs {
    pub fn turn(&self) -> Turn {
        self.turn
    }

    pub fn end_turn(&mut self) {
        (self.turn.0, self.horizon) = (self.turn.0 + 1, None);
    }

    /// The proof of this turn, if it is good for a strict read.
    pub fn latest(&self) -> Option<Proof> {
        self.horizon.as_ref().map(|horizon| horizon.proof).filter(|proof| proof.is_latest)
    }

    /// Keeps a barrier that was asked for in this turn.
    pub fn add_barrier(&mut self, subscription: SubscriptionId, position: Position) {
        self.barriers.retain(|known| known.subscription != subscription);
        self.barriers.push(Barrier { subscription, turn: self.turn, position });
    }
}

impl Session {
    /// The floor of a read that has this `proof`.
    #[inline]
    pub(crate) fn floor_for(&self, proof: Position) -> Position {
        let own = match self.settings.current.consistency {
            _ if Bug::IgnoreSessionFloor.is_planted() => proof,
            Consistency::Auto | Consistency::Session | Consistency::Strict => proof.max(self.floor),
            Consistency::Bounded => proof,
        };
        match &self.batch {
            Some(batch) if batch.is_read_committed => own.max(batch.since),
            Some(batch) => batch.since,
            None => own,
        }
    }

    /// The floor of a read of `binding`, if that takes no new proof. The horizon must have been found.
    #[inline]
    pub(crate) fn floor_at_hand(&self, binding: &Outline) -> Option<Position> {
        let proof = self.proofs.horizon.as_ref()?.proof;
        let is_latest = self.serial_batch().map_or(proof.is_latest, |batch| !batch.lags);
        (is_latest || !self.is_strict(binding)).then(|| self.floor_for(proof.position))
    }

    /// A barrier of the subscription `id` that was asked for after the running statement was sent.
    pub(crate) fn barrier(&self, id: SubscriptionId) -> Option<Position> {
        let sent = self.serial_batch().map_or(self.proofs.turn, |batch| batch.turn);
        let barrier = self.proofs.barriers.iter().find(|known| known.subscription == id)?;
        (barrier.turn >= sent).then_some(barrier.position)
    }

    /// Whether a read of `binding` must have all that was acknowledged before it was sent.
    #[inline]
    pub(crate) fn is_strict(&self, binding: &Outline) -> bool {
        self.settings.current.consistency == Consistency::Strict
            || binding.reads_data && !binding.reads_materialized_view && self.are_tables_strict()
    }

    /// Whether that holds for a read of tables.
    #[inline]
    pub(crate) fn are_tables_strict(&self) -> bool {
        let (settings, usual) = (&self.settings.current, weir_cluster::Settings::default());
        match settings.consistency {
            Consistency::Strict => true,
            Consistency::Auto => settings.max_staleness <= Some(usual.max_staleness),
            Consistency::Session | Consistency::Bounded => false,
        }
    }

    /// The horizon, if a read could be served now, and outside a transaction.
    #[inline]
    pub(crate) fn find_horizon(&mut self) -> Option<&Horizon> {
        self.transaction.is_none().then_some(())?;
        if self.proofs.horizon.is_none() {
            self.proofs.horizon = self.horizon_at_hand();
        }
        self.proofs.horizon.as_ref()
    }

    fn horizon_at_hand(&self) -> Option<Horizon> {
        if self.settings.current.consistency == Consistency::Strict || self.past().is_some() {
            return None;
        }
        let stream = self.worker.stream();
        let position = stream.required(self.max_staleness(&stream.head()))?;
        // An earlier head may be from while this worker was marked down.
        let step = stream.head().outline();
        Some(Horizon { proof: Proof { position, is_latest: false }, step })
    }

    /// A proof for a read that has arrived, and `is_strict` or not.
    pub(crate) async fn prove(&mut self, is_strict: bool) -> Result<Proof> {
        if is_strict || self.settings.current.consistency == Consistency::Strict {
            return match self.proofs.latest() {
                Some(proof) => Ok(proof),
                None => Ok(Proof { position: self.ask_for_latest().await?, is_latest: true }),
            };
        }
        if let Some(horizon) = self.find_horizon() {
            return Ok(horizon.proof);
        }
        let max_staleness = self.max_staleness(&self.worker.stream().head());
        Ok(Proof { position: self.worker.await_proof(max_staleness).await?, is_latest: false })
    }

    /// A position that covers all that was acknowledged before the first poll. If the log is lost, and the cluster's
    /// bound has been raised for that, one that meets the bound.
    pub(crate) fn ask_for_latest(&self) -> impl Future<Output = Result<Position>> + use<> {
        let (stream, without_log) = (self.worker.stream().clone(), self.fresh_without_log());
        async move {
            tokio::select! {
                biased;
                latest = stream.latest() => latest,
                fresh = without_log => Ok(fresh),
            }
        }
    }

    /// Waits, without limit, until the log is lost and the session's bound is met all the same. Gives a position
    /// that is fresh enough for it. The head then has every change of the schema that has completed.
    pub(crate) fn fresh_without_log(&self) -> impl Future<Output = Position> + use<> {
        let stream = self.worker.stream().clone();
        let is_strict = self.settings.current.consistency == Consistency::Strict;
        let max_staleness = self.max_staleness(&stream.head());
        async move {
            if is_strict {
                return std::future::pending().await;
            }
            Box::pin(stream.required_without_log(max_staleness)).await
        }
    }
}
