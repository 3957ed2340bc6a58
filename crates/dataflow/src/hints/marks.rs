//! Tells when the rows of a key may last have changed, though nobody was following it.
//!
//! The rows of most keys depend only on the rows of one table that have the same values in some columns. Each changed
//! row leaves its position at two places, by a hash of those values. A mark too many costs a lookup. A mark too few is
//! a wrong answer.

use smallvec::SmallVec;
use weir_plan::{Catalog, ChangedRows, Derivation};
use weir_types::{Digest, IndexId, Key, Position, TableId};

const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
const LINE_MARKS: usize = 8;

/// What the keys of one length of one index depend on.
#[derive(Clone)]
pub struct Scope {
    pub table: TableId,
    /// The columns of that table, in order, each with the column of the key that it equals.
    columns: SmallVec<[(usize, usize); 2]>,
}

/// A hash of a table, some of its columns and their values.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Spot(u64);

impl Scope {
    /// That of keys with so many columns of `index`, unless they depend on several tables, on all of one, or on the time.
    pub fn of(index: IndexId, length: usize, catalog: &Catalog) -> Option<Scope> {
        let index = catalog.index(index).filter(|index| index.ready)?;
        let mut columns =
            SmallVec::from_iter(index.columns.get(..length)?.iter().copied().zip(0..));
        let mut table = catalog.table(index.table)?;
        while let Some(derivation) = table.derivation.as_deref() {
            let (source, values) = match derivation {
                Derivation::Groups(it) if it.window.is_none() => (it.source, &it.key),
                _ => table.projection().map(|it| (it.parts[0].table, &it.parts[0].columns))?,
            };
            let lower =
                |&(column, nth): &(usize, usize)| Some((values.get(column)?.as_column()?, nth));
            columns = columns.iter().filter_map(lower).collect();
            table = catalog.table(source)?;
        }
        columns.sort_unstable();
        (!columns.is_empty()).then_some(Scope { table: table.id, columns })
    }

    /// Whether changed rows have the same spots in both.
    pub fn is_like(&self, other: &Scope) -> bool {
        let [ours, theirs] = [self, other].map(|it| it.columns.iter().map(|(column, _)| column));
        self.table == other.table && ours.eq(theirs)
    }

    #[inline]
    pub fn spot_of_row(&self, rows: ChangedRows, number: usize) -> Spot {
        self.spot(|column, _| rows.digests(column)[number])
    }

    pub fn spot_of_key(&self, key: &Key) -> Spot {
        self.spot(|_, nth| Digest::of(key.columns().nth(nth).expect("it has that length")))
    }

    #[inline]
    fn spot(&self, digest: impl Fn(usize, usize) -> Digest) -> Spot {
        Spot(self.columns.iter().fold(u64::from(self.table.0), |hash, &(column, nth)| {
            (hash.rotate_left(29) ^ column as u64 ^ digest(column, nth).0).wrapping_mul(SPREAD)
        }))
    }
}

#[derive(Clone, Default)]
#[repr(align(64))]
struct Line([Position; LINE_MARKS]);

#[derive(Default)]
pub struct Marks {
    lines: Box<[Line]>,
    /// Anything may have changed here.
    everywhere: Position,
}

impl Marks {
    pub fn new(bytes: usize) -> Marks {
        let lines = vec![Line::default(); bytes.div_ceil(size_of::<Line>())].into();
        Marks { lines, everywhere: Position(0) }
    }

    #[inline]
    fn places(&self, Spot(hash): Spot) -> (usize, [usize; 2]) {
        let line = ((hash >> 32) * self.lines.len() as u64) >> 32;
        (line as usize, [29, 26].map(|shift| (hash >> shift) as usize % LINE_MARKS))
    }

    /// Notes a change `at` a position, which is not before any other that it has been told of.
    #[inline]
    pub fn mark(&mut self, spot: Spot, at: Position) {
        let (line, places) = self.places(spot);
        places.into_iter().for_each(|place| self.lines[line].0[place] = at);
    }

    pub fn mark_all(&mut self, at: Position) {
        self.everywhere = at;
    }

    /// A position after which nothing has changed at `spot`.
    #[inline]
    pub fn last(&self, spot: Spot) -> Position {
        let (line, [first, second]) = self.places(spot);
        let Line(marks) = &self.lines[line];
        marks[first].min(marks[second]).max(self.everywhere)
    }
}
