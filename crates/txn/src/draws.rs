//! Turns the numbers of a sequence's draws into its values.

use futures::future::join_all;
use weir_cluster::ClusterState;
use weir_log::Drawn;
use weir_plan::{Object, Sequence, SequenceState};
use weir_types::{HashMap, Result, SequenceId};

use crate::Gateway;
use crate::schema::draft::Draft;

impl Gateway {
    /// How far a sequence of the latest `state` has come, if that may be short of what the log has reserved.
    async fn state_at_leader(&self, id: SequenceId, state: &ClusterState) -> Option<SequenceState> {
        let course = state.course(id).filter(|it| state.drawn(id) > it.first)?;
        let Drawn { numbers, restarts } = self.stream().draw(id, 0).await.ok()?;
        // A leader that has no block of this course will begin after all that has been reserved.
        (restarts == state.restarts(id) && numbers.start > course.first)
            .then(|| course.state_before(numbers.start))
    }

    /// Fails with `22023` if a sequence has passed the bounds that its `new` definition would give it. The sequence
    /// would otherwise go back to the bound, and could give its values again. That stays true only under a strong lock.
    pub async fn check_bounds(&self, new: &Sequence) -> Result<()> {
        let state = &self.latest().await?.state.clone();
        let reached = self.state_at_leader(new.id, state).await.or(state.sequence_state(new.id));
        reached.map_or(Ok(()), |it| new.check_within("RESTART", it.last_value))
    }

    /// Likewise for each sequence that `draft` narrows, unless its statements have seen to that.
    pub async fn check_bounds_of(&self, draft: &Draft) -> Result<()> {
        for new in draft.narrowed_sequences().filter(|_| !draft.has_checked_bounds) {
            self.check_bounds(new).await?;
        }
        Ok(())
    }

    /// How far the sequences of the latest `state` have come, if that may be short of what the log has reserved.
    pub async fn sequence_states(
        &self,
        state: &ClusterState,
    ) -> HashMap<SequenceId, SequenceState> {
        let of = async |id| Some((id, self.state_at_leader(id, state).await?));
        let ids = state.catalog.objects().filter_map(|object| match object {
            Object::Sequence(sequence) => Some(sequence.id),
            _ => None,
        });
        join_all(Vec::from_iter(ids).into_iter().map(of)).await.into_iter().flatten().collect()
    }

    /// The next `count` values of a sequence. Those after its last are `None`.
    pub(crate) async fn draw_values(
        &self,
        id: SequenceId,
        count: usize,
    ) -> Result<Vec<Option<i64>>> {
        loop {
            let draws = self.draw(id, count).await?;
            // Only a state that has their reservation is sure to have their course.
            let mut head = self.stream().head();
            while head.state.knows_draws_of(id) && draws.last() >= Some(&head.state.drawn(id)) {
                head = self.reach(head.position.next()).await?;
            }
            if let Some(course) = head.state.course(id)
                && draws.iter().all(|&draw| draw >= course.first)
            {
                return Ok(draws.into_iter().map(|draw| course.value(draw)).collect());
            }
        }
    }
}
