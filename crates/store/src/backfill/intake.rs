//! What this disk lacks of each new index, and which rows of a page it may take.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use weir_types::{HashSet, IndexId, Position, ShardId};
use xxhash_rust::xxh3::xxh3_128;

use super::Rows;
use crate::engine::{Batch, Write};
use crate::layout::Layout;

/// Between this many keys and twice as many are remembered. It fills a hash table of 2 MiB.
const KEYS_PER_GENERATION: usize = 7 << 14;

/// The indexes that lack rows here. It is durable with the rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Debts(BTreeMap<IndexId, Debt>);

#[derive(Clone, Serialize, Deserialize)]
struct Debt {
    /// The shards that the present pass is for.
    shards: BTreeSet<ShardId>,
    /// Those that came too late for it.
    later: BTreeSet<ShardId>,
    shard_count: u16,
    /// Whether each row stays in its shard, so that a pass needs only those that it is for.
    in_place: bool,
}

/// How far each pass has come. That changes with every page and grows with the cluster, so it is
/// recorded only with the debts and for flushes. An older record of a pass only costs some pages again.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Cursors(BTreeMap<IndexId, Course>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Course {
    /// The shards of the table that it has yet to finish: where each resumes, and the rows so far.
    sources: BTreeMap<ShardId, (Bytes, u64)>,
    finished_sources: u64,
    finished_rows: u64,
}

impl Debts {
    pub fn lacks(&self, index: IndexId, shard: ShardId) -> bool {
        self.0.get(&index).is_some_and(|d| d.shards.contains(&shard) || d.later.contains(&shard))
    }

    pub fn indexes(&self) -> impl Iterator<Item = IndexId> {
        self.0.keys().copied()
    }
}

/// Names one source of one pass. It is void once that pass has ended in any way.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub index: IndexId,
    pub pass: u64,
    pub source: ShardId,
}

/// What a pass has yet to do.
pub struct Remainder {
    pub shards: Vec<ShardId>,
    pub sources: Vec<ShardId>,
    pub in_place: bool,
}

/// The keys that the stream has written after `since`, and perhaps some more. They are known by a
/// hash of 128 bits, as in the log's check for conflicts.
struct Written {
    pass: u64,
    since: Position,
    older: HashSet<u128>,
    newer_since: Position,
    newer: HashSet<u128>,
}

pub struct Intake {
    debts: Arc<Debts>,
    cursors: Cursors,
    written: BTreeMap<IndexId, Written>,
    passes_begun: u64,
    /// The number of each index's pass.
    passes: watch::Sender<BTreeMap<IndexId, u64>>,
}

impl Intake {
    pub fn recovered(debts: Arc<Debts>, cursors: Cursors, position: Position) -> Self {
        let (written, passes) = Default::default();
        let mut intake = Self { debts: debts.clone(), cursors, written, passes_begun: 0, passes };
        debts.indexes().for_each(|index| intake.watch(index, position));
        intake
    }

    pub fn debts(&self) -> &Arc<Debts> {
        &self.debts
    }

    pub fn cursors(&self) -> &Cursors {
        &self.cursors
    }

    pub fn subscribe(&self) -> watch::Receiver<BTreeMap<IndexId, u64>> {
        self.passes.subscribe()
    }

    /// Records that `shards`, which follow the stream from `position` or before, lack older rows.
    pub fn owe(
        &mut self,
        layout: &Layout,
        shards: BTreeSet<ShardId>,
        count: u16,
        position: Position,
    ) {
        let debt = Arc::make_mut(&mut self.debts).0.entry(layout.index).or_insert_with(|| Debt {
            shards: BTreeSet::new(),
            later: BTreeSet::new(),
            shard_count: count,
            in_place: layout.is_sharded_like_table,
        });
        debt.later.extend(shards.difference(&debt.shards));
        self.cursors.0.entry(layout.index).or_default();
        self.advance(layout.index, position);
    }

    pub fn drop_index(&mut self, index: IndexId) {
        if self.cursors.0.remove(&index).is_some() {
            Arc::make_mut(&mut self.debts).0.remove(&index);
            self.written.remove(&index);
            self.passes.send_modify(|passes| _ = passes.remove(&index));
        }
    }

    pub fn drop_shard(&mut self, shard: ShardId, position: Position) {
        for index in self.debts.clone().indexes() {
            let debt = self.debt_mut(index);
            debt.shards.remove(&shard);
            debt.later.remove(&shard);
            if debt.in_place {
                self.course_mut(index).sources.remove(&shard);
            }
            self.advance(index, position);
        }
    }

