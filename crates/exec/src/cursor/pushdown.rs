//! Has the store read an index, and send only what is left after a filter, a projection and a reduction.
//!
//! Pages are asked for in rounds, which grow while they bring little. So few rows cost few pages, and
//! many shards few round trips. Rows come in an order that depends only on the data.
//!
//! A partial group costs several times what a packed row does. So once pages prove to have about a group for each row,
//! the rest are asked for their rows.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use weir_expr::{Context, Expr, evaluate};
use weir_plan::{Found, KeyRange, Lookup, Reduce, Selection, Target, in_turn};
use weir_types::{Key, PackedRow, PackedRows, Result, Row, ShardId, Value, fuel};

use super::scan::{key_of, span_of};
use super::{Batch, Cursor, Next, Run, Ticket, give};
use crate::Page;
use crate::limits::{
    FIRST_SHARDS, LEAST_ROWS_PER_PARTIAL_GROUP, MANY_PARTIAL_GROUPS, MAX_FIRST_ROWS, MAX_PAGES,
    MAX_SENT_BYTES, MAX_TINY_PAGES, PASSED_ROW_FUEL, ROUND_BYTES, ROW_FUEL, STORE_ROW_FUEL,
    TINY_PAGE_BYTES,
};
use crate::step::{Bounds, Edges, Grouping, Pushdown};

pub(super) struct PushdownCursor<'a> {
    pushdown: &'a Pushdown,
    /// The step above, if it takes partial groups.
    grouping: Option<&'a Grouping>,
    params: Row,
    /// The lookups that have pages left, each with where to resume it. Absent until the first is wanted.
    unread: Option<VecDeque<(Lookup, Option<Bytes>)>>,
    asked: Option<(Vec<Lookup>, Ticket<Vec<Page>>)>,
    at_once: usize,
    /// The transaction's own rows, if it has written to the table. The store then only sends rows whole.
    own: Option<Vec<Row>>,
    rows: std::vec::IntoIter<Row>,
    /// The packed rows of the last round, how far the first page of those has been read, and all their columns.
    packed: VecDeque<PackedRows>,
    offset: usize,
    columns: Vec<usize>,
    /// The bytes of the last round.
    bytes: usize,
}

/// What the store has sent.
pub(super) enum Sent {
    Some(Found),
    End,
    Pending,
}

impl<'a> PushdownCursor<'a> {
    pub fn new(pushdown: &'a Pushdown, grouping: Option<&'a Grouping>, params: Row) -> Self {
        let (unread, asked, own, rows, packed, offset, bytes) = Default::default();
        PushdownCursor {
            pushdown,
            grouping,
            params,
            unread,
            asked,
            at_once: FIRST_SHARDS,
            own,
            rows,
            packed,
            offset,
            columns: (0..pushdown.project.len()).collect(),
            bytes,
        }
    }

    /// The lookups to make, if they can be [computed](Run::compute).
    fn start(&mut self, run: &Run) -> Result<Option<Vec<Lookup>>> {
        let access = &self.pushdown.access;
        let Some(key) = key_of(access, run, &self.params)? else { return Ok(Some(Vec::new())) };
        let written = match run.scope {
            Some(scope) if !scope.is_pristine(scope.table(access.table)?) => Some(scope),
            _ => None,
        };
        let selection = match written {
            None => match run.compute(|| self.selection(&run.context(&self.params)))? {
                Some(selection) => Arc::new(selection),
                None => return Ok(None),
            },
            Some(scope) => {
                assert!(self.pushdown.tests.is_empty() && self.grouping.is_none());
                self.own = run.compute(|| scope.own_rows(access.index, &key))?;
                if self.own.is_none() {
                    return Ok(None);
                }
                Arc::default()
            }
        };
        let lookup = |target| Lookup { index: access.index, target, selection: selection.clone() };
        if let Some(keys) = self.listed_keys(&key, run) {
            let stored = keys.into_iter().filter(|key| run.record_read(access, key));
            return Ok(Some(stored.map(Target::Key).map(lookup).collect()));
        }
        Ok(Some(match self.record_read(&key, run) {
            false => Vec::new(),
            true if key.is_empty() && !access.is_virtual => shards(run).map(lookup).collect(),
            true => vec![lookup(Target::Key(key))],
        }))
    }

