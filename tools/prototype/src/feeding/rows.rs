//! The rows of a count and of its rankings, and the messages that carry their changes.

use serde::{Deserialize, Serialize};

use crate::site::Video;

/// A video's topic, channel and language. One that a row does not keep is zero.
pub type Columns = [u32; 3];

/// The columns that each ranking is keyed by. The first decides the shard.
const KEYS: [&[usize]; 5] = [&[0], &[1], &[2], &[0, 2], &[1, 2]];

/// Table 0 has the counts, and those after it a row for each video of some rankings.
pub const COUNTS: u8 = 0;
pub const VIDEOS: u8 = u8::MAX;

pub fn columns_of(video: Video) -> Columns {
    [video.topic, video.channel, video.lang]
}

/// The key of a video in a ranking.
pub fn key(ranking: usize, columns: Columns) -> [u32; 2] {
    std::array::from_fn(|nth| KEYS[ranking].get(nth).map_or(0, |&column| columns[column]))
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub video: u32,
    /// A count has none.
    pub columns: Option<Columns>,
    pub likes: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Change<'a> {
    Like {
        viewer: u32,
        video: u32,
    },
    Upload {
        video: u32,
        columns: Columns,
        title: &'a [u8],
    },
    /// A row of a stored table, before and after, in the entry of the write that changed it.
    Stored {
        table: u8,
        before: Option<Row>,
        after: Row,
    },
    /// What a counting shard sends. One of these serves every ranking.
    Counted {
        video: u32,
        columns: Columns,
        before: u32,
        after: u32,
    },
    /// Every count has been sent as far as this position.
    Stamp(u64),
}

impl Change<'_> {
    pub fn video(&self) -> u32 {
        match *self {
            Change::Like { video, .. } | Change::Upload { video, .. } => video,
            _ => unreachable!("a client only likes and uploads"),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Submission<'a> {
    pub snapshot: u64,
    #[serde(borrow)]
    pub change: Change<'a>,
    /// The video's row in each stored table, at the snapshot, and what the gateway derived from those.
    pub facts: Vec<Option<Row>>,
    pub derived: Vec<Change<'a>>,
}

/// How the rankings are divided among stored tables. Only the designs that derive at the gateway have any.
#[derive(Clone, Copy)]
pub struct Tables {
    pub rankings: usize,
    /// With the table of counts.
    pub count: u8,
}

impl Tables {
    pub fn rankings_of(self, table: u8) -> std::ops::Range<usize> {
        match table {
            COUNTS => 0..0,
            _ if self.count == 2 => 0..self.rankings,
            _ => usize::from(table - 1)..usize::from(table),
        }
    }

    /// The columns that a table keeps.
    pub fn project(self, table: u8, columns: Columns) -> Columns {
        let is_kept = |column| self.rankings_of(table).any(|nth| KEYS[nth].contains(&column));
        std::array::from_fn(|column| if is_kept(column) { columns[column] } else { 0 })
    }

    /// The changes to stored tables that follow from a write. The gateway and the leader both call it.
    pub fn derive(self, change: &Change, facts: &[Option<Row>]) -> Vec<Change<'static>> {
        let Some(count) = facts.first() else { return Vec::new() };
        let (video, likes) = (change.video(), count.map_or(0, |row| row.likes));
        let derive = |(table, &before): (u8, &Option<Row>)| {
            let (columns, likes) = match *change {
                Change::Upload { .. } if table == COUNTS => return None,
                Change::Upload { columns, .. } => (Some(self.project(table, columns)), likes),
                _ => (before.and_then(|row| row.columns), likes + 1),
            };
            Some(Change::Stored { table, before, after: Row { video, columns, likes } })
        };
        (0..).zip(facts).filter_map(derive).collect()
    }
}
