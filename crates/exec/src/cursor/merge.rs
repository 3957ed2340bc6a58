//! Merges lists that are each in order. Taking `k` rows of `n` lists reads about `k + n` rows.

use weir_expr::{SortKey, compare_rows};
use weir_types::{Result, Value};

use super::{BoxCursor, Cursor, Next, Run};

pub(super) struct Merge<'a> {
    order: &'a [SortKey],
    /// A list that has ended is dropped.
    lists: Vec<Option<BoxCursor<'a>>>,
    /// The lists that have yet to give their first row. No row can be given until there is none.
    unstarted: Vec<usize>,
    /// The next row of each list, side by side, and the columns in one.
    rows: Vec<Value>,
    width: usize,
    /// The lists that have a next row, as a binary heap with the first row on top.
    heap: Vec<usize>,
    /// Whether the row of the list on top has been given, and so must be replaced.
    is_top_taken: bool,
}

impl<'a> Merge<'a> {
    pub fn new(order: &'a [SortKey]) -> Self {
        let (lists, unstarted, rows, width, heap, is_top_taken) = Default::default();
        Merge { order, lists, unstarted, rows, width, heap, is_top_taken }
    }

    /// Adds a list, before any row has been asked for. Lists are numbered from zero.
    pub fn add(&mut self, list: BoxCursor<'a>) {
        self.unstarted.push(self.lists.len());
        self.lists.push(Some(list));
    }

    /// Says which list has the next row, which must then be [taken](Self::take).
    pub fn next_list(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next<usize>> {
        // Every list is asked, even after one that is pending, so that their requests go together.
        for at in (0..self.unstarted.len()).rev() {
            let list = self.unstarted[at];
            match self.advance(list, run, out)? {
                Next::Row(()) => self.push(list),
                Next::End => {}
                Next::Pending if run.is_spent() => break,
                Next::Pending => continue,
            }
            self.unstarted.swap_remove(at);
        }
        if !self.unstarted.is_empty() {
            return Ok(Next::Pending);
        }
        if self.is_top_taken {
            match self.advance(self.heap[0], run, out)? {
                Next::Row(()) => {}
                Next::End => _ = self.heap.swap_remove(0),
                Next::Pending => return Ok(Next::Pending),
            }
            self.is_top_taken = false;
            self.sink_top();
        }
        Ok(self.heap.first().copied().map_or(Next::End, Next::Row))
    }

    /// Moves the next row to `out`.
    pub fn take(&mut self, out: &mut Vec<Value>) {
        let row = &mut self.rows[self.heap[0] * self.width..][..self.width];
        out.extend(row.iter_mut().map(std::mem::take));
        self.is_top_taken = true;
    }

    /// Has `list` put its next row in its place among `rows`.
    fn advance(&mut self, list: usize, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        let start = out.len();
        let next = self.lists[list].as_mut().expect("it has not ended").next(run, out)?;
        match next {
            Next::Row(()) => {
                self.width = out.len() - start;
                self.rows.resize(self.lists.len() * self.width, Value::Null);
                self.rows[list * self.width..][..self.width].swap_with_slice(&mut out[start..]);
                out.truncate(start);
            }
            Next::End => self.lists[list] = None,
            Next::Pending => {}
        }
        Ok(next)
    }

    fn is_before(&self, a: usize, b: usize) -> bool {
        let (a, b) = (self.heap[a], self.heap[b]);
        let row = |list: usize| &self.rows[list * self.width..];
        compare_rows(self.order, row(a), row(b)).then(a.cmp(&b)).is_lt()
    }

    fn push(&mut self, list: usize) {
        self.heap.push(list);
        let mut at = self.heap.len() - 1;
        while at > 0 && self.is_before(at, (at - 1) / 2) {
            self.heap.swap(at, (at - 1) / 2);
            at = (at - 1) / 2;
        }
    }

    fn sink_top(&mut self) {
        let mut at = 0;
        loop {
            let children = (2 * at + 1..self.heap.len()).take(2);
            let least = children.fold(at, |a, b| if self.is_before(b, a) { b } else { a });
            if least == at {
                return;
            }
            self.heap.swap(at, least);
            at = least;
        }
    }
}

impl Cursor for Merge<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        Ok(match self.next_list(run, out)? {
            Next::Row(_) => {
                self.take(out);
                Next::Row(())
            }
            Next::End => Next::End,
            Next::Pending => Next::Pending,
        })
    }
}
