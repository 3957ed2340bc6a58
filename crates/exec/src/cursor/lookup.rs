//! A join that needs only the first row of one key for each left row.
//!
//! It takes a batch of left rows, and looks up all their keys together. The partners' columns are copied straight
//! from the cache. If any is not at hand the rows wait in a queue, and the missing keys go out in one round.

use std::collections::VecDeque;
use std::task::Poll;

use smallvec::SmallVec;
use weir_plan::{JoinKind, Prefix};
use weir_types::{Key, Result, Value, fuel};

use super::batch::{Field, Queue, Rows};
use super::filter::Tests;
use super::join::{Keys, Listing, Right};
use super::{Batch, BoxCursor, Cursor, Input, Next, Run, Ticket, row};
use crate::limits::{
    BATCH_ROWS, FIRST_LOOKAHEAD, MAX_COPIED_BYTES, MIN_SIBLINGS, PASSED_ROW_FUEL, PULLED_ROWS,
    SPARE_ROWS,
};
use crate::step::{Join, Scan};

/// Whether the first row of each key of `listing` is all that `join` needs.
pub(super) fn suits(join: &Join, listing: &Listing, run: &Run) -> bool {
    let Listing { scan, tests, limit } = listing;
    let is_first_enough = *limit == Some(1) || !join.kind.keeps_right() && join.residual.is_empty();
    // A transaction would have to record that it has read all the rows of the key.
    scan.is_single
        || is_first_enough
            && tests.is_empty()
            && scan.bounds.is_none()
            && run.range_recorder().is_none()
}

pub(super) fn open<'a>(
    join: &'a Join,
    left: Input<'a>,
    (right, listing): (Right<'a>, Listing<'a>),
    run: &mut Run,
) -> BoxCursor<'a> {
    let is_tested = !(listing.tests.is_empty() && join.residual.is_empty());
    let kind = (!is_tested).then_some(join.kind);
    let width = if is_tested || join.kind.keeps_right() { join.right_width } else { 0 };
    let for_tests = is_tested.then(|| right.clone());
    let lookup = Box::new(Lookup { left, right, scan: listing.scan, kind, width, waiting: None });
    let Some(right) = for_tests else { return lookup };
    Box::new(Tested {
        join,
        input: Input::new(lookup),
        is_correlated: right.is_read_by(listing.tests),
        tests: [Tests::new(listing.tests, run), Tests::new(&join.residual, run)],
        right,
    })
}

/// Its work is on *candidates*: a left row, then its partner or NULLs, and then a field that is NULL if it has none.
struct Lookup<'a> {
    left: Input<'a>,
    right: Right<'a>,
    scan: &'a Scan,
    /// Absent if it gives the candidates themselves.
    kind: Option<JoinKind>,
    /// How many columns of a partner are kept: all or none.
    width: usize,
    waiting: Option<Box<Waiting>>,
}

#[derive(Default)]
struct Waiting {
    candidates: Queue,
    /// How many candidates have left the queue.
    gone: usize,
    /// The partners that are not in place, each with its candidate's number.
    partners: VecDeque<(usize, Partner)>,
    /// How many keys may be asked for together. It is zero until a round has been made.
    lookahead: usize,
}

enum Partner {
    Unasked(Key),
    /// The list of its [siblings](super::siblings) has been asked for, and may or may not have it.
    Sibling(Key),
    Asked(Ticket<Prefix>),
    /// It has come, or was at hand but too large to copy before its turn.
    Held(Prefix),
}

