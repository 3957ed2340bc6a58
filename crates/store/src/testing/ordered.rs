//! Ordered reads on any engine, against rows that are sorted by their values.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use weir_cluster::{ClusterState, Command};
use weir_expr::{SortKey, compare_rows};
use weir_plan::{Column, Index, Range, Table};
use weir_types::{IndexId, Key, PackedRow, Row, ShardId, TableId, Type, Value};

use crate::Engine;
use crate::engine::{Batch, Write};
use crate::history::Version;
use crate::keys::KEPT_BYTES;
use crate::layout::{Entry, Layout, Schema};
use crate::ordered::merge;
use crate::read::Budget;

const SHARDS: u16 = 3;
pub(crate) const TABLE: TableId = TableId(20_000);

/// The indexes of `(id, name, score)`, the primary key first.
pub(crate) fn indexes() -> Vec<Index> {
    let sorted = |column, descending, nulls_first| SortKey { column, descending, nulls_first };
    let shapes = [
        (vec![0], vec![]),
        (vec![1], vec![]),
        (vec![1, 2], vec![]),
        (vec![1, 2], vec![sorted(2, true, true)]),
        (vec![1, 2, 0], vec![sorted(2, false, true), sorted(0, true, true)]),
        (vec![2, 1], vec![sorted(1, true, false)]),
    ];
    let index =
        |((columns, reordered), id)| Index { reordered, ..Index::new(IndexId(id), TABLE, columns) };
    shapes.into_iter().zip(TABLE.0 + 1..).map(index).collect()
}

pub(crate) fn state() -> ClusterState {
    let columns = [("id", Type::Int8), ("name", Type::Text), ("score", Type::Int8)];
    let table = Table {
        id: TABLE,
        name: "t".into(),
        belongs: Default::default(),
        columns: columns.map(|(name, ty)| Column::new(name, ty)).into(),
        primary: indexes()[0].id,
        checks: vec![],
        foreign_keys: vec![],
        comment: None,
        derivation: None,
        options: vec![],
        is_shadow: false,
        followed: None,
        on_commit: Default::default(),
        first_id: None,
        default_collation: Default::default(),
        row_security: Default::default(),
    };
    let edits = indexes().into_iter().map(Into::into).chain([table.into()]).collect();
    let mut state = ClusterState::default();
    state.apply_command(&Command::Declare { base: 0, edits, migration: None });
    state
}

#[test]
fn a_new_schema_shares_the_layouts_that_did_not_change() {
    use weir_plan::{Edit, ObjectId};
    let mut state = state();
    let old = Schema::of(&state);
    let (kept, dropped) = (indexes()[0].id, indexes()[1].id);
    let edits = vec![Edit::Remove(ObjectId::Index(dropped))];
    state.apply_command(&Command::Declare { base: 1, edits, migration: None });
    let new = old.updated(&state);
    assert!(std::ptr::eq(old.index(kept).unwrap(), new.index(kept).unwrap()));
    assert!(old.has(dropped) && !new.has(dropped) && new.index(dropped).is_none());
    assert_eq!(new.indexes_of(TABLE).len(), indexes().len() - 1);
}

/// Each column has values of many lengths, some of them too long for the length that a key records.
pub(crate) fn random_row(random: &mut StdRng, id: i64) -> Row {
    let letters = ["a", "b", "\u{1}"].choose(random).unwrap();
    let name =
        Value::text(letters.repeat(*[0, 1, 2, 9, 252, 253, 254, 400].choose(random).unwrap()));
    // Some are long or nearly so, and differ only at their ends.
    let name = match *[0, 0, 0, 0, KEPT_BYTES - 3, KEPT_BYTES - 2, 3000].choose(random).unwrap() {
        0 => name,
        length => Value::text(letters.repeat(length) + &random.random_range(0..12).to_string()),
    };
    let score = Value::Int(*[i64::MIN, -300, -1, 0, 1, 255, 256, i64::MAX].choose(random).unwrap());
    let [name, score] =
        [name, score].map(|v| if random.random_bool(0.1) { Value::Null } else { v });
    [Value::Int(id.pow(5)), name, score].into_iter().collect()
}

/// What an `engine` has now, as a store of all of so many `shards`.
pub(super) fn version_of(engine: &dyn Engine, schema: &Arc<Schema>, shards: u16) -> Version {
    Version {
        placement: Arc::default(),
        rows: engine.snapshot(),
        schema: schema.clone(),
        shard_count: shards,
        is_dividing: false,
        shards: (0..shards).map(ShardId).collect(),
        debts: Arc::default(),
        backfilling: Vec::new(),
    }
}

