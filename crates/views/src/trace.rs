//! Answers for those who want to know when they end, as watches do.

use std::sync::Arc;

use futures::FutureExt;
use weir_dataflow::{Dependency, Versions};
use weir_log::Step;
use weir_types::{PackedRows, Position, Result, Value};

use crate::outcome::ReadError;
use crate::parts::Views;
use crate::query::ViewQuery;
use crate::recorder::Purpose;

/// The rows of an answer, and the versions for as long as which they last. It has none if one has ended already.
pub type Traced = (Result<PackedRows>, Option<Box<[Dependency]>>);

impl Views {
    /// Computes an answer from this worker's cells, which must have [reached](Self::reach) `step`.
    pub async fn trace(
        &self,
        query: &Arc<ViewQuery>,
        params: &[Value],
        step: &Arc<Step>,
    ) -> Result<Traced, ReadError> {
        let (views, own, params, step) = (self.clone(), query.clone(), params.into(), step.clone());
        let fill =
            async move { views.answer_at(&own, &params, &step, Purpose::Watch).await }.boxed();
        let cached = self.0.config.blocking.movable(Some(query.reader), fill).await?;
        let dependencies = (!cached.is_outdated).then_some(cached.grounds.versions);
        dependencies.iter().for_each(|used| self.versions().note_use(used));
        Ok((cached.rows.ok_or(ReadError::TooLarge)?, dependencies))
    }

    /// The versions of its cells.
    pub fn versions(&self) -> &Versions {
        &self.0.cells.versions
    }

    /// The step that its cells have reached, once that is at or after `position`.
    pub async fn reach(&self, position: Position) -> Arc<Step> {
        self.0.cells.reach(position).await
    }
}
