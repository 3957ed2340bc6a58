//! Reads an index in order, with the transaction's writes laid over it.
//!
//! A scan starts with the *head* of its key: the first few rows, which the worker caches. If more are
//! wanted it asks for a longer head, and past the longest for the rows after the last that it has seen.
//! A read is recorded before any row of it is given. Under a limit, that is only as far as the scan has come.

use std::borrow::Cow;
use std::iter::Peekable;
use std::task::Poll;

use weir_expr::{Context, Expr, SortKey};
use weir_plan::{KeyRange, Prefix, Range};
use weir_types::{Key, Lease, PackedRow, Result, Row, Value};

use super::{Cursor, Next, Run, Ticket};
use crate::limits::{HEAD_GROWTH, MAX_HEAD_ROWS, PAGE_ROWS};
use crate::step::{Access, Bounds, Scan, Ties};

pub(super) struct ScanCursor<'a> {
    scan: &'a Scan,
    params: Row,
    /// Absent until the first row is asked for.
    reading: Option<Reading>,
}

type OwnRows = Peekable<std::vec::IntoIter<(Key, PackedRow)>>;

struct Reading {
    /// What was last asked for.
    range: Range,
    wait: Wait,
    /// What came, how far it has been read, and where its last row that was read starts.
    prefix: Prefix,
    offset: usize,
    last_offset: usize,
    _lease: Option<Box<Lease>>,
    /// The sort keys that the bounds allow: from the first, and below the second.
    span: Option<Box<(Key, Key)>>,
    /// Whether a row within that span has been seen.
    has_entered: bool,
    /// The transaction's own rows that are yet to be given, if it has written to the table.
    own: Option<Box<OwnRows>>,
    recorded: Recorded,
}

/// How much of a scan is among its transaction's reads.
enum Recorded {
    All,
    /// All up to the last row that it gave, if it has given any.
    Part(Option<Box<KeyRange>>),
}

/// What must come before reading can go on.
enum Wait {
    Nothing,
    Rows(Ticket<Prefix>),
    /// The list of its [siblings](super::siblings), which may or may not have its row.
    Siblings,
}

impl<'a> ScanCursor<'a> {
    pub fn new(scan: &'a Scan, params: Row) -> Self {
        ScanCursor { scan, params, reading: None }
    }

    /// Begins to read, unless no row can have the key.
    fn start(&self, run: &mut Run) -> Result<Next<Reading>> {
        let Scan { access, order, reverse, bounds, ties, first_rows, .. } = self.scan;
        let Some(key) = key_of(access, run, &self.params)? else { return Ok(Next::End) };
        let columns = &order.columns[access.key.len()..];
        let span = match bounds {
            Some(bounds) => {
                match span_of(&key, (columns, bounds, ties), &run.context(&self.params))? {
                    None => return Ok(Next::End),
                    span => span.map(Box::new),
                }
            }
            None => None,
        };
        let own_rows = || {
            let rows = run.scope.own_rows(access.index, &key)?.into_iter();
            let packed = rows.map(|row| PackedRow::pack(&row));
            let mut own = Vec::from_iter(packed.map(|row| (order.key(row.as_bytes()), row)));
            own.sort_unstable_by(|(a, _), (b, _)| if *reverse { b.cmp(a) } else { a.cmp(b) });
            Ok(Box::new(own.into_iter().peekable()))
        };
        let own = match run
            .scope
            .overlay
            .touches(access.table)
            .then(|| run.compute(own_rows))
            .transpose()?
        {
            Some(None) => return Ok(Next::Pending),
            own => own.flatten(),
        };
        let range =
            Range { index: access.index, key, reverse: *reverse, bounds: None, rows: *first_rows };
        let mut reading = Reading {
            range,
            wait: Wait::Nothing,
            prefix: Prefix { is_complete: true, ..Prefix::default() },
            offset: 0,
            last_offset: 0,
            _lease: None,
            span,
            has_entered: false,
            own,
            recorded: Recorded::Part(None),
        };
        // A table that the transaction itself made has no other rows.
        if self.scan.is_limited && run.scope.records_ranges() || reading.record_all(self.scan, run)
        {
            reading.ask(self.scan, run)?;
        }
        Ok(Next::Row(reading))
    }
}

