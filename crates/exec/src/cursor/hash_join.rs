//! A join that reads its right side once, and holds those rows by their keys.
//!
//! With a [`Seek`], a row may have several keys, or a left row a range of them. So joins on `= ANY`, on an `OR` of
//! equalities and on `BETWEEN` cost their rows and their matches, and not every pair.

use std::collections::BTreeSet;
use std::mem::replace;
use std::num::NonZeroU32;
use std::ops::Bound;

use itertools::Itertools;
use weir_expr::{Context, Expr};
use weir_types::{HashMap, Key, Lease, Result, Row, Value};

use super::batch::Tuple;
use super::filter::Tests;
use super::join::{give_alone, left_rows_for};
use super::{Batch, Cursor, Input, Next, Operands, Run, open, prefetch_all, row};
use crate::limits::{PASSED_ROW_FUEL, PULLED_BYTES, PULLED_ROWS};
use crate::step::{HashKey, Join, Seek, SeekKind};

pub(super) struct HashJoin<'a> {
    join: &'a Join,
    keying: Keying<'a>,
    residual: Tests<'a>,
    left: Input<'a>,
    /// It is read only when there is a left row.
    right: Input<'a>,
    partners: Partners,
    /// For the first left row, which stays in its queue meanwhile.
    current: Option<Search>,
    /// The right rows that it has met, if it may meet one under several keys.
    met: Option<BTreeSet<(u32, u32)>>,
    seen: usize,
}

/// How rows are given their keys.
struct Keying<'a> {
    keys: &'a [HashKey],
    seek: Option<&'a Seek>,
    params: Row,
    /// What the keys of a right row and of a left row are computed from. Absent if they are plain columns.
    operands: Option<[Operands; 2]>,
}

/// The rows of the right side.
#[derive(Default)]
struct Partners {
    /// A batch is never moved once it is full.
    batches: Vec<Batch>,
    width: usize,
    /// The first and the last link of each key.
    by_key: HashMap<Key, (u32, u32)>,
    links: Vec<Link>,
    /// The same keys, if ranges of them are sought.
    in_order: BTreeSet<Key>,
    /// The bytes of the full batches and of those keys, and what the keys point to.
    bytes: usize,
    lease: Option<Lease>,
}

/// One row under one key.
#[derive(Clone, Copy)]
struct Link {
    batch: u32,
    at: u32,
    /// The next link of its key. No link leads to the first of all.
    next: Option<NonZeroU32>,
}

/// A left row, part of the way through its keys.
struct Search {
    /// The row that it will meet next, unless that is under a later key.
    link: Option<u32>,
    later: Keys,
    is_matched: bool,
}

enum Keys {
    One(Option<Key>),
    Several(Vec<Key>),
    /// Those from the first, and below the second.
    Between(Bound<Key>, Key),
}

impl Keys {
    /// Takes the next one. A range goes through those that are `known`.
    fn take(&mut self, known: &BTreeSet<Key>) -> Option<Key> {
        match self {
            Keys::One(key) => key.take(),
            Keys::Several(keys) => keys.pop(),
            Keys::Between(start, end) => {
                let next = known
                    .range::<Key, _>((start.as_ref(), Bound::Unbounded))
                    .next()
                    .filter(|&key| key < end)?;
                *start = Bound::Excluded(next.clone());
                Some(next.clone())
            }
        }
    }
}

