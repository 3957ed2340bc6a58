//! Decides which segments are resident: those that have lately saved most for each byte, or would have.
//!
//! All amounts are microseconds of a core, and fade with time. The shards of an index are much alike, so each is taken to be used at least as
//! much as the usual one of its [role](Role). They come and go together, and a shard that a worker inherits is loaded before it is missed.
//! Their size is not known until one has been read. That one is tried first, and is given up once it has more than its uses would pay for.

use serde::{Deserialize, Serialize};
use weir_types::{IndexId, ShardId};

/// What a lookup saves by not going to a file or to another worker.
pub const SAVING: f32 = 36.0;
const EDIT_COST: f32 = 2.0;
/// Lookups that come so many together share their requests, and one of the second number counts for a use.
const BULK: usize = 64;
const BULK_PER_USE: usize = 8;
/// A load costs this much, and this much more for each byte from the disk, and from a home.
const LOAD_COST: f32 = 1000.0;
const READ_BYTE_COST: f32 = 0.006;
const COPIED_BYTE_COST: f32 = 0.004;
/// A segment of groups also costs as much as so many bytes for each row that is added up.
const BYTES_PER_ROW: f32 = 24.0;
/// The seconds in which savings fade to about a third, and those for what is known of a segment that is absent.
const SAVINGS_TIME: f32 = 30.0;
const KNOWLEDGE_TIME: f32 = 900.0;
/// A segment is loaded once it has missed one part in so many of what that costs. At that rate it soon pays.
const EAGERNESS: f32 = 8.0;
/// A home's are in memory only once in the cluster, and a read of files may wait for the disk. They need only pay within an hour.
const HOME_EAGERNESS: f32 = 100.0;
/// Once the room is nearly full, any segment must gain its cost in a minute, beyond what those that it displaces did.
const FULL_EAGERNESS: f32 = 2.0;
/// Fewer uses than this say nothing of a home's rate.
const LEAST_HOME_USES: f32 = 10.0;
/// It is dropped when its savings have faded to one part in so many of what it was loaded for, after two minutes of no use or more.
const IDLE_SHARE: f32 = 100.0;
/// It takes the place of others only if it saves so many times as much for each byte.
const ADVANTAGE: f32 = 2.0;
/// Loads leave one part in so many of the room, for the segments' growth and the room's own changes.
const SLACK_SHARE: usize = 16;
/// An index is large if all its shards would take one part in so many of the room, and each has so many bytes.
const LARGE_SHARE: usize = 32;
const LARGE_BYTES: usize = 128 << 10;
/// What a load may always read.
const LEAST_LOAD_BYTES: usize = 64 << 10;
/// The seconds to wait after a load that has failed. They double with each further one.
const FIRST_RETRY_TIME: f32 = 0.5;
const LAST_RETRY_TIME: f32 = 8.0;

/// What is known of one segment.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    uses: f32,
    /// What its edits have cost, when it was last followed.
    upkeep: f32,
    /// Its size when that was last seen, or a guess from a part of it. Zero if neither.
    bytes: f32,
    /// Likewise the rows beneath it, if it is of groups.
    rows: f32,
    /// The seconds until it may be loaded, and how many those were at first.
    wait: f32,
    backoff: f32,
}

/// Why a load has been given up.
#[derive(Clone, Copy)]
pub enum Outcome {
    /// It has more bytes than were allowed: just these, or an unknown number more.
    Has(usize),
    LargerThan(usize),
    Failed,
    /// It would fail again.
    Impossible,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Stage {
    Absent,
    Loading,
    Resident,
}

/// What this worker is to a segment's shard.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Role {
    /// The cluster's lookups come here.
    Home,
    /// Likewise, but the segment is of groups. Without it they are added up from their rows.
    HomeOfGroups,
    /// Only its own lookups do. It has the shard on its disk, or it has not.
    Replica,
    Mirror,
}

/// One segment, at a review.
#[derive(Clone, Copy)]
pub struct Standing {
    pub index: IndexId,
    pub shard: ShardId,
    pub role: Role,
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
    pub role: Role,
    /// It is given up if it has more.
    pub max_bytes: usize,
    /// Likewise if its groups have more rows than this.
    pub max_rows: usize,
    /// Whether its index is so large that memory is dearer than the time to [decode](super::symbols) its rows.
    pub is_large: bool,
}

/// The bytes that segments may take.
#[derive(Clone, Copy)]
pub struct Room {
    pub to_keep: usize,
    /// It is no more.
    pub to_load: usize,
}

#[derive(Default)]
pub struct Plan {
    pub drops: Vec<(IndexId, ShardId)>,
    /// First those that save most for the time that they take.
    pub loads: Vec<Wanted>,
    /// Those of the indexes whose shards are mostly in use.
    pub usuals: Vec<Usual>,
}

/// Whether the `nth` of a batch of `len` lookups counts for a use of its segment.
#[inline]
pub fn is_use(nth: usize, len: usize) -> bool {
    len < BULK || nth.is_multiple_of(BULK_PER_USE)
}

