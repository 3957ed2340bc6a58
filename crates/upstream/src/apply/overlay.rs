//! What one commit does to one table: the upstream's changes, laid over the rows in the store.
//!
//! The log needs each row as it was, and the upstream sends only its key. It also leaves out long values that have not
//! changed. So the rows are looked up, by whichever index has the table's replica identity.

use std::sync::Arc;

use pg_walstream::{LogicalReplicationMessage as Decoded, TupleData};
use smallvec::SmallVec;
use weir_log::Step;
use weir_plan::{Index, Prefix, Range, RowOrder};
use weir_txn::Gateway;
use weir_types::{Change, HashMap, Key, PackedRow, Result, Value};

use super::feed::{Published, Relation, SentColumn};
use super::tables::Mirrored;
use super::{diverged, layout};
use crate::catalog::{Doubt, Identity, Shape};
use crate::limits::{CHANGE_BYTES, SEARCHED_BATCHES, batch_bytes};
use crate::mirror::identity_index;
use crate::rows::RowMaker;
use crate::unfit;
use crate::wire::malformed;

/// How many of the rows that share a key are fetched at once.
const PAGE_ROWS: usize = 64;

/// A change, with its values read.
pub struct Edit {
    /// The key of the row that it updates or deletes. If that is not enough to tell the row, its values too.
    old: Option<(Key, Vec<Value>)>,
    new: Option<Vec<Value>>,
    /// The primary key of `new`, if another row [may have it](Shape::may_confuse_keys) here.
    doubtful_key: Option<Key>,
    /// The columns of `new` that keep their old values.
    unchanged: Vec<usize>,
    /// How many of the rows with its old key have been compared with its old values.
    searched: usize,
}

/// The changes to one table.
pub struct Overlay {
    pub mirrored: Arc<Mirrored>,
    pub maker: RowMaker,
    primary: Arc<Index>,
    /// The index that rows are found by.
    finder: Arc<Index>,
    order: RowOrder,
    compares_whole_rows: bool,
    may_confuse_keys: bool,
    /// The generated columns whose values the stream has.
    given: Vec<usize>,
    layouts: Vec<Layout>,
    groups: HashMap<Key, Group>,
    /// About what it holds.
    pub bytes: usize,
    /// How much more it may compare in vain. Beyond that, a new copy costs less than the search.
    search_bytes: usize,
}

/// How to read the changes to a relation that may be of so many former shapes.
struct Layout {
    relation: Arc<Relation>,
    former_shapes: usize,
    /// The table's column for each of the relation's, unless that has been dropped since or is computed here.
    columns: Vec<Option<(usize, Option<Doubt>)>>,
    /// A row with the values of the columns that were added later.
    blank: Vec<Value>,
    /// Whether its replica identity was enough to find a row by.
    identifies_rows: bool,
}

/// The rows that have one key in the finder.
#[derive(Default)]
struct Group {
    rows: SmallVec<[Versions; 1]>,
    unread: Unread,
}

/// Which of a group's rows in the store have yet to be fetched.
#[derive(Default, PartialEq)]
enum Unread {
    #[default]
    All,
    After(Box<Key>),
    None,
}

/// A row as it is in the store, and as it is to be.
struct Versions {
    before: Option<PackedRow>,
    after: Option<PackedRow>,
}

impl Edit {
    /// The keys of the rows that have to be looked up for it.
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.old.iter().map(|(key, _)| key).chain(&self.doubtful_key)
    }
}

impl Overlay {
    pub fn new(mirrored: &Arc<Mirrored>, step: &Step, gateway: &Gateway) -> Result<Overlay> {
        let (Mirrored { table, shape, .. }, catalog) = (&**mirrored, &step.state.catalog);
        let primary = catalog.primary_key(table);
        let finder = match shape.identity() {
            Identity::None | Identity::PrimaryKey => primary,
            Identity::Key(_) | Identity::WholeRow => catalog
                .index_named(table.belongs.schema, &identity_index(shape))
                .filter(|index| index.table == table.id)
                .ok_or_else(|| diverged("the index that finds its rows has been dropped"))?,
        };
        let given = shape.columns.iter().filter(|it| it.is_generated && it.is_sent());
        Ok(Overlay {
            given: given.filter_map(|it| table.column_named(&it.name)).collect(),
            mirrored: mirrored.clone(),
            maker: RowMaker::new(table, catalog, gateway),
            primary: primary.clone(),
            finder: finder.clone(),
            order: RowOrder::of(finder, catalog),
            compares_whole_rows: shape.identity() == Identity::WholeRow,
            may_confuse_keys: finder.id == primary.id && shape.may_confuse_keys(),
            layouts: Vec::new(),
            groups: HashMap::default(),
            bytes: 0,
            search_bytes: SEARCHED_BATCHES * batch_bytes(gateway),
        })
    }

