//! An inner join of some rows to a list each, in the order of the lists' rows.

use weir_expr::SortKey;
use weir_plan::Heads;
use weir_types::{Key, Result, Row};

use super::batch::{Queue, Rows};
use super::filter::Tests;
use super::join::{Keys, Listing, Right};
use super::merge::{List, Merge};
use super::scan::Reading;
use super::{Batch, Cursor, Input, Next, Run, row};
use crate::limits::{MERGED_SHARES, PASSED_ROW_FUEL, PULLED_ROWS};
use crate::step::{Join, Lists, Scan};

pub(super) struct MergeJoin<'a> {
    left: Input<'a>,
    right: Right<'a>,
    /// Present if the lists are read in place. Their tests and their limit are then applied to the merged rows.
    listing: Option<Listing<'a>>,
    tests: Tests<'a>,
    /// Whether those tests depend on the left row.
    is_correlated: bool,
    residual: Tests<'a>,
    merge: Merge<'a>,
    /// The left row of each list, and how many rows it has given, if it has a limit.
    lefts: Queue,
    given: Vec<usize>,
    order: &'a [SortKey],
}

impl<'a> MergeJoin<'a> {
    pub fn new(
        join: &'a Join,
        left: Input<'a>,
        right: Right<'a>,
        Lists { order, are_ordered_untested }: &'a Lists,
        run: &mut Run,
    ) -> Self {
        // A row that will be dropped still holds back the rest of its list, so it too must be in order.
        let listing = right.listing(run).filter(|_| *are_ordered_untested);
        let exprs = listing.map_or(&[][..], |listing| listing.tests);
        let (tests, residual) = (Tests::new(exprs, run), Tests::new(&join.residual, run));
        let (is_correlated, merge) = (right.is_read_by(exprs), Merge::new(order, None, 0));
        let (lefts, given) = Default::default();
        MergeJoin {
            left,
            right,
            listing,
            tests,
            is_correlated,
            residual,
            merge,
            lefts,
            given,
            order,
        }
    }

    /// Makes a list for each left row, and says whether it has come to the end of those.
    fn gather(&mut self, run: &mut Run, out: &mut Batch) -> Result<bool> {
        loop {
            let mark = out.mark();
            let rows = match self.left.pull(run, out, PULLED_ROWS)? {
                Next::Row(rows) => rows,
                Next::End => return Ok(true),
                Next::Pending => return Ok(false),
            };
            if self.merge.len() == 0 {
                self.merge = Merge::new(self.order, self.listing.map(|it| it.scan), rows.count);
                self.lefts.batch =
                    Batch::with_capacity(rows.count * rows.width, 8 * rows.count * rows.width);
            }
            let count = match self.listing {
                Some(Listing { scan, .. }) => self.add_heads(scan, (out, rows), run)?,
                None => self.add_cursors((out, rows), run),
            };
            self.lefts.extend(out, Rows { count, ..rows });
            self.left.take_back((out, rows.after(count)), None);
            out.truncate(mark);
        }
    }

    /// Adds the lists of as many of the left `rows` as it can, and says how many.
    fn add_cursors(&mut self, (batch, rows): (&Batch, Rows), run: &mut Run) -> usize {
        self.right.prefetch((0..rows.count).map(|nth| batch.row(rows, nth)), run);
        for nth in 0..rows.count {
            let Some(input) = self.right.open(batch.row(rows, nth), run) else { return nth };
            self.merge.add(List::Rows(input, 0));
            if run.must_yield() {
                return nth + 1;
            }
        }
        rows.count
    }

    /// Likewise if they are read in place. Their heads are looked up together.
    fn add_heads(
        &mut self,
        scan: &Scan,
        (batch, rows): (&Batch, Rows),
        run: &mut Run,
    ) -> Result<usize> {
        let (mut keys, mut lists) = (Keys::new(), smallvec::SmallVec::<[usize; 32]>::new());
        let mut count = 0;
        while count < rows.count && (count == 0 || !run.must_yield_after(PASSED_ROW_FUEL)) {
            let (left, mut key) = (batch.row(rows, count), Key::EMPTY);
            let (number, has_key) = (self.merge.len(), self.right.key(scan, left, &mut key));
            self.merge.add(if has_key { List::Scan(Reading::new(scan, key)) } else { List::Ended });
            if let List::Scan(reading) = self.merge.list(number) {
                let params = scan.bounds.as_ref().map(|_| self.right.plain_params(left));
                reading.begin(scan, params.as_deref().unwrap_or_default(), run)?;
                if let Some(key) = reading.unasked() {
                    keys.push(key.clone());
                    lists.push(number);
                }
            }
            count += 1;
        }
        let (merge, mut bytes) = (&mut self.merge, 0);
        let share = MERGED_SHARES * scan.first_rows / merge.len().max(1);
        let first_rows = share.max(MERGED_SHARES).min(scan.first_rows);
        run.lend(Heads { first_rows, ..scan.heads(&keys) }, &mut |nth, head| {
            let List::Scan(reading) = merge.list(lists[nth]) else { unreachable!("it has a key") };
            let head = head.kept();
            bytes += head.rows.heap_size();
            reading.is_short = head.rows.len() == first_rows && first_rows < scan.first_rows;
            reading.receive(head, scan);
        });
        run.take_in(bytes);
        Ok(count)
    }

    /// Whether the row of `list` that is on `out` from `start` passes, if that can be [computed](Run::compute). It
    /// is then taken from the merge.
    fn passes(
        &mut self,
        list: usize,
        (out, start): (&Batch, usize),
        run: &mut Run,
    ) -> Result<Option<bool>> {
        let (left, width) = (self.lefts.get(list), out.fields.len() - start);
        let own = self.is_correlated.then(|| self.right.plain_params(left));
        let params: &Row = own.as_ref().unwrap_or(&self.right.params);
        let right = out.tuple(start + left.width(), width - left.width());
        let Some(is_listed) = self.tests.pass(right, params, run)? else { return Ok(None) };
        let passes = match is_listed {
            true => self.residual.pass(out.tuple(start, width), &self.right.params, run)?,
            false => Some(false),
        };
        if passes.is_none() {
            return Ok(None);
        }
        self.merge.pop();
        if let Some(limit) = self.listing.and_then(|listing| listing.limit) {
            self.given.resize(self.merge.len(), 0);
            self.given[list] += usize::from(is_listed);
            if self.given[list] == limit {
                *self.merge.list(list) = List::Ended;
            }
        }
        Ok(passes)
    }
}

impl Cursor for MergeJoin<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        if !self.left.has_ended() && !self.gather(run, out)? {
            return Ok(Next::Pending);
        }
        loop {
            let (list, mark) = (row!(self.merge.top(run, most)), out.mark());
            out.push_tuple(self.lefts.get(list));
            self.merge.copy_top(out);
            let passes = self.passes(list, (out, mark.fields), run)?;
            if passes == Some(true) {
                return Ok(Next::Row(1));
            }
            out.truncate(mark);
            if run.is_spent() {
                return Ok(Next::Pending);
            }
        }
    }

    fn held_bytes(&self) -> usize {
        let own = self.lefts.batch.heap_size() + size_of_val(&self.given[..]);
        own + self.left.held_bytes() + self.merge.held_bytes()
    }
}
