//! Visits rows in the order of their sort keys, which is not quite that of the engine's keys.
//!
//! The two differ only within a cluster of [long values](crate::keys) that start alike, which the engine
//! has in the order of their digests. The scan reads one row for each value of a cluster, sorts the
//! values, and goes on in the list of each. So a page that meets a cluster costs as many rows as that
//! has distinct values, and any other page costs nothing more.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use weir_types::{Key, fuel};

use crate::engine::{EngineError, Snapshot};
use crate::keys::{self, DIGEST_BYTES, KEPT_BYTES};
use crate::layout::Layout;

/// How much of a cluster's values is sorted at once. It is many pages' worth.
const SORTED_BYTES: usize = if cfg!(test) { 8 * KEPT_BYTES } else { 1 << 20 };

type Flow = Result<ControlFlow<()>, EngineError>;

/// Values of a cluster: the sort key up to the end of each, and the engine's key likewise.
type Values = BTreeMap<Vec<u8>, Vec<u8>>;

pub struct Scan<'a> {
    pub rows: &'a dyn Snapshot,
    pub layout: &'a Layout,
    /// The sort keys that are wanted: from the first, and below the second.
    pub span: (&'a [u8], &'a [u8]),
    pub reverse: bool,
    pub visit: &'a mut dyn FnMut(&[u8]) -> ControlFlow<()>,
    /// What it may still step over, and whether it has stopped among deleted keys.
    pub skip_bytes: &'a mut u64,
    pub has_stopped: &'a mut bool,
}

impl<'a> Scan<'a> {
    /// Visits the wanted rows whose sort keys start with the columns `key`, which the engine has as `stored`.
    pub fn list(&mut self, stored: &[u8], key: &[u8]) -> Flow {
        let Some((start, end)) = self.span_within(key) else {
            return Ok(ControlFlow::Continue(()));
        };
        // A bound that falls within a cluster takes in all of it.
        let cluster_of = |rest: &[u8]| {
            keys::first_long(rest).map(|at| [stored, &rest[..at + KEPT_BYTES]].concat())
        };
        let mut from = cluster_of(start).unwrap_or_else(|| [stored, start].concat());
        let mut to = cluster_of(end).map_or_else(|| [stored, end].concat(), |c| keys::past(&c));
        let mut buffer = Vec::new();
        loop {
            let (mut cluster, mut flow) = (None, ControlFlow::Continue(()));
            let Scan { rows, layout, reverse, visit, skip_bytes, .. } = self;
            let stop =
                rows.scan_page_between((&from, &to), *reverse, skip_bytes, &mut |found, value| {
                    cluster = cluster_of(&found[stored.len()..]);
                    if cluster.is_some() {
                        return ControlFlow::Break(());
                    }
                    flow = visit(layout.row(found, value, &mut buffer));
                    flow
                })?;
            if stop.is_some() {
                *self.has_stopped = true;
                return Ok(ControlFlow::Break(()));
            }
            let Some(cluster) = cluster else { return Ok(flow) };
            let long_at = key.len() + cluster.len() - stored.len() - KEPT_BYTES;
            if self.cluster(&cluster, long_at)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
            if self.reverse {
                to = cluster;
            } else {
                from = keys::past(&cluster);
            }
        }
    }

    /// The bounds on the rest of the sort keys that start with `key`, unless none of those is wanted.
    fn span_within(&self, key: &[u8]) -> Option<(&'a [u8], &'a [u8])> {
        let (start, end) = self.span;
        let start = start.strip_prefix(key).or((start < key).then_some(&[]))?;
        // No column starts with this byte.
        let end = end.strip_prefix(key).or((end > key).then_some(&[u8::MAX]))?;
        (start < end).then_some((start, end))
    }

    /// Visits a cluster, whose long column starts at `long_at` in the sort keys.
    fn cluster(&mut self, cluster: &[u8], long_at: usize) -> Flow {
        let mut last = None;
        loop {
            let Some((mut values, is_all)) =
                self.first_values(cluster, long_at, last.as_deref())?
            else {
                return Ok(ControlFlow::Break(()));
            };
            while let Some((key, stored)) =
                if self.reverse { values.pop_last() } else { values.pop_first() }
            {
                if self.list(&stored, &key)?.is_break() {
                    return Ok(ControlFlow::Break(()));
                }
                last = Some(key);
            }
            if is_all {
                return Ok(ControlFlow::Continue(()));
            }
        }
    }

    /// The first wanted values of a cluster that come after `last`, and whether those are all. There is no
    /// result if this is an [attempt](fuel::attempt) that has run out, and so will be thrown away.
    fn first_values(
        &self,
        cluster: &[u8],
        long_at: usize,
        last: Option<&[u8]>,
    ) -> Result<Option<(Values, bool)>, EngineError> {
        let precedes = |a: &[u8], b: &[u8]| if self.reverse { a > b } else { a < b };
        let (mut values, mut bytes, mut is_spent) = (Values::new(), 0, false);
        // The first value for which there was no room. None after it may be kept.
        let mut dropped: Option<Vec<u8>> = None;
        let (mut next, end, mut previous) =
            (Some(cluster.to_vec()), keys::past(cluster), Vec::new());
        let mut buffer = Vec::new();
        while let Some(from) = next.take() {
            self.rows.scan_between((&from, &end), false, &mut |found, value| {
                let row = self.layout.row(found, value, &mut buffer);
                let stored = &found[..cluster.len() + DIGEST_BYTES];
                is_spent = fuel::foresee(row.len() as u64).is_err();
                if is_spent || stored == previous {
                    // One value may have very many rows, so those are passed by a seek.
                    next = (!is_spent).then(|| keys::past(stored));
                    return ControlFlow::Break(());
                }
                previous = stored.to_vec();
                let key = self.layout.order.key(row);
                let length =
                    Key::column_length(&key.as_bytes()[long_at..]).expect("a whole column");
                let key = &key.as_bytes()[..long_at + length];
                if self.span_within(key).is_some()
                    && last.is_none_or(|last| precedes(last, key))
                    && dropped.as_ref().is_none_or(|dropped| precedes(key, dropped))
                {
                    bytes += key.len();
                    values.insert(key.to_vec(), stored.to_vec());
                }
                while bytes > SORTED_BYTES && values.len() > 1 {
                    let worst = if self.reverse { values.pop_first() } else { values.pop_last() };
                    bytes -= dropped.insert(worst.expect("there are several").0).len();
                }
                ControlFlow::Continue(())
            })?;
        }
        Ok((!is_spent).then_some((values, dropped.is_none())))
    }
}