    fn layout(&self, relation: &Arc<Relation>, former: &[&Shape]) -> Result<Layout> {
        let Mirrored { table, shape, .. } = &*self.mirrored;
        let untraced = || diverged("its columns have changed in a way that cannot be traced");
        let traced = layout::trace(shape, former, relation.oid, relation.columns.len())
            .ok_or_else(untraced)?;
        let (mut blank, mut columns) = (self.maker.blank(), vec![None; traced.len()]);
        // The identity of a root says nothing of its partitions'.
        let (is_root, mut identifies_rows) =
            (shape.is_partitioned && relation.oid == shape.oid, shape.identity() != Identity::None);
        for column in shape.columns.iter().filter(|it| !it.is_generated || it.is_sent()) {
            let number = table.column_named(&column.name).ok_or_else(untraced)?;
            let Some(place) =
                traced.iter().position(|it| it.is_some_and(|it| it.number == column.number))
            else {
                blank[number] =
                    self.maker.read(number, column.missing.first().map(String::as_bytes))?;
                continue;
            };
            let SentColumn { name, type_oid, is_key } = &relation.columns[place];
            if former.is_empty() && **name != *column.name {
                return Err(untraced());
            } else if !column.prints_like(*type_oid) {
                return Err(diverged("a column has had another type"));
            }
            identifies_rows &= is_root
                || *is_key
                || column.is_generated
                || !self.compares_whole_rows && !self.finder.columns.contains(&number);
            columns[place] = Some((number, column.doubt.clone()));
        }
        Ok(Layout {
            relation: relation.clone(),
            former_shapes: former.len(),
            columns,
            blank,
            identifies_rows,
        })
    }

    /// Reads the values of a `change` to `relation`.
    pub fn read(&mut self, change: &Published, relation: &Arc<Relation>) -> Result<Edit> {
        let former = Vec::from_iter(self.mirrored.former_at(change.at.lsn));
        let fits =
            |it: &Layout| Arc::ptr_eq(&it.relation, relation) && it.former_shapes == former.len();
        let known = self.layouts.iter().position(fits);
        if known.is_none() {
            self.layouts.push(self.layout(relation, &former)?);
        }
        let layout = (&self.layouts[known.unwrap_or(self.layouts.len() - 1)], change.xid);
        let decoded = change.decode()?;
        let (old, new) = match &decoded {
            Decoded::Insert { tuple, .. } => (None, Some(tuple)),
            Decoded::Update { old_tuple, new_tuple, .. } => (old_tuple.as_ref(), Some(new_tuple)),
            Decoded::Delete { old_tuple, .. } => (Some(old_tuple), None),
            _ => return Err(malformed()),
        };
        let mut unchanged = Vec::new();
        let mut old = old.map(|tuple| self.values(tuple, layout, &mut Vec::new())).transpose()?;
        old.iter_mut().try_for_each(|row| self.maker.fill_hidden(row, &self.finder.columns))?;
        let new = new.map(|tuple| self.values(tuple, layout, &mut unchanged)).transpose()?;
        // An update that leaves the key alone has no old row.
        let keyed =
            old.as_ref().or(new.as_ref()).filter(|_| !matches!(decoded, Decoded::Insert { .. }));
        if keyed.is_some() && !layout.0.identifies_rows {
            return Err(diverged("it has had another replica identity"));
        }
        let key_of = |row: &Vec<Value>| Key::of(self.finder.columns.iter().map(|&it| &row[it]));
        let key = keyed.map(key_of);
        let doubtful_key = new.as_ref().filter(|_| self.may_confuse_keys).map(key_of);
        let old = old.filter(|_| self.compares_whole_rows).unwrap_or_default();
        Ok(Edit { old: key.map(|key| (key, old)), new, doubtful_key, unchanged, searched: 0 })
    }

    fn values(
        &self,
        tuple: &TupleData,
        (layout, xid): (&Layout, u32),
        unchanged: &mut Vec<usize>,
    ) -> Result<Vec<Value>> {
        if tuple.columns.len() != layout.columns.len() {
            return Err(diverged("a row has other columns than its table"));
        }
        let mut row = layout.blank.clone();
        for (field, column) in tuple.columns.iter().zip(&layout.columns) {
            match column {
                Some((column, _)) if field.is_unchanged() => unchanged.push(*column),
                Some((column, doubt)) if !field.is_null() => {
                    if doubt.as_ref().is_some_and(|it| it.covers(xid, field.as_bytes())) {
                        return Err(diverged("a new label may have had another's name"));
                    }
                    row[*column] = self.maker.read(*column, Some(field.as_bytes()))?
                }
                _ => {}
            }
        }
        Ok(row)
    }