    /// Takes note that the entry at `position` writes or deletes `key`.
    pub fn note(&mut self, index: IndexId, key: &[u8], position: Position) {
        let Some(written) = self.written.get_mut(&index) else { return };
        if written.newer.len() == KEYS_PER_GENERATION {
            written.older = std::mem::take(&mut written.newer);
            written.since = std::mem::replace(&mut written.newer_since, position);
        }
        written.newer.insert(xxh3_128(key));
    }

    pub fn remainder(&self, index: IndexId, pass: u64) -> Option<Remainder> {
        self.written.get(&index).filter(|written| written.pass == pass)?;
        let Debt { shards, in_place, .. } = &self.debts.0[&index];
        let sources = &self.cursors.0[&index].sources;
        let (shards, sources) =
            (shards.iter().copied().collect(), sources.keys().copied().collect());
        Some(Remainder { shards, sources, in_place: *in_place })
    }

    /// Where the next page starts, and the earliest position at which it may be read.
    pub fn next_page(&self, ticket: Ticket) -> Option<(Bytes, Position)> {
        let since = self.written(ticket)?.since;
        Some((self.cursors.0[&ticket.index].sources.get(&ticket.source)?.0.clone(), since))
    }

    /// Moves some of a page's rows to `batch`, and after the last of them moves the cursor. Says
    /// whether the page is still of use at `position`.
    pub fn take(
        &mut self,
        ticket: Ticket,
        page: &mut Rows,
        position: Position,
        batch: &mut Batch,
    ) -> bool {
        let written = self.written(ticket).filter(|w| (w.since..=position).contains(&page.at));
        let Some(Written { older, newer, .. }) = written else { return false };
        let is_written = |key: &[u8]| {
            !newer.is_empty() && [older, newer].iter().any(|keys| keys.contains(&xxh3_128(key)))
        };
        let wanted = &self.debts.0[&ticket.index].shards;
        page.runs.drain(|shard, key, row| {
            if wanted.contains(&shard) && !is_written(key) {
                batch.push(Write::Put(key, row));
            }
        });
        if page.runs.is_drained() {
            let course = self.course_mut(ticket.index);
            let Some((_, before)) = course.sources.remove(&ticket.source) else { return false };
            if let Some(resume) = &page.resume {
                // The reply that it is a slice of is large.
                let resume = Bytes::copy_from_slice(resume);
                course.sources.insert(ticket.source, (resume, before + page.scanned));
            } else {
                course.finished_sources += 1;
                course.finished_rows += before + page.scanned;
            }
            self.advance(ticket.index, position);
        }
        true
    }

    /// About how many rows of the whole table a pass has covered, and how many there are.
    pub fn rows_covered(&self, index: IndexId) -> Option<(u64, Option<u64>)> {
        let Course { sources, finished_sources, finished_rows } = self.cursors.0.get(&index)?;
        let rows = finished_rows + sources.values().map(|(_, rows)| rows).sum::<u64>();
        let all = u64::from(self.debts.0[&index].shard_count);
        let own = finished_sources + sources.len() as u64;
        Some((rows * all / own, (finished_rows * all).checked_div(*finished_sources)))
    }

    /// Ends a pass that has nothing left to do, and begins the next if there is need.
    fn advance(&mut self, index: IndexId, position: Position) {
        let debt = &self.debts.0[&index];
        if !self.cursors.0[&index].sources.is_empty() && !debt.shards.is_empty() {
            return;
        }
        if debt.later.is_empty() {
            return self.drop_index(index);
        }
        let debt = self.debt_mut(index);
        debt.shards = std::mem::take(&mut debt.later);
        let all = (0..debt.shard_count).map(ShardId);
        let sources = all.filter(|source| !debt.in_place || debt.shards.contains(source));
        let sources = sources.map(|source| (source, Default::default())).collect();
        *self.course_mut(index) = Course { sources, ..Course::default() };
        self.watch(index, position);
    }

    fn watch(&mut self, index: IndexId, since: Position) {
        self.passes_begun += 1;
        let (pass, (older, newer)) = (self.passes_begun, Default::default());
        self.written.insert(index, Written { pass, since, older, newer_since: since, newer });
        self.passes.send_modify(|passes| _ = passes.insert(index, pass));
    }

    fn written(&self, ticket: Ticket) -> Option<&Written> {
        self.written.get(&ticket.index).filter(|written| written.pass == ticket.pass)
    }

    fn course_mut(&mut self, index: IndexId) -> &mut Course {
        self.cursors.0.get_mut(&index).expect("the index lacks rows")
    }

    fn debt_mut(&mut self, index: IndexId) -> &mut Debt {
        Arc::make_mut(&mut self.debts).0.get_mut(&index).expect("the index lacks rows")
    }
}
