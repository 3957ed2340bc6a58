//! The site's data, as a pure function of a seed and a scale.
//!
//! Everything that never changes about a row follows from its id: a story's title, a comment's story,
//! author and parent. So any machine can check any row of an answer without having stored it, or
//! having seen it written.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};

use crate::event::{Event, TABLES};
use crate::tables::{LARGE_TABLES, Table};

/// The story that is hot for the whole run, and the account and topic likewise.
pub(crate) const HOT_ID: u64 = 1;
/// Comments of the initial data have serials below this one, and those made under load from it on.
pub(crate) const FIRST_LIVE_SERIAL: u64 = 1024;
/// A prime above every count of rows: multiplying by it permutes the ids.
pub(crate) const SHUFFLE: u64 = 2_654_435_761;

/// A comment's id is its serial followed by this many bits of its story's id.
const STORY_BITS: u32 = 28;
const FOLLOWS_PER_ACCOUNT: u64 = 3;
/// On the hard site, how many followees an account draws. Some come twice.
const HARD_FOLLOWS: RangeInclusive<u64> = 10..=1000;
const WORDS: [&str; 16] = [
    "lantern", "harbour", "quiet", "compiler", "river", "paper", "signal", "garden", "winter",
    "theorem", "bridge", "copper", "notes", "kernel", "orchard", "tide",
];

/// Independent streams of pseudo-random numbers, one for each thing that is decided by chance.
#[derive(Clone, Copy)]
enum Draw {
    StoryAuthor,
    StoryTopic,
    Title,
    VoteCount,
    Voter,
    CommentCount,
    CommentAuthor,
    Parent,
    Body,
    Marker,
    Followee,
}

/// One Lanternpost. Ids of accounts, stories and topics start at 1.
#[derive(Clone, Copy, Debug)]
pub struct Site {
    pub(crate) seed: u64,
    pub(crate) accounts: u64,
    pub(crate) stories: u64,
    pub(crate) topics: u64,
    pub(crate) views: usize,
    pub(crate) is_hard: bool,
    pub(crate) new_keys_per_s: f64,
}

impl Site {
    /// How many views the small site has.
    pub const SMALL: usize = 14;
    /// How many the large one has.
    pub const LARGE: usize = 300;

    /// Scale 1 has 10,000 accounts, as many stories, about 50,000 comments and 125,000 votes.
    pub fn new(seed: u64, scale: f64) -> Result<Site> {
        ensure!((0.01..=20_000.0).contains(&scale), "the scale must be from 0.01 to 20000");
        let accounts = (scale * 10_000.0) as u64;
        let (stories, topics) = (accounts, accounts.div_ceil(200));
        Ok(Site {
            seed,
            accounts,
            stories,
            topics,
            views: Site::SMALL,
            is_hard: false,
            new_keys_per_s: 10.0,
        })
    }

    /// The same site with so many views. With more than [`Site::SMALL`] it has all the tables and
    /// all the kinds of write of the large site, whichever of its views it has.
    pub fn with_views(self, views: usize) -> Result<Site> {
        let (fewest, most) = (Site::SMALL, Site::LARGE);
        ensure!((fewest..=most).contains(&views), "a site has from {fewest} to {most} views");
        Ok(Site { views, ..self })
    }

    /// The large site, as hard as a real one. It has further views, which get a fifth of the reads.
    /// And its data is heavy-tailed: low ids are the authors and topics with the most stories and
    /// followers, and the hot story is by the first author, whom nearly everybody follows.
    pub fn hard(self) -> Site {
        Site { views: Site::LARGE, is_hard: true, ..self }
    }

    /// How many accounts have not voted on the hot story at first.
    pub fn hot_voters_left(&self) -> u64 {
        self.accounts - self.initial_votes(HOT_ID)
    }

    /// The same site, with so many keys entering the top of the ranking every second.
    pub fn with_new_keys_per_s(self, new_keys_per_s: f64) -> Site {
        Site { new_keys_per_s, ..self }
    }

    /// How many stories it starts with.
    pub fn stories(&self) -> u64 {
        self.stories
    }

