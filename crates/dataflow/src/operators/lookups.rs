//! How an operator asks its sources for rows, and how a flow asks for what it does not have.
//!
//! Each row of a table or of groups is looked up once, and then serves all the flow's operators.

use smallvec::SmallVec;
use weir_plan::Range;
use weir_types::{Key, PackedRows, Position};

use super::arena::{Region, Stop};
use super::boundary::{Fact, Question};
use super::columns::{Columns, Sketch};
use super::gate::{Digester, Gate, column_in};
use super::nodes::Kind;
use super::sides::{Sides, around, both, distinct};
use super::state::{History, Pages};
use super::work::Work;
use crate::limits::{CHANGES_PER_TASK, LOOKUP_COST, ROW_COST};

impl Work<'_> {
    /// The row of a node that has a primary `key`, as it is at two positions, the earlier first.
    #[inline]
    pub(super) fn rows(
        &mut self,
        number: usize,
        key: &Key,
        positions: [Position; 2],
    ) -> Result<Sides, Stop> {
        self.sketches(number, (key, positions), &Sketch::Whole)
    }

    /// Likewise, but they need have only the columns of a sketch.
    pub(super) fn sketches(
        &mut self,
        number: usize,
        (key, positions): (&Key, [Position; 2]),
        how: &Sketch,
    ) -> Result<Sides, Stop> {
        let history = match (how, &self.graph.node(number).kind) {
            (Sketch::Key, _) => {
                return Ok([Some(self.arena.add(Region::Scratch, |it| it.extend(key.values()))); 2]);
            }
            _ if self.states.statuses[number].is_lost => return Err(Stop::Unknown),
            (_, Kind::Table) => {
                let wanted =
                    if let Sketch::Columns(columns) = how { *columns } else { Columns::ALL };
                match self.states[number].rows.get(key) {
                    Some(history) if history.columns.cover(wanted) => history,
                    _ => self.look_up(number, key)?,
                }
            }
            (_, Kind::Groups(plan)) => match self.states[number].rows.get(key) {
                Some(history) if history.known_upto >= positions[1] => history,
                None if let Some((_, index)) = self.facts.stand_in.filter(|it| it.0 == number) => {
                    // The real group is not asked for until its key's account has been.
                    return self
                        .stand_in((number, plan, index), key, positions)
                        .unwrap_or(Err(Stop::Unknown));
                }
                _ => self.group_history(number, plan, key, positions[1])?,
            },
            (Sketch::Parts(columns, parts), Kind::Join(plan)) => {
                return self.join_rows(plan, (key, positions), Some((columns, parts)));
            }
            (_, Kind::Join(plan)) => return self.join_rows(plan, (key, positions), None),
            (_, Kind::Pairs(_)) => return self.pair_rows(number, key, positions),
        };
        both([history.at(positions[0]), history.at(positions[1])])
    }

    /// Those before the change `at` a position, and after it.
    #[inline]
    pub(super) fn sides(
        &mut self,
        number: usize,
        (at, key): (Position, &Key),
        how: &Sketch,
    ) -> Result<Sides, Stop> {
        self.sketches(number, (key, around(at)), how)
    }

    /// Begins the history of a row with what it was before the entries.
    pub(super) fn look_up(&mut self, number: usize, key: &Key) -> Result<&mut History, Stop> {
        let node = self.graph.node(number);
        let question = Question::Row(Range::head(node.primary_index, key.clone(), 1));
        let Question::Row(range) = &question else { unreachable!("it has just been made") };
        let is_new = self.facts.known.is_empty() || !self.facts.known.contains_key(&question);
        let rows = match is_new.then(|| self.row_at_hand(number, range)).flatten() {
            Some(rows) => Ok(rows),
            None => match self.ask(question) {
                Ok(Fact::Rows(pages)) => Ok(pages.into_iter().next().unwrap_or_default()),
                Err(Stop::Waiting) => return Err(Stop::Waiting),
                _ => Err(Stop::Unknown),
            },
        };
        let unpack = |row: &[u8]| node.picker.unpack(row, self.arena, Region::Kept);
        let first = rows.map(|rows| rows.iter().next().map(unpack));
        self.hold(key, first.ok().flatten());
        self.cost += 1;
        let history = History::new(first);
        Ok(self.states[number].rows.entry(key.clone()).insert_entry(history).into_mut())
    }

    /// A node's row before the entries, if that can be had without waiting.
    fn row_at_hand(&self, number: usize, range: &Range) -> Option<PackedRows> {
        let shapes = self.graph.shapes(number);
        let is_for_itself =
            !self.graph.uses[number].is_consumed && shapes.iter().all(|it| it.takes_differences());
        let own = is_for_itself.then(|| self.kept.own_row(range, self.start())).flatten();
        own.or_else(|| self.kept.at_hand(range, self.start())).map(|it| it.rows).or_else(|| {
            let node = Some(self.graph.node(number)).filter(|node| node.kind.is_groups())?;
            let mut lists = shapes.iter().filter(|shape| {
                !shape.is_single() && shape.key_columns().all(|column| column < node.primary.len())
            });
            lists.find_map(|shape| self.kept.listed_group(shape, &range.key, self.start()))
        })
    }

    /// Starts to load the roots of `some` of the rows that a join has touched, or the rows of groups.
    pub(super) fn prefetch_touched(&self, number: usize, some: std::ops::Range<usize>) {
        let root = match &self.graph.node(number).kind {
            _ if some.len() < 2 => return,
            Kind::Join(plan) => plan.parts[0].source,
            Kind::Groups(_) if self.graph.uses[number].is_looked_up() => number,
            _ => return,
        };
        let (known, touched) = (&self.states[root].rows, &self.states[number].touched[some]);
        let keys = touched.iter().map(|(_, key)| key).filter(|key| !known.contains_key(*key));
        let keys = SmallVec::<[_; CHANGES_PER_TASK]>::from_iter(keys.cloned());
        if keys.len() > 1 {
            self.kept.prefetch(self.graph.node(root).primary_index, &keys);
        }
    }

    /// All the rows of a range `at` a position, unless following them would cost an operator more than it may spend.
    pub(super) fn list(
        &mut self,
        number: usize,
        range: Range,
        at: Position,
    ) -> Result<Pages, Stop> {
        if let Some(prefix) = self.kept.at_hand(&range, at).filter(|prefix| prefix.is_complete) {
            return Ok([prefix.rows].into());
        }
        let most = self.most_rows(number);
        match self.ask(Question::List(range, at, most))? {
            Fact::Rows(pages) => Ok(pages),
            _ => Err(Stop::Unknown),
        }
    }

    /// The most rows that an operator could follow. Those whose allowances are alike share their lookups.
    pub(super) fn most_rows(&mut self, number: usize) -> usize {
        let allowance = self.allowance.cost.saturating_add(self.worth(number));
        1 << (allowance / (2 * ROW_COST)).max(1).ilog2()
    }

    pub(super) fn ask(&mut self, question: Question) -> Result<Fact, Stop> {
        if let Some(fact) = self.facts.known.get(&question) {
            if fact.is_some() && !self.facts.bills.is_empty() {
                let bill = self.facts.bills.remove(&question).unwrap_or(0);
                // A scan is worth giving up for. Any other answer has been had by now, and only adds to the cost.
                *if matches!(question, Question::List(..)) {
                    &mut self.cost
                } else {
                    &mut self.facts.paid
                } += bill;
            }
            return fact.clone().ok_or(Stop::Waiting);
        }
        (self.cost, self.bytes) = (self.cost + LOOKUP_COST, self.bytes + 3 * size_of::<Question>());
        self.facts.known.insert(question.clone(), None);
        self.facts.unasked.push(question);
        Err(Stop::Waiting)
    }

    /// Whether the row with `key`, as it is at either of two `positions`, may pass a `gate`, as far as can be told without
    /// making that row.
    #[inline]
    pub(super) fn may_pass(
        &mut self,
        gate: Option<&Gate>,
        (key, positions): (&Key, [Position; 2]),
    ) -> Result<bool, Stop> {
        let Some(Gate { branches, digesters: Some(digesters) }) = gate else { return Ok(true) };
        for (branch, digester) in branches.iter().zip(digesters) {
            let is_held = match digester {
                Digester::Key(nth) => {
                    self.tester.admits_value(self.kept, branch, column_in(key, *nth))
                }
                Digester::Column(node, column, sketch) => {
                    distinct(self.sketches(*node, (key, positions), sketch)?).any(|row| {
                        let value = self.arena.key(row, &[*column]);
                        self.tester.admits_value(self.kept, branch, value.as_bytes())
                    })
                }
            };
            if is_held {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
