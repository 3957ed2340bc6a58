//! Finds the keys of a new view that would keep their first readers waiting, and has their owners compute them.
//!
//! A key's cost is guessed from the length of the list that it starts from. Replicas [count](super::counting) those lists, and
//! keys are computed as they are found, the dearest first. A key that is missed, or a worker that fails meanwhile, costs only
//! that key's first read its time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use weir_exec::KeysRead;
use weir_log::Step;
use weir_plan::{Catalog, Given, Range, Route};
use weir_types::{IndexId, Key, Value};

use super::counting::{Counting, ListKind};
use super::limits::{LEAST_PREPARED_FACTOR, LEAST_PREPARED_KEYS, PREPARED_KEYS_PER_WORKER};
use crate::fill::Filler;
use crate::limits::LOOKUP_COST;
use crate::owners::FORMAT;
use crate::upquery::MAX_WHOLE_ROWS;

/// How far the preparing of some views has come.
#[derive(Default)]
pub struct Preparation {
    /// How many heavy keys have been found, and how many of those are ready.
    pub keys_found: AtomicU64,
    /// See there.
    pub keys_ready: AtomicU64,
}

/// Some keys that are read, and the lists that they start from.
struct Sought<'a> {
    keys: &'a KeysRead,
    route: Arc<Route>,
    lists: (IndexId, usize),
    /// What each row of such a list is taken to cost, and the fewest that make its key worth computing ahead.
    row_cost: u64,
    least_rows: u64,
    /// The rows that have been counted so far, if the list is the whole index.
    whole_rows: u64,
    /// The costs of the dearest keys that have been found.
    dearest: BinaryHeap<Reverse<u64>>,
}

impl<'a> Sought<'a> {
    /// Unless no list can tell which of those `keys` cost over `least_cost`.
    fn new(keys: &'a KeysRead, catalog: &Catalog, least_cost: u64) -> Option<Sought<'a>> {
        let index = catalog.index(keys.index)?;
        let route = Route::new(catalog, index.table, &index.columns[..keys.key.len()]);
        let driver = route.driver();
        let (list, columns) = (catalog.index(driver.access.index)?, driver.access.key.len());
        let is_in_list = |nth| {
            let mut given = driver.access.key.iter();
            given.any(|it| matches!(it, Given::Pin(pin) if driver.outer_pin(*pin) == nth))
        };
        let primary = &catalog.primary_key(catalog.table(list.table)?).columns;
        let is_one_row = primary.iter().all(|column| list.columns[..columns].contains(column));
        if is_one_row || (0..keys.key.len()).any(|nth| keys.key[nth].is_none() && !is_in_list(nth))
        {
            return None;
        }
        // Each row of the list takes a lookup in each of the other indexes.
        let row_cost = 1 + (LOOKUP_COST + 1) * (route.leaves(false).len() as u64 - 1);
        let (lists, least_rows) = ((list.id, columns), least_cost / row_cost);
        let (whole_rows, dearest) = Default::default();
        Some(Sought { keys, route, lists, row_cost, least_rows, whole_rows, dearest })
    }

    /// The key that starts from a `list` of so many `rows`, with its cost, if that is worth computing ahead.
    fn key_of(&mut self, list: &Key, rows: u64) -> Option<(u64, Key)> {
        let cost = match list.is_empty() {
            true => {
                let before = self.whole_rows;
                self.whole_rows += rows;
                (before < self.least_rows && self.whole_rows >= self.least_rows)
                    .then_some(u64::MAX)?
            }
            false => (rows >= self.least_rows).then(|| rows * self.row_cost)?,
        };
        let (driver, mut key) = (self.route.driver(), self.keys.key.clone());
        for (given, value) in driver.access.key.iter().zip(list.values()) {
            // No equality asks for NULL.
            if let (Given::Pin(pin), false) = (given, value.is_null()) {
                key[driver.outer_pin(*pin)].get_or_insert(value);
            }
        }
        let key = key.into_iter().collect::<Option<Vec<Value>>>()?;
        // The list may be one that the view's own constants rule out.
        (driver.key_for(&key) == *list).then(|| (cost, Key::of(key)))
    }

    fn range(&self, key: Key) -> Range {
        let KeysRead { index, reverse, rows, .. } = *self.keys;
        Range { reverse, ..Range::head(index, key, rows.unwrap_or(MAX_WHOLE_ROWS)) }
    }
}

/// The keys that have been found and not begun.
struct Waiting<'a> {
    sought: Vec<Sought<'a>>,
    /// Each with its cost, and the number of what it was sought for.
    keys: BinaryHeap<(u64, usize, Key)>,
    /// How many of the dearest keys of each are computed.
    most: usize,
    progress: &'a Preparation,
}

impl Waiting<'_> {
    fn add(&mut self, kind: ListKind, lists: &[(Key, u64)]) {
        let all = self.sought.iter_mut().enumerate();
        for (nth, sought) in all.filter(|(_, it)| it.lists == (kind.index, kind.columns)) {
            for (list, rows) in lists {
                let Some((cost, key)) = sought.key_of(list, *rows) else { continue };
                if sought.dearest.len() == self.most {
                    if sought.dearest.peek().is_some_and(|least| least.0 >= cost) {
                        continue;
                    }
                    sought.dearest.pop();
                }
                sought.dearest.push(Reverse(cost));
                self.keys.push((cost, nth, key));
                self.progress.keys_found.fetch_add(1, Relaxed);
            }
        }
    }

    fn take_dearest(&mut self) -> Option<Range> {
        loop {
            let (cost, nth, key) = self.keys.pop()?;
            if self.sought[nth].dearest.peek().is_some_and(|least| least.0 <= cost) {
                return Some(self.sought[nth].range(key));
            }
            self.progress.keys_found.fetch_sub(1, Relaxed);
        }
    }
}

impl Filler {
    /// Returns once the heaviest of the keys that are `read` have been computed, or could not be. The indexes are those of `step`.
    pub async fn prepare(
        self: &Arc<Self>,
        step: &Arc<Step>,
        read: &[KeysRead],
        progress: &Preparation,
    ) {
        if step.state.format < FORMAT {
            return;
        }
        let least_cost = LEAST_PREPARED_FACTOR * self.tuning.max_light_cost();
        let sought = read.iter().filter_map(|it| Sought::new(it, &step.state.catalog, least_cost));
        let (sought, mut kinds) = (Vec::from_iter(sought), BTreeMap::new());
        for Sought { lists, least_rows, .. } in &sought {
            let least = kinds.entry(*lists).or_insert(*least_rows);
            *least = *least_rows.min(least);
        }
        let kind = |((index, columns), least_rows)| ListKind { index, columns, least_rows };
        let counting = Counting::new(self, step, kinds.into_iter().map(kind).collect());
        let (mut counts, mut computing) = (counting.lists().fuse(), FuturesUnordered::new());
        let workers = step.state.placement.up_workers().len().max(1);
        let most = LEAST_PREPARED_KEYS.max(PREPARED_KEYS_PER_WORKER * workers);
        let mut waiting = Waiting { sought, keys: BinaryHeap::new(), most, progress };
        loop {
            // A key of a few thousand rows keeps about one core busy.
            while computing.len() < workers * (self.shards.cores() + 1)
                && let Some(range) = waiting.take_dearest()
            {
                computing.push(Box::pin(async move { self.owners.make_ready(self, &range).await }));
            }
            futures::select_biased! {
                (kind, lists) = counts.select_next_some() => waiting.add(kind, &lists),
                () = computing.select_next_some() => _ = progress.keys_ready.fetch_add(1, Relaxed),
                complete => return,
            }
        }
    }
}
