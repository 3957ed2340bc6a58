//! Upqueries: the rows of a materialization's holes, computed from its sources at one position.
//!
//! An upquery follows a [`Route`](weir_plan::Route) down to the indexes on disk, for many keys at once. It reads
//! only through the [`Snapshot`](weir_exec::Snapshot) that it is given, so its rows are exact there. It takes what
//! cells have on the way, and keeps nothing itself.
//!
//! Trouble is one key's. A key that costs more than its caller allows is [`Heavy`](Outcome::Heavy), one for which an
//! expression fails has [`Failed`](Outcome::Failed), and the rest of the batch goes on.

mod allowance;
mod best;
mod either;
mod extremes;
mod fan_out;
mod feed;
mod groups;
mod head;
mod helpers;
mod in_place;
mod index;
mod join;
mod limits;
mod open;
mod outcome;
mod pairs;
mod recipe;
mod replay;
mod routes;
mod scatter;
mod select;
mod transaction;
mod whole;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::RwLock;
use weir_exec::{Materializations, Page, Snapshot, Sources, Uncommitted};
use weir_plan::{Catalog, Derivation, Heads, Lookup, Prefix, Range, Target};
use weir_types::{Budget, Key, Result, Row, TableId};

pub use self::helpers::{Helpers, Reduced, Task};
use self::in_place::Shortcut;
use self::limits::MAX_CATALOGS;
pub(crate) use self::limits::MAX_WHOLE_ROWS;
pub use self::outcome::Outcome;
use self::replay::{Probe, Replay, Reuse};
use self::routes::Routes;

/// A worker's routes, for the latest few versions of the catalog that it has used.
#[derive(Default)]
pub struct Upqueries(RwLock<VecDeque<Arc<Routes>>>);

impl Upqueries {
    /// Prepares for upqueries of `snapshot`, whose catalog is `catalog`. Their rows are held on `budget`.
    pub fn over<'a>(
        &self,
        catalog: &'a Arc<Catalog>,
        snapshot: &'a dyn Snapshot,
        budget: &'a Budget,
    ) -> Upquerier<'a> {
        let routes = self.routes(catalog);
        Upquerier { routes, sources: Sources { catalog, snapshot, budget }, helpers: None }
    }

    /// The key that the upquery of `range` looks up first. If it reads every shard, one that stands for the range.
    pub(crate) fn first_key(&self, catalog: &Arc<Catalog>, range: &Range) -> Key {
        self.routes(catalog).first_key(range)
    }

    /// The way to compute keys like `heads` [in place](in_place), if they are of a materialization and there is one.
    pub(crate) fn shortcut(&self, catalog: &Arc<Catalog>, heads: Heads) -> Option<Arc<Shortcut>> {
        let columns = heads.keys.first()?.columns().count();
        self.routes(catalog).shortcut(heads.index, columns)
    }

    fn routes(&self, catalog: &Arc<Catalog>) -> Arc<Routes> {
        let find = |known: &VecDeque<Arc<Routes>>| {
            known.iter().find(|routes| Arc::ptr_eq(&routes.catalog, catalog)).cloned()
        };
        let known = find(&self.0.read());
        known.unwrap_or_else(|| {
            let mut known = self.0.write();
            find(&known).unwrap_or_else(|| {
                known.truncate(MAX_CATALOGS - 1);
                known.push_front(Arc::new(Routes::new(catalog.clone())));
                known[0].clone()
            })
        })
    }
}

/// Makes upqueries of one snapshot. Each method takes the most that one key may cost, if there is a limit. It fails
/// only if the snapshot does, or there is no memory.
pub struct Upquerier<'a> {
    routes: Arc<Routes>,
    sources: Sources<'a>,
    helpers: Option<&'a dyn Helpers>,
}

/// What the parts of one call share.
#[derive(Clone, Copy)]
struct Upquery<'a> {
    routes: &'a Routes,
    sources: Sources<'a>,
    transaction: Option<&'a Uncommitted>,
    helpers: Option<&'a dyn Helpers>,
}

