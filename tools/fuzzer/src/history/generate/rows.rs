//! Reads and writes.
//!
//! The outcome of a write must not depend on the order in which it meets its rows. So an `UPDATE` of
//! many rows sets a constant, or moves every value far from all others, and only a statement of one
//! row computes from its columns.

use itertools::Itertools;

use super::statement::{IDS, Statements};
use crate::history::catalog::{Column, Relation};

impl<'a> Statements<'a> {
    pub fn read(&self) -> Option<String> {
        self.choose(&[
            ("read by key", 6, Self::read_by_key),
            ("read rows", 2, Self::read_rows),
            ("count", 2, |s| {
                let from = s.relation("tvm")?;
                let (column, filter) = (s.integer(from)?, s.filter(from, ""));
                Some(format!(
                    "SELECT count(*), count({column}), max({column}) FROM {}{filter}",
                    from.name
                ))
            }),
            ("read first rows", 2, |s| {
                let from = s.relation("tvm")?;
                let (column, filter) = (s.integer(from)?, s.filter(from, ""));
                let (order, limit) = (s.dice.order([column.to_owned()]), s.dice.within(1..=3));
                Some(format!(
                    "SELECT {column} FROM {}{filter} ORDER BY {order} LIMIT {limit}",
                    from.name
                ))
            }),
            ("export", 2, Self::export),
            ("read a query", 1, |s| s.query(&["id".into(), "i1".into(), "i2".into()], "")),
        ])
    }

    /// A read whose columns are those of its relation.
    pub fn read_whole(&self) -> Option<String> {
        self.dice.pick(&[Self::read_by_key, Self::read_rows, Self::export])(self)
    }

    fn read_rows(&self) -> Option<String> {
        let from = self.relation("tvm")?;
        Some(format!("SELECT * FROM {}{}", from.name, self.filter(from, "")))
    }

    fn export(&self) -> Option<String> {
        let from = self.relation("tvm")?;
        let source = match self.dice.below(3) {
            0 if from.name.starts_with('t') => from.name.clone(),
            1 if from.name.starts_with('t') => format!("{} ({})", from.name, self.integer(from)?),
            _ => format!("(SELECT * FROM {}{})", from.name, self.filter(from, "")),
        };
        Some(format!("COPY {source} TO STDOUT CSV HEADER"))
    }

    /// A `DECLARE`, and the fetches that are to follow it, the last one first.
    pub fn cursor(&self) -> Option<(String, Vec<String>)> {
        let from = self.relation("tvm")?;
        let mut declare =
            format!("DECLARE p CURSOR FOR SELECT * FROM {}{}", from.name, self.filter(from, ""));
        let mut fetches = vec!["FETCH ALL FROM p".to_owned()];
        // Only in a total order is there one right page.
        if !self.dice.one_in(3) {
            let order = from.columns("ins").into_iter().map(|column| column.name.clone());
            declare += &format!(" ORDER BY {}", self.dice.order(order));
            let pages = 0..self.dice.within(1..=2);
            fetches.extend(pages.map(|_| format!("FETCH {} FROM p", self.dice.within(1..=3))));
        }
        Some((declare, fetches))
    }

    fn read_by_key(&self) -> Option<String> {
        let from = self.relation("m").filter(|_| !self.dice.one_in(4)).or_else(|| self.table())?;
        let key = self
            .dice
            .any(self.catalog.keys(from))
            .unwrap_or_else(|| vec![from.columns[0].name.clone()]);
        let key = key.iter().filter(|column| !column.starts_with(['w', 'q']));
        let key = key.map(|column| format!("{column} = {}", self.constant(column))).join(" AND ");
        let limit = self.dice.pick(&["", " LIMIT 1", " LIMIT 1", " LIMIT 3"]);
        (!key.is_empty()).then(|| format!("SELECT * FROM {} WHERE {key}{limit}", from.name))
    }

