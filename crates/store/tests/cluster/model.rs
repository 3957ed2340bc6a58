//! One table, a writer that changes its rows and its indexes, and what it held at each position.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_cluster::{Command, CommitRequest, Migration, MigrationId};
use weir_log::Refusal;
use weir_plan::{Column, Edit, Index, Lookup, ObjectId, Table, Target};
use weir_types::{Change, IndexId, Key, PackedRow, Position, Row, TableId, Type, Value};

use crate::world::Node;

/// How many a small cluster has.
pub const SHARDS: u16 = 32;
pub const IDS: i64 = 1500;
const TABLE: TableId = TableId(20_000);
pub const BY_ID: IndexId = IndexId(20_001);
pub const BY_GROUP: IndexId = IndexId(20_002);

/// The table at one position. Its columns are an id, a group, some text, and any added since.
#[derive(Clone, Default)]
pub struct Contents {
    pub rows: imbl::OrdMap<i64, Row>,
    /// The indexes that are ready, each with its one column.
    pub indexes: Vec<(IndexId, usize)>,
    columns: Vec<Column>,
    pub shard_count: u16,
    /// Whether group 0 is NULL instead, as is each added column in the older rows.
    pub has_nulls: bool,
}

impl Contents {
    /// The rows that a lookup which keeps them all should find, sorted.
    pub fn expected(&self, lookup: &Lookup) -> Vec<Row> {
        let (_, column) = *self.indexes.iter().find(|(index, _)| *index == lookup.index).unwrap();
        let value = |row: &Row, column: usize| {
            row.get(column).unwrap_or(&self.columns[column].missing).clone()
        };
        let matches = |row: &&Row| {
            let key = Key::of([value(row, column)]);
            match &lookup.target {
                Target::Key(wanted) => key == *wanted,
                Target::Shard(shard) => key.shard(self.shard_count) == *shard,
                Target::Within(shard, wanted) => {
                    key == *wanted && row.key(&[0]).shard(self.shard_count) == *shard
                }
                Target::Range(..) => unreachable!("a range is no selection"),
            }
        };
        let padded = |row| (0..self.columns.len()).map(|column| value(row, column)).collect();
        self.rows.values().filter(matches).map(padded).collect()
    }
}

/// The contents after each acknowledged write, and whether the writer should rest.
#[derive(Default)]
pub struct Model {
    pub history: BTreeMap<Position, Contents>,
    pub pause: bool,
    pub paused: bool,
    /// So many rows are to be written at once, even during a pause.
    pub burst: Option<usize>,
    pub indexes_built: usize,
    /// Whether every write is of an id above all the others.
    pub appends: bool,
    /// A row's text is a number of about 20 digits, so many times over.
    pub repeats: usize,
    /// See [`Contents::has_nulls`].
    pub has_nulls: bool,
}

impl Model {
    pub fn with_text(repeats: usize) -> Model {
        Model { repeats, ..Model::default() }
    }

    pub fn latest(&self) -> Option<(Position, Contents)> {
        self.history.last_key_value().map(|(position, contents)| (*position, contents.clone()))
    }
}

pub struct Writer {
    node: Node,
    model: Rc<RefCell<Model>>,
    random: StdRng,
    contents: Contents,
    position: Position,
}

impl Writer {
    pub async fn run(node: Node, model: Rc<RefCell<Model>>, seed: u64) {
        while model.borrow().has_nulls && node.stream.head().state.format.0 < 5 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        let position = node.stream.latest().await.unwrap();
        let random = StdRng::seed_from_u64(seed);
        let shard_count = node.stream.wait_for(position).await.state.placement.shard_count();
        let has_nulls = model.borrow().has_nulls;
        let contents = Contents { shard_count, has_nulls, ..Contents::default() };
        let mut writer = Self { node, model, random, contents, position };
        writer.create_table().await;
        writer.write(3000).await;
        for round in 0.. {
            let index = IndexId(BY_GROUP.0 + 1 + round);
            writer.add_column().await;
            writer.write_a_while().await;
            // Every other index is on a column that the older rows lack.
            writer.build_index(index, if round % 2 == 0 { 3 } else { 1 }).await;
            writer.write_a_while().await;
            writer.contents.indexes.pop();
            writer.declare(vec![Edit::Remove(ObjectId::Index(index))], None).await;
        }
    }

    fn column(&self, name: &str, ty: Type) -> Column {
        Column { not_null: !self.contents.has_nulls, ..Column::new(name, ty) }
    }

    async fn create_table(&mut self) {
        let columns = [("id", Type::Int8), ("group", Type::Int8), ("text", Type::Text)];
        self.contents.columns = columns.map(|(name, ty)| self.column(name, ty)).into();
        self.contents.indexes = vec![(BY_ID, 0), (BY_GROUP, 1)];
        self.declare(vec![self.table(), index(BY_ID, 0, true), index(BY_GROUP, 1, true)], None)
            .await;
    }

