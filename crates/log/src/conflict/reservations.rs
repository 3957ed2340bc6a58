//! The reads that are kept from changing for a moment, so that a transaction that keeps losing can win.
//!
//! A reservation only ever delays a writer. No verdict rests on one, so they are not in the log and
//! a new leader starts with none. Each yields to those made before it, so no two wait for each other,
//! and none holds up a submission older than itself, so none is put off for ever.

use std::{ops::Range, time::Duration};

use weir_cluster::{Precedence, Submission, SubmissionId};
use weir_plan::{Catalog, Read};
use weir_types::{HashSet, Position, TableId};

use super::history::WINDOW_MICROS;
use super::span::{Span, Token};

const MAX_RESERVATIONS: usize = 256;
/// A transaction that has read more keys than this reserves their tables.
const MAX_KEYS: usize = 1024;

/// Oldest first.
#[derive(Default)]
pub struct Reservations(Vec<Reservation>);

struct Reservation {
    holder: SubmissionId,
    since: Position,
    /// Times on the wall clock. If that jumps either way, the reservation only ends early.
    valid: Range<i64>,
    tables: HashSet<TableId>,
    keys: Vec<(TableId, Token)>,
}

fn term(now: i64, duration: Duration) -> Range<i64> {
    now..now + duration.min(Precedence::MAX_TERM).as_micros() as i64
}

impl Reservations {
    pub fn expire(&mut self, now: i64) {
        self.0.retain(|reservation| reservation.valid.contains(&now));
    }

    /// Reserves the reads of a submission that was not accepted at `position`, if it asks for that.
    /// A holder that comes again keeps its place.
    pub fn reserve(&mut self, asker: &Submission, catalog: &Catalog, position: Position, now: i64) {
        let Some(Precedence { holder, duration }) = asker.precedence else { return };
        let (mut tables, mut keys) = (HashSet::default(), Vec::new());
        // Writes that long ago are remembered only by their tables.
        let is_long = duration.as_micros() >= WINDOW_MICROS as u128;
        for read in &asker.reads {
            match read {
                Read::Schema(_) => {}
                Read::Table(table) => drop(tables.insert(*table)),
                Read::Key(index, key) | Read::Presence(index, key) => match catalog.index(*index) {
                    Some(index) if key.is_empty() || is_long || asker.reads.len() > MAX_KEYS => {
                        tables.insert(index.table);
                    }
                    Some(index) => keys.push((index.table, Token::of_read(read, index.id, key))),
                    None => {}
                },
            }
        }
        let valid = term(now, duration);
        let mut new = Reservation { holder, since: position, valid, tables, keys };
        if let Some(old) = self.0.iter_mut().find(|old| old.holder == holder) {
            new.since = old.since;
            *old = new;
        } else if self.0.len() < MAX_RESERVATIONS {
            self.0.push(new);
        }
    }

    /// Ends the reservation of a submission that has been accepted, unless it only asks for more time.
    pub fn settle(&mut self, accepted: &Submission, now: i64) {
        let Some(Precedence { holder, duration }) = accepted.precedence else { return };
        let Some(at) = self.0.iter().position(|other| other.holder == holder) else { return };
        if accepted.reads.is_empty() && accepted.changes.is_empty() {
            self.0[at].valid = term(now, duration);
        } else {
            self.0.remove(at);
        }
    }

    /// Whether a submission that was first sent after `born` would change what is reserved for another.
    pub fn obstruct(
        &self,
        submission: &Submission,
        born: Position,
        catalog: &Catalog,
        max_tokens: usize,
    ) -> bool {
        let holder = submission.precedence.map(|precedence| precedence.holder);
        let is_ahead = |other: &&Reservation| other.since <= born && Some(other.holder) != holder;
        let mut ahead = self.0.iter().take_while(is_ahead).peekable();
        // Commands may create the tables that come with them, and are too rare to starve anyone.
        if ahead.peek().is_none() || !submission.commands.is_empty() {
            return false;
        }
        let mut span = Span::new(born);
        let mut known = [&submission.changes[..], &submission.derived.changes].concat();
        known.retain(|change| catalog.table(change.table).is_some());
        span.write(&known, (catalog, &[]), max_tokens);
        ahead.any(|Reservation { tables, keys, .. }| {
            span.tables.keys().any(|table| tables.contains(table))
                || keys.iter().any(|&(table, token)| span.written(table, token).is_some())
        })
    }
}
