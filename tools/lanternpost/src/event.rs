//! The things that happen on the site: each is one transaction, and an effect on some tallies.
//!
//! The initial data and the writes made under load are the same events. Their statements are
//! idempotent and commute, so a write of unknown outcome is simply sent again, and the final state
//! depends only on which events happened.

use serde::{Deserialize, Serialize};

use crate::ledger::Tally;
use crate::site::{Site, comment_serial, comment_story};
use crate::tables::{LARGE_TABLES, Verb};
use crate::wire::Statement;

/// The small site's tables.
pub const TABLES: [&str; 7] =
    ["topics", "accounts", "follows", "stories", "comments", "votes", "read_markers"];

/// An insert for each of the [`TABLES`], and then the other statements that are written by hand.
const STATEMENTS: [&str; 11] = [
    "INSERT INTO topics VALUES ($1, $2) ON CONFLICT DO NOTHING",
    "INSERT INTO accounts VALUES ($1, $2) ON CONFLICT DO NOTHING",
    "INSERT INTO follows VALUES ($1, $2) ON CONFLICT DO NOTHING",
    "INSERT INTO stories VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING",
    "INSERT INTO comments VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT DO NOTHING",
    "INSERT INTO votes VALUES ($1, $2) ON CONFLICT DO NOTHING",
    "INSERT INTO read_markers VALUES ($1, $2, $3) ON CONFLICT (account_id, story_id) \
     DO UPDATE SET read_at = excluded.read_at WHERE read_markers.read_at < excluded.read_at",
    "DELETE FROM votes WHERE account_id = $1 AND story_id = $2",
    "INSERT INTO tips VALUES ($1, $2, $3, $4, $5, 'pending') ON CONFLICT DO NOTHING",
    "UPDATE wallets SET balance = balance + $3 \
     WHERE id = $2 AND EXISTS (SELECT 1 FROM tips WHERE tips.id = $1 AND state = 'pending')",
    "UPDATE tips SET state = 'paid' WHERE id = $1",
];

/// One statement of an event.
pub(crate) struct Step {
    pub statement: Statement<'static>,
    /// Its parameters as text, which for an insert are the row. None needs quoting.
    pub fields: Vec<Option<String>>,
}

impl Step {
    fn new(id: usize, fields: Vec<Option<String>>) -> Step {
        Step { statement: Statement { id, sql: STATEMENTS[id] }, fields }
    }

    fn on_table(table: usize, verb: Verb, fields: Vec<Option<String>>) -> Step {
        let statements = &LARGE_TABLES[table].statements;
        let id = STATEMENTS.len() + table * statements.len() + verb as usize;
        Step { statement: Statement { id, sql: &statements[verb as usize] }, fields }
    }

