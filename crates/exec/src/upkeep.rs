//! Looks up what it takes to keep stored tables in step with a transaction, or with a build's corrections.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::sync::Arc;

use weir_derive::{Flow, MAX_REFERRERS, Stop, bytes_of};
use weir_expr::{Context, Expr};
use weir_plan::{
    Corrections, Derivation, Derived, Fact, Plan, Question, Range, Read, Top, WindowTime,
};
use weir_types::{
    Change, Error, IndexId, Key, Lease, PackedRow, Result, SqlState, TableId, aside, fuel,
};

use crate::Transaction;
use crate::limits::{
    DERIVED_ROW_FUEL, FIRST_LOOKAHEAD, FIRST_ROWS, ITEM_BYTES, ROUND_BYTES, UNCHARGED_UPKEEP_BYTES,
};
use crate::overlay::{Overlay, Version, fit_to_places};
use crate::scope::{Scope, Shared};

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

struct Answer {
    fact: Fact,
    /// What was read for it.
    reads: Vec<Read>,
    /// Whether the latest try at deriving the changes has gone by it.
    is_used: bool,
}

/// The answers so far.
struct Known {
    facts: BTreeMap<Question, Answer>,
    bytes: usize,
    /// What the latest flow has unpacked of them, and of the changes.
    unpacked_bytes: usize,
    lease: Lease,
}

impl Consequences {
    /// About what they add to a submission, at the most.
    pub fn bytes(&self) -> usize {
        let fact = |(question, fact): &(Question, Fact)| {
            let (Question::Row(_, key) | Question::Referrers(.., key) | Question::Extreme(.., key)) =
                question;
            let answer = match fact {
                Fact::Row(row) => row.as_ref().map_or(0, |row| row.as_bytes().len()),
                Fact::Referrers(keys) => keys.iter().map(|key| key.as_bytes().len() + 4).sum(),
                Fact::Extreme(value) => value.heap_size(),
            };
            ITEM_BYTES + key.as_bytes().len() + answer
        };
        let facts: usize = self.derived.facts.iter().map(fact).sum();
        facts + submitted_bytes(&self.derived.changes, &self.reads)
    }
}

/// About what some changes and reads take in a submission, at the most.
pub fn submitted_bytes(changes: &[Change], reads: &[Read]) -> usize {
    let key_bytes = |read: &Read| match read {
        Read::Key(_, key) | Read::Presence(_, key) => key.as_bytes().len(),
        Read::Range(_, key, range) => key.as_bytes().len() + range.size(),
        Read::Table(_) | Read::Schema(_) => 0,
    };
    let contents = changes.iter().map(bytes_of).chain(reads.iter().map(key_bytes));
    contents.map(|bytes| ITEM_BYTES + bytes).sum()
}

impl Known {
    fn insert(&mut self, question: Question, (fact, reads): (Fact, Vec<Read>)) {
        let (Question::Row(_, key) | Question::Referrers(.., key) | Question::Extreme(.., key)) =
            &question;
        // The question is also kept by the flow, and the nodes of a tree can be half empty.
        self.bytes += 2 * (size_of::<(Question, Question, Answer)>() + key.heap_size());
        self.bytes += match &fact {
            Fact::Row(row) => row.as_ref().map_or(0, |row| row.as_bytes().len()),
            Fact::Referrers(keys) => {
                keys.iter().map(|key| size_of::<Key>() + key.heap_size()).sum()
            }
            Fact::Extreme(value) => value.heap_size(),
        };
        self.facts.insert(question, Answer { fact, reads, is_used: false });
    }

