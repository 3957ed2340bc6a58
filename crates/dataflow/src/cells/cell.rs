//! One cell: the [head](crate::cells::head) of one key, with what it costs to keep and to do without.
//!
//! A cell is dropped once following its key has cost, since it was last read, as much as fetching it again would. So is one
//! that is read after every batch, if batches keep costing more than those reads save. A copy of
//! another worker's cell is cheap to fetch, so a key that is written more than it is read comes to be followed only there.

use std::sync::Arc;

use weir_plan::{Prefix, Range};
use weir_types::{Digest, IndexId, Key, Position};

use super::head::{Effect, Head, Retention, Version};
use super::live::Followed;
use crate::cache::Weigh;
use crate::keys::{Part, Patch, Shape, ShapeId};
use crate::limits::{
    COST_PER_PAST, LEAST_DEAR_COST, LEAST_PAST_BYTES, LEAST_SPARED_COST, MAX_DEFAULTS,
    MAX_PAST_POSITIONS, PAST_BYTES_PER_COST, PATCH_COST, PAYING_READS, REPRIEVES,
};

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct CellId {
    pub index: IndexId,
    pub key: Key,
    pub part: Part,
}

impl CellId {
    /// That of the head which has the first rows of `range`, unless it does not start at its key's first.
    #[inline]
    pub fn of(range: &Range) -> Option<CellId> {
        Part::of(range).map(|part| CellId { index: range.index, key: range.key.clone(), part })
    }

    pub fn in_shape(shape: &Shape, key: &Key) -> CellId {
        CellId { index: shape.index, key: key.clone(), part: shape.part }
    }

    pub fn shape(&self) -> ShapeId {
        (self.index, self.key.columns().count(), self.part)
    }

    /// The range of its first `rows`.
    pub fn range(&self, rows: usize) -> Range {
        Range {
            reverse: self.part == Part::Last,
            ..Range::head(self.index, self.key.clone(), rows)
        }
    }
}

impl Weigh for CellId {
    fn heap_size(&self) -> usize {
        self.key.heap_size()
    }
}

/// While this lasts, the changes of a key pass the [filter](crate::keys::Filter).
pub struct Interest {
    pub followed: Arc<Followed>,
    pub digest: Digest,
}

impl Interest {
    pub fn new(followed: Arc<Followed>, key: &Key) -> Interest {
        let digest = key.digest();
        followed.filter.add(followed.shape.probe, digest);
        Interest { followed, digest }
    }
}

impl Drop for Interest {
    fn drop(&mut self) {
        self.followed.filter.remove(self.followed.shape.probe, self.digest);
    }
}

pub struct Cell {
    /// Its version ends before its operator can go.
    pub head: Head,
    pub interest: Interest,
    /// The changes up to here were in it when it was put in the cache.
    pub through: Position,
    /// What computing it has cost, if it is of a materialization.
    cost: u32,
    /// What following has cost since it was last read, and how often it has been read after a change.
    spent: std::cell::Cell<u32>,
    reads: std::cell::Cell<u8>,
    /// How many more reads it would take to pay for the last changes, and how often in a row those have not come.
    owed_reads: std::cell::Cell<u8>,
    defaults: std::cell::Cell<u8>,
    /// How often it has been spared from eviction for its cost, since it was last of use.
    spared: std::cell::Cell<u8>,
    /// Whether it has been read since it was last [sustained](Self::sustain).
    was_read: std::cell::Cell<bool>,
}

impl Cell {
    /// A cell of what was fetched `at` a position, at some `cost`, when so many rows were `wanted`.
    pub fn new(
        interest: Interest,
        (prefix, wanted): (Prefix, usize),
        at: Position,
        cost: u64,
    ) -> Cell {
        let Followed { shape, operator, .. } = &*interest.followed;
        let cost = cost.min(u32::MAX.into());
        let version = interest.followed.begin_version(cost);
        let mut head = Head::new(version, prefix, at, wanted);
        if operator.is_some() {
            head = head.with_reserve(&shape.rank);
            interest.followed.add_cell(cost);
        }
        Cell {
            head,
            interest,
            through: at,
            cost: cost as u32,
            spent: 0.into(),
            reads: 0.into(),
            owed_reads: 0.into(),
            defaults: 0.into(),
            spared: 0.into(),
            was_read: false.into(),
        }
    }

    pub fn cost(&self) -> u64 {
        self.cost.into()
    }

    /// What it was `at` a position that the cache has reached, if that is known and will do for `rows` rows.
    #[inline]
    pub fn read(&self, at: Position, rows: usize) -> Option<Version> {
        self.lend(at, rows).map(Version::cloned)
    }

    /// Likewise, borrowed.
    #[inline]
    pub fn lend(&self, at: Position, rows: usize) -> Option<Version<&Prefix>> {
        let version = self.head.version.has_reached(at).then(|| self.head.lend(at, rows))??;
        self.note_read();
        Some(version)
    }

