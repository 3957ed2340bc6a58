//! The rows beneath the four shapes, as ordered lists, and the entries that change them.
//!
//! Counts and rankings are stored already. How they get there is [the other experiment](crate::feeding).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Shape;
use crate::cluster::encode;
use crate::site::{Site, Video, Write, text_of};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Index {
    /// A viewer's channels or topics.
    Follows,
    Count,
    /// A channel's videos, with their titles.
    Uploads,
    /// A topic's videos by their likes.
    Ranking,
    Title,
    ChannelName,
}

/// The rows of one index that share a key. Only `key` decides the shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct List {
    pub index: Index,
    pub key: u32,
    pub lang: u8,
}

impl Index {
    pub fn list(self, key: u32) -> List {
        List { index: self, key, lang: 0 }
    }

    /// How many rows of a list a worker fetches: a page, and 12 to spare.
    pub fn head_rows(self) -> usize {
        if self == Index::Follows { usize::MAX } else { super::PAGE + 12 }
    }
}

/// A row's place in its list, greatest first: its likes, if it has any, and then its id.
pub type Order = u64;

pub fn order(likes: u32, id: u32) -> Order {
    u64::from(likes) << 32 | u64::from(id)
}

/// A row as it travels.
#[derive(Serialize, Deserialize)]
pub struct WireRow<'a> {
    pub order: Order,
    pub text: Option<&'a [u8]>,
}

#[derive(Serialize, Deserialize)]
pub struct Change<'a> {
    pub list: List,
    pub before: Option<Order>,
    #[serde(borrow)]
    pub after: WireRow<'a>,
}

/// One copy of the rows stands for all replicas. A row's text follows from its id, so it is not kept.
#[derive(Clone)]
pub struct Store {
    rows: BTreeSet<(List, Order)>,
    /// Whether a ranking's rows have their titles, which Weir's do not.
    pub copies_titles: bool,
}

/// The rows that a video has in the lists that `shape` reads.
fn rows_of(shape: Shape, id: u32, video: Video) -> [Option<(List, Order)>; 2] {
    let (ranked, title) = (order(video.likes, id), Some((Index::Title.list(id), id.into())));
    let topic = Index::Ranking.list(video.topic);
    match shape {
        Shape::Count => [(video.likes > 0).then_some((Index::Count.list(id), ranked)), None],
        Shape::Merge => [Some((Index::Uploads.list(video.channel), id.into())), None],
        Shape::Ranked => [Some((List { lang: video.lang as u8, ..topic }, ranked)), title],
        Shape::RankedMerge => [Some((topic, ranked)), title],
    }
}

impl Store {
    fn has_text(&self, list: List) -> bool {
        matches!(list.index, Index::Uploads | Index::Title | Index::ChannelName)
            || (list.index == Index::Ranking && self.copies_titles)
    }

    pub fn new(site: &Site, shape: Shape) -> Store {
        let videos = site.videos().flat_map(|(id, video)| rows_of(shape, id, video));
        let mut rows = Vec::from_iter(videos.flatten());
        rows.extend((1..=site.channels).map(|id| (Index::ChannelName.list(id), id.into())));
        let follows = match shape {
            Shape::Merge => &site.subscriptions[..],
            Shape::RankedMerge => &site.interests,
            _ => &[],
        };
        for (viewer, followed) in (0..).zip(follows) {
            rows.extend(followed.iter().map(|&id| (Index::Follows.list(viewer), id.into())));
        }
        Store { rows: rows.into_iter().collect(), copies_titles: false }
    }

    /// Appends the head of `list` to a reply: its rows, and then a `None`.
    pub fn head(&self, list: List, reply: &mut Vec<u8>) {
        let rows = self.rows.range((list, 0)..=(list, Order::MAX)).rev();
        for &(_, order) in rows.take(list.index.head_rows()) {
            let text = self.has_text(list).then(|| text_of(order as u32));
            encode(&Some(WireRow { order, text: text.as_ref().map(|text| &text[..]) }), reply);
        }
        encode(&None::<WireRow>, reply);
    }

    /// Applies `writes`, which `site` has already, and gives their entry. A video changes once in it.
    pub fn commit(&mut self, site: &Site, shape: Shape, writes: &[Write]) -> Vec<u8> {
        let (mut changes, mut liked) = (Vec::new(), BTreeMap::new());
        for write in writes {
            match *write {
                Write::Like { video, .. } => *liked.entry(video).or_insert(0) += 1,
                Write::Upload(id, video) => changes
                    .extend(rows_of(shape, id, video).into_iter().flatten().map(|row| (row, None))),
                Write::Subscribe { viewer, channel } => {
                    changes.push(((Index::Follows.list(viewer), channel.into()), None))
                }
            }
        }
        for (id, added) in liked {
            let video = site.videos[id as usize];
            let [before, _] = rows_of(shape, id, Video { likes: video.likes - added, ..video });
            let [after, _] = rows_of(shape, id, video);
            changes.push((after.expect("a liked video has a row"), before.map(|row| row.1)));
        }
        let mut entry = Vec::new();
        for ((list, order), before) in changes {
            if let Some(before) = before {
                assert!(self.rows.remove(&(list, before)), "the old row is there");
            }
            self.rows.insert((list, order));
            let text = self.has_text(list).then(|| text_of(order as u32));
            let after = WireRow { order, text: text.as_ref().map(|text| &text[..]) };
            encode(&Change { list, before, after }, &mut entry);
        }
        entry
    }
}
