//! One writer, given entries by hand, for orders of events that a cluster seldom meets.

use weir_cluster::{Absorption, Adjustment, Migration, MigrationId, Replica, WorkerId};
use weir_expr::Expr;
use weir_plan::{Column, Derivation, Edit, Index, ObjectId, Part, StoredJoin, Table};
use weir_types::{Change, PackedRow, TableId, Type, Value};

use super::*;
use crate::engine::MemoryEngine;
use crate::inflow::{Cursor, Purpose};
use crate::salvage::{Disk, Salvage};
use crate::{abandoned, chunks};

const ROWS: usize = 100;
/// The ids of tables. Each has a primary key with the next.
const KEPT: u32 = 10;
const LOADED: u32 = 20;
const DERIVED: u32 = 30;

fn table(id: u32, derivation: Option<Derivation>) -> [Edit; 2] {
    let table = Table {
        id: TableId(id),
        name: format!("t{id}"),
        belongs: Default::default(),
        columns: vec![Column::new("id", Type::Int8)],
        primary: IndexId(id + 1),
        checks: vec![],
        foreign_keys: vec![],
        comment: None,
        derivation: derivation.map(Arc::new),
        options: vec![],
        is_shadow: false,
        followed: None,
        on_commit: Default::default(),
        first_id: None,
        default_collation: Default::default(),
        row_security: Default::default(),
    };
    let primary = Index { unique: true, ..Index::new(table.primary, table.id, vec![0]) };
    [table.into(), primary.into()]
}

impl Writer {
    /// The only replica of the only shard, with the tables `KEPT` and `LOADED`.
    fn with_tables() -> Self {
        Self::with_tables_on(MemoryEngine::default())
    }

    fn with_tables_on(engine: MemoryEngine) -> Self {
        let (engine, address) = (Arc::new(engine), Address::from("w:1"));
        let mut writer = Writer::new(
            crate::engine::DeferringEngine::new(engine),
            Arc::default(),
            address.clone(),
            None,
        );
        let replica = Replica { worker: WorkerId(0), serving: true, leaving: false, since: 0 };
        writer.obey(vec![Command::Init { id: 1, voters: vec![], workers: 1 }]);
        writer.adjust(Adjustment::Join(address, String::new()));
        writer.adjust(Adjustment::Place(vec![vec![replica]]));
        writer.edit([KEPT, LOADED].map(|id| table(id, None)).concat());
        writer
    }

    fn take(&mut self, entry: Entry) {
        let mut state = ClusterState::clone(&self.state);
        state.apply(&entry);
        self.apply(self.position.next(), &entry, &Arc::new(state));
    }

    fn obey(&mut self, commands: Vec<Command>) {
        self.take(Entry { commands, ..Entry::default() });
    }

    fn adjust(&mut self, adjustment: Adjustment) {
        self.obey(vec![Command::Adjust { base: 0, adjustments: vec![adjustment] }]);
    }

    fn edit(&mut self, edits: Vec<Edit>) {
        self.obey(vec![Command::Declare { base: 0, edits, migration: None }]);
    }

    fn insert(&mut self, ids: std::ops::Range<usize>) {
        let row = |id| Some(PackedRow::pack(&[Value::Int(id as i64)]));
        let changes = ids.map(|id| Change { table: TableId(KEPT), before: None, after: row(id) });
        self.take(Entry { changes: changes.collect(), ..Entry::default() });
    }

    fn miss_a_load(&mut self) {
        let migration = Some(Migration { loads: Some(TableId(LOADED)), ..Migration::default() });
        self.obey(vec![Command::Declare { base: 0, edits: vec![], migration }]);
        let (id, chunks) = (MigrationId::declared_on(0), vec![1; self.shard_count().into()]);
        let absorption =
            Absorption { id, chunks, placement: 0, doubted: vec![], table_chunks: vec![] };
        let renewal = Command::Declare { base: 0, edits: vec![], migration: None };
        self.obey(vec![renewal, Command::Absorb(absorption)]);
        assert_eq!(self.progress().serving, []);
    }

    /// How many rows a peer is given of `shard`, and which indexes it is told are lacking.
    fn copied(&self, shard: ShardId, from: &[u8]) -> (usize, Vec<IndexId>) {
        let page = self.history.latest().1.raw_page(shard, from, usize::MAX).ok().unwrap();
        (page.chunks.iter().map(|it| chunks::entries(it.2).count()).sum(), page.lacking)
    }
}

