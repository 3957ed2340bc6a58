//! Joins that need only the first row of one key for each left row.
//!
//! A lookup takes a batch of left rows, and looks up all their keys together. The partners' columns are copied straight
//! from the cache. If any is not at hand the rows wait in a queue, and the missing keys go out in one round.
//!
//! Several such joins in a row are the *sides* of one lookup, if their keys all come from the same left row, as a
//! story's author and its count do. They then share that round too.

mod tested;
mod waiting;

use std::task::Poll;

use smallvec::SmallVec;
use weir_plan::JoinKind;
use weir_types::{Key, Result, Row, fuel};

use self::tested::Tested;
use self::waiting::{Lack, Partner, Waiting};
use super::batch::{Field, Rows};
use super::join::{Keys, Listing, Right};
use super::{Batch, BoxCursor, Cursor, Input, Next, Run};
use crate::limits::{
    FEW_ROWS, MAX_COPIED_BYTES, MAX_SIDES, MIN_SIBLINGS, PASSED_ROW_FUEL, PULLED_ROWS,
};
use crate::step::{Join, Method, Scan, Step};

/// A cursor over `join`, if the first row of each key is all that it needs.
pub(super) fn open<'a>(join: &'a Join, params: &Row, run: &mut Run) -> Option<BoxCursor<'a>> {
    let (right, listing) = listing_of(join, params, run)?;
    let is_tested =
        |join: &Join, listing: &Listing| !(listing.tests.is_empty() && join.residual.is_empty());
    if is_tested(join, &listing) {
        let side = Side::new(right.clone(), listing.scan, None, join.right_width);
        let lookup = Lookup::open(&join.left, SmallVec::from_iter([side]), params, run);
        return Some(Box::new(Tested::new(join, Input::new(lookup), (right, listing), run)));
    }
    let side = |join: &Join, right, scan| {
        Side::new(
            right,
            scan,
            Some(join.kind),
            if join.kind.keeps_right() { join.right_width } else { 0 },
        )
    };
    let (mut left, mut needed, mut sides) = (&join.left, right.columns_needed(), Sides::new());
    sides.push(side(join, right, listing.scan));
    while let Step::Join(lower) = left
        && sides.len() < MAX_SIDES
        && needed <= lower.left.width()
        && let Some((right, listing)) = listing_of(lower, params, run)
        && !is_tested(lower, &listing)
    {
        (left, needed) = (&lower.left, needed.max(right.columns_needed()));
        sides.push(side(lower, right, listing.scan));
    }
    Some(Lookup::open(left, sides, params, run))
}

fn listing_of<'a>(join: &'a Join, params: &Row, run: &Run) -> Option<(Right<'a>, Listing<'a>)> {
    let Method::Probe(arguments) = &join.method else { return None };
    let right = Right::new(join, arguments, params);
    let listing @ Listing { scan, tests, limit } = right.listing(run)?;
    let is_first_enough = limit == Some(1) || !join.kind.keeps_right() && join.residual.is_empty();
    // A transaction would have to record that it has read all the rows of the key.
    let is_plain = tests.is_empty() && scan.bounds.is_none() && run.range_recorder().is_none();
    (!join.is_in_turn && (scan.is_single || is_first_enough && is_plain))
        .then_some((right, listing))
}

type Sides<'a> = SmallVec<[Side<'a>; 2]>;

/// Its work is on *candidates*: a left row, then each side's partner or NULLs, and then a flag for each side, which is
/// NULL if that has no partner.
struct Lookup<'a> {
    left: Input<'a>,
    sides: Sides<'a>,
    waiting: Option<Box<Waiting>>,
}

/// One join.
struct Side<'a> {
    right: Right<'a>,
    scan: &'a Scan,
    /// Absent if the reader is given the candidates themselves.
    kind: Option<JoinKind>,
    /// How many columns of a partner are kept: all or none.
    width: usize,
    /// How far those start from a candidate's end, and how far its flag is.
    columns_back: usize,
    flag_back: usize,
}

impl<'a> Side<'a> {
    fn new(right: Right<'a>, scan: &'a Scan, kind: Option<JoinKind>, width: usize) -> Self {
        Side { right, scan, kind, width, columns_back: 0, flag_back: 0 }
    }