impl Role {
    pub fn is_home(self) -> bool {
        matches!(self, Role::Home | Role::HomeOfGroups)
    }

    fn eagerness(self) -> f32 {
        if self == Role::Home { HOME_EAGERNESS } else { EAGERNESS }
    }

    fn byte_cost(self) -> f32 {
        if self == Role::Mirror { COPIED_BYTE_COST } else { READ_BYTE_COST }
    }
}

impl Tally {
    /// Takes in what has happened in the last so many `seconds`.
    pub fn advance(
        &mut self,
        seconds: f32,
        (uses, edits): (u32, u32),
        (stage, bytes): (Stage, usize),
    ) {
        let fade = |time: f32| time / (time + seconds);
        self.uses = self.uses * fade(SAVINGS_TIME) + uses as f32;
        let time = if stage == Stage::Absent { KNOWLEDGE_TIME } else { SAVINGS_TIME };
        self.upkeep = self.upkeep * fade(time) + edits as f32 * EDIT_COST;
        (self.bytes, self.backoff) = match stage {
            Stage::Resident => (bytes as f32, 0.0),
            Stage::Absent | Stage::Loading => (self.bytes * fade(KNOWLEDGE_TIME), self.backoff),
        };
        self.rows *= fade(KNOWLEDGE_TIME);
        self.wait = (self.wait - seconds).max(0.0);
    }

    /// Takes it to be like the `usual` one of its `role`, as far as it knows no better.
    pub fn expect(&mut self, usual: &Usual, role: Role) {
        self.uses = self.uses.max(usual.uses[usize::from(role.is_home())]);
        if self.bytes == 0.0 {
            (self.bytes, self.upkeep) = (usual.bytes, usual.upkeep);
            self.rows = usual.scan_bytes / BYTES_PER_ROW;
        }
    }

    pub fn note(&mut self, outcome: Outcome) {
        match outcome {
            Outcome::Has(bytes) => self.bytes = bytes as f32,
            Outcome::LargerThan(bytes) => self.bytes = 3.0 * bytes as f32,
            Outcome::Failed => {
                self.backoff = (2.0 * self.backoff).clamp(FIRST_RETRY_TIME, LAST_RETRY_TIME);
                self.wait = self.backoff;
            }
            Outcome::Impossible => self.wait = KNOWLEDGE_TIME,
        }
    }

    /// Notes that a load has added up so many `rows`, which were all of them or not. Each that is given up, as when
    /// an expression fails for some row, makes the next wait for more uses.
    pub fn note_scan(&mut self, rows: usize, were_all: bool) {
        self.rows = if were_all { rows as f32 } else { 3.0 * self.rows.max(rows as f32) };
    }

    /// The uses that it has in a second.
    pub fn rate(&self) -> f32 {
        self.uses / SAVINGS_TIME
    }

    /// Those that it has had since the last load failed, or all that it remembers if none has.
    pub fn uses_between_loads(&self) -> u32 {
        (if self.backoff > 0.0 { self.rate() * self.backoff } else { self.uses }).ceil() as u32
    }

    /// Whether it has had no use for so long that nothing is lost by forgetting it.
    pub fn is_blank(&self) -> bool {
        self.uses < 0.001
    }
}

/// What the shards of one index have in common.
#[derive(Clone, Serialize, Deserialize)]
pub struct Usual {
    pub index: IndexId,
    shards: usize,
    /// What all those that are resident take.
    pub resident_bytes: usize,
    /// The uses of a segment of which this worker is not a home, and of one of which it is.
    uses: [f32; 2],
    upkeep: f32,
    bytes: f32,
    /// The most that a scan for groups has counted for.
    scan_bytes: f32,
}

impl Usual {
    /// Medians, since one hot key says nothing of the other shards.
    fn of(shards: &[Standing], buffer: &mut Vec<f32>) -> Usual {
        let mut median = |value: &dyn Fn(&Standing) -> Option<f32>| {
            buffer.clear();
            buffer.extend(shards.iter().filter_map(value));
            let middle = buffer.len().checked_sub(1).map(|last| last / 2);
            middle.map_or(0.0, |it| *buffer.select_nth_unstable_by(it, f32::total_cmp).1)
        };
        let uses = [false, true]
            .map(|is_home| median(&|it| (it.role.is_home() == is_home).then_some(it.tally.uses)));
        Usual {
            index: shards[0].index,
            shards: shards.len(),
            resident_bytes: shards.iter().map(|it| it.bytes).sum(),
            uses,
            upkeep: median(&|it| (it.tally.bytes > 0.0).then_some(it.tally.upkeep)),
            bytes: median(&|it| (it.tally.bytes > 0.0).then_some(it.tally.bytes)),
            scan_bytes: BYTES_PER_ROW * shards.iter().map(|it| it.tally.rows).fold(0.0, f32::max),
        }
    }
}

