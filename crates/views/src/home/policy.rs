//! Decides which misses a gateway forwards, by what it has counted. Any choice gives the same answers.
//!
//! To forward a read is to pay rent, and to fetch its cells is to buy. As in the ski rental problem, a gateway rents a key
//! until it has paid the price, and so never pays twice what the best choice would have cost. The price of a statement's
//! keys goes by the cells that they have needed, and by how many shards are on other workers. So a small cluster forwards
//! little, and a large one every cold key. A fill that fetches anything uses up what has been paid. So a key stays bought only while
//! the gateway keeps its answer or its cells, and then its home gets only a few of its reads from there, however hot it is.
//!
//! A cheap statement that reads only resident rows is never forwarded: it fetches nothing, and its fill costs less than a forward.
//! Its indexes do not always show that, as when a short key is computed in place, or a small table is in cells. So a gateway now and
//! then *ventures* to buy a key with no rent paid, and goes on for as long as such fills seldom fetch anything. See `journal/venturing-a-fill.md`.
//!
//! Nothing is gained by buying a statement that reads all shards for each fill. That is always left to its home.

use std::sync::Arc;
use std::sync::atomic::{AtomicI32, AtomicU8, AtomicU16, AtomicU32, Ordering::Relaxed};

use weir_exec::Program;
use weir_expr::{Context, Expr};
use weir_plan::Query;
use weir_store::Segments;
use weir_types::{IndexId, Key, ReaderId, Value, fuel};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::limits::*;

/// A slot of the tally has a key's count of forwarded reads in these bits, and a part of its hash in the rest.
const COUNT: u16 = 0xf;
/// The count of a key that has been bought.
const KEPT: u16 = COUNT;

/// The keys that have lately missed here. One takes the slot of any other, which is how they are forgotten.
/// Threads may lose each other's counts.
pub struct Tally(Box<[AtomicU16]>);

/// A key's slot in the tally, and its mark there.
#[derive(Clone, Copy)]
pub struct Slot(usize, u16);

impl Tally {
    /// One for caches of this size.
    pub fn within(cache_bytes: usize) -> Tally {
        let keys = (cache_bytes / CACHE_BYTES_PER_KEY).max(LEAST_TALLIED_KEYS);
        Tally((0..keys).map(|_| AtomicU16::new(0)).collect())
    }

    /// All the statements of one reader use much the same cells of a key.
    pub fn slot(&self, reader: ReaderId, key: &Key) -> Slot {
        let hash = xxh3_64_with_seed(key.as_bytes(), reader.0.into());
        Slot((hash >> 16) as usize % self.0.len(), hash as u16 & !COUNT)
    }

    fn count(&self, Slot(index, mark): Slot) -> u16 {
        let slot = self.0[index].load(Relaxed);
        if slot & !COUNT == mark { slot & COUNT } else { 0 }
    }

    /// Counts one more forwarded read of a key, unless those have come to its `price`.
    pub fn rent(&self, slot: Slot, price: u32) -> bool {
        let paid = self.count(slot) + 1;
        let is_cheaper = u32::from(paid) <= price && paid < KEPT;
        if is_cheaper {
            self.0[slot.0].store(slot.1 | paid, Relaxed);
        }
        is_cheaper
    }

    /// Notes that a key of a statement is filled here from now on.
    pub fn buy(&self, slot: Slot, homing: &Homing) {
        if self.count(slot) != KEPT {
            self.0[slot.0].store(slot.1 | KEPT, Relaxed);
            homing.costs.note_key();
        }
    }

    /// Has a key that was bought be rented again, since its fill has had to fetch.
    pub fn sell(&self, slot: Slot, homing: &Homing) {
        if self.count(slot) == KEPT {
            self.0[slot.0].store(slot.1, Relaxed);
            homing.costs.note_sale();
        }
    }
}

/// What it takes to forward a statement.
pub struct Homing {
    pub query: Arc<Query>,
    /// The value by which its first lookup is sharded, if it has one.
    first_key: Option<Expr>,
    /// Those that it reads.
    indexes: Box<[IndexId]>,
    pub costs: Costs,
}

impl Homing {
    /// Absent if the query is too large to send, or if no two reads would share an answer.
    pub fn of(query: &Query, program: &Program) -> Option<Arc<Homing>> {
        let bytes = postcard::serialize_with_flavor(query, postcard::ser_flavors::Size::default());
        (bytes.ok()? <= MAX_QUERY_BYTES && !program.calls_now()).then(|| {
            let (query, first_key) = (Arc::new(query.clone()), program.first_key());
            let indexes = program.indexes().into_iter().collect();
            Arc::new(Homing { query, first_key, indexes, costs: Costs::default() })
        })
    }

    /// Whether all that it reads seems to be in this worker's `segments`. The shard of one `key` stands for the others.
    pub fn is_resident(&self, key: &Key, segments: &Segments) -> bool {
        self.indexes.iter().all(|&index| segments.has(index, key))
    }

    /// The key whose home a read has, if it has one.
    pub fn key(&self, params: &[Value]) -> Option<Key> {
        match self.first_key.as_ref()? {
            Expr::Param(number) => Some(Key::of([&params[*number]])),
            constant => {
                let eval = || constant.eval(&[], &Context::new(params, 0));
                Some(Key::of([fuel::attempt(fuel::SLICE, eval)?.ok()?]))
            }
        }
    }
}

