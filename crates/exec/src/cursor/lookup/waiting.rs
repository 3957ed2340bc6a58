//! The candidates of a lookup whose partners were not all at hand.

use std::collections::VecDeque;
use std::task::Poll;

use weir_plan::Prefix;
use weir_types::{Key, fuel};

use super::Side;
use crate::cursor::batch::{Queue, Rows};
use crate::cursor::scan::key_of;
use crate::cursor::{Batch, Run, Ticket};
use crate::limits::{BATCH_ROWS, FIRST_LOOKAHEAD, PASSED_ROW_FUEL, SELECTIVE_SHARE, SPARE_ROWS};

/// A partner that is not in its place.
pub(super) struct Lack {
    pub candidate: usize,
    pub side: usize,
    pub partner: Partner,
}

pub(super) enum Partner {
    Unasked(Key),
    /// The list of its [siblings](crate::cursor::siblings) has been asked for, and may or may not have it.
    Sibling(Key),
    Asked(Ticket<Prefix>),
    /// It has come, or was at hand but too large to copy before its turn.
    Held(Prefix),
}

impl Partner {
    /// The rows of its key, if they have come.
    fn head(&self) -> Option<&Prefix> {
        match self {
            Partner::Held(head) => Some(head),
            Partner::Asked(ticket) => ticket.get(),
            Partner::Unasked(_) | Partner::Sibling(_) => None,
        }
    }
}

#[derive(Default)]
pub(super) struct Waiting {
    pub candidates: Queue,
    /// How many candidates have left the queue, and how many of those a partner that was waited for has ruled out.
    gone: usize,
    ruled_out: usize,
    /// In the order of their candidates, and then of their sides.
    lacks: VecDeque<Lack>,
    /// How many candidates may be asked about together. It is zero until a round has been made.
    pub lookahead: usize,
    /// The partners that were asked for before there was a candidate, each with its side.
    early: Vec<(usize, Ticket<Prefix>)>,
}

impl Waiting {
    /// Asks for the partner of each side that [may start early](crate::cursor::join::Right::may_start_early).
    pub fn ask_early(&mut self, sides: &[Side], run: &mut Run) {
        for (number, Side { right, scan, .. }) in sides.iter().enumerate() {
            if right.may_start_early(run)
                && let Ok(Some(key)) = key_of(&scan.access, run, &right.params)
                && let head = scan.head(key)
                && run.at_hand(&head).is_none()
            {
                self.early.push((number, run.request_range(head)));
            }
        }
    }

    /// Whether the partner of a `side` has been asked for, and has yet to be given to its candidates.
    pub fn has_asked_early(&self, side: usize) -> bool {
        self.early.iter().any(|(asked, _)| *asked == side)
    }

    /// Has some candidates wait. Their `lacks` number them from zero.
    pub fn add(&mut self, (out, rows): (&Batch, Rows), mut lacks: Vec<Lack>) {
        let first = self.gone + self.candidates.len();
        lacks.sort_unstable_by_key(|lack| (lack.candidate, lack.side));
        for (side, ticket) in self.early.drain(..) {
            let answered = lacks.iter_mut().filter(|lack| lack.side == side);
            answered.for_each(|lack| lack.partner = Partner::Asked(ticket.clone()));
        }
        self.lacks.extend(
            lacks.into_iter().map(|lack| Lack { candidate: first + lack.candidate, ..lack }),
        );
        self.candidates.compact();
        self.candidates.extend(out, rows);
    }

    /// Whether the first candidate waits for a partner that has not been asked for.
    pub fn must_ask(&self) -> bool {
        let first = self.lacks.iter().find(|lack| lack.partner.head().is_none());
        first.is_some_and(|lack| matches!(lack.partner, Partner::Unasked(_)))
    }