    /// Many threads read a hot cell, so it is written only if it must be.
    #[inline]
    pub fn note_read(&self) {
        let debts = (self.spent.get(), self.owed_reads.get());
        if (debts, self.spared.get(), self.was_read.get()) != ((0, 0), 0, true) {
            self.spared.set(0);
            self.forgive_upkeep();
        }
        self.head.version.pay_shared_cost();
    }

    fn forgive_upkeep(&self) {
        self.was_read.set(true);
        let owed = match self.spent.take() {
            0 if self.owed_reads.get() == 0 => return,
            0 => self.owed_reads.get() - 1,
            spent => (u64::from(spent) / self.price()).try_into().unwrap_or(u8::MAX),
        };
        self.owed_reads.set(owed);
        if owed == 0 {
            self.reads.set(self.reads.get().saturating_add(1));
            self.defaults.set(0);
        }
    }

    /// Whether it is worth replacing `other`, a cell of the same key.
    pub fn improves_on(&self, other: &Cell) -> bool {
        !other.interest.followed.is_live()
            || other.head.depth() < usize::MAX && self.head.depth() >= other.head.depth()
    }

    /// Whether it is kept, and now has as many rows as were wanted of `other`, a cell of the same key.
    pub fn does_for(&self, other: &Cell) -> bool {
        self.interest.followed.is_live()
            && self.head.lend(Position(u64::MAX), other.head.wanted()).is_some()
    }

    /// Applies those of some `patches` that it lacks, which are in order. Says whether it can still be kept.
    pub fn apply(&mut self, patches: &[Patch], pinned: &[Position]) -> bool {
        let Followed { shape, past_bytes, .. } = &*self.interest.followed;
        // A reader here needs no version in between, unless it has pinned one. Another worker may ask for a dear key anywhere.
        let is_dear = self.cost() >= LEAST_DEAR_COST;
        let is_unseen = |a: &Patch, b: &Patch| {
            a.at == b.at || !is_dear && !super::head::is_any_within(pinned, &(a.at..b.at))
        };
        let recent = (self.cost() / COST_PER_PAST).min(MAX_PAST_POSITIONS) as usize;
        let bytes = (self.cost as usize * PAST_BYTES_PER_COST).clamp(LEAST_PAST_BYTES, *past_bytes);
        for together in
            patches[patches.partition_point(|it| it.at <= self.through)..].chunk_by(is_unseen)
        {
            let (deltas, last) =
                (together.iter().map(|it| &it.delta), &together[together.len() - 1]);
            match self.head.apply(
                shape,
                deltas,
                (together[0].at..=last.at, Retention { pinned, recent, bytes }),
            ) {
                Effect::Unseen => self.spend(PATCH_COST / 2),
                Effect::Changed => self.spend(PATCH_COST),
                Effect::Lost => {
                    if together.iter().any(|it| matches!(it.delta, crate::keys::Delta::Group(_))) {
                        self.interest.followed.holes.note_spoiled(self.interest.digest);
                    }
                    return false;
                }
            }
        }
        true
    }

    fn spend(&self, cost: u64) {
        self.spent.set(self.spent.get().saturating_add(cost.try_into().unwrap_or(u32::MAX)));
    }

    /// What fetching it again would cost.
    fn price(&self) -> u64 {
        self.interest.followed.price(self.cost())
    }

    /// What following it may still cost before it is read again.
    pub fn upkeep_left(&self) -> u64 {
        if self.head.version.take_service() {
            self.forgive_upkeep();
        }
        self.price().saturating_sub(self.spent.get().into())
    }

    /// Counts the `cost` of working out some changes to its key. Says whether it is still worth keeping, which goes by the earlier
    /// changes: this cost cannot be saved any more, and a read may come before the next.
    pub fn pays(&self, cost: u64) -> bool {
        let left = self.upkeep_left();
        self.defaults.set(self.defaults.get() + u8::from(self.owed_reads.take() > 0));
        let is_worth_it = left > 0 && self.defaults.get() < MAX_DEFAULTS;
        self.spend(cost);
        is_worth_it
    }

    /// Takes it to have had this `cost`, if that is more. It may have come as a copy, before this worker was its owner.
    pub fn raise_cost(&mut self, cost: u64) {
        let (followed, cost) = (&self.interest.followed, cost.min(u32::MAX.into()));
        if cost > self.cost() {
            followed.add_cell(cost);
            followed.remove_cell(self.cost());
            self.head.version.set_price(followed.price(cost));
            self.cost = cost as u32;
        }
    }