    /// The names of its tables.
    pub fn tables(&self) -> impl Iterator<Item = &'static str> {
        TABLES.into_iter().chain(self.large_tables().iter().map(|table| table.name))
    }

    pub(crate) fn is_large(&self) -> bool {
        self.views > Site::SMALL
    }

    pub(crate) fn large_tables(&self) -> &'static [Table] {
        if self.is_large() { &LARGE_TABLES } else { &[] }
    }

    fn draw(&self, draw: Draw, id: u64) -> u64 {
        mix(mix(self.seed ^ ((draw as u64) << 56)) ^ id)
    }

    /// A count with a long tail: most are small, and a few are thousands of times the mean.
    fn long_tailed(&self, draw: Draw, id: u64, mean: f64) -> u64 {
        let uniform = ((self.draw(draw, id) >> 11) + 1) as f64 / (1u64 << 53) as f64;
        ((uniform.powf(-0.6) - 1.0) * (mean + 0.5) / 1.5) as u64
    }

    /// Up to sixteen words chosen by `bits`, and then `id`.
    pub(crate) fn words(bits: u64, id: u64, count: u32, out: &mut String) {
        for word in 0..count {
            out.push_str(WORDS[(bits >> (4 * word)) as usize % WORDS.len()]);
            out.push(' ');
        }
        out.push_str(itoa::Buffer::new().format(id));
    }

    pub(crate) fn name(&self, account: u64, out: &mut String) {
        out.push_str("reader");
        out.push_str(itoa::Buffer::new().format(account));
    }

    pub(crate) fn topic_name(&self, topic: u64, out: &mut String) {
        out.push_str("topic");
        out.push_str(itoa::Buffer::new().format(topic));
    }

    pub(crate) fn title(&self, story: u64, out: &mut String) {
        Site::words(self.draw(Draw::Title, story), story, 5, out);
    }

    pub(crate) fn body(&self, comment: u64, out: &mut String) {
        Site::words(self.draw(Draw::Body, comment), comment, 12, out);
    }

    pub(crate) fn story_author(&self, story: u64) -> u64 {
        self.parent_of(story, Draw::StoryAuthor, self.accounts, skewed)
    }

    pub(crate) fn story_topic(&self, story: u64) -> u64 {
        self.parent_of(story, Draw::StoryTopic, self.topics, zipf)
    }

    /// A story's author or topic, one of `count`: any alike, or on the hard site by `spread`.
    fn parent_of(&self, story: u64, draw: Draw, count: u64, spread: fn(u64, u64) -> u64) -> u64 {
        match (self.is_hard, story) {
            (false, _) => self.draw(draw, story) % count + 1,
            (true, HOT_ID) => HOT_ID,
            (true, _) => spread(self.draw(draw, story), count),
        }
    }

    /// The accounts that `account` follows.
    pub(crate) fn followees(&self, account: u64) -> impl Iterator<Item = u64> {
        let (chance, Site { accounts, is_hard, .. }) = (self.draw(Draw::Followee, account), *self);
        let count = if is_hard { pareto(chance, HARD_FOLLOWS) } else { FOLLOWS_PER_ACCOUNT };
        let followee = move |nth: u64| {
            if !is_hard {
                return (chance % accounts + nth * SHUFFLE) % accounts + 1;
            }
            // Each draw is from its own slice of the distribution, so repeats come together.
            let slice = u64::MAX / count;
            zipf(nth * slice + mix(chance ^ nth) % slice, accounts)
        };
        let mut last = 0;
        (0..count).map(followee).filter(move |&id| std::mem::replace(&mut last, id) != id)
    }

    pub(crate) fn initial_votes(&self, story: u64) -> u64 {
        let hot = if self.is_hard { 1000.max(self.accounts / 4) } else { 1000 };
        let votes =
            if story == HOT_ID { hot } else { self.long_tailed(Draw::VoteCount, story, 12.5) };
        votes.min(self.accounts / 2)
    }

    /// A story's `nth` voter. No account comes twice before all have come.
    pub(crate) fn voter(&self, story: u64, nth: u64) -> u64 {
        (self.draw(Draw::Voter, story) % self.accounts + nth * SHUFFLE) % self.accounts + 1
    }

    fn initial_comment_count(&self, story: u64) -> u64 {
        let comments =
            if story == HOT_ID { 200 } else { self.long_tailed(Draw::CommentCount, story, 5.0) };
        comments.min(FIRST_LIVE_SERIAL)
    }

    pub(crate) fn initial_comments(&self, story: u64) -> impl Iterator<Item = u64> + use<> {
        (0..self.initial_comment_count(story)).map(move |serial| comment_id(story, serial))
    }

    pub(crate) fn comment_author(&self, comment: u64) -> u64 {
        self.draw(Draw::CommentAuthor, comment) % self.accounts + 1
    }

    /// Two comments in three answer an earlier one of the initial data, if their story has any.
    pub(crate) fn comment_parent(&self, comment: u64) -> Option<u64> {
        let story = comment_story(comment);
        let earlier = comment_serial(comment).min(self.initial_comment_count(story));
        let draw = self.draw(Draw::Parent, comment);
        (earlier > 0 && !draw.is_multiple_of(3)).then(|| comment_id(story, (draw >> 8) % earlier))
    }

    /// The account for which `comment` is a reply from somebody else.
    pub(crate) fn replies_to(&self, comment: u64) -> Option<u64> {
        let account = self.comment_author(self.comment_parent(comment)?);
        (account != self.comment_author(comment)).then_some(account)
    }

    /// The serials of the initial replies to `account` under `story`.
    pub(crate) fn initial_replies(&self, account: u64, story: u64) -> impl Iterator<Item = u64> {
        let replies = self.initial_comments(story);
        replies.filter(move |&reply| self.replies_to(reply) == Some(account)).map(comment_serial)
    }

    /// The serial up to which `account` has read `story` initially. Half of its commenters have.
    pub(crate) fn initial_marker(&self, account: u64, story: u64) -> Option<u64> {
        let draw = self.draw(Draw::Marker, comment_id(story, account));
        let commented =
            || self.initial_comments(story).any(|id| self.comment_author(id) == account);
        (draw.is_multiple_of(2) && commented())
            .then(|| (draw >> 8) % self.initial_comment_count(story))
    }

    /// The initial rows that belong to the account, the story and the topic numbered `id`.
    pub(crate) fn initial_rows(&self, id: u64, mut emit: impl FnMut(Event)) {
        (0..TABLES.len()).for_each(|table| self.initial_rows_in(table, id, &mut emit));
    }

    /// Those of them that are in one of the [`TABLES`].
    pub(crate) fn initial_rows_in(&self, table: usize, id: u64, mut emit: impl FnMut(Event)) {
        match TABLES[table] {
            "topics" if id <= self.topics => emit(Event::Topic(id)),
            "accounts" => emit(Event::Account(id)),
            "follows" => {
                self.followees(id)
                    .for_each(|followee| emit(Event::Follow { follower: id, followee }));
            }
            "stories" => emit(Event::Story(id)),
            "comments" => self.initial_comments(id).map(Event::Comment).for_each(emit),
            "votes" => {
                let vote = |nth| Event::Vote { account: self.voter(id, nth), story: id };
                (0..self.initial_votes(id)).map(vote).for_each(emit);
            }
            "read_markers" => self.initial_markers(id, emit),
            _ => {}
        }
    }

    fn initial_markers(&self, story: u64, mut emit: impl FnMut(Event)) {
        let mut commenters: Vec<u64> =
            self.initial_comments(story).map(|comment| self.comment_author(comment)).collect();
        // Worked out once: for each commenter anew, a long thread would cost its square.
        let reply = |comment| Some((self.replies_to(comment)?, comment_serial(comment)));
        let replies: Vec<(u64, u64)> = self.initial_comments(story).filter_map(reply).collect();
        commenters.sort_unstable();
        commenters.dedup();
        for account in commenters {
            if let Some(upto) = self.initial_marker(account, story) {
                let read = replies.iter().filter(|&&(to, serial)| to == account && serial <= upto);
                emit(Event::Marker {
                    account,
                    story,
                    upto,
                    first: true,
                    read: read.count() as u32,
                });
            }
        }
    }
}

