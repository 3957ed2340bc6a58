//! The end of every route: lookups in an index on disk.
//!
//! A replica applies the selection, so a group is sent as its aggregates and never as its rows. That is done here
//! instead if all the rows are at hand, or if a transaction has written to the table.

use std::collections::VecDeque;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use smallvec::SmallVec;
use weir_exec::Uncommitted;
use weir_plan::{Access, Derivation, Found, Heads, Lookup, Route, Selection, Target, Way};
use weir_types::{Key, Lease, PackedRows, Result, Row, ShardId, Value, blocking};

use super::helpers::Portion;
use super::limits::{
    FIRST_SHARDS, LEAST_SORTED_LOOKUPS, LENT_ROWS, LOOKUP_COST, MAX_LOOKUPS, ROUND_BYTES,
};
use super::replay::{Lane, Piece, Pieces, Probe, Replay, pinned, select, selection_of};

pub(super) struct Lookups {
    route: Arc<Route>,
    /// The lookups whose rows were all at hand, with those rows.
    cached: Vec<(Unread, PackedRows)>,
    unread: VecDeque<Unread>,
    /// Whether the transaction has written to the table, and so needs whole rows.
    is_written: bool,
    at_once: usize,
    lease: Lease,
}

struct Unread {
    id: usize,
    probe: usize,
    owner: usize,
    target: Target,
    selection: Arc<Selection>,
    resume: Option<Bytes>,
}

fn access_of(route: &Route) -> &Access {
    let Way::Index(access) = &route.way else { unreachable!("it reads an index") };
    access
}

impl Lookups {
    pub fn new(route: Arc<Route>, probes: Vec<Probe>, replay: &Replay) -> Lookups {
        let (access, snapshot) = (access_of(&route), replay.sources.snapshot);
        let (selection, shards) = (selection_of(&route, replay.sources), snapshot.shard_count());
        let (mut keyed, mut unread) = (Vec::with_capacity(probes.len()), VecDeque::new());
        let mut keys = SmallVec::<[Key; 8]>::new();
        for (probe, Probe { owner, values, portion }) in probes.into_iter().enumerate() {
            let key = access.key_for(&values);
            replay.transaction.inspect(|transaction| transaction.record(access.index, &key));
            let untested = access.untested.iter().map(|&pin| (&route.pins[pin], &values[pin]));
            let selection = pinned(&selection, untested);
            let lookup = |id, target| Unread {
                id,
                probe,
                owner,
                target,
                selection: selection.clone(),
                resume: None,
            };
            if key.is_empty() {
                for shard in (0..shards).map(ShardId).filter(|&shard| portion.has(shard)) {
                    replay.charge(owner, LOOKUP_COST);
                    unread.push_back(lookup(keyed.len() + unread.len(), Target::Shard(shard)));
                }
                continue;
            }
            if matches!(portion, Portion::Shard(shard) if shard != key.shard(shards)) {
                continue;
            }
            keys.push(key.clone());
            keyed.push(Some(lookup(keyed.len() + unread.len(), Target::Key(key))));
        }
        let mut cached = Vec::new();
        let heads = Heads { first_rows: LENT_ROWS, ..Heads::new(access.index, &keys, usize::MAX) };
        snapshot.lend(heads, &mut |nth, head| {
            if let Some(lookup) = keyed[nth].take_if(|_| head.is_complete) {
                replay.charge(lookup.owner, 1 + head.rows.len() as u64);
                cached.push((lookup, head.rows.kept()));
            }
        });
        unread
            .extend(keyed.into_iter().flatten().inspect(|it| replay.charge(it.owner, LOOKUP_COST)));
        if unread.len() >= LEAST_SORTED_LOOKUPS {
            // In this order a round goes to few workers, and those read neighbours in one scan.
            unread.make_contiguous().sort_by_cached_key(|lookup| match &lookup.target {
                Target::Key(key) => (key.shard(shards), key.stored_order().0, key.abbreviation()),
                other => (other.shard(shards), 0, 0),
            });
        }
        let is_written =
            replay.transaction.is_some_and(|it| it.has_written_beneath(route.table.id));
        let first =
            (replay.sources.budget.limit() / ROUND_BYTES).clamp(MAX_LOOKUPS / 4, MAX_LOOKUPS);
        let at_once = if access.key.is_empty() { FIRST_SHARDS } else { first };
        Lookups { route, cached, unread, is_written, at_once, lease: replay.sources.budget.lease() }
    }

    /// What the selection of `lookup` makes of all its `rows`, of which it unpacks only the columns that it reads.
    fn select_packed(&self, lookup: &Unread, rows: &PackedRows, replay: &Replay) -> Found {
        if self.is_written {
            let rows = Vec::from_iter(rows.iter().map(|row| self.route.table.unpack(row)));
            return self.select(lookup, &rows, true, replay);
        } else if rows.is_empty() {
            return Found::default();
        }
        let missing = self.route.table.columns.iter().map(|column| column.missing.clone());
        let (missing, mut collector) =
            (SmallVec::<[Value; 8]>::from_iter(missing), lookup.selection.collector());
        rows.iter().for_each(|row| _ = collector.push_packed(row, &missing));
        collector.finish()
    }

