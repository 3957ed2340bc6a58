//! Judges an answer by the rules written above its view, without asking any database.
//!
//! - `rows: TERM + TERM, at most N` gives the number of rows.
//! - `check: SUBJECT = TERM, ...` holds for each row. The subject is a column or `$1`.
//! - The read's `ORDER BY` must hold strictly, which also rules out a repeated row.
//!
//! A term is a number, `$1`, a column, or a function of a term. The functions are the facts that
//! follow from an id (see [`Site`]) and the tallies, whose bounds the [`Ledger`] knows.

use std::cmp::Ordering;
use std::time::Instant;

use anyhow::{Context, Result, bail};

use crate::ledger::{Bounds, Ledger, Tally};
use crate::site::{Site, comment_story};

/// A value of an answer, as the server printed it.
pub(crate) type Cell<'a> = Option<&'a [u8]>;

/// What is the matter with an answer.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Flaw {
    /// No set of the writes sent explains it.
    #[error("wrong: {0}")]
    Wrong(String),
    /// It lacks a write that was acknowledged over a second before the read was sent.
    #[error("stale: {0}")]
    Stale(String),
}

/// A term whose value is one id or number.
#[derive(Debug)]
enum Id {
    Number(u64),
    Key,
    Column(usize),
    Of(fn(&Site, u64) -> u64, Box<Id>),
}

#[derive(Debug)]
enum Term {
    Id(Id),
    Text(fn(&Site, u64, &mut String), Id),
    Tally(Tally, Id),
    /// The stories of all the accounts that one follows.
    FeedStories(Id),
}

/// What every answer to one read must satisfy.
#[derive(Debug)]
pub(crate) struct Rules {
    width: usize,
    /// Empty if only `at_most` is known.
    rows: Vec<Term>,
    at_most: i64,
    /// Each with its text, for messages.
    checks: Vec<(String, Id, Term)>,
    /// Columns, and how each must compare with the next row's.
    order: Vec<(usize, Ordering)>,
}

impl Rules {
    pub(crate) fn parse<'a>(
        read: &str,
        rows: Option<&str>,
        checks: impl Iterator<Item = &'a str>,
    ) -> Result<Rules> {
        let list = read.strip_prefix("SELECT ").and_then(|rest| rest.split_once(" FROM "));
        let columns = Columns(list.context("the read is no SELECT")?.0.split(", ").collect());
        let (rows, limit) = match rows.and_then(|rows| rows.split_once(", at most ")) {
            Some((rows, limit)) => (Some(rows), Some(limit)),
            None => (rows, read.split(" LIMIT ").nth(1)),
        };
        let at_most = limit.map_or(Ok(i64::MAX), str::parse)?;
        let rows = rows.iter().flat_map(|rows| rows.split(" + "));
        let check = |text: &str| {
            let (subject, term) = text.split_once(" = ").context("a check needs ` = `")?;
            Ok((text.to_owned(), columns.id(subject)?, columns.term(term)?))
        };
        let sort_key = |text: &str| match text.strip_suffix(" DESC") {
            Some(column) => Ok((columns.position(column)?, Ordering::Greater)),
            None => Ok((columns.position(text)?, Ordering::Less)),
        };
        let order = read.split(" LIMIT ").next().and_then(|read| read.split(" ORDER BY ").nth(1));
        Ok(Rules {
            width: columns.0.len(),
            rows: rows.map(|term| columns.term(term)).collect::<Result<_>>()?,
            at_most,
            checks: checks.flat_map(|line| line.split(", ")).map(check).collect::<Result<_>>()?,
            order: order
                .iter()
                .flat_map(|by| by.split(", "))
                .map(sort_key)
                .collect::<Result<_>>()?,
        })
    }
}

/// The names of the columns that a read selects.
struct Columns<'a>(Vec<&'a str>);