impl<'a> Upquery<'a> {
    fn replay(self, keys: usize, max_cost: Option<u64>) -> Replay<'a> {
        Replay::new(self.sources, self.transaction, self.helpers, keys, max_cost)
    }

    async fn heads(self, ranges: &[Range], max_cost: Option<u64>) -> Result<Vec<Outcome<Prefix>>> {
        let kind = |range: &Range| (range.index, range.key.columns().count());
        by_kind(ranges, kind, |ranges| async move {
            let heads = self.routes.heads(ranges[0]);
            let outcomes = self.heads_alike(&heads, ranges, max_cost).await?;
            outcomes.iter().for_each(|outcome| heads.note_cost(outcome));
            Ok(outcomes)
        })
        .await
    }

    /// Those that can be are computed in place.
    async fn heads_alike(
        self,
        heads: &routes::Heads,
        mut ranges: Vec<&Range>,
        max_cost: Option<u64>,
    ) -> Result<Vec<Outcome<Prefix>>> {
        let (Sources { snapshot, budget, .. }, mut done) = (self.sources, vec![None; ranges.len()]);
        if let Some(shortcut) = &heads.shortcut
            && self.transaction.is_none()
            && ranges.iter().all(|range| range.bounds.is_none())
        {
            let most = max_cost.unwrap_or(u64::MAX);
            let mut take = |at: usize, value, cost| done[at] = Some(Outcome::Done { value, cost });
            shortcut.compute(
                (&mut |it, take| snapshot.lend(it, take), budget),
                &ranges,
                most,
                &mut take,
            );
        }
        let mut is_done = done.iter().map(Option::is_some);
        ranges.retain(|_| is_done.next() == Some(false));
        let mut rest = match ranges.is_empty() {
            true => Vec::new().into_iter(),
            false => Box::pin(heads.compute(self, ranges, max_cost)).await?.into_iter(),
        };
        Ok(done.into_iter().filter_map(|outcome| outcome.or_else(|| rest.next())).collect())
    }
}

/// Answers all `questions` at once, those of each kind in one batch.
pub(crate) async fn by_kind<'q, Q, K: Ord, A, F: Future<Output = Result<Vec<A>>>>(
    questions: &'q [Q],
    kind: impl Fn(&Q) -> K,
    answer: impl Fn(Vec<&'q Q>) -> F,
) -> Result<Vec<A>> {
    let mut kinds = BTreeMap::<K, Vec<usize>>::new();
    questions.iter().enumerate().for_each(|(at, it)| kinds.entry(kind(it)).or_default().push(at));
    if kinds.len() == 1 {
        return answer(questions.iter().collect()).await;
    }
    let mut batches = Vec::new();
    for places in kinds.values() {
        batches.push(answer(places.iter().map(|&at| &questions[at]).collect()));
    }
    let answers = try_join_all(batches).await?.into_iter().flatten();
    let mut placed = Vec::from_iter(kinds.into_values().flatten().zip(answers));
    placed.sort_unstable_by_key(|(at, _)| *at);
    Ok(placed.into_iter().map(|(_, answer)| answer).collect())
}

