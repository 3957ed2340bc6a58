//! An entry's changes to rows, in the form in which they travel and are held.
//!
//! Every worker gets every change, and has a use for few. So changes stay encoded, a table's side by
//! side, and are picked by the [`Digest`] of a column: that says which shard a row is in, and stands
//! for its value in any filter. Digests are worked out when first asked for, and then serve the store
//! and the cells. A table's changes keep their order; that between tables means nothing.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::OnceLock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_types::{Change, Digest, Key, PackedRow, TableId};

use crate::{Catalog, Table};

/// What the length of a row of under 256 MiB takes.
const MAX_LENGTH_BYTES: usize = 4;

/// The changes of one entry.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Changes(Vec<Run>);

/// Those of one table.
#[derive(Clone, Serialize, Deserialize)]
struct Run {
    table: TableId,
    count: usize,
    /// [`Sides`], one after another.
    #[serde(with = "weir_types::shared")]
    bytes: Bytes,
    #[serde(skip)]
    guide: OnceLock<Guide>,
}

/// A row before and after. No packed row is empty, so that stands for none.
type Sides<'a> = [&'a [u8]; 2];

#[derive(Clone)]
struct Guide {
    /// For each row, twice the offset of its change, plus its side.
    places: Box<[u32]>,
    /// For each column, its digest in each row.
    digests: Box<[OnceLock<Box<[Digest]>>]>,
}

/// The rows that an entry takes from one table or adds to it, numbered in order.
#[derive(Clone, Copy)]
pub struct ChangedRows<'a> {
    /// The table, as it is after the entry.
    pub table: &'a Table,
    run: &'a Run,
    guide: &'a Guide,
}

impl Changes {
    /// How many there are.
    pub fn len(&self) -> usize {
        self.0.iter().map(|run| run.count).sum()
    }

    /// How many bytes their rows take.
    pub fn size(&self) -> usize {
        self.0.iter().map(|run| run.bytes.len()).sum()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The tables that they are of.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.0.iter().map(|run| run.table)
    }

    /// Each of those, with how many changes it has.
    pub fn counts(&self) -> impl Iterator<Item = (TableId, usize)> {
        self.0.iter().map(|run| (run.table, run.count))
    }

    /// Every change. Its rows share the memory of all their table's.
    pub fn iter(&self) -> impl Iterator<Item = Change> {
        self.0.iter().flat_map(|run| run.sides().map(|(_, sides)| run.change(sides)))
    }

    /// The changed rows of each table that is `wanted`. `catalog` must be the one after the entry.
    pub fn by_table<'a>(
        &'a self,
        catalog: &'a Catalog,
        wanted: impl Fn(TableId) -> bool,
    ) -> impl Iterator<Item = ChangedRows<'a>> {
        let runs = self.0.iter().filter(move |run| wanted(run.table));
        runs.filter_map(|run| Some(run.rows(catalog.table(run.table)?)))
    }

    /// The changed rows of one `table`, which must be as it is after the entry.
    pub fn of<'a>(&'a self, table: &'a Table) -> Option<ChangedRows<'a>> {
        self.0.iter().find(|run| run.table == table.id).map(|run| run.rows(table))
    }
}

impl FromIterator<Change> for Changes {
    fn from_iter<I: IntoIterator<Item = Change>>(changes: I) -> Self {
        // A buffer that grew would be held twice over while it did.
        let (changes, mut sizes) = (Vec::from_iter(changes), BTreeMap::<TableId, usize>::new());
        for Change { table, before, after } in &changes {
            let rows = before.iter().chain(after).map(|row| row.as_bytes().len());
            *sizes.entry(*table).or_default() += rows.sum::<usize>() + 2 * MAX_LENGTH_BYTES;
        }
        let empty = |(table, size)| (table, (0, Vec::with_capacity(size)));
        let mut runs = BTreeMap::from_iter(sizes.into_iter().map(empty));
        for Change { table, before, after } in changes {
            let sides: Sides =
                [&before, &after].map(|row| row.as_ref().map_or(&[][..], PackedRow::as_bytes));
            let (count, bytes) = runs.entry(table).or_default();
            *count += 1;
            for row in sides {
                *bytes = postcard::to_extend(&row.len(), std::mem::take(bytes)).expect("a length");
                bytes.extend_from_slice(row);
            }
        }
        let run = |(table, (count, bytes))| Run {
            table,
            count,
            bytes: Bytes::from(bytes),
            guide: OnceLock::new(),
        };
        Self(runs.into_iter().map(run).collect::<Vec<Run>>())
    }
}

