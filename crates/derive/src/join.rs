//! Stored many-to-one joins.
//!
//! A change to the root changes one stored row. A change to a partner changes the rows that refer to it,
//! which are found by an index. A stored row has all that it needs of each part, so only a part that has
//! changed, or is now referred to by another key, is looked at again.

use std::collections::{BTreeMap, BTreeSet};

use weir_expr::{Context, evaluate};
use weir_plan::{Derivation, Fact, Part, Question, StoredJoin, filter_project};
use weir_types::{Change, Key, Result, Row, Value};

use crate::{Delta, Operator};

/// The most stored rows that a change to one row of a table may change.
pub const MAX_REFERRERS: usize = 4096;
/// The same, for a row of a stored table. That is a count or a sum, which may change with every write.
const MAX_REFERRERS_OF_STORED: usize = 256;

impl<'a> Operator<'a, '_> {
    pub(crate) fn join(
        &mut self,
        join: &StoredJoin,
        corrections: &[Change],
    ) -> Option<BTreeMap<Key, Delta>> {
        let primary = &self.catalog.primary_key(self.table).columns;
        let mut touched = BTreeSet::new();
        for (nth, part) in join.parts.iter().enumerate() {
            for (key, (before, after)) in self.changes_of(part.table) {
                // An old row for which an expression fails is one that a build has yet to meet.
                if kept(part, before.as_ref()).ok() == Some(kept(part, after.as_ref()).ok()?) {
                    continue;
                }
                match nth == 0 || part.key == *primary {
                    true => _ = touched.insert(key.clone()),
                    false => touched.extend(self.referrers(nth, part, key)?),
                }
            }
        }
        let key_of =
            |change: &Change| Some(change.before.as_ref().or(change.after.as_ref())?.key(primary));
        let wrong: BTreeSet<Key> = corrections.iter().filter_map(key_of).collect();

        let mut changed = BTreeMap::new();
        for key in touched.union(&wrong) {
            let (root, is_wrong) = (self.changes_of_row(&join.parts[0], key), wrong.contains(key));
            let Some(old) = self.old_row(self.table.id, key) else {
                // A wrong row or a new one takes nothing from the old, so its parts are asked for at once.
                if is_wrong || root.is_some_and(|(before, _)| before.is_none()) {
                    _ = self.refresh(join, key, None);
                }
                continue;
            };
            // A partner may come before its root, or before the build has reached that.
            if old.is_some() || is_wrong || root.is_some() {
                let new = self.refresh(join, key, old.as_ref().filter(|_| !is_wrong)).ok()?;
                changed.insert(key.clone(), (old, new));
            }
        }
        Some(changed)
    }

    /// Asks for the rows that the joins above this table have under its own `key`, which they will want
    /// once its row has come. So a count and its ranking take one round of lookups, not two.
    pub(crate) fn ask_ahead(&mut self, key: &Key) {
        let catalog = self.catalog;
        for &id in
            catalog.derived_from(self.table.id).iter().filter(|&&id| catalog.is_maintained(id))
        {
            let Some(above) = catalog.table(id) else { continue };
            let Some(Derivation::Join(join)) = above.derivation.as_deref() else { continue };
            let has_same_key = |(nth, part): (usize, &Part)| {
                part.table == self.table.id
                    && (nth == 0 || part.key == catalog.primary_key(above).columns)
            };
            if join.parts.iter().enumerate().any(has_same_key) {
                self.ask(&Question::Row(id, key.clone()));
            }
        }
    }

    /// The stored rows whose partner `nth` has `key`, unless they are too many.
    fn referrers(&mut self, nth: usize, part: &Part, key: &Key) -> Option<Vec<Key>> {
        if key.has_null() && !part.null_safe {
            return Some(Vec::new());
        }
        let is_stored = self.catalog.table(part.table)?.derivation.is_some();
        let most = if is_stored { MAX_REFERRERS_OF_STORED } else { MAX_REFERRERS };
        match self.ask(&Question::Referrers(self.table.id, nth, key.clone())) {
            Some(Fact::Referrers(keys)) => (keys.len() <= most).then_some(keys),
            _ => Some(Vec::new()),
        }
    }

    fn changes_of_row(&self, part: &Part, key: &Key) -> Option<&'a Delta> {
        self.deltas.get(&part.table)?.get(key)
    }

    /// The stored row with `key` after the transaction. Parts that are unchanged are taken from `old`.
    fn refresh(&mut self, join: &StoredJoin, key: &Key, old: Option<&Row>) -> Result<Option<Row>> {
        join_row(join, key, |nth, key| {
            let part = &join.parts[nth];
            if let Some((_, after)) = self.changes_of_row(part, key) {
                return kept(part, after.as_ref());
            }
            if let Some(old) = old.filter(|old| nth == 0 || old.key(&part.key) == *key) {
                return Ok(Some(old[join.start_of(nth)..][..part.columns.len()].into()));
            }
            kept(part, self.old_row(part.table, key).flatten().as_ref())
        })
    }
}

/// The stored row for the root with `key`, if there is one. `part` gives the columns of the part with a
/// number and a key, unless it has no such row.
pub fn join_row(
    join: &StoredJoin,
    key: &Key,
    mut part: impl FnMut(usize, &Key) -> Result<Option<Row>>,
) -> Result<Option<Row>> {
    let Some(root) = part(0, key)? else { return Ok(None) };
    let mut row = root.to_vec();
    for (nth, partner) in join.parts.iter().enumerate().skip(1) {
        let key = Key::of(partner.key.iter().map(|&column| &row[column]));
        match if partner.null_safe || !key.has_null() { part(nth, &key)? } else { None } {
            Some(columns) => row.extend_from_slice(&columns),
            None => row.resize(row.len() + partner.columns.len(), Value::Null),
        }
    }
    let computed = evaluate(&join.computed, &row, &Context::default())?;
    row.extend_from_slice(&computed);
    Ok(Some(row.into()))
}

/// What a stored row keeps of a part's `row`, if that counts.
fn kept(part: &Part, row: Option<&Row>) -> Result<Option<Row>> {
    row.map_or(Ok(None), |row| filter_project(part.filter.as_ref(), Some(&part.columns), row))
}
