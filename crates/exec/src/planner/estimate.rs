//! Guesses at what a step costs, in rows read.
//!
//! The guesses are far apart on purpose. They only have to tell a lookup from a list, and a list from a
//! table, which is the same whatever the data.

use weir_expr::SortKey;

use crate::step::Step;

/// The rows of a table, and of those the ones that have a flag set or a NULL, or lie in a range.
pub(super) const TABLE_ROWS: f64 = 1e9;
pub(super) const FLAG_ROWS: f64 = 3e8;
pub(super) const RANGE_ROWS: f64 = 1e8;
/// The rows that have a value which a view names, such as a status or a language.
pub(super) const CATEGORY_ROWS: f64 = 1e7;
/// The rows that have a value for just one column of a view's key, such as the season in `user_id, season`.
pub(super) const PART_OF_KEY_ROWS: f64 = 1e5;
/// The rows that have a value which a read is keyed by, or a join.
pub(super) const KEY_ROWS: f64 = 100.0;
/// The items of a list of unknown length, and the rows within a limit of unknown size.
pub(super) const LIST_ROWS: f64 = 10.0;
pub(super) const PAGE_ROWS: f64 = 20.0;
/// The share of rows that pass any other test.
pub(super) const FILTER_SHARE: f64 = 0.5;
/// A materialization has so many rows for each of its source's, if it groups or filters them.
pub(super) const MATERIALIZED_SHARE: f64 = 0.1;
/// A list that is cut short by a limit is taken to be this many times as long as others.
pub(super) const LIMITED_LIST_FACTOR: f64 = 10.0;
/// What a row costs if it is merged from every shard.
pub(super) const MERGED_ROW_COST: f64 = 10.0;
/// What a row costs if an index lacks some of its columns.
pub(super) const LOOKED_UP_ROW_COST: f64 = 3.0;
/// Guesses are capped, so that they can be multiplied.
pub(super) const MOST: f64 = 1e30;

/// What the step above will do with some rows.
#[derive(Clone, Default)]
pub(super) struct Want {
    /// It will sort them, unless they come in this order.
    pub order: Vec<SortKey>,
    /// It will then stop after about so many.
    pub rows: Option<f64>,
    /// Whether the store could do its work for it, were they read from a table.
    pub is_reduced: bool,
}

/// A step, with what is known and guessed of it.
pub(super) struct Planned {
    pub step: Step,
    pub rows: f64,
    /// The cost of all its rows, and of the first.
    pub cost: f64,
    pub startup: f64,
    /// By how many keys of the wanted order its rows are sorted. This is no guess.
    pub ordered: usize,
    /// Whether it has at most one row. Nor is this.
    pub is_single: bool,
}

impl Planned {
    pub fn leaf(step: Step, rows: f64) -> Planned {
        Planned { step, rows, cost: rows, startup: rows.min(1.0), ordered: 0, is_single: false }
    }

    pub fn wrap(self, outer: impl FnOnce(Box<Step>) -> Step) -> Planned {
        Planned { step: outer(Box::new(self.step)), ..self }
    }

    /// Whether its cost does not grow with the size of a table.
    pub fn is_keyed(&self) -> bool {
        self.cost < CATEGORY_ROWS
    }

    /// The cost of the rows that are wanted.
    pub fn effort(&self, want: &Want) -> f64 {
        let ordered = if self.is_single { want.order.len() } else { self.ordered };
        effort((self.rows, self.cost, self.startup), ordered, want)
    }
}

pub(super) fn effort((rows, cost, startup): (f64, f64, f64), ordered: usize, want: &Want) -> f64 {
    let unordered = want.order.len().saturating_sub(ordered);
    if ordered == 0 && unordered > 0 {
        return (cost + rows.max(1.0)) * want.rows.map_or(1.0, |_| LIMITED_LIST_FACTOR);
    }
    // Rows that tie in the part of the order that is given must all be read.
    let ties = 1.0 + unordered as f64 / want.order.len().max(1) as f64;
    let share = want.rows.map_or(1.0, |wanted| (wanted * ties / rows.max(1.0)).min(1.0));
    startup + (cost - startup).max(0.0) * share + ties - 1.0
}