    /// Whether it lets a left row through that has a partner, or that has none.
    #[inline]
    fn accepts(&self, is_found: bool) -> bool {
        match self.kind {
            Some(JoinKind::Inner | JoinKind::Semi) => is_found,
            Some(JoinKind::Anti) => !is_found,
            Some(JoinKind::Left) | None => true,
        }
    }

    /// Likewise for the candidate that ends at `end`.
    #[inline]
    fn accepts_at(&self, fields: &[Field], end: usize) -> bool {
        self.accepts(fields[end - self.flag_back] != Field::NULL)
    }

    /// Puts the packed `row` in the candidate that ends at `end`, whose flag becomes `found`.
    #[inline(always)]
    fn place(&self, row: &[u8], (out, end): (&mut Batch, usize), found: Field) {
        out.fields[end - self.flag_back] = found;
        let mut fields = out.fields[end - self.columns_back..].iter_mut();
        let columns = (&self.scan.columns[..self.width], &self.scan.order.missing[..]);
        out.values.pick(row, columns, |field| *fields.next().expect("it has room") = field);
    }

    /// Finds the partners of the candidates among `rows` that are `open`, and tells `lack` of those that it cannot
    /// put in place. If it `has_asked` already, it does not look in the cache, which would count that as a second use.
    fn look_up(
        &self,
        (out, rows, open): (&mut Batch, Rows, &[u16]),
        has_asked: bool,
        run: &mut Run,
        mut lack: impl FnMut(usize, Partner),
    ) {
        let (scan, found) = (self.scan, out.values.add(true.into()));
        fuel::count(2 * PASSED_ROW_FUEL * open.len() as u64);
        let (mut keys, mut owners) = (Keys::new(), Numbers::new());
        for &nth in open {
            keys.push(Key::EMPTY);
            let key = keys.last_mut().expect("it was pushed");
            match self.right.key(scan, out.row(rows, nth.into()), key)
                && run.record_read(&scan.access, key)
            {
                true => owners.push(nth),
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
                    Some(Poll::Pending) => lack(owner, Partner::Sibling(keys[nth].clone())),
                    None => {
                        keys.swap(left, nth);
                        owners.swap(left, nth);
                        left += 1;
                    }
                }
            }
            keys.truncate(left);
        }
        let mut unlent = keys.len();
        run.lend(scan.heads(if has_asked { &[] } else { &keys }), &mut |nth, head| {
            let owner = usize::from(std::mem::replace(&mut owners[nth], NO_ROW));
            unlent -= 1;
            match head.rows.iter().next() {
                Some(row) if row.len() > MAX_COPIED_BYTES && self.width > 0 => {
                    lack(owner, Partner::Held(head.kept()))
                }
                Some(row) => self.place(row, (out, rows.at(owner + 1)), found),
                None => {}
            }
        });
        for (key, &owner) in keys.iter().zip(&owners).filter(|(_, it)| **it != NO_ROW).take(unlent)
        {
            lack(owner.into(), Partner::Unasked(key.clone()));
        }
    }
}

const NO_ROW: u16 = u16::MAX;

/// The numbers of some rows of a batch.
type Numbers = SmallVec<[u16; 32]>;