    /// The next rows with `key` that the store has to be asked for, if any.
    pub fn unread(&self, key: &Key) -> Option<Range> {
        let all = || Range::head(self.finder.id, key.clone(), PAGE_ROWS);
        match self.groups.get(key).map_or(&Unread::All, |group| &group.unread) {
            Unread::All => Some(all()),
            Unread::After(last) => Some(all().after(last)),
            Unread::None => None,
        }
    }

    /// Takes the answer to what was [`unread`](Self::unread) of `key`.
    pub fn learn(&mut self, key: Key, prefix: &Prefix) {
        let group = self.groups.entry(key).or_default();
        for row in prefix.rows.iter() {
            self.bytes += row.len() + CHANGE_BYTES;
            if !prefix.is_complete {
                group.unread = Unread::After(Box::new(self.order.key(row)));
            }
            let row = Some(PackedRow::from_bytes(row.to_vec()));
            group.rows.push(Versions { before: row.clone(), after: row });
        }
        if prefix.is_complete {
            group.unread = Unread::None;
        }
    }

    /// Applies `edit`, unless it first needs rows that are [`unread`](Self::unread). Says whether it has.
    pub fn apply(&mut self, edit: &mut Edit) -> Result<bool> {
        if edit.doubtful_key.as_ref().is_some_and(|key| self.unread(key).is_some()) {
            return Ok(false);
        }
        let old = match &edit.old {
            Some((key, values)) => match self.take(key, values, &mut edit.searched)? {
                None => return Ok(false),
                found => found,
            },
            None => None,
        };
        let Some(row) = &mut edit.new else { return Ok(true) };
        for &column in &edit.unchanged {
            // An update that brings a row within a publication's filter is published as an insert.
            let old = old
                .as_ref()
                .ok_or_else(|| diverged("the upstream has left a long value out of a new row"))?;
            row[column] = self.order.value(old.as_bytes(), column);
        }
        let packed = self.maker.finish(row, &self.given, old.as_ref())?;
        self.bytes += packed.as_bytes().len() + CHANGE_BYTES;
        let key = Key::of(self.finder.columns.iter().map(|&column| &row[column]));
        let group = self.groups.entry(key).or_default();
        if self.finder.id == self.primary.id {
            // The upstream has seen to it that no other row has the key, or else that row has been fetched.
            group.unread = Unread::None;
            if let Some(only) = group.rows.first_mut() {
                let duplicate = only.after.replace(packed);
                return duplicate.map_or(Ok(true), |_| {
                    Err(diverged("the upstream has added a row that was here already"))
                });
            }
        }
        group.rows.push(Versions { before: None, after: Some(packed) });
        Ok(true)
    }

    /// Removes the row with `key`, and with these `values` if whole rows are compared. `None` if more must be fetched.
    fn take(
        &mut self,
        key: &Key,
        values: &[Value],
        searched: &mut usize,
    ) -> Result<Option<PackedRow>> {
        let Some(group) = self.groups.get_mut(key) else { return Ok(None) };
        let (table, is_complete) = (&self.maker.table, group.unread == Unread::None);
        if !values.is_empty() {
            let first = std::mem::replace(searched, group.rows.len());
            for versions in group.rows[first..].iter_mut().rev() {
                let Some(row) = versions.after.as_ref().map(PackedRow::as_bytes) else { continue };
                let mut published =
                    table.visible_columns().filter(|(_, it)| it.generated.is_none());
                // Of several equal rows, any will do.
                if published.all(|(column, _)| self.order.value(row, column) == values[column]) {
                    return Ok(versions.after.take());
                }
                let rest = self.search_bytes.checked_sub(row.len() + CHANGE_BYTES);
                self.search_bytes =
                    rest.ok_or_else(|| diverged("too many of its rows are alike"))?;
            }
        }
        let mut matches =
            group.rows.iter_mut().take_while(|_| values.is_empty()).filter(|it| it.after.is_some());
        match matches.next() {
            _ if !is_complete => Ok(None),
            Some(_) if matches.next().is_some() => Err(unfit(
                "two of its rows have the same replica identity",
            )
            .with_hint("Give the table a primary key, or its partitions REPLICA IDENTITY FULL.")),
            Some(found) => Ok(found.after.take()),
            None => Err(diverged("the upstream has changed a row that is not here")),
        }
    }

    /// Its net changes. Deletes come first, since another row may take the primary key that one gives up.
    pub fn take_changes(&mut self) -> Vec<Change> {
        let (table, rows) = (
            self.maker.table.id,
            std::mem::take(&mut self.groups).into_values().flat_map(|group| group.rows),
        );
        let changed = rows.filter(|row| row.before != row.after);
        let mut changes = Vec::from_iter(changed.map(|Versions { before, after }| Change {
            table,
            before,
            after,
        }));
        changes.sort_by_key(|change| change.after.is_some());
        changes
    }
}
