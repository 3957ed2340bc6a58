//! Proofs of freshness in one round trip, for a worker whose parent is the leader.
//!
//! This is Raft's read index, but the worker counts the majority itself. It asks the leader what is committed, and at
//! the same time asks just enough followers for their term. If all are still in the leader's term, no later leader had
//! been elected when the worker asked, so the leader's answer covers all that had been committed by then. No clock is
//! involved. Whatever goes wrong, the worker asks the leader for an ordinary proof instead.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::Instant;

use super::Shared;
use crate::freshness::Moment;
use crate::protocol::{AskTerm, Confirmed, ReadIndex};

/// A voter that has stalled delays one proof by this much.
const TIMEOUT: Duration = Duration::from_millis(25);
/// For how long the same followers are asked, before all are asked again to find the quickest.
const CHOICE_LIFETIME: Duration = Duration::from_millis(250);
/// After a failure only ordinary proofs are asked for, for a time that doubles with each failure in a row.
const MIN_PAUSE: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_secs(10);

/// Which followers a worker asks.
#[derive(Default)]
pub(super) struct Quorum {
    /// Their seats, and until when that choice holds.
    chosen: Option<(Vec<usize>, Instant)>,
    /// After a failure: how long it pauses, and until when.
    paused: Option<(Duration, Instant)>,
}

impl Shared {
    /// Tries for a proof that is begun now. Its requests have been made by the time that it first waits.
    pub(super) async fn ask_quorum(&self, quorum: &mut Quorum) -> Option<(Moment, Confirmed)> {
        let (state, now) = (self.window.head().state.clone(), Instant::now());
        let (term, voters) = (state.lineage.term(), &state.voters);
        let leader = voters.holder(term.seat as usize)?;
        if self.parent.borrow().as_ref() != Some(leader)
            || quorum.paused.is_some_and(|(_, until)| now < until)
        {
            return None;
        }
        let (seats, until) =
            quorum.chosen.take().filter(|it| now < it.1).unwrap_or_else(|| {
                (Vec::from_iter(0..voters.seats().len()), now + CHOICE_LIFETIME)
            });
        let follows = async |seat: usize| {
            let follower = voters.holder(seat).filter(|voter| *voter != leader)?;
            (self.endpoint.call(follower, AskTerm, TIMEOUT).await == Ok(Some(term))).then_some(seat)
        };
        let followers = async {
            let mut replies = FuturesUnordered::from_iter(seats.into_iter().map(follows));
            let mut agreed = Vec::new();
            while agreed.len() < voters.seats().len() / 2 {
                agreed.extend(replies.next().await?);
            }
            Some(agreed)
        };
        let sent = Moment::now(&self.host);
        let index =
            self.endpoint.call(leader, ReadIndex { term, roster: voters.version() }, TIMEOUT);
        if let (Ok(Some(proof)), Some(agreed)) = futures::future::join(index, followers).await {
            *quorum = Quorum { chosen: Some((agreed, until)), paused: None };
            return Some((sent, proof));
        }
        let pause = quorum.paused.map_or(MIN_PAUSE, |(last, _)| (last * 2).min(MAX_PAUSE));
        quorum.paused = Some((pause, Instant::now() + pause));
        None
    }
}
