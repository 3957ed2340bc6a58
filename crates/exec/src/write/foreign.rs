//! Foreign keys. When a statement ends, every reference has its referent or is [suspect](crate::deferral).
//!
//! Both sides read what they rely on, the referent's presence or the referrers' absence, so of two
//! transactions that would leave an orphan between them, the log refuses one.
//!
//! Where several keys reach one row, the outcome depends on their order, so that is PostgreSQL's. Each
//! edited row adds *events* to one queue: first one for each foreign key whose referent it took away,
//! oldest key first, and then the checks of its own references. An event sees what all before it did,
//! and the rows that it edits add theirs at the back.
//!
//! A *round* is all the events that are in the queue when it begins. What they need is read together,
//! so a cascade costs a few round trips for each level, however many rows that has.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use weir_expr::{CastContext, Context, Expr, Resolver};
use weir_plan::{Catalog, Column, ForeignKey, Index, ReferentialAction, Table};
use weir_types::{Error, HashMap, HashSet, Key, Lease, Result, Row, SqlState, TableId, Value};

use super::referrers::{Reference, Referrers, Wanted};
use super::writer::{Edit, Need, Writer};
use crate::slices::pace;
use crate::violation;

/// Rounds before a statement is taken to be going round in circles.
const MAX_ROUNDS: usize = 100_000;

/// Edits of one table that were stored together, by a statement or by an action.
struct Batch {
    table: Arc<Table>,
    edits: Vec<Edit>,
}

/// The edits whose events have yet to happen.
#[derive(Default)]
pub(crate) struct Queue {
    batches: Vec<Batch>,
    /// Whether any of them took a referent away, or lacked one. If not, no event would do anything.
    is_needed: bool,
}

/// A key that a row of a parent has given up, with the row before and, unless it was deleted, after.
struct Loss<'a> {
    key: Key,
    old: &'a Row,
    new: Option<&'a Row>,
}

impl<'a> Loss<'a> {
    fn of(edit: &'a Edit, index: &Index) -> Option<Loss<'a>> {
        let key = edit.disturbs(&index.columns)?;
        Some(Loss { key, old: edit.old.as_ref()?, new: edit.new.as_ref() })
    }

    fn action(&self, key: &ForeignKey) -> ReferentialAction {
        if self.new.is_some() { key.on_update } else { key.on_delete }
    }
}

/// What some edits call for. They are one row's, unless [`queue_events`] keeps a batch together.
struct Events<'a> {
    table: &'a Table,
    edits: &'a [Edit],
    /// The foreign keys that refer to the table, by their numbers among the round's [`Referrers`]. The rows'
    /// own references are checked when these have acted.
    numbers: Range<usize>,
}

/// What an event comes to, once its referrers are known.
enum Effect<'a> {
    Store(Batch),
    /// Rows still refer to a lost key. That is a fault, unless another row has taken the key.
    Strand(Reference<'a>, Loss<'a>),
    Check(&'a Table, &'a [Edit]),
    Fail(Error),
}

