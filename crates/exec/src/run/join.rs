//! Joins. One side streams through, and its partners are held in a hash table: either those of one
//! batch, found through an index, or all of the other side.

use std::sync::Arc;

use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::sync::OnceCell;
use weir_plan::JoinKind;
use weir_types::{HashMap, Key, Lease, Result, Row, Value};

use super::{BATCH_ROWS, Batches, Probe, sparse_batches};
use crate::scope::Scope;
use crate::step::{Join, Method, Step};

/// Rows of a join's other side, by their key.
pub(crate) struct Partners {
    rows: HashMap<Key, Vec<Row>>,
    lease: Lease,
}

impl Partners {
    fn none(scope: &Scope) -> Partners {
        Partners { rows: HashMap::default(), lease: scope.shared.budget.lease() }
    }

    async fn gather(join: &Join, scope: &Scope, probe: Probe) -> Result<Arc<Partners>> {
        let mut partners = Partners::none(scope);
        let one_is_enough = !join.kind.keeps_right() && join.residual.is_none();
        let mut input = super::run(&join.other, scope, probe);
        while let Some(rows) = input.try_next().await? {
            for row in rows {
                let same_key = partners.rows.entry(row.key(&join.other_key)).or_default();
                if same_key.is_empty() {
                    partners.lease.grow(size_of::<(Key, Vec<Row>, [Row; 4])>())?;
                } else if one_is_enough {
                    continue;
                }
                partners.lease.hold(std::slice::from_ref(&row))?;
                same_key.push(row);
            }
            if one_is_enough && join.other_key.is_empty() && !partners.rows.is_empty() {
                break;
            }
        }
        Ok(Arc::new(partners))
    }
}

pub(super) fn run<'a>(join: &'a Join, scope: &'a Scope, probe: Probe) -> Batches<'a> {
    let gathered = Arc::new(OnceCell::new());
    let mut driver = super::run(&join.driver, scope, probe.clone());
    if let Some(left) = &join.whole_left {
        driver = unless_unreached(driver, left, scope);
    }
    let split = |rows: Vec<Row>| {
        let chunks = rows.into_iter().chunks(BATCH_ROWS);
        let chunks: Vec<Result<Vec<Row>>> = chunks.into_iter().map(|c| Ok(c.collect())).collect();
        stream::iter(chunks)
    };
    let pair_up = move |rows: Vec<Row>| {
        let (gathered, probe) = (gathered.clone(), probe.clone());
        async move {
            let gather = || Partners::gather(join, scope, probe);
            let partners = match &join.method {
                Method::Keep(kept) => kept.get_or_try_init(gather).await?.clone(),
                Method::Gather => gathered.get_or_try_init(gather).await?.clone(),
                Method::Probe => {
                    let seeking = rows.iter().filter(|row| can_match(join, row)).cloned().collect();
                    Partners::gather(join, scope, Some(seeking)).await?
                }
            };
            let pairs = Pairs { join, scope, partners, rows: rows.into_iter(), current: None };
            Ok(sparse_batches(pairs, scope))
        }
    };
    driver.map_ok(split).try_flatten().and_then(pair_up).try_flatten().boxed()
}

/// `right`, ending quietly at a row that fails if `left` has no rows. A subquery that drives its
/// join is computed first, though as the query is written no row may reach it.
fn unless_unreached<'a>(right: Batches<'a>, left: &'a Step, scope: &'a Scope) -> Batches<'a> {
    let next = move |mut right: Batches<'a>| async move {
        match right.try_next().await {
            Err(error) if matches!(&error.code.to_string()[..2], "21" | "22") => {
                let all_empty =
                    super::run(left, scope, None).try_all(|rows| ready(rows.is_empty()));
                if all_empty.await? { Ok(None) } else { Err(error) }
            }
            batch => Ok(batch?.map(|batch| (batch, right))),
        }
    };
    stream::try_unfold(right, next).boxed()
}

fn can_match(join: &Join, row: &Row) -> bool {
    join.not_null.iter().all(|&column| !row[column].is_null())
}

/// Tries one pair at a time, so that a row with a million partners still comes out in batches.
struct Pairs<'a> {
    join: &'a Join,
    scope: &'a Scope,
    partners: Arc<Partners>,
    rows: std::vec::IntoIter<Row>,
    current: Option<Seeker>,
}

/// A row of the driver, part of the way through its partners.
struct Seeker {
    row: Row,
    key: Option<Key>,
    tried: usize,
    matched: bool,
}

impl Iterator for Pairs<'_> {
    type Item = Result<Option<Row>>;

    fn next(&mut self) -> Option<Self::Item> {
        let seeker = self.current.take().or_else(|| {
            let row = self.rows.next()?;
            let key = can_match(self.join, &row).then(|| row.key(&self.join.driver_key));
            Some(Seeker { row, key, tried: 0, matched: false })
        })?;
        Some(self.try_next_partner(seeker))
    }
}

impl Pairs<'_> {
    fn try_next_partner(&mut self, mut seeker: Seeker) -> Result<Option<Row>> {
        let join = self.join;
        let candidates = seeker.key.as_ref().and_then(|key| self.partners.rows.get(key));
        let candidates = candidates.map_or(&[][..], Vec::as_slice);
        let Some(partner) = candidates.get(seeker.tried) else {
            let padding = std::iter::repeat_n(Value::Null, join.other_width);
            return Ok(match join.kind {
                JoinKind::Left => Some(seeker.row.iter().cloned().chain(padding).collect()),
                JoinKind::Anti => Some(seeker.row),
                JoinKind::Inner | JoinKind::Semi => None,
            });
        };
        let (left, right) =
            if join.swapped { (partner, &seeker.row) } else { (&seeker.row, partner) };
        let pair: Row = left.iter().chain(right.iter()).cloned().collect();
        let residual = join.residual.as_ref();
        let matches = residual.map_or(Ok(true), |test| test.holds(&pair, &self.scope.context()))?;
        if matches && !join.kind.keeps_right() {
            return Ok((join.kind == JoinKind::Semi).then_some(seeker.row));
        }
        seeker.tried += 1;
        seeker.matched |= matches;
        // Only a row that never matched comes back once more, to be dealt with as unmatched.
        if seeker.tried < candidates.len() || !seeker.matched {
            self.current = Some(seeker);
        }
        Ok(matches.then_some(pair))
    }
}
