//! Reads that would show a wrong table, index, constraint or view. They are judged like any other.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use itertools::Itertools;

use super::catalog::{self, Catalog, Relation, is_opaque};
use super::reply::Reply;
use super::session::{Exchange, Session};

/// How many values of a column are looked up. A small table has fewer.
const MAX_VALUES: usize = 24;
/// How many values of an index's first column have their first rows read.
const MAX_PREFIXES: usize = 4;

/// What follows this in a statement is what PostgreSQL is asked instead.
pub const IN_POSTGRES: &str = " -- in PostgreSQL: ";

#[derive(Default)]
pub struct Auditor {
    /// The values that columns have had, by the letter of their type. An index may have kept an old one.
    seen: BTreeMap<char, BTreeSet<String>>,
    pub exchanges: Vec<Exchange>,
}

impl Auditor {
    /// The catalog and the tables are read in one block, and the views outside it, as clients read them.
    pub fn audit(&mut self, session: &mut Session) -> Result<()> {
        self.ask(session, "BEGIN READ ONLY")?;
        for sql in &catalog::COMPARED[1..] {
            self.ask(session, sql)?;
        }
        let catalog = Catalog::read(|sql| match sql == catalog::COMPARED[0] {
            true => Ok(self.ask(session, sql)?.reply.rows().to_vec()),
            false => Ok(session.ask(sql)?.reply.rows().to_vec()),
        })?;
        for table in catalog.relations("t") {
            self.relation(session, &catalog, table)?;
        }
        self.ask(session, "ROLLBACK")?;
        catalog.relations("vm").iter().try_for_each(|view| self.relation(session, &catalog, view))
    }

    fn ask(&mut self, session: &mut Session, sql: &str) -> Result<&Exchange> {
        Ok(self.exchanges.push_mut(session.ask(sql)?))
    }

    fn relation(&mut self, session: &mut Session, catalog: &Catalog, of: &Relation) -> Result<()> {
        let (name, is_table) = (&of.name, of.name.starts_with('t'));
        let all = format!("SELECT * FROM {name}");
        // A view may have been replaced since the catalog was read, so the reply names the columns.
        let Reply::Done { columns, rows, .. } = self.ask(session, &all)?.reply.clone() else {
            return Ok(());
        };
        let mut values = BTreeMap::new();
        for (at, column) in columns.iter().enumerate() {
            let present = rows.iter().filter_map(|row| row[at].clone()).unique();
            let limit = if is_opaque(column) { usize::MAX } else { MAX_VALUES };
            let present: Vec<_> = present.take(limit).collect();
            let letter = column.chars().next().expect("a column has a name");
            let seen = self.seen.entry(letter).or_default();
            seen.extend(present.iter().take(MAX_VALUES).cloned());
            let both = present.iter().chain(seen.iter()).unique().take(limit);
            // Unquoted, a number that is too large for the column is no error.
            let quote = if "inq".contains(letter) { "" } else { "'" };
            values.insert(column, both.map(|v| format!("{quote}{v}{quote}")).collect_vec());
        }
        // The catalog leaves out the indexes that Weir makes for itself, so a table has every column tried.
        let keys = catalog.keys(of);
        let is_tried = |column: &String| is_table || keys.iter().any(|key| key[0] == *column);
        for (column, values) in
            values.iter().filter(|(column, values)| is_tried(column) && !values.is_empty())
        {
            let lookup = format!("{all} WHERE {column} IN ({})", values.join(", "));
            if !is_opaque(column) {
                self.ask(session, &lookup)?;
            } else if is_table {
                self.ask(
                    session,
                    &format!("{lookup}{IN_POSTGRES}{all} WHERE {column} IS NOT NULL"),
                )?;
            }
            if is_table && column.starts_with('w') {
                // The times differ from PostgreSQL's, but the same rows must share one.
                self.ask(
                    session,
                    &format!("SELECT min(id), count(*) FROM {name} GROUP BY {column}"),
                )?;
            }
        }
        for key in keys.iter().unique() {
            let [first, second, ..] = &key[..] else { continue };
            let Some((firsts, seconds)) = values.get(first).zip(values.get(second)) else {
                continue;
            };
            if is_opaque(first) || is_opaque(second) || seconds.is_empty() {
                continue;
            }
            for value in firsts.iter().take(MAX_PREFIXES) {
                let rows = format!("FROM {name} WHERE {first} = {value}");
                self.ask(
                    session,
                    &format!("SELECT * {rows} AND {second} IN ({})", seconds.join(", ")),
                )?;
                for order in ["NULLS FIRST", "NULLS LAST", "DESC"] {
                    self.ask(
                        session,
                        &format!("SELECT {second} {rows} ORDER BY 1 {order} LIMIT 1"),
                    )?;
                }
            }
        }
        Ok(())
    }
}