    /// Leases the memory of the answers, and of the changes that have been `derived` from them.
    fn charge(&mut self, derived: &[Change]) -> Result<()> {
        let derived = size_of_val(derived) + derived.iter().map(bytes_of).sum::<usize>();
        let bytes = self.bytes + self.unpacked_bytes + derived;
        self.lease.resize(bytes.saturating_sub(UNCHARGED_UPKEEP_BYTES))
    }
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
        let time = WindowTime::at(self.scope.shared.snapshot.window_time());
        self.derive((changes, corrections, time), Vec::new(), backfilled).await
    }

    /// Likewise for a move of the `time` as well, and with some tables known to be `unfit`.
    pub(crate) async fn derive(
        &self,
        (changes, corrections, time): (&[Change], Option<Corrections>, WindowTime),
        unfit: Vec<TableId>,
        backfilled: &[IndexId],
    ) -> Result<Consequences> {
        let (Shared { stored, budget, .. }, is_build) =
            (&*self.scope.shared, corrections.is_some());
        let mut known =
            Known { facts: BTreeMap::new(), bytes: 0, unpacked_bytes: 0, lease: budget.lease() };
        let times = WindowTime { crossing: Vec::new(), ..time };
        match self.work_out((changes, corrections, time), unfit, backfilled, &mut known).await {
            // A build can wait for memory. A write must not fail for what only its views need, and the
            // window time must not stop.
            Err(error)
                if !is_build
                    && (error.code == SqlState::OUT_OF_MEMORY || is_about_rows(&error)) =>
            {
                let mut suspension = self.suspension(changes);
                let windows = stored.windows().map(|(id, ..)| id);
                suspension
                    .unfit
                    .extend(windows.filter(|&id| times.is_move() && stored.is_maintained(id)));
                suspension.derived.time = times;
                Ok(suspension)
            }
            outcome => outcome,
        }
    }

    /// Suspends the stored tables that `changes` are beneath, rather than follow them.
    pub fn suspension(&self, changes: &[Change]) -> Consequences {
        let Shared { stored, budget, .. } = &*self.scope.shared;
        let above = changes.iter().flat_map(|change| stored.derived_from(change.table));
        let (unfit, (derived, reads)) = (BTreeSet::from_iter(above.copied()), Default::default());
        Consequences { derived, reads, unfit: Vec::from_iter(unfit), lease: budget.lease() }
    }

    async fn work_out(
        &self,
        (changes, mut corrections, time): (&[Change], Option<Corrections>, WindowTime),
        mut unfit: Vec<TableId>,
        backfilled: &[IndexId],
        known: &mut Known,
    ) -> Result<Consequences> {
        let catalog = &self.scope.shared.stored;
        let rows =
            changes.len() + time.crossing.len() + corrections.as_ref().map_or(0, |c| c.rows.len());
        let mut is_long = rows as u64 * DERIVED_ROW_FUEL > fuel::SLICE;
        loop {
            known.facts.values_mut().for_each(|answer| answer.is_used = false);
            // It cannot lease as it goes, so it is given what is free now, and leases that when it stops.
            let free = self.scope.shared.budget.available();
            let room = known.unpacked_bytes + free.saturating_add(UNCHARGED_UPKEEP_BYTES) / 2;
            let begin = || Flow::new(catalog, (changes, corrections.as_ref(), &time), room);
            let flow = if is_long { aside::run(begin).await } else { begin() };
            let Some(changes) =
                self.complete((flow, &mut is_long), &mut unfit, backfilled, known).await?
            else {
                continue;
            };
            // A row that is right stays right, so the log need not hear of it.
            if corrections.as_mut().is_some_and(|c| keep_effective(c, &changes, catalog)) {
                continue;
            }
            known.unpacked_bytes = 0;
            known.charge(&changes)?;
            let lease = replace(&mut known.lease, self.scope.shared.budget.lease());
            let (mut facts, mut reads) = (Vec::with_capacity(known.facts.len()), Vec::new());
            for (question, mut answer) in take(&mut known.facts) {
                if answer.is_used {
                    facts.push((question, answer.fact));
                    reads.append(&mut answer.reads);
                }
            }
            let derived = Derived { corrections, time, facts, changes };
            return Ok(Consequences { derived, reads, unfit, lease });
        }
    }

    /// Answers the questions of `flow` until it has all the changes. Gives `None` if it finds more tables
    /// to be `unfit`, or that the flow `is_long` or is full: it must then start again, without them, aside or with more room.
    async fn complete(
        &self,
        (mut flow, is_long): (Flow<'_>, &mut bool),
        unfit: &mut Vec<TableId>,
        backfilled: &[IndexId],
        known: &mut Known,
    ) -> Result<Option<Vec<Change>>> {
        let known_unfit = unfit.len();
        while unfit.len() == known_unfit {
            self.scope.shared.yield_if_due().await;
            let mut unanswered = BTreeSet::new();
            let mut facts = |question: &Question| loop {
                if let Some(answer) = known.facts.get_mut(question) {
                    answer.is_used = true;
                    return Some(answer.fact.clone());
                }
                let Some(fact) = self.fact_at_hand(question) else {
                    unanswered.insert(question.clone());
                    return None;
                };
                known.insert(question.clone(), (fact, Vec::new()));
            };
            let advance = || self.scope.shared.metered(|| Ok(flow.advance(unfit, &mut facts)));
            let outcome = match *is_long {
                true => Some(aside::run(advance).await),
                false => fuel::attempt(fuel::SLICE, advance),
            };
            let Some(outcome) = outcome else {
                *is_long = true;
                break;
            };
            known.unpacked_bytes = flow.unpacked_bytes();
            match outcome?.0 {
                Ok(()) => return Ok(Some(flow.derived)),
                Err(Stop::Unfit(table)) => unfit.push(table),
                Err(Stop::Full) => return known.charge(&[]).map(|()| None),
                Err(Stop::Unanswered) => {
                    known.charge(&[])?;
                    let overlay = self.overlay_for(&unanswered, &flow.derived);
                    let search = self.look_up(unanswered, known, (&overlay, backfilled));
                    unfit.extend(Box::pin(search).await?);
                }
            }
        }
        Ok(None)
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
            Arc::make_mut(&mut overlay).adapt(&self.scope.catalog, catalog, fit_to_places);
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
            Arc::make_mut(&mut overlay).set(catalog, id, Some(Version { before, after, nth: 0 }));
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
                let given = columns.into_iter().zip(key.values());
                let (columns, values): (Vec<_>, Vec<_>) =
                    given.filter_map(|(column, value)| Some((column?, value))).unzip();
                let keys = pinned(holder, &columns, &Key::of(&values))?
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
        let planned = scope.plan(&plan, &[], &Context::default()).await?;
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
