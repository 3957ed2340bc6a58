//! How two lives that follow one [farewell](crate::voter::farewell) find out about each other, when no voter sees both.
//!
//! One may go on by the token, with the witness. Another may go on by its [receipt](super::witnesses), with the third voter. The later
//! of them must not, since its disk lacks what the earlier has promised. Both have the log that the farewell ended, and so agree on
//! the workers that were up then: the *go-betweens*. Each life does two things:
//!
//! - It finds a go-between that has run since the farewell. None that answers may have had a visit from another line since.
//! - It visits them all. If one does not answer, it waits until the token and the receipt have [lapsed](LAPSE).
//!
//! So either the earlier life has visited the go-between that the later one finds, or it has left that nothing to go on by.
//! With no go-betweens only the token counts. So it does once they have all [resigned](crate::voter::resignation): none has been
//! found by a life that goes by the receipt, and none can be.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_cluster::ClusterState;
use weir_format::Version;
use weir_net::Address;

use super::doubt::Doubt;
use super::survey::Answers;
use super::witnesses::{LAPSE, Testimony};
use super::{Facts, Next, Obstacle, Recovery, State};
use crate::clock::DRIFT_DIVISOR;
use crate::freshness::Moment;
use crate::voter::types::Checkpoint;

/// Before this format a life of release 0.4 may go on by the token, and visit nobody. So only the token counts.
const FORMAT: Version = Version(5);

/// Those of a farewell that was said in this `state`.
pub fn of(state: &ClusterState) -> impl Iterator<Item = &Address> {
    let (placement, is_needed) = (&state.placement, state.format >= FORMAT);
    let members = placement.workers.values().filter(move |it| is_needed && it.up && !it.draining);
    members.map(|member| &member.address)
}

fn testimony<'a>(worker: &Address, workers: &'a [Testimony]) -> Option<&'a Testimony> {
    workers.iter().find(|it| it.node.as_str() == worker.as_str())
}

/// Whether one is among the `workers` that have answered, and has run for the whole `window`.
pub(super) fn span(end: &Checkpoint, workers: &[Testimony], window: Duration) -> bool {
    of(&end.state).filter_map(|it| testimony(it, workers)).any(|it| it.has_run_for(window))
}

impl Recovery {
    /// Follows [`State::UsingToken`]. Its log has this `end`, and the farewell `began` at most so long before some moment.
    pub fn used_token(
        &mut self,
        answers: Answers,
        (end, began): (Option<Checkpoint>, Option<(Moment, Duration)>),
        workers: &[Testimony],
        resigned: &BTreeSet<Address>,
        facts: &Facts,
    ) -> Next {
        let end = end.ok_or(Obstacle::UnreadableLog)?;
        if of(&end.state).all(|it| resigned.contains(it)) {
            return facts.seat(&facts.voters).map(State::Admitted);
        }
        let window = began.map(|(asked, age)| age + asked.age(facts.moment));
        let is_first = window.map(|it| it + it / DRIFT_DIVISOR).is_some_and(|window| {
            let has_seen_other = |it: &Testimony| it.has_seen_stranger(&facts.visitor, window);
            span(&end, workers, window) && !workers.iter().any(has_seen_other)
        });
        if is_first {
            self.outlast_farewell(&end, workers, facts).map(State::Admitted)
        } else {
            self.doubt = Some(Doubt::NoGoBetween);
            self.try_receipts(answers, facts)
        }
    }

    /// Gives its seat, for a life that has found no other since the farewell at `end`, if the go-betweens will tell any later one of it.
    pub(super) fn outlast_farewell(
        &mut self,
        end: &Checkpoint,
        workers: &[Testimony],
        facts: &Facts,
    ) -> Result<u64, Obstacle> {
        if of(&end.state).all(|it| testimony(it, workers).is_some()) {
            return facts.seat(&facts.voters);
        }
        self.is_first_since_farewell = true;
        Err(Obstacle::Outwaiting(LAPSE))
    }
}
