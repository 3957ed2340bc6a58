//! Judges answers by the initial data and the record of writes, without asking any database.
//!
//! Writes only add rows. So an answer lies between two states: that with the writes acknowledged more
//! than [`MAX_STALENESS`] before the read was sent, and that with all writes sent before the answer
//! arrived. Each row of a page must exist in the later state, with its text, and with a count between
//! the two. And no row of the earlier state may be missing that ranks above the page's last. When
//! nothing has been written for a second the two states are one, and only the exact answer passes.

use std::cmp::Reverse;
use std::time::Instant;

use foldhash::HashMap;

use super::Shape;
use super::data::{Insert, LANGUAGES, Videos, body, channel_name, title, viewer_name};
use super::queries::PAGE;
use super::traffic::{Answer, Read, Written};
use crate::check::{Cell, Flaw, number, within};
use crate::ledger::{Bounds, MAX_STALENESS};
use crate::record::Flaws;
use crate::wire::{Cells, decode};

/// A row's place in its page, the greatest first: its likes if the page is ranked, and its id.
type Rank = (i64, u64);

/// When the increments of one count were sent, and when they were acknowledged. Both are in order.
#[derive(Default)]
struct Increments {
    sent: Vec<Instant>,
    acknowledged: Vec<Instant>,
}

/// What one shape's answers are made of.
pub(super) struct Model<'a> {
    videos: Videos,
    shape: Shape,
    /// The count that the shape shows, as it was loaded: a video's likes, or a channel's subscribers.
    initial: Vec<u32>,
    increments: HashMap<u64, Increments>,
    /// The writes of the rows that pages list, videos or comments, by id.
    inserted: HashMap<u64, &'a Written>,
    /// When each of those was acknowledged, in order, with the highest id acknowledged by then.
    newest: Vec<(Instant, u64)>,
    /// The lists that pages are cut from, in the order that they have after all writes.
    lists: HashMap<u64, Vec<Rank>>,
}

