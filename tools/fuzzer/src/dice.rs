//! The one source of randomness. The same seed gives the same throws.

use std::cell::RefCell;
use std::ops::RangeInclusive;

use rand::prelude::*;

/// From this seed on, most values are NULL.
pub const FIRST_SEED_OF_NULLS: u64 = 1_000_000_000;

/// Thrown through a shared reference, so that one throw can be an argument to another.
pub struct Dice {
    source: RefCell<StdRng>,
    /// Whether the schema has functions, and expressions call them.
    pub(crate) calls_functions: bool,
    /// Whether it has `citext`, `hstore`, ranges, bit strings and the rarer unique constraints.
    pub(crate) is_extended: bool,
    is_mostly_null: bool,
}

impl Dice {
    /// The throws of `seed`.
    pub fn new(seed: u64) -> Dice {
        Dice {
            source: RefCell::new(StdRng::seed_from_u64(seed)),
            calls_functions: false,
            is_extended: false,
            is_mostly_null: seed >= FIRST_SEED_OF_NULLS,
        }
    }

    /// A number in `range`.
    pub fn within(&self, range: RangeInclusive<usize>) -> usize {
        self.source.borrow_mut().random_range(range)
    }

    /// A number under `bound`.
    pub fn below(&self, bound: usize) -> usize {
        self.within(0..=bound - 1)
    }

    /// True once in so many throws.
    pub fn one_in(&self, odds: usize) -> bool {
        self.below(odds) == 0
    }

    /// Whether a value is to be NULL. That is once in so many throws, unless most are.
    pub fn gives_null(&self, odds: usize) -> bool {
        if self.is_mostly_null { self.below(5) < 3 } else { self.one_in(odds) }
    }

    /// One of `options`, which must not be empty.
    pub fn pick<T: Clone>(&self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    /// One of `options`, if there is any.
    pub fn any<T>(&self, options: impl IntoIterator<Item = T>) -> Option<T> {
        options.into_iter().choose(&mut *self.source.borrow_mut())
    }

    /// `items` in any order.
    pub fn shuffled<T>(&self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items = Vec::from_iter(items);
        items.shuffle(&mut *self.source.borrow_mut());
        items
    }

    /// An `ORDER BY` list of all of `terms`, in any order and direction.
    pub fn order(&self, terms: impl IntoIterator<Item = String>) -> String {
        let directions = ["", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"];
        let terms = self.shuffled(terms).into_iter().map(|term| term + self.pick(&directions));
        terms.collect::<Vec<_>>().join(", ")
    }
}