    pub fn write(&self) -> Option<String> {
        self.choose(&[
            ("insert", 8, |s| Some(s.insert(s.table()?) + s.maybe(6, " RETURNING *"))),
            ("upsert", 4, Self::upsert),
            ("merge", 4, Self::merge),
            ("insert a query", 1, Self::insert_query),
            ("update one", 5, |s| s.update_one(s.table()?, &s.id())),
            ("update many", 2, Self::update_many),
            ("delete one", 2, |s| {
                Some(format!("DELETE FROM {} WHERE id = {}", s.table()?.name, s.id()))
            }),
            ("delete many", 1, |s| {
                let table = s.table()?;
                let (condition, returning) = (s.condition(table, "")?, s.maybe(4, " RETURNING id"));
                Some(format!("DELETE FROM {} WHERE {condition}{returning}", table.name))
            }),
            ("truncate", 2, |s| {
                let table = s.table()?;
                Some(format!(
                    "TRUNCATE {}{}",
                    table.name,
                    s.dice.pick(&["", " CASCADE", " CASCADE"])
                ))
            }),
            ("copy", 3, Self::copy),
            ("delete by a query", 1, |s| {
                let (from, table) = (s.relation("tvm")?, s.table()?);
                let query =
                    format!("SELECT {} FROM {}{}", s.integer(from)?, from.name, s.filter(from, ""));
                Some(format!("DELETE FROM {} WHERE {} IN ({query})", table.name, s.integer(table)?))
            }),
            ("move a row", 1, |s| {
                let (from, to) = (s.table()?, s.table()?);
                let (source, target) =
                    (s.integer(from)?, s.integer(to).filter(|name| *name != "id")?);
                let delete = format!(
                    "DELETE FROM {} WHERE id = {} RETURNING {source} AS x",
                    from.name,
                    s.id()
                );
                let insert = format!(
                    "INSERT INTO {} (id, {target}) SELECT {}, x FROM gone",
                    to.name,
                    s.new_id()
                );
                Some(format!("WITH gone AS ({delete}) {insert}"))
            }),
        ])
    }

    pub fn insert_anywhere(&self) -> Option<String> {
        Some(self.insert(self.dice.any(self.catalog.relations("t"))?))
    }

    /// A write to the table that was used last.
    pub fn write_one_row(&self) -> Option<String> {
        let table = self.last_relation().filter(|relation| relation.name.starts_with('t'))?;
        match self.dice.one_in(2) {
            true => self.update_one(table, &self.id()),
            false => Some(self.insert(table)),
        }
    }

    /// A write to the rows of some table whose ids were in the last reply.
    pub fn change_recent_row(&self) -> Option<String> {
        let ids = self.focus.borrow().values.iter().unique().join(", ");
        let table = self.dice.any(self.catalog.relations("t")).filter(|_| !ids.is_empty())?;
        let column = self.dice.any(table.columns("i")).filter(|column| column.name != "id");
        let write = match column.filter(|_| self.dice.one_in(2)) {
            Some(set) => {
                format!("UPDATE {} SET {} = {}", table.name, set.name, self.new_value(set))
            }
            None => format!("DELETE FROM {}", table.name),
        };
        Some(format!("{write} WHERE id IN ({ids})"))
    }

    /// The first rows of the table that was used last. Some columns have few values, and others one for each row.
    pub fn fill(&self, rows: usize) -> Option<String> {
        let table = self.last_relation()?;
        let columns = table.columns("ins");
        let value = |column: &&Column| {
            let options =
                ["g", "g", "g % 2", "g % 3 + 1", "nullif(g % 4, 1)", "nullif(g, 2)", "@ - 1 - g"];
            match column.name.as_str() {
                "id" => "g".into(),
                name if !name.starts_with('i') || column.not_null => "g % 3 + 1".into(),
                _ => self.dice.pick(&options).replace('@', &rows.to_string()),
            }
        };
        let (names, values) = (names(&columns), columns.iter().map(value).join(", "));
        let last = rows.checked_sub(1)?;
        Some(format!(
            "INSERT INTO {} ({names}) SELECT {values} FROM generate_series(0, {last}) g",
            table.name
        ))
    }

