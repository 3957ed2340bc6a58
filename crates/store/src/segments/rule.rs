//! Decides which segments are resident: those that have lately saved most for each byte, or would have.
//!
//! All amounts are microseconds of a core, and fade with time. A segment's size is not known until it has been read. The
//! shards of an index are much alike, so one is tried first, and is given up once it has more than its uses would pay for.

use weir_types::{IndexId, ShardId};

/// What a lookup saves by not going to this worker's files, and by not going to another worker.
const LOCAL_SAVING: f32 = 12.0;
const REMOTE_SAVING: f32 = 36.0;
const EDIT_COST: f32 = 1.5;
/// A load costs this much, and this much more for each byte.
const LOAD_COST: f32 = 1500.0;
const BYTE_COST: f32 = 0.01;
/// A segment of groups also costs as much as so many bytes for each row that is added up.
const BYTES_PER_ROW: f32 = 16.0;
/// The seconds in which savings fade to about a third, and those for what is known of a segment that is absent.
const SAVINGS_TIME: f32 = 30.0;
const KNOWLEDGE_TIME: f32 = 900.0;
/// A segment is loaded once it has missed one part in so many of what that costs. At that rate it soon pays.
const EAGERNESS: f32 = 12.0;
/// It is dropped when its savings have faded to one part in so many, after two minutes of no use or more.
const IDLE_SHARE: f32 = 1000.0;
/// It takes the place of others only if it saves so many times as much for each byte.
const ADVANTAGE: f32 = 2.0;
/// Loads leave one part in so many of the room, for the segments' growth and the room's own changes.
const SLACK_SHARE: usize = 8;
/// What a load may always read.
const LEAST_LOAD_BYTES: usize = 64 << 10;
/// The seconds to wait after a load that has failed, or a segment that has been dropped for lack of room.
const RETRY_TIME: f32 = 5.0;

/// What is known of one segment.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    savings: f32,
    /// What its edits have cost, when it was last followed.
    upkeep: f32,
    /// Its size when that was last seen, or a guess from a part of it. Zero if neither.
    bytes: f32,
    /// Likewise the rows beneath it, if it is of groups.
    rows: f32,
    /// The seconds until it may be loaded.
    wait: f32,
}

/// Why a load has been given up.
#[derive(Clone, Copy)]
pub enum Outcome {
    LargerThan(usize),
    Failed,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Stage {
    Absent,
    Loading,
    Resident,
}

/// One segment, at a review.
#[derive(Clone, Copy)]
pub struct Standing {
    pub index: IndexId,
    pub shard: ShardId,
    pub stage: Stage,
    /// What it takes now.
    pub bytes: usize,
    pub tally: Tally,
}

/// A segment to load.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Wanted {
    pub index: IndexId,
    pub shard: ShardId,
    /// It is thought to have the first, and is given up if it has more than the second.
    pub likely_bytes: usize,
    pub max_bytes: usize,
    /// Likewise if its groups have more rows than this.
    pub max_rows: usize,
}

#[derive(Default)]
pub struct Plan {
    pub drops: Vec<(IndexId, ShardId)>,
    /// The best first.
    pub loads: Vec<Wanted>,
}

impl Tally {
    /// Takes in what has happened in the last so many `seconds`.
    pub fn advance(
        &mut self,
        seconds: f32,
        (uses, edits): (u32, u32),
        is_mirror: bool,
        (stage, bytes): (Stage, usize),
    ) {
        let fade = |time: f32| time / (time + seconds);
        let saving = if is_mirror { REMOTE_SAVING } else { LOCAL_SAVING };
        self.savings = self.savings * fade(SAVINGS_TIME) + uses as f32 * saving;
        let time = if stage == Stage::Absent { KNOWLEDGE_TIME } else { SAVINGS_TIME };
        self.upkeep = self.upkeep * fade(time) + edits as f32 * EDIT_COST;
        self.bytes =
            if stage == Stage::Resident { bytes as f32 } else { self.bytes * fade(KNOWLEDGE_TIME) };
        self.rows *= fade(KNOWLEDGE_TIME);
        self.wait = (self.wait - seconds).max(0.0);
    }

    pub fn note(&mut self, outcome: Outcome) {
        match outcome {
            Outcome::LargerThan(bytes) => self.bytes = 3.0 * bytes as f32,
            Outcome::Failed => self.wait = RETRY_TIME,
        }
    }