    /// The statement with its parameters written in.
    fn sql(&self) -> String {
        (1..).zip(&self.fields).fold(self.statement.sql.to_owned(), |sql, (nth, field): (u8, _)| {
            let literal = field.as_ref().map_or("NULL".to_owned(), |text| format!("'{text}'"));
            sql.replace(&format!("${nth}"), &literal)
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Event {
    Topic(u64),
    Account(u64),
    Follow {
        follower: u64,
        followee: u64,
    },
    Story(u64),
    Comment(u64),
    Vote {
        account: u64,
        story: u64,
    },
    /// `account` has read `story` up to the serial `upto`, and with it `read` more of its replies.
    Marker {
        account: u64,
        story: u64,
        upto: u64,
        first: bool,
        read: u32,
    },
    /// Takes back a vote of the initial data. It is never cast again, or the two would not commute.
    Unvote {
        account: u64,
        story: u64,
    },
    /// This and the next two are writes to one of the [`LARGE_TABLES`].
    Insert {
        table: usize,
        id: u64,
        owner: Option<u64>,
    },
    Update {
        table: usize,
        id: u64,
        version: u64,
    },
    Delete {
        table: usize,
        id: u64,
    },
    /// Moves money from the sender's wallet to that of the story's author, and records it.
    Tip {
        id: u64,
        story: u64,
        sender: u64,
    },
}

impl Event {
    /// Its statements, which are to be one transaction.
    pub(crate) fn steps(&self, site: &Site) -> Vec<Step> {
        let number = |number: u64| Some(number.to_string());
        let text = |write: fn(&Site, u64, &mut String), id| {
            let mut text = String::new();
            write(site, id, &mut text);
            Some(text)
        };
        vec![match *self {
            Event::Topic(id) => Step::new(0, vec![number(id), text(Site::topic_name, id)]),
            Event::Account(id) => Step::new(1, vec![number(id), text(Site::name, id)]),
            Event::Follow { follower, followee } => {
                Step::new(2, vec![number(follower), number(followee)])
            }
            Event::Story(id) => {
                let (author, topic) = (number(site.story_author(id)), number(site.story_topic(id)));
                Step::new(3, vec![number(id), author, topic, text(Site::title, id)])
            }
            Event::Comment(id) => {
                let (story, author) = (number(comment_story(id)), number(site.comment_author(id)));
                let (parent, body) =
                    (site.comment_parent(id).and_then(number), text(Site::body, id));
                let at = Some(timestamp(comment_serial(id)));
                Step::new(4, vec![number(id), story, author, parent, body, at])
            }
            Event::Vote { account, story } => Step::new(5, vec![number(account), number(story)]),
            Event::Marker { account, story, upto, .. } => {
                Step::new(6, vec![number(account), number(story), Some(timestamp(upto))])
            }
            Event::Unvote { account, story } => Step::new(7, vec![number(account), number(story)]),
            Event::Insert { table, id, owner } => {
                Step::on_table(table, Verb::Insert, LARGE_TABLES[table].row(site, id, owner))
            }
            Event::Update { table, id, version } => {
                Step::on_table(table, Verb::Update, LARGE_TABLES[table].update(site, id, version))
            }
            Event::Delete { table, id } => Step::on_table(table, Verb::Delete, vec![number(id)]),
            Event::Tip { id, story, sender } => {
                let (recipient, amount) = (site.story_author(story), id % 50 + 1);
                // In the order of their ids, or PostgreSQL could deadlock.
                let mut moves = [(sender, -(amount as i64)), (recipient, amount as i64)];
                moves.sort_unstable();
                let [first, second] = moves.map(|(wallet, by)| {
                    Step::new(9, vec![number(id), number(wallet), Some(by.to_string())])
                });
                let tip = Step::new(8, [id, sender, recipient, story, amount].map(number).into());
                return vec![tip, first, second, Step::new(10, vec![number(id)])];
            }
        }]
    }

    /// Its statements with their parameters written in. Sent as one query, they are one transaction.
    pub(crate) fn sql(&self, site: &Site) -> String {
        self.steps(site).iter().map(Step::sql).collect::<Vec<_>>().join("; ")
    }

    /// Calls `add` with each tally that the event moves: which, whose, and by how much.
    pub(crate) fn effects(&self, site: &Site, mut add: impl FnMut(Tally, u64, i64)) {
        match *self {
            Event::Topic(_) | Event::Account(_) | Event::Tip { .. } => {}
            Event::Insert { .. } | Event::Update { .. } | Event::Delete { .. } => {}
            Event::Follow { followee, .. } => add(Tally::Followers, followee, 1),
            Event::Story(id) => {
                add(Tally::AccountStories, site.story_author(id), 1);
                add(Tally::TopicStories, site.story_topic(id), 1);
            }
            Event::Comment(id) => {
                add(Tally::StoryComments, comment_story(id), 1);
                add(Tally::AccountComments, site.comment_author(id), 1);
                if let Some(account) = site.replies_to(id) {
                    add(Tally::Unread, account, 1);
                }
            }
            Event::Vote { story, .. } | Event::Unvote { story, .. } => {
                let change = if matches!(self, Event::Vote { .. }) { 1 } else { -1 };
                add(Tally::StoryVotes, story, change);
                add(Tally::Karma, site.story_author(story), change);
            }
            Event::Marker { account, story, first, read, .. } => {
                add(Tally::StoryReaders, story, first.into());
                add(Tally::Unread, account, -i64::from(read));
            }
        }
    }
}

fn timestamp(serial: u64) -> String {
    let (seconds, micros) = (serial / 1_000_000, serial % 1_000_000);
    let (hour, minute, second) = (seconds / 3600, seconds / 60 % 60, seconds % 60);
    format!("2026-01-01 {hour:02}:{minute:02}:{second:02}.{micros:06}+00")
}
