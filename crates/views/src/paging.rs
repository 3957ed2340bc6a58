//! Keeps a page of a long answer from costing all of it on the network.
//!
//! The worker that holds the rows leaves out those that the read has no use for. The gateway then
//! treats what is left as it would have treated them all. A read that is made ahead of its turn also
//! limits what it is sent, or a window of them could fill the memory of both workers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::Context;
use weir_plan::Excerpt;
use weir_types::{Row, Value, fuel};

use crate::{Answer, ReadError};

/// What a read is going to take from its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Paging {
    /// The excerpt, which must not read the clock.
    pub excerpt: Arc<Excerpt>,
    /// Its parameters.
    pub params: Arc<[Value]>,
}

/// How much of its answer a read would be sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Portion {
    /// Rows that this has no use for may be left out.
    pub paging: Option<Paging>,
    /// If the rest take more memory than this, the read would rather be [`ReadError::Bulky`].
    pub max_bytes: Option<usize>,
}

impl Portion {
    /// What is to be sent of the answer for `keys` keys.
    pub(crate) fn of(&self, mut answer: Answer, keys: usize) -> Result<Answer, ReadError> {
        if let (Ok(rows), Some(Paging { excerpt, params })) = (&answer.rows, &self.paging) {
            // A costly filter is left to the gateway, where it can pause and be cancelled.
            let trim = || excerpt.trim(rows, keys, &Context::new(params, 0));
            if let Some(trimmed) = fuel::attempt(fuel::PAGE, trim) {
                answer.rows = trimmed;
            }
        }
        match &answer.rows {
            Ok(rows) if !self.has_room_for(rows) => Err(ReadError::Bulky),
            _ => Ok(answer),
        }
    }

    /// Whether `rows` are within its `max_bytes`. It looks at no more of them than are.
    pub fn has_room_for(&self, rows: &[Row]) -> bool {
        let take = |room: usize, row: &Row| room.checked_sub(size_of::<Row>() + row.heap_size());
        self.max_bytes.is_none_or(|room| rows.iter().try_fold(room, take).is_some())
    }
}
