//! The views, read from the files in `sql/`. Adding one is adding a statement there.
//!
//! The comment lines above each `CREATE MATERIALIZED VIEW` say how it is used:
//!
//! | Line | Meaning |
//! |---|---|
//! | `read:` | the statement that reads it; it selects plain columns, and may order by integer ones |
//! | `key:` | what `$1` is: `story`, `account` or `topic`; left out for a whole view |
//! | `keys:` | `largest`, if the keys with the most rows are read most, rather than those in the news |
//! | `weight:` | its share of the reads, relative to the other views |
//! | `rows:`, `check:` | what every answer must satisfy: see [`crate::check`] |
//! | `index:` | an index that PostgreSQL needs for it, and that Weir makes by itself |
//!
//! The large site's views say less. Their `read:` is how often (`constantly`, `often`, `sometimes` or
//! `rarely`) and then any `ORDER BY` and `LIMIT`; it selects all columns. The key is known by its
//! name, and a column's name means the same in every view, which gives the checks in [`MEANINGS`].

use std::time::Duration;

use anyhow::{Context, Result, bail};
use postgres::Client;
use rand::Rng;
use weir_harness::text_rows;

use crate::check::Rules;
use crate::keys::Domain;
use crate::site::{Site, zipf};

const FILES: [&str; 14] = [
    include_str!("../sql/views/stories.sql"),
    include_str!("../sql/views/accounts.sql"),
    include_str!("../sql/views/listings.sql"),
    include_str!("../sql/large/stories.sql"),
    include_str!("../sql/large/comments.sql"),
    include_str!("../sql/large/profiles.sql"),
    include_str!("../sql/large/feeds.sql"),
    include_str!("../sql/large/inbox.sql"),
    include_str!("../sql/large/library.sql"),
    include_str!("../sql/large/subjects.sql"),
    include_str!("../sql/large/communities.sql"),
    include_str!("../sql/large/moderation.sql"),
    include_str!("../sql/large/money.sql"),
    include_str!("../sql/large/charts.sql"),
];

/// The hard site's further views.
const HARD: &str = include_str!("../sql/hard.sql");
/// For each read of those, the other views get so many.
const EASY_READS_PER_HARD: u32 = 4;

/// A column, the column that identifies its subject, and the check that holds wherever both are.
const MEANINGS: [(&str, &str, &str); 11] = [
    ("title", "story_id", "title = title(story_id)"),
    ("author", "story_id", "author = name(story_author(story_id))"),
    ("votes", "story_id", "votes = story_votes(story_id)"),
    ("comments", "story_id", "comments = story_comments(story_id)"),
    ("body", "comment_id", "body = body(comment_id)"),
    ("commenter", "comment_id", "commenter = name(comment_author(comment_id))"),
    ("name", "account_id", "name = name(account_id)"),
    ("karma", "account_id", "karma = karma(account_id)"),
    ("followers", "account_id", "followers = followers(account_id)"),
    ("unread", "account_id", "unread = unread(account_id)"),
    ("topic", "topic_id", "topic = topic_name(topic_id)"),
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
    pub(crate) read: String,
    key: Option<Domain>,
    favours_largest: bool,
    pub(crate) weight: u32,
    pub(crate) rules: Rules,
}

impl View {
    /// The views that a site has from the start, each after those that it uses.
    pub fn of(site: &Site) -> Vec<View> {
        let mut views: Vec<_> = FILES.into_iter().flat_map(parse_file).take(site.views).collect();
        if site.is_hard {
            let hard: Vec<_> = parse_file(HARD).collect();
            let (share, sum) = (total_weight(&views) / EASY_READS_PER_HARD, total_weight(&hard));
            let scaled = |view: View| View { weight: view.weight * share / sum, ..view };
            views.extend(hard.into_iter().map(scaled));
        }
        views
    }

