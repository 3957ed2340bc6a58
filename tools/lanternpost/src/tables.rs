//! The large site's further tables, read from `sql/large/tables.sql`. A row is a pure function of
//! its id, its version and, if it was inserted under load, the key that it was inserted for.
//!
//! Above a table, `rows:` says how many it starts with for each account, and `writes:` how often it
//! gets each kind of write, relative to the others. The comment on a column says what it holds:
//!
//! | Comment | Value |
//! |---|---|
//! | `id`, `version` | the row's |
//! | a table's name | an id from there; after `popular`, a few ids get most of the rows |
//! | `1..9`, `a\|b` | one of those |
//! | `word`, `words`, `time` | text, or a time in 2025 |
//! | `deadline` | a time so far from now, either way, that clocks cannot disagree on it |
//! | `, or null` | NULL in a quarter of the rows |
//! | `, changes` | drawn again by each update |
//! | `, hot` | inserts go to the global hot key too |
//!
//! A table's first reference is its *owner*: writes choose it as reads choose their keys.

use std::sync::LazyLock;

use crate::keys::Domain;
use crate::site::{Site, comment_id, mix};

pub(crate) const DEFINITIONS: &str = include_str!("../sql/large/tables.sql");

pub(crate) static LARGE_TABLES: LazyLock<Vec<Table>> = LazyLock::new(|| {
    let texts: Vec<_> = DEFINITIONS.split_terminator(");\n").collect();
    let names: Vec<_> = texts.iter().map(|text| split_table(text).1).collect();
    texts.iter().enumerate().map(|(index, text)| Table::parse(index, text, &names)).collect()
});

/// A kind of write to one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verb {
    Insert,
    Update,
    Delete,
}

enum Content {
    Id,
    Version,
    Reference { to: Domain, popular: bool },
    Comment,
    Between(i64, i64),
    OneOf(Vec<&'static str>),
    Word,
    Words,
    Time,
    Deadline,
}

struct Column {
    name: &'static str,
    content: Content,
    nullable: bool,
    changes: bool,
}

pub(crate) struct Table {
    pub name: &'static str,
    index: usize,
    per_account: f64,
    columns: Vec<Column>,
    /// Whether inserts go to the global hot key too.
    pub is_hot: bool,
    pub writes: Vec<(Verb, f64)>,
    /// In the order of [`Verb`].
    pub statements: [String; 3],
}

impl Table {
    /// The file is part of the program, so a mistake in it is a bug.
    fn parse(index: usize, text: &'static str, names: &[&str]) -> Table {
        let (header, name, body) = split_table(text);
        let number = |text: &str| text.trim().parse::<f64>().expect("a number");
        let usage = header.split_once("-- rows: ").expect("a table has `rows:`").1;
        let (rows, writes) = usage.split_once("; writes: ").unwrap_or((usage, ""));
        let write = |text: &str| match text.split_once(' ') {
            Some(("insert", weight)) => (Verb::Insert, number(weight)),
            Some(("update", weight)) => (Verb::Update, number(weight)),
            Some(("delete", weight)) => (Verb::Delete, number(weight)),
            _ => panic!("no write is called {text}"),
        };
        let columns: Vec<_> = body.lines().map(|line| Column::parse(line, names)).collect();
        let values: Vec<_> = (1..=columns.len()).map(|nth| format!("${nth}")).collect();
        let changing = columns.iter().filter(|column| column.changes).zip(3..);
        let sets: String = changing.map(|(c, nth)| format!(", {} = ${nth}", c.name)).collect();
        Table {
            name,
            index,
            per_account: number(rows),
            is_hot: body.contains(", hot"),
            writes: writes.split_terminator(", ").map(write).collect(),
            statements: [
                format!("INSERT INTO {name} VALUES ({}) ON CONFLICT DO NOTHING", values.join(", ")),
                format!("UPDATE {name} SET version = $2{sets} WHERE id = $1 AND version < $2"),
                format!("DELETE FROM {name} WHERE id = $1"),
            ],
            columns,
        }
    }

    /// The position in [`LARGE_TABLES`] of the table called `name`.
    pub(crate) fn find(name: &str) -> Option<usize> {
        LARGE_TABLES.iter().position(|table| table.name == name)
    }

    /// How many rows it starts with. Their ids start at 1.
    pub(crate) fn initial_rows(&self, site: &Site) -> u64 {
        ((self.per_account * site.accounts as f64) as u64).max(3)
    }

    /// The owner's column, and what it refers to.
    pub(crate) fn owner(&self) -> Option<(usize, Domain)> {
        self.columns.iter().enumerate().find_map(|(index, column)| match column.content {
            Content::Reference { to, .. } => Some((index, to)),
            Content::Comment => Some((index, Domain::Story)),
            _ => None,
        })
    }

