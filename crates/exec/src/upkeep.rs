//! Looks up what it takes to keep stored tables in step with a transaction, and to build them.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::sync::Arc;

use bytes::Bytes;
use weir_dataflow::{MAX_REFERRERS, Stop, accumulated, bytes_of, derive, group_row, is_same_group};
use weir_expr::{Context, Expr};
use weir_plan::{
    Corrections, Derivation, Derived, Fact, Group, Groups, Lookup, Plan, Question, Range, Read,
    Reduce, Selection, Table, Target, Top,
};
use weir_types::{
    Change, Error, IndexId, Key, Lease, PackedRow, Result, Row, ShardId, SqlState, TableId, Value,
};

use crate::limits::{FIRST_LOOKAHEAD, FIRST_ROWS, ROUND_BYTES, UNCHARGED_UPKEEP_BYTES};
use crate::overlay::{Overlay, Version};
use crate::scope::{Scope, Shared};
use crate::slices::pace;
use crate::{Page, Snapshot, Transaction};

/// What some changes mean for the stored tables.
pub struct Consequences {
    /// Their changes, and the rows that those were worked out from.
    pub derived: Derived,
    /// What else was read, and must not have changed.
    pub reads: Vec<Read>,
    /// The stored tables that cannot follow, and must be suspended.
    pub unfit: Vec<TableId>,
    /// The memory of the rows in `derived`.
    pub lease: Lease,
}

/// The answers so far, each with what was read for it.
struct Known {
    facts: BTreeMap<Question, (Fact, Vec<Read>)>,
    bytes: usize,
    lease: Lease,
    /// Whether the lease could not be had.
    was_refused: bool,
}

impl Known {
    fn insert(&mut self, question: Question, (fact, reads): (Fact, Vec<Read>)) {
        let (Question::Row(_, key) | Question::Referrers(.., key) | Question::Extreme(.., key)) =
            &question;
        // The question is also in the set of those asked, and the nodes of a tree can be half empty.
        self.bytes += 2 * (size_of::<(Question, Question, Fact, Vec<Read>)>() + key.heap_size());
        self.bytes += match &fact {
            Fact::Row(row) => row.as_ref().map_or(0, |row| row.as_bytes().len()),
            Fact::Referrers(keys) => {
                keys.iter().map(|key| size_of::<Key>() + key.heap_size()).sum()
            }
            Fact::Extreme(value) => value.heap_size(),
        };
        self.facts.insert(question, (fact, reads));
    }

    /// Leases the memory of the answers, and of the changes that have been `derived` from them.
    fn charge(&mut self, derived: &[Change]) -> Result<()> {
        let derived = size_of_val(derived) + derived.iter().map(bytes_of).sum::<usize>();
        let bytes = (self.bytes + derived).saturating_sub(UNCHARGED_UPKEEP_BYTES);
        self.lease.resize(bytes).inspect_err(|_| self.was_refused = true)
    }
}

/// How far a pass over one shard of a stored table has come. It first looks at the rows that are there,
/// which may be wrong, and then at those of the source, which may be missing. The snapshot of its first
/// page must stay readable until its last.
#[derive(Clone, Default)]
pub struct Pass {
    /// The snapshot at which both are listed, and the index of the source there. At two snapshots, a group
    /// that lost its rows in between could be in neither list.
    listing: Option<(Arc<dyn Snapshot>, IndexId)>,
    is_at_source: bool,
    resume: Option<Bytes>,
    /// The last value of the first column that was looked at. Its rows may go on into the next page.
    last: Option<Key>,
}

impl Transaction {
    /// The consequences of `changes`, which are the transaction's own, or of a build's `corrections`.
    /// The indexes that are `backfilled` may be used, though they are not ready.
    pub async fn consequences(
        &self,
        changes: &[Change],
        corrections: Option<Corrections>,
        backfilled: &[IndexId],
    ) -> Result<Consequences> {
        let (Shared { stored, budget, .. }, is_write) =
            (&*self.scope.shared, corrections.is_none());
        let mut known =
            Known { facts: BTreeMap::new(), bytes: 0, lease: budget.lease(), was_refused: false };
        match self.work_out(changes, corrections, backfilled, &mut known).await {
            // A build can wait for memory. A write must not fail for what only its views need.
            Err(_) if is_write && known.was_refused => {
                let above = changes.iter().flat_map(|change| stored.derived_from(change.table));
                let unfit = Vec::from_iter(BTreeSet::from_iter(above.copied()));
                let (derived, reads) = Default::default();
                Ok(Consequences { derived, reads, unfit, lease: budget.lease() })
            }
            outcome => outcome,
        }
    }

