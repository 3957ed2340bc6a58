//! The rows that refer to the keys which one round of [foreign key events](super::foreign) has lost.
//!
//! They are read once, before the round's first event, and then follow its edits in memory. So each
//! event sees what those before it did, and asks nothing of the store.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{ForeignKey, Index, JoinKey, JoinKind, Plan, Table};
use weir_types::{HashMap, HashSet, Key, Lease, Result, Row};

use super::writer::Writer;
use crate::constraint::on;
use crate::slices::pace;

/// About what an entry of a set takes, with the set's spare room but without its key's bytes.
const ENTRY_BYTES: usize = 2 * size_of::<(usize, Key, usize)>();

/// A foreign key, with both of its ends.
#[derive(Clone, Copy)]
pub(super) struct Reference<'a> {
    pub child: &'a Arc<Table>,
    pub key: &'a ForeignKey,
    pub parent: &'a Table,
    pub index: &'a Index,
}

/// What a round must know of the rows that refer by one foreign key.
pub(super) struct Wanted<'a> {
    pub reference: Reference<'a>,
    /// The parent's rows, as they were, whose keys are lost.
    pub lost: Vec<&'a Row>,
    /// Whether the foreign key edits the rows that it finds.
    pub acts: bool,
}

/// A foreign key is known here by its number: its place among those that were [`Wanted`].
pub(super) struct Referrers<'a> {
    references: Vec<Reference<'a>>,
    /// Each row once, however many keys lead to it. It keeps its slot when its primary key changes.
    slots: Vec<Row>,
    /// In the tables that the round edits: a foreign key, a key that a row now refers to by it, and that
    /// row's slot. It is complete only for the lost keys.
    by_key: BTreeSet<(usize, Key, usize)>,
    /// The lost keys that rows of the other tables refer to. Those rows are not read, since they may be many.
    held: HashSet<(usize, Key)>,
    /// Covers the entries of both sets.
    lease: Lease,
}

impl<'a> Referrers<'a> {
    /// Makes one query for each foreign key.
    pub async fn read(writer: &mut Writer<'_>, wanted: &[Wanted<'a>]) -> Result<Referrers<'a>> {
        let references = wanted.iter().map(|wanted| wanted.reference).collect();
        let (slots, by_key, held) = Default::default();
        let lease = writer.transaction.scope.shared.budget.lease();
        let mut referrers = Referrers { references, slots, by_key, held, lease };
        let mut slots = HashMap::default();
        for (number, Wanted { reference, lost, .. }) in wanted.iter().enumerate() {
            if lost.is_empty() {
                continue;
            }
            let Reference { child, key, index, .. } = *reference;
            let literals =
                |old: &&Row| index.columns.iter().map(|&c| Expr::Literal(old[c].clone())).collect();
            let (rows, width) = (lost.iter().map(literals).collect(), key.columns.len());
            let keys = Plan::Constant { rows, width };
            let rows = Plan::Table { id: child.id, width: child.columns.len() };

            if !wanted.iter().any(|other| other.acts && other.reference.child.id == child.id) {
                let flip = |pair: JoinKey| JoinKey { left: pair.right, right: pair.left, ..pair };
                let pairs = on(key).into_iter().map(flip).collect();
                let held = writer.read(&keys.join(JoinKind::Semi, rows, pairs, None)).await?;
                referrers.lease.grow(held.len() * ENTRY_BYTES)?;
                referrers.held.extend(held.iter().map(|values| (number, Key::of(values.iter()))));
                continue;
            }

            let primary = writer.primary(child);
            let rows = writer.read(&rows.join(JoinKind::Semi, keys, on(key), None)).await?;
            for (at, row) in rows.into_iter().enumerate() {
                let slot =
                    *slots.entry((child.id, row.key(&primary.columns))).or_insert_with(|| {
                        referrers.slots.push(row.clone());
                        referrers.slots.len() - 1
                    });
                referrers.add(number, row.key(&key.columns), slot)?;
                pace(at).await;
            }
        }
        Ok(referrers)
    }

    /// Whether any row refers to a lost `key`.
    pub fn exist(&self, number: usize, key: &Key) -> bool {
        self.held.contains(&(number, key.clone())) || self.slots_of(number, key).next().is_some()
    }

    /// The rows that refer to a lost `key` by a foreign key that acts, each with its slot.
    pub fn of(&self, number: usize, key: &Key) -> Vec<(usize, Row)> {
        self.slots_of(number, key).map(|slot| (slot, self.slots[slot].clone())).collect()
    }

    /// Notes that the row of `table` in `slot` has become `new`, or has been deleted.
    pub fn replace(&mut self, table: &Table, slot: usize, new: Option<&Row>) -> Result<()> {
        for number in 0..self.references.len() {
            let Reference { child, key, .. } = self.references[number];
            if child.id != table.id {
                continue;
            }
            let old = self.slots[slot].key(&key.columns);
            let new = new.map(|new| new.key(&key.columns));
            if new.as_ref() != Some(&old) {
                self.by_key.remove(&(number, old, slot));
                if let Some(new) = new.filter(|new| !new.has_null()) {
                    self.add(number, new, slot)?;
                }
            }
        }
        if let Some(new) = new {
            self.slots[slot] = new.clone();
        }
        Ok(())
    }

    fn add(&mut self, number: usize, key: Key, slot: usize) -> Result<()> {
        self.lease.grow(ENTRY_BYTES + key.heap_size())?;
        self.by_key.insert((number, key, slot));
        Ok(())
    }

    fn slots_of(&self, number: usize, key: &Key) -> impl Iterator<Item = usize> {
        let entries = (number, key.clone(), 0)..=(number, key.clone(), usize::MAX);
        self.by_key.range(entries).map(|&(_, _, slot)| slot)
    }
}