    /// The columns that a new row gives, with `id` first.
    fn given(&self, table: &'a Relation) -> Vec<&'a Column> {
        let mut columns = table.columns("ins");
        columns.retain(|column| column.name == "id" || column.not_null || !self.dice.one_in(5));
        columns
    }

    fn new_rows(&self, columns: &[&Column]) -> Vec<Vec<String>> {
        let value = |column: &&Column| match column.name.as_str() {
            // Most new rows should get past the primary key, to meet the other constraints.
            "id" if !self.dice.one_in(4) => self.new_id().to_string(),
            _ => self.value(column),
        };
        let rows = 0..self.dice.pick(&[1, 1, 1, 2, 3]);
        rows.map(|_| columns.iter().map(value).collect()).collect()
    }

    fn new_id(&self) -> usize {
        self.dice.within(IDS - 2..=IDS * 4) + if self.is_large { 10_000 } else { 0 }
    }

    fn insert(&self, table: &'a Relation) -> String {
        let columns = self.given(table);
        let rows = self.new_rows(&columns).iter().map(|row| row.join(", ")).join("), (");
        format!("INSERT INTO {} ({}) VALUES ({rows})", table.name, names(&columns))
    }

    fn upsert(&self) -> Option<String> {
        let table = self.table()?;
        let (insert, column) = (self.insert(table), &self.column(table, "ins")?.name);
        let unique = self
            .catalog
            .parts
            .iter()
            .filter(|part| part.relation == table.name && part.definition.contains("UNIQUE"));
        let target = match (self.dice.any(unique), self.dice.below(8)) {
            (_, 0..3) => return Some(format!("{insert} ON CONFLICT DO NOTHING")),
            (Some(key), 3..6) => key.columns().join(", "),
            // This fails unless such an index has been published.
            (_, 6) => column.clone(),
            _ => self.catalog.primary_key(table).join(", "),
        };
        let update = format!("UPDATE SET {column} = excluded.{column}");
        Some(format!(
            "{insert} ON CONFLICT ({target}) DO {}",
            self.dice.pick(&["NOTHING", &update, &update])
        ))
    }

    fn merge(&self) -> Option<String> {
        let (from, table) = (self.relation("tvm")?, self.table()?);
        let column = self.column(table, "ins")?;
        let update = format!("UPDATE SET {} = {}", column.name, self.new_value(column));
        let actions = self.dice.shuffled([update.as_str(), "DELETE"]);
        let (head, condition) =
            (format!("MERGE INTO {} USING", table.name), self.condition(table, "")?);
        let (first, second) = (
            format!("WHEN MATCHED AND {condition} THEN {}", actions[0]),
            format!("WHEN MATCHED THEN {}", actions[1]),
        );
        let either = self.dice.pick(&[&first, &second]).clone();
        if self.dice.one_in(4) {
            let source = format!(
                "SELECT DISTINCT {} AS y FROM {}{}",
                self.integer(from)?,
                from.name,
                self.filter(from, "")
            );
            return Some(format!(
                "{head} ({source}) source ON {} = y {either}",
                self.integer(table)?
            ));
        }
        // With two actions on several rows, their order would matter.
        let is_one_row = self.catalog.primary_key(table).len() == 1;
        let matched =
            if is_one_row && self.dice.one_in(2) { format!("{first} {second}") } else { either };
        let columns = self.given(table);
        let value = |it: &&Column| if it.name == "id" { "y".into() } else { self.new_value(it) };
        Some(format!(
            "{head} (SELECT {} AS y) source ON id = y {matched} WHEN NOT MATCHED THEN INSERT ({}) VALUES ({})",
            self.id(),
            names(&columns),
            columns.iter().map(value).join(", ")
        ))
    }

    fn insert_query(&self) -> Option<String> {
        let (from, to) = (self.relation("tvm")?, self.table()?);
        let (source, target) =
            (self.integer(from)?, self.integer(to).filter(|name| *name != "id")?);
        let total = self.dice.pick(&["count", "min", "max"]);
        let (id, filter) = (self.new_id(), self.filter(from, ""));
        Some(format!(
            "INSERT INTO {} (id, {target}) SELECT {id}, {total}({source}) FROM {}{filter}",
            to.name, from.name
        ))
    }

    /// PostgreSQL rejects a constant that is too large for its column even if no row is updated, and
    /// Weir does not. A subquery puts that off in both.
    fn new_value(&self, column: &Column) -> String {
        let value = self.value(column);
        if value.len() > "NULL".len() { format!("(SELECT {value})") } else { value }
    }

    fn update_one(&self, table: &'a Relation, id: &str) -> Option<String> {
        let column = self.column(table, "ins")?;
        let value = match self.dice.below(6) {
            0 | 1 if column.name.starts_with('i') => format!("{} + 1", column.name),
            2 if column.name.starts_with('i') => self.integer(table)?.into(),
            3 => "DEFAULT".into(),
            _ => self.new_value(column),
        };
        let returning = self.maybe(6, " RETURNING *");
        let test = |column: &String| match column.as_str() {
            "id" => format!("id = {id}"),
            // That is what a row has that was there from the start.
            _ if let (Ok(id), true) = (id.parse::<i32>(), self.dice.one_in(2)) => {
                let quote = if column.starts_with('s') { "'" } else { "" };
                format!("{column} = {quote}{}{quote}", id % 3 + 1)
            }
            _ => format!("{column} = {}", self.constant(column)),
        };
        let key = self.catalog.primary_key(table).iter().map(test).join(" AND ");
        Some(format!("UPDATE {} SET {} = {value} WHERE {key}{returning}", table.name, column.name))
    }

    fn update_many(&self) -> Option<String> {
        let table = self.table()?;
        let column = self.column(table, "ins")?;
        let value = match column.name.starts_with('i') && !self.is_large && self.dice.one_in(3) {
            true => format!("{} + {}", column.name, 100 * self.dice.within(1..=99)),
            false => self.new_value(column),
        };
        Some(format!(
            "UPDATE {} SET {} = {value}{}",
            table.name,
            column.name,
            self.filter(table, "")
        ))
    }

    fn copy(&self) -> Option<String> {
        let table = self.table()?;
        let columns = self.given(table);
        let lines = self.new_rows(&columns).iter().map(|row| row.join(",")).join(";");
        let lines = lines.replace("NULL", "").replace('\'', "");
        Some(format!("COPY {} ({}) FROM STDIN CSV -- {lines}", table.name, names(&columns)))
    }
}

fn names(columns: &[&Column]) -> String {
    columns.iter().map(|column| &column.name).join(", ")
}
