//! The views, read from the files in `sql/`. Adding one is adding a statement there.
//!
//! The comment lines above each `CREATE MATERIALIZED VIEW` say how it is used:
//!
//! | Line | Meaning |
//! |---|---|
//! | `read:` | the statement that reads it; it selects plain columns, and may order by integer ones |
//! | `key:` | what `$1` is: `story`, `account` or `topic`; left out for a whole view |
//! | `weight:` | its share of the reads, relative to the other views |
//! | `rows:`, `check:` | what every answer must satisfy: see [`crate::check`] |
//! | `index:` | an index that PostgreSQL needs for it, and that Weir makes by itself |

use anyhow::{Context, Result, bail};

use crate::check::Rules;
use crate::keys::Domain;

const FILES: [&str; 3] = [
    include_str!("../sql/views/stories.sql"),
    include_str!("../sql/views/accounts.sql"),
    include_str!("../sql/views/listings.sql"),
];

/// What is being measured. The two are sent the same reads and writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum System {
    /// Materialized views, as written.
    Weir,
    /// The same queries as plain views, with indexes.
    Postgres,
}

/// A view, with the way to read it and to check its answers.
#[derive(Debug)]
pub struct View {
    /// Its name in SQL.
    pub name: &'static str,
    statement: &'static str,
    query: &'static str,
    indexes: Vec<&'static str>,
    pub(crate) read: &'static str,
    pub(crate) key: Option<Domain>,
    pub(crate) weight: u32,
    pub(crate) rules: Rules,
}

impl View {
    /// The views that exist from the start, each after those that it uses.
    pub fn initial() -> Vec<View> {
        FILES.into_iter().flat_map(parse_file).collect()
    }

    /// The view that the migration adds.
    pub fn migration() -> View {
        parse_file(include_str!("../sql/migration.sql")).next().expect("the file has a view")
    }

    /// The statements that create it without blocking writes.
    pub fn create(&self, system: System) -> Vec<String> {
        match system {
            System::Weir => vec![self.statement.to_owned()],
            System::Postgres => {
                let create = |on| {
                    format!("CREATE INDEX CONCURRENTLY IF NOT EXISTS {} ON {on}", index_name(on))
                };
                let view = format!("CREATE VIEW {} AS {}", self.name, self.query);
                self.indexes.iter().copied().map(create).chain([view]).collect()
            }
        }
    }

    /// The statements that undo [`View::create`].
    pub(crate) fn remove(&self, system: System) -> Vec<String> {
        match system {
            System::Weir => vec![format!("DROP MATERIALIZED VIEW IF EXISTS {}", self.name)],
            System::Postgres => {
                let drop = |on| format!("DROP INDEX IF EXISTS {}", index_name(on));
                let view = format!("DROP VIEW IF EXISTS {}", self.name);
                self.indexes.iter().copied().map(drop).chain([view]).collect()
            }
        }
    }

    /// Whether it is read by a key, rather than whole.
    pub fn is_keyed(&self) -> bool {
        self.key.is_some()
    }

    /// Its read, with `key` written in.
    pub fn read_of(&self, key: u64) -> String {
        self.read.replace("$1", &key.to_string())
    }

    /// The same read, of the view's query instead of the view.
    pub(crate) fn recomputation_of(&self, key: u64) -> String {
        let inlined = format!(" FROM ({}) AS recomputed", self.query);
        self.read_of(key).replacen(&format!(" FROM {}", self.name), &inlined, 1)
    }
}

fn index_name(definition: &str) -> String {
    definition.replace([' ', ')'], "").replace(['(', ','], "_")
}

/// The files are part of the program, so a mistake in one is a bug.
fn parse_file(file: &'static str) -> impl Iterator<Item = View> {
    let parse = |text| parse(text).unwrap_or_else(|error| panic!("{error:#}, in:\n{text}"));
    file.split_terminator(";\n").map(parse)
}

fn parse(text: &'static str) -> Result<View> {
    const CREATE: &str = "CREATE MATERIALIZED VIEW ";
    let (header, statement) = text.split_at(text.find(CREATE).context("no view")?);
    let all = |label: &'static str| {
        let value = move |line: &'static str| line.strip_prefix("-- ")?.strip_prefix(label);
        header.lines().filter_map(value).map(str::trim)
    };
    let one = |label| all(label).next().with_context(|| format!("no `{label}` line"));
    let read = one("read:")?;
    Ok(View {
        name: statement[CREATE.len()..].split(' ').next().unwrap_or_default(),
        statement,
        query: statement.split_once(" AS\n").context("the first line must end in AS")?.1,
        indexes: all("index:").collect(),
        read,
        key: match all("key:").next() {
            None => None,
            Some("story") => Some(Domain::Story),
            Some("account") => Some(Domain::Account),
            Some("topic") => Some(Domain::Topic),
            Some(other) => bail!("no key is called {other}"),
        },
        weight: one("weight:")?.parse()?,
        rules: Rules::parse(read, one("rows:")?, all("check:"))?,
    })
}
