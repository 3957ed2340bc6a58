//! Reads an index that [spreads its NULLs](ClusterState::spreads_nulls) as if it did not.
//!
//! Above the store, a key is one list and belongs to one shard, even if it is NULL. In a spread index that list is in
//! *parts*, one in each shard, by the hash of the second column. This is the only place that puts them together.
//!
//! | A reader asks for | Replicas are asked for |
//! |---|---|
//! | A key of NULL and more columns | That key, in the one shard that has it |
//! | The key NULL | Each part in turn |
//! | The shard that NULL belongs to | That shard, and then each part. A replica's scan of a shard leaves its part out |
//! | A range of the key NULL | The first rows of each part, which are [merged](crate::ordered) |
//!
//! So pages are not in the order of the second column. But rows that share any leading columns still come one after
//! another, which is all that a page ever promised: long values are not stored in their order either.

use std::sync::Arc;

use bytes::Bytes;
use weir_cluster::ClusterState;
use weir_expr::Expr;
use weir_plan::{Index, Lookup, Range, Reduce, Target};
use weir_planted::Bug;
use weir_types::{Digest, IndexId, Key, Position, Result, ShardId};

use crate::client::Shared;
use crate::messages::Question;
use crate::{Page, Priority};

/// A page takes no further parts once it has read so many rows, or holds so many bytes.
const PAGE_ROWS: u64 = 8 << 10;
const PAGE_BYTES: usize = 256 << 10;
/// How many parts a first page asks for at once, and by what factor that grows while they are short. Those after one that
/// does not fit in a page have been read in vain.
const FIRST_PARTS: usize = 2;
const GROWTH: usize = 16;

fn spread(index: IndexId, state: &ClusterState) -> Option<&Arc<Index>> {
    state.catalog.index(index).filter(|index| state.spreads_nulls(index))
}

/// The shard that has all the rows of `index` with `key`, if one does.
pub fn shard_of(index: IndexId, key: &Key, state: &ClusterState) -> Option<ShardId> {
    let spreads_nulls = key.starts_with_null() && spread(index, state).is_some();
    Some(Key::shard_digest(key.as_bytes(), spreads_nulls)?.shard(state.placement.shard_count()))
}

/// Whether there is such a shard for `range`. If not, it is merged from them all.
pub fn is_in_one_shard(Range { index, key, .. }: &Range, state: &ClusterState) -> bool {
    !key.is_empty() && (!key.starts_with_null() || shard_of(*index, key, state).is_some())
}

/// Whether replicas cannot be asked for `lookup` as it is.
pub fn meets_nulls(lookup: &Lookup, state: &ClusterState) -> bool {
    let has_nulls = match &lookup.target {
        Target::Key(key) => key.starts_with_null(),
        Target::Shard(shard) => *shard == Digest::NULL.shard(state.placement.shard_count()),
        Target::Range(..) | Target::Within(..) => false,
    };
    has_nulls && spread(lookup.index, state).is_some()
}

/// The next page of a lookup, as it is put together from the pages of its sources.
struct Assembly {
    lookup: Lookup,
    /// What replicas are asked for, in turn.
    sources: Vec<Target>,
    /// The number of the source that comes next, and where in that.
    next: usize,
    resume: Option<Bytes>,
    /// How many sources it asks next. It is finished if that is none.
    at_once: usize,
    page: Page,
}

impl Assembly {
    /// For a lookup that [`meets_nulls`]. Its cursor is the number of a source, and then that source's own.
    fn new((lookup, cursor): Question, state: &ClusterState) -> Assembly {
        let parts = (0..state.placement.shard_count())
            .map(|shard| Target::Within(ShardId(shard), Key::null()));
        let sources = match &lookup.target {
            Target::Key(key) => match shard_of(lookup.index, key, state) {
                Some(shard) => vec![Target::Within(shard, key.clone())],
                None => parts.collect(),
            },
            own if passes_over_nulls(&lookup, state) => vec![own.clone()],
            own => [own.clone()].into_iter().chain(parts).collect(),
        };
        let (next, resume, at_once) = match cursor.filter(|it| !it.is_empty()) {
            None => (0, None, FIRST_PARTS),
            Some(mut cursor) => {
                let next = bytes::Buf::get_u16(&mut cursor);
                (next.into(), Some(cursor).filter(|it| !it.is_empty()), 1)
            }
        };
        Assembly { lookup, sources, next, resume, at_once, page: Page::default() }
    }