impl Keying<'_> {
    /// The keys under which a right row is held, or among which a left row has its partners, if they can be
    /// [computed](Run::compute).
    #[inline]
    fn keys_of(&self, row: Tuple, is_left: bool, run: &mut Run) -> Result<Option<Keys>> {
        if let Some(operands) = &self.operands {
            return run.compute_on(&operands[usize::from(is_left)], row, |run, row| {
                self.compute(row, is_left, &run.context(&self.params))
            });
        }
        let mut key = Key::EMPTY;
        let may_match = self.keys.iter().all(|part| {
            let column = if is_left { &part.left } else { &part.right }.as_column();
            let value = row.get(column.expect("it is plain"));
            value.push_to(&mut key);
            part.null_safe || !value.is_null()
        });
        weir_types::fuel::count(key.heap_size() as u64);
        Ok(Some(Keys::One(may_match.then_some(key))))
    }

    fn compute(&self, row: &[Value], is_left: bool, context: &Context) -> Result<Keys> {
        let mut key = Key::EMPTY;
        for part in self.keys {
            let value = if is_left { &part.left } else { &part.right }.eval(row, context)?;
            if value.is_null() && !part.null_safe {
                return Ok(Keys::One(None));
            }
            key.push(&value);
        }
        let Some(Seek { kind, left, right }) = self.seek else { return Ok(Keys::One(Some(key))) };
        let with = |value: &Value| {
            let mut key = (!value.is_null()).then(|| key.clone())?;
            key.push(value);
            Some(key)
        };
        if is_left && *kind == SeekKind::Range {
            // A bound that fails is no bound. Whether a pair ever reaches it is for the residual to find out.
            let bound = |expr: &Option<Expr>| Some(with(&expr.as_ref()?.eval(row, context).ok()?));
            let (first, end) = key.span_of_values();
            let start = bound(&left[0]).unwrap_or(Some(first));
            let end = bound(&left[1]).map_or(Some(end), |most| most.map(|most| most.past()));
            let between = |(start, end)| Keys::Between(Bound::Included(start), end);
            return Ok(start.zip(end).map_or(Keys::One(None), between));
        }
        let value_at = |at: usize| {
            left[at].as_ref().filter(|_| is_left).unwrap_or(&right[at]).eval(row, context)
        };
        if *kind == SeekKind::AnyPair {
            let mut keys = Vec::new();
            for at in 0..right.len() {
                if let Some(key) = with(&value_at(at)?) {
                    keys.push_mut(key).push(&Value::Int(at as i64));
                }
            }
            return Ok(Keys::Several(keys));
        }
        let value = value_at(0)?;
        if *kind != if is_left { SeekKind::InLeft } else { SeekKind::InRight } {
            return Ok(Keys::One(with(&value)));
        }
        let elements = weir_types::array::flattened(value.as_array().unwrap_or_default());
        Ok(Keys::Several(elements.iter().filter_map(with).sorted().dedup().collect()))
    }
}

impl Partners {
    fn get(&self, link: Link) -> Tuple<'_> {
        self.batches[link.batch as usize].tuple(link.at as usize, self.width)
    }

    /// Holds a copy of `row`, and gives a link to it.
    fn hold(&mut self, row: Tuple) -> Link {
        if self.batches.last().is_none_or(|last| last.size() >= 4 * PULLED_BYTES) {
            if let Some(last) = self.batches.last_mut() {
                last.shrink_to_fit();
                self.bytes += size_of::<Batch>() + last.heap_size();
            }
            self.batches.push(Batch::default());
        }
        let (batch, last) =
            (self.batches.len() as u32 - 1, self.batches.last_mut().expect("set above"));
        let link = Link { batch, at: last.fields.len() as u32, next: None };
        last.push_tuple(row);
        self.width = row.width();
        link
    }

    /// Puts `row` under each of `keys`, but under none that has a row already if `one_is_enough`.
    fn add(
        &mut self,
        row: Tuple,
        mut keys: Keys,
        (one_is_enough, is_ordered): (bool, bool),
        run: &Run,
    ) -> Result<()> {
        let mut held = None;
        while let Some(key) = keys.take(&self.in_order) {
            if one_is_enough && self.by_key.contains_key(&key) {
                continue;
            }
            let (link, key_bytes) = (held.unwrap_or_else(|| self.hold(row)), key.heap_size());
            held = Some(link);
            if is_ordered && self.in_order.insert(key.clone()) {
                self.bytes += 2 * size_of::<Key>() + key_bytes;
            }
            self.count(run)?;
            let number = u32::try_from(self.links.len()).expect("memory bounds the rows");
            self.links.push(link);
            let (first, last) = self.by_key.entry(key).or_insert((number, number));
            match *first == number {
                true => self.bytes += key_bytes,
                false => self.links[replace(last, number) as usize].next = NonZeroU32::new(number),
            }
        }
        Ok(())
    }

    /// Has its lease cover all that it holds, and a table that is about to grow beside its old self.
    fn count(&mut self, run: &Run) -> Result<()> {
        let room = |length: usize, capacity: usize| {
            if length == capacity { 3 * capacity } else { capacity }
        };
        let slots = room(self.by_key.len(), self.by_key.capacity()) / 7 * 8;
        let tables = slots * (size_of::<(Key, u32, u32)>() + 1)
            + room(self.links.len(), self.links.capacity()) * size_of::<Link>();
        let bytes = self.bytes + tables + self.batches.last().map_or(0, Batch::heap_size);
        self.lease.get_or_insert_with(|| run.lease()).resize(bytes)
    }

    /// Starts to load the first row of each of some lists, a level at a time.
    #[inline]
    fn prefetch(&self, lists: &[&(u32, u32)]) {
        let links = || lists.iter().map(|(first, _)| &self.links[*first as usize]);
        links().for_each(|link| prefetch_all(std::slice::from_ref(link)));
        for link in links() {
            prefetch_all(
                &self.batches[link.batch as usize].fields[link.at as usize..][..self.width],
            );
        }
        links().for_each(|&link| self.get(link).prefetch());
    }

    fn first_of(&self, key: &Key) -> Option<u32> {
        self.by_key.get(key).map(|(first, _)| *first)
    }
}

