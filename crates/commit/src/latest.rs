//! The latest versions of the rows that changed last, on which the leader redoes a redo that a rival has outrun.
//!
//! A checker sees every change after its start, so a row that is here is that row as of the end of
//! the log. One that is not here costs its writer a conflict, and is here after the retry.

use weir_cluster::CommitRequest;
use weir_plan::{Catalog, Read};
use weir_types::{Change, HashMap, HashSet, PackedRow};

use super::span::Token;

const ROWS_PER_GENERATION: usize = 16 << 10;
const BYTES_PER_GENERATION: usize = 4 << 20;
const MAX_ROW_BYTES: usize = 1024;
/// Each row, or its absence, is under the token of its primary key, in one generation at most.
#[derive(Default)]
pub struct LatestRows {
    young: HashMap<Token, Option<PackedRow>>,
    old: HashMap<Token, Option<PackedRow>>,
    young_bytes: usize,
}

/// The token of the row that a change is to.
pub fn token_of(change: &Change, catalog: &Catalog) -> Option<Token> {
    let (row, table) =
        (change.before.as_ref().or(change.after.as_ref())?, catalog.table(change.table)?);
    let missing = |column: usize| table.columns[column].missing.clone();
    let key = row.key_or(&catalog.primary_key(table).columns, missing);
    Some(Token::new(table.primary, key.as_bytes()))
}

impl LatestRows {
    /// Takes note of accepted changes. `catalog` is the one after them.
    pub fn record(&mut self, changes: &[Change], catalog: &Catalog) {
        for change in changes {
            let Some(token) = token_of(change, catalog) else { continue };
            let bytes = change.after.as_ref().map_or(0, |row| row.as_bytes().len());
            self.old.remove(&token);
            // A new row of a table is seldom updated at once, and a load would crowd out those that are.
            if bytes > MAX_ROW_BYTES || change.before.is_none() {
                self.young.remove(&token);
                continue;
            }
            // A copy, since the row may share the memory of its whole commit request.
            let copy = |row: &PackedRow| PackedRow::from_bytes(row.as_bytes().to_vec());
            self.young.insert(token, change.after.as_ref().map(copy));
            self.young_bytes += bytes;
            if self.young.len() == ROWS_PER_GENERATION || self.young_bytes > BYTES_PER_GENERATION {
                (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
            }
        }
    }

    /// The row that `token` stands for, or its absence, if that is known.
    pub fn get(&self, token: Token) -> Option<&Option<PackedRow>> {
        self.young.get(&token).or_else(|| self.old.get(&token))
    }

    /// The commit request with its redos redone on the rows that are here, which it then no longer
    /// counts as having read. `None` if there are none, or one would end differently.
    pub fn amend(
        &self,
        commit_request: &CommitRequest,
        catalog: &Catalog,
    ) -> Option<CommitRequest> {
        let (mut redone, mut changes, mut reads) = (HashSet::default(), Vec::new(), Vec::new());
        for redo in &commit_request.redos {
            let table = catalog.table(redo.table)?;
            let token = Token::new(table.primary, redo.key.as_bytes());
            let Some(Some(before)) = self.get(token) else {
                continue;
            };
            (before.width() == table.published_width()).then_some(())?;
            let after = table.pack(&redo.redo(table, &table.unpack(before.as_bytes()))?);
            if after != *before {
                changes.push(Change {
                    table: table.id,
                    before: Some(before.clone()),
                    after: Some(after),
                });
            }
            reads.push(Read::Schema(table.id));
            redone.insert(token);
        }
        if redone.is_empty() {
            return None;
        }
        let stands = |token: Option<Token>| token.is_none_or(|token| !redone.contains(&token));
        let others =
            commit_request.changes.iter().filter(|change| stands(token_of(change, catalog)));
        changes.extend(others.cloned());
        let others = commit_request.reads.iter().filter(|read| match read {
            Read::Key(index, key) => stands(Some(Token::new(*index, key.as_bytes()))),
            Read::Table(_) | Read::Schema(_) | Read::Presence(..) | Read::Range(..) => true,
        });
        reads.extend(others.cloned());
        let (relations, commands) =
            (commit_request.relations.clone(), commit_request.commands.clone());
        let empty = CommitRequest::new(commit_request.id, commit_request.snapshot);
        Some(CommitRequest {
            reads,
            changes,
            relations,
            commands,
            confirmed: commit_request.confirmed.clone(),
            ..empty
        })
    }
}