impl Columns<'_> {
    fn position(&self, name: &str) -> Result<usize> {
        self.0.iter().position(|&column| column == name).context(format!("{name} is not selected"))
    }

    fn term(&self, text: &str) -> Result<Term> {
        let Some((function, argument)) = call(text) else { return self.id(text).map(Term::Id) };
        let id = self.id(argument)?;
        Ok(match function {
            "name" => Term::Text(Site::name, id),
            "topic_name" => Term::Text(Site::topic_name, id),
            "title" => Term::Text(Site::title, id),
            "body" => Term::Text(Site::body, id),
            "story_votes" => Term::Tally(Tally::StoryVotes, id),
            "story_comments" => Term::Tally(Tally::StoryComments, id),
            "story_readers" => Term::Tally(Tally::StoryReaders, id),
            "karma" => Term::Tally(Tally::Karma, id),
            "followers" => Term::Tally(Tally::Followers, id),
            "unread" => Term::Tally(Tally::Unread, id),
            "account_stories" => Term::Tally(Tally::AccountStories, id),
            "account_comments" => Term::Tally(Tally::AccountComments, id),
            "topic_stories" => Term::Tally(Tally::TopicStories, id),
            "feed_stories" => Term::FeedStories(id),
            _ => Term::Id(self.id(text)?),
        })
    }

    fn id(&self, text: &str) -> Result<Id> {
        let Some((function, argument)) = call(text) else {
            return match text.parse() {
                Ok(number) => Ok(Id::Number(number)),
                Err(_) if text == "$1" => Ok(Id::Key),
                Err(_) => self.position(text).map(Id::Column),
            };
        };
        let function: fn(&Site, u64) -> u64 = match function {
            "story_author" => Site::story_author,
            "story_topic" => Site::story_topic,
            "comment_story" => |_, comment| comment_story(comment),
            "comment_author" => Site::comment_author,
            "comment_parent" => |site, comment| site.comment_parent(comment).unwrap_or(0),
            _ => bail!("no function is called {function}"),
        };
        Ok(Id::Of(function, Box::new(self.id(argument)?)))
    }
}

fn call(text: &str) -> Option<(&str, &str)> {
    text.strip_suffix(')')?.split_once('(')
}

/// Checks the answer to one read.
pub(crate) struct Checker<'a> {
    pub site: &'a Site,
    pub ledger: &'a Ledger,
    pub key: u64,
    /// No later than the read was sent.
    pub sent: Instant,
}

impl Checker<'_> {
    /// Checks the cells of all rows, one row after another, and gives the number of rows.
    pub(crate) fn check(&self, rules: &Rules, cells: &[Cell]) -> Result<usize, Flaw> {
        self.check_count(rules, self.check_rows(rules, cells)?)
    }

    /// Checks how many rows a whole answer has, and gives that number.
    pub(crate) fn check_count(&self, rules: &Rules, rows: usize) -> Result<usize, Flaw> {
        let mut count = if rules.rows.is_empty() { Bounds::ANY } else { Bounds::exactly(0) };
        for term in &rules.rows {
            count = count + self.bounds(term, &[])?;
        }
        within(rows as i64, count.at_most(rules.at_most), "the number of rows").map(|()| rows)
    }

    /// Checks some consecutive rows of an answer, and gives their number.
    pub(crate) fn check_rows(&self, rules: &Rules, cells: &[Cell]) -> Result<usize, Flaw> {
        if !cells.len().is_multiple_of(rules.width) {
            return Err(Flaw::Wrong(format!("rows must have {} columns", rules.width)));
        }
        let rows = cells.chunks_exact(rules.width);
        let mut expected = String::with_capacity(128);
        for row in rows.clone() {
            for (text, subject, term) in &rules.checks {
                if let (Id::Column(column), Term::Text(write, id)) = (subject, term) {
                    expected.clear();
                    write(self.site, self.id(id, row)?, &mut expected);
                    if row[*column] != Some(expected.as_bytes()) {
                        let found = row[*column].map(String::from_utf8_lossy);
                        return Err(Flaw::Wrong(format!("{text}: {found:?}, not {expected:?}")));
                    }
                } else {
                    within(self.id(subject, row)? as i64, self.bounds(term, row)?, text)?;
                }
            }
        }
        for (row, next) in rows.clone().zip(rows.clone().skip(1)) {
            if !may_precede(&rules.order, row, next) {
                return Err(Flaw::Wrong("rows are repeated or out of order".to_owned()));
            }
        }
        Ok(rows.len())
    }

    fn id(&self, id: &Id, row: &[Cell]) -> Result<u64, Flaw> {
        match id {
            Id::Number(number) => Ok(*number),
            Id::Key => Ok(self.key),
            Id::Column(column) => number(row[*column]),
            Id::Of(function, id) => Ok(function(self.site, self.id(id, row)?)),
        }
    }

    fn bounds(&self, term: &Term, row: &[Cell]) -> Result<Bounds, Flaw> {
        let tally = |tally, id| self.ledger.bounds(tally, id, self.sent);
        Ok(match term {
            Term::Id(id) => Bounds::exactly(self.id(id, row)? as i64),
            Term::Tally(which, id) => tally(*which, self.id(id, row)?),
            Term::FeedStories(id) => (self.site.followees(self.id(id, row)?))
                .fold(Bounds::exactly(0), |sum, id| sum + tally(Tally::AccountStories, id)),
            Term::Text(..) => panic!("a rule compares text with something that is not a column"),
        })
    }
}

