//! The rows that refer to the keys which one round of [foreign key events](super::foreign) has lost.
//!
//! They are read once, before the round's first event, and then follow its edits in memory. So each
//! event sees what those before it did, and asks nothing of the store.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{ForeignKey, Index, JoinKey, JoinKind, Plan, Table};
use weir_types::{HashMap, HashSet, Key, Result, Row};

use super::writer::Writer;
use crate::constraint::on;
use crate::slices::pace;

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
#[derive(Default)]
pub(super) struct Referrers<'a> {
    references: Vec<Reference<'a>>,
    /// Each row once, however many keys lead to it. It keeps its slot when its primary key changes.
    slots: Vec<Row>,
    /// For each lost key of a table that the round edits, the slots of the rows that refer to it now.
    by_key: HashMap<(usize, Key), BTreeSet<usize>>,
    /// The lost keys that rows of the other tables refer to. Those rows are not read, since they may be many.
    held: HashSet<(usize, Key)>,
}

impl<'a> Referrers<'a> {
    /// Makes one query for each foreign key.
    pub async fn read(writer: &mut Writer<'_>, wanted: &[Wanted<'a>]) -> Result<Referrers<'a>> {
        let references = wanted.iter().map(|wanted| wanted.reference).collect();
        let mut referrers = Referrers { references, ..Referrers::default() };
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
                referrers.held.extend(held.iter().map(|values| (number, Key::of(values.iter()))));
                continue;
            }

            // A key that nothing refers to yet has an entry too, since an action may lead a row to it.
            let entry = |old: &&Row| ((number, old.key(&index.columns)), BTreeSet::new());
            referrers.by_key.extend(lost.iter().map(entry));
            let primary = writer.primary(child);
            let rows = writer.read(&rows.join(JoinKind::Semi, keys, on(key), None)).await?;
            for (at, row) in rows.into_iter().enumerate() {
                let slot =
                    *slots.entry((child.id, row.key(&primary.columns))).or_insert_with(|| {
                        referrers.slots.push(row.clone());
                        referrers.slots.len() - 1
                    });
                referrers.by_key.entry((number, row.key(&key.columns))).or_default().insert(slot);
                pace(at).await;
            }
        }
        Ok(referrers)
    }

    /// Whether any row refers to a lost `key`.
    pub fn exist(&self, number: usize, key: &Key) -> bool {
        let name = (number, key.clone());
        self.held.contains(&name) || self.by_key.get(&name).is_some_and(|slots| !slots.is_empty())
    }

    /// The rows that refer to a lost `key` by a foreign key that acts, each with its slot.
    pub fn of(&self, number: usize, key: &Key) -> Vec<(usize, Row)> {
        let slots = &self.by_key[&(number, key.clone())];
        slots.iter().map(|&slot| (slot, self.slots[slot].clone())).collect()
    }

    /// Notes that the row of `table` in `slot` has become `new`, or has been deleted.
    pub fn replace(&mut self, table: &Table, slot: usize, new: Option<&Row>) {
        let references = self.references.iter().enumerate();
        for (number, Reference { key, .. }) in references.filter(|(_, it)| it.child.id == table.id)
        {
            let name = |row: &Row| (number, row.key(&key.columns));
            if let Some(slots) = self.by_key.get_mut(&name(&self.slots[slot])) {
                slots.remove(&slot);
            }
            if let Some(slots) = new.and_then(|new| self.by_key.get_mut(&name(new))) {
                slots.insert(slot);
            }
        }
        if let Some(new) = new {
            self.slots[slot] = new.clone();
        }
    }
}