impl Lookup<'_> {
    /// Puts the packed `row` in the candidate that ends at `end`, whose last field becomes `found`.
    #[inline(always)]
    fn place(&self, row: &[u8], (out, end): (&mut Batch, usize), found: Field) {
        let mut fields = out.fields[end - 1 - self.width..end].iter_mut();
        let columns = (&self.scan.columns[..self.width], &self.scan.order.missing[..]);
        out.values.pick(row, columns, |field| *fields.next().expect("it has room") = field);
        *fields.next().expect("it has room") = found;
    }

    /// Pushes a candidate for each of the `lefts`, and gives the partners that could not be put in place.
    fn look_up(
        &self,
        lefts: Rows,
        out: &mut Batch,
        run: &mut Run,
    ) -> (Rows, Vec<(usize, Partner)>) {
        let (scan, width) = (self.scan, lefts.width + self.width + 1);
        let (rows, found) =
            (Rows { start: lefts.end(), width, ..lefts }, out.values.add(true.into()));
        fuel::count(2 * PASSED_ROW_FUEL * rows.count as u64);
        out.fields.resize(rows.end(), Field::NULL);
        let (mut keys, mut owners, mut others) =
            (Keys::new(), SmallVec::<[u16; 32]>::new(), Vec::new());
        for nth in 0..lefts.count {
            let (earlier, candidates) = out.fields.split_at_mut(rows.at(nth));
            let left = &earlier[lefts.at(nth)..lefts.at(nth + 1)];
            candidates.iter_mut().zip(left).for_each(|(place, field)| *place = *field);
            keys.push(Key::EMPTY);
            let key = keys.last_mut().expect("it was pushed");
            match self.right.key(scan, out.row(lefts, nth), key)
                && run.record_read(&scan.access, key)
            {
                true => owners.push(nth as u16),
                false => _ = keys.pop(),
            }
        }
        if scan.may_have_siblings() {
            if let Some(later) = keys.get(MIN_SIBLINGS - 1) {
                run.expect_siblings(scan, &keys[0], later);
            }
            let mut left = 0;
            for nth in 0..keys.len() {
                let owner = usize::from(owners[nth]);
                match run.among_siblings(scan, &keys[nth]) {
                    Some(Poll::Ready(None)) => {}
                    Some(Poll::Ready(Some(row))) => {
                        self.place(row, (out, rows.at(owner + 1)), found)
                    }
                    Some(Poll::Pending) => {
                        others.push((owner, Partner::Sibling(keys[nth].clone())))
                    }
                    None => {
                        keys.swap(left, nth);
                        owners.swap(left, nth);
                        left += 1;
                    }
                }
            }
            keys.truncate(left);
        }
        let missed = |range: std::ops::Range<usize>| {
            range.map(|nth| (usize::from(owners[nth]), Partner::Unasked(keys[nth].clone())))
        };
        let mut next = 0;
        run.lend(scan, &keys, &mut |nth, head| {
            if next < nth {
                others.extend(missed(next..nth));
            }
            let owner = usize::from(owners[nth]);
            match head.rows.next_at(&mut 0) {
                Some(row) if row.len() > MAX_COPIED_BYTES && self.width > 0 => {
                    others.push((owner, Partner::Held(head.clone())));
                }
                Some(row) => self.place(row, (out, rows.at(owner + 1)), found),
                None => {}
            }
            next = nth + 1;
        });
        others.extend(missed(next..keys.len()));
        others.sort_unstable_by_key(|(owner, _)| *owner);
        (rows, others)
    }

    /// Has some candidates wait, for these partners among others.
    fn enqueue(&mut self, (out, rows): (&Batch, Rows), partners: Vec<(usize, Partner)>) {
        let waiting = self.waiting.get_or_insert_default();
        let first = waiting.gone + waiting.candidates.len();
        waiting.partners.extend(partners.into_iter().map(|(nth, partner)| (first + nth, partner)));
        waiting.candidates.compact();
        waiting.candidates.extend(out, rows);
    }

    /// Asks for the partners that are missing. It first takes more left rows: up to `most`, and after the first
    /// round as many as it is likely to be asked for later.
    fn ask(&mut self, run: &mut Run, out: &mut Batch, most: usize) {
        let (affordable, room) = run.lookahead();
        let lookahead = self.waiting.as_ref().expect("it is waiting").lookahead;
        while let Some(Waiting { candidates, .. }) = self.waiting.as_deref()
            && let wanted @ 1.. =
                most.max(lookahead.min(affordable)).saturating_sub(candidates.len())
            && candidates.batch.size() < room
        {
            let mark = out.mark();
            // An error stays with the input, until its turn.
            let Ok(Next::Row(lefts)) = self.left.pull(run, out, wanted.min(PULLED_ROWS)) else {
                break;
            };
            let (rows, partners) = self.look_up(lefts, out, run);
            self.enqueue((out, rows), partners);
            out.truncate(mark);
        }
        let waiting = self.waiting.as_mut().expect("it is waiting");
        let unasked = waiting.partners.iter_mut().filter_map(|(_, partner)| match partner {
            Partner::Unasked(key) => Some((self.scan.head(key.clone()), partner)),
            _ => None,
        });
        for (range, partner) in unasked.take(lookahead.max(2 * FIRST_LOOKAHEAD).min(affordable)) {
            *partner = Partner::Asked(run.request_range(range));
        }
        waiting.lookahead = (2 * lookahead).clamp(SPARE_ROWS, BATCH_ROWS);
    }

    /// Finds out about the partners whose siblings have come.
    fn settle_siblings(&self, waiting: &mut Waiting, run: &mut Run) {
        for (_, partner) in &mut waiting.partners {
            let Partner::Sibling(key) = partner else { continue };
            *partner = match run.among_siblings(self.scan, key) {
                Some(Poll::Pending) => return,
                Some(Poll::Ready(row)) => {
                    Partner::Held(Prefix { rows: row.into_iter().collect(), is_complete: true })
                }
                None => match run.at_hand(&self.scan.head(key.clone())) {
                    Some(head) => Partner::Held(head),
                    None => Partner::Unasked(key.clone()),
                },
            };
        }
    }

    /// Pushes up to `most` of the waiting candidates, as far as their partners have come.
    fn resume(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Rows {
        let mut waiting = self.waiting.take().expect("it is waiting");
        if let Some((_, Partner::Sibling(_))) = waiting.partners.front() {
            self.settle_siblings(&mut waiting, run);
        }
        let found = out.values.add(true.into());
        let mut rows = Rows { start: out.fields.len(), count: 0, ..waiting.candidates.rows };
        while rows.count < most.min(waiting.candidates.len())
            && (rows.count == 0 || !run.is_full(out))
        {
            let number = waiting.gone + rows.count;
            let head = match waiting.partners.front().filter(|(owner, _)| *owner == number) {
                None => None,
                Some((_, Partner::Held(head))) => Some(head),
                Some((_, Partner::Asked(ticket))) if let Some(head) = ticket.get() => Some(head),
                Some(_) => break,
            };
            out.push_tuple(waiting.candidates.get(rows.count));
            rows.count += 1;
            if let Some(head) = head {
                head.rows.next_at(&mut 0).inspect(|row| self.place(row, (out, rows.end()), found));
                waiting.partners.pop_front();
            }
        }
        fuel::count(PASSED_ROW_FUEL * rows.count as u64);
        waiting.candidates.pop(rows.count);
        waiting.gone += rows.count;
        self.waiting = Some(waiting);
        rows
    }

    /// Leaves the rows that the `candidates` give from `start` on, and says how many those are.
    #[inline]
    fn settle(&self, candidates: Rows, out: &mut Batch, start: usize) -> usize {
        let width = candidates.width - usize::from(self.kind.is_some());
        let (fields, mut kept) = (&mut out.fields[..], 0);
        for at in (0..candidates.count).map(|nth| candidates.at(nth)) {
            let is_found = fields[at + candidates.width - 1] != Field::NULL;
            let gives = match self.kind {
                Some(JoinKind::Inner | JoinKind::Semi) => is_found,
                Some(JoinKind::Anti) => !is_found,
                Some(JoinKind::Left) | None => true,
            };
            if gives {
                (0..width)
                    .for_each(|column| fields[start + kept * width + column] = fields[at + column]);
                kept += 1;
            }
        }
        out.fields.truncate(start + kept * width);
        kept
    }
}

