//! Keeps a page of a long answer from costing all of it on the network.
//!
//! The worker that holds the rows leaves out those that the read has no use for. The gateway then
//! treats what is left as it would have treated them all.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::Context;
use weir_plan::Excerpt;
use weir_types::Value;

use crate::Answer;

/// What a read is going to take from its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Paging {
    /// The excerpt, which must not read the clock.
    pub excerpt: Arc<Excerpt>,
    /// Its parameters.
    pub params: Arc<[Value]>,
}

/// The answer for `keys` keys, as it should be sent to a reader with this `paging`.
pub(crate) fn trim(mut answer: Answer, keys: usize, paging: Option<Paging>) -> Answer {
    if let (Ok(rows), Some(Paging { excerpt, params })) = (&answer.rows, paging) {
        answer.rows = excerpt.trim(rows, keys, &Context::new(&params, 0));
    }
    answer
}