#[test]
fn a_shard_that_misses_a_load_keeps_its_other_tables_whenever_it_splits() {
    let split: fn(&mut Writer) = |writer| writer.adjust(Adjustment::Split);
    let miss = Writer::miss_a_load;
    for events in [&[miss, split][..], &[split, miss], &[split, miss, split, miss]] {
        let mut writer = Writer::with_tables();
        writer.insert(0..ROWS);
        for (nth, event) in (1..).zip(events) {
            event(&mut writer);
            writer.insert(nth * ROWS..(nth + 1) * ROWS);
        }
        let loaded = [ObjectId::Index(IndexId(LOADED + 1)), ObjectId::Table(TableId(LOADED))];
        writer.edit(loaded.map(Edit::Remove).into());
        let rows = writer.progress().serving.into_iter().map(|shard| writer.copied(shard, &[]).0);
        assert_eq!(rows.sum::<usize>(), (events.len() + 1) * ROWS);
    }
}

#[test]
fn a_split_destroys_no_row_of_a_table_whose_load_no_replica_has() {
    let engine = MemoryEngine::default();
    let mut writer = Writer::with_tables_on(engine.clone());
    let after = Some(PackedRow::pack(&[Value::Int(7)]));
    let change = Change { table: TableId(LOADED), before: None, after };
    writer.take(Entry { changes: [change].into_iter().collect(), ..Entry::default() });
    writer.miss_a_load();
    writer.adjust(Adjustment::Split);

    let open = |engine: &MemoryEngine| vec![Disk::open(engine.snapshot()).unwrap()];
    let checkpoint = open(&engine.copy_of_checkpoint(writer.position.0));
    let checkpoints = [(writer.position, checkpoint)].into();
    let (salvage, mut rows) = (Salvage { stores: open(&engine), checkpoints }, Vec::new());
    let table = salvage.state().unwrap().catalog.table(TableId(LOADED)).unwrap();
    for heir in [0, 1].map(ShardId) {
        let keep = |row, _| {
            rows.push(row);
            std::ops::ControlFlow::Continue(())
        };
        salvage.present((table, heir), &Default::default()).unwrap().read(keep).unwrap();
    }
    assert_eq!(rows, [[Value::Int(7)].into()]);
}