/// The sort keys that `bounds` and `ties` allow in the `columns` after `key`, unless they allow none.
pub(super) fn span_of(
    key: &Key,
    (columns, bounds, ties): (&[SortKey], &Bounds, &Ties),
    context: &Context,
) -> Result<Option<(Key, Key)>> {
    let (mut start, mut end) = key.span_of_values();
    for (bound, is_least) in [(&bounds.least, true), (&bounds.most, false)] {
        let Some(bound) = bound else { continue };
        let is_start = is_least != columns[0].descending;
        let values = [bound].into_iter().chain(&ties[usize::from(!is_start)]);
        let (mut edge, mut is_included) = (key.clone(), true);
        for (nth, ((value, may_equal), by)) in values.zip(columns).enumerate() {
            let value = value.eval(&[], context)?;
            match (value.is_null(), nth) {
                (true, 0) => return Ok(None),
                (true, _) => break,
                (false, _) => edge.push_sorted(&value, by.descending, by.nulls_first),
            }
            is_included = *may_equal;
        }
        match (is_start, is_included) {
            (true, true) => start = edge,
            (true, false) => start = edge.past(),
            (false, true) => end = edge.past(),
            (false, false) => end = edge,
        }
    }
    Ok((start < end).then_some((start, end)))
}

impl Scan {
    /// Pushes its columns of a packed row.
    pub(super) fn pick(&self, row: &[u8], out: &mut Vec<Value>) {
        PackedRow::pick(row, &self.columns, &self.order.missing, out);
    }

    /// All its rows at `key`, if it has at most one and that can be told without waiting. This spares a cursor.
    pub(super) fn only_row(&self, key: Key, run: &mut Run) -> Option<Prefix> {
        let Access { table, index, .. } = self.access;
        (self.is_single && run.scope.is_stored(table) && !run.scope.overlay.touches(table))
            .then_some(())?;
        let range = Range::head(index, key, self.first_rows);
        // A cursor meets any error or wait again, and knows what to do.
        let prefix = match run.among_siblings(self, &range.key).ok()? {
            Some(Poll::Ready(prefix)) => prefix,
            Some(Poll::Pending) => return None,
            None => run.scope.shared.snapshot.at_hand(&range)?,
        };
        (prefix.is_complete && run.scope.record_read(&self.access, &range.key)).then_some(prefix)
    }
}

/// The key that `access` reads, unless it has a NULL that matches nothing.
pub(super) fn key_of(access: &Access, run: &Run, params: &[Value]) -> Result<Option<Key>> {
    let (mut key, context) = (Key::EMPTY, run.context(params));
    for (expr, null_safe) in &access.key {
        let value = match expr {
            Expr::Param(number) => Cow::Borrowed(&params[*number]),
            _ => Cow::Owned(expr.eval(&[], &context)?),
        };
        if value.is_null() && !null_safe {
            return Ok(None);
        }
        key.push(&value);
    }
    Ok(Some(key))
}

impl Reading {
    /// Records a read of all that it may give, and says whether the snapshot has its table at all.
    fn record_all(&mut self, scan: &Scan, run: &Run) -> bool {
        self.recorded = Recorded::All;
        match self.span.as_deref().filter(|_| run.scope.records_ranges()).cloned() {
            Some((start, end)) => {
                run.scope.record_range(
                    &scan.access,
                    &self.range.key,
                    KeyRange { start, end },
                    None,
                );
                true
            }
            None => run.scope.record_read(&scan.access, &self.range.key),
        }
    }

    /// Records a read of all that it gives up to the row with the sort key `last`.
    fn record_up_to(&mut self, last: Key, scan: &Scan, run: &Run) {
        let Recorded::Part(earlier) = &mut self.recorded else { return };
        let mut part = match self.span.as_deref().cloned() {
            Some((start, end)) => KeyRange { start, end },
            None => KeyRange::of(&self.range.key),
        };
        if scan.reverse {
            part.start = last
        } else {
            part.end = last.past()
        }
        let earlier = earlier.replace(Box::new(part.clone())).map(|earlier| *earlier);
        run.scope.record_range(&scan.access, &self.range.key, part, earlier);
    }

    /// Asks for `self.range`.
    fn ask(&mut self, scan: &Scan, run: &mut Run) -> Result<()> {
        let prefix = match run.among_siblings(scan, &self.range.key)? {
            Some(Poll::Ready(prefix)) => Some(prefix),
            Some(Poll::Pending) => {
                self.wait = Wait::Siblings;
                return Ok(());
            }
            None => run.scope.shared.snapshot.at_hand(&self.range),
        };
        match prefix {
            Some(prefix) => return self.receive(prefix, run),
            None => self.wait = Wait::Rows(run.request_range(self.range.clone())),
        }
        Ok(())
    }