impl<'a> Upquerier<'a> {
    fn upquery(&self) -> Upquery<'_> {
        Upquery {
            routes: &self.routes,
            sources: self.sources,
            transaction: None,
            helpers: self.helpers,
        }
    }

    /// The same, with long keys [scattered](scatter) over `helpers`.
    pub(crate) fn with(self, helpers: &'a dyn Helpers) -> Upquerier<'a> {
        Upquerier { helpers: Some(helpers), ..self }
    }

    /// What keys like that of `range` have lately cost, or nothing if one is a single lookup.
    pub(crate) fn usual_cost(&self, range: &Range) -> u64 {
        self.routes.heads(range).usual_cost()
    }

    /// Counts towards that a key which was computed elsewhere.
    pub(crate) fn note_cost(&self, range: &Range, outcome: &Outcome<Prefix>) {
        self.routes.heads(range).note_cost(outcome);
    }

    fn derivation(&self, table: TableId) -> Option<&'a Derivation> {
        self.sources.catalog.table(table)?.derivation.as_deref()
    }

    /// The first rows of each of `ranges`, which are of materializations.
    pub async fn heads(
        &self,
        ranges: &[Range],
        max_cost: Option<u64>,
    ) -> Result<Vec<Outcome<Prefix>>> {
        self.upquery().heads(ranges, max_cost).await
    }

    /// For each of `keys`, all the rows of `table` that have it in `columns`, in no order.
    pub async fn find(
        &self,
        (table, columns): (TableId, &[usize]),
        keys: &[Key],
        max_cost: Option<u64>,
    ) -> Result<Vec<Outcome<Vec<Row>>>> {
        let (replay, mut lease) =
            (self.upquery().replay(keys.len(), max_cost), self.sources.budget.lease());
        let probes =
            keys.iter().enumerate().map(|(at, key)| Probe::new(at, key.values())).collect();
        // Its caller may be the operator that an owner would wait for.
        let mut found = replay.open_as(&self.routes.route(table, columns), probes, Reuse::Cells);
        let mut rows = vec![Vec::new(); keys.len()];
        while let Some(pieces) = found.next(&replay).await? {
            lease.grow(pieces.iter().map(|piece| piece.found.heap_size()).sum())?;
            pieces
                .into_iter()
                .for_each(|mut piece| rows[piece.probe].append(&mut piece.found.rows));
        }
        Ok(rows.into_iter().enumerate().map(|(at, rows)| replay.outcome(at, rows)).collect())
    }

    /// The row of `table` with each primary key, if there is one.
    pub async fn rows(
        &self,
        table: TableId,
        keys: &[Key],
        max_cost: Option<u64>,
    ) -> Result<Vec<Outcome<Option<Row>>>> {
        let catalog = self.sources.catalog;
        let primary = catalog.primary_key(catalog.table(table).expect("it is read"));
        let found = self.find((table, &primary.columns), keys, max_cost).await?;
        Ok(found.into_iter().map(|rows| rows.map(|mut rows| rows.pop())).collect())
    }

    /// The rows of a join that refer to each of `keys` for their partner `nth`, whether or not that is there.
    pub async fn referrers(
        &self,
        table: TableId,
        nth: usize,
        keys: &[Key],
        max_cost: Option<u64>,
    ) -> Result<Vec<Outcome<Vec<Row>>>> {
        let (columns, null_safe) = match self.derivation(table) {
            Some(Derivation::Join(join)) => {
                (join.parts[nth].key.clone(), join.parts[nth].null_safe)
            }
            Some(Derivation::Pairs(pairs)) => {
                let start = nth * pairs.sides[0].key_columns;
                ((start..start + pairs.sides[nth].key_columns).collect(), false)
            }
            _ => unreachable!("it is a join"),
        };
        let may_match = |key: &Key| null_safe || !key.has_null();
        let sought = Vec::from_iter(keys.iter().filter(|key| may_match(key)).cloned());
        let mut found = self.find((table, &columns), &sought, max_cost).await?.into_iter();
        let none = || Outcome::Done { value: Vec::new(), cost: 0 };
        Ok(keys
            .iter()
            .map(|key| may_match(key).then(|| found.next()).flatten().unwrap_or_else(none))
            .collect())
    }
}

#[async_trait]
impl Materializations for Upqueries {
    async fn ranges(
        &self,
        sources: Sources<'_>,
        ranges: Vec<Range>,
        transaction: Option<&Uncommitted>,
    ) -> Result<Vec<Prefix>> {
        let over = self.over(sources.catalog, sources.snapshot, sources.budget);
        match transaction {
            Some(transaction) => over.upquery().within(transaction, ranges).await,
            None => {
                over.heads(&ranges, None).await?.into_iter().map(Outcome::into_result).collect()
            }
        }
    }

    async fn pages(
        &self,
        sources: Sources<'_>,
        lookups: Vec<(Lookup, Option<Bytes>)>,
    ) -> Result<Vec<Page>> {
        let over = self.over(sources.catalog, sources.snapshot, sources.budget);
        let upquery = over.upquery();
        by_kind(
            &lookups,
            |(lookup, _)| (lookup.index, matches!(lookup.target, Target::Shard(_))),
            |lookups| async move {
                let index = sources.catalog.index(lookups[0].0.index).expect("it is read");
                let table = sources.catalog.table(index.table).expect("an index has a table");
                match lookups[0].0.target {
                    Target::Shard(_) => upquery.pages_of_shards(table, &lookups).await,
                    _ => upquery.few_rows(table, &lookups).await,
                }
            },
        )
        .await
    }
}