impl Writer<'_> {
    /// Sorts the `edits` of an `UPDATE` or a `DELETE` by their old primary keys, if their order can matter.
    ///
    /// They come in the order of the shards. PostgreSQL's is that of its disk, which is most often this one.
    pub fn put_in_order(&self, table: &Table, edits: &mut [Edit]) {
        let catalog = &self.transaction.scope.catalog;
        // Even if they keep their keys, it is the order in which a later statement finds them.
        if edits.len() > 1 && !references_to(catalog, table).is_empty() {
            let primary = &self.primary(table).columns;
            edits.sort_by_cached_key(|edit| edit.old.as_ref().map(|old| old.key(primary)));
        }
    }

    /// Checks the references that stored `edits` make, and acts on those that they break.
    pub async fn settle(&mut self, table: &Arc<Table>, edits: &[Edit]) -> Result<()> {
        let catalog = &self.transaction.scope.catalog;
        let lacks = |key: &ForeignKey| {
            let mut wanted = edits.iter().filter_map(|edit| edit.gains(&key.columns));
            wanted.any(|wanted| self.holder(referent(catalog, key), &wanted).is_none())
        };
        let is_needed =
            loses_referent(catalog, table, edits) || table.foreign_keys.iter().any(lacks);
        let batch = || Batch { table: table.clone(), edits: edits.to_vec() };
        if self.transaction.before_chain.is_none() {
            if is_needed {
                Box::pin(self.run_rounds(vec![batch()])).await?;
            }
            return self.transaction.check_new_duplicates().await;
        }
        // The events wait for the chain's end, so that they also see the rows of its later writes.
        if is_needed || !table.foreign_keys.is_empty() {
            self.transaction.lease.grow(size_of_val(edits))?;
            self.transaction.queue_of_chain.batches.push(batch());
            self.transaction.queue_of_chain.is_needed |= is_needed;
        }
        Ok(())
    }

    /// Has the events happen that a chain has put off.
    pub async fn settle_chain(&mut self) -> Result<()> {
        let Queue { batches, is_needed } = std::mem::take(&mut self.transaction.queue_of_chain);
        if is_needed {
            self.run_rounds(batches).await?;
        }
        self.transaction.check_new_duplicates().await
    }

    async fn run_rounds(&mut self, mut batches: Vec<Batch>) -> Result<()> {
        for _ in 0..MAX_ROUNDS {
            batches = self.round(&batches).await?;
            if batches.is_empty() {
                return self.transaction.end_statement().await;
            }
        }
        Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, "foreign key actions cascade too deeply"))
    }

    /// Has the events of `batches` happen, and gives the edits that they make.
    async fn round(&mut self, batches: &[Batch]) -> Result<Vec<Batch>> {
        let catalog = self.transaction.scope.catalog.clone();
        let (references, events) = queue_events(&catalog, batches).await;
        self.run_events(&catalog, &references, &events).await
    }

    async fn run_events<'a>(
        &mut self,
        catalog: &Catalog,
        references: &[Reference<'a>],
        events: &[Events<'a>],
    ) -> Result<Vec<Batch>> {
        // Where many keys refer to a table, what is worked out can be far larger than the edits behind it.
        let mut lease = self.transaction.scope.shared.budget.lease();
        lease.grow(events.len() * (size_of::<Events>() + size_of::<Effect>()))?;
        // The edits are worked out before any is stored, so that all their keys can be fetched at once.
        let effects = self.effects(references, events, &mut lease).await?;
        self.fetch_for_effects(catalog, &effects).await?;

        let mut next = Vec::new();
        for (at, effect) in effects.into_iter().enumerate() {
            match effect {
                Effect::Store(Batch { table, edits }) => {
                    next.push(Batch { edits: self.store(&table, edits).await?, table });
                }
                Effect::Strand(reference, Loss { key, old, .. }) => {
                    let overlay = &self.transaction.scope.overlay;
                    if overlay.rows(catalog, reference.index, &key).next().is_none() {
                        return Err(still_referenced(reference, old));
                    }
                }
                Effect::Check(table, edits) => self.check_referents(catalog, table, edits).await?,
                Effect::Fail(error) => return Err(error),
            }
            pace(at).await;
        }
        Ok(next)
    }

    /// What `events` come to, in order, up to the first that is sure to fail.
    async fn effects<'a>(
        &mut self,
        references: &[Reference<'a>],
        events: &[Events<'a>],
        lease: &mut Lease,
    ) -> Result<Vec<Effect<'a>>> {
        self.fetch_twins(references, events).await?;
        let wanted = |&reference| Wanted { reference, lost: Vec::new(), acts: false };
        let mut wanted = Vec::from_iter(references.iter().map(wanted));
        let acts = events.iter().flat_map(|it| it.numbers.clone().map(|number| (number, it.edits)));
        for (at, (number, edits)) in acts.enumerate() {
            let Wanted { reference, lost, acts } = &mut wanted[number];
            for loss in edits.iter().filter_map(|edit| self.loss(edit, reference.index)) {
                match loss.action(reference.key) {
                    ReferentialAction::NoAction if self.transaction.defers(reference.key) => {
                        continue;
                    }
                    ReferentialAction::NoAction | ReferentialAction::Restrict => {}
                    _ => *acts = true,
                }
                lease.grow(size_of::<&Row>())?;
                lost.push(loss.old);
            }
            pace(at).await;
        }
        let mut referrers = Referrers::read(self, &wanted).await?;

        let (mut effects, mut steps) = (Vec::new(), 0..);
        for &Events { table, edits, ref numbers } in events {
            for number in numbers.clone() {
                match self.act((number, references[number]), edits, &mut referrers, lease).await {
                    Ok(more) => effects.extend(more),
                    // The effects before it may have an error of their own, which comes first.
                    Err(error) => {
                        effects.push(Effect::Fail(error));
                        return Ok(effects);
                    }
                }
                pace(steps.next().expect("it has no end")).await;
            }
            if !table.foreign_keys.is_empty() && edits.iter().any(|edit| edit.new.is_some()) {
                effects.push(Effect::Check(table, edits));
            }
            pace(steps.next().expect("it has no end")).await;
        }
        Ok(effects)
    }

    /// Fetches the keys that `events` give up in a broken index, where another row may have them too.
    async fn fetch_twins(
        &mut self,
        references: &[Reference<'_>],
        events: &[Events<'_>],
    ) -> Result<()> {
        let mut wanted = self.no_keys();
        for (number, Reference { index, .. }) in references.iter().enumerate() {
            if self.transaction.scope.catalog.may_be_broken(index) {
                let edits =
                    events.iter().filter(|it| it.numbers.contains(&number)).flat_map(|it| it.edits);
                for edit in edits {
                    wanted.add(index, edit.disturbs(&index.columns), Need::Row)?;
                }
            }
        }
        self.fetch(wanted).await
    }

    /// The key of `index` that its referrers lose by `edit`. To remove one of two duplicates must leave them with the other.
    fn loss<'a>(&self, edit: &'a Edit, index: &Index) -> Option<Loss<'a>> {
        Loss::of(edit, index).filter(|loss| {
            !self.transaction.scope.catalog.may_be_broken(index) || !self.has_twin(index, &loss.key)
        })
    }

    /// What one foreign key does about the keys that `edits` of its parent give up.
    async fn act<'a>(
        &mut self,
        (number, reference): (usize, Reference<'a>),
        edits: &'a [Edit],
        referrers: &mut Referrers<'a>,
        lease: &mut Lease,
    ) -> Result<Vec<Effect<'a>>> {
        let Reference { child, key, index, .. } = reference;
        let losses = Vec::from_iter(edits.iter().filter_map(|edit| self.loss(edit, index)));
        let (mut slots, mut made) = (Vec::new(), Vec::new());
        for loss in &losses {
            match loss.action(key) {
                ReferentialAction::Restrict if referrers.exist(number, &loss.key) => {
                    return Err(still_referenced(reference, loss.old));
                }
                ReferentialAction::Restrict | ReferentialAction::NoAction => continue,
                _ => {}
            }
            for (slot, row) in referrers.of(number, &loss.key) {
                slots.push(slot);
                let edit = self.follow(reference, loss, row).await?;
                // One row can be edited many times before the first of those edits is stored.
                let values = edit.new.as_ref().map_or(0, |new| {
                    let generated = child.generated_columns().map(|(column, _)| column);
                    let made = key.columns.iter().copied().chain(generated);
                    size_of_val(&new[..]) + made.map(|it| new[it].heap_size()).sum::<usize>()
                });
                lease.grow(2 * size_of::<Edit>() + values)?;
                made.push(edit);
                pace(made.len()).await;
            }
        }
        for (at, (slot, edit)) in slots.into_iter().zip(&made).enumerate() {
            referrers.replace(child, slot, edit.new.as_ref())?;
            pace(at).await;
        }

        let mut effects = Vec::new();
        if !made.is_empty() {
            effects.push(Effect::Store(Batch { table: child.clone(), edits: made }));
        }
        // An action too can leave a row at the lost key: by a default, or by rounding the new key.
        for loss in losses {
            let may_wait = match loss.action(key) {
                ReferentialAction::NoAction => true,
                ReferentialAction::Cascade => referrers.exist(number, &loss.key),
                // What `SET DEFAULT` leaves behind is checked at once, as in PostgreSQL.
                _ => false,
            };
            if may_wait && self.transaction.defers(key) {
                self.transaction.suspect((child.id, key), loss.key, Some(loss.old.clone()))?;
            } else if referrers.exist(number, &loss.key) {
                effects.push(Effect::Strand(reference, loss));
            }
        }
        lease.grow(size_of_val(&effects[..]))?;
        Ok(effects)
    }

    /// The edit that an action makes of a `row` that refers to a lost key.
    async fn follow(
        &mut self,
        reference: Reference<'_>,
        loss: &Loss<'_>,
        row: Row,
    ) -> Result<Edit> {
        let Reference { child, key, parent, index } = reference;
        let values: Row = match (loss.action(key), loss.new) {
            (ReferentialAction::Cascade, None) => return Ok(Edit::delete(row)),
            (ReferentialAction::Cascade, Some(new)) => {
                let assign = |(&from, &to): (&usize, &usize)| {
                    assigned(&new[from], &parent.columns[from], &child.columns[to])
                };
                index.columns.iter().zip(&key.columns).map(assign).collect::<Result<_>>()?
            }
            (ReferentialAction::SetNull, _) => vec![Value::Null; key.columns.len()].into(),
            (ReferentialAction::SetDefault, _) => {
                // PostgreSQL would compute it in the writer's zone, which is not known here.
                let mut written =
                    key.columns.iter().flat_map(|&c| &child.columns[c].default_definition);
                if written.any(|definition| definition.uses_zone) {
                    return Err(Error::unsupported(
                        "SET DEFAULT to a value that depends on the time zone",
                    ));
                }
                let default = |&c: &usize| child.columns[c].default.clone().unwrap_or(Expr::NULL);
                let defaults: Vec<Expr> = key.columns.iter().map(default).collect();
                self.compute(&defaults, &[Row::default()]).await?.remove(0)
            }
            (ReferentialAction::NoAction | ReferentialAction::Restrict, _) => {
                unreachable!("they edit no row")
            }
        };
        let mut changed = row.to_vec();
        key.columns.iter().zip(values.iter()).for_each(|(&c, value)| changed[c] = value.clone());
        let mut changed = changed.into();
        self.generate(child, std::slice::from_mut(&mut changed), 0).await?;
        Ok(Edit::new(child, Some(row), changed))
    }

    /// Fetches every key that `effects` will look for.
    async fn fetch_for_effects(&mut self, catalog: &Catalog, effects: &[Effect<'_>]) -> Result<()> {
        let mut stored = BTreeMap::<TableId, (&Table, Vec<Edit>)>::new();
        let mut referents = self.no_keys();
        for (at, effect) in effects.iter().enumerate() {
            match effect {
                Effect::Store(Batch { table, edits }) => {
                    let (_, all) = stored.entry(table.id).or_insert((table, Vec::new()));
                    all.extend(edits.iter().filter(|edit| edit.new.is_some()).cloned());
                }
                Effect::Check(table, edits) => {
                    for (edit, key) in edits.iter().cartesian_product(&table.foreign_keys) {
                        let wanted = self.checked_key(edit, key);
                        referents.add(referent(catalog, key), wanted, Need::Presence)?;
                    }
                }
                Effect::Strand(..) | Effect::Fail(_) => {}
            }
            pace(at).await;
        }
        for (table, edits) in stored.into_values() {
            self.fetch_for(table, &edits).await?;
        }
        self.fetch(referents).await
    }

    /// The referent that must exist when the checks of `edit` have their turn.
    ///
    /// A row that is written again has all its references checked, changed or not, because the checks
    /// of its earlier version are passed over. Those of a deferred key are not.
    fn checked_key(&self, edit: &Edit, key: &ForeignKey) -> Option<Key> {
        if key.skips_checks {
            return None;
        }
        if edit.rewrites.is_some() && !self.transaction.defers(key) {
            return Some(edit.new.as_ref()?.key(&key.columns)).filter(|key| !key.has_null());
        }
        edit.gains(&key.columns)
    }

    async fn check_referents(
        &mut self,
        catalog: &Catalog,
        table: &Table,
        edits: &[Edit],
    ) -> Result<()> {
        let keys = table.foreign_keys.iter().sorted_by_key(|key| key.ordinal);
        for (at, (edit, key)) in edits.iter().cartesian_product(keys).enumerate() {
            let index = referent(catalog, key);
            if let (Some(wanted), Some(row)) = (self.checked_key(edit, key), &edit.new)
                && self.holder(index, &wanted).is_none()
            {
                if self.transaction.defers(key) {
                    self.transaction.suspect((table.id, key), wanted, None)?;
                } else if self.is_latest(table, row) {
                    let parent = self.transaction.scope.table(index.table)?;
                    return Err(violation::orphan(table, key, (parent, index), row));
                }
            }
            pace(at).await;
        }
        Ok(())
    }

    /// Whether a `row` that was stored has been neither deleted nor written again, even with the same values.
    fn is_latest(&self, table: &Table, row: &Row) -> bool {
        let id = (table.id, row.key(&self.primary(table).columns));
        let latest = self.transaction.scope.overlay.get(&id).and_then(|it| it.after.as_ref());
        latest.is_some_and(|latest| std::ptr::eq(&latest[..], &row[..]))
    }
}

