//! Reads an index in an order whose directions, or places for NULL, are not the index's own.
//!
//! An index of `(a, b)` has the order `a DESC, b` if it is read backwards, and each run of rows that tie in `a` is turned
//! around. A short run is sorted here. A long one is read again from its other end, so a page never costs a whole run.

use std::cmp::Reverse;

use weir_plan::RowOrder;
use weir_types::{Key, PackedRow, Result, Row, Value, fuel};

use super::scan::{Reading, key_of, span_of};
use super::{Batch, Cursor, Next, Run, give, row};
use crate::limits::{MAX_SORTED_TIES, ROW_FUEL};
use crate::step::{Scan, Turn};

/// Sort keys of the index: from the first, and below the second.
type Span = (Key, Key);

/// Rows as they are to be given, each with its place in the wanted order. The next is the last.
type Queue = Vec<(Key, Row)>;

pub(super) struct TurningCursor<'a> {
    scan: &'a Scan,
    params: Row,
    /// Absent until the first row is asked for.
    walk: Option<Walk>,
    own: Queue,
}

/// The snapshot's rows.
struct Walk {
    wanted: RowOrder,
    is_overlaid: bool,
    /// One for each of the scan's turns, down to that of the run which is being read.
    levels: Vec<Level>,
    ready: Queue,
}

/// The rows that tie up to the column of one turn.
struct Level {
    /// The key that they are asked for by.
    key: Key,
    /// What is left to read, the next last. The `reading` is of that one.
    spans: Vec<Span>,
    reading: Option<Reading>,
    /// The latest rows, and the start of their sort keys, in which they tie up to the next turn.
    tied: Queue,
    shared: Key,
}

impl Level {
    /// For the rows within `span`, whose sort keys all begin with `start`.
    fn new(scan: &Scan, turn: &Turn, start: &Key, span: Span) -> Level {
        let mut spans = vec![span.clone()];
        if turn.moves_nulls {
            let (by, mut null) = (scan.order.columns[turn.place], start.clone());
            null.push_sorted(&Value::Null, by.descending, by.nulls_first);
            spans = vec![(null.clone(), null.past()), start.span_of_values()];
            if by.nulls_first == turn.reverse {
                spans.reverse();
            }
        }
        let within = |(from, to): Span| (from.max(span.0.clone()), to.min(span.1.clone()));
        // The first column names a shard, and is never reordered.
        let columns = scan.access.key.len().max(1).min(turn.place);
        let mut length = 0;
        for _ in 0..columns {
            length += Key::column_length(&start.as_bytes()[length..]).expect("a whole column");
        }
        Level {
            key: Key::from_bytes(&start.as_bytes()[..length]),
            spans: spans.into_iter().map(within).collect(),
            reading: None,
            tied: Vec::new(),
            shared: Key::EMPTY,
        }
    }
}

fn placed(scan: &Scan, wanted: &RowOrder, row: &[u8]) -> (Key, Row) {
    let values: Row = scan.columns.iter().map(|&column| wanted.value(row, column)).collect();
    fuel::count(ROW_FUEL + values.heap_size() as u64);
    (wanted.key(row), values)
}

fn queued(mut rows: Queue) -> Queue {
    rows.sort_unstable_by(|(a, _), (b, _)| Reverse(a).cmp(&Reverse(b)));
    rows
}

