//! Follows a split of the shards, which takes effect at one entry and moves no row.
//!
//! Both halves of a shard, its *heirs*, stay on its replicas. For each index an heir *inherits* its parent's
//! [bucket](crate::Bucket), and is [read from there](view). Each worker then *divides* the parent in its own time: it copies
//! each heir's rows into the heir's own bucket, as it would from a peer, and at last deletes the parent.
//!
//! # Why no row is lost or seen twice
//!
//! - *The parent stays exact* for each heir that inherits it, because the stream writes every entry to both buckets. A
//!   load writes only to the heir's own. So a replica inspects none while it inherits an index of the load. If the load
//!   takes effect without it, that replica has missed it, and copies the shard again.
//! - *The heir's own bucket ends exact,* by the [inflow's](crate::inflow) argument: the stream has written to it since the split.
//! - *Each key has one heir,* which the key itself tells. The parent may keep outdated rows of another, and no read sees those.
//! - *Crashes.* The [`Inheritance`] is written in the batch of the split, and again in the batch that completes a bucket. The
//!   parent is deleted in the batch that takes away its last heir. A disk from before the split applies that again.
//! - *What was incomplete* at the split, a shard that was being copied or an index that lacked rows, is inherited by nobody.
//!   Its heirs are as incomplete, and begin again. A shard that has only missed a load keeps its other indexes, and their parents, since
//!   it may be the last copy of those. They are divided once it is whole.

mod inheritance;
mod view;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use weir_types::{IndexId, ShardId};

pub use self::inheritance::Inheritance;
use crate::inflow::{Cursor, Inflow, Page, Purpose};
use crate::server::Server;
use crate::{Backfills, keys};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Divides one index after another, for the life of the node.
pub async fn run(server: Arc<Server>, pace: Backfills) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let mut last = None;
        while pace.is_dividing() {
            let next = pace.replica().writer.lock().await.next_to_divide();
            // The same again means that the disk is full or unsound.
            let Some((index, heirs)) =
                next.filter(|it| last.replace(it.clone()).as_ref() != Some(it))
            else {
                break;
            };
            let mut inflow = Inflow::new(pace.clone(), Purpose::Division(index));
            for heir in heirs {
                while add_page((index, heir), &mut inflow, &server, &pace).await == Some(true) {}
            }
            inflow.deliver().await;
        }
    }
}

/// Gives `inflow` the next page of an heir's rows, if it has more, and says whether that was of use.
async fn add_page(
    (index, shard): (IndexId, ShardId),
    inflow: &mut Inflow,
    server: &Arc<Server>,
    pace: &Backfills,
) -> Option<bool> {
    pace.replica().has_spare_room().await.then_some(())?;
    let writer = pace.replica().writer.lock().await;
    let (from, baseline) = (inflow.next_page(&writer, shard)?, writer.holdings().since(shard)?);
    let (at, part) = (writer.written_keys()?.0, (index, writer.bucket(shard)));
    drop(writer);
    let start = from.clone().max(keys::shard_prefix(part.0, part.1).to_vec().into());
    let page = server.page_of_part(part, start, (baseline, at)).await.ok()?;
    let end = Cursor { resume: page.resume, ..Cursor::default() };
    Some(
        inflow
            .add(Page { at, baseline, shard, from, chunks: page.chunks, unfinished: None, end })
            .await,
    )
}

impl Backfills {
    /// Whether this worker has yet to divide the rows of some shard that has split.
    pub fn is_dividing(&self) -> bool {
        self.replica().history.latest().1.is_dividing
    }
}