impl Cursor for Lookup<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        loop {
            let mark = out.mark();
            let candidates = if self.waiting.as_ref().is_some_and(|it| it.candidates.len() > 0) {
                self.resume(run, out, most)
            } else {
                let lefts = row!(self.left.pull(run, out, most));
                let (rows, partners) = self.look_up(lefts, out, run);
                if !partners.is_empty() {
                    self.enqueue((out, rows), partners);
                    out.truncate(mark);
                    continue;
                }
                rows
            };
            if let kept @ 1.. = self.settle(candidates, out, mark.fields) {
                return Ok(Next::Row(kept));
            }
            out.truncate(mark);
            if candidates.count == 0 {
                let first = self.waiting.as_ref().and_then(|waiting| waiting.partners.front());
                if let Some((_, Partner::Unasked(_))) = first {
                    self.ask(run, out, most);
                }
                return Ok(Next::Pending);
            }
        }
    }

    fn held_bytes(&self) -> usize {
        let of_partner = |(_, partner): &(usize, Partner)| match partner {
            Partner::Unasked(key) | Partner::Sibling(key) => key.heap_size(),
            Partner::Asked(ticket) => {
                size_of_val(&**ticket) + ticket.get().map_or(0, |head| head.rows.heap_size())
            }
            Partner::Held(head) => head.rows.heap_size(),
        };
        let of_waiting = |Waiting { candidates, partners, .. }: &Waiting| {
            let slots = partners.capacity() * size_of::<(usize, Partner)>();
            candidates.batch.heap_size() + slots + partners.iter().map(of_partner).sum::<usize>()
        };
        self.left.held_bytes() + self.waiting.as_deref().map_or(0, of_waiting)
    }
}

