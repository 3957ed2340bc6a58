//! How often a leader that has nothing to write appends an entry all the same.
//!
//! Such entries keep time moving for views. But once most disks have only their [reserve](super::storage) left, that must
//! last until the log can be cut, however long that takes. So the interval doubles with each part of the reserve that is spent.

use std::time::Duration;

use weir_types::Position;

const INTERVAL: Duration = Duration::from_millis(100);
/// By half of these parts the interval has grown to years.
const RESERVE_PARTS: u64 = 64;
const MAX_DOUBLINGS: u64 = 28;

#[derive(Default)]
pub struct Idling {
    /// The count of the log's bytes at which most disks came down to their reserve, if they have.
    full_since: Option<u64>,
    /// How far the last entry has allowed the log to be cut.
    floor: Position,
}

/// What the leader knows of the disks.
pub struct Disks {
    pub are_most_full: bool,
    /// The count of the bytes that its own has been given, and the size of its reserve.
    pub queued_bytes: u64,
    pub reserve_bytes: u64,
}

impl Idling {
    pub fn note_entry(&mut self, floor: Position) {
        self.floor = floor;
    }

    /// An entry that would raise the `floor` is never put off, since it may be what makes room.
    pub fn interval(&mut self, disks: &Disks, floor: Position) -> Duration {
        self.full_since =
            disks.are_most_full.then_some(self.full_since.unwrap_or(disks.queued_bytes));
        let Some(since) = self.full_since.filter(|_| floor <= self.floor) else { return INTERVAL };
        let spent = (disks.queued_bytes - since) * RESERVE_PARTS / disks.reserve_bytes.max(1);
        INTERVAL * (1 << spent.min(MAX_DOUBLINGS))
    }
}
