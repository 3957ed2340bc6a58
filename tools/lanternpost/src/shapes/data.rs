//! The video site's rows, as a pure function of a seed and a scale, and how they are loaded.
//!
//! Channels and topics with low ids are the popular ones, and so are the newest videos. All three
//! follow Zipf's law. A row that is inserted under load follows from its id too.

use std::io::{BufWriter, Write};
use std::ops::{Range, RangeInclusive};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use postgres::Client;

use super::Shape;
use crate::site::{mix, pareto, skewed, zipf};
use crate::target::Target;
use crate::trial::join;
use crate::views::System;

pub(super) const LANGUAGES: u64 = 20;
pub(super) const TOPICS: u64 = 300;
/// Writes are numbered from here, above every initial id. The number is the new video's or comment's
/// id, or that of the new viewer who likes or subscribes.
pub(super) const FIRST_LIVE_ID: u64 = 1_000_000_000;

const LOADERS: usize = 8;
const ROWS_PER_COPY: u64 = 1_000_000;
/// For the baseline version of Weir, which cannot stage a `COPY` and holds it in memory.
const ROWS_PER_SMALL_COPY: u64 = 10_000;

/// What a write inserts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Insert {
    Like,
    Subscription,
    Video,
    Comment,
}

/// Independent streams of pseudo-random numbers, one for each thing that is decided by chance.
#[derive(Clone, Copy)]
enum Draw {
    Channel,
    Topic,
    Language,
    Likes,
    Subscriptions,
    Interests,
    Commented,
    Commenter,
}

/// One video site. All ids start at 1.
#[derive(Clone, Copy, Debug)]
pub struct Videos {
    pub(super) seed: u64,
    pub(super) viewers: u64,
    pub(super) channels: u64,
    pub(super) videos: u64,
    pub(super) comments: u64,
}

impl Videos {
    /// Scale 1 has 100,000 viewers, 400,000 videos, and about 8.4 million rows in all.
    pub fn new(seed: u64, scale: f64) -> Result<Videos> {
        ensure!((0.001..=1000.0).contains(&scale), "the scale must be from 0.001 to 1000");
        let [viewers, channels, videos, comments] =
            [100_000.0, 20_000.0, 400_000.0, 800_000.0].map(|rows| (rows * scale) as u64);
        Ok(Videos { seed, viewers, channels, videos, comments })
    }

    fn draw(&self, draw: Draw, id: u64) -> u64 {
        mix(mix(self.seed ^ ((draw as u64) << 56)) ^ id)
    }

    fn popular_video(&self, chance: u64) -> u64 {
        self.videos + 1 - zipf(chance, self.videos)
    }

    /// The key of a read of `shape`, given a random number. The charts have none.
    pub(super) fn key(&self, shape: Shape, chance: u64) -> Option<u64> {
        match shape {
            Shape::Count | Shape::HotPartner | Shape::FirstPage => Some(self.popular_video(chance)),
            Shape::Ranked => Some(zipf(chance, TOPICS)),
            Shape::Charts => None,
            Shape::Merge | Shape::RankedMerge => Some(self.active_viewer(chance)),
        }
    }

    pub(super) fn active_viewer(&self, chance: u64) -> u64 {
        skewed(chance, self.viewers)
    }

    /// New videos come from the popular channels more than the old ones did.
    pub(super) fn channel(&self, video: u64) -> u64 {
        let spread = if video < FIRST_LIVE_ID { skewed } else { zipf };
        spread(self.draw(Draw::Channel, video), self.channels)
    }

    pub(super) fn topic(&self, video: u64) -> u64 {
        zipf(self.draw(Draw::Topic, video), TOPICS)
    }

    pub(super) fn language(&self, video: u64) -> u64 {
        self.draw(Draw::Language, video) % LANGUAGES
    }

    pub(super) fn commented(&self, comment: u64) -> u64 {
        self.popular_video(self.draw(Draw::Commented, comment))
    }

    pub(super) fn commenter(&self, comment: u64) -> u64 {
        self.active_viewer(self.draw(Draw::Commenter, comment))
    }

    /// The videos that a viewer likes.
    pub(super) fn likes(&self, viewer: u64) -> Vec<u64> {
        self.choices(Draw::Likes, viewer, 15..=2000, |chance| self.popular_video(chance))
    }

    /// The channels that a viewer subscribes to.
    pub(super) fn subscriptions(&self, viewer: u64) -> Vec<u64> {
        self.choices(Draw::Subscriptions, viewer, 12..=1000, |chance| zipf(chance, self.channels))
    }

    /// The topics that a viewer is interested in.
    pub(super) fn interests(&self, viewer: u64) -> Vec<u64> {
        self.choices(Draw::Interests, viewer, 2..=50, |chance| zipf(chance, TOPICS))
    }

