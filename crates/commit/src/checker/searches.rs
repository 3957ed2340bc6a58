//! Lets a queue's consumer commit although jobs have been added since it found no more.
//!
//! A `SKIP LOCKED` that comes up short has *searched* its queue. If that counted as a read, no consumer would commit
//! while jobs kept coming. So a transaction of which only the searches have changed is *backdated*: it takes its place in
//! the serial order at its snapshot, before the producers. That is sound unless a writer that has committed since must
//! come before it. This is the test for a pivot in Cahill's "Serializable Isolation for Snapshot Databases".
//!
//! The leader does not hear of transactions that only read. To those, the consumer has skipped the new jobs, as it
//! would have while their producers had them locked.

use weir_cluster::CommitRequest;
use weir_plan::Read;
use weir_types::{Change, Position};

use super::Batch;
use crate::marks::{Marks, Rows};
use crate::span::{Span, Token};

/// Each kind of mark has one key for so many tokens of the history.
const TOKENS_PER_MARK: usize = 16;

/// What the commits of one leader have gone by.
pub(super) struct Dependencies {
    /// Nothing is known of this position and those before it.
    start: Position,
    read: Marks,
    searched: Marks,
    /// The new rows of backdated transactions.
    backdated: Marks,
}

impl Dependencies {
    pub fn new(start: Position) -> Dependencies {
        let (read, searched, backdated) = Default::default();
        Dependencies { start, read, searched, backdated }
    }
}

impl Batch<'_> {
    /// The rows that `reads` cover. A read of an unknown index is a conflict anyway.
    pub(super) fn rows_read(&self, reads: &[Read]) -> Vec<Rows> {
        let rows = reads.iter().filter_map(|read| match read {
            Read::Schema(_) => None,
            Read::Table(table) => Some((*table, None)),
            Read::Key(id, key) | Read::Presence(id, key) | Read::Range(id, key, _) => {
                let dropped = || self.dropped.iter().find(|index| index.id == *id);
                let index = self.checker.state.catalog.index(*id).or_else(dropped);
                let token = (!key.is_empty()).then(|| Token::of_read(read, *id, key));
                let faded = || Some((self.history.faded_index(*id)?.table, None));
                index.map(|index| (index.table, token)).or_else(faded)
            }
        });
        rows.collect()
    }

    fn rows_written(&self, changes: impl Iterator<Item = Change>) -> Vec<Rows> {
        let (mut span, catalog) = (Span::new(self.span.last), &*self.checker.state.catalog);
        let changes = Vec::from_iter(changes.filter(|it| catalog.table(it.table).is_some()));
        span.write(&changes, (catalog, &self.dropped), self.history.max_tokens());
        let of_table = |&table| match span.tokens.get(&table) {
            Some(tokens) => tokens.keys().map(|&token| (table, Some(token))).collect(),
            None => vec![(table, None)],
        };
        span.tables.keys().flat_map(of_table).collect()
    }

    /// Only these can give a search more rows.
    fn rows_added(&self, changes: &[Change]) -> Vec<Rows> {
        let kept = changes.iter().filter(|change| change.after.is_some());
        self.rows_written(kept.map(|change| Change { before: None, ..change.clone() }))
    }

    /// Whether `commit_request`, whose reads all hold, can come before every commit since its snapshot.
    pub(super) fn can_backdate(&self, commit_request: &CommitRequest) -> bool {
        let CommitRequest { snapshot, changes, searches, .. } = commit_request;
        let Dependencies { start, read, searched, backdated } = &self.checker.dependencies;
        let spares =
            |marks: &Marks, rows: Vec<Rows>| rows.into_iter().all(|it| marks.last(it) <= *snapshot);
        // Its writes have no tokens for an index that was dropped long ago.
        let faded = self.history.newest_first().last().map(|span| span.catalog);
        start <= snapshot
            && faded.is_none_or(|changed| changed <= *snapshot)
            && spares(read, self.rows_written(changes.iter().cloned()))
            && spares(searched, self.rows_added(changes))
            // One that was backdated may have come before this snapshot.
            && spares(backdated, self.rows_read(searches))
    }

    /// Notes an accepted `commit_request`, which has `read` these rows.
    pub(super) fn note_dependencies(
        &mut self,
        commit_request: &CommitRequest,
        read: Vec<Rows>,
        is_backdated: bool,
    ) {
        let added =
            if is_backdated { self.rows_added(&commit_request.changes) } else { Vec::new() };
        let (searched, position) = (self.rows_read(&commit_request.searches), self.span.last);
        let known = &mut self.checker.dependencies;
        for (marks, rows) in [
            (&mut known.read, read),
            (&mut known.searched, searched),
            (&mut known.backdated, added),
        ] {
            rows.into_iter().for_each(|rows| marks.add(rows, position));
            marks.trim(self.history.max_tokens() / TOKENS_PER_MARK, &self.checker.state.catalog);
        }
    }
}
