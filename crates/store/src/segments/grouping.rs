//! A materialization whose groups divide the lists of one index, as a count of each story's votes does.
//!
//! All its groups with one first column come from one list. So they are in that list's shard, and can be held as a segment of
//! their own, with an entry for each group. That is far smaller than the index, and a change is added to its group with no lookup.
//!
//! A group is *unknown* once it has lost its `min` or its `max`, has grown large, or has no value. It stays so until the segment is
//! loaded again. That is not absent: its readers get it in another way. A window changes with no write, so it is never held.

use std::sync::Arc;

use weir_expr::{Aggregate, Context, SortKey};
use weir_plan::{
    Catalog, Derivation, Given, Group, Groups, Index, Reduce, Route, Selection, Table, Way,
};
use weir_planted::Bug;
use weir_types::{IndexId, Key, PackedRow, Packer, Result, RowCodec, Value, fuel};

/// The value of a group that is unknown.
const UNKNOWN: &[u8] = &[];
/// A group whose row has more is unknown.
const MAX_ROW_BYTES: usize = 1 << 10;
/// What the expressions for one changed row may spend.
pub const CHANGE_FUEL: u64 = fuel::SLICE / 4;

pub struct Grouping {
    table: Arc<Table>,
    /// The index, and the columns that follow the first in each key that is read of it.
    pub source: IndexId,
    pub literals: Key,
    /// Makes the groups of some rows of that.
    pub selection: Arc<Selection>,
    /// The aggregates that a group has the state of, over the selection's projected row.
    linear: Vec<Aggregate>,
    codec: RowCodec,
}

impl Grouping {
    /// That of which `index` is the primary key, if there is one.
    pub fn of(index: &Index, catalog: &Catalog) -> Option<Grouping> {
        let table = catalog.table(index.table).filter(|table| table.primary == index.id)?;
        let groups = table.derivation.as_deref().and_then(Derivation::as_groups)?;
        let is_in_order =
            |(nth, &column): (usize, &usize)| index.sort_key(column) == SortKey::ascending(nth);
        (index.columns.len() == groups.key.len()
            && index.columns.iter().enumerate().all(is_in_order))
        .then_some(())?;
        let route = Route::new(catalog, table.id, &[0]);
        let Way::Groups(carried) = &route.way else { return None };
        let Route { way: Way::Index(access), selection, .. } = &*carried.route else {
            return None;
        };
        let Reduce::Aggregate { aggregates, .. } = &selection.reduce else { return None };
        let (Given::Pin(0), rest) = access.key.split_first()? else { return None };
        let literals =
            rest.iter().map(|it| if let Given::Literal(value) = it { Some(value) } else { None });
        let literals = Key::of(literals.collect::<Option<Vec<_>>>()?);
        (groups.window.is_none() || Bug::MirrorWindow.is_planted()).then(|| Grouping {
            table: table.clone(),
            source: access.index,
            literals,
            selection: selection.clone(),
            linear: aggregates.iter().filter(|it| !Groups::is_extreme(it)).cloned().collect(),
            codec: RowCodec::new(&index.columns, None),
        })
    }

    /// Whether `index` of `catalog` is still this one.
    pub fn is_of(&self, index: &Index, catalog: &Catalog) -> bool {
        catalog.table(index.table).is_some_and(|table| table.derivation == self.table.derivation)
    }

    fn groups(&self) -> &Groups {
        self.table
            .derivation
            .as_deref()
            .and_then(Derivation::as_groups)
            .expect("it was made of groups")
    }

    /// The key of the group of a row that the selection has `projected`.
    pub fn key_of(&self, projected: &[Value]) -> Key {
        Key::of(&projected[..self.groups().key.len()])
    }

