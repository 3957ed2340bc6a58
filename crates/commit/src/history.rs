//! What the committed entries wrote, in bounded memory.
//!
//! History fades in steps. Recent spans know each key and each verdict. When keys take too much
//! room, the table whose keys are most and oldest sheds some. So a bulk write or a build pushes out neither
//! verdicts nor the keys of other tables. After a minute only
//! the last write to each table is known, which still lets a long transaction on quiet tables commit.

use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::sync::Arc;

use weir_cluster::{ClusterState, CommitRequestId, Entry};
use weir_plan::Catalog;
use weir_plan::Index;
use weir_types::{IndexId, Position, TableId};

use super::span::Span;
use crate::locks::{Areas, LockNote, Revocations};
use crate::verdict::Refusal;

pub(super) const WINDOW_MICROS: i64 = 60_000_000;

/// A span is closed when it has this share of the time or the room.
const SPANS: usize = 16;

/// Twice the interval of an idle log. An outage, or a jump of the clock, ages nothing further.
const MAX_STEP_MICROS: i64 = 200_000;

/// How many indexes that were dropped before the window are remembered. The oldest go first.
const MAX_FADED_INDEXES: usize = 1 << 14;

/// With the slack of a hash table.
const TOKEN_BYTES: u64 = 48;
const VERDICT_BYTES: u64 = 64;

/// What the recent committed entries wrote, and their verdicts.
pub struct History {
    /// Nothing is known of this position and those before it.
    start: Position,
    /// All that is left of the spans that have expired.
    faded: Span,
    /// The indexes that were dropped in those spans.
    faded_indexes: BTreeMap<IndexId, Arc<Index>>,
    /// Oldest first, each with the age of the log when it was opened.
    spans: VecDeque<(i64, Span)>,
    age_micros: i64,
    max_tokens: usize,
    max_verdicts: usize,
    /// The last entry that was no blank.
    pub(super) last_proposal: Position,
    pub(super) revocations: Revocations,
    /// Where each worker may have locks, once an entry has said so in full.
    pub(super) lock_areas: Option<Areas>,
}

impl History {
    /// The history of a log that is known only after `start`.
    pub fn new(start: Position, memory_bytes: u64) -> Self {
        Self {
            start,
            last_proposal: start,
            faded: Span { last: start, ..Span::default() },
            faded_indexes: BTreeMap::new(),
            spans: VecDeque::new(),
            age_micros: 0,
            revocations: Revocations::of_all(start),
            lock_areas: None,
            max_tokens: (memory_bytes / 3 * 2 / TOKEN_BYTES) as usize,
            max_verdicts: (memory_bytes / 3 / VERDICT_BYTES) as usize,
        }
    }

    /// Records the next entry, stamped `step_micros` after the last, which took the catalog from
    /// `before` to the one in `state`.
    pub fn record(
        &mut self,
        entry: &Entry,
        refused: &[(CommitRequestId, Refusal)],
        step_micros: i64,
        before: &Catalog,
        state: &ClusterState,
    ) {
        let after = &state.catalog;
        let position = self.last().next();
        self.age_micros += step_micros.clamp(0, MAX_STEP_MICROS);
        if self.spans.back().is_none_or(|(opened, span)| self.is_full(*opened, span)) {
            self.fade(after);
            self.spans.push_back((self.age_micros, Span::new(position)));
        }
        let (_, span) = self.spans.back_mut().expect("one is open");
        span.last = position;
        span.edit(before, after);
        let dropped = Vec::from_iter(self.newest_first().flat_map(|span| &span.dropped).cloned());
        let (_, span) = self.spans.back_mut().expect("one is open");
        span.write(&Vec::from_iter(entry.changes.iter()), (after, &dropped), self.max_tokens);
        span.migrate(&entry.commands, state);
        span.verdicts.extend(entry.ids.iter().map(|&id| (id, Ok(position))));
        span.verdicts.extend(refused.iter().map(|(id, refusal)| (*id, Err(refusal.clone()))));
    }

