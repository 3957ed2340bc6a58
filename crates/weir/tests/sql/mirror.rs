//! Keeps every query of a file as a whole view, and as a view keyed by its first column.
//!
//! The views stay until the file changes or drops a table. After each statement that may have
//! written, each must still have the rows of its query, for every key that it has ever had. A query
//! that fails must fail alike as a view. One that ends in `-- once` is left out.

use std::collections::BTreeSet;

use postgres::Client;

use crate::connection::{Failure, Rows, execute};

pub struct Mirrors {
    client: Client,
    kept: Vec<Mirror>,
}

struct Mirror {
    query: String,
    keys: BTreeSet<String>,
}

impl Mirrors {
    pub fn new(client: Client) -> Mirrors {
        Mirrors { client, kept: Vec::new() }
    }

    /// Drops the views, if they might stand in the way of `sql`.
    pub fn make_way_for(&mut self, sql: &str) {
        if ["ALTER", "DROP", "CREATE OR REPLACE"].iter().any(|verb| sql.starts_with(verb)) {
            for number in 0..std::mem::take(&mut self.kept).len() {
                let drop = format!("DROP MATERIALIZED VIEW whole_{number}, keyed_{number}");
                self.client.batch_execute(&drop).unwrap();
            }
        }
    }

    /// Mirrors `sql` if it is a query, and otherwise checks all that are mirrored.
    pub fn follow(&mut self, sql: &str) {
        if !["SELECT", "WITH", "VALUES", "("].iter().any(|start| sql.starts_with(start))
            || sql.contains("MERGE INTO")
        {
            (0..self.kept.len()).for_each(|number| self.check(number, sql));
        } else if !sql.ends_with("-- once") && self.kept.iter().all(|mirror| mirror.query != sql) {
            match self.create(sql) {
                Ok(()) => self.check(self.kept.len() - 1, "its creation"),
                Err(failure) => assert_eq!(self.rows(sql), Err(failure.code), "as a view: {sql}"),
            }
        }
    }

    fn create(&mut self, query: &str) -> Result<(), Failure> {
        let width = self.client.prepare(query).map_or(1, |statement| statement.columns().len());
        let columns = (0..width).map(|column| format!("c{column}")).collect::<Vec<_>>().join(", ");
        let number = self.kept.len();
        self.client.batch_execute(&format!(
            "CREATE MATERIALIZED VIEW whole_{number} ({columns}) AS {query};
             CREATE MATERIALIZED VIEW keyed_{number} ({columns}) WITH (key = 'c0') AS {query}"
        ))?;
        self.kept.push(Mirror { query: query.to_owned(), keys: BTreeSet::new() });
        Ok(())
    }

    fn check(&mut self, number: usize, after: &str) {
        let query = self.kept[number].query.clone();
        let arrange = |mut rows: Rows| {
            if !is_ordered(&query) {
                rows.sort();
            }
            rows
        };
        let expected = self.rows(&query).map(arrange);
        let whole = self.rows(&format!("SELECT * FROM whole_{number}")).map(arrange);
        assert_eq!(whole, expected, "as a whole view, after {after}: {query}");

        let Ok(expected) = expected else { return };
        self.kept[number].keys.extend(expected.iter().filter_map(|row| row[0].clone()));
        for key in self.kept[number].keys.clone() {
            let read =
                format!("SELECT * FROM keyed_{number} WHERE c0 = '{}'", key.replace('\'', "''"));
            let own =
                expected.iter().filter(|row| row[0].as_ref() == Some(&key)).cloned().collect();
            assert_eq!(
                self.rows(&read).map(arrange),
                Ok(own),
                "at key {key}, after {after}: {query}"
            );
        }
    }

    /// The rows of a query, or its SQLSTATE.
    fn rows(&mut self, query: &str) -> Result<Rows, String> {
        let (rows, _) = execute(&mut self.client, query).map_err(|failure| failure.code)?;
        Ok(rows.expect("a query has rows"))
    }
}

/// Whether the query's last `ORDER BY` is outside all parentheses.
fn is_ordered(query: &str) -> bool {
    let is_balanced = |text: &str| text.matches('(').count() == text.matches(')').count();
    query.rsplit_once("ORDER BY").is_some_and(|(_, rest)| is_balanced(rest))
}
