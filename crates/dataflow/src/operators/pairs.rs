//! A many-to-many join: a row for each two rows that agree on some columns.
//!
//! A change to a row touches its pairs with all the rows of the other side that agreed with it, or now do. Those are a
//! list as it was before the flow's entries, and the *newcomers* that any of those entries has put in that list. Each
//! pair is then put together from its two rows, as they are at exactly the position that is asked for.
//!
//! A pair too many costs a needless comparison. A pair too few is a wrong answer.

use weir_plan::{Derivation, PairSide, Pairs, Range};
use weir_types::{Key, Position, Row, Value};

use super::arena::{Region, Stop, passes};
use super::columns::Sketch;
use super::nodes::{PairsPlan, SideList};
use super::sides::Sides;
use super::state::{Action, Task};
use super::work::Work;
use crate::limits::FIRST_LIST_ROWS;

/// What is kept of a `row` of a side, if it can be in any pair.
fn kept(side: &PairSide, row: Option<&[Value]>) -> Result<Option<Row>, Stop> {
    let Some(row) = row else { return Ok(None) };
    let has_null = side.on.iter().any(|&at| row[side.columns[at]].is_null());
    let counts = !has_null && passes(side.filter.as_ref(), row)?;
    Ok(counts.then(|| side.columns.iter().map(|&column| row[column].clone()).collect()))
}

impl<'a> Work<'a> {
    fn pairs(&self, number: usize) -> &'a Pairs {
        let Derivation::Pairs(pairs) = self.graph.node(number).derivation() else {
            unreachable!("it is an operator of pairs")
        };
        pairs
    }

    /// What is kept of the row of side `nth` with `key`, before its change `at` a position and after.
    fn kept_sides(
        &mut self,
        number: usize,
        (nth, at, key): (usize, Position, &Key),
    ) -> Result<[Option<Row>; 2], Stop> {
        let (side, source) = (&self.pairs(number).sides[nth], self.graph.node(number).sources[nth]);
        let sides = self.sides(source, (at, key), &Sketch::Whole)?;
        let [old, new] = sides.map(|row| kept(side, row.map(|row| &self.arena[row])));
        Ok([old?, new?])
    }

    /// Gives the operator a task for each changed row, which may be a newcomer.
    pub(super) fn list_paired_newcomers(&mut self, number: usize) {
        for (nth, &source) in self.graph.node(number).sources.iter().enumerate() {
            self.states[number].tasks.push_back(Task::Each(Action::Newcomer(nth), source, 0));
        }
    }

    pub(super) fn note_paired_newcomer(
        &mut self,
        number: usize,
        change @ (nth, _, key): (usize, Position, &Key),
    ) -> Result<(), Stop> {
        if let [_, Some(row)] = self.kept_sides(number, change)? {
            self.hold(key, None);
            let joined = row.key(&self.pairs(number).sides[nth].on);
            self.states[number].newcomers.entry((nth, joined)).or_default().push(key.clone());
        }
        Ok(())
    }

    /// Takes in a change to the row of side `nth` that has `key`.
    pub(super) fn pair_change(
        &mut self,
        number: usize,
        plan: &PairsPlan,
        change @ (nth, at, key): (usize, Position, &Key),
    ) -> Result<(), Stop> {
        let (sides, on) = (self.kept_sides(number, change)?, &self.pairs(number).sides[nth].on);
        if sides[0] == sides[1] {
            return Ok(());
        }
        let SideList { index, key: listed } = plan.0[1 - nth].as_ref().ok_or(Stop::Unknown)?;
        let (other, mut others) =
            (self.graph.node(self.graph.node(number).sources[1 - nth]), Vec::new());
        for row in sides.iter().flatten() {
            let held = Key::of(listed.iter().map(|&at| &row[on[at]]));
            let range = Range::head(*index, held, FIRST_LIST_ROWS);
            for packed in self.list(number, range, self.start())?.iter().flat_map(|it| it.iter()) {
                others.push(other.picker.key(packed, &other.primary));
            }
            let newcomers = self.states[number].newcomers.get(&(1 - nth, row.key(on)));
            others.extend(newcomers.into_iter().flatten().cloned());
        }
        for other in &others {
            let (first, second) = if nth == 0 { (key, other) } else { (other, key) };
            let mut pair = first.clone();
            pair.extend(second);
            self.cost += 1;
            self.hold(&pair, None);
            self.states[number].touched.push((at, pair));
        }
        Ok(())
    }

    /// The pair with `key`, as it is at two positions.
    pub(super) fn pair_rows(
        &mut self,
        number: usize,
        key: &Key,
        positions: [Position; 2],
    ) -> Result<Sides, Stop> {
        let (pairs, sources) = (self.pairs(number), &self.graph.node(number).sources);
        let [left, right] = &pairs.sides;
        let length = key.columns().take(left.key_columns).map(<[u8]>::len).sum();
        let keys = <[_; 2]>::from(key.as_bytes().split_at(length)).map(Key::from_bytes);
        // Both are asked for before either is awaited.
        let [lefts, rights] = [0, 1].map(|nth| self.rows(sources[nth], &keys[nth], positions));
        let (lefts, rights) = (lefts?, rights?);
        let mut pair = |when: usize| {
            let [first, second] =
                [lefts[when], rights[when]].map(|it| it.map(|row| &self.arena[row]));
            let both = kept(left, first)?.zip(kept(right, second)?);
            let both = both.filter(|(a, b)| a.key(&left.on) == b.key(&right.on));
            let row = both.map(|(a, b)| pairs.row([&a, &b]));
            Ok(row.map(|row| self.arena.add(Region::Scratch, |all| all.extend_from_slice(&row))))
        };
        Ok([pair(0)?, pair(1)?])
    }
}
