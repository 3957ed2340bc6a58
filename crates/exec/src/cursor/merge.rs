//! Merges lists that are each in order. Taking `k` rows of `n` lists reads about `k + n` rows.

use weir_expr::{SortKey, compare_rows};
use weir_types::{Result, Row};

use super::{BoxCursor, Cursor, Next, Run};

pub(super) struct Merge<'a> {
    order: &'a [SortKey],
    /// A list that has ended is dropped.
    lists: Vec<Option<BoxCursor<'a>>>,
    /// The lists whose next row is not known. No row can be given until there is none.
    unknown: Vec<usize>,
    /// The next row of each other list, as a binary heap with the first row on top.
    heap: Vec<(Row, usize)>,
}

impl<'a> Merge<'a> {
    pub fn new(order: &'a [SortKey]) -> Self {
        Merge { order, lists: Vec::new(), unknown: Vec::new(), heap: Vec::new() }
    }

    /// Adds a list, before any row has been asked for. Lists are numbered from zero.
    pub fn add(&mut self, list: BoxCursor<'a>) {
        self.unknown.push(self.lists.len());
        self.lists.push(Some(list));
    }

    /// What [`next`](Cursor::next) says, and if that is a row, which list it is from.
    pub fn next_with_list(&mut self, run: &mut Run) -> Result<(Next, usize)> {
        // Every list is asked, even after one that is pending, so that their requests go together.
        for at in (0..self.unknown.len()).rev() {
            let list = self.unknown[at];
            match self.lists[list].as_mut().expect("it has not ended").next(run)? {
                Next::Row(row) => self.push((row, list)),
                Next::End => self.lists[list] = None,
                Next::Pending if run.is_spent() => break,
                Next::Pending => continue,
            }
            self.unknown.swap_remove(at);
        }
        if !self.unknown.is_empty() {
            return Ok((Next::Pending, 0));
        }
        let Some((row, list)) = self.pop() else { return Ok((Next::End, 0)) };
        self.unknown.push(list);
        Ok((Next::Row(row), list))
    }

    fn is_before(&self, a: usize, b: usize) -> bool {
        let ((a, a_list), (b, b_list)) = (&self.heap[a], &self.heap[b]);
        compare_rows(self.order, a, b).then(a_list.cmp(b_list)).is_lt()
    }

    fn push(&mut self, entry: (Row, usize)) {
        self.heap.push(entry);
        let mut at = self.heap.len() - 1;
        while at > 0 && self.is_before(at, (at - 1) / 2) {
            self.heap.swap(at, (at - 1) / 2);
            at = (at - 1) / 2;
        }
    }

    fn pop(&mut self) -> Option<(Row, usize)> {
        let (first, mut at) = ((!self.heap.is_empty()).then(|| self.heap.swap_remove(0))?, 0);
        loop {
            let children = (2 * at + 1..self.heap.len()).take(2);
            let least = children.fold(at, |a, b| if self.is_before(b, a) { b } else { a });
            if least == at {
                return Some(first);
            }
            self.heap.swap(at, least);
            at = least;
        }
    }
}

impl Cursor for Merge<'_> {
    fn next(&mut self, run: &mut Run) -> Result<Next> {
        Ok(self.next_with_list(run)?.0)
    }
}