impl<'a> Model<'a> {
    pub fn new(videos: Videos, shape: Shape, writes: &'a [Written]) -> Model<'a> {
        let mut model = Model {
            videos,
            shape,
            initial: vec![],
            increments: HashMap::default(),
            inserted: HashMap::default(),
            newest: vec![],
            lists: HashMap::default(),
        };
        let of = |insert| writes.iter().filter(move |write| write.insert == insert);
        match shape {
            Shape::HotPartner => model.count(Videos::subscriptions, of(Insert::Subscription)),
            Shape::FirstPage | Shape::Merge => {}
            _ => model.count(Videos::likes, of(Insert::Like)),
        }
        match shape {
            Shape::Count | Shape::HotPartner => {}
            Shape::FirstPage => model.list(videos.comments, of(Insert::Comment)),
            _ => model.list(videos.videos, of(Insert::Video)),
        }
        model
    }

    /// Counts, for each video or channel, the viewers who have `chosen` it.
    fn count(
        &mut self,
        chosen: fn(&Videos, u64) -> Vec<u64>,
        writes: impl Iterator<Item = &'a Written>,
    ) {
        let videos = self.videos;
        self.initial = vec![0; videos.videos.max(videos.channels) as usize + 1];
        for id in (1..=videos.viewers).flat_map(|viewer| chosen(&videos, viewer)) {
            self.initial[id as usize] += 1;
        }
        for write in writes {
            let increments = self.increments.entry(chosen(&videos, write.id)[0]).or_default();
            increments.sent.push(write.sent);
            increments.acknowledged.push(write.acknowledged);
        }
        for increments in self.increments.values_mut() {
            increments.sent.sort_unstable();
            increments.acknowledged.sort_unstable();
        }
    }

    /// Deals the initial rows, and those written, into their lists.
    fn list(&mut self, initial_rows: u64, writes: impl Iterator<Item = &'a Written>) {
        self.inserted = writes.map(|write| (write.id, write)).collect();
        self.newest = self.inserted.values().map(|write| (write.acknowledged, write.id)).collect();
        self.newest.sort_unstable();
        let mut highest = initial_rows;
        for (_, id) in &mut self.newest {
            highest = highest.max(*id);
            *id = highest;
        }
        for id in (1..=initial_rows).chain(self.inserted.keys().copied()) {
            let added = self.increments.get(&id).map_or(0, |increments| increments.sent.len());
            let (list, rank) = (self.list_of(id), (self.initial_count(id) + added as i64, id));
            self.lists.entry(list).or_default().push(rank);
        }
        self.lists.values_mut().for_each(|list| list.sort_unstable_by_key(|&rank| Reverse(rank)));
    }

    /// The list that a video or a comment is in.
    fn list_of(&self, id: u64) -> u64 {
        let videos = &self.videos;
        match self.shape {
            Shape::FirstPage => videos.commented(id),
            Shape::Ranked => videos.topic(id) * LANGUAGES + videos.language(id),
            Shape::Charts => videos.language(id),
            Shape::Merge => videos.channel(id),
            Shape::RankedMerge => videos.topic(id),
            Shape::Count | Shape::HotPartner => unreachable!("these have no pages"),
        }
    }

    /// The lists that a page merges.
    fn lists_under(&self, key: u64, language: u64) -> Vec<u64> {
        match self.shape {
            Shape::FirstPage => vec![key],
            Shape::Ranked => vec![key * LANGUAGES + language],
            Shape::Charts => vec![language],
            Shape::Merge => self.videos.subscriptions(key),
            Shape::RankedMerge => self.videos.interests(key),
            Shape::Count | Shape::HotPartner => unreachable!("these have no pages"),
        }
    }

    fn initial_count(&self, id: u64) -> i64 {
        self.initial.get(id as usize).map_or(0, |&count| count.into())
    }

    /// What the count of a video or a channel may be in `answer`.
    fn bounds(&self, id: u64, answer: &Answer) -> Bounds {
        let initial = self.initial_count(id);
        let Some(increments) = self.increments.get(&id) else { return Bounds::exactly(initial) };
        let owed = increments.acknowledged.partition_point(|&at| is_owed(at, answer)) as i64;
        let most = initial + increments.sent.partition_point(|&at| at <= answer.arrived) as i64;
        Bounds { ever: (initial, most), fresh: (initial + owed, most) }
    }

    /// Adds what is the matter with an answer, if anything, to `flaws`.
    pub fn judge(&self, answer: &Answer, flaws: &mut Flaws) {
        let Err(flaw) = self.check(answer) else { return };
        match flaw {
            Flaw::Wrong(_) => flaws.wrong += 1,
            Flaw::Stale(_) => flaws.stale += 1,
        }
        flaws.describe(format!("{:?}: {flaw}", answer.read));
    }

    fn check(&self, answer: &Answer) -> Result<(), Flaw> {
        let mut cells = Cells::new();
        decode(&answer.reply, &mut cells).map_err(|error| Flaw::Wrong(error.message))?;
        let (key, language) = match (answer.read, &cells[..]) {
            (Read::Bystander { viewer }, &[name]) => return same(name, viewer_name(viewer)),
            (Read::Bystander { .. }, _) => return wrong("there must be one name"),
            (Read::Shape { key, language }, _) => (key.unwrap_or_default(), language),
        };
        match (self.shape, &cells[..]) {
            // A video with no likes has no row.
            (Shape::Count, []) => within(0, self.bounds(key, answer), "likes"),
            (Shape::Count, &[likes]) if number(likes)? > 0 => {
                within(number(likes)? as i64, self.bounds(key, answer), "likes")
            }
            (Shape::HotPartner, &[video, name, subscribers]) => {
                let channel = self.videos.channel(key);
                same(video, title(key))?;
                same(name, channel_name(channel))?;
                within(number(subscribers)? as i64, self.bounds(channel, answer), "subscribers")
            }
            (Shape::Count | Shape::HotPartner, _) => wrong("these are not the one row expected"),
            _ => self.check_page(&self.lists_under(key, language), &cells, answer),
        }
    }

    fn check_page(&self, lists: &[u64], cells: &[Cell], answer: &Answer) -> Result<(), Flaw> {
        let (rows, []) = cells.as_chunks() else { return wrong("rows must have three columns") };
        let page = rows.iter().map(|row| self.check_row(lists, row, answer));
        let page = page.collect::<Result<Vec<Rank>, _>>()?;
        let is_shown = |id| page.iter().filter(|&&(_, shown)| shown == id).count();
        let is_ordered = page.is_sorted_by(|a, b| a > b);
        if page.len() > PAGE || !is_ordered || page.iter().any(|&(_, id)| is_shown(id) > 1) {
            return wrong("rows are too many, repeated or out of order");
        }
        // A page that is not full must show everything.
        let last = page.get(PAGE - 1).copied().unwrap_or_default();
        let owed = self.newest.partition_point(|&(at, _)| is_owed(at, answer));
        let newest_owed = match owed.checked_sub(1) {
            Some(nth) => self.newest[nth].1,
            None => self.videos.videos.max(self.videos.comments),
        };
        for list in lists.iter().filter_map(|list| self.lists.get(list)) {
            // A list in the order of its ids begins with many rows that are too new to be owed.
            let is_by_id = self.initial.is_empty();
            let too_new = list.partition_point(|&(_, id)| is_by_id && id > newest_owed);
            // Ranks only rise, so a row that ends below the last of the page was never above it.
            for &(_, id) in list[too_new..].iter().take_while(|&&rank| rank > last) {
                if is_shown(id) > 0 {
                    continue;
                }
                let (write, bounds) = (self.inserted.get(&id), self.bounds(id, answer));
                if write.is_none() && (bounds.ever.0, id) > last {
                    return wrong(&format!("row {id} is missing"));
                }
                let must_exist = write.is_none_or(|write| is_owed(write.acknowledged, answer));
                if must_exist && (bounds.fresh.0, id) > last {
                    return Err(Flaw::Stale(format!("row {id} is missing")));
                }
            }
        }
        Ok(())
    }

    fn check_row(&self, lists: &[u64], row: &[Cell; 3], answer: &Answer) -> Result<Rank, Flaw> {
        let (videos, id) = (&self.videos, number(row[0])?);
        let initial = if self.shape == Shape::FirstPage { videos.comments } else { videos.videos };
        let was_sent = self.inserted.get(&id).is_some_and(|write| write.sent <= answer.arrived);
        if !((1..=initial).contains(&id) || was_sent) || !lists.contains(&self.list_of(id)) {
            return wrong(&format!("row {id} does not belong here"));
        }
        let mut likes = 0;
        match self.shape {
            Shape::FirstPage => {
                same(row[1], viewer_name(videos.commenter(id)))?;
                same(row[2], body(id))?;
            }
            Shape::Merge => {
                same(row[1], title(id))?;
                same(row[2], channel_name(videos.channel(id)))?;
            }
            _ => {
                same(row[1], title(id))?;
                likes = number(row[2])? as i64;
                within(likes, self.bounds(id, answer), "likes")?;
            }
        }
        Ok((likes, id))
    }
}

/// Whether `answer` has to include a write that was acknowledged at that time.
fn is_owed(acknowledged: Instant, answer: &Answer) -> bool {
    acknowledged + MAX_STALENESS < answer.sent
}

fn same(found: Cell, expected: String) -> Result<(), Flaw> {
    if found == Some(expected.as_bytes()) {
        return Ok(());
    }
    wrong(&format!("{:?}, not {expected:?}", found.map(String::from_utf8_lossy)))
}

fn wrong<T>(why: &str) -> Result<T, Flaw> {
    Err(Flaw::Wrong(why.to_owned()))
}