    fn receive(&mut self, prefix: Prefix, run: &Run) -> Result<()> {
        (self.wait, self._lease) = (Wait::Nothing, None);
        self._lease =
            run.charge(prefix.rows.heap_size() + self.range.key.heap_size())?.map(Box::new);
        // A longer head starts with the same bytes as the shorter one, so reading goes on where it was.
        // It can be no longer after all, if its rows are large.
        let is_longer_head = self.range.bounds.is_none();
        if is_longer_head && prefix.rows.len() <= self.prefix.rows.len() && !prefix.is_complete {
            self.range.rows = MAX_HEAD_ROWS;
            return Ok(());
        }
        self.offset = if is_longer_head { self.offset } else { 0 };
        self.prefix = prefix;
        Ok(())
    }

    /// Asks for the rows after those that have come, all of which have been read.
    fn ask_for_more(&mut self, scan: &Scan, run: &mut Run) -> Result<()> {
        let has_started = self.span.is_none() || self.has_entered;
        let rows = self.prefix.rows.len().max(self.range.rows) * HEAD_GROWTH;
        if self.range.bounds.is_none() && has_started && self.range.rows < MAX_HEAD_ROWS {
            self.range.rows = rows.min(MAX_HEAD_ROWS);
        } else {
            self.range.bounds = self.span.clone();
            if has_started {
                let last = self.prefix.rows.next_at(&mut { self.last_offset }).expect("one came");
                self.range = self.range.after(&scan.order.key(last));
                self.range.rows = rows.min(PAGE_ROWS);
            }
        }
        self.ask(scan, run)
    }

    /// Moves up to the next row of the snapshot that is within the span. Says whether there is one, or
    /// `None` if that cannot be told yet.
    fn seek(&mut self, scan: &Scan, run: &mut Run) -> Result<Option<bool>> {
        loop {
            if let Wait::Siblings = self.wait {
                self.ask(scan, run)?;
            }
            match &self.wait {
                Wait::Nothing => {}
                Wait::Rows(ticket) if let Some(prefix) = ticket.get() => {
                    self.receive(prefix.clone(), run)?;
                }
                Wait::Rows(_) | Wait::Siblings => return Ok(None),
            }
            if run.must_yield() {
                return Ok(None);
            }
            let mut next = self.offset;
            let Some(row) = self.prefix.rows.next_at(&mut next) else {
                if self.prefix.is_complete {
                    return Ok(Some(false));
                }
                self.ask_for_more(scan, run)?;
                continue;
            };
            let mut is_wanted = true;
            if let Some((start, end)) = self.span.as_deref() {
                let bounded = 1 + scan.ties[0].len().max(scan.ties[1].len());
                let key = scan.order.prefix(row, scan.access.key.len() + bounded);
                let (is_below, is_above) = (key < *start, key >= *end);
                if if scan.reverse { is_below } else { is_above } {
                    return Ok(Some(false));
                }
                is_wanted = !is_below && !is_above;
                self.has_entered |= is_wanted;
            }
            if is_wanted && !(self.own.is_some() && run.scope.hides(scan.access.table, row)) {
                return Ok(Some(true));
            }
            (self.last_offset, self.offset) = (self.offset, next);
        }
    }
}

impl Cursor for ScanCursor<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        if self.reading.is_none() {
            if run.must_yield() {
                return Ok(Next::Pending);
            }
            self.reading = match self.start(run)? {
                Next::Row(reading) => Some(reading),
                Next::End => None,
                Next::Pending => return Ok(Next::Pending),
            };
        }
        let (Some(reading), scan) = (&mut self.reading, self.scan) else { return Ok(Next::End) };
        let Some(has_row) = reading.seek(scan, run)? else { return Ok(Next::Pending) };
        let mut next = reading.offset;
        let stored = reading.prefix.rows.next_at(&mut next).filter(|_| has_row);
        let comes_first = |(key, _): &(Key, PackedRow)| {
            stored.is_none_or(|stored| (*key < scan.order.key(stored)) != scan.reverse)
        };
        if let Some((key, row)) = reading.own.as_mut().and_then(|own| own.next_if(comes_first)) {
            scan.pick(row.as_bytes(), out);
            reading.record_up_to(key, scan, run);
            return Ok(Next::Row(()));
        }
        let is_recorded = matches!(reading.recorded, Recorded::All);
        let Some(row) = stored else {
            if !is_recorded {
                reading.record_all(scan, run);
            }
            return Ok(Next::End);
        };
        scan.pick(row, out);
        if !is_recorded {
            reading.record_up_to(scan.order.key(row), scan, run);
        }
        (reading.last_offset, reading.offset) = (reading.offset, next);
        Ok(Next::Row(()))
    }
}
