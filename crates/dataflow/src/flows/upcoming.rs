//! The rows of tables that are about to cross the edges of windows.
//!
//! The window time moves far more often than every shard could be asked. So a window reads a *stretch* of its index
//! ahead of its edge, and the stream's changes keep that exact. A move then costs no lookup until the stretch is used up.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use weir_log::{Step, Stream};
use weir_plan::{KeyRange, Prefix, Range, RowOrder, StoredJoin};
use weir_types::{IndexId, Key, PackedRow, Position, TableId, fuel};

use crate::limits::{
    MAX_BRIDGED_STEPS, MAX_FOLLOWED_ROW_FUEL, MAX_STRETCH_CHANGES, MAX_STRETCHES,
    MAX_UPCOMING_BYTES, STRETCH_ROWS,
};

pub struct Upcoming {
    /// The latest first.
    stretches: Mutex<VecDeque<Stretch>>,
    stream: Stream,
}

/// The rows of an index within a span, at each of some positions.
struct Stretch {
    index: IndexId,
    /// The table whose changes reach it, and how, if the index is computed.
    table: TableId,
    projection: Option<StoredJoin>,
    order: RowOrder,
    span: KeyRange,
    positions: std::ops::RangeInclusive<Position>,
    /// The row that has each sort key from a position on, if any has.
    rows: BTreeMap<(Key, Position), Option<Box<[u8]>>>,
    bytes: usize,
}

impl Upcoming {
    pub fn new(stream: Stream) -> Upcoming {
        Upcoming { stretches: Mutex::default(), stream }
    }

    /// Keeps the first rows that a span of an index on disk has at `step`.
    pub fn keep(&self, range: &Range, step: &Step, prefix: &Prefix) {
        let (catalog, at) = (&step.state.catalog, step.position);
        let index = catalog.index(range.index).expect("it has been read");
        let (order, (start, end)) = (RowOrder::of(index, catalog), range.span());
        // Other rows may have the last one's value.
        let last = prefix.rows.iter().last().filter(|_| !prefix.is_complete);
        let projected = catalog.projected(index);
        let mut stretch = Stretch {
            index: index.id,
            table: projected.map_or(index.table, |(table, _)| table.id),
            projection: projected.map(|(_, projection)| projection.clone()),
            span: KeyRange { start, end: last.map_or(end, |row| order.prefix(row, 1)) },
            order,
            positions: at..=at,
            rows: BTreeMap::new(),
            bytes: 0,
        };
        prefix.rows.iter().for_each(|row| stretch.put(row, at, true));
        let mut all = self.stretches.lock();
        all.retain(|old| old.positions.end().0 + MAX_BRIDGED_STEPS > at.0);
        all.push_front(stretch);
        trim(&mut all);
    }

    /// All the rows of `range` `at` a position, if a stretch has them.
    pub fn get(&self, range: &Range, at: Position) -> Option<Prefix> {
        let ((start, end), mut all) = (range.bounds.as_deref()?, self.stretches.lock());
        let nth = all.iter().position(|Stretch { index, span, positions, .. }| {
            *index == range.index
                && span.start <= *start
                && *end <= span.end
                && *positions.start() <= at
        })?;
        let mut stretch = all.remove(nth)?;
        stretch.advance(at, &self.stream).filter(|()| *end <= stretch.span.end)?;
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
        let mut room = MAX_STRETCH_CHANGES;
        while *self.positions.end() < to {
            // The oldest step in the window may have lost its changes.
            let step = stream.at(self.positions.end().next())?;
            stream.at(*self.positions.end())?;
            // `TRUNCATE` and a load replace the index, and change rows that no entry tells of.
            step.state.catalog.index(self.index)?;
            let table = self.table;
            for rows in step.entry.changes.by_table(&step.state.catalog, |id| id == table) {
                room = room.checked_sub(rows.numbers().len())?;
                for number in rows.numbers() {
                    let (row, is_added) = (rows.bytes(number), rows.sign(number) > 0);
                    let Some(projection) = &self.projection else {
                        self.put(row, step.position, is_added);
                        continue;
                    };
                    let project = || projection.project(&rows.table.unpack(row));
                    if let Some(row) = fuel::attempt(MAX_FOLLOWED_ROW_FUEL, project)?.ok()? {
                        self.put(PackedRow::pack(&row).as_bytes(), step.position, is_added);
                    }
                }
            }
            self.positions = *self.positions.start()..=step.position;
        }
        // New rows may keep coming just ahead of the edge, and would never let it run out.
        if self.rows.len() > 4 * STRETCH_ROWS {
            let (first_dropped, _) = self.rows.keys().nth(2 * STRETCH_ROWS)?;
            let length = Key::column_length(first_dropped.as_bytes())?;
            self.span.end = Key::from_bytes(&first_dropped.as_bytes()[..length]);
            let dropped = self.rows.split_off(&(self.span.end.clone(), Position(0)));
            self.bytes -= dropped.values().map(bytes_of).sum::<usize>();
        }
        Some(())
    }

    fn put(&mut self, row: &[u8], at: Position, is_there: bool) {
        if self.span.contains(&self.order.prefix(row, 1)) {
            let kept = is_there.then(|| row.into());
            self.bytes += bytes_of(&kept);
            self.rows.insert((self.order.key(row), at), kept);
        }
    }
}

fn bytes_of(row: &Option<Box<[u8]>>) -> usize {
    2 * size_of::<(Key, Position, Box<[u8]>)>() + row.as_deref().map_or(0, <[u8]>::len)
}
