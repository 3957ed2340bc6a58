//! The groups of an aggregate, in arrays: no group has an allocation of its own.

use weir_expr::{Accumulator, Aggregate};
use weir_types::{Key, Result, Value};

use super::numbers::Numbers;
use super::{Batch, prefetch_all};

#[derive(Default)]
pub(super) struct Groups {
    pub numbers: Numbers,
    /// The group columns of each, in their least spelling, and the state of each of its aggregates.
    columns: Records<Value>,
    states: Records<Accumulator>,
    /// Whether some group has a value that can be spelled in several ways, as `1.0` can.
    pub has_spellings: bool,
    /// What those values and states point to.
    bytes: usize,
    /// How many there are to give.
    complete: usize,
}

/// Records of one width. They lie in chunks, so that to grow never takes twice their memory.
struct Records<T> {
    chunks: Vec<Vec<T>>,
    width: usize,
}

const CHUNK_RECORDS: usize = 256;

impl<T> Default for Records<T> {
    fn default() -> Self {
        Records { chunks: Vec::new(), width: 0 }
    }
}

impl<T> Records<T> {
    /// Adds the record after the last, which has this `number`.
    fn push(&mut self, number: usize, record: impl Iterator<Item = T>) {
        if number.is_multiple_of(CHUNK_RECORDS) {
            self.chunks.push(Vec::with_capacity(CHUNK_RECORDS * self.width));
        }
        let chunk = &mut self.chunks[number / CHUNK_RECORDS];
        let start = chunk.len();
        chunk.extend(record);
        self.width = chunk.len() - start;
    }

    #[inline]
    fn get(&self, number: usize) -> &[T] {
        &self.chunks[number / CHUNK_RECORDS][number % CHUNK_RECORDS * self.width..][..self.width]
    }

    #[inline]
    fn get_mut(&mut self, number: usize) -> &mut [T] {
        &mut self.chunks[number / CHUNK_RECORDS][number % CHUNK_RECORDS * self.width..]
            [..self.width]
    }

    fn retain(&mut self, is_kept: &[bool]) {
        let (width, mut kept) = (self.width, 0);
        let mut old = std::mem::take(self).chunks.into_iter().flatten();
        for &is_kept in is_kept {
            match is_kept {
                true => self.push(kept, old.by_ref().take(width)),
                false => old.by_ref().take(width).for_each(drop),
            }
            kept += usize::from(is_kept);
        }
    }

    fn heap_size(&self) -> usize {
        self.chunks.len() * self.chunks.last().map_or(0, Vec::capacity) * size_of::<T>()
    }
}

/// Whether only the same value is equal to this one.
pub fn has_one_spelling(value: &Value) -> bool {
    use Value::{Bool, Bytes, Date, Int, Null, Text, Timestamp, Uuid};
    matches!(value, Null | Bool(_) | Int(_) | Text(_) | Bytes(_) | Uuid(_) | Date(_) | Timestamp(_))
}

impl Groups {
    #[inline]
    pub fn len(&self) -> usize {
        self.numbers.len()
    }

    /// The number of the group with `key`, which is added if it is new. These `columns` are one spelling of that.
    pub fn add(
        &mut self,
        key: Key,
        columns: impl Iterator<Item = Value>,
        aggregates: &[Aggregate],
    ) -> usize {
        let (count, number) = (self.len(), self.numbers.add(key));
        if number < count {
            self.spell(number, columns);
            return number;
        }
        self.columns.push(number, columns);
        self.states.push(number, aggregates.iter().map(Aggregate::insert_only_accumulator));
        let own = self.columns.get(number);
        self.has_spellings |= !own.iter().all(has_one_spelling);
        self.bytes += own.iter().map(Value::heap_size).sum::<usize>();
        number
    }

    /// Notes that a row of a group has these `columns`.
    #[inline]
    pub fn spell(&mut self, number: usize, columns: impl Iterator<Item = Value>) {
        if self.has_spellings {
            let least = self.columns.get_mut(number);
            let spelled = smallvec::SmallVec::<[Value; 8]>::from_iter(columns);
            if spelled[..] < *least {
                least.clone_from_slice(&spelled);
            }
        }
    }

    /// Lends out the states of a group.
    #[inline]
    pub fn update<T>(&mut self, number: usize, change: impl FnOnce(&mut [Accumulator]) -> T) -> T {
        let states = self.states.get_mut(number);
        let size =
            |states: &[Accumulator]| states.iter().map(Accumulator::heap_size).sum::<usize>();
        let (before, outcome) = (size(states), change(states));
        self.bytes += size(states).saturating_sub(before);
        outcome
    }

    #[inline]
    pub fn prefetch(&self, number: usize) {
        prefetch_all(self.states.get(number));
    }

    /// Pushes the row of a group, unless there are no more. They go in order, and their memory goes with them.
    pub fn give(
        &mut self,
        number: usize,
        aggregates: &[Aggregate],
        out: &mut Batch,
    ) -> Result<bool> {
        if number == 0 {
            self.complete = std::mem::take(&mut self.numbers).len();
        }
        if number == self.complete {
            return Ok(false);
        }
        let columns = self.columns.get_mut(number).iter_mut();
        columns.for_each(|value| out.push(std::mem::replace(value, Value::Null)));
        for (state, of) in self.states.get(number).iter().zip(aggregates) {
            out.push(state.finish(of)?);
        }
        if (number + 1).is_multiple_of(CHUNK_RECORDS) {
            self.columns.chunks[number / CHUNK_RECORDS] = Vec::new();
            self.states.chunks[number / CHUNK_RECORDS] = Vec::new();
        }
        Ok(true)
    }

    /// Keeps only the groups whose keys pass `test`.
    pub fn retain(&mut self, test: impl Fn(&Key) -> bool) {
        let count = std::mem::take(&mut self.numbers).len();
        let keys = (0..count).map(|old| Key::of(self.columns.get(old)));
        let is_kept =
            Vec::from_iter(keys.map(|key| test(&key).then(|| self.numbers.add(key)).is_some()));
        self.columns.retain(&is_kept);
        self.states.retain(&is_kept);
        let sizes = self.columns.chunks.iter().flatten().map(Value::heap_size);
        self.bytes =
            sizes.chain(self.states.chunks.iter().flatten().map(Accumulator::heap_size)).sum();
    }

    pub fn heap_size(&self) -> usize {
        self.numbers.heap_size() + self.columns.heap_size() + self.states.heap_size() + self.bytes
    }
}
