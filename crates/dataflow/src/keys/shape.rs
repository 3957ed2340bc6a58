//! The ways in which an index is read, and the changes that reach its cells.

use std::sync::Arc;

use smallvec::SmallVec;
use weir_expr::{Expr, SortKey};
use weir_plan::{Catalog, Derivation, Groups, Index, Range, RowOrder};
use weir_types::{IndexId, Key, PackedRow, Position, RowCodec, TableId, Value, prefetch_all};

use super::difference::Difference;
use super::filter::{Family, Probe};
use super::ranking::CountRanking;

/// What a cell has of its key's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    First,
    Last,
    /// None. It ends when any of them changes, for the sake of reads that no head could serve.
    Any,
}

impl Part {
    /// The one that has the first rows of `range`, unless that does not start at its key's first.
    pub fn of(range: &Range) -> Option<Part> {
        range.bounds.is_none().then_some(if range.reverse { Part::Last } else { Part::First })
    }
}

/// A change to the rows of one key.
#[derive(Clone, Debug)]
pub enum Delta {
    /// A row that was taken away, and one that was added.
    Rows(Option<PackedRow>, Option<PackedRow>),
    /// What was added to a group. The cell has the group's old row, if it needs it.
    Group(Arc<Difference>),
    /// One that could not be worked out. The key becomes a hole.
    Unknown,
}

impl Delta {
    /// The change that undoes it.
    pub fn inverse(self) -> Delta {
        match self {
            Delta::Rows(before, after) => Delta::Rows(after, before),
            Delta::Group(difference) => Delta::Group(Arc::new(difference.negated())),
            Delta::Unknown => Delta::Unknown,
        }
    }

    /// About the memory that it takes.
    pub fn size(&self) -> usize {
        let rows = match self {
            Delta::Rows(before, after) => {
                before.iter().chain(after).map(|row| row.as_bytes().len()).sum()
            }
            Delta::Group(difference) => difference.size(),
            Delta::Unknown => 0,
        };
        size_of::<Patch>() + rows
    }
}

/// A change to one cell.
#[derive(Clone, Debug)]
pub struct Patch {
    pub key: Key,
    pub at: Position,
    pub delta: Delta,
}

impl Patch {
    /// About the memory that some `patches` take.
    pub fn size_of_all(patches: &[Patch]) -> usize {
        patches.iter().map(|patch| patch.delta.size()).sum()
    }
}

/// An index, the number of columns in a key, and a part.
pub type ShapeId = (IndexId, usize, Part);

/// One way in which a table or a materialization is read: the cells that differ only in the values of their keys.
#[derive(Debug)]
pub struct Shape {
    pub index: IndexId,
    /// How many columns its keys have.
    pub columns: usize,
    pub part: Part,
    pub table: TableId,
    pub probe: Probe,
    key: SmallVec<[usize; 2]>,
    /// Whether working out a change to one of its keys takes more than the changed rows.
    pub is_dear: bool,
    order: RowOrder,
    /// Present if the index is narrow.
    codec: Option<RowCodec>,
    /// Present if it is sparse.
    sieve: Option<Box<weir_plan::Sieve>>,
    /// The order of the rows within a cell.
    pub rank: RowOrder,
    /// Its groups, if a group's key says where its row belongs.
    placed_by_key: Option<Arc<Derivation>>,
    ranking: Option<CountRanking>,
}

impl Shape {
    pub fn new(index: &Index, columns: usize, part: Part, catalog: &Catalog) -> Shape {
        let order = RowOrder::of(index, catalog);
        let is_reversed = part == Part::Last;
        let directed = |by: &SortKey| SortKey {
            column: by.column,
            descending: by.descending != is_reversed,
            nulls_first: by.nulls_first != is_reversed,
        };
        let rank = RowOrder {
            columns: order.columns[columns..].iter().map(directed).collect(),
            missing: order.missing.clone(),
        };
        let table = catalog.table(index.table).expect("an index has a table");
        let (mut source, mut placed_by_key) = (table.id, None);
        if let Some(Derivation::Groups(groups)) = table.derivation.as_deref() {
            let used = if part == Part::Any { &order.columns[..columns] } else { &order.columns };
            let is_placed = used.iter().all(|by| by.column < groups.key.len());
            (source, placed_by_key) =
                (groups.source, table.derivation.clone().filter(|_| is_placed));
        }
        let sorted = Vec::from_iter(order.columns.iter().map(|by| by.column));
        let codec = index.held.as_deref().map(|held| RowCodec::new(&sorted, Some(held)));
        let is_dear =
            table.derivation.is_some() && (placed_by_key.is_none() || catalog.is_virtual(source));
        let origin =
            sorted[..columns].first().map_or(table.id, |&it| origin_of(table.id, it, catalog));
        let first = rank.columns.first().filter(|_| part != Part::Any);
        Shape {
            ranking: first
                .and_then(|&by| CountRanking::new(table.id, &sorted[..columns], by, catalog)),
            index: index.id,
            codec,
            sieve: index.sieve().cloned().map(Box::new),
            columns,
            part,
            table: table.id,
            probe: Probe::new(
                Family { table: origin, is_dear },
                (index.id, table.derivation.is_some()),
                columns << 2 | part as usize,
            ),
            key: sorted[..columns].into(),
            is_dear,
            order,
            rank,
            placed_by_key,
        }
    }