    async fn work_out(
        &self,
        changes: &[Change],
        mut corrections: Option<Corrections>,
        backfilled: &[IndexId],
        known: &mut Known,
    ) -> Result<Consequences> {
        let (catalog, mut unfit) = (&self.scope.shared.stored, Vec::new());
        loop {
            let mut asked = BTreeSet::new();
            let mut facts = |question: &Question| {
                asked.insert(question.clone());
                if !known.facts.contains_key(question) {
                    known.insert(question.clone(), (self.fact_at_hand(question)?, Vec::new()));
                }
                Some(known.facts[question].0.clone())
            };
            let work = || Ok(derive(catalog, (changes, corrections.as_ref()), &unfit, &mut facts));
            match self.scope.shared.metered(work)?.0 {
                Err(Stop::Unfit(table)) => unfit.push(table),
                Err(Stop::Unanswered(derived)) => {
                    asked.retain(|question| !known.facts.contains_key(question));
                    let overlay = self.overlay_for(&asked, &derived);
                    let search = self.look_up(asked, known, (&overlay, backfilled));
                    unfit.extend(Box::pin(search).await?);
                }
                // A row that is right stays right, so the log need not hear of it.
                Ok(changes)
                    if corrections
                        .as_mut()
                        .is_some_and(|c| keep_effective(c, &changes, catalog)) => {}
                Ok(changes) => {
                    known.charge(&changes)?;
                    let lease = replace(&mut known.lease, self.scope.shared.budget.lease());
                    let (mut facts, mut reads) = (Vec::new(), Vec::new());
                    for (question, (fact, mut read)) in
                        take(&mut known.facts).into_iter().filter(|(q, _)| asked.contains(q))
                    {
                        facts.push((question, fact));
                        reads.append(&mut read);
                    }
                    return Ok(Consequences {
                        derived: Derived { corrections, facts, changes },
                        reads,
                        unfit,
                        lease,
                    });
                }
            }
            self.scope.shared.yield_if_due().await;
        }
    }

    fn range_of_row(&self, question: &Question) -> Option<Range> {
        let Question::Row(table, key) = question else { return None };
        Some(Range::head(self.scope.shared.stored.table(*table)?.primary, key.clone(), 1))
    }

    fn fact_at_hand(&self, question: &Question) -> Option<Fact> {
        self.scope.shared.snapshot.at_hand(&self.range_of_row(question)?).map(row_fact)
    }

    /// The writes that the answers to `questions` must see: the transaction's own, and those of the
    /// `derived` changes that are to a stored table in which a `min` or a `max` is sought.
    fn overlay_for(&self, questions: &BTreeSet<Question>, derived: &[Change]) -> Arc<Overlay> {
        let (catalog, mut overlay) = (&self.scope.shared.stored, self.scope.overlay.clone());
        // The overlay is indexed by the transaction's own catalog.
        let is_searched = questions.iter().any(|question| !matches!(question, Question::Row(..)));
        if is_searched && !Arc::ptr_eq(catalog, &self.scope.catalog) {
            Arc::make_mut(&mut overlay).adapt(catalog);
        }
        let sources = BTreeSet::from_iter(questions.iter().filter_map(|question| {
            let Question::Extreme(id, ..) = question else { return None };
            Some(catalog.table(*id)?.derivation.as_ref()?.sources()[0])
        }));
        for change in derived.iter().filter(|change| sources.contains(&change.table)) {
            let table = catalog.table(change.table).expect("a stored table's sources exist");
            let [before, after] =
                [&change.before, &change.after].map(|row| row.as_ref().map(PackedRow::unpack));
            let row = before.as_ref().or(after.as_ref()).expect("a change has a row");
            let id = (table.id, row.key(&catalog.primary_key(table).columns));
            Arc::make_mut(&mut overlay).set(
                catalog,
                id,
                Some(Version { before, after, moved_from: None }),
            );
        }
        overlay
    }

