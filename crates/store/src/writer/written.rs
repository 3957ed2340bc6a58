//! The keys that the stream has lately written, where rows from earlier positions are [yet to be stored](crate::inflow).

use std::collections::VecDeque;

use weir_types::Position;

use crate::chunks;

/// That is about 200,000 keys.
const MAX_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct WrittenKeys {
    /// Counts the times that a shard has been lost or begun again. What was gathered before then is of no use.
    era: u64,
    /// It has the keys of every later position.
    since: Position,
    /// Each position's, as a chunk with no values.
    keys: VecDeque<(Position, Vec<u8>)>,
    bytes: usize,
}

impl WrittenKeys {
    pub fn after(since: Position) -> WrittenKeys {
        WrittenKeys { since, ..WrittenKeys::default() }
    }

    pub fn era(&self) -> u64 {
        self.era
    }

    pub fn since(&self) -> Position {
        self.since
    }

    pub fn note(&mut self, position: Position, key: &[u8]) {
        if position <= self.since {
            return;
        }
        if self.keys.back().is_none_or(|(last, _)| *last != position) {
            self.keys.push_back((position, Vec::new()));
            self.bytes += size_of::<(Position, Vec<u8>)>();
        }
        let (_, chunk) = self.keys.back_mut().expect("it has the position");
        self.bytes -= chunk.capacity();
        chunks::push(chunk, key, &[]);
        self.bytes += chunk.capacity();
        while let Some((oldest, chunk)) = self.keys.pop_front_if(|_| self.bytes > MAX_BYTES) {
            self.since = oldest;
            self.bytes -= size_of::<(Position, Vec<u8>)>() + chunk.capacity();
        }
    }

    /// Those that were written after one position and by another, unless some have been forgotten.
    pub fn between(&self, after: Position, by: Position) -> Option<impl Iterator<Item = &[u8]>> {
        let start = self.keys.partition_point(|(position, _)| *position <= after);
        let within = self.keys.range(start..).take_while(move |(position, _)| *position <= by);
        let keys = within.flat_map(|(_, chunk)| chunks::entries(chunk)).map(|(key, _)| key);
        (self.since <= after).then_some(keys)
    }

    /// Forgets those up to `position`, which is the last.
    pub fn forget(&mut self, position: Position) {
        *self = WrittenKeys { era: self.era, ..WrittenKeys::after(position) };
    }

    pub fn begin_era(&mut self, position: Position) {
        self.forget(position);
        self.era += 1;
    }
}