    /// Each key of a transaction's range of integers, if those are fewer than the shards that would all have to be asked.
    fn listed_keys(&self, key: &Key, run: &Run) -> Option<Vec<Key>> {
        (key.is_empty() && run.range_recorder().is_some()).then_some(())?;
        let Bounds { least, most } = &self.pushdown.edges.as_ref()?.bounds;
        let edge = |bound: &Option<(Expr, bool)>, inward| {
            let (value, is_included) = bound.as_ref()?;
            match fuel::attempt(fuel::SLICE, || value.eval(&[], &run.context(&self.params)))? {
                Ok(Value::Int(edge)) => edge.checked_add(if *is_included { 0 } else { inward }),
                _ => None,
            }
        };
        let (least, most) = (edge(least, 1)?, edge(most, -1)?);
        let is_short = most.checked_sub(least)? < run.snapshot.shard_count().into();
        is_short.then(|| (least..=most).map(|int| Key::of([Value::Int(int)])).collect())
    }

    /// Records a read of the rows with `key` that may pass, and says whether the snapshot has their table at all.
    fn record_read(&self, key: &Key, run: &Run) -> bool {
        let Pushdown { access, edges, .. } = self.pushdown;
        let (Some(Edges { columns, bounds, ties }), Some(scope)) = (edges, run.range_recorder())
        else {
            return run.record_read(access, key);
        };
        let span = || span_of(key, (columns, bounds, ties), &run.context(&self.params));
        match fuel::attempt(fuel::SLICE, span) {
            Some(Ok(Some((start, end)))) => {
                scope.record_range(access, key, KeyRange { start, end }, None)
            }
            // Its tests may fail for one row and not for another, or never be reached.
            _ => return scope.record_read(access, key),
        }
        true
    }

    fn selection(&self, context: &Context) -> Result<Selection> {
        let Pushdown { tests, project, first, .. } = self.pushdown;
        let close = |expr: &Expr| closed(expr, context);
        let reduce = match (self.grouping, first) {
            (Some(Grouping { group, aggregates, .. }), _) => {
                let mut aggregates = aggregates.clone();
                aggregates.iter_mut().flat_map(|a| a.exprs_mut()).for_each(|e| *e = close(e));
                Reduce::Aggregate { group: group.clone(), aggregates }
            }
            (None, Some(first)) => match first.end(context)?.filter(|&end| end <= MAX_FIRST_ROWS) {
                Some(limit) => Reduce::First { order: first.order.clone(), limit },
                None => Reduce::Packed,
            },
            (None, None) => Reduce::Packed,
        };
        let filter = in_turn(tests.iter().map(close).collect());
        Ok(Selection { filter, project: Some(project.iter().map(close).collect()), reduce })
    }

    /// The answers of the next round.
    pub fn next_found(&mut self, run: &mut Run) -> Result<Sent> {
        if self.unread.is_none() {
            let Some(lookups) = self.start(run)? else { return Ok(Sent::Pending) };
            self.unread = Some(lookups.into_iter().map(|lookup| (lookup, None)).collect());
        }
        let unread = self.unread.as_mut().expect("it has started");
        let Some((lookups, ticket)) = self.asked.take_if(|(_, ticket)| ticket.get().is_some())
        else {
            if self.asked.is_none() {
                self.bytes = 0;
                let round = Vec::from_iter(unread.drain(..self.at_once.min(unread.len())));
                if round.is_empty() {
                    return Ok(Sent::End);
                }
                let lookups = round.iter().map(|(lookup, _)| lookup.clone()).collect();
                self.asked = Some((lookups, run.request_pages(round)));
            }
            return Ok(Sent::Pending);
        };
        let pages = Arc::into_inner(ticket).and_then(|pages| pages.into_inner());
        let (mut all, count, mut rows_read) = (Found::default(), lookups.len(), 0);
        for (lookup, Page { mut found, resume, scanned }) in
            lookups.into_iter().zip(pages.expect("ours alone"))
        {
            if let Some((error, _)) = found.errors.pop() {
                return Err(error);
            }
            if resume.is_some() && lookup.target == Target::Key(Key::EMPTY) {
                // The materialization has too many rows to give them at once.
                let of_shard = |target| (Lookup { target, ..lookup.clone() }, None);
                unread.extend(shards(run).map(of_shard));
                return Ok(Sent::Some(all));
            } else if resume.is_some() {
                unread.push_front((lookup, resume));
            }
            all.rows.append(&mut found.rows);
            all.packed.append(&mut found.packed);
            all.groups.append(&mut found.groups);
            rows_read += scanned as usize;
        }
        run.earlier_work += STORE_ROW_FUEL * rows_read as u64;
        if all.groups.len() >= MANY_PARTIAL_GROUPS.max(rows_read / LEAST_ROWS_PER_PARTIAL_GROUP)
            && let Some((Lookup { selection, .. }, _)) = unread.front()
        {
            let of_rows =
                Arc::new(Selection { reduce: Reduce::Packed, ..Selection::clone(selection) });
            unread.iter_mut().for_each(|(lookup, _)| lookup.selection = of_rows.clone());
            self.grouping = None;
        }
        let bytes = all.heap_size();
        let has_ended_each = unread.front().is_none_or(|(_, resume)| resume.is_none());
        self.at_once = match bytes {
            _ if has_ended_each && bytes < count * TINY_PAGE_BYTES => {
                MAX_TINY_PAGES.min(8 * self.at_once)
            }
            ..ROUND_BYTES => MAX_PAGES.min(2 * self.at_once),
            _ => FIRST_SHARDS.max(self.at_once / 2),
        };
        self.bytes = bytes;
        Ok(Sent::Some(all))
    }

