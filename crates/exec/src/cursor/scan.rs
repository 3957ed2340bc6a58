//! Reads an index in order, with the transaction's writes laid over it.
//!
//! A scan starts with the *head* of its key: the first few rows, which the worker caches. If more are
//! wanted it asks for a longer head, and past the longest for the rows after the last that it has seen.
//! Whatever comes, it goes on after the sort key of the last row that it has passed, and never by a count of rows.
//! A read is recorded before any row of it is given. Under a limit, that is only as far as the scan has come.

use std::borrow::Cow;
use std::iter::Peekable;
use std::task::Poll;

use weir_expr::{Context, Expr, SortKey};
use weir_plan::{KeyRange, Prefix, Range};
use weir_types::{Key, PackedRow, Result, Row, Value, fuel, prefetch_all};

use super::{Batch, Cursor, Next, Run, Ticket, row};
use crate::limits::{
    CHEAP_FUEL, HEAD_GROWTH, LARGE_HEAD_BYTES, MAX_COMPUTED_HEAD_ROWS, MAX_HEAD_ROWS,
    MAX_PREFETCHED_BYTES, PAGE_ROWS, PASSED_ROW_FUEL, ROW_FUEL,
};
use crate::scope::Scope;
use crate::step::{Access, Bounds, Scan, Ties};

pub(super) struct ScanCursor<'a> {
    scan: &'a Scan,
    params: Row,
    /// Absent until the first row is asked for.
    reading: Option<Reading>,
    /// The transaction's own rows that are yet to be given, if it has written to the table.
    own: Option<Box<OwnRows>>,
}

type OwnRows = Peekable<std::vec::IntoIter<(Key, PackedRow)>>;

/// The snapshot's rows of one key.
pub(super) struct Reading {
    /// What was last asked for.
    range: Range,
    wait: Wait,
    /// What came, how many rows and bytes of it have been read, and where the last of those rows starts.
    prefix: Prefix,
    passed: usize,
    offset: usize,
    last_offset: usize,
    /// Whether that is only the [first rows](weir_plan::Heads::first_rows) of what was asked for.
    pub is_short: bool,
    /// The sort keys that the bounds allow: from the first, and below the second.
    span: Option<Box<(Key, Key)>>,
    /// Whether a row within that span has been seen.
    has_entered: bool,
    /// Whether the transaction has replaced or deleted any rows of the table.
    is_overlaid: bool,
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
    /// It has yet to ask, or waits for the list of its [siblings](super::siblings), which may or may not have its row.
    Asking,
}

impl<'a> ScanCursor<'a> {
    pub fn new(scan: &'a Scan, params: Row) -> Self {
        ScanCursor { scan, params, reading: None, own: None }
    }

