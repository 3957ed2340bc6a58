//! What this disk lacks of each new index, and how far the passes that fill them have come.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use weir_types::{IndexId, Position, ShardId};

use crate::inflow;
use crate::layout::Layout;

/// A row that has been read and has yet to be packed counts this much less than one that is stored.
const PACKING_WEIGHT: f64 = 1.0 / 3.0;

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

/// Names one pass. It is void once that has ended in any way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pass {
    pub index: IndexId,
    number: u64,
}

/// What a pass has yet to do.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Remainder {
    pub shards: Vec<ShardId>,
    /// Each with where it resumes.
    pub sources: Vec<(ShardId, Vec<u8>)>,
    pub in_place: bool,
    /// The earliest position at which a page may be read.
    pub since: Position,
}

/// A pass that is under way.
struct Open {
    pass: Pass,
    since: Position,
    /// How far it has come with the pages that have yet to be stored.
    expected: Option<Course>,
    /// The part of those that has been packed.
    packed: f64,
}

pub struct Intake {
    debts: Arc<Debts>,
    cursors: Cursors,
    open: BTreeMap<IndexId, Open>,
    passes_begun: u64,
    passes: watch::Sender<BTreeMap<IndexId, Pass>>,
}

impl Course {
    fn rows(&self) -> u64 {
        self.finished_rows + self.sources.values().map(|(_, rows)| rows).sum::<u64>()
    }

    fn advance(&mut self, cursors: &inflow::Cursors) {
        for (source, cursor) in cursors {
            let Some((_, before)) = self.sources.remove(source) else { continue };
            if let Some(resume) = &cursor.resume {
                self.sources.insert(*source, (resume.clone(), before + cursor.scanned));
            } else {
                self.finished_sources += 1;
                self.finished_rows += before + cursor.scanned;
            }
        }
    }
}

impl Intake {
    pub fn recovered(debts: Arc<Debts>, cursors: Cursors, position: Position) -> Self {
        let (open, passes) = Default::default();
        let mut intake = Self { debts: debts.clone(), cursors, open, passes_begun: 0, passes };
        debts.indexes().for_each(|index| intake.watch(index, position));
        intake
    }

    pub fn debts(&self) -> &Arc<Debts> {
        &self.debts
    }

    pub fn cursors(&self) -> &Cursors {
        &self.cursors
    }

    pub fn subscribe(&self) -> watch::Receiver<BTreeMap<IndexId, Pass>> {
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
            self.open.remove(&index);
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

    /// Has the heirs of each shard of `count` owe what it did. Every pass begins again.
    pub fn split(&mut self, (count, later_count): (u16, u16), position: Position) {
        for index in self.debts.clone().indexes() {
            let debt = self.debt_mut(index);
            let owing = debt.shards.union(&debt.later);
            let later = owing.flat_map(|shard| shard.heirs(count, later_count)).collect();
            *debt = Debt { shards: BTreeSet::new(), later, shard_count: later_count, ..*debt };
            self.advance(index, position);
        }
    }

    pub fn is_open(&self, pass: Pass) -> bool {
        self.open.get(&pass.index).is_some_and(|open| open.pass == pass)
    }

    /// When a pass began.
    pub fn since(&self, pass: Pass) -> Option<Position> {
        self.is_open(pass).then(|| self.open[&pass.index].since)
    }

    /// The shards that a pass is for.
    pub fn shards(&self, pass: Pass) -> Option<Vec<ShardId>> {
        self.is_open(pass).then(|| self.debts.0[&pass.index].shards.iter().copied().collect())
    }

    pub fn remainder(&self, pass: Pass) -> Option<Remainder> {
        let (shards, index) = (self.shards(pass)?, &pass.index);
        let sources = self.cursors.0[index].sources.iter();
        let sources = sources.map(|(&source, (from, _))| (source, from.to_vec())).collect();
        let (in_place, since) = (self.debts.0[index].in_place, self.open[index].since);
        Some(Remainder { shards, sources, in_place, since })
    }

    /// Where the rows that a pass has stored of one source end, unless it has finished with that.
    pub fn cursor(&self, pass: Pass, source: ShardId) -> Option<Bytes> {
        self.is_open(pass).then_some(())?;
        Some(self.cursors.0[&pass.index].sources.get(&source)?.0.clone())
    }

    /// Takes note of pages that have yet to be stored, for those who watch.
    pub fn expect(&mut self, pass: Pass, cursors: &inflow::Cursors) {
        if let Some(open) = self.open.get_mut(&pass.index).filter(|open| open.pass == pass) {
            open.expected.insert(self.cursors.0[&pass.index].clone()).advance(cursors);
            open.packed = 0.0;
        }
    }

    pub fn note_packed(&mut self, pass: Pass, part: f64) {
        if let Some(open) = self.open.get_mut(&pass.index).filter(|open| open.pass == pass) {
            open.packed = part.min(1.0);
        }
    }

    /// Moves a pass past the pages that are being stored, and says whether that ends it.
    pub fn settle(&mut self, pass: Pass, cursors: &inflow::Cursors, position: Position) -> bool {
        if !self.is_open(pass) {
            return false;
        }
        self.course_mut(pass.index).advance(cursors);
        self.advance(pass.index, position);
        !self.is_open(pass)
    }

    /// About how many rows of the whole table a pass has covered, and how many there are.
    pub fn rows_covered(&self, index: IndexId) -> Option<(u64, Option<u64>)> {
        let (open, stored) = (self.open.get(&index)?, self.cursors.0.get(&index)?);
        let course @ Course { sources, finished_sources, finished_rows } =
            open.expected.as_ref().unwrap_or(stored);
        let unpacked = course.rows().saturating_sub(stored.rows()) as f64 * (1.0 - open.packed);
        let rows = course.rows() - (unpacked * PACKING_WEIGHT) as u64;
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
        let pass = Pass { index, number: self.passes_begun };
        self.open.insert(index, Open { pass, since, expected: None, packed: 0.0 });
        self.passes.send_modify(|passes| _ = passes.insert(index, pass));
    }

    fn course_mut(&mut self, index: IndexId) -> &mut Course {
        self.cursors.0.get_mut(&index).expect("the index lacks rows")
    }

    fn debt_mut(&mut self, index: IndexId) -> &mut Debt {
        Arc::make_mut(&mut self.debts).0.get_mut(&index).expect("the index lacks rows")
    }
}
