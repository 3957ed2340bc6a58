//! Bounds the work that a flow's lookups cause, here and at other workers.
//!
//! A light upquery has a known bound, so many are made at once. *Heavy work* has none: computing a heavy key, replaying one's
//! changes, or scanning for an extreme. It is charged at its real cost to a [`HeavyBudget`], which starts at the cost of computing
//! again the keys that need the lookup. Replays are charged as they go. The rest is done one piece at a time, so a budget is
//! overdrawn by at most one piece, and by none whose cost was known. Light upqueries are charged to it too, once they are done.
//!
//! To refuse work costs those keys their cells, and never an answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::sync::Mutex;
use weir_plan::Range;
use weir_types::HashMap;

/// What some lookups of one flow may cost, in rows.
#[derive(Clone)]
pub struct Funds {
    /// What is left for the light upqueries of the whole flow.
    pub light: Arc<AtomicU64>,
    /// For each range that is looked up for one key, the budget of that key.
    pub by_range: HashMap<Range, Arc<HeavyBudget>>,
    /// For any other range, and for the keys beneath these.
    pub shared: Arc<HeavyBudget>,
}

/// What the heavy work for some keys may still cost, in rows.
#[derive(Default)]
pub struct HeavyBudget {
    left: AtomicU64,
    /// Whether it had anything to begin with.
    is_funded: bool,
    /// One for each kind of [`HeavyWork`].
    turns: [Mutex<()>; 2],
}

/// The kinds of work that take turns.
#[derive(Clone, Copy)]
pub enum HeavyWork {
    /// Computing a key, which spends nothing else of the budget.
    Key,
    /// An upquery that no cell could answer. It may need heavy keys during its turn.
    Scan,
}

/// The heavy work for one lookup.
pub struct Bill<'a> {
    budget: &'a HeavyBudget,
    total: AtomicU64,
}

impl Funds {
    /// The budget that pays for `range`.
    pub fn budget_for(&self, range: &Range) -> &HeavyBudget {
        self.by_range.get(range).unwrap_or(&self.shared)
    }

    /// Spends each budget at once that could not pay for its own of some `ranges`, if each had this `cost`.
    pub fn foresee(&self, ranges: &[Range], cost: u64) {
        let mut bills = HashMap::<_, u64>::default();
        for budget in ranges.iter().map(|range| self.budget_for(range)) {
            let bill = bills.entry(std::ptr::from_ref(budget)).or_default();
            *bill = bill.saturating_add(cost);
            if *bill > budget.left.load(Relaxed) {
                budget.left.store(0, Relaxed);
            }
        }
    }
}

impl HeavyBudget {
    pub fn of(cost: u64) -> Arc<HeavyBudget> {
        Arc::new(HeavyBudget { left: cost.into(), is_funded: cost > 0, ..HeavyBudget::default() })
    }

    pub fn bill(&self) -> Bill<'_> {
        Bill { budget: self, total: 0.into() }
    }
}

impl Bill<'_> {
    /// What its budget has left.
    pub fn left(&self) -> u64 {
        self.budget.left.load(Relaxed)
    }

    /// Whether its keys have cost all that they are worth. Nothing more is then looked up for them, however light.
    pub fn is_exhausted(&self) -> bool {
        self.budget.is_funded && self.left() == 0
    }

    pub fn total(&self) -> u64 {
        self.total.load(Relaxed)
    }

    pub fn charge(&self, cost: u64) {
        self.total.fetch_add(cost, Relaxed);
        self.budget.left.update(Relaxed, Relaxed, |left| left.saturating_sub(cost));
    }

    /// Does some `work` in its turn, unless less than its `known_cost` is then left, or nothing. Work that fails has no cost
    /// to tell, and takes all that is left.
    pub async fn in_turn<T>(
        &self,
        (kind, known_cost): (HeavyWork, u64),
        work: impl Future<Output = T>,
        cost_of: impl FnOnce(&T) -> Option<u64>,
    ) -> Option<T> {
        let _turn = self.budget.turns[kind as usize].lock().await;
        (self.left() >= known_cost.max(1)).then_some(())?;
        let outcome = work.await;
        match cost_of(&outcome) {
            Some(cost) => self.charge(cost),
            None => self.budget.left.store(0, Relaxed),
        }
        Some(outcome)
    }
}

#[tokio::test]
async fn work_that_is_asked_for_at_once_overdraws_a_budget_by_one_piece_at_most() {
    let pieces_done = async |known_cost, cost: Option<u64>| {
        let (budget, kind) = (HeavyBudget::of(1000), (HeavyWork::Key, known_cost));
        let piece =
            async |_| budget.bill().in_turn(kind, tokio::task::yield_now(), |()| cost).await;
        futures::future::join_all((0..100).map(piece)).await.into_iter().flatten().count()
    };
    assert_eq!(pieces_done(0, Some(300)).await, 4);
    assert_eq!(pieces_done(300, Some(300)).await, 3);
    assert_eq!(pieces_done(0, None).await, 1);
}

#[test]
fn only_a_budget_that_could_not_pay_for_all_its_ranges_is_spent_beforehand() {
    let ranges =
        [0, 1, 2, 3].map(|rows| Range::head(weir_types::IndexId(1), weir_types::Key::EMPTY, rows));
    let by_range = HashMap::from_iter([(ranges[0].clone(), HeavyBudget::of(100))]);
    let funds = Funds { light: Arc::default(), by_range, shared: HeavyBudget::of(250) };
    funds.foresee(&ranges, 100);
    assert_eq!([0, 1].map(|nth| funds.budget_for(&ranges[nth]).bill().left()), [100, 0]);
}
