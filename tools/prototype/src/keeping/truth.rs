//! Recomputes an answer from the site itself, with no cell, list or order that a design keeps.

use super::store::order;
use super::{Key, PAGE, Shape};
use crate::cluster::Map;
use crate::site::{Site, Write, text_of};

/// The reply for `key` as it was before the `later` entries, which are the last that `site` has.
pub fn reply(site: &Site, shape: Shape, (key, lang): Key, later: &[Vec<Write>]) -> Vec<u8> {
    let (mut videos, mut liked) = (site.videos.len(), Map::<u32, u32>::default());
    let mut follows = match shape {
        Shape::Merge => site.subscriptions[key as usize].clone(),
        Shape::RankedMerge => site.interests[key as usize].clone(),
        _ => vec![key],
    };
    for write in later.iter().flatten() {
        match *write {
            Write::Like { video, .. } => *liked.entry(video).or_default() += 1,
            Write::Upload(..) => videos -= 1,
            Write::Subscribe { viewer, channel } => {
                follows.retain(|&followed| (key, followed) != (viewer, channel))
            }
        }
    }
    let likes = |id: u32| site.videos[id as usize].likes - liked.get(&id).unwrap_or(&0);
    let mut is_followed = vec![false; site.videos.len()];
    follows.iter().for_each(|&id| is_followed[id as usize] = true);
    let rows = site.videos().take(videos - 1).filter_map(|(id, video)| match shape {
        Shape::Count => (id == key && likes(id) > 0).then(|| order(likes(id), id)),
        Shape::Merge => is_followed[video.channel as usize].then_some(id.into()),
        Shape::Ranked if video.lang != u32::from(lang) => None,
        _ => is_followed[video.topic as usize].then(|| order(likes(id), id)),
    });
    let mut reply = Vec::new();
    for row in itertools::Itertools::k_largest_relaxed(rows, PAGE) {
        reply.extend(row.to_be_bytes());
        if shape != Shape::Count {
            reply.extend(text_of(row as u32));
        }
        if shape == Shape::Merge {
            reply.extend(text_of(site.videos[row as usize].channel));
        }
    }
    reply
}
