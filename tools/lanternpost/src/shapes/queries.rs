//! Each shape's SQL: the views and the read for Weir, the read for PostgreSQL, and the writes.

use super::data::{Insert, LANGUAGES};
use crate::site::mix;
use crate::views::System;

/// The bystander is a view that costs nothing, and is read beside every shape. Its latency shows
/// what the shape does to its neighbours.
pub(super) const BYSTANDER_VIEW: &str =
    "CREATE MATERIALIZED VIEW viewer_name WITH (key = 'id') AS SELECT id, name FROM viewers";

/// How many rows a page has.
pub(super) const PAGE: usize = 20;

const WITH_LIKES: &str = "videos v LEFT JOIN video_likes l ON l.video_id = v.id";
const BEST_FIRST: &str = "coalesce(l.likes, 0) DESC, v.id DESC";
const SHOWN: &str = "v.id, v.title, coalesce(l.likes, 0) AS likes";

/// A kind of view that is hard to serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Shape {
    /// A video's likes. The hottest keys have the most rows, and are written the most.
    Count,
    /// A video with its channel's subscribers. One changing value appears under many keys.
    HotPartner,
    /// A video's newest comments. A key has very many rows, and only the first are read.
    FirstPage,
    /// A topic's best videos, in a view for each of 20 languages.
    Ranked,
    /// The best videos of all, in a whole view for each of 20 languages.
    Charts,
    /// The newest videos of a viewer's channels. A key merges lists that other keys merge too.
    Merge,
    /// The best videos of a viewer's topics. One like changes the answer of most keys.
    RankedMerge,
}

pub(super) struct View {
    pub name: String,
    key: Option<&'static str>,
    query: String,
}

impl View {
    fn keyed(name: &str, key: &'static str, query: &str) -> View {
        View { name: name.to_owned(), key: Some(key), query: query.to_owned() }
    }

    /// The first page of each key of `source`. The key is a column, written with its table.
    fn paged(name: &str, key: &'static str, columns: &str, source: &str, order: &str) -> View {
        let query = format!(
            "SELECT * FROM (SELECT {key}, {columns}, \
             row_number() OVER (PARTITION BY {key} ORDER BY {order}) AS place \
             FROM {source}) numbered WHERE place <= {PAGE}"
        );
        View { name: name.to_owned(), key: key.rsplit('.').next(), query }
    }

    pub fn create(&self) -> String {
        let key = self.key.map(|key| format!(" WITH (key = '{key}')")).unwrap_or_default();
        format!("CREATE MATERIALIZED VIEW {}{key} AS {}", self.name, self.query)
    }
}

impl Shape {
    /// Its name on the command line.
    pub fn name(self) -> String {
        let value = clap::ValueEnum::to_possible_value(&self).expect("no shape is hidden");
        value.get_name().to_owned()
    }

    /// Its views, each after those that it uses. PostgreSQL has none.
    pub(super) fn views(self, system: System) -> Vec<View> {
        let likes = "SELECT video_id, count(*) AS likes FROM likes GROUP BY video_id";
        let likes = View::keyed("video_likes", "video_id", likes);
        let in_language = |language| format!("{WITH_LIKES} WHERE v.lang = {language}");
        match self {
            _ if system == System::Postgres => vec![],
            Shape::Count => vec![likes],
            Shape::HotPartner => vec![View::keyed(
                "video_card",
                "id",
                "SELECT v.id, v.title, c.name, \
                 (SELECT count(*) FROM subscriptions s WHERE s.channel_id = c.id) AS subscribers \
                 FROM videos v JOIN channels c ON c.id = v.channel_id",
            )],
            Shape::FirstPage => vec![View::keyed(
                "thread",
                "video_id",
                "SELECT c.video_id, c.id, w.name, c.body \
                 FROM comments c JOIN viewers w ON w.id = c.viewer_id",
            )],
            Shape::Ranked => {
                let best = |n| {
                    let (name, source) = (format!("best_{n}"), in_language(n));
                    View::paged(&name, "v.topic_id", SHOWN, &source, BEST_FIRST)
                };
                [likes].into_iter().chain((0..LANGUAGES).map(best)).collect()
            }
            Shape::Charts => {
                let chart = |n| {
                    let source = in_language(n);
                    let query =
                        format!("SELECT {SHOWN} FROM {source} ORDER BY {BEST_FIRST} LIMIT {PAGE}");
                    View { name: format!("chart_{n}"), key: None, query }
                };
                [likes].into_iter().chain((0..LANGUAGES).map(chart)).collect()
            }
            Shape::Merge => {
                let source = "subscriptions s JOIN videos v ON v.channel_id = s.channel_id \
                              JOIN channels c ON c.id = s.channel_id";
                let columns = "v.id, v.title, c.name";
                vec![View::paged("inbox", "s.viewer_id", columns, source, "v.id DESC")]
            }
            Shape::RankedMerge => {
                let source = format!("{WITH_LIKES} JOIN interests i ON i.topic_id = v.topic_id");
                vec![likes, View::paged("for_you", "i.viewer_id", SHOWN, &source, BEST_FIRST)]
            }
        }
    }

