//! A query that is ready to run. Every run sees its transaction as it was when it was planned.

use std::sync::Arc;

use futures::channel::mpsc;
use futures::{FutureExt, SinkExt, StreamExt, TryStreamExt, stream};
use weir_expr::SortKey;
use weir_types::{Lease, Row};

use crate::scope::Scope;
use crate::step::Step;
use crate::{RowStream, run};

/// A query with its parameters and its snapshot.
pub struct Planned {
    pub(crate) step: Step,
    pub(crate) _constants: Lease,
    pub(crate) scope: Scope,
    pub(crate) order: Vec<SortKey>,
    /// How many of its columns are visible.
    pub(crate) width: usize,
}

impl Planned {
    /// Its rows, from the first.
    pub fn run(self: Arc<Self>) -> RowStream {
        let width = self.width;
        let visible = move |row: Row| if row.len() == width { row } else { row[..width].into() };
        // The steps' streams borrow from the plan, so a future owns it and hands batches over.
        let (mut sender, mut receiver) = mpsc::channel(0);
        let produce = async move {
            let Planned { step, scope, order, .. } = &*self;
            let mut batches = run::run(step, scope, None);
            if !order.is_empty() {
                batches = run::sorted(batches, order, scope);
            }
            while let Some(batch) = batches.next().await {
                let failed = batch.is_err();
                if !batch.as_ref().is_ok_and(Vec::is_empty) && sender.send(batch).await.is_err()
                    || failed
                {
                    break;
                }
            }
        };
        // It runs only when a batch is wanted. So each step's lease on its latest batch lasts for as
        // long as the reader has that batch, and a cursor that is left open computes nothing more.
        let mut produce = Box::pin(produce).fuse();
        let batches = stream::poll_fn(move |context| {
            let _ = produce.poll_unpin(context);
            receiver.poll_next_unpin(context)
        });
        batches.map_ok(move |rows| rows.into_iter().map(visible).collect()).boxed()
    }
}