    async fn add_column(&mut self) {
        let number = self.contents.columns.len();
        let column = self.column(&format!("c{number}"), Type::Int8);
        let missing = if column.not_null { Value::Int(number as i64) } else { Value::Null };
        self.contents.columns.push(Column { missing, ..column });
        self.declare(vec![self.table()], None).await;
    }

    async fn build_index(&mut self, id: IndexId, column: usize) {
        let publish = vec![index(id, column, true)];
        let migration = Migration { backfill: vec![id], publish, ..Migration::default() };
        let base = self.declare(vec![index(id, column, false)], Some(migration)).await;
        // Pages go out of date on their way, and the faults of a test fall in the middle of a pass.
        let (node, position) = (self.node.clone(), self.position);
        let survey = tokio::task::spawn_local(async move {
            node.stream.wait_for(position).await;
            loop {
                let backfill = node.shards.backfills().survey(id).await;
                if backfill.done {
                    return backfill;
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        });
        while !survey.is_finished() {
            self.write(8).await;
        }
        let done = survey.await.unwrap();
        self.submit(|s| s.commands = vec![Command::Backfill(id, done)]).await;
        self.contents.indexes.push((id, column));
        self.submit(|s| s.commands = vec![Command::Publish(MigrationId::declared_on(base))]).await;
        self.model.borrow_mut().indexes_built += 1;
    }

    async fn write_a_while(&mut self) {
        for _ in 0..200 {
            loop {
                tokio::time::sleep(Duration::from_millis(5)).await;
                let burst = self.model.borrow_mut().burst.take();
                if let Some(rows) = burst {
                    self.write(rows).await;
                }
                let mut model = self.model.borrow_mut();
                model.paused = model.pause;
                if !model.paused {
                    break;
                }
            }
            let rows = self.random.random_range(1..12);
            self.write(rows).await;
        }
    }

    /// Most rows are in group 0, whose shard then takes several pages to read or to copy.
    async fn write(&mut self, rows: usize) {
        let mut changes = Vec::new();
        let repeats = self.model.borrow().repeats;
        for _ in 0..rows {
            let last = self.contents.rows.get_max().filter(|_| self.model.borrow().appends);
            let id = last.map_or_else(|| self.random.random_range(0..IDS), |(last, _)| last + 1);
            let group = self.random.random_range(-150..50i64).max(0);
            let group =
                if group == 0 && self.contents.has_nulls { Value::Null } else { Value::Int(group) };
            let text = Value::text(self.random.random::<u64>().to_string().repeat(repeats));
            let added = (3..self.contents.columns.len())
                .map(|_| Value::Int(self.random.random_range(0..50)));
            let row: Row = [Value::Int(id), group, text].into_iter().chain(added).collect();
            let after = self.random.random_bool(0.8).then_some(row);
            let before = match &after {
                Some(row) => self.contents.rows.insert(id, row.clone()),
                None => self.contents.rows.remove(&id),
            };
            let pack = |row: Option<Row>| row.map(|row| PackedRow::pack(&row));
            if before != after {
                changes.push(Change { table: TABLE, before: pack(before), after: pack(after) });
            }
        }
        if !changes.is_empty() {
            self.submit(|commit_request| commit_request.changes = changes).await;
        }
    }

    async fn declare(&mut self, edits: Vec<Edit>, migration: Option<Migration>) -> u64 {
        let base = self.node.stream.wait_for(self.position).await.state.catalog.version();
        self.submit(|s| s.commands = vec![Command::Declare { base, edits, migration }]).await;
        base
    }

    async fn submit(&mut self, fill: impl FnOnce(&mut CommitRequest)) {
        let stream = &self.node.stream;
        let mut commit_request = CommitRequest::new(stream.next_id(), self.position);
        fill(&mut commit_request);
        self.position = loop {
            match stream
                .submit(CommitRequest { id: stream.next_id(), ..commit_request.clone() })
                .await
            {
                Err(Refusal::Unavailable) => {}
                outcome => break outcome.unwrap(),
            }
        };
        self.model.borrow_mut().history.insert(self.position, self.contents.clone());
    }

    fn table(&self) -> Edit {
        let (name, columns) = ("t".into(), self.contents.columns.clone());
        Table {
            id: TABLE,
            name,
            belongs: Default::default(),
            columns,
            primary: BY_ID,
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
        }
        .into()
    }
}

fn index(id: IndexId, column: usize, ready: bool) -> Edit {
    let (name, columns) = (format!("i{id}"), vec![column]);
    Index {
        id,
        name,
        table: TABLE,
        columns,
        unique: id == BY_ID,
        ready,
        implicit: false,
        partial: None,
        held: None,
        replaces: Vec::new(),
        heir_of: None,
        clauses: Default::default(),
        reordered: vec![],
        constraint: false,
    }
    .into()
}