    /// Whether its next rounds will have partial groups, and not rows.
    pub fn sends_groups(&self) -> bool {
        self.grouping.is_some()
    }

    /// Pushes from one to `most` of the packed rows, unless there are none.
    fn give_packed(&mut self, run: &Run, out: &mut Batch, most: usize) -> Option<usize> {
        let (page, mut count) = (self.packed.front()?, 0);
        while self.offset < page.as_bytes().len()
            && (count == 0 || count < most && !run.is_full(out))
        {
            let row = page.starting_at(self.offset);
            out.values.pick(row, (&self.columns, &[]), |field| out.fields.push(field));
            page.next_at(&mut self.offset);
            count += 1;
        }
        if self.offset == page.as_bytes().len() {
            self.packed.pop_front();
            self.offset = 0;
        }
        fuel::count(2 * PASSED_ROW_FUEL * count as u64);
        Some(count)
    }

    /// What the projection makes of a whole row of the table. With own rows, it only picks columns.
    fn project(&self, row: &Row, run: &Run, out: &mut Batch) -> Result<Next> {
        Ok(give(&evaluate(&self.pushdown.project, row, &run.context(&self.params))?, out))
    }
}

impl Cursor for PushdownCursor<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        let table = self.pushdown.access.table;
        while !run.must_yield_after(if self.own.is_some() { ROW_FUEL } else { 2 * PASSED_ROW_FUEL })
        {
            if let Some(count) = self.give_packed(run, out, most) {
                return Ok(Next::Row(count));
            }
            match (self.rows.next(), run.scope.filter(|_| self.own.is_some())) {
                (Some(row), None) => return Ok(give(&row, out)),
                (Some(row), Some(scope))
                    if scope.hides(table, PackedRow::pack(&row).as_bytes()) => {}
                (Some(mut row), Some(scope)) => {
                    scope.fit(&mut row, scope.table(table)?);
                    return self.project(&row, run, out);
                }
                (None, _) => match self.next_found(run)? {
                    Sent::Some(found) => {
                        (self.rows, self.packed) = (found.rows.into_iter(), found.packed.into())
                    }
                    Sent::Pending => break,
                    Sent::End => {
                        let own = self.own.as_mut().and_then(Vec::pop);
                        return own.map_or(Ok(Next::End), |row| self.project(&row, run, out));
                    }
                },
            }
        }
        Ok(Next::Pending)
    }

    fn held_bytes(&self) -> usize {
        let pages = self.asked.iter().filter_map(|(_, ticket)| ticket.get()).flatten();
        self.bytes + pages.map(|page| page.found.heap_size()).sum::<usize>()
    }
}

fn shards(run: &Run) -> impl Iterator<Item = Target> + use<> {
    (0..run.snapshot.shard_count()).map(ShardId).map(Target::Shard)
}

/// `expr` with its parameters and the time written in. What is constant is computed here, unless that
/// would make it too large to be sent with the request for every page.
fn closed(expr: &Expr, context: &Context) -> Expr {
    let (folded, mut bytes) = (expr.bind(context), 0);
    folded.visit(&mut |node| bytes += node.as_literal().map_or(0, Value::heap_size));
    if bytes <= MAX_SENT_BYTES {
        return folded;
    }
    let mut unfolded = expr.clone();
    unfolded.visit_mut(&mut |node| {
        if matches!(node, Expr::Param(_) | Expr::Now) {
            *node = node.bind(context);
        }
    });
    unfolded
}
