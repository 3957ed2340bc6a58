//! What every operator keeps for a held key, whatever else it keeps.
//!
//! A cell exists for exactly as long as something holds it. It remembers the failures and holes that
//! it has passed on, so that it can tell them to a reader that comes late.

use weir_types::{Error, Key, Row};

use crate::delta::{Delta, Update};
use crate::map::{Bag, Map, Slot, Weigh};

/// The held keys of an operator.
pub(crate) type Cells<S> = Map<Key, Cell<S>>;

#[derive(Debug, Default)]
pub(crate) struct Cell<S> {
    holders: u32,
    /// How many of the inputs that it holds are incomplete.
    holes: u32,
    errors: Option<Box<Bag<Error>>>,
    pub state: S,
}

impl<S> Cell<S> {
    /// Adds a holder, and says whether it is the first.
    pub fn hold(&mut self) -> bool {
        self.holders += 1;
        self.holders == 1
    }

    /// Removes a holder, and says whether it was the last.
    pub fn release(&mut self) -> bool {
        self.holders = self.holders.checked_sub(1).expect("only a held cell is released");
        self.holders == 0
    }

    pub fn is_complete(&self) -> bool {
        self.holes == 0
    }

    /// The least of its failures, so that every copy of a key reports the same one.
    pub fn error(&self) -> Option<&Error> {
        self.errors.as_ref()?.keys().min()
    }

    /// Records the failures and holes of an update on its way out. However many inputs a cell waits
    /// for, its readers see one hole, and hear only of the first to open and the last to close.
    pub fn pass(&mut self, mut update: Update) -> Update {
        let was_complete = self.is_complete();
        self.holes = (i64::from(self.holes) + update.holes).try_into().expect("a count of holes");
        update.holes = i64::from(was_complete) - i64::from(self.is_complete());

        if !update.delta.errors.is_empty() {
            update.delta.consolidate();
            let mut errors = self.errors.take().unwrap_or_default();
            update.delta.errors.iter().for_each(|(error, diff)| errors.add(error, *diff));
            self.errors = (!errors.is_empty()).then_some(errors);
        }
        update
    }

    /// The cell's contents, given its rows.
    pub fn contents(&self, rows: Vec<(Row, i64)>) -> Update {
        let errors = self.errors.iter().flat_map(|errors| errors.counts()).collect();
        Update { delta: Delta { rows, errors }, holes: i64::from(!self.is_complete()) }
    }
}

impl<S: Weigh> Weigh for Cell<S> {
    fn weight(&self) -> usize {
        self.errors.weight() + self.state.weight()
    }
}

impl<S: Weigh + Default> Slot for Cell<S> {
    fn is_vacant(&self) -> bool {
        self.holders == 0
    }
}

/// The key made of some of the columns of `key`.
pub(crate) fn pick(key: &Key, columns: impl IntoIterator<Item = usize>) -> Key {
    let mut picked = Key::EMPTY;
    for column in columns {
        let bytes = key.columns().nth(column).expect("a key has the columns of its operator");
        picked.extend(&Key::from_bytes(bytes));
    }
    picked
}
