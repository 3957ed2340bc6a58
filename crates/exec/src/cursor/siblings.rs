//! Answers many lookups of single rows from one list, when their keys differ only in the last column.
//!
//! "Has this viewer liked each of these videos?" looks up `(viewer, video)` for every row of a page. Those
//! rows are mostly absent and nobody else wants them, so each would cost an upquery and a cell of its own.
//! The viewer's likes are one list, which is usually short. So once a few such lookups have come in a row, the
//! head of that list is read, and answers all that fall within it.
//!
//! An evaluation does this for one list of each index at most, so a wrong guess costs little.

use std::task::Poll;

use weir_plan::{Prefix, Range};
use weir_types::{IndexId, Key};

use super::{Run, Ticket};
use crate::limits::{MIN_SIBLINGS, SIBLING_ROWS};
use crate::step::Scan;

/// The recent lookups in one index.
pub(super) struct Siblings {
    index: IndexId,
    /// What their keys start with.
    list: Key,
    state: State,
}

enum State {
    /// The last key, and how many different ones have come.
    Counting(Key, usize),
    Asked(Ticket<Prefix>),
    /// The list's head, and where each of its rows starts.
    Held(Prefix, Vec<usize>),
}

impl Siblings {
    pub fn held_bytes(&self) -> usize {
        match &self.state {
            State::Held(head, offsets) => head.rows.heap_size() + size_of_val(&offsets[..]),
            State::Asked(ticket) => ticket.get().map_or(0, |head| head.rows.heap_size()),
            State::Counting(..) => 0,
        }
    }
}

impl Scan {
    /// A shorter key of a materialization may be costly to compute, and may have no index beneath it.
    #[inline]
    pub(super) fn may_have_siblings(&self) -> bool {
        self.is_single && self.access.key.len() >= 2 && !self.access.is_virtual
    }
}

impl Run<'_> {
    /// The recent lookups of `scan`, which start again if `key` is of another list and none has been read.
    fn siblings_of(&mut self, scan: &Scan, key: &Key) -> Option<usize> {
        let (index, columns) = (scan.access.index, scan.access.key.len());
        let fresh = || Siblings {
            index,
            list: key.prefix(columns - 1),
            state: State::Counting(Key::EMPTY, 0),
        };
        let Some(at) = self.siblings.iter().position(|known| known.index == index) else {
            self.siblings.push(fresh());
            return Some(self.siblings.len() - 1);
        };
        let siblings = &mut self.siblings[at];
        if !key.as_bytes().starts_with(siblings.list.as_bytes()) {
            matches!(siblings.state, State::Counting(..)).then_some(())?;
            *siblings = fresh();
        }
        Some(at)
    }

    /// Says that a lookup of the `first` key will soon be followed by one of a `later`. If they are siblings, even
    /// the first is answered from their list.
    pub(super) fn expect_siblings(&mut self, scan: &Scan, first: &Key, later: &Key) {
        if let Some(at) = self.siblings_of(scan, first)
            && let Siblings { list, state: State::Counting(_, count), .. } = &mut self.siblings[at]
            && later != first
            && later.as_bytes().starts_with(list.as_bytes())
        {
            *count = MIN_SIBLINGS;
        }
    }

    /// The row of `scan` at `key` or its absence, if that is to be had from a list. It may have to wait for that.
    pub(super) fn among_siblings(&mut self, scan: &Scan, key: &Key) -> Option<Poll<Option<&[u8]>>> {
        let at = scan.may_have_siblings().then(|| self.siblings_of(scan, key))??;
        let head = match &mut self.siblings[at] {
            Siblings { state: State::Counting(last, count), index, list } => {
                // A row that was not at hand is asked for again.
                *count += usize::from(std::mem::replace(last, key.clone()) != *key);
                let range = (*count >= MIN_SIBLINGS)
                    .then(|| Range::head(*index, list.clone(), SIBLING_ROWS))?;
                let head = self.at_hand(&range);
                if head.is_none() {
                    self.siblings[at].state = State::Asked(self.request_range(range));
                }
                head
            }
            Siblings { state: State::Asked(ticket), .. } => ticket.get().cloned(),
            Siblings { state: State::Held(..), .. } => None,
        };
        let Siblings { list, state, .. } = &mut self.siblings[at];
        if let Some(head) = head {
            let offsets = head.rows.offsets();
            *state = State::Held(head, offsets);
        }
        let State::Held(head, offsets) = state else { return Some(Poll::Pending) };
        find(scan, &key.as_bytes()[list.as_bytes().len()..], (head, offsets)).map(Poll::Ready)
    }
}

/// The row whose key ends with the column `last`, if there is one, unless that lies beyond `head`.
fn find<'h>(
    scan: &Scan,
    last: &[u8],
    (head, offsets): (&'h Prefix, &[usize]),
) -> Option<Option<&'h [u8]>> {
    let row = |&offset: &usize| head.rows.next_at(&mut { offset }).expect("a row starts there");
    let compare = |offset: &usize| {
        let mut key = Key::EMPTY;
        scan.order.push(&mut key, row(offset), &scan.order.columns[scan.access.key.len() - 1]);
        key.as_bytes().cmp(last)
    };
    match offsets.binary_search_by(compare) {
        Ok(at) => Some(Some(row(&offsets[at]))),
        Err(at) => (at < offsets.len() || head.is_complete).then_some(None),
    }
}