    /// Adds the answers to `known`. Gives the stored tables for which one could not be computed.
    async fn look_up(
        &self,
        questions: BTreeSet<Question>,
        known: &mut Known,
        (overlay, backfilled): (&Arc<Overlay>, &[IndexId]),
    ) -> Result<BTreeSet<TableId>> {
        let (rows, others): (Vec<_>, Vec<_>) =
            questions.into_iter().partition(|q| matches!(q, Question::Row(..)));
        let (mut rows, mut count) = (&rows[..], FIRST_ROWS);
        while !rows.is_empty() {
            let (round, before) =
                (rows.split_off(..count.min(rows.len())).expect("it is within"), known.bytes);
            let ranges = round.iter().filter_map(|question| self.range_of_row(question)).collect();
            for (question, prefix) in
                round.iter().zip(self.scope.shared.snapshot.ranges(ranges).await?)
            {
                known.insert(question.clone(), (row_fact(prefix), Vec::new()));
            }
            known.charge(&[])?;
            // Rows are counted only once they are here, so a round must not bring too many.
            count = (ROUND_BYTES * round.len() / (known.bytes - before).max(1)).max(1);
        }
        let mut unfit = BTreeSet::new();
        for batch in others.chunks(FIRST_LOOKAHEAD) {
            let answers = batch.iter().map(|question| self.answer(question, overlay, backfilled));
            let answers = futures::future::join_all(Vec::from_iter(answers)).await;
            for (question, answer) in batch.iter().zip(answers) {
                match (question, answer) {
                    // The table's filter fails on an older row, which its build has yet to meet.
                    (Question::Extreme(id, ..), Err(error)) if is_about_rows(&error) => {
                        unfit.insert(*id);
                    }
                    (_, answer) => known.insert(question.clone(), answer?),
                }
            }
            known.charge(&[])?;
        }
        Ok(unfit)
    }

    /// Answers a question that is not about one row, and says what it read for that.
    async fn answer(
        &self,
        question: &Question,
        overlay: &Arc<Overlay>,
        backfilled: &[IndexId],
    ) -> Result<(Fact, Vec<Read>)> {
        let Shared { snapshot, stored, budget, .. } = &*self.scope.shared;
        let mut shared = Shared::new(snapshot.clone(), stored.clone(), budget.clone(), true);
        shared.backfilled = backfilled.to_vec();
        let mut scope = Scope::new(shared);
        scope.overlay = overlay.clone();
        let pinned = |id: TableId, columns: &[usize], key: &Key| {
            let pin = |(&column, value)| Expr::Column(column).not_distinct(Expr::Literal(value));
            let rows = Plan::Table { id, width: scope.table(id)?.columns.len() };
            Ok::<_, Error>(rows.filter(Expr::and(columns.iter().zip(key.values()).map(pin))))
        };
        let (Question::Referrers(id, ..) | Question::Extreme(id, ..) | Question::Row(id, _)) =
            question;
        let table = scope.table(*id)?;
        let plan = match (question, table.derivation.as_deref()) {
            (Question::Referrers(_, nth, key), Some(Derivation::Join(join))) => {
                let limit = Some(Expr::literal(MAX_REFERRERS as i64 + 1));
                let (holder, columns) = join.referrers_in(*id, *nth, stored);
                let keys = pinned(holder, &columns, key)?
                    .select(stored.primary_key(scope.table(holder)?).columns.clone());
                keys.top_k(Top { limit, ..Top::default() })
            }
            (Question::Extreme(_, nth, key), Some(Derivation::Groups(groups))) => {
                let rows = groups
                    .filter
                    .iter()
                    .cloned()
                    .fold(pinned(groups.source, &groups.key_columns(), key)?, Plan::filter);
                rows.aggregate(Vec::new(), vec![groups.aggregates[*nth].clone()])
            }
            _ => unreachable!("{question:?} is not for a search of such a table"),
        };
        let planned = scope.plan(&plan, &[], &Context::default())?;
        let rows = planned.evaluate().collect(&mut budget.lease()).await?;
        let fact = match question {
            Question::Referrers(..) => {
                Fact::Referrers(rows.iter().map(|row| Key::of(row.iter())).collect())
            }
            _ => Fact::Extreme(rows[0][0].clone()),
        };
        let reads = scope.shared.reads.lock().list();
        Ok((fact, reads))
    }

