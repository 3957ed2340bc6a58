//! A store in memory that remembers every position, so that replies can be as late as a test likes.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_dataflow::{Compiled, Graph, Scan, Upquery, compile};
use weir_plan::{
    Catalog, Changes, Collector, Column, Edit, Found, Index, Lookup, Plan, Table, Target,
};
use weir_types::{Change, IndexId, Key, PackedRow, Position, Result, Row, TableId, Type};

pub const SHARDS: u16 = 3;

/// All tables at one position.
#[derive(Clone, Default)]
pub struct Snapshot {
    pub time: i64,
    tables: BTreeMap<TableId, Arc<BTreeMap<Key, Row>>>,
}

impl Snapshot {
    pub fn rows(&self, table: TableId) -> impl Iterator<Item = &Row> {
        self.tables.get(&table).into_iter().flat_map(|rows| rows.values())
    }
}

pub struct Store {
    pub catalog: Catalog,
    /// The changes that led to each position after the first.
    log: Vec<Changes>,
    history: Vec<Snapshot>,
    /// The next position, as far as it has been written.
    pub next: Snapshot,
    changes: Vec<Change>,
}

impl Store {
    pub fn new() -> Store {
        let (history, next) = (vec![Snapshot::default()], Snapshot::default());
        Store { catalog: Catalog::default(), history, next, changes: Vec::new(), log: Vec::new() }
    }

    pub fn create_table(
        &mut self,
        name: &str,
        columns: &[(&str, Type)],
        primary: &[usize],
    ) -> TableId {
        let id = TableId(self.catalog.ids().allocate());
        let table = Table {
            id,
            name: name.to_owned(),
            columns: columns.iter().map(|(name, ty)| Column::new(*name, ty.clone())).collect(),
            primary: IndexId(id.0 + 1),
            checks: Vec::new(),
            foreign_keys: Vec::new(),
            comment: None,
        };
        self.catalog.apply(&[table.into()]);
        self.create_index(id, primary, "pkey");
        id
    }

    fn create_index(&mut self, table: TableId, columns: &[usize], suffix: &str) -> IndexId {
        let id = IndexId(self.catalog.ids().allocate());
        self.catalog.apply(&[new_index(&self.catalog, id, table, columns, suffix)]);
        id
    }

    /// Compiles a view, and creates the indexes that it asks for.
    pub fn compile(&mut self, plan: &Plan, key: &[usize]) -> Result<Compiled> {
        let catalog = self.catalog.clone();
        compile(plan, key, &catalog, &mut |table, columns| {
            if let Some(index) = self.catalog.index_leading_with(table, columns) {
                return index.id;
            }
            let names = &catalog.table(table).unwrap().columns;
            let names: Vec<_> = columns.iter().map(|&column| &*names[column].name).collect();
            self.create_index(table, columns, &format!("{}_idx", names.join("_")))
        })
    }

    pub fn position(&self) -> Position {
        Position(self.history.len() as u64 - 1)
    }

    pub fn at(&self, position: Position) -> &Snapshot {
        &self.history[position.0 as usize]
    }

    pub fn graph(&self) -> Graph {
        Graph::new(self.position(), self.at(self.position()).time, SHARDS)
    }

    /// Inserts a row, or replaces the one with its primary key.
    pub fn put(&mut self, table: TableId, row: Row) {
        self.write(table, &row.clone(), Some(row));
    }

    /// Deletes the row with this one's primary key.
    pub fn delete(&mut self, table: TableId, row: &Row) {
        self.write(table, row, None);
    }

    fn write(&mut self, table: TableId, like: &Row, after: Option<Row>) {
        let key = like.key(&self.catalog.primary_key(self.catalog.table(table).unwrap()).columns);
        let rows = Arc::make_mut(self.next.tables.entry(table).or_default());
        let before = match after.clone() {
            Some(row) => rows.insert(key, row),
            None => rows.remove(&key),
        };
        let pack = |row: Option<Row>| row.map(|row| PackedRow::pack(&row));
        self.changes.push(Change { table, before: pack(before), after: pack(after) });
    }

    /// Makes what has been written the next position, and moves `graph` there.
    pub fn commit(&mut self, graph: &mut Graph) {
        let changes = self.commit_unseen();
        graph.advance(self.position(), self.next.time, &changes, &self.catalog);
    }

    /// Makes what has been written the next position, and gives its changes.
    pub fn commit_unseen(&mut self) -> Changes {
        self.history.push(self.next.clone());
        self.log.push(self.changes.drain(..).collect());
        self.changes_after(Position(self.position().0 - 1))
    }

    pub fn changes_after(&self, position: Position) -> Changes {
        self.log[position.0 as usize..].iter().flat_map(Changes::iter).collect()
    }

    pub fn answer(&self, upquery: &Upquery) -> Found {
        self.look_up(&upquery.lookup, upquery.at)
    }

    pub fn look_up(&self, lookup: &Lookup, at: Position) -> Found {
        let index = self.catalog.index(lookup.index).expect("an index that exists");
        let table = self.catalog.table(index.table).unwrap();
        // Two pages, as a real store might send.
        let selection = &lookup.selection;
        let mut pages = [selection.collector(), selection.collector()];
        for (number, row) in self.at(at).rows(table.id).enumerate() {
            let missing = table.columns[row.len()..].iter().map(|column| column.missing.clone());
            let row: Row = row.iter().cloned().chain(missing).collect();
            let key = row.key(&index.columns);
            let is_target = match &lookup.target {
                Target::Key(prefix) => {
                    assert!(!prefix.is_empty(), "an upquery asks one shard");
                    key.as_bytes().starts_with(prefix.as_bytes())
                }
                Target::Shard(shard) => key.shard(SHARDS) == *shard,
            };
            if is_target {
                pages[number % 2].push(&row);
            }
        }
        let [mut found, more] = pages.map(Collector::finish);
        selection.merge(&mut found, more);
        found
    }

    /// The first `limit` rows that `scan` asks for at `position`, and whether those are all.
    pub fn scan(&self, scan: &Scan, position: Position, limit: usize) -> (Vec<Row>, bool) {
        let mut rows = self.look_up(&scan.lookup, position).rows;
        let place = |row: &Row| row.key(&[scan.column]);
        rows.retain(|row| {
            scan.after.as_ref().is_none_or(|after| place(row).stored_order() > after.stored_order())
        });
        rows.sort_by(|a, b| place(a).stored_order().cmp(&place(b).stored_order()));
        let are_all = rows.len() <= limit;
        rows.truncate(limit);
        (rows, are_all)
    }

    /// Answers upqueries until there are none, and gives them, round by round.
    pub fn serve(&self, graph: &mut Graph) -> Vec<Vec<Upquery>> {
        let round = || {
            let upqueries = graph.take_upqueries();
            upqueries.iter().for_each(|upquery| graph.reply(upquery.id, self.answer(upquery)));
            (!upqueries.is_empty()).then_some(upqueries)
        };
        std::iter::from_fn(round).collect()
    }
}

fn new_index(
    catalog: &Catalog,
    id: IndexId,
    table: TableId,
    columns: &[usize],
    suffix: &str,
) -> Edit {
    let name = format!("{}_{suffix}", catalog.table(table).unwrap().name);
    let unique = suffix == "pkey";
    Index {
        id,
        name,
        table,
        columns: columns.to_vec(),
        unique,
        ready: true,
        implicit: !unique,
        partial: None,
        heir_of: None,
        constraint: false,
    }
    .into()
}
