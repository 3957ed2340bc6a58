//! What each operator has worked out so far, within one flow.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use smallvec::SmallVec;
use weir_types::{HashMap, HashSet, IndexId, Key, PackedRows, Position};

use super::accounts::Accounts;
use super::boundary::{Fact, Patches, Question};
use super::columns::Columns;
use super::sides::Known;
use crate::keys::Difference;

/// What an operator does about one row that may have changed.
#[derive(Clone, Copy, Debug)]
pub(super) enum Action {
    /// It takes in the row, which is of the source with this number.
    Change(usize),
    /// It notes which row of the part with this number the row now refers to.
    Newcomer(usize),
    /// It finds those that refer to the row, which is of the part with this number.
    Referrers(usize),
    /// It tells its cells of the row, which is its own.
    Output,
}

#[derive(Debug)]
pub(super) enum Task {
    /// Some changed rows of a table: the numbers of that source, of a step, and of the first row.
    Rows(usize, usize, usize),
    /// An action for each row that a node has touched: the node's number, and that of the first row.
    Each(Action, usize, usize),
    One(Action, Position, Key),
    /// The move of the window time at the step with this number.
    Tick(usize),
    /// A row that may cross the edge of a window: the numbers of a step and a timeline, and its depth in that.
    Crossing((usize, usize, usize), Key),
}

pub(super) type Pages = SmallVec<[PackedRows; 1]>;

#[derive(Default)]
pub(super) struct Facts {
    pub known: HashMap<Question, Option<Fact>>,
    /// What some of them have cost, until an operator has paid that.
    pub bills: HashMap<Question, u64>,
    /// What the task at hand has paid of that.
    pub paid: u64,
    pub unasked: Vec<Question>,
    pub accounts: Accounts,
    /// The groups for which the task at hand could do with a [stand-in](super::stand_in), and the index of their rows.
    pub stand_in: Option<(usize, IndexId)>,
    pub is_any_new: bool,
}

/// One row, before the entries and after each of its changes that is known so far.
pub(super) struct History {
    pub first: Known,
    pub later: SmallVec<[(Position, Known); 1]>,
    /// For a group, it has all its changes up to here.
    pub known_upto: Position,
    /// For a table's row, the columns that it has. One that was found in a narrow index lacks some.
    pub columns: Columns,
}

impl History {
    pub fn new(first: Known) -> History {
        History { first, later: SmallVec::new(), known_upto: Position(0), columns: Columns::ALL }
    }

    #[inline]
    pub fn at(&self, position: Position) -> Known {
        match self.later[..] {
            [] => self.first,
            [.., (at, last)] if at <= position => last,
            ref later => {
                let count = later.partition_point(|(at, _)| *at <= position);
                later[..count].last().map_or(self.first, |(_, row)| *row)
            }
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    Fresh,
    Preparing,
    Gathering,
    Patching,
    #[default]
    Done,
}

type Differences = SmallVec<[(Position, Arc<Difference>); 1]>;

#[derive(Default)]
pub(super) struct State {
    pub tasks: VecDeque<Task>,
    pub waiting: Vec<Task>,
    /// The rows that may have changed.
    pub touched: Vec<(Position, Key)>,
    pub rows: HashMap<Key, History>,
    /// For groups, what is added to each, by position.
    pub differences: HashMap<Key, Differences>,
    /// For a join, the rows of each partner whose referrers are being looked for.
    pub reached: HashSet<(usize, Position, Key)>,
    /// For a join, the rows that have come to refer to each key of each part.
    pub newcomers: HashMap<(usize, Key), Vec<Key>>,
    /// Those of each shape, up to the last that has any.
    pub patches: Vec<Patches>,
    /// By the number of a shape and a key, the floor of that cell, and its place among the charges.
    pub floors: HashMap<(usize, Key), (Option<Key>, Option<usize>)>,
    /// What it has cost, and the worth of the cells above it, if that has been asked.
    pub cost: u64,
    pub worth: Option<u64>,
    /// What the upqueries for its questions have cost besides.
    pub paid: u64,
    /// The memory that its tasks have taken.
    pub bytes: usize,
}

impl State {
    /// Those of the shape with this number.
    pub fn patches_of(&mut self, nth: usize) -> &mut Patches {
        self.patches.resize_with(self.patches.len().max(nth + 1), Patches::default);
        &mut self.patches[nth]
    }

    /// Leaves each change to a row in `touched` only once.
    pub fn deduplicate(&mut self) {
        if self.touched.len() > 1 {
            let mut seen = HashSet::with_capacity_and_hasher(self.touched.len(), <_>::default());
            let mut are_new =
                Vec::from_iter(self.touched.iter().map(|it| seen.insert(it))).into_iter();
            self.touched.retain(|_| are_new.next() == Some(true));
        }
    }
}

/// The little that a flow holds for every node.
#[derive(Clone, Copy, Default)]
pub(super) struct Status {
    pub phase: Phase,
    /// Whether it has given up.
    pub is_lost: bool,
    /// Whether its patches are wanted.
    pub is_output: bool,
    /// Whether it is such a node, or beneath one.
    pub is_needed: bool,
    /// Its place among the states.
    place: u32,
}

/// The state of each node. Most are untouched by any one entry, and share the first, which stays empty.
pub(super) struct States {
    pub statuses: Vec<Status>,
    all: Vec<State>,
}

impl States {
    pub fn new(statuses: Vec<Status>, expected: usize) -> States {
        let mut all = Vec::with_capacity(expected + 1);
        all.push(State::default());
        States { statuses, all }
    }

    #[cold]
    fn touch(&mut self, number: usize) {
        self.statuses[number].place = self.all.len() as u32;
        self.all.push(State::default());
    }
}

impl Index<usize> for States {
    type Output = State;

    #[inline]
    fn index(&self, number: usize) -> &State {
        &self.all[self.statuses[number].place as usize]
    }
}

impl IndexMut<usize> for States {
    #[inline]
    fn index_mut(&mut self, number: usize) -> &mut State {
        if self.statuses[number].place == 0 {
            self.touch(number);
        }
        &mut self.all[self.statuses[number].place as usize]
    }
}
