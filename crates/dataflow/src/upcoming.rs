//! The rows of tables that are about to cross the edges of windows.
//!
//! The window time moves far more often than every shard could be asked. So a window reads a *stretch* of its index
//! ahead of its edge, and the stream's changes keep that exact. A move then costs no lookup until the stretch is used up.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use weir_log::{Step, Stream};
use weir_plan::{KeyRange, Prefix, Range, RowOrder};
use weir_types::{IndexId, Key, PackedRows, Position, TableId};

use crate::limits::{MAX_BRIDGED_STEPS, MAX_STRETCH_ROWS, MAX_STRETCHES, MAX_UPCOMING_BYTES};

/// The latest first.
#[derive(Default)]
pub struct Upcoming(Mutex<VecDeque<Stretch>>);

/// The rows of an index within a span, at each of some positions.
struct Stretch {
    index: IndexId,
    table: TableId,
    order: RowOrder,
    span: KeyRange,
    positions: std::ops::RangeInclusive<Position>,
    /// The row that has each sort key from a position on, if any has.
    rows: BTreeMap<(Key, Position), Option<Box<[u8]>>>,
    bytes: usize,
}

impl Upcoming {
    /// Keeps all the rows that `range` has at `step`, if it is a span of a table's index.
    pub fn keep(&self, range: &Range, step: &Step, pages: &[PackedRows]) {
        let (catalog, at) = (&step.state.catalog, step.position);
        let index = catalog.index(range.index).filter(|index| !catalog.is_virtual(index.table));
        let (Some(index), Some((start, end))) = (index, range.bounds.as_deref().cloned()) else {
            return;
        };
        if pages.iter().map(PackedRows::len).sum::<usize>() > MAX_STRETCH_ROWS {
            return;
        }
        let mut stretch = Stretch {
            index: index.id,
            table: index.table,
            order: RowOrder::of(index, catalog),
            span: KeyRange { start, end },
            positions: at..=at,
            rows: BTreeMap::new(),
            bytes: 0,
        };
        pages.iter().flat_map(PackedRows::iter).for_each(|row| stretch.put(row, at, true));
        let mut all = self.0.lock();
        all.retain(|old| old.positions.end().0 + MAX_BRIDGED_STEPS > at.0);
        all.push_front(stretch);
        trim(&mut all);
    }

    /// All the rows of `range` `at` a position, if a stretch has them.
    pub fn get(&self, range: &Range, at: Position, stream: &Stream) -> Option<Prefix> {
        let ((start, end), mut all) = (range.bounds.as_deref()?, self.0.lock());
        let nth = all.iter().position(|Stretch { index, span, positions, .. }| {
            *index == range.index
                && span.start <= *start
                && *end <= span.end
                && *positions.start() <= at
        })?;
        let mut stretch = all.remove(nth)?;
        stretch.advance(at, stream)?;
        let versions = stretch.rows.range((start.clone(), Position(0))..(end.clone(), Position(0)));
        let versions = Vec::from_iter(versions.filter(|((_, since), _)| *since <= at));
        let latest =
            versions.chunk_by(|a, b| a.0.0 == b.0.0).filter_map(|it| it.last()?.1.as_deref());
        let prefix = Prefix { rows: latest.collect(), is_complete: true };
        all.push_front(stretch);
        trim(&mut all);
        Some(prefix)
    }
}

fn trim(all: &mut VecDeque<Stretch>) {
    let mut bytes = 0;
    let fits = |stretch: &&Stretch| (bytes += stretch.bytes, bytes <= MAX_UPCOMING_BYTES).1;
    all.truncate(all.iter().take(MAX_STRETCHES).take_while(fits).count());
}

impl Stretch {
    /// Takes in the changes up to a position, unless they are gone or too many.
    fn advance(&mut self, to: Position, stream: &Stream) -> Option<()> {
        let mut room = MAX_STRETCH_ROWS;
        while *self.positions.end() < to {
            // The oldest step in the window may have lost its changes.
            let step = stream.at(self.positions.end().next())?;
            stream.at(*self.positions.end())?;
            let table = self.table;
            for rows in step.entry.changes.by_table(&step.state.catalog, |id| id == table) {
                room = room.checked_sub(rows.numbers().len())?;
                for number in rows.numbers() {
                    if self.span.contains(&self.order.prefix(rows.bytes(number), 1)) {
                        self.put(rows.bytes(number), step.position, rows.sign(number) > 0);
                    }
                }
            }
            self.positions = *self.positions.start()..=step.position;
        }
        Some(())
    }

    fn put(&mut self, row: &[u8], at: Position, is_there: bool) {
        self.bytes += 2 * (size_of::<(Key, Position, Box<[u8]>)>() + row.len());
        self.rows.insert((self.order.key(row), at), is_there.then(|| row.into()));
    }
}
