//! A made-up video site, with the heavy-tailed data and traffic of the benchmark's seven shapes.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const TOPICS: u32 = 300;
pub const LANGS: u32 = 20;

/// The title of a video, or the name of a channel.
pub type Text = [u8; 40];

pub fn text_of(id: u32) -> Text {
    std::array::from_fn(|at| b'a' + ((id >> (at % 8 * 4)) & 15) as u8)
}

#[derive(Clone, Copy, Default)]
pub struct Video {
    pub channel: u32,
    pub topic: u32,
    pub lang: u32,
    pub likes: u32,
}

#[derive(Clone, Copy)]
pub enum Write {
    Like { viewer: u32, video: u32 },
    Upload(u32, Video),
    Subscribe { viewer: u32, channel: u32 },
}

/// The true state of the site, from which answers are recomputed. Ids start at 1, and index the vectors.
#[derive(Clone)]
pub struct Site {
    pub viewers: u32,
    pub channels: u32,
    /// How many videos there were at first. Only those are liked.
    pub first_videos: u32,
    pub videos: Vec<Video>,
    pub subscriptions: Vec<Vec<u32>>,
    pub interests: Vec<Vec<u32>>,
}

pub struct Dice(SmallRng);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(SmallRng::seed_from_u64(seed))
    }

    pub fn below(&mut self, end: u32) -> u32 {
        self.0.random_range(0..end)
    }

    /// From 1 to `most`, by Zipf's law.
    pub fn zipf(&mut self, most: u32) -> u32 {
        f64::from(most).powf(self.0.random()) as u32
    }

    /// From 1 to `most`, with a flatter skew.
    pub fn skewed(&mut self, most: u32) -> u32 {
        1 + (f64::from(most) * self.0.random::<f64>().powi(3)) as u32
    }

    /// A whole number whose mean is `mean`.
    pub fn about(&mut self, mean: f64) -> usize {
        (mean + self.0.random::<f64>()) as usize
    }

    /// Distinct values from 1 to `of`. How many are drawn follows Pareto's law.
    fn some(&mut self, least: f64, most: usize, of: u32) -> Vec<u32> {
        let count = least / (1.0 - self.0.random::<f64>()).powf(1.0 / 1.5);
        let mut values = Vec::from_iter((0..most.min(count as usize)).map(|_| self.zipf(of)));
        values.sort_unstable();
        values.dedup();
        values
    }
}

impl Site {
    pub fn new(viewers: u32, seed: u64) -> Site {
        let (dice, channels, first_videos) = (&mut Dice::new(seed), viewers / 5, 4 * viewers);
        let video = |_| Video {
            channel: dice.skewed(channels),
            topic: dice.zipf(TOPICS),
            lang: dice.below(LANGS),
            likes: 0,
        };
        let mut videos = Vec::from_iter((0..=first_videos).map(video));
        for _ in 0..viewers {
            for rank in dice.some(15.0, 2000, first_videos) {
                videos[(first_videos + 1 - rank) as usize].likes += 1;
            }
        }
        let subscriptions = (0..=viewers).map(|_| dice.some(12.0, 1000, channels)).collect();
        let interests = (0..=viewers).map(|_| dice.some(2.0, 50, TOPICS)).collect();
        Site { viewers, channels, first_videos, videos, subscriptions, interests }
    }

    pub fn videos(&self) -> impl Iterator<Item = (u32, Video)> {
        (0..).zip(self.videos.iter().copied()).skip(1)
    }

    pub fn popular_video(&self, dice: &mut Dice) -> u32 {
        self.first_videos + 1 - dice.zipf(self.first_videos)
    }

    pub fn like(&mut self, dice: &mut Dice) -> Write {
        let video = self.popular_video(dice);
        self.videos[video as usize].likes += 1;
        Write::Like { viewer: dice.below(1_000_000_000), video }
    }

    pub fn upload(&mut self, dice: &mut Dice) -> Write {
        let (channel, topic) = (dice.zipf(self.channels), dice.zipf(TOPICS));
        let video = Video { channel, topic, lang: dice.below(LANGS), likes: 0 };
        self.videos.push(video);
        Write::Upload(self.videos.len() as u32 - 1, video)
    }

    pub fn like_or_upload(&mut self, dice: &mut Dice) -> Write {
        if dice.below(10) == 0 { self.upload(dice) } else { self.like(dice) }
    }

    /// One in a hundred is by a viewer who reads, so that their lists change but hardly grow.
    pub fn subscribe(&mut self, dice: &mut Dice) -> Write {
        let (viewer, channel) = (1 + dice.below(self.viewers), dice.zipf(self.channels));
        let known = &mut self.subscriptions[viewer as usize];
        if dice.below(100) == 0 && !known.contains(&channel) {
            known.push(channel);
            return Write::Subscribe { viewer, channel };
        }
        Write::Subscribe { viewer: self.viewers + 1 + dice.below(1_000_000_000), channel }
    }
}