    /// Does for it what a read would, and takes that from the `upkeep` and the `bytes` that are left, unless those are too few.
    /// Says whether it has really been read since the last call.
    pub fn sustain(&self, (upkeep, bytes): (&mut u64, &mut usize)) -> bool {
        self.upkeep_left();
        let owed = u64::from(self.spent.get()) + self.interest.followed.unpaid().min(self.price());
        if let Some(left) = upkeep.checked_sub(owed).zip(bytes.checked_sub(self.heap_size())) {
            (*upkeep, *bytes) = left;
            self.spent.set(0);
            self.defaults.set(0);
            self.spared.set(0);
            self.head.version.pay_shared_cost();
        }
        self.was_read.take()
    }

    /// What keeping it has lost if it is dropped now, unless its reads have paid for that.
    pub fn loss(&self) -> Option<u64> {
        let has_paid = self.reads.get() >= PAYING_READS && self.defaults.get() < MAX_DEFAULTS;
        (!has_paid).then(|| self.price())
    }
}

impl Drop for Cell {
    fn drop(&mut self) {
        if self.interest.followed.operator.is_some() {
            self.interest.followed.remove_cell(self.cost());
        }
    }
}

impl Weigh for Cell {
    fn heap_size(&self) -> usize {
        self.head.heap_size()
    }

    fn address(&self) -> Option<usize> {
        self.head.address()
    }

    fn take_use(&self) -> bool {
        // What is dear to compute outlasts what is cheap, by a few rounds for each doubling.
        let doublings = (self.cost() / LEAST_SPARED_COST).checked_ilog2().map_or(0, |it| it + 1);
        let has_served = self.head.version.take_use();
        self.spared.set(if has_served { 0 } else { self.spared.get().saturating_add(1) });
        has_served || u32::from(self.spared.get()) <= doublings * u32::from(REPRIEVES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cells::head::tests::{change, shape};
    use crate::limits::MERGED_MISS_COST;

    fn empty(cost: u64) -> Cell {
        let interest = Interest::new(Followed::alone(shape(Part::First)), &Key::EMPTY);
        let nothing = Prefix { is_complete: true, ..Prefix::default() };
        Cell::new(interest, (nothing, 2), Position(0), cost)
    }

    /// The patch that puts a new row first `at` a position.
    fn insertion(at: i64) -> Patch {
        Patch { key: Key::EMPTY, at: Position(at as u64), delta: change(at, None, Some(-at)) }
    }

    #[test]
    fn a_dear_cell_can_be_read_at_every_position_of_a_long_batch() {
        let patches = Vec::from_iter((1..=30).map(insertion));
        let (mut dear, mut cheap, mut stepwise) = (empty(LEAST_DEAR_COST), empty(0), empty(0));
        assert!(dear.apply(&patches, &[]) && cheap.apply(&patches, &[]));
        for patch in &patches[..29] {
            assert!(stepwise.apply(std::slice::from_ref(patch), &[]));
            let rows = |cell: &Cell| cell.read(patch.at, 2).map(|version| version.prefix);
            assert!(rows(&dear).is_some() && rows(&dear) == rows(&stepwise));
            assert!(rows(&cheap).is_none(), "a cheap cell has a version at {}", patch.at);
        }
    }

    #[test]
    fn a_version_that_is_stretched_over_a_batch_is_caught() {
        let test = a_dear_cell_can_be_read_at_every_position_of_a_long_batch;
        let failure = crate::planted::failure(weir_planted::Bug::StretchVersionOverBatch, test);
        assert!(failure.is_some_and(|it| it.contains("a cheap cell")));
    }

    /// Law 13, where writes are so many that every batch costs more than the key does.
    #[test]
    fn a_cell_is_given_up_if_its_reads_keep_saving_less_than_each_batch_costs() {
        let batches_kept = |prices: &[u64], reads: usize| {
            let cell = empty(0);
            let is_kept = |&&prices: &&u64| {
                let pays = cell.pays(prices * cell.price() + 1);
                (0..reads).filter(|_| pays).for_each(|_| cell.note_read());
                pays
            };
            (prices.iter().cycle().take(100).take_while(is_kept).count(), cell.loss().is_some())
        };
        assert_eq!(batches_kept(&[10], 3), (MAX_DEFAULTS.into(), true));
        assert_eq!(batches_kept(&[10], 11), (100, false));
        assert_eq!(batches_kept(&[1000, 0, 0], 1), (100, false), "one large write decides nothing");
    }

    /// Law 10: what is spent on a cell between two reads is bounded, however many changes come.
    #[test]
    fn a_cell_that_nobody_reads_is_given_up_once_patches_have_cost_what_it_did() {
        for (cost, patches) in
            [0, 5000].map(|it| (it * PATCH_COST, MERGED_MISS_COST / PATCH_COST + it))
        {
            let mut cell = empty(cost);
            let insert = |cell: &mut Cell, at| cell.pays(0) && cell.apply(&[insertion(at)], &[]);
            assert!(
                (1..9000)
                    .all(|at| insert(&mut cell, at) && cell.read(Position(at as u64), 2).is_some())
            );
            assert_eq!((9000..).take_while(|&at| insert(&mut cell, at)).count(), patches as usize);
        }
    }
}