    /// The indexes that PostgreSQL is given: one for each reference.
    pub(crate) fn indexes(&self) -> impl Iterator<Item = String> {
        let references = self.columns.iter().filter(|column| column.name.ends_with("_id"));
        references.map(|column| format!("CREATE INDEX ON {} ({}, id)", self.name, column.name))
    }

    /// The parameters of an insert. Without an `owner` it is a row of the initial data, and if there
    /// are enough of those, they go round the owners in turn, so that an owner's can be found.
    pub(crate) fn row(&self, site: &Site, id: u64, owner: Option<u64>) -> Vec<Option<String>> {
        let owner = self.owner().and_then(|(column, domain)| {
            let count = domain.count(site);
            let in_turn = (self.initial_rows(site) >= count).then_some((id - 1) % count + 1);
            Some((column, owner.or(in_turn)?))
        });
        let value = |(index, column): (usize, &Column)| {
            let owner = owner.filter(|&(column, _)| column == index).map(|(_, key)| key);
            column.value(site, self.chance(site, index, id, 0), id, owner)
        };
        self.columns.iter().enumerate().map(value).collect()
    }

    /// The parameters of an update.
    pub(crate) fn update(&self, site: &Site, id: u64, version: u64) -> Vec<Option<String>> {
        let changing = self.columns.iter().enumerate().filter(|(_, column)| column.changes);
        let values = changing
            .map(|(nth, column)| column.value(site, self.chance(site, nth, id, version), id, None));
        [id, version].map(|number| Some(number.to_string())).into_iter().chain(values).collect()
    }

    fn chance(&self, site: &Site, column: usize, id: u64, version: u64) -> u64 {
        [self.index as u64, column as u64, id, version].iter().fold(site.seed, |x, n| mix(x ^ n))
    }
}

/// What comes before a table's definition, its name, and its columns' lines.
fn split_table(text: &'static str) -> (&'static str, &'static str, &'static str) {
    let (header, rest) = text.split_once("CREATE TABLE ").expect("a table");
    let (name, body) = rest.split_once(" (\n").expect("a line for each column");
    (header, name, body)
}

impl Column {
    fn parse(line: &'static str, tables: &[&str]) -> Column {
        let (definition, comment) = line.split_once("-- ").expect("a column has a comment");
        let marks = [", changes", ", hot", ", or null"];
        let text = marks.iter().fold(comment, |text, mark| text.trim_end_matches(mark));
        let table = text.trim_start_matches("popular ");
        let reference = |to| Content::Reference { to, popular: table != text };
        let content = match table {
            "id" => Content::Id,
            "version" => Content::Version,
            "accounts" => reference(Domain::Account),
            "stories" => reference(Domain::Story),
            "comments" => Content::Comment,
            "word" => Content::Word,
            "words" => Content::Words,
            "time" => Content::Time,
            "deadline" => Content::Deadline,
            _ => match (tables.iter().position(|&name| name == table), text.split_once("..")) {
                (Some(index), _) => reference(Domain::Table(index)),
                (_, Some((low, high))) => {
                    Content::Between(low.parse().expect("a number"), high.parse().expect("another"))
                }
                _ => Content::OneOf(text.split('|').collect()),
            },
        };
        Column {
            name: definition.split_whitespace().next().expect("a column has a name"),
            content,
            nullable: comment.contains(", or null"),
            changes: comment.contains(", changes"),
        }
    }

    fn value(&self, site: &Site, chance: u64, id: u64, owner: Option<u64>) -> Option<String> {
        if self.nullable && mix(chance).is_multiple_of(4) {
            return None;
        }
        let time = |year: u64| {
            let [month, day, hour, minute] =
                [(8, 12), (16, 28), (24, 24), (32, 60)].map(|(shift, of)| (chance >> shift) % of);
            format!("{year}-{:02}-{:02} {hour:02}:{minute:02}:00+00", month + 1, day + 1)
        };
        let words = |count| {
            let mut text = String::new();
            Site::words(chance, id, count, &mut text);
            text
        };
        Some(match &self.content {
            Content::Id => id.to_string(),
            Content::Version => "0".to_owned(),
            Content::Reference { to, popular } => {
                let count = to.count(site);
                let zipf = || ((count + 1) as f64).powf(chance as f64 / u64::MAX as f64) as u64;
                let drawn = || if *popular { zipf().min(count) } else { chance % count + 1 };
                owner.unwrap_or_else(drawn).to_string()
            }
            Content::Comment => {
                let story = owner.unwrap_or(chance % site.stories + 1);
                comment_id(story, (chance >> 40) % 3).to_string()
            }
            Content::Between(low, high) => {
                (low + (chance % (high - low + 1) as u64) as i64).to_string()
            }
            Content::OneOf(choices) => choices[chance as usize % choices.len()].to_owned(),
            Content::Word => words(1).replace(' ', "-"),
            Content::Words => words(6),
            Content::Time => time(2025),
            Content::Deadline => time(if chance.is_multiple_of(2) { 2020 } else { 2080 }),
        })
    }
}
