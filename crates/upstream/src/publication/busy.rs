//! Publishes the tables that are never free for long enough to be locked in passing.
//!
//! A request that waits for its lock holds back all later ones, so it is granted once the present holders have ended. The
//! table's users stall meanwhile. So Weir first watches the holders, and joins the queue only if none of them lasts long.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use weir_cluster::SubscriptionDefinition;
use weir_types::{HashSet, Result};

use super::{Extent, Member, name_of, survey};
use crate::catalog::quoted;
use crate::limits::{LOCK_WAIT, QUEUE_PAUSE};
use crate::wire::Connection;
use crate::{POSTPONED, is_passing};

const LOCKS: &str =
    "SELECT relation, mode IN ('AccessShareLock', 'RowShareLock'), virtualtransaction FROM pg_locks
    WHERE locktype = 'relation' AND granted AND mode <> 'SIReadLock'
      AND database = (SELECT oid FROM pg_database WHERE datname = current_database())";

#[derive(Default)]
pub struct BusyTables {
    /// When a wait was last in vain, and how long no other is begun.
    failed: Option<(Instant, Duration)>,
}

impl BusyTables {
    /// Waits in turn for each table that is yet to be published, unless a long transaction is in its way.
    pub async fn publish(
        &mut self,
        connection: &mut Connection,
        definition: &SubscriptionDefinition,
    ) -> Result<()> {
        if self.failed.is_some_and(|(at, pause)| at.elapsed() < pause) {
            return Ok(());
        }
        let earlier = HashSet::from_iter(connection.query(LOCKS).await?);
        sleep(LOCK_WAIT).await;
        let mut lasting = connection.query(LOCKS).await?;
        lasting.retain(|it| earlier.contains(it));
        let is_held = |member: &Member| {
            let (oid, minds_readers) = (member.oid.to_string(), member.wants_whole_rows());
            lasting.iter().any(|it| it[0] == oid && (minds_readers || it[1] == "f"))
        };
        let ((members, recorded), name) =
            (survey(connection, definition).await?, quoted(name_of(definition)));
        for member in members.iter().filter(|it| !it.is_listed && !is_held(it)) {
            let is_recorded = recorded.get(&member.oid) == Some(&member.identity);
            let remedy = member.remedies(&name, Extent::Urgent).into_iter().next();
            let Some(remedy) = remedy.filter(|_| is_recorded || !member.wants_whole_rows()) else {
                continue;
            };
            match member.run_within(connection, &remedy, LOCK_WAIT).await {
                Err(error) if is_passing(&error) => return Err(error),
                Err(error) if error.code == POSTPONED => {
                    let pause = self.failed.map_or(QUEUE_PAUSE.0, |(_, pause)| 2 * pause);
                    self.failed = Some((Instant::now(), pause.min(QUEUE_PAUSE.1)));
                    return Ok(());
                }
                _ => {}
            }
        }
        Ok(())
    }
}