impl Walk {
    /// Reads until a row is ready or there are no more, and says whether it has got that far.
    fn read_on(&mut self, scan: &Scan, run: &mut Run) -> bool {
        while self.ready.is_empty() {
            let depth = self.levels.len();
            let Some(level) = self.levels.last_mut() else { break };
            let turn = &scan.turns[depth - 1];
            let Some(span) = level.spans.last_mut() else {
                self.ready = queued(std::mem::take(&mut level.tied));
                self.levels.pop();
                continue;
            };
            let reading = level.reading.get_or_insert_with(|| {
                let part = (level.key.clone(), span.clone(), turn.reverse);
                Reading::of_part(scan, part, self.is_overlaid, run)
            });
            let row = match reading.advance(scan, run) {
                Next::Row(row) => row,
                Next::Pending => return false,
                Next::End => {
                    level.reading = None;
                    level.spans.pop();
                    continue;
                }
            };
            let Some(next) = scan.turns.get(depth) else {
                self.ready.push(placed(scan, &self.wanted, row));
                break;
            };
            let shared = scan.order.prefix(row, next.place);
            if shared != level.shared {
                (self.ready, level.shared) = (queued(std::mem::take(&mut level.tied)), shared);
            }
            level.tied.push(placed(scan, &self.wanted, row));
            if level.tied.len() > MAX_SORTED_TIES {
                let (start, end) = (level.shared.clone(), level.shared.past());
                let ties = (start.clone().max(span.0.clone()), end.clone().min(span.1.clone()));
                if turn.reverse {
                    span.1 = start.clone();
                } else {
                    span.0 = end;
                }
                (level.reading, level.tied) = (None, Vec::new());
                self.levels.push(Level::new(scan, next, &start, ties));
            }
        }
        true
    }
}

impl<'a> TurningCursor<'a> {
    pub fn new(scan: &'a Scan, params: Row) -> Self {
        TurningCursor { scan, params, walk: None, own: Vec::new() }
    }

    /// Begins to read, unless no row can have the key and be within the bounds.
    fn start(&mut self, run: &mut Run) -> Result<Next<()>> {
        let scan @ Scan { access, order, bounds, ties, turns, .. } = self.scan;
        let Some(key) = key_of(access, run, &self.params)? else { return Ok(Next::End) };
        let span = match bounds {
            None => Some((key.clone(), key.past())),
            Some(bounds) => {
                let edges = (&order.columns[access.key.len()..], bounds, ties);
                span_of(&key, edges, &run.context(&self.params))?
            }
        };
        let Some(span) = span else { return Ok(Next::End) };
        let wanted = RowOrder { columns: Turn::order(turns, &order.columns), ..order.clone() };
        let written = run.scope.filter(|scope| scope.overlay.touches(access.table));
        if let Some(scope) = written {
            let own = run.compute(|| {
                let rows = scope.own_rows(access.index, &key)?.into_iter();
                let place = |row: Row| placed(scan, &wanted, PackedRow::pack(&row).as_bytes());
                Ok(queued(rows.map(place).collect()))
            })?;
            let Some(own) = own else { return Ok(Next::Pending) };
            self.own = own;
        }
        let levels = vec![Level::new(scan, &turns[0], &key, span)];
        self.walk =
            Some(Walk { wanted, is_overlaid: written.is_some(), levels, ready: Vec::new() });
        Ok(Next::Row(()))
    }
}

impl Cursor for TurningCursor<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, _: usize) -> Result<Next> {
        if self.walk.is_none() {
            row!(self.start(run));
        }
        let walk = self.walk.as_mut().expect("it has started");
        // That records the read up to the next stored row, and so up to any own row before it.
        if !walk.read_on(self.scan, run) {
            return Ok(Next::Pending);
        }
        let comes_first = |own: &mut (Key, Row)| walk.ready.last().is_none_or(|it| own.0 < it.0);
        let next = self.own.pop_if(comes_first).or_else(|| walk.ready.pop());
        Ok(next.map_or(Next::End, |(_, row)| give(&row, out)))
    }

    fn held_bytes(&self) -> usize {
        let bytes = |rows: &Queue| -> usize {
            rows.iter().map(|(key, row)| key.heap_size() + row.heap_size()).sum()
        };
        let of_level =
            |it: &Level| bytes(&it.tied) + it.reading.as_ref().map_or(0, Reading::held_bytes);
        let of_walk = |it: &Walk| bytes(&it.ready) + it.levels.iter().map(of_level).sum::<usize>();
        self.walk.as_ref().map_or(0, of_walk)
    }
}
