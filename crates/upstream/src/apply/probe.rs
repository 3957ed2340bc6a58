//! Asks the upstream where its log ends, and whether its schema has changed.

use std::time::Duration;

use tokio::time::{Instant, timeout};
use weir_cluster::Lsn;
use weir_types::Result;

use crate::catalog::{DIGEST, IS_AWAITED, awaited, literal};
use crate::limits::PROBE_TIMEOUT;
use crate::slot::parse_lsn;
use crate::term::Term;
use crate::wire::{Connection, lost, malformed, number};

/// Whether no transaction may be changing the database's schema. One keeps its locks until others can see its commit.
const IS_AT_REST: &str =
    "NOT EXISTS (SELECT FROM pg_locks WHERE granted AND locktype IN ('relation', 'object')
    AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))";

/// What one probe found.
pub struct Probe {
    /// The probe began after this time, on the cluster's clock.
    pub time: i64,
    /// Every commit that had been acknowledged when it began is before this.
    pub end: Lsn,
    /// The upstream sends nothing past this yet.
    pub flushed: Lsn,
    /// Whoever has read this position or less after a commit has had that seen. A commit is flushed before it can be seen,
    /// and acknowledged after. So this is `flushed` if none can be in between, and otherwise just before.
    pub settled: Lsn,
    /// The transactions whose DDL it has seen.
    pub visible: Visibility,
}

/// The transactions that a snapshot of the upstream has: those before `next_xid` that were not `running`.
pub struct Visibility {
    pub next_xid: u32,
    running: Vec<u32>,
}

/// A connection for probes.
pub struct Prober {
    pub connection: Connection,
    /// The upstream's snapshot at the last probe, and the [`DIGEST`] of its schema there.
    snapshot: String,
    pub digest: String,
    /// What the last probe found flushed, and settled.
    flushed: Lsn,
    settled: Lsn,
    /// About the least that a probe has lately taken. The rest is mostly a wait for a processor, and costs the upstream nothing.
    pub cost: Duration,
}

impl Visibility {
    /// Reads a `pg_snapshot`.
    pub fn parse(snapshot: &str) -> Result<Visibility> {
        let xids = snapshot.split([':', ',']).skip(1).filter(|xid| !xid.is_empty());
        let mut xids = xids.map(|xid| Ok(number::<u64>(xid)? as u32));
        let next_xid = xids.next().ok_or_else(malformed)??;
        Ok(Visibility { next_xid, running: xids.collect::<Result<_>>()? })
    }

    /// Whether it has this committed transaction.
    pub fn covers(&self, xid: u32) -> bool {
        (xid.wrapping_sub(self.next_xid) as i32) < 0 && !self.running.contains(&xid)
    }
}

impl Prober {
    pub async fn connect(term: &Term) -> Result<Prober> {
        let mut connection = term.connect().await?;
        // The catalog is read only if some transaction has ended since the last time.
        let prepare = format!(
            "SET lock_timeout = '1s';
             SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off; SET max_parallel_workers_per_gather = 0;
             PREPARE log(pg_lsn) AS SELECT pg_current_wal_insert_lsn(), pg_current_wal_flush_lsn(), {IS_AWAITED},
                 age('3'::xid)::int8 + 3, CASE WHEN pg_current_wal_flush_lsn() = $1 THEN {IS_AT_REST} END;
             PREPARE digest(text) AS SELECT now, CASE WHEN now <> $1 THEN ({DIGEST}) END
                 FROM CAST(pg_current_snapshot() AS text) now"
        );
        connection.query(&prepare).await?;
        Ok(Prober {
            connection,
            snapshot: String::new(),
            digest: String::new(),
            flushed: Lsn(0),
            settled: Lsn(0),
            cost: PROBE_TIMEOUT,
        })
    }

    /// `time` must have passed on the cluster's clock.
    pub async fn probe(&mut self, time: i64) -> Result<Probe> {
        // Listing the locks is costly, so it is done only if the log stands still beside an open transaction.
        let stuck = if self.settled < self.flushed { self.flushed } else { Lsn(0) };
        let sql = format!("EXECUTE log('{stuck}'); EXECUTE digest({})", literal(&self.snapshot));
        let began = Instant::now();
        let [end, flushed, is_awaited, next_xid, is_at_rest, snapshot, digest] =
            timeout(PROBE_TIMEOUT, self.connection.values(&sql)).await.map_err(lost)??;
        if is_awaited == "t" {
            return Err(awaited());
        }
        let visible = Visibility::parse(&snapshot)?;
        (self.snapshot, self.cost) = (snapshot, began.elapsed().min(self.cost + self.cost / 16));
        if !digest.is_empty() {
            self.digest = digest;
        }
        let (flushed, next_xid) = (parse_lsn(&flushed)?, number::<i64>(&next_xid)? as u32);
        let has_seen_all = visible.running.is_empty() && visible.covers(next_xid.wrapping_sub(1));
        let settled = if has_seen_all || is_at_rest == "t" { flushed } else { Lsn(flushed.0 - 1) };
        (self.flushed, self.settled) = (flushed, self.settled.max(settled));
        Ok(Probe { time, end: parse_lsn(&end)?, flushed, settled: self.settled, visible })
    }

    /// Leaves any change of the schema since `digest` for the next probe to find. Says whether there has been none.
    pub fn go_back_to(&mut self, digest: &str) -> bool {
        let is_current = self.digest == digest;
        if !is_current {
            (self.snapshot, self.digest) = (String::new(), digest.to_owned());
        }
        is_current
    }

    /// Commits a transaction that changes nothing, but that the stream has. The upstream flushes its log for that.
    pub async fn commit_nothing(&mut self) -> Result<()> {
        let flush = self.connection.query("SELECT pg_logical_emit_message(true, 'weir', '')");
        timeout(PROBE_TIMEOUT, flush).await.map_err(lost)?.map(drop)
    }
}

#[test]
fn a_probe_covers_the_transactions_that_had_ended_though_their_ids_wrap() {
    let probe = Visibility { next_xid: 10, running: vec![7] };
    assert_eq!(
        [u32::MAX, 6, 7, 9, 10, 11].map(|xid| probe.covers(xid)),
        [true, true, false, true, false, false]
    );
}
