//! Merges lists that are each in order. Taking `k` rows of `n` lists reads about `k + n` rows.

use weir_expr::SortKey;
use weir_types::{PackedRow, Result, fuel};

use super::batch::Datum;
use super::order::{Abbreviation, abbreviate, check_order, compare, heapify, sink};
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

impl List<'_> {
    /// A column of its next row.
    #[inline]
    fn get<'l>(&'l self, scan: Option<&'l Scan>, column: usize) -> Datum<'l> {
        match (self, scan) {
            (List::Scan(reading), Some(scan)) => {
                let column = scan.columns[column];
                let packed = PackedRow::column_of(reading.row(), column).map(Datum::Packed);
                packed.unwrap_or_else(|| Datum::Unpacked(&scan.order.missing[column]))
            }
            (List::Rows(input, _), _) => input.get(0).get(column),
            _ => unreachable!("it has a row"),
        }
    }
}

/// The next row of a list.
#[derive(Clone, Copy)]
struct Front {
    key: Abbreviation,
    list: usize,
}

pub(super) struct Merge<'a> {
    order: &'a [SortKey],
    scan: Option<&'a Scan>,
    lists: Vec<List<'a>>,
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
        self.lists.push(list);
    }

    #[inline]
    pub fn list(&mut self, number: usize) -> &mut List<'a> {
        &mut self.lists[number]
    }

    #[inline]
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
                Next::Row(front) => {
                    check_order(&self.heap[0].key, &front.key)?;
                    self.heap[0] = front;
                }
                Next::End => _ = self.heap.swap_remove(0),
                Next::Pending => return Ok(Next::Pending),
            }
            self.is_top_taken = false;
            sink(&mut self.heap, 0, &is_before(self.order, self.scan, &self.lists));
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
            heapify(&mut self.heap, is_before(self.order, self.scan, &self.lists));
        }
        Ok(self.is_built)
    }

    /// Moves `list` to its next row.
    #[inline]
    fn advance(&mut self, list: usize, run: &mut Run, most: usize) -> Result<Next<Front>> {
        let rows = &mut self.lists[list];
        let next = match rows {
            List::Scan(reading) => {
                reading.advance(self.scan.expect("it is of a scan"), run).map(drop)
            }
            // A list that has given many rows will probably give more.
            List::Rows(input, taken) => input.peek(run, run.ahead(1, *taken).min(most))?.map(drop),
            List::Ended => Next::End,
        };
        if let Next::End = next {
            *rows = List::Ended;
        }
        fuel::count(PASSED_ROW_FUEL);
        Ok(next.map(|()| Front {
            key: abbreviate(self.order, |column| rows.get(self.scan, column)),
            list,
        }))
    }

    /// Pushes the next row.
    #[inline]
    pub fn copy_top(&self, out: &mut Batch) {
        match &self.lists[self.heap[0].list] {
            List::Scan(reading) => self.scan.expect("it is of a scan").pick(reading.row(), out),
            List::Rows(input, _) => out.push_tuple(input.get(0)),
            List::Ended => unreachable!("it has a row"),
        }
    }

    #[inline]
    pub fn pop(&mut self) {
        if let List::Rows(input, taken) = &mut self.lists[self.heap[0].list] {
            input.pop();
            *taken += 1;
        }
        self.is_top_taken = true;
    }
}

#[inline]
fn is_before<'l>(
    order: &'l [SortKey],
    scan: Option<&'l Scan>,
    lists: &'l [List],
) -> impl Fn(&Front, &Front) -> bool + 'l {
    let in_full = move |a: usize, b: usize| {
        let by_rows = compare(
            order,
            |column| lists[a].get(scan, column),
            |column| lists[b].get(scan, column),
        );
        by_rows.then(a.cmp(&b)).is_lt()
    };
    move |a, b| {
        let whole = |[high, low]: Abbreviation| u128::from(high) << 64 | u128::from(low);
        if whole(a.key) == whole(b.key) {
            in_full(a.list, b.list)
        } else {
            whole(a.key) < whole(b.key)
        }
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
        let of_list = |list: &List| match list {
            List::Scan(reading) => reading.held_bytes(),
            List::Rows(input, _) => input.held_bytes(),
            List::Ended => 0,
        };
        let each = size_of::<(List, Front, usize)>();
        self.lists.capacity() * each + self.lists.iter().map(of_list).sum::<usize>()
    }
}
