//! Turns the numbers of a sequence's draws into its values.

use futures::future::join_all;
use weir_cluster::ClusterState;
use weir_log::Drawn;
use weir_plan::{Object, SequenceState};
use weir_types::{HashMap, Result, SequenceId};

use crate::Gateway;

impl Gateway {
    /// How far the sequences of the latest `state` have come, if that may be short of what the log has reserved.
    pub async fn sequence_states(
        &self,
        state: &ClusterState,
    ) -> HashMap<SequenceId, SequenceState> {
        let of = async |id| {
            let course = state.course(id).filter(|it| state.drawn(id) > it.first)?;
            let Drawn { numbers, restarts } = self.stream().draw(id, 0).await.ok()?;
            // A leader that has no block of this course will begin after all that has been reserved.
            (restarts == state.restarts(id) && numbers.start > course.first)
                .then(|| (id, course.state_before(numbers.start)))
        };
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