    /// The view that a storm falls on.
    pub fn cold() -> View {
        parse_file(include_str!("../sql/cold.sql")).next().expect("the file has a view")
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

    /// Whether its query has the name of `other` in it.
    pub(crate) fn uses(&self, other: &View) -> bool {
        self.query.split(|c: char| c != '_' && !c.is_alphanumeric()).any(|word| word == other.name)
    }

    /// Whether it is read by a key, rather than whole.
    pub fn is_keyed(&self) -> bool {
        self.key.is_some()
    }

    /// A key to read it at, if it has any, when the load has been running for `age`.
    pub(crate) fn draw_key(&self, site: &Site, age: Duration, rng: &mut impl Rng) -> Option<u64> {
        let domain = self.key?;
        Some(if self.favours_largest {
            zipf(rng.random(), domain.count(site))
        } else {
            domain.draw(site, age, rng)
        })
    }

    /// Its read, with `key` written in.
    pub fn read_of(&self, key: u64) -> String {
        self.read.replace("$1", &key.to_string())
    }

    /// The answer to one of its reads or recomputations, sorted if the read leaves the order open.
    pub fn rows(&self, client: &mut Client, sql: &str) -> Result<Vec<Vec<Option<String>>>> {
        let mut rows = text_rows(client, sql)?;
        if !self.read.contains(" ORDER BY ") {
            rows.sort();
        }
        Ok(rows)
    }

    /// The same read, of the view's query instead of the view.
    pub(crate) fn recomputation_of(&self, key: u64) -> String {
        let inlined = format!(" FROM ({}) AS recomputed", self.query);
        self.read_of(key).replacen(&format!(" FROM {}", self.name), &inlined, 1)
    }
}

fn total_weight(views: &[View]) -> u32 {
    views.iter().map(|view| view.weight).sum()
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
    let name = statement[CREATE.len()..].split(' ').next().unwrap_or_default();
    let (first_line, query) = statement.split_once(" AS\n").context("no AS ends the first line")?;
    let key_column = first_line.split('\'').nth(1);
    let mut checks: Vec<_> = all("check:").map(str::to_owned).collect();
    let read = all("read:").next().context("no `read:` line")?;
    let (read, weight, key) = if let Some(weight) = all("weight:").next() {
        let key = all("key:").next().map(Domain::of_column);
        (read.to_owned(), weight.parse::<u32>()? * 100, key)
    } else {
        let (frequency, page) = read.split_once(',').unwrap_or((read, ""));
        let weight = match frequency {
            "constantly" => 200,
            "often" => 50,
            "sometimes" => 10,
            "rarely" => 2,
            _ => bail!("no frequency is called {frequency}"),
        };
        let columns = columns_of(query);
        let meant = MEANINGS.iter().filter(|(a, b, _)| columns.contains(a) && columns.contains(b));
        checks.extend(meant.map(|&(_, _, check)| check.to_owned()));
        checks.extend(key_column.map(|key| format!("{key} = $1")));
        let filter = key_column.map(|key| format!(" WHERE {key} = $1")).unwrap_or_default();
        let read = format!("SELECT {} FROM {name}{filter}{page}", columns.join(", "));
        (read, weight, key_column.map(Domain::of_column))
    };
    let rules = Rules::parse(&read, all("rows:").next(), checks.iter().map(String::as_str))?;
    let (indexes, favours_largest) = (all("index:").collect(), all("keys:").eq(["largest"]));
    Ok(View { name, statement, query, indexes, read, key, favours_largest, weight, rules })
}

/// The names of a query's columns: the last word of each item of its first outermost select list.
fn columns_of(query: &str) -> Vec<&str> {
    let (mut depth, mut ends, mut selecting) = (0, Vec::new(), false);
    for (at, letter) in query.char_indices() {
        depth += i32::from(letter == '(') - i32::from(letter == ')');
        let rest = if depth == 0 { &query[at..] } else { "" };
        selecting |= rest.starts_with("SELECT ");
        if selecting && (rest.starts_with(',') || rest.starts_with("\nFROM ")) {
            ends.push(at);
            if letter != ',' {
                break;
            }
        }
    }
    ends.into_iter().filter_map(|end| query[..end].rsplit([' ', '.']).next()).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_large_site_has_three_hundred_different_views() {
        let queries: BTreeSet<_> =
            FILES.into_iter().flat_map(parse_file).map(|v| v.query).collect();
        assert_eq!(queries.len(), Site::LARGE);
    }

    #[test]
    fn the_hard_views_get_a_fifth_of_the_reads() {
        let views = View::of(&Site::new(1, 1.0).unwrap().hard());
        let share =
            f64::from(total_weight(&views[Site::LARGE..])) / f64::from(total_weight(&views));
        assert!((0.199..=0.2).contains(&share), "{share}");
    }
}
