//! A query that is ready to run. Every run sees its transaction as it was when it was planned.

use std::sync::Arc;

use futures::channel::mpsc;
use futures::{FutureExt, SinkExt, StreamExt, TryStreamExt, stream};
use weir_expr::SortKey;
use weir_types::Row;

use crate::scope::Scope;
use crate::step::Step;
use crate::{RowStream, run};

/// A query with its parameters and its snapshot.
pub struct Planned {
    pub(crate) step: Step,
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
        let (mut sender, receiver) = mpsc::channel(0);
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
        let producer = produce.into_stream().filter_map(|()| std::future::ready(None));
        let batches = stream::select(producer, receiver);
        batches.map_ok(move |rows| rows.into_iter().map(visible).collect()).boxed()
    }
}