    /// Notes that a load has added up so many `rows`, which were all of them or not. Each that is given up, as when
    /// an expression fails for some row, makes the next wait for more uses.
    pub fn note_scan(&mut self, rows: usize, were_all: bool) {
        self.rows = if were_all { rows as f32 } else { 3.0 * self.rows.max(rows as f32) };
    }

    /// The uses that would save a replica what this saves between one failed load and the next.
    pub fn uses_between_loads(&self) -> u32 {
        (self.savings * RETRY_TIME / SAVINGS_TIME / LOCAL_SAVING).ceil() as u32
    }

    /// Whether it has had no use for so long that nothing is lost by forgetting it.
    pub fn is_blank(&self) -> bool {
        self.savings < LOCAL_SAVING / IDLE_SHARE
    }

    /// The most bytes whose loading its savings pay for. It is negative if they pay for no load.
    fn paid_bytes(&self) -> f32 {
        ((self.savings - self.upkeep) * EAGERNESS - LOAD_COST) / BYTE_COST
    }

    fn has_stopped_paying(&self) -> bool {
        let load_cost = LOAD_COST + self.bytes * BYTE_COST;
        self.savings * IDLE_SHARE < load_cost || self.upkeep > 2.0 * self.savings + load_cost
    }
}

/// A segment, with the size that it is taken to have, and what it saves for each byte of that.
struct Ranked<'a> {
    standing: &'a Standing,
    bytes: usize,
    density: f32,
}

/// What to do about `all` the segments, with those of one index together, if they may take `room`.
pub fn plan(all: &[Standing], room: usize) -> Plan {
    let (mut plan, mut held, mut wanted) = (Plan::default(), Vec::new(), Vec::new());
    for shards in all.chunk_by(|a, b| a.index == b.index) {
        let known = shards.iter().map(|it| it.tally.bytes).filter(|&bytes| bytes > 0.0);
        let usual = known.clone().sum::<f32>() / known.count().max(1) as f32;
        let scan = BYTES_PER_ROW * shards.iter().map(|it| it.tally.rows).fold(0.0, f32::max);
        let mut is_tried = shards.iter().any(|it| it.stage == Stage::Loading);
        for standing @ Standing { tally, stage, .. } in shards {
            let guess = if tally.bytes > 0.0 { tally.bytes } else { usual };
            let bytes = (guess as usize).max(standing.bytes);
            let density = (tally.savings - tally.upkeep) / (bytes + 1024) as f32;
            match stage {
                Stage::Resident if tally.has_stopped_paying() => {
                    plan.drops.push((standing.index, standing.shard))
                }
                Stage::Resident | Stage::Loading => held.push(Ranked { standing, bytes, density }),
                Stage::Absent if tally.wait > 0.0 || tally.paid_bytes() < guess + scan => {}
                Stage::Absent if guess == 0.0 && std::mem::replace(&mut is_tried, true) => {}
                Stage::Absent => wanted.push(Ranked { standing, bytes, density }),
            }
        }
    }
    for ranked in [&mut held, &mut wanted] {
        ranked.sort_by(|a, b| b.density.total_cmp(&a.density));
    }
    let mut taken: usize = held.iter().map(|it| it.bytes).sum();
    let mut drop_worst = |held: &mut Vec<Ranked>| {
        let Ranked { standing, bytes, .. } = held.pop().expect("something takes the room");
        plan.drops.push((standing.index, standing.shard));
        bytes
    };
    while taken > room {
        taken -= drop_worst(&mut held);
    }
    let room = room - room / SLACK_SHARE;
    for Ranked { standing, bytes, density } in wanted {
        let needed = (taken + bytes.max(LEAST_LOAD_BYTES)).saturating_sub(room);
        // One of no known size has only what is free.
        let worse =
            held.iter().rev().take_while(|it| bytes > 0 && it.density * ADVANTAGE < density);
        let mut freed = std::iter::once(0).chain(worse.scan(0, |freed, it| {
            *freed += it.bytes;
            Some(*freed)
        }));
        let Some(victims) = freed.position(|freed| freed >= needed) else {
            continue;
        };
        (0..victims).for_each(|_| taken -= drop_worst(&mut held));
        let paid = (standing.tally.paid_bytes() as usize).max(2 * bytes).max(LEAST_LOAD_BYTES);
        let max_bytes = paid.min(room - taken + bytes / SLACK_SHARE);
        plan.loads.push(Wanted {
            index: standing.index,
            shard: standing.shard,
            likely_bytes: bytes,
            max_rows: 2 * paid / BYTES_PER_ROW as usize,
            max_bytes,
        });
        taken += bytes;
    }
    plan
}