/// A serial is also a time: the comment was made that many microseconds after the site opened.
pub(crate) fn comment_id(story: u64, serial: u64) -> u64 {
    serial << STORY_BITS | story
}

pub(crate) fn comment_story(comment: u64) -> u64 {
    comment % (1 << STORY_BITS)
}

pub(crate) fn comment_serial(comment: u64) -> u64 {
    comment >> STORY_BITS
}

/// A number from 0 up to 1, given a random one.
fn uniform(chance: u64) -> f64 {
    (chance >> 11) as f64 / (1u64 << 53) as f64
}

/// A rank from 1 to `count` by Zipf's law: rank k comes about 1/k times as often as the first.
pub(crate) fn zipf(chance: u64, count: u64) -> u64 {
    (((count + 1) as f64).powf(uniform(chance)) as u64).min(count)
}

/// A rank that is less skewed than by [`zipf`]: the first thousandth come a tenth of the time.
pub(crate) fn skewed(chance: u64, count: u64) -> u64 {
    1 + (count as f64 * uniform(chance).powi(3)) as u64
}

/// A count by Pareto's law: most are near the least, and the mean is almost three times that.
pub(crate) fn pareto(chance: u64, counts: RangeInclusive<u64>) -> u64 {
    let count = *counts.start() as f64 * (1.0 - uniform(chance)).powf(-1.0 / 1.5);
    (count as u64).min(*counts.end())
}

/// The finalizer of SplitMix64.
pub(crate) fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hard_site_has_long_lists_and_a_story_in_most_feeds() {
        let site = Site::new(1, 1.0).unwrap().hard();
        let feeds: Vec<Vec<u64>> = (1..=10_000).map(|id| site.followees(id).collect()).collect();
        assert!(feeds.iter().all(|feed| feed.is_sorted_by(|a, b| a < b)), "one is followed twice");
        let mean = feeds.iter().map(Vec::len).sum::<usize>() / feeds.len();
        assert!((20..30).contains(&mean) && feeds.iter().any(|feed| feed.len() > 300), "{mean}");
        let author = site.story_author(HOT_ID);
        assert!(feeds.iter().filter(|feed| feed.contains(&author)).count() > 8000);
        assert!((1..=10_000).filter(|&id| site.story_author(id) == author).count() > 300);
        assert!((1..=10_000).filter(|&id| site.story_topic(id) == HOT_ID).count() > 1000);
    }
}
