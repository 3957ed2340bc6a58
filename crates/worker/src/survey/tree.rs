//! Puts a question to every worker, and merges the answers on their way up the fan-out tree.
//!
//! A worker hears only from its children. Each level waits less than the one above, so a silent worker
//! costs the answers of its own subtree and no others.

use std::time::Duration;

use futures::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_cluster::{Placement, WorkerId};
use weir_net::Request;
use weir_txn::Gateway;

const MIN_LEVELS: u32 = 4;
/// It ends a loop among workers that disagree about the tree.
const MAX_LEVELS: u32 = 8;
const PATIENCE_PER_LEVEL: Duration = Duration::from_millis(400);

pub(crate) trait Question:
    Copy + Serialize + DeserializeOwned + Send + Sync + 'static
{
    /// Names it on the wire.
    const METHOD: &'static str;
    /// The default is that of no worker.
    type Answer: Default + Serialize + DeserializeOwned + Send + 'static;

    /// The answer of `worker` for itself.
    fn answer(self, worker: &Gateway) -> impl Future<Output = Self::Answer> + Send;

    fn merge(answer: &mut Self::Answer, other: Self::Answer);
}

/// Asks a worker for the answer of itself and all below it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Ask<Q> {
    question: Q,
    levels: u32,
}

impl<Q: Question> Request for Ask<Q> {
    const METHOD: &'static str = Q::METHOD;
    type Reply = Q::Answer;
}

/// The answer of every worker that is up and gives one in time.
pub(crate) async fn gather<Q: Question>(worker: &Gateway, question: Q) -> Q::Answer {
    let placement = worker.stream().head().state.placement.clone();
    let top = placement.top_workers();
    // One level more than there are leaves time for the leaves' own work.
    let levels = top.iter().map(|&top| placement.height(top) + 2).fold(MIN_LEVELS, u32::max);
    ask(worker, &placement, top, Ask { question, levels }).await
}

/// Has `worker` take its part whenever `Q` is asked.
pub(crate) fn serve<Q: Question>(worker: &Gateway) {
    let asked = worker.clone();
    worker.endpoint().serve(move |request: Ask<Q>| answer(asked.clone(), request));
}

async fn answer<Q: Question>(worker: Gateway, Ask { question, levels }: Ask<Q>) -> Q::Answer {
    let mut answer = question.answer(&worker).await;
    let placement = worker.stream().head().state.placement.clone();
    if let Some(me) = placement.worker_at(worker.endpoint().address()).filter(|_| levels > 1) {
        let request = Ask { question, levels: levels.min(MAX_LEVELS) - 1 };
        Q::merge(&mut answer, ask(&worker, &placement, placement.children(me), request).await);
    }
    answer
}

async fn ask<Q: Question>(
    worker: &Gateway,
    placement: &Placement,
    peers: &[WorkerId],
    request: Ask<Q>,
) -> Q::Answer {
    let patience = PATIENCE_PER_LEVEL * request.levels;
    let call = |&peer| worker.endpoint().call(placement.address(peer), request, patience);
    let mut answer = Q::Answer::default();
    join_all(peers.iter().map(call))
        .await
        .into_iter()
        .flatten()
        .for_each(|part| Q::merge(&mut answer, part));
    answer
}