    /// Begins to read, unless no row can have the key.
    fn start(&mut self, run: &mut Run) -> Result<Next<()>> {
        let Scan { access, order, reverse, .. } = self.scan;
        let Some(key) = key_of(access, run, &self.params)? else { return Ok(Next::End) };
        if let Some(scope) = run.scope.filter(|scope| scope.overlay.touches(access.table)) {
            self.own = run.compute(|| {
                let rows = scope.own_rows(access.index, &key)?.into_iter();
                let packed = rows.map(|row| PackedRow::pack(&row));
                let mut own = Vec::from_iter(packed.map(|row| (order.key(row.as_bytes()), row)));
                own.sort_unstable_by(|(a, _), (b, _)| if *reverse { b.cmp(a) } else { a.cmp(b) });
                Ok(Box::new(own.into_iter().peekable()))
            })?;
            if self.own.is_none() {
                return Ok(Next::Pending);
            }
        }
        let reading = self.reading.insert(Reading::new(self.scan, key));
        reading.is_overlaid = self.own.is_some();
        Ok(if reading.begin(self.scan, &self.params, run)? { Next::Row(()) } else { Next::End })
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
        let is_computable = |(value, _): &&(Expr, bool)| {
            !value.can_fail()
                || fuel::within(CHEAP_FUEL, || value.eval(&[], context).is_ok()) == Some(true)
        };
        let Some(bound) = bound.as_ref().filter(is_computable) else { continue };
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
    #[inline(always)]
    pub(super) fn pick(&self, row: &[u8], out: &mut Batch) {
        out.values.pick(row, (&self.columns, &self.order.missing), |field| out.fields.push(field));
    }

    /// What it first asks for at `key`.
    #[inline(always)]
    pub(super) fn head(&self, key: Key) -> Range {
        Range { reverse: self.reverse, ..Range::head(self.access.index, key, self.first_rows) }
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
    /// The rows of `scan` at `key`. It is large, so it is put in its place before it [begins](Self::begin).
    #[inline(always)]
    pub fn new(scan: &Scan, key: Key) -> Reading {
        Reading {
            range: scan.head(key),
            wait: Wait::Nothing,
            prefix: Prefix { is_complete: true, ..Prefix::default() },
            passed: 0,
            offset: 0,
            last_offset: 0,
            is_short: false,
            span: None,
            has_entered: false,
            is_overlaid: false,
            recorded: Recorded::All,
        }
    }

    /// Finds its span and records its read. Says whether its bounds allow any row.
    #[inline]
    pub fn begin(&mut self, scan: &Scan, params: &[Value], run: &Run) -> Result<bool> {
        if let Some(bounds) = &scan.bounds {
            let edges = (&scan.order.columns[scan.access.key.len()..], bounds, &scan.ties);
            self.span = span_of(&self.range.key, edges, &run.context(params))?.map(Box::new);
            if self.span.is_none() {
                return Ok(false);
            }
            // Only a cached answer gains by a head, which may be far from the first row that is wanted.
            if scan.has_start() && run.scope.is_some() && !scan.access.is_virtual {
                self.range.bounds = self.span.clone();
            }
        }
        self.open(scan, run);
        Ok(true)
    }

    #[inline]
    fn open(&mut self, scan: &Scan, run: &Run) {
        self.recorded = Recorded::Part(None);
        // A table that the transaction itself made has no other rows.
        if scan.is_limited && run.range_recorder().is_some() || self.record_all(scan, run) {
            self.wait = Wait::Asking;
        }
    }

    /// A part of the rows of a scan that [turns](super::turning): those of a span within a key, in some direction. It has begun.
    pub fn of_part(
        scan: &Scan,
        (key, span, reverse): (Key, (Key, Key), bool),
        is_overlaid: bool,
        run: &Run,
    ) -> Reading {
        let is_head = if reverse { span.1 == key.past() } else { span.0 == key };
        let mut reading = Reading { is_overlaid, ..Reading::new(scan, key) };
        if span.0 < span.1 {
            reading.span = Some(Box::new(span));
            reading.range.reverse = reverse;
            reading.range.bounds = reading.span.clone().filter(|_| !is_head);
            reading.open(scan, run);
        }
        reading
    }

    /// Its key, if it is ready to [receive](Self::receive) its first head.
    #[inline]
    pub fn unasked(&self) -> Option<&Key> {
        matches!(self.wait, Wait::Asking).then_some(&self.range.key)
    }

    pub fn held_bytes(&self) -> usize {
        let coming = match &self.wait {
            Wait::Rows(ticket) => ticket.get().map_or(0, |prefix| prefix.rows.heap_size()),
            _ => 0,
        };
        self.prefix.rows.heap_size() + coming + self.range.key.heap_size()
    }

    /// Records a read of all that it may give, and says whether the snapshot has its table at all.
    #[inline]
    fn record_all(&mut self, scan: &Scan, run: &Run) -> bool {
        self.recorded = Recorded::All;
        match (run.range_recorder(), self.span.as_deref()) {
            (Some(scope), Some((start, end))) => {
                let range = KeyRange { start: start.clone(), end: end.clone() };
                scope.record_range(&scan.access, &self.range.key, range, None);
                true
            }
            _ => run.record_read(&scan.access, &self.range.key),
        }
    }

    /// Records a read of all that it gives up to the row with the sort key `last`.
    fn record_up_to(&mut self, last: Key, scan: &Scan, run: &Run) {
        let Recorded::Part(earlier) = &mut self.recorded else { return };
        let mut part = match self.span.as_deref().cloned() {
            Some((start, end)) => KeyRange { start, end },
            None => KeyRange::of(&self.range.key),
        };
        if self.range.reverse {
            part.start = last
        } else {
            part.end = last.past()
        }
        let earlier = earlier.replace(Box::new(part.clone())).map(|earlier| *earlier);
        let scope = run.range_recorder().expect("only then is a part recorded");
        scope.record_range(&scan.access, &self.range.key, part, earlier);
    }

    /// Asks for `self.range`.
    fn ask(&mut self, scan: &Scan, run: &mut Run) {
        let prefix = match run.among_siblings(scan, &self.range.key) {
            Some(Poll::Ready(row)) => {
                Some(Prefix { rows: row.into_iter().collect(), is_complete: true })
            }
            Some(Poll::Pending) => return self.wait = Wait::Asking,
            None => run.at_hand(&self.range),
        };
        match prefix {
            Some(prefix) => self.receive(prefix, scan),
            None => self.wait = Wait::Rows(run.request_range(self.range.clone())),
        }
    }

    /// Goes on with `prefix`, which may begin anywhere up to the next row that is wanted.
    #[inline]
    pub fn receive(&mut self, prefix: Prefix, scan: &Scan) {
        self.wait = Wait::Nothing;
        let repeated = if self.passed > 0 { self.repeated_in(&prefix, scan) } else { 0 };
        // A longer head can be no longer after all, if its rows are large. The next request then has bounds.
        if repeated == prefix.rows.len() && !prefix.is_complete {
            self.range.rows = self.range.rows.max(MAX_HEAD_ROWS);
            return;
        }
        (self.prefix, self.passed, self.offset) = (prefix, 0, 0);
        (0..repeated).for_each(|_| self.pass());
    }

    /// How many of the first rows of `prefix` do not come after the last row that it has passed.
    fn repeated_in(&self, prefix: &Prefix, scan: &Scan) -> usize {
        let last = scan.order.key(self.row());
        let is_repeated = |row: &&[u8]| {
            let key = scan.order.key(row);
            if self.range.reverse { key >= last } else { key <= last }
        };
        prefix.rows.iter().take_while(is_repeated).count()
    }

    /// Moves past the next row, which has come.
    #[inline]
    fn pass(&mut self) {
        (self.last_offset, self.passed) = (self.offset, self.passed + 1);
        self.prefix.rows.next_at(&mut self.offset);
    }

    /// The last row that it has passed, and any that follow.
    #[inline]
    pub fn row(&self) -> &[u8] {
        self.prefix.rows.starting_at(self.last_offset)
    }

    /// The most rows to ask for at a time. Each page of a scan with no key asks every shard, so it had best be long,
    /// and be no more than will be given.
    fn page_rows(&self, run: &Run) -> usize {
        if !self.range.key.is_empty()
            || self.prefix.rows.is_empty()
            || !run.is_plentiful(8 * Range::MAX_MERGED_BYTES)
        {
            return PAGE_ROWS;
        }
        let row_bytes = self.prefix.rows.heap_size().div_ceil(self.prefix.rows.len());
        (Range::MAX_MERGED_BYTES / row_bytes).clamp(PAGE_ROWS, 8 * PAGE_ROWS)
    }

    /// Asks for the rows after those that have come, all of which have been read.
    fn ask_for_more(&mut self, scan: &Scan, run: &mut Run) {
        if std::mem::take(&mut self.is_short) {
            return self.ask(scan, run);
        }
        let has_started = self.span.is_none() || self.has_entered;
        let rows = self.prefix.rows.len().max(self.range.rows) * HEAD_GROWTH;
        if self.range.bounds.is_none() && has_started && self.range.rows < MAX_HEAD_ROWS {
            self.range.rows = rows.min(MAX_HEAD_ROWS);
        } else if self.range.bounds.is_none()
            && scan.is_computed_whole
            && self.range.rows < MAX_COMPUTED_HEAD_ROWS
            && self.prefix.rows.heap_size() < LARGE_HEAD_BYTES
        {
            self.range.rows = MAX_COMPUTED_HEAD_ROWS;
        } else {
            self.range.bounds = self.span.clone();
            if has_started {
                self.range = self.range.after(&scan.order.key(self.row()));
                self.range.rows = rows.min(self.page_rows(run));
            } else if self.range.rows == MAX_COMPUTED_HEAD_ROWS {
                self.range.rows = scan.first_rows;
            }
        }
        self.ask(scan, run);
    }

    /// Moves up to the next row of the snapshot that is within the span. Says whether there is one, or
    /// `None` if that cannot be told yet.
    #[inline]
    fn seek(&mut self, scan: &Scan, run: &mut Run) -> Option<bool> {
        loop {
            if let Wait::Asking = self.wait {
                self.ask(scan, run);
            }
            match &self.wait {
                Wait::Nothing => {}
                Wait::Rows(ticket) => self.receive(ticket.get()?.clone(), scan),
                Wait::Asking => return None,
            }
            let has_row = self.passed < self.prefix.rows.len();
            if !has_row && self.prefix.is_complete {
                return Some(false);
            }
            if run.must_yield_after(PASSED_ROW_FUEL) {
                return None;
            }
            if !has_row {
                self.ask_for_more(scan, run);
                continue;
            }
            let row = || self.prefix.rows.starting_at(self.offset);
            let mut is_wanted = true;
            if let Some((start, end)) = self.span.as_deref() {
                let bounded = 1 + scan.ties[0].len().max(scan.ties[1].len());
                let key = match scan.turns.is_empty() {
                    true => scan.order.prefix(row(), scan.access.key.len() + bounded),
                    false => scan.order.key(row()),
                };
                fuel::count(PASSED_ROW_FUEL + key.heap_size() as u64);
                let (is_below, is_above) = (key < *start, key >= *end);
                if if self.range.reverse { is_below } else { is_above } {
                    return Some(false);
                }
                is_wanted = !is_below && !is_above;
            }
            let hides = |scope: &Scope| scope.hides(scan.access.table, row());
            let is_hidden = is_wanted && self.is_overlaid && run.scope.is_some_and(hides);
            self.has_entered |= is_wanted;
            if is_wanted && !is_hidden {
                return Some(true);
            }
            self.pass();
        }
    }

    /// Passes the next row of the snapshot that is within the span, and gives it.
    #[inline]
    pub fn advance(&mut self, scan: &Scan, run: &mut Run) -> Next<&[u8]> {
        match self.seek(scan, run) {
            Some(has_row) => self.take(has_row, scan, run),
            None => Next::Pending,
        }
    }

    /// Likewise, once it has [sought](Self::seek) that.
    #[inline]
    fn take(&mut self, has_row: bool, scan: &Scan, run: &Run) -> Next<&[u8]> {
        let is_recorded = matches!(self.recorded, Recorded::All);
        if !has_row {
            if !is_recorded {
                self.record_all(scan, run);
            }
            return Next::End;
        }
        self.pass();
        if !is_recorded {
            self.record_up_to(scan.order.key(self.row()), scan, run);
        }
        Next::Row(self.row())
    }

    /// Pushes up to `most` of the rows that have come, all of which are wanted, and says how many.
    fn give_plainly(&mut self, scan: &Scan, run: &Run, out: &mut Batch, most: usize) -> usize {
        let (rows, mut count) = (&self.prefix.rows, 0);
        let most = most.min(rows.len() - self.passed);
        if most > 1 {
            let bytes = (most * (rows.heap_size() / rows.len() + 1)).min(MAX_PREFETCHED_BYTES);
            prefetch_all(&rows.as_bytes()[self.offset..rows.heap_size().min(self.offset + bytes)]);
        }
        while count < most && (count == 0 || !run.is_full(out)) {
            self.pass();
            scan.pick(self.row(), out);
            count += 1;
        }
        fuel::count(PASSED_ROW_FUEL * count as u64);
        count
    }
}

impl Cursor for ScanCursor<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        if self.reading.is_none() {
            row!(self.start(run));
        }
        let (reading, scan) = (self.reading.as_mut().expect("it has started"), self.scan);
        let Some(has_row) = reading.seek(scan, run) else { return Ok(Next::Pending) };
        if let Some(own) = &mut self.own {
            let stored =
                has_row.then(|| scan.order.key(reading.prefix.rows.starting_at(reading.offset)));
            let comes_first = |(key, _): &(Key, PackedRow)| {
                stored.is_none_or(|stored| (*key < stored) != scan.reverse)
            };
            if let Some((key, row)) = own.next_if(comes_first) {
                fuel::count(ROW_FUEL);
                scan.pick(row.as_bytes(), out);
                reading.record_up_to(key, scan, run);
                return Ok(Next::Row(1));
            }
        } else if has_row && reading.span.is_none() && matches!(reading.recorded, Recorded::All) {
            return Ok(Next::Row(reading.give_plainly(scan, run, out, most)));
        }
        Ok(reading.take(has_row, scan, run).map(|row| {
            scan.pick(row, out);
            1
        }))
    }

    fn held_bytes(&self) -> usize {
        self.reading.as_ref().map_or(0, Reading::held_bytes)
    }
}