/// The events of `batches` in their order, and the foreign keys that those name by number.
async fn queue_events<'a>(
    catalog: &'a Catalog,
    batches: &'a [Batch],
) -> (Vec<Reference<'a>>, Vec<Events<'a>>) {
    let (mut references, mut events, mut numbers) = (Vec::new(), Vec::new(), HashMap::default());
    for Batch { table, edits } in batches {
        let numbers = numbers.entry(table.id).or_insert_with(|| {
            let first = references.len();
            references.extend(references_to(catalog, table));
            first..references.len()
        });
        // Row by row, a referrer that followed its parent to a key would move on with that key's
        // former holder. PostgreSQL refuses such a statement. Here its rows have their events together.
        let indexes = references[numbers.clone()].iter().map(|it| it.index);
        let is_one = edits.len() > 1
            && indexes.unique_by(|index| index.id).any(|index| takes_early(edits, index));
        for edits in edits.chunks(if is_one { edits.len() } else { 1 }) {
            events.push(Events { table, edits, numbers: numbers.clone() });
            pace(events.len()).await;
        }
    }
    (references, events)
}

/// Whether one of `edits` takes a key of `index` that only a later one gives up.
fn takes_early(edits: &[Edit], index: &Index) -> bool {
    let mut taken = HashSet::default();
    edits.iter().any(|edit| {
        let is_taken = !taken.is_empty()
            && edit.disturbs(&index.columns).is_some_and(|key| taken.contains(&key));
        taken.extend(edit.gains(&index.columns));
        is_taken
    })
}

