//! How one cursor reads another.
//!
//! An error comes in its turn: after all the rows before it, and only if another row is then asked for. So a cursor
//! may read ahead, and no reader is failed by a row that it would never have reached.

use weir_types::{Error, HashMap, Key, Result, Row};

use super::batch::{Batch, Queue, Rows, Tuple};
use super::{BoxCursor, Next, Run};
use crate::limits::CACHED_TABLE_KEYS;

/// A cursor, and the rows that it has given before they could be used.
#[derive(Default)]
pub(crate) struct Input<'a> {
    queue: Option<Box<Queue>>,
    /// Absent once it has ended or failed.
    cursor: Option<BoxCursor<'a>>,
    failure: Option<Error>,
}

impl<'a> Input<'a> {
    pub fn new(cursor: BoxCursor<'a>) -> Self {
        Input { cursor: Some(cursor), ..Input::default() }
    }

    /// The same, with `batch` for its queue.
    pub fn queued_in(self, batch: Batch) -> Self {
        Input { queue: Some(Box::new(Queue { batch, rows: Rows::default() })), ..self }
    }

    /// Pushes its next rows on `out`: `most` of them, unless it must wait, or ends, or `out` is full.
    #[inline]
    pub fn pull(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next<Rows>> {
        let (start, mut count) = (out.fields.len(), 0);
        if run.is_spent() {
            return Ok(Next::Pending);
        }
        if let Some(queue) = self.queue.as_mut().filter(|queue| queue.len() > 0) {
            while count < most.min(queue.len()) && (count == 0 || !run.is_full(out)) {
                out.push_tuple(queue.get(count));
                count += 1;
            }
            queue.pop(count);
        }
        if self.queued() == 0 {
            count = self.read(run, out, count, most);
        }
        match count {
            0 => self.lack(),
            1 => Ok(Next::Row(Rows { start, width: out.fields.len() - start, count })),
            _ => Ok(Next::Row(Rows { start, width: (out.fields.len() - start) / count, count })),
        }
    }

    /// Adds the cursor's rows to the `count` that are on `out`, and says how many there are then.
    #[inline]
    fn read(&mut self, run: &mut Run, out: &mut Batch, mut count: usize, most: usize) -> usize {
        while let Some(cursor) = &mut self.cursor
            && (count == 0 || count < most && !run.is_full(out) && !run.is_spent())
        {
            let mark = out.mark();
            match cursor.next(run, out, most - count) {
                Ok(Next::Row(more)) => count += more,
                Ok(Next::End) => self.cursor = None,
                Ok(Next::Pending) => break,
                Err(error) => {
                    out.truncate(mark);
                    (self.cursor, self.failure) = (None, Some(error));
                }
            }
        }
        count
    }

    /// What it says when it has no row to give.
    #[inline]
    fn lack<T>(&self) -> Result<Next<T>> {
        match (&self.cursor, &self.failure) {
            (Some(_), _) => Ok(Next::Pending),
            (None, None) => Ok(Next::End),
            (None, Some(error)) => Err(error.clone()),
        }
    }

    /// Its next row, which stays there until it is [popped](Self::pop). If none is queued, it reads up to `most`.
    #[inline]
    pub fn peek(&mut self, run: &mut Run, most: usize) -> Result<Next<Tuple<'_>>> {
        if self.queued() == 0 && self.read_ahead(run, most) == 0 {
            return self.lack();
        }
        Ok(Next::Row(self.get(0)))
    }

    /// If its queue is empty and `table` is large, reads up to `most` rows, and gives what that has for their keys. Those
    /// lookups wait for memory together, so the caller's own, one for each row, will not.
    #[inline]
    pub fn look_ahead<'t, V>(
        &mut self,
        (run, most): (&mut Run, usize),
        table: &'t HashMap<Key, V>,
        columns: impl Iterator<Item = usize> + Clone,
    ) -> Vec<&'t V> {
        if self.queued() > 0 || table.len() <= CACHED_TABLE_KEYS {
            return Vec::new();
        }
        let keys = Vec::from_iter(
            (0..self.read_ahead(run, most)).map(|nth| self.get(nth).key(columns.clone())),
        );
        keys.iter().filter_map(|key| table.get(key)).collect()
    }

    /// Like [`peek`](Self::peek), but takes the row.
    pub fn next_row(&mut self, run: &mut Run, most: usize) -> Result<Next<Row>> {
        let row = super::row!(self.peek(run, most)).unpack();
        self.pop();
        Ok(Next::Row(row))
    }

    /// Adds up to `most` rows to its queue, and says how many.
    pub fn read_ahead(&mut self, run: &mut Run, most: usize) -> usize {
        if self.cursor.is_none() || run.is_spent() {
            return 0;
        }
        let small =
            || Box::new(Queue { batch: Batch::with_capacity(32, 256), rows: <_>::default() });
        let mut queue = self.queue.take().unwrap_or_else(small);
        queue.compact();
        let start = queue.batch.fields.len();
        let count = self.read(run, &mut queue.batch, 0, most);
        if let Some(width) = (queue.batch.fields.len() - start).checked_div(count) {
            queue.grow(Rows { start, width, count });
        }
        self.queue = Some(queue);
        count
    }

    #[inline]
    pub fn queued(&self) -> usize {
        self.queue.as_ref().map_or(0, |queue| queue.len())
    }

    /// One of the rows that are queued.
    #[inline]
    pub fn get(&self, nth: usize) -> Tuple<'_> {
        self.queue.as_ref().expect("a row is queued").get(nth)
    }

    #[inline]
    pub fn pop(&mut self) {
        self.queue.as_mut().expect("a row is queued").pop(1);
    }

    /// Takes back the last `rows` that it gave, which its reader could not get to. If that is because the first
    /// has caused a `failure`, it gives that in their place.
    #[inline]
    pub fn take_back(&mut self, (from, rows): (&Batch, Rows), failure: Option<Error>) {
        if failure.is_some() {
            *self = Input { failure, ..Input::default() };
        } else if rows.count > 0 {
            self.requeue(from, rows);
        }
    }

    #[cold]
    fn requeue(&mut self, from: &Batch, rows: Rows) {
        let mut queue = Box::new(Queue::default());
        queue.extend(from, rows);
        if let Some(later) = self.queue.as_ref().filter(|later| later.len() > 0) {
            queue.extend(&later.batch, later.rows);
        }
        self.queue = Some(queue);
    }

    /// One that fails at once.
    pub fn failing(error: Error) -> Self {
        Input { failure: Some(error), ..Input::default() }
    }

    /// Whether it has nothing more to say than that it has ended.
    pub fn has_ended(&self) -> bool {
        self.cursor.is_none() && self.failure.is_none() && self.queued() == 0
    }

    /// The bytes of its queue.
    pub fn queued_bytes(&self) -> usize {
        self.queue.as_ref().map_or(0, |queue| size_of::<Queue>() + queue.batch.heap_size())
    }

    /// See [`Cursor::held_bytes`](super::Cursor::held_bytes).
    pub fn held_bytes(&self) -> usize {
        let of_cursor = |cursor: &BoxCursor| size_of_val(&**cursor) + cursor.held_bytes();
        self.queued_bytes() + self.cursor.as_ref().map_or(0, of_cursor)
    }
}