    /// Whether its index has a packed `row` of its table.
    #[inline]
    pub fn has(&self, row: &[u8]) -> bool {
        self.sieve.as_ref().is_none_or(|sieve| sieve.passes(|it| self.order.value(row, it)))
    }

    pub fn id(&self) -> ShapeId {
        (self.index, self.columns, self.part)
    }

    /// Present if its cells rank groups by a count. They too can take a [`Delta::Group`], but may then run short.
    pub fn ranking(&self) -> Option<&CountRanking> {
        self.ranking.as_ref()
    }

    /// Whether a [`Delta::Group`] is all that its cells ever need.
    pub fn takes_differences(&self) -> bool {
        self.placed_by_key.is_some()
    }

    /// Its groups, if so.
    pub fn groups(&self) -> Option<&Groups> {
        let Derivation::Groups(groups) = self.placed_by_key.as_deref()? else { return None };
        Some(groups)
    }

    /// The columns of its keys.
    pub fn key_columns(&self) -> impl Iterator<Item = usize> {
        self.key.iter().copied()
    }

    /// The column whose digest stands for a key, unless its one key is empty.
    pub fn first_column(&self) -> Option<usize> {
        self.key_columns().next()
    }

    /// The key of the cell that a row belongs to.
    pub fn key_of(&self, row: &[Value]) -> Key {
        Key::of(self.key_columns().map(|column| &row[column]))
    }

    /// That of the cell for the row with a `primary` key, which starts the row and has all those columns.
    pub fn key_within(&self, primary: &Key) -> Key {
        let mut key = Key::EMPTY;
        for column in self.key_columns() {
            key.extend(&Key::from_bytes(primary.columns().nth(column).expect("it has them all")));
        }
        key
    }

    /// Starts to load what patching a cell will read of it.
    pub fn prefetch(&self) {
        prefetch_all(&self.rank.columns);
        self.groups().inspect(|groups| prefetch_all(&groups.aggregates));
    }

    /// Where a row is among those of its cell.
    pub fn place_of(&self, row: &[Value]) -> Key {
        let mut place = Key::EMPTY;
        for by in &self.rank.columns {
            place.push_sorted(&row[by.column], by.descending, by.nulls_first);
        }
        place
    }

    /// The key of the cell that a packed row belongs to.
    pub fn key_of_packed(&self, row: &[u8]) -> Key {
        self.order.prefix(row, self.columns)
    }

    /// A row of the table, as its index gives it.
    pub fn narrowed(&self, row: PackedRow) -> PackedRow {
        let Some(codec) = &self.codec else { return row };
        let mut narrowed = Vec::new();
        codec.narrow(row.as_bytes(), &mut narrowed);
        PackedRow::from_bytes(narrowed)
    }

    /// Whether a cell has at most one row.
    pub fn is_single(&self) -> bool {
        self.rank.columns.is_empty()
    }
}

/// The lowest table from which a `column` of `table` is copied.
fn origin_of(table: TableId, column: usize, catalog: &Catalog) -> TableId {
    let lower = || match catalog.table(table)?.derivation.as_deref()? {
        Derivation::Groups(groups) => Some((groups.source, groups.key.get(column)?.as_column()?)),
        Derivation::Join(join) => {
            let mut all = join
                .parts
                .iter()
                .flat_map(|part| part.columns.iter().map(move |it| (part.table, it)));
            all.nth(column).and_then(|(table, expr)| Some((table, expr.as_column()?)))
        }
        Derivation::Pairs(pairs) => {
            let (side, expr) = pairs.carried(&Expr::Column(column))?;
            Some((pairs.sides[side].table, expr.as_column()?))
        }
    };
    lower().map_or(table, |(source, column)| origin_of(source, column, catalog))
}