impl<'a> HashJoin<'a> {
    pub fn new(
        join: &'a Join,
        (keys, seek): (&'a [HashKey], Option<&'a Seek>),
        left: Input<'a>,
        params: Row,
        run: &mut Run,
    ) -> Self {
        let of_right =
            keys.iter().map(|key| &key.right).chain(seek.iter().flat_map(|seek| &seek.right));
        let of_seek = seek.iter().flat_map(|seek| seek.left.iter().flatten());
        let of_left = keys.iter().map(|key| &key.left).chain(of_seek);
        let is_plain = seek.is_none()
            && of_left.clone().chain(of_right.clone()).all(|it| it.as_column().is_some());
        let operands =
            (!is_plain).then(|| [Operands::of(of_right, run), Operands::of(of_left, run)]);
        let (right, residual) = (open(&join.right, &params, run), Tests::new(&join.residual, run));
        let (keying, (partners, current, seen)) =
            (Keying { keys, seek, params, operands }, Default::default());
        let met = seek.filter(|seek| seek.kind == SeekKind::AnyPair).map(|_| BTreeSet::new());
        HashJoin { join, keying, residual, left, right, partners, current, met, seen }
    }

    /// Reads the right side, and says whether it has come to the end.
    fn gather(&mut self, run: &mut Run) -> Result<bool> {
        let one_is_enough = !self.join.kind.keeps_right() && self.residual.is_empty();
        let is_ordered = self.keying.seek.is_some_and(|seek| seek.kind == SeekKind::Range);
        let needs_one = one_is_enough && self.keying.keys.is_empty();
        while !run.must_yield_after(4 * PASSED_ROW_FUEL) {
            let row = match self.right.peek(run, if needs_one { 1 } else { PULLED_ROWS })? {
                Next::Row(row) => row,
                Next::End => return Ok(true),
                Next::Pending => break,
            };
            let Some(keys) = self.keying.keys_of(row, false, run)? else { break };
            self.partners.add(row, keys, (one_is_enough, is_ordered), run)?;
            self.right.pop();
            if needs_one {
                self.right = Input::default();
            }
        }
        Ok(false)
    }

    /// Begins the search of the next left row.
    fn start(&mut self, run: &mut Run, most: usize) -> Result<Next<()>> {
        let needed = if self.join.kind.keeps_right() { left_rows_for(most) } else { most };
        let ahead = run.ahead(needed, self.seen);
        if self.keying.operands.is_none() {
            let columns = self.keying.keys.iter().filter_map(|key| key.left.as_column());
            self.partners.prefetch(&self.left.look_ahead(
                (run, ahead),
                &self.partners.by_key,
                columns,
            ));
        }
        row!(self.left.peek(run, ahead));
        if !self.right.has_ended() && !self.gather(run)? {
            return Ok(Next::Pending);
        }
        let keys = self.keying.keys_of(self.left.get(0), true, run)?;
        self.met.iter_mut().for_each(BTreeSet::clear);
        self.current = keys.map(|later| Search { link: None, later, is_matched: false });
        Ok(if self.current.is_some() { Next::Row(()) } else { Next::Pending })
    }
}

impl Cursor for HashJoin<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        let keeps_right = self.join.kind.keeps_right();
        while !run.must_yield_after(2 * PASSED_ROW_FUEL) {
            if self.current.is_none() {
                row!(self.start(run, most));
            }
            let (search, left) = (self.current.as_mut().expect("it was started"), self.left.get(0));
            if let Some(link) = search.link.map(|link| self.partners.links[link as usize]) {
                let (mark, place) = (out.mark(), (link.batch, link.at));
                if self.met.as_ref().is_some_and(|met| met.contains(&place)) {
                    search.link = link.next.map(NonZeroU32::get);
                    continue;
                }
                out.push_tuple(left);
                out.push_tuple(self.partners.get(link));
                let joined = out.tuple(mark.fields, out.fields.len() - mark.fields);
                let passes = self.residual.pass(joined, &self.keying.params, run)?;
                if let Some(passes) = passes {
                    search.link = link.next.map(NonZeroU32::get);
                    self.met.iter_mut().for_each(|met| _ = met.insert(place));
                    search.is_matched |= passes;
                    if passes && keeps_right {
                        return Ok(Next::Row(1));
                    }
                }
                out.truncate(mark);
                if passes != Some(true) {
                    continue;
                }
            } else if let Some(key) = search.later.take(&self.partners.in_order) {
                search.link = self.partners.first_of(&key);
                continue;
            }
            let gives = give_alone(self.join, left, search.is_matched, out);
            self.left.pop();
            (self.current, self.seen) = (None, self.seen + 1);
            if gives {
                return Ok(Next::Row(1));
            }
        }
        Ok(Next::Pending)
    }

    fn held_bytes(&self) -> usize {
        self.left.held_bytes() + self.right.held_bytes()
    }
}
