//! The incremental operators: from a transaction's changes to those of the stored tables above them.
//!
//! Changes flow from tables through [groups](groups) and [joins](join), in the order in which the stored
//! tables were made, so each operator sees the final changes of all its sources. An operator's state is
//! its own stored rows. It holds none itself, but asks for the few that a change touches.
//!
//! [`derive`] is a pure function of the changes and the answers to its questions. A gateway calls it
//! with answers from its snapshot. If one of those has changed by the time that the transaction reaches
//! the log, the leader calls it again with the newer answer, so writers of one hot count do not conflict.

mod groups;
mod join;
mod window;

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use weir_plan::{Catalog, Corrections, Derivation, Fact, Question, Table, WindowTime};
use weir_types::{Change, HashMap, Key, PackedRow, Row, TableId, Value, fuel};

pub use crate::groups::is_same_group;
pub use crate::join::{MAX_REFERRERS, join_row};
pub use crate::window::crossing;

/// A transaction may change this many rows of a stored table for each row of its own, and [`SPARE_ROWS`] more.
const ROWS_PER_CHANGE: usize = 16;
const SPARE_ROWS: usize = 2 * MAX_REFERRERS;
/// The most that it may change in all. Beyond this, building them again is no dearer.
const MAX_ROWS: usize = 100_000;
/// The most bytes of all the rows that go to the log together: its own changes, those that follow from
/// them, and the questions and answers that it took.
pub const MAX_BYTES: usize = 48 << 20;

/// The most memory that [`derive`] takes for the rows that it unpacks, which can be far larger than packed ones.
const MAX_UNPACKED_BYTES: usize = 48 << 20;
/// A row of a table that is packed in less than this is unpacked whole, which is quicker than choosing its columns.
const SHORT_ROW_BYTES: usize = 128;

/// Answers a question, or gives `None` if it cannot yet.
pub type Facts<'a> = dyn FnMut(&Question) -> Option<Fact> + 'a;

/// Why changes could not be derived.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Some questions went unanswered. As many were asked as could be without their answers.
    Unanswered,
    /// This stored table cannot follow the changes, and must be suspended: one of its expressions fails,
    /// or too much of it would change.
    Unfit(TableId),
    /// The rows that it has unpacked take more memory than it was given.
    Full,
}

/// A row before and after, with a value for every column of its table.
type Delta = (Option<Row>, Option<Row>);

/// The changed rows of each table, by primary key.
type Deltas = BTreeMap<TableId, BTreeMap<Key, Delta>>;

/// The changes to stored tables that follow from some changes, corrections and a move of the window time, the
/// corrections included. Suspended tables are left alone, as are those to `skip`.
pub fn derive(
    catalog: &Catalog,
    own: (&[Change], Option<&Corrections>, &WindowTime),
    skip: &[TableId],
    facts: &mut Facts,
) -> Result<Vec<Change>, Stop> {
    let mut flow = Flow::new(catalog, own, MAX_UNPACKED_BYTES);
    flow.advance(skip, facts).map(|()| flow.derived)
}

/// A call of [`derive`] that can go on once more questions have been answered. A stored table that has
/// had all its answers is not looked at again.
pub struct Flow<'a> {
    catalog: &'a Catalog,
    corrections: Option<&'a Corrections>,
    time: &'a WindowTime,
    own_rows: usize,
    /// The stored tables that have yet to take in the changes of their sources.
    due: BTreeSet<TableId>,
    deltas: Deltas,
    old_rows: OldRows,
    /// The changes so far. Those of a table's sources are all here before it asks anything.
    pub derived: Vec<Change>,
}

/// The old rows that have been given. Each is asked for, unpacked and counted once.
struct OldRows {
    rows: HashMap<(TableId, Key), Option<Row>>,
    /// What counts against [`MAX_BYTES`] so far: these rows with their keys, the searches, and all the changes.
    bytes: usize,
    unpacker: Unpacker,
}

/// Unpacks the rows that a flow holds, and counts them.
struct Unpacker {
    /// For each table of SQL, the columns that matter to its stored tables, and what older rows have in each column.
    wanted: BTreeMap<TableId, (Vec<usize>, Vec<Value>)>,
    bytes: usize,
    max_bytes: usize,
}

impl Unpacker {
    fn is_full(&self) -> bool {
        self.bytes > self.max_bytes
    }