/// The foreign keys that refer to `parent`, oldest first.
pub(super) fn references_to<'a>(catalog: &'a Catalog, parent: &'a Table) -> Vec<Reference<'a>> {
    let reference = |(child, key)| Reference { child, key, parent, index: referent(catalog, key) };
    let references = catalog
        .foreign_keys()
        .map(reference)
        .filter(|it| it.index.table == parent.id && !it.key.skips_actions);
    references.sorted_by_key(|it| it.key.ordinal).collect()
}

/// Whether `edits` give up a key that a foreign key can refer to.
fn loses_referent(catalog: &Catalog, table: &Table, edits: &[Edit]) -> bool {
    catalog.indexes_of(table.id).iter().filter(|index| index.unique).any(|index| {
        edits.iter().any(|edit| edit.disturbs(&index.columns).is_some())
            && catalog.foreign_keys().any(|(_, key)| key.references == index.id)
    })
}

fn referent<'a>(catalog: &'a Catalog, key: &ForeignKey) -> &'a Index {
    catalog.index(key.references).expect("a foreign key has a referent")
}

/// A `value` of one column, as another would store it: rounded, or refused if it does not fit.
fn assigned(value: &Value, from: &Column, to: &Column) -> Result<Value> {
    let value = (Expr::Literal(value.clone()), from.ty.clone());
    let value = Resolver::default().cast(value, &to.ty, CastContext::Assignment)?;
    to.rounded(value).eval(&[], &Context::default())
}

fn still_referenced(Reference { child, key, parent, index }: Reference, row: &Row) -> Error {
    violation::still_referenced((parent, index), (child, key), row)
}