/// All of a range, a prefix at a time, with the shards merged as a client merges them.
fn read(version: &Version, layout: &Layout, mut range: Range) -> Vec<Row> {
    let mut rows = Vec::new();
    loop {
        let shards = (0..SHARDS).map(ShardId);
        let parts =
            shards.filter(|&s| range.key.is_empty() || s == range.key.shard(SHARDS)).map(|shard| {
                version.reader(layout, shard).first_rows(&range, &mut Budget::new(0, 0, 0)).unwrap()
            });
        let prefix = merge(parts.collect(), &range, &layout.order);
        assert!(prefix.rows.len() <= range.rows);
        rows.extend(prefix.rows.iter().map(|row| layout.table.unpack(row)));
        if prefix.is_complete {
            return rows;
        }
        range = range.after(&layout.order.key(prefix.rows.iter().last().expect("one came")));
    }
}

/// Writes random rows to an empty `engine`, and checks random ranges of them.
pub fn compare(engine: &dyn Engine) {
    let (schema, mut random) = (Arc::new(Schema::of(&state())), StdRng::seed_from_u64(0));
    let mut rows = Vec::from_iter((-150..150).map(|id| random_row(&mut random, id)));
    let write = |row: &Row, is_put: bool| {
        let row = PackedRow::pack(row);
        for layout in schema.indexes_of(TABLE) {
            let mut entry = Entry::default();
            layout.locate(row.as_bytes(), SHARDS, &mut entry);
            layout.encode(row.as_bytes(), &mut entry);
            let Entry { key, value, .. } = entry;
            assert!(key.len() < KEPT_BYTES + 100, "a key of {} bytes", key.len());
            let write = if is_put { Write::Put(&key, &value) } else { Write::Delete(&key) };
            engine.write(&Batch::from_iter([write])).unwrap();
        }
    };
    // Some rows end up in files, some in memory, and some are deleted from each.
    for (nth, row) in rows.iter().enumerate() {
        write(row, true);
        if nth % 120 == 119 {
            engine.flush().unwrap();
        }
    }
    let gone = Vec::from_iter(rows.extract_if(.., |_| random.random_bool(0.2)));
    gone.iter().for_each(|row| write(row, false));
    let version = version_of(engine, &schema, SHARDS);

    let (mut found, all) = (0, [rows.clone(), gone].concat());
    for index in indexes().iter().cycle().take(1200) {
        let layout = schema.index(index.id).unwrap();
        let by = &layout.order.columns;
        let usual = by.iter().take_while(|key| **key == SortKey::ascending(key.column)).count();
        let (pinned, sample) = (random.random_range(0..=usual), all.choose(&mut random).unwrap());
        let shares_key = |row: &&Row| compare_rows(&by[..pinned], row, sample).is_eq();
        let mut expected = Vec::from_iter(rows.iter().filter(shares_key).cloned());
        expected.sort_by(|a, b| compare_rows(by, a, b));

        let key = Key::of(by[..pinned].iter().map(|key| &sample[key.column]));
        let mut range = Range::head(index.id, key, *[1, 2, 7, 1000].choose(&mut random).unwrap());
        if pinned < by.len() && random.random() {
            // From one row's first few columns up to another's, which may well be the lesser.
            let (edges, count) = (
                Vec::from_iter(all.iter().filter(shares_key)),
                random.random_range(pinned..by.len()),
            );
            let [start, end] = [(); 2].map(|()| *edges.choose(&mut random).unwrap());
            let is_below = |row: &Row, edge| compare_rows(&by[..=count], row, edge).is_lt();
            expected.retain(|row| !is_below(row, start) && is_below(row, end));
            let key = |row: &Row| layout.order.prefix(PackedRow::pack(row).as_bytes(), count + 1);
            range.bounds = Some(Box::new((key(start), key(end))));
        }
        range.reverse = random.random();
        if range.reverse {
            expected.reverse();
        }
        assert!(read(&version, layout, range.clone()) == expected, "{range:?}");
        found += usize::from(!expected.is_empty());
    }
    assert!(found > 600, "only {found} ranges had any rows");
    for index in indexes().iter().cycle().take(120) {
        super::sweeps::compare(&version, index, &all, &mut random);
    }
}

#[test]
fn the_engine_in_memory_gives_any_range_in_order() {
    compare(&crate::MemoryEngine::default());
}