impl<'a> Lookup<'a> {
    /// One whose `sides` are given from the last to the first.
    fn open(left: &'a Step, mut sides: Sides<'a>, params: &Row, run: &mut Run) -> BoxCursor<'a> {
        let mut back = sides.len();
        for (nth, side) in sides.iter_mut().enumerate() {
            back += side.width;
            (side.columns_back, side.flag_back) = (back, nth + 1);
        }
        sides.reverse();
        Box::new(Lookup { left: super::open(left, params, run), sides, waiting: None })
    }

    /// Pushes a candidate for each of the `lefts`, and gives the partners that could not be put in place.
    fn look_up(&self, lefts: Rows, out: &mut Batch, run: &mut Run) -> (Rows, Vec<Lack>) {
        let rows =
            Rows { start: lefts.end(), width: lefts.width + self.sides[0].columns_back, ..lefts };
        out.fields.resize(rows.end(), Field::NULL);
        let (inputs, candidates) =
            out.fields[lefts.start..].split_at_mut(lefts.width * lefts.count);
        for (nth, candidate) in candidates.chunks_exact_mut(rows.width).enumerate() {
            for column in 0..lefts.width {
                candidate[column] = inputs[nth * lefts.width + column];
            }
        }
        let (mut open, mut lacks) = (Numbers::from_iter(0..rows.count as u16), Vec::new());
        // A few rows would leave the processor waiting for each side in turn.
        for side in self.sides[1..].iter().filter(|_| rows.count <= FEW_ROWS) {
            side.right.prefetch((0..rows.count).map(|nth| out.row(rows, nth)), run);
        }
        for (number, side) in self.sides.iter().enumerate() {
            let earlier = lacks.len();
            let has_asked = self.waiting.as_ref().is_some_and(|it| it.has_asked_early(number));
            side.look_up((out, rows, &open), has_asked, run, |candidate, partner| {
                lacks.push(Lack { candidate, side: number, partner });
            });
            // A later side is spared the candidates that this one has ruled out.
            if number + 1 < self.sides.len() && !(side.accepts(true) && side.accepts(false)) {
                lacks[earlier..].sort_unstable_by_key(|lack| lack.candidate);
                let is_lacking =
                    |nth| lacks[earlier..].binary_search_by_key(&nth, |it| it.candidate).is_ok();
                open.retain(|&mut nth| {
                    side.accepts_at(&out.fields, rows.at(usize::from(nth) + 1))
                        || is_lacking(nth.into())
                });
            }
        }
        (rows, lacks)
    }

    /// Asks for the partners whose keys are known already, in the round that brings the first left row.
    #[cold]
    fn ask_early(&mut self, run: &mut Run) {
        if self.waiting.is_none() && self.sides.iter().any(|side| side.right.may_start_early(run)) {
            self.waiting.get_or_insert_default().ask_early(&self.sides, run);
        }
    }

    /// Asks for the partners that are missing. It first takes more left rows: up to `most`, and after the first
    /// round as many as it is likely to be asked for later.
    fn ask(&mut self, waiting: &mut Waiting, run: &mut Run, out: &mut Batch, most: usize) {
        let (affordable, room) = run.lookahead();
        while let wanted @ 1.. =
            most.max(waiting.lookahead.min(affordable)).saturating_sub(waiting.candidates.len())
            && waiting.candidates.batch.size() < room
        {
            let mark = out.mark();
            // An error stays with the input, until its turn.
            let Ok(Next::Row(lefts)) = self.left.pull(run, out, wanted.min(PULLED_ROWS)) else {
                break;
            };
            let (rows, lacks) = self.look_up(lefts, out, run);
            waiting.add((out, rows), lacks);
            out.truncate(mark);
        }
        waiting.ask(&self.sides, affordable, run);
    }

    /// Leaves the rows that the `candidates` give from `start` on, and says how many those are.
    #[inline]
    fn settle(&self, candidates: Rows, out: &mut Batch, start: usize) -> usize {
        let sides = &self.sides[..];
        let flags = if sides[0].kind.is_some() { sides.len() } else { 0 };
        let (fields, width, mut kept) = (&mut out.fields[..], candidates.width - flags, 0);
        for nth in 0..candidates.count {
            if sides.iter().all(|side| side.accepts_at(fields, candidates.at(nth + 1))) {
                for column in 0..width {
                    fields[start + kept * width + column] = fields[candidates.at(nth) + column];
                }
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
            let candidates = match self.waiting.as_mut().filter(|it| it.candidates.len() > 0) {
                Some(waiting) => waiting.resume(&self.sides, run, out, most),
                None => {
                    let lefts = match self.left.pull(run, out, most)? {
                        Next::Row(lefts) => lefts,
                        Next::End => return Ok(Next::End),
                        Next::Pending => {
                            self.ask_early(run);
                            return Ok(Next::Pending);
                        }
                    };
                    let (rows, lacks) = self.look_up(lefts, out, run);
                    if !lacks.is_empty() {
                        self.waiting.get_or_insert_default().add((out, rows), lacks);
                        out.truncate(mark);
                        continue;
                    }
                    rows
                }
            };
            if let kept @ 1.. = self.settle(candidates, out, mark.fields) {
                return Ok(Next::Row(kept));
            }
            out.truncate(mark);
            if candidates.count == 0 {
                if let Some(mut waiting) = self.waiting.take_if(|waiting| waiting.must_ask()) {
                    self.ask(&mut waiting, run, out, most);
                    self.waiting = Some(waiting);
                }
                return Ok(Next::Pending);
            }
        }
    }

    fn held_bytes(&self) -> usize {
        self.left.held_bytes() + self.waiting.as_deref().map_or(0, Waiting::held_bytes)
    }
}
