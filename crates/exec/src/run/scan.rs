//! Reading an index: by keys in batches, or whole in pages, with the transaction's writes laid over.
//!
//! A read is recorded before it is made, and rows come in an order that depends only on the data.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::ready;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use weir_plan::{Found, Lookup, Selection, Target};
use weir_types::{Key, Lease, Result, Row, ShardId, Value};

use super::{BATCH_ROWS, Probe, breathe};
use crate::Snapshot;
use crate::overlay::fit;
use crate::scope::Scope;
use crate::step::{Scan, Wanted};

/// The most pages that are asked for at once, when they have been small.
const MAX_PAGES: usize = 128;
/// The pages asked for at once by key, before anything is known of their size.
const FIRST_KEYS: usize = 32;
/// The same, of a whole table.
const FIRST_SHARDS: usize = 2;
/// A round of pages that brings more than this is followed by a smaller one.
const ROUND_BYTES: usize = 1 << 20;
/// While a table's shards turn out tiny, each round takes this many times as many, without a limit.
const TINY_SHARDS_GROWTH: usize = 8;
/// They are tiny if a round reads them to their ends, and brings less than this in all.
const TINY_ROUND_BYTES: usize = ROUND_BYTES / 32;

type Answers<'a> = BoxStream<'a, Result<Found>>;

pub(super) fn found<'a>(scan: &'a Scan, scope: &'a Scope, probe: &Probe) -> Answers<'a> {
    let mut lease = scope.shared.budget.lease();
    if let Err(error) = lease.resize(key_bytes(&scan.key, probe)) {
        return stream::once(ready(Err(error))).boxed();
    }
    let keys = keys(&scan.key, probe);
    if let Some(selection) = &scan.selection {
        return leased(stored(scan, scope, keys, selection), lease);
    }
    let columns = &scan.table.columns[..scan.width];
    let fitted = move |mut rows: Vec<Row>| {
        rows.iter_mut().for_each(|row| fit(row, columns));
        Found { rows, ..Found::default() }
    };
    let own = keys.iter().flat_map(|key| scope.overlay.rows(&scope.catalog, &scan.index, key));
    let own = stream::once(ready(Ok(fitted(own.collect()))));
    if !scope.is_stored(scan.table.id) {
        return own.boxed();
    }
    let primary = scope.catalog.primary_key(&scan.table);
    let surviving = move |Found { mut rows, .. }| {
        rows.retain(|row| !scope.overlay.hides(primary, row));
        fitted(rows)
    };
    leased(stored(scan, scope, keys, &Arc::default()), lease).map_ok(surviving).chain(own).boxed()
}

/// Has `lease` also cover each answer, until the next has come.
fn leased(answers: Answers<'_>, mut lease: Lease) -> Answers<'_> {
    let keys = lease.used();
    let cover = move |found: Found| ready(lease.resize(keys + found.heap_size()).map(|()| found));
    answers.and_then(cover).boxed()
}

/// What the [`keys`] take, if they are long. Each has its own copy of a value that many share.
fn key_bytes(parts: &[Wanted], probe: &Probe) -> usize {
    let probe = probe.as_deref().unwrap_or_default();
    let (mut keys, mut probes, mut each) = (1, 1, 0);
    for part in parts {
        each += match part {
            Wanted::Values(values) => {
                keys *= values.len();
                values.iter().map(Value::heap_size).sum::<usize>() / values.len().max(1)
            }
            Wanted::Probe(column) => {
                probes = probe.len();
                probe.iter().map(|row| row[*column].heap_size()).sum::<usize>() / probes.max(1)
            }
        };
    }
    // One copy is kept, and another is in the request.
    2 * keys * probes * each
}

/// Each distinct combination of the wanted values. With no parts, that is the empty key.
fn keys(parts: &[Wanted], probe: &Probe) -> Vec<Key> {
    let combine = |row: &[_]| {
        let mut keys = vec![Key::EMPTY];
        for part in parts {
            let values = match part {
                Wanted::Values(values) => values,
                Wanted::Probe(column) => &row[*column..=*column],
            };
            if let [only] = values {
                keys.iter_mut().for_each(|key| key.push(only));
                continue;
            }
            let longer = itertools::iproduct!(keys, values).map(|(mut key, value)| {
                key.push(value);
                key
            });
            keys = longer.collect();
        }
        keys
    };
    let mut keys = match probe {
        Some(rows) if parts.iter().any(|part| matches!(part, Wanted::Probe(_))) => {
            rows.iter().flat_map(|row| combine(row)).collect()
        }
        _ => combine(&[]),
    };
    keys.sort_unstable();
    keys.dedup();
    keys
}

fn stored<'a>(
    scan: &Scan,
    scope: &'a Scope,
    keys: Vec<Key>,
    selection: &Arc<Selection>,
) -> Answers<'a> {
    let snapshot = &*scope.shared.snapshot;
    let lookup = |target| Lookup { index: scan.index.id, target, selection: selection.clone() };
    if scan.key.is_empty() {
        scope.shared.reads.lock().table(scan.table.id);
        let shards = (0..snapshot.shard_count()).map(|shard| Target::Shard(ShardId(shard)));
        return pages(snapshot, shards.map(lookup).collect(), FIRST_SHARDS);
    }
    scope.shared.reads.lock().keys(&scan.index, &keys);
    let lookups: Vec<Lookup> = keys.into_iter().map(Target::Key).map(lookup).collect();
    if !scan.index.unique || scan.key.len() < scan.index.columns.len() {
        return pages(snapshot, lookups, FIRST_KEYS);
    }
    let next = move |mut lookups: std::vec::IntoIter<Lookup>| async move {
        let batch: Vec<Lookup> = lookups.by_ref().take(BATCH_ROWS).collect();
        if batch.is_empty() {
            return Ok(None);
        }
        Ok(Some((concatenate(snapshot.lookup(batch).await?).await?, lookups)))
    };
    stream::try_unfold(lookups.into_iter(), next).boxed()
}

