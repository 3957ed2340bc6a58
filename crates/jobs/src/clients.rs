//! Tells the [budget for bulk work](weir_net::Bulk) what it cannot see for itself: whether there are clients, and whether
//! they are slow *because* something is not built yet.
//!
//! To yield to those would keep them slow. So such a build gets twice the time that their wasteful reads take.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_log::Step;
use weir_net::Work;
use weir_txn::Gateway;

use crate::Migrations;

const WINDOW: Duration = Duration::from_millis(400);
/// A few reads in a window, such as those that watch a backfill, are not yet traffic.
const FEW_READS: u64 = 3;

/// Runs for the life of the worker.
pub async fn watch_clients(gateway: Gateway, migrations: Migrations) {
    let (bulk, stream, views) = (gateway.host().bulk(), gateway.stream(), gateway.views());
    let counts = || (gateway.metrics().reads.get() + views.misses(), views.wasted_time());
    loop {
        let (began, position, (reads, wasted)) = (Instant::now(), stream.head().position, counts());
        sleep(WINDOW).await;
        let (reads, wasted) = (counts().0 - reads, counts().1 - wasted);
        // Other workers' writers wait for this one too.
        let is_clients = |step: &Arc<Step>| step.entry.changes.tables().next().is_some();
        let has_writes = stream.head().position > position
            && stream.after(position).await.map_or(true, |steps| steps.iter().any(is_clients));
        bulk.set_has_clients(has_writes || reads > FEW_READS);

        let wasted_share = wasted.div_duration_f32(began.elapsed()) / gateway.threads() as f32;
        let share = if migrations.are_relieving() { wasted_share.min(0.5) } else { 0.0 };
        [Work::Scan, Work::Packing].into_iter().for_each(|work| bulk.set_floor(work, share));
    }
}
