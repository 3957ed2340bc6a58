//! The things that happen on the site: each is one row, one statement, and an effect on some tallies.
//!
//! The initial data and the writes made under load are the same events. Their statements are
//! idempotent and commute, so a write of unknown outcome is simply sent again, and the final state
//! depends only on which events happened.

use crate::ledger::Tally;
use crate::site::{Site, comment_serial, comment_story};

/// The tables, in the order of [`Event::kind`].
pub const TABLES: [&str; 7] =
    ["topics", "accounts", "follows", "stories", "comments", "votes", "read_markers"];

/// The statements, in the order of [`Event::kind`].
pub(crate) const STATEMENTS: [&str; 8] = [
    "INSERT INTO topics VALUES ($1, $2) ON CONFLICT DO NOTHING",
    "INSERT INTO accounts VALUES ($1, $2) ON CONFLICT DO NOTHING",
    "INSERT INTO follows VALUES ($1, $2) ON CONFLICT DO NOTHING",
    "INSERT INTO stories VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING",
    "INSERT INTO comments VALUES ($1, $2, $3, $4, $5, $6) ON CONFLICT DO NOTHING",
    "INSERT INTO votes VALUES ($1, $2) ON CONFLICT DO NOTHING",
    "INSERT INTO read_markers VALUES ($1, $2, $3) ON CONFLICT (account_id, story_id) \
     DO UPDATE SET read_at = excluded.read_at WHERE read_markers.read_at < excluded.read_at",
    "DELETE FROM votes WHERE account_id = $1 AND story_id = $2",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
}

impl Event {
    pub(crate) fn kind(&self) -> usize {
        match self {
            Event::Topic(_) => 0,
            Event::Account(_) => 1,
            Event::Follow { .. } => 2,
            Event::Story(_) => 3,
            Event::Comment(_) => 4,
            Event::Vote { .. } => 5,
            Event::Marker { .. } => 6,
            Event::Unvote { .. } => 7,
        }
    }

    /// The statement's parameters as text, which for an insert are the row. None needs quoting.
    pub(crate) fn fields(&self, site: &Site) -> Vec<Option<String>> {
        let number = |number: u64| Some(number.to_string());
        let text = |write: fn(&Site, u64, &mut String), id| {
            let mut text = String::new();
            write(site, id, &mut text);
            Some(text)
        };
        match *self {
            Event::Topic(id) => vec![number(id), text(Site::topic_name, id)],
            Event::Account(id) => vec![number(id), text(Site::name, id)],
            Event::Follow { follower, followee } => vec![number(follower), number(followee)],
            Event::Story(id) => vec![
                number(id),
                number(site.story_author(id)),
                number(site.story_topic(id)),
                text(Site::title, id),
            ],
            Event::Comment(id) => vec![
                number(id),
                number(comment_story(id)),
                number(site.comment_author(id)),
                site.comment_parent(id).and_then(number),
                text(Site::body, id),
                Some(timestamp(comment_serial(id))),
            ],
            Event::Vote { account, story } | Event::Unvote { account, story } => {
                vec![number(account), number(story)]
            }
            Event::Marker { account, story, upto, .. } => {
                vec![number(account), number(story), Some(timestamp(upto))]
            }
        }
    }

    /// The statement with its parameters written in.
    pub(crate) fn sql(&self, site: &Site) -> String {
        let fields = (1..).zip(self.fields(site));
        fields.fold(STATEMENTS[self.kind()].to_owned(), |sql, (nth, field): (u32, _)| {
            let literal = field.map_or("NULL".to_owned(), |text| format!("'{text}'"));
            sql.replace(&format!("${nth}"), &literal)
        })
    }

    /// Calls `add` with each tally that the event moves: which, whose, and by how much.
    pub(crate) fn effects(&self, site: &Site, mut add: impl FnMut(Tally, u64, i64)) {
        match *self {
            Event::Topic(_) | Event::Account(_) => {}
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