    fn asked(&self) -> &[Target] {
        let rest = &self.sources[self.next..];
        &rest[..self.at_once.min(rest.len())]
    }

    fn questions(&self) -> impl Iterator<Item = Question> {
        let (Lookup { index, selection, .. }, mut resume) = (&self.lookup, self.resume.clone());
        self.asked().iter().cloned().map(move |target| {
            (Lookup { index: *index, target, selection: selection.clone() }, resume.take())
        })
    }

    /// Takes in the answers to its questions, up to the first that is not the end of its source.
    fn take_in(&mut self, answers: Vec<Page>) {
        let (asked, selection) = (answers.len(), &self.lookup.selection);
        // The end of a long source may be short.
        let most_times = if self.resume.is_some() { 1 } else { GROWTH };
        for Page { found, resume, scanned, .. } in answers {
            selection.merge(&mut self.page.found, found);
            self.page.scanned += scanned;
            self.resume = resume.filter(|_| !Bug::CutPartOfNullsShort.is_planted());
            self.next += usize::from(self.resume.is_none());
            if let Reduce::First { order, limit } = &selection.reduce
                && order.is_empty()
                && self.page.found.rows.len() >= *limit
            {
                self.next = self.sources.len();
            }
            let is_full = self.page.scanned >= PAGE_ROWS || self.page.heap_size() >= PAGE_BYTES;
            if self.resume.is_some() || is_full || self.next == self.sources.len() {
                self.at_once = 0;
                return;
            }
        }
        // The next sources are taken to be like those so far.
        let times_by_rows = (PAGE_ROWS / self.page.scanned.max(1)) as usize;
        let times = times_by_rows.min(PAGE_BYTES / self.page.heap_size().max(1));
        self.at_once = asked * times.clamp(1, most_times);
    }

    fn finish(self) -> Page {
        let cursor = || {
            let own = self.resume.as_deref().unwrap_or_default();
            [&(self.next as u16).to_be_bytes(), own].concat().into()
        };
        Page { resume: (self.next < self.sources.len()).then(cursor), ..self.page }
    }
}

/// Whether a scan's selection has no use for a row that starts with NULL. Failures would have to be counted.
fn passes_over_nulls(lookup: &Lookup, state: &ClusterState) -> bool {
    let first = spread(lookup.index, state).expect("it meets NULLs").columns[0];
    let rejects = |it: &Expr| !it.can_fail() && it.is_null_rejecting(&|column| column == first);
    lookup.selection.filter.as_ref().is_some_and(rejects) || Bug::ScanNoSpreadNulls.is_planted()
}

impl Shared {
    /// A page for each of `questions`, some of which meet NULLs. The others are asked in the first round.
    pub async fn pages_with_nulls(
        self: &Arc<Self>,
        (at, state): (Position, &ClusterState),
        questions: Vec<Question>,
        priority: Priority,
    ) -> Result<Vec<Page>> {
        let is_assembled = Vec::from_iter(questions.iter().map(|it| meets_nulls(&it.0, state)));
        let (mut round, mut assemblies) = (Vec::new(), Vec::new());
        for (question, is_assembled) in questions.into_iter().zip(&is_assembled) {
            match is_assembled {
                true => assemblies.push(Assembly::new(question, state)),
                false => round.push(question),
            }
        }
        let mut plain = Vec::new();
        loop {
            let others = round.len();
            round.extend(assemblies.iter().flat_map(Assembly::questions));
            if round.is_empty() {
                break;
            }
            let mut pages = self.fetch(at, std::mem::take(&mut round), priority).await?.into_iter();
            plain.extend(pages.by_ref().take(others));
            for assembly in assemblies.iter_mut().filter(|it| it.at_once > 0) {
                assembly.take_in(pages.by_ref().take(assembly.asked().len()).collect());
            }
        }
        let (mut plain, mut assembled) =
            (plain.into_iter(), assemblies.into_iter().map(Assembly::finish));
        let page = |&is_assembled| if is_assembled { assembled.next() } else { plain.next() };
        Ok(is_assembled.iter().filter_map(page).collect())
    }
}