    /// Notes what the [proposal](crate::Proposal) of the entry that was recorded last says of locks. A blank has none.
    pub fn note_locks(&mut self, revokes: bool, note: Option<&LockNote>) {
        self.last_proposal = self.last();
        if revokes {
            self.revocations = Revocations::of_all(self.last());
        }
        for worker in note.iter().flat_map(|note| &note.revoked) {
            self.revocations.add(worker, self.last());
        }
        note.inspect(|note| note.apply(&mut self.lock_areas));
    }

    /// The last position recorded.
    pub fn last(&self) -> Position {
        self.spans.back().map_or(self.faded.last, |(_, span)| span.last)
    }

    /// Every write after this position is known, if only by its table.
    pub(super) fn writes_known_after(&self) -> Position {
        self.start
    }

    /// Every verdict after this position is known.
    pub(super) fn verdicts_known_after(&self) -> Position {
        self.faded.last
    }

    /// An index that was dropped so long ago that its keys are no longer recorded.
    pub(super) fn faded_index(&self, index: IndexId) -> Option<&Arc<Index>> {
        self.faded_indexes.get(&index)
    }

    pub(super) fn max_tokens(&self) -> usize {
        self.max_tokens
    }

    /// How much the leader may keep of [whole rows](crate::ranges), besides all this: about a ninth as much.
    pub(super) fn max_row_bytes(&self) -> usize {
        self.max_tokens * TOKEN_BYTES as usize / 6
    }

    pub(super) fn newest_first(&self) -> impl Iterator<Item = &Span> + Clone {
        self.spans.iter().rev().map(|(_, span)| span).chain([&self.faded])
    }

    fn is_full(&self, opened: i64, span: &Span) -> bool {
        self.age_micros - opened >= WINDOW_MICROS / SPANS as i64
            || span.has_shed_tokens()
            || span.token_count() >= self.max_tokens / SPANS
            || span.verdicts.len() >= self.max_verdicts / SPANS
    }

    fn fade(&mut self, catalog: &Catalog) {
        let (mut verdicts, mut kept) = (0, 0);
        for (opened, span) in self.spans.iter().rev() {
            verdicts += span.verdicts.len();
            if self.age_micros - *opened > WINDOW_MICROS || verdicts > self.max_verdicts {
                break;
            }
            kept += 1;
        }
        for (_, span) in self.spans.drain(..self.spans.len() - kept) {
            self.faded_indexes.extend(span.dropped.iter().map(|it| (it.id, it.clone())));
            self.faded.absorb(span, catalog);
        }
        while self.faded_indexes.len() > MAX_FADED_INDEXES {
            self.faded_indexes.pop_first();
        }
        self.shed_tokens();
    }

    /// Sheds the oldest tokens of the table for which their age, times the number that it has, is greatest.
    /// By number alone, a busy table would lose keys of a second ago while idle ones kept theirs for a minute.
    /// By age alone, a bulk write would push out the keys of all the others.
    fn shed_tokens(&mut self) {
        // For each table: how many it has, and in which spans, oldest first.
        let mut tables = BTreeMap::<TableId, (usize, VecDeque<usize>)>::new();
        for (at, (_, span)) in self.spans.iter().enumerate() {
            for (&table, tokens) in &span.tokens {
                let (count, spans) = tables.entry(table).or_default();
                *count += tokens.len();
                spans.push_back(at);
            }
        }
        let mut total: usize = tables.values().map(|(count, _)| count).sum();
        // A span is closed when the next is opened. No age is zero, so that among new tokens the number decides.
        let closings =
            self.spans.iter().skip(1).map(|(opened, _)| *opened).chain([self.age_micros]);
        let ages = Vec::from_iter(closings.map(|at| self.age_micros - at + MAX_STEP_MICROS));
        let rank = |table, (count, spans): &(usize, VecDeque<usize>)| {
            Some((*count as i64 * ages[*spans.front()?], table))
        };
        let mut ranks = BinaryHeap::from_iter(tables.iter().filter_map(|(&id, it)| rank(id, it)));
        while total > self.max_tokens {
            let (_, table) = ranks.pop().expect("some table has them");
            let held = tables.get_mut(&table).expect("it was ranked");
            let (_, oldest) = &mut self.spans[held.1.pop_front().expect("it was ranked")];
            let shed = oldest.tokens.remove(&table).expect("they were counted").len();
            total -= shed;
            held.0 -= shed;
            ranks.extend(rank(table, held));
        }
    }
}