fn add_computed_index(writer: &mut Writer, index: IndexId) {
    let filter = Some(Expr::Not(Box::new(Expr::IsNull(Box::new(Expr::Column(0))))));
    let columns = vec![Expr::Column(0)];
    let part = Part { table: TableId(KEPT), key: vec![], null_safe: false, filter, columns };
    let join = Derivation::Join(StoredJoin { parts: vec![part], computed: vec![] });
    let computed = Index::new(index, TableId(DERIVED), vec![0]);
    writer.edit(table(DERIVED, Some(join)).into_iter().chain([computed.into()]).collect());
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_is_computing_an_index_is_not_taken_to_be_stuck() {
    let mut writer = Writer::with_tables();
    add_computed_index(&mut writer, IndexId(DERIVED + 2));
    writer.history.begin_applying(0);
    tokio::time::advance(std::time::Duration::from_secs(60)).await;
    assert!(!writer.history.is_applying());
    writer.insert(0..ROWS);
    assert!(writer.history.is_applying());
}

#[test]
fn no_page_of_an_abandoned_index_is_copied() {
    let (mut writer, shard, index) = (Writer::with_tables(), ShardId(0), IndexId(DERIVED + 2));
    add_computed_index(&mut writer, index);
    writer.insert(0..ROWS);
    let mark = abandoned::mark(index, writer.bucket(shard));
    let past_mark = [&mark[..], &[0]].concat();
    assert_eq!(writer.copied(shard, &past_mark), (ROWS, vec![]));

    let mut batch = Batch::default();
    batch.push(Write::Put(&mark, &[]));
    writer.commit(batch);
    writer.publish();
    assert_eq!(writer.copied(shard, &past_mark), (0, vec![index]));
}

#[test]
fn a_stale_store_is_kept_while_its_replacement_lacks_rows() {
    let (shard, loaded) = (ShardId(0), IndexId(LOADED + 1));
    for had_all_rows in [true, false] {
        let mut writer = Writer::with_tables();
        if !had_all_rows {
            writer.miss_a_load();
            writer.serve_short(writer.bucket(shard));
        }
        let flushed = writer.begin_flush().unwrap();
        writer.finish_flush(flushed);
        writer.suffer(&EngineError::Failed("a write has failed".into()), Condition::Stale);
        assert!(writer.start_over_provisionally().unwrap());
        let end = Cursor { lacking: vec![loaded], ..Default::default() };
        writer.settle_copy(shard, &end);
        writer.confirm_if_whole().unwrap();
        assert!(writer.is_provisional());

        writer.edit(
            [ObjectId::Index(loaded), ObjectId::Table(TableId(LOADED))].map(Edit::Remove).into(),
        );
        writer.confirm_if_whole().unwrap();
        assert!(!writer.is_provisional());
    }
}

const NEW: IndexId = IndexId(DERIVED + 2);

impl Writer {
    /// Declares an index of `KEPT`, and gives the purpose of its inflow.
    fn backfill(&mut self, unique: bool) -> Purpose {
        let index = Index { unique, ready: false, ..Index::new(NEW, TableId(KEPT), vec![0]) };
        let migration = Some(Migration { backfill: vec![NEW], ..Migration::default() });
        self.obey(vec![Command::Declare { base: 0, edits: vec![index.into()], migration }]);
        Purpose::Backfill([self.intake.subscribe().borrow()[&NEW]].into())
    }

    fn delete(&mut self, id: i64) {
        let before = Some(PackedRow::pack(&[Value::Int(id)]));
        let change = Change { table: TableId(KEPT), before, after: None };
        self.take(Entry { changes: [change].into_iter().collect(), ..Entry::default() });
    }

    fn keys_on_disk(&self, index: IndexId) -> Vec<Vec<u8>> {
        let (prefix, mut all) = (keys::index_prefix(index), Vec::new());
        let mut note = |key: &[u8], _: &[u8]| {
            all.push(key[prefix.len()..].to_vec());
            std::ops::ControlFlow::Continue(())
        };
        self.engine.snapshot().scan(&prefix, &prefix, &mut note).unwrap();
        all
    }

    fn settle_at(&mut self, purpose: &Purpose, resume: Option<Bytes>) {
        let cursors = [(ShardId(0), Cursor { resume, ..Cursor::default() })].into();
        assert!(self.settle(purpose, &cursors, Batch::default()));
    }
}

#[test]
fn a_backfill_finds_its_range_empty_and_ends_with_all_that_was_withheld() {
    let fill_the_memory: fn(&mut Writer) = |writer| writer.insert(ROWS..2 * ROWS);
    let write_a_parcel: fn(&mut Writer) = |writer| writer.insert(ROWS..100 * ROWS);
    let damage: fn(&mut Writer) =
        |writer| writer.suffer(&EngineError::Corrupt("a block".into()), Condition::Damaged);
    for event in [|_: &mut Writer| (), fill_the_memory, write_a_parcel, damage] {
        let engine = MemoryEngine::default();
        engine.limit_pages(Some(ROWS));
        let mut writer = Writer::with_tables_on(engine);
        let purpose = writer.backfill(false);
        writer.insert(0..10);
        writer.delete(3);
        assert!(writer.keys_on_disk(NEW).is_empty());
        event(&mut writer);
        assert!(writer.withheld.bytes() <= writer.engine.bulk_limits().memory_bytes / 2);
        writer.delete(4);
        writer.settle_at(&purpose, None);
        assert!(writer.keys_on_disk(NEW) == writer.keys_on_disk(IndexId(KEPT + 1)));
        assert_eq!(writer.withheld.bytes(), 0);
    }
}

#[test]
fn nothing_is_withheld_from_an_index_in_which_writers_look_for_duplicates() {
    let mut writer = Writer::with_tables();
    writer.backfill(true);
    writer.insert(0..10);
    assert_eq!(writer.keys_on_disk(NEW).len(), 10);
}

#[test]
fn a_copy_has_rows_withheld_only_beyond_its_cursor() {
    let (mut writer, index) = (Writer::with_tables(), IndexId(KEPT + 1));
    writer.insert(0..10);
    let all = writer.keys_on_disk(index);
    writer.start_over().unwrap();
    writer.insert(0..10);
    assert!(writer.keys_on_disk(index).is_empty());
    writer
        .settle_at(&Purpose::Copy, Some([&keys::index_prefix(index), &all[5][..]].concat().into()));
    [0, 9].into_iter().for_each(|id| writer.delete(id));
    assert_eq!(writer.keys_on_disk(index), all[1..5]);
    writer.settle_at(&Purpose::Copy, None);
    assert_eq!(writer.keys_on_disk(index), all[1..9]);
}

#[test]
fn withheld_rows_go_with_their_shard_when_it_splits() {
    let mut writer = Writer::with_tables();
    writer.backfill(false);
    writer.insert(0..10);
    writer.adjust(Adjustment::Split);
    assert_eq!((writer.withheld.bytes(), writer.keys_on_disk(NEW).len()), (0, 0));
}

#[test]
fn the_progress_of_a_backfill_counts_its_packing() {
    let mut writer = Writer::with_tables();
    let Purpose::Backfill(passes) = writer.backfill(false) else { unreachable!() };
    writer.expect(&passes, &[(ShardId(0), Cursor { scanned: 600, ..Cursor::default() })].into());
    for (packed, rows) in [(0.0, 400), (0.5, 500), (1.0, 600)] {
        writer.note_packed(&passes, packed);
        assert_eq!(writer.intake.rows_covered(NEW), Some((rows, Some(600))));
    }
}