    /// Takes a `pass` over one shard of a stored table a page further. Gives the rows that may be wrong,
    /// as [`Corrections`] has them, and the rest of the pass if there is any.
    pub async fn measure(
        &self,
        (id, shard): (TableId, ShardId),
        mut pass: Pass,
        backfilled: &[IndexId],
    ) -> Result<(Vec<Change>, Option<Pass>)> {
        let (catalog, table) = (&self.scope.catalog, self.scope.table(id)?);
        let derivation = table.derivation.as_deref().expect("it is a stored table");
        let source = self.scope.table(derivation.sources()[0])?;
        let is_complete =
            |index: &&Arc<weir_plan::Index>| index.ready || backfilled.contains(&index.id);
        let (index, columns) = match derivation {
            Derivation::Join(_) => (source.primary, catalog.primary_key(source).columns.clone()),
            Derivation::Groups(groups) => {
                let first = groups.key[0].as_column();
                let mut indexes = catalog.indexes_of(source.id).iter().filter(is_complete);
                match indexes.find(|index| Some(index.columns[0]) == first) {
                    Some(index) => (index.id, vec![index.columns[0]]),
                    // Each of its groups may have rows in any shard of the source, so one pass takes
                    // them all. But if other passes may have had an index, each keeps to its own shard.
                    None if shard == ShardId(0) || first.is_some() => {
                        let count = self.scope.shared.snapshot.shard_count();
                        let shards = (0..count).map(|n| Target::Shard(ShardId(n))).collect();
                        let mut wrong = self.errors(table, groups, source.primary, shards).await?;
                        wrong.retain(|Change { before, after, .. }| {
                            let is_own = |row: &PackedRow| row.key(&[0]).shard(count) == shard;
                            first.is_none() || before.iter().chain(after).any(is_own)
                        });
                        return Ok((wrong, None));
                    }
                    None => return Ok((Vec::new(), None)),
                }
            }
        };
        let (snapshot, of_source) =
            pass.listing.get_or_insert_with(|| (self.scope.shared.snapshot.clone(), index));
        let (listed, columns) = match pass.is_at_source {
            true => (*of_source, columns),
            false => (table.primary, Vec::from_iter(0..columns.len())),
        };
        let project = Some(columns.iter().copied().map(Expr::Column).collect());
        let reduce =
            Reduce::Aggregate { group: (0..columns.len()).collect(), aggregates: Vec::new() };
        let selection = Arc::new(Selection { filter: None, project, reduce });
        let lookup = Lookup { index: listed, target: Target::Shard(shard), selection };
        let Page { found, resume } =
            snapshot.pages(vec![(lookup, pass.resume)]).await?.swap_remove(0);
        let last = found.groups.last().map(Group::key).or(pass.last.clone());
        let rest = match resume {
            Some(_) => Some(Pass { resume, last, ..pass }),
            None if pass.is_at_source => None,
            None => Some(Pass { listing: pass.listing, is_at_source: true, ..Pass::default() }),
        };
        let keys = found.groups.into_iter().filter(|group| Some(group.key()) != pass.last);
        let wrong = match derivation {
            Derivation::Join(_) => keys
                .map(|key| Change {
                    table: id,
                    before: Some(PackedRow::pack(&key.columns)),
                    after: None,
                })
                .collect(),
            Derivation::Groups(groups) => {
                self.errors(table, groups, index, keys.map(|key| Target::Key(key.key())).collect())
                    .await?
            }
        };
        Ok((wrong, rest))
    }