/// Tests the candidates of a [`Lookup`].
struct Tested<'a> {
    join: &'a Join,
    input: Input<'a>,
    right: Right<'a>,
    /// Those of the partner alone, and those of the joined row.
    tests: [Tests<'a>; 2],
    /// Whether the first depend on the left row.
    is_correlated: bool,
}

impl Tested<'_> {
    /// Whether the joined row `at` a place is a match, if that can be [computed](Run::compute).
    fn is_match(
        &self,
        out: &Batch,
        (at, width): (usize, usize),
        run: &mut Run,
    ) -> Result<Option<bool>> {
        if out.fields[at + width] == Field::NULL {
            return Ok(Some(false));
        }
        let (joined, right_width) = (out.tuple(at, width), self.join.right_width);
        let own = self.is_correlated.then(|| self.right.plain_params(joined));
        let params: &[Value] = own.as_ref().unwrap_or(&self.right.params);
        match self.tests[0].pass(out.tuple(at + width - right_width, right_width), params, run)? {
            Some(true) => self.tests[1].pass(joined, &self.right.params, run),
            other => Ok(other),
        }
    }
}

impl Cursor for Tested<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        let most = self.tests.iter().fold(most, |most, tests| tests.operands.batch(most));
        loop {
            let mark = out.mark();
            let rows = row!(self.input.pull(run, out, most));
            let (width, kind) = (rows.width - 1, self.join.kind);
            let (left_width, mut done, mut kept) = (width - self.join.right_width, 0, 0);
            let failure = loop {
                if done == rows.count || done > 0 && run.is_spent() {
                    break None;
                }
                let is_match = match self.is_match(out, (rows.at(done), width), run) {
                    Ok(Some(is_match)) => is_match,
                    other => break other.err(),
                };
                if kind == JoinKind::Left || is_match != (kind == JoinKind::Anti) {
                    let is_whole = is_match && kind.keeps_right();
                    out.repeat(rows.at(done), if is_whole { width } else { left_width });
                    out.push_nulls(if kind.keeps_right() && !is_match {
                        width - left_width
                    } else {
                        0
                    });
                    kept += 1;
                }
                done += 1;
            };
            self.input.take_back((out, rows.after(done)), failure);
            if kept > 0 {
                out.remove(rows.start..rows.end());
                return Ok(Next::Row(kept));
            }
            out.truncate(mark);
        }
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }
}
