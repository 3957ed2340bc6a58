//! The leader's part in keeping stored tables.
//!
//! A gateway works out what a transaction does to them from its snapshot, and sends the rows that it went
//! by. Those are not reads: if one has changed, the leader works it out again from the newer row. So any
//! number of writers can add to one count at once, and their changes to it become one in each entry.

use std::collections::BTreeSet;

use weir_cluster::{Command, Submission};
use weir_plan::{Catalog, Corrections, Fact, Question, Upkeep};
use weir_planted::Bug;
use weir_types::{Change, HashMap, Position, ShardId, TableId};

use super::latest::{LatestRows, token_of};
use super::span::Token;

/// What the leader knows of the rows at the end of the log.
pub struct Known<'a> {
    pub catalog: &'a Catalog,
    pub latest: &'a LatestRows,
    /// When a row was last written, if that may have been after the submission's snapshot.
    pub written: &'a dyn Fn(TableId, Token) -> Option<Position>,
    /// Whether the submission's own changes are no longer those that the gateway made.
    pub is_amended: bool,
}

impl Known<'_> {
    /// The token of the row that `question` asks for, and whether that is still as the snapshot had it.
    fn row(&self, question: &Question) -> Option<(Token, bool)> {
        let Question::Row(table, key) = question else { return None };
        let token = Token::new(self.catalog.table(*table)?.primary, key.as_bytes());
        Some((token, (self.written)(*table, token).is_none()))
    }

    /// Derives the submission's changes to stored tables again, if it `must` or a row that they were
    /// derived from has changed. Gives `None` if that takes a row which is not known.
    pub fn redo(&self, submission: &mut Submission, must: bool) -> Option<()> {
        let Submission { changes, commands, derived, .. } = submission;
        if Bug::SkipRedoOfStoredRow.is_planted() {
            return Some(());
        }
        let outdated = derived.facts.iter().filter_map(|(question, _)| match question {
            Question::Row(table, _) if !self.row(question)?.1 => Some(*table),
            _ => None,
        });
        let affected = with_all_above(self.catalog, outdated.collect());
        if !must && affected.is_empty() {
            return Some(());
        }
        let sent = |question: &Question| {
            let at = derived.facts.binary_search_by(|(known, _)| known.cmp(question)).ok()?;
            Some(derived.facts[at].1.clone())
        };
        // The tables in which the gateway sought a `min` or a `max`, with its changes to them in place.
        let mut searched = BTreeSet::new();
        let mut facts = |question: &Question| match self.row(question) {
            Some((token, stands)) => {
                let latest = || self.latest.get(token).cloned().map(Fact::Row);
                stands.then(|| sent(question)).flatten().or_else(latest)
            }
            // What the others rest on is among the submission's reads.
            None => {
                if let Question::Extreme(table, ..) = question {
                    searched.extend(self.catalog.table(*table)?.derivation.as_ref()?.sources());
                }
                sent(question)
            }
        };
        let (mut inputs, mut skip) = (changes.clone(), suspended_by(commands));
        // A hot count is outdated for nearly every writer, and the many other stored tables seldom are.
        // Their changes stand, and are taken as given.
        if !must && derived.corrections.is_none() && !derived.time.is_move() {
            let stands = |table: &TableId| !affected.contains(table);
            inputs.extend(derived.changes.iter().filter(|change| stands(&change.table)).cloned());
            let changed = BTreeSet::from_iter(inputs.iter().map(|change| change.table));
            let due = changed.into_iter().flat_map(|table| self.catalog.derived_from(table));
            skip.extend(due.copied().filter(stands));
        }
        let own = (&inputs[..], derived.corrections.as_ref(), &derived.time);
        // The leader must not be held up by a costly expression.
        let redo = || weir_derive::derive(self.catalog, own, &skip, &mut facts).ok();
        let redone = weir_types::fuel::attempt(weir_types::fuel::PAGE, redo)??;
        let redone = Vec::from_iter(inputs.drain(changes.len()..).chain(redone));
        // What was found in such a table holds only if those changes have come out the same.
        let is_as_sent = |&table: &TableId| {
            let [then, now] = [&derived.changes, &redone]
                .map(|all| all.iter().filter(move |change| change.table == table));
            !self.is_amended && then.eq(now)
        };
        searched.iter().all(is_as_sent).then(|| derived.changes = redone)
    }
}

/// Some tables, and the stored tables that are derived from them at any remove.
pub fn with_all_above(catalog: &Catalog, mut unvisited: Vec<TableId>) -> BTreeSet<TableId> {
    let mut all = BTreeSet::new();
    while let Some(table) = unvisited.pop() {
        if all.insert(table) {
            unvisited.extend(catalog.derived_from(table));
        }
    }
    all
}

/// The stored tables that a submission with these `commands` suspends.
pub fn suspended_by(commands: &[Command]) -> Vec<TableId> {
    let suspended = commands.iter().filter_map(|command| match command {
        Command::KeepUp(table, Upkeep::Suspend) => Some(*table),
        _ => None,
    });
    suspended.collect()
}

/// Who last corrected each shard of each stored table that is being built, and where.
pub struct Builds {
    /// Nothing is known of this position and those before it.
    start: Position,
    last: HashMap<(TableId, ShardId), Builder>,
}

struct Builder {
    id: u64,
    at: Position,
    /// Where any other last did.
    rival_at: Position,
}

impl Builds {
    pub fn new(start: Position) -> Builds {
        Builds { start, last: HashMap::default() }
    }

    /// Whether another builder may have corrected the same rows since `corrections` were measured.
    pub fn has_rival(&self, corrections: &Corrections) -> bool {
        let at = match self.last.get(&(corrections.table, corrections.shard)) {
            Some(last) if last.id == corrections.builder => last.rival_at,
            Some(last) => last.at,
            None => self.start,
        };
        at > corrections.measured_at
    }

    pub fn record(&mut self, corrections: Option<&Corrections>, at: Position, catalog: &Catalog) {
        let Some(&Corrections { table, shard, builder: id, .. }) = corrections else { return };
        self.last.retain(|(table, _), _| catalog.stale().contains_key(table));
        let last =
            self.last.entry((table, shard)).or_insert(Builder { id, at, rival_at: self.start });
        *last = Builder { id, at, rival_at: if last.id == id { last.rival_at } else { last.at } };
    }
}

/// The changes of one entry to stored tables, with one for each row.
#[derive(Default)]
pub struct Coalesced {
    changes: Vec<Change>,
    places: HashMap<Token, usize>,
}

impl Coalesced {
    pub fn extend(&mut self, changes: Vec<Change>, catalog: &Catalog) {
        for change in changes {
            let token = token_of(&change, catalog).expect("its table exists");
            let place = *self.places.entry(token).or_insert(self.changes.len());
            match self.changes.get_mut(place) {
                Some(earlier) => earlier.after = change.after,
                None => self.changes.push(change),
            }
        }
    }

    pub fn finish(mut self) -> Vec<Change> {
        self.changes.retain(|change| change.before != change.after);
        self.changes.sort_by_key(|change| change.table);
        self.changes
    }
}