/// Every page of each lookup, starting `at_once` at a time. A lookup's pages come in order. Rounds
/// grow while they bring little, so few rows cost few pages, and many lookups few round trips.
pub(crate) fn pages(snapshot: &dyn Snapshot, lookups: Vec<Lookup>, at_once: usize) -> Answers<'_> {
    let unread: VecDeque<(Lookup, Option<Bytes>)> =
        lookups.into_iter().map(|l| (l, None)).collect();
    stream::try_unfold((unread, at_once), move |(mut unread, at_once)| async move {
        if unread.is_empty() {
            return Ok(None);
        }
        let round: Vec<_> = unread.drain(..at_once.min(unread.len())).collect();
        let pages = snapshot.pages(round.clone()).await?;
        // Rows are dealt to shards by a hash, so some shards tell the size of the rest. Keys do not.
        let are_whole_shards = matches!(round[0].0.target, Target::Shard(_))
            && pages.iter().all(|page| page.resume.is_none());
        let mut answers = Vec::new();
        for ((lookup, _), page) in round.into_iter().zip(pages) {
            if page.resume.is_some() {
                unread.push_front((lookup, page.resume));
            }
            answers.push(page.found);
        }
        let found = concatenate(answers).await?;
        let at_once = match found.heap_size() {
            // Only in large rounds do several shards of one worker share a message.
            ..TINY_ROUND_BYTES if are_whole_shards => TINY_SHARDS_GROWTH * at_once,
            ..ROUND_BYTES => MAX_PAGES.min(2 * at_once),
            _ => (at_once / 2).clamp(FIRST_SHARDS, MAX_PAGES),
        };
        Ok(Some((found, (unread, at_once))))
    })
    .boxed()
}

/// The rows and the unmerged groups of all the answers, unless an expression failed for any row.
async fn concatenate(answers: Vec<Found>) -> Result<Found> {
    let mut answers = answers.into_iter();
    let mut all = answers.next().unwrap_or_default();
    for found in answers {
        all.rows.extend(found.rows);
        all.groups.extend(found.groups);
        all.errors.extend(found.errors);
    }
    breathe(all.rows.len() + all.groups.len()).await;
    all.errors.pop().map_or(Ok(all), |(error, _)| Err(error))
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;
    use parking_lot::Mutex;
    use weir_types::{IndexId, SequenceId, Value};

    use super::*;
    use crate::Page;

    /// Answers each lookup with one row of so many bytes, and notes the size of each round.
    struct Uniform(usize, Mutex<Vec<usize>>);

    #[async_trait]
    impl Snapshot for Uniform {
        fn shard_count(&self) -> u16 {
            1024
        }

        async fn pages(&self, lookups: Vec<(Lookup, Option<Bytes>)>) -> Result<Vec<Page>> {
            self.1.lock().push(lookups.len());
            let rows = vec![Row::from([Value::from("x".repeat(self.0))])];
            let found = Found { rows, ..Found::default() };
            Ok(lookups.iter().map(|_| Page { found: found.clone(), resume: None }).collect())
        }

        async fn lookup(&self, _: Vec<Lookup>) -> Result<Vec<Found>> {
            unreachable!("only pages are read")
        }

        async fn draw(&self, _: SequenceId, _: usize) -> Result<Vec<u64>> {
            unreachable!("only pages are read")
        }

        fn clock(&self) -> i64 {
            0
        }

        fn random(&self) -> u64 {
            unreachable!("only pages are read")
        }
    }

    async fn rounds(row_bytes: usize, target: fn(u16) -> Target) -> Vec<usize> {
        let snapshot = Uniform(row_bytes, Mutex::default());
        let lookup = |n| Lookup { index: IndexId(1), target: target(n), selection: Arc::default() };
        let lookups = (0..snapshot.shard_count()).map(lookup).collect();
        assert!(pages(&snapshot, lookups, FIRST_SHARDS).all(|found| ready(found.is_ok())).await);
        snapshot.1.into_inner()
    }

    #[tokio::test]
    async fn only_tiny_shards_are_read_in_a_few_large_rounds() {
        let shard = |n| Target::Shard(ShardId(n));
        assert_eq!(rounds(10, shard).await, [2, 16, 128, 878]);
        assert_eq!(rounds(1000, shard).await.into_iter().max(), Some(MAX_PAGES));
        let keys = rounds(10, |_| Target::Key(Key::EMPTY)).await;
        assert_eq!(keys.into_iter().max(), Some(MAX_PAGES));
    }
}
