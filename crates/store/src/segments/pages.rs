//! Answers any lookup that has a key from a segment, by the very code with which a replica answers it from its files.

use std::cmp::Ordering;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;
use weir_plan::{Lookup, Prefix, Range, Target};
use weir_types::{Position, ShardId, fuel};

use super::lists::Name;
use super::read::{BATCH, Buffers, ListAt, prefetch_pages};
use super::{KeyHash, Segments};
use crate::engine::{EngineError, Snapshot, Visitor};
use crate::messages::Question;
use crate::read::{Budget, INLINE, Page, Reader};
use crate::{Bucket, keys};

/// One list, as if it were all that an engine has.
struct AsEngine<'a> {
    list: ListAt<'a>,
    /// What the engine's keys of all its entries start with.
    prefix: &'a [u8],
    len: usize,
    rows_per_page: usize,
}

impl AsEngine<'_> {
    /// Where an engine's `key` is: before the list, after it, or at this rest of a key within it.
    fn place<'k>(&self, key: &'k [u8]) -> Result<&'k [u8], Ordering> {
        key.strip_prefix(self.prefix).ok_or_else(|| key.cmp(self.prefix))
    }

    fn visit(
        &self,
        (start, end): (&[u8], Option<&[u8]>),
        reverse: bool,
        visit: Visitor,
    ) -> Result<(), EngineError> {
        let (start, end) = match (self.place(start), end.map(|end| self.place(end))) {
            (Err(Ordering::Greater), _) | (_, Some(Err(Ordering::Less))) => return Ok(()),
            (start, end) => (start.unwrap_or_default(), end.and_then(Result::ok)),
        };
        let found = Buffers::with(|Buffers { walk, key, .. }| {
            self.prefix.clone_into(key);
            self.list.walk(((start, end), reverse), walk, |rest, value| {
                key.truncate(self.prefix.len());
                key.extend_from_slice(rest);
                visit(key, value)
            })
        });
        found.map(drop).ok_or_else(|| EngineError::Failed("its segment has gone".into()))
    }
}

impl Snapshot for AsEngine<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, EngineError> {
        let mut found = None;
        self.visit((key, None), false, &mut |other, value| {
            found = (other == key).then(|| value.to_vec());
            ControlFlow::Break(())
        })?;
        Ok(found)
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: Visitor) -> Result<(), EngineError> {
        let is_all = prefix.len() <= self.prefix.len();
        self.visit((from, None), false, &mut |key, value| match is_all || key.starts_with(prefix) {
            true => visit(key, value),
            false => ControlFlow::Break(()),
        })
    }

    fn scan_between(
        &self,
        (start, end): (&[u8], &[u8]),
        reverse: bool,
        visit: Visitor,
    ) -> Result<(), EngineError> {
        self.visit((start, Some(end)), reverse, visit)
    }

    fn count(&self, prefix: &[u8]) -> Option<usize> {
        (prefix == self.prefix).then_some(self.len)
    }

    fn rows_per_page(&self) -> usize {
        self.rows_per_page
    }
}

impl Segments {
    /// The first page of a lookup at exactly `at`, if its key is resident and no row is costly for its selection.
    pub fn select(&self, lookup: &Lookup, at: Position) -> Option<(Page, KeyHash)> {
        self.select_within(INLINE, lookup, at)
    }

    pub(super) fn select_within(
        &self,
        mut budget: Budget,
        lookup: &Lookup,
        at: Position,
    ) -> Option<(Page, KeyHash)> {
        let page = fuel::attempt(2 * fuel::SLICE, || self.page((lookup, None), at, &mut budget));
        self.rows_scanned.inc_by(budget.scanned);
        page?
    }

    /// Likewise the first rows of a `range`, which may have bounds.
    pub fn range(&self, range: &Range, at: Position) -> Option<(Prefix, KeyHash)> {
        self.has(range.index, &range.key).then_some(())?;
        let target = Target::Range(ShardId(0), Box::new(range.clone()));
        let (page, hash) =
            self.select(&Lookup { index: range.index, target, selection: Arc::default() }, at)?;
        Some((page.prefix?, hash))
    }

    /// Starts to load the lists of the first `questions`.
    pub(crate) fn prefetch_questions(&self, questions: &[Question]) {
        if questions.len() > 1 {
            let directory = self.directory.load();
            let locate = |(lookup, _): &Question| {
                let (index, digest) =
                    (directory.get(&lookup.index)?, lookup.target.key()?.digest());
                Some((index.segment(digest), digest))
            };
            let first = questions.iter().take(2 * BATCH);
            prefetch_pages(&SmallVec::<[_; 2 * BATCH]>::from_iter(first.filter_map(locate)));
        }
    }

    pub(crate) fn page(
        &self,
        (lookup, resume): (&Lookup, Option<&[u8]>),
        at: Position,
        budget: &mut Budget,
    ) -> Option<(Page, KeyHash)> {
        let key = lookup.target.key().filter(|_| self.catch_up(at))?;
        let directory = self.directory.load();
        let index =
            directory.get(&lookup.index).filter(|it| it.since <= at && it.grouping.is_none())?;
        let (digest, count) = (key.digest(), index.segments.len() as u16);
        let segment = Some(index.segment(digest)).filter(|it| it.is_followed.load(Relaxed))?;
        let (bucket, first) = (Bucket::of(digest.shard(count), count), key.columns().next()?);
        let mut prefix =
            SmallVec::<[u8; 32]>::from_slice(&keys::shard_prefix(index.layout.index, bucket));
        prefix.push(first.len().min(u8::MAX.into()) as u8);
        prefix.extend_from_slice(&keys::abbreviated(first));
        let name = Name { column: &prefix[keys::COLUMNS_AT..], digest };
        let list = ListAt { segments: self, segment, name, at };
        let (len, hash) = list.len()?;
        budget.expect_list(len);
        let rows = &AsEngine { list, prefix: &prefix, len, rows_per_page: self.rows_per_page };
        let page =
            Reader { rows, layout: &index.layout, bucket }.page(lookup, resume, budget).ok()?;
        segment.uses.fetch_add(1, Relaxed);
        self.lookups.inc();
        Some((page, hash))
    }
}