    /// Its reads: one, or one for each language. All but the charts take the key as `$1`.
    pub(super) fn reads(self, system: System) -> Vec<String> {
        let read = match system {
            System::Weir => self.natural_read(),
            System::Postgres => self.read_by_hand(),
        };
        let siblings = if read.contains("{language}") { LANGUAGES } else { 1 };
        (0..siblings).map(|language| read.replace("{language}", &language.to_string())).collect()
    }

    fn natural_read(self) -> &'static str {
        match self {
            Shape::Count => "SELECT likes FROM video_likes WHERE video_id = $1",
            Shape::HotPartner => "SELECT title, name, subscribers FROM video_card WHERE id = $1",
            Shape::FirstPage => {
                "SELECT id, name, body FROM thread WHERE video_id = $1 ORDER BY id DESC LIMIT 20"
            }
            Shape::Ranked => {
                "SELECT id, title, likes FROM best_{language} WHERE topic_id = $1 ORDER BY place"
            }
            Shape::Charts => {
                "SELECT id, title, likes FROM chart_{language} ORDER BY likes DESC, id DESC"
            }
            Shape::Merge => "SELECT id, title, name FROM inbox WHERE viewer_id = $1 ORDER BY place",
            Shape::RankedMerge => {
                "SELECT id, title, likes FROM for_you WHERE viewer_id = $1 ORDER BY place"
            }
        }
    }

    fn read_by_hand(self) -> &'static str {
        match self {
            Shape::Count => "SELECT likes FROM videos WHERE id = $1 AND likes > 0",
            Shape::HotPartner => {
                "SELECT title, name, subscribers \
                 FROM videos v JOIN channels c ON c.id = v.channel_id WHERE v.id = $1"
            }
            Shape::FirstPage => {
                "SELECT c.id, name, body \
                 FROM (SELECT * FROM comments WHERE video_id = $1 ORDER BY id DESC LIMIT 20) c \
                 JOIN viewers w ON w.id = c.viewer_id ORDER BY c.id DESC"
            }
            Shape::Ranked => {
                "SELECT id, title, likes FROM videos WHERE topic_id = $1 AND lang = {language} \
                 ORDER BY likes DESC, id DESC LIMIT 20"
            }
            Shape::Charts => {
                "SELECT id, title, likes FROM videos WHERE lang = {language} \
                 ORDER BY likes DESC, id DESC LIMIT 20"
            }
            Shape::Merge => {
                "SELECT v.id, title, name FROM (\
                     SELECT newest.id FROM subscriptions s, LATERAL (\
                         SELECT id FROM videos WHERE channel_id = s.channel_id \
                         ORDER BY id DESC LIMIT 20) newest \
                     WHERE s.viewer_id = $1 ORDER BY newest.id DESC LIMIT 20) page \
                 JOIN videos v ON v.id = page.id JOIN channels c ON c.id = v.channel_id \
                 ORDER BY v.id DESC"
            }
            Shape::RankedMerge => {
                "SELECT best.* FROM interests i, LATERAL (\
                     SELECT id, title, likes FROM videos WHERE topic_id = i.topic_id \
                     ORDER BY likes DESC, id DESC LIMIT 20) best \
                 WHERE i.viewer_id = $1 ORDER BY likes DESC, id DESC LIMIT 20"
            }
        }
    }

    /// What the write with this id inserts.
    pub(super) fn write(self, id: u64) -> Insert {
        let chance = mix(id);
        match self {
            Shape::Count => Insert::Like,
            Shape::HotPartner => Insert::Subscription,
            Shape::FirstPage => Insert::Comment,
            Shape::Merge if chance.is_multiple_of(2) => Insert::Video,
            Shape::Merge => Insert::Subscription,
            _ if chance.is_multiple_of(10) => Insert::Video,
            Shape::Ranked | Shape::Charts | Shape::RankedMerge => Insert::Like,
        }
    }
}

pub(super) fn bystander_read(system: System) -> &'static str {
    match system {
        System::Weir => "SELECT name FROM viewer_name WHERE id = $1",
        System::Postgres => "SELECT name FROM viewers WHERE id = $1",
    }
}

impl Insert {
    /// It is harmless to repeat, so a write of unknown outcome is sent again.
    pub(super) fn sql(self) -> &'static str {
        match self {
            Insert::Like => "INSERT INTO likes VALUES ($1, $2) ON CONFLICT DO NOTHING",
            Insert::Subscription => {
                "INSERT INTO subscriptions VALUES ($1, $2) ON CONFLICT DO NOTHING"
            }
            Insert::Video => {
                "INSERT INTO videos VALUES ($1, $2, $3, $4, $5) ON CONFLICT DO NOTHING"
            }
            Insert::Comment => {
                "INSERT INTO comments VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING"
            }
        }
    }
}
