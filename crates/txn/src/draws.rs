//! Turns the numbers of a sequence's draws into its values.

use weir_types::{Result, SequenceId};

use crate::Gateway;

impl Gateway {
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