impl PartialEq for Changes {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl fmt::Debug for Changes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl Run {
    fn rows<'a>(&'a self, table: &'a Table) -> ChangedRows<'a> {
        ChangedRows { table, run: self, guide: self.guide.get_or_init(|| self.guide(table)) }
    }

    /// The change at `offset`, and where the next one is.
    fn sides_at(&self, offset: usize) -> (Sides<'_>, usize) {
        let (sides, rest) =
            postcard::take_from_bytes(&self.bytes[offset..]).expect("a whole change");
        (sides, self.bytes.len() - rest.len())
    }

    /// Each change, with its offset.
    fn sides(&self) -> impl Iterator<Item = (usize, Sides<'_>)> {
        let mut next = 0;
        (0..self.count).map(move |_| {
            let (sides, end) = self.sides_at(next);
            (std::mem::replace(&mut next, end), sides)
        })
    }

    fn row(&self, bytes: &[u8]) -> PackedRow {
        PackedRow::from_bytes(self.bytes.slice_ref(bytes))
    }

    fn change(&self, sides: Sides) -> Change {
        let [before, after] = sides.map(|row| (!row.is_empty()).then(|| self.row(row)));
        Change { table: self.table, before, after }
    }

    fn guide(&self, table: &Table) -> Guide {
        let mut places = Vec::with_capacity(self.count);
        for (offset, sides) in self.sides() {
            let present = (0..2).filter(|&side| !sides[side].is_empty());
            places
                .extend(present.map(|side| u32::try_from(2 * offset + side).expect("under 2 GiB")));
        }
        Guide {
            places: places.into(),
            digests: table.columns.iter().map(|_| OnceLock::new()).collect(),
        }
    }
}

impl<'a> ChangedRows<'a> {
    /// The rows' numbers.
    pub fn numbers(&self) -> std::ops::Range<usize> {
        0..self.guide.places.len()
    }

    /// The digest of `column` in each row.
    #[inline]
    pub fn digests(&self, column: usize) -> &'a [Digest] {
        let digest = |number| Digest::of(self.key(number, column).as_bytes());
        self.guide.digests[column].get_or_init(|| self.numbers().map(digest).collect())
    }

    /// The key of one `column` of a row.
    #[inline]
    pub fn key(&self, number: usize, column: usize) -> Key {
        self.table.key_of_column(self.bytes(number), column)
    }

    /// A row, with -1 if it is taken away and 1 if it is added.
    pub fn row(&self, number: usize) -> (PackedRow, i64) {
        (self.run.row(self.bytes(number)), self.sign(number))
    }

    /// That sign alone.
    pub fn sign(&self, number: usize) -> i64 {
        if self.place(number).1 == 0 { -1 } else { 1 }
    }

    /// The change that a row is one side of.
    pub fn change(&self, number: usize) -> Change {
        self.run.change(self.run.sides_at(self.place(number).0).0)
    }

    /// The changes that have a row among `numbers`, which ascend, each once.
    pub fn changes(self, numbers: impl Iterator<Item = usize>) -> impl Iterator<Item = Change> {
        let mut last = None;
        numbers.filter_map(move |number| {
            let offset = self.place(number).0;
            (last.replace(offset) != Some(offset)).then(|| self.change(number))
        })
    }

    /// A row, as it is packed.
    pub fn bytes(&self, number: usize) -> &'a [u8] {
        let (offset, side) = self.place(number);
        self.run.sides_at(offset).0[side]
    }

    fn place(&self, number: usize) -> (usize, usize) {
        let place = self.guide.places[number] as usize;
        (place / 2, place % 2)
    }
}