/// A segment, with the size that it is taken to have, and what it would save and cost.
struct Ranked<'a> {
    standing: &'a Standing,
    bytes: usize,
    savings: f32,
    upkeep: f32,
    load_cost: f32,
    /// How many shards its index has.
    shards: usize,
    /// What it gains for each byte.
    density: f32,
}

impl<'a> Ranked<'a> {
    fn of(standing: &'a Standing, usual: &Usual) -> Ranked<'a> {
        let Standing { role, tally, .. } = *standing;
        let (guess, upkeep) = match tally.bytes > 0.0 {
            true => (tally.bytes, tally.upkeep),
            false => (usual.bytes, usual.upkeep.max(tally.upkeep)),
        };
        let bytes = (guess as usize).max(standing.bytes);
        // A home's own lookups are among those that come to it.
        let uses = tally.uses.max(usual.uses[0]).max(usual.uses[usize::from(role.is_home())]);
        let scan_bytes = if role == Role::HomeOfGroups { usual.scan_bytes } else { 0.0 };
        let (savings, load_cost) =
            (uses * SAVING, LOAD_COST + (guess + scan_bytes) * role.byte_cost());
        let density = (savings - upkeep) / (bytes + 1024) as f32;
        Ranked { standing, bytes, savings, upkeep, load_cost, shards: usual.shards, density }
    }

    /// The most that its load may cost.
    fn allowance(&self) -> f32 {
        (self.savings - self.upkeep) * self.standing.role.eagerness()
    }

    fn is_worth_loading(&self) -> bool {
        let is_known = !self.standing.role.is_home() || self.savings >= LEAST_HOME_USES * SAVING;
        is_known && self.allowance() >= self.load_cost
    }

    fn has_stopped_paying(&self) -> bool {
        self.savings * self.standing.role.eagerness() * IDLE_SHARE < self.load_cost
            || self.upkeep > 2.0 * self.savings + self.load_cost
    }
}

/// What to do about `all` the segments, with those of one index together, if they may take `room`.
pub fn plan(all: &[Standing], room: Room) -> Plan {
    let (mut plan, mut held, mut wanted) = (Plan::default(), Vec::new(), Vec::new());
    let mut buffer = Vec::new();
    for shards in all.chunk_by(|a, b| a.index == b.index) {
        let usual = Usual::of(shards, &mut buffer);
        let mut is_tried = [false, true].map(|is_home| {
            shards.iter().any(|it| it.stage == Stage::Loading && it.role.is_home() == is_home)
        });
        for standing @ Standing { tally, stage, role, .. } in shards {
            let (ranked, is_tried) =
                (Ranked::of(standing, &usual), &mut is_tried[usize::from(role.is_home())]);
            match stage {
                Stage::Resident if ranked.has_stopped_paying() => {
                    plan.drops.push((standing.index, standing.shard))
                }
                Stage::Resident | Stage::Loading => held.push(ranked),
                Stage::Absent if tally.wait > 0.0 || !ranked.is_worth_loading() => {}
                Stage::Absent if ranked.bytes == 0 && std::mem::replace(is_tried, true) => {}
                Stage::Absent => wanted.push(ranked),
            }
        }
        plan.usuals.extend(usual.uses.iter().any(|&uses| uses >= 1.0).then_some(usual));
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
    while taken > room.to_keep {
        taken -= drop_worst(&mut held);
    }
    let (room, mut loads) = (room.to_load - room.to_load / SLACK_SHARE, Vec::new());
    for ranked @ Ranked { standing, bytes, density, .. } in wanted {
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
        // Where memory is full, the rates of seldom used segments pass each other by chance. So a change must soon pay for its load.
        let lost: f32 = held.iter().rev().take(victims).map(|it| it.savings - it.upkeep).sum();
        let is_full = victims > 0 || taken > room - room / SLACK_SHARE;
        if is_full && (ranked.savings - ranked.upkeep - lost) * FULL_EAGERNESS < ranked.load_cost {
            continue;
        }
        (0..victims).for_each(|_| taken -= drop_worst(&mut held));
        let &Standing { index, shard, role, .. } = standing;
        let paid = (ranked.allowance() - LOAD_COST) / role.byte_cost();
        let paid = (paid as usize).max(2 * bytes).max(LEAST_LOAD_BYTES);
        let (max_bytes, max_rows) =
            (paid.min(room - taken + bytes / SLACK_SHARE), 2 * paid / BYTES_PER_ROW as usize);
        let urgency = (ranked.savings - ranked.upkeep) / ranked.load_cost;
        let is_large = bytes >= LARGE_BYTES.max(room / LARGE_SHARE / ranked.shards);
        loads.push((urgency, Wanted { index, shard, role, max_bytes, max_rows, is_large }));
        taken += bytes;
    }
    loads.sort_by(|(a, _), (b, _)| b.total_cmp(a));
    plan.loads.extend(loads.into_iter().map(|(_, wanted)| wanted));
    plan
}