fn integer(cell: Cell) -> Option<i64> {
    let bytes = cell?;
    let (sign, digits) = bytes.strip_prefix(b"-").map_or((1, bytes), |digits| (-1, digits));
    let digit =
        |sum: i64, byte: &u8| byte.is_ascii_digit().then(|| sum * 10 + i64::from(byte - b'0'));
    (1..19).contains(&digits.len()).then(|| digits.iter().try_fold(0, digit))?.map(|n| sign * n)
}

pub(crate) fn number(cell: Cell) -> Result<u64, Flaw> {
    integer(cell).and_then(|number| number.try_into().ok()).ok_or_else(|| {
        Flaw::Wrong(format!("{:?} is no id or count", cell.map(String::from_utf8_lossy)))
    })
}

pub(crate) fn within(found: i64, bounds: Bounds, what: &str) -> Result<(), Flaw> {
    let inside = |(low, high)| (low..=high).contains(&found);
    if inside(bounds.fresh) {
        return Ok(());
    }
    let message = format!("{what}: {found}, not from {} to {}", bounds.fresh.0, bounds.fresh.1);
    Err(if inside(bounds.ever) { Flaw::Stale(message) } else { Flaw::Wrong(message) })
}

/// Only integers are compared: any other column gets the benefit of the doubt.
fn may_precede(order: &[(usize, Ordering)], row: &[Cell], next: &[Cell]) -> bool {
    for &(column, wanted) in order {
        match integer(row[column]).zip(integer(next[column])).map(|(a, b)| a.cmp(&b)) {
            Some(Ordering::Equal) => {}
            found => return found.is_none_or(|found| found == wanted),
        }
    }
    order.is_empty()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::event::Event;
    use crate::initial::InitialTallies;
    use crate::part::Part;
    use crate::site::comment_id;

    const READ: &str = "SELECT id, author FROM v WHERE story = $1 ORDER BY id DESC";
    const CHECK: &str = "$1 = comment_story(id), author = name(comment_author(id))";

    #[test]
    fn each_way_of_spoiling_an_answer_is_caught() {
        let site = Site::new(1, 0.01).unwrap();
        let ledger = Ledger::new(site, Part::WHOLE, InitialTallies::of(&site));
        let rules =
            Rules::parse(READ, Some("story_comments($1), at most 9"), [CHECK].into_iter()).unwrap();
        let key = (2..).find(|&story| site.initial_comments(story).count() == 2).unwrap();
        let row = |id: u64| [id.to_string(), format!("reader{}", site.comment_author(id))];
        let start = Instant::now();
        let check = |after_s, rows: &[&[String; 2]]| {
            let cells: Vec<_> =
                rows.iter().copied().flatten().map(|c| Some(c.as_bytes())).collect();
            let sent = start + Duration::from_secs(after_s);
            Checker { site: &site, ledger: &ledger, key, sent }.check(&rules, &cells)
        };
        let [first, second, third] = [0, 1, 2000].map(|serial| row(comment_id(key, serial)));
        assert_eq!(check(0, &[&second, &first]), Ok(2));

        let elsewhere = row(comment_id(key + 1, 1));
        let misnamed = [second[0].clone(), "somebody".to_owned()];
        let spoiled: [&[&[String; 2]]; 6] = [
            &[&second],
            &[&first, &second],
            &[&second, &second],
            &[&elsewhere, &first],
            &[&misnamed, &first],
            &[&third, &second, &first],
        ];
        for rows in spoiled {
            assert!(matches!(check(0, rows), Err(Flaw::Wrong(_))), "{rows:?}");
        }

        let comment = Event::Comment(comment_id(key, 2000));
        ledger.sending(comment);
        ledger.acknowledged(comment, start);
        assert_eq!(check(1, &[&second, &first]), Ok(2));
        assert_eq!(check(2, &[&third, &second, &first]), Ok(3));
        assert!(matches!(check(2, &[&second, &first]), Err(Flaw::Stale(_))));
    }
}
