//! Lets a long transaction commit although the leader has forgotten which rows changed meanwhile.
//!
//! The leader's memory is bounded, and what it forgets it takes for a conflict. The stores forget nothing that a
//! transaction has pinned. So the gateway reads the same keys at the snapshot and at the head, and if a table's are
//! alike, the leader need only check them from the head on. Failing to find that out costs nothing but precision.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use weir_cluster::CommitRequest;
use weir_log::Step;
use weir_plan::{Prefix, Range, Read, RowOrder};
use weir_store::Priority;
use weir_types::{Position, TableId};

use crate::Gateway;

/// The leader tells rows apart for this long, unless it is new or a bulk write has pushed them out.
const REMEMBERED: Duration = Duration::from_secs(5);
/// The most that it adds to one commit, and how much more for each read.
const MAX_TIME: Duration = Duration::from_secs(2);
const MAX_TIME_PER_READ: Duration = Duration::from_millis(1);
/// How many lists are asked for together, and how many rows of each.
const LISTS_AT_ONCE: usize = 64;
const PAGE_ROWS: usize = 256;

impl Gateway {
    /// Whether `commit_request` is so old that the leader may have forgotten the writes since.
    pub(crate) fn should_reread(&self, commit_request: &CommitRequest) -> bool {
        let (stream, snapshot) = (self.stream(), commit_request.snapshot);
        let is_recent = |step: &Step| {
            stream.head().entry.time.abs_diff(step.entry.time) < REMEMBERED.as_micros() as u64
        };
        !commit_request.reads.is_empty()
            && !stream.at(snapshot).is_some_and(|step| is_recent(&step))
            && snapshot < stream.committed_before(REMEMBERED)
    }

    /// Marks the tables as [confirmed](CommitRequest::confirmed) in which all that was read is at `head` as it was.
    pub(crate) async fn reread(&self, commit_request: &mut CommitRequest, head: &Step) {
        let deadline = deadline(&commit_request.reads);
        let mut tables = BTreeMap::<TableId, Vec<&Read>>::new();
        for read in &commit_request.reads {
            let table = match read {
                Read::Schema(_) => continue,
                Read::Table(table) => *table,
                Read::Key(index, _) | Read::Presence(index, _) | Read::Range(index, ..) => {
                    // An index that has gone could be of any table.
                    let Some(index) = head.state.catalog.index(*index) else { return };
                    index.table
                }
            };
            tables.entry(table).or_default().push(read);
        }
        for (table, reads) in tables {
            let comparison = self.compare(&reads, commit_request.snapshot, head);
            if let Ok(Some(())) = timeout_at(deadline, comparison).await {
                commit_request.confirmed.insert(table, head.position);
            }
        }
    }

    /// The head, if the keys among `reads` are there as they were at `snapshot`. Otherwise `snapshot`.
    pub(crate) async fn reread_keys(&self, reads: &[Read], snapshot: Position) -> Position {
        let keys = Vec::from_iter(reads.iter().filter(|read| !matches!(read, Read::Table(_))));
        let head = self.stream().head().outline();
        let is_alike = snapshot < self.stream().committed_before(REMEMBERED)
            && timeout_at(deadline(reads), self.compare(&keys, snapshot, &head)).await
                == Ok(Some(()));
        if is_alike { head.position } else { snapshot }
    }

    /// Succeeds if each of `reads` gives the same at `head` as at `snapshot`.
    async fn compare(&self, reads: &[&Read], snapshot: Position, head: &Step) -> Option<()> {
        let catalog = &head.state.catalog;
        for reads in reads.chunks(LISTS_AT_ONCE) {
            let mut unread: Vec<_> =
                reads.iter().map(|&read| Some((read, range_of(read)?))).collect::<Option<_>>()?;
            while !unread.is_empty() {
                let (reads, ranges): (Vec<_>, Vec<_>) = unread.drain(..).unzip();
                let fetch = |at| self.shards().ranges((at, &head.state), &ranges, Priority::Write);
                let (old, new) = futures::try_join!(fetch(snapshot), fetch(head.position)).ok()?;
                let bytes = old.iter().chain(&new).map(|page| page.rows.heap_size()).sum();
                let _lease = self.budget().charge(bytes).ok()?;
                for (nth, (read, range)) in reads.into_iter().zip(&ranges).enumerate() {
                    if let Read::Presence(..) = read {
                        (!new[nth].rows.is_empty()).then_some(())?;
                    } else if let Some(last) = common_part(&old[nth], &new[nth])? {
                        let order = RowOrder::of(catalog.index(range.index)?, catalog);
                        unread.push((read, range.after(&order.key(last))));
                    }
                }
                crate::pace(bytes as u64).await;
            }
        }
        Some(())
    }
}

fn deadline(reads: &[Read]) -> Instant {
    Instant::now() + MAX_TIME + MAX_TIME_PER_READ * reads.len() as u32
}

/// The first rows of what `read` covers, unless that is a whole table.
fn range_of(read: &Read) -> Option<Range> {
    match read {
        Read::Key(index, key) | Read::Presence(index, key) if !key.is_empty() => {
            Some(Range::head(*index, key.clone(), PAGE_ROWS))
        }
        Read::Range(index, key, range) => {
            let bounds = Some(Box::new((range.start.clone(), range.end.clone())));
            Some(Range { bounds, ..Range::head(*index, key.clone(), PAGE_ROWS) })
        }
        _ => None,
    }
}

/// `None` if two pages show that their lists differ. Otherwise the last row of both, if more may follow it.
fn common_part<'a>(old: &'a Prefix, new: &Prefix) -> Option<Option<&'a [u8]>> {
    let (mut old_at, mut new_at, mut last) = (0, 0, None);
    loop {
        match (old.rows.next_at(&mut old_at), new.rows.next_at(&mut new_at)) {
            (Some(old), Some(new)) => last = Some((old == new).then_some(old)?),
            (None, None) if old.is_complete && new.is_complete => return Some(None),
            (None, Some(_)) if old.is_complete => return None,
            (Some(_), None) if new.is_complete => return None,
            _ => return last.map(Some),
        }
    }
}

#[test]
fn lists_are_alike_only_if_they_end_together() {
    let page = |rows: &[u8], is_complete| {
        let mut packer = weir_types::Packer::with_capacity(0);
        rows.chunks(1).for_each(|row| packer.push(row));
        Prefix { rows: packer.finish(), is_complete }
    };
    let (whole, goes_on) = (page(&[1, 2], true), Some(Some(&[2][..])));
    assert_eq!(common_part(&whole, &page(&[1, 2], true)), Some(None));
    assert_eq!(common_part(&whole, &page(&[1, 2], false)), goes_on);
    assert_eq!(common_part(&page(&[1, 2], false), &page(&[1, 2, 3], true)), goes_on);
    for other in [&[1][..], &[1, 3], &[1, 2, 3], &[]] {
        assert_eq!(common_part(&whole, &page(other, true)), None);
        assert_eq!(common_part(&page(other, true), &whole), None);
    }
}