    /// The packed row of the group that has a `value` under its `key`, unless that is unknown.
    #[inline]
    pub fn row<'a>(
        &self,
        key: &[u8],
        value: &'a [u8],
        buffer: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        (value != UNKNOWN).then(|| self.codec.decode(key, value, buffer))
    }

    /// The value of a whole `group` that the selection has made, under its `key`.
    pub fn value_of(&self, key: &[u8], group: Group) -> Vec<u8> {
        self.encoded(key, self.groups().row_of_selected(group).as_deref().ok())
    }

    /// Packs the rows of those of some whole `groups` that start with `key`, in their order or the `reverse`.
    pub fn pack(
        &self,
        mut groups: Vec<Group>,
        (key, reverse): (&Key, bool),
        rows: &mut Packer,
    ) -> Result<()> {
        if self.groups().key.len() > 1 {
            groups.retain(|group| group.key().as_bytes().starts_with(key.as_bytes()));
            groups.sort_by_cached_key(Group::key);
            reverse.then(|| groups.reverse());
        }
        groups
            .into_iter()
            .try_for_each(|group| self.groups().row_of_selected(group).map(|row| rows.pack(&row)))
    }

    fn encoded(&self, key: &[u8], row: Option<&[Value]>) -> Vec<u8> {
        let (mut packed, mut value) = (Vec::with_capacity(64), Vec::with_capacity(32));
        row.inspect(|row| PackedRow::append(row, &mut packed));
        if (1..=MAX_ROW_BYTES).contains(&packed.len()) {
            self.codec.encode(&packed, key.len(), &mut value);
        }
        value
    }

    /// The value that the group with `key` has once a `projected` row is added to it, or with a `diff` of -1 is taken away. A group of
    /// no rows has none.
    pub fn updated(
        &self,
        (key, old): (&[u8], Option<&[u8]>),
        projected: &[Value],
        diff: i64,
    ) -> Option<Vec<u8>> {
        let (groups, mut buffer) = (self.groups(), Vec::new());
        let old = match old.map(|value| self.row(key, value, &mut buffer)) {
            Some(None) => return Some(UNKNOWN.into()),
            old => old.flatten().map(|row| Vec::from_iter(PackedRow::values_of(row))),
        };
        let columns = &projected[..groups.key.len()];
        let mut group = old
            .as_ref()
            .map_or_else(|| Group::new(columns.into(), &self.linear), |row| groups.group_of(row));
        (group.rows + diff != 0).then_some(())?;
        let row = fuel::within(CHANGE_FUEL, || {
            group.update_spelled(columns, &self.linear, projected, diff).ok()?;
            let extremes =
                self.extremes(old.as_deref().map(|row| &row[columns.len()..]), projected, diff)?;
            groups.values(&group, extremes).ok()
        });
        Some(self.encoded(key, row.flatten().as_deref()))
    }

    /// Each `min` and `max` of a group whose aggregates had the `old` values, after such a change, unless one is lost by it.
    fn extremes(
        &self,
        old: Option<&[Value]>,
        projected: &[Value],
        diff: i64,
    ) -> Option<Vec<Value>> {
        let Reduce::Aggregate { aggregates, .. } = &self.selection.reduce else {
            unreachable!("it makes groups")
        };
        let extreme = |(nth, aggregate): (usize, &Aggregate)| {
            let old = old.map_or(&Value::Null, |values| &values[nth]);
            let best_with = |other: &Value| -> Result<Value> {
                let mut best = aggregate.insert_only_accumulator();
                best.add(other, 1);
                best.update(aggregate, projected, 1, &Context::default())?;
                best.finish(aggregate)
            };
            if diff > 0 {
                return best_with(old).ok();
            }
            let gone = best_with(&Value::Null).ok()?;
            let stays = gone.is_null() || gone.sql_cmp(old).is_ne();
            (stays || Bug::KeepLostExtremeInMirror.is_planted()).then(|| old.clone())
        };
        aggregates
            .iter()
            .enumerate()
            .filter(|(_, it)| Groups::is_extreme(it))
            .map(extreme)
            .collect()
    }
}