    /// A row of `table`. A column that no stored table reads may be left NULL.
    fn unpack(&mut self, catalog: &Catalog, table: &Table, packed: &PackedRow) -> Row {
        let packed = packed.as_bytes();
        let row = if table.derivation.is_some() || packed.len() < SHORT_ROW_BYTES {
            table.unpack(packed)
        } else {
            let (wanted, missing) = self.wanted.entry(table.id).or_insert_with(|| {
                let above = catalog.derived_from(table.id).iter();
                let above = above.filter_map(|&id| catalog.table(id)?.derivation.as_ref());
                let mut read = BTreeSet::from_iter(above.flat_map(|it| it.columns_of(table.id)));
                read.extend(&catalog.primary_key(table).columns);
                (Vec::from_iter(read), table.columns.iter().map(|c| c.missing.clone()).collect())
            });
            let (mut picked, mut row) = (Vec::new(), vec![Value::Null; table.columns.len()]);
            PackedRow::pick(packed, wanted, missing, &mut picked);
            wanted.iter().zip(picked).for_each(|(&column, value)| row[column] = value);
            row.into()
        };
        self.bytes += row.heap_size();
        row
    }
}

impl<'a> Flow<'a> {
    /// One that has derived nothing yet, and may hold about `max_bytes` of unpacked rows.
    pub fn new(
        catalog: &'a Catalog,
        (changes, corrections, time): (&[Change], Option<&'a Corrections>, &'a WindowTime),
        max_bytes: usize,
    ) -> Self {
        let mut unpacker = Unpacker { wanted: BTreeMap::new(), bytes: 0, max_bytes };
        let mut deltas = Deltas::new();
        for change in changes.iter().filter(|change| !catalog.derived_from(change.table).is_empty())
        {
            let table = catalog.table(change.table).expect("a stored table's sources exist");
            if unpacker.is_full() {
                break;
            }
            let mut unpack = |row: &Option<_>| Some(unpacker.unpack(catalog, table, row.as_ref()?));
            let delta = (unpack(&change.before), unpack(&change.after));
            let row = delta.0.as_ref().or(delta.1.as_ref()).expect("a change has a row");
            let key = row.key(&catalog.primary_key(table).columns);
            deltas.entry(table.id).or_default().insert(key, delta);
        }
        let above = |table: &TableId| catalog.derived_from(*table).iter().copied();
        let mut due: BTreeSet<TableId> = deltas.keys().flat_map(above).collect();
        due.extend(corrections.map(|corrections| corrections.table));
        if time.is_move() {
            due.extend(catalog.windows().map(|(id, ..)| id));
        }
        let corrected = corrections.map_or(&[][..], |corrections| &corrections.rows);
        let own = || changes.iter().chain(corrected).chain(&time.crossing);
        let bytes = own().map(bytes_of).sum();
        let old_rows = OldRows { rows: HashMap::default(), bytes, unpacker };
        let own_rows = own().count();
        Flow { catalog, corrections, time, own_rows, due, deltas, old_rows, derived: Vec::new() }
    }

    /// The memory of the rows that it has unpacked.
    pub fn unpacked_bytes(&self) -> usize {
        self.old_rows.unpacker.bytes
    }

