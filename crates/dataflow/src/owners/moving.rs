//! Takes a head that another worker has sent to the position at which it is wanted.
//!
//! An open hole may have gathered the changes in between, which are then undone. Otherwise they are replayed from the stream.

use futures::future::OptionFuture;
use tokio::time::timeout;
use weir_plan::{Prefix, Range};
use weir_planted::Bug;
use weir_store::Shards;
use weir_types::Position;

use super::messages::Head;
use crate::asker::Asker;
use crate::cells::Hole;
use crate::flows::{Effort, Lookups, Replayer};
use crate::limits::POSITION_PATIENCE;

/// The rows of `head` as they are at another position, if that can be told.
pub async fn move_head(
    replayer: &Replayer<'_, impl Lookups>,
    shards: &Shards,
    range: &Range,
    head: &Head,
    to: Position,
    hole: Option<&Hole>,
    asker: Asker<'_>,
) -> Option<Prefix> {
    if head.at == to || Bug::TakeHeadAsItComes.is_planted() {
        return Some(head.prefix.clone());
    }
    timeout(POSITION_PATIENCE, replayer.flows.stream.wait_for(head.at)).await.ok()?;
    let carry = async || {
        let _turn = shards
            .keep_during(to, OptionFuture::from(hole.map(|it| it.backlog.flow_turn.lock())))
            .await;
        let allowance = Effort::for_heavy_key(head.cost).cost;
        Box::pin(replayer.replay_to((range, head.prefix.clone()), (head.at, to), allowance)).await
    };
    let Some(hole) = hole.filter(|_| to < head.at) else { return carry().await };
    let rewind = async || {
        timeout(POSITION_PATIENCE, hole.rewind(&replayer.flows.cells, &head.prefix, head.at, to))
            .await
            .ok()?
    };
    // The operator of groups may itself be the asker, and then nothing is gathered meanwhile.
    let is_carried_first = matches!(asker, Asker::Flow(_)) && hole.is_of_groups();
    let moved = if is_carried_first { carry().await } else { rewind().await };
    match moved {
        None if replayer.is_spent() => None,
        None if is_carried_first => rewind().await,
        None if !matches!(asker, Asker::Fill) => carry().await,
        moved => moved,
    }
}
