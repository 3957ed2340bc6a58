//! Reads of all the rows of a materialization, in pages, as if its shards were on disk.
//!
//! A read first asks for all rows at once. If they are few they are a single head, which is kept like any other. Otherwise it goes
//! on by shards, and a page is the rows of the values that one page of its [anchor](Anchor)'s index has. A row belongs to the shard of
//! its anchor's value, or to the first if there is no anchor.

use bytes::Bytes;
use weir_exec::Page;
use weir_plan::{Anchor, Found, Lookup, Range, Table, Target, Way, unfit};
use weir_types::{Key, Result, Row, ShardId, Value, blocking};

use super::Upquery;
use super::limits::MAX_WHOLE_ROWS;
use super::replay::{Probe, select, selection_of};

/// Where a page begins: in the anchor's index, after the rows of a value that may go on there.
type Resume = (Key, Bytes);

impl Upquery<'_> {
    /// A page for each of `lookups`, which are of shards of one materialization.
    pub(super) async fn pages_of_shards(
        self,
        table: &Table,
        lookups: &[&(Lookup, Option<Bytes>)],
    ) -> Result<Vec<Page>> {
        let snapshot = self.sources.snapshot;
        let anchor = self.routes.anchor(table.id);
        let shard_of = |lookup: &Lookup| lookup.target.shard(snapshot.shard_count());
        let mut shares = vec![(Vec::new(), None); lookups.len()];
        let mut lease = self.sources.budget.lease();
        let (route, probes) = match &anchor {
            Some(anchor) => (anchor.then.clone(), self.values(anchor, lookups, &mut shares).await?),
            None => {
                let first = (0..lookups.len()).filter(|&at| shard_of(&lookups[at].0) == ShardId(0));
                (
                    self.routes.route(table.id, &[]),
                    first.map(|at| Probe::new(at, Vec::new())).collect(),
                )
            }
        };
        let owners = Vec::from_iter(probes.iter().map(|probe| probe.owner));
        let replay = self.replay(lookups.len(), None);
        let mut found = replay.open_uncached(&route, probes);
        while let Some(pieces) = found.next(&replay).await? {
            for mut piece in pieces {
                lease.hold(&piece.found.rows)?;
                shares[owners[piece.probe]].0.append(&mut piece.found.rows);
            }
        }
        (0..lookups.len()).all(|at| replay.is_live(at)).then_some(()).ok_or_else(unfit)?;
        let mut pages = Vec::new();
        for ((lookup, _), (rows, resume)) in lookups.iter().copied().zip(shares) {
            let found = blocking::if_long(|| select(&lookup.selection, rows.iter())).await;
            pages.push(Page { found, resume, scanned: rows.len() as u64 });
        }
        Ok(pages)
    }

    /// For each of `lookups`, a page with all the rows of `table`. If those do not fit in a head, it is empty and says that more follow.
    pub(super) async fn few_rows(
        self,
        table: &Table,
        lookups: &[&(Lookup, Option<Bytes>)],
    ) -> Result<Vec<Page>> {
        let (snapshot, all) =
            (self.sources.snapshot, Range::head(table.primary, Key::EMPTY, MAX_WHOLE_ROWS));
        let head = match snapshot.at_hand(&all) {
            Some(head) => head,
            None => snapshot.ranges(vec![all]).await?.swap_remove(0),
        };
        let rows = head.rows.iter().filter(|_| head.is_complete).map(|row| table.unpack(row));
        let (rows, mut pages) = (Vec::from_iter(rows), Vec::new());
        for (lookup, _) in lookups {
            let found = blocking::if_long(|| select(&lookup.selection, rows.iter())).await;
            let resume = (!head.is_complete).then(Bytes::new);
            pages.push(Page { found, resume, scanned: rows.len() as u64 });
        }
        Ok(pages)
    }

    /// A probe for each value of `anchor` in the next page of each lookup. Sets where each is then to resume.
    async fn values(
        self,
        anchor: &Anchor,
        lookups: &[&(Lookup, Option<Bytes>)],
        shares: &mut [(Vec<Row>, Option<Bytes>)],
    ) -> Result<Vec<Probe>> {
        let Way::Index(access) = &anchor.values.way else { unreachable!("it reads an index") };
        let (snapshot, selection) =
            (self.sources.snapshot, selection_of(&anchor.values, self.sources));
        let decode =
            |bytes: &Bytes| postcard::from_bytes::<Resume>(bytes).expect("it was made here");
        let resumes = Vec::from_iter(lookups.iter().map(|(_, resume)| resume.as_ref().map(decode)));
        let asked = lookups.iter().zip(&resumes).map(|((lookup, _), resume)| {
            let (target, selection) = (lookup.target.clone(), selection.clone());
            (
                Lookup { index: access.index, target, selection },
                resume.as_ref().map(|it| it.1.clone()),
            )
        });
        let (pages, mut probes) = (snapshot.pages(asked.collect()).await?, Vec::new());
        let null = Target::Shard(Key::of([Value::Null]).shard(snapshot.shard_count()));
        for (at, (page, resume)) in pages.into_iter().zip(resumes).enumerate() {
            let Found { groups, errors, .. } = page.found;
            errors.is_empty().then_some(()).ok_or_else(unfit)?;
            if resume.is_none() && lookups[at].0.target == null {
                probes.push(Probe::new(at, vec![Value::Null]));
            }
            let done = resume.map_or(Key::EMPTY, |(done, _)| done);
            let new = groups.iter().filter(|it| !it.columns[0].is_null() && it.key() != done);
            probes.extend(new.map(|group| Probe::new(at, group.columns.to_vec())));
            let last = groups.last().map_or(done, weir_plan::Group::key);
            let encode =
                |next| postcard::to_stdvec::<Resume>(&(last, next)).expect("it can be encoded");
            shares[at].1 = page.resume.map(encode).map(Bytes::from);
        }
        Ok(probes)
    }
}
