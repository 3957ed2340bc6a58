//! Merges lists that are each in order. Taking `k` rows of `n` lists reads about `k + n` rows.

use weir_expr::SortKey;
use weir_types::{Key, Result, fuel};

use super::scan::Reading;
use super::{Batch, Cursor, Input, Next, Run, row};
use crate::limits::PASSED_ROW_FUEL;
use crate::step::Scan;

pub(super) enum List<'a> {
    /// The rows of one key of the merge's scan. They stay where they are until they are chosen.
    Scan(Reading),
    /// Any other rows, and how many of them have been taken.
    Rows(Input<'a>, usize),
    Ended,
}

/// The next row of a list.
#[derive(Clone, Copy)]
struct Front {
    /// The [abbreviation](Key::abbreviation) of its sort key.
    key: u128,
    list: usize,
}

pub(super) struct Merge<'a> {
    order: &'a [SortKey],
    scan: Option<&'a Scan>,
    /// Each with the sort key of its next row.
    lists: Vec<(List<'a>, Key)>,
    /// How many lists have been asked for their first rows, and those that had to wait. No row can be given until
    /// all have answered.
    asked: usize,
    waiting: Vec<usize>,
    /// The lists that have a next row, as a heap with the first on top once it `is_built`.
    heap: Vec<Front>,
    is_built: bool,
    /// Whether the row of the list on top has been given, and so must be replaced.
    is_top_taken: bool,
}

impl<'a> Merge<'a> {
    /// A merge of no lists yet, with room for `count`.
    pub fn new(order: &'a [SortKey], scan: Option<&'a Scan>, count: usize) -> Self {
        let (lists, heap) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let (asked, waiting, is_built, is_top_taken) = Default::default();
        Merge { order, scan, lists, asked, waiting, heap, is_built, is_top_taken }
    }

    /// Adds a list, before any row has been asked for. Lists are numbered from zero.
    #[inline]
    pub fn add(&mut self, list: List<'a>) {
        self.lists.push((list, Key::EMPTY));
    }

    pub fn list(&mut self, number: usize) -> &mut List<'a> {
        &mut self.lists[number].0
    }

    pub fn len(&self) -> usize {
        self.lists.len()
    }

    /// Says which list has the next row, which stays the next until it is [popped](Self::pop). The reader wants
    /// `most` more.
    #[inline]
    pub fn top(&mut self, run: &mut Run, most: usize) -> Result<Next> {
        if !self.is_built && !self.start(run, most)? {
            return Ok(Next::Pending);
        }
        if self.is_top_taken {
            match self.advance(self.heap[0].list, run, most)? {
                Next::Row(front) => self.heap[0] = front,
                Next::End => _ = self.heap.swap_remove(0),
                Next::Pending => return Ok(Next::Pending),
            }
            self.is_top_taken = false;
            sink(&mut self.heap, 0, &is_before(&self.lists));
        }
        Ok(self.heap.first().map_or(Next::End, |front| Next::Row(front.list)))
    }

    /// Asks every list for its first row, even after one that is pending, so that their requests go together.
    /// Says whether all have answered.
    fn start(&mut self, run: &mut Run, most: usize) -> Result<bool> {
        let mut again = std::mem::take(&mut self.waiting);
        while !run.is_spent() {
            let unasked =
                || (self.asked < self.lists.len()).then(|| (self.asked, self.asked += 1).0);
            let Some(list) = again.pop().or_else(unasked) else { break };
            match self.advance(list, run, most)? {
                Next::Row(front) => self.heap.push(front),
                Next::End => {}
                Next::Pending => self.waiting.push(list),
            }
        }
        self.waiting.append(&mut again);
        self.is_built = self.waiting.is_empty() && self.asked == self.lists.len();
        if self.is_built {
            heapify(&mut self.heap, is_before(&self.lists));
        }
        Ok(self.is_built)
    }

    /// Moves `list` to its next row.
    #[inline]
    fn advance(&mut self, list: usize, run: &mut Run, most: usize) -> Result<Next<Front>> {
        let (rows, key) = &mut self.lists[list];
        let next = match rows {
            List::Scan(reading) => {
                let scan = self.scan.expect("its lists are of a scan");
                reading.advance(scan, run).map(|row| {
                    let mut key = Key::EMPTY;
                    for by in self.order {
                        let by = SortKey { column: scan.columns[by.column], ..*by };
                        scan.order.push(&mut key, row, &by);
                    }
                    key
                })
            }
            // A list that has given many rows will probably give more.
            List::Rows(input, taken) => {
                let ahead = run.ahead(1, *taken).min(most);
                input.peek(run, ahead)?.map(|row| row.sort_key(self.order, usize::MAX))
            }
            List::Ended => Next::End,
        };
        if let Next::End = next {
            *rows = List::Ended;
        }
        Ok(next.map(|next| {
            fuel::count(PASSED_ROW_FUEL + next.heap_size() as u64);
            *key = next;
            Front { key: key.abbreviation(), list }
        }))
    }

    /// Pushes the next row.
    #[inline]
    pub fn copy_top(&self, out: &mut Batch) {
        match &self.lists[self.heap[0].list].0 {
            List::Scan(reading) => self.scan.expect("it is of a scan").pick(reading.row(), out),
            List::Rows(input, _) => out.push_tuple(input.get(0)),
            List::Ended => unreachable!("it has a row"),
        }
    }

    #[inline]
    pub fn pop(&mut self) {
        if let List::Rows(input, taken) = &mut self.lists[self.heap[0].list].0 {
            input.pop();
            *taken += 1;
        }
        self.is_top_taken = true;
    }
}

fn is_before<'l>(lists: &'l [(List, Key)]) -> impl Fn(&Front, &Front) -> bool + 'l {
    |a, b| match a.key == b.key {
        true => (&lists[a.list].1, a.list) < (&lists[b.list].1, b.list),
        false => a.key < b.key,
    }
}

impl Cursor for Merge<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        row!(self.top(run, most));
        self.copy_top(out);
        self.pop();
        Ok(Next::Row(1))
    }

    fn held_bytes(&self) -> usize {
        let of_list = |(list, key): &(List, Key)| match list {
            List::Scan(reading) => reading.held_bytes() + key.heap_size(),
            List::Rows(input, _) => input.held_bytes() + key.heap_size(),
            List::Ended => key.heap_size(),
        };
        let each = size_of::<(List, Key, Front, usize)>();
        self.lists.capacity() * each + self.lists.iter().map(of_list).sum::<usize>()
    }
}

/// Makes a binary heap of `items`, with the first on top.
pub(super) fn heapify<T>(items: &mut [T], is_before: impl Fn(&T, &T) -> bool) {
    (0..items.len() / 2).rev().for_each(|at| sink(items, at, &is_before));
}

/// Moves the item `at` a place of a heap down to where it belongs.
#[inline]
pub(super) fn sink<T>(heap: &mut [T], mut at: usize, is_before: &impl Fn(&T, &T) -> bool) {
    while let Some(left) = heap.get(2 * at + 1) {
        let is_right = heap.get(2 * at + 2).is_some_and(|right| is_before(right, left));
        let child = 2 * at + 1 + usize::from(is_right);
        if !is_before(&heap[child], &heap[at]) {
            return;
        }
        heap.swap(at, child);
        at = child;
    }
}