    /// Derives all that it can. It may go on after [`Stop::Unanswered`], if `facts` keeps to its answers.
    pub fn advance(&mut self, skip: &[TableId], facts: &mut Facts) -> Result<(), Stop> {
        let Flow { catalog, corrections, time, own_rows, due, deltas, old_rows, derived } = self;
        if old_rows.unpacker.is_full() {
            return Err(Stop::Full);
        }
        let mut waiting = BTreeSet::new();
        // A stored table is younger than its sources, so the order of ids is one in which changes flow.
        while let Some(id) = due.pop_first() {
            let Some(table) = catalog.table(id).filter(|_| catalog.is_maintained(id)) else {
                continue;
            };
            let derivation = table.derivation.as_deref().expect("it is a stored table");
            if skip.contains(&id) {
                continue;
            }
            // A source that is itself waiting, or lies above one that is, has changes that are not known yet.
            if !waiting.is_empty() && !catalog.beneath(id).is_disjoint(&waiting) {
                waiting.insert(id);
                continue;
            }
            let corrections = corrections.filter(|c| c.table == id).map_or(&[][..], |c| &c.rows);
            let mut operator = Operator {
                catalog,
                table,
                deltas,
                facts,
                old_rows,
                search_bytes: 0,
                is_waiting: false,
            };
            // An operator cannot pause, so all of its rows together get the fuel of one.
            let outcome = fuel::for_row(|| match derivation {
                Derivation::Groups(groups) => operator.groups(groups, corrections, time),
                Derivation::Join(join) => operator.join(join, corrections),
            });
            if operator.old_rows.unpacker.is_full() {
                return Err(Stop::Full);
            }
            if operator.is_waiting {
                waiting.insert(id);
                continue;
            }
            old_rows.bytes += operator.search_bytes;
            let mut changed = outcome.ok_or(Stop::Unfit(id))?;
            changed.retain(|_, (before, after)| before != after);
            let pack = |row: &Option<Row>| row.as_deref().map(PackedRow::pack);
            for (old, new) in changed.values() {
                let change = Change { table: id, before: pack(old), after: pack(new) };
                old_rows.bytes += bytes_of(&change);
                if old_rows.bytes > MAX_BYTES {
                    break;
                }
                derived.push(change);
            }
            if changed.len() > ROWS_PER_CHANGE * *own_rows + SPARE_ROWS
                || derived.len() > MAX_ROWS
                || old_rows.bytes > MAX_BYTES
            {
                return Err(Stop::Unfit(id));
            }
            if !changed.is_empty() && !catalog.derived_from(id).is_empty() {
                due.extend(catalog.derived_from(id));
                deltas.insert(id, changed);
            }
        }
        *due = waiting;
        if due.is_empty() { Ok(()) } else { Err(Stop::Unanswered) }
    }
}

/// What the rows of a change take, packed.
pub fn bytes_of(change: &Change) -> usize {
    change.before.iter().chain(&change.after).map(|row| row.as_bytes().len()).sum()
}

/// One stored table, while its changes are derived. Its methods give `None` if it is unfit.
struct Operator<'a, 'f> {
    catalog: &'a Catalog,
    table: &'a Table,
    deltas: &'a Deltas,
    facts: &'a mut Facts<'f>,
    old_rows: &'a mut OldRows,
    /// What its questions that are not about one row take, with their answers.
    search_bytes: usize,
    /// Whether a question has gone unanswered. It then goes on only to ask the others.
    is_waiting: bool,
}

impl<'a> Operator<'a, '_> {
    fn ask(&mut self, question: &Question) -> Option<Fact> {
        let fact = (self.facts)(question);
        self.is_waiting |= fact.is_none();
        // The key of a search is sent twice: in the question, and as a read.
        self.search_bytes += match (question, &fact) {
            (Question::Referrers(.., key), Some(Fact::Referrers(keys))) => {
                [key, key].into_iter().chain(keys).map(|key| key.as_bytes().len()).sum()
            }
            (Question::Extreme(.., key), Some(Fact::Extreme(value))) => {
                2 * key.as_bytes().len() + value.heap_size()
            }
            _ => 0,
        };
        fact
    }

    /// The row of `table` with this primary key as it was before the transaction, if that is known.
    fn old_row(&mut self, table: TableId, key: &Key) -> Option<Option<Row>> {
        let entry = match self.old_rows.rows.entry((table, key.clone())) {
            Entry::Occupied(known) => return Some(known.get().clone()),
            Entry::Vacant(entry) => entry,
        };
        if self.old_rows.unpacker.is_full() {
            return None;
        }
        let row = match (self.facts)(&Question::Row(table, key.clone())) {
            Some(Fact::Row(row)) => row,
            Some(_) => unreachable!("a fact answers its question"),
            None => {
                self.is_waiting = true;
                return None;
            }
        };
        self.old_rows.bytes +=
            key.as_bytes().len() + row.as_ref().map_or(0, |row| row.as_bytes().len());
        let table = self.catalog.table(table).expect("a stored table's sources exist");
        let row = row.map(|row| self.old_rows.unpacker.unpack(self.catalog, table, &row));
        Some(entry.insert(row).clone())
    }

    /// The changed rows of a source.
    fn changes_of(&self, source: TableId) -> impl Iterator<Item = (&'a Key, &'a Delta)> + use<'a> {
        self.deltas.get(&source).into_iter().flatten()
    }
}

fn unpack(table: &Table, change: &Change) -> Delta {
    let unpack = |row: &Option<PackedRow>| Some(table.unpack(row.as_ref()?.as_bytes()));
    (unpack(&change.before), unpack(&change.after))
}
