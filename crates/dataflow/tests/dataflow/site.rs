//! A small link-sharing site, with views written in SQL, for tests that tell one story each.

use weir_dataflow::{Graph, OutputId, Upquery, compile, shared_roots};
use weir_plan::{Catalog, Edit, Flow, Index, Reader, View};
use weir_sql::{Environment, Statement, bind, parse};
use weir_types::{Key, Notice, ReaderId, Result, Row, Value};

use crate::store::Store;

/// Stands for NULL among integers.
pub const NULL: i64 = i64::MIN;

pub const NO_ROWS: [[i64; 0]; 0] = [];

pub const SCHEMA: &str = "
    CREATE TABLE users (id bigint PRIMARY KEY, karma bigint);
    CREATE TABLE stories (id bigint PRIMARY KEY, author bigint, score bigint);
    CREATE TABLE votes (user_id bigint, story_id bigint, PRIMARY KEY (user_id, story_id));
    CREATE TABLE comments (id bigint PRIMARY KEY, story_id bigint, parent bigint);";

pub const STORY_VOTES: &str = "
    SELECT s.id, s.author, count(v.user_id) AS votes
    FROM stories s LEFT JOIN votes v ON v.story_id = s.id GROUP BY s.id, s.author";

pub const WITH_KARMA: &str = "SELECT s.id, u.karma FROM stories s JOIN users u ON u.id = s.author";

pub const BY_AUTHOR: &str = "SELECT author, id FROM stories";

struct NoSettings;

impl Environment for NoSettings {
    fn setting(&self, _: &str) -> Option<String> {
        None
    }
}

/// Runs statements that change the schema, as if each migration finished at once.
pub fn migrate(catalog: &mut Catalog, sql: &str) -> Result<Vec<Notice>> {
    let mut notices = Vec::new();
    for parsed in parse(sql)? {
        let Statement::Ddl(ddl) = bind(&parsed, catalog, &[], &NoSettings)?.statement else {
            panic!("not a change of schema: {}", parsed.text());
        };
        let (next, more) = ddl.apply(catalog, 0, |plan, key, catalog, index_for| {
            compile(plan, key, catalog, index_for).map(|c| (c.flow, c.notices))
        })?;
        let indexes = next.indexes().map(|i| Edit::from(Index { ready: true, ..Index::clone(i) }));
        let views = next.views().map(|v| Edit::from(View { ready: true, ..View::clone(v) }));
        let published: Vec<_> = indexes.chain(views).collect();
        *catalog = next;
        catalog.apply(&published);
        notices.extend(more);
    }
    Ok(notices)
}

pub fn row(values: &[i64]) -> Row {
    values.iter().map(|&value| if value == NULL { Value::Null } else { value.into() }).collect()
}

pub fn key(values: &[i64]) -> Key {
    Key::of(row(values).iter())
}

pub struct Site {
    pub store: Store,
    pub graph: Graph,
    outputs: Vec<(ReaderId, OutputId)>,
}

impl Site {
    pub fn new() -> Site {
        let mut store = Store::new();
        migrate(&mut store.catalog, SCHEMA).unwrap();
        Site { graph: store.graph(), store, outputs: Vec::new() }
    }

    /// Creates a view, keyed by the columns `key` unless that is empty.
    pub fn reader(&mut self, key: &str, query: &str) -> Result<Reader> {
        let catalog = &mut self.store.catalog;
        let name = format!("view{}", catalog.version());
        let with = if key.is_empty() { String::new() } else { format!("WITH (key = '{key}')") };
        migrate(catalog, &format!("CREATE MATERIALIZED VIEW {name} {with} AS {query}"))?;
        Ok(catalog.view_named(&name).unwrap().readers[0].clone())
    }

    /// Creates a view that must be partial, and starts it.
    pub fn view(&mut self, key: &str, query: &str) -> OutputId {
        let reader = self.reader(key, query).unwrap();
        let Flow::Keyed(root) = &reader.flow else { panic!("the view is whole") };
        let output = self.graph.add(root, &reader.order);
        self.outputs.push((reader.id, output));
        self.share();
        output
    }

    /// Drops a view that was started.
    pub fn drop_view(&mut self, output: OutputId) {
        let (reader, _) =
            self.outputs.extract_if(.., |(_, known)| *known == output).next().unwrap();
        let name = self.store.catalog.reader(reader).unwrap().0.name.clone();
        migrate(&mut self.store.catalog, &format!("DROP MATERIALIZED VIEW {name}")).unwrap();
        self.share();
        self.graph.remove(output);
    }

    fn share(&mut self) {
        let roots = shared_roots(&self.store.catalog);
        self.outputs.iter().for_each(|(id, output)| self.graph.reroute(*output, &roots[id]));
    }

    /// Inserts or replaces some rows, at one position.
    pub fn put<const N: usize>(&mut self, table: &str, rows: impl IntoIterator<Item = [i64; N]>) {
        let table = self.store.catalog.table_named(table).unwrap().id;
        rows.into_iter().for_each(|values| self.store.put(table, row(&values)));
        self.store.commit(&mut self.graph);
    }

    /// Deletes the rows with some primary keys, at one position.
    pub fn delete<const N: usize>(
        &mut self,
        table: &str,
        keys: impl IntoIterator<Item = [i64; N]>,
    ) {
        let table = self.store.catalog.table_named(table).unwrap().id;
        keys.into_iter().for_each(|values| self.store.delete(table, &row(&values)));
        self.store.commit(&mut self.graph);
    }

    /// Answers every upquery, and gives them, round by round.
    pub fn serve(&mut self) -> Vec<Vec<Upquery>> {
        self.store.serve(&mut self.graph)
    }

    pub fn reply(&mut self, upquery: &Upquery) {
        self.graph.reply(upquery.id, self.store.answer(upquery));
    }

    /// Fills a key if it is a hole, and reads it.
    pub fn read(&mut self, view: OutputId, values: &[i64]) -> Vec<Vec<i64>> {
        self.serve();
        if self.is_complete(view, values) {
            return self.hit(view, values);
        }
        self.graph.pin(view, &key(values));
        self.serve();
        let rows = self.hit(view, values);
        self.graph.unpin(view, &key(values));
        rows
    }

    /// Reads a key that must be complete, in a graph that must have nothing to ask.
    pub fn hit(&mut self, view: OutputId, values: &[i64]) -> Vec<Vec<i64>> {
        assert_eq!(self.graph.take_upqueries().len(), 0, "upqueries");
        let rows = self.graph.read(view, &key(values)).expect("a complete key").rows.unwrap();
        let integer = |value: &Value| match value {
            Value::Null => NULL,
            _ => value.to_string().parse().expect("an integer"),
        };
        rows.iter().map(|row| row.iter().map(integer).collect()).collect()
    }

    pub fn is_complete(&self, view: OutputId, values: &[i64]) -> bool {
        self.graph.is_complete(view, &key(values))
    }
}
