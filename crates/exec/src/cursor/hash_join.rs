//! A join that reads its right side once, and holds those rows by their keys.
//!
//! With a [`Seek`], a row may have several keys, or a left row a range of them. So joins on `= ANY` and on
//! `BETWEEN` cost their rows and their matches, and not every pair.

use std::collections::BTreeSet;
use std::ops::Bound;

use itertools::Itertools;
use weir_expr::{Context, Expr};
use weir_types::{HashMap, Key, Lease, Result, Row, Value};

use super::join::Seeker;
use super::{BoxCursor, Cursor, Next, Run, open, pull, put_back};
use crate::step::{HashKey, Join, Seek, SeekKind};

pub(super) struct HashJoin<'a> {
    join: &'a Join,
    keys: &'a [HashKey],
    seek: Option<&'a Seek>,
    left: BoxCursor<'a>,
    /// Absent once its rows are held. It is read only when there is a left row.
    right: Option<BoxCursor<'a>>,
    params: Row,
    partners: HashMap<Key, Vec<Row>>,
    /// The same keys, if ranges of them are sought.
    in_order: BTreeSet<Key>,
    current: Option<Search>,
    lease: Option<Lease>,
}

/// A left row, part of the way through its keys.
struct Search {
    seeker: Seeker,
    /// Absent once there are no more.
    key: Option<Key>,
    /// How many rows of that key it has met.
    met: usize,
    later: Keys,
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

impl<'a> HashJoin<'a> {
    pub fn new(
        join: &'a Join,
        (keys, seek): (&'a [HashKey], Option<&'a Seek>),
        left: BoxCursor<'a>,
        params: Row,
    ) -> Self {
        let (partners, in_order, current, lease) = Default::default();
        let right = Some(open(&join.right, &params));
        HashJoin { join, keys, seek, left, right, params, partners, in_order, current, lease }
    }

    /// The keys under which a right row is held, or among which a left row has its partners.
    fn keys_of(&self, row: &Row, is_left: bool, context: &Context) -> Result<Keys> {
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
        let value = left[0].as_ref().filter(|_| is_left).unwrap_or(right).eval(row, context)?;
        if *kind != if is_left { SeekKind::InLeft } else { SeekKind::InRight } {
            return Ok(Keys::One(with(&value)));
        }
        let elements = weir_types::array::flattened(value.as_array().unwrap_or_default());
        Ok(Keys::Several(elements.iter().filter_map(with).sorted().dedup().collect()))
    }

    /// Reads the right side, and says whether it has come to the end.
    fn gather(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<bool> {
        let one_is_enough = !self.join.kind.keeps_right() && self.join.residual.is_empty();
        let is_ordered = self.seek.is_some_and(|seek| seek.kind == SeekKind::Range);
        while let Some(right) = &mut self.right {
            let row = match right.next_row(run, out)? {
                Next::Row(row) => row,
                Next::End => break,
                Next::Pending => return Ok(false),
            };
            let Some(mut keys) =
                run.compute(|| self.keys_of(&row, false, &run.context(&self.params)))?
            else {
                put_back(self.right.as_mut().expect("it has given a row"), row);
                return Ok(false);
            };
            while let Some(key) = keys.take(&self.in_order) {
                let (lease, key_bytes) =
                    (self.lease.get_or_insert_with(|| run.lease()), key.heap_size());
                if is_ordered && self.in_order.insert(key.clone()) {
                    lease.grow(2 * size_of::<Key>() + key_bytes)?;
                }
                let same_key = self.partners.entry(key).or_default();
                if same_key.is_empty() {
                    lease.grow(size_of::<(Key, Vec<Row>, [Row; 4])>() + key_bytes)?;
                } else if one_is_enough {
                    continue;
                }
                lease.hold(std::slice::from_ref(&row))?;
                same_key.push(row.clone());
            }
            if one_is_enough && self.keys.is_empty() {
                break;
            }
        }
        self.right = None;
        Ok(true)
    }
}

impl Cursor for HashJoin<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        loop {
            if self.current.is_none() {
                let start = pull!(self.left, run, out);
                let row = Row::from_iter(out.drain(start..));
                let keys = match self.gather(run, out)? {
                    true => run.compute(|| self.keys_of(&row, true, &run.context(&self.params)))?,
                    false => None,
                };
                let Some(mut later) = keys else { return Ok(put_back(&mut self.left, row)) };
                let (seeker, key) = (Seeker { row, is_matched: false }, later.take(&self.in_order));
                self.current = Some(Search { seeker, key, met: 0, later });
            }
            if run.must_yield() {
                return Ok(Next::Pending);
            }
            let Search { seeker, key, met, later } =
                self.current.as_mut().expect("it was set above");
            let right = key.as_ref().and_then(|key| self.partners.get(key)?.get(*met));
            if right.is_none()
                && let Some(next) = later.take(&self.in_order)
            {
                (*key, *met) = (Some(next), 0);
                continue;
            }
            let start = right.map(|_| out.len());
            out.extend_from_slice(right.map_or(&[], |row| row));
            let Ok(meeting) = seeker.meet((self.join, &self.params), start, run, out)? else {
                return Ok(Next::Pending);
            };
            *met += 1;
            self.current.take_if(|_| meeting.ends);
            if meeting.gives {
                return Ok(Next::Row(()));
            }
        }
    }
}