    /// What the selection of `lookup` makes of its whole `rows`, and of the transaction's own if it `has_ended`.
    fn select(&self, lookup: &Unread, rows: &[Row], has_ended: bool, replay: &Replay) -> Found {
        let Some(transaction) = replay.transaction.filter(|_| self.is_written) else {
            return select(&lookup.selection, rows.iter());
        };
        let own =
            if has_ended { self.own_rows(lookup, transaction, replay) } else { Ok(Vec::new()) };
        let own = match own {
            Ok(own) => own,
            Err(error) => return Found { errors: vec![(error, 1)], ..Found::default() },
        };
        let (catalog, table) = (replay.sources.catalog, &self.route.table);
        // A projection has the primary key of its table.
        let written = table.derivation.as_ref().map_or(table.id, |it| it.sources()[0]);
        let primary = &catalog.primary_key(table).columns;
        let is_shown = |row: &&Row| !transaction.has_written_row(written, row.key(primary));
        select(&lookup.selection, rows.iter().filter(is_shown).chain(&own))
    }

    /// The transaction's own rows that `lookup` would find.
    fn own_rows(
        &self,
        lookup: &Unread,
        transaction: &Uncommitted,
        replay: &Replay,
    ) -> Result<Vec<Row>> {
        let (catalog, shards) = (replay.sources.catalog, replay.sources.snapshot.shard_count());
        let index = catalog.index(access_of(&self.route).index).expect("it was routed with this");
        let key = if let Target::Key(key) = &lookup.target { key } else { &Key::EMPTY };
        let is_wanted = |row: &Row| match lookup.target {
            Target::Shard(shard) => row.key(&index.columns[..1]).shard(shards) == shard,
            _ => row.key(&index.columns[..key.columns().count()]) == *key,
        };
        let Some(Derivation::Join(join)) = self.route.table.derivation.as_deref() else {
            return Ok(transaction.rows(index.id, key)?.into_iter().filter(is_wanted).collect());
        };
        let primary = catalog.table(join.parts[0].table).expect("a source exists").primary;
        let (mut rows, mut lease) = (Vec::new(), replay.sources.budget.lease());
        for row in transaction.rows(primary, &Key::EMPTY)? {
            if let Some(projected) = join.project(&row)?.filter(is_wanted) {
                lease.grow(projected.heap_size())?;
                rows.push(projected);
            }
        }
        Ok(rows)
    }

    fn piece(&self, lookup: &Unread, found: Found, replay: &Replay) -> Piece {
        if !found.errors.is_empty() {
            replay.fail(lookup.owner);
        }
        let lane =
            Lane { id: lookup.id, has_ended: lookup.resume.is_none(), is_sorted: !self.is_written };
        Piece { probe: lookup.probe, found, lane: Some(lane) }
    }
}

#[async_trait]
impl Pieces for Lookups {
    async fn next(&mut self, replay: &Replay) -> Result<Option<Vec<Piece>>> {
        let mut pieces = Vec::new();
        for (lookup, rows) in std::mem::take(&mut self.cached) {
            let found = blocking::if_long(|| self.select_packed(&lookup, &rows, replay)).await;
            pieces.push(self.piece(&lookup, found, replay));
            replay.pace(1 + rows.len()).await?;
        }
        let mut round = Vec::new();
        while round.len() < self.at_once
            && let Some(lookup) = self.unread.pop_front()
        {
            round.extend(replay.may_go_on(lookup.owner).then_some(lookup));
        }
        if round.is_empty() {
            return Ok(Some(pieces).filter(|pieces| !pieces.is_empty()));
        }
        let (index, whole) = (access_of(&self.route).index, self.is_written.then(Arc::default));
        let ask = |lookup: &mut Unread| {
            let selection = whole.as_ref().unwrap_or(&lookup.selection).clone();
            (Lookup { index, target: lookup.target.clone(), selection }, lookup.resume.take())
        };
        self.lease.resize(0)?;
        let pages = replay.sources.snapshot.pages(round.iter_mut().map(ask).collect()).await?;
        let bytes = pages.iter().map(|page| page.found.heap_size()).sum();
        self.lease.resize(bytes)?;
        self.at_once = match bytes {
            ..ROUND_BYTES => MAX_LOOKUPS.min(2 * self.at_once),
            _ => (self.at_once / 2).max(1),
        };
        let mut rows = 0;
        for (mut lookup, page) in round.into_iter().zip(pages) {
            replay.charge(lookup.owner, page.scanned);
            rows += 1 + page.found.rows.len() + page.found.groups.len();
            rows += page.found.packed.iter().map(|rows| rows.len()).sum::<usize>();
            lookup.resume = page.resume;
            let (mut found, has_ended) = (page.found, lookup.resume.is_none());
            if self.is_written && found.errors.is_empty() {
                found = blocking::if_long(|| self.select(&lookup, &found.rows, has_ended, replay))
                    .await;
            }
            pieces.push(self.piece(&lookup, found, replay));
            if !has_ended {
                self.unread.push_front(lookup);
            }
        }
        replay.pace(rows).await.map(|()| Some(pieces))
    }
}