    /// Asks for up to `affordable` of the missing partners. Those of one candidate go together, unless an earlier
    /// one has often made the later needless.
    pub fn ask(&mut self, sides: &[Side], affordable: usize, run: &mut Run) {
        let is_selective = self.ruled_out * SELECTIVE_SHARE > self.gone;
        let mut left = affordable.min(sides.len() * self.lookahead.max(2 * FIRST_LOOKAHEAD));
        let mut skipped = None;
        for Lack { candidate, side, partner } in &mut self.lacks {
            if left == 0 {
                break;
            } else if skipped == Some(*candidate) {
                continue;
            }
            let side = &sides[*side];
            if let Partner::Unasked(key) = partner {
                *partner = Partner::Asked(run.request_range(side.scan.head(key.clone())));
                left -= 1;
            }
            let skips_later = match partner.head() {
                Some(head) => !side.accepts(!head.rows.is_empty()),
                None => is_selective && !(side.accepts(true) && side.accepts(false)),
            };
            skipped = skips_later.then_some(*candidate);
        }
        self.lookahead = (2 * self.lookahead).clamp(SPARE_ROWS, BATCH_ROWS);
    }

    /// Finds out about the partners whose siblings have come.
    fn settle_siblings(&mut self, sides: &[Side], run: &mut Run) {
        for Lack { side, partner, .. } in &mut self.lacks {
            let (Partner::Sibling(key), scan) = (&*partner, sides[*side].scan) else { continue };
            *partner = match run.among_siblings(scan, key) {
                Some(Poll::Pending) => continue,
                Some(Poll::Ready(row)) => {
                    Partner::Held(Prefix { rows: row.into_iter().collect(), is_complete: true })
                }
                None => match run.at_hand(&scan.head(key.clone())) {
                    Some(head) => Partner::Held(head),
                    None => Partner::Unasked(key.clone()),
                },
            };
        }
    }

    /// Pushes up to `most` of the candidates, as far as their partners have come.
    pub fn resume(&mut self, sides: &[Side], run: &mut Run, out: &mut Batch, most: usize) -> Rows {
        let mut first = self.lacks.iter().take(sides.len());
        if first.any(|lack| matches!(lack.partner, Partner::Sibling(_))) {
            self.settle_siblings(sides, run);
        }
        let found = out.values.add(true.into());
        let mut rows = Rows { start: out.fields.len(), count: 0, ..self.candidates.rows };
        while rows.count < most.min(self.candidates.len()) && (rows.count == 0 || !run.is_full(out))
        {
            let own = self.lacks.iter().take_while(|lack| lack.candidate == self.gone).count();
            let verdict =
                |lack: &Lack| Some(sides[lack.side].accepts(!lack.partner.head()?.rows.is_empty()));
            match self.lacks.range(..own).map(verdict).find(|verdict| *verdict != Some(true)) {
                Some(None) => break,
                refusal => self.ruled_out += usize::from(refusal.is_some()),
            }
            out.push_tuple(self.candidates.get(rows.count));
            (rows.count, self.gone) = (rows.count + 1, self.gone + 1);
            for Lack { side, partner, .. } in self.lacks.drain(..own) {
                if let Some(row) = partner.head().and_then(|head| head.rows.next_at(&mut 0)) {
                    sides[side].place(row, (out, rows.end()), found);
                }
            }
        }
        fuel::count(PASSED_ROW_FUEL * rows.count as u64);
        self.candidates.pop(rows.count);
        rows
    }

    pub fn held_bytes(&self) -> usize {
        let of_lack = |lack: &Lack| match &lack.partner {
            Partner::Unasked(key) | Partner::Sibling(key) => key.heap_size(),
            partner => {
                size_of::<(Prefix, Key)>() + partner.head().map_or(0, |head| head.rows.heap_size())
            }
        };
        let slots = self.lacks.capacity() * size_of::<Lack>();
        self.candidates.batch.heap_size() + slots + self.lacks.iter().map(of_lack).sum::<usize>()
    }
}
