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
use weir_types::{IndexId, Key, Lease, PackedRows, Result};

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
    Held {
        head: Prefix,
        offsets: Vec<usize>,
        _lease: Option<Lease>,
    },
}

impl Run<'_> {
    /// The rows of `scan` at `key`, if they are to be had from a list. They may have to wait for that.
    pub(super) fn among_siblings(
        &mut self,
        scan: &Scan,
        key: &Key,
    ) -> Result<Option<Poll<Prefix>>> {
        let (index, columns) = (scan.access.index, scan.access.key.len());
        if !scan.is_single || columns < 2 {
            return Ok(None);
        }
        let first = || Siblings {
            index,
            list: key.prefix(columns - 1),
            state: State::Counting(key.clone(), 1),
        };
        let Some(at) = self.siblings.iter().position(|known| known.index == index) else {
            self.siblings.push(first());
            return Ok(None);
        };
        let siblings = &mut self.siblings[at];
        let is_sibling = key.as_bytes().starts_with(siblings.list.as_bytes());
        let head = match &mut siblings.state {
            State::Counting(..) if !is_sibling => {
                *siblings = first();
                return Ok(None);
            }
            _ if !is_sibling => return Ok(None),
            State::Counting(last, count) => {
                // A row that was not at hand is asked for again.
                *count += usize::from(std::mem::replace(last, key.clone()) != *key);
                if *count < MIN_SIBLINGS {
                    return Ok(None);
                }
                let range = Range::head(index, siblings.list.clone(), SIBLING_ROWS);
                let head = self.scope.shared.snapshot.at_hand(&range);
                if head.is_none() {
                    self.siblings[at].state = State::Asked(self.request_range(range));
                }
                head
            }
            State::Asked(ticket) => ticket.get().cloned(),
            State::Held { head, offsets, .. } => {
                return Ok(find(scan, key, (head, offsets)).map(Poll::Ready));
            }
        };
        let Some(head) = head else { return Ok(Some(Poll::Pending)) };
        let (offsets, _lease) = (head.rows.offsets(), self.charge(head.rows.heap_size())?);
        let found = find(scan, key, (&head, &offsets));
        self.siblings[at].state = State::Held { head, offsets, _lease };
        Ok(found.map(Poll::Ready))
    }
}

/// The rows at `key`, unless that lies beyond `head`.
fn find(scan: &Scan, key: &Key, (head, offsets): (&Prefix, &[usize])) -> Option<Prefix> {
    let row = |&offset: &usize| head.rows.next_at(&mut { offset }).expect("a row starts there");
    let key_at = |offset: &usize| scan.order.prefix(row(offset), scan.access.key.len());
    let rows = match offsets.binary_search_by(|offset| key_at(offset).cmp(key)) {
        Ok(at) => PackedRows::from_iter([row(&offsets[at])]),
        Err(at) if at < offsets.len() || head.is_complete => PackedRows::default(),
        Err(_) => return None,
    };
    Some(Prefix { rows, is_complete: true })
}