    /// The stored groups within `targets` that may be wrong. Those find their rows in `index` of the source.
    async fn errors(
        &self,
        table: &Table,
        groups: &Groups,
        index: IndexId,
        targets: Vec<Target>,
    ) -> Result<Vec<Change>> {
        let linear = accumulated(groups);
        let read = Vec::from_iter(BTreeSet::from_iter(
            linear.iter().flat_map(|aggregate| aggregate.columns()),
        ));
        let project =
            groups.key.iter().cloned().chain(read.iter().copied().map(Expr::Column)).collect();
        let moved = |column| groups.key.len() + read.partition_point(|&known| known < column);
        let aggregates = linear.iter().map(|aggregate| aggregate.map_columns(moved)).collect();
        let reduce = Reduce::Aggregate { group: (0..groups.key.len()).collect(), aggregates };
        let counting =
            Arc::new(Selection { filter: groups.filter.clone(), project: Some(project), reduce });
        let lookups = |index, selection: Arc<Selection>| {
            Vec::from_iter(targets.iter().map(|target| Lookup {
                index,
                target: target.clone(),
                selection: selection.clone(),
            }))
        };

        let (mut both, mut lease) = (
            BTreeMap::<Key, (Option<Row>, Option<Group>)>::new(),
            self.scope.shared.budget.lease(),
        );
        let mut stored = self.scope.shared.pager(lookups(table.primary, Arc::default()));
        while let Some(found) = stored.next().await? {
            lease.hold(&found.rows)?;
            both.extend(
                found
                    .rows
                    .into_iter()
                    .map(|row| (Key::of(&row[..groups.key.len()]), (Some(row), None))),
            );
        }
        let mut counted = self.scope.shared.pager(lookups(index, counting));
        while let Some(found) = counted.next().await? {
            for group in found.groups {
                match &mut both.entry(group.key()).or_default().1 {
                    Some(known) => known.merge(group),
                    unknown => {
                        lease.grow(2 * (size_of::<(Key, Row, Group)>() + group.heap_size()))?;
                        *unknown = Some(group);
                    }
                }
            }
        }
        let (mut wrong, extremes) = (Vec::new(), groups.aggregates.len() - linear.len());
        for (at, (found, right)) in both.into_values().enumerate() {
            let right = right
                .map(|group| group_row(groups, &group, vec![Value::Null; extremes]))
                .transpose()?;
            // A `min` or a `max` is looked up when its row is corrected.
            if extremes > 0
                || !found
                    .as_ref()
                    .zip(right.as_ref())
                    .is_some_and(|(a, b)| is_same_group(groups, a, b))
            {
                let [before, after] = [found, right].map(|row| row.as_deref().map(PackedRow::pack));
                wrong.push(Change { table: table.id, before, after });
            }
            pace(at).await;
        }
        Ok(wrong)
    }
}

fn row_fact(prefix: weir_plan::Prefix) -> Fact {
    Fact::Row(prefix.rows.iter().next().map(|row| PackedRow::from_bytes(row.to_vec())))
}

/// Whether an expression failed, rather than the moment being bad.
fn is_about_rows(error: &Error) -> bool {
    let passing = [
        SqlState::CANNOT_CONNECT_NOW,
        SqlState::SNAPSHOT_TOO_OLD,
        SqlState::OUT_OF_MEMORY,
        SqlState::QUERY_CANCELED,
    ];
    !passing.contains(&error.code)
}

/// Keeps only the corrections that led to one of `changes`, and says whether any went.
fn keep_effective(
    corrections: &mut Corrections,
    changes: &[Change],
    catalog: &weir_plan::Catalog,
) -> bool {
    let primary =
        &catalog.primary_key(catalog.table(corrections.table).expect("it is being built")).columns;
    let key = |change: &Change| {
        change.before.as_ref().or(change.after.as_ref()).map(|row| row.key(primary))
    };
    let changed = BTreeSet::from_iter(
        changes.iter().filter(|change| change.table == corrections.table).map(key),
    );
    let count = corrections.rows.len();
    corrections.rows.retain(|row| changed.contains(&key(row)));
    corrections.rows.len() < count
}
