//! The latest versions of the rows that were updated last, on which amendments are redone.
//!
//! A checker sees every change after its start, so a row that is here is that row as of the end of
//! the log. One that is not here costs its writer a conflict, and is here after the retry.

use weir_cluster::Submission;
use weir_plan::{Catalog, Read};
use weir_types::{Change, HashMap, HashSet, PackedRow};

use super::span::Token;

const ROWS_PER_GENERATION: usize = 4096;
const MAX_ROW_BYTES: usize = 1024;

/// Each row is under the token of its primary key, in one generation at most.
#[derive(Default)]
pub struct LatestRows {
    young: HashMap<Token, PackedRow>,
    old: HashMap<Token, PackedRow>,
}

/// The token of the row that a change updates or deletes.
fn token_of(change: &Change, catalog: &Catalog) -> Option<Token> {
    let (row, table) = (change.before.as_ref()?, catalog.table(change.table)?);
    let missing = |column: usize| table.columns[column].missing.clone();
    let key = row.key_or(&catalog.primary_key(table).columns, missing);
    Some(Token::new(table.primary, key.as_bytes()))
}

impl LatestRows {
    /// Takes note of an accepted submission. `catalog` is the one after it.
    pub fn record(&mut self, submission: &Submission, catalog: &Catalog) {
        // A command may give a table other columns, or other rows.
        if !submission.commands.is_empty() {
            return *self = Self::default();
        }
        for change in &submission.changes {
            let Some(token) = token_of(change, catalog) else { continue };
            self.old.remove(&token);
            match change.after.as_ref().filter(|row| row.as_bytes().len() <= MAX_ROW_BYTES) {
                Some(row) => self.young.insert(token, row.clone()),
                None => self.young.remove(&token),
            };
            if self.young.len() == ROWS_PER_GENERATION {
                self.old = std::mem::take(&mut self.young);
            }
        }
    }

    /// The submission with its amendments redone on the rows that are here, which it then no longer
    /// counts as having read. `None` if there are none, or one would end differently.
    pub fn amend(&self, submission: &Submission, catalog: &Catalog) -> Option<Submission> {
        let (mut redone, mut changes, mut reads) = (HashSet::default(), Vec::new(), Vec::new());
        for amendment in &submission.amendments {
            let table = catalog.table(amendment.table)?;
            let token = Token::new(table.primary, amendment.key.as_bytes());
            let Some(before) = self.young.get(&token).or_else(|| self.old.get(&token)) else {
                continue;
            };
            let row = Some(before.unpack()).filter(|row| row.len() == table.columns.len())?;
            let after = PackedRow::pack(&amendment.redo(table, &row)?);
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
        let others = submission.changes.iter().filter(|change| stands(token_of(change, catalog)));
        changes.extend(others.cloned());
        let others = submission.reads.iter().filter(|read| match read {
            Read::Key(index, key) => stands(Some(Token::new(*index, key.as_bytes()))),
            Read::Table(_) | Read::Schema(_) | Read::Presence(..) => true,
        });
        reads.extend(others.cloned());
        Some(Submission { reads, changes, ..Submission::new(submission.id, submission.snapshot) })
    }
}
