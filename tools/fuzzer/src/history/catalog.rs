//! The schema, as Weir's `pg_catalog` shows it. The generator keeps no model of its own.
//!
//! The first letter of a name says what it names, and a digit follows:
//!
//! | | |
//! |---|---|
//! | `t`, `v`, `m`, `z` | a table, a plain view, a materialized view, a sequence |
//! | `x`, `k`, `c` | an index of a table, an index of a view, a constraint |
//! | `d`, `e` | a domain, a constraint of that |
//! | `i` and `id`, `n`, `s` | a column of integers, of numerics, of text |
//! | `w`, `q` | a column that is filled by `now()`, or by a sequence |

use anyhow::Result;

use crate::pair::Row;

/// These three give the same rows in PostgreSQL, where a materialized view is a plain one.
const COLUMNS: &str = "SELECT relname, attname, CASE relkind WHEN 'r' THEN \
    format_type(atttypid, atttypmod) END AS type, attnotnull, atthasdef FROM pg_class c JOIN \
    pg_attribute ON attrelid = c.oid JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = \
    'public' AND relkind IN ('r', 'v', 'm') AND attnum > 0 AND NOT attisdropped ORDER BY 1, attnum";
const CONSTRAINTS: &str = "SELECT relname, conname, contype, CASE WHEN contype <> 'c' THEN \
    pg_get_constraintdef(k.oid) END AS definition FROM pg_constraint k JOIN pg_class c ON c.oid = \
    conrelid JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'public'";
const NAMES: &str = "SELECT relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace \
    WHERE nspname = 'public' AND relname NOT LIKE 'k%'";
pub const COMPARED: [&str; 3] = [COLUMNS, CONSTRAINTS, NAMES];

const DEFINITIONS: &str = "SELECT relname, conname, pg_get_constraintdef(k.oid) FROM pg_constraint \
    k JOIN pg_class c ON c.oid = conrelid WHERE relname ~ '^t' UNION ALL SELECT tablename, \
    indexname, indexdef FROM pg_indexes WHERE schemaname = 'public' AND indexname ~ '^[xk]' \
    UNION ALL SELECT relname, 'key', reloptions[1] FROM pg_class WHERE reloptions IS NOT NULL \
    UNION ALL SELECT relname, relname, '' FROM pg_class WHERE relname ~ '^z' ORDER BY 1, 2";

#[derive(Clone, Default)]
pub struct Catalog {
    pub relations: Vec<Relation>,
    /// Constraints, indexes, the keys of views, and sequences.
    pub parts: Vec<Part>,
}

#[derive(Clone)]
pub struct Relation {
    pub name: String,
    pub columns: Vec<Column>,
}

#[derive(Clone)]
pub struct Column {
    pub name: String,
    /// Empty for a column of a view.
    pub ty: String,
    pub not_null: bool,
}

#[derive(Clone)]
pub struct Part {
    pub relation: String,
    pub name: String,
    pub definition: String,
}

impl Catalog {
    pub fn read(mut rows_of: impl FnMut(&str) -> Result<Vec<Row>>) -> Result<Catalog> {
        let text = |row: &Row, at: usize| row[at].clone().unwrap_or_default();
        let mut catalog = Catalog::default();
        for rows in rows_of(COLUMNS)?.chunk_by(|a, b| a[0] == b[0]) {
            let column = |row| Column {
                name: text(row, 1),
                ty: text(row, 2),
                not_null: text(row, 3) == "t",
            };
            let columns = rows.iter().map(column).collect();
            catalog.relations.push(Relation { name: text(&rows[0], 0), columns });
        }
        let part =
            |row| Part { relation: text(row, 0), name: text(row, 1), definition: text(row, 2) };
        let definitions = rows_of(DEFINITIONS)?;
        catalog.parts = definitions.iter().map(part).collect();
        Ok(catalog)
    }

    /// The relations whose names start with one of `letters`.
    pub fn relations(&self, letters: &str) -> Vec<&Relation> {
        self.relations.iter().filter(|relation| is_of(&relation.name, letters)).collect()
    }

    /// The parts whose names start with one of `letters`.
    pub fn parts(&self, letters: &str) -> Vec<&Part> {
        self.parts.iter().filter(|part| part.name != "key" && is_of(&part.name, letters)).collect()
    }

    /// The columns of each index, key and foreign key of `relation`.
    pub fn keys(&self, relation: &Relation) -> Vec<Vec<String>> {
        let own = self.parts.iter().filter(|part| part.relation == relation.name);
        own.filter(|part| !part.definition.starts_with("CHECK")).map(Part::columns).collect()
    }

    /// The columns of the primary key of `table`. One is `id`.
    pub fn primary_key(&self, table: &Relation) -> Vec<String> {
        let is_it = |it: &&Part| it.relation == table.name && it.definition.starts_with("PRIMARY");
        self.parts.iter().find(is_it).map(Part::columns).unwrap_or_else(|| vec!["id".into()])
    }

    pub fn has(&self, name: &str) -> bool {
        self.relations.iter().any(|relation| relation.name == name)
            || self.parts.iter().any(|part| part.name == name)
    }
}

impl Relation {
    /// The columns whose names start with one of `letters`.
    pub fn columns(&self, letters: &str) -> Vec<&Column> {
        self.columns.iter().filter(|column| is_of(&column.name, letters)).collect()
    }
}

impl Part {
    /// The first list of columns in its definition.
    pub fn columns(&self) -> Vec<String> {
        let list = self.definition.split(['(', ')', '=']).nth(1).unwrap_or_default();
        list.split(',').map(|name| name.trim().to_owned()).collect()
    }
}

pub fn is_of(name: &str, letters: &str) -> bool {
    name.starts_with(|first| letters.contains(first))
}

/// Whether a column's values differ between the two databases by nature.
pub fn is_opaque(column: &str) -> bool {
    column.len() == 2 && is_of(column, "wq")
}

/// What `DROP` and `ALTER` call the relation of this name.
pub fn kind_of(name: &str) -> &'static str {
    match name.as_bytes()[0] {
        b'v' => "VIEW",
        b'm' => "MATERIALIZED VIEW",
        b'z' => "SEQUENCE",
        b'x' | b'k' => "INDEX",
        _ => "TABLE",
    }
}