    /// Different ids, in order. How many are drawn follows Pareto's law, but a new viewer has one.
    fn choices(
        &self,
        draw: Draw,
        viewer: u64,
        draws: RangeInclusive<u64>,
        choose: impl Fn(u64) -> u64,
    ) -> Vec<u64> {
        let chance = self.draw(draw, viewer);
        let count = if viewer < FIRST_LIVE_ID { pareto(chance, draws) } else { 1 };
        let mut ids: Vec<_> = (0..count).map(|nth| choose(mix(chance ^ mix(nth)))).collect();
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// The fields of the row that a write inserts.
    pub(super) fn row(&self, insert: Insert, id: u64) -> Vec<String> {
        let (numbers, text) = match insert {
            Insert::Like => (self.likes(id), None),
            Insert::Subscription => (self.subscriptions(id), None),
            Insert::Video => {
                (vec![self.channel(id), self.topic(id), self.language(id)], Some(title(id)))
            }
            Insert::Comment => (vec![self.commented(id), self.commenter(id)], Some(body(id))),
        };
        [id].iter().chain(&numbers).map(u64::to_string).chain(text).collect()
    }

    /// Creates the tables and fills them, and denormalizes them if the system is PostgreSQL.
    pub(super) fn load(&self, target: &Target) -> Result<()> {
        let tables = include_str!("../../sql/shapes/tables.sql");
        target.connect()?.batch_execute(tables).context("cannot create the tables")?;
        // Each table with its last id, and about how many rows it has for each id.
        let sizes = [
            ("likes", self.viewers, 37),
            ("subscriptions", self.viewers, 28),
            ("comments", self.comments, 1),
            ("videos", self.videos, 1),
            ("interests", self.viewers, 5),
            ("viewers", self.viewers, 1),
            ("channels", self.channels, 1),
        ];
        let stages = target.connect()?.batch_execute("SET weir.copy = 'staged'").is_ok();
        // PostgreSQL accepts any setting that has a dot in its name.
        let rows_per_copy = if stages { ROWS_PER_COPY } else { ROWS_PER_SMALL_COPY };
        let copies = sizes.into_iter().flat_map(|(table, last, each)| {
            let step = rows_per_copy / each;
            let ids = move |first: u64| first..(first + step).min(last + 1);
            (1..=last).step_by(step as usize).map(move |first| (table, ids(first), each, last))
        });
        // Weir checks the loads of one table one at a time, so all the tables advance together.
        let mut copies: Vec<_> = copies.collect();
        copies.sort_by_key(|(_, ids, _, last)| 1000 * ids.start / last);
        let copies = Mutex::new(copies.into_iter());
        let load = |server| {
            std::iter::from_fn(|| copies.lock().next()).try_for_each(|(table, ids, each, _)| {
                let rows = (ids.end - ids.start) * each;
                target.insist(server, table, rows, |client| self.copy(client, table, ids.clone()))
            })
        };
        std::thread::scope(|scope| {
            let loaders: Vec<_> = (0..LOADERS).map(|n| scope.spawn(move || load(n))).collect();
            loaders.into_iter().try_for_each(join)
        })?;
        if target.system == System::Postgres {
            // One by one, since `VACUUM` cannot run in a transaction.
            let script = include_str!("../../sql/shapes/by-hand.sql").split_terminator(";\n");
            target.execute_all(&script.map(str::to_owned).collect::<Vec<_>>())?;
        }
        Ok(())
    }

    fn copy(&self, client: &mut Client, table: &str, ids: Range<u64>) -> Result<()> {
        let mut copy = client.copy_in(&format!("COPY {table} FROM STDIN"))?;
        let mut out = BufWriter::with_capacity(64 << 10, &mut copy);
        for id in ids {
            let mut pairs =
                |ids: Vec<u64>| ids.iter().try_for_each(|to| writeln!(out, "{id}\t{to}"));
            match table {
                "likes" => pairs(self.likes(id)),
                "subscriptions" => pairs(self.subscriptions(id)),
                "interests" => pairs(self.interests(id)),
                "comments" => writeln!(out, "{}", self.row(Insert::Comment, id).join("\t")),
                "videos" => writeln!(out, "{}", self.row(Insert::Video, id).join("\t")),
                "viewers" => writeln!(out, "{id}\t{}", viewer_name(id)),
                "channels" => writeln!(out, "{id}\t{}", channel_name(id)),
                _ => unreachable!("no table is called {table}"),
            }?;
        }
        out.flush()?;
        drop(out);
        copy.finish()?;
        Ok(())
    }
}

pub(super) fn viewer_name(viewer: u64) -> String {
    format!("viewer {viewer}")
}

pub(super) fn channel_name(channel: u64) -> String {
    format!("channel {channel}")
}

pub(super) fn title(video: u64) -> String {
    format!("{video:-^40}")
}

pub(super) fn body(comment: u64) -> String {
    format!("{comment:-^80}")
}