/// What the fills of one statement have cost here.
#[derive(Default)]
pub struct Costs {
    /// The keys that have been bought, and the cells that have been fetched meanwhile.
    keys: AtomicU32,
    cells: AtomicU32,
    /// How many more of the last fills have read all shards than have not.
    scans: AtomicU8,
    /// How many more misses stay here, whatever they cost.
    rest: AtomicU32,
    /// Each cheap miss adds to it, and each sale takes away. Keys are ventured while it is at least the cost of a sale.
    credit: AtomicI32,
}

impl Costs {
    fn note_key(&self) {
        if self.keys.fetch_add(1, Relaxed) >= MAX_PRICED_KEYS {
            self.keys.store(MAX_PRICED_KEYS / 2, Relaxed);
            self.cells.store(self.cells.load(Relaxed) / 2, Relaxed);
        }
    }

    /// Counts a fill that has fetched so many `cells`, and has read all shards or not.
    pub fn note_fill(&self, cells: usize, has_scanned: bool) {
        if cells > 0 && self.cells.load(Relaxed) < MAX_PRICED_KEYS * MAX_PRICED_CELLS {
            self.cells.fetch_add(cells.min(MAX_PRICED_CELLS as usize) as u32, Relaxed);
        }
        let _ = self.scans.fetch_update(Relaxed, Relaxed, |scans| match has_scanned {
            true => (scans < MAX_SCANS).then(|| scans + 1),
            false => scans.checked_sub(1),
        });
    }

    pub fn reads_all_shards(&self) -> bool {
        self.scans.load(Relaxed) >= LEAST_SCANS
    }

    /// How many reads of a key are to be forwarded, if so many of a hundred shards are on other workers. That is the chance
    /// that a cell is remote, that the home is better placed than this worker, and that another gateway has been there first.
    pub fn price(&self, remote_percent: u32) -> u32 {
        let [keys, cells] = [&self.keys, &self.cells].map(|it| it.load(Relaxed) + PRESUMED_KEYS);
        (FORWARDS_PER_ANSWER + FORWARDS_PER_CELL * cells / keys) * remote_percent.pow(3) / 1_000_000
    }

    /// Whether a cheap miss is to be filled here, whatever its key has paid. Threads may lose each other's counts.
    pub fn ventures(&self) -> bool {
        let credit = self.credit.load(Relaxed);
        let is_ventured = credit >= RENTALS_PER_FETCH;
        if credit < (1 + FORGIVEN_FETCHES) * RENTALS_PER_FETCH {
            let gain = if is_ventured { RENTALS_PER_FETCH / VENTURES_PER_FETCH } else { 1 };
            self.credit.store(credit + gain, Relaxed);
        }
        is_ventured
    }

    fn note_sale(&self) {
        let credit = self.credit.load(Relaxed) - RENTALS_PER_FETCH;
        self.credit.store(credit.max(-REMEMBERED_FETCHES * RENTALS_PER_FETCH), Relaxed);
    }

    pub fn begin_rest(&self) {
        self.rest.store(RESTED_MISSES, Relaxed);
    }

    /// Whether a miss is within a rest, which it then shortens.
    pub fn take_rest(&self) -> bool {
        self.rest.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn price(cells: usize, keys: u32, remote_percent: u32) -> u32 {
        let costs = Costs::default();
        for _ in 0..keys {
            costs.note_key();
            costs.note_fill(cells, false);
        }
        costs.price(remote_percent)
    }

    #[test]
    fn only_what_needs_other_workers_has_a_price() {
        assert_eq!([0, 25, 88].map(|remote| price(3, 5000, remote)), [0, 0, 11]);
        assert_eq!([0, 40, 94].map(|remote| price(1, 5000, remote)), [0, 0, 8]);
        assert_eq!([3, 5000].map(|keys| price(50, keys, 25)), [0, 3], "a few keys prove little");
    }

    #[test]
    fn keys_are_ventured_while_their_fills_seldom_fetch() {
        let percent_ventured = |costs: &Costs, ventures_per_fetch: usize| {
            let mut ventured = 0;
            for _ in (0..100_000).filter(|_| costs.ventures()) {
                ventured += 1;
                if ventured % ventures_per_fetch == 0 {
                    costs.note_sale();
                }
            }
            (ventured + 500) / 1000
        };
        let costs = Costs::default();
        assert_eq!([1, 4, 20, 1].map(|it| percent_ventured(&costs, it)), [1, 4, 100, 1]);
        (0..10_000).for_each(|_| costs.note_sale());
        assert_eq!(percent_ventured(&costs, usize::MAX), 98, "a storm of fetches is forgotten");
    }

    #[test]
    fn a_hot_key_is_forwarded_only_until_its_price_is_paid() {
        let tally = Tally::within(1 << 20);
        for (key, price, expected) in [(1, 0, 0), (2, 5, 5), (3, u32::MAX, 14)] {
            let slot = tally.slot(ReaderId(1), &Key::of([Value::Int(key)]));
            assert_eq!((0..1000).filter(|_| tally.rent(slot, price)).count(), expected);
        }
    }

    #[test]
    fn keys_that_the_caches_could_not_hold_are_forwarded_for_ever() {
        let tally = Tally::within(100 * CACHE_BYTES_PER_KEY);
        let slot = |read: i64| tally.slot(ReaderId(1), &Key::of([Value::Int(read % 2000)]));
        assert!((0..100_000).all(|read| tally.rent(slot(read), 3)));
    }
}
